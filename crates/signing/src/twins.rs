//! Leader election between twins: processes that run with the same key.
//!
//! A peer that has two connections from one key asks each for a signed beacon, and passes it to the other.
//! The process with the higher [`Rank`] wins, or else the one with the lower identifier.
//!
//! The loser yields for a lease. The lease begins when the loser sent the beacon that the winner's beacon
//! echoes. So only a living holder of the key can start or extend it, and a replay or a delay gains nothing.
//!
//! The winner has a shorter lease, its [`Heartbeat`], so that it stops signing before its twin replaces it.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use swell_types::Time;
use swell_types::seam::Links;
use swell_types::wire::signing::{Moment, Presence, Rank};

use crate::Cx;

/// Twins exchange beacons this often, through each peer that connects them.
pub const BEACON_GAP: Duration = Duration::from_millis(250);
/// A peer gives a key's link to a second process once the first has not answered for this long.
pub const TAKEOVER_SILENCE: Duration = Duration::from_millis(1500);
/// A process that has not run for this long may have been replaced. This is less than
/// [`TAKEOVER_SILENCE`] by more than a round trip.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(1);
pub(crate) const LEASE: Duration = Duration::from_secs(3);

/// This is less than [`TAKEOVER_SILENCE`], after which a peer gives the key's link to a twin.
const HEARTBEAT_LEASE: Duration = Duration::from_millis(1250);
/// So many links are asked at each tick.
const HEARTBEAT_PEERS: usize = 2;
/// A process that has yielded answers so many of a winner's beacons, and then one after each [`ECHO_GAP`].
const FIRST_ECHOES: u32 = 4;
const ECHO_GAP: Duration = Duration::from_secs(1);

/// Shows a process that knows of a twin that its peers can still hear it.
#[derive(Clone, Debug)]
pub(crate) struct Heartbeat {
    /// The nonces of the recent questions, with their times.
    asked: VecDeque<([u8; 16], Time)>,
    lease_end: Time,
}

impl Heartbeat {
    pub fn new(now: Time) -> Self {
        Self { asked: VecDeque::new(), lease_end: now + HEARTBEAT_LEASE }
    }

    pub fn has_lapsed(&self, now: Time) -> bool {
        now >= self.lease_end
    }

    pub fn on_tick(&mut self, cx: &mut Cx, links: &Links, rng: &mut impl Rng) {
        let nonce = cx.claimant.holder.nonce(rng.random());
        self.asked.retain(|&(_, at)| cx.now - at < HEARTBEAT_LEASE);
        self.asked.push_back((nonce, cx.now));
        let live = links.all.iter().filter(|link| link.is_live && cx.linked.contains(&link.peer));
        for link in live.choose_multiple(rng, HEARTBEAT_PEERS) {
            cx.ask(link.peer, nonce);
        }
    }

    pub fn on_answer(&mut self, nonce: [u8; 16]) {
        if let Some(&(_, at)) = self.asked.iter().find(|asked| asked.0 == nonce) {
            self.lease_end = self.lease_end.max(at + HEARTBEAT_LEASE);
        }
    }
}

/// Counts the replies of a process that has yielded. A winner that has restarted has no other proof of it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Echoes {
    winner: [u8; 16],
    count: u32,
    due_at: Time,
}

impl Echoes {
    /// True for the first few beacons of each winner, and for some later ones.
    pub fn take(&mut self, now: Time, winner: [u8; 16]) -> bool {
        let count = if winner == self.winner { self.count.saturating_add(1) } else { 1 };
        // Any of them may be lost, and the peers' allowances do not pay for a reply to each.
        let is_due = count <= FIRST_ECHOES || self.due_at <= now;
        *self = Self { winner, count, due_at: if is_due { now + ECHO_GAP } else { self.due_at } };
        is_due
    }
}

/// True if this beacon is another process's, and answers one of `process`'s.
pub(crate) fn is_echo_of(twin: &Presence, process: [u8; 16]) -> bool {
    twin.sent.process != process && twin.echo.is_some_and(|echo| echo.process == process)
}

/// What a process does about a twin's beacon.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Reaction {
    Ignore,
    /// Send a beacon that echoes the twin's.
    Reply,
    /// Stand by until this time.
    Yield(Time),
    /// This process wins, but both were active. It must ask what the twin has signed.
    Inquire,
}

/// Decides for the process whose present moment is `own`. The twin's signature must have been checked.
/// An echo from before `since`, when this process last began an inquiry, is stale.
pub(crate) fn react(own: Moment, rank: Rank, since: Time, twin: &Presence) -> Reaction {
    if twin.sent.process == own.process {
        return Reaction::Ignore;
    }
    let Some(echo) = twin.echo else { return Reaction::Reply };
    let (now, sent_at) = (Time::from_nanos(own.nanos), Time::from_nanos(echo.nanos));
    if echo.process != own.process || sent_at < since || sent_at > now || now - sent_at >= LEASE {
        return Reaction::Ignore;
    }
    let wins = (rank, Reverse(own.process)) > (twin.rank, Reverse(twin.sent.process));
    match twin.rank {
        Rank::Standby => Reaction::Ignore,
        _ if !wins => Reaction::Yield(sent_at + LEASE),
        Rank::Starting | Rank::Returning => Reaction::Reply,
        Rank::Active => Reaction::Inquire,
    }
}

/// Like [`react`], for a process that cannot sign. It keeps no twin on standby, and yields to one that is active.
pub(crate) fn give_way(own: Moment, since: Time, twin: &Presence) -> Reaction {
    match twin.rank {
        Rank::Active if twin.echo.is_some() => react(own, Rank::Starting, since, twin),
        _ => Reaction::Ignore,
    }
}
