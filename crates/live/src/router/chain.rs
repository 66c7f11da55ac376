//! Where news of the chain goes: slots, proposers and validator sets.

use std::sync::Arc;

use tracing::debug;

use super::Live;
use crate::peers::Peers;
use crate::signal::{Demand, Signal};
use crate::{BYTES_PER_MBIT, Epoch, IndexSet, PublicKey, Slot, Time};

impl Live {
    /// Moves to `slot`. Returns false if that changes nothing.
    pub fn begin_slot(&mut self, now: Time, slot: Slot) -> bool {
        self.cx.now = now;
        if !self.peers.members.begin_slot(now, slot) {
            return false;
        }
        self.prune_blobs();
        self.ahead.prune(self.peers.members.live_slots());
        self.streams.retain(|slot| self.peers.members.is_time_for(slot));
        self.egress.prune_items(self.peers.members.oldest_slot());
        self.transfers.on_slot(now, env!(self));
        self.on_schedule_changed();
        true
    }

    /// Takes the chain's word on a slot's proposer. Returns false if that changes nothing.
    pub fn name_proposer(&mut self, now: Time, slot: Slot, key: PublicKey) -> bool {
        self.cx.now = now;
        if !self.peers.members.name(slot, key) {
            return false;
        }
        self.catalog.reschedule(slot, &self.peers.members);
        if self.peers.members.is_my_slot(slot) {
            self.timers.housekeeping_at = now;
        }
        self.grant_proposers();
        self.retry_announcements();
        self.retry_upstreams_headers();
        self.route();
        true
    }

    /// Takes the chain's word on the validator set in force. Returns false if that changes nothing.
    pub fn name_set(&mut self, now: Time, slot: Slot, first_slot: Slot) -> bool {
        self.cx.now = now;
        if !self.peers.members.name_set(slot, first_slot) {
            return false;
        }
        self.catalog.reschedule(0, &self.peers.members);
        self.prune_blobs();
        self.on_schedule_changed();
        true
    }

    /// Adds a validator set. Returns false if one begins at the same slot.
    pub fn add_epoch(&mut self, now: Time, epoch: Arc<Epoch>) -> bool {
        self.cx.now = now;
        if !self.peers.members.add_epoch(&epoch) {
            return false;
        }
        self.count_keys();
        self.overlays.add(&mut self.cx, epoch.clone(), &self.peers.for_overlay());
        self.catalog.reschedule(0, &self.peers.members);
        self.prune_blobs();
        self.certificates.on_epoch(epoch.first_slot());
        self.dispersal.on_epoch(now, epoch.first_slot(), &self.peers);
        self.timers.housekeeping_at = now;
        self.on_schedule_changed();
        true
    }

    /// Has the next [`keep_sets`](Self::keep_sets) leave room for the sets that a longer retention needs, from this slot on.
    pub fn set_prolonged(&mut self, slot: Option<Slot>) {
        self.peers.members.set_prolonged(slot);
    }

    /// Forgets the validator sets and the proposers from before slot `held`. The sets from `outrun` on still admit
    /// their validators, though their slots have expired. The links of all others are closed.
    pub fn keep_sets(&mut self, now: Time, held: Slot, outrun: Option<Slot>) {
        self.cx.now = now;
        self.peers.members.set_outrun(outrun);
        self.peers.members.prune(held);
        // Whatever keeps a reference to a set must end before that set's overlay.
        self.prune_blobs();
        self.certificates.prune(|epoch| self.peers.members.has_epoch(epoch));
        self.overlays.prune(|epoch| self.peers.members.has_epoch(epoch));
        self.cx.records.prune(held);
        self.close_unadmitted();
        let Peers { links, members, .. } = &mut self.peers;
        links.prune(|peer| members.key_of(peer).is_some());
        self.route();
    }

    pub(super) fn close_unadmitted(&mut self) {
        let Peers { links, members, .. } = &mut self.peers;
        for peer in links.linked().to_vec().into_iter().filter(|&peer| !members.admits(peer)) {
            debug!(?peer, "closing the link to a validator whose last epoch has expired");
            links.close(&mut self.cx, peer);
        }
    }

    fn prune_blobs(&mut self) {
        let outlasting = self.transfers.outlasting(self.cx.now, env!(self));
        self.transfers.prune(&mut self.cx, env!(self));
        let aliases = self.catalog.prune_blobs(self.cx.now, &self.peers.members, &outlasting);
        self.forget_aliases(&aliases);
    }

    /// Removes the records of the blocks that no longer move.
    pub(super) fn prune_catalog(&mut self) {
        let now = self.cx.now;
        let moving = self.transfers.aliases().chain(self.serving.aliases());
        let moving: IndexSet = moving.map(u32::from).collect();
        let is_in_use =
            |alias: u16| moving.contains(alias.into()) || self.egress.needs_account(now, alias);
        let gone = self.catalog.prune(now, &self.peers.members, is_in_use);
        gone.iter().for_each(|record| self.egress.close_account(record));
        self.forget_aliases(&gone.iter().map(|record| u32::from(record.alias)).collect());
    }

    fn forget_aliases(&mut self, aliases: &IndexSet) {
        if !aliases.is_empty() {
            self.announcements.prune(aliases);
            self.egress.prune(aliases);
        }
    }

    pub(super) fn on_schedule_changed(&mut self) {
        let members = &self.peers.members;
        if let Some(seat) = members.my_entry() {
            let bytes = |mbps: Option<f64>| mbps.map(|mbps| mbps * BYTES_PER_MBIT);
            self.peers.capacity.guess(bytes(seat.up_mbps), bytes(seat.down_mbps));
        }
        self.review_restart();
        self.grant_proposers();
        self.retry_announcements();
        self.retry_upstreams_headers();
        self.route();
    }

    /// What links may ask for and send is shared among all the keys that may have one.
    pub(super) fn count_keys(&mut self) {
        let Peers { members, links, capacity, .. } = &mut self.peers;
        let keys = members.key_count();
        links.set_keys(keys, members.scale());
        self.cx.scale = self.cx.scale.max(members.scale());
        self.announcements.set_proposers(members.max_proposers());
        self.holders.set_proposers(members.max_proposers(), members.scale());
        let others = keys.saturating_sub(members.is_validator(&members.key()).into());
        capacity.set_others(&mut self.cx, others, links.linked());
    }

    pub(super) fn grant_proposers(&mut self) {
        for peer in self.peers.members.near_proposers() {
            self.cx.raise(Signal::Grant(peer, Demand::Seeds));
        }
    }
}
