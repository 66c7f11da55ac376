//! Decides which of a validator's own twins may vote for it.
//!
//! Two majorities of a key's voters share a validator. That keeps nothing apart if the validator has a twin on the
//! other side of the partition. So a process with a twin votes only while it can tell that the twin does not: most
//! of its own voters answer it, or the twin says that it stands by.
//!
//! A refusal counts as an answer, or validators that all have spares would wait for each other after an outage. But
//! that of a spare does not, or two spares could take over with each other's help.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::seam::Links;
use swell_types::wire::grants::{Rival, Terms};
use swell_types::{PeerId, Time};

use super::voters::Voters;
use crate::twins;

/// A process in doubt votes all the same after this long, or no takeover would end where the twins are dead and not
/// parted. The two cases look alike, so in a longer partition both sides may sign.
pub(super) const DOUBT_PATIENCE: Duration = Duration::from_secs(45);

/// What this process may do for keys that have several processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Authority {
    /// Nothing, since it has stood by and has yet to take over.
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
    /// The validators that have answered on their present links, and when each was last heard. A silent one has no time.
    heard_at: BTreeMap<PeerId, Option<Time>>,
    /// When this process sent the last beacon to which its twin has yielded.
    pub twin_yielded_at: Option<Time>,
    /// True if a validator has said that the twin gave the key back.
    has_twin_stopped: bool,
}

impl Support {
    pub fn on_link(&mut self, peer: PeerId) {
        self.heard_at.remove(&peer);
    }

    pub fn on_answer(&mut self, now: Time, peer: PeerId, terms: Terms) {
        self.has_twin_stopped |= matches!(terms, Terms::Granted { rival: Rival::Stopped, .. });
        match terms {
            Terms::Spare => self.heard_at.remove(&peer),
            _ => self.heard_at.insert(peer, Some(now)),
        };
    }

    pub fn on_tick(&mut self, now: Time, links: &Links) {
        for link in &links.all {
            if let Some(heard_at) = self.heard_at.get_mut(&link.peer) {
                *heard_at = link.is_live.then(|| links.heard_at(link.peer).unwrap_or(now));
            }
        }
    }

    pub fn has_heard(&self, peer: PeerId, since: Time) -> bool {
        self.heard_at.get(&peer).is_some_and(|&at| at >= Some(since))
    }

    /// The authority of a process that has a twin.
    pub fn authority(&self, now: Time, is_spare: bool, voters: Option<&Voters>) -> Authority {
        if is_spare && self.twin_yielded_at.is_none() && !self.has_twin_stopped {
            return Authority::Spare;
        }
        let mut times = Vec::from_iter(self.heard_at.values().flatten().copied());
        times.sort_unstable();
        let count = times.partition_point(|&since| {
            voters.is_some_and(|it| it.is_majority(|peer| self.has_heard(peer, since)))
        });
        let yielded_at = self.twin_yielded_at.filter(|&at| now - at < twins::LEASE);
        times[..count].last().copied().max(yielded_at).map_or(Authority::InDoubt, Authority::AsOf)
    }
}
