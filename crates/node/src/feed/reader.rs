//! One client's reading of the feed. It gets a few blocks ahead, so that the disk and the coding pool work meanwhile.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesOrdered;
use swell_codec::{Root, Verdict};
use swell_protocol::{BlockId, BlockQuery, Reason, Slot};
use swell_store::{Cursor, CursorError, FeedEntry, Store};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::order::{HOLD, PATIENCE};
use super::trimmer::{Front, is_deleted};
use super::{FeedBlock, FeedGap, FeedItem, FeedOutage, GapReason, Hint, Shown, Standing};
use crate::driver::crew::pool;
use crate::error::Error;
use crate::handle::{DISK_PATIENCE, MAX_FEEDING, Node, Outcome, RETRY_PAUSE};

/// A reader gets this many blocks at once, so that no thread waits for it.
const AHEAD_BLOCKS: usize = 4 * MAX_FEEDING;
/// Beyond two blocks, it gets no more than this at once.
const AHEAD_BYTES: u64 = 8 << 20;

/// A reader that does not follow waits for the blocks that were on their way when it began: for as long as the feed
/// may hold them back, and so much more.
const SETTLING: Duration = Duration::from_millis(500);

/// Which part of the feed to read. The default is all that the node has now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FeedRequest {
    /// Leaves out the blocks of earlier slots.
    pub from_slot: Slot,
    /// Goes on after the item with this cursor. Only this gives each block once: a late block may have any slot.
    pub after: Option<Cursor>,
    /// Waits for new blocks, and never ends.
    pub follow: bool,
}

/// Where a reader ends.
#[derive(Clone, Copy)]
enum End {
    Never,
    /// After the blocks that were on disk at this time. Some of them are still held back from the log.
    AfterBlocksOf(Instant),
    /// At this count of entries.
    At(u64),
}

/// The feed of blocks, from [`Node::blocks`]. The node never waits for its reader.
pub struct FeedReader {
    node: Node,
    shown: watch::Receiver<Shown>,
    from_slot: Slot,
    oldest_slot: Slot,
    /// No entry that this reader has yet to look at is about an earlier slot. It is absent if the request has a cursor.
    /// Only such a reader is refused when the log's front has passed it; any other gets an outage.
    unread_from: Option<Slot>,
    end: End,
    /// The place before the next item.
    cursor: Cursor,
    /// The place after the last entry that has been looked at.
    looked: Cursor,
    /// Each gives the length of its entry's block too.
    ahead: FuturesOrdered<BoxFuture<'static, (Result<FeedItem, Error>, u64)>>,
    ahead_bytes: u64,
    _presence: Arc<()>,
}

impl Node {
    /// Every block that this node has, in slot order as far as they have come in time. With a cursor in the request,
    /// each comes exactly once, however often the reader or the node has crashed.
    ///
    /// A cursor of another node or disk, or one that is too old, gives [`Error::Cursor`].
    pub async fn blocks(&self, request: FeedRequest) -> Result<FeedReader, Error> {
        let (feed, began) = (&self.0.feed, Instant::now());
        let _presence = feed.readers.upgrade().ok_or(Error::Stopped)?;
        // A thread whose queue is full needs no waking.
        feed.hints.upgrade().ok_or(Error::Stopped)?.try_send(Hint::Wake).ok();
        let mut shown = feed.shown.clone();
        let has_looked = shown.wait_for(|it| it.as_of >= Some(began) || it.fault.is_some());
        let has_looked = timeout(DISK_PATIENCE, async { has_looked.await.is_ok() });
        if !has_looked.await.or(Err(Error::DiskStalled))? {
            return Err(Error::Stopped);
        }
        // A bad cursor is refused at once.
        if let (Some(log), Some(cursor)) = (&shown.borrow().log, request.after) {
            log.after(cursor).map(drop)?;
        }
        // The round that has answered may be the first to have looked at the disk.
        let began = shown.borrow().as_of.map_or(began, |it| it.max(began));
        if !request.follow {
            let is_settled = |it: &Shown| it.unsettled_since.is_none_or(|since| since > began);
            let hold =
                if shown.borrow().chain.standing == Standing::InStep { HOLD } else { PATIENCE };
            _ = timeout(hold + SETTLING, async { shown.wait_for(is_settled).await.is_ok() }).await;
        }
        let (cursor, oldest_slot) =
            shown.borrow().opening(request, |block| self.has_deleted(block))?;
        let end = if request.follow { End::Never } else { End::AfterBlocksOf(began) };
        let end = shown.borrow().settle(end);
        Ok(FeedReader {
            node: self.clone(),
            shown,
            from_slot: request.from_slot,
            oldest_slot,
            unread_from: request.after.is_none().then_some(0),
            end,
            cursor,
            looked: cursor,
            ahead: FuturesOrdered::new(),
            ahead_bytes: 0,
            _presence,
        })
    }

    fn has_deleted(&self, block: BlockId) -> bool {
        self.0.store.upgrade().is_some_and(|store| store.has_deleted_block(block))
    }

    /// True if the whole disk has been read, and has too few of a root's chunks.
    fn has_lost(&self, root: Root) -> bool {
        let store = self.0.store.upgrade();
        store.is_some_and(|store| !store.has_unread() && !store.is_whole(root))
    }

    /// The item for an entry. A block that the disk has lost is waited for, since custody fetches it again. It is a gap
    /// once the node has been ready for [`PATIENCE`], and has not found it.
    async fn item_of(
        self,
        entry: FeedEntry,
        cursor: Cursor,
        is_newest: bool,
    ) -> Result<FeedItem, Error> {
        let gap = |BlockId { slot, proposer, root }, reason| {
            Ok(FeedItem::Gap(FeedGap { slot, proposer, root, reason, cursor }))
        };
        let (block, late) = match entry {
            FeedEntry::Block { block, is_late, .. } => (block, is_late),
            FeedEntry::Gap(block) => return gap(block, GapReason::Missing),
            FeedEntry::Outage { first: first_slot, last: last_slot } => {
                return Ok(FeedItem::Outage(FeedOutage { first_slot, last_slot, cursor }));
            }
        };
        let BlockId { slot, proposer, root } = block;
        let (is_trusted, evidence_patience) = (false, Some(Duration::ZERO));
        let get = BlockQuery { is_trusted, evidence_patience, ..BlockQuery::new(root, Some(slot)) };
        // A get finds the newest block in memory. But gets of others go one at a time, and 10 ms apart.
        let mut read = match is_newest || self.has_deleted(block) {
            true => None,
            false => self.rebuild(root).await,
        };
        let (mut unready_at, mut is_first) = (Instant::now(), true);
        loop {
            let chain = self.0.feed.shown.borrow().chain;
            let outcome = match read.take() {
                Some(outcome) => Ok(outcome),
                None if is_deleted(block, &chain, |it| self.has_deleted(it)) => {
                    Ok(Outcome::Expired)
                }
                // A get says *expired* only at its deadline, and the block may have gone since the last news of the chain.
                None if is_first && self.has_deleted(block) => {
                    self.look_for(get, Duration::ZERO).await
                }
                None => self.look_for(get, HOLD).await,
            };
            is_first = false;
            match outcome {
                Ok(Outcome::Available(bytes)) => {
                    let block_bytes = bytes.len() as u64;
                    let block =
                        FeedBlock { slot, proposer, root, block_bytes, late, cursor, bytes };
                    return Ok(FeedItem::Block(block));
                }
                Ok(Outcome::Invalid(_)) => return gap(block, GapReason::Invalid),
                Ok(Outcome::Expired) => return gap(block, GapReason::Expired),
                Err(error @ Error::LeftSet) => return Err(error),
                Err(error) if !error.is_transient() => return Err(error),
                _ if !self.readiness().await.is_ok_and(|it| it.is_ok()) => {
                    unready_at = Instant::now()
                }
                // A node never calls a block *missing* that it has confirmed, and goes on seeking it.
                Ok(Outcome::Missing) | Err(Error::CatchingUp(Reason::Refilling))
                    if unready_at.elapsed() >= PATIENCE =>
                {
                    return gap(block, GapReason::Lost);
                }
                // An archive says this of a lost block for its whole term. A read that fails may yet succeed.
                Err(Error::Unreadable)
                    if unready_at.elapsed() >= PATIENCE && self.has_lost(root) =>
                {
                    return gap(block, GapReason::Lost);
                }
                _ => {}
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The verdict on a root, if the disk gives enough of its chunks.
    async fn rebuild(&self, root: Root) -> Option<Outcome> {
        let coding = self.0.feed.coding.clone();
        let rebuild = move |store: &Store| {
            let coding = coding.get_or_init(|| pool("feed", MAX_FEEDING, 10).ok()).as_ref()?;
            let commitment = store.commitment(root)?;
            let wanted =
                store.indexes(root).iter().take(commitment.layout().k() as usize).collect();
            coding
                .install(|| swell_codec::rebuild(&commitment, store.load(root, &wanted).ok()?).ok())
        };
        Some(match self.read_disk(&self.0.jobs.feeding, rebuild).await.ok()?? {
            Verdict::Available(block) => Outcome::Available(block.block()),
            Verdict::Invalid(_) => Outcome::Invalid(None),
        })
    }
}

impl Shown {
    /// Gives a reader's end its place, once the log has all that the reader is owed.
    fn settle(&self, end: End) -> End {
        let has_all = |time| self.as_of >= Some(time) && self.held_since.is_none_or(|it| it > time);
        match (end, &self.log) {
            (End::AfterBlocksOf(time), Some(log)) if has_all(time) => End::At(log.end().count()),
            _ => end,
        }
    }

    /// True if no entry will follow this place, since the node hears of no more blocks.
    fn has_ended_at(&self, cursor: Cursor) -> bool {
        self.chain.standing == Standing::Left
            && self.held_since.is_none()
            && self.log.as_ref().is_some_and(|log| log.end() == cursor)
    }

    /// Where a reader begins, and the oldest slot. One that has no cursor begins at the first entry that is not over.
    fn opening(
        &self,
        request: FeedRequest,
        has_deleted: impl Fn(BlockId) -> bool,
    ) -> Result<(Cursor, Slot), Error> {
        let log = self.log.as_ref().zip(self.synced);
        let Some((log, synced)) = log.filter(|(log, synced)| log.start().count() <= *synced) else {
            let cause = self.fault.as_deref().unwrap_or("it is not synced yet");
            return Err(Error::FeedUnavailable(io::Error::other(cause)));
        };
        let front = Front::of(log, synced, &self.chain, has_deleted);
        let mut cursor = request.after.unwrap_or(front.cursor);
        let entries = log.after(cursor)?.take_while(|it| it.1.count() <= synced);
        cursor = entries
            .take_while(|it| it.0.slot() < request.from_slot)
            .last()
            .map_or(cursor, |it| it.1);
        let blocks = log
            .after(front.cursor)?
            .map(|it| it.0)
            .filter(|entry| matches!(entry, FeedEntry::Block { .. }));
        let lowest = blocks.map(|entry| entry.slot()).fold(self.chain.retained.oldest, Slot::min);
        let first_complete =
            log.complete.as_ref().map_or(self.chain.retained.oldest, |it| it.start);
        Ok((cursor, lowest.max(first_complete).max(front.floor)))
    }
}

impl FeedReader {
    /// The oldest slot that the feed had when this reader began. It says nothing of earlier ones.
    pub fn oldest_slot(&self) -> Slot {
        self.oldest_slot
    }

    /// The place before the next item, for [`FeedRequest::after`].
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// The next item. There is none once a reader that does not follow has had all. Cancelling it loses nothing.
    ///
    /// A reader that has fallen behind by the retention gets [`Error::Cursor`], or an outage if its request had no
    /// cursor. One that does not follow gets [`Error::FeedUnavailable`] in place of its end, if the disk refuses to sync
    /// the entries that it is owed. One that follows a validator whose last set has expired gets [`Error::LeftSet`].
    pub async fn next(&mut self) -> Result<Option<FeedItem>, Error> {
        loop {
            // What is under way comes before the error.
            let has_room = self.look_ahead().or_else(|error| match self.ahead.is_empty() {
                true => Err(error),
                false => Ok(false),
            })?;
            if self.ahead.is_empty() {
                self.cursor = self.looked;
                if let End::At(end) = self.end {
                    if self.looked.count() >= end {
                        return Ok(None);
                    } else if let Some(fault) = self.shown.borrow().fault.as_deref() {
                        return Err(Error::FeedUnavailable(io::Error::other(fault)));
                    }
                } else if self.shown.borrow().has_ended_at(self.looked) {
                    return Err(Error::LeftSet);
                }
            }
            let (item, bytes) = tokio::select! {
                biased;
                Some(done) = self.ahead.next() => done,
                Ok(()) = self.shown.changed(), if has_room => continue,
                else => return Err(Error::Stopped),
            };
            self.ahead_bytes -= bytes;
            match &item {
                Ok(item) => self.cursor = item.cursor(),
                // Another call must begin with the same entry.
                Err(_) => {
                    self.unread_from = self.unread_from.and(Some(0));
                    (self.looked, self.ahead, self.ahead_bytes) =
                        (self.cursor, FuturesOrdered::new(), 0)
                }
            }
            return item.map(Some);
        }
    }

    /// Begins to get the next synced entries, and says whether there is room for more.
    fn look_ahead(&mut self) -> Result<bool, CursorError> {
        let shown = self.shown.borrow_and_update();
        self.end = shown.settle(self.end);
        let synced = shown.synced.unwrap_or(0);
        let end = if let End::At(end) = self.end { end.min(synced) } else { synced };
        let log = shown.log.as_ref().ok_or(CursorError::Unknown)?;
        if let Some(unread_from) = &mut self.unread_from {
            let first_slot = (*unread_from).max(self.oldest_slot).max(self.from_slot);
            *unread_from = shown.lowest_slot;
            if let Err(CursorError::Expired { oldest_slot }) = log.after(self.looked) {
                self.looked = log.start();
                if first_slot < oldest_slot {
                    let (last_slot, cursor) = (oldest_slot - 1, self.looked);
                    let outage = FeedItem::Outage(FeedOutage { first_slot, last_slot, cursor });
                    self.ahead.push_back(Box::pin(async { (Ok(outage), 0) }));
                }
            }
        }
        let entries = log.after(self.looked)?;
        for (entry, cursor) in entries.take_while(|it| it.1.count() <= end) {
            let bytes = if let FeedEntry::Block { bytes, .. } = entry { bytes } else { 0 };
            let count = self.ahead.len();
            if count >= AHEAD_BLOCKS || (count >= 2 && self.ahead_bytes + bytes > AHEAD_BYTES) {
                return Ok(false);
            }
            if entry.slot() >= self.from_slot {
                let is_newest = count == 0 && Some(cursor.count()) == shown.synced;
                let item = self.node.clone().item_of(entry, cursor, is_newest);
                self.ahead.push_back(Box::pin(async move { (item.await, bytes) }));
                self.ahead_bytes += bytes;
            }
            self.looked = cursor;
        }
        Ok(true)
    }
}
