//! The format and the keys of a sealed datagram: a header, a frame with its padding under AES-128-GCM, and the tag.
//!
//! The header is the nonce, so it cannot be changed on the way. Its first two bits are zero, which no QUIC packet's
//! are (RFC 9443). Each direction has a secret of its own, and numbers its datagrams from zero.
//!
//! A receiver drops a datagram that is over [`MAX_AGE_S`] old. A piece that came minutes late could be checked against a
//! later block, and get its honest sender banned. So the nonce also has the time of sealing, by the *receiver's* count of
//! the connection's seconds. The sender learns that count from each confirmation, so the two clocks need not keep pace.

use std::ops::Range;
use std::sync::Arc;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk};

pub const HEADER_BYTES: usize = 8;
pub const TAG_BYTES: usize = 16;

/// One key seals so many datagrams, as in QUIC (RFC 9001, 6.6). They are an *era*.
const ERA_DATAGRAMS: u64 = 1 << 23;
/// The replay window has so many words. It covers all the datagrams that several threads can be opening at once.
const WINDOW_WORDS: usize = 128;

const ASKS: u8 = 0x20;

/// No useful datagram is this late. The two ends' handshakes may also have ended some seconds apart.
const MAX_AGE_S: i8 = 8;
/// A receiver's count stands still while it hears nothing, and it ends a connection that is idle for 30 s.
const MAX_LEAD_S: i8 = 40;

pub type Secret = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// True if the sender wants a confirmation.
    pub asks: bool,
    /// How many bytes follow the frame, so that the fragments of a packet have one length. It is below 32.
    pub padding: u8,
    /// The low byte of the receiver's count of seconds, as far as the sender knows.
    pub second: u8,
    /// It has 48 bits, which last for years at any rate.
    pub number: u64,
}

impl Header {
    /// The header of a datagram, if that is a sealed one.
    pub fn of(datagram: &[u8]) -> Option<Self> {
        let header @ [flags @ ..0x40, second, ..] = *datagram.first_chunk::<HEADER_BYTES>()? else {
            return None;
        };
        let number = u64::from_be_bytes(header) & u64::MAX >> 16;
        Some(Self { asks: flags & ASKS != 0, padding: flags & !ASKS, second, number })
    }

    /// The second in which it was sealed, if it is fresh `now`. A far older one gets a wrong second, and does not open.
    pub fn second_near(self, now: u32) -> Option<u32> {
        let ahead = self.second.wrapping_sub(now as u8) as i8;
        now.checked_add_signed(ahead.into()).filter(|_| (-MAX_AGE_S..=MAX_LEAD_S).contains(&ahead))
    }

    pub fn to_bytes(self) -> [u8; HEADER_BYTES] {
        let flags = if self.asks { ASKS | self.padding } else { self.padding };
        (u64::from(flags) << 56 | u64::from(self.second) << 48 | self.number).to_be_bytes()
    }
}

/// The key of one era and direction.
pub struct Key {
    era: u64,
    aead: LessSafeKey,
}

impl Key {
    fn derive(secret: &Secret, era: u64) -> Arc<Self> {
        let (secret, info) = (Prk::new_less_safe(HKDF_SHA256, secret), [&era.to_be_bytes()[..]]);
        let key = secret.expand(&info, &AES_128_GCM).expect("HKDF can give a key's length");
        Arc::new(Self { era, aead: LessSafeKey::new(key.into()) })
    }

    pub fn covers(&self, number: u64) -> bool {
        number / ERA_DATAGRAMS == self.era
    }

    /// Seals a datagram that has its header, and room for its tag, in this `second` of the connection.
    pub fn seal(&self, datagram: &mut [u8], second: u32) {
        let (header, rest) = datagram.split_at_mut(HEADER_BYTES);
        let (text, place) = rest.split_at_mut(rest.len() - TAG_BYTES);
        let tag = self.aead.seal_in_place_separate_tag(nonce(second, header), Aad::empty(), text);
        place.copy_from_slice(tag.expect("a datagram is not too long to seal").as_ref());
    }

    /// Decrypts a datagram where it lies, and gives the place of its frame if it is genuine and was sealed in this `second`.
    pub fn open(&self, datagram: &mut [u8], second: u32) -> Option<Range<usize>> {
        let padding = Header::of(datagram)?.padding;
        let (header, rest) = datagram.split_at_mut(HEADER_BYTES);
        let text = self.aead.open_in_place(nonce(second, header), Aad::empty(), rest).ok()?;
        Some(HEADER_BYTES..HEADER_BYTES + text.len().checked_sub(padding.into())?)
    }
}

fn nonce(second: u32, header: &[u8]) -> Nonce {
    let mut nonce = [0; ring::aead::NONCE_LEN];
    let (time, rest) = nonce.split_at_mut(ring::aead::NONCE_LEN - HEADER_BYTES);
    time.copy_from_slice(&second.to_be_bytes());
    rest.copy_from_slice(header);
    Nonce::assume_unique_for_key(nonce)
}

/// Gives out each number once, with its key.
pub struct SendKeys {
    secret: Secret,
    next: u64,
    key: Option<Arc<Key>>,
}

impl SendKeys {
    pub fn new(secret: Secret) -> Self {
        Self { secret, next: 0, key: None }
    }

    /// The numbers for so many datagrams, all of one era.
    pub fn reserve(&mut self, datagrams: usize) -> (Range<u64>, Arc<Key>) {
        let era = (self.next + datagrams as u64) / ERA_DATAGRAMS;
        let first = self.next.max(era * ERA_DATAGRAMS);
        self.next = first + datagrams as u64;
        self.key.take_if(|key| key.era != era);
        (first..self.next, self.key.get_or_insert_with(|| Key::derive(&self.secret, era)).clone())
    }
}

/// Takes each number once, by a sliding window (RFC 6479).
pub struct ReceiveKeys {
    secret: Secret,
    /// One more than the highest number that has been accepted.
    end: u64,
    accepted: u64,
    /// The keys of that number's era and its two neighbours, each at its era modulo three.
    keys: [Option<Arc<Key>>; 3],
    /// It is empty until the first datagram.
    window: Vec<u64>,
    /// The seconds since the handshake, when the peer was last heard.
    pub second: u32,
}

impl ReceiveKeys {
    pub fn new(secret: Secret) -> Self {
        let (keys, window, second) = Default::default();
        Self { secret, end: 0, accepted: 0, keys, window, second }
    }

    /// The key for a number, unless that is so far off that the datagram is a forgery or a replay.
    pub fn key_for(&mut self, number: u64) -> Option<Arc<Key>> {
        let era = number / ERA_DATAGRAMS;
        (era.abs_diff(self.end / ERA_DATAGRAMS) <= 1).then(|| {
            let place = &mut self.keys[(era % 3) as usize];
            place.take_if(|key| key.era != era);
            place.get_or_insert_with(|| Key::derive(&self.secret, era)).clone()
        })
    }

    /// Notes the number of a genuine datagram, and says whether it is surely new.
    pub fn accept(&mut self, number: u64) -> bool {
        self.window.resize(WINDOW_WORDS, 0);
        let (word, newest) = (number / 64, self.end.saturating_sub(1) / 64);
        if word + WINDOW_WORDS as u64 <= newest {
            return false;
        }
        for fresh in (newest + 1..=word).take(WINDOW_WORDS) {
            self.window[fresh as usize % WINDOW_WORDS] = 0;
        }
        self.end = self.end.max(number + 1);
        let (seen, bit) = (&mut self.window[word as usize % WINDOW_WORDS], 1 << (number % 64));
        let is_new = std::mem::replace(seen, *seen | bit) & bit == 0;
        self.accepted += u64::from(is_new);
        is_new
    }

    /// How many datagrams have been accepted, and how many are known to have been sent.
    pub fn counts(&self) -> [u64; 2] {
        [self.accepted, self.end]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    fn seal(keys: &mut SendKeys, frame: &[u8]) -> Vec<u8> {
        let (numbers, key) = keys.reserve(1);
        let header = Header { asks: true, padding: 2, second: 0, number: numbers.start };
        let mut datagram = [&header.to_bytes()[..], frame, &[0; 2 + TAG_BYTES]].concat();
        key.seal(&mut datagram, 0);
        datagram
    }

    fn open(keys: &mut ReceiveKeys, mut datagram: Vec<u8>) -> Option<Vec<u8>> {
        let number = Header::of(&datagram)?.number;
        let frame = keys.key_for(number)?.open(&mut datagram, 0)?;
        keys.accept(number).then(|| datagram[frame].to_vec())
    }

    #[test]
    fn a_datagram_opens_once_and_only_unchanged_and_under_its_own_secret() {
        let datagram = seal(&mut SendKeys::new([1; 32]), b"frame");
        assert_eq!(open(&mut ReceiveKeys::new([2; 32]), datagram.clone()), None);
        let mut keys = ReceiveKeys::new([1; 32]);
        for bit in 0..8 * datagram.len() {
            let mut changed = datagram.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(open(&mut keys, changed), None);
            assert_eq!(open(&mut keys, datagram[..bit / 8].to_vec()), None);
        }
        assert_eq!(open(&mut keys, datagram.clone()), Some(b"frame".to_vec()));
        assert_eq!(open(&mut keys, datagram), None);
    }

    #[test]
    fn keys_change_with_each_era_and_a_late_datagram_still_opens() {
        let (mut sender, mut receiver) = (SendKeys::new([1; 32]), ReceiveKeys::new([1; 32]));
        for era in 1..6 {
            sender.next = era * ERA_DATAGRAMS - 10;
            let late = seal(&mut sender, b"late");
            let (numbers, key) = sender.reserve(20);
            assert!(key.era == era && numbers.into_iter().all(|number| key.covers(number)));
            assert!(key.open(&mut late.clone(), 0).is_none());
            assert!(open(&mut receiver, seal(&mut sender, b"new")).is_some());
            assert!(open(&mut receiver, late).is_some());
        }
    }

    #[test]
    fn the_window_takes_no_number_twice_and_every_recent_one_once() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut keys, mut seen, mut highest) = (ReceiveKeys::new([1; 32]), HashSet::new(), 0u64);
        for _ in 0..200_000 {
            let ahead = if random.random_ratio(1, 5000) { 30_000 } else { 100 };
            let number = random.random_range(highest.saturating_sub(10_000)..highest + ahead);
            let (is_taken, is_new) = (keys.accept(number), seen.insert(number));
            assert!(if number + 8000 > highest { is_taken == is_new } else { is_new || !is_taken });
            highest = highest.max(number);
        }
    }
}
