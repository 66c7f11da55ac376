//! The messages that keep a key from signing twice: evidence of past signatures, and the beacons by
//! which two processes with one key find each other.

use bytes::Bytes;
use swell_codec::Commitment;

use super::claims::{MAX_INHERITED, MAX_MARKS, Mark, Unchecked};
use super::grants::{Claim, ProcessId, Release, Taken, Terms, Ticket};
use super::primitives::Into;
use super::{Control, Field, List, Malformed, wire_enum, wire_struct};
use crate::{ChainId, Header, PublicKey, SecretKey, Signature, Slot};

/// A witness keeps at most this many spans of one key: one for the past, and the rest for wrong clocks.
pub const MAX_SPANS: usize = 4;
/// One [`Signing::Relay`] names at most this many witnesses.
pub const MAX_RELAYED: usize = 24;

wire_enum! {
    /// A message about what a key has signed.
    pub enum Signing {
        /// Asks what the sender's key has signed, and for a [grant](super::grants) of that key.
        0 => Ask { nonce: [u8; 16] },
        /// The answer to `Ask`.
        1 => Answer { testimony: Testimony },
        /// Asks the receiver to put that question to these validators, which the sender cannot dial.
        2 => Relay { nonce: [u8; 16], witnesses: List<PublicKey, MAX_RELAYED> },
        /// Asks, for a relay, what another key has signed.
        3 => AskFor { nonce: [u8; 16], subject: PublicKey },
        /// The answer to `AskFor`, which the relay passes on unchanged.
        4 => SignedAnswer { witness: PublicKey, testimony: Testimony, signature: Signature },
        /// An `Answer` whose witness may lack headers of the slot `missed`, and of earlier ones.
        5 => GapAnswer { testimony: Testimony, missed: Slot },
        /// A `SignedAnswer` of such a witness.
        6 => SignedGapAnswer { witness: PublicKey, testimony: Testimony, missed: Slot, signature: Signature },
        /// Describes the process that sends this link's next `Ask`.
        7 => Claim { claim: Claim },
        /// Says what this link's next `Answer` or `GapAnswer` grants.
        8 => Terms { terms: Terms },
        /// The sender stops, and gives its key back.
        9 => Release { release: Release },
        /// The last `Release` of the receiver's key.
        10 => Released { release: Release },
        /// The sender stops. A receiver that has no other link left answers with `Release`, and goes on as a new process.
        11 => Recall,
        /// The answer to `Recall` of a process that has other links.
        12 => Kept,
        /// The sender's grant is no longer renewed by this link's packets.
        13 => Withdraw,
        /// Asks whether the sender still has the grant, now that its chain has told it this slot.
        14 => Confirm { slot: Slot },
        /// It has. No later holder is offered what can be signed in this slot. `millis` is the voter's monotonic clock.
        15 => Confirmed { slot: Slot, millis: u64 },
        /// Claims a run of slots. The sender refuses all that the processes in `heir_of` have signed, and takes over their marks.
        /// If it `trusts_guard`, so it does for all that have used its second guard file.
        16 => ClaimSlots { mark: Mark, heir_of: List<ProcessId, MAX_INHERITED>, trusts_guard: bool },
        /// That mark is synced. These marks of other processes were on its slots before it.
        17 => Vote { mark: Mark, rivals: List<Mark, MAX_MARKS> },
        /// A `Vote` from a new disk, which has yet to learn whether its key has voted before.
        18 => NewDiskVote { mark: Mark, rivals: List<Mark, MAX_MARKS> },
        /// A `Vote` from a used disk, which has yet to learn whether it is its key's latest.
        19 => UsedDiskVote { mark: Mark, rivals: List<Mark, MAX_MARKS> },
        /// Asks for the receiver's marks of a key, since the sender may have lost its own.
        20 => AskMarks { key: PublicKey },
        /// The answer to `AskMarks`. The sender may itself lack marks that were made up to the slot `gap`.
        21 => Marks { key: PublicKey, marks: List<Mark, MAX_MARKS>, gap: Option<Slot> },
    }
}

impl Signing {
    /// The kind of vote that a voter in this state gives.
    pub fn vote(mark: Mark, rivals: List<Mark, MAX_MARKS>, unchecked: Option<Unchecked>) -> Self {
        match unchecked {
            None => Self::Vote { mark, rivals },
            Some(Unchecked::NewDisk) => Self::NewDiskVote { mark, rivals },
            Some(Unchecked::UsedDisk) => Self::UsedDiskVote { mark, rivals },
        }
    }

    /// Why the sender of a vote may have lost marks without knowing it.
    pub fn unchecked(&self) -> Option<Unchecked> {
        match self {
            Self::NewDiskVote { .. } => Some(Unchecked::NewDisk),
            Self::UsedDiskVote { .. } => Some(Unchecked::UsedDisk),
            _ => None,
        }
    }

    /// The last slot of which an answer's witness may have missed a header.
    pub fn missed(&self) -> Option<Slot> {
        match self {
            Self::GapAnswer { missed, .. } | Self::SignedGapAnswer { missed, .. } => Some(*missed),
            _ => None,
        }
    }

    /// Roughly the packets or signature checks that the message can cost its receiver.
    ///
    /// Answers are checked only if they were asked for, and a relay has a rate limit of its own.
    pub fn price(&self) -> usize {
        match self {
            Self::Ask { .. } | Self::Answer { .. } | Self::SignedAnswer { .. } => 1,
            Self::GapAnswer { .. } | Self::SignedGapAnswer { .. } => 1,
            Self::Claim { .. } | Self::Terms { .. } | Self::Release { .. } => 1,
            Self::Recall | Self::Kept | Self::Withdraw => 1,
            Self::Confirm { .. } | Self::Confirmed { .. } => 1,
            Self::ClaimSlots { .. } | Self::Vote { .. } => 1,
            Self::NewDiskVote { .. } | Self::UsedDiskVote { .. } => 1,
            Self::AskMarks { .. } | Self::Marks { .. } => 1,
            Self::AskFor { .. } | Self::Released { .. } => 2,
            Self::Relay { .. } => 4,
        }
    }
}

impl From<Signing> for Control {
    fn from(message: Signing) -> Self {
        Self::Signing { message }
    }
}

wire_struct! {
    /// A header without its signer's key, which the context gives.
    pub struct ShortHeader {
        /// The header's slot.
        pub slot: Slot,
        /// The header's commitment.
        pub commitment: Commitment,
        /// The header's signature.
        pub signature: Signature,
    }
}

impl ShortHeader {
    /// The whole header. Its signature is unchecked.
    pub fn of(&self, proposer: PublicKey) -> Header {
        Header { slot: self.slot, commitment: self.commitment, proposer, signature: self.signature }
    }
}

impl From<Header> for ShortHeader {
    fn from(Header { slot, commitment, signature, .. }: Header) -> Self {
        Self { slot, commitment, signature }
    }
}

wire_enum! {
    /// What has lasted at a witness for as long as a process takes to dial it again. The weakest comes first.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Continuity {
        /// The witness has just started, or has no address.
        0 => None,
        /// The witness has been running.
        1 => Running,
        /// The witness has had a live link to the subject's key, but for the gap of a takeover.
        2 => Linked,
    }
}

wire_struct! {
    /// What one validator, the witness, knows of the headers that another key has signed.
    pub struct Testimony {
        /// The key that it is about.
        pub subject: PublicKey,
        /// The nonce of the question.
        pub nonce: [u8; 16],
        /// The witness's current slot.
        pub slot: Slot,
        /// False if a part of the witness's disk is unread, so that it may have more.
        pub is_complete: bool,
        /// True if the witness has ever seen a header, of any key.
        pub has_seen_blocks: bool,
        /// True if the witness has records from before its own start.
        pub has_restarted: bool,
        /// How likely the witness is to have heard from any other process with the subject's key.
        pub continuity: Continuity,
        /// The first and last header of each span. Together they cover every slot that it has seen signed.
        pub spans: List<(ShortHeader, ShortHeader), MAX_SPANS>,
    }
}

impl Testimony {
    /// The bytes that the witness signs for a relay.
    pub fn statement(&self, chain: &ChainId) -> Vec<u8> {
        statement(b"swell testimony", chain, self)
    }

    /// Those bytes, for a witness that may have `missed` headers up to a slot.
    pub fn statement_with(&self, chain: &ChainId, missed: Option<Slot>) -> Vec<u8> {
        match missed {
            Some(missed) => statement(b"swell gap testimony", chain, &(self.clone(), missed)),
            None => self.statement(chain),
        }
    }
}

wire_enum! {
    /// How strong a process's claim to its key is. The weakest comes first.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Rank {
        /// The process yields to another.
        0 => Standby,
        /// It is a spare, which keeps the links only while it hears no other process.
        1 => Spare,
        /// It has yet to get the key.
        2 => Starting,
        /// Its disk was the last to have the key, as far as it knows. With a shared guard, it has the links.
        3 => Returning,
        /// The operator, a handover or a new shared guard has chosen it, and it waits for its grants.
        4 => Chosen,
        /// It has its grants.
        5 => Active,
        /// It has the lease of a shared guard that peers have granted the key to.
        6 => Leased,
    }
}

wire_enum! {
    /// What a process has been doing in its key's name. The least comes first.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Service {
        /// Nothing.
        0 => None,
        /// It has had links, so it may have seen headers and given receipts.
        1 => Links,
        /// It may also have signed blocks.
        2 => Blocks,
    }
}

wire_struct! {
    /// One instant in one process. Nobody else can sign it before that process has sent it, so it is a nonce.
    #[derive(Copy)]
    pub struct Moment {
        /// The process, by its first name.
        pub process: ProcessId,
        /// It rises whenever the process begins a standby or an inquiry.
        pub phase: u64,
        /// The process's monotonic clock.
        pub nanos: u64,
    }
}

wire_struct! {
    /// What a process says to others that have its key.
    #[derive(Copy)]
    pub struct Presence {
        /// Who says it, and when.
        pub sent: Moment,
        /// The sender's rank.
        pub rank: Rank,
        /// Decides between equal ranks: the revision of the sender's lease, or the slot in which it got its grants.
        pub revision: u64,
        /// The `sent` of the beacon that this one answers.
        pub echo: Option<Moment>,
        /// What the sender has been doing until now.
        pub service: Service,
        /// The name under which the sender had grants until it yielded, and what it may have signed with them.
        pub released: Option<(ProcessId, Taken)>,
        /// The sender's ticket, if it is a spare.
        pub ticket: Option<Ticket>,
        /// The spare to which the sender's disk has handed the key.
        pub successor: Option<Ticket>,
        /// True if the sender stops, and this is its last beacon.
        pub is_last: bool,
    }
}

wire_struct! {
    /// A [`Presence`], signed by the key that the processes share.
    #[derive(Copy)]
    pub struct Beacon {
        /// What is signed.
        pub presence: Presence,
        /// The signature, which is unchecked.
        pub signature: Signature,
    }
}

impl Beacon {
    const KIND: &[u8] = b"swell beacon";

    /// Signs a presence.
    pub fn sign(chain: &ChainId, key: &SecretKey, presence: Presence) -> Self {
        Self { presence, signature: key.sign(&statement(Self::KIND, chain, &presence)) }
    }

    /// True if `key` signed this beacon for `chain`.
    pub fn is_signed_by(&self, chain: &ChainId, key: &PublicKey) -> bool {
        key.signed(&statement(Self::KIND, chain, &self.presence), &self.signature)
    }
}

wire_enum! {
    /// A datagram that is no [`Packet`](super::Packet). It needs no link, so it also travels on a key's
    /// second connection. Its tag has the bit that a packet's first byte never has.
    pub enum TwinFrame {
        /// Asks for a beacon, since the receiver's key has several connections here.
        0xF0 => Prompt,
        /// The sender's beacon, to be passed to its key's other connections.
        0xF1 => Own { beacon: Beacon },
        /// A beacon from another connection of the receiver's key.
        0xF2 => Relayed { beacon: Beacon },
    }
}

impl TwinFrame {
    /// The datagram.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        self.write(&mut Into(&mut bytes));
        bytes.into()
    }

    /// Parses a whole datagram.
    pub fn decode(datagram: &Bytes) -> Result<Self, Malformed> {
        let mut input = datagram.clone();
        let frame = Self::read(&mut input)?;
        input.is_empty().then_some(frame).ok_or(Malformed)
    }
}

pub(super) fn statement(kind: &[u8], chain: &ChainId, body: &impl Field) -> Vec<u8> {
    let mut bytes = [kind, &[0, 1], &chain.0].concat();
    body.write(&mut Into(&mut bytes));
    bytes
}
