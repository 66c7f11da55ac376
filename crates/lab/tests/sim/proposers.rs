//! Several proposers in each slot.

use crate::harness::{plan, run};

/// Ten validators, of which `per_slot` publish 20 kB in each of 12 slots of half a second.
fn several(per_slot: usize, blocks: &str, rest: &str) -> crate::harness::Outcome {
    let blocks = format!("count = 12\nsize_mb = 0.02\nproposers_per_slot = {per_slot}\n{blocks}");
    run(plan(10, &format!("[blocks]\n{blocks}\n[node]\nslot_s = 0.5\n{rest}")))
}

#[test]
fn every_proposers_block_arrives_and_is_certified() {
    for (per_slot, slots) in [(4, "clock"), (10, "clock"), (3, "rounds"), (10, "rounds")] {
        let outcome = several(per_slot, "", &format!("slots = '{slots}'"));
        let summary = outcome.holds(&["P2a", "P2e"]).summary;
        assert_eq!((summary.pairs, summary.undelivered), (12 * per_slot * 9, 0));
        let proposers = summary.proposers.unwrap();
        assert!(proposers.slot_p50_s >= summary.p50_s);
        assert_eq!(proposers.by_proposer.iter().map(|it| it.pairs).sum::<usize>(), summary.pairs);
    }
}

#[test]
fn proposers_that_publish_the_same_bytes_each_get_their_own_certificate() {
    several(4, "content = 'zeros'", "").holds(&["P2a", "P2e"]).delivers_everything();
}

#[test]
fn a_proposer_that_equivocates_harms_only_its_own_blocks() {
    let attackers = "by_attackers = { per_slot = 2, conduct = { equivocate = 3 } }";
    let liars = "[[adversaries]]\nwho = { count = 3 }\ndo = ['honest']";
    let summary = several(6, attackers, liars).holds(&["P2a", "P2e"]).summary;
    assert_eq!((summary.pairs, summary.late), (12 * 4 * 6, 0));
}

#[test]
fn validators_that_lose_their_disks_get_every_proposers_blocks_back() {
    let wipe =
        "[[events]]\nat_s = 2\ndo = 'kill'\nwho = { count = 2 }\nfor_s = 2\ndisk = 'emptied'";
    several(4, "", wipe).holds(&["P2a", "P2e"]).delivers_everything();
}
