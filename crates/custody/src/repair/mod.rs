//! The repair loop, which every start runs and which never ends.
//!
//! It compares lists with a contact every 1.5 s, and with other validators more slowly, and it fetches what is
//! owed and not held. A *round* begins at each start, and after the node has been behind, paused or cut off: the node then reads
//! the lists of a quorum and of its keepers, and is not ready until it has what they showed. Readiness may stop
//! waiting for a further peer or for a block, but the loop goes on asking. A follower's round reads its upstreams' lists.
//!
//! | type | job |
//! |---|---|
//! | [`Repairer`] | begins and ends rounds, notices gaps, and takes the pages that peers send |
//! | [`Canvass`] | which validators a round reads, and how long it waits for each |
//! | [`UpstreamRecords`] | the records of its pins that a follower's round waits for |
//! | [`Fetcher`] | runs the jobs, and seeks the holders of lost pins |
//! | [`Deletions`] | how far honest peers have deleted blocks |
//! | [`Downtime`] | the blocks that a restarted node has never confirmed |
//! | [`Unjudged`] | the headers that get "ask again" |

mod canvass;
mod deletions;
mod downtime;
mod fetcher;
mod gaps;
mod locator;
mod pages;
mod reading;
mod unjudged;
mod upstream_records;

use std::time::Duration;

use rand::seq::IteratorRandom;
use swell_codec::Root;
use swell_types::quorum::Weight;
use swell_types::{BlockId, Config, Membership, PeerId, Slot, Time, quorum};

use self::canvass::{Canvass, Doubt, Lists};
use self::deletions::Deletions;
use self::downtime::Downtime;
use self::fetcher::Fetcher;
pub use self::pages::{Comparison, pages_of};
pub use self::reading::{Origin, Page};
pub use self::unjudged::Unjudged;
use self::upstream_records::UpstreamRecords;
use crate::catch_up::{Attendance, CatchUp, Gap, PAUSE, STALL};
use crate::chain::is_slot_guessed;
use crate::cx::Cx;
use crate::headers::{Candidate, Fate, Headers};
use crate::holdings::Holdings;
use crate::passes::Passes;

/// The pause between routine comparisons.
const COMPARE_EVERY: Duration = Duration::from_millis(1500);
/// One routine comparison in so many is with any link, and one in so many dials any validator.
const ANY_LINK_EVERY: u32 = 4;
const ANY_VALIDATOR_EVERY: u32 = 40;
/// So many peers must have answered before their lists are relied on, since one may lie.
const FEW_PEERS: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Round {
    #[default]
    Listing,
    Complete,
}

#[derive(Clone, Debug)]
pub struct Repairer {
    pub attendance: Attendance,
    pub deletions: Deletions,
    pub downtime: Downtime,
    pub fetcher: Fetcher,
    round: Round,
    lists: Lists,
    catch_up: CatchUp,
    /// A follower has none, since it reads all its upstreams and dials nobody else.
    canvass: Option<Canvass>,
    upstream_records: UpstreamRecords,
    /// When a peer last answered a comparison.
    answered_at: Option<Time>,
    partitioned_since: Option<Time>,
    was_ahead: bool,
    was_outside: bool,
    is_behind: bool,
    /// The slot at the last look, if it was no guess.
    slot: Option<Slot>,
    live_links: usize,
    ticked_at: Time,
    /// The last tick at which the node had a live link, or needed none.
    linked_at: Time,
    compare_at: Time,
    comparisons: u32,
}

impl Repairer {
    pub fn new(config: &Config, members: &Membership, now: Time) -> Self {
        let is_validator = config.upstreams.is_empty();
        Self {
            attendance: Attendance::new(config, members),
            deletions: Deletions::default(),
            downtime: Downtime::new(config.has_run, now),
            fetcher: Fetcher::new(is_validator),
            round: Round::Listing,
            lists: Lists::default(),
            catch_up: CatchUp::default(),
            canvass: is_validator.then(Canvass::default),
            upstream_records: UpstreamRecords::default(),
            answered_at: None,
            partitioned_since: None,
            was_ahead: false,
            was_outside: false,
            is_behind: false,
            slot: config.earliest_slot.is_none().then_some(members.slot()),
            live_links: 0,
            ticked_at: now,
            linked_at: now,
            compare_at: now + COMPARE_EVERY,
            comparisons: 0,
        }
    }

    /// True while a round reads lists.
    pub fn is_listing(&self) -> bool {
        self.round == Round::Listing
    }

    /// The passes through peers' lists of blocks.
    pub fn blocks(&self) -> &Passes {
        &self.lists.blocks
    }

    /// True if this round has read a peer's blocks, and is not reading its records.
    pub fn has_read(&self, peer: PeerId) -> bool {
        self.lists.blocks.completed().contains_key(&peer)
            && self.lists.pins.progress(peer).is_none()
    }

    /// True if a round has ended in which half of the keepers have returned their records. A follower needs all of its
    /// upstreams.
    pub fn has_heard_keepers(&self, cx: &Cx) -> bool {
        let Some(canvass) = &self.canvass else { return self.upstream_records.has_heard_all(cx) };
        let (read, unread) = canvass.split_keepers(&self.lists);
        read.len() >= unread.len().max(1) && !self.is_listing()
    }

    /// True while readiness waits for lists, or for what they have shown.
    pub fn may_lack_blocks(&self, holdings: &Holdings) -> bool {
        self.is_listing() || holdings.jobs.awaited().next().is_some()
    }

    /// True if an earlier disk may have confirmed this block, and repair has yet to get it or to give it up.
    pub fn may_have_lost(&self, holdings: &Holdings, root: Root) -> bool {
        self.attendance.recovery.is_on
            || self.is_listing()
            || holdings.jobs.awaited().any(|it| it == root)
    }

    /// A validator, or an upstream, has linked.
    pub fn on_link_up(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        headers: &Headers,
        peer: PeerId,
    ) {
        self.downtime.on_link_up(cx, peer);
        self.fetcher.on_link_up(cx, &mut holdings.jobs, peer);
        match &mut self.canvass {
            Some(canvass) => canvass.on_link_up(cx, &mut self.lists, peer),
            None => self.lists.blocks.begin(cx.now, peer, None),
        }
        self.run_check(cx, holdings, headers);
    }

    /// An upstream has said that it has records of this follower's pins.
    pub fn on_has_records(&mut self, cx: &mut Cx, holdings: &mut Holdings, peer: PeerId) {
        self.upstream_records.on_has_records(cx.now, peer);
        self.ask_for_lists(cx, holdings);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.upstream_records.on_link_down(peer);
        self.lists.blocks.on_link_down(peer);
        self.lists.pins.on_link_down(peer);
        self.catch_up.forget_follower(peer);
        self.canvass.iter_mut().for_each(|canvass| canvass.on_link_down(peer));
    }

    /// Chooses the peers to ask afresh, and plans every root, if the validator sets have changed. It then gives this
    /// node's keepers, and how many of them are the current set's.
    pub fn follow_sets(&mut self, cx: &Cx, holdings: &mut Holdings) -> Option<(&[PeerId], usize)> {
        let may_lack = self.attendance.recovery.is_on;
        if let Some(first_slot) = self.canvass.as_mut()?.follow_sets(cx, may_lack)?.late_from {
            let is_void = match self.lists.blocks.completed().is_empty() {
                // The last round has read no list, since this node took itself for the only validator.
                true => !self.is_listing(),
                // The lists were read by a set in which this node had another lane, or none.
                false => first_slot < *cx.members.live_slots().start(),
            };
            if is_void {
                self.begin_round(cx);
            }
            for root in Vec::from_iter(holdings.ledger.entries().map(|it| it.commitment.root())) {
                holdings.plan(cx, root);
            }
        }
        self.canvass.as_ref().map(Canvass::keepers)
    }

    /// Begins a round: earlier lists were read with a slot or a ledger that no longer holds.
    pub fn begin_round(&mut self, cx: &Cx) {
        self.lists.reset();
        self.canvass.iter_mut().for_each(Canvass::begin_round);
        self.on_gap(cx, Gap::Outage);
        self.round = Round::Listing;
    }

    /// The slot, a proposer or a set has changed.
    pub fn on_chain(&mut self, cx: &mut Cx, holdings: &mut Holdings, headers: &mut Headers) {
        let (calendar, slot) = (cx.members.calendar(), cx.members.slot());
        if !is_slot_guessed(cx) {
            let previous = self.slot.replace(slot);
            let is_leap =
                !calendar.live(previous.unwrap_or(self.attendance.first_slot)).contains(&slot);
            if is_leap {
                self.on_gap(cx, Gap::Brief);
            }
            if previous.is_none_or(|previous| slot < previous) {
                self.attendance.first_slot = slot;
            }
            if is_leap && previous.is_some_and(|previous| slot < previous) {
                self.begin_round(cx);
            }
        }
        self.follow_standing(cx, holdings);
        self.judge_candidates(cx, holdings, headers);
        self.run_check(cx, holdings, headers);
    }

    pub fn judge_candidates(&self, cx: &mut Cx, holdings: &mut Holdings, headers: &mut Headers) {
        headers.judge_candidates(cx, holdings, &self.attendance, self.is_listing());
    }

    /// Begins a round when this node has caught up after being behind.
    fn follow_standing(&mut self, cx: &mut Cx, holdings: &Holdings) {
        let is_behind = cx.view.is_behind(cx.members);
        if std::mem::replace(&mut self.is_behind, is_behind) || is_behind {
            self.attendance.first_slot = cx.frontier();
            if !is_behind {
                self.begin_round(cx);
                self.read_round(cx, holdings);
            }
        }
    }

    /// A process on standby never has all that its key has confirmed.
    pub fn on_tick(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        headers: &Headers,
        is_standby: bool,
    ) {
        let elapsed = cx.now - std::mem::replace(&mut self.ticked_at, cx.now);
        self.live_links = cx.live_peers().count();
        self.catch_up.on_tick(cx);
        if elapsed >= STALL {
            self.on_gap(cx, Gap::Pause);
        }
        self.lists.blocks.on_tick();
        let is_away = cx.now - self.linked_at >= PAUSE;
        if self.live_links > 0 || quorum::is_own(cx.members) {
            self.linked_at = cx.now;
        }
        if is_away && !self.is_listing() {
            // Another process may have stood in for this one, and have confirmed blocks with its key.
            self.begin_round(cx);
        }
        self.fetcher.plan_in_turn(cx, holdings);
        self.follow_standing(cx, holdings);
        self.read_round(cx, holdings);
        if !self.is_behind {
            self.compare_routinely(cx, holdings, headers);
        }
        let has_all_blocks = self.is_in_touch(cx) && !self.may_lack_blocks(holdings) && !is_standby;
        self.attendance.recovery.on_tick(cx, has_all_blocks);
        let may_dial = !self.is_behind && (!cx.view.is_partitioned || self.is_listing());
        self.catch_up.read_strangers(cx, &mut self.lists.blocks, may_dial);
        self.run_check(cx, holdings, headers);
        // A node that is cut off learns nothing about who holds a block.
        let is_connected = self.answered_at.is_some_and(|at| cx.now - at < 2 * PAUSE)
            || (self.live_links == 0 && cx.complete_quorum(cx.quorum.epoch(), std::iter::empty()));
        if self.fetcher.run(cx, holdings, elapsed.min(PAUSE), is_connected) {
            // Digests have hidden who else lists the blocks of the peer that has used up its budget.
            self.begin_round(cx);
        }
        self.name_untaken(cx, holdings, headers);
    }

    /// Has the status name the listed blocks that the ledger has no room for. It also names those that too little stake
    /// lists, if over a third of the peers that this node has read do so: it may be unable to hear any more.
    fn name_untaken(&mut self, cx: &Cx, holdings: &mut Holdings, headers: &Headers) {
        let is_lacking = |it: &&Candidate| {
            !it.listers.is_empty()
                && holdings.ledger.retention.is_owed(cx.now, Some(it.header.slot), it.owed_until)
                && holdings.ledger.get(it.header.id().root).is_none()
        };
        let lacking = |fate| headers.candidates.with(fate).filter(is_lacking);
        let read = self.lists.blocks.completed().len().max(FEW_PEERS);
        let is_credible =
            |it: &&Candidate| Weight::by_count(it.listers.len() as usize, read).includes_honest();
        let untaken = lacking(Fate::InDoubt).filter(is_credible).chain(lacking(Fate::NoRoom));
        holdings.jobs.untaken = untaken.map(|it| it.header.id().root).collect();
        if let Some(canvass) = &mut self.canvass {
            canvass.doubt = match () {
                _ if lacking(Fate::InDoubt).any(|it| is_credible(&it)) => Doubt::Credible,
                _ if lacking(Fate::InDoubt).next().is_some() => Doubt::Slight,
                _ => Doubt::None,
            };
        }
    }

    fn read_round(&mut self, cx: &mut Cx, holdings: &Holdings) {
        let (may_dial, is_empty) = (self.is_listing(), holdings.ledger.entries().next().is_none());
        if let Some(canvass) = &mut self.canvass {
            canvass.read(cx, &mut self.lists, may_dial, is_empty);
        }
    }

    fn compare_routinely(&mut self, cx: &mut Cx, holdings: &Holdings, headers: &Headers) {
        if cx.now < self.compare_at {
            return;
        }
        // A header that one peer lists may be certified, and one comparison at a time would take long to show that.
        let listed_at =
            self.unjudged(cx, holdings, headers).last_arrival(|it| !it.vouchers.is_empty());

        if listed_at.is_some_and(|at| !self.catch_up.has_read_after(at)) {
            self.catch_up.begin(cx.now);
        }
        self.compare_at = cx.now + COMPARE_EVERY;
        self.comparisons = self.comparisons.wrapping_add(1);
        let contact = cx
            .contacts()
            .choose(cx.rng)
            .filter(|_| !self.comparisons.is_multiple_of(ANY_LINK_EVERY));
        if let Some(peer) = contact.or_else(|| cx.live_peers().choose(cx.rng)) {
            // By the clock, only a peer that has been stopped still owes expired slots. A round has seen those.
            let last_expired = cx.members.oldest_with_epoch().checked_sub(1);
            let skips =
                cx.config.slots_follow_clock && self.lists.blocks.completed().contains_key(&peer);
            let after = last_expired.filter(|_| skips);
            let after = after.map(|slot| *BlockId::in_slots(slot..=slot).end());
            self.lists.blocks.begin(cx.now, peer, after);
        }
        if let Some(canvass) = &mut self.canvass {
            canvass.compare_further(
                cx,
                &mut self.lists,
                self.comparisons.is_multiple_of(ANY_VALIDATOR_EVERY),
            );
        }
    }

    /// Ends the wait for lists once no peer is worth waiting for. Returns true if that has ended a validator's round.
    pub fn end_round(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        headers: &mut Headers,
    ) -> bool {
        if self.is_listing() && cx.live_peers().next().is_none() && !quorum::is_own(cx.members) {
            // Silence during this node's own outage says nothing of its peers, so the wait begins again.
            self.lists.reset();
            self.canvass.iter_mut().for_each(|canvass| canvass.wait_again(cx.now));
        }
        if !self.is_listing() || !cx.view.is_caught_up(cx.members) {
            return false;
        }
        self.judge_candidates(cx, holdings, headers);
        self.name_untaken(cx, holdings, headers);
        let has_ended = match &mut self.canvass {
            Some(canvass) => canvass.has_ended(cx, &self.lists, &self.catch_up),
            None => {
                self.catch_up.has_read_since(Gap::Outage)
                    && !self.upstream_records.are_awaited(
                        cx,
                        &self.lists,
                        self.attendance.recovery.is_on,
                    )
            }
        };
        if has_ended {
            (self.round, self.catch_up.has_been_complete) =
                (Round::Complete, self.canvass.is_some());
        }
        has_ended && self.canvass.is_some()
    }
}
