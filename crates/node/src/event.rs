//! News for the chain, in the form that both the handle and the HTTP API give it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swell_codec::Root;
use swell_protocol::{BlockId, Event as News, Header, PublicKey, Receipt};

/// Something that happened at this node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event {
    /// A header, signed by its slot's proposer, was seen for the first time.
    Announced {
        /// The block's slot.
        slot: u64,
        /// The block's root.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        root: Root,
        /// The block's length.
        block_bytes: u64,
        /// Who signed it.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        proposer: PublicKey,
    },
    /// The block was rebuilt and checked, or published here. Times count from its announcement.
    Available {
        /// The block's slot.
        slot: u64,
        /// The block's root.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        root: Root,
        /// Who signed it.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        proposer: PublicKey,
        /// Until the first checked chunk.
        first_chunk_ms: f64,
        /// Until the last chunk that was needed.
        last_chunk_ms: f64,
        /// Until the verdict.
        verdict_ms: f64,
    },
    /// The block's encoding is inconsistent.
    Invalid {
        /// The block's slot.
        slot: u64,
        /// The block's root.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        root: Root,
    },
    /// A block that a client asked for has its verdict, and this node has no header that gives its slot,
    /// as when a chain has supplied it. `available` or `invalid` follows if such a header comes.
    Verdict {
        /// The block's root.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        root: Root,
        /// Whether it is available. If not, its encoding is inconsistent.
        valid: bool,
    },
    /// Too few chunks have come in a slot's time. It may still become available.
    Missing {
        /// The block's slot.
        slot: u64,
        /// The block's root.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        root: Root,
    },
    /// Chunks are synced to this node's disk.
    Custody {
        /// The block's slot. There is none if it was fetched without its proposer's header.
        slot: Option<u64>,
        /// The block's proposer, if it has a slot. The receipt signs this key too if the slot may have several.
        #[cfg_attr(feature = "http", schema(value_type = Option<String>))]
        proposer: Option<PublicKey>,
        /// The slot that the receipt is signed for: the block's, or else this node's when it fetched the block.
        receipt_slot: u64,
        /// The block's root.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        root: Root,
        /// It covers all that this node keeps of the block.
        #[cfg_attr(feature = "http", schema(value_type = Object))]
        receipt: Box<Receipt>,
    },
    /// This node's own block no longer needs it.
    Dispersed {
        /// The block's slot.
        slot: u64,
        /// The block's root.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        root: Root,
    },
    /// A proposer signed two roots for one slot.
    Equivocation {
        /// The slot.
        slot: u64,
        /// Both headers, which anyone with the roster can check.
        #[cfg_attr(feature = "http", schema(value_type = Vec<Object>))]
        headers: Box<[Header; 2]>,
    },
    /// A peer looks for a root whose block this node lacks. If the chain has that block, it can
    /// [supply](crate::Node::supply) it. There are 16 of these in a second at most.
    Wanted {
        /// The root, which may be made up.
        #[cfg_attr(feature = "http", schema(value_type = String))]
        root: Root,
    },
    /// This reader was too slow, or cannot go on from where it was, or the node has skipped an equivocator's third block, or was out of touch for over two thirds of a retention. The node's status lists the blocks that it may have missed.
    Lagged {
        /// How many events it lost, or zero if that is not known, as after a restart of the node.
        missed: u64,
    },
}

impl Event {
    pub(crate) fn of(news: News) -> Option<Self> {
        let ms = |span: Duration| span.as_micros() as f64 / 1e3;
        Some(match news {
            News::Announced(header, proposer) => {
                let BlockId { slot, root, .. } = header.id();
                let block_bytes = header.commitment.layout().block_bytes();
                Self::Announced { slot, root, block_bytes, proposer }
            }
            News::Available(BlockId { slot, proposer, root }, timing) => Self::Available {
                slot,
                proposer,
                root,
                first_chunk_ms: ms(timing.first_chunk),
                last_chunk_ms: ms(timing.last_chunk),
                verdict_ms: ms(timing.verdict),
            },
            News::Invalid(BlockId { slot, root, .. }) => Self::Invalid { slot, root },
            News::Verdict(root, valid) => Self::Verdict { root, valid },
            News::Missing(BlockId { slot, root, .. }) => Self::Missing { slot, root },
            News::Custody { block: BlockId { slot, proposer, root }, has_header, receipt } => {
                Self::Custody {
                    proposer: has_header.then_some(proposer),
                    slot: has_header.then_some(slot),
                    receipt_slot: slot,
                    root,
                    receipt,
                }
            }
            News::Dispersed(certificate) => {
                let BlockId { slot, root, .. } = certificate.header.id();
                Self::Dispersed { slot, root }
            }
            News::Equivocation(headers) => Self::Equivocation { slot: headers[0].slot, headers },
            News::Skipped(_) => Self::Lagged { missed: 1 },
            News::Wanted(root) => Self::Wanted { root },
            News::Banned(..) => return None,
        })
    }

    /// Its `type` in JSON, and its name as a server-sent event.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Announced { .. } => "announced",
            Self::Available { .. } => "available",
            Self::Invalid { .. } => "invalid",
            Self::Verdict { .. } => "verdict",
            Self::Missing { .. } => "missing",
            Self::Custody { .. } => "custody",
            Self::Dispersed { .. } => "dispersed",
            Self::Equivocation { .. } => "equivocation",
            Self::Wanted { .. } => "wanted",
            Self::Lagged { .. } => "lagged",
        }
    }
}
