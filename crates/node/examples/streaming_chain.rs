//! A chain that streams its blocks, and executes them as they come.
//!
//!     cargo run --release -p swell-node --example streaming_chain
//!
//! Four validators in one process take turns. The leader writes each transfer to its block as it takes it. Every
//! validator executes the slices on a copy of its accounts, so its vote is ready just after the last byte.
//! One leader gives up halfway, and the copies are thrown away. A block counts if all vote for the same root
//! and state, which stands in for consensus; `examples/chain` has a real one.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use futures_util::future::try_join_all;
use swell_node::{
    Builder, Node, Root, Roster, SecretKey, Slot, StreamEnd, StreamPart, Turns, Validator,
    ValidatorSet, config,
};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const VALIDATORS: usize = 4;
const ACCOUNTS: usize = 1 << 16;
/// A transfer is two accounts and an amount, each of two bytes.
const TRANSFER_BYTES: usize = 6;
/// A leader takes so many transfers at a time, and so often for each block.
const BATCH: (usize, Duration) = (4_000, Duration::from_millis(20));
const BATCHES: usize = 50;
/// The leader of this slot gives up halfway.
const ABANDONED_SLOT: Slot = 2;

/// The chain's state.
#[derive(Clone, PartialEq)]
struct Accounts(Vec<u64>);

impl Accounts {
    /// Executes the whole transfers at the start of `input`. A slice may end within one, which then waits for the next.
    fn execute(&mut self, input: &mut BytesMut) {
        while input.len() >= TRANSFER_BYTES {
            let (from, to) = (usize::from(input.get_u16()), usize::from(input.get_u16()));
            let amount = u64::from(input.get_u16()).min(self.0[from]);
            self.0[from] -= amount;
            self.0[to] += amount;
        }
    }
}

/// What a validator makes of a block.
struct Vote {
    root: Root,
    state: Accounts,
    /// When it began to execute, and when it was done.
    first_at: Instant,
    last_at: Instant,
}

/// Builds a block from the transfers that users send meanwhile. Gives the time of its last byte.
async fn propose(leader: &Node, slot: Slot) -> Result<Instant> {
    let mut users = blake3::Hasher::new().update(&slot.to_be_bytes()).finalize_xof();
    let mut block = leader.open_stream(slot).await?;
    for batch in 0..BATCHES {
        tokio::time::sleep(BATCH.1).await;
        if slot == ABANDONED_SLOT && batch == BATCHES / 2 {
            return Ok(Instant::now());
        }
        let mut transfers = vec![0; BATCH.0 * TRANSFER_BYTES];
        users.fill(&mut transfers);
        block.write(&transfers)?;
    }
    let ended_at = Instant::now();
    block.finish().await?;
    Ok(ended_at)
}

/// Executes a slot's block as it comes. Nothing of that counts unless the block proves available.
async fn execute(node: &Node, slot: Slot, mut state: Accounts) -> Result<Option<Vote>> {
    let (mut block, mut input, mut first_at) =
        (node.read_stream(slot, None), BytesMut::new(), None);
    loop {
        match block.next().await? {
            StreamPart::Slice(slice) => {
                first_at.get_or_insert_with(Instant::now);
                input.extend_from_slice(&slice);
                state.execute(&mut input);
            }
            StreamPart::End(StreamEnd::Available { root, .. }) if input.is_empty() => {
                let last_at = Instant::now();
                return Ok(Some(Vote {
                    root,
                    state,
                    first_at: first_at.unwrap_or(last_at),
                    last_at,
                }));
            }
            StreamPart::End(_) => return Ok(None),
        }
    }
}

fn start(folder: &std::path::Path) -> Result<Vec<Node>> {
    let keys = [(); VALIDATORS].map(|()| SecretKey::from_bytes(config::random_bytes()));
    let sockets = keys.iter().map(|_| UdpSocket::bind("127.0.0.1:0"));
    let sockets = sockets.collect::<std::io::Result<Vec<_>>>()?;
    let entry = |(key, socket): (&SecretKey, &UdpSocket)| Validator {
        key: key.public(),
        address: socket.local_addr().ok().map(|address| address.to_string()),
        stake: 1,
        up_mbps: None,
        down_mbps: None,
        region: None,
    };
    let roster = Roster::new(keys.iter().zip(&sockets).map(entry).collect())?;
    let set =
        ValidatorSet::new(0, roster, [0; 32]).taking(Turns::Listed((0..VALIDATORS).collect()));
    let start = |(key, socket): (SecretKey, UdpSocket)| {
        let data_dir = folder.join(key.public().to_string());
        let builder = Builder::new("streaming", key, set.clone(), socket.local_addr()?, data_dir);
        Ok(builder.socket(Box::new(swell_node::UdpSocket::adopt(socket)?)).start()?)
    };
    keys.into_iter().zip(sockets).map(start).collect()
}

/// Runs so many slots, and gives those whose blocks count.
async fn run(slots: Slot) -> Result<Vec<Slot>> {
    let folder = tempfile::tempdir()?;
    let nodes = start(folder.path())?;
    try_join_all(nodes.iter().map(Node::ready)).await?;
    let (mut state, mut decided) = (Accounts(vec![100_000; ACCOUNTS]), Vec::new());
    for slot in 0..slots {
        try_join_all(nodes.iter().map(|node| node.advance_slot(slot))).await?;
        let votes = try_join_all(nodes.iter().map(|node| execute(node, slot, state.clone())));
        let (ended_at, votes) =
            tokio::try_join!(propose(&nodes[slot as usize % VALIDATORS], slot), votes)?;
        let Some(votes) = votes.into_iter().collect::<Option<Vec<_>>>() else {
            println!("slot {slot}: abandoned, and its transfers are undone");
            continue;
        };
        let Vote { root, state: next, .. } = &votes[0];
        assert!(votes.iter().all(|vote| (&vote.root, &vote.state) == (root, next)));
        let early = votes.iter().map(|vote| ended_at - vote.first_at).min().unwrap_or_default();
        let late = votes.iter().map(|vote| vote.last_at - ended_at).max().unwrap_or_default();
        println!(
            "slot {slot}: {root:.12}; all began {early:.0?} before its last byte, and voted {late:.0?} after it"
        );
        state = next.clone();
        decided.push(slot);
    }
    for node in &nodes {
        node.shutdown().await;
    }
    Ok(decided)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    run(8).await.map(drop)
}

#[tokio::test]
async fn every_block_counts_but_the_abandoned_one() {
    assert_eq!(run(4).await.unwrap(), [0, 1, 3]);
}
