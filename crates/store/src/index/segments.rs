//! The segment files that the index knows, and how far each has been read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::disk::{File, FileId};

/// So many segments stay open, and can be read when the process has no descriptor to spare. The
/// retained slots fill about 15, and each restart adds one.
const MAX_OPEN_SEGMENTS: usize = 64;

#[derive(Default)]
pub(crate) struct Segments(pub(super) BTreeMap<u64, Segment>);

#[derive(Default)]
pub(super) struct Segment {
    pub bytes: u64,
    pub state: State,
    /// The runs whose clocks have stamped its claims.
    pub runs: BTreeSet<u64>,
    /// The earliest segment that may have a claim on its chunks, if it has any.
    pub claims_from: Option<u64>,
    /// Which file it is, once that has been opened.
    id: Option<FileId>,
    /// The length of that file, unless a save is under way or has failed.
    pub file_bytes: Option<u64>,
    pub file: Option<Arc<dyn File>>,
}

impl Segment {
    /// True if every claim on this segment's chunks is in the index, whatever is in the segments up to `unread`.
    pub fn is_known_whole(&self, number: u64, unread: Option<u64>) -> bool {
        unread < Some(self.claims_from.unwrap_or(number).min(number))
    }
}

/// How far the survey of a segment has come.
#[derive(Default, PartialEq, Eq)]
pub(crate) enum State {
    /// No survey has begun with this file. One that is under way is reading the file that it replaced.
    #[default]
    Unsurveyed,
    /// It may have batches that are not in the index. The last attempt to read them may have failed.
    Unscanned(Option<String>),
    /// All its batches are in the index, but its sync has failed.
    Unsynced(String),
    /// It is synced, and all its batches are in the index.
    Settled,
}

impl State {
    pub fn is_scanned(&self) -> bool {
        matches!(self, Self::Unsynced(_) | Self::Settled)
    }

    fn cause(&self) -> Option<String> {
        match self {
            Self::Unscanned(Some(cause)) | Self::Unsynced(cause) => Some(cause.clone()),
            _ => None,
        }
    }
}

/// What a segment's name should lead to.
pub(crate) struct Known {
    pub number: u64,
    pub id: Option<FileId>,
    pub bytes: RangeInclusive<u64>,
}

impl Segments {
    /// Adds a segment that this process has made.
    pub fn add(&mut self, number: u64, file: &Arc<dyn File>) {
        let (id, file) = (file.id(), self.may_keep_open().then(|| file.clone()));
        self.0.insert(number, Segment { id, file, state: State::Settled, ..Segment::default() });
    }

    fn may_keep_open(&self) -> bool {
        self.0.values().filter(|segment| segment.file.is_some()).count() < MAX_OPEN_SEGMENTS
    }

    /// Adds segments of which nothing is known yet.
    pub fn expect(&mut self, numbers: impl Iterator<Item = u64>) {
        self.0.extend(numbers.map(|number| (number, Segment::default())));
    }

    pub fn has_unsurveyed(&self) -> bool {
        self.0.values().any(|segment| segment.state == State::Unsurveyed)
    }

    /// Begins a survey, and gives the segments that are new to it.
    pub fn take_unsurveyed(&mut self) -> BTreeSet<u64> {
        let mut numbers = BTreeSet::new();
        for (&number, segment) in self.0.iter_mut().filter(|it| it.1.state == State::Unsurveyed) {
            segment.state = State::Unscanned(None);
            numbers.insert(number);
        }
        numbers
    }

    /// The segment that a survey is reading, unless it has gone or been replaced meanwhile.
    pub(super) fn surveyed(&mut self, number: u64) -> Option<&mut Segment> {
        let is_open = |it: &&mut Segment| !matches!(it.state, State::Unsurveyed | State::Settled);
        self.0.get_mut(&number).filter(is_open)
    }

    pub fn on_opened(&mut self, number: u64, bytes: u64, file: &Arc<dyn File>) {
        let kept = self.may_keep_open().then(|| file.clone());
        if let Some(segment) = self.surveyed(number) {
            (segment.bytes, segment.file_bytes) = (bytes, Some(bytes));
            (segment.id, segment.file) = (file.id(), kept);
        }
    }

    /// Says whether the segment is still there, and needs another survey.
    pub fn set_state(&mut self, number: u64, state: State) -> bool {
        let Some(segment) = self.surveyed(number) else { return false };
        segment.state = state;
        segment.state != State::Settled
    }

    /// A save to this segment begins, so it may grow.
    pub fn on_append(&mut self, number: u64) {
        self.0.entry(number).and_modify(|segment| segment.file_bytes = None);
    }

    /// The newest segment with its file and its length, if it is synced and no save to it has failed.
    pub fn newest_if_sound(&self) -> Option<(u64, Arc<dyn File>, u64)> {
        let (&number, segment) = self.0.last_key_value()?;
        let is_sound = segment.state == State::Settled && segment.file_bytes.is_some();
        Some((number, segment.file.clone().filter(|_| is_sound)?, segment.bytes))
    }

    /// The segment's file, if it is kept open.
    pub fn file(&self, number: u64) -> Option<Arc<dyn File>> {
        self.0.get(&number)?.file.clone()
    }

    /// Keeps another descriptor of the same file. It gives the one that is not kept, for the caller to close.
    #[must_use]
    pub fn swap_file(&mut self, number: u64, file: Arc<dyn File>) -> Option<Arc<dyn File>> {
        match self.0.get_mut(&number).filter(|it| it.file.is_some() && it.id == file.id()) {
            Some(segment) => segment.file.replace(file),
            None => Some(file),
        }
    }

    pub fn known(&self) -> Vec<Known> {
        let known = |(&number, segment): (&u64, &Segment)| {
            let bytes = segment.file_bytes.map_or(segment.bytes..=u64::MAX, |it| it..=it);
            Known { number, id: segment.id, bytes }
        };
        self.0.iter().map(known).collect()
    }

    /// The newest segment that may hold batches which are not in the index.
    pub fn last_unscanned(&self) -> Option<u64> {
        self.0.iter().rfind(|(_, segment)| !segment.state.is_scanned()).map(|(&number, _)| number)
    }

    /// Why some segment is not synced or not read.
    pub fn trouble(&self) -> Option<String> {
        self.0.values().find_map(|segment| segment.state.cause())
    }

    /// The runs whose clocks a restart could need. There is no answer while a segment is unread.
    pub fn runs(&self) -> Option<BTreeSet<u64>> {
        let runs = self.0.values().flat_map(|segment| &segment.runs);
        self.last_unscanned().is_none().then(|| runs.copied().collect())
    }
}
