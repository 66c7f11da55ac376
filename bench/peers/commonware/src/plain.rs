//! commonware's plain broadcast, `buffered::Engine`: the proposer sends its whole block to each host.
//!
//! That takes one hop and no parity. It suits a network in which everybody proposes, since every
//! uplink then has the same work.

use anyhow::{Result, ensure};
use bytes::Bytes;
use commonware_broadcast::{Broadcaster, buffered};
use commonware_codec::DecodeExt;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::{Digested, Digestible, blake3::Digest};
use commonware_p2p::Recipients;
use commonware_parallel::Rayon;
use commonware_runtime::{Supervisor, tokio::Context};

use crate::Engine;
use crate::network::{self, MAX_BLOCK_BYTES, Network, ROOM, Setup};
use crate::slice::Slice;

pub struct Plain(buffered::Mailbox<PublicKey, Slice>);

impl Plain {
    pub fn start(context: &Context, setup: &Setup, network: Network) -> Result<Self> {
        let config = buffered::Config {
            public_key: network::public_key(setup.index),
            mailbox_size: ROOM,
            deque_size: ROOM.get(),
            priority: false,
            codec_config: MAX_BLOCK_BYTES,
            peer_provider: network.oracle,
            strategy: Rayon::new(setup.settings.threads)?,
        };
        let (engine, mailbox) = buffered::Engine::new(context.child("broadcast"), config);
        engine.start(network.channel);
        Ok(Self(mailbox))
    }
}

impl Engine for Plain {
    type Staged = Digested<Slice>;

    async fn stage(&self, bytes: Bytes) -> Result<(Self::Staged, Vec<u8>)> {
        let message = Slice::digested(bytes);
        let digest = message.digest().to_vec();
        Ok((message, digest))
    }

    fn send(&self, _: u32, message: Self::Staged) -> Result<()> {
        ensure!(self.0.broadcast(Recipients::All, message).accepted(), "the engine has stopped");
        Ok(())
    }

    fn receive(
        &self,
        _: u32,
        _: usize,
        digest: Vec<u8>,
    ) -> Result<impl Future<Output = Result<Vec<Bytes>>> + Send + 'static> {
        let message = self.0.subscribe(Digest::decode(digest)?);
        Ok(async { Ok(vec![message.await?.inner().0.clone()]) })
    }
}
