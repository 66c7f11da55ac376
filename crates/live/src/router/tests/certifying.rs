//! Aggregate certificates in a set so large that nobody is linked to everybody.

use std::sync::Arc;

use super::network::Network;
use crate::fixture::*;
use crate::quorum::SMALL_SET;
use crate::{Epoch, Input, Listed, PeerId, Roster, Threshold};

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
