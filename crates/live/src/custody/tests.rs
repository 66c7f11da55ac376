use super::*;
use crate::fixture::*;

/// One block with k = 32, and its custody.
struct Disk {
    world: World,
    custody: Custody,
    block: Sample,
    id: BlockId,
}

impl Disk {
    fn new() -> Self {
        let block = Sample::new(SLOT, 32);
        Self { world: World::new(2), custody: Custody::new(0), id: block.id(), block }
    }

    fn holding(chunks: IndexSet) -> Self {
        let mut disk = Self::new();
        disk.custody.restore(&disk.block.header, chunks);
        disk
    }

    fn begin_save(&mut self, chunks: IndexSet) {
        let to_save = ToSave::FromBlock(self.block.encoded.clone(), chunks.clone());
        self.custody.save(&mut self.world.cx, Box::new(self.block.header), to_save);
        let outputs = self.world.effects().outputs;
        assert_eq!(pick!(outputs, Output::Save(_, saved) => saved.indexes()), [chunks]);
    }

    fn end_save(&mut self, result: Result<(), DiskError>) -> Effects {
        self.custody.on_saved(&mut self.world.cx, self.id, result, &self.world.config);
        self.custody.check_invariants(|id| id == self.id);
        self.world.effects()
    }

    fn save(&mut self, chunks: IndexSet) -> Effects {
        self.begin_save(chunks);
        self.end_save(Ok(()))
    }

    /// Says whether the read showed a loss.
    fn read(&mut self, asked: IndexSet, result: Result<IndexSet, DiskError>) -> bool {
        self.custody.load(&mut self.world.cx, self.id, asked.clone());
        let outputs = self.world.effects().outputs;
        assert_eq!(pick!(outputs, Output::Load(_, chunks) => chunks.clone()), [asked]);
        assert!(self.custody.is_loading(self.id.root));
        let result = result.map(|chunks| self.block.pieces(&chunks));
        self.custody.on_loaded(&mut self.world.cx, self.id, &result);
        assert!(!self.custody.is_loading(self.id.root));
        matches!(self.world.effects().signals[..], [Signal::CustodyLost(_)])
    }

    fn lose(&mut self, chunks: IndexSet) -> bool {
        self.custody.on_lost(&mut self.world.cx, self.id, &chunks);
        matches!(self.world.effects().signals[..], [Signal::CustodyLost(_)])
    }

    fn held(&self) -> IndexSet {
        self.custody.held(self.id).clone()
    }

    fn may_save(&self, is_partial: bool) -> bool {
        self.custody.may_save(self.world.now(), self.id, is_partial)
    }
}

fn receipts(effects: &Effects) -> Vec<Receipt> {
    pick!(effects.events(), Event::Custody(_, receipt) => (**receipt).clone())
}

#[test]
fn a_receipt_comes_only_after_the_sync_and_covers_all_that_is_held() {
    let mut disk = Disk::holding(set(0..4));
    disk.begin_save(set(4..9));
    assert_eq!(disk.held(), set(0..4));
    assert!(!disk.may_save(false), "there is one save at a time");
    let receipt = receipts(&disk.end_save(Ok(()))).remove(0);
    assert!(receipt.is_valid(&disk.world.config.chain, &disk.block.header));
    assert_eq!(receipt.chunks, set(0..9));
    assert!(disk.end_save(Ok(())).is_empty(), "an answer that nothing asked for");
}

#[test]
fn any_k_chunks_can_rebuild_but_only_the_first_k_count_for_a_certificate() {
    let mut disk = Disk::holding(set(1..32));
    assert!(!disk.custody.can_rebuild(disk.id));
    assert!(disk.save(set(40..41)).signals.is_empty());
    assert!(disk.custody.can_rebuild(disk.id) && !disk.custody.has_first_k(disk.id));
    assert!(matches!(disk.save(set(0..1)).signals[..], [Signal::KeptWhole(_)]));
}

#[test]
fn a_failed_save_signs_nothing_and_is_retried_ever_later_until_one_succeeds() {
    let mut disk = Disk::new();
    for failures in (0..40).chain(0..2) {
        if failures == 0 {
            disk.save(IndexSet::EMPTY);
        }
        disk.begin_save(set(0..32));
        assert!(disk.end_save(Err(DiskError)).is_empty() && disk.held().is_empty());
        disk.world.wait(FIRST_RETRY * 2u32.pow(failures.min(MAX_RETRY_DOUBLINGS)) - NANO);
        assert!(!disk.may_save(false));
        disk.world.wait(NANO);
        assert!(disk.may_save(false));
    }
    assert_eq!(disk.world.incidents(Incident::SaveFailed), 42);
}

#[test]
fn one_failed_save_that_nothing_follows_is_no_refusal() {
    let mut disk = Disk::new();
    for is_refusing in [false, true] {
        disk.begin_save(set(0..32));
        disk.end_save(Err(DiskError));
        disk.world.wait(2 * REFUSING_AFTER);
        assert_eq!(disk.custody.is_refusing(disk.world.cx.now), is_refusing);
    }
}

#[test]
fn a_dripped_block_gets_few_partial_saves_but_always_its_last() {
    let mut disk = Disk::new();
    for index in 0..MAX_PARTIAL_SAVES {
        assert!(disk.may_save(true));
        disk.save(set(index..index + 1));
    }
    assert!(!disk.may_save(true) && disk.may_save(false));
}

#[test]
fn what_a_read_leaves_out_is_lost_and_a_read_that_fails_proves_nothing() {
    let mut disk = Disk::holding(set(0..20));
    assert!(!disk.read(set(0..10), Err(DiskError)));
    assert!(!disk.read(set(0..10), Ok(set(0..30))));
    assert_eq!(disk.held(), set(0..20));
    assert_eq!(disk.world.incidents(Incident::LoadFailed), 1);
    assert!(disk.read(set(0..10), Ok(set(3..10))));
    assert_eq!(disk.held(), set(3..20));
    assert_eq!(disk.custody.readable(disk.id.root), set(3..20));
}

#[test]
fn chunks_in_doubt_are_not_claimed_until_a_read_finds_them() {
    let mut disk = Disk::holding(set(0..20));
    assert!(!disk.lose(IndexSet::EMPTY));
    assert!(disk.lose(set(10..30)));
    assert_eq!(disk.held(), set(0..10));
    assert_eq!(disk.custody.readable(disk.id.root), set(0..20));
    assert!(!disk.read(set(10..20), Ok(set(10..15))), "that loss was known");
    assert_eq!(disk.held(), set(0..15));
    assert_eq!(disk.custody.readable(disk.id.root), set(0..15));
}

#[test]
fn news_of_a_loss_that_overtakes_the_save_keeps_those_chunks_out_of_the_receipt() {
    let mut disk = Disk::new();
    disk.begin_save(set(0..32));
    disk.lose(set(0..2));
    assert_eq!(receipts(&disk.end_save(Ok(())))[0].chunks, set(2..32));
    disk.begin_save(set(0..2));
    disk.lose(set(0..2));
    assert!(disk.end_save(Ok(())).is_empty());
}

#[test]
fn pruning_forgets_earlier_slots_and_the_saves_under_way_for_them() {
    let mut disk = Disk::holding(set(0..4));
    disk.begin_save(set(4..8));
    for slot in [0, SLOT, SLOT + 1] {
        assert_eq!(disk.held(), set(0..4));
        disk.custody.prune(&mut disk.world.cx, slot, Vec::new());
    }
    let outputs = disk.world.effects().outputs;
    assert_eq!(pick!(outputs, Output::Delete { before, .. } => *before), [0, SLOT, SLOT + 1]);
    assert!(disk.end_save(Ok(())).is_empty() && disk.held().is_empty());
}

#[test]
fn saves_under_way_hold_bounded_memory_even_if_their_blocks_are_pruned() {
    let mut disk = Disk::new();
    let block_memory = 64 * disk.block.header.commitment.layout().chunk_bytes() as u64;
    let room = MIN_SAVING_BYTES.div_ceil(block_memory);
    let all = ToSave::FromBlock(disk.block.encoded.clone(), (0..1).into());
    let headers = (0..room + 5).map(|n| Header { slot: SLOT + n, ..disk.block.header });
    // They were all allowed at one moment.
    headers.for_each(|header| disk.custody.save(&mut disk.world.cx, header.into(), all.clone()));
    assert_eq!(disk.world.effects().outputs.len() as u64, room);
    disk.custody.prune(&mut disk.world.cx, SLOT + room, Vec::new());
    assert_eq!(disk.custody.queued_bytes(), room * block_memory);
    assert!(!disk.may_save(false));
    assert!(receipts(&disk.end_save(Ok(()))).is_empty());
    assert!(disk.may_save(false));
}

#[test]
fn a_disk_is_slow_until_it_has_done_all_its_saves() {
    let mut disk = Disk::new();
    let began = disk.world.now();
    let moment = Duration::from_millis(1);
    disk.begin_save((0..8).into());
    assert!(!disk.custody.is_busy(began + BUSY_AFTER) && !disk.custody.is_slow(began + SLOW_AFTER));
    assert!(disk.custody.is_busy(began + BUSY_AFTER + moment));
    let late = began + SLOW_AFTER + moment;
    assert!(disk.custody.is_slow(late));
    disk.end_save(Ok(()));
    assert!(!disk.custody.is_busy(late) && !disk.custody.is_slow(late));
}

#[test]
fn unsynced_chunks_are_served_and_reading_them_does_not_make_them_held() {
    let mut disk = Disk::holding(set(0..4));
    disk.custody.on_unsynced(disk.id, set(4..32));
    assert_eq!(disk.custody.held_of(disk.id.root), set(0..32));
    assert!(!disk.read(set(0..32), Ok(set(0..30))));
    assert_eq!((disk.held(), disk.custody.held_of(disk.id.root)), (set(0..4), set(0..30)));
    disk.lose(set(20..30));
    assert_eq!(disk.custody.readable(disk.id.root), set(0..20));
    assert_eq!(receipts(&disk.save(set(40..41)))[0].chunks.len(), 5);
}

#[test]
fn the_sum_of_a_root_with_many_slots_follows_every_change() {
    let mut world = World::new(2);
    let twin = |slot| header_by(PROPOSER, slot, 9, 0);
    let (id, World { cx, custody, .. }) = (twin(50).id(), &mut world);
    (1..50).for_each(|slot| custody.restore(&twin(slot), set(0..4)));
    assert_eq!(custody.held_of(id.root), set(0..4));
    custody.restore(&twin(50), set(4..8));
    assert_eq!((custody.held_of(id.root), custody.is_loading(id.root)), (set(0..8), false));
    custody.on_lost(cx, id, &set(6..8));
    assert_eq!([custody.held_of(id.root), custody.readable(id.root)], [set(0..6), set(0..8)]);
    custody.load(cx, id, set(0..8));
    assert!(custody.is_loading(id.root));
}

#[test]
fn a_read_that_a_loss_has_overtaken_does_not_make_unsynced_chunks_held() {
    let mut disk = Disk::holding(set(0..4));
    disk.custody.on_unsynced(disk.id, set(4..32));
    disk.custody.load(&mut disk.world.cx, disk.id, set(0..32));
    // That read succeeds. Another then fails, and its news comes first.
    disk.custody.on_lost(&mut disk.world.cx, disk.id, &set(0..32));
    let read = Ok(disk.block.pieces(&set(0..32)));
    disk.custody.on_loaded(&mut disk.world.cx, disk.id, &read);
    assert_eq!(disk.held(), set(0..4));
}
