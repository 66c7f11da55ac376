//! A sequential test on a secret sample of validators, drawn by stake with replacement.
//!
//! The draws are fixed before anybody answers. Going through them in order, a draw counts +1 if its
//! validator has answered and -1 otherwise. The sample is *carried* if the sum ever reaches [`LEAD`].
//! If only liars answer, -1 is twice as likely as +1, and such a random walk reaches `LEAD` with a
//! probability of 2^-`LEAD`, whenever the liars answer and whomever they delay.
//!
//! The node's own draws count -1. A node with much stake would therefore never get ahead, so it may
//! instead test the other draws alone, with a Chernoff bound.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use crate::{Epoch, PeerId};

/// Liars with a third of the stake reach this lead in one sample of 16 million.
const LEAD: i32 = 24;
/// With a third of the stake silent, this many draws are too few in one sample of 70,000.
const DRAWS: usize = 256;
/// With a smaller share of the stake, a node's own draws hardly slow the walk.
const RICH_SHARE: f64 = 0.05;

#[derive(Clone, Debug)]
pub(super) struct Sample {
    draws: Arc<[PeerId]>,
    me: Option<PeerId>,
    own_share: f64,
}

impl Sample {
    /// Each validator is a Poisson process whose rate is its stake, and the draws are the first arrivals.
    /// A set that changes little therefore keeps most of its sample.
    pub fn draw(secret: &[u8; 32], epoch: &Epoch, me: Option<PeerId>) -> Self {
        let key = blake3::derive_key("swell 1 quorum sample", secret);
        let next = |peer: PeerId, turn: u32, after: f64| {
            let hash =
                blake3::keyed_hash(&key, [peer.0, turn].map(u32::to_le_bytes).as_flattened());
            let number = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32"));
            let wait = -((number as f64 + 1.0) / 2f64.powi(64)).ln() / epoch.stake(peer) as f64;
            // Positive floats are ordered as their bits are.
            Reverse(((after + wait).to_bits(), peer, turn))
        };
        let staked = super::validators(epoch).filter(|&peer| epoch.stake(peer) > 0);
        let mut arrivals = BinaryHeap::from_iter(staked.map(|peer| next(peer, 0, 0.0)));
        let draws = std::iter::from_fn(|| {
            let Reverse((at, peer, turn)) = arrivals.pop()?;
            arrivals.push(next(peer, turn + 1, f64::from_bits(at)));
            Some(peer)
        });
        let own_share = me.map_or(0, |me| epoch.stake(me)) as f64 / epoch.total_stake() as f64;
        Self { draws: draws.take(DRAWS).collect(), me, own_share }
    }

    pub fn draws(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.draws.iter().copied()
    }

    pub fn is_carried(&self, has_answered: impl Fn(PeerId) -> bool) -> bool {
        let mut sum = 0;
        let has_lead = self.draws().any(|peer| {
            sum += if Some(peer) != self.me && has_answered(peer) { 1 } else { -1 };
            sum >= LEAD
        });
        has_lead || (self.own_share >= RICH_SHARE && self.exceeds_liars(has_answered))
    }

    /// True if some prefix of the others' draws has more answers than liars could have been given.
    /// Liars pass in any prefix as seldom as they reach [`LEAD`].
    fn exceeds_liars(&self, has_answered: impl Fn(PeerId) -> bool) -> bool {
        let liars = 1.0 / (3.0 * (1.0 - self.own_share));
        let bits = |draws: f64, expected: f64| draws * (draws.max(1.0) / expected).log2();
        let (mut answered, mut silent) = (0.0, 0.0);
        self.draws().filter(|&peer| Some(peer) != self.me).any(|peer| {
            *(if has_answered(peer) { &mut answered } else { &mut silent }) += 1.0;
            let all = answered + silent;
            let expected = liars * all;
            answered > expected
                && bits(answered, expected) + bits(silent, all - expected)
                    >= f64::from(LEAD) + (DRAWS as f64).log2()
        })
    }
}
