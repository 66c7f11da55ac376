//! Runs one tick of all the machines that are due, on as many threads as it is worth.
//!
//! A datagram always arrives after the tick that sent it. So within a tick no machine can affect
//! another, and they may run at once and in any order.

use std::sync::Mutex;

use super::Stage;
use super::bottlenecks::Bottlenecks;
use super::cores::Cores;
use super::machine::Machine;
use super::post::{self, Bag, Post};

/// A tick gets one thread for this many due machines and datagrams: under a millisecond
/// of work. Waking every thread for every tick would spend more on waking than on working.
const WORK_PER_THREAD: usize = 64;
/// With several threads, each has about so many groups of machines, so that they end a tick together.
const GROUPS_PER_THREAD: usize = 4;

pub(super) struct Ticker {
    bottlenecks: Bottlenecks,
    cores: Cores,
    /// The first is the calling thread's.
    workers: Vec<Worker>,
    /// Each machine's [next tick](Machine::next_tick), so that an idle one's memory is not touched.
    wakes: Vec<u64>,
    /// What reaches each machine in this tick.
    arrivals: Vec<Bag>,
}

/// What one thread works with.
#[derive(Default)]
struct Worker {
    post: Post,
    /// The machines that it ran in this tick, and that the plan says die now.
    doomed: Vec<usize>,
}

/// Consecutive machines, with their wakes and their arrivals.
type Group<'a> = ((&'a mut [Machine], &'a mut [u64]), &'a mut [Bag]);

impl Ticker {
    pub fn new(stage: &Stage, machines: &[Machine], cores: Cores) -> Self {
        Self {
            bottlenecks: Bottlenecks::new(&stage.plan),
            workers: (0..cores.most()).map(|_| Worker::default()).collect(),
            cores,
            wakes: machines.iter().map(Machine::next_tick).collect(),
            arrivals: machines.iter().map(|_| Bag::new()).collect(),
        }
    }

    /// For what is sent between ticks.
    pub fn post(&mut self) -> &mut Post {
        &mut self.workers[0].post
    }

    /// Must be called when any machine has been changed between ticks.
    pub fn review(&mut self, machines: &[Machine]) {
        self.wakes = machines.iter().map(Machine::next_tick).collect();
    }

    /// The next tick at which a machine is due or a datagram arrives.
    pub fn next_tick(&self) -> u64 {
        let arrivals = self.workers.iter().filter_map(|worker| worker.post.first_tick());
        self.wakes.iter().copied().chain(arrivals).fold(u64::MAX, u64::min)
    }

    /// Runs a tick, and gives the machines that must now be killed, in order.
    pub fn run(&mut self, stage: &Stage, machines: &mut [Machine], tick: u64) -> Vec<usize> {
        self.pass_bottlenecks(stage, tick);
        let mut work = self.wakes.iter().filter(|&&wake| wake <= tick).count();
        for worker in &mut self.workers {
            let bag = worker.post.take_for_machines(tick);
            work += bag.len();
            bag.into_iter().for_each(|flight| self.arrivals[usize::from(flight.to)].push(flight));
        }
        let threads = (work / WORK_PER_THREAD).clamp(1, self.cores.available());
        let size = machines.len().div_ceil(1 + GROUPS_PER_THREAD * (threads - 1));
        let groups = machines.chunks_mut(size).zip(self.wakes.chunks_mut(size));
        let queue = Mutex::new(groups.zip(self.arrivals.chunks_mut(size)));
        let take = || queue.lock().expect("nothing panics under this lock").next();
        let run = |worker: &mut Worker| {
            std::iter::from_fn(take).for_each(|group| worker.run(stage, group, tick));
        };
        match &mut self.workers[..threads] {
            [own] => run(own),
            workers => rayon::in_place_scope(|scope| {
                let (own, others) = workers.split_first_mut().expect("there are several");
                others.iter_mut().for_each(|worker| scope.spawn(|_| run(worker)));
                run(own);
            }),
        }
        let mut doomed: Vec<_> =
            self.workers.iter_mut().flat_map(|worker| worker.doomed.drain(..)).collect();
        doomed.sort_unstable();
        doomed
    }

    fn pass_bottlenecks(&mut self, stage: &Stage, tick: u64) {
        for index in 0..stage.plan.network.bottlenecks.len() {
            let posts = self.workers.iter_mut().map(|worker| &mut worker.post);
            let mut bag = posts.flat_map(|post| post.take_for_bottleneck(tick, index)).collect();
            post::sort(&mut bag);
            self.bottlenecks.pass(stage, index, bag, &mut self.workers[0].post);
        }
    }
}

impl Worker {
    fn run(&mut self, stage: &Stage, ((machines, wakes), arrivals): Group, tick: u64) {
        for ((machine, wake), arrivals) in machines.iter_mut().zip(wakes).zip(arrivals) {
            if *wake <= tick || !arrivals.is_empty() {
                post::sort(arrivals);
                machine.step(stage, tick, arrivals, &mut self.post);
                *wake = machine.next_tick();
                if machine.process.as_ref().is_some_and(|process| process.is_doomed) {
                    self.doomed.push(machine.index());
                }
            }
        }
    }
}
