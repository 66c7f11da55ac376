//! What has gone wrong in other block-distribution systems, tried on this one. Each test's comment
//! names the system in which it happened.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use swell_lab::history::{Answer, Event};
use swell_lab::plan::{Action, DiskState, Plan};
use swell_protocol::wire::{Hop, Packet, PieceId};
use swell_protocol::{Dropped, Engine, Incident, Input, Offence, PeerId, Purpose, Time, live};

use crate::harness::{Meddler, Outcome, add_step, plan, run, run_meddled};

const BLOCK_BYTES: f64 = 300_000.0;
const THREE_BLOCKS: &str = "[blocks]\ncount = 3\nsize_mb = 0.3\n";

/// Three blocks among 24 validators, of whom `count` lie in these ways.
fn with_liars(count: usize, behaviours: &str) -> Plan {
    let liars = format!("[[adversaries]]\nwho = {{ count = {count} }}\ndo = [{behaviours}]");
    plan(24, &format!("{THREE_BLOCKS}[expect]\ndeadline_s = 2.8\n{liars}"))
}

/// What the mean honest validator sent for these purposes, as a multiple of each block.
fn sent(outcome: &Outcome, purposes: &[Purpose]) -> f64 {
    let bytes = outcome.total(|all| purposes.iter().map(|&p| all.sent_bytes.get(p)).sum());
    bytes as f64 / (outcome.remains.len() * outcome.summary.blocks) as f64 / BLOCK_BYTES
}

/// Chunks that are sent unasked. A replayed request is served like any other, within its quota.
const FORWARDED: [Purpose; 3] = [Purpose::Copy, Purpose::Relay, Purpose::Resend];

/// Solana's forwarders re-injected an old block for hours; Monad rebroadcast replayed chunks.
#[test]
fn replays_are_not_forwarded_again() {
    let calm = run(plan(24, THREE_BLOCKS));
    let replayed = run(with_liars(7, "'replay'")).holds(&["P2a", "P6"]);
    assert!(sent(&replayed, &FORWARDED) < 1.25 * sent(&calm, &FORWARDED));
}

/// Counts the pieces that an honest validator sends to an honest peer for a second time.
struct Repeats {
    me: usize,
    honest: Vec<bool>,
    sent: BTreeSet<(PeerId, u16, bool, u16)>,
    count: Arc<AtomicU64>,
}

impl Meddler for Repeats {
    fn packet(&mut self, to: PeerId, packet: Packet) -> Vec<Packet> {
        let is_watched = self.honest[self.me] && self.honest[to.index()];
        if let Some(piece) = packet.piece.as_ref().filter(|_| is_watched) {
            let key = match piece.id {
                PieceId::Proof(group) => (to, piece.alias, true, group),
                PieceId::Chunk(index) => (to, piece.alias, false, index),
            };
            self.count.fetch_add((!self.sent.insert(key)).into(), Relaxed);
        }
        vec![packet]
    }
}

/// Totals hide a few repeats among the chunks that are due anyway, so this counts each piece.
#[test]
fn replays_make_no_piece_go_to_an_honest_peer_twice() {
    let plan = with_liars(7, "'replay'");
    let (honest, repeats) = (plan.honest(), Arc::new(AtomicU64::new(0)));
    let count = repeats.clone();
    let outcome = run_meddled(plan, move |me| Repeats {
        me,
        honest: honest.clone(),
        sent: BTreeSet::new(),
        count: count.clone(),
    });
    let lost = outcome.total(|all| all.incidents.get(Incident::PacketLost));
    let repeats = repeats.load(Relaxed);
    assert!(repeats <= lost, "{repeats} pieces were repeated, and only {lost} lost");
}

/// Solana: a block on an old parent overflowed filters. Monad: a timestamp overflowed.
#[test]
fn stale_and_far_future_slots_cost_nothing_that_lasts() {
    let outcome = run(with_liars(7, "'stale-slots', 'future-slots'")).holds(&["P2a"]);
    assert!(outcome.total(|all| all.dropped.get(Dropped::FutureHeader)) > 0);
    assert!(outcome.remains.values().all(|node| node.status.blocks.len() <= 3 + 7));
}

/// Solana: about one repair request in a hundred was useful.
#[test]
fn a_healthy_network_repairs_nothing() {
    let outcome = run(plan(24, THREE_BLOCKS)).holds(&["P2a"]);
    assert_eq!(outcome.total(|all| all.incidents.get(Incident::Repair)), 0);
    assert!(sent(&outcome, &[Purpose::Repair, Purpose::Resend]) < 0.02);
}

const MOST_REPAIR_BYTES: f64 = 1.6 * 3.0 * BLOCK_BYTES;
/// Half a second at 10 Mbps.
const MOST_TRAIN_BYTES: f64 = 625_000.0;

/// What a validator that has missed three blocks receives besides trains, and in trains. Each `draw`
/// has the same network, and other choices by the protocol.
fn received_in_repair(draw: u64) -> (f64, f64) {
    let mut plan = plan(24, THREE_BLOCKS);
    plan.seed += draw;
    let absent = (0..24).find(|&v| plan.blocks.iter().all(|block| block.proposer != v)).unwrap();
    add_step(&mut plan, 0.0, absent, Action::Kill);
    add_step(&mut plan, 17.0, absent, Action::Restart(DiskState::Kept));
    let outcome = run(plan).holds(&["P2c"]).delivers_everything();
    let received = &outcome.remains[&absent].counters.received_bytes;
    let bytes = received.iter().map(|(_, bytes)| bytes).sum::<u64>() - received.get(Purpose::Train);
    (bytes as f64, received.get(Purpose::Train) as f64)
}

/// Agave: 3% of repaired shreds were new.
#[test]
fn repair_asks_for_little_more_than_it_lacks() {
    let (bytes, train_bytes) = received_in_repair(0);
    assert!(bytes < MOST_REPAIR_BYTES && train_bytes < MOST_TRAIN_BYTES, "{bytes}, {train_bytes}");
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn so_does_the_mean_of_sixteen_repairs() {
    let (bytes, train_bytes): (Vec<_>, Vec<_>) = (0..16).map(received_in_repair).unzip();
    assert!(bytes.iter().sum::<f64>() < 16.0 * MOST_REPAIR_BYTES, "{bytes:?}");
    assert!(train_bytes.iter().sum::<f64>() < 16.0 * MOST_TRAIN_BYTES, "{train_bytes:?}");
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn so_does_every_one_of_150_repairs() {
    let part =
        |first| Vec::from_iter((first..150).step_by(6).map(|it| (it, received_in_repair(it))));
    let parts = Vec::from_iter((0..6).map(|first| std::thread::spawn(move || part(first))));
    let draws = parts.into_iter().flat_map(|part| part.join().unwrap());
    let is_over = |&(_, (bytes, trains)): &(u64, (f64, f64))| {
        bytes >= MOST_REPAIR_BYTES || trains >= MOST_TRAIN_BYTES
    };
    assert_eq!(draws.filter(is_over).collect::<Vec<_>>(), []);
}

/// Loses every piece that is pushed to one validator, until it starts to repair.
struct NoPush(bool);

impl Meddler for NoPush {
    fn input(&mut self, now: Time, mut input: Input, swarm: &mut dyn Engine) {
        let is_repairing = swarm.swarm().counters().incidents.get(Incident::Repair) > 0;
        if let (true, Input::Live(live::Input::Packet(_, Packet { piece, .. }))) =
            (self.0, &mut input)
        {
            piece.take_if(|piece| !is_repairing || piece.hop != Hop::Relay);
        }
        swarm.handle(now, input);
    }
}

/// Solana: one node in a hundred repaired nearly every shred, and nothing showed it.
#[test]
fn a_node_that_gets_no_push_finishes_and_a_counter_shows_it() {
    let blocks = "[blocks]\nlist = [{ slot = 0, proposer = 1, size_mb = 0.3 }]";
    let plan = plan(24, &format!("{blocks}\n[expect]\ndeadline_s = 6"));
    let outcome = run_meddled(plan, |validator| NoPush(validator == 0)).holds(&["P2a"]);
    assert!(outcome.remains[&0].counters.incidents.get(Incident::Repair) > 0);
}

/// Solana: repair floods. Celestia: a backlog of requests halted the reactor.
#[test]
fn request_floods_and_leeches_starve_no_block() {
    let outcome = run(with_liars(7, "'request-flood', 'leech'")).holds(&["P2a", "P4"]);
    assert!(outcome.total(|all| all.dropped.get(Dropped::FloodMessage)) > 0);
}

/// Search seed 1000150, cut down: answers on 150 links cost more than a small block's whole cap.
/// The network cannot be much smaller, and the liars must pester everyone, or there are too few.
#[test]
#[ignore = "long: .ci/run runs it"]
fn chattering_peers_do_not_take_a_proposer_over_its_cap() {
    let rest = "[blocks]\ncount = 1\nsize_mb = 0.016
        [[adversaries]]\nwho = { count = 53 }\ndo = ['stale-slots']";
    let mut plan = plan(160, rest);
    plan.end = plan.blocks[0].at + Duration::from_secs(7);
    run(plan).holds(&["P2a", "P4"]);
}

#[test]
fn a_longer_flood_takes_no_more_memory() {
    // Blocks that are read back to serve a flood come and go, so they are bounded apart. What is
    // left when the flood pauses, with its links still open, is what could pile up.
    let heap_bytes = |flood_s, pause_s| {
        let mut plan = with_liars(4, "'request-flood', 'future-slots', 'stale-slots', 'replay'");
        let honest = plan.honest();
        for liar in (0..24).filter(|&validator| !honest[validator]) {
            add_step(&mut plan, flood_s, liar, Action::BlackHole);
        }
        plan.end = plan.blocks[0].at + Duration::from_secs_f64(flood_s + pause_s);
        run(plan).holds(&["P2a"]).most_heap_bytes()
    };
    let (short, long) = (heap_bytes(19.0, 5.0), heap_bytes(79.0, 5.0));
    assert!(long < short + short / 4, "{short} bytes grew to {long}");
    let all_blocks_coded = (3.0 * 2.5 * BLOCK_BYTES) as i64;
    let flooded = heap_bytes(79.0, 0.0);
    assert!(flooded < short + all_blocks_coded, "{short} bytes grew to {flooded}");
}

/// Solana: synchronised spikes of repair, too slow to catch up.
#[test]
fn after_a_mass_restart_catching_up_outruns_the_chain() {
    let rest = "[blocks]\ncount = 8\nsize_mb = 0.2
        [[events]]\nat_s = -1\ndo = 'kill'\nwho = { share = 0.33 }\nfor_s = 30\ndisk = 'emptied'";
    run(plan(24, rest)).holds(&["P2a", "P2c"]).delivers_everything();
}

/// Solana: the leader's link drops many shreds in a row.
#[test]
fn bursts_of_loss_are_made_good_in_time() {
    let rest = format!("loss = {{ rate = 0.05, burst = 8 }}\n{THREE_BLOCKS}");
    run(plan(24, &rest)).holds(&["P2a", "P4"]);
}

/// Celestia: lagging nodes asked everyone, which congested them more, and looked malicious.
#[test]
fn overloaded_nodes_recover_with_few_duplicates_and_no_bans() {
    let rest = "[blocks]\ncount = 6\nsize_mb = 0.3\n[expect]\ndeadline_s = 12
        [[events]]\nat_s = -1\ndo = { link-speed = 0.03 }\nwho = { count = 4 }\nfor_s = 18";
    let outcome = run(plan(24, &rest.replace("[blocks]", "[blocks]\nslowest_proposers = 0")));
    let outcome = outcome.delivers_everything();
    assert_eq!(outcome.total(|all| all.offences.iter().map(|(_, count)| count).sum()), 0);
    assert!(outcome.summary.download_mean.unwrap() < 2.0);
    assert!(outcome.summary.per_block[5].p99_s.unwrap() < 2.0);
}

/// Celestia's proof cache and Monad's signature cache were poisoned by what failed validation.
#[test]
fn forged_headers_and_proofs_that_come_first_poison_nothing() {
    let outcome = run(with_liars(7, "'corrupt-header', 'corrupt-proof', 'corrupt-chunk'"));
    let outcome = outcome.holds(&["P2a", "P3b", "P6", "P6a"]);
    for offence in [Offence::BadHeader, Offence::BadProof, Offence::BadChunk] {
        assert!(outcome.total(|all| all.offences.get(offence)) > 0, "{offence:?}");
    }
}

/// Celestia: peers advertise and never serve.
#[test]
fn a_third_that_advertise_and_withhold_delay_no_block_for_long() {
    let lies = "'withhold', 'false-holdings', 'false-load', 'false-receipts', 'withhold'";
    run(with_liars(7, lies)).holds(&["P2a", "P4", "P5c"]);
}

/// Monad: one slow peer stalled block sync.
#[test]
fn slow_servers_stall_nobody() {
    run(with_liars(7, "{ delay-ms = 2500 }, { drip = 0.2 }")).holds(&["P2a"]);
}

/// Monad: a UDP flood halted a node.
#[test]
fn junk_and_strangers_take_only_bandwidth() {
    run(with_liars(4, "'junk-udp', 'stranger-handshakes'")).holds(&["P2a"]);
}

/// Celestia and libp2p: after an idle gap, cold windows slowed messages several-fold.
#[test]
fn a_block_after_a_long_idle_gap_is_as_fast_as_any() {
    let rest = "loss = { rate = 0.02 }\n[blocks]\nsize_mb = 1
        list = [{ slot = 0, proposer = 0 }, { slot = 1, proposer = 0 }, { slot = 15, proposer = 0 }]";
    let blocks = run(plan(16, rest)).holds(&["P2a"]).summary.per_block;
    assert!(blocks[2].p50_s.unwrap() < 1.2 * blocks[1].p50_s.unwrap());
}

/// Monad: half-built decoders without bound; then, with a bound, junk evicted honest blocks.
#[test]
fn many_roots_from_one_signer_cost_no_more_than_a_few() {
    let outcome = |roots, for_s| {
        let rest = format!(
            "[blocks]\nsize_mb = 0.1
             list = [{{ slot = 0, offset_s = 5, conduct = {{ equivocate = {roots} }} }}, {{ slot = 1 }}]"
        );
        let mut plan = plan(12, &rest);
        plan.end = plan.blocks[0].at + Duration::from_secs_f64(for_s);
        run(plan)
    };
    // A swarm is weighed as it ends, so the same run is cut short at several instants.
    let peak_bytes = |roots| {
        let instants = [0.5, 1.0, 1.5, 2.0, 3.0, 5.0, 7.0].into_iter();
        instants.map(|for_s| outcome(roots, for_s).most_heap_bytes()).max().unwrap()
    };
    let (few, many) = (peak_bytes(4), peak_bytes(64));
    assert!(many < 2 * few, "{few} bytes grew to {many}");

    let many = outcome(64, 7.0).holds(&["P2a"]);
    assert!(many.total(|all| all.dropped.get(Dropped::ExtraRoot)) > 0);
    for node in many.remains.values() {
        assert!(node.counters.incidents.get(Incident::Equivocation) > 0);
    }
}

/// Monad: rounding by stake gave small validators no chunks, and lowered the redundancy.
#[test]
fn tiny_blocks_on_skewed_links_are_kept_in_full() {
    let mut plan = plan(30, "[blocks]\nlist = [{ slot = 0, proposer = 29, size_mb = 0.0001 }]");
    for (rank, validator) in plan.validators.iter_mut().enumerate() {
        validator.link.up_bps = 2_000_000 + 10_000_000_000 / (rank as u64 + 1).pow(3);
        validator.declared = Some(validator.link);
    }
    let outcome = run(plan).holds(&["P2a", "P5c"]);
    let acknowledged = outcome.history.records.iter().flat_map(|record| match &record.event {
        Event::CustodyAck { indexes, .. } => indexes.clone(),
        _ => Vec::new(),
    });
    assert_eq!(acknowledged.flatten().collect::<BTreeSet<_>>().len(), 64);
}

/// Commonware: padding was not canonical. Monad: one root decoded to different payloads.
#[test]
fn every_inconsistent_encoding_is_invalid_everywhere_and_for_latecomers() {
    for flaw in ["one-bad-chunk", "bad-parity", "spliced", "false-length", "dirty-padding"] {
        let rest = format!(
            "[blocks]\nlist = [{{ slot = 0, size_mb = 0.1, conduct = {{ inconsistent = '{flaw}' }} }}]
             [[events]]\nat_s = -1\ndo = 'kill'\nwho = {{ count = 2 }}\nfor_s = 20"
        );
        let outcome = run(plan(16, &rest)).holds(&["P3a", "P3c", "P3d"]);
        for &validator in outcome.remains.keys() {
            let last = outcome.answers(validator, 0).pop().map(|(_, answer)| answer);
            assert_eq!(last, Some(Answer::Invalid), "{flaw} at {validator}");
        }
    }
}

/// Polkadot: the holders of the systematic chunks were a hotspot.
#[test]
fn upload_follows_capacity() {
    let outcome = run(plan(48, "[blocks]\ncount = 2\nsize_mb = 1")).holds(&["P2a"]);
    assert!(outcome.summary.busiest_uplink_to_median.unwrap() <= 2.0);
}
