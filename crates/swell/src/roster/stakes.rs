//! Taking stakes from CometBFT: from a genesis file, or from a node's list of validators.
//!
//! A validator's Swell key is not its consensus key, so its entry says which validator it is.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use serde_json::Value;
use swell_node::config::read_text;
use swell_protocol::{PublicKey, Validator};

use super::Entry;

/// Where the list is: in the genesis files of CometBFT and of the Cosmos SDK, in the answers of the RPC
/// calls `validators` and `genesis`, or alone.
const LISTS: [&str; 5] = [
    "/validators",
    "/consensus/validators",
    "/result/validators",
    "/result/genesis/validators",
    "",
];

/// Where one page of a list says how long the whole is.
const TOTALS: [&str; 3] = ["/total", "/result/total", "/pagination/total"];

#[derive(clap::Args)]
pub struct Stakes {
    /// Take every stake from a CometBFT genesis file, or from each page of its list of validators
    #[arg(long = "stakes", value_name = "JSON")]
    files: Vec<PathBuf>,
}

/// A validator as CometBFT has it.
#[derive(Deserialize)]
struct Member {
    address: Option<String>,
    name: Option<String>,
    pub_key: ConsensusKey,
    #[serde(alias = "voting_power")]
    power: Value,
}

#[derive(Deserialize)]
struct ConsensusKey {
    #[serde(alias = "key")]
    value: String,
}

impl Member {
    fn is_called(&self, id: &str) -> bool {
        let same_key =
            id.parse::<PublicKey>().is_ok_and(|key| self.pub_key.value.parse() == Ok(key));
        let address = self.address.as_deref();
        same_key
            || self.pub_key.value == id
            || self.name.as_deref() == Some(id)
            || address.is_some_and(|it| it.eq_ignore_ascii_case(id.trim_start_matches("0x")))
    }

    fn label(&self) -> &str {
        let mut labels = [&self.name, &self.address].into_iter().flatten();
        labels.find(|label| !label.is_empty()).unwrap_or(&self.pub_key.value)
    }
}

impl Stakes {
    /// Sets the stake of each of the `validators`, if a file was given. Their `entries` say who they are.
    pub fn apply(&self, validators: &mut [Validator], entries: &[Entry]) -> Result<()> {
        if self.files.is_empty() {
            return Ok(());
        }
        let (members, mut matched) = (self.read()?, BTreeSet::new());
        for Validator { key, stake, .. } in validators {
            let entry = entries.iter().rfind(|entry| entry.validator.key == *key);
            let id = entry.and_then(|it| it.consensus.clone()).unwrap_or_else(|| key.to_string());
            let is_called = |&at: &usize| members[at].is_called(id.trim());
            let at = match Vec::from_iter((0..members.len()).filter(is_called))[..] {
                [at] => at,
                [] => bail!(
                    "CometBFT's list has no {id:?}, so {key:.12} has no stake; give its entry, \
                     with `consensus` set to its address, public key or name in that list"
                ),
                _ => bail!("CometBFT's list has {id:?} twice; set `consensus` to the address"),
            };
            let (label, power) = (members[at].label(), &members[at].power);
            ensure!(matched.insert(at), "two entries are for {label:?}; give each validator one");
            *stake = number(power).with_context(|| {
                format!("the power of {label:?} is {power}; give a whole number below 2^64")
            })?;
        }
        for (_, member) in members.iter().enumerate().filter(|(at, _)| !matched.contains(at)) {
            note!("{:?}, of power {}, has no entry and is left out.", member.label(), member.power);
        }
        Ok(())
    }

    fn read(&self) -> Result<Vec<Member>> {
        let (mut members, mut total) = (Vec::new(), 0);
        for path in &self.files {
            let (page, of) = read_page(path)?;
            members.extend(page);
            total = total.max(of);
        }
        let keys = BTreeSet::from_iter(members.iter().map(|member| &member.pub_key.value)).len();
        ensure!(keys == members.len(), "CometBFT's list has a key twice; give each page once");
        ensure!(
            keys as u64 >= total,
            "this is {keys} of {total} validators; give --stakes for each page of the list"
        );
        Ok(members)
    }
}

/// The validators in a file, and how many it says that there are in all.
fn read_page(path: &Path) -> Result<(Vec<Member>, u64)> {
    let name = path.display();
    let json: Value = serde_json::from_str(&read_text(path)?)
        .map_err(|error| anyhow!("{name} is not JSON ({error}); ask CometBFT for JSON"))?;
    let mut lists = LISTS.iter().filter_map(|at| json.pointer(at));
    let list = lists.find(|list| list.as_array().is_some_and(|list| !list.is_empty()));
    let list = list.with_context(|| {
        format!(
            "{name} lists no validators; if gentxs make them, save a node's /validators instead"
        )
    })?;
    let members = Vec::deserialize(list).map_err(|error| {
        anyhow!("{name}: {error}; each validator needs a pub_key, and a power or a voting_power")
    })?;
    Ok((members, TOTALS.iter().find_map(|at| number(json.pointer(at)?)).unwrap_or(0)))
}

/// CometBFT writes its 64-bit numbers as strings.
fn number(value: &Value) -> Option<u64> {
    value.as_u64().or_else(|| value.as_str()?.trim().parse().ok())
}
