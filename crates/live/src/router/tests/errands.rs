//! A holder that cannot be dialled is reached through a link of its own, and no liar gains by that.

use std::ops::Range;
use std::time::Duration;

use swell_codec::Root;

use super::network::Network;
use super::refill::{await_ready, wipe};
use super::scripted::{Scripted, Seen};
use super::*;
use crate::recovery::{CARRY, CARRYING, LISTED_VIA, Via, carrying};
use crate::wire::Stripe;
use crate::{FollowerId, Validator};

const ASKER: PeerId = PeerId(2);
const HOLDER: PeerId = PeerId(3);
const STEP: Duration = ms(50);

pub(super) fn with_hidden(size: u32, hidden: &[u32]) -> Arc<Epoch> {
    let hide = |(it, number): (Validator, u32)| Validator {
        address: it.address.clone().filter(|_| !hidden.contains(&number)),
        ..it
    };
    epoch(validators(0..size).into_iter().zip(0..).map(hide).collect())
}

fn stand_in(signer: PeerId, block: &Sample) -> Header {
    Header::stand_in(&config(signer).chain, &key(signer), SLOT, block.header.commitment)
}

pub(super) fn supply(network: &mut Network, node: usize, block: &Sample) {
    let (header, k) = (stand_in(PeerId(node as u32), block), block.layout().k());
    let chunks = (0..k).map(|index| (index, block.encoded.chunk(index))).collect();
    network.disks[node].insert(header.id(), (header, chunks));
    network.handle(node, Input::Supplied(header.into(), set(0..k)));
}

pub(super) fn settled(size: u32, hidden: &[u32]) -> Network {
    let mut network = Network::with(size as usize, with_hidden(size, hidden));
    network.run(ms(8000));
    network
}

/// What a client that keeps asking is told within 12 s.
pub(super) fn keep_asking(network: &mut Network, node: usize, block: &Sample) -> Option<Answer> {
    (0..6).find_map(|_| network.fetch(node, block))
}

#[test]
fn a_block_behind_nat_reaches_another_validator_behind_nat_and_no_other_disk() {
    for block in [Sample::new(5, 600), Sample::new(6, 0), Sample::invalid(7)] {
        let mut network = settled(8, &[2, 3]);
        supply(&mut network, 3, &block);
        assert!(network.swarm(2).peers.links.get(HOLDER).is_none());
        assert!(keep_asking(&mut network, 2, &block).is_some(), "it is not found");
        network.run(ms(7000));
        for node in (0..8).filter(|node| ![2, 3].contains(node)) {
            assert!(network.disks[node].is_empty());
            assert!(network.swarm(node).commitment(block.id().root).is_none());
            assert!(!network.swarm(node).has_verdict(block.id().root));
        }
    }
}

#[test]
fn an_emptied_validator_behind_nat_gets_back_what_only_another_such_holds() {
    let blocks = Vec::from_iter((1..=20).map(|slot| Sample::new(slot, 2)));
    // The holder may be away at first, and a link that is asked may pass nothing on.
    for down in [None, Some(3), Some(0)] {
        let mut network = settled(7, &[2, 3]);
        blocks.iter().for_each(|block| supply(&mut network, 3, block));
        network.cut_off = down;
        wipe(&mut network, 2);
        await_ready(&mut network, 2);
        if down == Some(3) {
            network.cut_off = None;
            network.run(ms(40_000));
        }
        let kept = Vec::from_iter(network.disks.iter().map(|disk| disk.len()));
        assert_eq!(kept, [0, 0, 20, 20, 0, 0, 0], "{down:?}");
        assert!(network.swarm(2).is_ready());
    }
}

#[test]
fn it_saves_blocks_over_a_lowered_limit_once() {
    let mut network = settled(4, &[2, 3]);
    let blocks = Vec::from_iter((1..=20).map(|back| Sample::new(SLOT - 5 - back, 32)));
    for block in &blocks {
        (0..4).for_each(|node| super::inventory::put(&mut network, node, block.header, block));
    }
    network.settings = |config| config.max_block_bytes = 1000;
    (0..4).for_each(|node| network.restart(node));
    network.run(ms(8000));
    wipe(&mut network, 2);
    await_ready(&mut network, 2);
    assert!(blocks.iter().all(|block| network.disks[2].contains_key(&block.id())));
    assert_eq!(network.disks[2].len(), blocks.len(), "it saves them twice");
}

#[test]
#[should_panic(expected = "each 16 have their own time")]
fn known_issue_n_gate5_it_does_not_wait_long_for_a_lister_that_has_gone() {
    let mut network = settled(4, &[2, 3]);
    (1..=48).for_each(|slot| supply(&mut network, 3, &Sample::new(slot, 2)));
    wipe(&mut network, 2);
    while network.swarm(2).status().custody.to_fetch < 48 {
        network.run(ms(10));
    }
    network.down.insert(3);
    assert!(await_ready(&mut network, 2) < ms(65_000), "each 16 have their own time");
}

/// As when a proposer has sent only a little of each of its blocks.
#[test]
fn so_it_does_beside_many_blocks_that_nobody_can_give() {
    let mut network = settled(4, &[2, 3]);
    for block in (1..=40).map(|back| Sample::new(SLOT - 5 - back, 32)) {
        network.disks[1].insert(block.id(), (block.header, [(0, block.encoded.chunk(0))].into()));
    }
    network.restart(1);
    network.run(ms(8000));
    let blocks = Vec::from_iter((1..=24).map(|slot| Sample::new(slot, 2)));
    blocks.iter().for_each(|block| supply(&mut network, 3, block));
    wipe(&mut network, 2);
    await_ready(&mut network, 2);
    let is_kept = |it: &&Sample| network.disks[2].keys().any(|id| id.root == it.id().root);
    assert_eq!(blocks.iter().filter(is_kept).count(), blocks.len());
}

#[test]
fn so_it_does_if_that_one_is_away_for_a_restart_meanwhile() {
    let mut network = settled(4, &[2, 3]);
    (1..=12).for_each(|slot| supply(&mut network, 3, &Sample::new(slot, 2)));
    wipe(&mut network, 2);
    while network.disks[2].is_empty() {
        network.run(ms(10));
    }
    network.cut_off = Some(3);
    network.restart(3);
    network.run(ms(15_000));
    network.cut_off = None;
    await_ready(&mut network, 2);
    assert_eq!(network.disks[2].len(), 12);
}

#[test]
fn so_it_does_if_its_own_disk_is_full_for_a_while() {
    for takes_small in [false, true] {
        let mut network = settled(4, &[2, 3]);
        network.settings = |config| config.max_memory_bytes = 20_000.try_into().ok();
        (1..=12).for_each(|slot| supply(&mut network, 3, &Sample::new(slot, 2)));
        network.full = Some(2);
        wipe(&mut network, 2);
        for _ in 0..300 {
            network.run(ms(500));
            let now = network.now;
            takes_small.then(|| network.swarm_mut(2).custody.on_write(now, Ok(())));
        }
        network.full = None;
        await_ready(&mut network, 2);
        assert_eq!(network.disks[2].len(), 12, "{takes_small}");
    }
}

fn with_lowered_limit(size: u32, hidden: &[u32]) -> Network {
    let mut network = settled(size, hidden);
    network.settings = |config| config.max_block_bytes = 1000;
    (0..size as usize).for_each(|node| network.restart(node));
    network.run(ms(8000));
    network
}

#[test]
fn a_block_over_a_lowered_limit_passes_between_validators_behind_nat() {
    let (mut network, block) = (with_lowered_limit(5, &[0, 1, 2]), Sample::new(1, 32));
    // They have had it since before the restarts, which others with a kept disk would not have copied.
    (0..3).for_each(|node| supply(&mut network, node, &block));
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert!(!network.disks[0].is_empty(), "no carrier takes it");
}

#[test]
fn a_client_behind_nat_gets_it_too_unless_liars_alone_may_have_made_it() {
    for holders in [1, 2] {
        let (mut network, block) = (with_lowered_limit(5, &[0, 1, 2]), Sample::new(1, 32));
        (1..=holders).for_each(|node| supply(&mut network, node, &block));
        assert_eq!(keep_asking(&mut network, 0, &block).is_some(), holders == 2);
        let is_known = |node| network.swarm(node).commitment(block.id().root).is_some();
        assert!(holders == 2 || ![0, 3, 4].into_iter().any(is_known));
    }
}

#[test]
fn so_it_does_if_only_one_validator_has_an_address() {
    let (mut network, block) = (with_lowered_limit(4, &[0, 1, 2]), Sample::new(1, 32));
    (1..3).for_each(|node| supply(&mut network, node, &block));
    let answer = keep_asking(&mut network, 0, &block);
    assert!(answer.is_some(), "its carriers are too few to be believed");
}

#[test]
fn a_published_block_over_the_limit_outlasts_emptying_all_in_turn() {
    let (mut network, block) = (with_lowered_limit(4, &[0, 1, 2]), Sample::new(SLOT - 9, 32));
    for node in 0..4 {
        super::inventory::put(&mut network, node, block.header, &block);
        network.restart(node);
    }
    for node in 0..4 {
        network.run(ms(8000));
        wipe(&mut network, node);
        await_ready(&mut network, node);
        assert!(!network.disks[node].is_empty(), "{node} is ready without it");
    }
}

#[test]
fn one_that_was_away_takes_such_a_block_though_all_others_have_it() {
    let (mut network, block) = (with_lowered_limit(4, &[0, 1, 2]), Sample::new(1, 32));
    (1..4).for_each(|node| supply(&mut network, node, &block));
    network.settings = |config| {
        (config.max_block_bytes, config.has_kept_disk, config.refilled_in) = (1000, true, SLOT - 9)
    };
    network.restart(0);
    await_ready(&mut network, 0);
    assert!(keep_asking(&mut network, 0, &block).is_some());
}

#[test]
#[should_panic(expected = "its one link is not believed")]
fn known_issue_n_reach7_so_does_a_client_get_it_if_no_list_has_had_it() {
    let (mut network, block) = (with_lowered_limit(4, &[0, 1, 2]), Sample::new(1, 32));
    (1..4).for_each(|node| supply(&mut network, node, &block));
    assert!(keep_asking(&mut network, 0, &block).is_some(), "its one link is not believed");
}

#[test]
fn a_long_list_of_blocks_over_the_limit_does_not_hide_a_supplied_one() {
    let (mut network, block) = (with_lowered_limit(4, &[0, 1]), Sample::new(1, 0));
    for it in (0..1000).map(|nth| Sample::new(2000 + nth, 1).signed_for(SLOT - 1 - nth % 90)) {
        (0..2).for_each(|node| super::inventory::put(&mut network, node, it.header, &it));
    }
    network.restart(1);
    network.run(ms(8000));
    supply(&mut network, 1, &block);
    network.delay = ms(150);
    network.restart(0);
    await_ready(&mut network, 0);
    let has_it = network.disks[0].keys().any(|id| id.root == block.id().root);
    assert!(has_it, "it is ready before the list has ended");
}

#[test]
fn nor_does_it_at_an_emptied_node() {
    let (mut network, block) = (with_lowered_limit(4, &[0, 1]), Sample::new(1, 0));
    for it in (0..1000).map(|nth| Sample::new(2000 + nth, 1).signed_for(SLOT - 1 - nth % 90)) {
        (0..2).for_each(|node| super::inventory::put(&mut network, node, it.header, &it));
    }
    network.restart(1);
    network.run(ms(8000));
    supply(&mut network, 1, &block);
    network.delay = ms(150);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    let has_it = network.disks[0].keys().any(|id| id.root == block.id().root);
    assert!(has_it, "it is ready before the list has ended");
}

/// So many blocks over the limit at these nodes, of which node 1 lists six in 3 s. Node 0 is then emptied.
fn with_slow_list(holders: &[usize], count: Slot) -> Network {
    let mut network = with_lowered_limit(4, &[0, 1]);
    for it in (0..count).map(|nth| Sample::new(2000 + nth, 1).signed_for(SLOT - 1 - nth % 90)) {
        holders.iter().for_each(|&node| super::inventory::put(&mut network, node, it.header, &it));
    }
    holders.iter().for_each(|&node| network.restart(node));
    network.run(ms(8000));
    network.delay = ms(700);
    wipe(&mut network, 0);
    network
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn many_more_that_no_other_has_keep_an_emptied_node_waiting_for_eleven_minutes_at_most() {
    let mut network = with_slow_list(&[1], 1800);
    network.run(ms(600_000));
    assert!(!network.swarm(0).is_ready());
    assert!(await_ready(&mut network, 0) < ms(75_000));
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn many_more_are_waited_for_longer_if_enough_have_listed_them() {
    let mut network = with_slow_list(&[1, 2], 1800);
    network.run(ms(720_000));
    assert!(!network.swarm(0).is_ready() && network.disks[0].is_empty());
}

#[test]
fn a_liar_cannot_name_others_as_witnesses_of_a_block_over_the_limit() {
    let config = Config { max_block_bytes: 1000, ..config(ME) };
    let mut node = Scripted::with(config, with_hidden(4, &[]), SLOT).settled();
    let block = Sample::new(SLOT - 9, 32);
    let (chain, root) = (super::config(ME).chain, block.id().root);
    node.handle(Input::Fetch(root, node.now + ms(4000)));
    let forged = Header { proposer: key(HOLDER).public(), ..stand_in(ASKER, &block) };
    let proposed = Header::sign(&chain, &key(HOLDER), SLOT - 9, block.header.commitment);
    node.say(ASKER, Message::Headers(vec![stand_in(ASKER, &block), proposed, forged]));
    assert!(node.swarm().commitment(root).is_none());
    node.say(ASKER, Message::Headers(vec![stand_in(HOLDER, &block)]));
    assert!(node.swarm().commitment(root).is_some());
}

#[test]
fn a_carrier_passes_on_no_witness_that_it_has_not_checked() {
    let config = Config { max_block_bytes: 1000, ..config(ME) };
    let mut node = Scripted::with(config, with_hidden(4, &[2, 3]), SLOT).settled();
    let (asker, block) = (PeerId(1), Sample::new(5, 32));
    let [forged, sound] = [PeerId(2), HOLDER].map(|it| stand_in(it, &block));
    let forged = Header { slot: SLOT - 1, ..forged };
    node.say(asker, carry(block.id().root));
    node.run(ms(250));
    let seen = node.during(ms(500), |node| {
        node.say(PeerId(2), Message::Headers(vec![forged]));
        node.say(HOLDER, Message::Headers(vec![sound]));
    });
    assert_eq!(pick!(seen.messages(asker), Message::Headers(it) => it.clone()), [[sound]]);
}

#[test]
fn a_live_block_does_not_end_a_loan_that_is_larger_than_all_the_room() {
    let config =
        Config { max_block_bytes: 50_000, max_memory_bytes: 300_000.try_into().ok(), ..config(ME) };
    let mut node = Scripted::with(config, with_hidden(4, &[2, 3]), SLOT).settled();
    let (old, live) = (Sample::new(5, 256), Sample::new(SLOT, 8));
    node.say(PeerId(1), carry(old.id().root));
    node.run(ms(250));
    node.say(PeerId(2), Message::Headers(vec![stand_in(PeerId(2), &old)]));
    hold(&mut node, &[(stand_in(HOLDER, &old), &old)], 10, ms(1000));
    let is_lent = |it: &Scripted| it.swarm().transfers.held(old.id().root).is_some();
    assert!(is_lent(&node));
    node.announce(PROPOSER, &live);
    assert!(node.swarm().transfers.live_alias(live.id()).is_some() && is_lent(&node));
}

#[test]
fn so_it_does_if_it_loses_them_while_it_runs() {
    let mut network = settled(4, &[2, 3]);
    for block in (1..=10).map(|slot| Sample::new(slot, 2)) {
        [2, 3].into_iter().for_each(|node| supply(&mut network, node, &block));
    }
    for (id, (_, chunks)) in std::mem::take(&mut network.disks[2]) {
        network.handle(2, Input::Lost(id, chunks.into_keys().collect()));
    }
    await_ready(&mut network, 2);
    assert_eq!(network.disks[2].len(), 10);
}

/// The others have joined since, so they keep none of the published one.
#[test]
fn so_does_a_published_block_and_so_does_a_leaver() {
    for (hidden, stays) in [(&[0, 1][..], true), (&[1], false)] {
        let mut network = Network::with(5, with_hidden(2, hidden));
        let all = with_hidden(5, hidden).roster().validators().to_vec();
        let roster = crate::Roster::new(all[usize::from(!stays)..].to_vec()).unwrap();
        let next =
            network.epochs[0].next(SLOT - 5, roster, [1; 32], Arc::new(crate::Listed(vec![1])));
        network.epochs.push(Arc::new(next));
        let [published, supplied] = [SLOT - 9, 1].map(|slot| Sample::new(slot, 2));
        let chunks = (0..published.layout().n()).map(|it| (it, published.encoded.chunk(it)));
        network.disks[1].insert(published.id(), (published.header, chunks.collect()));
        supply(&mut network, 1, &supplied);
        (0..5).for_each(|node| network.restart(node));
        network.run(ms(20_000));
        wipe(&mut network, 0);
        await_ready(&mut network, 0);
        for block in [published, supplied] {
            assert!(network.disks[0].keys().any(|id| id.root == block.id().root), "{stays}");
        }
    }
}

#[test]
fn a_list_from_behind_nat_that_is_never_whole_has_nothing_saved_twice() {
    let mut network = settled(4, &[2, 3]);
    (1..=10).for_each(|slot| supply(&mut network, 3, &Sample::new(slot, 2)));
    network.handle(3, Input::Unread(true));
    wipe(&mut network, 2);
    for slot in SLOT + 1..SLOT + 12 {
        network.run(ms(6000));
        network.begin_slot(slot);
    }
    assert!(network.swarm(2).is_ready() && network.disks[2].len() == 10);
}

#[test]
fn a_fast_chain_does_not_outrun_a_block_that_is_being_carried() {
    let (mut network, block) = (settled(4, &[2, 3]), Sample::new(5, 2));
    network.set_rounds(std::num::NonZeroU64::MIN, SLOT);
    network.run(ms(8000));
    supply(&mut network, 3, &block);
    network.handle(2, Input::Fetch(block.id().root, network.now + ms(6000)));
    for _ in 0..300 {
        network.begin_slot(network.slot + 20);
        network.run(ms(20));
    }
    assert!(network.disks[2].keys().any(|id| id.root == block.id().root));
}

#[test]
fn a_link_cannot_end_the_list_of_a_validator_behind_nat_in_its_name() {
    let mut network = settled(4, &[2, 3]);
    supply(&mut network, 3, &Sample::new(1, 2));
    network.cut_off = Some(3);
    wipe(&mut network, 2);
    await_ready(&mut network, 2);
    let empty = [&[0; 64][..], &[u8::MAX; 40], &[0]].concat();
    network.say(0, 2, Via::From(key(HOLDER).public(), &empty).message(LISTED_VIA));
    network.run(ms(1000));
    network.cut_off = None;
    network.run(ms(20_000));
    assert_eq!(network.disks[2].len(), 1);
}

#[test]
fn carriers_that_send_nothing_are_followed_by_others() {
    let (mut network, block) = (settled(7, &[2, 3]), Sample::new(5, 64));
    // These have no link to the holder, so it is as if they ignored the errand.
    for liar in [0, 1] {
        network.swarm_mut(liar).peers.scores.ban(START + ms(8000), HOLDER);
        network.disconnect(liar, 3);
    }
    supply(&mut network, 3, &block);
    assert!(keep_asking(&mut network, 2, &block).is_some());
}

#[test]
fn among_many_a_holder_behind_nat_is_sought_through_its_own_lane() {
    let mut node = Scripted::with(config(ME), with_hidden(135, &[HOLDER.0]), SLOT).settled();
    let lanes = node.epoch.clone();
    node.disconnect(HOLDER);
    let seen = node.during(ms(4000), |it| it.handle(Input::Fetch(root(1), it.now + ms(4000))));
    let carriers = seen.told(|it| matches!(it, Message::Optional(CARRY, _)));
    let lane_of = |peer| lanes.lanes().lane_of(peer);
    assert!(carriers.len() >= 2 && carriers.iter().all(|&it| lane_of(it) == lane_of(HOLDER)));
}

#[test]
fn nobody_is_sent_while_every_validator_is_linked_or_can_be_dialled() {
    let sent = |hidden: &[u32], is_linked: bool| {
        let mut node = Scripted::with(config(ME), with_hidden(16, hidden), SLOT).settled();
        if !is_linked {
            node.disconnect(HOLDER);
        }
        let seen =
            node.during(ms(12_000), |it| it.handle(Input::Fetch(root(1), it.now + ms(12_000))));
        seen.told(|it| matches!(it, Message::Optional(CARRY, _))).len()
    };
    assert_eq!([sent(&[3], true), sent(&[], false)], [0, 0]);
    assert!((6..=8).contains(&sent(&[3], false)), "one at a time, and each time another");
}

/// It proposes every two seconds, so it always has two dials at most, and dead peers hold those.
#[test]
fn a_capped_node_has_its_links_ask_those_that_it_cannot_dial_and_keeps_a_dial_for_the_search() {
    let mut node = Scripted::ready(60, MY_SLOT);
    (20..60).for_each(|peer| node.disconnect(PeerId(peer)));
    let (mut scouts, mut wide, mut dials) = (0, 0, Vec::new());
    node.handle(Input::Fetch(root(1), node.now + ms(12_000)));
    for _ in 0..5 {
        node.handle(Input::Publishing { block_bytes: 1000 });
        dials.drain(..).for_each(|peer| node.disconnect(peer));
        let seen = node.watch(ms(2000));
        wide += seen.told(|it| matches!(it, Message::Optional(CARRY, it) if it[32] == 1)).len();
        scouts += node.swarm().peers.links.scouts();
        dials = seen.dials();
    }
    assert!(wide >= 3, "no link is sent to those that have an address");
    assert!(scouts >= 3, "the search has no dial");
}

#[test]
fn a_wide_errand_asks_all_links_of_a_small_set_and_the_lane_in_a_large_one() {
    for size in [16, 135] {
        let mut node = Scripted::ready(size, SLOT);
        let wide = Message::Optional(CARRY, [&root(1).as_bytes()[..], &[1]].concat().into());
        let asked = node
            .during(ms(1000), |it| it.say(ASKER, wide))
            .told(|it| *it == Message::Find(root(1)));
        let lanes = node.epoch.lanes();
        let is_asked =
            |it: &PeerId| *it != ASKER && (size == 16 || lanes.lane_of(*it) == lanes.lane_of(ME));
        assert_eq!(asked, Vec::from_iter((1..size).map(PeerId).filter(is_asked)));
    }
}

fn carrier() -> Scripted {
    Scripted::with(config(ME), with_hidden(16, &[HOLDER.0]), SLOT).settled()
}

fn carry(root: Root) -> Message {
    Message::Optional(CARRY, [&root.as_bytes()[..], &[0]].concat().into())
}

/// The holder shows these headers when asked, and sends so many chunks of each block.
fn hold(node: &mut Scripted, blocks: &[(Header, &Sample)], chunks: u32, span: Duration) -> Seen {
    let (end, mut all) = (node.now + span, Seen::default());
    while node.now < end {
        node.run(STEP);
        let seen = std::mem::take(&mut node.seen);
        for message in seen.messages(HOLDER) {
            for (alias, &(header, block)) in (0..).zip(blocks) {
                let root = header.id().root;
                match &message {
                    Message::Find(it) if *it == root => {
                        node.say(HOLDER, Message::Headers(vec![header]))
                    }
                    Message::Watch(it) if it.id().root == root => {
                        node.say(HOLDER, Message::Holding(header.id(), set(0..block.layout().k())))
                    }
                    Message::Want { block: id, chunks: wanted, .. } if id.root == root => {
                        node.say(HOLDER, Message::Announce(alias, header.into()));
                        for index in wanted.iter().filter(|&index| index < chunks) {
                            let group = block.layout().group_of(index) as u16;
                            for id in [PieceId::Proof(group), PieceId::Chunk(index as u16)] {
                                node.send_piece(
                                    HOLDER,
                                    Piece { alias, ..block.piece(id, Hop::Relay) },
                                );
                            }
                        }
                    }
                    _ => {}
                }
            }
        }
        all.packets.extend(seen.packets);
        all.outputs.extend(seen.outputs);
    }
    all
}

fn saves(seen: &Seen) -> usize {
    let aside = pick!(seen.outputs, Output::SetAside(Some(list)) => list.headers.len());
    pick!(seen.outputs, Output::Save(..) => ()).len() + aside.iter().sum::<usize>()
}

#[test]
fn a_liars_errands_leave_nothing_on_the_disk_and_take_only_the_room_of_loans() {
    let config = Config { max_memory_bytes: (2 << 20).try_into().ok(), ..config(ME) };
    let mut node = Scripted::with(config, with_hidden(16, &[HOLDER.0]), SLOT).settled();
    let blocks = Vec::from_iter((0..40).map(|number| Sample::new(number, 128)));
    // Every other one is signed, for a slot that is not its signer's.
    let header = |(it, number): (&Sample, u32)| match number % 2 {
        0 => stand_in(HOLDER, it),
        _ => Header::sign(&super::config(HOLDER).chain, &key(HOLDER), SLOT, it.header.commitment),
    };
    let held = Vec::from_iter(blocks.iter().zip(0..).map(header).zip(&blocks));
    let mut rebuilt = 0;
    for (block, asker) in blocks.iter().zip((4..9).cycle()) {
        node.say(PeerId(asker), carry(block.id().root));
        let seen = hold(&mut node, &held, 128, ms(500));
        rebuilt += pick!(seen.outputs, Output::Rebuild(..) => ()).len();
        assert_eq!(saves(&seen), 0);
        assert!(pick!(seen.outputs, Output::Event(Event::Available(..)) => ()).is_empty());
        assert_eq!(seen.told(|it| matches!(it, Message::Watch(_) | Message::Find(_))).len(), 1);
        assert!(node.swarm().transfers.ids().count() <= 3, "half of memory has room for three");
    }
    assert!(rebuilt >= 10, "{rebuilt}");
    node.run(ms(12_000));
    assert_eq!(node.swarm().catalog.iter().count() + node.swarm().transfers.ids().count(), 0);
}

#[test]
fn all_errands_together_have_one_budget_of_questions_and_askers_take_turns() {
    let hidden = Vec::from_iter(50..100);
    let mut node = Scripted::with(config(ME), with_hidden(100, &hidden), SLOT).settled();
    let seen = node.during(ms(0), |node| {
        for step in 0..20 {
            (10..15)
                .for_each(|liar| node.say(PeerId(liar), carry(root(100 * step + liar as usize))));
            if step == 4 {
                node.say(ASKER, carry(root(0)));
            }
            node.run(ms(250));
        }
    });
    let finds: usize =
        (1..100).map(|it| pick!(seen.messages(PeerId(it)), Message::Find(_) => ()).len()).sum();
    assert!(finds <= 6 * 128, "{finds} in 5 s");
    assert_eq!(seen.told(|it| *it == Message::Find(root(0))).len(), 50);
}

#[test]
#[should_panic(expected = "the holder may be asked too late")]
fn known_issue_m17_liars_errands_delay_an_honest_one() {
    let hidden = Vec::from_iter(50..100);
    let mut node = Scripted::with(config(ME), with_hidden(100, &hidden), SLOT).settled();
    let seen = node.during(ms(0), |node| {
        node.say(ASKER, carry(root(0)));
        for step in 1..13 {
            (10..43)
                .for_each(|liar| node.say(PeerId(liar), carry(root(100 * step + liar as usize))));
            node.run(ms(1000));
        }
    });
    let asked = seen.told(|it| *it == Message::Find(root(0))).len();
    assert!(asked == 50, "the holder may be asked too late: {asked} of 50 in 12 s");
}

#[test]
fn a_block_that_has_its_header_is_kept_and_so_carried_only_once() {
    let (mut node, block) = (carrier(), Sample::new(SLOT - 9, 64));
    node.say(ASKER, carry(block.id().root));
    let seen = hold(&mut node, &[(block.header, &block)], 64, ms(4000));
    assert!(node.swarm().custody.can_rebuild(block.id()));
    assert!(seen.messages(ASKER).contains(&Message::Headers(vec![block.header])));
}

#[test]
fn a_client_gets_a_block_that_is_being_carried_or_has_been_and_it_is_then_kept() {
    for chunks in [10, 64] {
        let (mut node, block) = (carrier(), Sample::new(5, 64));
        let held = [(stand_in(HOLDER, &block), &block)];
        node.say(ASKER, carry(block.id().root));
        assert_eq!(saves(&hold(&mut node, &held, chunks, ms(1000))), 0);
        assert_eq!(node.swarm().transfers.ids().count(), 1);
        node.handle(Input::Fetch(block.id().root, node.now + ms(9000)));
        let seen = hold(&mut node, &held, 64, ms(5000));
        assert!(pick!(seen.outputs, Output::Answer(root, _) => *root).contains(&block.id().root));
        assert!(node.swarm().custody.held_of(block.id().root).len() >= 64);
    }
}

/// A carrier forgets the holder's alias with its loan, and another asker keeps the holder from forgetting that it gave one.
#[test]
fn so_it_does_while_the_block_stays_in_its_holders_memory() {
    let (mut network, block) = (settled(4, &[3]), Sample::new(5, 1800));
    let (id, root) = (stand_in(HOLDER, &block).id(), block.id().root);
    network.delay = ms(100);
    supply(&mut network, 3, &block);
    // A stand-in of the current slot would be judged again and again, and at last refused.
    network.begin_slot(SLOT + 1);
    network.say(2, 0, carry(root));
    let carried = |it: &Network| it.swarm(0).transfers.held(root).map_or(0, |held| held.count());
    (0..100).find(|_| {
        network.run(STEP);
        carried(&network) > 0
    });
    assert!((1..1800).contains(&carried(&network)));
    network.handle(0, Input::Fetch(root, network.now + ms(12_000)));
    for step in 1..=24 {
        network.say(1, 3, Message::Want { block: id, proofs: set(0..1), chunks: IndexSet::EMPTY });
        network.run(ms(500));
        assert!(step != 3 || carried(&network) > 0, "it cannot tell whose the pieces are");
    }
    assert!(network.swarm(0).has_verdict(root));
}

#[test]
fn a_root_that_is_being_carried_comes_once_as_a_live_block() {
    for slot in [SLOT, SLOT + 1] {
        let (mut node, block) = (carrier(), Sample::new(slot, 64));
        node.say(ASKER, carry(block.id().root));
        hold(&mut node, &[(stand_in(HOLDER, &block), &block)], 10, ms(1000));
        let seen = node.during(ms(500), |node| {
            node.announce(PROPOSER, &block);
            node.send_chunks(PROPOSER, &block, &set(0..64), Hop::Seed);
        });
        assert!(seen.has(&block) && node.swarm().custody.can_rebuild(block.id()));
        assert_eq!(node.swarm().catalog.iter().count(), 1);
    }
}

#[test]
fn a_follower_gets_a_block_of_which_its_upstream_has_no_header_and_that_keeps_nothing() {
    let (mut node, block) = (Scripted::ready(16, SLOT), Sample::new(5, 64));
    let (follower, held) = (FollowerId(0).connection(), [(stand_in(HOLDER, &block), &block)]);
    node.connect(follower);
    let mut chunks = IndexSet::EMPTY;
    for _ in 0..20 {
        node.say(follower, Message::Find(block.id().root));
        let seen = hold(&mut node, &held, 64, ms(500));
        for id in pick!(seen.messages(follower), Message::Announce(_, header) => header.id()) {
            node.say(follower, Message::Follow(id, Stripe { index: 0, count: 1 }));
        }
        chunks.add_all(&seen.chunks(follower));
        assert_eq!(saves(&seen), 0);
    }
    assert!(chunks.len() >= 64, "the follower has {} chunks", chunks.len());
}

#[test]
fn a_liar_that_answers_first_does_not_keep_the_holder_from_being_asked() {
    let (hidden, block) = (Vec::from_iter(3..100), Sample::new(5, 64));
    let mut node = Scripted::with(config(ME), with_hidden(100, &hidden), SLOT).settled();
    let (root, header) = (block.id().root, stand_in(HOLDER, &block));
    let mut seen = node.during(ms(260), |node| node.say(ASKER, carry(root)));
    let liar = seen.told(|it| *it == Message::Find(root))[0];
    node.say(liar, Message::Headers(vec![header]));
    node.say(liar, Message::Holding(header.id(), set(0..64)));
    seen.packets.extend(node.watch(ms(1000)).packets);
    assert_eq!(seen.told(|it| matches!(it, Message::Want { .. })), [liar]);
    assert_eq!(seen.told(|it| *it == Message::Find(root)).len(), hidden.len());
}

#[test]
fn links_that_a_liar_sends_to_ask_for_a_root_do_not_call_off_the_search_for_it() {
    let mut node = Scripted::with(config(ME), with_hidden(135, &[0, HOLDER.0]), SLOT).settled();
    node.disconnect(HOLDER);
    let seen = node.during(ms(4000), |node| {
        node.handle(Input::Fetch(root(1), node.now + ms(4000)));
        for peer in Vec::from_iter(node.swarm().peers.links.live()) {
            node.say(peer, carrying(root(1)));
            node.say(peer, Message::Find(root(1)));
        }
    });
    assert!(!seen.told(|it| matches!(it, Message::Optional(CARRY, _))).is_empty());
}

/// A node that waits for twelve blocks, and the carrier that it has just sent for the first.
fn with_backlog() -> (Scripted, Vec<Sample>, PeerId) {
    with_backlog_among(16)
}

/// Among five, links are asked for roots twice as fast as carriers are sent, so a line forms.
fn with_backlog_among(size: u32) -> (Scripted, Vec<Sample>, PeerId) {
    let mut node = Scripted::with(config(ME), with_hidden(size, &[HOLDER.0]), SLOT).settled();
    let blocks = Vec::from_iter((0..12).map(|number| Sample::new(number, 640)));
    node.disconnect(HOLDER);
    for block in &blocks {
        node.handle(Input::Fetch(block.id().root, node.now + ms(20_000)));
        node.run(ms(2));
    }
    let is_first = |it: &Message| *it == carry(blocks[0].id().root);
    let carrier =
        std::iter::repeat_with(|| node.watch(STEP).told(is_first)).flatten().next().unwrap();
    node.say(carrier, Message::Headers(vec![stand_in(carrier, &blocks[0])]));
    (node, blocks, carrier)
}

/// The carrier has all these blocks in hand, and one more chunk of the first in each step of 100 ms.
fn bring(node: &mut Scripted, carrier: PeerId, blocks: &[Sample], steps: Range<u32>) -> Seen {
    node.during(ms(0), |node| {
        for held in steps {
            node.say(carrier, Message::Holding(stand_in(carrier, &blocks[0]).id(), set(0..held)));
            blocks.iter().for_each(|it| node.say(carrier, carrying(it.id().root)));
            node.run(ms(100));
        }
    })
}

#[test]
fn a_backlog_goes_to_one_carrier_while_that_brings_something_and_the_oldest_roots_go_first() {
    let (mut node, blocks, carrier) = with_backlog();
    let carriers = |seen: &Seen| seen.told(|it| matches!(it, Message::Optional(CARRY, _)));
    let seen = bring(&mut node, carrier, &blocks, 0..50);
    assert_eq!(carriers(&seen), [carrier]);
    // Each is sent once, so that it is found.
    let is_repeated = |block: &&Sample| {
        seen.messages(carrier).iter().filter(|&it| *it == carry(block.id().root)).count() > 1
    };
    assert!(blocks[..4].iter().all(|it| is_repeated(&it)));
    assert!(blocks.iter().filter(is_repeated).count() <= 7);
    let seen = bring(&mut node, carrier, &blocks, 50..80);
    assert!(carriers(&seen).iter().any(|&it| it != carrier), "it may be a liar");
}

#[test]
fn beyond_one_errand_for_each_root_a_busy_carrier_is_sent_the_oldest_four_and_one_other_in_2_s() {
    let (mut node, blocks, carrier) = with_backlog();
    let told = bring(&mut node, carrier, &blocks, 0..50).messages(carrier);
    let count = |it: &Sample| told.iter().filter(|&told| *told == carry(it.id().root)).count();
    assert!(blocks[..4].iter().all(|it| count(it) <= 4), "each is sent once in 1.5 s");
    let repeats: usize = blocks[4..].iter().map(|it| count(it).saturating_sub(1)).sum();
    assert!(repeats <= 3, "{repeats} in 5 s");
}

#[test]
fn each_of_the_two_teams_is_sent_eight_roots_of_a_long_backlog_in_a_second() {
    let (mut node, blocks, carrier) = with_backlog_among(5);
    (2..200).for_each(|nth| node.handle(Input::Fetch(root(nth), node.now + ms(20_000))));
    let seen = bring(&mut node, carrier, &blocks, 0..50);
    let sent = |peer| pick!(seen.messages(PeerId(peer)), Message::Optional(CARRY, _) => ()).len();
    let errands: usize = (1..5).map(sent).sum();
    assert!((10..=2 * 8 * 5).contains(&errands), "{errands} in 5 s");
}

#[test]
fn a_root_behind_a_backlog_is_sent_at_once_and_to_others_if_the_busy_carrier_does_not_find_it() {
    let (mut node, blocks, carrier) = with_backlog();
    bring(&mut node, carrier, &blocks, 0..5);
    node.handle(Input::Fetch(root(1), node.now + ms(20_000)));
    let seen = bring(&mut node, carrier, &blocks, 5..30);
    assert_eq!(seen.told(|it| *it == carry(root(1))), [carrier]);
    let seen = bring(&mut node, carrier, &blocks, 30..100);
    assert!(seen.told(|it| *it == carry(root(1))).len() >= 4, "one after the other");
}

#[test]
fn it_does_not_wait_until_all_of_a_long_backlog_has_been_sent() {
    for size in [16, 5] {
        let (mut node, blocks, carrier) = with_backlog_among(size);
        (2..200).for_each(|nth| node.handle(Input::Fetch(root(nth), node.now + ms(20_000))));
        bring(&mut node, carrier, &blocks, 0..20);
        node.handle(Input::Fetch(root(1), node.now + ms(20_000)));
        let seen = bring(&mut node, carrier, &blocks, 20..60);
        assert!(!seen.told(|it| *it == carry(root(1))).is_empty(), "among {size}");
    }
}

#[test]
fn a_block_of_another_holder_does_not_wait_for_a_backlog_and_the_asker_hears_what_does() {
    const OTHER: PeerId = PeerId(4);
    let mut node =
        Scripted::with(config(ME), with_hidden(16, &[HOLDER.0, OTHER.0]), SLOT).settled();
    let blocks = Vec::from_iter((0..4).map(|number| Sample::new(number, 64)));
    let held = Vec::from_iter(blocks.iter().map(|it| (stand_in(HOLDER, it), it)));
    blocks.iter().for_each(|block| node.say(ASKER, carry(block.id().root)));
    let small = stand_in(OTHER, &Sample::new(9, 1));
    node.say(ASKER, carry(small.id().root));
    let told = hold(&mut node, &held, 10, ms(700)).messages(ASKER);
    assert!(blocks.iter().all(|it| told.contains(&carrying(it.id().root))));
    assert!(!told.contains(&carrying(small.id().root)));
    node.say(OTHER, Message::Headers(vec![small]));
    node.say(OTHER, Message::Holding(small.id(), set(0..1)));
    let told = hold(&mut node, &held, 10, ms(500)).messages(OTHER);
    assert!(told.iter().any(|it| matches!(it, Message::Want { .. })), "it waits");
    assert!(node.swarm().transfers.held(blocks[2].id().root).is_none());
}

#[test]
fn a_carrier_fetches_two_of_an_askers_blocks_at_a_time() {
    let mut node = carrier();
    let blocks = Vec::from_iter((0..5).map(|number| Sample::new(number, 64)));
    let held = Vec::from_iter(blocks.iter().map(|it| (stand_in(HOLDER, it), it)));
    blocks.iter().for_each(|block| node.say(ASKER, carry(block.id().root)));
    hold(&mut node, &held, 10, ms(1200));
    let fetched = blocks.iter().map(|it| node.swarm().transfers.held(it.id().root).is_some());
    assert!(fetched.eq([true, true, false, false, false]));
}

/// The follower asks for one of its roots in every 250 ms, which is more than the upstream has questions for.
#[test]
fn a_followers_errands_do_not_push_each_other_out() {
    let (mut node, follower) = (Scripted::ready(100, SLOT), FollowerId(0).connection());
    let blocks = Vec::from_iter((0..24).map(|number| Sample::new(number, 1)));
    let held = Vec::from_iter(blocks.iter().map(|it| (stand_in(HOLDER, it), it)));
    node.connect(follower);
    let mut lacked = std::collections::VecDeque::from_iter(blocks.iter().map(|it| it.id().root));
    for _ in 0..80 {
        let Some(&root) = lacked.front() else { break };
        node.say(follower, Message::Find(root));
        lacked.rotate_left(1);
        let seen = hold(&mut node, &held, 32, ms(250));
        for root in pick!(seen.outputs, Output::Rebuild(id, ..) => id.root) {
            lacked.retain(|&other| other != root);
        }
    }
    assert_eq!(lacked.len(), 0, "some have not come in 20 s");
}

#[test]
fn a_carrier_tells_its_holder_that_it_draws_for_another() {
    let (mut node, block) = (carrier(), Sample::new(5, 64));
    node.say(ASKER, carry(block.id().root));
    let told =
        hold(&mut node, &[(stand_in(HOLDER, &block), &block)], 64, ms(1000)).messages(HOLDER);
    let first = |is_it: fn(&Message) -> bool| told.iter().position(is_it).unwrap();
    assert!(
        first(|it| matches!(it, Message::Optional(CARRYING, _)))
            < first(|it| matches!(it, Message::Want { .. }))
    );
}

#[test]
fn carriers_together_draw_on_a_proposer_as_one_asker() {
    let (mut node, block) = (Scripted::new(16, MY_SLOT), Sample::new(MY_SLOT, 256));
    node.handle(Input::Restored { header: block.header.into(), chunks: IndexSet::EMPTY });
    let mut node = node.settled();
    node.publish(&block);
    node.run(ms(7000));
    let seen = node.during(ms(0), |node| {
        for carrier in (1..11).map(PeerId) {
            node.say(
                carrier,
                Message::Optional(CARRYING, block.id().root.as_bytes().to_vec().into()),
            );
            let proofs = set(0..block.layout().groups());
            node.say(carrier, Message::Want { block: block.id(), proofs, chunks: set(0..256) });
            node.run(ms(500));
        }
    });
    let drawn = seen.piece_bytes() as f64 / block.layout().block_bytes() as f64;
    assert!((1.0..2.6).contains(&drawn), "{drawn} times the block in 5 s");
}
