//! What changes for a block whose items went ahead or were known, and what does not.

use super::*;

/// The calm run, as if its block had been made of items in this way.
fn calm_with(change: impl FnOnce(&mut Items)) -> Script {
    let (mut script, mut items) = (Script::calm(), Items::default());
    change(&mut items);
    script.run.plan.blocks[0].items = Some(items);
    script
}

fn ahead(block: usize, unused_bytes: u64, error: Option<&str>) -> Event {
    Event::Ahead { block, item_bytes: 90_000, unused_bytes, error: error.map(String::from) }
}

#[test]
fn p4_counts_into_the_block_only_the_unused_items_that_the_node_took() {
    let bound = 360_000 + 217_600;
    for (sent, error, status) in [
        (bound, None, Status::Held),
        (bound + 1, None, Status::Broken),
        (240_001 + 230_400, Some("out of turn"), Status::Broken),
    ] {
        let mut script = calm_with(|items| items.ahead = true);
        script.add(T0 - 1.0, 0, ahead(0, 50_000, error)).traffic(0, sent);
        assert_eq!(script.status("P4"), status);
    }
}

#[test]
fn p4_takes_a_plain_proposers_counters_only_if_other_items_went_ahead_in_its_window() {
    for (slot, root_bytes, error, status) in [
        (1, 400_000, None, Status::Held),
        (1, 600_000, None, Status::Broken),
        (1, 400_000, Some("out of turn"), Status::Broken),
        (2, 400_000, None, Status::Broken),
    ] {
        let next = format!("[[blocks.list]]\nslot = {slot}\nproposer = 1\nitems.ahead = true");
        let mut script = Script::published(&next);
        let (opens, other_bytes) = (script.run.plan.blocks[1].rounds()[0], 1_000_000 - root_bytes);
        assert_eq!(script.run.plan.blocks[0].at.as_secs_f64(), T0);
        script.add(opens.as_secs_f64(), 1, ahead(1, 0, error)).traffic(0, 1_000_000);
        script.add(T0 + 6.0, 0, Event::ProposerBytes { block: 0, root_bytes, other_bytes });
        assert_eq!(script.status("P4"), status);
    }
}

#[test]
fn p2a_gives_only_an_empty_cache_more_time_and_only_for_public_items() {
    for (public, node, after_s, status) in [
        (0.7, 1, 2.29, Status::Held),
        (0.7, 1, 2.31, Status::Broken),
        (0.7, 3, 2.01, Status::Broken),
        (0.0, 1, 2.01, Status::Broken),
    ] {
        let mut script = calm_with(|items| (items.public, items.empty_caches) = (public, 0.25));
        let available = script.available;
        script.forget(node).ask(node, T0, T0 + after_s, available);
        assert_eq!(script.status("P2a"), status);
    }
}
