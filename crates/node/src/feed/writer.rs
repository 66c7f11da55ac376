//! The feed's thread: it turns hints into entries of the log, and keeps the log on disk.
//!
//! While nobody reads, the log is written once a second and is not synced. A crash then loses only entries that no
//! cursor names, and the next start enters their blocks again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use swell_protocol::Header;
use swell_store::{FeedEntry, FeedFiles, FeedLog, Store};
use tokio::sync::watch;

use super::order::Order;
use super::{Chain, Hint, MAX_HINTS, Scans, Shown};

/// How often expired entries are dropped, an unread log is written, and a disk that has failed is tried again.
const CHORE_GAP: Duration = Duration::from_secs(1);

/// The record of the watched slot may lag by one part in this many of the retention, so an idle chain writes little.
const WATCHED_PARTS: u64 = 16;

pub struct Writer {
    store: Arc<Store>,
    files: FeedFiles,
    shown: watch::Sender<Shown>,
    readers: Arc<()>,
    scans: Arc<Scans>,
    salt: u64,
}

fn random() -> u64 {
    u64::from_le_bytes(*crate::random::random_bytes().first_chunk().expect("there are 32 bytes"))
}

impl Writer {
    pub fn new(
        store: Arc<Store>,
        shown: watch::Sender<Shown>,
        readers: Arc<()>,
        scans: Arc<Scans>,
    ) -> Self {
        Self { files: store.feed_files(), store, shown, readers, scans, salt: random() }
    }

    /// Runs until the network thread has dropped its end.
    pub fn run(mut self, inbox: &Receiver<Hint>) {
        let Some(mut order) = self.read_log(inbox) else { return };
        let (mut chores_at, mut entry_at) = (Instant::now(), None);
        loop {
            let wake_at = entry_at.unwrap_or(chores_at).min(chores_at);
            let first = inbox.recv_timeout(wake_at.saturating_duration_since(Instant::now()));
            if let Err(RecvTimeoutError::Disconnected) = first {
                return self.flush(false);
            }
            let now = Instant::now();
            for hint in first.into_iter().chain(inbox.try_iter().take(MAX_HINTS)) {
                self.on_hint(&mut order, now, hint);
            }
            if self.scans.of_disk.swap(false, Ordering::Relaxed) {
                offer(&mut order, now, self.store.whole_blocks(None));
            }
            entry_at = self.enter(&mut order, now);
            let are_chores_due = now >= chores_at;
            if are_chores_due {
                chores_at = now + CHORE_GAP;
                self.drop_expired(&mut order);
            }
            let is_read = Arc::strong_count(&self.readers) > 1;
            if are_chores_due || (is_read && self.shown.borrow().fault.is_none()) {
                self.flush(is_read);
            }
            if is_read {
                let (unsettled, held) = (order.unsettled_since(), order.held_since());
                self.shown.send_modify(|it| {
                    (it.unsettled_since, it.held_since, it.as_of) = (unsettled, held, Some(now))
                });
            }
        }
    }

    /// Reads the log, for however long the disk refuses that. Gives nothing if the node stops meanwhile.
    fn read_log(&mut self, inbox: &Receiver<Hint>) -> Option<Order> {
        loop {
            match self.files.read() {
                Ok(log) => return Some(self.begin(log)),
                Err(error) => self.on_fault(&error),
            }
            let until = Instant::now() + CHORE_GAP;
            while let Some(left) = until.checked_duration_since(Instant::now()) {
                match inbox.recv_timeout(left) {
                    Err(RecvTimeoutError::Disconnected) => return None,
                    Ok(Hint::Chain(chain, _)) => self.change(|shown| shown.chain = chain),
                    _ => {}
                }
            }
        }
    }

    /// Goes on with the disk's log, or else begins a new one.
    fn begin(&mut self, log: Option<FeedLog>) -> Order {
        let synced = log.as_ref().map(|log| log.end().count());
        let log = log.unwrap_or_else(|| FeedLog::new(random()));
        let mut order = Order::new(Instant::now(), &log);
        order.on_chain(Instant::now(), self.shown.borrow().chain);
        self.shown.send_modify(|it| (it.log, it.synced, it.fault) = (Some(log), synced, None));
        self.scans.request();
        order
    }

    fn on_hint(&mut self, order: &mut Order, now: Instant, hint: Hint) {
        match hint {
            Hint::Header(header) => {
                if order.is_contradicted_by(header.slot) {
                    tracing::warn!(
                        "the slot has gone far back, so the feed's readers must resume by slot"
                    );
                    *order = self.begin(None);
                }
                order.on_header(now, header.id());
            }
            Hint::Claim(header) if self.store.is_whole(header.id().root) => {
                offer(order, now, [header])
            }
            Hint::Claim(header) => order.on_header(now, header.id()),
            Hint::Chunks(root) => offer(order, now, self.store.whole_blocks(Some(root))),
            Hint::Chain(chain, lacking) => {
                lacking.into_iter().for_each(|it| order.on_lacking(now, chain.oldest, it));
                order.on_chain(now, chain);
                self.change(|shown| shown.chain = chain);
            }
            Hint::Reader => {}
        }
    }

    /// Enters all that is due, and says when more may be.
    fn enter(&self, order: &mut Order, now: Instant) -> Option<Instant> {
        let mut entries = Vec::new();
        let next_at = loop {
            match order.next(now) {
                Ok(entry) => entries.push(entry),
                Err(at) => break at,
            }
        };
        self.change(|Shown { log, chain, .. }| {
            let Some(log) = log else { return };
            let step = (chain.last_live - chain.oldest) / WATCHED_PARTS;
            let has_moved =
                log.watched.zip(order.watched()).is_none_or(|(a, b)| a.abs_diff(b) > step);
            if has_moved || !entries.is_empty() {
                log.watched = order.watched();
            }
            entries.into_iter().for_each(|entry| log.push(entry, self.salt));
        });
        next_at
    }

    /// Drops the oldest entries, as far as custody has deleted their blocks. An outage goes only with a later entry,
    /// since its slots have expired from the start.
    fn drop_expired(&self, order: &mut Order) {
        let count = {
            let Shown { log, chain: Chain { oldest, .. }, .. } = &*self.shown.borrow();
            let is_over = |entry: &FeedEntry| match entry {
                FeedEntry::Block { block, .. } if self.store.may_have_block(*block) => false,
                entry => entry.slot() < *oldest,
            };
            let over = log.iter().flat_map(FeedLog::entries).take_while(is_over).zip(1..);
            over.filter(|it| !matches!(it.0, FeedEntry::Outage { .. })).last().map(|it| it.1)
        };
        let Some(count) = count else { return };
        self.change(|shown| {
            if let Some(log) = &mut shown.log {
                log.drop_oldest(count);
                order.on_floor(log.floor());
            }
        });
    }

    /// Writes what the files lack. With `must_sync`, readers get it.
    fn flush(&mut self, must_sync: bool) {
        if self.shown.borrow().fault.is_some() {
            // Another node's directory may have taken the place of ours, and must get no file.
            self.store.check();
        }
        let update = self.shown.borrow().log.as_ref().and_then(|log| self.files.update(log));
        let written = update.map_or(Ok(()), |update| self.files.write(update));
        match written.and_then(|()| if must_sync { self.files.sync() } else { Ok(None) }) {
            Ok(end) => self.change(|shown| {
                (shown.synced, shown.fault) = (end.map(|it| it.count()).or(shown.synced), None);
            }),
            Err(error) => self.on_fault(&error),
        }
    }

    fn on_fault(&self, error: &io::Error) {
        if self.shown.borrow().fault.is_none() {
            tracing::warn!(%error, "cannot read or write the feed's log; check the disk");
        }
        self.shown.send_modify(|shown| shown.fault = Some(error.to_string()));
    }

    /// Makes a change that wakes no reader. They are woken once in each round.
    fn change(&self, change: impl FnOnce(&mut Shown)) {
        self.shown.send_if_modified(|shown| {
            change(shown);
            false
        });
    }
}

/// Tells `order` of blocks that are on disk.
fn offer(order: &mut Order, now: Instant, headers: impl IntoIterator<Item = Header>) {
    for header in headers {
        order.on_ready(now, header.id(), header.commitment.layout().block_bytes());
    }
}
