//! The cap across a restart.
//!
//! What a credit has left is not kept on disk, since that would put syncs on the seeds' path, and an emptied disk would
//! forget it anyway. So the credit of an earlier process is *forfeited*: its block sends nothing until that credit
//! would have ended. The block is then *resumed*, and makes up for the wait by not yielding as a scavenger does.

use std::time::Duration;

use super::cap::Advance;
use super::credit::{Credit, Stage, WINDOW, release_rate};
use super::{Egress, Pace};
use crate::Time;
use crate::catalog::Record;
use crate::membership::Membership;
use crate::signal::Alias;

/// A resumed block is still leaving after a pause this long: a round trip behind a full queue.
pub(super) const RESUMED_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Restart {
    started_at: Time,
    /// True if this node is known to have published a block shortly before it restarted.
    has_published: bool,
    /// When the credits end of the blocks that the disk shows to be recent.
    young_until: Time,
    /// No train leaves before this time.
    pub quiet_until: Time,
    /// Until when a resumed block counts as leaving.
    pub resumed_until: Time,
    /// Like `resumed_until`, but only from the block's first piece on.
    pressed_until: Time,
}

impl Restart {
    pub fn new(started_at: Time) -> Self {
        Self { started_at, ..Self::default() }
    }

    /// When every credit of an earlier process has ended.
    fn ends_at(&self) -> Time {
        self.started_at + WINDOW
    }
}

impl Egress {
    /// The pace of a block's pieces. Nobody else may have a resumed block, and its askers have lost half of their
    /// 12 s. Nothing else yields while it leaves, or that would never find room, whatever its place in the order.
    pub fn pace_of(&self, now: Time, block: Alias, usual: Pace) -> Pace {
        match usual {
            Pace::Scavenger if self.is_resumed(now, block) => Pace::Live,
            Pace::Scavenger => self.lowest_pace(now),
            _ => usual,
        }
    }

    /// The pace of all else that is below a live block, and so of followers' pieces.
    pub fn lowest_pace(&self, now: Time) -> Pace {
        if now < self.restart.pressed_until { Pace::Live } else { Pace::Scavenger }
    }

    /// True if this process has held the block back, and has stopped doing so less than a window ago.
    pub(super) fn is_resumed(&self, now: Time, block: Alias) -> bool {
        self.cap.credit(block).is_some_and(|credit| {
            let was_held =
                credit.stage() == Stage::Forfeited && credit.binds(self.restart.started_at);
            was_held && !credit.binds(now) && now - credit.ends_at() < WINDOW
        })
    }

    pub(super) fn press_if_resumed(&mut self, now: Time, block: Alias) {
        if self.is_resumed(now, block) {
            self.restart.pressed_until = now + RESUMED_GAP;
            self.restart.resumed_until = self.restart.resumed_until.max(now + RESUMED_GAP);
        }
    }

    pub fn uptime(&self, now: Time) -> Duration {
        now - self.restart.started_at
    }

    /// True while a credit of an earlier process may still bind.
    pub fn has_just_started(&self, now: Time) -> bool {
        now < self.restart.ends_at()
    }

    /// True while the disk shows such a credit, whatever the clock says.
    pub fn has_young_block(&self, now: Time) -> bool {
        now < self.restart.young_until
    }

    /// Says whether this node may have published within a window before it started. If so, the
    /// earlier process may have spent all that its credit had released.
    pub fn set_may_have_published(&mut self, now: Time, may_have: bool) {
        if self.has_just_started(now) && (may_have || self.restart.has_published) {
            self.cap.begin_advance(now, Advance::Restart, release_rate(0), self.restart.ends_at());
        } else {
            self.cap.end_advance(now, Advance::Restart);
        }
    }

    /// Says whether only a clock or a disk, which may be wrong, shows that this node has no recent block.
    /// Trains could pass a small block's credit many times over, so they then wait until that must have ended.
    pub fn hold_trains(&mut self, doubts: bool) {
        self.restart.quiet_until = if doubts { self.restart.ends_at() } else { Time::ZERO };
    }

    /// A block of this node's own that has no credit yet is from an earlier process.
    pub fn on_header(&mut self, now: Time, record: &Record, members: &Membership) {
        let Some(header) = record.label.header().filter(|it| it.proposer == members.key()) else {
            return;
        };
        self.draws.on_own_header(header.id().root, header.commitment.layout().block_bytes());
        if self.cap.credit(record.alias).is_some() {
            return;
        }
        let is_recent = header.slot >= members.first_slot_within(WINDOW);
        self.forfeit(
            now,
            record.alias,
            if is_recent { self.restart.ends_at() } else { Time::ZERO },
        );
        if is_recent {
            self.restart.has_published = true;
            self.set_may_have_published(now, true);
        }
    }

    /// One of this node's last blocks is recent whatever the clock says, but for the `age` that the disk has counted.
    pub fn on_aged(&mut self, now: Time, block: Alias, age: Duration) {
        let until = self.restart.ends_at().before(age);
        self.restart.young_until = self.restart.young_until.max(until);
        if self.cap.credit(block).is_none_or(|credit| credit.ends_at() < until) {
            self.forfeit(now, block, until);
        }
    }

    /// The block's askers have a round trip to come in when it resumes, before a train takes the uplink.
    fn forfeit(&mut self, now: Time, block: Alias, until: Time) {
        self.cap.insert(now, block, Credit::forfeited(until));
        if until > self.restart.started_at {
            self.restart.resumed_until = self.restart.resumed_until.max(until + RESUMED_GAP);
        }
    }
}
