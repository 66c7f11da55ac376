//! A guard that the embedder gives, and the second guard file.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use swell_node::{
    Error, GuardError, GuardFault, GuardId, GuardRefusal, Node, SharedGuard, Slot, SlotClaim,
    async_trait,
};

use crate::common::*;

/// All that an embedder must write.
#[derive(Clone, Default)]
struct InMemory(Arc<Mutex<Record>>);

#[derive(Default)]
struct Record {
    blocks: BTreeMap<Slot, [u8; 32]>,
    calls: Vec<SlotClaim>,
    /// So many claims are written, and their answers lost.
    answers_to_lose: usize,
}

#[async_trait]
impl SharedGuard for InMemory {
    fn id(&self) -> GuardId {
        GuardId { bytes: [1; 16] }
    }

    async fn claim(&self, claim: SlotClaim) -> Result<(), GuardRefusal> {
        let mut record = self.0.lock().unwrap();
        record.calls.push(claim);
        record.blocks.retain(|&slot, value| (slot, Some(*value)) != (claim.slot, claim.replaces));
        let is_its = *record.blocks.entry(claim.slot).or_insert(claim.block) == claim.block;
        if let Some(left) = record.answers_to_lose.checked_sub(1) {
            record.answers_to_lose = left;
            return Err(GuardFault::Unreachable("lost".into()).into());
        }
        if is_its { Ok(()) } else { Err(GuardRefusal::Taken(claim.slot)) }
    }
}

/// The only validator of a network of its own, in slot 1. No peer can tell it what its key has signed.
async fn alone(with: impl FnOnce(swell_node::Builder) -> swell_node::Builder) -> (Cluster, Node) {
    let cluster = Cluster::new(1);
    let node = with(cluster.builder(0).slot(1)).start().unwrap();
    node.ready().await.unwrap();
    (cluster, node)
}

#[tokio::test]
async fn processes_that_never_meet_sign_one_block_for_a_slot_whether_published_or_streamed() {
    let guard = InMemory::default();
    let (_first, one) = alone(|it| it.shared_guard(guard.clone())).await;
    let (_second, other) = alone(|it| it.shared_guard(guard.clone())).await;
    let is_taken =
        |it: Option<Error>| matches!(it, Some(Error::SharedGuard(GuardRefusal::Taken(_))));
    one.publish(1, block(1, 100_000)).await.unwrap();
    assert!(is_taken(other.publish(1, block(2, 100_000)).await.err()));
    assert!(is_taken(other.open_stream(1).await.err()));

    advance(&[one.clone(), other.clone()], 2).await;
    let mut stream = one.open_stream(2).await.unwrap();
    stream.write(&block(3, 100_000)).unwrap();
    assert!(is_taken(other.publish(2, block(4, 100_000)).await.err()));
    let root = stream.finish().await.unwrap().root();
    assert_eq!(other.publish(2, block(3, 100_000)).await.unwrap().root(), root);

    // A stream that has had no byte leaves its slot to its own process.
    drop(one.open_stream(3).await.unwrap());
    one.publish(3, "a block").await.unwrap();
}

#[tokio::test]
async fn a_claim_whose_answer_is_lost_is_repeated_and_no_other_block_is_offered() {
    let guard = InMemory::default();
    let (_cluster, node) = alone(|it| it.shared_guard(guard.clone())).await;
    guard.0.lock().unwrap().answers_to_lose = usize::MAX;
    assert!(node.publish(1, "first").await.is_err_and(|error| error.is_transient()));
    guard.0.lock().unwrap().answers_to_lose = 2;
    let other = node.publish(1, "second").await;
    assert!(matches!(other, Err(Error::SharedGuard(GuardRefusal::Offered(1)))));
    node.publish(1, "first").await.unwrap();
    let calls = &guard.0.lock().unwrap().calls;
    assert!(calls.len() > 3 && calls.iter().all(|call| call.block == calls[0].block));
}

#[tokio::test]
async fn a_second_guard_file_outlasts_the_data_directory() {
    let folder = tempfile::tempdir().unwrap();
    let (_first, node) = alone(|it| it.guard_dir(folder.path())).await;
    let root = node.publish(1, "first").await.unwrap().root();
    node.shutdown().await;
    let (_second, node) = alone(|it| it.guard_dir(folder.path())).await;
    let other = node.publish(1, "second").await;
    assert!(matches!(other, Err(Error::Guard(GuardError::AlreadySigned(1, it))) if it == root));
    assert_eq!(node.publish(1, "first").await.unwrap().root(), root);
}
