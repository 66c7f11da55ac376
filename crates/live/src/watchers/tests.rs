use super::*;
use crate::fixture::*;

/// The peers that are told in one pass, if so many chunks are held.
fn told(world: &mut World, watchers: &mut Watchers, count: u32) -> Vec<u32> {
    watchers.tend(&mut world.cx, std::iter::empty(), |root| {
        Some((world.catalog.with_root(root).next()?, set(0..count)))
    });
    pick!(world.sent(), (peer, Message::Holding(_, held)) if held.len() == count => peer.0)
}

fn watch(world: &mut World, watchers: &mut Watchers, peer: u32, count: u32) {
    let id = world.know(header(SLOT)).header.id();
    watchers.on_watch(&mut world.cx, PeerId(peer), world.catalog.get(id).unwrap(), set(0..count));
    assert_eq!(world.sent(), [(PeerId(peer), Message::Holding(id, set(0..count)))]);
}

#[test]
fn a_watcher_is_told_once_of_each_gain_until_it_knows_of_k_chunks_or_leaves() {
    let mut world = World::new(2);
    let mut watchers = Watchers::default();
    for (peer, count) in [(1, 0), (2, 0), (1, 0), (3, 32), (4, 0)] {
        watch(&mut world, &mut watchers, peer, count);
    }
    watchers.on_link_down(PeerId(4));
    watchers.check_invariants(|peer| peer != PeerId(4));
    let rounds = [0, 5, 5, 32, 64].map(|count| sorted(told(&mut world, &mut watchers, count)));
    assert_eq!(rounds, [vec![], vec![1, 2], vec![], vec![1, 2], vec![]]);
    assert!(watchers.roots.is_empty());
}

#[test]
fn many_watchers_take_turns_and_are_forgotten_with_their_block() {
    let mut world = World::new(2);
    let mut watchers = Watchers::default();
    let most = REPORTS_PER_PASS as u32;
    (0..2 * most).for_each(|peer| watch(&mut world, &mut watchers, peer, 0));
    assert_eq!(told(&mut world, &mut watchers, 1), sorted(0..most));
    assert_eq!(told(&mut world, &mut watchers, 2), sorted(most..2 * most));
    world.catalog.prune(SLOT + 1);
    assert_eq!(told(&mut world, &mut watchers, 3), [0; 0]);
    assert!(watchers.roots.is_empty());
}

#[test]
fn a_root_that_was_signed_for_many_slots_is_found_first_where_its_chunks_are() {
    let mut world = World::new(2);
    let headers = pick!(sorted(1..20), slot => world.know(header_by(PROPOSER, *slot, 9, 0)).header);
    world.custody.restore(&headers[0], set(0..4));
    for root in [root(0), headers[0].id().root] {
        Watchers::on_find(&mut world.cx, PeerId(5), root, &world.catalog, &world.custody);
    }
    let [(PeerId(5), Message::Headers(found))] = &world.sent()[..] else { panic!() };
    assert_eq!((found.len(), found[0]), (Message::MAX_BATCH, headers[0]));
}

#[test]
fn a_root_is_found_where_its_chunks_are_behind_any_number_of_later_slots() {
    let mut world = World::new(2);
    let headers = pick!(sorted(1..99), slot => world.know(header_by(PROPOSER, *slot, 9, 0)).header);
    world.custody.restore(&headers[0], set(0..4));
    let root = headers[0].id().root;
    Watchers::on_find(&mut world.cx, PeerId(5), root, &world.catalog, &world.custody);
    assert!(matches!(&world.sent()[..], [(_, Message::Headers(found))] if found[0] == headers[0]));
}

#[test]
fn a_peer_watches_only_so_many_roots_and_a_pass_looks_at_only_so_many() {
    let mut world = World::new(2);
    let mut watchers = Watchers::default();
    for bytes in 0..2000 {
        let id = world.know(header_by(PROPOSER, SLOT, bytes, 0)).header.id();
        let (peer, record) = (PeerId(1 + bytes as u32 % 2), world.catalog.get(id).unwrap());
        watchers.on_watch(&mut world.cx, peer, record, IndexSet::EMPTY);
    }
    world.effects();
    assert_eq!([(); 3].map(|()| told(&mut world, &mut watchers, 1).len()), [512, 512, 0]);
}
