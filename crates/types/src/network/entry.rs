//! Roster entries as they are written: each validator with its BLS key, if it has one.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};

use super::{BlsKey, PublicKey, Roster, RosterError, Validator};

/// One validator's entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Written", into = "Written")]
pub struct Entry {
    /// The validator.
    pub validator: Validator,
    /// Its key for aggregate certificates. A validator set has those only if every entry has such a key.
    pub bls: Option<BlsKey>,
}

/// Serde cannot refuse unknown fields beside a flattened struct, so the validator's are spelt out.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    key: PublicKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    address: Option<String>,
    stake: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    up_mbps: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    down_mbps: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    region: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bls: Option<BlsKey>,
}

impl From<Entry> for Written {
    fn from(Entry { validator, bls }: Entry) -> Self {
        let Validator { key, address, stake, up_mbps, down_mbps, region } = validator;
        Self { key, address, stake, up_mbps, down_mbps, region, bls }
    }
}

impl From<Written> for Entry {
    fn from(Written { key, address, stake, up_mbps, down_mbps, region, bls }: Written) -> Self {
        let validator = Validator { key, address, stake, up_mbps, down_mbps, region };
        Self { validator, bls }
    }
}

/// A list of entries that has yet to be checked. It can be used as the list of its validators.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Entry>", into = "Vec<Entry>")]
pub struct Entries {
    validators: Vec<Validator>,
    bls_keys: BTreeMap<PublicKey, BlsKey>,
}

impl Entries {
    /// Adds an entry, or replaces the one that has its key.
    pub fn insert(&mut self, Entry { validator, bls }: Entry) {
        self.bls_keys.remove(&validator.key);
        self.bls_keys.extend(bls.map(|bls| (validator.key, bls)));
        match self.validators.iter_mut().find(|old| old.key == validator.key) {
            Some(old) => *old = validator,
            None => self.validators.push(validator),
        }
    }

    /// Each validator's BLS key, in order.
    pub fn bls_keys(&self) -> impl Iterator<Item = Option<BlsKey>> {
        self.validators.iter().map(|validator| self.bls_keys.get(&validator.key).copied())
    }
}

impl PartialEq for Entries {
    fn eq(&self, other: &Self) -> bool {
        self.validators == other.validators && self.bls_keys().eq(other.bls_keys())
    }
}

impl Deref for Entries {
    type Target = Vec<Validator>;

    fn deref(&self) -> &Self::Target {
        &self.validators
    }
}

impl DerefMut for Entries {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.validators
    }
}

impl<'a> IntoIterator for &'a Entries {
    type Item = &'a Validator;
    type IntoIter = std::slice::Iter<'a, Validator>;

    fn into_iter(self) -> Self::IntoIter {
        self.validators.iter()
    }
}

impl From<Vec<Validator>> for Entries {
    fn from(validators: Vec<Validator>) -> Self {
        Self { validators, bls_keys: BTreeMap::new() }
    }
}

impl FromIterator<Validator> for Entries {
    fn from_iter<I: IntoIterator<Item = Validator>>(validators: I) -> Self {
        Vec::from_iter(validators).into()
    }
}

impl From<Vec<Entry>> for Entries {
    fn from(entries: Vec<Entry>) -> Self {
        let bls_keys = entries.iter().filter_map(|it| Some((it.validator.key, it.bls?))).collect();
        Self { validators: entries.into_iter().map(|entry| entry.validator).collect(), bls_keys }
    }
}

impl From<Entries> for Vec<Entry> {
    fn from(entries: Entries) -> Self {
        let pairs = entries.iter().cloned().zip(entries.bls_keys());
        pairs.map(|(validator, bls)| Entry { validator, bls }).collect()
    }
}

impl TryFrom<Entries> for Roster {
    type Error = RosterError;

    fn try_from(Entries { validators, bls_keys }: Entries) -> Result<Self, RosterError> {
        Self::new(validators)?.with_bls_keys(bls_keys)
    }
}

impl From<&Roster> for Entries {
    fn from(roster: &Roster) -> Self {
        Self { validators: roster.validators().to_vec(), bls_keys: roster.bls_keys().collect() }
    }
}
