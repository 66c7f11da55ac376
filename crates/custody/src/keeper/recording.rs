//! Keeps the records of other validators' pins.
//!
//! An owner may lose its disk once its keepers have acknowledged a record, so the answer waits for the sync.
//! One sync is under way at a time, and all messages that come meanwhile share the next.
//!
//! A node with no keepers adds [its own records](super::lost_pins) to the same log.

use swell_types::wire::repair::Repair;
use swell_types::{PeerId, PinRecord, PublicKey};

use super::{Keeper, validator_key};
use crate::DiskJob;
use crate::cx::Cx;
use crate::pins::Records;

/// So many messages of one owner may wait for a sync. It sends the others again.
const MAX_WAITING: usize = 256;

/// One message of an owner.
#[derive(Clone, Debug)]
struct Batch {
    session: u32,
    numbers: (u64, u64),
    records: Vec<(PublicKey, PinRecord)>,
}

type Batches = std::collections::BTreeMap<(PeerId, PublicKey), Vec<Batch>>;

#[derive(Clone, Debug, Default)]
pub(super) struct Recording {
    syncing: Batches,
    waiting: Batches,
    /// This node's own records that wait for the next sync.
    own: Vec<(PublicKey, PinRecord)>,
    is_syncing: bool,
}

impl Keeper {
    /// An owner has sent records for this node to keep. Those that find no room are not acknowledged.
    pub(super) fn on_pins(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        session: u32,
        numbers: (u64, u64),
        records: &[PinRecord],
    ) {
        let Some(owner) = validator_key(cx, peer) else { return };
        let owners = cx.quorum.candidates().len();
        if !records.is_empty() && !self.records.has_room(owner, owners, self.ledger.claim_count()) {
            return;
        }
        let records = Vec::from_iter(
            records.iter().map(|&it| (owner, Records::to_keep(it, &self.ledger.retention))),
        );
        self.keep_records(cx, &records);
        let waiting = self.recording.waiting.entry((peer, owner)).or_default();
        if waiting.len() < MAX_WAITING {
            waiting.push(Batch { session, numbers, records });
        }
        self.sync_records(cx);
    }

    pub(super) fn keep_records(&mut self, cx: &Cx, records: &[(PublicKey, PinRecord)]) {
        let reached = self.expiry.reached.max(cx.frontier());
        for &record in records {
            self.records.insert(cx.now, record, reached, &self.ledger.retention);
        }
    }

    pub(super) fn keep_own_record(&mut self, cx: &mut Cx, record: PinRecord) {
        let record = (cx.members.key(), record);
        self.keep_records(cx, &[record]);
        self.recording.own.push(record);
        self.sync_records(cx);
    }

    fn sync_records(&mut self, cx: &mut Cx) {
        let Recording { syncing, waiting, own, is_syncing } = &mut self.recording;
        if *is_syncing || (waiting.is_empty() && own.is_empty()) {
            return;
        }
        std::mem::swap(syncing, waiting);
        *is_syncing = true;
        let mut records = std::mem::take(own);
        records.extend(syncing.values_mut().flatten().flat_map(|it| it.records.drain(..)));
        if records.is_empty() {
            return self.on_records_synced(cx, true);
        }
        cx.disk(DiskJob::Pins { records, is_all: false });
    }

    /// After a failure the owners get no answer, and send their records again.
    pub(super) fn on_records_synced(&mut self, cx: &mut Cx, is_synced: bool) {
        self.recording.is_syncing = false;
        let synced = std::mem::take(&mut self.recording.syncing);
        for ((peer, owner), batches) in synced.into_iter().filter(|_| is_synced) {
            let mut answer = None;
            for Batch { session, numbers: (after, upto), .. } in batches {
                let upto = self.records.on_numbers(owner, session, after, upto);
                answer = Some(Repair::PinsKept { session, upto });
            }
            answer.into_iter().for_each(|answer| cx.answer(peer, answer));
        }
        self.sync_records(cx);
    }
}
