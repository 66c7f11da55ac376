//! The reads that wait for the disk, and the signatures that wait for its look at the files.

use std::collections::{BTreeMap, VecDeque};

use swell_codec::{Chunk, Root};
use swell_types::{BlockId, IndexSet, PeerId, Term};

use crate::DiskJob;
use crate::cx::Cx;

/// So many answers may wait for the disk to look at its files. A peer asks again for the others.
const MAX_AFTER_LOOK: usize = 1024;

/// Who waits for a read.
#[derive(Clone, Debug)]
pub enum Reader {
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

/// For each read under way, the chunks that it asks of the disk.
#[derive(Clone, Debug, Default)]
pub struct Reads(BTreeMap<Root, VecDeque<(IndexSet, Reader)>>);

impl Reads {
    pub fn is_reading(&self, root: Root, is_for: impl Fn(&Reader) -> bool) -> bool {
        self.0.get(&root).is_some_and(|reads| reads.iter().any(|read| is_for(&read.1)))
    }

    pub fn begin(&mut self, cx: &mut Cx, root: Root, chunks: IndexSet, reader: Reader) {
        let reads = self.0.entry(root).or_default();
        reads.push_back((chunks.clone(), reader));
        // An answer names only its root, so a second read waits for the first.
        if reads.len() == 1 {
            cx.disk(DiskJob::Load(root, chunks));
        }
    }

    /// The disk has answered. Gives the chunks that were asked for and their reader, and begins the root's next read.
    pub fn end(&mut self, cx: &mut Cx, root: Root) -> Option<(IndexSet, Reader)> {
        let mut reads = self.0.remove(&root)?;
        let ended = reads.pop_front();
        if let Some((next, _)) = reads.front() {
            cx.disk(DiskJob::Load(root, next.clone()));
            self.0.insert(root, reads);
        }
        ended
    }
}

/// A signature that is given only after the disk has seen that its files are still there.
#[derive(Clone, Debug, PartialEq)]
pub enum AfterLook {
    Receipt(BlockId),
    /// For a peer that drains, with its drain's nonce.
    Confirmation(PeerId, [u8; 16], Vec<(Root, Term)>),
}

/// What waits for the look that is under way, and for the next.
#[derive(Clone, Debug, Default)]
pub struct Looks {
    looking: Vec<AfterLook>,
    next: Vec<AfterLook>,
}

impl Looks {
    pub fn add(&mut self, cx: &mut Cx, action: AfterLook) {
        if self.looking.is_empty() {
            self.looking.push(action);
            cx.disk(DiskJob::Look);
        } else if self.next.len() < MAX_AFTER_LOOK && !self.next.contains(&action) {
            self.next.push(action);
        }
    }

    /// The disk has looked. Gives what has waited for that, and begins the next look.
    pub fn end(&mut self, cx: &mut Cx) -> Vec<AfterLook> {
        let next = std::mem::take(&mut self.next);
        if !next.is_empty() {
            cx.disk(DiskJob::Look);
        }
        std::mem::replace(&mut self.looking, next)
    }
}
