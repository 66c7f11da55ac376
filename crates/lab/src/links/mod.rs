//! What a link does to a packet, in virtual time: the model that the simulator and the testnet's
//! emulated links share.
//!
//! A packet meets the sender's [`Shaper`], the shared bottlenecks and the delay of its
//! [route](Routes), and then the receiver's [`Downlink`], which has random loss and another shaper.
//! Nothing here reads a clock. A link says when a packet's last bit will have left, and the caller
//! keeps the packet until then. Times are durations since any origin that the caller likes.

mod cap;
mod fq_codel;
mod loss;
mod routes;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rand::Rng;

use crate::plan::{Loss, LossPlace, Queue};
pub use cap::Cap;
pub use fq_codel::FqCodel;
use loss::RandomLoss;
pub use routes::{Leg, Routes};

/// The Ethernet, IPv4 and UDP headers of a datagram, which caps and byte counts include.
pub const HEADER_BYTES: usize = 14 + 20 + 8;
/// The longest UDP payload at an MTU of 1,500.
pub const MAX_DATAGRAM_BYTES: usize = 1500 - 20 - 8;
/// The longest packet on the wire.
pub const MAX_WIRE_BYTES: usize = MAX_DATAGRAM_BYTES + HEADER_BYTES;
/// However slow the link, its queue holds a few full packets.
pub const MIN_QUEUE_BYTES: usize = 4 * MAX_WIRE_BYTES;

/// How long a packet takes to send. Rounded up, so that a link is never faster than its rate.
pub fn transmission(wire_bytes: usize, bps: u64) -> Duration {
    Duration::from_nanos((wire_bytes as u64 * 8_000_000_000).div_ceil(bps))
}

/// What a link needs to know of a packet.
pub trait Packet {
    /// Its length, with all headers.
    fn wire_bytes(&self) -> usize;
}

/// What became of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its last bit passes at this time.
    Delivered(Duration),
    /// Random loss took it.
    Lost,
    /// The queue, or the policer, dropped it.
    Overflowed,
}

/// One direction of a validator's link: a rate, and what happens to traffic above it.
///
/// Each packet that is offered comes back once, with its fate, through `settle`. Those that are
/// delivered come in order of time.
#[derive(Debug)]
pub enum Shaper<P> {
    /// First in, first out, so a packet's fate is known as soon as it is offered.
    Fifo(Cap),
    /// Later packets can overtake, so it keeps each packet until it starts to send it.
    Fair(Box<FqCodel<P>>),
}

impl<P: Packet> Shaper<P> {
    /// An idle link.
    pub fn new(bps: u64, queue: Queue) -> Self {
        match queue {
            Queue::DropTail(depth) => Self::Fifo(Cap::new(bps, depth)),
            Queue::Policer(burst) => Self::Fifo(Cap::policer(bps, burst)),
            Queue::FqCodel { target } => Self::Fair(Box::new(FqCodel::new(bps, target))),
        }
    }

    /// Takes a packet to or from `peer`. Packets must be offered in order of time.
    pub fn offer(
        &mut self,
        now: Duration,
        peer: usize,
        packet: P,
        mut settle: impl FnMut(P, Fate),
    ) {
        match self {
            Self::Fifo(cap) => {
                let departure = cap.offer(now, packet.wire_bytes());
                settle(packet, departure.map_or(Fate::Overflowed, Fate::Delivered));
            }
            Self::Fair(queues) => queues.offer(now, peer, packet, settle),
        }
    }

    /// Settles every packet that starts to leave by `until`. None may be offered before that time
    /// afterwards.
    pub fn advance(&mut self, until: Duration, settle: impl FnMut(P, Fate)) {
        if let Self::Fair(queues) = self {
            queues.advance(until, settle);
        }
    }

    /// When [`advance`](Self::advance) will next have something to settle.
    pub fn next_due(&self) -> Option<Duration> {
        match self {
            Self::Fifo(_) => None,
            Self::Fair(queues) => queues.next_due(),
        }
    }

    /// Changes the rate.
    pub fn set_rate(&mut self, bps: u64) {
        match self {
            Self::Fifo(cap) => cap.set_rate(bps),
            Self::Fair(queues) => queues.set_rate(bps),
        }
    }

    /// How long a packet takes to leave an idle link.
    pub fn time_for(&self, wire_bytes: usize) -> Duration {
        match self {
            Self::Fifo(cap) => cap.time_for(wire_bytes),
            Self::Fair(queues) => queues.time_for(wire_bytes),
        }
    }
}

/// The last stretch of every path to one validator: random loss, and its shaper.
#[derive(Debug)]
pub struct Downlink<P> {
    /// The shaper.
    pub shaper: Shaper<P>,
    loss: RandomLoss,
}

impl<P: Packet> Downlink<P> {
    /// An idle downlink.
    pub fn new(bps: u64, queue: Queue, loss: Loss) -> Self {
        Self { shaper: Shaper::new(bps, queue), loss: RandomLoss::new(loss) }
    }

    /// Takes a packet that has crossed the network, as [`Shaper::offer`] does.
    pub fn offer(
        &mut self,
        now: Duration,
        sender: usize,
        packet: P,
        rng: &mut impl Rng,
        mut settle: impl FnMut(P, Fate),
    ) {
        if self.loss.strikes(LossPlace::BeforeReceiverCap, now, rng) {
            return settle(packet, Fate::Lost);
        }
        self.shaper.offer(now, sender, packet, last_hop(&mut self.loss, rng, settle));
    }

    /// As [`Shaper::advance`].
    pub fn advance(&mut self, until: Duration, rng: &mut impl Rng, settle: impl FnMut(P, Fate)) {
        self.shaper.advance(until, last_hop(&mut self.loss, rng, settle));
    }
}

/// Applies the loss that comes after the shaper.
fn last_hop<P>(
    loss: &mut RandomLoss,
    rng: &mut impl Rng,
    mut settle: impl FnMut(P, Fate),
) -> impl FnMut(P, Fate) {
    move |packet, fate| match fate {
        Fate::Delivered(at) if loss.strikes(LossPlace::AfterReceiverCap, at, rng) => {
            settle(packet, Fate::Lost);
        }
        _ => settle(packet, fate),
    }
}

/// A path's delay for one packet: [`Plan::delay`](crate::plan::Plan::delay), and a uniform draw up
/// to `jitter`. Packets can overtake each other, as they do under netem.
pub fn jittered(delay: Duration, jitter: Duration, rng: &mut impl Rng) -> Duration {
    if jitter.is_zero() { delay } else { delay + jitter.mul_f64(rng.random()) }
}
