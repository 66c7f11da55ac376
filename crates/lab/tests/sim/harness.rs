//! Short ways to describe a run, to meddle with it, and to ask what came of it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use swell_codec::Root;
use swell_lab::chain::Chain;
use swell_lab::check::{Status, Verdicts, check};
use swell_lab::history::{Answer, Digest, Event, History};
use swell_lab::plan::{Action, Overrides, Plan, Step};
use swell_lab::scenario::Scenario;
use swell_lab::sim::Simulation;
use swell_lab::summary::Summary;
use swell_protocol::custody::{self, DiskJob, DiskNews};
use swell_protocol::wire::{Packet, Run};
use swell_protocol::{
    Claim, Counters, Engine, Epoch, Header, IndexSet, Input, Output, PeerId, Swarm, Time, ToSave,
    live,
};

/// The plan of `count` validators on 10-40 Mbps links across the world. `rest` is the remainder of
/// the scenario, and starts inside its `[network]` table.
pub fn plan(count: usize, rest: &str) -> Plan {
    let text = format!(
        "validators = {{ count = {count}, classes = [{{ name = 'all', mbps = [10, 40] }}] }}
         [network]
         regions = 'world'
         {rest}"
    );
    let scenario = Scenario::parse(&text).unwrap_or_else(|error| panic!("{error}"));
    Plan::resolve(&scenario, Overrides::default()).unwrap_or_else(|error| panic!("{error}"))
}

/// Adds a step, this long after the first block.
pub fn add_step(plan: &mut Plan, after_s: f64, validator: usize, action: Action) {
    let at = plan.slot_start(plan.first_slot) + Duration::from_secs_f64(after_s);
    plan.steps.push(Step { at, validator, action });
    plan.steps.sort_by_key(|step| step.at);
    plan.end = plan.end.max(at + Duration::from_secs(14));
}

/// Changes what passes between a swarm and its driver. Each method's default changes nothing.
pub trait Meddler: Send + 'static {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        swarm.handle(now, input);
    }

    /// Takes a run. By default [`input`](Self::input) sees each of its packets.
    fn run(&mut self, now: Time, peer: PeerId, run: Run, swarm: &mut dyn Engine) {
        run.into_packets()
            .for_each(|it| self.input(now, live::Input::Packet(peer, it).into(), swarm));
    }

    /// Gives what is sent in place of one packet.
    fn packet(&mut self, _to: PeerId, packet: Packet) -> Vec<Packet> {
        vec![packet]
    }

    fn output(&mut self, _now: Time, output: Output, _swarm: &mut dyn Engine) -> Option<Output> {
        Some(output)
    }

    /// Gives an output that the swarm has not made.
    fn added_output(&mut self) -> Option<Output> {
        None
    }
}

impl Meddler for () {
    fn run(&mut self, now: Time, peer: PeerId, run: Run, swarm: &mut dyn Engine) {
        swarm.handle_run(now, peer, run);
    }
}

/// A disk that confirms a whole block and keeps only the node's lane of it, as if the rest had
/// rotted at once. The node finds out when it reads. Its client is told only of what was kept, so
/// the checker owes a block exactly when the lanes hold it.
pub struct LanesOnly {
    validator: usize,
    epochs: Vec<Arc<Epoch>>,
    kept: BTreeMap<Root, IndexSet>,
    /// The latest header that each root was saved under.
    headers: BTreeMap<Root, Header>,
}

impl LanesOnly {
    fn lane(&self, header: &Header) -> IndexSet {
        let epoch = self.epochs.iter().rfind(|epoch| epoch.first_slot() <= header.slot).unwrap();
        let lane = epoch.lanes().lane_of(PeerId(self.validator as u32));
        let custody = |lane| epoch.lanes().custody(lane, header.commitment.layout());
        lane.map(custody).unwrap_or_default()
    }
}

impl Meddler for LanesOnly {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        if let Input::Custody(custody::Input::Disk(DiskNews::Restored(entry))) = &input {
            let (root, claims) = (entry.commitment.root(), entry.claims.iter());
            self.headers.extend(claims.filter_map(|(claim, _)| Some((root, *claim.header()?))));
            self.kept.insert(root, entry.chunks.clone());
        }
        swarm.handle(now, input);
    }

    fn output(&mut self, _: Time, mut output: Output, _: &mut dyn Engine) -> Option<Output> {
        match &mut output {
            Output::Disk(DiskJob::Save(save)) => {
                let root = save.commitment.root();
                self.headers
                    .extend(save.claims.iter().filter_map(Claim::header).map(|it| (root, *it)));
                if let ToSave::FromBlock(_, indexes) = &mut save.chunks {
                    let lane = self.headers.get(&root).map(|header| self.lane(header));
                    *indexes = indexes.intersection(&lane.unwrap_or_default());
                }
                self.kept.entry(root).or_default().add_all(&save.chunks.indexes());
            }
            Output::Event(swell_protocol::Event::Custody { block, receipt, .. }) => {
                receipt.chunks = receipt.chunks.intersection(&self.kept[&block.root]);
            }
            _ => {}
        }
        Some(output)
    }
}

/// Runs the plan with every disk keeping [`LanesOnly`].
pub fn run_on_lanes_only(plan: Plan) -> Outcome {
    let epochs = Chain::of(&plan).epochs;
    run_meddled(plan, move |validator| LanesOnly {
        validator,
        epochs: epochs.clone(),
        kept: BTreeMap::new(),
        headers: BTreeMap::new(),
    })
}

/// A process as it was when it ended.
pub struct Remains {
    pub counters: Counters,
    pub status: swell_protocol::Status,
    /// The heap that its swarm held.
    pub heap_bytes: i64,
}

type Morgue = Arc<Mutex<BTreeMap<usize, Remains>>>;

struct Meddled<M> {
    validator: usize,
    /// Present until it is weighed.
    inner: Option<Box<dyn Engine>>,
    meddler: M,
    now: Time,
    packets: VecDeque<(PeerId, Packet)>,
    morgue: Morgue,
}

impl<M: Meddler> Engine for Meddled<M> {
    fn handle(&mut self, now: Time, input: Input) {
        self.now = now;
        self.meddler.input(now, input, self.inner.as_deref_mut().unwrap());
    }

    fn handle_run(&mut self, now: Time, peer: PeerId, run: Run) {
        self.now = now;
        self.meddler.run(now, peer, run, self.inner.as_deref_mut().unwrap());
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.now = now;
        while self.packets.is_empty() {
            let (to, packet) = self.inner.as_mut()?.poll_transmit(now)?;
            self.packets.extend(self.meddler.packet(to, packet).into_iter().map(|p| (to, p)));
        }
        self.packets.pop_front()
    }

    fn poll_output(&mut self) -> Option<Output> {
        let inner = self.inner.as_deref_mut()?;
        loop {
            let Some(output) = inner.poll_output() else { return self.meddler.added_output() };
            if let Some(output) = self.meddler.output(self.now, output, inner) {
                return Some(output);
            }
        }
    }

    fn deadline(&self) -> Time {
        self.inner.as_ref().unwrap().deadline()
    }

    fn swarm(&self) -> &Swarm {
        self.inner.as_ref().unwrap().swarm()
    }
}

impl<M> Drop for Meddled<M> {
    fn drop(&mut self) {
        let Some(inner) = self.inner.take() else { return };
        let (counters, status) = (inner.swarm().counters().clone(), inner.swarm().status());
        let heap_bytes = -allocation_counter::measure(|| drop(inner)).bytes_current;
        let remains = Remains { counters, status, heap_bytes };
        self.morgue.lock().unwrap().insert(self.validator, remains);
    }
}

pub struct Outcome {
    pub history: History,
    pub verdicts: Verdicts,
    pub summary: Summary,
    /// Each honest validator's last process.
    pub remains: BTreeMap<usize, Remains>,
}

pub fn run(plan: Plan) -> Outcome {
    run_meddled(plan, |_| ())
}

/// Runs a plan with a meddler, made for its validator, in each process.
pub fn run_meddled<M: Meddler>(
    plan: Plan,
    meddler: impl Fn(usize) -> M + Send + Sync + 'static,
) -> Outcome {
    let (honest, morgue) = (plan.honest(), Morgue::default());
    let shared = morgue.clone();
    let simulation = Simulation::new(plan).exact(true).wrapping(move |validator, inner| {
        let (inner, meddler, morgue) = (Some(inner), meddler(validator), shared.clone());
        let packets = VecDeque::new();
        Box::new(Meddled { validator, inner, meddler, now: Time::ZERO, packets, morgue })
    });
    let history = simulation.run();
    let verdicts = check(&history);
    let mut remains = std::mem::take(&mut *morgue.lock().unwrap());
    remains.retain(|&validator, _| honest[validator]);
    Outcome { summary: Summary::of(&history, &verdicts), history, verdicts, remains }
}

impl Outcome {
    /// Asserts that no promise was broken, and that these were put to the test.
    #[track_caller]
    pub fn holds(self, exercised: &[&str]) -> Self {
        assert!(!self.verdicts.broken(), "a promise was broken:\n{}", self.verdicts);
        assert_eq!(self.summary.undelivered, 0, "some pairs were never delivered");
        for id in exercised {
            assert_eq!(self.verdicts.get(id).unwrap().status(), Status::Held, "{id}");
        }
        self
    }

    /// Asserts that the run was whole, and broke no promise but these.
    #[track_caller]
    pub fn breaks_at_most(self, excused: &[&str]) -> Self {
        let mut others = self.verdicts.predicates.iter().filter(|it| !excused.contains(&it.id));
        assert!(self.verdicts.complete && others.all(|it| it.violations == 0), "{}", self.verdicts);
        self
    }

    /// Asserts that at most so many blocks were refused for a backlog, all of them `among` these, and that every other came.
    #[track_caller]
    pub fn refuses_at_most(self, count: usize, among: Range<usize>) -> Self {
        let refused =
            Vec::from_iter(self.history.records.iter().filter_map(|it| match &it.event {
                Event::PubDone { block, error: Some(it) } if it.contains("earlier blocks") => {
                    Some(*block)
                }
                _ => None,
            }));
        let is_within = refused.len() <= count && refused.iter().all(|it| among.contains(it));
        assert!(is_within, "{} were refused: {refused:?}", refused.len());
        let receivers = self.remains.len() - 1;
        assert_eq!(
            self.summary.undelivered,
            receivers * refused.len(),
            "an accepted block is lost"
        );
        self
    }

    #[track_caller]
    pub fn breaks(&self, id: &str) {
        let status = self.verdicts.get(id).unwrap().status();
        assert_eq!(status, Status::Broken, "{id} was not caught:\n{}", self.verdicts);
    }

    /// One count, summed over honest validators.
    pub fn total(&self, count: impl Fn(&Counters) -> u64) -> u64 {
        self.remains.values().map(|remains| count(&remains.counters)).sum()
    }

    pub fn most_heap_bytes(&self) -> i64 {
        self.remains.values().map(|remains| remains.heap_bytes).max().unwrap()
    }

    pub fn root(&self, index: usize) -> Digest {
        let root = self.history.records.iter().find_map(|record| match record.event {
            Event::PubRoot { block, root, .. } if block == index => Some(root),
            _ => None,
        });
        root.expect("the block was published")
    }

    /// What a validator's client was told of a block, and how long after the first block.
    pub fn answers(&self, validator: usize, block: usize) -> Vec<(f64, Answer)> {
        let (plan, wanted) = (&self.history.run.plan, self.root(block));
        let start_s = plan.slot_start(plan.first_slot).as_secs_f64();
        let own = self.history.records.iter().filter(|record| record.node == validator);
        let answers = own.filter_map(|record| match record.event {
            Event::GetEnd { root, answer } if root == wanted => {
                Some((record.t_s - start_s, answer))
            }
            _ => None,
        });
        answers.collect()
    }

    /// When a validator's client last had a block's bytes, counted from the first block.
    pub fn held_at(&self, validator: usize, block: usize) -> Option<f64> {
        let mut answers = self.answers(validator, block).into_iter();
        answers.rfind(|(_, answer)| matches!(answer, Answer::Available { .. })).map(|(t_s, _)| t_s)
    }

    /// The longest that a validator's client waited for a block, from the start of the block's slot.
    pub fn slowest_at(&self, validator: usize) -> f64 {
        let plan = &self.history.run.plan;
        let waits = plan.blocks.iter().enumerate().map(|(index, block)| {
            let published = plan.slot_start(block.slot) - plan.slot_start(plan.first_slot);
            self.held_at(validator, index).unwrap_or(f64::INFINITY) - published.as_secs_f64()
        });
        waits.fold(0.0, f64::max)
    }

    /// Asserts that every honest validator's client has had every block.
    #[track_caller]
    pub fn delivers_everything(self) -> Self {
        for &validator in self.remains.keys() {
            for block in 0..self.history.run.plan.blocks.len() {
                let held = self.held_at(validator, block);
                assert!(held.is_some(), "validator {validator} never had block {block}");
            }
        }
        self
    }
}
