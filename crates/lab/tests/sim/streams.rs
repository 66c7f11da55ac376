//! Streams: every slice reaches every live reader before the block is signed, whatever has passed meanwhile.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use swell_protocol::{Engine, Event, Output, Time, live};

use crate::harness::{Meddler, plan, run_meddled};

const BLOCK_BYTES: u64 = 1_200_000;

/// How much each node's reader could have had when the block's header came.
type Prefixes = Arc<Mutex<BTreeMap<usize, u64>>>;

struct Reader {
    node: usize,
    slices: Vec<Range<u64>>,
    prefixes: Prefixes,
}

impl Meddler for Reader {
    fn output(&mut self, _: Time, output: Output, _: &mut dyn Engine) -> Option<Output> {
        match &output {
            Output::Live(live::Output::Slice(header, _)) => {
                self.slices.extend(header.content().slice().map(|slice| slice.range()));
            }
            Output::Event(Event::Announced(..)) => {
                self.slices.sort_by_key(|slice| slice.start);
                let join = |end, it: &Range<u64>| if it.start == end { it.end } else { end };
                let prefix = self.slices.iter().fold(0, join);
                self.prefixes.lock().unwrap().entry(self.node).or_insert(prefix);
            }
            _ => {}
        }
        Some(output)
    }
}

/// Streams one block over 15 s, and asserts that all but its last second is read before it ends.
fn is_read_despite(validators: usize, followers: usize, fault: &str) {
    let mut text = format!(
        "[node]\nslot_s = 16\n[blocks]\nsize_mb = 1.2\nstream = {{ over_s = 15 }}
         list = [{{ slot = 0, proposer = 0 }}]\n[[events]]\nat_s = -13\n{fault}\n"
    );
    if followers > 0 {
        text += &format!(
            "[[followers]]\ncount = {followers}\nclasses = [{{ mbps = 40 }}]\nupstreams = [{{ list = [1] }}]"
        );
    }
    let prefixes = Prefixes::default();
    let shared = prefixes.clone();
    let reader = move |node| Reader { node, slices: Vec::new(), prefixes: shared.clone() };
    run_meddled(plan(validators, &text), reader).holds(&["P4"]).delivers_everything();
    let prefixes = prefixes.lock().unwrap();
    assert_eq!(prefixes.len(), validators + followers);
    assert!(prefixes.values().all(|&it| it > BLOCK_BYTES * 14 / 15), "{fault}: {prefixes:?}");
}

#[test]
fn readers_and_their_followers_catch_up_after_a_pause_a_partition_or_a_restart() {
    for validators in [4, 20] {
        for fault in ["pause", "partition", "kill"] {
            let fault = format!("do = '{fault}'\nwho = {{ list = [1] }}\nfor_s = 4");
            is_read_despite(validators, 2, &fault);
        }
    }
}

#[test]
fn a_stream_goes_on_after_its_proposer_or_most_validators_were_cut_off() {
    for (validators, who) in
        [(4, "list = [0]"), (20, "list = [0]"), (4, "list = [1, 2, 3]"), (20, "share = 0.7")]
    {
        for fault in ["pause", "partition"] {
            is_read_despite(
                validators,
                0,
                &format!("do = '{fault}'\nwho = {{ {who} }}\nfor_s = 4"),
            );
        }
    }
}
