//! The proposer's upload bound, and when its own counters may stand in for the bytes on its link.

use super::*;

#[test]
fn p4_holds_to_the_byte() {
    let bound = 240_000 + 230_400;
    assert_eq!(Script::calm().traffic(0, bound).broken(), NONE);
    assert_eq!(Script::calm().traffic(0, bound + 1).broken(), ["P4"]);
}

#[test]
fn p4_takes_the_proposers_counters_only_for_a_shared_window_and_if_they_add_up() {
    let sent = |root_bytes, other_bytes, shared: bool| {
        let mut script = Script::calm();
        script.traffic(0, 1_000_000);
        script.add(T0 + 6.0, 0, Event::ProposerBytes { block: 0, root_bytes, other_bytes });
        if shared {
            script.root = Digest([2; 32]);
            script.ask(3, T0, T0 + 1.0, Answer::Missing);
        }
        script.status("P4")
    };
    assert_eq!(sent(400_000, 590_000, true), Status::Held);
    assert_eq!(sent(400_000, 590_000, false), Status::Broken);
    assert_eq!(sent(400_000, 500_000, true), Status::Broken);
    assert_eq!(sent(600_000, 400_000, true), Status::Broken);
}

#[test]
fn p4_takes_the_proposers_counters_if_the_next_block_began_within_the_window() {
    for (root_bytes, early_ms, is_published, status) in [
        (400_000, 20, true, Status::Held),
        (400_000, 0, true, Status::Broken),
        (400_000, 20, false, Status::Broken),
        (600_000, 20, true, Status::Broken),
    ] {
        let mut script = Script::published("[[blocks.list]]\nslot = 1\nproposer = 1");
        script.run.plan.blocks[1].at -= std::time::Duration::from_millis(early_ms);
        let (start_s, root) = (script.run.plan.blocks[1].at.as_secs_f64(), Digest([2; 32]));
        if is_published {
            script.add(start_s, 1, Event::PubStart { block: 1 });
            let (variant, n, k, digest) = (0, 2, 1, root);
            script.add(start_s, 1, Event::PubRoot { block: 1, variant, root, n, k, digest });
        }
        let other_bytes = 1_000_000 - root_bytes;
        script.traffic(0, 1_000_000);
        script.add(T0 + 6.0, 0, Event::ProposerBytes { block: 0, root_bytes, other_bytes });
        assert_eq!(script.status("P4"), status);
    }
}

#[test]
fn p4_takes_the_proposers_counters_while_a_node_restores_its_custody() {
    for (root_bytes, down_s, status) in [
        (400_000, T0 + 1.0, Status::Held),
        (600_000, T0 + 1.0, Status::Broken),
        (400_000, T0 + 7.0, Status::Broken),
    ] {
        let mut script = Script::calm();
        let other_bytes = 1_000_000 - root_bytes;
        script.traffic(0, 1_000_000).bounce(down_s, 3, DiskState::Emptied);
        script.add(T0 + 6.0, 0, Event::ProposerBytes { block: 0, root_bytes, other_bytes });
        assert_eq!(script.status("P4"), status);
    }
}

#[test]
fn p4_takes_the_proposers_counters_once_a_failed_disk_works_again() {
    for (root_bytes, mended_s, status) in [
        (400_000, T0 + 1.0, Status::Held),
        (600_000, T0 + 1.0, Status::Broken),
        (400_000, T0 + 7.0, Status::Broken),
    ] {
        let mut script = Script::calm();
        let other_bytes = 1_000_000 - root_bytes;
        script.apply(1.0, 3, Action::SetDiskFault(Some(DiskFault::FailedSync)));
        script.apply(mended_s, 3, Action::SetDiskFault(None)).traffic(0, 1_000_000);
        script.add(T0 + 6.0, 0, Event::ProposerBytes { block: 0, root_bytes, other_bytes });
        assert_eq!(script.status("P4"), status);
    }
}

#[test]
fn p4_lets_counters_fall_short_only_if_that_proposer_equivocated_before_the_window_closed() {
    for (root_bytes, equivocator, at_s, status) in [
        (400_000, 0, T0 + 4.0, Status::Held),
        (600_000, 0, T0 + 4.0, Status::Broken),
        (400_000, 1, T0 + 4.0, Status::Broken),
        (400_000, 0, T0 + 7.0, Status::Broken),
    ] {
        let mut script = Script::calm();
        let mut next = script.run.plan.blocks[0].clone();
        (next.slot, next.proposer) = (next.slot + 1, equivocator);
        next.conduct = Conduct::Equivocate(2);
        script.run.plan.blocks.push(next);
        script.add(at_s, equivocator, Event::PubStart { block: 1 }).traffic(0, 1_000_000);
        script.add(T0 + 6.0, 0, Event::ProposerBytes { block: 0, root_bytes, other_bytes: 0 });
        script.root = Digest([2; 32]);
        script.ask(3, T0, T0 + 1.0, Answer::Missing);
        assert_eq!(script.status("P4"), status);
    }
}
