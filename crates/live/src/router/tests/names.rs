//! Receipts between nodes that may have different validator sets for a block's slot.

use std::ops::Range;

use super::leases::receive;
use super::readiness::{bring, certificates_in, lacking_a_set};
use super::rosters::word_of;
use super::scripted::*;
use crate::dispersal::{NAMES, Names, SetName};
use crate::fixture::*;
use crate::links::recent;
use crate::wire::Message;
use crate::{Epoch, Event, Input, Offence, Output, PeerId, Receipt};

/// A proposer of nine that lacks a later set and has published. Its four links are of this release.
fn proposing() -> (Scripted, std::sync::Arc<Epoch>, Sample) {
    let ((mut node, later, [old, _]), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
    (1..5).for_each(|peer| node.say(PeerId(peer), recent()));
    node.say(PeerId(1), old);
    node.during(ms(300), |node| node.publish(&block));
    (node, later, block)
}

fn name(node: &mut Scripted, collector: u32, block: &Sample, signers: Range<u32>, set: &Epoch) {
    for signer in signers.map(PeerId) {
        node.say(PeerId(collector), Names::sign(&config(signer), block.id(), set).message());
    }
}

#[test]
fn a_collector_that_lacks_a_later_set_does_not_hide_that_its_signers_have_it() {
    let (mut node, later, block) = proposing();
    let seen = node.during(ms(4700), |node| {
        name(node, 1, &block, 4..9, &later);
        bring(node, 1, &block, 4..9);
    });
    assert!(certificates_in(seen).is_empty());
    let seen = node.during(ms(600), |node| node.handle(Input::Epoch(later.clone())));
    assert_eq!(certificates_in(seen)[0].verify(&config(ME).chain, &later), Ok(()));
}

#[test]
fn nor_does_one_that_drops_their_names_or_changes_them() {
    let (mut node, later, block) = proposing();
    // They can be dialled, and have yet to say more than this.
    for signer in (5..9).map(PeerId) {
        node.connect(signer);
        node.say(signer, recent());
    }
    assert!(certificates_in(node.during(ms(4700), |node| bring(node, 1, &block, 5..9))).is_empty());
    let mut changed = Names::sign(&config(PeerId(5)), block.id(), &later);
    changed.set = (node.epoch.first_slot(), node.epoch.fingerprint());
    let seen = node.during(ms(100), |node| node.say(PeerId(1), changed.message()));
    let bans = pick!(seen.outputs, Output::Event(Event::Banned(peer, why)) => (*peer, *why));
    assert_eq!(bans, [(PeerId(1), Offence::BadReceipt)]);
}

#[test]
fn one_that_drops_names_keeps_no_certificate_from_being_made() {
    let (mut node, _, block) = proposing();
    let epoch = node.epoch.clone();
    let seen = node.during(ms(2600), |node| bring(node, 1, &block, 4..9));
    let asked = seen.told(|it| matches!(it, Message::WantReceipts { lane: true, .. }));
    assert!(asked.iter().any(|&peer| peer != PeerId(1)) && certificates_in(seen).is_empty());
    let seen = node.during(ms(100), |node| {
        name(node, 2, &block, 4..9, &epoch);
        bring(node, 2, &block, 4..9);
    });
    assert_eq!(certificates_in(seen)[0].verify(&config(ME).chain, &epoch), Ok(()));
}

#[test]
fn nor_does_an_old_collector_of_signers_that_cannot_be_dialled() {
    let (mut node, _, block) = proposing();
    assert!(certificates_in(node.during(ms(2500), |node| bring(node, 1, &block, 4..9))).is_empty());
    assert_eq!(certificates_in(node.watch(ms(600))).len(), 1);
}

#[test]
fn a_signer_gives_an_old_collector_with_another_set_no_receipt() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    let old = word_of(Scripted::new(4, SLOT));
    node.add_epoch(SLOT, 4, PROPOSER);
    receive(&mut node, &block);
    node.say(PeerId(3), recent());
    let mut receipts_for = |peer| {
        let seen = node.during(ms(300), |node| {
            node.say(peer, old.clone());
            node.say(peer, Message::WantReceipts { block: block.id(), lane: false });
        });
        given(&seen, peer).1
    };
    assert_eq!([1, 2, 3].map(PeerId).map(&mut receipts_for), [1, 0, 1]);
}

#[test]
fn a_word_of_a_later_set_stands_when_its_signer_goes_on_to_one_that_the_proposer_has() {
    let ((mut node, later, [_, new]), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
    let mut signer = Scripted::new(9, MY_SLOT + 1);
    signer.handle(Input::Epoch(later));
    [&mut node, &mut signer].into_iter().for_each(|it| it.add_epoch(MY_SLOT + 1, 9, ME));
    let next = word_of(signer);
    (1..4).for_each(|peer| node.say(PeerId(peer), new.clone()));
    let seen = node.during(ms(4700), |node| {
        node.publish(&block);
        (1..5).for_each(|peer| bring(node, peer, &block, peer..peer + 1));
        (1..4).for_each(|peer| node.say(PeerId(peer), next.clone()));
    });
    assert!(certificates_in(seen).is_empty());
}

#[test]
fn during_an_upgrade_receipts_count_without_names() {
    let (mut node, _, block) = proposing();
    assert!(certificates_in(node.during(ms(300), |node| bring(node, 1, &block, 4..9))).is_empty());
    let seen = node.during(ms(600), |node| (3..5).for_each(|old| node.connect(PeerId(old))));
    assert_eq!(certificates_in(seen).len(), 1);
}

#[test]
fn at_its_end_the_richest_that_name_no_set_are_dialled() {
    let mut list = validators(0..400);
    list[399].stake = 500;
    let mut node = Scripted::with(config(ME), epoch(list), MY_SLOT);
    // It says whether the rich one was dialled. It is not taken as a contact.
    let take_dials = |node: &mut Scripted| {
        let dials = node.watch(ms(50)).dials();
        for &peer in &dials {
            node.connect(peer);
            node.say(peer, recent());
            if peer.0 >= 393 {
                node.disconnect(peer);
            }
        }
        dials.contains(&PeerId(399))
    };
    (0..160).for_each(|_| _ = take_dials(&mut node));
    let block = Sample::new(MY_SLOT, 32);
    node.publish(&block);
    let collector = node.providers()[0];
    bring(&mut node, collector.0, &block, 393..400);
    assert!((0..80).any(|_| take_dials(&mut node)));
    node.connect(PeerId(399));
    let seen = node.watch(ms(3000));
    assert!(seen.told(|it| matches!(it, Message::WantReceipts { .. })).contains(&PeerId(399)));
    let seen = node.during(ms(100), |node| bring(node, 399, &block, 399..400));
    assert_eq!(certificates_in(seen).len(), 1);
}

/// The signers are in the set after that one, and list no other. The proposer may have it, or lack it too.
#[test]
fn nor_does_it_matter_that_the_later_set_has_ended() {
    for has_next in [false, true] {
        let ((mut node, later, _), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
        let mut signer = Scripted::new(9, MY_SLOT + 1);
        signer.handle(Input::Epoch(later.clone()));
        signer.add_epoch(MY_SLOT + 1, 9, ME);
        if has_next {
            node.add_epoch(MY_SLOT + 1, 9, ME);
        }
        let word = word_of(signer);
        node.during(ms(300), |node| node.publish(&block));
        let seen = node.during(ms(4700), |node| {
            (1..4).for_each(|peer| node.say(PeerId(peer), word.clone()));
            for peer in 1..5 {
                name(node, peer, &block, peer..peer + u32::from(has_next && peer < 4), &later);
                bring(node, peer, &block, peer..peer + 1);
            }
        });
        assert!(certificates_in(seen).is_empty() && !node.swarm().is_outvoted());
    }
}

/// Peers 1 to 4 are of a release that names no set, and sign from the set after the block's. The proposer has that
/// one. It says whether there is a certificate. Peer 5 may speak before that, or after.
fn certifies_from_the_next_set(
    before: impl Fn(&mut Scripted, Message),
    after: impl Fn(&mut Scripted, &Sample, &Epoch),
) -> bool {
    let ((mut node, later, [_, new]), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
    let mut signer = Scripted::new(9, MY_SLOT + 1);
    signer.handle(Input::Epoch(later.clone()));
    [&mut node, &mut signer].into_iter().for_each(|it| it.add_epoch(MY_SLOT + 1, 9, ME));
    let next = word_of(signer);
    node.connect(PeerId(5));
    before(&mut node, new);
    (1..6).for_each(|peer| node.say(PeerId(peer), next.clone()));
    node.during(ms(300), |node| node.publish(&block));
    let seen = node.during(ms(4700), |node| {
        (1..5).for_each(|peer| bring(node, peer, &block, peer..peer + 1));
        node.run(ms(1000));
        after(node, &block, &later);
    });
    !certificates_in(seen).is_empty()
}

#[test]
fn signers_that_do_not_name_an_ended_set_count_unless_anybody_has_had_another_for_the_slot() {
    assert!(certifies_from_the_next_set(|_, _| (), |_, _, _| ()));
    assert!(!certifies_from_the_next_set(
        |_, _| (),
        |it, block, set| name(it, 5, block, 5..6, set)
    ));
    assert!(!certifies_from_the_next_set(|it, word| it.say(PeerId(5), word), |_, _, _| ()));
}

#[test]
fn that_outlasts_a_later_list_with_another_set_that_the_proposer_lacks() {
    let list_both = |node: &mut Scripted, word| {
        let mut peer = Scripted::new(9, MY_SLOT + 1);
        [1, 50].into_iter().for_each(|it| peer.add_epoch(MY_SLOT + it, 9, ME));
        [word, word_of(peer)].into_iter().for_each(|it| node.say(PeerId(5), it));
    };
    assert!(!certifies_from_the_next_set(list_both, |_, _, _| ()));
}

#[test]
fn but_not_its_peers_listing_the_proposers_own_set_for_that_slot() {
    let take_back = |node: &mut Scripted, word| {
        let own = word_of(Scripted::new(9, MY_SLOT));
        [word, own].into_iter().for_each(|it| node.say(PeerId(5), it));
        node.run(ms(300));
    };
    assert!(certifies_from_the_next_set(take_back, |_, _, _| ()));
}

/// Peer 2 has named the later set. It may lie, and the others are then owed a certificate.
fn certifies_by_nameless_signers_out_of_reach() -> bool {
    let (mut node, later, block) = proposing();
    let seen = node.during(ms(4700), |node| {
        name(node, 2, &block, 2..3, &later);
        bring(node, 1, &block, 4..9);
    });
    !certificates_in(seen).is_empty()
}

#[test]
fn nor_do_those_that_a_collector_brings_with_no_name() {
    assert!(!certifies_by_nameless_signers_out_of_reach());
}

#[test]
#[should_panic(expected = "there is no certificate")]
fn known_issue_n_vow6_one_liar_keeps_no_nameless_signer_from_counting() {
    assert!(certifies_by_nameless_signers_out_of_reach(), "there is no certificate");
}

/// All that it hears is what it would if there were no such set.
#[test]
#[should_panic(expected = "it certifies by the old set")]
fn known_issue_w1_old_signers_alone_know_of_a_set_that_has_ended() {
    assert!(!certifies_from_the_next_set(|_, _| (), |_, _, _| ()), "it certifies by the old set");
}

#[test]
fn a_signer_names_a_set_that_has_ended_to_the_proposer_too() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    let set = (node.epoch.first_slot(), node.epoch.fingerprint());
    node.say(PROPOSER, recent());
    node.add_epoch(SLOT + 1, 4, PROPOSER);
    node.handle(Input::Slot(SLOT + 1));
    let seen = node.during(ms(200), |node| {
        node.announce(PROPOSER, &block);
        node.send_chunks(PROPOSER, &block, &(0..32).into(), crate::wire::Hop::Relay);
    });
    assert_eq!(given(&seen, PROPOSER), (vec![(set, 1)], 1));
}

/// The sets and signers that were named to a peer, and then the signers of its receipts.
fn given(seen: &Seen, peer: PeerId) -> (Vec<(SetName, usize)>, usize) {
    let messages = seen.messages(peer);
    let at = messages.iter().position(|it| matches!(it, Message::Receipts(..)));
    let before = &messages[..at.unwrap_or(0)];
    let names = pick!(before, Message::Optional(NAMES, it) => Names::read(it.clone()).unwrap());
    assert!(
        names.iter().all(|it| it.signatures.iter().all(|one| it.is_valid(&config(ME).chain, one)))
    );
    let receipts = pick!(messages, Message::Receipts(_, receipts) => receipts.len());
    (names.iter().map(|it| (it.set, it.signatures.len())).collect(), receipts.iter().sum())
}

#[test]
fn a_signer_names_its_set_to_a_collector_whether_that_asks_early_or_late() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    let (want, set) = (
        Message::WantReceipts { block: block.id(), lane: false },
        (node.epoch.first_slot(), node.epoch.fingerprint()),
    );
    (1..4).for_each(|peer| node.say(PeerId(peer), recent()));
    let seen = node.during(ms(30), |node| {
        node.announce(PROPOSER, &block);
        node.say(PeerId(2), want.clone());
        node.send_chunks(PROPOSER, &block, &(0..32).into(), crate::wire::Hop::Relay);
        node.run(ms(200));
        node.say(PeerId(3), want.clone());
    });
    let named = (vec![(set, 1)], 1);
    assert_eq!([1, 2, 3].map(|it| given(&seen, PeerId(it))), [(vec![], 1), named.clone(), named]);
}

#[test]
fn a_collector_passes_on_the_names_before_the_receipts_and_bans_for_a_forged_one() {
    let (mut node, block) = (Scripted::ready(25, SLOT), Sample::new(SLOT, 32));
    let (mates, epoch) = (node.members(node.my_lane()), node.epoch.clone());
    node.say(PROPOSER, recent());
    node.announce(PROPOSER, &block);
    node.say(PROPOSER, Message::WantReceipts { block: block.id(), lane: true });
    let seen = node.during(ms(300), |node| {
        for &mate in &mates {
            let mut names = Names::sign(&config(mate), block.id(), &epoch);
            names.set.0 += u64::from(mate == mates[0]);
            node.say(mate, names.message());
            let receipt = Receipt::sign(&config(ME).chain, &key(mate), block.id(), set(0..32));
            node.say(
                mate,
                Message::Receipts(block.id(), vec![(receipt.signer, receipt.signature)]),
            );
        }
    });
    let (set, honest) = ((epoch.first_slot(), epoch.fingerprint()), mates.len() - 1);
    assert_eq!(given(&seen, PROPOSER), (vec![(set, honest)], honest));
    assert_eq!(seen.closed(), [mates[0]]);
}

/// The late set gives the slot to peer 2, which signs the same bytes. This node could never remind it of that.
#[test]
fn a_node_that_lacks_a_late_set_gives_its_proposer_no_receipt_under_the_old_header() {
    for informed_in in [SLOT, SLOT + 1] {
        let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
        receive(&mut node, &block);
        let mut informed = Scripted::new(4, SLOT);
        informed.add_epoch(SLOT, 4, PeerId(2));
        informed.add_epoch(SLOT + 1, 4, PeerId(2));
        informed.handle(Input::Slot(informed_in));
        let word = word_of(informed);
        let mut receipts_for = |peer| {
            let seen = node.during(ms(300), |node| {
                node.say(peer, word.clone());
                node.say(peer, Message::WantReceipts { block: block.id(), lane: false });
            });
            given(&seen, peer).1
        };
        assert_eq!([PeerId(2), PROPOSER].map(&mut receipts_for), [0, 1]);
    }
}
