//! What the fuzzer may have peers say and the driver do.

use arbitrary::Arbitrary;
use swell_fuzz::{Edit, Which};
use swell_protocol::wire::{Ack, Load, Message};
use swell_protocol::{IndexSet, Receipt, SecretKey, Slot};

/// The first slot of the second epoch, which has a newcomer in place of the last validator.
pub const NEXT_EPOCH: Slot = 204;

#[derive(Arbitrary, Debug)]
pub enum Step {
    Connect {
        peer: u8,
        small_packets: bool,
    },
    ConnectAll,
    Disconnect(u8),
    Malformed(u8),
    /// A message, correctly numbered.
    Say(u8, Say),
    /// Everybody says the same.
    Chorus(Say),
    /// A message with any numbers.
    Blurt {
        peer: u8,
        stamp: u16,
        ticks: u16,
        number: u16,
        say: Say,
    },
    /// An announcement, and then a run of genuine chunks.
    Stream {
        peer: u8,
        which: Which,
        first: u8,
        count: u8,
        hop: u8,
        with_proofs: bool,
    },
    Piece {
        peer: u8,
        which: Which,
        alias: u8,
        proof: bool,
        index: u16,
        hop: u8,
        edits: Vec<Edit>,
    },
    /// Every peer acknowledges all that it was sent, and grants so much.
    AckAll {
        grant_kb_per_s: u16,
    },
    Ack {
        peer: u8,
        behind: i16,
        held_ticks: u16,
        queue_ms: u8,
        grant_kb_per_s: u32,
        earlier: Vec<u8>,
    },
    Wait {
        ms: u16,
    },
    /// Lets time pass from deadline to deadline, with every peer acknowledging.
    Run {
        rounds: u8,
    },
    NextSlot,
    SkipSlots(u8),
    NextEpoch,
    Publish,
    Fetch(Which, u16),
    /// The driver finishes one of the jobs that it was given.
    Finish {
        nth: u8,
        succeeds: bool,
    },
}

#[derive(Arbitrary, Debug)]
pub enum Say {
    Keep(bool),
    Load(Epoch, u16, u32, u32),
    Subscribe(Epoch, u16),
    Subscribed(Epoch, bool),
    Unsubscribe(Epoch),
    Announce(u8, Which),
    Stop(Which),
    Want(Which, Set, Set),
    NeedProof(Which, u16),
    Query(Which),
    Holding(Which, Set),
    Sync(Epoch, Set),
    Synced,
    Receipt { which: Which, chunks: Set, genuine: bool },
}

#[derive(Arbitrary, Debug)]
pub enum Epoch {
    First,
    Next,
    Recent(u8),
    Any(Slot),
}

#[derive(Arbitrary, Debug)]
pub enum Set {
    Bits(u64),
    Run(u8, u8),
    Far(u16, u16),
}

impl Epoch {
    fn slot(&self) -> Slot {
        match *self {
            Self::First => 0,
            Self::Next => NEXT_EPOCH,
            Self::Recent(slot) => slot.into(),
            Self::Any(slot) => slot,
        }
    }
}

impl Set {
    fn indexes(&self) -> IndexSet {
        match *self {
            Self::Bits(bits) => (0..64).filter(|index| bits >> index & 1 == 1).collect(),
            Self::Run(start, end) => (start.into()..end.into()).into(),
            Self::Far(start, last) => (start.into()..u32::from(last) + 1).into(),
        }
    }
}

impl Say {
    pub fn message(&self, speaker: &SecretKey) -> Message {
        let id = |which: &Which| which.block().header.id();
        match self {
            &Self::Keep(keep) => Message::Keep(keep),
            &Self::Load(ref epoch, subscribers, uplink_kb_per_s, lane_kb_per_s) => {
                Message::Load(Load {
                    epoch: epoch.slot(),
                    subscribers,
                    uplink_kb_per_s,
                    lane_kb_per_s,
                })
            }
            &Self::Subscribe(ref epoch, limit) => Message::Subscribe { epoch: epoch.slot(), limit },
            &Self::Subscribed(ref epoch, accepted) => {
                Message::Subscribed { epoch: epoch.slot(), accepted }
            }
            Self::Unsubscribe(epoch) => Message::Unsubscribe(epoch.slot()),
            &Self::Announce(alias, which) => {
                Message::Announce(alias.into(), Box::new(which.block().header))
            }
            Self::Stop(which) => Message::Stop(id(which)),
            Self::Want(which, proofs, chunks) => Message::Want {
                block: id(which),
                proofs: proofs.indexes(),
                chunks: chunks.indexes(),
            },
            Self::NeedProof(which, group) => Message::NeedProof(id(which), *group),
            Self::Query(which) => Message::Query(id(which).root),
            Self::Holding(which, chunks) => Message::Holding(id(which), chunks.indexes()),
            Self::Sync(first, known) => {
                Message::Sync { first: first.slot(), known: known.indexes() }
            }
            Self::Synced => Message::Synced,
            Self::Receipt { which, chunks, genuine } => {
                let mut receipt =
                    Receipt::sign(&swell_fuzz::CHAIN, speaker, id(which), chunks.indexes());
                receipt.signature.0[0] ^= u8::from(!genuine);
                Message::Receipt(id(which), receipt.chunks, Box::new(receipt.signature))
            }
        }
    }
}

/// Reports on the packet `newest` and on every one before it.
pub fn full_ack(newest: u16, grant_kb_per_s: u32) -> Ack {
    Ack { newest, grant_kb_per_s, earlier: vec![0xff; Ack::MAX_EARLIER_BYTES], ..Ack::default() }
}
