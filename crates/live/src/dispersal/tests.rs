use super::*;
use crate::fixture::*;

/// A node that others ask for receipts. Its mates are not the proposer.
struct Rig {
    world: World,
    dispersal: Dispersal,
    header: Header,
}

impl Rig {
    fn new(size: u32, slot: u64) -> Self {
        let mut world = World::linked(size);
        world.know(header(slot));
        Self { world, dispersal: Dispersal::default(), header: header(slot) }
    }

    fn want(&mut self, peer: PeerId, lane: bool) -> Vec<(PeerId, Message)> {
        let World { cx, config, peers, .. } = &mut self.world;
        self.dispersal.on_want(cx, peer, (&self.header, lane), config, peers);
        self.world.sent()
    }

    /// Returns the peers that get this node's receipt.
    fn keep_whole(&mut self) -> Vec<PeerId> {
        let World { cx, config, peers, .. } = &mut self.world;
        let receipt = Receipt::sign(&config.chain, &config.key, self.header.id(), set(0..32));
        self.dispersal.on_signed(cx, &self.header, &receipt, config, peers);
        let expected = |peer| {
            let signed = self.signed(ME);
            let set_signature = signed.set_signature.filter(|_| peer != PROPOSER);
            Message::Receipts(
                self.header.id(),
                List(vec![SignedReceipt { set_signature, ..signed }]),
            )
        };
        let expected = [expected(ME), expected(PROPOSER)];
        pick!(self.world.sent(), (peer, message) if *message == expected[usize::from(*peer == PROPOSER)] => *peer)
    }

    fn signed(&self, peer: PeerId) -> SignedReceipt {
        receipt_by(peer, &self.header, &self.world.epoch)
    }

    fn hear(&mut self, peer: PeerId, receipt: SignedReceipt) -> Effects {
        let World { cx, config, overlays, peers, .. } = &mut self.world;
        let receipts = (self.header.id(), vec![receipt]);
        self.dispersal.on_receipts(cx, peer, receipts, config, overlays, peers);
        self.dispersal.check_invariants();
        self.world.effects()
    }

    fn tend(&mut self) -> Vec<(PeerId, Message)> {
        self.dispersal.tend(&mut self.world.cx, &self.world.overlays, &self.world.peers);
        self.world.sent()
    }
}

#[test]
fn a_receipt_goes_unasked_only_to_the_proposer_of_a_live_slot() {
    let first_live = SLOT - config(ME).leeway();
    assert_eq!(Rig::new(16, first_live).keep_whole(), [PROPOSER]);
    assert_eq!(Rig::new(16, first_live - 1).keep_whole(), []);
}

#[test]
fn a_peer_that_asks_gets_the_receipt_only_when_the_chunks_are_synced() {
    let mut rig = Rig::new(16, SLOT - 10);
    assert_eq!(rig.want(PeerId(2), false), []);
    assert_eq!(rig.want(PeerId(3), false), []);
    rig.world.peers.links.end_session(&mut rig.world.cx, PeerId(3));
    rig.world.wait(LIFETIME - NANO);
    rig.tend();
    assert_eq!([rig.keep_whole(), rig.keep_whole()], [vec![PeerId(2)], vec![]]);
    assert!(matches!(rig.want(PeerId(4), false)[..], [(PeerId(4), Message::Receipts(..))]));
}

#[test]
fn a_request_does_not_stand_for_ever() {
    let mut rig = Rig::new(16, SLOT - 10);
    rig.want(PeerId(2), false);
    rig.world.wait(LIFETIME);
    rig.tend();
    assert_eq!(rig.keep_whole(), []);
}

#[test]
fn only_the_proposer_can_make_a_node_ask_its_lane_and_only_once() {
    let mut rig = Rig::new(16, SLOT);
    assert_eq!(rig.want(PeerId(2), true), []);
    assert_eq!(rig.want(PROPOSER, false), []);
    let question = Message::WantReceipts { block: rig.header.id(), lane: false };
    let expected = pick!(rig.world.mates(), mate => (*mate, question.clone()));
    assert_eq!(rig.want(PROPOSER, true), expected);
    assert_eq!(rig.want(PROPOSER, true), []);
}

#[test]
fn a_collector_passes_on_one_checked_receipt_from_each_mate_in_batches() {
    let mut rig = Rig::new(100, SLOT);
    let header = rig.header;
    rig.want(PROPOSER, true);
    let mut mates = rig.world.mates();
    let liar = mates.pop().unwrap();
    let forged = SignedReceipt { signature: header.signature, ..rig.signed(liar) };
    assert_eq!(rig.hear(liar, forged).offences(), [(liar, Offence::BadReceipt)]);
    let stranger = rig.world.members(rig.world.far_lane())[0];
    for &peer in mates.iter().chain(&mates).chain([&stranger]) {
        assert!(rig.hear(peer, rig.signed(peer)).is_empty());
    }
    let batches = pick!(rig.tend(), (PROPOSER, Message::Receipts(_, batch)) => batch.0.clone());
    assert_eq!(batches.len(), mates.len().div_ceil(Message::MAX_RECEIPTS));
    assert_eq!(batches.concat(), pick!(mates, mate => rig.signed(*mate)));
    assert_eq!(rig.tend(), []);
}

impl Rig {
    /// Among sixteen that are all linked, these have no address.
    fn hiding(hidden: &[PeerId], slot: u64) -> Self {
        let mut list = validators(0..16);
        hidden.iter().for_each(|peer| list[peer.index()].address = None);
        let mut world = World::with(config(ME), epoch(list), SLOT);
        world.link((1..16).map(PeerId));
        world.know(header(slot));
        Self { world, dispersal: Dispersal::default(), header: header(slot) }
    }
}

#[test]
fn a_collector_asks_its_mates_again_for_a_proposer_that_has_lost_its_link() {
    let mut rig = Rig::new(16, SLOT);
    let asked = rig.want(PROPOSER, true);
    for &(mate, _) in &asked {
        rig.hear(mate, rig.signed(mate));
    }
    assert_eq!(rig.tend().len(), 1);
    rig.dispersal.on_link_down(PROPOSER);
    assert_eq!(rig.want(PROPOSER, true), asked);
}

#[test]
fn a_collector_also_asks_the_validators_of_other_lanes_that_have_no_address() {
    let hidden = Vec::from_iter((8..16).map(PeerId));
    let mut rig = Rig::hiding(&hidden, SLOT);
    let lane = rig.world.members(rig.world.far_lane());
    let (far, open): (Vec<_>, Vec<_>) = lane.into_iter().partition(|it| hidden.contains(it));
    let asks_far = |rig: &mut Rig| rig.want(PROPOSER, true).iter().any(|(to, _)| *to == far[0]);
    assert!(!asks_far(&mut rig), "its own lane has a collector");
    rig.world.wait(COLLECT_AGAIN);
    assert!(asks_far(&mut rig));
    let mut rig = Rig::hiding(&hidden, SLOT);
    open.into_iter().for_each(|it| rig.world.peers.links.end_session(&mut rig.world.cx, it));
    assert!(asks_far(&mut rig));
}

#[test]
fn only_a_node_with_no_address_fetches_an_old_block_for_a_collector() {
    for (hidden, is_overdue) in [(&[ME][..], true), (&[], false)] {
        let mut rig = Rig::hiding(hidden, SLOT - 2 * COLLECTED_HEIGHTS);
        let mate = rig.world.mates()[0];
        rig.want(mate, false);
        let (later, id) = (rig.world.now() + COLLECT_AGAIN, rig.header.id());
        assert_eq!(rig.dispersal.is_overdue(later, id, mate, &rig.world.peers), is_overdue);
    }
}

#[test]
fn a_request_for_the_receipts_of_an_old_block_brings_its_header() {
    let mut collector = Rig::new(16, SLOT - 10);
    let mut proposer = Rig::new(16, SLOT - 10);
    proposer.header = header_by(ME, MY_SLOT, 1000, 0);
    let World { cx, peers, .. } = &mut proposer.world;
    proposer.dispersal.on_publish(cx, proposer.header, peers);
    proposer.tend();
    proposer.world.wait(COLLECT_AGAIN);
    for (sent, header) in
        [(proposer.tend(), proposer.header), (collector.want(PROPOSER, true), collector.header)]
    {
        let first = Vec::from_iter(sent.iter().filter(|(to, _)| *to == sent[0].0).map(|it| &it.1));
        assert!(
            matches!(first[..], [Message::Headers(it), Message::WantReceipts { .. }] if *it == [header])
        );
    }
}

#[test]
fn a_receipt_is_not_repeated_once_its_chunks_are_lost() {
    let mut rig = Rig::new(16, SLOT - 10);
    rig.want(PeerId(2), false);
    assert_eq!(rig.keep_whole(), [PeerId(2)]);
    rig.dispersal.on_stock_lost(rig.header.id().root);
    assert_eq!(rig.want(PeerId(3), false), []);
}

#[test]
fn among_many_lanes_a_collector_sends_the_richest_first_and_waits_for_acknowledgements() {
    let mut list = validators(0..1200);
    list.iter_mut().zip(1..).for_each(|(validator, stake)| validator.stake = stake);
    let mut world = World::with(config(ME), epoch(list), SLOT);
    let mut mates = sorted(world.mates());
    mates.retain(|&mate| mate != PROPOSER);
    world.link(mates.iter().copied().chain([PROPOSER]));
    let mut rig = Rig { world, dispersal: Dispersal::default(), header: header(SLOT) };
    rig.want(PROPOSER, true);
    for &mate in &mates {
        assert!(rig.hear(mate, rig.signed(mate)).is_empty());
    }
    let receipts = Vec::from_iter(mates.iter().rev().map(|&mate| rig.signed(mate)));
    let batch = |it: &[_]| (PROPOSER, Message::Receipts(rig.header.id(), List(it.to_vec())));
    let expected = Vec::from_iter(receipts.chunks(Message::MAX_RECEIPTS).map(batch));
    assert!(expected.len() > 2 * PACED_MESSAGES);

    for round in expected.chunks(PACED_MESSAGES) {
        assert_eq!(rig.tend(), round);
        for (peer, message) in round.iter().cloned() {
            rig.world.peers.links.send(&mut rig.world.cx, peer, message);
        }
        let packets = rig.world.poll_links();
        assert_eq!(rig.tend(), []);
        packets.iter().for_each(|(peer, packet)| rig.world.acknowledge(*peer, packet));
    }
}
