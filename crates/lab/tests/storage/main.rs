//! The store, on disks that lose power, rot and fill up.

mod custody;
mod damage;
mod failures;
mod guard;
mod migration;
mod model;
mod notes;
mod partial;
mod place;
mod power;
mod rates;
mod reads;
mod rig;
mod short;
mod space;
mod witness;

use std::sync::Arc;

use rand::{RngCore, SeedableRng};
use swell_codec::{Encoded, Pieces, Root};
use swell_protocol::{BlockId, ChainId, Header, IndexSet, SecretKey, Slot};
use swell_store::{Disk, Options};

use crate::rig::Store;

fn chain() -> ChainId {
    ChainId::named("test")
}

fn key() -> SecretKey {
    SecretKey::from_bytes([1; 32])
}

fn open(disk: &(impl Disk + Clone + 'static)) -> Store {
    Store::open(Arc::new(disk.clone()), &chain(), &key(), Options::default())
        .expect("the store opens")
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

    fn id(&self) -> BlockId {
        self.header.id()
    }

    fn root(&self) -> Root {
        self.id().root
    }

    fn pieces(&self, indexes: impl IntoIterator<Item = u32>) -> Pieces {
        indexes.into_iter().map(|index| self.encoded.chunk(index)).collect()
    }

    /// Submits a save of these chunks, and gives its id.
    fn queue(&self, store: &Store, indexes: impl IntoIterator<Item = u32>) -> u64 {
        let claim = swell_protocol::Claim::Published { header: self.header };
        store.queue_save(self.header.commitment, claim, self.pieces(indexes).into())
    }

    /// All of it that the store gives back.
    fn load(&self, store: &Store) -> Pieces {
        store.load(self.root(), &IndexSet::from(0..IndexSet::LIMIT)).unwrap()
    }
}
