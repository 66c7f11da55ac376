//! The feed of blocks: every block that this node has, once, in an order that outlasts a crash.
//!
//! The network thread only passes [`Hint`]s to a thread of the feed's own, so no block waits for the feed. There the
//! [`writer`] asks the store which blocks are synced, [`order`] decides when each enters the log, and the log is
//! synced if anybody reads it. A [`FeedReader`] follows the synced entries, and rebuilds each block from the disk.
//!
//! Each block comes exactly once after a cursor, because:
//!
//! - a block enters the log only when custody has synced it, so a crash cannot leave an entry with no block;
//! - each start enters all that custody has and the log lacks, so a crash cannot leave a block with no entry;
//! - a reader gets only synced entries, so a crash cannot take back a cursor.
//!
//! No slot is passed in silence, because the log stores the slots for which it is complete, and [`coverage`] makes an
//! outage of every other. A slot is complete once the node has [heard](hearing) of it, and each of its headers has left
//! the order as a block, a gap or an outage. Each header that the node has not refused reaches the order: by its event,
//! or by the report of what the node [lacks](Lacking). The [`fetcher`] gets the blocks that custody does not want whole.

mod coverage;
mod fetcher;
mod hearing;
mod item;
mod losses;
mod order;
mod reader;
mod stragglers;
mod trimmer;
mod writer;

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use rayon::ThreadPool;
use swell_codec::Root;
use swell_protocol::custody::{self, DiskNews, Lacking, Retained};
use swell_protocol::{Header, LostBlocks, Reason, Save, Slot, Swarm, Time};
use swell_store::{FeedLog, Store};
use tokio::sync::watch;

use self::fetcher::{Fetcher, LEASE};
use self::hearing::Hearing;
#[cfg(feature = "http")]
pub(crate) use self::item::text as cursor_text;
pub use self::item::{FeedBlock, FeedGap, FeedItem, FeedOutage, GapReason};
use self::losses::{Losses, ShownLosses};
pub use self::reader::{FeedReader, FeedRequest};
use self::stragglers::Stragglers;
use self::writer::Writer;

/// Hints that wait while the feed's thread waits for the disk. Beyond these, it looks through all of custody instead.
const MAX_HINTS: usize = 2048;

/// A node that catches up may get thousands of headers at once, and looks this often whether it is done.
const CATCH_UP_POLL: Duration = Duration::from_millis(50);

/// How often the network thread reports what the node lacks.
const LACKING_POLL: Duration = Duration::from_secs(1);

/// Something for the feed's thread to look at.
enum Hint {
    /// The node has accepted this header.
    Header(Header),
    /// A claim with this header has been synced.
    Claim(Header),
    /// Chunks of this root have been synced.
    Chunks(Root),
    Chain(Chain, Option<Report>),
    /// Nothing but another round, as for a reader that has come.
    Wake,
}

/// What the node has heard of.
struct Report {
    lacking: Lacking,
    /// True if `lacking` makes up for all earlier hints.
    is_thorough: bool,
    /// With this report, the feed's thread has been sent every header of these slots since the last thorough one.
    heard: Option<Range<Slot>>,
}

/// How much of the chain the node hears and has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Standing {
    /// It may lack headers that its peers have.
    #[default]
    Unsure,
    /// It lacks them for good, since validators no longer admit it.
    Left,
    /// It has the headers, and custody fetches what it has missed.
    Refilling,
    InStep,
}

impl Standing {
    fn has_headers(self) -> bool {
        matches!(self, Self::Refilling | Self::InStep)
    }
}

/// Where the node stands in the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Chain {
    retained: Retained,
    slot: Slot,
    first_live: Slot,
    last_live: Slot,
    /// True if no slot has several proposers.
    has_one_proposer: bool,
    /// True at a validator that is not in the current set. It hears of blocks only from lists, and none comes unasked.
    is_outside: bool,
    standing: Standing,
}

/// What the feed's thread shows to readers.
#[derive(Default)]
struct Shown {
    /// Absent until the disk has been read.
    log: Option<FeedLog>,
    /// The count of the log's entries that are synced. Absent until the log itself is.
    synced: Option<u64>,
    /// Why the last use of the disk has failed.
    fault: Option<String>,
    chain: Chain,
    /// No entry is about an earlier slot, and none will be.
    lowest_slot: Slot,
    /// When the oldest header came whose block is neither in the log nor reported as a gap.
    unsettled_since: Option<Instant>,
    /// When the oldest block came that is on disk, and is held back from the log.
    held_since: Option<Instant>,
    /// All hints from before this time have had their effect.
    as_of: Option<Instant>,
}

/// Which scans must make up for hints that the order has not had.
struct Scans {
    /// The feed's thread must look through the disk's blocks.
    of_disk: AtomicBool,
    /// The network thread must look through the ledger's headers.
    of_ledger: AtomicBool,
}

impl Scans {
    fn request(&self) {
        self.of_disk.store(true, Ordering::Relaxed);
        self.of_ledger.store(true, Ordering::Relaxed);
    }
}

/// The network thread's end. The feed stops when it is dropped.
pub struct Feeder {
    hints: Arc<SyncSender<Hint>>,
    scans: Arc<Scans>,
    /// The hints to give when each save under way has been synced.
    saves: HashMap<u64, Vec<Hint>>,
    chain: Chain,
    ticked_at: Time,
    /// When the next report of what the node lacks is due.
    report_at: Time,
    hearing: Hearing,
    /// The end of the slots that this process has last heard, and when that was.
    heard: Option<(Slot, Stragglers)>,
    /// True if blocks may have expired unheard, until that is taken.
    has_lagged: bool,
    losses: ShownLosses,
    /// The roots that the feed's thread wants fetched. Each list replaces the last.
    wanted: Receiver<Vec<Root>>,
    fetcher: Fetcher,
    /// When the running fetches are next renewed.
    renew_at: Time,
    feed: Feed,
}

/// The handle's end.
#[derive(Clone)]
pub struct Feed {
    shown: watch::Receiver<Shown>,
    hints: Weak<SyncSender<Hint>>,
    /// Each reader holds a clone.
    readers: Weak<()>,
    /// Rebuilds blocks from the disk. It is made for the first reader, and yields to the pool that live blocks use.
    coding: Arc<OnceLock<Option<ThreadPool>>>,
}

impl Feeder {
    pub fn start(store: Arc<Store>, swarm: &Swarm) -> io::Result<Self> {
        let (hints, inbox) = mpsc::sync_channel(MAX_HINTS);
        let scans = Arc::new(Scans { of_disk: true.into(), of_ledger: true.into() });
        let (hints, chain) = (Arc::new(hints), Chain::of(swarm));
        let (show, shown) = watch::channel(Shown { chain, ..Shown::default() });
        let readers = Arc::new(());
        let feed = Feed {
            shown,
            hints: Arc::downgrade(&hints),
            readers: Arc::downgrade(&readers),
            coding: Arc::default(),
        };
        let (want, wanted) = mpsc::sync_channel(1);
        let finder = Losses::new(store.clone());
        let losses = finder.shown();
        let writer = Writer::new(store, show, readers, scans.clone(), want, finder);
        let mut feeder = Self {
            hints,
            scans,
            saves: HashMap::new(),
            chain,
            ticked_at: Time::ZERO,
            report_at: Time::ZERO,
            hearing: Hearing::Broken,
            heard: None,
            has_lagged: false,
            losses,
            wanted,
            fetcher: Fetcher::default(),
            renew_at: Time::ZERO,
            feed,
        };
        feeder.tick(swarm);
        std::thread::Builder::new().name("swell-feed".into()).spawn(move || writer.run(&inbox))?;
        Ok(feeder)
    }

    pub fn feed(&self) -> Feed {
        self.feed.clone()
    }

    pub fn lost_blocks(&self) -> LostBlocks {
        self.losses.get()
    }

    /// Must be called about once a second.
    pub fn tick(&mut self, swarm: &Swarm) {
        let chain = Chain::of(swarm);
        // The order holds less back once the node has caught up, so it must then know all that is lacking.
        let has_changed = std::mem::replace(&mut self.chain, chain).standing != chain.standing;
        self.ticked_at = swarm.now();
        // A thorough report reads the whole ledger, which is in vain while the queue is full.
        if self.scans.of_ledger.load(Ordering::Relaxed) && self.hints.try_send(Hint::Wake).is_err()
        {
            return;
        }
        let report = (has_changed || swarm.now() >= self.report_at).then(|| self.report(swarm));
        self.hint(Hint::Chain(chain, report));
    }

    fn report(&mut self, swarm: &Swarm) -> Report {
        self.report_at = swarm.now() + LACKING_POLL;
        let is_thorough = self.scans.of_ledger.swap(false, Ordering::Relaxed);
        let heard = self.hearing.heard(self.chain.standing, self.chain.retained, is_thorough);
        if let Some(heard) = &heard {
            let at @ (now, retained) = (Instant::now(), self.chain.retained);
            let (end, stragglers) = self.heard.get_or_insert((Slot::MAX, Stragglers::new(0)));
            self.has_lagged |= stragglers.was_long_away(at, *end, heard.start);
            stragglers.on_heard(now, retained);
            *end = heard.end;
        }
        Report { lacking: swarm.lacking(is_thorough), is_thorough, heard }
    }

    /// Whether the node has been out of touch since the last call, for so long that some blocks may get no event.
    pub fn take_lag(&mut self) -> bool {
        std::mem::take(&mut self.has_lagged)
    }

    /// What custody must be told so that the feed gets the blocks that it lacks. Must be called about once a second,
    /// and after each save.
    pub fn fetches(&mut self, swarm: &Swarm) -> Vec<custody::Input> {
        let now = swarm.now();
        self.fetcher.note_gains(now, |root| swarm.live().gathered_bytes(root));
        self.wanted.try_iter().for_each(|roots| self.fetcher.want(roots));
        let mut roots = self.fetcher.start(now, |root| swarm.lacked_bytes(root));
        if now >= self.renew_at {
            (roots, self.renew_at) = (self.fetcher.running().collect(), now + LEASE / 4);
        }
        roots.into_iter().map(|root| custody::Input::Fetch(root, now + LEASE)).collect()
    }

    pub fn on_header(&mut self, swarm: &Swarm, header: Header) {
        if header.slot > self.chain.last_live
            || (self.chain.standing != Standing::InStep
                && swarm.now() - self.ticked_at >= CATCH_UP_POLL)
        {
            self.tick(swarm);
        }
        self.hint(Hint::Header(header));
    }

    pub fn on_save(&mut self, save: &Save) {
        let claims = save.claims.iter().filter_map(|claim| claim.header().copied());
        let chunks = (!save.chunks.indexes().is_empty()).then(|| save.commitment.root());
        self.saves
            .insert(save.id, claims.map(Hint::Claim).chain(chunks.map(Hint::Chunks)).collect());
    }

    pub fn on_disk(&mut self, news: &DiskNews) {
        match news {
            DiskNews::Saved(id, outcome) => {
                let hints = self.saves.remove(id).filter(|_| outcome.is_ok());
                hints.into_iter().flatten().for_each(|hint| self.hint(hint));
            }
            DiskNews::Restored(entry) => self.hint(Hint::Chunks(entry.commitment.root())),
            _ => {}
        }
    }

    fn hint(&self, hint: Hint) {
        if self.hints.try_send(hint).is_err() {
            self.scans.request();
        }
    }
}

impl Chain {
    fn of(swarm: &Swarm) -> Self {
        let (first_live, last_live) = swarm.calendar().live(swarm.slot()).into_inner();
        let standing = match swarm.doubt(swarm.now()) {
            Some(_) if swarm.cause_of_doubt(swarm.now()) == Reason::LeftSet => Standing::Left,
            Some(_) => Standing::Unsure,
            None if swarm.is_refilling() => Standing::Refilling,
            None => Standing::InStep,
        };
        let epochs = swarm.live().members().epochs();
        let has_one_proposer = epochs.iter().all(|epoch| !epoch.has_several_proposers());
        Self {
            retained: swarm.retained(),
            slot: swarm.slot(),
            first_live,
            last_live,
            has_one_proposer,
            is_outside: !swarm.is_follower() && swarm.live().members().is_outside(),
            standing,
        }
    }
}
