//! A recipe's bytes, which `docs/recipes.md` specifies.
//!
//! Every count and length is checked against the block's length before anything is allocated for it.
//! The literals stay packed until a draft is made, and are then unpacked straight into it.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use swell_codec::Layout;

use crate::cache::MAX_BATCHES;
use crate::column::{Lengths, Malformed, Reader, put_column, put_number};
use crate::framing::Framing;
use crate::item::Digest;
use crate::plan::{Plan, Reference, Step};
use crate::{BatchId, MIN_ITEM_BYTES};

/// Makes a recipe's short ids its own. Nobody may know it before the block's items are chosen.
pub type Salt = [u8; 16];

/// A short id misleads only a node that lacks its item, and has another with that id and length. With
/// 500 items lacking and 300,000 cached, all of one length, that is one node in 7,000.
pub(crate) const ID_BYTES: usize = 5;

/// The bits of a step's kind.
const AHEAD: u8 = 1;
const PREFIXED: u8 = 2;

/// More than any slot's space holds.
const MAX_AHEAD_ITEMS: usize = 1 << 28;

/// Gives items their short ids. A receiver does that for its whole cache, so it must be fast.
///
/// It is multiply-shift hashing, which is universal: whatever two digests are, few salts make them collide.
pub(crate) struct ShortIds([u128; 2]);

impl ShortIds {
    pub fn new(salt: &Salt) -> Self {
        let key = blake3::derive_key("swell 2 short ids", salt);
        let factors = key.as_chunks().0;
        Self([factors[0], factors[1]].map(u128::from_le_bytes))
    }

    pub fn of(&self, digest: &Digest) -> u64 {
        let digest = u128::from_le_bytes(*digest);
        let (low, high) = (u128::from(digest as u64), digest >> 64);
        let sum = self.0[0].wrapping_mul(low).wrapping_add(self.0[1].wrapping_mul(high));
        (sum >> (128 - 8 * ID_BYTES)) as u64
    }
}

/// A recipe that is well formed and fits its block's length. It may still be false. Clones share it.
#[derive(Clone)]
pub struct Recipe(pub(crate) Arc<Parsed>);

pub(crate) struct Parsed {
    pub salt: Salt,
    /// Each batch, and how many items it has.
    pub batches: Vec<(BatchId, u32)>,
    pub plan: Plan,
    /// For each span, the length of its literals, and their stored bytes.
    pub literals: Vec<(usize, Bytes)>,
}

/// All of a recipe but its literals, which follow as a column for each span.
pub(crate) fn write_head(salt: &Salt, batches: &[(BatchId, u32)], plan: &Plan) -> Vec<u8> {
    let mut out = salt.to_vec();
    out.push(plan.framing as u8);
    put_number(&mut out, plan.longest_literal);
    put_number(&mut out, batches.len());
    for (id, items) in batches {
        out.extend(id.0);
        put_number(&mut out, *items as usize);
    }

    let total = batches.iter().map(|(_, items)| items).sum();
    let (mut kinds, mut gaps, mut lengths) = (Vec::new(), Lengths::default(), Lengths::default());
    let (mut ids, mut jumps, mut next) = (Vec::new(), vec![Vec::new(); jump_bytes(total)], 0);
    for (number, step) in plan.steps.iter().enumerate() {
        let mut kind = if step.prefix().is_empty() { 0 } else { PREFIXED };
        match step.reference {
            Reference::Known(id) => ids.extend_from_slice(&id.to_le_bytes()[..ID_BYTES]),
            Reference::Ahead(item) => {
                kind |= AHEAD;
                // Items that are in the order of their sending cost next to nothing.
                let jump = (item + total - next) % total;
                jumps.iter_mut().zip(jump.to_le_bytes()).for_each(|(plane, byte)| plane.push(byte));
                next = item + 1;
            }
        }
        kinds.push(kind);
        gaps.push(plan.gap(number).len());
        lengths.push(step.item().len());
    }
    put_number(&mut out, plan.steps.len());
    put_column(&mut out, &kinds);
    gaps.put(&mut out);
    lengths.put(&mut out);
    out.extend(ids);
    jumps.iter().for_each(|plane| put_column(&mut out, plane));
    out
}

/// How many bytes a number below `total` takes.
fn jump_bytes(total: u32) -> usize {
    (u32::BITS - total.saturating_sub(1).leading_zeros()).div_ceil(8) as usize
}

impl Recipe {
    /// Reads a recipe from a peer, for a block of this layout.
    pub fn parse(bytes: Bytes, layout: Layout) -> Result<Self, Malformed> {
        let block_bytes = layout.block_bytes() as usize;
        let mut reader = Reader(&bytes);
        let salt = reader.array()?;
        let framing = Framing::ALL[reader.number(Framing::ALL.len() - 1)?];
        let longest_literal = reader.number(block_bytes)?;
        let (mut batches, mut total) = (Vec::new(), 0);
        for _ in 0..reader.number(MAX_BATCHES)? {
            let (id, items) = (BatchId(reader.array()?), reader.number(MAX_AHEAD_ITEMS - total)?);
            batches.push((id, items as u32));
            total += items;
        }
        let steps = read_steps(&mut reader, block_bytes, framing, total as u32)?;
        let plan = Plan { layout, framing, longest_literal, steps };
        let mut literals = Vec::new();
        for span in 0..plan.spans() {
            let len = plan.literals_in(plan.span(span)).map(|part| part.len()).sum();
            literals.push((len, bytes.slice_ref(reader.column_of(len)?.stored)));
        }
        reader.end()?;
        Ok(Self(Arc::new(Parsed { salt, batches, plan, literals })))
    }

    /// How many parity chunks a node needs that has just the items for which `is_held` is true. It is
    /// given each item's place in the block. With this, a simulator needs no caches.
    pub fn need_if(&self, mut is_held: impl FnMut(Range<usize>) -> bool) -> u32 {
        self.0.plan.holes(|_, step| !is_held(step.item())).need()
    }

    /// The batches that it was made with. A node that gets one of them later may need less parity.
    pub fn batches(&self) -> impl Iterator<Item = BatchId> {
        self.0.batches.iter().map(|&(id, _)| id)
    }
}

fn read_steps(
    reader: &mut Reader,
    block_bytes: usize,
    framing: Framing,
    ahead_items: u32,
) -> Result<Vec<Step>, Malformed> {
    let count = reader.number(block_bytes / MIN_ITEM_BYTES)?;
    let kinds = reader.column_of(count)?.unpack()?;
    let (gaps, lengths) = (reader.lengths(count)?, reader.lengths(count)?);
    let ahead = kinds.iter().filter(|&kind| kind & AHEAD != 0).count();
    if kinds.iter().any(|&kind| kind > AHEAD | PREFIXED) || (ahead > 0 && ahead_items == 0) {
        return Err(Malformed("a reference is of no known kind, or has no batch"));
    }
    let mut ids = Reader(reader.bytes((count - ahead) * ID_BYTES)?);
    let mut jumps = vec![0; ahead];
    for plane in 0..jump_bytes(ahead_items) {
        let bytes = reader.column_of(ahead)?.unpack()?;
        jumps
            .iter_mut()
            .zip(&*bytes)
            .for_each(|(jump, &byte)| *jump |= u32::from(byte) << (8 * plane));
    }

    let (mut steps, mut jumps) = (Vec::with_capacity(count), jumps.into_iter());
    let (mut end, mut next) = (0, 0);
    for ((&kind, gap), length) in kinds.iter().zip(gaps).zip(lengths) {
        let reference = if kind & AHEAD == 0 {
            let mut id = [0; 8];
            id[..ID_BYTES].copy_from_slice(ids.bytes(ID_BYTES)?);
            Reference::Known(u64::from_le_bytes(id))
        } else {
            let jump = jumps.next().filter(|&jump| jump < ahead_items);
            let item = (next + jump.ok_or(Malformed("an item is in no batch"))?) % ahead_items;
            next = item + 1;
            Reference::Ahead(item)
        };
        let prefix = if kind & PREFIXED == 0 { 0 } else { framing.prefix(length).len() as u32 };
        // No term reaches 2^29, so nothing overflows.
        let (gap_end, start) = (end + gap, end + gap + prefix);
        end = start + length;
        if (length as usize) < MIN_ITEM_BYTES || end as usize > block_bytes {
            return Err(Malformed("an item is too short, or is not in the block"));
        }
        steps.push(Step { gap_end, start, end, reference });
    }
    Ok(steps)
}

impl fmt::Debug for Recipe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Recipe({} items of {} bytes)",
            self.0.plan.steps.len(),
            self.0.plan.block_bytes()
        )
    }
}
