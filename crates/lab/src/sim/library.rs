//! Every block that the harness has made, every blob that honest code has, and the work on them that large runs share.
//!
//! A thousand real rebuilds of 16 MB would take minutes and 32 GB. Any k checked chunks give the
//! same verdict, which the codec's own tests show, so a large run reaches it once for each root
//! and hands every node the same result. A node must still present k distinct chunks to get it.
//!
//! A large run also [pins](Encoded::pinned) each block, so that a piece which has come unchanged from
//! the proposer is not hashed again at every node. A piece that a liar has touched is.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

use bytes::Bytes;
use swell_codec::{Commitment, Encoded, Pieces, Root, Verdict, rebuild};
use swell_protocol::{IndexSet, Slot};

use super::recipes::Recipes;
use crate::history::Digest;

pub(super) const UNPOISONED: &str = "a panic ends the run";

struct Entry {
    /// The verdict that every node is given, unless each reaches its own.
    shared: Option<(Verdict, Bytes)>,
    digest: Digest,
}

pub(super) struct Library {
    shares: bool,
    /// Nodes add their blobs during a tick, before anybody else can know of them.
    entries: RwLock<BTreeMap<Root, Entry>>,
    pub recipes: Recipes,
}

impl Library {
    pub fn new(shares: bool) -> Self {
        Self { shares, entries: RwLock::default(), recipes: Recipes::default() }
    }

    /// Takes note of a block. Gives it back as its proposer is to have it, with its digest.
    pub fn add(&self, encoded: Arc<Encoded>, is_consistent: bool) -> (Arc<Encoded>, Digest) {
        let encoded = if self.shares { Arc::new(encoded.pinned()) } else { encoded };
        let (commitment, block) = (encoded.commitment(), encoded.block());
        let digest = Digest::of(&block);
        let verdict = || {
            if is_consistent {
                return Verdict::Available(encoded.clone());
            }
            let chunks = (0..commitment.layout().k()).map(|index| encoded.chunk(index));
            rebuild(&commitment, chunks.collect()).expect("these are k chunks")
        };
        let shared = self.shares.then(|| (verdict(), block));
        self.entries.write().expect(UNPOISONED).insert(commitment.root(), Entry { shared, digest });
        (encoded, digest)
    }

    /// Takes note of a blob that a node has made, and gives it back as that node is to send it.
    pub fn add_blob(&self, blob: Arc<Encoded>) -> Arc<Encoded> {
        if self.shares { self.add(blob, true).0 } else { blob }
    }

    /// The same, for a blob of items.
    pub fn add_items(&self, slot: Slot, blob: Arc<Encoded>) -> Arc<Encoded> {
        let blob = self.add_blob(blob);
        if self.shares {
            self.recipes.add_items(slot, &blob.block());
        }
        blob
    }

    /// The library's copy of a block that a node has assembled for itself, to save memory.
    pub fn shared_copy(&self, block: Arc<Encoded>) -> Arc<Encoded> {
        let shared = self.shared_block(block.commitment().root());
        shared.filter(|shared| shared.block() == block.block()).unwrap_or(block)
    }

    /// The block with this root, if it is shared and consistent.
    pub fn shared_block(&self, root: Root) -> Option<Arc<Encoded>> {
        match self.shared_verdict(root)? {
            Verdict::Available(block) => Some(block),
            Verdict::Invalid(_) => None,
        }
    }

    fn shared_verdict(&self, root: Root) -> Option<Verdict> {
        let entries = self.entries.read().expect(UNPOISONED);
        entries.get(&root)?.shared.as_ref().map(|(verdict, _)| verdict.clone())
    }

    /// # Panics
    /// If these are not k distinct chunks of the root, which is a bug in the protocol.
    pub fn rebuild(&self, commitment: &Commitment, pieces: Pieces) -> Verdict {
        let root = commitment.root();
        let Some(verdict) = self.shared_verdict(root) else {
            return rebuild(commitment, pieces).expect("a rebuild was asked for too early");
        };
        let own = pieces.chunks.iter().filter(|chunk| chunk.proof().root() == root);
        let distinct: IndexSet = own.map(|chunk| chunk.index()).collect();
        assert!(distinct.len() >= commitment.layout().k(), "a rebuild was asked for too early");
        verdict
    }

    /// The digest of bytes that a node returned. Only the harness's own buffer is not hashed again.
    pub fn digest(&self, root: Root, bytes: &Bytes) -> Digest {
        match self.entries.read().expect(UNPOISONED).get(&root) {
            Some(Entry { shared: Some((_, own)), digest }) if std::ptr::eq(&**own, &**bytes) => {
                *digest
            }
            _ => Digest::of(bytes),
        }
    }
}
