//! The threads that encrypt, send, decrypt and hash for busy sessions. Each starts when it is first needed.
//!
//! A helper *borrows* a session, and works through its queue until that is empty. The network thread fills the queue
//! and collects the results meanwhile, and waits for a helper only to take a session back early.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;

use quinn_proto::ConnectionEvent;
use swell_protocol::wire::Packet;

use super::inputs::Inputs;
use super::session::Session;
use super::wire::{Wire, lock};
use crate::clock::Now;

/// A helper does so many packets each way before it hands on its results: two groups with their proofs.
const STEP_PACKETS: usize = 66;
/// A loan ends after so many steps, since only the network thread applies a connection's limits.
const MAX_STEPS: usize = 64;

/// What waits to be done for one session.
#[derive(Default)]
pub struct Backlog {
    pub arrivals: VecDeque<ConnectionEvent>,
    pub outgoing: VecDeque<Packet>,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.arrivals.len() + self.outgoing.len()
    }

    /// Moves all of `later` to the back.
    pub fn append(&mut self, later: &mut Self) {
        self.arrivals.append(&mut later.arrivals);
        self.outgoing.append(&mut later.outgoing);
    }

    fn take_step(&mut self) -> Self {
        let Self { arrivals, outgoing } = self;
        Self {
            arrivals: arrivals.drain(..arrivals.len().min(STEP_PACKETS)).collect(),
            outgoing: outgoing.drain(..outgoing.len().min(STEP_PACKETS)).collect(),
        }
    }
}

/// A session that a helper has borrowed.
pub struct Loan {
    /// The helper holds this lock for a whole step. It is never taken while the other is held.
    session: Mutex<Option<Box<Session>>>,
    queue: Mutex<Queue>,
}

struct Queue {
    now: Now,
    backlog: Backlog,
    inputs: Inputs,
    /// It is zero once the loan has ended.
    steps_left: usize,
}

impl Loan {
    pub fn new(now: Now, mut session: Box<Session>) -> Arc<Self> {
        let backlog = std::mem::take(&mut session.backlog);
        let queue = Queue { now, backlog, inputs: Inputs::default(), steps_left: MAX_STEPS };
        Arc::new(Self { session: Mutex::new(Some(session)), queue: Mutex::new(queue) })
    }

    /// Queues `more` work and collects the results. Gives how many datagrams wait, or `None` if the loan has ended.
    pub fn exchange(&self, now: Now, more: &mut Backlog, inputs: &mut Inputs) -> Option<usize> {
        let mut queue = lock(&self.queue);
        queue.now = now;
        queue.backlog.append(more);
        inputs.append(&mut queue.inputs);
        (queue.steps_left > 0).then_some(queue.backlog.arrivals.len())
    }

    /// Ends the loan after the helper's present step. The session's backlog has what is left undone.
    pub fn end(&self, inputs: &mut Inputs) -> Box<Session> {
        lock(&self.queue).steps_left = 0;
        let mut session = lock(&self.session).take().expect("a loan ends once");
        let mut queue = lock(&self.queue);
        inputs.append(&mut queue.inputs);
        session.backlog = std::mem::take(&mut queue.backlog);
        session
    }

    /// Does some of the work, and says whether the loan goes on.
    fn step(&self, wire: &mut Wire, inputs: &mut Inputs) -> bool {
        let mut session = lock(&self.session);
        let mut queue = lock(&self.queue);
        let Some(session) = session.as_mut().filter(|_| queue.steps_left > 0) else { return false };
        session.backlog = queue.backlog.take_step();
        let now = queue.now;
        drop(queue);

        session.work(now, wire, inputs);
        inputs.hash_chunks();

        let mut queue = lock(&self.queue);
        queue.inputs.append(inputs);
        let is_over = queue.backlog.len() == 0 || !session.may_be_lent();
        queue.steps_left = if is_over { 0 } else { queue.steps_left.saturating_sub(1) };
        queue.steps_left > 0
    }
}

pub struct Helper {
    loans: mpsc::Sender<Arc<Loan>>,
    /// It is dropped after `loans`, whose end stops the thread.
    _thread: Joined,
}

/// A thread that is joined when this is dropped, so that a stopped node has let go of its port.
struct Joined(Option<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

impl Helper {
    /// Starts one, unless the system has no thread to give.
    pub fn start(mut wire: Wire) -> Option<Self> {
        let (loans, new) = mpsc::channel::<Arc<Loan>>();
        // The network thread's subscriber never blocks, and the global one may.
        let log = tracing::dispatcher::get_default(Clone::clone);
        let run = move || {
            let _log = tracing::dispatcher::set_default(&log);
            let (mut open, mut inputs) = (VecDeque::new(), Inputs::default());
            while let Some(loan) = open.pop_front().or_else(|| new.recv().ok()) {
                let goes_on = loan.step(&mut wire, &mut inputs);
                open.extend(new.try_iter().chain(goes_on.then_some(loan)));
            }
        };
        let thread = std::thread::Builder::new().name("swell-packets".into()).spawn(run).ok()?;
        Some(Self { loans, _thread: Joined(Some(thread)) })
    }

    pub fn lend(&self, loan: Arc<Loan>) {
        self.loans.send(loan).expect("a helper has panicked");
    }
}
