//! The validators' clients: they ask for blocks and listen to events.

use std::borrow::Borrow;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;
use swell_node::Event as Notice;
use swell_protocol::RETAINED_SLOTS;

use super::api::{Events, Expected, Refusal};
use super::harness::{Harness, locked};
use super::node::Node;
use crate::history::{Answer, Digest, Event};

/// The pause before a call that broke off or was refused is made again.
const RETRY_AFTER: Duration = Duration::from_millis(100);

impl Harness {
    /// Asks a node for a block until it is available or invalid, and says when that was. It gives
    /// up when the block has left custody, or when the plan says so.
    pub async fn obtain(self: Arc<Self>, index: usize, block: usize) -> Option<Duration> {
        let node = self.node(index)?;
        let plan = &self.setup.plan;
        let (planned, publication) = (&plan.blocks[block], &self.publications[block]);
        let asking = async {
            let variant = planned.variant_for(index);
            let root = publication.variants(planned).await[variant as usize].commitment.root();
            let expires = plan.slot_start(planned.slot + RETAINED_SLOTS);
            let expected = || publication.expected(planned, variant);
            self.keep_asking(node, root, plan.slot_to_name(planned), expires, expected).await
        };
        tokio::select! {
            answered = asking => answered,
            () = node.give_up.notified() => None,
        }
    }

    /// Asks a node for one of the plan's supplied blocks, as [`obtain`](Self::obtain) does.
    pub async fn obtain_supply(self: Arc<Self>, index: usize, supply: usize) {
        let Some(node) = self.node(index) else { return };
        let plan = &self.setup.plan;
        let encoded = plan.supplies[supply].encoded();
        let (root, bytes) = (encoded.commitment().root(), encoded.block());
        let expected = Expected { digest: Digest::of(&bytes), bytes };
        let expected = || std::future::ready(expected.clone());
        tokio::select! {
            _ = self.keep_asking(node, root, None, plan.supply_expires(supply), expected) => {}
            () = node.give_up.notified() => {}
        }
    }

    /// Makes the call for one of the plan's supplies, if the node is up.
    pub async fn supply(self: Arc<Self>, index: usize, supply: usize) {
        if let Some(node) = self.node(index).filter(|node| node.condition.borrow().is_up()) {
            let bytes = self.setup.plan.supplies[supply].encoded().block();
            let error = node.api.supply(bytes).await.err().map(|error| error.to_string());
            self.record(index, Event::Supplied { supply, error });
        }
    }

    /// Asks a node for a root that nobody has published, until the plan says to give up.
    pub async fn seek_absent(self: Arc<Self>, index: usize, root: Root) {
        let Some(node) = self.node(index) else { return };
        let plan = &self.setup.plan;
        let (timeout_s, timeout) = (plan.node.get_timeout_s, self.clock.real(plan.get_timeout()));
        let nothing = Expected { bytes: Default::default(), digest: Digest::of(&[]) };
        let asking = async {
            while self.clock.now() < plan.end {
                node.up().await;
                let asked = self.record(index, Event::GetStart { root: root.into(), timeout_s });
                let ended = ending(root, node.api.block(root, None, timeout, &nothing).await);
                ended.into_iter().for_each(|event| _ = self.record(index, event));
                self.clock.until(asked + plan.get_timeout()).await;
            }
        };
        tokio::select! {
            () = asking => {}
            () = node.give_up.notified() => {}
        }
    }

    async fn keep_asking<F: Future<Output: Borrow<Expected>>>(
        &self,
        node: &Node,
        root: Root,
        slot: Option<u64>,
        expires: Duration,
        expected: impl Fn() -> F,
    ) -> Option<Duration> {
        let (plan, index) = (&self.setup.plan, node.index);
        let (timeout_s, timeout) = (plan.node.get_timeout_s, self.clock.real(plan.get_timeout()));
        loop {
            node.up().await;
            let expected = expected().await;
            let asked = self.record(index, Event::GetStart { root: root.into(), timeout_s });
            if let Some(ended) =
                ending(root, node.api.block(root, slot, timeout, expected.borrow()).await)
            {
                let has_verdict =
                    matches!(ended, Event::GetEnd { answer, .. } if answer != Answer::Missing);
                let now = self.record(index, ended);
                if has_verdict {
                    return Some(now);
                }
            }
            self.clock.until(asked + RETRY_AFTER).await;
            if self.clock.now() >= expires.min(plan.end) {
                return None;
            }
        }
    }

    /// Records a node's events for as long as its process lives.
    pub async fn listen(self: Arc<Self>, index: usize, mut events: Events) {
        let Some(node) = self.node(index) else { return };
        while let Some(notice) = events.next().await {
            match notice {
                Ok(notice) => self.take_notice(node, notice),
                Err(error) => eprintln!("Validator {index} sent an unreadable event: {error}"),
            }
        }
        // The stream ends a moment before the process has.
        tokio::time::sleep(RETRY_AFTER).await;
        self.notice_crash(node).await;
    }

    fn take_notice(&self, node: &Node, notice: Notice) {
        let report = |root: Root, answer| Event::Report { root: root.into(), answer };
        let event = match notice {
            Notice::Available { root, first_chunk_ms, last_chunk_ms, verdict_ms, .. } => {
                let now_s = self.clock.now().as_secs_f64();
                let at = |ms: f64| Some(now_s - (verdict_ms - ms) / 1e3);
                Event::Timing {
                    root: root.into(),
                    first_chunk_s: at(first_chunk_ms),
                    k_chunks_s: at(last_chunk_ms),
                    rebuilt_s: at(verdict_ms),
                }
            }
            Notice::Invalid { root, .. } => report(root, Answer::Invalid),
            Notice::Missing { root, .. } => report(root, Answer::Missing),
            Notice::Custody { root, receipt, .. } => {
                locked(&node.acknowledged).entry(root).or_default().add_all(&receipt.chunks);
                Event::CustodyAck { root: root.into(), indexes: receipt.chunks.runs() }
            }
            Notice::Equivocation { slot, .. } => Event::Equivocation { slot },
            Notice::Lagged { missed } => {
                return eprintln!("The history lacks {missed} events of validator {}.", node.index);
            }
            Notice::Announced { slot, root, .. }
                if self.setup.plan.node.queries_per_s.is_some() =>
            {
                Event::Announced { slot, root: root.into() }
            }
            Notice::Verdict { .. } => return,
            Notice::Announced { .. } | Notice::Dispersed { .. } | Notice::Wanted { .. } => return,
        };
        self.record(node.index, event);
    }
}

/// How a get ended, unless the call broke off.
fn ending(root: Root, outcome: anyhow::Result<Answer>) -> Option<Event> {
    let root = root.into();
    match outcome {
        Ok(answer) => Some(Event::GetEnd { root, answer }),
        Err(error) => {
            let refusal = error.downcast_ref::<Refusal>()?;
            if refusal.is_expired() {
                return Some(Event::GetExpired { root });
            }
            refusal
                .is_overload()
                .then(|| Event::GetRefused { root, is_catching_up: refusal.is_catching_up() })
        }
    }
}
