//! Whole blocks, and the evidence against invalid ones, kept while there is room.
//!
//! The archive is a cache: it spares the network a fetch, and promises nothing. Each verdict is one
//! file, never synced, and believed only when the verdict has been reached again from its bytes.
//! Blocks and evidence have separate budgets, so that neither can push the other out.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use swell_codec::{Evidence, MAX_BLOCK_BYTES, Verdict};
use swell_protocol::{BlockId, Header, Slot};

use crate::disk::{Disk, PAGE_BYTES};
use crate::frame::Seal;
use crate::{Options, locked};

/// The first page has the header; the block or the evidence follows.
const BODY: u64 = PAGE_BYTES as u64;
/// Evidence is longer than its block by its proofs, which never double a large block.
const MAX_FILE_BYTES: u64 = 2 * MAX_BLOCK_BYTES;

pub(crate) struct Archive {
    disk: Arc<dyn Disk>,
    seal: Seal,
    options: Options,
    /// Held across a write, so that two writers cannot both take the last of a budget.
    writer: Mutex<()>,
    entries: Mutex<BTreeMap<BlockId, Entry>>,
}

#[derive(Clone, Copy)]
struct Entry {
    header: Header,
    kind: Kind,
    file_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Block,
    Evidence,
}

impl Kind {
    fn suffix(self) -> &'static str {
        match self {
            Self::Block => ".block",
            Self::Evidence => ".evidence",
        }
    }

    fn budget(self, options: &Options) -> u64 {
        match self {
            Self::Block => options.archive_bytes,
            Self::Evidence => options.evidence_bytes,
        }
    }
}

impl Entry {
    fn name(&self) -> String {
        let BlockId { slot, root } = self.header.id();
        format!("{slot:012}-{root}{}", self.kind.suffix())
    }
}

impl Archive {
    pub fn open(disk: Arc<dyn Disk>, seal: Seal, options: Options, names: &[String]) -> Self {
        let archive =
            Self { disk, seal, options, writer: Mutex::new(()), entries: Mutex::default() };
        for kind in [Kind::Block, Kind::Evidence] {
            for name in names.iter().filter(|name| name.ends_with(kind.suffix())) {
                match archive.recover(name, kind) {
                    Some(entry) => drop(locked(&archive.entries).insert(entry.header.id(), entry)),
                    None => archive.delete(name),
                }
            }
            // The budget may have been lowered since.
            while archive.bytes_of(kind) > kind.budget(&options) && archive.evict(kind, Slot::MAX) {
            }
        }
        archive
    }

    fn recover(&self, name: &str, kind: Kind) -> Option<Entry> {
        let file = self.disk.open(name).ok()?;
        let payload = self.seal.read(&*file, name, 0)?;
        let (file_bytes, header) = payload.split_first_chunk()?;
        let file_bytes = u64::from_le_bytes(*file_bytes);
        let entry = Entry { header: Header::from_bytes(header).ok()?, kind, file_bytes };
        let whole =
            file.bytes().ok()? == file_bytes && (BODY..=MAX_FILE_BYTES).contains(&file_bytes);
        (whole && entry.name() == name).then_some(entry)
    }

    /// Whether the verdict is now kept.
    pub fn keep(&self, header: &Header, verdict: &Verdict) -> bool {
        let _writer = locked(&self.writer);
        if locked(&self.entries).contains_key(&header.id()) {
            return true;
        }
        let (kind, body) = match verdict {
            Verdict::Available(_) if self.options.archive_bytes == 0 => return false,
            Verdict::Available(encoded) => (Kind::Block, encoded.block()),
            Verdict::Invalid(evidence) => (Kind::Evidence, evidence.to_bytes()),
        };
        let entry = Entry { header: *header, kind, file_bytes: BODY + body.len() as u64 };
        if !self.make_room(&entry) {
            return false;
        }
        if self.write(&entry, &body).is_err() {
            self.delete(&entry.name());
            return false;
        }
        locked(&self.entries).insert(header.id(), entry);
        true
    }

    /// Evicts what is older than `entry` until it fits its budget, and then whole blocks until the
    /// disk would still have custody's reserve.
    fn make_room(&self, entry: &Entry) -> bool {
        let slot = entry.header.slot;
        let Some(for_others) = entry.kind.budget(&self.options).checked_sub(entry.file_bytes)
        else {
            return false;
        };
        while self.bytes_of(entry.kind) > for_others {
            if !self.evict(entry.kind, slot) {
                return false;
            }
        }
        let needed = self.options.reserve_bytes.saturating_add(entry.file_bytes);
        let up_to = if entry.kind == Kind::Evidence { Slot::MAX } else { slot };
        while !self.disk.free_bytes().is_ok_and(|free| free >= needed) {
            if !self.evict(Kind::Block, up_to) {
                return false;
            }
        }
        true
    }

    fn write(&self, entry: &Entry, body: &[u8]) -> io::Result<()> {
        let name = entry.name();
        let payload = [&entry.file_bytes.to_le_bytes()[..], &entry.header.to_bytes()].concat();
        let mut page = self.seal.frame(&name, 0, &payload);
        page.resize(PAGE_BYTES, 0);
        let file = self.disk.create(&name)?;
        file.write_at(0, &page)?;
        file.write_at(BODY, body)
    }

    /// The verdict on `block`'s root, from any slot's copy. Copies that fail are deleted.
    pub fn verdict(&self, block: BlockId) -> Option<Verdict> {
        let copies = self.matching(|other| other.root == block.root);
        copies.iter().find_map(|entry| {
            let file = self.disk.open(&entry.name()).ok()?;
            let mut body = vec![0; (entry.file_bytes - BODY) as usize];
            let verdict =
                file.read_at(BODY, &mut body).ok().and_then(|()| judge(entry, body.into()));
            if verdict.is_none() {
                tracing::warn!(name = entry.name(), "dropped a damaged file from the archive");
                self.remove(entry);
            }
            verdict
        })
    }

    pub fn headers(&self) -> Vec<Header> {
        locked(&self.entries).values().map(|entry| entry.header).collect()
    }

    pub fn prune(&self, before: Slot) {
        self.matching(|block| block.slot < before).iter().for_each(|entry| self.remove(entry));
    }

    /// Gives space back to custody: the oldest block, or evidence once no block is left.
    pub fn shed(&self) -> bool {
        self.evict(Kind::Block, Slot::MAX) || self.evict(Kind::Evidence, Slot::MAX)
    }

    /// How many files there are, and their total length.
    pub fn usage(&self) -> (u64, u64) {
        let entries = locked(&self.entries);
        (entries.len() as u64, entries.values().map(|entry| entry.file_bytes).sum())
    }

    fn matching(&self, wanted: impl Fn(BlockId) -> bool) -> Vec<Entry> {
        locked(&self.entries).values().filter(|entry| wanted(entry.header.id())).copied().collect()
    }

    fn bytes_of(&self, kind: Kind) -> u64 {
        let entries = locked(&self.entries);
        entries.values().filter(|entry| entry.kind == kind).map(|entry| entry.file_bytes).sum()
    }

    /// Removes the oldest entry of a kind, unless its slot is later than `up_to`.
    fn evict(&self, kind: Kind, up_to: Slot) -> bool {
        let oldest = locked(&self.entries).values().find(|entry| entry.kind == kind).copied();
        oldest.filter(|entry| entry.header.slot <= up_to).map(|entry| self.remove(&entry)).is_some()
    }

    fn remove(&self, entry: &Entry) {
        locked(&self.entries).remove(&entry.header.id());
        self.delete(&entry.name());
    }

    fn delete(&self, name: &str) {
        match self.disk.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(name, %error, "cannot delete from the archive; check the disk");
            }
            _ => {}
        }
    }
}

fn judge(entry: &Entry, body: Bytes) -> Option<Verdict> {
    let (commitment, verdict) = match entry.kind {
        Kind::Block => {
            let encoded = swell_codec::encode(body).ok()?;
            (encoded.commitment(), Verdict::Available(Arc::new(encoded)))
        }
        Kind::Evidence => {
            let evidence = Evidence::verify(body).ok()?;
            (evidence.commitment(), Verdict::Invalid(Arc::new(evidence)))
        }
    };
    (commitment == entry.header.commitment).then_some(verdict)
}
