use super::*;
use crate::PeerId;
use crate::fixture::*;
use crate::wire::Message;

const OTHER: PeerId = PeerId(2);

fn admit(world: &mut World, header: Header) -> Result<Alias, Refusal> {
    world.catalog.checks.begin(world.cx.now, OTHER, true);
    let judged = world.catalog.admit(&mut world.cx, header, &world.peers);
    world.catalog.checks.end(&mut world.cx);
    world.catalog.check_invariants();
    judged
}

fn reported(world: &mut World) -> Vec<Header> {
    pick!(world.effects().reports, Report::Header(header) => ***header)
}

fn forged(mut header: Header) -> Header {
    header.signature.0[0] ^= 1;
    header
}

fn slots<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<Slot> {
    records.map(|record| record.id().slot).collect()
}

fn give_slots_to_other(world: &mut World) {
    world.add_epoch(SLOT, validators(0..4), OTHER.index());
    world.catalog.reschedule(0, &world.peers.members);
}

#[test]
fn a_header_is_reported_once_and_keeps_its_alias() {
    let mut world = World::new(4);
    let alias = admit(&mut world, header(SLOT)).unwrap();
    let effects = world.effects();
    assert!(matches!(effects.signals[..], [Signal::Admitted(id)] if id == header(SLOT).id()));
    assert!(matches!(effects.reports[..], [Report::Header(_)]));
    assert_eq!(admit(&mut world, header(SLOT)), Ok(alias));
    assert!(world.effects().is_empty());
    assert_ne!(admit(&mut world, header(SLOT - 1)), Ok(alias));
}

#[test]
fn headers_are_taken_for_the_live_slots_and_up_to_the_largest_size() {
    let mut world = World::new(4);
    let oldest = *world.peers.members.live_slots().start();
    let last = *world.peers.members.live_slots().end();
    let sized = |extra| header_by(PROPOSER, SLOT, config(ME).max_block_bytes + extra, 0);
    let mut refusal = |header| admit(&mut world, header).err();
    assert_eq!(refusal(header(oldest - 1)), Some(Refusal::Unwanted(Dropped::StaleHeader)));
    assert_eq!(refusal(header(last + 1)), Some(Refusal::Early));
    assert_eq!(refusal(header(Slot::MAX)), Some(Refusal::Early));
    assert_eq!(refusal(sized(1)), Some(Refusal::Unwanted(Dropped::OversizedHeader)));
    assert_eq!([header(oldest), header(last), sized(0)].map(refusal), [None; 3]);
}

#[test]
fn a_forgery_is_refused_whether_or_not_its_block_is_known_or_is_our_own() {
    for slot in [SLOT, MY_SLOT] {
        let mut world = World::with(config(ME), epoch(validators(0..4)), slot);
        assert_eq!(admit(&mut world, forged(header(slot))), Err(Refusal::Forged));
        assert_eq!(world.catalog.signed_here(slot), None);
        admit(&mut world, header(slot)).unwrap();
        assert_eq!(admit(&mut world, forged(header(slot))), Err(Refusal::Forged));
    }
}

#[test]
fn a_header_from_the_wrong_key_is_no_offence_and_cannot_replace_the_right_one() {
    let mut world = World::new(4);
    let [right, wrong] = [PROPOSER, OTHER].map(|signer| header_by(signer, SLOT, 9, 0));
    assert_eq!(admit(&mut world, wrong), Err(Refusal::Early));
    let alias = admit(&mut world, right);
    assert_eq!(admit(&mut world, wrong), Err(Refusal::Early));
    assert_eq!(admit(&mut world, right), alias);
    assert_eq!(world.catalog.get(right.id()).unwrap().label, right.into());
}

#[test]
fn a_second_root_is_equivocation_which_every_link_hears_of_once() {
    let mut world = World::linked(4);
    let roots: Vec<_> = (0..3).map(|tag| header_by(PROPOSER, SLOT, 9, tag)).collect();
    let refusals = [0, 1, 2].map(|nth| admit(&mut world, roots[nth]).err());
    assert_eq!(refusals, [None, None, Some(Refusal::Unwanted(Dropped::ExtraRoot))]);
    let effects = world.effects();
    assert_eq!(pick!(effects.reports, Report::Header(it) => ***it), roots);
    let found = pick!(effects.signals, Signal::Equivocation(pair) => pair.to_vec());
    assert_eq!((found, effects.sent()), (vec![roots[..2].to_vec()], vec![]));
    let mut evidence = Evidence::default();
    evidence.on_found(&mut world.cx, [roots[0], roots[1]], false, &world.peers);
    (0..100).for_each(|_| evidence.tend(&mut world.cx, &world.peers));
    let told = [1, 2, 3].map(|peer| (PeerId(peer), Message::Headers(roots[..2].to_vec())));
    assert_eq!(world.sent(), told);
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
fn a_block_that_a_late_epoch_unseats_is_still_found_by_root_and_is_no_rival() {
    let mut world = World::new(4);
    let [first, second] = [1, 2].map(|tag| header_by(PROPOSER, SLOT, 9, tag));
    admit(&mut world, header(SLOT - 1)).unwrap();
    admit(&mut world, first).unwrap();
    give_slots_to_other(&mut world);
    assert_eq!(slots(world.catalog.blocks_of(first.id())), [0; 0]);
    assert_eq!(slots(world.catalog.blocks_of(header(SLOT - 1).id())), [SLOT - 1]);
    assert_eq!(slots(world.catalog.with_root(first.id().root)), [SLOT]);

    world.effects();
    assert_eq!(admit(&mut world, second), Err(Refusal::Early));
    assert!(world.effects().signals.is_empty());
    let same_bytes = header_by(OTHER, SLOT, 9, 1);
    admit(&mut world, same_bytes).unwrap();
    assert_eq!(reported(&mut world), [same_bytes]);
    assert_eq!(world.catalog.blocks_of(same_bytes.id()).next().unwrap().label, same_bytes.into());
}

#[test]
fn a_refused_header_is_checked_and_reported_once_and_a_forged_one_is_an_offence() {
    let (old, early) = (header(SLOT - 500), header(SLOT + 9));
    let oversized = header_by(PROPOSER, SLOT, config(ME).max_block_bytes + 1, 0);
    for header in [old, early, oversized, header_by(OTHER, SLOT, 9, 0)] {
        let (mut world, checks) = (World::new(4), CHECKS.get());
        (0..3).for_each(|_| assert!(admit(&mut world, header).is_err()));
        assert_eq!((reported(&mut world), CHECKS.get() - checks), (vec![header], 1));
        assert_eq!(admit(&mut world, forged(header)), Err(Refusal::Forged));
    }
    let mut world = World::new(4);
    assert!(admit(&mut world, header_by(PeerId(99), SLOT, 9, 0)).is_err());
    assert_eq!(reported(&mut world), [], "anybody can sign with a stranger's key");
}

#[test]
fn an_early_header_is_reported_again_when_it_is_admitted_and_is_not_checked_again() {
    let (mut world, early) = (World::new(4), header(SLOT + 9));
    assert_eq!(admit(&mut world, early), Err(Refusal::Early));
    let checks = CHECKS.get();
    world.begin_slot(early.slot);
    admit(&mut world, early).unwrap();
    assert_eq!((reported(&mut world), CHECKS.get()), (vec![early; 2], checks));
}

#[test]
fn what_this_node_has_signed_is_remembered_until_its_slot_is_over() {
    let (mut world, early) = (World::new(4), header(MY_SLOT + 100));
    assert!(admit(&mut world, early).is_err());
    assert!(matches!(world.effects().signals[..], [Signal::OwnHeader(_)]));
    for (slot, root) in [(early.slot, Some(early.id().root)), (early.slot + 9, None)] {
        world.begin_slot(slot);
        world.catalog.prune(START, &world.peers.members, |_| false);
        assert_eq!(world.catalog.signed_here(early.slot), root);
    }
}

#[test]
fn a_record_stays_while_its_slot_is_live_or_it_is_young_or_in_use() {
    let mut world = World::new(4);
    let [_, used, _] = [1, 2, SLOT].map(|slot| world.know(header(slot)).alias);
    let mut prune =
        |now| slots(world.catalog.prune(now, &world.peers.members, |it| it == used).iter());
    assert_eq!([prune(START + (LINGER - NANO)), prune(START + LINGER)], [vec![], vec![1]]);
    world.catalog.check_invariants();
}

#[test]
fn old_roots_cannot_use_up_the_aliases_and_the_links_hear_when_they_go_round_fast() {
    let mut world = World::new(4);
    let live = world.know(header(SLOT)).alias;
    for bytes in 0..70_000 {
        if !world.catalog.has_room() {
            assert!(
                world.catalog.prune(START, &world.peers.members, |_| false).len() > MAX_RECORDS
            );
        }
        let label = Label::of_root(swell_codec::Commitment::new(bytes, [9; 32]).unwrap(), None);
        assert_ne!(world.catalog.add_root(&mut world.cx, label).alias, live);
    }
    world.catalog.check_invariants();
    let reused = pick!(world.effects().signals, Signal::AliasesReused(it) => it.clone());
    assert!(reused.iter().any(|it| it.contains(u32::from(live) + 1)));
    assert!(reused.iter().all(|it| !it.contains(live.into())));
}

#[test]
fn the_first_verdict_is_timed_from_the_first_sight_of_the_header_and_never_takes_no_time() {
    let mut world = World::new(4);
    let [at_once, id] = [SLOT, SLOT + 1].map(|slot| world.know(header(slot)).id());
    assert_eq!(world.catalog.on_verdict(START, at_once).verdict, LEAST_TIME);
    for extra in [0, 100] {
        world.catalog.on_gathered(START + ms(20 + extra), id, START + ms(10 + extra));
        let timing = world.catalog.on_verdict(START + ms(30 + extra), id);
        assert_eq!(timing, Timing { first_chunk: ms(10), last_chunk: ms(20), verdict: ms(30) });
    }
}

#[test]
fn slices_of_many_proposers_leave_aliases_for_old_blocks_and_a_share_for_each_proposer() {
    use crate::{BlobHeader, Content, Epoch, Listed, ProposersPerSlot, Roster, Slice};
    use std::sync::Arc;

    let roster = Roster::new(validators(0..80)).unwrap();
    let all = Epoch::first(0, roster, [0; 32], Arc::new(Listed(vec![0])))
        .with_proposers_per_slot(ProposersPerSlot::All);
    let mut world = World::with(config(ME), Arc::new(all), SLOT);
    let commitment = header_by(PROPOSER, SLOT, 9, 0).commitment;
    // Offers a stream's slices until one is refused, and gives how many were taken.
    let stream = |world: &mut World, proposer, slot| {
        let config = config(PeerId(proposer));
        let is_taken = |&nth: &u32| {
            let slice = Content::Slice(Slice { offset: 9 * nth, bytes: 9 });
            let header = BlobHeader::sign(&config.chain, &config.key, slot, commitment, slice);
            world.cx.now += ms(1000);
            let judged = world.catalog.check_blob(world.cx.now, &header, &world.peers.members);
            let checked = judged.ok().and_then(|()| Checked::blob(&header.into(), &config.chain));
            checked.map(|it| world.catalog.add_blob(&mut world.cx, &it)).is_some()
        };
        (0..500).take_while(is_taken).count()
    };
    let taken = Vec::from_iter((1..80).map(|proposer| stream(&mut world, proposer, SLOT)));
    assert!(world.catalog.has_room(), "no old block can move");
    assert!(taken[0] == 500 && taken.iter().all(|&count| count >= 100), "{taken:?}");

    world.begin_slot(SLOT + 10);
    world.catalog.prune_blobs(world.cx.now, &world.peers.members, &[]);
    assert_eq!(stream(&mut world, 79, SLOT + 10), 500);
}
