//! The write buffer: blocks and chunks that wait for the disk.
//!
//! A node that has called a block available counts as holding it. So a block's verdict is *withheld* until the
//! block has a place in the buffer, or a linked peer says that it has synced it. Only a block that such a
//! *holder* has ever loses its place.

use std::collections::BTreeMap;

use swell_codec::{Chunk, Commitment, Pieces, Root, Verdict};
use swell_types::{IndexSet, PeerId, Timing, ToSave};

/// A block counts for this much at least, which bounds the number of small ones.
const MIN_BYTES: u64 = 16 << 10;

/// Checked chunks of one root.
#[derive(Clone, Debug)]
pub enum Source {
    Verdict(Verdict),
    Pieces(Pieces),
}

impl Source {
    fn chunks(&self) -> &[Chunk] {
        match self {
            Self::Verdict(Verdict::Available(_)) => &[],
            Self::Verdict(Verdict::Invalid(evidence)) => &evidence.pieces().chunks,
            Self::Pieces(pieces) => &pieces.chunks,
        }
    }

    pub fn indexes(&self) -> IndexSet {
        match self {
            Self::Verdict(Verdict::Available(block)) => (0..block.commitment().layout().n()).into(),
            _ => self.chunks().iter().map(Chunk::index).collect(),
        }
    }

    /// Those of the wanted chunks that are here.
    pub fn take(&self, wanted: &IndexSet) -> Vec<Chunk> {
        match self {
            Self::Verdict(Verdict::Available(block)) => {
                wanted.intersection(&self.indexes()).iter().map(|it| block.chunk(it)).collect()
            }
            _ => self.chunks().iter().filter(|it| wanted.contains(it.index())).cloned().collect(),
        }
    }

    /// `chunks` must all be here.
    pub fn to_save(&self, chunks: IndexSet) -> ToSave {
        match self {
            Self::Verdict(Verdict::Available(block)) if !chunks.is_empty() => {
                ToSave::FromBlock(block.clone(), chunks)
            }
            _ => Pieces::from_iter(self.take(&chunks)).into(),
        }
    }

    pub fn bytes(&self, commitment: Commitment) -> u64 {
        (u64::from(self.indexes().len()) * commitment.layout().chunk_bytes() as u64).max(MIN_BYTES)
    }
}

#[derive(Clone, Copy, Debug)]
enum State {
    Placed,
    /// The block has no place, and its verdict has not been given.
    Withheld(Timing),
}

#[derive(Clone, Debug)]
struct Buffered {
    source: Source,
    bytes: u64,
    state: State,
    /// A linked peer that says it has synced the block.
    holder: Option<PeerId>,
    serial: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Buffer {
    all: BTreeMap<Root, Buffered>,
    /// The bytes of the blocks that have a place. Withheld ones have a third as much room again.
    placed_bytes: u64,
    room_bytes: u64,
    /// The withheld roots, oldest first.
    withheld: Vec<Root>,
    serial: u64,
}

impl Buffer {
    pub fn new(room_bytes: u64) -> Self {
        Self { room_bytes, ..Self::default() }
    }

    pub fn get(&self, root: Root) -> Option<&Source> {
        self.all.get(&root).map(|buffered| &buffered.source)
    }

    pub fn verdict(&self, root: Root) -> Option<&Verdict> {
        match self.get(root)? {
            Source::Verdict(verdict) => Some(verdict),
            Source::Pieces(_) => None,
        }
    }

    pub fn is_withheld(&self, root: Root) -> bool {
        self.withheld.contains(&root)
    }

    pub fn is_half_full(&self) -> bool {
        self.placed_bytes >= self.room_bytes / 2
    }

    fn insert(&mut self, commitment: Commitment, source: Source, state: State) {
        self.remove(commitment.root());
        self.serial += 1;
        let (bytes, serial) = (source.bytes(commitment), self.serial);
        match state {
            State::Placed => self.placed_bytes += bytes,
            State::Withheld(_) => self.withheld.push(commitment.root()),
        }
        self.all.insert(commitment.root(), Buffered { source, bytes, state, holder: None, serial });
    }

    /// Adds chunks that have no verdict, unless that would take room which blocks may need.
    pub fn add_pieces(&mut self, commitment: Commitment, mut chunks: Vec<Chunk>) {
        if self.verdict(commitment.root()).is_none() && !self.is_half_full() {
            let known = self.get(commitment.root()).map_or(&[][..], Source::chunks);
            chunks.extend(known.iter().cloned());
            chunks.sort_by_key(Chunk::index);
            chunks.dedup_by_key(|chunk| chunk.index());
            self.insert(commitment, Source::Pieces(Pieces::from_iter(chunks)), State::Placed);
        }
    }

    /// Adds a block, whose verdict is withheld until [`release`](Self::release) gives it.
    pub fn add_verdict(&mut self, commitment: Commitment, verdict: Verdict, timing: Timing) {
        if self.verdict(commitment.root()).is_none() {
            self.insert(commitment, Source::Verdict(verdict), State::Withheld(timing));
        }
    }

    pub fn remove(&mut self, root: Root) {
        match self.all.remove(&root) {
            Some(Buffered { state: State::Placed, bytes, .. }) => self.placed_bytes -= bytes,
            Some(_) => self.withheld.retain(|&other| other != root),
            None => {}
        }
    }

    /// Finds places for withheld blocks. Gives the verdicts that need wait no longer, and the roots that
    /// have left the buffer unsaved. `is_saving` is true of the roots that the disk is writing.
    pub fn release(
        &mut self,
        is_saving: impl Fn(Root) -> bool,
    ) -> (Vec<(Root, Verdict, Timing)>, Vec<Root>) {
        let (mut released, mut dropped) = (Vec::new(), Vec::new());
        let mut withheld_bytes: u64 = self.withheld.iter().map(|root| self.all[root].bytes).sum();
        for root in self.withheld.clone() {
            while self.placed_bytes >= self.room_bytes
                && let Some(spare) = self.oldest_spare(&is_saving)
            {
                self.remove(spare);
                dropped.push(spare);
            }
            let buffered = self.all.get_mut(&root).expect("a withheld root is buffered");
            let (State::Withheld(timing), Source::Verdict(verdict)) =
                (buffered.state, &buffered.source)
            else {
                continue;
            };
            let has_place = self.placed_bytes < self.room_bytes;
            if has_place || buffered.holder.is_some() {
                released.push((root, verdict.clone(), timing));
            }
            withheld_bytes -= buffered.bytes;
            if has_place {
                buffered.state = State::Placed;
                self.placed_bytes += buffered.bytes;
                self.withheld.retain(|&other| other != root);
            } else if buffered.holder.is_some() || withheld_bytes >= self.room_bytes / 3 {
                self.remove(root);
                dropped.push(root);
            }
        }
        (released, dropped)
    }

    fn oldest_spare(&self, is_saving: impl Fn(Root) -> bool) -> Option<Root> {
        let is_spare = |(root, it): &(&Root, &Buffered)| {
            matches!(it.state, State::Placed)
                && (it.holder.is_some() || matches!(it.source, Source::Pieces(_)))
                && !is_saving(**root)
        };
        self.all.iter().filter(is_spare).min_by_key(|(_, it)| it.serial).map(|(&root, _)| root)
    }

    /// The blocks of which no holder is known, newest first.
    pub fn without_holder(&self) -> Vec<Root> {
        let lacking = self.all.iter().filter(|(_, it)| it.holder.is_none());
        let mut roots = Vec::from_iter(lacking.map(|(&root, it)| (it.serial, root)));
        roots.sort_unstable();
        roots.iter().rev().map(|it| it.1).filter(|&root| self.verdict(root).is_some()).collect()
    }

    pub fn on_holder(&mut self, root: Root, peer: PeerId) {
        self.all.entry(root).and_modify(|buffered| buffered.holder = Some(peer));
    }

    /// A peer may come back without its disk.
    pub fn on_link_down(&mut self, peer: PeerId) {
        self.all.values_mut().for_each(|it| it.holder = it.holder.filter(|&holder| holder != peer));
    }

    pub fn check_invariants(&self) {
        let placed = self.all.values().filter(|it| matches!(it.state, State::Placed));
        assert_eq!(self.placed_bytes, placed.clone().map(|it| it.bytes).sum::<u64>());
        assert_eq!(self.all.len(), placed.count() + self.withheld.len());
    }
}
