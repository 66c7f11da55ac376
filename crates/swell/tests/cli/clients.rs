//! Clients that take too much, against a real process with few descriptors.

#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::common::{Network, Running, eventually};
use serde_json::Value;

const MAX_BLOCK_BYTES: usize = 12_000_000;

/// More connections than the node has descriptors.
const CROWD: usize = 400;

/// One validator, whose slots the test advances.
struct Alone {
    process: Running,
    network: Network,
    token: String,
}

#[derive(Debug)]
struct Reply {
    status: u16,
    head: String,
    body: Vec<u8>,
}

impl Alone {
    fn start() -> Self {
        Self::with_limit("-n 256")
    }

    fn with_limit(limit: &str) -> Self {
        Self::of_blocks(Network::init(1, ""), limit, MAX_BLOCK_BYTES)
    }

    fn of_blocks(network: Network, limit: &str, max_block_bytes: usize) -> Self {
        network.edit_roster(|roster| {
            roster.genesis_unix_ms = None;
            roster.max_block_bytes = max_block_bytes as u64;
        });
        let script = format!("ulimit {limit} && exec \"$0\" run --config \"$1\"");
        let mut command = Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_swell")]);
        let process = Running::spawn(command.arg(network.path("net/validator-0/config.toml")));
        network.succeeds("status --wait-ready 60 @0");
        let token = std::fs::read_to_string(network.path("net/validator-0/token")).unwrap();
        Self { process, network, token: token.trim().into() }
    }

    fn connect(&self) -> TcpStream {
        let stream = TcpStream::connect(("127.0.0.1", self.network.port)).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        stream
    }

    /// Sends the head of a request, with the token.
    fn begin(&self, request: &str, headers: &str) -> TcpStream {
        let mut stream = self.connect();
        let token = &self.token;
        let head = format!("{request} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{headers}\r\n");
        stream.write_all(head.as_bytes()).unwrap();
        stream
    }

    fn call(&self, request: &str, body: &[u8]) -> Option<Reply> {
        let mut stream = self.begin(request, &format!("Content-Length: {}\r\n", body.len()));
        stream.write_all(body).ok();
        read_reply(&stream)
    }

    /// Repeats a request for as long as the node says that it is overloaded.
    fn insist(&self, request: &str, body: &[u8]) -> Vec<u8> {
        let mut last = None;
        eventually(request, || {
            last = self.call(request, body).filter(|reply| ![429, 503].contains(&reply.status));
            last.is_some()
        });
        let reply = last.unwrap();
        assert!(reply.status < 300, "{request}: {}", reply.head);
        reply.body
    }

    fn json(&self, request: &str, body: &[u8]) -> Value {
        serde_json::from_slice(&self.insist(request, body)).unwrap()
    }

    /// Publishes a block, waits until some of it is in custody, and gives its path.
    fn publish(&self, slot: u8, bytes: usize) -> String {
        self.insist(&format!("POST /v1/slots/{slot}"), b"");
        let published = self.json(&format!("POST /v1/slots/{slot}/block"), &vec![slot; bytes]);
        let path = format!("/v1/blocks/{}", published["root"].as_str().unwrap());
        eventually("custody", || self.first_chunk(&path).is_some());
        path
    }

    fn first_chunk(&self, path: &str) -> Option<u64> {
        self.json(&format!("GET {path}/custody"), b"")["chunks"][0].as_u64()
    }

    fn shed(&self, reason: &str) -> u64 {
        self.json("GET /v1/status", b"")["counters"]["shed"][reason].as_u64().unwrap_or(0)
    }

    /// The numbers on one line of a file in the process's folder of `/proc`.
    fn proc_numbers(&self, file: &str, label: &str) -> Vec<usize> {
        let text = std::fs::read_to_string(format!("/proc/{}/{file}", self.process.id())).unwrap();
        let line = text.lines().find(|line| line.starts_with(label)).unwrap();
        line.split_whitespace().filter_map(|word| word.parse().ok()).collect()
    }

    fn resident_bytes(&self) -> usize {
        self.proc_numbers("status", "VmRSS")[0] * 1024
    }
}

/// Waits for a byte, or gives 0 at the end. A socket with a timeout is interrupted when any test's process ends.
fn peek(stream: &TcpStream) -> Result<usize, ErrorKind> {
    loop {
        match stream.peek(&mut [0]).map_err(|error| error.kind()) {
            Err(ErrorKind::Interrupted) => {}
            peeked => return peeked,
        }
    }
}

/// Gives nothing if the connection ends before the reply does.
fn read_reply(stream: &TcpStream) -> Option<Reply> {
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let head = lines.collect::<Vec<_>>().join("\n").to_lowercase();
    let status = head.split(' ').nth(1)?.parse().ok()?;
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
    reader.read_exact(&mut body).ok()?;
    Some(Reply { status, head, body })
}

#[test]
fn idle_strangers_take_neither_the_api_nor_the_disk_from_the_tokens_holder() {
    let node = Alone::start();
    let path = node.publish(1, 100_000);
    let chunk = format!("GET {path}/chunks/{}", node.first_chunk(&path).unwrap());
    let mut old_connection = node.begin("GET /v1/status", "");
    assert_eq!(read_reply(&old_connection).unwrap().status, 200);

    let _strangers: Vec<_> = (0..CROWD).map(|_| node.connect()).collect();
    assert_eq!(node.call(&chunk, b"").expect("a new connection is served").status, 200);
    write!(old_connection, "{chunk} HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", node.token)
        .unwrap();
    assert_eq!(read_reply(&old_connection).unwrap().status, 200);
    node.publish(50, 100_000);
    assert!(node.shed("stranger") > 0);
}

#[test]
fn strangers_cannot_displace_a_connection_that_showed_the_token_where_none_is_needed() {
    let node = Alone::start();
    let shown = ["/healthz", "/readyz", "/metrics", "/openapi.json", "/nowhere"].map(|path| {
        let stream = node.begin(&format!("GET {path}"), "");
        read_reply(&stream).unwrap();
        (path, stream)
    });
    let mut guesser = node.connect();
    guesser.write_all(b"GET /healthz HTTP/1.1\r\nAuthorization: Bearer wrong\r\n\r\n").unwrap();
    assert_eq!(read_reply(&guesser).unwrap().status, 200);

    let _strangers: Vec<_> = (0..CROWD).map(|_| node.connect()).collect();
    // The quietest stranger goes first, and the guesser was the last of these to be active.
    assert_eq!(peek(&guesser).unwrap(), 0);
    for (path, mut stream) in shown {
        let token = &node.token;
        write!(stream, "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n").ok();
        assert_eq!(read_reply(&stream).map(|reply| reply.status), Some(200), "after {path}");
    }
}

#[test]
fn a_crowd_that_waits_for_absent_roots_makes_way_and_is_told_why() {
    let node = Alone::start();
    let path = node.publish(1, 100_000);
    let events = node.begin("GET /v1/events", "");
    assert_eq!(read_reply(&events).unwrap().status, 200);
    let wait = |root| node.begin(&format!("GET /v1/blocks/{root:064x}?timeout_ms=600000"), "");
    let crowd: Vec<_> = (0..CROWD).map(wait).collect();

    let reply = node.call(&format!("GET {path}?timeout_ms=50000"), b"").expect("it is served");
    assert!(reply.body == [1; 100_000], "{}", reply.head);
    let refusal = read_reply(&crowd[0]).unwrap();
    assert!(refusal.status == 429 && refusal.head.contains("retry-after: 1"), "{}", refusal.head);
    assert!(node.shed("connection") > 0);
    node.publish(2, 1000);
    let mut lines = BufReader::new(events).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("\"slot\":2")), "the event stream was cut");
}

#[test]
fn a_get_ends_when_its_client_hangs_up_though_another_was_sent_ahead() {
    let node = Alone::start();
    let get = format!("GET /v1/blocks/{:064x}?timeout_ms=3600000", 1);
    let token = format!("Authorization: Bearer {}\r\n", node.token);
    let stream = node.begin(&format!("{get} HTTP/1.1\r\n{token}\r\n{get}"), "");
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    let end = peek(&stream);
    assert!(matches!(end, Ok(0) | Err(ErrorKind::ConnectionReset)), "{end:?}");
}

/// Asks for a root that does not exist, and sends further requests until the socket takes no more.
fn get_and_send_far_ahead(node: &Alone, timeout_ms: u64) -> TcpStream {
    let mut stream = node.begin(&format!("GET /v1/blocks/{:064x}?timeout_ms={timeout_ms}", 1), "");
    stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    while stream.write_all(&b"GET /healthz HTTP/1.1\r\n\r\n".repeat(1000)).is_ok() {}
    stream
}

#[test]
fn a_get_ends_though_its_dead_client_had_sent_more_than_the_socket_holds() {
    let node = Alone::start();
    let stream = get_and_send_far_ahead(&node, 3_600_000);
    let ends = [node.network.port, stream.local_addr().unwrap().port()];
    let ends = format!(":{:04X} 0100007F:{:04X} ", ends[0], ends[1]);
    let inode = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let inode = inode.lines().find(|it| it.contains(&ends)).unwrap().split_whitespace().nth(9);
    let socket = PathBuf::from(format!("socket:[{}]", inode.unwrap()));
    let is_open = || {
        let mut open = std::fs::read_dir(format!("/proc/{}/fd", node.process.id())).unwrap();
        open.any(|it| it.unwrap().path().read_link().is_ok_and(|it| it == socket))
    };
    assert!(is_open());
    drop(stream);
    let deadline = Instant::now() + Duration::from_secs(8);
    while is_open() {
        assert!(Instant::now() < deadline, "the get goes on");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_live_client_that_has_sent_more_than_the_socket_holds_gets_its_answers() {
    let node = Alone::start();
    node.publish(1, 1000);
    let answers = BufReader::new(get_and_send_far_ahead(&node, 7000)).lines().map(Result::unwrap);
    let statuses = answers.filter_map(|it| Some(it.split_once("HTTP/1.1 ")?.1[..3].to_owned()));
    let statuses = Vec::from_iter(statuses.skip_while(|it| it == "100").take(3));
    assert_eq!(statuses, ["404", "200", "200"]);
}

#[test]
fn a_block_that_is_larger_than_the_memory_for_answers_is_served_once_the_limit_is_lowered() {
    let bytes = 34_000_000;
    let node = Alone::of_blocks(Network::init(1, ""), "-n 256", bytes);
    let path = node.publish(1, bytes);
    node.insist("POST /v1/blocks", &vec![1; bytes]);
    let Alone { process, network, .. } = node;
    drop(process);
    let node = Alone::of_blocks(network, "-n 256", 1_000_000);
    node.insist("POST /v1/slots/2", b"");
    let get = format!("GET {path}?timeout_ms=50000");
    assert!(node.insist(&get, b"") == vec![1; bytes]);
    // It leaves room for the blocks of now.
    let small = format!("GET {}?timeout_ms=50000", node.publish(3, 1000));
    let reader = node.begin(&get, "");
    peek(&reader).unwrap();
    let before = node.shed("download_memory");
    assert_eq!(node.insist(&small, b""), [3; 1000]);
    assert_eq!(node.shed("download_memory"), before);
}

#[test]
#[should_panic(expected = "an answer passes its memory")]
fn known_issue_n_room1_a_block_from_before_a_lowered_limit_fits_the_memory_for_answers() {
    let bytes = 34_000_000;
    let node = Alone::of_blocks(Network::init(1, ""), "-n 256", bytes);
    let path = node.publish(1, bytes);
    node.insist("POST /v1/blocks", &vec![1; bytes]);
    let Alone { process, network, .. } = node;
    drop(process);
    let node = Alone::of_blocks(network, "-n 256", 1_000_000);
    node.insist("POST /v1/slots/2", b"");
    // An answer is one buffer, until its last byte has been written.
    let held = node.insist(&format!("GET {path}?timeout_ms=50000"), b"").len();
    assert!(held <= 32 << 20, "an answer passes its memory");
}

#[test]
fn answers_keep_to_their_memory_once_the_limit_is_lowered() {
    let node = Alone::start();
    let paths = [1, 2, 3].map(|slot| {
        let path = node.publish(slot, MAX_BLOCK_BYTES);
        node.insist("POST /v1/blocks", &vec![slot; MAX_BLOCK_BYTES]);
        path
    });
    let Alone { process, network, .. } = node;
    drop(process);
    let node = Alone::of_blocks(network, "-n 256", 1_000_000);
    node.insist("POST /v1/slots/4", b"");
    // The memory is now 32 MB, and nobody reads these 36.
    let _readers = paths.map(|path| {
        let get = format!("GET {path}?timeout_ms=50000");
        node.insist(&get, b"");
        let reader = node.begin(&get, "");
        peek(&reader).unwrap();
        reader
    });
    assert!(node.shed("download_memory") + node.shed("slow_reader") > 0);
}

#[test]
fn a_wait_for_readiness_ends_in_its_time_though_the_node_says_nothing() {
    let network = Network::init(1, "");
    let _silent = std::net::TcpListener::bind(("127.0.0.1", network.port)).unwrap();
    let began = Instant::now();
    let output = network.output("status --wait-ready 1 @0");
    assert!(began.elapsed() < Duration::from_secs(20), "{:?}", began.elapsed());
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stderr).unwrap().contains("paused or stuck"));
}

#[test]
fn the_soft_limit_on_descriptors_is_raised() {
    let limits = Alone::with_limit("-S -n 256").proc_numbers("limits", "Max open files");
    assert!(limits[0] > 256, "{limits:?}");
}

#[test]
fn a_request_that_never_ends_is_ended() {
    let node = Alone::start();
    let silent = node.connect();
    let mut half_a_head = node.connect();
    half_a_head.write_all(b"GET /healthz HTTP/1.1\r\n").unwrap();
    let no_body = node.begin("POST /v1/slots/0/block", "Content-Length: 1000\r\n");
    assert_eq!(peek(&silent).unwrap(), 0);
    assert_eq!(peek(&half_a_head).unwrap(), 0);
    assert_eq!(read_reply(&no_body).unwrap().status, 408);
    assert_eq!([node.shed("idle"), node.shed("slow_upload")], [2, 1]);
}

#[test]
fn an_upload_takes_no_memory_before_its_bytes_come() {
    let node = Alone::start();
    let before = node.resident_bytes();
    let headers = format!("Content-Length: {MAX_BLOCK_BYTES}\r\nExpect: 100-continue\r\n");
    let uploads: Vec<_> = (0..40).map(|_| node.begin("POST /v1/slots/9/block", &headers)).collect();
    for upload in &uploads {
        assert_eq!(read_reply(upload).unwrap().status, 100);
    }
    // The node may meanwhile have got memory ready for its own turn.
    assert!(node.resident_bytes() < before + 8 * MAX_BLOCK_BYTES);
    node.publish(1, MAX_BLOCK_BYTES);
}

#[test]
fn unfinished_uploads_share_a_budget_and_make_way() {
    let node = Alone::start();
    let before = node.resident_bytes();
    let nearly_all = vec![1; MAX_BLOCK_BYTES - 1];
    let upload = |_| {
        let headers = format!("Content-Length: {MAX_BLOCK_BYTES}\r\n");
        let mut stream = node.begin("POST /v1/slots/9/block", &headers);
        stream.write_all(&nearly_all).ok();
        stream
    };
    let _uploads: Vec<_> = (0..40).map(upload).collect();
    assert!(node.resident_bytes() < before + 24 * MAX_BLOCK_BYTES);
    node.publish(1, MAX_BLOCK_BYTES);
    assert!(node.shed("upload_memory") > 0);
}

#[test]
fn readers_that_never_read_cannot_pin_every_block() {
    let node = Alone::start();
    let mut readers = Vec::new();
    for slot in 1..=12 {
        let get = format!("GET {}?timeout_ms=50000", node.publish(slot, MAX_BLOCK_BYTES));
        let reader = node.begin(&get, "");
        peek(&reader).unwrap();
        readers.push(reader);
        assert!(node.insist(&get, b"") == vec![slot; MAX_BLOCK_BYTES]);
    }
    let served = readers.iter().filter_map(read_reply).filter(|reply| reply.status == 200);
    assert!(served.count() <= 8);
    assert!(node.shed("download_memory") + node.shed("slow_reader") > 0);
}

#[test]
fn event_streams_are_limited_and_a_closed_one_frees_its_place() {
    let node = Alone::with_limit("-n 1024");
    let streams: Vec<_> = (0..100).map(|_| node.begin("GET /v1/events", "")).collect();
    let refused = streams.iter().filter(|stream| read_reply(stream).unwrap().status == 429);
    assert_eq!([refused.count() as u64, node.shed("event_stream")], [36, 36]);
    drop(streams);
    node.insist("GET /v1/events", b"");
}

#[test]
fn a_refusal_reaches_a_client_that_sends_a_long_body_before_it_reads() {
    let node = Alone::start();
    let body = vec![0; MAX_BLOCK_BYTES + 1];
    for (path, token, status) in [
        ("/v1/blocks", node.token.as_str(), 413),
        ("/v1/blocks", "wrong", 401),
        ("/v1/slots/0/block?wait=never", &node.token, 400),
        ("/v1/nowhere", &node.token, 404),
    ] {
        let (mut stream, length) = (node.connect(), body.len());
        let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {length}");
        write!(stream, "POST {path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        stream.write_all(&body).expect("the connection was reset");
        assert_eq!(read_reply(&stream).unwrap().status, status);
    }
}

#[test]
fn a_stream_of_events_that_is_cut_off_ends_with_lagged() {
    let node = Alone::start();
    let mut events = node.begin("GET /v1/events", "");
    let (mut slot, began) = (0, std::time::Instant::now());
    while node.shed("slow_reader") == 0 {
        assert!(began.elapsed().as_secs() < 300, "it is never cut off");
        for _ in 0..20 {
            slot += 1;
            node.insist(&format!("POST /v1/slots/{slot}"), b"");
            node.insist(&format!("POST /v1/slots/{slot}/block"), format!("{slot}").as_bytes());
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    let mut text = String::new();
    events.read_to_string(&mut text).unwrap();
    assert_eq!(text.lines().rfind(|line| line.starts_with("event:")), Some("event: lagged"));
}

#[test]
fn the_python_client_says_when_its_stream_of_events_ends() {
    let node = Alone::start();
    let script = "import client, os, sys
events = client.Swell(sys.argv[1], sys.argv[2]).events()
os.kill(int(sys.argv[3]), 9)
list(events)";
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples"));
    python.args(["-B", "-c", script, &format!("http://127.0.0.1:{}", node.network.port)]);
    python.arg(node.network.path("net/validator-0/token")).arg(node.process.id().to_string());
    let complaint = String::from_utf8(python.output().unwrap().stderr).unwrap();
    assert!(complaint.contains("the stream of events has ended"), "{complaint}");
}
