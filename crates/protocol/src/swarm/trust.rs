//! What this node has seen for itself of its peers' willingness to serve.
//!
//! Withholding cannot be proved, so it is never punished, only avoided. Nobody's word about a third
//! party counts, so liars cannot steer a node towards themselves or away from the honest.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{PeerId, Time};

/// A judgement is forgotten after this long.
const MEMORY: Duration = Duration::from_secs(600);
/// What a withholding provider or entry costs, in the milliseconds of [`cost`](super::cost). A liar
/// can claim to be idle, so a record of service must be worth more than any such claim.
const WITHHOLDER_MS: f64 = 800.0;
/// One bad experience may be bad luck, and says nothing about strangers.
const BAD_LUCK: usize = 1;

#[derive(Default)]
pub(super) struct Trust {
    /// Whether each judged peer served, and when it was judged.
    judged: BTreeMap<PeerId, (bool, Time)>,
    /// The chance that a peer that has not been judged withholds.
    suspicion: f64,
}

impl Trust {
    /// It has delivered its share of a block.
    pub fn commend(&mut self, now: Time, peer: PeerId) {
        self.judged.insert(peer, (true, now));
    }

    /// It did not send what another member of its lane could.
    pub fn blame(&mut self, now: Time, peer: PeerId) {
        self.judged.insert(peer, (false, now));
    }

    /// Forgets old judgements, and brings the suspicion of strangers up to date.
    pub fn forgive(&mut self, now: Time) {
        self.judged.retain(|_, (_, at)| now - *at < MEMORY);
        let blamed = self.judged.values().filter(|(served, _)| !served).count();
        self.suspicion = blamed.saturating_sub(BAD_LUCK) as f64 / (self.judged.len() + 1) as f64;
    }

    pub fn is_blamed(&self, peer: PeerId) -> bool {
        self.judged.get(&peer).is_some_and(|(served, _)| !served)
    }

    /// The delay to be expected from relying on this peer.
    pub fn risk_ms(&self, peer: PeerId) -> f64 {
        let chance = |&(served, _): &(bool, Time)| if served { 0.0 } else { 1.0 };
        WITHHOLDER_MS * self.judged.get(&peer).map_or(self.suspicion, chance)
    }
}
