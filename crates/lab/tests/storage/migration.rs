//! Directories of earlier formats. Earlier commits wrote those in `format-3` to `format-5`, which must never be made anew.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;
use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced};
use swell_protocol::custody::{DiskJob, DiskNews, Input, Promise};
use swell_protocol::{Claim, ClaimKey, Header, IndexSet, LinkRates, SecretKey, Slot};
use swell_store::{Disk, FORMAT_VERSION, GuardError};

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

/// The format that the first copy of the identity gives.
fn format_of(disk: &dyn Disk) -> u32 {
    let mut format = [0; 4];
    disk.open("identity").unwrap().read_at(8, &mut format).unwrap();
    u32::from_le_bytes(format)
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
        assert_eq!(
            format_of(&disk),
            FORMAT_VERSION,
            "an earlier release would take it for its own"
        );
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

/// The directories that need only a new identity. Real processes published the first block of each in slot 300, and
/// were supplied with the second. The last is the first, after a release of format 5 with a retention of 5,000 slots
/// had migrated it, and had been supplied with the second and the third block in slot 301.
const IN_PLACE: [&str; 3] =
    ["format-4/2e02cc78", "format-5/9ef0a9f2", "format-5/9ef0a9f2-from-2e02cc78"];

#[test]
fn a_directory_of_format_5_opens_whole_after_power_cuts_at_any_steps() {
    for (path, supplied, reached) in [(IN_PLACE[1], 2..3, 300), (IN_PLACE[2], 2..4, 301)] {
        for changes in 0.. {
            let mut is_finished = true;
            let tears = (0..12).map(|seed| Unsynced::Torn(1_000 * seed + changes));
            for (later, unsynced) in (0..).zip(tears.chain([Unsynced::Lost, Unsynced::Kept])) {
                let below = directory(path);
                let has_power = [changes, later].map(|changes| {
                    let disk = FaultyDisk::new(Arc::new(below.clone()), unsynced);
                    disk.cut_power_after(changes);
                    let store = open(&disk);
                    store.set_promise(retention(100));
                    _ = store.supply(302, &block(4).encoded);
                    disk.has_power()
                });
                is_finished &= has_power[0];
                let (store, published) = (open(&below), Block::of(300, block(1).encoded));
                assert!(store.held(published.root()).has_header(&published.header));
                for block in supplied.clone().chain([1]).map(block) {
                    assert!(block.load(&store).chunks.starts_with(&block.pieces(0..32).chunks));
                }
                for root in supplied.clone().map(|byte| block(byte).root()) {
                    assert_eq!(store.held(root).claims[&ClaimKey::Pinned].0.slot(), Some(reached));
                    assert!(store.heard().pins.iter().any(|it| it.1.commitment.root() == root));
                }
                assert_eq!((store.health(), store.heard().reached), (Ok(()), reached));
                assert_eq!(
                    (store.epochs().list().unwrap().len(), store.told()),
                    (1, Some(reached))
                );
                assert!(store.guard().record(300, block(2).root()).is_err());
                assert_eq!(format_of(&below), FORMAT_VERSION);
            }
            if is_finished {
                assert!(changes > 4, "the migration made only {changes} changes");
                break;
            }
        }
    }
}

#[test]
fn nothing_is_saved_until_the_new_identity_is_synced() {
    for (path, calls) in
        IN_PLACE.into_iter().flat_map(|it| [(it, &[Call::Write]), (it, &[Call::Sync])])
    {
        let disk = Failing::over(&directory(path));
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
        assert_eq!(format_of(&disk), FORMAT_VERSION);
    }
}

#[test]
fn nothing_is_saved_while_an_old_directorys_identity_is_unread_or_cannot_be_replaced() {
    for (path, fault) in
        IN_PLACE.into_iter().flat_map(|path| ["unread", "damaged", "missing"].map(|it| (path, it)))
    {
        let below = directory(path);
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
        assert_eq!(format_of(&disk), FORMAT_VERSION, "{fault}");
    }
}

fn retention(slots: u64) -> Promise {
    Promise { slots, time: Duration::from_secs(slots), is_timed: slots > 100, may_be_longer: false }
}

fn or_longer(slots: u64) -> Promise {
    Promise { may_be_longer: true, ..retention(slots) }
}

/// Starts with each of these retentions in turn. The last start renews a supply.
fn start_with(disk: &MemoryDisk, retentions: &[u64]) {
    for (nth, &slots) in retentions.iter().enumerate() {
        let store = open(disk);
        store.set_promise(retention(slots));
        store.write();
        if nth + 1 == retentions.len() {
            store.supply(301, &block(2).encoded).unwrap();
        }
    }
}

fn news_at_start(disk: &MemoryDisk) -> impl Iterator<Item = DiskNews> {
    let disk = Arc::new(disk.clone());
    let store = swell_store::Store::open(disk, &chain(), &crate::key(), Default::default());
    store.unwrap().take_news().into_iter().filter_map(|input| match input {
        swell_protocol::Input::Custody(Input::Disk(news)) => Some(news),
        _ => None,
    })
}

/// The retention of each claim, by root.
fn retentions(disk: &MemoryDisk) -> BTreeMap<Root, Vec<Promise>> {
    let of_root = |news| match news {
        DiskNews::Promised(root, claims) => Some((root, claims.iter().map(|it| it.1).collect())),
        _ => None,
    };
    news_at_start(disk).filter_map(of_root).collect()
}

fn assert_all_have(disk: &MemoryDisk, expected: Promise) {
    let found = Vec::from_iter(retentions(disk).into_values().flatten());
    assert!(found.len() >= 2 && found.iter().all(|&it| it == expected), "{found:?}");
}

#[test]
fn old_claims_keep_the_retention_under_which_they_were_migrated() {
    for disk in [written_by("02005d91"), directory(IN_PLACE[0])] {
        start_with(&disk, &[5000, 100]);
        assert_all_have(&disk, or_longer(5000));
    }
}

/// These directories have so few blocks that they would be the same under any retention.
#[test]
fn old_claims_outlast_a_retention_that_the_first_start_lowers() {
    for disk in [written_by("1192605"), written_by("02005d91"), directory(IN_PLACE[0])] {
        start_with(&disk, &[100]);
        assert_all_have(&disk, or_longer(100));
    }
}

#[test]
fn only_the_claims_of_formats_3_and_4_may_have_had_a_longer_retention() {
    for (path, are_old) in [(IN_PLACE[1], [false; 3]), (IN_PLACE[2], [true, true, false])] {
        let disk = directory(path);
        let store = open(&disk);
        store.set_promise(retention(100));
        store.supply(302, &block(3).encoded).unwrap();
        drop(store);
        let found = retentions(&disk);
        let found = [1, 2, 3].map(|byte| found[&block(byte).root()][0]);
        assert_eq!(found.map(|it| it.may_be_longer), are_old, "{path}");
        assert_eq!(found[..2].iter().map(|it| it.slots).min(), Some(5004), "{path}");
    }
}

#[test]
fn an_old_claim_that_is_copied_out_of_its_segment_stays_old() {
    let disk = written_by("02005d91");
    let before = files(&disk, ".custody");
    let store = open(&disk);
    store.set_promise(retention(100));
    for byte in [1, 2, 4] {
        let root = block(byte).root();
        store.perform(DiskJob::Delete(root, store.held(root).claims.into_keys().collect()));
    }
    let dated = Claim::Fetched { header: None, slot: Some(9) };
    store.claim(block(3).header.commitment, dated, block(3).pieces(0..0).into()).unwrap();
    (0..4).for_each(|_| store.pass(1));
    drop(store);
    assert!(before.iter().all(|name| disk.open(name).is_err()), "nothing was compacted");
    assert_eq!(retentions(&disk), [(block(3).root(), vec![or_longer(100)])].into());
}

/// A slot that had expired under a shorter retention is *missing* under a raised one, which is true of this node.
/// To call it expired could be wrong, since a directory does not show why it lacks a slot.
#[test]
fn a_migration_takes_no_slot_for_deleted_and_owes_no_more_than_its_own_retention() {
    let restarted = Vec::from_iter((0..30).map(|nth| Vec::from_iter(1 + 10 * nth..11 + 10 * nth)));
    let histories = [
        (100, vec![Vec::from_iter((1..1000).step_by(90))], 1000),
        (100, vec![Vec::from_iter(1..=180)], 1000),
        (200, vec![Vec::from_iter(190..205)], 100),
        (20_000, vec![Vec::from_iter(20..50)], 100),
        (1000, restarted, 1000),
    ];
    for (earlier, processes, own) in histories {
        let disk = MemoryDisk::default();
        for slots in processes {
            let options = swell_store::Options { retained_slots: earlier, ..Default::default() };
            let store = Store::open(Arc::new(disk.clone()), &chain(), &crate::key(), options);
            let store = store.unwrap();
            for block in slots.into_iter().map(|slot| Block::new(slot, 100)) {
                store.save(&block.header, block.pieces(0..1)).unwrap();
                store.prune(block.header.slot.saturating_sub(earlier + 4));
            }
        }
        // Earlier formats did not note their deletions.
        _ = disk.remove("slots");
        start_with(&disk, &[own]);
        assert!(retentions(&disk).into_values().flatten().all(|it| it.slots == own));
        assert!(!news_at_start(&disk).any(|it| matches!(it, DiskNews::DeletedBefore(_))));
    }
}
