//! Signers that exchange their messages in memory, in virtual time. Node 0 is the one under test.

mod claims;
mod evidence;
mod gaps;
mod grants;
mod histories;
mod limits;
mod lost_marks;
mod model;
mod moves;
mod pauses;
mod places;
mod returns;
mod searches;
mod shared;
mod sites;
mod spares;
mod starts;
mod takeovers;
mod twins;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Commitment;
use swell_signing::{GrantNews, Output, Signer};
use swell_types::seam::{Command, Link, Links, Report};
use swell_types::wire::Control;
use swell_types::wire::grants::{GrantFile, Path, Place};
use swell_types::wire::signing::{Beacon, Signing};
use swell_types::*;

fn key(index: usize) -> SecretKey {
    SecretKey::from_bytes(*blake3::hash(&index.to_le_bytes()).as_bytes())
}

#[derive(Clone, Debug)]
struct Node {
    signer: Signer,
    members: Membership,
    config: Config,
    /// The address of its socket, and the one that its peers see.
    address: Place,
    seen_at: Place,
    /// The last [`Output::Enrolled`].
    enrolment: Option<Enrolment>,
    /// The last [`Output::Witnessed`].
    disk: Vec<Span>,
    /// The last [`Output::Missed`].
    missed: Option<Slot>,
    /// The last [`Output::Grants`].
    grants: Option<Box<GrantFile>>,
    /// The last [`Output::Beacon`].
    beacon: Option<Beacon>,
    /// The outputs that a beacon has caused, and that are not yet delivered.
    outbox: VecDeque<Output>,
    /// True while the disk syncs no grants.
    is_stalled: bool,
}

type Reachable = fn(usize) -> bool;
type Tamper = Box<dyn Fn(usize, &mut Signing)>;

struct Net {
    now: Time,
    slot: Slot,
    epoch: Arc<Epoch>,
    follows_clock: bool,
    /// The guard of each key's next processes, if that is not its peers.
    modes: BTreeMap<usize, GuardMode>,
    nodes: Vec<Node>,
    links: BTreeSet<(usize, usize)>,
    /// The nodes that node 0's messages do not reach.
    deaf: BTreeSet<usize>,
    /// The nodes that answer a dial.
    reachable: Reachable,
    /// Changes what a node sends.
    tamper: Tamper,
    starts: u32,
}

impl Net {
    fn new(size: usize) -> Self {
        Self::with(size, size, true)
    }

    /// Only the first `public` validators have addresses.
    fn with(size: usize, public: usize, follows_clock: bool) -> Self {
        let entry = |index| Validator {
            key: key(index).public(),
            address: (index < public).then(|| format!("host{index}:1")),
            stake: 1,
            up_mbps: None,
            down_mbps: None,
            region: None,
        };
        let roster = Roster::new((0..size).map(entry).collect()).unwrap();
        let mut net = Self {
            now: Time::ZERO,
            slot: 10,
            epoch: Epoch::first(0, roster, [0; 32], Arc::new(Listed(vec![0]))).into(),
            follows_clock,
            modes: BTreeMap::new(),
            nodes: Vec::new(),
            links: BTreeSet::new(),
            deaf: BTreeSet::new(),
            reachable: |_| false,
            tamper: Box::new(|_, _| {}),
            starts: 0,
        };
        net.nodes = (0..size).map(|index| net.process(index)).collect();
        net
    }

    /// Node 0 starts with an empty disk, two slots before the current one. Only its evidence then decides on that.
    fn start_earlier(&mut self) {
        let slot = self.slot;
        self.slot -= 2;
        self.wipe(0);
        self.begin(slot);
    }

    /// A new process on a new host.
    fn process(&mut self, index: usize) -> Node {
        self.configured(index, |_| {})
    }

    fn configured(&mut self, index: usize, configure: impl FnOnce(&mut Config)) -> Node {
        self.starts += 1;
        let seed = *blake3::hash(&self.starts.to_le_bytes()).as_bytes();
        let mut config = Config::new(ChainId::named("test"), key(index), seed);
        config.slots_follow_clock = self.follows_clock;
        config.guard_mode = self.modes.get(&index).copied().unwrap_or_default();
        configure(&mut config);
        let members = Membership::new(self.now, &config, self.epoch.clone(), self.slot);
        let signer = Signer::new(config.clone(), &members, self.now);
        Node {
            address: config.socket,
            seen_at: config.socket,
            enrolment: None,
            signer,
            members,
            config,
            disk: Vec::new(),
            missed: None,
            grants: None,
            beacon: None,
            outbox: VecDeque::new(),
            is_stalled: false,
        }
    }

    /// Starts a node again on its host, with an empty disk.
    fn wipe(&mut self, index: usize) {
        for (a, b) in self.links.clone().into_iter().filter(|it| it.0 == index || it.1 == index) {
            self.links.remove(&(a, b));
            self.report(a, Report::LinkDown(PeerId(b as u32)));
        }
        let Node { config: Config { socket, .. }, address, seen_at, .. } = self.nodes[index];
        let node = self.configured(index, |config| config.socket = socket);
        self.nodes[index] = Node { address, seen_at, ..node };
    }

    fn promote(&mut self, index: usize) {
        self.nodes[index].tell_guard(self.now, GuardNews::Promote);
        self.deliver(index);
    }

    fn stop(&mut self, index: usize) {
        let Node { signer, members, .. } = &mut self.nodes[index];
        signer.on_stopping(self.now, members);
        self.deliver(index);
    }

    /// Stops a node whose twin hears its last beacon, and writes what it makes of that.
    fn stop_beside(&mut self, index: usize, twin: &mut Node) {
        self.nodes[index].beacon = None;
        self.stop(index);
        if let Some(beacon) = self.nodes[index].beacon {
            twins::hear(twin, self.now, Some(beacon));
        }
    }

    /// Starts a node again with its grants and its gap.
    fn restart(&mut self, index: usize) {
        let last = self.nodes[index].clone();
        self.wipe(index);
        self.nodes[index].read_disk_of(&last, self.now);
    }

    fn report(&mut self, index: usize, report: Report) {
        let Node { signer, members, .. } = &mut self.nodes[index];
        signer.on_report(self.now, members, &report);
    }

    fn link(&mut self, one: usize, others: impl IntoIterator<Item = usize>) {
        for (a, b) in others.into_iter().flat_map(|other| [(one, other), (other, one)]) {
            if self.links.insert((a, b)) {
                let path = Path { local: self.nodes[a].address, remote: self.nodes[b].seen_at };
                self.nodes[a].signer.on_path(PeerId(b as u32), path);
                self.report(a, Report::LinkUp(PeerId(b as u32)));
            }
        }
    }

    fn cut(&mut self, one: usize, other: usize) {
        for (a, b) in [(one, other), (other, one)] {
            self.links.remove(&(a, b));
            self.report(a, Report::LinkDown(PeerId(b as u32)));
        }
    }

    fn deliver(&mut self, from: usize) {
        while let Some(output) = self.nodes[from].poll_output() {
            match output {
                Output::Live(Command::Send(to, _))
                    if from == 0 && self.deaf.contains(&to.index()) => {}
                Output::Live(Command::Send(to, mut control)) => {
                    if let Control::Signing { message } = &mut *control {
                        (self.tamper)(from, message);
                    }
                    self.report(to.index(), Report::Message(PeerId(from as u32), control));
                    self.deliver(to.index());
                }
                Output::Live(Command::Dial(to, _)) if from == 0 && (self.reachable)(to.index()) => {
                    self.link(from, [to.index()]);
                }
                Output::Enrolled(it) => self.nodes[from].enrolment = Some(it),
                Output::Witnessed(spans) => self.nodes[from].disk = spans,
                Output::Missed(slot) => self.nodes[from].missed = Some(slot),
                Output::Grants(file) => self.nodes[from].save(self.now, file),
                Output::Beacon(_, beacon) => self.nodes[from].beacon = Some(*beacon),
                _ => {}
            }
        }
    }

    fn run(&mut self, seconds: f64) {
        for _ in 0..(4.0 * seconds) as u32 {
            self.now += Duration::from_millis(250);
            for index in 0..self.nodes.len() {
                let link = |&(_, peer): &(usize, usize)| Link {
                    peer: PeerId(peer as u32),
                    is_live: true,
                    is_contact: true,
                    rtt: None,
                    backlog: 0,
                };
                let all = self.links.range((index, 0)..(index + 1, 0)).map(link).collect();
                self.report(
                    index,
                    Report::Tick(Links { all, dial_budget: 96, ..Links::default() }),
                );
                self.deliver(index);
            }
        }
    }

    fn begin(&mut self, slot: Slot) {
        self.slot = slot;
        (0..self.nodes.len()).for_each(|index| self.tell(index, slot));
        (0..self.nodes.len()).for_each(|index| self.deliver(index));
    }

    fn tell(&mut self, index: usize, slot: Slot) {
        let Node { signer, members, .. } = &mut self.nodes[index];
        members.begin_slot(self.now, slot);
        signer.on_chain(self.now, members);
    }

    /// Starts all nodes afresh in a set that has been changed so.
    fn change_set(&mut self, change: fn(&mut [Validator])) {
        let mut validators = self.epoch.roster().validators().to_vec();
        change(&mut validators);
        let (roster, turns) = (Roster::new(validators).unwrap(), Arc::new(Listed(vec![0])));
        self.epoch = Epoch::first(0, roster, [0; 32], turns).into();
        (0..self.nodes.len()).for_each(|index| self.wipe(index));
    }

    fn header(&self, signer: usize, slot: Slot) -> Checked<Header> {
        Checked::sign(&self.nodes[signer].config, slot, Commitment::new(9, [1; 32]).unwrap())
    }

    /// Shows these nodes a header of node 0's.
    fn show(&mut self, slot: Slot, witnesses: impl IntoIterator<Item = usize>) {
        let report = Report::Header(self.header(0, slot).into());
        witnesses.into_iter().for_each(|index| self.report(index, report.clone()));
    }

    /// True if node 0 would sign a new root.
    fn signs(&self, slot: Slot) -> bool {
        self.nodes[0].may_sign(self.now, slot).is_ok()
    }
}

impl Node {
    fn save(&mut self, now: Time, file: Box<GrantFile>) {
        self.grants = Some(file);
        if !self.is_stalled {
            self.signer.on_grant_news(now, &self.members, &GrantNews::Saved);
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop_front().or_else(|| self.signer.poll_output())
    }

    fn tell_guard(&mut self, now: Time, news: GuardNews) {
        self.signer.on_guard(now, &self.members, news);
    }

    fn hindrance(&self, now: Time) -> Option<Hindrance> {
        self.signer.hindrance(now, &self.members)
    }

    fn begin_signing(&mut self, now: Time, slot: Slot) {
        self.signer.on_publishing(now, &self.members, slot);
    }

    fn read_disk_of(&mut self, last: &Self, now: Time) {
        (self.grants, self.missed) = (last.grants.clone(), last.missed);
        self.missed.into_iter().for_each(|slot| self.signer.on_missed(slot));
        self.signer.on_grant_news(now, &self.members, &GrantNews::Read(self.grants.clone()));
    }

    fn is_ready(&self, now: Time) -> bool {
        self.signer.is_ready(now, &self.members)
    }

    fn may_sign(&self, now: Time, slot: Slot) -> Result<(), PublishError> {
        let root = Commitment::new(9, [2; 32]).unwrap().root();
        // Only a near turn is claimed and confirmed. For any other slot, the grants and the evidence must be enough.
        let is_far = (slot > self.members.slot() && !self.members.is_time_for(slot))
            || !self.members.is_my_slot(slot);
        match self.signer.may_sign(now, &self.members, slot, Some(root)) {
            Err(PublishError::CatchingUp)
                if is_far && self.signer.will_sign(now, &self.members, slot) =>
            {
                Ok(())
            }
            verdict => verdict,
        }
    }
}
