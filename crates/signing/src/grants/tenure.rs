//! One validator's grant of another's key, and how it passes to the next process.
//!
//! | the key goes to | once the last holder's lease is over? | and not for |
//! |---|---|---|
//! | any process, if the key's [past](taken) has the holder | no | what was signed |
//! | an heir, if the holder wrote to their disk that it had stopped | no | |
//! | a copy of the holder's disk, made after its stop | no | what the original could sign with other grants |
//! | an heir that has *replaced* the holder | no | |
//! | another process that has replaced it | no | what it could sign, until all witnesses answer |
//! | another heir at the holder's address, as after a reboot | yes | by the clock, what the holder could sign |
//! | a process with the holder's shared guard | no | the guard decides |
//! | any other process | yes | what the holder could sign |
//!
//! A process has replaced the holder if this validator sees it at the holder's address, with no NAT or sentry between.
//! An address can also move to another host, so the host's own names for the socket or the directory must be equal too.
//! Those names alone show nothing, since clones share them.

use swell_types::wire::grants::{Claim, Fate, Grant, Offer, Past, Predecessor, Rival, Seen, Taken};
use swell_types::{Membership, Slot};

use super::taken;

/// What a voter knows when a process claims a key.
pub(super) struct Case<'a> {
    pub members: &'a Membership,
    pub claim: &'a Claim,
    /// Where the voter sees that process.
    pub seen: Seen,
    /// The past of the key's last release.
    pub released: Option<&'a Past>,
    /// The slots of the key's slices that this process has seen.
    pub streamed: Taken,
    /// The highest slot that this node has been in.
    pub reached: Slot,
    /// The latest slot in which the last holder can have had a link here.
    pub left_in: Slot,
    pub may_have_lease: bool,
}

impl Case<'_> {
    /// The grant that the claim gets after the `last`, unless it must wait for that holder's lease.
    pub fn next(&self, last: Option<Grant>) -> Option<Grant> {
        let claim = self.claim;
        let (mut offer, heard_in) = match last {
            Some(last) if last.holder == claim.holder => (last.offer, last.heard_in),
            Some(last) => (self.offer_after(last)?, 0),
            None => Default::default(),
        };
        self.pasts().for_each(|past| taken::settle(&mut offer, past, self.members));
        if claim.has_won {
            offer =
                Offer { taken: taken::union(offer.taken, claim.past.taken), ..Offer::default() };
        }
        offer.taken = self.corrected(offer.taken);
        offer.predecessor.iter_mut().for_each(|it| it.guess = self.corrected(it.guess));
        let (holder, guard) = (claim.holder, claim.intent.guard());
        Some(Grant { holder, seen: self.seen, guard, offer, heard_in })
    }

    /// True if the claim names the shared guard of this grant's holder.
    pub fn shares_guard(&self, last: &Grant) -> bool {
        last.guard.is_some() && last.guard == self.claim.intent.guard()
    }

    fn pasts(&self) -> impl Iterator<Item = &Past> {
        self.released.into_iter().chain([&self.claim.past])
    }

    fn offer_after(&self, last: Grant) -> Option<Offer> {
        let Self { members, claim, left_in, .. } = *self;
        let process = last.holder.process;
        let fate = claim.ancestors.0.iter().find(|it| it.0 == process).map(|it| it.1);
        let (is_heir, is_copied) =
            (fate.is_some() && !claim.is_copy, fate.is_some() && claim.is_copy);
        let known = self.pasts().find(|it| taken::is_known(it, process, left_in, members));
        let is_at_address = matches!(last.seen, Seen::At { .. }) && last.seen == self.seen;
        let is_replaced = is_at_address
            && (last.holder.socket == claim.holder.socket || fate == Some(Fate::Unlocked));
        let has_ended = known.is_some() || is_replaced || fate == Some(Fate::Stopped);
        if !has_ended && !self.shares_guard(&last) && self.may_have_lease {
            return None;
        }
        let has_stayed = is_at_address || last.seen == Seen::Unrecorded;
        let rival = match is_heir {
            true if has_ended || has_stayed => Rival::None,
            _ if is_replaced => Rival::Replaced,
            _ if has_ended || self.shares_guard(&last) => Rival::Stopped,
            _ => Rival::Lease,
        };
        let mut offer = last.offer;
        self.pasts().for_each(|past| taken::settle(&mut offer, past, members));
        let is_inherited = (is_heir && (has_ended || (has_stayed && !members.follows_clock())))
            || (is_copied && known.is_some());
        if let Some(signed) = is_inherited.then(Taken::default).or(known.map(|it| it.taken)) {
            let (taken, rival) = (taken::union(offer.taken, signed), offer.rival.max(rival));
            return Some(Offer { taken, rival, ..offer });
        }
        let guess = self.guess(last, is_replaced);
        let guess = offer.predecessor.iter().map(|it| it.guess).fold(guess, taken::union);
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
    fn guess(&self, last: Grant, is_replaced: bool) -> Taken {
        let present = taken::present(self.members).max(self.reached).max(self.claim.slot);
        let present = Some(present.max(last.heard_in));
        match is_replaced {
            true => Taken { lost_in: present, ..self.streamed },
            false => Taken { early_in: present, ..Taken::default() },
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
