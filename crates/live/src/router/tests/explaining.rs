//! What a node tells its operator of a block. Each test makes one thing the bound, and asks.

use super::network::Network;
use super::scripted::*;
use crate::explain::{Bound, Explanation, Origin, Phase, Step, Trouble};
use crate::fixture::*;
use crate::router::tests::node::{News, Node};
use crate::wire::{Hop, Message};
use crate::{BYTES_PER_MBIT, BlockState, Config, Input, PeerId, Recipe};

const K: usize = 512;

fn explain(swarm: &Node, block: &Sample) -> Explanation {
    let [by_root] = swarm.explain_root(block.id().root).try_into().unwrap();
    let total: f64 = by_root.phases.iter().map(|phase| phase.ms).sum();
    if let (Origin::Live, Some(verdict_ms)) = (by_root.origin, by_root.block.verdict_ms) {
        assert!((total - verdict_ms).abs() < 0.01, "the phases add up: {by_root:?}");
    }
    by_root
}

fn phases(it: &Explanation) -> Vec<Phase> {
    pick!(it.phases, phase => phase.phase)
}

fn has(it: &Explanation, step: Step<Option<crate::PublicKey>>) -> bool {
    it.steps.iter().any(|known| known.step == step)
}

/// Every lane but the `dry` one brings four chunks from its source each time that `gap_ms` passes.
fn flow(
    node: &mut Scripted,
    block: &Sample,
    rounds: std::ops::Range<usize>,
    gap_ms: u64,
    dry: Option<usize>,
) {
    let sources = Vec::from_iter((0..4).map(|lane| node.provider(lane).unwrap_or(PROPOSER)));
    for round in rounds {
        for lane in (0..4).filter(|&lane| Some(lane) != dry) {
            let chunks = node.lane_chunks(lane, block).iter().skip(4 * round).take(4).collect();
            let hop = if lane == node.my_lane() { Hop::Seed } else { Hop::Relay };
            node.send_chunks(sources[lane], block, &chunks, hop);
        }
        node.run(ms(gap_ms));
    }
}

/// A node with a downlink of 10 Mbps, which had a header 30 ms ago, 100 ms into its slot.
fn announced() -> (Scripted, Sample) {
    let config = Config { max_down: Some(10.0 * BYTES_PER_MBIT), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..16)), SLOT - 1).settled();
    node.during(ms(100), |node| node.handle(News::Slot(SLOT)));
    let block = Sample::new(SLOT, K);
    for peer in sorted([node.providers(), vec![PROPOSER]].concat()) {
        node.announce(peer, &block);
    }
    node.run(ms(30));
    (node, block)
}

#[test]
fn a_block_that_fills_the_downlink_is_bound_by_it_and_each_lane_is_accounted_for() {
    let (mut node, block) = announced();
    flow(&mut node, &block, 0..32, 22, None);
    let it = explain(node.swarm(), &block);
    assert_eq!(
        (it.bound, it.block.proposer),
        (Bound::Downlink, Some(key(PROPOSER).public())),
        "{it:?}"
    );
    assert_eq!((it.into_slot_ms, it.phases[0].ms), (Some(100.0), 30.0));
    assert_eq!(phases(&it), [Phase::FirstChunk, Phase::Chunks, Phase::Rebuild]);
    for (at, lane) in it.lanes.iter().enumerate() {
        assert_eq!(lane.provider, node.status().lanes[at].provider);
        assert_eq!(lane.peers[0].key, lane.provider.or(it.block.proposer));
        assert_eq!((lane.chunks, lane.last_ms), (K as u32 / 4, Some(30.0 + 31.0 * 22.0)));
    }
}

#[test]
fn one_whose_lanes_are_all_slow_is_bound_upstream() {
    let (mut node, block) = announced();
    flow(&mut node, &block, 0..32, 80, None);
    assert_eq!(explain(node.swarm(), &block).bound, Bound::Upstream);
}

#[test]
fn one_that_stops_coming_is_bound_by_the_stall_both_while_it_lasts_and_afterwards() {
    let (mut node, block) = announced();
    flow(&mut node, &block, 0..16, 22, None);
    node.run(ms(500));
    let it = explain(node.swarm(), &block);
    assert_eq!((it.bound, it.block.state), (Bound::Stall, BlockState::Receiving), "{it:?}");
    flow(&mut node, &block, 16..32, 22, None);
    let it = explain(node.swarm(), &block);
    assert_eq!(
        (it.bound, it.stalled_ms, it.block.state),
        (Bound::Stall, 522.0, BlockState::Available)
    );
}

#[test]
fn a_lane_that_moves_is_told_with_its_cause_and_its_new_source() {
    let (mut node, block) = announced();
    let lane = node.far_lane();
    let seen = node.during(ms(0), |node| flow(node, &block, 0..12, 40, Some(lane)));
    let mut asked = seen.told(|message| *message == Message::Query(block.id())).into_iter();
    let other = asked.rfind(|peer| node.members(lane).contains(peer)).unwrap();
    node.announce(other, &block);
    let chunks = node.lane_chunks(lane, &block);
    node.say(other, Message::Holding(block.id(), chunks.clone()));
    node.send_chunks(other, &block, &chunks.iter().take(9).collect(), Hop::Relay);
    flow(&mut node, &block, 12..42, 40, Some(lane));
    let (it, to) = (explain(node.swarm(), &block), Some(key(other).public()));
    assert!(has(&it, Step::LaneMoved { lane, trouble: Trouble::Withheld, to }), "{it:?}");
    assert_eq!((it.lanes[lane].peers[0].key, it.lanes[lane].chunks), (to, 9));
    assert_eq!(it.bound, Bound::Providers);
}

#[test]
fn a_slow_rebuild_is_blamed_on_the_cpu_and_its_proposer_waits_for_receipts() {
    let (mut network, block) = (Network::ready(8), Sample::new(SLOT, 32));
    network.work_time = ms(700);
    network.publish(1, &block);
    network.run(ms(3000));
    assert_eq!(explain(network.swarm(2), &block).bound, Bound::Cpu);
    let own = explain(network.swarm(1), &block);
    assert_eq!((own.origin, own.bound), (Origin::Own, Bound::Receipts));
    assert!(
        has(&own, Step::Certified) && own.lanes.iter().all(|lane| lane.chunks >= 16),
        "{own:?}"
    );
}

#[test]
fn a_block_that_came_by_its_recipe_says_so_and_one_whose_draft_failed_says_that() {
    let (mut network, block) = (Network::ready(16), Sample::new(SLOT, K));
    network.drafts = vec![(Some(40), Some(block.encoded.clone())); 16];
    network.drafts[3].0 = None;
    let blob = Sample::new(7, 32);
    let recipe = Some(Recipe { blob: blob.encoded.clone(), parity: 40 });
    network.handle(1, Input::Hint { slot: SLOT, root: block.id().root, recipe, unused_bytes: 0 });
    network.publish(1, &block);
    network.run(ms(5000));
    let chunks =
        |it: &Explanation| it.lanes.iter().chain([&it.by_name]).map(|l| l.chunks).sum::<u32>();

    let it = explain(network.swarm(2), &block);
    assert!(has(&it, Step::RecipeAnnounced { bytes: blob.layout().block_bytes(), parity: 40 }));
    assert_eq!(it.held_up_ms, 0.0);
    assert!(has(&it, Step::Drafted { parity: 40 }) && (72..200).contains(&chunks(&it)), "{it:?}");
    assert_eq!(phases(&it)[1..], [Phase::Recipe, Phase::Draft, Phase::Chunks, Phase::Rebuild]);
    let it = explain(network.swarm(3), &block);
    assert!(has(&it, Step::DraftFailed) && has(&it, Step::AskedForMore) && chunks(&it) > K as u32);
}

#[test]
fn a_record_lasts_as_long_as_its_block_and_a_restarted_node_makes_none_up() {
    a_record_ends(config(ME).slot_duration * 200);
}

/// The last step is to a slot far ahead, and `takes` so long.
fn a_record_ends(takes: std::time::Duration) {
    let (mut network, block) = (Network::ready(8), Sample::new(SLOT, 32));
    network.publish(1, &block);
    network.run(ms(1000));
    network.begin_slot(SLOT + 99);
    network.run(ms(20_000));
    assert!(has(&explain(network.swarm(2), &block), Step::Saved));

    network.restart(2);
    let it = explain(network.swarm(2), &block);
    assert_eq!((it.origin, it.bound, it.phases.len()), (Origin::Unknown, Bound::Unknown, 0));
    network.fetch(2, &block).unwrap();
    assert_eq!(explain(network.swarm(2), &block).bound, Bound::Disk);

    network.disks[3].clear();
    network.restart(3);
    network.run(ms(500));
    network.fetch(3, &block).unwrap();
    let it = explain(network.swarm(3), &block);
    assert_eq!((it.origin, it.bound), (Origin::Fetched, Bound::Holders), "{it:?}");

    network.now += takes;
    network.begin_slot(SLOT + 200);
    assert!(
        explain(network.swarm(4), &block).origin == Origin::Unknown,
        "the record is still there"
    );
}

#[test]
fn peers_cannot_make_a_record_grow_or_crowd_out_its_verdict() {
    let (node, block) = announced();
    let mut cx = crate::cx::Cx::new(START, [0; 32]);
    node.swarm().peers.open_record(&mut cx, block.id(), Origin::Live);
    for peer in (0..1000).map(PeerId) {
        cx.note(block.id(), Step::HolderLate { peer });
        cx.note(block.id(), Step::Drafted { parity: peer.0 });
        cx.records.on_chunk(START, block.id(), (peer, None), 1, 0);
    }
    cx.note(block.id(), Step::Verdict);
    let status = node.swarm().explain_root(block.id().root).remove(0).block;
    let it = cx.records.explain(START, status, |_| None);
    assert!(it.steps.len() <= 65 && it.by_name.peers.len() == 4 && has(&it, Step::Verdict));
    assert_eq!((it.steps.len() as u32 + it.unlisted_steps, it.by_name.chunks), (2001, 1000));
}

#[test]
fn a_proposer_that_fetches_its_own_block_again_still_tells_how_it_left() {
    let (mut network, block) = (Network::ready(4), &Sample::new(SLOT, 32));
    network.publish(1, block);
    network.run(ms(1000));
    network.begin_slot(SLOT + 10);
    network.run(ms(40_000));
    let before = explain(network.swarm(1), block);
    let (_, saved) = network.disks[1].remove(&block.id()).unwrap();
    network.handle(1, News::Lost(block.id(), saved.into_keys().collect()));
    network.run(ms(5000));
    assert!(network.disks[1].contains_key(&block.id()));
    assert_eq!(explain(network.swarm(1), block).carried_mbps, before.carried_mbps);
}
