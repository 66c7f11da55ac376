//! Aggregate certificates: their size and cost, and what they refuse.

use std::sync::Arc;
use std::time::{Duration, Instant};

use blst::min_sig as bls;
use swell_codec::Commitment;
use swell_types::*;

fn key(nth: usize) -> SecretKey {
    SecretKey::from_bytes(*blake3::hash(&nth.to_be_bytes()).as_bytes())
}

fn keyless(size: usize) -> Roster {
    let validator = |nth| Validator {
        key: key(nth).public(),
        address: None,
        stake: 1,
        up_mbps: None,
        down_mbps: None,
        region: None,
    };
    Roster::new((0..size).map(validator).collect()).unwrap()
}

fn bls_keys(size: usize) -> impl Iterator<Item = (PublicKey, BlsKey)> {
    (0..size).map(|nth| (key(nth).public(), key(nth).bls().public()))
}

/// Validators 0 and 1 propose in every slot.
fn epoch_of(roster: Roster, seed: u8) -> Epoch {
    Epoch::first(0, roster, [seed; 32], Arc::new(Listed(vec![0, 1])))
        .with_proposers_per_slot("2".parse().unwrap())
}

fn epoch(size: usize, seed: u8) -> Epoch {
    epoch_of(keyless(size).with_bls_keys(bls_keys(size)).unwrap(), seed)
}

fn chain() -> ChainId {
    ChainId::named("test")
}

fn commitment(byte: u8) -> Commitment {
    swell_codec::encode(vec![byte; 100].into()).unwrap().commitment()
}

fn header(proposer: usize, slot: Slot, byte: u8) -> Header {
    Header::sign(&chain(), &key(proposer), slot, commitment(byte))
}

fn share(epoch: &Epoch, header: &Header, nth: usize) -> Option<Aggregate> {
    let signer = epoch.find(&key(nth).public())?;
    Aggregate::sign(&chain(), epoch, header.id(), signer, &key(nth).bls())
}

fn sum(epoch: &Epoch, header: &Header, signers: impl IntoIterator<Item = usize>) -> Aggregate {
    let shares = Vec::from_iter(signers.into_iter().map(|nth| share(epoch, header, nth).unwrap()));
    Aggregate::sum(shares.iter()).unwrap()
}

fn certificate(header: Header, aggregate: Aggregate) -> AnyCertificate {
    AnyCertificate::Aggregate(Arc::new(AggregateCertificate { header, aggregate }))
}

#[test]
#[expect(clippy::disallowed_methods, reason = "it times the verification")]
fn at_a_thousand_validators_it_is_under_600_bytes_and_verifies_in_under_5_ms() {
    let (epoch, header) = (epoch(1000, 0), header(0, 7, 1));
    // No encoding can shorten a set of signers that is this ragged.
    let signers = (0..1000).filter(|&nth| key(nth).to_bytes()[0] < 180);
    let made = certificate(header, sum(&epoch, &header, signers));
    let bytes = made.to_bytes();
    let read_and_verify = |_| {
        let start = Instant::now();
        let read = AnyCertificate::from_bytes(&bytes).unwrap();
        assert_eq!(read.verify(&chain(), &epoch), Ok(Threshold::TwoThirds));
        start.elapsed()
    };
    // The quickest is the one that other programs have disturbed least.
    let time = (0..50).map(read_and_verify).min().unwrap();
    println!("{} bytes, {time:?}", bytes.len());
    assert!(bytes.len() < 600 && time < Duration::from_millis(5));
    let json = serde_json::to_string(&made).unwrap();
    assert_eq!(serde_json::from_str::<AnyCertificate>(&json).unwrap(), made);
}

#[test]
fn the_thresholds_are_strict_and_the_proposer_counts_only_towards_two_thirds() {
    let (epoch, header) = (epoch(6, 0), header(0, 7, 1));
    let met =
        |signers| certificate(header, sum(&epoch, &header, signers)).verify(&chain(), &epoch).ok();
    let (third, most) = (Some(Threshold::OneThird), Some(Threshold::TwoThirds));
    assert_eq!(
        [1..3, 0..3, 1..4, 0..4, 1..5, 0..5].map(met),
        [None, None, third, third, third, most]
    );
}

#[test]
fn a_forged_aggregate_is_refused() {
    let (epoch, header) = (epoch(6, 0), header(0, 7, 1));
    let good = sum(&epoch, &header, 1..4);
    let mut infinity = BlsSignature([0; 48]);
    infinity.0[0] = 0xc0;
    for aggregate in [
        Aggregate { signers: (1..5).into(), ..good.clone() },
        Aggregate { signers: (2..5).into(), ..good.clone() },
        Aggregate { signers: [1, 2, 3, 6].into_iter().collect(), ..good.clone() },
        Aggregate { signature: sum(&epoch, &header, [1, 1, 2]).signature, ..good.clone() },
        Aggregate { signature: infinity, ..good.clone() },
        Aggregate { signature: BlsSignature([0xff; 48]), ..good.clone() },
    ] {
        let verdict = certificate(header, aggregate).verify(&chain(), &epoch);
        assert_eq!(verdict, Err(BadCertificate::Aggregate));
    }
    let out_of_turn = self::header(5, 7, 1);
    let signed = certificate(out_of_turn, sum(&epoch, &out_of_turn, 0..6));
    assert_eq!(signed.verify(&chain(), &epoch), Err(BadCertificate::Header));
}

#[test]
fn an_aggregate_cannot_be_replayed_for_another_block_chain_or_validator_set() {
    let (epoch, other_set, other_chain) = (epoch(6, 0), epoch(6, 1), ChainId::named("other"));
    let good = sum(&epoch, &header(0, 7, 1), 0..6);
    let refused = Err(BadCertificate::Aggregate);
    for other in [header(1, 7, 1), header(0, 8, 1), header(0, 7, 2)] {
        assert_eq!(certificate(other, good.clone()).verify(&chain(), &epoch), refused);
    }
    let elsewhere = Header::sign(&other_chain, &key(0), 7, commitment(1));
    assert_eq!(certificate(elsewhere, good.clone()).verify(&other_chain, &epoch), refused);
    for set in [epoch.fingerprint(), other_set.fingerprint()] {
        let moved = certificate(header(0, 7, 1), Aggregate { set, ..good.clone() });
        assert_eq!(moved.verify(&chain(), &other_set), refused);
    }
}

#[test]
fn a_roster_refuses_a_rogue_key_a_copied_key_and_the_identity() {
    let (own, victim) = (key(3).bls().public(), key(1).bls().public());
    let point = |bytes: &[u8]| bls::PublicKey::uncompress(bytes).unwrap();
    // The sum of this key and the victim's is one whose secret validator 3 has.
    let mut rogue = bls::AggregatePublicKey::from_public_key(&point(&own.key));
    rogue.sub_aggregate(&bls::AggregatePublicKey::from_public_key(&point(&victim.key)));
    let mut identity = BlsKey { key: [0; 96], proof: BlsSignature([0; 48]) };
    (identity.key[0], identity.proof.0[0]) = (0xc0, 0xc0);
    for bad in [BlsKey { key: rogue.to_public_key().compress(), ..own }, victim, identity] {
        let roster = keyless(4).with_bls_keys(bls_keys(3).chain([(key(3).public(), bad)]));
        assert_eq!(roster.unwrap_err(), RosterError::BadBlsKey(3));
    }
}

#[test]
fn a_set_in_which_one_validator_has_no_bls_key_is_as_if_none_had() {
    let partly = epoch_of(keyless(4).with_bls_keys(bls_keys(3)).unwrap(), 0);
    assert_eq!(partly.fingerprint(), epoch_of(keyless(4), 0).fingerprint());
    assert_ne!(partly.fingerprint(), epoch(4, 0).fingerprint());
    assert_eq!(share(&partly, &header(0, 7, 1), 2), None);
}
