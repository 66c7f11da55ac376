//! Making less of a block travel: items that validators already have, and the recipe that names them.
//!
//! | module | its part |
//! |---|---|
//! | `batch` | a client's items, checked and cut into short runs |
//! | `planner` | decides which work is done next, and what the engine is told of it |
//!
//! Like [`turn`](crate::turn), nothing here does I/O or reads a clock, and the simulator runs it too.

mod batch;
mod planner;

pub use batch::{BadItems, Batch, MAX_ITEM_BYTES};
pub use planner::{Done, Planner, Tally, Work};
