//! What passes between custody's files and the signer's record, and what a node says before it has either.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::Commitment;
use swell_protocol::custody::DiskNews;
use swell_protocol::*;

fn started(follows_clock: bool) -> (Swarm, ChainId, [SecretKey; 2]) {
    let (chain, keys) = (ChainId::named("test"), [1, 2].map(|it| SecretKey::from_bytes([it; 32])));
    let validator = |key: &SecretKey| {
        let (address, up_mbps, down_mbps, region) = Default::default();
        Validator { key: key.public(), stake: 1, address, up_mbps, down_mbps, region }
    };
    let roster = Roster::new(keys.iter().map(validator).collect()).unwrap();
    let epoch = Epoch::first(0, roster, [0; 32], Arc::new(Listed(vec![1])));
    let config = Config {
        slots_follow_clock: follows_clock,
        ..Config::new(chain, keys[0].clone(), [0; 32])
    };
    (Swarm::new(config, Tuning::default(), epoch.into(), 50, Time::ZERO), chain, keys)
}

#[test]
fn a_node_that_has_heard_nobody_refuses_no_slot_for_good() {
    let refusal =
        |follows_clock, slot| started(follows_clock).0.may_publish(Time::ZERO, slot, 1, None);
    for (follows_clock, slot) in [(false, 3000), (false, 50), (false, 49), (true, 50)] {
        assert_eq!(refusal(follows_clock, slot), Err(PublishError::CatchingUp));
    }
}

/// A crash can take a span that was waiting to be written, and leave its header in custody.
#[test]
fn an_old_header_in_custody_enters_the_witness_record_at_the_start() {
    let (mut swarm, chain, keys) = started(true);
    let commitment = Commitment::new(9, [1; 32]).unwrap();
    let header = Header::sign(&chain, &keys[1], 5, commitment);
    let claims = vec![(Claim::Published { header }, Duration::ZERO)];
    let restored =
        Restored { commitment, claims, chunks: (0..1).into(), unsynced: IndexSet::EMPTY };
    swarm.handle(Time::ZERO, DiskNews::Restored(restored.into()).into());
    swarm.poll_transmit(Time::ZERO + Duration::from_secs(2));
    let mut outputs = std::iter::from_fn(|| swarm.poll_output());
    assert!(outputs.any(|it| matches!(it, Output::Witnessed(spans) if spans == [[header; 2]])));
}
