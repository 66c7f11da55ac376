//! The threads that read, open and hash, or seal and send, for the [bypass](super::bypass).
//!
//! The network thread does that work itself while it keeps up, which costs the least CPU. Once it falls behind or
//! is busy, it has helpers empty the socket and send its batches. Each starts when it is first needed. Those that read take
//! turns at the socket, and their results are collected in that order, so the protocol sees no reordering.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use quinn_proto::ConnectionHandle;
use swell_protocol::Time;

use super::bypass::{self, Arrival, Batch, Openers};
use super::wire::{Wire, lock};
use crate::clock::Now;
use crate::socket::Received;

/// With more helpers than this, the network thread is the limit.
const MAX_THREADS: usize = 3;
/// The network thread is behind when so many packets wait for it: twice what a tick should bring.
pub const BEHIND_PACKETS: usize = 256;
/// It then has help for this long.
const HELP_SPAN: Duration = Duration::from_millis(10);
/// Fewer packets than this take less time than waking a helper does.
const MIN_SENT_PACKETS: usize = 24;
/// A turn's batches go to one helper until it has so many packets, so that no other is woken for a few.
const HELPING_PACKETS: usize = 192;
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
    /// True while the network thread has so much work that it should pass on all that it can.
    pub is_network_busy: bool,
    /// True while the network thread waits for cores. It is then behind for want of those, and no helper would get one.
    pub are_cores_crowded: bool,
    /// The helper that takes this turn's batches, and how many more packets it takes.
    sender: Option<(usize, usize)>,
    threads: Vec<Helper>,
    reads: Arc<Reads>,
    /// The helper that was given each session's last batch.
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
        self.max_threads > 0 && (self.is_network_busy || !self.are_cores_crowded)
    }

    /// True if a helper is at work or has left results. It wakes nobody for those.
    pub fn is_active(&self) -> bool {
        self.threads.iter().any(|it| it.jobs(Work::Send) > 0) || self.is_reading()
    }

    pub(super) fn is_reading(&self) -> bool {
        !self.threads.is_empty() && (self.readers() > 0 || lock(&self.reads.done).datagrams > 0)
    }

    fn readers(&self) -> usize {
        self.threads.iter().map(|it| it.jobs(Work::Read)).sum()
    }

    /// The network thread has had to deal with so many packets at once.
    pub(super) fn note_load(&mut self, now: Time, packets: usize) {
        if packets >= BEHIND_PACKETS && self.may_help() {
            self.until = now + HELP_SPAN;
        }
    }

    fn is_wanted(&self, now: Time) -> bool {
        now < self.until || (self.is_network_busy && self.may_help())
    }

    /// Wakes as many readers as the socket has work for. Gives false if the network thread should read it itself.
    pub(super) fn read(&mut self, now: Now, wire: &Wire, openers: &Openers) -> bool {
        if !self.is_wanted(now.time) && !self.is_reading() {
            return false;
        }
        let waiting_bytes = wire.socket().buffer_use().map_or(0, |buffer| buffer.used_bytes);
        let wanted = waiting_bytes.saturating_sub(MIN_READ_BYTES).div_ceil(BYTES_PER_READER);
        if wanted > 1 && self.may_help() {
            self.until = now.time + HELP_SPAN;
        }
        let most = if self.may_help() { self.max_threads } else { 0 };
        for _ in self.readers()..wanted.min(most) {
            let Some(helper) = self.choose(Work::Read, wire) else { break };
            let (reads, openers) = (self.reads.clone(), openers.clone());
            self.threads[helper].run(Work::Read, move |wire| reads.read_once(wire, &openers));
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

    /// A turn has so many packets to send.
    pub(super) fn begin_sending(&mut self, now: Time, wire: &Wire, packets: usize) {
        self.note_load(now, packets);
        let helper = match self.is_wanted(now) && packets >= MIN_SENT_PACKETS {
            true => self.choose(Work::Send, wire),
            // A reader is awake already.
            false => self.threads.iter().position(|it| it.jobs(Work::Read) > it.jobs(Work::Send)),
        };
        self.sender = helper.map(|helper| (helper, HELPING_PACKETS));
    }

    /// Sends a session's batch, here or on a helper. If it `follows` one that has yet to go, it takes the same one.
    pub(super) fn send(
        &mut self,
        now: Now,
        wire: &mut Wire,
        (handle, batch): (ConnectionHandle, Batch),
        follows: bool,
    ) {
        if let Some((_, 0)) = self.sender {
            self.sender = self.choose(Work::Send, wire).map(|helper| (helper, HELPING_PACKETS));
        }
        let sender = match (follows, &mut self.sender) {
            (true, _) => self.last_senders.get(&handle).copied(),
            (false, Some((helper, room))) => {
                *room = room.saturating_sub(batch.len());
                Some(*helper)
            }
            (false, None) => None,
        };
        let Some(sender) = sender else { return batch.send(now.real, wire) };
        self.last_senders.insert(handle, sender);
        self.threads[sender].send(move |wire| batch.send(now.real, wire));
    }

    /// Waits until a session's batches have gone.
    pub(super) fn finish_sending(&mut self, handle: ConnectionHandle) {
        if let Some(sender) = self.last_senders.remove(&handle) {
            let (done, wait) = mpsc::channel::<()>();
            self.threads[sender].send(move |_| drop(done));
            wait.recv().ok();
        }
    }

    /// The first of the helpers with the least of this work, and then of any. It is a new one if all have some.
    fn choose(&mut self, work: Work, wire: &Wire) -> Option<usize> {
        let load = |it: &Helper| (it.jobs(work), it.jobs(Work::Read) + it.jobs(Work::Send));
        if self.threads.len() < self.max_threads && self.threads.iter().all(|it| load(it) > (0, 0))
        {
            self.threads.extend(wire.with_own_socket().and_then(Helper::start));
        }
        (0..self.threads.len()).min_by_key(|&nth| load(&self.threads[nth]))
    }

    #[cfg(test)]
    pub(super) fn started(&self) -> usize {
        self.threads.len()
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

#[derive(Clone, Copy)]
enum Work {
    Read,
    Send,
}

/// It says whether it is to run again, after the jobs that have come meanwhile.
type Job = Box<dyn FnMut(&mut Wire) -> bool + Send>;

struct Helper {
    jobs: mpsc::Sender<(Job, Arc<()>)>,
    /// For each kind of work. A job holds a clone until it is done.
    unfinished: [Arc<()>; 2],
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
            let mut ready = VecDeque::new();
            while let Some(mut job) = ready.pop_front().or_else(|| queue.recv().ok()) {
                let goes_on = job.0(&mut wire);
                ready.extend(queue.try_iter().chain(goes_on.then_some(job)));
            }
        };
        let thread = std::thread::Builder::new().name("swell-packets".into()).spawn(run).ok()?;
        Some(Self { jobs, unfinished: Default::default(), _thread: Joined(Some(thread)) })
    }

    fn jobs(&self, work: Work) -> usize {
        Arc::strong_count(&self.unfinished[work as usize]) - 1
    }

    fn run(&self, work: Work, job: impl FnMut(&mut Wire) -> bool + Send + 'static) {
        let unfinished = self.unfinished[work as usize].clone();
        self.jobs.send((Box::new(job), unfinished)).expect("a helper has panicked");
    }

    /// Queues a job that runs once, after all earlier ones of its kind.
    fn send(&self, job: impl FnOnce(&mut Wire) + Send + 'static) {
        let mut job = Some(job);
        self.run(Work::Send, move |wire| {
            job.take().into_iter().for_each(|job| job(wire));
            false
        });
    }
}
