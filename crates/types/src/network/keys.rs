//! Ed25519 keys and signatures, written as hex in files and JSON.

use std::cell::Cell;
use std::fmt;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use super::SignatureCache;

thread_local! {
    static WORK: Cell<SignatureWork> = Cell::default();
}

/// A count of signatures, by which the simulator charges a node for their CPU time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SignatureWork {
    /// How many were made.
    pub made: u32,
    /// How many were checked.
    pub checked: u32,
}

impl SignatureWork {
    /// Counts the signatures that `work` makes and checks on this thread. An enclosing call does not count them.
    pub fn during(work: impl FnOnce()) -> Self {
        let outer = WORK.take();
        work();
        WORK.replace(outer)
    }
}

/// A validator's identity.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

/// The order of the bytes, by the quick comparison of roots.
impl Ord for PublicKey {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        swell_codec::Root::from_bytes(self.0).cmp(&swell_codec::Root::from_bytes(other.0))
    }
}

impl PartialOrd for PublicKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// A signature by a [`SecretKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

/// A validator's signing key.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// The key with this 32-byte Ed25519 seed.
    pub fn from_bytes(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// The key's seed.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The identity that goes with this key.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// A secret that only this key's holder and the other's can compute, by X25519 on the same keys.
    /// Anybody can compute it if the other [has no secret](PublicKey::has_secret).
    pub fn common_secret(&self, other: &PublicKey) -> [u8; 32] {
        let point = VerifyingKey::from_bytes(&other.0)
            .map(|other| other.to_montgomery().mul_clamped(self.0.to_scalar_bytes()));
        blake3::derive_key("swell 1 common secret", point.unwrap_or_default().as_bytes())
    }

    /// Signs a statement, which must begin with its own domain.
    pub fn sign(&self, statement: &[u8]) -> Signature {
        WORK.with(|it| it.update(|it| SignatureWork { made: it.made.wrapping_add(1), ..it }));
        let signature = Signature(self.0.sign(statement).to_bytes());
        if let Some(seen) = SignatureCache::entry(&self.public(), statement, &signature) {
            seen.note_good();
        }
        signature
    }
}

impl PublicKey {
    /// Whether it takes a secret to sign for this key. For one of small order anybody can, unless the
    /// check is strict, which that of TLS is not.
    pub fn has_secret(&self) -> bool {
        VerifyingKey::from_bytes(&self.0).is_ok_and(|key| !key.is_weak())
    }

    /// True if some seed gives this key. Of 16 mistyped keys, 15 fail this.
    pub fn is_well_formed(&self) -> bool {
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| !key.is_weak() && key.to_edwards().is_torsion_free())
    }

    /// True if this key has signed the statement.
    pub fn signed(&self, statement: &[u8], signature: &Signature) -> bool {
        WORK.with(|it| it.update(|it| SignatureWork { checked: it.checked.wrapping_add(1), ..it }));
        let seen = SignatureCache::entry(self, statement, signature);
        if seen.as_ref().is_some_and(SignatureCache::is_good) {
            return true;
        }
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        let is_good = VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(statement, &signature).is_ok());
        seen.filter(|_| is_good).inspect(SignatureCache::note_good);
        is_good
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(of {})", self.public())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.12}")
    }
}
