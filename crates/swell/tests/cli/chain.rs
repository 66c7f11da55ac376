//! Sidecars under a chain that has rounds and its own history. They are set up by flags alone, and
//! driven over HTTP.

use std::fs;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use crate::common::{Network, Running, eventually};
use serde_json::{Value, json};
use swell_node::RosterFile;
use swell_node::config::random_bytes;
use swell_node::items::Batch;
use ureq::http::{Request, Response};

const ROUNDS: u64 = 1000;
const OPTIONS: &str = "--rounds-per-height 1000 --retained-slots 120";

pub struct Chain(pub Network);

impl Chain {
    fn open(&self, node: usize, path: &str, body: Option<&[u8]>) -> Response<ureq::Body> {
        let token = fs::read_to_string(self.0.path(format!("net/validator-{node}/token"))).unwrap();
        let request = Request::builder()
            .uri(format!("http://127.0.0.1:{}/v1/{path}", self.0.port + node as u16))
            .header("Authorization", format!("Bearer {}", token.trim()))
            .header("Content-Type", "application/json");
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = agent.timeout_global(Some(Duration::from_secs(90))).build().new_agent();
        match body {
            Some(body) => agent.run(request.method("POST").body(body).unwrap()).unwrap(),
            None => agent.run(request.body(()).unwrap()).unwrap(),
        }
    }

    /// The body of a success, or the status and word of a refusal.
    pub fn call(&self, node: usize, path: &str, body: Option<&[u8]>) -> Result<Vec<u8>, String> {
        let mut response = self.open(node, path, body);
        let body = response.body_mut().read_to_vec().unwrap();
        match response.status() {
            status if status.is_success() => Ok(body),
            status => Err(format!("{} {}", status.as_u16(), field(&body, "error"))),
        }
    }

    pub fn advance(&self, node: usize, slot: u64) {
        self.call(node, &format!("slots/{slot}"), Some(&[])).unwrap();
    }

    fn name(&self, node: usize, slot: u64, proposer: usize) -> Result<(), String> {
        let roster = RosterFile::load(&self.0.path("net/roster.toml")).unwrap();
        let body = json!({ "key": roster.epochs[0].validators[proposer].key }).to_string();
        self.call(node, &format!("slots/{slot}/proposer"), Some(body.as_bytes())).map(drop)
    }

    fn begin(&self, nodes: impl IntoIterator<Item = usize>, slot: u64, proposer: usize) {
        for node in nodes {
            self.advance(node, slot);
            self.name(node, slot, proposer).unwrap();
        }
    }

    fn publish(&self, node: usize, slot: u64, block: &[u8]) -> Result<String, String> {
        Ok(field(&self.call(node, &format!("slots/{slot}/block"), Some(block))?, "root"))
    }

    fn assert_gets(&self, node: usize, root: &str, block: &[u8]) {
        let got = self.call(node, &format!("blocks/{root}?timeout_ms=60000"), None).unwrap();
        assert!(got == block, "validator {node} has other bytes");
    }
}

pub fn field(body: &[u8], name: &str) -> String {
    serde_json::from_slice::<Value>(body).unwrap()[name].as_str().unwrap().into()
}

fn random(bytes: usize) -> Vec<u8> {
    (0..bytes / 32).flat_map(|_| random_bytes()).collect()
}

#[test]
fn rounds_are_skipped_and_their_proposers_are_named_after_the_block_has_left() {
    let chain = Chain(Network::init(4, OPTIONS));
    let _running = chain.0.start(0..4);
    for (proposer, (height, round)) in [(1, 0), (1, 1), (1, 7), (3, 2)].into_iter().enumerate() {
        let (slot, block) = (height * ROUNDS + round, random(300_000));
        chain.advance(proposer, slot);
        assert_eq!(chain.publish(proposer, slot, &block).unwrap_err(), "403 out_of_turn");
        chain.begin([proposer], slot, proposer);
        let root = chain.publish(proposer, slot, &block).unwrap();
        chain.begin(0..4, slot, proposer);
        // No client has asked for it, so only the name can have let it in.
        let has_come =
            |node| chain.0.status(node).swarm.blocks.iter().any(|b| b.slot == Some(slot));
        eventually("every node takes the header", || (0..4).all(has_come));
        (0..4).for_each(|node| chain.assert_gets(node, &root, &block));
        assert_eq!(chain.name(0, slot, (proposer + 1) % 4).unwrap_err(), "409 wrong_proposer");
    }
}

#[test]
fn items_go_ahead_for_the_next_height_and_outlast_the_rounds_of_this_one() {
    let chain = Chain(Network::init(2, OPTIONS));
    let _running = chain.0.start(0..2);
    let block = random(960_000);
    let items = Batch::body(block.chunks(320)).unwrap();
    let send = || chain.call(0, &format!("slots/{}/ahead", 2 * ROUNDS), Some(&items));
    chain.begin(0..2, ROUNDS, 1);
    assert_eq!(send().unwrap_err(), "403 out_of_turn");
    (0..2).for_each(|node| chain.name(node, 2 * ROUNDS, 0).unwrap());
    send().unwrap();
    eventually("the items come", || chain.0.status(1).items.cache.ahead_bytes >= 960_000);

    (1..20).for_each(|round| chain.begin(0..2, ROUNDS + round, round as usize % 2));
    chain.begin(0..2, 2 * ROUNDS, 0);
    let root = chain.publish(0, 2 * ROUNDS, &block).unwrap();
    chain.assert_gets(1, &root, &block);
    let is_saved = || chain.0.succeeds("status @1").contains("960.0 kB sent ahead");
    eventually("the block is made of them", is_saved);
}

#[test]
fn a_block_past_retention_is_called_expired_and_is_fetched_once_a_chain_supplies_it() {
    let chain = Chain(Network::init(3, OPTIONS));
    let _running = chain.0.start(0..2);
    let block = random(300_000);
    chain.begin(0..2, ROUNDS, 0);
    let root = chain.publish(0, ROUNDS, &block).unwrap();
    chain.assert_gets(1, &root, &block);
    (0..2).for_each(|node| chain.advance(node, 121 * ROUNDS + 999));
    chain.assert_gets(1, &root, &block);

    (0..2).for_each(|node| chain.advance(node, 130 * ROUNDS));
    let is_expired = |node, query: &str| {
        let answer = chain.call(node, &format!("blocks/{root}?timeout_ms=50{query}"), None);
        answer.is_err_and(|refusal| refusal == "404 expired")
    };
    // Each node first asks its peers whether they have come as far. Until then a get could fetch the block anew.
    for node in 0..2 {
        eventually("it is deleted", || {
            let custody = chain.call(node, &format!("blocks/{root}/custody"), None);
            custody.is_ok_and(|body| String::from_utf8_lossy(&body).contains(r#""chunks":[]"#))
        });
    }
    eventually("a node that had it says so", || is_expired(1, &format!("&slot={ROUNDS}")));
    let unnamed = chain.call(1, &format!("blocks/{root}?timeout_ms=50"), None);
    assert_eq!(unnamed.unwrap_err(), "404 missing");
    // This one has never run, and its chain is still at the start, so it is not ready.
    let _late = Running::spawn(&mut chain.0.command("run @2"));
    eventually("it answers", || chain.0.output("status @2").status.success());
    eventually("a node that lags says so", || is_expired(2, &format!("&slot={ROUNDS}")));

    let events = BufReader::new(chain.open(1, "events", None).into_body().into_reader());
    std::thread::scope(|scope| {
        scope.spawn(|| chain.assert_gets(2, &root, &block));
        let is_wanted = |line: &String| line.contains("wanted") && line.contains(&root);
        events.lines().map(Result::unwrap).find(is_wanted).unwrap();
        assert_eq!(field(&chain.call(1, "blocks", Some(&block)).unwrap(), "root"), root);
    });
}

#[test]
fn two_thirds_of_a_new_network_begin_and_half_with_its_disks_lost_does_not_sign_again() {
    let chain = Chain(Network::init(4, OPTIONS));
    let running = chain.0.start(0..3);
    assert_eq!(begin_and_sign_with(&chain, 3), Ok(()));
    drop(running);
    for home in [0, 1].map(|node| chain.0.path(format!("net/validator-{node}"))) {
        fs::remove_dir_all(home.join("data")).unwrap();
        // A backup may have this file, which once said that a key was new.
        fs::write(home.join("key.unused"), "").unwrap();
    }
    let run = |node| crate::common::Running::spawn(&mut chain.0.command(&format!("run @{node}")));
    let _running = [0, 1].map(run);
    // This outlasts every wait of a start.
    assert!(!chain.0.output("status --wait-ready 10 @0").status.success());
    crate::common::eventually("a link", || !chain.0.status(1).swarm.peers.is_empty());
    assert_eq!(begin_and_sign_with(&chain, 2), Err("503 catching_up".into()));
}

fn begin_and_sign_with(chain: &Chain, nodes: usize) -> Result<(), String> {
    [1, 5].into_iter().for_each(|height| chain.begin(0..nodes, height * ROUNDS, 0));
    chain.publish(0, 5 * ROUNDS, &random_bytes()).map(drop)
}
