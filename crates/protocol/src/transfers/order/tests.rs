use super::Kind::{Contested, Current, Neighbour, Old};
use super::*;

fn block(kind: Kind, due_bytes: usize, sent_bytes: usize, yielded_bytes: usize) -> Contender {
    Contender { kind, due_bytes, progress: Progress { sent_bytes, yielded_bytes } }
}

/// The places of the blocks that may send, of these, which came in this order.
fn senders(all: &[Contender]) -> Vec<usize> {
    let waits =
        |at: usize| must_wait(all[..at].iter().copied(), all[at], all[at + 1..].iter().copied());
    (0..all.len()).filter(|&at| !waits(at)).collect()
}

#[test]
fn the_current_block_yields_only_to_one_that_is_further_along() {
    let current = block(Current, 100, 10, 0);
    assert_eq!(senders(&[block(Neighbour, 200, 110, 0), current]), [0]);
    assert_eq!(senders(&[block(Neighbour, 200, 109, 0), current]), [1]);
    assert_eq!(senders(&[block(Neighbour, 200, 0, 0), current, block(Neighbour, 9, 0, 0)]), [2]);
}

#[test]
fn the_current_block_yields_three_quarters_of_its_size_at_most() {
    let late = block(Neighbour, 100, 99, 0);
    assert_eq!(senders(&[late, block(Current, 100, 0, 74)]), [0]);
    assert_eq!(senders(&[late, block(Current, 100, 0, 75)]), [1]);
}

#[test]
fn a_block_that_has_sent_well_over_its_due_goes_first_no_longer() {
    let current = block(Current, 100, 0, 0);
    assert_eq!(senders(&[block(Neighbour, 100, 119, 0), current]), [0]);
    assert_eq!(senders(&[block(Neighbour, 100, 120, 0), current]), [1]);
}

#[test]
fn other_live_blocks_go_in_the_order_of_their_coming_and_before_contested_and_old_ones() {
    let [live, contested, old] = [Neighbour, Contested, Old].map(|kind| block(kind, 9, 0, 0));
    assert_eq!(senders(&[old, contested, block(Neighbour, 99, 0, 0), live]), [2]);
    assert_eq!(senders(&[contested, block(Current, 99, 0, 0)]), [1]);
    assert_eq!(senders(&[old, contested, contested]), [1, 2]);
    assert_eq!(senders(&[old, old]), [0, 1]);
}
