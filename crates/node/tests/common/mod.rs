//! Real nodes on loopback, whose slots the test advances. Slot `s` belongs to node `s % nodes`.

#![allow(dead_code, reason = "each test binary uses its own part")]

pub mod slow_motion;

use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use swell_node::{
    Builder, Event, Events, Node, Outcome, Root, Roster, SecretKey, Turns, Validator, ValidatorSet,
};
use tempfile::TempDir;

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub const MAX_BLOCK_BYTES: u64 = 3_000_000;

pub struct Cluster {
    pub validators: Vec<Validator>,
    /// Bound from the start, so that no other test can take a stopped node's port.
    sockets: Vec<UdpSocket>,
    folder: TempDir,
}

pub fn key(index: usize) -> SecretKey {
    SecretKey::from_bytes([index as u8 + 1; 32])
}

pub fn block(seed: u8, bytes: usize) -> Bytes {
    let mut block = vec![0; bytes];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut block);
    block.into()
}

impl Cluster {
    pub fn new(nodes: usize) -> Self {
        Self::at(&vec![("127.0.0.1:0", Some("127.0.0.1")); nodes])
    }

    /// For each node, where it binds and the host that the roster gives for it.
    pub fn at(places: &[(&str, Option<&str>)]) -> Self {
        let sockets: Vec<_> = places.iter().map(|(at, _)| UdpSocket::bind(at).unwrap()).collect();
        let validator = |(index, (_, host)): (usize, &(&str, Option<&str>))| Validator {
            key: key(index).public(),
            address: host.map(|h| format!("{h}:{}", sockets[index].local_addr().unwrap().port())),
            stake: 1,
            up_mbps: Some(200.0),
            down_mbps: Some(200.0),
            region: None,
        };
        let validators = places.iter().enumerate().map(validator).collect();
        Self { validators, sockets, folder: TempDir::new().unwrap() }
    }

    pub fn set(first_slot: u64, validators: &[Validator]) -> ValidatorSet {
        let roster = Roster::new(validators.to_vec()).unwrap();
        let turns = Turns::Listed((0..validators.len()).collect());
        ValidatorSet::new(first_slot, roster, [1; 32]).taking(turns)
    }

    pub fn data_dir(&self, index: usize) -> PathBuf {
        self.folder.path().join(index.to_string())
    }

    pub fn builder_for(&self, index: usize, validators: &[Validator]) -> Builder {
        self.builder_in(index, Self::set(0, validators))
    }

    pub fn builder_in(&self, index: usize, set: ValidatorSet) -> Builder {
        let socket = self.sockets[index].try_clone().unwrap();
        let listen: SocketAddr = socket.local_addr().unwrap();
        Builder::new("test", key(index), set, listen, self.data_dir(index))
            .socket(Box::new(swell_node::UdpSocket::adopt(socket).unwrap()))
            .max_block_bytes(MAX_BLOCK_BYTES)
            .coding_threads(2)
    }

    pub fn builder(&self, index: usize) -> Builder {
        self.builder_for(index, &self.validators)
    }

    /// Starts every node, and waits until all are ready.
    pub async fn start(&self) -> Vec<Node> {
        let nodes: Vec<_> =
            (0..self.validators.len()).map(|index| self.builder(index).start().unwrap()).collect();
        ready(&nodes).await;
        nodes
    }
}

pub async fn ready(nodes: &[Node]) {
    for node in nodes {
        eventually(async || node.status().await.unwrap().swarm.ready).await;
    }
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.expect("it never came to hold");
}

/// What a node says that it has, for a wait until it has more. A new disk may first say "ask again".
pub fn so_far<T: Default>(said: Result<T, swell_node::Error>) -> T {
    match said {
        Err(swell_node::Error::CatchingUp(_)) => T::default(),
        said => said.unwrap(),
    }
}

/// The first that a node says of a header once it has caught up.
pub async fn header_of(node: &Node, root: Root) -> Option<swell_node::Header> {
    let mut said = Err(swell_node::Error::Stopped);
    eventually(async || {
        said = node.header(root).await;
        !matches!(said, Err(swell_node::Error::CatchingUp(_)))
    })
    .await;
    said.unwrap()
}

pub async fn next_named(events: &mut Events, name: &str) -> Event {
    let waiting = async {
        loop {
            let event = events.next().await.expect("the node stopped");
            if event.name() == name {
                return event;
            }
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.unwrap_or_else(|_| panic!("no {name} event"))
}

pub async fn advance(nodes: &[Node], slot: u64) {
    for node in nodes {
        node.advance_slot(slot).await.unwrap();
    }
}

pub async fn assert_everywhere(nodes: &[Node], root: Root, bytes: &Bytes) {
    for (index, node) in nodes.iter().enumerate() {
        let outcome = node.get(root, PATIENCE).await.unwrap();
        assert!(outcome == Outcome::Available(bytes.clone()), "node {index} lacks the block");
    }
}
