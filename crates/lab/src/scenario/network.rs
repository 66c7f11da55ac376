//! The part of the scenario language that describes validators' links and what lies between them.

use std::num::NonZeroUsize;

use rand::Rng;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use super::faults::Direction;

/// A kind of validator.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Class {
    /// Lets events choose this class.
    pub name: String,
    /// Its share of validators. Classes without one split the rest evenly.
    pub share: Option<f64>,
    /// The true wire rate, the same both ways.
    pub mbps: Option<Amount>,
    /// The true uplink, if it differs from `mbps`.
    pub up_mbps: Option<Amount>,
    /// The true downlink, if it differs from `mbps`.
    pub down_mbps: Option<Amount>,
    /// What the roster says of its rates. The default is the truth.
    pub declared: Option<Declared>,
    /// The ceiling that its members' operators set on their uplinks.
    pub max_up_mbps: Option<f64>,
    /// The same for their downlinks.
    pub max_down_mbps: Option<f64>,
    /// Divides the uplink, by a log-uniform draw that has nothing to do with the downlink's.
    pub asymmetry: Option<Amount>,
    /// The kinds of queue that its members draw from, instead of the network's.
    pub queues: Option<Vec<QueueKind>>,
    /// The loss on its members' links, instead of the network's.
    pub loss: Option<Loss>,
    /// An endless TCP transfer shares each member's link in this direction.
    pub bulk: Option<Direction>,
    /// Each member's monotonic clock runs fast or slow by a uniform draw up to this.
    pub clock_drift_ppm: u32,
    /// One-way delay between the validator and its region.
    pub access_ms: Option<Amount>,
    /// Puts the whole class in one region.
    pub region: Option<String>,
    /// Multiplies the stake of its members.
    pub stake: Option<f64>,
    /// Seats its members so that they are this share of as few lanes as possible, the cores first. It
    /// stands for attackers that chose their keys, or took over others', once the deal was known.
    pub fills_lanes: Option<f64>,
    /// Its members have no address in the roster, so they can only dial out.
    pub behind_nat: bool,
}

/// A number, or a range from which each validator draws its own.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(untagged, expecting = "a number, such as 100, or a range, such as [100, 500]")]
pub enum Amount {
    /// The same for every member.
    Fixed(f64),
    /// Drawn between two bounds.
    Between([f64; 2]),
}

impl Amount {
    /// The least and the greatest value.
    pub fn bounds(self) -> [f64; 2] {
        match self {
            Self::Fixed(value) => [value, value],
            Self::Between(bounds) => bounds,
        }
    }

    /// The value at this position, from 0 for the least to 1 for the greatest.
    pub fn at(self, position: f64) -> f64 {
        let [least, most] = self.bounds();
        least + position * (most - least)
    }

    /// A draw whose logarithm is uniform, for a range that spans orders of magnitude.
    pub fn log_uniform(self, rng: &mut impl Rng) -> f64 {
        let [least, most] = self.bounds();
        least * (most / least).powf(rng.random())
    }
}

/// What the roster says of a class's rates.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(untagged, expecting = "false, a multiple of the true rates, or a range of multiples")]
pub enum Declared {
    /// The truth, or with `false` nothing at all.
    Truly(bool),
    /// A multiple of the true rates: 4 overstates them fourfold. A range is drawn log-uniformly.
    Times(Amount),
}

/// How stake is spread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stake {
    /// The same for everyone.
    #[default]
    Equal,
    /// The validator of rank r has stake in proportion to r to the minus this power.
    Zipf(f64),
}

/// One validator, spelt out.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    /// The true uplink.
    pub up_mbps: f64,
    /// The true downlink.
    pub down_mbps: f64,
    /// The uplink in the roster, if it is not the true one.
    pub declared_up_mbps: Option<f64>,
    /// The downlink in the roster, if it is not the true one.
    pub declared_down_mbps: Option<f64>,
    /// Its stake. The default is 1.
    pub stake: Option<u64>,
    /// Its region. The default is drawn.
    pub region: Option<String>,
    /// One-way delay between the validator and its region.
    #[serde(default)]
    pub access_ms: f64,
    /// Lets events choose it by class.
    #[serde(default)]
    pub class: String,
}

/// What lies between the validators.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// Where validators are, and the delays between those places.
    pub regions: Regions,
    /// Each packet is delayed by a further amount, drawn uniformly up to this.
    pub jitter_ms: f64,
    /// Each cap has a drop-tail queue that holds this much of its rate, unless it draws another.
    pub queue_ms: f64,
    /// The kinds of queue that each validator draws one of.
    pub queues: Vec<QueueKind>,
    /// Draws a queue for the uplink and another for the downlink, instead of one for both.
    pub queue_per_direction: bool,
    /// Groups of validators that share a link.
    pub sites: Vec<Sites>,
    /// Paths between regions that carry only so much.
    pub thin_paths: Vec<ThinPath>,
    /// Loss on top of what full queues drop.
    pub loss: Loss,
    /// Every simulated node reads its socket so many datagrams at a time, and hashes the runs of each read. Without
    /// this only nodes on fast links join runs, in one read for each turn, which costs the simulator less.
    pub read_datagrams: Option<NonZeroUsize>,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            regions: Regions::None,
            jitter_ms: 0.0,
            queue_ms: 100.0,
            queues: Vec::new(),
            queue_per_direction: false,
            sites: Vec::new(),
            thin_paths: Vec::new(),
            loss: Loss::default(),
            read_datagrams: None,
        }
    }
}

/// What a link does with traffic above its rate. Ranges are drawn log-uniformly.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum QueueKind {
    /// Queues this many milliseconds of its rate, and drops the rest.
    DropTailMs(Amount),
    /// Passes a burst of this many milliseconds of its rate at once, and drops the rest.
    PolicerMs(Amount),
    /// Gives each peer a queue of its own, and drops from those that stay long (RFC 8290).
    FqCodel,
}

/// Groups of neighbours, each behind a link that its members share as well as their own.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Sites {
    /// The share of validators that are in such a group. It is rounded to whole groups.
    pub share: f64,
    /// The validators in each group.
    pub size: usize,
    /// The shared uplink, as a share of the sum of its members' uplinks. The default is no limit.
    pub uplink: Option<f64>,
    /// The same for the downlink.
    pub downlink: Option<f64>,
}

/// A limit on all traffic between two regions.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ThinPath {
    /// The regions' names.
    pub between: [String; 2],
    /// The wire rate in each direction.
    pub mbps: f64,
}

/// A map of the world.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Regions {
    /// One place, with no delay.
    None,
    /// Eight cloud regions, with measured round trips and a real chain's spread of validators.
    World,
    /// The scenario's own.
    #[serde(untagged)]
    List(Vec<Region>),
}

// By hand, because an untagged enum would hide which field of which region is wrong.
impl<'de> Deserialize<'de> for Regions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match toml::Value::deserialize(deserializer)? {
            toml::Value::String(name) if name == "none" => Ok(Self::None),
            toml::Value::String(name) if name == "world" => Ok(Self::World),
            list @ toml::Value::Array(_) => list.try_into().map(Self::List).map_err(Error::custom),
            _ => Err(Error::custom(r#"expected "none", "world" or a list of regions"#)),
        }
    }
}

/// One place, and one row of the delay matrix.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    /// Lets classes and events choose it.
    pub name: String,
    /// Its weight when validators are placed.
    pub share: f64,
    /// The round trip to each region, itself included, in the order of the list.
    pub rtt_ms: Vec<f64>,
}

impl Regions {
    /// The regions as a table.
    pub fn table(&self) -> Vec<Region> {
        match self {
            Self::None => vec![Region { name: "local".into(), share: 1.0, rtt_ms: vec![0.0] }],
            Self::World => {
                let rows = include_str!("regions.csv").lines().filter(|row| !row.starts_with('#'));
                rows.skip(1).map(|row| region(row).expect("a test reads the table")).collect()
            }
            Self::List(list) => list.clone(),
        }
    }
}

fn region(row: &str) -> Option<Region> {
    let mut cells = row.split(',');
    let name = cells.next()?.to_owned();
    let share = cells.next()?.parse().ok()?;
    Some(Region {
        name,
        share,
        rtt_ms: cells.map(|cell| cell.parse().ok()).collect::<Option<_>>()?,
    })
}

/// Random loss of packets of every kind.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Loss {
    /// The share of packets lost, in the long run.
    pub rate: f64,
    /// The mean number of packets lost in a row on one validator's link. At 1, each loss is
    /// independent of the last.
    pub burst: f64,
    /// Instead of `burst`, the mean length of an outage, in which a link loses every packet.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub burst_ms: Option<f64>,
    /// Where packets are lost. It is always after the sender's cap.
    pub place: LossPlace,
}

impl Default for Loss {
    fn default() -> Self {
        Self { rate: 0.0, burst: 1.0, burst_ms: None, place: LossPlace::BeforeReceiverCap }
    }
}

impl Loss {
    /// The chance that a link loses its next packet, given the fate of its last (Gilbert's model).
    pub fn chance(&self, last_was_lost: bool) -> f64 {
        if self.burst <= 1.0 {
            self.rate
        } else if last_was_lost {
            1.0 - 1.0 / self.burst
        } else {
            self.rate / (self.burst * (1.0 - self.rate))
        }
    }
}

/// Whether a lost packet has used up the receiver's downlink.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum LossPlace {
    /// It has not: it was lost on the way.
    BeforeReceiverCap,
    /// It has: it was lost on the last hop.
    AfterReceiverCap,
}
