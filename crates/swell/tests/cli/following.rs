//! A follower, as its operator sets it up.

use rustix::process::Signal;

use crate::common::{Network, Running, eventually};

#[test]
fn a_follower_joins_is_let_in_and_gets_a_block() {
    let network = Network::init(2, "--slot-ms 1000");
    let _first = Running::spawn(&mut network.command("run @0"));
    let roster = swell_node::RosterFile::load(&network.path("net/roster.toml")).unwrap();
    let [one, two] = [0, 1].map(|index| roster.epochs[0].validators[index].key);
    let key = network.succeeds(&format!(
        "join --out net/validator-5 --roster net/roster.toml --listen 127.0.0.1:{} --follow {one},{two}",
        network.port + 5
    ));
    let _second = Running::spawn(&mut network.command(&format!("run @1 --followers {key}")));
    let _follower = network.start(5..6);
    network.succeeds("status --wait-ready 60 @0");

    let doctor = String::from_utf8(network.output("doctor @5").stdout).unwrap();
    assert!(
        doctor.contains(&format!("{one:.12} answers, and does not serve this node")),
        "{doctor}"
    );
    assert!(!doctor.contains("not in the roster"), "{doctor}");
    std::fs::write(network.path("block"), vec![7; 300_000]).unwrap();
    let root = network.succeeds("publish block @0");
    network.succeeds(&format!("get {root} --timeout-ms 60000 --out copy @5"));
    assert!(std::fs::read(network.path("copy")).unwrap() == vec![7; 300_000]);
    assert!(network.succeeds("status @5").starts_with(&format!("follower   {key}")));
    assert_eq!(network.status(1).swarm.followers, 1);
}

#[test]
fn a_sighup_lets_a_follower_in_and_puts_it_out() {
    let network = Network::init(1, "--slot-ms 1000");
    let upstream = network.start(0..1).remove(0);
    let key = network.succeeds(&format!(
        "join --out net/validator-5 --roster net/roster.toml --listen 127.0.0.1:{} --follow {}",
        network.port + 5,
        network.status(0).swarm.key
    ));
    let path = network.path("net/validator-0/config.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    let reload = |followers: &[&str]| {
        std::fs::write(&path, format!("{config}followers = {followers:?}")).unwrap();
        upstream.signal(Signal::HUP);
    };
    let refusals = || network.status(0).counters.transport.dropped.stranger;
    let _follower = Running::spawn(&mut network.command("run @5"));
    eventually("a refusal", || refusals() > 0);

    reload(&[&key]);
    network.succeeds("status --wait-ready 60 @5");
    std::fs::write(network.path("block"), [7; 30_000]).unwrap();
    let root = network.succeeds("publish block @0");
    assert!(network.output(&format!("get {root} --timeout-ms 60000 @5")).stdout == [7; 30_000]);

    // A cursor that was kept in a file can bring its line's end along.
    let mut line = String::new();
    eventually("the feed has the block", || {
        line = network.succeeds("follow --once @5");
        line.contains(&root)
    });
    let cursor = format!("{}\r\n", line.split_whitespace().nth(4).unwrap());
    let rest = network.command("follow --once @5 --after").arg(cursor).output().unwrap();
    assert!(rest.status.success() && rest.stdout.is_empty(), "{rest:?}");

    let before = refusals();
    reload(&[]);
    eventually("another refusal", || refusals() > before);
    assert_eq!(network.status(0).swarm.followers, 0);
    assert!(!upstream.terminate().contains("only a restart"));
}
