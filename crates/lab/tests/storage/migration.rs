//! Directories of earlier formats. Earlier commits wrote those in `format-3` and `format-4`, which must never be made anew.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;
use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced};
use swell_protocol::{Claim, Header, IndexSet, LinkRates, SecretKey, Slot};
use swell_store::{Disk, GuardError};

use crate::failures::{Call, Failing};
use crate::rig::Held;
use crate::{Block, Store, chain, files, open};

fn written_by(commit: &str) -> MemoryDisk {
    directory(&format!("format-3/{commit}"))
}

fn directory(path: &str) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/storage").join(path);
    for entry in folder.read_dir().unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &std::fs::read(entry.path()).unwrap()).unwrap();
    }
    disk
}

#[test]
fn a_directory_of_commit_702784d_opens_with_all_that_it_held() {
    let disk = written_by("702784d");
    let (blocks, other) =
        ([1, 2, 30].map(|slot| Block::new(slot, 3_000)), Root::from_bytes([9; 32]));
    for next in [31, 32] {
        let store = open(&disk);
        assert_eq!((store.health(), store.heard().ledger.len()), (Ok(()), blocks.len()));
        for block in &blocks {
            let held = store.held(block.root());
            assert!(
                held.has_header(&block.header) && held.chunks == (0..32).chain(40..44).collect()
            );
            assert_eq!(block.load(&store), block.pieces((0..32).chain(40..44)));
            let refusal = store.guard().record(block.header.slot, other);
            assert!(
                matches!(refusal, Err(GuardError::AlreadySigned(_, root)) if root == block.root())
            );
        }
        assert_eq!(store.epochs().list().unwrap(), [b"a validator set"]);
        assert_eq!(store.remembered(), Some(LinkRates { up: 1e6, down: 2e6 }));
        store.reserve(next).unwrap();
    }
}

#[test]
fn its_guard_goes_on_after_a_full_disk_and_with_a_lost_copy() {
    for (is_full, lost) in [(true, 0), (true, 4096), (false, 0), (false, 4096)] {
        let disk = written_by("702784d");
        if is_full {
            // The file has three pages, and must grow to five.
            disk.set_capacity(disk.used_bytes());
            assert!(matches!(open(&disk).reserve(40), Err(GuardError::Io(_))));
            disk.set_capacity(u64::MAX);
        }
        for slot in 31..35 {
            disk.open("guard").unwrap().write_at(lost, &[0xff; 100]).unwrap();
            let store = open(&disk);
            assert!(slot == 31 || store.reserve(slot - 1).is_err());
            store.reserve(slot).unwrap();
        }
    }
}

#[test]
fn pages_that_it_left_behind_in_a_later_guard_do_not_stand_in_for_its_own() {
    // A later build made the guard, and 702784d then signed for slot 30.
    let (disk, first, mut stale) = (written_by("702784d"), MemoryDisk::default(), [0; 2 * 4096]);
    drop(open(&first));
    first.open("guard").unwrap().read_at(3 * 4096, &mut stale).unwrap();
    let guard = disk.open("guard").unwrap();
    guard.write_at(3 * 4096, &stale).unwrap();
    guard.write_at(0, &[0xff; 3 * 4096]).unwrap();
    assert!(open(&disk).reserve(30).is_err());
}

fn block(byte: u8) -> Block {
    Block::of(1, Arc::new(swell_codec::encode(vec![byte; 100].into()).unwrap()))
}

fn anothers(byte: u8, slot: Slot) -> Header {
    Header::sign(&chain(), &SecretKey::from_bytes([2; 32]), slot, block(byte).header.commitment)
}

/// Each block of the two later directories, with its number of chunks, its age in seconds and its claims. The first
/// was published twice, the second supplied, the third fetched, and the fourth fetched before its header came.
fn contents() -> [(Block, u32, u64, Vec<Claim>); 4] {
    let published = |header| Claim::Published { header };
    let fetched = Claim::Fetched { header: None, slot: None };
    [
        (block(1), 40, 90, vec![published(block(1).header), published(anothers(1, 2))]),
        (block(2), 32, 90, vec![Claim::Pinned { slot: None, floor: 3, takes_room: true }]),
        (block(3), 33, 30, vec![fetched.clone()]),
        (block(4), 33, 30, vec![fetched, published(anothers(4, 6))]),
    ]
}

/// The ages and the told slot are hints, which a power cut may take.
fn assert_is_whole(store: &Store, has_hints: bool) {
    assert_eq!((store.health(), store.heard().ledger.len()), (Ok(()), 4));
    for (block, count, age_s, claims) in contents() {
        let held = store.held(block.root());
        let age = Duration::from_secs(if has_hints { age_s } else { age_s.min(held.ages_s()[0]) });
        let claims = BTreeMap::from_iter(claims.into_iter().map(|it| (it.key(), (it, age))));
        assert_eq!(held, Held { claims, chunks: (0..count).into(), unsynced: IndexSet::EMPTY });
        assert_eq!(block.load(store), block.pieces(0..count));
    }
    assert!(
        store.heard().spans.contains(&[anothers(3, 4); 2]),
        "a header that was set aside is lost"
    );
    let refusal = store.guard().record(1, block(2).root());
    assert!(matches!(refusal, Err(GuardError::AlreadySigned(_, root)) if root == block(1).root()));
    assert_eq!(store.epochs().list().unwrap(), [b"a validator set"]);
    assert_eq!(store.heard().reached, 7, "a replay would date pins early");
    assert!(store.told() == Some(7) || (!has_hints && store.told().is_none()));
}

#[test]
fn a_directory_migrates_whole_and_needs_no_room_for_a_copy() {
    for commit in ["1192605", "02005d91"] {
        let disk = written_by(commit);
        disk.set_capacity(disk.used_bytes() + 3 * 4096);
        for _ in 0..2 {
            assert_is_whole(&open(&disk), true);
        }
        for obsolete in ["aside", "refilled", ".next"] {
            assert_eq!(files(&disk, obsolete), [""; 0]);
        }
        let mut format = [0; 4];
        disk.open("identity").unwrap().read_at(8, &mut format).unwrap();
        assert_eq!(u32::from_le_bytes(format), 5, "an earlier release would take it for its own");
    }
    let store = open(&written_by("02005d91"));
    assert!(store.heard().spans.contains(&[anothers(1, 2); 2]));
    assert_eq!(store.heard().tombstones, [block(9).root()]);
}

#[test]
fn a_full_disk_opens_whole_and_finishes_its_migration_later() {
    for commit in ["1192605", "02005d91"] {
        let disk = written_by(commit);
        for capacity in [disk.used_bytes(), u64::MAX] {
            disk.set_capacity(capacity);
            assert_is_whole(&open(&disk), false);
        }
        assert_eq!(files(&disk, "aside"), [""; 0]);
    }
}

#[test]
fn no_two_power_cuts_in_a_migration_lose_anything() {
    for commit in ["1192605", "02005d91"] {
        for changes in 0.. {
            let mut is_finished = true;
            let tears = (0..24).map(|seed| Unsynced::Torn(1_000 * seed + changes));
            for (later, unsynced) in (0..).zip(tears.chain([Unsynced::Lost, Unsynced::Kept])) {
                let below = written_by(commit);
                let has_power = [changes, later].map(|changes| {
                    let disk = FaultyDisk::new(Arc::new(below.clone()), unsynced);
                    disk.cut_power_after(changes);
                    drop(Store::open(
                        Arc::new(disk.clone()),
                        &chain(),
                        &crate::key(),
                        Default::default(),
                    ));
                    disk.has_power()
                });
                is_finished &= has_power[0];
                assert_is_whole(&open(&below), false);
            }
            if is_finished {
                assert!(changes > 12, "the migration made only {changes} changes");
                break;
            }
        }
    }
}

#[test]
fn the_old_segments_expire_like_any_others() {
    let disk = written_by("702784d");
    let store = open(&disk);
    store.prune(31);
    assert_eq!(files(&disk, ".custody"), [""; 0]);
}

#[test]
fn a_record_of_rounds_is_kept_only_if_the_release_that_wrote_it_was_the_last_to_run() {
    for (commit, is_kept) in [("702784d", false), ("1192605", false), ("02005d91", true)] {
        let disk = written_by(commit);
        disk.create("rounds").unwrap();
        (0..2).for_each(|_| drop(open(&disk)));
        assert_eq!(disk.open("rounds").is_ok(), is_kept, "{commit}");
    }
}

/// A real process published the first block in slot 300, and was supplied with the second.
#[test]
fn a_directory_of_format_4_opens_whole_also_after_a_power_cut() {
    let pin = Claim::Pinned { slot: Some(300), floor: 0, takes_room: false };
    for changes in 0..8 {
        let below = directory("format-4/2e02cc78");
        below.create("rounds").unwrap();
        let disk = FaultyDisk::new(Arc::new(below.clone()), Unsynced::Torn(changes));
        disk.cut_power_after(changes);
        drop((open(&disk), disk));
        let store = open(&below);
        let claims =
            [Claim::Published { header: Block::of(300, block(1).encoded).header }, pin.clone()];
        for (block, claim) in [block(1), block(2)].into_iter().zip(claims) {
            let (found, age) = store.held(block.root()).claims[&claim.key()].clone();
            assert!(found == claim && (1..5).contains(&age.as_secs()), "{found:?}, {age:?}");
            assert!(block.load(&store).chunks.starts_with(&block.pieces(0..32).chunks));
        }
        assert_eq!((store.health(), store.heard().reached), (Ok(()), 300));
        assert!(
            store.guard().record(300, block(2).root()).is_err() && below.open("rounds").is_ok()
        );
    }
}

#[test]
fn nothing_is_saved_until_the_new_identity_is_synced() {
    for calls in [&[Call::Write], &[Call::Sync]] {
        let disk = Failing::over(&directory("format-4/2e02cc78"));
        let before = files(&disk, "");
        disk.fail(calls, "identity", 0..usize::MAX);
        let store = open(&disk);
        store.retry();
        assert!(store.supply(301, &block(3).encoded).is_err() && store.health().is_err());
        assert_eq!(files(&disk, ""), before);
        assert!(block(2).load(&store).chunks.starts_with(&block(2).pieces(0..32).chunks));

        disk.recover();
        store.retry();
        assert_eq!((store.health(), store.supply(301, &block(3).encoded)), (Ok(()), Ok(())));
        store.reserve(301).unwrap();
        let mut format = [0; 4];
        disk.open("identity").unwrap().read_at(8, &mut format).unwrap();
        assert_eq!(u32::from_le_bytes(format), 5);
    }
}

#[test]
fn nothing_is_saved_while_an_old_directorys_identity_is_unread_or_cannot_be_replaced() {
    for fault in ["unread", "damaged", "missing"] {
        let below = directory("format-4/2e02cc78");
        match fault {
            "damaged" => below.open("identity").unwrap().write_at(0, &[0; 8192]).unwrap(),
            "missing" => below.remove("identity").unwrap(),
            _ => {}
        }
        let disk = Failing::over(&below);
        let before = files(&disk, ".custody");
        let calls = if fault == "unread" { &[Call::Read] } else { &[Call::Write] };
        disk.fail(calls, "identity", 0..usize::MAX);
        let store = open(&disk);
        store.retry();
        assert!(store.supply(301, &block(3).encoded).is_err(), "{fault}");
        assert!(store.health().is_err() && files(&disk, ".custody") == before, "{fault}");
        assert!(block(2).load(&store).chunks.starts_with(&block(2).pieces(0..32).chunks));

        disk.recover();
        store.retry();
        assert_eq!((store.health(), store.supply(301, &block(3).encoded)), (Ok(()), Ok(())));
        let mut format = [0; 4];
        disk.open("identity").unwrap().read_at(8, &mut format).unwrap();
        assert_eq!(u32::from_le_bytes(format), 5, "{fault}");
    }
}

/// The retentions of a directory's claims, in slots, after starts with these. The last start renews a supply.
fn retentions_after(disk: MemoryDisk, starts: &[u64]) -> Vec<u64> {
    use swell_protocol::custody::{DiskNews, Input, Promise};
    for (nth, &slots) in starts.iter().enumerate() {
        let store = open(&disk);
        store.set_promise(Promise {
            slots,
            time: Duration::from_secs(slots),
            is_timed: slots > 100,
        });
        store.write();
        if nth + 1 == starts.len() {
            store.supply(301, &block(2).encoded).unwrap();
        }
    }
    let store =
        swell_store::Store::open(Arc::new(disk), &chain(), &crate::key(), Default::default());
    let mut retentions = Vec::new();
    for news in store.unwrap().take_news() {
        if let swell_protocol::Input::Custody(Input::Disk(DiskNews::Promised(_, claims))) = news {
            for (_, Promise { slots, time, is_timed }, _) in claims {
                assert_eq!((time.as_secs(), is_timed), (slots, slots > 100));
                retentions.push(slots);
            }
        }
    }
    retentions
}

#[test]
fn old_claims_keep_the_retention_under_which_they_were_migrated() {
    for disk in [written_by("02005d91"), directory("format-4/2e02cc78")] {
        let retentions = retentions_after(disk, &[5000, 100]);
        assert!(retentions.len() >= 2 && retentions.iter().all(|&slots| slots == 5000));
    }
}

/// What the first start with a retention of `own` makes of claims with none, which were saved under `earlier` in these
/// slots: their retention, also after a restart, and the slot before which all have expired.
fn after_upgrade(earlier: u64, processes: &[Vec<Slot>], own: u64) -> (u64, Slot) {
    after_overruns(earlier, &Vec::from_iter(processes.iter().map(|it| (earlier, it.clone()))), own)
}

/// Each process fills its segments as under a retention of its own.
fn after_overruns(earlier: u64, processes: &[(u64, Vec<Slot>)], own: u64) -> (u64, Slot) {
    use swell_protocol::custody::{DiskNews, Input, Promise};
    let options = |retained_slots| swell_store::Options { retained_slots, ..Default::default() };
    let (disk, mut outcomes) = (MemoryDisk::default(), Vec::new());
    for (width, slots) in processes {
        let store = Store::open(Arc::new(disk.clone()), &chain(), &crate::key(), options(*width));
        let store = store.unwrap();
        for &slot in slots {
            let block = Block::new(slot, 100);
            store.save(&block.header, block.pieces(0..1)).unwrap();
            store.prune(slot.saturating_sub(earlier + 4));
        }
    }
    // Earlier formats did not note their deletions.
    _ = disk.remove("slots");
    for _ in 0..2 {
        let disk = Arc::new(disk.clone());
        let store = swell_store::Store::open(disk, &chain(), &crate::key(), options(own)).unwrap();
        store.set_promise(Promise { slots: own, time: Duration::from_secs(own), is_timed: false });
        let (mut slots, mut deleted_before) = (u64::MAX, 0);
        for news in store.take_news() {
            match news {
                swell_protocol::Input::Custody(Input::Disk(DiskNews::Promised(_, claims))) => {
                    slots = claims.iter().map(|it| it.1.slots).fold(slots, u64::min);
                }
                swell_protocol::Input::Custody(Input::Disk(DiskNews::DeletedBefore(slot))) => {
                    deleted_before = slot;
                }
                _ => {}
            }
        }
        store.run(swell_store::Queue::Write);
        outcomes.push((slots.max(own), deleted_before));
    }
    assert_eq!(outcomes[0], outcomes[1]);
    outcomes[0]
}

#[test]
fn old_claims_keep_a_longer_retention_that_their_segments_show() {
    assert_eq!(after_upgrade(1000, &[Vec::from_iter(1..50)], 100), (20_000, 0));
    assert_eq!(after_upgrade(200, &[Vec::from_iter(190..230)], 100), (299, 0));
    let restarted = [1..88, 89..300].map(Vec::from_iter);
    assert_eq!(after_upgrade(1000, &restarted, 100), (1099, 0));
    assert_eq!(after_upgrade(250, &[Vec::from_iter(1..300)], 100), (299, 0));
    assert_eq!(after_upgrade(1000, &[Vec::from_iter((1..1200).step_by(5))], 900), (1099, 0));
}

#[test]
fn slots_that_had_expired_under_a_shorter_retention_stay_expired() {
    let (slots, deleted_before) = after_upgrade(100, &[Vec::from_iter(1..=180)], 1000);
    assert!(slots == 1000 && (72..=80).contains(&deleted_before), "{deleted_before}");
}

#[test]
fn a_segment_that_was_overrun_shows_no_longer_retention() {
    for [before, overrun, after] in
        [[1..20, 20..50, 50..52], [1..5, 5..40, 40..60], [1..30, 30..200, 200..202]]
    {
        let processes = [(100, before), (20_000, overrun), (100, after)];
        let processes = processes.map(|(width, slots)| (width, Vec::from_iter(slots)));
        assert_eq!(after_overruns(100, &processes, 100), (100, 0));
    }
}

#[test]
fn frequent_restarts_expire_no_slot_that_the_directory_still_has() {
    for (first, last) in [(1, 400), (700, 1100), (1, 1400)] {
        let slots = Vec::from_iter(first..last);
        let processes = Vec::from_iter(slots.chunks(16).map(<[Slot]>::to_vec));
        let (slots, deleted_before) = after_upgrade(1000, &processes, 1000);
        assert!(slots == 1000 && deleted_before <= last.saturating_sub(1000), "{deleted_before}");
    }
}

#[test]
fn gaps_restarts_and_repairs_show_no_other_retention() {
    let histories = [
        vec![Vec::from_iter(1..500)],
        vec![Vec::from_iter((1..2000).step_by(30))],
        vec![Vec::from_iter(1..60), Vec::from_iter([140].into_iter().chain(60..160))],
        vec![Vec::from_iter([1].into_iter().chain(640..700))],
        Vec::from_iter((0..30).map(|nth| Vec::from_iter(1 + 10 * nth..11 + 10 * nth))),
    ];
    for (nth, processes) in histories.iter().enumerate() {
        for retention in [100, 150, 400] {
            let (slots, deleted_before) = after_upgrade(retention, processes, retention);
            assert_eq!((slots, deleted_before), (retention, 0), "history {nth}");
        }
    }
}

/// The directory has so few blocks that it would be the same under a retention of 5,000 slots.
#[test]
#[should_panic(expected = "nothing shows the earlier retention")]
fn known_issue_upgrade_retention_old_claims_outlast_one_that_the_first_start_lowers() {
    let retentions = retentions_after(directory("format-4/2e02cc78"), &[100]);
    assert!(retentions.iter().all(|&slots| slots >= 5000), "nothing shows the earlier retention");
}

/// A chain with so few blocks has a segment for each under either retention, and its deleted ones leave no slot.
#[test]
#[should_panic(expected = "nothing shows the earlier retention")]
fn known_issue_upgrade_retention_slots_stay_expired_under_one_that_the_first_start_raises() {
    let (_, deleted_before) = after_upgrade(100, &[Vec::from_iter((1..1000).step_by(90))], 1000);
    assert!(deleted_before > 800, "nothing shows the earlier retention");
}

/// One wide segment shows that the retention was longer, and not by how much.
#[test]
#[should_panic(expected = "it takes the longest")]
fn known_issue_upgrade_retention_a_young_disk_keeps_old_claims_no_longer_than_its_peers() {
    let (slots, _) = after_upgrade(200, &[Vec::from_iter(190..205)], 100);
    assert!(slots < 300, "it takes the longest");
}
