//! What the running node has measured of its link, and whether that suffices for the chain's blocks.

use swell_node::{Confidence, Status};
use swell_protocol::BYTES_PER_MBIT;

use super::Findings;
use crate::status::{link, size};

/// A block that takes longer than this to cross the link once cannot arrive in 2 s.
const TIME_ON_LINK_S: f64 = 1.6;

pub(super) fn check(findings: &mut Findings, status: &Status) {
    findings.ok("link", link(status));

    let swarm = &status.swarm;
    if swarm.up_shared {
        let found = "another flow keeps a queue in front of the uplink, and blocks wait in it";
        let fix = "put fq_codel or CAKE on the slowest hop, such as `tc qdisc replace dev eth0 root cake \
            bandwidth 95mbit diffserv4`, and set `dscp = 34`; or limit the other flow";
        findings.warn("link", found, fix);
    }
    if let Some(mbps) = swarm.cpu_limit_mbps {
        let found = format!("the CPU carries {mbps:.0} Mbps, which is less than the link");
        findings.warn("cpu", found, "give the node more cores, or a higher CPU quota");
    }
    let largest = swarm.blocks.iter().map(|block| block.block_bytes).max().unwrap_or(0);
    let directions = [
        ("uplink", "max_up_mbps", swarm.up_mbps, swarm.up_confidence),
        ("downlink", "max_down_mbps", swarm.down_mbps, swarm.down_confidence),
    ];
    for (direction, setting, mbps, confidence) in directions {
        let fix = match confidence {
            Confidence::Ceiling => format!("raise `{setting}`, or remove it"),
            Confidence::Measured => "take other traffic off the link, or get a faster one".into(),
            Confidence::Guess | Confidence::Remembered | Confidence::AtLeast => continue,
        };
        let seconds = largest as f64 / (mbps * BYTES_PER_MBIT);
        if seconds > TIME_ON_LINK_S {
            let block = size(largest);
            let found =
                format!("a recent block of {block} needs {seconds:.1} s on the {direction}");
            findings.warn("link", found, fix);
        }
    }
}
