use super::*;
use crate::fixture::*;

fn offer(root: Root, count: u32) -> Offer {
    Offer { id: BlockId::of_root(root), chunks: set(0..count), is_enough: count >= 32 }
}

/// The peers that are told in one pass, if so many chunks are held.
fn told(world: &mut World, watchers: &mut Watchers, count: u32) -> Vec<u32> {
    watchers.tend(&mut world.cx, std::iter::empty(), |root| offer(root, count));
    pick!(world.sent(), (peer, Message::Holding(_, held)) if held.len() == count => peer.0)
}

fn watch(world: &mut World, watchers: &mut Watchers, peer: u32, count: u32) {
    let id = BlockId::of_root(root(0));
    watchers.on_watch(&mut world.cx, PeerId(peer), offer(id.root, count));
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
fn many_watchers_take_turns() {
    let mut world = World::new(2);
    let mut watchers = Watchers::default();
    let most = REPORTS_PER_PASS as u32;
    (0..2 * most).for_each(|peer| watch(&mut world, &mut watchers, peer, 0));
    assert_eq!(told(&mut world, &mut watchers, 1), sorted(0..most));
    assert_eq!(told(&mut world, &mut watchers, 2), sorted(most..2 * most));
}

#[test]
fn a_peer_watches_only_so_many_roots_and_a_pass_looks_at_only_so_many() {
    let mut world = World::new(2);
    let mut watchers = Watchers::default();
    for nth in 0..2000 {
        watchers.on_watch(&mut world.cx, PeerId(1 + nth as u32 % 2), offer(root(nth), 0));
    }
    world.effects();
    assert_eq!([(); 3].map(|()| told(&mut world, &mut watchers, 1).len()), [512, 512, 0]);
}

#[test]
fn a_spent_budget_keeps_back_news_of_gains_but_not_of_enough_chunks() {
    let (mut world, mut watchers) = (World::new(2), Watchers::default());
    watch(&mut world, &mut watchers, 1, 0);
    world.fill_cores(ms(0));
    world.exhaust(Repair::Progress);
    let rounds = [5, 32].map(|count| told(&mut world, &mut watchers, count));
    assert_eq!(rounds, [vec![], vec![1]]);
}
