use std::fs;
use std::sync::Arc;

use swell_codec::Root;
use swell_protocol::PublicKey;
use tempfile::TempDir;

use super::*;
use crate::disk::Directory;
use crate::frame::Seal;

fn entry(slot: Slot) -> FeedEntry {
    let block = BlockId { slot, proposer: PublicKey([1; 32]), root: Root::from_bytes([2; 32]) };
    match slot % 5 {
        0 => FeedEntry::Gap(block),
        1 => FeedEntry::Outage { first: slot - 1, last: slot },
        _ => FeedEntry::Block { block, bytes: slot, is_late: slot.is_multiple_of(2) },
    }
}

fn open(folder: &TempDir) -> (FeedFiles, Option<FeedLog>) {
    let mut files =
        FeedFiles::new(Arc::new(Directory::new(folder.path()).unwrap()), Seal::public());
    let log = files.read().unwrap();
    (files, log)
}

fn add(files: &mut FeedFiles, log: &mut FeedLog, slots: std::ops::Range<Slot>, salt: u64) {
    slots.for_each(|slot| log.push(entry(slot), salt));
    files.write(files.update(log).unwrap()).unwrap();
}

fn file_count(folder: &TempDir) -> usize {
    fs::read_dir(folder.path()).unwrap().count()
}

#[test]
fn a_cursor_reads_back_from_its_text_and_from_no_other() {
    let mut log = FeedLog::new(7);
    log.push(entry(3), 1);
    let text = log.end().to_string();
    assert_eq!(text.parse(), Ok(log.end()));
    for bad in ["", "1-1-1", &text[1..], &text[..text.len() - 1], &format!("{text}-0")] {
        assert_eq!(bad.parse::<Cursor>(), Err(BadCursor), "{bad}");
    }
}

#[test]
fn the_log_outlasts_restarts_and_its_files_stay_few() {
    let (folder, mut log) = (TempDir::new().unwrap(), FeedLog::new(7));
    let mut files = open(&folder).0;
    for round in 0..200 {
        log.complete = Some(round / 2..round);
        let count = log.entries().count().saturating_sub(1000);
        log.drop_oldest(count, log.start().count() + count as u64);
        add(&mut files, &mut log, round * 300..round * 300 + 300, round);
        assert!(files.update(&log).is_none() && file_count(&folder) <= 4);
        if round % 7 == 0 {
            let (reopened, read) = open(&folder);
            assert_eq!(read.as_ref(), Some(&log));
            files = reopened;
        }
    }
    let expired = CursorError::Expired { oldest_slot: 60_000 - 1300 };
    assert_eq!(log.after(FeedLog::new(7).start()).err(), Some(expired));
    assert_eq!(log.after(FeedLog::new(8).start()).err(), Some(CursorError::Unknown));
}

#[test]
fn a_log_that_was_cut_back_refuses_the_places_that_it_lost_even_with_the_same_entries() {
    let (folder, mut log) = (TempDir::new().unwrap(), FeedLog::new(7));
    let (mut files, path) = (open(&folder).0, folder.path().join("0.feed"));
    add(&mut files, &mut log, 0..5, 1);
    let (kept, backup) = (log.end(), fs::read(&path).unwrap());
    add(&mut files, &mut log, 5..9, 1);
    fs::write(&path, backup).unwrap();
    let (mut files, Some(mut restored)) = open(&folder) else { panic!("no log") };
    assert_eq!(restored.after(log.end()).err(), Some(CursorError::Unknown));
    add(&mut files, &mut restored, 5..12, 2);
    assert_eq!(restored.after(log.end()).err(), Some(CursorError::Unknown));
    assert!(restored.after(kept).unwrap().map(|it| it.0).eq((5..12).map(entry)));
}

#[test]
fn damage_leaves_a_prefix_of_the_log_or_no_log() {
    let (folder, mut log) = (TempDir::new().unwrap(), FeedLog::new(7));
    for first in [0, 4] {
        let mut files = open(&folder).0;
        add(&mut files, &mut log, first..first + 2, 1);
        add(&mut files, &mut log, first + 2..first + 4, 1);
    }
    for (name, has_prefix) in [("0.feed", false), ("1.feed", true)] {
        let path = folder.path().join(name);
        let intact = fs::read(&path).unwrap();
        for at in (0..intact.len()).step_by(11) {
            let mut damaged = intact.clone();
            damaged[at] ^= 1;
            fs::write(&path, damaged).unwrap();
            let read = open(&folder).1;
            assert_eq!(read.is_some(), has_prefix);
            assert!(read.is_none_or(|it| it.start() == log.start() && log.after(it.end()).is_ok()));
        }
        fs::write(&path, intact).unwrap();
    }
}

#[test]
fn files_that_go_under_a_running_node_are_written_again() {
    let (folder, mut log) = (TempDir::new().unwrap(), FeedLog::new(7));
    let mut files = open(&folder).0;
    add(&mut files, &mut log, 0..600, 1);
    fs::remove_file(folder.path().join("0.feed")).unwrap();
    log.push(entry(600), 1);
    assert!(files.write(files.update(&log).unwrap()).is_err());
    add(&mut files, &mut log, 601..602, 1);
    assert_eq!(files.sync().unwrap(), Some(log.end()));
    assert_eq!(open(&folder).1, Some(log));
}

#[test]
fn a_write_that_is_torn_between_its_frames_calls_no_further_slot_complete() {
    let (folder, mut log) = (TempDir::new().unwrap(), FeedLog::new(7));
    let (mut files, path) = (open(&folder).0, folder.path().join("0.feed"));
    log.complete = Some(3..10);
    add(&mut files, &mut log, 3..10, 1);
    log.complete = Some(3..400);
    add(&mut files, &mut log, 10..400, 1);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    let torn = open(&folder).1.unwrap();
    assert!((8..397).contains(&torn.entries().count()));
    assert_eq!(torn.complete, Some(3..10));
}
