//! Has this node read a quorum's lists of headers since its last gap?
//!
//! A *gap* is a time in which a header can have passed this node by: before its start, and during a pause, a cut or a
//! leap of its slot. A *check* reads lists until it has those of a quorum.
//!
//! **Invariant.** [`CatchUp::has_read_since`] is true only if a check has ended whose every list was requested after
//! the gap had ended.
//!
//! **What that gives.** A certificate's signers hold over a third of the stake, so every quorum includes one. If that
//! signer is honest and still has its disk, its list has shown this node the header. Later headers come by the live
//! path, or by repair's routine comparisons.
//!
//! **What it does not give.** The quorum's only signer may lie, or may have lost its disk, and a cut goes unnoticed for
//! some seconds. So a check decides only when this node may stop saying "ask again". It never shows that a block does
//! not exist.
//!
//! Nodes that cannot link to a quorum have other [sources](Source).

mod attendance;
mod recovery;
mod strangers;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use swell_types::quorum::{self, Weight};
use swell_types::{PeerId, Time};

pub use self::attendance::Attendance;
use self::strangers::Strangers;
use crate::cx::{Cx, DIALS_PER_TICK, Env};
use crate::passes::Passes;

/// After this long without a tick, the node has yet to read what its peers have sent meanwhile.
pub const STALL: Duration = Duration::from_secs(1);
/// A longer gap between ticks is a pause of the process. A node that has had no answer for twice this long is cut off.
pub const PAUSE: Duration = Duration::from_secs(2);
/// A linked peer's list is awaited this long, once enough others have come.
pub const LIST_PATIENCE: Duration = Duration::from_secs(5);
/// A peer that had not caught up itself, or had not listed an unjudged header, is read again after this long.
const READ_AGAIN: Duration = Duration::from_millis(500);
/// Links have this long to bring enough lists, before validators without a link are read.
const LINKS_PATIENCE: Duration = Duration::from_millis(500);
/// A check dials only after this long, which outlasts the back-off of the dials that are under way.
const DIAL_AFTER: Duration = Duration::from_secs(7);
/// Lists are read for an unjudged header until this long after a client last asked.
const JUDGING_TIME: Duration = Duration::from_secs(1);
/// So many passes begin at each tick: usually, and under the proposer's cap.
const PASSES_PER_TICK: [usize; 2] = [32, 8];

/// The kinds of gap.
#[derive(Clone, Copy, Debug)]
pub enum Gap {
    /// The slot has leapt beyond the live ones, the node has joined the set, or it is behind NAT and has lost what may have
    /// been its last honest link. Every other gap counts as this kind too. Readiness ignores it, or a chain that keeps
    /// leaping would withhold that.
    Brief,
    /// The process has stood still.
    Pause,
    /// The process has started, or was cut off or behind, or another process has had its key. No earlier check counts.
    Outage,
}

/// Whose lists end a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    /// A quorum's. In a large set, a peer speaks for those that it is linked to.
    Quorum,
    /// A validator that others cannot dial may also go by over a third of the stake, if those have caught up.
    BehindNat,
    /// A joiner or leaver may also go by half of its links to the set, if those have caught up.
    Outside,
    /// A follower goes by its upstreams. One that has caught up is enough, since one is assumed to be honest.
    Upstreams,
}

impl Source {
    fn of(cx: &Env) -> Self {
        let is_hidden = cx.members.is_out_of_reach() || cx.view.is_unreached;
        match () {
            _ if cx.is_follower() => Self::Upstreams,
            _ if cx.members.is_outside() => Self::Outside,
            _ if is_hidden && !quorum::is_large(cx.quorum.epoch()) => Self::BehindNat,
            _ => Self::Quorum,
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Check {
    since: Time,
    /// When the first list of a peer that has caught up was requested. Routine comparisons renew each list's own time.
    first_list_at: Option<Time>,
}

/// Clients wait for headers that too few peers have listed so far.
#[derive(Clone, Copy, Debug)]
struct Judging {
    began_at: Time,
    until: Time,
    /// When the last of those headers came.
    since: Time,
}

#[derive(Clone, Debug, Default)]
pub struct CatchUp {
    /// When the last [`Gap`] of each kind ended.
    gaps: [Time; 3],
    running: Option<Check>,
    /// When the last check that has ended was begun.
    checked_at: Option<Time>,
    judging: Option<Judging>,
    /// True once this process has had its peers' lists. A node that is a quorum by itself needs them only that once.
    pub has_been_complete: bool,
    passes_in_tick: usize,
    /// The number of live links at the last tick.
    links: usize,
    strangers: Strangers,
    /// Since when each follower has waited for a check of this node's.
    followers: BTreeMap<PeerId, Time>,
}

impl CatchUp {
    pub fn on_gap(&mut self, now: Time, gap: Gap) {
        (self.gaps[Gap::Brief as usize], self.gaps[gap as usize]) = (now, now);
        if matches!(gap, Gap::Outage) {
            (self.running, self.checked_at) = (None, None);
        }
    }

    /// When the last gap of this kind ended. It is zero if there has been none since the start.
    pub fn last(&self, gap: Gap) -> Time {
        self.gaps[gap as usize]
    }

    pub fn has_read_since(&self, gap: Gap) -> bool {
        self.has_read_after(self.last(gap))
    }

    pub fn has_read_after(&self, time: Time) -> bool {
        self.checked_at >= Some(time)
    }

    /// Begins a check, unless one is running.
    pub fn begin(&mut self, now: Time) {
        self.running.get_or_insert(Check { since: now, first_list_at: None });
    }

    /// Reads further lists for a while, since a client waits for a header that came at `seen_at`.
    pub fn judge(&mut self, now: Time, seen_at: Time) {
        let began_at = self.judging.map_or(now, |it| it.began_at);
        self.judging = Some(Judging { began_at, until: now + JUDGING_TIME, since: seen_at });
    }

    /// Since when a follower has waited for the end of this node's list.
    pub fn follower_waits(&mut self, now: Time, follower: PeerId) -> Time {
        *self.followers.entry(follower).or_insert(now)
    }

    pub fn forget_follower(&mut self, follower: PeerId) {
        self.followers.remove(&follower);
    }

    /// True if the lists that were requested at `since` or later are enough to end a check.
    pub fn has_lists(&self, cx: &Env, lists: &Passes, since: Time) -> bool {
        let (source, epoch, read) = (Source::of(cx), cx.quorum.epoch(), lists.completed());
        let is_read = |peer| read.get(&peer).is_some_and(|&at| at >= since);
        if !read.values().any(|&at| at >= since) {
            // No certificate lacks the signature of a node that is a quorum by itself.
            let is_quorum = self.has_been_complete && quorum::is_own(cx.members);
            return source != Source::Upstreams
                && match cx.live_peers().next() {
                    None => is_quorum || cx.quorum.candidates().is_empty(),
                    Some(_) => is_quorum && cx.now - since >= LIST_PATIENCE,
                };
        }
        match source {
            Source::Upstreams => {
                // An upstream that never ends its list must not hold up the follower. One that has missed the last check
                // is not waited for again.
                let is_awaited =
                    |peer| !is_read(peer) && read.get(&peer).copied() >= self.checked_at;
                let is_enough =
                    |at| cx.now - at >= LIST_PATIENCE || !cx.live_peers().any(is_awaited);
                cx.live_peers().all(is_read) || self.first_list(lists, since).is_some_and(is_enough)
            }
            _ if cx.reaches_quorum(epoch, is_read) => true,
            Source::Quorum => false,
            Source::BehindNat => includes_honest_list(cx, lists, since),
            Source::Outside => {
                let links = cx.live_peers().filter(|&peer| epoch.validator(peer).is_some());
                let good = links.clone().filter(|&peer| is_read(peer) && lists.is_caught_up(peer));
                2 * good.count() >= links.count().max(1)
            }
        }
    }

    /// When the first list since this time was requested whose sender has caught up.
    fn first_list(&self, lists: &Passes, since: Time) -> Option<Time> {
        let times = lists.completed().iter().filter(|it| lists.is_caught_up(*it.0)).map(|it| *it.1);
        times.chain(self.running.and_then(|it| it.first_list_at)).filter(|&at| at >= since).min()
    }

    /// True if a check still wants a list from this peer, though it may have had one.
    pub fn wants_better_list(cx: &Env, lists: &Passes, peer: PeerId) -> bool {
        let relies_on_peers = cx.members.is_outside() || Source::of(cx) == Source::BehindNat;
        relies_on_peers && !lists.is_caught_up(peer)
    }

    /// Ends the check if it has its lists, and begins one if there has been a gap.
    pub fn review(&mut self, cx: &Env, lists: &Passes) {
        // A check that ends may have begun before the last gap, and the next may need no list.
        for _ in 0..2 {
            if !self.has_read_since(Gap::Brief) {
                self.begin(cx.now);
            }
            let Some(Check { since, .. }) = self.running else { return };
            if !self.has_lists(cx, lists, since) {
                self.running = Some(Check { since, first_list_at: self.first_list(lists, since) });
                return;
            }
            (self.running, self.checked_at) = (None, Some(since));
        }
    }

    fn is_due(&self, cx: &Env, lists: &Passes, peer: PeerId) -> bool {
        let read_at = lists.completed().get(&peer).copied();
        let is_old = read_at.is_none_or(|at| cx.now - at >= READ_AGAIN);
        let for_check = |check: Check| {
            read_at < Some(check.since) || (is_old && Self::wants_better_list(cx, lists, peer))
        };
        let for_judging = |it: Judging| read_at < Some(it.since) || (is_old && cx.is_live(peer));
        self.running.is_some_and(for_check) || self.judging.is_some_and(for_judging)
    }

    fn room(&self, cx: &Env) -> usize {
        let usual = PASSES_PER_TICK[usize::from(cx.links.is_capped)];
        // On full cores a node stalls again and again. To read every link each time would keep them full.
        let budget = cx.links.search_budget.filter(|_| self.has_been_complete);
        budget.map_or(usual, |it| it.lists.min(usual)).saturating_sub(self.passes_in_tick)
    }

    /// Begins a pass through the list of each link that is due.
    pub fn read_links(&mut self, cx: &mut Cx, lists: &mut Passes) {
        if self.running.is_none() && self.judging.is_none() {
            return;
        }
        let is_due =
            |&peer: &PeerId| !lists.is_being_read(peer) && self.is_due(&cx.env, lists, peer);
        let room = self.room(cx);
        for peer in cx.live_peers().filter(is_due).choose_multiple(cx.rng, room) {
            lists.begin(cx.now, peer, None);
            self.passes_in_tick += 1;
        }
    }

    pub fn on_tick(&mut self, cx: &Env) {
        self.passes_in_tick = 0;
        self.judging.take_if(|it| cx.now > it.until);
        let links = cx.live_peers().count();
        let has_lost_link = std::mem::replace(&mut self.links, links) > links;
        if has_lost_link && Source::of(cx) == Source::BehindNat && has_few_links(cx) {
            self.on_gap(cx.now, Gap::Brief);
        }
    }

    /// Reads validators that have no link, if the links have not been enough. Call it once in a tick.
    /// `may_dial` is false while this node has no use for a longer reach, as in a partition that it has noticed.
    pub fn read_strangers(&mut self, cx: &mut Cx, lists: &mut Passes, may_dial: bool) {
        let age = |since: Time| cx.now - since;
        let (checking, judging) =
            (self.running.map(|it| age(it.since)), self.judging.map(|it| age(it.began_at)));
        if cx.is_follower() || checking.max(judging).is_none() {
            return self.strangers = Strangers::default();
        }
        let is_due = |&peer: &PeerId| {
            !cx.is_live(peer) && !lists.is_running(peer) && self.is_due(cx, lists, peer)
        };
        let is_overdue = checking.max(judging) >= Some(LINKS_PATIENCE);
        let hidden = strangers::behind_nat(cx).filter(|_| is_overdue || has_few_links(cx));
        let hidden = Vec::from_iter(hidden.filter(is_due));
        let (order, most) = match () {
            _ if judging >= Some(LINKS_PATIENCE) => (strangers::sample(cx), DIALS_PER_TICK),
            _ if checking >= Some(DIAL_AFTER) && may_dial => (cx.quorum.candidates(), 1),
            _ => (&[][..], 0),
        };
        let dialable = Vec::from_iter(order.iter().copied().filter(is_due));
        self.strangers.dial(cx, dialable, most);
        let room = self.room(cx);
        for peer in hidden.into_iter().choose_multiple(cx.rng, room) {
            lists.begin_relayed(cx.now, peer);
            self.passes_in_tick += 1;
        }
    }
}

/// True if all of a validator's links may lie, and are no quorum with it either.
fn has_few_links(cx: &Env) -> bool {
    let set = cx.quorum.epoch();
    !Weight::of(set, cx.live_peers()).includes_honest() && !cx.complete_quorum(set, cx.live_peers())
}

/// True if, since this time, so many peers that have caught up have given their lists that one of them is honest.
pub fn includes_honest_list(cx: &Env, lists: &Passes, since: Time) -> bool {
    let peers = lists.since(since).filter(|it| it.1.is_caught_up).map(|it| it.0);
    Weight::of(cx.quorum.epoch(), peers).includes_honest()
}
