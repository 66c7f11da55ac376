//! Bytes that a validator already has do not travel again, and the rest travel compressed.
//!
//! Each node has a [`Cache`] of [`Item`]s, which are usually transactions. Some are *known*: the chain
//! got them by its own gossip. Others were sent *ahead* by a coming proposer, in [`Batch`]es. The
//! proposer finds these in its block's raw bytes, and makes a [`Recipe`] of references and of the bytes
//! between them. A receiver looks the references up, and assembles a [`Draft`](swell_codec::Draft).
//! What it lacks are holes, which a few of the block's parity chunks mend.
//!
//! A recipe is only a hint. It may be false, or made to waste time, and only a matching root makes a
//! block of it. Parsing and assembling take time and memory in proportion to the block's length,
//! whatever the input. `docs/recipes.md` specifies the formats.
//!
//! The crate is pure: no clock, no I/O and no randomness. Large jobs are spread over the rayon pool
//! that they are called in, and their results do not depend on its size.
//!
//! ```
//! use swell_recipe::{Batch, Cache, Item, Limits, Options, Recipe};
//!
//! let limits = Limits::new(swell_recipe::DEFAULT_CACHE_BYTES, 16_000_000);
//! let (mut proposer, mut receiver) = (Cache::new(limits, [1; 32]), Cache::new(limits, [2; 32]));
//! let transactions = Vec::from_iter((0..2000u32).map(|n| *blake3::hash(&n.to_be_bytes()).as_bytes()));
//!
//! // Before slot 7, its proposer sends out what it has collected.
//! proposer.queue_ahead(7, &Vec::from_iter(transactions.iter().map(|bytes| Item::new(bytes))))?;
//! let packed = proposer.pack_ahead(7, 1_000_000).expect("items are queued");
//! receiver.add_batch(7, Batch::unpack(&packed.blob, limits.ahead_bytes)?);
//!
//! // It publishes them in another order, and only the recipe has to travel.
//! let block = Vec::from_iter(transactions.into_iter().rev().flatten());
//! let encoded = swell_codec::encode(block.into())?;
//! let made = proposer.make(7, &encoded.block(), &Options::new([3; 16])).recipe.expect("it pays");
//! assert!(made.bytes.len() < 1000 && made.parity == 0);
//!
//! let recipe = Recipe::parse(made.bytes, encoded.commitment().layout())?;
//! let draft = receiver.look_up(7, &recipe).draft()?;
//! assert_eq!(draft.need(), 0);
//! let rebuilt = draft.finish(&encoded.commitment(), Default::default()).expect("the root matches");
//! assert_eq!(rebuilt.block(), encoded.block());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod assembly;
mod batch;
mod cache;
mod column;
mod finder;
mod framing;
mod item;
mod make;
mod plan;
mod recipe;
mod shelf;
pub mod slice;

pub use assembly::Assembly;
pub use batch::{Batch, BatchId};
pub use cache::{Cache, DEFAULT_CACHE_BYTES, Limits, NoRoom, Packed, Usage};
pub use column::Malformed;
pub use item::{Item, MAX_ITEM_BYTES, MIN_ITEM_BYTES};
pub use make::{Made, Options, Outcome};
pub use recipe::{Recipe, Salt};

/// A slot's number, as the protocol has it.
pub type Slot = u64;

/// A block is searched, compressed and assembled in spans of this length, each by one thread. A span
/// fits the processor's second-level cache.
const SPAN_BYTES: usize = 1 << 20;
