//! Everything that the protocol counts, declared once. Each name is a metric's label.

use std::marker::PhantomData;

use strum::{EnumIter, IntoEnumIterator, IntoStaticStr};

/// What wire bytes were spent on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Purpose {
    /// Chunks from the proposer to an entry.
    Seed,
    /// Chunks from an entry to its lane-mates.
    Copy,
    /// Chunks from a provider to its subscribers.
    Relay,
    /// Chunks that were asked for by name, outside any subscription.
    Repair,
    /// Chunks sent again after a loss. A receiver cannot tell these apart.
    Resend,
    /// Chunks that arrived when they were already held or no longer needed.
    Surplus,
    /// Groups' proofs.
    Proof,
    /// Acknowledgements and messages about a block. A receiver counts upkeep here too.
    Control,
    /// Those about no block in memory: probes, subscriptions, and comparing lists of slots.
    Upkeep,
    /// The transport's own handshakes and acknowledgements, as sent.
    Transport,
    /// Padding that measures a link.
    Train,
    /// Pieces for followers, and all that comes from them.
    Follower,
}

/// A cap that was reached, or input that was of no use. None of these is anybody's proven fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Dropped {
    /// A header for a slot that is too old.
    StaleHeader,
    /// A header for a slot that is too far ahead, or whose signer is not known to have the slot.
    FutureHeader,
    /// A header for a block above the configured maximum.
    OversizedHeader,
    /// A third or later root for one slot.
    ExtraRoot,
    /// An old header with no chunks on the disk, which made room for newer ones.
    BareHeader,
    /// A header that was not judged, since too many checks of its sender's had come to nothing.
    UncheckedHeader,
    /// A block of a round far from this node's, which came with too many such to be relayed.
    FarRound,
    /// No longer counted. The label stays for dashboards that name it.
    StandIn,
    /// A peer's question for an unknown root that made way for its next, before the chain heard of it.
    Wanted,
    /// A blob beyond what its slot has room for: a second recipe, or too many items.
    ExtraBlob,
    /// A piece that waited too long, or found no room, while its header or proof was missing.
    UncheckablePiece,
    /// A piece of a block that is not in memory.
    UnwantedPiece,
    /// A packet whose control messages were too far out of order to keep. It is sent again.
    EarlyMessage,
    /// A message beyond its sender's rate limit.
    FloodMessage,
    /// A message of a kind that only a later release knows.
    UnknownMessage,
    /// A section of a packet that only a later release knows.
    UnknownSection,
    /// A link that was closed because one end requires a feature that the other lacks.
    MissingFeature,
    /// A link that was closed because its control messages were not being taken.
    ClogLink,
    /// A report to a proposer, or of a late header to followers, that made room for a newer one.
    Report,
    /// A request from a peer that has too many blocks open, or for which memory has no room.
    Request,
    /// A peer's standing question about a block, which made way for that peer's newer ones.
    Watcher,
    /// No longer counted. The label stays for dashboards that name it.
    Fetch,
    /// An unfinished block that had to make room. It can be fetched again.
    Transfer,
    /// A block that had to make room before the disk had taken it. Its lane is fetched again.
    Unsaved,
    /// A piece that the proposer did not send, because its upload allowance was spent.
    OverAllowance,
    /// A peer's list of what it holds, for a block that has enough holders on record.
    Claim,
    /// A block's record for the operator, where thousands of slots or many roots of one have theirs.
    Explanation,
    /// Evidence of equivocation that made room for more, before it had been passed on.
    Evidence,
    /// A connection from a banned peer.
    BannedPeer,
    /// A request for a train that came during a block, or that its allowance did not afford.
    Train,
}

/// Something that no honest peer does. It gets the sender banned for a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Offence {
    /// Bytes that are not a packet, or a message that makes no sense.
    Malformed,
    /// A header that was not signed by the key that it names.
    BadHeader,
    /// A proof that does not lead to the root.
    BadProof,
    /// A chunk that does not match its proof.
    BadChunk,
    /// A receipt that its sender did not sign.
    BadReceipt,
}

/// Things that happen now and then in a healthy network, and often in a sick one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Incident {
    /// A packet that was sent and not received.
    PacketLost,
    /// A peer stopped answering.
    PeerSilent,
    /// A subscription moved to another provider.
    ProviderChanged,
    /// One block's lane was asked of another member.
    LaneMoved,
    /// The proposer took seeds back from an entry.
    EntryAbandoned,
    /// A block's chunks had to be asked for by name, outside the subscriptions.
    Repair,
    /// What came unasked of a blob, or of a block with a recipe, was not enough.
    AskedForMore,
    /// A live block was left out, to be fetched later, since this node's downlink is too slow for all.
    LeftOut,
    /// An asker was held back, since this node may be alone in having assembled the block.
    Rationed,
    /// A slot's proposer signed a second root.
    Equivocation,
    /// A control packet had to wait for the upload budget.
    ControlHeld,
    /// A peer has said that its link to this node has the feature of the rehearsal.
    #[cfg(feature = "rehearsal")]
    Rehearsal,
    /// The disk did not give chunks back.
    LoadFailed,
    /// The disk did not take chunks for custody.
    SaveFailed,
}

/// A count for each variant of `K`.
#[derive(Clone, Debug)]
pub struct Tally<K>(Vec<u64>, PhantomData<K>);

macro_rules! tallies {
    ($($kind:ty),*) => {$(
        impl Tally<$kind> {
            /// One count.
            pub fn get(&self, kind: $kind) -> u64 {
                self.0[kind as usize]
            }

            /// Raises one count.
            #[inline]
            pub fn add(&mut self, kind: $kind, amount: usize) {
                self.0[kind as usize] += amount as u64;
            }
        }
    )*};
}
tallies!(Purpose, Dropped, Offence, Incident);

impl<K: IntoEnumIterator + Into<&'static str>> Tally<K> {
    /// Every count, with its name.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        K::iter().map(Into::into).zip(self.0.iter().copied())
    }
}

impl Tally<Purpose> {
    /// The bytes of all purposes together.
    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }
}

impl<K: IntoEnumIterator> Default for Tally<K> {
    fn default() -> Self {
        Self(K::iter().map(|_| 0).collect(), PhantomData)
    }
}

/// Totals since the node started.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    /// Wire bytes sent.
    pub sent_bytes: Tally<Purpose>,
    /// Wire bytes received.
    pub received_bytes: Tally<Purpose>,
    /// Things dropped.
    pub dropped: Tally<Dropped>,
    /// Offences seen.
    pub offences: Tally<Offence>,
    /// Incidents seen.
    pub incidents: Tally<Incident>,
}
