//! Whether the network thread shares its cores with more work than they carry, and how long packets may then gather.
//!
//! The cores are *crowded* while the thread keeps waiting for one. Every turn then begins with caches that other threads
//! have emptied, so fewer and longer turns do the same work for less, and a helper thread only adds hand-overs.
//! The tick therefore grows until the waiting falls. See journal/starved-cores.md.

use std::time::{Duration, Instant};

/// The waiting is averaged over this long, so that one block's burst on an otherwise idle host changes nothing.
const SPAN: Duration = Duration::from_secs(1);
/// The cores become crowded once work waits for one for this share of the time. Half of that is ordinary queueing on
/// cores that are two thirds busy, where a longer tick would only delay blocks and leave full links idle.
const ONSET: f64 = 0.65;
/// The longer tick lowers the waiting, so they stay crowded down to the first of these. It is longest from the second on.
const WAITING: [f64; 2] = [0.2, 0.5];
/// That waiting is no proof that the cores are still full, so the tick is short again after this long. If they are, the
/// waiting soon passes [`ONSET`] once more.
const LASTS: Duration = Duration::from_secs(8);
/// A longer tick would let the protocol take a provider for quiet, which it does after twice this.
const LONGEST_TICK: Duration = Duration::from_millis(40);
/// The tick is at most one part in so many of the median round trip, so that a block's three hops add one round trip.
const ROUND_TRIP_PARTS: u32 = 3;
/// The highest rate of arrivals is remembered for about this long, which spans the pauses between blocks of a fast chain.
const PEAK_SPAN: Duration = Duration::from_secs(4);

pub struct Crowding {
    reviewed_at: Instant,
    waiting: f64,
    crowded_until: Instant,
    /// All the bytes that had been received by the last review, and their highest rate of late, in bytes a second.
    received_bytes: u64,
    peak_rate: f64,
}

impl Crowding {
    pub fn new(now: Instant) -> Self {
        Self {
            reviewed_at: now,
            waiting: 0.0,
            crowded_until: now,
            received_bytes: 0,
            peak_rate: 0.0,
        }
    }

    /// Takes in the share of the time since the last review in which work has waited for a core.
    pub fn review(&mut self, now: Instant, waiting: f64, received_bytes: u64) {
        let span = now - std::mem::replace(&mut self.reviewed_at, now);
        let kept = |over| (-span.div_duration_f64(over)).exp();
        self.waiting = waiting + (self.waiting - waiting) * kept(SPAN);
        if self.waiting > ONSET {
            self.crowded_until = now + LASTS;
        } else if self.waiting < WAITING[0] {
            self.crowded_until = now;
        }
        let bytes = received_bytes - std::mem::replace(&mut self.received_bytes, received_bytes);
        self.peak_rate = (self.peak_rate * kept(PEAK_SPAN)).max(bytes as f64 / span.as_secs_f64());
    }

    pub fn is_crowded(&self) -> bool {
        self.reviewed_at < self.crowded_until
    }

    /// How long packets may gather on paths with this `round_trip`, if the socket has room for so many bytes.
    pub fn tick(&self, round_trip: Duration, room_bytes: f64) -> Duration {
        let wanted =
            LONGEST_TICK.min(round_trip / ROUND_TRIP_PARTS).mul_f64(self.degree(self.waiting));
        Duration::try_from_secs_f64(room_bytes / self.peak_rate).map_or(wanted, |it| it.min(wanted))
    }

    /// The load to tell the protocol while the tick is lengthened, if the thread has had this `demand` and this `waiting`.
    ///
    /// The thread now sleeps where it would have waited, so its demand alone would show room on cores that are full.
    pub fn load(&self, demand: f64, waiting: f64) -> f64 {
        demand + (1.0 - demand) * self.degree(self.waiting.min(waiting))
    }

    /// How crowded the cores are with this `waiting`, from 0 to 1.
    fn degree(&self, waiting: f64) -> f64 {
        let [low, high] = WAITING;
        if self.is_crowded() { ((waiting - low) / (high - low)).clamp(0.0, 1.0) } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAR: Duration = Duration::from_millis(200);
    const ROOM_BYTES: f64 = 2e6;

    /// Lets so many tenths of a second pass, with this waiting and these bytes a second.
    fn pass(crowding: &mut Crowding, tenths: u32, waiting: f64, rate: u64) {
        for _ in 0..tenths {
            let now = crowding.reviewed_at + Duration::from_millis(100);
            crowding.review(now, waiting, crowding.received_bytes + rate / 10);
        }
    }

    #[test]
    fn lasting_waits_lengthen_the_tick_until_they_end_and_neither_a_burst_nor_ordinary_queueing_does()
     {
        let crowding = &mut Crowding::new(Instant::now());
        pass(crowding, 50, 0.45, 1_000_000);
        pass(crowding, 3, 0.9, 1_000_000);
        assert_eq!(
            (crowding.is_crowded(), crowding.tick(FAR, ROOM_BYTES)),
            (false, Duration::ZERO)
        );
        pass(crowding, 10, 0.9, 1_000_000);
        pass(crowding, 50, 0.55, 1_000_000);
        assert_eq!((crowding.is_crowded(), crowding.tick(FAR, ROOM_BYTES)), (true, LONGEST_TICK));
        pass(crowding, 13, 0.0, 1_000_000);
        assert_eq!(
            (crowding.is_crowded(), crowding.tick(FAR, ROOM_BYTES)),
            (false, Duration::ZERO)
        );
    }

    #[test]
    fn ordinary_queueing_after_a_shortage_does_not_keep_the_tick_long() {
        let crowding = &mut Crowding::new(Instant::now());
        pass(crowding, 30, 0.9, 1_000_000);
        pass(crowding, 10 + 10 * LASTS.as_secs() as u32, 0.45, 1_000_000);
        assert_eq!(crowding.tick(FAR, ROOM_BYTES), Duration::ZERO);
    }

    #[test]
    fn the_longest_tick_hides_no_full_cores_and_the_load_falls_as_soon_as_the_waiting_does() {
        let crowding = &mut Crowding::new(Instant::now());
        pass(crowding, 30, 0.9, 1_000_000);
        assert_eq!([crowding.load(0.5, 0.5), crowding.load(0.1, 0.05)], [1.0, 0.1]);
    }

    #[test]
    fn near_peers_and_a_small_buffer_keep_the_tick_short_even_between_blocks() {
        let (crowding, ms) = (&mut Crowding::new(Instant::now()), Duration::from_millis);
        pass(crowding, 20, 0.9, 0);
        assert_eq!(crowding.tick(ms(3), ROOM_BYTES), ms(1));
        pass(crowding, 1, 0.9, 20_000_000);
        pass(crowding, 3, 0.9, 0);
        assert!((ms(5)..ms(6)).contains(&crowding.tick(FAR, 100_000.0)));
    }
}
