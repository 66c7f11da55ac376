//! The good signatures that this process has lately made or checked, for a simulator whose nodes all check the same ones.
//!
//! An entry is a hash of the key, the signature and the statement, so only those very bytes can match it. A node checks
//! each signature once, and so never turns the cache on. See `journal/cheaper-simulations.md`.

use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use super::{PublicKey, Signature};

/// A new entry replaces the one whose hash begins with the same two bytes.
const PLACES: usize = 1 << 16;

static GOOD: OnceLock<Vec<Mutex<Option<blake3::Hash>>>> = OnceLock::new();

/// One signature's place in the cache.
pub struct SignatureCache {
    hash: blake3::Hash,
    place: &'static Mutex<Option<blake3::Hash>>,
}

impl SignatureCache {
    /// Turns the cache on for the whole process. That changes no result, and no [count](super::SignatureWork).
    pub fn turn_on() {
        GOOD.get_or_init(|| (0..PLACES).map(|_| Mutex::default()).collect());
    }

    pub(super) fn entry(key: &PublicKey, statement: &[u8], signature: &Signature) -> Option<Self> {
        let places = GOOD.get()?;
        let mut hasher = blake3::Hasher::new();
        let hash = hasher.update(&key.0).update(&signature.0).update(statement).finalize();
        let [first, second, ..] = *hash.as_bytes();
        Some(Self { hash, place: &places[usize::from(u16::from_be_bytes([first, second]))] })
    }

    pub(super) fn is_good(&self) -> bool {
        *self.lock() == Some(self.hash)
    }

    pub(super) fn note_good(&self) {
        *self.lock() = Some(self.hash);
    }

    fn lock(&self) -> MutexGuard<'_, Option<blake3::Hash>> {
        self.place.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SecretKey, SignatureWork};

    #[test]
    fn a_cached_signature_passes_only_for_its_own_key_and_statement_and_is_still_counted() {
        SignatureCache::turn_on();
        let [key, other] = [1, 2].map(|seed| SecretKey::from_bytes([seed; 32]));
        let signature = key.sign(b"this");
        let mut changed = signature;
        changed.0[5] ^= 1;
        let work = SignatureWork::during(|| {
            for _ in 0..2 {
                assert!(key.public().signed(b"this", &signature));
                assert!(!key.public().signed(b"that", &signature));
                assert!(!key.public().signed(b"this", &changed));
                assert!(!other.public().signed(b"this", &signature));
            }
        });
        assert_eq!(work.checked, 8);
    }
}
