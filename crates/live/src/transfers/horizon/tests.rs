use super::*;
use crate::Slot;
use crate::fixture::*;
use crate::signal::Goal;
use crate::transfers::tests::{OLD, Rig};
use crate::wire::Hop;

/// A node whose providers are near, but for one that is far. It has just had the header of a block
/// that takes its downlink 1.27 s.
struct Receiver {
    rig: Rig,
    large: Sample,
    given: u32,
    near: PeerId,
    far: PeerId,
}

impl Receiver {
    fn new() -> Self {
        let mut rig = Rig::new();
        let (near, far) = (rig.world.mates()[0], rig.world.provider(rig.far_lane));
        (0..40).for_each(|_| rig.world.measure(near, ms(10)));
        (0..40).for_each(|_| rig.world.measure(far, ms(300)));
        let large = Sample::new(SLOT - 1, 900);
        rig.announce(large.header);
        Self { rig, large, given: 0, near, far }
    }

    /// So many ticks pass, each with so many chunks. Gives what the near and the far peer were told.
    fn receive(&mut self, ticks: u32, chunks: u32) -> [Vec<(Slot, bool)>; 2] {
        let mut sent = Vec::new();
        for _ in 0..ticks {
            self.rig.give(PROPOSER, &self.large, set(self.given..self.given + chunks), Hop::Seed);
            self.given += chunks;
            sent.extend(self.rig.tick_after(ms(25)).sent());
        }
        [self.near, self.far].map(|peer| {
            let own = Vec::from_iter(sent.iter().filter(|(to, _)| *to == peer).cloned());
            pick!(own, (_, Message::Reserve(block, stands)) => (block.slot, *stands))
        })
    }
}

#[test]
fn a_block_reserves_the_downlink_once_it_is_pressed_and_lets_go_when_it_is_in() {
    let mut node = Receiver::new();
    node.rig.announce(header(SLOT));
    assert_eq!(node.receive(32, 15), [[], []]);
    assert_eq!(node.receive(8, 15), [[(SLOT - 1, true)]; 2]);
    let told = node.receive(48, 15);
    assert!(told.iter().all(|told| told.last().is_some_and(|&(_, stands)| !stands)));
}

#[test]
fn a_block_that_is_late_keeps_the_downlink_only_if_it_takes_most_of_it() {
    for (chunks, keeps) in [(15, true), (6, false)] {
        let mut node = Receiver::new();
        node.receive(40, 0);
        node.rig.announce(header(SLOT));
        let [near, _] = node.receive(48, chunks);
        assert_eq!((near[0], near.last()), ((SLOT - 1, true), Some(&(SLOT - 1, keeps))));
    }
}

#[test]
fn beside_an_overdue_old_block_a_late_one_keeps_the_downlink_if_it_will_end_while_live() {
    // Eight chunks a tick are under half of the downlink. With six, the block would take over 4 s.
    let cases =
        [(true, 8, 8, true), (false, 8, 8, false), (true, 8, 0, false), (true, 6, 6, false)];
    for (is_overdue, first, then, keeps) in cases {
        let (mut node, old) = (Receiver::new(), header(OLD));
        node.receive(40, 0);
        node.rig.fetch(old, Goal::Block);
        node.rig.call(|transfers, cx, env| {
            transfers.review_overdue(cx, |root| is_overdue && root == old.id().root, env)
        });
        node.rig.announce(header(SLOT));
        let told = [node.receive(30, first), node.receive(18, then)].map(|[near, _]| near).concat();
        assert_eq!((told[0], told.last()), ((SLOT - 1, true), Some(&(SLOT - 1, keeps))));
    }
}

#[test]
fn an_overdue_block_is_not_taken_to_have_stalled_while_the_last_of_another_has_the_downlink() {
    let mut node = Receiver::new();
    node.receive(8, 100);
    let later = Sample::new(SLOT, 900);
    node.rig.announce(later.header);
    node.receive(60, 1);
    assert!(node.rig.get(later.header).unwrap().fetcher().unwrap().follows_lanes());
}

#[test]
fn a_proposer_keeps_later_blocks_back_while_its_own_needs_all_of_its_uplink() {
    for (k, told) in [(1024, vec![(MY_SLOT, true), (MY_SLOT, false)]), (512, vec![])] {
        let mut node = Receiver::new();
        node.rig.verdict(&node.large);
        node.rig.publish(&Sample::new(MY_SLOT, k));
        assert_eq!(node.receive(70, 0)[0], told);
    }
}

#[test]
fn a_block_that_has_the_network_to_itself_reserves_nothing() {
    assert_eq!(Receiver::new().receive(59, 15), [[], []]);
}

#[test]
fn a_block_that_only_trickles_reserves_nothing() {
    let mut node = Receiver::new();
    node.receive(32, 1);
    node.rig.announce(header(SLOT + 1));
    assert!(node.receive(40, 1).iter().flatten().all(|&(slot, _)| slot != SLOT - 1));
}

#[test]
fn a_reservation_moves_to_the_next_block_sooner_at_a_far_sender_and_back_if_the_rest_does_not_come()
{
    let mut node = Receiver::new();
    node.rig.announce(header(SLOT));
    node.receive(55, 15);
    assert_eq!(node.receive(3, 15), [vec![], vec![(SLOT, true)]]);
    assert_eq!(node.receive(1, 0), [vec![], vec![(SLOT - 1, true)]]);
}
