use std::sync::Arc;

use super::job::{Job, Outcome, Work};
use super::pool::{Pool, lane_of};
use crate::fixture::{config, header, key, validators};
use crate::{Aggregate, Epoch, Listed, PeerId, Roster};

fn epoch(size: u32) -> Arc<Epoch> {
    let keys = (0..size).map(|it| key(PeerId(it))).map(|key| (key.public(), key.bls().public()));
    let roster = Roster::new(validators(0..size)).unwrap().with_bls_keys(keys).unwrap();
    Arc::new(Epoch::first(0, roster, [0; 32], Arc::new(Listed(vec![1]))))
}

fn share(epoch: &Epoch, signer: PeerId, slot: u64) -> Aggregate {
    let chain = config(signer).chain;
    Aggregate::sign(&chain, epoch, header(slot).id(), signer, &key(signer).bls()).unwrap()
}

#[test]
fn a_sum_that_fails_names_exactly_the_senders_of_bad_parts() {
    let epoch = epoch(9);
    let run = |liars: &[u32]| {
        let part = |it| (PeerId(it), share(&epoch, PeerId(it), 5 + u64::from(liars.contains(&it))));
        let (chain, work) = (config(PeerId(0)).chain, Work::Certify((0..9).map(part).collect()));
        let done = Job { chain, epoch: epoch.clone(), block: header(5).id(), work }.run();
        assert!(done.liars.iter().map(|it| &it.0).eq(liars));
        matches!(done.outcome, Outcome::Certified(Some(sum)) if sum.signers.len() == 9)
    };
    assert_eq!([run(&[]), run(&[4]), run(&[0, 1, 8])], [true, false, false]);
}

#[test]
fn each_lanes_heaviest_aggregate_is_taken_with_the_single_shares_that_it_lacks() {
    let epoch = epoch(40);
    let (mates, stranger) = (epoch.lanes().members(0), epoch.lanes().members(1)[0]);
    let sum = |signers: &[PeerId]| {
        let shares = Vec::from_iter(signers.iter().map(|&it| share(&epoch, it, 5)));
        Aggregate::sum(shares.iter()).unwrap()
    };
    assert_eq!(lane_of(&sum(&[mates[0], stranger]), &epoch), None);
    let mut pool = Pool::default();
    for (sender, signers) in [(0, 0..3), (1, 2..4), (3, 3..4)] {
        assert!(pool.add(&epoch, 0, (mates[sender], sum(&mates[signers]))));
    }
    assert!(!pool.add(&epoch, 0, (mates[0], sum(&mates[0..2]))));
    assert!(!pool.add(&epoch, 0, (mates[2], Aggregate { set: 1, ..sum(&mates[0..4]) })));
    let senders = |pool: &Pool| Vec::from_iter(pool.select(|_| true).0.iter().map(|it| it.0));
    assert_eq!(senders(&pool), [mates[0], mates[3]]);
    pool.remove(&[mates[0]]);
    assert_eq!(senders(&pool), [mates[1]]);
}
