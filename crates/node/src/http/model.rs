//! The JSON that the API speaks, for clients written in Rust. Roots, keys and bytes are in hex.

use serde::{Deserialize, Serialize};
use swell_codec::Root;
use swell_protocol::{Certificate, PublicKey};
use utoipa::ToSchema;

/// A block that is on its way out.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Published {
    /// Its slot.
    pub slot: u64,
    /// Its root.
    #[schema(value_type = String)]
    pub root: Root,
    /// Its length.
    pub block_bytes: u64,
    /// How many chunks rebuild it.
    pub k: u32,
    /// How many chunks it has.
    pub n: u32,
    /// The length of the block that the network could take in a slot when this one was published.
    #[serde(default)]
    pub advised_block_bytes: u64,
    /// With `wait=dispersed`: the header, the receipts and their margin. `swell verify` checks it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub certificate: Option<Certificate>,
    /// With `wait=dispersed`: the stake of the certificate's signers, which is over a third of all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed_stake: Option<u128>,
    /// With `wait=dispersed`: the stake of all validators of the slot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub total_stake: Option<u128>,
}

/// Whose turn a slot is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Proposer {
    /// The validator's key, as the roster has it.
    #[schema(value_type = String)]
    pub key: PublicKey,
}

/// Who may follow a node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Followers {
    /// These keys are always served.
    #[schema(value_type = Vec<String>)]
    pub followers: Vec<PublicKey>,
    /// So many others are served at a time, whatever their keys.
    #[serde(default)]
    pub other_followers: usize,
}

/// An old block that peers can now fetch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Supplied {
    /// Its root.
    #[schema(value_type = String)]
    pub root: Root,
}

/// What a node has acknowledged of one root.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Custody {
    /// The root.
    #[schema(value_type = String)]
    pub root: Root,
    /// The latest slot for which all these chunks were saved. With no chunks, it is the latest slot
    /// that has this root, if the node knows of one.
    pub slot: Option<u64>,
    /// The chunks' indexes, in ascending order.
    pub chunks: Vec<u32>,
}

/// A chunk, with all that it takes to check it against its root.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProvenChunk {
    /// The root.
    #[schema(value_type = String)]
    pub root: Root,
    /// The block's length, which the root binds.
    pub block_bytes: u64,
    /// The top of the Merkle tree, which the root binds.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub tree: [u8; 32],
    /// The chunk's index.
    pub index: u32,
    /// The chunk's group.
    pub group: u32,
    /// The chunk.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub chunk: Vec<u8>,
    /// The group's leaf hashes, and then its path to the top.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
}

/// The body of every answer that is not a success.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// A word for programs, such as `missing`, `expired`, `invalid` or `out_of_turn`.
    pub error: String,
    /// With a 503 that has several causes: a word for the cause, such as `no_quorum`, `behind` or `reading_lists`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// What went wrong and what to do, for people.
    pub message: String,
}
