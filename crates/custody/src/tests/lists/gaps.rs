//! What a node says while a header is out of its reach, and how soon it has the header afterwards.

use swell_types::wire::repair::{Items, Ranges, Repair, Topic};
use swell_types::wire::{Control, List};
use swell_types::{Roster, Schedule, Slot, Told};

use super::super::expiry::{named_and_published, restart_in};
use super::*;
use crate::DiskNews;

/// Validators with these stakes. The last `hidden` have no address.
fn with_stakes(stakes: &[u64], hidden: usize, turns: Arc<dyn Schedule>) -> Net {
    let mut net = Net::new(stakes.len(), hidden, by_default);
    let mut validators = net.epoch.roster().validators().to_vec();
    validators.iter_mut().zip(stakes).for_each(|(it, &stake)| it.stake = stake);
    net.configure = with_used_disk;
    restart_in(&mut net, Epoch::first(0, Roster::new(validators).unwrap(), [1; 32], turns));
    net
}

fn with_used_disk(config: &mut Config) {
    config.has_run = true;
}

fn replace_disk(net: &mut Net, node: usize) {
    net.configure = by_default;
    net.wipe(node);
    net.configure = with_used_disk;
}

fn first_has_every_turn() -> Arc<dyn Schedule> {
    Arc::new(Listed(vec![0]))
}

fn gives_header(net: &Net, node: usize, root: Root) -> bool {
    matches!(net.header(node, root), Ok(Some(_)))
}

fn lists_slot(net: &Net, node: usize, slot: Slot) -> bool {
    let (custody, members) = net.nodes[node].process.as_ref().unwrap();
    custody.knows_headers(net.now, members, slot).is_ok()
}

/// For 40 s, no node says that the header is missing.
#[track_caller]
fn assert_never_missing(net: &mut Net, nodes: Range<usize>, root: Root) {
    let denier = |net: &Net| nodes.clone().find(|&node| net.header(node, root) == Ok(None));
    assert!(!net.run_until(40, |net| denier(net).is_some()), "missing at {:?}", denier(net));
}

#[test]
fn the_next_set_gets_the_header_of_a_last_slot_in_which_it_was_cut_off() {
    let mut net = Net::new(7, 0, with_used_disk);
    net.replace_sets(&[(0, 0..4), (10, 3..7)], false);
    net.advance(8);
    net.run(20);
    // The links are found dead only once the new set has begun.
    let root = published(&mut net, 0..3);
    (0..3).for_each(|node| net.nodes[node].delayed_mail = Some(Vec::new()));
    net.advance(1);
    split(&mut net, 0..3);
    (0..3).for_each(|node| net.release(node));
    assert_says_what_it_has(&mut net, 3..7, root, 9);
    net.advance(5);
    assert_says_what_it_has(&mut net, 3..7, root, 9);
    assert!((3..7).all(|node| lists_slot(&net, node, 11)));
    split(&mut net, 0..0);
    assert_soon_known(&mut net, 3..7, root);
}

#[test]
fn a_set_that_is_switched_off_after_its_last_slot_has_closed_leaves_no_doubt() {
    let mut net = Net::new(8, 1, with_used_disk);
    net.replace_sets(&[(0, 0..4), (10, 4..8)], false);
    let root = published(&mut net, 0..4);
    for _ in 0..15 {
        net.advance(1);
        net.run(1);
    }
    (0..4).for_each(|node| net.stop(node));
    assert_soon_known(&mut net, 4..8, root);
}

#[test]
fn a_joiner_has_the_old_sets_last_header_within_two_seconds() {
    let mut net = Net::new(5, 0, with_used_disk);
    net.replace_sets(&[(0, 0..4), (2, 0..5)], false);
    let root = published(&mut net, 0..4);
    net.pause(Duration::from_millis(1));
    net.advance(1);
    assert!(net.run_until(2, |net| gives_header(net, 4, root)));
}

#[test]
fn a_joiner_that_has_caught_up_with_joiners_gets_the_old_sets_headers_later() {
    let mut net = Net::new(8, 0, with_used_disk);
    net.replace_sets(&[(0, 0..4), (10, 4..8)], false);
    net.stop(7);
    let root = published(&mut net, 0..4);
    net.advance(15);
    net.run(10);
    split(&mut net, 0..4);
    net.start(7);
    assert_says_what_it_has(&mut net, 7..8, root, 1);
    split(&mut net, 0..0);
    assert_soon_known(&mut net, 7..8, root);
}

/// A signer returns on a backup, while the other two are cut off. Gives the later block.
fn restore_a_signer(is_noticed: bool) -> (Net, Root) {
    let mut net = with_stakes(&[10, 20, 20, 25, 25], 0, first_has_every_turn());
    let backup = net.nodes[2].disk.clone();
    (3..5).for_each(|node| net.stop(node));
    net.advance(1);
    let root = published(&mut net, 0..3);
    net.advance(1);
    split(&mut net, 0..2);
    net.restart_with(2, backup);
    if is_noticed {
        net.input(2, Input::Outdated);
    }
    (3..5).for_each(|node| net.start(node));
    (net, root)
}

#[test]
fn a_header_that_a_signers_restored_disk_lacks_is_missing_only_until_another_signer_returns() {
    for is_noticed in [true, false] {
        let (mut net, root) = restore_a_signer(is_noticed);
        assert_says_what_it_has(&mut net, 2..5, root, 2);
        net.restart(2);
        assert_says_what_it_has(&mut net, 2..5, root, 2);
        split(&mut net, 0..0);
        assert_soon_known(&mut net, 2..5, root);
    }
}

#[test]
fn disks_that_have_stood_by_get_their_twins_headers_from_the_last_holder() {
    let mut net = with_stakes(&[1; 4], 0, first_has_every_turn());
    let spares = Vec::from_iter((0..3).map(|node| net.nodes[node].disk.clone()));
    let root = published(&mut net, 0..4);
    net.advance(1);
    net.stop(3);
    for (node, disk) in spares.into_iter().enumerate() {
        net.restart_with(node, disk);
        [true, false].into_iter().for_each(|it| net.input(node, Input::Standby(it)));
    }
    assert_says_what_it_has(&mut net, 0..3, root, 1);
    (0..3).for_each(|node| net.restart(node));
    assert_says_what_it_has(&mut net, 0..3, root, 1);
    net.start(3);
    assert_soon_known(&mut net, 0..4, root);
}

#[test]
fn a_header_that_an_emptied_signer_lacks_is_missing_only_until_another_signer_returns() {
    for has_earlier_block in [true, false] {
        let mut net = with_stakes(&[10, 20, 20, 25, 25], 0, first_has_every_turn());
        let earlier = has_earlier_block.then(|| published(&mut net, 0..5));
        (3..5).for_each(|node| net.stop(node));
        net.advance(1);
        let root = published(&mut net, 0..3);
        net.advance(1);
        split(&mut net, 0..2);
        replace_disk(&mut net, 2);
        (3..5).for_each(|node| net.start(node));
        assert_says_what_it_has(&mut net, 2..5, root, 2);
        net.restart(2);
        assert_says_what_it_has(&mut net, 2..5, root, 2);
        net.advance(10);
        net.run(2);
        for node in 2..5 {
            assert!(is_ready(&net, node) && lists_slot(&net, node, 9));
            assert!(earlier.is_none_or(|root| gives_header(&net, node, root)));
        }
        split(&mut net, 0..0);
        assert_soon_known(&mut net, 2..5, root);
    }
}

#[test]
fn one_wiped_and_one_dead_validator_of_four_can_hide_no_certificate() {
    let mut net = with_stakes(&[1; 4], 0, first_has_every_turn());
    let root = published(&mut net, 0..4);
    net.advance(5);
    net.stop(3);
    replace_disk(&mut net, 2);
    assert_soon_known(&mut net, 0..3, root);
}

#[test]
fn a_new_network_has_no_doubt_though_two_of_seven_never_start() {
    let mut net = Net::new(7, 2, by_default);
    (0..7).for_each(|node| net.stop(node));
    net.advance(50);
    for node in 2..7 {
        net.wipe(node);
        net.run(2);
    }
    assert!(net.run_until(10, |net| (2..7).all(|node| knows_headers(net, node))));
}

/// Node 1 lists nothing, and also empties the pages that it relays.
fn hides_all(_: &Net, ends: (usize, usize), message: &mut Control) -> (usize, usize) {
    use swell_types::wire::repair::Items;
    let (1, Control::Repair { message }) = (ends.0, message) else { return ends };
    let (items, sequel) = match message {
        Repair::Page { items, sequel, .. } => (items, sequel),
        Repair::PageVia { page, .. } => (&mut page.items, &mut page.sequel),
        _ => return ends,
    };
    if let Items::Blocks { headers, .. } = items {
        (headers.0, *sequel) = (Vec::new(), Sequel::End);
    }
    ends
}

#[test]
fn behind_nat_one_liars_list_is_not_a_quorums() {
    for restarts in [true, false] {
        let mut net = Net::new(7, 5, with_used_disk);
        net.tamper = hides_all;
        net.run(20);
        let root = published(&mut net, 0..6);
        net.stop(0);
        if restarts {
            net.restart(6)
        } else {
            net.run(1)
        }
        assert_never_missing(&mut net, 6..7, root);
        net.start(0);
        assert_soon_known(&mut net, 6..7, root);
    }
}

#[test]
fn behind_nat_one_honest_link_is_enough() {
    let mut net = Net::new(7, 5, with_used_disk);
    let root = published(&mut net, 0..6);
    net.stop(0);
    (1..7).for_each(|node| net.restart(node));
    assert_soon_known(&mut net, 1..7, root);
    assert!(!net.run_until(60, |net| (1..7).any(|node| !knows_headers(net, node))));
}

#[test]
fn behind_nat_a_node_gets_the_blocks_of_its_downtime_though_its_links_have_little_stake() {
    for (turns, slots) in [(first_has_every_turn(), 130), (Arc::new(Told), 12)] {
        let mut net = with_stakes(&[7, 7, 7, 7, 23, 23, 22, 4], 4, turns);
        net.stop(7);
        let roots = Vec::from_iter((0..20).map(|_| {
            net.advance(1);
            named_and_published(&mut net, 0..7)
        }));
        net.advance(slots);
        net.start(7);
        net.wait_until_ready(7);
        for root in roots {
            assert!(net.hold([7], root));
            assert_soon_known(&mut net, 7..8, root);
        }
    }
}

#[test]
fn behind_nat_a_node_whose_clock_is_ahead_denies_nothing() {
    let mut net = with_stakes(&[7, 7, 7, 7, 23, 23, 22, 4], 4, first_has_every_turn());
    net.configure = |config| (config.slots_follow_clock, config.earliest_slot) = (true, None);
    (0..8).for_each(|node| net.restart(node));
    net.run(10);
    net.tell(7, 3600);
    let root = published(&mut net, 0..7);
    assert_never_missing(&mut net, 7..8, root);
    net.tell(7, 1);
    assert_soon_known(&mut net, 7..8, root);
}

#[test]
fn a_node_that_was_told_a_false_slot_denies_nothing() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.tell(3, 5000);
    net.run(1);
    let root = published(&mut net, 0..3);
    assert_never_missing(&mut net, 3..4, root);
    assert!(!lists_slot(&net, 3, 1));
    net.tell(3, 1);
    assert_soon_known(&mut net, 3..4, root);
}

#[test]
fn an_emptied_validator_with_most_of_the_stake_rules_out_no_header_by_itself() {
    let mut net = with_stakes(&[10, 10, 10, 70], 0, Arc::new(Told));
    let root = named_and_published(&mut net, 0..4);
    net.advance(12);
    net.stop(2);
    replace_disk(&mut net, 3);
    assert_never_missing(&mut net, 3..4, root);
    net.start(2);
    assert_soon_known(&mut net, 3..4, root);
}

#[test]
fn a_running_validator_that_is_a_quorum_takes_no_unnamed_header_on_the_rests_word() {
    let mut net = with_stakes(&[30, 70], 0, Arc::new(Told));
    net.run(10);
    net.advance(1);
    let root = named_and_published(&mut net, 0..1);
    net.advance(10);
    assert!(!net.run_until(20, |net| gives_header(net, 1, root)));
    assert_eq!(net.header(1, root), Err(Absence::CatchingUp));
}

#[test]
fn a_validator_that_is_a_quorum_gives_headers_while_it_is_alone() {
    let mut net = with_stakes(&[70, 15, 15], 0, first_has_every_turn());
    (1..3).for_each(|node| net.stop(node));
    for slots in [1, 1, 10] {
        net.advance(slots);
        net.run(8);
        let root = published(&mut net, [0]);
        assert!(gives_header(&net, 0, root) && knows_headers(&net, 0));
    }
}

#[test]
fn a_slot_that_peers_have_deleted_under_a_shorter_retention_is_expired() {
    let mut net = Net::new(4, 0, |config| config.retained_slots = Some(1000));
    net.advance(200);
    (0..3).for_each(|node| net.input(node, Input::Disk(DiskNews::DeletedBefore(90))));
    net.restart(3);
    net.wait_until_ready(3);
    let (custody, members) = net.nodes[3].process.as_ref().unwrap();
    let is_expired = |slot| custody.is_slot_expired(net.now, members, slot);
    assert!(is_expired(20) && !is_expired(90));
}

#[test]
fn a_block_that_a_fast_chain_has_outrun_has_its_events() {
    let mut net = Net::new(4, 0, by_default);
    net.run(5);
    net.cut(3);
    net.advance(1);
    let root = published(&mut net, 0..3);
    net.advance(150);
    net.run(5);
    net.nodes[3].is_cut_off = false;
    net.run(20);
    assert!(net.hold([3], root));
    let announced = net.nodes[3].events.iter().filter(|it| matches!(it, Event::Announced(..)));
    assert_eq!((announced.count(), available(&net, 3)), (1, 1));
}

#[test]
fn a_node_that_holds_its_lane_does_not_call_the_block_missing_while_it_is_cut_off() {
    // The last node's links hold a quorum.
    let stakes = [[2; 4], [1; 4], [1; 4], [2; 4]].concat();
    let mut net = with_stakes(&stakes, 0, first_has_every_turn());
    net.stop(15);
    let root = net.block(200_000);
    net.publish(root, 0..15);
    net.advance(10);
    net.start(15);
    net.wait_until_ready(15);
    assert!(net.nodes[15].disk.roots.contains_key(&root) && !net.hold([15], root));
    net.cut(15);
    assert_eq!(absence(&mut net, 15, root, None), Absence::CatchingUp);
    (0..15).for_each(|node| net.stop(node));
    (0..15).for_each(|node| net.wipe(node));
    net.nodes[15].is_cut_off = false;
    net.run(1);
    assert!((0..60).any(|_| absence(&mut net, 15, root, None) == Absence::Missing));
}

#[test]
fn an_emptied_signer_that_is_ready_makes_no_republished_block_expired() {
    let mut net = with_stakes(&[1, 2, 2, 5], 0, first_has_every_turn());
    net.configure = short_slots;
    (0..4).for_each(|node| net.restart(node));
    let root = expired(&mut net);
    net.stop(3);
    net.publish(root, 0..3);
    [0, 2].into_iter().for_each(|node| net.stop(node));
    net.wipe(1);
    net.start(3);
    net.wait_until_ready(1);
    for slot in [None, Some(net.slot)] {
        assert_eq!([1, 3].map(|node| absence(&mut net, node, root, slot)), [Absence::Missing; 2]);
    }
}

#[test]
fn a_validator_that_is_a_quorum_denies_no_block_that_its_spare_may_have_signed_for() {
    for has_met_spare in [true, false] {
        let mut net = with_stakes(&[10, 10, 10, 70], 0, Arc::new(Told));
        net.run(10);
        net.cut(3);
        net.advance(1);
        let root = named_and_published(&mut net, 0..3);
        net.run(10);
        (0..10).for_each(|_| net.advance(1));
        net.stop(2);
        net.nodes[3].is_cut_off = false;
        if has_met_spare {
            net.call(3, |custody, now, members| custody.on_twin(now, members));
        }
        net.run(2);
        assert_never_missing(&mut net, 3..4, root);
        net.start(2);
        assert_soon_known(&mut net, 3..4, root);
    }
}

#[test]
fn a_leaver_that_is_a_slot_behind_reads_lists_before_it_answers() {
    let mut net = Net::new(5, 0, with_used_disk);
    net.replace_sets(&[(0, 0..5), (10, 0..4)], false);
    net.advance(8);
    net.run(5);
    let (custody, members) = net.nodes[4].process.as_ref().unwrap();
    assert!(custody.needs_check(net.now, members, net.now));
}

#[test]
fn a_node_that_is_cut_off_in_mid_block_does_not_call_it_missing() {
    let mut net = Net::new(4, 0, by_default);
    let root = net.block(200_000);
    (0..3).for_each(|node| net.nodes[node].withholds = true);
    net.publish(root, 0..3);
    let (commitment, members) = (net.commitment(root), &net.nodes[3].process.as_ref().unwrap().1);
    let lane = members.duty(1, commitment.layout());
    let chunks = lane.iter().take(5).map(|it| net.blocks[&root].chunk(it)).collect();
    let header = swell_types::Checked::sign(&net.config(0), 1, commitment);
    net.report(3, Report::Header(Box::new(header)));
    net.report(3, Report::Chunks(commitment, chunks));
    net.cut(3);
    assert_eq!(absence(&mut net, 3, root, None), Absence::CatchingUp);
}

#[test]
fn a_node_that_validators_behind_nat_cannot_reach_relies_on_its_links() {
    let mut net = Net::new(6, 3, with_used_disk);
    let root = published(&mut net, 0..6);
    // The roster keeps node 0's address, which no longer leads to it.
    let mut validators = net.epoch.roster().validators().to_vec();
    validators[0].address = None;
    let roster = Roster::new(validators).unwrap();
    net.epoch = Epoch::first(0, roster, [1; 32], first_has_every_turn()).into();
    net.restart(0);
    net.wait_until_ready(0);
    assert_soon_known(&mut net, 0..1, root);
    split(&mut net, 0..3);
    net.run(1);
    assert_never_missing(&mut net, 0..1, unknown());
}

#[test]
fn a_node_that_is_cut_off_with_liars_has_the_headers_soon_after() {
    let mut net = Net::new(140, 0, by_default);
    net.run(5);
    // The last node's 40 companions say that they are linked to everybody.
    net.tamper = |_, ends, message| {
        if let (99..139, Control::Lookup { message: Lookup::Linked { positions, .. } }) =
            (ends.0, message)
        {
            positions.0 = (0..140).collect();
        }
        ends
    };
    split(&mut net, 99..140);
    let root = published(&mut net, 0..99);
    net.run(10);
    assert_says_what_it_has(&mut net, 139..140, root, 1);
    split(&mut net, 0..0);
    assert_soon_known(&mut net, 139..140, root);
}

#[test]
fn many_joiners_have_the_old_sets_headers_within_seconds_though_none_lists_them() {
    for slots in [0, 9] {
        let mut net = Net::new(9, 0, with_used_disk);
        net.replace_sets(&[(0, 0..2), (10, 2..9)], false);
        net.advance(slots.min(8));
        let root = published(&mut net, 0..2);
        net.advance(slots);
        let has_it = |net: &Net, node: usize| {
            let (custody, members) = net.nodes[node].process.as_ref().unwrap();
            custody.custodian().facts(root, members).header.is_some()
        };
        assert!(net.run_until(2, |net| (2..7).all(|node| has_it(net, node))), "{slots}");
    }
}

#[test]
fn a_question_that_shows_a_block_from_before_the_start_has_the_askers_list_read_at_once() {
    let mut net = Net::new(4, 0, |config| config.earliest_slot = Some(0));
    let (root, slot) = (published(&mut net, 0..4), net.slot);
    net.advance(5);
    // The only holder's lists look empty, as if it were down.
    net.tamper = |_, ends, message| {
        if let Control::Repair { message: Repair::Page { items, .. } } = message
            && let Items::Blocks { headers, .. } = items
        {
            headers.0.clear();
        }
        ends
    };
    (1..4).for_each(|node| net.stop(node));
    (1..4).for_each(|node| net.wipe(node));
    net.run(10);
    net.tamper = |_, ends, _| ends;
    net.pause(std::time::Duration::from_millis(1600));
    for (named, is_read) in [(net.slot, false), (slot, true)] {
        let ranges = Ranges { after: None, digests: List(vec![(named, [0; 8]), (0, [0; 8])]) };
        net.send(0, 1, Repair::Compare { id: 0, topic: Topic::Blocks, ranges, pages: 1 });
        assert_eq!(net.custodian(1).holdings.ledger.get(root).is_some(), is_read);
    }
}

#[test]
fn a_header_that_comes_shortly_before_it_expires_reaches_all_validators_with_no_comparison() {
    let mut net = Net::new(24, 0, by_default);
    net.advance(10);
    let (late, root) = (net.slot, net.block(1000));
    for _ in 0..90 {
        net.advance(1);
        net.tick();
    }
    net.slot = late;
    net.publish(root, 0..9);
    let has_heard = |&node: &usize| net.custodian(node).holdings.ledger.get(root).is_some();
    assert_eq!((0..24).filter(has_heard).count(), 24);
}
