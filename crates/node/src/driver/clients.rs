//! Clients that wait for something, and the stream of events.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use swell_codec::Root;
use swell_protocol::{BlockId, Calendar, Certificate, Event as News, Swarm};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::queries::Callers;
use crate::error::Error;
use crate::event::Event;
use crate::event_log::EventLog;
#[cfg(feature = "metrics")]
use crate::metrics::Metrics;
use crate::shed::ShedCounts;

/// Far more than a chain needs, and under a megabyte.
pub const MAX_WAITING: usize = 4096;

/// A full table is swept at most this often, so that a flood of refused clients costs little.
pub const MIN_SWEEP_GAP: Duration = Duration::from_millis(10);

/// Clients that wait for a `V`, by what they asked for.
pub struct Waiting<K, V> {
    clients: HashMap<K, Vec<oneshot::Sender<V>>>,
    count: usize,
    swept_at: Instant,
}

impl<K: Hash + Eq, V: Clone> Waiting<K, V> {
    fn new() -> Self {
        Self { clients: HashMap::new(), count: 0, swept_at: Instant::now() }
    }

    /// Adds a client, unless `limit` others are still waiting.
    pub fn add(&mut self, key: K, limit: usize) -> Result<oneshot::Receiver<V>, Error> {
        let now = Instant::now();
        if self.count >= limit && now - self.swept_at >= MIN_SWEEP_GAP {
            self.sweep();
        }
        if self.count >= limit {
            return Err(Error::Busy);
        }
        let (sender, receiver) = oneshot::channel();
        self.clients.entry(key).or_default().push(sender);
        self.count += 1;
        Ok(receiver)
    }

    pub fn answer(&mut self, key: &K, value: &V) {
        for client in self.clients.remove(key).into_iter().flatten() {
            self.count -= 1;
            client.send(value.clone()).ok();
        }
    }

    /// What is being waited for.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.clients.keys()
    }

    fn sweep(&mut self) {
        self.clients.retain(|_, clients| {
            clients.retain(|client| !client.is_closed());
            !clients.is_empty()
        });
        self.count = self.clients.values().map(Vec::len).sum();
        self.swept_at = Instant::now();
    }
}

pub type Supplier = oneshot::Sender<Result<Root, Error>>;

pub struct Clients {
    pub callers: Callers,
    pub certificates: Waiting<BlockId, Arc<Certificate>>,
    pub events: EventLog,
    #[cfg(feature = "metrics")]
    pub metrics: Metrics,
    pub shed: ShedCounts,
    /// Takes the outcome of the one supply that is being saved, and keeps the next one waiting.
    pub supplier: Option<(Supplier, Arc<OwnedSemaphorePermit>)>,
    /// The supplies that are saved, and wait for their pins to be recorded.
    pub unrecorded: HashMap<Root, Vec<Supplier>>,
}

#[cfg_attr(not(feature = "metrics"), allow(unused_variables))]
impl Clients {
    pub fn new(calendar: Calendar) -> Self {
        Self {
            callers: Callers::default(),
            certificates: Waiting::new(),
            events: EventLog::new(),
            #[cfg(feature = "metrics")]
            metrics: Metrics::new(calendar),
            shed: ShedCounts::default(),
            supplier: None,
            unrecorded: HashMap::new(),
        }
    }

    /// Forgets the clients that have given up.
    pub fn sweep(&mut self) {
        self.certificates.sweep();
        #[cfg(feature = "metrics")]
        self.metrics.sweep(std::time::Instant::now());
    }

    /// Passes on something that has just happened.
    pub fn tell(&mut self, swarm: &Swarm, news: News) {
        #[cfg(feature = "metrics")]
        self.metrics.observe(swarm.slot(), &news, |slot| {
            let epoch = swarm.live().members().epoch_of(slot);
            !swarm.is_follower() && epoch.is_some_and(|it| it.find(&swarm.key()).is_none())
        });
        match &news {
            News::Dispersed(certificate) => {
                self.certificates.answer(&certificate.header.id(), certificate);
            }
            News::Invalid(BlockId { slot, root, .. }) => {
                tracing::warn!(slot, %root, "a block is inconsistently encoded");
            }
            News::Verdict(root, false) => {
                tracing::warn!(%root, "a block is inconsistently encoded");
            }
            News::Missing(BlockId { slot, root, .. }) => {
                tracing::warn!(slot, %root, "a block was announced and has not arrived");
            }
            News::Equivocation(headers) => {
                tracing::warn!(slot = headers[0].slot, "a proposer signed two roots for one slot");
            }
            _ => {}
        }
        if let Some(event) = Event::of(news) {
            self.events.push(event, swarm.live().members().scale());
        }
    }
}
