//! Entries that withhold, and monitors that lie about them.

use super::*;
use crate::membership::Turn;
use crate::tunable::millis;
use crate::wire::Load;

/// Half of the block has gone, so long ago. The lane's first member is by far the nearest.
fn after(span: Duration) -> Rig {
    tuned_after(Tuning::default(), span)
}

fn tuned_after(tuning: Tuning, span: Duration) -> Rig {
    let mut rig = Rig::with(K, tuning, |world, members| {
        members[1..].iter().for_each(|&peer| world.measure(peer, ms(150)));
        world.measure(members[0], ms(1));
    });
    rig.tick();
    rig.send(K / 2);
    rig.world.wait(span);
    rig
}

fn outside(some: &[PeerId]) -> Vec<PeerId> {
    everybody().into_iter().filter(|peer| !some.contains(peer)).collect()
}

/// The lane's part of the next seeds.
fn next_of_lane(rig: &mut Rig, count: usize) -> Vec<Pick> {
    let mut picks = rig.send(count);
    picks.retain(|pick| rig.lane_of(pick.id) == rig.lane);
    picks
}

/// It has had fewer by then, since seeds go evenly at first, and it may still get its even share.
#[test]
fn in_a_small_network_an_entry_that_withholds_gets_no_more_in_all_than_by_cost_alone() {
    let [evenly, by_cost] = [tuning(), by_cost()].map(|tuning| {
        let mut rig = tuned_after(tuning, ms(150));
        let members = rig.members.clone();
        rig.report(&members, &members[..1]);
        rig.send(K / 4);
        count(&rig.log, members[0])
    });
    assert!(evenly <= by_cost, "{evenly} {by_cost}");
}

#[test]
fn an_entry_whose_seeds_its_lane_lacks_is_passed_over_long_before_they_are_overdue() {
    for withholds in [false, true] {
        let mut rig = tuned_after(by_cost(), ms(150));
        let members = rig.members.clone();
        rig.report(&members, &members[..usize::from(withholds)]);
        assert_eq!(count(&rig.send(K / 4), members[0]) == 0, withholds);
        rig.tick();
        assert_eq!(rig.world.incidents(Incident::EntryAbandoned), 0);
    }
}

#[test]
#[should_panic(expected = "it gets more seeds after the report")]
fn known_issue_t8_in_a_small_network_an_entry_that_withholds_is_passed_over_at_once() {
    let mut rig = tuned_after(tuning(), ms(150));
    let members = rig.members.clone();
    rig.report(&members, &members[..1]);
    assert_eq!(count(&rig.send(K / 4), members[0]), 0, "it gets more seeds after the report");
}

#[test]
fn an_entry_that_has_proved_itself_is_preferred_unless_uplink_is_scarce() {
    prefer_the_proven(0.0);
}

#[test]
#[should_panic(expected = "who gets the lane's seeds")]
fn known_issue_t8_in_a_small_network_an_entry_that_has_proved_itself_gets_all_seeds() {
    prefer_the_proven(tuning().samples);
}

fn prefer_the_proven(samples: f64) {
    for is_scarce in [false, true] {
        let mut rig = Rig::prepared(|world, _| {
            let uplink_kb_per_s = if is_scarce { 1000 } else { 5000 };
            let (subscribers, lane_kb_per_s, downlink_kb_per_s) = (0, 4 * uplink_kb_per_s, 1000);
            let load = Load {
                epoch: 0,
                subscribers,
                uplink_kb_per_s,
                lane_kb_per_s,
                downlink_kb_per_s,
                backlog_ms: 0,
            };
            everybody().into_iter().for_each(|peer| world.overlays.on_load(peer, load));
            world.tend_overlays(Turn::Next);
        });
        rig.confirms = true;
        rig.seeder.tuning.samples = samples;
        let picks = next_of_lane(&mut rig, K / 2);
        let is_one = picks.iter().all(|pick| pick.peer == picks[0].peer);
        assert_eq!(is_one, !is_scarce, "who gets the lane's seeds");
    }
}

#[test]
fn liars_that_are_most_of_a_lane_are_outvoted_by_the_whole_sample() {
    let mut rig = after(ms(700));
    let (liars, honest) = (rig.members[..3].to_vec(), rig.members[3]);
    // Two more make a third, and saying it again adds nothing.
    let third = [&liars[..], &outside(&rig.members)[..2]].concat();
    for _ in 0..3 {
        rig.report(&third, &[honest]);
    }
    rig.report(&outside(&third), &liars);
    assert!(next_of_lane(&mut rig, K / 4).iter().all(|pick| pick.peer == honest));
}

#[test]
fn liars_gain_no_weight_by_falling_silent_after_they_have_spoken() {
    let mut rig = after(ms(700));
    let liars = outside(&rig.members)[..6].to_vec();
    rig.report(&liars, &[]);
    liars.iter().for_each(|&liar| rig.world.miss_probes(liar, 2));
    rig.tick();
    assert_eq!(rig.seeder.spread_and_overdue(rig.members[0]).0, 0);
}

#[test]
fn a_peer_outside_the_sample_is_not_heard() {
    let mut rig = Rig::prepared(|world, _| {
        let mut all = crate::Tuning::default();
        all.overlay.entries = 15.0;
        *world = World::tuned(config(ME), all, world.epoch.clone(), SLOT);
        world.link(everybody());
    });
    let stranger = rig.members[0];
    rig.report(&[stranger, rig.world.mates()[0]], &[]);
    assert!(!rig.seeder.monitors.has_reported(stranger));
    assert!(rig.seeder.monitors.has_reported(rig.world.mates()[0]));
}

#[test]
fn overdue_seeds_go_again_last_but_only_once_later_ones_have_spread() {
    let mut rig = after(ms(700));
    let liar = rig.members[0];
    rig.tick();
    assert_eq!(rig.world.incidents(Incident::EntryAbandoned), 0, "all of it may be held up");
    let withheld = rig.given_to(liar);
    rig.send(8);
    rig.report(&everybody(), &[liar]);
    let needs = pick!(rig.tick().signals, Signal::NeedContacts { lane, count: 2, .. } => *lane);
    assert_eq!((needs, rig.world.incidents(Incident::EntryAbandoned)), (vec![rig.lane], 1));
    rig.tick();
    rig.seeder.on_lost(liar, Chunk(withheld[0]));
    assert!(chunks(&next_of_lane(&mut rig, usize::MAX)).ends_with(&withheld));
}

#[test]
fn nobody_waits_for_a_proof_from_an_entry_that_is_doubted() {
    let mut rig = tuned_after(tuning(), ms(700));
    let liar = rig.members[0];
    let group = rig.seeder.group_of(rig.seeder.lanes[rig.lane].queue[1]) as u16;
    rig.seeder.lanes[rig.lane].queue.retain(|&id| id != Proof(group));
    rig.seeder.entries.give_proof(liar, group);
    rig.report(&everybody(), &[liar]);
    assert_eq!(next_of_lane(&mut rig, 32)[0].id, Proof(group));
}

#[test]
fn a_lane_whose_seeds_nobody_confirms_is_still_fed() {
    let mut rig = after(ms(700));
    rig.report(&everybody(), &rig.members.clone());
    rig.send(usize::MAX);
    assert!(!rig.seeder.has_work());
}

#[test]
fn a_third_that_seem_best_in_every_way_get_under_half_of_a_short_block() {
    let liars: Vec<_> = everybody().into_iter().step_by(3).collect();
    for k in [32, 100] {
        let mut rig = Rig::with(k, Tuning::default(), |world, _| {
            outside(&liars).into_iter().for_each(|peer| world.miss_probes(peer, 1));
        });
        rig.send_within(usize::MAX, ms(500));
        assert!(liars.iter().map(|&liar| count(&rig.log, liar)).sum::<usize>() < k);
    }
}

#[test]
fn if_every_chunk_has_gone_and_none_has_spread_they_all_go_again() {
    all_go_again(Rig::with(K / 2, Tuning::default(), |_, _| {}));
}

#[test]
#[should_panic(expected = "the next tick has something to do")]
fn known_issue_t8_a_larger_block_rests_before_its_chunks_all_go_again() {
    all_go_again(Rig::new());
}

fn all_go_again(mut rig: Rig) {
    rig.send(usize::MAX);
    rig.tick();
    assert!(!rig.seeder.has_work(), "the next tick has something to do");
    rig.world.wait(2 * millis(Tuning::default().monitor_ms));
    rig.tick();
    assert!(rig.seeder.lanes.iter().all(|lane| lane.sent == 0));
}

#[test]
fn a_few_early_bursts_go_by_lot_however_cheap_one_entry_seems() {
    for samples in [0, 2] {
        let tuning = Tuning { samples: samples as f64, ..Tuning::default() };
        let mut rig = Rig::with(K, tuning, |world, members| {
            let mut all = crate::Tuning::default();
            all.overlay.entries = 15.0;
            all.overlay.sample_share = 2.0;
            *world = World::tuned(config(ME), all, world.epoch.clone(), SLOT);
            world.link(everybody());
            members[1..].iter().for_each(|&peer| world.measure(peer, ms(5000)));
            world.measure(members[0], ms(1));
            members.iter().for_each(|_| world.tend_overlays(Turn::Near));
        });
        let picks = rig.send(K / 4);
        let used = rig.members[1..].iter().filter(|&&peer| count(&picks, peer) > 0);
        assert_eq!(used.count(), samples);
    }
}

#[test]
fn a_later_transfer_begins_with_what_an_earlier_one_has_shown() {
    let mut first = after(ms(700));
    let liar = first.members[0];
    first.send(8);
    first.report(&everybody(), &[liar]);
    first.tick();
    let mut findings = Findings::default();
    findings.update([&first.seeder].into_iter());
    findings.update(std::iter::empty());
    let mut second = Rig::prepared(|world, members| world.measure(members[0], ms(1)));
    second.seeder.learn(&findings);
    assert_eq!(count(&second.send(K / 4), liar), 0);
}

#[test]
fn in_a_small_network_the_nearest_entry_wins_little_more_than_an_even_share_of_unconfirmed_seeds() {
    let tuning = Tuning { concentration_ms: 0.0, ..tuning() };
    let rig = tuned_after(tuning, ms(0));
    let counts = pick!(rig.members, peer => count(&rig.log, *peer));
    let most = K / 2 / 16 + rig.seeder.burst_chunks as usize;
    assert!(counts.iter().all(|count| (1..=most).contains(count)), "{counts:?}");
}

#[test]
fn seeds_that_only_a_silent_third_lack_are_not_at_risk() {
    for (reports, is_at_risk) in [(9, true), (10, false)] {
        let mut rig = after(ms(700));
        rig.report(&everybody()[..reports], &[]);
        let at_risk = rig.seeder.at_risk(rig.world.now(), rig.members[0], rig.lane);
        assert_eq!(at_risk > 0.0, is_at_risk);
    }
}

#[test]
fn no_seed_is_spare_once_many_receivers_have_been_left_short() {
    for limit in [K + K / 2, 2 * K] {
        let mut rig = Rig::new();
        (rig.confirms, rig.seeder.is_short) = (true, true);
        rig.seeder.limit_lanes_to(limit as u32);
        rig.seeder.set_needed(K as u32 + 1);
        rig.send(K + 1);
        assert!(rig.seeder.has_only_spares());
        rig.seeder.lift_limit();
        assert!(rig.seeder.has_work() && !rig.seeder.has_only_spares());
    }
}
