//! Which block the bytes on a receiver's link are charged to.
//!
//! The shaper cannot see into packets, so bytes are charged by time: to the latest block that has
//! been published or had items sent ahead, for its window at most. Each byte is then counted once,
//! however short the slots are. When blocks overlap, the end of one is charged to the next, which leaves the means right.
//! The bound on the proposer is stricter, and uses the whole window; see `upload`.

use super::Facts;

/// What one validator's link carried for one block.
pub(crate) struct Charged {
    pub egress_bytes: u64,
    pub ingress_bytes: u64,
    /// The time over which they were counted.
    pub span_s: f64,
}

impl Facts<'_> {
    /// A validator's traffic from the start of a block's window until the next one's, or its end. It is unknown if
    /// the next begins within the window and has no sample, as near the end of a run: the window would hold later blocks too.
    pub fn charged(&self, block: usize, validator: usize) -> Option<Charged> {
        let publish = &self.publishes[block];
        let &(egress_bytes, ingress_bytes) = publish.traffic.get(&validator)?;
        let window = &publish.window;
        let mut charged =
            Charged { egress_bytes, ingress_bytes, span_s: window.end - window.start };
        let next = self.next_sent[block].map(|next| &self.publishes[next]);
        if let Some(next) = next.filter(|next| next.window.start < window.end)
            && let Some(from) = publish.traffic_before.get(&validator)
        {
            let until = next.traffic_before.get(&validator)?;
            charged.egress_bytes = egress_bytes.min(until.0.saturating_sub(from.0));
            charged.ingress_bytes = ingress_bytes.min(until.1.saturating_sub(from.1));
            charged.span_s = charged.span_s.min(next.window.start - window.start);
        }
        Some(charged)
    }

    /// For each block, the next that went out. One whose proposer was down put nothing on the links.
    pub(super) fn successors(&self) -> Vec<Option<usize>> {
        let start_s = |block: usize| self.publishes[block].window.start;
        let mut order = Vec::from_iter(0..self.publishes.len());
        order.sort_by(|&a, &b| start_s(a).total_cmp(&start_s(b)));
        let (mut successors, mut next) = (vec![None; order.len()], None);
        for block in order.into_iter().rev() {
            successors[block] = next;
            let (publish, proposer) = (&self.publishes[block], self.plan.blocks[block].proposer);
            let is_up = self.lives[proposer].live(publish.start_s, publish.start_s);
            if publish.ahead_s.is_some() || (publish.root.is_some() && is_up) {
                next = Some(block);
            }
        }
        successors
    }
}
