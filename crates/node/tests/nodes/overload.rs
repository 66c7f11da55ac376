//! Nodes that are asked too much, or cannot answer: they say so, and recover.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::common::{
    Cluster, MAX_BLOCK_BYTES, PATIENCE, advance, assert_everywhere, block, eventually, ready,
    so_far,
};
use bytes::Bytes;
use futures_util::FutureExt;
use swell_node::http::Server;
use swell_node::{Answer, Builder, Clock, Node, Outcome, Root, Turns};
use swell_protocol::custody::{self, DiskJob, DiskNews};
use swell_protocol::wire::Packet;
use swell_protocol::{Engine, Input, Output, PeerId, QueryId, Swarm, Time};
use swell_store::{Directory, Disk, File, Lock};
use tokio::task::JoinSet;

/// What the test does to a node's network thread and disk, and what it sees of them.
#[derive(Debug, Default)]
struct Controls {
    network_hangs: AtomicBool,
    reads_hang: AtomicBool,
    reads_fail: AtomicBool,
    hanging_reads: AtomicUsize,
    syncs_hang: AtomicBool,
    hanging_syncs: AtomicUsize,
    lock_lingers: AtomicBool,
    /// How many saves the protocol has asked for.
    saves: AtomicUsize,
    /// The queries that the protocol has been given, and that have not been cancelled.
    queries: Mutex<Vec<QueryId>>,
    /// For how long earlier processes are said to have kept each root.
    ages: Mutex<Vec<(Root, Duration)>>,
}

/// Ends every hang when the test does, so that a failure is reported and does not hang too.
struct Release(Arc<Controls>);

impl Drop for Release {
    fn drop(&mut self) {
        self.0.network_hangs.store(false, SeqCst);
        self.0.reads_hang.store(false, SeqCst);
        self.0.syncs_hang.store(false, SeqCst);
    }
}

fn hang_while(flag: &AtomicBool) {
    while flag.load(SeqCst) {
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[derive(Debug)]
struct Controlled<T>(T, Arc<Controls>);

impl Engine for Controlled<Swarm> {
    fn handle(&mut self, now: Time, input: Input) {
        if let Input::Query { id, .. } = input {
            self.1.queries.lock().unwrap().push(id);
            hang_while(&self.1.network_hangs);
        } else if let Input::Cancel(id) = input {
            self.1.queries.lock().unwrap().retain(|it| *it != id);
        } else if let Input::Custody(custody::Input::Disk(DiskNews::Restored(entry))) = &input {
            let ages = entry.claims.iter().map(|&(_, age)| (entry.commitment.root(), age));
            self.1.ages.lock().unwrap().extend(ages);
        }
        self.0.handle(now, input);
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.0.poll_transmit(now)
    }

    fn poll_output(&mut self) -> Option<Output> {
        let output = self.0.poll_output();
        self.1
            .saves
            .fetch_add(matches!(output, Some(Output::Disk(DiskJob::Save(_)))).into(), SeqCst);
        output
    }

    fn deadline(&self) -> Time {
        self.0.deadline()
    }

    fn swarm(&self) -> &Swarm {
        &self.0
    }
}

impl Disk for Controlled<Directory> {
    fn lock(&self) -> io::Result<Lock> {
        let lock = self.0.lock()?;
        Ok(if self.1.lock_lingers.load(SeqCst) { Box::new(Lingering(lock)) } else { lock })
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Controlled(self.0.open(name)?, self.1.clone())))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Controlled(self.0.create(name)?, self.1.clone())))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

impl File for Controlled<Box<dyn File>> {
    fn bytes(&self) -> io::Result<u64> {
        self.0.bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.hanging_reads.fetch_add(1, SeqCst);
        hang_while(&self.1.reads_hang);
        self.1.hanging_reads.fetch_sub(1, SeqCst);
        if self.1.reads_fail.load(SeqCst) {
            return Err(rustix::io::Errno::MFILE.into());
        }
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.0.truncate(bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.hanging_syncs.fetch_add(1, SeqCst);
        hang_while(&self.1.syncs_hang);
        self.1.hanging_syncs.fetch_sub(1, SeqCst);
        self.0.sync()
    }
}

/// A lone validator that has one block on its disk, and none in memory.
struct Holder {
    controls: Arc<Controls>,
    _release: Release,
    node: Node,
    root: Root,
    bytes: Bytes,
    _cluster: Cluster,
}

async fn holder() -> Holder {
    let cluster = Cluster::new(1);
    let bytes = block(1, 20_000);
    let node = cluster.start().await.remove(0);
    let commitment = node.publish(0, bytes.clone()).await.unwrap().commitment;
    let root = commitment.root();
    eventually(async || so_far(node.custody(root)).len() >= commitment.layout().k()).await;
    node.shutdown().await;

    let controls = Arc::new(Controls::default());
    let disk = Controlled(Directory::new(cluster.data_dir(0)).unwrap(), controls.clone());
    let for_engine = controls.clone();
    let builder = cluster.builder(0).slot(10).disk(Arc::new(disk));
    let node = builder.wrap_engine(|swarm| Box::new(Controlled(swarm, for_engine))).start();
    let node = node.unwrap();
    node.ready().await.unwrap();
    Holder { _release: Release(controls.clone()), controls, node, root, bytes, _cluster: cluster }
}

fn absent(number: u32) -> Root {
    Root::from_bytes(*blake3::hash(&number.to_be_bytes()).as_bytes())
}

#[tokio::test]
async fn gets_of_absent_roots_do_not_crowd_out_a_block_on_the_disk() {
    for abandoned in [true, false] {
        let Holder { node, root, bytes, .. } = &holder().await;
        let mut gets = JoinSet::new();
        for number in 0..5000 {
            let node = node.clone();
            gets.spawn(async move { node.get(absent(number), Duration::MAX).await });
        }
        assert!(gets.join_next().await.unwrap().unwrap().is_err(), "some are refused");
        if abandoned {
            gets.shutdown().await;
        }
        assert!(node.get(*root, PATIENCE).await.unwrap() == Outcome::Available(bytes.clone()));
    }
}

/// Serves the node's API. Gives what posts a largest block to a path, and gives the answer's status.
fn poster(node: &Node) -> impl Fn(&str, u8) -> tokio::task::JoinHandle<Option<u16>> + use<> {
    let server = Server::bind("127.0.0.1:0".parse().unwrap(), "a-token-for-tests").unwrap();
    let address = server.local_addr().unwrap();
    tokio::spawn(server.serve(node.clone()));
    move |path, seed| {
        let (url, bytes) =
            (format!("http://{address}/v1/{path}"), block(seed, MAX_BLOCK_BYTES as usize));
        tokio::task::spawn_blocking(move || {
            let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
            let request = agent.build().new_agent().post(url);
            let answer =
                request.header("Authorization", "Bearer a-token-for-tests").send(&bytes[..]);
            answer.ok().map(|answer| answer.status().as_u16())
        })
    }
}

#[tokio::test]
async fn supplies_that_wait_for_the_disk_are_not_closed_for_a_later_one() {
    let Holder { node, controls, .. } = &holder().await;
    let post = poster(node);
    let supply = |seed| post("blocks", seed);
    controls.syncs_hang.store(true, SeqCst);
    // Eleven of them fill the 32 MiB, so one is refused.
    let mut waiting = Vec::from_iter((10..22).map(supply));
    eventually(async || waiting.iter().any(|it| it.is_finished())).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    waiting.retain(|it| !it.is_finished());
    let later = supply(30);
    eventually(async || later.is_finished() || waiting.iter().any(|it| it.is_finished())).await;
    controls.syncs_hang.store(false, SeqCst);
    assert_eq!(waiting.len(), 11);
    for answer in waiting {
        assert_eq!(answer.await.unwrap(), Some(200));
    }
    assert_eq!(later.await.unwrap(), Some(429));
}

#[tokio::test]
async fn a_request_that_needs_the_memory_of_a_supply_spares_the_one_at_the_disk() {
    let Holder { node, controls, .. } = &holder().await;
    let post = poster(node);
    controls.syncs_hang.store(true, SeqCst);
    let first = post("blocks", 9);
    eventually(async || controls.hanging_syncs.load(SeqCst) > 0).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let mut others = Vec::from_iter((10..21).map(|seed| post("blocks", seed)));
    eventually(async || others.iter().any(|it| it.is_finished())).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    others.retain(|it| !it.is_finished());
    let _publish = post("slots/10/block", 30);
    eventually(async || others.iter().chain([&first]).any(|it| it.is_finished())).await;
    controls.syncs_hang.store(false, SeqCst);
    assert_eq!(first.await.unwrap(), Some(200));
}

#[tokio::test]
async fn a_request_that_needs_memory_takes_a_supplys_before_that_of_a_publish() {
    let Holder { node, controls, .. } = &holder().await;
    let post = poster(node);
    controls.syncs_hang.store(true, SeqCst);
    let publish = post("slots/10/block", 9);
    eventually(async || controls.hanging_syncs.load(SeqCst) > 0).await;
    // A publish gives up on the disk after 5 s, so from here on all wait for the network thread.
    controls.network_hangs.store(true, SeqCst);
    let _get = begun(node.get(absent(0), Duration::MAX));
    eventually(async || !controls.queries.lock().unwrap().is_empty()).await;
    controls.syncs_hang.store(false, SeqCst);
    let mut supplies = Vec::from_iter((10..21).map(|seed| post("blocks", seed)));
    eventually(async || supplies.iter().any(|it| it.is_finished())).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    supplies.retain(|it| !it.is_finished());
    let _later = post("slots/11/block", 30);
    eventually(async || supplies.iter().chain([&publish]).any(|it| it.is_finished())).await;
    controls.network_hangs.store(false, SeqCst);
    assert_eq!(publish.await.unwrap(), Some(200));
}

#[tokio::test]
async fn a_get_that_is_dropped_or_not_polled_is_cancelled() {
    let Holder { node, controls, .. } = &holder().await;
    let pending = || controls.queries.lock().unwrap().len();
    tokio::select! {
        outcome = node.get(absent(0), Duration::MAX) => panic!("{outcome:?}"),
        () = eventually(async || pending() == 1) => {}
    }
    node.status().await.unwrap();
    assert_eq!(pending(), 0, "the dropped get is still pending");

    let bytes = block(2, 20_000);
    let root = swell_codec::encode(bytes.clone()).unwrap().commitment().root();
    let mut kept = std::pin::pin!(node.get(root, Duration::MAX));
    assert!(kept.as_mut().now_or_never().is_none());
    eventually(async || pending() == 1).await;
    eventually(async || pending() == 0).await;
    node.supply(bytes.clone()).await.unwrap();
    assert!(kept.await.unwrap() == Outcome::Available(bytes));
}

#[tokio::test]
async fn a_hung_network_thread_is_an_error_and_not_a_missing_block() {
    let Holder { node, controls, root, bytes, .. } = &holder().await;
    controls.network_hangs.store(true, SeqCst);
    for timeout_ms in [0, 400] {
        let outcome = node.get(*root, Duration::from_millis(timeout_ms)).await;
        assert!(outcome.is_err(), "{outcome:?}");
    }
    controls.network_hangs.store(false, SeqCst);
    assert!(node.get(*root, PATIENCE).await.unwrap() == Outcome::Available(bytes.clone()));
}

#[tokio::test]
async fn a_slow_disk_is_an_error_and_not_a_missing_block_and_a_vote_waits_it_out() {
    let Holder { node, controls, root, bytes, .. } = &holder().await;
    controls.reads_hang.store(true, SeqCst);
    let impatient = async {
        for timeout_ms in [0, 3000] {
            let outcome = node.get(*root, Duration::from_millis(timeout_ms)).await;
            assert!(outcome.is_err(), "{outcome:?}");
        }
        controls.reads_hang.store(false, SeqCst);
    };
    let (verdict, ()) = tokio::join!(node.verdict(*root), impatient);
    assert!(matches!(verdict, Ok(Answer::Available(found)) if found == bytes));
}

#[tokio::test]
async fn invalid_is_given_again_while_a_read_of_the_evidence_hangs() {
    let honest = swell_codec::encode(block(9, 20_000)).unwrap();
    let n = honest.commitment().layout().n();
    let mut chunks = Vec::from_iter((0..n).map(|index| honest.chunk(index).bytes().clone()));
    chunks.swap(0, 1);
    let bad = swell_codec::Encoded::commit_unchecked(20_000, chunks).unwrap();
    let (cluster, root) = (Cluster::new(1), bad.commitment().root());
    let (chain, key) = (swell_protocol::ChainId::named("test"), crate::common::key(0));
    let directory = || Directory::new(cluster.data_dir(0)).unwrap();
    let store = crate::rig::Store::open(Arc::new(directory()), &chain, &key, Default::default());
    let header = swell_protocol::Header::sign(&chain, &key, 0, bad.commitment());
    // An invalid root has no block, so a node saves its chunks one by one.
    let pieces = (0..n).map(|index| bad.chunk(index)).collect();
    store.unwrap().save(&header, swell_protocol::ToSave::Pieces(pieces)).unwrap();

    let controls = Arc::new(Controls::default());
    let disk = Arc::new(Controlled(directory(), controls.clone()));
    let node = cluster.builder(0).slot(10).disk(disk).start().unwrap();
    let _release = Release(controls.clone());
    assert!(matches!(node.get(root, PATIENCE).await, Ok(Outcome::Invalid(Some(_)))));
    controls.reads_hang.store(true, SeqCst);
    // It is answered from memory for as long as it is asked for.
    while node.get(root, PATIENCE).await.unwrap() != Outcome::Invalid(None) {
        tokio::time::sleep(Duration::from_secs(10)).await;
    }
}

#[tokio::test]
async fn a_failed_read_is_an_error_and_not_a_missing_block_or_chunk() {
    let Holder { node, controls, root, .. } = &holder().await;
    let index = node.custody(*root).unwrap().iter().next().unwrap();
    controls.reads_fail.store(true, SeqCst);
    assert!(node.chunk(*root, index).await.unwrap_err().is_transient());
    for timeout_ms in [0, 1000] {
        let outcome = node.get(*root, Duration::from_millis(timeout_ms)).await;
        assert!(outcome.unwrap_err().is_transient());
    }
}

#[tokio::test]
async fn the_last_holder_gives_the_block_once_its_disk_works_again() {
    let Holder { node, controls, root, bytes, .. } = &holder().await;
    controls.reads_fail.store(true, SeqCst);
    assert!(node.get(*root, Duration::from_secs(1)).await.unwrap_err().is_transient());
    controls.reads_fail.store(false, SeqCst);
    assert!(node.get(*root, PATIENCE).await.unwrap() == Outcome::Available(bytes.clone()));
}

/// A busy machine may need more than the grace, and then the node must say so.
#[tokio::test]
async fn a_get_that_will_not_wait_is_never_told_that_a_block_on_the_disk_is_missing() {
    eventually(async || {
        let Holder { node, root, bytes, .. } = &holder().await;
        let outcome = node.get(*root, Duration::ZERO).await;
        outcome.map(|outcome| assert!(outcome == Outcome::Available(bytes.clone()))).is_ok()
    })
    .await;
}

#[test]
fn reads_that_hang_leave_threads_for_publishing() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(8).enable_all().build().unwrap().block_on(async {
        let Holder { node, controls, root, .. } = &holder().await;
        let index = node.custody(*root).unwrap().iter().next().unwrap();
        controls.reads_hang.store(true, SeqCst);
        let mut reads = JoinSet::new();
        for _ in 0..100 {
            let (node, root) = (node.clone(), *root);
            reads.spawn(async move { node.chunk(root, index).await });
        }
        eventually(async || controls.hanging_reads.load(SeqCst) > 0).await;
        let publishing = tokio::time::timeout(PATIENCE, node.publish(10, "a block"));
        publishing.await.expect("it found no thread").unwrap();
        assert!(reads.join_all().await.iter().all(Result::is_err));
    });
}

#[tokio::test]
async fn epochs_in_the_past_do_not_pile_up() {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).slot(1_000_000).start().unwrap();
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    for first_slot in 1..400 {
        node.set_validators(set(first_slot)).await.ok();
    }
    assert!(node.status().await.unwrap().roster.epochs.len() < 300);
    node.advance_slot(1_000_001).await.unwrap();
    node.set_validators(set(1_000_010)).await.unwrap();
}

#[tokio::test]
async fn sets_and_slots_that_are_too_large_are_refused() {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).start().unwrap();
    let strangers = |numbers: std::ops::Range<u32>| -> Vec<_> {
        let key = |number| swell_node::SecretKey::from_bytes(*absent(number).as_bytes()).public();
        let template = &cluster.validators[0];
        numbers.map(|n| swell_node::Validator { key: key(n), ..template.clone() }).collect()
    };
    let mut wordy = cluster.validators.clone();
    wordy[0].region = Some("x".repeat(1 << 20));
    for set in [
        Cluster::set(u64::MAX, &cluster.validators),
        Cluster::set(10, &wordy),
        Cluster::set(10, &strangers(0..10_001)),
        Cluster::set(10, &cluster.validators).taking(Turns::Listed(vec![0; 2_000_000])),
    ] {
        assert!(node.set_validators(set).await.is_err());
    }
    assert!(node.advance_slot(u64::MAX).await.is_err());

    let mut taken = 0;
    for round in 0..8 {
        let fresh = strangers(round * 10_000..(round + 1) * 10_000);
        let set = Cluster::set(1000 + u64::from(round), &fresh);
        taken += u32::from(node.set_validators(set).await.is_ok());
    }
    assert_eq!(taken, 4, "a node remembers every key that it was ever given");
}

#[tokio::test]
async fn a_stalled_disk_holds_few_blocks_is_reported_and_catches_up() {
    const BLOCK_BYTES: usize = 1_500_000;
    let cluster = Cluster::new(3);
    let controls = Arc::new(Controls::default());
    let _release = Release(controls.clone());
    let builder = |index| cluster.builder(index).max_block_bytes(BLOCK_BYTES as u64);
    let disk = Controlled(Directory::new(cluster.data_dir(2)).unwrap(), controls.clone());
    let for_engine = controls.clone();
    let slow = builder(2).disk(Arc::new(disk));
    let slow = slow.wrap_engine(|swarm| Box::new(Controlled(swarm, for_engine)));
    let nodes = [builder(0), builder(1), slow].map(|builder| builder.start().unwrap());
    ready(&nodes).await;
    let slow = &nodes[2];

    controls.syncs_hang.store(true, SeqCst);
    let mut roots = Vec::new();
    for slot in (0..18).filter(|slot| slot % 3 != 2) {
        advance(&nodes, slot).await;
        let bytes = block(slot as u8, BLOCK_BYTES);
        let root = nodes[slot as usize % 3].publish(slot, bytes.clone()).await.unwrap().root();
        assert_everywhere(&nodes, root, &bytes).await;
        roots.push(root);
    }
    assert!(controls.saves.load(SeqCst) <= 4, "each save keeps its block in memory");
    eventually(async || !slow.status().await.unwrap().swarm.ready).await;
    let status = slow.status().await.unwrap();
    assert!(status.store.fault.unwrap().contains("too slow"));
    assert!(status.counters.dropped["unsaved"] > 0);
    assert!(slow.metrics().await.unwrap().contains("swell_store_healthy 0"));
    assert!(roots.iter().all(|&root| slow.custody(root).unwrap().is_empty()));

    controls.syncs_hang.store(false, SeqCst);
    eventually(async || roots.iter().all(|&root| !slow.custody(root).unwrap().is_empty())).await;
    ready(&nodes).await;
    eventually(async || slow.status().await.unwrap().store.fault.is_none()).await;
}

#[test]
fn settings_out_of_range_are_refused() {
    let cluster = Cluster::new(1);
    let mistakes: [fn(Builder) -> Builder; 8] = [
        |builder| builder.slot_duration(Duration::ZERO),
        |builder| builder.slot_duration(Duration::MAX).genesis_unix_ms(0),
        |builder| builder.tick(Duration::MAX),
        |builder| builder.slot(u64::MAX),
        |builder| builder.coding_threads(5000),
        |builder| builder.clock(Clock::stretched(0.0)),
        |builder| builder.clock(Clock::stretched(-1.0)),
        |builder| builder.clock(Clock::stretched(f64::NAN)),
    ];
    for mistake in mistakes {
        let refusal = mistake(cluster.builder(0)).start().map(drop).unwrap_err().to_string();
        assert!(refusal.contains("out of range"), "{refusal}");
    }
}

#[tokio::test]
async fn a_deletion_that_waits_for_the_disk_takes_nothing_that_a_later_jump_has_passed() {
    let (cluster, bytes) = (Cluster::new(1), block(1, 20_000));
    let controls = Arc::new(Controls::default());
    let _release = Release(controls.clone());
    let disk = Controlled(Directory::new(cluster.data_dir(0)).unwrap(), controls.clone());
    let builder = || cluster.builder(0).retained_slots(100);
    let node = builder().disk(Arc::new(disk)).start().unwrap();
    let root = node.publish(0, bytes.clone()).await.unwrap().root();
    eventually(async || !so_far(node.custody(root)).is_empty()).await;

    controls.syncs_hang.store(true, SeqCst);
    let supplier = node.clone();
    let supply = tokio::spawn(async move { supplier.supply(block(2, 1000)).await });
    eventually(async || controls.hanging_syncs.load(SeqCst) > 0).await;
    for slot in [1, 1_000_000] {
        node.advance_slot(slot).await.unwrap();
        node.status().await.unwrap();
    }
    controls.syncs_hang.store(false, SeqCst);
    supply.await.unwrap().unwrap();
    node.supply(block(3, 1000)).await.unwrap();
    node.shutdown().await;

    let node = builder().slot(2).start().unwrap();
    assert!(!node.custody(root).unwrap().is_empty(), "one wrong call has destroyed it");
    assert!(node.get(root, PATIENCE).await.unwrap() == Outcome::Available(bytes));
}

#[tokio::test]
async fn the_time_that_a_supplied_block_waits_for_the_disk_is_not_taken_from_its_lease() {
    let Holder { node, controls, _release, _cluster: cluster, .. } = holder().await;
    controls.syncs_hang.store(true, SeqCst);
    let supplier = node.clone();
    let supply = tokio::spawn(async move { supplier.supply(block(2, 1000)).await });
    eventually(async || controls.hanging_syncs.load(SeqCst) > 0).await;
    // Its deletion waits for that save, and the notes of the time that passes wait behind it.
    node.advance_slot(11).await.unwrap();
    tokio::time::sleep(Duration::from_secs(6)).await;
    let released_at = Instant::now();
    controls.syncs_hang.store(false, SeqCst);
    let root = supply.await.unwrap().unwrap();
    node.shutdown().await;
    let kept_for = released_at.elapsed();

    let for_engine = controls.clone();
    let builder = cluster.builder(0).slot(11);
    let node = builder.wrap_engine(|swarm| Box::new(Controlled(swarm, for_engine))).start();
    node.unwrap().shutdown().await;
    let (_, age) = *controls.ages.lock().unwrap().iter().find(|it| it.0 == root).unwrap();
    assert!(age < kept_for + Duration::from_secs(1), "{age:?} old after {kept_for:?}");
}

/// A lock that takes its time to go.
#[derive(Debug)]
struct Lingering<T>(T);

impl<T> Drop for Lingering<T> {
    fn drop(&mut self) {
        std::thread::sleep(Duration::from_millis(300));
    }
}

#[tokio::test]
async fn the_directory_is_free_after_a_shutdown_though_a_worker_was_the_last_to_use_it() {
    let (cluster, controls) = (Cluster::new(1), Arc::<Controls>::default());
    let _release = Release(controls.clone());
    controls.lock_lingers.store(true, SeqCst);
    let disk = Controlled(Directory::new(cluster.data_dir(0)).unwrap(), controls.clone());
    let node = cluster.builder(0).disk(Arc::new(disk)).start().unwrap();
    controls.syncs_hang.store(true, SeqCst);
    let release = async {
        eventually(async || controls.hanging_syncs.load(SeqCst) > 0).await;
        tokio::join!(node.shutdown(), async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            controls.syncs_hang.store(false, SeqCst);
        });
        cluster.builder(0).start().map(drop)
    };
    tokio::join!(node.supply(block(1, 1000)), release).1.unwrap();
}

/// Polls a call once, and keeps it, as a buffered stream does while the loop's body runs.
fn begun(call: impl Future) -> impl Sized {
    let mut call = Box::pin(tokio::task::unconstrained(call));
    call.as_mut().now_or_never();
    call
}

#[tokio::test]
async fn calls_that_are_kept_and_not_polled_leave_the_network_thread_to_others() {
    let Holder { node, controls, root, bytes, .. } = &holder().await;
    controls.network_hangs.store(true, SeqCst);
    assert!(node.get(absent(0), Duration::ZERO).await.is_err());
    let _kept = Vec::from_iter((0..2000).map(|_| begun(node.explain_slot(0))));
    controls.network_hangs.store(false, SeqCst);
    let answer = tokio::time::timeout(PATIENCE, node.verdict(*root)).await.expect("it is stuck");
    assert!(matches!(answer, Ok(Answer::Available(found)) if found == bytes));
}

#[tokio::test]
async fn gets_that_are_kept_and_not_polled_give_up_their_places() {
    let Holder { node, .. } = &holder().await;
    let (mut kept, bytes) = (Vec::new(), block(2, 20_000));
    let first = swell_codec::encode(bytes.clone()).unwrap().commitment().root();
    for root in std::iter::once(first).chain((1..3100).map(absent)) {
        kept.push(Box::pin(tokio::task::unconstrained(node.get(root, Duration::MAX))));
        kept.last_mut().unwrap().now_or_never();
        node.explain_slot(0).await.unwrap();
    }
    eventually(async || node.get(absent(5000), Duration::ZERO).await.is_ok()).await;
    node.supply(bytes.clone()).await.unwrap();
    assert!(kept.swap_remove(0).await.unwrap() == Outcome::Available(bytes));
}

#[tokio::test]
async fn calls_that_are_kept_and_not_polled_leave_the_blocking_jobs_to_others() {
    let Holder { node, root, _cluster: cluster, .. } = &holder().await;
    let index = node.custody(*root).unwrap().iter().next().unwrap();
    let set = Cluster::set(20, &cluster.validators);
    let calls = || {
        [
            node.publish(10, "a block").map(|it| it.is_ok()).boxed(),
            node.supply("an old block").map(|it| it.is_ok()).boxed(),
            node.set_validators(set.clone()).map(|it| it.is_ok()).boxed(),
            node.known(["an item that the chain has"]).map(|it| it.is_ok()).boxed(),
            node.chunk(*root, index).map(|it| it.is_ok()).boxed(),
            node.metrics().map(|it| it.is_ok()).boxed(),
        ]
    };
    let _kept = Vec::from_iter((0..10).flat_map(|_| calls()).map(begun));
    for (kind, call) in calls().into_iter().enumerate() {
        assert_eq!(tokio::time::timeout(PATIENCE, call).await, Ok(true), "call {kind}");
    }
}

#[tokio::test]
async fn a_node_that_is_stopping_begins_no_further_read() {
    let Holder { node, controls, root, .. } = &holder().await;
    let index = node.custody(*root).unwrap().iter().next().unwrap();
    controls.reads_hang.store(true, SeqCst);
    let stop = async {
        eventually(async || controls.hanging_reads.load(SeqCst) > 0).await;
        tokio::join!(node.shutdown(), async {
            let late = node.chunk(*root, index).await;
            controls.reads_hang.store(false, SeqCst);
            assert!(matches!(late, Err(swell_node::Error::Stopped)), "{:?}", late.err());
        })
    };
    tokio::join!(node.chunk(*root, index), stop).0.unwrap();
}
