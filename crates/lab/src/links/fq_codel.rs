//! A rate limit behind fq_codel (RFC 8290), with a flow for each peer.
//!
//! Flows take turns by deficit round robin, and one that has just become busy goes first. CoDel
//! (RFC 8289) drops from the head of a flow whose packets have waited too long for too long. So a
//! sender sees little delay on a light flow however full the link is, and sees loss on a heavy one.
//! Unlike Linux, it has no hash collisions and no ECN.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{Fate, MAX_WIRE_BYTES, Packet, transmission};

/// CoDel's interval over its target: the RFC's 100 ms and 5 ms.
const INTERVAL_IN_TARGETS: u32 = 20;
/// The bytes that a flow may send in one turn. This and the next are Linux's defaults.
const QUANTUM_BYTES: isize = MAX_WIRE_BYTES as isize;
/// Beyond this many packets in all, the longest flow loses its oldest.
const LIMIT_PACKETS: usize = 10_240;
/// A flow that starts dropping again within this many intervals resumes near its old drop rate.
const MEMORY_INTERVALS: u32 = 16;

/// The queues of one link.
#[derive(Debug)]
pub struct FqCodel<P> {
    bps: u64,
    target: Duration,
    /// By peer, so there are no more of them than validators.
    flows: BTreeMap<usize, Flow<P>>,
    new_flows: VecDeque<usize>,
    old_flows: VecDeque<usize>,
    backlog: Backlog,
    idle_at: Duration,
}

/// What waits in all flows together.
#[derive(Debug, Default)]
struct Backlog {
    packets: usize,
    bytes: usize,
}

#[derive(Debug)]
struct Flow<P> {
    /// Each with the time at which it came.
    packets: VecDeque<(Duration, P)>,
    deficit_bytes: isize,
    /// Whether it is in the list of new flows or of old ones.
    is_listed: bool,
    codel: Codel,
}

/// CoDel's state, with the names of RFC 8289.
#[derive(Debug, Default)]
struct Codel {
    first_above_time: Option<Duration>,
    dropping: bool,
    drop_next: Duration,
    count: u32,
    last_count: u32,
}

impl<P: Packet> FqCodel<P> {
    /// An idle link that aims for a delay of `target` in each flow.
    pub fn new(bps: u64, target: Duration) -> Self {
        Self {
            bps: bps.max(1),
            target,
            flows: BTreeMap::new(),
            new_flows: VecDeque::new(),
            old_flows: VecDeque::new(),
            backlog: Backlog::default(),
            idle_at: Duration::ZERO,
        }
    }

    /// As [`Shaper::offer`](super::Shaper::offer).
    pub fn offer(
        &mut self,
        now: Duration,
        peer: usize,
        packet: P,
        mut settle: impl FnMut(P, Fate),
    ) {
        self.advance(now, &mut settle);
        self.idle_at = self.idle_at.max(now);
        let flow = self.flows.entry(peer).or_insert_with(Flow::new);
        if !flow.is_listed {
            flow.is_listed = true;
            flow.deficit_bytes = QUANTUM_BYTES;
            self.new_flows.push_back(peer);
        }
        self.backlog.packets += 1;
        self.backlog.bytes += packet.wire_bytes();
        flow.packets.push_back((now, packet));
        if self.backlog.packets > LIMIT_PACKETS {
            let longest = self.flows.values_mut().max_by_key(|flow| flow.packets.len());
            let oldest = longest.and_then(|flow| flow.pop(&mut self.backlog));
            settle(oldest.expect("there is a backlog").1, Fate::Overflowed);
        }
    }

    /// As [`Shaper::advance`](super::Shaper::advance).
    pub fn advance(&mut self, until: Duration, mut settle: impl FnMut(P, Fate)) {
        while self.idle_at <= until {
            let is_new = !self.new_flows.is_empty();
            let list = if is_new { &mut self.new_flows } else { &mut self.old_flows };
            let Some(&peer) = list.front() else { return };
            let flow = self.flows.get_mut(&peer).expect("flows are never removed");
            if flow.deficit_bytes <= 0 {
                flow.deficit_bytes += QUANTUM_BYTES;
                list.pop_front();
                self.old_flows.push_back(peer);
            } else if let Some(packet) =
                flow.dequeue(self.idle_at, self.target, &mut self.backlog, &mut settle)
            {
                flow.deficit_bytes -= packet.wire_bytes() as isize;
                self.idle_at += transmission(packet.wire_bytes(), self.bps);
                settle(packet, Fate::Delivered(self.idle_at));
            } else {
                // A new flow that empties goes round once more, or it could always go first.
                list.pop_front();
                flow.is_listed = is_new;
                self.old_flows.extend(is_new.then_some(peer));
            }
        }
    }

    pub(super) fn next_due(&self) -> Option<Duration> {
        (self.backlog.packets > 0).then_some(self.idle_at)
    }

    pub(super) fn set_rate(&mut self, bps: u64) {
        self.bps = bps.max(1);
    }

    pub(super) fn time_for(&self, wire_bytes: usize) -> Duration {
        transmission(wire_bytes, self.bps)
    }
}

impl<P: Packet> Flow<P> {
    fn new() -> Self {
        Self {
            packets: VecDeque::new(),
            deficit_bytes: 0,
            is_listed: false,
            codel: Codel::default(),
        }
    }

    fn pop(&mut self, backlog: &mut Backlog) -> Option<(Duration, P)> {
        let (came, packet) = self.packets.pop_front()?;
        backlog.packets -= 1;
        backlog.bytes -= packet.wire_bytes();
        Some((came, packet))
    }

    /// The first packet that CoDel does not drop.
    fn dequeue(
        &mut self,
        now: Duration,
        target: Duration,
        backlog: &mut Backlog,
        settle: &mut impl FnMut(P, Fate),
    ) -> Option<P> {
        while let Some((came, packet)) = self.pop(backlog) {
            // As in Linux, it is the backlog of the whole link that must be more than one packet.
            let is_above = now - came >= target && backlog.bytes > MAX_WIRE_BYTES;
            if !self.codel.drops(now, is_above, target * INTERVAL_IN_TARGETS) {
                return Some(packet);
            }
            settle(packet, Fate::Overflowed);
        }
        self.codel.dropping = false;
        self.codel.first_above_time = None;
        None
    }
}

impl Codel {
    /// Whether to drop the packet at the head, whose wait is above the target or not.
    fn drops(&mut self, now: Duration, is_above: bool, interval: Duration) -> bool {
        if !is_above {
            self.first_above_time = None;
            self.dropping = false;
            return false;
        }
        if now < *self.first_above_time.get_or_insert(now + interval) {
            return false;
        }
        if !self.dropping {
            let is_recent = now < self.drop_next + interval * MEMORY_INTERVALS;
            self.count = if is_recent { (self.count - self.last_count).max(1) } else { 1 };
            self.last_count = self.count;
            self.dropping = true;
            self.drop_next = now;
        } else if now >= self.drop_next {
            self.count += 1;
        } else {
            return false;
        }
        self.drop_next += interval.div_f64(f64::from(self.count).sqrt());
        true
    }
}
