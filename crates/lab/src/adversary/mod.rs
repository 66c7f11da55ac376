//! Liars, and the probe that watches for poison: [`Engine`]s wrapped around an honest swarm.
//!
//! A liar is as hard to tell from an honest validator as we can make it. The swarm inside keeps
//! its links, subscriptions and receipts in order, while the wrapper edits what leaves and adds
//! packets of its own. The simulator and the testnet use the same ones.
//!
//! | module | what it does |
//! |---|---|
//! | `role` | an attacker's strategy: which tactics are in force, and on whom |
//! | `liar` | the wrapper, which applies them |
//! | `edit` | what they do to the swarm's own packets |
//! | `pester` | the control traffic that they add, and what attackers tell each other |
//! | `control` | lies in the messages of custody and signing |
//! | `supply` | the pieces that they add: rival roots, dripped seeds and gifts |
//! | `stock` | a block or a blob that it has whole |
//! | `mislead` | false recipes, floods of blobs, and blobs for a chosen few |
//! | `crooked` | inconsistent encodings |
//! | `tap` | renumbers one link, so that added packets and messages look like any others |
//! | `probe` | no liar: it checks what its peers send |
//! | `census` | no liar either: it counts a node's links |
//!
//! `role`, `liar`, `crooked` and `census` know nothing of the wire's messages.
//!
//! Junk datagrams and strangers' handshakes attack the transport, so each runner makes those.

mod census;
mod control;
mod crooked;
mod edit;
mod liar;
mod mislead;
mod pester;
mod probe;
mod role;
mod stock;
mod supply;
mod tap;
mod trees;

use swell_protocol::Engine;

use crate::chain::Chain;
use crate::plan::Plan;
pub use census::Census;
pub use crooked::encoding;
pub use probe::{Checked, Probe};

/// Makes a validator's engine lie as the plan says, as relay and as proposer. An honest
/// validator's is returned as it is.
///
/// A crooked proposer is given a block to publish like any other, and sends out the
/// [`encoding`]s of that slot's block in its place.
pub fn wrap(
    engine: Box<dyn Engine>,
    plan: &Plan,
    validator: usize,
    chain: &Chain,
) -> Box<dyn Engine> {
    match role::Role::of(plan, validator, chain) {
        Some(role) => Box::new(liar::Liar::new(engine, role)),
        None => engine,
    }
}
