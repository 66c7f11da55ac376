//! Each command and request ends, and names the true cause.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::thread::{sleep, spawn};
use std::time::Duration;

use rustix::process::Signal;

use crate::common::{Network, Running, eventually};

/// Sends a get, followed by `more`, and reads the start of its answer.
fn begin_get(network: &Network, path: &str, more: &str) -> TcpStream {
    let token = fs::read_to_string(network.path("net/validator-0/token")).unwrap();
    let head = format!("GET {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}", token.trim());
    let mut stream = TcpStream::connect(("127.0.0.1", network.port)).unwrap();
    stream.write_all(format!("{head}\r\n\r\n{more}").as_bytes()).unwrap();
    let mut start = [0; 4096];
    assert!(stream.read(&mut start).unwrap() > 0 && start.starts_with(b"HTTP/1.1 200"));
    stream
}

#[test]
fn commands_keep_their_status_when_their_output_is_full() {
    let network = Network::init(1, "--slot-ms 3600000");
    let _running = network.start(0..1);
    let full = || File::create("/dev/full").unwrap();
    fs::write(network.path("block"), "a block").unwrap();
    let published = network.command("publish block @0").stderr(full()).output().unwrap();
    assert!(published.status.success() && !published.stdout.is_empty());
    for line in ["doctor @0", "join --out a --behind-nat"] {
        assert_eq!(network.command(line).stdout(full()).output().unwrap().status.code(), Some(1));
    }
}

#[test]
fn a_key_from_a_pipe_is_read_once() {
    let network = Network::init(1, "");
    let (pipe, key) =
        (network.path("pipe"), fs::read(network.path("net/validator-0/key")).unwrap());
    assert!(Command::new("mkfifo").arg("-m600").arg(&pipe).status().unwrap().success());
    spawn(|| fs::write(pipe, key));
    let log = network.path("log");
    let running = Running::logging_to(&log, &mut network.command("run @0 --key-file pipe"));
    eventually("the start", || fs::read_to_string(&log).unwrap().contains("started"));
    running.signal(Signal::HUP);
    eventually("the reload", || fs::read_to_string(&log).unwrap().contains("reloaded the roster"));
}

#[test]
fn read_ends_when_its_node_falls_silent() {
    let network = Network::init(1, "");
    let listener = TcpListener::bind(("127.0.0.1", network.port)).unwrap();
    let mut command = network.command("read 1 --timeout-ms 1 @0");
    let reading = spawn(move || command.output().unwrap());
    let (mut stream, _) = listener.accept().unwrap();
    assert!(stream.read(&mut [0; 4096]).unwrap() > 0);
    stream.write_all(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n").unwrap();
    eventually("the command ends", || reading.is_finished());
    assert!(String::from_utf8_lossy(&reading.join().unwrap().stderr).contains("paused"));
}

#[test]
fn a_builder_that_goes_on_writing_hears_why_its_stream_was_refused() {
    let network = Network::init(1, "--told-slots");
    let _running = Running::spawn(&mut network.command("run @0"));
    eventually("the start", || network.output("status --json @0").stdout.starts_with(b"{"));
    network.post(0, "/v1/slots/1", "");
    network.succeeds("status --wait-ready 60 @0");
    let mut command = network.command("publish --stream --slot 1 @0");
    let mut publish = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut input = publish.stdin.take().unwrap();
    // This is more than a pipe holds, so the stream is open when it has been written.
    input.write_all(&vec![7; 1 << 21]).unwrap();
    network.post(0, "/v1/slots/9", "");
    while input.write_all(&[7; 100]).is_ok() {
        sleep(Duration::from_millis(50));
    }
    let said = String::from_utf8(publish.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("slot") && !said.contains("no validator answers"), "{said}");
}

#[test]
fn readers_that_hang_up_after_a_stray_line_lose_their_places() {
    let network = Network::init(1, "--slot-ms 3600000");
    let _running = network.start(0..1);
    fs::write(network.path("block"), "a block").unwrap();
    network.succeeds("publish block @0");
    for _ in 0..256 {
        begin_get(&network, "/v1/slots/9/stream?timeout_ms=600000", "\r\n");
    }
    eventually("a place is free", || network.output("read 0 @0").stdout == b"a block");
}

#[test]
fn a_reader_waits_for_memory() {
    const BYTES: usize = 8_000_000;
    let network =
        Network::init(1, &format!("--slot-ms 200 --max-block-bytes {BYTES} --told-slots"));
    let _running = Running::spawn(&mut network.command("run @0"));
    eventually("the start", || network.output("status --json @0").stdout.starts_with(b"{"));
    let roots = Vec::from_iter((1..=9).map(|slot| {
        network.post(0, &format!("/v1/slots/{slot}"), "");
        fs::write(network.path("block"), vec![slot; BYTES]).unwrap();
        network.succeeds(&format!("publish block --slot {slot} --timeout-ms 60000 @0"))
    }));
    let hold = |root| begin_get(&network, &format!("/v1/blocks/{root}"), "");
    let _holders = Vec::from_iter(roots[..8].iter().map(hold));
    let read = network.output("read 9 @0");
    assert!(read.stdout == vec![9; BYTES], "{}", String::from_utf8_lossy(&read.stderr));
}

#[test]
fn a_drain_of_a_paused_node_ends_at_its_timeout() {
    let network = Network::init(1, "");
    let running = network.start(0..1);
    running[0].signal(Signal::STOP);
    let began = std::time::Instant::now();
    network.fails("drain --timeout 2 @0", "paused or stuck");
    assert!(began.elapsed() < Duration::from_secs(25));
}
