//! Gets an inquiry's question to each witness: over a link, after a dial, or through a relay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use swell_types::membership::Turn;
use swell_types::quorum::{self, Quorum};
use swell_types::seam::{Command, Links};
use swell_types::wire::List;
use swell_types::wire::signing::{MAX_RELAYED, Signing};
use swell_types::{PeerId, Time};

use crate::Cx;

/// A witness is tried again after this long, or after a quarter of the inquiry's age, up to the second value.
const RETRY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(12));
/// A linked witness whose answer did not count is asked again after this long.
const ASK_GAP: Duration = Duration::from_millis(1500);
/// A relayed answer is taken for this long.
const RELAY_TIMEOUT: Duration = Duration::from_secs(6);
/// A link that is dialled for a question needs no time of its own, since the answer comes before the peer lets go.
const LINK_TIME: Duration = Duration::from_millis(500);
/// Under the proposer's cap, so many dials take a few seconds, even if most go unanswered.
const FEW_DIALS: usize = 8;
/// With everybody up, an inquiry ends within this long, even under that cap.
const CAPPED_DIALLING: Duration = Duration::from_secs(4);
/// Unless a turn needs more, only this many of a set's candidates are dialled or relayed to, which is a large set's whole sample.
const MAX_CANDIDATES: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct Questions {
    began_at: Time,
    nonce: [u8; 16],
    /// The unanswered questions, by the peer that was sent each and its witness, with the time of asking.
    open: BTreeMap<(PeerId, PeerId), Time>,
    /// When each linked witness was last asked, and this node's slot then.
    asked: BTreeMap<PeerId, (Time, swell_types::Slot)>,
    /// When each witness with no link was last dialled, or asked through a relay.
    tried_at: BTreeMap<PeerId, Time>,
    /// How many witnesses are needed that have an address and no link.
    absent: usize,
}

impl Questions {
    pub fn new(now: Time, nonce: [u8; 16]) -> Self {
        let (open, asked, tried_at) = Default::default();
        Self { began_at: now, nonce, open, asked, tried_at, absent: 0 }
    }

    /// True if the inquiry has outlasted one publish's wait, and needs more dials than the proposer's cap allows.
    pub fn needs_many_dials(&self, now: Time) -> bool {
        self.absent > FEW_DIALS && now - self.began_at >= CAPPED_DIALLING
    }

    /// A question on the peer's earlier link was lost with that link.
    pub fn on_link_up(&mut self, peer: PeerId) {
        self.open.remove(&(peer, peer));
        self.asked.remove(&peer);
    }

    /// Asks a linked witness, unless that has just been done. After a jump of this node's slot, a witness
    /// that seemed to be ahead is asked again at once.
    pub fn ask(&mut self, cx: &mut Cx, peer: PeerId) {
        let is_due = self.asked.get(&peer).is_none_or(|&(at, slot)| {
            cx.now - at >= ASK_GAP || slot < *cx.members.live_slots().start()
        });
        if is_due && !self.open.contains_key(&(peer, peer)) {
            self.open.insert((peer, peer), cx.now);
            self.asked.insert(peer, (cx.now, cx.members.slot()));
            cx.ask(peer, self.nonce);
        }
    }

    pub fn take(&mut self, peer: PeerId, witness: PeerId, nonce: [u8; 16]) -> bool {
        nonce == self.nonce && self.open.remove(&(peer, witness)).is_some()
    }

    /// Tries the next witnesses that are needed and have no link. Those never tried go first.
    /// Of the sets that a turn has `wanted`, every validator is tried.
    pub fn reach_out(
        &mut self,
        cx: &mut Cx,
        quorums: &[&Quorum],
        wanted: &[Quorum],
        is_needed: impl Fn(PeerId) -> bool,
        links: &Links,
        rng: &mut impl Rng,
    ) {
        let (now, members) = (cx.now, cx.members);
        self.open.retain(|(peer, witness), at| peer == witness || now - *at < RELAY_TIMEOUT);
        let retry = ((now - self.began_at) / 4).clamp(RETRY.0, RETRY.1);
        let mut seen = BTreeSet::new();
        let candidates = quorums.iter().flat_map(|it| it.candidates().iter().take(MAX_CANDIDATES));
        let candidates = candidates.chain(wanted.iter().flat_map(Quorum::candidates)).copied();
        let is_absent = |&it: &PeerId| !cx.linked.contains(&it) && is_needed(it) && seen.insert(it);
        let mut due = Vec::from_iter(candidates.filter(is_absent));
        self.absent = due.iter().filter(|&&peer| !members.is_hidden(peer)).count();
        due.retain(|peer| self.tried_at.get(peer).is_none_or(|&at| now - at >= retry));
        due.sort_by_key(|peer| self.tried_at.get(peer).copied());
        let (mut hidden, mut public): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|&peer| members.is_hidden(peer));

        let quorums = quorums.iter().copied().chain(wanted);
        let pace = quorums.map(|quorum| dials_per_tick(cx, quorum)).max().unwrap_or(0);
        let untried = public.partition_point(|peer| !self.tried_at.contains_key(peer));
        public.truncate(pace.min(links.dial_budget).min(untried.max(1)));
        for peer in public {
            self.tried_at.insert(peer, now);
            cx.command(Command::Dial(peer, LINK_TIME));
        }

        hidden.truncate(MAX_RELAYED);
        let relays = links.all.iter().filter(|link| {
            link.is_live && cx.linked.contains(&link.peer) && !members.is_hidden(link.peer)
        });
        if !hidden.is_empty()
            && let Some(relay) = relays.map(|link| link.peer).choose(rng)
        {
            self.tried_at.extend(hidden.iter().map(|&peer| (peer, now)));
            self.open.extend(hidden.iter().map(|&peer| ((relay, peer), now)));
            let witnesses = List(hidden.iter().filter_map(|&it| members.key_of(it)).collect());
            cx.send(relay, Signing::Relay { nonce: self.nonce, witnesses });
        }
    }
}

/// A node hurries if its turn is near. With nothing to sign it dials slowly, or a large network that
/// starts all at once would double its links.
fn dials_per_tick(cx: &Cx, quorum: &Quorum) -> usize {
    let members = cx.members;
    match members.turn(cx.now, quorum.epoch().first_slot(), |_| false) {
        _ if members.is_out_of_step() && quorum::is_large(quorum.epoch()) => 0,
        Turn::Next => 32,
        Turn::Near => 8,
        Turn::Far if !members.is_my_slot(members.slot().saturating_sub(1)) => 1,
        _ => 8,
    }
}
