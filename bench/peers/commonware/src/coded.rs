//! commonware's coded broadcast, `marshal::coding::shards::Engine`.
//!
//! The leader sends each host one Reed-Solomon shard, and each host sends its own to all the
//! others. A block can be cut into slices, each a coded block of its own, so that the second hop
//! overlaps the first.

use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Context as _, Result};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode, FixedSize};
use commonware_coding::{Config as Coding, ReedSolomon};
use commonware_consensus::marshal::coding::{shards, types};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::ConstantProvider;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::{Blake3, Committable};
use commonware_parallel::Rayon;
use commonware_runtime::{Supervisor, tokio::Context};
use commonware_utils::ordered::Set;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until};

use crate::Engine;
use crate::network::{self, MAX_BLOCK_BYTES, NAMESPACE, Network, ROOM, Setup};
use crate::slice::Slice;

type Code = ReedSolomon<Blake3>;
type CodedSlice = types::CodedBlock<Slice, Code, Blake3>;
type Commitment = commonware_consensus::types::coding::Commitment<Slice, Code, Blake3>;
type Mailbox = shards::Mailbox<Slice, Code, Blake3, PublicKey>;

/// The engine keeps records for this many blocks, so that it forgets none that is still queued.
const BLOCKS_IN_FLIGHT: usize = 64;

pub struct Coded {
    mailbox: Mailbox,
    pool: Rayon,
    coding: Coding,
    slices: usize,
    proposals: UnboundedSender<Vec<(Round, CodedSlice)>>,
}

fn coding(hosts: u16, needed_share: Option<f64>) -> Result<Coding> {
    let Some(share) = needed_share else {
        return Ok(types::coding_config_for_participants(hosts));
    };
    let needed = ((f64::from(hosts) * share).round() as u16).min(hosts - 1);
    let some = |count| NonZeroU16::new(count).context("`needed` is too small");
    Ok(Coding { minimum_shards: some(needed)?, extra_shards: some(hosts - needed)? })
}

/// Hands this host's blocks to the engine slice by slice, at `rate_bps` if there is one.
async fn propose(
    mailbox: Mailbox,
    mut blocks: UnboundedReceiver<Vec<(Round, CodedSlice)>>,
    rate_bps: Option<f64>,
) {
    while let Some(slices) = blocks.recv().await {
        let mut next = Instant::now();
        for (round, slice) in slices {
            let (bytes, config) = (slice.inner().0.len() as f64, slice.config());
            mailbox.proposed(round, slice);
            if let Some(rate_bps) = rate_bps {
                let growth =
                    f64::from(config.total_shards()) / f64::from(config.minimum_shards.get());
                next += Duration::from_secs_f64(bytes * growth * 8.0 / rate_bps);
                sleep_until(next).await;
            }
        }
    }
}

impl Coded {
    pub fn start(
        context: &Context,
        setup: &Setup,
        network: Network,
        slices: usize,
    ) -> Result<Self> {
        let hosts = setup.addresses.len();
        let pool = Rayon::new(setup.settings.threads)?;
        let participants = Set::from_iter_dedup((0..hosts).map(network::public_key));
        let scheme = Scheme::signer(NAMESPACE, participants, network::key(setup.index));
        let config = shards::Config {
            scheme_provider: ConstantProvider::new(scheme.context("we are a participant")?),
            blocker: network.oracle.clone(),
            block_codec_config: MAX_BLOCK_BYTES,
            strategy: pool.clone(),
            mailbox_size: ROOM,
            peer_buffer_size: ROOM,
            records: (BLOCKS_IN_FLIGHT * slices).try_into()?,
            peer_provider: network.oracle,
        };
        let (engine, mailbox) = shards::Engine::new(context.child("shards"), config);
        engine.start(network.channel);

        let (proposals, blocks) = unbounded_channel();
        let rate_bps = setup.settings.pace.map(|share| share * setup.uplinks_bps[setup.index]);
        tokio::spawn(propose(mailbox.clone(), blocks, rate_bps));
        let coding = coding(hosts.try_into()?, setup.settings.needed)?;
        Ok(Self { mailbox, pool, coding, slices, proposals })
    }

    /// The engine takes each slice as the block of one round.
    fn rounds(&self, block: u32) -> impl Iterator<Item = Round> + use<> {
        let first = u64::from(block) * self.slices as u64 + 1;
        (first..).map(|view| Round::new(Epoch::zero(), View::new(view)))
    }
}

impl Engine for Coded {
    type Staged = Vec<CodedSlice>;

    async fn stage(&self, bytes: Bytes) -> Result<(Self::Staged, Vec<u8>)> {
        let (mut staged, mut commitments) = (Vec::new(), Vec::new());
        for part in bytes.chunks(bytes.len().div_ceil(self.slices)) {
            let slice = Slice::digested(bytes.slice_ref(part));
            let slice = CodedSlice::encode(slice, self.coding, &self.pool).await;
            commitments.extend(slice.commitment().encode());
            staged.push(slice);
        }
        Ok((staged, commitments))
    }

    fn send(&self, block: u32, staged: Self::Staged) -> Result<()> {
        self.proposals
            .send(self.rounds(block).zip(staged).collect())
            .ok()
            .context("sending has ended")
    }

    fn receive(
        &self,
        block: u32,
        proposer: usize,
        commitments: Vec<u8>,
    ) -> Result<impl Future<Output = Result<Vec<Bytes>>> + Send + 'static> {
        let leader = network::public_key(proposer);
        let mut slices = Vec::new();
        for (round, bytes) in self.rounds(block).zip(commitments.chunks(Commitment::SIZE)) {
            let commitment = Commitment::decode(bytes.to_vec())?;
            self.mailbox.discovered(commitment, leader.clone(), round);
            slices.push(self.mailbox.subscribe(commitment));
        }
        Ok(async {
            let mut parts = Vec::new();
            for slice in slices {
                parts.push(slice.await?.inner().0.clone());
            }
            Ok(parts)
        })
    }
}
