//! The feed's thread: it turns hints into entries of the log, and keeps the log on disk.
//!
//! While nobody reads, the log is written once a second and is not synced. A crash then loses only entries that no
//! cursor names, and the next start enters their blocks again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use swell_codec::Root;
use swell_protocol::Header;
use swell_store::{FeedFiles, FeedLog, Store};
use tokio::sync::watch;

use super::losses::Losses;
use super::order::Order;
use super::trimmer::{Trimmer, lowest_slot};
use super::{Hint, MAX_HINTS, Scans, Shown};

/// How often expired entries are dropped, an unread log is written, and a disk that has failed is tried again.
const CHORE_GAP: Duration = Duration::from_secs(1);

/// The record of the complete slots may lag by one part in this many of the retention, so an idle chain writes little.
const COMPLETE_PARTS: u64 = 16;

/// The lacking blocks are fetched until this long after the last reader has gone, for readers that poll or restart.
const IN_USE: Duration = Duration::from_secs(600);
/// The network thread is told of so many of them, which outlasts the time until the next list.
const MAX_WANTED: usize = 1024;

pub struct Writer {
    store: Arc<Store>,
    files: FeedFiles,
    shown: watch::Sender<Shown>,
    readers: Arc<()>,
    scans: Arc<Scans>,
    salt: u64,
    trimmer: Trimmer,
    losses: Losses,
    /// Takes the roots that must be fetched for the feed.
    want: SyncSender<Vec<Root>>,
    /// When the feed last had a reader.
    read_at: Option<Instant>,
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
        want: SyncSender<Vec<Root>>,
        losses: Losses,
    ) -> Self {
        let (files, trimmer) = (store.feed_files(), Trimmer::default());
        Self {
            files,
            store,
            shown,
            readers,
            scans,
            salt: random(),
            trimmer,
            losses,
            want,
            read_at: None,
        }
    }

    /// Runs until the network thread has dropped its end.
    pub fn run(mut self, inbox: &Receiver<Hint>) {
        let Some(mut order) = self.read_log(inbox) else { return };
        let (mut chores_at, mut entry_at) = (Instant::now(), None);
        loop {
            let wake_at = entry_at.unwrap_or(chores_at).min(chores_at);
            let first = inbox.recv_timeout(wake_at.saturating_duration_since(Instant::now()));
            if let Err(RecvTimeoutError::Disconnected) = first {
                self.review_losses();
                return self.flush(false);
            }
            let now = Instant::now();
            // A new log must have the disk's blocks before its first slot is fixed.
            self.scan(&mut order, now);
            for hint in first.into_iter().chain(inbox.try_iter().take(MAX_HINTS)) {
                self.on_hint(&mut order, now, hint);
            }
            self.scan(&mut order, now);
            let is_read = Arc::strong_count(&self.readers) > 1;
            if is_read {
                self.read_at = Some(now);
                order.begin();
            }
            entry_at = self.enter(&mut order, now);
            let are_chores_due = now >= chores_at;
            if are_chores_due {
                chores_at = now + CHORE_GAP;
                self.drop_expired(&mut order);
                self.review_losses();
                self.ask_for_blocks(&order, now);
            }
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
                Ok(log) => {
                    let chain = self.shown.borrow().chain;
                    self.losses.find(log.as_ref(), &chain);
                    return Some(self.begin(log));
                }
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
        order.on_chain(Instant::now(), self.shown.borrow().chain, None);
        self.shown.send_modify(|it| {
            it.lowest_slot = lowest_slot(&log);
            (it.log, it.synced, it.fault) = (Some(log), synced, None);
        });
        self.trimmer = Trimmer::default();
        self.scans.request();
        order
    }

    /// Looks through the disk's blocks, if hints of them may have been lost.
    fn scan(&self, order: &mut Order, now: Instant) {
        if self.scans.of_disk.swap(false, Ordering::Relaxed) {
            offer(order, now, self.store.whole_blocks(None));
        }
    }

    fn review_losses(&mut self) {
        let chain = self.shown.borrow().chain;
        self.losses.review(&chain);
    }

    fn ask_for_blocks(&self, order: &Order, now: Instant) {
        let is_in_use = self.read_at.is_some_and(|at| now - at < IN_USE);
        // A list that finds the last one untaken is followed by another.
        self.want.try_send(order.wanted(now, if is_in_use { MAX_WANTED } else { 0 })).ok();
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
            Hint::Claim(header) => order.on_part(now, header.id()),
            Hint::Chunks(root) => offer(order, now, self.store.whole_blocks(Some(root))),
            Hint::Chain(chain, report) => {
                order.on_chain(now, chain, report);
                self.change(|shown| shown.chain = chain);
            }
            Hint::Wake => {}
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
            let step = chain.last_live.saturating_sub(chain.retained.oldest) / COMPLETE_PARTS;
            let complete = order.complete();
            let may_lag = log.complete.as_ref().zip(complete.as_ref()).is_some_and(|(old, new)| {
                old.start == new.start && new.end.checked_sub(old.end).is_some_and(|it| it <= step)
            });
            if !may_lag || !entries.is_empty() {
                log.complete = complete;
            }
            entries.into_iter().for_each(|entry| log.push(entry, self.salt));
        });
        next_at
    }

    /// Drops the oldest entries, as far as custody has deleted their blocks. None goes while the log cannot be synced,
    /// since readers cannot get it then.
    fn drop_expired(&mut self, order: &mut Order) {
        let due = {
            let Shown { log, chain, fault: None, .. } = &*self.shown.borrow() else { return };
            let has_deleted = |block| self.store.has_deleted_block(block);
            log.as_ref().and_then(|log| self.trimmer.due(log, chain, has_deleted))
        };
        let Some((count, floor)) = due else { return };
        self.change(|shown| {
            if let Some(log) = &mut shown.log {
                log.drop_oldest(count, floor);
                order.on_floor(log.floor());
            }
        });
        let lowest = self.shown.borrow().log.as_ref().map_or(0, lowest_slot);
        self.change(|shown| shown.lowest_slot = lowest);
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
