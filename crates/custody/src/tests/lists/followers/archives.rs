//! When an archive deletes, and how much a liar can make it keep.

use swell_types::{Claim, Restored};

use super::*;

const KEPT: u64 = 300;

fn archive(config: &mut Config) {
    config.keep_slots = KEPT;
}

impl Tree {
    fn holds(&self, node: usize, root: Root) -> bool {
        let custody = &self.followers[node - FIRST].custody;
        custody.custodian().holdings.check_invariants();
        custody.custodian().holdings.ledger.get(root).is_some_and(|it| !it.held().is_empty())
    }

    /// Runs the chain for so many slots, each of so many seconds.
    fn walk(&mut self, slots: u64, seconds: u32) {
        for _ in 0..slots {
            self.net.advance(1);
            self.run(seconds);
        }
    }
}

#[test]
fn a_block_whose_header_is_unjudged_has_the_whole_term_and_then_goes() {
    let mut tree = Tree::new(without_schedule(4));
    tree.net.stop(3);
    let root = named_and_published(&mut tree.net, 0..3);
    tree.net.advance(10);
    let node = tree.follow_with(&[0, 1, 2, 3], archive);
    tree.walk(KEPT - 20, 6);
    assert!(tree.holds(node, root) && !tree.net.hold([0], root));
    tree.walk(30, 6);
    assert!(!tree.holds(node, root), "an upstream that has gone for good keeps it");
}

#[test]
fn a_chain_that_outruns_its_slots_does_not_shorten_the_running_time() {
    let mut tree = Tree::new(Net::new(4, 0, only_slots_count));
    let root = published(&mut tree.net, 0..4);
    let node = tree.follow_with(&[0, 1], archive);
    tree.walk(2 * KEPT, 2);
    assert!(tree.holds(node, root));
    tree.run(2 * KEPT as u32);
    assert!(!tree.holds(node, root));
}

#[test]
fn a_jump_of_a_slow_chain_counts_only_once_it_has_stood_for_a_retention() {
    let mut tree = Tree::new(Net::new(4, 0, only_slots_count));
    let root = published(&mut tree.net, 0..4);
    let node = tree.follow_with(&[0, 1], archive);
    tree.walk(200, 10);
    tree.net.advance(1_000_000);
    tree.run(550);
    assert!(tree.holds(node, root));
    tree.run(100);
    assert!(!tree.holds(node, root));
}

#[test]
fn a_trusting_follower_takes_a_header_from_most_of_its_upstreams_and_from_no_fewer() {
    let mut tree = Tree::new(without_schedule(4));
    tree.net.stop(3);
    let root = named_and_published(&mut tree.net, 0..3);
    tree.net.advance(10);
    let [most, half] =
        [&[1, 2, 3][..], &[2, 3]].map(|it| tree.follow_with(it, |it| it.trusts_upstreams = true));
    assert_eq!(tree.header(most, root), Ok(Some(1)));
    assert!(tree.header(half, root).is_err());
}

#[test]
fn the_room_for_one_keys_unjudged_blocks_grows_by_one_in_each_slots_time() {
    let mut tree = Tree::new(Net::new(4, 0, |config| config.max_block_bytes = 100));
    let (plain, node) = (tree.follow(&[0]), tree.follow_with(&[0], archive));
    let roots = Vec::from_iter((0..1500).map(|_| tree.net.block(100)));
    let headers = roots.iter().map(|&root| tree.net.commitment(root)).map(|commitment| {
        let signer = tree.net.config(3);
        *Checked::sign(&signer, 1, commitment)
    });
    let headers = Vec::from_iter(headers);
    let taken = |tree: &mut Tree, node: usize| {
        let (Follower { custody, members, .. }, mut count) = (&mut tree.followers[node - FIRST], 0);
        custody.with_holdings(tree.net.now, members, |cx, holdings| {
            count = headers.iter().filter(|it| holdings.take_unjudged(cx, it)).count();
        });
        count
    };
    let before = [plain, node].map(|node| taken(&mut tree, node));
    tree.run(60);
    assert_eq!([plain, node].map(|node| taken(&mut tree, node)), [before[0], before[1] + 10]);
    tree.run(12 * KEPT as u32);
    assert!(taken(&mut tree, node) <= before[0] + KEPT as usize);
}

#[test]
fn claims_that_outlast_the_retention_take_none_of_the_ledgers_room() {
    let mut tree = Tree::new(Net::new(4, 0, only_slots_count));
    tree.net.advance(200);
    let (node, root) = (tree.follow_with(&[0, 1], archive), tree.net.block(100));
    let (commitment, claim) =
        (tree.net.commitment(root), Claim::Fetched { header: None, slot: Some(1) });
    let (claims, chunks) = (vec![(claim, Duration::from_secs(700))], (0..1).into());
    let restored = Restored { commitment, claims, chunks, unsynced: Default::default() };
    tree.input(node, Input::Disk(DiskNews::Restored(Box::new(restored))));
    tree.run(2);
    let ledger = &tree.followers[node - FIRST].custody.custodian().holdings.ledger;
    assert_eq!((ledger.claim_count(), ledger.used_room()), (1, 0));
}
