//! Bulletins: all that a node would tell a follower on a link, signed, so that strangers can pass it on.
//!
//! A bulletin is signed in a domain of its own, and counts for nothing among validators. None is sent unasked.

use super::lookup::{Lookup, Summary};
use super::repair::Sequel;
use super::signing::statement;
use super::{Control, List, wire_enum, wire_struct};
use crate::{BlockId, ChainId, Header, PublicKey, SecretKey, Signature, Slot};

/// The most keys whose bulletins one link carries.
pub const MAX_AUTHORS: usize = 24;
/// The most changes on one page.
pub const CHANGES_PER_PAGE: usize = 16;
/// The most messages about settings and validator sets in one head.
pub const MAX_NOTES: usize = 16;

wire_enum! {
    /// One change to the author's list of blocks.
    #[derive(Copy)]
    pub enum Change {
        /// The list has this block. `state` is as on a page of a comparison, and `set` is the first slot of its validator set.
        0 => Listed { header: Header, state: u64, set: Slot },
        /// The list no longer has this block.
        1 => Gone { block: BlockId },
    }
}

wire_struct! {
    /// Where the author stands.
    pub struct Head {
        /// The pages from this number on give its whole list.
        pub first: u64,
        /// The number after the last of those.
        pub next: u64,
        /// How it would end that list in a comparison.
        pub end: Sequel,
        /// How it would answer a poll.
        pub summary: Summary,
        /// What it would tell a new follower of its settings and validator sets.
        pub notes: List<Lookup, MAX_NOTES>,
    }
}

wire_enum! {
    /// What a bulletin says.
    pub enum Body {
        /// It replaces all earlier ones.
        0 => Head { head: Box<Head> },
        /// One page of the log of the author's list.
        1 => Page { number: u64, changes: List<Change, CHANGES_PER_PAGE> },
    }
}

wire_struct! {
    /// A bulletin, whose signature is unchecked.
    pub struct Bulletin {
        /// A validator or a follower.
        pub author: PublicKey,
        /// Names one log of that author. Each begins at page 0.
        pub log: u64,
        /// The author's wall clock.
        pub time_ms: u64,
        /// What it says.
        pub body: Body,
        /// Of the chain and all the fields above.
        pub signature: Signature,
    }
}

impl Bulletin {
    /// Signs a bulletin.
    pub fn sign(chain: &ChainId, key: &SecretKey, log: u64, time_ms: u64, body: Body) -> Self {
        let author = key.public();
        let signature = key.sign(&Self::statement(chain, author, (log, time_ms), &body));
        Self { author, log, time_ms, body, signature }
    }

    /// True if the key that it names has signed it for this chain.
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        let statement = Self::statement(chain, self.author, (self.log, self.time_ms), &self.body);
        self.author.signed(&statement, &self.signature)
    }

    fn statement(chain: &ChainId, author: PublicKey, dates: (u64, u64), body: &Body) -> Vec<u8> {
        statement(b"swell bulletin", chain, &((author, dates), body.clone()))
    }
}

wire_struct! {
    /// How far a reader has come in an author's log.
    #[derive(Copy, Default)]
    pub struct Bookmark {
        /// The log that it has.
        pub log: u64,
        /// The first page that it lacks.
        pub next: u64,
    }
}

wire_enum! {
    /// A message about bulletins.
    pub enum Bulletins {
        /// Send me the bulletins of these keys from these places on, and of no others.
        0 => Want { authors: List<(PublicKey, Bookmark), MAX_AUTHORS> },
        /// A head, or the page that the receiver lacks next.
        1 => Next { bulletin: Box<Bulletin> },
    }
}

impl Bulletins {
    /// See [`Control::price`].
    pub fn price(&self) -> usize {
        match self {
            Self::Want { .. } => 4,
            Self::Next { .. } => 1,
        }
    }
}

impl From<Bulletins> for Control {
    fn from(message: Bulletins) -> Self {
        Self::Bulletins { message }
    }
}
