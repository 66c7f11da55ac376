//! The coordinated restart from a release with an earlier disk format, on real processes and under load.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use serde_json::Value;
use swell_node::config::random_bytes;

use crate::chain::{Chain, field};
use crate::common::{Network, Running, eventually};

const NODES: usize = 4;

struct Certified {
    proposer: usize,
    slot: u64,
    root: String,
    block: Vec<u8>,
}

struct Site {
    chain: Chain,
    /// The earlier release, until the upgrade.
    old: Option<PathBuf>,
    certified: Mutex<Vec<Certified>>,
}

impl Site {
    fn command(&self, line: &str) -> Command {
        let network = &self.chain.0;
        self.old.as_ref().map_or_else(|| network.command(line), |old| network.command_of(old, line))
    }

    fn status(&self, node: usize) -> Option<Value> {
        let output = self.command(&format!("status --json @{node}")).output().unwrap();
        serde_json::from_slice(&output.stdout).ok()
    }

    fn spawn(&self, node: usize) -> Running {
        Running::spawn(&mut self.command(&format!("run @{node}")))
    }

    fn await_ready(&self, node: usize) {
        eventually("it is ready", || self.status(node).is_some_and(|it| it["ready"] == true));
    }

    /// Publishes in each of a node's turns.
    fn publish_until(&self, node: usize, is_done: &AtomicBool) {
        let (start, mut last) = (Instant::now(), None);
        while !is_done.load(Ordering::Relaxed) && start.elapsed().as_secs() < 300 {
            let status = self.status(node).filter(|it| it["slot"] == it["next_turn"]);
            let Some(slot) =
                status.and_then(|it| it["slot"].as_u64()).filter(|&it| Some(it) > last)
            else {
                thread::sleep(Duration::from_millis(100));
                continue;
            };
            last = Some(slot);
            let block = Vec::from_iter((0..6000).flat_map(|_| random_bytes()));
            fs::write(self.chain.0.path(format!("{slot}")), &block).unwrap();
            let line = format!("publish {slot} --slot {slot} --wait @{node}");
            let output = self.command(&line).output().unwrap();
            if output.status.success() {
                let root = String::from_utf8(output.stdout).unwrap().trim().into();
                self.certified.lock().unwrap().push(Certified {
                    proposer: node,
                    slot,
                    root,
                    block,
                });
            }
        }
    }

    fn await_blocks(&self, more: usize) {
        let count = || self.certified.lock().unwrap().len();
        let enough = count() + more;
        eventually("blocks are certified", || count() >= enough);
    }

    /// Has every node publish, and does `meanwhile` once so many more blocks are certified.
    fn under_load(&self, blocks: usize, meanwhile: impl FnOnce()) {
        (0..NODES).for_each(|node| self.await_ready(node));
        let is_done = &AtomicBool::new(false);
        thread::scope(|scope| {
            (0..NODES)
                .for_each(|node| drop(scope.spawn(move || self.publish_until(node, is_done))));
            self.await_blocks(blocks);
            meanwhile();
            is_done.store(true, Ordering::Relaxed);
        });
    }

    /// The chunks that a node lists of each block that is certified so far.
    fn listed(&self, node: usize) -> Vec<(String, u64)> {
        let roots = Vec::from_iter(self.certified.lock().unwrap().iter().map(|it| it.root.clone()));
        let of_root = |root: String| {
            let listing = self.chain.call(node, &format!("blocks/{root}/custody"), None).unwrap();
            let chunks = serde_json::from_slice::<Value>(&listing).unwrap()["chunks"].take();
            let chunks: Vec<u64> = serde_json::from_value(chunks).unwrap();
            chunks.into_iter().map(move |index| (root.clone(), index))
        };
        roots.into_iter().flat_map(of_root).collect()
    }

    fn assert_has_all(&self, node: usize) {
        for Certified { root, block, .. } in self.certified.lock().unwrap().iter() {
            let got = self.chain.0.output(&format!("get {root} --timeout-ms 30000 @{node}"));
            assert!(got.stdout == *block, "{node} lacks {root}");
        }
    }
}

fn stop(running: Running) {
    let log = running.terminate();
    assert!(!log.contains("banned"), "{log}");
}

#[test]
#[ignore = "it needs an earlier release in $SWELL_OLD: .ci/run runs it"]
fn directories_of_an_earlier_release_open_whole_after_one_coordinated_restart() {
    let old = fs::canonicalize(env::var_os("SWELL_OLD").expect("SWELL_OLD is not set")).unwrap();
    let mut site = Site {
        chain: Chain(Network::empty()),
        old: Some(old.clone()),
        certified: Mutex::default(),
    };
    let port = site.chain.0.port;
    let init = format!("init --validators {NODES} --out net --port {port} --slot-ms 1000");
    assert!(site.command(&init).output().unwrap().status.success());
    site.chain.0.edit_roster(|roster| roster.epochs[0].schedule = Some((0..NODES).collect()));
    let running = Vec::from_iter((0..NODES).map(|node| site.spawn(node)));
    let (mut listed, mut supplied) = (Vec::new(), Vec::new());
    site.under_load(8, || {
        for node in 0..NODES {
            let answer = site.chain.call(node, "blocks", Some(&[node as u8; 5000])).unwrap();
            supplied.push(field(&answer, "root"));
            listed.push(site.listed(node));
        }
        // Half of the nodes are killed.
        running.into_iter().step_by(2).for_each(stop);
    });

    site.old = None;

    // With no peer, a node has only what the earlier release has left on its disk.
    for node in 0..NODES {
        let alone = site.spawn(node);
        eventually("it answers", || site.status(node).is_some());
        assert!(listed[node].len() > 500);
        for (root, index) in &listed[node] {
            site.chain.call(node, &format!("blocks/{root}/chunks/{index}"), None).unwrap();
        }
        let got =
            site.chain.call(node, &format!("blocks/{}?timeout_ms=30000", supplied[node]), None);
        assert!(got == Ok(vec![node as u8; 5000]), "{node} has lost what it was supplied with");
        stop(alone);
    }

    let running = Vec::from_iter((0..NODES).map(|node| site.spawn(node)));
    (0..NODES).for_each(|node| site.await_ready(node));
    for Certified { proposer, slot, root, .. } in site.certified.lock().unwrap().iter() {
        let again =
            site.chain.call(*proposer, &format!("slots/{slot}/block"), Some(b"other bytes"));
        assert!(again.unwrap_err().starts_with("409"));
        let header = site.chain.call(*proposer, &format!("blocks/{root}/header"), None).unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&header).unwrap()["slot"], *slot);
    }
    site.under_load(4, || ());
    (0..NODES).for_each(|node| site.assert_has_all(node));
    running.into_iter().for_each(stop);

    let downgrade = site.chain.0.command_of(&old, "run @0").output().unwrap();
    let refusal = format!("has format {}", swell_store::FORMAT_VERSION);
    assert!(!downgrade.status.success());
    assert!(String::from_utf8_lossy(&downgrade.stderr).contains(&refusal));
}
