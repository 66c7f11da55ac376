//! P3c is owed only if k chunks of an inconsistent block get out, so every chunk that does must count.

use std::collections::BTreeSet;
use std::path::Path;

use swell_lab::adversary::Probe;
use swell_lab::chain::Chain;
use swell_lab::check::{Status, check};
use swell_lab::history::{Event, History};
use swell_lab::plan::{Action, Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::wire::{Hop, Message, Packet, Piece, PieceId};
use swell_protocol::{Header, Input, PeerId, Swarm, Time, live};

use crate::harness::{Meddler, add_step, plan, run, run_meddled};

const INCONSISTENT: &str =
    "[blocks]\nlist = [{ slot = 0, size_mb = 0.3, conduct = { inconsistent = 'spliced' } }]";

/// How many distinct chunks were recorded at any node by this time, and k.
fn reached(history: &History, until_s: f64) -> (usize, usize) {
    let (mut chunks, mut needed) = (BTreeSet::new(), 0);
    for record in history.records.iter().filter(|record| record.t_s <= until_s) {
        match &record.event {
            Event::Reached { indexes, .. } => chunks.extend(indexes.iter().cloned().flatten()),
            Event::PubRoot { k, .. } => needed = *k as usize,
            _ => {}
        }
    }
    (chunks.len(), needed)
}

#[test]
fn chunks_that_are_on_their_way_when_the_proposer_dies_count() {
    let mut plan = plan(8, INCONSISTENT);
    let (proposer, dies_s) = (plan.blocks[0].proposer, plan.blocks[0].at.as_secs_f64() + 0.3);
    add_step(&mut plan, 0.3, proposer, Action::Kill);
    let history = run(plan).history;
    let [then, later] = [dies_s + 0.05, f64::INFINITY].map(|t_s| reached(&history, t_s).0);
    assert!(then < later, "{then} {later}");
}

#[test]
fn so_does_a_chunk_that_comes_before_its_header() {
    let plan = plan(8, INCONSISTENT);
    let chain = Chain::of(&plan);
    let config = chain.config(&plan, 0, [0; 32]);
    let block = swell_codec::encode(vec![1; 10_000].into()).unwrap();
    let (header, root) = (
        Header::sign(&config.chain, &config.key, 0, block.commitment()),
        block.commitment().root(),
    );
    let probe = Probe::new(1);
    let mut node = probe.wrap(Box::new(Swarm::new(
        config,
        Default::default(),
        chain.epochs[0].clone(),
        0,
        Time::ZERO,
    )));
    probe.watch(root);
    for (alias, index) in [(5, 3), (6, 4)] {
        let (id, bytes) = (PieceId::Chunk(index), block.chunk_bytes(index.into()));
        let piece = Some(Piece { alias, id, hop: Hop::Seed, bytes, hashed: None });
        node.handle(
            Time::ZERO,
            Input::Live(live::Input::Packet(PeerId(1), Packet { piece, ..Packet::default() })),
        );
    }
    let messages = vec![(0, Message::Announce(5, header.into()))];
    node.handle(
        Time::ZERO,
        Input::Live(live::Input::Packet(PeerId(1), Packet { messages, ..Packet::default() })),
    );
    assert_eq!(probe.take_reached(root), Some([3].into()));
}

/// A validator that can send only every fourth chunk, which is k/2 in all, whatever the protocol's timing.
struct FewChunks;

impl Meddler for FewChunks {
    fn packet(&mut self, _: PeerId, mut packet: Packet) -> Vec<Packet> {
        packet.piece.take_if(|piece| matches!(piece.id, PieceId::Chunk(index) if index % 4 != 0));
        vec![packet]
    }
}

/// With no record of what came, P3c is owed until the block expires.
#[test]
fn with_no_excuse_p3c_demands_a_verdict_from_under_k_chunks() {
    let path = "../../scenarios/faults/an-inconsistent-block-that-never-leaves.toml";
    let scenario = Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join(path)).unwrap();
    let plan = Plan::resolve(&scenario, Overrides::default()).unwrap();
    let mut history = run_meddled(plan, |_| FewChunks).history;
    let (ever, k) = reached(&history, f64::INFINITY);
    assert!(0 < ever && ever < k && !check(&history).broken(), "{ever} of {k}");
    history.records.retain(|record| !matches!(record.event, Event::Reached { .. }));
    assert_eq!(check(&history).get("P3c").unwrap().status(), Status::Broken);
}
