//! Pushed blocks and their repair, and how a follower chooses its sources.

use std::net::SocketAddr;

use super::*;
use crate::wire::List;
use crate::wire::relay::{Offer, Path, Referral, Relay, Role, Share, Subscription, mark_of};
use crate::{FollowerId, IndexSet, Newcomer, Welcome};

impl Rig {
    fn relay(&mut self, from: usize, message: Relay) {
        self.links[from].send(message.into());
        self.run(ms(4));
    }

    fn subscription(&self, to: usize) -> Subscription {
        let mut all = self.heard.iter().filter_map(|(at, message)| match message {
            Message::Relay(it) if *at == to => match &**it {
                Relay::Subscribe { subscription } => Some(subscription),
                _ => None,
            },
            _ => None,
        });
        all.next_back().unwrap().clone()
    }

    /// An upstream says that it pushes what it was subscribed to. Gives those chunks.
    fn push(&mut self, from: usize, block: &Sample) -> Vec<u16> {
        let (stripes, layout) = (self.subscription(from).unseated.part, block.layout());
        self.relay(
            from,
            Relay::Pushing { alias: ALIAS, stripes, count: stripes.first_parts(layout) },
        );
        self.announce(from, ALIAS, block.header);
        let part = |it: Stripes| {
            Vec::from_iter(it.chunks(layout).iter().take(it.first_parts(layout) as usize))
        };
        stripes.iter().map(Stripes::only).flat_map(part).map(|it| it as u16).collect()
    }

    fn give_each(&mut self, from: usize, block: &Sample, chunks: &[u16]) {
        chunks.iter().for_each(|&index| self.give_chunks(from, block, index..index + 1));
    }

    fn has_rebuilt(&self) -> bool {
        self.outputs.iter().any(|it| matches!(it, Job::Live(Output::Rebuild(..))))
    }

    /// An upstream offers every stripe by this path, and grants all that it has been asked for.
    fn offer(&mut self, from: usize, marks: Vec<[u8; 4]>, delay_ms: u16) {
        let Subscription { number, seated, .. } = self.subscription(from);
        let path = Path { marks: List(marks), delay_ms, queue_ms: 0 };
        let (granted, stripes) = (seated.stripes(), Stripes::ALL);
        let offer = Offer {
            number,
            granted,
            stripes,
            path,
            seats: 32,
            scarce: Some(5),
            ..Offer::default()
        };
        self.relay(from, Relay::Offer { offer });
    }

    fn found(&self) -> Vec<Option<SocketAddr>> {
        pick!(self.outputs, Job::Live(Output::Assign(_, Some((_, address)))) => *address)
    }
}

#[test]
fn a_pushed_block_is_not_asked_for_even_if_its_pieces_overtake_their_header() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    let early = rig.subscription(2).unseated.part.chunks(block.layout());
    rig.give_each(2, &block, &Vec::from_iter(early.iter().take(12).map(|it| it as u16)));
    let pushed = [0, 1, 2].map(|from| rig.push(from, &block));
    (0..2).for_each(|from| rig.give_each(from, &block, &pushed[from]));
    assert!(rig.has_rebuilt());
    assert_eq!(rig.stripes(), []);
}

#[test]
fn the_stripes_of_a_source_that_withholds_are_asked_of_those_that_have_delivered() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    let pushed = [0, 1, 2].map(|from| rig.push(from, &block));
    (0..2).for_each(|from| rig.give_each(from, &block, &pushed[from]));
    rig.run(ms(120));
    let held = IndexSet::from_iter(pushed[..2].concat().into_iter().map(u32::from));
    let asked = pick!(rig.heard, (to, Message::Follow(_, it)) => (*to, it.clone()));
    let [(0, first), (1, second)] = &asked[..] else { panic!("{asked:?}") };
    assert!((first.stripes & second.stripes).is_empty() && first.held == held);
    assert!((32..36).contains(&(held.len() + first.count + second.count)), "{asked:?}");
}

#[test]
fn a_relay_that_has_gone_on_to_a_later_block_is_not_waited_for() {
    let mut rig = Rig::of(config(PeerId(99)), [11, 12, 50]);
    let (block, later) = (Sample::new(SLOT, 32), Sample::new(SLOT + 1, 256));
    let pushed = [0, 1, 2].map(|from| rig.push(from, &block));
    rig.announce(2, ALIAS + 1, later.header);
    let give_later = |rig: &mut Rig, chunks: std::ops::Range<u16>| {
        for index in chunks {
            let group = later.layout().group_of(index.into()) as u16;
            for id in [PieceId::Proof(group), PieceId::Chunk(index)] {
                rig.give(2, Piece { alias: ALIAS + 1, ..later.piece(id, Hop::Relay) });
            }
        }
    };
    give_later(&mut rig, 0..30);
    (0..2).for_each(|from| rig.give_each(from, &block, &pushed[from]));
    give_later(&mut rig, 30..80);
    let asked = pick!(rig.heard, (to, Message::Follow(id, _)) => (*to, *id));
    assert!(asked.contains(&(0, block.id())) && asked.contains(&(1, block.id())), "{asked:?}");
}

#[test]
fn a_push_of_a_block_that_it_has_is_stopped_and_the_subscription_stands() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.push(0, &block);
    rig.give_chunks(0, &block, 0..32);
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    let before = rig.subscription(1);
    rig.push(1, &block);
    assert_eq!(pick!(rig.heard, (to, Message::Stop(_)) => *to), [1]);
    assert_eq!(rig.subscription(1), before);
}

#[test]
fn stripes_move_to_a_cheaper_source_and_leave_the_old_one_only_once_that_has_agreed() {
    let mut rig = Rig::new();
    rig.run(HOUSEKEEPING);
    (0..2).for_each(|_| rig.offer(0, vec![[1; 4]], 400));
    assert_eq!(rig.subscription(0).seated, Share::part_of(Stripes::ALL));
    assert!((0..3).all(|to| rig.subscription(to).unseated == Share::default()));
    rig.offer(1, vec![[2; 4]], 10);
    let moving = rig.subscription(1).seated.part;
    assert_eq!((moving.len(), rig.subscription(0).seated.part), (1, Stripes::ALL));
    rig.offer(1, vec![[2; 4]], 10);
    assert_eq!(rig.subscription(0).seated.part, Stripes::ALL - moving);
}

#[test]
fn a_follower_relays_once_a_stranger_has_reached_it_and_takes_no_path_through_itself() {
    let config = Config { serves_strangers: true, ..config(PeerId(99)) };
    let (own, mut rig) = (mark_of(&config.key.public()), Rig::with(config));
    let settle = |rig: &mut Rig, second: Vec<[u8; 4]>| {
        for _ in 0..24 {
            (0..3).for_each(|from| {
                rig.offer(from, if from == 0 { vec![[1; 4]] } else { second.clone() }, 9)
            });
            rig.run(HOUSEKEEPING);
        }
        (0..3).map(|to| rig.subscription(to).seated.whole.len()).sum::<u32>()
    };
    let arrive = |rig: &mut Rig, number| {
        let (key, address) = (key(PeerId(number)).public(), ([8, 8, 8, 8], 1).into());
        let newcomer = Newcomer { key, address, welcome: Welcome::Open };
        rig.handle(Input::Newcomer(FollowerId(0).connection(), newcomer));
    };
    // Its NAT would let in a node that it has dialled.
    arrive(&mut rig, 11);
    assert_eq!((settle(&mut rig, vec![[2; 4]]), rig.subscription(0).role), (0, Role::Leaf));
    assert!(rig.heard.iter().any(|it| it.1 == Relay::WantDialBack.into()));
    arrive(&mut rig, 77);
    assert_eq!(
        (settle(&mut rig, vec![[2; 4]]), rig.subscription(0).role),
        (2, Role::Relay { stripe: 5 })
    );
    assert_eq!(settle(&mut rig, vec![[2; 4], own, [3; 4]]), 1);
}

#[test]
fn a_source_can_have_it_dial_only_so_often_and_one_host_hardly_at_all() {
    let dials = |host: &dyn Fn(u32) -> [u8; 4]| {
        let mut rig = Rig::new();
        rig.offer(0, Vec::new(), 0);
        for round in 0..100 {
            let named = |nth: u32| {
                let key = crate::PublicKey(std::array::from_fn(|at| nth.to_le_bytes()[at % 4]));
                (key, SocketAddr::from((host(nth), nth as u16 + 1)))
            };
            let referrals =
                (24 * round..24 * round + 23).map(named).map(|(key, address)| Referral {
                    key,
                    address: Some(address),
                    stripes: Stripes::ALL,
                    delay_ms: 0,
                    rtt_ms: 0,
                });
            rig.relay(0, Relay::Referrals { referrals: List(referrals.collect()) });
            let (key, address) = named(24 * round + 23);
            rig.relay(0, Relay::DialBack { key, address });
            let dialled = rig.dials().into_iter().rfind(|&peer| peer >= 3);
            dialled.into_iter().for_each(|peer| rig.handle(Input::Disconnected(PeerId(peer))));
            rig.run(ms(90));
        }
        assert!(rig.follower.follower.upstreams.len() < 100);
        rig.found().len()
    };
    assert!((10..=144).contains(&dials(&|nth| [8, (nth >> 8) as u8, nth as u8, 1])));
    assert!((1..=2).contains(&dials(&|_| [8, 8, 8, 8])));
}

#[test]
fn in_a_private_network_it_tries_other_validators_only_when_no_upstream_is_left() {
    let mut rig = Rig::new();
    rig.run(ms(20_000));
    assert_eq!(rig.found(), []);
    (0..3).for_each(|from| rig.handle(Input::Disconnected(PeerId(from))));
    rig.run(ms(8000));
    assert!(!rig.found().is_empty() && rig.found().iter().all(Option::is_none));
}

#[test]
fn referrals_that_it_has_not_asked_for_are_not_dialled() {
    let (mut rig, key) = (Rig::new(), key(PeerId(77)).public());
    let address = Some(([8, 8, 8, 8], 1).into());
    let referral = Referral { key, address, stripes: Stripes::ALL, delay_ms: 0, rtt_ms: 0 };
    for is_asked in [false, true] {
        rig.relay(0, Relay::Referrals { referrals: List(vec![referral.clone()]) });
        rig.offer(0, Vec::new(), 0);
        rig.run(ms(1000));
        assert_eq!(rig.found().len(), usize::from(is_asked));
    }
}

#[test]
fn a_source_that_drips_misses_blocks_and_its_stripes_go_to_the_others() {
    let mut rig = Rig::new();
    for slot in SLOT..SLOT + 3 {
        let block = Sample::new(slot, 256);
        rig.handle(News::Slot(slot));
        assert!(!rig.subscription(2).unseated.part.is_empty());
        let pushed = [0, 1, 2].map(|from| rig.push(from, &block));
        rig.give_each(2, &block, &pushed[2][..2]);
        rig.give_chunks(0, &block, 0..128);
        rig.give_chunks(1, &block, 128..256);
        rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    }
    rig.run(HOUSEKEEPING);
    assert_eq!(rig.subscription(2).unseated, Share::default());
}
