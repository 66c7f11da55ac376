//! Why voters have not granted the key.

use std::collections::BTreeMap;

use swell_types::wire::grants::Terms;
use swell_types::{Hindrance, Membership, PeerId, quorum};

/// The terms of each validator whose latest answer has granted nothing.
#[derive(Clone, Debug, Default)]
pub(crate) struct Refusals(BTreeMap<PeerId, Terms>);

impl Refusals {
    pub fn on_answer(&mut self, peer: PeerId, terms: Terms) {
        match terms {
            Terms::Granted { .. } | Terms::Unclaimed => self.0.remove(&peer),
            _ => self.0.insert(peer, terms),
        };
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    fn peers(&self, test: impl Fn(&Terms) -> bool) -> impl Iterator<Item = PeerId> {
        self.0.iter().filter(move |(_, terms)| test(terms)).map(|it| *it.0)
    }

    pub fn is_in_doubt(&self, peer: PeerId) -> bool {
        self.0.get(&peer) == Some(&Terms::InDoubt)
    }

    pub fn says_guarded(&self, peer: PeerId) -> bool {
        self.0.get(&peer) == Some(&Terms::Guarded)
    }

    /// True if those who say that the key has a shared guard have over half of the stake of the `granters`.
    pub fn say_guarded(
        &self,
        granters: impl Iterator<Item = PeerId>,
        members: &Membership,
    ) -> bool {
        let stake = |peer| u128::from(members.current_epoch().stake(peer));
        let against: u128 = self.peers(|it| *it == Terms::Guarded).map(stake).sum();
        against > 0 && 2 * against > granters.map(stake).sum()
    }

    /// True if an honest validator says that a process with no shared guard has the key.
    pub fn say_unguarded(&self, members: &Membership) -> bool {
        let peers = self.peers(|it| matches!(it, Terms::Held { is_guarded: false, .. }));
        quorum::Weight::of(members.current_epoch(), peers).includes_honest()
    }

    /// The likeliest reason why the grants are no quorum.
    pub fn cause(&self) -> Hindrance {
        match self.peers(|it| matches!(it, Terms::Held { .. })).next() {
            Some(_) => Hindrance::KeyIsHeld,
            None if self.peers(|it| *it == Terms::Guarded).next().is_some() => {
                Hindrance::KeyIsGuarded
            }
            None if self.0.is_empty() => Hindrance::Asking,
            None => Hindrance::PeersInDoubt,
        }
    }
}
