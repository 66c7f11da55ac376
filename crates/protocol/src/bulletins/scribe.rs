//! Writes this node's own bulletins: each change to its list of blocks, and a head every second.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_types::wire::List;
use swell_types::wire::bulletins::{Body, Bulletin, CHANGES_PER_PAGE, Change, Head, MAX_NOTES};
use swell_types::wire::repair::Sequel;
use swell_types::{BlockId, Time};

use super::log::{Listing, Log};
use crate::custody::Custody;
use crate::relay::Node;

pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// The most changes in one tick. A long list is written over many.
const MAX_CHANGES: usize = 16 * CHANGES_PER_PAGE;
/// So many of the newest entries are compared with the ledger each time, and as many of the others in turn.
const REVIEWED: usize = 128;
/// An entry is written again if its term has changed by more than this.
const TERM_SLACK: Duration = Duration::from_secs(2);
/// So many pages stay though they list nothing, so that a reader that is a little behind need not begin again.
const LEAST_PAGES: usize = 32;

pub struct Scribe {
    pub log: Log,
    due_at: Time,
    /// The position of the entries that are compared with the ledger next.
    turn: usize,
    /// When a child last wanted these bulletins.
    pub wanted_at: Time,
}

impl Scribe {
    /// `time_ms` names the log, since no earlier one of this key began then.
    pub fn new(now: Time, time_ms: u64) -> Self {
        Self { log: Log::with_listing(time_ms), due_at: now, turn: 0, wanted_at: now }
    }

    fn listing(&self) -> &Listing {
        self.log.listing().expect("it was made with one")
    }

    pub fn on_tick(&mut self, node: Node, time_ms: u64, custody: &mut Custody) {
        if node.now < self.due_at {
            return;
        }
        let (first, moving) = self.oldest_needed();
        let changes = self.changes(node, time_ms, custody, moving);
        let (config, log) = (node.config, self.log.bookmark().log);
        let sign = |body| Bulletin::sign(&config.chain, &config.key, log, time_ms, body);
        for changes in changes.chunks(CHANGES_PER_PAGE) {
            let (number, changes) = (self.log.bookmark().next, List(changes.to_vec()));
            self.log.put(sign(Body::Page { number, changes }));
        }
        let (notes, summary, end) = custody.briefing(node.now, node.members);
        let has_more = changes.len() == MAX_CHANGES;
        let is_whole = !has_more && notes.len() <= MAX_NOTES;
        let notes = List(notes.into_iter().take(MAX_NOTES).collect());
        let (next, end) = (self.log.bookmark().next, if is_whole { end } else { Sequel::Unread });
        let head = Box::new(Head { first, next, end, summary, notes });
        self.log.put(sign(Body::Head { head }));
        // Ticks are not exact, and the one that is due must not be missed.
        self.due_at = if has_more { node.now } else { node.now + HEARTBEAT * 9 / 10 };
    }

    /// The first page that still lists a block. If the log is mostly obsolete, also that page's blocks, which are written
    /// again so that it can go.
    fn oldest_needed(&self) -> (u64, BTreeSet<BlockId>) {
        let (pages, entries) = (self.log.pages(), &self.listing().entries);
        let mut first = self.log.first();
        for page in pages.iter().take(pages.len().saturating_sub(LEAST_PAGES)) {
            let Body::Page { changes, .. } = &page.body else { break };
            let listed = changes.0.iter().filter_map(|change| match change {
                Change::Listed { header, .. } => Some(header.id()),
                Change::Gone { .. } => None,
            });
            let is_current = |id: &BlockId| entries.get(id).is_some_and(|it| it.page == first);
            let current = BTreeSet::from_iter(listed.filter(is_current));
            if !current.is_empty() {
                let is_sparse = pages.len() > LEAST_PAGES + 3 * entries.len();
                return (first, if is_sparse { current } else { BTreeSet::new() });
            }
            first += 1;
        }
        (first, BTreeSet::new())
    }

    /// What the ledger's list has that the log lacks, and the reverse.
    fn changes(
        &mut self,
        node: Node,
        time_ms: u64,
        custody: &Custody,
        moving: BTreeSet<BlockId>,
    ) -> Vec<Change> {
        let count = self.listing().entries.len();
        self.turn = if self.turn + REVIEWED < count { self.turn + REVIEWED } else { 0 };
        let is_reviewed =
            |at| at + REVIEWED >= count || (self.turn..self.turn + REVIEWED).contains(&at);
        let mut logged = self.listing().entries.iter().enumerate().peekable();
        let mut changes = Vec::new();
        for id in custody.listed_blocks().map(Some).chain([None]) {
            while let Some((_, (&block, _))) = logged.next_if(|it| id.is_none_or(|id| *it.1.0 < id))
            {
                changes.push(Change::Gone { block });
            }
            let Some(id) = id.filter(|_| changes.len() < MAX_CHANGES) else { break };
            let known = logged.next_if(|it| *it.1.0 == id).filter(|_| !moving.contains(&id));
            if known.is_none_or(|(at, _)| is_reviewed(at))
                && let Some((header, state)) = custody.listed(node.now, node.members, id)
            {
                let set = node.members.epoch_of(id.slot).map_or(0, |it| it.first_slot());
                let is_same = known.is_some_and(|(_, (_, entry))| {
                    entry.set == set && entry.state_at(time_ms).is_near(state, TERM_SLACK)
                });
                changes.extend((!is_same).then(|| Change::Listed {
                    header,
                    state: state.pack(),
                    set,
                }));
            }
        }
        changes.truncate(MAX_CHANGES);
        changes
    }
}
