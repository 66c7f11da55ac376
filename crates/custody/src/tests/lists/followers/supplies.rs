//! A follower's supply succeeds only once an upstream that keeps records has synced its record.

use swell_types::Term;
use swell_types::wire::List;
use swell_types::wire::repair::Repair;

use super::*;

impl Tree {
    /// Supplies a new block that names this slot, and says whether the call succeeds.
    fn supply(&mut self, node: usize, slot: Slot) -> (Root, bool) {
        let root = self.net.block(100);
        self.input(node, Input::Supply(self.net.blocks[&root].clone(), slot));
        self.run(6);
        (root, self.followers[node - FIRST].recorded.pop().expect("the supply has an answer"))
    }

    fn has_record(&self, upstream: usize, root: Root) -> bool {
        self.net.nodes[upstream].disk.pins.iter().any(|it| it.1.commitment.root() == root)
    }
}

#[test]
fn a_supply_fails_for_as_long_as_no_upstream_can_sync_its_record() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    let node = tree.follow(&[0, 1]);
    (0..2).for_each(|upstream| tree.net.nodes[upstream].disk.is_full = true);
    assert!(!tree.supply(node, 0).1);
    tree.net.nodes[1].disk.is_full = false;
    let (root, has_succeeded) = tree.supply(node, 0);
    assert!(has_succeeded && tree.has_record(1, root));
}

#[test]
fn a_supply_in_a_far_slot_is_recorded_and_holds_up_no_other() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    let node = tree.follow(&[0]);
    for slot in [1_000_000, 0] {
        let (root, has_succeeded) = tree.supply(node, slot);
        assert!(has_succeeded && tree.has_record(0, root), "{slot}");
    }
}

#[test]
fn strangers_that_fill_the_followers_room_stop_no_supply() {
    let mut tree = Tree::new(Net::new(2, 0, by_default));
    let node = tree.follow(&[0]);
    let term = Term { slot: Some(1), left_ms: 600_000 };
    for stranger in 1..10_u8 {
        let peer = FollowerId(stranger.into()).connection();
        tree.net.nodes[0].followers.insert(peer, Vec::new());
        let mut say =
            |message: Repair| tree.net.report(0, Report::Message(peer, Box::new(message.into())));
        say(Repair::KeepPins { name: [stranger; 32] });
        for message in 0..700_u32 {
            let record = |nth: u32| {
                let hash = *blake3::hash(&(14 * message + nth).to_le_bytes()).as_bytes();
                let commitment = swell_codec::Commitment::new(100, hash).unwrap();
                PinRecord { commitment, tag: [0; 16], term }
            };
            let records = List((0..14).map(record).collect());
            say(Repair::Pins { session: 0, after: 0, upto: 0, records });
        }
        tree.net.report(0, Report::LinkDown(peer));
        tree.net.nodes[0].followers.remove(&peer);
    }
    let (root, has_succeeded) = tree.supply(node, 0);
    assert!(has_succeeded && tree.has_record(0, root));
}

#[test]
fn beside_an_upstream_that_keeps_no_records_a_supply_waits_for_the_followers_own_record() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    tree.alter = |it| !matches!(it, Control::Repair { message: Repair::KeepPins { .. } });
    let node = tree.follow(&[0]);
    let (root, has_succeeded) = tree.supply(node, 0);
    let records = tree.followers[0].records.take().unwrap();
    assert!(
        has_succeeded
            && records.iter().any(|it| (it.0, it.1.commitment.root()) == (crate::APART, root))
    );
    assert!(!tree.supply(node, 0).1);
}

#[test]
fn a_folder_that_is_read_late_brings_back_a_supply_that_no_upstream_returns() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    let node = tree.follow(&[0]);
    let (root, has_succeeded) = tree.supply(node, 0);
    assert!(has_succeeded && tree.has_record(0, root));
    let mut folder = tree.followers[0].records.take().unwrap();
    folder.retain(|it| it.0 == crate::APART);

    tree.followers.clear();
    tree.net.nodes[0].followers.clear();
    let node = tree.follow(&[1]);
    let is_in_doubt = |tree: &Tree| {
        let custodian = tree.followers[0].custody.custodian();
        (custodian.status().refilling, custodian.may_have_lost(tree.net.now, root))
    };
    assert_eq!(is_in_doubt(&tree), (false, false));
    tree.input(node, Input::Disk(DiskNews::PinsUnread(true)));
    tree.run(30);
    assert_eq!(is_in_doubt(&tree), (true, true));
    tree.input(node, Input::Disk(DiskNews::Pins(folder)));
    tree.input(node, Input::Disk(DiskNews::PinsUnread(false)));
    tree.run(30);
    let Follower { custody, members, .. } = &tree.followers[0];
    assert!(custody.custodian().facts(root, members).commitment.is_some());
    assert!(!is_in_doubt(&tree).0);
}
