//! The parts of repair, which is anti-entropy between this node's ledger and its peers'.
//!
//! [`Passes`] walks through peers' lists, and [`Digests`] keeps that cheap where they agree with this
//! node's. A header that this node cannot judge waits among the [`Candidates`]. [`Jobs`] is what is owed
//! minus what is held, and decides which fetches run and which of them readiness waits for. The [`Locator`] finds
//! the holders of blocks that are in no list.

mod candidates;
mod digests;
mod jobs;
mod locator;

mod passes;

pub use candidates::{Candidate, Candidates};
pub use digests::Digests;
pub use jobs::{Jobs, Need};
pub use locator::Locator;

pub use passes::Passes;
