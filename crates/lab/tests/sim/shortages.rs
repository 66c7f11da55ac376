//! Repair on full cores: it must not keep a set down, and must still get round liars.

use std::time::Duration;

use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::wire::TICK;
use swell_protocol::{Engine, Incident, Input, Time, live};

use crate::harness::{Meddler, run, run_meddled};

fn resolve(text: &str) -> Plan {
    Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap()
}

#[test]
fn a_set_is_on_time_three_seconds_after_a_shortage_and_loses_no_accepted_block() {
    let plan = resolve(
        "seed = 1
         warm_up_s = 6
         tail_s = 4
         validators = { count = 28, classes = [{ name = 'all', mbps = [10, 20] }] }
         network = { regions = 'world' }
         node = { slot_s = 0.333, cpu = { cores = 0.045 } }
         blocks = { count = 39, size_mb = 0.1 }
         events = [{ at_s = 1, for_s = 6, do = { cores = 0.2 } }]",
    );
    // Blocks 9 to 27 are those from 2 s into the shortage until 2 s after it.
    let outcome = run(plan).breaks_at_most(&["P2a", "P2e"]).refuses_at_most(10, 9..28);
    let times = Vec::from_iter(outcome.summary.per_block.iter().map(|it| it.p99_s));
    let accepted = times.iter().flatten().copied().filter(|it| it.is_finite());
    let slowest_s = accepted.fold(0.0, f64::max);
    assert!(slowest_s > 2.0, "the cores were never short");
    assert!(slowest_s < 6.5, "{times:?}");
    assert!(times[28..].iter().all(|it| it.is_some_and(|it| it < 2.0)), "{times:?}");
}

/// Without the budget the starved validators spend their CPU on questions, and about 15 of the 180 pairs never come.
#[test]
fn starved_validators_get_every_block_beside_a_third_that_claims_all_and_sends_nothing() {
    let outcome = run(resolve(
        "seed = 1
         warm_up_s = 8
         tail_s = 14
         network = { regions = 'world' }
         node = { slot_s = 1, cpu = { cores = 1 } }
         blocks = { count = 12, size_mb = 0.2 }
         events = [{ at_s = 0, for_s = 60, who.class = 'busy', do = { cores = 0.012 } }]
         validators.count = 24
         validators.classes = [
             { name = 'bad', share = 0.333, mbps = 50 },
             { name = 'busy', share = 0.125, mbps = 20 },
             { name = 'rest', mbps = [10, 20] },
         ]
         [[adversaries]]
         who.class = 'bad'
         tactics = [{ do = 'withhold' }, { do = 'false-load' }, { do = 'false-holdings' }]",
    ));
    let outcome = outcome.breaks_at_most(&["P2a"]).delivers_everything();
    for &validator in outcome.remains.keys() {
        let is_starved = outcome.history.run.plan.validators[validator].class == "busy";
        let (slowest_s, limit_s) =
            (outcome.slowest_at(validator), if is_starved { 4.0 } else { 2.0 });
        assert!(slowest_s < limit_s, "validator {validator} took {slowest_s} s");
    }
    assert!(outcome.summary.late > 0, "the cores were never short");
    assert!(outcome.total(|it| it.incidents.get(Incident::ProviderChanged)) > 0);
}

/// With full cores, this long a queue leaves only the floors of the budget for repair.
const QUEUE: Duration = Duration::from_millis(250);

/// A host on which other programs keep every core full. Its packets come on time, but their stamps show a [`QUEUE`].
#[derive(Default)]
struct BusyHost {
    reports_at: Time,
}

impl Meddler for BusyHost {
    fn input(&mut self, now: Time, mut input: Input, swarm: &mut dyn Engine) {
        if now >= self.reports_at {
            self.reports_at = now + Duration::from_millis(100);
            swarm.handle(now, live::Input::CpuLoad(1.0).into());
        }
        // A link's first packets set the delay against which its queue is measured.
        if let Input::Live(live::Input::Packet(_, packet)) = &mut input
            && let Some(stamp) = packet.stamp.as_mut().filter(|it| it.number >= 2)
        {
            stamp.ticks = stamp.ticks.wrapping_sub(QUEUE.div_duration_f64(TICK) as u16);
        }
        swarm.handle(now, input);
    }
}

#[test]
fn hosts_that_are_always_busy_get_round_a_third_that_claims_all_and_sends_nothing() {
    let plan = resolve(
        "seed = 1
         warm_up_s = 8
         tail_s = 12
         network = { regions = 'world' }
         node = { slot_s = 1 }
         blocks = { count = 8, size_mb = 0.2 }
         validators.count = 24
         validators.classes = [{ name = 'bad', share = 0.333, mbps = 50 }, { name = 'rest', mbps = [10, 20] }]
         [[adversaries]]
         who.class = 'bad'
         tactics = [{ do = 'withhold' }, { do = 'false-load' }, { do = 'false-holdings' }]",
    );
    let outcome = run_meddled(plan, |_| BusyHost::default()).delivers_everything();
    assert!(outcome.remains.values().all(|it| it.status.cpu_load > 0.9));
    assert!(outcome.total(|it| it.incidents.get(Incident::ProviderChanged)) > 0);
    let slowest_s = outcome.holds(&["P2a"]).summary.max_s;
    assert!(slowest_s.is_some_and(|it| it < 3.0), "{slowest_s:?}");
}
