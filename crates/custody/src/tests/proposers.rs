//! Chains in which every validator proposes in every slot.

use std::time::{Duration, Instant};

use swell_types::ProposersPerSlot;
use swell_types::seam::{Link, Links};

use super::*;
use crate::{DiskJob, Input};

fn everybody(count: usize, configure: fn(&mut Config)) -> Net {
    let mut net = Net::new(count, 0, configure);
    let first = Epoch::first(0, net.epoch.roster().clone(), [1; 32], Arc::new(Listed(vec![0])));
    net.sets = vec![first.with_proposers_per_slot(ProposersPerSlot::All).into()];
    (0..count).for_each(|node| net.restart(node));
    net.run(1);
    net
}

#[test]
fn proposers_that_flood_a_slow_disk_delay_only_their_own_blocks() {
    for (flooders, bytes) in [(1, 200_000), (3, 200_000), (3, 1000)] {
        let mut net = everybody(9, |config| config.max_block_bytes = 200_000);
        (1..9).for_each(|node| net.stop(node));
        net.nodes[0].stalled_jobs = Some(Vec::new());
        for _ in 0..3 {
            for _ in 0..4_000_000 / bytes.max(16_000) / flooders {
                net.advance(1);
                for flooder in 1..=flooders {
                    let root = net.block(bytes);
                    net.publish_by(flooder, root, [0]);
                }
            }
            let (before, roots) =
                (available(&net, 0), [4, 5, 6, 7, 8].map(|it| (it, net.block(20_000))));
            roots.iter().for_each(|&(proposer, root)| net.publish_by(proposer, root, [0]));
            assert_eq!(available(&net, 0) - before, roots.len(), "{flooders} with {bytes} bytes");
            net.step_disk(0);
            let saves = net.nodes[0].stalled_jobs.iter().flatten().filter_map(|job| match job {
                DiskJob::Save(save) => Some(save.commitment.layout().block_bytes() == 20_000),
                _ => None,
            });
            let last = Vec::from_iter(saves).iter().rposition(|&is_honest| is_honest);
            assert!(last < Some(roots.len() + 4 * flooders), "the last was save {last:?}");
            net.step_disk(0);
            assert!(roots.iter().all(|&(_, root)| net.hold([0], root)));
            net.custodian(0).check_invariants();
        }
    }
}

/// Runs nodes 0 and 1 for so many ticks, with 2,000 blocks a second that reach both. Fetches bring nothing.
/// Prints the times for both nodes together, which include the rig's coding and signing.
#[expect(clippy::disallowed_methods, reason = "it measures real time")]
fn measure(net: &mut Net, ticks: u32, what: &str) {
    let [mut for_blocks, mut for_slots, mut for_ticks] = [Duration::ZERO; 3];
    let timed = |total: &mut Duration, work: &mut dyn FnMut()| {
        let start = Instant::now();
        work();
        *total += start.elapsed();
    };
    for _ in 0..ticks {
        for _ in 0..5 {
            net.pause(Duration::from_millis(50));
            timed(&mut for_slots, &mut || net.advance(1));
            for proposer in 0..100 {
                let root = net.block(100);
                timed(&mut for_blocks, &mut || net.publish_by(proposer, root, 0..2));
            }
        }
        for node in 0..2 {
            let (peer, rtt) = (PeerId(1 - node as u32), Some(Duration::from_millis(1)));
            let all = vec![Link { peer, is_live: true, is_contact: true, rtt, backlog: 0 }];
            let links = Links { all, ..Links::default() };
            timed(&mut for_ticks, &mut || net.report(node, Report::Tick(links.clone())));
            net.nodes[node].events.clear();
        }
    }
    let [block, slot, tick] = [for_blocks / 500, for_slots / 5, for_ticks].map(|it| it / ticks);
    let (roots, jobs) = (net.nodes[0].disk.roots.len(), net.custodian(1).status().to_fetch);
    println!(
        "{what}: {roots} roots, {jobs} to fetch; block {block:.0?}, slot {slot:.0?}, tick {tick:.1?}"
    );
    net.custodian(0).check_invariants();
    net.custodian(1).check_invariants();
}

#[test]
#[ignore = "a benchmark, whose figures are in journal/a-ledger-of-many-blocks.md"]
fn work_does_not_grow_with_the_ledger() {
    fn retaining<const SLOTS: u64>(config: &mut Config) {
        (config.slots_follow_clock, config.earliest_slot) = (true, None);
        (config.retained_slots, config.slot_duration) = (Some(SLOTS), Duration::from_millis(50));
    }
    for (slots, configure) in
        [(100, retaining::<100> as fn(&mut Config)), (1000, retaining::<1000>)]
    {
        let mut net = everybody(100, configure);
        (2..100).for_each(|node| net.stop(node));
        measure(&mut net, slots / 5 + 20, "filling");
        measure(&mut net, 12, "steady");
        net.input(0, Input::Drain(true));
        measure(&mut net, 8, "draining");
        net.input(0, Input::Drain(false));
        net.delete_directory(1);
        measure(&mut net, 8, "refilling");
    }
}
