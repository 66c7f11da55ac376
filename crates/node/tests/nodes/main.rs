//! Real nodes in the test's process. These tests are one program, so that it is linked once and they
//! wait side by side.

mod alone;
mod catching_up;
mod certificates;
mod chain;
#[path = "../common/mod.rs"]
mod common;
mod corrections;
mod damage;
mod disagreement;
mod doubted_sets;
mod followers;
mod handle;
#[cfg(feature = "http")]
mod http;
#[cfg(feature = "http")]
mod overload;
mod proposers;
mod recalled_proposers;
mod returns;
#[path = "../../../lab/tests/storage/rig.rs"]
#[expect(dead_code, reason = "the store's own tests use the rest")]
mod rig;
mod sequence;
mod set_in_force;
mod shared_guard;
mod signing;
mod silent_proposers;
#[cfg(feature = "http")]
mod slow_transfers;
mod streams;
mod terms;
mod unread;
