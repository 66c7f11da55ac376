//! What the nodes' processes held as the run went on. In a soak it should level off.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::facts::Facts;
use crate::history::Event;

/// The mean over the honest nodes that were up, in one slot.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Footprint {
    /// The slot in which they were measured.
    pub slot: u64,
    /// Resident memory.
    pub rss_mb: f64,
    /// Open descriptors.
    pub open_files: f64,
    /// The data directory.
    pub disk_mb: f64,
}

pub(super) fn over_time(facts: &Facts) -> Vec<Footprint> {
    let mut slots: BTreeMap<u64, Vec<[f64; 3]>> = BTreeMap::new();
    for record in &facts.history.records {
        if let Event::Footprint { slot, rss_bytes, open_files, disk_bytes } = record.event
            && facts.honest[record.node]
        {
            let sample = [rss_bytes as f64 / 1e6, open_files as f64, disk_bytes as f64 / 1e6];
            slots.entry(slot).or_default().push(sample);
        }
    }
    let footprint = |(slot, samples): (u64, Vec<[f64; 3]>)| {
        let mean = |i: usize| samples.iter().map(|s| s[i]).sum::<f64>() / samples.len() as f64;
        Footprint { slot, rss_mb: mean(0), open_files: mean(1), disk_mb: mean(2) }
    };
    slots.into_iter().map(footprint).collect()
}
