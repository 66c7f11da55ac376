//! The part of the scenario language that makes things go wrong: timed events, and liars.

use serde::{Deserialize, Serialize};

use super::Amount;
use super::Misleading;
use super::tactics::{Field, Part, Pulse, Request, Topic, Victims};

/// Some validators. The filters narrow the set, then `share` or `count` picks from what is left.
/// An empty group means everyone.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Group {
    /// Takes followers, in place of validators.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub followers: bool,
    /// Only members of this entry of `[groups]`.
    pub group: Option<String>,
    /// Only validators outside this entry of `[groups]`.
    pub except: Option<String>,
    /// Only this class.
    pub class: Option<String>,
    /// Only this region.
    pub region: Option<String>,
    /// Only these indexes.
    pub list: Option<Vec<usize>>,
    /// This share of those that pass the filters.
    pub share: Option<f64>,
    /// This many of those that pass the filters.
    pub count: Option<usize>,
    /// Which ones `share` or `count` takes.
    pub pick: Pick,
}

/// Which validators a share of a group takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pick {
    /// Any, but proposers named in `blocks.list` last.
    #[default]
    Random,
    /// Those with the fastest true uplinks.
    Fastest,
    /// Those with the slowest true uplinks.
    Slowest,
    /// Those with the most stake.
    Richest,
}

/// Something that happens to a group at a given time.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// What happens.
    #[serde(rename = "do")]
    pub effect: Effect,
    /// To whom.
    #[serde(default)]
    pub who: Group,
    /// When, from the start of slot 0. It may be negative.
    #[serde(default)]
    pub at_s: f64,
    /// Repeats it `at_s` after the start of every publish, on a fresh draw without the proposer.
    #[serde(default)]
    pub every_block: bool,
    /// Does it to the proposer of one block in this many instead, `at_s` after its publish starts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub every_proposer: Option<usize>,
    /// Repeats it this often until the last block, each time on a fresh draw.
    pub every_s: Option<f64>,
    /// Undoes it after this long.
    pub for_s: Option<f64>,
    /// The disk that a node comes back with, on `restart` or when `for_s` ends its outage.
    #[serde(default)]
    pub disk: DiskState,
    /// The moment from which a rolled-back disk returns, counted as `at_s` is.
    pub disk_from_s: Option<f64>,
    /// Takes the group's members one at a time, this far apart, as in a rolling restart.
    #[serde(default)]
    pub stagger_s: f64,
    /// Each validator's turn comes later by a random time up to this long.
    #[serde(default)]
    pub jitter_s: f64,
}

/// What an event does to each validator of its group.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Effect {
    /// Stops the node cleanly.
    Stop,
    /// Kills the node without warning. What it had written survives.
    Kill,
    /// Kills the node, and loses what it had not synced.
    PowerLoss,
    /// Starts a node that is down.
    Restart,
    /// Freezes the node.
    Pause,
    /// Wakes a frozen node.
    Resume,
    /// Loses every packet to or from the node, which goes on running.
    BlackHole,
    /// Cuts the group off from everyone else. Its members still reach each other.
    Partition,
    /// Cuts the group off in one direction only.
    OneWayPartition(Direction),
    /// Ends a black hole or a partition.
    Heal,
    /// Sets both true rates to this multiple of what they were at the start.
    LinkSpeed(f64),
    /// Multiplies the true uplink, as it is at the time.
    ScaleUplink(f64),
    /// Multiplies the true downlink, as it is at the time.
    ScaleDownlink(f64),
    /// Multiplies or divides the uplink or the downlink by this. Each validator draws which.
    ShiftLink(f64),
    /// Draws a new uplink, downlink or both: between the slowest that any validator started with, and
    /// this multiple of its own at the start.
    RedrawLink(f64),
    /// Loses this share of the packets that the node sends, at random, after they have left its uplink.
    LoseSent(f64),
    /// Sets the node's cores to this multiple of `node.cpu.cores`, as when its host is busy with other work.
    Cores(f64),
    /// Multiplies what the node believes of its uplink. A range is drawn from on a logarithmic scale.
    FalsifyUplink(Amount),
    /// The same for its downlink.
    FalsifyDownlink(Amount),
    /// Sets the node's clock this many seconds ahead, or behind if negative.
    ClockSkewS(f64),
    /// Makes every sync take this many milliseconds longer.
    SlowDiskMs(f64),
    /// Fails every write for lack of space.
    FullDisk,
    /// Fails every sync.
    FailedSync,
    /// Ends every disk fault.
    MendDisk,
    /// Has the client fetch blocks published earlier.
    Fetch {
        /// How many, all at once.
        blocks: usize,
        /// The Zipf exponent of their popularity, the oldest being hottest. At 0 all are alike.
        #[serde(default)]
        skew: f64,
    },
    /// Has the client fetch the blocks of these slots, if they have been published.
    FetchSlots {
        /// The first slot.
        from: u64,
        /// The last.
        to: u64,
    },
    /// Has the client ask for this many roots that nobody has published, all at once.
    FetchAbsent(u32),
    /// Has the client abandon every get that it has open, and not ask again.
    GiveUp,
    /// Has the client publish for a slot that has a block: again, or out of turn.
    Publish {
        /// The slot.
        slot: u64,
        /// Whether it gives bytes that are not that block's.
        #[serde(default)]
        other_bytes: bool,
    },
    /// The node's chain stops beginning slots, as when it has fallen behind and must sync.
    Lag,
    /// The node's chain jumps to the slot that the others are in, and goes on with them.
    CatchUp,
    /// Reads back chunks that the node has acknowledged.
    Audit,
    /// Has the client supply new blocks, which nobody publishes.
    Supply {
        /// How many.
        blocks: usize,
        /// The size of each.
        size_mb: f64,
        /// If true, the whole group supplies the same blocks. Otherwise each validator has its own.
        #[serde(default)]
        shared: bool,
    },
    /// Has the client fetch every block that any client has supplied so far.
    FetchSupplies,
    /// Has the client ask once for every block that was published or supplied so far, however old.
    AskOnce,
    /// Begins a drain.
    Drain,
    /// Cancels a drain.
    CancelDrain,
    /// Replaces the node's disk with an empty one. Only one disk in the network is replaced at a
    /// time: the next replacement waits until this node is ready again.
    ReplaceDisk {
        /// If true, the node is first drained until it says that its disk is safe to wipe.
        #[serde(default)]
        drain: bool,
        /// The node's network comes up this long after the node.
        #[serde(default)]
        offline_s: f64,
    },
}

/// Which of a group's traffic is meant, such as that which a partition loses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Direction {
    /// All of it.
    Both,
    /// What the others send to it.
    Inbound,
    /// What it sends to the others.
    Outbound,
}

/// The disk that a node comes back with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum DiskState {
    /// As it left it.
    #[default]
    Kept,
    /// With nothing on it.
    Emptied,
    /// As it was at `disk_from_s`, or else two slots before the node went down.
    RolledBack,
    /// With some bits of its files flipped.
    BitFlipped,
}

/// Validators that lie as relays.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Adversary {
    /// Who lies. A share is of all that pass the filters, and is taken from those still honest.
    pub who: Group,
    /// How. Several behaviours are dealt out in turn, one to each liar.
    #[serde(rename = "do", default)]
    pub behaviours: Vec<Behaviour>,
    /// What every one of them does besides, all at once. Validators with tactics collude.
    #[serde(default)]
    pub tactics: Vec<Tactic>,
    /// Whom they lie to. The default is everyone.
    pub against: Option<Group>,
}

/// One behaviour, with its victims and its times. Times count from the start of slot 0.
///
/// A strategy is a list of these, all in force at once. It is plain data with numbers in it, so that
/// a search can change a strategy and write the result out as a scenario.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Tactic {
    /// What the attacker does.
    #[serde(rename = "do")]
    pub behaviour: Behaviour,
    /// To whom. Other attackers with tactics are never victims.
    #[serde(default)]
    pub on: Victims,
    /// Spares this entry of `[groups]`.
    pub except: Option<String>,
    /// When it begins. The default is the start of the warm-up.
    pub from_s: Option<f64>,
    /// When it ends. The default is never.
    pub until_s: Option<f64>,
    /// Turns it on and off, counting from `from_s` or else from time 0.
    pub pulse: Option<Pulse>,
}

impl Tactic {
    /// Whether it is in force at this time, which is negative during the warm-up.
    pub fn is_on(&self, t_s: f64) -> bool {
        let since_s = t_s - self.from_s.unwrap_or(0.0);
        self.from_s.is_none_or(|from_s| t_s >= from_s)
            && self.until_s.is_none_or(|until_s| t_s < until_s)
            && self.pulse.is_none_or(|pulse| since_s.rem_euclid(pulse.every_s) < pulse.for_s)
    }
}

/// A way to lie. In everything else a liar follows the protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Behaviour {
    /// Tells no lie.
    #[default]
    Honest,
    /// Dials its victims, and never lets those links close.
    Dial,
    /// Subscribes to every victim that it is linked to, however loaded that is.
    Subscribe,
    /// Answers every blob's header by asking for more of it, and of its block, than comes unasked.
    AskMore,
    /// Puts `times` x the truth + `plus` in one field, wherever its swarm sends that field.
    Lie {
        /// Which field.
        field: Field,
        /// The default is 0, so that `plus` alone gives a constant.
        #[serde(default)]
        times: f64,
        /// The default is 0.
        #[serde(default)]
        plus: f64,
    },
    /// Keeps back one kind of message.
    Mute(Topic),
    /// Reports this share of the packets that arrived as lost, but for the newest of each report.
    ClaimLoss(f64),
    /// Acknowledges one packet in this many at once, so that its reports outnumber honest ones.
    AckEvery(u16),
    /// Tells the proposer, unasked, what it holds, and so confirms some entries' seeds and not others.
    Testify {
        /// The share that it claims of the chunks that were seeded to attackers.
        fellows: f64,
        /// The share that it claims of all the others.
        honest: f64,
        /// How often.
        every_ms: f64,
    },
    /// Sends pieces of no block, which seem to have met loss and a queue on the victim's downlink.
    Decoys {
        /// How many packet numbers it skips before each.
        skip: u16,
        /// How long each claims to have been on its way.
        late_ms: f64,
        /// How often.
        every_ms: f64,
        /// The length of each. Long ones fill the victim's downlink.
        #[serde(default)]
        bytes: u16,
    },
    /// Fills whatever each victim grants it, asked or not, with pieces whose header never comes.
    Junk,
    /// Says that it goes by another validator set, and by a new one each time.
    FalseRoster,
    /// Gives digests of its custody that never match, so that victims keep asking for its lists.
    FalseDigests,
    /// Leaves real blocks out of its lists of custody, and adds blocks that do not exist.
    FalseLists,
    /// Gives random replies to searches for a root, and forges certificates.
    FalseReplies,
    /// Says that the chain is far ahead, or at its start.
    FalseSlots,
    /// Returns forged records of its victims' pins, and gives them records of pins that do not exist.
    FalsePins,
    /// Confirms every block of a draining victim, and keeps none.
    FalseConfirmations,
    /// Pretends to drain, and offers blocks that do not exist.
    FalseDrain,
    /// Hides, forges and mixes up the evidence of what its victims have signed.
    FalseEvidence,
    /// Pretends that each victim has a twin, with replayed and forged beacons. Only the simulator plays this.
    FalseTwins,
    /// Sends requests of one kind, as long as the victim acknowledges them.
    Flood {
        /// What it asks for.
        ask: Request,
        /// How many requests go in one packet.
        count: usize,
        /// How often it sends a packet.
        every_ms: f64,
    },
    /// Signs two blocks for each of its latest past slots, and seeds them one chunk at a time.
    DripSeeds {
        /// For how many slots.
        slots: usize,
        /// The size of each block.
        size_mb: f64,
        /// How often each victim gets a chunk of each.
        every_ms: f64,
    },
    /// Passes each honest block to its victims. Attackers with the same strategy each send a part.
    Give {
        /// How long after the header: the time that it takes the attackers to collect the block.
        after_s: f64,
    },
    /// When it equivocates, keeps the further roots secret for this many seconds.
    DelayRivalsS(f64),
    /// Answers all control traffic, and sends no data.
    Withhold,
    /// Keeps back one part of its data, and so looks useful to those who see the rest.
    WithholdOnly(Part),
    /// Sends this share of its chunks as copies of the one before, which fill its grant all the same.
    Repeat(f64),
    /// Takes a block's pieces for this many milliseconds, and then says that it refuses the block.
    RefuseAfterMs(f64),
    /// Neither sends nor hears anything, and keeps the link open.
    PlayDead,
    /// Closes its link to each victim.
    HangUp {
        /// How often.
        every_ms: f64,
    },
    /// Sends data this many milliseconds late.
    DelayMs(f64),
    /// Sends only this share of its data, so as to look alive.
    Drip(f64),
    /// Sends chunks with wrong bytes.
    CorruptChunk,
    /// Sends wrong proofs.
    CorruptProof,
    /// Sends headers that the proposer did not sign.
    CorruptHeader,
    /// Claims to hold chunks that it does not.
    FalseHoldings,
    /// Claims room for any number of subscribers.
    FalseLoad,
    /// Signs receipts for chunks that it has not stored.
    FalseReceipts,
    /// Sends again what it has seen, within and across slots.
    Replay,
    /// Sends traffic for slots long past.
    StaleSlots,
    /// Sends traffic for slots far ahead.
    FutureSlots,
    /// Sends requests as fast as its link allows.
    RequestFlood,
    /// Keeps asking for chunks that it has, from the proposer above all.
    Leech,
    /// Sends random datagrams to its targets' ports.
    JunkUdp,
    /// Opens connections with keys that are not in the roster.
    StrangerHandshakes,
    /// Opens connections with its own key, again and again.
    HandshakeChurn,
    /// Fills datagrams with the transport's questions about the path, each of which wants an answer.
    PathQuestions,
    /// Collects the tokens of stateless resets, and forges resets with them.
    ResetTokens,
}

impl Behaviour {
    /// Whether it works below the protocol. Each runner makes those itself, for the whole run.
    pub fn attacks_transport(self) -> bool {
        matches!(
            self,
            Self::JunkUdp
                | Self::StrangerHandshakes
                | Self::HandshakeChurn
                | Self::PathQuestions
                | Self::ResetTokens
        )
    }
}

/// What the proposer of one block does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Conduct {
    /// Publishes it.
    #[default]
    Honest,
    /// Commits to chunks that encode no block, and sends them out as it would an honest block's.
    Inconsistent(Flaw),
    /// Signs and sends out this many different blocks.
    Equivocate(u32),
    /// Misuses the blobs of a block of items.
    Misleads(Misleading),
    /// Is killed this many seconds into publishing.
    DiesAfterS(f64),
    /// Is killed the instant that its publish call says the block is dispersed.
    DiesWhenDispersed,
}

impl Conduct {
    /// How the proposer misuses its blobs, if it does.
    pub fn misleading(self) -> Option<Misleading> {
        if let Self::Misleads(how) = self { Some(how) } else { None }
    }

    /// Whether the proposer follows the protocol for as long as it lives.
    pub fn is_honest(self) -> bool {
        !matches!(self, Self::Inconsistent(_) | Self::Equivocate(_) | Self::Misleads(_))
    }
}

/// What is wrong with an inconsistent encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Flaw {
    /// One data chunk was changed after encoding.
    OneBadChunk,
    /// The data chunks are right and the parity is not.
    BadParity,
    /// Half of the chunks come from another block.
    Spliced,
    /// The root binds a length that is not the block's.
    FalseLength,
    /// A valid codeword whose padding is not zero.
    DirtyPadding,
}
