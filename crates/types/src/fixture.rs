//! What the unit tests of this crate and of the live path share. It is no part of the API.
//!
//! Every hundredth slot is validator 0's, and validator 1 has all the others.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::Commitment;

use crate::*;

/// Late enough for every bucket to have filled.
pub const START: Time = Time::from_nanos(1_000_000_000_000);
/// The least step of time, for testing both sides of a limit.
pub const NANO: Duration = Duration::from_nanos(1);
pub const ME: PeerId = PeerId(0);
pub const PROPOSER: PeerId = PeerId(1);
/// The slot in which a world begins. It is far from this node's turns.
pub const SLOT: Slot = 1050;
pub const MY_SLOT: Slot = 1000;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn set(range: std::ops::Range<u32>) -> IndexSet {
    range.into()
}

pub fn key(peer: PeerId) -> SecretKey {
    SecretKey::from_bytes(*blake3::hash(&peer.0.to_be_bytes()).as_bytes())
}

pub fn config(peer: PeerId) -> Config {
    Config::new(ChainId::named("test"), key(peer), [peer.0 as u8; 32])
}

pub fn validators(numbers: std::ops::Range<u32>) -> Vec<Validator> {
    let validator = |number| Validator {
        key: key(PeerId(number)).public(),
        address: Some("host:1".into()),
        stake: 1,
        up_mbps: None,
        down_mbps: None,
        region: None,
    };
    numbers.map(validator).collect()
}

pub fn epoch(validators: Vec<Validator>) -> Arc<Epoch> {
    let schedule = Listed((0..100).map(|slot| usize::from(slot > 0)).collect());
    Arc::new(Epoch::first(0, Roster::new(validators).unwrap(), [0; 32], Arc::new(schedule)))
}

/// The header of a block that has no bytes behind it. Another `tag` gives another root.
pub fn header_by(signer: PeerId, slot: Slot, block_bytes: u64, tag: u8) -> Header {
    let commitment = Commitment::new(block_bytes, [tag; 32]).unwrap();
    Header::sign(&config(signer).chain, &key(signer), slot, commitment)
}

pub fn proposer_of(slot: Slot) -> PeerId {
    if slot.is_multiple_of(100) { ME } else { PROPOSER }
}

/// Such a header from the slot's proposer, with k = 32 and a root that no other slot has.
pub fn header(slot: Slot) -> Header {
    header_by(proposer_of(slot), slot, slot % 2000, 0)
}

pub fn sorted<T: Ord>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort();
    items
}

/// Announces an epoch in which the validator at `position` has every slot.
pub fn add_epoch(
    members: &mut Membership,
    first: Slot,
    list: Vec<Validator>,
    position: usize,
) -> Arc<Epoch> {
    let (roster, newest) = (Roster::new(list).unwrap(), members.epochs().last().unwrap());
    let epoch = Arc::new(newest.next(first, roster, [1; 32], Arc::new(Listed(vec![position]))));
    assert!(members.add_epoch(&epoch));
    epoch
}

/// Validator 0's membership, and its first epoch.
#[cfg(test)]
pub struct World {
    pub members: Membership,
    pub epoch: Arc<Epoch>,
}

#[cfg(test)]
impl World {
    pub fn new(size: u32) -> Self {
        Self::with(config(ME), epoch(validators(0..size)), SLOT)
    }

    pub fn with(config: Config, epoch: Arc<Epoch>, slot: Slot) -> Self {
        Self { members: Membership::new(START, &config, epoch.clone(), slot), epoch }
    }

    pub fn begin_slot(&mut self, slot: Slot) {
        assert!(self.members.begin_slot(START, slot));
    }

    pub fn add_epoch(&mut self, first: Slot, list: Vec<Validator>, position: usize) -> Arc<Epoch> {
        add_epoch(&mut self.members, first, list, position)
    }
}
