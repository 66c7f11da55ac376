use super::*;
use crate::{PublicKey, Roster, Told, Validator};

const ME: Option<PeerId> = Some(PeerId(0));

fn epoch(stakes: impl IntoIterator<Item = u64>) -> Arc<Epoch> {
    let validator = |(number, stake): (u32, u64)| Validator {
        key: PublicKey(*blake3::hash(&number.to_be_bytes()).as_bytes()),
        address: None,
        stake,
        up_mbps: None,
        down_mbps: None,
        region: None,
    };
    let roster = Roster::new((0..).zip(stakes).map(validator).collect()).unwrap();
    Arc::new(Epoch::first(0, roster, [0; 32], Arc::new(Told)))
}

#[test]
fn the_thresholds_are_exact() {
    let epoch = epoch([1; 6]);
    let first_to_pass = |test: fn(Weight) -> bool| {
        (0..=6).find(|&count| test(Weight::of(&epoch, (0..count).map(PeerId))))
    };
    assert_eq!(first_to_pass(Weight::includes_honest), Some(3));
    assert_eq!(first_to_pass(Weight::is_majority), Some(4));
    assert_eq!(first_to_pass(Weight::is_quorum), Some(4));
    assert_eq!(first_to_pass(Weight::is_supermajority), Some(5));
}

#[test]
fn a_third_of_the_stake_cannot_raise_the_honest_maximum() {
    let epoch = epoch([2, 1, 1, 2]);
    assert_eq!(honest_max(&epoch, [(PeerId(0), 900), (PeerId(1), 7), (PeerId(2), 5)]), Some(7));
    assert_eq!(honest_max(&epoch, [(PeerId(0), 900)]), None);
}

#[test]
fn a_third_of_the_stake_never_carries_a_sample_and_two_thirds_do_however_many_keys_each_has() {
    for rich in [200, 20] {
        let poor = 300 - u64::from(rich);
        let epoch = epoch((0..300).map(|peer| if peer < rich { 2 * poor } else { rich.into() }));
        for secret in 0..100 {
            let quorum = Quorum::new(&[secret; 32], &epoch, ME);
            assert!(quorum.is_sample_carried(|peer| peer.0 < rich));
            assert!(!quorum.is_sample_carried(|peer| peer.0 >= rich));
        }
    }
}

#[test]
fn a_rich_nodes_sample_is_carried_by_the_honest_and_never_by_a_third() {
    for (own, silent) in [(6, 100), (30, 50), (75, 30), (135, 0), (150, 0)] {
        let epoch = epoch([own].into_iter().chain((own..300).map(|_| 1)));
        for secret in 0..100 {
            let quorum = Quorum::new(&[secret; 32], &epoch, ME);
            assert!(quorum.is_sample_carried(|peer| peer.0 > silent), "{own} of 300");
            assert!(!quorum.is_sample_carried(|peer| peer.0 <= 100), "{own} of 300");
        }
    }
}

#[test]
fn a_set_that_changes_little_keeps_its_sample_and_another_secret_does_not() {
    let first = |secret, size| {
        let quorum = Quorum::new(&[secret; 32], &epoch(vec![1; size]), ME);
        Vec::from_iter(quorum.candidates().iter().copied().filter(|peer| peer.0 < 300).take(24))
    };
    assert!(first(1, 300) == first(1, 310) && first(1, 300) != first(2, 300));
}
