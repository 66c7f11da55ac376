//! Gives Swell each epoch's validator set.
//!
//! Every set names its last slot, so a node that has missed one signs nothing until it has it. This chain's
//! validators never change. A real one would read each epoch's from its state.

use std::sync::Arc;

use anyhow::Result;
use swell_node::{Node, Slot, ValidatorSet};
use tokio::sync::Mutex;

/// Longer than any retention, so that a restart needs only one epoch that has ended.
const VIEWS_PER_EPOCH: u64 = 25_000;

/// These validators' set for one epoch.
pub fn set_of(validators: &ValidatorSet, epoch: u64) -> ValidatorSet {
    let first_slot = epoch * VIEWS_PER_EPOCH;
    ValidatorSet { first_slot, ..validators.clone() }.ending_with(first_slot + VIEWS_PER_EPOCH - 1)
}

/// Where the set of a view's epoch begins.
pub fn first_slot_of_set(view: Slot) -> Slot {
    view - view % VIEWS_PER_EPOCH
}

#[derive(Clone)]
pub struct Epochs {
    node: Node,
    validators: Arc<ValidatorSet>,
    /// The first epoch whose set this process has not given.
    next: Arc<Mutex<u64>>,
}

impl Epochs {
    /// `node` was started with the set of epoch 0.
    pub fn new(node: Node, validators: ValidatorSet) -> Self {
        Self { node, validators: validators.into(), next: Mutex::new(1).into() }
    }

    /// Returns once Swell has the sets of a view's epoch and of those on either side.
    pub async fn give_sets_around(&self, view: Slot) -> Result<()> {
        let (current, mut next) = (view / VIEWS_PER_EPOCH, self.next.lock().await);
        for epoch in current.saturating_sub(1).max(*next)..=current + 1 {
            self.node.set_validators(set_of(&self.validators, epoch)).await?;
            *next = epoch + 1;
        }
        Ok(())
    }
}
