//! The rig for all of a block's life, and the tests of what blocks compete for.

use super::queries::STRAGGLERS;
use super::turns::MAX_READS;
use super::waiting::PROOF_PATIENCE;
use super::*;
use crate::catalog::Meaning;
use crate::egress::Pace;
use crate::fixture::*;
use crate::seam::Report;
use crate::signal::Demand;
use crate::wire::PieceId::{Chunk, Proof};
use crate::wire::{Hop, Message, Piece, PieceId};
use crate::{Header, Purpose, Slot};

pub const OLD: Slot = SLOT - 20;

/// A node among 16 that is linked to all, and has a provider for each lane.
pub struct Rig {
    pub world: World,
    pub transfers: Transfers,
    /// A lane that has neither this node nor the proposer, and a member that is not its provider.
    pub far_lane: usize,
    pub stranger: PeerId,
}

pub fn saves(effects: &Effects) -> Vec<IndexSet> {
    pick!(effects.reports, Report::Chunks(_, pieces) => pieces.chunks.iter().map(|it| it.index()).collect())
}

pub fn loads(effects: &Effects) -> Vec<IndexSet> {
    pick!(effects.reports, Report::Read(_, chunks) => chunks.clone())
}

/// How many chunks of each slot are asked for by name.
pub fn wanted(effects: &Effects) -> Vec<(Slot, usize)> {
    pick!(effects.sent(), (_, Message::Want { block, chunks, .. }) => (block.slot, chunks.len() as usize))
}

impl Rig {
    pub fn new() -> Self {
        let mut world = World::new(16);
        world.link((2..16).map(PeerId));
        world.subscribe();
        world.link([PROPOSER]);
        let far_lane = world.far_lane();
        let mut members = world.members(far_lane).into_iter();
        let stranger = members.find(|&peer| peer != world.provider(far_lane)).unwrap();
        Self {
            transfers: Transfers::new(&world.config, &Default::default()),
            world,
            far_lane,
            stranger,
        }
    }

    /// Calls the blocks, and passes their reads on to custody.
    pub fn call(&mut self, call: impl FnOnce(&mut Transfers, &mut Cx, &Env)) -> Effects {
        self.world.call(|cx, env| call(&mut self.transfers, cx, env));
        self.settle()
    }

    fn settle(&mut self) -> Effects {
        let mut effects = self.world.effects();
        let World { cx, stock, .. } = &mut self.world;
        for signal in std::mem::take(&mut effects.signals) {
            match signal {
                Signal::Load(root, chunks) => stock.read(cx, root, &chunks),
                other => effects.signals.push(other),
            }
        }
        effects.reports.extend(self.world.effects().reports);
        self.world.call(|_, env| self.transfers.check_invariants(env));
        effects
    }

    fn open(
        &mut self,
        header: Header,
        open: impl FnOnce(&mut Transfers, &mut Cx, &Record, &Env),
    ) -> Effects {
        self.world.know(header);
        self.world.call(|cx, env| {
            open(&mut self.transfers, cx, env.catalog.get(header.id()).unwrap(), env)
        });
        self.settle()
    }

    pub fn announce(&mut self, header: Header) -> Effects {
        self.open(header, Transfers::on_header)
    }

    pub fn fetch(&mut self, header: Header, goal: Goal) -> Effects {
        self.open(header, |transfers, cx, record, env| transfers.fetch(cx, record, goal, env))
    }

    /// The blocks that must leave if this one is to be fetched for a client now, unless it must wait.
    pub fn apply(&mut self, header: Header, attempts: u32) -> Option<Vec<BlockId>> {
        self.world.call(|cx, env| {
            let place = Place::new(header.commitment, &Goal::Block, env);
            let applicant =
                Applicant { root: header.id().root, place, is_for_client: true, attempts };
            self.transfers.places(cx.now, |_| true).apply(&applicant, env)
        })
    }

    pub fn publish(&mut self, block: &Sample) -> Effects {
        let encoded = block.encoded.clone();
        self.open(block.header, |transfers, cx, record, env| {
            transfers.publish(cx, record, encoded, env)
        })
    }

    pub fn want(&mut self, peer: PeerId, header: Header, chunks: IndexSet) -> Effects {
        self.open(header, |transfers, cx, record, env| {
            transfers.on_want(cx, peer, record.named(), (&IndexSet::EMPTY, &chunks), env)
        })
    }

    pub fn meaning(&self, block: &Sample) -> Meaning {
        Meaning::Block(self.world.catalog.get(block.id()).unwrap().alias)
    }

    pub fn piece(&mut self, peer: PeerId, meaning: Meaning, piece: Piece) -> Option<Purpose> {
        self.world.call(|cx, env| self.transfers.on_piece(cx, peer, meaning, piece, env))
    }

    /// A peer sends these chunks, each after its proof.
    pub fn give(&mut self, peer: PeerId, block: &Sample, chunks: IndexSet, hop: Hop) -> Effects {
        for index in chunks.iter() {
            for id in [Proof(block.layout().group_of(index) as u16), Chunk(index as u16)] {
                self.piece(peer, self.meaning(block), block.piece(id, hop));
            }
        }
        self.settle()
    }

    pub fn own_lane(&self, block: &Sample) -> IndexSet {
        self.world.peers.members.duty(block.header.slot, block.layout())
    }

    pub fn verdict(&mut self, block: &Sample) -> Effects {
        self.call(|transfers, cx, env| transfers.on_verdict(cx, block.id(), &block.verdict(), env))
    }

    /// A live block that has just got its verdict.
    pub fn complete(&mut self, slot: Slot) -> Sample {
        let block = Sample::new(slot, 32);
        self.announce(block.header);
        self.verdict(&block);
        block
    }

    pub fn loaded(&mut self, block: &Sample, chunks: &IndexSet) -> Effects {
        let (root, pieces, stock) = (block.id().root, block.pieces(chunks), &mut self.world.stock);
        let damaged = stock.on_read(root, Some(&pieces));
        stock.replace(block.header.commitment, stock.chunks(root).difference(&damaged));
        self.call(|transfers, cx, env| transfers.on_loaded(cx, root, Some(&pieces), env))
    }

    pub fn tick_after(&mut self, span: Duration) -> Effects {
        self.world.wait(span);
        self.call(|transfers, cx, env| _ = transfers.tick(cx, |_| true, env))
    }

    pub fn needs_ticks(&mut self) -> bool {
        let is_busy = self.world.call(|cx, env| self.transfers.tick(cx, |_| true, env));
        self.settle();
        is_busy
    }

    pub fn next(&mut self) -> Option<Outgoing> {
        self.world.call(|cx, env| self.transfers.next(cx, |_| true, |_, _| true, env))
    }

    /// The pieces of one pace that can go now.
    pub fn drain(&mut self, only: Pace) -> Vec<(PeerId, PieceId)> {
        let next =
            || self.world.call(|cx, env| self.transfers.next(cx, |_| true, |_, p| p == only, env));
        std::iter::from_fn(next).take(9999).map(|next| (next.peer, next.piece.id)).collect()
    }

    pub fn get(&self, header: Header) -> Option<&Transfer> {
        self.transfers.memory.get(header.id())
    }

    pub fn is_live(&self, header: Header) -> bool {
        self.transfers.live_alias(header.id()).is_some()
    }
}

#[test]
fn a_header_goes_live_only_if_it_is_new_and_its_slots_and_this_node_needs_it_and_has_a_lane() {
    let goes_live = |header, prepare: &dyn Fn(&mut Rig)| {
        let mut rig = Rig::new();
        rig.world.know(header);
        prepare(&mut rig);
        rig.announce(header);
        rig.is_live(header)
    };
    let block = Sample::new(SLOT, 32);
    let fresh = block.header;
    assert!(goes_live(fresh, &|rig| rig.world.wait(LIVE_FOR - NANO)));
    assert!(goes_live(fresh, &|rig| _ = rig.want(rig.stranger, fresh, set(0..1))));
    assert!(!goes_live(fresh, &|rig| rig.world.wait(LIVE_FOR)));
    assert!(!goes_live(header(OLD), &|_| {}));
    assert!(!goes_live(header_by(PeerId(2), SLOT, 9, 0), &|_| {}));
    assert!(!goes_live(fresh, &|rig| _ = rig.fetch(fresh, Goal::Block)));
    assert!(!goes_live(fresh, &|rig| rig.world.store(&fresh, set(0..32))));
    assert!(!goes_live(fresh, &|rig| _ = rig.world.add_epoch(SLOT, validators(1..9), 0)));
    assert!(!goes_live(fresh, &|rig| {
        rig.world.catalog.on_verdict(START, block.id());
    }));
}

#[test]
fn a_piece_is_counted_by_its_hop_unless_it_is_of_no_use() {
    let mut rig = Rig::new();
    let block = Sample::new(SLOT, 256);
    rig.world.know(block.header);
    let known = rig.meaning(&block);
    assert_eq!(rig.piece(PROPOSER, known, block.piece(Proof(0), Hop::Seed)), None);
    rig.announce(block.header);
    let cases = [
        (known, Proof(0), Hop::Seed, Purpose::Proof),
        (known, Chunk(0), Hop::Seed, Purpose::Seed),
        (known, Chunk(1), Hop::Copy, Purpose::Copy),
        (known, Chunk(99), Hop::Relay, Purpose::Relay),
        (known, Chunk(1), Hop::Relay, Purpose::Surplus),
        (Meaning::Refused, Chunk(2), Hop::Relay, Purpose::Surplus),
    ];
    for (meaning, id, hop, purpose) in cases {
        assert_eq!(rig.piece(PROPOSER, meaning, block.piece(id, hop)), Some(purpose));
    }
    assert_eq!(rig.transfers.chunks(block.id()), Some(&set(0..2)));
}

#[test]
fn a_piece_that_overtakes_its_header_and_its_proof_waits_for_both_and_a_bad_one_blames_its_sender()
{
    let mut rig = Rig::new();
    let block = Sample::new(SLOT, 256);
    let [honest, liar] = [PeerId(2), PeerId(3)];
    let piece = block.piece(Chunk(0), Hop::Relay);
    let theirs = piece.alias;
    rig.piece(honest, Meaning::Unknown, piece.clone());
    rig.call(|transfers, cx, _| transfers.on_link_down(cx, liar));
    assert!(rig.needs_ticks());
    rig.announce(block.header);
    let known = rig.meaning(&block);
    rig.call(|transfers, cx, env| transfers.on_meaning(cx, honest, theirs, known, env));
    rig.piece(liar, known, Piece { id: Chunk(1), ..piece });
    rig.piece(honest, known, block.piece(Proof(0), Hop::Relay));
    assert_eq!(rig.world.effects().offences(), [(liar, Offence::BadChunk)]);
    assert_eq!(rig.transfers.chunks(block.id()), Some(&set(0..1)));
}

#[test]
fn when_a_peers_room_is_full_only_what_would_have_to_wait_is_declined() {
    let mut rig = Rig::new();
    let block = Sample::new(SLOT, 32);
    rig.announce(block.header);
    let peer = rig.stranger;
    rig.give(peer, &block, set(0..1), Hop::Relay);
    let piece = |id| block.piece(id, Hop::Relay);
    let mut taken = 0;
    while rig.transfers.can_take(peer, Meaning::Unknown, &piece(Chunk(0))) && taken < 9999 {
        rig.piece(peer, Meaning::Unknown, piece(Chunk(0)));
        taken += 1;
    }
    let can_take = |meaning, id| rig.transfers.can_take(peer, meaning, &piece(id));
    let known = rig.meaning(&block);
    assert!(can_take(known, Chunk(0)) && can_take(known, Proof(1)) && !can_take(known, Chunk(1)));
    assert!(can_take(Meaning::Refused, Chunk(1)) && can_take(Meaning::Block(99), Chunk(1)));
    rig.call(|transfers, cx, _| transfers.on_link_down(cx, peer));
    assert!(taken > 0 && rig.world.dropped(Dropped::UncheckablePiece) == taken);
}

#[test]
fn a_chunks_sender_is_asked_for_an_overdue_proof_and_at_last_the_chunk_is_dropped() {
    let mut rig = Rig::new();
    let block = Sample::new(SLOT, 32);
    let peer = rig.stranger;
    rig.world.measure(peer, ms(10));
    rig.announce(block.header);
    rig.piece(peer, rig.meaning(&block), block.piece(Chunk(5), Hop::Relay));
    let question = (peer, Message::NeedProof(block.id(), 5));
    assert!(!rig.tick_after(PROOF_PATIENCE + ms(10)).sent().contains(&question));
    assert!(rig.tick_after(NANO).sent().contains(&question));
    rig.tick_after(ms(3000));
    assert_eq!(rig.world.dropped(Dropped::UncheckablePiece), 1);
}

#[test]
fn a_request_for_pieces_that_the_block_does_not_have_is_an_offence() {
    for (proofs, chunks, offences) in [(64, 64, 0), (65, 0, 1), (0, 65, 1)] {
        let mut rig = Rig::new();
        let effects = rig.open(header(OLD), |transfers, cx, record, env| {
            transfers.on_want(cx, PROPOSER, record.named(), (&set(0..proofs), &set(0..chunks)), env)
        });
        assert_eq!(effects.offences().len(), offences);
    }
}

#[test]
fn one_peer_can_have_requests_open_for_only_so_many_blocks() {
    let mut rig = Rig::new();
    for slot in (1..=MAX_OPEN_REQUESTS as Slot + 1).chain([1]) {
        rig.want(PeerId(2), header(slot), set(0..1));
    }
    rig.want(PeerId(3), header(99), set(0..1));
    assert_eq!(rig.world.dropped(Dropped::Request), 1);
    assert_eq!(rig.transfers.memory.iter().count(), MAX_OPEN_REQUESTS + 1);
}

#[test]
fn a_block_flows_while_pieces_move_but_a_peer_that_keeps_asking_cannot_prolong_that() {
    let mut rig = Rig::new();
    rig.want(rig.stranger, header(OLD), set(0..1));
    assert!(!rig.transfers.is_flowing(START));
    let block = rig.complete(SLOT);
    assert!(
        rig.transfers.is_flowing(START + (FLOWING - NANO))
            && !rig.transfers.is_flowing(START + FLOWING)
    );
    rig.world.wait(STRAGGLERS - NANO);
    rig.want(rig.stranger, block.header, set(0..1));
    assert!(
        rig.transfers.is_flowing(rig.world.now()) && !rig.transfers.is_flowing(START + STRAGGLERS)
    );
}

#[test]
fn old_blocks_share_one_window_and_holders_share_the_downlink_by_what_they_owe() {
    let mut rig = Rig::new();
    let tuning = FetcherTuning::default();
    let window = rig.world.peers.capacity.downlink() * tuning.window_ms / 1e3 / 1408.0;
    let [small, large] =
        [window as u64 / 2, 2 * window as u64].map(|k| header_by(PROPOSER, OLD, k * 1408, 0));
    for (header, holder) in [(small, PeerId(2)), (large, PeerId(3))] {
        for _ in 0..2 {
            rig.world.wait(ms(400));
            rig.world.claim(&header, &[(holder, set(0..60_000))]);
        }
    }
    rig.fetch(small, Goal::Block);
    assert!(!rig.transfers.has_window_to_fetch(), "it has yet to take its part");
    assert_eq!(wanted(&rig.tick_after(NANO)), [(OLD, window as usize / 2)]);
    assert!(rig.transfers.has_window_to_fetch());
    assert_eq!(rig.apply(large, 0), Some(vec![]), "memory has room too, and nothing need leave");

    rig.fetch(large, Goal::Block);
    let effects = rig.tick_after(NANO);
    assert_eq!(wanted(&effects), [(OLD, window as usize - window as usize / 2)]);
    assert!(!rig.transfers.has_window_to_fetch());
    let grants = pick!(effects.signals, Signal::Grant(_, Demand::Request(share, until)) if *until > rig.world.now() => *share);
    assert_eq!(grants.len(), 2);
    assert!(grants.iter().all(|share| (share - 0.5).abs() < 0.02));

    rig.complete(SLOT - 1);
    assert_eq!(rig.tick_after(NANO).stopped(), [], "relaying a live block takes no downlink");
    rig.announce(header_by(PROPOSER, SLOT, 4_000_000, 0));
    assert_eq!(rig.tick_after(NANO).stopped(), [PeerId(2), PeerId(3)], "receiving one does");
}

#[test]
fn an_old_block_for_custody_waits_while_one_that_a_client_wants_is_coming() {
    let mut rig = Rig::new();
    let [custody, client] = [OLD, OLD + 1].map(header);
    for (header, holder) in [(custody, PeerId(2)), (client, PeerId(3))] {
        rig.world.claim(&header, &[(holder, set(0..64))]);
        rig.fetch(header, Goal::Block);
    }
    let mut tick = |wanted: Header| {
        rig.call(|transfers, cx, env| _ = transfers.tick(cx, |root| root == wanted.id().root, env))
    };
    assert_eq!(wanted(&tick(client)).len(), 2);
    assert_eq!(tick(client).stopped(), [PeerId(2)]);
    assert_eq!(wanted(&tick(client)), []);
    assert_eq!(wanted(&tick(header(SLOT))), [(OLD, 32)]);
}

#[test]
fn only_a_few_reads_for_askers_are_under_way() {
    let mut rig = Rig::new();
    assert!(!rig.needs_ticks());
    for slot in 1..10 {
        rig.world.store(&header(slot), set(0..32));
        rig.want(rig.stranger, header(slot), set(0..5));
    }
    assert_eq!(loads(&rig.tick_after(NANO)), vec![set(0..5); MAX_READS]);
    assert_eq!(loads(&rig.tick_after(NANO)), []);
    assert!(rig.needs_ticks());
}

#[test]
fn a_block_is_under_way_only_if_its_fetch_will_bring_what_is_needed() {
    let mut rig = Rig::new();
    let block = Sample::new(OLD, 32);
    let under_way =
        |rig: &Rig| [false, true].map(|whole| rig.transfers.is_under_way(block.id(), whole));
    rig.want(rig.stranger, block.header, set(0..1));
    assert_eq!(under_way(&rig), [false, false]);
    rig.fetch(block.header, Goal::Chunks(set(0..1)));
    rig.fetch(block.header, Goal::Chunks(set(0..2)));
    assert_eq!(under_way(&rig), [true, false]);
    rig.world.wait(FLOWING);
    assert!(rig.needs_ticks());
    rig.fetch(block.header, Goal::Block);
    assert_eq!(under_way(&rig), [true, true]);
    assert!(rig.transfers.verdict(block.id().root).is_none());
    rig.verdict(&block);
    assert_eq!(under_way(&rig), [true, true]);
    assert!(
        rig.transfers.verdict(block.id().root).is_some()
            && rig.transfers.verdict(root(0)).is_none()
    );
}

#[test]
fn askers_take_turns_at_the_disk_however_many_blocks_each_asks_for() {
    let mut rig = Rig::new();
    let blocks = Vec::from_iter((1..=49).map(|slot| Sample::new(slot, 32)));
    for (block, nth) in blocks.iter().zip(0..) {
        rig.world.store(&block.header, set(0..32));
        rig.want(PeerId(2 + nth / 16), block.header, set(0..1));
    }
    let slot_of = |root| blocks.iter().find(|it| it.id().root == root).unwrap().header.slot;
    let read = pick!(rig.tick_after(NANO).reports, Report::Read(root, _) => slot_of(*root));
    assert_eq!(sorted(read.iter().map(|slot| (slot - 1) / 16)), [0, 1, 2, 3]);
}

#[test]
fn askers_take_turns_on_the_uplink_however_many_blocks_each_asks_for() {
    let mut rig = Rig::new();
    let [greedy, modest] = [2, 3].map(PeerId);
    for slot in OLD..OLD + 8 {
        let block = Sample::new(slot, 128);
        rig.fetch(block.header, Goal::Block);
        rig.verdict(&block);
        rig.want(if slot == OLD { modest } else { greedy }, block.header, set(0..128));
    }
    let served = [(); 96].map(|()| {
        rig.tick_after(NANO);
        rig.next().unwrap().peer
    });
    assert_eq!(served.iter().filter(|&&peer| peer == modest).count(), 48);
}

#[test]
fn an_old_block_has_half_of_the_uplink_once_a_peer_has_had_its_portions_of_a_contested_one() {
    let mut rig = Rig::new();
    let (old, live) = (Sample::new(OLD, 32), Sample::new(SLOT, 128));
    rig.fetch(old.header, Goal::Block);
    rig.verdict(&old);
    rig.announce(live.header);
    rig.announce(header_by(PROPOSER, SLOT, 9, 1));
    rig.verdict(&live);
    rig.want(PeerId(2), live.header, set(0..256));
    assert!(rig.drain(Pace::Live).len() < 140);
    rig.want(PeerId(3), old.header, set(0..32));
    let alias = rig.get(old.header).unwrap().alias();
    assert_eq!((0..24).filter(|_| rig.next().unwrap().piece.alias == alias).count(), 12);
}

#[test]
fn peers_that_ask_for_many_blocks_do_not_push_a_modest_ones_out_of_memory() {
    let mut rig = Rig::new();
    rig.want(PROPOSER, header(OLD), set(0..1));
    for nth in 0..200 {
        rig.world.wait(NANO);
        rig.want(PeerId(2 + nth / 16), header_by(PROPOSER, OLD, 9, 1 + nth as u8), set(0..1));
    }
    assert!(rig.transfers.memory.len() < 200 && rig.get(header(OLD)).is_some());
}

#[test]
fn a_holder_that_many_ask_sends_each_chunk_once_before_it_sends_many_twice() {
    let mut rig = Rig::new();
    let block = Sample::new(OLD, 128);
    rig.fetch(block.header, Goal::Block);
    rig.verdict(&block);
    (2..10).for_each(|peer| _ = rig.want(PeerId(peer), block.header, set(0..8)));
    (10..14).for_each(|peer| _ = rig.want(PeerId(peer), block.header, set(0..64)));
    let sent = [(); 88].map(|()| rig.next().unwrap().piece.id);
    assert!((0..64).all(|index| sent.contains(&Chunk(index))));
}

#[test]
fn a_long_block_affords_a_delay_as_it_ages_unless_another_transfer_moves() {
    let mut rig = Rig::new();
    let delay =
        |rig: &mut Rig| rig.world.call(|cx, env| rig.transfers.affordable_delay(cx.now, env));
    rig.announce(Sample::new(SLOT, 2048).header);
    assert_eq!(delay(&mut rig), Duration::ZERO);
    rig.world.wait(ms(16));
    assert_eq!(delay(&mut rig), ms(1));
    rig.fetch(Sample::new(OLD, 32).header, Goal::Block);
    assert_eq!(delay(&mut rig), Duration::ZERO);
}
