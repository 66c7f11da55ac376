//! What the running node has measured of its link, and whether that suffices for the chain's blocks.

use std::time::{Duration, Instant};

use swell_node::{Confidence, Status};
use swell_protocol::BYTES_PER_MBIT;

use super::Findings;
use crate::status::{link, size};

/// A block that takes longer than this to cross the link once cannot arrive in 2 s.
const TIME_ON_LINK_S: f64 = 1.6;

/// So much junk in a second takes about a fortieth of a core.
const FLOOD_PER_S: f64 = 5000.0;
/// Junk is counted for this long.
const FLOOD_SPAN: Duration = Duration::from_millis(500);

/// Whether junk is arriving now. A node that has had little since its start is not asked again.
pub(super) fn check_flood(
    findings: &mut Findings,
    status: &Status,
    ask: impl Fn() -> Option<Status>,
) {
    let junk = |status: &Status| {
        let dropped = status.counters.transport.dropped;
        (dropped.stray + dropped.handshake_flood) as f64
    };
    if junk(status) < FLOOD_PER_S {
        return;
    }
    let began = Instant::now();
    let Some(before) = ask() else { return };
    std::thread::sleep(FLOOD_SPAN);
    let Some(after) = ask() else { return };
    let per_s = (junk(&after) - junk(&before)) / began.elapsed().as_secs_f64();
    if per_s >= FLOOD_PER_S {
        let found = format!("the node drops {per_s:.0} datagrams a second that belong to no link");
        findings.warn("flood", found, "let only peers through the firewall, or use sentries");
    }
}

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
