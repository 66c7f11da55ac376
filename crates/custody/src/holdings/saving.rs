//! Saves what is owed, reads it back for the live path, and follows what the disk restores or loses.

use std::time::Duration;

use swell_codec::{Chunk, Commitment, Layout, Pieces, Root, Verdict};
use swell_types::seam::Command;
use swell_types::{Claim, ClaimKey, Header, Incident, IndexSet, Restored, Save, Timing};

use super::buffer::Source;
use super::queues::Reader;
use super::writes::{Supply, Write};
use super::{Holdings, owner};
use crate::DiskJob;
use crate::cx::Cx;
use crate::ledger::{Blocks, Entry, PINS};

/// A save that has ended.
pub struct Saved {
    pub write: Write,
    pub is_synced: bool,
    /// True if it has added chunks.
    has_gained: bool,
}

/// A supplied or archived block may be on no other disk, so it is saved with the parity to mend so many damaged bytes: two pages.
const MENDED_BYTES: usize = 8192;

/// Adds that parity to the chunks of such a block, unless they or the disk have a lane's parity.
fn add_parity(chunks: &mut IndexSet, layout: Layout, entry: Option<&Entry>) {
    let parity = IndexSet::from(layout.k()..layout.n());
    let has_parity = |chunks: &IndexSet| chunks.first_common(&parity).is_some();
    if !has_parity(chunks) && !entry.is_some_and(|it| has_parity(it.held())) {
        // The damage may begin and end inside a chunk.
        let count = MENDED_BYTES.div_ceil(layout.chunk_bytes()) as u32 + 1;
        chunks.insert_run(layout.k()..layout.n().min(layout.k() + count));
    }
}

/// The chunks of a source that are owed and not held.
fn unsaved(cx: &Cx, entry: &Entry, source: &Source) -> IndexSet {
    let has_block = matches!(source, Source::Verdict(Verdict::Available(_)))
        || entry.is_block_among(entry.held());
    let mut owed = entry.owed_chunks(cx.config, cx.members, has_block);
    match source {
        Source::Verdict(Verdict::Invalid(_)) if entry.held().len() >= entry.k() => {}
        Source::Verdict(Verdict::Invalid(_)) => owed = source.indexes(),
        Source::Pieces(_) if !entry.is_owed_whole() => {}
        _ => owed.insert_run(0..entry.k()),
    }
    let is_archive = cx.config.keep_slots > cx.members.calendar().retained();
    if matches!(source, Source::Verdict(Verdict::Available(_)))
        && (is_archive || entry.lease(ClaimKey::Pinned).is_some())
    {
        add_parity(&mut owed, entry.commitment.layout(), Some(entry));
    }
    owed.intersection(&source.indexes()).difference(entry.held())
}

impl Holdings {
    pub fn on_chunks(&mut self, cx: &mut Cx, commitment: Commitment, pieces: &Pieces) {
        /// A proposer that drips its block cannot cause more saves than this before the lane is complete.
        const MAX_PARTIAL_SAVES: u32 = 8;
        let entry = self.ledger.get(commitment.root());
        let Some(entry) = entry.filter(|it| !it.is_header_only()) else { return };
        let source = Source::Pieces(pieces.clone());
        let new = unsaved(cx, entry, &source);
        let has_block = entry.is_block_among(entry.held());
        let missing = entry.owed_chunks(cx.config, cx.members, has_block).difference(entry.held());
        let is_last = !missing.is_empty() && missing.is_subset(&new);
        if !new.is_empty() && (is_last || entry.saves() < MAX_PARTIAL_SAVES) {
            self.buffer.add_pieces(commitment, owner(cx, entry), source.take(&new));
            self.jobs.on_gain(commitment.root());
            self.review(cx, commitment.root());
        }
    }

    pub fn buffer_verdict(
        &mut self,
        cx: &mut Cx,
        commitment: Commitment,
        verdict: &Verdict,
        timing: Timing,
    ) {
        let (root, source) = (commitment.root(), Source::Verdict(verdict.clone()));
        if let Some(entry) = self.ledger.get(root).filter(|it| !unsaved(cx, it, &source).is_empty())
        {
            self.buffer.add_verdict(commitment, owner(cx, entry), verdict.clone(), timing);
            self.release_verdicts(cx);
        }
        if self.buffer.is_withheld(root) {
            self.seek_holders(cx);
        }
        self.review(cx, root);
    }

    /// Begins a save of the root's unsaved chunks and claims, if it has any and the disk has room.
    pub fn save(&mut self, cx: &mut Cx, root: Root) {
        let Self { buffer, writes, queued, failed, .. } = self;
        let Some(entry) = self.ledger.get(root) else { return buffer.remove(root) };
        if writes.has(root) || buffer.is_withheld(root) {
            return;
        }
        let chunks = buffer.get(root).map(|it| unsaved(cx, entry, it)).unwrap_or_default();
        if chunks.is_empty() {
            buffer.remove(root);
        }
        // An equivocator's header is worth saving even with no chunk.
        let has_rival = |it: &Header| self.ledger.headers_of(it.slot, it.proposer).len() > 1;
        let kept = || entry.latest().filter(|it| !it.is_header_only);
        let is_evidence = || kept().filter_map(|it| it.claim.header()).any(has_rival);
        let has_claims = entry.has_unsaved_claims() && (!entry.held().is_empty() || is_evidence());
        if (chunks.is_empty() && !has_claims) || failed.contains(&root) {
            return;
        }
        if writes.has_room() {
            let source = buffer.get(root).cloned().unwrap_or(Source::Pieces(Pieces::default()));
            self.write(cx, entry.commitment, (&source, chunks), None);
        } else if chunks.is_empty() {
            queued.insert(root);
        } else {
            buffer.queue(root);
        }
    }

    /// Saves a supplied block under a pin, whatever the disk has of it already.
    pub fn save_supply(&mut self, cx: &mut Cx, supply: Supply, pin: Claim) {
        let commitment = supply.block.commitment();
        let source = Source::Verdict(Verdict::Available(supply.block.clone()));
        let entry = self.ledger.get(commitment.root());
        let mut chunks = entry.map(|entry| unsaved(cx, entry, &source)).unwrap_or_default();
        chunks.insert_run(0..commitment.layout().k());
        add_parity(&mut chunks, commitment.layout(), entry);
        self.write(cx, commitment, (&source, chunks), Some((supply, pin)));
    }

    pub fn write(
        &mut self,
        cx: &mut Cx,
        commitment: Commitment,
        (source, chunks): (&Source, IndexSet),
        supply: Option<(Supply, Claim)>,
    ) {
        let root = commitment.root();
        let mut claims = self.ledger.claims_to_save(cx.now, root);
        let (supply, pin) = supply.unzip();
        if let Some(pin) = pin {
            claims.retain(|claim| claim.key() != ClaimKey::Pinned);
            claims.push(pin);
        }
        let (to_save, bytes) = (source.to_save(chunks.clone()), source.bytes(commitment));
        let write = Write { root, began_at: cx.now, claims: claims.clone(), chunks, bytes, supply };
        let id = self.writes.begin(cx.now, write);
        let save = Save { id, commitment, claims, chunks: to_save };
        cx.disk(DiskJob::Save(Box::new(save)));
    }

    /// Enters a save's outcome in the ledger. [`after_save`](Self::after_save) must follow.
    pub fn end_save(&mut self, cx: &Cx, id: u64, is_synced: bool) -> Option<Saved> {
        let write = self.writes.end(cx.now, id, is_synced)?;
        let (root, mut has_gained) = (write.root, false);
        if is_synced {
            // A pin enters the ledger only now, so that a failed supply promises nothing.
            if let Some((supply, pin)) = write.supply.as_ref().zip(write.claims.last()) {
                self.ledger.claim(cx.now, supply.block.commitment(), pin.clone());
            }
            has_gained = self.ledger.get(root).is_some_and(|it| !write.chunks.is_subset(it.held()));
            self.ledger.on_saved(cx.now, root, &write.claims, &write.chunks);
        }
        Some(Saved { write, is_synced, has_gained })
    }

    /// Gives a save's receipts, or has it tried again.
    pub fn after_save(&mut self, cx: &mut Cx, saved: &Saved) {
        let root = saved.write.root;
        if saved.is_synced {
            self.acknowledge(cx, root, &saved.write.claims, saved.has_gained);
            self.queued.extend(self.failed.drain(..));
        } else {
            cx.command(Command::Incident(Incident::SaveFailed));
            if self.ledger.get(root).is_some() && !self.failed.contains(&root) {
                self.failed.push_back(root);
            }
        }
        self.review(cx, root);
    }

    /// Begins the saves that have waited for room.
    pub fn resume_saves(&mut self, cx: &mut Cx) {
        while self.writes.has_room() {
            match [self.queued.pop_first(), self.buffer.next_turn()] {
                [None, None] => break,
                roots => roots.into_iter().flatten().for_each(|next| self.review(cx, next)),
            }
        }
        self.release_verdicts(cx);
    }

    pub fn on_tick(&mut self, cx: &mut Cx) {
        let Self { buffer, writes, .. } = self;
        if buffer.is_half_full() && (writes.has_failed(cx.now) || writes.is_lagging(cx.now)) {
            self.seek_holders(cx);
        }
        self.release_verdicts(cx);
        self.failed.retain(|&root| self.ledger.get(root).is_some());
        while self.writes.is_retry_due(cx.now)
            && let Some(root) = self.failed.pop_front()
        {
            self.review(cx, root);
        }
        if self.writes.is_retry_due(cx.now) {
            self.probe_disk(cx);
        }
    }

    /// Saves nothing new, since only a save can show that the disk works again. Repeating a claim could
    /// replace a longer one that is unread.
    fn probe_disk(&mut self, cx: &mut Cx) {
        let is_saved = |entry: &&Entry| !entry.held().is_empty() && !entry.has_unsaved_claims();
        let saved = self.ledger.entries().find(is_saved).map(|entry| entry.commitment);
        // A save must name a root, so a node with no block names one that no chain has.
        let commitment = saved.unwrap_or_else(|| {
            swell_codec::encode("swell 1 probe".into()).expect("it is short").commitment()
        });
        self.write(cx, commitment, (&Source::Pieces(Pieces::default()), IndexSet::EMPTY), None);
    }

    /// Tells the live path what it can read of a root, if that has changed.
    pub fn offer_chunks(&mut self, cx: &mut Cx, root: Root) {
        let known = self.offered.get(&root);
        let entry = self.ledger.get(root).filter(|entry| !self.ledger.is_hidden(entry));
        let Some(commitment) = entry.map(|it| it.commitment).or(known.map(|it| it.0)) else {
            return;
        };
        let mut chunks = entry.map(Entry::readable).unwrap_or_default();
        if let Some((entry, source)) = entry.zip(self.buffer.get(root)) {
            chunks.add_all(&unsaved(cx, entry, source));
        }
        if known.map_or(&IndexSet::EMPTY, |known| &known.1) != &chunks {
            match chunks.is_empty() {
                true => self.offered.remove(&root),
                false => self.offered.insert(root, (commitment, chunks.clone())),
            };
            self.ledger.set_listed(root, Blocks::Served, !chunks.is_empty());
            cx.command(Command::Stored(commitment, chunks));
        }
    }

    pub fn on_read(&mut self, cx: &mut Cx, root: Root, wanted: &IndexSet) {
        let buffered = self.buffer.get(root).map(|it| it.take(wanted)).unwrap_or_default();
        let readable = self.ledger.get(root).map(Entry::readable).unwrap_or_default();
        let rest = wanted.difference(&buffered.iter().map(Chunk::index).collect());
        let rest = rest.intersection(&readable);
        if rest.is_empty() {
            return cx.command(Command::Read(root, Ok(Pieces::from_iter(buffered))));
        }
        self.reads.begin(cx, root, rest, Reader::Live(buffered));
    }

    /// Enters what the disk has of a root. Gives its new headers with their ages, unless it has no claim.
    pub fn restore(&mut self, cx: &Cx, restored: Restored) -> Option<Vec<(Header, Duration)>> {
        let root = restored.commitment.root();
        let headers = restored.claims.iter().filter_map(|&(ref claim, age)| match *claim {
            Claim::Published { header } if !self.is_accepted(&header) => Some((header, age)),
            _ => None,
        });
        let headers = Vec::from_iter(headers);
        restored.claims.iter().for_each(|(claim, _)| self.reached.on_stored_claim(cx, claim));
        self.ledger.on_restored(cx.now, restored);
        let latest = headers.iter().map(|(header, _)| header.id()).max();
        self.ledger.get_mut(root)?.unreported.extend(latest);
        self.note_confirmed(root);
        Some(headers)
    }

    /// The disk has lost these chunks and claims, so readiness may have to wait for the root.
    pub fn on_lost(&mut self, cx: &mut Cx, root: Root, chunks: &IndexSet, keys: &[ClaimKey]) {
        self.ledger.on_lost(root, chunks, keys);
        self.review(cx, root);
        let is_gone = self.ledger.get(root).is_some_and(|entry| entry.held().is_empty());
        if is_gone || !keys.is_empty() {
            self.jobs.on_lost(root);
        }
        self.await_partial_pin(cx, root);
    }

    /// Has readiness wait for a pin of which the disk has only a part. No peer's list would show that it is lacking.
    pub fn await_partial_pin(&mut self, cx: &Cx, root: Root) {
        let is_partial = self.ledger.get(root).is_some_and(|entry| {
            entry.readable().len() < entry.k() && PINS.iter().any(|&key| entry.lease(key).is_some())
        });
        if is_partial {
            self.plan(cx, root);
            self.jobs.wait_for(root);
        }
    }
}
