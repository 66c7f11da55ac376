//! The real node's process, and its client.

use std::fs;
use std::io::Read;
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use swell_node::{ConfigFile, config};
use tempfile::TempDir;

use crate::network::{NODE, Network, address, key};

/// Linux counts CPU time in these.
const TICKS_PER_S: f64 = 100.0;

/// It is killed, and its folder is deleted, when this is dropped.
pub struct Node {
    process: Child,
    api: SocketAddr,
    token: String,
    _folder: TempDir,
}

impl Node {
    pub fn start(network: &Network, command: &[String], data: &Path) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("swell-peers-").tempdir_in(data)?;
        let (home, api) = (folder.path(), address(NODE));
        let config = ConfigFile::new("roster.toml", address(NODE), api);
        network.roster.save(&home.join(&config.roster))?;
        config::write_secret(&home.join(&config.key_file), key(NODE).to_bytes())?;
        config::write_secret(&home.join(&config.token_file), config::random_bytes())?;
        config.save(&home.join("config.toml"))?;
        let token = config::read_token(&home.join(&config.token_file))?;
        let mut process = Command::new(&command[0]);
        process.args(&command[1..]).args(["run", "--log", "warn", "--config"]);
        let process = process.arg(home.join("config.toml")).stdout(Stdio::null()).spawn();
        let process = process.with_context(|| format!("cannot run {}", command[0]))?;
        Ok(Self { process, api, token, _folder: folder })
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Gets the `next` blocks in turn, each as it is published, and compares their bytes. It gives up at `end`.
    pub fn get_blocks(&self, network: &Network, next: &AtomicUsize, end: Instant) -> Result<()> {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let (agent, mut bytes) = (config.build().new_agent(), Vec::new());
        while let Some(block) = network.blocks.get(next.fetch_add(1, Relaxed)) {
            std::thread::sleep(block.at.saturating_duration_since(Instant::now()));
            let url =
                format!("http://{}/v1/blocks/{}?timeout_ms=2000", self.api, block.header.id().root);
            while block.delivered.get().is_none() && Instant::now() < end {
                let request =
                    agent.get(&url).header("Authorization", format!("Bearer {}", self.token));
                let response = request.call().context("the node does not answer")?;
                if response.status() == 200 {
                    bytes.clear();
                    response.into_body().into_reader().read_to_end(&mut bytes)?;
                    block.delivered.get_or_init(Instant::now);
                    ensure!(bytes == block.encoded.block(), "the node gave wrong bytes");
                }
            }
        }
        Ok(())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

/// The CPU time that a process has used.
pub fn cpu_s(pid: u32) -> Result<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = stat.rsplit_once(") ").context("an unknown format of /proc")?.1.split(' ');
    let ticks = fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(ticks / TICKS_PER_S)
}
