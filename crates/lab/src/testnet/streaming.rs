//! Plays the client that writes a streamed block.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use swell_codec::Root;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::harness::Harness;
use super::publisher::DISPERSE_WITHIN;

/// A request whose body is being written. Its last part waits for [`finish`](Self::finish).
pub struct Streaming {
    may_finish: oneshot::Sender<()>,
    answer: JoinHandle<Result<Root>>,
}

impl Streaming {
    pub async fn finish(self) -> Result<Root> {
        self.may_finish.send(()).ok();
        self.answer.await?
    }
}

impl Harness {
    /// Opens a streamed block's window at its first write, and begins the request if the proposer is on this machine.
    pub async fn begin_stream(
        self: Arc<Self>,
        block: usize,
        bytes: Bytes,
    ) -> Result<Option<Streaming>> {
        let plan = &self.setup.plan;
        let planned = &plan.blocks[block];
        let mut writes = planned.writes();
        let Some((last_at, last)) = writes.pop() else { return Ok(None) };
        // A node opens a stream only for a slot that is about now. Until then the client keeps its bytes.
        let opens_at = writes.first().map_or(last_at, |it| it.0).max(plan.earliest_stream(planned));
        self.clock.until(opens_at).await;
        self.open_window(block, self.counts_at(block, opens_at)?);
        let Some(node) = self.node(planned.proposer) else { return Ok(None) };
        self.record(node.index, planned.opening(block));

        let (may_finish, finished) = oneshot::channel();
        let (harness, last) = (self.clone(), bytes.slice(last));
        let parts = stream::iter(writes).then(move |(at, range)| {
            let (harness, part) = (harness.clone(), bytes.slice(range));
            async move {
                harness.clock.until(at).await;
                part
            }
        });
        let last = stream::once(async move { finished.await.map(|()| last).unwrap_or_default() });
        let (slot, proposer) = (planned.slot, planned.proposer);
        let answer = tokio::spawn(async move {
            let node = self.node(proposer).expect("it has just been found");
            node.api.stream(slot, parts.chain(last), self.clock.real(DISPERSE_WITHIN)).await
        });
        Ok(Some(Streaming { may_finish, answer }))
    }
}
