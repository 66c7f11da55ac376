//! The messages with which ledgers are compared, pins are recorded, and a drain hands blocks over.

mod letter;

use swell_codec::{Commitment, Root};

pub use self::letter::{Body, Letter};
use super::{Control, Field, List, wire_enum, wire_struct};
use crate::{BlockId, ChainId, Header, PinRecord, PublicKey, Signature, Slot, Term};

/// The most ranges in one comparison.
pub const MAX_RANGES: usize = 32;
/// The most pages in answer to one comparison.
pub const MAX_PAGES: u8 = 4;
/// The most headers on one page, which then fits one packet.
pub const HEADERS_PER_PAGE: usize = 7;
/// The most headers on a page that is signed for a relay.
pub const HEADERS_PER_RELAYED_PAGE: usize = 5;
/// The most pin records, offers or confirmed roots in one message.
pub const ROOTS_PER_MESSAGE: usize = 14;
/// The most roots that one `Locate` asks about.
pub const PREFIXES_PER_MESSAGE: usize = 128;

wire_enum! {
    /// A list that a peer can be asked for. Each is sorted by slot and root.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Topic {
        /// The headers of the blocks that the peer owes and has chunks of.
        0 => Blocks,
        /// The records that the peer keeps of the asker's pins.
        1 => Pins,
    }
}

wire_struct! {
    /// The asker's own list, as a digest for each range of slots.
    pub struct Ranges {
        /// The first range begins after this item, or at the start of the list.
        pub after: Option<BlockId>,
        /// Each range's number of slots, and its digest. The last range has no end.
        pub digests: List<(u64, [u8; 8]), MAX_RANGES>,
    }
}

wire_enum! {
    /// The items on one page.
    pub enum Items {
        /// Headers, each with the milliseconds for which the sender still owes its block.
        /// `sets` has the first slot of each validator set that the sender has for these headers.
        0 => Blocks { headers: List<(Header, u64), HEADERS_PER_PAGE>, sets: List<Slot, HEADERS_PER_PAGE> },
        /// Records of the receiver's pins.
        1 => Pins { records: List<PinRecord, ROOTS_PER_MESSAGE> },
    }
}

wire_enum! {
    /// What follows a page.
    #[derive(Copy)]
    pub enum Sequel {
        /// Another page of this answer.
        0 => Page,
        /// More items, which the asker must ask for.
        1 => More,
        /// Nothing: the list has ended.
        2 => End,
        /// Nothing for now, but a part of the sender's disk is unread.
        3 => Unread,
        /// Nothing for now, but the sender is still giving the asker the records of its pins.
        4 => Soon,
        /// Nothing: the list has ended, and covers only so much.
        5 => Limited { coverage: Coverage },
    }
}

impl Sequel {
    /// What the list covers, if the sender has given all of it.
    pub fn coverage(self) -> Option<Coverage> {
        match self {
            Self::End => Some(Coverage::FULL),
            Self::Limited { coverage } => Some(coverage),
            _ => None,
        }
    }
}

wire_struct! {
    /// Consecutive slots.
    #[derive(Copy, Default)]
    pub struct Slots {
        /// The first.
        pub start: Slot,
        /// The one after the last.
        pub end: Slot,
    }
}

impl Slots {
    /// No slot.
    pub const NONE: Self = Self { start: 0, end: 0 };
    /// Every slot.
    pub const ALL: Self = Self::onwards(0);

    /// This slot and all later ones.
    pub const fn onwards(start: Slot) -> Self {
        Self { start, end: Slot::MAX }
    }

    /// One slot.
    pub fn only(slot: Slot) -> Self {
        Self { start: slot, end: slot.saturating_add(1) }
    }

    /// True if there is no slot.
    pub fn is_empty(self) -> bool {
        self.start >= self.end
    }

    /// True if `slot` is among these.
    pub fn contains(self, slot: Slot) -> bool {
        (self.start..self.end).contains(&slot)
    }

    /// True if the two have a slot in common.
    pub fn meets(self, other: Self) -> bool {
        self.start.max(other.start) < self.end.min(other.end)
    }

    /// The slots of both, and those between them.
    pub fn join(self, other: Self) -> Self {
        match (self.is_empty(), other.is_empty()) {
            (_, true) => self,
            (true, _) => other,
            _ => Self { start: self.start.min(other.start), end: self.end.max(other.end) },
        }
    }
}

wire_struct! {
    /// The state in which the sender has given a list of blocks.
    #[derive(Copy)]
    pub struct Coverage {
        /// True if it has read a quorum's lists since its last start, pause or cut, and has fetched what they showed.
        pub is_caught_up: bool,
        /// Earlier slots were deleted under a shorter retention.
        pub deleted_before: Slot,
        /// True if it hears of new blocks only from lists.
        pub is_outside: bool,
    }
}

impl Coverage {
    /// That of a member of the set in a calm network.
    pub const FULL: Self = Self { is_caught_up: true, deleted_before: 0, is_outside: false };
}

wire_struct! {
    /// The two ends of a comparison that passes through a relay.
    #[derive(Copy)]
    pub struct Route {
        /// The validator that asks.
        pub asker: PublicKey,
        /// The validator whose list of blocks is read.
        pub lister: PublicKey,
        /// As in `Compare`.
        pub id: u32,
    }
}

wire_struct! {
    /// The one page that answers a relayed comparison.
    pub struct RelayedPage {
        /// That of the question.
        pub route: Route,
        /// The headers.
        pub items: Items,
        /// What follows.
        pub sequel: Sequel,
    }
}

impl RelayedPage {
    /// The bytes that the lister signs. They include the question, since other ranges would hide headers.
    pub fn signed_bytes(&self, chain: &ChainId, ranges: &Ranges) -> Vec<u8> {
        let mut bytes = [&b"swell page"[..], &chain.0].concat();
        ranges.write(&mut super::primitives::Into(&mut bytes));
        self.write(&mut super::primitives::Into(&mut bytes));
        bytes
    }
}

wire_enum! {
    /// A message between two ledgers.
    pub enum Repair {
        /// Asks for up to `pages` pages of the items in the ranges whose digests differ. `id` salts the digests.
        0 => Compare { id: u32, topic: Topic, ranges: Ranges, pages: u8 },
        /// One page of the answer to `Compare`. Pages are numbered from 0.
        1 => Page { id: u32, number: u8, items: Items, sequel: Sequel },
        /// Asks the receiver to keep these records. The sender numbers its records within a `session`,
        /// and this message covers the numbers above `after`, as far as `upto`.
        2 => Pins { session: u32, after: u64, upto: u64, records: List<PinRecord, ROOTS_PER_MESSAGE> },
        /// The answer to `Pins`: the sender has every record of the session as far as `upto`.
        3 => PinsKept { session: u32, upto: u64 },
        /// Asks if the receiver has synced k chunks of a root. The sender's own disk has not taken it.
        4 => Check { root: Root },
        /// The answer to `Check`, if it is yes. The asker's previous link was last live in slot `seen_in`.
        5 => Holds { root: Root, seen_in: Option<Slot> },
        /// The sender is draining, and asks the receiver to keep these blocks for these terms.
        6 => Offer { nonce: [u8; 16], blocks: List<(Commitment, Term), ROOTS_PER_MESSAGE> },
        /// The sender has synced k chunks of each root, and a claim that covers the offered term.
        /// It signs the chain, the receiver's key, the nonce, and these roots and terms.
        7 => Confirm { nonce: [u8; 16], blocks: List<(Root, Term), ROOTS_PER_MESSAGE>, signature: Signature },
        /// Asks which of the roots that begin with these bytes the receiver has chunks of.
        8 => Locate { id: u32, prefixes: List<[u8; 8], PREFIXES_PER_MESSAGE> },
        /// The answer to `Locate`: the positions of those roots in the question.
        9 => Located { id: u32, positions: List<u8, PREFIXES_PER_MESSAGE> },
        /// A `Compare` for a validator that cannot be dialled. The relay forwards it unchanged.
        10 => CompareVia { route: Box<Route>, ranges: Ranges },
        /// The answer to `CompareVia`, which the lister has signed. The relay forwards it unchanged.
        11 => PageVia { page: Box<RelayedPage>, signature: Signature },
        /// A signed letter of a drain. A receiver that it is not for passes it on.
        20 => Relayed { letter: Box<Letter>, signature: Signature },
        /// Asks a drainer to show that it has these chunks of a block that it offers.
        21 => Challenge { root: Root, chunks: crate::IndexSet },
        /// The answer to `Challenge`: a hash of the sender's key and those chunks.
        22 => Shown { root: Root, digest: [u8; 32] },
        /// The sender lacks the validator set in force, and asks whether it is in it.
        23 => AskMember,
        /// The answer, if it is yes: the receiver is in the sender's set for this live slot.
        24 => Member { slot: Slot },
        /// Validators have pins from a longer retention than the sender has now. None counts from before the first of
        /// these slots, and all end within them.
        25 => Prolonged { slots: Slots },
        /// The sender has only these chunks of a block that it offers. They are enough for a `Confirm`.
        26 => Part { nonce: [u8; 16], root: Root, chunks: crate::IndexSet },
        /// A follower asks its upstream to keep the records of its pins, and to file them under this secret.
        27 => KeepPins { name: [u8; 32] },
        /// The answer to `KeepPins`: the sender takes `Pins` on this link, and may have earlier records.
        28 => KeepingPins { has_records: bool },
        /// The sender has just accepted a header that may expire before the receiver's next comparison.
        29 => Straggler { header: Box<Header> },
    }
}

/// The bytes by which [`Repair::Locate`] names a root.
pub fn prefix(root: Root) -> [u8; 8] {
    *root.as_bytes().first_chunk().expect("a root has 32 bytes")
}

/// What [`Repair::Confirm`] signs. `to` is the key of the node that drains.
pub fn confirmation(
    chain: &ChainId,
    to: PublicKey,
    nonce: [u8; 16],
    blocks: &[(Root, Term)],
) -> Vec<u8> {
    let mut statement = [&b"swell confirmation\x00\x01"[..], &chain.0, &to.0, &nonce].concat();
    for (root, term) in blocks {
        statement.extend(root.as_bytes());
        statement.extend(term.slot.unwrap_or(Slot::MAX).to_be_bytes());
        statement.extend(term.left_ms.to_be_bytes());
    }
    statement
}

impl Repair {
    /// Roughly the packets or signature checks that the message can cost its receiver.
    /// An answer is cheap, since the receiver drops it unless it has asked.
    pub fn price(&self) -> usize {
        match self {
            Self::Compare { pages, .. } => usize::from(*pages).clamp(1, MAX_PAGES.into()),
            Self::CompareVia { .. } => 2,
            Self::Offer { .. } | Self::Locate { .. } => 4,
            Self::Relayed { letter, .. } => match &letter.body {
                Body::Offer { blocks } if !blocks.0.is_empty() => 4,
                _ => 1,
            },
            _ => 1,
        }
    }
}

impl From<Repair> for Control {
    fn from(message: Repair) -> Self {
        Self::Repair { message }
    }
}
