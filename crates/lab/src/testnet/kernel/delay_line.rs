//! The delay of kernel links, for kernels that have no netem.
//!
//! The hub routes each packet that survives cuts and loss into one of several *lines*. A line is a
//! veth pair with a packet socket at its far end, and a thread that holds each frame until it is
//! due and then puts it, unchanged, on the receiver's device, in front of that `tbf`. The delay
//! counts from the kernel's own stamp on the frame. So a busy line can make a packet late, never
//! early, and knows by how much. When many hosts send to one at once, the line can be late with
//! packets that would only have waited in the receiver's queue. So it also counts how much later
//! than its turn in that queue each packet was, and that decides whether it *fell behind*.
//!
//! Giving a frame back runs the receiver's network stack on the line's thread, as an interrupt
//! would. So there may be a line for each core, and they run at real-time priority if they may.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::fmt::Write as _;
use std::io::IoSliceMut;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::libc;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{
    self, AddressFamily, ControlMessageOwned, LinkAddr, MsgFlags, SockFlag, SockProtocol, SockType,
    sockopt,
};
use nix::time::ClockId;
use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use super::{DEVICE, HUB_MAC, VALIDATOR_MAC, address, script};
use crate::history::Delayed;
use crate::links::{MAX_WIRE_BYTES, jittered, transmission};
use crate::plan::{Plan, Queue};

/// One line is started for so much of the receivers' rates. With 100 Mbps, lines fell behind a
/// hundred TCP flows to each receiver.
const LINE_BPS: f64 = 30e6;
/// A busy line wakes this often. Waking for every packet would cost more than carrying it.
const TICK: Duration = Duration::from_micros(500);
/// An idle line looks this often whether the run is over.
const IDLE_MS: u16 = 100;
/// A line reads so many frames and then passes on so many, so that neither can starve the other.
const BATCH: usize = 64;
/// Room for what has yet to be read, and again for what waits in receivers' queues.
const SOCKET_BYTES: usize = 128 << 20;
/// A line starts with buffers for this much of its receivers' rates.
const USUAL_DELAY: Duration = Duration::from_millis(100);
/// Half a second at 4 Gbps. Beyond it a line drops packets, and counts them.
const MAX_HELD: usize = 160_000;
/// Lateness is counted in steps of this size, and the last step takes all that is later.
const STEP: Duration = Duration::from_micros(100);
const STEPS: usize = 1000;
/// The lines have fallen behind if one packet in a hundred misses its turn by more than this, which is
/// about an eighth of the mean delay in the world's regions.
const BEHIND_MS: f64 = 5.0;
/// With `PACKET_VNET_HDR`, each frame follows a header that says if its checksum is yet to be made.
const VNET_BYTES: usize = 10;
/// Where the source address is, after that header and Ethernet's. The destination follows it.
const SOURCE_AT: usize = VNET_BYTES + 14 + 12;
const PACKET_VNET_HDR: libc::c_int = 15;
/// That of the kernel's own interrupt threads.
const PRIORITY: libc::c_int = 50;

sockopt_impl!(VnetHeader, Both, libc::SOL_PACKET, PACKET_VNET_HDR, bool);

/// All the lines of a hub. They stop when it is dropped.
#[derive(Debug)]
pub struct DelayLine {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Debug)]
struct Shared {
    plan: Plan,
    stretch: f64,
    validators: FxHashMap<Ipv4Addr, usize>,
    /// The hub's device towards each validator.
    devices: Vec<LinkAddr>,
    /// For each line, how many packets went on so many steps after they were due, and after their
    /// turns.
    lateness: Vec<Mutex<[[u64; STEPS]; 2]>>,
    dropped: AtomicU64,
    cpu_ns: AtomicU64,
    stopped: AtomicBool,
}

impl DelayLine {
    /// Puts the plan's delays, if it has any, into the hub, which is this thread's namespace.
    pub fn start(plan: &Plan, stretch: f64) -> Result<Option<Self>> {
        let count = plan.validators.len();
        let is_delayed = |to| (0..count).any(|from| !plan.delay(from, to).is_zero());
        if plan.network.jitter.is_zero() && !(0..count).any(is_delayed) {
            return Ok(None);
        }
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let bps: u64 = plan.validators.iter().map(|validator| validator.link.down_bps).sum();
        let lines = ((bps as f64 / stretch / LINE_BPS).ceil() as usize).clamp(1, cores.min(count));
        script("ip", &wiring(lines, count))?;
        let devices: BTreeMap<_, _> = nix::ifaddrs::getifaddrs()?
            .filter_map(|device| Some((device.interface_name, *device.address?.as_link_addr()?)))
            .collect();
        let shared = Arc::new(Shared {
            plan: plan.clone(),
            stretch,
            validators: (0..count).map(|index| (address(index), index)).collect(),
            devices: (0..count).map(|index| devices[&format!("v{index}")]).collect(),
            lateness: (0..lines).map(|_| Mutex::new([[0; STEPS]; 2])).collect(),
            dropped: AtomicU64::new(0),
            cpu_ns: AtomicU64::new(0),
            stopped: AtomicBool::new(false),
        });
        let mut all = Self { shared, threads: Vec::new() };
        for index in 0..lines {
            let socket = open(&devices[&format!("hold{index}")])
                .context("cannot open a packet socket, which kernel links need for delay")?;
            let line = Line::new(index, socket, all.shared.clone());
            all.threads
                .push(std::thread::Builder::new().name("delay".into()).spawn(|| line.run())?);
        }
        Ok(Some(all))
    }

    /// How well the lines have done since this was last asked.
    pub fn take_report(&self) -> Delayed {
        let mut counts = [[0; STEPS]; 2];
        for line in &self.shared.lateness {
            let mut line = line.lock().expect("no line panics");
            for (sum, count) in counts.as_flattened_mut().iter_mut().zip(line.as_flattened_mut()) {
                *sum += std::mem::take(count);
            }
        }
        let [counts, after_turn] = counts;
        let dropped = self.shared.dropped.swap(0, Relaxed);
        let after_turn_p99_ms = late_ms(&after_turn, 0.99);
        Delayed {
            packets: counts.iter().sum(),
            dropped,
            late_p50_ms: late_ms(&counts, 0.5),
            late_p99_ms: late_ms(&counts, 0.99),
            after_turn_p99_ms,
            late_max_ms: late_ms(&counts, 1.0),
            cpu_s: self.shared.cpu_ns.swap(0, Relaxed) as f64 / 1e9,
            fell_behind: dropped > 0 || after_turn_p99_ms > BEHIND_MS,
        }
    }
}

impl Drop for DelayLine {
    fn drop(&mut self) {
        self.shared.stopped.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// The end of the step by which this share of the packets had gone on.
fn late_ms(counts: &[u64], share: f64) -> f64 {
    let rank = (counts.iter().sum::<u64>() as f64 * share).ceil() as u64;
    let sums = counts.iter().scan(0, |sum, count| Some(std::mem::replace(sum, *sum + count)));
    let steps = sums.take_while(|&before| before < rank).count();
    (STEP * steps as u32).as_micros() as f64 / 1e3
}

/// When a packet that came to a queue of this depth would start to be sent. One that finds it full
/// takes no time from the others.
fn take_turn(
    free_at: &mut Duration,
    due: Duration,
    sending: Duration,
    depth: Duration,
) -> Duration {
    let turn = due.max(*free_at);
    if turn - due <= depth {
        *free_at = turn + sending;
    }
    turn
}

/// A frame leaves a line as the validator must get it, so the hub addresses it to the validator.
fn wiring(lines: usize, validators: usize) -> String {
    let mut text = String::new();
    for line in 0..lines {
        let _ = writeln!(
            text,
            "link add line{line} address {HUB_MAC} {DEVICE} type veth peer name hold{line} {DEVICE}
             link set line{line} addrgenmode none
             link set hold{line} addrgenmode none
             link set line{line} up
             link set hold{line} up"
        );
    }
    for index in 0..validators {
        let (address, line) = (address(index), index % lines);
        let _ = writeln!(
            text,
            "neighbour add {address} lladdr {VALIDATOR_MAC} dev line{line}
             route replace {address}/32 dev line{line}"
        );
    }
    text
}

fn open(device: &LinkAddr) -> nix::Result<OwnedFd> {
    let flags = SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC;
    let fd = socket::socket(AddressFamily::Packet, SockType::Raw, flags, SockProtocol::EthIp)?;
    socket::setsockopt(&fd, VnetHeader, &true)?;
    socket::setsockopt(&fd, sockopt::ReceiveTimestampns, &true)?;
    socket::setsockopt(&fd, sockopt::RxqOvfl, &1)?;
    socket::setsockopt(&fd, sockopt::RcvBufForce, &SOCKET_BYTES)?;
    socket::setsockopt(&fd, sockopt::SndBufForce, &SOCKET_BYTES)?;
    socket::bind(fd.as_raw_fd(), device)?;
    Ok(fd)
}

fn read_clock(clock: ClockId) -> Duration {
    clock.now().expect("Linux has this clock").into()
}

/// Without the privilege the line is later on a busy machine, and its report shows that.
#[expect(unsafe_code, reason = "nix has no safe way to set a thread's policy")]
fn ask_for_real_time() {
    // SAFETY: the structure is integers alone, so zeros are valid, and the call only reads it.
    unsafe {
        let mut wanted: libc::sched_param = std::mem::zeroed();
        wanted.sched_priority = PRIORITY;
        libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_FIFO, &wanted);
    }
}

type Buffer = Box<[u8; VNET_BYTES + MAX_WIRE_BYTES]>;

/// A frame that is not yet due, on the clock of the kernel's stamps. The least is the next to go.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Held {
    due: Duration,
    read: u64,
    to: usize,
    len: usize,
    buffer: Buffer,
}

struct Line {
    index: usize,
    socket: OwnedFd,
    shared: Arc<Shared>,
    held: BinaryHeap<Reverse<Held>>,
    /// Buffers are never freed. Lines that ask for memory all at once wait for each other.
    spare: Vec<Buffer>,
    control: Vec<u8>,
    /// When each validator's downlink would be free, if no packet had been late.
    free_at: Vec<Duration>,
    reads: u64,
    /// How many frames the socket has had no room for.
    overflows: u32,
    rng: ChaCha8Rng,
}

/// Not of zeros, so that its pages are mapped now.
fn new_buffer() -> Buffer {
    Box::new([1; _])
}

impl Line {
    fn new(index: usize, socket: OwnedFd, shared: Arc<Shared>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(shared.plan.seed);
        rng.set_stream(index as u64);
        let receivers = shared.plan.validators.iter().skip(index).step_by(shared.lateness.len());
        let bps: u64 = receivers.map(|validator| validator.link.down_bps).sum();
        let frames = (bps as f64 / 8.0 * USUAL_DELAY.as_secs_f64()) as usize / MAX_WIRE_BYTES;
        Self {
            index,
            socket,
            free_at: vec![Duration::ZERO; shared.devices.len()],
            shared,
            held: BinaryHeap::new(),
            spare: (0..frames.min(MAX_HELD)).map(|_| new_buffer()).collect(),
            control: nix::cmsg_space!(nix::sys::time::TimeSpec, u32),
            reads: 0,
            overflows: 0,
            rng,
        }
    }

    fn run(mut self) {
        ask_for_real_time();
        let mut accounted = Duration::ZERO;
        while !self.shared.stopped.load(Relaxed) {
            let has_more = (0..BATCH).all(|_| self.read()) | self.release();
            let used = read_clock(ClockId::CLOCK_THREAD_CPUTIME_ID);
            let since = used - std::mem::replace(&mut accounted, used);
            self.shared.cpu_ns.fetch_add(since.as_nanos() as u64, Relaxed);
            if self.held.is_empty() {
                poll(&mut [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)], IDLE_MS).ok();
            } else if !has_more {
                std::thread::sleep(TICK);
            }
        }
    }

    /// Takes in one frame, and says whether there was one.
    fn read(&mut self) -> bool {
        let mut buffer = self.spare.pop().unwrap_or_else(new_buffer);
        let (fd, mut parts) = (self.socket.as_raw_fd(), [IoSliceMut::new(&mut buffer[..])]);
        let control = Some(&mut self.control[..]);
        let Ok(message) = socket::recvmsg::<()>(fd, &mut parts, control, MsgFlags::empty()) else {
            self.spare.push(buffer);
            return false;
        };
        let mut stamp = None;
        for note in message.cmsgs().into_iter().flatten() {
            match note {
                ControlMessageOwned::ScmTimestampns(at) => stamp = Some(Duration::from(at)),
                ControlMessageOwned::RxqOvfl(total) => {
                    let new = total.wrapping_sub(std::mem::replace(&mut self.overflows, total));
                    self.shared.dropped.fetch_add(new.into(), Relaxed);
                }
                _ => {}
            }
        }
        let len = message.bytes;
        let fits = !message.flags.contains(MsgFlags::MSG_TRUNC) && self.held.len() < MAX_HELD;
        if let Some((stamp, (to, delay))) = stamp.zip(self.route(&buffer[..len])).filter(|_| fits) {
            self.reads += 1;
            self.held.push(Reverse(Held { due: stamp + delay, read: self.reads, to, len, buffer }));
        } else {
            self.shared.dropped.fetch_add(1, Relaxed);
            self.spare.push(buffer);
        }
        true
    }

    /// A frame's receiver, and its delay.
    fn route(&mut self, frame: &[u8]) -> Option<(usize, Duration)> {
        let Shared { plan, stretch, validators, .. } = &*self.shared;
        let validator =
            |at: usize| validators.get(&Ipv4Addr::from(*frame.get(at..)?.first_chunk::<4>()?));
        let to = *validator(SOURCE_AT + 4)?;
        // What comes from the hub itself, or from a host that a benchmark has added, has no delay.
        let delay = validator(SOURCE_AT).map_or(Duration::ZERO, |&from| {
            jittered(plan.delay(from, to), plan.network.jitter, &mut self.rng).mul_f64(*stretch)
        });
        Some((to, delay))
    }

    /// Passes on a batch of what is due, and says whether there may be more.
    fn release(&mut self) -> bool {
        let mut lateness = self.shared.lateness[self.index].lock().expect("no reader panics");
        for _ in 0..BATCH {
            let now = read_clock(ClockId::CLOCK_REALTIME);
            let Some(first) = self.held.peek_mut().filter(|first| first.0.due <= now) else {
                return false;
            };
            let Held { due, to, len, buffer, .. } = PeekMut::pop(first).0;
            let Shared { plan, stretch, .. } = &*self.shared;
            let sending = transmission(len - VNET_BYTES, plan.validators[to].link.down_bps);
            let depth = match plan.queues(to).down {
                Queue::DropTail(depth) => depth.mul_f64(*stretch),
                _ => Duration::ZERO,
            };
            let turn = take_turn(&mut self.free_at[to], due, sending.mul_f64(*stretch), depth);
            for (counts, since) in lateness.iter_mut().zip([due, turn]) {
                let steps = now.saturating_sub(since).as_micros() / STEP.as_micros();
                counts[(steps as usize).min(STEPS - 1)] += 1;
            }
            let (fd, device) = (self.socket.as_raw_fd(), &self.shared.devices[to]);
            match socket::sendto(fd, &buffer[..len], device, MsgFlags::empty()) {
                // The error is that of a full queue at the receiver, which is part of the plan.
                Ok(_) | Err(Errno::ENOBUFS) => {}
                Err(_) => _ = self.shared.dropped.fetch_add(1, Relaxed),
            }
            self.spare.push(buffer);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_excuses_no_more_lateness_than_it_holds() {
        let (ms, mut free_at) = (Duration::from_millis, Duration::ZERO);
        let turns =
            [10, 10, 10, 10, 10, 20].map(|due| take_turn(&mut free_at, ms(due), ms(1), ms(2)));
        assert_eq!(turns, [10, 11, 12, 13, 13, 20].map(ms));
    }

    #[test]
    fn lateness_is_rounded_up_to_a_step() {
        let counts = [98, 0, 1, 0, 1, 0];
        assert_eq!([0.5, 0.99, 1.0].map(|share| late_ms(&counts, share)), [0.1, 0.3, 0.5]);
        assert_eq!(late_ms(&[0; 4], 0.99), 0.0);
    }
}
