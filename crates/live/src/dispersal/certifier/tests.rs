use super::*;
use crate::Validator;
use crate::dispersal::asker::{REPEATS, RETRY};
use crate::dispersal::{Dispersal, LIFETIME};
use crate::fixture::*;
use crate::seam::Standing;
use crate::wire::Message;

/// A proposer that has just published.
struct Rig {
    world: World,
    dispersal: Dispersal,
}

fn signed(peer: PeerId, rig: &Rig) -> SignedReceipt {
    receipt_by(peer, &header(MY_SLOT), &rig.world.epoch)
}

fn certificates(effects: &Effects) -> Vec<Arc<Certificate>> {
    pick!(effects.events(), Event::Dispersed(certificate) => certificate.clone())
}

fn asked(effects: &Effects, to_collect: bool) -> Vec<PeerId> {
    pick!(effects.sent(), (peer, Message::WantReceipts { lane, .. }) if *lane == to_collect => *peer)
}

fn has_spread(effects: &Effects) -> bool {
    effects.signals.iter().any(|signal| matches!(signal, Signal::Spread(_)))
}

impl Rig {
    /// It is linked to the first `links` others.
    fn new(validators: Vec<Validator>, links: u32) -> Self {
        let mut world = World::with(config(ME), epoch(validators), MY_SLOT);
        world.link((1..=links).map(PeerId));
        let mut rig = Self { world, dispersal: Dispersal::default() };
        assert!(rig.publish().is_empty());
        rig
    }

    fn publish(&mut self) -> Effects {
        self.dispersal.on_publish(&mut self.world.cx, header(MY_SLOT), &self.world.peers);
        self.world.effects()
    }

    fn hear(&mut self, peer: u32, receipts: Vec<SignedReceipt>) -> Effects {
        let World { cx, config, overlays, peers, .. } = &mut self.world;
        let receipts = (header(MY_SLOT).id(), receipts);
        self.dispersal.on_receipts(cx, PeerId(peer), receipts, config, overlays, peers);
        self.world.effects()
    }

    fn sign(&mut self, peer: u32) -> Effects {
        self.hear(peer, vec![signed(PeerId(peer), self)])
    }

    fn tend_at(&mut self, after: Duration) -> Effects {
        self.world.cx.now = START + after;
        self.dispersal.tend(&mut self.world.cx, &self.world.overlays, &self.world.peers);
        self.world.effects()
    }
}

#[test]
fn a_certificate_comes_once_with_over_half_of_the_stake_and_again_if_the_client_asks() {
    let mut rig = Rig::new(validators(0..12), 11);
    assert!((1..=6).all(|peer| certificates(&rig.sign(peer)).is_empty()));
    assert!(rig.dispersal.is_needed());
    let certificate = certificates(&rig.sign(7)).remove(0);
    assert_eq!(certificate.verify(&rig.world.config.chain, &rig.world.epoch), Ok(()));
    assert_eq!(certificate.signed_stake(&rig.world.epoch), 7);
    assert!(!rig.dispersal.is_needed() && certificates(&rig.sign(8)).is_empty());
    assert_eq!(certificates(&rig.publish()), [certificate]);
}

#[test]
fn over_a_third_will_do_after_a_while_or_if_every_contact_has_signed() {
    let mut rig = Rig::new(validators(0..12), 11);
    (1..=5).for_each(|peer| _ = rig.sign(peer));
    assert!(certificates(&rig.tend_at(PATIENCE - NANO)).is_empty());
    assert_eq!(certificates(&rig.tend_at(PATIENCE)).len(), 1);
    for (links, count) in [(4, 0), (5, 1)] {
        let mut rig = Rig::new(validators(0..12), links);
        assert_eq!((1..=links).flat_map(|peer| certificates(&rig.sign(peer))).count(), count);
    }
}

#[test]
fn the_proposer_strangers_repeats_and_validators_without_stake_count_for_nothing() {
    let mut list = validators(0..4);
    list[1].stake = 0;
    let mut rig = Rig::new(list, 3);
    let receipts = [0, 99, 1, 2, 2].map(|peer| signed(PeerId(peer), &rig)).to_vec();
    let effects = rig.hear(1, receipts);
    assert!(certificates(&effects).is_empty() && effects.offences().is_empty());
    assert_eq!(certificates(&rig.sign(3))[0].receipts.len(), 2);
}

#[test]
fn a_forged_receipt_is_the_offence_of_whoever_passed_it_on() {
    let mut rig = Rig::new(validators(0..4), 3);
    let (good, other) = (signed(PeerId(2), &rig), signed(PeerId(3), &rig));
    let forgeries = [
        SignedReceipt { signature: other.signature, ..good },
        SignedReceipt { set: (0, 0), ..good },
        SignedReceipt { binding: crate::Binding::Slot, set_signature: None, ..good },
    ];
    for forged in forgeries {
        assert_eq!(rig.hear(1, vec![forged]).offences(), [(PeerId(1), Offence::BadReceipt)]);
    }
}

#[test]
fn signers_that_have_a_later_set_count_only_once_the_proposer_has_it_too() {
    for is_collected in [false, true] {
        let (mut rig, mut others) = (Rig::new(validators(0..4), 3), World::new(4));
        let later = others.add_epoch(MY_SLOT, validators(0..4), 0);
        for signer in 1..=3 {
            let [old, new] = [&rig.world.epoch, &later]
                .map(|it| receipt_by(PeerId(signer), &header(MY_SLOT), it));
            assert!(
                certificates(&rig.hear(if is_collected { 1 } else { signer }, vec![new, old]))
                    .is_empty()
            );
        }
        assert!(certificates(&rig.tend_at(PATIENCE)).is_empty());
        rig.world.add_epoch(MY_SLOT, validators(0..4), 0);
        rig.dispersal.on_epoch(rig.world.now(), MY_SLOT, &rig.world.peers);
        assert_eq!(certificates(&rig.tend_at(PATIENCE))[0].receipts.len(), 3);
    }
}

#[test]
fn a_block_has_spread_when_over_two_thirds_of_the_contacts_have_signed_for_themselves() {
    let mut rig = Rig::new(validators(0..13), 12);
    assert!(!(1..=8).any(|peer| has_spread(&rig.sign(peer))));
    assert!(!rig.dispersal.is_needed());
    assert!(rig.hear(1, vec![signed(PeerId(9), &rig)]).is_empty());
    assert!(has_spread(&rig.sign(9)) && !has_spread(&rig.sign(10)));

    let mut rig = Rig::new(validators(0..12), 3);
    assert_eq!((1..=3).filter(|&peer| has_spread(&rig.sign(peer))).count(), 1);
    assert!(!has_spread(&rig.tend_at(NANO)));
    let rest = [4, 5].map(|peer| signed(PeerId(peer), &rig)).to_vec();
    assert_eq!(certificates(&rig.hear(1, rest)).len(), 1, "receipts still count after that");
}

#[test]
fn a_third_that_never_sign_do_not_keep_a_certified_block_from_having_spread() {
    for (signers, is_certified) in [(3, false), (5, true)] {
        let mut rig = Rig::new(validators(0..9), 8);
        assert!(!(1..=signers).any(|peer| has_spread(&rig.sign(peer))));
        assert!(!has_spread(&rig.tend_at(PATIENCE - NANO)));
        assert_eq!(has_spread(&rig.tend_at(PATIENCE)), is_certified);
    }
}

#[test]
fn overdue_receipts_are_asked_of_ever_more_collectors_and_then_of_every_link() {
    let mut rig = Rig::new(validators(0..100), 85);
    let lanes = rig.world.epoch.lanes().clone();
    let mut short = sorted((86..100).map(|peer| rig.world.lane_of(PeerId(peer))));
    short.dedup();
    assert!(short.len() < lanes.count());
    let lanes_of = |peers: &[PeerId]| sorted(peers.iter().map(|&p| lanes.lane_of(p).unwrap()));
    rig.sign(1);
    assert!(rig.tend_at(DUE - NANO).is_empty());
    let first = rig.tend_at(DUE);
    assert_eq!(lanes_of(&asked(&first, true)), short);
    assert_eq!(first.signals.len(), short.len());

    assert!(rig.tend_at(DUE + RETRY - NANO).is_empty());
    let second = rig.tend_at(DUE + RETRY);
    assert_eq!(lanes_of(&asked(&second, true)), sorted(short.repeat(2)));
    let widened = pick!(second.signals, Signal::NeedContacts { lane, count: 3.., .. } => *lane);
    assert_eq!(widened, short);
    let mut all = [asked(&first, true), asked(&second, true), asked(&second, false)].concat();
    all.retain(|&peer| peer != PeerId(1));
    assert_eq!(sorted(all), sorted((2..=85).map(PeerId)), "each is asked once");

    let relinked = asked(&second, false)[0];
    rig.dispersal.on_link_down(relinked);
    let third = rig.tend_at(DUE + RETRY * 2);
    assert!([asked(&third, true), asked(&third, false)].concat().contains(&relinked));
    // The repeats go first. Beside them, only the peer with a new link is asked for its own receipt.
    let sent = pick!(third.sent(), (peer, Message::WantReceipts { lane, .. }) => (*peer, *lane));
    let (repeats, rest) = sent.split_at(REPEATS);
    assert!(rest.iter().all(|&(peer, to_collect)| to_collect || peer == relinked));
    let collectors = [asked(&first, true), asked(&second, true)].concat();
    for (nth, &(peer, to_collect)) in repeats.iter().enumerate() {
        assert!(peer != relinked && !repeats[..nth].contains(&(peer, to_collect)));
        assert_eq!(to_collect, collectors.contains(&peer));
        assert!(to_collect || peer != PeerId(1), "it has signed");
    }
    let fresh = pick!(rest, (peer, true) => *peer);
    assert!(fresh.len() <= 4 * short.len() && fresh.iter().all(|it| !collectors.contains(it)));
    let later = (3..30).flat_map(|n| rig.tend_at(DUE + RETRY * n).sent()).map(|(peer, _)| peer.0);
    assert!(set(2..86).is_subset(&later.collect()), "all who have not signed are asked again");
}

#[test]
fn collectors_are_asked_early_once_over_half_of_the_contacts_have_signed() {
    let mut rig = Rig::new(validators(0..100), 10);
    let asking = (1..=9).filter(|&peer| !asked(&rig.sign(peer), true).is_empty());
    assert_eq!(sorted(asking), [6]);
}

#[test]
fn a_proposer_is_not_needed_for_ever_or_for_a_certificate_that_cannot_exist() {
    let mut rig = Rig::new(validators(0..4), 0);
    rig.tend_at(LIFETIME - NANO);
    assert!(rig.dispersal.is_needed());
    rig.tend_at(LIFETIME);
    assert!(!rig.dispersal.is_needed());
    for stake in [5, 6] {
        let mut list = validators(0..4);
        list[0].stake = stake;
        let mut rig = Rig::new(list, 3);
        for peer in 1..=3 {
            assert!(rig.dispersal.is_needed(), "the block has yet to spread");
            rig.sign(peer);
        }
        assert!(!rig.dispersal.is_needed());
    }
    assert!(!Rig::new(validators(0..1), 0).dispersal.is_needed());

    // Once the block has spread, it stays only for a certificate that can exist.
    for (stake, is_needed) in [(5, true), (6, false)] {
        let mut list = validators(0..4);
        list[0].stake = stake;
        let mut rig = Rig::new(list, 1);
        assert!(has_spread(&rig.sign(1)));
        assert_eq!(rig.dispersal.is_needed(), is_needed);
    }
}

#[test]
fn a_proposer_that_has_lost_its_slot_to_a_late_epoch_certifies_nothing() {
    let mut rig = Rig::new(validators(0..4), 3);
    rig.world.add_epoch(MY_SLOT, validators(0..4), 2);
    assert!((1..=3).all(|peer| certificates(&rig.sign(peer)).is_empty()));
}

#[test]
fn a_proposer_certifies_nothing_in_a_later_set_that_peers_have_shown() {
    for (first_slot, count) in [(MY_SLOT, 0), (MY_SLOT + 1, 1)] {
        let mut rig = Rig::new(validators(0..4), 3);
        let standing = Standing { unknown_set_from: Some(first_slot), ..Standing::default() };
        rig.world.peers.members.set_standing(standing);
        assert_eq!((1..=3).flat_map(|peer| certificates(&rig.sign(peer))).count(), count);
    }
}

#[test]
fn neither_many_poor_contacts_nor_a_few_rich_ones_show_that_a_block_has_spread() {
    for signers in [1..=1, 2..=9] {
        let mut list = validators(0..11);
        list[1].stake = 1000;
        let mut rig = Rig::new(list, 10);
        assert!(!signers.into_iter().any(|peer| has_spread(&rig.sign(peer))));
    }
}

#[test]
fn a_node_that_nobody_outvotes_certifies_by_no_older_set_than_the_chain_has_named() {
    for (first_slot, count) in [(MY_SLOT, 0), (0, 1)] {
        let mut rig = Rig::new(validators(0..9), 5);
        rig.world.peers.members.name_set(MY_SLOT, first_slot);
        assert_eq!((1..=5).flat_map(|peer| certificates(&rig.sign(peer))).count(), count);
    }
}

#[test]
#[should_panic(expected = "the chain's set refuses the certificate")]
fn known_issue_w1_a_node_that_nobody_outvotes_certifies_by_an_old_set() {
    let (mut rig, mut others) = (Rig::new(validators(0..9), 5), World::new(9));
    let mut list = validators(0..9);
    list[6..].iter_mut().for_each(|rich| rich.stake *= 100);
    let later = others.add_epoch(MY_SLOT, list, 0);
    let made = Vec::from_iter((1..=5).flat_map(|peer| certificates(&rig.sign(peer))));
    let is_true = made.iter().all(|it| it.verify(&rig.world.config.chain, &later).is_ok());
    assert!(is_true, "the chain's set refuses the certificate");
}

#[test]
#[should_panic(expected = "there is no certificate")]
fn known_issue_w1_a_node_that_is_behind_certifies_with_over_half_of_the_stake() {
    let mut rig = Rig::new(validators(0..9), 5);
    rig.world.peers.members.set_standing(Standing { is_behind: true, ..Standing::default() });
    let at_once = (1..=5).flat_map(|peer| certificates(&rig.sign(peer))).count();
    assert!(at_once + certificates(&rig.tend_at(PATIENCE)).len() == 1, "there is no certificate");
}

#[test]
fn among_many_lanes_only_collectors_are_favoured_and_only_for_new_receipts() {
    let favours = |it: &Effects| pick!(it.signals, Signal::Favour(peer, bytes) => (*peer, *bytes));
    let mut rig = Rig::new(validators(0..1200), 400);
    let effects = rig.tend_at(DUE);
    let [collector] = asked(&effects, true)[..] else { panic!("only mates are contacts") };
    assert_eq!(favours(&effects), [(collector, usize::MAX)]);

    let receipts = Vec::from_iter((500..506).map(|peer| signed(PeerId(peer), &rig)));
    assert_eq!(favours(&rig.hear(collector.0, receipts.clone())), [(collector, 192)]);
    assert_eq!(favours(&rig.hear(collector.0, receipts)), [(collector, 0)]);
    assert_eq!(favours(&rig.hear(collector.0 + 1, vec![signed(PeerId(600), &rig)])), []);
}

#[test]
fn a_receipt_counts_only_if_its_signer_names_the_same_set() {
    let mut world = World::new(4);
    let (earlier, header) = (world.epoch.clone(), header(MY_SLOT));
    let later = world.add_epoch(MY_SLOT, validators(0..5), 0);
    for (named, own, expected) in
        [(&earlier, &later, false), (&later, &earlier, false), (&later, &later, true)]
    {
        assert_eq!(crate::dispersal::counts(&receipt_by(PROPOSER, &header, named), own), expected);
    }
}

/// A proposer among four whose many blocks are no longer live, and have the receipts of so many validators.
fn with_old_blocks(signers: u32) -> (Rig, Vec<Header>) {
    let mut rig = Rig::new(validators(0..4), 3);
    let headers = Vec::from_iter((1..=60).map(|nth| header(MY_SLOT + 100 * nth)));
    let World { cx, config, overlays, peers, epoch, .. } = &mut rig.world;
    for header in &headers {
        rig.dispersal.on_publish(cx, *header, peers);
        for peer in (1..=signers).map(PeerId) {
            let receipts = (header.id(), vec![receipt_by(peer, header, epoch)]);
            rig.dispersal.on_receipts(cx, peer, receipts, config, overlays, peers);
        }
    }
    rig.world.effects();
    (rig, headers)
}

#[test]
fn a_third_will_do_for_every_block_however_many_wait() {
    let (mut rig, headers) = with_old_blocks(2);
    assert_eq!(certificates(&rig.tend_at(PATIENCE)).len(), headers.len());
}

#[test]
fn the_old_block_that_has_waited_longest_is_asked_for_beside_the_newest() {
    let (rig, headers) = with_old_blocks(0);
    let asking = |most| rig.dispersal.to_ask_for(START + PATIENCE, crate::Slot::MAX, most);
    assert_eq!(asking(1), [headers[59].id()]);
    let (mut rig, _) = with_old_blocks(0);
    for (_, certifier) in rig.dispersal.own.iter_mut().skip(1) {
        certifier.asker.ask_at += RETRY;
    }
    let asking = rig.dispersal.to_ask_for(START + PATIENCE, crate::Slot::MAX, 2);
    assert_eq!(asking, [headers[59].id(), header(MY_SLOT).id()]);
}
