use super::*;
use crate::Header;
use crate::fixture::*;

const URGENT: Seek = Seek { is_urgent: true, is_short: true };
const CUSTODY: Seek = Seek { is_urgent: false, is_short: true };

fn sought() -> Root {
    header(SLOT).id().root
}

/// The peers that are asked.
fn seek_slot(world: &mut World, slot: u64, seek: Seek) -> Vec<PeerId> {
    world.holders.seek(&mut world.cx, &header(slot).into(), seek, &mut world.peers);
    world.holders.check_invariants(&world.peers);
    pick!(world.sent(), (peer, Message::Watch(_) | Message::WatchRoot(_)) => *peer)
}

fn seek_after(world: &mut World, wait: Duration) -> Vec<PeerId> {
    world.wait(wait);
    seek_slot(world, SLOT, URGENT)
}

fn claim(world: &mut World, peer: u32, chunks: IndexSet) -> bool {
    let is_news =
        world.holders.on_holding(&mut world.cx, PeerId(peer), sought(), &chunks, &world.peers);
    world.holders.check_invariants(&world.peers);
    is_news
}

fn lookup(world: &World) -> &HolderLookup {
    world.holders.get(sought()).unwrap()
}

#[test]
fn a_lookup_starts_with_one_peer_in_each_lane_and_widens_while_it_is_short() {
    let mut world = World::linked(100);
    let lanes = world.epoch.lanes().count();
    assert_eq!(seek_slot(&mut world, SLOT, Seek { is_short: false, ..URGENT }), []);
    let mut asked = seek_after(&mut world, NANO);
    assert_eq!(sorted(asked.iter().map(|&peer| world.lane_of(peer))), sorted(0..lanes));
    assert_eq!(seek_after(&mut world, WAVE_GAP - NANO), []);
    for count in [2 * lanes, 4 * lanes, 99 - 7 * lanes] {
        let wave = seek_after(&mut world, WAVE_GAP);
        assert_eq!(wave.len(), count);
        assert!(!lookup(&world).is_exhausted());
        asked.extend(wave);
    }
    assert_eq!(sorted(asked), sorted((1..100).map(PeerId)));
    seek_after(&mut world, WAVE_GAP);
    assert!(lookup(&world).is_exhausted());
}

#[test]
fn a_peer_that_supplies_a_header_is_asked_at_once_and_only_once() {
    let mut world = World::linked(4);
    world.know(header(SLOT));
    world.effects();
    for _ in 0..2 {
        world.holders.on_lead(
            &mut world.cx,
            PeerId(2),
            &header(SLOT).into(),
            true,
            &mut world.peers,
        );
    }
    assert_eq!(
        pick!(world.sent(), (peer, Message::Watch(_) | Message::WatchRoot(_)) => *peer),
        [PeerId(2)]
    );
    assert!(claim(&mut world, 2, set(0..9)));
}

#[test]
fn a_lookup_whose_only_link_was_asked_as_a_lead_is_exhausted_after_a_wave() {
    let mut world = World::linked(2);
    world.know(header(SLOT));
    world.holders.on_lead(&mut world.cx, PeerId(1), &header(SLOT).into(), true, &mut world.peers);
    for is_exhausted in [false, true] {
        seek_after(&mut world, WAVE_GAP);
        assert_eq!(lookup(&world).is_exhausted(), is_exhausted);
    }
}

#[test]
fn a_lookup_with_nobody_to_ask_is_not_exhausted() {
    let mut world = World::new(4);
    seek_after(&mut world, WAVE_GAP);
    seek_after(&mut world, WAVE_GAP);
    assert!(!lookup(&world).is_exhausted());
}

#[test]
fn custody_is_first_sought_among_lane_mates_and_last_among_peers_that_have_failed() {
    let mut world = World::linked(100);
    let failed = world.mates()[0];
    world.distrust(failed);
    let asked = seek_slot(&mut world, SLOT, CUSTODY);
    assert_eq!(asked.len(), FIRST_WAVE_PEERS);
    assert!(asked.iter().all(|&peer| world.lane_of(peer) == world.lane_of(ME) && peer != failed));
}

#[test]
fn a_peer_is_asked_again_only_if_it_did_not_answer_or_its_claim_failed_or_it_has_reconnected() {
    let mut world = World::linked(5);
    assert_eq!(seek_after(&mut world, NANO).len(), 4);
    claim(&mut world, 1, IndexSet::EMPTY);
    claim(&mut world, 2, set(0..10));
    claim(&mut world, 3, set(5..20));
    world.wait(ASK_AGAIN - NANO);
    assert_eq!(seek_after(&mut world, Duration::ZERO), []);
    assert_eq!(seek_after(&mut world, WAVE_GAP), [PeerId(4)]);
    world.holders.on_claim_failed(world.cx.now, sought(), PeerId(2));
    assert_eq!(*lookup(&world).offered(), set(5..20));
    assert_eq!(seek_after(&mut world, WAVE_GAP), [PeerId(2)]);
    world.holders.on_link_down(PeerId(3));
    assert_eq!(lookup(&world).claims().count(), 0);
    assert_eq!(seek_after(&mut world, WAVE_GAP), [PeerId(3)]);
}

#[test]
fn a_claim_counts_only_from_a_peer_that_was_asked_and_for_chunks_that_exist() {
    let mut world = World::linked(3);
    assert!(!claim(&mut world, 1, set(0..9)));
    seek_after(&mut world, NANO);
    assert!(!claim(&mut world, 7, set(0..9)) && !claim(&mut world, 1, set(64..99)));
    assert_eq!(lookup(&world).claims().count(), 0);
    assert!(claim(&mut world, 1, set(60..99)) && claim(&mut world, 1, set(50..99)));
    assert!(!claim(&mut world, 2, set(55..60)), "it adds nothing");
    let claims: Vec<_> = lookup(&world).claims().map(|(_, chunks)| chunks.clone()).collect();
    assert_eq!(claims, [set(50..64), set(55..60)]);
    claim(&mut world, 1, IndexSet::EMPTY);
    assert_eq!(*lookup(&world).offered(), set(55..60), "a claim can be taken back");
}

#[test]
fn when_claims_are_too_many_a_copy_is_dropped_and_a_rare_chunk_pushes_out_the_smallest() {
    too_many_claims(false);
}

#[test]
#[should_panic(expected = "it asks again at once")]
fn known_issue_n_bounds9_a_lookup_that_drops_claims_takes_no_more_room() {
    too_many_claims(true);
}

fn too_many_claims(has_room: bool) {
    let most = MAX_CLAIMS as u32;
    let mut world = World::linked(most + 3);
    while !world.holders.get(sought()).is_some_and(HolderLookup::is_exhausted)
        && world.now() < START + LINGER
    {
        seek_after(&mut world, WAVE_GAP);
    }
    for peer in 1..=most {
        claim(&mut world, peer, set(0..if peer == 9 { 2 } else { 30 }));
    }
    assert_eq!(world.dropped(Dropped::Claim), 0);
    claim(&mut world, most + 1, set(0..20));
    claim(&mut world, most + 2, set(40..41));
    let has_claim = |peer| lookup(&world).claims().any(|(other, _)| other == PeerId(peer));
    assert_eq!([9, most + 1, most + 2].map(has_claim), [false, false, true]);
    assert_eq!(world.dropped(Dropped::Claim), 2);
    if !has_room {
        // This is what happens while others have all the room.
        world.holders.lookups.get_mut(&sought()).unwrap().room_at = Time::NEVER;
    }
    let waves = lookup(&world).waves;
    world.wait(LONGEST_WAIT[1] - NANO);
    assert_eq!(seek_after(&mut world, Duration::ZERO), [], "it asks again at once");
    // For a client all are asked again by now. Custody can wait.
    world.wait(LINGER * waves - WAVE_GAP - LONGEST_WAIT[1]);
    assert_eq!(seek_slot(&mut world, SLOT, CUSTODY), []);
    world.wait(WAVE_GAP + NANO);
    assert_eq!(seek_slot(&mut world, SLOT, CUSTODY).len(), 2);
}

#[test]
fn false_claims_that_fill_a_lookup_make_way_for_the_one_that_they_kept_out() {
    let honest = MAX_CLAIMS as u32 + 1;
    let mut world = World::linked(honest + 1);
    while !world.holders.get(sought()).is_some_and(HolderLookup::is_exhausted) {
        seek_after(&mut world, WAVE_GAP);
    }
    (1..honest).for_each(|liar| _ = claim(&mut world, liar, set(1..64)));
    let is_kept = |world: &mut World| {
        claim(world, honest, set(1..33));
        lookup(world).claims().any(|(peer, _)| peer == PeerId(honest))
    };
    assert!(!is_kept(&mut world));
    world.distrust(PeerId(1));
    world.holders.on_claim_failed(world.cx.now, sought(), PeerId(1));
    assert_eq!(sorted(seek_after(&mut world, WAVE_GAP)), [PeerId(1), PeerId(honest)]);
    claim(&mut world, 1, set(1..64));
    assert!(is_kept(&mut world));
}

#[test]
fn a_whole_holder_is_never_forgotten_for_lack_of_room_and_nor_is_the_only_claim_to_a_chunk() {
    let last = MAX_CLAIMS as u32 + 1;
    for (others, own) in [(0..9, 0..32), (0..64, 0..32), (1..64, 0..32), (0..9, 20..30)] {
        let mut world = World::linked(last + 1);
        while !world.holders.get(sought()).is_some_and(HolderLookup::is_exhausted) {
            seek_after(&mut world, WAVE_GAP);
        }
        (1..last).for_each(|peer| _ = claim(&mut world, peer, set(others.clone())));
        world.distrust(PeerId(last));
        claim(&mut world, last, set(own.clone()));
        let kept = |world: &World| {
            let mut claims = lookup(world).claims();
            claims.find(|&(peer, _)| peer == PeerId(last)).map(|(_, chunks)| chunks.clone())
        };
        assert_eq!(kept(&world), Some(set(own)));
        claim(&mut world, last, IndexSet::EMPTY);
        assert_eq!((kept(&world), lookup(&world).offered()), (None, &set(others)));
    }
}

#[test]
fn many_lookups_share_one_budget_and_custody_cannot_spend_that_of_clients() {
    let mut world = World::linked(16);
    for (seek, rate, first) in
        [(CUSTODY, CUSTODY_QUESTIONS_PER_S, 100), (URGENT, URGENT_QUESTIONS_PER_S, 200)]
    {
        let slots = first..first + 50;
        let questions: usize = slots.map(|slot| seek_slot(&mut world, slot, seek).len()).sum();
        assert!((rate as usize..=rate as usize + FIRST_WAVE_PEERS).contains(&questions));
    }
}

#[test]
fn a_lookup_ends_when_nobody_has_been_interested_for_a_while() {
    let mut world = World::linked(2);
    seek_after(&mut world, NANO);
    seek_after(&mut world, LINGER);
    world.holders.tend(world.now() + (LINGER - NANO));
    assert!(world.holders.get(sought()).is_some());
    world.holders.tend(world.now() + LINGER);
    assert!(world.holders.get(sought()).is_none());
}

#[test]
fn only_a_few_lookups_keep_every_claim_and_they_take_turns() {
    let peers = 1..MAX_CLAIMS as u32 + 2;
    for seek in [URGENT, CUSTODY] {
        let mut world = World::linked(peers.end);
        let headers = (0..=MAX_ROOMY).map(|nth| header_by(PROPOSER, SLOT, 9999, nth as u8));
        let headers = Vec::from_iter(headers);
        // How many claims each lookup has, after every peer has made one.
        let claims = |world: &mut World| {
            for header in &headers {
                let root = header.id().root;
                world.holders.seek(&mut world.cx, &(*header).into(), seek, &mut world.peers);
                let lookup = world.holders.lookups.get_mut(&root).unwrap();
                lookup.is_exhausted = true;
                let answered = Asked { at: world.cx.now, wait: None };
                lookup.asked.extend(peers.clone().map(|peer| (PeerId(peer), answered)));
                for peer in peers.clone().map(PeerId) {
                    world.holders.on_holding(&mut world.cx, peer, root, &set(1..2), &world.peers);
                }
            }
            world.holders.check_invariants(&world.peers);
            let count = |it: &Header| world.holders.lookups[&it.id().root].claims().count();
            [&headers[0], &headers[MAX_ROOMY]].map(count)
        };
        assert_eq!(claims(&mut world), [MAX_CLAIMS, MAX_CLAIMS]);
        assert_eq!(claims(&mut world), [MAX_CLAIMS + 1, MAX_CLAIMS]);
        world.wait(ROOMY_TURN);
        assert_eq!(claims(&mut world), [MAX_CLAIMS, MAX_CLAIMS + 1]);
    }
}

#[test]
#[should_panic(expected = "a lookup keeps over 64 claims")]
fn known_issue_n_bounds9_a_lookup_keeps_few_claims() {
    let (mut world, peers) = (World::linked(200), 1..200);
    for _ in 0..100 {
        seek_after(&mut world, WAVE_GAP);
        peers.clone().for_each(|peer| _ = claim(&mut world, peer, set(1..2)));
        assert!(lookup(&world).claims.len() <= MAX_CLAIMS, "a lookup keeps over 64 claims");
    }
}

#[test]
fn a_link_that_never_has_room_is_not_asked_and_is_not_waited_for() {
    let mut world = World::linked(2);
    (0..64).for_each(|_| world.peers.links.send(&mut world.cx, PeerId(1), Message::Keep(true)));
    for _ in 0..=MAX_FIRST_WAVES {
        assert_eq!(seek_after(&mut world, WAVE_GAP), []);
    }
    assert!(lookup(&world).is_exhausted());
}

#[test]
fn no_answer_and_no_silence_stands_for_long_however_long_a_client_has_waited() {
    let mut world = World::linked(3);
    let mut asked_at = [world.now(); 3];
    for _ in 0..2000 {
        for peer in seek_after(&mut world, WAVE_GAP) {
            asked_at[peer.index()] = world.now();
            if peer == PeerId(1) {
                claim(&mut world, 1, set(0..31));
            }
        }
        assert!(asked_at[1..].iter().all(|&at| world.now() - at < ms(6000)));
    }
}

#[test]
fn a_peer_that_had_too_little_and_then_sends_the_header_is_asked_in_the_next_wave() {
    let mut world = World::linked(3);
    world.know(header(SLOT));
    seek_after(&mut world, NANO);
    claim(&mut world, 1, set(0..31));
    claim(&mut world, 2, set(0..32));
    for peer in [1, 2].map(PeerId) {
        world.holders.on_lead(&mut world.cx, peer, &header(SLOT).into(), true, &mut world.peers);
    }
    assert_eq!(seek_after(&mut world, WAVE_GAP), [PeerId(1)]);
}

#[test]
fn the_budget_of_clients_grows_with_the_number_of_blocks() {
    let mut world = World::linked(40);
    world.holders.set_proposers(48, 4);
    let questions: usize = (0..150).map(|slot| seek_slot(&mut world, slot, URGENT).len()).sum();
    assert!(questions >= 4 * URGENT_QUESTIONS_PER_S as usize, "{questions}");
}

#[test]
fn on_full_cores_waves_stay_small_reach_every_link_in_the_end_and_do_not_count_against_the_block() {
    let mut world = World::linked(100);
    world.fill_cores(Duration::ZERO);
    world.exhaust(Repair::Lookup);
    assert_eq!(seek_slot(&mut world, SLOT, URGENT), []);
    assert!(lookup(&world).is_held_up());
    assert!(!seek_slot(&mut world, SLOT - 1, CUSTODY).is_empty());
    let waves = Vec::from_iter((0..60).map(|_| seek_after(&mut world, WAVE_GAP)));
    assert!(waves.iter().all(|wave| wave.len() < FIRST_WAVE_PEERS), "{waves:?}");
    assert_eq!(sorted(waves.concat().into_iter().take(99)), sorted((1..100).map(PeerId)));
    assert!(!lookup(&world).is_held_up());
}
