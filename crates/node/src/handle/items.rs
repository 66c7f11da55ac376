//! The two calls by which a chain makes less of its blocks travel.

use std::collections::HashSet;
use std::sync::Arc;

use swell_protocol::{AheadError, Slot};

use super::Node;
use super::jobs::{permit, run_blocking};
use crate::driver::Driver;
use crate::error::Error;
use crate::items::{Batch, Stock};

impl Node {
    /// Tells the node that the chain has these items, and that other validators probably have too.
    ///
    /// An item is any run of bytes that may turn up in a block, such as a transaction. Give each as
    /// it comes by the chain's own gossip, at every validator. They are in the cache when this
    /// returns, and the oldest make way. A wrong guess costs time, and never a right answer.
    pub async fn known(&self, items: impl IntoIterator<Item: AsRef<[u8]>>) -> Result<(), Error> {
        self.cache(Batch::parse(Batch::body(items)?)?).await
    }

    /// Sends items to every validator now, because this one may put them in its block for `slot`.
    ///
    /// `slot` must be this validator's, and the current one or one of the next two. The block may
    /// have the items in any order, or not at all. This returns at once, and calls that follow each
    /// other closely share a blob. Items that have gone ahead for the slot before are left out.
    ///
    /// **Every validator can read the items seconds before the block exists**, used or not.
    pub async fn ahead(
        &self,
        slot: Slot,
        items: impl IntoIterator<Item: AsRef<[u8]>>,
    ) -> Result<(), Error> {
        self.send_ahead(slot, Batch::parse(Batch::body(items)?)?).await
    }

    pub(crate) async fn cache(&self, items: Vec<Batch>) -> Result<(), Error> {
        let stock = self.0.stock.clone();
        if self.0.mailer.is_stopping() {
            return Err(Error::Stopped);
        }
        let add = move |batch| {
            let items = Stock::hash(&batch);
            stock.lock().with(|stock| stock.add_known(items));
        };
        let add_all = || items.into_iter().for_each(add);
        self.unattended(async |node| {
            run_blocking(&permit(&node.0.jobs.caching).await, add_all).await
        })
        .await
    }

    pub(crate) async fn send_ahead(&self, slot: Slot, items: Vec<Batch>) -> Result<(), Error> {
        match self.offer_ahead(slot, items.clone()).await {
            Err(Error::NotAhead(AheadError::TooMuch { .. })) => {}
            outcome => return outcome,
        }
        // Items that went ahead before take no room. Finding them is slow, so it is done only now.
        let uncached = self.ask(move |driver| driver.items.planner.uncached(slot)).await?;
        let stock = self.0.stock.clone();
        let sift = move || {
            let uncached = HashSet::<&[u8]>::from_iter(uncached.iter().flat_map(Batch::items));
            let mut new = Vec::new();
            for batch in &items {
                let others = batch.items().filter(|item| !uncached.contains(item));
                stock
                    .lock()
                    .with(|stock| new.extend(others.filter(|it| !stock.has_queued(slot, it))));
            }
            Batch::parse(Batch::body(new)?)
        };
        let new = self
            .unattended(async |node| run_blocking(&permit(&node.0.jobs.caching).await, sift).await);
        self.offer_ahead(slot, new.await??).await
    }

    async fn offer_ahead(&self, slot: Slot, items: Vec<Batch>) -> Result<(), Error> {
        let publishes = Arc::downgrade(&self.0.publishes);
        let send = move |driver: &mut Driver| {
            if publishes.strong_count() == 1 {
                driver.items.planner.on_not_publishing(driver.engine.swarm(), slot);
            }
            driver.send_ahead(slot, items)
        };
        Ok(self.ask(send).await??)
    }
}
