use super::answers::{MAX_LAST, MAX_OTHERS};
use super::*;
use crate::Header;
use crate::fixture::*;

struct Rig {
    world: World,
    sync: Sync,
}

impl Rig {
    fn new(size: u32) -> Self {
        Self { world: World::linked(size), sync: Sync::new(START, SLOT, &config(ME)) }
    }

    fn synced() -> Self {
        let mut rig = Self::new(40);
        for peer in rig.ask() {
            rig.hear(peer, SLOT, true);
        }
        assert!(rig.sync.is_synced);
        rig
    }

    fn tend(&mut self) -> Vec<(PeerId, Message)> {
        let World { cx, catalog, peers, .. } = &mut self.world;
        self.sync.review(cx.now, catalog, peers);
        self.sync.tend(cx, |_| false, catalog, peers);
        self.sync.check_invariants(peers);
        self.world.sent()
    }

    fn ask(&mut self) -> Vec<PeerId> {
        self.tend().into_iter().map(|(peer, _)| peer).collect()
    }

    fn hear(&mut self, peer: PeerId, slot: Slot, has_blocks: bool) {
        let World { cx, catalog, peers, .. } = &self.world;
        self.sync.on_synced(cx.now, (peer, true), (slot, has_blocks), &peers.members);
        self.sync.review(cx.now, catalog, peers);
    }
}

#[test]
fn a_starting_node_asks_for_its_own_headers_and_is_cleared_by_a_few_informed_peers() {
    let mut rig = Rig::new(40);
    let asked = pick!(rig.tend(), (peer, Message::Sync { own: true, .. }) => *peer);
    assert_eq!(asked.len(), INFORMED_ANSWERS);
    for volunteer in (1..40).map(PeerId).filter(|peer| !asked.contains(peer)) {
        rig.hear(volunteer, SLOT, true);
    }
    for (answers, &peer) in asked.iter().enumerate() {
        assert!(!rig.sync.is_synced);
        let further = rig.ask();
        assert_eq!(further.len(), INFORMED_ANSWERS - answers);
        assert!(further.iter().all(|peer| !asked.contains(peer)));
        rig.hear(peer, SLOT, true);
        rig.hear(peer, SLOT, true);
    }
    assert!(rig.sync.is_synced);
}

#[test]
fn peers_that_know_of_no_block_clear_a_node_only_if_they_are_many_or_all() {
    for (size, needed) in [(40, ANY_ANSWERS), (6, 5)] {
        let mut rig = Rig::new(size);
        for peer in rig.ask() {
            rig.hear(peer, SLOT, false);
        }
        let further = rig.ask();
        assert_eq!(further.len(), needed - INFORMED_ANSWERS);
        for peer in further {
            assert!(!rig.sync.is_synced);
            rig.hear(peer, SLOT, false);
        }
        assert!(rig.sync.is_synced);
    }
}

#[test]
fn after_a_while_one_answer_will_do_but_never_none() {
    let mut rig = Rig::new(40);
    let peer = rig.ask()[0];
    rig.world.wait(PATIENCE);
    rig.hear(peer, SLOT, true);
    assert!(!rig.sync.is_synced);
    rig.world.wait(NANO);
    rig.tend();
    assert!(rig.sync.is_synced);

    let mut rig = Rig::new(2);
    rig.world.wait(PATIENCE * 100);
    assert_eq!([rig.ask(), rig.ask()], [vec![PeerId(1)], vec![]]);
    assert!(!rig.sync.is_synced);
    rig.sync.on_link_down(PeerId(1));
    assert_eq!(rig.ask(), [PeerId(1)], "the question went with the old connection");
}

#[test]
fn while_no_peer_knows_of_a_block_it_waits_for_as_long_as_answers_come() {
    let mut rig = Rig::new(40);
    for peer in rig.ask() {
        rig.world.wait(PATIENCE);
        rig.tend();
        rig.hear(peer, SLOT, false);
        assert!(!rig.sync.is_synced);
    }
    rig.world.wait(PATIENCE + NANO);
    rig.tend();
    assert!(rig.sync.is_synced);
}

#[test]
fn a_synced_node_tells_one_peer_now_and_then_which_slots_it_has_if_no_block_flows() {
    let mut rig = Rig::synced();
    let first = rig.world.peers.members.oldest_slot();
    for slot in [first - 1, first, first + 5, first + SPAN - 1, first + SPAN] {
        rig.world.know(header(slot));
    }
    rig.world.know(header_by(PeerId(2), first + 6, 9, 0));
    rig.world.wait(SYNC_GAP - NANO);
    assert_eq!(rig.tend(), []);
    rig.world.wait(NANO);
    let known = [0, 5, SPAN as u32 - 1].into_iter().collect();
    let said = pick!(rig.tend(), (_, message) => message.clone());
    assert_eq!(said, [Message::Sync { first, known, own: false }]);
}

#[test]
#[should_panic(expected = "it keeps the slots of over eight peers")]
fn known_issue_n_bounds9_a_node_keeps_the_slots_of_few_peers() {
    let mut rig = Rig::synced();
    for peer in (1..40).map(PeerId) {
        rig.sync.asked.insert(peer, false);
        rig.hear(peer, SLOT, true);
    }
    rig.tend();
    assert!(rig.sync.witnesses.words.len() <= 8, "it keeps the slots of over eight peers");
}

#[test]
fn a_node_is_behind_only_if_over_a_third_of_the_stake_is_beyond_its_live_slots() {
    let mut rig = Rig::synced();
    let last_live = *rig.world.peers.members.live_slots().end();
    let mut hear = |peer: usize, slot| {
        rig.sync.asked.insert(PeerId(peer as u32), false);
        rig.hear(PeerId(peer as u32), slot, true);
        rig.sync.is_behind(&rig.world.peers)
    };
    assert!(!(1..40).any(|peer| hear(peer, last_live)));
    assert!(!(1..30).any(|_| hear(1, Slot::MAX)), "one peer counts once");
    let needed = (1..30).find(|&peer| hear(peer, last_live + 1));
    assert_eq!(needed, Some(40 / 3 + 1));
    assert!(!Sync::new(START, SLOT, &config(ME)).is_behind(&rig.world.peers));
}

#[test]
fn a_node_may_have_published_until_a_header_has_had_time_to_come_back() {
    let may_have = |sync: &Sync, slot, slots_follow_clock, after| {
        let config = Config { slots_follow_clock, ..config(ME) };
        let world = World::with(config, epoch(validators(0..4)), slot);
        sync.may_have_published(START + after, ms(6000), &world.config, &world.peers)
    };
    let synced = Rig::synced().sync;
    assert!(may_have(&synced, MY_SLOT, true, HEADER_TIME - NANO));
    assert!(!may_have(&synced, MY_SLOT, true, HEADER_TIME));
    let unsynced = Sync::new(START, SLOT, &config(ME));
    assert!(may_have(&unsynced, MY_SLOT, true, HEADER_TIME));
    assert!(!may_have(&unsynced, SLOT, true, HEADER_TIME));
    assert!(may_have(&unsynced, SLOT, false, HEADER_TIME), "the chain may not have told the slot");
}

#[test]
fn waiting_does_not_show_that_a_node_has_not_published() {
    let mut rig = Rig::new(4);
    rig.world.config.slots_follow_clock = false;
    let peer = rig.ask()[0];
    rig.hear(peer, SLOT, false);
    rig.world.wait(PATIENCE + NANO);
    rig.tend();
    let World { config, peers, cx, .. } = &rig.world;
    assert!(rig.sync.is_synced && rig.sync.may_have_published(cx.now, ms(6000), config, peers));
}

#[test]
fn a_node_has_not_published_if_its_first_few_peers_know_of_no_block_at_all() {
    let mut rig = Rig::new(40);
    rig.world.config.slots_follow_clock = false;
    let mut may_have_after = |has_blocks| {
        let peer = PeerId(1 + rig.sync.answered.len() as u32);
        rig.sync.asked.insert(peer, true);
        rig.hear(peer, SLOT, has_blocks);
        assert!(!rig.sync.is_synced, "it still may not sign");
        let World { config, peers, .. } = &rig.world;
        rig.sync.may_have_published(START + HEADER_TIME, ms(6000), config, peers)
    };
    assert!((1..INFORMED_ANSWERS).all(|_| may_have_after(false)));
    assert!(!may_have_after(false));
    assert!(may_have_after(true));
}

#[test]
fn an_answer_has_the_slots_that_the_peer_lacks_and_if_asked_all_that_it_signed() {
    let mut world = World::new(4);
    let peer = PeerId(2);
    let answer = |world: &mut World, first, own| {
        Answers::new(None).on_sync(
            &mut world.cx,
            peer,
            (first, &set(0..2), own),
            &world.catalog,
            &world.peers,
        );
        let mut sent = world.sent();
        let Some((_, Message::Synced { slot: SLOT, has_blocks })) = sent.pop() else { panic!() };
        let batches = pick!(sent, (_, Message::Headers(batch)) => batch.clone());
        assert!(batches.iter().all(|batch| batch.len() <= Message::MAX_BATCH));
        (batches.concat().iter().map(|header| header.slot).collect::<Vec<_>>(), has_blocks)
    };
    assert_eq!(answer(&mut world, 0, true), (vec![], false));
    for slot in (9..25).chain([10 + SPAN]) {
        world.know(header(slot));
    }
    world.know(header_by(peer, 30, 9, 0));
    assert_eq!(answer(&mut world, 10, false), (sorted(12..25), true));
    assert_eq!(answer(&mut world, Slot::MAX, true), (vec![30], true));
}

#[test]
fn a_header_from_beyond_the_live_slots_is_no_word_on_the_slot_but_has_its_sender_asked_for_one() {
    let mut rig = Rig::new(7);
    let peers = rig.ask();
    peers.iter().for_each(|&peer| rig.hear(peer, SLOT, true));
    let last_live = *rig.world.peers.members.live_slots().end();
    let announce = |rig: &mut Rig, slot| {
        for &peer in &peers {
            rig.sync.on_announce(rig.world.now(), peer, slot, &rig.world.peers.members);
        }
        let asked = rig.ask();
        assert!(!rig.sync.is_behind(&rig.world.peers));
        asked
    };
    rig.world.wait(SYNC_GAP / 2);
    assert_eq!(announce(&mut rig, last_live), []);
    let hurried = announce(&mut rig, last_live + 1000);
    assert_eq!(hurried.len(), 1);
    assert_eq!(announce(&mut rig, last_live + 1000), []);
    rig.world.wait(SYNC_GAP / 2);
    let asked = [hurried, announce(&mut rig, last_live + 1000)].concat();
    assert!(peers.iter().all(|peer| asked.contains(peer)));
    peers.iter().for_each(|&peer| rig.hear(peer, last_live + 1, true));
    assert!(rig.sync.is_behind(&rig.world.peers));
}

/// A node that retains 6,000 slots of 100 ms, and is synced.
fn with_long_retention() -> Rig {
    let config = Config { slot_duration: ms(100), ..config(ME) };
    let mut world = World::with(config, epoch(validators(0..2)), 9000);
    world.link([PROPOSER]);
    let mut rig = Rig { sync: Sync::new(START, 9000, &world.config), world };
    rig.ask();
    rig.hear(PROPOSER, 9000, true);
    rig
}

#[test]
fn a_long_retention_is_asked_for_in_parts_and_the_newest_every_second_time() {
    let mut rig = with_long_retention();
    let mut covered = IndexSet::EMPTY;
    for question in 1..=48 {
        rig.world.wait(SYNC_GAP);
        let [(_, Message::Sync { first, .. })] = rig.tend()[..] else { panic!("it did not ask") };
        rig.hear(PROPOSER, 9000, true);
        assert_eq!((first..first + SPAN).contains(&9030), question % 2 == 0);
        covered.add_all(&set(first as u32..(first + SPAN) as u32));
    }
    assert_eq!(covered, set(9000 - 6004..9031));
}

#[test]
fn an_answer_has_one_part_and_the_last_of_the_askers_own_headers_however_many_are_retained() {
    let World { mut cx, mut catalog, peers, .. } = with_long_retention().world;
    for slot in 8000..9000 {
        catalog.restore(START, header_by(PROPOSER, slot, 9, 0), &peers.members);
    }
    Answers::new(None).on_sync(
        &mut cx,
        PROPOSER,
        (8001, &set(1..SPAN as u32), true),
        &catalog,
        &peers,
    );
    let mut slots = Vec::new();
    while let Some(signal) = cx.next_signal() {
        if let crate::signal::Signal::Send(_, Message::Headers(headers)) = signal {
            slots.extend(headers.iter().map(|header| header.slot));
        }
    }
    assert_eq!(slots, Vec::from_iter([8001].into_iter().chain(9000 - MAX_OWN as Slot..9000)));
}

#[test]
fn an_earlier_round_that_was_named_and_has_no_header_is_asked_for_now_and_then() {
    let roster = crate::Roster::new(validators(0..2)).unwrap();
    let epoch = crate::Epoch::first(0, roster, [1; 32], std::sync::Arc::new(crate::Told));
    let config = Config { rounds_per_height: 10.try_into().unwrap(), ..config(ME) };
    let mut world = World::with(config, epoch.into(), 50);
    world.link([PROPOSER]);
    for slot in [20, 22] {
        world.peers.members.name(slot, key(PROPOSER).public());
    }
    world.know(header(22));
    let mut sync = Sync { is_synced: true, ..Sync::new(START, 50, &world.config) };
    let asked = [(); 6].map(|()| {
        world.wait(SYNC_GAP);
        sync.on_link_down(PROPOSER);
        sync.ask_for_headers(&mut world.cx, &[], &world.catalog, &world.peers);
        pick!(world.sent(), (_, Message::Sync { known, .. }) => !known.contains(2))[0]
    });
    assert_eq!(asked, [false, true, false, false, true, false]);
}

#[test]
fn only_heights_whose_last_named_round_has_no_header_are_asked_for() {
    let roster = crate::Roster::new(validators(0..2)).unwrap();
    let epoch = crate::Epoch::first(0, roster, [1; 32], std::sync::Arc::new(crate::Told));
    let config = Config { rounds_per_height: 10.try_into().unwrap(), ..config(ME) };
    let mut world = World::with(config, epoch.into(), 50);
    for slot in [10, 11, 20, 22, 30] {
        world.peers.members.name(slot, key(PROPOSER).public());
    }
    for slot in [10, 22] {
        world.know(header(slot));
    }
    let known = known_from(0, &world.catalog, &world.peers.members);
    assert_eq!(Vec::from_iter(set(0..SPAN as u32).difference(&known).iter()), [1, 3]);
}

/// The slots of the headers that one answer has.
fn answered(world: &mut World, first: Slot, known: &IndexSet) -> Vec<Slot> {
    let World { cx, catalog, peers, .. } = world;
    Answers::new(None).on_sync(cx, PeerId(2), (first, known, false), catalog, peers);
    let batches = pick!(world.sent(), (_, Message::Headers(batch)) => batch.clone());
    batches.concat().iter().map(|header: &Header| header.slot).collect()
}

#[test]
fn an_answer_is_short_however_many_rounds_there_were_and_the_rest_come_in_later_ones() {
    let config = Config { rounds_per_height: 1000.try_into().unwrap(), ..config(ME) };
    let mut world = World::with(config, epoch(validators(0..4)), 5000);
    let rounds = Vec::from_iter((3000..3100).chain(5000..5100));
    for &slot in &rounds {
        world.know(header(slot));
    }
    let mut all = BTreeSet::new();
    for _ in 0..200 {
        let slots = answered(&mut world, 0, &IndexSet::EMPTY);
        assert!(slots.len() == 2 + MAX_OTHERS && slots.contains(&3099) && slots.contains(&5099));
        all.extend(slots);
    }
    assert_eq!(Vec::from_iter(all), rounds);
    let from_a_round = answered(&mut world, 3040, &set(1..SPAN as u32));
    assert_eq!(from_a_round, sorted((3040..3040 + MAX_OTHERS as Slot).chain([3099])));
}

#[test]
fn an_answer_has_the_newest_of_many_heights() {
    let mut world = with_long_retention().world;
    for slot in 8000..8000 + SPAN {
        world.know(header(slot));
    }
    let slots = answered(&mut world, 8000, &IndexSet::EMPTY);
    assert!(slots.len() <= MAX_LAST + MAX_OTHERS);
    assert!(slots.ends_with(&sorted(8000 + SPAN - MAX_LAST as Slot..8000 + SPAN)));
}

#[test]
fn a_peer_that_shows_a_lacked_header_is_asked_back_in_a_large_network_but_seldom() {
    let asks_back = |rig: &mut Rig, peer: u32, slot: Slot| {
        let World { cx, catalog, peers, .. } = &mut rig.world;
        let first = SLOT - 10;
        let theirs = IndexSet::from_iter([(slot - first) as u32]);
        rig.sync.ask_back(cx, PeerId(peer), (first, &theirs), catalog, &peers.members);
        let asked = pick!(rig.world.sent(), (peer, Message::Sync { .. }) => *peer);
        asked.iter().for_each(|&peer| rig.hear(peer, SLOT, true));
        asked == [PeerId(peer)]
    };
    assert!(!asks_back(&mut Rig::synced(), 5, SLOT - 3), "a client's question reaches everybody");
    let mut rig = Rig::new(135);
    for peer in rig.ask() {
        rig.hear(peer, SLOT, true);
    }
    rig.world.know(header(SLOT - 4));
    assert!(!asks_back(&mut rig, 5, SLOT - 4), "it has that one");
    assert!(!asks_back(&mut rig, 5, SLOT), "that one is on its way");
    assert!(asks_back(&mut rig, 5, SLOT - 3));
    assert!(!asks_back(&mut rig, 6, SLOT - 3));
    rig.world.wait(SYNC_GAP);
    assert!(!asks_back(&mut rig, 5, SLOT - 3));
    assert!(asks_back(&mut rig, 6, SLOT - 3));
}
