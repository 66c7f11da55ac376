mod proposer;
mod rounds;

use super::*;
use crate::capacity::Intake;
use crate::fixture::*;
use crate::links::Link;
use crate::router::Standing;
use crate::wire::Hop;

/// The alias of [`Sample::piece`].
const ALIAS: Alias = 7;

/// A follower, and the far ends of its links to three upstreams.
struct Rig {
    follower: Follower,
    now: Time,
    links: Vec<Link>,
    heard: Vec<(usize, Message)>,
    /// What it has sent to its own followers.
    served: Vec<Packet>,
    outputs: Vec<Output>,
}

impl Rig {
    fn new() -> Self {
        Self::with(config(PeerId(99)))
    }

    fn with(config: Config) -> Self {
        Self::of(config, [11, 12, 13])
    }

    /// The upstreams have these keys. Those below 40 are validators.
    fn of(config: Config, upstreams: [u32; 3]) -> Self {
        let keys = upstreams.map(|number| key(PeerId(number)).public());
        let epoch = epoch(validators(0..40));
        let follower = Follower::new(config, &keys, epoch, SLOT, START);
        let links = (0..3).map(|_| Link::new(START, PACKET_BYTES)).collect();
        let (heard, served, outputs) = Default::default();
        let mut rig = Self { follower, now: START, links, heard, served, outputs };
        rig.run(ms(10));
        (0..3).for_each(|from| rig.connect(from));
        rig
    }

    fn connect(&mut self, from: usize) {
        self.links[from] = Link::new(self.now, PACKET_BYTES);
        let peer = PeerId(from as u32);
        self.handle(Input::Connected { peer, packet_bytes: PACKET_BYTES, version: 2 });
    }

    fn handle(&mut self, input: Input) {
        self.follower.handle(self.now, input);
        self.run(ms(2));
    }

    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now += ms(2);
            for (from, link) in (0..).zip(&mut self.links) {
                let intake = Intake { grant: 0.0, own_queue: ms(0) };
                while let Some(packet) = link.poll(self.now, intake, &mut Vec::new()) {
                    self.follower.handle(self.now, Input::Packet(PeerId(from), packet));
                }
            }
            while let Some((to, packet)) = self.follower.poll_transmit(self.now) {
                let Some(link) = self.links.get_mut(to.index()) else {
                    self.served.push(packet);
                    continue;
                };
                packet.ack.and_then(|ack| link.acknowledged(self.now, &ack, &mut Vec::new()));
                let taken =
                    packet.stamp.and_then(|it| link.receive(self.now, it, 0, packet.messages));
                self.heard.extend(taken.into_iter().flat_map(|it| it.1).map(|it| (to.index(), it)));
            }
            assert!(self.follower.deadline() > self.now, "it never lets its driver sleep");
            self.outputs.extend(std::iter::from_fn(|| self.follower.poll_output()));
        }
        self.follower.swarm().check_invariants();
    }

    fn announce(&mut self, from: usize, alias: Alias, header: Header) {
        self.links[from].send(Message::Announce(alias, Box::new(header)));
        self.run(ms(4));
    }

    fn give(&mut self, from: usize, piece: Piece) {
        let intake = || Intake { grant: 0.0, own_queue: ms(0) };
        let packet = self.links[from].carry(self.now, piece, intake);
        self.handle(Input::Packet(PeerId(from as u32), packet));
    }

    /// Each chunk overtakes its proof.
    fn give_chunks(&mut self, from: usize, block: &Sample, chunks: std::ops::Range<u16>) {
        for index in chunks {
            let group = block.layout().group_of(index.into()) as u16;
            self.give(from, block.piece(PieceId::Chunk(index), Hop::Relay));
            self.give(from, block.piece(PieceId::Proof(group), Hop::Relay));
        }
    }

    fn stripes(&self) -> Vec<(usize, u8, u8)> {
        pick!(self.heard, (to, Message::Follow(_, it)) => (*to, it.index, it.count))
    }

    fn dials(&self) -> Vec<u32> {
        pick!(self.outputs, Output::Dial(peer) => peer.0)
    }
}

#[test]
fn a_block_comes_in_stripes_and_is_kept_without_a_receipt() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    (0..3).for_each(|from| rig.announce(from, ALIAS, block.header));
    assert_eq!(rig.stripes(), [(0, 0, 3), (1, 1, 3), (2, 2, 3)]);
    rig.give_chunks(0, &block, 0..20);
    rig.give_chunks(2, &block, 53..64);
    assert!(pick!(rig.outputs, Output::Rebuild(..) => ()).is_empty());
    rig.give_chunks(2, &block, 40..42);
    assert_eq!(pick!(rig.outputs, Output::Rebuild(_, _, it) => it.chunks.len()), [32]);
    assert_eq!(pick!(rig.heard, (to, Message::Stop(_)) => *to), [0, 1, 2]);

    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    rig.handle(Input::Saved(block.id(), Ok(())));
    assert_eq!(pick!(rig.outputs, Output::Answer(root, _) => *root), [block.id().root]);
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id), [block.id()]);
    assert_eq!(pick!(rig.outputs, Output::Save(header, _) => header.id()), [block.id()]);
    assert!(pick!(rig.outputs, Output::Event(Event::Custody(..)) => ()).is_empty());
    let explained = rig.follower.swarm().explain_root(block.id().root).remove(0);
    let shares = pick!(explained.by_name.peers, it => (it.key.unwrap(), it.chunks));
    assert_eq!(shares, [(key(PeerId(11)).public(), 20), (key(PeerId(13)).public(), 12)]);
    assert_eq!(explained.bound, crate::explain::Bound::Upstreams);
    rig.announce(1, ALIAS, block.header);
    assert_eq!(rig.stripes().len(), 3, "it asks for a block that it has");
}

#[test]
fn bytes_that_are_proposed_again_are_kept_for_the_new_slot_and_not_asked_for() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.announce(0, ALIAS, block.header);
    rig.give_chunks(0, &block, 0..32);
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    rig.handle(Input::Saved(block.id(), Ok(())));
    let next = header(SLOT + 1).proposer;
    let signer = (0..40).map(|it| key(PeerId(it))).find(|it| it.public() == next).unwrap();
    let again = Header::sign(&config(ME).chain, &signer, SLOT + 1, block.header.commitment);
    rig.handle(Input::Slot(SLOT + 1));
    rig.announce(0, ALIAS + 1, again);
    assert_eq!(rig.stripes().len(), 1, "it asks for bytes that it has");
    let both = [block.id(), again.id()];
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id), both);
    assert_eq!(pick!(rig.outputs, Output::Save(header, _) => header.id()), both);
}

#[test]
fn so_are_bytes_that_it_had_before_a_restart_and_that_were_proposed_again_while_it_was_away() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    let again = block.clone().signed_for(SLOT + 60);
    rig.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
    rig.handle(Input::Slot(SLOT + 70));
    rig.links[0].send(Message::Synced { slot: SLOT + 70, has_blocks: true });
    rig.links[0].send(Message::Headers(vec![again.header]));
    rig.run(ms(3000));
    for (id, chunks) in pick!(rig.outputs, Output::Load(id, chunks) => (*id, chunks.clone())) {
        rig.handle(Input::Loaded(id, Ok(block.pieces(&chunks))));
    }
    rig.run(ms(100));
    for id in pick!(rig.outputs, Output::Rebuild(id, ..) => *id) {
        rig.handle(Input::Rebuilt(id, block.verdict()));
    }
    assert!(
        pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id).contains(&again.id())
    );
    assert_eq!(pick!(rig.outputs, Output::Save(header, _) => header.id()), [again.id()]);
    assert!(rig.stripes().is_empty(), "it asks for bytes that it has");
}

#[test]
fn an_older_slot_of_saved_bytes_is_reported_once_they_have_a_verdict_and_is_no_reason_to_read_them()
{
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT + 60, 32));
    let [older, oldest] = [SLOT + 30, SLOT].map(|slot| block.clone().signed_for(slot));
    rig.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
    rig.handle(Input::Slot(SLOT + 70));
    rig.links[0].send(Message::Synced { slot: SLOT + 70, has_blocks: true });
    rig.links[0].send(Message::Headers(vec![older.header]));
    rig.run(ms(3000));
    assert!(pick!(rig.outputs, Output::Load(..) => ()).is_empty(), "every start reads it");
    rig.handle(Input::Fetch(block.id().root, rig.now + ms(2000)));
    rig.run(ms(100));
    rig.handle(Input::Loaded(block.id(), Ok(block.pieces(&set(0..32)))));
    rig.run(ms(100));
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    rig.links[0].send(Message::Headers(vec![oldest.header]));
    rig.run(ms(3000));
    let reported = pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id);
    assert_eq!(reported, [block.id(), older.id(), oldest.id()]);
}

#[test]
#[should_panic(expected = "it is not reported")]
fn known_issue_n_reach6_it_is_reported_though_nobody_asks_for_them() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT + 60, 32));
    let older = block.clone().signed_for(SLOT + 30);
    rig.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
    rig.handle(Input::Slot(SLOT + 70));
    rig.links[0].send(Message::Synced { slot: SLOT + 70, has_blocks: true });
    rig.links[0].send(Message::Headers(vec![older.header]));
    rig.run(ms(6000));
    let is_read = !pick!(rig.outputs, Output::Load(..) => ()).is_empty();
    let reported = pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id);
    assert!(is_read || reported.contains(&older.id()), "it is not reported");
}

#[test]
fn it_dials_its_upstreams_and_nobody_else_and_is_ready_with_one() {
    let mut rig = Rig::new();
    rig.handle(Input::Fetch(root(1), rig.now + ms(9000)));
    rig.run(ms(9000));
    assert_eq!(rig.dials(), [0, 1, 2]);
    for (from, is_ready) in [(0, true), (1, true), (2, false)] {
        rig.handle(Input::Disconnected(PeerId(from)));
        rig.run(HOUSEKEEPING);
        assert_eq!(rig.follower.swarm().is_ready(), is_ready);
    }
    rig.run(ms(2500));
    assert_eq!(rig.dials(), [0, 1, 2, 0, 1, 2]);
}

#[test]
fn it_is_not_ready_while_all_of_its_upstreams_go_by_another_validator_set() {
    let word = |size| {
        let world = World::new(size);
        crate::agreement::Agreement::new(&config(ME), &world.peers.members).message()
    };
    let mut rig = Rig::new();
    for (from, size, is_ready) in [(0, 40, true), (1, 41, true), (2, 41, true), (0, 41, false)] {
        rig.links[from].send(word(size));
        rig.run(2 * HOUSEKEEPING);
        assert_eq!(rig.follower.swarm().is_ready(), is_ready);
    }
}

#[test]
fn it_calls_no_header_missing_while_only_upstreams_that_are_unsure_go_by_its_set() {
    let word = |size| {
        let world = World::new(size);
        crate::agreement::Agreement::new(&config(ME), &world.peers.members).message()
    };
    let mut rig = Rig::new();
    for (link, size) in rig.links.iter_mut().zip([40, 41, 41]) {
        link.send(word(size));
    }
    for is_unsure in [false, true, false] {
        rig.links[0].send(Message::Optional(UNSURE, vec![is_unsure.into()].into()));
        rig.run(ms(8000));
        assert!(rig.follower.swarm().is_ready());
        assert_eq!(rig.follower.swarm().knows_headers(), !is_unsure);
    }
}

#[test]
fn nor_while_only_such_upstreams_have_a_limit_as_low_as_its_own() {
    let mut rig = Rig::new();
    for (link, more) in rig.links.iter_mut().zip([0, 1, 1]) {
        let config = Config { max_block_bytes: config(ME).max_block_bytes + more, ..config(ME) };
        let members = &World::new(40).peers.members;
        link.send(crate::agreement::Agreement::new(&config, members).message());
    }
    for is_unsure in [false, true, false] {
        rig.links[0].send(Message::Optional(UNSURE, vec![is_unsure.into()].into()));
        rig.run(ms(8000));
        assert_eq!(rig.follower.swarm().knows_headers(), !is_unsure);
    }
}

/// Its other upstreams are followers. They may have only the same validator, and this node.
#[test]
fn nor_while_its_validator_is_cut_off_and_no_follower_has_a_better_one() {
    for has_better in [false, true] {
        let mut rig = Rig::new();
        for (from, link) in (0..).zip(&mut rig.links) {
            let via = Vec::from_iter((from > 0).then_some([from; 8]));
            let backed = (has_better && from > 0).then_some(SLOT);
            link.send(Standing { backed, via, ..Standing::default() }.message());
            link.send(Message::Synced { slot: SLOT, has_blocks: true });
        }
        for is_cut_off in [false, true, false] {
            for _ in 0..100 {
                rig.run(ms(100));
                for (to, message) in std::mem::take(&mut rig.heard) {
                    let Message::Sync { first, known, .. } = message else { continue };
                    let word =
                        if is_cut_off && to == 0 { vec![] } else { all_listed(first, &known) };
                    rig.links[to].send(Message::Optional(LISTED, word.into()));
                }
            }
            assert_eq!(rig.follower.swarm().knows_headers(), has_better || !is_cut_off);
        }
    }
}

#[test]
fn it_looks_for_a_block_that_its_own_follower_asks_for() {
    let (mut rig, own) = (Rig::new(), crate::FollowerId(0).connection());
    rig.handle(Input::Connected { peer: own, packet_bytes: PACKET_BYTES, version: 2 });
    rig.now += ms(300);
    let mut link = Link::new(rig.now, PACKET_BYTES);
    link.send(Message::Find(root(1)));
    let packet = link.poll(rig.now, Intake { grant: 0.0, own_queue: ms(0) }, &mut Vec::new());
    rig.follower.handle(rig.now, Input::Packet(own, packet.unwrap()));
    rig.follower.handle(rig.now, Input::Disconnected(own));
    rig.run(HOUSEKEEPING);
    assert_eq!(pick!(rig.heard, (to, Message::Find(it)) if *it == root(1) => *to)[..3], [0, 1, 2]);
}

#[test]
fn its_own_followers_are_served_at_the_rate_that_it_has_found() {
    let mut rig = Rig::new();
    rig.follower.uplink = Uplink::new(Some(1e6));
    rig.run(2 * HOUSEKEEPING);
    assert_eq!(rig.follower.swarm().status().up_mbps, 8.0);
}

#[test]
fn only_so_many_chunks_wait_for_their_proofs() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 256));
    rig.announce(0, ALIAS, block.header);
    (0..300).for_each(|index| rig.give(0, block.piece(PieceId::Chunk(index), Hop::Relay)));
    assert_eq!(rig.follower.upstreams[0].ask_of(ALIAS).unwrap().waiting.len(), 256);
}

#[test]
fn the_proposer_gets_no_stripe() {
    let mut rig = Rig::new();
    rig.follower.swarm.upstreams_mut()[1].key = header(SLOT).proposer;
    [1, 0, 2].into_iter().for_each(|from| rig.announce(from, ALIAS, header(SLOT)));
    assert_eq!(rig.stripes(), [(1, 0, 0), (0, 0, 2), (2, 1, 2)]);
}

/// With none it would send nothing until it had all, and the block would be called expired meanwhile.
#[test]
fn an_upstream_that_has_signed_only_a_stand_in_gets_one() {
    let (mut rig, commitment) = (Rig::new(), Sample::new(1, 32).header.commitment);
    rig.handle(Input::Fetch(commitment.root(), rig.now + ms(2000)));
    rig.announce(1, ALIAS, Header::stand_in(&config(ME).chain, &key(PeerId(12)), SLOT, commitment));
    assert_eq!(rig.stripes(), [(1, 1, 3)]);
}

#[test]
fn an_upstream_that_is_away_gets_no_stripe() {
    let mut rig = Rig::new();
    rig.handle(Input::Disconnected(PeerId(1)));
    [2, 0].into_iter().for_each(|from| rig.announce(from, ALIAS, header(SLOT)));
    assert_eq!(rig.stripes(), [(2, 1, 2), (0, 0, 2)]);
}

#[test]
fn a_false_header_or_piece_costs_its_sender_the_link_for_a_while() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    let mut forged = block.header;
    forged.signature.0[0] ^= 1;
    rig.announce(0, ALIAS, forged);
    rig.announce(1, ALIAS, block.header);
    let bytes = block.bytes(PieceId::Chunk(1));
    rig.give(1, Piece { bytes, ..block.piece(PieceId::Chunk(0), Hop::Relay) });
    rig.give(1, block.piece(PieceId::Proof(0), Hop::Relay));
    let bans =
        pick!(rig.outputs, Output::Event(Event::Banned(peer, offence)) => (peer.0, *offence));
    assert_eq!(bans, [(0, Offence::BadHeader), (1, Offence::BadChunk)]);
    rig.run(ms(10_000));
    assert_eq!(rig.dials().len(), 3);
    assert!(rig.follower.arrivals.is_empty());
}

#[test]
fn a_header_that_comes_before_its_slot_waits_for_it() {
    let mut rig = Rig::new();
    rig.announce(0, ALIAS, header(SLOT + 3));
    assert!(rig.stripes().is_empty());
    rig.handle(Input::Slot(SLOT + 1));
    assert_eq!(rig.stripes().len(), 1);
}

#[test]
fn an_old_block_is_taken_only_if_it_was_asked_for() {
    let (mut rig, old) = (Rig::new(), header(SLOT - 10));
    rig.announce(0, ALIAS, old);
    rig.run(HOUSEKEEPING);
    assert!(rig.stripes().is_empty());
    rig.heard.clear();
    rig.handle(Input::Fetch(old.id().root, rig.now + ms(2000)));
    rig.run(HOUSEKEEPING);
    assert_eq!(pick!(rig.heard, (to, Message::Find(_)) => *to), [0, 1, 2]);
    rig.announce(0, ALIAS, old);
    assert_eq!(rig.stripes().len(), 1);
    rig.announce(0, ALIAS, old);
    assert_eq!(rig.stripes(), [(0, 0, 3); 2], "the upstream may have dropped the request");
}

#[test]
fn a_block_over_its_limit_is_taken_only_for_its_own_client() {
    let mut rig = Rig::with(Config { max_block_bytes: 10_000, ..config(PeerId(99)) });
    let (block, peer) = (Sample::new(SLOT - 10, 32), crate::FollowerId(0).connection());
    let (mut link, intake) =
        (Link::new(rig.now, PACKET_BYTES), Intake { grant: 1e6, own_queue: ms(0) });
    rig.handle(Input::Connected { peer, packet_bytes: PACKET_BYTES, version: 2 });
    rig.run(ms(500));
    link.send(Message::Find(block.id().root));
    rig.handle(Input::Packet(peer, link.poll(rig.now, intake, &mut Vec::new()).unwrap()));
    assert!(rig.follower.swarm().awaited().eq([block.id().root]));
    rig.announce(0, ALIAS, block.header);
    assert!(rig.stripes().is_empty());
    rig.handle(Input::Fetch(block.id().root, rig.now + ms(2000)));
    rig.announce(0, ALIAS, block.header);
    rig.give_chunks(0, &block, 0..32);
    assert_eq!(pick!(rig.outputs, Output::Rebuild(..) => ()).len(), 1, "it is not fetched");
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    assert_eq!(pick!(rig.outputs, Output::Answer(root, _) => *root), [block.id().root]);
}

#[test]
fn an_upstream_can_have_only_so_many_blocks_held_and_not_for_ever() {
    let mut rig = Rig::new();
    for alias in 0..2 * MAX_FEEDS as u16 {
        let old = header(SLOT - 10 - u64::from(alias));
        rig.handle(Input::Fetch(old.id().root, rig.now + ms(1000)));
        rig.announce(0, alias, old);
    }
    assert_eq!(rig.follower.arrivals.len(), MAX_FEEDS);
    rig.run(GIVE_UP + 2 * HOUSEKEEPING);
    assert!(rig.follower.arrivals.is_empty());
    assert_eq!(pick!(rig.heard, (_, Message::Stop(_)) => ()).len(), 2 * MAX_FEEDS);
}

#[test]
fn nothing_that_upstreams_do_upsets_it_or_gets_a_false_chunk_to_the_codec() {
    use rand::{Rng, SeedableRng};
    let blocks = [SLOT - 9, SLOT, SLOT + 3].map(|slot| Sample::new(slot, 32));
    let blocks = [&blocks[..], &[Sample::invalid(SLOT)]].concat();
    let mut verdicts = 0;
    for seed in 0..20 {
        let (mut rig, mut rng) = (Rig::new(), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..2000 {
            let (from, at) = (rng.random_range(0..3), rng.random_range(0..blocks.len()));
            let (block, index) = (&blocks[at], rng.random_range(0..64));
            let id = [PieceId::Chunk(index), PieceId::Proof(index)][rng.random_range(0..2)];
            let piece = Piece { alias: at as u16, ..block.piece(id, Hop::Relay) };
            match rng.random_range(0..1000) {
                0 => rig.give(from, Piece { id: PieceId::Chunk(rng.random()), ..piece }),
                1 => rig.announce(from, rng.random_range(0..4), block.header),
                2 => rig.handle(Input::Disconnected(PeerId(from as u32))),
                3..10 => rig.connect(from),
                10..12 => rig.handle(Input::Slot(SLOT + rng.random_range(0..120))),
                12..30 => rig.handle(Input::Fetch(block.id().root, rig.now + ms(900))),
                30..90 => rig.announce(from, at as u16, block.header),
                _ => rig.give(from, piece),
            }
            for output in std::mem::take(&mut rig.outputs) {
                if let Output::Rebuild(id, commitment, pieces) = output {
                    let verdict = swell_codec::rebuild(&commitment, pieces).unwrap();
                    assert_eq!(
                        matches!(verdict, swell_codec::Verdict::Invalid(_)),
                        id == blocks[3].id()
                    );
                    rig.handle(Input::Rebuilt(id, verdict));
                    verdicts += 1;
                }
            }
        }
    }
    assert!(verdicts > 10);
}

#[test]
fn it_gets_a_block_that_is_announced_under_a_later_slot_and_reports_it_when_that_slot_comes() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT + 9, 32));
    rig.handle(Input::Fetch(block.id().root, rig.now + ms(2000)));
    rig.announce(0, ALIAS, block.header);
    rig.give_chunks(0, &block, 0..32);
    assert_eq!(pick!(rig.outputs, Output::Rebuild(id, ..) => *id), [block.id()]);
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    assert_eq!(pick!(rig.outputs, Output::Answer(root, _) => *root), [block.id().root]);
    rig.handle(Input::Slot(SLOT + 9));
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id), [block.id()]);
}

#[test]
fn an_upstream_that_drips_a_block_does_not_keep_the_others_from_being_asked() {
    let (mut rig, old) = (Rig::new(), Sample::new(SLOT - 10, 32));
    rig.handle(Input::Fetch(old.id().root, rig.now + ms(9000)));
    rig.announce(0, ALIAS, old.header);
    for index in 0..6 {
        rig.give_chunks(0, &old, index..index + 1);
        rig.run(STALLED / 2);
    }
    assert_eq!(pick!(rig.heard, (to, Message::Find(_)) => *to), [0, 1, 2]);
}

#[test]
fn an_upstream_is_not_blamed_when_its_alias_passes_to_another_block() {
    let mut rig = Rig::new();
    let (old, new) = (Sample::new(SLOT - 1, 48), Sample::new(SLOT, 32));
    rig.announce(0, ALIAS, old.header);
    rig.announce(0, ALIAS, new.header);
    assert_eq!(rig.stripes().len(), 2);
    rig.give_chunks(0, &new, 0..32);
    assert_eq!(pick!(rig.outputs, Output::Close(peer) => *peer), []);
    assert_eq!(pick!(rig.outputs, Output::Rebuild(id, ..) => *id), [new.id()]);
}

#[test]
fn a_block_that_is_asked_for_comes_under_its_upstreams_new_alias() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.announce(0, ALIAS + 1, block.header);
    rig.announce(0, ALIAS, block.header);
    rig.give_chunks(0, &block, 0..32);
    assert_eq!(pick!(rig.outputs, Output::Rebuild(id, ..) => *id), [block.id()]);
}

#[test]
fn a_block_that_is_supplied_while_it_arrives_is_available_and_never_missing() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.announce(0, ALIAS, block.header);
    rig.give_chunks(0, &block, 0..5);
    rig.handle(Input::Supplied(block.header.into(), set(0..32)));
    rig.run(ms(50));
    assert_eq!(pick!(rig.outputs, Output::Load(_, chunks) => chunks.clone()), [set(0..32)]);
    rig.handle(Input::Loaded(block.id(), Ok(block.pieces(&set(0..32)))));
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    rig.run(GIVE_UP * 2);
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id), [block.id()]);
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Missing(id)) => *id), []);
}

#[test]
fn a_block_that_stalls_is_asked_for_under_the_slot_that_its_upstream_has_named_since() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    let again = block.clone().signed_for(SLOT + 1);
    rig.announce(0, ALIAS + 1, block.header);
    rig.announce(0, ALIAS, again.header);
    rig.run(STALLED * 2);
    assert_eq!(pick!(rig.heard, (_, Message::Follow(id, _)) => *id).pop(), Some(again.id()));
    rig.give_chunks(0, &block, 0..32);
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    let heard = pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id);
    assert_eq!(sorted(heard), [block.id(), again.id()]);
}

#[test]
fn it_calls_missing_neither_a_block_that_it_holds_nor_one_under_a_stand_ins_slot() {
    let (mut rig, held, old) = (Rig::new(), Sample::new(SLOT - 9, 32), Sample::new(1, 32));
    rig.handle(Input::Restored { header: held.header.into(), chunks: set(0..32) });
    rig.announce(0, ALIAS, held.signed_for(SLOT).header);
    rig.handle(Input::Fetch(old.id().root, rig.now + ms(2000)));
    let upstream = config(PeerId(11));
    let stand_in = Header::stand_in(&upstream.chain, &upstream.key, SLOT, old.header.commitment);
    rig.announce(0, ALIAS + 1, stand_in);
    let lacked = Sample::new(SLOT + 1, 32);
    rig.announce(0, ALIAS + 2, lacked.header);
    assert_eq!(rig.stripes().len(), 3);
    rig.run(GIVE_UP * 2);
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Missing(id)) => *id), [lacked.id()]);
}

#[test]
fn a_verdict_is_reported_for_each_earlier_slot_in_which_its_root_was_announced() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    let again = block.clone().signed_for(SLOT + 5);
    rig.announce(0, ALIAS, block.header);
    rig.handle(Input::Slot(SLOT + 5));
    rig.announce(0, ALIAS + 1, again.header);
    rig.give_chunks(0, &block, 0..32);
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    let heard = pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id);
    assert_eq!(sorted(heard), [block.id(), again.id()]);
}

#[test]
fn a_block_whose_upstreams_have_gone_is_called_missing_once() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    for _ in 0..2 {
        rig.announce(0, ALIAS, block.header);
        rig.handle(Input::Disconnected(PeerId(0)));
        rig.connect(0);
    }
    rig.run(GIVE_UP * 2);
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Missing(id)) => *id), [block.id()]);
}

#[test]
fn a_block_that_is_being_rebuilt_is_not_missing() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.links[0].send(Message::Synced { slot: SLOT, has_blocks: true });
    rig.announce(0, ALIAS, block.header);
    rig.run(ms(600));
    for (chunks, answer) in [(0..31, crate::Absence::Missing), (31..32, crate::Absence::Held)] {
        rig.give_chunks(0, &block, chunks);
        assert_eq!(rig.follower.swarm().absence(block.id().root, None, SLOT), answer);
    }
}

#[test]
fn a_gap_of_which_nothing_comes_is_asked_for_again_before_it_is_given_up() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    let is_asked_for = |rig: &mut Rig| {
        rig.heard.clear();
        rig.run(ms(3000));
        rig.heard.contains(&(0, Message::Find(block.id().root)))
    };
    rig.handle(Input::Slot(SLOT + 20));
    rig.links[0].send(Message::Synced { slot: SLOT + 20, has_blocks: true });
    rig.links[0].send(Message::Headers(vec![block.header]));
    assert!(is_asked_for(&mut rig));
    rig.announce(0, ALIAS, block.header);
    assert!(is_asked_for(&mut rig), "it waits for a search that the upstream never began");
}

#[test]
fn it_calls_no_block_missing_while_its_disk_is_unread() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.handle(Input::Unread(true));
    rig.announce(0, ALIAS, block.header);
    rig.run(GIVE_UP * 2);
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Missing(id)) => *id), []);
}

#[test]
fn a_block_is_not_called_missing_because_one_upstream_announced_it_and_went() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.announce(0, ALIAS, block.header);
    rig.handle(Input::Disconnected(PeerId(0)));
    rig.run(ms(300));
    rig.announce(1, ALIAS, block.header);
    rig.give_chunks(1, &block, 0..32);
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    rig.run(GIVE_UP * 2);
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Missing(id)) => *id), []);
}

#[test]
fn nor_because_that_upstream_keeps_coming_and_going() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    for _ in 0..=MAX_DROPPED {
        rig.announce(0, ALIAS, block.header);
        rig.handle(Input::Disconnected(PeerId(0)));
        rig.connect(0);
    }
    rig.run(ms(300));
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Missing(id)) => *id), []);
    rig.run(GIVE_UP * 2);
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Missing(id)) => *id), [block.id()]);
}

#[test]
fn searches_for_its_own_follower_leave_the_chain_half_of_the_room_for_supplied_blocks() {
    let (mut rig, own) = (Rig::new(), crate::FollowerId(0).connection());
    let supply = |rig: &mut Rig, number| {
        let header = rig.follower.swarm().stand_in(header_by(ME, 0, number, 0).commitment);
        let saved = header.map(|it| Input::Supplied(it.into(), set(0..0)));
        saved.map(|input| rig.follower.handle(rig.now, input)).is_some()
    };
    let half = 2 * rig.follower.swarm().calendar().retained();
    assert!((1..half).all(|number| supply(&mut rig, 1000 + number)));
    rig.handle(Input::Connected { peer: own, packet_bytes: PACKET_BYTES, version: 2 });
    let mut link = Link::new(rig.now, PACKET_BYTES);
    let blocks = Vec::from_iter((1..6).map(|slot| Sample::new(slot, 32)));
    for block in &blocks {
        rig.run(ms(260));
        link.send(Message::Find(block.id().root));
        let packet = link.poll(rig.now, Intake { grant: 0.0, own_queue: ms(0) }, &mut Vec::new());
        rig.handle(Input::Packet(own, packet.unwrap()));
    }
    rig.run(ms(260));
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Wanted(root)) => *root).len(), 5);
    blocks.iter().for_each(|block| rig.handle(Input::Lent(block.encoded.clone())));
    assert_eq!((10_000..10_000 + 2 * half).filter(|&it| supply(&mut rig, it)).count() as u64, half);
}

#[test]
fn what_its_own_clients_have_fetched_takes_no_room_from_searches_for_its_follower() {
    for is_for_client in [true, false] {
        let (mut rig, own) = (Rig::new(), crate::FollowerId(0).connection());
        rig.handle(Input::Slot(SLOT + 1000));
        rig.handle(Input::Connected { peer: own, packet_bytes: PACKET_BYTES, version: 2 });
        let mut link = Link::new(rig.now, PACKET_BYTES);
        let mut find = |rig: &mut Rig, root| {
            rig.run(ms(260));
            for ack in rig.served.drain(..).filter_map(|packet| packet.ack) {
                link.acknowledged(rig.now, &ack, &mut Vec::new());
            }
            link.send(Message::Find(root));
            let intake = Intake { grant: 0.0, own_queue: ms(0) };
            while let Some(packet) = link.poll(rig.now, intake, &mut Vec::new()) {
                rig.handle(Input::Packet(own, packet));
            }
        };
        for number in 0..2 * rig.follower.swarm().calendar().retained() {
            let header = header_by(PROPOSER, 1, 1000 + number, 0);
            if is_for_client {
                rig.handle(Input::Fetch(header.id().root, rig.now + ms(100)));
            } else {
                find(&mut rig, header.id().root);
            }
            rig.announce(0, ALIAS, header);
        }
        rig.run(ms(5000));
        find(&mut rig, root(1));
        assert_eq!(rig.follower.swarm().awaited().any(|it| it == root(1)), is_for_client);
    }
}

#[test]
fn a_search_for_its_own_follower_holds_its_place_for_as_long_as_it_takes_an_answer() {
    let supply = |rig: &mut Rig, number| {
        let header = rig.follower.swarm().stand_in(header_by(ME, 0, number, 0).commitment);
        let saved = header.map(|it| Input::Supplied(it.into(), set(0..0)));
        saved.map(|input| rig.follower.handle(rig.now, input)).is_some()
    };
    let blocks = [1, 2].map(|slot| Sample::new(slot, 32));
    for gap in [1900, 2100, 2900, 3010, 3500] {
        let (mut rig, own) = (Rig::new(), crate::FollowerId(0).connection());
        let half = 2 * rig.follower.swarm().calendar().retained();
        assert!((1..half).all(|number| supply(&mut rig, 1000 + number)));
        rig.handle(Input::Connected { peer: own, packet_bytes: PACKET_BYTES, version: 2 });
        let mut link = Link::new(rig.now, PACKET_BYTES);
        for (block, pause) in blocks.iter().zip([260, gap]) {
            rig.run(ms(pause));
            link.send(Message::Find(block.id().root));
            let intake = Intake { grant: 0.0, own_queue: ms(0) };
            while let Some(packet) = link.poll(rig.now, intake, &mut Vec::new()) {
                rig.handle(Input::Packet(own, packet));
            }
        }
        blocks.iter().for_each(|block| rig.handle(Input::Lent(block.encoded.clone())));
        let left = (10_000..10_000 + 2 * half).filter(|&it| supply(&mut rig, it)).count();
        assert_eq!(left as u64, half, "the second came {gap} ms after the first");
    }
}

#[test]
fn a_follower_has_not_caught_up_while_no_upstream_in_its_slot_has() {
    let mut rig = Rig::new();
    let mut is_ready_after = |from: usize, is_unsure: u8, slot| {
        rig.links[from].send(Message::Optional(UNSURE, vec![is_unsure].into()));
        rig.links[from].send(Message::Synced { slot, has_blocks: true });
        rig.run(ms(2000));
        rig.follower.swarm().is_ready()
    };
    assert_eq!([0, 1, 2].map(|from| is_ready_after(from, 1, SLOT)), [true, true, false]);
    assert!(!is_ready_after(1, 0, SLOT + 50));
    assert!(is_ready_after(2, 0, SLOT));
}

/// It follows a validator, which is in this slot, and two followers. One of those follows it in turn,
/// and so is as sure as it is told to be.
fn in_a_ring(validators_slot: Option<Slot>) -> Rig {
    let config = Config { slots_follow_clock: false, ..config(PeerId(99)) };
    let (mut rig, own) = (Rig::of(config, [11, 97, 98]), crate::FollowerId(0).connection());
    rig.links
        .iter_mut()
        .for_each(|it| _ = it.send(Message::Synced { slot: SLOT, has_blocks: true }));
    rig.handle(Input::Disconnected(PeerId(2)));
    rig.run(ms(1000));
    match validators_slot {
        Some(slot) => _ = rig.links[0].send(Message::Synced { slot, has_blocks: true }),
        None => rig.handle(Input::Disconnected(PeerId(0))),
    }
    rig.run(ms(1000));
    assert!(rig.follower.swarm().is_caught_up(), "one honest upstream is enough");
    rig.follower
        .handle(rig.now, Input::Connected { peer: own, packet_bytes: PACKET_BYTES, version: 2 });
    rig.now += ms(2);
    let sent = Vec::from_iter(std::iter::from_fn(|| rig.follower.poll_transmit(rig.now)));
    for (_, packet) in sent.into_iter().filter(|(to, _)| *to == own) {
        let words = packet
            .messages
            .into_iter()
            .map(|it| it.1)
            .filter(|it| matches!(it, Message::Optional(UNSURE | STANDING, _)));
        words.for_each(|word| _ = rig.links[1].send(word));
    }
    rig.run(ms(1000));
    rig
}

#[test]
fn followers_in_a_ring_do_not_keep_each_other_caught_up_against_their_validators() {
    assert!(in_a_ring(Some(SLOT)).follower.swarm().is_caught_up());
    assert!(!in_a_ring(Some(SLOT + 400)).follower.swarm().is_caught_up());
}

#[test]
fn followers_in_a_ring_that_hear_no_validator_have_not_caught_up() {
    assert!(!in_a_ring(None).follower.swarm().is_caught_up(), "nobody backs it");
}

#[test]
fn a_new_follower_knows_no_headers_until_they_are_listed() {
    let (mut rig, standing) = (Rig::new(), Standing::default());
    for slot in [SLOT, SLOT + 500] {
        rig.handle(Input::Slot(slot));
        hear(&mut rig, slot, standing.clone());
        rig.run(ms(5000));
        assert!(rig.follower.swarm().is_ready());
        assert!(!rig.follower.swarm().knows_headers(), "it calls retained headers missing");
        let asked = pick!(rig.heard, (to, Message::Sync { first, .. }) => (*to, *first));
        let (to, first) = *asked.last().unwrap();
        rig.links[to].send(Message::Optional(LISTED, first.to_le_bytes().to_vec().into()));
        rig.run(2 * HOUSEKEEPING);
        assert!(rig.follower.swarm().knows_headers());
    }
}

#[test]
fn an_upstream_whose_list_never_ends_does_not_keep_the_others_from_being_asked() {
    let mut rig = Rig::new();
    hear(&mut rig, SLOT, Standing::default());
    let asked = |rig: &Rig| pick!(rig.heard, (to, Message::Sync { first, .. }) => (*to, *first));
    rig.run(ms(2000));
    let (liar, first) = asked(&rig).pop().unwrap();
    rig.heard.clear();
    for _ in 0..60 {
        for word in [Vec::new(), first.to_le_bytes().to_vec()] {
            rig.links[liar].send(Message::Optional(LISTED, word.into()));
        }
        rig.run(HOUSEKEEPING);
    }
    assert!(asked(&rig).iter().any(|&(to, _)| to != liar));
}

#[test]
fn a_client_does_not_push_out_the_proposers_block_whose_cap_ends_next() {
    let config = Config { slot_duration: ms(100), ..config(PeerId(99)) };
    let mut rig = Rig::of(config, [PROPOSER.0, 12, 13]);
    let blocks = Vec::from_iter((SLOT..SLOT + 30).map(header));
    for _ in 0..2 {
        for (alias, &block) in (1..).zip(&blocks) {
            rig.handle(Input::Fetch(block.id().root, rig.now + ms(9000)));
            rig.announce(0, alias, block);
        }
    }
    assert_eq!(pick!(rig.heard, (_, Message::Stop(id)) => *id), []);
    rig.run(ms(6500));
    rig.announce(0, 30, blocks[29]);
    let asked = pick!(rig.heard, (_, Message::Follow(id, _)) => *id);
    assert_eq!(asked.last(), Some(&blocks[29].id()), "it waits though its cap has ended");
}

#[test]
fn a_late_answer_to_an_earlier_question_does_not_end_the_listing() {
    let mut rig = with_one_upstream();
    let standing = Standing::default();
    let answer = |rig: &Rig| {
        let asked =
            pick!(rig.heard, (_, Message::Sync { first, known, .. }) => all_listed(*first, known));
        Message::Optional(LISTED, asked.last().unwrap().clone().into())
    };
    rig.handle(Input::Slot(5));
    hear(&mut rig, 5, standing.clone());
    rig.run(ms(3000));
    let late = answer(&rig);
    rig.handle(Input::Slot(50));
    hear(&mut rig, 50, standing);
    rig.run(ms(3000));
    for (word, knows) in [(late, false), (answer(&rig), true)] {
        rig.links[0].send(word);
        rig.run(2 * HOUSEKEEPING);
        assert_eq!(rig.follower.swarm().knows_headers(), knows);
    }
}

#[test]
fn an_upstream_of_an_earlier_release_has_listed_all_when_it_falls_silent() {
    let mut rig = Rig::new();
    rig.links[0].send(Message::Synced { slot: SLOT, has_blocks: true });
    rig.run(ms(1000));
    assert!(rig.follower.swarm().is_ready() && !rig.follower.swarm().knows_headers());
    rig.run(ms(5000));
    assert!(rig.follower.swarm().knows_headers());
}

#[test]
fn but_not_while_another_can_list() {
    let mut rig = Rig::new();
    rig.links[2].send(Standing::default().message());
    (0..3).for_each(|it| _ = rig.links[it].send(Message::Synced { slot: SLOT, has_blocks: true }));
    rig.run(ms(10_000));
    assert!(rig.follower.swarm().is_ready() && !rig.follower.swarm().knows_headers());
    rig.run(ms(10_000));
    assert!(rig.follower.swarm().knows_headers(), "it waits for good for one that never does");
}

#[test]
fn it_asks_for_the_headers_that_it_has_missed_and_then_for_their_blocks() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT - 10, 32));
    rig.run(ms(3000));
    let asked =
        pick!(rig.heard, (to, Message::Sync { first, known, .. }) => (*to, *first, known.clone()));
    let (from, first, known) = asked[0].clone();
    assert!(!known.contains((SLOT - 10 - first) as u32) && known.contains((SLOT - first) as u32));
    rig.links[from].send(Message::Headers(vec![block.header]));
    rig.run(2 * HOUSEKEEPING);
    assert_eq!(pick!(rig.heard, (to, Message::Find(_)) => *to), [0, 1, 2]);
    rig.announce(from, ALIAS, block.header);
    rig.give_chunks(from, &block, 0..32);
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    assert_eq!(pick!(rig.outputs, Output::Event(Event::Available(id, _)) => *id), [block.id()]);
    assert_eq!(pick!(rig.outputs, Output::Save(header, _) => header.id()), [block.id()]);
    rig.run(ms(20_000));
    assert_eq!(pick!(rig.heard, (to, Message::Find(_)) => *to).len(), 3);
}

#[test]
fn a_live_block_that_it_has_dropped_is_asked_for_again() {
    let mut rig = Rig::new();
    rig.announce(0, ALIAS, header(SLOT));
    rig.handle(Input::Slot(SLOT + 10));
    rig.run(GIVE_UP + ms(3000));
    assert!(rig.heard.contains(&(0, Message::Find(header(SLOT).id().root))));
    rig.announce(0, ALIAS, header(SLOT));
    assert_eq!(rig.stripes().len(), 2);
}

#[test]
fn it_lists_the_headers_that_its_own_follower_lacks() {
    let (mut rig, own) = (Rig::new(), crate::FollowerId(0).connection());
    rig.links[0].send(Message::Headers([10, 9, 8].map(|ago| header(SLOT - ago)).to_vec()));
    rig.run(ms(10));
    rig.handle(Input::Connected { peer: own, packet_bytes: PACKET_BYTES, version: 2 });
    let (mut link, mut heard) = (Link::new(rig.now, PACKET_BYTES), Vec::new());
    for step in 0..1000 {
        rig.now += ms(2);
        if step == 500 {
            link.send(Message::Sync { first: SLOT - 10, known: set(1..2), own: false });
        }
        let intake = Intake { grant: 0.0, own_queue: ms(0) };
        if let Some(packet) = link.poll(rig.now, intake, &mut Vec::new()) {
            rig.follower.handle(rig.now, Input::Packet(own, packet));
        }
        while let Some((to, packet)) = rig.follower.poll_transmit(rig.now) {
            let stamp = packet.stamp.filter(|_| to == own);
            let taken = stamp.and_then(|it| link.receive(rig.now, it, 0, packet.messages));
            heard.extend(taken.into_iter().flat_map(|it| it.1));
        }
    }
    let listed = pick!(heard, Message::Headers(headers) => headers.clone());
    assert_eq!(listed, [[header(SLOT - 8), header(SLOT - 10)]]);
}

#[test]
fn the_one_upstream_that_works_gets_nearly_all_of_a_ceiling() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.follower.ceiling = Some(30e3);
    rig.announce(0, ALIAS, block.header);
    rig.give_chunks(0, &block, 0..2);
    rig.run(HOUSEKEEPING);
    let grants = Vec::from_iter(rig.follower.upstreams.iter().map(Upstream::granted));
    assert!(grants[0] > 27e3 && grants.iter().sum::<f64>() <= 30e3, "{grants:?}");
}

/// An upstream that lacks them searches only for the first of each pass.
#[test]
fn the_root_that_has_waited_longest_is_often_asked_for_first() {
    let mut rig = Rig::new();
    (0..16).rev().for_each(|it| rig.handle(Input::Fetch(root(it), rig.now + ms(60_000))));
    rig.heard.clear();
    rig.run(200 * HOUSEKEEPING);
    let asked = pick!(rig.heard, (0, Message::Find(root)) => *root);
    let firsts = |it| asked.chunks(MAX_OLD).filter(|round| round[0] == root(it)).count();
    assert!(firsts(15) >= 35 && firsts(0) > 0, "{} and {}", firsts(15), firsts(0));
}

#[test]
fn the_roots_that_clients_wait_for_take_turns_to_be_asked_for_first() {
    let mut rig = Rig::new();
    (0..4).for_each(|it| rig.handle(Input::Fetch(root(it), rig.now + ms(60_000))));
    rig.heard.clear();
    rig.run(40 * HOUSEKEEPING);
    let asked = pick!(rig.heard, (0, Message::Find(root)) => *root);
    assert!((0..4).all(|it| asked.chunks(4).any(|round| round[0] == root(it))));
}

#[test]
fn a_follower_that_is_outvoted_or_behind_stays_so_while_its_upstreams_are_silent() {
    let others = World::new(41).peers.members;
    let other_set = crate::agreement::Agreement::new(&config(ME), &others).message();
    for word in [other_set, Message::Synced { slot: SLOT + 500, has_blocks: true }] {
        let mut rig = Rig::new();
        rig.links.iter_mut().for_each(|link| _ = link.send(word.clone()));
        rig.run(2 * HOUSEKEEPING);
        (0..3).for_each(|from| rig.handle(Input::Disconnected(PeerId(from))));
        rig.run(2 * HOUSEKEEPING);
        assert!(!rig.follower.swarm().is_caught_up());
        rig.connect(0);
        rig.run(2 * HOUSEKEEPING);
        assert!(!rig.follower.swarm().is_caught_up());
    }
}

#[test]
fn a_block_that_a_client_waits_for_keeps_its_chunks_while_a_long_live_one_goes_first() {
    let (mut rig, old, live) = (Rig::new(), Sample::new(SLOT - 10, 32), Sample::new(SLOT, 256));
    rig.handle(Input::Fetch(old.id().root, rig.now + ms(60_000)));
    rig.announce(0, ALIAS, old.header);
    rig.give_chunks(0, &old, 0..20);
    rig.announce(0, ALIAS + 1, live.header);
    for index in 0..200 {
        rig.give(0, Piece { alias: ALIAS + 1, ..live.piece(PieceId::Proof(0), Hop::Relay) });
        rig.give(0, Piece { alias: ALIAS + 1, ..live.piece(PieceId::Chunk(index), Hop::Relay) });
        rig.run(ms(100));
    }
    rig.give_chunks(0, &old, 20..32);
    assert_eq!(pick!(rig.outputs, Output::Rebuild(id, ..) => *id), [old.id()]);
}

#[test]
fn one_that_is_far_behind_learns_from_all_its_upstreams_that_a_slot_has_expired() {
    let mut rig = Rig::new();
    for (from, absence) in [(0..2, crate::Absence::Missing), (2..3, crate::Absence::Expired)] {
        rig.links[2].send(Message::Synced { slot: SLOT, has_blocks: true });
        (0..3).for_each(|from| rig.announce(from, ALIAS, header(SLOT)));
        for from in from {
            rig.links[from].send(Message::Synced { slot: SLOT + 500, has_blocks: true });
        }
        rig.run(ms(600));
        assert_eq!(rig.follower.swarm().absence(root(1), Some(SLOT), SLOT), absence);
    }
}

#[test]
fn heights_do_not_count_while_no_upstream_has_caught_up() {
    for is_unsure in [false, true] {
        let config = Config { slots_follow_clock: false, ..config(PeerId(99)) };
        let mut rig = Rig::with(config);
        for link in &mut rig.links {
            link.send(Message::Optional(UNSURE, vec![u8::from(is_unsure)].into()));
            if !is_unsure {
                link.send(Standing { backed: Some(SLOT), ..Standing::default() }.message());
            }
            link.send(Message::Synced { slot: SLOT, has_blocks: true });
        }
        rig.run(ms(2000));
        assert_eq!(rig.follower.swarm().is_at_frontier(), !is_unsure);
    }
}

#[test]
fn a_block_that_its_disk_has_lost_is_fetched_and_saved_again() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    for times in 1..=2 {
        rig.announce(0, ALIAS, block.header);
        rig.give_chunks(0, &block, 0..32);
        rig.handle(Input::Rebuilt(block.id(), block.verdict()));
        rig.handle(Input::Saved(block.id(), Ok(())));
        assert_eq!(pick!(rig.outputs, Output::Save(..) => ()).len(), times);
        rig.handle(Input::Slot(SLOT + 10));
        rig.run(ms(30_000));
        rig.handle(Input::Lost(block.id(), set(0..64)));
        rig.run(ms(3000));
    }
}

#[test]
fn a_root_that_it_has_deleted_is_expired_only_on_an_upstreams_word() {
    let mut rig = Rig::with(Config { deleted: vec![root(1)], ..config(PeerId(99)) });
    rig.links[0].send(Message::Synced { slot: SLOT, has_blocks: true });
    let mut stale = None;
    for _ in 0..2 {
        rig.handle(Input::Fetch(root(1), rig.now + ms(9000)));
        let since = rig.now;
        rig.handle(Input::Asked(root(1), None));
        let absence = |rig: &Rig| rig.follower.swarm().absence_since(root(1), None, SLOT, since);
        stale.into_iter().for_each(|word| _ = rig.links[0].send(word));
        rig.run(ms(3000));
        assert_eq!(absence(&rig), crate::Absence::CatchingUp);
        let asked =
            pick!(rig.heard, (0, Message::Optional(crate::router::INQUIRY, it)) => it.clone());
        let word = Message::Optional(EXPIRED, asked.last().unwrap().clone());
        rig.links[0].send(word.clone());
        rig.run(ms(10));
        assert_eq!(absence(&rig), crate::Absence::Expired);
        stale = Some(word);
    }
}

#[test]
fn it_calls_no_block_expired_that_is_coming_or_waits_behind_one() {
    use crate::Absence::{CatchingUp, Expired};
    let mut rig = Rig::new();
    let blocks = [1, 2].map(|slot| Sample::new(slot, 32));
    rig.handle(Input::Slot(SLOT + 1000));
    rig.links[0].send(Message::Synced { slot: SLOT + 1000, has_blocks: true });
    rig.run(ms(600));
    let answers = |rig: &Rig| {
        let absence = |id: BlockId| rig.follower.swarm().absence(id.root, Some(id.slot), Slot::MAX);
        blocks.each_ref().map(|block| absence(block.id()))
    };
    assert_eq!(answers(&rig), [Expired; 2]);
    for (alias, block) in (ALIAS..).zip(&blocks) {
        rig.handle(Input::Fetch(block.id().root, rig.now + ms(60_000)));
        rig.announce(0, alias, block.header);
    }
    for index in 0..20 {
        assert_eq!(answers(&rig), [CatchingUp; 2]);
        rig.give_chunks(0, &blocks[0], index..index + 1);
        rig.run(ms(900));
    }
    rig.run(ms(2000));
    assert_eq!(answers(&rig), [Expired; 2], "the upstream has no more of them");
}

/// A follower whose client waits for these old blocks, of which an upstream has announced the first.
fn waiting_for_old(blocks: &[Sample]) -> Rig {
    let mut rig = Rig::new();
    rig.handle(Input::Slot(SLOT + 1000));
    rig.links[0].send(Message::Synced { slot: SLOT + 1000, has_blocks: true });
    rig.run(ms(600));
    blocks.iter().for_each(|it| rig.handle(Input::Fetch(it.id().root, rig.now + ms(60_000))));
    rig.announce(0, ALIAS, blocks[0].header);
    rig
}

fn is_called_expired(rig: &Rig, BlockId { slot, root }: BlockId) -> bool {
    rig.follower.swarm().absence(root, Some(slot), Slot::MAX) == crate::Absence::Expired
}

#[test]
fn a_block_that_no_upstream_shows_is_expired_though_another_old_one_is_coming() {
    let blocks = [1, 2].map(|slot| Sample::new(slot, 32));
    let mut rig = waiting_for_old(&blocks);
    for index in 0..4 {
        rig.give_chunks(0, &blocks[0], index..index + 1);
        rig.run(ms(500));
    }
    assert!(is_called_expired(&rig, blocks[1].id()));
}

#[test]
fn it_calls_no_block_of_a_backlog_expired_before_it_has_asked_for_it() {
    let blocks = Vec::from_iter((1..31).map(|slot| Sample::new(slot, 32)));
    let mut rig = waiting_for_old(&blocks);
    rig.give_chunks(0, &blocks[0], 0..1);
    rig.run(ms(500));
    let is_unasked = |id: &BlockId| !rig.heard.contains(&(0, Message::Find(id.root)));
    let mut unasked = blocks[1..].iter().map(Sample::id).filter(is_unasked);
    assert!(!unasked.any(|id| is_called_expired(&rig, id)), "it is called expired");
}

#[test]
#[should_panic(expected = "it says to ask again")]
fn known_issue_n_lock6_a_block_that_nobody_has_is_expired_within_2_s_beside_a_long_backlog() {
    let blocks = Vec::from_iter((1..100).map(|slot| Sample::new(slot, 32)));
    let mut rig = waiting_for_old(&blocks);
    for index in 0..4 {
        rig.give_chunks(0, &blocks[0], index..index + 1);
        rig.run(ms(500));
    }
    assert!(blocks[1..].iter().all(|it| is_called_expired(&rig, it.id())), "it says to ask again");
}

/// Its answer about a block that a fast chain has outrun, once an upstream has called that expired.
fn answer_about_outrun(is_announced: bool) -> crate::Absence {
    let block = Sample::new(SLOT, 32);
    let config = Config { slots_follow_clock: false, retained_slots: None, ..config(PeerId(99)) };
    let (mut rig, BlockId { slot, root }) = (Rig::with(config), block.id());
    let now = slot + 100_000;
    rig.handle(Input::Slot(now));
    hear(&mut rig, now, Standing { backed: Some(now), proven: now, ..Standing::default() });
    let since = rig.now;
    rig.handle(Input::Fetch(root, since + ms(60_000)));
    rig.handle(Input::Asked(root, Some(slot)));
    if is_announced {
        rig.announce(0, ALIAS, block.header);
    }
    rig.run(ms(12_000));
    let asked = pick!(rig.heard, (0, Message::Optional(crate::router::INQUIRY, it)) => it.clone());
    rig.links[0].send(Message::Optional(EXPIRED, asked.last().unwrap().clone()));
    rig.run(ms(10));
    rig.follower.swarm().absence_since(root, Some(slot), now, since)
}

#[test]
#[should_panic(expected = "it says to ask again")]
fn known_issue_n_brim2_an_outrun_block_that_its_upstream_has_too_little_of_is_expired() {
    assert_eq!(answer_about_outrun(false), crate::Absence::Expired);
    assert_eq!(answer_about_outrun(true), crate::Absence::Expired, "it says to ask again");
}

#[test]
fn it_calls_none_expired_between_two_blocks() {
    let blocks = [1, 2].map(|slot| Sample::new(slot, 32));
    let mut rig = waiting_for_old(&blocks);
    rig.announce(0, ALIAS + 1, blocks[1].header);
    rig.give_chunks(0, &blocks[0], 0..16);
    rig.run(ms(1500));
    rig.give_chunks(0, &blocks[0], 16..32);
    let id = pick!(rig.outputs, Output::Rebuild(id, ..) => *id)[0];
    rig.handle(Input::Rebuilt(id, blocks[0].verdict()));
    rig.run(ms(500));
    assert!(!is_called_expired(&rig, blocks[1].id()));
    rig.run(ms(2000));
    assert!(is_called_expired(&rig, blocks[1].id()));
}

#[test]
fn a_backlog_is_expired_once_it_has_been_asked_for_or_if_nothing_comes() {
    for chunks in [0, 24] {
        let blocks = Vec::from_iter((1..31).map(|slot| Sample::new(slot, 32)));
        let mut rig = waiting_for_old(&blocks);
        rig.run(ms(500));
        for index in 0..chunks {
            rig.give_chunks(0, &blocks[0], index..index + 1);
            rig.run(ms(500));
        }
        assert!(blocks[1..].iter().all(|it| is_called_expired(&rig, it.id())), "{chunks} chunks");
    }
}

#[test]
#[should_panic(expected = "it is called expired")]
fn known_issue_n_reach3_nor_one_that_its_upstream_has_shown_and_has_yet_to_get_any_of() {
    let blocks = [Sample::new(1, 32)];
    let mut rig = waiting_for_old(&blocks);
    rig.run(ms(2000));
    assert!(!is_called_expired(&rig, blocks[0].id()), "it is called expired");
}

#[test]
fn it_seeks_a_block_for_its_follower_though_its_chain_has_supplied_many() {
    let (mut rig, own) = (Rig::new(), crate::FollowerId(0).connection());
    for number in 0..2 * rig.follower.swarm().calendar().retained() {
        let header = rig.follower.swarm().stand_in(header_by(ME, 0, 1000 + number, 0).commitment);
        rig.follower.handle(rig.now, Input::Supplied(header.unwrap().into(), set(0..0)));
    }
    rig.handle(Input::Connected { peer: own, packet_bytes: PACKET_BYTES, version: 2 });
    let (mut link, block) = (Link::new(rig.now, PACKET_BYTES), Sample::new(1, 32));
    rig.run(ms(260));
    link.send(Message::Find(block.id().root));
    let packet = link.poll(rig.now, Intake { grant: 0.0, own_queue: ms(0) }, &mut Vec::new());
    rig.handle(Input::Packet(own, packet.unwrap()));
    rig.run(ms(600));
    assert!(rig.heard.contains(&(0, Message::Find(block.id().root))), "it asks no upstream");

    rig.handle(Input::Lent(block.encoded.clone()));
    assert!(rig.follower.swarm().has_verdict(block.id().root));
    for number in 0..2 * rig.follower.swarm().calendar().retained() {
        let header = rig.follower.swarm().stand_in(header_by(ME, 0, 5000 + number, 0).commitment);
        let header = header.expect("the chain's answer has taken from the chain's half");
        rig.follower.handle(rig.now, Input::Supplied(header.into(), set(0..0)));
    }
}

#[test]
fn the_slot_of_the_only_upstream_in_touch_makes_nothing_expired() {
    let mut rig = Rig::new();
    (0..3).for_each(|it| _ = rig.links[it].send(Message::Synced { slot: SLOT, has_blocks: true }));
    rig.run(ms(600));
    (0..2).for_each(|it| rig.handle(Input::Disconnected(PeerId(it))));
    rig.links[2].send(Message::Synced { slot: SLOT + 5000, has_blocks: true });
    rig.run(ms(600));
    assert!(rig.follower.swarm().is_behind());
    assert_eq!(rig.follower.swarm().absence(root(1), Some(SLOT), SLOT), crate::Absence::CatchingUp);
}

#[test]
#[should_panic(expected = "it says to ask again")]
fn known_issue_n_keep8_a_follower_that_is_far_behind_says_expired_though_an_upstream_is_down() {
    let mut rig = Rig::new();
    rig.handle(Input::Disconnected(PeerId(2)));
    rig.links.truncate(2);
    hear(&mut rig, SLOT + 5000, Standing { proven: SLOT + 5000, ..Standing::default() });
    let absence = rig.follower.swarm().absence(root(1), Some(SLOT), SLOT);
    assert!(absence == crate::Absence::Expired, "it says to ask again");
}

#[test]
#[should_panic(expected = "it is not ready")]
fn known_issue_w5_a_follower_is_ready_while_an_upstream_answers_that_has_not_caught_up() {
    let mut rig = with_one_upstream();
    rig.links[0].send(Message::Optional(UNSURE, vec![1].into()));
    hear(&mut rig, SLOT, Standing::default());
    assert!(rig.follower.swarm().is_ready(), "it is not ready");
}

fn with_one_upstream() -> Rig {
    let mut rig = Rig::new();
    let keys = [key(PeerId(11)).public()];
    rig.follower =
        Follower::new(config(PeerId(99)), &keys, epoch(validators(0..40)), SLOT, rig.now);
    rig.links.truncate(1);
    rig.connect(0);
    rig
}

#[test]
fn the_slot_of_its_only_upstream_makes_nothing_expired() {
    let mut rig = with_one_upstream();
    rig.links[0].send(Message::Synced { slot: SLOT + 5000, has_blocks: true });
    rig.run(ms(600));
    assert!(rig.follower.swarm().is_behind());
    assert_eq!(rig.follower.swarm().absence(root(1), Some(SLOT), SLOT), crate::Absence::CatchingUp);
}

/// All its upstreams are in `slot`, and say this of the chain.
fn hear(rig: &mut Rig, slot: Slot, standing: Standing) {
    for link in &mut rig.links {
        link.send(standing.message());
        link.send(Message::Synced { slot, has_blocks: true });
    }
    rig.run(ms(600));
}

#[test]
fn one_that_is_far_behind_says_expired_by_the_slot_that_its_upstreams_have_had_proven() {
    use crate::Absence::{CatchingUp, Expired};
    for (proven, absence) in [(SLOT + 5000, Expired), (SLOT, CatchingUp)] {
        for mut rig in [with_one_upstream(), Rig::new()] {
            hear(&mut rig, SLOT + 5000, Standing { proven, ..Standing::default() });
            assert_eq!(rig.follower.swarm().absence(root(1), Some(SLOT), SLOT), absence);
        }
    }
}

#[test]
fn heights_count_only_on_a_validators_backing_that_has_not_come_through_this_follower() {
    let own = *key(PeerId(99)).public().0.first_chunk().unwrap();
    for (backed, via, counts) in
        [(None, [1; 8], false), (Some(SLOT), own, false), (Some(SLOT), [1; 8], true)]
    {
        let mut rig = Rig::with(Config { slots_follow_clock: false, ..config(PeerId(99)) });
        hear(&mut rig, SLOT, Standing { backed, proven: SLOT, aged: 0, via: vec![via] });
        assert_eq!(rig.follower.swarm().is_at_frontier(), counts);
    }
}

#[test]
fn no_wait_makes_the_blocks_of_a_fast_chain_expired() {
    let config = Config { slots_follow_clock: false, retained_slots: None, ..config(PeerId(99)) };
    let (mut rig, tip) = (Rig::with(config), SLOT + 5000);
    rig.handle(Input::Slot(tip));
    (0..3).for_each(|it| _ = rig.links[it].send(Message::Synced { slot: tip, has_blocks: true }));
    rig.handle(Input::Fetch(root(1), rig.now + ms(9000)));
    rig.run(ms(3000));
    assert!(rig.follower.swarm().is_caught_up());
    assert_eq!(rig.follower.swarm().absence(root(1), Some(SLOT), tip), crate::Absence::CatchingUp);
}

/// The chain tells the slots, and each upstream has said only this.
fn after_bare_word(word: Message) -> Rig {
    let mut rig = Rig::with(Config { slots_follow_clock: false, ..config(PeerId(99)) });
    rig.links.iter_mut().for_each(|link| _ = link.send(word.clone()));
    rig.run(ms(600));
    rig
}

#[test]
fn upstreams_of_an_earlier_release_back_no_height_for_a_follower_or_for_its_own() {
    let sets = crate::agreement::Agreement::new(&config(ME), &World::new(40).peers.members);
    for word in [Message::Synced { slot: SLOT, has_blocks: true }, sets.message()] {
        let rig = after_bare_word(word);
        assert!(rig.follower.swarm().is_ready());
        assert!(!rig.follower.swarm().is_at_frontier(), "its heights count");
        assert_eq!(rig.follower.swarm().standing().backed, None);
    }
}

#[test]
fn nor_do_they_once_the_upstream_that_was_further_has_gone() {
    let mut rig = after_bare_word(Message::Synced { slot: SLOT, has_blocks: true });
    rig.links[1].send(Standing { backed: Some(SLOT + 400), ..Standing::default() }.message());
    rig.run(ms(600));
    rig.handle(Input::Disconnected(PeerId(1)));
    rig.run(ms(600));
    assert!(!rig.follower.swarm().is_at_frontier());
}

#[test]
#[should_panic(expected = "it counts no height")]
fn known_issue_n_age6_a_follower_of_an_earlier_release_counts_heights() {
    let rig = after_bare_word(Message::Synced { slot: SLOT, has_blocks: true });
    assert!(rig.follower.swarm().is_at_frontier(), "it counts no height");
}

#[test]
fn the_bare_slot_of_an_earlier_release_neither_backs_a_replay_nor_is_passed_on_as_proven() {
    for has_standing in [false, true] {
        let mut rig = Rig::with(Config { slots_follow_clock: false, ..config(PeerId(99)) });
        rig.links[0].send(Message::Synced { slot: SLOT, has_blocks: true });
        if has_standing {
            rig.links[1]
                .send(Standing { backed: Some(SLOT + 400), ..Standing::default() }.message());
        }
        rig.links[1].send(Message::Synced { slot: SLOT + 400, has_blocks: true });
        rig.run(ms(600));
        let standing = rig.follower.swarm().standing();
        assert!(standing.backed != Some(SLOT) && standing.proven == 0);
        assert_eq!(rig.follower.swarm().frontier(), SLOT + 400);
    }
}

#[test]
fn headers_that_it_cannot_admit_do_not_hold_up_the_first_listing() {
    let mut rig = Rig::new();
    hear(&mut rig, SLOT, Standing::default());
    let asked = |rig: &Rig| pick!(rig.heard, (to, Message::Sync { .. }) => *to);
    for slot in SLOT - 20..SLOT - 10 {
        let before = asked(&rig);
        let out_of_turn =
            Header::sign(&config(ME).chain, &key(PeerId(7)), slot, header(slot).commitment);
        rig.links[*before.last().unwrap()].send(Message::Headers(vec![out_of_turn]));
        rig.run(HOUSEKEEPING + ms(20));
        assert!(asked(&rig).len() > before.len(), "it pauses");
    }
}

#[test]
fn a_header_that_was_refused_is_asked_for_again_once_its_slot_is_scheduled() {
    let (mut rig, slot) = (Rig::new(), SLOT - 20);
    let asked = |rig: &Rig| pick!(rig.heard, (to, Message::Sync { first, known, .. }) => (*to, *first, known.clone()));
    hear(&mut rig, SLOT, Standing::default());
    let early = Header::sign(&config(ME).chain, &key(PeerId(7)), slot, header(slot).commitment);
    rig.links.iter_mut().for_each(|link| _ = link.send(Message::Headers(vec![early])));
    rig.run(ms(600));
    let (to, first, _) = asked(&rig).pop().unwrap();
    rig.links[to].send(Message::Optional(LISTED, first.to_le_bytes().to_vec().into()));
    rig.run(ms(600));
    assert!(rig.follower.swarm().knows_headers());
    let (roster, turns) = (crate::Roster::new(validators(0..40)).unwrap(), crate::Listed(vec![7]));
    rig.handle(Input::Epoch(
        epoch(validators(0..40)).next(slot, roster, [1; 32], Arc::new(turns)).into(),
    ));
    rig.run(ms(600));
    let (_, first, known) = asked(&rig).pop().unwrap();
    assert!(!rig.follower.swarm().knows_headers() && !known.contains((slot - first) as u32));
}

#[test]
#[should_panic(expected = "it says to ask again")]
fn known_issue_n_age15_a_young_follower_of_an_earlier_release_calls_an_old_slot_expired() {
    let config = Config { slots_follow_clock: false, retained_slots: None, ..config(PeerId(99)) };
    let (mut rig, tip) = (Rig::with(config), SLOT + 5000);
    rig.handle(Input::Slot(tip));
    rig.links[0].send(Message::Synced { slot: tip, has_blocks: true });
    rig.handle(Input::Fetch(root(1), rig.now + ms(9000)));
    rig.handle(Input::Asked(root(1), Some(SLOT)));
    rig.run(ms(3000));
    let absence = rig.follower.swarm().absence(root(1), Some(SLOT), tip);
    assert!(absence == crate::Absence::Expired, "it says to ask again");
}
