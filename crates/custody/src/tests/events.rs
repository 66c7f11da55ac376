//! A custody event with no slot promises a retention from the moment at which it is raised.

use super::*;

/// Takes node 0's events, and says whether one of them was a custody event with no slot.
fn has_promised(net: &mut Net) -> bool {
    let events = std::mem::take(&mut net.nodes[0].events);
    events.iter().any(|event| matches!(event, Event::Custody { has_header: false, .. }))
}

fn is_listed_to_the_end(net: &mut Net, root: Root) -> bool {
    net.run(5);
    net.advance(99);
    net.run(5);
    !net.listing(0, root).unwrap().chunks.is_empty()
}

#[test]
fn a_pin_that_is_fetched_again_promises_no_more_than_it_keeps() {
    for (slots_later, is_behind) in [(1, false), (50, false), (2, true), (50, true)] {
        let mut net = Net::new(4, 0, only_slots_count);
        let root = supplied(&mut net, [0, 1]);
        assert!(has_promised(&mut net));
        net.run(5);
        net.slot += slots_later;
        (usize::from(is_behind)..4).for_each(|node| net.tell(node, net.slot));
        net.delete_directory(0);
        assert!(net.run_until(30, |net| net.hold([0], root)));
        let is_kept = !has_promised(&mut net) || is_listed_to_the_end(&mut net, root);
        assert!(is_kept, "{slots_later} slots later, behind: {is_behind}");
    }
}

#[test]
fn a_fetched_block_is_kept_for_a_retention_from_its_slow_save() {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = supplied(&mut net, [1]);
    net.nodes[0].stalled_jobs = Some(Vec::new());
    net.input(0, crate::Input::Fetch(root, net.now + std::time::Duration::from_secs(5)));
    net.run(5);
    net.advance(20);
    net.release(0);
    assert!(has_promised(&mut net));
    assert!(is_listed_to_the_end(&mut net, root));
}

#[test]
fn an_expired_slot_is_not_announced_again_while_later_slots_have_its_bytes() {
    let mut net = Net::new(4, 0, by_default);
    let (root, first) = (published(&mut net, 0..4), net.slot);
    net.run(5);
    (2..4).for_each(|node| net.stop(node));
    for _ in 0..13 {
        net.advance(10);
        net.publish(root, 0..2);
        net.run(60);
    }
    (2..4).for_each(|node| net.start(node));
    net.run(30);
    let is_first = |it: &&Event| matches!(it, Event::Announced(header, _) if header.slot == first);
    assert_eq!(net.nodes[1].events.iter().filter(is_first).count(), 1);
}
