//! The board: a small file that the harness and its validators all map into memory.
//!
//! The harness writes the run's clock and every validator's [`Condition`]; each validator adds to
//! its own [`Count`]s. So a fault takes effect at the very next packet, and the harness reads exact
//! byte counts at the edges of a window, without a message, even from a process that is frozen or
//! dead. Every word but those of a [`Reading`] or an [`Alarm`] stands alone, so relaxed ordering is enough.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use memmap2::MmapRaw;
use nix::time::{ClockId, clock_gettime};
use swell_protocol::Purpose;

use crate::plan::{Condition, Direction, DiskFault, Link};

/// A validator's words: its condition, its alarm, its counts, then its bytes by purpose. Everyone reads
/// the first and its owner keeps writing the rest, so they are in different cache lines.
const ROW_WORDS: usize = 48;
const FIRST_ALARM: usize = 8;
const FIRST_COUNT: usize = 16;
const FIRST_PURPOSE: usize = 32;
/// The origin of a clock that has not been started.
const HELD: u64 = i64::MAX as u64;

/// What is counted about a validator. The totals carry on across restarts.
#[derive(Clone, Copy, Debug)]
pub enum Count {
    /// Wire bytes that passed the uplink.
    EgressBytes,
    /// Wire bytes that passed the downlink.
    IngressBytes,
    /// Packets that passed the uplink.
    Sent,
    /// Packets that the uplink's queue had no room for.
    UplinkDrops,
    /// Packets that the downlink's queue, or a shared one on the way, had no room for.
    DownlinkDrops,
    /// Packets that random loss took.
    Lost,
    /// Sends and receives that this machine dropped for lack of buffers. They are not in the plan.
    HostDrops,
    /// Its chunks and proofs that the probes of its peers on this machine have checked.
    Probed,
    /// Those of them that were bad.
    Poisoned,
    /// The most links that it has had at one time.
    MostLinks,
    /// The wire bytes of the [`UplinkDrops`](Self::UplinkDrops).
    UplinkDropBytes,
    /// Its engine's count of bytes sent, less those that passed the uplink or were dropped there, modulo
    /// 2^64. They are compared between turns, since the engine counts a burst before the link does.
    CountedBeyondEgress,
}

/// The words by which senders on emulated links know whether to wake a validator. Times are [`monotonic`].
#[derive(Clone, Copy, Debug)]
pub enum Alarm {
    /// When it will wake by itself.
    WakesAt,
    /// When the first of the datagrams is due that it has yet to read.
    FirstDue,
    /// What those take in its socket.
    UnreadBytes,
}

#[derive(Clone, Copy)]
enum Setting {
    Cut,
    UpBps,
    DownBps,
    ClockAheadMs,
    DiskFault,
}

/// A proposer's meters at the end of one block's window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    /// Its [`Count::EgressBytes`].
    pub egress_bytes: u64,
    /// Its [`Count::CountedBeyondEgress`].
    pub counted_beyond_egress: u64,
    /// What it says that it has sent for no block.
    pub rootless_bytes: u64,
    /// What it says that it has sent for this block, if it lists the block.
    pub own_bytes: Option<u64>,
}

/// One mapping of the board.
#[derive(Debug)]
pub struct Board(MmapRaw);

impl Board {
    /// Makes a board for this many validators, blocks and shared bottlenecks, with its clock held at zero.
    pub fn create(
        path: &Path,
        validators: usize,
        blocks: usize,
        bottlenecks: usize,
    ) -> io::Result<Self> {
        let rows = 1 + validators + blocks + bottlenecks;
        File::create(path)?.set_len((rows * ROW_WORDS * size_of::<u64>()) as u64)?;
        let board = Self::open(path)?;
        board.words()[0].store(HELD, Relaxed);
        board.words()[1].store(validators as u64, Relaxed);
        Ok(board)
    }

    /// Maps the board that the harness made.
    pub fn open(path: &Path) -> io::Result<Self> {
        MmapRaw::map_raw(&File::options().read(true).write(true).open(path)?).map(Self)
    }

    #[expect(unsafe_code, reason = "memory shared between processes has no safe interface")]
    fn words(&self) -> &[AtomicU64] {
        let len = self.0.len() / size_of::<u64>();
        // SAFETY: the mapping is page-aligned, writable and lives as long as `self`. Every process
        // reaches it through these atomics alone, and none shortens the file.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), len) }
    }

    fn row(&self, validator: usize) -> &[AtomicU64] {
        &self.words()[(validator + 1) * ROW_WORDS..][..ROW_WORDS]
    }

    /// Sets the run's clock so that it reads `nanos` at a [`monotonic`] time. Negative means that
    /// the run has yet to start.
    pub fn set_clock(&self, at: Duration, nanos: i64) {
        self.words()[0].store((at.as_nanos() as i64).saturating_sub(nanos) as u64, Relaxed);
    }

    /// Real nanoseconds since the plan's time 0.
    pub fn clock(&self) -> i64 {
        monotonic().as_nanos() as i64 - self.words()[0].load(Relaxed) as i64
    }

    /// Tells every process what state a validator's link, clock and disk are in.
    pub fn set_condition(&self, validator: usize, condition: &Condition) {
        let set = |setting, word| self.row(validator)[setting as usize].store(word, Relaxed);
        let partition = match condition.partition {
            None => 0,
            Some((side, Direction::Both)) => u64::from(side) << 2 | 1,
            Some((side, Direction::Inbound)) => u64::from(side) << 2 | 2,
            Some((side, Direction::Outbound)) => u64::from(side) << 2 | 3,
        };
        let disk_fault = match condition.disk_fault {
            None => 0,
            Some(DiskFault::Full) => 1,
            Some(DiskFault::FailedSync) => 2,
            Some(DiskFault::Slow(by)) => 3 + by.as_nanos() as u64,
        };
        set(Setting::Cut, partition << 1 | u64::from(condition.black_holed));
        set(Setting::UpBps, condition.link.up_bps);
        set(Setting::DownBps, condition.link.down_bps);
        set(Setting::ClockAheadMs, condition.clock_ahead_ms as u64);
        set(Setting::DiskFault, disk_fault);
    }

    /// What [`set_condition`](Self::set_condition) wrote. The board does not say who is running.
    pub fn condition(&self, validator: usize) -> Condition {
        let row = self.row(validator);
        let get = |setting| row[setting as usize].load(Relaxed);
        let cut = get(Setting::Cut);
        let side = (cut >> 3) as u32;
        Condition {
            black_holed: cut & 1 == 1,
            partition: match cut >> 1 & 3 {
                0 => None,
                1 => Some((side, Direction::Both)),
                2 => Some((side, Direction::Inbound)),
                _ => Some((side, Direction::Outbound)),
            },
            clock_ahead_ms: get(Setting::ClockAheadMs) as i64,
            disk_fault: match get(Setting::DiskFault) {
                0 => None,
                1 => Some(DiskFault::Full),
                2 => Some(DiskFault::FailedSync),
                slow => Some(DiskFault::Slow(Duration::from_nanos(slow - 3))),
            },
            ..Condition::new(Link { up_bps: get(Setting::UpBps), down_bps: get(Setting::DownBps) })
        }
    }

    /// Moves on the [`monotonic`] time at which a shared bottleneck's queue will be empty, and
    /// returns the new time, unless `charge` refuses. Bottlenecks have the last rows, backwards.
    pub fn charge_bottleneck(
        &self,
        bottleneck: usize,
        charge: impl Fn(Duration) -> Option<Duration>,
    ) -> Option<Duration> {
        let word = &self.words()[self.words().len() - (bottleneck + 1) * ROW_WORDS];
        let update = |nanos| Some(charge(Duration::from_nanos(nanos))?.as_nanos() as u64);
        charge(Duration::from_nanos(word.fetch_update(Relaxed, Relaxed, update).ok()?))
    }

    /// One word of a validator's alarm.
    pub fn alarm(&self, validator: usize, word: Alarm) -> &AtomicU64 {
        &self.row(validator)[FIRST_ALARM + word as usize]
    }

    /// Adds to one of a validator's counts.
    pub fn add(&self, validator: usize, count: Count, amount: usize) {
        self.row(validator)[FIRST_COUNT + count as usize].fetch_add(amount as u64, Relaxed);
    }

    /// Sets one of a validator's counts.
    pub fn set(&self, validator: usize, count: Count, value: u64) {
        self.row(validator)[FIRST_COUNT + count as usize].store(value, Relaxed);
    }

    /// Raises one of a validator's counts to this, unless it is higher already.
    pub fn raise(&self, validator: usize, count: Count, value: usize) {
        self.row(validator)[FIRST_COUNT + count as usize].fetch_max(value as u64, Relaxed);
    }

    /// One of a validator's counts.
    pub fn count(&self, validator: usize, count: Count) -> u64 {
        self.row(validator)[FIRST_COUNT + count as usize].load(Relaxed)
    }

    fn row_of_block(&self, block: usize) -> &[AtomicU64] {
        self.row(self.words()[1].load(Relaxed) as usize + block)
    }

    /// Keeps what a block's proposer has read at the end of its window.
    pub fn set_reading(&self, block: usize, reading: Reading) {
        let Reading { egress_bytes, counted_beyond_egress, rootless_bytes, own_bytes } = reading;
        let words =
            [egress_bytes, counted_beyond_egress, rootless_bytes, own_bytes.unwrap_or(u64::MAX)];
        let row = self.row_of_block(block);
        row[1..].iter().zip(words).for_each(|(place, word)| place.store(word, Relaxed));
        row[0].store(1, Release);
    }

    /// That reading. There is none until the proposer is about to send something after the window.
    pub fn reading(&self, block: usize) -> Option<Reading> {
        let row = self.row_of_block(block);
        (row[0].load(Acquire) == 1).then(|| Reading {
            egress_bytes: row[1].load(Relaxed),
            counted_beyond_egress: row[2].load(Relaxed),
            rootless_bytes: row[3].load(Relaxed),
            own_bytes: Some(row[4].load(Relaxed)).filter(|&bytes| bytes != u64::MAX),
        })
    }

    /// The validator's own count of the bytes that it has sent for a purpose.
    pub fn sent_bytes(&self, validator: usize, purpose: Purpose) -> &AtomicU64 {
        &self.row(validator)[FIRST_PURPOSE + purpose as usize]
    }
}

/// The machine's monotonic clock, which unlike an `Instant` means the same in every process.
pub fn monotonic() -> Duration {
    clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has a monotonic clock").into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Action;

    #[test]
    fn another_mapping_sees_every_condition_as_it_was_written() {
        let dir = tempfile::tempdir().unwrap();
        let harness = Board::create(&dir.path().join("board"), 2, 0, 0).unwrap();
        let validator = Board::open(&dir.path().join("board")).unwrap();
        let mut condition = Condition::new(Link { up_bps: 1, down_bps: 2 });
        for action in [
            Action::Partition { side: u32::MAX, direction: Direction::Both },
            Action::BlackHole,
            Action::Partition { side: 0, direction: Direction::Inbound },
            Action::Heal,
            Action::Partition { side: 5, direction: Direction::Outbound },
            Action::SetClockSkew { ahead_ms: -1500 },
            Action::SetDiskFault(Some(DiskFault::Slow(Duration::ZERO))),
            Action::SetDiskFault(Some(DiskFault::Full)),
            Action::SetDiskFault(Some(DiskFault::FailedSync)),
        ] {
            condition.apply(action);
            harness.set_condition(1, &condition);
            assert_eq!(validator.condition(1), condition);
        }
        assert!(validator.clock() < 0, "the clock is held until the harness starts it");
    }
}
