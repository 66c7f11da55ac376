//! What the harness does to one validator, and the state that this leaves it in.
//!
//! Runners and the checker both fold actions into a [`Condition`], so they cannot disagree about
//! who is live or which packets pass.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Direction, DiskState, Link};

/// A clock that is wrong by more than this has leapt, and its node is owed no blocks. Nodes allow two
/// slots of the usual length, and a block may itself be a slot early or late.
const MAX_SKEW_MS: u64 = 6000;

/// One action, on one validator, at one time.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub struct Step {
    /// When.
    pub at: Duration,
    /// On whom.
    pub validator: usize,
    /// What.
    pub action: Action,
}

/// Something that the harness does. One that cannot apply, such as killing a node that is down or
/// restarting one that is up, does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Stop the node cleanly.
    Stop,
    /// Kill the node without warning. What it had written survives.
    Kill,
    /// Kill the node, and lose what it had not synced.
    PowerLoss,
    /// Copy the disk, for a later restart with [`DiskState::RolledBack`].
    SnapshotDisk,
    /// Start the node again. Its link, clock and disk faults stay as they were.
    Restart(DiskState),
    /// Freeze the node.
    Pause,
    /// Wake the node.
    Resume,
    /// Lose every packet to or from the node.
    BlackHole,
    /// Cut the node off from all that are not on the same side.
    Partition {
        /// Tells one cut-off group from another.
        side: u32,
        /// Which of its traffic is lost.
        direction: Direction,
    },
    /// End a black hole or a partition.
    Heal,
    /// Change the true rates.
    SetLink(Link),
    /// Multiply the true rates, as they are at the time.
    ScaleLink {
        /// The uplink's factor.
        up: f64,
        /// The downlink's factor.
        down: f64,
    },
    /// Lose this share of what the node sends.
    SetSentLoss(f64),
    /// Give the node this multiple of the cores that it began with.
    SetCores(f64),
    /// Multiply what the node believes of its link.
    Falsify {
        /// The uplink's factor.
        up: f64,
        /// The downlink's factor.
        down: f64,
    },
    /// Set the node's clock ahead of the true time, or behind it.
    SetClockSkew {
        /// By how much.
        ahead_ms: i64,
    },
    /// Make the disk misbehave, or with `None` behave again.
    SetDiskFault(Option<DiskFault>),
    /// Tell the node of every validator set that is due to it. One that is down is told on its return.
    AnnounceEpoch,
    /// Have the client ask for an earlier block, until it has an answer other than "missing".
    Fetch {
        /// An index into [`Plan::blocks`](super::Plan::blocks).
        block: usize,
    },
    /// Have the client keep asking for roots that nobody has published.
    FetchAbsent {
        /// How many of [`Plan::absent_roots`](super::Plan::absent_roots).
        roots: u32,
    },
    /// Have the client abandon every get that it has open, and not ask again.
    GiveUp,
    /// Have the client publish for a block's slot, although that block has its own publish call. The
    /// block's proposer is spared this until it has signed the block, or it could sign another.
    Publish {
        /// An index into [`Plan::blocks`](super::Plan::blocks).
        block: usize,
        /// Whether to give bytes that are not the block's.
        other_bytes: bool,
    },
    /// Tell the node that its chain has begun this slot. One that is down is told on its return.
    BeginSlot(u64),
    /// From now on the node is not told of the slots that the others begin.
    Lag,
    /// End that.
    CatchUp,
    /// Read back chunks that the node has ever acknowledged, from it alone, and verify them.
    Audit {
        /// How many of each root's to read.
        chunks_per_root: usize,
    },
    /// Have the client supply a block, once.
    Supply {
        /// An index into [`Plan::supplies`](super::Plan::supplies).
        supply: usize,
    },
    /// Have the client ask for a supplied block, until it has the block or the block's term is over.
    FetchSupply {
        /// An index into [`Plan::supplies`](super::Plan::supplies).
        supply: usize,
    },
    /// Have the client ask once for every block that has been published or supplied.
    AskOnce,
    /// Begin a drain, or with `false` cancel it.
    Drain(bool),
    /// Queue the node for a new disk. The runner then applies and records each action of the procedure.
    ReplaceDisk(Replacement),
}

/// How an operator replaces a disk: drain, stop, wipe, start, and wait until the node is ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Replacement {
    /// False if the drain is left out.
    pub drain: bool,
    /// For this long after the start, all of the node's packets are lost.
    pub offline: Duration,
}

/// A way for a disk to misbehave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskFault {
    /// Every sync takes this much longer.
    Slow(Duration),
    /// Every write fails for lack of space.
    Full,
    /// Every sync fails.
    FailedSync,
}

/// The state that the actions so far have left a validator in.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub struct Condition {
    /// Its process exists.
    pub running: bool,
    /// Its process is frozen.
    pub paused: bool,
    /// All of its packets are lost.
    pub black_holed: bool,
    /// The side of a partition that it is cut off on.
    pub partition: Option<(u32, Direction)>,
    /// Its true rates.
    pub link: Link,
    /// The share of what it sends that is lost on the way, on top of the usual loss.
    pub sent_loss: f64,
    /// The multiple that it has of the cores that it began with.
    pub cores: f64,
    /// How far ahead its clock is.
    pub clock_ahead_ms: i64,
    /// The last slot that its chain has begun, where the chain drives the slots.
    pub chain_slot: u64,
    /// Its chain has stopped beginning slots.
    pub lagging: bool,
    /// What is wrong with its disk.
    pub disk_fault: Option<DiskFault>,
}

impl Condition {
    /// A healthy validator on this link.
    pub fn new(link: Link) -> Self {
        Self {
            running: true,
            paused: false,
            black_holed: false,
            partition: None,
            link,
            sent_loss: 0.0,
            cores: 1.0,
            clock_ahead_ms: 0,
            chain_slot: 0,
            lagging: false,
            disk_fault: None,
        }
    }

    /// Takes an action into account.
    pub fn apply(&mut self, action: Action) {
        match action {
            Action::Stop | Action::Kill | Action::PowerLoss => {
                (self.running, self.paused) = (false, false);
            }
            Action::Restart(_) => self.running = true,
            Action::Pause => self.paused = self.running,
            Action::Resume => self.paused = false,
            Action::BlackHole => self.black_holed = true,
            Action::Partition { side, direction } => self.partition = Some((side, direction)),
            Action::Heal => (self.black_holed, self.partition) = (false, None),
            Action::SetLink(link) => self.link = link,
            Action::ScaleLink { up, down } => self.link = self.link.scaled_each(up, down),
            Action::SetSentLoss(share) => self.sent_loss = share,
            Action::SetCores(factor) => self.cores = factor,
            Action::SetClockSkew { ahead_ms } => self.clock_ahead_ms = ahead_ms,
            Action::SetDiskFault(fault) => self.disk_fault = fault,
            Action::BeginSlot(slot) => self.chain_slot = slot,
            Action::Lag => self.lagging = true,
            Action::CatchUp => self.lagging = false,
            Action::SnapshotDisk
            | Action::Falsify { .. }
            | Action::FetchAbsent { .. }
            | Action::GiveUp
            | Action::Publish { .. }
            | Action::AnnounceEpoch
            | Action::Fetch { .. }
            | Action::Supply { .. }
            | Action::FetchSupply { .. }
            | Action::AskOnce
            | Action::Drain(_)
            | Action::ReplaceDisk(_)
            | Action::Audit { .. } => {}
        }
    }

    /// Whether it can answer its client.
    pub fn is_up(&self) -> bool {
        self.running && !self.paused
    }

    /// Whether it is up, and connected to the main body of the network.
    pub fn is_connected(&self) -> bool {
        self.is_up() && !self.black_holed && self.partition.is_none()
    }

    /// Whether it is connected, and knows about which slot the others are in.
    pub fn is_live(&self) -> bool {
        self.is_connected() && !self.lagging && self.clock_ahead_ms.unsigned_abs() <= MAX_SKEW_MS
    }

    /// Whether the network carries a packet from this validator to that one.
    pub fn reaches(&self, to: &Self) -> bool {
        let side = |condition: &Self| condition.partition.map(|(side, _)| side);
        let sends = self.partition.is_none_or(|(_, lost)| lost == Direction::Inbound);
        let hears = to.partition.is_none_or(|(_, lost)| lost == Direction::Outbound);
        !self.black_holed && !to.black_holed && (side(self) == side(to) || (sends && hears))
    }
}
