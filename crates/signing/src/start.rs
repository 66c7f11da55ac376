//! The slots that an earlier process could have signed just before this one started, where slots follow the clock.
//!
//! A quorum shows every block that has a certificate. But the last block of a process that died may have reached
//! one peer, or none, and a restored disk looks sound. The clock bounds that block's slot, and the chain passes
//! the bound by itself. So a start gives up those slots, whatever a quorum says. It keeps them in four cases:
//!
//! - The disk is as a process left it at its stop. In a small set the [grants](crate::grants) show any later process.
//! - The disk is new and has a release, and every voter of a small set leaves the slot free. The signer checks this.
//! - Every other validator has answered, and nothing shows that the disk is old or emptied.
//! - The chain is [being launched](Inquiry::is_launch). Its first block could not be signed otherwise.

use swell_types::{Config, Membership, Slot, Time, quorum};

use crate::inquiry::Inquiry;
use crate::slots::could_sign;

#[derive(Clone, Debug)]
pub(crate) struct Start {
    /// When this process started, and in which slot.
    at: Time,
    slot: Slot,
    /// Absent until the first inquiry is over.
    is_launch: Option<bool>,
    /// True if a witness has shown that the disk is old or emptied.
    is_disk_stale: bool,
    is_rolled_back: bool,
    /// True once every validator has answered. Later answers may show what has been signed since the start.
    has_heard_all: bool,
    /// True if the disk is no copy that was taken while its last process ran.
    pub follows_stop: bool,
}

impl Start {
    pub fn new(now: Time, members: &Membership) -> Self {
        Self {
            at: now,
            slot: members.slot(),
            is_launch: None,
            is_disk_stale: false,
            is_rolled_back: false,
            has_heard_all: false,
            follows_stop: false,
        }
    }

    /// A witness has shown a later signature than the disk has, or the disk is new and the chain is not.
    pub fn on_stale_disk(&mut self) {
        self.is_disk_stale |= !self.has_heard_all;
    }

    /// The disk is a snapshot of a running node, and inherits marks whose signatures it lacks.
    pub fn on_rollback(&mut self) {
        self.is_rolled_back = true;
    }

    /// Gives, once, the slot in which the original of such a disk may last have signed.
    pub fn take_rollback(&mut self, inquiry: &Inquiry) -> Option<Slot> {
        inquiry.start().filter(|_| std::mem::take(&mut self.is_rolled_back))
    }

    /// Whether the chain was in its first slot, once that is known.
    pub fn is_launch(&self) -> Option<bool> {
        self.is_launch
    }

    pub fn is_disk_stale(&self) -> bool {
        self.is_disk_stale
    }

    /// Takes in what the inquiry has found, and a clock that was wrong at the start.
    pub fn review(&mut self, inquiry: &Inquiry, members: &Membership) {
        if let Some(slot) = inquiry.start().filter(|_| inquiry.has_answers())
            && self.is_launch.is_none()
        {
            self.is_launch = Some(inquiry.is_launch(members));
            if inquiry.began_at() == self.at {
                self.slot = slot;
            }
        }
        self.slot = self.slot.min(members.slot());
        self.has_heard_all = self.has_heard_all
            || (inquiry.has_answers() && inquiry.has_heard_all(members.current_epoch(), members));
    }

    /// True if an earlier process may have signed `slot`, whatever a quorum says.
    pub fn withholds(
        &self,
        slot: Slot,
        inquiry: &Inquiry,
        members: &Membership,
        config: &Config,
    ) -> bool {
        let is_witnessed = || {
            members.epoch_of(slot).is_some_and(|epoch| match members.count_others(epoch) {
                // Former peers may know of a signature, and cannot be asked.
                0 => !config.has_had_peers,
                _ if self.is_disk_stale => false,
                _ if self.follows_stop && !quorum::is_large(epoch) => true,
                _ => inquiry.has_heard_all(epoch, members),
            })
        };
        members.follows_clock()
            && could_sign(self.slot, slot, members)
            && self.is_launch != Some(true)
            && !is_witnessed()
    }

    /// True if the current slot or a later one may be withheld.
    pub fn is_recent(&self, members: &Membership) -> bool {
        members.follows_clock() && could_sign(self.slot, members.slot(), members)
    }

    /// True if answers from everybody would free the slots that are withheld.
    pub fn awaits_everybody(&self) -> bool {
        self.is_launch == Some(false) && !self.is_disk_stale
    }
}
