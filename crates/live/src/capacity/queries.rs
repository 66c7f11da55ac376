//! What other parts ask about the link. Nothing here changes state. Rates are in bytes a second.

use std::time::Duration;

use super::controller::State;
use super::gauge::Gauge;
use super::judge::MAX_LIGHT_LOSS;
use super::{Capacity, Direction, FAST_LINK, Intake, STANDING_QUEUE};
use crate::tunable::millis;
use crate::{Confidence, LinkRates, PeerId, Time};

/// A queue in front of the uplink that is too long is drained in this time.
pub(super) const DRAINING_TIME: Duration = Duration::from_millis(800);
/// If going slower does not drain a queue, it is another flow's, such as TCP's. We yield to this.
pub(super) const MIN_GAIN: f64 = 0.85;
/// A proposer that competes with other flows yields only to a queue that is longer than this.
const COMPETING_QUEUE: Duration = Duration::from_millis(90);

impl Capacity {
    /// The uplink's pace: what it is believed to carry at present.
    pub fn uplink(&self) -> f64 {
        self.up().controller.rate()
    }

    /// True if every contact is near and the link is fast. The hosts' CPUs are then the limit, and not the paths.
    pub fn is_fast_and_local(&self) -> bool {
        self.is_local && self.uplink() >= FAST_LINK
    }

    /// The most that real traffic has had of the uplink in the last second.
    pub fn uplink_load(&self) -> f64 {
        self.up().controller.load()
    }

    /// What the scavenger takes it to carry. Where no train can run, a backlog has to find the link's rate.
    pub fn scavengers_uplink(&self) -> f64 {
        let controller = &self.up().controller;
        let is_unknown = matches!(controller.state(), State::Startup { .. });
        if is_unknown && self.is_unprobed { controller.offer() } else { controller.rate() }
    }

    /// The downlink's pace: what it is believed to carry at present.
    pub fn downlink(&self) -> f64 {
        self.down().controller.rate()
    }

    /// The most that it has ever had reason to believe of that.
    pub fn best_downlink(&self) -> f64 {
        self.down().controller.best()
    }

    /// All the wire bytes that have crossed the downlink.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// The share of its packets that are lost while the uplink is not full.
    pub fn usual_loss(&self) -> f64 {
        self.up().controller.judge().usual_loss().min(MAX_LIGHT_LOSS)
    }

    /// The queue in front of the uplink, as far as all who are being sent to agree on it. They may lie, so
    /// only work that can wait should yield to it.
    pub fn uplink_delay(&self) -> Duration {
        self.delays[Direction::Up as usize]
    }

    /// The same for the downlink, by the stamps of whoever is sending.
    pub fn downlink_delay(&self) -> Duration {
        self.delays[Direction::Down as usize]
    }

    /// When a peer's latest packet would have come had it met no queue, and the queue that it met.
    pub fn delay_from(&self, peer: PeerId) -> Option<(Time, Duration)> {
        self.down().meter.latest(peer)
    }

    /// How many of a peer's packets have come on its present link, and how many are known to be lost.
    pub fn packets_from(&self, peer: PeerId) -> (i64, i64) {
        self.down().meter.packets(peer)
    }

    /// Whether the downlink holds a block back, so that no sender could bring it sooner.
    pub fn is_downlink_full(&self) -> bool {
        self.down().queue > STANDING_QUEUE || self.down().is_dropping
    }

    /// How long the host is expected to stop this node at a time.
    pub fn expected_stall(&self, now: Time) -> Duration {
        self.stalls.expected(now)
    }

    /// True if another flow, such as TCP's, keeps the downlink's queue full.
    pub fn is_downlink_shared(&self) -> bool {
        self.down().controller.state() == State::Compete
    }

    /// When a peer last sent a piece that was of use.
    pub fn useful_at(&self, peer: PeerId) -> Option<Time> {
        self.grants.useful_at(peer)
    }

    /// True if a peer has lately sent pieces that have not proved to be of use.
    pub fn is_in_debt(&self, peer: PeerId) -> bool {
        self.grants.is_in_debt(peer)
    }

    pub fn up_confidence(&self) -> Confidence {
        self.up().controller.confidence()
    }

    pub fn has_probed_uplink(&self) -> bool {
        self.prober.has_probed(self.up())
    }

    pub fn down_confidence(&self) -> Confidence {
        self.down().controller.confidence()
    }

    /// The capacity of each direction. A cut of the pace reaches it only by lasting for seconds.
    pub fn rates(&self) -> LinkRates {
        LinkRates { up: self.up().controller.capacity(), down: self.down().controller.capacity() }
    }

    /// The rates to tell peers. A guess at the downlink is left out: proposers size what they risk by
    /// their receivers' downlinks, and ours may be far slower.
    pub fn advertised(&self) -> LinkRates {
        let is_guess = self.down_confidence() == Confidence::Guess;
        let (LinkRates { up, down }, most) = (self.rates(), self.cpu.limit());
        LinkRates { up: up.min(most), down: if is_guess { 0.0 } else { down.min(most) } }
    }

    /// The recent load on the CPU, from 0 to 1.
    pub fn cpu_load(&self) -> f64 {
        self.cpu.load()
    }

    /// What the CPU carries, if that is less than one direction of the link does.
    pub fn cpu_limit(&self) -> Option<f64> {
        let LinkRates { up, down } = self.rates();
        Some(self.cpu.limit()).filter(|&limit| limit < up.max(down))
    }

    /// True while this node's cores are too full to read packets as they come. A late answer then says nothing of a peer.
    pub fn is_cpu_short(&self) -> bool {
        self.cpu.is_short()
    }

    /// True if the cores have lately been full, so that spare packets would cost time however idle the link is.
    pub fn is_cpu_costly(&self, now: Time) -> bool {
        self.cpu.is_costly(now) || self.is_cpu_short()
    }

    /// The share of its budget that optional work may use: 1 while the CPU has room, and a sixteenth when it is full.
    pub fn cpu_share(&self) -> f64 {
        self.cpu.share()
    }

    /// True during a shortage of CPU that has made senders keep pieces back, and while those may still be coming.
    pub fn is_behind_for_cpu(&self, now: Time) -> bool {
        self.socket.since_limited(now).is_some()
    }

    /// How long ago such a shortage ended, if it lately has.
    pub fn since_cpu_returned(&self, now: Time) -> Option<Duration> {
        self.socket.since_limited(now).filter(|_| !self.cpu.is_short())
    }

    /// How long the packets that have just been read had waited, in front of the downlink and in the socket.
    pub fn read_delay(&self) -> Duration {
        self.socket.queue()
    }

    /// The bytes that may wait in the socket. That is infinite unless full cores keep a queue there.
    pub fn cpu_room_bytes(&self) -> f64 {
        self.socket.bytes().unwrap_or(f64::INFINITY)
    }

    /// True if another flow, such as TCP's, keeps a queue in front of the uplink.
    pub fn is_uplink_shared(&self) -> bool {
        self.up().controller.is_shared()
    }

    /// The rate at which to send now: the controller's offer, corrected to keep the queue short.
    pub fn send_rate(&self) -> f64 {
        let Gauge { controller, queue, .. } = self.up();
        let is_competing = controller.state() == State::Compete;
        let aim = if is_competing { COMPETING_QUEUE } else { millis(self.tuning.up_queue_ms) };
        let gain = 1.0 + (aim.as_secs_f64() - queue.as_secs_f64()) / DRAINING_TIME.as_secs_f64();
        (controller.offer() * gain).max(controller.rate() * MIN_GAIN).min(controller.ceiling())
    }

    /// The rate of which grants are shares.
    pub fn downlink_offer(&self) -> f64 {
        let controller = &self.down().controller;
        controller.offer().max(self.grants.reach()).min(controller.ceiling())
    }

    pub fn intake(&self, now: Time, peer: PeerId) -> Intake {
        let grant = self.grants.grant(now, peer, self.downlink_offer()) * self.ceiling.scale(now);
        Intake { grant, own_queue: self.grants.own_queue() }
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
