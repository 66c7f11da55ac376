//! `swell join`: one operator's files, and the entry that the network needs from them.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use swell_node::Upstream;
use swell_node::config::{random_bytes, write_file};
use swell_protocol::{SecretKey, Validator};

use crate::init::write_validator;
use crate::roster::Entry;

const DEFAULT_PORT: u16 = 7400;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("place").required(true))]
pub struct Args {
    /// A folder for the key, the API's token, the config and the roster entry
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Where other validators reach this one over UDP: a name, an IPv4 address or [an IPv6 one]
    #[arg(long, value_name = "HOST:PORT", group = "place")]
    address: Option<String>,
    /// Nobody can reach this validator; it dials out to everyone that it needs
    #[arg(long, group = "place")]
    behind_nat: bool,
    /// Be a follower and no validator: get every block from these nodes, each KEY or KEY@HOST:PORT
    #[arg(long, value_name = "LIST", value_delimiter = ',', group = "place")]
    follow: Vec<Upstream>,
    /// Not needed, since links are measured; for a ceiling, see `swell run --max-up-mbps`
    #[arg(long, value_name = "MBPS")]
    up_mbps: Option<f64>,
    /// The same, downwards
    #[arg(long, value_name = "MBPS")]
    down_mbps: Option<f64>,
    /// Its weight in the schedule of proposers
    #[arg(long, default_value_t = 1)]
    stake: u64,
    /// Its validator in CometBFT, for `swell roster --stakes`: the address, the public key or the name
    #[arg(long, value_name = "ID", conflicts_with = "follow")]
    consensus: Option<String>,
    /// Any label that nearby validators share, such as europe
    #[arg(long)]
    region: Option<String>,
    /// The network's roster, which need not exist yet [default: roster.toml in the folder]
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// Where custody is kept [default: data in the folder]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The UDP socket [default: every interface, at the port of --address or at 7400]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The HTTP API [default: 127.0.0.1, at the same port]
    #[arg(long, value_name = "IP:PORT")]
    api: Option<SocketAddr>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { out, address, up_mbps, down_mbps, stake, region, .. } = args;
    let key = SecretKey::from_bytes(random_bytes());
    let entry = Validator { key: key.public(), address, stake, up_mbps, down_mbps, region };
    entry.check()?;
    let (config, entry_file) = (out.join("config.toml"), out.join("entry.toml"));
    ensure!(
        ["key", "token", "read-token", "config.toml"].iter().all(|name| !out.join(name).exists()),
        "{} already holds a validator, and keys are never overwritten; give another --out",
        out.display()
    );

    let port = entry.address.as_deref().and_then(port_of).unwrap_or(DEFAULT_PORT);
    let listen = args.listen.unwrap_or_else(|| every_interface(port));
    let api = args.api.unwrap_or((Ipv4Addr::LOCALHOST, listen.port()).into());
    let roster = args.roster.map_or(Ok("roster.toml".into()), std::path::absolute)?;
    let data_dir = args.data_dir.map_or(Ok("data".into()), std::path::absolute)?;
    write_validator(&out, &key, &roster, &data_dir, listen, api)?;
    if !args.follow.is_empty() {
        // A JSON list of strings is also a TOML one.
        let upstreams = serde_json::to_string(&args.follow)?;
        let note = "# This node is a follower, and gets every block from these.";
        let rest = std::fs::read_to_string(&config)?;
        write_file(&config, &format!("{rest}\n{note}\nupstreams = {upstreams}\n"))?;
        note!("Wrote a key, a token and {}. The public key is:\n", config.display());
        say!("{}", key.public())?;
        note!(
            "\nUnless the roster has `public = true`, have each upstream's operator add it to `followers`."
        );
        return Ok(next_steps(&out.join(roster), &config));
    }
    let bls = Some(key.bls().public());
    let entry = Entry { validator: entry, bls, consensus: args.consensus }.to_toml()?;
    write_file(&entry_file, &entry)?;

    note!("Wrote a key, a token and {}. The roster entry is:\n", config.display());
    say!("{}", entry.trim_end())?;
    note!("\nSend it ({}) to whoever keeps the roster.", entry_file.display());
    Ok(next_steps(&out.join(roster), &config))
}

fn next_steps(roster: &Path, config: &Path) -> ExitCode {
    note!("Put the network's roster at {}, and then:\n", roster.display());
    note!("    swell doctor --config {}", config.display());
    note!("    swell run --config {}", config.display());
    ExitCode::SUCCESS
}

/// The port of `host:port`.
pub fn port_of(address: &str) -> Option<u16> {
    address.rsplit_once(':')?.1.parse().ok()
}

/// Both families, unless this host has no IPv6 at all.
fn every_interface(port: u16) -> SocketAddr {
    match UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)) {
        Ok(_) => (Ipv6Addr::UNSPECIFIED, port).into(),
        Err(_) => (Ipv4Addr::UNSPECIFIED, port).into(),
    }
}
