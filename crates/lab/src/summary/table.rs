//! The summary, for people.

use std::fmt;

use super::{Band, Summary};
use crate::history::Runner;

pub(crate) fn seconds(value: Option<f64>) -> String {
    match value {
        None => "-".into(),
        Some(f64::INFINITY) => "never".into(),
        Some(seconds) => format!("{seconds:.3} s"),
    }
}

pub(crate) fn times(value: Option<f64>) -> String {
    value.map_or("-".into(), |multiple| format!("{multiple:.2}x"))
}

pub(crate) fn size(bytes: usize) -> String {
    let rounded = |unit: f64| (bytes as f64 / unit * 10.0).round() / 10.0;
    match bytes {
        0..1_000 => format!("{bytes} B"),
        1_000..1_000_000 => format!("{} KB", rounded(1e3)),
        _ => format!("{} MB", rounded(1e6)),
    }
}

impl Band {
    /// Its rates, in words.
    pub fn label(&self) -> String {
        let round =
            |mbps: f64| if mbps < 20.0 { (mbps * 10.0).round() / 10.0 } else { mbps.round() };
        let [from, to] = [self.from_mbps, self.to_mbps].map(round);
        if from == to { format!("{from} Mbps") } else { format!("{from}-{to} Mbps") }
    }
}

impl Summary {
    /// What was run, and whether its figures are real, stretched or simulated.
    pub fn headline(&self) -> String {
        let mut how = String::from(match self.runner {
            Runner::Testnet => "real processes on emulated links",
            Runner::KernelTestnet => "real processes on kernel links",
            Runner::Simulator => "simulated",
        });
        if self.stretch != 1.0 {
            how += &format!(", stretched {}x", self.stretch);
        }
        let Self { nodes, blocks, seed, .. } = self;
        let equal = self.per_block.iter().all(|block| block.size_bytes == self.block_bytes);
        let size = format!("{}{}", if equal { "" } else { "up to " }, size(self.block_bytes));
        let plural = if *blocks == 1 { "" } else { "s" };
        format!("{nodes} validators, {blocks} block{plural} of {size}, seed {seed}; {how}")
    }

    /// What a reader must know before trusting the figures.
    pub fn warnings(&self) -> Vec<&'static str> {
        let cut_short = "The run was cut short, so these figures cover only a part of it.";
        let saturated = "The host's CPU was saturated, so these times measure the host. \
                         Use fewer validators, or --stretch.";
        let overflowed = "The host's socket buffers overflowed. Unless nodes were paused, that is \
                          loss outside the scenario: raise net.core.rmem_max, or use --stretch.";
        let behind = "The links' delay line fell behind, so packets were late or lost outside the \
                      plan. Use a quieter machine, fewer validators or --stretch.";
        let warnings = [
            (!self.complete, cut_short),
            (self.host_saturated, saturated),
            (self.host_drops > 0, overflowed),
            (self.delay_line.is_some_and(|line| line.fell_behind), behind),
        ];
        warnings.into_iter().filter(|&(applies, _)| applies).map(|(_, text)| text).collect()
    }

    /// What the floor is, if the median is below it.
    pub(crate) fn below_floor(&self) -> Option<String> {
        let p50_s = self.p50_s.filter(|&p50_s| Some(p50_s) < self.floor_s)?;
        let own = seconds(self.median_floor_s);
        Some(if Some(p50_s) < self.median_floor_s {
            "for all of a block's bytes; known items, items sent ahead and compression send fewer"
                .into()
        } else {
            format!(
                "that of the slowest link; most pairs have faster ones, and a median floor of {own}"
            )
        })
    }

    /// The figures, each with its label.
    pub(crate) fn rows(&self) -> Vec<(&'static str, String)> {
        let [p50, p99, max, floor, stake, worst_stake] = [
            self.p50_s,
            self.p99_s,
            self.max_s,
            self.floor_s,
            self.two_thirds_stake_s,
            self.two_thirds_stake_max_s,
        ]
        .map(seconds);
        let Self { pairs, late, undelivered, .. } = self;
        let mut rows =
            vec![("delivery", format!("p50 {p50}, p99 {p99}, max {max}; floor {floor}"))];
        rows.extend(self.below_floor().map(|why| ("the floor is", why)));
        if self.p99_by_third_s.iter().all(Option::is_some) {
            let [first, second, last] = self.p99_by_third_s.map(seconds);
            rows.push((
                "p99 over time",
                format!("{first}, {second} and {last} in the thirds of the run"),
            ));
        }
        if let Some(index) = self.worst_block {
            let (p99, proposer) = (seconds(self.worst_block_s), self.per_block[index].proposer);
            let mut figures = format!("p99 {p99}: block {index}, from validator {proposer}");
            if self.lost_blocks > 0 {
                figures += &format!("; {} never reached everybody", self.lost_blocks);
            }
            rows.push(("worst block", figures));
        }
        if self.largest_p99_s.is_some() {
            rows.push(("largest blocks", format!("p99 {}", seconds(self.largest_p99_s))));
        }
        if let Some((target_s, p99_s)) = self.target_p99_s.zip(self.p99_s) {
            let result = if p99_s <= target_s { "met" } else { "MISSED" };
            rows.push(("target", format!("p99 within {target_s} s: {result}")));
        }
        rows.push(("pairs", format!("{pairs}, with {late} late and {undelivered} undelivered")));
        rows.extend(self.proposers.iter().flat_map(super::Proposers::rows));
        if let Some(it) = &self.followers {
            let [p50, p99, max] = [it.p50_s, it.p99_s, it.max_s].map(seconds);
            let (count, download) = (it.count, times(it.download_mean));
            rows.push((
                "followers",
                format!("{count}: p50 {p50}, p99 {p99}, max {max}; download {download}"),
            ));
            let [mean, most, validator] =
                [it.upload_mean, it.upload_max, it.validator_upload_max].map(times);
            rows.extend(
                it.ready_share.map(|it| {
                    ("they were ready", format!("at {:.2}% of the publishes", 100.0 * it))
                }),
            );
            rows.push((
                "their upload",
                format!(
                    "{mean} on average and {most} at most; the busiest validator's is {validator}"
                ),
            ));
        }
        let untimed = self.per_block.iter().filter(|block| block.p99_s.is_none()).count();
        if untimed > 0 {
            rows.push(("untimed blocks", format!("{untimed}: excused, or from a lying proposer")));
        }
        rows.push((
            "2/3 of stake",
            format!("{stake} for the median block, {worst_stake} at worst"),
        ));
        let split = [
            ("p99 by proposer", &self.by_proposer_link),
            ("p99 by receiver", &self.by_receiver_link),
        ];
        for (label, bands) in split.into_iter().filter(|(_, bands)| bands.len() > 1) {
            let bands =
                bands.iter().map(|band| format!("{} at {}", seconds(band.p99_s), band.label()));
            rows.push((label, bands.collect::<Vec<_>>().join(", ")));
        }
        if self.by_workload.len() > 1 {
            let kinds = self.by_workload.iter().map(|k| format!("{} {}", seconds(k.p99_s), k.kind));
            rows.push(("p99 by workload", kinds.collect::<Vec<_>>().join(", ")));
        }
        if let Some(validator) = self.worst_validator {
            let percent = 100.0 * self.worst_validator_late_share;
            rows.push((
                "worst validator",
                format!("{validator}, late for {percent:.0}% of blocks"),
            ));
        }
        if let Some(catch_up) = &self.catch_up {
            let super::CatchUp { backlogs, floors_p50, floors_max, worst_s, .. } = catch_up;
            rows.push((
                "catching up",
                format!(
                    "1 s and {floors_p50:.2}x the floor for the median of {backlogs}, \
                     {floors_max:.2}x at worst ({worst_s:.2} s)"
                ),
            ));
        }
        if self.download_mean.is_some() {
            let (down, up) = (times(self.download_mean), times(self.upload_mean));
            let (proposer, busiest) =
                (times(self.proposer_upload_max), times(self.busiest_uplink_to_median));
            rows.push(("proposer upload", format!("at most {proposer} the block")));
            rows.push(("each validator", format!("{down} the block down, {up} up, on average")));
            rows.push(("busiest uplink", format!("{busiest} as loaded as the median")));
            if !self.by_workload.is_empty() {
                let note = "those sent ahead are counted; the mempool's own gossip is not";
                rows.push(("items", note.into()));
            }
        }
        rows.extend(
            self.cpu_ms_per_node_block.map(|ms| ("CPU", format!("{ms:.0} ms a node a block"))),
        );
        rows.extend(self.rss_mb_max.map(|mb| ("memory", format!("at most {mb:.0} MB a node"))));
        let host = |busy: f64| ("host CPU", format!("at most {:.0}% busy", 100.0 * busy));
        rows.extend(self.host_cpu_max.map(host));
        // Until custody is pruned, everything grows and a comparison says nothing.
        if let [.., last] = self.footprints[..]
            && let halfway = self.footprints[self.footprints.len() / 2]
            && halfway.slot > swell_protocol::RETAINED_SLOTS
        {
            let held = |at: super::Footprint| {
                format!(
                    "{:.0} MB, {:.0} files, {:.0} MB of disk",
                    at.rss_mb, at.open_files, at.disk_mb
                )
            };
            rows.push((
                "a node held",
                format!("{} halfway; {} at the end", held(halfway), held(last)),
            ));
        }
        let clocks = |error_s: f64| ("clock error", format!("at most {:.1} ms", 1e3 * error_s));
        rows.extend(self.clock_error_s.map(clocks));
        rows
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {}\n", self.scenario, self.headline())?;
        for (label, figures) in self.rows() {
            writeln!(f, "  {label:<17}{figures}")?;
        }
        self.warnings().iter().try_for_each(|warning| writeln!(f, "\n  {warning}"))
    }
}
