//! What this process tells the validators that it asks for its key.

use std::collections::BTreeSet;

use swell_types::wire::List;
use swell_types::wire::grants::{
    Claim, GrantFile, Holder, Lease, MAX_ANCESTORS, MAX_RELEASED, Past, Place, ProcessId, Role,
    Taken,
};
use swell_types::{Config, Membership, PeerId, Slot, Time};

use super::passed::Passed;
use super::taken;
use crate::slots::is_guessed;

/// It changes whenever the disk must be told of the claimant.
pub(crate) type Version =
    (ProcessId, usize, u8, bool, Role, Taken, Option<ProcessId>, Option<u32>, u64);

#[derive(Clone, Debug)]
pub(crate) struct Claimant {
    pub holder: Holder,
    directory: Place,
    pub origin: Place,
    pub guard: Place,
    pub host: Option<(Place, Place)>,
    pub role: Role,
    /// This process never signs what its past has taken.
    pub past: Past,
    /// Nor does it sign these.
    pub passed: Passed,
    /// The first told slot for which this process has had the key.
    first_held_in: Option<Slot>,
    /// The earlier processes of this disk, newest first. The guard has what they signed, so this one is their *heir*.
    ancestors: Vec<(ProcessId, Place)>,
    /// So many of the last processes, this one included, have had no answer.
    pub unheard: u8,
    /// True if the disk is a copy. It inherits nothing, since the original may have gone on.
    pub is_copy: bool,
    /// True if the disk is a copy, or has been used and has never had the key.
    pub is_unproven: bool,
    /// The original's processes, if they had stopped before the copy was made.
    copied: Vec<ProcessId>,
    /// True if it has ever had an ancestor.
    is_heir: bool,
    /// True once this process has proof of a living twin.
    pub needs_votes: bool,
    /// The last twin to say that it needs votes too.
    pub twin: Option<(ProcessId, Lease)>,
    /// The holder whose lease this process waits out, and when it first heard of that.
    awaited: Option<(Holder, Time)>,
    /// Such a holder, once a twin has answered from its socket.
    ended: Option<ProcessId>,
    /// True while a twin of this disk's last process may have signed the current slot.
    pub had_twin: bool,
    /// The last slot that this process or an ancestor has begun to sign.
    pub last_used: Option<Slot>,
    /// The links that have had the present claim.
    told: BTreeSet<PeerId>,
    /// The links that have had no answer since their last question.
    open: BTreeSet<PeerId>,
}

impl Claimant {
    pub fn new(process: ProcessId, config: &Config) -> Self {
        Self {
            holder: Holder { process, socket: config.socket },
            directory: config.directory,
            origin: config.origin,
            guard: config.guard,
            host: config.host,
            role: Role::New,
            past: Past::default(),
            passed: Passed::default(),
            first_held_in: None,
            copied: Vec::new(),
            ancestors: Vec::new(),
            unheard: 1,
            is_copy: false,
            is_unproven: false,
            is_heir: false,
            needs_votes: false,
            twin: None,
            awaited: None,
            ended: None,
            had_twin: false,
            last_used: config.last_signed,
            told: BTreeSet::new(),
            open: BTreeSet::new(),
        }
    }

    /// Takes the disk's file, unless this process has written that.
    pub fn on_read(&mut self, file: &GrantFile) {
        if file.processes.0.iter().any(|it| it.0 == self.holder.process) {
            return;
        }
        let annex = file.annex.0.as_ref();
        (self.ancestors, self.had_twin) = (file.processes.0.clone(), file.has_twin);
        self.is_heir = true;
        let passed = annex.and_then(|it| it.passed.0.as_ref());
        passed.iter().flat_map(|it| &it.0).for_each(|&slots| self.passed.add(slots));
        self.told.clear();
        let hosts = annex.and_then(|it| it.host).zip(self.host);
        let has_rebooted = hosts.is_some_and(|(then, now)| then.0 == now.0 && then.1 != now.1);
        let ended_in =
            self.ancestors.first().map(|it| it.1).filter(|_| file.is_final || has_rebooted);
        for (_, directory) in self.ancestors.iter_mut().filter(|it| Some(it.1) == ended_in) {
            *directory = self.directory;
        }
        self.is_copy = file.origin != self.origin || annex.is_some_and(|it| it.guard != self.guard);
        if self.is_copy {
            self.copied = self.ended_ancestors().filter(|_| file.is_final).collect();
            self.ancestors.clear();
            self.learn(&Past {
                taken: annex.map(|it| it.past.taken).unwrap_or_default(),
                ..Past::default()
            });
        } else if let Some(annex) = annex {
            self.role = if self.role == Role::New { annex.role } else { self.role };
            self.learn(&annex.past);
        } else {
            self.role = Role::Active;
        }
        self.is_unproven = self.role == Role::New;
        let mut unheard = usize::from(file.unheard).min(self.ancestors.len());
        if self.ancestors.len() == MAX_ANCESTORS && unheard > 1 {
            unheard -= 1;
            self.ancestors.remove(unheard);
        }
        self.unheard = unheard as u8 + 1;
    }

    /// This process has the directory's lock.
    fn ended_ancestors(&self) -> impl Iterator<Item = ProcessId> {
        self.ancestors.iter().filter(|it| it.1 == self.directory).map(|it| it.0)
    }

    /// Takes a release. A copy's guard is exact about the original's processes.
    pub fn on_release(&mut self, past: &Past) {
        let is_own = past.released.0.first().is_some_and(|it| self.copied.contains(it));
        self.learn(&Past {
            taken: if is_own { self.past.taken } else { past.taken },
            ..past.clone()
        });
        if self.twin.is_some_and(|(twin, _)| past.is_left(twin, self.holder.process)) {
            self.on_active();
        } else if self.is_former_spare() {
            self.role = Role::Retired;
        }
    }

    /// True if this is a new disk's first process, and another has told it what the key has signed.
    pub fn follows_release(&self) -> bool {
        !self.is_heir && !self.past.released.0.is_empty()
    }

    /// True if an earlier process of this very disk has had the key.
    pub fn is_returning(&self) -> bool {
        self.is_heir && !self.is_unproven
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

    /// The past of the next process, if this one stops now.
    pub fn legacy(&self, members: &Membership) -> Past {
        let own = [self.holder.process].into_iter().chain(self.ended_ancestors());
        let released = own.chain(self.past.released.0.iter().copied()).take(MAX_RELEASED);
        let mut taken = taken::union(self.past.taken, taken::signed(self.last_used, members));
        taken.until = taken.until.max(self.passed.last(members));
        Past { released: List(released.collect()), held_in: self.past.held_in, taken }
    }

    /// True if this process has had the key for a told slot.
    pub fn has_held(&self) -> bool {
        self.first_held_in.is_some()
    }

    /// Goes on as the heir of a process that has given its key back.
    pub fn succeed(&mut self, process: ProcessId) {
        self.ancestors = self.processes();
        (self.holder.process, self.is_heir) = (process, true);
        (self.unheard, self.first_held_in) = (1, None);
        self.copied.clear();
        self.told.clear();
    }

    /// True if the guard or the past has what a process signed.
    pub fn knows(&self, process: &ProcessId) -> bool {
        self.past.released.0.contains(process) || self.ended_ancestors().any(|it| it == *process)
    }

    /// A quorum grants this process a told slot, which is the current one.
    pub fn on_holding(&mut self, slot: Slot) {
        self.first_held_in.get_or_insert(slot);
        self.past.held_in = Some(slot);
    }

    /// A voter knows of no process that has the key. A twin that has stopped may return, and takes itself to be active.
    pub fn on_vacancy(&mut self) {
        if self.is_former_spare() {
            self.role = Role::Retired;
        } else if self.role == Role::New {
            self.role = Role::Active;
        }
    }

    /// True if this disk has had a twin, and has not had the key since.
    pub fn is_former_spare(&self) -> bool {
        self.role == Role::Spare || (self.role == Role::New && self.had_twin && !self.is_copy)
    }

    /// No other process has the key.
    pub fn on_active(&mut self) {
        if self.role != Role::Sole {
            self.role = Role::Active;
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
        let (process, count) = (self.holder.process, self.ancestors.len());
        (
            process,
            count,
            self.unheard,
            self.has_twin(),
            self.role,
            taken,
            released,
            doublings,
            self.passed.version,
        )
    }

    pub fn has_twin(&self) -> bool {
        self.needs_votes || self.had_twin
    }

    /// The processes for the disk to remember.
    pub fn processes(&self) -> Vec<(ProcessId, Place)> {
        let own = [(self.holder.process, self.directory)];
        own.iter().chain(&self.ancestors).copied().take(MAX_ANCESTORS).collect()
    }

    /// A validator has said that another process has the key.
    pub fn on_held(&mut self, now: Time, holder: Holder) {
        self.awaited = self.awaited.filter(|it| it.0 == holder).or(Some((holder, now)));
    }

    /// A twin has answered a beacon that this process `sent_at` that time. If this disk is a copy of the twin's, it is out of date.
    pub fn on_twin(&mut self, twin: Holder, lease: Lease, sent_at: Time) {
        let before = (self.needs_votes, self.twin, self.ended, self.ancestors.len());
        self.ancestors.retain(|it| it.0 != twin.process);
        self.needs_votes = true;
        if lease != Lease::Kept {
            self.twin = Some((twin.process, lease));
        }
        if let Some((holder, _)) = self.awaited.filter(|&(_, since)| since < sent_at)
            && holder.socket == twin.socket
            && holder.process != twin.process
        {
            self.ended = Some(holder.process);
        }
        if before != (true, self.twin, self.ended, self.ancestors.len()) {
            self.told.clear();
        }
    }

    pub fn lease(&self) -> Lease {
        match self.needs_votes {
            false => Lease::Kept,
            true if self.is_heir || self.last_used.is_some() => Lease::Used,
            true => Lease::Unused,
        }
    }

    /// A link has begun or ended.
    pub fn on_link(&mut self, peer: PeerId) {
        self.told.remove(&peer);
        self.open.remove(&peer);
    }

    pub fn has_told(&self, peer: PeerId) -> bool {
        self.told.contains(&peer)
    }

    pub fn awaits(&self, peer: PeerId) -> bool {
        self.open.contains(&peer)
    }

    pub fn on_answer(&mut self, peer: PeerId) {
        self.unheard = 0;
        self.open.remove(&peer);
    }

    /// Notes a question, and gives the claim that must precede it. The nonce says all there is to say of a first process.
    pub fn on_ask(&mut self, peer: PeerId, members: &Membership) -> Option<Claim> {
        self.open.insert(peer);
        let is_first = !self.needs_votes && !self.is_heir && self.past.taken == Taken::default();
        (self.told.insert(peer) && !is_first).then(|| self.claim(peer, members, false))
    }

    /// The claim to send to `peer`.
    pub fn claim(&mut self, peer: PeerId, members: &Membership, has_won: bool) -> Claim {
        self.told.insert(peer);
        let ancestors = self.ancestors.iter().map(|&(id, place)| (id, place == self.directory));
        let ancestors = ancestors.chain(self.copied.iter().map(|&id| (id, true)));
        let ended = self.ended.filter(|&id| self.awaited.is_some_and(|it| it.0.process == id));
        Claim {
            holder: self.holder,
            slot: members.slot(),
            is_slot_known: !is_guessed(members),
            role: self.role,
            ancestors: List(ancestors.take(MAX_ANCESTORS).collect()),
            is_copy: !self.copied.is_empty(),
            past: self.past.clone(),
            needs_votes: self.needs_votes,
            last_used: self.last_used,
            twin: ended.map(|it| (it, Lease::Used)).or(self.twin),
            had_twin: self.had_twin,
            has_won,
        }
    }
}
