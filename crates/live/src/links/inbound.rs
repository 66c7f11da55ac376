//! What has arrived on a link, and when to say so.

use std::time::Duration;

use super::cpu_windows::CpuWindow;
use super::windows::ReceiveWindow;
use crate::Time;
use crate::capacity::{Intake, Sample};
use crate::wire::{Ack, Stamp, TICK, ticks};

/// How long an acknowledgement of pieces may be held. A link of a small block carries a packet
/// every 10-30 ms, and each acknowledgement costs a twentieth of one. Losses are reported sooner.
pub(super) const ACK_DELAY: Duration = Duration::from_millis(250);
/// Every path is allowed this much reordering, since most links carry too few packets to learn
/// theirs. A missing packet is reported once it is this late.
pub(super) const REORDERING: Duration = Duration::from_millis(8);
/// Acknowledge at least this often, so that the bitmap spans several acknowledgements.
const ACK_EVERY: u32 = 48;
/// A message reaches its peer within this long, even if it is lost several times.
const WINDOW_LAG: Duration = Duration::from_secs(5);
/// Each packet is reported this many times, so that a lost acknowledgement causes no resending.
const REPORTS: usize = 3;
/// The best one-way delay is forgotten after one or two of these: clocks drift and routes change.
const BASELINE_LIFE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Inbound {
    /// One more than the newest packet's number, unwrapped; zero before the first.
    end: u64,
    newest_at: Time,
    newest_ticks: u16,
    /// Bit `i` is for packet `end - 2 - i`.
    earlier: [u8; Ack::MAX_EARLIER_BYTES],
    /// `end` as it was at each of the last acknowledgements, oldest first.
    reported: [u64; REPORTS],
    unreported: u32,
    unreported_bytes: usize,
    /// The last grant given, and when.
    granted: f64,
    granted_at: Time,
    ack_due: Option<Time>,
    /// The sender's clock in the first and the last packet that came after a gap, until an
    /// acknowledgement has settled those gaps.
    gaps: Option<[u16; 2]>,
    baseline: Option<Baseline>,
    queue: Duration,
    /// The windows that the sender has been given.
    pub window: ReceiveWindow,
    pub cpu_window: CpuWindow,
    /// When the number of packets last made an acknowledgement due.
    pub burst_at: Option<Time>,
}

/// The least difference between the two clocks that any packet has shown: an empty path's.
struct Baseline {
    least: u16,
    least_lately: u16,
    renew_at: Time,
}

impl Inbound {
    pub fn receive(&mut self, now: Time, stamp: Stamp, wire_bytes: usize) -> Sample {
        let ahead = stamp.number.wrapping_sub(self.end as u16) as i16;
        if let Ok(skipped) = usize::try_from(ahead) {
            self.shift(skipped + 1);
            if self.end > 0 {
                self.mark(skipped);
            }
            self.end += skipped as u64 + 1;
            self.newest_at = now;
            self.newest_ticks = stamp.ticks;
            if skipped > 0 {
                self.gaps.get_or_insert([stamp.ticks; 2])[1] = stamp.ticks;
            }
        } else if let Ok(late) = usize::try_from(-2 - i32::from(ahead)) {
            self.mark(late);
            // The next acknowledgements must reach back to it.
            let number = self.end.saturating_sub(2 + late as u64);
            self.reported = self.reported.map(|from| from.min(number));
        }

        self.unreported += 1;
        self.unreported_bytes += wire_bytes;
        // The sender's window began a little later than ours, and so ends later.
        let window = self.window.packets(now.before(WINDOW_LAG));
        let cpu_window = self.cpu_window.packets(now.before(WINDOW_LAG));
        let window = cpu_window.map_or(window, |it| it.min(window)) as u32;
        let is_burst = self.unreported >= ACK_EVERY.min(window / 2);
        if is_burst {
            self.burst_at = Some(now);
        }
        let at_once = stamp.urgent || is_burst;
        let due = if at_once { now } else { now + ACK_DELAY };
        self.ack_due = Some(self.ack_due.map_or(due, |earlier| earlier.min(due)));
        self.queue = self.queueing(now, ticks(now).wrapping_sub(stamp.ticks));
        Sample {
            bytes: wire_bytes,
            arrived: 1,
            lost: if ahead < -1 { -1 } else { ahead.max(0).into() },
            sent_at: now.before(self.queue),
            queue: self.queue,
            ..Sample::default()
        }
    }

    /// Notes so many packets that directly follow the one with this `number`, if that is the newest, and says whether
    /// it is. The packet after them must then be [received](Self::receive), which sets the timers.
    pub fn receive_after(&mut self, number: u16, packets: usize, each_bytes: usize) -> bool {
        let is_newest = self.end > 0 && number.wrapping_add(1) == self.end as u16;
        if is_newest && packets > 0 {
            self.shift(packets);
            (0..packets).for_each(|bit| self.mark(bit));
            self.end += packets as u64;
            self.unreported += packets as u32;
            self.unreported_bytes += packets * each_bytes;
        }
        is_newest
    }

    pub fn ack_due(&self) -> Option<Time> {
        self.ack_due.into_iter().chain(self.gaps.map(|[first, _]| self.settles_at(first))).min()
    }

    /// From when an acknowledgement shows the sender that a gap at this time of its clock is a loss.
    fn settles_at(&self, gap_ticks: u16) -> Time {
        let overtaken_by = TICK * self.newest_ticks.wrapping_sub(gap_ticks).into();
        self.newest_at + REORDERING.saturating_sub(overtaken_by)
    }

    /// The last grant given, and the rate at which the peer has sent since.
    pub fn grant_in_force(&self, now: Time) -> (f64, f64) {
        let elapsed = (now - self.granted_at).max(ACK_DELAY / 3);
        (self.granted, self.unreported_bytes as f64 / elapsed.as_secs_f64())
    }

    pub fn hurry(&mut self, now: Time) {
        self.ack_due = (self.end > 0).then_some(now);
    }

    /// An acknowledgement of all that has come.
    pub fn ack(&mut self, now: Time, Intake { grant, own_queue }: Intake) -> Option<Ack> {
        let last_gap = self.gaps.map(|[_, last]| last);
        self.gaps = last_gap.filter(|&last| now < self.settles_at(last)).map(|last| [last; 2]);
        // A first packet can claim to be a late one, and leave nothing to report.
        self.ack_due = None;
        let newest = self.end.checked_sub(1)?;
        let covered = newest.saturating_sub(self.reported[0]).div_ceil(8) as usize;
        if self.unreported > 0 {
            self.reported.rotate_left(1);
            self.reported[REPORTS - 1] = self.end;
        }
        self.unreported = 0;
        self.unreported_bytes = 0;
        self.granted = grant;
        self.granted_at = now;
        Some(Ack {
            newest: newest as u16,
            held_ticks: ((now - self.newest_at).as_nanos() / TICK.as_nanos()).min(0xffff) as u16,
            queue_ms: self.queue.saturating_sub(own_queue).as_millis().min(0xffff) as u16,
            grant_kb_per_s: (grant / 1e3).ceil() as u32,
            earlier: self.earlier[..covered.min(self.earlier.len())].to_vec(),
        })
    }

    fn mark(&mut self, bit: usize) {
        if let Some(byte) = self.earlier.get_mut(bit / 8) {
            *byte |= 1 << (bit % 8);
        }
    }

    fn shift(&mut self, bits: usize) {
        let ([low, high], _) = self.earlier.as_chunks_mut::<16>() else { return };
        let (old_low, old_high) = (u128::from_le_bytes(*low), u128::from_le_bytes(*high));
        let (new_low, new_high) = match bits {
            ..128 => (old_low << bits, old_high << bits | old_low >> (128 - bits)),
            128..256 => (0, old_low << (bits - 128)),
            _ => (0, 0),
        };
        *low = new_low.to_le_bytes();
        *high = new_high.to_le_bytes();
    }

    fn queueing(&mut self, now: Time, offset: u16) -> Duration {
        let lesser = |a: u16, b: u16| if (a.wrapping_sub(b) as i16) < 0 { a } else { b };
        let renew_at = now + BASELINE_LIFE;
        let base =
            self.baseline.get_or_insert(Baseline { least: offset, least_lately: offset, renew_at });
        if now >= base.renew_at {
            *base = Baseline { least: base.least_lately, least_lately: offset, renew_at };
        }
        base.least = lesser(base.least, offset);
        base.least_lately = lesser(base.least_lately, offset);
        TICK * u32::from(offset.wrapping_sub(base.least))
    }
}

#[cfg(test)]
mod tests;
