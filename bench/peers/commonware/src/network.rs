//! commonware's own network and shard engine. `bench/peers/settings.toml` explains the settings.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU16, NonZeroUsize};
use std::time::Duration;

use anyhow::{Context as _, Result};
use commonware_coding::{Config as Coding, ReedSolomon};
use commonware_consensus::marshal::coding::{shards, types};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_cryptography::certificate::ConstantProvider;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::{Blake3, ChaCha20Poly1305, Signer};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager, Ingress, Recipients, Sender};
use commonware_parallel::Rayon;
use commonware_runtime::{Quota, Supervisor, tokio::Context};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::{Map, Set};
use commonware_utils::{NZU32, NZUsize, hostname};
use serde::Deserialize;

use crate::slice::Slice;

type Code = ReedSolomon<Blake3>;
pub type Coded = types::CodedBlock<Slice, Code, Blake3>;
pub type Commitment = commonware_consensus::types::coding::Commitment<Slice, Code, Blake3>;
pub type Engine = shards::Mailbox<Slice, Code, Blake3, PublicKey>;

const PORT: u16 = 3000;
const NAMESPACE: &[u8] = b"bench";
const MAX_BLOCK_BYTES: usize = 32 << 20;
/// Longer than any block may take, so that no connection is closed for being slow.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// More than any block has slices, so that no shard is dropped for want of room or of quota.
const ROOM: NonZeroUsize = NZUsize!(256);

#[derive(Deserialize)]
pub struct Setup {
    pub index: usize,
    pub addresses: Vec<Ipv4Addr>,
    pub up_bps: f64,
    pub settings: Settings,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub slices: usize,
    pub pace: Option<f64>,
    pub threads: NonZeroUsize,
    needed: Option<f64>,
}

/// Keys follow from indexes, so that every host knows every other's.
fn key(index: usize) -> PrivateKey {
    PrivateKey::from_seed(index as u64)
}

pub fn public_key(index: usize) -> PublicKey {
    key(index).public_key()
}

impl Setup {
    pub fn coding(&self) -> Result<Coding> {
        let hosts = u16::try_from(self.addresses.len())?;
        let Some(share) = self.settings.needed else {
            return Ok(types::coding_config_for_participants(hosts));
        };
        let needed = ((f64::from(hosts) * share).round() as u16).min(hosts - 1);
        let some = |count| NonZeroU16::new(count).context("`needed` is too small");
        Ok(Coding { minimum_shards: some(needed)?, extra_shards: some(hosts - needed)? })
    }

    fn address(&self, index: usize) -> SocketAddr {
        (self.addresses[index], PORT).into()
    }

    /// Two hosts that dial each other at once both refuse, and start again. So only the later of
    /// each pair dials: the other knows it by a name, and may not look names up.
    fn listing(&self, index: usize) -> Address {
        let egress = self.address(index);
        if index <= self.index {
            return egress.into();
        }
        let ingress = Ingress::Dns { host: hostname!("unused.invalid"), port: PORT };
        Address::Asymmetric { ingress, egress }
    }

    /// Starts the network and the engine. The future ends once every other host is connected.
    pub fn start(
        &self,
        context: &Context,
        pool: Rayon,
    ) -> Result<(Engine, impl Future<Output = ()> + use<>)> {
        let hosts = self.addresses.len();
        let handshake = Sake {
            signer: key(self.index),
            synchrony_bound: PATIENCE,
            max_handshake_age: PATIENCE,
            version: sake::Version::V1,
        };
        let config = lookup::Config {
            allow_dns: false,
            ping_frequency: PATIENCE,
            dial_frequency: Duration::from_millis(20),
            tracked_peer_sets: NZUsize!(1),
            ..lookup::Config::local(
                Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
                NAMESPACE,
                self.address(self.index),
                hosts.try_into()?,
                MAX_BLOCK_BYTES as u32,
                NZUsize!(4096),
            )
        };
        let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
        let peers = (0..hosts).map(|index| (public_key(index), self.listing(index)));
        oracle.track(0, Map::from_iter_dedup(peers));
        let quota = Quota::per_second(NZU32!(4096)).allow_burst(ROOM.try_into()?);
        let channel = network.register(0, quota);
        let (mut greeter, unread) = network.register(1, Quota::per_second(NZU32!(16)));
        network.start();

        let participants = Set::from_iter_dedup((0..hosts).map(public_key));
        let scheme = Scheme::signer(NAMESPACE, participants, key(self.index));
        let config = shards::Config {
            scheme_provider: ConstantProvider::new(scheme.context("we are a participant")?),
            blocker: oracle.clone(),
            block_codec_config: MAX_BLOCK_BYTES,
            strategy: pool,
            mailbox_size: NZUsize!(4096),
            peer_buffer_size: ROOM,
            records: (2 * self.settings.slices + 4).try_into()?,
            peer_provider: oracle,
        };
        let (engine, mailbox) = shards::Engine::new(context.child("shards"), config);
        engine.start(channel);

        // A send names the peers that are connected, and nothing else does.
        let connected = async move {
            while greeter.send(Recipients::All, &b"hello"[..], false).len() < hosts - 1 {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            // Others may still be greeting us.
            std::mem::forget((greeter, unread));
        };
        Ok((mailbox, connected))
    }
}
