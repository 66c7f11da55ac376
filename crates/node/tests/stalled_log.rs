//! A chain's own subscriber to the log that blocks. It is the whole process's, so this is a program of its own.

mod common;

use std::sync::{Mutex, RwLock};

use common::{Cluster, PATIENCE, advance, assert_everywhere, block, eventually};
use tracing::field::{Field, Visit};
use tracing::{Event, Metadata, Subscriber, span};

/// The subscriber waits for this at each event.
static PIPE: RwLock<()> = RwLock::new(());
static LINES: Mutex<Vec<String>> = Mutex::new(Vec::new());

struct Blocking;

struct Line(String);

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn std::fmt::Debug) {
        self.0 += &format!("{field}={value:?} ");
    }
}

impl Subscriber for Blocking {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.target().starts_with("swell_live::catalog")
    }

    fn event(&self, event: &Event<'_>) {
        let (_pipe, mut line) = (PIPE.read(), Line(event.metadata().target().into()));
        event.record(&mut line);
        LINES.lock().unwrap().push(line.0);
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}

#[tokio::test]
async fn blocks_move_while_the_subscriber_is_stalled_and_it_hears_of_them_afterwards() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    tracing::subscriber::set_global_default(Blocking).unwrap();
    // A node finds a new subscriber before its next turn.
    advance(&nodes, 1).await;
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;

    let (stall, bytes) = (PIPE.write(), block(1, 100_000));
    let publishing = tokio::time::timeout(PATIENCE, nodes[1].publish(1, bytes.clone()));
    let root = publishing.await.expect("the node waits for the log").unwrap().root();
    assert_everywhere(&nodes, root, &bytes).await;
    drop(stall);

    let is_whole = |line: &&String| {
        line.contains("message=a header is admitted block=BlockId { slot: 1,")
            && line.ends_with(&format!("root: {root:?} }} "))
    };
    eventually(async || LINES.lock().unwrap().iter().filter(is_whole).count() == 4).await;
    assert!(LINES.lock().unwrap().iter().all(|line| line.starts_with("swell_live::catalog")));
}
