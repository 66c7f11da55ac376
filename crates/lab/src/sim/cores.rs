//! How many threads a run may use at the moment.
//!
//! Sharing a tick costs a quarter more CPU, since machines and packets move between the cores' caches. On a busy
//! computer it gains no time, because each tick waits for its last thread. So a run borrows only cores that are idle.

use std::time::{Duration, Instant};

/// How often the system is asked. Each time, a run takes one more core or gives back half of those that it has.
const REVIEW_GAP: Duration = Duration::from_millis(100);
/// One core in so many is left idle, since other programs' needs change faster than that.
const RESERVE_PART: usize = 4;

pub(super) struct Cores {
    /// The threads of the pool, with the calling one.
    most: usize,
    borrowed: usize,
    /// The cores of the whole computer, unless the run takes all its threads whatever the load.
    installed: Option<usize>,
    reviewed_at: Instant,
}

impl Cores {
    /// All the pool's threads, however busy the computer is.
    pub fn all() -> Self {
        let most = rayon::current_num_threads();
        Self { most, borrowed: most - 1, installed: None, reviewed_at: Instant::now() }
    }

    /// Those of them that have an idle core. All, if the system does not tell its load.
    pub fn idle() -> Self {
        let installed = std::fs::read_to_string("/proc/stat").ok().map(|stat| {
            stat.lines().filter(|line| line.starts_with("cpu") && !line.starts_with("cpu ")).count()
        });
        match installed.filter(|_| runnable_threads().is_some()) {
            Some(installed) => Self { borrowed: 0, installed: Some(installed), ..Self::all() },
            None => Self::all(),
        }
    }

    pub fn most(&self) -> usize {
        self.most
    }

    /// How many threads may share the next tick. The borrowed ones sleep between ticks, and are not in the load.
    pub fn available(&mut self) -> usize {
        if let Some(installed) = self.installed
            && self.most > 1
            && self.reviewed_at.elapsed() >= REVIEW_GAP
        {
            self.reviewed_at = Instant::now();
            let usable = installed - installed / RESERVE_PART;
            self.borrowed = match runnable_threads() {
                Some(busy) if busy + self.borrowed < usable => self.borrowed + 1,
                _ => self.borrowed / 2,
            }
            .min(self.most - 1);
        }
        1 + self.borrowed
    }
}

/// The threads of the whole computer that are running or waiting for a core.
fn runnable_threads() -> Option<usize> {
    let load = std::fs::read_to_string("/proc/loadavg").ok()?;
    load.split(' ').nth(3)?.split('/').next()?.parse().ok()
}
