//! Divides the slots between two processes that know of each other, so that a takeover need not wait for a lease.
//!
//! A [voter](super::voters) has one link to a key, and names its current slot in each answer. Its *vote* gives
//! the process on that link the slots after that of its first answer, as far as that of its latest. Its votes on
//! two links thus never overlap. This rule reads no clock, and holds even if the voter has lost its disk.
//! A voter whose disk shows that it has voted for nobody else *renews* the vote of its last link. While the twin stands
//! by it asks for no vote, so a first one then reaches back to when it began to.
//!
//! By the clock, a vote reaches as far ahead as a block may be early, so no block waits for one. Told slots
//! may stand still, and a takeover would then lose all those slots. So there a vote ends with the voter's own slot.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::signing::Testimony;
use swell_types::{Membership, PeerId, Slot, Time};

use crate::slots::could_sign;

/// Marks a question that a voter answers only once it knows its slot. The link shows that the answer is fresh.
pub(crate) const VOTE_NONCE: [u8; 16] = [0; 16];
/// By the clock, a vote lasts for a second at least, and is renewed this often.
const RENEWAL: Duration = Duration::from_millis(500);
/// A voter that has yet to be told the slot is asked again after a quarter of the slot's age, within these bounds.
const RETRY: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));

#[derive(Clone, Debug, Default)]
pub(super) struct Votes {
    /// True if a voter may have voted for a twin before its next link to this process.
    pub are_contested: bool,
    /// The slot since which the twin has stood by without a break, if it still does.
    pub unopposed_since: Option<Slot>,
    /// The vote on each link that has had an answer.
    votes: BTreeMap<PeerId, Vote>,
    /// Each voter's last vote on an earlier link that gave any slot. No twin can get those slots.
    earlier: BTreeMap<PeerId, Vote>,
    /// Where the vote on each voter's last link began.
    began_after: BTreeMap<PeerId, Option<Slot>>,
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
pub(super) fn reaches(given: Slot, slot: Slot, members: &Membership) -> bool {
    if members.follows_clock() { could_sign(given, slot, members) } else { slot <= given }
}

/// How long to wait between two questions to a voter.
pub(super) fn gap(now: Time, members: &Membership) -> Duration {
    match members.time_into_slot(now) {
        Some(age) if !members.follows_clock() => (age / 4).clamp(RETRY.0, RETRY.1),
        _ => RENEWAL,
    }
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
    /// True if a voter has given `slot` to this process.
    pub fn gives(&self, peer: PeerId, slot: Slot, members: &Membership) -> bool {
        let mut both = [&self.votes, &self.earlier].into_iter().filter_map(|it| it.get(&peer));
        both.any(|it| it.gives(slot, members))
    }

    /// True if it has, or will once it gets there.
    pub fn will_give(&self, peer: PeerId, slot: Slot, members: &Membership) -> bool {
        self.votes.get(&peer).is_some_and(|it| it.is_free(slot, members))
            || self.gives(peer, slot, members)
    }

    /// True if a voter has voted on its present link.
    pub fn has(&self, peer: PeerId) -> bool {
        self.votes.contains_key(&peer)
    }

    /// True if a voter's link has no firm vote, or none of the slot for which one is `wanted`.
    pub fn lacks(&self, peer: PeerId, wanted: Option<Slot>) -> bool {
        let vote = self.votes.get(&peer);
        vote.is_none_or(|it| !it.is_firm || wanted.is_some_and(|slot| it.until != slot))
    }

    /// A twin may have signed any slot so far.
    pub fn forfeit(&mut self) {
        *self = Self { are_contested: true, ..Self::default() };
    }

    /// A link has begun or ended. A chain that tells its slots may wait for one that the last link gave.
    pub fn on_link(&mut self, peer: PeerId, members: &Membership) {
        if let Some(Vote { after, until, is_firm: true }) = self.votes.remove(&peer) {
            self.began_after.insert(peer, after);
            // A voter that is ahead may be in a false slot.
            let until = until.min(members.slot());
            if after < Some(until) && !members.follows_clock() {
                self.earlier.insert(peer, Vote { after, until, is_firm: true });
            }
        }
    }

    /// A peer has named its slot in an answer that grants the key.
    pub fn on_answer(
        &mut self,
        peer: PeerId,
        said: &Testimony,
        is_renewal: bool,
        members: &Membership,
    ) {
        if !is_renewal {
            self.began_after.remove(&peer);
        }
        let present = said.slot.max(members.slot());
        let first =
            self.are_contested.then(|| present.min(self.unopposed_since.unwrap_or(present)));
        let renewed = self.began_after.get(&peer).filter(|_| is_renewal);
        let first = renewed.map_or(first, |&after| after.min(first));
        let firm = self.votes.get(&peer).filter(|vote| vote.is_firm);
        let after = firm.map_or(first, |vote| vote.after.min(Some(present)));
        let is_firm = firm.is_some()
            || after.is_none()
            || members.follows_clock()
            || said.nonce == VOTE_NONCE;
        self.votes.insert(peer, Vote { after, until: said.slot, is_firm });
    }
}
