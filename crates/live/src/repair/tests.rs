use super::*;
use crate::PeerId;
use crate::capacity::LEAST_CPU_SHARE;
use crate::fixture::*;
use crate::timing::HOUSEKEEPING;

const FULL: Conditions = Conditions {
    cpu_share: LEAST_CPU_SHARE,
    own_queue: Duration::from_secs(1),
    has_starved_peer: false,
    pieces: 0,
    queueing: Duration::ZERO,
    has_enough_links: false,
};
const IDLE: Conditions = Conditions { cpu_share: 1.0, own_queue: Duration::ZERO, ..FULL };

impl World {
    /// Leaves repair only its floor. Most round trips take so much longer than their least.
    pub fn fill_cores(&mut self, queueing: Duration) {
        self.cx.repair.review(self.cx.now, Conditions { queueing, ..FULL });
    }

    /// Spends all that is saved up of one kind.
    pub fn exhaust(&mut self, kind: Repair) {
        while self.cx.repair.take(self.cx.now, kind) {}
    }
}

/// How many units a second a greedy part gets under these conditions, while so many pieces arrive.
fn rate(kind: Repair, conditions: Conditions, pieces_per_s: u64) -> f64 {
    let (mut budget, mut taken) = (RepairBudget::new(START), 0);
    for nth in 1..=160 {
        let now = START + HOUSEKEEPING * nth;
        let pieces = ((now - START).as_secs_f64() * pieces_per_s as f64) as u64;
        budget.review(now, Conditions { pieces, ..conditions });
        while budget.take(now, kind) {
            taken += u32::from(nth > 80);
        }
    }
    f64::from(taken) / (80 * HOUSEKEEPING).as_secs_f64()
}

fn is_about(value: f64, expected: f64) -> bool {
    (value / expected - 1.0).abs() < 0.11
}

#[test]
fn an_ample_budget_refuses_nothing_and_excuses_nobody() {
    let mut budget = RepairBudget::new(START);
    budget.review(START, Conditions { queueing: ms(900), has_enough_links: true, ..IDLE });
    for kind in Repair::ALL {
        budget.spend(START, kind, 1_000_000);
        assert!(budget.take(START, kind) && budget.room(START, kind).is_none());
    }
    assert_eq!(budget.patience(), Duration::ZERO);
    assert_eq!(budget.excuse(START, Service::Withheld), Service::Withheld);
}

#[test]
fn every_kind_keeps_its_floor_on_full_cores_whatever_the_others_spend() {
    for kind in Repair::ALL {
        assert!(is_about(rate(kind, FULL, 0), kind.floor()), "{kind:?}");
        let mut budget = RepairBudget::new(START);
        budget.review(START, FULL);
        let others = Repair::ALL.into_iter().filter(|&it| it != kind);
        others.for_each(|other| budget.spend(START, other, 1000));
        assert!(budget.allows(START, kind));
    }
}

#[test]
fn pieces_earn_messages_but_no_dials_and_a_lighter_load_allows_both_up_to_the_ceiling() {
    let gain = |kind: Repair, conditions, pieces| rate(kind, conditions, pieces) / kind.floor();
    let pieces = 4 * PIECES_PER_FLOOR as u64;
    assert!(is_about(gain(Repair::Request, FULL, pieces), 5.0));
    let lighter = Conditions { cpu_share: 0.5, ..FULL };
    assert!(is_about(gain(Repair::Request, lighter, 0), 15.0));
    for kind in [Repair::Dial, Repair::Scout] {
        assert!(is_about(gain(kind, FULL, pieces), 1.0) && is_about(gain(kind, lighter, 0), 15.0));
        assert!(is_about(gain(kind, Conditions { has_enough_links: true, ..lighter }, 0), 1.0));
        let nearly_idle = Conditions { cpu_share: 0.9, has_enough_links: true, ..FULL };
        assert!(is_about(gain(kind, nearly_idle, 0), 135.0 / CEILING_PART));
    }
}

#[test]
fn the_budget_tightens_at_once_and_is_ample_again_seconds_after_the_load_has_gone() {
    let mut budget = RepairBudget::new(START);
    budget.review(START, FULL);
    budget.spend(START, Repair::Receipts, 1_000_000);
    budget.review(START, FULL);
    assert!(!budget.allows(START + (MAX_DEBT - NANO), Repair::Receipts));
    assert!(budget.allows(START + MAX_DEBT, Repair::Receipts));
    let tight = [1, 2, 3, 5].map(|nth| {
        budget.review(START + LOOSENING * nth, IDLE);
        budget.is_tight()
    });
    assert_eq!(tight, [true, true, true, false]);
}

#[test]
fn a_tight_budget_judges_by_recent_round_trips_within_a_limit() {
    let (mut world, peer) = (World::linked(4), PeerId(2));
    let judged = |world: &World| world.cx.repair.round_trip(world.peers.links.get(peer).unwrap());
    world.measure(peer, ms(20));
    world.measure(peer, ms(820));
    assert_eq!(judged(&world), ms(20));
    world.fill_cores(Duration::ZERO);
    assert_eq!(judged(&world), ms(220));
    world.fill_cores(ms(600));
    assert_eq!(judged(&world), ms(620));
    world.fill_cores(ms(60_000));
    assert_eq!(judged(&world), ms(20) + MAX_EXCUSE);
}

#[test]
fn a_third_of_the_links_cannot_feign_a_queue() {
    let mut world = World::linked(7);
    for peer in (1..7).map(PeerId) {
        world.measure(peer, ms(20));
        world.measure(peer, if peer.0 <= 2 { ms(4020) } else { ms(60) });
    }
    assert_eq!(world.peers.links.queueing((1..7).map(PeerId)), ms(10));
}

#[test]
fn while_most_links_are_slow_few_failures_count_and_none_as_withholding() {
    let mut budget = RepairBudget::new(START);
    budget.review(START, Conditions { queueing: NOTABLE_QUEUE, ..FULL });
    assert_eq!(budget.excuse(START, Service::Withheld), Service::Withheld);
    budget.review(START, Conditions { queueing: NOTABLE_QUEUE + NANO, ..FULL });
    let counted = [Service::Withheld, Service::Late, Service::Withheld, Service::Delivered];
    let counted = counted.map(|service| budget.excuse(START, service));
    assert_eq!(counted, [Service::Late, Service::Slow, Service::Slow, Service::Delivered]);
    assert_eq!(budget.excuse(START + ms(2000), Service::Late), Service::Late);
}

#[test]
fn even_a_lane_mate_is_seldom_dialled_while_its_handshake_would_time_out() {
    let dials = |queueing| {
        let mut world = World::new(16);
        world.fill_cores(queueing);
        for peer in (1..16).map(PeerId) {
            world.peers.links.connect(&mut world.cx, peer, ms(8000));
        }
        pick!(world.effects().outputs, crate::Output::Dial(_) => ()).len()
    };
    assert_eq!([HOPELESS_QUEUE - NANO, HOPELESS_QUEUE].map(dials), [15, 1]);
}

#[test]
fn a_queue_is_forgotten_with_the_first_short_round_trip() {
    let (mut world, peer) = (World::linked(2), PeerId(1));
    let queueing = [20, 4020, 30].map(|rtt_ms| {
        world.measure(peer, ms(rtt_ms));
        world.peers.links.queueing([peer].into_iter())
    });
    assert_eq!(queueing, [ms(0), ms(1000), ms(10)]);
}

/// The questions that a search may send at once, in floors, unless the budget is ample.
fn floors(conditions: Conditions) -> Option<f64> {
    let mut budget = RepairBudget::new(START);
    budget.review(START, conditions);
    let room = budget.room(START + BURST, Repair::Search)?;
    Some((room as f64 / Repair::Search.floor()).round())
}

#[test]
fn a_load_tightens_the_budget_only_as_far_as_packets_queue() {
    let found =
        [0, 1, 2, 4].map(|it| floors(Conditions { own_queue: it * HARMLESS_QUEUE, ..FULL }));
    assert_eq!(found, [None, None, Some(5.0), Some(1.0)]);
}

#[test]
fn an_idle_node_asks_less_the_longer_its_questions_wait_at_starved_peers() {
    let behind = |times: u32| Conditions {
        queueing: times * HARMLESS_QUEUE,
        has_starved_peer: true,
        ..IDLE
    };
    assert_eq!([1, 2, 100].map(behind).map(floors), [None, Some(5.0), Some(1.0)]);
    assert_eq!(floors(Conditions { has_starved_peer: false, ..behind(4) }), None);
    assert_eq!(floors(Conditions { own_queue: 3 * HARMLESS_QUEUE, ..behind(4) }), None);
}
