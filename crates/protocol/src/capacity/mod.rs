//! What the access link carries in each direction, and each peer's share of the downlink.
//!
//! The idea is BBR's: a link's rate is what it delivers while it is known to be full. Between blocks
//! a node fills each direction on purpose, with trains of padding that are spread over many peers.
//! During blocks it paces and grants a little above the estimate, and reads the link in the same
//! way, so the estimate follows a link that changes.
//!
//! | file | what it decides |
//! |---|---|
//! | `meter` | what the link did, from the paths that can be believed |
//! | `estimate` | whether the link was full, and what its rate is |
//! | `search`, `prober` | which trains to try, and when |
//! | `trains` | the padding that goes out, and what peers may ask for |
//! | `grants` | each peer's share of the downlink |
//!
//! This part owns both estimates and all grants. Nothing else knows how they are made.

mod estimate;
mod grants;
mod meter;
mod prober;
mod search;
#[cfg(test)]
mod tests;
mod trains;

use std::time::Duration;

use self::estimate::{Direction, Estimate, STANDING_QUEUE};
use self::grants::Grants;
use self::meter::Meter;
use self::prober::{HELPER_RATE, MAX_HELPERS, Prober};
pub(crate) use self::trains::PADDED_BYTES;
use self::trains::Trains;
use crate::cx::Cx;
use crate::links::Links;
use crate::membership::Membership;
use crate::overlay::Contacts;
use crate::rates::DownlinkCeiling;
use crate::signal::Demand;
use crate::tunable::{millis, tunable};
use crate::wire::Message;
use crate::{Confidence, Config, Dropped, IndexSet, LinkRates, PeerId, Time};

tunable! {
    /// The share of the picked paths, those that have fared best, that say whether the link is full.
    witness_share = 0.5;
    /// A link is full if packets leave it this many times further apart than they came.
    full_stretch = 1.05;
    /// It is also full if it loses this much more than usual, beyond what chance explains.
    full_loss = 0.02;
    /// During a block, the link is read this often.
    period_ms = 200.0;
    /// A block lowers an estimate only if the link is offered this many times what it delivers. Less
    /// may be another flow, which will yield.
    near_overload = 1.1;
    /// To lower it by much, the link must be offered this many times what it delivers.
    far_overload = 1.25;
    /// A link that shows no strain at its estimate is offered this many times more.
    calm_gain = 1.12;
    /// The uplink is offered enough for a queue of this length, so that it is full and can show more room.
    up_queue_ms = 15.0;
    /// A queue that appears, or grows, by this much in one period is more than a small error in the
    /// estimate makes. A proposer takes it for other flows', and presses against them.
    press_from_ms = 30.0;
    /// It then offers this many times its estimate.
    press_gain = 1.2;
    /// The gain is less where the queue would grow longer than this.
    press_queue_ms = 250.0;
    /// The queue that grants aim at. It keeps the downlink full, if the router has room for it.
    down_queue_ms = 55.0;
    /// Grants add up to this many times the downlink when a block starts.
    first_level = 1.2;
    /// A path that delivers less than this share of what the others do has a bottleneck of its own.
    thin_path = 0.7;
    /// The length of a train while a search doubles.
    train_ms = 100.0;
    /// The length of a confirming train.
    confirm_ms = 400.0;
    /// A confirming train is this many times faster than the rate that it tests.
    confirm_gain = 1.15;
    /// The first part of a train, which fills queues and empties policers, is not read.
    unread = 0.35;
    /// A later search begins at this many times the estimate.
    again_from = 1.4;
    /// A block wins this many times as much from a flow of TCP as a train, which ends before it yields.
    rival_gain = 1.6;
    /// Nodes begin their first searches at random times within this span.
    start_spread_ms = 2000.0;
    /// A proposer that has only a guess opens at this many blocks a second. If that is too fast, it
    /// learns so before it has spent its allowance.
    opening_blocks_per_s = 2.0;
}

/// A queue in front of the uplink that is too long is drained in this time.
const DRAINING_TIME: Duration = Duration::from_millis(800);
/// If going slower does not drain a queue, it is another flow's, such as TCP's. We yield to this.
const MIN_GAIN: f64 = 0.85;
/// While traffic flows the timers run far more often than this. If not, the host stalled, and the
/// queues and losses that this caused say nothing about the link.
const STALL: Duration = Duration::from_millis(150);
/// A block's reading needs this many paths, or all the contacts if there are fewer.
const MIN_PATHS: usize = 6;
/// However small its block, a proposer may open at 25 Mbit/s, in bytes a second.
const MIN_OPENING: f64 = 3.125e6;
/// A peer's allowance is meant for a node that has this many peers or more.
const USUAL_PEERS: f64 = 16.0;

/// What one packet, or one acknowledgement, shows of its path.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    /// The wire bytes of the packets that arrived.
    pub bytes: usize,
    pub arrived: u32,
    /// Below zero if a packet that was taken for lost has only been overtaken.
    pub lost: i32,
    /// When the newest packet would have passed this node's link, had it met no queue.
    pub sent_at: Time,
    /// How much longer than its best the path took for that packet.
    pub queue: Duration,
    /// All the bytes that this node had sent, or had received, up to that packet.
    pub link_bytes: u64,
}

/// What this node says about its downlink in each acknowledgement.
#[derive(Clone, Copy)]
pub(crate) struct Intake {
    /// The peer's grant, in bytes a second.
    pub grant: f64,
    /// The delay that every path shows, which is this node's downlink and not the sender's business.
    pub own_queue: Duration,
}

/// What this part needs to know of the others.
pub(crate) struct View<'a> {
    pub members: &'a Membership,
    pub links: &'a Links,
    pub contacts: &'a Contacts,
    pub is_block_flowing: bool,
    /// Whether pieces of any block are arriving. An old block can be read as a live one is.
    pub is_fetching: bool,
    /// Whether the proposer's cap is in force.
    pub is_capped: bool,
    /// Whether this node proposes the next block.
    pub is_next: bool,
}

/// One direction of the link.
struct Gauge {
    meter: Meter,
    estimate: Estimate,
    /// What the last period of a block showed: the queue, and the share of packets dropped.
    queue: Duration,
    overflow: f64,
}

pub(crate) struct Capacity {
    tuning: Tuning,
    /// By direction.
    gauges: [Gauge; 2],
    grants: Grants,
    ceiling: DownlinkCeiling,
    prober: Prober,
    trains: Trains,
    received_bytes: u64,
    /// The peers that have sent a useful piece in this period.
    suppliers: IndexSet,
    /// Whether this node proposes, and has met other flows. A shared queue serves each flow by what
    /// it offers, so a proposer that yielded would hand its part to TCP, or to its neighbours' relaying.
    is_pressing: bool,
    /// Whether peers are refused trains.
    is_busy: bool,
    was_flowing: bool,
    ticked_at: Time,
    read_at: Time,
}

/// Questions that other parts ask. Rates are in bytes a second.
impl Capacity {
    fn up(&self) -> &Gauge {
        &self.gauges[Direction::Up as usize]
    }

    fn down(&self) -> &Gauge {
        &self.gauges[Direction::Down as usize]
    }

    /// What the uplink is believed to carry.
    pub fn uplink(&self) -> f64 {
        self.up().estimate.rate()
    }

    /// What the downlink is believed to carry.
    pub fn downlink(&self) -> f64 {
        self.down().estimate.rate()
    }

    /// Whether the downlink holds a block back, so that no sender could bring it sooner.
    pub fn is_downlink_full(&self) -> bool {
        self.down().queue > STANDING_QUEUE || self.down().overflow > 0.0
    }

    pub fn up_confidence(&self) -> Confidence {
        self.up().estimate.confidence()
    }

    pub fn down_confidence(&self) -> Confidence {
        self.down().estimate.confidence()
    }

    pub fn rates(&self) -> LinkRates {
        LinkRates { up: self.uplink(), down: self.downlink() }
    }

    /// The rate at which to send now.
    pub fn send_rate(&self) -> f64 {
        let Gauge { estimate, queue, .. } = self.up();
        let tuning = &self.tuning;
        let gain = |aim_ms, most| {
            let room_s = millis(aim_ms).as_secs_f64() - queue.as_secs_f64();
            (1.0 + room_s / DRAINING_TIME.as_secs_f64()).clamp(MIN_GAIN, most)
        };
        let usual = estimate.boldness() * gain(tuning.up_queue_ms, f64::INFINITY);
        let pressing = gain(tuning.press_queue_ms, tuning.press_gain);
        let gain = if self.is_pressing { usual.max(pressing) } else { usual };
        (estimate.rate() * gain).min(estimate.ceiling())
    }

    /// The rate that grants are shares of.
    fn granted_rate(&self) -> f64 {
        let estimate = &self.down().estimate;
        (estimate.rate() * estimate.boldness()).min(estimate.ceiling())
    }

    pub fn intake(&self, now: Time, peer: PeerId) -> Intake {
        let grant = self.grants.grant(now, peer, self.granted_rate()) * self.ceiling.scale(now);
        Intake { grant, own_queue: self.grants.queue() }
    }

    /// When [`tick`](Self::tick) next has a train to read.
    pub fn tick_at(&self) -> Time {
        self.prober.deadline()
    }

    /// When [`next_padding`](Self::next_padding) next has a packet.
    pub fn padding_at(&self) -> Time {
        self.trains.deadline()
    }
}

impl Capacity {
    pub fn new(cx: &mut Cx, config: &Config) -> Self {
        let tuning = config.tuning.capacity;
        let gauge = |direction, remembered, ceiling| Gauge {
            meter: Meter::new(),
            estimate: Estimate::new(tuning, direction, remembered, ceiling),
            queue: Duration::ZERO,
            overflow: 0.0,
        };
        Self {
            tuning,
            gauges: [
                gauge(Direction::Up, config.remembered.map(|rates| rates.up), config.max_up),
                gauge(Direction::Down, config.remembered.map(|rates| rates.down), config.max_down),
            ],
            grants: Grants::new(tuning),
            ceiling: DownlinkCeiling::new(config.max_down),
            prober: Prober::new(cx, tuning),
            trains: Trains::new(),
            received_bytes: 0,
            suppliers: IndexSet::default(),
            is_pressing: false,
            is_busy: false,
            was_flowing: false,
            ticked_at: cx.now,
            read_at: cx.now,
        }
    }

    /// Takes the roster's rates as first guesses.
    pub fn guess(&mut self, up: Option<f64>, down: Option<f64>) {
        for (gauge, rate) in self.gauges.iter_mut().zip([up, down]) {
            if let Some(rate) = rate {
                gauge.estimate.guess(rate);
            }
        }
    }

    /// Multiplies the estimates, for a test.
    pub fn falsify(&mut self, up: f64, down: f64) {
        for (gauge, factor) in self.gauges.iter_mut().zip([up, down]) {
            if factor != 1.0 {
                gauge.estimate.set(factor * gauge.estimate.rate());
            }
        }
    }

    pub fn on_demand(&mut self, peer: PeerId, demand: Demand) {
        self.grants.on_demand(peer, demand);
    }

    /// A node with a ceiling on its downlink tells each peer its part of it, since trains need no grant.
    pub fn on_link_up(&self, cx: &mut Cx, peer: PeerId) {
        let part = self.down().estimate.ceiling() / MAX_HELPERS as f64;
        if part.is_finite() {
            cx.send(peer, Message::LimitTrains((part / 1e3) as u32));
        }
    }

    /// The peer takes no train that is faster than this.
    pub fn on_limit_trains(&mut self, peer: PeerId, rate: f64) {
        self.prober.limit(peer, rate);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.prober.forget(peer);
        self.grants.forget(peer);
        for gauge in &mut self.gauges {
            gauge.meter.forget(peer);
        }
    }

    /// An acknowledgement has told of packets that this node sent.
    pub fn on_delivered(&mut self, peer: PeerId, sample: Sample) {
        self.gauges[Direction::Up as usize].meter.observe(peer, sample);
    }

    /// A packet of any kind has crossed the downlink.
    pub fn on_arrival(&mut self, now: Time, wire_bytes: usize) {
        self.ceiling.on_arrival(now, wire_bytes);
        self.received_bytes += wire_bytes as u64;
    }

    /// The packet that has just arrived was stamped.
    pub fn on_received(&mut self, peer: PeerId, sample: Sample) {
        let sample = Sample { link_bytes: self.received_bytes, ..sample };
        self.gauges[Direction::Down as usize].meter.observe(peer, sample);
    }

    /// That packet had a piece that was of use, which earns its sender a say on the downlink.
    pub fn on_useful_piece(&mut self, peer: PeerId, sample: Sample) {
        self.suppliers.insert(peer.0);
        self.grants.on_piece(peer, sample.queue);
    }

    /// A peer asks for a train of this rate, after this wait and for this long.
    pub fn on_want_train(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        train: (f64, Duration, Duration),
        links: &Links,
    ) {
        if self.is_busy {
            return cx.count_drop(Dropped::Train);
        }
        let estimate = &self.up().estimate;
        let uplink = if estimate.is_measured() { estimate.rate() } else { HELPER_RATE };
        let uplink = uplink.min(estimate.ceiling());
        let weight = (USUAL_PEERS / links.linked().len() as f64).max(1.0);
        self.trains.start_asked(cx, peer, train, uplink, weight);
    }

    /// The peer that is due a packet of padding, and whether it should acknowledge that at once.
    pub fn next_padding(&mut self, cx: &mut Cx) -> Option<(PeerId, bool)> {
        self.trains.next(cx)
    }

    /// This node is about to send a block of its own.
    pub fn on_publishing(&mut self, now: Time, block_bytes: u64) {
        self.make_way(now);
        let opening = MIN_OPENING.max(self.tuning.opening_blocks_per_s * block_bytes as f64);
        self.gauges[Direction::Up as usize].estimate.doubt(opening);
    }

    /// Offers the uplink this rate at least, until it is seen to be full.
    pub fn open_at(&mut self, rate: f64) {
        self.gauges[Direction::Up as usize].estimate.open_at(rate);
    }

    /// A block has begun, or is about to, so all trains end.
    fn make_way(&mut self, now: Time) {
        self.is_busy = true;
        self.trains.stop();
        self.prober.interrupt(now, &mut self.gauges);
    }

    pub fn tick(&mut self, cx: &mut Cx, view: &View) {
        let now = cx.now;
        // A train that is asked for may be too fast, and still be queued when our own block begins.
        self.is_busy = view.is_next;
        if view.is_block_flowing || view.is_capped {
            self.make_way(now);
        }
        self.prober.tick(cx, view, &mut self.gauges, &mut self.trains);

        let queue_before = self.up().queue;
        let has_stalled = self.was_flowing && now - self.ticked_at > STALL;
        self.was_flowing = view.is_block_flowing || view.is_fetching;
        self.ticked_at = now;
        if has_stalled || now >= self.read_at {
            self.read_at = now + millis(self.tuning.period_ms);
            self.end_period(now, view, has_stalled);
        }
        let is_contested = self.up().queue > queue_before + millis(self.tuning.press_from_ms);
        self.is_pressing = view.is_capped && (self.is_pressing || is_contested);
        let is_picked = |peer| view.contacts.contains(peer);
        self.grants.tick(
            now,
            self.received_bytes,
            self.granted_rate(),
            self.down().overflow,
            is_picked,
        );
    }

    /// Reads both directions of the link, unless a train has their meter.
    fn end_period(&mut self, now: Time, view: &View, has_stalled: bool) {
        if view.is_block_flowing && !has_stalled {
            self.grants.review_paths(now, &self.gauges[Direction::Down as usize].meter);
        }
        let suppliers = std::mem::take(&mut self.suppliers);
        let quorum = view.contacts.all_live(view.links).take(MIN_PATHS).count();
        for direction in [Direction::Up, Direction::Down] {
            if self.prober.is_trying(direction) {
                continue;
            }
            let gauge = &mut self.gauges[direction as usize];
            let is_used =
                view.is_block_flowing || (direction == Direction::Down && view.is_fetching);
            if has_stalled || !is_used {
                gauge.meter.restart(now..Time::NEVER);
            }
            let is_picked = |peer: PeerId| {
                (direction == Direction::Up || suppliers.contains(peer.0))
                    && view.contacts.contains(peer)
            };
            let reading = gauge.meter.read(self.tuning.witness_share, is_picked);
            let reading = reading.filter(|reading| reading.paths >= quorum);
            gauge.queue = reading.map_or(Duration::ZERO, |reading| reading.queue);
            gauge.overflow = reading.map_or(0.0, |reading| gauge.estimate.overflow(&reading));
            gauge.estimate.follow(reading, self.is_pressing);
        }
    }

    pub fn check_invariants(&self, is_linked: impl Fn(PeerId) -> bool) {
        for Gauge { meter, estimate, .. } in &self.gauges {
            assert!(estimate.rate() > 0.0 && estimate.rate().is_finite());
            assert!(meter.peers().all(&is_linked), "a path without a link");
        }
        assert!(self.send_rate() <= self.up().estimate.ceiling());
    }
}
