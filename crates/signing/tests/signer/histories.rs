//! Random histories of one key among four, on a chain that waits for each of its blocks.
//!
//! The key moves, loses its disk and comes back from backups, while its voters come and go. It must never sign a slot
//! twice. If every stop was clean, and one voter at most was down at a time, it must lose no slot either.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::gaps::unlink;
use super::grants::running;
use super::*;

struct History {
    net: Net,
    rng: ChaCha12Rng,
    has_faults: bool,
    /// The slot in which each voter has gone down.
    down_in: [Option<Slot>; 4],
    /// Every signed slot. Only voter 1 has the headers.
    signed: Vec<Slot>,
    backup: Option<Node>,
    /// Processes of the key that are cut off, and still run.
    cut_off: Vec<Node>,
    steps: Vec<String>,
}

impl History {
    fn run(&mut self, seconds: f64) {
        let up = Vec::from_iter((0..4).filter(|&it| self.down_in[it].is_none()));
        up.iter().for_each(|&index| self.net.tell(index, self.net.slot));
        self.net.link(0, up[1..].iter().copied());
        for _ in 0..(4.0 * seconds) as u32 {
            self.net.run(0.25);
            for Node { signer, members, .. } in &mut self.cut_off {
                members.begin_slot(self.net.now, self.net.slot);
                signer.on_report(self.net.now, members, &Report::Tick(Links::default()));
            }
        }
    }

    /// Offers every process the current slot. Its guard is `last_signed`.
    fn sign(&mut self) {
        let (now, slot) = (self.net.now, self.net.slot);
        for node in self.cut_off.iter_mut().chain(&mut self.net.nodes[..1]) {
            if node.config.last_signed < Some(slot) && node.may_sign(now, slot).is_ok() {
                assert!(!self.signed.contains(&slot), "{slot} is signed twice: {:?}", self.steps);
                node.begin_signing(now, slot);
                node.config.last_signed = Some(slot);
                self.signed.push(slot);
            }
        }
        self.show();
    }

    fn show(&mut self) {
        self.signed.last().into_iter().for_each(|&slot| self.net.show(slot, [1]));
    }

    /// Ends a process, and says whether that was a clean stop.
    fn end(&mut self, index: usize) -> bool {
        let is_clean = !self.has_faults || self.rng.random();
        if is_clean {
            self.net.stop(index);
        }
        self.steps.push(format!("{index} {}", if is_clean { "stops" } else { "fails" }));
        is_clean
    }

    fn toggle(&mut self, voter: usize) {
        if let Some(reached) = self.down_in[voter].take() {
            self.steps.push(format!("{voter} starts"));
            self.net.resume(voter, reached);
            self.show();
        } else {
            if let Some(other) = (1..4).find(|&it| self.down_in[it].is_some() && !self.has_faults) {
                self.toggle(other);
                self.run(1.0);
            }
            self.end(voter);
            unlink(&mut self.net, [voter]);
            self.down_in[voter] = Some(self.net.slot);
        }
    }

    fn replace_key(&mut self) {
        let is_clean = self.end(0);
        let (last, how) = (self.net.nodes[0].clone(), self.rng.random_range(0..5));
        self.steps.push(["restart", "wipe", "move", "copy", "restore"][how].into());
        match how {
            0 => {
                self.net.wipe(0);
                let seed = self.net.nodes[0].config.seed;
                self.net.nodes[0] =
                    self.net.configured(0, |it| *it = Config { seed, ..last.config.clone() });
                self.net.nodes[0].read_disk_of(&last, self.net.now);
            }
            1 => self.net.wipe(0),
            2 => {
                self.net.move_key();
                self.cut_off.extend((!is_clean).then(|| last.clone()));
            }
            3 => self.net.restore(&last),
            _ => self.net.restore(self.backup.as_ref().unwrap_or(&last)),
        }
        if self.rng.random() {
            self.backup = Some(last);
        }
    }

    fn step(&mut self) {
        match self.rng.random_range(0..8) {
            voter @ 1..4 => self.toggle(voter),
            0 | 4 => self.replace_key(),
            5 => {
                self.net.slot += self.rng.random_range(1..4);
                self.steps.push(format!("slot {}", self.net.slot));
            }
            _ => {
                self.steps.push("sign".into());
                if self.rng.random() {
                    self.backup = Some(self.net.nodes[0].clone());
                }
                self.sign();
            }
        }
        let seconds = [1.0, 1.0, 4.0, 24.0][self.rng.random_range(0..4)];
        self.steps.push(format!("{seconds} s"));
        self.run(seconds);
    }
}

fn check(has_faults: bool) {
    let depth = std::env::var("SWELL_MODEL_DEPTH").map_or(0, |it| it.parse().unwrap());
    for seed in 0..1000 * 10_u64.pow(depth) {
        let mut it = History {
            net: running(),
            rng: ChaCha12Rng::seed_from_u64(seed),
            has_faults,
            down_in: [None; 4],
            signed: Vec::new(),
            backup: None,
            cut_off: Vec::new(),
            steps: vec![format!("seed {seed}")],
        };
        (0..2 + seed % 24).for_each(|_| it.step());
        let away = it.rng.random_range(1..4);
        for voter in 1..4 {
            if it.down_in[voter].is_some() != (voter == away) {
                it.toggle(voter);
            }
        }
        it.run(30.0);
        it.sign();
        it.net.slot += if has_faults { 2 } else { 0 };
        it.run(1.0);
        it.sign();
        assert_eq!(it.signed.last(), Some(&it.net.slot), "the chain halts: {:?}", it.steps);
    }
}

#[test]
fn clean_stops_in_any_order_cost_no_slot() {
    check(false);
}

#[test]
fn crashes_cuts_and_backups_bring_no_second_signature() {
    check(true);
}
