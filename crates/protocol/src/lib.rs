//! Swell's protocol, as a state machine with no sockets, no clock and no ambient randomness.
//!
//! A driver (the node, or the simulator) feeds a [`Swarm`] with [`Input`]s, and polls it for
//! [`Packet`](wire::Packet)s to send and [`Output`]s to act on. [`Engine`] is that contract.
//!
//! The swarm joins three parts, which cannot import each other and exchange only the values of [`seam`]:
//!
//! | part | job |
//! |---|---|
//! | [`live`] | moves one coded object to everybody, or fetches one by its root |
//! | [`custody`] | what this node owes, its repair, and its answers |
//! | [`signing`] | whether a slot may be signed |
//!
//! From what those know, it decides its own [readiness](Swarm::readiness) and the [`Reply`] to each client's [`Query`].
//! Its [`addresses`] say where to dial the peers that have moved. [`tips`] stand in for a follower's chain, and [`bulletins`]
//! for its links to its upstreams.

pub mod addresses;
pub mod bulletins;
mod engine;
mod knowledge;
mod lost;
mod queries;
mod query;
mod relay;
mod swarm;
pub mod timings;
pub mod tips;
mod vouching;

pub use engine::{Engine, Input, Output};
pub use knowledge::Faults;
pub use lost::LostBlocks;
pub use queries::MAX_QUERIES;
pub use query::*;
pub use swarm::Swarm;
pub use swell_live::{Tuning, TuningError, explain};
pub use swell_types::*;
pub use {swell_custody as custody, swell_live as live, swell_signing as signing};
