//! Workloads keep the scenario's word.

use std::collections::HashSet;

use super::*;
use crate::plan::Overrides;
use crate::scenario::Scenario;

fn plan(size_mb: f64, items: &str) -> Plan {
    let text = format!(
        "validators = {{ count = 20, classes = [{{ name = 'all', mbps = 10 }}] }}
         blocks = {{ count = 4, size_mb = {size_mb}, items = {{ {items} }} }}"
    );
    Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap()
}

fn megabytes(items: &[Bytes]) -> f64 {
    items.iter().map(Bytes::len).sum::<usize>() as f64 / 1e6
}

#[track_caller]
fn assert_near(value: f64, wanted: f64, within: f64) {
    assert!((value - wanted).abs() <= within, "{value} is not {wanted}");
}

#[test]
fn a_block_is_its_items_with_a_length_before_each() {
    for size_mb in [0.0, 0.000_004, 0.000_005, 0.001, 4.0] {
        let block = &plan(size_mb, "").blocks[0];
        let Workload { bytes, mut items, .. } = block.workload(0).unwrap();
        assert_eq!((bytes.len(), &bytes), (block.size_bytes, &block.bytes(0).into()));
        items.sort_by_key(|item| item.place);
        let framed =
            |item: &Item| [&(item.bytes.len() as u32).to_be_bytes(), &item.bytes[..]].concat();
        let joined: Vec<_> = items.iter().flat_map(framed).collect();
        assert!(bytes.starts_with(&joined) && bytes.len() - joined.len() <= LENGTH_BYTES);
    }
    let items = plan(4.0, "").blocks[0].workload(0).unwrap().items;
    let below = |size| items.iter().filter(|item| item.bytes.len() <= size).count() as f64;
    assert_near(below(250) / items.len() as f64, 0.5, 0.02);
    assert_near(below(680) / items.len() as f64, 0.84, 0.02);
}

#[test]
fn all_goes_ahead_evenly_but_for_the_last_round_and_in_another_order() {
    let block = &plan(2.4, "ahead = true, unused = 0.5").blocks[0];
    let (rounds, workload) = (block.rounds(), block.workload(0).unwrap());
    let leads_ms: Vec<_> = rounds.iter().map(|&at| (block.at - at).as_millis()).collect();
    assert_eq!((leads_ms.len(), leads_ms[0], leads_ms[22]), (23, 5750, 250));
    let batches: Vec<_> = (0..23).map(|round| workload.ahead(round)).collect();
    batches.iter().for_each(|batch| assert_near(megabytes(&batch.items), 0.15, 0.02));
    let unused_bytes: u64 = batches.iter().map(|batch| batch.unused_bytes).sum();
    assert_near(unused_bytes as f64, 1.15e6, 0.05e6);
    assert!(!workload.items.iter().filter_map(|item| item.place).is_sorted());

    let early = plan(2.4, "ahead = true, cut_off_ms = 1000").blocks[0].workload(0).unwrap();
    assert!(!early.ahead(19).items.is_empty() && early.ahead(20).items.is_empty());
}

#[test]
fn each_validator_lacks_its_own_share_of_what_is_public() {
    let plan = plan(4.0, "public = 0.7, miss = 0.02, empty_caches = 0.1, ahead = true");
    let block = plan.blocks.iter().find(|block| (2..18).contains(&block.proposer)).unwrap();
    let workload = block.workload(0).unwrap();
    let known =
        |v| -> Vec<_> { (0..23).flat_map(|round| workload.known(&plan, v, round)).collect() };
    let public = known(block.proposer);
    assert_near(megabytes(&public), 2.8, 0.1);
    let lacked = |v| &HashSet::<_>::from_iter(public.clone()) - &HashSet::from_iter(known(v));
    assert_near(lacked(18).len() as f64 / public.len() as f64, 0.02, 0.005);
    assert!(lacked(18).intersection(&lacked(19)).count() < lacked(18).len() / 10);
    assert_eq!((0..20).filter(|&v| known(v).is_empty()).count(), 2);
    let ahead: Vec<_> = (0..23).flat_map(|round| workload.ahead(round).items).collect();
    assert!(HashSet::<_>::from_iter(&public).is_disjoint(&HashSet::from_iter(&ahead)));
}

#[test]
fn zstd_leaves_the_share_that_was_asked_for() {
    for (items, left) in [
        ("", 1.0),
        ("compress_to = 0.8", 0.8),
        ("compress_to = 0.55", 0.55),
        ("compress_to = 0.3", 0.3),
    ] {
        let bytes = plan(2.0, items).blocks[0].bytes(0);
        assert_near(zstd::bulk::compress(&bytes, 1).unwrap().len() as f64 / 2e6, left, 0.015);
    }
}

#[test]
fn plain_blocks_may_alternate_with_them() {
    let plan = plan(0.1, "one_in = 2, ahead = true");
    let ahead: Vec<_> = plan.blocks.iter().map(Block::goes_ahead).collect();
    assert_eq!(ahead, [true, false, true, false]);
}

#[test]
fn blocks_take_a_file_in_turn_and_share_only_the_items_where_they_meet() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let source = plan(0.025, "").blocks[0].bytes(0);
    std::fs::write(&file, &source).unwrap();
    let plan = plan(0.02, &format!("file = {:?}", file.path()));
    assert_eq!(plan.blocks[0].bytes(0)[..10_000], source[..10_000]);
    let items: Vec<_> = plan.blocks.iter().flat_map(|b| b.workload(0).unwrap().items).collect();
    let distinct: HashSet<_> = items.iter().map(|item| &item.bytes).collect();
    assert!(items.len() - distinct.len() < plan.blocks.len());

    std::fs::write(&file, &source[..source.len() - 1]).unwrap();
    assert!(plan.check_files().unwrap_err().to_string().contains("it is not items"));
}
