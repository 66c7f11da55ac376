//! The CPU that each simulated node has, and what its work costs there.

use serde::{Deserialize, Serialize};

/// A node's cores, and the CPU time of its work. The default prices were measured on a busy virtual EPYC.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cpu {
    /// The cores of one node. A fraction stands for nodes that share a host, or for a cgroup's quota.
    pub cores: f64,
    /// For a turn of the network thread that follows a sleep, and so begins with cold caches.
    pub wake_us: f64,
    /// For the datagrams that go to one peer together, whatever their number. It includes their receiver's read.
    pub send_us: f64,
    /// For each datagram, at its sender and again at its receiver.
    pub datagram_us: f64,
    /// For coding a block, saving it and handing it to the client, on other threads.
    pub block_ms_per_mb: f64,
    /// For each message in a datagram, at its sender and again at its receiver.
    pub message_us: f64,
    /// For each new link, at each of its ends.
    pub handshake_us: f64,
    /// For each second of an open link, since ticks and housekeeping walk over all links.
    pub link_us_per_s: f64,
}

impl Default for Cpu {
    fn default() -> Self {
        Self {
            cores: 4.0,
            wake_us: 100.0,
            send_us: 30.0,
            datagram_us: 5.0,
            block_ms_per_mb: 6.0,
            message_us: 3.0,
            handshake_us: 500.0,
            link_us_per_s: 50.0,
        }
    }
}
