//! The words that a tactic is written in: its victims, its rhythm, and the parts of the wire that it
//! can name. None of them depends on how the wire spells those parts.

use serde::{Deserialize, Serialize};
use strum::VariantArray;

/// A tactic that is in force for only the first part of each period.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Pulse {
    /// The length of the period.
    pub every_s: f64,
    /// The length of its first part.
    pub for_s: f64,
}

/// Whom a tactic is used on.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Victims {
    /// Every validator.
    #[default]
    Everybody,
    /// The proposers of the current slot and of the next.
    Proposer,
    /// This share of the other validators, starting with the slowest true uplink.
    Slowest(f64),
    /// The same, starting with the fastest.
    Fastest(f64),
    /// The attacker's own lane-mates.
    Mates,
    /// The members of the lane with this number, modulo the number of lanes.
    Lane(usize),
    /// The members of this entry of `[groups]`.
    Group(String),
}

/// A number on the wire that [`Lie`](super::Behaviour::Lie) can change. A flag counts as 0 or 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, VariantArray)]
#[serde(rename_all = "kebab-case")]
pub enum Field {
    /// In a stamp: the time of sending, in ticks.
    SentTicks,
    /// In a stamp: whether an acknowledgement is wanted at once.
    Urgent,
    /// In an acknowledgement: the number of the newest packet.
    Newest,
    /// In an acknowledgement: for how long it was held back, in ticks.
    HeldTicks,
    /// In an acknowledgement: the queueing delay.
    QueueMs,
    /// In an acknowledgement: the rate at which the victim may send.
    GrantKbPerS,
    /// In a report of load: the number of subscribers.
    Subscribers,
    /// In a report of load: the sender's uplink.
    UplinkKbPerS,
    /// In a report of load: the uplink of the sender's lane.
    LaneKbPerS,
    /// In a report of load: the sender's downlink.
    DownlinkKbPerS,
    /// The backlog that a `Load` reports.
    BacklogMs,
    /// The chunks that an `Extra` asks for.
    ExtraChunks,
    /// The rate of a train that is asked for, or the limit on trains.
    TrainKbPerS,
    /// In a subscription: the load above which it is to be refused.
    Limit,
    /// In the answer to a subscription: whether it stands.
    Accepted,
    /// Whether the sender has a use for the link.
    Keep,
    /// The slot or the epoch, in every message that names one.
    Slot,
    /// The end of every set of chunks, groups or slots. The set becomes all that is below its end.
    SetEnd,
    /// In a piece: the alias of its block.
    Alias,
    /// The index of a piece, or of a proof that is asked for.
    Index,
    /// In a piece: 0 for a seed, 1 for a copy and 2 for a relay.
    Hop,
}

/// A kind of control message that [`Mute`](super::Behaviour::Mute) can keep back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, VariantArray)]
#[serde(rename_all = "kebab-case")]
pub enum Topic {
    /// Headers.
    Headers,
    /// Lists of the chunks that it holds.
    Holdings,
    /// Receipts.
    Receipts,
    /// Requests to stop sending a block.
    Stops,
    /// Reports of load.
    Loads,
    /// The answers to subscriptions and to requests for headers.
    Answers,
}

/// What [`WithholdOnly`](super::Behaviour::WithholdOnly) keeps back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, VariantArray)]
#[serde(rename_all = "kebab-case")]
pub enum Part {
    /// Proofs, so that its chunks fill the link and cannot be checked.
    Proofs,
    /// What it owes its lane-mates as an entry.
    Copies,
    /// What it owes its subscribers and askers.
    Relays,
    /// The padding of trains, so that a victim takes its downlink for slower than it is.
    Padding,
}

/// What a [`Flood`](super::Behaviour::Flood) asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, VariantArray)]
#[serde(rename_all = "kebab-case")]
pub enum Request {
    /// The headers of all retained slots.
    Headers,
    /// What the victim holds of a known block.
    Holdings,
    /// What it holds of a root that nobody has signed.
    UnknownRoot,
    /// A proof of a known block.
    Proof,
    /// The whole of a known block.
    Block,
    /// The whole of the newest block.
    LiveBlock,
    /// The victim's own lane of the newest block, as a subscriber asks when it moves that lane.
    Lane,
    /// All that is beyond the quota of one of the newest blocks, as a receiver asks for its deficit.
    Deficit,
    /// That one of the newest blocks be seeded and relayed with no quota.
    NoQuota,
    /// The header of the newest block again, by refusing it.
    Refusal,
    /// A receipt for a known block.
    Receipt,
    /// The fastest and longest train.
    Train,
    /// No trains at all, so that the victim has fewer paths to measure its uplink on.
    NoTrains,
    /// One chunk at random, of a block that is at least two slots old.
    OldChunk,
    /// The whole of such a block.
    OldBlock,
    /// A subscription.
    Subscription,
    /// Nothing but an acknowledgement.
    Ack,
}
