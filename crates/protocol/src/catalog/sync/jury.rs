//! Who vouches for an epoch that is too large for a node to hear two thirds of its stake.
//!
//! A *jury* is a row of seats. Each is given by a secret lot, in proportion to stake, before anybody
//! has answered. Going along the row, a seat counts for the node if its validator is a witness, and
//! against it otherwise, be that one silent, slow or out of reach. The jury vouches if the count ever
//! reaches [`LEAD`].
//!
//! If only liars answer, each seat is twice as likely to count against as for. Such a walk ever gets
//! so far ahead once in 2 to the power of [`LEAD`], whenever they answer and whoever else is held back.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::{Epoch, PeerId};

/// Liars with a third of the stake reach this in one start of 16 million. It takes 60 seats on
/// average if 30% are offline.
const LEAD: i32 = 24;
/// With a third of the stake silent, these are too few in one start of 70,000.
const SEATS: usize = 256;

pub(super) struct Jury {
    seats: Vec<PeerId>,
}

impl Jury {
    /// Each validator comes up at random times of its own, the more often the more stake it has. So
    /// a set that changes little keeps most of its jury, and those need not be asked again.
    pub fn draw(secret: &[u8; 32], epoch: &Epoch) -> Self {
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
        Self { seats: seats.take(SEATS).collect() }
    }

    /// The validator of each seat, in order.
    pub fn seats(&self) -> impl Iterator<Item = PeerId> {
        self.seats.iter().copied()
    }

    pub fn vouches(&self, is_witness: impl Fn(PeerId) -> bool) -> bool {
        let mut count = 0;
        self.seats().any(|peer| {
            count += if is_witness(peer) { 1 } else { -1 };
            count >= LEAD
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
                let jury = Jury::draw(&[secret; 32], &epoch);
                assert!(jury.vouches(|peer| peer.0 < rich) && !jury.vouches(|peer| peer.0 >= rich));
            }
        }
    }

    #[test]
    fn a_set_that_changes_little_keeps_its_jury_and_another_secret_does_not() {
        let first = |secret, size| {
            let jury = Jury::draw(&[secret; 32], &epoch(validators(0..size)));
            Vec::from_iter(jury.seats().filter(|peer| peer.0 < 300).take(LEAD as usize))
        };
        assert!(first(1, 300) == first(1, 310) && first(1, 300) != first(2, 300));
    }
}
