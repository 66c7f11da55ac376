//! Comparing validator sets with peers.

use std::sync::Arc;

use super::scripted::*;
use crate::agreement::{OUTVOTED, PLEDGES, ROSTERS};
use crate::fixture::*;
use crate::wire::Message;
use crate::{Config, Epoch, Input, Listed, NextEpoch, PeerId, Roster, RosterStatus};

/// The last thing that the node said of its epochs to a peer.
fn said(seen: &Seen, peer: PeerId) -> Option<Message> {
    seen.messages(peer).into_iter().rfind(|m| matches!(m, Message::Optional(ROSTERS, _)))
}

pub fn word_of(mut node: Scripted) -> Message {
    node.run(ms(300));
    said(&node.during(ms(50), |node| node.connect(PROPOSER)), PROPOSER).unwrap()
}

/// What a node says that has had an epoch since `SLOT`, which the others lack.
fn other_word(size: u32) -> Message {
    let mut other = Scripted::new(size, SLOT);
    other.add_epoch(SLOT, size, PROPOSER);
    word_of(other)
}

pub fn hear(
    node: &mut Scripted,
    peers: impl IntoIterator<Item = u32>,
    word: &Message,
) -> RosterStatus {
    peers.into_iter().for_each(|peer| node.say(PeerId(peer), word.clone()));
    node.run(ms(300));
    node.status().peer_rosters
}

#[test]
fn a_third_of_the_stake_cannot_make_a_node_unready_and_more_can_until_it_has_their_set() {
    let (mut node, word) = (Scripted::ready(15, SLOT), other_word(15));
    assert_eq!(hear(&mut node, 1..6, &word).differing, 5);
    assert!(node.swarm().is_ready());
    assert!(hear(&mut node, [6], &word).outvoted && !node.swarm().is_ready());

    let seen = node.during(ms(3000), |node| node.add_epoch(SLOT, 15, PROPOSER));
    assert_eq!(said(&seen, PeerId(9)), Some(word), "its peers are told of the change");
    assert_eq!(node.status().peer_rosters.differing, 0);
    assert!(node.swarm().is_ready());
}

#[test]
fn any_number_of_keys_without_stake_cannot() {
    let mut validators = validators(0..16);
    validators[2..].iter_mut().for_each(|validator| validator.stake = 0);
    let mut node = Scripted::with(config(ME), epoch(validators), SLOT).settled();
    assert_eq!(hear(&mut node, 2..16, &other_word(16)).differing, 14);
    assert!(node.swarm().is_ready());
}

#[test]
fn a_node_that_is_with_the_majority_stays_ready_however_many_are_not() {
    let mut node = Scripted::ready(16, SLOT);
    hear(&mut node, 9..16, &word_of(Scripted::new(16, SLOT)));
    assert!(!hear(&mut node, 1..9, &other_word(16)).outvoted);
    node.disconnect(PeerId(15));
    assert!(hear(&mut node, [], &other_word(16)).outvoted);
}

#[test]
fn a_peer_that_reaches_an_epoch_sooner_or_later_agrees_and_one_that_lacks_it_does_not() {
    let with_next = |mut node: Scripted| {
        node.add_epoch(SLOT + 1, 4, PROPOSER);
        node
    };
    let [before, after] = [SLOT, SLOT + 1].map(|slot| word_of(with_next(Scripted::new(4, slot))));
    let mut node = with_next(Scripted::ready(4, SLOT));
    let next = NextEpoch { first_slot: SLOT + 1, validators: 4, is_member: true };
    assert_eq!(node.status().next_epoch, Some(next));
    hear(&mut node, [1], &before);
    hear(&mut node, [2], &after);
    let status = hear(&mut node, [3], &word_of(Scripted::new(4, SLOT)));
    assert_eq!((status.heard, status.differing, status.other_next_epoch), (3, 0, 1));

    node.handle(Input::Slot(SLOT + 1));
    let status = hear(&mut node, [], &after);
    assert_eq!((status.differing, status.other_next_epoch), (1, 0));
    assert_eq!(node.status().next_epoch, None);
}

#[test]
fn stakes_seeds_turns_and_settings_are_compared_and_addresses_are_not() {
    let compare = |config: Config, epoch: Arc<Epoch>| {
        let word = word_of(Scripted::with(config, epoch, SLOT));
        let status = hear(&mut Scripted::ready(4, SLOT), [1], &word);
        (status.differing, status.other_settings)
    };
    let edited = |edit: fn(&mut crate::Validator)| {
        let mut validators = validators(0..4);
        edit(&mut validators[2]);
        epoch(validators)
    };
    let dealt = |seed, turns| {
        let roster = Roster::new(validators(0..4)).unwrap();
        Arc::new(Epoch::first(0, roster, [seed; 32], Arc::new(Listed(turns))))
    };
    let usual = || (0..100).map(|slot| usize::from(slot > 0)).collect();
    assert_eq!(compare(config(ME), dealt(0, usual())), (0, 0));
    assert_eq!(compare(config(ME), edited(|v| v.address = Some("other:1".into()))), (0, 0));
    assert_eq!(compare(config(ME), edited(|v| v.stake = 2)), (1, 0));
    assert_eq!(compare(config(ME), dealt(1, usual())), (1, 0));
    assert_eq!(compare(config(ME), dealt(0, vec![1])), (1, 0));
    assert_eq!(compare(Config { max_block_bytes: 1, ..config(ME) }, edited(|_| ())), (0, 1));
}

#[test]
fn bytes_that_make_no_sense_are_skipped() {
    let mut node = Scripted::ready(4, SLOT);
    for length in [0, 7, 8, 23] {
        let word = Message::Optional(ROSTERS, vec![9; length].into());
        assert_eq!(hear(&mut node, [1], &word).heard, 0);
    }
    assert_eq!(hear(&mut node, [1], &Message::Optional(ROSTERS, vec![9; 900].into())).heard, 1);
}

const MANY: u32 = 1000;

/// A node of a large network, with the links that it makes by itself, and its lane-mates among them.
fn among_many() -> (Scripted, Vec<u32>) {
    let mut node = Scripted::new(MANY, SLOT);
    node.answers_dials = true;
    node.run(ms(8000));
    let mates = pick!(node.members(node.my_lane()), peer => peer.0);
    let linked = pick!(node.status().peers, peer => node.epoch.find(&peer.key).unwrap().0);
    assert!(linked.len() < MANY as usize / 4);
    (node, mates.into_iter().filter(|mate| linked.contains(mate)).collect())
}

#[test]
fn in_a_large_network_a_node_whose_lane_differs_asks_others_until_it_knows() {
    let ((mut node, mates), word) = (among_many(), other_word(MANY));
    mates.iter().for_each(|&mate| node.say(PeerId(mate), word.clone()));
    for _ in 0..160 {
        for peer in node.watch(ms(250)).dials() {
            node.say(peer, word.clone());
            node.disconnect(peer);
        }
    }
    let status = node.status().peer_rosters;
    assert!(status.outvoted && status.heard < 520, "{status:?}");

    let status = hear(&mut node, mates.clone(), &word_of(Scripted::new(MANY, SLOT)));
    assert_eq!((status.heard, status.differing), (mates.len(), 0));
}

#[test]
fn a_third_that_dials_in_and_lies_causes_no_dial() {
    let ((mut node, mates), word) = (among_many(), other_word(MANY));
    let (liars, honest): (Vec<_>, Vec<_>) = (1..MANY).partition(|peer| peer % 3 == 0);
    let agreeing = honest.into_iter().filter(|peer| mates.contains(peer));
    hear(&mut node, agreeing, &word_of(Scripted::new(MANY, SLOT)));
    liars.iter().for_each(|&liar| node.connect(PeerId(liar)));
    assert_eq!(hear(&mut node, liars, &word).differing, 333);
    assert!(node.watch(ms(2000)).dials().len() < 4 && node.swarm().is_ready());
}

#[test]
fn nor_can_it_tell_a_node_that_its_slot_is_behind() {
    let (mut node, _) = among_many();
    let is_liar = |peer: PeerId| peer.0 % 3 == 1;
    (1..MANY).map(PeerId).filter(|&peer| is_liar(peer)).for_each(|liar| node.connect(liar));
    node.answers_sync = false;
    for _ in 0..60 {
        for peer in node.watch(ms(1500)).told(|message| matches!(message, Message::Sync { .. })) {
            let slot = if is_liar(peer) { SLOT + 50 } else { SLOT };
            node.say(peer, Message::Synced { slot, has_blocks: true });
        }
        assert!(node.swarm().is_ready());
    }
}

/// For so many seconds, each peer that is dialled says its word and goes. Gives how many were.
fn poll(node: &mut Scripted, seconds: u32, word_of: impl Fn(u32) -> Message) -> usize {
    let mut count = 0;
    for _ in 0..4 * seconds {
        for peer in node.watch(ms(250)).dials() {
            node.say(peer, word_of(peer.0));
            node.disconnect(peer);
            count += 1;
        }
    }
    count
}

/// Each of its links says its word.
fn hear_links(node: &mut Scripted, word_of: impl Fn(u32) -> Message) {
    for peer in pick!(node.status().peers, peer => node.epoch.find(&peer.key).unwrap()) {
        node.say(peer, word_of(peer.0));
    }
}

#[test]
fn in_a_large_network_one_rich_neighbour_does_not_outvote_the_stake_that_is_not_linked() {
    let mut list = validators(0..400);
    list[1].stake *= 215;
    let start = || Scripted::with(config(ME), epoch(list.clone()), SLOT);
    let (mut node, same, other) = (start(), word_of(start()), other_word(400));
    node.answers_dials = true;
    node.run(ms(8000));
    node.connect(PeerId(1));
    node.say(PeerId(1), Message::Keep(true));
    let word = |peer| if peer == 1 { other.clone() } else { same.clone() };
    hear_links(&mut node, word);
    poll(&mut node, 30, word);
    for _ in 0..20 {
        let status = node.status().peer_rosters;
        assert!(status.differing == 1 && !status.outvoted, "{status:?}");
        let dials = poll(&mut node, 5, word);
        assert!(dials <= 15, "it goes on dialling fast: {dials} in 5 s");
    }
}

#[test]
fn nor_does_a_lane_that_is_late_too_hide_that_most_have_another_set() {
    let (mut node, mates) = among_many();
    let (same, other) = (word_of(Scripted::new(MANY, SLOT)), other_word(MANY));
    let is_late = |peer| if mates.contains(&peer) { peer % 5 < 3 } else { peer % 5 == 0 };
    let word = |peer| if is_late(peer) { same.clone() } else { other.clone() };
    hear_links(&mut node, word);
    poll(&mut node, 70, word);
    assert!(node.swarm().is_outvoted(), "{:?}", node.status().peer_rosters);
}

/// A node among 400, with the links that it makes by itself but for one to the last, which has this stake.
/// It has heard those agree. Gives their word too.
fn beside_the_rich(stake: u64, has_address: bool) -> (Scripted, Message) {
    let mut list = validators(0..400);
    list[399].stake = stake;
    list[399].address.take_if(|_| !has_address);
    let start = || Scripted::with(config(ME), epoch(list.clone()), SLOT);
    let (mut node, same) = (start(), word_of(start()));
    node.answers_dials = true;
    node.run(ms(8000));
    node.disconnect(PeerId(399));
    hear_links(&mut node, |_| same.clone());
    (node, same)
}

/// Whether such a node finds that the rich one outvotes it, once a link has said that it is outvoted.
fn is_outvoted_from_afar(has_address: bool) -> bool {
    let ((mut neighbour, same), other) = (beside_the_rich(600, has_address), other_word(400));
    neighbour.connect(PeerId(399));
    for &link in neighbour.providers().iter().chain([&PeerId(399)]) {
        neighbour.say(link, crate::links::recent());
    }
    let mut seen = neighbour.during(ms(600), |it| it.say(PeerId(399), other.clone()));
    if !seen.told(|it| matches!(it, Message::Optional(PLEDGES, _))).is_empty() {
        let mut rich = Scripted::with(config(PeerId(399)), epoch(validators(0..400)), SLOT);
        rich.add_epoch(SLOT, 400, PROPOSER);
        rich.connect(PROPOSER);
        let question = Message::Optional(PLEDGES, Default::default());
        let answer =
            pledges(rich.during(ms(600), |it| it.say(PROPOSER, question)), PROPOSER).remove(0);
        seen.packets.extend(neighbour.during(ms(600), |it| it.say(PeerId(399), answer)).packets);
    }
    let told = seen.told(|it| matches!(it, Message::Optional(OUTVOTED, _)));
    assert!(neighbour.swarm().is_outvoted() && told.len() > 40);

    let (mut node, _) = beside_the_rich(600, has_address);
    node.run(ms(300));
    assert!(!node.swarm().is_outvoted());
    let link = node.providers()[0];
    seen.messages(neighbour.providers()[0])
        .into_iter()
        .filter(|it| matches!(it, Message::Optional(OUTVOTED | PLEDGES, _)))
        .for_each(|it| node.say(link, it));
    poll(&mut node, 5, |peer| if peer == 399 { other.clone() } else { same.clone() });
    node.swarm().is_outvoted()
}

#[test]
fn a_node_none_of_whose_links_differs_finds_that_it_is_outvoted() {
    assert!(is_outvoted_from_afar(true), "it stays ready");
}

#[test]
fn so_does_one_that_can_dial_neither_those_who_differ_nor_any_that_agrees_with_them() {
    assert!(is_outvoted_from_afar(false), "it stays ready");
}

/// Its link is outvoted only by what another has passed on, or runs a release that passes on nothing.
#[test]
#[should_panic(expected = "it stays ready")]
fn known_issue_w24_so_does_one_to_which_no_link_passes_on_their_word() {
    let (mut node, same) = beside_the_rich(600, false);
    node.say(node.providers()[0], Message::Optional(OUTVOTED, vec![1].into()));
    poll(&mut node, 5, |_| same.clone());
    assert!(node.swarm().is_outvoted(), "it stays ready");
}

#[test]
fn it_asks_them_again_as_soon_as_one_link_is_outvoted_no_longer() {
    let ((mut node, same), other) = (beside_the_rich(600, true), other_word(400));
    let (links, alarm) = (node.providers(), |it: u8| Message::Optional(OUTVOTED, vec![it].into()));
    links.iter().for_each(|&link| node.say(link, alarm(1)));
    poll(&mut node, 5, |peer| if peer == 399 { other.clone() } else { same.clone() });
    assert!(node.swarm().is_outvoted());
    node.say(links[0], alarm(0));
    poll(&mut node, 3, |_| same.clone());
    assert!(!node.swarm().is_outvoted());
}

#[test]
fn a_neighbour_with_over_a_third_outvotes_a_node_only_once_too_few_others_have_answered() {
    for others_answer in [true, false] {
        let (mut node, same) = beside_the_rich(300, true);
        node.connect(PeerId(399));
        node.say(PeerId(399), Message::Keep(true));
        node.say(PeerId(399), other_word(400));
        node.answers_dials = others_answer;
        let mut was_outvoted = false;
        for _ in 0..4 * 40 {
            for peer in node.watch(ms(250)).dials() {
                if others_answer {
                    node.say(peer, same.clone());
                }
                node.disconnect(peer);
            }
            was_outvoted |= node.swarm().is_outvoted();
        }
        assert_eq!([was_outvoted, node.swarm().is_outvoted()], [!others_answer; 2]);
    }
}

fn pledges(seen: Seen, peer: PeerId) -> Vec<Message> {
    let messages = seen.messages(peer).into_iter();
    messages.filter(|it| matches!(it, Message::Optional(PLEDGES, _))).collect()
}

pub fn link(node: &mut Scripted, peer: PeerId, word: &Message) {
    node.connect(peer);
    [crate::links::recent(), word.clone()].into_iter().for_each(|it| node.say(peer, it));
}

/// Of four, the first two have no address. The second has most of the stake, and is first with each set.
#[test]
fn it_is_outvoted_by_each_set_anew_and_while_any_bearer_is_left() {
    let (hidden, bearers, mut list) = (PeerId(1), [2, 3].map(PeerId), validators(0..4));
    list[..2].iter_mut().for_each(|it| it.address = None);
    list[1].stake *= 9;
    let start = |me| Scripted::with(config(me), epoch(list.clone()), SLOT);
    let [mut node, mut signer, mut between] = [ME, hidden, bearers[0]].map(start);
    let word = |it: &mut Scripted| {
        it.run(ms(300));
        said(&it.during(ms(50), |it| it.connect(bearers[1])), bearers[1]).unwrap()
    };
    let mut old = word(&mut start(ME));
    link(&mut signer, bearers[0], &old);
    [ME, hidden].into_iter().for_each(|peer| link(&mut between, peer, &old));
    for (slot, leaver) in [(SLOT, bearers[1]), (SLOT + 1, bearers[0])] {
        bearers.into_iter().for_each(|bearer| link(&mut node, bearer, &old));
        [&mut node, &mut signer, &mut between]
            .into_iter()
            .for_each(|it| it.handle(Input::Slot(slot)));
        let (roster, schedule) = (Roster::new(list.clone()).unwrap(), Arc::new(Listed(vec![2])));
        let set = Arc::new(signer.epoch.next(slot, roster, [1; 32], schedule));
        signer.handle(Input::Epoch(set.clone()));
        let new = word(&mut signer);
        let mut seen = between.during(ms(600), |it| it.say(hidden, new.clone()));
        let question = Message::Optional(PLEDGES, Default::default());
        assert!(seen.messages(hidden).contains(&question));
        let answer = signer.during(ms(600), |it| it.say(bearers[0], question));
        let answer = pledges(answer, bearers[0]).remove(0);
        seen.packets.extend(between.during(ms(600), |it| it.say(hidden, answer)).packets);
        for message in seen.messages(ME) {
            if matches!(message, Message::Optional(OUTVOTED | PLEDGES, _)) {
                bearers.into_iter().for_each(|bearer| node.say(bearer, message.clone()));
            }
        }
        assert!(hear(&mut node, [], &old).outvoted, "by the set of slot {slot}");
        node.disconnect(leaver);
        assert!(hear(&mut node, [], &old).outvoted, "without {leaver:?}");
        [&mut node, &mut between].into_iter().for_each(|it| it.handle(Input::Epoch(set.clone())));
        between.during(ms(600), |it| it.say(ME, new.clone()));
        old = new;
    }
}

/// Of three, the first two have no address. The second has most of the stake, and alone has the later set.
#[test]
fn among_few_it_is_outvoted_for_as_long_as_the_link_between_them_is() {
    let (hidden, open, mut list) = (PeerId(1), PeerId(2), validators(0..3));
    list[..2].iter_mut().for_each(|it| it.address = None);
    list[1].stake *= 3;
    let start = |me| Scripted::with(config(me), epoch(list.clone()), SLOT);
    let (old, new) = (word_of(start(ME)), other_word(3));
    let [mut node, mut signer, mut between] = [ME, hidden, open].map(start);
    signer.add_epoch(SLOT, 3, PROPOSER);
    [&mut node, &mut signer].into_iter().for_each(|it| link(it, open, &old));
    link(&mut between, ME, &old);
    let mut pass_on = |seen: &Seen| {
        let is_news = |it: &Message| matches!(it, Message::Optional(OUTVOTED | PLEDGES, _));
        seen.messages(ME).into_iter().filter(is_news).for_each(|it| node.say(open, it));
        hear(&mut node, [], &old).outvoted
    };
    for _ in 0..2 {
        let seen = between.during(ms(600), |it| link(it, hidden, &new));
        assert!(!pass_on(&seen), "the link's own word is not enough");
        let question = pledges(seen, hidden).pop().expect("it is asked for its pledge");
        let answer = pledges(signer.during(ms(600), |it| it.say(open, question)), open).remove(0);
        assert!(pass_on(&between.during(ms(600), |it| it.say(hidden, answer))));
        assert!(!pass_on(&between.during(ms(600), |it| it.disconnect(hidden))));
    }
}

/// The same three. The link between them has one later set, and the second another after it.
#[test]
fn an_outvoted_link_passes_the_pledge_on_to_one_that_lacks_its_own_set_too() {
    let (hidden, open, mut list) = (PeerId(1), PeerId(2), validators(0..3));
    list[..2].iter_mut().for_each(|it| it.address = None);
    list[1].stake *= 3;
    let start = |me| Scripted::with(config(me), epoch(list.clone()), SLOT);
    let [mut signer, mut between] = [hidden, open].map(start);
    signer.add_epoch(SLOT, 3, PROPOSER);
    let roster = between.epoch.roster().clone();
    let set = between.epoch.next(SLOT - 1, roster, [1; 32], Arc::new(Listed(vec![2])));
    between.handle(Input::Epoch(set.into()));
    link(&mut between, ME, &word_of(start(ME)));
    let seen = between.during(ms(600), |it| link(it, hidden, &other_word(3)));
    let question = pledges(seen, hidden).pop().expect("it is asked for its pledge");
    signer.connect(open);
    let answer = pledges(signer.during(ms(600), |it| it.say(open, question)), open).remove(0);
    let passed = pledges(between.during(ms(600), |it| it.say(hidden, answer)), ME);
    assert!(
        passed.iter().any(|it| *it != Message::Optional(PLEDGES, Default::default())),
        "it passes nothing on"
    );
}

/// One of four with stakes of 35, 35, 15 and 15, of which the first two have no address.
pub fn among_hidden(me: PeerId, has_later_set: bool) -> Scripted {
    let mut list = validators(0..4);
    list[..2].iter_mut().for_each(|it| (it.stake, it.address) = (35, None));
    list[2..].iter_mut().for_each(|it| it.stake = 15);
    let mut node = Scripted::with(config(me), epoch(list.clone()), SLOT);
    if has_later_set {
        let later =
            node.epoch.next(SLOT, Roster::new(list).unwrap(), [1; 32], Arc::new(Listed(vec![2])));
        node.handle(Input::Epoch(later.into()));
    }
    node
}

#[test]
fn a_validator_behind_nat_is_outvoted_with_the_stake_of_another_that_it_cannot_reach() {
    let [old, new] = [false, true].map(|it| word_of(among_hidden(ME, it)));
    let (hidden, open) = (PeerId(1), PeerId(2));
    let (mut signer, mut between) = (among_hidden(hidden, true), among_hidden(open, true));
    assert_eq!(pledges(between.during(ms(600), |it| link(it, hidden, &new)), hidden), []);
    let question = pledges(between.during(ms(600), |it| link(it, ME, &old)), hidden).remove(0);
    link(&mut signer, open, &new);
    let answer = pledges(signer.during(ms(600), |it| it.say(open, question)), open).remove(0);
    let passed = pledges(between.during(ms(2000), |it| it.say(hidden, answer)), ME);
    let [Message::Optional(_, bytes)] = &passed[..] else { panic!("{passed:?}") };

    let mut node = among_hidden(ME, false);
    (2..4).for_each(|peer| link(&mut node, PeerId(peer), &new));
    let mut forged = bytes.to_vec();
    forged[55] ^= 1;
    assert!(!hear(&mut node, [2], &Message::Optional(PLEDGES, forged.into())).outvoted);
    assert!(hear(&mut node, [2], &passed[0]).outvoted);
    // It stands only while its bearer does, and the signer's own word goes first.
    assert!(!hear(&mut node, [2], &old).outvoted && hear(&mut node, [2], &new).outvoted);
    link(&mut node, hidden, &old);
    assert!(!hear(&mut node, [], &old).outvoted);
}

/// The pledge of the second of [`among_hidden`]'s four, for this set.
fn pledge_for(set: &Epoch) -> Message {
    let block =
        crate::BlockId { slot: set.first_slot(), root: swell_codec::Root::from_bytes([0; 32]) };
    crate::dispersal::Names::sign(&config(PeerId(1)), block, set).message_with_tag(PLEDGES)
}

/// Two nodes of those four, of which the second has begun a later set in the next slot, and that set.
fn before_and_after_a_set() -> ([Scripted; 2], Arc<Epoch>) {
    let [before, mut after] = [(); 2].map(|()| among_hidden(ME, false));
    let roster = before.epoch.roster().clone();
    let set = Arc::new(before.epoch.next(SLOT + 1, roster, [1; 32], Arc::new(Listed(vec![2]))));
    after.handle(Input::Epoch(set.clone()));
    after.handle(Input::Slot(SLOT + 1));
    ([before, after], set)
}

#[test]
fn a_pledge_that_comes_before_its_sets_first_slot_counts_as_that_begins() {
    let ([mut node, other], set) = before_and_after_a_set();
    let word = word_of(other);
    (2..4).for_each(|peer| link(&mut node, PeerId(peer), &word));
    assert!(!hear(&mut node, [2], &pledge_for(&set)).outvoted);
    node.handle(Input::Slot(SLOT + 1));
    assert!(node.swarm().is_outvoted());
}

/// Only this node has the later set. A liar could have kept that pledge from before it began.
#[test]
fn a_pledge_of_an_earlier_set_counts_for_nothing() {
    let ([other, mut node], _) = before_and_after_a_set();
    let (pledge, word) = (pledge_for(&other.epoch), word_of(other));
    (2..4).for_each(|peer| link(&mut node, PeerId(peer), &word));
    assert!(!hear(&mut node, [2], &pledge).outvoted);
}

/// What a node says anew once it has heard this.
fn answer_of(node: &mut Scripted, word: Message) -> Message {
    said(&node.during(ms(600), |node| node.say(PROPOSER, word)), PROPOSER).unwrap()
}

#[test]
fn a_node_is_outvoted_on_settings_unless_only_its_limit_is_higher() {
    let own = config(ME).max_block_bytes;
    for (max_block_bytes, retained_slots, is_outvoted) in [
        (own + 1, None, true),
        (own - 1, None, false),
        (own, Some(777), true),
        (own - 1, Some(777), true),
    ] {
        let other = Config { max_block_bytes, retained_slots, ..config(ME) };
        let mut other = Scripted::with(other, epoch(validators(0..15)), SLOT).settled();
        let word = answer_of(&mut other, word_of(Scripted::new(15, SLOT)));
        let mut node = Scripted::ready(15, SLOT);
        assert_eq!(hear(&mut node, 1..6, &word).other_settings, 5);
        assert!(node.swarm().is_ready(), "a third may be liars");
        let status = hear(&mut node, [6], &word);
        assert_eq!((status.outvoted_on_settings, status.outvoted), (is_outvoted, false));
        assert_eq!([node.swarm().is_ready(), node.swarm().is_caught_up()], [!is_outvoted; 2]);
    }
}

#[test]
fn named_proposers_are_another_set_than_turns_by_stake_where_both_ends_can_say_so() {
    let node_with = |is_told| {
        let roster = Roster::new(validators(0..4)).unwrap();
        let schedule: Arc<dyn crate::Schedule> = match is_told {
            true => Arc::new(crate::Told),
            false => Arc::new(crate::StakeWeighted::new(&roster, [0; 32])),
        };
        Scripted::with(config(ME), Epoch::first(0, roster, [0; 32], schedule).into(), SLOT)
    };
    let (mut node, word) = (node_with(false).settled(), word_of(node_with(true)));
    let answer = answer_of(&mut node, word.clone());
    assert!(hear(&mut node_with(true).settled(), 1..4, &answer).outvoted);
    assert!(hear(&mut node, 1..4, &word).outvoted);
    let Message::Optional(_, bytes) = word else { unreachable!() };
    let earlier_release = Message::Optional(ROSTERS, bytes.slice(..8 + 16));
    assert_eq!(hear(&mut node, 1..4, &earlier_release).differing, 0);
}
