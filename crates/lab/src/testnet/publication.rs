//! A planned block as the harness holds it: its bytes, its roots, and who still waits for it.

use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use swell_codec::Commitment;
use tokio::sync::OnceCell;

use super::api::Expected;
use crate::adversary;
use crate::history::Digest;
use crate::plan::Block;

/// What the harness knows of one of the plan's blocks.
#[derive(Default)]
pub struct Publication {
    variants: OnceCell<Vec<Variant>>,
    /// Whether its proposer is known to have signed it.
    pub is_signed: AtomicBool,
    /// How many clients of live nodes are waiting for it to come on time.
    pub awaited: AtomicUsize,
    /// When each of the others had its answer.
    pub answered: Mutex<Vec<Duration>>,
}

impl Publication {
    /// What its proposer commits to, once it has been made.
    pub fn commitments(&self) -> impl Iterator<Item = Commitment> {
        self.variants.get().into_iter().flatten().map(|variant| variant.commitment)
    }

    /// The variants of the block, which are made on first use.
    pub async fn variants(&self, planned: &Block) -> &[Variant] {
        let planned = planned.clone();
        let make = move || (0..planned.variants()).map(|v| Variant::make(&planned, v)).collect();
        self.variants.get_or_init(|| off_thread(make)).await
    }

    /// The bytes of one variant.
    pub async fn expected(&self, planned: &Block, variant: u32) -> Expected {
        let known = &self.variants(planned).await[variant as usize];
        let mut cached = known.bytes.lock().await;
        let bytes = match cached.upgrade() {
            Some(bytes) => bytes,
            None => {
                let planned = planned.clone();
                Arc::new(off_thread(move || bytes_of(&planned, variant)).await)
            }
        };
        *cached = Arc::downgrade(&bytes);
        Expected { bytes: Bytes::from_owner(Shared(bytes)), digest: known.digest }
    }
}

/// One of the encodings that a proposer signs. An honest proposer has only one.
pub struct Variant {
    pub commitment: Commitment,
    pub digest: Digest,
    /// A long run cannot keep every block, so the bytes are made again if they are wanted again.
    bytes: tokio::sync::Mutex<Weak<Vec<u8>>>,
}

struct Shared(Arc<Vec<u8>>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Variant {
    fn make(block: &Block, variant: u32) -> Self {
        let encoded = adversary::encoding(block, variant);
        let (commitment, digest) = (encoded.commitment(), Digest::of(&encoded.block()));
        Self { commitment, digest, bytes: Default::default() }
    }
}

fn bytes_of(block: &Block, variant: u32) -> Vec<u8> {
    if block.conduct.is_honest() {
        block.bytes(variant)
    } else {
        adversary::encoding(block, variant).block().into()
    }
}

pub async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
