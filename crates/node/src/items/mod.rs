//! Making less of a block travel: items that validators already have, and the recipe that names them.
//!
//! | module | its part |
//! |---|---|
//! | `batch` | a client's items, checked and cut into short runs |
//! | `planner` | decides which work is done next, and what the engine is told of it |
//! | `stock` | does that work, with `swell-recipe` |
//! | `streams` | the same for blocks that travel in slices |
//!
//! Like [`turn`](crate::turn), nothing here does I/O or reads a clock, and the simulator runs it too.

mod batch;
mod planner;
mod stock;
pub mod streams;

pub use batch::{BadItems, Batch, MAX_ITEM_BYTES};
pub use planner::{Done, Planner, Tally, Work};
pub use stock::{Draft, Hint, Settings, Stock};
pub use swell_recipe::Usage;
