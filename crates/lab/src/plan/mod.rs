//! A scenario with every choice made: data that a runner only has to execute.
//!
//! The same scenario and seed give the same plan on every machine, so runners can be compared
//! and machines can share a run without talking to each other. Times count from the start of slot
//! 0, which is when the warm-up begins, and are never stretched. A validator is its index here.
//!
//! A runner does four things:
//!
//! 1. Starts every validator at time 0, with [`Plan::schedule`] as the chain's schedule.
//! 2. Publishes each [`Block`] at its time, after the calls of its [`Workload`] if it has one.
//! 3. Plays the client of every honest member. As soon as a root is known the client asks for
//!    it ([`Block::variant_for`] says which, if there are several), and asks again until it is told
//!    "available" or "invalid". The client of a node that was down carries on when it is back.
//! 4. Applies each [`Step`] at its time, and stops at [`Plan::end`].

mod action;
mod blocks;
mod epochs;
mod events;
mod followers;
mod links;
mod slots;
mod stream;
mod supplies;
#[cfg(test)]
mod tests;
mod validators;
mod workload;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use swell_codec::Root;

pub use crate::scenario::{
    Behaviour, Conduct, Content, Direction, DiskState, Expect, Flaw, Forgery, Items, Loss,
    LossPlace, Misleading, NodeSettings, SliceLie, Slots, Stream,
};
use crate::scenario::{Error, Scenario, Tactic};
pub use action::{Action, Condition, DiskFault, Replacement, Step};
pub use epochs::Epoch;
pub use links::{Bottleneck, Carries, Queue, Queues};
pub use supplies::Supply;
pub use workload::{Batch, Item, Workload};

/// Everything that a run will do.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Plan {
    /// The scenario's name.
    pub name: String,
    /// The scenario's description.
    pub description: String,
    /// The seed that settled every draw. Runners seed their own randomness from it too.
    pub seed: u64,
    /// The validators, and after them the [followers](Self::followers).
    pub validators: Vec<Validator>,
    /// The members of each named group, in order.
    #[serde(default)]
    pub groups: BTreeMap<String, Vec<usize>>,
    /// What lies between them.
    pub network: Network,
    /// Settings of every node and its client.
    pub node: NodeSettings,
    /// What the checker holds the run to.
    pub expect: Expect,
    /// The first slot after the warm-up, which the scenario calls slot 0.
    pub first_slot: u64,
    /// The validator sets, oldest first. The first begins at slot 0, and steps announce the others.
    pub epochs: Vec<Epoch>,
    /// How many proposers each slot has.
    #[serde(default = "one")]
    pub proposers_per_slot: usize,
    /// True if honest proposers cut their plain blocks to what their nodes advise.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub heeds_advice: bool,
    /// The proposers of every slot, from 0 until after the end. [`Plan::turns`] gives a slot's positions here.
    pub schedule: Vec<usize>,
    /// The blocks, in order of time.
    pub blocks: Vec<Block>,
    /// The blocks that steps supply.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub supplies: Vec<Supply>,
    /// Everything else that happens, in order of time.
    pub steps: Vec<Step>,
    /// When the run stops.
    pub end: Duration,
}

fn one() -> usize {
    1
}

/// One validator.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Validator {
    /// The secret from which its key is made.
    #[serde(with = "hex")]
    pub key_seed: [u8; 32],
    /// Its stake.
    pub stake: u64,
    /// The name of its class.
    pub class: String,
    /// What its link carries at the start.
    pub link: Link,
    /// What the roster says that its link carries, if it says anything.
    pub declared: Option<Link>,
    /// The ceiling that its operator has set on its uplink.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_up_bps: Option<u64>,
    /// The same for its downlink.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_down_bps: Option<u64>,
    /// Its queues, if they are not the network's usual one. See [`Plan::queues`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queues: Option<Queues>,
    /// The loss on its link, if it is not the network's. See [`Plan::loss`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss: Option<Loss>,
    /// The direction in which an endless TCP transfer shares its link, if one does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bulk: Option<Direction>,
    /// How fast its monotonic clock gains, in parts per million, if it does not keep true time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_drift_ppm: Option<i32>,
    /// An index into [`Network::regions`].
    pub region: usize,
    /// One-way delay between it and its region.
    pub access: Duration,
    /// Whether the roster gives it no address.
    #[serde(default)]
    pub behind_nat: bool,
    /// How it lies as a relay, if it does.
    pub adversary: Option<Adversary>,
    /// Whom it follows, if it is a follower. They all come before it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upstreams: Vec<usize>,
}

/// Wire rates, in bits a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Link {
    /// The uplink.
    pub up_bps: u64,
    /// The downlink.
    pub down_bps: u64,
}

impl Link {
    pub(crate) fn from_mbps(up: f64, down: f64) -> Self {
        Self { up_bps: (up * 1e6).round() as u64, down_bps: (down * 1e6).round() as u64 }
    }

    pub(crate) fn scaled(self, factor: f64) -> Self {
        self.scaled_each(factor, factor)
    }

    pub(crate) fn scaled_each(self, up: f64, down: f64) -> Self {
        let scale = |bps, factor: f64| (bps as f64 * factor).round().max(1.0) as u64;
        Self { up_bps: scale(self.up_bps, up), down_bps: scale(self.down_bps, down) }
    }
}

/// How one validator lies.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Adversary {
    /// What it does.
    pub behaviour: Behaviour,
    /// Whom it does it to, in order; `None` is everyone.
    pub targets: Option<Vec<usize>>,
    /// What it does besides, in collusion with all others that have tactics.
    #[serde(default)]
    pub tactics: Vec<Tactic>,
}

impl Adversary {
    /// Whether it lies to this validator.
    pub fn attacks(&self, validator: usize) -> bool {
        self.targets.as_ref().is_none_or(|targets| targets.binary_search(&validator).is_ok())
    }
}

/// What lies between the validators.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Network {
    /// The regions' names.
    pub regions: Vec<String>,
    /// The delay from each region to each other.
    pub one_way: Vec<Vec<Duration>>,
    /// Each packet is delayed by a further amount, drawn uniformly up to this.
    pub jitter: Duration,
    /// The most datagrams that the simulator takes from a socket in one read.
    #[serde(default)]
    pub read_datagrams: Option<std::num::NonZeroUsize>,
    /// Each cap has a drop-tail queue that holds this much of its rate, unless it has its own.
    pub queue: Duration,
    /// The caps that several validators share, in the order of [`Carries`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bottlenecks: Vec<Bottleneck>,
    /// Loss on top of what full queues drop.
    pub loss: Loss,
}

/// One publish.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Block {
    /// Its slot.
    pub slot: u64,
    /// Its number among the slot's blocks.
    #[serde(default)]
    pub seat: usize,
    /// When the publish call starts: the start of the slot, unless the proposer is early or late.
    pub at: Duration,
    /// Who publishes it.
    pub proposer: usize,
    /// Its length.
    pub size_bytes: usize,
    /// What the proposer does. [`Conduct::DiesAfterS`] is also among the steps, as a kill; for
    /// [`Conduct::DiesWhenDispersed`] the runner applies and records [`Action::Kill`] itself.
    pub conduct: Conduct,
    /// Whether a later epoch takes its slot away from its proposer.
    #[serde(default)]
    pub superseded: bool,
    /// What its bytes are.
    #[serde(default)]
    pub content: Content,
    /// The items that it is made of instead, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub items: Option<Items>,
    /// How it is streamed, if it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<Stream>,
    /// Settles its bytes.
    pub seed: u64,
}

impl Block {
    /// How many roots the proposer signs: 1, unless it equivocates.
    pub fn variants(&self) -> u32 {
        match self.conduct {
            Conduct::Equivocate(roots) => roots,
            _ => 1,
        }
    }

    /// The variant that this validator's client asks for.
    pub fn variant_for(&self, validator: usize) -> u32 {
        validator as u32 % self.variants()
    }

    /// What a client gives in an [`Action::Publish`] for this block's slot.
    pub fn extra_bytes(&self, other_bytes: bool) -> Vec<u8> {
        let mut bytes = self.bytes(0);
        match bytes.first_mut() {
            Some(first) if other_bytes => *first ^= 1,
            None if other_bytes => bytes.push(0),
            _ => {}
        }
        bytes
    }

    /// The bytes of one variant. An honest block has only variant 0.
    pub fn bytes(&self, variant: u32) -> Vec<u8> {
        if let Some(workload) = self.workload(variant) {
            return workload.signed_bytes();
        }
        match self.content {
            Content::Zeros => return vec![0; self.size_bytes],
            Content::Repeated(byte) => return vec![byte; self.size_bytes],
            Content::Random => {}
        }
        let mut hasher = blake3::Hasher::new_derive_key("swell lab block bytes");
        hasher.update(&self.seed.to_le_bytes()).update(&variant.to_le_bytes());
        let mut bytes = vec![0; self.size_bytes];
        hasher.finalize_xof().fill(&mut bytes);
        // Blocks of a few bytes would otherwise share their variants.
        if let (Conduct::Equivocate(_), Some(first)) = (self.conduct, bytes.first_mut()) {
            *first = variant as u8;
        }
        bytes
    }
}

/// What the command line may change about a scenario.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// Replaces the scenario's seed.
    pub seed: Option<u64>,
    /// Replaces its `blocks.count`.
    pub blocks: Option<usize>,
}

impl Plan {
    /// Settles everything that a scenario leaves open.
    pub fn resolve(scenario: &Scenario, overrides: Overrides) -> Result<Self, Error> {
        scenario.validate()?;
        let seed = overrides.seed.unwrap_or(scenario.seed);
        let regions = scenario.network.regions.table();
        let one_way = |rtt_ms: &Vec<f64>| rtt_ms.iter().map(|ms| millis(ms / 2.0)).collect();
        let mut plan = Self {
            name: scenario.name.clone(),
            description: scenario.description.clone(),
            seed,
            validators: validators::draw(scenario, &scenario.validators, &regions, seed),
            groups: BTreeMap::new(),
            network: Network {
                regions: regions.iter().map(|region| region.name.clone()).collect(),
                one_way: regions.iter().map(|region| one_way(&region.rtt_ms)).collect(),
                jitter: millis(scenario.network.jitter_ms),
                queue: millis(scenario.network.queue_ms),
                bottlenecks: Vec::new(),
                loss: scenario.network.loss,
                read_datagrams: scenario.network.read_datagrams,
            },
            node: scenario.node.clone(),
            expect: scenario.expect.clone(),
            first_slot: (warm_up_s(scenario) / scenario.node.slot_s).ceil() as u64,
            epochs: Vec::new(),
            heeds_advice: scenario.blocks.heed_advice,
            proposers_per_slot: scenario.blocks.proposers_per_slot,
            schedule: Vec::new(),
            blocks: Vec::new(),
            supplies: Vec::new(),
            steps: Vec::new(),
            end: Duration::ZERO,
        };
        validators::fill_lanes(scenario, &mut plan);
        plan.network.bottlenecks = links::draw_bottlenecks(&scenario.network, &plan);
        // Proposers must be live, so they are chosen after the timed events; and events that
        // repeat with every block spare its proposer, so those come last.
        let mut events = events::Resolver::new(scenario, &plan);
        followers::add(scenario, &events, &mut plan)?;
        events.corrupt(&mut plan)?;
        events.change_sets(&mut plan)?;
        blocks::lay_out(scenario, overrides.blocks, &mut plan);
        events.add_timed(&mut plan)?;
        blocks::choose_proposers(scenario, &mut plan)?;
        events.add_repeated(&mut plan)?;
        events.conclude(&mut plan);
        blocks::fill_schedule(&mut plan);
        blocks::drop_lawful_publishes(&mut plan);
        if plan.node.slots != Slots::Clock {
            slots::drive(&mut plan);
        }
        Ok(plan)
    }

    /// The length of a slot.
    pub fn slot_length(&self) -> Duration {
        Duration::from_secs_f64(self.node.slot_s)
    }

    /// When a slot starts.
    pub fn slot_start(&self, slot: u64) -> Duration {
        self.slot_length() * slot as u32
    }

    /// The roots of an [`Action::FetchAbsent`]. No block has one of them.
    pub fn absent_roots(&self, count: u32) -> impl Iterator<Item = Root> + use<> {
        let mut rng = stream(self.seed, "absent roots");
        (0..count).map(move |_| Root::from_bytes(rng.random()))
    }

    /// True if replacing a validator's disk now could cost it one of the plan's blocks.
    pub fn is_near_turn(&self, validator: usize, now: Duration, how: Replacement) -> bool {
        let near = now.saturating_sub(blocks::STEADY)..now + how.offline + blocks::STEADY;
        self.blocks.iter().any(|block| block.proposer == validator && near.contains(&block.at))
    }

    /// The slot that a client names when it asks for this block.
    pub fn slot_to_name(&self, block: &Block) -> Option<u64> {
        self.node.gets_name_slots.then_some(block.slot)
    }

    /// The timeout of each `get`.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs_f64(self.node.get_timeout_s)
    }

    /// The one-way delay between two validators, without queues or jitter.
    pub fn delay(&self, from: usize, to: usize) -> Duration {
        let (from, to) = (&self.validators[from], &self.validators[to]);
        from.access + self.network.one_way[from.region][to.region] + to.access
    }

    /// The queues of a validator's link.
    pub fn queues(&self, validator: usize) -> Queues {
        let usual = Queue::DropTail(self.network.queue);
        self.validators[validator].queues.unwrap_or(Queues { up: usual, down: usual })
    }

    /// The random loss of packets on their way to a validator.
    pub fn loss(&self, validator: usize) -> Loss {
        self.validators[validator].loss.unwrap_or(self.network.loss)
    }

    /// The size of the largest block.
    pub fn max_block_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.size_bytes).max().unwrap_or(0)
    }

    /// For each validator, whether it follows the protocol throughout, as relay and as proposer.
    pub fn honest(&self) -> Vec<bool> {
        let mut honest: Vec<_> = self.validators.iter().map(|v| v.adversary.is_none()).collect();
        for block in &self.blocks {
            honest[block.proposer] &= block.conduct.is_honest();
        }
        honest
    }
}

/// Long enough for that many processes to start and connect on one machine, before the earliest
/// event.
fn warm_up_s(scenario: &Scenario) -> f64 {
    let connect_s = match scenario.validators.total() {
        0..=128 => 6.0,
        129..=400 => 12.0,
        _ => 24.0,
    };
    let events = scenario.events.iter().map(|event| event.disk_from_s.unwrap_or(event.at_s));
    let blocks = scenario.blocks.list.iter();
    let blocks = blocks.map(|b| b.slot as f64 * scenario.node.slot_s + b.offset_s.unwrap_or(0.0));
    let listed = scenario.blocks.list.iter().filter_map(|b| Some((b.slot, b.items.as_ref()?)));
    let items = listed.chain(scenario.blocks.items.iter().map(|items| (0, items)));
    let items = items.map(|(slot, items)| slot as f64 * scenario.node.slot_s - items.over_s);
    let listed = scenario.blocks.list.iter().filter_map(|b| Some((b.slot, b.stream?)));
    let streams = listed.chain(scenario.blocks.stream.map(|stream| (0, stream)));
    let streams = streams.map(|(slot, it)| slot as f64 * scenario.node.slot_s - it.over_s);
    let lead_s =
        events.chain(blocks).chain(items).chain(streams).map(|at_s| -at_s).fold(0.0, f64::max);
    scenario.warm_up_s.unwrap_or(connect_s + lead_s).max(lead_s)
}

fn millis(ms: f64) -> Duration {
    Duration::from_secs_f64(ms / 1e3)
}

/// Each purpose draws from a stream of its own, so that adding an event or a block to a scenario
/// leaves its validators as they were.
fn stream(seed: u64, purpose: &str) -> ChaCha8Rng {
    let mut hasher = blake3::Hasher::new_derive_key("swell lab plan");
    hasher.update(&seed.to_le_bytes()).update(purpose.as_bytes());
    ChaCha8Rng::from_seed(hasher.finalize().into())
}

/// The weight of a rank, counted from 0, under a Zipf law.
fn zipf(rank: usize, exponent: f64) -> f64 {
    (rank as f64 + 1.0).powf(-exponent)
}
