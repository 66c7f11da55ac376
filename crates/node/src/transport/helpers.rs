//! The threads that read, open and hash, or seal and send, for the [bypass](super::bypass).
//!
//! The network thread does that work itself while it keeps up, which costs the least CPU. Once it falls behind, it
//! has *readers* empty the socket and *senders* send its batches. Each starts when it is first needed. Readers take
//! turns at the socket, and their results are collected in that order, so the protocol sees no reordering.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use quinn_proto::ConnectionHandle;
use swell_protocol::Time;

use super::bypass::{self, Arrival, Batch, Openers};
use super::wire::{Wire, lock};
use crate::clock::Now;
use crate::socket::Received;

/// With more readers or senders than this, the network thread is the limit.
const MAX_THREADS: usize = 4;
/// The network thread is behind when so many packets wait for it: twice what a tick should bring.
pub const BEHIND_PACKETS: usize = 256;
/// It then has help for this long.
const HELP_SPAN: Duration = Duration::from_millis(10);
/// Fewer packets than this take less time than waking a sender does.
const MIN_SENT_PACKETS: usize = 24;
/// Less than this in the socket is not worth waking a reader.
const MIN_READ_BYTES: usize = 40_000;
/// Another reader is woken for each so many bytes in the socket.
const BYTES_PER_READER: usize = 256_000;
/// Readers pause while so many datagrams have yet to be collected. They take 6 MB.
const MAX_UNCOLLECTED: usize = 4096;

#[derive(Default)]
pub struct Helpers {
    max_threads: usize,
    until: Time,
    readers: Vec<Helper>,
    reads: Arc<Reads>,
    senders: Vec<Helper>,
    /// The sender that was given each session's last batch.
    last_senders: HashMap<ConnectionHandle, usize>,
}

#[derive(Default)]
struct Reads {
    /// The number of the next read. A reader holds this lock during its system call.
    turn: Mutex<u64>,
    done: Mutex<Done>,
}

/// The reads that have been opened, by number, each with its count of datagrams.
#[derive(Default)]
struct Done {
    reads: BTreeMap<u64, (usize, Vec<Arrival>)>,
    datagrams: usize,
    /// The read to collect next.
    next: u64,
}

impl Helpers {
    /// A host with one core has no helpers.
    pub fn set_cores(&mut self, cores: usize) {
        self.max_threads = MAX_THREADS.min(cores / 2);
    }

    pub fn may_help(&self) -> bool {
        self.max_threads > 0
    }

    /// True if a helper is at work or has left results. It wakes nobody for those.
    pub fn is_active(&self) -> bool {
        self.senders.iter().any(Helper::is_busy) || self.is_reading()
    }

    pub(super) fn is_reading(&self) -> bool {
        !self.readers.is_empty()
            && (self.readers.iter().any(Helper::is_busy) || lock(&self.reads.done).datagrams > 0)
    }

    /// The network thread has had to deal with so many packets at once.
    pub(super) fn note_load(&mut self, now: Time, packets: usize) {
        if packets >= BEHIND_PACKETS && self.may_help() {
            self.until = now + HELP_SPAN;
        }
    }

    /// Wakes as many readers as the socket has work for. Gives false if the network thread should read it itself.
    pub(super) fn read(&mut self, now: Now, wire: &Wire, openers: &Openers) -> bool {
        if now.time >= self.until && !self.is_reading() {
            return false;
        }
        let waiting_bytes = wire.socket().buffer_use().map_or(0, |buffer| buffer.used_bytes);
        let wanted = waiting_bytes.saturating_sub(MIN_READ_BYTES).div_ceil(BYTES_PER_READER);
        if wanted > 1 {
            self.until = now.time + HELP_SPAN;
        }
        let busy = self.readers.iter().filter(|reader| reader.is_busy()).count();
        for _ in busy..wanted.min(self.max_threads) {
            let Some(reader) = least_busy(&mut self.readers, self.max_threads, wire) else { break };
            let (reads, openers) = (self.reads.clone(), openers.clone());
            self.readers[reader].run(move |wire| while reads.read_once(wire, &openers) {});
        }
        self.is_reading()
    }

    /// Moves about `limit` datagrams that readers have opened to `arrivals`, and says whether more are ready.
    pub(super) fn collect(&mut self, limit: usize, arrivals: &mut Vec<Arrival>) -> bool {
        let (done, mut collected) = (&mut *lock(&self.reads.done), 0);
        while collected < limit
            && let Some((datagrams, read)) = done.reads.remove(&done.next)
        {
            arrivals.extend(read);
            collected += datagrams;
            done.next += 1;
        }
        done.datagrams -= collected;
        done.reads.contains_key(&done.next)
    }

    /// Sends a session's batch, here or on a sender. If it `follows` one that has yet to go, it takes the same sender.
    pub(super) fn send(
        &mut self,
        now: Now,
        wire: &mut Wire,
        (handle, batch): (ConnectionHandle, Batch),
        follows: bool,
    ) {
        let is_worth_waking = now.time < self.until && batch.len() >= MIN_SENT_PACKETS;
        let sender = match follows {
            true => self.last_senders.get(&handle).copied(),
            false if is_worth_waking => least_busy(&mut self.senders, self.max_threads, wire),
            false => None,
        };
        let Some(sender) = sender else { return batch.send(now.real, wire) };
        self.last_senders.insert(handle, sender);
        self.senders[sender].run(move |wire| batch.send(now.real, wire));
    }

    /// Waits until a session's batches have gone.
    pub(super) fn finish_sending(&mut self, handle: ConnectionHandle) {
        if let Some(sender) = self.last_senders.remove(&handle) {
            let (done, wait) = mpsc::channel::<()>();
            self.senders[sender].run(move |_| drop(done));
            wait.recv().ok();
        }
    }

    /// How many readers and how many senders have been started.
    #[cfg(test)]
    pub(super) fn started(&self) -> (usize, usize) {
        (self.readers.len(), self.senders.len())
    }
}

impl Reads {
    /// Reads the socket and opens what has come. Says whether to do that again.
    fn read_once(&self, wire: &mut Wire, openers: &Openers) -> bool {
        if lock(&self.done).datagrams >= MAX_UNCOLLECTED {
            return false;
        }
        let mut turn = Some(lock(&self.turn));
        wire.receive(Instant::now(), |bursts| {
            let mut turn = turn.take().unwrap_or_else(|| lock(&self.turn));
            let (number, mut arrivals) = (*turn, Vec::new());
            *turn += 1;
            drop(turn);
            bypass::open(openers, bursts, &mut arrivals);
            let (mut done, datagrams) =
                (lock(&self.done), bursts.iter().map(Received::datagrams).sum());
            done.datagrams += datagrams;
            done.reads.insert(number, (datagrams, arrivals));
        })
    }
}

/// The first of the helpers with the fewest jobs, which is a new one if all have some.
fn least_busy(helpers: &mut Vec<Helper>, max: usize, wire: &Wire) -> Option<usize> {
    if helpers.len() < max && helpers.iter().all(Helper::is_busy) {
        helpers.extend(wire.with_own_socket().and_then(Helper::start));
    }
    (0..helpers.len()).min_by_key(|&nth| Arc::strong_count(&helpers[nth].unfinished))
}

type Job = Box<dyn FnOnce(&mut Wire) + Send>;

struct Helper {
    jobs: mpsc::Sender<(Job, Arc<()>)>,
    /// Each job holds a clone until it is done.
    unfinished: Arc<()>,
    /// It is dropped after `jobs`, whose end stops the thread.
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
    fn start(mut wire: Wire) -> Option<Self> {
        let (jobs, queue) = mpsc::channel::<(Job, _)>();
        // The network thread's subscriber never blocks, and the global one may.
        let log = tracing::dispatcher::get_default(Clone::clone);
        let run = move || {
            let _log = tracing::dispatcher::set_default(&log);
            queue.into_iter().for_each(|(job, _unfinished)| job(&mut wire));
        };
        let thread = std::thread::Builder::new().name("swell-packets".into()).spawn(run).ok()?;
        Some(Self { jobs, unfinished: Arc::default(), _thread: Joined(Some(thread)) })
    }

    fn is_busy(&self) -> bool {
        Arc::strong_count(&self.unfinished) > 1
    }

    fn run(&self, job: impl FnOnce(&mut Wire) + Send + 'static) {
        self.jobs.send((Box::new(job), self.unfinished.clone())).expect("a helper has panicked");
    }
}
