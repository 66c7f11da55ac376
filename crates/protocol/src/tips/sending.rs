//! Sends each child the latest tips of the keys that it wants.

use swell_types::Time;
use swell_types::wire::tips::{MAX_TIPS, Tip, Tips};
use swell_types::wire::{Field, List, MAX_PACKET_BYTES};

use super::Cx;
use super::board::Board;
use crate::relay::{Child, Cost, Relay};

/// The times of the tips of slots and of sets that a child was sent last.
pub type Sent = [Option<u64>; 2];

/// Sends each child the tips that it lacks, and says when those that must wait may go.
pub fn send(cx: &mut Cx, relay: &mut Relay<Sent>, board: &Board) -> Time {
    let now = cx.now;
    let next = |child: &Child<Sent>| {
        let batch = unsent(now, child, board);
        batch.first()?;
        let message = Tips::Latest { tips: List(batch.iter().map(|it| it.1.clone()).collect()) };
        let cost = Cost { price: message.price(), bytes: message.encoded().len() };
        Some(((batch, message), cost))
    };
    relay.serve(now, next, |peer, child, (batch, message)| {
        for (kind, tip) in batch {
            child.wanted.entry(tip.signer).and_modify(|sent| sent[kind] = Some(tip.time_ms));
            child.next = tip.signer;
        }
        cx.send(peer, message);
    })
}

/// As many of the tips that a child lacks as fit in one message, each with its kind.
fn unsent<'a>(now: Time, child: &Child<Sent>, board: &'a Board) -> Vec<(usize, &'a Tip)> {
    let unsent = child.in_turn().flat_map(|(key, sent)| {
        let tips = board.tips(now, key).into_iter().zip(*sent).enumerate();
        tips.filter_map(|(kind, (tip, sent))| {
            Some((kind, tip.filter(|it| Some(it.time_ms) != sent)?))
        })
    });
    let mut bytes = 0;
    Vec::from_iter(unsent.take(MAX_TIPS).take_while(|it| {
        let is_first = bytes == 0;
        bytes += it.1.encoded().len();
        is_first || bytes <= MAX_PACKET_BYTES / 4
    }))
}
