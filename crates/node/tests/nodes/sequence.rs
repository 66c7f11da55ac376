//! Validator sets from the builder, the chain and the disk make one sequence.

use swell_node::{Builder, Error, Node, Slot, ValidatorSet};

use crate::common::{Cluster, advance, assert_everywhere, block, eventually, key, ready};

async fn known(node: &Node) -> Vec<Slot> {
    node.status().await.unwrap().roster.epochs.iter().map(|epoch| epoch.first_slot).collect()
}

/// Node 0 has every turn of a set that it is in, and the first set has only it.
fn start(cluster: &Cluster, later: &[&ValidatorSet]) -> Node {
    let builder = cluster.builder_for(0, &cluster.validators[..1]);
    later.iter().map(|&set| set.clone()).fold(builder, Builder::then).start().unwrap()
}

#[tokio::test]
async fn a_confirmed_set_outlasts_a_later_one_of_the_builder() {
    let cluster = Cluster::new(2);
    let node = start(&cluster, &[]);
    node.set_validators(Cluster::set(11, &cluster.validators[1..])).await.unwrap();
    node.shutdown().await;
    let node = start(&cluster, &[&Cluster::set(5000, &cluster.validators[..1])]);
    assert_eq!(known(&node).await, [0, 11, 5000]);
    node.advance_slot(16).await.unwrap();
    assert!(node.publish(16, block(1, 1000)).await.is_err(), "one that was removed publishes");
}

#[tokio::test]
async fn a_set_that_a_start_has_taken_is_not_withdrawn_by_the_next() {
    let cluster = Cluster::new(2);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators[1..]);
    start(&cluster, &[&set(5)]).shutdown().await;
    cluster.builder_in(0, set(9)).start().unwrap().shutdown().await;
    let node = start(&cluster, &[]);
    assert_eq!(known(&node).await, [0, 5, 9]);
    node.advance_slot(7).await.unwrap();
    assert!(node.publish(7, block(1, 1000)).await.is_err(), "one that was removed publishes");
}

/// Peers hear of a withdrawal only if the mark is there, and the node may crash at any time after its start.
#[tokio::test]
async fn a_set_is_marked_as_taken_before_the_start_returns() {
    let cluster = Cluster::new(1);
    let set = Cluster::set(5, &cluster.validators);
    let mark = format!("5.{:016x}.taken", set.clone().into_epoch(None).fingerprint());
    let _node = start(&cluster, &[&set]);
    assert!(cluster.data_dir(0).join(mark).exists());
}

#[tokio::test]
async fn of_two_sets_for_one_slot_the_first_stays_and_the_node_signs_by_neither() {
    let cluster = Cluster::new(1);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    start(&cluster, &[&set(10), &set(20)]).shutdown().await;
    let node = start(&cluster, &[&ValidatorSet { seed: [9; 32], ..set(10) }]);
    node.publish(0, block(1, 1000)).await.unwrap();
    node.advance_slot(19).await.unwrap();
    let status = node.status().await.unwrap();
    assert!(status.store.fault.is_some_and(|fault| fault.contains("conflict at slot 10")));
    assert!(!status.swarm.ready && node.publish(19, block(1, 1000)).await.is_err());
    node.set_validators(set(30)).await.unwrap();
    node.advance_slot(20).await.unwrap();
    node.publish(20, block(1, 1000)).await.unwrap();
    node.shutdown().await;

    let node = start(&cluster, &[]);
    node.set_validators(set(10)).await.unwrap();
    assert_eq!(node.status().await.unwrap().store.fault, None);
}

#[tokio::test]
async fn a_set_that_an_earlier_release_let_the_roster_overrule_does_not_come_back() {
    let cluster = Cluster::new(1);
    let withdrawn = Cluster::set(10, &cluster.validators);
    let corrected = ValidatorSet { seed: [9; 32], ..withdrawn.clone() };
    start(&cluster, &[&withdrawn]).shutdown().await;
    std::fs::remove_file(cluster.data_dir(0).join("sets.merged")).unwrap();
    for (set, signs) in [(&corrected, true), (&corrected, true), (&withdrawn, false)] {
        let node = start(&cluster, &[set]);
        node.advance_slot(10).await.unwrap();
        assert_eq!(node.publish(10, block(1, 1000)).await.is_ok(), signs);
        node.shutdown().await;
    }
}

#[tokio::test]
#[should_panic(expected = "the old file replaces it")]
async fn known_issue_n_keep13_an_epoch_stays_if_the_old_file_is_put_back_at_an_upgrade() {
    let cluster = Cluster::new(1);
    let taken = Cluster::set(10, &cluster.validators);
    start(&cluster, &[&taken]).shutdown().await;
    std::fs::remove_file(cluster.data_dir(0).join("sets.merged")).unwrap();
    let node = start(&cluster, &[&ValidatorSet { seed: [9; 32], ..taken.clone() }]);
    assert!(node.set_validators(taken).await.is_ok(), "the old file replaces it");
}

#[tokio::test]
async fn a_damaged_set_stays_a_gap_until_it_is_given_again() {
    let cluster = Cluster::new(1);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    let file =
        |name: &str| std::fs::read(cluster.data_dir(0).join(name)).ok().map(|it| !it.is_empty());
    start(&cluster, &[&set(10)]).shutdown().await;
    std::fs::write(cluster.data_dir(0).join("10.epoch"), "").unwrap();
    let node = start(&cluster, &[]);
    node.set_validators(set(20)).await.unwrap();
    node.shutdown().await;
    assert_eq!(["10.epoch", "20.epoch"].map(file), [Some(false), Some(true)]);

    // The gap is still known, and giving the set again fills it.
    let node = start(&cluster, &[]);
    node.advance_slot(10).await.unwrap();
    assert!(node.publish(10, block(1, 1000)).await.is_err());
    node.set_validators(set(10)).await.unwrap();
    node.publish(10, block(1, 1000)).await.unwrap();
    node.shutdown().await;
    assert_eq!(["10.epoch", "10.spare.epoch"].map(file), [Some(true), None]);
}

#[tokio::test]
#[should_panic(expected = "its peers would outvote it")]
async fn known_issue_n_tool5_a_roster_that_deals_an_epoch_afresh_outvotes_the_first_to_restart() {
    let cluster = Cluster::new(2);
    let mut hidden = cluster.validators.clone();
    hidden[1].address = None;
    let taken = Cluster::set(10, &hidden);
    start(&cluster, &[&taken]).shutdown().await;
    let node = start(&cluster, &[&Cluster::set(10, &cluster.validators)]);
    node.set_validators(taken).await.expect("its peers would outvote it");
    assert_eq!(node.status().await.unwrap().store.fault, None);
}

#[tokio::test]
async fn a_node_with_its_disk_goes_by_the_lanes_that_an_emptied_one_has_from_the_same_roster() {
    let cluster = Cluster::new(2);
    let mut hidden = cluster.validators.clone();
    hidden[1].address = None;
    start(&cluster, &[&Cluster::set(10, &hidden)]).shutdown().await;
    let corrected = Cluster::set(10, &cluster.validators);
    let node = start(&cluster, &[&corrected]);
    node.set_validators(corrected).await.expect("it goes by a set that no roster has");
    assert_eq!(node.status().await.unwrap().store.fault, None);
}

#[tokio::test]
async fn an_address_may_be_put_right_and_so_may_the_set_of_slot_0() {
    let cluster = Cluster::new(2);
    let mut moved = cluster.validators[..1].to_vec();
    moved[0].address = Some("127.0.0.1:1".into());
    cluster.builder(0).then(Cluster::set(10, &moved)).start().unwrap().shutdown().await;
    let set = Cluster::set(10, &cluster.validators[..1]);
    for later in [&[&set][..], &[]] {
        let node = start(&cluster, later);
        node.set_validators(set.clone()).await.unwrap();
        assert_eq!(node.status().await.unwrap().store.fault, None);
        node.shutdown().await;
    }
}

#[tokio::test]
async fn a_set_that_fills_a_gap_brings_its_validators() {
    let cluster = Cluster::new(4);
    let set = |first_slot, members: &[usize]| {
        Cluster::set(
            first_slot,
            &Vec::from_iter(members.iter().map(|&it| cluster.validators[it].clone())),
        )
    };
    let (gap, last) = (set(10, &[2, 0, 1]), set(12, &[3, 0, 1]));
    let builder = |index| cluster.builder_in(index, set(0, &[0, 1]));
    let whole = |index| builder(index).then(gap.clone()).then(last.clone()).start().unwrap();
    whole(0).shutdown().await;
    std::fs::write(cluster.data_dir(0).join("10.epoch"), "").unwrap();
    let nodes = [builder(0).start().unwrap(), whole(1), whole(2), whole(3)];
    assert_eq!(known(&nodes[0]).await, [0, 12]);
    nodes[0].set_validators(gap.clone()).await.unwrap();
    for (slot, proposer) in [(10, 0), (11, 1), (12, 3)] {
        advance(&nodes, slot).await;
        ready(&nodes[proposer..=proposer]).await;
        let bytes = block(slot as u8, 100_000);
        let publication = nodes[proposer].publish(slot, bytes.clone()).await.unwrap();
        let root = publication.root();
        publication.dispersed(crate::common::PATIENCE).await.unwrap();
        assert_everywhere(&nodes[..2], root, &bytes).await;
    }
}

#[tokio::test]
async fn a_set_whose_file_was_deleted_is_a_gap_until_it_is_given_again() {
    for lost in [10, 40] {
        let cluster = Cluster::new(2);
        let set = |first_slot| Cluster::set(first_slot, &cluster.validators[1..]);
        let node = start(&cluster, &[]);
        node.set_validators(Cluster::set(5, &cluster.validators[..1])).await.unwrap();
        for first_slot in [10, 40] {
            node.set_validators(set(first_slot)).await.unwrap();
        }
        node.shutdown().await;
        std::fs::remove_file(cluster.data_dir(0).join(format!("{lost}.epoch"))).unwrap();
        let node = start(&cluster, &[]);
        node.advance_slot(lost).await.unwrap();
        assert!(node.status().await.unwrap().store.fault.is_some());
        assert!(node.publish(lost, block(1, 1000)).await.is_err(), "it signs another's turn");
        node.set_validators(set(lost)).await.unwrap();
        assert_eq!(known(&node).await, [0, 5, 10, 40]);
    }
}

#[tokio::test]
async fn a_node_that_is_outvoted_takes_a_set_that_it_was_never_given() {
    let cluster = Cluster::new(4);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    let nodes = cluster.start().await;
    for (node, first_slots) in nodes.iter().zip([&[40][..], &[10, 40], &[10, 40], &[10, 40]]) {
        for &first_slot in first_slots {
            node.set_validators(set(first_slot)).await.unwrap();
        }
    }
    assert!(matches!(nodes[0].set_validators(set(10)).await, Err(Error::EpochOrder(40))));
    advance(&nodes, 12).await;
    eventually(async || nodes[0].status().await.unwrap().swarm.peer_rosters.outvoted).await;
    nodes[0].set_validators(set(10)).await.unwrap();
    ready(&nodes).await;
}

#[tokio::test]
async fn an_emptied_node_takes_a_set_that_was_over_when_it_started_and_no_other_out_of_order() {
    let cluster = Cluster::new(1);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    let node = start(&cluster, &[]);
    for (first_slot, told) in [(30, 39), (50, 60)] {
        node.set_validators(set(first_slot)).await.unwrap();
        node.advance_slot(told).await.unwrap();
    }
    assert!(matches!(node.set_validators(set(35)).await, Err(Error::EpochOrder(50))));
    node.set_validators(set(10)).await.unwrap();
    assert_eq!(known(&node).await, [0, 10, 30, 50]);
}

#[tokio::test]
async fn a_start_as_a_follower_erases_no_set() {
    let cluster = Cluster::new(2);
    let builder = || cluster.builder_for(0, &cluster.validators[1..]);
    let node = builder().start().unwrap();
    node.set_validators(Cluster::set(10, &cluster.validators)).await.unwrap();
    node.shutdown().await;
    let node = builder().follow(key(1).public().to_string().parse()).start().unwrap();
    node.set_validators(Cluster::set(40, &cluster.validators[1..])).await.unwrap();
    node.shutdown().await;
    assert_eq!(known(&builder().start().unwrap()).await, [0, 10, 40]);
}

#[tokio::test]
async fn doubt_of_an_early_releases_sets_does_not_outlast_one_that_is_withdrawn() {
    let cluster = Cluster::new(1);
    let node = start(&cluster, &[&Cluster::set(10, &cluster.validators)]);
    node.advance_slot(12).await.unwrap();
    node.publish(12, block(1, 1000)).await.unwrap();
    node.shutdown().await;
    for names in [&["0.epoch", "slots"][..], &["10.epoch"]] {
        names.iter().for_each(|name| std::fs::remove_file(cluster.data_dir(0).join(name)).unwrap());
        start(&cluster, &[]).shutdown().await;
    }
    let node = start(&cluster, &[]);
    node.advance_slot(13).await.unwrap();
    node.publish(13, block(2, 1000)).await.unwrap();
}

#[tokio::test]
async fn a_start_that_guesses_its_slot_neither_loads_nor_counts_long_expired_sets() {
    for (count, turns, most) in [(40, 1, 41), (8, 400_000, 5)] {
        let cluster = Cluster::new(1);
        let set = |first_slot| {
            Cluster::set(first_slot, &cluster.validators)
                .taking(swell_node::Turns::Listed(vec![0; turns]))
        };
        let node = cluster.builder(0).start().unwrap();
        for first_slot in (1..=count).map(|nth| nth * 1000) {
            node.set_validators(set(first_slot)).await.unwrap();
            node.advance_slot(first_slot).await.unwrap();
        }
        node.shutdown().await;
        let node = cluster.builder(0).start().unwrap();
        assert!(known(&node).await.len() <= most);
        node.set_validators(set(100_000)).await.unwrap();
    }
}

#[tokio::test]
async fn the_disk_has_the_last_4096_sets_and_a_start_reads_few_of_them() {
    let cluster = Cluster::new(1);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    write_sets(&cluster, 1..=4200);
    let node = cluster.builder(0).retained_slots(100).start().unwrap();
    assert!(known(&node).await.len() < 300);
    for slot in [3000, 4200] {
        node.advance_slot(slot).await.unwrap();
        assert_eq!(node.status().await.unwrap().swarm.epoch, slot);
    }
    node.set_validators(set(1500)).await.unwrap();
    let other = ValidatorSet { seed: [9; 32], ..set(1500) };
    assert!(matches!(node.set_validators(other).await, Err(Error::EpochOrder(1500))));
    assert!(!known(&node).await.contains(&1500));

    eventually(async || known(&node).await[0] > 0).await;
    node.set_validators(set(4201)).await.unwrap();
    node.shutdown().await;
    let has = |slot: &u64| cluster.data_dir(0).join(format!("{slot}.epoch")).exists();
    assert!((0..=4201).filter(has).eq(106..=4201));
    for (slot, signs) in [(105, false), (106, true)] {
        let node = cluster.builder(0).retained_slots(100).slot(slot).start().unwrap();
        assert_eq!(node.publish(slot, block(1, 1000)).await.is_ok(), signs, "in {slot}");
        node.shutdown().await;
    }
}

/// The syncs take over 10 s in all, which is as long as a call waits for a frozen disk.
#[tokio::test]
async fn a_slow_disk_that_syncs_many_sets_is_not_called_stalled() {
    use swell_store::{Directory, Disk, File, Lock};

    #[derive(Debug)]
    struct Slow(Directory);

    impl Disk for Slow {
        fn lock(&self) -> std::io::Result<Lock> {
            self.0.lock()
        }
        fn list(&self) -> std::io::Result<Vec<String>> {
            self.0.list()
        }
        fn open(&self, name: &str) -> std::io::Result<Box<dyn File>> {
            self.0.open(name)
        }
        fn create(&self, name: &str) -> std::io::Result<Box<dyn File>> {
            self.0.create(name)
        }
        fn remove(&self, name: &str) -> std::io::Result<()> {
            self.0.remove(name)
        }
        fn sync_names(&self) -> std::io::Result<()> {
            std::thread::sleep(std::time::Duration::from_millis(800));
            self.0.sync_names()
        }
    }

    let cluster = Cluster::new(1);
    write_sets(&cluster, 1..=15);
    let disk = Slow(Directory::new(cluster.data_dir(0)).unwrap());
    let node = cluster.builder(0).disk(std::sync::Arc::new(disk)).start().unwrap();
    node.set_validators(Cluster::set(16, &cluster.validators)).await.unwrap();
}

/// Gives node 0's directory these sets, without a sync for each.
fn write_sets(cluster: &Cluster, first_slots: std::ops::RangeInclusive<Slot>) {
    use swell_store::{Directory, Disk, File, Lock, Store};

    #[derive(Debug)]
    struct Unsynced<T>(T);

    impl Disk for Unsynced<Directory> {
        fn lock(&self) -> std::io::Result<Lock> {
            self.0.lock()
        }
        fn list(&self) -> std::io::Result<Vec<String>> {
            Ok(Vec::new())
        }
        fn open(&self, name: &str) -> std::io::Result<Box<dyn File>> {
            self.0.open(name)
        }
        fn create(&self, name: &str) -> std::io::Result<Box<dyn File>> {
            Ok(Box::new(Unsynced(self.0.create(name)?)))
        }
        fn remove(&self, name: &str) -> std::io::Result<()> {
            self.0.remove(name)
        }
        fn sync_names(&self) -> std::io::Result<()> {
            Ok(())
        }
    }

    impl File for Unsynced<Box<dyn File>> {
        fn bytes(&self) -> std::io::Result<u64> {
            self.0.bytes()
        }
        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
            self.0.read_at(offset, buffer)
        }
        fn write_at(&self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
            self.0.write_at(offset, bytes)
        }
        fn truncate(&self, bytes: u64) -> std::io::Result<()> {
            self.0.truncate(bytes)
        }
        fn sync(&self) -> std::io::Result<()> {
            Ok(())
        }
    }

    let disk = std::sync::Arc::new(Unsynced(Directory::new(cluster.data_dir(0)).unwrap()));
    let chain = swell_protocol::ChainId::named("test");
    let store = Store::open(disk, &chain, &key(0), Default::default()).unwrap();
    for first_slot in first_slots {
        let (schedule, validators) = (Some(vec![0]), cluster.validators.clone());
        let file = swell_node::EpochFile {
            first_slot,
            last_slot: None,
            seed: [1; 32],
            schedule,
            slots_per_turn: None,
            told_proposers: false,
            proposers_per_slot: Default::default(),
            validators: validators.into(),
        };
        store.epochs().keep(first_slot, &serde_json::to_vec(&file).unwrap(), 0).unwrap();
    }
}

/// The chain gives four nodes a set in which node 0 has every turn. It is then withdrawn at nodes 1 to 3.
async fn withdraw_beside_node_0(cluster: &Cluster) -> (Vec<Node>, ValidatorSet) {
    let set = Cluster::set(10, &cluster.validators).taking(swell_node::Turns::Listed(vec![0]));
    for node in cluster.start().await {
        node.set_validators(set.clone()).await.unwrap();
        node.shutdown().await;
    }
    let withdraw = |at| {
        for name in ["10.epoch", "10.given"] {
            std::fs::remove_file(cluster.data_dir(at).join(name)).unwrap();
        }
        cluster.builder(at).slot(9).start().unwrap()
    };
    let peers = Vec::from_iter((1..4).map(withdraw));
    ready(&peers).await;
    (peers, set)
}

async fn replace_disk(cluster: &Cluster, at: usize) -> Node {
    std::fs::remove_dir_all(cluster.data_dir(at)).unwrap();
    let node = cluster.builder(at).slot(9).start().unwrap();
    let is_marked = async || {
        let mut files = std::fs::read_dir(cluster.data_dir(at)).unwrap().flatten();
        files.any(|it| it.path().extension().is_some_and(|it| it == "withdrawn"))
    };
    eventually(is_marked).await;
    node
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_loses_a_chains_withdrawn_set_though_its_peers_have_new_disks() {
    let cluster = Cluster::new(4);
    let (mut peers, _) = withdraw_beside_node_0(&cluster).await;
    for at in [2, 3] {
        peers[at - 1].shutdown().await;
        peers[at - 1] = replace_disk(&cluster, at).await;
    }
    let node = cluster.builder(0).slot(9).start().unwrap();
    node.ready().await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    node.shutdown().await;
    let node = cluster.builder(0).slot(9).start().unwrap();
    assert_eq!(known(&node).await, [0], "it would sign in another's turn");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_set_that_is_given_after_a_withdrawal_outlasts_a_restart() {
    let cluster = Cluster::new(4);
    let (_peers, set) = withdraw_beside_node_0(&cluster).await;
    let node = replace_disk(&cluster, 0).await;
    node.set_validators(set).await.unwrap();
    node.shutdown().await;
    let node = cluster.builder(0).slot(9).start().unwrap();
    node.ready().await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert!(cluster.data_dir(0).join("10.epoch").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawal_names_every_set_and_spares_another_of_its_slot() {
    let cluster = Cluster::new(4);
    let set = |first_slot, proposer| {
        Cluster::set(first_slot, &cluster.validators)
            .taking(swell_node::Turns::Listed(vec![proposer]))
    };
    for (at, node) in cluster.start().await.into_iter().enumerate() {
        for set in [set(10, usize::from(at > 0)), set(20, 2), set(30, 3)] {
            node.set_validators(set).await.unwrap();
        }
        node.shutdown().await;
    }
    let withdraw = |at| {
        for (slot, ending) in [10, 20, 30].into_iter().flat_map(|it| [(it, "epoch"), (it, "given")])
        {
            std::fs::remove_file(cluster.data_dir(at).join(format!("{slot}.{ending}"))).unwrap();
        }
        cluster.builder(at).slot(9).start().unwrap()
    };
    let mut peers = Vec::from_iter((1..4).map(withdraw));
    ready(&peers).await;
    for at in [2, 3] {
        peers[at - 1].shutdown().await;
        peers[at - 1] = replace_disk(&cluster, at).await;
    }
    let node = cluster.builder(0).slot(9).start().unwrap();
    let has_file = |slot| cluster.data_dir(0).join(format!("{slot}.epoch")).exists();
    eventually(async || !has_file(20) && !has_file(30)).await;
    node.shutdown().await;
    let node = cluster.builder(0).slot(9).start().unwrap();
    assert_eq!(known(&node).await, [0, 10]);
}
