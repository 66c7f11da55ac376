//! What the access link carries in each direction, and each peer's share of the downlink.
//!
//! The idea is BBR's: a link's rate is what it delivers while it is known to be full. Both directions
//! are read from whatever traffic they carry. Where that does not fill them, a node adds trains of
//! padding that are spread over many peers.
//!
//! | file | what it decides |
//! |---|---|
//! | `meter` | what the link did, from the paths that can be believed |
//! | `judge` | whether it was full |
//! | `controller` | its pace, and what it is offered next |
//! | `cut` | when a lowered pace returns, and the capacity that peers are told |
//! | `loss` | whether loss has another cause than an overload |
//! | `plateau` | whether a train that filled the link has found its rate |
//! | `sharing` | whether another flow keeps a queue there |
//! | `gauge` | nothing; it joins all those for one direction |
//! | `prober` | when trains run, and with whose help |
//! | `burst` | what a link carries that is faster than any paced train |
//! | `trains` | the padding that goes out, and what peers may ask for |
//! | `grants` | each peer's share of the downlink |
//! | `cpu` | the most that the node claims of its link, if its cores carry less, and whether it is starved |
//! | `stalls` | how long the host stops the node at a time |
//! | `queries` | what other parts are told: the estimates, the delays and the rate at which to send |
//!
//! This part owns both estimates and all grants. It knows other parts only by a [`View`].

mod burst;
mod controller;
mod cpu;
mod cut;
mod gauge;
mod grants;
mod judge;
mod loss;
mod meter;
mod plateau;
mod prober;
mod queries;
mod sharing;
mod socket;
mod stalls;
#[cfg(test)]
mod tests;
mod trains;

use std::time::Duration;

use self::controller::{Controller, Flow};
use self::cpu::Cpu;
pub(crate) use self::cpu::LEAST_SHARE as LEAST_CPU_SHARE;
use self::gauge::Gauge;
use self::grants::Grants;
use self::prober::{MAX_HELPERS, Prober};
pub(crate) use self::socket::BEHIND_FOR;
use self::socket::SocketRoom;
use self::stalls::Stalls;
pub(crate) use self::trains::PADDED_BYTES;
use self::trains::Trains;
use crate::cx::Cx;
use crate::rates::DownlinkCeiling;
use crate::signal::Demand;
use crate::tunable::tunable;
use crate::wire::Message;
use crate::{Confidence, Config, Dropped, PeerId, Time};

tunable! {
    /// The rate of a link about which nothing is known. Too high a guess costs less than too low a one.
    first_guess_mbps = 100.0, at least 0.1;
    /// The share of the picked paths, those that have fared best, that say whether the link is full.
    reference_share = 0.5;
    /// A link that shows no strain at its estimate is offered this many times more.
    probe_gain = 1.12;
    /// The uplink is offered enough for a queue of this length, so that it is full and can show more room.
    up_queue_ms = 15.0;
    /// A link that other flows keep full is offered this many times its estimate, since a shared queue
    /// serves each flow by what it offers.
    compete_gain = 1.5, at least 1.0;
    /// The queue that grants aim at. It keeps the downlink full, if the router has room for it.
    down_queue_ms = 55.0;
    /// Grants add up to this many times the downlink when a block starts.
    first_level = 1.2;
    /// A live block that would take longer than this at the downlink's estimate puts that to the test.
    /// It is a little over what the deadline assumes of a link.
    late_block_ms = 1700.0;
    /// A peer's useless pieces may take up the downlink for this long before they cost it its grant.
    debt_ms = 15.0;
    /// A path that delivers less than this share of what the others do has a bottleneck of its own.
    thin_path = 0.7;
    /// The length of a short train.
    train_ms = 100.0;
    /// The length of a confirming train.
    confirm_ms = 250.0;
    /// A confirming train is this many times faster than the rate that it tests.
    confirm_gain = 1.15;
    /// Nodes begin their first probes at random times within this span.
    start_spread_ms = 2000.0;
}

/// From this rate on, in bytes a second, the CPU for each packet matters, and chunks leave in runs.
pub const FAST_LINK: f64 = 600.0 * crate::BYTES_PER_MBIT;
/// Real traffic is read this often.
const PERIOD: Duration = Duration::from_millis(200);
/// A reading of it needs this many paths, or two thirds of the contacts if that is fewer.
const MIN_PATHS: usize = 6;
/// A queue this long is no accident of timing.
const STANDING_QUEUE: Duration = Duration::from_millis(25);
/// If a timer runs this late, the host stalled, and the queues and losses that this caused say
/// nothing about the link.
const STALL: Duration = Duration::from_millis(125);
/// A block that takes the slowest validators this long leaves them no room to help with trains.
const LONG_BLOCK_MS: f64 = 400.0;
/// If every contact is this near, the network is local.
const LOCAL_RTT: Duration = Duration::from_millis(5);
/// A peer's allowance of trains is meant for a node that has this many peers or more.
const USUAL_PEERS: f64 = 16.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Direction {
    Up,
    Down,
}

/// What one packet, or one acknowledgement, shows of its path.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    /// The wire bytes of the packets that arrived.
    pub bytes: usize,
    pub arrived: u32,
    /// Whether an acknowledgement tells of any piece of a block.
    pub has_pieces: bool,
    /// Below zero if a packet that was taken for lost has only been overtaken.
    pub lost: i32,
    /// When the newest packet would have passed this node's link, had it met no queue. It and
    /// what follows mean nothing if no packet arrived.
    pub sent_at: Time,
    /// How much longer than its best the path took for that packet.
    pub queue: Duration,
    /// For an acknowledgement: how much longer than its best the round trip has been of late. A receiver leaves
    /// out of `queue` what most of its paths show, and that may be in front of its senders' uplinks.
    pub round_trip_queue: Duration,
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

/// A peer that this node or the epoch's seed picked. No other has a say on the link.
#[derive(Clone, Copy)]
pub(crate) struct Contact {
    pub peer: PeerId,
    /// The least round trip, if the peer answers at present.
    pub rtt: Option<Duration>,
}

/// What this part needs to know of the others.
#[derive(Clone, Copy, Default)]
pub(crate) struct View<'a> {
    /// The contacts that have a link.
    pub contacts: &'a [Contact],
    /// How many of them may be liars at most, or zero if that is not known.
    pub most_liars: usize,
    /// The length of the largest live block that is on the wire, or zero.
    pub live_block_bytes: u64,
    /// How long that block takes the slowest validators.
    pub live_block_ms: f64,
    /// True if live blocks have loaded the links for a while, and may never pause.
    pub is_loaded: bool,
    /// Whether this node has just published, or is about to.
    pub is_proposing: bool,
    /// Whether it is seeding its own block, and so picks its paths itself.
    pub is_seeding: bool,
    /// Whether its upload is capped, which leaves no room for trains.
    pub is_capped: bool,
    /// True if traffic of any kind uses most of what the uplink is believed to carry, and meets no queue.
    pub is_held_back: bool,
    /// Whether pieces wait only because of what the uplink is believed to carry.
    pub has_backlog: bool,
    /// How long after it was due the timer ran.
    pub lateness: Duration,
}

impl View<'_> {
    fn is_contact(&self, peer: PeerId) -> bool {
        self.contacts.iter().any(|contact| contact.peer == peer)
    }
}

pub(crate) struct Capacity {
    tuning: Tuning,
    /// By direction.
    gauges: [Gauge; 2],
    grants: Grants,
    cpu: Cpu,
    stalls: Stalls,
    socket: SocketRoom,
    ceiling: DownlinkCeiling,
    /// Into how many parts that is divided for peers' trains.
    parts: usize,
    prober: Prober,
    trains: Trains,
    received_bytes: u64,
    /// Whether a block needs the link, so that no train may run.
    is_reserved: bool,
    /// Whether traffic is held back by the uplink's pace, while the cap leaves no room for trains.
    is_unprobed: bool,
    /// True if every contact is within [`LOCAL_RTT`].
    is_local: bool,
    /// Until when the uplink's readings tell of this node's own seeds. Later ones tell of relaying.
    own_until: Time,
    /// By direction.
    delays: [Duration; 2],
    read_at: Time,
}

impl Capacity {
    fn up(&self) -> &Gauge {
        &self.gauges[Direction::Up as usize]
    }

    fn down(&self) -> &Gauge {
        &self.gauges[Direction::Down as usize]
    }

    pub fn new(cx: &mut Cx, config: &Config, tuning: Tuning) -> Self {
        let gauge = |direction, remembered, ceiling| {
            Gauge::new(cx.now, Controller::new(tuning, direction, remembered, ceiling))
        };
        Self {
            tuning,
            gauges: [
                gauge(Direction::Up, config.remembered.map(|rates| rates.up), config.max_up),
                gauge(Direction::Down, config.remembered.map(|rates| rates.down), config.max_down),
            ],
            grants: Grants::new(tuning),
            cpu: Cpu::new(),
            stalls: Stalls::default(),
            socket: SocketRoom::default(),
            ceiling: DownlinkCeiling::new(config.max_down),
            parts: MAX_HELPERS,
            prober: Prober::new(cx, tuning, config.has_run),
            trains: Trains::new(),
            received_bytes: 0,
            is_reserved: false,
            is_unprobed: false,
            is_local: false,
            own_until: Time::ZERO,
            delays: [Duration::ZERO; 2],
            read_at: cx.now,
        }
    }

    /// Takes the roster's rates as first guesses.
    pub fn guess(&mut self, up: Option<f64>, down: Option<f64>) {
        for (gauge, rate) in self.gauges.iter_mut().zip([up, down]) {
            if let Some(rate) = rate {
                gauge.controller.guess(rate);
            }
        }
    }

    /// Multiplies the estimates, for a test.
    pub fn falsify(&mut self, up: f64, down: f64) {
        for (gauge, factor) in self.gauges.iter_mut().zip([up, down]) {
            if factor != 1.0 {
                gauge.controller.falsify(factor);
            }
        }
    }

    /// The host has had this `load` on its CPU since it last said.
    pub fn on_cpu_load(&mut self, cx: &Cx, load: f64, slot: Duration) {
        let bytes = cx.counters.sent_bytes.total() + self.received_bytes;
        let rates = self.rates();
        self.cpu.observe(cx.now, load, bytes, slot, rates.up.max(rates.down));
        let link_rate = self.best_downlink().max(self.downlink());
        self.socket.review(cx.now, self.received_bytes, &self.cpu, link_rate);
    }

    /// Says whether live blocks are queued for this node.
    pub fn set_backlogged(&mut self, is_backlogged: bool) {
        self.cpu.set_backlogged(is_backlogged);
    }

    pub fn on_demand(&mut self, now: Time, peer: PeerId, demand: Demand) {
        self.grants.on_demand(now, peer, demand);
    }

    /// So many pieces have come. They count against their sender until they are repaid.
    pub fn charge(&mut self, peer: PeerId, pieces: usize) {
        self.grants.charge(peer, pieces);
    }

    pub fn repay(&mut self, now: Time, peer: PeerId, pieces: usize) {
        self.grants.repay(now, peer, pieces);
    }

    pub fn forgive(&mut self, peer: PeerId) {
        self.grants.forgive(peer);
    }

    /// A node with a ceiling on its downlink tells each peer its part of it, since trains need no grant.
    pub fn on_link_up(&self, cx: &mut Cx, peer: PeerId) {
        let part = self.down().controller.ceiling() / self.parts as f64;
        if part.is_finite() {
            cx.send(peer, Message::LimitTrains((part / 1e3) as u32));
        }
    }

    /// So many `others` may have a link. If they are few their parts are larger, or no train of theirs could
    /// show a link's rate. Those that are `linked` are told if their parts have shrunk.
    pub fn set_others(&mut self, cx: &mut Cx, others: usize, linked: &[PeerId]) {
        self.trains.set_many_peers(cx.now, others > MAX_HELPERS);
        let before = std::mem::replace(&mut self.parts, others.clamp(1, MAX_HELPERS));
        if self.parts > before {
            linked.iter().for_each(|&peer| self.on_link_up(cx, peer));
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
        if sample.has_pieces && self.is_fast_and_local() {
            self.gauges[Direction::Up as usize].read_peak(sample, self.cpu.grain());
        }
        let gauge = &mut self.gauges[Direction::Up as usize];
        gauge.observe(peer, sample);
        if sample.has_pieces {
            gauge.on_pieces(peer, sample);
        }
    }

    /// A packet of any kind has crossed the downlink.
    pub fn on_arrival(&mut self, now: Time, wire_bytes: usize) {
        self.ceiling.on_arrival(now, wire_bytes);
        self.received_bytes += wire_bytes as u64;
    }

    /// The packet that has just arrived was stamped.
    pub fn on_received(&mut self, peer: PeerId, sample: Sample) {
        let sample = Sample { link_bytes: self.received_bytes, ..sample };
        self.socket.on_read(sample.arrived, sample.queue);
        self.gauges[Direction::Down as usize].observe(peer, sample);
    }

    /// That packet had a piece that was of use, which earns its sender a say on the downlink.
    pub fn on_useful_piece(&mut self, peer: PeerId, sample: Sample) {
        self.gauges[Direction::Down as usize].on_pieces(peer, sample);
        self.grants.on_piece(peer, sample.queue);
        if self.is_fast_and_local() {
            self.gauges[Direction::Down as usize].read_peak(sample, self.cpu.grain());
        }
    }

    /// A peer asks for a train of this rate, after this wait and for this long. This node has
    /// so many `links`.
    pub fn on_want_train(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        train: (f64, Duration, Duration),
        links: usize,
    ) {
        if self.is_reserved {
            return cx.count_drop(Dropped::Train);
        }
        let weight = (USUAL_PEERS / links as f64).max(1.0);
        self.trains.start_asked(cx, peer, train, self.uplink(), weight);
    }

    /// The peer that is due a packet of padding, and whether it should acknowledge that at once.
    pub fn next_padding(&mut self, cx: &mut Cx) -> Option<(PeerId, bool)> {
        self.trains.next(cx)
    }

    /// This node's own block begins. The uplink is offered this rate at least, until seeds show it to
    /// be full. Those that it has been relaying to may all be liars, so their word ends here.
    pub fn open_at(&mut self, now: Time, rate: f64) {
        let gauge = &mut self.gauges[Direction::Up as usize];
        if now >= self.own_until && gauge.controller.end_flow() {
            gauge.restart(now);
            gauge.queue = Duration::ZERO;
        }
        gauge.controller.open_at(rate);
    }

    pub fn tick(&mut self, cx: &mut Cx, view: &View) {
        let now = cx.now;
        if view.is_seeding {
            self.own_until = now + 2 * PERIOD;
        }
        let farthest = view.contacts.iter().filter_map(|contact| contact.rtt).max();
        self.is_local = farthest.is_some_and(|rtt| rtt < LOCAL_RTT);
        self.cpu.on_timer(now, view.lateness);
        // Under lasting load the blocks that this node relays would wait behind a longer queue of seeds.
        match view.is_loaded {
            true => self.stalls = Stalls::default(),
            false => self.stalls.on_timer(now, view.lateness),
        }
        if view.is_seeding && self.up().is_dropping {
            self.stalls.on_drops(now);
        }
        for gauge in &mut self.gauges {
            gauge.controller.set_starved(self.cpu.is_starved(now));
            gauge.controller.on_block(view.live_block_bytes, self.is_local);
        }
        // Live blocks that are longer than a train, or that load the link, are probe enough, and a
        // train would delay them. Others may never pause, so trains do not wait for them.
        let is_needed = |Gauge { controller, .. }: &Gauge| {
            view.live_block_bytes as f64 > controller.rate() * self.tuning.train_ms / 1e3
                || (view.live_block_bytes > 0 && controller.load() > controller.rate() / 2.0)
        };
        let are_helpers_busy = view.live_block_ms > LONG_BLOCK_MS;
        // Short blocks do not correct a guess at the uplink, so under lasting load its first probe waits for no pause.
        let is_unmeasured = view.is_loaded
            && !self.has_probed_uplink()
            && self.up_confidence() != Confidence::Remembered;
        let is_busy = are_helpers_busy || (!is_unmeasured && self.gauges.iter().any(is_needed));
        // A backlog does not wait for a turn that may never end, nor for a block that has outlasted its cap.
        let may_search = !view.is_capped && (!is_busy || view.is_seeding);
        let uplink = &mut self.gauges[Direction::Up as usize];
        // With many away, liars can be most of those that are left, and would keep old blocks from the rest.
        let honest = view.contacts.len().saturating_sub(view.most_liars).max(1);
        let is_outnumbered = honest < view.most_liars && view.live_block_bytes == 0;
        uplink.meter.heard_share =
            if is_outnumbered { honest as f64 / view.contacts.len().max(1) as f64 } else { 1.0 };
        if may_search && view.has_backlog {
            self.prober.on_backlog(now, uplink);
        }
        self.is_unprobed = view.is_capped && view.is_held_back;
        let is_searching = may_search && self.prober.is_searching(uplink);
        self.is_reserved = (view.is_proposing || is_busy) && !is_searching;
        if self.is_reserved {
            self.prober.interrupt(now, &mut self.gauges, &mut self.trains);
        } else {
            self.prober.tick(cx, view.contacts, &mut self.gauges, &mut self.trains);
        }

        if view.lateness > STALL || now >= self.read_at {
            self.read_at = now + PERIOD;
            self.end_period(now, view);
        }

        let (offer, drops) = (self.down().controller.offer(), self.down().is_dropping);
        self.grants.on_block(view.live_block_bytes, offer);
        self.grants.tick(now, self.received_bytes, offer, drops, |peer| view.is_contact(peer));
    }

    /// Reads both directions of the link, unless a train has their meter.
    fn end_period(&mut self, now: Time, view: &View) {
        self.delays = self.gauges.each_ref().map(|gauge| gauge.meter.recent_queue(now));
        // Most askers may be leeches. A real queue in front of the uplink holds up the pieces of all.
        let Gauge { meter, carriers, .. } = &self.gauges[Direction::Up as usize];
        for (_, queue) in meter.recent(now).filter(|(peer, _)| carriers.contains(peer.0)) {
            let delay = &mut self.delays[Direction::Up as usize];
            *delay = queue.min(*delay);
        }
        for direction in [Direction::Up, Direction::Down] {
            let gauge = &mut self.gauges[direction as usize];
            let carriers = std::mem::take(&mut gauge.carriers);
            if carriers.is_empty() {
                gauge.first_pieces = Some(Vec::new());
                gauge.controller.end_competing();
            }
            if self.prober.is_trying(direction) {
                continue;
            }
            if view.lateness > STALL {
                gauge.restart(now);
            }
            if direction == Direction::Down && view.live_block_bytes > 0 {
                self.grants.review_paths(now, &gauge.meter, view.contacts.len());
            }
            let is_picked = |peer: PeerId| carriers.contains(peer.0) && view.is_contact(peer);
            let reading = gauge.meter.read(self.tuning.reference_share, is_picked);
            let quorum = (view.contacts.len() - view.contacts.len() / 3).min(MIN_PATHS);
            let reading = reading.filter(|reading| reading.paths >= quorum);
            let is_up = direction == Direction::Up;
            let flow = match view.live_block_bytes {
                _ if !is_up || now < self.own_until => Flow::Own,
                0 if view.is_proposing => Flow::AtTurn,
                _ => Flow::Relayed,
            };
            if gauge.meter.recent(now).next().is_some() {
                let is_probing = self.prober.deadline() != Time::NEVER;
                let is_busy = view.live_block_bytes > 0 || !carriers.is_empty() || is_probing;
                gauge.controller.on_queue(self.delays[direction as usize], is_busy);
            }
            gauge.controller.claim_share(view.live_block_bytes);
            gauge.end_period(now, reading, flow, !is_up || view.is_proposing);
            gauge.controller.age_cut(!carriers.is_empty());
            if flow == Flow::Own && reading.is_none() && !carriers.is_empty() {
                gauge.controller.on_unread_arrivals();
            }
        }
    }

    pub fn check_invariants(&self, is_linked: impl Fn(PeerId) -> bool) {
        for Gauge { meter, controller, .. } in &self.gauges {
            assert!(controller.rate() > 0.0 && controller.rate().is_finite());
            assert!(meter.peers().all(&is_linked), "a path without a link");
        }
        assert!(self.send_rate() <= self.up().controller.ceiling());
    }
}
