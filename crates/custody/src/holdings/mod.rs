//! What this node owes, what it holds, and the difference between the two.
//!
//! The other parts decide which claims the [`Ledger`] gets. Each change to a root then ends in [`Holdings::review`],
//! which works out afresh what must be saved, what can be served and what must be fetched.
//!
//! **Invariant.** After a review, each owed chunk of the root is synced, waits in the buffer, or has a job. So no
//! event needs a recovery path of its own.

mod backing;
mod buffer;
mod claims;
mod disk_state;
mod listed;
mod queries;
mod queues;
mod receipts;
mod saving;
mod trust;
mod verdicts;
mod writes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use swell_codec::{Commitment, Root};
use swell_types::seam::Goal;
use swell_types::{Config, IndexSet, Membership, Slot, Time};

use self::buffer::{Buffer, Owner};
pub use self::claims::{
    MAX_SUPPLIED, ROOTS_PER_SLOT, claim_room, least_weight, supplied_room, weight,
};
use self::disk_state::{Reached, Unread};
pub use self::listed::Listed;
pub use self::queries::{Facts, Listing};
pub use self::queues::{AfterLook, Reader};
use self::queues::{Looks, Reads};
pub use self::trust::OnTrust;
pub use self::writes::Supply;
use self::writes::Writes;
use crate::cx::Cx;
use crate::jobs::{Asked, Jobs, Need};
use crate::ledger::{Entry, Ledger, Retention};

/// A live block has this long to begin arriving before it is fetched.
const LIVE_GRACE: Duration = Duration::from_millis(500);

/// No save begins while those under way hold this many times the largest block. A block in memory takes
/// twice its length, so two of the largest can be queued. As much again may wait in the buffer.
const BLOCKS_SAVING: u64 = 3;
/// A chain of small blocks still gets this much.
const MIN_SAVING_BYTES: u64 = 4 << 20;

/// A root for which a client waits.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub since: Time,
    /// The latest slot that a client has given for it.
    pub slot: Option<Slot>,
}

#[derive(Clone, Debug)]
pub struct Holdings {
    pub ledger: Ledger,
    pub trust: OnTrust,
    pub jobs: Jobs,
    pub requests: BTreeMap<Root, Request>,
    pub reached: Reached,
    pub unread: Unread,
    pub reads: Reads,
    pub looks: Looks,
    buffer: Buffer,
    writes: Writes,
    /// The roots that wait for room among the writes, and have no turn in the buffer.
    queued: BTreeSet<Root>,
    /// The roots whose last save has failed.
    failed: VecDeque<Root>,
    /// What the live path has been told that it can read.
    offered: BTreeMap<Root, (Commitment, IndexSet)>,
    /// The roots that have been noted since the last [`take_confirmed`](Self::take_confirmed).
    confirmed: Vec<Root>,
}

impl Holdings {
    pub fn new(config: &Config, members: &Membership, now: Time) -> Self {
        let room = config.max_block_bytes.saturating_mul(BLOCKS_SAVING).max(MIN_SAVING_BYTES);
        Self {
            ledger: Ledger::new(Retention::new(config, members, now)),
            trust: OnTrust::default(),
            jobs: Jobs::default(),
            requests: BTreeMap::new(),
            reached: Reached::default(),
            unread: Unread::No,
            reads: Reads::default(),
            looks: Looks::default(),
            buffer: Buffer::new(2 * room),
            writes: Writes::new(room),
            queued: BTreeSet::new(),
            failed: VecDeque::new(),
            offered: BTreeMap::new(),
            confirmed: Vec::new(),
        }
    }

    /// Brings a root's saves, its offer to the live path and its job up to date.
    pub fn review(&mut self, cx: &mut Cx, root: Root) {
        self.save(cx, root);
        self.offer_chunks(cx, root);
        self.plan(cx, root);
    }

    /// Reviews each root that has a claim in these slots.
    pub fn review_slots(&mut self, cx: &mut Cx, slots: Range<Slot>) {
        let roots = self.ledger.in_slots(slots).map(|(entry, _)| entry.commitment.root());
        Vec::from_iter(roots).into_iter().for_each(|root| self.review(cx, root));
    }

    /// Works out what is missing of a root.
    pub fn plan(&mut self, cx: &Cx, root: Root) {
        let need = self.ledger.get(root).and_then(|entry| {
            let (goal, retention) = (self.missing(cx, entry)?, &self.ledger.retention);
            let owed = entry.latest().filter(|lease| lease.is_owed(cx.now, retention));
            let header =
                owed.filter_map(|lease| lease.claim.signed()).max_by_key(|it| it.slot).copied();
            Some(Need { commitment: entry.commitment, header, goal })
        });
        let slot = need.as_ref().and_then(|need| Some(need.header?.slot));
        let is_live = slot.is_some_and(|slot| slot >= *cx.members.live_slots().start());
        let is_saving = self.buffer.get(root).is_some() || self.writes.has(root);
        let from = if is_live { cx.now + LIVE_GRACE } else { cx.now };
        self.jobs.set(root, need, from, is_saving);
    }

    /// What is owed of a root, minus what is held.
    pub fn missing(&self, cx: &Cx, entry: &Entry) -> Option<Goal> {
        let root = entry.commitment.root();
        if self.buffer.verdict(root).is_some()
            || !entry.is_owed(cx.now, &self.ledger.retention)
            || self.ledger.is_hidden(entry)
            || (entry.is_header_only() && !cx.is_follower())
        {
            return None;
        }
        let servable = self.servable(root);
        let is_short = servable.len() < entry.k();
        // A follower raises a verdict event for a missed slot of bytes that it has. The disk's own slot is unreported too.
        let is_followed = cx.is_follower() && (is_short || entry.unreported.len() > 1);
        if entry.is_verdict_due || is_followed || (is_short && entry.is_owed_whole()) {
            return Some(Goal::Block);
        }
        let has_block = entry.is_block_among(servable);
        let chunks = entry.owed_chunks(cx.config, cx.members, has_block).difference(servable);
        // The other lanes of an earlier set may have left, so its blocks are kept whole.
        let is_past = entry.latest_slot() < Some(cx.members.current_epoch().first_slot());
        match () {
            _ if chunks.is_empty() || entry.is_valid == Some(false) => None,
            _ if is_past || !is_short || chunks.len() >= entry.k() => Some(Goal::Block),
            _ => Some(Goal::Chunks(chunks)),
        }
    }

    /// Begins the fetches that are due, as far as the disk and the buffer could take their blocks.
    pub fn start_fetches(&mut self, cx: &Cx) {
        let is_disk_ready = !self.writes.has_failed(cx.now) && !self.writes.is_busy(cx.now);
        let may_start = |entry: &Entry| {
            (is_disk_ready || entry.is_verdict_due) && self.buffer.has_spare_room(owner(cx, entry))
        };
        self.jobs.start_fetches(cx, |root| self.ledger.get(root).is_some_and(may_start));
    }

    /// Charges time to the fetches. Returns true if a lister has just used up its budget.
    pub fn charge_jobs(&mut self, cx: &Cx, elapsed: Duration, asked: Asked) -> bool {
        self.jobs.charge(cx, elapsed, asked, |root| self.buffer.get(root).is_some())
    }

    /// This key has confirmed a root, or may have done so with an earlier disk. A drain must hand it over.
    pub fn note_confirmed(&mut self, root: Root) {
        self.confirmed.push(root);
    }

    pub fn take_confirmed(&mut self) -> Vec<Root> {
        std::mem::take(&mut self.confirmed)
    }

    /// Panics if the indexes disagree.
    pub fn check_invariants(&self) {
        self.ledger.check_invariants();
        self.buffer.check_invariants();
        self.jobs.check_invariants();
    }
}

pub fn owner(cx: &Cx, entry: &Entry) -> Owner {
    let header = entry.latest().find_map(|lease| lease.claim.signed())?;
    (cx.members.proposers_per_slot(header.slot) > 1).then_some(header.proposer)
}
