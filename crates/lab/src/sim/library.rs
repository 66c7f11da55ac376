//! Every block that the harness has made, and the work on them that large runs share.
//!
//! A thousand real rebuilds of 16 MB would take minutes and 32 GB. Any k checked chunks give the
//! same verdict, which the codec's own tests show, so a large run reaches it once for each root
//! and hands every node the same result. A node must still present k distinct chunks to get it.
//!
//! A large run also [pins](Encoded::pinned) each block, so that a piece which has come unchanged from
//! the proposer is not hashed again at every node. A piece that a liar has touched is.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use swell_codec::{Commitment, Encoded, Pieces, Root, Verdict, rebuild};
use swell_protocol::IndexSet;

use crate::history::Digest;

struct Entry {
    /// The verdict that every node is given, unless each reaches its own.
    shared: Option<(Verdict, Bytes)>,
    digest: Digest,
}

pub(super) struct Library {
    shares: bool,
    entries: BTreeMap<Root, Entry>,
}

impl Library {
    pub fn new(shares: bool) -> Self {
        Self { shares, entries: BTreeMap::new() }
    }

    /// Takes note of a block. Gives it back as its proposer is to have it, with its digest.
    pub fn add(&mut self, encoded: Encoded, is_consistent: bool) -> (Arc<Encoded>, Digest) {
        let encoded = Arc::new(if self.shares { encoded.pinned() } else { encoded });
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
        self.entries.insert(commitment.root(), Entry { shared, digest });
        (encoded, digest)
    }

    /// # Panics
    /// If these are not k distinct chunks of the root, which is a bug in the protocol.
    pub fn rebuild(&self, commitment: &Commitment, pieces: Pieces) -> Verdict {
        let root = commitment.root();
        let Some((verdict, _)) = self.entries.get(&root).and_then(|entry| entry.shared.as_ref())
        else {
            return rebuild(commitment, pieces).expect("a rebuild was asked for too early");
        };
        let own = pieces.chunks.iter().filter(|chunk| chunk.proof().root() == root);
        let distinct: IndexSet = own.map(|chunk| chunk.index()).collect();
        assert!(distinct.len() >= commitment.layout().k(), "a rebuild was asked for too early");
        verdict.clone()
    }

    /// The digest of bytes that a node returned. Only the harness's own buffer is not hashed again.
    pub fn digest(&self, root: Root, bytes: &Bytes) -> Digest {
        match self.entries.get(&root) {
            Some(Entry { shared: Some((_, own)), digest }) if std::ptr::eq(&**own, &**bytes) => {
                *digest
            }
            _ => Digest::of(bytes),
        }
    }
}
