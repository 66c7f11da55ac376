//! Clients that wait for something, and the stream of events.
//!
//! A get costs a place in the waiting table and a lease on the protocol's search. Anybody can make
//! up roots, so gets of unannounced ones have only a part of either.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use swell_codec::Root;
use swell_protocol::{
    Answer, AnyCertificate, BlockId, Calendar, Certificate, Event as News, Swarm, Threshold,
};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::error::Error;
use crate::event::Event;
use crate::event_log::EventLog;
#[cfg(feature = "metrics")]
use crate::metrics::Metrics;
use crate::shed::ShedCounts;

/// Far more than a chain needs, and under a megabyte.
pub const MAX_WAITING: usize = 4096;

/// The protocol looks for a root for this long after a client last showed that it is waiting. It is
/// the time in which a block is due, so a client that keeps asking leaves no gap.
pub const FETCH_LEASE: Duration = Duration::from_secs(2);

/// The most unannounced roots that are searched for at once: over twice a backlog of 100 slots.
const MAX_SEARCHES: usize = 256;

/// How much this node has of a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    Nothing,
    Header,
    /// Its own disk has enough chunks for a verdict.
    Block,
}

impl Holding {
    /// A get may wait only while fewer than this do, which keeps places for those that will end soon.
    pub fn max_waiting(self) -> usize {
        match self {
            Self::Nothing => MAX_WAITING * 6 / 8,
            Self::Header => MAX_WAITING * 7 / 8,
            Self::Block => MAX_WAITING,
        }
    }
}

/// A full table is swept at most this often, so that a flood of refused clients costs little.
const MIN_SWEEP_GAP: Duration = Duration::from_millis(10);

/// Clients that wait for a `V`, by what they asked for.
pub struct Waiting<K, V> {
    /// With when one of them last showed that it waits.
    clients: HashMap<K, (Instant, Vec<oneshot::Sender<V>>)>,
    /// A full table drops those that have not for so long.
    patience: Duration,
    count: usize,
    swept_at: Instant,
}

impl<K: Hash + Eq, V: Clone> Waiting<K, V> {
    fn new(patience: Duration) -> Self {
        Self { clients: HashMap::new(), patience, count: 0, swept_at: Instant::now() }
    }

    /// Adds a client, unless `limit` others are still waiting.
    pub fn add(&mut self, key: K, limit: usize) -> Result<oneshot::Receiver<V>, Error> {
        let now = Instant::now();
        if self.count >= limit && now - self.swept_at >= MIN_SWEEP_GAP {
            self.clients.retain(|_, (shown_at, _)| now - *shown_at < self.patience);
            self.sweep();
        }
        if self.count >= limit {
            return Err(Error::Busy);
        }
        let (sender, receiver) = oneshot::channel();
        self.clients.entry(key).or_insert((now, Vec::new())).1.push(sender);
        self.count += 1;
        Ok(receiver)
    }

    /// Notes that a client of `key` still waits.
    pub fn renew(&mut self, key: &K) {
        self.clients.get_mut(key).into_iter().for_each(|it| it.0 = Instant::now());
    }

    pub fn answer(&mut self, key: &K, value: &V) {
        for client in self.clients.remove(key).into_iter().flat_map(|it| it.1) {
            self.count -= 1;
            client.send(value.clone()).ok();
        }
    }

    /// What is being waited for.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.clients.keys()
    }

    fn sweep(&mut self) {
        self.clients.retain(|_, (_, clients)| {
            clients.retain(|client| !client.is_closed());
            !clients.is_empty()
        });
        self.count = self.clients.values().map(|it| it.1.len()).sum();
        self.swept_at = Instant::now();
    }
}

pub type Supplier = oneshot::Sender<Result<Root, Error>>;

pub struct Clients {
    pub verdicts: Waiting<Root, Answer>,
    pub certificates: Waiting<BlockId, Arc<Certificate>>,
    /// Those that have asked for any block's certificate.
    pub gathered: Waiting<(BlockId, Threshold), AnyCertificate>,
    pub events: EventLog,
    #[cfg(feature = "metrics")]
    pub metrics: Metrics,
    pub shed: ShedCounts,
    /// Takes the outcome of the one supply that is being saved, and keeps the next one waiting.
    pub supplier: Option<(Supplier, Arc<OwnedSemaphorePermit>)>,
    /// The supplies that are saved, and wait for their pins to be recorded.
    pub unrecorded: HashMap<Root, Vec<Supplier>>,
    /// The unannounced roots that the protocol is looking for, and when each lease ends.
    searches: HashMap<Root, Instant>,
}

#[cfg_attr(not(feature = "metrics"), allow(unused_variables))]
impl Clients {
    pub fn new(calendar: Calendar) -> Self {
        Self {
            verdicts: Waiting::new(2 * FETCH_LEASE),
            certificates: Waiting::new(Duration::MAX),
            gathered: Waiting::new(Duration::MAX),
            events: EventLog::new(),
            #[cfg(feature = "metrics")]
            metrics: Metrics::new(calendar),
            shed: ShedCounts::default(),
            supplier: None,
            unrecorded: HashMap::new(),
            searches: HashMap::new(),
        }
    }

    /// Begins or prolongs the search for an unannounced root, if there is room for it.
    pub fn lease_search(&mut self, now: Instant, root: Root) -> bool {
        if self.searches.len() >= MAX_SEARCHES && !self.searches.contains_key(&root) {
            self.searches.retain(|_, until| now < *until);
            if self.searches.len() >= MAX_SEARCHES {
                return false;
            }
        }
        self.searches.insert(root, now + FETCH_LEASE);
        true
    }

    /// Adds a client that waits for a block's certificate.
    pub fn await_certificate(
        &mut self,
        block: BlockId,
        threshold: Threshold,
    ) -> Result<oneshot::Receiver<AnyCertificate>, Error> {
        self.gathered.add((block, threshold), MAX_WAITING)
    }

    /// Forgets the clients that have given up.
    pub fn sweep(&mut self) {
        self.verdicts.sweep();
        self.certificates.sweep();
        self.gathered.sweep();
    }

    /// Passes on something that has just happened.
    pub fn tell(&mut self, swarm: &Swarm, news: News) {
        #[cfg(feature = "metrics")]
        self.metrics.observe(swarm.slot(), &news);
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
