//! Blocks of items: what honest proposers gain, and that a crooked one harms only its own block.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use swell_lab::check::check;
use swell_lab::history::{Answer, Event};
use swell_lab::plan::{Action, DiskState, Overrides, Plan, Step};
use swell_lab::scenario::Scenario;
use swell_lab::sim::Simulation;
use swell_lab::summary::Summary;
use swell_protocol::wire::{Message, Packet};
use swell_protocol::{Engine, Incident, Input, Output, PeerId, Purpose, Time, live};

use crate::harness::{Meddler, Outcome, add_step, plan, run, run_meddled};

const AHEAD: &str = "ahead = true";
const KNOWN: &str = "public = 0.7, miss = 0.02";
const BOTH: &str = "ahead = true, public = 0.5";
const VALIDATORS: usize = 20;
const SIZE_BYTES: f64 = 1e6;

/// Three blocks of items. `middle` adds to the second, and `rest` to the scenario.
fn blocks(items: &str, middle: &str, rest: &str) -> Plan {
    let text = format!(
        "[blocks]\ncount = 3\nsize_mb = 1\nitems = {{ {items} }}
         [[blocks.list]]\nslot = 1\n{middle}\n{rest}"
    );
    plan(VALIDATORS, &text)
}

fn calm(items: &str) -> Outcome {
    run(blocks(items, "", "")).holds(&["P1a", "P2a", "P2e", "P4", "P5", "P5c"])
}

impl Outcome {
    fn p99_s(&self) -> f64 {
        self.summary.p99_s.unwrap()
    }

    fn block_s(&self, block: usize) -> f64 {
        self.summary.per_block[block].p99_s.unwrap()
    }

    /// All that it sends for the block and its recipe counts: relays, answers and messages.
    fn first_holder_keeps_a_proposers_cap(&self, block: usize) {
        let mut blocks = self.remains[&self.holders(block)[0].1].status.blocks.iter();
        let sent = blocks.find(|it| self.root(block) == it.root.into()).unwrap().sent_bytes;
        assert!(sent as f64 <= 2.4 * SIZE_BYTES + 256e3, "it sent {sent} bytes");
    }

    /// How long after its publish each honest validator that got a block had it, in order.
    fn holders(&self, block: usize) -> Vec<(f64, usize)> {
        let held = |&v: &usize| Some((self.held_at(v, block)? - 6.0 * block as f64, v));
        let mut holders: Vec<_> = self.remains.keys().filter_map(held).collect();
        holders.sort_by(|a, b| a.0.total_cmp(&b.0));
        holders
    }
}

#[test]
fn each_path_beats_the_plain_block_in_time_and_all_but_ahead_in_bytes() {
    let plain = calm("");
    for (items, time, download) in [
        (AHEAD, 0.6, f64::INFINITY),
        (KNOWN, 0.85, 0.7),
        ("ahead = true, public = 0.7, miss = 0.02", 0.6, 1.0),
        ("compress_to = 0.55", 0.85, 0.8),
    ] {
        let outcome = calm(items);
        assert!(outcome.p99_s() < time * plain.p99_s(), "{items}:\n{}", outcome.summary);
        let downloaded = outcome.summary.download_mean.unwrap();
        assert!(
            downloaded < download * plain.summary.download_mean.unwrap(),
            "{items}: {downloaded}"
        );
    }
}

/// Peers may ask for more of a blob of items, which trickles, but not of a block. It counts recipes.
struct HearsNoMore(Arc<AtomicUsize>);

impl Meddler for HearsNoMore {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        if let Input::Live(live::Input::Packet(_, packet)) = &input {
            for (_, message) in &packet.messages {
                let is_block = |root| {
                    swarm.swarm().explain_root(root).iter().any(|it| it.block.slot.is_some())
                };
                assert!(!matches!(message, Message::More(id) if is_block(id.root)), "{message:?}");
            }
        }
        swarm.handle(now, input);
    }

    fn output(&mut self, _: Time, output: Output, _: &mut dyn Engine) -> Option<Output> {
        self.0.fetch_add(
            matches!(output, Output::Live(live::Output::Recipe(..))).into(),
            Ordering::Relaxed,
        );
        Some(output)
    }
}

/// The networks and blocks of the node's own tests of items, which run in slow motion.
#[test]
fn among_a_few_on_quiet_links_no_receiver_asks_for_more_than_the_recipe() {
    for (count, size_mb, most, items) in [
        (4, 2.0, 0.5, "public = 1, miss = 0.008"),
        (4, 1.8, f64::INFINITY, "ahead = true, cut_off_ms = 667, unused = 0.11"),
        (3, 2.0, f64::INFINITY, "compress_to = 0.5"),
        (2, 1.92, f64::INFINITY, "ahead = true, public = 0.5"),
    ] {
        let text = format!(
            "validators = {{ count = {count}, classes = [{{ name = 'all', mbps = 200 }}] }}
             [blocks]\ncount = 3\nsize_mb = {size_mb}
             items = {{ median_bytes = 400, sigma = 0, {items} }}"
        );
        let plan = Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default());
        let recipes = Arc::new(AtomicUsize::new(0));
        let counter = recipes.clone();
        let outcome = run_meddled(plan.unwrap(), move |_| HearsNoMore(counter.clone()))
            .holds(&["P1a", "P2a"]);
        assert_eq!(recipes.load(Ordering::Relaxed), 3 * (count - 1), "{items}");
        let downloaded = outcome.summary.download_mean.unwrap();
        assert!(downloaded < most, "{items}: {downloaded}");
    }
}

#[test]
fn a_small_block_is_not_compressed_for_fast_links() {
    let seeded = |times: u64| {
        let mut plan = plan(8, "[blocks]\ncount = 1\nsize_mb = 1\nitems.compress_to = 0.55");
        for validator in &mut plan.validators {
            validator.link.up_bps *= times;
            validator.link.down_bps *= times;
        }
        let counters = run(plan).remains.into_values().map(|remains| remains.counters);
        counters.map(|counters| counters.sent_bytes.get(Purpose::Seed)).sum::<u64>()
    };
    let (slow, fast) = (seeded(1), seeded(100));
    assert!(slow < 1_000_000 && fast > 1_000_000, "{slow} {fast}");
}

/// Loses every blob of items, if it is so inclined.
struct MissesItems(bool);

impl Meddler for MissesItems {
    fn output(&mut self, _: Time, output: Output, _: &mut dyn Engine) -> Option<Output> {
        Some(output)
            .filter(|output| !(self.0 && matches!(output, Output::Live(live::Output::Items(..)))))
    }
}

#[test]
fn a_validator_that_missed_every_blob_is_little_later_than_with_the_plain_block() {
    let plain_s = calm("").p99_s();
    let plan = blocks(AHEAD, "", "");
    let proposers = Vec::from_iter(plan.blocks.iter().map(|block| block.proposer));
    let outcome = run_meddled(plan, |v| MissesItems(v % 10 == 0)).holds(&["P4"]);
    assert!(
        (0.7 * plain_s..plain_s + 0.3).contains(&outcome.p99_s()),
        "{plain_s}\n{}",
        outcome.summary
    );
    // They did miss them, since what came unasked was too little for each block.
    for v in [0, 10] {
        let blocks = proposers.iter().filter(|&&proposer| proposer != v).count() as u64;
        assert!(outcome.remains[&v].counters.incidents.get(Incident::AskedForMore) >= blocks);
        let received = &outcome.remains[&v].counters.received_bytes;
        let bytes = received.iter().map(|(_, bytes)| bytes).sum::<u64>();
        let twice = 1.8 * SIZE_BYTES * blocks as f64;
        assert!((bytes - received.get(Purpose::Train)) as f64 > twice, "{received:?}");
    }
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn in_a_storm_blobs_have_margin_enough_not_to_be_relayed_whole() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/ahead-storm-64.toml"));
    let overrides = Overrides { blocks: Some(3), ..Overrides::default() };
    let history = Simulation::new(Plan::resolve(&scenario.unwrap(), overrides).unwrap()).run();
    let summary = Summary::of(&history, &check(&history));
    assert!(summary.download_mean.unwrap() < 1.45 && summary.p99_s.unwrap() < 0.5, "{summary}");
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_block_that_its_proposer_makes_late_does_not_hold_back_the_next_ones_items() {
    let text = include_str!("../../../../scenarios/attacks/blobs-for-a-few.toml");
    let plan = Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap();
    let outcome = run(plan).holds(&["P2a", "P4"]);
    assert!(outcome.p99_s() <= 0.6, "{}", outcome.summary);
    [5, 7, 9].into_iter().for_each(|block| assert_eq!(outcome.holders(block).len(), 95));
}

#[test]
fn the_download_includes_what_went_ahead_used_or_not() {
    let download = |items| calm(items).summary.download_mean.unwrap();
    assert!(download(AHEAD) > 1.0);
    assert!(download("ahead = true, unused = 0.5") > 1.5);
}

#[test]
fn empty_caches_cost_little_more_than_the_plain_block() {
    let plain_s = calm("").p99_s();
    for share in [0.1, 1.0] {
        let outcome = calm(&format!("{KNOWN}, empty_caches = {share}"));
        assert!(outcome.p99_s() <= plain_s + 0.3, "{plain_s}\n{}", outcome.summary);
    }
}

#[test]
fn shared_caches_give_the_history_of_real_ones() {
    let restart = "[[events]]\ndo = 'kill'\nwho = { count = 2 }\nat_s = 2\nfor_s = 1";
    for items in ["ahead = true, public = 0.5, miss = 0.1, empty_caches = 0.1", "compress_to = 0.5"]
    {
        let history = |is_exact| {
            let records = Simulation::new(blocks(items, "", restart)).exact(is_exact).run().records;
            let is_sampled = |event: &Event| matches!(event, Event::Probe { .. });
            Vec::from_iter(records.into_iter().filter(|record| !is_sampled(&record.event)))
        };
        assert!(history(true) == history(false), "{items}");
    }
}

#[test]
fn a_restart_in_mid_slot_costs_only_time() {
    for is_proposer in [false, true] {
        let mut plan = blocks(BOTH, "", "[expect]\ndeadline_s = 3");
        let proposer = plan.blocks[1].proposer;
        for validator in (0..VALIDATORS).filter(|&v| (v == proposer) == is_proposer) {
            add_step(&mut plan, 3.0, validator, Action::Kill);
            add_step(&mut plan, 3.1, validator, Action::Restart(DiskState::Kept));
        }
        plan.end += Duration::from_secs(6);
        run(plan).holds(&["P1a", "P4"]).delivers_everything();
    }
}

#[test]
fn an_epoch_that_is_announced_while_items_go_ahead_costs_only_time() {
    for epoch in ["notice_s = 3", "notice_s = 3\nspread_s = 2.5\njoin = 4\nleave = { count = 2 }"] {
        let outcome = run(blocks(BOTH, "", &format!("[[epochs]]\nslot = 1\n{epoch}")));
        assert!(outcome.holds(&["P2a", "P4"]).summary.per_block[1].p99_s.is_some());
    }
}

#[test]
fn every_lie_of_a_relay_leaves_the_promises_whole() {
    for lie in [
        "withhold",
        "corrupt-chunk",
        "corrupt-header",
        "false-holdings",
        "leech",
        "ask-more",
        "future-slots",
        "request-flood",
    ] {
        let liars = format!(
            "[expect]\ndeadline_s = 2.8\n[[adversaries]]\nwho = {{ share = 0.2 }}\ndo = ['{lie}']"
        );
        run(blocks(BOTH, "", &liars)).holds(&["P2a", "P4", "P6"]);
    }
}

/// Runs a crooked block between two honest ones, which must not notice it.
fn misled(how: &str) -> Outcome {
    let honest = run(blocks(BOTH, "", ""));
    let conduct = format!("conduct = {how}");
    let outcome = run(blocks(BOTH, &conduct, "")).holds(&["P1a", "P2a", "P3b", "P4", "P5c"]);
    for block in [0, 2] {
        let (took_s, usual_s) = (outcome.block_s(block), honest.summary.worst_block_s.unwrap());
        assert!(took_s <= usual_s + 0.1, "{how}: block {block} took {took_s}, not {usual_s}");
    }
    outcome
}

#[test]
fn a_wrong_recipe_only_delays_its_own_block() {
    for recipe in ["false", "colliding", "garbled", "huge", "two"] {
        let outcome = misled(&format!("{{ misleads = {{ recipe = '{recipe}' }} }}"));
        let holders = outcome.holders(1);
        assert_eq!(holders.len(), VALIDATORS - 1, "{recipe}");
        assert!(holders[holders.len() - 1].0 > outcome.p99_s(), "{recipe} misled nobody");
    }
}

#[test]
fn a_wrong_recipe_alone_gives_no_verdict() {
    for recipe in ["false", "colliding", "garbled", "huge"] {
        let outcome =
            misled(&format!("{{ misleads = {{ recipe = '{recipe}', withholds = true }} }}"));
        let answers = outcome.remains.keys().flat_map(|&v| outcome.answers(v, 1));
        assert!(answers.into_iter().all(|(_, answer)| answer == Answer::Missing), "{recipe}");
    }
}

#[test]
fn an_inconsistent_root_behind_a_recipe_is_invalid_everywhere() {
    for flaw in ["one-bad-chunk", "bad-parity", "false-length"] {
        let outcome = misled(&format!("{{ inconsistent = '{flaw}' }}")).holds(&["P3a", "P3c"]);
        for &validator in outcome.remains.keys() {
            assert_eq!(outcome.answers(validator, 1).last().unwrap().1, Answer::Invalid, "{flaw}");
        }
    }
}

#[test]
fn items_or_a_recipe_for_some_only_delay_its_own_block() {
    for few in ["items_to = 0", "items_to = 6", "recipe_to = 6"] {
        misled(&format!("{{ misleads = {{ {few} }} }}")).delivers_everything();
    }
}

#[test]
fn a_block_that_one_node_can_assemble_reaches_all_within_a_proposers_cap() {
    for one in ["items_to = 1", "recipe_to = 1", "items_to = 1, recipe_to = 1"] {
        let outcome = misled(&format!("{{ misleads = {{ {one}, withholds = true }} }}"));
        let holders = outcome.holders(1);
        assert_eq!(holders.len(), VALIDATORS - 1, "{one}");
        assert!(holders[holders.len() - 1].0 <= holders[0].0 + 12.0, "{one}: {holders:?}");
        outcome.first_holder_keeps_a_proposers_cap(1);
    }
}

/// Here the recipe and the parity are nearly the whole block, so relaying them is half of a cap.
#[test]
fn that_node_sends_no_more_beyond_its_lane_than_a_proposer_may() {
    let block = "[blocks]\nsize_mb = 1\nitems.ahead = true
        list = [{ slot = 0, conduct.misleads = { items_to = 1, withholds = true } }]";
    let outcome = run(plan(80, block)).holds(&["P2c"]).delivers_everything();
    let counters = &outcome.remains[&outcome.holders(0)[0].1].counters;
    let by_name = counters.sent_bytes.get(Purpose::Repair);
    assert!(by_name as f64 <= 2.4 * SIZE_BYTES, "it sent {by_name} bytes");
}

#[test]
#[should_panic(expected = "it sent")]
fn known_issue_n_close2_so_does_the_only_relay_for_those_behind_nat() {
    let text = "blocks = { size_mb = 1, items.compress_to = 0.9, list = [{ slot = 0, proposer = 1 }] }
        [validators]
        count = 8
        classes = [{ name = 'home', share = 0.75, mbps = 50, behind_nat = true }, { name = 'rest', mbps = 50 }]";
    let outcome =
        run(Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap());
    // Validators 1 and 5 have addresses.
    let sent: u64 = outcome.remains[&5].status.blocks.iter().map(|it| it.sent_bytes).sum();
    assert!(sent as f64 <= 2.4 * SIZE_BYTES + 256e3, "it sent {sent} bytes");
}

#[test]
fn that_node_keeps_the_cap_among_many_askers_though_some_lie() {
    let liars = "[[adversaries]]\nwho = { share = 0.2 }\ndo = ['withhold']";
    for liars in ["", liars] {
        let block = format!(
            "[blocks]\ncount = 1\nsize_mb = 1\nitems = {{ public = 0.95 }}
            list = [{{ slot = 0, conduct.misleads = {{ recipe_to = 1, withholds = true }} }}]\n{liars}"
        );
        let outcome = run(plan(80, &block));
        let (holders, honest) = (outcome.holders(0), if liars.is_empty() { 79 } else { 63 });
        assert!(
            holders.len() >= honest && holders[honest - 1].0 <= holders[0].0 + 12.0,
            "{holders:?}"
        );
        outcome.first_holder_keeps_a_proposers_cap(0);
    }
}

#[test]
fn liars_that_begin_just_before_the_block_cannot_leave_its_proposer_unable_to_send_it() {
    let scenario =
        Scenario::parse(include_str!("../../../../scenarios/attacks/late-on-items.toml"));
    let overrides = Overrides { blocks: Some(1), ..Overrides::default() };
    run(Plan::resolve(&scenario.unwrap(), overrides).unwrap()).holds(&["P2a", "P2e", "P4", "P5c"]);
}

#[test]
fn askers_cannot_keep_a_block_that_has_spread_from_those_who_missed_it() {
    let rest = "[blocks]\ncount = 1\nsize_mb = 1\nitems.ahead = true
        [[adversaries]]\nwho = { share = 0.2 }\ndo = ['leech']";
    let mut plan = plan(VALIDATORS, rest);
    let (honest, proposer) = (plan.honest(), plan.blocks[0].proposer);
    let late = (0..VALIDATORS).find(|&v| honest[v] && v != proposer).unwrap();
    plan.steps
        .insert(0, Step { at: Duration::from_secs(1), validator: late, action: Action::Kill });
    add_step(&mut plan, 1.0, late, Action::Restart(DiskState::Kept));
    let outcome = run(plan).holds(&["P2a"]);
    assert!(outcome.total(|counters| counters.incidents.get(Incident::Rationed)) > 0);
    assert!(outcome.held_at(late, 0).unwrap() < 4.0, "{:?}", outcome.held_at(late, 0));
}

#[test]
fn items_that_are_never_followed_by_a_block_harm_no_other() {
    for flood in [0, 400] {
        let outcome =
            misled(&format!("{{ misleads = {{ never_publishes = true, flood = {flood} }} }}"));
        assert_eq!(outcome.holders(1), []);
    }
}

/// A proposer that sends every piece of its items so many times.
struct RepeatsItems {
    times: usize,
    is_sending: bool,
}

impl Meddler for RepeatsItems {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        match input {
            Input::Live(live::Input::Ahead { .. }) => self.is_sending = true,
            Input::Live(live::Input::Publishing { .. }) => self.is_sending = false,
            _ => {}
        }
        swarm.handle(now, input);
    }

    fn packet(&mut self, _to: PeerId, packet: Packet) -> Vec<Packet> {
        let times = if self.is_sending && packet.piece.is_some() { self.times } else { 1 };
        vec![packet; times]
    }
}

#[test]
fn a_proposer_that_wastes_its_cap_before_it_publishes_is_caught() {
    let plan = blocks(AHEAD, "", "");
    run_meddled(plan.clone(), |_| RepeatsItems { times: 1, is_sending: false }).holds(&["P4"]);
    run_meddled(plan, |_| RepeatsItems { times: 3, is_sending: false }).breaks("P4");
}

/// Takes a draft that does not give the root for proof that no block does.
#[derive(Default)]
struct TrustsTheDraft(Option<swell_protocol::BlockId>);

impl Meddler for TrustsTheDraft {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        if let Input::Live(live::Input::Assembled(id, None)) = input {
            self.0 = Some(id);
        }
        swarm.handle(now, input);
    }

    fn output(
        &mut self,
        _: Time,
        output: swell_protocol::Output,
        _: &mut dyn Engine,
    ) -> Option<swell_protocol::Output> {
        use swell_protocol::{Answer, Output};
        match (output, self.0) {
            (Output::Answer(root, _), Some(id)) if id.root == root => {
                Some(Output::Answer(root, Answer::Invalid(None)))
            }
            (output, _) => Some(output),
        }
    }
}

#[test]
fn calling_a_block_invalid_for_its_failed_draft_is_caught() {
    let plan = blocks(BOTH, "conduct = { misleads = { recipe = 'colliding' } }", "");
    run_meddled(plan, |_| TrustsTheDraft::default()).breaks("P3b");
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn items_that_are_too_few_to_pay_for_their_time_do_not_break_the_cap() {
    let blocks = "[blocks]\ncount = 3\nsize_mb = 0.1\nitems = { ahead = true, over_s = 11 }";
    run(plan(400, blocks)).holds(&["P4", "P2a"]);
}

#[test]
fn items_that_no_cache_takes_are_not_confirmed_and_leave_their_block_its_cap() {
    let text = "loss = { rate = 0.05 }\n[blocks]\ncount = 2\nsize_mb = 2\nitems.ahead = true";
    run_meddled(plan(12, text), |_| MissesItems(true)).holds(&["P2a", "P4", "P5c"]);
}

/// Confirms each blob, and then no longer has its items.
struct LosesItems;

impl Meddler for LosesItems {
    fn output(&mut self, now: Time, output: Output, swarm: &mut dyn Engine) -> Option<Output> {
        let Output::Live(live::Output::Items(blob, _)) = output else { return Some(output) };
        swarm.handle(now, Input::Live(live::Input::Kept(blob)));
        None
    }
}

#[test]
#[should_panic(expected = "the block waits for the cap")]
fn known_issue_t2_a_block_is_late_if_every_cache_loses_what_it_confirmed() {
    let text = "loss = { rate = 0.05 }\n[blocks]\ncount = 2\nsize_mb = 2\nitems.ahead = true";
    let took_s = run_meddled(plan(12, text), |_| LosesItems).p99_s();
    assert!(took_s < 2.0, "the block waits for the cap: {took_s} s");
}
