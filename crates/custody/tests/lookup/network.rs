//! Messages and saves take no time. A fetch takes one tick, if a holder that it names is linked and has the block.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Root, Verdict};
use swell_custody::{Custody, DiskJob, DiskNews, Input, Output, View};
use swell_types::seam::{Command, Fetch, Link, Links, Report, SearchBudget};
use swell_types::wire::Control;
use swell_types::wire::lookup::Lookup;
use swell_types::wire::repair::{Repair, Sequel};
use swell_types::*;

const TICK: Duration = Duration::from_millis(250);

/// Sees each message with its sender and receiver. It may change the message, and returns false to drop it.
type Tamper = Box<dyn FnMut(usize, usize, &mut Lookup) -> bool>;

pub struct Node {
    pub custody: Custody,
    pub members: Membership,
    upstreams: Vec<usize>,
    /// Each linked node, and when the link ends.
    links: BTreeMap<usize, Time>,
    pub fetches: BTreeMap<Root, Fetch>,
    pub blocks: BTreeMap<Root, Arc<Encoded>>,
    pub answered: BTreeSet<Root>,
    pub wanted: Vec<Root>,
    pub events: Vec<Event>,
    pub dials: usize,
    pub sent: usize,
    is_up: bool,
}

pub struct Network {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub tamper: Tamper,
    /// Unless this is set, lists are empty and repair's other messages are dropped, so that only searches move blocks.
    pub repairs: bool,
    pub dial_budget: usize,
    pub search_budget: Option<SearchBudget>,
    /// These nodes neither answer dials nor dial.
    pub deaf: BTreeSet<usize>,
    /// The roots that the lanes are bringing to every node.
    pub arriving: Vec<Root>,
    reports: VecDeque<(usize, Report)>,
}

pub fn key(node: usize) -> SecretKey {
    SecretKey::from_bytes(*blake3::hash(&(node as u64).to_be_bytes()).as_bytes())
}

pub fn chain() -> ChainId {
    ChainId::named("test")
}

pub fn block(number: usize) -> Arc<Encoded> {
    swell_codec::encode(number.to_be_bytes().repeat(100).into()).unwrap().into()
}

/// Validators of equal stake. Those from `public` on have no address.
pub fn validators(count: usize, public: usize) -> Vec<Validator> {
    let validator = |node| Validator {
        key: key(node).public(),
        address: (node < public).then(|| "host:1".into()),
        stake: 1,
        up_mbps: None,
        down_mbps: None,
        region: None,
    };
    (0..count).map(validator).collect()
}

impl Network {
    /// Validators with addresses, whose chain tells the slots.
    pub fn of(count: usize) -> Self {
        Self::new(validators(count, count), &[], |_, _| {})
    }

    /// `followers` has the upstreams of each further node. In a large set only lane-mates are linked.
    pub fn new(
        list: Vec<Validator>,
        followers: &[&[usize]],
        edit: impl Fn(usize, &mut Config),
    ) -> Self {
        let (count, now) = (list.len(), Time::from_nanos(1 << 40));
        let epoch = Arc::new(Epoch::first(0, Roster::new(list).unwrap(), [0; 32], Arc::new(Told)));
        let node = |(index, upstreams): (usize, &[usize])| {
            let mut config = Config::new(chain(), key(index), [index as u8; 32]);
            config.upstreams = upstreams.iter().map(|&it| key(it).public()).collect();
            (config.slots_follow_clock, config.retained_slots) = (false, Some(100));
            edit(index, &mut config);
            let members = Membership::new(now, &config, epoch.clone(), 0);
            let (links, fetches, blocks, answered, wanted, dials, sent) = Default::default();
            let (custody, upstreams) = (Custody::new(config, &members, now), upstreams.to_vec());
            Node {
                custody,
                members,
                upstreams,
                links,
                fetches,
                blocks,
                answered,
                wanted,
                events: Vec::new(),
                dials,
                sent,
                is_up: true,
            }
        };
        let upstreams = std::iter::repeat_n(&[][..], count).chain(followers.iter().copied());
        let nodes = upstreams.enumerate().map(node).collect();
        let mut net = Self {
            now,
            nodes,
            tamper: Box::new(|_, _, _| true),
            repairs: false,
            dial_budget: 16,
            search_budget: None,
            deaf: BTreeSet::new(),
            arriving: Vec::new(),
            reports: VecDeque::new(),
        };
        let lane =
            |node| epoch.lanes().lane_of(PeerId(node as u32)).filter(|_| quorum::is_large(&epoch));
        for one in 0..net.nodes.len() {
            net.handle(one, Input::Disk(DiskNews::Unread(false)));
            let mates =
                (0..one).filter(|&it| one < count && lane(it) == lane(one) && net.has_address(it));
            for other in Vec::from_iter(mates.chain(net.nodes[one].upstreams.clone())) {
                net.link(one, other, Time::NEVER);
            }
        }
        net
    }

    fn has_address(&self, node: usize) -> bool {
        !self.nodes[node].members.is_hidden(PeerId(node as u32))
    }

    /// One node's name for another.
    fn peer(&self, at: usize, other: usize) -> PeerId {
        match self.nodes[at].upstreams.iter().position(|&upstream| upstream == other) {
            Some(position) => PeerId(position as u32),
            None if self.nodes[other].upstreams.is_empty() => PeerId(other as u32),
            None => FollowerId(other as u16).connection(),
        }
    }

    fn index(&self, at: usize, peer: PeerId) -> usize {
        let upstream = self.nodes[at].upstreams.get(peer.index()).copied();
        FollowerId::of(peer).map(|id| id.0.into()).or(upstream).unwrap_or(peer.index())
    }

    fn link(&mut self, one: usize, other: usize, until: Time) {
        for (at, to) in [(one, other), (other, one)] {
            if !self.nodes[at].links.contains_key(&to) {
                self.reports.push_back((at, Report::LinkUp(self.peer(at, to))));
            }
            let ends_at = self.nodes[at].links.entry(to).or_default();
            *ends_at = until.max(*ends_at);
        }
    }

    /// Ends the link between two nodes at the next tick, if they have one.
    pub fn unlink(&mut self, one: usize, other: usize) {
        for (at, to) in [(one, other), (other, one)] {
            self.nodes[at].links.entry(to).and_modify(|ends_at| *ends_at = Time::ZERO);
        }
    }

    pub fn stop(&mut self, nodes: Range<usize>) {
        self.nodes[nodes].iter_mut().for_each(|node| node.is_up = false);
    }

    pub fn handle(&mut self, at: usize, input: Input) {
        let node = &mut self.nodes[at];
        node.custody.handle(self.now, &node.members, input);
        self.obey(at);
    }

    fn change(&mut self, nodes: Range<usize>, change: impl Fn(&mut Membership, Time)) {
        for at in nodes {
            let node = &mut self.nodes[at];
            change(&mut node.members, self.now);
            node.custody.on_chain(self.now, &node.members);
            self.obey(at);
        }
    }

    pub fn advance(&mut self, nodes: Range<usize>, slot: Slot) {
        self.change(nodes, |members, now| _ = members.begin_slot(now, slot));
    }

    /// Begins a slot, and names the first slot of the set in force.
    pub fn advance_in(&mut self, nodes: Range<usize>, slot: Slot, first_slot: Slot) {
        self.change(nodes.clone(), |members, _| _ = members.name_set(slot, first_slot));
        self.advance(nodes, slot);
    }

    /// Gives these nodes a set of the same validators and lanes that begins in `slot`.
    pub fn give_set(&mut self, nodes: Range<usize>, slot: Slot) {
        let list = self.nodes[0].members.current_epoch().roster().validators().to_vec();
        self.give_roster(nodes, slot, list);
    }

    pub fn give_roster(&mut self, nodes: Range<usize>, slot: Slot, list: Vec<Validator>) {
        let roster = Roster::new(list).unwrap();
        self.change(nodes, |members, _| {
            let last = members.current_epoch().clone();
            members.add_epoch(&last.next(slot, roster.clone(), [0; 32], Arc::new(Told)).into());
        });
    }

    pub fn supply(&mut self, at: usize, block: &Arc<Encoded>) -> Root {
        self.nodes[at].blocks.insert(block.commitment().root(), block.clone());
        self.handle(at, Input::Supply(block.clone(), 0));
        block.commitment().root()
    }

    /// Waits for a block for up to `seconds`.
    pub fn get(
        &mut self,
        at: usize,
        root: Root,
        slot: Option<Slot>,
        seconds: f64,
    ) -> Result<(), Absence> {
        let until = self.now + Duration::from_secs_f64(seconds);
        self.nodes[at].answered.remove(&root);
        self.handle(at, Input::Fetch(root, until + 2 * TICK));
        self.handle(at, Input::Asked(root, slot));
        while self.now < until {
            self.tick();
            if self.nodes[at].answered.contains(&root) {
                return Ok(());
            }
        }
        Err(self.nodes[at].custody.absence(self.now, &self.nodes[at].members, root, slot))
    }

    pub fn view(&self, at: usize) -> &View {
        self.nodes[at].custody.view()
    }

    pub fn is_caught_up(&self, at: usize) -> bool {
        self.view(at).is_caught_up(&self.nodes[at].members)
    }

    pub fn is_behind(&self, at: usize) -> bool {
        self.view(at).is_behind(&self.nodes[at].members)
    }

    pub fn run(&mut self, seconds: f64) {
        (0..(seconds / TICK.as_secs_f64()) as usize).for_each(|_| self.tick());
    }

    pub fn report(&mut self, at: usize, report: Report) {
        self.reports.push_back((at, report));
        while let Some((at, report)) = self.reports.pop_front() {
            let node = &mut self.nodes[at];
            if node.is_up {
                node.custody.on_report(self.now, &node.members, &report);
                self.obey(at);
            }
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        for at in 0..self.nodes.len() {
            for (other, until) in self.nodes[at].links.clone() {
                if until < self.now || !self.nodes[other].is_up {
                    self.nodes[at].links.remove(&other);
                    self.reports.push_back((at, Report::LinkDown(self.peer(at, other))));
                }
            }
        }
        for at in 0..self.nodes.len() {
            for (root, fetch) in self.nodes[at].fetches.clone() {
                let holders = fetch.holders.iter().map(|&peer| self.index(at, peer));
                let mut linked = holders.filter(|holder| self.nodes[at].links.contains_key(holder));
                if let Some(block) = linked.find_map(|it| self.nodes[it].blocks.get(&root).cloned())
                {
                    self.nodes[at].fetches.remove(&root);
                    self.nodes[at].blocks.insert(root, block.clone());
                    self.report(
                        at,
                        Report::Verdict(
                            fetch.commitment,
                            Verdict::Available(block),
                            Timing::default(),
                        ),
                    );
                }
            }
            let link = |(&other, &until)| Link {
                peer: self.peer(at, other),
                is_live: true,
                is_contact: until == Time::NEVER,
                rtt: Some(Duration::ZERO),
                backlog: 0,
            };
            let mut all = Vec::from_iter(self.nodes[at].links.iter().map(link));
            all.sort_by_key(|link| link.peer);
            self.report(
                at,
                Report::Tick(Links {
                    all,
                    dial_budget: self.dial_budget,
                    search_budget: self.search_budget,
                    arriving: self.arriving.clone(),
                    ..Links::default()
                }),
            );
        }
    }

    fn obey(&mut self, at: usize) {
        while let Some(output) = self.nodes[at].custody.poll_output() {
            match output {
                Output::Live(command) => self.on_command(at, command),
                Output::Disk(DiskJob::Save(save)) => {
                    self.handle(at, Input::Disk(DiskNews::Saved(save.id, Ok(()))))
                }
                Output::Disk(DiskJob::Look) => self.handle(at, Input::Disk(DiskNews::Looked)),
                Output::Answer(root, _) => _ = self.nodes[at].answered.insert(root),
                Output::Event(Event::Wanted(root)) => self.nodes[at].wanted.push(root),
                Output::Event(event) => self.nodes[at].events.push(event),
                _ => {}
            }
        }
    }

    fn on_command(&mut self, at: usize, command: Command) {
        match command {
            Command::Send(peer, mut control) => {
                let to = self.index(at, peer);
                let passes = match &mut *control {
                    Control::Lookup { message } => {
                        self.nodes[at].sent += 1;
                        (self.tamper)(at, to, message)
                    }
                    Control::Repair { message: Repair::Compare { ranges, .. } }
                        if !self.repairs =>
                    {
                        ranges.digests.0.clear();
                        true
                    }
                    Control::Repair { message: Repair::Page { sequel, .. } } if !self.repairs => {
                        *sequel = Sequel::End;
                        true
                    }
                    _ => self.repairs,
                };
                if passes && self.nodes[at].links.contains_key(&to) {
                    self.reports.push_back((to, Report::Message(self.peer(to, at), control)));
                }
            }
            Command::Dial(peer, _) | Command::Scout(peer, _)
                if self.deaf.contains(&at) || self.deaf.contains(&peer.index()) => {}
            Command::Dial(peer, span) | Command::Scout(peer, span) => {
                self.nodes[at].dials += 1;
                if self.has_address(peer.index()) && self.nodes[peer.index()].is_up {
                    self.link(at, peer.index(), self.now + span);
                }
            }
            Command::Fetch(fetch) => {
                _ = self.nodes[at].fetches.insert(fetch.commitment.root(), *fetch)
            }
            Command::Cancel(root) => _ = self.nodes[at].fetches.remove(&root),
            _ => {}
        }
    }
}
