use super::requests::{BATCH_TIME, LONGEST_PAUSE, MAX_EXCUSE, SILENCE};
use super::*;
use crate::fixture::*;
use crate::repair::Repair;

const OLD: u64 = SLOT - 20;
const K: u32 = 512;
const A: PeerId = PeerId(2);
const B: PeerId = PeerId(3);
const C: PeerId = PeerId(4);

struct Rig {
    world: World,
    block: Sample,
    held: Verified,
    fetcher: Fetcher,
    /// In chunks: what each tick is given, and what the last one left.
    window: usize,
    window_left: usize,
    is_yielding: bool,
    may_hedge: bool,
    slow: IndexSet,
}

fn wants(effects: &Effects) -> Vec<(PeerId, IndexSet)> {
    pick!(effects.sent(), (peer, Message::Want { chunks, .. }) => (*peer, chunks.clone()))
}

fn sizes(effects: &Effects) -> Vec<(PeerId, u32)> {
    pick!(wants(effects), (peer, chunks) => (*peer, chunks.len()))
}

fn seeks(effects: &Effects) -> Vec<Seek> {
    pick!(effects.signals, Signal::Seek(_, seek) => *seek)
}

impl Rig {
    fn new(slot: u64, goal: Goal, claims: &[(PeerId, IndexSet)]) -> Self {
        Self::among(16, slot, goal, claims)
    }

    fn among(size: u32, slot: u64, goal: Goal, claims: &[(PeerId, IndexSet)]) -> Self {
        let mut world = World::new(size);
        world.link([PROPOSER, A, B, C]);
        let block = Sample::new(slot, K as usize);
        world.claim(&block.header, claims);
        let fetcher = Fetcher::by_name(&mut world.cx, block.header, goal, Tuning::default());
        let held = Verified::new(block.header.commitment);
        Self {
            world,
            block,
            held,
            fetcher,
            window: 9999,
            window_left: 0,
            is_yielding: false,
            may_hedge: true,
            slow: IndexSet::EMPTY,
        }
    }

    /// These peers claim every chunk.
    fn from(holders: &[PeerId]) -> Self {
        Self::new(OLD, Goal::Block, &pick!(holders, peer => (*peer, set(0..2 * K))))
    }

    fn tick(&mut self) -> Effects {
        let mut window = Window {
            tokens: f64::INFINITY,
            bytes: self.window * 1408,
            is_yielding: self.is_yielding,
            may_hedge: self.may_hedge,
            slow: &self.slow,
        };
        self.world.call(|cx, env| {
            self.fetcher.tick(cx, &self.held, &mut window, env);
            self.fetcher.check_invariants(env);
        });
        self.window_left = window.bytes / 1408;
        self.world.effects()
    }

    fn receive(&mut self, peer: PeerId, chunks: impl IntoIterator<Item = u32>) {
        self.held.add(&self.block.pieces(&chunks.into_iter().collect()));
        self.fetcher.on_arrival(self.world.now(), peer);
        self.fetcher.on_chunk(self.world.now(), peer, None);
    }
}

#[test]
fn only_the_deficit_is_asked_for_each_chunk_of_one_holder_nearest_first() {
    let mut rig = Rig::from(&[A, B, C]);
    rig.world.measure(C, ms(10));
    rig.world.measure(B, ms(20));
    rig.receive(A, 0..12);
    let effects = rig.tick();
    assert_eq!(sizes(&effects), [(C, 167), (B, 167), (A, 166)]);
    assert_eq!(seeks(&effects), [Seek { is_urgent: true, is_short: true }]);
    assert_eq!(rig.fetcher.requests().collect::<Vec<_>>(), [(A, 166), (B, 167), (C, 167)]);
    assert_eq!(sorted(rig.fetcher.sources()), [A, B, C]);
    assert_eq!((sizes(&rig.tick()), rig.window_left), (vec![], rig.window - 500));
    for (peer, chunks) in wants(&effects) {
        rig.receive(peer, chunks.iter());
    }
    assert_eq!((rig.held.count(), rig.fetcher.deficit(&rig.held)), (K, 0));
}

#[test]
fn a_window_limits_what_is_on_its_way_and_is_filled_again_when_half_a_batch_has_come() {
    let mut rig = Rig { window: 100, ..Rig::from(&[A]) };
    let asked = wants(&rig.tick()).remove(0).1;
    assert_eq!((asked.len(), rig.window_left), (100, 0));
    rig.receive(A, asked.iter().take(49));
    assert_eq!((sizes(&rig.tick()), rig.window_left), (vec![], 49));
    rig.receive(A, asked.iter().take(50));
    let more = wants(&rig.tick()).remove(0).1;
    assert_eq!((more.difference(&asked).len(), more.len(), rig.window_left), (50, 50, 0));

    let mut rig = Rig { window: MIN_BATCH as usize + 2, ..Rig::from(&[A, B, C]) };
    assert_eq!(sizes(&rig.tick()), [(A, MIN_BATCH), (B, 2)], "small windows are not split finely");
}

#[test]
fn exactly_k_chunks_anywhere_are_enough_since_rare_ones_are_asked_for_first() {
    for (last, is_short) in [(K, false), (K - 1, true)] {
        let mut rig = Rig::new(OLD, Goal::Block, &[(A, set(0..200)), (B, set(100..last))]);
        rig.fetcher.tuning.holders = 0.0;
        for _ in 0..6 {
            let effects = rig.tick();
            assert_eq!(seeks(&effects)[0].is_short, is_short);
            wants(&effects).iter().for_each(|(peer, chunks)| rig.receive(*peer, chunks.iter()));
        }
        assert_eq!(rig.held.count(), last);
    }
    let mut rig = Rig::new(OLD, Goal::Block, &[(A, set(0..K)), (B, set(0..K / 2))]);
    assert_eq!(wants(&rig.tick()), [(A, set(K / 2..K)), (B, set(0..K / 2))]);
}

#[test]
fn a_node_asks_for_its_own_lane_first_and_others_begin_elsewhere_so_that_they_can_trade() {
    let mut rig = Rig { window: 300, ..Rig::from(&[A]) };
    let first = rig.fetcher.first_index;
    let duty = rig.world.peers.members.duty(OLD, rig.block.layout());
    let others = set(first..2 * K).difference(&duty);
    let mut expected: IndexSet = others.iter().take(300 - duty.len() as usize).collect();
    expected.add_all(&duty);
    assert_eq!(wants(&rig.tick()), [(A, expected)]);

    let mut fetcher =
        || Fetcher::by_name(&mut rig.world.cx, rig.block.header, Goal::Block, Tuning::default());
    let starts: IndexSet = (0..100).map(|_| fetcher().first_index).collect();
    assert!(starts.len() > 16 && starts.iter().all(|index| index < K && index % 16 == 0));
}

#[test]
fn a_fetch_for_custody_asks_for_just_its_chunks_until_a_client_wants_the_block() {
    let mut rig = Rig::new(OLD, Goal::Chunks(set(600..640)), &[(A, set(0..2 * K))]);
    rig.receive(A, 590..610);
    let effects = rig.tick();
    assert_eq!(wants(&effects), [(A, set(610..640))]);
    assert!(!seeks(&effects)[0].is_urgent);
    rig.fetcher.go_for_block();
    assert_eq!(sizes(&rig.tick()), [(A, K - 50)]);
}

#[test]
fn a_holder_is_late_if_it_falls_silent_or_drips() {
    let is_late = |effects: Effects| {
        let failed = pick!(effects.signals, Signal::ClaimFailed(_, peer) => *peer);
        effects.stopped() == [A] && effects.services() == [(A, Service::Late)] && failed == [A]
    };
    let mut rig = Rig::from(&[A]);
    rig.world.measure(A, ms(50));
    rig.tick();
    rig.world.wait(SILENCE + ms(100));
    assert!(!is_late(rig.tick()));
    rig.world.wait(NANO);
    assert!(is_late(rig.tick()));
    for (wait, expected) in [(BATCH_TIME, false), (NANO, true)] {
        rig.world.wait(wait);
        rig.receive(A, []);
        assert_eq!(is_late(rig.tick()), expected);
    }
}

#[test]
fn a_live_block_excuses_a_holder_but_not_for_ever() {
    let mut rig = Rig { is_yielding: true, ..Rig::from(&[A]) };
    rig.tick();
    rig.world.wait(MAX_EXCUSE - NANO);
    assert_eq!(rig.tick().services(), []);
    rig.world.wait(SILENCE);
    assert_eq!(rig.tick().services(), []);
    rig.world.wait(NANO);
    assert_eq!(rig.tick().services(), [(A, Service::Late)]);
}

#[test]
fn others_are_asked_for_other_chunks_beside_a_slow_holder_and_it_is_asked_for_no_more() {
    let mut rig = Rig::from(&[A, B]);
    let asked = wants(&rig.tick());
    rig.world.wait(millis(rig.fetcher.tuning.slow_ms));
    rig.receive(A, asked[0].1.iter().take(6));
    rig.receive(B, asked[1].1.iter());
    assert_eq!(sizes(&rig.tick()), []);
    rig.world.wait(NANO);
    rig.may_hedge = false;
    assert_eq!((sizes(&rig.tick()), rig.window_left), (vec![], rig.window));
    rig.may_hedge = true;
    let effects = rig.tick();
    assert_eq!(sizes(&effects), [(B, K / 2 - 6)]);
    assert!(wants(&effects)[0].1.first_common(&asked[0].1).is_none());
    assert!(effects.stopped().is_empty() && effects.services().is_empty());
    assert_eq!(rig.fetcher.slow_holders().collect::<Vec<_>>(), [A]);

    let mut rig = Rig { slow: IndexSet::from_iter([A.0]), ..Rig::from(&[A, B]) };
    assert_eq!(sizes(&rig.tick()), [(B, K)], "nor by the fetch of another block");
}

#[test]
fn the_deficit_is_divided_only_among_holders_that_have_some_of_it() {
    let mut rig = Rig::new(OLD, Goal::Block, &[(A, set(0..K)), (B, set(0..12))]);
    rig.receive(B, 0..12);
    assert_eq!(sizes(&rig.tick()), [(A, K - 12)]);
}

#[test]
fn the_lookup_goes_on_until_enough_holders_have_the_whole_block_and_are_not_slow() {
    let mut rig = Rig::new(OLD, Goal::Block, &[(A, set(0..K)), (B, set(0..K)), (C, set(1..K))]);
    for (holders, slow, is_short) in [(2.0, None, false), (3.0, None, true), (2.0, Some(A.0), true)]
    {
        rig.fetcher.tuning.holders = holders;
        rig.slow = slow.into_iter().collect();
        assert_eq!(seeks(&rig.tick())[0].is_short, is_short);
    }
}

#[test]
fn a_holder_may_fall_back_on_its_disk_once_without_blame() {
    let mut rig = Rig::from(&[A]);
    for services in [vec![], vec![(A, Service::Late)]] {
        rig.tick();
        rig.world.call(|cx, env| rig.fetcher.on_holding(cx, A, &set(0..K), &rig.held, env));
        assert_eq!(rig.world.effects().services(), services);
    }
}

#[test]
fn a_holder_is_credited_only_when_all_of_its_batch_has_come() {
    let mut rig = Rig::from(&[A, B]);
    let asked = wants(&rig.tick()).remove(0).1;
    rig.receive(A, asked.iter());
    rig.world.call(|cx, env| rig.fetcher.finish(cx, &rig.held, env));
    assert_eq!(rig.world.effects().services(), [(A, Service::Delivered)]);
    assert_eq!(rig.tick().services(), [(A, Service::Delivered)]);
}

#[test]
fn holders_that_have_failed_get_a_small_batch_each_and_only_for_what_no_other_has() {
    let mut rig = Rig::from(&[A, B]);
    rig.world.distrust(A);
    assert_eq!(sizes(&rig.tick()), [(B, K)]);

    let claims = [(A, set(0..K)), (B, set(0..K)), (C, set(0..K - 2 * MIN_BATCH))];
    let mut rig = Rig::new(OLD, Goal::Block, &claims);
    rig.world.distrust(A);
    rig.world.distrust(B);
    let effects = rig.tick();
    assert_eq!(sizes(&effects), [(C, K - 2 * MIN_BATCH), (A, MIN_BATCH), (B, MIN_BATCH)]);
    assert_eq!(sizes(&rig.tick()), []);
    assert_eq!(rig.window - rig.window_left, (K - 2 * MIN_BATCH) as usize, "they take no window");
    wants(&effects).iter().for_each(|(peer, chunks)| rig.receive(*peer, chunks.iter()));
    assert_eq!(*rig.held.chunks(), set(0..K));
}

#[test]
fn the_proposer_is_asked_only_if_nobody_else_will_do() {
    let asked = |slot, holders: &[PeerId]| {
        let claims = pick!(holders, peer => (*peer, set(0..2 * K)));
        sizes(&Rig::new(slot, Goal::Block, &claims).tick())
    };
    assert_eq!(asked(SLOT, &[PROPOSER, A]), [(A, K)]);
    assert_eq!(asked(SLOT, &[PROPOSER]), [(PROPOSER, K)]);
    assert_eq!(asked(OLD, &[PROPOSER, A]), [(A, K)]);
    assert_eq!(asked(OLD, &[PROPOSER]), [(PROPOSER, K)]);
}

#[test]
fn in_a_large_roster_others_have_time_to_answer_before_the_proposer_is_asked_for_a_past_block() {
    let rig = |slot| Rig::among(200, slot, Goal::Block, &[(PROPOSER, set(0..2 * K))]);
    assert_eq!(sizes(&rig(SLOT).tick()), [(PROPOSER, K)]);
    let mut rig = rig(OLD);
    assert_eq!(sizes(&rig.tick()), []);
    rig.world.wait(PROPOSER_WAIT);
    assert_eq!(sizes(&rig.tick()), [(PROPOSER, K)]);
}

#[test]
fn requests_end_when_the_claim_is_taken_back_or_the_link_ends_or_the_fetch_is_paused() {
    let mut rig = Rig::from(&[A, B, C]);
    rig.tick();
    for theirs in [set(0..2 * K), set(0..0)] {
        rig.world.call(|cx, env| rig.fetcher.on_holding(cx, A, &theirs, &rig.held, env));
        assert_eq!(rig.world.effects().stopped().len(), usize::from(theirs.is_empty()));
    }
    rig.fetcher.on_link_down(B);
    rig.fetcher.pause(&mut rig.world.cx);
    assert_eq!(rig.world.effects().stopped(), [C]);
    assert_eq!(rig.fetcher.sources().count(), 0);
}

#[test]
fn a_live_block_is_asked_for_by_name_only_once_its_lanes_have_stalled() {
    let mut rig = Rig::from(&[A]);
    let overlay = rig.world.overlays.of(&rig.world.epoch);
    rig.fetcher = Fetcher::live(&mut rig.world.cx, rig.block.header, overlay, Tuning::default());
    let stall = millis(rig.fetcher.tuning.stall_ms);
    let least = K / STALL_PART;
    rig.world.wait(millis(rig.fetcher.tuning.first_stall_ms) - NANO);
    assert!(wants(&rig.tick()).is_empty() && rig.fetcher.follows_lanes());
    rig.fetcher.pause(&mut rig.world.cx);
    for chunks in [0..least, least..2 * least - 1] {
        rig.world.wait(stall - NANO);
        assert!(wants(&rig.tick()).is_empty() && rig.fetcher.follows_lanes());
        rig.receive(A, chunks);
        rig.world.wait(NANO);
        rig.tick();
    }
    assert!(!rig.fetcher.follows_lanes() && rig.fetcher.requests().count() == 1);
    rig.fetcher.leave_lanes(&mut rig.world.cx);
    assert_eq!(rig.world.incidents(Incident::Repair), 1);
}

/// What the proposer sends in 12 s of an overdue fetch, on a link that is believed to carry 40 chunks a
/// second. Another holder sends so many in a second. The proposer sends one in each `gap`, if it is asked.
fn drawn_from_proposer(holder_rate: u32, gap: Duration) -> u32 {
    let mut rig = Rig::from(&[A]);
    let capacity = &mut rig.world.peers.capacity;
    capacity.falsify(1.0, 40.0 * 1408.0 / capacity.downlink());
    rig.fetcher.set_awaited(&mut rig.world.cx, true, &rig.held);
    let (mut owed, mut drawn) = (IndexSet::EMPTY, 0);
    for step in 1..=12_000 {
        rig.world.wait(ms(1));
        if step % (1000 / holder_rate) == 0 {
            rig.receive(A, [K - 1 + step / (1000 / holder_rate)]);
        }
        if let Some(index) = owed.first_common(&owed).filter(|_| step % gap.as_millis() as u32 == 0)
        {
            owed.remove(index);
            rig.receive(PROPOSER, [index]);
            drawn += 1;
        }
        if rig.fetcher.deficit(&rig.held) == 0 {
            break;
        }
        for (peer, message) in if step % 25 == 0 { rig.tick().sent() } else { Vec::new() } {
            match message {
                Message::Want { chunks, .. } if peer == PROPOSER => owed.add_all(&chunks),
                Message::Stop(_) if peer == PROPOSER => owed = IndexSet::EMPTY,
                _ => {}
            }
        }
    }
    drawn
}

#[test]
fn a_late_fetch_draws_on_the_proposer_only_if_that_shows_the_estimate_to_be_too_low() {
    assert!(drawn_from_proposer(20, ms(2)) > K / 2);
    let drawn = drawn_from_proposer(20, ms(25));
    assert!(
        0 < drawn && drawn < K / 16,
        "{drawn} chunks came no faster than the link was believed to be"
    );
    assert_eq!(drawn_from_proposer(100, ms(2)), 0, "the fetch is in time without it");
}

/// Whether the proposer is asked in the usual way in the last 2 s of six, on a link that is believed to carry
/// `link` chunks a second. A holder that has been late claims the block, and sends so many new chunks and so
/// many useless ones in a second.
fn asks_the_proposer(link: u32, new: u32, useless: u32) -> bool {
    let mut rig = Rig::from(&[PROPOSER, A]);
    let capacity = &mut rig.world.peers.capacity;
    capacity.falsify(1.0, f64::from(link) * 1408.0 / capacity.downlink());
    let (mut indexes, mut is_asked) = (K.., false);
    for step in 1..=6000 {
        rig.world.wait(ms(1));
        let now = rig.world.now();
        let is_due = |rate: u32| step * rate / 1000 > (step - 1) * rate / 1000;
        if is_due(new + useless) {
            rig.world.peers.capacity.on_arrival(now, 1408);
        }
        if is_due(new) {
            rig.receive(A, indexes.next());
        }
        if step % 25 == 0 {
            rig.fetcher.set_overdue(now, true, &rig.held);
            let wants = wants(&rig.tick());
            is_asked |= step > 4000 && wants.iter().any(|(peer, _)| *peer == PROPOSER);
        }
    }
    is_asked
}

#[test]
fn the_proposer_is_spared_only_while_others_fill_a_slow_link_and_bring_the_block_nearer() {
    assert!(!asks_the_proposer(50, 10, 40));
    assert!(asks_the_proposer(50, 10, 20), "the link has room");
    assert!(asks_the_proposer(50, 2, 48), "the block hardly gains");
    assert!(asks_the_proposer(200, 40, 160), "the link is not slow");
}

#[test]
fn a_late_fetch_dials_the_proposer_only_if_its_downlink_has_been_far_faster() {
    let dials = |fall: f64| {
        let mut world = World::new(250);
        world.link([A]);
        world.peers.capacity.falsify(1.0, fall);
        let block = Sample::new(OLD, 8192);
        let held = Verified::new(block.header.commitment);
        let mut fetcher =
            Fetcher::by_name(&mut world.cx, block.header, Goal::Block, Tuning::default());
        fetcher.set_awaited(&mut world.cx, true, &held);
        world.wait(ms(600));
        let window = Window {
            bytes: 0,
            is_yielding: false,
            may_hedge: true,
            slow: &IndexSet::EMPTY,
            tokens: f64::INFINITY,
        };
        world.call(|cx, env| fetcher.tend_bypass(cx, &held, &window, env));
        pick!(world.effects().signals, Signal::Scout(peer, _) => *peer)
    };
    assert_eq!(dials(0.2), [PROPOSER]);
    assert_eq!(dials(0.5), []);
}

#[test]
fn a_fetch_that_is_asked_to_give_way_is_still_found_starved_whether_that_lasts_or_flickers() {
    for period in [1, 2, 10, 29] {
        let mut rig = Rig::new(OLD, Goal::Block, &[(A, set(0..K))]);
        let began_at = rig.world.cx.now;
        rig.fetcher.set_overdue(began_at, true, &rig.held);
        let starved_after = (0..500).find_map(|step| {
            rig.world.wait(ms(20));
            let now = rig.world.cx.now;
            rig.fetcher.give_way(now, step % period == 0);
            let window = Window {
                bytes: 1 << 20,
                is_yielding: true,
                may_hedge: true,
                slow: &rig.slow,
                tokens: f64::INFINITY,
            };
            rig.fetcher.rescue.as_mut().unwrap().review(now, &rig.held, &window, true);
            rig.fetcher.is_starved().then_some(now - began_at)
        });
        assert!((ms(2000)..ms(4000)).contains(&starved_after.unwrap()), "{period}");
    }
}

#[test]
fn a_fetch_that_has_only_waited_for_its_turn_is_not_starved() {
    let mut rig = Rig::from(&[A, B]);
    rig.fetcher.set_overdue(rig.world.now(), true, &rig.held);
    let mut is_starved_after = |ticks, window| {
        rig.window = window;
        (0..ticks).any(|_| {
            rig.world.wait(ms(25));
            rig.tick();
            rig.fetcher.is_starved()
        })
    };
    assert!(!is_starved_after(23, 0) && !is_starved_after(20, 9999));
    assert!(is_starved_after(5, 9999), "its holders have now had their time");
}

#[test]
fn a_request_that_is_called_off_returns_its_tokens() {
    let mut rig = Rig::from(&[A]);
    rig.tick();
    rig.world.wait(2 * BATCH_TIME);
    let (is_yielding, may_hedge, slow) = (false, true, &rig.slow);
    let mut window = Window { bytes: 0, tokens: 0.0, is_yielding, may_hedge, slow };
    rig.world.call(|cx, env| rig.fetcher.tick(cx, &rig.held, &mut window, env));
    assert_eq!(window.tokens as u64, rig.block.layout().block_bytes());
}

#[test]
fn a_spent_budget_still_lets_each_fetch_ask_one_holder_for_all_now_and_then() {
    let mut rig = Rig::from(&[A, B, C]);
    let mut after = |wait| {
        rig.world.wait(wait);
        rig.world.fill_cores(Duration::ZERO);
        rig.world.exhaust(Repair::Request);
        sizes(&rig.tick())
    };
    assert_eq!(after(LONGEST_PAUSE - NANO), []);
    assert_eq!(after(NANO), [(A, K)]);
}

#[test]
fn on_full_cores_a_holder_is_late_only_once_its_answer_could_have_been_read() {
    let (mut rig, queueing) = (Rig::from(&[A]), ms(400));
    rig.world.fill_cores(queueing);
    rig.tick();
    rig.world.wait(SILENCE + 2 * queueing);
    assert_eq!(rig.tick().stopped(), []);
    rig.world.wait(NANO);
    assert_eq!(rig.tick().stopped(), [A]);
}
