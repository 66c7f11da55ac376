//! The feed's log on disk: numbered files, each a row of frames.
//!
//! A frame names the place after which its entries go. So a reader joins files and frames without trusting their
//! order, and sees any hole. A log with a hole is given up, since its blocks would be entered again.
//! A process appends only to a file of its own, and only until that file's first error.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use swell_protocol::Slot;
use swell_protocol::wire::{Field, List, Malformed, Sink};

use super::{Cursor, FeedEntry, FeedLog};
use crate::disk::{Disk, File, remove_if_there};
use crate::frame::Seal;

const SUFFIX: &str = ".feed";
/// About 20 kB.
const FRAME_ENTRIES: usize = 256;
/// A file takes at least this much, which is about a thousand blocks.
const FILE_BYTES: u64 = 128 << 10;
/// A longer log has files of about a quarter of its length, at this many bytes for each of its entries.
const FILE_BYTES_PER_ENTRY: u64 = 32;

/// Some entries, and the state of the log when they were written.
struct Frame {
    after: Cursor,
    /// The number of entries that have been dropped.
    dropped: u64,
    floor: Slot,
    /// The end of the complete slots.
    watched: Option<Slot>,
    entries: List<(FeedEntry, u64), FRAME_ENTRIES>,
    /// The first of the complete slots. The frames of release 0.2.0 end before it.
    first: Option<Slot>,
}

/// What the files lack of a log. It is a copy, so that the log need not be locked while the disk works.
pub struct FeedUpdate {
    frames: Vec<Frame>,
    dropped: u64,
    end: Cursor,
    complete: Option<Range<Slot>>,
}

/// The file that is being appended to.
struct Tail {
    number: u64,
    file: Box<dyn File>,
    bytes: u64,
    /// It is zero until the file's name is synced too.
    synced_bytes: u64,
}

/// The files of one directory's log.
pub struct FeedFiles {
    disk: Arc<dyn Disk>,
    seal: Seal,
    /// Each file that has been read or written, and the count of the log's entries at its end.
    ends: BTreeMap<u64, u64>,
    tail: Option<Tail>,
    /// How far the files have the log, and their record of the complete slots.
    written: Option<(Cursor, Option<Range<Slot>>)>,
    /// The number of dropped entries that the files know of.
    dropped: u64,
}

impl FeedFiles {
    pub(crate) fn new(disk: Arc<dyn Disk>, seal: Seal) -> Self {
        Self { disk, seal, ends: BTreeMap::new(), tail: None, written: None, dropped: 0 }
    }

    /// Syncs the files and reads the log. There is none if the directory has none, or only a damaged one.
    /// After an error it must be called again, before anything is written.
    pub fn read(&mut self) -> io::Result<Option<FeedLog>> {
        let (mut log, mut dropped, mut first) = (None, 0, None);
        for number in self.numbers()? {
            let (name, mut at) = (name(number), 0);
            let file = self.disk.open(&name)?;
            // An earlier process may have left entries that are only in the page cache.
            file.sync()?;
            file.forget_cache();
            while let Some(payload) = self.seal.read(&*file, &name, at)? {
                at += Seal::framed_bytes(payload.len()) as u64;
                let Ok(frame) = Frame::decoded(&payload) else { break };
                (dropped, first) = (frame.dropped, frame.first);
                log = Some(frame.applied_to(log));
            }
            self.ends.insert(number, log.as_ref().map_or(0, |log: &FeedLog| log.end().count));
        }
        if !self.ends.is_empty() {
            self.disk.sync_names()?;
        }
        let Some(mut log) = log else { return Ok(None) };
        if !(log.start.count..=log.end().count).contains(&dropped) {
            tracing::warn!("the feed's log is damaged, so its readers must resume by slot");
            return Ok(None);
        }
        log.drop_oldest((dropped - log.start.count) as usize, log.floor);
        if let (None, Some(end)) = (first, log.complete.as_ref().map(|it| it.end)) {
            let lowest = log.entries().map(|it| it.first_slot()).fold(end, Slot::min);
            log.complete = Some(if dropped > 0 { log.floor.min(lowest) } else { lowest }..end);
        }
        (self.written, self.dropped) = (Some((log.end(), log.complete.clone())), dropped);
        Ok(Some(log))
    }

    /// What has to be written for the files to have all of `log`, if anything.
    pub fn update(&self, log: &FeedLog) -> Option<FeedUpdate> {
        let (end, dropped, floor) = (log.end(), log.start.count, log.floor);
        let complete = log.complete.clone();
        if self.written == Some((end, complete.clone())) && self.dropped == dropped {
            return None;
        }
        let known = self.written.as_ref().filter(|it| log.place(it.0.count) == Some(it.0));
        // A crash can keep only the first frames, so only the last may call further slots complete.
        let earlier = known.and_then(|it| Some(it.1.as_ref()?.end)).unwrap_or(0);
        let (known, first) = (known.map(|it| it.0), complete.as_ref().map(|it| it.start));
        let mut after = known.unwrap_or(log.start);
        let mut frames = Vec::new();
        while frames.is_empty() || after != end {
            let entries = log.entries.range((after.count - dropped) as usize..);
            let entries = List(Vec::from_iter(entries.take(FRAME_ENTRIES).copied()));
            let next = log.place(after.count + entries.0.len() as u64).expect("they are the log's");
            let most = if next == end { Slot::MAX } else { earlier };
            let watched = complete.as_ref().map(|it| it.end.min(most).max(it.start));
            frames.push(Frame { after, dropped, floor, watched, entries, first });
            after = next;
        }
        Some(FeedUpdate { frames, dropped, end, complete })
    }

    /// Writes an update. It syncs only when a file is full or can be deleted.
    pub fn write(&mut self, update: FeedUpdate) -> io::Result<()> {
        self.append(&update).inspect_err(|_| self.give_up_tail())?;
        let is_whole = update.frames[0].after.count == update.dropped;
        (self.written, self.dropped) = (Some((update.end, update.complete)), update.dropped);
        let tail = self.tail.as_ref().expect("it has just been written");
        let (number, room) =
            (tail.number, (update.end.count - update.dropped) * FILE_BYTES_PER_ENTRY);
        let is_full = tail.bytes >= FILE_BYTES.max(room);
        self.ends.insert(number, update.end.count);
        let is_needless =
            |(&it, &end)| (it != number && (is_whole || end <= update.dropped)).then_some(it);
        let needless = Vec::from_iter(self.ends.iter().filter_map(is_needless));
        if is_full || !needless.is_empty() {
            self.sync()?;
        }
        self.tail.take_if(|_| is_full);
        for number in needless {
            if remove_if_there(&*self.disk, &name(number)).is_ok() {
                self.ends.remove(&number);
            }
        }
        Ok(())
    }

    /// Makes all that has been written durable, and gives the place after it.
    pub fn sync(&mut self) -> io::Result<Option<Cursor>> {
        if let Some(tail) = self.tail.as_mut().filter(|tail| tail.synced_bytes < tail.bytes) {
            let names = || if tail.synced_bytes == 0 { self.disk.sync_names() } else { Ok(()) };
            let synced = tail.file.sync().and_then(|()| names());
            synced.map(|()| tail.synced_bytes = tail.bytes).inspect_err(|_| self.give_up_tail())?;
        }
        Ok(self.written.as_ref().map(|it| it.0))
    }

    fn append(&mut self, update: &FeedUpdate) -> io::Result<()> {
        let tail = match self.tail.take() {
            Some(tail) => tail,
            None => {
                let number = self.numbers()?.last().map_or(0, |last| last.saturating_add(1));
                let file = self.disk.create(&name(number))?;
                self.ends.insert(number, 0);
                Tail { number, file, bytes: 0, synced_bytes: 0 }
            }
        };
        let (name, tail) = (name(tail.number), self.tail.insert(tail));
        // The directory may have been emptied, or a backup copied over it.
        let is_there = self.disk.stat(&name)?.is_none_or(|stat| Some(stat.id) == tail.file.id());
        if !is_there || tail.file.bytes()? != tail.bytes {
            // Whatever has that name now is not this process's to undo.
            self.tail = None;
            return Err(io::ErrorKind::NotFound.into());
        }
        for frame in &update.frames {
            let bytes = self.seal.frame(&name, tail.bytes, &frame.encoded());
            tail.file.write_at(tail.bytes, &bytes)?;
            tail.bytes += bytes.len() as u64;
        }
        Ok(())
    }

    /// What a failed sync has left may be read back and never reach the disk. The next update has the whole log,
    /// since the other files may have gone too.
    fn give_up_tail(&mut self) {
        self.written = None;
        let Some(Tail { number, file, synced_bytes, .. }) = self.tail.take() else { return };
        if synced_bytes == 0 && remove_if_there(&*self.disk, &name(number)).is_ok() {
            self.ends.remove(&number);
        } else if file.bytes().is_ok_and(|bytes| bytes > synced_bytes) {
            file.truncate(synced_bytes).ok();
        }
    }

    fn numbers(&self) -> io::Result<BTreeSet<u64>> {
        let number =
            |it: &String| it.strip_suffix(SUFFIX)?.parse().ok().filter(|&n| name(n) == *it);
        Ok(self.disk.list()?.iter().filter_map(number).collect())
    }
}

fn name(number: u64) -> String {
    format!("{number}{SUFFIX}")
}

/// The hash of the place after `entry`.
pub(super) fn hash(before: u64, salt: u64, entry: &FeedEntry) -> u64 {
    let hash = blake3::hash(&((before, salt), *entry).encoded());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32"))
}

impl Frame {
    /// A frame that repeats entries leaves the later ones in place, since a rewrite of the whole log can be torn.
    /// One that follows no known place begins the log anew.
    fn applied_to(self, log: Option<FeedLog>) -> FeedLog {
        let Self { after, floor, watched, entries, first, .. } = self;
        let log = log.filter(|log| log.place(after.count) == Some(after));
        let mut log = log.unwrap_or(FeedLog { start: after, ..FeedLog::new(after.log) });
        for (entry, at) in entries.0.into_iter().zip((after.count - log.start.count) as usize..) {
            if log.entries.get(at) != Some(&entry) {
                log.entries.truncate(at);
                log.entries.push_back(entry);
            }
        }
        FeedLog { floor, complete: watched.map(|end| first.unwrap_or(end).min(end)..end), ..log }
    }
}

impl Field for Frame {
    fn write(&self, sink: &mut impl Sink) {
        let Cursor { log, count, hash } = self.after;
        sink.put(&log.to_le_bytes()).put(&count).put(&hash.to_le_bytes());
        sink.put(&self.dropped).put(&self.floor).put(&self.watched).put(&self.entries);
        self.first.iter().for_each(|first| first.write(sink));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let (log, (count, hash)) = Field::read(input)?;
        let after = Cursor { log: u64::from_le_bytes(log), count, hash: u64::from_le_bytes(hash) };
        let ((dropped, floor), (watched, entries)) = Field::read(input)?;
        let first = (!input.is_empty()).then(|| Slot::read(input)).transpose()?;
        Ok(Self { after, dropped, floor, watched, entries, first })
    }
}

impl Field for FeedEntry {
    fn write(&self, sink: &mut impl Sink) {
        match self {
            Self::Block { block, bytes, is_late } => {
                sink.put(&0u8).put(block).put(bytes).put(is_late)
            }
            Self::Gap(block) => sink.put(&1u8).put(block),
            Self::Outage { first, last } => sink.put(&2u8).put(first).put(last),
        };
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        match u8::read(input)? {
            0 => Field::read(input).map(|(block, (bytes, is_late))| Self::Block {
                block,
                bytes,
                is_late,
            }),
            1 => Field::read(input).map(Self::Gap),
            2 => Field::read(input).map(|(first, last)| Self::Outage { first, last }),
            _ => Err(Malformed),
        }
    }
}
