//! The commands, as a user runs them.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::common::{Network, eventually};
use crate::slow_motion::SlowMotion;
use swell_codec::Encoded;
use swell_node::config;
use swell_node::items::Batch;
use swell_protocol::{ChainId, Header};

const UNKNOWN_ROOT: &str = "0101010101010101010101010101010101010101010101010101010101010101";

#[test]
fn a_file_published_at_one_process_comes_out_at_the_others() {
    let network = Network::init(4, "--slot-ms 1000");
    network.edit_roster(|roster| roster.epochs[0].schedule = Some(vec![1, 0]));
    let mut running = network.start(0..4);
    let block: Vec<u8> = (0..500_000u32).map(|at| (at % 251) as u8).collect();
    fs::write(network.path("block"), &block).unwrap();
    let root = network.succeeds("publish block --certificate proof --timeout-ms 60000 @0");

    let log = running.remove(0).terminate();
    assert!(log.lines().all(|line| line.contains("INFO")), "{log}");
    assert!(network.output(&format!("get {root} --timeout-ms 60000 @1")).stdout == block);
    network.succeeds(&format!("get {root} --timeout-ms 60000 --out copy @2"));
    assert!(fs::read(network.path("copy")).unwrap() == block);
    let status = network.succeeds("status --peers @2");
    assert!(status.contains(&root[..12]) && status.contains("available"), "{status}");

    let verify = "verify certificate proof --roster net/roster.toml";
    assert!(network.succeeds(verify).contains(&root));
    network.edit_roster(|roster| roster.chain = "another".into());
    network.fails(verify, "is this the right chain and roster?");
}

#[test]
fn files_that_are_known_or_sent_ahead_are_found_in_a_block() {
    let slow = SlowMotion::default();
    get_a_block_of_items(&slow, |network| network.start(0..2));
    // What is saved depends on a race, which only nodes in this process can be kept from losing.
    let (_running, network) = get_a_block_of_items(&slow, |it| it.start_here(0..2, &slow));
    let saved = "960.0 kB known, 960.0 kB sent ahead";
    eventually("the status shows it", || network.succeeds("status @1").contains(saved));
}

fn get_a_block_of_items<T>(slow: &SlowMotion, start: impl Fn(&Network) -> T) -> (T, Network) {
    let network = Network::init(2, "");
    network.edit_roster(|roster| {
        roster.genesis_unix_ms = None;
        roster.epochs[0].schedule = Some(vec![0]);
    });
    let running = start(&network);
    let random = || (0..30_000).flat_map(|_| config::random_bytes()).collect::<Vec<u8>>();
    let (public, private) = (random(), random());
    fs::write(network.path("public"), &public).unwrap();
    fs::write(network.path("list"), Batch::body(private.chunks(320)).unwrap()).unwrap();
    let block = [private, public].concat();
    fs::write(network.path("block"), &block).unwrap();

    network.fails("known --list public @0", "counting from 0");
    network.fails("ahead public --slot 0 @1", "only for a slot of our own");
    network.succeeds("known public @0");
    network.succeeds("known public @1");
    let slot = network.succeeds("ahead --list list @0");
    eventually("the items come", || network.status(1).items.cache.ahead_bytes >= 960_000);
    slow.begin();
    let root = network.succeeds(&format!("publish block --slot {slot} @0"));
    assert!(network.output(&format!("get {root} --timeout-ms 60000 @1")).stdout == block);
    slow.end();
    (running, network)
}

#[test]
fn a_bad_request_says_what_to_do_and_harms_nothing() {
    let network = Network::init(2, "--slot-ms 3600000 --max-block-bytes 1000");
    network.edit_roster(|roster| roster.epochs[0].schedule = Some(vec![0]));
    network.fails("status @0", "start it with swell run");
    let _running = network.start(0..2);
    for (name, bytes) in [("one", 1), ("another", 2), ("huge", 1001)] {
        fs::write(network.path(name), vec![7; bytes]).unwrap();
    }
    let root = network.succeeds("publish one @0");
    network.fails("publish another --slot 0 @0", "use a later slot");
    network.fails("publish one --slot 0 @1", "publish at its proposer");
    network.fails("publish one @1", "has no turn in sight");
    network.fails("publish huge @0", "make it smaller");
    network.fails("publish absent @0", "check the path");
    network.fails("get 0x12 @0", "64 hexadecimal digits");
    network.fails("status", "give --config FILE");
    network.fails("status --token-file net/validator-1/token @0", "this node's token file");
    assert_eq!(network.fails(&format!("get {UNKNOWN_ROOT} --timeout-ms 10 @0"), "ask again"), 3);

    let spare = format!("127.0.0.1:{}", network.port + 9);
    network.fails("run @0", "change `api` in the config");
    network.fails(&format!("run --api {spare} @0"), "another node is using this data directory");
    network.fails(&format!("run --api {spare} --data-dir new @0"), "change `listen` in the config");

    assert_eq!(network.succeeds("publish one --slot 0 @0"), root);
    assert_eq!(network.output(&format!("get {root} --timeout-ms 60000 @1")).stdout, [7]);
}

#[test]
fn a_broken_file_is_named_with_its_cure() {
    let network = Network::init(2, "");
    network.fails("init --validators 2 --out net", "give another --out");
    network.fails("init --validators 2 --out other --mbps 0", "impossible rate");
    network.fails("run --config absent.toml", "run swell init");
    network.fails("run --api 0.0.0.0:1 @0", "loopback");

    let broken = |file: &str, from: &str, to: &str, advice: &str| {
        let path = network.path(file);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replacen(from, to, 1)).unwrap();
        network.fails("run @0", file.rsplit('/').next().unwrap());
        network.fails("run @0", advice);
        fs::write(&path, text).unwrap();
    };
    broken("net/validator-0/config.toml", "listen =", "lisen =", "unknown field `lisen`");
    broken("net/validator-0/key", "", "zz", "64 hexadecimal digits");
    broken("net/validator-0/token", "", "a b", "write a token");
    broken("net/roster.toml", "slot_ms = 6000", "slot_ms = 0", "give the length of a slot");
    broken("net/roster.toml", "127.0.0.1:", "127.0.0.1;", "write it as host:port");
    broken("net/roster.toml", "first_slot", "schedule = [2]\nfirst_slot", "from 0 to 1");

    let key = network.path("net/validator-0/key");
    assert_eq!(fs::metadata(&key).unwrap().permissions().mode() & 0o777, 0o600);
    fs::set_permissions(&key, fs::Permissions::from_mode(0o644)).unwrap();
    network.fails("run @0", "chmod 600");
    assert!(!network.path("net/validator-0/data").exists());
}

#[test]
fn evidence_and_equivocation_are_checked_offline() {
    let network = Network::init(1, "");
    let honest = swell_codec::encode(vec![1; 10_000].into()).unwrap();
    let n = honest.commitment().layout().n();
    let mut chunks: Vec<_> = (0..n).map(|index| honest.chunk(index).bytes().clone()).collect();
    chunks[0] = vec![2; chunks[0].len()].into();
    let bad = Encoded::commit_unchecked(10_000, chunks).unwrap();
    let pieces = (0..n).map(|index| bad.chunk(index)).collect();
    let Ok(swell_codec::Verdict::Invalid(evidence)) =
        swell_codec::rebuild(&bad.commitment(), pieces)
    else {
        panic!("the block is valid");
    };
    let mut evidence = evidence.to_bytes().to_vec();
    fs::write(network.path("evidence"), &evidence).unwrap();
    network.succeeds(&format!("verify evidence evidence --root {}", bad.commitment().root()));
    network.fails(&format!("verify evidence evidence --root {UNKNOWN_ROOT}"), "is against");
    *evidence.last_mut().unwrap() ^= 1;
    fs::write(network.path("evidence"), &evidence).unwrap();
    network.fails("verify evidence evidence", "forged or damaged");

    let key = config::read_key(&network.path("net/validator-0/key")).unwrap();
    let sign =
        |chain, block: &Encoded| Header::sign(&ChainId::named(chain), &key, 3, block.commitment());
    let verify = |headers: [Header; 2]| {
        fs::write(network.path("event"), serde_json::json!({ "headers": headers }).to_string())
            .unwrap();
        "verify equivocation event --roster net/roster.toml"
    };
    network.succeeds(verify([sign("local", &honest), sign("local", &bad)]));
    network.fails(verify([sign("local", &bad), sign("local", &bad)]), "do not conflict");
    network.fails(verify([sign("local", &honest), sign("other", &bad)]), "did not sign both");
}

#[test]
fn verify_refuses_a_file_that_claims_more_than_it_proves() {
    use serde_json::{Value, json};

    let network = Network::init(3, "--slot-ms 1000");
    network.edit_roster(|roster| roster.epochs[0].schedule = Some(vec![0]));
    let _running = network.start(0..3);
    fs::write(network.path("block"), "a block").unwrap();
    let answer = network.succeeds("publish block --json --certificate proof --timeout-ms 60000 @0");
    let answer: Value = serde_json::from_str(&answer).unwrap();
    let passes = |kind: &str, claims: &dyn ToString| {
        fs::write(network.path("claims"), claims.to_string()).unwrap();
        network.output(&format!("verify {kind} claims --roster net/roster.toml")).status.success()
    };
    let with = |claims: &Value, key: &str, value: Value| {
        let mut claims = claims.clone();
        claims[key] = value;
        claims
    };
    let certificate = &answer["certificate"];
    assert!(passes("certificate", &answer) && passes("certificate", certificate));
    for key in ["slot", "block_bytes", "k", "n", "signed_stake", "total_stake", "other"] {
        assert!(!passes("certificate", &with(&answer, key, json!(123_456))), "{key}");
    }
    for claims in [&answer, certificate] {
        assert!(!passes("certificate", &with(claims, "root", json!(UNKNOWN_ROOT))));
    }
    let other = with(certificate, "header", with(&certificate["header"], "slot", json!(123_456)));
    assert!(!passes("certificate", &with(&other, "certificate", certificate.clone())));
    let twice = answer.to_string().replacen('{', r#"{"slot":123456,"#, 1);
    assert!(!passes("certificate", &twice));

    let key = config::read_key(&network.path("net/validator-0/key")).unwrap();
    let headers = ["one", "other"].map(|block| {
        let commitment = swell_codec::encode(block.into()).unwrap().commitment();
        Header::sign(&ChainId::named("local"), &key, 3, commitment)
    });
    let event = json!({ "type": "equivocation", "slot": 3, "headers": headers });
    assert!(passes("equivocation", &event) && passes("equivocation", &json!(headers)));
    assert!(!passes("equivocation", &with(&event, "slot", json!(4))));
}
