//! A node with a set too many, and a validator that it can hear only through another.

use std::sync::Arc;

use super::rosters::{among_hidden, hear, link, word_of};
use super::scripted::*;
use crate::agreement::{CHALLENGE, ROSTERS, SETTINGS};
use crate::fixture::*;
use crate::wire::Message;
use crate::{Config, Input, Listed, PeerId, Roster};

const SIGNER: PeerId = PeerId(1);
const BETWEEN: PeerId = PeerId(2);

/// Three of [`among_hidden`]'s four. Only the first has the later set, and the others' 30% do not outvote it.
struct Three {
    nodes: [Scripted; 3],
    /// What the one between has passed back.
    answers: Vec<Message>,
}

impl Three {
    fn new() -> Self {
        let [old, new] = [false, true].map(|it| word_of(among_hidden(ME, it)));
        let [mut node, mut signer, mut between] =
            [ME, SIGNER, BETWEEN].map(|me| among_hidden(me, me == ME));
        (2..4).for_each(|peer| link(&mut node, PeerId(peer), &old));
        link(&mut signer, BETWEEN, &old);
        link(&mut between, ME, &new);
        link(&mut between, SIGNER, &old);
        Self { nodes: [node, signer, between], answers: Vec::new() }
    }

    /// Lets them talk for so many seconds, and says for each whether the first is outvoted at its end.
    fn talk(&mut self, seconds: u32) -> Vec<bool> {
        let second = |_| {
            (0..10).for_each(|_| self.step());
            self.nodes[0].swarm().is_outvoted()
        };
        (0..seconds).map(second).collect()
    }

    fn step(&mut self) {
        self.nodes.iter_mut().for_each(|it| it.run(ms(100)));
        let seen = self.nodes.each_mut().map(|it| std::mem::take(&mut it.seen));
        for (from, to) in [(ME, BETWEEN), (BETWEEN, SIGNER), (SIGNER, BETWEEN), (BETWEEN, ME)] {
            for message in seen[from.index()].messages(to) {
                let Message::Optional(tag @ (CHALLENGE | SETTINGS | ROSTERS), _) = message else {
                    continue;
                };
                self.answers.extend((tag == CHALLENGE && to == ME).then(|| message.clone()));
                self.nodes[to.index()].say(from, message);
            }
        }
    }

    fn give_set(&mut self, to: PeerId) {
        let node = &mut self.nodes[to.index()];
        let roster = node.epoch.roster().clone();
        let set = node.epoch.next(SLOT, roster, [1; 32], Arc::new(Listed(vec![2])));
        node.handle(Input::Epoch(set.into()));
    }
}

#[test]
fn a_node_with_a_set_too_many_is_outvoted_by_those_behind_nat_for_as_long_as_they_lack_it() {
    for comes_round in [SIGNER, BETWEEN] {
        let mut three = Three::new();
        three.talk(2);
        assert_eq!(three.talk(20), [true; 20], "it stays ready");
        three.give_set(comes_round);
        three.talk(2);
        assert_eq!(three.talk(20), [false; 20], "once {comes_round:?} has the set");
    }
}

#[test]
fn so_is_one_whose_set_gives_them_an_address_that_leads_nowhere() {
    let mut three = Three::new();
    let node = &mut three.nodes[0];
    let mut list = node.epoch.roster().validators().to_vec();
    list[SIGNER.index()].address = Some("nowhere:1".into());
    let set =
        node.epoch.next(SLOT + 1, Roster::new(list).unwrap(), [2; 32], Arc::new(Listed(vec![2])));
    node.handle(Input::Epoch(set.into()));
    three.nodes.iter_mut().for_each(|it| it.handle(Input::Slot(SLOT + 1)));
    three.talk(1);
    three.nodes[0].handle(Input::Disconnected(SIGNER));
    three.talk(3);
    assert_eq!(three.talk(20), [true; 20], "it stays ready");
}

#[test]
fn a_liar_can_neither_forge_an_answer_nor_keep_one_for_long() {
    let mut three = Three::new();
    three.talk(2);
    let (answer, node) = (three.answers.remove(0), &mut three.nodes[0]);
    let Message::Optional(_, bytes) = &answer else { unreachable!() };
    let mut forged = bytes.to_vec();
    forged[55] ^= 1;
    node.disconnect(BETWEEN);
    link(node, BETWEEN, &word_of(among_hidden(ME, false)));
    assert!(!hear(node, [3], &Message::Optional(CHALLENGE, forged.into())).outvoted);
    assert!(hear(node, [3], &answer).outvoted);
    node.run(ms(8000));
    assert!(!hear(node, [3], &answer).outvoted);
}

#[test]
fn a_liar_has_a_challenge_put_once_in_two_seconds_and_only_to_those_that_lack_its_set() {
    let mut three = Three::new();
    let challenge = Message::Optional(CHALLENGE, vec![1; 17].into());
    let put = |between: &mut Scripted| {
        let flood = (0..40).map(|_| between.during(ms(100), |it| it.say(ME, challenge.clone())));
        let messages = flood.flat_map(|seen| seen.messages(SIGNER));
        messages.filter(|it| matches!(it, Message::Optional(CHALLENGE, _))).count()
    };
    let between = &mut three.nodes[BETWEEN.index()];
    assert_eq!(put(between), 2);
    hear(between, [SIGNER.0], &word_of(among_hidden(ME, true)));
    put(between);
    assert_eq!(put(between), 0);
}

/// Whether the first is outvoted on settings in each of 20 seconds, if the three have these limits on blocks.
fn is_outvoted_on_settings(stakes: [u64; 3], limits: [u64; 3]) -> Vec<bool> {
    let mut list = validators(0..3);
    list.iter_mut().zip(stakes).for_each(|(it, stake)| it.stake = stake);
    list[..2].iter_mut().for_each(|it| it.address = None);
    let start = |me: PeerId| {
        let config = Config { max_block_bytes: limits[me.index()], ..config(me) };
        Scripted::with(config, epoch(list.clone()), SLOT)
    };
    let mut three = Three { nodes: [ME, SIGNER, BETWEEN].map(start), answers: Vec::new() };
    for (from, to) in [(ME, BETWEEN), (BETWEEN, SIGNER), (SIGNER, BETWEEN), (BETWEEN, ME)] {
        three.nodes[from.index()].connect(to);
        three.nodes[from.index()].say(to, crate::links::recent());
    }
    three.talk(3);
    let second = |_| {
        three.talk(1);
        three.nodes[0].status().peer_rosters.outvoted_on_settings
    };
    (0..20).map(second).collect()
}

#[test]
fn the_settings_of_those_behind_nat_are_weighed_on_both_sides() {
    let (low, high) = (1 << 20, 2 << 20);
    assert_eq!(is_outvoted_on_settings([10, 62, 28], [low, high, high]), [true; 20]);
    assert_eq!(is_outvoted_on_settings([10, 62, 28], [low, low, high]), [false; 20]);
    assert_eq!(is_outvoted_on_settings([10, 50, 40], [low, low, high]), [false; 20]);
    assert_eq!(is_outvoted_on_settings([10, 62, 28], [high, low, high + 1]), [false; 20]);
}

/// Fifty nodes have a set too many, and one link to the validator that outvotes them.
#[test]
#[should_panic(expected = "some stay ready")]
fn known_issue_w24_one_bearer_puts_every_challenge_before_its_answer_would_be_too_old() {
    let mut list = validators(0..52);
    list[1..].iter_mut().for_each(|it| it.address = None);
    let start = || Scripted::with(config(ME), epoch(list.clone()), SLOT);
    let (mut bearer, mut asker) = (start(), start());
    asker.add_epoch(SLOT, 52, PROPOSER);
    let new = word_of(asker);
    link(&mut bearer, SIGNER, &word_of(start()));
    let seen = bearer.during(ms(10_000), |it| {
        for asker in (2..52).map(PeerId) {
            link(it, asker, &new);
            it.say(asker, Message::Optional(CHALLENGE, vec![1; 17].into()));
        }
    });
    let put = pick!(seen.messages(SIGNER), Message::Optional(CHALLENGE, _) => ()).len();
    assert!(put >= 30, "the case is not set up");
    assert_eq!(put, 50, "some stay ready");
}

#[test]
#[should_panic(expected = "it is outvoted")]
fn known_issue_w24_a_liars_answer_ends_as_soon_as_its_signer_has_the_set() {
    let mut three = Three::new();
    three.talk(2);
    three.give_set(SIGNER);
    // The bearer still says that it differs, and passes nothing more on.
    assert!(!hear(&mut three.nodes[0], [], &Message::Keep(true)).outvoted, "it is outvoted");
}
