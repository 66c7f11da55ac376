//! The contents of QUIC's DATAGRAM frames.
//!
//! | bytes | meaning |
//! |---|---|
//! | a first byte below `80` | a whole packet of the protocol |
//! | `80 id:u32 index count bytes..` | fragment `index` of the `count` that make packet `id` |
//! | `81 id:u16` | query: has MTU probe `id` arrived? For 0: has a long frame, just now? |
//! | `82 id:u16`, `83 id:u16` | reply: no, yes |
//! | `84 id:u16 zeros..` | MTU probe `id` |
//! | `85 second:u32` | confirmation: a [sealed datagram](super::bypass) that asked for one has arrived, in this second |
//! | `86 second:u32` | the sender's count of the connection's seconds, unasked |
//! | `f0` to `f2` | a [`TwinFrame`] |
//!
//! A frame with any other first byte is a later release's, and is skipped. So are bytes after a frame's last field.

use bytes::Bytes;
use swell_protocol::wire::signing::TwinFrame;
use swell_protocol::wire::{Field, Malformed};

const FRAGMENT: u8 = 0x80;
const QUERY: u8 = 0x81;
const LOST: u8 = 0x82;
const ARRIVED: u8 = 0x83;
const PROBE: u8 = 0x84;
const CONFIRMATION: u8 = 0x85;
const UNREADABLE: u8 = 0x86;

pub const FRAGMENT_HEADER_BYTES: usize = 7;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fragment {
    pub id: u32,
    pub index: u8,
    pub count: u8,
    pub bytes: Bytes,
}

impl Fragment {
    /// What goes before a fragment's bytes.
    pub fn header(id: u32, index: u8, count: u8) -> [u8; FRAGMENT_HEADER_BYTES] {
        let [a, b, c, d] = id.to_be_bytes();
        [FRAGMENT, a, b, c, d, index, count]
    }

    /// A frame's id, index, count and bytes, if it is a fragment.
    pub fn parse(frame: &[u8]) -> Option<(u32, u8, u8, &[u8])> {
        let [FRAGMENT, a, b, c, d, index, count, ref bytes @ ..] = *frame else { return None };
        Some((u32::from_be_bytes([a, b, c, d]), index, count, bytes))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    Packet(Bytes),
    Fragment(Fragment),
    Probe {
        id: u16,
        frame_bytes: usize,
    },
    Query {
        id: u16,
    },
    Reply {
        id: u16,
        arrived: bool,
    },
    /// The sender's count of the connection's seconds, and whether this is a confirmation.
    Clock {
        second: u32,
        confirms: bool,
    },
    /// About two processes that have one key.
    Twin(Box<TwinFrame>),
    /// One that only a later release knows.
    Unknown(Bytes),
}

impl Frame {
    pub fn decode(frame: Bytes) -> Result<Self, Malformed> {
        if let Some((id, index, count, bytes)) = Fragment::parse(&frame) {
            return Ok(Self::Fragment(Fragment {
                id,
                index,
                count,
                bytes: frame.slice_ref(bytes),
            }));
        }
        match *frame {
            [first, ..] if first < FRAGMENT => Ok(Self::Packet(frame)),
            [kind @ (CONFIRMATION | UNREADABLE), a, b, c, d, ..] => Ok(Self::Clock {
                second: u32::from_be_bytes([a, b, c, d]),
                confirms: kind == CONFIRMATION,
            }),
            [PROBE, a, b, ..] => {
                Ok(Self::Probe { id: u16::from_be_bytes([a, b]), frame_bytes: frame.len() })
            }
            [QUERY, a, b, ..] => Ok(Self::Query { id: u16::from_be_bytes([a, b]) }),
            [kind @ (LOST | ARRIVED), a, b, ..] => {
                Ok(Self::Reply { id: u16::from_be_bytes([a, b]), arrived: kind == ARRIVED })
            }
            [FRAGMENT..=UNREADABLE, ..] => Err(Malformed),
            _ => Ok(Field::read_or_skip(frame.clone())?.map_or(Self::Unknown(frame), Self::Twin)),
        }
    }

    pub fn encode(self) -> Bytes {
        let header = |kind, id: u16| [&[kind][..], &id.to_be_bytes()].concat();
        match self {
            Self::Packet(bytes) | Self::Unknown(bytes) => bytes,
            Self::Fragment(Fragment { id, index, count, bytes }) => {
                [&Fragment::header(id, index, count)[..], &bytes].concat().into()
            }
            Self::Probe { id, frame_bytes } => {
                let mut frame = header(PROBE, id);
                frame.resize(frame_bytes.max(frame.len()), 0);
                frame.into()
            }
            Self::Clock { second, confirms } => {
                let kind = if confirms { CONFIRMATION } else { UNREADABLE };
                [&[kind][..], &second.to_be_bytes()].concat().into()
            }
            Self::Twin(frame) => frame.encode(),
            Self::Query { id } => header(QUERY, id).into(),
            Self::Reply { id, arrived } => header(if arrived { ARRIVED } else { LOST }, id).into(),
        }
    }
}
