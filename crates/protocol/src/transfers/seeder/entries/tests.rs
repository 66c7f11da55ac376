use super::*;
use crate::fixture::*;

/// One entry, and its lane-mates as monitors. The block's groups have 16 chunks.
struct Rig {
    world: World,
    entries: Entries,
    entry: PeerId,
    monitors: Vec<PeerId>,
}

impl Rig {
    fn new() -> Self {
        let world = World::linked(16);
        let mut monitors = world.members(world.far_lane());
        Self { entry: monitors.pop().unwrap(), monitors, world, entries: Entries::default() }
    }

    /// The entry was given a proof and so many of its chunks, which are now due.
    fn given(count: u16) -> Self {
        let mut rig = Self::new();
        rig.entries.give_proof(START, rig.entry, 0);
        rig.give(0..count);
        rig.world.wait(COPY_TIME);
        rig
    }

    fn give(&mut self, chunks: Range<u16>) {
        chunks.for_each(|index| self.entries.give_chunk(self.world.now(), self.entry, index));
    }

    fn hear_from(&mut self, monitor: PeerId, held: IndexSet) -> Vec<u16> {
        let World { cx, peers, .. } = &self.world;
        let layout = Layout::of(512 * 1408).unwrap();
        let contacts = [&self.monitors[..], &[self.entry]].concat();
        let testimony = Testimony { monitor, held: &held, sample: &contacts };
        let withheld =
            self.entries.hear(cx.now, testimony, contacts.iter().copied(), layout, &peers.links);
        self.entries.check_invariants();
        withheld
    }

    fn hear(&mut self, nth: usize, held: IndexSet) -> Vec<u16> {
        self.hear_from(self.monitors[nth], held)
    }

    fn is_accused(&self) -> bool {
        self.entries.is_accused(self.entry)
    }
}

#[test]
fn a_monitor_accuses_an_entry_if_it_has_less_than_half_of_its_chunks() {
    for held in 0..=10 {
        let mut rig = Rig::given(10);
        rig.monitors.truncate(1);
        let expected = if held < 5 { sorted(held as u16..10) } else { vec![] };
        assert_eq!((rig.hear(0, set(0..held)), rig.is_accused()), (expected, held < 5));
        assert_eq!(rig.hear(0, set(0..held)), [0; 0], "a chunk is taken back once");
    }
}

#[test]
fn a_monitor_that_is_behind_with_every_entry_accuses_only_those_from_which_it_has_far_less() {
    for (held, is_accused) in [(0, true), (1, true), (2, false), (4, false)] {
        let mut rig = Rig::given(10);
        rig.monitors.truncate(2);
        let other = rig.monitors[1];
        rig.entries.give_proof(START, other, 1);
        (16..26).for_each(|index| rig.entries.give_chunk(START, other, index));
        rig.hear(0, set(0..held).iter().chain(16..20).collect());
        assert_eq!(!rig.entries.entries[&rig.entry].accusers.is_empty(), is_accused);
        assert!(rig.entries.entries[&other].accusers.is_empty());
    }
}

#[test]
fn one_missing_chunk_or_the_word_of_the_entry_proves_nothing() {
    for count in 0..=2 {
        let mut rig = Rig::given(count);
        rig.monitors.truncate(1);
        rig.hear(0, set(0..0));
        rig.hear_from(rig.entry, set(0..9));
        assert_eq!(rig.is_accused(), count == 2);
    }
}

#[test]
fn a_chunk_is_due_only_after_both_round_trips_and_only_if_its_proof_was_to_be_had() {
    let mut rig = Rig::new();
    rig.monitors.truncate(1);
    rig.world.measure(rig.entry, ms(30));
    rig.world.measure(rig.monitors[0], ms(50));
    rig.give(0..4);
    rig.world.wait(NANO);
    rig.give(4..8);
    rig.world.wait(ms(80) + COPY_TIME - 2 * NANO);
    assert_eq!(rig.hear(0, set(15..16)), [0; 0]);
    rig.world.wait(NANO);
    assert_eq!(rig.hear(0, set(16..17)), [0; 0], "another entry may sit on the proof");
    assert_eq!(rig.hear(0, set(15..16)), [0, 1, 2, 3]);
}

#[test]
fn an_entry_is_accused_only_while_most_of_all_the_monitors_lack_its_chunks() {
    let mut rig = Rig::given(10);
    for _ in 0..3 {
        assert_eq!((rig.hear(0, set(0..0)), rig.is_accused()), (vec![], false));
    }
    assert_eq!((rig.hear(1, set(0..0)).len(), rig.is_accused()), (10, true));
    rig.hear(0, set(0..10));
    assert!(!rig.is_accused());
    assert!(!rig.entries.on_lost(rig.entry, 0), "it has gone back into the queue already");
}

#[test]
fn a_lost_chunk_counts_once_and_only_against_the_entry_that_was_given_it() {
    let mut rig = Rig::given(8);
    let Rig { entries, entry, monitors, .. } = &mut rig;
    (8..16).for_each(|index| entries.give_chunk(START, monitors[0], index));
    assert!((0..4).all(|index| entries.on_lost(*entry, index)));
    assert!(!entries.on_lost(*entry, 0) && !entries.on_lost(*entry, 8) && !entries.on_lost(ME, 8));
    assert_eq!(entries.count(*entry), 4);
    assert!(entries.has_chunk_in(*entry, 0..5) && !entries.has_chunk_in(*entry, 0..4));
    entries.check_invariants();
}

#[test]
fn an_entry_that_refuses_gives_back_everything_until_it_is_readmitted() {
    let mut rig = Rig::given(2);
    rig.give(2..5);
    let Rig { entries, entry, .. } = &mut rig;
    assert!(entries.has_proof(*entry, 0) && !entries.has_refused(*entry));
    assert_eq!(entries.on_refuse(*entry), [0, 1, 2, 3, 4]);
    assert!(
        entries.has_refused(*entry) && !entries.has_proof(*entry, 0) && entries.count(*entry) == 0
    );
    entries.readmit(*entry);
    assert!(!entries.has_refused(*entry));
}
