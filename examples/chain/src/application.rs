//! The chain's own part of proposing and voting. The crate `swell-simplex` does the rest.

use std::time::Duration;

use bytes::Bytes;
use swell_node::{Node, Root, Slot, unix_ms};
use swell_simplex::{Error, Place};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::block;
use crate::epochs::Epochs;
use crate::ledger::{Entry, Log, Tip};
use crate::mempool::Mempool;

#[derive(Clone)]
pub struct Application {
    pub node: Node,
    pub epochs: Epochs,
    pub mempool: Mempool,
    /// The least time between two proposals, and when the last one was seen.
    pub block_time: Duration,
    pub proposed_at: watch::Sender<Instant>,
    pub log: Log,
    /// The latest finalised block, for the ledger to follow.
    pub tip: watch::Sender<Tip>,
}

impl swell_simplex::Application for Application {
    async fn prepare(&self, slot: Slot) -> Result<(), Error> {
        Ok(self.epochs.give_sets_around(slot).await?)
    }

    fn first_slot_of_set(&self, slot: Slot) -> Option<Slot> {
        Some(crate::epochs::first_slot_of_set(slot))
    }

    async fn build(&self, place: Place) -> Result<Bytes, Error> {
        let due = *self.proposed_at.borrow() + self.block_time;
        tokio::time::sleep_until(due).await;
        // While the network has a backlog, a block keeps to Swell's advice.
        let swarm = self.node.status().await?.swarm;
        let advised = (swarm.backlog_s > 0.0).then_some(swarm.advised_block_bytes as usize);
        if let Some(bytes) = advised {
            self.log.write(&Entry::Advised { view: place.slot, bytes });
        }
        let payload = block::join(&self.mempool.take(advised));
        self.log.write(&Entry::Proposed { view: place.slot, unix_ms: unix_ms() });
        Ok(payload)
    }

    async fn on_proposal(&self, place: Place) -> Result<(), Error> {
        self.proposed_at.send_replace(Instant::now());
        if self.node.status().await?.next_turn == Some(place.slot + 1) {
            self.mempool.expect_turn(place.slot + 1).await;
        }
        Ok(())
    }

    async fn accepts(&self, place: Place, payload: Bytes) -> Result<bool, Error> {
        self.log.write(&Entry::Received { view: place.slot, unix_ms: unix_ms() });
        Ok(block::split(payload)
            .inspect(|transactions| self.mempool.remove(transactions))
            .is_some())
    }

    fn on_invalid(&self, place: Place, root: Root) {
        self.log.write(&Entry::Rejected { view: place.slot, root });
    }

    fn on_finalised(&self, view: Slot, root: Root) {
        self.tip.send_if_modified(|tip| tip.advance(Tip { view, root }));
    }
}
