//! A network of real custody state machines, on a model of the live path and of the disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Root, Verdict};
use swell_types::seam::{Command, Fetch, Goal, Link, Links, Priority, Progress, Report};
use swell_types::wire::repair::Repair;
use swell_types::wire::{Control, Spare};
use swell_types::*;

use crate::{
    Admitting, Custodian, Custody, DiskJob, DiskNews, Input, Listing, Output, SupplyError,
};

const TICK: Duration = Duration::from_millis(250);
/// Each node keeps links to so many neighbours on either side. It must dial the others.
const NEIGHBOURS: usize = 4;

/// A root's claims, with the running time at which each was saved.
type Claims = BTreeMap<ClaimKey, (Claim, Duration)>;

/// Changes a message that is on its way from one node to another, or turns it round.
pub type Tamper = fn(&Net, (usize, usize), &mut Control) -> (usize, usize);

#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub roots: BTreeMap<Root, (IndexSet, Claims)>,
    pub pins: Vec<(PublicKey, PinRecord)>,
    tombstones: Vec<Root>,
    running_time: Duration,
    reached: Slot,
    pub leapt_to: Option<Slot>,
    emptied_in: Option<Slot>,
    admitting: Admitting,
    is_draining: bool,
    pub is_full: bool,
    /// The roots whose first chunk is damaged, which only a read shows.
    pub rotten: BTreeSet<Root>,
}

#[derive(Clone, Debug, Default)]
pub struct Node {
    pub process: Option<(Custody, Membership)>,
    pub disk: Disk,
    pub is_cut_off: bool,
    /// The node is cut off once it has received so many more messages.
    pub cut_after: Option<u32>,
    /// While this is set, the disk's jobs wait here.
    pub stalled_jobs: Option<Vec<DiskJob>>,
    /// While this is set, messages to the node wait here with their senders.
    pub delayed_mail: Option<Vec<(usize, Box<Control>)>>,
    /// True if it lists and offers its chunks, and sends none.
    pub withholds: bool,
    /// True if it does not even offer what it withholds, like a holder that has no room for more transfers.
    pub is_busy: bool,
    /// It sends these roots even if it withholds.
    pub serves: BTreeSet<Root>,
    stored: BTreeMap<Root, IndexSet>,
    pub fetches: BTreeMap<Root, Fetch>,
    /// The blocks that it has fetched for a peer, and serves to it from memory.
    loans: BTreeSet<(Root, PeerId)>,
    /// Its followers, each with the messages that wait for it.
    pub followers: BTreeMap<PeerId, Vec<Control>>,
    pub events: Vec<Event>,
    pub receipts: Vec<BlockId>,
    /// The roots that it has confirmed to a node that drains.
    pub taken_over: Vec<(usize, Root)>,
    pub supplied: Vec<(Root, Result<(), SupplyError>)>,
    /// The roots whose supplies have succeeded, and those whose supplies have found no keeper.
    pub recorded: Vec<Root>,
    pub unrecorded: Vec<Root>,
    /// The expired slot from which sets still admit their validators.
    pub admits_from: Option<Slot>,
    /// While this is set, the messages for connections that are set aside wait here.
    pub aside: Option<Vec<Spare>>,
}

#[derive(Clone, Debug)]
pub struct Net {
    pub nodes: Vec<Node>,
    pub slot: Slot,
    pub now: Time,
    pub tamper: Tamper,
    /// A partition parts these nodes from the others.
    pub far_side: Range<usize>,
    /// The set of all nodes.
    pub epoch: Arc<Epoch>,
    /// The sets that a node is given at its start.
    pub sets: Vec<Arc<Epoch>>,
    pub configure: fn(&mut Config),
    pub blocks: BTreeMap<Root, Arc<Encoded>>,
    /// Until when each link is kept. Both directions have an entry.
    links: BTreeMap<(usize, usize), Time>,
    /// The pairs that a large set keeps linked, in both directions.
    contacts: BTreeSet<(usize, usize)>,
    mail: VecDeque<(usize, Report)>,
    starts: u8,
}

fn key(node: usize) -> SecretKey {
    SecretKey::from_bytes(*blake3::hash(&node.to_le_bytes()).as_bytes())
}

fn peer(node: usize) -> PeerId {
    PeerId(node as u32)
}

impl Net {
    /// Ready validators with equal stakes and told slots. Node 0 has every turn. The last `hidden` have no address.
    pub fn new(count: usize, hidden: usize, configure: fn(&mut Config)) -> Self {
        let validator = |node| Validator {
            key: key(node).public(),
            address: (node < count - hidden).then(|| format!("127.0.0.1:{}", 1000 + node)),
            stake: 1,
            up_mbps: None,
            down_mbps: None,
            region: None,
        };
        let roster = Roster::new((0..count).map(validator).collect()).unwrap();
        let epoch = Arc::new(Epoch::first(0, roster, [1; 32], Arc::new(Listed(vec![0]))));
        let mut net = Self {
            nodes: (0..count).map(|_| Node::default()).collect(),
            slot: 1,
            now: Time::ZERO,
            tamper: |_, ends, _| ends,
            far_side: 0..0,
            sets: vec![epoch.clone()],
            epoch,
            configure,
            blocks: BTreeMap::new(),
            links: BTreeMap::new(),
            contacts: BTreeSet::new(),
            mail: VecDeque::new(),
            starts: 0,
        };
        (0..count).for_each(|node| net.start(node));
        (0..count).for_each(|node| net.wait_until_ready(node));
        net
    }

    pub fn config(&self, node: usize) -> Config {
        let seed = *blake3::hash(&[node as u8, self.starts]).as_bytes();
        let mut config = Config::new(ChainId::named("test"), key(node), seed);
        (config.slots_follow_clock, config.earliest_slot) = (false, Some(0));
        (self.configure)(&mut config);
        config
    }

    pub fn custodian(&self, node: usize) -> &Custodian {
        self.nodes[node].process.as_ref().unwrap().0.custodian()
    }

    pub fn header(&self, node: usize, root: Root) -> Result<Option<Header>, Absence> {
        let (custody, members) = self.nodes[node].process.as_ref().unwrap();
        Ok(custody.header(self.now, members, root, None)?)
    }

    pub fn listing(&self, node: usize, root: Root) -> Option<Listing> {
        let (custody, members) = self.nodes[node].process.as_ref().unwrap();
        custody.custodian().listing(self.now, root, custody.view(), members)
    }

    /// Restarts everybody with these sets, each given by its first slot and its nodes. Newcomers must come in order.
    pub fn replace_sets(&mut self, sets: &[(Slot, Range<usize>)], does_first_end: bool) {
        let all = self.epoch.roster().validators();
        let roster = |nodes: &Range<usize>| Roster::new(all[nodes.clone()].to_vec()).unwrap();
        let turns = || Arc::new(Listed(vec![0]));
        let first = Epoch::first(0, roster(&sets[0].1), [1; 32], turns());
        let first = if does_first_end { first.ending_with(sets[1].0 - 1) } else { first };
        self.sets = vec![first.into()];
        for (slot, nodes) in &sets[1..] {
            let next = self.sets.last().unwrap().next(*slot, roster(nodes), [1; 32], turns());
            self.sets.push(next.into());
        }
        (0..self.nodes.len()).for_each(|node| self.restart(node));
        self.run(10);
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.nodes[node].process.is_some()
    }

    pub fn start(&mut self, node: usize) {
        self.start_untold(node);
        self.tell(node, self.slot);
    }

    pub fn start_untold(&mut self, node: usize) {
        self.starts = self.starts.wrapping_add(1);
        let (mut config, disk) = (self.config(node), self.nodes[node].disk.clone());
        config.has_run |= disk.reached > 0;
        let slot = if config.slots_follow_clock { self.slot } else { disk.reached };
        let mut members = Membership::new(self.now, &config, self.sets[0].clone(), slot);
        self.sets[1..].iter().for_each(|set| _ = members.add_epoch(set));
        self.nodes[node].process = Some((Custody::new(config, &members, self.now), members));
        self.disk_says(node, DiskNews::Reached(disk.reached));
        self.disk_says(node, DiskNews::Admitting(disk.admitting));
        disk.emptied_in.into_iter().for_each(|it| self.disk_says(node, DiskNews::Emptied(it)));
        self.disk_says(node, DiskNews::Draining(Ok(disk.is_draining)));
        self.disk_says(node, DiskNews::Tombstones(disk.tombstones));
        self.disk_says(node, DiskNews::Pins(disk.pins));
        for (root, (chunks, claims)) in disk.roots {
            let claims =
                claims.into_values().map(|(it, at)| (it, disk.running_time - at)).collect();
            let (commitment, unsynced) = (self.blocks[&root].commitment(), IndexSet::EMPTY);
            let restored = Restored { commitment, claims, chunks, unsynced };
            self.disk_says(node, DiskNews::Restored(Box::new(restored)));
        }
    }

    pub fn stop(&mut self, node: usize) {
        let Node { disk, is_cut_off, .. } = std::mem::take(&mut self.nodes[node]);
        self.nodes[node] = Node { disk, is_cut_off, ..Node::default() };
        self.end_links();
    }

    pub fn restart_with(&mut self, node: usize, disk: Disk) {
        self.stop(node);
        self.nodes[node].disk = disk;
        self.start(node);
    }

    pub fn restart(&mut self, node: usize) {
        self.restart_with(node, self.nodes[node].disk.clone());
    }

    pub fn wipe(&mut self, node: usize) {
        self.restart_with(node, Disk::default());
    }

    pub fn delete_directory(&mut self, node: usize) {
        for (root, (chunks, claims)) in std::mem::take(&mut self.nodes[node].disk).roots {
            self.disk_says(node, DiskNews::Lost(root, chunks, claims.into_keys().collect()));
        }
    }

    pub fn tell(&mut self, node: usize, slot: Slot) {
        self.call(node, |custody, now, members| {
            members.begin_slot(now, slot);
            custody.on_chain(now, members);
        });
    }

    /// Tells everybody so many further slots, in steps that are no jumps and take no time.
    pub fn advance(&mut self, slots: u64) {
        let last = self.slot + slots;
        while self.slot < last {
            self.slot = last.min(self.slot + 20);
            (0..self.nodes.len()).for_each(|node| self.tell(node, self.slot));
        }
    }

    pub fn block(&mut self, bytes: usize) -> Root {
        let mut block = self.blocks.len().to_le_bytes().to_vec();
        block.resize(bytes, 0);
        let block = Arc::new(swell_codec::encode(block.into()).unwrap());
        let root = block.commitment().root();
        self.blocks.insert(root, block);
        root
    }

    /// Publishes a block in the current slot. The live path brings it to these nodes only.
    pub fn publish(&mut self, root: Root, to: impl IntoIterator<Item = usize>) {
        self.publish_by(0, root, to);
    }

    pub fn publish_by(&mut self, proposer: usize, root: Root, to: impl IntoIterator<Item = usize>) {
        let header =
            Checked::sign(&self.config(proposer), self.slot, self.blocks[&root].commitment());
        for node in to {
            self.mail.push_back((node, Report::Header(Box::new(header))));
            self.mail.push_back((node, self.verdict(root)));
        }
        self.deliver();
    }

    pub fn verdict(&self, root: Root) -> Report {
        let block = self.blocks[&root].clone();
        Report::Verdict(block.commitment(), Verdict::Available(block), Timing::default())
    }

    pub fn supply(&mut self, node: usize, root: Root) -> Result<(), SupplyError> {
        self.input(node, Input::Supply(self.blocks[&root].clone(), 0));
        self.nodes[node].supplied.pop().unwrap().1
    }

    pub fn input(&mut self, node: usize, input: Input) {
        self.call(node, |custody, now, members| custody.handle(now, members, input));
        self.deliver();
    }

    pub fn report(&mut self, node: usize, report: Report) {
        self.mail.push_back((node, report));
        self.deliver();
    }

    pub fn send(&mut self, from: usize, to: usize, message: impl Into<Control>) {
        self.report(to, Report::Message(peer(from), Box::new(message.into())));
    }

    fn disk_says(&mut self, node: usize, news: DiskNews) {
        self.call(node, |custody, now, members| custody.handle(now, members, Input::Disk(news)));
    }

    pub fn commitment(&self, root: Root) -> swell_codec::Commitment {
        self.blocks[&root].commitment()
    }

    /// True if the disks of these nodes have k distinct chunks between them.
    pub fn hold(&self, nodes: impl IntoIterator<Item = usize>, root: Root) -> bool {
        let disks = nodes.into_iter().filter_map(|node| self.nodes[node].disk.roots.get(&root));
        let chunks = IndexSet::from_iter(disks.flat_map(|(chunks, _)| chunks.iter()));
        chunks.len() >= self.commitment(root).layout().k()
    }

    pub fn linked(&self, node: usize) -> Vec<usize> {
        self.links.range((node, 0)..(node + 1, 0)).map(|(&(_, other), _)| other).collect()
    }

    pub fn run(&mut self, seconds: u32) {
        self.run_until(seconds, |_| false);
    }

    pub fn run_until(&mut self, seconds: u32, is_done: impl Fn(&Self) -> bool) -> bool {
        for _ in 0..4 * seconds {
            if !is_done(self) {
                self.tick();
            }
        }
        is_done(self)
    }

    pub fn wait_until_ready(&mut self, node: usize) {
        let is_ready = self.run_until(100, |net| !net.custodian(node).status().refilling);
        assert!(is_ready, "node {node} is not ready: {:?}", self.custodian(node).status());
    }

    /// In a large set a node links to its lane-mates, and to one contact in each other lane. Like the live path,
    /// it replaces a contact that it cannot dial.
    fn pick_contacts(&self) -> BTreeSet<(usize, usize)> {
        let (lanes, mut pairs) = (self.epoch.lanes(), Vec::new());
        let all = (0..lanes.count()).map(|lane| lanes.members(lane));
        for mates in all.clone() {
            for (rank, node) in mates.iter().map(|it| it.index()).enumerate() {
                let can_dial = |it: &&PeerId| {
                    self.epoch.validator(**it).unwrap().address.is_some()
                        && self.has_path(node, it.index())
                };
                let picked =
                    all.clone().filter_map(|it| it.iter().filter(can_dial).cycle().nth(rank));
                let others = mates.iter().chain(picked).map(|it| it.index());
                pairs.extend(others.flat_map(|other| [(node, other), (other, node)]));
            }
        }
        pairs.into_iter().collect()
    }

    fn is_neighbour(&self, one: usize, other: usize) -> bool {
        self.contacts.contains(&(one, other))
            || one.abs_diff(other).min(self.nodes.len() - one.abs_diff(other)) <= NEIGHBOURS
    }

    pub fn is_reachable(&self, node: usize) -> bool {
        self.is_running(node) && !self.nodes[node].is_cut_off
    }

    fn has_path(&self, one: usize, other: usize) -> bool {
        self.is_reachable(one)
            && self.is_reachable(other)
            && self.far_side.contains(&one) == self.far_side.contains(&other)
    }

    fn dial(&mut self, from: usize, to: usize, span: Duration) {
        let has_address = self.epoch.validator(peer(to)).unwrap().address.is_some();
        let is_linked = self.links.contains_key(&(from, to));
        if from != to && self.has_path(from, to) && (has_address || is_linked) {
            for (one, other) in [(from, to), (to, from)] {
                let until = self.links.entry((one, other)).or_default();
                *until = (self.now + span).max(*until);
                self.mail.extend((!is_linked).then_some((one, Report::LinkUp(peer(other)))));
            }
        }
    }

    pub fn end_links(&mut self) {
        for ((one, other), until) in self.links.clone() {
            if until < self.now || !self.has_path(one, other) {
                self.links.remove(&(one, other));
                if let Some(mail) = &mut self.nodes[one].delayed_mail {
                    mail.retain(|(from, _)| *from != other);
                }
                self.mail.push_back((one, Report::LinkDown(peer(other))));
            }
        }
        self.deliver();
    }

    /// Lets time pass with no tick, and keeps the links.
    pub fn pause(&mut self, span: Duration) {
        self.now += span;
        self.links.values_mut().for_each(|until| *until += span);
        for node in self.nodes.iter_mut().filter(|node| node.process.is_some()) {
            node.disk.running_time += span;
        }
    }

    /// Ends the stall of a node's disk, and the delay of its messages.
    pub fn release(&mut self, node: usize) {
        for job in self.nodes[node].stalled_jobs.take().into_iter().flatten() {
            self.write(node, job);
        }
        for (from, message) in self.nodes[node].delayed_mail.take().into_iter().flatten() {
            self.mail.push_back((node, Report::Message(peer(from), message)));
        }
        self.deliver();
    }

    /// Gives a node the messages that wait from one peer. Those that they cause wait again.
    pub fn pass(&mut self, from: usize, node: usize) {
        let mail = self.nodes[node].delayed_mail.iter_mut();
        for (_, message) in mail.flat_map(|mail| mail.extract_if(.., |it| it.0 == from)) {
            self.mail.push_back((node, Report::Message(peer(from), message)));
        }
        self.deliver();
    }

    /// Lets a stalled disk do the jobs that it has been given so far.
    pub fn step_disk(&mut self, node: usize) {
        for job in self.nodes[node].stalled_jobs.replace(Vec::new()).into_iter().flatten() {
            self.perform(node, job);
        }
    }

    /// Cuts a node off, and has it notice at once.
    pub fn cut(&mut self, node: usize) {
        self.nodes[node].is_cut_off = true;
        self.end_links();
    }

    pub fn tick(&mut self) {
        self.connect();
        self.run_timers();
    }

    /// The first half of a tick: links come and go, and their messages are delivered.
    pub fn connect(&mut self) {
        self.now += TICK;
        self.end_links();
        if quorum::is_large(&self.epoch) {
            self.contacts = self.pick_contacts();
        }
        let all = 0..self.nodes.len();
        for node in all.clone() {
            for other in Vec::from_iter(all.clone().filter(|&it| self.is_neighbour(node, it))) {
                self.dial(node, other, 2 * TICK);
            }
        }
        self.deliver();
    }

    /// The second half of a tick, in which fetches bring their blocks.
    pub fn run_timers(&mut self) {
        for node in Vec::from_iter((0..self.nodes.len()).filter(|&node| self.is_running(node))) {
            self.nodes[node].disk.running_time += TICK;
            let link = |other| Link {
                peer: peer(other),
                is_live: true,
                is_contact: self.is_neighbour(node, other),
                rtt: Some(Duration::from_millis(1)),
                backlog: 0,
            };
            let followers =
                self.nodes[node].followers.keys().map(|&peer| Link { peer, ..link(node) });
            let all = self.linked(node).into_iter().map(link).chain(followers).collect();
            self.report(node, Report::Tick(Links { all, dial_budget: 8, ..Links::default() }));
            self.nodes[node].fetches.clone().into_values().for_each(|it| self.fetch(node, it));
            self.custodian(node).check_invariants();
        }
    }

    fn fetch(&mut self, node: usize, Fetch { commitment, goal, priority, .. }: Fetch) {
        let root = commitment.root();
        let (mut offered, mut given) = (IndexSet::EMPTY, IndexSet::EMPTY);
        for holder in self.linked(node).into_iter().chain([node]).map(|it| &self.nodes[it]) {
            let mut chunks = holder.stored.get(&root).cloned().unwrap_or_default();
            if holder.loans.contains(&(root, peer(node))) {
                chunks.insert_run(0..commitment.layout().n());
            }
            if !holder.is_busy || holder.serves.contains(&root) {
                offered.add_all(&chunks);
            }
            given.add_all(&if holder.withholds && !holder.serves.contains(&root) {
                IndexSet::EMPTY
            } else {
                chunks
            });
        }
        let report = match goal {
            Goal::Chunks(chunks) if chunks.is_subset(&given) => Report::Chunks(
                commitment,
                chunks.iter().map(|it| self.blocks[&root].chunk(it)).collect(),
            ),
            _ if given.len() >= commitment.layout().k() => {
                self.nodes[node].fetches.remove(&root);
                if let Priority::Relay(asker) = priority {
                    self.nodes[node].loans.insert((root, asker));
                }
                self.verdict(root)
            }
            _ => {
                let (checked, offered) = (given.len(), offered.len());
                Report::Progress(root, Progress { checked, offered, is_queued: false })
            }
        };
        self.report(node, report);
    }

    fn deliver(&mut self) {
        while let Some((node, report)) = self.mail.pop_front() {
            let Node { is_cut_off, cut_after, .. } = &mut self.nodes[node];
            if let (Report::Message(..), Some(left)) = (&report, cut_after) {
                *is_cut_off = *left == 0;
                let Some(fewer) = left.checked_sub(1) else { continue };
                *left = fewer;
            }
            self.call(node, |custody, now, members| custody.on_report(now, members, &report));
        }
    }

    pub fn call(&mut self, node: usize, step: impl FnOnce(&mut Custody, Time, &mut Membership)) {
        let Some((custody, members)) = &mut self.nodes[node].process else { return };
        step(custody, self.now, members);
        while let Some(output) = self.nodes[node].process.as_mut().unwrap().0.poll_output() {
            match output {
                Output::Live(command) => self.obey(node, command),
                Output::Disk(job) => self.write(node, job),
                Output::Supplied(root, result) => self.nodes[node].supplied.push((root, result)),
                Output::Recorded(root, true) => self.nodes[node].recorded.push(root),
                Output::Recorded(root, false) => self.nodes[node].unrecorded.push(root),
                Output::Spare(_, message) => {
                    self.nodes[node].aside.iter_mut().for_each(|it| it.push((*message).clone()));
                }
                Output::Sets { outrun, .. } => self.nodes[node].admits_from = outrun,
                Output::Event(event) => self.nodes[node].events.push(event),
                _ => {}
            }
        }
    }

    fn obey(&mut self, node: usize, command: Command) {
        let is_linked = |to: PeerId| self.links.contains_key(&(node, to.index()));
        let own = &mut self.nodes[node];
        match command {
            Command::Send(to, message) if own.followers.contains_key(&to) => {
                own.followers.entry(to).or_default().push(*message)
            }
            Command::Send(to, mut message) if is_linked(to) => {
                if let Control::Repair { message: Repair::Confirm { blocks, .. } } = &*message {
                    own.taken_over.extend(blocks.0.iter().map(|&(root, _)| (to.index(), root)));
                }
                let (from, to) = (self.tamper)(self, (node, to.index()), &mut message);
                match &mut self.nodes[to].delayed_mail {
                    Some(mail) => mail.push((from, message)),
                    None => self.mail.push_back((to, Report::Message(peer(from), message))),
                }
            }
            Command::Keep(to, span) if is_linked(to) => self.dial(node, to.index(), span),
            Command::Dial(to, span) | Command::Scout(to, span) => self.dial(node, to.index(), span),
            Command::Stored(block, chunks) => _ = own.stored.insert(block.root(), chunks),
            Command::Fetch(fetch) => _ = own.fetches.insert(fetch.commitment.root(), *fetch),
            Command::Cancel(root) => _ = own.fetches.remove(&root),
            Command::Receipt(given) => {
                let (header, receipt) = *given;
                let (chunks, claims) = &own.disk.roots[&header.id().root];
                assert!(
                    receipt.chunks.is_subset(chunks),
                    "a receipt for chunks that are not synced"
                );
                assert!(claims.values().any(|(claim, _)| claim.header() == Some(&header)));
                own.receipts.push(header.id());
            }
            _ => {}
        }
    }

    fn write(&mut self, node: usize, job: DiskJob) {
        match &mut self.nodes[node].stalled_jobs {
            Some(jobs) => jobs.push(job),
            None => self.perform(node, job),
        }
    }

    fn perform(&mut self, node: usize, job: DiskJob) {
        let disk = &mut self.nodes[node].disk;
        let news = match job {
            DiskJob::Save(save) if disk.is_full => DiskNews::Saved(save.id, Err(DiskError)),
            DiskJob::Save(save) if save.claims.is_empty() && save.chunks.indexes().is_empty() => {
                DiskNews::Saved(save.id, Ok(()))
            }
            DiskJob::Save(save) => {
                let (chunks, claims) = disk.roots.entry(save.commitment.root()).or_default();
                chunks.add_all(&save.chunks.indexes());
                claims
                    .extend(save.claims.into_iter().map(|it| (it.key(), (it, disk.running_time))));
                assert!(!claims.is_empty(), "chunks are saved with no claim");
                DiskNews::Saved(save.id, Ok(()))
            }
            DiskJob::Delete(root, keys) => {
                let claims = &mut disk.roots.get_mut(&root).unwrap().1;
                claims.retain(|key, _| !keys.contains(key));
                if claims.is_empty() {
                    disk.roots.remove(&root);
                    disk.tombstones.push(root);
                }
                return;
            }
            DiskJob::Load(root, wanted) => {
                let mut held = disk.roots.get_mut(&root).map(|it| &mut it.0);
                if let Some(held) = held.as_mut().filter(|_| disk.rotten.remove(&root)) {
                    held.remove(0);
                }
                let sound = held.map(|held| held.intersection(&wanted)).unwrap_or_default();
                let chunks = sound.iter().map(|index| self.blocks[&root].chunk(index));
                DiskNews::Loaded(root, Ok(chunks.collect()))
            }
            DiskJob::Look => DiskNews::Looked,
            DiskJob::Draining(is_draining) => {
                disk.is_draining = is_draining;
                DiskNews::Draining(Ok(is_draining))
            }
            DiskJob::Emptied(slot) => return disk.emptied_in = slot,
            DiskJob::Leapt(to) => return disk.leapt_to = Some(to),
            DiskJob::Admitting(note) => return disk.admitting = note,
            DiskJob::Reached(slot) => return disk.reached = slot,
            DiskJob::Pins { records, is_all: true } => return disk.pins = records,
            DiskJob::Pins { .. } if disk.is_full => DiskNews::PinsSaved(Err(DiskError)),
            DiskJob::Pins { records, .. } => {
                disk.pins.extend(records);
                DiskNews::PinsSaved(Ok(()))
            }
            _ => return,
        };
        self.disk_says(node, news);
    }
}
