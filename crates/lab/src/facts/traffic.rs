//! Which block the bytes on a receiver's link are charged to.
//!
//! The shaper cannot see into packets, so bytes are charged by time: to the latest block that has
//! been published, for one window at most. Each byte is then counted once, however short the slots
//! are. When blocks overlap, the end of one is charged to the next, which leaves the means right.
//! The bound on the proposer is stricter, and uses the whole window; see `upload`.

use super::{Facts, Publish};
use crate::history::TRAFFIC_WINDOW_S;

/// What one validator's link carried for one block.
pub(crate) struct Charged {
    pub egress_bytes: u64,
    pub ingress_bytes: u64,
    /// The time over which they were counted.
    pub span_s: f64,
}

impl Facts<'_> {
    /// A validator's traffic from the start of a publish until the next one, or the window's end.
    pub fn charged(&self, block: usize, validator: usize) -> Option<Charged> {
        let publish = &self.publishes[block];
        let &(egress_bytes, ingress_bytes) = publish.traffic.get(&validator)?;
        let mut charged = Charged { egress_bytes, ingress_bytes, span_s: TRAFFIC_WINDOW_S };
        if let Some(next) = self.next_sent(block)
            && let Some(from) = publish.traffic_before.get(&validator)
            && let Some(until) = next.traffic_before.get(&validator)
        {
            charged.egress_bytes = egress_bytes.min(until.0.saturating_sub(from.0));
            charged.ingress_bytes = ingress_bytes.min(until.1.saturating_sub(from.1));
            charged.span_s = TRAFFIC_WINDOW_S.min(next.start_s - publish.start_s);
        }
        Some(charged)
    }

    /// The next block that went out. One whose proposer was down put nothing on the links.
    fn next_sent(&self, block: usize) -> Option<&Publish> {
        let mut later = self.plan.blocks.iter().zip(&self.publishes).skip(block + 1);
        let sent = later.find(|(planned, publish)| {
            let at_s = publish.start_s;
            publish.root.is_some() && self.lives[planned.proposer].live(at_s, at_s)
        });
        sent.map(|(_, publish)| publish)
    }
}
