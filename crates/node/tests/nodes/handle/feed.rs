//! The feed of blocks, through the handle.

use swell_node::{CursorError, FeedItem, FeedReader, FeedRequest, GapReason, Turns, Upstream};

use super::*;

const FOLLOWING: FeedRequest = FeedRequest { from_slot: 0, after: None, follow: true };

/// The next item, from a call that is cancelled again and again.
async fn next(feed: &mut FeedReader) -> FeedItem {
    let insisting = async {
        loop {
            if let Ok(item) = tokio::time::timeout(Duration::ZERO, feed.next()).await {
                return item.unwrap().unwrap();
            }
        }
    };
    tokio::time::timeout(PATIENCE, insisting).await.unwrap()
}

#[tokio::test]
async fn an_invalid_block_is_a_gap_before_a_restart_and_after_it() {
    let honest = swell_codec::encode(block(9, 100_000)).unwrap();
    let n = honest.commitment().layout().n();
    let chunks = (0..n).rev().map(|index| honest.chunk(index).bytes().clone()).collect();
    let bad = Arc::new(Encoded::commit_unchecked(100_000, chunks).unwrap());
    let cluster = Cluster::new(3);
    let liar = cluster.builder(0).wrap_engine(|swarm| Box::new(Swapping(swarm, bad)));
    let nodes = [liar, cluster.builder(1), cluster.builder(2)].map(|it| it.start().unwrap());
    ready(&nodes).await;
    let mut feed = nodes[2].blocks(FOLLOWING).await.unwrap();
    nodes[0].publish(0, "anything").await.unwrap();
    let gap = next(&mut feed).await;
    assert!(matches!(&gap, FeedItem::Gap(it) if it.reason == GapReason::Invalid), "{gap:?}");
    nodes[1].publish(1, "a block").await.unwrap();
    let sound = next(&mut feed).await;
    assert!(matches!(&sound, FeedItem::Block(it) if it.bytes == "a block" && !it.late));

    nodes[2].shutdown().await;
    assert!(matches!(feed.next().await, Err(Error::Stopped)));
    let node = cluster.builder(2).start().unwrap();
    let mut feed = node.blocks(FeedRequest::default()).await.unwrap();
    assert_eq!([next(&mut feed).await, next(&mut feed).await], [gap, sound]);
    assert_eq!(feed.next().await.unwrap(), None);
    let foreign = nodes[1].blocks(FeedRequest { after: Some(feed.cursor()), ..FOLLOWING }).await;
    assert!(matches!(foreign, Err(Error::Cursor(CursorError::Unknown))));
}

#[tokio::test]
async fn an_archive_with_no_chain_gives_every_proposers_block_once() {
    let cluster = Cluster::new(4);
    let set = Cluster::set(0, &cluster.validators[..3]).taking(Turns::ByStake);
    let set = set.with_proposers_per_slot("all".parse().unwrap());
    let builder = |index| cluster.builder_in(index, set.clone());
    let validators = [0, 1, 2].map(|index| builder(index).other_followers(1).start().unwrap());
    let upstreams = [0, 1].map(|index| Upstream { key: key(index).public(), address: None });
    let archive = builder(3).follow(upstreams).trust_upstreams(true).keep_slots(u64::MAX);
    let archive = archive.start().unwrap();
    ready(&validators).await;
    archive.ready().await.unwrap();
    let mut feed = archive.blocks(FOLLOWING).await.unwrap();
    for slot in 1..8 {
        advance(&validators, slot).await;
        // The same bytes from every proposer are three blocks with one root.
        for node in &validators {
            node.publish(slot, block(slot as u8, 30_000)).await.unwrap();
        }
        let mut proposers = std::collections::BTreeSet::new();
        while proposers.len() < 3 {
            let FeedItem::Block(it) = next(&mut feed).await else { continue };
            assert!((it.slot, it.bytes) == (slot, block(slot as u8, 30_000)));
            assert!(proposers.insert(it.proposer));
        }
    }
    assert_eq!(archive.validator_sets(None).await.unwrap().len(), 1);
}
