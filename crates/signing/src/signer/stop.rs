//! The last words of a process that stops, which spare its peers, its twin and its successor their guesses.

use swell_types::seam::Report;
use swell_types::wire::Control;
use swell_types::wire::grants::{Lease, Release, Role};
use swell_types::wire::signing::{Beacon, Moment, Presence, Rank, Signing};
use swell_types::{Membership, Time};

use super::{Signer, State, cx};
use crate::{Cx, Output};

impl Signer {
    /// This process will sign nothing more. It gives its key back, and with told slots it recalls its own grants.
    pub fn on_stopping(&mut self, now: Time, members: &Membership) {
        let oldest = members.calendar().before(members.slot(), members.leeway() - 1);
        let is_final = match &self.state {
            State::Inquiring(it) => !self.start.withholds(oldest, it, members, &self.config),
            State::Standby { .. } => false,
            State::Follower | State::Stopping { .. } => return,
        };
        self.tell_twin(now);
        let mut past = self.claimant.legacy(members);
        if !is_final {
            past.taken.early_in = past.taken.early_in.max(Some(members.slot()));
        }
        let release = Release::sign(&self.config.chain, &self.config.key, past);
        let cx = cx!(self, now, members);
        for &peer in &self.linked {
            cx.send(peer, Signing::Release { release: release.clone() });
        }
        if !members.follows_clock() {
            self.witness.grantor.recall(cx);
        }
        self.state = State::Stopping { is_final };
        self.save_at_stop(is_final);
    }

    /// True while a process that stops has yet to get some of its grants back.
    pub fn awaits_returns(&self) -> bool {
        self.witness.grantor.awaits_returns()
    }

    /// A spare's twin then takes itself to be the only process, so the spare's disk starts again as a new one.
    fn tell_twin(&mut self, now: Time) {
        let rank = match self.claimant.role {
            Role::Spare if self.is_standby(now) => Rank::Standby,
            Role::Active => Rank::Active,
            _ => return,
        };
        if rank == Rank::Standby {
            self.claimant.role = Role::New;
        }
        let sent = Moment { process: self.process, nanos: now.as_nanos() };
        for (&peer, &echo) in &self.contact.relayed {
            let presence = Presence { sent, rank, echo: Some(echo), lease: Lease::Ended };
            let beacon = Beacon::sign(&self.config.chain, &self.config.key, presence);
            self.outputs.push_back(Output::Beacon(peer, beacon.into()));
        }
    }

    pub(super) fn on_last_report(
        &mut self,
        now: Time,
        members: &Membership,
        report: &Report,
        is_final: bool,
    ) {
        let grantor = &mut self.witness.grantor;
        match report {
            &Report::LinkDown(peer) | &Report::LinkUp(peer) => return grantor.on_link(now, peer),
            Report::Header(header) => return self.on_header(now, members, **header),
            Report::Message(peer, control) if self.linked.contains(peer) => match &**control {
                Control::Signing { message: Signing::Release { release } } => {
                    grantor.on_release(members, *peer, release);
                }
                Control::Signing { message: Signing::Return { taken } } => {
                    grantor.on_return(*peer, *taken);
                }
                _ => return,
            },
            _ => return,
        }
        self.save_at_stop(is_final);
    }

    fn save_at_stop(&mut self, is_final: bool) {
        self.outputs
            .extend(self.witness.grantor.file(&self.claimant, is_final).map(Output::Grants));
    }
}
