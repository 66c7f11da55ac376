//! What this process tells the validators that it asks for its key.

use std::collections::BTreeSet;

use swell_types::wire::List;
use swell_types::wire::grants::{
    Claim, GrantFile, Holder, Lease, MAX_ANCESTORS, Place, ProcessId, Taken,
};
use swell_types::{Config, PeerId, Slot, Time};

#[derive(Clone, Debug)]
pub(crate) struct Claimant {
    pub holder: Holder,
    directory: Place,
    pub origin: Place,
    /// The earlier processes of this disk, newest first. The guard has what they signed, so this one is their *heir*.
    ancestors: Vec<(ProcessId, Place)>,
    /// So many of the last processes, this one included, have had no answer.
    pub unheard: u8,
    /// True if the disk is a copy of a running or crashed node's files.
    pub is_copy: bool,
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
            ancestors: Vec::new(),
            unheard: 1,
            is_copy: false,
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
        if file.processes.0.iter().all(|it| it.0 != self.holder.process) {
            (self.ancestors, self.had_twin) = (file.processes.0.clone(), file.has_twin);
            self.is_heir = true;
            // The guard of a copy lacks what its process signed afterwards.
            self.is_copy = file.origin != self.origin && !file.is_final;
            if self.is_copy {
                self.ancestors.clear();
            }
            let mut unheard = usize::from(file.unheard).min(self.ancestors.len());
            if self.ancestors.len() == MAX_ANCESTORS && unheard > 1 {
                unheard -= 1;
                self.ancestors.remove(unheard);
            }
            self.unheard = unheard as u8 + 1;
            // A directory may be moved once its process has stopped.
            if let Some((_, directory)) = self.ancestors.first_mut().filter(|_| file.is_final) {
                *directory = self.directory;
            }
            self.told.clear();
        }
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

    /// What this process and its ancestors may have signed, now that the chain is in `slot`.
    pub fn used(&self, slot: Slot) -> Taken {
        let early_in = (self.last_used > Some(slot)).then_some(slot);
        Taken { until: self.last_used.min(Some(slot)), early_in, lost_in: None }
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
    pub fn on_ask(&mut self, peer: PeerId, slot: Slot) -> Option<Claim> {
        self.open.insert(peer);
        let has_news = self.told.insert(peer) && (self.needs_votes || self.is_heir);
        has_news.then(|| self.claim(peer, slot, false))
    }

    /// The claim to send to `peer`.
    pub fn claim(&mut self, peer: PeerId, slot: Slot, has_won: bool) -> Claim {
        self.told.insert(peer);
        // This process has the directory's lock.
        let ancestors = self.ancestors.iter().map(|&(id, place)| (id, place == self.directory));
        let ended = self.ended.filter(|&id| self.awaited.is_some_and(|it| it.0.process == id));
        Claim {
            holder: self.holder,
            slot,
            ancestors: List(ancestors.collect()),
            needs_votes: self.needs_votes,
            last_used: self.last_used,
            twin: ended.map(|it| (it, Lease::Used)).or(self.twin),
            had_twin: self.had_twin,
            has_won,
        }
    }
}
