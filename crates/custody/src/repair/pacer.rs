//! Keeps the ledger's requests within half of each link's rate limit.

use std::collections::BTreeMap;

use swell_types::PeerId;
use swell_types::wire::repair::Repair;

use crate::cx::Cx;

/// The price that may go to one peer between two ticks.
const PRICE_PER_TICK: usize = 24;
/// A link with so many queued messages gets no more for now.
const MAX_BACKLOG: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Pacer {
    spent: BTreeMap<PeerId, usize>,
}

impl Pacer {
    pub fn on_tick(&mut self, cx: &Cx) {
        let clogged = cx.links.all.iter().filter(|link| link.backlog >= MAX_BACKLOG);
        self.spent = clogged.map(|link| (link.peer, usize::MAX)).collect();
    }

    pub fn is_clogged(&self, peer: PeerId) -> bool {
        self.spent.get(&peer) == Some(&usize::MAX)
    }

    /// The price that may still go to a peer before the next tick.
    pub fn left(&self, peer: PeerId) -> usize {
        PRICE_PER_TICK.saturating_sub(self.spent.get(&peer).copied().unwrap_or(0))
    }

    pub fn is_half_spent(&self, peer: PeerId) -> bool {
        self.left(peer) <= PRICE_PER_TICK / 2
    }

    /// Sends a request if the link can take it, and says whether it did.
    pub fn send(&mut self, cx: &mut Cx, peer: PeerId, message: Repair) -> bool {
        let is_affordable = message.price() <= self.left(peer);
        if is_affordable {
            *self.spent.entry(peer).or_default() += message.price();
            cx.send(peer, message);
        }
        is_affordable
    }
}
