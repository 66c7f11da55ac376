//! Certificates of one signature and a bitmap, for validator sets in which everybody has a BLS key.
//!
//! A validator's *share* is its BLS receipt: it has synced the first k chunks of this proposer's block. All shares
//! of a block sign one statement, which names the validator set. So they can be added up, and checked at the cost of one.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::quorum::Weight;
use crate::wire::{Field, Malformed, Sink, wire_enum, wire_struct};
use crate::{
    BadCertificate, BlockId, BlsSecret, BlsSignature, Certificate, ChainId, Epoch, Header,
    IndexSet, PeerId, PublicKey,
};

wire_struct! {
    /// The sum of some validators' shares for one block.
    #[derive(Serialize, Deserialize)]
    #[serde(try_from = "Written", into = "Written")]
    pub struct Aggregate {
        /// The fingerprint of the signers' validator set.
        pub set: u64,
        /// The signers' positions in its roster.
        pub signers: IndexSet,
        /// The sum of their signatures.
        pub signature: BlsSignature,
    }
}

/// An aggregate in JSON. Bit `i % 8` of byte `i / 8` of `signers` is for the validator at position `i`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    #[serde(with = "hex")]
    set: [u8; 8],
    #[serde(with = "hex")]
    signers: Vec<u8>,
    signature: BlsSignature,
}

impl From<Aggregate> for Written {
    fn from(Aggregate { set, signers, signature }: Aggregate) -> Self {
        Self { set: set.to_be_bytes(), signers: signers.to_bitmap(), signature }
    }
}

impl TryFrom<Written> for Aggregate {
    type Error = &'static str;

    fn try_from(Written { set, signers, signature }: Written) -> Result<Self, Self::Error> {
        if signers.len() > IndexSet::LIMIT as usize / 8 {
            return Err("the bitmap of signers is longer than any roster");
        }
        Ok(Self {
            set: u64::from_be_bytes(set),
            signers: IndexSet::from_bitmap(&signers),
            signature,
        })
    }
}

fn statement(chain: &ChainId, set: u64, block: BlockId) -> Vec<u8> {
    let set = set.to_be_bytes();
    [&chain.statement(b"swell share", block)[..], &block.proposer.0, &set].concat()
}

impl Aggregate {
    /// One validator's share. There is none unless the set can aggregate, and has this secret's key for `signer`.
    pub fn sign(
        chain: &ChainId,
        epoch: &Epoch,
        block: BlockId,
        signer: PeerId,
        secret: &BlsSecret,
    ) -> Option<Self> {
        let position = epoch.position(signer)?;
        epoch.roster().bls_key(position).filter(|(listed, _)| listed.key == secret.key)?;
        Some(Self {
            set: epoch.fingerprint(),
            signers: IndexSet::from_iter([position as u32]),
            signature: secret.sign(&statement(chain, epoch.fingerprint(), block)),
        })
    }

    /// The sum of aggregates whose signers are distinct. It verifies if they all do.
    pub fn sum<'a>(parts: impl Iterator<Item = &'a Self> + Clone) -> Option<Self> {
        let mut signers = IndexSet::EMPTY;
        parts.clone().for_each(|part| signers.add_all(&part.signers));
        let set = parts.clone().next()?.set;
        Some(Self { set, signers, signature: BlsSignature::sum(parts.map(|part| part.signature))? })
    }

    /// True if exactly these validators of `epoch` have signed for the block. It takes over a millisecond.
    pub fn is_valid(&self, chain: &ChainId, epoch: &Epoch, block: BlockId) -> bool {
        self.set == epoch.fingerprint() && self.is_signed(chain, epoch, block)
    }

    /// The same, whichever set they have named.
    fn is_signed(&self, chain: &ChainId, epoch: &Epoch, block: BlockId) -> bool {
        let key = |position| epoch.roster().bls_key(position as usize).map(|(_, proven)| proven);
        let keys = self.signers.iter().map(key).collect::<Option<Vec<_>>>();
        keys.is_some_and(|keys| self.signature.is_by(&keys, &statement(chain, self.set, block)))
    }
}

wire_enum! {
    /// How much of the stake a certificate must have.
    #[derive(Copy, Default, Hash, PartialOrd, Ord, Serialize, Deserialize)]
    #[serde(rename_all = "snake_case")]
    pub enum Threshold {
        /// Over a third, without the proposer's. An honest validator then has the block.
        #[default]
        0 => OneThird,
        /// Also over two thirds in all. Honest validators with over a third of the stake then have it.
        1 => TwoThirds,
    }
}

impl Threshold {
    /// The highest threshold that the validators at these positions of the roster meet for a block of `proposer`.
    pub fn met_by(epoch: &Epoch, signers: &IndexSet, proposer: &PublicKey) -> Option<Self> {
        let (all, others) = stakes(epoch, signers, proposer);
        let is_most = Weight::of_stake(epoch, all).is_supermajority();
        let threshold = if is_most { Self::TwoThirds } else { Self::OneThird };
        Weight::of_stake(epoch, others).includes_honest().then_some(threshold)
    }
}

/// The stake of the validators at these positions: with the proposer's, and without.
fn stakes(epoch: &Epoch, signers: &IndexSet, proposer: &PublicKey) -> (u128, u128) {
    let validators = signers.iter().filter_map(|at| epoch.roster().validators().get(at as usize));
    validators.fold((0, 0), |(all, others), it| {
        let stake = u128::from(it.stake);
        (all + stake, others + if it.key == *proposer { 0 } else { stake })
    })
}

wire_struct! {
    /// Shows what a [`Certificate`] shows, in a few hundred bytes whatever the number of validators.
    #[derive(Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    pub struct AggregateCertificate {
        /// The block.
        pub header: Header,
        /// The shares of those who hold it. The proposer's may be among them.
        pub aggregate: Aggregate,
    }
}

impl AggregateCertificate {
    /// Checks both signatures, and that validators other than the proposer have over a third of the stake.
    pub fn verify(&self, chain: &ChainId, epoch: &Epoch) -> Result<(), BadCertificate> {
        let Self { header, aggregate } = self;
        let (_, signed) = stakes(epoch, &aggregate.signers, &header.proposer);
        if !header.is_in_turn(chain, epoch) {
            Err(BadCertificate::Header)
        } else if !Weight::of_stake(epoch, signed).includes_honest() {
            Err(BadCertificate::TooLittleStake { signed, total: epoch.total_stake() })
        } else if !aggregate.is_valid(chain, epoch, header.id()) {
            Err(BadCertificate::Aggregate)
        } else {
            Ok(())
        }
    }
}

/// A certificate in either form. In JSON it is that form's object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "this is no certificate: give a `header`, with `aggregate` or with `margin` and `receipts`"
)]
pub enum AnyCertificate {
    /// One signature for all signers.
    Aggregate(Arc<AggregateCertificate>),
    /// One Ed25519 receipt for each signer.
    Receipts(Arc<Certificate>),
}

impl AnyCertificate {
    /// The block's header.
    pub fn header(&self) -> &Header {
        match self {
            Self::Aggregate(certificate) => &certificate.header,
            Self::Receipts(certificate) => &certificate.header,
        }
    }

    /// Checks the certificate against the validator set of its slot, and returns the highest threshold that it meets.
    pub fn verify(&self, chain: &ChainId, epoch: &Epoch) -> Result<Threshold, BadCertificate> {
        match self {
            Self::Aggregate(certificate) => certificate.verify(chain, epoch)?,
            Self::Receipts(certificate) => certificate.verify(chain, epoch)?,
        }
        Ok(self.threshold(epoch).unwrap_or_default())
    }

    /// The fingerprint of another set, in which these validators of `epoch` have truly signed this aggregate.
    /// A set gets a new fingerprint if a corrected region or address moves its lanes.
    pub fn other_set(&self, chain: &ChainId, epoch: &Epoch) -> Option<u64> {
        let Self::Aggregate(certificate) = self else { return None };
        let AggregateCertificate { header, aggregate } = &**certificate;
        (aggregate.set != epoch.fingerprint() && aggregate.is_signed(chain, epoch, header.id()))
            .then_some(aggregate.set)
    }

    /// The signers' positions in the roster. Like the next two figures, they mean something only if it verifies.
    pub fn signers(&self, epoch: &Epoch) -> IndexSet {
        match self {
            Self::Aggregate(certificate) => certificate.aggregate.signers.clone(),
            Self::Receipts(certificate) => {
                let peers = certificate.receipts.iter().filter_map(|it| epoch.find(&it.signer));
                peers.filter_map(|peer| Some(epoch.position(peer)? as u32)).collect()
            }
        }
    }

    /// The signers' stake.
    pub fn signed_stake(&self, epoch: &Epoch) -> u128 {
        stakes(epoch, &self.signers(epoch), &self.header().proposer).0
    }

    /// The highest threshold that the signers meet.
    pub fn threshold(&self, epoch: &Epoch) -> Option<Threshold> {
        Threshold::met_by(epoch, &self.signers(epoch), &self.header().proposer)
    }

    /// The binary form, for a chain's own messages. Its first byte is 0 for receipts, and 1 for an aggregate.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.encoded()
    }

    /// The reverse of [`to_bytes`](Self::to_bytes). It checks no signature.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        Self::decoded(bytes)
    }

    /// The header in a binary certificate, and how many receipts follow it. It decodes none of them.
    pub fn outline(mut bytes: Bytes) -> Result<(Header, usize), Malformed> {
        let (is_aggregate, header) = <(bool, Header)>::read(&mut bytes)?;
        Ok((header, if is_aggregate { 0 } else { u32::read(&mut bytes)? as usize }))
    }
}

impl Field for AnyCertificate {
    fn write(&self, sink: &mut impl Sink) {
        match self {
            Self::Receipts(certificate) => sink.put(&false).put(certificate),
            Self::Aggregate(certificate) => sink.put(&true).put(&**certificate),
        };
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        Ok(match bool::read(input)? {
            false => Self::Receipts(Field::read(input)?),
            true => Self::Aggregate(Arc::new(Field::read(input)?)),
        })
    }
}

impl Field for BlsSignature {
    fn write(&self, sink: &mut impl Sink) {
        sink.raw(&self.0);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        Field::read(input).map(Self)
    }
}
