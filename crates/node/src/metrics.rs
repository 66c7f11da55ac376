//! Every Prometheus metric, declared once. Most are read off a [`Status`] when they are scraped.
//!
//! Every value of every label is there from the start, so that the first event counts as an increase.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use prometheus::core::Collector;
use prometheus::{
    Gauge, Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGaugeVec, Opts, Registry,
    TextEncoder,
};
use serde::Serialize;
use swell_protocol::wire::VERSIONS;
use swell_protocol::{
    BYTES_PER_MBIT, BlockId, Calendar, Certificate, Confidence, Epoch, Event as News, Slot,
};
use swell_store::FORMAT_VERSION;

use crate::status::{Counts, ItemsStatus, Status};

/// Finest around the deadline of two seconds.
const DELIVERY_BUCKETS_S: [f64; 14] =
    [0.1, 0.25, 0.5, 0.75, 1.0, 1.25, 1.5, 1.75, 2.0, 2.5, 3.0, 4.0, 6.0, 12.0];

/// A block that has no certificate after this long counts as undispersed. One is promised within 5 s.
const DISPERSAL: Duration = Duration::from_secs(10);
const BLOCK_EVENTS: [&str; 7] =
    ["announced", "available", "invalid", "missing", "published", "dispersed", "undispersed"];

/// So many blocks of each kind are remembered: more than can be published again, or be on their way at once.
const MAX_REMEMBERED: usize = 1024;

const WELL_FORMED: &str = "metrics have valid names, each its own";

/// The metrics that are counted as things happen. Clones share their counts.
#[derive(Clone)]
pub struct Metrics {
    delivery_seconds: Histogram,
    blocks: IntCounterVec,
    calendar: Calendar,
    /// The blocks that were live when they were announced, and have yet to come.
    awaited: BTreeSet<BlockId>,
    /// This node's blocks that have been counted as dispersed. Each publish of the same bytes reports that again.
    dispersed: BTreeSet<BlockId>,
    /// The same for those that have been counted as published.
    published: BTreeSet<BlockId>,
    /// Those of the last [`DISPERSAL`] that await a certificate, each with the time of its publish.
    recent: BTreeMap<BlockId, Instant>,
}

impl Metrics {
    pub fn new(calendar: Calendar) -> Self {
        let help = "Time from the first sight of a live block's header to its bytes";
        let delivery = HistogramOpts::from(options("delivery_seconds", help));
        let delivery = delivery.buckets(DELIVERY_BUCKETS_S.into());
        let counts = BLOCK_EVENTS.map(|event| (event.into(), 0)).into();
        Self {
            delivery_seconds: Histogram::with_opts(delivery).expect(WELL_FORMED),
            blocks: family("blocks", "Blocks, by what became of them here", "event", counts),
            calendar,
            awaited: BTreeSet::new(),
            dispersed: BTreeSet::new(),
            published: BTreeSet::new(),
            recent: BTreeMap::new(),
        }
    }

    /// Counts a block that this node has signed in this set.
    pub fn on_publish(&mut self, now: Instant, block: BlockId, epoch: &Epoch) {
        if remember(&mut self.published, block) {
            self.blocks.with_label_values(&["published"]).inc();
            if epoch.find(&block.proposer).is_none_or(|me| Certificate::is_obtainable(epoch, me)) {
                self.recent.insert(block, now);
            }
        }
    }

    /// Counts the blocks whose certificates are overdue.
    pub fn sweep(&mut self, now: Instant) {
        let overdue = self.recent.extract_if(.., |_, at| now - *at >= DISPERSAL).count();
        self.blocks.with_label_values(&["undispersed"]).inc_by(overdue as u64);
    }

    /// Counts something that happened during `slot`. A validator of other sets only `is_outside` a slot.
    pub fn observe(&mut self, slot: Slot, news: &News, is_outside: impl Fn(Slot) -> bool) {
        // A block that was announced later, or to an outsider, was fetched and not delivered. Its time means nothing.
        let is_live = |block: &BlockId| {
            block.slot >= *self.calendar.live(slot).start() && !is_outside(block.slot)
        };
        let event = match news {
            News::Announced(header, _) => {
                if is_live(&header.id()) {
                    remember(&mut self.awaited, header.id());
                }
                "announced"
            }
            News::Available(_, timing) if timing.verdict.is_zero() => return,
            News::Available(block, timing) => {
                if self.awaited.remove(block) || is_live(block) {
                    self.delivery_seconds.observe(timing.verdict.as_secs_f64());
                }
                "available"
            }
            News::Invalid(_) | News::Verdict(_, false) => "invalid",
            News::Missing(_) => "missing",
            News::Dispersed(it) if remember(&mut self.dispersed, it.header.id()) => {
                self.recent.remove(&it.header.id());
                "dispersed"
            }
            _ => return,
        };
        self.blocks.with_label_values(&[event]).inc();
    }

    /// All metrics, in Prometheus's text format. It reads `/proc`.
    pub fn render(self, status: &Status, socket_drops: Option<u64>) -> String {
        let registry = Registry::new();
        let add = |metric: Box<dyn Collector>| registry.register(metric).expect(WELL_FORMED);
        add(Box::new(self.delivery_seconds));
        add(Box::new(self.blocks));
        let build = options("build_info", "The release, and the formats that it speaks")
            .const_label("version", env!("CARGO_PKG_VERSION"))
            .const_label("wire", VERSIONS.end().to_string())
            .const_label("disk", FORMAT_VERSION.to_string());
        let gauges = gauges(status).map(|(name, help, value)| (options(name, help), value));
        for (options, value) in gauges.into_iter().chain([(build, 1.0)]) {
            let gauge = Gauge::with_opts(options).expect(WELL_FORMED);
            gauge.set(value);
            add(Box::new(gauge));
        }
        add(Box::new(link_confidence(status)));
        let help = "Datagrams that the kernel dropped because the socket's buffer was full";
        let drops = socket_drops.map(|drops| ("socket_dropped", help, drops));
        for (name, help, value) in totals(status).into_iter().chain(drops) {
            let counter = IntCounter::with_opts(options(&format!("{name}_total"), help));
            let counter = counter.expect(WELL_FORMED);
            counter.inc_by(value);
            add(Box::new(counter));
        }
        for (name, help, label, counts) in families(status) {
            add(Box::new(family(name, help, label, counts)));
        }
        #[cfg(target_os = "linux")]
        add(Box::new(prometheus::process_collector::ProcessCollector::for_self()));
        TextEncoder::new().encode_to_string(&registry.gather()).expect(WELL_FORMED)
    }
}

/// Adds a block, and says whether it is new.
fn remember(blocks: &mut BTreeSet<BlockId>, block: BlockId) -> bool {
    if blocks.len() >= MAX_REMEMBERED && !blocks.contains(&block) {
        blocks.pop_first();
    }
    blocks.insert(block)
}

fn options(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("swell")
}

fn family(name: &str, help: &str, label: &str, counts: Counts) -> IntCounterVec {
    let family = IntCounterVec::new(options(&format!("{name}_total"), help), &[label]);
    let family = family.expect(WELL_FORMED);
    for (kind, count) in counts {
        family.with_label_values(&[kind]).inc_by(count);
    }
    family
}

fn link_confidence(Status { swarm, .. }: &Status) -> IntGaugeVec {
    let options = options("link_confidence", "1 for what each direction's estimate rests on");
    let family = IntGaugeVec::new(options, &["direction", "confidence"]).expect(WELL_FORMED);
    for (direction, present) in [("up", swarm.up_confidence), ("down", swarm.down_confidence)] {
        for confidence in Confidence::ALL {
            let gauge = family.with_label_values(&[direction, confidence.into()]);
            gauge.set((confidence == present).into());
        }
    }
    family
}

#[rustfmt::skip]
fn gauges(status: &Status) -> [(&'static str, &'static str, f64); 49] {
    let Status { swarm, store, items, .. } = status;
    let provided = swarm.lanes.iter().filter(|lane| lane.provider.is_some()).count();
    let silent = swarm.peers.iter().filter(|peer| peer.silent).count();
    [
        ("ready", "Whether the node has caught up, can receive blocks, and keeps up with saving them", swarm.ready.into()),
        ("standby", "Whether another process runs with this key, and this one has yielded to it", swarm.standby.into()),
        ("spare_needs_promotion", "Whether this is a spare with no shared guard, which will not take over after a crash", status.signing.needs_promotion.into()),
        ("guard_healthy", "0 if the shared guard or the second guard file cannot be used", (status.signing.guard_fault.is_none() && status.signing.guard_warning.is_none()).into()),
        ("draining", "Whether the node is being drained", swarm.custody.draining.into()),
        ("safe_to_wipe", "Whether a drain has ended, so that the disk may be wiped", swarm.safe_to_wipe.into()),
        ("slot", "The current slot", swarm.slot as f64),
        ("validators", "The size of the current roster", swarm.validators as f64),
        ("roster_differing_stake_ratio", "The share of all stake that says it goes by another validator set", swarm.peer_rosters.differing_stake),
        ("connections", "Connections that are up", status.connections as f64),
        ("silent_peers", "Connected peers that have stopped answering", silent as f64),
        ("narrow_paths", "Connections on which chunks must be split", status.narrow_paths as f64),
        ("links_with_spare_path", "Links that have a second path that works", status.paths.with_spare as f64),
        ("links_on_fallback_path", "Links whose preferred path has failed", status.paths.on_fallback as f64),
        ("sentries", "The sentries through which this node sends", status.sentries.len() as f64),
        ("sentries_serving", "Those of them that answer it", status.sentries.iter().filter(|it| it.fault.is_none()).count() as f64),
        ("advertised_addresses", "Addresses in this node's signed record", status.addresses.advertised.len() as f64),
        ("address_records", "Other keys whose address records this node has", status.addresses.records as f64),
        ("address_records_unproven", "Those of them that have answered at none of their addresses", status.addresses.unproven as f64),
        ("lanes", "Lanes in the current epoch", swarm.lanes.len() as f64),
        ("subscribed_lanes", "Other lanes for which the node has a provider", provided as f64),
        ("subscribers", "Peers that take this node's lane from it", swarm.subscribers as f64),
        ("followers", "Followers that this node is serving", swarm.followers as f64),
        ("seats", "Stripes of each block that this node can push to followers at the recent peak load", swarm.seats.into()),
        ("free_seats", "Those of its seats that no follower has", swarm.free_seats.into()),
        ("sources", "Nodes at which a follower has seats", swarm.sources.len() as f64),
        ("upstreams", "A follower's upstreams that answer", swarm.upstreams.iter().flat_map(|it| it.rtt_ms).count() as f64),
        ("uplink_bytes_per_second", "What the uplink is believed to carry", swarm.up_mbps * BYTES_PER_MBIT),
        ("downlink_bytes_per_second", "What the downlink is believed to carry", swarm.down_mbps * BYTES_PER_MBIT),
        ("uplink_shared", "1 if another flow, such as a TCP upload, keeps a queue in front of the uplink", swarm.up_shared.into()),
        ("cpu_load_ratio", "The share of the last slot in which the node wanted all the CPU that it can get", swarm.cpu_load),
        ("cpu_limit_bytes_per_second", "What the CPU carries, if that is less than the link does, and otherwise 0", swarm.cpu_limit_mbps.unwrap_or(0.0) * BYTES_PER_MBIT),
        ("advised_block_bytes", "The length of the block that the network can take in a slot now", swarm.advised_block_bytes as f64),
        ("backlog_seconds", "How long over a third of the stake needs for the blocks that are queued for it, or this node for its own", swarm.backlog_s),
        ("downlink_load", "The share of the downlink that live blocks have lately needed", swarm.downlink_load),
        ("leaves_out_blocks", "Whether the downlink is so slow that whole blocks are left out, and fetched later", swarm.leaves_out_blocks.into()),
        ("known_blocks", "Blocks of the retained slots", swarm.blocks.len() as f64),
        ("cache_limit_bytes", "The size of the cache of items", items.cache.cache_bytes as f64),
        ("cache_known_bytes", "What known items take of it", items.cache.known_bytes as f64),
        ("cache_ahead_bytes", "What items that went ahead take of it", items.cache.ahead_bytes as f64),
        ("store_healthy", "Whether the disk takes custody, and keeps up", store.fault.is_none().into()),
        ("store_saving_bytes", "Memory held by saves under way", store.saving_bytes as f64),
        ("custody_blocks", "Blocks of which chunks are in custody", store.custody_blocks as f64),
        ("custody_blocks_to_fetch", "Blocks of which custody is still to be fetched", swarm.custody.to_fetch as f64),
        ("custody_blocks_unobtainable", "Blocks of which no peer gives the custody that is lacking", swarm.custody.unobtainable as f64),
        ("custody_blocks_to_hand_over", "Blocks that a drain still waits for", swarm.custody.to_hand_over as f64),
        ("custody_bytes", "Disk used by custody", store.custody_bytes as f64),
        ("archive_blocks", "Blocks that custody alone can rebuild", store.archive_blocks as f64),
        ("archive_bytes", "Always zero: whole blocks are in custody", store.archive_bytes as f64),
    ]
}

#[rustfmt::skip]
fn totals(status: &Status) -> [(&'static str, &'static str, u64); 16] {
    let (wire, store) = (&status.counters.transport, &status.store);
    [
        ("transport_sent_bytes", "Wire bytes that left the socket", wire.sent_bytes),
        ("transport_received_bytes", "Wire bytes that reached the socket", wire.received_bytes),
        ("transport_sent_datagrams", "UDP datagrams sent", wire.sent_datagrams),
        ("transport_received_datagrams", "UDP datagrams received", wire.received_datagrams),
        ("transport_sent_bursts", "System calls that sent datagrams", wire.sent_bursts),
        ("transport_split_packets", "Packets that were too long for their path", wire.split_packets),
        ("transport_handshakes", "Handshakes that ended in a connection", wire.handshakes),
        ("transport_failed_dials", "Dials that did not", wire.failed_dials),
        ("transport_retries", "Diallers that had to prove their address", wire.retries),
        ("sentry_forwarded", "Datagrams that its sentries say they have passed on", status.sentries.iter().fold(0, |sum, it| it.forwarded.saturating_add(sum))),
        ("sentry_dropped", "Datagrams that they say they have dropped, such as junk", status.sentries.iter().fold(0, |sum, it| it.dropped.saturating_add(sum))),
        ("cache_evicted_items", "Known items that made way for newer ones", status.items.cache.evicted_items),
        ("store_damaged_chunks", "Chunks in custody that failed their check", store.damaged_chunks),
        ("store_failed_saves", "Saves that the disk did not take", store.failed_saves),
        ("store_failed_reads", "Reads of custody that failed", store.failed_reads),
        ("store_unarchived_blocks", "Always zero: see store_failed_saves", store.unarchived),
    ]
}

#[rustfmt::skip]
fn families(status: &Status) -> [(&'static str, &'static str, &'static str, Counts); 16] {
    let (all, ItemsStatus { cache, work }) = (status.counters.clone(), &status.items);
    [
        ("sent_bytes", "Wire bytes sent", "purpose", all.sent_bytes),
        ("received_bytes", "Wire bytes received; surplus is duplicates", "purpose", all.received_bytes),
        ("dropped", "Things that the protocol dropped", "reason", all.dropped),
        ("offences", "Rejected chunks, proofs, headers and the like", "kind", all.offences),
        ("incidents", "Losses, repairs and changes of provider", "kind", all.incidents),
        ("transport_dropped", "Things that the transport dropped", "reason", fields(all.transport.dropped)),
        ("path_events", "Paths that joined a link or were refused, and links that changed their path", "kind", fields(all.transport.paths)),
        ("address_events", "Address records that were signed, taken or refused, and probes of their addresses", "event", fields(status.addresses.events)),
        ("queue_overflows", "Work that found its queue full", "queue", fields(all.overflows)),
        ("clients_shed", "Clients that were refused or cut off", "reason", all.shed),
        ("cache_hits", "Items of blocks that were in the cache", "source", named([("known", cache.known_hits), ("ahead", cache.ahead_hits)])),
        ("cache_misses", "Those that their proposer expected there, and were not", "source", named([("known", cache.known_misses), ("ahead", cache.ahead_misses)])),
        ("saved_bytes", "Bytes of blocks that did not have to come after their publishing", "source", named([("known", cache.known_saved_bytes), ("ahead", cache.ahead_saved_bytes), ("compression", cache.compression_saved_bytes)])),
        ("ahead_bytes", "This node's items, by whether they left before their block", "fate", named([("sent", work.sent_bytes), ("unsent", work.unsent_bytes)])),
        ("recipes", "Recipes, by what became of them", "fate", named([("assembled", work.assembled_blocks), ("false", work.false_recipes), ("dropped", work.dropped_drafts)])),
        ("item_blobs_dropped", "Blobs of items that did not reach the cache", "reason", named([("queue", work.dropped_blobs), ("refused", cache.refused_blobs)])),
    ]
}

fn named<const N: usize>(counts: [(&str, u64); N]) -> Counts {
    counts.map(|(name, count)| (name.into(), count)).into()
}

/// A struct of counts, by the names of its fields.
fn fields(counts: impl Serialize) -> Counts {
    serde_json::to_value(counts).and_then(serde_json::from_value).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use swell_protocol::{ChainId, Config, SecretKey};

    use super::*;

    #[test]
    fn a_block_is_undispersed_once_and_only_when_its_certificate_is_overdue() {
        let config = Config::new(ChainId::named("test"), SecretKey::from_bytes([1; 32]), [0; 32]);
        let (mut metrics, start) = (Metrics::new(config.calendar()), Instant::now());
        metrics.recent.insert(BlockId::of_root(swell_codec::Root::from_bytes([0; 32])), start);
        let counts = [DISPERSAL / 2, DISPERSAL, 2 * DISPERSAL].map(|age| {
            metrics.sweep(start + age);
            metrics.blocks.with_label_values(&["undispersed"]).get()
        });
        assert_eq!(counts, [0, 1, 1]);
    }

    #[test]
    fn an_invalid_block_is_counted_though_it_has_no_slot() {
        let config = Config::new(ChainId::named("test"), SecretKey::from_bytes([1; 32]), [0; 32]);
        let mut metrics = Metrics::new(config.calendar());
        for is_valid in [false, true] {
            metrics.observe(
                0,
                &News::Verdict(swell_codec::Root::from_bytes([0; 32]), is_valid),
                |_| false,
            );
        }
        assert_eq!(metrics.blocks.with_label_values(&["invalid"]).get(), 1);
    }
}
