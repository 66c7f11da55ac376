//! The transactions that wait for a block, and the users who make them.
//!
//! Most are *public*: a user gives one to any validator, which gossips it to the rest. The others are
//! *private*: they go straight to the next leader, as a trader's would. Each validator tells Swell of
//! the first kind with `known`, and a leader sends the second kind `ahead`. With `--plain` it does
//! neither, and nothing else changes.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, Bytes};
use commonware_p2p::{Receiver, Recipients, Sender};
use swell_node::{Node, Slot, config};

use crate::block;

/// What share of a block is public, and what share reaches its leader one view early. The rest comes
/// at the last moment.
const PUBLIC_SHARE: f64 = 0.70;
const EARLY_SHARE: f64 = 0.26;
/// Beyond this many blocks of public transactions, the oldest are dropped.
const MAX_BLOCKS: usize = 4;
/// A validator passes on its users' transactions this often.
const GOSSIP_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Waiting {
    /// Oldest first.
    public: Vec<Bytes>,
    private: Vec<Bytes>,
}

#[derive(Clone)]
pub struct Mempool {
    /// Absent if Swell is told nothing.
    node: Option<Node>,
    block_bytes: usize,
    waiting: Arc<Mutex<Waiting>>,
}

impl Mempool {
    pub fn new(node: Option<Node>, block_bytes: usize) -> Self {
        Self { node, block_bytes, waiting: Arc::default() }
    }

    /// Plays the users of one of so many validators, and gossips until the network stops.
    pub async fn gossip(
        self,
        (mut sender, mut receiver): (impl Sender, impl Receiver),
        validators: usize,
        block_time: Duration,
    ) -> Result<()> {
        let share = PUBLIC_SHARE * GOSSIP_GAP.div_duration_f64(block_time) / validators as f64;
        let mut users = tokio::time::interval(GOSSIP_GAP);
        loop {
            let transactions = tokio::select! {
                _ = users.tick() => {
                    let transactions = make_up(self.bytes(share));
                    sender.send(Recipients::All, block::join(&transactions), false);
                    transactions
                }
                message = receiver.recv() => {
                    let (_, mut list) = message?;
                    block::split(list.copy_to_bytes(list.remaining())).unwrap_or_default()
                }
            };
            if let Some(node) = &self.node {
                node.known(&transactions).await?;
            }
            let public = &mut self.waiting.lock().unwrap().public;
            public.extend(transactions);
            let kept = count_within(public.iter().rev(), MAX_BLOCKS * self.block_bytes);
            public.drain(..public.len() - kept);
        }
    }

    /// This validator leads `view`, which comes next, so private transactions reach it.
    pub async fn expect_turn(&self, view: Slot) {
        let transactions = make_up(self.bytes(EARLY_SHARE));
        if let Some(node) = &self.node
            && let Err(error) = node.ahead(view, &transactions).await
        {
            tracing::warn!(%error, "these transactions will travel with their block");
        }
        self.waiting.lock().unwrap().private = transactions;
    }

    /// A block's transactions, in order of fee, for which their first bytes stand. It is full, unless fewer bytes are `advised`.
    pub fn take(&self, advised: Option<usize>) -> Vec<Bytes> {
        let Waiting { public, private } = &mut *self.waiting.lock().unwrap();
        let room = advised.map_or(self.block_bytes, |bytes| bytes.min(self.block_bytes));
        let count = count_within(public.iter(), room.min(self.bytes(PUBLIC_SHARE)));
        // Private transactions have gone ahead, so they do not count against the advice.
        let room = if self.node.is_some() { room + length(private) } else { room };
        let mut transactions = Vec::from_iter(public.drain(..count));
        let count = count_within(private.iter(), room - length(&transactions));
        transactions.extend(private.drain(..count));
        let left = room.min(self.block_bytes).saturating_sub(length(&transactions));
        transactions.extend(make_up(left));
        transactions.sort();
        transactions
    }

    /// Another leader's block has these.
    pub fn remove(&self, transactions: &[Bytes]) {
        let used: HashSet<_> = transactions.iter().collect();
        self.waiting.lock().unwrap().public.retain(|transaction| !used.contains(transaction));
    }

    fn bytes(&self, share: f64) -> usize {
        (share * self.block_bytes as f64) as usize
    }
}

fn length(transactions: &[Bytes]) -> usize {
    transactions.iter().map(Bytes::len).sum()
}

/// How many of the first transactions fit in so many bytes.
fn count_within<'a>(transactions: impl Iterator<Item = &'a Bytes>, bytes: usize) -> usize {
    let fits = |room: &mut usize, next: &Bytes| room.checked_sub(next.len()).map(|r| *room = r);
    transactions.scan(bytes, fits).count()
}

/// At least so many bytes of transactions. They are random, so compression gains nothing here.
fn make_up(bytes: usize) -> Vec<Bytes> {
    let mut random = blake3::Hasher::new_keyed(&config::random_bytes()).finalize_xof();
    let (mut transactions, mut made) = (Vec::new(), 0);
    while made < bytes {
        let mut length = [0];
        random.fill(&mut length);
        let mut transaction = vec![0; 100 + 2 * usize::from(length[0])];
        random.fill(&mut transaction);
        made += transaction.len();
        transactions.push(transaction.into());
    }
    transactions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_to_the_advice_and_the_rest_waits() {
        let (mempool, public) = (Mempool::new(None, 100_000), make_up(60_000));
        mempool.waiting.lock().unwrap().public.clone_from(&public);
        let (cut, full) = (mempool.take(Some(10_000)), mempool.take(None));
        // The last transaction may cross the limit.
        assert!((10_000..11_000).contains(&length(&cut)));
        assert!((100_000..101_000).contains(&length(&full)));
        assert!(public.iter().all(|it| cut.contains(it) || full.contains(it)));
    }
}
