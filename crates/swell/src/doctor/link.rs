//! What the running node has measured of its link, and whether that suffices for the chain's blocks.

use swell_node::{Confidence, ConfigFile, Status};
use swell_protocol::{BYTES_PER_MBIT, LinkRates};

use super::Findings;
use crate::status::{link, size};

/// A block that takes longer than this to cross the link once cannot arrive in 2 s.
const TIME_ON_LINK_S: f64 = 1.6;

pub(super) fn check(findings: &mut Findings, config: &ConfigFile, status: Option<&Status>) {
    let ceilings = [("max_up_mbps", config.max_up_mbps), ("max_down_mbps", config.max_down_mbps)];
    for (setting, mbps) in ceilings {
        if mbps.is_some_and(|mbps| !LinkRates::CEILINGS.contains(&(mbps * BYTES_PER_MBIT))) {
            let least = LinkRates::CEILINGS.start() / BYTES_PER_MBIT;
            let fix = format!("give a rate in Mbps, of {least} or more, or remove it");
            findings.fail("config", format!("`{setting}` is out of range"), fix);
        }
    }
    let Some(status) = status else { return };
    findings.ok("link", link(status));

    let swarm = &status.swarm;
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
