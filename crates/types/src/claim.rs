//! The reasons for which a node keeps a root. They are stored in the manifests of its segments.

use std::sync::Arc;

use bytes::Bytes;
use swell_codec::Commitment;

use crate::wire::{Field, List, Malformed, Sink, wire_enum, wire_struct};
use crate::{Certificate, Header, IndexSet, PublicKey, Receipt, Signature, Slot};

wire_enum! {
    /// One reason to keep a root. It ends when both its slots and its running time are over.
    /// While its `slot` is `None`, it cannot end.
    pub enum Claim {
        /// A proposer has published the root under this header, which this node has accepted.
        0 => Published { header: Header },
        /// The chain has supplied the block when it had reached the slot `floor`, so `slot` will be no earlier.
        /// A block that had just been published takes none of the room for supplies.
        1 => Pinned { slot: Option<Slot>, floor: Slot, takes_room: bool },
        /// A client has fetched the block by its root. The node could not judge `header`, if it saw one.
        2 => Fetched { header: Option<Header>, slot: Option<Slot> },
        /// This node has published the block, and has collected its certificate.
        3 => Certified { certificate: Arc<Certificate> },
        /// Repair has copied the block because enough peers list it: its slot had expired, or its proposer
        /// was unknown. Those peers owed it for `left_ms` more, so this node lists it for that long.
        /// Unless the header `is_accepted`, those peers may all be liars.
        4 => Copied { header: Header, left_ms: u64, is_accepted: bool },
        /// The node has taken over a promise that had `left_ms` left. The peer `from` has handed it over
        /// in a drain, or has returned the record of one of this node's own pins.
        5 => Adopted { from: PublicKey, slot: Option<Slot>, left_ms: u64 },
    }
}

/// Identifies a claim among those of one root. A newer claim replaces an older one with the same key,
/// and must [cover](Claim::covers) it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClaimKey {
    /// A header's slot and signer.
    Published(Slot, PublicKey),
    /// The latest supply.
    Pinned,
    /// The latest fetch.
    Fetched,
    /// The latest certificate.
    Certified,
    /// A copied header's slot and signer.
    Copied(Slot, PublicKey),
    /// The longest promise that was taken over.
    Adopted,
}

impl Claim {
    /// The key under which this claim is stored.
    pub fn key(&self) -> ClaimKey {
        match self {
            Self::Published { header } => ClaimKey::Published(header.slot, header.proposer),
            Self::Pinned { .. } => ClaimKey::Pinned,
            Self::Fetched { .. } => ClaimKey::Fetched,
            Self::Certified { .. } => ClaimKey::Certified,
            Self::Copied { header, .. } => ClaimKey::Copied(header.slot, header.proposer),
            Self::Adopted { .. } => ClaimKey::Adopted,
        }
    }

    /// The header that this node has accepted, if the claim has one.
    pub fn header(&self) -> Option<&Header> {
        match self {
            Self::Published { header } | Self::Copied { header, is_accepted: true, .. } => {
                Some(header)
            }
            Self::Certified { certificate } => Some(&certificate.header),
            _ => None,
        }
    }

    /// The header whose signature gives the claim its slot.
    pub fn signed(&self) -> Option<&Header> {
        match self {
            Self::Copied { header, .. } => Some(header),
            claim => claim.header(),
        }
    }

    /// The slot from which the claim's retention is counted, once it has one.
    pub fn slot(&self) -> Option<Slot> {
        match self {
            Self::Published { header } | Self::Copied { header, .. } => Some(header.slot),
            Self::Certified { certificate } => Some(certificate.header.slot),
            Self::Pinned { slot, .. } | Self::Fetched { slot, .. } | Self::Adopted { slot, .. } => {
                *slot
            }
        }
    }

    /// The claim's slot, or the earliest that it can get.
    pub fn least_slot(&self) -> Slot {
        match *self {
            Self::Pinned { slot: None, floor, .. } => floor,
            _ => self.slot().unwrap_or(0),
        }
    }

    /// True if this claim lasts for all the slots of an older one with its key.
    pub fn covers(&self, older: &Self) -> bool {
        self.least_slot() >= older.least_slot()
    }

    /// Makes the claim count from no earlier slot than this, as far as it has a field for that.
    pub fn raise_to(&mut self, least: Slot) {
        if let Self::Pinned { slot: Some(slot), .. }
        | Self::Pinned { floor: slot, .. }
        | Self::Fetched { slot: Some(slot), .. }
        | Self::Adopted { slot: Some(slot), .. } = self
        {
            *slot = least.max(*slot);
        }
    }
}

wire_struct! {
    /// What is left of a promise to keep a block. Both parts must be over before the promise is.
    #[derive(Copy)]
    pub struct Term {
        /// The promise lasts while this slot is retained. `None` stands for the chain's current slot.
        pub slot: Option<Slot>,
        /// The promise lasts for this many more milliseconds.
        pub left_ms: u64,
    }
}

wire_struct! {
    /// The record of a pin. Other validators keep it, and return it when its owner has lost its disk.
    #[derive(Copy)]
    pub struct PinRecord {
        /// The pinned block.
        pub commitment: Commitment,
        /// A MAC over the root, with a key that only the owner has. Only the owner checks it.
        pub tag: [u8; 16],
        /// What was left of the pin when the record was sent or written.
        pub term: Term,
    }
}

/// The receipts of a certificate as they are stored. No validator set is larger.
type StoredReceipts = List<(PublicKey, (IndexSet, Signature)), 10_000>;

impl Field for Arc<Certificate> {
    fn write(&self, sink: &mut impl Sink) {
        let receipts =
            self.receipts.iter().map(|it| (it.signer, (it.chunks.clone(), it.signature)));
        sink.put(&self.header);
        sink.put::<StoredReceipts>(&List(receipts.collect()));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let header = Header::read(input)?;
        let receipts = StoredReceipts::read(input)?.0.into_iter();
        let receipts =
            receipts.map(|(signer, (chunks, signature))| Receipt { signer, chunks, signature });
        Ok(Arc::new(Certificate::new(header, receipts.collect())))
    }
}
