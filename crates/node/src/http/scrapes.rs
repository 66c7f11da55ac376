//! Sharing the work of `/metrics` among those who ask for it at once.
//!
//! It needs no token, and costs the network thread a whole status. So however many ask, the metrics
//! are gathered only so often, and each answer is from a gathering that began after its request.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Error, Node};

/// A status takes up to a millisecond or so, which is then a few percent of the network thread.
const GAP: Duration = Duration::from_millis(50);

/// When the last gathering began, and its text unless it was abandoned.
#[derive(Default)]
pub struct Scrapes(Mutex<Option<(Instant, Option<Bytes>)>>);

impl Scrapes {
    pub async fn fresh(&self, node: &Node) -> Result<Bytes, Error> {
        let asked_at = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((began_at, Some(text))) if *began_at > asked_at => return Ok(text.clone()),
            Some((began_at, _)) => sleep_until(*began_at + GAP).await,
            None => {}
        }
        let (_, text) = last.insert((Instant::now(), None));
        Ok(text.insert(node.metrics().await?.into()).clone())
    }
}
