//! All guard files of a key on this host. Whatever asks for the key's past, or adds to it, goes through [`GuardFiles`].
//!
//! The *first* file is the data directory's. The *second* is outside it, and is written with it. An *earlier* file was once
//! the second: before its folder changed or turned read-only, or before the key got a shared guard. It is only read.
//! A signature needs all of them to allow it.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};

use swell_codec::Root;
use swell_protocol::wire::grants::Place;
use swell_protocol::{Config, Slot};
use swell_store::{GuardError, GuardHistory, Options, SecondGuard, Store};

use super::locked;
use super::places::Places;
use crate::driver::crew::Crew;
use crate::reserver::Step;

/// More jobs for the second file than this run on their callers' threads.
const MAX_SECOND_JOBS: usize = 4;

/// A disk that has not synced one page in this time is frozen, and a block would be far too late.
pub const DISK_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct GuardFiles {
    second: Option<Arc<SecondGuard>>,
    /// The second file's thread, from its first use on. Starting one for each block took longer than a fast disk's sync.
    second_crew: OnceLock<Option<Crew>>,
    /// What each file outside the data directory showed at the start.
    apart: Vec<GuardHistory>,
    /// Why the loss of the data directory could lose the record of a signed slot.
    exposure: Option<String>,
    /// True if the last write of the first file has failed. The store has the error.
    is_first_failing: AtomicBool,
    has_logged_fault: AtomicBool,
    /// When each write that is under way began. There is one at most for each thread.
    writes: Mutex<Vec<Instant>>,
}

impl GuardFiles {
    /// Reads every file that exists, and opens the second if the node `keeps_second`.
    pub fn open(
        places: &Places,
        keeps_second: bool,
        (config, store): (&Config, &Store),
        options: Options,
    ) -> Self {
        let mut files = Self::default();
        for path in places.existing() {
            match GuardHistory::of_file(&path, &config.chain, &config.key) {
                Ok(history) => files.apart.push(history),
                Err(error) => files.expose(format!(
                    "cannot read the guard file {} ({error}), so this node may sign a slot that only it shows; \
                     let the node read and write it, and restart",
                    path.display()
                )),
            }
        }
        let opened = match places.second().filter(|_| keeps_second) {
            Some(path) => SecondGuard::open(&path, &config.chain, &config.key, options)
                .map_err(|error| format!("{}: {error}", path.display())),
            None if keeps_second && places.is_second_expected() => Err("no folder is named".into()),
            None => return files,
        };
        match opened {
            Ok(second) => {
                // A failure stays as the file's fault.
                let first = store.guard().history();
                (files.apart.iter().chain([&first])).try_for_each(|it| second.take_in(it)).ok();
                files.second = Some(second.into());
            }
            Err(cause) => files.expose(format!(
                "there is no writable place for a second guard file ({cause}), so a lost data directory loses the \
                 record of signed slots; set `guard_dir` to a folder that this node may write to, and restart"
            )),
        }
        files
    }

    fn expose(&mut self, cause: String) {
        tracing::warn!("{cause}");
        self.exposure = Some(cause);
    }

    /// Tells the protocol what earlier processes have signed.
    pub fn brief(&self, config: &mut Config, store: &Store) {
        let first = store.guard();
        (config.last_signed, config.last_recorded) = (first.last_slot(), first.last_recorded());
        let own = first.history();
        config.last_signed_apart =
            self.apart.iter().chain([&own]).filter_map(|it| it.last_used()).max();
        // A backup of the first file shows a stream as broken off, if it was taken before the stream's end.
        let recorded = self.recorded(store);
        config.unrecorded = first.unrecorded();
        config.unrecorded.retain(|slot| !recorded.contains(slot));
    }

    /// The latest slots that any file shows to be signed.
    pub fn recorded(&self, store: &Store) -> BTreeSet<Slot> {
        let first = store.guard().history();
        self.apart.iter().chain([&first]).flat_map(GuardHistory::recorded).collect()
    }

    fn earlier(&self) -> impl Iterator<Item = &GuardHistory> {
        self.apart.iter().filter(|it| Some(it.path()) != self.second_path())
    }

    /// Syncs that `slot` may be signed, as a stream if `is_stream`.
    pub fn reserve(&self, store: &Store, slot: Slot, is_stream: bool) -> Result<(), GuardError> {
        self.earlier().try_for_each(|it| it.check_slot(slot))?;
        if is_stream {
            self.apart.iter().try_for_each(|it| it.check_root(slot, None))?;
        }
        let first = || {
            store.reserve(slot)?;
            if is_stream { store.guard().begin_stream(slot) } else { Ok(()) }
        };
        self.in_both(first, move |second| second.reserve(slot, is_stream))
    }

    /// Binds a reserved slot to `root`.
    pub fn record(&self, store: &Store, slot: Slot, root: Root) -> Result<(), GuardError> {
        self.earlier().try_for_each(|it| it.check_root(slot, Some(root)))?;
        match &self.second {
            Some(second) => second.record_with(store.guard(), slot, root),
            None => store.guard().record(slot, root),
        }
    }

    /// Does a step of the reserver's, which so learns the time of the slower file.
    pub fn prepare(&self, store: &Store, step: Step) -> Result<(), GuardError> {
        let first = store.guard();
        match step {
            Step::Probe => self.in_both(|| Ok(first.probe()?), SecondGuard::probe),
            Step::Reserve(slot) => {
                self.in_both(|| first.reserve_early(slot), move |second| second.reserve_early(slot))
            }
        }
    }

    /// Frees the slots that were only reserved early. If this fails, the next process loses that turn.
    ///
    /// The second file then gives up its name. A snapshot of it inherits no marks, whatever data directory the next start has.
    pub fn close(&self, store: &Store) {
        self.in_both(|| Ok(store.guard().release_early()?), SecondGuard::release_early).ok();
        self.second.iter().for_each(|it| it.forget_name());
    }

    /// Runs the two at once, so that a block waits for one sync. With no thread to spare, they take turns.
    fn in_both(
        &self,
        on_first: impl FnOnce() -> Result<(), GuardError>,
        on_second: impl Fn(&SecondGuard) -> Result<(), GuardError> + Copy + Send + 'static,
    ) -> Result<(), GuardError> {
        let _write = Write::begin(&self.writes);
        let on_first = || {
            let outcome = on_first();
            self.is_first_failing.store(matches!(outcome, Err(GuardError::Io(_))), Relaxed);
            outcome
        };
        let Some(second) = &self.second else { return on_first() };
        let crew = || Crew::new("second", 1, 0, MAX_SECOND_JOBS).ok();
        let ((done, outcome), lent) = (mpsc::channel(), second.clone());
        let job = move || _ = done.send(on_second(&lent));
        // A job that the crew refuses is dropped, and so ends the wait for its outcome.
        if let Some(crew) = self.second_crew.get_or_init(crew) {
            crew.spawn(job);
        } else {
            drop(job);
        }
        on_first().and(outcome.recv().unwrap_or_else(|_| on_second(second)))
    }

    /// True if a file would refuse any new block for `slot`. It never waits.
    pub fn is_used(&self, store: &Store, slot: Slot) -> bool {
        store.guard().is_used(slot)
            || self.second.as_ref().is_some_and(|second| second.is_used(slot))
            || self.earlier().any(|it| it.is_used(slot))
    }

    /// The name by which voters are to know the second file. A process that `follows_stop` takes a new name, so that a
    /// snapshot of the stopped node's volume inherits none of its marks. After a crash the name stays, since voters learn of a
    /// new one only with the next claim.
    ///
    /// A directory that inherits marks by that name passes them on to its copies, which lack the second file. So it first takes
    /// in that file's slots. This must follow [`brief`](Self::brief), which needs the directory's own age.
    pub fn second_name(&self, store: &Store, follows_stop: bool) -> Option<Place> {
        let second = self.second.as_ref()?;
        if second.share_with(store.guard()).is_err() || follows_stop {
            second.forget_name();
        }
        second.name()
    }

    pub fn second_path(&self) -> Option<&Path> {
        self.second.as_deref().map(SecondGuard::path)
    }

    /// Why the loss of the data directory could lose the record of a signed slot. The node signs all the same.
    pub fn exposure(&self) -> Option<&str> {
        self.exposure.as_deref()
    }

    /// Why the second file takes no reservation. The store reports the errors of the first, with those of its other files.
    pub fn fault(&self) -> Option<String> {
        let cause = self.second.as_ref()?.fault()?;
        Some(format!(
            "cannot write the second guard file ({cause}), so this node skips its turns; check that disk, or set \
             `guard_dir` to another folder and restart"
        ))
    }

    /// Logs a fault of the second file when it begins, and when it ends.
    pub fn log_fault(&self) {
        let fault = self.fault();
        match (self.has_logged_fault.swap(fault.is_some(), Relaxed), fault) {
            (false, Some(fault)) => tracing::error!("{fault}"),
            (true, None) => tracing::info!("the second guard file can be written again"),
            _ => {}
        }
    }

    /// True while a write of either file has lasted for longer than a publish waits.
    pub fn is_frozen(&self) -> bool {
        locked(&self.writes).first().is_some_and(|began| began.elapsed() >= DISK_PATIENCE)
    }

    /// True if the last write of either file has failed, or does not end. A [`Step::Probe`] tries again.
    pub fn is_failing(&self) -> bool {
        self.is_first_failing.load(Relaxed) || self.fault().is_some() || self.is_frozen()
    }
}

/// Lists a write for as long as it lasts.
struct Write<'a> {
    all: &'a Mutex<Vec<Instant>>,
    began: Instant,
}

impl<'a> Write<'a> {
    fn begin(all: &'a Mutex<Vec<Instant>>) -> Self {
        let began = Instant::now();
        locked(all).push(began);
        Self { all, began }
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let mut all = locked(self.all);
        if let Some(at) = all.iter().position(|&began| began == self.began) {
            all.remove(at);
        }
    }
}
