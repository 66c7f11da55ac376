//! Why a node is not ready, or tells a client to ask again.

use crate::Hindrance;

/// Why a node is not ready, or cannot answer yet. Its text tells the operator what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum Reason {
    /// The validator may not sign its turns. A process that stands by also hears of no block.
    #[error(transparent)]
    #[strum(transparent)]
    Signing(Hindrance),
    /// A drain has begun.
    #[error(
        "this node is draining, and confirms nothing new; wipe its disk once swell drain succeeds, \
         or run swell drain --cancel"
    )]
    Draining,
    /// Two validator sets were given for the current slot.
    #[error(
        "this node's roster conflicts with a validator set that it took before; see swell status"
    )]
    SetDisputed,
    /// The roster has no other validator and no end mark, and others may have been cut off.
    #[error(
        "this node's roster has no other validator, and may be cut short; if this lasts over 7 s, \
         copy it again or end it with the line \"# end of epoch\", and restart"
    )]
    RosterMayBeCut,
    /// The last validator set is over.
    #[error("this node's validator set has ended; give it the next one")]
    SetEnded,
    /// An honest peer has another validator set.
    #[error(
        "this node's roster differs from that of validators with over a third of the stake, or of \
         all its upstreams; fetch the network's roster and reload, or have the chain give its \
         validator set. A follower with no chain needs --trust-upstreams"
    )]
    Outvoted,
    /// The node knows of a validator set that it needs, and does not have it.
    #[error("this node lacks the validator set of a slot; see swell status")]
    LacksSet,
    /// Peers have yet to confirm the validator set by which a certificate is to be judged.
    #[error("peers have yet to confirm this node's validator set for that slot; try again")]
    UnconfirmedSet,
    /// Most peers have other settings.
    #[error(
        "most of this node's peers have another slot_ms, rounds_per_height, retained_slots or \
         max_block_bytes; fetch the network's roster, and restart"
    )]
    OtherSettings,
    /// Peers have left this node's slot behind.
    #[error(
        "this node's slot is far behind its peers'; check its clock, or have its chain tell it the \
         slot. A follower with no chain needs --trust-upstreams"
    )]
    Behind,
    /// Peers have yet to reach this node's slot.
    #[error(
        "this node's slot is far ahead of its peers'; check its clock, or the slot that its chain has told it"
    )]
    Ahead,
    /// Every save has failed for over a second.
    #[error(
        "the disk is full or failing, so this node keeps new blocks only in memory, and signs no \
         receipts; see swell status, and make room or replace the disk"
    )]
    DiskFailing,
    /// The disk refuses a file.
    #[error(
        "the disk has failed to read or write one of this node's files; swell status names it, so \
         make room, or check or replace the disk"
    )]
    FileFault,
    /// The disk has been busy for seconds without a pause, or does not answer.
    #[error(
        "the disk is too slow or does not answer, so this node's custody and its own blocks are \
         late; find what else uses the disk, or use a faster one"
    )]
    DiskSlow,
    /// The node has had what was asked for, or its disk may have it, and it did not come back in time.
    #[error("the node has had this, but did not get it back in time; try again, or check its disk")]
    Unreadable,
    /// No validator admits this node any more.
    #[error("this node has left the validator set, and its last set has expired")]
    LeftSet,
    /// The process has been paused, and has yet to read what has come meanwhile.
    #[error("this node's process has been paused or starved of CPU, and is catching up; try again")]
    Paused,
    /// A validator reaches too little of the stake.
    #[error(
        "this node has too few peers for a quorum, which is two thirds of the stake; start more \
         validators, or check the network with swell doctor"
    )]
    NoQuorum,
    /// None of a follower's upstreams answers.
    #[error(
        "this follower reaches none of its upstreams; check that they run and admit it, with swell doctor"
    )]
    NoUpstream,
    /// A follower that trusts its upstreams hears too few signers to believe any.
    #[error(
        "this follower has no slots or validator sets, since it hears neither most of its upstreams \
         nor enough validators; check that they run, or have a chain tell it"
    )]
    NoTips,
    /// A follower's upstreams answer, and none has caught up.
    #[error("this follower's upstreams have not caught up with the validators; see their status")]
    UpstreamNotReady,
    /// The node has yet to read its peers' lists of blocks since its last start, pause or cut.
    #[error(
        "this node has not caught up with its peers, and is reading their lists of blocks; try again"
    )]
    ReadingLists,
    /// The node has a header for the question, and can neither accept nor refuse it.
    #[error(
        "this node has a header that it cannot judge; have its chain tell it the slot and its \
         proposers, or check max_block_bytes"
    )]
    UnjudgedHeader,
    /// The node lacks custody that its peers have.
    #[error(
        "this node is fetching the custody that it lacks; swell status shows how much is left, and \
         no other node's disk should be emptied until it is done"
    )]
    Refilling,
    /// Under half of the lanes have a provider.
    #[error("this node has too few peers to get blocks from; see its lanes in swell status")]
    FewProviders,
    /// No peer has recorded a supplied block.
    #[error(
        "this node keeps the block, but no peer has recorded that; check its peers, their disks and a follower's `guard_dir`, and supply it again"
    )]
    Unrecorded,
}

impl Reason {
    /// Its name for programs, such as `no_quorum`.
    pub fn word(self) -> &'static str {
        self.into()
    }
}
