//! The HTTP API of real nodes on loopback, as a client with no knowledge of Swell's types sees it.

mod refusals;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use crate::common::{Cluster, MAX_BLOCK_BYTES, advance, block, eventually, next_named, ready};
use serde_json::{Value, json};
use swell_codec::Commitment;
use swell_node::http::Server;
use swell_node::{Builder, Node, StartError};
use swell_protocol::wire::Packet;
use swell_protocol::{Answer, Engine, Input, Output, PeerId, Reply, Swarm, Time};
use tokio::runtime::Runtime;
use ureq::http::{Request, Response};

const TOKEN: &str = "a-token-for-tests";
const UNKNOWN_ROOT: &str = "0101010101010101010101010101010101010101010101010101010101010101";

struct Served {
    apis: Vec<Api>,
    nodes: Vec<Node>,
    runtime: Runtime,
    cluster: Cluster,
}

#[derive(Clone, Copy)]
struct Api(SocketAddr, &'static str);

fn serve(nodes: usize) -> Served {
    serve_with(nodes, |builder| builder)
}

fn serve_with(nodes: usize, set_up: impl Fn(Builder) -> Builder) -> Served {
    let served = serve_at_once(nodes, set_up);
    served.runtime.block_on(ready(&served.nodes));
    served
}

fn serve_at_once(nodes: usize, set_up: impl Fn(Builder) -> Builder) -> Served {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let (runtime, cluster) = (runtime.unwrap(), Cluster::new(nodes));
    let nodes = Vec::from_iter((0..nodes).map(|at| set_up(cluster.builder(at)).start().unwrap()));
    let serve = |node: &Node| {
        let server = Server::bind("127.0.0.1:0".parse().unwrap(), TOKEN).unwrap();
        let api = Api(server.local_addr().unwrap(), TOKEN);
        runtime.spawn(server.serve(node.clone()));
        api
    };
    Served { apis: nodes.iter().map(serve).collect(), nodes, runtime, cluster }
}

impl Api {
    fn open(self, method: &str, path: &str, body: &[u8]) -> Response<ureq::Body> {
        self.open_with(method, path, body, &[])
    }

    fn open_with(
        self,
        method: &str,
        path: &str,
        body: &[u8],
        headers: &[(&str, &str)],
    ) -> Response<ureq::Body> {
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let request = Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.0))
            .header("Authorization", format!("Bearer {}", self.1))
            .header("Content-Type", "application/json");
        let request =
            headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
        let agent = agent.timeout_global(Some(2 * crate::common::PATIENCE)).build().new_agent();
        match method {
            "GET" => agent.run(request.body(()).unwrap()).unwrap(),
            _ => agent.run(request.body(body).unwrap()).unwrap(),
        }
    }

    fn call(self, method: &str, path: &str, body: &[u8]) -> (u16, Vec<u8>) {
        let mut response = self.open(method, path, body);
        (response.status().as_u16(), response.body_mut().read_to_vec().unwrap())
    }

    fn json(self, method: &str, path: &str, body: &[u8]) -> Value {
        let (status, body) = self.call(method, path, body);
        assert_eq!(status, 200, "{}", String::from_utf8_lossy(&body));
        serde_json::from_slice(&body).unwrap()
    }

    /// The status and the word of a refusal, which must also advise.
    fn refusal(self, method: &str, path: &str, body: &[u8]) -> String {
        let (status, body) = self.call(method, path, body);
        let problem: Value = serde_json::from_slice(&body).unwrap();
        assert!(problem["message"].as_str().unwrap().len() > 10);
        format!("{status} {}", problem["error"].as_str().unwrap())
    }
}

#[test]
fn a_block_goes_in_at_one_node_and_comes_out_at_another() {
    let Served { apis, nodes, runtime, .. } = &serve(4);
    let stream = apis[1].open("GET", "/v1/events", b"").into_body().into_reader();
    let mut events = nodes[1].events();
    let block = block(1, 2_500_000);
    let published =
        apis[0].json("POST", "/v1/slots/0/block?wait=dispersed&timeout_ms=60000", &block);
    let root = published["root"].as_str().unwrap();
    assert_eq!(published["certificate"]["header"]["root"], root);
    let at = format!("/v1/blocks/{root}");
    assert!(apis[1].call("GET", &format!("{at}?timeout_ms=60000"), b"") == (200, block.to_vec()));
    assert_eq!(apis[1].json("GET", &format!("{at}/header"), b"")["block_bytes"], 2_500_000);
    assert_eq!(apis[1].refusal("GET", &format!("{at}/evidence"), b""), "404 missing");

    let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
    lines.find(|line| line == "event: available").unwrap();
    let data = lines.next().unwrap();
    let event: Value = serde_json::from_str(data.strip_prefix("data: ").unwrap()).unwrap();
    assert_eq!((&event["root"], event["verdict_ms"].is_f64()), (&json!(root), true));

    runtime.block_on(next_named(&mut events, "custody"));
    let index = apis[1].json("GET", &format!("{at}/custody"), b"")["chunks"][0].as_u64().unwrap();
    let chunk = apis[1].json("GET", &format!("{at}/chunks/{index}"), b"");
    let bytes = |field: &str| hex::decode(chunk[field].as_str().unwrap()).unwrap();
    let commitment = Commitment::new(2_500_000, bytes("tree").try_into().unwrap()).unwrap();
    assert_eq!(commitment.root().to_string(), root);
    let group = chunk["group"].as_u64().unwrap() as u32;
    let proof = commitment.check_proof(group, bytes("proof").into()).unwrap();
    proof.check_chunk(index as u32, bytes("chunk").into()).unwrap();

    let status = apis[0].json("GET", "/v1/status", b"");
    assert!(status["blocks"][0]["sent_bytes"].as_u64().unwrap() > 2_500_000);
    assert_eq!((&status["next_turn"], &status["store"]["fault"]), (&json!(4), &Value::Null));
    let metrics = String::from_utf8(apis[1].call("GET", "/metrics", b"").1).unwrap();
    for line in [
        "swell_delivery_seconds_count 1\n",
        "swell_offences_total{kind=\"bad_chunk\"} 0\n",
        "swell_transport_dropped_total{reason=\"stranger\"} 0\n",
        "swell_store_healthy 1",
    ] {
        assert!(metrics.contains(line), "no {line} in {metrics}");
    }

    runtime.block_on(nodes[1].shutdown());
    assert!(lines.count() < 1000, "the stream ends with the node");
}

#[test]
fn a_long_upload_that_stalls_or_is_cut_short_holds_up_no_other_and_signs_nothing() {
    let Served { apis, nodes, runtime, .. } = &serve(1);
    let (api, blocks) = (apis[0], [1, 2].map(|seed| block(seed, 2_500_000)));
    let roots =
        blocks.clone().map(|it| swell_codec::encode(it).unwrap().commitment().root().to_string());
    let (most, rest) = blocks[0].split_at(2_000_000);
    let begin = |slot: u64| {
        let mut stream = TcpStream::connect(api.0).unwrap();
        let head = format!(
            "POST /v1/slots/{slot}/block HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {TOKEN}\r\n\
             Connection: close\r\nContent-Length: 2500000\r\n\r\n",
            api.0
        );
        stream.write_all(&[head.as_bytes(), most].concat()).unwrap();
        stream
    };

    let mut stalled = begin(1);
    assert_eq!(api.json("POST", "/v1/slots/0/block", &blocks[1])["root"], roots[1]);
    runtime.block_on(advance(nodes, 1));
    stalled.write_all(rest).unwrap();
    assert!(std::io::read_to_string(stalled).unwrap().contains(&roots[0]));

    runtime.block_on(advance(nodes, 2));
    let cut_short = begin(2);
    cut_short.shutdown(std::net::Shutdown::Write).unwrap();
    assert!(!std::io::read_to_string(cut_short).unwrap_or_default().contains("200 OK"));
    assert_eq!(api.json("POST", "/v1/slots/2/block", &blocks[1])["root"], roots[1]);
}

#[test]
fn bad_requests_are_refused_with_a_word_and_advice() {
    let served = serve(2);
    let api = served.apis[0];
    let unknown = format!("/v1/blocks/{UNKNOWN_ROOT}");
    api.json("POST", "/v1/slots/0/block", b"one");
    for (method, path, expected) in [
        ("POST", "/v1/slots/0/block", "409 already_signed"),
        ("POST", "/v1/slots/1/block", "403 out_of_turn"),
        ("POST", "/v1/slots/5000/block", "409 wrong_time"),
        ("POST", "/v1/slots/soon/block", "400 bad_request"),
        ("POST", "/v1/slots/0/block?wait=forever", "400 bad_request"),
        ("POST", "/v1/epochs", "400 bad_request"),
        ("GET", "/v1/blocks/0x12", "400 bad_request"),
        ("GET", &format!("{unknown}?timeout_ms=0"), "404 missing"),
        ("GET", &format!("{unknown}?timeout=5"), "400 bad_request"),
        ("GET", &format!("{unknown}/chunks/0"), "404 missing"),
        ("GET", "/v2/status", "404 no_such_path"),
    ] {
        assert_eq!(api.refusal(method, path, b"another"), expected, "{path}");
    }
    assert_eq!(api.json("GET", &format!("{unknown}/custody"), b"")["chunks"], json!([]));
    api.json("POST", "/v1/slots/0/block", b"one");

    // An oversized block is refused on its declared length, before any of it is read.
    let mut stream = TcpStream::connect(api.0).unwrap();
    let head = "POST /v1/slots/0/block HTTP/1.1\r\nHost: swell\r\nAuthorization: Bearer";
    write!(stream, "{head} {TOKEN}\r\nContent-Length: {}\r\n\r\n", MAX_BLOCK_BYTES + 1).unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 413");
}

#[test]
fn items_are_taken_whole_or_refused_with_a_word_and_advice() {
    let served = serve(2);
    let api = served.apis[0];
    let item = |bytes: usize| [&(bytes as u32).to_be_bytes()[..], &block(1, bytes)].concat();
    let two = [item(100), item(200)].concat();
    assert_eq!(api.call("POST", "/v1/known", b"").0, 204);
    assert_eq!(api.call("POST", "/v1/slots/2/ahead", &two).0, 204);
    api.json("POST", "/v1/slots/0/block", b"one");
    for (path, body, expected) in [
        ("/v1/known", &two[..two.len() - 1], "400 bad_request"),
        ("/v1/known", &[&two[..], &item((1 << 20) + 1)].concat(), "413 too_large"),
        ("/v1/slots/2/ahead", &two[..2], "400 bad_request"),
        ("/v1/slots/2/ahead", &item(1_000_000).repeat(4), "413 too_much_ahead"),
        ("/v1/slots/0/ahead", &two, "409 already_signed"),
        ("/v1/slots/1/ahead", &two, "403 out_of_turn"),
        ("/v1/slots/4/ahead", &two, "409 wrong_time"),
    ] {
        assert_eq!(api.refusal("POST", path, body), expected, "{path}");
    }
    assert_eq!(api.json("GET", "/v1/status", b"")["items"]["known_items"], 0);
    assert_eq!(api.call("POST", "/v1/known", &two).0, 204);
    assert_eq!(api.json("GET", "/v1/status", b"")["items"]["known_items"], 2);
    let metrics = String::from_utf8(api.call("GET", "/metrics", b"").1).unwrap();
    assert!(metrics.contains("swell_cache_hits_total{source=\"known\"} 0\n"), "{metrics}");
}

#[test]
fn every_documented_path_exists_and_only_probes_are_open() {
    let served = serve(1);
    let stranger = Api(served.apis[0].0, "a-wrong-token");
    let document = stranger.json("GET", "/openapi.json", b"");
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/blocks/{root}/chunks/{index}"));
    for (path, methods) in paths {
        let method = methods.as_object().unwrap().keys().next().unwrap().to_uppercase();
        let responses = &methods[method.to_lowercase()]["responses"];
        let schema = &responses["default"]["content"]["application/json"]["schema"];
        assert_eq!(schema["$ref"], "#/components/schemas/Problem", "{path}");
        assert_eq!(responses["401"].is_object(), path.starts_with("/v1/"), "{path}");
        let path = path.replace(['{', '}'], "");
        let expected = if path.starts_with("/v1/") { 401 } else { 200 };
        assert_eq!(stranger.call(&method, &path, b"").0, expected, "{path}");
    }
    let open = Server::bind("0.0.0.0:0".parse().unwrap(), TOKEN);
    assert!(matches!(open, Err(StartError::ApiNotLoopback(_))));
}

#[test]
fn a_set_must_name_each_setting_that_it_takes_back() {
    let served = serve(2);
    let (api, validators) = (served.apis[0], &served.cluster.validators);
    let give = |first_slot: u64, setting: Option<(&str, &Value)>| {
        let mut set =
            json!({ "first_slot": first_slot, "seed": UNKNOWN_ROOT, "validators": validators });
        setting.inspect(|&(name, value)| set[name] = value.clone());
        api.call("POST", "/v1/epochs", set.to_string().as_bytes()).0
    };
    let settings = [
        (10, "told_proposers", json!(true), json!(false)),
        (20, "proposers_per_slot", json!("all"), json!(1)),
        (30, "slots_per_turn", json!(4), json!(1)),
    ];
    for (slot, name, value, default) in &settings {
        assert_eq!(give(*slot, Some((name, value))), 204, "{name}");
        assert_eq!(give(slot + 5, None), 400, "{name}");
        assert_eq!(give(slot + 5, Some((name, default))), 204, "{name}");
        assert_eq!(give(slot + 5, None), 204, "{name}");
    }
    for set in api.json("GET", "/v1/epochs?from_slot=10", b"").as_array().unwrap() {
        assert_eq!(served.apis[1].call("POST", "/v1/epochs", set.to_string().as_bytes()).0, 204);
    }
}

#[test]
fn a_chain_can_drive_slots_and_epochs() {
    let served = serve(2);
    let (api, alone) = (served.apis[0], &served.cluster.validators[..1]);
    let epoch = json!({ "first_slot": 5, "seed": UNKNOWN_ROOT, "validators": alone });
    assert_eq!(api.call("POST", "/v1/epochs", epoch.to_string().as_bytes()).0, 204);
    assert_eq!(api.call("POST", "/v1/slots/7", b"").0, 204);
    let status = api.json("GET", "/v1/status", b"");
    assert_eq!([&status["slot"], &status["epoch"], &status["validators"]], [7, 5, 1]);
}

#[test]
fn clients_without_the_token_are_answered_at_a_bounded_rate_in_all() {
    let served = serve(1);
    let requests =
        "GET /x HTTP/1.1\r\n\r\n".repeat(99) + "GET /x HTTP/1.1\r\nConnection: close\r\n\r\n";
    let start = std::time::Instant::now();
    let strangers = Vec::from_iter((0..50).map(|_| {
        let mut stream = TcpStream::connect(served.apis[0].0).unwrap();
        stream.write_all(requests.as_bytes()).unwrap();
        stream
    }));
    for mut stream in strangers {
        let mut answers = String::new();
        stream.read_to_string(&mut answers).unwrap();
        assert_eq!(answers.matches("HTTP/1.1 404").count(), 100);
    }
    // A slow machine only makes it longer.
    assert!(start.elapsed().as_millis() >= 50 * 98 / 8, "{:?}", start.elapsed());
}

#[test]
fn custody_is_listed_under_a_slot_that_all_of_it_was_saved_for() {
    // Nine validators have three lanes, and the next seed deals them again.
    let served = serve_with(9, |builder| builder.retained_slots(100));
    let (nodes, bytes) = (&served.nodes, block(1, 400_000));
    let listed = |api: &Api, root| api.json("GET", &format!("/v1/blocks/{root}/custody"), b"");
    let publish = async |slot: u64| {
        advance(nodes, slot).await;
        ready(nodes).await;
        let root = nodes[0].publish(slot, bytes.clone()).await.unwrap().root();
        for api in &served.apis {
            let is_whole = |of: Value| of["slot"] == slot && of["chunks"][0] == 0;
            eventually(async || is_whole(listed(api, root))).await;
        }
        root
    };
    served.runtime.block_on(async {
        publish(9).await;
        let mut next = Cluster::set(50, &served.cluster.validators);
        next.seed = [2; 32];
        for node in nodes {
            node.set_validators(next.clone()).await.unwrap();
        }
        let root = publish(99).await;
        let promised = Vec::from_iter(served.apis.iter().map(|api| listed(api, root)));
        advance(nodes, 199).await;
        for (node, promised) in nodes.iter().zip(promised) {
            let kept = node.custody(root).unwrap();
            let mut chunks = promised["chunks"].as_array().unwrap().iter();
            assert!(chunks.all(|index| kept.contains(index.as_u64().unwrap() as u32)));
        }
    });
}

#[test]
fn while_a_segment_is_unread_custody_is_listed_only_where_the_list_is_whole() {
    let folder = tempfile::tempdir().unwrap();
    let disk = std::sync::Arc::new(swell_store::Directory::new(folder.path()).unwrap());
    let (chain, key) = (swell_protocol::ChainId::named("test"), crate::common::key(0));
    swell_store::Store::open(disk.clone(), &chain, &key, Default::default()).unwrap();
    std::fs::create_dir(folder.path().join("000000000000.custody")).unwrap();
    // Such a node is never ready.
    let Served { apis, nodes, runtime, .. } = &serve_at_once(1, |it| it.disk(disk.clone()));
    let path = |root| format!("/v1/blocks/{root}/custody");
    // A supplied block is saved without the lane, which the unread file may have.
    let supplied = runtime.block_on(nodes[0].supply(block(1, 100_000))).unwrap();
    assert!(apis[0].refusal("GET", &path(supplied), b"").starts_with("503"));
    let published = runtime.block_on(async {
        nodes[0].advance_slot(20).await.unwrap();
        let mut events = nodes[0].events();
        let root = nodes[0].publish(20, block(2, 100_000)).await.unwrap().root();
        next_named(&mut events, "custody").await;
        root
    });
    assert!(!apis[0].json("GET", &path(published), b"")["chunks"].as_array().unwrap().is_empty());
}

/// Conformance 2b as it is promised, with no excuse for `catching_up`.
#[test]
#[should_panic(expected = "503 catching_up")]
fn known_issue_w5_a_get_at_a_live_node_with_a_sound_disk_gives_200_404_or_422() {
    let (runtime, cluster) = (Runtime::new().unwrap(), Cluster::new(4));
    let server = Server::bind("127.0.0.1:0".parse().unwrap(), TOKEN).unwrap();
    let api = Api(server.local_addr().unwrap(), TOKEN);
    let node = cluster.builder(0).start().unwrap();
    runtime.spawn(server.serve(node));
    // Nobody else runs. On a busy machine a get can end before the node has looked.
    let get = || api.refusal("GET", &format!("/v1/blocks/{UNKNOWN_ROOT}?timeout_ms=500"), b"");
    let has_looked = |it: &String| it == "503 catching_up" || !it.starts_with("503");
    let answer = std::iter::repeat_with(get).take(100).find(has_looked);
    assert_eq!(answer.as_deref(), Some("404 missing"));
}

/// It calls every block invalid, and never has the evidence at hand.
struct Hasty(Swarm);

impl Engine for Hasty {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input)
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.0.poll_transmit(now)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.0.poll_output().map(|output| match output {
            Output::Reply { id, reply: Reply::Verdict(root, _) } => {
                Output::Reply { id, reply: Reply::Verdict(root, Answer::Invalid(None)) }
            }
            output => output,
        })
    }

    fn deadline(&self) -> Time {
        self.0.deadline()
    }

    fn swarm(&self) -> &Swarm {
        &self.0
    }
}

#[test]
fn evidence_that_is_on_the_disk_is_not_called_gone() {
    let served = serve_with(1, |builder| builder.wrap_engine(|swarm| Box::new(Hasty(swarm))));
    let root = served.runtime.block_on(served.nodes[0].supply(block(1, 10_000))).unwrap();
    let refusal = served.apis[0].refusal("GET", &format!("/v1/blocks/{root}/evidence"), b"");
    assert!(refusal.starts_with("503"), "{refusal}");
}

#[test]
fn a_get_honours_one_range_and_ignores_what_is_none() {
    let (served, bytes) = (serve(1), block(1, 1000));
    let root = served.runtime.block_on(served.nodes[0].supply(bytes.clone())).unwrap();
    let get = |headers: &[_]| {
        let mut answer =
            served.apis[0].open_with("GET", &format!("/v1/blocks/{root}"), b"", headers);
        let range = answer.headers().get("content-range").map(|it| it.to_str().unwrap().to_owned());
        (answer.status().as_u16(), range, answer.body_mut().read_to_vec().unwrap())
    };
    let tag = format!("\"{root}\"");
    for (range, first, last) in [
        ("bytes=0-0", 0, 0),
        ("bytes=10-39", 10, 39),
        ("bytes=999-", 999, 999),
        ("Bytes=-7", 993, 999),
        ("bytes=-5000", 0, 999),
        ("bytes=990-99999999999999999999999", 990, 999),
    ] {
        let expected =
            (206, Some(format!("bytes {first}-{last}/1000")), bytes[first..=last].to_vec());
        assert_eq!(get(&[("Range", range), ("If-Range", &tag)]), expected);
    }
    for range in ["bytes=1000-", "bytes=1000-1001", "bytes=-0"] {
        let (status, range, _) = get(&[("Range", range)]);
        assert_eq!((status, range.as_deref()), (416, Some("bytes */1000")));
    }
    let whole = (200, None, bytes.to_vec());
    for range in ["bytes=5-4", "bytes=0-1,5-6", "chunks=0-1", "bytes=-", "bytes=+1-2"] {
        assert_eq!(get(&[("Range", range)]), whole, "{range}");
    }
    assert_eq!(get(&[("Range", "bytes=0-1"), ("If-Range", "\"another\"")]), whole);
}

#[test]
fn events_go_on_after_the_last_event_id_or_say_that_they_cannot() {
    let served = serve(1);
    let open =
        |id: &str| served.apis[0].open_with("GET", "/v1/events", b"", &[("Last-Event-ID", id)]);
    // Each event's name, data and id.
    let read = |answer: Response<ureq::Body>, count: usize| {
        let lines = BufReader::new(answer.into_body().into_reader()).lines().map(Result::unwrap);
        let values = lines.filter_map(|line| Some(line.split_once(": ")?.1.to_owned()));
        Vec::from_iter(values.take(3 * count)).as_chunks::<3>().0.to_vec()
    };
    let live = open("");
    assert_eq!(live.headers()["x-accel-buffering"], "no");
    let start = live.headers()["swell-event-id"].to_str().unwrap().to_owned();
    for slot in 0..3 {
        served.apis[0].call("POST", &format!("/v1/slots/{slot}"), b"");
        served.apis[0].json("POST", &format!("/v1/slots/{slot}/block"), &block(slot, 100));
    }
    let all = read(live, 6);
    assert_eq!(read(open(&start), 6), all);
    assert_eq!(read(open(&all[1][2]), 4), all[2..]);
    for unknown in ["0000000000000001-2", "17", "nonsense"] {
        let events = read(open(unknown), 7);
        assert_eq!((&*events[0][0], &events[1..]), ("lagged", &all[..]));
    }
}

#[test]
fn a_start_with_a_shorter_retention_still_owes_a_supply_for_the_longer_one() {
    let folder = tempfile::tempdir().unwrap();
    let disk = std::sync::Arc::new(swell_store::Directory::new(folder.path()).unwrap());
    let Served { nodes, runtime, .. } =
        &serve_with(1, |builder| builder.disk(disk.clone()).retained_slots(5000));
    let root = runtime.block_on(async {
        advance(nodes, 1).await;
        let root = nodes[0].supply(block(1, 5_000)).await.unwrap();
        nodes[0].clone().shutdown().await;
        root
    });
    let Served { apis, nodes, runtime, .. } =
        &serve_with(1, |builder| builder.disk(disk.clone()).retained_slots(100));
    for slot in 1..400 {
        runtime.block_on(advance(nodes, slot));
        // The pin may get its slot only now, at one of the first ticks.
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    let listing = apis[0].json("GET", &format!("/v1/blocks/{root}/custody"), b"");
    assert!(!listing["chunks"].as_array().unwrap().is_empty());
}
