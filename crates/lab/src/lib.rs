//! Swell's lab: describe a network, run Swell on it, and check what happened.
//!
//! A [`scenario`] is what a person writes. With a seed it resolves to a [`plan`], which leaves
//! nothing to choose. A runner executes the plan and records a [`history`], and everything that is
//! said about the run afterwards is computed from that history alone.

pub mod adversary;
mod asking;
pub mod chain;
pub mod check;
pub mod disk;
mod facts;
pub mod finish;
pub mod history;
pub mod links;
mod naming;
pub mod plan;
mod report;
pub mod scenario;
pub mod search;
pub mod sim;
pub mod summary;
#[cfg(target_os = "linux")]
pub mod testnet;
