//! What the plan says of one liar. Every part of the adversary reads it, and none changes it.

use swell_protocol::{PeerId, SecretKey};

use crate::chain::Chain;
use crate::plan::{Adversary, Behaviour, Block, Plan};

/// A liar's own aliases start here, far beyond those that its swarm will reach.
pub(super) const FIRST_OWN_ALIAS: u16 = 0x8000;

/// Who a liar is, and what the plan has it do.
pub(super) struct Role {
    pub me: PeerId,
    pub key: SecretKey,
    pub chain: Chain,
    adversary: Option<Adversary>,
    /// The blocks that it proposes dishonestly.
    pub crooked: Vec<Block>,
    pub uplink_bytes_per_s: f64,
}

impl Role {
    /// `None` for an honest validator.
    pub fn of(plan: &Plan, index: usize, chain: &Chain) -> Option<Self> {
        let validator = &plan.validators[index];
        let is_crooked = |block: &&Block| block.proposer == index && !block.conduct.is_honest();
        let crooked: Vec<_> = plan.blocks.iter().filter(is_crooked).cloned().collect();
        (validator.adversary.is_some() || !crooked.is_empty()).then(|| Self {
            me: PeerId(index as u32),
            key: SecretKey::from_bytes(validator.key_seed),
            chain: chain.clone(),
            adversary: validator.adversary.clone(),
            crooked,
            uplink_bytes_per_s: validator.link.up_bps as f64 / 8.0,
        })
    }

    /// How it treats this peer, if not honestly.
    pub fn towards(&self, peer: PeerId) -> Option<Behaviour> {
        let adversary = self.adversary.as_ref().filter(|liar| liar.attacks(peer.index()));
        adversary.map(|liar| liar.behaviour)
    }

    pub fn behaviour(&self) -> Option<Behaviour> {
        self.adversary.as_ref().map(|liar| liar.behaviour)
    }
}
