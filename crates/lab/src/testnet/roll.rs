//! The operator who replaces disks, one at a time, by the procedure in the operator's guide.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::harness::Harness;
use super::node::Node;
use crate::history::{self, Event};
use crate::plan::{Action, DiskState, Replacement};

/// How often the operator looks at the node.
const LOOK_EVERY: Duration = Duration::from_millis(50);

impl Harness {
    /// Waits for the earlier replacements, and then replaces this validator's disk.
    pub async fn replace_disk(self: Arc<Self>, index: usize, how: Replacement) {
        let Some(node) = self.node(index) else { return };
        let _alone = self.roll.lock().await;
        if let Err(error) = self.replace(node, how).await {
            self.record_crash(node, format!("{error:#}"));
        }
    }

    async fn replace(self: &Arc<Self>, node: &Node, how: Replacement) -> Result<()> {
        let is_near_turn = || self.setup.plan.is_near_turn(node.index, self.clock.now(), how);
        while is_near_turn() {
            sleep(LOOK_EVERY).await;
        }
        node.up().await;
        let started_s = self.clock.now().as_secs_f64();
        if how.drain {
            self.apply(node, Action::Drain(true)).await?;
            while is_near_turn() || !node.api.status().await.is_ok_and(|it| it.swarm.safe_to_wipe) {
                sleep(LOOK_EVERY).await;
            }
            self.record(node.index, Event::SafeToWipe);
        }
        self.apply(node, Action::Stop).await?;
        if !how.offline.is_zero() {
            self.apply(node, Action::BlackHole).await?;
        }
        self.apply(node, Action::Restart(DiskState::Emptied)).await?;
        if !how.offline.is_zero() {
            sleep(self.clock.real(how.offline)).await;
            self.apply(node, Action::Heal).await?;
        }
        while !node.api.passes("/readyz").await {
            sleep(LOOK_EVERY).await;
        }
        self.record_custody(node).await;
        self.record(node.index, Event::Replaced { started_s });
        Ok(())
    }

    /// Records what a node lists now that it is ready. A listing that fails counts as empty.
    async fn record_custody(&self, node: &Node) {
        let published = self.publications.iter().flat_map(|it| it.commitments());
        let supplied = self.setup.plan.supplies.iter().map(|it| it.encoded().commitment());
        let mut stored = BTreeMap::new();
        for root in Vec::from_iter(published.chain(supplied).map(|it| it.root())) {
            let chunks = node.api.custody(root).await.unwrap_or_default();
            stored.insert(root.into(), history::ranges(chunks));
        }
        self.record(node.index, Event::Ready { stored });
    }
}
