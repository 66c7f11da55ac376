//! Schedules and receipts of validator sets that have several proposers in a slot.

use std::collections::BTreeSet;
use std::sync::Arc;

use swell_codec::Commitment;
use swell_types::*;

fn key(nth: usize) -> SecretKey {
    SecretKey::from_bytes([nth as u8 + 1; 32])
}

fn roster(stakes: &[u64]) -> Roster {
    let validator = |(nth, &stake)| Validator {
        key: key(nth).public(),
        address: None,
        stake,
        up_mbps: None,
        down_mbps: None,
        region: None,
    };
    Roster::new(stakes.iter().enumerate().map(validator).collect()).unwrap()
}

fn epoch(schedule: impl Schedule + 'static, per_slot: &str) -> Epoch {
    Epoch::first(0, roster(&[1; 4]), [0; 32], Arc::new(schedule))
        .with_proposers_per_slot(per_slot.parse().unwrap())
}

fn keys<const N: usize>(positions: [usize; N]) -> [PublicKey; N] {
    positions.map(|nth| key(nth).public())
}

#[test]
fn proposers_are_drawn_by_stake_without_replacement() {
    let stakes = [5, 0, 3, 1, 1];
    let (schedule, slots) = (StakeWeighted::new(&roster(&stakes), [7; 32]), 40_000);
    let mut counts = [[0; 5]; 5];
    for slot in 0..slots {
        let drawn = schedule.proposers(slot, 9);
        assert_eq!(BTreeSet::from_iter(&drawn), BTreeSet::from([&0, &2, &3, &4]));
        assert_eq!((drawn.len(), &drawn[..2]), (4, &schedule.proposers(slot, 2)[..]));
        counts[drawn[0]][drawn[1]] += 1;
    }
    for (first, second) in (0..5).flat_map(|first| (0..5).map(move |second| (first, second))) {
        let [a, b] = [stakes[first], stakes[second]].map(|stake| stake as f64);
        let chance = if first == second { 0.0 } else { a / 10.0 * b / (10.0 - a) };
        assert!((f64::from(counts[first][second]) / slots as f64 - chance).abs() < 0.01);
    }
}

#[test]
fn a_list_gives_each_slot_its_next_entries() {
    let listed = epoch(Listed(vec![0, 1, 2, 3, 3]), "2");
    assert_eq!(listed.proposers(1), keys([2, 3]));
    assert_eq!(listed.proposers(2), keys([3, 0]));
    assert_eq!(listed.proposers(4), keys([3]));
    assert_eq!(listed.proposers(Slot::MAX), keys([0, 1]));
    assert_eq!(listed.schedules(1, &key(0).public()), Some(false));
    let everybody = epoch(Listed(Vec::new()), "all").ending_with(9);
    assert_eq!(everybody.proposers(9), keys([0, 1, 2, 3]));
    assert!(!everybody.may_propose(9, &key(4).public()) && everybody.proposers(10).is_empty());
}

#[test]
fn only_a_count_other_than_one_changes_the_fingerprint() {
    let plain = Epoch::first(0, roster(&[1; 4]), [0; 32], Arc::new(Told)).fingerprint();
    let prints = ["1", "2", "4", "all"].map(|count| epoch(Told, count).fingerprint());
    assert_eq!((prints[0], BTreeSet::from(prints).len()), (plain, 4));
    for wrong in ["0", "257", "-1", "some", ""] {
        assert!(wrong.parse::<ProposersPerSlot>().is_err());
    }
}

#[test]
fn the_chain_names_as_many_proposers_as_a_slot_may_have() {
    let config = Config::new(ChainId::named("test"), key(0), [0; 32]);
    let mut members = Membership::new(Time::ZERO, &config, Arc::new(epoch(Told, "2")), 5);
    let [a, b, c] = keys([0, 1, 2]);
    assert!(members.name(5, b) && !members.name(5, b));
    assert_eq!([a, b].map(|key| members.has_slot(5, &key)), [None, Some(true)]);
    assert!(members.name(5, a) && members.is_my_slot(5));
    assert_eq!(members.may_name(5, c), Err(ProposerError::Taken(5)));
    assert_eq!((members.has_slot(5, &c), members.proposers(5)), (Some(false), vec![b, a]));
}

#[test]
fn a_proposer_cannot_reuse_the_receipts_for_anothers_block() {
    let (chain, epoch) = (ChainId::named("test"), epoch(Listed(Vec::new()), "all"));
    let commitment = Commitment::new(9, [1; 32]).unwrap();
    let [own, copy] = [0, 1].map(|nth| Header::sign(&chain, &key(nth), 3, commitment));
    let receipts = |binding: Binding| {
        let chunks = IndexSet::from(0..commitment.layout().k());
        Vec::from([2, 3].map(|nth| binding.sign(&chain, &key(nth), own.id(), chunks.clone())))
    };
    let verify =
        |header, binding| Certificate::new(header, receipts(binding)).verify(&chain, &epoch);
    assert_eq!(verify(own, Binding::Proposer), Ok(()));
    let refused = Err(BadCertificate::Receipt(key(2).public()));
    assert_eq!(verify(copy, Binding::Proposer), refused);
    assert_eq!(verify(own, Binding::Slot), refused);
}
