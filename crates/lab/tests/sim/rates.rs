//! An operator's ceilings hold, and what a process has measured outlives it.

use std::sync::{Arc, Mutex};

use swell_lab::history::{Event, TRAFFIC_WINDOW_S};
use swell_lab::plan::{Action, DiskState, Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::{
    BYTES_PER_MBIT, Confidence, Engine, Input, LinkRates, Output, Purpose, Status, Time, live,
};

use crate::harness::{Meddler, Outcome, add_step, run, run_meddled};

const CEILING_MBPS: f64 = 4.0;

/// Sixteen validators on 40 Mbps, of which the returned one has these settings.
fn plan_with(settings: &str, blocks: &str) -> (Plan, usize) {
    let text = format!(
        "tail_s = 30
         network.regions = 'world'
         blocks.list = [{blocks}]
         [validators]
         count = 16
         classes = [{{ name = 'odd', share = 0.0625, mbps = 40, {settings} }}, {{ mbps = 40 }}]"
    );
    let plan = Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap();
    let odd = plan.validators.iter().position(|validator| validator.class == "odd").unwrap();
    (plan, odd)
}

/// The most that a validator's link counted in any block's window, up and down, in Mbps.
fn busiest_mbps(outcome: &Outcome, validator: usize) -> [f64; 2] {
    let mbps = |bytes| bytes as f64 / BYTES_PER_MBIT / TRAFFIC_WINDOW_S;
    let own = outcome.history.records.iter().filter(|record| record.node == validator);
    own.fold([0.0; 2], |[up, down], record| match record.event {
        Event::Traffic { egress_bytes, ingress_bytes, .. } => {
            [up.max(mbps(egress_bytes)), down.max(mbps(ingress_bytes))]
        }
        _ => [up, down],
    })
}

/// Each block needs 8 s at the ceiling, so the link is wanted throughout its window.
fn long_blocks(proposer: usize) -> String {
    [0, 3].map(|slot| format!("{{ slot = {slot}, proposer = {proposer}, size_mb = 4 }}")).join(",")
}

#[test]
fn a_proposer_sends_at_its_ceiling_and_no_faster() {
    let settings = format!("max_up_mbps = {CEILING_MBPS}");
    let (_, odd) = plan_with(&settings, &long_blocks(0));
    let outcome = run(plan_with(&settings, &long_blocks(odd)).0).delivers_everything();
    let [up, _] = busiest_mbps(&outcome, odd);
    // The margin is the 24 ms that may wait in front of the uplink.
    assert!((0.8..=1.005).contains(&(up / CEILING_MBPS)), "{up} Mbps");
    let status = &outcome.remains[&odd].status;
    assert_eq!((status.up_mbps, status.up_confidence), (CEILING_MBPS, Confidence::Ceiling));
}

#[test]
fn relays_keep_to_their_ceilings_when_all_are_needed() {
    let (_, odd) = plan_with("", &long_blocks(0));
    let (mut plan, _) = plan_with("", &long_blocks(odd));
    let relays = || (0..16).filter(|&validator| validator != odd);
    relays().for_each(|v| plan.validators[v].max_up_bps = Some((CEILING_MBPS * 1e6) as u64));
    let outcome = run(plan).delivers_everything();
    let busiest = relays().map(|relay| busiest_mbps(&outcome, relay)[0]).fold(0.0, f64::max);
    assert!((0.8..=1.005).contains(&(busiest / CEILING_MBPS)), "{busiest} Mbps");
}

#[test]
fn a_receiver_holds_its_peers_to_its_ceiling() {
    let (plan, odd) = plan_with(&format!("max_down_mbps = {CEILING_MBPS}"), &long_blocks(0));
    assert_ne!(odd, 0);
    let [_, down] = busiest_mbps(&run(plan).delivers_everything(), odd);
    // Peers hear of a grant a round trip late, so arrivals may run 0.3 s ahead of the ceiling.
    assert!((0.8..=1.05).contains(&(down / CEILING_MBPS)), "{down} Mbps");
}

#[derive(Default)]
struct Life {
    at_start: Option<Status>,
    kept: Option<LinkRates>,
}

/// Notes what one process believed as it started, and what it last asked to be kept.
struct Diary(Option<Arc<Mutex<Life>>>);

impl Meddler for Diary {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        if let Some(life) = &self.0 {
            life.lock().unwrap().at_start.get_or_insert_with(|| swarm.swarm().status());
        }
        swarm.handle(now, input);
    }

    fn output(&mut self, _: Time, output: Output, _: &mut dyn Engine) -> Option<Output> {
        if let (Output::Live(live::Output::Remember(rates)), Some(life)) = (&output, &self.0) {
            life.lock().unwrap().kept = Some(*rates);
        }
        Some(output)
    }
}

#[test]
fn a_restart_begins_from_what_was_measured_unless_the_disk_is_gone() {
    let blocks = [0, 1].map(|slot| format!("{{ slot = {slot}, proposer = 0, size_mb = 2 }}"));
    let (mut plan, odd) = plan_with("down_mbps = 5, declared = 8", &blocks.join(","));
    add_step(&mut plan, 16.0, odd, Action::Kill);
    add_step(&mut plan, 17.0, odd, Action::Restart(DiskState::Kept));
    add_step(&mut plan, 19.0, odd, Action::Kill);
    add_step(&mut plan, 20.0, odd, Action::Restart(DiskState::Emptied));
    let lives = Arc::new(Mutex::new(Vec::new()));
    let shared = lives.clone();
    run_meddled(plan, move |validator| {
        let life = (validator == odd).then(Arc::<Mutex<Life>>::default);
        shared.lock().unwrap().extend(life.clone());
        Diary(life)
    });

    let lives = lives.lock().unwrap();
    let kept_mbps = lives[0].lock().unwrap().kept.expect("nothing was kept").down / BYTES_PER_MBIT;
    assert!((2.5..10.0).contains(&kept_mbps), "{kept_mbps} Mbps");
    let at_start = |life: usize| lives[life].lock().unwrap().at_start.clone().unwrap();
    assert_eq!(at_start(0).down_confidence, Confidence::Guess);
    assert_eq!(at_start(1).down_confidence, Confidence::Remembered);
    assert_eq!(at_start(1).down_mbps, kept_mbps);
    assert_eq!(at_start(2).down_confidence, Confidence::Guess);
}

/// Operators declare their port's speed, and the first block comes before any search has ended.
#[test]
fn a_rate_that_the_roster_overstates_delays_no_block() {
    for seed in 0..3 {
        let text = format!(
            "seed = {seed}
             validators = {{ count = 24, classes = [{{ mbps = [25, 50], declared = 10 }}] }}
             network = {{ regions = 'world', queue_ms = 20 }}
             blocks = {{ count = 2, size_mb = 3 }}"
        );
        let plan = Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap();
        run(plan).holds(&["P2a", "P4"]).delivers_everything();
    }
}

/// Notes, each second, the padding that one validator has sent and received so far.
struct Padding(Arc<Mutex<Vec<[u64; 2]>>>, Option<Time>);

impl Meddler for Padding {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        let counters = swarm.swarm().counters();
        let bytes = [&counters.sent_bytes, &counters.received_bytes].map(|b| b.get(Purpose::Train));
        let mut seconds = self.0.lock().unwrap();
        let length = seconds.len().max((now - *self.1.get_or_insert(now)).as_secs() as usize + 1);
        seconds.resize(length, bytes);
        swarm.handle(now, input);
    }
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn padding_takes_at_most_a_hundredth_of_any_link_in_a_minute() {
    let text = "
        warm_up_s = 30
        network.regions = 'world'
        blocks = { count = 50, size_mb = 0.2 }
        [validators]
        count = 64
        classes = [
            { share = 0.25, mbps = 12.5, declared = false },
            { mbps = [12.5, 62.5], declared = false },
        ]";
    let plan = Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap();
    let rates: Vec<_> = plan.validators.iter().map(|v| v.link.up_bps as f64 / 8.0).collect();
    let records: Vec<Arc<Mutex<_>>> = rates.iter().map(|_| Arc::default()).collect();
    let shared = records.clone();
    run_meddled(plan, move |validator| Padding(shared[validator].clone(), None));
    for (validator, (record, rate)) in records.iter().zip(rates).enumerate() {
        for span in record.lock().unwrap()[30..].windows(61) {
            let shares = [0, 1].map(|way| (span[60][way] - span[0][way]) as f64 / rate / 60.0);
            assert!(shares.iter().all(|&it| it <= 0.01), "validator {validator} pads {shares:?}");
        }
    }
}

/// Among few validators a block may come on too few paths for a reading, and no train runs beside it.
#[test]
fn a_receiver_that_believes_in_a_fiftieth_of_its_downlink_recovers_within_the_block() {
    for count in [8, 12] {
        let text = format!(
            "warm_up_s = 18
             validators = {{ count = {count}, classes = [{{ mbps = 100, declared = false }}] }}
             network.regions = 'world'
             blocks = {{ size_mb = 8, list = [{{ slot = 0, proposer = 2 }}] }}
             events = [{{ at_s = -0.1, do = {{ falsify-downlink = 0.02 }}, who.list = [1] }}]"
        );
        let scenario = Scenario::parse(&text).unwrap();
        for seed in 0..6 {
            let overrides = Overrides { seed: Some(seed), blocks: None };
            let summary = run(Plan::resolve(&scenario, overrides).unwrap()).summary;
            // At the rate that it believes in, the block would take 32 s.
            let is_soon = summary.undelivered == 0 && summary.max_s.is_some_and(|s| s < 5.0);
            assert!(is_soon, "{count} validators, seed {seed}: {:?}", summary.max_s);
        }
    }
}
