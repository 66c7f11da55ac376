//! Plays the chain's mempool: before a block of items, every client tells its node of the public
//! ones, and the proposer's sends the others ahead. The items reach the clients by no link.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use super::harness::Harness;
use super::publication::off_thread;
use super::window::Counts;
use crate::plan::{Batch, Workload};

/// How long before its first round a block's items are made.
const PREPARE_AHEAD: Duration = Duration::from_millis(1500);

impl Harness {
    /// Does this machine's part of one block's rounds, and opens its window if items go ahead.
    pub async fn collect_items(self: Arc<Self>, block: usize) -> Result<()> {
        let planned = &self.setup.plan.blocks[block];
        let rounds = planned.rounds();
        let Some(first) = rounds.first() else { return Ok(()) };
        self.clock.until(first.saturating_sub(PREPARE_AHEAD)).await;
        let owned = planned.clone();
        let workload = off_thread(move || owned.workload(0)).await;
        let workload = Arc::new(workload.expect("only a block of items has rounds"));
        for (round, &at) in rounds.iter().enumerate() {
            self.clock.until(at).await;
            // A node that is paused holds up no other, and no later round.
            let batch = workload.ahead(round);
            if !batch.items.is_empty() {
                tokio::spawn(self.clone().send_ahead(block, batch, self.counts_at(block, at)?));
            }
            for node in self.nodes().filter(|node| node.condition.borrow().is_up()) {
                tokio::spawn(self.clone().tell_known(node.index, workload.clone(), round));
            }
        }
        Ok(())
    }

    async fn send_ahead(self: Arc<Self>, block: usize, batch: Batch, before: Counts) {
        let planned = &self.setup.plan.blocks[block];
        // Another machine cannot know whether the proposer takes them.
        let Some(node) = self.node(planned.proposer) else {
            return self.open_window(block, before);
        };
        let outcome = node.api.ahead(planned.slot, &batch.items).await;
        if outcome.is_ok() && self.clock.now() < planned.at {
            self.open_window(block, before);
        }
        if let Some(error) = outcome.as_ref().err().filter(|_| node.condition.borrow().is_up()) {
            eprintln!("Sending items ahead of block {} failed: {error:#}", block + 1);
        }
        self.record(node.index, batch.event(block, outcome));
    }

    async fn tell_known(self: Arc<Self>, index: usize, workload: Arc<Workload>, round: usize) {
        let items = workload.known(&self.setup.plan, index, round);
        if let Some(node) = self.node(index).filter(|_| !items.is_empty())
            && let Err(error) = node.api.known(&items).await
            && node.condition.borrow().is_up()
        {
            eprintln!("Validator {index} refused known items: {error:#}");
        }
    }
}
