//! Reading keys as chains print them: in hex, with or without `0x`, in base64, or in base58.
//!
//! The three cannot be confused at a key's length: base64 then ends in `=`, and hex is far longer.
//! No error quotes its input, which may be a secret.

use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Deserializer, de};

use super::{PublicKey, SecretKey};

/// Longer than any key that an error names. Decoding base58 takes quadratic time.
const MAX_TEXT_BYTES: usize = 256;

/// What bech32 writes after its prefix and a `1`.
const BECH32: &str = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";

/// Why a text is not a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadKey {
    /// It is in no known encoding.
    #[error("this is not a key; give 64 hexadecimal digits, or 32 bytes in base64 or base58")]
    Encoding,
    /// It is an account's or a consensus address, in bech32.
    #[error("this is bech32; give the Ed25519 key as 64 hexadecimal digits, or in base64")]
    Bech32,
    /// It is a whole document.
    #[error(
        "this is JSON or PEM; give only the Ed25519 key, as 64 hexadecimal digits or in base64"
    )]
    Document,
    /// It has this many bytes.
    #[error("this has {0} bytes{kind}; give an Ed25519 key, which has 64 hexadecimal digits", kind = like(*.0))]
    Length(usize),
}

fn like(bytes: usize) -> &'static str {
    match bytes {
        20 => ", like an address",
        33 | 65 => ", like a secp256k1 key",
        48 | 96 => ", like a BLS key",
        64 => ", like a secret key pair",
        _ => "",
    }
}

fn decode(text: &str) -> Result<Vec<u8>, BadKey> {
    let text = text.trim();
    if text.starts_with(['{', '[', '-']) {
        return Err(BadKey::Document);
    } else if text.len() > MAX_TEXT_BYTES {
        return Err(BadKey::Encoding);
    }
    let digits = text.strip_prefix("0x").or(text.strip_prefix("0X"));
    let is_bech32 = |(prefix, data): (&str, &str)| {
        prefix.bytes().all(|byte| byte.is_ascii_lowercase())
            && data.chars().all(|letter| BECH32.contains(letter))
    };
    let bytes = if text.ends_with('=') {
        STANDARD.decode(text).ok()
    } else if digits.is_some() || text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        hex::decode(digits.unwrap_or(text)).ok()
    } else if text.rsplit_once('1').is_some_and(is_bech32) {
        return Err(BadKey::Bech32);
    } else {
        bs58::decode(text.strip_prefix("ed25519:").unwrap_or(text)).into_vec().ok()
    };
    bytes.ok_or(BadKey::Encoding)
}

/// Reads the 32 bytes of a key or a seed.
pub fn decode_key(text: &str) -> Result<[u8; 32], BadKey> {
    decode(text)?.try_into().map_err(|bytes: Vec<u8>| BadKey::Length(bytes.len()))
}

impl FromStr for PublicKey {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Self, BadKey> {
        decode_key(text).map(Self)
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// Takes a seed, or a seed and then its public key, as Go and libsodium write a secret key.
impl FromStr for SecretKey {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Self, BadKey> {
        let bytes = decode(text)?;
        let (seed, rest) = bytes.split_first_chunk().ok_or(BadKey::Length(bytes.len()))?;
        let key = Self::from_bytes(*seed);
        let is_whole = rest.is_empty() || rest == key.public().0;
        if is_whole { Ok(key) } else { Err(BadKey::Length(bytes.len())) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_gives_the_same_key() {
        for seed in 0..=u8::MAX {
            let key = SecretKey::from_bytes([seed; 32]).public();
            let (hex, base58) = (key.to_string(), bs58::encode(key.0).into_string());
            let forms = [format!("0x{hex}"), format!(" {hex}\r\n"), hex.to_uppercase(), hex];
            let others = [STANDARD.encode(key.0), format!("ed25519:{base58}"), base58];
            for text in forms.iter().chain(&others) {
                assert_eq!(text.parse(), Ok(key), "{text}");
            }
        }
    }

    #[test]
    fn a_secret_key_may_be_followed_only_by_its_own_public_key() {
        let public = SecretKey::from_bytes([1; 32]).public();
        let read = |rest: &[u8]| {
            let text = STANDARD.encode([&[1; 32], rest].concat());
            text.parse::<SecretKey>().map(|key| key.public())
        };
        assert_eq!([read(&[]), read(&public.0)], [Ok(public); 2]);
        assert_eq!(read(&[2; 32]), Err(BadKey::Length(64)));
    }

    #[test]
    fn what_is_no_key_is_named() {
        for (text, fault) in [
            ("ab".repeat(20), BadKey::Length(20)),
            ("ab".repeat(22), BadKey::Length(22)),
            (format!("0x02{}", "ab".repeat(32)), BadKey::Length(33)),
            ("a".repeat(63), BadKey::Encoding),
            ("z".repeat(1 << 20), BadKey::Encoding),
            (format!("cosmosvalcons1{BECH32}qqqqqq"), BadKey::Bech32),
            (r#"{"type": "tendermint/PubKeyEd25519"}"#.into(), BadKey::Document),
        ] {
            assert_eq!(text.parse::<PublicKey>(), Err(fault));
        }
    }
}
