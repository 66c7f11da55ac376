//! The list of validators, as the chain gives it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{BadAddress, BlsKey, ProvenKey, PublicKey, check_address};

/// Rates outside this range, in Mbit/s, are taken for mistakes.
const PLAUSIBLE_MBPS: std::ops::RangeInclusive<f64> = 0.1..=1e6;

/// Turns a rate in Mbit/s, as a roster has it, into bytes a second.
pub const BYTES_PER_MBIT: f64 = 125_000.0;

/// One roster entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    /// The key that it authenticates and signs with.
    pub key: PublicKey,
    /// `host:port` of its UDP socket. A validator that can only dial out has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// Its weight in certificates, and in the default schedule.
    pub stake: u64,
    /// The wire rate of its uplink, if its operator has declared one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub up_mbps: Option<f64>,
    /// The wire rate of its downlink, if its operator has declared one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub down_mbps: Option<f64>,
    /// Any label. Validators with the same label are assumed to be close to each other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
}

/// Why an entry must not go into a new validator set.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadEntry {
    /// Nobody has the secret of this key, or everybody has. It is not shown, since it may be a secret itself.
    #[error("the key is no Ed25519 public key; copy the one that swell join printed")]
    Key,
    /// Nobody could dial this address.
    #[error("the address {0:?} {1}")]
    Address(String, BadAddress),
    /// A link rate is missing its unit, or is not a number.
    #[error("it has an impossible rate; give up_mbps and down_mbps in 0.1..1000000")]
    Rate,
    /// The address or the region has over [`Validator::MAX_LABEL_BYTES`].
    #[error("its address or region is too long; give {} bytes at most", Validator::MAX_LABEL_BYTES)]
    TooLong,
}

impl Validator {
    /// The longest address or region. It has room for the longest name in the DNS, and a port.
    pub const MAX_LABEL_BYTES: usize = 260;

    /// True if neither the address nor the region has over [`MAX_LABEL_BYTES`](Self::MAX_LABEL_BYTES).
    pub fn has_short_labels(&self) -> bool {
        self.address.iter().chain(&self.region).all(|label| label.len() <= Self::MAX_LABEL_BYTES)
    }

    /// Checks that the key can sign, and that the address can be dialled. A node refuses a new set
    /// with an entry that fails, so a chain should call this when a validator registers.
    pub fn check(&self) -> Result<(), BadEntry> {
        if !self.has_short_labels() {
            return Err(BadEntry::TooLong);
        }
        if let Some(address) = &self.address {
            check_address(address).map_err(|fault| BadEntry::Address(address.clone(), fault))?;
        }
        if !self.has_plausible_rates() {
            return Err(BadEntry::Rate);
        }
        if self.key.is_well_formed() { Ok(()) } else { Err(BadEntry::Key) }
    }

    fn has_plausible_rates(&self) -> bool {
        [self.up_mbps, self.down_mbps].iter().flatten().all(|mbps| PLAUSIBLE_MBPS.contains(mbps))
    }
}

/// A checked list of validators. Every node must hold the same list, in the same order.
#[derive(Clone, Debug, PartialEq)]
pub struct Roster {
    validators: Vec<Validator>,
    /// The BLS keys that were given, by position.
    bls_keys: Arc<BTreeMap<usize, (BlsKey, ProvenKey)>>,
}

/// Why a list of validators is not a roster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    /// Nobody could ever propose.
    #[error("the roster has no stake; list at least one validator with a stake above 0")]
    NoStake,
    /// Two roster entries share a key.
    #[error("validator {0} repeats an earlier key; give each validator a key of its own")]
    RepeatedKey(usize),
    /// A link rate is missing its unit, or is not a number.
    #[error("validator {0} has an impossible rate; give up_mbps and down_mbps in 0.1..1000000")]
    BadRate(usize),
    /// An address has no port.
    #[error("validator {0} has a malformed address; write it as host:port or [v6]:port")]
    BadAddress(usize),
    /// A BLS key is no point of its group, or its proof of possession is not for this validator.
    #[error(
        "validator {0} has a `bls` field with a false proof; give what `swell bls-key` prints there"
    )]
    BadBlsKey(usize),
}

impl Roster {
    /// Checks the list.
    pub fn new(validators: Vec<Validator>) -> Result<Self, RosterError> {
        let mut keys = BTreeSet::new();
        for (index, validator) in validators.iter().enumerate() {
            if !keys.insert(validator.key) {
                return Err(RosterError::RepeatedKey(index));
            }
            if !validator.has_plausible_rates() {
                return Err(RosterError::BadRate(index));
            }
            if !validator.address.as_deref().is_none_or(has_host_and_port) {
                return Err(RosterError::BadAddress(index));
            }
        }
        if validators.iter().all(|validator| validator.stake == 0) {
            return Err(RosterError::NoStake);
        }
        Ok(Self { validators, bls_keys: Arc::default() })
    }

    /// The same roster, with these validators' BLS keys. If all have one, its certificates can be aggregates.
    ///
    /// It checks each proof that this process has not seen before, which takes about a millisecond.
    pub fn with_bls_keys(
        self,
        keys: impl IntoIterator<Item = (PublicKey, BlsKey)>,
    ) -> Result<Self, RosterError> {
        let (keys, mut checked) = (BTreeMap::from_iter(keys), BTreeMap::new());
        for (position, validator) in self.validators.iter().enumerate() {
            if let Some(&key) = keys.get(&validator.key) {
                let proven = key.proven(validator.key).ok_or(RosterError::BadBlsKey(position))?;
                checked.insert(position, (key, proven));
            }
        }
        Ok(Self { bls_keys: Arc::new(checked), ..self })
    }

    /// The validators that have BLS keys, with those keys.
    pub fn bls_keys(&self) -> impl Iterator<Item = (PublicKey, BlsKey)> {
        self.bls_keys.iter().map(|(&position, &(key, _))| (self.validators[position].key, key))
    }

    /// True if every validator has a BLS key, so that receipts can be aggregated.
    pub fn can_aggregate(&self) -> bool {
        self.bls_keys.len() == self.validators.len()
    }

    /// The BLS key of the validator at this position, if all validators have one.
    pub(crate) fn bls_key(&self, position: usize) -> Option<&(BlsKey, ProvenKey)> {
        self.bls_keys.get(&position).filter(|_| self.can_aggregate())
    }

    /// The validators, of which there is at least one.
    pub fn validators(&self) -> &[Validator] {
        &self.validators
    }
}

fn has_host_and_port(address: &str) -> bool {
    address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok_and(|p| p > 0))
}
