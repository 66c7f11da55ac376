use super::*;
use crate::capacity::Sample;
use crate::capacity::estimate::tests::{RATE, assert_is, guessed, hinted, measured, tuning};
use crate::capacity::meter::Meter;
use crate::fixture::*;
use Direction::{Down, Up};

/// What a test sets of the [`View`].
#[derive(Clone, Copy, Default)]
struct Flags {
    is_block_flowing: bool,
    is_fetching: bool,
    is_capped: bool,
    is_next: bool,
}

struct Rig {
    world: World,
    prober: Prober,
    gauges: [Gauge; 2],
    trains: Trains,
    flags: Flags,
}

/// A direction whose searches have just found [`RATE`].
fn settled(now: Time) -> Schedule {
    Schedule {
        budget_s: FULL_BUDGET_S / 2.0,
        searches: 2,
        ended_at: now,
        found: RATE,
        peaks: [RATE / 2.0, RATE],
        is_unchecked: false,
        is_policed: false,
    }
}

fn rtt(peer: PeerId) -> Duration {
    ms(10 + u64::from(peer.0))
}

impl Rig {
    /// A node that has just started, with contacts at different distances.
    fn new(estimate: impl Fn() -> Estimate) -> Self {
        let mut world = World::linked(16);
        for peer in (1..16).map(PeerId) {
            world.measure(peer, rtt(peer));
        }
        world.subscribe();
        let gauge = || Gauge {
            meter: Meter::new(),
            estimate: estimate(),
            queue: Duration::ZERO,
            overflow: 0.0,
        };
        let prober = Prober::new(&mut world.cx, tuning());
        let gauges = [gauge(), gauge()];
        Self { world, prober, gauges, trains: Trains::new(), flags: Flags::default() }
    }

    /// A node whose first search, of this direction, is due. The other direction is settled.
    fn first(direction: Direction, estimate: impl Fn() -> Estimate) -> Self {
        let mut rig = Self::new(estimate);
        rig.world.cx.now = rig.prober.rest_until;
        rig.prober.counted_at = rig.world.now();
        let other = 1 - direction as usize;
        rig.prober.schedules[other] = settled(rig.world.now());
        rig.gauges[other].estimate = measured(RATE);
        rig
    }

    fn settled() -> Self {
        let mut rig = Self::first(Up, || measured(RATE));
        *rig.uplink() = settled(rig.world.now());
        rig
    }

    fn uplink(&mut self) -> &mut Schedule {
        &mut self.prober.schedules[Up as usize]
    }

    fn estimate(&mut self) -> &mut Estimate {
        &mut self.gauges[Up as usize].estimate
    }

    fn contacts(&self) -> Vec<PeerId> {
        let World { overlays, epoch, peers, .. } = &self.world;
        sorted(overlays.of(epoch).contacts().all_live(&peers.links))
    }

    fn trial(&self) -> &Trial {
        self.prober.trial.as_ref().unwrap()
    }

    /// Ticks after a wait, and returns the search that then has a train under way.
    fn tick(&mut self, wait: Duration) -> Option<(Direction, Reason)> {
        self.world.wait(wait);
        let World { cx, overlays, epoch, peers, .. } = &mut self.world;
        let view = View {
            members: &peers.members,
            links: &peers.links,
            contacts: overlays.of(epoch).contacts(),
            is_block_flowing: self.flags.is_block_flowing,
            is_fetching: self.flags.is_fetching,
            is_capped: self.flags.is_capped,
            is_next: self.flags.is_next,
        };
        self.prober.tick(cx, &view, &mut self.gauges, &mut self.trains);
        let (direction, reason, _) = self.prober.search.as_ref()?;
        self.prober.is_trying(*direction).then_some((*direction, *reason))
    }

    /// Has these peers show that the uplink's train met a link of this rate, and reads the train.
    fn answer(&mut self, peers: &[PeerId], link: f64) {
        let limit = self.trial().limit;
        let (rate, span) = self.prober.search.as_mut().unwrap().2.train(limit);
        for &peer in peers {
            for at in [span.mul_f64(tuning().unread), span - NANO] {
                let sample = Sample {
                    arrived: 10,
                    sent_at: self.world.now() + at,
                    queue: at.mul_f64((rate / link - 1.0).max(0.0)),
                    link_bytes: (rate * at.as_secs_f64()) as u64,
                    ..Sample::default()
                };
                self.gauges[Up as usize].meter.observe(peer, sample);
            }
        }
        self.tick(self.prober.deadline() - self.world.now());
    }

    /// Runs a whole search of an uplink of this rate.
    #[track_caller]
    fn search(&mut self, wait: Duration, reason: Reason, link: f64) {
        assert_eq!(self.tick(wait), Some((Up, reason)));
        let searches = self.uplink().searches;
        for _ in 0..20 {
            self.answer(&self.trial().helpers.clone(), link);
            if self.uplink().searches == searches + 1 {
                return;
            }
        }
        panic!("the search does not end");
    }
}

const NOW: Duration = Duration::ZERO;

fn reason(schedule: &Schedule, age: Duration, rate: f64, is_turn: bool) -> Option<Reason> {
    schedule.reason(START + age, &measured(rate), is_turn)
}

#[test]
fn the_first_search_and_its_check_need_no_budget() {
    let new = Schedule { searches: 0, budget_s: -1.0, ..settled(START) };
    assert_eq!(reason(&new, NOW, RATE, false), Some(Reason::First));
    let once = Schedule { searches: 1, is_unchecked: true, ..new };
    assert_eq!(reason(&once, SECOND_WAIT, RATE, false), None);
    assert_eq!(reason(&once, SECOND_WAIT + NANO, RATE, false), Some(Reason::Second));
    assert_eq!(reason(&Schedule { is_unchecked: false, ..once }, FRESH, RATE, false), None);
    assert_eq!(reason(&Schedule { searches: 2, ..once }, FRESH, RATE, false), None);
}

#[test]
fn a_turn_needs_a_search_if_the_last_is_old_or_the_estimate_has_fallen() {
    let schedule = settled(START);
    let edge = RATE / DOUBTFUL_CHANGE;
    assert_eq!(reason(&schedule, FRESH, edge, true), None);
    assert_eq!(reason(&schedule, FRESH + NANO, RATE, true), Some(Reason::Turn));
    assert_eq!(reason(&schedule, NOW, edge - 1.0, true), Some(Reason::Turn));
    assert_eq!(reason(&Schedule { budget_s: 0.0, ..schedule }, 2 * FRESH, edge, true), None);
}

#[test]
fn a_collapse_is_checked_once_the_last_search_is_old() {
    let schedule = settled(START);
    let edge = RATE / COLLAPSE;
    assert_eq!(reason(&schedule, FRESH + NANO, edge - 1.0, false), Some(Reason::Collapse));
    assert_eq!(reason(&schedule, FRESH + NANO, edge, false), None);
    assert_eq!(reason(&schedule, FRESH, edge - 1.0, false), None);
}

#[test]
fn a_routine_search_waits_for_a_full_budget_or_a_rise() {
    let schedule = settled(START);
    let edge = RATE * DOUBTFUL_CHANGE;
    assert_eq!(reason(&schedule, NOW, edge, false), None);
    assert_eq!(reason(&schedule, NOW, edge + 1.0, false), Some(Reason::Routine));
    let saved = Schedule { budget_s: FULL_BUDGET_S, ..schedule };
    assert_eq!(reason(&saved, NOW, RATE, false), Some(Reason::Routine));
}

#[test]
fn a_policed_link_is_searched_only_after_a_fall_and_with_a_full_budget() {
    let policed = Schedule { is_policed: true, ..settled(START) };
    assert_eq!(reason(&policed, 2 * FRESH, RATE / 2.0, true), None);
    let saved = Schedule { budget_s: FULL_BUDGET_S, ..policed };
    assert_eq!(reason(&saved, 2 * FRESH, RATE, true), None);
    assert_eq!(reason(&saved, NOW, RATE / 2.0, false), Some(Reason::Routine));
}

#[test]
fn a_search_begins_below_a_guess_or_a_first_lower_bound_and_above_anything_else() {
    let mut carried = guessed();
    carried.raise(RATE);
    let rate = |reason: Reason, estimate: &Estimate| reason.first_rate(estimate, &tuning());
    assert_near(rate(Reason::First, &guessed()), FIRST_RATE);
    assert_near(rate(Reason::First, &hinted(RATE)), RATE / 16.0);
    assert_near(rate(Reason::First, &carried), RATE / 2.0);
    assert_near(rate(Reason::First, &measured(RATE)), tuning().again_from * RATE);
    assert_near(rate(Reason::Turn, &carried), tuning().again_from * RATE);
}

#[test]
fn nodes_start_at_different_times_and_with_up_to_half_a_budget() {
    let probers: Vec<_> =
        (0..100).map(|seed| Prober::new(&mut Cx::new(START, [seed; 32]), tuning())).collect();
    let waits = sorted(probers.iter().map(|prober| prober.rest_until - START));
    let spread = millis(tuning().start_spread_ms);
    assert!((FIRST_WAIT..FIRST_WAIT + spread / 10).contains(&waits[0]));
    assert!((FIRST_WAIT + spread * 9 / 10..FIRST_WAIT + spread).contains(&waits[99]));
    let most = probers.iter().map(|prober| prober.schedules[0].budget_s).fold(0.0, f64::max);
    assert!((0.45..0.5).contains(&(most / FULL_BUDGET_S)));
}

#[test]
fn after_the_first_wait_the_uplink_is_searched_and_then_the_downlink() {
    let mut rig = Rig::new(guessed);
    assert_eq!(rig.tick(rig.prober.rest_until - rig.world.now() - NANO), None);
    assert_eq!(rig.prober.deadline(), Time::NEVER);
    rig.search(NANO, Reason::First, RATE);
    assert_is(rig.estimate(), RATE, Confidence::Measured);
    assert_eq!((rig.prober.is_trying(Up), rig.prober.is_trying(Down)), (false, true));
}

#[test]
fn no_train_begins_while_the_link_is_in_use() {
    let idle = Flags::default();
    for flags in [
        Flags { is_block_flowing: true, ..idle },
        Flags { is_fetching: true, ..idle },
        Flags { is_capped: true, ..idle },
    ] {
        assert_eq!(Rig { flags, ..Rig::first(Up, guessed) }.tick(NOW), None);
    }
}

#[test]
fn for_two_slots_after_a_block_trains_begin_only_between_blocks() {
    let slot = config(ME).slot_duration;
    let begins = |wait| {
        let mut rig = Rig::first(Up, guessed);
        rig.world.begin_slot(SLOT + 1);
        rig.flags.is_block_flowing = true;
        rig.tick(NOW);
        rig.flags.is_block_flowing = false;
        rig.tick(wait).is_some()
    };
    assert!(!begins(slot / 2 - NANO));
    assert!(begins(slot / 2));
    assert!(!begins(slot - LAST_CALL + NANO));
    assert!(!begins(2 * slot - NANO));
    assert!(begins(2 * slot));
}

#[test]
fn a_new_rate_is_checked_by_a_second_search_which_cannot_lower_it_much() {
    for (second, kept) in [(0.5, 1.0), (0.86, 0.86), (1.5, 1.5)] {
        let mut rig = Rig::first(Up, guessed);
        rig.uplink().budget_s = 0.0;
        rig.search(NOW, Reason::First, RATE);
        assert_eq!(rig.tick(SECOND_WAIT), None);
        rig.search(NANO, Reason::Second, second * RATE);
        assert_near(rig.estimate().rate(), kept * RATE);
        assert_near(rig.uplink().peaks[0], RATE);
        assert_near(rig.uplink().peaks[1], kept * RATE);
        assert!(rig.uplink().budget_s > 0.0, "both searches are free");
    }
}

#[test]
fn there_is_no_second_search_if_the_roster_was_right() {
    let mut rig = Rig::first(Up, || hinted(RATE));
    rig.search(NOW, Reason::First, RATE);
    assert_eq!(rig.tick(FRESH), None);
}

#[test]
fn a_block_before_or_during_the_second_search_replaces_it() {
    let later = 3 * config(ME).slot_duration;
    let see_block = |rig: &mut Rig| {
        rig.prober.interrupt(rig.world.now(), &mut rig.gauges);
        rig.flags.is_block_flowing = true;
        rig.tick(NOW);
        rig.flags.is_block_flowing = false;
    };
    let mut early = Rig::first(Up, guessed);
    see_block(&mut early);
    early.search(later, Reason::First, RATE);
    assert_eq!(early.tick(FRESH), None);
    let mut late = Rig::first(Up, guessed);
    late.search(NOW, Reason::First, RATE);
    assert_eq!(late.tick(FRESH), Some((Up, Reason::Second)));
    see_block(&mut late);
    assert_eq!(late.tick(later), None);
}

#[test]
fn an_interrupted_train_is_sent_again() {
    let mut rig = Rig::first(Up, guessed);
    rig.tick(NOW);
    rig.prober.interrupt(rig.world.now(), &mut rig.gauges);
    assert!(!rig.prober.is_trying(Up));
    assert_eq!(rig.tick(NOW), Some((Up, Reason::First)));
    assert_near(rig.prober.search.unwrap().2.rate(), FIRST_RATE);
}

#[test]
fn the_budget_grows_with_time_up_to_a_limit_and_a_train_costs_its_time_on_the_link() {
    let mut rig = Rig::settled();
    assert_eq!(rig.tick(ms(5000)), None);
    assert_near(rig.uplink().budget_s, FULL_BUDGET_S / 2.0 + 5.0 * BUDGET_SHARE);
    assert_eq!(rig.tick(ms(1_000_000)), Some((Up, Reason::Routine)));
    let cost_s = tuning().again_from * tuning().train_ms / 1e3;
    assert_near(rig.uplink().budget_s, FULL_BUDGET_S - cost_s);
}

#[test]
fn a_routine_search_takes_a_bounded_step_and_sets_no_peak() {
    for (link, found) in [(10.0 * RATE, MAX_STEP * RATE), (RATE / 2.0, RATE / 2.0)] {
        let mut rig = Rig::settled();
        rig.uplink().budget_s = FULL_BUDGET_S;
        rig.search(NOW, Reason::Routine, link);
        assert_near(rig.estimate().rate(), found);
        assert_near(rig.uplink().found, found);
        assert_near(rig.uplink().peak(), RATE);
    }
}

#[test]
fn as_a_turn_comes_a_fallen_uplink_goes_back_to_its_peak_once() {
    let edge = RATE / DOUBTFUL_CHANGE;
    for (fallen, restored) in [(edge, edge), (edge - 1.0, RATE)] {
        let mut rig = Rig::settled();
        rig.flags.is_capped = true;
        for (is_next, rate) in [(false, fallen), (true, restored), (true, fallen)] {
            rig.estimate().set(fallen);
            rig.flags.is_next = is_next;
            rig.tick(NOW);
            assert_near(rig.estimate().rate(), rate);
        }
    }
}

#[test]
fn a_turn_calls_for_a_search_of_the_uplink_alone() {
    for (old, search) in [(Up, Some((Up, Reason::Turn))), (Down, None)] {
        let mut rig = Rig::settled();
        rig.prober.schedules[old as usize].ended_at = Time::ZERO;
        rig.world.begin_slot(SLOT + 1);
        rig.flags.is_next = true;
        assert_eq!(rig.tick(NOW), None);
        assert_eq!(rig.tick(rig.world.peers.members.slot_duration() / 2), search);
    }
}

#[test]
fn a_train_has_only_as_many_helpers_as_it_has_packets_for() {
    let rate = 3.5 * PACKETS_PER_HELPER * PADDED_BYTES as f64 / 0.5;
    let mut rig = Rig::first(Up, || measured(rate / tuning().again_from));
    rig.tick(NOW);
    assert_eq!(rig.trial().helpers.len(), 3);
    assert_eq!(rig.trains.deadline(), rig.world.now());
    // Helpers that take little must be more.
    rig.prober.interrupt(rig.world.now(), &mut rig.gauges);
    for peer in rig.contacts() {
        rig.prober.limit(peer, rate / 4.5);
    }
    rig.tick(NOW);
    assert_eq!(rig.trial().helpers.len(), 5);
}

#[test]
fn a_few_peers_that_take_only_slow_trains_are_left_out_of_the_uplinks() {
    for (direction, is_forgotten, left_out) in [(Up, false, 1), (Up, true, 0), (Down, false, 0)] {
        let mut rig = Rig::first(direction, || measured(RATE));
        let contacts = rig.contacts();
        rig.prober.limit(contacts[0], 1e6);
        if is_forgotten {
            rig.prober.forget(contacts[0]);
        }
        rig.tick(NOW);
        assert_eq!(sorted(rig.trial().helpers.clone()), contacts[left_out..]);
        assert_near(rig.trial().limit, HELPER_RATE * (contacts.len() - left_out) as f64);
    }
}

#[test]
fn helpers_are_asked_for_equal_parts_that_arrive_together() {
    let mut rig = Rig::first(Down, || measured(RATE));
    rig.tick(NOW);
    let helpers = rig.trial().helpers.clone();
    let farthest = helpers.iter().copied().map(rtt).max().unwrap();
    let span = millis(tuning().train_ms);
    let want = |peer| Message::WantTrain {
        kb_per_s: (tuning().again_from * RATE / 1e3 / helpers.len() as f64).ceil() as u32,
        wait_ms: (farthest - rtt(peer)).as_millis() as u16,
        span_ms: span.as_millis() as u16,
    };
    assert_eq!(rig.world.sent(), pick!(helpers, &peer => (peer, want(peer))));
    assert_eq!(rig.prober.deadline(), rig.world.now() + farthest + 2 * span + SLACK);
}

#[test]
fn only_the_helpers_have_a_say_on_a_train() {
    let mut rig = Rig::first(Up, || hinted(RATE));
    rig.tick(NOW);
    let mut others: Vec<_> = (1..16).map(PeerId).collect();
    others.retain(|peer| !rig.trial().helpers.contains(peer));
    rig.answer(&others, FIRST_RATE);
    assert_is(rig.estimate(), RATE, Confidence::Guess);
    rig.answer(&rig.trial().helpers.clone(), FIRST_RATE);
    assert_is(rig.estimate(), FIRST_RATE, Confidence::Measured);
}
