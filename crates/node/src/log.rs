//! The network thread's way to the log, for which it does not wait.
//!
//! The subscriber is the embedder's, and may block on a pipe or a lock. Any host can cause a warning. So
//! that thread has a subscriber of its own, which queues each event for another thread to pass on. Those
//! that find the queue full are dropped, and the log later says how many.

use std::fmt::Debug;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tracing::dispatcher::{self, DefaultGuard};
use tracing::field::{self, Field, Value, Visit};
use tracing::level_filters::LevelFilter;
use tracing::subscriber::{Interest, NoSubscriber};
use tracing::{Dispatch, Event, Metadata, Subscriber, span};

/// A few MB, and some seconds of the debug level.
const MAX_QUEUED: usize = 16_384;
/// None of our events has more.
const MAX_FIELDS: usize = 32;
/// How long a stopping node waits for the last events, and how often it looks.
const STOP_PATIENCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(1));

/// While it lasts, its thread's events go through the queue.
#[derive(Default)]
pub struct Log {
    guard: Option<DefaultGuard>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    queued: AtomicUsize,
    dropped: AtomicUsize,
}

impl Log {
    /// Comes between this thread and the subscriber, once there is one. That may be after the start.
    pub fn intercept(&mut self) {
        if self.guard.is_some() || dispatcher::get_default(Dispatch::is::<NoSubscriber>) {
            return;
        }
        let ((queue, entries), theirs) =
            (mpsc::channel(), dispatcher::get_default(Dispatch::clone));
        let ours = Queue { queue, counts: self.counts.clone(), theirs: theirs.clone() };
        let counts = self.counts.clone();
        let pass_on = move || {
            for entry in entries {
                entry.give_to(&theirs);
                if counts.queued.fetch_sub(1, SeqCst) == 1
                    && let events @ 1.. = counts.dropped.swap(0, SeqCst)
                {
                    tracing::warn!(events, "the log lost events; see why its subscriber was slow");
                }
            }
        };
        if std::thread::Builder::new().name("swell-events".into()).spawn(pass_on).is_ok() {
            self.guard = Some(dispatcher::set_default(&Dispatch::new(ours)));
        }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let give_up_at = Instant::now() + STOP_PATIENCE.0;
        while self.counts.queued.load(SeqCst) > 0 && Instant::now() < give_up_at {
            std::thread::sleep(STOP_PATIENCE.1);
        }
    }
}

/// An event that owns its values.
struct Entry {
    metadata: &'static Metadata<'static>,
    values: Vec<(Field, Box<dyn Value + Send>)>,
}

impl Entry {
    fn add(&mut self, field: &Field, value: impl Value + Send + 'static) {
        self.values.push((field.clone(), Box::new(value)));
    }

    fn give_to(&self, subscriber: &Dispatch) {
        let Some((first, _)) = self.values.first() else { return };
        let values: [_; MAX_FIELDS] = std::array::from_fn(|at| match self.values.get(at) {
            Some((field, value)) => (field, Some(&**value as &dyn Value)),
            None => (first, None),
        });
        if subscriber.enabled(self.metadata) {
            subscriber
                .event(&Event::new(self.metadata, &self.metadata.fields().value_set(&values)));
        }
    }
}

impl Visit for Entry {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.add(field, field::display(format!("{value:?}")));
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.add(field, value.to_owned());
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.add(field, value);
    }

    fn record_i64(&mut self, field: &Field, value: i64) {
        self.add(field, value);
    }

    fn record_f64(&mut self, field: &Field, value: f64) {
        self.add(field, value);
    }

    fn record_bool(&mut self, field: &Field, value: bool) {
        self.add(field, value);
    }
}

/// It asks their subscriber only whether a place in the code is of any interest, and only once. It has no spans.
struct Queue {
    queue: mpsc::Sender<Entry>,
    counts: Arc<Counts>,
    theirs: Dispatch,
}

impl Subscriber for Queue {
    fn register_callsite(&self, metadata: &'static Metadata<'static>) -> Interest {
        self.theirs.register_callsite(metadata)
    }

    /// The highest of all subscribers' levels counts, so this leaves it to theirs.
    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::OFF)
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event()
    }

    fn event(&self, event: &Event<'_>) {
        if self.counts.queued.load(SeqCst) < MAX_QUEUED {
            let mut entry = Entry { metadata: event.metadata(), values: Vec::new() };
            event.record(&mut entry);
            self.counts.queued.fetch_add(1, SeqCst);
            self.queue.send(entry).ok();
        } else {
            self.counts.dropped.fetch_add(1, SeqCst);
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
