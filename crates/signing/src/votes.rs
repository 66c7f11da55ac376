//! Divides the slots between two processes with one key, so that no slot is open to both.
//!
//! The leases of [`twins`](crate::twins) keep them apart in time, but a slot outlasts a takeover. A partition
//! can also leave each process with peers. This rule reads no clock, and so holds in both cases.
//!
//! A [voter](crate::voters) has one link to a key, and names its current slot in each answer. Its *vote* gives
//! the process on that link the slots after that of its first answer, as far as that of its latest. Its votes on
//! two links thus never overlap. A process that has met a twin signs only slots that a majority has given it.
//!
//! By the clock, a vote reaches as far ahead as a block may be early, so no block waits for one. Told slots
//! may stand still, and a takeover would then lose all those slots. So there a vote ends with the voter's own slot.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::seam::{Command, Links};
use swell_types::wire::signing::{Signing, Testimony};
use swell_types::{Membership, PeerId, Slot, Time};

use crate::Cx;
use crate::slots::{could_sign, near_turns};
use crate::voters::Voters;

/// Marks a question that a voter answers only once it knows its slot. The link shows that the answer is fresh.
pub(crate) const VOTE_NONCE: [u8; 16] = [0; 16];
/// By the clock, a vote lasts for a second at least, and is renewed this often.
const RENEWAL: Duration = Duration::from_millis(500);
/// A voter that has yet to be told the slot is asked again after a quarter of the slot's age, within these bounds.
const RETRY: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));
/// A voter with no link is dialled this often, and a link to one is kept for this long after each tick.
const DIAL_GAP: Duration = Duration::from_secs(3);
const DIALS_PER_TICK: usize = 16;
/// A process that lacks a majority claims its key for the first of these times, then gives way for the second, and so on.
/// A takeover fits the second. The first ends a tie, in which each process has the links to some voters.
const CLAIMING: Duration = Duration::from_secs(6);
const GIVING_WAY: Duration = Duration::from_secs(18);

#[derive(Clone, Debug, Default)]
pub(crate) struct Votes {
    /// True once this process has proof of a living twin. Until then it needs no votes, and only notes them.
    are_needed: bool,
    /// True if a voter may have voted for a twin before its next link to this process.
    are_contested: bool,
    /// Since when this process has needed a majority, and has not had one.
    short_since: Option<Time>,
    /// The voters of each set that has live slots or comes next, by its first slot.
    voters: BTreeMap<Slot, Voters>,
    /// The vote on each link that has had an answer.
    votes: BTreeMap<PeerId, Vote>,
    /// Each voter's last vote on an earlier link that gave any slot. No twin can get those slots.
    earlier: BTreeMap<PeerId, Vote>,
    /// When each voter was last asked or dialled.
    tried_at: BTreeMap<PeerId, Time>,
}

#[derive(Clone, Copy, Debug)]
struct Vote {
    /// The slot in which a vote for a twin may have ended.
    after: Option<Slot>,
    /// The slot of the voter's latest answer.
    until: Slot,
    /// False while `after` may be the guess of a voter that has restarted. The vote gives nothing yet.
    is_firm: bool,
}

/// True if a vote that was given in the slot `given` reaches as far as `slot`.
fn reaches(given: Slot, slot: Slot, members: &Membership) -> bool {
    if members.follows_clock() { could_sign(given, slot, members) } else { slot <= given }
}

impl Vote {
    fn is_free(&self, slot: Slot, members: &Membership) -> bool {
        self.after.is_none_or(|after| !reaches(after, slot, members))
    }

    fn gives(&self, slot: Slot, members: &Membership) -> bool {
        self.is_firm && self.is_free(slot, members) && reaches(self.until, slot, members)
    }
}

impl Votes {
    /// True once this process has proof of a living twin.
    pub fn are_needed(&self) -> bool {
        self.are_needed
    }

    /// True if this process may sign `slot`.
    pub fn give(&self, slot: Slot, members: &Membership) -> bool {
        self.gave_or(slot, members, |it| it.gives(slot, members))
    }

    /// True if the votes give `slot`, or will once the voters get there.
    pub fn will_give(&self, slot: Slot, members: &Membership) -> bool {
        self.gave_or(slot, members, |it| it.is_free(slot, members))
    }

    /// True if this process has the links to most of the current set's voters, or needs none.
    pub fn are_held(&self, members: &Membership) -> bool {
        self.most(members.slot(), members, |peer| self.votes.contains_key(&peer))
    }

    /// True while this process lets its twin try for the majority that it lacks itself.
    pub fn gives_way(&self, now: Time) -> bool {
        let period = (CLAIMING + GIVING_WAY).as_secs();
        self.short_since.is_some_and(|since| (now - since).as_secs() % period >= CLAIMING.as_secs())
    }

    /// True if most voters gave `slot` on an earlier link, or have a vote that passes the test.
    fn gave_or(&self, slot: Slot, members: &Membership, test: impl Fn(&Vote) -> bool) -> bool {
        self.most(slot, members, |peer| {
            self.votes.get(&peer).is_some_and(&test)
                || self.earlier.get(&peer).is_some_and(|it| it.gives(slot, members))
        })
    }

    fn most(&self, slot: Slot, members: &Membership, passes: impl Fn(PeerId) -> bool) -> bool {
        let epoch = members.epoch_of(slot).unwrap_or(members.current_epoch());
        !self.are_needed
            || self.voters.get(&epoch.first_slot()).is_some_and(|it| it.is_majority(passes))
    }

    /// A twin has answered one of this process's beacons.
    pub fn on_twin(&mut self, members: &Membership) {
        self.are_needed = true;
        self.on_chain(members);
    }

    /// A twin may have taken the links that this process lacks.
    pub fn on_absence(&mut self) {
        self.are_contested |= self.are_needed;
    }

    /// A twin may have signed any slot so far.
    pub fn forfeit(&mut self) {
        self.are_contested = true;
        self.short_since = None;
        self.votes.clear();
        self.earlier.clear();
    }

    /// A link has begun or ended. A chain that tells its slots may wait for one that the last link gave.
    pub fn on_link(&mut self, peer: PeerId, members: &Membership) {
        if let Some(Vote { after, until, is_firm: true }) = self.votes.remove(&peer) {
            // A voter that is ahead may be in a false slot.
            let until = until.min(members.slot());
            if after < Some(until) && !members.follows_clock() {
                self.earlier.insert(peer, Vote { after, until, is_firm: true });
            }
        }
        self.tried_at.remove(&peer);
    }

    /// A peer has named its slot in an answer on its own link.
    pub fn on_answer(&mut self, peer: PeerId, said: &Testimony, members: &Membership) {
        let present = said.slot.max(members.slot());
        let first = self.are_contested.then_some(present);
        let firm = self.votes.get(&peer).filter(|vote| vote.is_firm);
        let after = firm.map_or(first, |vote| vote.after.min(Some(present)));
        let is_firm = firm.is_some()
            || after.is_none()
            || members.follows_clock()
            || said.nonce == VOTE_NONCE;
        self.votes.insert(peer, Vote { after, until: said.slot, is_firm });
    }

    pub fn on_chain(&mut self, members: &Membership) {
        self.voters.retain(|&first_slot, _| members.is_active(first_slot));
        for epoch in members.epochs() {
            if self.are_needed && members.is_active(epoch.first_slot()) {
                let voters = || Voters::of(&members.key(), epoch);
                self.voters.entry(epoch.first_slot()).or_insert_with(voters);
            }
        }
    }

    /// Asks the voters on new links, and those whose votes are too old for a turn that is not yet `signed`.
    pub fn ask(&mut self, cx: &mut Cx, is_signed: impl Fn(Slot) -> bool) {
        if !self.are_needed {
            return;
        }
        let (now, members) = (cx.now, cx.members);
        let has_use = near_turns(members).any(|slot| {
            reaches(members.slot(), slot, members) && !is_signed(slot) && !self.give(slot, members)
        });
        let gap = match members.time_into_slot(now) {
            Some(age) if !members.follows_clock() => (age / 4).clamp(RETRY.0, RETRY.1),
            _ => RENEWAL,
        };
        let is_lacking = |it: &Vote| !it.is_firm || (has_use && it.until != members.slot());
        for peer in self.voters.values().flat_map(Voters::peers) {
            if cx.linked.contains(&peer)
                && self.votes.get(&peer).is_none_or(is_lacking)
                && self.tried_at.get(&peer).is_none_or(|&at| now - at >= gap)
            {
                self.tried_at.insert(peer, now);
                cx.send(peer, Signing::Ask { nonce: VOTE_NONCE });
            }
        }
    }

    /// Keeps a link to each voter.
    pub fn on_tick(&mut self, cx: &mut Cx, links: &Links) {
        let are_held = self.are_held(cx.members);
        self.are_contested |= self.are_needed && are_held;
        self.short_since = (!are_held).then(|| self.short_since.unwrap_or(cx.now));
        let mut absent = Vec::new();
        for peer in self.voters.values().flat_map(Voters::peers) {
            let tried_at = self.tried_at.get(&peer).copied();
            if cx.linked.contains(&peer) {
                cx.command(Command::Keep(peer, DIAL_GAP));
            } else if tried_at.is_none_or(|at| cx.now - at >= DIAL_GAP) {
                absent.push((tried_at, peer));
            }
        }
        absent.sort_unstable();
        absent.dedup();
        for (_, peer) in absent.into_iter().take(DIALS_PER_TICK.min(links.dial_budget)) {
            self.tried_at.insert(peer, cx.now);
            cx.command(Command::Dial(peer, DIAL_GAP));
        }
    }
}
