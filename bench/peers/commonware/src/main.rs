//! One host of commonware's coded broadcast, driven by `bench/peers/harness.py`.
//!
//! The leader sends each host one Reed-Solomon shard, and each host sends its own to all the
//! others. That is `marshal::coding::shards::Engine`, on commonware's authenticated TCP network.
//! This program stands in for the consensus around it. It codes the block before the clock starts,
//! and gives every engine the leader's commitment for nothing. It can also cut the block into
//! slices, each a coded block of its own, so that the second hop overlaps the first.

mod network;
mod slice;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode, FixedSize};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::{Committable, Digested, Digestible};
use commonware_parallel::Rayon;
use commonware_runtime::{Runner, tokio as runtime};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use network::{Coded, Commitment, Engine, PATIENCE, Setup};
use slice::Slice;

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
enum Order {
    Connect,
    Prepare { block: u64, proposer: usize, source: PathBuf },
    Publish,
    Close { copy: PathBuf },
}

struct Host {
    setup: Setup,
    engine: Engine,
    pool: Rayon,
    block: u64,
    proposer: usize,
    /// Where the proposer leaves its commitments for the others.
    notice: PathBuf,
    /// The proposer's slices, until it is told to publish them.
    staged: Vec<Coded>,
    /// A receiver's wait for all the slices.
    receiving: Option<JoinHandle<Result<Vec<Arc<Coded>>>>>,
}

fn report(what: &str) {
    println!("\"{what}\"");
}

impl Host {
    fn round(&self, slice: usize) -> Round {
        let view = self.block * self.setup.settings.slices as u64 + slice as u64;
        Round::new(Epoch::zero(), View::new(view + 1))
    }

    async fn encode(&mut self, block: Bytes) -> Result<()> {
        let mut notice = Vec::new();
        for bytes in block.chunks(block.len().div_ceil(self.setup.settings.slices)) {
            let slice = Slice(block.slice_ref(bytes));
            let digest = slice.digest();
            let slice = Digested::precomputed(slice, digest);
            let coded = Coded::encode(slice, self.setup.coding()?, &self.pool).await;
            notice.extend(coded.commitment().encode());
            self.staged.push(coded);
        }
        Ok(std::fs::write(&self.notice, notice)?)
    }

    async fn propose(&mut self) {
        let mut next = Instant::now();
        for (index, coded) in std::mem::take(&mut self.staged).into_iter().enumerate() {
            let (bytes, config) = (coded.inner().0.len() as f64, coded.config());
            self.engine.proposed(self.round(index), coded);
            if let Some(share) = self.setup.settings.pace {
                let growth =
                    f64::from(config.total_shards()) / f64::from(config.minimum_shards.get());
                next += Duration::from_secs_f64(bytes * growth * 8.0 / (self.setup.up_bps * share));
                sleep_until(next).await;
            }
        }
    }

    fn receive(&mut self) -> Result<()> {
        let mut waits = Vec::new();
        let leader = network::public_key(self.proposer);
        for (index, bytes) in std::fs::read(&self.notice)?.chunks(Commitment::SIZE).enumerate() {
            let commitment = Commitment::decode(bytes.to_vec())?;
            self.engine.discovered(commitment, leader.clone(), self.round(index));
            waits.push(self.engine.subscribe(commitment));
        }
        self.receiving = Some(tokio::spawn(async {
            let mut slices = Vec::new();
            for wait in waits {
                slices.push(wait.await?);
            }
            report("have");
            Ok(slices)
        }));
        Ok(())
    }

    async fn close(&mut self, copy: PathBuf) -> Result<()> {
        match self.receiving.take() {
            Some(wait) if wait.is_finished() => {
                let slices = wait.await??;
                let parts: Vec<_> = slices.iter().map(|coded| &coded.inner().0[..]).collect();
                std::fs::write(copy, parts.concat())?;
            }
            Some(wait) => wait.abort(),
            None => {}
        }
        Ok(())
    }
}

async fn serve(context: runtime::Context, setup: Setup) -> Result<()> {
    let pool = Rayon::new(setup.settings.threads)?;
    let (engine, connected) = setup.start(&context, pool.clone())?;
    let mut connected = Some(connected);
    let (notice, staged) = Default::default();
    let mut host =
        Host { setup, engine, pool, block: 0, proposer: 0, notice, staged, receiving: None };
    report("listening");
    let mut orders = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = orders.next_line().await? {
        match serde_json::from_str(&line)? {
            Order::Connect => {
                connected.take().context("we are connected already")?.await;
                report("connected");
            }
            Order::Prepare { block, proposer, source } => {
                (host.block, host.proposer) = (block, proposer);
                host.notice = source.with_extension("commitments");
                if proposer == host.setup.index {
                    host.encode(std::fs::read(source)?.into()).await?;
                }
                report("prepared");
            }
            Order::Publish if host.proposer == host.setup.index => host.propose().await,
            Order::Publish => host.receive()?,
            Order::Close { copy } => {
                host.close(copy).await?;
                report("closed");
            }
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let setup: Setup =
        serde_json::from_str(&std::io::stdin().lines().next().context("no setup")??)?;
    let config = runtime::Config::new()
        .with_worker_threads(setup.settings.threads.get())
        .with_tcp_nodelay(Some(true))
        .with_read_write_timeout(2 * PATIENCE);
    runtime::Runner::new(config).start(|context| serve(context, setup))
}
