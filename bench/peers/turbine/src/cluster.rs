//! The hosts' keys, addresses and stakes. `bench/peers/sustained.toml` explains the settings.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use serde::Deserialize;
use socket2::SockRef;
use solana_cluster_type::ClusterType;
use solana_gossip::cluster_info::ClusterInfo;
use solana_gossip::contact_info::{ContactInfo, Protocol};
use solana_gossip::crds::GossipRoute;
use solana_gossip::crds_data::CrdsData;
use solana_gossip::crds_value::CrdsValue;
use solana_keypair::Keypair;
use solana_net_utils::SocketAddrSpace;
use solana_signer::Signer;
use solana_turbine::cluster_nodes::{ClusterNodes, new_cluster_nodes};
use solana_turbine::retransmit_stage::RetransmitStage;

use crate::Result;

/// One host's view of the tree that each shred takes.
pub type Tree = ClusterNodes<RetransmitStage>;

/// The validator's fanout. With up to 200 hosts, every shred takes two hops.
pub const FANOUT: usize = 200;
/// Any number on which the hosts agree.
pub const SHRED_VERSION: u16 = 42;
/// Allows the links' private addresses.
pub const ADDRESS_SPACE: SocketAddrSpace = SocketAddrSpace::Unspecified;
const PORT: u16 = 8001;
/// The kernel cuts this to `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 128 << 20;

#[derive(Deserialize)]
pub struct Setup {
    pub index: usize,
    pub addresses: Vec<Ipv4Addr>,
    uplinks_bps: Vec<f64>,
    settings: Settings,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    pace: f64,
    pace_by_slowest: bool,
    stake_by_uplink: bool,
}

/// Keys follow from indexes, so that every host knows every other's.
pub fn key(index: usize) -> Keypair {
    let mut seed = [0; 32];
    seed[..8].copy_from_slice(&(index as u64).to_le_bytes());
    Keypair::new_from_array(seed)
}

/// Slot 0 is the genesis, and has no shreds.
pub fn slot_of(block: u32) -> u64 {
    u64::from(block) + 1
}

pub fn block_of(slot: u64) -> u32 {
    (slot - 1) as u32
}

impl Setup {
    pub fn address(&self, index: usize) -> SocketAddr {
        (self.addresses[index], PORT).into()
    }

    pub fn bind(&self) -> Result<UdpSocket> {
        let socket = UdpSocket::bind(self.address(self.index))?;
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        Ok(socket)
    }

    pub fn leader_rate_bps(&self) -> f64 {
        let own = self.uplinks_bps[self.index];
        let slowest = self.uplinks_bps.iter().copied().fold(own, f64::min);
        self.settings.pace * if self.settings.pace_by_slowest { slowest } else { own }
    }

    /// A host is the root of a share of the shreds that is proportional to its stake.
    fn stake(&self, index: usize) -> u64 {
        if self.settings.stake_by_uplink { self.uplinks_bps[index] as u64 } else { 1 << 30 }
    }

    /// Builds the tree of host `index`, as if gossip had told it of all the others.
    pub fn tree(&self, index: usize) -> Result<Tree> {
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let contact = |host: usize| -> Result<ContactInfo> {
            let mut contact = ContactInfo::new(key(host).pubkey(), now_ms, SHRED_VERSION);
            contact.set_tvu(Protocol::UDP, self.address(host))?;
            Ok(contact)
        };
        let hosts = 0..self.addresses.len();
        let info = ClusterInfo::new(contact(index)?, Arc::new(key(index)), ADDRESS_SPACE);
        for other in hosts.clone().filter(|&other| other != index) {
            let value = CrdsValue::new(CrdsData::from(contact(other)?), &key(other));
            let mut table = info.gossip.crds.write().expect("a panic aborts");
            table
                .insert(value, now_ms, GossipRoute::LocalMessage)
                .map_err(|why| format!("{why:?}"))?;
        }
        let stakes = hosts.map(|host| (key(host).pubkey(), self.stake(host))).collect();
        Ok(new_cluster_nodes(&info, ClusterType::Development, &stakes, true))
    }
}
