//! One host of a rust-libp2p gossipsub network, driven by `bench/peers/harness.py`.
//!
//! A block goes out as signed messages, one for each piece; a piece as large as the block makes it
//! one message. Pieces are dealt round several topics, each of which has its own mesh, so that
//! they take different paths. Orders come in on standard input and reports go out on standard
//! output, one JSON value a line; `harness.py` describes them.

mod block;
mod network;

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use libp2p::gossipsub::{self, Behaviour, Message};
use libp2p::swarm::{Swarm, SwarmEvent};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::{Instant, sleep_until};

use block::Assembly;
use network::Setup;

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
enum Order {
    Connect,
    Prepare { block: u32, proposer: usize, size_bytes: usize, source: PathBuf },
    Publish,
    Close { copy: PathBuf },
}

struct Host {
    setup: Setup,
    swarm: Swarm<Behaviour>,
    /// Set from the order to connect until every neighbour is connected.
    connecting: bool,
    /// The block in hand, and who must have signed its pieces.
    expected: Option<(Assembly, libp2p::PeerId)>,
    /// The proposer's pieces, until it is told to publish them.
    staged: VecDeque<Vec<u8>>,
    /// The pieces that wait for their turn, and when the first of them has it.
    unsent: VecDeque<Vec<u8>>,
    next_send: Instant,
}

fn report(what: &str) {
    println!("\"{what}\"");
}

impl Host {
    fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Connect => {
                self.connecting = true;
                for &other in self.setup.neighbours.iter().filter(|&&i| i < self.setup.index) {
                    self.swarm.dial(self.setup.dial(other))?;
                }
            }
            Order::Prepare { block, proposer, size_bytes, source } => {
                let piece_bytes = self.setup.settings.piece_bytes.unwrap_or(size_bytes);
                let signer = network::peer_id(proposer);
                self.expected = Some((Assembly::new(block, size_bytes, piece_bytes), signer));
                if proposer == self.setup.index {
                    self.staged = block::split(block, &std::fs::read(source)?, piece_bytes);
                }
                report("prepared");
            }
            Order::Publish => {
                self.unsent = std::mem::take(&mut self.staged);
                self.next_send = Instant::now();
            }
            Order::Close { copy } => {
                self.unsent.clear();
                let (assembly, _) = self.expected.take().context("no block is open")?;
                std::fs::write(copy, assembly.into_bytes())?;
                report("closed");
            }
        }
        Ok(())
    }

    fn publish_piece(&mut self) -> Result<()> {
        let piece = self.unsent.pop_front().context("no piece is waiting")?;
        if let Some(share) = self.setup.settings.pace {
            let seconds = piece.len() as f64 * 8.0 / (self.setup.up_bps * share);
            self.next_send += Duration::from_secs_f64(seconds);
        }
        let topic = network::topic(block::piece_index(&piece) % self.setup.settings.topics);
        self.swarm.behaviour_mut().publish(topic, piece)?;
        Ok(())
    }

    fn receive(&mut self, message: &Message) {
        if let Some((assembly, signer)) = &mut self.expected
            && message.source == Some(*signer)
            && assembly.completed_by(&message.data)
        {
            report("have");
        }
    }

    fn handle(&mut self, event: SwarmEvent<gossipsub::Event>) -> Result<()> {
        match event {
            SwarmEvent::NewListenAddr { .. } => report("listening"),
            SwarmEvent::Behaviour(gossipsub::Event::Message { message, .. }) => {
                self.receive(&message);
            }
            // Loss can break a handshake, or a connection.
            SwarmEvent::OutgoingConnectionError { peer_id: Some(peer), .. }
            | SwarmEvent::ConnectionClosed { peer_id: peer, num_established: 0, .. } => {
                let mut dialled = self.setup.neighbours.iter().filter(|&&i| i < self.setup.index);
                if let Some(&other) = dialled.find(|&&i| network::peer_id(i) == peer) {
                    self.swarm.dial(self.setup.dial(other))?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut orders = BufReader::new(tokio::io::stdin()).lines();
    let setup: Setup = serde_json::from_str(&orders.next_line().await?.context("no setup")?)?;
    let mut host = Host {
        swarm: setup.swarm()?,
        setup,
        connecting: false,
        expected: None,
        staged: VecDeque::new(),
        unsent: VecDeque::new(),
        next_send: Instant::now(),
    };
    loop {
        tokio::select! {
            order = orders.next_line() => match order? {
                Some(line) => host.obey(serde_json::from_str(&line)?)?,
                None => return Ok(()),
            },
            () = sleep_until(host.next_send), if !host.unsent.is_empty() => host.publish_piece()?,
            event = host.swarm.select_next_some() => host.handle(event)?,
        }
        if host.connecting && host.swarm.connected_peers().count() == host.setup.neighbours.len() {
            host.connecting = false;
            report("connected");
        }
    }
}
