//! Sets, certificates and the lane deal, each against a slow and obvious model.

use std::collections::BTreeSet;
use std::sync::Arc;

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use swell_types::{
    BadCertificate, Certificate, ChainId, Epoch, Header, IndexSet, Listed, PeerId, PublicKey,
    Receipt, Roster, SecretKey, Validator,
};

fn key(nth: usize) -> SecretKey {
    SecretKey::from_bytes([nth as u8; 32])
}

fn validator(key: PublicKey, up_mbps: f64, region: u8) -> Validator {
    let (address, region) = (Some("host:1".into()), Some(region.to_string()));
    Validator { key, address, stake: 1, up_mbps: Some(up_mbps), down_mbps: Some(100.0), region }
}

/// Validator 0 proposes in every slot.
fn epoch(validators: Vec<Validator>, seed: u8) -> Epoch {
    Epoch::first(0, Roster::new(validators).unwrap(), [seed; 32], Arc::new(Listed(vec![0])))
}

fn chain() -> ChainId {
    ChainId::named("test")
}

fn staked(stakes: &[u64]) -> Epoch {
    let entry = |(&stake, nth)| Validator { stake, ..validator(key(nth).public(), 100.0, 0) };
    epoch(stakes.iter().zip(0..).map(entry).collect(), 0)
}

/// For a block with k = 32 and n = 64, of which each signer keeps the first k chunks.
fn certificate(signers: impl IntoIterator<Item = usize>) -> Certificate {
    let commitment = swell_codec::Commitment::new(100, [0; 32]).unwrap();
    let header = Header::sign(&chain(), &key(0), 5, commitment);
    let receipt = |nth| Receipt::sign(&chain(), &key(nth), header.id(), (0..32).into());
    Certificate::new(header, signers.into_iter().map(receipt).collect())
}

#[test]
fn exactly_a_third_of_the_stake_is_not_enough() {
    let epoch = staked(&[1; 9]);
    let too_little = BadCertificate::TooLittleStake { signed: 3, total: 9 };
    assert_eq!(certificate(1..=3).verify(&chain(), &epoch), Err(too_little));
    assert_eq!(certificate(1..=4).verify(&chain(), &epoch), Ok(()));
    assert_eq!(certificate(1..=2).verify(&chain(), &staked(&[u64::MAX; 5])), Ok(()));
}

#[test]
fn entries_with_no_stake_add_neither_stake_nor_margin() {
    let epoch = staked(&[1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    let too_little = BadCertificate::TooLittleStake { signed: 0, total: 2 };
    assert_eq!(certificate(2..=10).verify(&chain(), &epoch), Err(too_little));
    let padded = certificate(1..=10);
    assert_eq!(padded.verify(&chain(), &epoch), Err(BadCertificate::Margin));
    assert_eq!(Certificate { margin: 0, ..padded }.verify(&chain(), &epoch), Ok(()));
}

#[test]
fn every_signer_must_hold_enough_to_rebuild_the_block_alone() {
    let mut short = certificate(1..=8);
    short.receipts[0] = Receipt::sign(&chain(), &key(1), short.header.id(), (33..64).into());
    let refusal = BadCertificate::TooFewChunks(key(1).public());
    assert_eq!(short.verify(&chain(), &staked(&[1; 9])), Err(refusal));
}

#[test]
fn a_certificate_counts_each_other_validator_once() {
    let (epoch, good) = (staked(&[1; 4]), certificate(1..=2));
    assert_eq!(good.verify(&chain(), &epoch), Ok(()));
    assert_eq!(good.verify(&ChainId::named("other"), &epoch), Err(BadCertificate::Header));
    let by =
        |nth, chunks| Receipt::sign(&chain(), &key(nth), good.header.id(), IndexSet::from(chunks));
    let repeated = by(1, 0..64);
    let proposers = by(0, 0..64);
    let strangers = by(99, 0..64);
    let beyond_n = by(3, 0..65);
    let enlarged = Receipt { chunks: (0..64).into(), ..by(3, 0..1) };
    for receipt in [repeated, proposers, strangers, beyond_n, enlarged] {
        let mut bad = good.clone();
        bad.receipts.push(receipt.clone());
        assert_eq!(bad.verify(&chain(), &epoch), Err(BadCertificate::Receipt(receipt.signer)));
    }
}

/// The deal of validators with these uplinks and regions: each lane's positions in that list.
fn deal(links: &[(f64, u8)], seed: u8) -> Vec<Vec<usize>> {
    let validators = links.iter().zip(0u32..).map(|(&(up_mbps, region), nth)| {
        validator(PublicKey(blake3::hash(&nth.to_le_bytes()).into()), up_mbps, region)
    });
    let epoch = epoch(validators.collect(), seed);
    let lanes = epoch.lanes();
    let members = |lane| {
        assert!(lanes.members(lane).iter().all(|&peer| lanes.lane_of(peer) == Some(lane)));
        lanes.members(lane).iter().copied().map(PeerId::index).collect()
    };
    (0..lanes.count()).map(members).collect()
}

fn spread(values: impl Iterator<Item = f64> + Clone) -> f64 {
    values.clone().fold(f64::MIN, f64::max) - values.fold(f64::MAX, f64::min)
}

#[test]
fn lanes_number_the_square_root_up_to_16_and_then_half_of_it_up_to_32() {
    for (validators, lanes) in
        [(1, 1), (2, 1), (7, 1), (8, 2), (16, 4), (100, 10), (1_000, 16), (2_500, 25), (10_000, 32)]
    {
        assert_eq!(deal(&vec![(100.0, 0); validators], 0).len(), lanes, "{validators} validators");
    }
}

#[test]
fn the_seed_changes_the_deal() {
    assert_eq!(deal(&[(100.0, 0); 100], 1), deal(&[(100.0, 0); 100], 1));
    assert_ne!(deal(&[(100.0, 0); 100], 1), deal(&[(100.0, 0); 100], 2));
}

/// From home links to one that is a lie.
fn skewed_mbps() -> impl Strategy<Value = f64> {
    prop_oneof![4 => Just(100.0), 4 => 10.0..500.0, 1 => Just(0.1), 1 => Just(1e6)]
}

proptest! {
    #[test]
    fn a_set_behaves_like_a_btree_set(
        a in btree_set(0..400u32, 0..200),
        b in btree_set(0..200u32, 0..100),
        (start, len, index) in (0..500u32, 0..200u32, 0..600u32),
    ) {
        let [set, other] = [&a, &b].map(|model| model.iter().copied().collect::<IndexSet>());
        let members = |set: &IndexSet| set.iter().collect::<BTreeSet<_>>();
        prop_assert!(set.iter().eq(a.iter().copied()));
        prop_assert!(set.runs().into_iter().flatten().eq(a.iter().copied()));
        prop_assert!(set.runs().windows(2).all(|pair| pair[0].end < pair[1].start));
        prop_assert_eq!((set.len() as usize, set.is_empty()), (a.len(), a.is_empty()));
        prop_assert_eq!(set.end(), a.last().map_or(0, |last| last + 1));
        prop_assert_eq!(members(&set.difference(&other)), &a - &b);
        prop_assert_eq!(members(&other.difference(&set)), &b - &a);
        prop_assert_eq!(members(&set.intersection(&other)), &a & &b);
        prop_assert_eq!(set.first_common(&other), (&a & &b).first().copied());
        prop_assert_eq!(set.difference(&set), IndexSet::default());
        prop_assert_eq!(&serde_json::from_value::<IndexSet>(serde_json::json!(set)).unwrap(), &set);

        let (mut set, mut model) = (other, b);
        prop_assert_eq!(set.contains(index), model.contains(&index));
        prop_assert_eq!(set.insert(index), model.insert(index));
        prop_assert_eq!(set.remove(start), model.remove(&start));
        set.insert_run(start + 1..start + 1 + len);
        set.add_all(&a.iter().copied().collect());
        model.extend((start + 1..start + 1 + len).chain(a));
        prop_assert_eq!(members(&set), model);
    }

    #[test]
    fn a_certificate_verifies_only_if_its_signers_cannot_all_be_liars(
        proposer in 1..40u64,
        others in vec((0..10u64, any::<bool>()), 0..8),
    ) {
        let stakes = Vec::from_iter([proposer].into_iter().chain(others.iter().map(|o| o.0)));
        let (epoch, total) = (staked(&stakes), stakes.iter().sum::<u64>());
        let signers = (1..stakes.len()).filter(|&nth| others[nth - 1].1 && stakes[nth] > 0);
        let signed: u64 = signers.clone().map(|nth| stakes[nth]).sum();
        let certificate = certificate(signers);
        prop_assert_eq!(certificate.signed_stake(&epoch), signed.into());
        prop_assert_eq!(certificate.verify(&chain(), &epoch).is_ok(), 3 * signed > total);
        let is_obtainable = Certificate::is_obtainable(&epoch, PeerId(0));
        prop_assert_eq!(is_obtainable, 3 * (total - proposer) > total);
    }

    #[test]
    fn every_validator_has_one_lane_and_regions_are_spread(
        links in vec((skewed_mbps(), 0..6u8), 1..200),
        seed: u8,
    ) {
        let lanes = deal(&links, seed);
        let mut seated = lanes.concat();
        seated.sort_unstable();
        prop_assert!(seated.into_iter().eq(0..links.len()));
        for region in 0..6 {
            let locals = |lane: &Vec<usize>| lane.iter().filter(|&&nth| links[nth].1 == region).count();
            prop_assert!(spread(lanes.iter().map(|lane| locals(lane) as f64)) <= 1.0);
        }
    }

    #[test]
    fn declared_rates_change_nothing_and_lanes_differ_by_one_member_at_most(
        links in vec((skewed_mbps(), any::<u8>()), 1..300),
        seed: u8,
    ) {
        let lanes = deal(&links, seed);
        let plain: Vec<_> = links.iter().map(|&(_, region)| (100.0, region)).collect();
        prop_assert_eq!(&lanes, &deal(&plain, seed));
        prop_assert!(spread(lanes.iter().map(|lane| lane.len() as f64)) <= 1.0);
        prop_assert!(lanes.iter().all(|lane| lane.len() >= links.len().min(4)), "{lanes:?}");
    }
}
