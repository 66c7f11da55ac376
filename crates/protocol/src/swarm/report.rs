//! Questions that change nothing.

use std::ops::Range;

use swell_codec::Root;

use super::catalog::{Outcome, Record};
use super::transfer::Phase;
use super::{Swarm, overlay_of};
use crate::{
    BYTES_PER_MBIT, BlockState, BlockStatus, Counters, Header, LaneStatus, PeerId, PeerStatus,
    Slot, Status,
};

/// How many slots ahead [`Swarm::next_turn`] looks. One of 1,000 equal validators has no turn in so
/// many once in 20,000 times, and drawing them all takes about one tick of the network thread.
const LOOKAHEAD: Slot = 10_000;

/// A chain may decide the proposers of so many slots, from the current one on, at any moment.
const NEAR: Slot = 3;

impl Swarm {
    /// The current slot.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The first slot from the current one on, within the next 10,000, in which it may still publish.
    ///
    /// Anyone who can ask for metrics can cause this call, so it looks far only once in a slot.
    pub fn next_turn(&self) -> Option<Slot> {
        let [near, far] = [NEAR, LOOKAHEAD].map(|slots| self.slot.saturating_add(slots));
        let first_in = |mut slots: Range<Slot>| slots.find(|&slot| self.is_unused_turn(slot));
        first_in(self.slot..near).or_else(|| {
            // It may have been used since it was found.
            first_in((*self.far_turn.get_or_init(|| first_in(near..far)))?..far)
        })
    }

    /// The header of the latest retained block with this root.
    pub fn header(&self, root: Root) -> Option<Header> {
        self.catalog.with_root(root).next().map(|record| record.header)
    }

    /// Whether it has caught up with its peers, and has a source for at least half of the lanes.
    pub fn is_ready(&self) -> bool {
        let overlay = overlay_of(&self.overlays, self.slot).unwrap_or(&self.overlays[0]);
        let lanes = overlay.contacts.lane_count();
        let providers = (0..lanes).filter_map(|lane| overlay.provider(lane));
        let supplied = 1 + providers.filter(|&peer| self.peers.is_live(peer)).count();
        // With a lane or two, its own is half of them even if it is cut off.
        let in_touch =
            self.peers.live().next().is_some() || overlay.epoch().roster().validators().len() == 1;
        self.catch_up.is_synced() && in_touch && 2 * supplied >= lanes
    }

    /// Whether a block that it is publishing could be lost if it stopped now, and saved if it stayed.
    pub fn is_needed(&self) -> bool {
        let shared = self.transfers.iter().filter(|t| t.epoch.roster().validators().len() > 1);
        let mut own = shared.filter_map(|transfer| transfer.publication.as_ref());
        own.any(|publication| publication.certificate().is_none())
    }

    /// Totals since the start.
    pub fn counters(&self) -> &Counters {
        &self.peers.counters
    }

    /// A snapshot for the operator.
    pub fn status(&self) -> Status {
        let overlay = overlay_of(&self.overlays, self.slot).unwrap_or(&self.overlays[0]);
        let (epoch, contacts, peers) = (overlay.epoch(), &overlay.contacts, &self.peers);
        let key = |peer: PeerId| {
            self.overlays
                .iter()
                .find_map(|o| o.epoch().validator(peer))
                .map(|validator| validator.key)
        };
        let lanes: Vec<_> = (0..contacts.lane_count())
            .map(|lane| LaneStatus {
                members: epoch.lanes().members(lane).len(),
                linked: contacts.live(lane, peers).count(),
                provider: overlay.provider(lane).filter(|&peer| peers.is_live(peer)).and_then(key),
            })
            .collect();
        let peer_status = |&peer: &PeerId| {
            Some(PeerStatus {
                key: key(peer)?,
                lane: epoch.lanes().lane_of(peer),
                rtt_ms: peers.rtt(peer).unwrap_or_default().as_secs_f64() * 1e3,
                silent: !peers.is_live(peer),
            })
        };
        Status {
            key: self.config.key.public(),
            slot: self.slot,
            epoch: epoch.first_slot(),
            validators: epoch.roster().validators().len(),
            lane: contacts.my_lane(),
            ready: self.is_ready(),
            subscribers: overlay.subscribers().count(),
            up_mbps: peers.uplink.gauge.capacity() / BYTES_PER_MBIT,
            down_mbps: peers.downlink.gauge.capacity() / BYTES_PER_MBIT,
            lanes,
            peers: peers.linked().iter().filter_map(peer_status).collect(),
            blocks: self.catalog.iter().map(|record| self.block_status(record)).collect(),
        }
    }

    fn block_status(&self, record: &Record) -> BlockStatus {
        let id = record.header.id();
        let transfer = self.transfers.iter().find(|transfer| transfer.id() == id);
        BlockStatus {
            slot: id.slot,
            root: id.root,
            block_bytes: record.header.commitment.layout().block_bytes(),
            state: match record.outcome {
                Some(Outcome::Available) => BlockState::Available,
                Some(Outcome::Invalid) => BlockState::Invalid,
                None if transfer.is_some_and(|t| t.phase != Phase::Serving) => {
                    BlockState::Receiving
                }
                None if record.is_whole() => BlockState::Archived,
                None => BlockState::Announced,
            },
            verdict_ms: record.outcome.map(|_| record.timing.verdict.as_secs_f64() * 1e3),
            custody_chunks: record.custody.len(),
            sent_bytes: transfer.map_or(record.sent_bytes, |transfer| transfer.sent_bytes),
        }
    }
}
