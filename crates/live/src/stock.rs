//! A mirror of the chunks that custody can read, and the reads that are under way.
//!
//! Custody keeps the mirror up to date with `Command::Stored`, so it has one entry for each root of the
//! ledger at most. With it the live path can tell peers what it serves without asking custody.

use rustc_hash::FxHashMap;
use swell_codec::{Chunk, Commitment, Pieces, Root};

use crate::IndexSet;
use crate::cx::Cx;
use crate::seam::Report;

static NOTHING: IndexSet = IndexSet::EMPTY;

#[derive(Default)]
pub(crate) struct Stock {
    roots: FxHashMap<Root, (Commitment, IndexSet)>,
    /// The chunks that each unanswered read has asked for.
    reads: FxHashMap<Root, IndexSet>,
}

impl Stock {
    pub fn chunks(&self, root: Root) -> &IndexSet {
        self.roots.get(&root).map_or(&NOTHING, |(_, chunks)| chunks)
    }

    /// The commitment of a root that has any chunks here.
    pub fn commitment(&self, root: Root) -> Option<Commitment> {
        self.roots.get(&root).map(|&(commitment, _)| commitment)
    }

    /// True if the root's verdict can be reached without peers.
    pub fn can_rebuild(&self, root: Root) -> bool {
        self.roots.get(&root).is_some_and(|(it, chunks)| chunks.len() >= it.layout().k())
    }

    pub fn is_reading(&self, root: Root) -> bool {
        self.reads.contains_key(&root)
    }

    pub fn is_idle(&self) -> bool {
        self.reads.is_empty()
    }

    /// Replaces a root's chunks, and returns those that it had.
    pub fn replace(&mut self, commitment: Commitment, chunks: IndexSet) -> IndexSet {
        let earlier = match chunks.is_empty() {
            true => self.roots.remove(&commitment.root()),
            false => self.roots.insert(commitment.root(), (commitment, chunks)),
        };
        earlier.map(|(_, chunks)| chunks).unwrap_or_default()
    }

    /// Asks custody for those of these chunks that it has, unless a read of the root is under way.
    pub fn read(&mut self, cx: &mut Cx, root: Root, chunks: &IndexSet) {
        let chunks = chunks.intersection(self.chunks(root));
        if !chunks.is_empty() && !self.is_reading(root) {
            self.reads.insert(root, chunks.clone());
            cx.report(Report::Read(root, chunks));
        }
    }

    /// Ends a read, which has no `pieces` if it failed. Returns the chunks that it found damaged or gone.
    pub fn on_read(&mut self, root: Root, pieces: Option<&Pieces>) -> IndexSet {
        let Some((asked, pieces)) = self.reads.remove(&root).zip(pieces) else {
            return IndexSet::EMPTY;
        };
        asked.difference(&pieces.chunks.iter().map(Chunk::index).collect())
    }
}
