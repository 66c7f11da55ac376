//! Certificates on request, where the asker is not linked to everybody.

use std::ops::Range;
use std::sync::Arc;

use super::network::Network;
use super::node::News;
use crate::fixture::*;
use crate::quorum::SMALL_SET;
use crate::{AnyCertificate, Epoch, Input, Listed, PeerId, Roster, Threshold};

const SIZE: usize = SMALL_SET + 12;

/// How many tenths of a second a proposer and a bystander wait for two thirds, once the block has spread.
fn gather(spoil: impl FnOnce(&mut Network)) -> [usize; 2] {
    let keys =
        (0..SIZE as u32).map(|it| key(PeerId(it))).map(|key| (key.public(), key.bls().public()));
    let roster = Roster::new(validators(0..SIZE as u32)).unwrap().with_bls_keys(keys).unwrap();
    let epoch =
        Arc::new(Epoch::first(0, roster, [0; 32], Arc::new(Listed(vec![PROPOSER.index()]))));
    let (mut network, block) = (Network::with(SIZE, epoch.clone()), Sample::new(SLOT, 4));
    network.run(ms(4100));
    network.publish(PROPOSER.index(), &block);
    network.run(ms(1000));
    spoil(&mut network);
    [PROPOSER.index(), SIZE - 2].map(|asker| {
        let waited = (0..100).position(|_| {
            network.handle(
                asker,
                Input::WantCertificate(Box::new(block.header), Threshold::TwoThirds),
            );
            network.run(ms(100));
            network.certificates.iter().any(|(node, _)| *node == asker)
        });
        for (_, certificate) in &network.certificates {
            assert_eq!(certificate.verify(&config(ME).chain, &epoch), Ok(Threshold::TwoThirds));
            assert!(
                network.down.iter().all(|&it| !certificate.signers(&epoch).contains(it as u32))
            );
        }
        1 + waited.expect("no certificate in 10 s")
    })
}

#[test]
fn collectors_give_any_validator_two_thirds_within_half_a_second() {
    let waited = gather(|_| ());
    assert!(waited.iter().all(|&tenths| tenths <= 5), "{waited:?}");
}

#[test]
fn validators_that_forge_their_shares_or_are_down_only_cost_time() {
    let waited = gather(|network| {
        network.forgers = (7..SIZE).step_by(8).collect();
        network.down = (3..SIZE).step_by(8).collect();
    });
    assert!(waited.iter().all(|&tenths| tenths <= 50), "{waited:?}");
}

/// So many validators, of which those that pass the test have no address.
pub(super) fn behind_nat(
    size: usize,
    is_hidden: impl Fn(usize) -> bool,
    has_bls_keys: bool,
) -> Roster {
    let mut list = validators(0..size as u32);
    (0..size).filter(|&it| is_hidden(it)).for_each(|it| list[it].address = None);
    let keys =
        (0..size as u32).map(|it| key(PeerId(it))).map(|it| (it.public(), it.bls().public()));
    let roster = Roster::new(list).unwrap();
    if has_bls_keys { roster.with_bls_keys(keys).unwrap() } else { roster }
}

/// A network in which all that are not `down` hold a block.
fn holding(roster: Roster, down: Range<usize>) -> (Network, Sample) {
    let (size, schedule) = (roster.validators().len(), Arc::new(Listed(vec![PROPOSER.index()])));
    let mut network = Network::with(size, Arc::new(Epoch::first(0, roster, [0; 32], schedule)));
    let block = Sample::new(SLOT, 4);
    network.down = down.collect();
    network.run(ms(8000));
    network.publish(PROPOSER.index(), &block);
    network.run(ms(4000));
    for node in 0..size {
        let is_done = network.has(node, &block) || network.down.contains(&node);
        assert!(is_done || (0..6).any(|_| network.fetch(node, &block).is_some()), "{node}");
    }
    (network, block)
}

/// True if a client gets two thirds within the 5 s that it waits by default.
fn gets_two_thirds(network: &mut Network, asker: usize, block: &Sample) -> bool {
    (0..10).any(|_| {
        network.handle(asker, Input::WantCertificate(block.header.into(), Threshold::TwoThirds));
        network.run(ms(500));
        let verify = |it: &AnyCertificate| it.verify(&config(ME).chain, &network.epochs[0]);
        let mut own = network.certificates.iter().filter(|(node, _)| *node == asker);
        own.any(|(_, it)| verify(it) == Ok(Threshold::TwoThirds))
    })
}

#[test]
fn a_validator_behind_nat_gathers_receipts_though_only_one_other_has_an_address() {
    for hub in [0, PROPOSER.index()] {
        let (mut network, block) = holding(behind_nat(12, |it| it != hub, false), 0..0);
        for asker in [11, PROPOSER.index()] {
            assert!(gets_two_thirds(&mut network, asker, &block), "{asker} behind {hub}");
        }
    }
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_block_of_the_last_epoch_is_certified_with_half_behind_nat_and_three_in_ten_down() {
    let roster = || behind_nat(200, |it| it % 20 >= 10, true);
    let (mut network, block) = holding(roster(), 140..200);
    let schedule = Arc::new(Listed(vec![PROPOSER.index()]));
    let next = Arc::new(network.epochs[0].next(SLOT + 2, roster(), [1; 32], schedule));
    (0..200).for_each(|node| network.handle(node, News::Epoch(next.clone())));
    for slot in SLOT + 1..SLOT + 9 {
        network.begin_slot(slot);
        network.run(ms(6000));
    }
    for asker in [2, 19, 3] {
        assert!(gets_two_thirds(&mut network, asker, &block), "{asker}");
    }
}
