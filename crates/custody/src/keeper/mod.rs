//! The ledger, and all that changes it.

use std::sync::Arc;

use swell_codec::{Commitment, Encoded, Root};
use swell_types::seam::{Fetch, Report};
use swell_types::*;

use crate::DiskNews;
use crate::cx::Cx;
use crate::view::View;

pub struct Keeper {}

/// What the ledger knows of one root.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    pub commitment: Option<Commitment>,
    /// The latest header whose signer has its slot.
    pub header: Option<Header>,
    /// A certificate, if one is on record.
    pub certificate: Option<Arc<Certificate>>,
    /// The latest slot of any accepted header, superseded or not.
    pub latest_slot: Option<Slot>,
    /// The chunks that can be served: from the disk, or from memory while they wait for it.
    pub readable: u32,
    /// The verdict that this process has reached: true for available.
    pub is_valid: Option<bool>,
    /// True if every claim on the root has ended, as a tombstone shows.
    pub is_deleted: bool,
}

/// A root's acknowledged chunks.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// The latest slot for which a proposer's header is saved with them, or else is known.
    pub slot: Option<Slot>,
    pub chunks: IndexSet,
    /// True if the node can have acknowledged no others, even on a part of the disk that is unread.
    pub is_complete: bool,
}

/// Why a supplied block is not kept. Peers that wanted it are served from memory all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SupplyError {
    NoRoom,
    NotSaved,
    Draining,
}

#[allow(unused_variables)]
impl Keeper {
    pub fn new(config: &Config, members: &Membership, now: Time) -> Self {
        todo!()
    }
    /// Takes every report of the live path. It raises every event but `Missing`, `Wanted`, `Dispersed` and `Banned`, and gives `Output::Answer` with each verdict.
    pub fn on_report(&mut self, cx: &mut Cx, view: &View, report: &Report) {
        todo!()
    }
    pub fn on_disk(&mut self, cx: &mut Cx, view: &View, news: DiskNews) {
        todo!()
    }
    /// The slot, a proposer or a set has changed.
    pub fn on_chain(&mut self, cx: &mut Cx, view: &View) {
        todo!()
    }
    /// Pins a block. `askers` have wanted it; if there are any, it counts against the peers' room, and is lent to them if it is not kept.
    pub fn supply(&mut self, cx: &mut Cx, view: &View, block: Arc<Encoded>, askers: Vec<PeerId>) {
        todo!()
    }
    pub fn set_draining(&mut self, cx: &mut Cx, is_draining: bool) {
        todo!()
    }
    /// A peer's reply has brought a header.
    pub fn on_header(&mut self, cx: &mut Cx, header: Checked<Header>) {
        todo!()
    }
    /// A client waits for this root and may have named its slot, so it is owed once it has its verdict. Gives the answer if memory has it.
    pub fn on_request(
        &mut self,
        cx: &mut Cx,
        view: &View,
        root: Root,
        slot: Option<Slot>,
    ) -> Option<Answer> {
        todo!()
    }
    pub fn on_request_ended(&mut self, root: Root) {
        todo!()
    }
    /// The fetches that repair wants now, a few hundred at most, in order. With `true`, no link has the root, and it must be sought beyond them.
    /// The facade alone sends `Command::Fetch` and `Command::Cancel`: it merges these with clients' and relays' after each tick, verdict and save.
    pub fn wants(&self) -> Vec<(Fetch, bool)> {
        todo!()
    }

    pub fn facts(&self, root: Root, members: &Membership) -> Facts {
        todo!()
    }
    /// The highest slot that this disk has ever reached.
    pub fn reached(&self) -> Slot {
        todo!()
    }
    /// Slots before this one have had the promised time, by this node's own running time.
    pub fn aged_slot(&self, now: Time) -> Slot {
        todo!()
    }
    pub fn is_unread(&self) -> bool {
        todo!()
    }
    /// True if repair has compared its headers with its peers' since the start, and since the last pause, partition or leap.
    pub fn knows_headers(&self, now: Time, members: &Membership) -> bool {
        todo!()
    }
    /// `None` means "ask again".
    pub fn listing(
        &self,
        now: Time,
        root: Root,
        view: &View,
        members: &Membership,
    ) -> Option<Listing> {
        todo!()
    }
    /// The retained blocks, newest first: all, or those of one root or slot. `sent_bytes` is left at zero.
    pub fn blocks(
        &self,
        root: Option<Root>,
        slot: Option<Slot>,
        most: usize,
        members: &Membership,
    ) -> Vec<(Option<Header>, BlockStatus)> {
        todo!()
    }
    pub fn status(&self) -> CustodyStatus {
        todo!()
    }
    pub fn is_safe_to_wipe(&self) -> bool {
        todo!()
    }
    /// The roots that a drain still waits for.
    pub fn to_hand_over(&self) -> Vec<Root> {
        todo!()
    }
    /// The roots that readiness has stopped waiting for.
    pub fn unobtainable(&self) -> Vec<Root> {
        todo!()
    }
    pub fn is_disk_slow(&self, now: Time) -> bool {
        todo!()
    }
    pub fn is_disk_failing(&self, now: Time) -> bool {
        todo!()
    }
    /// The memory that unsaved blocks hold.
    pub fn saving_bytes(&self) -> u64 {
        todo!()
    }
    pub fn check_invariants(&self) {
        todo!()
    }
}
