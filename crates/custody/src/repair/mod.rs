//! The parts of repair, which is anti-entropy between this node's ledger and its peers'.
//!
//! [`Passes`] walks through peers' lists. A header
//! that this node cannot judge waits among the [`Candidates`]. [`Jobs`] is what is owed
//! minus what is held, and decides which fetches run and which of them readiness waits for. The [`Locator`] finds
//! the holders of blocks that are in no list.

mod candidates;
mod jobs;
mod locator;
mod passes;
mod table;

pub use candidates::{Candidate, Candidates, Fate, Lister};
pub use jobs::{Asked, Jobs};
pub use locator::Locator;
pub use passes::Passes;
pub use table::Need;
