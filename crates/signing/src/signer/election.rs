//! What the signer does about a twin's beacons. [`twins`] has the rules.

use std::collections::BTreeMap;

use swell_types::wire::grants::{Holder, Lease, Role};
use swell_types::wire::signing::{Beacon, Moment, Presence, Rank};
use swell_types::{Membership, PeerId, Time};

use super::{Signer, State, cx};
use crate::twins::{self, Echoes, Heartbeat, Reaction};
use crate::witness::OPEN_GAP;
use crate::{Cx, Output};

/// What this process has last heard of its twin.
#[derive(Clone, Debug, Default)]
pub(super) struct Contact {
    /// The last beacon that each peer has passed on.
    pub relayed: BTreeMap<PeerId, Moment>,
    /// When this process sent the latest beacon that a twin has answered, and which twin that was.
    echoed: Option<(Time, [u8; 16])>,
    /// The last twin that has said that it stops.
    ended: Option<[u8; 16]>,
}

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
        let sent = Moment { process: self.process, nanos: now.as_nanos() };
        let has_had_key = self.has_held_grants || self.claimant.is_returning();
        let rank = match self.state {
            State::Standby { .. } => Rank::Standby,
            _ if self.has_evidence(now) && self.has_held_grants => Rank::Active,
            _ if has_had_key && self.claimant.role != Role::Spare => Rank::Returning,
            _ => Rank::Starting,
        };
        let twin = twin.map(|beacon| &beacon.presence);
        if let Some(twin) = twin.filter(|twin| twin.sent.process != self.process) {
            self.contact.relayed.insert(peer, twin.sent);
            self.heartbeat.get_or_insert_with(|| Heartbeat::new(now));
        }
        // Only an echo shows that a twin lives. Any peer could repeat a beacon of an earlier process.
        if let Some(twin) = twin.filter(|twin| twins::is_echo_of(twin, self.process)) {
            let sent_at = twin.echo.map_or(Time::ZERO, |echo| Time::from_nanos(echo.nanos));
            self.claimant.on_twin(Holder::of_nonce(twin.sent.process), twin.lease, sent_at);
            let cx = cx!(self, now, members);
            self.grants.update_voters(cx);
            self.on_echo(members, twin, sent_at, rank);
        }
        if twin.is_some_and(|twin| twin.lease == Lease::Ended) {
            return;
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
                let is_due = twin.is_some_and(|twin| self.echoes.take(now, twin.sent.process));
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

    /// A twin has answered a beacon that this process `sent_at` that time. Beacons may come in any order.
    fn on_echo(&mut self, members: &Membership, twin: &Presence, sent_at: Time, rank: Rank) {
        let (Contact { echoed, ended, .. }, process) = (&mut self.contact, twin.sent.process);
        *echoed = Some((sent_at, process)).max(*echoed);
        if echoed.is_some_and(|it| it.1 != process) || *ended == Some(process) {
            return;
        }
        let has_yielded = twin.rank == Rank::Standby && rank != Rank::Standby;
        if twin.lease == Lease::Ended {
            *ended = Some(process);
            self.claimant.role = if has_yielded { Role::Sole } else { Role::Active };
        } else if has_yielded && sent_at >= self.inquired_at {
            self.grants.on_yielded(sent_at, members);
            self.claimant.role = Role::Active;
        } else if self.claimant.role == Role::Sole {
            self.claimant.role = Role::Active;
        }
    }

    /// A twin may have signed any slot so far, and may have signed receipts for others' blocks.
    fn on_active_twin(&mut self, now: Time) {
        self.grants.forfeit();
        self.witness.on_replaceable(now);
    }

    fn stand_by(&mut self, now: Time, lease_end: Time) {
        self.on_active_twin(now);
        (self.is_spare, self.claimant.role) = (true, Role::Spare);
        if let State::Standby { until } = &mut self.state {
            *until = lease_end.max(*until);
        } else {
            self.state = State::Standby { until: lease_end };
            self.echoes = Echoes::default();
            self.outputs.push_back(Output::Missed(OPEN_GAP));
        }
    }
}
