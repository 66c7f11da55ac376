//! Sources that come and go in any order, and say anything that is well formed.

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::wire::relay::{Offer, Path, Referral, Relay};
use crate::wire::{Deputy, List};

/// More places than the follower fills, so that some inputs are for none.
const PLACES: usize = 24;

fn any_message(rng: &mut ChaCha8Rng, blocks: &[Sample], subscription: u32) -> Message {
    let stripes = |rng: &mut ChaCha8Rng| Stripes::ALL.deal(0, rng.random_range(1..4));
    let node = |rng: &mut ChaCha8Rng| {
        let number = rng.random_range(30..70_u8);
        (key(PeerId(number.into())).public(), SocketAddr::from(([10, 0, 0, number], 7400)), number)
    };
    let alias = ALIAS + rng.random_range(0..2);
    match rng.random_range(0..8) {
        0 => Message::Announce(alias, blocks[rng.random_range(0..blocks.len())].header.into()),
        1 => Relay::Pushing { alias, stripes: stripes(rng), count: rng.random() }.into(),
        2 => Deputy::Found { deputy: node(rng).0 }.into(),
        3 => {
            let (key, address, _) = node(rng);
            Relay::DialBack { key, address }.into()
        }
        4 | 5 => {
            let referrals = [(); 4].map(|()| {
                let ((key, address, number), stripes) = (node(rng), stripes(rng));
                let address = Some(address).filter(|_| number >= 40);
                Referral { key, address, stripes, delay_ms: 0, rtt_ms: rng.random() }
            });
            Relay::Referrals { referrals: List(referrals.into()) }.into()
        }
        _ => {
            let [delay_ms, queue_ms] =
                [(); 2].map(|()| rng.random::<u16>() >> rng.random_range(0..16));
            let offer = Offer {
                number: if rng.random_bool(0.8) { subscription } else { rng.random() },
                granted: stripes(rng),
                stripes: stripes(rng),
                path: Path { marks: List(vec![rng.random()]), delay_ms, queue_ms },
                seats: rng.random(),
                taken: rng.random(),
                taken_by_relays: rng.random(),
                seat_us: rng.random::<u32>() >> rng.random_range(0..32),
                scarce: rng.random_bool(0.5).then(|| rng.random()),
            };
            Relay::Offer { offer }.into()
        }
    }
}

/// Gives how many sources the follower has dialled beyond the named ones.
fn churn(seed: u64) -> usize {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut rig = Rig::with(Config { is_public: seed.is_multiple_of(2), ..config(PeerId(99)) });
    rig.links.resize_with(PLACES, || Link::new(START, PACKET_BYTES));
    let blocks = [Sample::new(SLOT, 32), Sample::new(SLOT + 1, 4)];
    for _ in 0..1500 {
        let known = rig.follower.follower.upstreams.len();
        let from = rng.random_range(0..PLACES.min(known + 1));
        let peer = PeerId(from as u32);
        match rng.random_range(0..100) {
            0..15 => rig.connect(from),
            15..20 => rig.handle(Input::Disconnected(peer)),
            20 => rig.handle(Input::Malformed(peer)),
            21..30 => rig.run(ms(rng.random_range(0..400))),
            30..40 => {
                let first = rng.random_range(0..60);
                rig.give_chunks(from, &blocks[0], first..first + 2);
            }
            _ => {
                let source = rig.follower.follower.upstreams.get(from);
                let subscription = source.map_or(0, |it| it.next_number() - 1);
                rig.links[from].send(any_message(&mut rng, &blocks, subscription));
                rig.run(ms(4));
            }
        }
    }
    rig.dials().into_iter().filter(|&peer| peer >= 3).count()
}

#[test]
fn no_order_of_sources_and_their_messages_breaks_a_follower() {
    let seeds = std::env::var("SWELL_CHURN_SEEDS").map_or(12, |it| it.parse().unwrap());
    assert!((0..seeds).map(churn).sum::<usize>() > 10 * seeds as usize, "few sources have come");
}

#[test]
fn an_upstream_is_in_touch_from_its_handshake_on() {
    let mut rig = Rig::new();
    (0..3).for_each(|peer| rig.handle(Input::Disconnected(PeerId(peer))));
    assert!(!rig.follower.has_sources());
    let connected = Input::Connected { peer: PeerId(1), packet_bytes: PACKET_BYTES, version: 2 };
    rig.follower.handle(rig.now, connected);
    assert!(rig.follower.has_sources());
}
