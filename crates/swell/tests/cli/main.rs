//! The commands, run as an operator runs them. They are one program, so that it is linked once and
//! its tests wait side by side.

mod chain;
mod clients;
mod commands;
mod common;
mod disks;
mod endings;
mod explain;
mod following;
mod inputs;
mod mistakes;
mod operating;
mod proposers;
mod reloads;
mod remote;
mod roster;
mod sets;
mod slices;
#[path = "../../../node/tests/common/slow_motion.rs"]
mod slow_motion;
mod streams;
mod upgrade;
