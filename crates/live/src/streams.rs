//! This node's own streams: when each is cut into slices.
//!
//! The bytes wait in the driver. This part asks for the next slice when enough bytes wait or the first of them
//! has waited long enough, and the slot's account can afford it. Slices are confirmed as items are, by
//! [`ahead`](crate::ahead). What has not gone when the block is published goes as parity of the block.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::cx::Cx;
use crate::io::Cut;
use crate::tunable::{millis, tunable};
use crate::{MAX_SLICE_BYTES, MAX_SLICES, Output, Slice, Slot, Time};

tunable! {
    /// A slice is cut once it would be this long. Shorter ones spend more on proofs, and a longer last
    /// one delays its block. From 721 kB on, 16 chunks share a proof.
    slice_kb = 730.0, at least 1.0;
    /// A slice is cut once its first byte has waited this long.
    wait_ms = 150.0;
}

/// A stream is paid for as if it had at least these bytes, and these more each second. Even a slice of one
/// byte costs some kB, so a slow stream could otherwise send none.
const LEAST_BYTES: u64 = 64_000;
const LEAST_BYTES_PER_S: f64 = 100_000.0;
/// On loaded links a shorter stream is cut only for a flush. Its slices would cost twice their bytes, and save little time.
const SHORT_STREAM_BYTES: u64 = 200_000;
/// A driver that has not answered in this time is asked again.
const DRIVER_TIME: Duration = Duration::from_secs(1);

/// What a stream may send at one moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Room {
    /// The length of the longest slice that its account can afford.
    pub affordable: u64,
    /// The same for the network, which has yet to confirm earlier slices.
    pub window: u64,
    /// Slices begin at least this far apart. The gap doubles with each quarter of the slices that a stream may have.
    pub gap: Duration,
    /// Bytes wait at least this long for a slice, unless they are flushed. Full links can afford only so many slices,
    /// and a stream that ends sooner goes as a plain block.
    pub wait: Duration,
    /// True if all streams together have had too many slices of late.
    pub is_crowded: bool,
    /// True if several proposers load the links.
    pub is_loaded: bool,
}

struct Stream {
    opened_at: Time,
    written: u64,
    /// The length of the slices that have gone, and their number.
    sent: u64,
    slices: usize,
    /// The length for which its account has been paid.
    paid: u64,
    /// Since when bytes have waited.
    waiting_since: Time,
    sent_at: Time,
    cut: Cut,
    /// The slice that the driver is making, and since when.
    asked: Option<(Slice, Time)>,
}

impl Stream {
    fn waiting(&self) -> u64 {
        self.written - self.sent
    }

    fn is_waiting(&self) -> bool {
        match self.cut {
            Cut::Never => false,
            Cut::Abandon => self.sent > 0,
            _ => self.waiting() > 0,
        }
    }

    /// The length of the slice that is due, if one is.
    fn due(&self, now: Time, room: Room, tuning: Tuning) -> Option<u64> {
        let (waiting, most) = (self.waiting(), room.affordable.min(MAX_SLICE_BYTES));
        let is_ripe = waiting as f64 >= tuning.slice_kb * 1e3
            || now - self.waiting_since >= millis(tuning.wait_ms);
        let is_short = self.sent == 0 && waiting < SHORT_STREAM_BYTES;
        let is_early = now - self.waiting_since < room.wait;
        let bytes = match self.cut {
            Cut::Abandon => return (self.sent > 0 && most > 0).then_some(0),
            // The very last is kept for saying that the stream is abandoned.
            _ if self.slices + 1 == MAX_SLICES => 0,
            Cut::WhenDue | Cut::Last if is_short && room.is_loaded => 0,
            Cut::WhenDue if is_early => 0,
            Cut::Last if is_early && self.sent == 0 => 0,
            // More would be in the way of the block's parity, which costs less.
            Cut::Last if waiting <= most.min(room.window) => waiting,
            Cut::Last | Cut::Never => 0,
            _ if now - self.sent_at < room.gap * (1 << (4 * self.slices / MAX_SLICES)) => 0,
            _ if room.is_crowded => 0,
            Cut::WhenDue if !is_ripe => 0,
            Cut::WhenDue | Cut::Soon => waiting.min(most).min(room.window),
        };
        // A sliver of a backlog would cost more than it carries.
        (bytes > 0 && bytes >= waiting.min(LEAST_BYTES)).then_some(bytes)
    }
}

pub(crate) struct Streams {
    tuning: Tuning,
    /// One for each of this node's live slots at most.
    own: BTreeMap<Slot, Stream>,
}

impl Streams {
    pub fn new(tuning: Tuning) -> Self {
        Self { tuning, own: BTreeMap::new() }
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.own.keys().copied()
    }

    pub fn has(&self, slot: Slot) -> bool {
        self.own.contains_key(&slot)
    }

    /// True while some stream may have a slice to cut.
    pub fn is_waiting(&self) -> bool {
        self.own.values().any(Stream::is_waiting)
    }

    pub fn waiting_bytes(&self, slot: Slot) -> u64 {
        self.own.get(&slot).map_or(0, Stream::waiting)
    }

    pub fn sent_bytes(&self, slot: Slot) -> u64 {
        self.own.get(&slot).map_or(0, |stream| stream.sent)
    }

    pub fn is_cutting(&self, slot: Slot) -> bool {
        self.own.get(&slot).is_some_and(|stream| stream.asked.is_some())
    }

    /// The driver now has so many bytes of a slot's stream.
    pub fn on_written(&mut self, now: Time, slot: Slot, bytes: u64, cut: Cut) {
        let stream = self.own.entry(slot).or_insert(Stream {
            opened_at: now,
            written: 0,
            sent: 0,
            slices: 0,
            paid: 0,
            waiting_since: now,
            sent_at: Time::ZERO,
            cut,
            asked: None,
        });
        if stream.waiting() == 0 {
            stream.waiting_since = now;
        }
        stream.written = stream.written.max(bytes);
        // The driver frees the bytes of an abandoned stream, and may not have cut them first.
        stream.asked.take_if(|_| cut == Cut::Abandon);
        stream.cut = stream.cut.max(cut);
    }

    /// The length for which a stream's account is yet to be paid. Time counts while bytes wait, or slices `are_late`.
    pub fn take_unpaid(&mut self, now: Time, slot: Slot, are_late: bool) -> u64 {
        let is_sending = |it: &&mut Stream| it.is_waiting() || (are_late && it.cut < Cut::Last);
        let Some(stream) = self.own.get_mut(&slot).filter(is_sending) else {
            return 0;
        };
        let least =
            LEAST_BYTES + (LEAST_BYTES_PER_S * (now - stream.opened_at).as_secs_f64()) as u64;
        let unpaid = stream.written.max(least) - stream.paid;
        stream.paid += unpaid;
        unpaid
    }

    /// Asks the driver for the slot's next slice, if that is due.
    pub fn review(&mut self, cx: &mut Cx, slot: Slot, room: Room) {
        let Some(stream) = self.own.get_mut(&slot) else { return };
        if stream.asked.is_some_and(|(_, since)| cx.now - since < DRIVER_TIME) {
            return;
        }
        let bytes = stream.due(cx.now, room, self.tuning);
        let slice = bytes.map(|bytes| Slice { offset: stream.sent as u32, bytes: bytes as u32 });
        stream.asked = slice.map(|slice| (slice, cx.now));
        if let Some(slice) = slice {
            cx.output(Output::Cut(slot, slice));
        }
        stream.cut = match (stream.cut, bytes) {
            (Cut::Last, _) => Cut::Never,
            (Cut::Soon, bytes) if bytes.unwrap_or(0) == stream.waiting() => Cut::WhenDue,
            (cut, _) => cut,
        };
        if bytes == Some(stream.waiting()) {
            stream.waiting_since = cx.now;
        }
    }

    /// The driver has made a slice. Says whether it was asked for. It counts as sent if it `may_go`.
    pub fn on_cut(&mut self, now: Time, slot: Slot, slice: Slice, may_go: bool) -> bool {
        let Some(stream) = self.own.get_mut(&slot) else { return false };
        let goes = stream.asked.take_if(|(asked, _)| *asked == slice).is_some() && may_go;
        if goes {
            (stream.sent, stream.sent_at) = (slice.range().end, now);
            stream.slices += 1;
            stream.cut = if slice.bytes == 0 { Cut::Never } else { stream.cut };
        }
        goes
    }

    /// The slot has its block. Gives the length for which its stream was paid.
    pub fn on_publish(&mut self, slot: Slot) -> u64 {
        self.own.remove(&slot).map_or(0, |stream| stream.paid)
    }

    pub fn retain(&mut self, is_wanted: impl Fn(Slot) -> bool) {
        self.own.retain(|&slot, _| is_wanted(slot));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    #[test]
    fn on_loaded_links_a_short_stream_is_cut_only_for_a_flush() {
        let is_cut = |bytes, cut, is_loaded| {
            let mut streams = Streams::new(Tuning::default());
            streams.on_written(START, 1, bytes, cut);
            let room = Room { affordable: bytes, window: bytes, is_loaded, ..Room::default() };
            streams.own[&1].due(START + ms(200), room, streams.tuning) == Some(bytes)
        };
        for cut in [Cut::WhenDue, Cut::Soon, Cut::Last] {
            assert!(is_cut(50_000, cut, false) && is_cut(SHORT_STREAM_BYTES, cut, true));
            assert_eq!(is_cut(50_000, cut, true), cut == Cut::Soon);
        }
    }
}
