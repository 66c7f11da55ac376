//! A model of the store for large runs. It keeps references to blocks and chunks where the store
//! writes bytes, so that a thousand disks fit in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Chunk, Commitment, Encoded, Root};
use swell_protocol::custody::{DiskJob, DiskNews};
use swell_protocol::signing::GrantNews;
use swell_protocol::wire::grants::GrantFile;
use swell_protocol::{
    Claim, DiskError, IndexSet, Input, LinkRates, PinRecord, PublicKey, Restored, Save, Slot, Span,
    ToSave,
};

use crate::plan::{DiskFault, DiskState};

/// Flipped bits cost one chunk in this many.
const DAMAGED_ONE_IN: u32 = 7;

#[derive(Clone)]
struct Entry {
    commitment: Commitment,
    /// In the order of their keys. Most entries have one, for which a map would take 3 kB.
    /// A claim has no age between its save and the next [`DiskJob::Age`].
    claims: Vec<(Claim, Option<Duration>)>,
    held: IndexSet,
    /// The source of the held chunks, once the whole block has been saved.
    whole: Option<Arc<Encoded>>,
    /// The held chunks until then.
    loose: BTreeMap<u32, Chunk>,
}

impl Entry {
    fn chunk(&self, index: u32) -> Option<Chunk> {
        match &self.whole {
            _ if !self.held.contains(index) => None,
            Some(block) => Some(block.chunk(index)),
            None => self.loose.get(&index).cloned(),
        }
    }

    fn restored(&self) -> DiskNews {
        let claims =
            self.claims.iter().map(|(claim, age)| (claim.clone(), age.unwrap_or_default()));
        DiskNews::Restored(Box::new(Restored {
            commitment: self.commitment,
            claims: claims.collect(),
            chunks: self.held.clone(),
            unsynced: IndexSet::default(),
        }))
    }
}

/// Everything that the store would keep in files.
#[derive(Clone, Default)]
pub(super) struct Files {
    entries: BTreeMap<Root, Entry>,
    tombstones: Vec<Root>,
    pins: Vec<(PublicKey, PinRecord)>,
    reached: Option<Slot>,
    is_draining: bool,
    starts: u32,
    pub witnessed: Vec<Span>,
    pub grants: Option<Box<GrantFile>>,
    pub rates: Option<LinkRates>,
    pub told: Option<Slot>,
}

#[derive(Default)]
pub(super) struct Sketch {
    pub files: Files,
    snapshot: Files,
    pub fault: Option<DiskFault>,
}

impl Sketch {
    pub fn snapshot(&mut self) {
        self.snapshot = self.files.clone();
    }

    /// Leaves the disk in this state, and says what a starting node finds on it.
    pub fn restore(&mut self, state: DiskState) -> Vec<Input> {
        let files = &mut self.files;
        match state {
            DiskState::Kept => {}
            DiskState::Emptied => *files = Files::default(),
            DiskState::RolledBack => *files = self.snapshot.clone(),
            DiskState::BitFlipped => {
                files.rates = None;
                for entry in files.entries.values_mut() {
                    entry.held = entry.held.iter().filter(|i| i % DAMAGED_ONE_IN != 0).collect();
                }
            }
        }
        files.starts += 1;
        let first = files.reached.map(DiskNews::Reached).into_iter().chain([
            DiskNews::Draining(Ok(files.is_draining)),
            DiskNews::Tombstones(files.tombstones.clone()),
            DiskNews::Pins(files.pins.clone()),
        ]);
        let witnessed = Input::Witnessed { spans: files.witnessed.clone(), is_unread: false };
        let grants = Input::Grants(GrantNews::Read(files.grants.clone()));
        let last = files.entries.values().map(Entry::restored).chain([DiskNews::Unread(false)]);
        first.map(Input::from).chain([witnessed, grants]).chain(last.map(Input::from)).collect()
    }

    pub fn was_used(&self) -> bool {
        self.files.starts > 1
    }

    pub fn perform(&mut self, job: DiskJob) -> Option<DiskNews> {
        let is_failing = matches!(self.fault, Some(DiskFault::Full | DiskFault::FailedSync));
        let files = &mut self.files;
        match job {
            DiskJob::Load(root, chunks) => {
                let read = chunks.iter().filter_map(|index| self.chunk(root, index));
                return Some(DiskNews::Loaded(root, Ok(read.collect())));
            }
            DiskJob::Look => return Some(DiskNews::Looked),
            DiskJob::Delete(root, ended) => {
                let entry = files.entries.get_mut(&root)?;
                entry.claims.retain(|(claim, _)| !ended.contains(&claim.key()));
                if entry.claims.is_empty() {
                    files.entries.remove(&root);
                    files.tombstones.push(root);
                }
            }
            DiskJob::Age(more) => {
                for (_, age) in files.entries.values_mut().flat_map(|it| &mut it.claims) {
                    *age = Some(age.map_or(Duration::ZERO, |age| age + more));
                }
            }
            DiskJob::Save(save) if is_failing => {
                return Some(DiskNews::Saved(save.id, Err(DiskError)));
            }
            DiskJob::Pins { is_all: false, .. } if is_failing => {
                return Some(DiskNews::PinsSaved(Err(DiskError)));
            }
            DiskJob::Draining(_) if is_failing => return Some(DiskNews::Draining(Err(DiskError))),
            DiskJob::Reached(_) | DiskJob::Pins { .. } if is_failing => {}
            DiskJob::Save(save) => {
                let saved = DiskNews::Saved(save.id, Ok(()));
                self.save(*save);
                return Some(saved);
            }
            DiskJob::Draining(is_draining) => {
                files.is_draining = is_draining;
                return Some(DiskNews::Draining(Ok(is_draining)));
            }
            DiskJob::Reached(slot) => files.reached = Some(slot),
            DiskJob::Emptied(_)
            | DiskJob::Leapt(_)
            | DiskJob::DeletedBefore(_)
            | DiskJob::Admitting(_) => {}
            DiskJob::Pins { records, is_all: true } => files.pins = records,
            DiskJob::Pins { records, is_all: false } => {
                files.pins.extend(records);
                return Some(DiskNews::PinsSaved(Ok(())));
            }
        }
        None
    }

    fn save(&mut self, Save { commitment, claims, chunks, .. }: Save) {
        let entry = self.files.entries.entry(commitment.root()).or_insert_with(|| Entry {
            commitment,
            claims: Vec::with_capacity(1),
            held: IndexSet::default(),
            whole: None,
            loose: BTreeMap::new(),
        });
        for claim in claims {
            match entry.claims.binary_search_by_key(&claim.key(), |it| it.0.key()) {
                Ok(at) => entry.claims[at] = (claim, None),
                Err(at) => entry.claims.insert(at, (claim, None)),
            }
        }
        entry.held.add_all(&chunks.indexes());
        match chunks {
            ToSave::Pieces(pieces) => {
                entry.loose.extend(pieces.chunks.into_iter().map(|chunk| (chunk.index(), chunk)));
            }
            ToSave::FromBlock(block, _) => {
                entry.whole = Some(block);
                entry.loose.clear();
            }
        }
    }

    pub fn chunk(&self, root: Root, index: u32) -> Option<Chunk> {
        self.files.entries.get(&root)?.chunk(index)
    }

    pub fn stored(&self) -> BTreeMap<Root, IndexSet> {
        self.files.entries.iter().map(|(&root, entry)| (root, entry.held.clone())).collect()
    }
}
