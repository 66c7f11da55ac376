//! What this process and its disk are to their key, and what it tells the validators that it asks for that key.

use std::collections::{BTreeMap, BTreeSet};

use swell_types::wire::List;
use swell_types::wire::grants::{
    Claim, GrantFile, Holder, Intent, MAX_RELEASED, MAX_UNUSED, Past, Path, ProcessId, Role, Taken,
    Ticket, TwinMark,
};
use swell_types::wire::repair::Slots;
use swell_types::{Config, GuardMode, Membership, PeerId, Slot};

use super::lineage::{Disk, Lineage};
use super::taken;
use crate::shared::SharedGuard;
use crate::slots::{is_false, is_guessed};

/// It changes whenever the disk must be told of the claimant.
pub(crate) type Version =
    (ProcessId, usize, u8, TwinMark, Role, Taken, Option<ProcessId>, Option<u32>);

#[derive(Clone, Debug)]
pub(crate) struct Claimant {
    pub holder: Holder,
    pub lineage: Lineage,
    pub role: Role,
    pub twin: TwinMark,
    mode: GuardMode,
    pub shared: SharedGuard,
    /// The slots that earlier holders may have signed, and which processes that accounts for.
    pub past: Past,
    /// Slots that this key never signs. It has told peers that it has no block for them, or they have been
    /// [cut from its past](Self::correct_past).
    unused: Vec<Slots>,
    /// The first told slot for which this process has had the key.
    first_held_in: Option<Slot>,
    /// The last slot that this process or an ancestor has begun to sign.
    pub last_used: Option<Slot>,
    /// No later round has been begun, but for a height's first. Of its ancestors a process knows only the last slot.
    pub last_round: Option<Slot>,
    /// The two ends of each peer's latest link.
    pub paths: BTreeMap<PeerId, Path>,
    /// True while this process has a quorum's grants, or hears its twin stand by.
    pub is_unopposed: bool,
    /// True once this process has asked anybody for the key under its present name.
    has_claimed: bool,
    /// What each link has been told of this process's intent.
    told: BTreeMap<PeerId, Intent>,
    /// The links that have had no answer since their last question.
    open: BTreeSet<PeerId>,
}

impl Claimant {
    pub fn new(process: ProcessId, config: &Config) -> Self {
        Self {
            holder: Holder { process, socket: config.socket },
            lineage: Lineage::new(config),
            role: Role::New,
            twin: TwinMark::None,
            mode: config.guard_mode,
            shared: SharedGuard::default(),
            past: Past::default(),
            unused: Vec::new(),
            first_held_in: None,
            last_used: config.last_used(),
            last_round: config.last_used(),
            paths: BTreeMap::new(),
            is_unopposed: false,
            has_claimed: false,
            told: BTreeMap::new(),
            open: BTreeSet::new(),
        }
    }

    /// Takes the disk's file, unless this process has written that.
    pub fn on_read(&mut self, file: &GrantFile, config: &Config) {
        if file.processes.0.iter().any(|it| it.process == self.holder.process) {
            return;
        }
        self.lineage = Lineage::read(file, config);
        self.unused.clone_from(&file.unused.0);
        self.told.clear();
        let is_copy = file.is_copy(config);
        let taken = Past { taken: file.past.taken, ..Past::default() };
        self.learn(if is_copy { &taken } else { &file.past });
        // A copy has had no key, but what bars the original from asking for it bars the copy too.
        let is_barred = matches!(file.role, Role::Spare { .. } | Role::Guarded);
        if self.role == Role::New && (is_barred || !is_copy) {
            self.role = file.role;
        }
        if self.twin == TwinMark::None {
            self.twin = file.twin;
        }
    }

    /// The claimant's part of the disk's file.
    pub fn file(&self, config: &Config, has_stopped: bool) -> GrantFile {
        GrantFile {
            origin: config.origin,
            guard: Some(config.guard),
            processes: self.lineage.stored(self.holder.process, has_stopped),
            unheard: self.lineage.unheard,
            role: self.role,
            twin: self.twin,
            past: self.past.clone(),
            unused: List(self.unused.clone()),
            ..GrantFile::default()
        }
    }

    /// Only a successor needs its slot on disk, and that for the voters that left about when it came. So the
    /// slot is written at doubling intervals.
    pub fn version(&self) -> Version {
        let Past { held_in, taken, .. } = self.past;
        let released = self.past.released.0.first().copied();
        let held_for =
            held_in.zip(self.first_held_in).and_then(|(last, first)| last.checked_sub(first));
        let held_for = held_for.filter(|_| released.is_some() || taken != Taken::default());
        let doublings = held_for.and_then(Slot::checked_ilog2);
        let (process, count) = (self.holder.process, self.lineage.count());
        (process, count, self.lineage.unheard, self.twin, self.role, taken, released, doublings)
    }

    /// On what ground this process asks for its key.
    pub fn intent(&self) -> Intent {
        match (self.mode, self.role) {
            (GuardMode::Shared(id), _) if self.shared.may_claim() => Intent::Guarded { id },
            (GuardMode::Shared(_), _) => Intent::None,
            (_, Role::Promoted) => Intent::Promoted,
            (GuardMode::Peers, Role::Spare { .. } | Role::Guarded) => Intent::None,
            _ => Intent::Unguarded,
        }
    }

    /// The ticket of a process that waits for a handover or a promotion.
    pub fn ticket(&self) -> Option<Ticket> {
        match (self.mode, self.role) {
            (GuardMode::Peers, Role::Spare { ticket, .. }) => Some(ticket),
            _ => None,
        }
    }

    /// The spare to which this disk has handed the key.
    pub fn successor(&self) -> Option<Ticket> {
        if let Role::Spare { successor, .. } = self.role { successor } else { None }
    }

    /// A living twin has answered.
    pub fn on_twin(&mut self, process: ProcessId) {
        let count = self.lineage.count();
        self.lineage.forget(process);
        self.twin = TwinMark::Met;
        if count != self.lineage.count() {
            self.told.clear();
        }
    }

    /// Takes a role for which the twin has ended: by its own word, or by the operator's.
    pub fn take_over(&mut self, role: Role) {
        self.role = role;
        if self.twin == TwinMark::Met {
            self.twin = TwinMark::Ended;
        }
    }

    /// No other process has the key.
    pub fn on_active(&mut self) {
        if self.intent() != Intent::None && self.role != Role::Guarded {
            self.role = Role::Active;
        }
    }

    /// Takes a release. A copy's guard is exact about the original's processes.
    pub fn on_release(&mut self, past: &Past) {
        let is_own = past.released.0.first().is_some_and(|it| self.lineage.copied().contains(it));
        self.learn(&Past {
            taken: if is_own { self.past.taken } else { past.taken },
            ..past.clone()
        });
    }

    /// True if this is a new disk's first process, and another has told it what the key has signed.
    pub fn follows_release(&self) -> bool {
        self.lineage.disk == Disk::Empty && !self.past.released.0.is_empty()
    }

    /// Adds what another process of this key has known.
    fn learn(&mut self, other: &Past) {
        let earlier = self.past.released.0.iter().filter(|it| !other.released.0.contains(it));
        let released = other.released.0.iter().chain(earlier).copied().take(MAX_RELEASED);
        self.past = Past {
            released: List(released.collect()),
            held_in: self.past.held_in.max(other.held_in),
            taken: taken::union(self.past.taken, other.taken),
        };
    }

    /// Cuts the past back to the present, since its slots seem false. The chain may only be replaying, and this process has
    /// taken over the marks of what its predecessors said they signed. So it goes on refusing the last retention of that.
    /// Peers show the blocks before it.
    pub fn correct_past(&mut self, corrected: Taken, members: &Membership) {
        let stated = |it: Taken| it.until.max(it.heights);
        if let Some(last) = stated(self.past.taken).filter(|&it| Some(it) > stated(corrected)) {
            let mut cut =
                Slots { start: members.calendar().oldest(last), end: last.saturating_add(1) };
            if let Some(other) = self.unused.get(MAX_UNUSED - 1) {
                cut = Slots { start: cut.start.min(other.start), end: cut.end.max(other.end) };
            }
            self.unused.truncate(MAX_UNUSED - 1);
            self.unused.push(cut);
        }
        (self.past.taken, self.past.held_in) = (corrected, None);
    }

    /// True if this key has given `slot` up for good.
    pub fn has_given_up(&self, slot: Slot) -> bool {
        self.unused.iter().any(|it| it.contains(slot))
    }

    /// True if [`taken::signed`] has all that this disk has signed. Only then may a twin or a successor take over its marks.
    ///
    /// A signed slot that seems false is left out, with all that it hides, though this process's own slot may be the wrong
    /// one. A block for a later height hides which rounds of the current one were signed.
    pub fn can_state_signatures(&self, members: &Membership) -> bool {
        let given_up = self.unused.iter().map(|it| it.end.saturating_sub(1)).max();
        !self
            .last_used
            .max(given_up)
            .is_some_and(|it| is_false(it, taken::present(members), members))
            && self.last_round.min(self.last_used) <= taken::signed(self.last_used, members).until
    }

    /// The past of the next process, if this one stops now.
    pub fn legacy(&self, members: &Membership) -> Past {
        let own = [self.holder.process].into_iter().chain(self.lineage.stopped());
        let signed = taken::signed(self.last_used, members);
        let count = if self.can_state_signatures(members) { MAX_RELEASED } else { 0 };
        let released = own.chain(self.past.released.0.iter().copied()).take(count);
        let mut taken = taken::union(self.past.taken, signed);
        let unused = self.unused.iter().map(|it| it.end.saturating_sub(1));
        let unused = unused.filter(|&it| !is_false(it, taken::present(members), members));
        taken.until = taken.until.max(unused.max());
        Past { released: List(released.collect()), held_in: self.past.held_in, taken }
    }

    pub fn has_claimed(&self) -> bool {
        self.has_claimed
    }

    /// True if this process has had the key for a told slot.
    pub fn has_held(&self) -> bool {
        self.first_held_in.is_some()
    }

    /// Goes on as the heir of a process that has given its key back.
    pub fn succeed(&mut self, process: ProcessId) {
        self.lineage.succeed(self.holder.process);
        (self.holder.process, self.first_held_in, self.has_claimed) = (process, None, false);
        self.told.clear();
    }

    /// True if the guard or the past has what a process signed.
    pub fn knows(&self, process: &ProcessId) -> bool {
        self.past.released.0.contains(process) || self.lineage.stopped().any(|it| it == *process)
    }

    /// True if a process has run on this disk, or on its original before it stopped and was copied.
    pub fn is_own(&self, process: ProcessId) -> bool {
        process == self.holder.process || self.lineage.claimed().0.iter().any(|it| it.0 == process)
    }

    /// The processes whose signatures this one refuses, whatever peers or a shared guard say.
    pub fn inherited(&self) -> Vec<ProcessId> {
        // A process with a shared guard does not go by its past, which has what voters have only guessed.
        let released = self.past.released.0.iter().filter(|_| self.mode == GuardMode::Peers);
        let mut all = Vec::from_iter(self.lineage.claimed().0.iter().map(|it| it.0));
        all.extend(released);
        all.sort_unstable();
        all.dedup();
        all
    }

    /// A quorum grants this process a told slot, which is the current one.
    pub fn on_holding(&mut self, slot: Slot) {
        self.first_held_in.get_or_insert(slot);
        self.past.held_in = Some(slot);
    }

    /// A link has begun or ended.
    pub fn on_link(&mut self, peer: PeerId) {
        self.told.remove(&peer);
        self.open.remove(&peer);
    }

    pub fn awaits(&self, peer: PeerId) -> bool {
        self.open.contains(&peer)
    }

    pub fn on_answer(&mut self, peer: PeerId) {
        self.lineage.unheard = 0;
        self.open.remove(&peer);
    }

    /// Notes a question, and says whether a claim must precede it.
    pub fn on_ask(&mut self, peer: PeerId) -> bool {
        self.open.insert(peer);
        self.told.get(&peer) != Some(&self.intent())
    }

    /// True if a twin that no guard keeps apart may have the key.
    fn may_follow_twin(&self) -> bool {
        let has_twin = match self.role {
            Role::Active => self.twin == TwinMark::Met,
            Role::Promoted => self.twin != TwinMark::None,
            _ => false,
        };
        has_twin && self.mode == GuardMode::Peers && !self.is_unopposed
    }

    /// The claim to send to `peer`.
    pub fn claim(&mut self, peer: PeerId, members: &Membership) -> Claim {
        self.told.insert(peer, self.intent());
        self.has_claimed |= self.intent() != Intent::None;
        Claim {
            holder: self.holder,
            address: self.paths.get(&peer).map(|it| it.local),
            intent: self.intent(),
            slot: members.slot(),
            is_slot_known: !is_guessed(members),
            ancestors: self.lineage.claimed(),
            is_copy: !self.lineage.copied().is_empty(),
            past: self.past.clone(),
            has_twin: self.may_follow_twin(),
            is_renewal: false,
            has_won: false,
        }
    }
}
