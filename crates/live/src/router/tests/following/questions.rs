//! How a follower shares its questions among its upstreams, and paces them.

use super::*;
use crate::Threshold;
use crate::wire::Certify;

#[test]
fn an_upstream_that_announces_blocks_and_sends_nothing_takes_no_places_from_the_others() {
    let mut rig = Rig::new();
    let lacking = |header: Header| News::Restored { header: header.into(), chunks: set(0..0) };
    for slot in SLOT - 20..SLOT - 8 {
        rig.handle(lacking(header(slot)));
        rig.run(HOUSEKEEPING);
        rig.links[0].send(Message::AnnounceRoot(slot as Alias, header(slot).id().root));
    }
    rig.run(ms(500));
    assert_eq!(rig.follower.follower.count(), 12);
    let retained = header(SLOT - 7);
    rig.handle(lacking(retained));
    rig.run(ms(3000));
    let asked = pick!(rig.heard, (1, Message::WatchRoot(root)) => *root);
    assert!(asked.contains(&retained.id().root));
}

#[test]
fn a_thousand_wishes_for_certificates_are_all_passed_on_and_close_no_link() {
    let mut rig = Rig::new();
    let headers = Vec::from_iter((0..1000).map(|bytes| header_by(PROPOSER, 1, bytes, 0)));
    for _ in 0..12 {
        for &header in &headers {
            let wish = Input::WantCertificate(header.into(), Threshold::OneThird);
            rig.follower.handle(rig.now, wish);
        }
        rig.run(ms(2000));
    }
    assert_eq!(pick!(rig.outputs, Job::Live(Output::Close(peer)) => *peer), []);
    let wishes = pick!(rig.heard, (0, Message::Certify(it)) => Certify::block(it));
    assert!(headers.iter().all(|header| wishes.contains(&header.id())));
}

#[test]
fn an_upstream_that_is_behind_with_live_blocks_gets_no_repair_and_one_clients_block_at_a_time() {
    let (mut rig, first) = (Rig::new(), Sample::new(SLOT - 20, 256));
    rig.request(first.header, ms(60_000));
    rig.announce(0, ALIAS, first.header);
    for slot in SLOT..SLOT + 8 {
        rig.handle(News::Slot(slot));
        rig.announce(0, slot as Alias, header(slot));
    }
    let [second, repaired] = [SLOT - 19, SLOT - 18].map(header);
    for index in 0..50 {
        if index == 25 {
            rig.request(second, ms(60_000));
            rig.handle(News::Restored { header: repaired.into(), chunks: set(0..0) });
        }
        rig.give_chunks(0, &first, index..index + 1);
        rig.run(ms(100));
    }
    let are_asked_for = |rig: &Rig| {
        [second, repaired].map(|it| rig.heard.contains(&(0, Message::WatchRoot(it.id().root))))
    };
    assert_eq!(are_asked_for(&rig), [false; 2]);
    rig.run(2 * STALLED);
    assert_eq!(are_asked_for(&rig), [true; 2], "the link is idle now");
}

/// A client asks for so many old blocks, one after the other.
fn backlog(rig: &mut Rig, count: u64) -> Vec<Header> {
    let headers = Vec::from_iter((0..count).map(|nth| header(SLOT - 90 + nth)));
    for &header in &headers {
        rig.request(header, ms(60_000));
        rig.run(ms(2));
    }
    headers
}

#[test]
fn a_root_whose_question_was_lost_does_not_wait_for_all_later_ones() {
    let mut rig = Rig::new();
    let headers = backlog(&mut rig, 60);
    rig.run(ms(5000));
    let asked = pick!(rig.heard, (0, Message::WatchRoot(root)) => *root);
    let end = asked.iter().position(|&root| root == headers[59].id().root).unwrap();
    assert!(asked[..end].iter().filter(|&&root| root == headers[0].id().root).count() > 1);
}

#[test]
fn an_old_block_passes_those_that_were_asked_for_later_and_offered_sooner() {
    let (mut rig, live) = (Rig::new(), Sample::new(SLOT, 256));
    rig.announce(0, ALIAS, live.header);
    let headers = backlog(&mut rig, 3);
    for nth in [1, 2, 0] {
        rig.links[0].send(Message::AnnounceRoot(100 + nth as Alias, headers[nth].id().root));
        rig.run(ms(20));
    }
    for index in 0..26 {
        rig.give_chunks(0, &live, index..index + 1);
        rig.run(ms(100));
    }
    let followed = pick!(rig.heard, (0, Message::Follow(id, _)) => id.root);
    assert_eq!(followed[1..], [1, 2, 0, 1, 2].map(|nth| headers[nth].id().root));
}

#[test]
fn an_old_block_needs_no_free_place_to_pass_one_that_was_asked_for_later() {
    let (mut rig, later) = (Rig::new(), Sample::new(SLOT - 19, 256));
    let earlier = header(SLOT - 20);
    // The first root is not known yet when the second takes the last place.
    rig.handle(News::Fetch(earlier.id().root, rig.now + ms(60_000)));
    rig.request(later.header, ms(60_000));
    rig.announce(0, ALIAS, later.header);
    for slot in SLOT..SLOT + 8 {
        rig.handle(News::Slot(slot));
        rig.announce(0, slot as Alias, header(slot));
    }
    rig.give_chunks(0, &later, 0..1);
    rig.request(earlier, ms(60_000));
    for index in 1..6 {
        rig.give_chunks(0, &later, index..index + 1);
        rig.run(ms(100));
    }
    assert!(rig.heard.contains(&(0, Message::WatchRoot(earlier.id().root))));
}

#[test]
fn an_old_block_passes_one_that_was_asked_for_later_and_has_begun() {
    let (mut rig, later) = (Rig::new(), Sample::new(SLOT - 19, 256));
    let earlier = header(SLOT - 20);
    rig.request(earlier, ms(60_000));
    rig.request(later.header, ms(60_000));
    rig.announce(0, ALIAS, later.header);
    rig.announce(0, ALIAS + 1, earlier);
    for index in 0..26 {
        rig.give_chunks(0, &later, index..index + 1);
        rig.run(ms(100));
    }
    let stopped = pick!(rig.heard, (0, Message::Stop(id)) => id.root);
    assert_eq!(stopped, [later.header.id().root]);
}
