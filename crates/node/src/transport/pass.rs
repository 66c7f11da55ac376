//! Passes, by which a dial's first packet shows whose it is, for the cost of one hash.
//!
//! A dialler may pick the identifier that it first calls the other end by. Ours is the start of its key,
//! a nonce, and a tag under a secret that only the two ends can compute. To anybody who does not look for
//! a pass it is as good as a random one.
//!
//! A pass only decides whose budget a handshake is charged to. The handshake still proves the key.

use std::collections::BTreeMap;

use quinn_proto::{ConnectionId, ConnectionIdGenerator, RandomConnectionIdGenerator};
use swell_protocol::{PublicKey, SecretKey};

/// A pass has the 20 bytes of the longest identifier.
const NAME_BYTES: usize = 6;
const NONCE_BYTES: usize = 6;
const TAG_BYTES: usize = 8;

pub struct Passes {
    key: SecretKey,
    /// The keys that are welcome, each with our common secret once a pass has named it.
    secrets: BTreeMap<PublicKey, Option<[u8; 32]>>,
}

impl Passes {
    pub fn new(key: SecretKey) -> Self {
        Self { key, secrets: BTreeMap::new() }
    }

    pub fn welcome(&mut self, keys: impl Iterator<Item = PublicKey>) {
        self.secrets = keys.map(|key| (key, self.secrets.get(&key).copied().flatten())).collect();
    }

    /// A fresh pass for a dial to this key.
    pub fn make(&self, to: PublicKey) -> ConnectionId {
        let me = self.key.public();
        let nonce = RandomConnectionIdGenerator::new(NONCE_BYTES).generate_cid();
        let tag = tag(&self.key.common_secret(&to), me, &nonce);
        ConnectionId::new(&[&me.0[..NAME_BYTES], &nonce, &tag].concat())
    }

    /// The welcome key whose pass this is, if any.
    pub fn holder(&mut self, pass: &[u8]) -> Option<PublicKey> {
        let (name, rest) = pass.split_at_checked(NAME_BYTES)?;
        let (nonce, shown) = rest.split_at_checked(NONCE_BYTES)?;
        let shown = u64::from_le_bytes(shown.try_into().ok()?);
        let mut first = PublicKey([0; 32]);
        first.0[..NAME_BYTES].copy_from_slice(name);
        let mut named =
            self.secrets.range_mut(first..).take_while(|(key, _)| key.0.starts_with(name));
        named.find_map(|(&key, secret)| {
            let secret = secret.get_or_insert_with(|| self.key.common_secret(&key));
            (u64::from_le_bytes(tag(secret, key, nonce)) == shown).then_some(key)
        })
    }
}

/// It covers the dialler's key, so that a pass cannot be turned round.
fn tag(secret: &[u8; 32], dialler: PublicKey, nonce: &[u8]) -> [u8; TAG_BYTES] {
    let mut tag = [0; TAG_BYTES];
    blake3::Hasher::new_keyed(secret)
        .update(&dialler.0)
        .update(nonce)
        .finalize_xof()
        .fill(&mut tag);
    tag
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_is_good_only_whole_at_the_node_that_it_is_for_and_from_a_welcome_key() {
        let keys = [1, 2, 3].map(|n| SecretKey::from_bytes([n; 32]));
        let [a, b, c] = keys.each_ref().map(SecretKey::public);
        let [dialler, mut dialled, mut other] = keys.map(Passes::new);
        let pass = dialler.make(b);
        assert_eq!(dialled.holder(&pass), None);
        dialled.welcome([a, c].into_iter());
        other.welcome([a, b].into_iter());
        assert_eq!((dialled.holder(&pass), other.holder(&pass)), (Some(a), None));
        assert_ne!(dialler.make(b), pass);
        for at in 0..pass.len() {
            let mut changed = pass.to_vec();
            changed[at] ^= 1;
            assert_eq!((dialled.holder(&changed), dialled.holder(&pass[..at])), (None, None));
        }
        let turned_round = [&a.0[..NAME_BYTES], &dialled.make(a)[NAME_BYTES..]].concat();
        assert_eq!(dialled.holder(&turned_round), None);
    }
}
