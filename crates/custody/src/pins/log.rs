//! Keeps the records of other validators' pins, and of followers'.
//!
//! An owner may lose its disk once its keepers have acknowledged a record, so the answer waits for the sync.
//! One sync is under way at a time, and all messages that come meanwhile share the next.
//!
//! A node with no keepers adds its own records to the same log.

use std::collections::BTreeMap;

use swell_types::wire::repair::Repair;
use swell_types::{PeerId, PinRecord, PublicKey};

use super::apart::APART;
use super::followers::{Followers, is_followers};
use super::records::Records;
use crate::cx::Cx;
use crate::holdings::Holdings;
use crate::ledger::Retention;
use crate::{DiskJob, Output};

/// So many messages of one owner may wait for a sync. It sends the others again.
const MAX_WAITING: usize = 256;
/// Anybody may follow, so followers begin only so many syncs in a tick. Their other records wait for the next.
const SYNCS_FOR_FOLLOWERS: u32 = 8;

/// One message of an owner.
#[derive(Clone, Debug)]
struct Batch {
    session: u32,
    numbers: (u64, u64),
    records: Vec<(PublicKey, PinRecord)>,
}

type Batches = BTreeMap<(PeerId, PublicKey), Vec<Batch>>;

#[derive(Clone, Debug, Default)]
pub struct RecordLog {
    pub records: Records,
    pub followers: Followers,
    /// The syncs that followers have begun since the last tick.
    syncs_for_followers: u32,
    /// The messages whose sync is under way.
    syncing: Option<Batches>,
    waiting: Batches,
    /// This node's own records that wait for the next sync.
    own: Vec<(PublicKey, PinRecord)>,
}

impl RecordLog {
    /// An owner has sent records for this node to keep. Those that find no room are not acknowledged.
    pub fn on_pins(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        peer: PeerId,
        session: u32,
        numbers: (u64, u64),
        records: &[PinRecord],
    ) {
        let Some(owner) = self.followers.owner(cx, peer) else { return };
        let retention = &holdings.ledger.retention;
        let has_room = if is_followers(owner) {
            self.records.has_room_for_follower(owner)
                || self.followers.take_reserve(cx.now, peer, records.len(), retention)
        } else {
            let owners = cx.quorum.candidates().len();
            self.records.has_room(owner, owners, holdings.ledger.claim_count())
        };
        if !records.is_empty() && !has_room {
            return;
        }
        let records =
            Vec::from_iter(records.iter().map(|&it| (owner, Records::to_keep(it, retention))));
        self.keep(cx, holdings, &records);
        let waiting = self.waiting.entry((peer, owner)).or_default();
        if waiting.len() < MAX_WAITING {
            waiting.push(Batch { session, numbers, records });
        }
        self.sync_if_due(cx);
    }

    pub fn keep(&mut self, cx: &Cx, holdings: &Holdings, records: &[(PublicKey, PinRecord)]) {
        let reached = holdings.reached.slot().max(cx.frontier());
        for &record in records {
            self.records.insert(cx.now, record, reached, &holdings.ledger.retention);
        }
    }

    pub fn keep_own(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        record: PinRecord,
        is_apart: bool,
    ) {
        let owners = std::iter::once(cx.members.key()).chain(is_apart.then_some(APART));
        let records = Vec::from_iter(owners.map(|owner| (owner, record)));
        self.keep(cx, holdings, &records);
        self.own.extend(records);
        self.sync_if_due(cx);
    }

    fn sync_if_due(&mut self, cx: &mut Cx) {
        if self.syncing.is_some() || (self.waiting.is_empty() && self.own.is_empty()) {
            return;
        }
        if self.own.is_empty() && self.waiting.keys().all(|it| is_followers(it.1)) {
            if self.syncs_for_followers == SYNCS_FOR_FOLLOWERS {
                return;
            }
            self.syncs_for_followers += 1;
        }
        let syncing = self.syncing.insert(std::mem::take(&mut self.waiting));
        let mut records = std::mem::take(&mut self.own);
        records.extend(syncing.values_mut().flatten().flat_map(|it| it.records.drain(..)));
        if records.is_empty() {
            return self.on_synced(cx, true);
        }
        cx.disk(DiskJob::Pins { records, is_all: false });
    }

    /// After a failure the owners get no answer, and send their records again.
    pub fn on_synced(&mut self, cx: &mut Cx, is_synced: bool) {
        let synced = self.syncing.take().unwrap_or_default();
        for ((peer, owner), batches) in synced.into_iter().filter(|_| is_synced) {
            // The follower may have gone, and another may have its link's number.
            if is_followers(owner) && self.followers.owner(cx, peer) != Some(owner) {
                continue;
            }
            let mut answer = None;
            for Batch { session, numbers: (after, upto), .. } in batches {
                let upto = self.records.on_numbers(owner, session, after, upto);
                answer = Some(Repair::PinsKept { session, upto });
            }
            answer.into_iter().for_each(|answer| cx.answer(peer, answer));
        }
        self.sync_if_due(cx);
    }

    /// Drops the records that have ended, from the lists and in time from the disk.
    pub fn on_tick(&mut self, cx: &mut Cx, retention: &Retention) {
        self.syncs_for_followers = 0;
        self.sync_if_due(cx);
        self.records.relist(cx.now, retention);
        let rewrite = self.records.compact(cx.now, retention, cx.members);
        cx.outputs.extend(rewrite.map(Output::Disk));
    }
}
