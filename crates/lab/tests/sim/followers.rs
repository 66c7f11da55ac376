//! Followers: what they get, whom they can do without, and that validators do not feel them.

use swell_lab::history::Answer;
use swell_lab::plan::Plan;
use swell_lab::summary::Followers;
use swell_protocol::custody::DiskJob;
use swell_protocol::wire::Packet;
use swell_protocol::{Engine, Event, IndexSet, Output, PeerId, Purpose, Receipt, Time};

use crate::harness::{Meddler, Outcome, run, run_meddled};

const VALIDATORS: usize = 16;
const FOUR: &str = "[{ count = 4 }]";
const BLOCKS: &str = "[blocks]\ncount = 3\nsize_mb = 1";

/// A network that is not public, so that followers have only the upstreams that they name.
fn plan(validators: usize, rest: &str) -> Plan {
    let mut plan = crate::harness::plan(validators, rest);
    plan.node.public = false;
    plan
}

/// Eight followers, of the class `near`. `rest` starts inside the `[network]` table.
fn followed(upstreams: &str, rest: &str) -> Plan {
    let set = "count = 8\nclasses = [{ name = 'near', mbps = [10, 40] }]";
    plan(VALIDATORS, &format!("{rest}\n[[followers]]\n{set}\nupstreams = {upstreams}"))
}

fn served(plan: Plan) -> Outcome {
    run(plan).holds(&["P1a", "P2a", "P4", "F1", "F2", "F3"])
}

impl Outcome {
    fn followers(&self) -> &Followers {
        self.summary.followers.as_ref().unwrap()
    }
}

#[test]
fn the_download_is_spread_over_the_upstreams_and_little_comes_twice() {
    // Each draw has the same network, and other choices by the protocol.
    for draw in 0..4 {
        let mut plan = followed(FOUR, &format!("loss = {{ rate = 0.03 }}\n{BLOCKS}"));
        plan.seed += draw;
        let outcome = served(plan);
        for remains in outcome.remains.range(VALIDATORS..).map(|(_, remains)| remains) {
            // The slowest of the four may be left out, and then the others share the load.
            let mut bytes =
                Vec::from_iter(remains.status.upstreams.iter().map(|it| it.useful_bytes));
            bytes.sort_unstable();
            assert!(bytes[1] > 300_000 && bytes[3] < 2_000_000, "{draw}: {bytes:?}");
        }
        assert!(outcome.followers().download_mean.unwrap() < 1.5, "{draw}");
    }
}

#[test]
fn a_follower_passes_chunks_on_before_it_has_the_block() {
    let far = "[[followers]]\ncount = 4\nclasses = [{ mbps = 100 }]
               upstreams = [{ followers = true, count = 2 }]";
    let near = "[[followers]]\ncount = 4\nclasses = [{ mbps = 100 }]\nupstreams = [{ count = 4 }]";
    let outcome =
        served(plan(VALIDATORS, &format!("[blocks]\ncount = 2\nsize_mb = 1.5\n{near}\n{far}")));
    let timing = |node: usize| {
        outcome.history.records.iter().find_map(|record| match record.event {
            swell_lab::history::Event::Timing { first_chunk_s, rebuilt_s, .. }
                if record.node == node =>
            {
                first_chunk_s.zip(rebuilt_s)
            }
            _ => None,
        })
    };
    for node in VALIDATORS + 4..VALIDATORS + 8 {
        let upstreams = &outcome.history.run.plan.validators[node].upstreams;
        assert!(upstreams.iter().all(|&it| timing(node).unwrap().0 < timing(it).unwrap().1));
    }
}

#[test]
fn one_honest_upstream_is_enough() {
    for lies in ["'withhold'", "'corrupt-chunk', 'corrupt-header', 'play-dead'", "{ drip = 0.1 }"] {
        let rest = format!(
            "{BLOCKS}\n[groups]\nbad = {{ count = 3 }}\n[expect]\nfollower_deadline_s = 4
             [[adversaries]]\nwho = {{ group = 'bad' }}\nagainst = {{ followers = true }}\ndo = [{lies}]"
        );
        served(followed("[{ group = 'bad', count = 3 }, { except = 'bad' }]", &rest))
            .delivers_everything();
    }
}

#[test]
fn the_proposer_alone_is_enough_for_any_number_of_followers_once_its_cap_has_ended() {
    let rest =
        "[blocks]\nsize_mb = 0.4\nlist = [{ slot = 0, proposer = 0 }, { slot = 4, size_mb = 0 }]";
    let cut_off = "[[events]]\nat_s = -0.1\ndo = 'kill'\nfor_s = 15\nwho = { except = 'sole' }";
    for fault in ["", cut_off] {
        let rest = format!("{rest}\n[groups]\nsole = {{ list = [0] }}\n{fault}");
        run(followed("[{ group = 'sole' }]", &rest)).holds(&["P4", "F2"]);
    }
}

#[test]
fn followers_that_take_all_that_they_can_do_not_slow_validators() {
    let text = include_str!("../../../../scenarios/followers/hostile.toml");
    let hostile = &text[text.find("[[adversaries]]").unwrap()..];
    let rest = format!("queue_ms = 900\n{BLOCKS}");
    let alone = run(plan(VALIDATORS, &rest)).summary.p99_s.unwrap();
    let outcome = run(followed(FOUR, &format!("{rest}\n{hostile}"))).holds(&["P2a", "P2e", "P4"]);
    assert!(outcome.total(|it| it.sent_bytes.get(Purpose::Follower)) > 10 * 3 * 8_000_000);
    assert!(outcome.summary.p99_s.unwrap() < alone + 0.1);
}

#[test]
fn a_hostile_follower_cannot_make_another_flood_its_own_uplink() {
    let text = include_str!("../../../../scenarios/followers/hostile.toml");
    let hostile =
        text[text.find("[[adversaries]]").unwrap()..].replace("true", "true, class = 'bad'");
    for queues in ["{ drop-tail-ms = 100 }", "{ drop-tail-ms = 900 }", "{ policer-ms = 50 }"] {
        let rest = format!(
            "{BLOCKS}\n{hostile}
             [[followers]]\ncount = 1\nupstreams = {FOUR}
             classes = [{{ mbps = 30, queues = [{queues}] }}]
             [[followers]]\ncount = 2\nupstreams = [{{ followers = true }}]
             classes = [{{ name = 'bad', mbps = 100 }}, {{ mbps = 100 }}]
             [expect]\nfollower_deadline_s = 6"
        );
        served(plan(VALIDATORS, &rest)).delivers_everything();
    }
}

#[test]
fn blocks_that_went_by_recipe_reach_followers_whole() {
    for items in ["ahead = true", "public = 0.7, miss = 0.02"] {
        served(followed(FOUR, &format!("{BLOCKS}\nitems = {{ {items} }}"))).delivers_everything();
    }
}

#[test]
fn followers_keep_up_with_epochs_and_rounds() {
    let rest = "[node]\nslots = 'rounds'\nrounds_per_height = 4\nslot_s = 2
        [blocks]\nsize_mb = 0.5\nlist = [{ slot = 0 }, { slot = 1 }, { slot = 4 }, { slot = 9 }, { slot = 12 }]
        [[epochs]]\nslot = 8\njoin = 2\nleave = { count = 2 }\nnotice_s = 8";
    let outcome = served(followed(FOUR, rest));
    assert_eq!(outcome.followers().pairs, 5 * 8);
}

#[test]
fn short_slots_keep_every_validator_capped_and_its_followers_supplied() {
    let rest = "[node]\nslot_s = 0.25\n[blocks]\ncount = 60\nsize_mb = 0.05
        [[followers]]\ncount = 8\nclasses = [{ mbps = 20 }]\nupstreams = [{ count = 3 }]";
    served(plan(4, rest)).delivers_everything();
}

#[test]
fn a_follower_finds_an_inconsistent_block_invalid() {
    let rest = "[blocks]\nsize_mb = 0.3\nlist = [{ slot = 0, conduct = { inconsistent = 'one-bad-chunk' } }]";
    let outcome = run(followed(FOUR, rest)).holds(&["P3a", "F2"]);
    for follower in VALIDATORS..VALIDATORS + 8 {
        assert_eq!(outcome.answers(follower, 0).last().unwrap().1, Answer::Invalid);
    }
}

#[test]
fn a_follower_that_was_away_catches_up_even_through_an_upstream_that_was_away_too() {
    let rest = "[blocks]\ncount = 5\nsize_mb = 1\n[groups]\nsole = { count = 1 }
        [[events]]\nat_s = 5\ndo = 'kill'\nfor_s = 21\nwho = { followers = true }
        [[events]]\nat_s = 5\ndo = 'kill'\nfor_s = 20\nwho = { group = 'sole' }
        [[events]]\nat_s = 24.9\ndo = 'give-up'\nwho = { group = 'sole' }
        [[followers]]\ncount = 1\nclasses = [{ mbps = 20 }]\nupstreams = [{ group = 'sole' }]";
    let outcome = run(followed(FOUR, rest)).holds(&["F2"]);
    for follower in VALIDATORS..VALIDATORS + 9 {
        assert!((0..5).all(|block| outcome.held_at(follower, block).is_some()), "{follower}");
    }
}

#[test]
fn a_follower_finds_for_its_own_followers_a_block_that_it_never_heard_of() {
    let rest = "[blocks]\ncount = 7\nsize_mb = 0.2
        [[events]]\nat_s = 5\ndo = 'kill'\nfor_s = 26\nwho = { followers = true, class = 'relay' }
        [[events]]\nat_s = 30.9\ndo = 'give-up'\nwho = { followers = true, class = 'relay' }
        [[followers]]\ncount = 1\nclasses = [{ name = 'relay', mbps = 20 }]\nupstreams = [{}]
        [[followers]]\ncount = 1\nclasses = [{ mbps = 20 }]\nupstreams = [{ followers = true }]";
    let outcome = run(plan(VALIDATORS, rest)).holds(&["F2"]);
    assert!(
        outcome.held_at(VALIDATORS, 1).is_none() && outcome.held_at(VALIDATORS + 1, 1).is_some()
    );
}

/// Sends followers no piece.
struct Starve;

impl Meddler for Starve {
    fn packet(&mut self, to: PeerId, packet: Packet) -> Vec<Packet> {
        vec![Packet { piece: packet.piece.filter(|_| to.index() < VALIDATORS), ..packet }]
    }
}

/// Gives a receipt for whatever it saves.
struct Vouch;

impl Meddler for Vouch {
    fn output(&mut self, _: Time, output: Output, swarm: &mut dyn Engine) -> Option<Output> {
        let Output::Disk(DiskJob::Save(save)) = &output else { return Some(output) };
        if !swarm.swarm().is_follower() {
            return Some(output);
        }
        let (id, key) = (
            swell_protocol::BlockId::of_root(save.commitment.root()),
            swell_protocol::SecretKey::from_bytes([1; 32]),
        );
        let receipt = Receipt::sign(&swell_protocol::ChainId([0; 32]), &key, id, IndexSet::EMPTY);
        Some(Output::Event(Event::Custody {
            block: id,
            has_header: false,
            receipt: Box::new(receipt),
        }))
    }
}

#[test]
fn the_checker_catches_followers_that_starve_or_vouch() {
    let plan = followed(FOUR, "[blocks]\ncount = 4\nsize_mb = 0.05");
    let starved = run_meddled(plan.clone(), |_| Starve);
    ["F1", "F2"].into_iter().for_each(|id| starved.breaks(id));
    run_meddled(plan, |_| Vouch).breaks("F3");
}

/// Eight followers have only validator 0, which proposes so many blocks in a row. Returns the longest that a follower
/// waited for each. `rest` is more of the scenario.
fn waits_for_own_blocks(count: usize, (slot_s, size_mb): (f64, f64), rest: &str) -> Vec<f64> {
    let list = Vec::from_iter((0..count).map(|slot| format!("{{ slot = {slot}, proposer = 0 }}")));
    let rest = format!(
        "[blocks]\nsize_mb = {size_mb}\nlist = [{}]\n[node]\nslot_s = {slot_s}
         [groups]\nsole = {{ list = [0] }}\n{rest}",
        list.join(", ")
    );
    let outcome = run(followed("[{ group = 'sole' }]", &rest)).holds(&["P2a", "P4", "F2"]);
    let longest = |block: usize| {
        let at_s =
            outcome.history.run.plan.blocks[block].at - outcome.history.run.plan.blocks[0].at;
        let held = (VALIDATORS..VALIDATORS + 8).map(|node| outcome.held_at(node, block).unwrap());
        held.fold(0.0, f64::max) - at_s.as_secs_f64()
    };
    (0..count).map(longest).collect()
}

#[test]
fn a_proposers_followers_have_its_blocks_from_deputies_and_do_not_wait_for_its_cap() {
    for (count, blocks) in [(1, (6.0, 1.0)), (40, (0.15, 0.05))] {
        let waits = waits_for_own_blocks(count, blocks, "");
        assert!(waits.iter().all(|wait_s| (0.0..2.0).contains(wait_s)), "{waits:?}");
    }
}

#[test]
fn deputies_that_die_or_withhold_are_replaced() {
    let who = "who = { list = [1, 2, 3, 4] }";
    let die = format!("[[events]]\nat_s = 3\ndo = 'kill'\n{who}");
    let lie =
        format!("[[adversaries]]\n{who}\nagainst = {{ followers = true }}\ndo = ['withhold']");
    for rest in [die, lie] {
        let waits = waits_for_own_blocks(5, (6.0, 1.0), &rest);
        assert!(waits[4] < 2.0, "{waits:?}");
    }
}
