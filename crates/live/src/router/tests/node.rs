//! The live path with a minimal custody, so that tests can speak of disks and clients.
//!
//! This custody saves what it is given, signs receipts, and orders its own lane and the roots that clients
//! wait for. It sends no messages, so it learns headers only from the live path, the disk and the test.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Pieces, Root, Verdict};

use crate::seam::{Command, Fetch, Goal, Priority, Report};
use crate::wire::{Message, Packet};
use crate::*;

/// Repair orders so many roots at a time, the newest.
const MAX_REPAIRS: usize = 256;
/// A client's request stands for this much longer than it waits.
const LINGER: Duration = Duration::from_secs(1);

/// What a test tells a node.
#[derive(Clone, Debug)]
pub enum News {
    Live(Input),
    Slot(Slot),
    Proposer(Slot, PublicKey),
    Epoch(Arc<Epoch>),
    /// A client waits for a root until then.
    Fetch(Root, Time),
    /// A peer's custody has listed this header.
    Listed(Box<Header>),
    /// A peer's custody says that it has this root.
    Lead(PeerId, Root),
    Restored {
        header: Box<Header>,
        chunks: IndexSet,
    },
    Saved(BlockId, Result<(), DiskError>),
    Loaded(BlockId, Result<Pieces, DiskError>),
    Lost(BlockId, IndexSet),
    Command(Command),
}

impl From<Input> for News {
    fn from(input: Input) -> Self {
        Self::Live(input)
    }
}

impl From<Command> for News {
    fn from(command: Command) -> Self {
        Self::Command(command)
    }
}

/// What a node asks of a test, or tells it.
#[derive(Clone, Debug)]
pub enum Job {
    Live(Output),
    Save(Box<Header>, ToSave),
    Load(BlockId, IndexSet),
    Answer(Root, Answer),
    Event(Event),
}

struct Entry {
    header: Header,
    saved: IndexSet,
    /// The chunks that repair keeps it supplied with, beyond its lane.
    owed: IndexSet,
    saving: VecDeque<ToSave>,
    /// The verdict: true for available.
    is_valid: Option<bool>,
    verdict_ms: Option<f64>,
}

pub struct Node {
    live: Live,
    entries: BTreeMap<(Root, Slot), Entry>,
    /// The last header of each root, in turn or not.
    headers: BTreeMap<Root, Header>,
    /// Since and until when a client waits for each root.
    requests: BTreeMap<Root, (Time, Time)>,
    leads: BTreeMap<Root, PeerId>,
    orders: BTreeMap<Root, Fetch>,
    jobs: VecDeque<Job>,
}

impl Deref for Node {
    type Target = Live;

    fn deref(&self) -> &Live {
        &self.live
    }
}

impl DerefMut for Node {
    fn deref_mut(&mut self) -> &mut Live {
        &mut self.live
    }
}

/// What a driver calls.
impl Node {
    pub fn new(config: Config, epoch: Arc<Epoch>, slot: Slot, now: Time) -> Self {
        let live = Live::new(config, Tuning::default(), epoch, slot, now);
        let (entries, headers, requests, leads, orders, jobs) = Default::default();
        Self { live, entries, headers, requests, leads, orders, jobs }
    }

    pub fn block_status(&self, id: BlockId) -> BlockStatus {
        let entry = &self.entries[&(id.root, id.slot)];
        let layout = entry.header.commitment.layout();
        let state = match entry.is_valid {
            Some(true) => BlockState::Available,
            Some(false) => BlockState::Invalid,
            None if entry.saved.len() >= layout.k() => BlockState::Archived,
            None => BlockState::Announced,
        };
        let mut status = BlockStatus {
            slot: Some(id.slot),
            proposer: Some(id.proposer),
            root: id.root,
            block_bytes: layout.block_bytes(),
            state,
            verdict_ms: entry.verdict_ms,
            custody_chunks: entry.saved.len(),
            sent_bytes: 0,
        };
        self.complete(&mut status);
        status
    }

    /// Rewrites a request that names only a root, so that it names the root's last header.
    pub fn add_slot(&self, message: &mut Message) {
        let id = message.block().filter(|&id| id == BlockId::of_root(id.root));
        let Some(header) = id.and_then(|id| self.headers.get(&id.root)) else { return };
        match message {
            Message::Want { block, .. } | Message::Stop(block) => *block = header.id(),
            Message::WatchRoot(_) => *message = Message::Watch(Box::new(*header)),
            _ => {}
        }
    }

    pub fn explain_root(&self, root: Root) -> Vec<explain::Explanation> {
        let explain = |it: &Entry| self.explain(self.block_status(it.header.id()));
        self.entries_of(root).map(explain).collect()
    }

    pub fn handle(&mut self, now: Time, news: impl Into<News>) {
        self.live.cx.now = now;
        match news.into() {
            News::Live(input @ Input::Waiting { .. }) => {
                self.live.handle(now, input);
                self.live.release_items(now, |_, _| true);
            }
            News::Live(input) => self.live.handle(now, input),
            News::Slot(slot) => {
                self.live.begin_slot(now, slot);
                self.live.keep_sets(now, self.live.members().oldest_slot(), None);
            }
            News::Proposer(slot, key) => _ = self.live.name_proposer(now, slot, key),
            News::Epoch(epoch) => _ = self.live.add_epoch(now, epoch),
            News::Fetch(root, until) => {
                self.requests.entry(root).or_insert((now, until)).1 = until + LINGER;
                self.order();
            }
            News::Listed(header) => self.accept(*header, None),
            News::Restored { header, chunks } => {
                self.entry(*header).saved.add_all(&chunks);
                self.accept(*header, Some(Duration::MAX));
                self.offer(&header);
            }
            News::Lead(peer, root) if self.requests.contains_key(&root) => {
                self.leads.insert(root, peer);
                self.order();
                self.leads.remove(&root);
                self.order();
            }
            News::Lead(..) => {}
            News::Saved(id, result) => self.on_saved(id, result.is_ok()),
            News::Loaded(id, result) => self.command(Command::Read(id.root, result)),
            News::Lost(id, chunks) => self.on_lost(id, &chunks),
            News::Command(command) => self.command(command),
        }
        self.take_reports();
    }

    pub fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.live.run_timers(now);
        self.take_reports();
        if self.live.fetches.deadline().min(self.live.follower.find_at()) <= now {
            return self.poll_transmit(now);
        }
        self.live.poll_transmit(now)
    }

    pub fn poll_output(&mut self) -> Option<Job> {
        self.take_reports();
        let job = self.live.poll_output().map(Job::Live);
        job.or_else(|| self.live.poll_event().map(Job::Event)).or_else(|| self.jobs.pop_front())
    }
}

/// Custody.
impl Node {
    fn command(&mut self, command: Command) {
        self.live.obey(self.live.cx.now, command);
    }

    fn entry(&mut self, header: Header) -> &mut Entry {
        let (saved, owed, saving, is_valid, verdict_ms) = Default::default();
        let new = Entry { header, saved, owed, saving, is_valid, verdict_ms };
        self.entries.entry((header.id().root, header.slot)).or_insert(new)
    }

    fn entries_of(&self, root: Root) -> impl Iterator<Item = &Entry> {
        self.entries.range((root, 0)..=(root, Slot::MAX)).map(|(_, entry)| entry)
    }

    fn take_reports(&mut self) {
        while let Some(report) = self.live.poll_report() {
            match report {
                Report::Header(header) => self.on_header(**header),
                Report::Verdict(commitment, verdict, timing) => {
                    self.on_verdict(commitment.root(), &verdict, timing)
                }
                Report::Chunks(commitment, pieces) => {
                    let header = self.headers[&commitment.root()];
                    self.save(header, pieces.into());
                }
                Report::Read(root, chunks) => {
                    let most = self.entries_of(root).max_by_key(|it| it.saved.len());
                    let id = most.map_or(BlockId::of_root(root), |it| it.header.id());
                    self.jobs.push_back(Job::Load(id, chunks));
                }
                Report::ReceiptWanted { block, is_overdue } => self.sign(block, is_overdue),
                Report::Late(id) => self.jobs.push_back(Job::Event(Event::Missing(id))),
                Report::Tick(links) => {
                    let answers = links.all.iter().filter(|link| link.rtt.is_some()).count();
                    let is_complete = self.live.witnesses.is_complete || answers > 0;
                    self.command(Command::Evidence { answers, is_complete });
                    self.live.release_items(self.live.cx.now, |_, _| true);
                    self.order();
                }
                _ => {}
            }
        }
    }

    fn accept(&mut self, header: Header, age: Option<Duration>) {
        let checked = Checked::header(header, &self.config.chain).unwrap();
        self.command(Command::Header { header: Box::new(checked), age });
        self.on_header(header);
    }

    fn on_header(&mut self, header: Header) {
        let (id, members) = (header.id(), self.live.members());
        let is_accepted = members.is_proposer(id.slot, &header.proposer)
            && (members.oldest_slot()..=*members.live_slots().end()).contains(&id.slot);
        if header.commitment.layout().block_bytes() > self.config.max_block_bytes {
            return;
        }
        if is_accepted && !self.entries.contains_key(&(id.root, id.slot)) {
            self.jobs.push_back(Job::Event(Event::Announced(Box::new(header), header.proposer)));
        }
        if is_accepted {
            self.entry(header).header = header;
        }
        self.headers.insert(id.root, header);
        if self.requests.contains_key(&id.root) {
            self.order();
        }
    }

    fn on_verdict(&mut self, root: Root, verdict: &Verdict, timing: Timing) {
        self.requests.remove(&root);
        self.orders.remove(&root);
        self.jobs.push_back(Job::Answer(root, verdict.into()));
        for header in Vec::from_iter(self.entries_of(root).map(|it| it.header)) {
            let (id, layout) = (header.id(), header.commitment.layout());
            let mut chunks = self.members().duty(id.slot, layout);
            chunks.insert_run(0..layout.k());
            let chunks = chunks.difference(&self.entry(header).saved);
            let (event, chunks) = match verdict {
                Verdict::Available(block) => {
                    (Event::Available(id, timing), ToSave::FromBlock(block.clone(), chunks))
                }
                Verdict::Invalid(evidence) => {
                    (Event::Invalid(id), evidence.pieces().clone().into())
                }
            };
            if self
                .entry(header)
                .is_valid
                .replace(matches!(verdict, Verdict::Available(_)))
                .is_none()
            {
                self.entry(header).verdict_ms = Some(timing.verdict.as_secs_f64() * 1e3);
                self.jobs.push_back(Job::Event(event));
            }
            self.save(header, chunks);
        }
    }

    fn save(&mut self, header: Header, chunks: ToSave) {
        let entry = self.entry(header);
        let is_under_way = entry.saving.iter().any(|it| chunks.indexes().is_subset(&it.indexes()));
        if !is_under_way && !chunks.indexes().is_subset(&entry.saved) {
            entry.saving.push_back(chunks.clone());
            self.jobs.push_back(Job::Save(Box::new(header), chunks));
        }
    }

    fn on_saved(&mut self, id: BlockId, is_ok: bool) {
        let Some(entry) = self.entries.get_mut(&(id.root, id.slot)) else { return };
        let Some(chunks) = entry.saving.pop_front() else { return };
        entry.owed.add_all(&chunks.indexes());
        if is_ok {
            entry.saved.add_all(&chunks.indexes());
            let header = entry.header;
            self.offer(&header);
            self.sign(id, false);
            self.order();
        }
    }

    fn on_lost(&mut self, id: BlockId, chunks: &IndexSet) {
        let Some(entry) = self.entries.get_mut(&(id.root, id.slot)) else { return };
        entry.owed.add_all(&entry.saved);
        entry.saved = entry.saved.difference(chunks);
        let header = entry.header;
        self.offer(&header);
        self.order();
    }

    fn offer(&mut self, header: &Header) {
        let mut chunks = IndexSet::EMPTY;
        self.entries_of(header.id().root).for_each(|entry| chunks.add_all(&entry.saved));
        self.command(Command::Stored(header.commitment, chunks));
    }

    fn sign(&mut self, id: BlockId, is_overdue: bool) {
        let Some(entry) = self.entries.get_mut(&(id.root, id.slot)) else { return };
        let (header, first_k) =
            (entry.header, IndexSet::from(0..entry.header.commitment.layout().k()));
        if first_k.is_subset(&entry.saved) {
            let receipt = Receipt::sign(&self.config.chain, &self.config.key, id, first_k);
            self.command(Command::Receipt(Box::new((header, receipt))));
        } else if is_overdue {
            entry.owed.add_all(&first_k);
        }
    }

    /// Brings the live path's orders up to date.
    fn order(&mut self) {
        let (now, members) = (self.live.cx.now, self.live.members());
        self.requests.retain(|_, (_, until)| now < *until);
        let fetch = |header: Header, goal, priority| {
            let (commitment, holders) =
                (header.commitment, Vec::from_iter(self.leads.get(&header.id().root).copied()));
            (commitment.root(), Fetch { commitment, header: Some(header), goal, holders, priority })
        };
        let arriving = self.live.links().arriving;
        let mut entries = Vec::from_iter(self.entries.values());
        entries.retain(|it| it.saving.is_empty() && it.header.slot >= members.oldest_slot());
        entries.retain(|it| !arriving.contains(&it.header.id().root));
        entries.sort_by_key(|entry| entry.header.slot);
        let repairs = entries.into_iter().rev().filter_map(|entry| {
            let mut owed = members.duty(entry.header.slot, entry.header.commitment.layout());
            owed.add_all(&entry.owed);
            if self.is_follower() {
                owed.insert_run(0..entry.header.commitment.layout().k());
            }
            let missing = owed.difference(&entry.saved);
            let is_done = entry.is_valid.is_some() && entry.owed.is_subset(&entry.saved);
            (!missing.is_empty() && !is_done)
                .then(|| fetch(entry.header, Goal::Chunks(missing), Priority::Repair))
        });
        let requests = self.requests.iter().filter_map(|(root, &(since, _))| {
            Some(fetch(*self.headers.get(root)?, Goal::Block, Priority::Client(since)))
        });
        let orders = BTreeMap::from_iter(repairs.take(MAX_REPAIRS).chain(requests));
        let earlier = std::mem::replace(&mut self.orders, orders.clone());
        for &root in earlier.keys().filter(|root| !orders.contains_key(root)) {
            self.command(Command::Cancel(root));
        }
        for (_, fetch) in orders.into_iter().filter(|(root, it)| earlier.get(root) != Some(it)) {
            self.command(Command::Fetch(Box::new(fetch)));
        }
    }
}
