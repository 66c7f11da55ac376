//! What the access link carries in each direction, and each peer's share of the downlink.
//!
//! This part owns both estimates and all grants. It is given [`Sample`]s and [`Demand`]s, and
//! gives back rates. Nothing else in the protocol knows how the estimates are made.

mod gauge;

use std::time::Duration;

use rustc_hash::FxHashMap;

use self::gauge::{Downlink, Uplink};
use crate::rates::DownlinkCeiling;
use crate::signal::Demand;
use crate::{Confidence, Config, PeerId, Time};

/// The share of the downlink granted to a peer that is no provider or lane-mate, such as a proposer.
const DEFAULT_SHARE: f64 = 0.5;
/// In bytes a second, for a node that is in no roster yet.
const UNDECLARED_RATE: f64 = 1e6;
/// For this long after it asks for pieces or comes back, a peer's losses are taken to be its own.
const OWN_LOSSES: Duration = Duration::from_secs(3);

/// Packets with pieces whose fate has become known, on one path.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    /// The wire bytes of those that arrived.
    pub bytes: usize,
    pub arrived: u32,
    pub lost: u32,
    /// How much longer than its best the path took.
    pub queue: Duration,
}

/// What this node says about its downlink in each acknowledgement.
#[derive(Clone, Copy)]
pub(crate) struct Intake {
    /// The peer's grant, in bytes a second.
    pub grant: f64,
    /// The delay that every path shows, which is this node's downlink and not the sender's business.
    pub own_queue: Duration,
}

#[derive(Default)]
struct Shares {
    standing: Option<f64>,
    request: f64,
    request_until: Time,
    ignore_loss_until: Time,
}

pub(crate) struct Capacity {
    uplink: Uplink,
    downlink: Downlink,
    ceiling: DownlinkCeiling,
    /// One for each link at most.
    shares: FxHashMap<PeerId, Shares>,
}

impl Capacity {
    pub fn new(config: &Config) -> Self {
        let mut uplink = Uplink::new(UNDECLARED_RATE);
        let mut downlink = Downlink::new(UNDECLARED_RATE);
        uplink.gauge.configure(config.max_up, config.remembered.map(|rates| rates.up));
        downlink.gauge.configure(config.max_down, config.remembered.map(|rates| rates.down));
        let ceiling = DownlinkCeiling::new(config.max_down);
        Self { uplink, downlink, ceiling, shares: FxHashMap::default() }
    }

    pub fn up_confidence(&self) -> Confidence {
        self.uplink.gauge.confidence()
    }

    pub fn down_confidence(&self) -> Confidence {
        self.downlink.gauge.confidence()
    }

    pub fn declare(&mut self, up: f64, down: f64) {
        self.uplink.gauge.declare(up);
        self.downlink.gauge.declare(down);
    }

    /// What the uplink is believed to carry, in bytes a second.
    pub fn uplink(&self) -> f64 {
        self.uplink.gauge.capacity()
    }

    pub fn rates(&self) -> crate::LinkRates {
        crate::LinkRates { up: self.uplink(), down: self.downlink() }
    }

    /// The rate at which to send now, in bytes a second.
    pub fn send_rate(&self) -> f64 {
        self.uplink.rate()
    }

    /// What the downlink is believed to carry, in bytes a second.
    pub fn downlink(&self) -> f64 {
        self.downlink.gauge.capacity()
    }

    pub fn intake(&self, now: Time, peer: PeerId) -> Intake {
        let shares = self.shares.get(&peer);
        let request = shares.filter(|s| now < s.request_until).map(|shares| shares.request);
        let share = match (shares.and_then(|shares| shares.standing), request) {
            (Some(standing), Some(request)) => standing.max(request),
            (standing, request) => standing.or(request).unwrap_or(DEFAULT_SHARE),
        };
        let grant = self.downlink.grant(share) * self.ceiling.scale(now);
        Intake { grant, own_queue: self.downlink.queue() }
    }

    pub fn on_demand(&mut self, peer: PeerId, demand: Demand) {
        let shares = self.shares.entry(peer).or_default();
        match demand {
            Demand::Standing(share) => shares.standing = Some(share),
            Demand::Request(share, until) => {
                shares.request = share;
                shares.request_until = until;
            }
        }
    }

    /// The peer may be taking more than its own downlink carries.
    pub fn on_greedy(&mut self, now: Time, peer: PeerId) {
        self.shares.entry(peer).or_default().ignore_loss_until = now + OWN_LOSSES;
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.shares.remove(&peer);
    }

    pub fn on_delivered(&mut self, now: Time, peer: PeerId, mut sample: Sample) {
        if self.shares.get(&peer).is_some_and(|shares| now < shares.ignore_loss_until) {
            sample.lost = 0;
            sample.queue = sample.queue.min(self.uplink.gauge.queue());
        }
        if sample.arrived + sample.lost > 0 {
            self.uplink.gauge.observe(now, peer.0, sample, sample.queue);
        }
    }

    /// A packet of any kind has arrived.
    pub fn on_arrival(&mut self, now: Time, wire_bytes: usize) {
        self.ceiling.on_arrival(now, wire_bytes);
    }

    pub fn on_received(&mut self, now: Time, peer: PeerId, sample: Sample) {
        self.downlink.gauge.observe(now, peer.0, sample, sample.queue);
    }

    pub fn on_publish(&mut self) {
        self.uplink.give_benefit_of_doubt();
    }

    pub fn tick(&mut self, now: Time, is_live: bool, quorum: usize) {
        self.uplink.tick(now, is_live);
        self.downlink.tick(now, is_live && self.downlink.gauge.paths() >= quorum);
    }

    pub fn tend(&mut self, elapsed: Duration) {
        self.uplink.gauge.recover(elapsed);
        self.downlink.gauge.recover(elapsed);
    }

    pub fn check_invariants(&self) {
        assert!(self.uplink() > 0.0 && self.downlink() > 0.0);
    }
}
