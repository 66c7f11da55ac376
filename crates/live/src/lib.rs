//! Swell's live path: it moves one coded block to every validator, or fetches one by its root.
//!
//! [`Live`] is a state machine with no sockets, no clock and no ambient randomness. It knows nothing
//! of retention, expiry or the disk. Custody and signing steer it with the commands of
//! [`swell_types::seam`], and it answers them with reports.
//!
//! `Live` only routes. The work is done by parts. Each owns its state, reads other parts through
//! shared references, and changes them only by raising a `Signal`.
//!
//! | part | what it owns |
//! |---|---|
//! | `transfers` | the chunks in memory: seeding, checking, relaying and fetching. Start here to follow one |
//! | `egress` | pacing, and the account that pays for each byte |
//! | `catalog` | the headers of live slots, and the aliases that pieces carry |
//! | `stock` | a mirror of the chunks that custody can read |
//! | `fetches` | custody's orders for roots, and which of them starts next |
//! | `holders`, `watchers` | the two sides of asking links who has a root |
//! | `ahead` | this node's own items, until the network has confirmed them |
//! | `streams` | when this node's own streams are cut into slices |
//! | `dispersal` | the collection of receipts, and certificates |
//! | `overlay` | contacts and subscriptions |
//! | `links` | connections: acknowledgements, loss, ordered messages, dials |
//! | `capacity` | what the uplink and the downlink carry, and the grants |
//! | `repair` | the budget for all that is sent because something is late |
//! | `scores` | the one record of how peers have behaved |
//! | `serving` | the links of followers, and what each is still to be sent |
//! | `follower` | at a follower, the links to its upstreams and the blocks that come over them |
//!
//! [`explain`] only watches the parts, and keeps a record of each block for the operator.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "a test's own figures may panic"))]

mod ahead;
mod capacity;
mod catalog;
mod certificates;
mod coalescing;
mod cx;
mod dispersal;
mod egress;
pub mod explain;
mod fetches;
#[cfg(test)]
mod fixture;
mod follower;
mod holders;
mod io;
mod label;
mod ledbat;
mod links;
mod overlay;
mod peers;
mod repair;
mod router;
mod scores;
mod serving;
mod signal;
mod stock;
mod streams;
mod timing;
mod transfers;
mod tunable;
mod tuning;
mod watchers;

pub use crate::capacity::FAST_LINK;
pub use coalescing::Coalescing;
pub use io::{Cut, Input, Newcomer, Output, Welcome};
pub use router::Live;
// The parts name the shared types as `crate::Header` and so on.
use swell_types::*;
pub use tuning::{Tuning, TuningError};

/// The BLS work that a driver does for the live path.
pub mod bls {
    pub use crate::certificates::{Done, Job};
}
