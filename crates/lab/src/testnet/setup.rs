//! One machine's part of a testnet, laid out on disk: addresses, keys, configs and the board.
//!
//! Validator `i` uses port `first + i`, for UDP and for HTTP, so a datagram's source port says who
//! sent it. On one machine they all bind an address of 127.0.0.0/8 that is made from the harness's
//! process id. No other testnet can have it, so a port stays ours while its validator is down.

use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use swell_node::{ConfigFile, EpochFile, RosterFile, config};
use tempfile::TempDir;

use super::{Links, kernel};
use crate::chain::Chain;
use crate::plan::{Plan, Slots};

const PREFIX: &str = "swell-testnet-";
pub const SETUP_FILE: &str = "setup.json";
/// Room for a client's own blocks, when a testnet is kept.
const LEAST_MAX_BLOCK_BYTES: u64 = 32_000_000;
/// A validator's wall clock reads this at the plan's time 0, whenever that really is.
pub const GENESIS_UNIX_MS: u64 = 1_700_000_000_000;

/// Settings of the node that suit one machine better than another.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Tuning {
    /// Each node's threads for coding [default: 1 to 4, by how many nodes share a core].
    #[arg(long, value_name = "N")]
    coding_threads: Option<usize>,
    /// The least time between two turns of a node's network thread [default: 2 to 8 ms, likewise].
    #[arg(long, value_name = "MICROSECONDS")]
    tick_us: Option<u64>,
}

impl Tuning {
    /// Left to itself, every node would start a coding thread for every core, and wake more often
    /// than a crowded machine can afford.
    pub(super) fn suited_to(self, cores: usize, nodes: usize) -> Self {
        let threads = (8 * cores / nodes).clamp(1, cores.min(4));
        let tick_us = (1000 * nodes / cores / 2).clamp(2000, 8000) as u64;
        Self {
            coding_threads: self.coding_threads.or(Some(threads)),
            tick_us: self.tick_us.or(Some(tick_us)),
        }
    }
}

/// What the harness and its validators all need to know.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Setup {
    /// What is run.
    pub plan: Plan,
    /// How many times slower than real time.
    pub stretch: f64,
    /// Who makes the links.
    pub links: Links,
    /// Every machine's address. Validators are dealt out to them in turn.
    pub hosts: Vec<IpAddr>,
    /// This machine's place among them.
    pub part: usize,
    /// Where this machine's HTTP APIs listen.
    pub loopback: IpAddr,
    /// Validator 0's port. The machines' clocks use those after the last validator's.
    pub first_port: u16,
    /// On kernel links, each validator's network namespace.
    pub namespaces: Vec<PathBuf>,
    /// The program that a validator runs after its first restart, and after every second one.
    pub upgrade_to: Option<PathBuf>,
    /// The directory that holds all this.
    pub dir: PathBuf,
}

impl Setup {
    /// Reads what [`save`](Self::save) wrote.
    pub fn load(dir: &Path) -> Result<Self> {
        let bytes = fs::read(dir.join(SETUP_FILE)).context("only `swell testnet` can run this")?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    /// Writes itself, the roster, a token, and each local validator's key and config.
    pub fn save(&self, tuning: Tuning) -> Result<()> {
        fs::write(self.dir.join(SETUP_FILE), serde_json::to_vec(self)?)?;
        let roster = self.dir.join("roster.toml");
        self.roster().save(&roster)?;
        config::write_secret(&self.token_file(), config::random_bytes())?;
        for index in self.local() {
            let home = self.home(index);
            fs::create_dir(&home)?;
            let config = ConfigFile {
                token_file: self.token_file(),
                max_up_mbps: self.plan.validators[index].max_up_bps.map(|bps| bps as f64 / 1e6),
                max_down_mbps: self.plan.validators[index].max_down_bps.map(|bps| bps as f64 / 1e6),
                cache_mb: self.plan.node.cache_mb,
                compress: Some(self.plan.node.compress),
                coding_threads: tuning.coding_threads,
                tick_us: tuning.tick_us,
                upstreams: self.upstreams(index),
                followers: Chain::keys(&self.plan, self.plan.listed_at(index)),
                other_followers: self.plan.open_places_at(index),
                serve_mbps: self.plan.node.serve_mbps,
                ..ConfigFile::new(&roster, self.listen(index), self.api(index))
            };
            config::write_secret(
                &home.join(&config.key_file),
                self.plan.validators[index].key_seed,
            )?;
            config.save(&self.config_file(index))?;
        }
        Ok(())
    }

    fn upstreams(&self, index: usize) -> Vec<swell_node::Upstream> {
        let nodes = &self.plan.validators[index].upstreams;
        let upstream = |(key, &node)| swell_node::Upstream {
            key,
            address: Some(self.address(node).to_string()),
        };
        Chain::keys(&self.plan, nodes.clone()).into_iter().zip(nodes).map(upstream).collect()
    }

    fn roster(&self) -> RosterFile {
        let plan = &self.plan;
        RosterFile {
            public: self.plan.is_public(),
            chain: Chain::NAME.into(),
            genesis_unix_ms: (plan.node.slots == Slots::Clock).then_some(GENESIS_UNIX_MS),
            slot_ms: plan.height_length().as_millis() as u64,
            rounds_per_height: plan.node.rounds_per_height,
            retained_slots: plan.node.retained_slots.or(Some(swell_protocol::RETAINED_SLOTS)),
            max_block_bytes: LEAST_MAX_BLOCK_BYTES.max(plan.max_block_bytes() as u64),
            epochs: vec![self.epoch(0)],
        }
    }

    /// One of the plan's validator sets. All but the first are given to the running nodes.
    pub fn epoch(&self, epoch: usize) -> EpochFile {
        Chain::epoch_file(&self.plan, epoch, |v| self.address(v).to_string())
    }

    /// Fails if another program has one of our ports, or there are not enough of them.
    pub fn check_ports(&self) -> Result<()> {
        let ports = self.plan.validators.len() + self.hosts.len();
        ensure!(
            usize::from(self.first_port) + ports <= 1 << 16,
            "{ports} ports do not fit above {}; give a lower --port",
            self.first_port
        );
        for index in self.local() {
            let taken = || format!("cannot use port {}; give another --port", self.port(index));
            TcpListener::bind(self.api(index)).with_context(taken)?;
            if self.links == Links::Emulated {
                UdpSocket::bind(self.listen(index)).with_context(taken)?;
            }
        }
        Ok(())
    }

    /// The validators that this machine runs.
    pub fn local(&self) -> impl Iterator<Item = usize> + use<> {
        (self.part..self.plan.validators.len()).step_by(self.hosts.len())
    }

    /// Whether this machine runs a validator.
    pub fn is_local(&self, index: usize) -> bool {
        index % self.hosts.len() == self.part
    }

    /// A validator's port.
    pub fn port(&self, index: usize) -> u16 {
        self.first_port + index as u16
    }

    /// Where its peers reach it.
    pub fn address(&self, index: usize) -> SocketAddr {
        let ip = match self.links {
            Links::Emulated => self.hosts[index % self.hosts.len()],
            Links::Kernel => kernel::address(index).into(),
        };
        SocketAddr::new(ip, self.port(index))
    }

    /// What it binds.
    pub fn listen(&self, index: usize) -> SocketAddr {
        let address = self.address(index);
        if self.on_loopback() { address } else { any_address(address) }
    }

    /// Whether all the "machines" are in fact this one.
    pub fn on_loopback(&self) -> bool {
        self.hosts.iter().all(IpAddr::is_loopback)
    }

    /// Its HTTP API.
    pub fn api(&self, index: usize) -> SocketAddr {
        SocketAddr::new(self.loopback, self.port(index))
    }

    /// Where a machine compares clocks.
    pub fn clock_address(&self, part: usize) -> SocketAddr {
        SocketAddr::new(self.hosts[part], self.port(self.plan.validators.len() + part))
    }

    /// A validator's directory.
    pub fn home(&self, index: usize) -> PathBuf {
        self.dir.join(index.to_string())
    }

    /// Its config.
    pub fn config_file(&self, index: usize) -> PathBuf {
        self.home(index).join("config.toml")
    }

    /// Its data directory.
    pub fn data_dir(&self, index: usize) -> PathBuf {
        self.home(index).join("data")
    }

    /// Where it notes the peers that it bans, as lines of a history.
    pub fn bans_file(&self, index: usize) -> PathBuf {
        self.home(index).join("bans.jsonl")
    }

    /// The token of every local API.
    pub fn token_file(&self) -> PathBuf {
        self.dir.join("token")
    }

    /// The [`Board`](super::board::Board).
    pub fn board_file(&self) -> PathBuf {
        self.dir.join("board")
    }
}

/// The same port on every interface. A machine may not hold the address that others know it by.
pub fn any_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(Ipv4Addr::UNSPECIFIED.into());
    address
}

/// The loopback address that belongs to this process. Process ids have 22 bits.
pub fn own_loopback() -> IpAddr {
    Ipv4Addr::from_bits(127 << 24 | 1 << 22 | std::process::id()).into()
}

/// A host's IPv4 address. The links count IPv4's headers.
pub fn resolve(host: &str) -> Result<IpAddr> {
    let addresses = (host, 0).to_socket_addrs().into_iter().flatten();
    let mut ips = addresses.map(|address| address.ip());
    ips.find(IpAddr::is_ipv4).with_context(|| format!("{host} has no IPv4 address; check --hosts"))
}

/// A directory that is removed when the run ends, or by the next run if this one is killed.
#[derive(Debug)]
pub struct Workspace {
    dir: TempDir,
    _lock: File,
}

impl Workspace {
    /// Makes one inside `parent`, and removes those there whose harness is gone.
    pub fn create(parent: &Path) -> Result<Self> {
        let create = || {
            fs::create_dir_all(parent)?;
            for entry in fs::read_dir(parent)?.flatten() {
                // A setup is written under the lock, so a directory without one may be just born.
                let ours = entry.file_name().to_string_lossy().starts_with(PREFIX)
                    && entry.path().join(SETUP_FILE).exists();
                if ours && File::open(entry.path()).is_ok_and(|dir| dir.try_lock().is_ok()) {
                    // It may be another user's, or another run may be removing it too.
                    fs::remove_dir_all(entry.path()).ok();
                }
            }
            let dir = TempDir::with_prefix_in(PREFIX, parent)?;
            let lock = File::open(dir.path())?;
            lock.lock()?;
            std::io::Result::Ok(Self { dir, _lock: lock })
        };
        create().with_context(|| format!("cannot write in {}; give --data DIR", parent.display()))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.dir.path()
    }
}
