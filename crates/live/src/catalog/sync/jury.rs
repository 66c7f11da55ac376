//! Who vouches for an epoch that is too large for a node to hear two thirds of its stake.
//!
//! A *jury* is a row of seats. Each is given by a secret lot, in proportion to stake, before anybody
//! has answered. Going along the row, a seat counts for the node if its validator is a witness, and
//! against it otherwise, be that one silent, slow or out of reach. The jury vouches if the count ever
//! reaches [`LEAD`].
//!
//! If only liars answer, each seat is twice as likely to count against as for. Such a walk ever gets
//! so far ahead once in 2 to the power of [`LEAD`], whenever they answer and whoever else is held back.
//!
//! The node's own seats count against it, since it knows nothing. A rich node would thus never get
//! ahead, so it may also go by the others' seats alone, of which liars have more than a third.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::{Epoch, PeerId};

/// Liars with a third of the stake reach this in one start of 16 million. It takes 60 seats on
/// average if 30% are offline.
const LEAD: i32 = 24;
/// With a third of the stake silent, these are too few in one start of 70,000.
const SEATS: usize = 256;
/// A node with this share of the stake is rich. With less, its own seats hardly slow the walk.
const RICH: f64 = 0.05;

pub(super) struct Jury {
    seats: Vec<PeerId>,
    me: PeerId,
    own_share: f64,
}

impl Jury {
    /// Each validator comes up at random times of its own, the more often the more stake it has. So
    /// a set that changes little keeps most of its jury, and those need not be asked again.
    pub fn draw(secret: &[u8; 32], epoch: &Epoch, me: PeerId) -> Self {
        let next = |peer: PeerId, turn: u32, after: f64| {
            let lot =
                blake3::keyed_hash(secret, [peer.0, turn].map(u32::to_le_bytes).as_flattened());
            let number = u64::from_le_bytes(*lot.as_bytes().first_chunk().expect("it has 32"));
            let wait = -((number as f64 + 1.0) / 2f64.powi(64)).ln() / epoch.stake(peer) as f64;
            // The bits of positive floats are in their order.
            Reverse(((after + wait).to_bits(), peer, turn))
        };
        let staked = epoch.roster().validators().iter().filter(|validator| validator.stake > 0);
        let staked = staked.filter_map(|validator| epoch.find(&validator.key));
        let mut coming = BinaryHeap::from_iter(staked.map(|peer| next(peer, 0, 0.0)));
        let seats = std::iter::from_fn(|| {
            let Reverse((at, peer, turn)) = coming.pop()?;
            coming.push(next(peer, turn + 1, f64::from_bits(at)));
            Some(peer)
        });
        let own_share = epoch.stake(me) as f64 / epoch.total_stake() as f64;
        Self { seats: seats.take(SEATS).collect(), me, own_share }
    }

    /// The validator of each seat, in order.
    pub fn seats(&self) -> impl Iterator<Item = PeerId> {
        self.seats.iter().copied()
    }

    pub fn vouches(&self, is_witness: impl Fn(PeerId) -> bool) -> bool {
        let mut count = 0;
        let leads = self.seats().any(|peer| {
            count += if is_witness(peer) { 1 } else { -1 };
            count >= LEAD
        });
        leads || (self.own_share >= RICH && self.are_too_many_for_liars(is_witness))
    }

    /// Whether some first part of the others' seats has more witnesses than liars could have drawn.
    /// By Chernoff's bound, they pass in any of those parts as seldom as they reach [`LEAD`].
    fn are_too_many_for_liars(&self, is_witness: impl Fn(PeerId) -> bool) -> bool {
        let liars = 1.0 / (3.0 * (1.0 - self.own_share));
        let bits = |seats: f64, expected: f64| seats * (seats.max(1.0) / expected).log2();
        let (mut ayes, mut noes) = (0.0, 0.0);
        self.seats().filter(|&peer| peer != self.me).any(|peer| {
            *(if is_witness(peer) { &mut ayes } else { &mut noes }) += 1.0;
            let (expected, all) = (liars * (ayes + noes), ayes + noes);
            ayes > expected
                && bits(ayes, expected) + bits(noes, all - expected)
                    >= f64::from(LEAD) + (SEATS as f64).log2()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn a_third_of_the_stake_never_vouches_and_two_thirds_do_however_many_keys_each_has() {
        for rich in [200, 20] {
            let mut list = validators(0..300);
            let poor = 300 - u64::from(rich);
            for (peer, validator) in (0..).zip(&mut list) {
                validator.stake = if peer < rich { 2 * poor } else { rich.into() };
            }
            let epoch = epoch(list);
            for secret in 0..100 {
                let jury = Jury::draw(&[secret; 32], &epoch, ME);
                assert!(jury.vouches(|peer| peer.0 < rich) && !jury.vouches(|peer| peer.0 >= rich));
            }
        }
    }

    #[test]
    fn a_rich_nodes_jury_vouches_on_the_word_of_the_honest_and_never_on_that_of_a_third() {
        for (own, silent) in [(6, 100), (30, 50), (75, 30), (135, 0), (150, 0)] {
            let mut list = validators(0..301 - own);
            list[0].stake *= u64::from(own);
            let epoch = epoch(list);
            for secret in 0..100 {
                let jury = Jury::draw(&[secret; 32], &epoch, ME);
                assert!(jury.vouches(|peer| peer.0 > silent), "{own} of 300");
                assert!(!jury.vouches(|peer| (1..=100).contains(&peer.0)), "{own} of 300");
            }
        }
    }

    #[test]
    fn a_set_that_changes_little_keeps_its_jury_and_another_secret_does_not() {
        let first = |secret, size| {
            let jury = Jury::draw(&[secret; 32], &epoch(validators(0..size)), ME);
            Vec::from_iter(jury.seats().filter(|peer| peer.0 < 300).take(LEAD as usize))
        };
        assert!(first(1, 300) == first(1, 310) && first(1, 300) != first(2, 300));
    }
}
