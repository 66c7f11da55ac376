//! What a node knows at one instant, and why that may be too little: to be ready, or for a negative reply.

use std::ops::RangeInclusive;

use swell_codec::Root;
use swell_types::{
    Absence, BlockStatus, Header, Hindrance, Membership, PublicKey, Reason, Slot, Time, quorum,
};

use crate::bulletins::Bulletins;
use crate::custody::{Custody, Lag};
use crate::live::Live;
use crate::signing::Signer;
use crate::tips::Tips;
use crate::{BlockName, LostBlocks};

/// What is wrong with the validator sets and the files, which only the driver sees.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Faults {
    /// The slots whose validator set may be another than the one in use.
    pub lacked_slots: Vec<RangeInclusive<Slot>>,
    /// The expired slots of an archive in which a set may have begun that is not in use.
    pub unnamed_slots: Vec<RangeInclusive<Slot>>,
    /// True if two sets were given for the current slot.
    pub is_set_disputed: bool,
    /// True if the roster may have been cut short after this node's own entry.
    pub may_have_cut_roster: bool,
    /// True if the disk refuses to read or write a file.
    pub has_file_fault: bool,
    /// True if the disk has not ended a job for seconds.
    pub is_disk_stalled: bool,
    /// True if the shared guard would refuse every claim. It may renew the lease all the same.
    pub has_guard_fault: bool,
    /// True if the clock has gone back among the slots that this key has signed, so that its guard refuses its coming turns.
    pub has_signed_ahead: bool,
    /// The blocks that the disk has had and lacks.
    pub lost_blocks: LostBlocks,
}

/// A view of all of a node's parts that changes none of them.
#[derive(Clone, Copy)]
pub(crate) struct Knowledge<'a> {
    pub now: Time,
    pub live: &'a Live,
    pub custody: &'a Custody,
    pub signer: &'a Signer,
    pub tips: &'a Tips,
    pub bulletins: &'a Bulletins,
    pub faults: &'a Faults,
    pub is_follower: bool,
}

fn first<const N: usize>(causes: [(bool, Reason); N]) -> Option<Reason> {
    causes.into_iter().find_map(|(applies, reason)| applies.then_some(reason))
}

impl<'a> Knowledge<'a> {
    pub fn members(&self) -> &'a Membership {
        self.live.members()
    }

    /// The one rule for readiness. Of several reasons it gives the one that causes the others: a node that has no
    /// peers cannot fetch its custody or get its key granted, and to name those would send its operator astray.
    pub fn readiness(&self) -> Result<(), Reason> {
        let (custodian, members) = (self.custody.custodian(), self.members());
        let custody = custodian.status();
        let standby = self.standby().or(custody.draining.then_some(Reason::Draining));
        if let Some(cause) = standby.or_else(|| self.disagreement()).or_else(|| self.disk_fault()) {
            return Err(cause);
        }
        // Blocks that are certified beyond a cut have shares that this node does not hold. A follower does not hear of them.
        let is_cut_off =
            self.custody.view().is_partitioned && (self.is_follower || !quorum::is_own(members));
        // Its key loses turns until an operator acts, so no reason that asks for patience may hide this one.
        let unpromoted = Hindrance::AwaitsPromotion;
        let is_unpromoted = self.signer.hindrance(self.now, members) == Some(unpromoted);
        let symptom = first([
            (custodian.is_paused(self.now), Reason::Paused),
            (is_cut_off, Reason::NoQuorum),
            (is_unpromoted, Reason::Signing(unpromoted)),
            (!self.is_caught_up(), Reason::ReadingLists),
            (custody.refilling && custody.to_fetch == 0, Reason::ReadingLists),
            (custody.refilling, Reason::Refilling),
            (!self.has_sources(), Reason::FewProviders),
        ]);
        let unsigning = || {
            let hindrance = || self.signer.hindrance(self.now, members);
            (!self.is_follower && !self.signer.is_ready(self.now, members))
                .then(|| Reason::Signing(hindrance().unwrap_or(Hindrance::Asking)))
        };
        let refused = first([
            (self.faults.has_guard_fault, Reason::Signing(Hindrance::GuardUnreachable)),
            (self.faults.has_signed_ahead, Reason::Signing(Hindrance::TurnIsTaken)),
        ]);
        match symptom.or_else(unsigning).or(refused) {
            Some(symptom) => Err(self.isolation().unwrap_or(symptom)),
            None => Ok(()),
        }
    }

    /// Why a node that may have missed blocks is in that state.
    pub fn cause_of_doubt(&self) -> Reason {
        let left = self.custody.view().has_left.then_some(Reason::LeftSet);
        let cause = left.or_else(|| self.standby()).or_else(|| self.disagreement());
        cause.or_else(|| self.isolation()).unwrap_or(Reason::ReadingLists)
    }

    /// Why this node lacks a root that its key may have confirmed, if that is so.
    pub fn cause_of_loss(&self, root: Root) -> Option<Reason> {
        let custodian = self.custody.custodian();
        custodian.may_have_lost(self.now, root).then(|| match self.cause_of_doubt() {
            Reason::ReadingLists if self.is_caught_up() && !custodian.is_reading_lists() => {
                Reason::Refilling
            }
            cause => cause,
        })
    }

    /// Why a spare may have confirmed a root with this node's key, unknown to this process.
    pub fn cause_of_takeover(&self, root: Root) -> Option<Reason> {
        let may_have_missed =
            || self.custody.custodian().may_have_missed(self.now, root, self.custody.view());
        (self.signer.is_standby(self.now) || (self.signer.has_spare(self.now) && may_have_missed()))
            .then(|| self.cause_of_doubt())
    }

    /// Fails if this node is an archive that may have lost a root's block within its term.
    pub fn has_not_lost(&self, root: Root) -> Result<(), Reason> {
        let is_lost = self.is_archive() && self.faults.lost_blocks.may_have_root(root);
        if is_lost { Err(Reason::Unreadable) } else { Ok(()) }
    }

    /// True if this node is an archive that may have lost a header of this slot, together with its block.
    pub fn may_have_lost_header(&self, slot: Slot) -> bool {
        self.is_archive()
            && self.faults.lost_blocks.may_have_in(slot, |it| {
                self.header_in(slot, Some(it.root), Some(it.proposer)).is_none()
            })
    }

    fn is_archive(&self) -> bool {
        self.custody.custodian().is_archive()
    }

    fn standby(&self) -> Option<Reason> {
        let hindrance = || self.signer.hindrance(self.now, self.members());
        let reason = || Reason::Signing(hindrance().unwrap_or(Hindrance::Standby));
        self.signer.is_standby(self.now).then(reason)
    }

    /// How this node's slot, validator set or settings differ from the network's.
    fn disagreement(&self) -> Option<Reason> {
        let (view, members) = (self.custody.view(), self.members());
        let cause = first([
            (self.faults.is_set_disputed, Reason::SetDisputed),
            (self.faults.may_have_cut_roster, Reason::RosterMayBeCut),
            (members.has_set_ended(members.slot()), Reason::SetEnded),
            (view.rosters.outvoted, Reason::Outvoted),
            (self.lacks_set(members.slot()), Reason::LacksSet),
            // A follower would take the true headers of a missed set's slots for forged ones.
            (self.is_follower && members.missed_sets().is_some(), Reason::LacksSet),
            (view.rosters.outvoted_on_settings, Reason::OtherSettings),
            (view.is_behind(members), Reason::Behind),
            // A follower's sources push it only the blocks of its own live slots.
            (self.is_follower && view.is_ahead, Reason::Ahead),
        ]);
        // Tips would mend these, so a follower that trusts its upstreams names their absence.
        let needs_tips = self.tips.lacks_tips(self.now, members)
            || (self.tips.is_unheard()
                && matches!(cause, Some(Reason::SetEnded | Reason::Outvoted)));
        match needs_tips {
            true if self.has_no_upstream() => Some(Reason::NoUpstream),
            true => Some(Reason::NoTips),
            false => cause,
        }
    }

    fn disk_fault(&self) -> Option<Reason> {
        let custodian = self.custody.custodian();
        first([
            (custodian.is_disk_failing(self.now), Reason::DiskFailing),
            (self.faults.has_file_fault, Reason::FileFault),
            (self.is_disk_slow(), Reason::DiskSlow),
        ])
    }

    pub fn is_disk_slow(&self) -> bool {
        self.custody.custodian().is_disk_slow(self.now) || self.faults.is_disk_stalled
    }

    /// Why this node does not hear the network.
    fn isolation(&self) -> Option<Reason> {
        let (view, members) = (self.custody.view(), self.members());
        // An upstream that is silent, or has yet to hear its own peers, has proved no slot. That says nothing of this node's.
        let is_ahead = match self.is_follower {
            true => view.leads_upstreams,
            false => view.least.is_some() && view.proven < *members.live_slots().start(),
        };
        first([
            (self.custody.custodian().is_paused(self.now), Reason::Paused),
            (view.has_left, Reason::LeftSet),
            (self.has_no_upstream(), Reason::NoUpstream),
            (
                !self.is_follower && view.is_partitioned && !quorum::is_own(members),
                Reason::NoQuorum,
            ),
            (is_ahead && !self.is_caught_up(), Reason::Ahead),
            (self.is_follower && view.is_partitioned, Reason::UpstreamNotReady),
        ])
    }

    /// True at a follower that hears none of its upstreams. Its links notice that before custody does.
    fn has_no_upstream(&self) -> bool {
        self.is_follower && !self.has_sources()
    }

    fn has_sources(&self) -> bool {
        self.live.has_sources() || self.bulletins.stand_in()
    }

    pub fn is_caught_up(&self) -> bool {
        self.custody.view().is_caught_up(self.members())
    }

    /// True if this node has caught up and hears its peers, so that a round trip can end its doubts.
    pub fn has_quorum(&self) -> bool {
        self.is_caught_up() && !self.custody.view().is_partitioned
    }

    /// True if the set in use for `slot` may not be the one that this node, or an honest peer, was given for it.
    pub fn lacks_set(&self, slot: Slot) -> bool {
        let members = self.members();
        self.faults.may_have_cut_roster
            || self.faults.lacked_slots.iter().any(|slots| slots.contains(&slot))
            || self.tips.first_lacked_set().is_some_and(|first| first <= slot)
            || members.is_in_unknown_set(slot)
            || (members.epoch_of(slot).is_some() && !members.has_set(slot))
    }

    /// True if the proposers of `slot` cannot be read off the set in use, since the slot may have had another.
    pub fn may_lack_set(&self, slot: Slot) -> bool {
        let has_last_slot =
            || self.members().epoch_of(slot).is_some_and(|it| it.last_slot().is_some());
        self.lacks_set(slot)
            || (self.faults.unnamed_slots.iter().any(|it| it.contains(&slot)) && !has_last_slot())
    }

    /// Without a retained slot's set, a true header of that slot seems to be signed by the wrong key.
    fn has_retained_sets(&self) -> Result<(), Reason> {
        let members = self.members();
        let is_retained = |slots: &RangeInclusive<Slot>| {
            *slots.start() <= members.slot() && *slots.end() >= members.oldest_slot()
        };
        match members.first_unknown_set().is_some()
            || self.lacks_set(members.slot())
            || self.faults.lacked_slots.iter().any(is_retained)
        {
            true => Err(self.disagreement().unwrap_or(Reason::LacksSet)),
            false => Ok(()),
        }
    }

    /// Fails if this node may have missed headers, or has yet to read lists for a question of this time.
    pub fn has_read_lists(&self, asked_at: Time) -> Result<(), Reason> {
        self.custody
            .knows_headers(self.now, self.members(), Slot::MAX)
            .map_err(|it| self.explain(it))?;
        if self.has_no_upstream() {
            return Err(self.cause_of_doubt());
        }
        if self.needs_lists(asked_at) { Err(Reason::ReadingLists) } else { Ok(()) }
    }

    /// True if this node hears of blocks only from lists, and has read none since this time.
    pub fn needs_lists(&self, asked_at: Time) -> bool {
        self.custody.needs_check(self.now, self.members(), asked_at)
    }

    /// Fails unless this node may say that it lacks a header of this slot, or of any.
    pub fn may_lack_header(&self, slot: Option<Slot>, asked_at: Time) -> Result<(), Reason> {
        self.has_retained_sets()?;
        self.has_read_lists(asked_at)?;
        let judged = slot.map(|slot| self.custody.knows_headers(self.now, self.members(), slot));
        judged.unwrap_or(Ok(())).map_err(|lag| self.explain(lag))
    }

    fn explain(&self, lag: Lag) -> Reason {
        match lag {
            Lag::DiskUnread => Reason::Unreadable,
            Lag::Ahead => Reason::Ahead,
            Lag::Unjudged => Reason::UnjudgedHeader,
            Lag::CutOff | Lag::NotCaughtUp | Lag::ReadingLists => self.cause_of_doubt(),
        }
    }

    /// What to say of a block that has not come to a client who has waited for it.
    pub fn absence(&self, root: Root, slot: Option<Slot>) -> Result<Absence, Reason> {
        if self.live.has_gathered(root) {
            return Err(Reason::Unreadable);
        }
        self.has_not_lost(root)?;
        let absence = self.custody.absence(self.now, self.members(), root, slot);
        if absence != Absence::Held {
            self.has_retained_sets()?;
        }
        // No block could have come to these. A validator that is cut off still gets those of its own side.
        let is_deaf = self.signer.is_standby(self.now)
            || self.custody.custodian().is_paused(self.now)
            || self.has_no_upstream();
        match absence {
            Absence::Held => Err(Reason::Unreadable),
            Absence::CatchingUp => {
                Err(self.cause_of_loss(root).unwrap_or_else(|| self.cause_of_doubt()))
            }
            Absence::Missing if is_deaf => Err(self.cause_of_doubt()),
            Absence::Missing => self.cause_of_takeover(root).map_or(Ok(absence), Err),
            absence => Ok(absence),
        }
    }

    /// A block's header. It is `None` only if this node may say that it lacks it.
    pub fn header(&self, name: BlockName, asked_at: Time) -> Result<Option<Header>, Reason> {
        let members = self.members();
        let (header, slot) = match name {
            BlockName::Latest(root) => {
                let latest = self.custody.header(self.now, members, root, None).map_err(|_| {
                    self.may_lack_header(None, asked_at).err().unwrap_or(Reason::UnjudgedHeader)
                });
                (latest?, None)
            }
            BlockName::InSlot(root, slot, proposer) => {
                let header = self.header_in(slot, Some(root), proposer);
                let judged = || self.custody.header(self.now, members, root, Some(slot));
                if header.is_none() && judged() == Err(Lag::Unjudged) {
                    return Err(Reason::UnjudgedHeader);
                }
                (header, Some(slot))
            }
        };
        if header.is_none() {
            let (BlockName::Latest(root) | BlockName::InSlot(root, ..)) = name;
            self.has_not_lost(root)?;
            self.may_lack_header(slot, asked_at)?;
        }
        Ok(header)
    }

    /// The accepted headers of a slot, but for those whose signer a later validator set has deprived of it.
    fn rows(
        &self,
        root: Option<Root>,
        slot: Slot,
    ) -> impl Iterator<Item = (Header, BlockStatus)> + use<'a> {
        let members = self.members();
        let rows = self.custody.custodian().blocks(root, Some(slot), usize::MAX, members);
        let rows = rows.into_iter().filter_map(|(header, row)| Some((header?, row)));
        rows.filter(move |(header, _)| members.has_slot(slot, &header.proposer) != Some(false))
    }

    /// A slot's header with this root or with any, from this proposer or from any.
    pub fn header_in(
        &self,
        slot: Slot,
        root: Option<Root>,
        proposer: Option<PublicKey>,
    ) -> Option<Header> {
        self.rows(root, slot)
            .map(|it| it.0)
            .find(|it| proposer.is_none_or(|key| key == it.proposer))
    }

    /// A slot's blocks, sorted by proposer and root.
    pub fn blocks(&self, slot: Slot) -> Vec<BlockStatus> {
        let mut blocks = Vec::from_iter(self.rows(None, slot).map(|it| it.1));
        blocks.iter_mut().for_each(|block| self.live.complete(block));
        blocks.sort_by_key(BlockStatus::id);
        blocks
    }

    /// True if the term of every block of a slot is over.
    pub fn is_slot_expired(&self, slot: Slot) -> bool {
        self.custody.is_slot_expired(self.now, self.members(), slot)
    }
}
