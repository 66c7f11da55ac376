//! What a link does to a packet, in virtual time: the model that the simulator and the testnet's
//! emulated links share.
//!
//! A packet meets the sender's [`Cap`], then delay and jitter, then loss, then the receiver's
//! `Cap` (or that cap and then loss, if the plan says so). Nothing here holds packets or reads a
//! clock: a cap only says when a packet's last bit will have left, and the caller keeps the packet
//! until then. Times are durations since any origin that the caller likes.

use std::time::Duration;

use rand::Rng;

use crate::plan::{Loss, LossPlace, Network};

/// The Ethernet, IPv4 and UDP headers of a datagram, which caps and byte counts include.
pub const HEADER_BYTES: usize = 14 + 20 + 8;
/// The longest UDP payload at an MTU of 1,500.
pub const MAX_DATAGRAM_BYTES: usize = 1500 - 20 - 8;
/// However slow the link, its queue holds a few full packets.
pub const MIN_QUEUE_BYTES: usize = 4 * (MAX_DATAGRAM_BYTES + HEADER_BYTES);

/// A rate limit behind a drop-tail queue.
#[derive(Clone, Debug)]
pub struct Cap {
    bps: u64,
    queue: Duration,
    /// `queue`, or the time for [`MIN_QUEUE_BYTES`] if that is longer.
    limit: Duration,
    idle_at: Duration,
}

impl Cap {
    /// An idle link whose queue holds `queue` of its rate.
    pub fn new(bps: u64, queue: Duration) -> Self {
        let bps = bps.max(1);
        let limit = queue.max(transmission(MIN_QUEUE_BYTES, bps));
        Self { bps, queue, limit, idle_at: Duration::ZERO }
    }

    /// Queues a packet, and says when its last bit leaves; or drops it, if the queue is full.
    pub fn offer(&mut self, now: Duration, wire_bytes: usize) -> Option<Duration> {
        let departure = self.idle_at.max(now) + transmission(wire_bytes, self.bps);
        if departure - now > self.limit {
            return None;
        }
        self.idle_at = departure;
        Some(departure)
    }

    /// Changes the rate. Packets that are already queued leave when they were told that they would.
    pub fn set_rate(&mut self, bps: u64) {
        *self = Self { idle_at: self.idle_at, ..Self::new(bps, self.queue) };
    }

    /// How long a packet takes to leave an idle link.
    pub fn time_for(&self, wire_bytes: usize) -> Duration {
        transmission(wire_bytes, self.bps)
    }

    /// The rate, in bits a second.
    pub fn bps(&self) -> u64 {
        self.bps
    }

    /// When the queue will be empty.
    pub fn idle_at(&self) -> Duration {
        self.idle_at
    }
}

/// Rounded up, so that a link is never faster than its rate.
fn transmission(wire_bytes: usize, bps: u64) -> Duration {
    Duration::from_nanos((wire_bytes as u64 * 8_000_000_000).div_ceil(bps))
}

/// The last stretch of every path to one validator: random loss, and its cap.
#[derive(Clone, Debug)]
pub struct Downlink {
    /// The cap.
    pub cap: Cap,
    loss: Loss,
    last_was_lost: bool,
}

/// What became of a packet on a [`Downlink`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its last bit arrives at this time.
    Delivered(Duration),
    /// Random loss took it.
    Lost,
    /// The queue was full.
    Overflowed,
}

impl Downlink {
    /// An idle downlink with the network's queue and loss.
    pub fn new(bps: u64, network: &Network) -> Self {
        Self { cap: Cap::new(bps, network.queue), loss: network.loss, last_was_lost: false }
    }

    /// Takes a packet that has crossed the network. Packets must be offered in order of arrival.
    pub fn offer(&mut self, now: Duration, wire_bytes: usize, rng: &mut impl Rng) -> Fate {
        if self.loss.place == LossPlace::BeforeReceiverCap && self.loses(rng) {
            return Fate::Lost;
        }
        let Some(departure) = self.cap.offer(now, wire_bytes) else { return Fate::Overflowed };
        if self.loss.place == LossPlace::AfterReceiverCap && self.loses(rng) {
            return Fate::Lost;
        }
        Fate::Delivered(departure)
    }

    fn loses(&mut self, rng: &mut impl Rng) -> bool {
        let chance = self.loss.chance(self.last_was_lost);
        self.last_was_lost = chance > 0.0 && rng.random::<f64>() < chance;
        self.last_was_lost
    }
}

/// A path's delay for one packet: [`Plan::delay`](crate::plan::Plan::delay), and a uniform draw up
/// to `jitter`. Packets can overtake each other, as they do under netem.
pub fn jittered(delay: Duration, jitter: Duration, rng: &mut impl Rng) -> Duration {
    if jitter.is_zero() { delay } else { delay + jitter.mul_f64(rng.random()) }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    /// A millisecond at 10 Mbps.
    const PACKET_BYTES: usize = 1250;

    fn downlink(loss: Loss) -> Downlink {
        let (regions, one_way) = (Vec::new(), Vec::new());
        let network = Network { regions, one_way, jitter: Duration::ZERO, queue: 100 * MS, loss };
        Downlink::new(10_000_000, &network)
    }

    #[test]
    fn a_burst_leaves_at_the_rate_and_its_tail_is_dropped() {
        let mut cap = Cap::new(10_000_000, 100 * MS);
        for packet in 1..=100 {
            assert_eq!(cap.offer(Duration::ZERO, PACKET_BYTES), Some(packet * MS));
        }
        assert_eq!(cap.offer(Duration::ZERO, PACKET_BYTES), None);
        assert_eq!(cap.offer(MS, PACKET_BYTES), Some(101 * MS));
    }

    #[test]
    fn idle_time_earns_no_credit() {
        let mut cap = Cap::new(10_000_000, 100 * MS);
        assert_eq!(cap.offer(500 * MS, PACKET_BYTES), Some(501 * MS));
        assert_eq!(cap.offer(500 * MS, PACKET_BYTES), Some(502 * MS));
    }

    #[test]
    fn a_new_rate_applies_behind_what_is_queued() {
        let mut cap = Cap::new(10_000_000, 100 * MS);
        cap.offer(Duration::ZERO, PACKET_BYTES);
        cap.set_rate(5_000_000);
        assert_eq!(cap.offer(Duration::ZERO, PACKET_BYTES), Some(3 * MS));
    }

    #[test]
    fn loss_has_its_rate_and_its_burst_length() {
        let mut link = downlink(Loss { rate: 0.05, burst: 4.0, ..Loss::default() });
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let lost = |packet| link.offer(packet * MS, PACKET_BYTES, &mut rng) == Fate::Lost;
        let lost: Vec<bool> = (0..200_000).map(lost).collect();
        let losses = lost.iter().filter(|lost| **lost).count() as f64;
        let bursts = lost.windows(2).filter(|pair| !pair[0] && pair[1]).count() as f64;
        assert!((losses / 200_000.0 - 0.05).abs() < 0.005, "{losses} lost");
        assert!((losses / bursts - 4.0).abs() < 0.3, "{bursts} bursts");
    }

    #[test]
    fn only_loss_after_the_cap_uses_it_up() {
        let busy_for = |place| {
            let mut link = downlink(Loss { rate: 0.5, burst: 1.0, place });
            let mut rng = ChaCha8Rng::seed_from_u64(1);
            for _ in 0..100 {
                link.offer(Duration::ZERO, PACKET_BYTES, &mut rng);
            }
            link.cap.idle_at()
        };
        assert_eq!(busy_for(LossPlace::AfterReceiverCap), 100 * MS);
        assert!(busy_for(LossPlace::BeforeReceiverCap) < 70 * MS);
    }
}
