mod churn;
mod proposer;
mod pushes;
mod questions;

use super::*;
use crate::BlockId;
use crate::capacity::Intake;
use crate::fixture::*;
use crate::follower::{GIVE_UP, MAX_DROPPED, STALLED};
use crate::links::Link;
use crate::router::tests::node::{Job, News, Node};
use crate::serving::MAX_FEEDS;
use crate::wire::Alias;
use crate::wire::Hop;
use crate::wire::relay::Stripes;

/// The alias of [`Sample::piece`].
const ALIAS: Alias = 7;

/// A follower, and the far ends of its links to three upstreams.
struct Rig {
    follower: Node,
    now: Time,
    links: Vec<Link>,
    heard: Vec<(usize, Message)>,
    /// What it has sent to its own followers.
    served: Vec<Packet>,
    outputs: Vec<Job>,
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
        let follower = Node::new(Config { upstreams: keys.to_vec(), ..config }, epoch, SLOT, START);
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

    fn handle(&mut self, input: impl Into<News>) {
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
        self.follower.check_invariants();
    }

    fn request(&mut self, header: Header, wait: Duration) {
        self.handle(News::Listed(header.into()));
        self.handle(News::Fetch(header.id().root, self.now + wait));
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

    /// Whom it has asked for which stripes.
    fn stripes(&self) -> Vec<(usize, Stripes)> {
        pick!(self.heard, (to, Message::Follow(_, it)) => (*to, it.stripes))
    }

    fn dials(&self) -> Vec<u32> {
        pick!(self.outputs, Job::Live(Output::Dial(peer)) => peer.0)
    }
}

/// An upstream, and hand `index` of `count` of the stripes.
fn hand((to, index, count): (usize, usize, usize)) -> (usize, Stripes) {
    (to, Stripes::ALL.deal(index, count))
}

/// The header of a block that is too long to go whole.
fn striped(slot: Slot) -> Header {
    Sample::new(slot, 32).header
}

#[test]
fn a_block_comes_in_stripes() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    (0..3).for_each(|from| rig.announce(from, ALIAS, block.header));
    assert_eq!(rig.stripes(), [(0, 0, 3), (1, 1, 3), (2, 2, 3)].map(hand));
    rig.give_chunks(0, &block, 0..20);
    rig.give_chunks(2, &block, 53..64);
    assert!(pick!(rig.outputs, Job::Live(Output::Rebuild(..)) => ()).is_empty());
    rig.give_chunks(2, &block, 40..42);
    assert_eq!(pick!(rig.outputs, Job::Live(Output::Rebuild(_, _, it)) => it.chunks.len()), [32]);
    assert_eq!(pick!(rig.heard, (to, Message::Stop(_)) => *to), [0, 1], "the third owes nothing");

    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    rig.handle(News::Saved(block.id(), Ok(())));
    assert_eq!(pick!(rig.outputs, Job::Answer(root, _) => *root), [block.id().root]);
    assert_eq!(pick!(rig.outputs, Job::Event(Event::Available(id, _)) => *id), [block.id()]);
    assert_eq!(pick!(rig.outputs, Job::Save(header, _) => header.id()), [block.id()]);
    let explained = rig.follower.explain_root(block.id().root).remove(0);
    let shares = pick!(explained.by_name.peers, it => (it.key.unwrap(), it.chunks));
    assert_eq!(shares, [(key(PeerId(11)).public(), 20), (key(PeerId(13)).public(), 12)]);
    assert_eq!(explained.bound, crate::explain::Bound::Upstreams);
    rig.heard.clear();
    rig.announce(1, ALIAS, block.header);
    assert_eq!(rig.stripes(), [], "it asks for a block that it has");
}

#[test]
fn bytes_that_are_proposed_again_are_kept_for_the_new_slot_and_not_asked_for() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.announce(0, ALIAS, block.header);
    rig.give_chunks(0, &block, 0..32);
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    rig.handle(News::Saved(block.id(), Ok(())));
    let next = header(SLOT + 1).proposer;
    let signer = (0..40).map(|it| key(PeerId(it))).find(|it| it.public() == next).unwrap();
    let again = Header::sign(&config(ME).chain, &signer, SLOT + 1, block.header.commitment);
    rig.handle(News::Slot(SLOT + 1));
    rig.announce(0, ALIAS + 1, again);
    assert_eq!(rig.stripes().len(), 1, "it asks for bytes that it has");
    let both = [block.id(), again.id()];
    assert_eq!(pick!(rig.outputs, Job::Event(Event::Available(id, _)) => *id), both);
    assert_eq!(pick!(rig.outputs, Job::Save(header, _) => header.id()), both);
}

#[test]
fn it_dials_its_upstreams_and_nobody_else_and_is_ready_with_one() {
    let mut rig = Rig::new();
    rig.handle(News::Fetch(root(1), rig.now + ms(9000)));
    rig.run(ms(9000));
    assert_eq!(rig.dials(), [0, 1, 2]);
    for (from, is_ready) in [(0, true), (1, true), (2, false)] {
        rig.handle(Input::Disconnected(PeerId(from)));
        rig.run(HOUSEKEEPING);
        assert_eq!(rig.follower.has_sources(), is_ready);
    }
    rig.run(ms(2500));
    assert_eq!(rig.dials(), [0, 1, 2, 0, 1, 2]);
}

#[test]
fn its_own_followers_are_served_at_the_rate_that_it_has_found() {
    let mut rig = Rig::with(Config { max_up: Some(1e6), ..config(PeerId(99)) });
    rig.run(2 * HOUSEKEEPING);
    assert_eq!(rig.follower.status().up_mbps, 8.0);
}

#[test]
fn only_so_many_chunks_wait_for_their_proofs() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 256));
    rig.announce(0, ALIAS, block.header);
    (0..300).for_each(|index| rig.give(0, block.piece(PieceId::Chunk(index), Hop::Relay)));
    assert_eq!(rig.follower.follower.upstreams[0].asks.by_alias(ALIAS).unwrap().waiting.len(), 256);
}

#[test]
fn the_proposer_gets_no_stripe() {
    let mut rig = Rig::of(config(PeerId(99)), [11, PROPOSER.0, 13]);
    rig.run(HOUSEKEEPING);
    [1, 0, 2].into_iter().for_each(|from| rig.announce(from, ALIAS, striped(SLOT)));
    let [(0, first), (2, second)] = rig.stripes()[..] else { panic!("{:?}", rig.stripes()) };
    assert_eq!((first | second, first & second), (Stripes::ALL, Stripes::NONE));
}

#[test]
fn an_upstream_that_is_away_gets_no_stripe() {
    let mut rig = Rig::new();
    rig.handle(Input::Disconnected(PeerId(1)));
    [2, 0].into_iter().for_each(|from| rig.announce(from, ALIAS, striped(SLOT)));
    assert_eq!(rig.stripes(), [(2, 1, 2), (0, 0, 2)].map(hand));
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
    let bans = pick!(rig.outputs, Job::Event(Event::Banned(peer, offence)) => (peer.0, *offence));
    assert_eq!(bans, [(0, Offence::BadHeader), (1, Offence::BadChunk)]);
    rig.run(ms(10_000));
    assert_eq!(rig.dials().len(), 3);
    assert!(rig.follower.follower.count() == 0);
}

#[test]
fn a_header_that_comes_before_its_slot_waits_for_it() {
    let mut rig = Rig::new();
    rig.announce(0, ALIAS, striped(SLOT + 3));
    assert!(rig.stripes().is_empty());
    rig.handle(News::Slot(SLOT + 1));
    assert_eq!(rig.stripes().len(), 1);
}

#[test]
fn an_old_block_is_taken_only_if_it_was_asked_for() {
    let (mut rig, old) = (Rig::new(), header(SLOT - 10));
    rig.announce(0, ALIAS, old);
    rig.run(HOUSEKEEPING);
    assert!(rig.stripes().is_empty());
    rig.heard.clear();
    rig.handle(News::Fetch(old.id().root, rig.now + ms(2000)));
    rig.run(HOUSEKEEPING);
    assert_eq!(pick!(rig.heard, (to, Message::WatchRoot(_)) => *to), [0, 1, 2]);
    rig.announce(0, ALIAS, old);
    assert_eq!(rig.stripes().len(), 1);
    rig.announce(0, ALIAS, old);
    assert_eq!(rig.stripes(), [hand((0, 0, 3)); 2], "the upstream may have dropped the request");
}

#[test]
fn an_upstream_can_have_only_so_many_blocks_held_and_not_for_ever() {
    let mut rig = Rig::new();
    for alias in 0..2 * MAX_FEEDS as u16 {
        let old = header(SLOT - 10 - u64::from(alias));
        rig.request(old, ms(1000));
        rig.announce(0, alias, old);
    }
    assert_eq!(rig.follower.follower.count(), MAX_FEEDS);
    rig.run(GIVE_UP + 2 * HOUSEKEEPING);
    assert!(rig.follower.follower.count() == 0);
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
                10..12 => rig.handle(News::Slot(SLOT + rng.random_range(0..120))),
                12..30 => rig.handle(News::Fetch(block.id().root, rig.now + ms(900))),
                30..90 => rig.announce(from, at as u16, block.header),
                _ => rig.give(from, piece),
            }
            for output in std::mem::take(&mut rig.outputs) {
                if let Job::Live(Output::Rebuild(id, commitment, pieces)) = output {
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
fn an_upstream_that_drips_a_block_does_not_keep_the_others_from_being_asked() {
    let (mut rig, old) = (Rig::new(), Sample::new(SLOT - 10, 32));
    rig.request(old.header, ms(9000));
    rig.announce(0, ALIAS, old.header);
    rig.heard.clear();
    for index in 0..6 {
        rig.give_chunks(0, &old, index..index + 1);
        rig.run(STALLED / 2);
    }
    assert_eq!(pick!(rig.heard, (to, Message::WatchRoot(_)) => *to), [0, 1, 2]);
}

#[test]
fn an_upstream_is_not_blamed_when_its_alias_passes_to_another_block() {
    let mut rig = Rig::new();
    let (old, new) = (Sample::new(SLOT - 1, 48), Sample::new(SLOT, 32));
    rig.announce(0, ALIAS, old.header);
    rig.announce(0, ALIAS, new.header);
    assert_eq!(rig.stripes().len(), 2);
    rig.give_chunks(0, &new, 0..32);
    assert_eq!(pick!(rig.outputs, Job::Live(Output::Close(peer)) => *peer), []);
    assert_eq!(pick!(rig.outputs, Job::Live(Output::Rebuild(id, ..)) => *id), [new.id()]);
}

#[test]
fn a_block_that_is_asked_for_comes_under_its_upstreams_new_alias() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    rig.announce(0, ALIAS + 1, block.header);
    rig.announce(0, ALIAS, block.header);
    rig.give_chunks(0, &block, 0..32);
    assert_eq!(pick!(rig.outputs, Job::Live(Output::Rebuild(id, ..)) => *id), [block.id()]);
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
    let heard = pick!(rig.outputs, Job::Event(Event::Available(id, _)) => *id);
    assert_eq!(sorted(heard), [block.id(), again.id()]);
}

#[test]
fn a_verdict_is_reported_for_each_earlier_slot_in_which_its_root_was_announced() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    let again = block.clone().signed_for(SLOT + 5);
    rig.announce(0, ALIAS, block.header);
    rig.handle(News::Slot(SLOT + 5));
    rig.announce(0, ALIAS + 1, again.header);
    rig.give_chunks(0, &block, 0..32);
    rig.handle(Input::Rebuilt(block.id(), block.verdict()));
    let heard = pick!(rig.outputs, Job::Event(Event::Available(id, _)) => *id);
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
    assert_eq!(pick!(rig.outputs, Job::Event(Event::Missing(id)) => *id), [block.id()]);
}

#[test]
fn a_block_that_is_being_rebuilt_has_been_gathered() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));

    rig.announce(0, ALIAS, block.header);
    rig.run(ms(600));
    for (chunks, answer) in [(0..31, false), (31..32, true)] {
        rig.give_chunks(0, &block, chunks);
        assert_eq!(rig.follower.has_gathered(block.id().root), answer);
    }
}

#[test]
fn a_gap_of_which_nothing_comes_is_asked_for_again_before_it_is_given_up() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    let is_asked_for = |rig: &mut Rig| {
        rig.heard.clear();
        rig.run(ms(3000));
        rig.heard.contains(&(0, Message::WatchRoot(block.id().root)))
    };
    rig.handle(News::Slot(SLOT + 20));

    rig.handle(News::Listed(block.header.into()));
    assert!(is_asked_for(&mut rig));
    rig.announce(0, ALIAS, block.header);
    assert!(is_asked_for(&mut rig), "it waits for a search that the upstream never began");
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
    assert_eq!(pick!(rig.outputs, Job::Event(Event::Missing(id)) => *id), []);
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
    assert_eq!(pick!(rig.outputs, Job::Event(Event::Missing(id)) => *id), []);
    rig.run(GIVE_UP * 2);
    assert_eq!(pick!(rig.outputs, Job::Event(Event::Missing(id)) => *id), [block.id()]);
}

#[test]
fn a_client_does_not_push_out_the_proposers_block_whose_cap_ends_next() {
    let config = Config { slot_duration: ms(100), ..config(PeerId(99)) };
    let mut rig = Rig::of(config, [PROPOSER.0, 12, 13]);
    let blocks = Vec::from_iter((SLOT..SLOT + 30).map(header));
    for _ in 0..2 {
        for (alias, &block) in (1..).zip(&blocks) {
            rig.handle(News::Fetch(block.id().root, rig.now + ms(9000)));
            rig.announce(0, alias, block);
        }
    }
    assert_eq!(pick!(rig.heard, (_, Message::Stop(id)) => *id), []);
    rig.run(ms(6500));
    rig.announce(0, 30, blocks[29]);
    // The other upstreams have their time to push it.
    rig.run(ms(650));
    let asked = pick!(rig.heard, (_, Message::Follow(id, _)) => *id);
    assert!(asked.contains(&blocks[29].id()), "it waits though its cap has ended");
}

#[test]
fn a_live_block_that_it_has_dropped_is_asked_for_again() {
    let mut rig = Rig::new();
    rig.announce(0, ALIAS, header(SLOT));
    rig.handle(News::Slot(SLOT + 10));
    rig.run(GIVE_UP + ms(3000));
    assert!(rig.heard.contains(&(0, Message::WatchRoot(header(SLOT).id().root))));
    rig.heard.clear();
    rig.announce(0, ALIAS, header(SLOT));
    assert_eq!(rig.stripes().len(), 1);
}

#[test]
fn the_one_upstream_that_works_gets_nearly_all_of_a_ceiling() {
    let (mut rig, block) =
        (Rig::with(Config { max_down: Some(30e3), ..config(PeerId(99)) }), Sample::new(SLOT, 32));
    rig.announce(0, ALIAS, block.header);
    rig.give_chunks(0, &block, 0..2);
    rig.run(HOUSEKEEPING);
    let grants = Vec::from_iter(rig.follower.follower.upstreams.iter().map(|it| it.granted()));
    assert!(grants[0] > 27e3 && grants.iter().sum::<f64>() <= 30e3, "{grants:?}");
}

#[test]
fn roots_that_nobody_has_do_not_keep_others_from_being_asked_for() {
    let (mut rig, headers) = (Rig::new(), Vec::from_iter((10..50).map(|age| header(SLOT - age))));
    headers.iter().for_each(|&it| rig.request(it, ms(60_000)));
    rig.heard.clear();
    rig.run(ms(3000));
    assert!(headers.iter().all(|it| rig.heard.contains(&(0, Message::WatchRoot(it.id().root)))));
    assert!(rig.heard.len() < 3 * 150, "the links have room for live blocks");
}

#[test]
fn an_ordered_root_comes_with_no_header() {
    let (mut rig, old) = (Rig::new(), Sample::new(SLOT - 10, 32));
    let id = BlockId::of_root(old.id().root);
    for is_ordered in [false, true] {
        if is_ordered {
            rig.request(old.header, ms(9000));
        }
        rig.links[0].send(Message::AnnounceRoot(ALIAS, id.root));
        rig.run(ms(4));
        assert_eq!(rig.stripes().len(), usize::from(is_ordered));
    }
    rig.give_chunks(0, &old, 0..32);
    rig.handle(Input::Rebuilt(id, old.verdict()));
    assert_eq!(pick!(rig.outputs, Job::Answer(root, _) => *root), [id.root]);
}

#[test]
fn a_block_that_a_client_waits_for_keeps_its_chunks_while_a_long_live_one_goes_first() {
    let (mut rig, old, live) = (Rig::new(), Sample::new(SLOT - 10, 32), Sample::new(SLOT, 256));
    rig.request(old.header, ms(60_000));
    rig.announce(0, ALIAS, old.header);
    rig.give_chunks(0, &old, 0..20);
    rig.announce(0, ALIAS + 1, live.header);
    for index in 0..200 {
        rig.give(0, Piece { alias: ALIAS + 1, ..live.piece(PieceId::Proof(0), Hop::Relay) });
        rig.give(0, Piece { alias: ALIAS + 1, ..live.piece(PieceId::Chunk(index), Hop::Relay) });
        rig.run(ms(100));
    }
    rig.give_chunks(0, &old, 20..32);
    assert_eq!(pick!(rig.outputs, Job::Live(Output::Rebuild(id, ..)) => *id), [old.id()]);
}

#[test]
fn a_block_that_its_disk_has_lost_is_fetched_and_saved_again() {
    let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 32));
    for times in 1..=2 {
        rig.announce(0, ALIAS, block.header);
        rig.give_chunks(0, &block, 0..32);
        rig.handle(Input::Rebuilt(block.id(), block.verdict()));
        rig.handle(News::Saved(block.id(), Ok(())));
        assert_eq!(pick!(rig.outputs, Job::Save(..) => ()).len(), times);
        rig.handle(News::Slot(SLOT + 10));
        rig.run(ms(30_000));
        rig.handle(News::Lost(block.id(), set(0..64)));
        rig.run(ms(3000));
    }
}

#[test]
fn a_small_block_is_taken_whole_if_it_has_its_root_and_otherwise_asked_for() {
    for is_true in [true, false] {
        let (mut rig, bytes) = (Rig::new(), vec![7; 1000]);
        let block = Sample::of(SLOT, swell_codec::encode(bytes.clone().into()).unwrap());
        rig.run(HOUSEKEEPING);
        (0..3).for_each(|from| rig.announce(from, ALIAS, block.header));
        let segment = PieceId::Chunk(block.layout().n() as u16);
        let bytes = if is_true { bytes } else { vec![8; 1000] }.into();
        rig.give(0, Piece { id: segment, bytes, ..block.piece(PieceId::Chunk(0), Hop::Relay) });
        let bans = pick!(rig.outputs, Job::Event(Event::Banned(peer, _)) => peer.0);
        assert_eq!((bans.is_empty(), rig.follower.lacks(block.id().root)), (is_true, !is_true));
        assert!(rig.stripes().is_empty());
        rig.run(ms(600));
        assert_eq!(rig.stripes().is_empty(), is_true);
    }
}
