//! Path MTU discovery for the sending direction of one connection, after RFC 8899.
//!
//! There are only two sizes. Either the path carries the longest datagram that QUIC may write, or it
//! is *narrow* and packets are split to fit an MTU of 1,280. A size in between would not be safe,
//! because quinn adds ACK frames and padding to any datagram that has room for them.
//!
//! A path is assumed to carry full-size datagrams until there is evidence against it:
//!
//! - **The kernel refuses a datagram** as too long. The path is narrow at once.
//! - **Long datagrams are lost** (black hole detection). The sender samples each UDP datagram that is the
//!   longest in flight, and checks QUIC's acknowledgements. This sends no extra bytes. Three lost
//!   samples in a row make the path narrow. So does one acknowledgement that skips three long
//!   datagrams and covers no other long one.
//! - **The peer says that they were lost.** A peer that receives nothing acknowledges nothing, so
//!   the first long datagrams after an idle period are followed by a short query.
//!
//! A *probe* is a sample that risks no data: a full-size datagram of padding. A query follows
//! it, so the result is known in one round trip. Probes test a path that is new or suspect, and find
//! out when a narrow path has recovered. journal/path-mtu.md has the measurements.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use swell_protocol::Time;

use crate::socket::BASE_DATAGRAM_BYTES;

/// After this many losses in a row, packets are split and a probe checks that decision. A wrong
/// decision costs the probe, and 5% more bytes for one round trip.
const LOSSES_TO_SPLIT: u8 = 3;

/// A sample with no news for this long counts as lost. A later acknowledgement corrects that.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(300);

/// After this long with no long datagram sent, the next ones are followed by a query.
pub const IDLE_AFTER: Duration = Duration::from_secs(2);

/// A query with this identifier asks whether any long frame arrived in half of [`IDLE_AFTER`].
const ANY_LONG_FRAME: u16 = 0;

/// A narrow path is probed again after this long and this many split packets. Probes therefore add
/// under 2% to its traffic.
const REPROBE_AFTER: (Duration, u32) = (Duration::from_secs(2), 64);

/// After this many successful probes in a row, new paths are no longer probed.
const PROBES_TO_TRUST: u8 = 4;

/// What the probes of all connections show about this node's access link, which is where a small
/// MTU nearly always is.
#[derive(Default)]
pub struct AccessLink {
    arrived_in_a_row: AtomicU8,
}

impl AccessLink {
    fn is_trusted(&self) -> bool {
        self.arrived_in_a_row.load(Relaxed) >= PROBES_TO_TRUST
    }
}

/// A long datagram whose fate is not yet known.
#[derive(Clone, Copy)]
struct Sample {
    bytes: usize,
    packet_number: u64,
    deadline: Time,
}

#[derive(Default)]
pub struct Path {
    /// Oldest first. Each is longer than the one before it.
    samples: VecDeque<Sample>,
    /// How many long datagrams were sent since one last arrived, up to [`LOSSES_TO_SPLIT`], and the
    /// packet number of the last that was counted.
    unconfirmed: (usize, u64),
    /// How many samples in a row were lost.
    losses: u8,
    /// The length of the last lost sample. A shorter datagram's arrival does not reset `losses`.
    lost_bytes: usize,
    /// The packet number of that sample. An earlier datagram's arrival does not reset `losses` either.
    lost_number: u64,
    /// True once any long datagram is known to have arrived.
    is_tested: bool,
    /// True if the kernel or the peer has reported a drop since `losses` was reset, or a probe from
    /// the peer was lost. An outage causes none of these.
    has_report: bool,
    probe_id: u16,
    /// The UDP length of the last probe, until its reply comes.
    probe_bytes: Option<usize>,
    probed_at: Option<Time>,
    splits_since_probe: u32,
    /// The last probe that came from the peer.
    peer_probe_id: u16,
    /// When a long frame last came from the peer.
    long_frame_at: Option<Time>,
    /// When a long datagram was last sent.
    used_at: Option<Time>,
    /// True if the path was idle, and nothing has confirmed it or asked about it since.
    is_stale: bool,
}

impl Path {
    /// True if packets must be split to fit the smallest MTU.
    pub fn must_split(&self) -> bool {
        self.losses >= LOSSES_TO_SPLIT
    }

    /// True if packets are split and the cause is not an outage. Operators see this.
    pub fn is_narrow(&self) -> bool {
        self.must_split() && self.has_report
    }

    /// Begins afresh, since the link has moved to another path. Probes keep their identifiers.
    pub fn forget(&mut self) {
        let Self { probe_id, peer_probe_id, long_frame_at, .. } = *self;
        *self = Self { probe_id, peer_probe_id, long_frame_at, ..Self::default() };
    }

    pub fn on_split(&mut self, packets: u32) {
        self.splits_since_probe = self.splits_since_probe.saturating_add(packets);
    }

    /// Records a burst: `count` datagrams of this UDP length, and the last packet number in it.
    pub fn on_sent(&mut self, now: Time, count: usize, bytes: usize, packet_number: u64) {
        if bytes <= BASE_DATAGRAM_BYTES {
            return;
        }
        self.is_stale |= self.used_at.replace(now).is_none_or(|at| now - at >= IDLE_AFTER);
        if !self.has_unconfirmed_run() {
            self.unconfirmed = (self.unconfirmed.0 + count, packet_number);
        }
        if self.samples.back().is_none_or(|sample| bytes > sample.bytes) {
            self.samples.push_back(Sample { bytes, packet_number, deadline: now + SAMPLE_TIMEOUT });
        }
    }

    /// Records that the kernel refused a datagram as too long for the interface or the route. Only
    /// a datagram of `full_bytes` can reverse this, not the acknowledgements of those sent earlier.
    pub fn on_refused(&mut self, full_bytes: usize) {
        self.losses = self.losses.max(LOSSES_TO_SPLIT);
        self.has_report = true;
        self.on_lost(full_bytes);
    }

    /// Records the longest newly acknowledged datagram, and the highest acknowledged packet number.
    pub fn on_acknowledged(&mut self, longest_bytes: usize, packet_number: u64) {
        if packet_number >= self.lost_number {
            self.on_arrived(longest_bytes);
        }
        self.lose_samples_if(|sample| sample.packet_number <= packet_number);
        if self.has_unconfirmed_run() && self.unconfirmed.1 <= packet_number {
            self.losses = self.losses.max(LOSSES_TO_SPLIT);
        }
    }

    /// Gives up on a sample that is overdue. An idle path needs no timer: call this before sending.
    pub fn expire(&mut self, now: Time) {
        self.lose_samples_if(|sample| sample.deadline <= now);
    }

    /// The identifier of the probe to send now, if one is due.
    pub fn probe_due(&self, now: Time, link: &AccessLink) -> Option<u16> {
        let waited = |span| self.probed_at.is_none_or(|at| now - at >= span);
        let is_due = if self.losses > LOSSES_TO_SPLIT {
            waited(REPROBE_AFTER.0) && self.splits_since_probe >= REPROBE_AFTER.1
        } else {
            let is_suspect = self.has_report || self.must_split();
            let is_unknown = !self.is_tested && !link.is_trusted();
            (is_suspect || is_unknown) && (self.probe_bytes.is_none() || waited(SAMPLE_TIMEOUT))
        };
        is_due.then(|| self.probe_id.wrapping_add(1).max(ANY_LONG_FRAME + 1))
    }

    /// The identifier of the query to send now, if an idle path has come back into use.
    pub fn take_query(&mut self) -> Option<u16> {
        let is_due = self.has_unconfirmed_run() && !self.must_split();
        (is_due && std::mem::take(&mut self.is_stale)).then_some(ANY_LONG_FRAME)
    }

    /// Records a probe and the UDP length that it had.
    pub fn on_probe_sent(&mut self, now: Time, id: u16, bytes: usize) {
        (self.probe_id, self.probe_bytes, self.probed_at) = (id, Some(bytes), Some(now));
        self.splits_since_probe = 0;
    }

    /// Records the peer's reply. For a probe, only the first reply to the last one counts.
    pub fn on_reply(&mut self, id: u16, arrived: bool, link: &AccessLink) {
        if id == ANY_LONG_FRAME && !arrived && self.has_unconfirmed_run() {
            self.losses = self.losses.max(LOSSES_TO_SPLIT);
        }
        let Some(bytes) = self.probe_bytes.take_if(|_| id == self.probe_id) else { return };
        if arrived {
            _ = link.arrived_in_a_row.fetch_update(Relaxed, Relaxed, |count| count.checked_add(1));
            self.on_arrived(bytes);
        } else {
            link.arrived_in_a_row.store(0, Relaxed);
            self.has_report = true;
            self.lose_samples_if(|sample| sample.bytes >= bytes);
        }
    }

    pub fn on_peer_probe(&mut self, id: u16) {
        self.peer_probe_id = id;
    }

    pub fn on_long_frame(&mut self, now: Time) {
        self.long_frame_at = Some(now);
    }

    /// Answers the peer's query. After a no, this direction is suspect too.
    pub fn on_query(&mut self, now: Time, id: u16) -> bool {
        let arrived = match id {
            ANY_LONG_FRAME => self.long_frame_at.is_some_and(|at| now - at < IDLE_AFTER / 2),
            _ => self.peer_probe_id == id,
        };
        self.has_report |= !arrived;
        arrived
    }

    fn has_unconfirmed_run(&self) -> bool {
        self.unconfirmed.0 >= LOSSES_TO_SPLIT.into()
    }

    fn on_arrived(&mut self, bytes: usize) {
        if bytes <= BASE_DATAGRAM_BYTES {
            return;
        }
        (self.unconfirmed, self.is_stale) = ((0, 0), false);
        self.samples.retain(|sample| sample.bytes > bytes);
        if bytes >= self.lost_bytes {
            (self.losses, self.lost_bytes) = (0, 0);
            (self.is_tested, self.has_report) = (true, false);
        }
    }

    fn lose_samples_if(&mut self, is_lost: impl Fn(&Sample) -> bool) {
        while let Some(sample) = self.samples.iter().find(|sample| is_lost(sample)) {
            self.lost_number = sample.packet_number;
            self.on_lost(sample.bytes);
        }
    }

    fn on_lost(&mut self, bytes: usize) {
        self.losses = self.losses.saturating_add(1);
        self.lost_bytes = bytes;
        let is_decided = self.must_split();
        self.samples.retain(|sample| sample.bytes > bytes && !is_decided);
    }
}
