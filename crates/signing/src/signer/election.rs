//! What the signer does about a twin's beacons. [`twins`] has the rules.

use rand::Rng;
use swell_types::wire::List;
use swell_types::wire::grants::{Intent, Past, Release, Role, Ticket};
use swell_types::wire::signing::{Beacon, Presence, Rank, Service, Signing};
use swell_types::{GuardMode, Membership, PeerId, Time};

use super::{Signer, State, cx};
use crate::grants::taken;
use crate::twins::{self, Heard, STANDBY};
use crate::witness::OPEN_GAP;
use crate::{Cx, Output};

impl Signer {
    /// A peer asks for this process's beacon, or passes on one that it says is a twin's.
    pub fn on_beacon(
        &mut self,
        now: Time,
        members: &Membership,
        peer: PeerId,
        twin: Option<&Beacon>,
    ) {
        let is_forged = |it: &Beacon| !it.is_signed_by(&self.config.chain, &members.key());
        if matches!(self.state, State::Follower | State::Stopping { .. })
            || twin.is_some_and(is_forged)
        {
            return;
        }
        self.wake(now, members);
        let Some(Beacon { presence: twin, .. }) = twin else {
            return self.send_beacon(peer, self.presence(now, members));
        };
        let heard = self.twins.hear(now, peer, twin);
        self.on_handover(now, members, twin.successor);
        let own = Presence { echo: Some(twin.sent), ..self.presence(now, members) };
        match heard {
            Heard::Call => self.send_beacon(peer, own),
            Heard::Echo(at) => self.on_echo(now, members, peer, (own, twin), at),
            Heard::Farewell if self.is_standby(now) => self.inquire(now, members),
            Heard::Farewell | Heard::Nothing => {}
        }
    }

    /// A twin has answered a beacon that this process sent `at` that time.
    fn on_echo(
        &mut self,
        now: Time,
        members: &Membership,
        peer: PeerId,
        (own, twin): (Presence, &Presence),
        at: Time,
    ) {
        self.claimant.on_twin(twin.sent.process);
        twin.released.into_iter().for_each(|it| self.claims.on_rival_released(it.0, it.1));
        // A release also withholds what its sender could not rule out. A process that has the key need not pay for that.
        let is_of_use = |&(process, taken): &_| {
            let costs_slots = taken::covers(taken, members.slot(), false, members);
            !(self.claimant.knows(&process) || (costs_slots && self.has_key(now, members)))
        };
        if let Some((process, taken)) = twin.released.filter(is_of_use) {
            self.claimant.on_release(&Past { released: List(vec![process]), held_in: None, taken });
        }
        let cx = cx!(self, now, members);
        self.grants.update_voters(cx);
        if !twins::wins(&Presence { rank: self.rank(now, members), ..own }, twin) {
            self.stand_by(now, members, at + STANDBY, twin.rank);
            let has_new_ticket = self.void_handovers(twin);
            if self.twins.is_echo_due(now, twin.sent.process) || has_new_ticket {
                let Presence { echo, service, .. } = own;
                self.send_beacon(peer, Presence { echo, service, ..self.presence(now, members) });
            }
        } else if own.rank != Rank::Standby {
            match twin.service {
                Service::None => {}
                Service::Links => self.on_served_twin(now),
                Service::Blocks => {
                    self.on_served_twin(now);
                    self.inquire(now, members);
                }
            }
            if twin.rank != Rank::Standby {
                self.send_beacon(peer, own);
            }
        }
        self.witness.grantor.save(cx!(self, now, members));
    }

    /// Voters keep a handover that this spare has missed. It must not count once another process has had the key, so the
    /// spare draws a ticket for each holder. Says whether it has done so now.
    fn void_handovers(&mut self, winner: &Presence) -> bool {
        let process = Some(winner.sent.process);
        let is_new = winner.rank == Rank::Active
            && std::mem::replace(&mut self.twins.holder, process) != process;
        match &mut self.claimant.role {
            Role::Spare { ticket, .. } if is_new => *ticket = self.rng.random(),
            _ => return false,
        }
        true
    }

    fn stand_by(&mut self, now: Time, members: &Membership, end: Time, winner: Rank) {
        // The loser gives its grants back, or twins that start together would wait out each other's leases.
        if !self.is_standby(now) && self.claimant.has_claimed() {
            // A shared guard's process has refused nothing by its past, which would cost its twin what voters have only guessed.
            let taken = match self.claimant.shared.enrolment() {
                Some(_) => taken::signed(self.claimant.last_used, members),
                None => self.legacy(members).0.taken,
            };
            let is_whole = self.claimant.can_state_signatures(members);
            self.twins.released = is_whole.then_some((self.claimant.holder.process, taken));
            self.claimant.succeed(self.rng.random());
        }
        self.grants.forfeit();
        self.twins.winner = Some(winner);
        self.claims.on_release(None);
        self.witness.grantor.voter.gap.open();
        self.witness.on_replaceable(now);
        let State::Standby { until } = &mut self.state else {
            self.state = State::Standby { until: end };
            self.twins.begin_phase();
            return self.outputs.push_back(Output::Missed(OPEN_GAP));
        };
        *until = end.max(*until);
        // A winner that has never had the key may fail to get it, and then this process should still try.
        // Only an unguarded winner is `Active`, which shows that the key has left the guard that this disk had.
        let has_left_guard = winner == Rank::Active && self.claimant.role == Role::Guarded;
        if winner >= Rank::Returning
            && self.config.guard_mode == GuardMode::Peers
            && (self.claimant.intent() != Intent::None || has_left_guard)
        {
            self.claimant.role = Role::Spare { ticket: self.rng.random(), successor: None };
        }
    }

    /// Gives the key to a spare that stands by, as a clean stop does, and becomes that process's spare.
    pub(super) fn hand_over(&mut self, now: Time, members: &Membership) {
        let may_yield = self.config.guard_mode == GuardMode::Peers
            && self.claimant.intent() != Intent::None
            && self.inquiry(now).is_some();
        let Some(ticket) = self.twins.waiting_spare(now).filter(|_| may_yield) else { return };
        let (past, successor) = (self.legacy(members).0, Some(ticket));
        let release = Release::sign(&self.config.chain, &self.config.key, past, successor);
        let cx = cx!(self, now, members);
        for &peer in cx.linked {
            cx.send(peer, Signing::Release { release: release.clone() });
        }
        self.stand_by(now, members, now + STANDBY, Rank::Spare);
        self.claimant.role = Role::Spare { ticket: self.rng.random(), successor };
        for (peer, echo) in self.twins.relays() {
            self.send_beacon(peer, Presence { echo: Some(echo), ..self.presence(now, members) });
        }
        self.update_authority(now, members);
        self.witness.grantor.save(cx!(self, now, members));
    }

    /// True while this process stands by for a twin that has the key.
    pub fn hears_holder(&self, now: Time) -> bool {
        self.is_standby(now) && self.twins.winner >= Some(Rank::Active)
    }

    /// True while this process stands by for a twin that has the key, or may be about to get it. Another spare is neither.
    pub fn hears_claimant(&self, now: Time) -> bool {
        self.is_standby(now) && self.twins.winner != Some(Rank::Spare)
    }

    /// True while a twin is heard to stand by.
    pub fn hears_spare(&self, now: Time) -> bool {
        self.twins.has_yielded(now)
    }

    /// True if this process has heard a twin stand by, which may take the key whenever this one is out of touch.
    pub fn has_spare(&self, now: Time) -> bool {
        self.twins.has_yielded(now) || self.twins.has_lost_spare(now)
    }

    /// A voter passes on the key's last release.
    pub(super) fn on_released(&mut self, now: Time, members: &Membership, release: &Release) {
        let (chain, key) = (self.config.chain, members.key());
        let Some(last) = release.past.released.0.first() else { return };
        let is_own = self.claimant.lineage.claimed().0.iter().any(|it| it.0 == *last);
        // A disk of format 5 does not say to which spare it has left the key. Its release does.
        if let Role::Spare { successor: successor @ None, .. } = &mut self.claimant.role
            && is_own
        {
            *successor = release.successor_in_format_5(&chain, &key);
        }
        if !self.claimant.knows(last) && release.is_signed_by(&chain, &key) {
            self.claims.on_rival_released(*last, release.past.taken);
            self.claimant.on_release(&release.past);
            let cx = cx!(self, now, members);
            self.grants.update_voters(cx);
            let successor =
                release.successor.or_else(|| release.successor_in_format_5(&chain, &key));
            self.on_handover(now, members, successor);
        }
    }

    /// The key has signed that it goes to the spare with this ticket.
    fn on_handover(&mut self, now: Time, members: &Membership, to: Option<Ticket>) {
        if to.is_some() && to == self.claimant.ticket() {
            self.claimant.take_over(Role::Successor);
            self.inquire(now, members);
            self.witness.grantor.save(cx!(self, now, members));
        }
    }

    /// The rank that this process has, or would have if it did not stand by.
    fn rank(&self, now: Time, members: &Membership) -> Rank {
        let (shared, has_evidence) = (&self.claimant.shared, self.has_evidence(now));
        match (self.config.guard_mode, self.claimant.role) {
            (GuardMode::Shared(_), _) if shared.revision().is_some() => {
                if shared.enrolment().is_some() { Rank::Leased } else { Rank::Chosen }
            }
            (GuardMode::Shared(_), _) if has_evidence => Rank::Returning,
            (GuardMode::Local, _) if has_evidence => Rank::Active,
            (GuardMode::Shared(_) | GuardMode::Local, _) => Rank::Starting,
            (_, Role::Spare { .. } | Role::Guarded) => Rank::Spare,
            _ if self.has_key(now, members) && self.granted_in.is_some() => Rank::Active,
            (_, Role::Promoted | Role::Successor) => Rank::Chosen,
            (_, Role::Active) => Rank::Returning,
            (_, Role::New) => Rank::Starting,
        }
    }

    /// What this process says of itself, unasked.
    pub(super) fn presence(&self, now: Time, members: &Membership) -> Presence {
        let rank = if self.is_standby(now) { Rank::Standby } else { self.rank(now, members) };
        let service = match &self.state {
            State::Inquiring(_) if rank >= Rank::Active => Service::Blocks,
            State::Inquiring(it) if it.has_answers() => Service::Links,
            _ => Service::None,
        };
        let granted_in = self
            .granted_in
            .filter(|_| rank == Rank::Active && self.config.guard_mode == GuardMode::Peers);
        Presence {
            sent: self.twins.moment(now),
            rank,
            revision: self.claimant.shared.revision().or(granted_in).unwrap_or(0),
            echo: None,
            service,
            released: self.twins.released,
            ticket: self.claimant.ticket(),
            successor: self.claimant.successor(),
            is_last: false,
        }
    }

    pub(super) fn send_beacon(&mut self, peer: PeerId, presence: Presence) {
        let beacon = Beacon::sign(&self.config.chain, &self.config.key, presence);
        self.outputs.push_back(Output::Beacon(peer, beacon.into()));
    }
}
