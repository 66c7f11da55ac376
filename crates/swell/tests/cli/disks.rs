//! What operators do with data directories, on real processes: emptying, restoring and moving them.

use std::fs;
use std::path::{Path, PathBuf};

use swell_node::ConfigFile;
use swell_node::config::random_bytes;

use crate::chain::Chain;
use crate::common::{Network, Running, eventually};

const NODES: usize = 4;

struct Site {
    chain: Chain,
    running: Vec<Option<Running>>,
    /// The root and the bytes of each slot's block, from slot 1 on.
    blocks: Vec<(String, Vec<u8>)>,
    slot: u64,
}

impl Site {
    fn new() -> Self {
        let network = Network::init(NODES, "--told-slots");
        network.edit_roster(|roster| roster.epochs[0].schedule = Some(vec![0]));
        let running = network.start(0..NODES).into_iter().map(Some).collect();
        Self { chain: Chain(network), running, blocks: Vec::new(), slot: 0 }
    }

    fn data(&self, node: usize) -> PathBuf {
        let config = self.chain.0.path(format!("net/validator-{node}/config.toml"));
        ConfigFile::load(&config).unwrap().data_dir
    }

    fn whole_blocks(&self, node: usize) -> usize {
        self.chain.0.status(node).store.archive_blocks as usize
    }

    fn publish(&mut self, count: usize) {
        for _ in 0..count {
            self.slot += 1;
            let slot = self.slot;
            (0..NODES).for_each(|node| self.chain.advance(node, slot));
            let block = Vec::from_iter((0..3000).flat_map(|_| random_bytes()));
            let path = format!("slots/{slot}/block?wait=dispersed&timeout_ms=60000");
            let answer = self.chain.call(0, &path, Some(&block)).unwrap();
            self.blocks.push((crate::chain::field(&answer, "root"), block));
        }
        for node in 0..NODES {
            eventually("every block is saved", || self.whole_blocks(node) == self.blocks.len());
        }
    }

    fn stop(&mut self, node: usize) {
        self.running[node].take().unwrap().terminate();
    }

    fn start(&mut self, node: usize) {
        let network = &self.chain.0;
        self.running[node] = Some(Running::spawn(&mut network.command(&format!("run @{node}"))));
        eventually("it answers", || network.output(&format!("status @{node}")).status.success());
        self.chain.advance(node, self.slot);
    }

    /// The documented loop, with something done to each directory while its node is down.
    fn restart_in_turn(&mut self, meanwhile: impl Fn(&Path)) {
        for node in 0..NODES {
            self.stop(node);
            meanwhile(&self.data(node));
            self.start(node);
            self.chain.0.succeeds(&format!("status --wait-ready 120 @{node}"));
            assert_eq!(self.whole_blocks(node), self.blocks.len(), "node {node} is ready too soon");
        }
    }

    /// Restarts one node with no peer, and has it give every block.
    fn assert_alone_has_all(&mut self, node: usize) {
        (0..NODES).for_each(|node| self.stop(node));
        self.start(node);
        for (root, block) in &self.blocks {
            let got = self.chain.call(node, &format!("blocks/{root}?timeout_ms=30000"), None);
            assert!(got.as_ref() == Ok(block), "{:?}", got.err());
        }
    }
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[test]
fn a_rolling_restart_with_empty_directories_loses_no_block() {
    let mut site = Site::new();
    site.publish(12);
    site.restart_in_turn(|data| fs::remove_dir_all(data).unwrap());
    site.assert_alone_has_all(2);
}

#[test]
fn nor_does_one_with_old_backups() {
    let mut site = Site::new();
    site.publish(3);
    (0..NODES).for_each(|node| copy(&site.data(node), &site.data(node).with_extension("backup")));
    site.publish(9);
    site.restart_in_turn(|data| {
        fs::remove_dir_all(data).unwrap();
        fs::rename(data.with_extension("backup"), data).unwrap();
    });
    site.assert_alone_has_all(1);
}

#[test]
fn a_directory_that_is_moved_while_its_node_is_stopped_keeps_all() {
    let mut site = Site::new();
    site.publish(3);
    site.restart_in_turn(|data| {
        copy(data, &data.with_extension("moved"));
        fs::remove_dir_all(data).unwrap();
        std::os::unix::fs::symlink(data.with_extension("moved"), data).unwrap();
    });
    site.assert_alone_has_all(3);
}

#[test]
fn a_backup_that_is_restored_under_a_running_node_is_filled_up_though_the_chain_stands_still() {
    let mut site = Site::new();
    let (data, backup) = (site.data(1), site.data(1).with_extension("backup"));
    site.publish(2);
    copy(&data, &backup);
    site.publish(2);
    let (here, there) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(here, &backup, here, &data, there).unwrap();
    // It lists only what is at the path, so once it lists every block it has fetched them.
    for (root, _) in &site.blocks {
        eventually("it lists the block", || {
            let listing = site.chain.call(1, &format!("blocks/{root}/custody"), None);
            let listing = listing.map(|it| serde_json::from_slice::<serde_json::Value>(&it));
            listing.is_ok_and(|it| it.unwrap()["chunks"].as_array().unwrap().len() > 69)
        });
    }
    site.assert_alone_has_all(1);
}

#[test]
fn a_rolling_restart_keeps_what_a_fast_chain_has_outrun() {
    let mut site = Site::new();
    site.publish(3);
    for slot in 4..140 {
        (0..NODES).for_each(|node| site.chain.advance(node, slot));
        site.slot = slot;
    }
    site.restart_in_turn(|data| fs::remove_dir_all(data).unwrap());
    site.assert_alone_has_all(0);
}

#[test]
fn a_drain_names_what_only_its_node_has_and_ends_once_the_disk_may_go() {
    let (mut site, block) = (Site::new(), vec![7; 50_000]);
    site.publish(2);
    let root = crate::chain::field(&site.chain.call(0, "blocks", Some(&block)).unwrap(), "root");
    (1..NODES).for_each(|node| site.stop(node));
    assert_eq!(site.chain.0.fails("drain --timeout 1 @0", &root), 1);

    site.stop(0);
    site.start(0);
    let swarm = site.chain.0.status(0).swarm;
    assert!(swarm.custody.draining && !swarm.safe_to_wipe && !swarm.ready);
    assert_eq!(site.chain.call(0, "blocks", Some(b"more")), Err("409 draining".into()));
    (1..NODES).for_each(|node| site.start(node));
    site.chain.0.succeeds("drain --timeout 120 @0");
    assert!(site.chain.0.status(0).swarm.safe_to_wipe);

    site.stop(0);
    let got = || site.chain.call(1, &format!("blocks/{root}?timeout_ms=10000"), None);
    eventually("the others have the block", || got().as_ref() == Ok(&block));
    site.start(0);
    site.chain.0.succeeds("drain --cancel @0");
    site.chain.0.succeeds("status --wait-ready 60 @0");
    assert!(!site.chain.0.status(0).swarm.safe_to_wipe);
}
