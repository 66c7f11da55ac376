//! A plan as the protocol sees it: a chain with one epoch, and each validator's settings.

use std::sync::Arc;

use swell_protocol::{ChainId, Config, Epoch, Listed, Roster, SecretKey, Validator};

use crate::plan::Plan;

/// The chain that a plan describes.
#[derive(Clone, Debug)]
pub struct Chain {
    /// What its headers and receipts are bound to.
    pub id: ChainId,
    /// Its validators, schedule and lanes. A validator's index in the plan is its `PeerId`.
    pub epoch: Arc<Epoch>,
}

impl Chain {
    /// The name of every plan's chain.
    pub const NAME: &str = "swell lab";

    /// What deals a plan's lanes, the same for every runner.
    pub fn lane_seed(plan: &Plan) -> [u8; 32] {
        blake3::derive_key("swell lab lanes", &plan.seed.to_le_bytes())
    }

    /// A validator's line of the roster.
    pub fn validator(plan: &Plan, index: usize, address: String) -> Validator {
        let validator = &plan.validators[index];
        Validator {
            key: SecretKey::from_bytes(validator.key_seed).public(),
            address: (!validator.behind_nat).then_some(address),
            stake: validator.stake,
            up_mbps: validator.declared.up_bps as f64 / 1e6,
            down_mbps: validator.declared.down_bps as f64 / 1e6,
            region: Some(plan.network.regions[validator.region].clone()),
        }
    }

    /// The chain of a simulated run, in which addresses are never used.
    pub fn of(plan: &Plan) -> Self {
        let validators =
            (0..plan.validators.len()).map(|v| Self::validator(plan, v, "simulated:1".into()));
        let roster = Roster::new(validators.collect()).expect("a plan's validators are a roster");
        let seed = Self::lane_seed(plan);
        let epoch = Epoch::first(0, roster, seed, Arc::new(Listed(plan.schedule.clone())));
        Self { id: ChainId::named(Self::NAME), epoch: Arc::new(epoch) }
    }

    /// One validator's settings.
    pub fn config(&self, plan: &Plan, validator: usize, seed: [u8; 32]) -> Config {
        let key = SecretKey::from_bytes(plan.validators[validator].key_seed);
        let defaults = Config::new(self.id, key, seed);
        Config {
            max_block_bytes: defaults.max_block_bytes.max(plan.max_block_bytes() as u64),
            slot_duration: plan.slot_length(),
            ..defaults
        }
    }
}
