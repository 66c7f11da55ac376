//! `swell init`: a whole new network, on one host.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use swell_node::config::{random_bytes, write_file, write_secret};
use swell_protocol::{Entry, SecretKey, Validator};

use crate::roster::Chain;

#[derive(clap::Args)]
pub struct Args {
    /// How many validators
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    validators: u16,
    /// A new or empty folder for their files
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The first validator's port, for both UDP and its API; the others follow
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Not needed, since links are measured; for a ceiling, see `swell run --max-up-mbps`
    #[arg(long)]
    mbps: Option<f64>,
    #[command(flatten)]
    chain: Chain,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { out, port: first_port, .. } = &args;
    let last_port = (first_port.checked_add(args.validators - 1))
        .context("the validators' ports would pass 65535; give a lower --port")?;
    ensure!(
        fs::read_dir(out).map_or(true, |mut entries| entries.next().is_none()),
        "{} is not empty, and keys are never overwritten; give another --out",
        out.display()
    );

    let members: Vec<_> = (*first_port..=last_port)
        .map(|port| (SecretKey::from_bytes(random_bytes()), (Ipv4Addr::LOCALHOST, port).into()))
        .collect();
    let validator = |(key, address): &(SecretKey, SocketAddr)| Validator {
        key: key.public(),
        address: Some(address.to_string()),
        stake: 1,
        up_mbps: args.mbps,
        down_mbps: args.mbps,
        region: None,
    };
    let entry = |member: &(SecretKey, _)| Entry {
        validator: validator(member),
        bls: Some(member.0.bls().public()),
    };
    let roster = args.chain.roster(Vec::from_iter(members.iter().map(entry)).into())?;

    let folder = |index: usize| out.join(format!("validator-{index}"));
    for (index, (key, address)) in members.iter().enumerate() {
        let (roster, data_dir) = (Path::new("../roster.toml"), Path::new("data"));
        write_validator(&folder(index), key, roster, data_dir, *address, *address)?;
    }
    roster.save(&out.join("roster.toml"))?;

    let config = folder(0).join("config.toml");
    let config = config.display();
    say!("Wrote a roster and {} validators to {}.", members.len(), out.display())?;
    say!("Start each, and then publish at any:\n")?;
    say!("    swell run --config {config}")?;
    say!("    swell publish FILE --config {config}")?;
    Ok(ExitCode::SUCCESS)
}

/// Writes a key, two tokens and a commented config.
pub fn write_validator(
    folder: &Path,
    key: &SecretKey,
    roster: &Path,
    data_dir: &Path,
    listen: SocketAddr,
    api: SocketAddr,
) -> Result<()> {
    let unwritable = || format!("cannot write to {}; check its permissions", folder.display());
    // This also syncs the names of the folders that it makes.
    swell_store::Directory::new(folder).with_context(unwritable)?;
    write_secret(&folder.join("key"), key.to_bytes())?;
    write_secret(&folder.join("token"), random_bytes())?;
    write_secret(&folder.join("read-token"), random_bytes())?;
    // A JSON string is also a TOML string.
    let (roster, data_dir) = (serde_json::to_string(roster)?, serde_json::to_string(data_dir)?);
    let config = format!(
        include_str!("config.toml"),
        roster = roster,
        data_dir = data_dir,
        listen = listen,
        api = api
    );
    Ok(write_file(&folder.join("config.toml"), &config)?)
}
