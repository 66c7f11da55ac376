//! One validator's grant of another's key, and how it passes to the next process.
//!
//! | the key goes to | once the last holder's lease is over? | and not for |
//! |---|---|---|
//! | any process, if the key's [past](taken) has the holder | no | what was signed |
//! | a copy of the holder's disk, made after its stop | no | what the original could sign with other grants |
//! | an heir on the holder's socket, directory or machine | no, the holder has ended | |
//! | another heir, which may be a snapshot | yes | by the clock, what the holder could sign |
//! | another process on the holder's socket | no, the holder has ended | what it could sign, until all witnesses answer |
//! | any other process | yes | what the holder could sign |
//!
//! A holder that needs votes has no lease, since it can sign only what it has been given.

use swell_types::wire::grants::{
    Claim, Grant, Holder, Lease, Offer, Past, Predecessor, Rival, Taken,
};
use swell_types::{Membership, Slot};

use super::taken;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Tenure {
    pub holder: Holder,
    /// What the holder may have signed without votes. Absent while it needs none.
    before_votes: Option<Taken>,
    pub offer: Offer,
    /// The slots of the key's slices that this process has seen.
    pub streamed: Taken,
    /// The latest slot in which the holder is known to have had a link here, by its own count or this node's.
    pub heard_in: Slot,
}

/// What a voter knows when a process claims a key.
pub(super) struct Case<'a> {
    pub members: &'a Membership,
    pub claim: &'a Claim,
    /// The past of the key's last release.
    pub released: Option<&'a Past>,
    /// The highest slot that this node has been in.
    pub reached: Slot,
    /// The latest slot in which the last holder can have had a link here.
    pub left_in: Slot,
    pub may_have_lease: bool,
}

impl Tenure {
    pub fn read(grant: Grant, (heard_in, predecessor): (Slot, Option<Predecessor>)) -> Self {
        let Grant { holder, before_votes, taken, rival, .. } = grant;
        let offer = Offer { predecessor, taken, rival };
        Self { holder, before_votes, offer, streamed: Taken::default(), heard_in }
    }

    pub fn stored(&self) -> (Grant, (Slot, Option<Predecessor>)) {
        let Self { holder, before_votes, offer, heard_in, .. } = *self;
        let Offer { predecessor, taken, rival } = offer;
        (Grant { holder, before_votes, reserved: None, taken, rival }, (heard_in, predecessor))
    }
}

impl Case<'_> {
    /// The tenure that the claim gets after the `last`, unless it must wait for that holder's lease.
    pub fn next(&self, last: Option<Tenure>) -> Option<Tenure> {
        let (claim, streamed) = (self.claim, last.map(|it| it.streamed).unwrap_or_default());
        let new = |offer| Tenure {
            holder: claim.holder,
            before_votes: None,
            offer,
            streamed,
            heard_in: 0,
        };
        let mut tenure = match last {
            Some(last) if last.holder == claim.holder => last,
            Some(last) => new(self.offer_after(last)?),
            // This node may have lost its disk.
            None if claim.had_twin => new(Offer { rival: Rival::Votes, ..Offer::default() }),
            None => new(Offer::default()),
        };
        if claim.needs_votes {
            let early_in = (claim.last_used > Some(claim.slot)).then_some(claim.slot);
            let taken = Taken { until: Some(claim.slot), early_in, ..Taken::default() };
            tenure.before_votes.get_or_insert(taken);
        }
        let offer = &mut tenure.offer;
        self.pasts().for_each(|past| taken::settle(offer, past, self.members));
        if claim.has_won {
            *offer =
                Offer { taken: taken::union(offer.taken, claim.past.taken), ..Offer::default() };
        }
        offer.taken = self.corrected(offer.taken);
        offer.predecessor.iter_mut().for_each(|it| it.guess = self.corrected(it.guess));
        Some(tenure)
    }

    fn pasts(&self) -> impl Iterator<Item = &Past> {
        self.released.into_iter().chain([&self.claim.past])
    }

    fn offer_after(&self, last: Tenure) -> Option<Offer> {
        let Self { members, claim, left_in, .. } = *self;
        let (process, is_replaced) =
            (last.holder.process, last.holder.socket == claim.holder.socket);
        let ancestor = claim.ancestors.0.iter().find(|it| it.0 == process);
        let (is_heir, is_copied) =
            (ancestor.is_some() && !claim.is_copy, ancestor.is_some() && claim.is_copy);
        let known = self.pasts().find(|it| taken::is_known(it, process, left_in, members));
        let has_ended = known.is_some() || is_replaced || ancestor.is_some_and(|it| it.1);
        let said = claim.twin.filter(|it| it.0 == process).map(|it| it.1);
        let lease = last.before_votes.map(|_| Lease::Used).or(said).unwrap_or(Lease::Kept);
        if lease == Lease::Kept && !has_ended && self.may_have_lease {
            return None;
        }
        let rival = match lease {
            _ if is_heir && (has_ended || lease == Lease::Kept) => Rival::None,
            Lease::Kept if is_replaced => Rival::Replaced,
            _ if known.is_some() || is_copied => Rival::Stopped,
            Lease::Kept => Rival::Lease,
            _ => Rival::Votes,
        };
        let mut offer = last.offer;
        self.pasts().for_each(|past| taken::settle(&mut offer, past, members));
        let is_inherited =
            (is_heir && (has_ended || !members.follows_clock())) || (is_copied && known.is_some());
        let signed = (is_inherited || lease == Lease::Unused).then(Taken::default);
        if let Some(signed) = signed.or(known.map(|it| it.taken)) {
            let (taken, rival) = (taken::union(offer.taken, signed), offer.rival.max(rival));
            return Some(Offer { taken, rival, ..offer });
        }
        let guess =
            offer.predecessor.iter().map(|it| it.guess).fold(self.guess(last), taken::union);
        Some(Offer {
            predecessor: Some(Predecessor {
                process,
                left_in,
                guess,
                is_elsewhere: is_copied,
                rival,
            }),
            taken: taken::of(&offer, is_copied),
            rival: taken::rival(&offer),
        })
    }

    /// All that the `last` holder could have signed by now.
    fn guess(&self, last: Tenure) -> Taken {
        let present = Some(taken::present(self.members).max(self.reached).max(self.claim.slot));
        let none = Taken::default();
        match last.before_votes {
            _ if last.holder.socket == self.claim.holder.socket => {
                Taken { lost_in: present, ..last.streamed }
            }
            Some(before) if !self.members.follows_clock() => {
                taken::union(before, Taken { until: present, ..none })
            }
            _ => Taken { early_in: present, ..none },
        }
    }

    /// Either side's chain may be replaying, so a slot is false only if it is so for both.
    fn corrected(&self, taken: Taken) -> Taken {
        let present = taken::present(self.members).max(self.claim.slot);
        let highest = present.max(self.reached);
        let taken = taken::map(taken, |slot| if slot == taken::UNTOLD { highest } else { slot });
        match self.claim.is_slot_known {
            true => taken::corrected(taken, present, self.members),
            false => taken,
        }
    }
}
