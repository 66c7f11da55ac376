//! Upstreams keep the records of their followers' pins.
//!
//! A follower is in no validator set, so it has no keepers by stake. On each link it gives its upstream a *name*: a
//! secret that only its key can derive, and that differs for each upstream. The upstream files the link's records under
//! that name, and says so. An upstream that does not answer, such as one of an earlier release, is no keeper.

use std::collections::BTreeMap;

use swell_types::wire::repair::Repair;
use swell_types::{PeerId, PublicKey, Time};

use super::records::Records;
use crate::chain::validator_key;
use crate::cx::Cx;
use crate::ledger::Retention;
use crate::links;

/// Stands in place of the first half of a key. Nobody can find a validator's key that begins so.
const MARK: [u8; 16] = *b"swell 1 follower";
/// Beyond the common room, each place for a follower may add so many records in a retention.
const RESERVE: usize = 256;

/// True if the records of this owner are a follower's.
pub fn is_followers(owner: PublicKey) -> bool {
    owner.0.starts_with(&MARK)
}

/// Asks an upstream to keep this follower's records.
pub fn ask_to_keep(cx: &mut Cx, upstream: PeerId) {
    if let Some(key) = cx.config.upstreams.get(upstream.index()) {
        let secret = blake3::derive_key("swell 1 follower's name", &cx.config.key.to_bytes());
        let name = *blake3::keyed_hash(&secret, &key.0).as_bytes();
        cx.send(upstream, Repair::KeepPins { name });
    }
}

/// The owner under which the records of each linked follower are filed.
#[derive(Clone, Debug, Default)]
pub struct Followers {
    owners: BTreeMap<PeerId, PublicKey>,
    /// How much of its reserve each place has used, and when all reserves are renewed.
    reserves: (BTreeMap<PeerId, usize>, Time),
}

impl Followers {
    /// A follower has given its name. Only the first on a link counts.
    pub fn on_name(&mut self, cx: &mut Cx, records: &mut Records, peer: PeerId, name: [u8; 32]) {
        if links::is_follower(peer) && !self.owners.contains_key(&peer) {
            let mut owner = PublicKey(name);
            owner.0[..MARK.len()].copy_from_slice(&MARK);
            self.owners.insert(peer, owner);
            let has_records = records.set_linked(owner, true) || records.is_unread;
            cx.send(peer, Repair::KeepingPins { has_records });
        }
    }

    pub fn on_link_down(&mut self, records: &mut Records, peer: PeerId) {
        if let Some(owner) = self.owners.remove(&peer) {
            records.set_linked(owner, false);
        }
    }

    /// Takes room for so many records from the reserve of a link's place. Strangers can fill the followers' common room,
    /// and a supply fails without a record. But no stranger gets the place of a follower that the operator has named.
    pub fn take_reserve(
        &mut self,
        now: Time,
        peer: PeerId,
        records: usize,
        retention: &Retention,
    ) -> bool {
        if now >= self.reserves.1 {
            self.reserves = (BTreeMap::new(), now + retention.kept());
        }
        let used = self.reserves.0.entry(peer).or_default();
        let has_room = *used + records <= RESERVE;
        *used += if has_room { records } else { 0 };
        has_room
    }

    /// The owner of the records that a link sends and asks for.
    pub fn owner(&self, cx: &Cx, peer: PeerId) -> Option<PublicKey> {
        validator_key(cx, peer).or_else(|| self.owners.get(&peer).copied())
    }
}
