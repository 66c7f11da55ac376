//! Where slices go: this node's own to the network, and anybody's to the driver and to followers.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::Encoded;

use super::Live;
use crate::catalog::Refusal;
use crate::catalog::{ALL_SLICES_PER_S, slices_per_s};
use crate::follower::Reason;
use crate::io::Cut;
use crate::label::Label;
use crate::serving::Source;
use crate::signal::Alias;
use crate::streams::Room;
use crate::{BlobHeader, BlockId, Checked, Offence, Output, PeerId, Slice, Slot, seconds};

/// A slice is not cut while the slowest downlinks need this long for those that are unconfirmed.
/// Where slices wait long to be cut, there is room for two of them.
const WINDOW_S: f64 = 0.6;
/// However full the links are, bytes wait no longer than this for more to share their slice.
const MAX_WAIT_S: f64 = 1.0;
/// Entries that begin to withhold waste about so many slices before the monitors show it.
const INSURED_SLICES: u64 = 5;
/// A slice is priced as if it were this much longer, since even the shortest has 32 chunks and as many proofs.
const FIXED_COST_BYTES: u64 = 20_000;

/// This node's own streams.
impl Live {
    /// The length of the slices of a slot's stream that have gone.
    pub fn streamed_bytes(&self, slot: Slot) -> u64 {
        self.streams.sent_bytes(slot)
    }

    /// True while it waits for the answer to an [`Output::Cut`] of this slot.
    pub fn is_cutting(&self, slot: Slot) -> bool {
        self.streams.is_cutting(slot)
    }

    pub(super) fn on_written(&mut self, slot: Slot, bytes: u64, cut: Cut) {
        // A block whose items have gone ahead would go twice. It ends with their recipe instead.
        let has_items = self.ahead.taken_bytes(slot) > 0 || self.ahead.held().any(|it| it == slot);
        if self.may_stream(slot) && !has_items && bytes <= self.config.max_block_bytes {
            self.streams.on_written(self.cx.now, slot, bytes, cut);
            self.wake();
        }
    }

    fn may_stream(&self, slot: Slot) -> bool {
        let members = &self.peers.members;
        members.is_my_slot(slot)
            && members.is_time_for(slot)
            && self.catalog.signed_here(slot).is_none()
    }

    /// Pays each stream's account for what has been written, and asks for the slices that are due.
    pub(super) fn ask_for_slices(&mut self) {
        let now = self.cx.now;
        for slot in Vec::from_iter(self.streams.slots()) {
            let may_go = self.may_stream(slot) && self.signable.contains(&slot);
            if may_go {
                let unpaid = self.streams.take_unpaid(now, slot, self.ahead.is_any_late(now, slot));
                self.ahead.on_taken(now, slot, 0, now);
                let written = self.streams.sent_bytes(slot) + self.streams.waiting_bytes(slot);
                self.egress.on_streamed(
                    now,
                    slot,
                    [unpaid, written],
                    self.peers.members.end_of(slot),
                );
            }
            // Slices would gain nothing behind a backlog, and would add to it even if their block were then refused.
            let room = if may_go && self.has_room_for_blob(slot) && !self.advice().may_refuse() {
                self.room_for_slice(slot)
            } else {
                Room::default()
            };
            self.streams.review(&mut self.cx, slot, room);
        }
    }

    fn room_for_slice(&self, slot: Slot) -> Room {
        let now = self.cx.now;
        let pace = self.overlays.of(self.peers.members.current_epoch()).contacts().cost().pace;
        let members = &self.peers.members;
        let fixed_costs = (FIXED_COST_BYTES * members.proposers_per_slot(slot) as u64) as f64;
        let wait_s = self.transfers.rate_for_slices(now, env!(self)).map(|it| fixed_costs / it);
        let wait_s = wait_s.unwrap_or(0.0).min(MAX_WAIT_S);
        Room {
            wait: seconds(wait_s),
            affordable: self.egress.room_for_items(slot).saturating_sub(FIXED_COST_BYTES),
            window: self.ahead.window(now, slot, (pace * WINDOW_S.max(2.0 * wait_s)) as u64),
            gap: Duration::from_secs(1) / slices_per_s(slot, members) as u32,
            // Each of several proposers has a share of its own, which the others cannot take.
            is_crowded: !members.has_several_proposers(slot)
                && self.catalog.recent_slices(now).count() >= ALL_SLICES_PER_S,
            is_loaded: members.has_several_proposers(slot)
                && self.transfers.is_loaded(now, env!(self)),
        }
    }

    pub(super) fn on_cut(&mut self, slot: Slot, slice: Slice, blob: Arc<Encoded>) {
        let may_go = self.may_stream(slot) && self.signable.contains(&slot);
        if self.streams.on_cut(self.cx.now, slot, slice, may_go && self.has_room_for_blob(slot)) {
            let header = Checked::sign_slice(&self.config, slot, blob.commitment(), slice);
            let bytes = blob.commitment().layout().block_bytes();
            // A process that has lost its disk may be sent a slice of its predecessor.
            if self.catalog.blob(header.id()).is_none() {
                self.egress.begin_items(slot, bytes + FIXED_COST_BYTES);
                self.open_blob(&header, Some(blob.clone()));
                if self.egress.room_for_items(slot) >= INSURED_SLICES * bytes {
                    self.transfers.insure(header.id());
                }
                self.seek_confirmation(header.id(), bytes, slice.bytes.into());
                self.cx.output(Output::Slice(Arc::clone(&header), blob.block()));
            }
            self.wake();
        }
        self.ask_for_slices();
    }
}

/// Slices and recipes between an upstream and its followers.
impl Live {
    pub(super) fn on_upstream_blob(&mut self, from: PeerId, alias: Alias, header: Arc<BlobHeader>) {
        let id = header.id();
        let judged = self.at_cost_of(from, id, |live| live.admit_blob(&header));
        self.route();
        let block = header.content().block().map(|it| it.id());
        let is_wanted = self.catalog.blob(id).is_some_and(|it| !it.is_rebuilt)
            && block.is_none_or(|it| self.is_new(it))
            && self.follower.has_room_for_blob(id);
        let upstream = &mut self.follower.upstreams[from.index()];
        upstream.asks.on_alias(alias, id, is_wanted);
        if judged == Err(Refusal::Forged) {
            upstream.ban(&mut self.cx, Offence::BadHeader);
        } else if is_wanted && !upstream.is_asked_for(id.root) {
            let (label, reason) =
                (Label::Blob(header), block.map_or(Reason::Slice, |it| Reason::Recipe(it.root)));
            self.follower.ask(&mut self.cx, from, (alias, &label), reason, false);
        } else {
            self.follower.decline(&self.cx, from, alias, id);
        }
    }
}

/// What the source of a slice's chunks is judged from.
pub(super) struct SliceSources<'a> {
    pub transfers: &'a crate::transfers::Transfers,
    pub follower: &'a crate::follower::Follower,
    pub streams: &'a crate::streams::Streams,
    pub ahead: &'a crate::ahead::Ahead,
}

impl<'a> SliceSources<'a> {
    /// Followers get this node's own slices only from the `room` that validators have left in its account.
    pub fn of(&self, id: BlockId, own_room: Option<u64>) -> Source<'a> {
        let is_reserved = own_room.is_some_and(|room| {
            !self.ahead.is_confirmed(id)
                || room < self.streams.waiting_bytes(id.slot) + FIXED_COST_BYTES
        });
        match self.transfers.blob(id).or_else(|| self.follower.blob(id)) {
            Some(held) if !is_reserved && held.has_verdict() => Source::Whole(held),
            Some(held) if !is_reserved => Source::Arriving(held),
            _ => Source::Nothing,
        }
    }
}
