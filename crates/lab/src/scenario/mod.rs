//! The scenario language: one TOML file that describes a network, its blocks and its faults.
//!
//! These types are the file, field for field; `docs/scenarios.md` is the guide. A scenario may
//! leave things to chance ("30% of validators"), and [`Plan`](crate::plan::Plan) settles them.
//! Slots and times here count from the first slot that carries a block, so that a longer warm-up
//! changes nothing else. Unknown fields are errors: a misspelt fault must not pass as a calm run.

mod cpu;
mod faults;
mod items;
mod network;
mod stream;
mod tactics;
mod validate;
mod write;

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use swell_node::items::Settings;

pub use cpu::Cpu;
pub use faults::{
    Adversary, Behaviour, Conduct, Direction, DiskState, Effect, Event, Flaw, Group, Pick, Tactic,
};
pub(crate) use items::read_items;
pub use items::{Forgery, Items, Misleading};
pub use network::{
    Amount, Class, Declared, Loss, LossPlace, Network, QueueKind, Region, Regions, Sites, Stake,
    ThinPath, Validator,
};
pub use stream::{SliceLie, Stream};
pub use tactics::{Field, Part, Pulse, Request, Topic, Victims};

/// Why a scenario cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file could not be read.
    #[error("cannot read the scenario {}: {reason}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        reason: std::io::Error,
    },
    /// The text is not TOML, or has a field that the language does not.
    #[error("{0}docs/scenarios.md lists every field")]
    Syntax(toml::de::Error),
    /// A field has a value that makes no sense.
    #[error("in the scenario, `{field}` {problem}")]
    Value {
        /// The path of the field, such as `events[2].who`.
        field: String,
        /// What is wrong and what to write instead.
        problem: String,
    },
}

impl Error {
    pub(crate) fn value(field: impl Into<String>, problem: impl Into<String>) -> Self {
        Self::Value { field: field.into(), problem: problem.into() }
    }
}

/// A whole scenario file.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Names the run. The default is the file's name.
    pub name: String,
    /// A sentence for the top of the report.
    pub description: String,
    /// Settles every draw, unless the command line gives another.
    pub seed: u64,
    /// Time for nodes to connect before the first block. The default grows with their number.
    pub warm_up_s: Option<f64>,
    /// How long the run goes on after the last block. The default is long enough to test repair.
    pub tail_s: Option<f64>,
    /// Who takes part.
    pub validators: Validators,
    /// Who follows them.
    pub followers: Vec<Followers>,
    /// What lies between them.
    pub network: Network,
    /// What they publish.
    pub blocks: Blocks,
    /// Settings of every node and its client.
    pub node: NodeSettings,
    /// What the checker holds the run to.
    pub expect: Expect,
    /// Groups drawn once, so that several events can mean the same validators.
    pub groups: BTreeMap<String, Group>,
    /// Changes of the validator set, in order.
    pub epochs: Vec<Epoch>,
    /// Faults, recoveries and extra client work.
    pub events: Vec<Event>,
    /// Validators that lie.
    pub adversaries: Vec<Adversary>,
}

impl Scenario {
    /// Reads and validates a scenario file.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path)
            .map_err(|reason| Error::Read { path: path.to_owned(), reason })?;
        let mut scenario = Self::parse(&text)?;
        if scenario.name.is_empty() {
            scenario.name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        }
        Ok(scenario)
    }

    /// Parses and validates a scenario's text.
    pub fn parse(text: &str) -> Result<Self, Error> {
        let scenario: Self = toml::from_str(text).map_err(|mut error: toml::de::Error| {
            // The error quotes the line at fault, which may be a key or a token that was given by mistake.
            let has_key = text.split(|c: char| !c.is_ascii_hexdigit()).any(|it| it.len() >= 32);
            if has_key || text.split_whitespace().count() == 1 {
                error.set_input(None);
            }
            Error::Syntax(error)
        })?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// A short run that a machine with this many cores carries with room to spare.
    pub fn demonstration(cores: usize) -> Self {
        let mut scenario =
            Self::parse(include_str!("demo.toml")).expect("a test parses the demonstration");
        scenario.validators.count = (4 * cores).clamp(12, 64);
        scenario
    }
}

/// The validator set: `count` validators drawn from `classes`, or an explicit `list`.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Validators {
    /// How many to draw.
    pub count: usize,
    /// The kinds of link to draw from.
    pub classes: Vec<Class>,
    /// How stake is spread over them.
    pub stake: Stake,
    /// Every validator spelt out, instead of the three fields above.
    pub list: Vec<Validator>,
}

impl Validators {
    /// The size of the set, whichever way it is given.
    pub fn total(&self) -> usize {
        self.count.max(self.list.len())
    }
}

/// Some nodes outside the roster, which get blocks from upstreams.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Followers {
    /// How many to draw.
    pub count: usize,
    /// The kinds of link to draw from.
    pub classes: Vec<Class>,
    /// Each follower takes `count` upstreams, or one, from those that pass each group's filters.
    pub upstreams: Vec<Group>,
}

impl Followers {
    /// They are drawn as these would be.
    pub(crate) fn as_validators(&self) -> Validators {
        Validators { count: self.count, classes: self.classes.clone(), ..Validators::default() }
    }
}

/// A change of the validator set.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Epoch {
    /// The slot at which the new set takes over.
    pub slot: u64,
    /// How long before that the nodes are told, or after it if negative. The default is two slots.
    pub notice_s: Option<f64>,
    /// Each node is told later still, by a time drawn uniformly up to this.
    #[serde(default)]
    pub spread_s: f64,
    /// Keeps the seed that deals the lanes.
    #[serde(default)]
    pub same_seed: bool,
    /// Makes the old schedule differ: it gave each of this epoch's slots to somebody else.
    #[serde(default)]
    pub new_schedule: bool,
    /// How many validators join. They are the last of `validators`, and wait outside until then.
    #[serde(default)]
    pub join: usize,
    /// Who leaves. Their nodes go on running, and serving their custody.
    pub leave: Option<Group>,
}

/// The blocks: `count` drawn ones, and a `list` that overrides or adds single slots.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Blocks {
    /// How many slots have blocks. The default is 20, or just those of `list` if there is one.
    pub count: Option<usize>,
    /// How many blocks each of those slots has, from distinct proposers.
    pub proposers_per_slot: usize,
    /// Gives some of each slot's blocks to the `adversaries`.
    pub by_attackers: Option<AttackersBlocks>,
    /// Their size in MB (10^6 bytes); with `heavy_tail`, the least size.
    pub size_mb: f64,
    /// What their bytes are.
    pub content: Content,
    /// Makes them of items instead.
    pub items: Option<Items>,
    /// Has their proposers stream them.
    pub stream: Option<Stream>,
    /// Draws sizes from a Pareto distribution.
    pub heavy_tail: Option<HeavyTail>,
    /// The least share of blocks whose proposer has the slowest uplink.
    pub slowest_proposers: f64,
    /// Draws proposers by a Zipf law with this exponent, not by stake: a few are far busier.
    pub proposer_skew: Option<f64>,
    /// The chance that a slot is skipped. Skipped slots do not count towards `count`.
    pub skip: f64,
    /// The chance that a proposer starts late.
    pub late: f64,
    /// How late. The default, five sixths of a slot, makes the block overlap the next.
    pub late_by_s: Option<f64>,
    /// Has each honest proposer cut its plain block to what its node advises.
    pub heed_advice: bool,
    /// Single slots, spelt out.
    pub list: Vec<Block>,
}

impl Default for Blocks {
    fn default() -> Self {
        Self {
            count: None,
            proposers_per_slot: 1,
            by_attackers: None,
            size_mb: 2.0,
            content: Content::Random,
            items: None,
            stream: None,
            heavy_tail: None,
            slowest_proposers: 0.25,
            proposer_skew: None,
            skip: 0.0,
            late: 0.0,
            late_by_s: None,
            heed_advice: false,
            list: Vec::new(),
        }
    }
}

impl Blocks {
    /// What the scenario says of one of a slot's blocks in particular. Those of `list` take the first
    /// seats, and the attackers' take the last.
    pub(crate) fn listed(&self, slot: u64, seat: usize, superseded: bool) -> Option<Block> {
        let mut of_slot =
            self.list.iter().filter(|it| (it.slot, it.superseded) == (slot, superseded));
        of_slot.nth(seat).cloned().or_else(|| {
            let AttackersBlocks { per_slot, size_mb, conduct } = self.by_attackers?;
            let block = Block { slot, by_attacker: true, size_mb, conduct, ..Block::default() };
            (seat + per_slot >= self.proposers_per_slot).then_some(block)
        })
    }
}

/// The blocks that adversaries publish in every slot, beside the honest ones.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct AttackersBlocks {
    /// How many of a slot's proposers are adversaries.
    pub per_slot: usize,
    /// The size of their blocks in MB. The default is drawn as an honest block's is.
    pub size_mb: Option<f64>,
    /// What they do.
    #[serde(default)]
    pub conduct: Conduct,
}

/// What a block's bytes are. Two blocks of one size that are not random can have the same root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Content {
    /// Fresh random bytes.
    #[default]
    Random,
    /// Zeros, so that all its chunks are alike too.
    Zeros,
    /// This byte, over and over.
    Repeated(u8),
}

/// A Pareto distribution of block sizes, cut off at a maximum.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct HeavyTail {
    /// The exponent. The lower it is, the more blocks are large.
    pub shape: f64,
    /// The largest size.
    pub max_mb: f64,
}

/// One slot, spelt out. What it leaves unsaid is drawn as for any other.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Block {
    /// The slot, counting from 0.
    pub slot: u64,
    /// Publishes nothing in this slot.
    #[serde(default)]
    pub skip: bool,
    /// The proposer's index.
    pub proposer: Option<usize>,
    /// Draws the proposer from the `adversaries`, not from the honest validators.
    #[serde(default)]
    pub by_attacker: bool,
    /// The size in MB, exact to the byte.
    pub size_mb: Option<f64>,
    /// What its bytes are. It is then a plain block.
    pub content: Option<Content>,
    /// What its items are.
    pub items: Option<Items>,
    /// How it is streamed.
    pub stream: Option<Stream>,
    /// How long after the start of the slot publishing begins, or before it if negative.
    pub offset_s: Option<f64>,
    /// It is published under the old schedule, by a node that has not yet been told of the slot's
    /// epoch. The slot may be listed a second time, for its rightful block.
    #[serde(default)]
    pub superseded: bool,
    /// What the proposer does.
    #[serde(default)]
    pub conduct: Conduct,
    /// Restarts a proposer that dies, this long after it began to publish.
    pub back_after_s: Option<f64>,
}

/// Settings of every node and its client.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeSettings {
    /// The length of a slot.
    pub slot_s: f64,
    /// What tells a node that a slot has begun.
    pub slots: Slots,
    /// A slot's proposer is named this long before the slot begins. The default is from the start.
    /// Attackers know the whole schedule in any case.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub turn_notice_s: Option<f64>,
    /// With `slots = "rounds"`, how many slots make a height, which lasts so many times `slot_s`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rounds_per_height: Option<NonZeroU64>,
    /// For how many slots a node keeps a block, if more than the 100 that runs are checked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retained_slots: Option<u64>,
    /// Accepted and ignored: a node keeps every block whole.
    pub archive_mb: Option<u64>,
    /// The size of its cache of items, if that is not the node's default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cache_mb: Option<u32>,
    /// Whether it compresses what it sends.
    pub compress: bool,
    /// Whether the roster lets anybody follow. If not, a node serves only the followers that name it.
    pub public: bool,
    /// If given, a node that followers name lists none of them, and has so many places.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entry_places: Option<u8>,
    /// The most that a node sends to its followers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub serve_mbps: Option<f64>,
    /// The timeout of each `get`. A client that is told "missing" asks again.
    pub get_timeout_s: f64,
    /// If true, a client that asks for a published block also names the block's slot.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub gets_name_slots: bool,
    /// How many questions of every kind the clients ask in a second, in all, at random nodes. They put every kind of
    /// reply to the test, but searches and certificates take packets, so this is off where times are measured.
    /// See `journal/judging-every-reply.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queries_per_s: Option<f64>,
    /// Makes a simulated node pay measured prices for its work, so that a run predicts a shortage of CPU. It is off
    /// since the prices are those of one host; turn it on to size a host. See `journal/a-simulated-cpu.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu: Option<Cpu>,
    /// Changes to the protocol's tuning values, by name, for experiments.
    pub tuning: BTreeMap<String, f64>,
}

impl NodeSettings {
    /// What an operator would choose about items.
    pub fn item_settings(&self) -> Settings {
        let given = self.cache_mb.map(|mb| u64::from(mb) * 1_000_000);
        Settings {
            cache_bytes: given.unwrap_or(Settings::default().cache_bytes),
            compress: self.compress,
        }
    }

    /// The protocol's default tuning, with this scenario's changes.
    pub fn protocol_tuning(&self) -> Result<swell_protocol::Tuning, swell_protocol::TuningError> {
        swell_protocol::Tuning::with(self.tuning.iter().map(|(name, &value)| (&**name, value)))
    }
}

impl Default for NodeSettings {
    fn default() -> Self {
        Self {
            slot_s: 6.0,
            slots: Slots::Clock,
            turn_notice_s: None,
            rounds_per_height: None,
            retained_slots: None,
            archive_mb: None,
            cache_mb: None,
            compress: true,
            public: true,
            entry_places: None,
            serve_mbps: None,
            get_timeout_s: 4.0,
            gets_name_slots: false,
            queries_per_s: None,
            cpu: None,
            tuning: BTreeMap::new(),
        }
    }
}

/// What tells a node that a slot has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Slots {
    /// Its wall clock.
    Clock,
    /// Its chain, which may skip slots or lag.
    Chain,
    /// The same, and nobody knows a slot's proposer until the chain begins that slot there.
    Rounds,
}

/// The limits that a run is held to.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expect {
    /// 99% of pairs must be delivered within this, where their links allow it.
    pub deadline_s: f64,
    /// The same for pairs of a follower and a block, whatever their links.
    pub follower_deadline_s: f64,
    /// Another deadline for the later blocks, such as those after an attack has stopped.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub later: Option<Later>,
    /// Other deadlines for single blocks, such as one that must wait behind another.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub slots: Vec<SlotDeadline>,
    /// A p99 to compare with in the summary. Missing it breaks no promise.
    pub target_p99_s: Option<f64>,
    /// No pair at all may be later than its deadline by more than this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_late_s: Option<f64>,
    /// A block is excused its deadline if the harness has removed a greater share of validators.
    pub max_offline: f64,
    /// No honest validator may ever have more links than this.
    pub max_links: Option<usize>,
    /// Nor may the mean, over the honest validators, of the most links that each ever had.
    pub mean_links: Option<f64>,
    /// Catching up on old blocks may take this many times its floor, and one second more.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub catch_up_floors: Option<f64>,
    /// Limits for a steady load.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load: Option<LoadLimits>,
    /// A validator is timed once it has been live for this long, in place of 6 s.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub live_before_s: Option<f64>,
    /// A validator whose disk is emptied may open this many times as many links as the others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub emptied_links: Option<f64>,
    /// Each replacement of a disk must end within this time, counting its drain.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replace_s: Option<f64>,
    /// At the end, no honest node may store a block, or have more than this on its disk.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub empty_disk_kb: Option<u64>,
}

/// Limits for a steady load. Unlike deadlines, they make no allowance for slow links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadLimits {
    /// The median of all pairs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub p50_s: Option<f64>,
    /// The p99 of each third of the run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub window_s: Option<f64>,
    /// The p99 of the blocks from some slot on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub later: Option<Later>,
    /// The time of the slowest pair.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_s: Option<f64>,
    /// What a validator receives on average, as a multiple of the blocks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub download: Option<f64>,
}

/// The deadline of the blocks from some slot on.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Later {
    /// That slot, counting from 0.
    pub from_slot: u64,
    /// Their deadline.
    pub deadline_s: f64,
}

/// The deadline of one slot's block.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct SlotDeadline {
    /// The slot, counting from 0.
    pub slot: u64,
    /// Its deadline.
    pub deadline_s: f64,
}

impl Expect {
    /// The deadline of a slot's block, where its links allow it. Slots count from 0.
    pub fn deadline_s_in(&self, slot: u64) -> f64 {
        let own = self.slots.iter().find(|own| own.slot == slot).map(|own| own.deadline_s);
        let later = self.later.filter(|later| slot >= later.from_slot).map(|l| l.deadline_s);
        own.or(later).unwrap_or(self.deadline_s)
    }
}

impl Default for Expect {
    fn default() -> Self {
        Self {
            deadline_s: 2.0,
            follower_deadline_s: 3.0,
            later: None,
            slots: Vec::new(),
            target_p99_s: None,
            max_late_s: None,
            max_offline: 0.35,
            max_links: None,
            mean_links: None,
            catch_up_floors: None,
            load: None,
            live_before_s: None,
            emptied_links: None,
            replace_s: None,
            empty_disk_kb: None,
        }
    }
}
