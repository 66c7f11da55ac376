//! Old blocks: finding who holds one, fetching it, and answering others who look for one.

use crate::router::tests::node::{Job, News};

use super::scripted::*;
use crate::fixture::*;
use crate::wire::{Hop, Message};
use crate::{BYTES_PER_MBIT, Config, DiskError, Header, IndexSet, Input, PeerId};

const OLD_SLOT: u64 = SLOT - 9;
const HOLDER: PeerId = PeerId(2);

fn is_watch(message: &Message) -> bool {
    matches!(message, Message::Watch(_) | Message::WatchRoot(_))
}

fn is_want(message: &Message) -> bool {
    matches!(message, Message::Want { .. })
}

fn fetch(node: &mut Scripted, header: &Header, timeout_ms: u64) {
    node.handle(News::Fetch(header.id().root, node.now + ms(timeout_ms)));
}

fn restore(node: &mut Scripted, header: Header, chunks: IndexSet) {
    node.handle(News::Restored { header: Box::new(header), chunks });
}

/// A client waits for the block, and the holder has been asked what it has of it.
fn seek(node: &mut Scripted, block: &Sample) {
    let seen = node.during(ms(30), |node| {
        fetch(node, &block.header, 20_000);
        node.say(HOLDER, Message::Headers(vec![block.header]));
    });
    assert!(seen.told(is_watch).contains(&HOLDER));
}

fn claim(node: &mut Scripted, block: &Sample) {
    node.say(HOLDER, Message::Holding(block.id(), set(0..block.layout().n())));
}

#[test]
fn a_peer_that_sends_an_awaited_header_is_asked_at_once_what_it_holds() {
    let mut node = Scripted::ready(16, SLOT);
    let old = header(OLD_SLOT);
    fetch(&mut node, &old, 20_000);
    let mut lead = |peer| node.during(ms(20), |n| n.say(peer, Message::Headers(vec![old])));
    let asked = lead(HOLDER).told(is_watch);
    let unasked = (1..16).map(PeerId).find(|peer| !asked.contains(peer)).unwrap();
    assert_eq!(lead(unasked).told(is_watch), [unasked]);
}

#[test]
fn a_fetch_starts_as_soon_as_a_holder_is_known() {
    at_any_time(|wait| {
        let mut node = Scripted::ready(4, SLOT);
        let block = Sample::new(OLD_SLOT, 32);
        seek(&mut node, &block);
        node.run(wait);
        assert_eq!(node.during(ms(50), |node| claim(node, &block)).told(is_want), [HOLDER]);
    });
}

#[test]
fn a_holder_that_sends_nothing_is_asked_again_what_it_holds() {
    let mut node = Scripted::ready(4, SLOT);
    let block = Sample::new(OLD_SLOT, 32);
    seek(&mut node, &block);
    let seen = node.during(ms(3000), |node| claim(node, &block));
    assert!(seen.told(is_watch).contains(&HOLDER));
}

#[test]
fn a_second_fetch_starts_as_soon_as_the_first_leaves_it_room() {
    at_any_time(|wait| {
        let config = Config { max_down: Some(2.0 * BYTES_PER_MBIT), ..config(ME) };
        let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
        let blocks = [OLD_SLOT, OLD_SLOT + 1].map(|slot| Sample::new(slot, 128));
        let wanted = |seen: &Seen, of: &Sample| {
            let messages = seen.messages(HOLDER);
            pick!(messages, Message::Want { block, chunks, .. } if *block == of.id() => chunks.clone())
        };
        blocks.iter().for_each(|block| seek(&mut node, block));
        let seen = node.during(ms(20) + wait, |node| blocks.iter().for_each(|b| claim(node, b)));
        assert!(!wanted(&seen, &blocks[0]).is_empty() && wanted(&seen, &blocks[1]).is_empty());
        let mut all_but_one = wanted(&seen, &blocks[0]).remove(0);
        let others = set(0..256).difference(&all_but_one);
        all_but_one.add_all(&others.iter().take(127 - all_but_one.len() as usize).collect());
        let seen = node.during(ms(60), |node| {
            node.announce(HOLDER, &blocks[0]);
            node.send_chunks(HOLDER, &blocks[0], &all_but_one, Hop::Relay);
        });
        assert!(!wanted(&seen, &blocks[1]).is_empty());
    });
}

#[test]
fn a_read_starts_as_soon_as_one_that_failed_leaves_it_memory() {
    at_any_time(|wait| {
        let mut node = Scripted::new(4, SLOT);
        let largest = config(ME).max_block_bytes;
        let headers = (0..20).map(|age| header_by(PROPOSER, OLD_SLOT - age, largest, age as u8));
        let seen = node.during(ms(500) + wait, |node| {
            headers.clone().for_each(|h| restore(node, h, set(0..h.commitment.layout().n())));
            headers.clone().for_each(|header| fetch(node, &header, 20_000));
        });
        let reads = |seen: &Seen| pick!(seen.outputs, Job::Load(id, _) => *id);
        let first = reads(&seen);
        assert!((1..20).contains(&first.len()));
        let seen = node.during(ms(50), |node| node.handle(News::Loaded(first[0], Err(DiskError))));
        assert!(reads(&seen).iter().any(|id| !first.contains(id)));
    });
}

#[test]
fn a_restarted_node_looks_for_what_its_disk_lacks_of_its_lane() {
    let mut node = Scripted::new(4, SLOT);
    restore(&mut node, header(OLD_SLOT), set(0..1));
    assert_ne!(node.settled().seen.told(is_watch), []);
}

#[test]
fn what_peers_said_of_a_block_is_forgotten_when_nobody_wants_it_any_more() {
    let mut node = Scripted::new(16, SLOT);
    let block = Sample::new(OLD_SLOT, 32);
    let lane = node.lane_chunks(node.my_lane(), &block);
    restore(&mut node, block.header, lane);
    let mut node = node.settled();
    for _ in 0..2 {
        let asked = node.during(ms(1000), |node| fetch(node, &block.header, 1000)).told(is_watch);
        assert_eq!(asked.len(), 15);
        asked.iter().for_each(|&p| node.say(p, Message::Holding(block.id(), IndexSet::EMPTY)));
        node.run(ms(15_000));
    }
}

#[test]
fn a_peer_that_watches_a_block_is_told_when_there_is_more_of_it() {
    let mut node = Scripted::ready(4, SLOT);
    let block = Sample::new(SLOT, 32);
    node.during(ms(50), |node| node.say(HOLDER, Message::Watch(Box::new(block.header))));
    let seen = node.during(ms(500), |node| {
        node.announce(PROPOSER, &block);
        node.send_chunks(PROPOSER, &block, &set(0..8), Hop::Seed);
    });
    assert!(seen.messages(HOLDER).contains(&Message::Holding(block.id(), set(0..8))));
}

#[test]
fn a_peer_that_reconnects_is_asked_again_what_it_holds() {
    let mut node = Scripted::ready(4, SLOT);
    let block = Sample::new(OLD_SLOT, 32);
    seek(&mut node, &block);
    node.say(HOLDER, Message::Holding(block.id(), IndexSet::EMPTY));
    node.say(HOLDER, Message::Watch(Box::new(block.header)));
    node.during(ms(100), |node| node.disconnect(HOLDER));
    assert!(node.during(ms(1000), |node| node.connect(HOLDER)).told(is_watch).contains(&HOLDER));
}

#[test]
fn an_old_block_is_served_below_the_uplinks_rate_and_far_below_if_it_meets_a_queue() {
    let share = |queue| {
        let mut node = Scripted::ready(16, SLOT);
        node.run(ms(6000));
        let block = Sample::new(OLD_SLOT, 4096);
        restore(&mut node, block.header, set(0..4096));
        node.uplink_queue = queue;
        node.say(
            HOLDER,
            Message::Want { block: block.id(), proofs: set(0..0), chunks: set(0..4096) },
        );
        node.run(ms(50));
        node.handle(News::Loaded(block.id(), Ok(block.pieces(&set(0..4096)))));
        node.run(ms(1000));
        let sent = node.watch(ms(500)).piece_bytes() as f64;
        sent / 0.5 / BYTES_PER_MBIT / node.status().up_mbps
    };
    let [free, queued] = [0, 150].map(ms).map(share);
    assert!((0.7..0.95).contains(&free) && (0.05..0.3).contains(&queued), "{free}, {queued}");
}

#[test]
fn fewer_old_chunks_are_asked_for_if_they_queue_in_front_of_the_downlink() {
    let asked = |queue| {
        let mut node = Scripted::ready(4, SLOT);
        node.handle(Input::Falsify { up: 1.0, down: 5.0 / node.status().down_mbps });
        let block = Sample::new(OLD_SLOT, 4096);
        seek(&mut node, &block);
        claim(&mut node, &block);
        node.say(HOLDER, Message::AnnounceRoot(super::scripted::ALIAS, block.id().root));
        node.downlink_queue = queue;
        let (mut owed, mut most) = (IndexSet::EMPTY, 0);
        for step in 0..100 {
            for message in node.watch(ms(20)).messages(HOLDER) {
                if let Message::Want { chunks, .. } = message {
                    owed.add_all(&chunks);
                }
            }
            most = if step > 75 { most.max(owed.len()) } else { 0 };
            let sent: IndexSet = owed.iter().take(16).collect();
            node.send_chunks(HOLDER, &block, &sent, Hop::Relay);
            owed = owed.difference(&sent);
        }
        f64::from(most) / node.status().down_mbps
    };
    let [free, queued] = [0, 400].map(ms).map(asked);
    assert!(queued > 0.0 && queued < free / 3.0, "{free}, {queued}");
}
