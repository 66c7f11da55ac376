//! The last words of a process that stops, which spare its peers, its twin and its successor their guesses.

use rand::Rng;
use swell_types::seam::Report;
use swell_types::wire::Control;
use swell_types::wire::grants::{GrantFile, Intent, Past, Release, Role};
use swell_types::wire::signing::{Presence, Signing};
use swell_types::{GuardMode, Membership, PeerId, Slot, Time};

use super::{Signer, State, cx};
use crate::grants::lineage::Disk;
use crate::{Cx, Output};

impl Signer {
    /// This process will sign nothing more. It gives its key back, or hands it to a spare that stands by. With told slots it asks for the keys of
    /// the peers that it leaves alone.
    pub fn on_stopping(&mut self, now: Time, members: &Membership) {
        if matches!(self.state, State::Follower | State::Stopping { .. }) {
            return;
        }
        let (past, is_final) = self.legacy(members);
        let has_claimed = self.claimant.intent() != Intent::None;
        let is_by_peers = has_claimed && self.config.guard_mode == GuardMode::Peers;
        let successor = self.twins.waiting_spare(now).filter(|_| is_by_peers);
        if successor.is_some() {
            self.claimant.role = Role::Spare { ticket: self.rng.random(), successor };
        }
        let presence = Presence { is_last: true, ..self.presence(now, members) };
        for (peer, echo) in self.twins.relays() {
            self.send_beacon(peer, Presence { echo: Some(echo), ..presence });
        }
        let release = Release::sign(&self.config.chain, &self.config.key, past, successor);
        let cx = cx!(self, now, members);
        for &peer in self.linked.iter().filter(|_| has_claimed) {
            cx.send(peer, Signing::Release { release: release.clone() });
        }
        if !members.follows_clock() {
            self.parting = self.linked.difference(&self.parting).copied().collect();
            self.parting.iter().for_each(|&peer| cx.send(peer, Signing::Recall));
        }
        self.state = State::Stopping { is_final };
        self.save_at_stop(is_final);
    }

    /// The past of the next process, and whether this one knows of all that its key has signed.
    pub(super) fn legacy(&self, members: &Membership) -> (Past, bool) {
        let oldest = members.calendar().before(members.slot(), members.leeway() - 1);
        let is_final = matches!(&self.state, State::Inquiring(it) if !self.start.withholds(oldest, it, members, &self.config));
        let mut past = self.claimant.legacy(members);
        if !is_final {
            past.taken.early_in = past.taken.early_in.max(Some(members.slot()));
        }
        (past, is_final)
    }

    /// True while a process that stops has yet to hear from some peers.
    pub fn awaits_returns(&self) -> bool {
        !self.parting.is_empty()
    }

    /// True once a peer has answered a process that stops.
    pub fn is_release_heard(&self) -> bool {
        self.is_release_heard
    }

    /// A peer stops. If it is the last, nobody would take a later release. So this process gives its key back now, and
    /// goes on as its own heir. It keeps a slot that it can sign, since that block may be on its way.
    pub(super) fn on_recall(&mut self, now: Time, members: &Membership, peer: PeerId) {
        let (slot, cx) = (members.slot(), cx!(self, now, members));
        if members.follows_clock() || !self.parting.insert(peer) {
            return;
        } else if self.parting != self.linked
            || !cx.claimant.has_held()
            || cx.config.guard_mode != GuardMode::Peers
        {
            return cx.send(peer, Signing::Kept);
        }
        let is_sampled = self.grants.is_sampled(slot, members);
        let can_sign = self.grants.are_held(now, slot, members);
        let kept = (can_sign && !is_sampled).then_some(slot);
        let mut past = cx.claimant.legacy(members);
        past.taken.until = past.taken.until.max(kept);
        let release = Release::sign(&self.config.chain, &self.config.key, past, None);
        for &peer in &self.linked {
            cx.send(peer, Signing::Release { release: release.clone() });
        }
        self.grants.on_release(now, kept);
        let has_won = |&it: &Slot| self.claims.has_won(it, &self.claimant.past, members);
        self.claims.on_release(kept.filter(has_won));
        self.claimant.succeed(self.rng.random());
        self.claimant.lineage.disk = Disk::Proven;
        if is_sampled {
            self.inquire(now, members);
        }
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
                    self.is_release_heard |= self.parting.remove(peer);
                    self.save_at_stop(is_final);
                }
                Control::Signing { message: Signing::Kept } => {
                    self.is_release_heard |= self.parting.remove(peer)
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn save_at_stop(&mut self, is_final: bool) {
        let own = GrantFile { is_final, ..self.claimant.file(&self.config, true) };
        self.outputs.extend(self.witness.grantor.file(own).map(Output::Grants));
    }
}
