//! The commands of custody and signing that the minimal custody does not give.

use super::network::Network;
use super::scripted::Scripted;
use crate::fixture::*;
use crate::seam::{Command, Fetch, Goal, Priority, Report};
use crate::wire::{Message, Packet, Stamp};
use crate::{Answer, Config, FollowerId, IndexSet, Input, Live, Offence, PeerId};

#[test]
fn every_kind_of_link_is_reported_and_carries_messages_both_ways() {
    let follower = Config { upstreams: vec![key(PROPOSER).public()], ..config(PeerId(99)) };
    for (config, peer) in
        [(config(ME), PROPOSER), (config(ME), FollowerId(0).connection()), (follower, PeerId(0))]
    {
        let mut live = Live::new(config, Default::default(), epoch(validators(0..4)), SLOT, START);
        live.handle(START, Input::Connected { peer, packet_bytes: PACKET_BYTES, version: 3 });
        let stamp = Some(Stamp { number: 0, ticks: 0, urgent: false });
        let messages = vec![(0, Message::Control(control(1)))];
        live.handle(START, Input::Packet(peer, Packet { stamp, messages, ..Packet::default() }));
        live.obey(START, Command::Send(peer, control(2)));
        live.run_timers(START);
        let mut sent =
            std::iter::from_fn(|| live.poll_transmit(START)).flat_map(|it| it.1.messages);
        assert!(sent.any(|(_, message)| message == Message::Control(control(2))));
        live.obey(START, Command::Ban(peer, Offence::Malformed));
        let reports = Vec::from_iter(std::iter::from_fn(|| live.poll_report()));
        let [
            Report::LinkUp(up),
            Report::Message(from, message),
            Report::Tick(links),
            Report::LinkDown(down),
        ] = &reports[..]
        else {
            panic!("{reports:?}");
        };
        assert_eq!(([*up, *from, links.all[0].peer, *down], message), ([peer; 4], &control(1)));
    }
}

#[test]
fn a_dial_that_has_no_room_under_the_cap_waits_for_it_and_strangers_are_not_dialled() {
    let mut node = Scripted::new(1000, MY_SLOT);
    node.run(ms(10));
    let dial = |node: &mut Scripted| {
        [999, 5000].into_iter().for_each(|it| node.handle(Command::Dial(PeerId(it), ms(3000))))
    };
    assert_eq!(node.during(ms(10), dial).dials(), []);
    let dials = node.watch(ms(2000)).dials();
    assert!(dials.contains(&PeerId(999)) && !dials.contains(&PeerId(5000)), "{dials:?}");
}

#[test]
fn a_lent_block_is_relayed_with_no_header_and_served_by_the_relay_until_it_is_idle() {
    let (mut network, block) = (Network::ready(4), Sample::new(SLOT - 500, 32));
    let (commitment, root) = (block.header.commitment, block.id().root);
    for (node, holder, priority) in
        [(2, 1, Priority::Relay(PeerId(3))), (3, 2, Priority::Client(network.now))]
    {
        network.handle(1, Command::Lend(block.encoded.clone(), vec![PeerId(2)]));
        let fetch = Fetch {
            commitment,
            header: None,
            goal: Goal::Block,
            holders: vec![PeerId(holder)],
            priority,
        };
        network.handle(node, Command::Fetch(Box::new(fetch)));
        network.run(ms(1000));
        assert!(network.swarm(node).transfers.verdict(root).is_some());
        assert!(network.swarm(node).fetches.get(root).is_none());
        network.cut_off = Some(1);
    }
    network.run(ms(6000));
    assert!(network.swarm(2).transfers.verdict(root).is_none());
}

#[test]
fn a_withdrawn_root_leaves_memory_only_if_its_slot_has_expired() {
    for (slot, is_answered) in [(SLOT + 9, true), (SLOT + 500, false)] {
        let (mut network, block) = (Network::ready(4), Sample::new(SLOT, 32));
        network.publish(1, &block);
        network.run(ms(500));
        network.begin_slot(slot);
        network.cut_off = Some(2);
        network.handle(2, Command::Stored(block.header.commitment, IndexSet::EMPTY));
        assert_eq!(matches!(network.fetch(2, &block), Some(Answer::Available(_))), is_answered);
    }
}

#[test]
fn a_proposer_cannot_have_receipts_collected_for_any_number_of_old_roots() {
    let mut node = Scripted::ready(16, SLOT);
    let seen = node.during(ms(500), |node| {
        for (slot, tag) in [SLOT - 9, SLOT - 501, SLOT + 9]
            .into_iter()
            .flat_map(|slot| (0..9).map(move |tag| (slot, tag)))
        {
            let header = header_by(PROPOSER, slot, 9, tag);
            node.say(PROPOSER, Message::Headers(vec![header]));
            node.say(PROPOSER, Message::WantReceipts { block: header.id(), lane: true });
        }
    });
    let mate = node.members(node.my_lane())[0];
    assert_eq!(
        pick!(seen.messages(mate), Message::WantReceipts { block, .. } => block.slot),
        [SLOT - 9; 2]
    );
}

#[test]
fn a_link_that_the_overlay_does_not_need_is_kept_for_as_long_as_custody_asks() {
    let peer = PeerId(999);
    for (command, is_kept) in [
        (None, false),
        (Some(Command::Keep(peer, ms(5000))), true),
        (Some(Command::Dial(peer, ms(5000))), true),
    ] {
        let mut node = Scripted::new(1000, SLOT);
        node.connect(peer);
        command.into_iter().for_each(|command| node.handle(command));
        let mut lets_go_within =
            |span| node.watch(span).messages(peer).contains(&Message::Keep(false));
        assert_eq!([ms(4000), ms(2000)].map(&mut lets_go_within), [!is_kept, is_kept]);
    }
}
