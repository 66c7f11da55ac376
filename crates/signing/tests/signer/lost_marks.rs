//! A voter that has lost its marks, or may have, gives no slot to a second process. Its votes count again afterwards.

use super::*;

impl Net {
    /// Starts a process on a node's host. It reads these files, or an empty directory.
    fn start_with(&mut self, index: usize, disk: Option<&Node>) {
        self.wipe(index);
        let grants = disk.and_then(|it| it.grants.clone());
        let Node { signer, members, .. } = &mut self.nodes[index];
        signer.on_grant_news(self.now, members, &GrantNews::Read(grants));
        self.tell(index, self.slot);
    }

    fn link_all(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let nodes = Vec::from_iter(nodes);
        for (at, &one) in nodes.iter().enumerate() {
            self.link(one, nodes[at + 1..].iter().copied());
        }
    }

    fn isolate(&mut self, index: usize) {
        (0..self.nodes.len()).filter(|&it| it != index).for_each(|it| self.cut(index, it));
    }

    /// The first of so many slots that node 0 signs, as the chain goes on.
    fn first_signed(&mut self, count: u64) -> Option<Slot> {
        (self.slot..self.slot + count).find(|&slot| {
            self.begin(slot);
            self.run(2.0);
            self.signs(slot)
        })
    }
}

/// All validators have begun with empty disks, and have met.
fn launched(size: usize, follows_clock: bool) -> Net {
    let mut net = Net::with(size, size, follows_clock);
    (0..size).for_each(|index| net.start_with(index, None));
    net.link_all(0..size);
    net.run(10.0);
    net
}

/// Node 0 signs slot 20 with the votes of the first half of its voters and one more, which is given.
fn signs_with_bare_majority(net: &mut Net) -> usize {
    let (size, shared) = (net.nodes.len(), net.nodes.len() / 2);
    (shared + 1..size).for_each(|it| net.cut(0, it));
    net.begin(20);
    net.run(1.0);
    assert!(net.signs(20));
    shared
}

/// Node 0 starts on an empty disk. Its peers' grants withhold nothing, so only their votes can refuse a slot.
fn start_again_by_votes_alone(net: &mut Net) {
    net.start_with(0, None);
    net.tamper = Box::new(|_, message| {
        if let Signing::Terms { terms: wire::grants::Terms::Granted { offer } } = message {
            offer.taken = Default::default();
            offer.predecessor.iter_mut().for_each(|it| it.guess = Default::default());
        }
    });
}

#[test]
fn a_voter_that_loses_its_marks_frees_no_slot() {
    let mut net = Net::with(4, 4, false);
    net.begin(10);
    net.link(0, 1..3);
    net.run(12.0);
    assert!(net.signs(10));
    [0, 2].into_iter().for_each(|index| net.start_with(index, None));
    net.begin(10);
    net.link(0, 1..4);
    net.run(30.0);
    assert!(!net.signs(10), "it would sign again");
}

#[test]
fn a_wiped_or_restored_voter_frees_no_slot_and_votes_on_later_ones() {
    for size in [4, 12] {
        for (is_restored, are_all_up) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let mut net = launched(size, false);
            // The backup is of a stopped node, and is put back in place.
            net.stop(size / 2);
            let backup = net.nodes[size / 2].clone();
            net.start_with(size / 2, Some(&backup));
            net.link_all(0..size);
            net.run(10.0);
            let shared = signs_with_bare_majority(&mut net);
            net.start_with(shared, is_restored.then_some(&backup));
            start_again_by_votes_alone(&mut net);
            let up = Vec::from_iter((0..size).filter(|&it| are_all_up || it != 1));
            net.isolate(1);
            net.link_all(up);
            net.run(30.0);
            let expected = if are_all_up || size > 4 { 22 } else { 24 };
            assert_eq!(net.first_signed(6), Some(expected), "{size} {is_restored} {are_all_up}");
        }
    }
}

#[test]
fn a_voter_that_crashes_while_it_votes_from_memory_frees_no_slot() {
    let mut net = launched(4, false);
    let synced = net.nodes[2].clone();
    net.nodes[2].is_stalled = true;
    net.cut(0, 3);
    net.begin(20);
    net.run(2.0);
    assert!(net.signs(20));
    net.start_with(2, Some(&synced));
    start_again_by_votes_alone(&mut net);
    net.link_all(0..4);
    net.run(30.0);
    assert_eq!(net.first_signed(6), Some(22));
}

#[test]
fn a_spare_that_becomes_active_frees_no_slot() {
    let mut net = launched(4, false);
    let mut spare = net.process(2);
    spare.signer.on_grant_news(net.now, &spare.members, &GrantNews::Read(None));
    twins::meet(&mut net.nodes[2], &mut spare, net.now);
    signs_with_bare_majority(&mut net);
    net.isolate(1);
    net.wipe(2);
    net.nodes[2] = spare;
    start_again_by_votes_alone(&mut net);
    net.begin(20);
    net.run(4.0);
    net.promote(2);
    net.link_all([0, 2, 3]);
    net.run(60.0);
    assert_eq!(net.first_signed(6), Some(24));
}

#[test]
fn a_network_that_is_wiped_one_node_after_another_keeps_its_told_slot() {
    for size in [2, 3, 4, 12] {
        let mut net = launched(size, false);
        net.show(9, 1..size);
        for index in (1..size).chain(1..size) {
            net.start_with(index, None);
            net.link_all(0..size);
            net.run(5.0);
        }
        assert_eq!([10, 11].map(|slot| net.signs(slot)), [true; 2], "{size}");
        // Nothing of the gaps is left on the disks either.
        (0..size).for_each(|index| net.restart(index));
        net.begin(12);
        net.link_all(0..size);
        net.run(5.0);
        assert!(net.signs(12), "{size}");
    }
}

#[test]
fn voters_that_lose_their_disks_together_vote_again_after_their_gaps_and_restarts() {
    for follows_clock in [false, true] {
        let mut net = launched(4, follows_clock);
        net.show(9, 1..4);
        (1..3).for_each(|index| net.start_with(index, None));
        net.link_all(0..4);
        net.run(30.0);
        (0..3).for_each(|index| net.restart(index));
        net.link_all(0..4);
        net.begin(13);
        net.run(30.0);
        assert!(!net.signs(13));
        assert_eq!(net.nodes[0].is_ready(net.now), !follows_clock);
        assert!(net.first_signed(4).is_some(), "{follows_clock}");
    }
}

#[test]
fn a_new_host_whose_last_may_run_votes_once_it_is_promoted_or_all_have_answered() {
    for is_promoted in [false, true] {
        let mut net = launched(4, false);
        net.isolate(1);
        net.wipe(2);
        net.nodes[2] = net.process(2);
        let Node { signer, members, .. } = &mut net.nodes[2];
        signer.on_grant_news(net.now, members, &GrantNews::Read(None));
        net.begin(20);
        net.link_all([0, 2, 3]);
        net.run(60.0);
        net.restart(2);
        net.link_all([0, 2, 3]);
        net.begin(30);
        assert_eq!(net.first_signed(10), None);
        assert!(net.nodes[2].signer.withholds_votes());
        if is_promoted {
            net.promote(2);
        } else {
            net.link(2, [1]);
            net.run(30.0);
        }
        assert!(net.first_signed(6).is_some() && !net.nodes[2].signer.withholds_votes());
    }
}

#[test]
fn one_liar_opens_no_gap_at_a_launch_or_a_restart() {
    use wire::grants::Terms;
    let mut net = Net::with(4, 4, false);
    net.tamper = Box::new(|from, message| match message {
        Signing::Answer { .. } | Signing::Terms { .. } | Signing::Claim { .. } => {}
        Signing::Ask { .. } | Signing::Confirmed { .. } => {}
        _ if from == 3 => *message = Signing::Kept,
        _ => {}
    });
    let lie = Terms::Held { process: [7; 8], left_in: 10, is_guarded: false };
    for slot in [10, 12] {
        net.slot = slot;
        for index in 0..3 {
            let last = net.nodes[index].clone();
            net.start_with(index, Some(&last));
        }
        net.link_all(0..4);
        for index in 0..3 {
            let message = Box::new(Signing::Terms { terms: lie }.into());
            net.report(index, Report::Message(PeerId(3), message));
        }
        net.run(5.0);
        assert!(net.signs(slot), "{slot}");
    }
}

/// With a shared guard, a twin can take the key and die while this process's grants still last.
#[test]
fn a_voter_that_keeps_its_grants_opens_a_gap_once_honest_peers_name_a_new_holder() {
    use wire::grants::{Offer, Predecessor, Rival, Terms};
    for (witnesses, signs) in [(vec![0], true), (vec![0, 3], false)] {
        let mut net = launched(4, false);
        net.restart(0);
        net.begin(10);
        net.link_all(0..4);
        net.run(5.0);
        net.isolate(1);
        let (guess, rival) = (Default::default(), Rival::Stopped);
        let twin = Predecessor { process: [7; 8], left_in: 10, guess, is_elsewhere: false, rival };
        let offer = Offer { predecessor: Some(twin), ..Offer::default() };
        for &peer in &witnesses {
            net.cut(2, peer);
            net.link(2, [peer]);
            let terms = Signing::Terms { terms: Terms::Granted { offer } };
            net.report(2, Report::Message(PeerId(peer as u32), Box::new(terms.into())));
        }
        net.run(2.0);
        net.begin(12);
        net.run(2.0);
        assert_eq!(net.signs(12), signs);
        assert!(net.first_signed(4).is_some());
    }
}

#[test]
fn a_restart_beside_a_silent_spare_withholds_no_vote_while_most_with_addresses_are_down() {
    let mut net = Net::with(10, 5, true);
    net.link_all(0..10);
    net.run(10.0);
    let mut spare = net.process(9);
    twins::meet(&mut net.nodes[9], &mut spare, net.now);
    net.run(1.0);
    (2..5).for_each(|index| net.isolate(index));
    net.restart(9);
    net.link_all([0, 1, 5, 6, 7, 8, 9]);
    net.run(15.0);
    assert!(!net.nodes[9].signer.withholds_votes());
    net.begin(20);
    assert!(net.first_signed(3).is_some());
}

#[derive(Clone, Copy, Debug, Default)]
struct Restore {
    is_copy: bool,
    follows_stop: bool,
    /// Node 0 is restored in place too, and not emptied.
    is_key_restored: bool,
    is_witness_down: bool,
}

impl Restore {
    /// Node 0 signs slot 20 and loses that, and validator 2 is restored. Validator 3 has been down since before the backup, so
    /// only validator 1 knows of a later process. Gives the first slot that node 0 signs then.
    fn first_signed(self) -> Option<Slot> {
        let mut net = launched(4, false);
        net.isolate(3);
        let [key, mut backup] = [0, 2].map(|index| {
            net.stop(index);
            net.nodes[index].clone()
        });
        [0, 2].into_iter().for_each(|index| net.restart(index));
        net.link_all(0..3);
        net.run(10.0);
        signs_with_bare_majority(&mut net);
        if self.follows_stop {
            net.stop(2);
        }
        backup.grants.iter_mut().filter(|_| self.is_copy).for_each(|it| it.origin = [1; 4]);
        net.start_with(2, Some(&backup));
        start_again_by_votes_alone(&mut net);
        if self.is_key_restored {
            net.start_with(0, Some(&key));
        }
        net.link_all([0, 2, 3]);
        if !self.is_witness_down {
            net.link(1, [2, 3]);
        }
        net.run(30.0);
        net.first_signed(6)
    }
}

#[test]
fn a_restored_voter_frees_no_slot_though_only_one_peer_knows_of_its_later_process() {
    for (is_copy, is_key_restored) in [(false, false), (true, false), (true, true)] {
        for follows_stop in [false, true] {
            let restore = Restore { is_copy, follows_stop, is_key_restored, ..Restore::default() };
            assert_eq!(restore.first_signed(), Some(22), "{restore:?}");
        }
    }
}

#[test]
#[should_panic(expected = "it would sign again")]
fn known_issue_a_restore_that_no_peer_in_reach_knows_of_frees_no_slot() {
    let restore = Restore { is_witness_down: true, ..Restore::default() };
    assert_ne!(restore.first_signed(), Some(20), "it would sign again");
}

#[test]
#[should_panic(expected = "it would sign again")]
fn known_issue_a_restore_in_place_that_most_peers_deny_frees_no_slot() {
    let restore = Restore { is_key_restored: true, ..Restore::default() };
    assert_ne!(restore.first_signed(), Some(20), "it would sign again");
}

/// The liar gives no vote and no copy, so node 0 needs validator 2.
#[test]
fn one_liar_costs_turns_only_if_a_peer_has_changed_its_disk_during_a_restart() {
    use wire::grants::Terms;
    let mut net = launched(4, false);
    net.tamper = Box::new(|from, message| match message {
        Signing::Answer { .. } | Signing::Terms { .. } | Signing::Claim { .. } => {}
        Signing::Ask { .. } | Signing::Confirmed { .. } => {}
        _ if from == 3 => *message = Signing::Kept,
        _ => {}
    });
    let lie = Terms::Held { process: [7; 8], left_in: 10, is_guarded: false };
    for (slot, is_wiped, first) in [(20, false, 20), (30, true, 34), (40, false, 40)] {
        net.begin(slot);
        net.stop(2);
        net.restart(2);
        if is_wiped {
            net.stop(0);
            net.start_with(0, None);
        }
        net.begin(slot);
        net.link_all(0..4);
        net.report(2, Report::Message(PeerId(3), Box::new(Signing::Terms { terms: lie }.into())));
        net.run(30.0);
        assert_eq!(net.first_signed(6), Some(first));
        assert!(!net.nodes[2].signer.withholds_votes());
    }
}
