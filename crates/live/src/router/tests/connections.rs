//! Links and subscriptions: what begins with them, keeps them and ends them.

use super::scripted::*;
use crate::fixture::*;
use crate::wire::Message;
use crate::{Input, PeerId};

#[test]
fn a_new_link_is_told_this_nodes_load_at_once() {
    let mut node = Scripted::ready(4, SLOT);
    node.disconnect(PROPOSER);
    node.run(ms(1000));
    let seen = node.during(ms(0), |node| node.connect(PROPOSER));
    assert_eq!(seen.told(|message| matches!(message, Message::Load(_))), [PROPOSER]);
}

#[test]
fn a_second_connection_replaces_the_first_and_ends_its_subscription() {
    let mut node = Scripted::ready(16, SLOT);
    let subscriber = node.add_subscriber();
    node.connect(subscriber);
    let status = node.status();
    assert_eq!((status.peers.len(), status.subscribers), (15, 0));
}

#[test]
fn a_banned_peer_that_connects_again_is_closed() {
    let mut node = Scripted::ready(4, SLOT);
    assert_eq!(node.during(ms(0), |n| n.handle(Input::Malformed(PROPOSER))).closed(), [PROPOSER]);
    assert_eq!(node.during(ms(0), |node| node.connect(PROPOSER)).closed(), [PROPOSER]);
}

#[test]
fn a_link_is_closed_only_when_neither_end_has_a_use_for_it() {
    let mut node = Scripted::new(6, SLOT);
    node.add_epoch(SLOT - 50, 4, PROPOSER);
    let mut node = node.settled();
    let [mate, unwanted, wanting] = [2, 4, 5].map(PeerId);
    let seen = node.during(ms(15_000), |node| {
        node.connect(unwanted);
        node.connect(wanting);
        node.say(unwanted, Message::Keep(false));
        node.say(mate, Message::Keep(false));
    });
    assert_eq!(seen.closed(), [unwanted]);
}

#[test]
fn a_peer_that_finds_a_use_for_its_link_again_is_told_the_load() {
    let mut node = Scripted::ready(4, SLOT);
    let reports = [false, true].map(|keep| {
        let seen = node.during(ms(0), |node| node.say(PROPOSER, Message::Keep(keep)));
        pick!(seen.messages(PROPOSER), Message::Load(_) => ()).len()
    });
    assert_eq!(reports, [0, 1]);
}

#[test]
fn a_subscriber_can_leave() {
    let mut node = Scripted::ready(16, SLOT);
    let subscriber = node.add_subscriber();
    assert_eq!(node.status().subscribers, 1);
    node.say(subscriber, Message::Unsubscribe(0));
    assert_eq!(node.status().subscribers, 0);
}

#[test]
fn a_provider_that_offers_no_uplink_is_left_for_another() {
    let mut node = Scripted::ready(16, SLOT);
    let lane = node.far_lane();
    let old = node.provider(lane).unwrap();
    let seen = node.during(ms(1000), |node| node.offer_uplink(old, 0.0));
    assert!(node.provider(lane).is_some_and(|new| new != old));
    assert!(seen.messages(old).contains(&Message::Unsubscribe(0)));
}

#[test]
fn a_node_whose_upload_is_capped_dials_only_a_few_peers_at_a_time() {
    let dials = |slot| Scripted::new(16, slot).watch(ms(3000)).dials().len();
    assert_eq!(dials(SLOT), 15);
    assert!((1..8).contains(&dials(MY_SLOT)), "it may have published before it started");
}

/// How many of 16 starting nodes dial a validator with a tenth of the stake of 1,000 when asked to, after `prepare`.
fn diallers_of_a_hub(slot: crate::Slot, prepare: impl Fn(&mut Scripted)) -> usize {
    let (mut list, hub) = (validators(0..1000), PeerId(999));
    list[hub.index()].stake = 111;
    let epoch = epoch(list);
    assert_ne!(epoch.lanes().lane_of(hub), epoch.lanes().lane_of(ME));
    let dials = |&seed: &u8| {
        let config = crate::Config { seed: [seed; 32], ..config(ME) };
        let mut node = Scripted::with(config, epoch.clone(), slot);
        let seen = node.during(ms(0), |node| {
            prepare(node);
            node.handle(crate::seam::Command::Dial(hub, ms(100)));
        });
        seen.dials().contains(&hub)
    };
    (0..16).filter(dials).count()
}

#[test]
fn nodes_that_start_together_take_turns_at_a_hub_unless_they_must_soon_sign() {
    let [at_once, later, in_the_end] =
        [0, 18_000, 37_000].map(|wait_ms| diallers_of_a_hub(SLOT, |node| node.run(ms(wait_ms))));
    assert!(at_once < 6 && (at_once + 1..16).contains(&later), "{at_once}, and then {later}");
    assert_eq!([in_the_end, diallers_of_a_hub(MY_SLOT - 1, |_| ())], [16; 2]);
}

#[test]
fn a_node_that_starts_on_a_running_chain_dials_a_hub_at_once() {
    let hear_of_a_block = |node: &mut Scripted| {
        node.connect(PROPOSER);
        node.say(PROPOSER, Message::Announce(ALIAS, header(SLOT).into()));
        node.run(ms(300));
    };
    assert_eq!(diallers_of_a_hub(SLOT, hear_of_a_block), 16);
}

/// Validators 1 to 500 dial in, and each subscribes if its number is a multiple of five.
fn crowd(node: &mut Scripted) -> Vec<PeerId> {
    let seen = node.during(ms(0), |node| {
        for peer in (1..=500).map(PeerId) {
            node.connect(peer);
            if peer.0 % 5 == 0 {
                node.say(peer, Message::Subscribe { epoch: 0, limit: u16::MAX });
            }
        }
    });
    seen.closed()
}

#[test]
fn among_many_lanes_links_have_a_limit_at_the_start_and_around_a_turn_only() {
    for (size, slot, uptime_ms, links) in [
        (4000, SLOT, 8000, 360),
        (4000, SLOT, 20_000, 500),
        (4000, MY_SLOT - 2, 20_000, 360),
        (1000, MY_SLOT - 2, 8000, 500),
    ] {
        let mut node = Scripted::new(size, slot);
        node.run(ms(uptime_ms));
        crowd(&mut node);
        assert_eq!(node.status().peers.len(), links, "among {size}, in slot {slot}");
    }
}

#[test]
fn a_new_link_displaces_an_idle_one_and_no_core_mate_subscriber_or_proposer() {
    let mut node = Scripted::new(4000, SLOT);
    node.run(ms(8000));
    crowd(&mut node);
    node.run(ms(3000));
    let newcomers = (1000..1200).map(PeerId);
    let closed = node.during(ms(0), |node| newcomers.for_each(|it| node.connect(it))).closed();
    assert_eq!(closed.len(), 200);
    for peer in closed {
        let seat = node.epoch.lanes().seat(peer).unwrap();
        // A mate's subscription is refused.
        let is_kept = if seat.lane == node.my_lane() { seat.core } else { peer.0 % 5 == 0 };
        assert!(peer.0 <= 500 && peer != PROPOSER && !is_kept, "{peer:?}");
        assert!(!node.swarm().peers.links.seems_down(peer));
    }
}
