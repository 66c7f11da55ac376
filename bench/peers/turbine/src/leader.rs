//! The leader's side: it cuts a block into signed shreds, and sends each to the root of its tree.

use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use solana_keypair::Keypair;
use solana_ledger::shred::{ProcessShredsStats, ReedSolomonCache, Shred, ShredId, Shredder};
use solana_signer::Signer;

use crate::Result;
use crate::cluster::{self, ADDRESS_SPACE, FANOUT, SHRED_VERSION, Setup, Tree};

/// Shreds that are sent between two sleeps: under 2 ms at 100 Mbps.
const BURST: usize = 16;
/// Ethernet, IPv4 and UDP.
const HEADER_BYTES: usize = 42;

/// A block's shreds, each with the address of its root.
pub type Routed = Vec<(Shred, SocketAddr)>;

pub struct Leader {
    key: Keypair,
    codes: ReedSolomonCache,
    others: Vec<(Tree, SocketAddr)>,
}

impl Leader {
    pub fn new(setup: &Setup) -> Result<Self> {
        let others = (0..setup.addresses.len()).filter(|&other| other != setup.index);
        let others = others.map(|other| Ok((setup.tree(other)?, setup.address(other))));
        Ok(Self {
            key: cluster::key(setup.index),
            codes: ReedSolomonCache::default(),
            others: others.collect::<Result<_>>()?,
        })
    }

    /// Shreds the whole block as one batch, which wastes the least on padding.
    pub fn shred(&self, slot: u64, block: &[u8]) -> Result<Routed> {
        let shreds = Shredder::new(slot, slot - 1, 0, SHRED_VERSION)?.make_shreds_from_data_slice(
            &self.key,
            block,
            true,
            Default::default(),
            0,
            0,
            &self.codes,
            &mut ProcessShredsStats::default(),
        )?;
        shreds.map(|shred| self.root(&shred.id()).map(|root| (shred, root))).collect()
    }

    /// Agave does not export the leader's choice of root, so this asks each host's own tree.
    fn root(&self, id: &ShredId) -> Result<SocketAddr> {
        for (tree, address) in &self.others {
            let (depth, _) =
                tree.get_retransmit_addrs(&self.key.pubkey(), id, FANOUT, &ADDRESS_SPACE)?;
            if depth == 0 {
                return Ok(*address);
            }
        }
        Err(format!("no host is the root of {id:?}").into())
    }
}

/// Sends each block at a steady rate. Agave has no pacer, but its leader makes shreds over the whole slot.
pub fn broadcast(socket: &UdpSocket, blocks: mpsc::Receiver<Routed>, rate_bps: f64) {
    for shreds in blocks {
        let mut next = Instant::now();
        for burst in shreds.chunks(BURST) {
            std::thread::sleep(next.saturating_duration_since(Instant::now()));
            for (shred, root) in burst {
                // A send that fails is a lost packet, as it is for the validator.
                socket.send_to(shred.payload(), root).ok();
                let bits = (shred.payload().len() + HEADER_BYTES) as f64 * 8.0;
                next += Duration::from_secs_f64(bits / rate_bps);
            }
        }
    }
}
