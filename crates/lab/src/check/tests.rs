//! Each predicate is shown to hold on a good history, and to fail on one with a planted fault.

use std::ops::Range;
use std::time::Duration;

use super::{Status, check};
use crate::history::{Answer, Digest, Event, Found, History, Record, Run, Runner};
use crate::plan::{
    Action, Bottleneck, Carries, Conduct, Direction, DiskFault, DiskState, Epoch, Items, Overrides,
    Plan,
};
use crate::scenario::Scenario;
use crate::summary::Summary;

const NODES: usize = 12;
const END_S: f64 = 60.0;
/// When the first block is published.
const T0: f64 = 6.0;
const SIZE_BYTES: usize = 100_000;

/// A history written by hand, about one block from validator 0.
pub(crate) struct Script {
    run: Run,
    records: Vec<Record>,
    root: Digest,
    available: Answer,
    k: u32,
}

impl Script {
    /// The block is published, and nothing else happens. `more` adds to its TOML table.
    fn published(more: &str) -> Self {
        let text = format!(
            "validators = {{ count = {NODES}, classes = [{{ mbps = 10 }}] }}
             [[blocks.list]]\nslot = 0\nproposer = 0\nsize_mb = 0.1\n{more}"
        );
        let plan = Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap();
        let bytes = plan.blocks[0].bytes(0);
        let digest = Digest::of(&bytes);
        let commitment = swell_codec::encode(bytes.into()).unwrap().commitment();
        let honest = plan.blocks[0].conduct.is_honest();
        let root = if honest { commitment.root().into() } else { Digest([7; 32]) };
        let (n, k) = (commitment.layout().n(), commitment.layout().k());
        let run = Run { runner: Runner::Simulator, stretch: 1.0, parts: 1, plan };
        let available = Answer::Available { digest, size_bytes: SIZE_BYTES };
        let mut script = Self { run, records: Vec::new(), root, available, k };
        script.add(T0, 0, Event::PubStart { block: 0 });
        script.add(T0, 0, Event::PubRoot { block: 0, variant: 0, root, n, k, digest });
        script.add(END_S, 0, Event::End);
        script
    }

    /// Validator v has the block after 1 s and v hundredths, and everything else goes well too.
    pub(crate) fn calm() -> Self {
        let mut script = Self::published("");
        for node in 1..NODES {
            script.ask(node, T0, T0 + 1.0 + node as f64 / 100.0, script.available);
            script.traffic(node, 110_000);
        }
        script.traffic(0, 200_000);
        script.ack(T0 + 1.0, 1, 0..script.k);
        script.read(20.0, 1, Found::Valid);
        script.add(T0 + 2.0, 0, Event::PubDone { block: 0, error: None });
        script.add(T0 + 2.0, 1, Event::Probe { checked: 10, bad: 0 });
        script
    }

    fn inconsistent() -> Self {
        Self::published("conduct = { inconsistent = \"bad-parity\" }")
    }

    fn add(&mut self, t_s: f64, node: usize, event: Event) -> &mut Self {
        self.records.push(Record { t_s, node, event });
        self
    }

    fn apply(&mut self, t_s: f64, node: usize, action: Action) -> &mut Self {
        self.add(t_s, node, Event::Applied { action })
    }

    fn bounce(&mut self, t_s: f64, node: usize, disk: DiskState) -> &mut Self {
        self.apply(t_s, node, Action::PowerLoss).apply(t_s + 1.0, node, Action::Restart(disk))
    }

    /// The client asks again every 4 s, until it has the answer.
    fn ask(&mut self, node: usize, from_s: f64, to_s: f64, last: Answer) -> &mut Self {
        let (root, mut t_s) = (self.root, from_s);
        while t_s < to_s {
            self.add(t_s, node, Event::GetStart { root, timeout_s: 4.0 });
            t_s = to_s.min(t_s + 4.0);
            let answer = if t_s < to_s { Answer::Missing } else { last };
            self.add(t_s, node, Event::GetEnd { root, answer });
        }
        self
    }

    fn ack(&mut self, t_s: f64, node: usize, indexes: Range<u32>) -> &mut Self {
        self.add(t_s, node, Event::CustodyAck { root: self.root, indexes: vec![indexes] })
    }

    fn read(&mut self, t_s: f64, node: usize, found: Found) -> &mut Self {
        self.add(t_s, node, Event::ChunkRead { root: self.root, index: 0, started_s: t_s, found })
    }

    fn traffic(&mut self, node: usize, egress_bytes: u64) -> &mut Self {
        let event = Event::Traffic { block: 0, egress_bytes, ingress_bytes: 120_000, before: None };
        self.add(T0 + 6.0, node, event)
    }

    /// Removes a node's calls, as if it had never been asked.
    fn forget(&mut self, node: usize) -> &mut Self {
        let call = |event: &Event| matches!(event, Event::GetStart { .. } | Event::GetEnd { .. });
        self.records.retain(|record| record.node != node || !call(&record.event));
        self
    }

    pub(crate) fn history(&self) -> History {
        History::new(self.run.clone(), self.records.clone())
    }

    fn status(&self, id: &str) -> Status {
        check(&self.history()).get(id).unwrap().status()
    }

    fn broken(&self) -> Vec<&'static str> {
        let predicates = check(&self.history()).predicates.into_iter();
        predicates.filter(|verdict| !verdict.examples.is_empty()).map(|v| v.id).collect()
    }
}

mod excuses;
mod items;
mod upload;

const NONE: [&str; 0] = [];

#[test]
fn a_calm_run_holds_what_it_tests_and_claims_no_more() {
    let verdicts = check(&Script::calm().history());
    let untested = verdicts.predicates.iter().filter(|v| v.status() == Status::NotExercised);
    let untested: Vec<_> = untested.map(|verdict| verdict.id).collect();
    assert_eq!(untested, ["P2d", "P3a", "P3c", "P3d", "P3e", "P5a", "P5b", "P6a", "Sign"]);
    assert!(verdicts.complete && !verdicts.broken());
}

#[test]
fn an_empty_history_exercises_nothing() {
    let verdicts = check(&History::new(Script::calm().run, Vec::new()));
    assert!(verdicts.predicates.iter().all(|verdict| verdict.status() == Status::NotExercised));
    assert!(!verdicts.complete);
}

#[test]
fn wrong_bytes_break_every_part_of_p1() {
    let wrong = Answer::Available { digest: Digest([1; 32]), size_bytes: SIZE_BYTES };
    assert_eq!(Script::calm().ask(3, 30.0, 31.0, wrong).broken(), ["P1a", "P1b", "P1c"]);
}

#[test]
fn the_right_bytes_under_a_wrong_root_break_p1a() {
    let mut script = Script::calm();
    for record in &mut script.records {
        if let Event::PubRoot { root, .. }
        | Event::GetStart { root, .. }
        | Event::GetEnd { root, .. }
        | Event::CustodyAck { root, .. } = &mut record.event
        {
            *root = Digest([9; 32]);
        }
    }
    assert_eq!(script.broken(), ["P1a"]);
}

#[test]
fn a_late_pair_breaks_p2a_unless_the_harness_is_the_cause() {
    let late = || {
        let mut script = Script::calm();
        let available = script.available;
        script.forget(3).ask(3, T0, T0 + 2.01, available);
        script
    };
    assert_eq!(late().broken(), ["P2a"]);
    assert_eq!(late().apply(T0 + 3.9, 3, Action::Pause).broken(), NONE);
    assert_eq!(late().apply(T0 + 4.1, 3, Action::Pause).broken(), ["P2a"]);
    assert_eq!(late().apply(T0 + 1.9, 0, Action::Kill).status("P2a"), Status::NotExercised);
    assert_eq!(late().apply(T0 + 2.0, 0, Action::Kill).broken(), ["P2a"]);

    let mut script = late();
    (7..11).for_each(|node| _ = script.apply(0.0, node, Action::Kill));
    assert_eq!(script.broken(), ["P2a"]);
    assert_eq!(script.apply(0.0, 11, Action::Kill).status("P2a"), Status::NotExercised);
}

#[test]
fn a_slow_link_earns_a_deadline_from_its_floor() {
    // 100 KB at 400 kbps takes 2 s, so the deadline is 2.8 s.
    let link = crate::plan::Link { up_bps: 10_000_000, down_bps: 400_000 };
    for (latency_s, status) in [(2.79, Status::Held), (2.81, Status::Broken)] {
        let mut script = Script::calm();
        let available = script.available;
        script.forget(3).apply(0.0, 3, Action::SetLink(link)).ask(3, T0, T0 + latency_s, available);
        assert_eq!(script.status("P2a"), status);
    }
}

/// Checks the highest floor, after a change to the calm run. Its block is 0.8 Mbit.
#[track_caller]
fn assert_floor(expected_s: f64, change: impl FnOnce(&mut Script)) {
    let mut script = Script::calm();
    change(&mut script);
    let floor_s = crate::facts::Facts::of(&script.history()).deliveries[0].floor_s();
    assert!((floor_s - expected_s).abs() < 1e-9, "the floor is {floor_s}");
}

#[test]
fn a_floor_follows_a_rate_from_moment_to_moment() {
    let slow_down = Action::ScaleLink { up: 1.0, down: 0.01 };
    assert_floor(0.04 + 4.0, |script| _ = script.apply(T0 + 0.04, 3, slow_down));
    // A link that slows once the block could have passed it excuses nothing.
    assert_floor(0.08, |script| _ = script.apply(T0 + 1.0, 3, slow_down));
    assert_floor(0.08, |script| _ = script.apply(0.0, 0, slow_down));
    assert_floor(1.0 + 0.07, |script| {
        script.apply(0.0, 0, Action::ScaleLink { up: 0.01, down: 1.0 });
        script.apply(T0 + 1.0, 0, Action::ScaleLink { up: 100.0, down: 1.0 });
    });
}

#[test]
fn a_floor_counts_a_shared_bottleneck_only_where_there_is_no_way_round_it() {
    let with = |regions: usize, carries: Carries| {
        move |script: &mut Script| {
            let plan = &mut script.run.plan;
            plan.validators.iter_mut().zip(0..).for_each(|(v, index)| v.region = index % regions);
            plan.network.bottlenecks = vec![Bottleneck { bps: 1_000_000, carries }];
        }
    };
    assert_floor(0.8, with(1, Carries::From(vec![0, 1])));
    // Eight uplinks of 10 Mbps and the shared one must send a block for each of twelve.
    assert_floor(0.8 * 12.0 / 81.0, with(1, Carries::From(vec![1, 2, 3, 4])));
    assert_floor(0.8 * 3.0, with(1, Carries::To(vec![0, 1, 2, 3])));
    assert_floor(0.8, with(2, Carries::Between { from: 0, to: 1 }));
    assert_floor(0.08, with(2, Carries::Between { from: 1, to: 0 }));
    assert_floor(0.08, with(3, Carries::Between { from: 0, to: 1 }));
}

#[test]
fn one_pair_in_a_hundred_may_be_late_but_not_by_more_than_the_scenario_allows() {
    for (latency_s, status) in [(2.99, Status::Held), (3.01, Status::Broken)] {
        let mut script = Script::calm();
        let plan = &mut script.run.plan;
        plan.expect.max_late_s = Some(1.0);
        plan.validators.resize(200, plan.validators[1].clone());
        plan.epochs[0].members = (0..200).collect();
        let available = script.available;
        (NODES..200).for_each(|node| _ = script.ask(node, T0, T0 + 1.0, available));
        script.forget(3).ask(3, T0, T0 + latency_s, available);
        assert_eq!(script.status("P2a"), status);
    }
}

#[test]
fn a_block_that_a_live_proposer_never_published_is_undelivered() {
    let mut script = Script::published("");
    script.records.retain(|record| record.event == Event::End);
    assert_eq!(script.broken(), ["P2a", "P2e"]);
}

#[test]
fn a_get_that_hangs_breaks_p2b_unless_its_node_is_stopped() {
    let mut script = Script::calm();
    let get = Event::GetStart { root: script.root, timeout_s: 4.0 };
    assert_eq!(script.add(30.0, 3, get).broken(), ["P2b"]);
    let available = script.available;
    assert_eq!(
        script.bounce(32.0, 3, DiskState::Kept).ask(3, 40.0, 41.0, available).broken(),
        NONE
    );
}

#[test]
fn p2c_demands_the_block_from_exactly_k_chunks_and_no_fewer() {
    let starved = |missing: u32| {
        let mut script = Script::published("");
        let k = script.k;
        script.ack(T0, 1, 0..k - 1).ack(T0, 2, k - 2..k - missing);
        script.ask(3, 20.0, 33.0, Answer::Missing);
        script
    };
    assert_eq!(starved(0).status("P2c"), Status::Broken);
    assert_eq!(starved(1).status("P2c"), Status::NotExercised);
    assert_eq!(starved(0).bounce(10.0, 2, DiskState::Kept).status("P2c"), Status::Broken);
    assert_eq!(starved(0).bounce(10.0, 2, DiskState::Emptied).status("P2c"), Status::NotExercised);
    assert_eq!(starved(0).apply(25.0, 2, Action::BlackHole).status("P2c"), Status::NotExercised);
}

#[test]
fn p2c_counts_from_the_moment_a_partition_heals() {
    for (answer_s, status) in [(41.9, Status::Held), (42.1, Status::Broken)] {
        let mut script = Script::calm();
        let available = script.available;
        script.apply(0.0, 3, Action::Partition { side: 1, direction: Direction::Both });
        script.apply(30.0, 3, Action::Heal).forget(3).ask(3, T0, answer_s, available);
        assert_eq!(script.status("P2c"), status);
    }
}

#[test]
fn a_proposer_that_was_still_needed_breaks_p2d() {
    let mut script = Script::published("");
    script.add(T0 + 1.0, 0, Event::PubDone { block: 0, error: None });
    script.ask(3, T0, 30.0, Answer::Missing);
    assert_eq!(script.status("P2d"), Status::NotExercised);
    assert_eq!(script.apply(T0 + 1.0, 0, Action::Kill).status("P2d"), Status::Broken);
    assert_eq!(Script::calm().apply(T0 + 2.0, 0, Action::Kill).status("P2d"), Status::Held);
}

#[test]
fn p2d_is_owed_while_liars_have_a_third_of_the_stake_and_no_more() {
    let status = |liars: usize| {
        let more = format!("[[adversaries]]\nwho = {{ count = {liars} }}\ndo = ['false-receipts']");
        let mut script = Script::published(&more);
        let asker = script.run.plan.honest().iter().rposition(|&honest| honest).unwrap();
        script.add(T0 + 1.0, 0, Event::PubDone { block: 0, error: None });
        script.ask(asker, T0, 30.0, Answer::Missing).apply(T0 + 1.0, 0, Action::Kill).status("P2d")
    };
    assert_eq!([status(4), status(5)], [Status::Broken, Status::NotExercised]);
}

#[test]
fn a_late_certificate_breaks_p2e_if_half_of_the_stake_could_sign() {
    let certified_at = |after_s: f64, error: Option<&str>| {
        let mut script = Script::calm();
        script.records.retain(|record| !matches!(record.event, Event::PubDone { .. }));
        script.add(T0 + after_s, 0, Event::PubDone { block: 0, error: error.map(Into::into) });
        script
    };
    assert_eq!(certified_at(5.0, None).status("P2e"), Status::Held);
    assert_eq!(certified_at(5.1, None).broken(), ["P2e"]);
    let mut never = certified_at(12.0, Some("too few receipts"));
    for node in 1..=4 {
        never.apply(0.0, node, Action::SetDiskFault(Some(DiskFault::Full)));
    }
    assert_eq!(never.status("P2e"), Status::Broken);
    assert_eq!(never.apply(T0 + 4.5, 5, Action::Kill).status("P2e"), Status::NotExercised);
}

#[test]
fn wrong_verdicts_break_p3a_and_p3b() {
    let mut script = Script::inconsistent();
    assert_eq!(script.ask(3, T0, T0 + 1.0, script.available).broken(), ["P1a", "P3a"]);
    assert_eq!(Script::calm().ask(3, 30.0, 31.0, Answer::Invalid).broken(), ["P3b"]);
}

#[test]
fn a_node_that_never_finds_a_block_invalid_breaks_p3c_and_p3d() {
    let mut script = Script::inconsistent();
    assert_eq!(script.ask(3, T0, 30.0, Answer::Missing).broken(), ["P3c"]);
    assert_eq!(script.ask(4, T0, T0 + 1.0, Answer::Invalid).broken(), ["P3c", "P3d"]);
    script.forget(3).ask(3, 30.0, 35.0, Answer::Invalid);
    assert_eq!([script.status("P3c"), script.status("P3d")], [Status::Held; 2]);
}

#[test]
fn invalid_is_owed_after_its_proposer_has_gone_only_if_the_block_got_out() {
    let unwatched = || {
        let mut script = Script::inconsistent();
        script.ask(3, T0, 40.0, Answer::Missing).apply(T0 + 6.0, 0, Action::PowerLoss);
        script
    };
    let reaching = |indexes: Range<u32>| {
        let mut script = unwatched();
        script.add(T0 + 6.0, 1, Event::Reached { root: script.root, indexes: vec![indexes] });
        script
    };
    let k = unwatched().k;
    let script = || reaching(0..k - 1);
    assert_eq!(unwatched().broken(), ["P3c"]);
    assert_eq!(reaching(0..k).broken(), ["P3c"], "though nobody acknowledged them");
    let (mut late, last) = (script(), k - 1..k);
    late.add(T0 + 6.5, 2, Event::Reached { root: late.root, indexes: vec![last] });
    assert_eq!(late.broken(), ["P3c"], "the last was on its way");
    assert_eq!(script().ack(T0 + 1.0, 1, 0..k - 1).broken(), NONE);
    assert_eq!(script().ack(T0 + 1.0, 1, 0..k - 1).ack(T0 + 1.0, 2, k..k + 1).broken(), ["P3c"]);
    assert_eq!(script().ack(T0 + 1.0, 1, 0..k).apply(T0 + 7.0, 1, Action::Kill).broken(), NONE);
    assert_eq!(script().ask(4, T0, T0 + 1.0, Answer::Invalid).broken(), ["P3c", "P3d"]);
}

#[test]
fn forgetting_a_verdict_breaks_p3e_unless_the_node_restarted() {
    let mut script = Script::inconsistent();
    script.ask(3, T0, T0 + 1.0, Answer::Invalid).ask(3, 30.0, 31.0, Answer::Missing);
    assert_eq!(script.broken(), ["P3e"]);
    assert_eq!(script.bounce(20.0, 3, DiskState::Kept).broken(), NONE);
}

#[test]
fn a_lost_chunk_breaks_p5_unless_the_disk_was_damaged_or_it_expired() {
    assert_eq!(Script::calm().read(40.0, 1, Found::Nothing).broken(), ["P5"]);
    assert_eq!(Script::calm().read(40.0, 2, Found::Nothing).broken(), NONE);
    assert_eq!(Script::calm().read(40.0, 2, Found::Bad).broken(), ["P5"]);
    assert_eq!(Script::calm().read(T0 + 599.0, 1, Found::Nothing).broken(), ["P5"]);
    assert_eq!(Script::calm().read(T0 + 601.0, 1, Found::Nothing).broken(), NONE);

    let after = |disk, found| Script::calm().bounce(30.0, 1, disk).read(40.0, 1, found).broken();
    assert_eq!(after(DiskState::Kept, Found::Valid), NONE);
    assert_eq!(after(DiskState::Kept, Found::Nothing), ["P5a"]);
    assert_eq!(after(DiskState::BitFlipped, Found::Nothing), NONE);
    assert_eq!(after(DiskState::BitFlipped, Found::Bad), ["P5b"]);
}

#[test]
fn too_few_too_late_or_the_proposers_own_acknowledgements_break_p5c() {
    let acked = |after_s: f64, node, missing: u32| {
        let mut script = Script::published("");
        script.ack(T0 + after_s, node, 0..script.k - missing).status("P5c")
    };
    assert_eq!(acked(4.9, 1, 0), Status::Held);
    assert_eq!([acked(4.9, 1, 1), acked(5.1, 1, 0), acked(1.0, 0, 0)], [Status::Broken; 3]);
}

#[test]
fn poison_from_an_honest_node_breaks_p6_and_a_crash_is_never_excused() {
    let poison = || Event::Probe { checked: 5, bad: 2 };
    assert_eq!(Script::calm().add(T0, 3, poison()).broken(), ["P6"]);
    assert_eq!(Script::inconsistent().add(T0, 0, poison()).broken(), NONE);
    let crash = Event::Crashed { detail: "signal 6".into() };
    assert_eq!(Script::calm().forget(3).add(T0, 3, crash).broken(), ["P2a", "Up"]);
}

#[test]
fn the_summary_has_the_figures_that_scripts_rely_on() {
    let json = |script: &Script| {
        let history = script.history();
        serde_json::to_value(Summary::of(&history, &check(&history))).unwrap()
    };
    let mut script = Script::calm();
    let figures = json(&script);
    for (name, expected) in [
        ("nodes", 12.0),
        ("blocks", 1.0),
        ("block_bytes", 1e5),
        ("p50_s", 1.06),
        ("p99_s", 1.11),
        ("max_s", 1.11),
        ("worst_block_s", 1.11),
        ("lost_blocks", 0.0),
        ("floor_s", 0.08),
        ("two_thirds_stake_s", 1.07),
        ("undelivered", 0.0),
        ("violations", 0.0),
        ("proposer_upload_max", 2.0),
        ("download_mean", 1.2),
        ("busiest_uplink_to_median", 1.0),
    ] {
        assert!((figures[name].as_f64().unwrap() - expected).abs() < 1e-9, "{name}: {figures}");
    }
    let figures = json(script.forget(3));
    assert!(figures["p99_s"].is_null() && figures["max_s"].is_null());
    assert_eq!([&figures["undelivered"], &figures["worst_validator"]], [1, 3]);
    assert!(figures["worst_block_s"].is_null());
    assert_eq!([&figures["worst_block"], &figures["lost_blocks"]], [0, 1]);
}

#[test]
fn parts_from_several_machines_merge_into_the_same_history() {
    use crate::history::Recorder;
    let mut script = Script::calm();
    script.run.parts = 2;
    script.add(END_S, 1, Event::End).bounce(30.0, 2, DiskState::RolledBack);
    let dir = tempfile::tempdir().unwrap();
    for part in 0..2 {
        let error = History::load(dir.path()).unwrap_err().to_string();
        assert!(error.contains(["has no run.json", "lacks history-1.jsonl"][part]), "{error}");
        let machine = dir.path().join(format!("machine{part}"));
        let mut recorder = Recorder::create(&machine, &script.run, part).unwrap();
        for record in script.records.iter().filter(|record| record.node % 2 == part) {
            recorder.record(record).unwrap();
        }
        recorder.flush().unwrap();
    }
    let merged = History::load(dir.path()).unwrap();
    assert_eq!(merged.run, script.run);
    assert_eq!(merged.records.len(), script.records.len());
    assert!(script.records.iter().all(|record| merged.records.contains(record)));
    assert!(check(&merged).complete);
}

#[test]
fn a_run_may_have_more_machines_than_nodes() {
    let mut script = Script::calm();
    script.run.parts = script.run.plan.validators.len() + 1;
    for part in 1..script.run.parts {
        script.add(END_S, part, Event::End);
    }
    let verdicts = check(&History::new(script.run, script.records));
    assert!(verdicts.complete && !verdicts.broken());
}

#[test]
fn a_history_is_refused_if_one_machine_s_clock_fell_back() {
    use crate::history::Recorder;
    let mut script = Script::published("");
    script.run.parts = 2;
    let dir = tempfile::tempdir().unwrap();
    History::new(script.run.clone(), script.records).save(dir.path()).unwrap();
    let ending_at = |t_s| {
        let mut recorder = Recorder::create(dir.path(), &script.run, 1).unwrap();
        recorder.record(&Record { t_s, node: 1, event: Event::End }).unwrap();
        recorder.flush().unwrap();
        History::load(dir.path())
    };
    assert!(check(&ending_at(END_S).unwrap()).broken(), "nobody got the block");
    for t_s in [0.0, T0] {
        let error = ending_at(t_s).unwrap_err().to_string();
        assert!(error.contains("history-1.jsonl") && error.contains("clock went back"), "{error}");
    }
}

#[test]
fn only_the_proposer_may_publish_and_only_the_same_bytes_again() {
    for (node, other_bytes, broken) in [(0, false, false), (0, true, true), (1, false, true)] {
        let mut script = Script::calm();
        script.add(9.0, node, Event::ExtraPublish { block: 0, other_bytes, accepted: false });
        assert_eq!(script.broken(), NONE);
        script.add(9.0, node, Event::ExtraPublish { block: 0, other_bytes, accepted: true });
        assert_eq!(script.broken() == ["Sign"], broken);
    }
}

#[test]
fn a_member_that_lags_is_owed_a_block_only_once_it_has_caught_up() {
    for (held_s, broken) in [(40.0, &NONE[..]), (45.0, &["P2c"])] {
        let mut script = Script::calm();
        script.forget(5).apply(1.0, 5, Action::Lag).apply(30.0, 5, Action::CatchUp);
        script.ask(5, T0, held_s, script.available);
        assert_eq!(script.broken(), broken);
    }
}

#[test]
fn a_client_that_gives_up_excuses_its_node_only_before_the_deadline() {
    for (after_s, broken) in [(1.0, &NONE[..]), (3.0, &["P2a"])] {
        let mut script = Script::calm();
        script.forget(5);
        script.add(T0, 5, Event::GetStart { root: script.root, timeout_s: 4.0 });
        script.apply(T0 + after_s, 5, Action::GiveUp);
        assert_eq!(script.broken(), broken);
    }
}

#[test]
fn a_node_is_owed_a_block_from_when_it_knows_the_epoch() {
    for (held_s, broken) in [(30.0, &NONE[..]), (35.0, &["P2c"])] {
        let mut script = Script::calm();
        let plan = &mut script.run.plan;
        let mut told_at = vec![Duration::ZERO; NODES];
        told_at[5] = Duration::from_secs(20);
        plan.epochs.push(Epoch { first_slot: plan.first_slot, told_at, ..plan.epochs[0].clone() });
        script.forget(5);
        script.ask(5, T0, held_s, script.available);
        assert_eq!(script.broken(), broken);
    }
}

#[test]
fn a_superseded_block_is_not_owed_on_time_but_is_owed_from_custody() {
    for (held_s, broken) in [(15.0, &NONE[..]), (25.0, &["P2c"])] {
        let mut script = Script::calm();
        let plan = &mut script.run.plan;
        plan.epochs.push(Epoch { first_slot: plan.first_slot, ..plan.epochs[0].clone() });
        plan.blocks[0].superseded = true;
        script.forget(5);
        script.ask(5, T0, held_s, script.available);
        assert_eq!(script.broken(), broken);
        script.records.retain(|record| !matches!(record.event, Event::CustodyAck { .. }));
        assert_eq!(script.broken(), NONE);
    }
}
