use std::collections::VecDeque;

use super::*;
use crate::IndexSet;
use crate::fixture::*;
use crate::timing::TICK;
use crate::transfers::fetcher::Fetcher;

const K: usize = 400;
/// The quota of each of the four lanes, which comes in five ticks.
const QUOTA: usize = 105;
const PER_TICK: usize = QUOTA / 5;

/// A receiver among 16, with a block that comes by quotas.
struct Rig {
    world: World,
    block: Sample,
    held: Verified,
    fetcher: Fetcher,
    /// The chunks that each lane has yet to bring.
    coming: Vec<VecDeque<u32>>,
    /// The lane under test.
    lane: usize,
}

impl Rig {
    fn new() -> Self {
        let mut world = World::new(16);
        world.link((2..16).map(PeerId));
        world.subscribe();
        world.link([PROPOSER]);
        let block = Sample::new(SLOT, K as _);
        let held = Verified::new(block.header.commitment);
        let chunks = |lane| world.epoch.lanes().chunks(lane, block.layout()).iter().collect();
        let coming = (0..world.epoch.lanes().count()).map(chunks).collect();
        let overlay = world.overlays.of(&world.epoch);
        let mut fetcher = Fetcher::live(&mut world.cx, block.header, overlay, Default::default());
        fetcher.set_quota(world.now(), Some((4.0 * QUOTA as f64, Tuning::default())), &held);
        Self { lane: world.far_lane(), world, block, held, fetcher, coming }
    }

    /// Runs ticks in which the lane under test brings `tested` chunks, and each other lane `others`.
    fn run(&mut self, ticks: usize, [tested, others]: [usize; 2], is_queued: bool) -> Effects {
        for _ in 0..ticks {
            self.world.wait(TICK);
            for lane in 0..self.coming.len() {
                let count = if lane == self.lane { tested } else { others };
                let chunks: IndexSet = self.coming[lane].drain(..count).collect();
                self.held.add(&self.block.pieces(&chunks));
                let sender = self.world.overlays.of(&self.world.epoch).provider(lane).unwrap_or(ME);
                (0..count)
                    .for_each(|_| self.fetcher.on_chunk(self.world.now(), sender, Some(lane)));
            }
            self.world.call(|cx, env| {
                self.fetcher.ask_for_deficit(cx, (is_queued, Duration::ZERO), &self.held, env)
            });
        }
        self.world.effects()
    }
}

fn extras(effects: &Effects) -> Vec<(PeerId, i16)> {
    pick!(effects.sent(), (peer, Message::Extra(_, count)) => (*peer, *count))
}

#[test]
fn nothing_is_asked_for_while_every_lane_flows() {
    assert_eq!(extras(&Rig::new().run(5, [PER_TICK; 2], false)), []);
}

#[test]
fn the_deficit_of_a_quiet_lane_is_asked_of_the_other_providers() {
    let mut rig = Rig::new();
    let mut asked = extras(&rig.run(5, [0, PER_TICK], false));
    asked.extend(extras(&rig.run(5, [0, 0], false)));
    let (sum, deficit) = (asked.iter().map(|&(_, it)| it as usize).sum(), K - 3 * QUOTA);
    assert!((deficit..2 * deficit).contains(&sum), "{asked:?}");
    assert!(asked.iter().all(|&(peer, _)| peer != rig.world.provider(rig.lane)));
}

#[test]
fn a_lane_that_trickles_is_made_up_for_only_once_the_others_are_done() {
    let mut rig = Rig::new();
    assert_eq!(extras(&rig.run(4, [2, PER_TICK], false)), []);
    let asked = extras(&rig.run(1, [2, PER_TICK], false));
    assert!(asked.iter().map(|&(_, it)| it).sum::<i16>() > 60, "{asked:?}");
    assert_ne!(asked[0].0, rig.world.provider(rig.lane));
}

#[test]
fn no_lane_is_quiet_while_earlier_blocks_fill_the_link() {
    let mut rig = Rig::new();
    rig.run(3, [PER_TICK; 2], false);
    assert_eq!(extras(&rig.run(20, [0, 0], true)), []);
    assert_ne!(extras(&rig.run(5, [0, 0], false)), []);
}

#[test]
fn a_long_block_asks_for_its_last_chunks_though_every_lane_has_sent_one_too_few() {
    let mut rig = Rig::new();
    let quota = Some((K as f64, Tuning::default()));
    rig.fetcher.set_quota(rig.world.now(), quota, &rig.held);
    assert_eq!(extras(&rig.run(33, [3, 3], false)), []);
    let asked = extras(&rig.run(12, [0, 0], false));
    assert!(asked.iter().map(|&(_, it)| it).sum::<i16>() > 0, "{asked:?}");
}

#[test]
fn lanes_that_are_done_show_that_a_quiet_one_is_not_queued() {
    let mut rig = Rig::new();
    rig.run(5, [0, PER_TICK], true);
    assert_ne!(extras(&rig.run(10, [0, 0], true)), []);
}

fn substitutes(rig: &mut Rig) -> Vec<PeerId> {
    rig.world.call(|cx, env| rig.fetcher.find_substitutes(cx, env))
}

#[test]
fn a_provider_that_stops_answering_gets_one_substitute_from_its_lane() {
    let mut rig = Rig::new();
    let provider = rig.world.provider(rig.lane);
    assert!(substitutes(&mut rig).contains(&provider), "a new provider may have missed the block");
    assert_eq!(substitutes(&mut rig), []);
    rig.world.miss_probes(provider, 2);
    let [substitute] = substitutes(&mut rig)[..] else { panic!("one lane has no source") };
    assert!(substitute != provider && rig.world.members(rig.lane).contains(&substitute));
    assert_eq!(substitutes(&mut rig), []);
}

#[test]
fn a_block_that_is_half_in_gets_no_substitute() {
    let mut rig = Rig::new();
    rig.run(4, [0, PER_TICK], false);
    rig.world.miss_probes(rig.world.provider(rig.lane), 2);
    assert_eq!(substitutes(&mut rig), []);
}
