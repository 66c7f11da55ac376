//! A plan as the protocol sees it: a chain with its epochs, and each validator's settings.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use swell_node::{EpochFile, Turns, ValidatorSet};
use swell_protocol::{
    BYTES_PER_MBIT, ChainId, Config, Epoch, LinkRates, Listed, ProposersPerSlot, PublicKey,
    RETAINED_SLOTS, Schedule, SecretKey, Slot, Validator,
};

use crate::plan::{self, Plan, Slots};

/// The chain that a plan describes.
#[derive(Clone, Debug)]
pub struct Chain {
    /// What its headers and receipts are bound to.
    pub id: ChainId,
    /// Its validators, schedules and lanes. A validator's index in the plan is its `PeerId`.
    pub epochs: Vec<Arc<Epoch>>,
    keys: OnceLock<Arc<Keys>>,
}

/// The keys of all of a plan's nodes, which take long to derive.
#[derive(Debug)]
pub(crate) struct Keys {
    pub by_index: Vec<PublicKey>,
    pub indexes: BTreeMap<PublicKey, usize>,
}

/// A schedule that says nothing of the slots after the last that has been named.
#[derive(Debug)]
struct Veiled {
    turns: Listed,
    last_named: Arc<AtomicU64>,
}

impl Schedule for Veiled {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        self.proposers(slot, 1).pop()
    }

    fn proposers(&self, slot: Slot, count: usize) -> Vec<usize> {
        self.turns.proposers(slot, if slot <= self.last_named.load(Relaxed) { count } else { 0 })
    }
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
        // A roster refuses other rates, so no operator can declare them.
        let (least, most) = LinkRates::PLAUSIBLE.into_inner();
        let mbps =
            |bps: u64| (bps as f64 / 1e6).clamp(least / BYTES_PER_MBIT, most / BYTES_PER_MBIT);
        Validator {
            key: SecretKey::from_bytes(validator.key_seed).public(),
            address: (!validator.behind_nat).then_some(address),
            stake: validator.stake,
            up_mbps: validator.declared.map(|link| mbps(link.up_bps)),
            down_mbps: validator.declared.map(|link| mbps(link.down_bps)),
            region: Some(plan.network.regions[validator.region].clone()),
        }
    }

    /// One of a plan's validator sets, as a node is told it.
    pub fn epoch_file(plan: &Plan, epoch: usize, address: impl Fn(usize) -> String) -> EpochFile {
        let file = Self::scheduled(plan, epoch, address);
        let told_proposers = plan.node.slots == Slots::Rounds;
        EpochFile { schedule: file.schedule.filter(|_| !told_proposers), told_proposers, ..file }
    }

    fn scheduled(plan: &Plan, epoch: usize, address: impl Fn(usize) -> String) -> EpochFile {
        let plan::Epoch { first_slot, members, .. } = &plan.epochs[epoch];
        let position = |turn| {
            let proposer = plan.proposer_under(epoch, turn);
            members.binary_search(&proposer).expect("a schedule names members")
        };
        let mut seed = Self::lane_seed(plan);
        seed[0] ^= plan.epochs[1..=epoch].iter().filter(|epoch| !epoch.same_seed).count() as u8;
        EpochFile {
            first_slot: *first_slot,
            last_slot: None,
            seed,
            schedule: (!plan.everybody_proposes())
                .then(|| (0..plan.schedule.len()).map(position).collect()),
            slots_per_turn: None,
            told_proposers: false,
            proposers_per_slot: ProposersPerSlot::new(plan.proposers_per_slot as u16)
                .filter(|_| !plan.everybody_proposes())
                .unwrap_or(ProposersPerSlot::All),
            validators: members.iter().map(|&v| Self::validator(plan, v, address(v))).collect(),
        }
    }

    /// The chain of a simulated run, in which addresses are never used.
    pub fn of(plan: &Plan) -> Self {
        Self::taking(plan, Turns::Listed)
    }

    /// The same, as nodes see it while `last_named` is the last slot whose proposer they know.
    pub fn known_until(plan: &Plan, last_named: &Arc<AtomicU64>) -> Self {
        Self::taking(plan, |turns| {
            let veiled = Veiled { turns: Listed(turns), last_named: last_named.clone() };
            match plan.node.slots {
                Slots::Rounds => Turns::Told,
                Slots::Clock | Slots::Chain => Turns::Computed(Arc::new(veiled)),
            }
        })
    }

    fn taking(plan: &Plan, turns: impl Fn(Vec<usize>) -> Turns) -> Self {
        let mut epochs: Vec<Arc<Epoch>> = Vec::new();
        for epoch in 0..plan.epochs.len() {
            let file = Self::scheduled(plan, epoch, |_| "simulated:1".into());
            let turns = turns(file.schedule.clone().unwrap_or_default());
            let set = ValidatorSet::try_from(file).expect("a plan's validators are a set");
            let set = set.taking(turns);
            epochs.push(Arc::new(set.into_epoch(epochs.last().map(|last| &**last))));
        }
        Self { id: ChainId::named(Self::NAME), epochs, keys: OnceLock::new() }
    }

    /// The epoch that a slot is in.
    pub fn epoch(&self, slot: Slot) -> &Epoch {
        &self.epochs[self.epochs.partition_point(|epoch| epoch.first_slot() <= slot) - 1]
    }

    /// The proposers that the chain names as it begins a slot, if they are not known before.
    pub fn told_proposers(plan: &Plan, slot: Slot) -> Vec<PublicKey> {
        let turns = plan.turns(slot).filter(|_| plan.node.slots == Slots::Rounds);
        Self::keys(plan, turns.filter_map(|turn| plan.schedule.get(turn).copied()))
    }

    /// The keys of these nodes.
    pub fn keys(plan: &Plan, nodes: impl IntoIterator<Item = usize>) -> Vec<PublicKey> {
        let key = |node: usize| SecretKey::from_bytes(plan.validators[node].key_seed).public();
        nodes.into_iter().map(key).collect()
    }

    pub(crate) fn all_keys(&self, plan: &Plan) -> Arc<Keys> {
        let derive = || {
            let by_index = Self::keys(plan, 0..plan.validators.len());
            Arc::new(Keys { indexes: by_index.iter().copied().zip(0..).collect(), by_index })
        };
        self.keys.get_or_init(derive).clone()
    }

    /// One validator's settings.
    pub fn config(&self, plan: &Plan, validator: usize, seed: [u8; 32]) -> Config {
        let key = SecretKey::from_bytes(plan.validators[validator].key_seed);
        let defaults = Config::new(self.id, key, seed);
        Config {
            upstreams: Self::keys(plan, plan.validators[validator].upstreams.iter().copied()),
            max_block_bytes: defaults.max_block_bytes.max(plan.max_block_bytes() as u64),
            slot_duration: plan.height_length(),
            rounds_per_height: plan.node.rounds_per_height.unwrap_or(defaults.rounds_per_height),
            retained_slots: plan.node.retained_slots.or(Some(RETAINED_SLOTS)),
            slots_follow_clock: plan.node.slots == Slots::Clock,
            max_up: plan.validators[validator].max_up_bps.map(|bps| bps as f64 / 8.0),
            max_down: plan.validators[validator].max_down_bps.map(|bps| bps as f64 / 8.0),
            is_public: plan.is_public(),
            serves_strangers: plan.is_public(),
            max_serve: plan.node.serve_mbps.map(|mbps| mbps * 1e6 / 8.0),
            ..defaults
        }
    }
}
