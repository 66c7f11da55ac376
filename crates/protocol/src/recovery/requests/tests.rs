use super::*;
use crate::fixture::*;

/// The roots that one pass asks for, once for each peer, and how many strangers it dials.
fn look(world: &mut World, requests: &mut Requests) -> (Vec<Root>, usize) {
    requests.look_further(&mut world.cx, &[root(999)].into(), &world.peers);
    let effects = world.effects();
    let dials = pick!(effects.signals, Signal::Connect(peer, _) => *peer);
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
    let mut world = World::new(40);
    world.link((1..30).map(crate::PeerId));
    let mut requests = Requests::new();
    for root in [root(0), root(999)] {
        requests.add(&mut world.cx, root, Time::NEVER);
    }
    for finds in 0..40 {
        let dials = usize::from(finds >= FINDS_BEFORE_DIALLING);
        world.wait(FIRST_FIND * 2u32.pow(finds.min(MAX_FIND_DOUBLINGS)) - NANO);
        assert_eq!(look(&mut world, &mut requests), (vec![], dials));
        world.wait(NANO);
        assert_eq!(look(&mut world, &mut requests), (vec![root(0); FIND_PEERS], dials));
    }
}

#[test]
fn a_pass_asks_for_a_few_roots_however_many_there_are_newest_first() {
    let mut world = World::linked(2);
    let mut requests = Requests::new();
    for nth in 0..100 {
        requests.add(&mut world.cx, root(nth), Time::NEVER);
        world.wait(FIRST_FIND);
    }
    let newest: Vec<_> = (0..100).rev().take(FINDS_PER_PASS).map(root).collect();
    assert_eq!(look(&mut world, &mut requests).0, newest);
}
