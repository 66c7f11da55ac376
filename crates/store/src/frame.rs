//! The envelope of everything on disk that the commitment does not cover.
//!
//! A frame is a magic number, a length, a payload and a keyed hash. The key is secret because
//! recovery searches damaged files for frames, and those files are mostly chunks that a hostile
//! proposer chose. The hash also covers the frame's place, so a misdirected write counts as damage.

use std::collections::HashSet;
use std::io;

use swell_protocol::wire::Field;
use swell_protocol::{ChainId, SecretKey};

use crate::disk::{Disk, File, PAGE_BYTES, read_if_there};

pub(crate) const MAGIC: &[u8; 4] = b"swl1";
const PREFIX_BYTES: usize = MAGIC.len() + size_of::<u32>();

/// The longest payload is a manifest with a certificate of 10,000 receipts.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 64 << 20;

/// A search of a file gives up for now after so many failed reads, since each may take seconds.
pub(crate) const MAX_FAILED_PAGES: usize = 64;

/// What files say of who wrote them. A later one outweighs an earlier.
#[derive(Debug)]
pub(crate) enum Mark {
    /// Nothing, since they are empty or ruined.
    None,
    /// Nothing yet.
    Unread(io::Error),
    /// A frame is whole, since two copies agree, and has not our seal.
    Anothers,
    /// A frame has our seal, which no other key could have made.
    Ours,
}

impl Mark {
    pub fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Ours, _) | (_, Self::Ours) => Self::Ours,
            (Self::Anothers, _) | (_, Self::Anothers) => Self::Anothers,
            (Self::None, mark) | (mark, _) => mark,
        }
    }
}

/// Makes and checks frames.
#[derive(Clone)]
pub(crate) struct Seal([u8; 32]);

impl Seal {
    /// A seal with a key of its own, from which nothing can be learnt of `secret`.
    pub fn new(chain: &ChainId, secret: &SecretKey) -> Self {
        Self(blake3::derive_key("swell 1 store", &[chain.0, secret.to_bytes()].concat()))
    }

    /// The seal of a format that anyone may read.
    pub fn public() -> Self {
        Self([0; 32])
    }

    /// The length of a frame around so many bytes.
    pub const fn framed_bytes(payload_bytes: usize) -> usize {
        PREFIX_BYTES + payload_bytes + blake3::OUT_LEN
    }

    /// The frame that holds `payload` at this offset of the file with this name.
    pub fn frame(&self, name: &str, offset: u64, payload: &[u8]) -> Vec<u8> {
        let len = (payload.len() as u32).to_le_bytes();
        [MAGIC, &len, payload, self.tag(name, offset, payload).as_bytes()].concat()
    }

    /// The payload of the frame at `offset`, if an intact one is there. An error proves nothing, so
    /// nothing may be deleted, overwritten or called missing because of it.
    pub fn read(&self, file: &dyn File, name: &str, offset: u64) -> io::Result<Option<Vec<u8>>> {
        let frame = Self::read_unchecked(file, offset)?;
        let frame = frame.filter(|(payload, tag)| self.tag(name, offset, payload) == tag[..]);
        Ok(frame.map(|(payload, _)| payload))
    }

    /// Who wrote a file whose frames are there twice. It reads every page, until one has our seal.
    pub fn mark(&self, file: &dyn File, name: &str) -> io::Result<Mark> {
        let (mut mark, mut seen, mut failures) = (Mark::None, HashSet::new(), 0);
        for at in (0..file.bytes()?).step_by(PAGE_BYTES) {
            match Self::read_unchecked(file, at) {
                Ok(Some((payload, tag))) if self.tag(name, at, &payload) == tag[..] => {
                    return Ok(Mark::Ours);
                }
                Ok(Some((payload, _))) if !seen.insert(blake3::hash(&payload)) => {
                    mark = Mark::Anothers;
                }
                Ok(_) => {}
                Err(error) => (mark, failures) = (mark.or(Mark::Unread(error)), failures + 1),
            }
            if failures == MAX_FAILED_PAGES {
                break;
            }
        }
        Ok(mark)
    }

    /// The payload and the tag of whatever looks like a frame at `offset`.
    fn read_unchecked(file: &dyn File, offset: u64) -> io::Result<Option<(Vec<u8>, Vec<u8>)>> {
        let mut prefix = [0; PREFIX_BYTES];
        let is_there = read_if_there(file, offset, &mut prefix)?;
        let [.., a, b, c, d] = prefix;
        let len = u32::from_le_bytes([a, b, c, d]) as usize;
        if !is_there || !prefix.starts_with(MAGIC) || len > MAX_PAYLOAD_BYTES {
            return Ok(None);
        }
        // A damaged length must not have more allocated than the file has.
        if len > PAGE_BYTES && offset + len as u64 > file.bytes()? {
            return Ok(None);
        }
        let mut payload = vec![0; len + blake3::OUT_LEN];
        let is_there = read_if_there(file, offset + PREFIX_BYTES as u64, &mut payload)?;
        let tag = payload.split_off(len);
        Ok(is_there.then_some((payload, tag)))
    }

    /// What shows that `payload` was written at this offset of the file with this name.
    pub fn tag(&self, name: &str, offset: u64, payload: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(name.as_bytes()).update(&[0]).update(&offset.to_le_bytes());
        hasher.update(payload).finalize()
    }
}

/// A file of one frame, which is overwritten in place and never synced.
pub(crate) struct Note {
    pub name: &'static str,
    /// Stands for the name in the frame's tag, so that a file of another format reads as empty.
    pub label: &'static str,
    /// If there are several, each must fit a page.
    pub copies: usize,
}

impl Note {
    /// Reads the first intact copy. Gives nothing if the file is missing, or every copy is damaged.
    pub fn read<T: Field>(&self, disk: &dyn Disk, seal: &Seal) -> io::Result<Option<T>> {
        let file = match disk.open(self.name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut outcome = Ok(None);
        for at in (0..).step_by(PAGE_BYTES).take(self.copies) {
            match seal.read(&*file, self.label, at) {
                Ok(Some(payload)) => return Ok(T::decoded(&payload).ok()),
                Ok(None) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    pub fn write<T: Field>(&self, disk: &dyn Disk, seal: &Seal, value: &T) -> io::Result<()> {
        let mut pages = Vec::new();
        for _ in 0..self.copies {
            pages.extend(seal.frame(self.label, pages.len() as u64, &value.encoded()));
            // Only a whole page mends a bad sector.
            pages.resize(pages.len().next_multiple_of(PAGE_BYTES), 0);
        }
        disk.create(self.name)?.write_at(0, &pages)
    }
}

/// The items of a payload in which each follows its length, as one byte.
pub(crate) fn items(mut payload: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let bytes = *payload.split_off_first()?;
        payload.split_off(..usize::from(bytes))
    })
}
