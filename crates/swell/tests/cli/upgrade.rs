//! A rolling upgrade from an earlier release, on real processes and under load.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use serde_json::Value;
use swell_node::config::random_bytes;

use crate::common::{Network, Running, eventually};

const NODES: usize = 4;

struct Site {
    network: Network,
    old: PathBuf,
    /// The root and the bytes of each block that has had its certificate.
    certified: Mutex<Vec<(String, Vec<u8>)>>,
}

impl Site {
    fn old_command(&self, line: &str) -> Command {
        self.network.command_of(&self.old, line)
    }

    fn status(&self, node: usize) -> Option<Value> {
        let output = self.old_command(&format!("status --json @{node}")).output().unwrap();
        serde_json::from_slice(&output.stdout).ok()
    }

    fn spawn(&self, node: usize, is_old: bool) -> Running {
        let line = format!("run @{node}");
        Running::spawn(&mut if is_old {
            self.old_command(&line)
        } else {
            self.network.command(&line)
        })
    }

    fn await_ready(&self, node: usize) {
        eventually("it is ready", || self.status(node).is_some_and(|it| it["ready"] == true));
    }

    /// Publishes in each of a node's turns, with the earlier release's commands.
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
            fs::write(self.network.path(format!("{slot}")), &block).unwrap();
            let line = format!("publish {slot} --slot {slot} --wait @{node}");
            let output = self.old_command(&line).output().unwrap();
            if output.status.success() {
                let root = String::from_utf8(output.stdout).unwrap().trim().into();
                self.certified.lock().unwrap().push((root, block));
            }
        }
    }

    fn await_blocks(&self, more: usize) {
        let count = || self.certified.lock().unwrap().len();
        let enough = count() + more;
        eventually("blocks are certified", || count() >= enough);
    }

    fn assert_has_all(&self, node: usize) {
        for (root, block) in self.certified.lock().unwrap().iter() {
            let got = self.network.output(&format!("get {root} --timeout-ms 30000 @{node}"));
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
fn a_rolling_upgrade_under_load_loses_no_block_and_can_be_undone() {
    let old = fs::canonicalize(env::var_os("SWELL_OLD").expect("SWELL_OLD is not set")).unwrap();
    let site = Site { network: Network::empty(), old, certified: Mutex::default() };
    let port = site.network.port;
    let init = format!("init --validators {NODES} --out net --port {port} --slot-ms 1000");
    assert!(site.old_command(&init).output().unwrap().status.success());
    site.network.edit_roster(|roster| roster.epochs[0].schedule = Some((0..NODES).collect()));
    let mut running = Vec::from_iter((0..NODES).map(|node| site.spawn(node, true)));
    (0..NODES).for_each(|node| site.await_ready(node));

    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let (site, is_done) = (&site, &is_done);
        (0..NODES).for_each(|node| drop(scope.spawn(move || site.publish_until(node, is_done))));
        // The last step takes the first node back.
        for step in 0..=NODES {
            site.await_blocks(3);
            stop(running.remove(0));
            running.push(site.spawn(step % NODES, step == NODES));
            site.await_ready(step % NODES);
        }
        site.await_blocks(3);
        is_done.store(true, Ordering::Relaxed);
    });

    (0..NODES).for_each(|node| site.assert_has_all(node));
    running.into_iter().for_each(stop);
    // With no peer, it has only what the two releases have left on its disk.
    let _alone = site.spawn(1, false);
    eventually("it answers", || site.status(1).is_some());
    site.assert_has_all(1);
}
