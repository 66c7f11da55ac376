use std::collections::BTreeSet;

mod liars;

use super::*;
use crate::Purpose;
use crate::fixture::*;
use crate::transfers::feeds::Pick;
use crate::wire::Hop;
use crate::wire::PieceId::{Chunk, Proof};

/// A proposer among 16. Its block has groups of 16 chunks, unless a test says otherwise.
struct Rig {
    world: World,
    seeder: Seeder,
    /// A lane that is not the proposer's, and its members.
    lane: usize,
    members: Vec<PeerId>,
    /// All that has been sent.
    log: Vec<Pick>,
    /// Whether each chunk is reported as soon as it is sent. Until a tick one monitor is most of them.
    confirms: bool,
}

const K: usize = 512;
/// The test's slow receivers take much longer over this than monitors need to speak.
const LARGE_K: usize = 4096;

/// Bursts are a little shorter than groups, as they are in larger lanes. The time for copying
/// is left out, so that one entry can be made to get most of a lane.
fn tuning() -> Tuning {
    Tuning { burst_copy_ms: 80.0, copy_gain: 0.0, ..Tuning::default() }
}

/// As in a large network, cost alone picks the entry.
fn by_cost() -> Tuning {
    Tuning { samples: 0.0, uneven_ms: 0.0, ..tuning() }
}

fn everybody() -> Vec<PeerId> {
    (1..16).map(PeerId).collect()
}

fn chunks<'a>(picks: impl IntoIterator<Item = &'a Pick>) -> Vec<u16> {
    pick!(Vec::from_iter(picks), Pick { id: Chunk(index), .. } => *index)
}

fn count(picks: &[Pick], peer: PeerId) -> usize {
    chunks(picks.iter().filter(|pick| pick.peer == peer)).len()
}

impl Rig {
    fn new() -> Self {
        Self::prepared(|_, _| {})
    }

    /// `prepare` is given the members of the lane before the block begins.
    fn with(k: usize, tuning: Tuning, prepare: impl FnOnce(&mut World, &[PeerId])) -> Self {
        let mut world = World::linked(16);
        let lane = world.far_lane();
        let members = world.members(lane);
        prepare(&mut world, &members);
        world.effects();
        let header = header_by(ME, MY_SLOT, k as u64 * 1408, 0);
        let contacts = world.overlays.of(&world.epoch).contacts();
        let seeder = Seeder::new(world.now(), header, contacts, tuning);
        Self { world, seeder, lane, members, log: Vec::new(), confirms: false }
    }

    fn prepared(prepare: impl FnOnce(&mut World, &[PeerId])) -> Self {
        Self::with(K, Tuning::default(), prepare)
    }

    /// Sends so many more chunks, each as soon as it may go, unless that takes longer than `span`.
    fn send_within(&mut self, count: usize, span: Duration) -> Vec<Pick> {
        let end = self.world.now() + span;
        let mut picks = Vec::new();
        let mut left = count;
        while left > 0 && self.seeder.deadline() <= end {
            self.world.cx.now = self.world.now().max(self.seeder.deadline());
            let pick = self.world.call(|cx, env| self.seeder.next(cx, env));
            assert!(pick.is_some() || self.seeder.deadline() > self.world.now(), "a busy loop");
            left -= chunks(&pick).len();
            for index in chunks(&pick).into_iter().filter(|_| self.confirms) {
                let held = IndexSet::from_iter([u32::from(index)]);
                self.world.call(|_, env| self.seeder.on_holding(PROPOSER, &held, env));
            }
            picks.extend(pick);
            assert!(picks.len() < 9999, "it sends without end");
        }
        self.seeder.check_invariants();
        self.log.extend(&picks);
        picks
    }

    fn send(&mut self, count: usize) -> Vec<Pick> {
        self.send_within(count, ms(5000))
    }

    fn given_to(&self, peer: PeerId) -> Vec<u16> {
        chunks(self.log.iter().filter(|pick| pick.peer == peer))
    }

    /// These monitors report all that has been sent, except through those entries.
    fn report(&mut self, monitors: &[PeerId], except: &[PeerId]) {
        let copied = chunks(self.log.iter().filter(|pick| !except.contains(&pick.peer)));
        let held: IndexSet = copied.into_iter().map(u32::from).collect();
        for &monitor in monitors {
            self.world.call(|_, env| self.seeder.on_holding(monitor, &held, env));
        }
    }

    fn tick(&mut self) -> Effects {
        self.world.call(|cx, env| self.seeder.tick(cx, false, env));
        self.world.effects()
    }

    fn lane_of(&self, id: PieceId) -> usize {
        self.world.epoch.lanes().lane_of_group(self.seeder.group_of(id))
    }
}

#[test]
fn every_piece_goes_once_to_a_member_of_its_lane_with_each_proof_before_its_chunks() {
    send_every_piece(true);
}

#[test]
#[should_panic(expected = "the next tick has something to do")]
fn known_issue_t8_a_seeder_is_done_with_a_large_block_of_which_nothing_is_confirmed() {
    send_every_piece(false);
}

fn send_every_piece(is_largest_confirmed: bool) {
    for k in [32, 100, K] {
        let mut rig = Rig::with(k, tuning(), |_, _| {});
        rig.confirms = is_largest_confirmed && k == K;
        let picks = rig.send(usize::MAX);
        assert_eq!(sorted(chunks(&picks)), sorted(0..2 * k as u16));
        let mut proofs = IndexSet::default();
        for &Pick { peer, id, hop, purpose } in &picks {
            assert_eq!((hop, purpose), (Hop::Seed, Purpose::Seed));
            assert_eq!(rig.world.lane_of(peer), rig.lane_of(id));
            assert_eq!(proofs.insert(rig.seeder.group_of(id)), matches!(id, Proof(_)));
        }
        assert!(!rig.seeder.has_work() && rig.seeder.deadline() == Time::NEVER);
        assert!(rig.seeder.busy_until() == Time::ZERO);
        assert!(rig.tick().is_empty(), "the next tick has something to do");
    }
}

#[test]
fn lanes_are_fed_side_by_side_so_the_blocks_own_bytes_go_first_and_equal_entries_share_them() {
    let mut rig = Rig::new();
    rig.confirms = true;
    rig.seeder.tuning.unproven_ms = 0.0;
    let first = rig.send(K);
    assert_eq!(sorted(chunks(&first)), sorted(0..K as u16));
    for &peer in &rig.members {
        assert!((K / 24..=K / 12).contains(&count(&first, peer)));
    }
}

#[test]
fn bursts_grow_with_the_block_while_they_are_soon_copied_and_a_small_group_is_not_split() {
    let tuning = Tuning { scarce_rounds: 0.0, min_rounds: 32.0, ..tuning() };
    let scarce = Tuning { scarce_rounds: 1000.0, ..tuning };
    let slow = Tuning { burst_copy_ms: 12.0, ..tuning };
    let cases = [(128, slow, 4), (640, tuning, 5), (640, scarce, 1), (9000, slow, 2)];
    for (k, tuning, burst) in cases.into_iter().chain([(9000, tuning, MAX_BURST)]) {
        let picks = Rig::with(k, tuning, |_, _| {}).send(MAX_BURST as usize + 1);
        let first = picks.iter().take_while(|pick| pick.peer == picks[0].peer);
        assert_eq!(chunks(first).len(), burst as usize);
    }
}

#[test]
fn unacknowledged_seeds_stop_at_the_margin_and_then_go_slowly_until_acknowledgements_come() {
    let mut rig = Rig::with(LARGE_K, tuning(), |_, _| {});
    let piece = Sample::new(SLOT, 32).piece(Chunk(0), Hop::Seed);
    let peers: Vec<_> = (1..16).map(PeerId).collect();
    let packets = pick!(peers, peer => rig.world.carry(*peer, piece.clone()));
    assert!(packets[0].stamp.unwrap().urgent, "a seed asks for a prompt acknowledgement");
    let mut share_within =
        |span| chunks(&rig.send_within(usize::MAX, span)).len() as f64 / LARGE_K as f64;
    assert!(
        (0.15..0.25).contains(&share_within(ms(100))),
        "the margin does not leave in one burst"
    );
    assert!((0.4..0.6).contains(&share_within(ms(900))));
    assert!((0.05..0.2).contains(&share_within(ms(1000))), "time frees a little");
    for (&peer, packet) in peers.iter().zip(&packets) {
        rig.world.acknowledge(peer, packet);
    }
    assert!(chunks(&rig.send_within(usize::MAX, ms(300))).len() > LARGE_K / 2);
}

/// A large block, and a member of the lane that costs far less than the others.
fn with_cheap_entry() -> (Rig, PeerId) {
    let tuning = Tuning { concentration_ms: 0.0, loss_ms: 0.0, doubt_gain: 0.0, ..tuning() };
    let rig = Rig::with(LARGE_K, tuning, |world, members| {
        members[1..].iter().for_each(|&peer| world.measure(peer, ms(900)));
        world.measure(members[0], ms(1));
    });
    let cheap = rig.members[0];
    (rig, cheap)
}

#[test]
fn an_entry_gets_only_its_part_of_the_margin_until_well_over_half_of_the_monitors_hold_its_seeds() {
    // It is one of 16 entries, of which five may lie.
    let part = 0.63 * LARGE_K as f64 * 3.0 / 16.0;
    for reports in [0, 8, 14] {
        let (mut rig, cheap) = with_cheap_entry();
        rig.tick();
        rig.send_within(usize::MAX, ms(500));
        assert!((part..1.15 * part).contains(&(count(&rig.log, cheap) as f64)));
        rig.world.wait(ms(1100));
        rig.report(&everybody()[..reports], &[]);
        let more = count(&rig.send(LARGE_K * 2 / 3), cheap) as f64;
        assert_eq!(more < part / 3.0, reports < 14, "{more} of {part}");
    }
}

#[test]
fn an_entry_that_loses_its_seeds_costs_more_and_can_waste_only_its_part_of_the_margin() {
    let (mut rig, cheap) = with_cheap_entry();
    rig.seeder.tuning.loss_ms = tuning().loss_ms;
    rig.seeder.tuning.unproven_ms = 0.0;
    rig.confirms = true;
    while let [.., pick] = rig.send(1)[..] {
        if pick.peer == cheap && matches!(pick.id, Chunk(_)) {
            rig.seeder.on_lost(cheap, pick.id);
        }
    }
    assert!(!rig.seeder.has_work());
    assert!(
        count(&rig.log[..LARGE_K / 2], cheap) < 40,
        "while others have room, they get the seeds"
    );
    assert!(count(&rig.log, cheap) < LARGE_K / 7);
}

#[test]
#[should_panic(expected = "a group is split")]
fn known_issue_t8_where_copying_is_quick_a_group_goes_whole_however_soon_monitors_speak() {
    let quick = Tuning { burst_copy_ms: 200.0, ..tuning() };
    for group in Rig::with(LARGE_K, quick, |_, _| {}).send(LARGE_K).chunks(33) {
        let is_whole = group.iter().all(|pick| pick.peer == group[0].peer);
        assert!(matches!(group[0].id, Proof(_)) && is_whole, "a group is split");
    }
}

#[test]
fn where_lanes_are_few_or_copying_is_quick_a_group_goes_whole_to_one_entry_behind_its_proof() {
    let quick = Tuning { burst_copy_ms: 200.0, ..tuning() };
    let is_by_group = Rig::with(LARGE_K, quick, |_, _| {}).seeder.is_by_group;
    assert!(!is_by_group, "a group for each entry would go before monitors could speak");
    for tuning in [Tuning { whole_groups: 4.0, ..tuning() }, Tuning { monitor_ms: 800.0, ..quick }]
    {
        let picks = Rig::with(LARGE_K, tuning, |_, _| {}).send(LARGE_K);
        for group in picks.chunks(33) {
            assert!(matches!(group[0].id, Proof(_)));
            assert!(group.iter().all(|pick| pick.peer == group[0].peer));
        }
    }
}

#[test]
fn an_entry_that_is_still_copying_its_last_seeds_costs_more_until_it_is_done() {
    let (mut rig, cheap) = with_cheap_entry();
    rig.seeder.tuning.copy_gain = Tuning::default().copy_gain;
    let cost_ms = |rig: &Rig| {
        let contacts = rig.world.overlays.of(&rig.world.epoch).contacts();
        rig.seeder.cost_ms(rig.world.now(), cheap, rig.lane, contacts, &rig.world.peers)
    };
    (0..200).for_each(|index| rig.seeder.entries.give_chunk(rig.world.now(), cheap, index));
    let costs = [2000, 1000, 0].map(|wait| (cost_ms(&rig), rig.world.wait(ms(wait))).0);
    assert!(costs[0] > costs[1] + 200.0 && costs[1] == costs[2], "{costs:?}");
}

#[test]
fn an_entry_that_reports_a_chunk_of_a_group_is_not_sent_its_proof() {
    let mut rig = Rig::new();
    let (entry, lane) = (rig.members[0], rig.lane);
    let has_proofs = |rig: &Rig| {
        let contacts = rig.world.overlays.of(&rig.world.epoch).contacts();
        let (burst, World { cx, peers, .. }) =
            (Burst::new(lane, entry, 1, &rig.world.peers), &rig.world);
        [0, 4]
            .map(|at| rig.seeder.will_have_proof(cx.now, &burst, lane as u32 + at, contacts, peers))
    };
    assert_eq!(has_proofs(&rig), [false, false]);
    let held = IndexSet::from_iter([16 * lane as u32]);
    rig.world.call(|_, env| rig.seeder.on_holding(entry, &held, env));
    assert_eq!(has_proofs(&rig), [true, false]);
}

#[test]
fn a_near_entry_gets_more_than_a_far_one_but_not_everything() {
    seed_near_and_far(0.0);
}

#[test]
#[should_panic(expected = "seeds by distance")]
fn known_issue_t8_in_a_small_network_a_very_far_entry_gets_nothing() {
    seed_near_and_far(tuning().samples);
}

fn seed_near_and_far(samples: f64) {
    let mut rig = Rig::prepared(|world, members| {
        for (&peer, rtt) in members.iter().zip([2, 60, 60, 900]) {
            world.measure(peer, ms(rtt));
        }
    });
    rig.confirms = true;
    rig.seeder.tuning.unproven_ms = 0.0;
    rig.seeder.tuning.samples = samples;
    let picks = rig.send(K);
    let counts = pick!(rig.members, peer => count(&picks, *peer));
    assert!(
        counts[0] > counts[1] && counts[1] > 0 && counts[3] == 0,
        "seeds by distance: {counts:?}"
    );
}

#[test]
fn an_entry_that_has_failed_or_may_be_dead_is_used_only_if_no_better_one_is_ready() {
    let mut rig = Rig::prepared(|world, members| {
        world.miss_probes(members[1], 2);
        world.miss_probes(members[0], 1);
        world.distrust(members[2]);
    });
    for best in [3, 0, 2] {
        let picks = rig.send(K / 4);
        let used = (0..4).filter(|&nth| count(&picks, rig.members[nth]) > 0);
        assert_eq!(sorted(used), [best]);
        rig.world.peers.links.end_session(&mut rig.world.cx, rig.members[best]);
    }
}

#[test]
fn an_entry_is_passed_over_while_its_grant_is_used_up() {
    let mut rig = Rig::prepared(|world, members| {
        world.grant(members[0], 0);
        let piece = Sample::new(SLOT, 32).piece(Chunk(0), Hop::Seed);
        for _ in 0..50 {
            world.carry(members[0], piece.clone());
        }
    });
    assert_eq!(count(&rig.send(K), rig.members[0]), 0);
}

#[test]
fn a_lost_piece_goes_again_before_any_other_of_its_lane() {
    let mut rig = Rig::new();
    rig.send(K / 2);
    let lossy = rig.members[0];
    let lost = rig.given_to(lossy);
    let proof = Proof(rig.lane as u16);
    for id in lost.iter().map(|&index| Chunk(index)).chain([proof, proof, Chunk(lost[0])]) {
        rig.seeder.on_lost(lossy, id);
    }
    let mut picks = rig.send(K / 2);
    picks.retain(|pick| rig.lane_of(pick.id) == rig.lane);
    let resent = picks.iter().take_while(|pick| pick.purpose == Purpose::Resend);
    let expected: Vec<_> = [proof].into_iter().chain(lost.iter().map(|&i| Chunk(i))).collect();
    assert_eq!(resent.map(|pick| pick.id).collect::<Vec<_>>(), expected);
}

#[test]
fn a_seed_that_was_taken_for_lost_is_not_sent_again_once_its_entry_reports_it() {
    for has_been_silent in [true, false] {
        let mut rig = Rig::new();
        rig.send(K / 2);
        let (entry, other) = (rig.members[0], rig.members[1]);
        let lost = rig.given_to(entry);
        assert!(lost.len() > 1);
        lost.iter().for_each(|&index| rig.seeder.on_lost(entry, Chunk(index)));
        // A new world has no live links.
        let world = if has_been_silent { &World::new(16) } else { &rig.world };
        rig.seeder.entries.note_silence(&world.peers.links);
        rig.seeder.recall_lost(rig.world.now(), other, &(0..2 * K as u32).into());
        let held = lost[1..].iter().map(|&it| u32::from(it)).collect();
        rig.seeder.recall_lost(rig.world.now(), entry, &held);
        let picks = rig.send(K / 2);
        let resent = chunks(picks.iter().filter(|pick| pick.purpose == Purpose::Resend));
        assert_eq!(resent, if has_been_silent { &lost[..1] } else { &lost[..] });
    }
}

#[test]
fn a_lane_gets_no_more_of_the_uplink_for_saying_that_its_seeds_were_lost() {
    let mut rig = Rig::new();
    for _ in 0..K {
        for Pick { peer, id, .. } in rig.send(1) {
            if matches!(id, Chunk(_)) && rig.members.contains(&peer) {
                rig.seeder.on_lost(peer, id);
            }
        }
    }
    assert_eq!(rig.members.iter().map(|&peer| count(&rig.log, peer)).sum::<usize>(), K / 4);
}

#[test]
fn what_an_entry_refuses_goes_to_others_and_it_gets_no_more_until_it_is_readmitted() {
    let mut rig = Rig::new();
    let entry = rig.members[0];
    rig.seeder.on_refuse(&mut rig.world.cx, entry);
    assert!(rig.world.effects().is_empty(), "it had been given nothing");
    rig.seeder.readmit(entry);
    rig.send(K / 2);
    rig.seeder.on_refuse(&mut rig.world.cx, entry);
    assert_eq!(rig.world.effects().services(), [(entry, Service::Late)]);
    let needs = pick!(rig.tick().signals, Signal::NeedContacts { lane, count: 2, .. } => *lane);
    assert_eq!(needs, [rig.lane]);
    let refused = rig.given_to(entry);
    let picks = rig.send(K / 2);
    assert!(!refused.iter().any(|index| chunks(&picks).contains(index)), "new chunks go first");
    assert_eq!(count(&picks, entry), 0);
    rig.seeder.readmit(entry);
    let picks = rig.send(2 * K);
    assert!(count(&picks, entry) > 0 && refused.iter().all(|index| chunks(&picks).contains(index)));
}

#[test]
fn an_entry_that_lacks_a_proof_gets_it_once_and_only_for_chunks_that_it_was_given() {
    let mut rig = Rig::new();
    rig.send(usize::MAX);
    let has_no_proof =
        |pick: &&Pick| !rig.seeder.entries.has_proof(pick.peer, rig.seeder.group_of(pick.id));
    let &Pick { peer, id, .. } = rig.log.iter().find(has_no_proof).unwrap();
    let group = rig.seeder.group_of(id) as u16;
    for asked in [group, group, group + 1, u16::MAX] {
        rig.seeder.on_need_proof(peer, asked);
    }
    let proof = Pick { peer, id: Proof(group), hop: Hop::Seed, purpose: Purpose::Resend };
    assert_eq!(rig.send(1), [proof]);
}

#[test]
fn a_dead_lanes_chunks_go_to_anybody_but_only_last_and_after_time_for_a_handshake() {
    let mut rig = Rig::with(K, tuning(), |world, members| {
        members.iter().for_each(|&peer| world.peers.links.end_session(&mut world.cx, peer));
    });
    let mut early = rig.send_within(usize::MAX, ORPHAN_AFTER - NANO);
    early.extend(rig.send(2 * K * 3 / 4 - chunks(&early).len()));
    assert!(early.iter().all(|pick| rig.lane_of(pick.id) != rig.lane));
    assert!(rig.seeder.has_work() && rig.seeder.busy_until() > START + ORPHAN_AFTER);
    let orphans = rig.send(usize::MAX);
    assert_eq!(chunks(&orphans).len(), 2 * K / 4);
    assert!(orphans.iter().map(|pick| pick.peer).collect::<BTreeSet<_>>().len() > 4);
    let mut entries = std::collections::BTreeMap::new();
    for (nth, pick) in orphans.iter().enumerate() {
        let Chunk(index) = pick.id else { continue };
        let group = index / 16;
        assert_eq!(*entries.entry(group).or_insert(pick.peer), pick.peer, "a group goes whole");
        assert!(orphans[..nth].iter().any(|p| (p.peer, p.id) == (pick.peer, Proof(group))));
    }
}

#[test]
fn a_block_that_has_spread_gets_no_more_seeds_whatever_monitors_say() {
    let mut rig = Rig::new();
    rig.send(K / 2);
    assert_eq!(rig.seeder.busy_until(), rig.world.now() + 2 * ORPHAN_AFTER);
    rig.seeder.stop();
    rig.world.wait(ms(1000));
    rig.report(&everybody(), &[rig.members[0]]);
    assert!(rig.tick().is_empty());
    assert_eq!(rig.send(1), []);
}

#[test]
fn a_proof_goes_some_chunks_before_its_own() {
    let lead = 8;
    let tuning = Tuning { proof_lead: lead as f64 / 8192.0, ..tuning() };
    let mut rig = Rig::with(4096, tuning, |_, _| {});
    let picks = rig.send(1024);
    let lane: Vec<_> =
        picks.iter().map(|pick| pick.id).filter(|&id| rig.lane_of(id) == 0).collect();
    let at = |id| lane.iter().position(|&other| other == id).unwrap();
    // Lane 0 of four has the groups 0, 4, 8 and so on, of 32 chunks each.
    for group in [4, 8, 12] {
        assert_eq!(at(Proof(group)) + 1 + lead, at(Chunk(32 * group)));
    }
    assert_eq!(lane[0], Proof(0));
}

#[test]
fn an_entry_that_has_refused_in_this_slot_gets_one_burst_until_it_reports() {
    let near = || Rig::with(K, by_cost(), |world, members| world.measure(members[0], ms(1)));
    let (mut first, mut second) = (near(), near());
    let (entry, burst) = (first.members[0], first.seeder.burst_chunks as usize);
    assert!(count(&first.send_within(K / 2, ms(200)), entry) > burst);
    first.seeder.on_refuse(&mut first.world.cx, entry);
    let mut findings = Findings::default();
    findings.update([&first.seeder].into_iter());
    second.seeder.learn(&findings);
    assert_eq!(count(&second.send_within(K / 2, ms(200)), entry), burst);
    second.report(&everybody(), &[]);
    assert!(count(&second.send_within(K / 2, ms(200)), entry) > 0);
}

#[test]
fn a_transfer_that_is_to_end_does_so_only_when_most_monitors_hold_k_chunks() {
    let mut rig = Rig::new();
    rig.seeder.end_when_held();
    for (monitors, has_work) in [(5, true), (8, false)] {
        for &monitor in &everybody()[..monitors] {
            rig.world.call(|_, env| rig.seeder.on_holding(monitor, &(0..K as u32).into(), env));
        }
        rig.tick();
        assert_eq!(rig.seeder.has_work(), has_work);
    }
}

#[test]
fn a_chunk_that_was_taken_back_goes_to_an_entry_that_lacks_it() {
    let mut rig = Rig::with(100, tuning(), |_, _| {});
    rig.send(usize::MAX);
    rig.world.wait(ms(3000));
    rig.tick();
    assert_eq!(chunks(&rig.send(40)).len(), 40);
    for peer in everybody() {
        let given = rig.given_to(peer);
        assert_eq!(BTreeSet::from_iter(&given).len(), given.len(), "{peer:?} has one twice");
    }
}

#[test]
fn a_transfer_that_is_to_end_goes_on_while_a_monitor_reports_fewer_than_k_chunks() {
    let mut rig = Rig::new();
    rig.seeder.end_when_held();
    for (of_the_last, has_work) in [(1, true), (K as u32, false)] {
        for (nth, &monitor) in everybody()[..9].iter().enumerate() {
            let held = 0..if nth < 8 { K as u32 } else { of_the_last };
            rig.world.call(|_, env| rig.seeder.on_holding(monitor, &held.into(), env));
        }
        rig.tick();
        assert_eq!(rig.seeder.has_work(), has_work);
    }
}

#[test]
fn a_blob_that_is_a_little_short_is_finished_with_a_little_more() {
    let mut rig = Rig { confirms: true, ..Rig::new() };
    rig.seeder.limit_to(K as u32);
    assert_eq!(chunks(&rig.send(2 * K)).len(), K);
    rig.seeder.monitors = Monitors::new(2 * K as u32);
    rig.seeder.monitors.hear(PROPOSER, &set(0..K as u32 - 20), |_| true);
    rig.seeder.stop();
    rig.confirms = false;
    assert!(rig.seeder.finish(true));
    assert!((2 * 20..K / 4).contains(&chunks(&rig.send(K)).len()));
    assert!(rig.seeder.finish(true) && rig.send(K).is_empty());
    rig.report(&[PROPOSER], &[]);
    assert!(!rig.seeder.finish(true));
}
