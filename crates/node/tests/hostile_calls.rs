//! Random sequences of hostile calls, over HTTP and the handle. Whatever they are, every node must
//! stay up, blame nobody, and deliver the next honest block.
//!
//! Validator sets are the one thing that nodes must agree on, so each goes to all of them.

mod common;

use std::net::SocketAddr;
use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use common::{Cluster, MAX_BLOCK_BYTES, PATIENCE, block, ready};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;
use swell_node::http::Server;
use swell_node::{EpochFile, MAX_SLOT, Node, Outcome, Root, Validator, ValidatorSet};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// The fewest validators that have two lanes, so that a smaller set changes the lane count.
const NODES: usize = 8;

const TOKEN: &str = "a-token-for-tests";

/// A call that waits for longer than this is abandoned.
const ATTENTION: Duration = Duration::from_millis(100);

/// Panics on any thread. In a release build each would have ended the process.
static PANICS: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Debug)]
enum When {
    /// This many slots after the newest that any node has begun.
    Near(i64),
    At(u64),
}

#[derive(Clone, Debug)]
struct Set {
    when: When,
    members: usize,
    stakes: Vec<u64>,
    mbps: f64,
    schedule: Option<Vec<usize>>,
}

#[derive(Clone, Debug)]
enum Call {
    Advance {
        when: When,
        everywhere: bool,
    },
    /// It is offered to every node, so that the proposer gets it.
    Publish {
        when: When,
        bytes: usize,
        timeout_ms: u64,
    },
    Get {
        root: usize,
        timeout_ms: u64,
    },
    Chunk {
        root: usize,
        index: u32,
    },
    Epochs {
        set: Set,
        count: u64,
    },
    /// A block for the next slot, and a set for that slot while the block is on its way.
    Overtake(Set),
    Inspect,
    Junk(Vec<u8>),
}

fn when() -> impl Strategy<Value = When> {
    let far = vec![0, 1 << 32, MAX_SLOT - 1_000_000, MAX_SLOT + 1, u64::MAX - 1, u64::MAX];
    prop_oneof![
        8 => (-2..4_i64).prop_map(When::Near),
        2 => (-300..300_i64).prop_map(When::Near),
        1 => select(far).prop_map(When::At),
    ]
}

fn set() -> impl Strategy<Value = Set> {
    let members = select(vec![0, 1, 2, 7, 7, NODES, NODES, NODES]);
    let stakes = vec(select(vec![0, 1, 1, u64::MAX]), NODES);
    let mbps = select(vec![200.0, 200.0, 200.0, 200.0, 0.1, 1e6, 0.0, 1e308]);
    let position = prop_oneof![9 => 0..NODES, 1 => Just(usize::MAX)];
    let schedule = proptest::option::of(vec(position, 0..3));
    (when(), members, stakes, mbps, schedule).prop_map(|(when, members, stakes, mbps, schedule)| {
        Set { when, members, stakes, mbps, schedule }
    })
}

fn call() -> impl Strategy<Value = Call> {
    let timeout_ms = || select(vec![0, 1, 50, u64::MAX]);
    let bytes = select(vec![0, 1, 1500, 100_000, MAX_BLOCK_BYTES as usize + 1]);
    let index = select(vec![0, 1, 65_535, 65_536, u32::MAX]);
    let count = prop_oneof![9 => Just(1), 1 => Just(20), 1 => Just(2000)];
    prop_oneof![
        3 => (when(), any::<bool>()).prop_map(|(when, everywhere)| Call::Advance { when, everywhere }),
        4 => (when(), bytes, timeout_ms())
            .prop_map(|(when, bytes, timeout_ms)| Call::Publish { when, bytes, timeout_ms }),
        2 => (0..8_usize, timeout_ms()).prop_map(|(root, timeout_ms)| Call::Get { root, timeout_ms }),
        1 => (0..8_usize, index).prop_map(|(root, index)| Call::Chunk { root, index }),
        3 => (set(), count).prop_map(|(set, count)| Call::Epochs { set, count }),
        3 => set().prop_map(|set| Call::Overtake(Set { when: When::Near(1), ..set })),
        1 => Just(Call::Inspect),
        1 => vec(any::<u8>(), 0..200).prop_map(Call::Junk),
    ]
}

struct Network {
    cluster: Cluster,
    nodes: Vec<Node>,
    apis: Vec<SocketAddr>,
    slot: u64,
    newest_epoch: u64,
    /// Of every block that was offered, whether or not anybody took it.
    roots: Vec<Root>,
}

impl Network {
    async fn start() -> Self {
        let cluster = Cluster::new(NODES);
        let nodes = cluster.start().await;
        let serve = |node: &Node| {
            let server = Server::bind("127.0.0.1:0".parse().unwrap(), TOKEN).unwrap();
            let address = server.local_addr().unwrap();
            tokio::spawn(server.serve(node.clone()));
            address
        };
        let apis = nodes.iter().map(serve).collect();
        let roots = vec![Root::from_bytes([0; 32])];
        Self { cluster, nodes, apis, slot: 0, newest_epoch: 0, roots }
    }

    fn slot(&self, when: When) -> u64 {
        match when {
            When::Near(slots) => self.slot.saturating_add_signed(slots),
            When::At(slot) => slot,
        }
    }

    fn root(&self, back: usize) -> Root {
        *self.roots.iter().rev().cycle().nth(back).unwrap()
    }

    /// Sends any bytes, and gives the status if an answer comes.
    async fn send(&self, at: usize, bytes: &[u8], patience: Duration) -> Option<u16> {
        let mut stream = TcpStream::connect(self.apis[at]).await.unwrap();
        stream.write_all(bytes).await.ok();
        let mut line = [0; 12];
        timeout(patience, stream.read_exact(&mut line)).await.ok()?.ok()?;
        let status = str::from_utf8(&line[9..]).unwrap().parse().unwrap();
        assert_ne!(status, 500);
        Some(status)
    }

    async fn http(&self, at: usize, request: &str, body: &[u8], patience: Duration) -> Option<u16> {
        let head = format!(
            "{request} HTTP/1.1\r\nAuthorization: Bearer {TOKEN}\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        self.send(at, &[head.as_bytes(), body].concat(), patience).await
    }

    async fn advance(&mut self, at: usize, slot: u64, over_http: bool) {
        let taken = if over_http {
            self.http(at, &format!("POST /v1/slots/{slot}"), b"", PATIENCE).await == Some(204)
        } else {
            self.nodes[at].advance_slot(slot).await.is_ok()
        };
        if taken {
            self.slot = self.slot.max(slot);
        }
    }

    async fn advance_all(&mut self, slot: u64) {
        for at in 0..NODES {
            self.advance(at, slot, false).await;
        }
    }

    async fn give(&self, at: usize, epoch: &EpochFile, over_http: bool) -> bool {
        if over_http {
            let json = serde_json::to_vec(epoch).unwrap();
            return self.http(at, "POST /v1/epochs", &json, PATIENCE).await == Some(204);
        }
        let Ok(set) = ValidatorSet::try_from(epoch.clone()) else { return false };
        self.nodes[at].set_validators(set).await.is_ok()
    }

    /// Gives `count` sets for consecutive slots to every node, if the first node takes them.
    async fn give_all(&mut self, set: Set, count: u64, over_http: bool) {
        self.advance_all(self.slot).await;
        let members = self.cluster.validators.iter().zip(&set.stakes).take(set.members);
        let entry = |(validator, &stake): (&Validator, _)| Validator {
            stake,
            up_mbps: Some(set.mbps),
            down_mbps: Some(set.mbps),
            ..validator.clone()
        };
        let validators = members.map(entry).collect();
        let mut epoch = EpochFile {
            first_slot: 0,
            last_slot: None,
            seed: [2; 32],
            schedule: set.schedule,
            slots_per_turn: None,
            told_proposers: false,
            proposers_per_slot: Default::default(),
            validators,
        };
        for step in 0..count {
            epoch.first_slot = self.slot(set.when).saturating_add(step);
            if self.give(0, &epoch, over_http && step < 20).await {
                self.newest_epoch = self.newest_epoch.max(epoch.first_slot);
                for at in 1..NODES {
                    assert!(self.give(at, &epoch, false).await, "only some nodes took a set");
                }
            }
        }
    }

    async fn offer(&mut self, slot: u64, bytes: usize, timeout_ms: u64, over_http: bool) {
        let block = block(self.roots.len() as u8, bytes);
        self.roots.push(swell_codec::encode(block.clone()).unwrap().commitment().root());
        let request = format!("POST /v1/slots/{slot}/block?wait=dispersed&timeout_ms={timeout_ms}");
        for (at, node) in self.nodes.iter().enumerate() {
            if over_http {
                self.http(at, &request, &block, ATTENTION).await;
            } else if let Ok(Ok(sent)) = timeout(ATTENTION, node.publish(slot, block.clone())).await
            {
                timeout(ATTENTION, sent.dispersed(span(timeout_ms))).await.ok();
            }
        }
    }

    async fn make(&mut self, at: usize, over_http: bool, call: Call) {
        let node = self.nodes[at].clone();
        match call {
            Call::Advance { when, everywhere: true } => self.advance_all(self.slot(when)).await,
            Call::Advance { when, .. } => self.advance(at, self.slot(when), over_http).await,
            Call::Publish { when, bytes, timeout_ms } => {
                self.offer(self.slot(when), bytes, timeout_ms, over_http).await;
            }
            Call::Get { root, timeout_ms } if over_http => {
                for part in ["", "/evidence"] {
                    let root = self.root(root);
                    let request = format!("GET /v1/blocks/{root}{part}?timeout_ms={timeout_ms}");
                    self.http(at, &request, b"", ATTENTION).await;
                }
            }
            Call::Get { root, timeout_ms } => {
                timeout(ATTENTION, node.get(self.root(root), span(timeout_ms))).await.ok();
            }
            Call::Chunk { root, index } => {
                for part in [&format!("chunks/{index}"), "header", "custody"] {
                    let request = format!("GET /v1/blocks/{}/{part}", self.root(root));
                    self.http(at, &request, b"", ATTENTION).await;
                }
            }
            Call::Epochs { set, count } => self.give_all(set, count, over_http).await,
            Call::Overtake(set) => {
                self.advance_all(self.slot.max(self.newest_epoch)).await;
                let bytes = block(self.roots.len() as u8, MAX_BLOCK_BYTES as usize);
                for node in &self.nodes {
                    if let Ok(sent) = node.publish(self.slot + 1, bytes.clone()).await {
                        self.roots.push(sent.root());
                        tokio::time::sleep(ATTENTION / 2).await;
                        break;
                    }
                }
                self.give_all(set, 1, over_http).await;
            }
            Call::Inspect => {
                for path in ["/v1/status", "/v1/events", "/metrics", "/readyz"] {
                    self.http(at, &format!("GET {path}"), b"", ATTENTION).await;
                }
            }
            Call::Junk(bytes) if over_http => drop(self.send(at, &bytes, ATTENTION).await),
            Call::Junk(bytes) => drop(self.http(at, "POST /v1/epochs", &bytes, ATTENTION).await),
        }
    }

    /// Puts the honest set back in force, and has it deliver a block.
    async fn assert_works(mut self) {
        // Far enough for the sets that were given to have expired, which makes room for another.
        let slot = (self.slot.max(self.newest_epoch) + 200).next_multiple_of(NODES as u64);
        self.advance_all(slot - 4).await;
        for node in &self.nodes {
            node.set_validators(Cluster::set(slot, &self.cluster.validators)).await.unwrap();
        }
        self.advance_all(slot).await;
        ready(&self.nodes).await;
        let bytes = block(255, 100_000);
        let root = self.nodes[0].publish(slot, bytes.clone()).await.unwrap().root();
        for (at, node) in self.nodes.iter().enumerate() {
            assert!(node.get(root, PATIENCE).await.unwrap() == Outcome::Available(bytes.clone()));
            assert_eq!(self.http(at, "GET /metrics", b"", PATIENCE).await, Some(200));
            let offences = node.status().await.unwrap().counters.offences;
            assert!(offences.values().all(|&count| count == 0), "{offences:?}");
        }
        for node in &self.nodes {
            node.shutdown().await;
        }
    }
}

/// The handle takes longer timeouts than HTTP can name.
fn span(ms: u64) -> Duration {
    if ms == u64::MAX { Duration::MAX } else { Duration::from_millis(ms) }
}

fn count_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANICS.fetch_add(1, Ordering::SeqCst);
        report(panic);
    }));
}

/// The same few sequences each time, unless `PROPTEST_CASES` and `PROPTEST_RNG_SEED` ask for others.
/// Shrinking is off, since each try starts a network.
fn settings() -> ProptestConfig {
    let mut config =
        ProptestConfig { max_shrink_iters: 0, failure_persistence: None, ..Default::default() };
    if std::env::var_os("PROPTEST_CASES").is_none() {
        config.cases = 8;
        config.rng_seed = RngSeed::Fixed(1);
    }
    config
}

proptest! {
    #![proptest_config(settings())]

    #[test]
    #[ignore = "long: .ci/run runs it"]
    fn no_sequence_of_calls_stops_a_node(calls in vec((0..NODES, any::<bool>(), call()), 40)) {
        static HOOK: Once = Once::new();
        HOOK.call_once(count_panics);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let mut network = Network::start().await;
            for (at, over_http, call) in calls {
                network.make(at, over_http, call).await;
                assert_eq!(PANICS.load(Ordering::SeqCst), 0);
            }
            network.assert_works().await;
        });
        prop_assert_eq!(PANICS.load(Ordering::SeqCst), 0);
    }
}
