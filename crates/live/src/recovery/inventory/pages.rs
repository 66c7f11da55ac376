//! One page of a peer's list: the question, the answer, and their bytes.
//!
//! A question covers a range of blocks, and has a short print of each header there that the asker knows. The answer
//! says what is held of each of those, and has the headers of the others. So two nodes that agree exchange five
//! bytes for a block. Each question has a new salt, so nobody can make two headers with one print.

use std::collections::BTreeMap;

use swell_codec::Root;

use crate::catalog::Record;
use crate::wire::Message;
use crate::{BlockId, Header, Slot};

/// The tags of the optional messages: a question, some of its answer's headers, and that answer's end.
pub(crate) const LIST: u8 = 160;
pub(crate) const LISTED: u8 = 161;
pub(crate) const LIST_END: u8 = 162;

/// A question has so many prints at most, which fit in the smallest packet.
pub(super) const MAX_PRINTS: usize = 256;
/// An answer has so many headers at most, and is made from so many records.
pub(super) const MAX_HEADERS: usize = 8 * Message::MAX_BATCH;
const MAX_LOOKED: usize = MAX_PRINTS + MAX_HEADERS;

pub(super) const FIRST: BlockId = BlockId { slot: 0, root: Root::from_bytes([0; 32]) };
/// The range of the last page ends here.
pub(super) const END: BlockId = BlockId { slot: Slot::MAX, root: Root::from_bytes([u8::MAX; 32]) };

pub(super) type Salt = [u8; 8];
type Print = [u8; 4];

/// The answer to a greeting, in one byte.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stock {
    Empty = 0,
    Whole = 1,
    /// Some of its custody is unread or lost, and may yet come back.
    Partial = 2,
}

impl Stock {
    pub fn message(self) -> Message {
        Message::Optional(LIST_END, vec![self as u8].into())
    }

    pub(super) fn read(byte: u8) -> Self {
        match byte {
            0 => Self::Empty,
            2 => Self::Partial,
            _ => Self::Whole,
        }
    }
}

/// What a peer says that it has of a block, in one byte. Zero stands for nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holding(u8);

impl Holding {
    const WHOLE: u8 = 1 << 7;
    const STAND_IN: u8 = 1 << 6;
    const MAX_LEFT: u8 = Self::STAND_IN - 1;

    /// It is owed for this part of a lease's time yet.
    pub fn new(is_whole: bool, is_stand_in: bool, left: f64) -> Self {
        let left = ((left * f64::from(Self::MAX_LEFT)).ceil() as u8).clamp(1, Self::MAX_LEFT);
        Self(u8::from(is_whole) * Self::WHOLE + u8::from(is_stand_in) * Self::STAND_IN + left)
    }

    /// The same, for a signed header whose block is kept as a stand-in's is.
    pub(super) fn as_stand_in(self) -> Self {
        Self(self.0 | Self::STAND_IN)
    }

    pub fn is_any(self) -> bool {
        self.0 != 0
    }

    pub fn is_whole(self) -> bool {
        self.0 & Self::WHOLE != 0
    }

    pub fn is_stand_in(self) -> bool {
        self.0 & Self::STAND_IN != 0
    }

    pub fn left(self) -> f64 {
        f64::from(self.0 & Self::MAX_LEFT) / f64::from(Self::MAX_LEFT)
    }
}

pub(crate) struct Question {
    salt: Salt,
    with_stand_ins: bool,
    pub from: BlockId,
    /// The first block that it is not about.
    until: BlockId,
    prints: Vec<Print>,
}

impl Question {
    pub(super) fn new(
        salt: Salt,
        with_stand_ins: bool,
        [from, until]: [BlockId; 2],
        known: &[Header],
    ) -> Self {
        let prints = known.iter().map(|header| print(salt, header)).collect();
        Self { salt, with_stand_ins, from, until, prints }
    }

    pub(super) fn message(&self) -> Message {
        let mut bytes = [&self.salt[..], &[self.with_stand_ins.into()]].concat();
        bytes.extend([self.from, self.until].into_iter().flat_map(id_bytes));
        bytes.extend(self.prints.as_flattened());
        Message::Optional(LIST, bytes.into())
    }

    pub fn read(mut bytes: &[u8]) -> Option<Self> {
        let (salt, [with_stand_ins]) = (take(&mut bytes)?, take(&mut bytes)?);
        let (from, until) = (take_id(&mut bytes)?, take_id(&mut bytes)?);
        let prints = bytes.as_chunks().0.iter().copied().take(MAX_PRINTS).collect();
        Some(Self { salt, with_stand_ins: with_stand_ins != 0, from, until, prints })
    }

    /// The answer of a node that has these `records`, in order from the question's first. A signed header that has a
    /// stand-in's lease is listed as a stand-in too.
    pub fn answer<'a>(
        &self,
        records: impl Iterator<Item = &'a Record>,
        holding: impl Fn(&Record) -> Holding,
    ) -> Vec<Message> {
        let places = BTreeMap::from_iter(self.prints.iter().zip(0..));
        let mut end =
            End { salt: self.salt, next: self.until, known: vec![Holding(0); self.prints.len()] };
        let mut others = Vec::new();
        for (looked, record) in records.take_while(|it| it.header.id() < self.until).enumerate() {
            if looked == MAX_LOOKED || others.len() + 2 > MAX_HEADERS {
                end.next = record.header.id();
                break;
            }
            let held = holding(record);
            if !held.is_any() || (held.is_stand_in() && !self.with_stand_ins) {
                continue;
            }
            match places.get(&print(self.salt, &record.header)) {
                Some(&place) => end.known[place] = held,
                None => others.push((held, record.header)),
            }
            if self.with_stand_ins && !held.is_stand_in() && record.has_guessed_lease() {
                others.push((held.as_stand_in(), record.header));
            }
        }
        let batches = others.chunks(Message::MAX_BATCH).map(|batch| listed(self.salt, batch));
        batches.chain([end.message()]).collect()
    }
}

fn listed(salt: Salt, batch: &[(Holding, Header)]) -> Message {
    Message::Optional(LISTED, salt.into_iter().chain(listed_bytes(batch)).collect())
}

pub(super) fn listed_bytes(batch: &[(Holding, Header)]) -> impl Iterator<Item = u8> {
    batch.iter().flat_map(|(held, header)| {
        let header = header.to_bytes();
        [held.0, header.len() as u8].into_iter().chain(header)
    })
}

/// The salt and the headers of a [`LISTED`], as far as it makes sense.
pub(super) fn read_listed(mut bytes: &[u8]) -> Option<(Salt, Vec<(Holding, Header)>)> {
    Some((take(&mut bytes)?, read_headers(bytes).take(Message::MAX_BATCH).collect()))
}

pub(super) fn read_headers(mut bytes: &[u8]) -> impl Iterator<Item = (Holding, Header)> {
    std::iter::from_fn(move || {
        let [held, len] = take(&mut bytes)?;
        Some((Holding(held), Header::from_bytes(bytes.split_off(..usize::from(len))?).ok()?))
    })
}

pub(super) struct End {
    pub salt: Salt,
    /// The first block that the answer is not about.
    pub next: BlockId,
    /// There is one for each of the question's prints.
    pub known: Vec<Holding>,
}

impl End {
    fn message(&self) -> Message {
        let known = self.known.iter().map(|held| held.0);
        let bytes = self.salt.into_iter().chain(id_bytes(self.next)).chain(known);
        Message::Optional(LIST_END, bytes.collect())
    }

    pub fn read(mut bytes: &[u8]) -> Option<Self> {
        let (salt, next) = (take(&mut bytes)?, take_id(&mut bytes)?);
        Some(Self { salt, next, known: bytes.iter().copied().map(Holding).collect() })
    }
}

fn print(salt: Salt, header: &Header) -> Print {
    let hash = blake3::Hasher::new().update(&salt).update(&header.to_bytes()).finalize();
    hash.as_bytes().as_chunks().0[0]
}

pub(super) fn id_bytes(id: BlockId) -> impl Iterator<Item = u8> {
    id.slot.to_be_bytes().into_iter().chain(*id.root.as_bytes())
}

pub(super) fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

pub(super) fn take_id(bytes: &mut &[u8]) -> Option<BlockId> {
    Some(BlockId { slot: Slot::from_be_bytes(take(bytes)?), root: Root::from_bytes(take(bytes)?) })
}
