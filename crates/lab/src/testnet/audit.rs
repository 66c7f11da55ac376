//! Audits: a client reads back chunks that its node has acknowledged, and verifies them itself.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use swell_codec::Commitment;
use swell_protocol::RETAINED_SLOTS;
use tokio::time::{sleep, timeout};

use super::harness::{Harness, locked};
use super::node::Node;
use crate::history::{Event, Found};

/// How long an audit keeps trying for one chunk, as the promise allows.
const RETRY_FOR: Duration = Duration::from_secs(5);
const RETRY_EVERY: Duration = Duration::from_millis(500);

impl Harness {
    /// Reads some of the chunks that a node has acknowledged, of every root still in custody.
    pub async fn audit(self: Arc<Self>, index: usize, chunks_per_root: usize) {
        let Some(node) = self.node(index) else { return };
        let _in_progress = self.audits.read().await;
        // One at a time is gentle on the machine. Those that fail are then tried again together.
        let mut failed = Vec::new();
        for (commitment, chunk) in self.choose_chunks(node, chunks_per_root) {
            if !node.condition.borrow().is_up() {
                break;
            }
            let started = self.clock.now();
            match timeout(self.clock.real(RETRY_EVERY), node.api.chunk(commitment, chunk)).await {
                Ok(Ok(found)) if found != Found::Nothing => {
                    self.record_read(node, commitment, chunk, started, found);
                }
                _ => failed.push(self.persist(node, commitment, chunk)),
            }
        }
        join_all(failed).await;
    }

    fn choose_chunks(&self, node: &Node, per_root: usize) -> Vec<(Commitment, u32)> {
        let (plan, now) = (&self.setup.plan, self.clock.now());
        let mut rng = ChaCha8Rng::seed_from_u64(plan.seed ^ now.as_secs());
        rng.set_stream(node.index as u64);
        let acknowledged = locked(&node.acknowledged);
        let blocks = plan.blocks.iter().zip(&self.publications);
        let kept = blocks.filter(|(b, _)| now < plan.slot_start(b.slot + RETAINED_SLOTS));
        let mut chosen = Vec::new();
        for commitment in kept.flat_map(|(_, publication)| publication.commitments()) {
            let chunks = acknowledged.get(&commitment.root()).into_iter().flat_map(|c| c.iter());
            let chunks = chunks.choose_multiple(&mut rng, per_root);
            chosen.extend(chunks.into_iter().map(|chunk| (commitment, chunk)));
        }
        chosen
    }

    async fn persist(&self, node: &Node, commitment: Commitment, chunk: u32) {
        let started = self.clock.now();
        let tries = async {
            loop {
                match node.api.chunk(commitment, chunk).await {
                    Ok(Found::Nothing) | Err(_) => sleep(self.clock.real(RETRY_EVERY)).await,
                    Ok(found) => return found,
                }
            }
        };
        let found = timeout(self.clock.real(RETRY_FOR), tries).await.unwrap_or(Found::Nothing);
        self.record_read(node, commitment, chunk, started, found);
    }

    fn record_read(
        &self,
        node: &Node,
        of: Commitment,
        index: u32,
        started: Duration,
        found: Found,
    ) {
        let (root, started_s) = (of.root().into(), started.as_secs_f64());
        self.record(node.index, Event::ChunkRead { root, index, started_s, found });
    }
}
