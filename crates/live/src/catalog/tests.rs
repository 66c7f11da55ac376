use super::*;
use crate::PeerId;
use crate::fixture::*;
use crate::wire::Message;

const OTHER: PeerId = PeerId(2);

fn admit(world: &mut World, header: Header, is_requested: bool) -> Result<Alias, Refusal> {
    let judged = world.catalog.admit(&mut world.cx, header, is_requested, &world.peers);
    world.catalog.check_invariants();
    judged
}

fn forged(mut header: Header) -> Header {
    header.signature.0[0] ^= 1;
    header
}

fn slots<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<Slot> {
    records.map(|record| record.header.slot).collect()
}

fn give_slots_to_other(world: &mut World) {
    world.add_epoch(SLOT, validators(0..4), OTHER.index());
    world.catalog.reschedule(0, &world.peers.members);
}

#[test]
fn a_header_is_announced_once_and_keeps_its_alias() {
    let mut world = World::new(4);
    let alias = admit(&mut world, header(SLOT), false).unwrap();
    let effects = world.effects();
    assert!(matches!(effects.signals[..], [Signal::Admitted(id)] if id == header(SLOT).id()));
    assert!(matches!(effects.events()[..], [Event::Announced(..)]));
    assert_eq!(admit(&mut world, header(SLOT), false), Ok(alias));
    assert!(world.effects().is_empty());
    assert_ne!(admit(&mut world, header(SLOT - 1), false), Ok(alias));
}

#[test]
fn headers_are_taken_from_the_oldest_slot_to_the_last_live_one_and_up_to_the_largest_size() {
    let mut world = World::new(4);
    let oldest = world.peers.members.oldest_slot();
    let last = *world.peers.members.live_slots().end();
    let sized = |extra| header_by(PROPOSER, SLOT, config(ME).max_block_bytes + extra, 0);
    let mut refusal = |header| admit(&mut world, header, false).err();
    assert_eq!(refusal(header(oldest - 1)), Some(Refusal::Unwanted(Dropped::StaleHeader)));
    assert_eq!(refusal(header(last + 1)), Some(Refusal::Early));
    assert_eq!(refusal(header(Slot::MAX)), Some(Refusal::Early));
    assert_eq!(refusal(sized(1)), Some(Refusal::Unwanted(Dropped::OversizedHeader)));
    assert_eq!([header(oldest), header(last), sized(0)].map(refusal), [None; 3]);
}

#[test]
fn a_forgery_is_refused_whether_or_not_its_block_is_known_or_is_our_own() {
    let mut world = World::new(4);
    for slot in [SLOT, MY_SLOT] {
        assert_eq!(admit(&mut world, forged(header(slot)), false), Err(Refusal::Forged));
        assert_eq!(world.catalog.signed_here(slot), None);
        admit(&mut world, header(slot), false).unwrap();
        assert_eq!(admit(&mut world, forged(header(slot)), false), Err(Refusal::Forged));
    }
    assert!(world.catalog.restore(START, forged(header(7)), &world.peers.members).is_none());
}

#[test]
fn a_header_from_the_wrong_key_is_no_offence_and_cannot_replace_the_right_one() {
    let mut world = World::new(4);
    let [right, wrong] = [PROPOSER, OTHER].map(|signer| header_by(signer, SLOT, 9, 0));
    assert_eq!(admit(&mut world, wrong, true), Err(Refusal::Early));
    let alias = admit(&mut world, right, false);
    assert_eq!(admit(&mut world, wrong, true), alias);
    assert_eq!(world.catalog.get(right.id()).unwrap().header, right);
}

#[test]
fn a_second_root_is_equivocation_which_every_link_hears_of_once() {
    let mut world = World::linked(4);
    let roots: Vec<_> = (0..3).map(|tag| header_by(PROPOSER, SLOT, 9, tag)).collect();
    for &header in &roots {
        admit(&mut world, header, true).unwrap();
    }
    let effects = world.effects();
    assert_eq!(pick!(effects.events(), Event::Equivocation(pair) => pair.to_vec()), [&roots[..2]]);
    let found = pick!(effects.signals, Signal::Equivocation(pair) => pair.to_vec());
    assert_eq!((found, effects.sent()), (vec![roots[..2].to_vec()], vec![]));
    let mut evidence = Evidence::default();
    evidence.on_found(&mut world.cx, [roots[0], roots[1]], false, &world.peers);
    (0..100).for_each(|_| evidence.tend(&mut world.cx, &world.peers));
    let told = [1, 2, 3].map(|peer| (PeerId(peer), Message::Headers(roots[..2].to_vec())));
    assert_eq!(world.sent(), told);
    assert_eq!(world.incidents(Incident::Equivocation), 1);
}

#[test]
fn every_link_hears_of_an_equivocation_that_follows_another_within_three_seconds() {
    let (mut world, mut evidence) = (World::linked(16), Evidence::default());
    for slot in [SLOT, SLOT + 1] {
        let pair = [0, 1].map(|tag| header_by(PROPOSER, slot, 9, tag));
        evidence.on_found(&mut world.cx, pair, false, &world.peers);
        (0..100).for_each(|_| evidence.tend(&mut world.cx, &world.peers));
        let told = sorted(pick!(world.sent(), (peer, Message::Headers(_)) => peer.0));
        assert!(slot > SLOT || told.len() == 15);
        assert_eq!(told, Vec::from_iter(1..16), "a link does not hear of it");
    }
}

#[test]
fn evidence_that_eight_have_had_waits_behind_any_that_they_have_not_and_makes_way_for_it() {
    let (mut world, mut evidence) = (World::linked(16), Evidence::default());
    let pair = |tag| [0, 1].map(|size| header_by(PROPOSER, SLOT, 9 + size, tag));
    let mut drip = |world: &mut World, tags: &[u8], count| {
        for &tag in tags {
            evidence.on_found(&mut world.cx, pair(tag), true, &world.peers);
        }
        let tend = |_| {
            evidence.tend(&mut world.cx, &world.peers);
            pick!(world.sent(), (_, Message::Headers(pair)) => pair[0])
        };
        Vec::from_iter((0..count).flat_map(tend))
    };
    assert_eq!(drip(&mut world, &[0], 9), [pair(0)[0]; 9]);
    assert_eq!(drip(&mut world, &[1], 8), [pair(1)[0]; 8]);
    // The newest has its turn, and so is last in the queue.
    assert_eq!(drip(&mut world, &Vec::from_iter(2..=255), 1), [pair(255)[0]]);
    // The queue is full, and the first two make way.
    let told = drip(&mut world, &[2, 3], 256);
    assert_eq!(told.len(), 256);
    assert!((2..=255).all(|tag| told.contains(&pair(tag)[0])));
}

#[test]
#[should_panic(expected = "a link does not hear of it at once")]
fn known_issue_c9_every_link_hears_of_a_second_equivocation_at_once() {
    let (mut world, mut evidence) = (World::linked(16), Evidence::default());
    for slot in [SLOT, SLOT + 1] {
        let pair = [0, 1].map(|tag| header_by(PROPOSER, slot, 9, tag));
        evidence.on_found(&mut world.cx, pair, false, &world.peers);
        let told = world.sent().len();
        assert!(slot > SLOT || told == 15);
        assert_eq!(told, 15, "a link does not hear of it at once");
    }
}

#[test]
fn a_slot_gets_few_roots_unasked_and_for_clients_as_many_as_the_catalog_holds() {
    let for_clients = MAX_FOR_CLIENTS + config(ME).calendar().retained() as usize;
    for (is_requested, most) in [(false, UNASKED_ROOTS), (true, UNASKED_ROOTS + for_clients)] {
        let mut world = World::new(4);
        for number in 0..=most {
            let refusal = (number == most).then_some(Refusal::Unwanted(Dropped::ExtraRoot));
            let header = header_by(PROPOSER, SLOT, number as u64, 0);
            assert_eq!(admit(&mut world, header, is_requested).err(), refusal);
        }
        assert_eq!(world.catalog.iter().filter(|r| r.is_for_all()).count(), UNASKED_ROOTS);
        assert!(admit(&mut world, header(SLOT - 1), false).is_ok(), "other slots lose nothing");
    }
}

#[test]
fn a_requested_root_gets_another_header_only_if_that_has_twice_as_long_to_live() {
    let mut world = World::new(4);
    let oldest = world.peers.members.oldest_slot();
    for slot in (oldest..SLOT).filter(|&slot| slot != MY_SLOT) {
        for tag in 0..=UNASKED_ROOTS {
            let is_further = tag == UNASKED_ROOTS;
            _ = admit(&mut world, header_by(PROPOSER, slot, 9, tag as u8), is_further);
        }
    }
    let further = world.catalog.iter().filter(|record| record.is_for_client);
    let lives = further.map(|record| record.header.slot - oldest + 1);
    assert_eq!(Vec::from_iter(lives), [1, 2, 4, 8, 16, 32, 64]);
}

#[test]
fn a_block_that_a_late_epoch_unseats_is_still_found_by_root_and_is_no_rival() {
    let mut world = World::new(4);
    let [first, second] = [1, 2].map(|tag| header_by(PROPOSER, SLOT, 9, tag));
    admit(&mut world, header(SLOT - 1), false).unwrap();
    admit(&mut world, first, false).unwrap();
    give_slots_to_other(&mut world);
    assert_eq!(slots(world.catalog.blocks_of(SLOT)), [0; 0]);
    assert_eq!(slots(world.catalog.blocks_of(SLOT - 1)), [SLOT - 1]);
    assert_eq!(slots(world.catalog.with_root(first.id().root)), [SLOT]);

    world.effects();
    assert!(admit(&mut world, second, false).is_err() && admit(&mut world, second, true).is_ok());
    assert!(world.effects().events().is_empty());
    let same_bytes = header_by(OTHER, SLOT, 9, 1);
    admit(&mut world, same_bytes, false).unwrap();
    assert!(matches!(world.effects().events()[..], [Event::Announced(..)]));
    assert_eq!(world.catalog.blocks_of(SLOT).next().unwrap().header, same_bytes);
}

#[test]
fn what_this_node_signed_is_remembered_however_it_hears_of_it() {
    let mut world = World::new(4);
    let [restored, early, added] = [MY_SLOT - 100, MY_SLOT + 100, MY_SLOT].map(header);
    world.know(restored);
    world.know(header(SLOT));
    admit(&mut world, header(SLOT + 1), false).unwrap();
    assert!(admit(&mut world, early, false).is_err());
    world.effects();
    for _ in 0..2 {
        world.catalog.add_own(
            &mut world.cx,
            Checked::header(added, &world.config.chain).unwrap(),
            &world.peers,
        );
    }
    assert_eq!(world.effects().events().len(), 1);
    for header in [restored, early, added] {
        assert_eq!(world.catalog.signed_here(header.slot), Some(header.id().root));
    }
    assert_eq!([SLOT, SLOT + 1].map(|slot| world.catalog.signed_here(slot)), [None; 2]);
    world.catalog.prune(MY_SLOT);
    assert_eq!(world.catalog.signed_here(restored.slot), None);
    assert!(world.catalog.signed_here(MY_SLOT).is_some());
}

#[test]
fn an_expired_slot_is_hidden_until_it_is_pruned_and_can_come_back() {
    let mut world = World::new(4);
    let aliases = [1, 2, 3].map(|slot| world.know(header_by(PROPOSER, slot, 9, 0)).alias);
    let root = header_by(PROPOSER, 1, 9, 0).id().root;
    world.know(header(4));
    let catalog = &mut world.catalog;
    catalog.expire(2);
    assert_eq!(slots(catalog.iter()), [2, 3, 4]);
    assert_eq!(slots(catalog.with_root(root)), [3, 2]);
    assert_eq!(slots(catalog.in_slots(0..=2)), [1, 2]);
    assert_eq!(catalog.prune(2), [aliases[0].into()].into_iter().collect());
    catalog.expire(0);
    assert_eq!(slots(catalog.iter()), [2, 3, 4]);
}

#[test]
fn a_block_from_a_clock_that_leapt_ahead_keeps_its_alias_to_itself_when_aliases_wrap() {
    let mut world = World::new(4);
    let taken = world.know(header(SLOT + 1_000_001)).alias;
    world.catalog.last_alias = taken.wrapping_sub(1);
    assert_ne!(world.know(header(SLOT)).alias, taken);
}

#[test]
fn anothers_block_takes_some_time_though_its_bytes_are_here_already() {
    let (mut world, block) = (World::new(4), Sample::new(SLOT, 32));
    world.know(block.header);
    world.catalog.on_verdict(&mut world.cx, block.id(), &block.verdict());
    let events = world.effects().events();
    assert!(matches!(events[..], [Event::Available(_, timing)] if !timing.verdict.is_zero()));
}

#[test]
fn a_loan_whose_slot_has_expired_is_none_any_more() {
    let (mut world, block) = (World::new(4), Sample::new(SLOT, 32));
    let own =
        Header::stand_in(&world.config.chain, &world.config.key, SLOT, block.header.commitment);
    assert!(world.catalog.add_loan(START, own));
    world.catalog.prune(SLOT + 1);
    assert_eq!(world.catalog.being_carried(START).count(), 0);
    assert!(!world.catalog.is_lent(own.id()));
}

#[test]
fn only_the_first_verdict_is_reported_with_its_times_from_the_first_sight_of_the_header() {
    let mut world = World::new(4);
    let [sound, invalid] = [Sample::new(SLOT, 32), Sample::invalid(SLOT + 1)];
    world.know(sound.header);
    world.know(invalid.header);
    for extra in [0, 100] {
        world.catalog.on_gathered(START + ms(20 + extra), sound.id(), START + ms(10 + extra));
        world.wait(ms(30));
        for block in [&sound, &invalid] {
            world.catalog.on_verdict(&mut world.cx, block.id(), &block.verdict());
        }
    }
    let timing = Timing { first_chunk: ms(10), last_chunk: ms(20), verdict: ms(30) };
    let events = world.effects().events();
    assert!(matches!(events[..], [Event::Available(_, t), Event::Invalid(_)] if t == timing));
    assert_eq!(world.catalog.get(sound.id()).unwrap().timing, timing);
    assert_eq!(world.catalog.get(invalid.id()).unwrap().outcome, Some(Outcome::Invalid));
}
