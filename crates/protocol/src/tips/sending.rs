//! Sends each child the latest tips of the keys that it wants.

use swell_types::Time;
use swell_types::wire::tips::{MAX_TIPS, Tips};
use swell_types::wire::{Field, List, MAX_PACKET_BYTES};

use super::Cx;
use super::board::Board;
use crate::relay::{RETRY, Relay};

/// The times of the tips of slots and of sets that a child was sent last.
pub type Sent = [Option<u64>; 2];

/// Sends each child the tips that it lacks, and says when those that must wait may go.
pub fn send(cx: &mut Cx, relay: &mut Relay<Sent>, board: &Board) -> Time {
    let mut next_at = Time::NEVER;
    for (peer, child) in relay.open_children() {
        loop {
            let unsent = child.in_turn().flat_map(|(key, sent)| {
                let tips = board.tips(cx.now, key).into_iter().zip(*sent).enumerate();
                tips.filter_map(|(kind, (tip, sent))| {
                    Some((kind, tip.filter(|it| Some(it.time_ms) != sent)?))
                })
            });
            let mut bytes = 0;
            let batch = Vec::from_iter(unsent.take(MAX_TIPS).take_while(|it| {
                let is_first = bytes == 0;
                bytes += it.1.encoded().len();
                is_first || bytes <= MAX_PACKET_BYTES / 4
            }));
            let Some(&(_, last)) = batch.last() else { break };
            let message =
                Tips::Latest { tips: List(batch.iter().map(|it| it.1.clone()).collect()) };
            if !child.allowance.try_spend(cx.now, message.price()) {
                next_at = cx.now + RETRY;
                break;
            }
            for (kind, tip) in batch {
                child.wanted.entry(tip.signer).and_modify(|sent| sent[kind] = Some(tip.time_ms));
            }
            child.next = last.signer;
            cx.send(peer, message);
        }
    }
    next_at
}
