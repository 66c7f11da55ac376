//! Messages about the state of the chain, and about one root.

use bytes::Bytes;
use swell_codec::{Commitment, Root};

use super::{Control, Field, List, Malformed, Sink, wire_enum, wire_struct};
use crate::{ChainId, Header, PublicKey, Receipt, Signature, Slot};

wire_enum! {
    /// A message between two nodes' views, or between their searches.
    pub enum Lookup {
        /// The sender's validator sets and settings. It opens every link, and follows every change.
        0 => Setup { setup: Setup },
        /// Asks for a `Status`, or an upstream for a `Summary`. An urgent follower waits for a quorum poll.
        1 => Poll { nonce: u64, is_urgent: bool },
        /// A validator's state. It has no nonce if it was sent unasked.
        2 => Status { nonce: Option<u64>, state: PeerState },
        /// What an upstream has concluded. It has no nonce if it was sent unasked.
        3 => Summary { nonce: Option<u64>, summary: Summary },
        /// Asks the receiver to poll a validator that the sender cannot dial.
        4 => PollVia { target: PublicKey, nonce: u64 },
        /// A relayed poll, which is answered with `Signed`.
        5 => PollFor { asker: PublicKey, nonce: u64 },
        /// The answer to a relayed poll. The relay forwards it unchanged.
        6 => Signed { statement: Box<Statement>, signature: Signature },
        /// Asks what the receiver has of a root.
        7 => Find { find: Find },
        /// The answer to `Find`. Another follows if the block turns up.
        8 => Found { found: Box<Found> },
        /// Asks for a certificate's receipts, from position `first` on.
        9 => WantCertificate { root: Root, first: u32 },
        /// Consecutive receipts of a certificate.
        10 => Certificate { header: Box<Header>, first: u32, receipts: List<Receipt, RECEIPTS_PER_PAGE> },
        /// The sender's live links in a large set, by their positions in the roster that has this fingerprint.
        11 => Linked { set: u64, positions: List<u16, MAX_LINKED> },
        /// The first slots of the sender's validator sets that are over and still retained. Each is sent once on a link.
        12 => PastSets { first_slots: List<Slot, PAST_SETS_PER_MESSAGE> },
        /// What `PastSets` does not say. It follows every change, and opens a link unless it is empty.
        20 => SetNotes { notes: SetNotes },
        /// The first slots and the fingerprints of the sender's retained past sets, unless a setup on this link has had them.
        21 => PastPrints { sets: List<(Slot, u64), PRINTS_PER_MESSAGE> },
    }
}

wire_struct! {
    /// What a node knows of validator sets that its peers may not have.
    #[derive(Default)]
    pub struct SetNotes {
        /// It has no room for the sets before this slot.
        pub unheld_before: Slot,
        /// Where the sets begin and end that have no retained slot, may still owe blocks, and have a validator who is in no later set.
        pub with_leavers: List<(Slot, Slot), MAX_NOTED_SETS>,
        /// The first slot and the fingerprint of the latest sets that operators have withdrawn.
        pub withdrawn: List<(Slot, u64), MAX_NOTED_SETS>,
    }
}

/// [`SetNotes`] with so many sets in each list fit one short packet.
pub const MAX_NOTED_SETS: usize = 32;

/// So many first slots fit one short packet.
pub const PAST_SETS_PER_MESSAGE: usize = 128;

/// So many first slots with fingerprints fit one short packet.
pub const PRINTS_PER_MESSAGE: usize = 64;

/// A [`Setup`] lists the current validator set, and as many coming ones as a node takes.
pub const MAX_LISTED_SETS: usize = 17;
/// A [`Summary`] passes through this many followers at most.
pub const MAX_PATH: usize = 64;
/// This many links fit in one packet.
pub const MAX_LINKED: usize = 512;
/// This many receipts and a header fit in one packet.
pub const RECEIPTS_PER_PAGE: usize = 8;

wire_struct! {
    /// All that nodes must agree on.
    pub struct Setup {
        /// The first slot and fingerprint of each validator set, from the current one on.
        pub sets: List<(Slot, u64), MAX_LISTED_SETS>,
        /// Bit `i` is set if the chain names the proposers of set `i`.
        pub told: u32,
        /// A hash of the slot's length, the rounds per height and the retention.
        pub timing: u64,
        /// The longest block.
        pub max_block_bytes: u64,
    }
}

wire_struct! {
    /// What a validator knows by itself. It repeats nothing that its peers have said of slots.
    #[derive(Copy, Default)]
    pub struct PeerState {
        /// Its current slot.
        pub slot: Slot,
        /// The highest slot that its disk has ever reached.
        pub reached: Slot,
        /// Slots before this one have had the promised time.
        pub aged: Slot,
        /// True if it is outvoted on its validator set or its settings.
        pub is_outvoted: bool,
        /// True if it lacks links to much of the stake.
        pub is_partitioned: bool,
    }
}

wire_struct! {
    /// A validator's conclusions, as an upstream passes them to its followers.
    #[derive(Default)]
    pub struct Summary {
        /// The upstream's own current slot.
        pub slot: Slot,
        /// True if the upstream has caught up, and is connected to a validator that has.
        pub is_caught_up: bool,
        /// True if the upstream may lack headers of retained slots.
        pub lacks_headers: bool,
        /// A slot that an honest validator is in, or has passed.
        pub proven: Slot,
        /// Slots before this one have had the promised time.
        pub aged: Slot,
        /// The last quorum poll: its age in milliseconds, and the highest slot that it showed.
        pub poll: Option<(u64, Slot)>,
        /// The highest slot that any one validator has claimed in that poll, if it may be right.
        pub lead: Slot,
        /// The first bytes of the key of each follower that has passed this on.
        pub path: List<[u8; 8], MAX_PATH>,
    }
}

wire_struct! {
    /// A validator's answer to a relayed poll.
    pub struct Statement {
        /// The validator that answers.
        pub signer: PublicKey,
        /// The validator that asked.
        pub asker: PublicKey,
        /// The asker's random number, which shows that the answer is fresh.
        pub nonce: u64,
        /// The signer's state.
        pub state: PeerState,
        /// The signer's sets and settings.
        pub setup: Setup,
    }
}

impl Statement {
    /// The bytes that are signed.
    pub fn signed_bytes(&self, chain: &ChainId) -> Vec<u8> {
        let mut bytes = [&b"swell status"[..], &chain.0].concat();
        self.write(&mut super::primitives::Into(&mut bytes));
        bytes
    }
}

wire_struct! {
    /// A question about one root.
    #[derive(Copy)]
    pub struct Find {
        /// The root.
        pub root: Root,
        /// The asker's clock, which each answer echoes.
        pub stamp: u64,
        /// Whom the receiver should ask in turn, if it lacks the block.
        pub scope: Scope,
    }
}

wire_enum! {
    /// How far a [`Find`] is relayed. A relay fetches the block and serves it to the asker.
    #[derive(Copy)]
    pub enum Scope {
        /// Ask nobody.
        0 => Local,
        /// Ask the linked validators that have no address.
        1 => BehindNat,
        /// Ask all linked validators.
        2 => Links,
        /// Search as for a client. Only followers ask this, and it passes through `hops` more of them.
        3 => Network { hops: u8 },
    }
}

wire_struct! {
    /// The answer to a [`Find`].
    pub struct Found {
        /// The root.
        pub root: Root,
        /// The stamp of the question.
        pub stamp: u64,
        /// What the sender has.
        pub reply: Reply,
        /// The root's commitment, if the sender knows it and sends no header.
        pub commitment: Option<Commitment>,
        /// The latest header that the sender knows.
        pub header: Option<Header>,
        /// True if the sender can forward a certificate.
        pub has_certificate: bool,
    }
}

wire_enum! {
    /// What a node has of a root. A follower is never told `Part` or `NotFound`, since it asks about the whole network.
    #[derive(Copy)]
    pub enum Reply {
        /// It can serve enough chunks for the verdict.
        0 => Have,
        /// It has fewer chunks than that.
        1 => Part { chunks: u32 },
        /// It has found a holder, and is fetching the block for the asker.
        2 => Fetching,
        /// It has no chunk.
        4 => NotFound,
        /// It cannot say: its disk is partly unread or is being refilled, or it still searches for a follower.
        5 => Unsure,
    }
}

impl Lookup {
    /// Roughly the packets or signature checks that the message can cost its receiver.
    pub fn price(&self) -> usize {
        match self {
            Self::Certificate { receipts, .. } => 1 + receipts.0.len(),
            Self::WantCertificate { .. } => 4,
            Self::Poll { .. } | Self::PollVia { .. } | Self::PollFor { .. } => 2,
            _ => 1,
        }
    }
}

impl From<Lookup> for Control {
    fn from(message: Lookup) -> Self {
        Self::Lookup { message }
    }
}

impl Field for Receipt {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.signer).put(&self.chunks).put(&self.signature);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let (signer, (chunks, signature)) = Field::read(input)?;
        Ok(Self { signer, chunks, signature })
    }
}
