//! The simulator itself: it repeats exactly, and its shortcuts change nothing that matters.

use swell_lab::history::{Event, History};
use swell_lab::plan::{Direction, Plan};
use swell_lab::sim::Simulation;

use crate::harness::{plan, run};

/// Enough validators for ticks to be shared among threads, and a little of every kind of chance.
fn eventful() -> Plan {
    plan(
        100,
        "jitter_ms = 3
         loss = { rate = 0.03 }
         [blocks]
         count = 2
         size_mb = 0.2
         [[events]]
         at_s = 0.1
         do = 'power-loss'
         who = { share = 0.1 }
         for_s = 1
         [[adversaries]]
         who = { count = 6 }
         do = [{ drip = 0.5 }, 'corrupt-chunk', 'replay']
         [[adversaries]]
         who = { count = 6 }
         tactics = [
             { do = 'dial', on = 'proposer' },
             { do = { testify = { fellows = 0.9, honest = 0.5, every_ms = 100 } } },
             { do = { claim-loss = 0.3 }, on = { lane = 1 } },
             { do = 'withhold', from_s = 6 },
         ]",
    )
}

fn on_threads(threads: usize, plan: Plan) -> History {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
    pool.install(|| Simulation::new(plan).on_all_threads().run())
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn the_same_seed_gives_the_same_history_on_any_number_of_threads() {
    let alone = on_threads(1, eventful());
    assert!(alone.records.iter().any(|record| matches!(record.event, Event::GetEnd { .. })));
    assert!(alone.records == on_threads(4, eventful()).records);
    assert!(alone.records != on_threads(4, Plan { seed: 1, ..eventful() }).records);
}

#[test]
fn links_of_every_kind_give_the_same_history_on_any_number_of_threads() {
    let mut plan = plan(
        100,
        "jitter_ms = 1
         loss = { rate = 0.02, burst_ms = 10 }
         queues = [{ drop-tail-ms = [5, 1000] }, { policer-ms = [10, 500] }, 'fq-codel']
         sites = [{ share = 0.4, size = 10, uplink = 0.25, downlink = 0.5 }]
         thin_paths = [{ between = ['frankfurt', 'virginia'], mbps = 20 }]
         [blocks]
         count = 1
         size_mb = 0.2
         [[events]]
         at_s = 0.1
         do = { shift-link = 2 }",
    );
    for validator in &mut plan.validators[..5] {
        validator.bulk = Some(Direction::Both);
        validator.clock_drift_ppm = Some(-500);
    }
    assert!(on_threads(1, plan.clone()).records == on_threads(4, plan).records);
}

#[test]
fn sharing_rebuilds_and_sketching_the_store_leave_the_history_as_it_was() {
    let plan = plan(20, "loss = { rate = 0.05 }\n[blocks]\ncount = 2\nsize_mb = 0.3");
    let records = |is_exact| {
        let mut records = Simulation::new(plan.clone()).exact(is_exact).run().records;
        records.retain(|record| !matches!(record.event, Event::Probe { .. }));
        records
    };
    assert!(records(true) == records(false));
}

#[test]
fn a_large_run_catches_the_same_corrupt_pieces_as_an_exact_one() {
    for (lie, expected) in [("corrupt-chunk", "bad_chunk"), ("corrupt-proof", "bad_proof")] {
        let liars = format!("[[adversaries]]\nwho = {{ count = 4 }}\ndo = ['{lie}']");
        let plan = plan(20, &format!("[blocks]\ncount = 1\nsize_mb = 0.3\n{liars}"));
        let bans = |is_exact| {
            let mut records = Simulation::new(plan.clone()).exact(is_exact).run().records;
            records.retain(|record| match &record.event {
                Event::Banned { offence, .. } => offence == expected,
                _ => false,
            });
            records
        };
        let shared = bans(false);
        assert!(!shared.is_empty(), "nobody was banned for {expected}");
        assert!(shared == bans(true));
    }
}

#[test]
fn no_block_arrives_faster_than_its_links_allow() {
    let outcome = run(plan(12, "[blocks]\ncount = 1\nsize_mb = 1")).holds(&["P2a"]);
    let plan = &outcome.history.run.plan;
    let proposer = plan.blocks[0].proposer;
    for validator in (0..12).filter(|&validator| validator != proposer) {
        let links =
            [plan.validators[proposer].link.up_bps, plan.validators[validator].link.down_bps];
        let floor_s = 8e6 / links[0].min(links[1]) as f64;
        assert!(outcome.held_at(validator, 0).unwrap() > floor_s);
    }
}

/// The report's replay draws these, so each must be a hop that the protocol could have made.
#[test]
fn the_first_blocks_packets_are_sampled_on_all_three_hops() {
    let plan = plan(25, "[blocks]\ncount = 2\nsize_mb = 0.5");
    let (proposer, chain) = (plan.blocks[0].proposer, swell_lab::chain::Chain::of(&plan));
    let lane = |v: usize| chain.epochs[0].lanes().lane_of(swell_protocol::PeerId(v as u32));
    let (mut recorded, mut counts) = (0, [0; 3]);
    for record in &run(plan).history.records {
        let Event::Arrivals { block: 0, seeds, copies, relays } = &record.event else { continue };
        assert!(seeds.iter().all(|&(from, _)| from == proposer));
        assert!(copies.iter().all(|&(from, _)| lane(from) == lane(record.node)));
        recorded += 1;
        counts.iter_mut().zip([seeds, copies, relays]).for_each(|(sum, hop)| *sum += hop.len());
    }
    assert!(recorded == 25 && counts.iter().all(|&count| count > 100), "{counts:?}");
}

#[test]
fn a_proposers_slow_disk_delays_its_block_only_if_there_was_no_time_to_notice() {
    use swell_lab::plan::{Action, DiskFault};

    let p50_s = |delay_ms, notice_ms| {
        let mut plan = crate::harness::plan(4, "[blocks]\ncount = 1\nsize_mb = 0.05");
        let slow = DiskFault::Slow(std::time::Duration::from_millis(delay_ms));
        let proposer = plan.blocks[0].proposer;
        crate::harness::add_step(&mut plan, 0.0, proposer, Action::SetDiskFault(Some(slow)));
        plan.steps[0].at -= std::time::Duration::from_millis(notice_ms);
        crate::harness::run(plan).summary.p50_s.unwrap()
    };
    let [fast_s, sudden_s, noticed_s] = [p50_s(0, 100), p50_s(500, 100), p50_s(500, 2000)];
    assert!(sudden_s > fast_s + 0.4 && noticed_s < fast_s + 0.1, "{fast_s} {sudden_s} {noticed_s}");
}
