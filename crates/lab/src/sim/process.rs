//! One run of a node, from its start until it dies: what `swell-node` does around the engine.
//!
//! Each wake-up is one [`turn`] of the node's own network loop. Coding, the disk and the HTTP API are
//! threads of their own there; here they are jobs that finish after a [`cost`](super::cost), one
//! after another on each thread. A job takes effect when it finishes, so it dies with its process.

mod running;

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::{Commitment, Pieces, Root};
use swell_node::items::{Done, Work};
use swell_node::reserver::{Reserver, Step};
use swell_protocol::custody::{self, DiskJob, DiskNews};
use swell_protocol::signing::BEACON_GAP;
use swell_protocol::wire::signing::TwinFrame;
use swell_protocol::{
    Answer, BlockId, Certificate, Engine, Event, Input, Output, PeerId, Slot, live,
};

use super::client::Client;
use super::clock::Clock;
use super::cpu::Cpu;
use super::disk::Disk;
use super::impostor::Impostor;
use super::items::{Draft, Items};
use super::post::Post;
use super::transport::{NOISE_BYTES, Transport};
use super::wire::{TICK, Wire};
use super::{Stage, asker, cost};
use crate::history;
use crate::plan::{Behaviour, Conduct};
pub(super) use running::Running;

/// The engine's invariants are checked once in so many turns, and less often in a large run. A
/// broken one stays broken for far longer.
const CHECK_TURNS: u32 = 8;
/// How long a publish call waits for its block to be dispersed.
const DISPERSAL_TIMEOUT: Duration = Duration::from_secs(12);

/// Everything of a machine that its process can touch.
pub(super) struct Parts<'a> {
    pub stage: &'a Stage,
    pub wire: &'a mut Wire,
    pub post: &'a mut Post,
    pub disk: &'a mut Disk,
    pub client: &'a mut Client,
}

enum Job {
    Rebuild(BlockId, Commitment, Pieces),
    /// Writes that share one sync.
    Write(Vec<DiskJob>),
    Load(DiskJob),
    /// A sync of the signing guard.
    Guard(Step),
    /// Some work on items or on a draft, of which the planner has yet to hear.
    Report(Done<Draft>),
    /// An answer that the disk has read, and that takes time to check.
    Tell(Input),
    HandOver(Root, history::Answer),
    GiveUpPublishing(Slot, &'static str),
    /// A liar's next datagram of noise, and how many it has sent.
    MakeNoise(usize),
    /// An impostor's next requests for beacons.
    Prompt,
}

pub(super) struct Process {
    me: usize,
    pub engine: Box<dyn Engine>,
    pub transport: Transport,
    pub items: Items,
    impostor: Option<Impostor>,
    clock: Clock,
    slot: Slot,
    /// The last slot that its chain has told it, if the chain tells the slots.
    told: Option<Slot>,
    jobs: BTreeMap<(Duration, u64), Job>,
    jobs_begun: u64,
    turns: u32,
    /// The CPU time of this turn's packets, which keeps it from the next.
    packet_cpu: Duration,
    /// Its cores, if the scenario has them. Their prices then replace that time.
    pub cpu: Option<Cpu>,
    network_free: Duration,
    coder_free: Duration,
    disk_free: Duration,
    /// The writes that wait for the next sync.
    writes: Vec<DiskJob>,
    is_writing: bool,
    reserver: Reserver,
    /// When the early reservation of each coming turn is on the disk.
    pub reserved_at: BTreeMap<Slot, Duration>,
    /// The plan's supplies whose calls are open.
    supplying: BTreeMap<Root, usize>,
    /// True from a start on a damaged disk until the node says that it is ready.
    pub is_repairing: bool,
    /// Whether a follower was ready when that was last looked at, and when it next is.
    readiness: (bool, Duration),
    /// What the node said of its disk at the end of the last turn.
    pub is_safe_to_wipe: bool,
    /// The plan's blocks whose publish calls are open.
    publishing: BTreeMap<Slot, usize>,
    /// When each block's header was first seen, since its timing counts from then.
    announced: BTreeMap<BlockId, Duration>,
    /// The plan says that it dies now that its block is dispersed.
    pub is_doomed: bool,
}

impl Process {
    pub fn new(
        me: usize,
        engine: Box<dyn Engine>,
        transport: Transport,
        items: Items,
        clock: Clock,
        slot: Slot,
    ) -> Self {
        Self {
            me,
            engine,
            transport,
            items,
            clock,
            slot,
            told: None,
            impostor: None,
            jobs: BTreeMap::new(),
            jobs_begun: 0,
            turns: 0,
            packet_cpu: Duration::ZERO,
            cpu: None,
            network_free: Duration::ZERO,
            coder_free: Duration::ZERO,
            disk_free: Duration::ZERO,
            writes: Vec::new(),
            is_writing: false,
            reserver: Reserver::default(),
            reserved_at: BTreeMap::new(),
            supplying: BTreeMap::new(),
            is_repairing: false,
            readiness: Default::default(),
            is_safe_to_wipe: false,
            publishing: BTreeMap::new(),
            announced: BTreeMap::new(),
            is_doomed: false,
        }
    }

    /// Tells the engine something. What it asks in return waits for the next turn.
    pub fn tell(&mut self, now: Duration, input: Input) {
        self.engine.handle(self.clock.read(now), input);
    }

    /// Tells the engine of the validator sets announced so far. It ignores those that it knows.
    pub fn announce_epochs(&mut self, now: Duration, stage: &Stage) {
        for epoch in &stage.chain.epochs[1..stage.plan.epochs_told(self.me, now)] {
            self.tell(now, Input::Epoch(epoch.clone()));
        }
    }

    /// Keeps the call that published one of the plan's blocks open until the block is dispersed. As
    /// with a real node, it does not wait for a certificate that cannot exist.
    pub fn await_dispersal(&mut self, now: Duration, slot: Slot, block: usize, stage: &Stage) {
        self.publishing.insert(slot, block);
        let me = PeerId(self.me as u32);
        let (patience, reason) = match Certificate::is_obtainable(stage.chain.epoch(slot), me) {
            true => (DISPERSAL_TIMEOUT, "too few receipts came in time"),
            false => (Duration::ZERO, "the other validators have too little stake"),
        };
        self.begin(now + patience, Job::GiveUpPublishing(slot, reason));
    }

    /// When it next has something to do.
    pub fn deadline(&self, parts: &Parts) -> Duration {
        let others = [
            Some(self.transport.deadline()),
            Some(parts.stage.slot_start(self.me, self.slot + 1)),
            self.jobs.keys().next().map(|&(finishes, _)| finishes),
            parts.wire.next_arrival(),
            parts.client.deadline(),
        ];
        let engine = self.clock.when(self.engine.deadline());
        others.into_iter().flatten().fold(engine, Duration::min).max(self.network_free)
    }

    fn obey(&mut self, now: Duration, output: Output, parts: &mut Parts) {
        match output {
            Output::Live(live::Output::Dial(peer)) => self.transport.dial(now, peer),
            Output::Live(live::Output::Close(peer)) => self.transport.close(peer),
            Output::Live(live::Output::Rebuild(block, commitment, pieces)) => {
                let bytes = commitment.layout().block_bytes();
                let takes = cost::REBUILD.of(bytes as usize);
                if let Some(cpu) = &mut self.cpu {
                    let done_at = cpu.charge_block(now, bytes);
                    self.coder_free = self.coder_free.max(done_at.saturating_sub(takes));
                }
                self.code(now, takes, Job::Rebuild(block, commitment, pieces));
            }
            Output::Live(live::Output::Remember(rates)) => parts.disk.remember(rates),
            Output::Live(live::Output::Bls(job)) => {
                let takes = if job.is_signing() { cost::BLS_SIGN } else { cost::BLS_CHECK };
                self.code(now, takes, Job::Tell(live::Input::Bls(Box::new(job.run())).into()));
            }
            // The planner takes the work on items.
            Output::Live(_) | Output::Expire(_) | Output::Prune(_) => {}
            // Every simulated follower has a chain.
            Output::Tips(_) => {}
            Output::Disk(job @ DiskJob::Load(..)) => {
                self.use_disk(now, Duration::ZERO, Job::Load(job))
            }
            Output::Disk(DiskJob::Look) => {
                let news = parts.disk.perform(self.clock.read(now), vec![DiskJob::Look]);
                news.into_iter().for_each(|input| self.tell(now, input));
            }
            Output::Disk(job) => self.writes.push(job),
            Output::Beacon(peer, beacon) => {
                self.transport.send_twin(peer, TwinFrame::Own { beacon: *beacon })
            }
            Output::Witnessed(spans) => parts.disk.witness(spans),
            Output::Missed(slot) => parts.disk.note_missed(slot),
            Output::Enrolled(_) => {}
            Output::Grants(file) => {
                parts.disk.save_grants(file).into_iter().for_each(|input| self.tell(now, input));
            }
            Output::Supplied(root, outcome) => {
                if let Some(supply) = self.supplying.remove(&root) {
                    let error = outcome.err().map(|error| format!("{error:?}"));
                    parts.client.record(now, history::Event::Supplied { supply, error });
                }
            }
            // The checks hold a node to its supply from the sync on, which is earlier.
            Output::Recorded(..) | Output::Spare(..) => {}
            // No simulated node advertises.
            Output::Addresses(_) => {}
            Output::Reply { id, reply } => {
                if let Some((root, answer)) = parts.client.on_reply(now, id, reply) {
                    self.answer(now, root, answer, parts);
                }
            }
            Output::Answer(root, answer) => self.answer(now, root, answer, parts),
            Output::Event(event) => self.note(now, event, parts),
        }
    }

    fn answer(&mut self, now: Duration, root: Root, answer: Answer, parts: &mut Parts) {
        let size_bytes = if let Answer::Available(bytes) = &answer { bytes.len() } else { 0 };
        let answer = asker::verdict(parts.stage, root, &answer);
        if parts.client.begin_receiving(root) {
            self.begin(now + cost::HAND_OVER.of(size_bytes), Job::HandOver(root, answer));
        } else {
            let at = now + cost::HAND_OVER.of(size_bytes);
            parts.client.record(at, history::Event::Report { root: root.into(), answer });
        }
    }

    fn note(&mut self, now: Duration, event: Event, parts: &mut Parts) {
        match event {
            Event::Announced(header, _) => {
                self.announced.insert(header.id(), now);
                if parts.stage.plan.node.queries_per_s.is_some() {
                    let (slot, root) = (header.slot, header.id().root.into());
                    parts.client.record(now, history::Event::Announced { slot, root });
                }
            }
            Event::Available(block, timing) => {
                let since = self.announced.remove(&block);
                let at = |offset| since.map(|since: Duration| (since + offset).as_secs_f64());
                let timing = history::Event::Timing {
                    root: block.root.into(),
                    first_chunk_s: at(timing.first_chunk),
                    k_chunks_s: at(timing.last_chunk),
                    rebuilt_s: at(timing.verdict),
                };
                parts.client.record(now, timing);
            }
            Event::Custody { block, receipt, .. } => {
                parts.client.acknowledge(now, block.root, &receipt.chunks)
            }
            Event::Dispersed(certificate) => {
                let Some(block) = self.publishing.remove(&certificate.header.slot) else { return };
                let Stage { plan, chain, .. } = parts.stage;
                // It stands under any epoch that the proposer has believed in since it published.
                let planned = &plan.blocks[block];
                let last = plan.epoch_of(planned);
                let first = last.min(plan.epochs_told(self.me, planned.at) - 1);
                let epochs = chain.epochs[first..=last].iter();
                let checked = epochs.map(|epoch| certificate.verify(&chain.id, epoch));
                let error = checked.reduce(Result::or).and_then(Result::err);
                let error = error.map(|error| error.to_string());
                parts.client.record(now, history::Event::PubDone { block, error });
                self.is_doomed |=
                    parts.stage.plan.blocks[block].conduct == Conduct::DiesWhenDispersed;
            }
            Event::Banned(peer, offence) => {
                let (peer, offence) =
                    (crate::naming::node_of(peer), <&str>::from(offence).to_owned());
                parts.client.record(now, history::Event::Banned { peer, offence });
            }
            Event::Invalid(_) | Event::Missing(_) | Event::Equivocation(_) | Event::Wanted(_) => {}
            Event::Verdict(..) | Event::Skipped(_) => {}
        }
    }

    /// Gives what the engine must be told of it.
    fn finish(&mut self, now: Duration, job: Job, parts: &mut Parts) -> Vec<Input> {
        match job {
            Job::Rebuild(block, commitment, pieces) => {
                let verdict = parts.stage.library.rebuild(&commitment, pieces);
                return vec![live::Input::Rebuilt(block, verdict).into()];
            }
            Job::Write(jobs) => {
                self.is_writing = false;
                return parts.disk.perform(self.clock.read(now), jobs);
            }
            Job::Load(job) => {
                let mut news = parts.disk.perform(self.clock.read(now), vec![job]);
                for loaded in news.extract_if(.., |input| loaded_bytes(input).is_some()) {
                    let takes = cost::LOAD.of(loaded_bytes(&loaded).unwrap_or(0));
                    self.begin(now + takes, Job::Tell(loaded));
                }
                return news;
            }
            Job::Report(done) => {
                return Vec::from_iter(self.items.planner.on_done(self.engine.swarm(), done));
            }
            Job::Guard(step) => {
                parts.disk.reserve_ahead(step);
                self.reserver.on_done(self.clock.read(now));
            }
            Job::MakeNoise(sent) => self.make_noise(now, sent, parts.stage),
            Job::Prompt => self.feign_twins(now, parts.stage),
            Job::Tell(input) => return vec![input],
            Job::HandOver(root, answer) => parts.client.received(now, root, answer),
            Job::GiveUpPublishing(slot, reason) => {
                if let Some(block) = self.publishing.remove(&slot) {
                    let error = Some(reason.into());
                    parts.client.record(now, history::Event::PubDone { block, error });
                }
            }
        }
        Vec::new()
    }

    fn reserve_ahead(&mut self, now: Duration, stage: &Stage) {
        let (swarm, time) = (self.engine.swarm(), self.clock.read(now));
        let (members, may_sign) = (swarm.live().members(), |slot| swarm.may_reserve(time, slot));
        let Some(step) = self.reserver.poll(time, members, may_sign) else { return };
        let done_at = now + cost::GUARD_SYNCS * cost::save(0, &stage.conditions[self.me]);
        if let Step::Reserve(slot) = step {
            self.reserved_at.retain(|earlier, _| members.live_slots().contains(earlier));
            self.reserved_at.insert(slot, done_at);
        }
        self.begin(done_at, Job::Guard(step));
    }

    /// Starts all the writes that wait, unless the disk is still busy with earlier ones.
    fn start_writes(&mut self, now: Duration, stage: &Stage) {
        if self.is_writing || self.writes.is_empty() {
            return;
        }
        let jobs = std::mem::take(&mut self.writes);
        let bytes = jobs.iter().filter_map(synced_bytes).reduce(|a, b| a + b);
        let takes = bytes.map(|bytes| cost::save(bytes, &stage.conditions[self.me]));
        self.is_writing = true;
        self.use_disk(now, takes.unwrap_or_default(), Job::Write(jobs));
    }

    /// Records what an operator waits for: that the node is ready, or that its disk may go.
    fn record_state(&mut self, now: Duration, parts: &mut Parts) {
        let swarm = self.engine.swarm();
        if self.is_repairing && swarm.is_ready() {
            self.is_repairing = false;
            let stored = parts.disk.stored().into_iter();
            let stored = stored.map(|(root, chunks)| (root.into(), chunks.runs())).collect();
            parts.client.record(now, history::Event::Ready { stored });
        }
        if now >= self.readiness.1 && swarm.live().is_follower() {
            let is_ready = swarm.is_ready();
            if std::mem::replace(&mut self.readiness, (is_ready, now + Duration::from_millis(100)))
                .0
                != is_ready
            {
                parts.client.record(now, history::Event::Readiness { is_ready });
            }
        }
        let was_safe = std::mem::replace(&mut self.is_safe_to_wipe, swarm.is_safe_to_wipe());
        if self.is_safe_to_wipe && !was_safe {
            parts.client.record(now, history::Event::SafeToWipe);
        }
    }

    /// Attacks the transport, if that is how this validator lies, with a quarter of its uplink.
    pub fn make_noise(&mut self, now: Duration, sent: usize, stage: &Stage) {
        let validator = &stage.plan.validators[self.me];
        let Some(adversary) = &validator.adversary else { return };
        let is_handshake = match adversary.behaviour {
            Behaviour::StrangerHandshakes | Behaviour::HandshakeChurn => true,
            Behaviour::JunkUdp | Behaviour::PathQuestions | Behaviour::ResetTokens => false,
            _ => return,
        };
        let gap_s = NOISE_BYTES as f64 * 8.0 * 4.0 / validator.link.up_bps as f64;
        let burst = (TICK.as_secs_f64() / gap_s).ceil() as usize;
        for turn in sent..sent + burst {
            let target = match &adversary.targets {
                Some(targets) => targets.get(turn % targets.len().max(1)).copied(),
                None => Some(turn % stage.plan.validators.len()),
            };
            if let Some(target) = target.filter(|&target| target != self.me) {
                self.transport.make_noise(target, is_handshake);
            }
        }
        let pause = Duration::from_secs_f64(gap_s * burst as f64);
        self.begin(now + pause, Job::MakeNoise(sent + burst));
    }

    /// Asks victims for their beacons, if that is how this validator lies.
    pub fn feign_twins(&mut self, now: Duration, stage: &Stage) {
        self.impostor = self.impostor.take().or_else(|| Impostor::of(&stage.plan, self.me));
        if let Some(impostor) = &self.impostor {
            impostor.prompt(now, &stage.plan, self.me, &mut self.transport);
            self.begin(now + BEACON_GAP, Job::Prompt);
        }
    }

    fn take_twin_frames(&mut self, now: Duration, stage: &Stage) {
        for (peer, frame) in std::mem::take(&mut self.transport.twin_frames) {
            match (frame, &mut self.impostor) {
                (TwinFrame::Prompt, _) => self.tell(now, Input::Beacon(peer, None)),
                (TwinFrame::Relayed { beacon }, _) => {
                    self.tell(now, Input::Beacon(peer, Some(Box::new(beacon))))
                }
                (TwinFrame::Own { beacon }, Some(impostor)) => {
                    for answer in impostor.answer(peer, beacon, stage, self.me) {
                        self.transport.send_twin(peer, answer);
                    }
                }
                (TwinFrame::Own { .. }, None) => {}
            }
        }
    }

    /// Starts the work that the planner has. Drafts borrow the coder, and the rest has a thread.
    fn start_work(&mut self, now: Duration, stage: &Stage) {
        while let Some(work) = self.items.planner.poll(self.engine.swarm()) {
            let is_coding = matches!(
                work,
                Work::Draft(..) | Work::Refill(..) | Work::Mend(..) | Work::Stream(_)
            );
            let (done, takes) = self.items.work(stage, work);
            if is_coding {
                self.code(now, takes, Job::Report(done));
            } else {
                self.begin(now + takes, Job::Report(done));
            }
        }
    }

    fn code(&mut self, now: Duration, takes: Duration, job: Job) {
        self.coder_free = self.coder_free.max(now) + takes;
        self.begin(self.coder_free, job);
    }

    fn use_disk(&mut self, now: Duration, takes: Duration, job: Job) {
        self.disk_free = self.disk_free.max(now) + takes;
        self.begin(self.disk_free, job);
    }

    fn begin(&mut self, finishes: Duration, job: Job) {
        self.jobs_begun += 1;
        self.jobs.insert((finishes, self.jobs_begun), job);
    }
}

/// The length of the chunks that a read has brought, if this is the outcome of a read.
fn loaded_bytes(input: &Input) -> Option<usize> {
    let Input::Custody(custody::Input::Disk(DiskNews::Loaded(_, read))) = input else {
        return None;
    };
    Some(read.iter().flat_map(|pieces| &pieces.chunks).map(|chunk| chunk.bytes().len()).sum())
}

/// The bytes that a job writes, if its answer must wait for a sync.
fn synced_bytes(job: &DiskJob) -> Option<usize> {
    match job {
        DiskJob::Save(save) => {
            Some(save.chunks.indexes().len() as usize * save.commitment.layout().chunk_bytes())
        }
        DiskJob::Draining(_) => Some(0),
        _ => None,
    }
}
