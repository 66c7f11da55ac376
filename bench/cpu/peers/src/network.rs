//! The roster of 1,000 validators, the part of it that is played, and the blocks of a run.
//!
//! The real node has an address, and so have five members of each lane, among which it chooses its providers. The others
//! have none, so it never dials a validator that nobody plays. All its lane-mates are played, and so are the sixteen
//! proposers, which hold nearly all the stake.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rayon::prelude::*;
use swell_codec::{Encoded, Root};
use swell_node::{EpochFile, RosterFile, unix_ms};
use swell_protocol::{
    ChainId, Epoch, Header, PeerId, ProposersPerSlot, SecretKey, Slot, Validator,
};

pub const NODE: PeerId = PeerId(0);
pub const PROPOSERS: usize = 16;
const VALIDATORS: u32 = 1000;
/// The validators below this have addresses.
const REACHABLE: u32 = 80;
const PROPOSERS_STAKE: u64 = 1 << 40;
/// Every link is declared at this rate, so that only the CPU is a limit.
pub const LINK_MBPS: f64 = 10_000.0;
const CHAIN: &str = "peers";

pub fn key(peer: PeerId) -> SecretKey {
    SecretKey::from_bytes(*blake3::hash(&peer.0.to_be_bytes()).as_bytes())
}

/// Each validator has a loopback address of its own, since a node limits the handshakes of one address.
pub fn address(peer: PeerId) -> SocketAddr {
    (Ipv4Addr::from_bits(Ipv4Addr::new(127, 77, 0, 1).to_bits() + peer.0), 17_700).into()
}

/// Encodes blocks of random bytes.
pub fn encode(count: usize, bytes: usize) -> Result<Vec<Arc<Encoded>>> {
    let encode = |nth: usize| {
        let mut block = vec![0; bytes];
        blake3::Hasher::new().update(&nth.to_be_bytes()).finalize_xof().fill(&mut block);
        Ok(Arc::new(swell_codec::encode(block.into())?))
    };
    (0..count).into_par_iter().map(encode).collect()
}

pub struct Block {
    pub encoded: Arc<Encoded>,
    pub header: Header,
    pub proposer: PeerId,
    /// When it is published. A slot's blocks are spread over it.
    pub at: Instant,
    /// When the node's client had its bytes.
    pub delivered: OnceLock<Instant>,
    /// When its proposer had the node's receipt.
    pub receipted: OnceLock<Instant>,
    /// For each lane, when its subscriber had its share from the node.
    pub relayed: Vec<OnceLock<Instant>>,
}

pub struct Network {
    pub roster: RosterFile,
    pub chain: ChainId,
    pub epoch: Arc<Epoch>,
    /// The node's lane.
    pub lane: usize,
    pub proposers: Vec<PeerId>,
    /// A block's position is also its alias on every link.
    pub blocks: Vec<Block>,
    by_root: HashMap<Root, usize>,
}

impl Network {
    /// A network whose slots carry these blocks, once the warm-up is over.
    pub fn new(blocks: &[Arc<Encoded>], slot_ms: u64, warm_up: Duration) -> Result<Self> {
        // Stakes do not change the lanes.
        let lanes = roster(&[], slot_ms).epoch_at(0).context("a bad roster")?.lanes().clone();
        let lane = lanes.lane_of(NODE).context("the node has no lane")?;
        let elsewhere = (REACHABLE..VALIDATORS).map(PeerId);
        let elsewhere = elsewhere.filter(|&peer| lanes.lane_of(peer) != Some(lane));
        let proposers = Vec::from_iter(elsewhere.take(PROPOSERS));
        let (roster, genesis) = (roster(&proposers, slot_ms), Instant::now());
        let (chain, first_slot) = (ChainId::named(CHAIN), warm_up.as_millis() as u64 / slot_ms);
        let sign = |(nth, encoded): (usize, &Arc<Encoded>)| {
            let (slot, proposer) =
                (first_slot + (nth / PROPOSERS) as u64, proposers[nth % PROPOSERS]);
            Block {
                header: Header::sign(&chain, &key(proposer), slot, encoded.commitment()),
                encoded: encoded.clone(),
                proposer,
                at: genesis
                    + Duration::from_millis(slot_ms)
                        .mul_f64(first_slot as f64 + nth as f64 / PROPOSERS as f64),
                delivered: OnceLock::new(),
                receipted: OnceLock::new(),
                relayed: vec![OnceLock::new(); lanes.count()],
            }
        };
        let blocks = Vec::from_iter(blocks.iter().enumerate().map(sign));
        let by_root = blocks.iter().map(|block| block.header.id().root).zip(0..).collect();
        let epoch = Arc::new(roster.epoch_at(0).context("a bad roster")?);
        Ok(Self { roster, chain, epoch, lane, proposers, blocks, by_root })
    }

    pub fn played(&self) -> Vec<PeerId> {
        let is_played = |&peer: &PeerId| {
            peer.0 < REACHABLE || self.lane_of(peer) == self.lane || self.proposers.contains(&peer)
        };
        (1..VALIDATORS).map(PeerId).filter(is_played).collect()
    }

    pub fn lane_of(&self, peer: PeerId) -> usize {
        self.epoch.lanes().lane_of(peer).expect("every validator has a lane")
    }

    /// One member of each other lane subscribes to the node.
    pub fn subscribes(&self, peer: PeerId) -> bool {
        let lane = self.lane_of(peer);
        lane != self.lane && self.epoch.lanes().members(lane)[0] == peer
    }

    /// The member of the node's lane to which a block's proposer seeds this group.
    pub fn entry(&self, block: usize, group: u32) -> PeerId {
        let (lanes, members) = (self.epoch.lanes(), self.epoch.lanes().members(self.lane));
        members[(7 * block + group as usize / lanes.count()) % members.len()]
    }

    pub fn position(&self, root: Root) -> Option<usize> {
        self.by_root.get(&root).copied()
    }

    pub fn slot(&self) -> Slot {
        (unix_ms() - self.roster.genesis_unix_ms.unwrap_or(0)) / self.roster.slot_ms
    }

    /// The factor by which the protocol raises its limits on messages.
    pub fn scale(&self) -> usize {
        (40 * PROPOSERS).div_ceil(self.roster.slot_ms.max(50) as usize)
    }
}

fn roster(proposers: &[PeerId], slot_ms: u64) -> RosterFile {
    let validator = |peer| Validator {
        key: key(peer).public(),
        address: (peer.0 < REACHABLE).then(|| address(peer).to_string()),
        stake: if proposers.contains(&peer) { PROPOSERS_STAKE } else { 1 },
        up_mbps: Some(LINK_MBPS),
        down_mbps: Some(LINK_MBPS),
        region: None,
    };
    let epoch = EpochFile {
        first_slot: 0,
        last_slot: None,
        seed: [7; 32],
        schedule: None,
        slots_per_turn: None,
        told_proposers: false,
        proposers_per_slot: ProposersPerSlot::new(PROPOSERS as u16).expect("it is in range"),
        validators: (0..VALIDATORS).map(PeerId).map(validator).collect(),
    };
    RosterFile {
        chain: CHAIN.into(),
        genesis_unix_ms: Some(unix_ms()),
        slot_ms,
        rounds_per_height: None,
        retained_slots: None,
        max_block_bytes: 16_000_000,
        public: false,
        epochs: vec![epoch],
    }
}
