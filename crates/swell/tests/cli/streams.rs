//! What the commands do when their output fails or stalls, and what they never write there.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::net::UnixStream;

use crate::common::{Network, Running};

#[test]
fn get_fails_if_the_end_of_the_block_cannot_be_written() {
    let network = Network::init(1, "--slot-ms 3600000");
    let _running = network.start(0..1);
    fs::write(network.path("block"), "a block with no newline").unwrap();
    let root = network.succeeds("publish block @0");
    let mut get = network.command(&format!("get {root} @0"));
    let output = get.stdout(File::create("/dev/full").unwrap()).output().unwrap();
    assert!(!output.status.success() && !output.stderr.is_empty());
}

#[test]
fn a_secret_that_is_given_as_a_config_or_a_roster_is_not_printed() {
    let network = Network::init(1, "");
    let secret = fs::read_to_string(network.path("net/validator-0/key")).unwrap();
    fs::write(network.path("noted"), format!("# The key:\n{secret}")).unwrap();
    fs::write(network.path("named"), format!("key = {:?}", secret.trim())).unwrap();
    for file in ["net/validator-0/key", "noted", "named"] {
        for command in
            ["run --config", "run @0 --roster", "doctor --json --config", "sim", "testnet"]
        {
            let output = network.output(&format!("{command} {file}"));
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(!output.status.success() && !said.contains(&secret[..16]), "{said}");
        }
    }
}

#[test]
fn a_node_works_and_stops_while_nobody_reads_its_log() {
    let network = Network::init(1, "");
    let (_reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[b'\n'; 512]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut run = network.command("run @0 --log debug");
    let running = Running::new(run.stderr(std::os::fd::OwnedFd::from(log)));
    network.succeeds("status --wait-ready 60 @0");
    running.terminate();
}

#[test]
#[cfg(target_os = "linux")]
fn get_fails_if_its_file_cannot_be_synced() {
    let network = Network::init(1, "--slot-ms 3600000");
    let _running = network.start(0..1);
    fs::write(network.path("block"), "a block").unwrap();
    let root = network.succeeds("publish block @0");
    // This is a regular file, which takes a write and refuses a sync.
    network.fails(&format!("get {root} --out /proc/self/comm @0"), "cannot write");
    assert_eq!(network.succeeds(&format!("get {root} --out /dev/stdout @0")), "a block");
}

#[test]
fn no_command_takes_another_programs_answer_for_the_nodes() {
    let network = Network::init(1, "");
    let listener = std::net::TcpListener::bind(("127.0.0.1", network.port)).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            std::io::Read::read(&mut stream, &mut [0; 4096]).ok();
            stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello").ok();
            std::io::copy(&mut stream, &mut std::io::sink()).ok();
        }
    });
    fs::write(network.path("item"), [7; 100]).unwrap();
    let get = format!("get {}", "01".repeat(32));
    for command in [&get, &format!("{get} --evidence"), "known item", "ahead item --slot 1"] {
        network.fails(&format!("{command} @0"), "is not Swell");
    }
}

#[test]
fn a_stop_ends_though_the_disk_hangs() {
    let network = Network::init(1, "");
    let roster = network.path("net/roster.toml");
    fs::remove_file(&roster).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&roster).status().unwrap().success());
    let running = Running::spawn(&mut network.command("run @0"));
    // This opens once the node reads, and gives it nothing for a minute.
    let hang = File::options().write(true).open(&roster).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(60));
        drop(hang);
    });
    running.terminate();
}
