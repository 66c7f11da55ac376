//! The memory that requests' bodies and answers' blocks may hold.
//!
//! Each direction has a [`Budget`]. When one is used up, the transfers that have stopped making progress are
//! closed. If there are none, the node really is busy, and the new request is refused. Transfers that closed
//! each other would never end on a slow link.
//!
//! A body that has all come waits for the node, and not for its client. A supply queues for the disk
//! behind such bodies, so it closes none of them. Other requests must not wait for the disk. They close
//! the supply that came last, so that the queue still moves, and only when none is left a publish that waits.

use std::collections::HashMap;
use std::io::Write;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::StreamExt;
use swell_codec::Buffer;
use tokio::time::{Instant, timeout};

use super::connections::{Connection, LAST_LOOK, STALL};
use super::failure::Failure;
use super::locked;
use crate::handle::Node;
use crate::shed::{Shed, ShedCounts};

/// Each budget has room for this many of the largest blocks: a chain moves one or two at a time.
const BLOCKS: u64 = 8;

/// Where blocks are small, it still has room for a few of the longest validator sets.
const MIN_BYTES: u64 = 32 << 20;

/// Memory that has been held for longer with no progress may be taken back. It is the time in which a block is due.
const FAIR_HOLD: Duration = Duration::from_secs(2);

/// A body moves to a buffer of its declared length once one part in this many has come. A false
/// length then gains little, and little is copied twice.
const EARNEST_PART: usize = 8;

/// A long body is read so much at a time. Its sender pays for each time that it wakes this thread.
const BATCH_BYTES: usize = 256 << 10;
/// So much of its end is read as it comes. It is a batch, and all that hyper may have read ahead.
const UNBATCHED_BYTES: usize = 2 * BATCH_BYTES;
/// If a batch takes longer than this, the rest is read as it comes too.
const BATCH_PATIENCE: Duration = Duration::from_millis(20);

/// Bytes that connections hold.
pub struct Budget {
    limit: usize,
    reason: Shed,
    shed: ShedCounts,
    buffers: Mutex<HashMap<Key, Charge>>,
}

/// Names a buffer, so that all the readers of one block are charged for it once.
type Key = u64;

#[derive(Default)]
struct Charge {
    bytes: usize,
    holders: Vec<(Arc<Connection>, Instant)>,
    turn: Turn,
    /// True if it is a body that has all come.
    is_whole: bool,
}

impl Charge {
    fn has_stalled(&self) -> bool {
        let mut last_moves = self.holders.iter().map(|(it, since)| it.progressed_at().max(*since));
        last_moves.all(|at| at.elapsed() > FAIR_HOLD)
    }
}

/// One connection's use of one buffer, until this is dropped.
pub struct Hold {
    budget: Arc<Budget>,
    key: Key,
    connection: Arc<Connection>,
    since: Instant,
    turn: Turn,
}

/// Whether a request may take the memory of bodies that wait for the node.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Turn {
    #[default]
    First,
    Last,
}

impl Budget {
    pub fn new(node: &Node, reason: Shed) -> Arc<Self> {
        let limit = (BLOCKS * node.max_block_bytes()).max(MIN_BYTES) as usize;
        Arc::new(Self { limit, reason, shed: node.0.shed.clone(), buffers: Mutex::default() })
    }

    fn hold(self: &Arc<Self>, key: Key, connection: Arc<Connection>, turn: Turn) -> Hold {
        let since = Instant::now();
        let new = Charge { turn, ..Charge::default() };
        locked(&self.buffers).entry(key).or_insert(new).holders.push((connection.clone(), since));
        Hold { budget: self.clone(), key, connection, since, turn }
    }

    /// Charges for `bytes` until the connection has written them all. A block from before the limit on
    /// blocks was lowered can be larger than the whole budget, and is then charged just over half:
    /// one such goes at a time, and leaves room for others.
    pub fn send(self: &Arc<Self>, bytes: Bytes, to: Arc<Connection>) -> Result<Bytes, Failure> {
        let hold = self.hold(bytes.as_ptr().addr() as Key, to, Turn::First);
        hold.grow_to(if bytes.len() > self.limit { self.limit / 2 + 1 } else { bytes.len() })?;
        Ok(Bytes::from_owner(Held { bytes, _hold: hold }))
    }

    /// Reads a body of at most `max` bytes, and takes memory for it only as it arrives.
    pub async fn receive(
        self: &Arc<Self>,
        body: Body,
        from: Arc<Connection>,
        max: u64,
        turn: Turn,
        too_large: impl Fn(u64) -> Failure,
    ) -> Result<(Bytes, Hold), Failure> {
        self.begin_receiving(body, from, max, turn, too_large).await?.into_bytes().await
    }

    /// Does as [`receive`](Self::receive), until the body has ended or has earned its declared length.
    pub async fn begin_receiving(
        self: &Arc<Self>,
        body: Body,
        from: Arc<Connection>,
        max: u64,
        turn: Turn,
        too_large: impl Fn(u64) -> Failure,
    ) -> Result<Receiving, Failure> {
        let check = |bytes| if bytes > max { Err(too_large(bytes)) } else { Ok(bytes as usize) };
        let declared = body.size_hint().exact().map(check).transpose()?;
        let hold = self.hold(from.id(), from, turn);
        let mut body =
            Receiving { parts: body.into_data_stream(), start: Vec::new(), length: None, hold };
        loop {
            body.length = declared.filter(|length| body.start.len() >= length / EARNEST_PART);
            if let Some(length) = body.length {
                body.hold.grow_to(length)?;
                return Ok(body);
            }
            let Some(part) = body.next_part().await? else { return Ok(body) };
            body.hold.grow_to(check((body.start.len() + part.len()) as u64)?)?;
            body.start.extend_from_slice(&part);
        }
    }
}

/// A body whose whole length the budget has been charged for.
pub struct Receiving {
    parts: BodyDataStream,
    start: Vec<u8>,
    /// The declared length. With none, `start` is the whole body.
    pub length: Option<usize>,
    hold: Hold,
}

impl Receiving {
    async fn next_part(&mut self) -> Result<Option<Bytes>, Failure> {
        let part = unless_stalled(self.parts.next()).await.ok_or_else(|| {
            self.hold.budget.shed.count(Shed::SlowUpload);
            let advice = "the body stopped arriving; send it again";
            Failure::new(StatusCode::REQUEST_TIMEOUT, "timeout", advice)
        })?;
        part.transpose().map_err(|_| cut_short())
    }

    /// Reads the rest, into memory in which a block can be coded.
    pub async fn into_bytes(self) -> Result<(Bytes, Hold), Failure> {
        let Some(length) = self.length else { return Ok((self.start.into(), self.hold.whole())) };
        let mut whole = Buffer::for_overwriting(length);
        let hold = self.copy_to(&mut whole[..]).await?;
        Ok((whole.freeze(), hold))
    }

    /// Gives `sink` the whole body, which must have its declared length. The sink must not block.
    pub async fn copy_to(mut self, mut sink: impl Write) -> Result<Hold, Failure> {
        let (mut next, mut copied) = (Some(Bytes::from(std::mem::take(&mut self.start))), 0);
        let mut batching = (self.length > Some(2 * UNBATCHED_BYTES))
            .then(|| Batching::begin(self.hold.connection.clone()));
        while let Some(part) = next {
            sink.write_all(&part).map_err(|_| cut_short())?;
            copied += part.len();
            drop(part);
            batching.take_if(|_| Some(copied + UNBATCHED_BYTES) >= self.length);
            if batching.is_some()
                && let Ok(part) = timeout(BATCH_PATIENCE, self.parts.next()).await
            {
                next = part.transpose().map_err(|_| cut_short())?;
                continue;
            }
            batching = None;
            next = self.next_part().await?;
        }
        if Some(copied) == self.length { Ok(self.hold.whole()) } else { Err(cut_short()) }
    }
}

/// While this lives, a connection is read only when [`BATCH_BYTES`] have come.
struct Batching(Arc<Connection>);

impl Batching {
    fn begin(connection: Arc<Connection>) -> Self {
        connection.wake_at(BATCH_BYTES);
        Self(connection)
    }
}

impl Drop for Batching {
    fn drop(&mut self) {
        self.0.wake_at(1);
    }
}

fn cut_short() -> Failure {
    Failure::bad_request("the body was cut short; send it again")
}

impl Hold {
    fn whole(self) -> Self {
        locked(&self.budget.buffers).entry(self.key).and_modify(|charge| charge.is_whole = true);
        self
    }

    /// Makes room for the buffer to be this long.
    fn grow_to(&self, bytes: usize) -> Result<(), Failure> {
        let Budget { limit, reason, shed, buffers } = &*self.budget;
        let mut buffers = locked(buffers);
        loop {
            let others = || buffers.iter().filter(|(key, _)| **key != self.key);
            if others().map(|(_, charge)| charge.bytes).sum::<usize>() + bytes <= *limit {
                // The charge is gone if this connection has itself been evicted.
                let charge = buffers.get_mut(&self.key).ok_or_else(Failure::busy)?;
                charge.bytes = charge.bytes.max(bytes);
                return Ok(());
            }
            shed.count(*reason);
            let held = |is_among: fn(&Charge) -> bool| {
                let held = others().filter(move |(_, it)| it.bytes > 0 && is_among(it));
                held.filter_map(|(key, charge)| Some((charge.holders.last()?.1, *key)))
            };
            let stalled = held(|it| !it.is_whole && it.has_stalled()).min();
            let (_, key) = match self.turn {
                Turn::First => stalled
                    .or_else(|| held(|it| it.turn == Turn::Last).max())
                    .or_else(|| held(Charge::has_stalled).min()),
                Turn::Last => stalled,
            }
            .ok_or_else(Failure::busy)?;
            for (connection, _) in buffers.remove(&key).unwrap_or_default().holders {
                connection.evict();
            }
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut buffers = locked(&self.budget.buffers);
        let Some(Charge { holders, .. }) = buffers.get_mut(&self.key) else { return };
        holders.retain(|(other, since)| (other.id(), *since) != (self.connection.id(), self.since));
        if holders.is_empty() {
            buffers.remove(&self.key);
        }
    }
}

struct Held {
    bytes: Bytes,
    _hold: Hold,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What a client sends next, unless it leaves its transfer standing.
async fn unless_stalled<T>(mut next: impl Future<Output = T> + Unpin) -> Option<T> {
    match timeout(STALL, &mut next).await {
        Ok(next) => Some(next),
        Err(_) => timeout(LAST_LOOK, next).await.ok(),
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_node_does_not_make_an_upload_slow() {
        for has_sent in [true, false] {
            let (sender, mut parts) = tokio::sync::mpsc::unbounded_channel();
            let mut next = Box::pin(unless_stalled(Box::pin(parts.recv())));
            assert!(next.as_mut().now_or_never().is_none());
            tokio::time::advance(2 * STALL).await;
            assert!(next.as_mut().now_or_never().is_none());
            if has_sent {
                sender.send(()).unwrap();
            }
            assert_eq!(timeout(STALL / 10, next).await.unwrap().is_some(), has_sent);
        }
    }
}
