//! Disks that rot, or are emptied, under nodes that go on running.

use std::fs;
use std::sync::Arc;

use crate::common::{Cluster, PATIENCE, block, eventually, header_of, next_named};
use crate::rig::Store;
use swell_codec::Root;
use swell_node::Node;
use swell_protocol::{ChainId, IndexSet};
use swell_store::{Directory, Fault, GuardError, OpenError, Options};

/// Publishes in slot 0, and gives what node 1 keeps once it has the whole block.
async fn spread(nodes: &[Node]) -> (Root, IndexSet) {
    let mut events = nodes[1].events();
    let publication = nodes[0].publish(0, block(1, 300_000)).await.unwrap();
    let root = publication.root();
    publication.dispersed(PATIENCE).await.unwrap();
    next_named(&mut events, "custody").await;
    (root, nodes[1].custody(root).unwrap())
}

async fn unreadable(node: &Node, root: Root, chunks: &IndexSet) -> usize {
    let mut count = 0;
    for index in chunks.iter() {
        match node.chunk(root, index).await {
            Ok(chunk) => assert!(chunk.is_some(), "it denies chunk {index}, which it owes"),
            Err(error) => {
                assert!(error.is_transient(), "{error}");
                count += 1;
            }
        }
    }
    count
}

fn open(cluster: &Cluster, index: usize) -> Result<Store, OpenError> {
    let disk = Arc::new(Directory::new(cluster.data_dir(index)).unwrap());
    Store::open(disk, &ChainId::named("test"), &crate::common::key(index), Options::default())
}

#[tokio::test]
async fn rot_that_a_reader_finds_is_mended_without_a_restart() {
    mends_rot(0).await;
}

#[tokio::test]
async fn rot_is_mended_in_a_slot_that_the_chain_has_outrun() {
    mends_rot(1000).await;
}

async fn mends_rot(slot: u64) {
    let cluster = Cluster::new(4);
    let mut nodes = cluster.start().await;
    let (root, owed) = spread(&nodes).await;
    if slot > 0 {
        // After a restart it has no copy in memory.
        nodes[1].shutdown().await;
        nodes[1] = cluster.builder(1).start().unwrap();
        crate::common::advance(&nodes, slot).await;
    }
    let segment = cluster.data_dir(1).join("000000000000.custody");
    let file = fs::OpenOptions::new().write(true).open(segment).unwrap();
    let zeros = vec![0; file.metadata().unwrap().len() as usize];
    std::os::unix::fs::FileExt::write_all_at(&file, &zeros, 0).unwrap();
    assert!(unreadable(&nodes[1], root, &owed).await > 0);
    eventually(async || unreadable(&nodes[1], root, &owed).await == 0).await;
    assert!(nodes[1].status().await.unwrap().store.damaged_chunks > 0);
}

/// Node 1 has lost its only segment. It may list the block again once it has saved it in another.
fn assert_lists_nothing_that_is_gone(cluster: &Cluster, node: &Node, root: Root) {
    let listed = node.custody(root).unwrap_or_default();
    let mut files = fs::read_dir(cluster.data_dir(1)).into_iter().flatten().flatten();
    let has_segment = files.any(|it| it.path().extension().is_some_and(|it| it == "custody"));
    assert!(listed.is_empty() || has_segment, "{listed:?}");
}

#[tokio::test]
async fn chunks_are_not_listed_between_their_loss_and_the_news_of_it() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let (root, _) = spread(&nodes).await;
    fs::remove_file(cluster.data_dir(1).join("000000000000.custody")).unwrap();
    assert_lists_nothing_that_is_gone(&cluster, &nodes[1], root);
}

#[tokio::test]
async fn a_deleted_directory_is_made_again_with_all_that_was_acknowledged() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let (root, owed) = spread(&nodes).await;
    fs::rename(cluster.data_dir(1), cluster.data_dir(9)).unwrap();
    assert_lists_nothing_that_is_gone(&cluster, &nodes[1], root);
    for node in &nodes {
        node.advance_slot(2).await.unwrap();
    }
    let later = nodes[2].publish(2, block(2, 90_000)).await.unwrap().root();
    eventually(async || nodes[1].custody(later).is_ok_and(|it| !it.is_empty())).await;
    let acknowledged = nodes[1].custody(later).unwrap();
    eventually(async || unreadable(&nodes[1], root, &owed).await == 0).await;
    nodes[1].shutdown().await;
    let store = open(&cluster, 1).unwrap();
    assert!(owed.difference(&store.indexes(root)).is_empty());
    assert!(acknowledged.difference(&store.indexes(later)).is_empty());
}

#[tokio::test]
async fn a_deleted_directory_is_a_fault_until_a_save_succeeds() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let (root, _) = spread(&nodes).await;
    let header = header_of(&nodes[1], root).await.unwrap();
    nodes[1].shutdown().await;
    let store = open(&cluster, 1).unwrap();
    let pieces = store.load(root, &store.indexes(root)).unwrap();
    store.save(&header, pieces.clone()).unwrap();
    let held = store.indexes(root);

    fs::remove_dir_all(cluster.data_dir(1)).unwrap();
    assert!(store.check());
    assert_eq!(store.health(), Err(Fault::Deleted));
    assert!(store.indexes(root).is_empty());
    assert_eq!(store.heard().lost, [(root, held.clone())]);

    let usurper = open(&cluster, 1).unwrap();
    assert!(store.save(&header, pieces.clone()).is_err() && store.reserve(1).is_err());
    drop(usurper);
    store.save(&header, pieces.clone()).unwrap();
    assert_eq!((store.health(), store.indexes(root)), (Ok(()), held));
}

#[test]
fn the_guard_outlives_its_directory() {
    let cluster = Cluster::new(1);
    let store = open(&cluster, 0).unwrap();
    let (first, second) = (Root::from_bytes([1; 32]), Root::from_bytes([2; 32]));
    store.reserve(3).unwrap();
    store.guard().record(3, first).unwrap();
    fs::remove_dir_all(cluster.data_dir(0)).unwrap();
    assert!(matches!(store.guard().reserve(4), Err(GuardError::Io(_))));
    store.reserve(4).unwrap();
    assert!(matches!(open(&cluster, 0), Err(OpenError::InUse)));
    drop(store);

    let store = open(&cluster, 0).unwrap();
    assert!(matches!(store.guard().record(3, second), Err(GuardError::AlreadySigned(3, _))));
    assert!(matches!(store.reserve(4), Err(GuardError::MayHaveSigned(4))));
    store.reserve(5).unwrap();
}

#[tokio::test]
async fn a_lost_guard_doubts_every_slot_that_may_have_been_signed() {
    let cluster = Cluster::new(1);
    let slot_duration = std::time::Duration::from_millis(100);
    let start = || cluster.builder(0).slot_duration(slot_duration).slot(50).start().unwrap();
    let node = start();
    node.publish(79, "as early as can be").await.unwrap();
    node.shutdown().await;
    for file in fs::read_dir(cluster.data_dir(0)).unwrap().map(Result::unwrap) {
        if file.file_name() != "identity" {
            fs::remove_file(file.path()).unwrap();
        }
    }

    let node = start();
    for slot in [21, 79] {
        let refusal = node.publish(slot, "another block").await;
        assert!(
            matches!(refusal, Err(swell_node::Error::Guard(GuardError::MayHaveSigned(_)))),
            "{slot}"
        );
    }
}

#[tokio::test]
async fn a_block_that_was_available_is_not_called_missing_when_its_last_copy_has_rotted() {
    let cluster = Cluster::new(2);
    let nodes = cluster.start().await;
    let (root, _) = spread(&nodes).await;
    nodes[0].shutdown().await;
    let segment = cluster.data_dir(1).join("000000000000.custody");
    let file = fs::OpenOptions::new().write(true).open(segment).unwrap();
    let zeros = vec![0; file.metadata().unwrap().len() as usize];
    std::os::unix::fs::FileExt::write_all_at(&file, &zeros, 0).unwrap();
    // It is answered from memory for some seconds, and then the damage is found.
    eventually(async || {
        let outcome = nodes[1].get(root, std::time::Duration::ZERO).await;
        assert!(!matches!(outcome, Ok(swell_node::Outcome::Missing)));
        matches!(outcome, Err(swell_node::Error::Unreadable))
            && nodes[1]
                .custody(root)
                .is_err_and(|error| matches!(error, swell_node::Error::CatchingUp(_)))
    })
    .await;
    let outcome = nodes[1].get(root, std::time::Duration::from_millis(300)).await;
    assert!(outcome.is_err_and(|error| error.is_transient()));
}
