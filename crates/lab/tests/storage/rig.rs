//! A store whose jobs run at once, with the ledger that the protocol would build from its news.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use swell_codec::{Commitment, Encoded, Root};
use swell_protocol::custody::{self, DiskJob, DiskNews};
use swell_protocol::signing::GrantNews;
use swell_protocol::{
    ChainId, Claim, ClaimKey, DiskError, Header, IndexSet, Input, PinRecord, PublicKey, Save,
    SecretKey, Slot, Span, Time, ToSave,
};
use swell_store::{Disk, Fault, OpenError, Options, Queue};

pub struct Store(swell_store::Store, Mutex<Heard>);

/// All that the store has told.
#[derive(Default)]
pub struct Heard {
    pub ledger: BTreeMap<Root, Held>,
    pub lost: Vec<(Root, IndexSet)>,
    pub saved: BTreeMap<u64, Result<(), DiskError>>,
    pub tombstones: Vec<Root>,
    pub spans: Vec<Span>,
    pub has_unread_spans: bool,
    pub missed: Option<Slot>,
    pub grants: Option<GrantNews>,
    pub is_unread: bool,
    pub are_pins_saved: bool,
    pub pins: Vec<(PublicKey, PinRecord)>,
    pub emptied_in: Option<u64>,
    pub leap: Option<custody::Leap>,
    pub reached: Slot,
    pub admitting: custody::Admitting,
    pub draining: Option<Result<bool, DiskError>>,
    now: Time,
    last_id: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Held {
    pub claims: BTreeMap<ClaimKey, (Claim, Duration)>,
    pub chunks: IndexSet,
    pub unsynced: IndexSet,
}

impl Held {
    pub fn has_header(&self, header: &Header) -> bool {
        self.claims.values().any(|(claim, _)| claim.header() == Some(header))
    }

    pub fn ages_s(&self) -> Vec<u64> {
        self.claims.values().map(|(_, age)| age.as_secs()).collect()
    }
}

pub fn pin(slot: Option<Slot>) -> Claim {
    Claim::Pinned { slot, floor: 0, takes_room: true }
}

impl Heard {
    fn on_news(&mut self, news: DiskNews) {
        match news {
            DiskNews::Restored(entry) => {
                let held = self.ledger.entry(entry.commitment.root()).or_default();
                held.claims.extend(entry.claims.into_iter().map(|it| (it.0.key(), it)));
                held.chunks.add_all(&entry.chunks);
                held.unsynced = entry.unsynced;
            }
            DiskNews::Lost(root, chunks, keys) => {
                if let Some(held) = self.ledger.get_mut(&root) {
                    held.chunks = held.chunks.difference(&chunks);
                    held.claims.retain(|key, _| !keys.contains(key));
                }
                self.lost.push((root, chunks));
            }
            DiskNews::Saved(id, outcome) => _ = self.saved.insert(id, outcome),
            DiskNews::Tombstones(roots) => self.tombstones = roots,
            DiskNews::Leapt(leap) => self.leap = Some(leap),
            DiskNews::DeletedBefore(_) | DiskNews::Archived(_) => {}
            DiskNews::Emptied(slot) => self.emptied_in = Some(slot),
            DiskNews::Admitting(note) => self.admitting = note,
            DiskNews::Reached(slot) => self.reached = slot,
            DiskNews::Pins(records) => self.pins.extend(records),
            DiskNews::PinsSaved(outcome) => self.are_pins_saved = outcome.is_ok(),
            DiskNews::PinsUnread(_) | DiskNews::KeptApart(_) => {}
            DiskNews::Draining(state) => self.draining = Some(state),
            DiskNews::Unread(is_unread) => self.is_unread = is_unread,
            DiskNews::Promised(..)
            | DiskNews::Unreadable(..)
            | DiskNews::Loaded(..)
            | DiskNews::Looked => {}
        }
    }
}

impl Deref for Store {
    type Target = swell_store::Store;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Store {
    pub fn open(
        disk: Arc<dyn Disk>,
        chain: &ChainId,
        key: &SecretKey,
        options: Options,
    ) -> Result<Self, OpenError> {
        let store = Self(swell_store::Store::open(disk, chain, key, options)?, Mutex::default());
        let now = store.heard().now;
        store.tick(now);
        Ok(store)
    }

    /// Takes the news.
    pub fn heard(&self) -> MutexGuard<'_, Heard> {
        let mut heard = self.1.lock().unwrap();
        for input in self.take_news() {
            match input {
                Input::Custody(custody::Input::Disk(news)) => heard.on_news(news),
                Input::Witnessed { spans, is_unread } => {
                    (heard.spans, heard.has_unread_spans) = (spans, is_unread);
                }
                Input::Missed(slot) => heard.missed = Some(slot),
                Input::Grants(news) => heard.grants = Some(news),
                other => panic!("the store has told {other:?}"),
            }
        }
        heard
    }

    pub fn held(&self, root: Root) -> Held {
        self.heard().ledger.get(&root).cloned().unwrap_or_default()
    }

    /// Submits a job, without taking the news first, and does not run it.
    pub fn queue(&self, job: DiskJob) -> Queue {
        let now = self.1.lock().unwrap().now;
        self.submit(now, job).expect("the queue has room")
    }

    pub fn perform(&self, job: DiskJob) {
        self.run(self.queue(job));
    }

    pub fn write(&self) {
        self.run(Queue::Write);
    }

    pub fn queue_save(&self, commitment: Commitment, claim: Claim, chunks: ToSave) -> u64 {
        let mut heard = self.heard();
        heard.last_id += 1;
        let id = heard.last_id;
        drop(heard);
        self.queue(DiskJob::Save(Box::new(Save { id, commitment, claims: vec![claim], chunks })));
        id
    }

    pub fn claim(&self, commitment: Commitment, claim: Claim, chunks: ToSave) -> Result<(), Fault> {
        let indexes = chunks.indexes();
        let id = self.queue_save(commitment, claim.clone(), chunks);
        self.write();
        let mut heard = self.heard();
        heard.saved[&id].map_err(|_| self.health().expect_err("a failed save is a fault"))?;
        let held = heard.ledger.entry(commitment.root()).or_default();
        held.claims.insert(claim.key(), (claim, Duration::ZERO));
        held.chunks.add_all(&indexes);
        Ok(())
    }

    pub fn save(&self, header: &Header, chunks: impl Into<ToSave>) -> Result<(), Fault> {
        self.claim(header.commitment, Claim::Published { header: *header }, chunks.into())
    }

    pub fn supply(&self, slot: Slot, block: &Arc<Encoded>) -> Result<(), Fault> {
        let chunks = ToSave::FromBlock(block.clone(), (0..block.commitment().layout().k()).into());
        self.claim(block.commitment(), pin(Some(slot)), chunks)
    }

    /// Deletes the claims of the slots before this one.
    pub fn prune(&self, before: Slot) {
        let mut deletions = Vec::new();
        self.heard().ledger.retain(|&root, held| {
            let ended =
                held.claims.extract_if(.., |_, it| it.0.slot().is_some_and(|it| it < before));
            let keys = Vec::from_iter(ended.map(|(key, _)| key));
            deletions.extend((!keys.is_empty()).then_some(DiskJob::Delete(root, keys)));
            !held.claims.is_empty()
        });
        deletions.into_iter().for_each(|job| _ = self.queue(job));
        self.write();
    }

    /// Lets running time pass.
    pub fn pass(&self, seconds: u64) {
        self.heard().now += Duration::from_secs(seconds);
        self.perform(DiskJob::Age(Duration::from_secs(seconds)));
    }
}
