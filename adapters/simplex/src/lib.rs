//! Puts a Swell node under commonware's Simplex: consensus orders 32-byte roots, and Swell moves the blocks.
//!
//! | Simplex | Swell |
//! |---|---|
//! | a view | a slot |
//! | its leader | the slot's proposer |
//! | a payload | a root |
//! | propose | publish |
//! | vote yes, vote no, or not yet | available, invalid, or missing |
//!
//! 1. Start a [`Node`](swell_node::Node) with no genesis time. Its roster is in the order of Simplex's
//!    participants, and its turns are [`Leaders`].
//! 2. Implement [`Application`], which makes and judges a block's payload.
//! 3. Give Simplex an [`Adapter`] as its `automaton`, `relay` and `reporter`, on commonware's Tokio runtime.
//! 4. Run [`Archive::serve`] beside it, and read each finalised block with [`Archive::obtain`].
//!
//! `examples/chain` in Swell's repository does all four.

mod adapter;
mod archive;
mod place;
mod slots;

pub use adapter::{Adapter, Application, Error};
pub use archive::Archive;
pub use place::Place;
pub use slots::{Leaders, Slots};
