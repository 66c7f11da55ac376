//! Signed address records, by which a node says where it can be dialled.
//!
//! A record is only its signer's claim. Before a node dials one of its addresses, it must check the signature and its
//! own [`DialPolicy`](crate::DialPolicy). It passes a record on only after a handshake with the signer at one of them.

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;

use super::primitives::get;
use super::signing::statement;
use super::{Field, List, Malformed, Sink, wire_enum, wire_struct};
use crate::{ChainId, PublicKey, SecretKey, Signature};

/// The most addresses in a record: two links with two families each, or four relays.
pub const MAX_ADDRESSES: usize = 4;
/// The most bytes that a later release may add to a record.
pub const MAX_EXTENSION_BYTES: usize = 64;

/// The most keys in one [`Addresses::Want`]. So many fit in the smallest packet.
pub const MAX_WANTED: usize = 16;

wire_enum! {
    /// A message about address records.
    pub enum Addresses {
        /// The sender's own record, the receiver's own, one that the receiver has asked for, or that of a follower below the sender.
        0 => Record { record: AddressRecord },
        /// The sender holds records of other keys, and may be asked for them.
        1 => Holding,
        /// Asks for one record of each key, with at least this number, whenever the receiver can pass one on.
        2 => Want { keys: List<(PublicKey, u64), MAX_WANTED> },
    }
}

impl Addresses {
    /// Roughly the packets or signature checks that the message can cost its receiver.
    pub fn price(&self) -> usize {
        match self {
            Self::Record { .. } | Self::Holding => 1,
            Self::Want { keys } => keys.0.len().max(1),
        }
    }
}

/// The family (4 or 6), the address and the port.
impl Field for SocketAddr {
    fn write(&self, sink: &mut impl Sink) {
        match self.ip() {
            IpAddr::V4(ip) => sink.put(&4u8).put(&ip.octets()),
            IpAddr::V6(ip) => sink.put(&6u8).put(&ip.octets()),
        }
        .put(&self.port());
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let ip = match get::<u8>(input)? {
            4 => IpAddr::from(get::<[u8; 4]>(input)?),
            6 => IpAddr::from(get::<[u8; 16]>(input)?),
            _ => return Err(Malformed),
        };
        Ok(Self::new(ip, get(input)?))
    }
}

wire_struct! {
    /// What a key says of its addresses.
    pub struct Advertisement {
        /// The signer: a validator or a follower.
        pub key: PublicKey,
        /// Of two records of one key, the one with the higher number counts.
        pub sequence: u64,
        /// Where a dial reaches the key, best first. With none, the key withdraws its earlier records.
        pub addresses: List<SocketAddr, MAX_ADDRESSES>,
        /// Room for a later release. This one writes none, and keeps and passes on whatever it gets.
        pub extension: List<u8, MAX_EXTENSION_BYTES>,
    }
}

wire_struct! {
    /// An advertisement and its signature, which is unchecked. It takes 248 bytes at most.
    pub struct AddressRecord {
        /// What is signed.
        pub advertisement: Advertisement,
        /// The signature of the key that it names.
        pub signature: Signature,
    }
}

impl AddressRecord {
    const KIND: &[u8] = b"swell addresses";

    /// Signs the first [`MAX_ADDRESSES`] of these addresses.
    pub fn sign(chain: &ChainId, key: &SecretKey, sequence: u64, addresses: &[SocketAddr]) -> Self {
        // A flow label or a zone is not on the wire.
        let plain = |address: &SocketAddr| SocketAddr::new(address.ip(), address.port());
        let addresses = List(addresses.iter().take(MAX_ADDRESSES).map(plain).collect());
        let advertisement =
            Advertisement { key: key.public(), sequence, addresses, extension: List::default() };
        Self { signature: key.sign(&statement(Self::KIND, chain, &advertisement)), advertisement }
    }

    /// True if the key that it names has signed it for this chain.
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.key().signed(&statement(Self::KIND, chain, &self.advertisement), &self.signature)
    }

    /// Whose addresses these are.
    pub fn key(&self) -> PublicKey {
        self.advertisement.key
    }

    /// Its place among its key's records.
    pub fn sequence(&self) -> u64 {
        self.advertisement.sequence
    }

    /// The addresses, best first.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.advertisement.addresses.0
    }
}

wire_struct! {
    /// A checked record, and which of its addresses are *proven*: this node has had a handshake with the key there.
    /// It is kept on disk, and never sent.
    pub struct KnownRecord {
        /// The record.
        pub record: AddressRecord,
        /// A bit for each proven address, with the lowest for the first.
        pub proven: u8,
    }
}

impl KnownRecord {
    /// A record with no proven address.
    pub fn new(record: AddressRecord) -> Self {
        Self { record, proven: 0 }
    }

    fn addresses(&self, is_proven: bool) -> impl Iterator<Item = SocketAddr> {
        let all = self.record.addresses().iter().enumerate();
        all.filter(move |(nth, _)| (self.proven >> nth & 1 == 1) == is_proven).map(|(_, &it)| it)
    }

    /// The proven addresses, best first.
    pub fn proven(&self) -> impl Iterator<Item = SocketAddr> {
        self.addresses(true)
    }

    /// The others, best first.
    pub fn unproven(&self) -> impl Iterator<Item = SocketAddr> {
        self.addresses(false)
    }

    /// Notes a handshake with the key, and returns true if that proves an address for the first time.
    pub fn prove(&mut self, address: SocketAddr) -> bool {
        let before = self.proven;
        for (nth, &listed) in self.record.addresses().iter().enumerate() {
            self.proven |= u8::from(listed == address) << nth;
        }
        self.proven != before
    }

    /// True if an address is proven, or the record names none.
    pub fn may_pass_on(&self) -> bool {
        self.proven != 0 || self.record.addresses().is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_holds_only_unchanged_and_on_its_own_chain() {
        let (chain, key) = (ChainId::named("one"), SecretKey::from_bytes([1; 32]));
        let addresses = ["192.0.2.1:7400", "[2001:db8::1]:443"].map(|it| it.parse().unwrap());
        let record = AddressRecord::sign(&chain, &key, 7, &addresses);
        let bytes = record.encoded();
        assert_eq!(AddressRecord::decoded(&bytes).as_ref(), Ok(&record));
        assert_eq!(record.addresses(), addresses);
        assert!(record.is_signed(&chain) && !record.is_signed(&ChainId::named("other")));
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert!(!AddressRecord::decoded(&changed).is_ok_and(|it| it.is_signed(&chain)), "{at}");
        }
    }

    #[test]
    fn the_longest_record_has_the_stated_length() {
        let addresses = ["[2001:db8::1]:443".parse().unwrap(); MAX_ADDRESSES + 1];
        let key = SecretKey::from_bytes([1; 32]);
        let mut record = AddressRecord::sign(&ChainId::named("one"), &key, u64::MAX, &addresses);
        record.advertisement.extension.0.resize(MAX_EXTENSION_BYTES, 0);
        assert_eq!(record.encoded().len(), 248);
    }
}
