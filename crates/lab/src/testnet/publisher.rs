//! Takes each block through a run: the publish call, every client's first request, and the count
//! of its bytes.
//!
//! Everything costly is done before a block's clock starts. The harness makes the bytes, their root
//! and their digest in the quiet end of the slot before, so that from the publish call on it only
//! copies and compares.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;

use super::harness::{Harness, locked};
use super::node::Node;
use super::publication::Variant;
use super::streaming::Streaming;
use super::window::window_end;
use crate::history::Event;
use crate::plan::{Action, Conduct, Slots};

/// How long before its publish a block is made.
const PREPARE_AHEAD: Duration = Duration::from_millis(1500);
/// How long a publish call waits for its block to be dispersed.
pub const DISPERSE_WITHIN: Duration = Duration::from_secs(12);
/// How often to look whether a block's line of progress is due.
const PROGRESS_POLL: Duration = Duration::from_millis(100);

impl Harness {
    /// Does this machine's part for one block: the publish, the clients, and counting the bytes.
    pub async fn carry(self: Arc<Self>, block: usize) -> Result<()> {
        let plan = &self.setup.plan;
        let planned = &plan.blocks[block];
        let publication = &self.publications[block];
        self.clock.until(planned.begins_at().saturating_sub(PREPARE_AHEAD)).await;
        let mut held = Vec::new();
        for variant in 0..planned.variants() {
            held.push(publication.expected(planned, variant).await);
        }
        let root = publication.variants(planned).await[0].commitment.root();
        let (honest, given) = (plan.honest(), planned.decoy().unwrap_or(held[0].bytes.clone()));

        let stream = self.clone().begin_stream(block, given.clone()).await?;
        self.clock.until(planned.at).await;
        self.open_window(block, self.counts_at(block, planned.at)?);
        let publish = async {
            let Some(proposer) = self.node(planned.proposer) else { return Ok(()) };
            self.publish(proposer, block, given, stream).await
        };
        let deliver = async {
            // The publish call goes first.
            tokio::task::yield_now().await;
            let asks = |node: &&Node| {
                honest[node.index] && plan.askers(planned).any(|it| it == node.index)
            };
            for node in self.nodes().filter(asks) {
                let on_time = node.index != planned.proposer
                    && !plan.is_follower(node.index)
                    && node.condition.borrow().is_live();
                publication.awaited.fetch_add(on_time.into(), Ordering::Relaxed);
                tokio::spawn(self.clone().first_fetch(node.index, block, on_time));
            }
            self.show_progress(block).await;
        };
        let count = self.record_window(block, root);
        let (published, (), counted) = tokio::join!(publish, deliver, count);
        published.and(counted)
    }

    async fn publish(
        self: &Arc<Self>,
        node: &Node,
        block: usize,
        bytes: Bytes,
        stream: Option<Streaming>,
    ) -> Result<()> {
        let planned = &self.setup.plan.blocks[block];
        let variants = self.publications[block].variants(planned).await;
        self.record(node.index, Event::PubStart { block });
        // The call answers only once the block is dispersed, and is then held to the first root.
        for (variant, Variant { commitment, digest, .. }) in (0..).zip(variants) {
            let (root, layout, digest) = (commitment.root().into(), commitment.layout(), *digest);
            let (n, k) = (layout.n(), layout.k());
            self.record(node.index, Event::PubRoot { block, variant, root, n, k, digest });
        }
        let call = async {
            let plan = &self.setup.plan;
            // The step that begins this slot is due at the same moment, and might come second.
            if plan.node.slots != Slots::Clock && !node.condition.borrow().lagging {
                node.api.begin_slot(plan, plan.slot_at(planned.at)).await?;
            }
            match stream {
                Some(stream) => stream.finish().await,
                None => {
                    node.api.publish(planned.slot, bytes, self.clock.real(DISPERSE_WITHIN)).await
                }
            }
        };
        let done = call.await.and_then(|root| {
            let right = root == variants[0].commitment.root() || !planned.conduct.is_honest();
            right.then_some(()).ok_or_else(|| anyhow!("it gave the wrong root, {root}"))
        });
        let error = done.err().map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| planned.conduct == Conduct::Honest) {
            eprintln!("Publishing block {} failed: {error}", block + 1);
        }
        self.publications[block].is_signed.store(error.is_none(), Ordering::Relaxed);
        let dies = error.is_none() && planned.conduct == Conduct::DiesWhenDispersed;
        self.record(node.index, Event::PubDone { block, error });
        if dies { self.apply(node, Action::Kill).await } else { Ok(()) }
    }

    async fn first_fetch(self: Arc<Self>, index: usize, block: usize, on_time: bool) {
        let answered = self.clone().obtain(index, block).await;
        let publication = &self.publications[block];
        if on_time {
            locked(&publication.answered).extend(answered);
            publication.awaited.fetch_sub(1, Ordering::Relaxed);
        }
    }

    /// Prints a line once every client here has the block, or the window has closed.
    async fn show_progress(&self, block: usize) {
        let (plan, publication) = (&self.setup.plan, &self.publications[block]);
        let planned = &plan.blocks[block];
        let closes = window_end(planned);
        while publication.awaited.load(Ordering::Relaxed) > 0 && self.clock.now() < closes {
            tokio::time::sleep(PROGRESS_POLL).await;
        }
        let mut times = locked(&publication.answered).clone();
        times.sort();
        let asked = times.len() + publication.awaited.load(Ordering::Relaxed);
        let after = |rank: usize| match times.get(rank) {
            Some(time) => format!("{:.2} s", time.saturating_sub(planned.at).as_secs_f64()),
            None => "-".into(),
        };
        eprintln!(
            "block {:>3}/{}  {:>5.1} MB from {:<4} answered at {}/{asked}  median {}  last {}",
            block + 1,
            plan.blocks.len(),
            planned.size_bytes as f64 / 1e6,
            planned.proposer,
            times.len(),
            after(asked / 2),
            after(asked.saturating_sub(1)),
        );
    }
}
