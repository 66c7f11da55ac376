//! The store, on disks that lose power, rot and fill up.

mod archive;
mod custody;
mod damage;
mod guard;
mod power;

use std::sync::Arc;

use rand::{RngCore, SeedableRng};
use swell_codec::{Encoded, Pieces, Root, Verdict};
use swell_protocol::{BlockId, ChainId, Header, SecretKey, Slot};
use swell_store::{Disk, Options, Store};

fn chain() -> ChainId {
    ChainId::named("test")
}

fn key() -> SecretKey {
    SecretKey::from_bytes([1; 32])
}

fn open(disk: &(impl Disk + Clone + 'static)) -> Store {
    open_with(disk, Options::default())
}

fn open_with(disk: &(impl Disk + Clone + 'static), options: Options) -> Store {
    Store::open(Arc::new(disk.clone()), &chain(), &key(), options).expect("the store opens")
}

/// The names of the files that end in `suffix`, in order.
fn files(disk: &dyn Disk, suffix: &str) -> Vec<String> {
    let mut names = disk.list().unwrap();
    names.retain(|name| name.ends_with(suffix));
    names.sort();
    names
}

#[derive(Clone)]
struct Block {
    header: Header,
    encoded: Arc<Encoded>,
}

impl Block {
    fn new(slot: Slot, len: usize) -> Self {
        let mut bytes = vec![0; len];
        rand_chacha::ChaCha8Rng::seed_from_u64(slot).fill_bytes(&mut bytes);
        Self::of(slot, Arc::new(swell_codec::encode(bytes.into()).unwrap()))
    }

    fn of(slot: Slot, encoded: Arc<Encoded>) -> Self {
        Self { header: Header::sign(&chain(), &key(), slot, encoded.commitment()), encoded }
    }

    /// A block with one wrong parity chunk.
    fn inconsistent(slot: Slot, len: usize) -> Self {
        let good = Self::new(slot, len).encoded;
        let n = good.commitment().layout().n();
        let mut chunks: Vec<_> = (0..n).map(|index| good.chunk(index).bytes().clone()).collect();
        chunks[n as usize - 1] = chunks[0].clone();
        Self::of(slot, Arc::new(Encoded::commit_unchecked(len as u64, chunks).unwrap()))
    }

    fn id(&self) -> BlockId {
        self.header.id()
    }

    fn root(&self) -> Root {
        self.id().root
    }

    fn pieces(&self, indexes: impl IntoIterator<Item = u32>) -> Pieces {
        indexes.into_iter().map(|index| self.encoded.chunk(index)).collect()
    }

    fn verdict(&self) -> Verdict {
        let commitment = self.encoded.commitment();
        swell_codec::rebuild(&commitment, self.pieces(0..commitment.layout().k())).unwrap()
    }
}
