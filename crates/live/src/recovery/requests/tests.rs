use super::*;
use crate::fixture::*;

/// The roots that one pass asks for, once for each peer, and how many strangers it dials.
fn look(world: &mut World, requests: &mut Requests) -> (Vec<Root>, usize) {
    world.call(|cx, env| requests.look_further(cx, &[root(999)].into(), false, env));
    let effects = world.effects();
    let dials = pick!(effects.signals, Signal::Scout(peer, _) => *peer);
    assert!(dials.iter().all(|&peer| world.peers.links.get(peer).is_none() && peer != ME));
    (pick!(effects.sent(), (_, Message::Find(root)) => *root), dials.len())
}

#[test]
fn a_request_lasts_a_little_longer_than_its_most_patient_client() {
    let mut cx = World::new(2).cx;
    let mut requests = Requests::new();
    assert!(requests.add(&mut cx, root(0), START + ms(500)));
    cx.now += ms(100);
    assert!(!requests.add(&mut cx, root(0), START + ms(900)));
    assert!(!requests.add(&mut cx, root(0), START));
    requests.expire(START + ms(900) + (LINGER - NANO));
    assert_eq!(requests.since(root(0)), Some(START));
    requests.expire(START + ms(900) + LINGER);
    assert_eq!(requests.since(root(0)), None);
}

#[test]
fn one_request_too_many_pushes_out_the_one_that_ends_first() {
    let mut world = World::new(2);
    let mut requests = Requests::new();
    for nth in 0..=MAX_REQUESTS {
        requests.add(&mut world.cx, root(nth), if nth == 7 { START } else { Time::NEVER });
    }
    requests.check_invariants();
    assert_eq!(world.dropped(Dropped::Fetch), 1);
    assert!(requests.since(root(7)).is_none() && requests.since(root(MAX_REQUESTS)).is_some());
}

#[test]
fn a_root_that_is_not_coming_is_asked_for_ever_less_often_and_then_among_strangers() {
    let mut world = World::new(28);
    world.link((1..=FIND_PEERS as u32).map(PeerId));
    let mut requests = Requests::new();
    for root in [root(0), root(999)] {
        requests.add(&mut world.cx, root, Time::NEVER);
    }
    for finds in 0..40 {
        let dials = usize::from(finds >= FINDS_BEFORE_DIALLING);
        for passes_left in (0..2u32.pow(finds.min(MAX_FIND_DOUBLINGS))).rev() {
            world.wait(FIRST_FIND - NANO);
            assert!(finds == 0 || look(&mut world, &mut requests) == (vec![], 0));
            world.wait(NANO);
            let asked = vec![root(0); if passes_left == 0 { FIND_PEERS } else { 0 }];
            assert_eq!(look(&mut world, &mut requests), (asked, dials));
            assert_eq!(look(&mut world, &mut requests), (vec![], 0), "an early pass has no budget");
        }
    }
}

#[test]
fn nobody_is_asked_for_a_root_until_it_has_had_time_to_come() {
    let (mut world, mut requests) = (World::linked(30), Requests::new());
    requests.add(&mut world.cx, root(0), Time::NEVER);
    world.wait(FIRST_FIND - NANO);
    assert_eq!(look(&mut world, &mut requests), (vec![], 0));
}

/// Whom so many passes ask for a root, and whom they dial.
fn sweep(world: &mut World, seekers: &[PeerId], passes: usize) -> (Vec<PeerId>, Vec<PeerId>) {
    let mut requests = Requests::new();
    requests.add(&mut world.cx, root(0), Time::NEVER);
    seekers.iter().for_each(|&peer| requests.on_seeker(peer, root(0)));
    world.effects();
    for _ in 0..passes {
        world.wait(FIRST_FIND);
        world.call(|cx, env| requests.look_further(cx, &BTreeSet::new(), false, env));
    }
    let effects = world.effects();
    let asked = pick!(effects.sent(), (peer, Message::Find(_)) => *peer);
    (sorted(asked), sorted(pick!(effects.signals, Signal::Scout(peer, _) => *peer)))
}

#[test]
fn every_link_is_asked_for_a_root_before_any_is_asked_again() {
    assert_eq!(sweep(&mut World::linked(120), &[], 5).0, sorted((1..120).map(PeerId)));
}

#[test]
fn every_stranger_is_dialled_within_nine_seconds_unless_most_contacts_are_looking_too() {
    let mut world = World::new(1000);
    let links = Vec::from_iter((1..200).map(PeerId));
    world.link(links.clone());
    world.subscribe();
    let rate = 100.0 * crate::BYTES_PER_MBIT;
    let believed = world.peers.capacity.rates();
    world.peers.capacity.falsify(rate / believed.up, rate / believed.down);
    let mut dialled = sweep(&mut world, &[], 36).1;
    dialled.dedup();
    let is_stranger = |&peer: &PeerId| world.peers.can_dial(world.now(), &world.epoch, peer);
    assert_eq!(dialled.len(), (1..1000).map(PeerId).filter(is_stranger).count());
    assert!(dialled.len() > 700 && sweep(&mut world, &links, 36).1.len() <= 9);
}

#[test]
fn contacts_that_were_picked_for_being_near_cannot_call_off_the_search() {
    let mut world = World::new(1000);
    world.link((1..200).map(PeerId));
    (0..8).for_each(|_| world.subscribe());
    let (mut near, mut all) = (Vec::new(), 0);
    world.call(|cx, env| {
        let contacts = env.overlays.of(env.peers.members.current_epoch()).contacts();
        let is_drawn = |peer| {
            (0..contacts.lane_count())
                .any(|lane| contacts.sample(cx.now, lane).any(|it| it == peer))
        };
        all = contacts.all_live(&env.peers.links).count();
        near.extend(contacts.all_live(&env.peers.links).filter(|&peer| !is_drawn(peer)));
    });
    assert!(2 * near.len() > all, "{} of {all}", near.len());
    assert!(sweep(&mut world, &near, 36).1.len() > 700);
}

#[test]
fn a_pass_asks_for_a_few_roots_however_many_there_are_the_oldest_and_the_newest() {
    let mut world = World::linked(2);
    let mut requests = Requests::new();
    for nth in 0..100 {
        requests.add(&mut world.cx, root(nth), Time::NEVER);
        world.wait(FIRST_FIND);
    }
    assert_eq!(look(&mut world, &mut requests).0, [0, 1, 2, 99].map(root));
}

#[test]
fn no_root_waits_for_long_behind_newer_ones_whether_those_come_or_not() {
    for do_others_come in [false, true] {
        let (mut world, mut requests) = (World::linked(4), Requests::new());
        let mut asked_at = BTreeMap::new();
        for pass in 0..200 {
            while requests.roots.len() < if do_others_come { 24 } else { 100 } {
                requests.add(&mut world.cx, root(asked_at.len()), Time::NEVER);
                asked_at.insert(root(asked_at.len()), pass);
                world.wait(NANO);
            }
            world.wait(FIRST_FIND);
            for asked in look(&mut world, &mut requests).0 {
                asked_at.insert(asked, pass);
                if do_others_come && asked != root(0) && asked_at.len() < 250 {
                    requests.remove(asked);
                }
            }
            assert!(requests.roots().all(|root| pass - asked_at[&root] < 44), "in pass {pass}");
        }
    }
}

#[test]
fn a_slow_link_dials_a_thousand_strangers_in_time() {
    let mut world = World::new(1000);
    world.link((1..200).map(PeerId));
    let (rate, believed) = (10.0 * crate::BYTES_PER_MBIT, world.peers.capacity.rates());
    world.peers.capacity.falsify(rate / believed.up, rate / believed.down);
    let missed = 800_usize.saturating_sub(sweep(&mut world, &[], 48).1.len());
    assert!(missed == 0, "{missed} were not dialled");
}

#[test]
fn a_stranger_that_gets_the_block_late_is_dialled_in_time() {
    let mut world = World::new(1000);
    world.link((1..200).map(PeerId));
    let early = sweep(&mut world, &[], 48).1.len();
    let late = sweep(&mut world, &[], 96).1.len() - early;
    assert!(late >= 800, "in the second 12 s, {late} strangers were dialled");
}

#[test]
fn once_every_link_has_been_asked_only_a_few_are_asked_at_a_time() {
    assert_eq!(sweep(&mut World::linked(30), &[], 40).0.len(), 29 + 2 * FIND_PEERS);
}

/// The roster is 800 strangers of 6.5 kB each, and live blocks leave the search a tenth of 10 Mbps.
#[test]
#[should_panic(expected = "were not dialled")]
fn known_issue_m2_a_slow_link_that_blocks_keep_busy_does_not_reach_a_thousand_strangers() {
    let mut world = World::new(1000);
    world.link((1..200).map(PeerId));
    let (rate, believed) = (10.0 * crate::BYTES_PER_MBIT, world.peers.capacity.rates());
    world.peers.capacity.falsify(rate / believed.up, rate / believed.down);
    let mut requests = Requests::new();
    requests.add(&mut world.cx, root(0), Time::NEVER);
    for _ in 0..48 {
        world.wait(FIRST_FIND);
        world.call(|cx, env| requests.look_further(cx, &BTreeSet::new(), true, env));
    }
    let dialled = BTreeSet::from_iter(pick!(world.effects().signals, Signal::Scout(it, _) => *it));
    assert!(dialled.len() >= 800, "{} were not dialled", 800 - dialled.len());
}
