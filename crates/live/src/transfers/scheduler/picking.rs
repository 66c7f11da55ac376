//! Chooses the next piece: that of the seeder or the peer whose hop is due first.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{Deadline, Order, Rank, Tuning, pace, time_at};
use crate::cx::Cx;
use crate::egress::Pace;
use crate::signal::Alias;
use crate::transfers::agenda::{Agenda, Place};
use crate::transfers::feeds::Pick;
use crate::transfers::memory::Memory;
use crate::transfers::transfer::Transfer;
use crate::transfers::{Env, Transfers};
use crate::tunable::millis;
use crate::wire::{FRAMING_BYTES, Hop, Piece, PieceId};
use crate::{BlockId, PeerId, Purpose, Time};

/// A peer sleeps no longer than this, since a silent one may answer, and a grant may grow.
pub(super) const MAX_SLEEP: Duration = Duration::from_millis(50);
/// A turn at what the uplink has to spare is for this many pieces, which can leave in one system call.
pub(in crate::transfers) const RUN: u32 = 12;
/// Where more askers wait than this, the contacts among them have all turns but one in [`TURN_PART`].
pub(in crate::transfers) const CROWD: usize = 32;
/// The asker whose turn it is has one in so many of an old block's pieces, even if they have gone to others.
pub(in crate::transfers) const TURN_PART: u32 = 4;
/// So many askers are looked through for one that is to be preferred.
const MAX_LOOKS: usize = 64;
/// A look that finds no piece is repeated while it wakes feeds, but no more often than this. The rest wait for the next call.
const MAX_FRUITLESS_LOOKS: usize = 1024;

/// A piece to send now.
#[derive(Clone)]
pub(crate) struct Outgoing {
    pub peer: PeerId,
    pub piece: Piece,
    pub purpose: Purpose,
    pub pace: Pace,
}

impl Outgoing {
    fn new((pick, piece): (Pick, Piece), pace: Pace) -> Self {
        let is_proof = matches!(pick.id, PieceId::Proof(_));
        let purpose = if is_proof { Purpose::Proof } else { pick.purpose };
        Self { peer: pick.peer, piece, purpose, pace }
    }
}

/// One of this node's own transfers that has seeds left.
#[derive(Clone, Copy)]
struct Seeding {
    due: Deadline,
    alias: Alias,
    ready_at: Time,
    pace: Pace,
}

/// The peer that is being served, and how many pieces its turn has had.
#[derive(Clone, Copy)]
struct Turn {
    peer: PeerId,
    pieces: u32,
}

#[derive(Default)]
pub(in crate::transfers) struct Scheduler {
    agenda: Agenda,
    /// The deadline under which each transfer that is not idle has its places.
    deadlines: FxHashMap<Alias, Deadline>,
    /// Sorted by when they are due.
    seeding: Vec<Seeding>,
    /// The peers that wait for a transfer which its cap or its seeds have shut. They hold up no other transfer.
    parked: BTreeMap<Alias, Vec<PeerId>>,
    /// For each link at most: the last transfer that its peer has room for.
    horizons: FxHashMap<PeerId, BlockId>,
    turn: Option<Turn>,
    /// Counts the turns at what the uplink has to spare.
    spare_turns: u32,
    /// A proof that has just gone and is to go once more, and when that was.
    repeat: Option<(Time, Outgoing)>,
}

/// What came of a peer's turn.
enum Served {
    Piece(Outgoing),
    Nothing,
    NoRoom,
}

impl Place {
    fn of(transfer: &Transfer, deadline: Deadline, peer: PeerId, tuning: Tuning) -> Option<Self> {
        let due = deadline.of_hop(transfer.feeds().standing_of(peer)?, tuning);
        let deadline = if due == Deadline::NONE { due } else { deadline };
        Some(Self { deadline, due, alias: transfer.alias() })
    }

    fn pace(self) -> Pace {
        if self.due == Deadline::NONE { Pace::Scavenger } else { Pace::Live }
    }
}

/// Keeping the lists.
impl Scheduler {
    /// Takes in the transfers that have been changed since the last piece.
    fn update(&mut self, memory: &mut Memory, order: Order) {
        memory.take_changed(|alias, transfer| {
            let Some(transfer) = transfer.filter(|it| !it.is_idle()) else {
                return self.forget(alias);
            };
            let deadline = order.deadline(transfer);
            let has_moved = self.deadlines.insert(alias, deadline).is_some_and(|it| it != deadline);
            if transfer.feeds_mut().take_reordered(has_moved) {
                self.agenda.remove(alias, self.agenda.peers());
                self.parked.remove(&alias);
            }
            while let Some(peer) = transfer.feeds_mut().take_woken() {
                let place = Place::of(transfer, deadline, peer, order.tuning);
                place.into_iter().for_each(|place| self.agenda.insert(peer, place));
            }
            if transfer.is_own() || !self.seeding.is_empty() {
                self.list_seeds(transfer, deadline, order);
            }
        });
    }

    fn list_seeds(&mut self, transfer: &Transfer, deadline: Deadline, order: Order) {
        let (alias, ready_at, rank) = (transfer.alias(), transfer.seed_at(), transfer.seed_rank());
        self.seeding.retain(|it| it.alias != alias);
        if ready_at < Time::NEVER {
            let due = deadline.of_hop((rank, 0), order.tuning);
            // The queue of seeds is longer, and the blocks that pass this one would wait in it.
            let is_passed = order.is_postponed(transfer);
            let pace = if rank == Rank::Entry && !is_passed { Pace::Seed } else { Pace::Live };
            let at = self.seeding.partition_point(|it| it.due <= due);
            self.seeding.insert(at, Seeding { due, alias, ready_at, pace });
        }
    }

    /// A transfer is idle, or has left memory. Any places that it still has go when they are reached.
    fn forget(&mut self, alias: Alias) {
        if self.deadlines.remove(&alias).is_some() {
            self.seeding.retain(|it| it.alias != alias);
            self.parked.remove(&alias);
        }
    }

    pub fn on_horizon(&mut self, peer: PeerId, last: Option<BlockId>) {
        match last {
            Some(block) => self.horizons.insert(peer, block),
            None => self.horizons.remove(&peer),
        };
        self.agenda.requeue(peer);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.agenda.on_link_down(peer);
        self.horizons.remove(&peer);
        self.parked.values_mut().for_each(|peers| peers.retain(|&it| it != peer));
    }

    /// No turn at what is spare outlasts a tick, however slow the uplink is.
    pub fn on_tick(&mut self) {
        let first = self.agenda.ready().next();
        if let Some(((_, place), turn)) = first.zip(self.turn.as_mut())
            && place.pace() == Pace::Scavenger
        {
            turn.pieces = RUN;
        }
    }

    /// A peer has been sent a whole run, which ends its turn.
    pub fn end_turn(&mut self, peer: PeerId) {
        self.turn = None;
        self.agenda.requeue(peer);
    }

    pub fn check_invariants(&self, memory: &Memory) {
        self.agenda.check_invariants();
        for transfer in memory.unchanged() {
            let parked = self.parked.get(&transfer.alias()).into_iter().flatten();
            for peer in transfer.feeds().scheduled_peers() {
                let places = self.agenda.count(peer, transfer.alias())
                    + parked.clone().filter(|&&it| it == peer).count();
                assert_eq!(places, 1, "a feed is scheduled twice, or not at all");
            }
        }
    }
}

impl Transfers {
    /// When a piece may next be sent, if each transfer's cap is open from `open_at` on, and each pace has room from `room_at` on.
    pub fn deadline(
        &self,
        open_at: impl Fn(Alias) -> Time,
        room_at: impl Fn(Alias, Pace) -> Time,
    ) -> Time {
        let Scheduler { agenda, seeding, parked, .. } = &self.scheduler;
        if self.memory.changed().any(|it| it.feeds().has_news() || it.is_seeding()) {
            return Time::ZERO;
        }
        let first = agenda.ready().next().map(|(_, place)| place);
        let seeds = seeding.iter().take_while(|it| first.is_none_or(|first| it.due <= first.due));
        let seeds =
            seeds.map(|it| it.ready_at.max(open_at(it.alias)).max(room_at(it.alias, it.pace)));
        let parked = parked.keys().filter_map(|&alias| self.memory.by_alias(alias));
        let parked = parked.map(|it| it.askers_wait_until().max(open_at(it.alias())));
        let feeds = first.map(|it| room_at(it.alias, it.pace()));
        seeds.chain(parked).chain(feeds).fold(agenda.wakes_at(), Time::min)
    }

    /// True for a live block that takes the slowest links little longer than a far round trip, which a loss would add.
    pub fn is_hurried(&self, alias: Alias, env: &Env) -> bool {
        let long = millis(self.tuning.scheduler.long_block_ms);
        self.memory
            .by_alias(alias)
            .is_some_and(|it| it.has_quota() && time_at(it, pace(env)) < long)
    }

    pub fn on_window_open(&mut self, peer: PeerId) {
        self.scheduler.agenda.requeue(peer);
        for it in &self.scheduler.seeding {
            let seeder = self.memory.by_alias_mut(it.alias).and_then(Transfer::seeder_mut);
            seeder.into_iter().for_each(|seeder| seeder.unblock());
        }
    }

    /// The next piece, of the transfers whose caps are open and whose pace has room.
    pub fn next(
        &mut self,
        cx: &mut Cx,
        is_open: impl Fn(Alias) -> bool,
        has_room: impl Fn(Alias, Pace) -> bool,
        env: &Env,
    ) -> Option<Outgoing> {
        if let Some((at, proof)) = self.scheduler.repeat.take()
            && at == cx.now
            && env.peers.links.is_live(proof.peer)
            && is_open(proof.piece.alias)
            && has_room(proof.piece.alias, Pace::Seed)
        {
            return Some(proof);
        }
        let order = self.order(cx.now, env);
        self.scheduler.update(&mut self.memory, order);
        self.scheduler.agenda.wake(cx.now);
        self.unpark(order, &is_open);
        let mut looks = 1..MAX_FRUITLESS_LOOKS;
        let next = loop {
            if let Some(next) = self.first_due(cx, order, (&is_open, &has_room), env) {
                break next;
            }
            // A look that finds no piece can still wake feeds, as when a seeder begins to wait.
            let first = self.scheduler.agenda.ready().next();
            self.scheduler.update(&mut self.memory, order);
            if self.scheduler.agenda.ready().next() == first || looks.next().is_none() {
                return None;
            }
        };
        if next.purpose == Purpose::Proof
            && next.piece.hop != Hop::Relay
            && env.peers.is_worth_repeating(next.peer)
            && self.is_hurried(next.piece.alias, env)
        {
            self.scheduler.repeat = Some((cx.now, next.clone()));
        }
        Some(next)
    }

    /// Gives their places back to the peers of the transfers that have opened.
    fn unpark(&mut self, order: Order, is_open: impl Fn(Alias) -> bool) {
        let Scheduler { agenda, deadlines, parked, .. } = &mut self.scheduler;
        parked.retain(|alias, peers| {
            let Some(transfer) = self.memory.by_alias(*alias) else { return false };
            let is_shut = order.now < transfer.askers_wait_until() || !is_open(*alias);
            for &peer in peers.iter().filter(|_| !is_shut) {
                let place = Place::of(transfer, deadlines[alias], peer, order.tuning);
                place.into_iter().for_each(|place| agenda.insert(peer, place));
            }
            is_shut
        });
    }

    fn first_due(
        &mut self,
        cx: &mut Cx,
        order: Order,
        (is_open, has_room): (&impl Fn(Alias) -> bool, &impl Fn(Alias, Pace) -> bool),
        env: &Env,
    ) -> Option<Outgoing> {
        let mut seeders_tried = 0;
        loop {
            let first = self.scheduler.agenda.ready().next();
            let seeding = self.scheduler.seeding.get(seeders_tried).copied();
            let goes_before = |it: &Seeding, place: Place| {
                it.due <= place.due
                    || (it.pace == Pace::Seed && order.lets_seeds_pass(it.due, place.deadline))
            };
            if let Some(it) =
                seeding.filter(|it| first.is_none_or(|first| goes_before(it, first.1)))
            {
                seeders_tried += 1;
                if it.ready_at <= cx.now && is_open(it.alias) && has_room(it.alias, it.pace) {
                    let transfer = self.memory.by_alias_mut(it.alias);
                    if let Some(next) = transfer.and_then(|it| it.next_seed(cx, env)) {
                        return Some(Outgoing::new(next, it.pace));
                    }
                }
                continue;
            }
            let first = first.map(|it| self.whose_turn(it, has_room, env))?;
            match self.serve(cx, order, first, (is_open, has_room), env) {
                Served::Piece(next) => return Some(next),
                Served::Nothing => {}
                Served::NoRoom => return None,
            }
        }
    }

    /// The peer that is served, if this one is `first`. Only those that share what is spare may pass each other.
    fn whose_turn(
        &self,
        first: (PeerId, Place),
        has_room: impl Fn(Alias, Pace) -> bool,
        env: &Env,
    ) -> (PeerId, Place) {
        let Scheduler { agenda, turn, spare_turns, .. } = &self.scheduler;
        if first.1.pace() != Pace::Scavenger {
            return first;
        }
        // A block that this node alone may have has a pace of its own.
        if !has_room(first.1.alias, Pace::Scavenger) {
            let mut ready = agenda.ready().take(MAX_LOOKS / 4);
            return ready.find(|it| has_room(it.1.alias, Pace::Scavenger)).unwrap_or(first);
        }
        // All the liars of a large network can dial in, and only some of the honest are linked.
        if agenda.ready_count() <= CROWD || spare_turns.is_multiple_of(TURN_PART) {
            return first;
        }
        let contacts = env.overlays.of(env.peers.members.current_epoch()).contacts();
        let current = turn.and_then(|it| Some((it.peer, agenda.head(it.peer)?)));
        current.or_else(|| agenda.ready().find(|it| contacts.contains(it.0))).unwrap_or(first)
    }

    /// Picks a piece of the head of a peer's queue, or else takes the peer or that head out of the way.
    fn serve(
        &mut self,
        cx: &mut Cx,
        order: Order,
        (peer, place): (PeerId, Place),
        (is_open, has_room): (&impl Fn(Alias) -> bool, &impl Fn(Alias, Pace) -> bool),
        env: &Env,
    ) -> Served {
        let (now, alias, pace) = (cx.now, place.alias, place.pace());
        let transfer =
            self.memory.by_alias(alias).filter(|it| it.feeds().standing_of(peer).is_some());
        let Some(transfer) = transfer else {
            self.scheduler.agenda.advance(peer, None);
            return Served::Nothing;
        };
        if now < transfer.askers_wait_until() || !is_open(alias) {
            self.scheduler.parked.entry(alias).or_default().push(peer);
            self.scheduler.agenda.advance(peer, None);
            return Served::Nothing;
        }
        if !has_room(alias, pace) {
            return Served::NoRoom;
        }
        let ready_at = env.peers.links.get(peer).and_then(|link| link.ready_at());
        let ready_at =
            ready_at.filter(|_| !self.is_beyond_horizon(peer, place, order)).unwrap_or(Time::NEVER);
        let is_postponed = order.is_postponed(transfer);
        let ready_at =
            if is_postponed { ready_at.max(self.postponed.free_at(peer)) } else { ready_at };
        if now < ready_at {
            let until = ready_at.min(now + MAX_SLEEP) + millis(order.tuning.batching_ms);
            self.scheduler.agenda.sleep(peer, until);
            return Served::Nothing;
        }
        let favoured = self.favoured(now, transfer, env);
        let scheduler = &mut self.scheduler;
        let transfer = self.memory.by_alias_mut(alias).expect("it has just been found");
        let turn = scheduler.turn.filter(|it| it.peer == peer);
        let pieces = 1 + turn.map_or(0, |it| it.pieces);
        let next = transfer.next_for(cx, favoured.unwrap_or(peer));
        let after = Place::of(transfer, scheduler.deadlines[&alias], peer, order.tuning);
        let most = if pace == Pace::Scavenger { RUN } else { transfer.feeds().burst };
        scheduler.turn = Some(Turn { peer, pieces });
        if after != Some(place) || pieces >= most {
            scheduler.turn = None;
            scheduler.spare_turns += u32::from(pace == Pace::Scavenger && after.is_some());
            scheduler.agenda.advance(peer, after);
        }
        if let Some(favoured) = favoured.filter(|&it| it != peer && next.is_none()) {
            scheduler.agenda.remove(alias, [favoured]);
        }
        if let Some((_, piece)) = next.as_ref().filter(|_| is_postponed) {
            self.postponed.spend(
                now,
                peer,
                piece.bytes.len() + FRAMING_BYTES,
                self.tuning.shares,
                env,
            );
        }
        next.map_or(Served::Nothing, |next| Served::Piece(Outgoing::new(next, pace)))
    }

    fn is_beyond_horizon(&self, peer: PeerId, place: Place, order: Order) -> bool {
        let last = self.scheduler.horizons.get(&peer).and_then(|&id| self.memory.get(id));
        last.is_some_and(|last| place.deadline.is_after(order.deadline(last)))
    }

    /// An asker that wants chunks of an old block which nobody has been sent, since askers can have the others from
    /// each other. So a lone holder that all ask sends little twice. Whoever's turn it is keeps a part.
    fn favoured(&self, now: Time, transfer: &Transfer, env: &Env) -> Option<PeerId> {
        let (agenda, turn) = (&self.scheduler.agenda, self.scheduler.turn);
        if transfer.is_live() || turn.is_some_and(|it| it.pieces % TURN_PART == TURN_PART - 1) {
            return None;
        }
        let wants_unsent =
            transfer.feeds().wants_unsent(transfer.held(), agenda.ready_count() > CROWD);
        let is_ready = |peer| {
            env.peers.links.get(peer).and_then(|link| link.ready_at()).is_some_and(|at| at <= now)
        };
        let askers = agenda.ready().take(MAX_LOOKS).filter(|it| it.1.alias == transfer.alias());
        askers.map(|it| it.0).find(|&peer| wants_unsent(peer) && is_ready(peer))
    }
}
