//! BLS12-381 keys and signatures, which can be added up.
//!
//! This is the IETF draft's proof-of-possession scheme with short signatures: keys are in G2, and signatures in G1.
//! A proof of possession stops a validator from choosing a key that cancels the others' (a rogue key). Ours also
//! signs the validator's Ed25519 key, so that nobody can copy another's entry.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, PoisonError};

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig::{self as bls, AggregateSignature};
use serde::{Deserialize, Serialize};

use super::{PublicKey, SecretKey};

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const PROOF_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// The keys whose proofs this process has checked. A check takes a millisecond, and each validator set
/// repeats most of the keys of the one before.
static PROVEN: Mutex<BTreeMap<(PublicKey, BlsKey), ProvenKey>> = Mutex::new(BTreeMap::new());
const MAX_PROVEN: usize = 1 << 15;

/// A compressed signature, or the sum of several. It has yet to be checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlsSignature(#[serde(with = "hex")] pub [u8; 48]);

/// A validator's BLS key, with its proof of possession. In files the two are one string of hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BlsKey {
    /// The compressed point.
    pub key: [u8; 96],
    /// The key's signature over itself and the validator's Ed25519 key.
    pub proof: BlsSignature,
}

/// A point that is in its group, and whose owner has its secret. Only such keys are safe to add up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ProvenKey(bls::PublicKey);

/// The secret that goes with a validator's [`BlsKey`].
pub struct BlsSecret {
    secret: bls::SecretKey,
    owner: PublicKey,
    /// The compressed public key.
    pub key: [u8; 96],
}

impl SecretKey {
    /// The BLS secret that is derived from this key, so that a validator has one secret to keep.
    pub fn bls(&self) -> BlsSecret {
        let seed = blake3::derive_key("swell 1 bls secret", &self.to_bytes());
        let secret = bls::SecretKey::key_gen(&seed, &[]).expect("the seed has 32 bytes");
        BlsSecret { key: secret.sk_to_pk().compress(), owner: self.public(), secret }
    }
}

impl BlsSecret {
    /// The key and the proof for this validator's roster entry.
    pub fn public(&self) -> BlsKey {
        let proof = self.secret.sign(&self.key, PROOF_DOMAIN, &self.owner.0);
        BlsKey { key: self.key, proof: BlsSignature(proof.compress()) }
    }

    pub(crate) fn sign(&self, statement: &[u8]) -> BlsSignature {
        BlsSignature(self.secret.sign(statement, SIGNATURE_DOMAIN, &[]).compress())
    }
}

impl fmt::Debug for BlsSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "BlsSecret(of {})", self.owner)
    }
}

impl BlsKey {
    /// True if the proof is good for the validator with this Ed25519 key. A chain should check this when a
    /// validator registers, since a roster with a bad proof is refused.
    pub fn is_proven(&self, owner: PublicKey) -> bool {
        self.proven(owner).is_some()
    }

    pub(crate) fn proven(&self, owner: PublicKey) -> Option<ProvenKey> {
        let cache = || PROVEN.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&known) = cache().get(&(owner, *self)) {
            return Some(known);
        }
        let key = bls::PublicKey::uncompress(&self.key).ok()?;
        let proof = bls::Signature::uncompress(&self.proof.0).ok()?;
        if proof.verify(true, &self.key, PROOF_DOMAIN, &owner.0, &key, true) != BLST_SUCCESS {
            return None;
        }
        let mut cache = cache();
        if cache.len() >= MAX_PROVEN {
            cache.clear();
        }
        Some(*cache.entry((owner, *self)).or_insert(ProvenKey(key)))
    }
}

impl From<BlsKey> for String {
    fn from(BlsKey { key, proof }: BlsKey) -> Self {
        hex::encode([&key[..], &proof.0].concat())
    }
}

impl TryFrom<String> for BlsKey {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse = || {
            let bytes = hex::decode(text).ok()?;
            let (key, proof) = bytes.split_first_chunk()?;
            Some(Self { key: *key, proof: BlsSignature(proof.try_into().ok()?) })
        };
        parse().ok_or("a `bls` field has 288 hex digits, as `swell bls-key` prints them")
    }
}

impl BlsSignature {
    /// The sum, unless there is no signature or one is no point of the curve.
    pub(crate) fn sum(signatures: impl Iterator<Item = Self>) -> Option<Self> {
        let points = signatures.map(|it| bls::Signature::uncompress(&it.0).ok());
        let points = points.collect::<Option<Vec<_>>>()?;
        let sum = AggregateSignature::aggregate(&Vec::from_iter(&points), false).ok()?;
        Some(Self(sum.to_signature().compress()))
    }

    /// True if this is the sum of these keys' signatures over the statement.
    pub(crate) fn is_by(&self, keys: &[&ProvenKey], statement: &[u8]) -> bool {
        let keys = Vec::from_iter(keys.iter().map(|key| &key.0));
        bls::Signature::uncompress(&self.0).is_ok_and(|signature| {
            signature.fast_aggregate_verify(true, statement, SIGNATURE_DOMAIN, &keys)
                == BLST_SUCCESS
        })
    }
}
