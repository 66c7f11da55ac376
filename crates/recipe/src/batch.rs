//! The items that a coming proposer sends out at one time.
//!
//! A recipe names a batch once, by its hash, and then an item by its number. That takes two bytes
//! where a short id takes five, and the receiver need not hash or index the items.

use std::fmt;
use std::sync::Arc;

use crate::column::{Lengths, Malformed, Reader, put_column, put_number};
use crate::{Item, MAX_ITEM_BYTES, MIN_ITEM_BYTES};

/// The start of the hash of a packed batch. Only its proposer could aim for a collision, and would
/// spoil its own recipe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(pub(crate) [u8; 8]);

impl BatchId {
    pub(crate) fn of(blob: &[u8]) -> Self {
        Self(*blake3::hash(blob).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// A batch that has been unpacked. Clones share it.
#[derive(Clone)]
pub struct Batch(Arc<Unpacked>);

struct Unpacked {
    id: BatchId,
    /// Where each item begins, and where the last ends.
    bounds: Vec<u32>,
    items: Vec<u8>,
}

/// What an item of this length takes of a slot's space: itself, and its place in the batch.
pub(crate) fn space_for(len: usize) -> usize {
    len + size_of::<u32>()
}

/// The blob that carries these items. It is at most [`FIXED_BYTES`] longer than their space.
pub(crate) fn pack(items: &[&Item]) -> Vec<u8> {
    let (mut blob, mut lengths) = (Vec::new(), Lengths::default());
    items.iter().for_each(|item| lengths.push(item.bytes().len()));
    put_number(&mut blob, items.len());
    lengths.put(&mut blob);
    put_column(&mut blob, &Vec::from_iter(items.iter().map(|item| item.bytes())).concat());
    blob
}

/// A count and the heads of three columns: seven numbers.
pub(crate) const FIXED_BYTES: usize = 7 * 5;

impl Batch {
    /// Unpacks a blob from a peer, unless its items would take more than `max_bytes` of space.
    pub fn unpack(blob: &[u8], max_bytes: usize) -> Result<Self, Malformed> {
        let max_bytes = max_bytes.min(u32::MAX as usize);
        let mut reader = Reader(blob);
        let count = reader.number(max_bytes / space_for(MIN_ITEM_BYTES))?;
        let (mut bounds, mut end, mut space) = (Vec::with_capacity(count + 1), 0, 0);
        bounds.push(0);
        for len in reader.lengths(count)? {
            space += space_for(len as usize);
            if !(MIN_ITEM_BYTES..=MAX_ITEM_BYTES).contains(&(len as usize)) || space > max_bytes {
                return Err(Malformed("an item is too short, or does not fit"));
            }
            end += len;
            bounds.push(end);
        }
        let items = reader.column_of(end as usize)?;
        reader.end()?;
        let items = items.unpack()?.into_owned();
        Ok(Self(Arc::new(Unpacked { id: BatchId::of(blob), bounds, items })))
    }

    /// What recipes call it.
    pub fn id(&self) -> BatchId {
        self.0.id
    }

    /// Its items, in order.
    pub fn items(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.0.bounds.windows(2).map(|ends| &self.0.items[ends[0] as usize..ends[1] as usize])
    }

    /// What it takes of its slot's space.
    pub fn space(&self) -> usize {
        self.0.items.len() + space_for(0) * self.items().len()
    }

    pub(crate) fn item(&self, number: usize) -> Option<&[u8]> {
        let &[start, end] = self.0.bounds.get(number..)?.first_chunk()?;
        Some(&self.0.items[start as usize..end as usize])
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Batch({:016x}, {} items)", u64::from_be_bytes(self.id().0), self.items().len())
    }
}
