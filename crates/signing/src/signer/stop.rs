//! The last words of a process that stops, which spare its peers, its twin and its successor their guesses.

use rand::Rng;
use swell_types::seam::Report;
use swell_types::wire::Control;
use swell_types::wire::grants::{Lease, Release, Role};
use swell_types::wire::signing::{Beacon, Moment, Presence, Rank, Signing};
use swell_types::{Membership, PeerId, Time};

use super::{Signer, State, cx};
use crate::{Cx, Output};

impl Signer {
    /// This process will sign nothing more. It gives its key back, and with told slots it asks for the keys of
    /// the peers that it leaves alone.
    pub fn on_stopping(&mut self, now: Time, members: &Membership) {
        let oldest = members.calendar().before(members.slot(), members.leeway() - 1);
        let is_final = match &self.state {
            State::Inquiring(it) => !self.start.withholds(oldest, it, members, &self.config),
            State::Standby { .. } => false,
            State::Follower | State::Stopping { .. } => return,
        };
        let mut past = self.claimant.legacy(members);
        if let (Some(Rank::Active), Some((spare, _))) = (self.tell_twin(now), self.claimant.twin) {
            past.leave_to(spare);
        }
        if !is_final {
            past.taken.early_in = past.taken.early_in.max(Some(members.slot()));
        }
        let release = Release::sign(&self.config.chain, &self.config.key, past);
        let cx = cx!(self, now, members);
        for &peer in &self.linked {
            cx.send(peer, Signing::Release { release: release.clone() });
        }
        if !members.follows_clock() {
            self.parting = self.linked.difference(&self.parting).copied().collect();
            self.parting.iter().for_each(|&peer| cx.send(peer, Signing::Recall));
        }
        self.state = State::Stopping { is_final };
        self.save_at_stop(is_final);
    }

    /// True while a process that stops has yet to hear from some peers.
    pub fn awaits_returns(&self) -> bool {
        !self.parting.is_empty()
    }

    /// A peer stops. If it is the last, nobody would take a later release. So this process gives its key back now, and
    /// goes on as its own heir. It keeps a slot that it can sign, since that block may be on its way.
    pub(super) fn on_recall(&mut self, now: Time, members: &Membership, peer: PeerId) {
        let (slot, cx) = (members.slot(), cx!(self, now, members));
        if members.follows_clock() || !self.parting.insert(peer) {
            return;
        } else if self.parting != self.linked || !cx.claimant.has_held() {
            return cx.send(peer, Signing::Kept);
        }
        let is_sampled = self.grants.is_sampled(slot, members);
        let can_sign = cx.claimant.needs_votes || self.grants.are_held(now, slot, members);
        let kept = (can_sign && !is_sampled).then_some(slot);
        let mut past = cx.claimant.legacy(members);
        past.taken.until = past.taken.until.max(kept);
        let release = Release::sign(&self.config.chain, &self.config.key, past);
        for &peer in &self.linked {
            cx.send(peer, Signing::Release { release: release.clone() });
        }
        self.grants.on_release(now, kept);
        self.claimant.succeed(self.rng.random());
        self.process = self.claimant.holder.nonce(self.process);
        if is_sampled {
            self.inquire(now, members);
        }
    }

    /// Leaves the key to a spare that stands by. A spare's twin takes itself to be the only process, so the spare's
    /// disk starts again as a new one. Gives the rank of the last beacon, which may be lost.
    fn tell_twin(&mut self, now: Time) -> Option<Rank> {
        let has_spare = self.grants.support.yielded_at(now).is_some();
        let rank;
        (rank, self.claimant.role) = match self.claimant.role {
            Role::Spare if self.is_standby(now) => (Rank::Standby, Role::New),
            Role::Active if has_spare => (Rank::Active, Role::Retired),
            _ => return None,
        };
        let sent = Moment { process: self.process, nanos: now.as_nanos() };
        for (&peer, &echo) in &self.contact.relayed {
            let presence = Presence { sent, rank, echo: Some(echo), lease: Lease::Ended };
            let beacon = Beacon::sign(&self.config.chain, &self.config.key, presence);
            self.outputs.push_back(Output::Beacon(peer, beacon.into()));
        }
        Some(rank)
    }

    pub(super) fn on_last_report(
        &mut self,
        now: Time,
        members: &Membership,
        report: &Report,
        is_final: bool,
    ) {
        match report {
            &Report::LinkDown(peer) | &Report::LinkUp(peer) => _ = self.parting.remove(&peer),
            Report::Header(header) => self.on_header(now, members, **header),
            Report::Message(peer, control) if self.linked.contains(peer) => match &**control {
                Control::Signing { message: Signing::Release { release } } => {
                    self.witness.grantor.on_release(members, *peer, release);
                    self.parting.remove(peer);
                    self.save_at_stop(is_final);
                }
                Control::Signing { message: Signing::Kept } => _ = self.parting.remove(peer),
                _ => {}
            },
            _ => {}
        }
    }

    fn save_at_stop(&mut self, is_final: bool) {
        self.outputs
            .extend(self.witness.grantor.file(&self.claimant, is_final).map(Output::Grants));
    }
}
