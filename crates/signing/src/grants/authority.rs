//! Decides which of a validator's own twins may vote for it.
//!
//! Two majorities of a key's voters share a validator. That keeps nothing apart if the validator has a twin on the
//! other side of the partition. So a process with a twin votes only while it can tell that the twin does not. Silence
//! never shows that. A voter is *sole* if it has no twin, or that stands by or has stopped. A process votes if:
//!
//! - it is sole itself;
//! - it has had the key, and most of its own voters answer it, one of them sole. If each has a process on this side, any half will do;
//! - all its voters answer, one of them sole, and so do theirs. The other side then has no sole validator.
//!
//! A refusal counts as an answer, or validators that all have spares would wait for each other after an outage. But
//! that of a process which has yet to take over does not, or two spares could do so with each other's help.
//!
//! **A disk has had the key only if a quorum has granted it, or its twin has handed it over.** A twin that has merely
//! stopped may return. A *retired* disk has handed the key over, or has heard of such a stop. It is a spare, except
//! that all its voters' answers are enough for it at once.

use std::collections::BTreeMap;

use swell_types::seam::Links;
use swell_types::wire::grants::{Rival, Role, Terms};
use swell_types::{PeerId, Time};

use super::voters::Voters;
use super::{LEASE, REVOCATION, taken};
use crate::twins;

/// What this process may do for keys that have several processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Authority {
    /// Nothing, since it has yet to take over.
    Spare,
    /// Nothing, since its twin may have taken over.
    InDoubt,
    /// It may vote, and give a key to another process that had asked by this time.
    AsOf(Time),
    /// It has no twin.
    #[default]
    Full,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Support {
    /// The validators that have answered on their present links.
    words: BTreeMap<PeerId, Word>,
    /// When this process sent the last beacon to which its twin has yielded.
    pub twin_yielded_at: Option<Time>,
}

#[derive(Clone, Copy, Debug)]
struct Word {
    /// The time of the link's first answer.
    since: Time,
    /// Absent while the link is silent.
    heard_at: Option<Time>,
    is_spare: bool,
    is_sole: bool,
    /// What the validator says that another process of this key may have.
    rival: Option<Rival>,
}

impl Word {
    /// True if the validator has had another holder, which has not given the key back.
    fn deposes(&self) -> bool {
        self.is_sole && self.rival > Some(Rival::Stopped)
    }
}

impl Support {
    pub fn on_link(&mut self, peer: PeerId) {
        self.words.remove(&peer);
    }

    pub fn on_answer(&mut self, now: Time, peer: PeerId, terms: Terms) {
        let since = self.words.remove(&peer).map_or(now, |it| it.since);
        let (is_sole, rival) = match terms {
            Terms::Granted { offer, has_twin, .. } => (!has_twin, Some(taken::rival(&offer))),
            Terms::Held { .. } => (true, Some(Rival::Lease)),
            _ => (false, None),
        };
        let is_spare = terms == Terms::Spare;
        self.words.insert(peer, Word { since, heard_at: Some(now), is_spare, is_sole, rival });
    }

    pub fn on_tick(&mut self, now: Time, links: &Links) {
        for link in &links.all {
            if let Some(word) = self.words.get_mut(&link.peer) {
                word.heard_at = link.is_live.then(|| links.heard_at(link.peer).unwrap_or(now));
            }
        }
    }

    /// True if a validator that is no spare has been heard since that time.
    pub fn has_heard(&self, peer: PeerId, since: Time) -> bool {
        self.words.get(&peer).is_some_and(|it| !it.is_spare && it.heard_at >= Some(since))
    }

    /// True if a validator says that another process may have this key.
    pub fn is_contested(&self) -> bool {
        self.words.values().any(Word::deposes)
    }

    /// The time as of which the twin stands by, if it still does.
    pub fn yielded_at(&self, now: Time) -> Option<Time> {
        self.twin_yielded_at.filter(|&at| now - at < twins::LEASE)
    }

    /// The authority of a process that has a twin. If it `has_key`, it has deposed that in turn.
    pub fn authority(&self, now: Time, role: Role, has_key: bool, voters: &Voters) -> Authority {
        let live = |peer| self.words.get(&peer).filter(|it| it.heard_at.is_some());
        let sole = || voters.peers().filter_map(live).filter(|it| it.is_sole);
        // A holder with a lease has not heard of this process, and may take itself to be sole.
        let has_waited = role != Role::New
            && !voters.are_sampled()
            && voters.peers().all(|it| live(it).is_some_and(|it| now - it.since >= REVOCATION))
            && sole().any(|it| it.rival < Some(Rival::Lease));
        let are_all_here = voters.peers().all(|it| live(it).is_some());
        let has_all = has_waited || (role == Role::Retired && are_all_here);
        let excludes_spares = voters.are_sampled()
            || are_all_here
            || sole().any(|it| it.heard_at.is_some_and(|at| now - at < LEASE));
        let has_had_key = matches!(role, Role::Active | Role::Sole);
        let is_enough = |&since: &Time| {
            let are_all_heard = voters.peers().all(|it| self.has_heard(it, since));
            let supports = |peer| {
                self.has_heard(peer, since) && (has_key || !live(peer).is_some_and(Word::deposes))
            };
            // A twin needs more than half to take over.
            let has_most = voters.is_majority(supports)
                || (are_all_here && !voters.is_majority(|it| !supports(it)));
            (has_all && are_all_heard) || (has_had_key && excludes_spares && has_most)
        };
        let mut times = Vec::from_iter(self.words.values().filter_map(|it| it.heard_at));
        times.sort_unstable();
        match times[..times.partition_point(is_enough)].last().copied().max(self.yielded_at(now)) {
            Some(time) => Authority::AsOf(time),
            None if has_had_key || has_all => Authority::InDoubt,
            None => Authority::Spare,
        }
    }
}
