//! What a start logs. The subscriber is the whole process's, so this is a program of its own.

mod common;

use std::sync::Arc;

use common::Cluster;
use swell_node::{Schedule, Turns};

#[derive(Debug)]
struct First;

impl Schedule for First {
    fn proposer(&self, _: u64) -> Option<usize> {
        Some(0)
    }
}

#[tokio::test]
async fn a_set_with_computed_turns_is_not_called_damaged_at_a_restart() {
    let log = tempfile::NamedTempFile::new().unwrap();
    tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).init();
    let cluster = Cluster::new(2);
    let node = cluster.builder(0).start().unwrap();
    let computed = Cluster::set(20, &cluster.validators).taking(Turns::Computed(Arc::new(First)));
    node.set_validators(computed).await.unwrap();
    node.shutdown().await;
    let node = cluster.builder(0).start().unwrap();
    assert!(node.status().await.unwrap().store.fault.is_some_and(|it| it.contains("slot 20")));
    assert!(!std::fs::read_to_string(log.path()).unwrap().contains("damaged"));
}
