//! Nodes whose disks refuse reads, writes or syncs for a while, at the start or later.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use swell_node::{Error, Node, Outcome, Root, Slot, Turns};
use swell_protocol::{Header, ToSave};
use swell_store::{Directory, Disk, File, Lock};

use crate::common::{Cluster, PATIENCE, advance, block, eventually, key, ready, so_far};
use crate::rig::Store;

/// Which call fails, for the files whose names end how.
type Refusal = Arc<Mutex<Option<(&'static str, &'static str)>>>;

#[derive(Debug)]
struct Refusing<T>(T, String, Refusal);

impl<T> Refusing<T> {
    fn allow(&self, call: &str) -> io::Result<()> {
        match *self.2.lock().unwrap() {
            Some((calls, suffix))
                if calls.split(" or ").any(|it| it == call) && self.1.ends_with(suffix) =>
            {
                Err(io::Error::other("input/output error"))
            }
            _ => Ok(()),
        }
    }
}

impl Disk for Refusing<Directory> {
    fn lock(&self) -> io::Result<Lock> {
        self.0.lock()
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.allow("list").and_then(|()| self.0.list())
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Refusing(self.0.open(name)?, name.into(), self.2.clone())))
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Refusing((), name.into(), self.2.clone()).allow("create")?;
        Ok(Box::new(Refusing(self.0.create(name)?, name.into(), self.2.clone())))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        Refusing((), name.into(), self.2.clone()).allow("change")?;
        self.0.remove(name)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

impl File for Refusing<Box<dyn File>> {
    fn bytes(&self) -> io::Result<u64> {
        self.0.bytes()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.meet();
        self.allow("read")?;
        // Manifests are shorter than this.
        self.allow(if buffer.len() > 300 { "read chunks" } else { "" })?;
        self.0.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.allow("change")?;
        self.allow("write").and_then(|()| self.0.write_at(offset, bytes))
    }
    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.0.truncate(bytes)
    }
    fn sync(&self) -> io::Result<()> {
        if self.allow("note a sync").is_err() {
            *self.2.lock().unwrap() = None;
        }
        self.allow("sync until a read")?;
        self.allow("sync").and_then(|()| self.0.sync())
    }
}

impl<T> Refusing<T> {
    /// Has a read wait until a retry has synced its file, and begun to scan it. That then waits in turn.
    fn meet(&self) {
        let is_retry = std::thread::current().name() == Some("swell-retrier");
        let steps = ["sync until a read", "until a scan", "until the end"];
        let [from, to] = [steps[usize::from(is_retry)], steps[usize::from(is_retry) + 1]];
        if self.allow(from).is_err() {
            *self.2.lock().unwrap() = Some((to, ".custody"));
            while self.allow(to).is_err() {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
}

/// Starts node 0 on a disk that refuses this, until it is told otherwise.
fn start(cluster: &Cluster, refused: Option<(&'static str, &'static str)>) -> (Node, Refusal) {
    let refusal = Arc::new(Mutex::new(refused));
    let directory = Directory::new(cluster.data_dir(0)).unwrap();
    let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
    (cluster.builder(0).disk(disk).start().unwrap(), refusal)
}

async fn fault(node: &Node) -> Option<String> {
    node.status().await.unwrap().store.fault
}

/// True if a node lists this header's block. One that has heard no peer cannot say that it is the root's latest.
async fn has_header(node: &Node, header: swell_protocol::Header) -> bool {
    let blocks = node.slot_blocks(header.slot).await.unwrap().unwrap().blocks;
    blocks.iter().map(|it| (it.proposer, it.root)).eq([(header.proposer, header.id().root)])
}

/// Waits until all is read, and the node has a header of `root`.
async fn wait_until_read(node: &Node, root: Root) {
    let has_header = async || match node.header(root).await {
        Err(Error::Unreadable | Error::CatchingUp(_)) => false,
        header => header.unwrap().is_some(),
    };
    eventually(async || has_header().await && fault(node).await.is_none()).await;
}

/// Two stopped nodes, of which node 0 alone has node 1's block of slot 1.
async fn only_holder() -> (Cluster, Root, Bytes) {
    let (cluster, bytes) = (Cluster::new(2), block(1, 200_000));
    let nodes = cluster.start().await;
    advance(&nodes, 1).await;
    let publication = nodes[1].publish(1, bytes.clone()).await.unwrap();
    let root = publication.root();
    publication.dispersed(PATIENCE).await.unwrap();
    for node in nodes {
        node.shutdown().await;
    }
    std::fs::remove_dir_all(cluster.data_dir(1)).unwrap();
    (cluster, root, bytes)
}

#[tokio::test]
async fn custody_that_is_unread_at_the_start_is_never_missing_and_is_served_once_it_is_read() {
    for refused in [("list", ""), ("read", ""), ("read", ".custody"), ("read chunks", ".custody")] {
        let (cluster, root, bytes) = only_holder().await;
        let (holder, refusal) = start(&cluster, Some(refused));
        holder.advance_slot(10).await.unwrap();
        assert!(holder.get(root, Duration::ZERO).await.unwrap_err().is_transient());
        assert!(holder.chunk(root, 0).await.unwrap_err().is_transient());
        assert!(fault(&holder).await.is_some());
        let listed = holder.custody(root);
        assert!(listed.map_or_else(|it| it.is_transient(), |it| !it.is_empty()), "{refused:?}");

        *refusal.lock().unwrap() = None;
        let asker = cluster.builder(1).slot(10).start().unwrap();
        let outcome = asker.get(root, PATIENCE).await.unwrap();
        assert!(outcome == Outcome::Available(bytes), "{refused:?}");
        eventually(async || fault(&holder).await.is_none()).await;
    }
}

#[tokio::test]
async fn a_chunk_that_is_read_while_its_file_is_scanned_again_is_not_called_missing() {
    let cluster = Cluster::new(1);
    let (node, _) = start(&cluster, None);
    let root = node.supply(block(1, 1000)).await.unwrap();
    node.shutdown().await;
    let (node, refusal) = start(&cluster, Some(("sync", ".custody")));
    *refusal.lock().unwrap() = Some(("sync until a read", ".custody"));
    let chunk = node.chunk(root, 0).await;
    *refusal.lock().unwrap() = None;
    assert!(!matches!(chunk, Ok(None)));
}

#[tokio::test]
async fn a_peer_whose_custody_is_unread_does_not_clear_a_wiped_node_to_sign_again() {
    let cluster = Cluster::new(2);
    let nodes = cluster.start().await;
    let root = nodes[1].publish(1, block(1, 1000)).await.unwrap().root();
    eventually(async || !so_far(nodes[0].custody(root)).is_empty()).await;
    for node in nodes {
        node.shutdown().await;
    }
    std::fs::remove_dir_all(cluster.data_dir(1)).unwrap();
    let (_holder, refusal) = start(&cluster, Some(("read", ".custody")));
    let wiped = cluster.builder(1).start().unwrap();
    let publish = async || wiped.publish(1, block(2, 1000)).await.expect_err("it signs again");
    assert!(publish().await.is_transient());
    *refusal.lock().unwrap() = None;
    eventually(async || !publish().await.is_transient()).await;
}

#[tokio::test]
async fn a_supplied_block_is_served_again_after_failed_reads() {
    let (cluster, bytes) = (Cluster::new(2), block(1, 200_000));
    let (holder, refusal) = start(&cluster, None);
    let asker = cluster.builder(1).start().unwrap();
    let root = holder.supply(bytes.clone()).await.unwrap();
    *refusal.lock().unwrap() = Some(("read", ".custody"));
    eventually(async || {
        asker.get(root, Duration::from_millis(100)).await.ok();
        holder.status().await.unwrap().store.failed_reads > 0
    })
    .await;
    for index in holder.custody(root).unwrap().iter() {
        holder.chunk(root, index).await.unwrap_err();
    }
    *refusal.lock().unwrap() = None;
    assert!(asker.get(root, PATIENCE).await.unwrap() == Outcome::Available(bytes));
}

#[tokio::test]
async fn a_supplied_block_that_the_disk_refuses_still_reaches_the_peer_that_wants_it() {
    let (cluster, bytes) = (Cluster::new(2), block(1, 200_000));
    let root = swell_codec::encode(bytes.clone()).unwrap().commitment().root();
    let (holder, refusal) = start(&cluster, None);
    *refusal.lock().unwrap() = Some(("write", ".custody"));
    let (mut events, asker) = (holder.events(), cluster.builder(1).start().unwrap());
    let chain = async {
        crate::common::next_named(&mut events, "wanted").await;
        holder.supply(bytes.clone()).await
    };
    let (supplied, outcome) = tokio::join!(chain, asker.get(root, PATIENCE));
    assert!(matches!(supplied, Err(Error::NotSaved(_))));
    assert!(outcome.unwrap() == Outcome::Available(bytes));
}

#[tokio::test]
async fn custody_that_cannot_be_synced_at_the_start_is_served_and_not_signed_for() {
    let (cluster, root, bytes) = only_holder().await;
    let (holder, refusal) = start(&cluster, Some(("sync", ".custody")));
    let nodes = [holder, cluster.builder(1).slot(1).start().unwrap()];
    assert!(nodes[1].get(root, PATIENCE).await.unwrap() == Outcome::Available(bytes.clone()));
    ready(&nodes[1..]).await;
    let publish = async || nodes[1].publish(1, bytes.clone()).await.unwrap();
    let certificate = publish().await.dispersed(Duration::from_secs(1)).await;
    assert!(matches!(certificate, Err(Error::NotDispersed)));
    assert!(nodes[0].custody(root).unwrap_err().is_transient() && fault(&nodes[0]).await.is_some());

    *refusal.lock().unwrap() = None;
    publish().await.dispersed(PATIENCE).await.unwrap();
}

async fn give(node: &Node, cluster: &Cluster, first_slot: Slot) -> Result<(), Error> {
    node.set_validators(Cluster::set(first_slot, &cluster.validators)).await
}

async fn known(node: &Node) -> Vec<Slot> {
    node.status().await.unwrap().roster.epochs.iter().map(|epoch| epoch.first_slot).collect()
}

async fn known_after_restart(node: Node, cluster: &Cluster) -> Vec<Slot> {
    node.shutdown().await;
    known(&cluster.builder(0).start().unwrap()).await
}

#[tokio::test]
async fn a_set_is_confirmed_only_once_those_before_it_are_on_disk() {
    for call in ["write", "sync"] {
        let cluster = Cluster::new(1);
        let (node, refusal) = start(&cluster, Some((call, "10.epoch")));
        assert!(matches!(give(&node, &cluster, 10).await, Err(Error::EpochNotKept(_))));
        *refusal.lock().unwrap() = None;
        give(&node, &cluster, 20).await.unwrap();
        assert_eq!(known_after_restart(node, &cluster).await, [0, 10, 20]);
    }
}

#[tokio::test]
async fn a_set_that_a_false_clock_has_passed_before_it_was_written_leaves_no_gap() {
    const SLOT_MS: u64 = 600_000;
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let genesis = swell_node::unix_ms();
    let builder = || {
        let builder = cluster.builder(0).slot_duration(Duration::from_millis(SLOT_MS));
        builder.genesis_unix_ms(genesis).clock(clock.clone())
    };
    let refusal = Refusal::default();
    let directory = Directory::new(cluster.data_dir(0)).unwrap();
    let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
    clock.set_skew_ms(1_000_000 * SLOT_MS as i64);
    let node = builder().disk(disk).start().unwrap();
    give(&node, &cluster, 100).await.unwrap();
    *refusal.lock().unwrap() = Some(("list", ""));
    for first_slot in [110, 130] {
        assert!(matches!(give(&node, &cluster, first_slot).await, Err(Error::EpochNotKept(_))));
    }
    clock.skip_ms(120 * SLOT_MS);
    eventually(async || known(&node).await == [130]).await;
    *refusal.lock().unwrap() = None;
    give(&node, &cluster, 140).await.unwrap();
    node.shutdown().await;
    clock.set_skew_ms(0);
    assert_eq!(known(&builder().start().unwrap()).await, [0, 100, 110, 130, 140]);
}

#[tokio::test]
async fn a_call_that_is_cancelled_leaves_no_gap_in_the_sets() {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).start().unwrap();
    // It is polled once, which posts its errand, and is dropped.
    tokio::select! {
        biased;
        _ = give(&node, &cluster, 10) => {}
        () = std::future::ready(()) => {}
    }
    give(&node, &cluster, 20).await.unwrap();
    let before = known(&node).await;
    assert_eq!(known_after_restart(node, &cluster).await, before);
}

/// A stopped node that was given the sets of slots 10, 20 and 30.
async fn with_three_sets() -> Cluster {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).start().unwrap();
    for first_slot in [10, 20, 30] {
        give(&node, &cluster, first_slot).await.unwrap();
    }
    node.shutdown().await;
    cluster
}

#[tokio::test]
async fn sets_that_are_unread_at_the_start_come_into_use_once_they_are_read() {
    for refused in [("list", ""), ("read", "20.epoch")] {
        let cluster = with_three_sets().await;
        let (node, refusal) = start(&cluster, Some(refused));
        // Without the list, it cannot tell whether that one is in order.
        match give(&node, &cluster, 25).await.unwrap_err() {
            Error::EpochOrder(30) => assert_eq!(refused.0, "read"),
            error => assert!(error.is_transient() && refused.0 == "list"),
        }
        // A set that is unread is on disk, and so does not hold back a later one.
        let mut sets = vec![0, 10, 20, 30];
        match give(&node, &cluster, 40).await {
            Ok(()) if refused.0 == "read" => sets.push(40),
            outcome => assert!(outcome.unwrap_err().is_transient() && refused.0 == "list"),
        }
        assert!(fault(&node).await.is_some());
        *refusal.lock().unwrap() = None;
        eventually(async || known(&node).await == sets).await;
        eventually(async || fault(&node).await.is_none()).await;
        assert_eq!(known_after_restart(node, &cluster).await, sets);
    }
}

#[tokio::test]
async fn sets_that_an_earlier_build_deleted_are_a_gap_though_the_first_start_cannot_list_them() {
    for restarts in [false, true] {
        let cluster = with_three_sets().await;
        let (node, _) = start(&cluster, None);
        node.advance_slot(300).await.unwrap();
        node.publish(300, block(1, 1000)).await.unwrap();
        node.shutdown().await;
        for name in ["0.epoch", "10.epoch", "10.given", "slots"] {
            std::fs::remove_file(cluster.data_dir(0).join(name)).unwrap();
        }
        let (mut node, refusal) = start(&cluster, Some(("list", "")));
        *refusal.lock().unwrap() = None;
        eventually(async || fault(&node).await.is_none()).await;
        if restarts {
            node.shutdown().await;
            node = start(&cluster, None).0;
        }
        node.advance_slot(15).await.unwrap();
        let signed =
            tokio::time::timeout(Duration::from_millis(500), node.publish(15, block(2, 1000)));
        assert!(!signed.await.is_ok_and(|it| it.is_ok()), "it signs by the wrong set");
        eventually(async || fault(&node).await.is_some_and(|it| it.contains("were deleted"))).await;
        node.advance_slot(20).await.unwrap();
        eventually(async || node.publish(20, block(2, 1000)).await.is_ok()).await;
    }
}

/// A false jump is undone by a process that is refused this call on `slots`. The next is told a false slot
/// again, and runs for a third of a retention. Says whether a restart then heeds the right slot.
async fn undoes_a_second_jump(call: &'static str) -> bool {
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let mut reached = 0;
    for (slots, seconds) in
        [(&[140, 1_000_000][..], 500), (&[141], 0), (&[1_000_001], 200), (&[142], 0)]
    {
        let refusal = Arc::new(Mutex::new((slots == [141]).then_some((call, "slots"))));
        let disk = Refusing(Directory::new(cluster.data_dir(0)).unwrap(), String::new(), refusal);
        let builder = cluster.builder(0).slot_duration(Duration::from_secs(6)).retained_slots(100);
        let node = builder.clock(clock.clone()).disk(Arc::new(disk)).start().unwrap();
        for &slot in slots {
            node.advance_slot(slot).await.unwrap();
            reached = node.status().await.unwrap().swarm.slot;
            if slot != 142 {
                let root = node.publish(slot, slot.to_le_bytes().to_vec()).await.unwrap().root();
                eventually(async || !so_far(node.custody(root)).is_empty()).await;
            }
        }
        clock.skip_ms(seconds * 1000);
        node.shutdown().await;
    }
    reached == 142
}

#[tokio::test]
async fn a_record_that_cannot_be_written_does_not_shorten_the_time_to_undo_the_next_jump() {
    assert!(undoes_a_second_jump("write").await);
}

#[tokio::test]
async fn nor_does_one_that_cannot_be_deleted_either() {
    assert!(undoes_a_second_jump("change").await, "it ignores the right slot");
}

#[tokio::test]
async fn nor_does_a_disk_that_makes_no_file_either() {
    assert!(undoes_a_second_jump("change or create").await, "it ignores the right slot");
}

#[tokio::test]
async fn a_node_with_early_sets_and_no_record_signs_once_its_disk_answers() {
    let refusals = [("list", ""), ("read", "guard"), ("sync", "guard"), ("write", "slots")];
    for refused in refusals {
        let cluster = with_three_sets().await;
        // A new disk may have noted there that it is new.
        std::fs::remove_file(cluster.data_dir(0).join("slots")).ok();
        assert!(!cluster.data_dir(0).join("slots").exists());
        start(&cluster, Some(refused)).0.shutdown().await;
        let (node, refusal) = start(&cluster, Some(refused));
        node.advance_slot(5).await.unwrap();
        *refusal.lock().unwrap() = None;
        eventually(async || node.publish(5, block(1, 1000)).await.is_ok()).await;
        node.shutdown().await;
        start(&cluster, None).0.publish(6, block(2, 1000)).await.unwrap();
    }
}

#[tokio::test]
async fn without_its_record_a_node_that_has_undone_a_jump_doubts_no_set() {
    let cluster = Cluster::new(1);
    let node = start(&cluster, None).0;
    give(&node, &cluster, 500).await.unwrap();
    node.advance_slot(1_000_000).await.unwrap();
    let root = node.publish(1_000_000, block(1, 1000)).await.unwrap().root();
    eventually(async || !so_far(node.custody(root)).is_empty()).await;
    node.shutdown().await;
    let node = start(&cluster, Some(("write", "slots"))).0;
    node.advance_slot(141).await.unwrap();
    node.publish(141, block(2, 1000)).await.unwrap();
    node.shutdown().await;
    let node = start(&cluster, None).0;
    node.advance_slot(142).await.unwrap();
    let doubts = fault(&node).await.is_some_and(|it| it.contains("were deleted"));
    assert!(!doubts, "it doubts sets that it never had");
}

#[tokio::test]
async fn a_start_syncs_the_sets_that_it_is_about_to_use() {
    let cluster = with_three_sets().await;
    let (_node, refusal) = start(&cluster, Some(("note a sync", "10.epoch")));
    assert_eq!(*refusal.lock().unwrap(), None);
}

#[tokio::test]
async fn a_set_whose_file_cannot_be_synced_gets_a_spare_only_when_a_call_needs_that() {
    let cluster = with_three_sets().await;
    let (node, _) = start(&cluster, Some(("sync", "10.epoch")));
    let has_spare = || cluster.data_dir(0).join("10.spare.epoch").exists();
    assert!(!has_spare());
    give(&node, &cluster, 40).await.unwrap();
    assert!(has_spare());
}

#[tokio::test]
async fn a_write_that_met_an_unlisted_directory_leaves_no_fault_once_that_is_listed() {
    let cluster = with_three_sets().await;
    let (node, refusal) = start(&cluster, Some(("list", "")));
    node.supply(block(1, 1000)).await.unwrap_err();
    *refusal.lock().unwrap() = None;
    eventually(async || fault(&node).await.is_none()).await;
}

#[tokio::test]
async fn a_set_of_the_builder_is_written_as_soon_as_the_disk_takes_it() {
    let cluster = Cluster::new(1);
    let refusal = Arc::new(Mutex::new(Some(("write", "10.epoch"))));
    let disk =
        Refusing(Directory::new(cluster.data_dir(0)).unwrap(), String::new(), refusal.clone());
    let builder = cluster.builder(0).then(Cluster::set(10, &cluster.validators));
    let node = builder.disk(Arc::new(disk)).start().unwrap();
    assert!(fault(&node).await.is_some_and(|it| it.contains("cannot write")));
    *refusal.lock().unwrap() = None;
    eventually(async || fault(&node).await.is_none()).await;
    assert_eq!(known_after_restart(node, &cluster).await, [0, 10]);
}

#[tokio::test]
async fn a_set_that_is_unread_at_the_start_is_not_replaced_by_the_builders() {
    for refused in [("list", ""), ("read", "20.epoch")] {
        let cluster = with_three_sets().await;
        let refusal = Arc::new(Mutex::new(Some(refused)));
        let directory = Directory::new(cluster.data_dir(0)).unwrap();
        let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
        let other =
            swell_node::ValidatorSet { seed: [9; 32], ..Cluster::set(20, &cluster.validators) };
        let node = cluster.builder(0).then(other).disk(disk).start().unwrap();
        *refusal.lock().unwrap() = None;
        eventually(async || fault(&node).await.is_some_and(|it| it.contains("conflict"))).await;
        give(&node, &cluster, 40).await.unwrap();
        node.shutdown().await;
        give(&start(&cluster, None).0, &cluster, 20).await.unwrap();
    }
}

#[tokio::test]
async fn a_set_that_is_damaged_hides_none_that_is_confirmed_later() {
    for (given, expected) in [(20, [0, 10, 20, 30]), (40, [0, 10, 30, 40])] {
        let cluster = with_three_sets().await;
        std::fs::write(cluster.data_dir(0).join("20.epoch"), "").unwrap();
        let node = cluster.builder(0).start().unwrap();
        give(&node, &cluster, given).await.unwrap();
        assert_eq!(known(&node).await, expected);
        assert_eq!(known_after_restart(node, &cluster).await, expected);
    }
}

#[tokio::test]
async fn a_damaged_set_that_the_builder_has_or_that_has_expired_hides_nothing() {
    let cluster = with_three_sets().await;
    std::fs::write(cluster.data_dir(0).join("10.epoch"), "").unwrap();
    let node = cluster.builder(0).then(Cluster::set(10, &cluster.validators)).start().unwrap();
    assert_eq!(known(&node).await, [0, 10, 20, 30]);
    node.shutdown().await;
    let node = cluster.builder(0).slot(1_000).start().unwrap();
    assert_eq!(known(&node).await.last(), Some(&30));
}

#[tokio::test]
async fn the_sets_of_a_deleted_directory_are_written_again_with_the_next() {
    let cluster = with_three_sets().await;
    let node = cluster.builder(0).start().unwrap();
    give(&node, &cluster, 30).await.unwrap();
    // The node may make a file in it while it is being emptied.
    while let Err(error) = std::fs::remove_dir_all(cluster.data_dir(0)) {
        assert_eq!(error.kind(), io::ErrorKind::DirectoryNotEmpty);
    }
    node.advance_slot(1).await.unwrap();
    eventually(async || give(&node, &cluster, 40).await.is_ok()).await;
    assert_eq!(known_after_restart(node, &cluster).await, [0, 10, 20, 30, 40]);
}

#[tokio::test]
async fn a_node_neither_signs_nor_says_missing_in_the_slots_of_a_set_that_is_unread() {
    let cluster = with_three_sets().await;
    let (node, refusal) = start(&cluster, Some(("read", "20.epoch")));
    node.advance_slot(20).await.unwrap();
    let unknown = node.get(Root::from_bytes([9; 32]), Duration::ZERO).await;
    assert!(unknown.unwrap_err().is_transient());
    let refused = node.publish(20, "a block").await;
    assert!(matches!(refused, Err(Error::Refused(swell_node::PublishError::CatchingUp))));
    *refusal.lock().unwrap() = None;
    eventually(async || node.publish(20, "a block").await.is_ok()).await;
}

#[tokio::test]
async fn no_name_is_called_wrong_while_the_set_of_its_slot_is_unread() {
    for refused in [("list", ""), ("read", "20.epoch")] {
        let cluster = Cluster::new(1);
        let node = cluster.builder(0).start().unwrap();
        node.set_validators(Cluster::set(20, &cluster.validators).taking(Turns::Told))
            .await
            .unwrap();
        node.shutdown().await;
        let (node, refusal) = start(&cluster, Some(refused));
        node.advance_slot(20).await.unwrap();
        let own = cluster.validators[0].key;
        // The schedule of the set before it agrees with the second.
        for name in [key(7).public(), own] {
            assert!(node.set_proposer(21, name).await.unwrap_err().is_transient());
        }
        *refusal.lock().unwrap() = None;
        eventually(async || known(&node).await == [0, 20]).await;
        let refused = node.set_proposer(21, key(7).public()).await;
        assert!(matches!(refused, Err(Error::NotProposer(_))));
        node.set_proposer(21, own).await.unwrap();
    }
}

#[tokio::test]
async fn a_follower_starts_though_only_an_unread_set_has_its_upstream() {
    let cluster = Cluster::new(3);
    let follower = || {
        let upstream = format!("{}", cluster.validators[2].key).parse().unwrap();
        cluster.builder_for(0, &cluster.validators[1..2]).follow([upstream])
    };
    let set = Cluster::set(10, &cluster.validators[1..]);
    let node = follower().then(set.clone()).start().unwrap();
    node.set_validators(set).await.unwrap();
    node.shutdown().await;
    let refusal = Arc::new(Mutex::new(Some(("read", "10.epoch"))));
    let disk = Refusing(Directory::new(cluster.data_dir(0)).unwrap(), String::new(), refusal);
    follower().disk(Arc::new(disk)).start().unwrap();
}

#[tokio::test]
async fn a_node_does_not_sign_in_the_slots_of_a_set_that_is_damaged_or_was_skipped() {
    let cluster = with_three_sets().await;
    std::fs::write(cluster.data_dir(0).join("20.epoch"), "").unwrap();
    let is_refused = async |node: &Node| {
        node.advance_slot(29).await.unwrap();
        let refused = node.publish(29, "a block").await;
        matches!(refused, Err(Error::Refused(swell_node::PublishError::CatchingUp)))
    };
    let node = cluster.builder(0).start().unwrap();
    assert!(is_refused(&node).await);
    give(&node, &cluster, 40).await.unwrap();
    assert!(is_refused(&node).await);
    node.shutdown().await;
    let node = cluster.builder(0).start().unwrap();
    assert!(is_refused(&node).await && fault(&node).await.is_some());
    node.advance_slot(30).await.unwrap();
    node.publish(30, "a block").await.unwrap();
    // Its blocks are still retained, and this node could not tell their headers.
    let unknown = node.get(Root::from_bytes([9; 32]), Duration::ZERO).await;
    assert!(unknown.unwrap_err().is_transient() && fault(&node).await.is_some());
    give(&node, &cluster, 20).await.unwrap();
    node.publish(29, "another").await.unwrap();
    assert_eq!(fault(&node).await, None);
}

#[tokio::test]
async fn a_set_that_is_skipped_stays_a_gap_though_its_file_cannot_be_synced() {
    let cluster = with_three_sets().await;
    std::fs::write(cluster.data_dir(0).join("20.epoch"), "").unwrap();
    let (node, _) = start(&cluster, Some(("sync", "20.epoch")));
    give(&node, &cluster, 40).await.unwrap();
    node.shutdown().await;
    let node = cluster.builder(0).start().unwrap();
    node.advance_slot(29).await.unwrap();
    assert_eq!(known(&node).await, [0, 10, 30, 40]);
    assert!(node.publish(29, "a block").await.is_err(), "it signs by the wrong set");
}

#[tokio::test]
async fn custody_that_is_partly_unread_is_listed_whole_or_not_at_all() {
    let (cluster, chain) = (Cluster::new(2), swell_protocol::ChainId::named("test"));
    let encoded = swell_codec::encode(block(1, 200_000)).unwrap();
    let header = swell_protocol::Header::sign(&chain, &key(0), 0, encoded.commitment());
    // Each start begins a segment.
    for indexes in [0..8, 8..16] {
        let disk = Arc::new(Directory::new(cluster.data_dir(0)).unwrap());
        let store = Store::open(disk, &chain, &key(0), Default::default()).unwrap();
        let pieces = swell_codec::Pieces::from_iter(indexes.map(|index| encoded.chunk(index)));
        store.save(&header, pieces).unwrap();
    }
    let count = async |refused| {
        let (node, _) = start(&cluster, refused);
        let listed = node.custody(header.id().root);
        node.shutdown().await;
        listed.ok().map(|chunks| chunks.len())
    };
    assert_eq!(count(None).await, Some(16));
    let listed = count(Some(("read", "000000000000.custody"))).await;
    assert!(listed.is_none_or(|count| count == 16), "it lists only a part: {listed:?}");
}

#[tokio::test]
async fn a_wrong_key_stops_once_the_directory_can_be_read() {
    let (cluster, ..) = only_holder().await;
    let refusal = Arc::new(Mutex::new(Some(("read", ""))));
    let directory = Directory::new(cluster.data_dir(0)).unwrap();
    let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
    let node = cluster.builder(1).disk(disk).start().unwrap();
    *refusal.lock().unwrap() = None;
    tokio::time::timeout(PATIENCE, node.stopped()).await.expect("it runs on");
    assert!(node.take_refusal().unwrap().to_string().contains(&key(0).public().to_string()));
}

#[tokio::test]
async fn a_restart_undoes_a_wrong_first_slot_though_the_disk_was_unread_at_the_start() {
    let (cluster, bytes) = (Cluster::new(1), block(1, 100_000));
    let builder = || cluster.builder(0).retained_slots(100);
    let node = builder().slot(500).start().unwrap();
    let root = node.publish(500, bytes.clone()).await.unwrap().root();
    eventually(async || !so_far(node.custody(root)).is_empty()).await;
    node.shutdown().await;

    let refusal = Arc::new(Mutex::new(Some(("read", ".custody"))));
    let directory = Directory::new(cluster.data_dir(0)).unwrap();
    let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
    let node = builder().disk(disk).start().unwrap();
    *refusal.lock().unwrap() = None;
    eventually(async || node.custody(root).is_ok_and(|chunks| !chunks.is_empty())).await;
    node.advance_slot(1_000_000).await.unwrap();
    node.supply(block(2, 1000)).await.unwrap();
    node.shutdown().await;

    let node = builder().slot(501).start().unwrap();
    assert!(!node.custody(root).unwrap().is_empty(), "one wrong call has destroyed it");
    assert!(node.get(root, PATIENCE).await.unwrap() == Outcome::Available(bytes));
}

#[tokio::test]
async fn a_witness_record_that_is_unread_is_a_fault_until_it_is_read() {
    let cluster = Cluster::new(2);
    start(&cluster, None).0.shutdown().await;
    std::fs::write(cluster.data_dir(0).join("traces.0"), [0; 4096]).unwrap();
    let (node, refusal) = start(&cluster, Some(("read", "traces.0")));
    assert!(fault(&node).await.unwrap().contains("traces.0"));
    *refusal.lock().unwrap() = None;
    eventually(async || fault(&node).await.is_none()).await;
}

#[tokio::test]
async fn no_event_calls_a_block_missing_whose_chunks_are_unread() {
    let ((cluster, root, bytes), clock) = (only_holder().await, swell_node::Clock::default());
    let refusal = Arc::new(Mutex::new(Some(("read chunks", ".custody"))));
    let disk =
        Refusing(Directory::new(cluster.data_dir(0)).unwrap(), String::new(), refusal.clone());
    let holder = cluster.builder(0).disk(Arc::new(disk)).clock(clock.clone()).start().unwrap();
    let mut events = holder.events();
    for slot in 1..=10 {
        holder.advance_slot(slot).await.unwrap();
        assert!(holder.get(root, Duration::ZERO).await.is_err());
        clock.skip_ms(6000);
    }
    *refusal.lock().unwrap() = None;
    assert!(holder.get(root, PATIENCE).await.unwrap() == Outcome::Available(bytes));
    holder.shutdown().await;
    while let Some(event) = events.next().await {
        assert_ne!(event.name(), "missing");
    }
}

#[tokio::test]
async fn a_block_that_was_supplied_in_its_own_slot_outlasts_a_jump_though_it_is_read_late() {
    let (cluster, bytes) = (Cluster::new(1), block(1, 100_000));
    let builder = || cluster.builder(0).retained_slots(100).slot(500);
    let node = builder().start().unwrap();
    let root = node.publish(500, bytes.clone()).await.unwrap().root();
    eventually(async || !so_far(node.custody(root)).is_empty()).await;
    // The slot has not been told, so this is owed from whichever slot the chain is really in.
    node.supply(bytes.clone()).await.unwrap();
    // By this answer the proposer's header is on its way to the disk again.
    node.status().await.unwrap();
    node.shutdown().await;

    let refusal = Arc::new(Mutex::new(Some(("read", ".custody"))));
    let directory = Directory::new(cluster.data_dir(0)).unwrap();
    let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
    let node = builder().disk(disk).start().unwrap();
    *refusal.lock().unwrap() = None;
    eventually(async || node.header(root).await.is_ok_and(|it| it.is_some())).await;
    node.advance_slot(1000).await.unwrap();
    // A header is read before its chunks are.
    eventually(async || node.custody(root).is_ok()).await;
    assert!(!node.custody(root).unwrap().is_empty(), "the supplied block has been dropped");
    assert!(node.get(root, PATIENCE).await.unwrap() == Outcome::Available(bytes));
}

#[tokio::test]
async fn a_pin_hides_no_header_that_was_on_the_disk_before_it() {
    for is_read_late in [false, true] {
        let (cluster, chain) = (Cluster::new(2), swell_protocol::ChainId::named("test"));
        let (bytes, all) = (block(1, 200_000), 0..swell_codec::Layout::of(200_000).unwrap().k());
        let encoded = encoded(&bytes);
        let signed = swell_protocol::Header::sign(&chain, &key(1), 1, encoded.commitment());
        let disk = Arc::new(Directory::new(cluster.data_dir(0)).unwrap());
        let store = Store::open(disk, &chain, &key(0), Default::default()).unwrap();
        store.save(&signed, ToSave::FromBlock(encoded.clone(), all.into())).unwrap();
        store.supply(1, &encoded).unwrap();
        drop(store);
        let (node, refusal) =
            start(&cluster, is_read_late.then_some(("read", "000000000000.custody")));
        *refusal.lock().unwrap() = None;
        eventually(async || fault(&node).await.is_none()).await;
        // A get has the protocol told of all that has been read.
        node.get(Root::from_bytes([9; 32]), Duration::ZERO).await.ok();
        assert!(has_header(&node, signed).await, "{is_read_late}");
        // The lookup by root needs a peer. This one has no header to give.
        let nodes = [node, cluster.builder(1).start().unwrap()];
        advance(&nodes, 1).await;
        eventually(async || match nodes[0].header(signed.id().root).await {
            Err(Error::CatchingUp(_)) => false,
            header => {
                assert_eq!(header.unwrap(), Some(signed), "{is_read_late}");
                true
            }
        })
        .await;
    }
}

#[tokio::test]
async fn a_header_that_is_unread_is_not_called_missing() {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).start().unwrap();
    let root = node.publish(0, block(1, 1000)).await.unwrap().root();
    eventually(async || !so_far(node.custody(root)).is_empty()).await;
    node.shutdown().await;
    let (node, refusal) = start(&cluster, Some(("read", ".custody")));
    assert!(node.header(root).await.expect_err("it says that there is none").is_transient());
    *refusal.lock().unwrap() = None;
    eventually(async || node.header(root).await.is_ok_and(|it| it.expect("none").slot == 0)).await;
}

/// The next test needs that feature, and in a build of the workspace gets it from the lab too.
#[test]
fn the_node_itself_asks_for_the_exact_parser_of_floats() {
    let manifest: toml::Table = toml::from_str(include_str!("../../Cargo.toml")).unwrap();
    let features = manifest["dependencies"]["serde_json"].get("features");
    let features = features.and_then(toml::Value::as_array);
    assert!(features.is_some_and(|it| it.contains(&"float_roundtrip".into())));
}

/// Only `cargo test -p swell-node` can show it, since the lab turns on the same feature of the parser.
#[tokio::test]
async fn a_set_with_rates_of_many_digits_is_the_same_set_after_a_restart() {
    let cluster = Cluster::new(1);
    let validators = Vec::from_iter((0..100).map(|index| swell_node::Validator {
        key: key(index).public(),
        address: None,
        up_mbps: Some(1000.0 / (index + 1) as f64),
        ..cluster.validators[0].clone()
    }));
    for _ in 0..2 {
        let node = cluster.builder(0).start().unwrap();
        node.set_validators(Cluster::set(1000, &validators)).await.unwrap();
        node.shutdown().await;
    }
}

/// Starts node 0 with a retention of 100 slots, on a disk that cannot read these files for now.
fn start_counting(cluster: &Cluster, slot: Slot, unread: Option<&'static str>) -> (Node, Refusal) {
    let refusal = Arc::new(Mutex::new(unread.map(|suffix| ("read", suffix))));
    let directory = Directory::new(cluster.data_dir(0)).unwrap();
    let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
    (cluster.builder(0).retained_slots(100).slot(slot).disk(disk).start().unwrap(), refusal)
}

#[tokio::test]
async fn a_supplied_block_that_shares_its_slot_with_a_signed_one_keeps_its_lease_when_read_late() {
    let (cluster, bytes) = (Cluster::new(1), block(1, 1000));
    let (node, _) = start_counting(&cluster, 10, None);
    let root = node.publish(10, bytes.clone()).await.unwrap().root();
    eventually(async || !so_far(node.custody(root)).is_empty()).await;
    node.shutdown().await;
    // The chain is in slot 5,000, and has yet to say so.
    let (node, _) = start_counting(&cluster, 10, None);
    node.supply(bytes).await.unwrap();
    node.shutdown().await;

    let (node, refusal) = start_counting(&cluster, 10, Some(".custody"));
    *refusal.lock().unwrap() = None;
    wait_until_read(&node, root).await;
    node.advance_slot(5001).await.unwrap();
    assert!(node.chunk(root, 0).await.unwrap().is_some(), "it was supplied one slot ago");
}

#[tokio::test]
async fn a_set_that_is_unread_in_a_false_slot_is_there_for_the_restart_that_undoes_it() {
    for is_read_since in [false, true] {
        let cluster = Cluster::new(1);
        let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
        let (node, _) = start_counting(&cluster, 140, None);
        for first_slot in [20, 150] {
            node.set_validators(set(first_slot)).await.unwrap();
        }
        node.shutdown().await;

        let refusal = Arc::new(Mutex::new(Some(("read", "20.epoch"))));
        let directory = Directory::new(cluster.data_dir(0)).unwrap();
        let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
        let node = cluster.builder(0).slot(1_000_000).disk(disk).start().unwrap();
        refusal.lock().unwrap().take_if(|_| is_read_since);
        node.set_validators(set(160)).await.unwrap();
        node.shutdown().await;

        let (node, _) = start_counting(&cluster, 141, None);
        assert_eq!(node.status().await.unwrap().swarm.epoch, 20);
    }
}

#[tokio::test]
async fn a_false_jump_from_a_guessed_slot_keeps_the_blocks_that_its_next_steps_expire() {
    let cluster = Cluster::new(1);
    let (node, _) = start_counting(&cluster, 140, None);
    let root = node.publish(140, block(1, 1000)).await.unwrap().root();
    eventually(async || !so_far(node.custody(root)).is_empty()).await;
    node.shutdown().await;

    let (node, refusal) = start_counting(&cluster, 0, Some(".custody"));
    *refusal.lock().unwrap() = None;
    wait_until_read(&node, root).await;
    for slot in [240, 250] {
        node.advance_slot(slot).await.unwrap();
    }
    node.shutdown().await;
    let (node, _) = start_counting(&cluster, 150, None);
    assert!(!node.custody(root).unwrap().is_empty(), "it is ten slots old");
}

#[tokio::test]
async fn a_set_is_confirmed_with_all_before_it_though_a_false_jump_has_expired_one_that_failed() {
    let cluster = Cluster::new(1);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    let (node, refusal) = start_counting(&cluster, 140, None);
    *refusal.lock().unwrap() = Some(("list", ""));
    for first_slot in [150, 160] {
        node.set_validators(set(first_slot)).await.unwrap_err();
    }
    node.advance_slot(1_000_000).await.unwrap();
    *refusal.lock().unwrap() = None;
    node.set_validators(set(170)).await.unwrap();
    node.shutdown().await;
    let (node, _) = start_counting(&cluster, 155, None);
    assert_eq!(node.status().await.unwrap().swarm.epoch, 150);
}

#[tokio::test]
async fn a_block_that_was_saved_many_times_does_not_fail_the_disk_when_it_is_supplied() {
    let (cluster, bytes) = (Cluster::new(1), block(1, 100_000));
    let chain = swell_protocol::ChainId::named("test");
    let encoded = Arc::new(swell_codec::encode(bytes.clone()).unwrap());
    let header = swell_protocol::Header::sign(&chain, &key(0), 10, encoded.commitment());
    let layout = encoded.commitment().layout();
    let disk = Arc::new(Directory::new(cluster.data_dir(0)).unwrap());
    let store = Store::open(disk, &chain, &key(0), Default::default()).unwrap();
    let chunks = |count| swell_protocol::ToSave::FromBlock(encoded.clone(), (0..count).into());
    store.save(&header, chunks(0)).unwrap();
    (0..64).for_each(|_| store.save(&header, chunks(1)).unwrap());
    drop(store);

    // It is supplied, after which the lane is saved.
    let (node, _) = start_counting(&cluster, 10, None);
    node.supply(bytes).await.unwrap();
    let failed = async || node.status().await.unwrap().store.failed_saves;
    let has_lane = || node.custody(header.id().root).unwrap().len() == layout.n();
    eventually(async || has_lane() || failed().await > 0).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(failed().await, 0);
}

/// Opens the store of node 0, which is stopped.
fn open_store(cluster: &Cluster) -> Store {
    let disk = Arc::new(Directory::new(cluster.data_dir(0)).unwrap());
    let chain = swell_protocol::ChainId::named("test");
    Store::open(disk, &chain, &key(0), Default::default()).unwrap()
}

/// Leaves on its disk what a process leaves that runs for so many heights, and saves nothing.
fn run_for(cluster: &Cluster, heights: u64) {
    open_store(cluster).pass(6 * heights);
}

fn encoded(bytes: &Bytes) -> Arc<swell_codec::Encoded> {
    Arc::new(swell_codec::encode(bytes.clone()).unwrap())
}

/// Supplies a node whose only keeper is down. It saves and keeps the block, and fails for want of the record alone.
async fn supply_alone(node: &Node, bytes: &Bytes) -> Root {
    let refusal = node.supply(bytes.clone()).await.unwrap_err();
    assert!(matches!(refusal, Error::CatchingUp(swell_node::Reason::Unrecorded)), "{refusal}");
    encoded(bytes).commitment().root()
}

/// A block's header of this slot, by node 1, and its first k chunks.
fn published(bytes: &Bytes, slot: Slot) -> (Header, ToSave) {
    let (chain, block) = (swell_protocol::ChainId::named("test"), encoded(bytes));
    let header = Header::sign(&chain, &key(1), slot, block.commitment());
    (header, ToSave::FromBlock(block, (0..header.commitment.layout().k()).into()))
}

#[tokio::test]
async fn a_block_is_not_taken_for_old_while_the_file_of_its_last_save_is_unread() {
    let (cluster, bytes) = (Cluster::new(2), block(1, 1000));
    let (signed, _) = published(&bytes, 11);
    open_store(&cluster).supply(11, &encoded(&bytes)).unwrap();
    run_for(&cluster, 90);
    open_store(&cluster).save(&signed, swell_codec::Pieces::from_iter([])).unwrap();
    run_for(&cluster, 1);
    let (node, _) = start_counting(&cluster, 102, None);
    let root = supply_alone(&node, &bytes).await;
    node.shutdown().await;
    run_for(&cluster, 20);

    let (node, refusal) = start_counting(&cluster, 122, Some("000000000002.custody"));
    node.advance_slot(123).await.unwrap();
    *refusal.lock().unwrap() = None;
    eventually(async || fault(&node).await.is_none()).await;
    assert!(node.chunk(root, 0).await.unwrap().is_some(), "it was supplied 21 slots ago");
}

#[tokio::test]
async fn blocks_grow_old_across_restarts_beside_a_file_that_no_start_can_read() {
    for is_read_late in [false, true] {
        let cluster = Cluster::new(2);
        let run_for = |heights: u64, saved: Option<Arc<_>>| {
            let refusal = Arc::new(Mutex::new(Some(("read", "000000000000.custody"))));
            let directory = Directory::new(cluster.data_dir(0)).unwrap();
            let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
            let chain = swell_protocol::ChainId::named("test");
            let store = Store::open(disk, &chain, &key(0), Default::default());
            let store = store.unwrap();
            if is_read_late {
                *refusal.lock().unwrap() = None;
                store.retry();
            }
            saved.into_iter().for_each(|block| store.supply(11, &block).unwrap());
            store.pass(6 * heights);
        };
        let [unread, later] = [1, 2].map(|seed| encoded(&block(seed, 1000)));
        let root = later.commitment().root();
        open_store(&cluster).supply(11, &unread).unwrap();
        run_for(60, Some(later));
        run_for(60, None);

        assert_eq!(
            age_of(&open_beside(&cluster, "0.custody"), root),
            120,
            "its age has begun again"
        );
    }
}

/// Opens the store of node 0, on a disk that cannot read the files whose names end so.
fn open_beside(cluster: &Cluster, unread: &'static str) -> Store {
    let refusal = Arc::new(Mutex::new(Some(("read", unread))));
    let disk = Refusing(Directory::new(cluster.data_dir(0)).unwrap(), String::new(), refusal);
    let chain = swell_protocol::ChainId::named("test");
    Store::open(Arc::new(disk), &chain, &key(0), Default::default()).unwrap()
}

/// In heights.
fn age_of(store: &Store, root: Root) -> u64 {
    store.held(root).ages_s().into_iter().min().unwrap() / 6
}

#[test]
fn a_file_does_not_take_the_age_of_a_deleted_one_with_its_number_and_contents() {
    let (cluster, block) = (Cluster::new(2), encoded(&block(1, 1000)));
    open_store(&cluster).supply(11, &block).unwrap();
    run_for(&cluster, 90);
    std::fs::remove_file(cluster.data_dir(0).join("000000000000.custody")).unwrap();
    open_beside(&cluster, "ages").supply(11, &block).unwrap();
    assert_eq!(age_of(&open_store(&cluster), block.commitment().root()), 0);
}

/// Saves a block to each of three files, and then runs for 60 heights beside each of these unread files.
/// Gives the age that the last start knows for the third block.
fn age_beside(unread: [&'static str; 3]) -> u64 {
    let cluster = Cluster::new(2);
    let blocks = [1, 2, 3].map(|seed| {
        let block = encoded(&block(seed, 1000));
        open_store(&cluster).supply(11, &block).unwrap();
        block.commitment().root()
    });
    run_for(&cluster, 1);
    let ages = unread.map(|name| {
        let store = open_beside(&cluster, name);
        let age = age_of(&store, blocks[2]);
        store.pass(6 * 60);
        age
    });
    ages[2]
}

#[test]
fn a_block_from_before_a_file_failed_grows_old_across_restarts() {
    assert_eq!(age_beside(["no file"; 3]), 121);
    assert!(age_beside(["0.custody"; 3]) >= 120, "its lease has begun again");
}

#[test]
fn blocks_grow_old_though_each_start_fails_on_another_file() {
    assert!(
        age_beside(["0.custody", "1.custody", "0.custody"]) >= 120,
        "its lease has begun again"
    );
}

#[tokio::test]
async fn a_supply_relies_on_no_save_that_could_not_be_synced() {
    for has_own_header in [false, true] {
        let (cluster, bytes) = (Cluster::new(2), block(1, 1000));
        let (header, chunks) = published(&bytes, 11);
        if has_own_header {
            open_store(&cluster).save(&header, chunks).unwrap();
        } else {
            open_store(&cluster).supply(11, &encoded(&bytes)).unwrap();
        }
        run_for(&cluster, 90);
        // A process is killed in the middle of this save, and the file can never be synced.
        open_store(&cluster).supply(11, &encoded(&bytes)).unwrap();
        run_for(&cluster, 1);
        let refusal = Arc::new(Mutex::new(Some(("sync", "000000000001.custody"))));
        let directory = Directory::new(cluster.data_dir(0)).unwrap();
        let disk = Arc::new(Refusing(directory, String::new(), refusal));
        let node = cluster.builder(0).retained_slots(100).slot(102).disk(disk).start().unwrap();
        let root = supply_alone(&node, &bytes).await;
        node.shutdown().await;
        // The power fails.
        std::fs::write(cluster.data_dir(0).join("000000000001.custody"), "").unwrap();
        run_for(&cluster, 20);

        let (node, _) = start_counting(&cluster, 122, None);
        node.advance_slot(123).await.unwrap();
        assert!(node.chunk(root, 0).await.unwrap().is_some(), "it was supplied 21 slots ago");
    }
}

#[tokio::test]
async fn no_receipt_rests_on_a_proposers_header_that_could_not_be_synced() {
    let (cluster, bytes) = (Cluster::new(2), block(1, 1000));
    let (signed, _) = published(&bytes, 1);
    let store = open_store(&cluster);
    store.supply(1, &encoded(&bytes)).unwrap();
    // For all that the next process knows, this one is killed before the sync.
    store.save(&signed, swell_codec::Pieces::from_iter([])).unwrap();
    drop(store);
    let (holder, refusal) = start(&cluster, Some(("sync", ".custody")));
    assert!(has_header(&holder, signed).await);
    let nodes = [holder, cluster.builder(1).slot(1).start().unwrap()];
    advance(&nodes, 1).await;
    ready(&nodes[1..]).await;
    let publish = async || nodes[1].publish(1, bytes.clone()).await.unwrap();
    // The proposer asks for receipts after 2 s.
    let certificate = publish().await.dispersed(Duration::from_secs(4)).await;
    assert!(matches!(certificate, Err(Error::NotDispersed)), "a power cut would take the header");

    *refusal.lock().unwrap() = None;
    publish().await.dispersed(PATIENCE).await.unwrap();
}

#[tokio::test]
async fn a_header_is_not_called_missing_while_the_set_of_its_slot_is_unread() {
    let cluster = Cluster::new(2);
    let start = |unread: Option<&'static str>, slot| {
        let refusal = Arc::new(Mutex::new(unread.map(|suffix| ("read", suffix))));
        let directory = Directory::new(cluster.data_dir(0)).unwrap();
        let disk = Arc::new(Refusing(directory, String::new(), refusal.clone()));
        let builder = cluster.builder_for(0, &cluster.validators[1..]).slot(slot);
        (builder.disk(disk).start().unwrap(), refusal)
    };
    let (node, _) = start(None, 20);
    node.set_validators(Cluster::set(20, &cluster.validators[..1])).await.unwrap();
    let root = node.publish(20, block(1, 1000)).await.unwrap().root();
    eventually(async || !so_far(node.custody(root)).is_empty()).await;
    node.shutdown().await;

    // It may begin before that set, if the block has come early.
    for slot in [19, 20] {
        let (node, refusal) = start(Some("20.epoch"), slot);
        assert!(node.header(root).await.expect_err("it says that there is none").is_transient());
        *refusal.lock().unwrap() = None;
        // In slot 19 it would wait for the earlier set, which is down.
        node.advance_slot(20).await.unwrap();
        eventually(async || node.header(root).await.is_ok_and(|it| it.expect("none").slot == 20))
            .await;
        node.shutdown().await;
    }
}

#[tokio::test]
async fn a_restart_undoes_a_jump_though_only_the_false_slots_block_can_be_read_at_first() {
    let (cluster, mut roots) = (Cluster::new(1), Vec::new());
    let (node, _) = start_counting(&cluster, 140, None);
    for slot in [140, 1_000_000] {
        node.advance_slot(slot).await.unwrap();
        let root = node.publish(slot, block(slot as u8, 1000)).await.unwrap().root();
        eventually(async || !so_far(node.custody(root)).is_empty()).await;
        roots.push(root);
    }
    node.shutdown().await;

    let (node, refusal) = start_counting(&cluster, 141, Some("000000000000.custody"));
    assert!(fault(&node).await.is_some());
    *refusal.lock().unwrap() = None;
    eventually(async || fault(&node).await.is_none()).await;
    node.advance_slot(142).await.unwrap();
    let slot = node.status().await.unwrap().swarm.slot;
    // Whatever has expired is deleted by the next slot.
    node.advance_slot(slot + 1).await.unwrap();
    node.shutdown().await;
    let (node, _) = start_counting(&cluster, 143, None);
    assert!(!node.custody(roots[0]).unwrap().is_empty(), "it is three slots old");
    assert_eq!(slot, 142);
}

#[tokio::test]
async fn a_whole_block_that_was_saved_many_times_can_be_supplied() {
    let (cluster, bytes) = (Cluster::new(1), block(1, 100_000));
    let chain = swell_protocol::ChainId::named("test");
    let encoded = Arc::new(swell_codec::encode(bytes.clone()).unwrap());
    let header = swell_protocol::Header::sign(&chain, &key(0), 10, encoded.commitment());
    let disk = Arc::new(Directory::new(cluster.data_dir(0)).unwrap());
    let store = Store::open(disk, &chain, &key(0), Default::default()).unwrap();
    let k = encoded.commitment().layout().k();
    let chunks = || swell_protocol::ToSave::FromBlock(encoded.clone(), (0..k).into());
    (0..64).for_each(|_| store.save(&header, chunks()).unwrap());
    drop(store);

    let (node, _) = start_counting(&cluster, 10, None);
    node.supply(bytes).await.unwrap();
}

#[tokio::test]
async fn a_node_is_not_ready_while_it_cannot_read_one_of_its_files() {
    for file in ["guard", ".custody", "slots"] {
        let cluster = Cluster::new(1);
        let node = cluster.start().await.remove(0);
        node.advance_slot(1).await.unwrap();
        node.supply(block(1, 5_000)).await.unwrap();
        node.shutdown().await;
        let (node, refusal) = start(&cluster, Some(("read", file)));
        node.advance_slot(2).await.unwrap();
        let waited = tokio::time::timeout(Duration::from_secs(2), node.ready()).await;
        assert!(waited.is_err(), "it is ready without {file}");
        *refusal.lock().unwrap() = None;
        ready(&[node]).await;
    }
}
