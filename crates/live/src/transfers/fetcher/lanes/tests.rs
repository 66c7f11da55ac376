use super::race::{ANSWER_TIME, QUERIED_MEMBERS, QUERY_GAP, SPARES};
use super::*;
use crate::Incident;
use crate::fixture::*;
use crate::signal::Demand;
use crate::transfers::downlink::REQUEST_LIFE;
use crate::transfers::fetcher::view_for;

const TICK: Duration = ms(25);
/// The chunks that a healthy lane brings in a tick. Each of the four lanes has 512.
const FULL: usize = 8;

struct Rig {
    world: World,
    block: Sample,
    held: Verified,
    monitor: LaneMonitor,
    /// The chunks that each lane has yet to bring.
    coming: Vec<VecDeque<u32>>,
    /// The lane under test, its provider, and its other members.
    lane: usize,
    source: PeerId,
    others: Vec<PeerId>,
    is_source_heard: bool,
    /// Who brings that lane's chunks, if not its source of the moment.
    sender: Option<PeerId>,
}

/// With no grace, a lane is compared with where the others are now.
fn strict() -> Tuning {
    Tuning {
        grace_ms: 0.0,
        scarce_grace_ms: 0.0,
        least_pace: 0.0,
        lagging: 0.6,
        withholding: 0.25,
        ..Tuning::default()
    }
}

fn graced(grace_ms: f64) -> Tuning {
    Tuning { grace_ms, ..strict() }
}

/// The `least_pace` at which each lane should bring so many chunks in a tick.
fn least_pace_of(rate: usize) -> f64 {
    let world = World::new(16);
    let pace = world.overlays.of(&world.epoch).contacts().cost().pace;
    let chunk_bytes = Sample::new(SLOT, 1024).layout().chunk_bytes();
    (4 * rate * chunk_bytes) as f64 / TICK.as_secs_f64() / pace
}

fn queried(effects: &Effects) -> Vec<PeerId> {
    sorted(pick!(effects.sent(), (peer, Message::Query(_)) => *peer))
}

impl Rig {
    fn new(tuning: Tuning) -> Self {
        Self::of(1024, 16, tuning)
    }

    /// For a block of `k` chunks, among so many `validators`.
    fn of(k: u32, validators: u32, tuning: Tuning) -> Self {
        let mut world = World::new(validators as _);
        world.link((2..validators).map(PeerId));
        world.subscribe();
        world.link([PROPOSER]);
        world.wait(NANO);
        let block = Sample::new(SLOT, k as _);
        let lane = world.far_lane();
        let source = world.provider(lane);
        let chunks = |lane| world.epoch.lanes().chunks(lane, block.layout()).iter().collect();
        let overlay = world.overlays.of(&world.epoch);
        Self {
            monitor: LaneMonitor::new(world.now(), block.header, overlay, tuning),
            held: Verified::new(block.header.commitment),
            coming: (0..world.epoch.lanes().count()).map(chunks).collect(),
            others: sorted(world.members(lane).into_iter().filter(|&peer| peer != source)),
            is_source_heard: true,
            sender: None,
            world,
            block,
            lane,
            source,
        }
    }

    /// Runs ticks in which each lane brings as many chunks as `rate` says.
    fn run_with(&mut self, ticks: usize, rate: impl Fn(usize) -> usize) -> Effects {
        for _ in 0..ticks {
            self.world.wait(TICK);
            for lane in 0..self.coming.len() {
                let chunks: IndexSet = self.coming[lane].drain(..rate(lane)).collect();
                self.held.add(&self.block.pieces(&chunks));
                let sender =
                    self.sender.filter(|_| lane == self.lane).or(self.monitor.lanes[lane].source);
                for peer in chunks.iter().map(|_| sender.unwrap_or(ME)) {
                    if peer != ME {
                        self.monitor.on_relayed(&mut self.world.cx, peer, lane);
                    }
                    self.monitor.on_chunk(peer, lane);
                }
            }
            for peer in self.world.peers.links.linked().to_vec() {
                if peer != self.source || self.is_source_heard {
                    self.world.grant(peer, 1000);
                }
            }
            self.world
                .call(|cx, env| self.monitor.tick(cx, &self.held, &view_for(&self.monitor, env)));
        }
        self.world.effects()
    }

    /// The lane under test brings `rate` in each tick, and all others are healthy.
    fn run(&mut self, ticks: usize, rate: usize) -> Effects {
        let tested = self.lane;
        self.run_with(ticks, |lane| if lane == tested { rate } else { FULL })
    }

    fn shares(&self) -> Vec<(PeerId, f64)> {
        self.monitor.shares(self.world.now(), self.world.overlays.of(&self.world.epoch))
    }

    fn trouble(&self) -> Option<Trouble> {
        self.monitor.lanes[self.lane].trouble
    }

    /// A member says that it has so many of the lane's missing chunks.
    fn offer(&mut self, peer: PeerId, ahead: usize) -> Effects {
        let mut theirs: IndexSet = self.coming[self.lane].iter().copied().take(ahead).collect();
        theirs.add_all(self.held.chunks());
        self.world.call(|cx, env| {
            self.monitor.on_holding(cx, peer, &theirs, &self.held, &view_for(&self.monitor, env))
        });
        self.world.effects()
    }

    /// How the members of the lane under test did.
    fn finish(&mut self) -> Vec<(PeerId, Service)> {
        self.world.call(|cx, env| self.monitor.finish(cx, &view_for(&self.monitor, env)));
        let mut services = self.world.effects().services();
        services.retain(|&(peer, _)| self.world.lane_of(peer) == self.lane);
        services
    }
}

#[test]
fn lanes_that_keep_pace_with_each_other_blame_nobody() {
    for rate in [1, FULL] {
        let mut rig = Rig::new(Tuning { least_pace: 0.0, ..Tuning::default() });
        assert!(rig.run_with(50, |_| rate).is_empty());
        assert_eq!(rig.finish().len(), 1);
        assert_eq!(rig.monitor.sources().count(), 3);
        assert!(rig.monitor.history.len() as u32 <= 1 + MEMORY.div_duration_f64(TICK) as u32);
    }
}

#[test]
fn lanes_that_all_bring_nothing_are_in_trouble_after_twice_the_grace_and_blame_nobody() {
    // At this pace a lane owes more than the noise after one tick.
    let mut rig = Rig::new(Tuning { least_pace: least_pace_of(FULL), ..graced(100.0) });
    assert!(rig.run_with(9, |_| 0).is_empty());
    assert!(queried(&rig.run_with(1, |_| 0)).contains(&rig.others[0]));
    assert_eq!(rig.finish(), []);
}

#[test]
fn a_lane_that_has_yet_to_begin_is_not_in_trouble_while_it_owes_only_noise() {
    let mut rig = Rig::new(graced(100.0));
    let tested = rig.lane;
    rig.run_with(NOISE as usize, |lane| usize::from(lane != tested));
    assert!(rig.run_with(20, |_| 0).is_empty());
}

#[test]
fn lanes_that_are_all_far_below_the_networks_pace_are_in_trouble() {
    let least_pace = least_pace_of(FULL);
    for (rate, trouble) in [(FULL, None), (FULL / 2, Some(Trouble::Slow))] {
        let mut rig = Rig::new(Tuning { least_pace, ..strict() });
        rig.run_with(20, |_| rate);
        assert_eq!(rig.trouble(), trouble);
    }
}

#[test]
fn a_short_lane_moves_for_one_chunk() {
    let mut rig = Rig::of(32, 128, Tuning { least_pace: 0.75, ..strict() });
    let member = queried(&rig.run_with(3, |_| 0)).into_iter().find(|it| rig.others.contains(it));
    let member = member.unwrap();
    assert!(!rig.offer(member, 1).is_empty());
    rig.sender = Some(member);
    assert_eq!(rig.run_with(1, |_| 1).stopped(), [rig.source]);
}

#[test]
fn a_lane_is_slow_or_withheld_by_its_share_of_what_the_others_brought() {
    let tuning = strict();
    for rate in 0..=FULL {
        let mut rig = Rig::new(tuning);
        let asked = queried(&rig.run(30, rate));
        let expected = match rate as f64 / FULL as f64 {
            share if share < tuning.withholding => Some(Trouble::Withheld),
            share if share < tuning.lagging => Some(Trouble::Slow),
            _ => None,
        };
        assert_eq!((rig.trouble(), asked.is_empty()), (expected, expected.is_none()));
    }
}

#[test]
fn a_difference_of_a_few_chunks_is_noise() {
    let mut rig = Rig::new(Tuning { lagging: 0.5, ..strict() });
    let tested = rig.lane;
    rig.run_with(1, |_| 1);
    let ticks = (1..20).find(|_| !rig.run_with(1, |lane| usize::from(lane != tested)).is_empty());
    assert_eq!(ticks, Some(2 * NOISE as usize + 2));
}

#[test]
fn a_lane_has_a_grace_which_is_longer_for_a_far_source_and_where_uplink_is_scarce() {
    let noticed_after = |tuning, rtt| {
        let mut rig = Rig::new(tuning);
        rig.world.measure(rig.source, rtt);
        TICK * (0..40).find(|_| !rig.run(1, 0).is_empty()).unwrap()
    };
    assert_eq!(noticed_after(graced(100.0), ms(0)), ms(100));
    assert_eq!(noticed_after(graced(100.0), ms(200)), ms(200));
    let world = World::new(16);
    let scarcity = world.overlays.of(&world.epoch).contacts().cost().scarcity();
    let scarce = Tuning { scarce_grace_ms: 40.0 / scarcity, ..graced(100.0) };
    assert_eq!(noticed_after(scarce, ms(0)), ms(150));
}

#[test]
fn a_source_that_begins_to_withhold_late_is_noticed_unless_its_lane_is_nearly_done() {
    let most = (NEARLY_DONE * 512.0) as usize / FULL;
    for (good_ticks, is_noticed) in [(most - 1, true), (most + 1, false)] {
        let mut rig = Rig::new(strict());
        assert!(rig.run(good_ticks, FULL).is_empty());
        assert_eq!(!queried(&rig.run(64 - good_ticks, 0)).is_empty(), is_noticed);
    }
}

#[test]
fn one_lane_that_flows_shows_up_all_others_but_one_that_is_merely_fast_does_not() {
    for (slow, is_noticed) in [(0, true), (FULL / 3 + 1, false)] {
        let mut rig = Rig::new(strict());
        let mine = rig.world.lane_of(ME);
        rig.run_with(20, |lane| if lane == mine { FULL } else { slow });
        assert_eq!(rig.trouble().is_some(), is_noticed);
    }
}

#[test]
fn a_lagging_lanes_other_members_are_asked_ever_less_often() {
    let mut rig = Rig::new(strict());
    let asked_at = (0..60).filter(|_| {
        let effects = rig.run(1, 0);
        assert!(effects.is_empty() || queried(&effects) == rig.others);
        assert_eq!(effects.signals.len(), effects.sent().len(), "it needs no more contacts");
        !effects.is_empty()
    });
    let expected = [0, 1, 2, 3, 5, 7, 9].map(|gaps| QUERY_GAP * gaps);
    let expected = expected.into_iter().filter(|&at| at < TICK * 60);
    assert_eq!(sorted(asked_at.map(|tick| TICK * tick)), sorted(expected));
}

#[test]
fn a_member_is_tried_only_if_it_was_asked_and_is_further_on_than_the_path_explains() {
    let mut rig = Rig::new(graced(100.0));
    let member = rig.others[0];
    assert!(rig.offer(member, 500).is_empty());
    rig.run(12, 0);
    let in_transit = 4 * FULL;
    assert!(rig.offer(member, in_transit - 1).is_empty());
    assert!(rig.offer(rig.source, 500).is_empty() && rig.offer(PeerId(99), 500).is_empty());
    rig.monitor.lanes[rig.lane].queried.retain(|&peer| peer == member);
    assert!(rig.offer(rig.others[1], 500).is_empty(), "a volunteer is most likely a liar");

    let effects = rig.offer(member, in_transit);
    let missing = rig.coming[rig.lane].iter().copied().collect();
    let want = rig.held.want(rig.block.id(), missing);
    assert_eq!(effects.sent(), [(member, want)], "a claim does not stop the source");
    let trial = strict().trial_share / 4.0;
    let grant = Demand::Request(trial, rig.world.now() + REQUEST_LIFE);
    assert_eq!(pick!(effects.signals, Signal::Grant(peer, d) => (*peer, *d)), [(member, grant)]);
    assert_eq!(rig.shares(), [(member, trial)]);
    rig.monitor.on_relayed(&mut rig.world.cx, member, rig.lane);
    assert_eq!(rig.shares(), [(member, strict().catch_up_share / 4.0)]);
    assert!(rig.offer(member, 500).is_empty());
    assert!(rig.monitor.sources().any(|peer| peer == member), "it is stopped with the rest");
}

#[test]
fn a_lane_moves_when_its_challenger_has_outrun_the_source_and_may_move_back() {
    let mut rig = Rig::new(graced(100.0));
    let (source, member) = (rig.source, rig.others[0]);
    rig.run(12, 1);
    rig.offer(member, 500);
    rig.sender = Some(member);
    assert_eq!(rig.run(NOISE as usize - 1, 1).stopped(), []);
    assert_eq!(rig.run(1, 1).stopped(), [source]);
    assert_eq!(rig.world.incidents(Incident::LaneMoved), 1);
    assert!(rig.run(20, FULL).is_empty(), "the new source is not blamed for the old one's lag");
    assert!(queried(&rig.run(20, 0)).contains(&source));
    assert!(!rig.offer(source, 500).is_empty());
}

#[test]
fn members_that_send_a_little_cannot_take_turns_for_ever_or_keep_others_from_being_sought() {
    let mut rig = Rig::new(strict());
    let (mut wants, mut is_seeking) = (Vec::new(), false);
    let tested = rig.lane;
    for _ in 0..120 {
        let mut effects = vec![rig.run_with(1, |lane| 2 * usize::from(lane != tested))];
        effects.extend(rig.others.clone().into_iter().map(|peer| rig.offer(peer, 500)));
        for effects in effects {
            is_seeking |= effects.signals.iter().any(|s| matches!(s, Signal::NeedContacts { .. }));
            for peer in pick!(effects.sent(), (peer, Message::Want { .. }) => *peer) {
                rig.monitor.on_relayed(&mut rig.world.cx, peer, rig.lane);
                wants.push(peer);
            }
        }
    }
    assert!(is_seeking);
    let tries = rig.others.iter().map(|peer| wants.iter().filter(|&other| other == peer).count());
    assert_eq!(sorted(tries), [1, 1, 1]);
}

#[test]
fn a_challenger_that_the_source_outruns_is_stopped_without_blame() {
    let mut rig = Rig::new(strict());
    let member = rig.others[0];
    rig.run(4, 1);
    rig.offer(member, 500);
    rig.monitor.on_relayed(&mut rig.world.cx, member, rig.lane);
    assert_eq!(rig.run(20, FULL).stopped(), [member]);
    assert_eq!(rig.finish(), [(rig.source, Service::Delivered)]);
}

#[test]
fn a_withheld_lane_tries_all_claims_at_once_and_false_ones_cost_their_makers_and_not_the_source() {
    let mut rig = Rig::new(strict());
    let liars = [rig.others[0], rig.others[1]];
    rig.run(4, 1);
    assert!(liars.iter().all(|&liar| !rig.offer(liar, 500).is_empty()));
    let granted: f64 = rig.shares().iter().map(|(_, share)| share).sum();
    assert!(granted > 0.0 && granted <= strict().all_trials_share);
    let effects = rig.run(10, 1);
    assert!(effects.stopped().is_empty() && !queried(&rig.run(10, 1)).contains(&liars[0]));
    assert_eq!(rig.shares(), [], "their answers are overdue");
    rig.run(30, 2 * FULL);
    let blamed = liars.map(|liar| (liar, Service::Withheld));
    assert_eq!(rig.finish(), [&[(rig.source, Service::Delivered)], &blamed[..]].concat());
}

#[test]
fn a_slow_lane_waits_for_its_first_challenger_but_one_that_is_late_can_still_win() {
    let mut rig = Rig::new(strict());
    let [late, liar] = [rig.others[0], rig.others[1]];
    rig.run(20, FULL / 2);
    assert!(!rig.offer(late, 500).is_empty() && rig.offer(liar, 500).is_empty());
    let effects = rig.run(4, FULL / 2);
    assert_eq!(pick!(effects.sent(), (peer, Message::Want { .. }) => *peer), [liar]);
    rig.sender = Some(late);
    assert_eq!(sorted(rig.run(1, FULL).stopped()), sorted([liar, rig.source]));
}

#[test]
fn our_own_lane_may_run_far_ahead_of_the_others() {
    let mut rig = Rig::new(strict());
    let own = rig.world.lane_of(ME);
    assert_eq!(queried(&rig.run_with(15, |lane| if lane == own { 4 * FULL } else { FULL })), []);
}

#[test]
fn a_lane_that_has_tried_every_contact_asks_for_more() {
    let mut rig = Rig::new(strict());
    let answer = 1 + ANSWER_TIME.div_duration_f64(TICK) as usize;
    for tried in 0..rig.others.len() {
        assert_eq!(queried(&rig.run(if tried == 0 { 1 } else { answer }, 0)), rig.others[tried..]);
        assert!(!rig.offer(rig.others[tried], 500).is_empty());
    }
    let signals = rig.run(answer, 0).signals;
    let counts =
        pick!(signals, Signal::NeedContacts { lane, count, .. } if *lane == rig.lane => *count);
    assert_eq!(counts, [rig.others.len() + 2 + QUERIED_MEMBERS; SPARES]);
}

#[test]
fn a_source_is_blamed_only_if_it_answered_and_sent_almost_nothing_and_another_then_delivered() {
    let outcome = |old_rate, is_source_heard, new_rate| {
        let mut rig = Rig { is_source_heard, ..Rig::new(strict()) };
        rig.run(20, old_rate);
        assert!(!rig.offer(rig.others[0], 500).is_empty());
        rig.sender = Some(rig.others[0]);
        rig.run(10, new_rate);
        pick!(rig.finish(), (peer, service) => (*peer == rig.source, *service))
    };
    let delivered = (false, Service::Delivered);
    assert_eq!(outcome(0, true, FULL * 3 / 4), [delivered, (true, Service::Withheld)]);
    assert_eq!(outcome(0, false, FULL), [delivered]);
    assert_eq!(outcome(FULL / 2, true, FULL), [delivered]);
    assert_eq!(outcome(1, true, FULL / 2), []);
}

#[test]
fn a_source_is_probed_if_it_has_not_been_heard_in_this_block_or_has_gone_quiet_while_it_lags() {
    let is_probed =
        |effects: Effects| effects.signals.iter().any(|s| matches!(s, Signal::Probe(_)));
    let tuning = Tuning { probe_after_ms: 50.0, ..graced(100.0) };
    let mut rig = Rig { is_source_heard: false, ..Rig::new(tuning) };
    assert_eq!([1, 1].map(|ticks| is_probed(rig.run(ticks, FULL))), [false, true]);
    for (rate, expected) in [(0, true), (FULL, false)] {
        let mut rig = Rig::new(tuning);
        assert!(!is_probed(rig.run(10, rate)));
        rig.is_source_heard = false;
        assert_eq!([4, 1].map(|ticks| is_probed(rig.run(ticks, rate))), [false, expected]);
    }
}

#[test]
fn a_source_that_misses_probes_is_given_up_and_sooner_if_it_was_never_heard() {
    for (is_source_heard, probes) in [(false, 2), (true, 3)] {
        let mut rig = Rig { is_source_heard, ..Rig::new(strict()) };
        for (missed, trouble) in [(probes - 1, None), (probes, Some(Trouble::NoSource))] {
            rig.world.miss_probes(rig.source, missed);
            rig.run(1, FULL);
            assert_eq!(rig.trouble(), trouble);
        }
    }
}

#[test]
fn a_lane_without_a_source_takes_any_member_that_answers_and_looks_for_more_if_none_does() {
    let mut rig = Rig::new(strict());
    rig.world.peers.links.end_session(&mut rig.world.cx, rig.source);
    let needs = |effects: Effects| pick!(effects.signals, Signal::NeedContacts { .. } => ()).len();
    assert_eq!(needs(rig.run_with(1, |_| 0)), 0);
    assert_eq!(
        needs(rig.run_with(QUERY_GAP.div_duration_f64(TICK).ceil() as usize, |_| 0)),
        SPARES
    );
    assert!(!rig.offer(rig.others[0], 0).is_empty());
}

#[test]
fn a_second_sender_of_a_lane_is_stopped_once_but_only_when_the_first_delivers() {
    let mut rig = Rig::new(strict());
    let second = rig.others[0];
    let stopped = [second, rig.source, second, second, rig.source].map(|peer| {
        rig.monitor.on_relayed(&mut rig.world.cx, peer, rig.lane);
        rig.world.effects().stopped().len()
    });
    assert_eq!(stopped, [0, 0, 1, 0, 0]);
    (100..200).for_each(|peer| rig.monitor.on_relayed(&mut rig.world.cx, PeerId(peer), rig.lane));
    assert_eq!(rig.monitor.lanes[rig.lane].left.len(), MAX_SOURCES);
}

#[test]
fn a_block_that_waited_behind_another_is_judged_afresh() {
    let mut rig = Rig::new(strict());
    rig.run(20, 0);
    rig.monitor.reset();
    assert!(rig.offer(rig.others[0], 500).is_empty() && rig.run(20, FULL).is_empty());
}

#[test]
fn a_lane_that_is_dry_dials_ahead_and_asks_a_new_contact_at_once() {
    for (rate, dials) in [(0, SPARES), (FULL / 2, 0)] {
        let mut rig = Rig::new(strict());
        for &peer in &rig.others {
            rig.world.peers.links.end_session(&mut rig.world.cx, peer);
        }
        rig.world.link([rig.others[0]]);
        let signals =
            (0..9).map(|_| rig.run(1, rate)).find(|e| !queried(e).is_empty()).unwrap().signals;
        assert_eq!(pick!(signals, Signal::NeedContacts { .. } => ()).len(), dials);
        rig.world.link([rig.others[1]]);
        assert_eq!([(); 2].map(|()| queried(&rig.run(1, rate))), [vec![rig.others[1]], vec![]]);
    }
}

#[test]
fn while_no_lane_flows_members_are_dialled_only_if_nobody_is_left_to_ask() {
    for (contacts, dials) in [(1, 0), (0, SPARES)] {
        let mut rig = Rig::new(Tuning { least_pace: 0.75, ..strict() });
        for &peer in &rig.others[contacts..] {
            rig.world.peers.links.end_session(&mut rig.world.cx, peer);
        }
        let signals = rig.run_with(4, |_| 0).signals;
        assert_eq!(rig.trouble(), Some(Trouble::Withheld));
        let needs = pick!(signals, Signal::NeedContacts { lane, .. } if *lane == rig.lane => ());
        assert_eq!(needs.len(), dials);
    }
}

#[test]
fn others_are_asked_as_soon_as_a_challenger_should_have_begun_to_send() {
    for sends in [false, true] {
        let mut rig = Rig::new(graced(200.0));
        rig.run(12, 0);
        let (member, lane) = (rig.others[0], rig.lane);
        assert!(!rig.offer(member, 500).is_empty());
        if sends {
            rig.monitor.on_relayed(&mut rig.world.cx, member, lane);
        }
        let asked = queried(&rig.run(1 + ANSWER_TIME.div_duration_f64(TICK) as usize, 0));
        assert_eq!(asked.is_empty(), sends);
    }
}

/// A rig whose source has delivered well, and has then sent no packet for three ticks.
fn with_stopped_source() -> (Rig, Effects) {
    let mut rig = Rig::new(strict());
    rig.run(20, FULL);
    rig.is_source_heard = false;
    let effects = rig.run(3, 0);
    (rig, effects)
}

#[test]
fn a_source_that_stops_has_one_challenger_at_once_which_need_not_claim_anything() {
    let (rig, effects) = with_stopped_source();
    let tried = pick!(effects.sent(), (peer, Message::Want { .. }) => *peer);
    assert!(matches!(tried[..], [peer] if rig.others.contains(&peer)), "{tried:?}");

    let mut heard = Rig::new(strict());
    heard.run(20, FULL);
    assert!(
        heard.run(3, 0).sent().is_empty(),
        "a source that is heard may only wait for its entries"
    );
}

#[test]
fn a_source_that_stops_and_still_answers_is_marked_once_another_has_delivered() {
    let (mut rig, _) = with_stopped_source();
    rig.sender = Some(rig.monitor.lanes[rig.lane].challengers[0].peer);
    rig.is_source_heard = true;
    rig.run(2, 2 * FULL);
    assert_eq!(rig.monitor.lanes[rig.lane].left, [(rig.source, Showing::Stopped)]);
}
