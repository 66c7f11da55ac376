//! The log's way to standard error, for which no thread of the node waits.
//!
//! Whoever reads the log may stall, and any host can cause a warning. So lines are queued for a
//! thread of their own. Those that find the queue full are dropped, and the log later says how many.

use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// A few MB, and some seconds of the debug level.
const MAX_QUEUED_LINES: usize = 16_384;

/// How long an exit waits for the last lines, and how often it looks.
const EXIT_PATIENCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(1));

/// Each write is one line. Clones share the queue.
#[derive(Clone)]
pub struct Log {
    queue: mpsc::Sender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    unwritten: AtomicUsize,
    dropped: AtomicUsize,
}

impl Log {
    pub fn start() -> io::Result<Self> {
        let ((queue, lines), counts) = (mpsc::channel::<Vec<u8>>(), Arc::<Counts>::default());
        let log = Self { queue, counts: counts.clone() };
        std::thread::Builder::new().name("swell-log".into()).spawn(move || {
            for line in lines {
                io::stderr().write_all(&line).ok();
                if counts.unwritten.fetch_sub(1, SeqCst) == 1
                    && let lines @ 1.. = counts.dropped.swap(0, SeqCst)
                {
                    tracing::warn!(lines, "the log lost lines; see why its reader was slow");
                }
            }
        })?;
        Ok(log)
    }

    /// Gives the lines that are queued a moment to be written.
    pub fn finish(&self) {
        let give_up_at = Instant::now() + EXIT_PATIENCE.0;
        while self.counts.unwritten.load(SeqCst) > 0 && Instant::now() < give_up_at {
            std::thread::sleep(EXIT_PATIENCE.1);
        }
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.counts.unwritten.load(SeqCst) < MAX_QUEUED_LINES {
            self.counts.unwritten.fetch_add(1, SeqCst);
            self.queue.send(line.to_vec()).ok();
        } else {
            self.counts.dropped.fetch_add(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
