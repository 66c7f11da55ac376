//! The part of a client that asks for headers, lists and certificates, in a scenario that has `queries_per_s`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use swell_codec::Root;

use super::api::{Api, Refusal};
use super::harness::Harness;
use crate::asking::{Questions, Scribe};
use crate::chain::Chain;
use crate::history::{Event, Question, Reply, Signed};

/// The requests for a header and for a list take no timeout. A node gives them this long at most.
const LIST_TIMEOUT: Duration = Duration::from_secs(12);

impl Harness {
    /// Puts questions to the honest nodes of this machine, for as long as the run lasts.
    pub fn begin_asking(self: &Arc<Self>) {
        let plan = &self.setup.plan;
        if plan.node.queries_per_s.is_some() {
            let (chain, honest) = (Arc::new(Chain::of(plan)), plan.honest());
            for node in self.nodes().filter(|node| honest[node.index]) {
                tokio::spawn(self.clone().keep_questioning(node.index, chain.clone()));
            }
        }
    }

    async fn keep_questioning(self: Arc<Self>, index: usize, chain: Arc<Chain>) {
        let (plan, Some(node)) = (&self.setup.plan, self.node(index)) else { return };
        let mut questions = Questions::new(plan, index);
        for id in 0.. {
            self.clock.until(questions.next_at).await;
            node.up().await;
            let now = self.clock.now();
            if now >= plan.end {
                return;
            }
            let (question, timeout) = questions.draw(plan, now, &self.begun_blocks(now));
            let timeout = match question {
                // The gets of the other clients are recorded, and a stream's reader would hold a whole block.
                Question::Block { .. } | Question::StreamEnd { .. } => continue,
                Question::Header { .. } | Question::SlotBlocks { .. } => LIST_TIMEOUT,
                Question::Certificate { .. } => timeout,
            };
            let (was_ready, timeout_s) = (node.api.passes("/readyz").await, timeout.as_secs_f64());
            let asked_at = self.record(index, Event::Query { id, question, timeout_s, was_ready });
            let asking =
                Asking { api: &node.api, scribe: Scribe { plan, chain: &chain }, index, asked_at };
            let reply = asking.ask(question, self.clock.real(timeout)).await;
            if let Some(reply) = reply.map_or_else(|error| error.downcast_ref().map(refusal), Some)
            {
                self.record(index, Event::Reply { id, reply });
            }
        }
    }

    /// The blocks whose publish calls have begun, oldest first.
    fn begun_blocks(&self, now: Duration) -> Vec<Signed> {
        let blocks = self.setup.plan.blocks.iter().zip(&self.publications);
        let signed =
            blocks.filter(|(block, _)| block.at <= now).flat_map(|(block, publication)| {
                let (slot, proposer) = (block.slot, block.proposer);
                publication.commitments().map(move |it| Signed {
                    slot,
                    proposer,
                    root: it.root().into(),
                })
            });
        signed.collect()
    }
}

/// One question, on its way to a node.
struct Asking<'a> {
    api: &'a Api,
    scribe: Scribe<'a>,
    index: usize,
    asked_at: Duration,
}

impl Asking<'_> {
    async fn ask(&self, question: Question, timeout: Duration) -> Result<Reply> {
        let slot = question.slot().map(|slot| format!("slot={slot}&")).unwrap_or_default();
        let root = question.root().map(|it| Root::from_bytes(it.0).to_string()).unwrap_or_default();
        Ok(match question {
            Question::SlotBlocks { slot } => {
                self.scribe.list(&self.api.read(&format!("/v1/slots/{slot}/blocks")).await?)
            }
            Question::Certificate { two_thirds, .. } => {
                let (threshold, ms) =
                    (if two_thirds { "two_thirds" } else { "one_third" }, timeout.as_millis());
                let path = format!(
                    "/v1/blocks/{root}/certificate?{slot}threshold={threshold}&timeout_ms={ms}"
                );
                self.scribe.certificate(&self.api.read(&path).await?, self.index, self.asked_at)
            }
            _ => self
                .scribe
                .header(&self.api.read(&format!("/v1/blocks/{root}/header?{slot}")).await?),
        })
    }
}

fn refusal(refusal: &Refusal) -> Reply {
    match refusal {
        _ if refusal.is_missing() => Reply::Missing,
        _ if refusal.is_expired() => Reply::Expired,
        _ => Reply::Declined { reason: refusal.to_string() },
    }
}
