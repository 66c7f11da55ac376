//! Clients that wait for something, and the stream of events.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use swell_codec::Root;
use swell_protocol::{Answer, BlockId, Certificate, Event as News, Slot};
use tokio::sync::{broadcast, oneshot};

use crate::metrics::Metrics;
use crate::{Error, Event};

/// Far more than a chain needs, and under a megabyte.
const MAX_WAITING: usize = 4096;

/// A reader may fall some 150 blocks behind before it misses anything.
const EVENT_CAPACITY: usize = 1024;

/// Clients that wait for a `V`, by what they asked for.
pub struct Waiting<K, V> {
    clients: HashMap<K, Vec<oneshot::Sender<V>>>,
    count: usize,
}

impl<K: Hash + Eq, V: Clone> Waiting<K, V> {
    fn new() -> Self {
        Self { clients: HashMap::new(), count: 0 }
    }

    pub fn add(&mut self, key: K) -> Result<oneshot::Receiver<V>, Error> {
        if self.count >= MAX_WAITING {
            return Err(Error::Busy);
        }
        let (sender, receiver) = oneshot::channel();
        self.clients.entry(key).or_default().push(sender);
        self.count += 1;
        Ok(receiver)
    }

    pub fn answer(&mut self, key: &K, value: &V) {
        for client in self.clients.remove(key).unwrap_or_default() {
            self.count -= 1;
            client.send(value.clone()).ok();
        }
    }

    fn sweep(&mut self) {
        self.clients.retain(|_, clients| {
            clients.retain(|client| !client.is_closed());
            !clients.is_empty()
        });
        self.count = self.clients.values().map(Vec::len).sum();
    }
}

pub struct Clients {
    pub verdicts: Waiting<Root, Answer>,
    pub certificates: Waiting<BlockId, Arc<Certificate>>,
    pub events: broadcast::Sender<Event>,
    pub metrics: Metrics,
}

impl Clients {
    pub fn new(live_slots: Slot) -> Self {
        Self {
            verdicts: Waiting::new(),
            certificates: Waiting::new(),
            events: broadcast::Sender::new(EVENT_CAPACITY),
            metrics: Metrics::new(live_slots),
        }
    }

    /// Forgets the clients that have given up.
    pub fn sweep(&mut self) {
        self.verdicts.sweep();
        self.certificates.sweep();
    }

    /// Passes on something that happened during `slot`.
    pub fn tell(&mut self, slot: Slot, news: News) {
        self.metrics.observe(slot, &news);
        match &news {
            News::Dispersed(certificate) => {
                self.certificates.answer(&certificate.header.id(), certificate);
            }
            News::Invalid(BlockId { slot, root }) => {
                tracing::warn!(slot, %root, "a block is inconsistently encoded");
            }
            News::Missing(BlockId { slot, root }) => {
                tracing::warn!(slot, %root, "a block was announced and has not arrived");
            }
            News::Equivocation(headers) => {
                tracing::warn!(slot = headers[0].slot, "a proposer signed two roots for one slot");
            }
            _ => {}
        }
        if let Some(event) = Event::of(news) {
            // It fails only if nobody is listening.
            self.events.send(event).ok();
        }
    }
}
