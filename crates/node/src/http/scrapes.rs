//! Sharing the work of `/metrics` among those who ask for it at once.
//!
//! It needs no token, and costs the network thread a whole status. So however many ask, the metrics
//! are gathered only so often, and each answer is from a gathering that began after its request.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::error::Error;
use crate::handle::Node;

/// A status takes up to a millisecond or so, which is then a few percent of the network thread.
const GAP: Duration = Duration::from_millis(50);

/// When the last gathering began, and its text unless it was abandoned.
#[derive(Default)]
pub struct Scrapes(Mutex<Option<(Instant, Option<Bytes>)>>);

impl Scrapes {
    /// A stranger is polled only in its turns, and must not keep the lock meanwhile.
    pub async fn fresh(self: Arc<Self>, node: &Node) -> Result<Bytes, Error> {
        node.unattended(async move |node| self.gather(&node).await).await
    }

    async fn gather(&self, node: &Node) -> Result<Bytes, Error> {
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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use swell_protocol::{Roster, SecretKey, Validator};

    use super::*;

    #[tokio::test]
    async fn strangers_that_scrape_do_not_hold_up_the_token() {
        let key = SecretKey::from_bytes([1; 32]);
        let (address, up_mbps, down_mbps, region) = Default::default();
        let validator =
            Validator { key: key.public(), stake: 1, address, up_mbps, down_mbps, region };
        let set = crate::ValidatorSet::new(0, Roster::new(vec![validator]).unwrap(), [0; 32]);
        let (listen, directory) = ("127.0.0.1:0".parse().unwrap(), tempfile::tempdir().unwrap());
        let node = crate::Builder::new("test", key, set, listen, directory.path()).start().unwrap();
        let scrapes = Arc::<Scrapes>::default();
        let mut strangers = [(); 3].map(|()| Box::pin(scrapes.clone().fresh(&node)));
        strangers.iter_mut().for_each(|it| _ = it.now_or_never());
        let text = tokio::time::timeout(Duration::from_secs(60), scrapes.fresh(&node)).await;
        text.expect("it waits for them").unwrap();
    }
}
