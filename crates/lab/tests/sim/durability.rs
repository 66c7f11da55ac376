//! Supplies, drains, replaced disks and expiry. Each test plants a bug that one check must catch, in
//! a run that is clean without the bug.

use std::collections::BTreeMap;
use std::path::Path;

use swell_codec::{Chunk, Root};
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::custody::{self, DiskJob, DiskNews};
use swell_protocol::{Claim, Engine, Input, Output, PeerId, Time, ToSave, live};

use crate::harness::{Meddler, plan, run, run_meddled};
use crate::planted::{AcknowledgeBeforeSync, is_caught};

fn shipped(name: &str) -> Plan {
    let path = format!("../../scenarios/custody/{name}.toml");
    let scenario = Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join(path)).unwrap();
    Plan::resolve(&scenario, Overrides::default()).unwrap()
}

#[test]
fn confirming_a_supply_before_the_sync_is_caught() {
    let rest = "[blocks]
        list = [{ slot = 0, size_mb = 0.01, proposer = 1 }]
        [[events]]
        at_s = 6
        do = { slow-disk-ms = 2000 }
        who = { list = [0] }
        for_s = 6
        [[events]]
        at_s = 5
        do = { supply = { blocks = 1, size_mb = 0.02 } }
        who = { list = [0] }
        [[events]]
        at_s = 7
        do = { supply = { blocks = 1, size_mb = 0.02 } }
        who = { list = [0] }
        [[events]]
        at_s = 8
        do = 'power-loss'
        who = { list = [0] }
        for_s = 1";
    is_caught::<AcknowledgeBeforeSync>(plan(4, rest), "P5d");
}

/// Reports a block that it has taken over as saved, and saves nothing. It answers reads from its memory.
#[derive(Default)]
struct DropAdoptedBlocks(BTreeMap<Root, Vec<Chunk>>);

impl Meddler for DropAdoptedBlocks {
    fn output(&mut self, now: Time, output: Output, swarm: &mut dyn Engine) -> Option<Output> {
        if let Output::Disk(DiskJob::Save(save)) = &output
            && save.claims.iter().all(|claim| claim.header().is_none())
            && !save
                .claims
                .iter()
                .any(|it| matches!(it, Claim::Pinned { .. } | Claim::Fetched { .. }))
        {
            self.0.entry(save.commitment.root()).or_default().extend(match &save.chunks {
                ToSave::Pieces(pieces) => pieces.chunks.clone(),
                ToSave::FromBlock(block, indexes) => {
                    indexes.iter().map(|it| block.chunk(it)).collect()
                }
            });
            swarm.handle(now, DiskNews::Saved(save.id, Ok(())).into());
            return None;
        } else if let Output::Disk(DiskJob::Load(root, wanted)) = &output
            && let Some(chunks) = self.0.get(root)
        {
            let read = chunks.iter().filter(|chunk| wanted.contains(chunk.index())).cloned();
            swarm.handle(now, DiskNews::Loaded(*root, Ok(read.collect())).into());
            return None;
        }
        Some(output)
    }
}

#[test]
fn being_ready_without_its_supplied_blocks_is_caught() {
    is_caught::<DropAdoptedBlocks>(shipped("roll"), "P5e");
}

#[test]
fn being_ready_before_its_lanes_are_synced_is_caught() {
    let rest = "[blocks]
        count = 1
        size_mb = 0.05
        [[events]]
        at_s = 7
        do = { slow-disk-ms = 400 }
        [[events]]
        at_s = 8
        do = { replace-disk = {} }";
    is_caught::<AcknowledgeBeforeSync>(plan(5, rest), "P5e");
}

#[test]
fn confirming_a_drained_block_without_keeping_it_is_caught() {
    is_caught::<DropAdoptedBlocks>(shipped("drain"), "P5f");
}

/// Tells the swarm that its chain is a whole retention further on.
#[derive(Default)]
struct RunAhead;

impl Meddler for RunAhead {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        match input {
            Input::Slot(slot) if slot > 3 => swarm.handle(now, Input::Slot(slot + 200)),
            input => swarm.handle(now, input),
        }
    }
}

#[test]
fn saying_expired_within_the_term_is_caught() {
    let rest = "[blocks]
        count = 1
        size_mb = 0.02
        [node]
        slots = 'chain'
        gets_name_slots = true
        [[events]]
        at_s = 20
        do = 'kill'
        disk = 'emptied'
        for_s = 1
        [[events]]
        at_s = 30
        do = 'ask-once'
        [[events]]
        at_s = 650
        do = 'ask-once'";
    is_caught::<RunAhead>(plan(4, rest), "P5g");
}

#[derive(Default)]
struct NeverDelete;

impl Meddler for NeverDelete {
    fn output(&mut self, _: Time, output: Output, _: &mut dyn Engine) -> Option<Output> {
        Some(output).filter(|output| !matches!(output, Output::Disk(DiskJob::Delete(..))))
    }
}

#[test]
fn a_disk_that_never_empties_is_caught() {
    is_caught::<NeverDelete>(shipped("expiry"), "Disk");
}

#[derive(Default)]
struct IgnoreTheDrain;

impl Meddler for IgnoreTheDrain {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        if !matches!(input, Input::Custody(custody::Input::Drain(_))) {
            swarm.handle(now, input);
        }
    }
}

#[test]
fn a_drain_that_never_ends_is_caught() {
    is_caught::<IgnoreTheDrain>(shipped("drain"), "Roll");
}

/// Dials all of these validators as it starts.
struct DialEverybody(std::ops::Range<u32>);

impl Meddler for DialEverybody {
    fn added_output(&mut self) -> Option<Output> {
        self.0.next().map(|peer| Output::Live(live::Output::Dial(PeerId(peer))))
    }
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn an_emptied_node_among_a_thousand_opens_about_as_many_links_as_any_other() {
    run(shipped("emptied-among-1000")).holds(&["Link", "P5e", "Roll"]);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn drains_and_wipes_across_partitions_lose_nothing_among_a_thousand() {
    run(shipped("partitions-among-1000")).holds(&["P2c", "P5d", "P5e", "P5f"]);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn an_emptied_node_that_dials_everybody_is_caught() {
    let rest = "[blocks]
        list = [{ slot = 0, size_mb = 0.01, proposer = 1 }]
        [expect]
        emptied_links = 1.5
        [[events]]
        at_s = 1
        do = { replace-disk = {} }
        who = { list = [0] }";
    let dials = |validator| DialEverybody(if validator == 0 { 1..1000 } else { 0..0 });
    run_meddled(plan(1000, rest), dials).breaks("Link");
}

#[test]
fn a_block_that_the_codec_cannot_encode_is_refused_by_name() {
    let text = "validators = { count = 4, classes = [{ mbps = 10 }] }\nblocks = { size_mb = 300 }";
    let error = Scenario::parse(text).unwrap_err().to_string();
    assert!(error.contains("`blocks.size_mb` is 300") && error.contains("268.435456"), "{error}");
}
