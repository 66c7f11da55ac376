//! Whom this node knows in each lane of one epoch, and whom it should get to know.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;

use super::cost::Yardstick;
use super::peers::Peers;
use crate::network::Seat;
use crate::wire::Load;
use crate::{Epoch, PeerId};

/// The one-way delay assumed for another region until a link to it has been measured.
const UNKNOWN_REGION_MS: f64 = 60.0;
/// Members whose distances differ by about this much are equally good to dial.
const SAME_DISTANCE_MS: f64 = 10.0;
/// So many validators' handshakes would take half of what a small block's proposer may send.
const MANY_HANDSHAKES: usize = 64;

pub(super) struct Contacts {
    pub epoch: Arc<Epoch>,
    pub me: PeerId,
    pub yardstick: Yardstick,
    /// The connected members of each lane.
    linked: Vec<Vec<PeerId>>,
    loads: BTreeMap<PeerId, Load>,
    /// Each lane's uplink by the roster.
    declared: Vec<f64>,
    /// How much of that is alive.
    uplinks: Vec<f64>,
    /// Each lane's part of the live uplink, which is the part of a block that it should carry.
    shares: Vec<f64>,
    /// The mean one-way delay to each region, over this node's links.
    region_ms: BTreeMap<usize, f64>,
}

impl Contacts {
    pub fn new(epoch: Arc<Epoch>, me: PeerId) -> Self {
        let (lanes, count) = (epoch.lanes(), epoch.lanes().count());
        let uplink = |peer: &PeerId| lanes.seat(*peer).map_or(0.0, |seat| seat.uplink);
        let declared: Vec<f64> =
            (0..count).map(|lane| lanes.members(lane).iter().map(uplink).sum()).collect();
        Self {
            yardstick: Yardstick::of(&epoch),
            linked: vec![Vec::new(); count],
            loads: BTreeMap::new(),
            uplinks: declared.clone(),
            declared,
            shares: vec![1.0 / count as f64; count],
            region_ms: BTreeMap::new(),
            epoch,
            me,
        }
    }

    pub fn lane_count(&self) -> usize {
        self.linked.len()
    }

    pub fn seat(&self, peer: PeerId) -> Option<&Seat> {
        self.epoch.lanes().seat(peer)
    }

    pub fn my_lane(&self) -> Option<usize> {
        self.epoch.lanes().lane_of(self.me)
    }

    pub fn add(&mut self, peer: PeerId) {
        if let Some(lane) = self.epoch.lanes().lane_of(peer) {
            self.linked[lane].push(peer);
        }
    }

    pub fn remove(&mut self, peer: PeerId) {
        self.loads.remove(&peer);
        if let Some(lane) = self.epoch.lanes().lane_of(peer) {
            self.linked[lane].retain(|&other| other != peer);
        }
    }

    /// The connected members of a lane.
    pub fn linked(&self, lane: usize) -> &[PeerId] {
        &self.linked[lane]
    }

    /// Those of them that answer.
    pub fn live<'a>(&'a self, lane: usize, peers: &'a Peers) -> impl Iterator<Item = PeerId> + 'a {
        self.linked[lane].iter().copied().filter(|&peer| peers.is_live(peer))
    }

    pub fn set_load(&mut self, peer: PeerId, load: Load) {
        if self.seat(peer).is_some() {
            self.loads.insert(peer, load);
        }
    }

    pub fn load(&self, peer: PeerId) -> Option<&Load> {
        self.loads.get(&peer)
    }

    pub fn subscribers(&self, peer: PeerId) -> u16 {
        self.load(peer).map_or(0, |load| load.subscribers)
    }

    /// What a member has to offer, in bytes a second. It may claim less than the roster, not more.
    pub fn uplink(&self, peer: PeerId) -> f64 {
        let credited = self.seat(peer).map_or(0.0, |seat| seat.uplink);
        self.load(peer).map_or(credited, |load| credited.min(f64::from(load.uplink_kb_per_s) * 1e3))
    }

    pub fn share(&self, lane: usize) -> f64 {
        self.shares[lane]
    }

    /// About how many members of a lane are alive.
    pub fn live_members(&self, lane: usize) -> f64 {
        self.epoch.lanes().members(lane).len() as f64 * self.uplinks[lane] / self.declared[lane]
    }

    /// The middle one of its members' claims, so that one liar among three moves nothing. Of two it
    /// is the greater, which the roster bounds.
    fn lane_uplink(&self, lane: usize, peers: &Peers) -> f64 {
        let claims = self.live(lane, peers).filter_map(|peer| self.load(peer));
        let mut claims: Vec<f64> = claims.map(|load| f64::from(load.lane_kb_per_s) * 1e3).collect();
        claims.sort_by(f64::total_cmp);
        let claim = claims.get(claims.len() / 2).copied().unwrap_or(f64::MAX);
        claim.clamp(self.declared[lane] / 10.0, self.declared[lane])
    }

    pub fn one_way_ms(&self, peer: PeerId, peers: &Peers) -> f64 {
        let region = |peer| self.seat(peer).map(|seat| seat.region);
        let measured = peers.rtt(peer).map(|rtt| rtt.as_secs_f64() * 500.0);
        measured.or_else(|| self.region_ms.get(&region(peer)?).copied()).unwrap_or_else(|| {
            if region(peer) == region(self.me) { 0.0 } else { UNKNOWN_REGION_MS }
        })
    }

    /// Brings the lanes' shares and the regions' distances up to date.
    pub fn survey(&mut self, peers: &Peers) {
        let uplinks: Vec<f64> =
            (0..self.lane_count()).map(|lane| self.lane_uplink(lane, peers)).collect();
        let alive = |lane: usize| self.live(lane, peers).next().is_some();
        let total: f64 = (0..uplinks.len()).filter(|&l| alive(l)).map(|l| uplinks[l]).sum();
        self.shares = uplinks.iter().map(|uplink| uplink / total.max(*uplink)).collect();
        self.uplinks = uplinks;

        let mut sums: BTreeMap<usize, (f64, f64)> = BTreeMap::new();
        for &peer in self.linked.iter().flatten() {
            if let Some((seat, rtt)) = self.seat(peer).zip(peers.rtt(peer)) {
                let (total_ms, links) = sums.entry(seat.region).or_default();
                (*total_ms, *links) = (*total_ms + rtt.as_secs_f64() * 500.0, *links + 1.0);
            }
        }
        self.region_ms.extend(sums.into_iter().map(|(region, (sum, links))| (region, sum / links)));
    }

    /// A member of the lane that could be dialled now: a near one, drawn in proportion to uplink.
    pub fn stranger(&self, lane: usize, core_only: bool, peers: &mut Peers) -> Option<PeerId> {
        let mut best: Option<(f64, PeerId)> = None;
        for &peer in self.epoch.lanes().members(lane) {
            let seat = self.seat(peer).filter(|seat| seat.core || !core_only);
            let Some(seat) = seat.filter(|_| self.can_try(peer, peers)) else { continue };
            let draw = (-peers.rng.random::<f64>().ln() / seat.uplink).ln() * SAME_DISTANCE_MS;
            let doubt = if peers.seems_down(peer) { 1000.0 } else { 0.0 };
            let ms = self.one_way_ms(peer, peers) + peers.trust.risk_ms(peer) + doubt + draw;
            if best.is_none_or(|(least, _)| ms < least) {
                best = Some((ms, peer));
            }
        }
        best.map(|(_, peer)| peer)
    }

    /// Whether a peer can be dialled when any other might do as well. A proposer's upload is capped,
    /// and in a large network it could not answer everybody's handshakes as well as publish.
    pub fn can_try(&self, peer: PeerId, peers: &Peers) -> bool {
        let is_large = self.epoch.roster().validators().len() > MANY_HANDSHAKES;
        self.can_dial(peer, peers) && !(is_large && peers.proposers.contains(&peer))
    }

    pub fn can_dial(&self, peer: PeerId, peers: &Peers) -> bool {
        let listens =
            self.epoch.validator(peer).is_some_and(|validator| validator.address.is_some());
        peer != self.me && listens && peers.may_dial(peer)
    }

    /// Dials one more member, unless the lane has `enough` that are usable or being dialled.
    pub fn widen(&self, lane: usize, enough: usize, core_only: bool, peers: &mut Peers) {
        let usable = |peer: &PeerId| {
            self.uplink(*peer) > 0.0 && (!core_only || self.seat(*peer).is_some_and(|s| s.core))
        };
        let have = self.live(lane, peers).filter(usable).count();
        if have >= enough {
            return;
        }
        let members = self.epoch.lanes().members(lane).iter();
        let hopeful = |peer: &&PeerId| peers.is_dialling(**peer) && !peers.seems_down(**peer);
        if have + members.filter(hopeful).count() < enough
            && let Some(peer) = self.stranger(lane, core_only, peers)
        {
            peers.need(peer);
        }
    }
}
