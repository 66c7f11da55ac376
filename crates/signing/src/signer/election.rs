//! What the signer does about a twin's beacons. [`twins`] has the rules.

use swell_types::wire::grants::Holder;
use swell_types::wire::signing::{Beacon, Moment, Presence, Rank};
use swell_types::{Membership, PeerId, Time};

use super::{Signer, State, cx};
use crate::twins::{self, Echoes, Heartbeat, Reaction};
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
        if matches!(self.state, State::Follower) || twin.is_some_and(is_forged) {
            return;
        }
        self.wake(now, members);
        let sent = Moment { process: self.process, nanos: now.as_nanos() };
        let rank = match self.state {
            State::Standby { .. } => Rank::Standby,
            _ if self.has_evidence(now) && self.has_held_grants => Rank::Active,
            _ => Rank::Starting,
        };
        let twin = twin.map(|beacon| &beacon.presence);
        if twin.is_some_and(|twin| twin.sent.process != self.process) {
            self.heartbeat.get_or_insert_with(|| Heartbeat::new(now));
        }
        // Only an echo shows that a twin lives. Any peer could repeat a beacon of an earlier process.
        if let Some(twin) = twin.filter(|twin| twins::is_echo_of(twin, self.process)) {
            let sent_at = twin.echo.map_or(Time::ZERO, |echo| Time::from_nanos(echo.nanos));
            self.claimant.on_twin(Holder::of_nonce(twin.sent.process), twin.lease, sent_at);
            let cx = cx!(self, now, members);
            self.grants.update_voters(cx);
            if twin.rank == Rank::Standby && rank != Rank::Standby && sent_at >= self.inquired_at {
                let yielded_at = &mut self.grants.support.twin_yielded_at;
                *yielded_at = Some(sent_at).max(*yielded_at);
            }
        }
        let gives_way = self.grants.gives_way(now);
        let react = |twin| match gives_way {
            true => twins::give_way(sent, self.inquired_at, twin),
            false => twins::react(sent, rank, self.inquired_at, twin),
        };
        let reply = match twin.map_or(Reaction::Reply, react) {
            Reaction::Ignore => None,
            Reaction::Reply => Some(rank),
            Reaction::Inquire => {
                self.on_active_twin(now);
                self.inquire(now, members);
                None
            }
            Reaction::Yield(until) => {
                self.stand_by(now, until);
                let is_due = twin.is_some_and(|twin| self.echoes.take(twin.sent.process));
                // A winner must know that the loser has been signing.
                is_due.then_some(if rank == Rank::Active && !gives_way {
                    rank
                } else {
                    Rank::Standby
                })
            }
        };
        if let Some(rank) = reply {
            let (echo, lease) = (twin.map(|twin| twin.sent), self.claimant.lease());
            let presence = Presence { sent, rank, echo, lease };
            let beacon = Beacon::sign(&self.config.chain, &self.config.key, presence);
            self.outputs.push_back(Output::Beacon(peer, beacon.into()));
        }
    }

    /// A twin may have signed any slot so far, and may have signed receipts for others' blocks.
    fn on_active_twin(&mut self, now: Time) {
        self.grants.forfeit();
        self.witness.on_replaceable(now);
    }

    fn stand_by(&mut self, now: Time, lease_end: Time) {
        self.on_active_twin(now);
        self.is_spare = true;
        if let State::Standby { until } = &mut self.state {
            *until = lease_end.max(*until);
        } else {
            self.state = State::Standby { until: lease_end };
            self.echoes = Echoes::default();
            self.outputs.push_back(Output::Missed(OPEN_GAP));
        }
    }
}
