//! Nodes that have only their tips and their memberships, on perfect links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use swell_types::fixture::{START, config, key, ms, validators};
use swell_types::seam::Link;
use swell_types::wire::tips::{PART_BYTES, Saying, Tip};
use swell_types::wire::{Field, List};
use swell_types::{Epoch, Roster, Told};

use super::*;

const HOP: Duration = ms(10);
const TICK: Duration = ms(250);
/// Followers' numbers begin here.
const FOLLOWER: u32 = 5000;

struct Node {
    tips: Tips,
    members: Membership,
    /// Each link's other node, and this node's name there.
    links: BTreeMap<PeerId, (u32, PeerId)>,
}

type Edit = Box<dyn FnMut(u32, Message) -> Option<Message>>;

struct Net {
    nodes: BTreeMap<u32, Node>,
    first: Arc<Epoch>,
    now: Time,
    in_flight: VecDeque<(Time, u32, PeerId, Message)>,
    /// The sender and the receiver of each message so far.
    sent: Vec<(u32, u32)>,
    /// What a sender does to its messages.
    edit: Edit,
    /// How far the clocks are ahead in the nodes that start next.
    clock_lead_ms: u64,
    /// How many sets all nodes have written out.
    described: usize,
}

fn public(number: u32) -> PublicKey {
    key(PeerId(number)).public()
}

fn next_epoch(members: &Membership, first_slot: Slot, seed: u8) -> Arc<Epoch> {
    let roster = members.epochs()[0].roster().clone();
    Arc::new(members.epochs()[0].next(first_slot, roster, [seed; 32], Arc::new(Told)))
}

/// Stands for the JSON of a set. It takes three requests, and its first byte is the set's seed.
fn description(members: &Membership, first_slot: Slot) -> ([u8; 32], Bytes) {
    let print = members.epoch_of(first_slot).unwrap().fingerprint();
    let seed = (0..4).find(|&it| next_epoch(members, first_slot, it).fingerprint() == print);
    ([seed.unwrap(); 32], vec![seed.unwrap(); 17 * PART_BYTES + 5].into())
}

impl Net {
    /// A set of `size` validators, of which the first `running` run and are linked.
    fn new(size: u32, running: u32) -> Self {
        let roster = Roster::new(validators(0..size)).unwrap();
        let first = Arc::new(Epoch::first(0, roster, [0; 32], Arc::new(Told)));
        let (nodes, in_flight, sent, clock_lead_ms, described) = Default::default();
        let (now, edit) = (START, Box::new(|_, it| Some(it)));
        let mut net = Self { nodes, first, now, in_flight, sent, edit, clock_lead_ms, described };
        for number in 0..running {
            net.start(number, &[], false);
            (0..number)
                .for_each(|other| net.link((number, PeerId(other)), (other, PeerId(number))));
        }
        net
    }

    fn start(&mut self, number: u32, upstreams: &[u32], trusts_upstreams: bool) {
        let upstreams = upstreams.iter().copied().map(public).collect();
        let config = Config {
            upstreams,
            trusts_upstreams,
            slots_follow_clock: false,
            started_unix_ms: (self.now - START).as_millis() as u64 + self.clock_lead_ms,
            ..config(PeerId(number))
        };
        let members = Membership::new(self.now, &config, self.first.clone(), 0);
        self.nodes.insert(
            number,
            Node { tips: Tips::new(config, self.now), members, links: BTreeMap::new() },
        );
    }

    /// Each end is a node, and its name for the other.
    fn link(&mut self, one: (u32, PeerId), other: (u32, PeerId)) {
        self.nodes.get_mut(&one.0).unwrap().links.insert(one.1, (other.0, other.1));
        self.nodes.get_mut(&other.0).unwrap().links.insert(other.1, (one.0, one.1));
    }

    fn add_source(&mut self, follower: u32, place: u32, source: u32) {
        self.link((follower, PeerId(place)), (source, FollowerId(follower as u16).connection()));
    }

    fn follow(&mut self, number: u32, upstreams: &[u32], trusts: bool) {
        self.start(number, upstreams, trusts);
        upstreams
            .iter()
            .zip(0..)
            .for_each(|(&source, place)| self.add_source(number, place, source));
    }

    fn kill(&mut self, number: u32) {
        self.nodes.remove(&number);
        self.nodes.values_mut().for_each(|node| node.links.retain(|_, link| link.0 != number));
    }

    fn chain(
        &mut self,
        nodes: impl IntoIterator<Item = u32>,
        change: impl Fn(&mut Membership, Time),
    ) {
        for number in nodes {
            let node = self.nodes.get_mut(&number).unwrap();
            change(&mut node.members, self.now);
            node.tips.on_chain(self.now);
        }
    }

    fn advance(&mut self, nodes: impl IntoIterator<Item = u32>, slot: Slot) {
        self.chain(nodes, |members, now| _ = members.begin_slot(now, slot));
    }

    fn give(&mut self, nodes: impl IntoIterator<Item = u32>, first_slot: Slot, seed: u8) {
        self.chain(nodes, |members, _| {
            _ = members.add_epoch(&next_epoch(members, first_slot, seed))
        });
    }

    fn follower(&self) -> &Membership {
        &self.nodes[&FOLLOWER].members
    }

    fn lacks_tips(&self) -> bool {
        self.nodes[&FOLLOWER].tips.lacks_tips(self.now, self.follower())
    }

    fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / 5 {
            self.now += ms(5);
            let now = self.now;
            while let Some((_, to, from, message)) = self.in_flight.pop_front_if(|it| it.0 <= now) {
                let Some(Node { tips, members, .. }) = self.nodes.get_mut(&to) else { continue };
                tips.on_report(now, members, &Report::Message(from, Box::new(message.into())));
            }
            for (&number, node) in &mut self.nodes {
                if (now - START).as_millis().is_multiple_of(TICK.as_millis()) {
                    let link = |&peer| Link {
                        peer,
                        is_live: true,
                        is_contact: true,
                        rtt: None,
                        backlog: 0,
                    };
                    let links = Links {
                        all: node.links.keys().map(link).collect(),
                        spare_rate: 21_000.0,
                        ..Links::default()
                    };
                    node.tips.on_report(now, &node.members, &Report::Tick(links));
                }
                for (peer, message) in node.obey(now, &mut self.described) {
                    assert!(message.encoded().len() < swell_types::wire::MAX_PACKET_BYTES / 2);
                    let Some(&(to, from)) = node.links.get(&peer) else { continue };
                    self.sent.push((number, to));
                    self.in_flight
                        .extend((self.edit)(number, message).map(|it| (now + HOP, to, from, it)));
                }
            }
        }
    }
}

impl Node {
    /// Acts as a driver, and gives the messages to send.
    fn obey(&mut self, now: Time, described: &mut usize) -> Vec<(PeerId, Message)> {
        let (Self { tips, members, .. }, mut messages) = (self, Vec::new());
        tips.run_timers(now, members);
        assert!(tips.deadline() > now);
        while let Some(order) = tips.poll_order() {
            match order {
                Order::Send(peer, message) => messages.push((peer, message)),
                Order::Driver(Output::Describe(slot)) => {
                    *described += 1;
                    tips.handle(
                        now,
                        members,
                        Input::Described(slot, Some(description(members, slot))),
                    );
                }
                Order::Driver(Output::LookUp(slot)) => {
                    let first_slot = members.epoch_of(slot).unwrap().first_slot();
                    let (print, json) = description(members, first_slot);
                    let found = Some((first_slot, print, json));
                    tips.handle(now, members, Input::LookedUp(slot, found));
                }
                Order::Driver(Output::Named(slots)) => {
                    let earlier = slots.start().checked_sub(1).filter(|&slot| slot > 0);
                    tips.handle(now, members, Input::Unnamed(earlier));
                }
                Order::Driver(Output::Slot(slot) | Output::Retreat(slot)) => {
                    _ = members.begin_slot(now, slot)
                }
                Order::Driver(Output::Proposer(slot, key)) => _ = members.name(slot, key),
                Order::Driver(Output::Set(name, json)) => {
                    assert!(json.iter().all(|&byte| byte == name.fingerprint[0]), "a changed copy");
                    members.add_epoch(&next_epoch(members, name.first_slot, json[0]));
                    tips.handle(now, members, Input::Taken(name.first_slot, true));
                }
            }
            tips.on_chain(now);
        }
        messages
    }
}

#[test]
fn nothing_is_sent_unless_a_follower_trusts_and_then_only_on_its_own_links() {
    let mut net = Net::new(4, 4);
    net.follow(FOLLOWER + 1, &[0, 1], false);
    net.advance(0..4, 7);
    net.run(ms(3000));
    assert_eq!(net.sent, []);
    net.follow(FOLLOWER, &[1, 2], true);
    assert!(net.lacks_tips());
    for slot in 8..200 {
        net.advance(0..4, slot);
        net.run(ms(50));
    }
    assert_eq!((net.follower().slot(), net.lacks_tips()), (199, false));
    assert!(net.sent.iter().all(|it| it.0 == FOLLOWER || it.1 == FOLLOWER));
    assert_eq!(net.nodes[&(FOLLOWER + 1)].members.slot(), 0);
}

#[test]
fn slots_proposers_and_sets_come_in_one_hop_and_sets_in_a_few_round_trips() {
    let mut net = Net::new(4, 4);
    net.follow(FOLLOWER, &[1, 2], true);
    net.run(ms(1000));
    net.advance(0..4, 3);
    net.chain(0..4, |members, _| _ = members.name(3, public(2)));
    net.run(HOP + ms(10));
    assert_eq!((net.follower().slot(), net.follower().proposers(3)), (3, vec![public(2)]));
    [9, 20].into_iter().for_each(|first_slot| net.give(0..4, first_slot, 1));
    net.run(20 * HOP);
    assert_eq!(net.follower().epochs().len(), 3);
}

#[test]
fn one_liar_decides_nothing_even_while_another_upstream_is_down() {
    let mut net = Net::new(4, 4);
    net.follow(FOLLOWER, &[0, 1, 2], true);
    net.advance(1..4, 5);
    net.advance([0], 9000);
    net.give([0], 4, 2);
    net.chain([0], |members, _| _ = members.name(9000, public(0)));
    net.run(ms(3000));
    assert_eq!(net.follower().slot(), 5);
    net.kill(1);
    net.advance(2..4, 6);
    net.give(2..4, 8, 1);
    net.run(ms(3000));
    let follower = net.follower();
    assert_eq!((follower.slot(), follower.has_epoch(4), follower.has_epoch(8)), (6, false, true));
    assert_eq!(follower.proposers(9000), []);
}

#[test]
fn a_follower_goes_on_with_one_of_two_upstreams_and_then_stops_asking_validators() {
    let mut net = Net::new(4, 4);
    net.follow(FOLLOWER, &[1, 2], true);
    net.run(ms(1000));
    let links = std::mem::take(&mut net.nodes.get_mut(&1).unwrap().links);
    net.advance(0..4, 5);
    net.run(ms(1500));
    assert_eq!(net.follower().slot(), 5);
    net.nodes.get_mut(&1).unwrap().links = links;
    net.nodes.get_mut(&FOLLOWER).unwrap().tips.relay.on_link_down(PeerId(0));
    net.run(ms(12_000));
    net.sent.clear();
    net.run(ms(3000));
    assert!(net.sent.iter().all(|it| it.1 == FOLLOWER), "{:?}", net.sent);
}

#[test]
fn tips_and_sets_flow_through_relays_that_change_what_they_can() {
    let mut net = Net::new(4, 4);
    let relays = [FOLLOWER + 1, FOLLOWER + 2, FOLLOWER + 3];
    net.start(FOLLOWER, &[0, 1], true);
    for (relay, place) in relays.into_iter().zip(2..) {
        net.follow(relay, &[3], true);
        net.add_source(FOLLOWER, place, relay);
    }
    net.edit = Box::new(|sender, mut message| {
        match &mut message {
            Message::Latest { tips } if sender == FOLLOWER + 1 => {
                tips.0[0].saying =
                    Saying::Slots { slot: Some(9000), turns: List::default(), sets: 0 };
            }
            Message::Part { bytes, .. } if sender != FOLLOWER + 3 && sender > FOLLOWER => {
                *bytes = vec![3; bytes.len()].into();
            }
            _ => {}
        }
        Some(message)
    });
    net.advance(0..4, 5);
    net.give(0..4, 4, 1);
    net.run(ms(5000));
    assert_eq!((net.follower().slot(), net.follower().has_epoch(4)), (5, true));
}

#[test]
fn in_a_large_set_drawn_validators_tell_slots_and_vouch_for_no_set() {
    let mut net = Net::new(200, 30);
    net.follow(FOLLOWER, &[1, 2], true);
    net.kill(1);
    net.advance(2..30, 5);
    net.give(2..30, 9, 1);
    net.run(ms(20_000));
    assert_eq!((net.follower().slot(), net.follower().has_epoch(9)), (5, false));
    net.kill(2);
    net.run(ms(5000));
    assert!(net.lacks_tips());
}

#[test]
fn a_chain_overrides_tips_while_it_speaks() {
    let mut net = Net::new(4, 4);
    net.follow(FOLLOWER, &[1], true);
    net.advance([FOLLOWER], 2);
    let Node { tips, members, .. } = net.nodes.get_mut(&FOLLOWER).unwrap();
    tips.handle(START, members, Input::ToldSlot);
    assert!(!net.lacks_tips());
    net.advance(0..4, 50);
    net.run(ms(20_000));
    assert_eq!(net.follower().slot(), 2);
    net.run(ms(5000));
    assert_eq!(net.follower().slot(), 50);
}

#[test]
fn a_signer_whose_clock_has_gone_back_is_heard_again() {
    let signer = config(PeerId(1));
    let mut board = Board::new(&signer, START);
    let saying = Saying::Slots { slot: None, turns: List::default(), sets: 0 };
    let [old, new] = [9, 5].map(|ms| Tip::sign(&signer.chain, &signer.key, ms, saying.clone()));
    board.put(START, old.clone(), true);
    let later = START + board::SILENCE;
    assert!(!board.is_news(START, &new, true) && board.is_news(later, &new, true));
    assert!(!board.is_news(later, &old, true) && !board.is_news(later, &new, false), "a replay");
}

/// The follower's only source is a stranger, which records 20 s of tips and plays them back a minute later.
#[test]
fn replayed_tips_take_no_follower_back_and_start_none() {
    for restarts in [false, true] {
        let (mut net, relay) = (Net::new(4, 4), FOLLOWER + 1);
        let join = |net: &mut Net| {
            net.start(FOLLOWER, &[0, 1], true);
            net.add_source(FOLLOWER, 2, relay);
        };
        net.follow(relay, &[3], false);
        join(&mut net);
        let mut tape = Vec::new();
        for slot in 1..=80 {
            net.advance(0..4, slot);
            net.run(ms(5));
            for _ in 0..199 {
                net.run(ms(5));
                let sent = net.in_flight.iter().filter(|it| it.0 == net.now + HOP);
                tape.extend(sent.filter(|it| it.1 == FOLLOWER && slot <= 20).cloned());
            }
        }
        assert_eq!(net.follower().slot(), 80);
        net.edit = Box::new(move |sender, it| (sender != relay).then_some(it));
        net.run(board::SILENCE + TICK);
        if restarts {
            join(&mut net);
        }
        let slot = net.follower().slot();
        net.in_flight.clear();
        for (_, to, from, message) in tape {
            net.in_flight.push_front((net.now, to, from, message));
            net.run(ms(500));
            assert_eq!((net.follower().slot(), net.lacks_tips()), (slot, true));
        }
        net.edit = Box::new(|_, it| Some(it));
        net.advance(0..4, 200);
        net.run(ms(3000));
        assert_eq!((net.follower().slot(), net.lacks_tips()), (200, false));
    }
}

#[test]
fn a_follower_with_a_wrong_clock_dates_relayed_tips_by_its_upstreams_clocks() {
    let mut net = Net::new(4, 4);
    net.clock_lead_ms = 86_400_000;
    net.follow(FOLLOWER + 1, &[3], false);
    net.follow(FOLLOWER, &[1, 2], true);
    net.add_source(FOLLOWER, 2, FOLLOWER + 1);
    net.run(ms(1000));
    [1, 2].into_iter().for_each(|number| net.kill(number));
    net.advance([0, 3], 5);
    net.run(ms(15_000));
    assert_eq!((net.follower().slot(), net.lacks_tips()), (5, false));
}

#[test]
fn a_child_that_comes_and_goes_has_each_set_written_out_once() {
    let mut net = Net::new(1, 1);
    (1..10).for_each(|first_slot| net.give([0], first_slot, 1));
    net.follow(FOLLOWER, &[0], true);
    net.follow(FOLLOWER + 1, &[FOLLOWER], false);
    net.run(ms(3000));
    let (child, mut counts) = (FollowerId(FOLLOWER as u16 + 1).connection(), Vec::new());
    for signers in [vec![public(FOLLOWER)], vec![]].into_iter().cycle().take(6) {
        let want = Message::Want { signers: List(signers) };
        net.in_flight.push_front((net.now, FOLLOWER, child, want));
        net.run(2 * TICK);
        counts.push(net.described);
    }
    assert_eq!(counts, [20; 6]);
}

/// One upstream of three changes bytes of all that it sends, and signs the result where it is its own.
#[test]
fn no_edited_message_panics_or_moves_the_follower() {
    let mut net = Net::new(4, 4);
    net.follow(FOLLOWER, &[0, 1, 2], true);
    let (mut random, liar) = (blake3::Hasher::new().finalize_xof(), config(PeerId(0)));
    net.edit = Box::new(move |sender, message| {
        let (mut bytes, mut draws) = (message.encoded(), [0; 4]);
        random.fill(&mut draws);
        for edit in draws.chunks(2).filter(|_| sender == 0 || (sender == FOLLOWER && draws[0] < 9))
        {
            let at = usize::from(edit[0]) % bytes.len().min(64);
            bytes[at] = edit[1];
        }
        let mut message = Message::decoded(&bytes).ok()?;
        if let (Message::Latest { tips }, 0) = (&mut message, sender) {
            tips.0.iter_mut().for_each(|it| {
                *it = Tip::sign(&liar.chain, &liar.key, it.time_ms, it.saying.clone())
            });
        }
        Some(message)
    });
    for slot in 1..600 {
        net.advance(0..4, slot);
        net.chain(0..4, |members, _| _ = members.name(slot, public(slot as u32 % 4)));
        if slot % 50 == 0 {
            net.give(0..4, slot + 9, 1);
        }
        net.run(ms(20));
        let follower = net.follower();
        assert!(follower.slot() <= slot);
        assert!(follower.proposers(slot).iter().all(|it| *it == public(slot as u32 % 4)));
        assert!(follower.epochs()[1..].iter().all(|it| it.first_slot() % 50 == 9));
    }
    assert!(net.follower().slot() > 500 && net.follower().has_epoch(459));
}

#[test]
fn a_follower_goes_back_with_most_of_its_upstreams_and_not_with_one() {
    let mut net = Net::new(4, 4);
    net.follow(FOLLOWER, &[0, 1, 2], true);
    net.advance(0..4, 9000);
    net.run(ms(1000));
    net.advance([0], 7);
    net.kill(1);
    net.run(ms(20_000));
    assert_eq!(net.follower().slot(), 9000);
    net.advance(2..4, 7);
    net.run(ms(2000));
    assert_eq!(net.follower().slot(), 7);
}

#[test]
fn a_few_drawn_validators_tell_no_slot_while_the_others_are_silent() {
    for size in [12, 200] {
        let mut net = Net::new(size, 4);
        net.follow(FOLLOWER, &[1, 2], true);
        net.kill(1);
        net.advance([0, 2, 3], 9000);
        net.run(ms(120_000));
        assert_eq!((net.follower().slot(), net.lacks_tips()), (0, true));
    }
}

#[test]
fn sets_that_no_tip_names_are_fetched_on_the_word_of_most_upstreams() {
    let mut net = Net::new(4, 4);
    let count = 2 * swell_types::wire::tips::MAX_SETS as Slot;
    net.give([0], 3, 2);
    (1..=count).for_each(|it| net.give(0..4, 2 * it, 1));
    net.advance(0..4, 2 * count);
    net.follow(FOLLOWER, &[0, 1, 2], true);
    net.run(ms(10_000));
    assert!(!net.follower().has_epoch(2));
    let Node { tips, members, .. } = net.nodes.get_mut(&FOLLOWER).unwrap();
    tips.handle(net.now, members, Input::Unnamed(Some(2 * count - 1)));
    net.run(ms(20_000));
    assert!((1..=count).all(|it| net.follower().has_epoch(2 * it)) && !net.follower().has_epoch(3));
}

/// One of two upstreams is down, and the follower's clock or the validators' are 30 s ahead until they are set right.
#[test]
fn relayed_tips_count_again_once_a_wrong_clock_has_been_corrected() {
    for wrong in [&[FOLLOWER][..], &[0, 3]] {
        let mut net = Net::new(4, 4);
        net.follow(FOLLOWER, &[1, 2], true);
        net.kill(1);
        for (slot, lead_ms) in [(5, 30_000), (6, 0)] {
            for number in wrong {
                let Node { tips, members, .. } = net.nodes.get_mut(number).unwrap();
                let unix_ms = (net.now - START).as_millis() as u64 + lead_ms;
                tips.handle(net.now, members, Input::Clock(unix_ms));
            }
            net.advance([0, 2, 3], slot);
            net.run(ms(5000));
            assert_eq!(net.follower().slot() == slot, lead_ms == 0);
        }
    }
}
