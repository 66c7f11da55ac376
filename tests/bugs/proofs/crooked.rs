//! A validator that publishes invalid blocks, or several for one slot. In all else it is a stock node.
//!
//! Run it as `crooked CONFIG`. A block whose first line is `crooked FLAW COUNT SLOT` is replaced by COUNT blocks for SLOT,
//! each with one more byte at its end. FLAW is `none`, `data` or `parity`. Their roots go to standard output.
#![allow(missing_docs)]
use bytes::Bytes;
use std::sync::Arc;
use swell_codec::Encoded;
use swell_node::{Builder, ConfigFile, daemon};
use swell_protocol::{Engine, Input, Output, PeerId, Swarm, Time, live, wire::Packet};

struct Crooked(Swarm);

fn encode(block: Vec<u8>, flaw: &str) -> Encoded {
    let honest = swell_codec::encode(block.into()).unwrap();
    let layout = honest.commitment().layout();
    let mut chunks: Vec<Bytes> = (0..layout.n()).map(|i| honest.chunk(i).bytes().clone()).collect();
    let at = match flaw {
        "data" => 0,
        "parity" => chunks.len() - 1,
        _ => return honest,
    };
    chunks[at] = chunks[at].iter().map(|byte| !byte).collect();
    Encoded::commit_unchecked(layout.block_bytes(), chunks).unwrap()
}

impl Engine for Crooked {
    fn handle(&mut self, now: Time, input: Input) {
        if let Input::Live(live::Input::Publish(_, honest)) = &input
            && honest.block().starts_with(b"crooked ")
        {
            let bytes = honest.block();
            let line =
                String::from_utf8_lossy(bytes.split(|&it| it == b'\n').next().unwrap()).to_string();
            let words = Vec::from_iter(line.split(' '));
            let slot = words[3].parse().unwrap();
            for variant in 0..words[2].parse::<u8>().unwrap() {
                let block = encode([&bytes[line.len() + 1..], &[variant]].concat(), words[1]);
                println!("{}", block.commitment().root());
                self.0.handle(now, Input::Live(live::Input::Publish(slot, Arc::new(block))));
            }
        } else if !matches!(input, Input::Live(live::Input::Hint { .. })) {
            self.0.handle(now, input);
        }
    }
    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.0.poll_transmit(now)
    }
    fn poll_output(&mut self) -> Option<Output> {
        self.0.poll_output()
    }
    fn deadline(&self) -> Time {
        self.0.deadline()
    }
    fn swarm(&self) -> &Swarm {
        &self.0
    }
}

fn main() {
    let path = std::path::PathBuf::from(std::env::args().nth(1).unwrap());
    let (daemon, config) = (daemon::Daemon::new().unwrap(), ConfigFile::load(&path).unwrap());
    let builder =
        Builder::from_config(&config).unwrap().wrap_engine(|swarm| Box::new(Crooked(swarm)));
    daemon::run(daemon, builder, &config, || ConfigFile::load(&path)).unwrap();
}
