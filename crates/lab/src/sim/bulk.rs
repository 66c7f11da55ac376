//! An endless TCP transfer through one direction of a validator's link.
//!
//! It is Cubic (RFC 9438) reduced to its window: slow start, the cubic curve with its Reno-friendly
//! floor, and one reduction for each round trip with loss. It has no pacing and no timeouts, and
//! learns of every loss a round trip later, so it is a little more stubborn than the real thing.
//! Its other end is no validator, and nothing but this link limits it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::links::{Fate, MAX_WIRE_BYTES};

/// To a server on the same continent, without the link's own queue.
const ROUND_TRIP: Duration = Duration::from_millis(30);
/// This and the next two are the RFCs' own.
const INITIAL_WINDOW: f64 = 10.0;
const BETA: f64 = 0.7;
const C: f64 = 0.4;
/// Linux's largest default receive buffer, of 6 MB.
const MAX_WINDOW: f64 = 4096.0;

/// The sender's state. Windows are in packets.
pub(super) struct Bulk {
    window: f64,
    in_flight: usize,
    /// When it will hear of each packet, and whether that packet arrived. The window bounds it.
    feedback: VecDeque<(Duration, bool)>,
    /// `None` in slow start.
    last_loss: Option<LastLoss>,
    /// How many of the packets in flight were sent before the last reduction.
    recovering: usize,
    pub delivered_bytes: u64,
}

struct LastLoss {
    at: Duration,
    window_before: f64,
    reno_window: f64,
}

impl Bulk {
    pub fn new() -> Self {
        Self {
            window: INITIAL_WINDOW,
            in_flight: 0,
            feedback: VecDeque::new(),
            last_loss: None,
            recovering: 0,
            delivered_bytes: 0,
        }
    }

    /// How many full packets it sends now. Each must come back through [`settle`](Self::settle).
    pub fn send(&mut self, now: Duration) -> usize {
        while let Some((_, arrived)) = self.feedback.pop_front_if(|(at, _)| *at <= now) {
            self.in_flight -= 1;
            if self.recovering > 0 {
                self.recovering -= 1;
            } else if arrived {
                self.grow(now);
            } else {
                let window_before = self.window;
                self.window = (window_before * BETA).max(2.0);
                self.last_loss =
                    Some(LastLoss { at: now, window_before, reno_window: self.window });
                self.recovering = self.in_flight;
            }
        }
        let packets = (self.window as usize).saturating_sub(self.in_flight);
        self.in_flight += packets;
        packets
    }

    fn grow(&mut self, now: Duration) {
        let Some(loss) = &mut self.last_loss else {
            self.window = (self.window + 1.0).min(MAX_WINDOW);
            return;
        };
        let regained_after_s = (loss.window_before * (1.0 - BETA) / C).cbrt();
        let since_s = (now - loss.at).as_secs_f64();
        let cubic = C * (since_s - regained_after_s).powi(3) + loss.window_before;
        loss.reno_window += 3.0 * (1.0 - BETA) / (1.0 + BETA) / self.window;
        let target = cubic.max(loss.reno_window).clamp(self.window, 1.5 * self.window);
        self.window = (self.window + (target - self.window) / self.window).min(MAX_WINDOW);
    }

    /// Takes the fate of its next packet.
    pub fn settle(&mut self, now: Duration, fate: Fate) {
        if let Fate::Delivered(at) = fate {
            self.delivered_bytes += MAX_WIRE_BYTES as u64;
            self.feedback.push_back((at + ROUND_TRIP, true));
        } else {
            self.feedback.push_back((now + ROUND_TRIP, false));
        }
    }

    /// When it will next hear of a packet.
    pub fn next_due(&self) -> Option<Duration> {
        self.feedback.front().map(|&(at, _)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::links::Cap;

    #[test]
    fn alone_it_fills_its_link_and_its_queue_and_loses_little() {
        const MS: Duration = Duration::from_millis(1);
        let mut cap = Cap::new(20_000_000, 100 * MS);
        let mut bulk = Bulk::new();
        let mut waits = Vec::new();
        for now in (0..30_000).map(|tick| 2 * tick * MS) {
            for _ in 0..bulk.send(now) {
                let departure = cap.offer(now, MAX_WIRE_BYTES);
                bulk.settle(now, departure.map_or(Fate::Overflowed, Fate::Delivered));
                waits.push(departure.map(|at| at - now));
            }
        }
        assert!(bulk.delivered_bytes as f64 * 8.0 / 60.0 > 19_500_000.0);
        let lost = waits.iter().filter(|wait| wait.is_none()).count();
        assert!(lost > 0 && lost < waits.len() / 100, "{lost} lost");
        assert!(waits.iter().flatten().filter(|&&wait| wait > 50 * MS).count() > waits.len() / 2);
    }
}
