//! The swarm, from the settings under test. `bench/peers/settings.toml` says what each one means.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Result, anyhow};
use libp2p::gossipsub::{Behaviour, ConfigBuilder, IdentTopic, MessageAuthenticity, MessageId};
use libp2p::identity::Keypair;
use libp2p::swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p::{Multiaddr, PeerId, Swarm, SwarmBuilder, noise, tcp, yamux};
use serde::Deserialize;

use crate::block::HEADER_BYTES;

const PORT: u16 = 4001;
/// Longer than any block may take, so that nothing is dropped or forgotten for being slow.
const PATIENCE: Duration = Duration::from_secs(120);
/// Room for the largest block as one message, and for the IHAVEs of all its pieces.
const MAX_MESSAGE_BYTES: usize = 32 << 20;

#[derive(Deserialize)]
pub struct Setup {
    pub index: usize,
    pub addresses: Vec<Ipv4Addr>,
    pub neighbours: Vec<usize>,
    pub uplinks_bps: Vec<f64>,
    pub settings: Settings,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub piece_bytes: Option<usize>,
    pub topics: usize,
    pub pace: Option<f64>,
    transport: Transport,
    /// The least, the usual and the greatest degree.
    mesh: [usize; 3],
    flood_publish: bool,
    idontwant: bool,
    heartbeat_ms: u64,
    gossip_peers: usize,
    gossip_heartbeats: usize,
    iwant_followup_ms: u64,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Transport {
    Tcp,
    Quic,
}

/// Keys follow from indexes, so that every host knows every other's.
fn key(index: usize) -> Keypair {
    let mut seed = [0; 32];
    seed[..8].copy_from_slice(&(index as u64).to_le_bytes());
    Keypair::ed25519_from_bytes(seed).expect("any 32 bytes are a key")
}

pub fn peer_id(index: usize) -> PeerId {
    key(index).public().to_peer_id()
}

pub fn topic(index: usize) -> IdentTopic {
    IdentTopic::new(index.to_string())
}

impl Setup {
    fn address(&self, index: usize) -> Multiaddr {
        let host = self.addresses[index];
        let text = match self.settings.transport {
            Transport::Tcp => format!("/ip4/{host}/tcp/{PORT}"),
            Transport::Quic => format!("/ip4/{host}/udp/{PORT}/quic-v1"),
        };
        text.parse().expect("a well-formed address")
    }

    pub fn dial(&self, index: usize) -> DialOpts {
        let peer = DialOpts::peer_id(peer_id(index)).condition(PeerCondition::Always);
        peer.addresses(vec![self.address(index)]).allocate_new_port().build()
    }

    pub fn swarm(&self) -> Result<Swarm<Behaviour>> {
        let behaviour = self.settings.behaviour(key(self.index))?;
        let mut swarm = SwarmBuilder::with_existing_identity(key(self.index))
            .with_tokio()
            .with_tcp(tcp::Config::new().nodelay(true), noise::Config::new, yamux::Config::default)?
            .with_quic()
            .with_behaviour(|_| behaviour)?
            .with_swarm_config(|config| config.with_idle_connection_timeout(30 * PATIENCE))
            .build();
        swarm.listen_on(self.address(self.index))?;
        Ok(swarm)
    }
}

impl Settings {
    fn behaviour(&self, key: Keypair) -> Result<Behaviour> {
        let [low, usual, high] = self.mesh;
        let heartbeat = Duration::from_millis(self.heartbeat_ms);
        let config = ConfigBuilder::default()
            .mesh_outbound_min(0)
            .mesh_n_low(low)
            .mesh_n(usual)
            .mesh_n_high(high)
            .flood_publish(self.flood_publish)
            .idontwant_message_size_threshold(if self.idontwant { 1000 } else { usize::MAX })
            .heartbeat_initial_delay(Duration::from_secs(1))
            .heartbeat_interval(heartbeat)
            .gossip_lazy(self.gossip_peers)
            .gossip_factor(0.0)
            .history_gossip(self.gossip_heartbeats)
            .history_length(PATIENCE.div_duration_f64(heartbeat) as usize)
            .iwant_followup_time(Duration::from_millis(self.iwant_followup_ms))
            .max_ihave_messages_heartbeat(usize::MAX)
            .prune_backoff(Duration::from_secs(1))
            .duplicate_cache_time(2 * PATIENCE)
            .publish_queue_duration(PATIENCE)
            .forward_queue_duration(PATIENCE)
            .max_transmit_size(MAX_MESSAGE_BYTES)
            .max_control_message_size(MAX_MESSAGE_BYTES)
            .message_id_fn(|message| MessageId::new(&message.data[..HEADER_BYTES]))
            .build()?;
        let mut behaviour: Behaviour =
            Behaviour::new(MessageAuthenticity::Signed(key), config).map_err(|why| anyhow!(why))?;
        for index in 0..self.topics {
            behaviour.subscribe(&topic(index))?;
        }
        Ok(behaviour)
    }
}
