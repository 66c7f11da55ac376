//! The file `entry.toml`, which an operator sends to whoever keeps the roster.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Result, anyhow, bail};
use serde::Deserialize;
use swell_node::config::{parse_toml, read_text};
use swell_protocol::{BlsKey, Validator};
use toml::de::{DeTable, Deserializer};

const CONSENSUS: &str = "consensus";

pub struct Entry {
    pub validator: Validator,
    pub bls: Option<BlsKey>,
    /// What CometBFT calls this validator. It does not go into the roster.
    pub consensus: Option<String>,
}

/// The part of the file that a roster does not have.
#[derive(Deserialize)]
struct Names {
    consensus: Option<String>,
}

impl Entry {
    /// Reads and checks an entry.
    pub fn read(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        let Names { consensus } = parse_toml(path, &text)?;
        // The error of a table names the field, and does not quote the file.
        let malformed = |error: toml::de::Error| {
            let (path, problem) = (path.display(), error.to_string().trim().replace('\n', " "));
            anyhow!("{path} is not an entry.toml as swell join writes it: {problem}")
        };
        // A `toml::Table` could not hold a stake of 2^63 or more.
        let mut table = DeTable::parse(&text).map_err(malformed)?;
        table.get_mut().remove(CONSENSUS);
        let swell_protocol::Entry { validator, bls } =
            Deserialize::deserialize(Deserializer::from(table)).map_err(malformed)?;
        validator.check().map_err(|fault| anyhow!("{}: {fault}", path.display()))?;
        Ok(Self { validator, bls, consensus })
    }

    pub fn for_roster(&self) -> swell_protocol::Entry {
        swell_protocol::Entry { validator: self.validator.clone(), bls: self.bls }
    }

    pub fn to_toml(&self) -> Result<String> {
        let consensus = toml::Table::from_iter(
            self.consensus.as_deref().map(|name| (CONSENSUS.into(), name.into())),
        );
        Ok(toml::to_string(&self.for_roster())? + &toml::to_string(&consensus)?)
    }

    /// Refuses an address that another of the `validators` has.
    ///
    /// A node accepts such a set, or one validator could keep another out by taking its address.
    pub fn check_among(&self, validators: &[Validator]) -> Result<()> {
        let Validator { key, address: Some(address), .. } = &self.validator else { return Ok(()) };
        let socket = address.parse::<SocketAddr>().ok();
        let is_same = |other: &str| {
            other.eq_ignore_ascii_case(address)
                || (socket.is_some() && other.parse().ok() == socket)
        };
        let mut others = validators.iter().filter(|other| other.key != *key);
        if let Some(other) = others.find(|other| other.address.as_deref().is_some_and(is_same)) {
            bail!(
                "validators {key:.12} and {:.12} both have the address {address}; give each its own",
                other.key
            );
        }
        Ok(())
    }
}
