//! Saves what is owed, reads it back for the live path, and signs receipts for what is synced.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swell_codec::{Chunk, Commitment, Pieces, Root, Verdict};
use swell_types::seam::Command;
use swell_types::wire::repair::Repair;
use swell_types::{
    BlockId, Checked, Claim, ClaimKey, Config, DiskError, Dropped, Event, Incident, IndexSet,
    PeerId, Restored, Save, Term, Timing,
};

use super::Keeper;
use crate::buffer::{Buffer, Owner, Source};
use crate::cx::Cx;
use crate::drain::Nonce;
use crate::ledger::{Blocks, Entry};
use crate::writes::{Supply, Write, Writes};
use crate::{DiskJob, Promise};

/// No save begins while those under way hold this many times the largest block. A block in memory takes
/// twice its length, so two of the largest can be queued. As much again may wait in the buffer.
const BLOCKS_SAVING: u64 = 3;
/// A chain of small blocks still gets this much.
const MIN_SAVING_BYTES: u64 = 4 << 20;
/// So many answers may wait for the disk to look at its files. A peer asks again for the others.
const MAX_AFTER_LOOK: usize = 1024;

/// A signature that is given only after the disk has seen that its files are still there.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum AfterLook {
    Receipt(BlockId),
    Confirmation(PeerId, Nonce, Vec<(Root, Term)>),
}

/// Who waits for a read.
#[derive(Clone, Debug)]
pub(super) enum Reader {
    /// The live path, which also gets these chunks from the buffer.
    Live(Vec<Chunk>),
    /// A peer that drains, and has offered the block.
    Drainer,
    /// A peer of this process, which is on standby.
    Relay(PeerId),
    /// This node, which is about to challenge that drainer.
    Challenger(PeerId),
    /// This node, which drains, and has been challenged by that peer.
    Challenged(PeerId),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Saving {
    pub buffer: Buffer,
    pub writes: Writes,
    /// The roots that wait for room among the writes, and have no turn in the buffer.
    queued: BTreeSet<Root>,
    /// The roots whose last save has failed.
    failed: VecDeque<Root>,
    /// What the live path has been told that it can read.
    offered: BTreeMap<Root, (Commitment, IndexSet)>,
    /// For each read under way, the chunks that it asks of the disk.
    reads: BTreeMap<Root, VecDeque<(IndexSet, Reader)>>,
    /// What waits for the look that is under way, and for the next.
    looking: Vec<AfterLook>,
    next_look: Vec<AfterLook>,
}

impl Saving {
    pub fn new(config: &Config) -> Self {
        let room = config.max_block_bytes.saturating_mul(BLOCKS_SAVING).max(MIN_SAVING_BYTES);
        Self { buffer: Buffer::new(2 * room), writes: Writes::new(room), ..Self::default() }
    }

    pub fn is_reading(&self, root: Root, is_for: impl Fn(&Reader) -> bool) -> bool {
        self.reads.get(&root).is_some_and(|reads| reads.iter().any(|read| is_for(&read.1)))
    }

    /// The root's verdict, if its block is in the buffer and is not withheld.
    pub fn given_verdict(&self, root: Root) -> Option<&Verdict> {
        self.buffer.verdict(root).filter(|_| !self.buffer.is_withheld(root))
    }
}

pub(super) fn owner(cx: &Cx, entry: &Entry) -> Owner {
    let header = entry.latest().find_map(|lease| lease.claim.signed())?;
    (cx.members.proposers_per_slot(header.slot) > 1).then_some(header.proposer)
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
    owed.intersection(&source.indexes()).difference(entry.held())
}

impl Keeper {
    pub(super) fn on_chunks(&mut self, cx: &mut Cx, commitment: Commitment, pieces: &Pieces) {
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
            self.saving.buffer.add_pieces(commitment, owner(cx, entry), source.take(&new));
            self.jobs.on_gain(commitment.root());
            self.review(cx, commitment.root());
        }
    }

    pub(super) fn buffer_verdict(
        &mut self,
        cx: &mut Cx,
        commitment: Commitment,
        verdict: &Verdict,
        timing: Timing,
    ) {
        let (root, source) = (commitment.root(), Source::Verdict(verdict.clone()));
        if let Some(entry) = self.ledger.get(root).filter(|it| !unsaved(cx, it, &source).is_empty())
        {
            self.saving.buffer.add_verdict(commitment, owner(cx, entry), verdict.clone(), timing);
            self.release_verdicts(cx);
        }
        if self.saving.buffer.is_withheld(root) {
            self.seek_holders(cx);
        }
        self.review(cx, root);
    }

    pub(super) fn release_verdicts(&mut self, cx: &mut Cx) {
        let (released, dropped) = self.saving.buffer.release(|root| self.saving.writes.has(root));
        for (root, verdict, timing) in released {
            self.give_verdict(cx, root, &verdict, timing);
            self.review(cx, root);
        }
        for root in dropped {
            cx.command(Command::Dropped(Dropped::Unsaved));
            self.review(cx, root);
        }
    }

    pub(super) fn on_check(&mut self, cx: &mut Cx, peer: PeerId, root: Root) {
        let is_kept = self.ledger.get(root).is_some_and(|entry| {
            entry.held().len() >= entry.k() && entry.is_owed(cx.now, &self.ledger.retention)
        });
        if is_kept && !self.drain.is_on() {
            let seen_in = self.downtime.seen_before.get(&peer).copied();
            cx.answer(peer, Repair::Holds { root, seen_in });
        }
    }

    /// Begins a save of the root's unsaved chunks and claims, if it has any and the disk has room.
    pub(super) fn save(&mut self, cx: &mut Cx, root: Root) {
        let Saving { buffer, writes, queued, failed, .. } = &mut self.saving;
        let Some(entry) = self.ledger.get(root) else { return buffer.remove(root) };
        if writes.has(root) || buffer.is_withheld(root) {
            return;
        }
        let chunks = buffer.get(root).map(|it| unsaved(cx, entry, it)).unwrap_or_default();
        if chunks.is_empty() {
            buffer.remove(root);
        }
        // An equivocator's header is worth saving even with no chunk.
        let has_rival =
            |it: &swell_types::Header| self.ledger.headers_of(it.slot, it.proposer).len() > 1;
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
    pub(super) fn save_supply(&mut self, cx: &mut Cx, supply: Supply) {
        let commitment = supply.block.commitment();
        let source = Source::Verdict(Verdict::Available(supply.block.clone()));
        let entry = self.ledger.get(commitment.root());
        let mut chunks = entry.map(|entry| unsaved(cx, entry, &source)).unwrap_or_default();
        chunks.insert_run(0..commitment.layout().k());
        self.write(cx, commitment, (&source, chunks), Some(supply));
    }

    fn write(
        &mut self,
        cx: &mut Cx,
        commitment: Commitment,
        (source, chunks): (&Source, IndexSet),
        supply: Option<Supply>,
    ) {
        let root = commitment.root();
        let mut claims = self.ledger.claims_to_save(cx.now, root);
        if let Some(supply) = &supply {
            claims.retain(|claim| claim.key() != ClaimKey::Pinned);
            claims.push(self.new_pin(cx, root, supply.slot));
        }
        let (to_save, bytes) = (source.to_save(chunks.clone()), source.bytes(commitment));
        let write = Write { root, began_at: cx.now, claims: claims.clone(), chunks, bytes, supply };
        let id = self.saving.writes.begin(cx.now, write);
        let save = Save { id, commitment, claims, chunks: to_save };
        cx.disk(DiskJob::Save(Box::new(save)));
    }

    pub(super) fn on_saved(&mut self, cx: &mut Cx, id: u64, is_synced: bool) {
        let Some(write) = self.saving.writes.end(cx.now, id, is_synced) else { return };
        let root = write.root;
        if is_synced {
            // A pin enters the ledger only now, so that a failed supply promises nothing.
            if let Some((supply, pin)) = write.supply.as_ref().zip(write.claims.last()) {
                self.ledger.claim(cx.now, supply.block.commitment(), pin.clone());
            }
            let has_gained =
                self.ledger.get(root).is_some_and(|it| !write.chunks.is_subset(it.held()));
            self.ledger.on_saved(cx.now, root, &write.claims, &write.chunks);
            self.record_saved_pins(cx, root, &write.claims);
            self.acknowledge(cx, root, &write.claims, has_gained);
            self.saving.queued.extend(self.saving.failed.drain(..));
        } else {
            cx.command(Command::Incident(Incident::SaveFailed));
            if self.ledger.get(root).is_some() && !self.saving.failed.contains(&root) {
                self.saving.failed.push_back(root);
            }
        }
        self.review(cx, root);
        if let Some(supply) = write.supply {
            self.end_supply(cx, supply, is_synced);
        }
        while self.saving.writes.has_room() {
            match [self.saving.queued.pop_first(), self.saving.buffer.next_turn()] {
                [None, None] => break,
                roots => roots.into_iter().flatten().for_each(|next| self.review(cx, next)),
            }
        }
        self.release_verdicts(cx);
    }

    /// Gives the receipts that a save has made possible.
    fn acknowledge(&self, cx: &mut Cx, root: Root, saved: &[Claim], has_gained: bool) {
        let Some(entry) = self.ledger.get(root).filter(|_| self.may_confirm(cx)) else { return };
        let latest = entry.latest().filter(|_| has_gained).map(|lease| lease.claim.key());
        let mut keys = Vec::from_iter(saved.iter().map(Claim::key).chain(latest));
        keys.sort_unstable();
        keys.dedup();
        let synced = keys.into_iter().filter_map(|key| entry.synced(key));
        let (published, others): (Vec<_>, Vec<_>) =
            synced.partition(|synced| matches!(synced.lease.claim, Claim::Published { .. }));
        for (nth, synced) in published.iter().enumerate() {
            if let Some(slot) = synced.lease.claim.slot()
                && (saved.contains(&synced.lease.claim) || nth + 1 == published.len())
            {
                let (block, receipt) = synced.receipt(cx, slot);
                cx.report(Event::Custody { block, has_header: true, receipt: Box::new(receipt) });
            }
        }
        for synced in published.iter().chain(others.iter().filter(|it| it.lease.is_inherited())) {
            if let Some(receipt) = synced.whole_receipt(cx) {
                cx.command(Command::Receipt(Box::new(receipt)));
            }
        }
        // An event with no slot promises a retention from now. A save renews a claim's running time, which is
        // enough by the clock. With told slots, the claim must also have yet to get its slot.
        let fresh = others.iter().find(|it| {
            matches!(it.lease.claim, Claim::Pinned { .. } | Claim::Fetched { .. })
                && saved.contains(&it.lease.claim)
                && (cx.config.slots_follow_clock || it.lease.claim.slot().is_none())
        });
        if let Some(synced) = fresh.filter(|_| has_gained && published.is_empty()) {
            let slot = synced.lease.claim.slot().unwrap_or(u64::MAX).min(cx.members.slot());
            let (block, receipt) = synced.receipt(cx, slot);
            cx.report(Event::Custody { block, has_header: false, receipt: Box::new(receipt) });
        }
    }

    pub(super) fn may_confirm(&self, cx: &Cx) -> bool {
        !cx.is_follower() && !self.drain.is_on()
    }

    pub(super) fn on_receipt_wanted(&mut self, cx: &mut Cx, block: BlockId, is_overdue: bool) {
        let (may_confirm, is_skipped) = (self.may_confirm(cx), self.is_skipped(block.root));
        let Some(entry) = self.ledger.get_mut(block.root).filter(|_| may_confirm) else { return };
        // Of a block that it has missed, a node has only its lane. Nothing else would bring the rest.
        let is_past = block.slot < self.repairing.first_attended_slot
            && cx
                .members
                .epoch_of(block.slot)
                .is_some_and(|it| it.find(&cx.members.key()).is_some());
        if entry.is_block_among(entry.held()) {
            self.after_look(cx, AfterLook::Receipt(block));
        } else if (is_overdue || is_past) && entry.accepted(block).is_some() && !is_skipped {
            entry.is_verdict_due = entry.is_valid != Some(false);
            self.review(cx, block.root);
        }
    }

    pub(super) fn after_look(&mut self, cx: &mut Cx, action: AfterLook) {
        let Saving { looking, next_look, .. } = &mut self.saving;
        if looking.is_empty() {
            looking.push(action);
            cx.disk(DiskJob::Look);
        } else if next_look.len() < MAX_AFTER_LOOK && !next_look.contains(&action) {
            next_look.push(action);
        }
    }

    pub(super) fn on_looked(&mut self, cx: &mut Cx) {
        let next = std::mem::take(&mut self.saving.next_look);
        if !next.is_empty() {
            cx.disk(DiskJob::Look);
        }
        for action in std::mem::replace(&mut self.saving.looking, next) {
            match action {
                _ if !self.may_confirm(cx) => {}
                AfterLook::Receipt(block) => {
                    let Some(entry) = self.ledger.get(block.root) else { continue };
                    let synced = entry.accepted(block).and_then(|key| entry.synced(key));
                    if let Some(receipt) = synced.and_then(|synced| synced.whole_receipt(cx)) {
                        cx.command(Command::Receipt(Box::new(receipt)));
                    }
                }
                AfterLook::Confirmation(peer, nonce, blocks) => {
                    self.confirm(cx, peer, nonce, blocks);
                }
            }
        }
    }

    pub(super) fn tick_saving(&mut self, cx: &mut Cx) {
        let Saving { buffer, writes, .. } = &self.saving;
        if buffer.is_half_full() && (writes.has_failed(cx.now) || writes.is_lagging(cx.now)) {
            self.seek_holders(cx);
        }
        self.release_verdicts(cx);
        self.saving.failed.retain(|&root| self.ledger.get(root).is_some());
        while self.saving.writes.is_retry_due(cx.now)
            && let Some(root) = self.saving.failed.pop_front()
        {
            self.review(cx, root);
        }
        if self.saving.writes.is_retry_due(cx.now) {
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
    pub(super) fn offer_chunks(&mut self, cx: &mut Cx, root: Root) {
        let known = self.saving.offered.get(&root);
        let entry = self.ledger.get(root).filter(|entry| !self.ledger.is_hidden(entry));
        let Some(commitment) = entry.map(|it| it.commitment).or(known.map(|it| it.0)) else {
            return;
        };
        let mut chunks = entry.map(Entry::readable).unwrap_or_default();
        if let Some((entry, source)) = entry.zip(self.saving.buffer.get(root)) {
            chunks.add_all(&unsaved(cx, entry, source));
        }
        if known.map_or(&IndexSet::EMPTY, |known| &known.1) != &chunks {
            match chunks.is_empty() {
                true => self.saving.offered.remove(&root),
                false => self.saving.offered.insert(root, (commitment, chunks.clone())),
            };
            self.ledger.set_listed(root, Blocks::Served, !chunks.is_empty());
            cx.command(Command::Stored(commitment, chunks));
        }
    }

    /// The chunks that can be served, from the disk or from the buffer.
    pub(super) fn servable(&self, root: Root) -> &IndexSet {
        static NONE: IndexSet = IndexSet::EMPTY;
        self.saving.offered.get(&root).map_or(&NONE, |(_, chunks)| chunks)
    }

    pub(super) fn on_read(&mut self, cx: &mut Cx, root: Root, wanted: &IndexSet) {
        let buffered = self.saving.buffer.get(root).map(|it| it.take(wanted)).unwrap_or_default();
        let readable = self.ledger.get(root).map(Entry::readable).unwrap_or_default();
        let rest = wanted.difference(&buffered.iter().map(Chunk::index).collect());
        let rest = rest.intersection(&readable);
        if rest.is_empty() {
            return cx.command(Command::Read(root, Ok(Pieces::from_iter(buffered))));
        }
        self.read(cx, root, rest, Reader::Live(buffered));
    }

    pub(super) fn read(&mut self, cx: &mut Cx, root: Root, chunks: IndexSet, reader: Reader) {
        let reads = self.saving.reads.entry(root).or_default();
        reads.push_back((chunks.clone(), reader));
        // An answer names only its root, so a second read waits for the first.
        if reads.len() == 1 {
            cx.disk(DiskJob::Load(root, chunks));
        }
    }

    pub(super) fn on_loaded(&mut self, cx: &mut Cx, root: Root, result: Result<Pieces, DiskError>) {
        let mut reads = self.saving.reads.remove(&root).unwrap_or_default();
        let Some((asked, reader)) = reads.pop_front() else { return };
        if let Some((next, _)) = reads.front() {
            cx.disk(DiskJob::Load(root, next.clone()));
            self.saving.reads.insert(root, reads);
        }
        match &result {
            Ok(pieces) => {
                let damaged = asked.difference(&pieces.chunks.iter().map(Chunk::index).collect());
                self.on_lost(cx, root, &damaged, &[]);
            }
            Err(_) => cx.command(Command::Incident(Incident::LoadFailed)),
        }
        match reader {
            Reader::Live(buffered) => {
                let result = result.map(|it| it.chunks.into_iter().chain(buffered).collect());
                cx.command(Command::Read(root, result));
            }
            Reader::Drainer => {
                let is_sound = result.is_ok_and(|it| it.chunks.len() == asked.len() as usize);
                self.on_offered_read(cx, root, is_sound);
            }
            Reader::Challenger(peer) => {
                self.on_question_read(cx, peer, root, &result.unwrap_or_default())
            }
            Reader::Challenged(peer) => {
                self.on_answer_read(cx, peer, root, &result.unwrap_or_default())
            }
            Reader::Relay(peer) => self.on_wanted_read(cx, peer, &result.unwrap_or_default()),
        }
    }

    pub(super) fn on_restored(&mut self, cx: &mut Cx, restored: Restored) {
        let root = restored.commitment.root();
        let headers = restored.claims.iter().filter_map(|&(ref claim, age)| match *claim {
            Claim::Published { header } if !self.is_accepted(&header) => Some((header, age)),
            _ => None,
        });
        let headers = Vec::from_iter(headers);
        restored.claims.iter().for_each(|(claim, _)| self.on_stored_claim(cx, claim));
        self.lost_pins.on_restored(root);
        self.ledger.on_restored(cx.now, restored);
        let Some(entry) = self.ledger.get_mut(root) else { return };
        let latest = headers.iter().map(|(header, _)| header.id()).max();
        entry.unreported.extend(latest);
        self.expiry.on_restored();
        self.on_pin_restored(cx, root);
        self.drain.add(cx.now, root);
        self.review(cx, root);
        // Checking a signature takes 50 microseconds, and the live path has no use for others' old headers.
        let first_live = *cx.members.live_slots().start();
        for (header, age) in headers {
            if (header.proposer == cx.members.key() || header.slot >= first_live)
                && let Some(header) = Checked::header(header, &cx.config.chain)
            {
                cx.command(Command::Header { header: Box::new(header), age: Some(age) });
            }
        }
    }

    pub(super) fn on_promised(
        &mut self,
        cx: &mut Cx,
        root: Root,
        claims: Vec<(ClaimKey, Promise, Duration)>,
    ) {
        // Pins of an earlier format stay for very long, and would leave new ones no room. The old disk bounds them.
        let is_old = |key| claims.iter().any(|it| it.0 == key && it.1.may_be_longer);
        if is_old(ClaimKey::Pinned) {
            self.supplied.remove(&root);
        }
        if is_old(ClaimKey::Adopted) {
            self.on_trust.remove(root);
        }
        self.ledger.on_promised(cx.now, root, claims);
        self.review(cx, root);
    }

    pub(super) fn on_lost(
        &mut self,
        cx: &mut Cx,
        root: Root,
        chunks: &IndexSet,
        keys: &[ClaimKey],
    ) {
        if chunks.is_empty() && keys.is_empty() {
            return;
        }
        self.ledger.on_lost(root, chunks, keys);
        self.takeovers.on_lost(root);
        self.letters.losses += 1;
        self.review(cx, root);
        if !keys.is_empty() {
            // The whole directory may have gone, and the log of records with it.
            self.records.rewrite_by(cx.now);
            self.downtime.left_in = None;
        }
        let is_gone = self.ledger.get(root).is_some_and(|entry| entry.held().is_empty());
        if is_gone || !keys.is_empty() {
            self.jobs.on_lost(root);
        }
        self.await_partial_pin(cx, root);
    }
}
