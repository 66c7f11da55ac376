//! Whether a hidden node's sentries serve it. Nothing here sends to a peer, which would learn this host's address.

use swell_node::{ConfigFile, Status};
use swell_protocol::Validator;

use super::Findings;

const CHECK: &str = "sentry";

/// The node's sentries. One that runs may have had them from a flag.
pub fn of(config: &ConfigFile, status: Option<&Status>) -> Vec<String> {
    match status.map_or(&[][..], |status| &status.sentries) {
        [] => config.sentries.clone(),
        running => running.iter().map(|it| it.address.clone()).collect(),
    }
}

pub fn check(
    findings: &mut Findings,
    config: &ConfigFile,
    entry: Option<&Validator>,
    status: Option<&Status>,
) {
    let sentries = of(config, status);
    if sentries.len() == 1 {
        findings.warn(CHECK, "the node is cut off if its only sentry fails", "run a second one");
    }
    let listed = entry.and_then(|it| it.address.as_ref());
    if let Some(address) =
        listed.filter(|it| !sentries.contains(it) && !config.advertise.contains(it))
    {
        let found = format!("the roster gives every peer {address}, which is not a sentry's");
        findings.warn(CHECK, found, "have a sentry's address put in the entry, for the next epoch");
    }
    if config.advertise.contains(&config.listen.to_string()) {
        let found = format!("`advertise` gives every peer this node's own {}", config.listen);
        findings.fail(CHECK, found, "advertise only the sentries' addresses");
    }
    let Some(status) = status else {
        return findings
            .ok(CHECK, "peers are not tried from this host; start the node to check more");
    };
    if status.sentries.is_empty() {
        findings.fail(CHECK, "the node runs without its sentries", "restart it");
    }
    let is_cut_off = status.sentries.iter().all(|it| it.fault.is_some());
    let level = if is_cut_off { super::Level::Fail } else { super::Level::Warn };
    for sentry in &status.sentries {
        match &sentry.fault {
            Some(fault) => findings.error(level, CHECK, format!("{}: {fault}", sentry.address)),
            None => {
                let (address, ms) = (&sentry.address, sentry.rtt_ms.unwrap_or_default());
                findings.ok(CHECK, format!("{address} serves this node, {ms:.1} ms away"));
            }
        }
    }
    super::addresses::check_paths(findings, 0, status);
}
