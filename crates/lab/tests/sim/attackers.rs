//! Attackers do what their tactics say, to whom and when they say it.
//!
//! These tests look at what reaches honest validators, not at how well those cope with it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use swell_lab::chain::Chain;
use swell_lab::history::Event;
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::wire::{Hop, Message, Packet, PieceId};
use swell_protocol::{Engine, Input, PeerId, Time, live};

use crate::harness::{Meddler, Outcome, plan, run, run_meddled};

/// A packet from an attacker. Its slot counts from the first after the warm-up.
struct Heard {
    from: usize,
    to: usize,
    slot: i64,
    packet: Packet,
}

impl Heard {
    fn says(&self, such: impl Fn(&Message) -> bool) -> bool {
        self.packet.messages.iter().any(|(_, message)| such(message))
    }
}

struct Listener {
    me: usize,
    plan: Arc<Plan>,
    heard: Arc<Mutex<Vec<Heard>>>,
}

impl Meddler for Listener {
    fn input(&mut self, now: Time, input: Input, engine: &mut dyn Engine) {
        if let Input::Live(live::Input::Packet(from, packet)) = &input
            && self.plan.validators[from.index()].adversary.is_some()
        {
            let slot = engine.swarm().slot() as i64 - self.plan.first_slot as i64;
            let heard = Heard { from: from.index(), to: self.me, slot, packet: packet.clone() };
            self.heard.lock().unwrap().push(heard);
        }
        engine.handle(now, input);
    }
}

/// Validators 0 and 1 of 16 attack, and validator 2 is the group `mark`.
fn attack(blocks: &str, tactics: &str) -> (Outcome, Vec<Heard>) {
    let text = format!(
        "[groups]
         mark = {{ list = [2] }}
         [blocks]
         size_mb = 0.1
         {blocks}
         [[adversaries]]
         who = {{ list = [0, 1] }}
         tactics = [{tactics}]"
    );
    let (plan, heard) = (Arc::new(plan(16, &text)), Arc::new(Mutex::new(Vec::new())));
    let shared = heard.clone();
    let outcome = run_meddled(Plan::clone(&plan), move |me| Listener {
        me,
        plan: plan.clone(),
        heard: shared.clone(),
    });
    let heard = std::mem::take(&mut *heard.lock().unwrap());
    (outcome, heard)
}

/// The victims that were sent a false grant, and the slots in which they were.
fn lied_to(aim: &str) -> (Plan, BTreeSet<(usize, i64)>) {
    let lie = "do = { lie = { field = 'grant-kb-per-s', plus = 777777 } }";
    // A flood makes sure that there is traffic to lie in.
    let flood = "{ do = { flood = { ask = 'headers', count = 1, every_ms = 500 } } }";
    let (outcome, heard) = attack("count = 3", &format!("{flood}, {{ {lie}, {aim} }}"));
    let is_lie = |h: &&Heard| h.packet.ack.as_ref().is_some_and(|a| a.grant_kb_per_s == 777_777);
    (outcome.history.run.plan, heard.iter().filter(is_lie).map(|h| (h.to, h.slot)).collect())
}

fn victims(aim: &str) -> (Plan, BTreeSet<usize>) {
    let (plan, lies) = lied_to(aim);
    (plan, lies.into_iter().map(|(victim, _)| victim).collect())
}

#[test]
fn a_tactic_hits_its_victims_and_never_a_fellow() {
    assert_eq!(victims("on = 'everybody'").1, (2..16).collect());
    assert_eq!(victims("except = 'mark'").1, (3..16).collect());
    assert_eq!(victims("on = { group = 'mark' }").1, BTreeSet::from([2]));

    let (plan, slowest) = victims("on = { slowest = 0.5 }");
    let uplink = |v: &usize| plan.validators[*v].link.up_bps;
    let fastest_hit = slowest.iter().map(uplink).max().unwrap();
    assert_eq!(slowest.len(), 7);
    assert_eq!(slowest, (2..16).filter(|v| uplink(v) <= fastest_hit).collect());

    let (_, fastest) = victims("on = { fastest = 0.5 }");
    assert_eq!(fastest, (2..16).filter(|v| !slowest.contains(v)).collect());

    let (plan, mates) = victims("on = 'mates'");
    let lane_of = |v: usize| Chain::of(&plan).epoch(0).lanes().lane_of(PeerId(v as u32));
    assert_eq!(mates, (2..16).filter(|&v| [0, 1].map(lane_of).contains(&lane_of(v))).collect());

    let (plan, lane) = victims("on = { lane = 1 }");
    let chain = Chain::of(&plan);
    let members = chain.epoch(0).lanes().members(1).iter().map(|peer| peer.index());
    assert_eq!(lane, members.filter(|&v| v >= 2).collect());
}

#[test]
fn a_tactic_follows_the_proposer_and_keeps_its_times() {
    let (plan, lies) = lied_to("on = 'proposer', from_s = 6, until_s = 11");
    let proposers = [1, 2].map(|slot| (plan.schedule[plan.first_slot as usize + slot], 1));
    assert_eq!(lies, proposers.into());

    let (_, lies) =
        lied_to("on = { group = 'mark' }, from_s = 0, pulse = { every_s = 12, for_s = 5 }");
    assert_eq!(lies, BTreeSet::from([(2, 0), (2, 2)]));
}

#[test]
fn a_forced_subscription_ends_with_its_tactic() {
    let (_, heard) = attack("count = 2", "{ do = 'subscribe', from_s = 0, until_s = 6 }");
    let told = |slot, such: fn(&Message) -> bool| -> BTreeSet<_> {
        let told = heard.iter().filter(|h| h.from == 0 && h.slot == slot && h.says(such));
        told.map(|heard| heard.to).collect()
    };
    let subscribed = told(0, |message| matches!(message, Message::Subscribe { .. }));
    assert!((2..16).all(|victim| subscribed.contains(&victim)));
    // Its swarm keeps one provider in each of the three other lanes.
    assert!(told(1, |message| matches!(message, Message::Unsubscribe(_))).len() >= 14 - 3);
}

#[test]
fn attackers_pass_a_whole_block_to_one_validator_and_nothing_to_others() {
    let tactics =
        "{ do = 'withhold' }, { do = { give = { after_s = 0 } }, on = { group = 'mark' } }";
    let (outcome, heard) = attack("list = [{ slot = 0, proposer = 5 }]", tactics);
    let mut given = BTreeSet::new();
    for heard in heard.iter().filter(|heard| heard.to >= 2) {
        let Some(piece) = &heard.packet.piece else { continue };
        assert_eq!(heard.to, 2);
        if let PieceId::Chunk(index) = piece.id {
            given.insert(index);
        }
    }
    let k = swell_codec::Layout::of(100_000).unwrap().k();
    assert!(given.len() >= k as usize, "{} of {k}", given.len());
    assert!(!outcome.history.records.iter().any(|r| matches!(r.event, Event::Banned { .. })));
}

#[test]
fn rival_roots_are_kept_secret_until_their_time() {
    let block = "list = [{ slot = 0, by_attacker = true, conduct = { equivocate = 2 } }]";
    let (_, heard) = attack(block, "{ do = { delay-rivals-s = 7 } }");
    let roots_by = |slot| {
        let heard = heard.iter().filter(|heard| heard.slot <= slot);
        let roots = heard.flat_map(|heard| &heard.packet.messages).filter_map(|said| match said {
            (_, Message::Announce(_, header)) => Some(header.id()),
            _ => None,
        });
        roots.collect::<BTreeSet<_>>().len()
    };
    assert_eq!([roots_by(0), roots_by(1)], [1, 2]);
}

#[test]
fn dripped_seeds_carry_the_alias_that_was_last_announced() {
    let drip = "{ do = { drip-seeds = { slots = 1, size_mb = 0.5, every_ms = 400 } } }";
    let (_, heard) = attack("count = 3\nlist = [{ slot = 0, by_attacker = true }]", drip);
    let mut aliases = std::collections::BTreeMap::new();
    let mut seeds = 0;
    for heard in heard.iter().filter(|heard| heard.to == 2) {
        for (_, message) in &heard.packet.messages {
            if let Message::Announce(alias, header) = message {
                aliases.insert((heard.from, header.id()), *alias);
            }
        }
        if let Some(piece) = heard.packet.piece.as_ref().filter(|piece| piece.hop == Hop::Seed) {
            let is_known = aliases.values().any(|&alias| alias == piece.alias);
            seeds += usize::from(is_known && heard.slot == 2);
        }
    }
    assert!(seeds >= 20, "{seeds} seeds in the last slot");
}

#[test]
fn the_checker_holds_a_run_to_its_bounds_on_links() {
    let with =
        |bound| run(plan(8, &format!("[blocks]\ncount = 1\nsize_mb = 0.01\n[expect]\n{bound}")));
    let outcome = with("max_links = 7\nmean_links = 7").holds(&["Link"]);
    assert_eq!(outcome.summary.links_max, Some(7));
    with("max_links = 6").breaks("Link");
    with("mean_links = 6.5").breaks("Link");
}

/// What honest validators hear of the attackers in two blocks.
fn heard_under(tactics: &str) -> Vec<Heard> {
    let (_, mut heard) = attack("count = 2", &format!("{{ do = 'false-load' }}, {tactics}"));
    heard.retain(|heard| heard.to >= 2);
    heard
}

#[test]
fn an_attacker_can_withhold_just_one_part_of_its_data() {
    let parts_heard = |tactic: &str| {
        let heard = heard_under(tactic);
        let pieces = || heard.iter().filter_map(|heard| heard.packet.piece.as_ref());
        [
            pieces().any(|piece| matches!(piece.id, PieceId::Proof(_))),
            pieces().any(|piece| piece.hop == Hop::Copy),
            pieces().any(|piece| piece.hop == Hop::Relay),
            heard.iter().any(|heard| heard.packet.padding > 0),
        ]
    };
    for (at, part) in ["proofs", "copies", "relays", "padding"].into_iter().enumerate() {
        let heard = parts_heard(&format!("{{ do = {{ withhold-only = '{part}' }} }}"));
        assert_eq!(heard, [0, 1, 2, 3].map(|other| other != at), "{part}");
    }
}

#[test]
fn an_attacker_can_fill_its_grant_with_one_chunk() {
    let mut chunks = std::collections::BTreeMap::<_, Vec<_>>::new();
    for heard in heard_under("{ do = { repeat = 1 } }") {
        if let Some(piece) = heard.packet.piece.filter(|p| matches!(p.id, PieceId::Chunk(_))) {
            chunks.entry((heard.from, heard.to, piece.alias)).or_default().push(piece.id);
        }
    }
    assert!(chunks.values().any(|sent| sent.len() > 4));
    assert!(chunks.values().all(|sent| sent.iter().all(|id| *id == sent[0])));
}

#[test]
fn an_attacker_can_refuse_each_block_play_dead_or_hang_up() {
    let heard = heard_under("{ do = { refuse-after-ms = 100 }, on = { group = 'mark' } }");
    let refusals =
        heard.iter().filter(|h| h.from == 0 && h.says(|m| matches!(m, Message::Refuse(_))));
    assert_eq!(BTreeSet::from_iter(refusals.map(|h| (h.to, h.slot))), [(2, 0), (2, 1)].into());

    let heard =
        heard_under("{ do = 'play-dead', on = { group = 'mark' }, from_s = -1, until_s = 7 }");
    let is_heard = |to, slot| heard.iter().any(|heard| (heard.to, heard.slot) == (to, slot));
    assert_eq!([is_heard(2, 0), is_heard(3, 0), is_heard(2, 1)], [false, true, true]);

    let hang_up = "{ do = { hang-up = { every_ms = 2000 } }, on = { group = 'mark' } }";
    let heard = heard_under(&format!("{{ do = 'dial' }}, {hang_up}"));
    let is_first = |h: &&Heard| h.from == 0 && h.packet.stamp.is_some_and(|s| s.number == 0);
    let sessions = |to| heard.iter().filter(is_first).filter(|heard| heard.to == to).count();
    assert!(sessions(2) > 4 && sessions(3) <= 2, "{} and {}", sessions(2), sessions(3));
}

#[test]
fn each_request_of_a_flood_is_the_message_that_it_names() {
    type Is = fn(&Message) -> bool;
    let kinds: [(&str, Is); 6] = [
        (
            "live-block",
            |m| matches!(m, Message::Want { chunks, .. } if chunks.len() == chunks.end()),
        ),
        ("lane", |m| matches!(m, Message::Want { chunks, .. } if 3 * chunks.len() < chunks.end())),
        ("refusal", |m| matches!(m, Message::Refuse(_))),
        ("receipt", |m| matches!(m, Message::WantReceipts { .. })),
        ("train", |m| matches!(m, Message::WantTrain { kb_per_s: u32::MAX, .. })),
        ("no-trains", |m| matches!(m, Message::LimitTrains(0))),
    ];
    for (ask, is_it) in kinds {
        let flood =
            format!("{{ do = {{ flood = {{ ask = '{ask}', count = 1, every_ms = 500 }} }} }}");
        let count = heard_under(&flood).iter().filter(|h| h.to == 2 && h.says(is_it)).count();
        assert!(count >= 20, "{ask}: {count}");
    }
}

#[test]
fn attackers_that_know_the_deal_fill_as_few_lanes_as_they_can() {
    let attackers_by_lane = |share: f64| {
        let classes = format!("{{ name = 'bad', share = 0.3, mbps = 99, fills_lanes = {share} }}");
        let text = format!(
            "validators = {{ count = 100, classes = [{classes}, {{ mbps = 10 }}] }}
             network.regions = 'world'"
        );
        let plan = Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap();
        let chain = Chain::of(&plan);
        let is_bad = |peer: &&PeerId| plan.validators[peer.index()].class == "bad";
        [0, 1, 2, 3, 4, 5]
            .map(|lane| chain.epoch(0).lanes().members(lane).iter().filter(is_bad).count())
    };
    assert_eq!(attackers_by_lane(1.0), [10, 10, 10, 0, 0, 0]);
    assert_eq!(attackers_by_lane(0.6), [6, 6, 6, 6, 6, 0]);
}

/// Notes the first slot at whose beginning the third block's proposer knew of its turn.
struct Forewarned(Plan, Arc<Mutex<Option<u64>>>);

impl Meddler for Forewarned {
    fn input(&mut self, now: Time, input: Input, engine: &mut dyn Engine) {
        let is_new_slot = matches!(input, Input::Slot(_));
        engine.handle(now, input);
        if is_new_slot && engine.swarm().is_proposer(self.0.first_slot + 2) {
            self.1.lock().unwrap().get_or_insert(engine.swarm().slot());
        }
    }
}

#[test]
fn a_chain_can_name_a_proposer_only_as_its_slot_begins() {
    let slots_of_notice = |setting: &str| {
        let plan = plan(8, &format!("[blocks]\ncount = 3\nsize_mb = 0.01\n[node]\n{setting}"));
        let (known, turn) = (Arc::new(Mutex::new(None)), plan.first_slot + 2);
        let (shared, copy) = (known.clone(), plan.clone());
        run_meddled(plan, move |_| Forewarned(copy.clone(), shared.clone())).holds(&["P2a"]);
        turn - known.lock().unwrap().unwrap()
    };
    assert_eq!(["turn_notice_s = 0", "turn_notice_s = 6"].map(slots_of_notice), [0, 1]);
    assert!(slots_of_notice("") >= 2);
}

#[test]
fn later_blocks_can_be_held_to_a_deadline_of_their_own() {
    let from = |slot: u64| {
        let expect = format!("[expect]\nlater = {{ from_slot = {slot}, deadline_s = 0.02 }}");
        run(plan(8, &format!("[blocks]\ncount = 2\nsize_mb = 0.001\n{expect}")))
    };
    from(1).breaks("P2a");
    from(2).holds(&["P2a"]);
}
