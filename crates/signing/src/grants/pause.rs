//! Keeps a process whose clocks all stood still, as in a paused virtual machine, from signing on leases that are over.
//!
//! A successor refuses every slot that could be signed when it got the key. So the paused process is harmless until it
//! learns of a later slot, and that is where it is stopped:
//!
//! - By the clock, the slot then comes too early for the time that the process has counted. [`Pace`] takes the difference
//!   off its leases.
//! - A told slot shows nothing. So the process signs a slot only if it has asked its voters in a slot in which that one
//!   could be signed, and so many have [confirmed](Confirmations) their grants that the rest cannot give the key away. A
//!   voter then withholds that slot from later holders. This rule reads no clock.
//!
//! A slot can be signed one slot early, so the question goes out a slot before a known turn, and no block waits for it.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::signing::Signing;
use swell_types::{Membership, PeerId, Slot, Time};

use crate::Cx;
use crate::slots::could_sign;
use crate::twins::LONGEST_PAUSE;

/// Compares the wall clock's slots with this process's own clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pace {
    /// The height that the process is in, and when it learnt of that.
    last: (u64, Time),
    /// True if it came in at an unknown point of that height.
    is_partial: bool,
}

impl Pace {
    pub fn new(now: Time, members: &Membership) -> Self {
        Self { last: (members.calendar().height(members.slot()), now), is_partial: true }
    }

    /// Gives the time that the wall clock has skipped, if that could matter to a lease.
    pub fn on_chain(&mut self, now: Time, members: &Membership) -> Option<Duration> {
        let (height, (last, since)) = (members.calendar().height(members.slot()), self.last);
        if !members.follows_clock() || height == last {
            return None;
        }
        let whole = height.saturating_sub(last).saturating_sub(u64::from(self.is_partial));
        *self = Self { last: (height, now), is_partial: height < last };
        let passed = members.slot_duration().saturating_mul(whole.try_into().unwrap_or(u32::MAX));
        passed.checked_sub(now - since).filter(|&it| it >= LONGEST_PAUSE)
    }
}

/// The told slots in which voters have confirmed their grants.
#[derive(Clone, Debug, Default)]
pub(crate) struct Confirmations {
    /// The slot of each link's unanswered question. It is the nonce too, since nobody is asked before it is told.
    asked: BTreeMap<PeerId, Slot>,
    /// The slot of each voter's latest answer.
    confirmed: BTreeMap<PeerId, Slot>,
    /// A reading of the voter's clock on each link, and when it came.
    clocks: BTreeMap<PeerId, (Duration, Time)>,
}

impl Confirmations {
    /// True if a voter has confirmed its grant in a slot in which `slot` could be signed.
    pub fn reach(&self, peer: PeerId, slot: Slot, members: &Membership) -> bool {
        // A chain may publish for a far round without telling it. Only the slot that it has told can show a pause.
        let slot = if could_sign(members.slot(), slot, members) { slot } else { members.slot() };
        self.confirmed.get(&peer).is_some_and(|&it| could_sign(it, slot, members))
    }

    /// True until a link has shown its voter's clock.
    pub fn lacks_clock(&self, peer: PeerId) -> bool {
        !self.clocks.contains_key(&peer)
    }

    /// A link has one question at a time, however fast the chain is. Says whether one has been sent.
    pub fn ask(&mut self, cx: &mut Cx, peer: PeerId) -> bool {
        let slot = cx.members.slot();
        let is_known = self.confirmed.get(&peer) == Some(&slot) && !self.lacks_clock(peer);
        let is_due = !is_known && !self.asked.contains_key(&peer);
        if is_due {
            self.asked.insert(peer, slot);
            cx.send(peer, Signing::Confirm { slot });
        }
        is_due
    }

    /// Takes an answer if it was asked for, and says whether the voter's clock has kept step with this process's.
    pub fn on_answer(&mut self, now: Time, peer: PeerId, slot: Slot, millis: u64) -> Option<bool> {
        if self.asked.get(&peer) != Some(&slot) {
            return None;
        }
        self.asked.remove(&peer);
        self.confirmed.insert(peer, slot);
        let reading = (Duration::from_millis(millis), now);
        let first = self.clocks.entry(peer).or_insert(reading);
        let is_steady = reading.0.saturating_sub(first.0) < now - first.1 + LONGEST_PAUSE;
        if !is_steady {
            *first = reading;
        }
        Some(is_steady)
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.confirmed.remove(&peer);
    }

    /// A link has ended, or no longer has a grant.
    pub fn forget_link(&mut self, peer: PeerId) {
        self.asked.remove(&peer);
        self.clocks.remove(&peer);
    }

    /// Voters cut back a slot that was false, so its confirmations reach no further than the true one.
    pub fn on_chain(&mut self, members: &Membership) {
        self.confirmed.values_mut().for_each(|it| *it = members.slot().min(*it));
    }
}
