//! Sends the records of this node's pins to its keepers, by go-back-N.
//!
//! Each change to a pin gets the next number. A keeper acknowledges the number up to which it has all
//! records. One that has restarted acknowledges 0, and so gets them all again.
//!
//! A pin is *recorded* once most of the current set's keepers have acknowledged it, since an emptied node
//! reads half of them. A small set links to every keeper that is up, so there all live keepers are enough too.
//! Keepers may be down or have full disks for good. So after a time readiness makes do with fewer, but never with none.
//! A supply that no keeper has synced fails, since nothing outside this disk would ever show that it was confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_codec::Root;
use swell_types::quorum::{self, Weight};
use swell_types::wire::List;
use swell_types::wire::repair::{ROOTS_PER_MESSAGE, Repair};
use swell_types::{PeerId, PinRecord, Time};

use crate::Output;
use crate::cx::Cx;

const SEND_AGAIN: Duration = Duration::from_secs(2);
const REWIND_EVERY: Duration = Duration::from_secs(30);
const AUDIT_EVERY: Duration = Duration::from_secs(5);
/// Supplies make do with one keeper if the others have recorded nothing for this long, and fail if they have had none
/// for as long. After twice that, readiness makes do with [fewer keepers](Outbox::have_several).
const PATIENCE: Duration = Duration::from_secs(5);
/// The number of keepers that get a record whose fanout is [`Fanout::Few`].
const FEW_KEEPERS: usize = 4;

/// How many keepers get a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fanout {
    All,
    /// Others keep the block too: it has just been published, or was fetched from them. A chain that
    /// supplies each block before it votes would otherwise use up a proposer's allowance for control messages.
    Few,
}

/// A supply that is saved, and has yet to be answered.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    pub since: Time,
    /// With few keepers, only this node's own block waits for them, since it may not have left.
    pub is_own_block: bool,
    /// True if the supply succeeds even if no keeper has its record.
    pub needs_no_keeper: bool,
}

#[derive(Clone, Debug)]
struct Cursor {
    peer: PeerId,
    /// A new session makes the keeper count from 0 again.
    session: u32,
    /// True if the keeper's numbers have passed records that only the first few keepers got.
    has_skipped: bool,
    sent: u64,
    acknowledged: u64,
    /// When to go back to the acknowledged number, and ask where the keeper stands.
    retry_at: Option<Time>,
    /// The last number at the time when the keeper was last in doubt, until it has acknowledged that.
    owed: u64,
    /// A keeper that keeps losing records gets them all again no sooner than this, unless it has a new link.
    rewind_at: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Outbox {
    session: u32,
    last: u64,
    /// Every pin by its number, and those whose fanout is [`Fanout::All`].
    log: BTreeMap<u64, Root>,
    log_for_all: BTreeMap<u64, Root>,
    numbers: BTreeMap<Root, u64>,
    /// In the order of the draw.
    keepers: Vec<Cursor>,
    /// The first so many are the current set's.
    current: usize,
    /// The upstreams that have passed over this follower's request to keep its records.
    pub non_keepers: BTreeSet<PeerId>,
    /// The pins whose records this follower has synced outside its data directory.
    apart: BTreeSet<Root>,
    /// The pins up to this number are recorded.
    recorded: u64,
    /// When the wait for the next pin to be recorded began.
    waiting_since: Time,
    /// The roots whose supplies wait for their answers.
    supplies: BTreeMap<Root, Held>,
    /// Since when no keeper has been live.
    cut_off_since: Option<Time>,
    /// A supply with few keepers that was answered before any had it: the last in an outage, or else the first.
    answered_early: Option<Root>,
    /// True while readiness waits for the keepers.
    is_awaited: bool,
    audit_at: Time,
    audits: usize,
}

impl Outbox {
    /// `session` must differ from that of this key's last process.
    pub fn new(session: u32) -> Self {
        Self { session, ..Self::default() }
    }

    pub fn set_keepers(&mut self, keepers: &[PeerId], current: usize) {
        let cursor = |&peer: &PeerId| {
            let known = self.keepers.iter().find(|cursor| cursor.peer == peer).cloned();
            known.unwrap_or(Cursor {
                peer,
                session: self.session.wrapping_add(self.audits as u32),
                has_skipped: false,
                sent: 0,
                acknowledged: 0,
                retry_at: None,
                owed: 0,
                rewind_at: Time::ZERO,
            })
        };
        (self.keepers, self.current) = (keepers.iter().map(cursor).collect(), current);
    }

    pub fn keepers(&self) -> impl Iterator<Item = PeerId> {
        self.keepers.iter().map(|cursor| cursor.peer)
    }

    pub fn current_keepers(&self) -> impl Iterator<Item = PeerId> {
        self.keepers().take(self.current)
    }

    /// The keepers that may lack a record.
    pub fn lagging(&self) -> impl Iterator<Item = PeerId> {
        let lasts = [&self.log, &self.log_for_all].map(|log| log.keys().next_back().copied());
        self.keepers.iter().enumerate().filter_map(move |(rank, cursor)| {
            let last = lasts[usize::from(rank >= FEW_KEEPERS)]?;
            (cursor.acknowledged < last || cursor.retry_at.is_some()).then_some(cursor.peer)
        })
    }

    /// A root's pin is new, or has changed.
    pub fn push(&mut self, now: Time, root: Root, fanout: Fanout) {
        if self.unrecorded().next().is_none() {
            self.waiting_since = now;
        }
        self.remove(root);
        self.last += 1;
        self.numbers.insert(root, self.last);
        self.log.insert(self.last, root);
        self.log_for_all.extend((fanout == Fanout::All).then_some((self.last, root)));
    }

    /// The pins that would be forgotten with this disk.
    fn unrecorded(&self) -> impl Iterator<Item = Root> {
        self.log_for_all.range(self.recorded + 1..).map(|(_, &root)| root)
    }

    /// True if a pin that has been confirmed to somebody is not recorded.
    pub fn has_unrecorded(&self) -> bool {
        self.unrecorded().any(|root| !self.supplies.contains_key(&root))
    }

    /// Has [`settle`](Self::settle) answer a supply.
    pub fn hold_supply(&mut self, root: Root, held: Held) {
        self.supplies.insert(root, held);
    }

    /// Has readiness wait until the pins are recorded.
    pub fn hold_readiness(&mut self, now: Time) {
        (self.is_awaited, self.waiting_since) = (true, now);
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// Ends the waits for pins that are recorded, and all waits if live keepers stay silent.
    /// Supplies that no keeper has recorded fail after a time. Their pins stay, so readiness waits for the keepers.
    pub fn settle(&mut self, cx: &mut Cx) {
        let current = &self.keepers[..self.current];
        let mut numbers = Vec::from_iter(current.iter().map(|it| it.acknowledged));
        numbers.sort_unstable();
        let by_most = numbers.iter().rev().nth(current.len() / 2).copied();
        let by_any = numbers.last().copied();
        let by_live =
            current.iter().filter(|it| cx.is_live(it.peer)).map(|it| it.acknowledged).min();
        let recorded = by_most.max(by_live.filter(|_| !quorum::is_large(cx.quorum.epoch())));
        if let Some(recorded) = recorded.filter(|&it| it > self.recorded) {
            (self.recorded, self.waiting_since) = (recorded, cx.now);
        }
        let by_few = self.keepers.iter().take(FEW_KEEPERS).map(|it| it.acknowledged).max();
        let has_few =
            |root| self.numbers.get(&root).is_some_and(|it| !self.log_for_all.contains_key(it));
        // A follower's upstreams become its keepers only once they have answered.
        let expects_keeper = !current.is_empty() || cx.is_follower();
        let is_own_keeper = current.is_empty() && self.non_keepers.iter().any(|&it| cx.is_live(it));
        let is_unrecorded = |root| {
            let recorded = if has_few(root) { by_few } else { Some(self.recorded) };
            expects_keeper
                && self.numbers.get(&root).copied() > recorded
                && !(is_own_keeper && self.apart.contains(&root))
        };
        let is_cut_off = by_live.is_none() && !is_own_keeper;
        if is_cut_off {
            self.waiting_since = cx.now;
        }
        self.cut_off_since = is_cut_off.then(|| self.cut_off_since.unwrap_or(cx.now));
        let waited = cx.now - self.waiting_since;
        self.answered_early.take_if(|root| !is_unrecorded(*root));
        let mut to_widen = Vec::new();
        self.supplies.retain(|&root, held| {
            let needs_keeper = !held.needs_no_keeper && (held.is_own_block || !has_few(root));
            // A block with few keepers has been published, so a linked peer's list would bring it back.
            let lacks_keeper = needs_keeper
                && (is_cut_off || (!has_few(root) && self.numbers.get(&root).copied() > by_any));
            let has_hope = match self.cut_off_since {
                Some(since) => needs_keeper && cx.now - since.min(held.since) < PATIENCE,
                None if has_few(root) => held.is_own_block && cx.now - held.since < PATIENCE,
                None => waited < PATIENCE || (lacks_keeper && cx.now - held.since < PATIENCE),
            };
            match is_unrecorded(root) {
                true if has_hope => return true,
                true if !has_few(root) => self.is_awaited = true,
                true if held.is_own_block => to_widen.push(root),
                true if is_cut_off || self.answered_early.is_none() => {
                    self.answered_early = Some(root)
                }
                _ => {}
            }
            let has_failed = lacks_keeper && is_unrecorded(root);
            cx.outputs.push_back(Output::Recorded(root, !has_failed));
            false
        });
        self.is_awaited |= !to_widen.is_empty();
        to_widen.into_iter().for_each(|root| self.push(cx.now, root, Fanout::All));
        let is_worth_waiting = match is_cut_off {
            _ if cx.is_follower() => false,
            true => self.current > 0,
            false => self.is_awaited && (waited < 2 * PATIENCE || !self.have_several(cx)),
        };
        self.is_awaited =
            is_worth_waiting && (self.answered_early.is_some() || self.has_unrecorded());
    }

    /// True if the keepers that have every answered supply's record are over a third of all, or form a quorum with
    /// this node.
    fn have_several(&self, cx: &Cx) -> bool {
        let answered = self.log_for_all.iter().rfind(|(_, root)| !self.supplies.contains_key(root));
        let Some((&last, _)) = answered else { return true };
        let have = self.keepers[..self.current].iter().filter(|it| it.acknowledged >= last);
        let peers = have.map(|cursor| cursor.peer);
        Weight::by_count(peers.clone().count(), self.current).includes_honest()
            || cx.complete_quorum(cx.members.current_epoch(), peers)
    }

    pub fn contains(&self, root: Root) -> bool {
        self.numbers.contains_key(&root)
    }

    pub fn remove(&mut self, root: Root) {
        if let Some(number) = self.numbers.remove(&root) {
            self.log.remove(&number);
            self.log_for_all.remove(&number);
            self.apart.remove(&root);
        }
    }

    pub fn on_kept_apart(&mut self, cx: &mut Cx, roots: Vec<Root>) {
        self.apart.extend(roots.into_iter().filter(|root| self.numbers.contains_key(root)));
        self.settle(cx);
    }

    /// The keeper may have lost its records, so it is asked where it stands.
    pub fn doubt(&mut self, now: Time, peer: PeerId) {
        let cursor = self.keepers.iter_mut().find(|cursor| cursor.peer == peer);
        if let Some(cursor) = cursor.filter(|_| !self.log.is_empty()) {
            (cursor.retry_at, cursor.owed, cursor.rewind_at) = (Some(now), self.last, now);
        }
    }

    /// Doubts the next keeper in turn, if it is time. One with no link can lose its disk unnoticed.
    /// Also begins again with one keeper that a new set has moved among the first few.
    pub fn audit(&mut self, now: Time) {
        if now >= self.audit_at && !self.keepers.is_empty() {
            (self.audit_at, self.audits) = (now + AUDIT_EVERY, self.audits.wrapping_add(1));
            self.doubt(now, self.keepers[self.audits % self.keepers.len()].peer);
            if let Some(cursor) =
                self.keepers.iter_mut().take(FEW_KEEPERS).find(|it| it.has_skipped)
            {
                cursor.session = self.session.wrapping_add(self.audits as u32);
                (cursor.has_skipped, cursor.sent, cursor.acknowledged) = (false, 0, 0);
            }
        }
    }

    /// True if a keeper may still lack records that were made before it was last in doubt.
    pub fn is_catching_up(&self, peer: PeerId) -> bool {
        self.keepers.iter().any(|cursor| cursor.peer == peer && cursor.owed > 0)
            && self.lagging().any(|keeper| keeper == peer)
    }

    pub fn on_kept(&mut self, now: Time, peer: PeerId, session: u32, upto: u64) {
        let cursor = self.keepers.iter_mut().find(|cursor| cursor.peer == peer);
        let Some(cursor) = cursor.filter(|it| session == it.session) else { return };
        let upto = upto.min(self.last);
        if upto < cursor.acknowledged {
            if now < cursor.rewind_at {
                cursor.retry_at = Some(cursor.rewind_at);
                return;
            }
            cursor.rewind_at = now + REWIND_EVERY;
        }
        if upto < cursor.acknowledged || upto >= cursor.sent {
            (cursor.sent, cursor.retry_at) = (upto, None);
        } else if upto > cursor.acknowledged {
            cursor.retry_at = Some(now + SEND_AGAIN);
        }
        cursor.acknowledged = upto;
        if upto >= cursor.owed {
            cursor.owed = 0;
        }
    }

    /// Sends a keeper what it lacks, in up to `messages` messages.
    pub fn flush(
        &mut self,
        cx: &mut Cx,
        (peer, messages): (PeerId, usize),
        record_of: impl Fn(Root) -> Option<PinRecord>,
    ) {
        let Some(rank) = self.keepers().position(|keeper| keeper == peer) else { return };
        let cursor = &mut self.keepers[rank];
        let log = if rank < FEW_KEEPERS { &self.log } else { &self.log_for_all };
        for _ in 0..messages {
            let is_retry = cursor.retry_at.is_some_and(|at| cx.now >= at);
            let after = if is_retry { cursor.acknowledged } else { cursor.sent };
            let (mut upto, mut records) = (after, List(Vec::new()));
            // An archive keeps any number of pins that are no longer owed. They have no record, and take no room.
            for (&number, &root) in log.range(after + 1..) {
                if records.0.len() == ROOTS_PER_MESSAGE {
                    break;
                }
                upto = number;
                records.0.extend(record_of(root));
            }
            let message = Repair::Pins { session: cursor.session, after, upto, records };
            if (upto == after && !is_retry) || !cx.request(peer, message) {
                return;
            }
            cursor.sent = upto;
            cursor.has_skipped |= upto > after && log.len() < self.log.len();
            cursor.retry_at = cursor.retry_at.filter(|_| !is_retry).or(Some(cx.now + SEND_AGAIN));
        }
    }
}
