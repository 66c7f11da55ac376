//! Which peers can show that no other disk has voted since this one's last process.
//!
//! A peer with no record of this node's key answers just like one that has last granted it to this disk. Its claim tells them
//! apart: a peer that has changed its own disk meanwhile is no heir of the process that this disk has on file. Such a peer
//! *abstains*, and so does not outvote one that names a later process.

use std::collections::{BTreeMap, BTreeSet};

use swell_types::wire::grants::{Claim, GrantFile, ProcessId};
use swell_types::{Config, PeerId, PublicKey};

/// By default nobody abstains.
#[derive(Clone, Debug, Default)]
pub(crate) struct Alibi {
    /// Each key's holder when this process started, until that key's first claim.
    holders: BTreeMap<PublicKey, ProcessId>,
    on_other_disks: BTreeSet<PeerId>,
    /// A copy is no plain restart, so one peer's word against it is enough.
    is_copy: bool,
}

impl Alibi {
    pub fn of(file: &GrantFile, config: &Config) -> Self {
        let holders = file.grants.0.iter().map(|it| (it.0, it.1.holder.process)).collect();
        Self { holders, on_other_disks: BTreeSet::new(), is_copy: file.is_copy(config) }
    }

    /// Takes a peer's claim to its own key.
    pub fn on_claim(&mut self, peer: PeerId, key: &PublicKey, claim: &Claim) {
        let Some(last) = self.holders.remove(key) else { return };
        let is_heir = !claim.is_copy && claim.ancestors.0.iter().any(|it| it.0 == last);
        if !is_heir && claim.holder.process != last {
            self.on_other_disks.insert(peer);
        }
    }

    /// True if it shows nothing that this peer knows of no other disk.
    pub fn abstains(&self, peer: PeerId) -> bool {
        self.is_copy || self.on_other_disks.contains(&peer)
    }

    /// True if any peer abstains.
    pub fn is_weakened(&self) -> bool {
        self.is_copy || !self.on_other_disks.is_empty()
    }
}
