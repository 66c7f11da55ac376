//! Signed statements whose signatures this node has seen hold.
//!
//! Peers ban whoever passes on a forgery, so the catalog takes a peer's header or blob only in this form.
//! Each way to make one signs or checks. So a budget can put a check off, and cannot skip it.

use std::ops::Deref;
use std::sync::Arc;

use swell_codec::Commitment;

use crate::wire::addresses::AddressRecord;
use crate::{BlobHeader, ChainId, Config, Content, Header, Slice, Slot};

/// All the signatures in it are those of the key that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checked<T>(T);

impl<T> Deref for Checked<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl Checked<Header> {
    /// Checks a header's signature against the key that it names.
    pub fn header(header: Header, chain: &ChainId) -> Option<Self> {
        header.is_signed_by(chain, &header.proposer).then_some(Self(header))
    }

    /// Signs a header with this node's key.
    pub fn sign(config: &Config, slot: Slot, commitment: Commitment) -> Self {
        Self(Header::sign(&config.chain, &config.key, slot, commitment))
    }
}

impl Checked<Arc<BlobHeader>> {
    /// A recipe also carries its block's signature, which its own does not cover.
    pub fn blob(header: &Arc<BlobHeader>, chain: &ChainId) -> Option<Self> {
        let is_block_signed = || match header.content() {
            Content::Items | Content::Slice(_) => true,
            Content::Recipe { block, .. } => Checked::header(*block, chain).is_some(),
        };
        (header.is_signed(chain) && is_block_signed()).then(|| Self(header.clone()))
    }

    /// Signs a blob of items, or the recipe of a block with so many chunks of parity.
    pub fn sign_blob(
        config: &Config,
        (slot, commitment): (Slot, Commitment),
        recipe: Option<(Checked<Header>, u32)>,
    ) -> Self {
        let recipe = recipe.map(|(block, parity)| Content::Recipe { block: *block, parity });
        let content = recipe.unwrap_or(Content::Items);
        Self(Arc::new(BlobHeader::sign(&config.chain, &config.key, slot, commitment, content)))
    }

    /// Signs a slice of this node's stream.
    pub fn sign_slice(config: &Config, slot: Slot, commitment: Commitment, slice: Slice) -> Self {
        let content = Content::Slice(slice);
        Self(Arc::new(BlobHeader::sign(&config.chain, &config.key, slot, commitment, content)))
    }
}

impl Checked<AddressRecord> {
    /// Checks an address record's signature against the key that it names.
    pub fn record(record: AddressRecord, chain: &ChainId) -> Option<Self> {
        record.is_signed(chain).then_some(Self(record))
    }
}
