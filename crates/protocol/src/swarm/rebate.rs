//! Keeping the counts of bytes true when packets share a datagram.
//!
//! Each packet is counted with a datagram's framing, and only afterwards does the transport know how
//! many it needed. What it saved is given back to the packets of that batch, shortest first. A total
//! never falls, so a purpose's part comes off its next packets. The pacer and the proposer's ledger
//! get nothing back: they are safe for erring high.

use super::Swarm;
use crate::Purpose;
use crate::wire::FRAMING_BYTES;

/// A driver polls until there is nothing more, which pacing brings about long before this.
const MAX_BATCH_PACKETS: usize = 4096;

#[derive(Default)]
pub(super) struct Rebates {
    /// The last packets that left together: wire bytes, purpose, and their block's alias.
    batch: Vec<(usize, Purpose, Option<u16>)>,
    is_batch_over: bool,
    /// By how much each purpose's total is too high.
    owed: [usize; Purpose::Transport as usize + 1],
}

impl Rebates {
    /// Notes bytes that were sent, and gives what they add to their purpose's total.
    pub fn count(&mut self, purpose: Purpose, alias: Option<u16>, wire_bytes: usize) -> usize {
        if purpose != Purpose::Transport {
            if std::mem::take(&mut self.is_batch_over) || self.batch.len() >= MAX_BATCH_PACKETS {
                self.batch.clear();
            }
            self.batch.push((wire_bytes, purpose, alias));
        }
        let owed = &mut self.owed[purpose as usize];
        let repaid = wire_bytes.min(*owed);
        *owed -= repaid;
        wire_bytes - repaid
    }

    pub fn end_batch(&mut self) {
        self.is_batch_over = true;
    }
}

impl Swarm {
    pub(super) fn rebate(&mut self, mut saved_bytes: usize) {
        let Rebates { batch, owed, .. } = &mut self.rebates;
        // The shortest are the likeliest to have shared.
        batch.sort_unstable_by_key(|&(wire_bytes, ..)| wire_bytes);
        for (_, purpose, alias) in batch.drain(..) {
            let part = saved_bytes.min(FRAMING_BYTES);
            saved_bytes -= part;
            owed[purpose as usize] += part;
            if let Some(transfer) = self.transfers.iter_mut().find(|t| Some(t.alias) == alias) {
                transfer.sent_bytes = transfer.sent_bytes.saturating_sub(part as u64);
            }
        }
    }
}
