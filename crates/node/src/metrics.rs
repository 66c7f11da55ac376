//! Every Prometheus metric, declared once. All but the histogram are read off a [`Status`].

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use serde::Serialize;

use crate::Status;
use crate::status::Counts;

const BYTES_PER_MBIT: f64 = 125_000.0;

/// The metrics in the OpenMetrics text format.
pub(crate) fn render(status: &Status, delivery_seconds: Histogram) -> String {
    let mut registry = Registry::with_prefix("swell");
    let help = "Time from the first sight of a block's header to its bytes";
    registry.register("delivery_seconds", help, delivery_seconds);
    for (name, help, value) in gauges(status) {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in totals(status) {
        registry.register(name, help, ConstCounter::new(value));
    }
    for (name, help, label, counts) in families(status) {
        let family = Family::<[(&str, String); 1], Counter>::default();
        for (kind, count) in counts {
            family.get_or_create(&[(label, kind)]).inc_by(count);
        }
        registry.register(name, help, family);
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string has room");
    text
}

#[rustfmt::skip]
fn gauges(status: &Status) -> [(&'static str, &'static str, f64); 17] {
    let Status { swarm, store, .. } = status;
    let provided = swarm.lanes.iter().filter(|lane| lane.provider.is_some()).count();
    let silent = swarm.peers.iter().filter(|peer| peer.silent).count();
    [
        ("ready", "Whether the node has caught up and can receive blocks", swarm.ready.into()),
        ("slot", "The current slot", swarm.slot as f64),
        ("validators", "The size of the current roster", swarm.validators as f64),
        ("connections", "Connections that are up", status.connections as f64),
        ("silent_peers", "Connected peers that have stopped answering", silent as f64),
        ("narrow_paths", "Connections on which chunks must be split", status.narrow_paths as f64),
        ("lanes", "Lanes in the current epoch", swarm.lanes.len() as f64),
        ("subscribed_lanes", "Other lanes for which the node has a provider", provided as f64),
        ("subscribers", "Peers that take this node's lane from it", swarm.subscribers as f64),
        ("uplink_bytes_per_second", "The rate at which it may send", swarm.up_mbps * BYTES_PER_MBIT),
        ("downlink_bytes_per_second", "The rate that it grants", swarm.down_mbps * BYTES_PER_MBIT),
        ("known_blocks", "Blocks of the retained slots", swarm.blocks.len() as f64),
        ("store_healthy", "Whether the disk takes custody", store.fault.is_none().into()),
        ("custody_blocks", "Blocks of which chunks are in custody", store.custody_blocks as f64),
        ("custody_bytes", "Disk used by custody", store.custody_bytes as f64),
        ("archive_blocks", "Whole blocks in the archive", store.archive_blocks as f64),
        ("archive_bytes", "Disk used by the archive", store.archive_bytes as f64),
    ]
}

#[rustfmt::skip]
fn totals(status: &Status) -> [(&'static str, &'static str, u64); 12] {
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
        ("store_damaged_chunks", "Chunks in custody that failed their check", store.damaged_chunks),
        ("store_failed_saves", "Saves that the disk did not take", store.failed_saves),
        ("store_unarchived_blocks", "Blocks that the archive had no room for", store.unarchived),
    ]
}

#[rustfmt::skip]
fn families(status: &Status) -> [(&'static str, &'static str, &'static str, Counts); 7] {
    let all = status.counters.clone();
    [
        ("sent_bytes", "Wire bytes sent", "purpose", all.sent_bytes),
        ("received_bytes", "Wire bytes received; surplus is duplicates", "purpose", all.received_bytes),
        ("dropped", "Things that the protocol dropped", "reason", all.dropped),
        ("offences", "Rejected chunks, proofs, headers and the like", "kind", all.offences),
        ("incidents", "Losses, repairs and changes of provider", "kind", all.incidents),
        ("transport_dropped", "Things that the transport dropped", "reason", fields(all.transport.dropped)),
        ("queue_overflows", "Work that found its queue full", "queue", fields(all.overflows)),
    ]
}

/// A struct of counts, by the names of its fields.
fn fields(counts: impl Serialize) -> Counts {
    serde_json::to_value(counts).and_then(serde_json::from_value).unwrap_or_default()
}
