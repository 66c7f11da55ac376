//! The one order in which transfers get a link, and the choice of the next piece.
//!
//! The uplink serves the lowest key of these three:
//!
//! | | it compares | in this order |
//! |---|---|---|
//! | 1 | the transfer's [`Tier`] | live, contested, items, old |
//! | 2 | the receiver's [`Rank`] | entry, lane-mate, subscriber, asker |
//! | 3 | the transfer's [`Turn`] | by its [`Ticket`], and then those that are ahead of their slots |
//!
//! In an [overload](crate::overlay::Overlays::is_overloaded) the turn goes before the rank. Newer blocks would otherwise
//! always have pieces of a higher rank, and the last receivers of older ones would starve.
//!
//! A peer of the spare rank waits with the old blocks, whatever the transfer's tier. Those who ask for
//! old blocks take [turns](super::turns), and have a part of the scavenger's pace whatever else waits for it.
//!
//! A peer's downlink is shared by tier and turn alone, which together are a transfer's [`Standing`].
//! Blocks that shared a slow downlink would all be late, so they take it one after the other: a transfer
//! waits while one before it has pieces for that peer. So a stalled block holds up nothing.
//!
//! Live blocks form one queue, oldest first, however long it grows. Two rules keep a proposer from delaying the others.
//! One that publishes more than its [share](super::shares) queues behind itself, and for far more behind all ranks
//! of the others. And a block that alone would make the next one late lets it pass.
//!
//! Nothing is chosen before it can leave. `egress` says when that is, for each [`Pace`].

use std::cmp::Reverse;
use std::time::Duration;

use super::quota::{ALL_CHUNKS, Conditions, Quota, WIRE_COST};
use super::shares::Position;
use super::transfer::Transfer;
use super::{Env, FLOWING, Transfers};
use crate::cx::Cx;
use crate::egress::Pace;
use crate::signal::Alias;
use crate::tunable::{millis, tunable};
use crate::wire::{FRAMING_BYTES, Hop, Piece, PieceId};
use crate::{BlockId, PeerId, Purpose, Slot, Time};

tunable! {
    /// A live block waits for an earlier one, if it can then still be in this long after its header.
    slack_ms = 1900.0;
    /// It waits for this long in any case, which lets a late one finish.
    least_wait_ms = 1100.0;
    /// A block reserves the downlink once it could not be in this long after its header, if it had it alone.
    /// The rest of its time is for the header's way here, the reservation's round trip and decoding.
    pressed_ms = 1400.0;
    /// A reservation moves on when its block will be in after this share of the sender's round trip.
    lead = 0.7;
    /// A block with a quota that takes a peer's downlink this long has it alone, even while this node has no piece of it to send.
    long_block_ms = 700.0;
    /// It has the link alone for this share of that time. Its last chunks come by few lanes, and leave room.
    hold = 0.8;
    /// A block waits for the rest of the last one's quota for up to this share of the time that it takes the peer's downlink.
    overlap_wait = 1.0;
}

impl Tuning {
    /// How long a block that `takes` so long may wait for one that is far longer.
    fn patience(self, takes: Duration) -> Duration {
        millis(self.slack_ms).saturating_sub(takes).max(millis(self.least_wait_ms))
    }
}

/// Transfers of one priority open together, but for the few that have caps. So only so many are asked when.
const MAX_LOOKS: usize = 16;
/// Two blocks' ways to a node differ by about this much at most, so neither waits longer for the other.
const MAX_OVERLAP: Duration = Duration::from_millis(150);
/// The surplus of a shorter block costs a local network less than a millisecond.
const LOCAL_QUOTA_BYTES: u64 = 50_000;
/// From this [scale](crate::Membership::scale) on, packets cost more than links do, so idle links are not filled with margins.
const CROWDED_SCALE: usize = 4;
/// A live block is late after this long.
pub(super) const DEADLINE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tier {
    Live,
    /// A live block that is one of several for its slot.
    Contested,
    /// Items that go ahead of their block.
    Items,
    Old,
}

/// What a peer is to a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// It gets seeds, for which everybody waits.
    Entry,
    /// It gets copies, for each of which a whole set of subscribers waits.
    Mate,
    /// It subscribes, or has moved this lane here for one block.
    Subscriber,
    /// It has asked for other chunks by name.
    Asker,
    /// It gets seeds that are of use only if earlier ones fail.
    LateEntry,
    /// It has drawn more than an honest peer usually needs, or has a low priority among too many.
    Spare,
}

impl Rank {
    pub const COUNT: usize = Self::Spare as usize + 1;
}

/// What a piece is sent for. The lowest goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority(pub Tier, pub Rank);

impl Priority {
    /// What is spare waits with the old blocks, whatever transfer it is of.
    pub fn of(tier: Tier, rank: Rank) -> Self {
        Self(if rank == Rank::Spare { Tier::Old } else { tier }, rank)
    }

    pub fn pace(self) -> Pace {
        match self {
            Self(Tier::Live, Rank::Entry) => Pace::Seed,
            Self(Tier::Live, _) => Pace::Live,
            _ => Pace::Scavenger,
        }
    }
}

/// A transfer's position among those of its tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Queued(Position, Part),
    /// Its slot is over, though links have room. So it has missed its time, as in an outage, and no queue has made it late.
    Stale(Reverse<Slot>, Part),
    /// Its slot has not begun.
    Early(Slot, Part),
    /// Items go as they came. Old blocks take turns, so that the askers of one cannot starve the rest.
    Any,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Recipe,
    Block,
}

/// A live transfer's place in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ticket {
    position: Position,
    /// When the slowest links would have it, if they had nothing else to carry.
    through_at: Time,
    /// How long it waits behind its proposer's earlier blocks, if those are in excess.
    pub debt: Duration,
    /// True if the slowest links need longer for it than the deadline.
    pub is_oversized: bool,
    /// The block that joined the queue just before it.
    after: Option<Alias>,
}

impl Ticket {
    /// True if its proposer has published far more than its share.
    pub fn is_excess(self) -> bool {
        self.position.is_excess
    }

    pub fn is_flood(self) -> bool {
        self.position.is_flood
    }

    pub fn at(now: Time) -> Self {
        Self {
            position: Position { is_excess: false, place: now, is_flood: false },
            through_at: now,
            debt: Duration::ZERO,
            is_oversized: false,
            after: None,
        }
    }
}

/// A transfer goes before those with a higher standing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Standing(Tier, Turn);

/// The order at one moment.
#[derive(Clone, Copy)]
pub(super) struct Order {
    pub slot: Slot,
    first_live: Slot,
    pub now: Time,
    pub is_overloaded: bool,
}

impl Order {
    pub fn at(now: Time, env: &Env) -> Self {
        let members = &env.peers.members;
        Self {
            now,
            slot: members.slot(),
            first_live: *members.live_slots().start(),
            is_overloaded: env.overlays.is_overloaded(now),
        }
    }

    pub fn standing(self, transfer: &Transfer) -> Standing {
        let slot = transfer.id().slot;
        let part = if transfer.label().is_block() { Part::Block } else { Part::Recipe };
        let is_just_published = transfer.is_own() && transfer.age(self.now) < DEADLINE;
        let turn = match transfer.ticket().filter(|_| transfer.tier() != Tier::Items) {
            None => Turn::Any,
            Some(_) if slot > self.slot => Turn::Early(slot, part),
            Some(ticket) if ticket.position.is_excess => Turn::Queued(ticket.position, part),
            Some(_)
                if slot < self.first_live && !transfer.may_outlast_slot() && !is_just_published =>
            {
                Turn::Stale(Reverse(slot), part)
            }
            // An own block's first seed goes at once, and gives it its place at the peers.
            Some(_) if transfer.is_unannounced() => {
                Turn::Queued(Ticket::at(Time::ZERO).position, part)
            }
            Some(ticket) => Turn::Queued(ticket.position, part),
        };
        Standing(transfer.tier(), turn)
    }
}

/// The time that a transfer takes at this rate, in bytes a second.
pub(super) fn time_at(transfer: &Transfer, rate: f64) -> Duration {
    Duration::from_secs_f64(WIRE_COST * transfer.held().layout().block_bytes() as f64 / rate)
}

/// The rate of the slowest links.
pub(super) fn pace(env: &Env) -> f64 {
    env.overlays.of(env.peers.members.current_epoch()).contacts().cost().likely_pace().max(1.0)
}

/// How many proposers share a slot.
pub(super) fn proposers(env: &Env) -> u32 {
    env.peers.members.proposers_per_slot(env.peers.members.slot()).max(1) as u32
}

/// A piece to send now.
#[derive(Clone)]
pub(crate) struct Outgoing {
    pub peer: PeerId,
    pub piece: Piece,
    pub purpose: Purpose,
    pub pace: Pace,
}

impl Transfers {
    /// Gives a block that has just gone live its quota, and its place unless its slot has yet to begin.
    pub(super) fn enqueue(&mut self, now: Time, id: BlockId, env: &Env) {
        let is_overloaded = env.overlays.is_overloaded(now);
        let is_backlogged = is_overloaded || !self.lag(env).is_zero();
        let is_seeding_another = self
            .memory
            .iter()
            .any(|it| it.id().slot != id.slot && it.is_seeding() && it.label().is_block());
        let Some(transfer) = self.memory.get_mut(id) else { return };
        let (takes, slot) = (time_at(transfer, pace(env)), env.peers.members.slot_duration());
        // Among several proposers it is usual for a block to be far longer than the one before.
        let is_exception = if env.peers.members.has_several_proposers(id.slot) {
            self.load.add(now, takes, slot, self.tuning.quota);
            false
        } else {
            // Refusals leave gaps between blocks, which are no sign of idle links.
            self.load.count(now, takes, slot, self.tuning.quota) && !is_overloaded
        };
        let conditions = Conditions {
            slot_takes: takes * proposers(env),
            slot,
            peak_load: self.shares.peak_load,
            lanes: transfer.epoch().map_or(1, |epoch| epoch.lanes().count()),
            loss: env.peers.capacity.usual_loss(),
            has_withholders: env.peers.scores.has_withholders(now),
            is_backlogged,
            is_uplink_behind: transfer.is_own() && is_seeding_another,
        };
        let is_long = transfer.held().layout().block_bytes() >= LOCAL_QUOTA_BYTES;
        let quota =
            if is_long && env.peers.capacity.is_fast_and_local() && !conditions.has_withholders {
                Quota::when_local(&conditions, self.tuning.quota)
            } else if is_exception {
                Quota::default()
            } else if env.peers.members.scale() >= CROWDED_SCALE && !conditions.has_withholders {
                self.load.quota(&conditions, super::QuotaTuning { fill: 0.0, ..self.tuning.quota })
            } else {
                self.load.quota(&conditions, self.tuning.quota)
            };
        transfer.limit_to_quota(quota, (self.tuning.quota, self.tuning.limit));
        let pace = pace(env);
        let quota_of = |rate: f64| {
            self.load.slow_quota(pace / rate, quota, self.tuning.quota).filter(|_| !is_exception)
        };
        transfer.limit_slow_links(quota_of, self.tuning.quota, env);
        if id.slot <= env.peers.members.slot() {
            self.issue_ticket(now, id, env);
        }
    }

    /// True while live blocks take so much of the slowest links that they have quotas.
    pub fn is_loaded(&self, now: Time, env: &Env) -> bool {
        self.load.has_lasted()
            && self.load.load(now, env.peers.members.slot_duration(), self.tuning.quota)
                > self.tuning.quota.fill / ALL_CHUNKS
    }

    /// A slot has begun, and the blocks that came ahead of it join the queue. So they have gained nothing.
    pub fn on_slot(&mut self, now: Time, env: &Env) {
        let is_early = |it: &&Transfer| {
            it.id().slot == env.peers.members.slot() && it.is_live() && it.label().is_block()
        };
        for id in Vec::from_iter(self.memory.iter().filter(is_early).map(Transfer::id)) {
            self.issue_ticket(now, id, env);
        }
        self.shares.on_slot(now, &env.peers.members);
    }

    /// Gives a slice its place among those of the slot's other proposers.
    pub(super) fn enqueue_slice(&mut self, now: Time, id: BlockId, env: &Env) {
        let members = &env.peers.members;
        if let Some(slice) =
            self.memory.get_mut(id).filter(|_| members.has_several_proposers(id.slot))
        {
            let bytes = WIRE_COST * slice.held().layout().block_bytes() as f64;
            let position = self.shares.charge(now, (id, bytes), pace(env), members);
            slice.set_ticket(Ticket { position, ..Ticket::at(now) });
        }
    }

    fn issue_ticket(&mut self, now: Time, id: BlockId, env: &Env) {
        let Some(transfer) = self.memory.get(id) else { return };
        let (takes, proposer) = (time_at(transfer, pace(env)), transfer.proposer());
        let members = &env.peers.members;
        let is_shared = members.has_several_proposers(id.slot);
        // Where a slot has several proposers, each slice has been charged as it came.
        let streamed = env.catalog.streamed_bytes(id) * u64::from(is_shared);
        let bytes = transfer.held().layout().block_bytes().saturating_sub(streamed);
        let position =
            self.shares.on_block(now, (id, WIRE_COST * bytes as f64), pace(env), members);
        let debt =
            (position.place - (now + takes * (proposers(env) - 1))) * position.is_excess.into();
        let last = self.last_queued.replace(transfer.alias()).filter(|&it| it != transfer.alias());
        let after = last.or(transfer.ticket().and_then(|it| it.after));
        let ticket = Ticket {
            position,
            through_at: now + takes,
            debt: debt.min(self.shares.backlog(now)),
            after,
            is_oversized: takes > DEADLINE,
        };

        let patience = self.tuning.scheduler.patience(takes);
        // Blocks of one length that will be late anyway gain nothing by passing each other.
        let could_be_on_time = !ticket.is_oversized && self.lag(env).is_zero();
        let is_in_the_way = |it: &Transfer| {
            it.ticket().is_some_and(|it| it.position <= position && it.through_at > now + patience)
                && (could_be_on_time || time_at(it, pace(env)) > 2 * takes)
        };
        let is_its_own = |it: &Transfer| {
            it.proposer() == proposer
                && it.id().slot == id.slot
                && !(is_shared && it.label().is_slice())
        };
        let behind = Position { place: position.place + Duration::from_nanos(1), ..position };
        self.memory.change_where(
            |it| is_its_own(it) || is_in_the_way(it),
            |it| match it.ticket().filter(|_| !is_its_own(it)) {
                Some(theirs) => it.set_ticket(Ticket { position: behind, ..theirs }),
                None => it.set_ticket(ticket),
            },
        );
        self.long.retain(|&it| self.memory.get(it).is_some_and(Transfer::is_live) && it != id);
        // Whatever still comes of an earlier block after its last chunk would hold this one up.
        let quota = Quota::when_followed(env.peers.capacity.usual_loss(), self.tuning.quota);
        let is_long = takes >= millis(self.tuning.scheduler.long_block_ms);
        for &long in self.long.iter().filter(|_| is_long) {
            if let Some(long) = self.memory.get_mut(long)
                && long.ticket().is_some_and(|it| {
                    it.position < position && now < it.through_at + takes.saturating_sub(DEADLINE)
                })
            {
                long.limit_to_quota(quota, (self.tuning.quota, self.tuning.limit));
            }
        }
        if is_long {
            self.long.push(id);
        }
    }

    /// When a piece may next be sent, if each transfer and priority may send from `open_at` on.
    pub fn deadline(&self, open_at: impl Fn(Alias, Pace) -> Time) -> Time {
        let deadline_of = |transfer: &Transfer| {
            let pending = transfer.deadlines().into_iter().filter(|&(due, _)| due < Time::NEVER);
            pending.map(|(due, priority)| due.max(open_at(transfer.alias(), priority.pace()))).min()
        };
        let classes = self.agenda.ready.chunk_by(|a, b| a.priority() == b.priority());
        let ready = classes.flat_map(|class| class.iter().take(MAX_LOOKS));
        let ready = ready.map(|it| open_at(it.alias, it.priority().pace()));
        let waking = self.agenda.waking.first().map(|&(at, _)| at);
        let changed = self.memory.changed().filter_map(deadline_of);
        ready.chain(waking).chain(changed).min().unwrap_or(Time::NEVER)
    }

    /// True for a live block that takes the slowest links little longer than a far round trip, which a loss would add.
    pub fn is_hurried(&self, alias: Alias, env: &Env) -> bool {
        let long = millis(self.tuning.scheduler.long_block_ms);
        self.memory
            .by_alias(alias)
            .is_some_and(|it| it.has_quota() && time_at(it, pace(env)) < long)
    }

    /// The next piece, of the transfers and priorities that are open.
    pub fn next(
        &mut self,
        cx: &mut Cx,
        is_open: impl Fn(Alias, Priority) -> bool,
        env: &Env,
    ) -> Option<Outgoing> {
        if let Some((at, proof)) = self.repeat.take()
            && at == cx.now
            && env.peers.links.is_live(proof.peer)
            && is_open(proof.piece.alias, Priority(Tier::Live, Rank::Entry))
        {
            return Some(proof);
        }
        let next = self.first_in_order(cx, is_open, env)?;
        if next.purpose == Purpose::Proof
            && next.piece.hop != Hop::Relay
            && env.peers.is_worth_repeating(next.peer)
            && self.is_hurried(next.piece.alias, env)
        {
            self.repeat = Some((cx.now, next.clone()));
        }
        Some(next)
    }

    fn first_in_order(
        &mut self,
        cx: &mut Cx,
        is_open: impl Fn(Alias, Priority) -> bool,
        env: &Env,
    ) -> Option<Outgoing> {
        let order = Order::at(cx.now, env);
        self.agenda.update(&mut self.memory, order, self.ticks);
        let ready = &self.agenda.ready;
        let is_ready = |it: &&Candidate| is_open(it.alias, it.priority());
        let scavengers = &ready[ready.partition_point(|it| it.tier == Tier::Live)..];
        let has_old = scavengers.iter().filter(|it| it.is_old).any(|it| is_ready(&it));
        let chosen = has_old.then(|| self.turns.choose(cx.now, &mut self.memory, env)).flatten();
        // The old block whose turn it is goes before those that it passes.
        let turn = chosen.and_then(|alias| scavengers.iter().find(|it| it.alias == alias));
        let is_passed = |it: &Candidate| {
            (it.tier, it.turn) == (Tier::Old, Turn::Any)
                || (self.turns.is_due() && it.tier != Tier::Live)
        };
        let first = turn.and_then(|_| ready.iter().position(is_passed));
        let (earlier, later) = ready.split_at(first.unwrap_or(ready.len()));
        let candidates =
            earlier.iter().chain(turn).chain(later.iter().filter(|&it| Some(it) != turn));
        let next = candidates.filter(is_ready).find_map(|candidate| {
            let (&Candidate { tier, is_excess, rank, turn, alias, .. }, priority) =
                (candidate, candidate.priority());
            let (transfer, others) = self.memory.split_at(self.memory.position(alias)?);
            let is_before = |other: &&Transfer| order.standing(other) < Standing(tier, turn);
            let before = || {
                let before = self.agenda.busy.iter().take_while(|it| it.0 < Standing(tier, turn));
                before.filter_map(|&(_, alias)| others.by_alias(alias))
            };
            let (now, long) = (cx.now, millis(self.tuning.scheduler.long_block_ms));
            let slot = transfer.id().slot;
            let (age, bytes) = (transfer.age(now), transfer.held().layout().block_bytes() as f64);
            let previous = transfer
                .ticket()
                .filter(|_| age < MAX_OVERLAP)
                .and_then(|it| others.get(env.catalog.id_of(it.after?)?));
            let previous = previous.filter(|it| it.awaits_quota() && is_before(it));
            let must_wait = |peer| {
                let share = self.tuning.scheduler.overlap_wait;
                if previous.is_some_and(|it| age < overlap_wait(it, peer, share * bytes, env)) {
                    return true;
                }
                if is_excess && !self.shares.has_room_for_excess(now, peer) {
                    return true;
                }
                // A twin that its root's cap has shut would hold this one back for as long.
                let is_shut = |other: &Transfer| {
                    !is_open(other.alias(), priority)
                        && env.catalog.with_root(other.id().root).nth(1).is_some()
                };
                if let Some(reserved) = self.reservations.of(peer) {
                    if reserved.slot == slot && tier == Tier::Live {
                        let mut same_slot = before().filter(|it| it.id().slot == slot);
                        return same_slot.any(|it| it.has_pieces_for(peer) && !is_shut(it));
                    }
                    let takes = Duration::from_secs_f64(WIRE_COST * bytes / pace(env));
                    let may_wait =
                        tier != Tier::Live || age < self.tuning.scheduler.patience(takes);
                    if let Some(other) =
                        others.get(reserved).filter(|it| it.tier() == Tier::Live && !is_shut(it))
                        && (other.has_pieces_for(peer) || (may_wait && is_before(&other)))
                    {
                        return true;
                    }
                }
                let mut long_blocks =
                    self.long.iter().filter_map(|&id| others.get(id)).filter(is_before);
                before().any(|it| it.has_pieces_for(peer) && !is_shut(it))
                    || long_blocks.any(|it| {
                        needs_link(now, it, peer, (long, self.tuning.scheduler.hold), env)
                    })
            };
            let (pick, piece) = transfer.next(cx, rank, must_wait, env)?;
            if chosen.is_some() && priority.pace() == Pace::Scavenger {
                self.turns.on_sent(!transfer.is_live());
            }
            if is_excess && pick.hop != Hop::Seed {
                self.shares.on_excess(now, pick.peer, piece.bytes.len() + FRAMING_BYTES, env);
            }
            let is_proof = matches!(pick.id, PieceId::Proof(_));
            let purpose = if is_proof { Purpose::Proof } else { pick.purpose };
            Some(Outgoing { peer: pick.peer, piece, purpose, pace: priority.pace() })
        });
        if next.is_none() {
            self.agenda.update(&mut self.memory, order, self.ticks);
        }
        next
    }
}

/// How long the next block waits for the `previous` one's quota to reach a peer, which is the time of so many `bytes` on its
/// downlink. A near proposer's block arrives with the end of a far one's, and would queue in front of it at the peer's router.
fn overlap_wait(previous: &Transfer, peer: PeerId, bytes: f64, env: &Env) -> Duration {
    let epoch = previous.epoch().filter(|_| previous.owes_quota(peer));
    let rate = epoch.and_then(|epoch| env.overlays.of(epoch).contacts().claimed_downlink(peer));
    rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(WIRE_COST * bytes / rate))
}

/// True if a block that is flowing needs all of a peer's downlink for now. It comes in bursts, and later blocks that
/// filled its gaps here would take the time of its other lanes, which a slow link never makes up.
fn needs_link(
    now: Time,
    block: &Transfer,
    peer: PeerId,
    (long, hold): (Duration, f64),
    env: &Env,
) -> bool {
    let Some(epoch) = block.epoch().filter(|_| block.tier() == Tier::Live) else { return false };
    let claimed = env.overlays.of(epoch).contacts().claimed_downlink(peer);
    let takes = time_at(block, claimed.unwrap_or(pace(env)));
    let is_complete = block.fetcher().is_none();
    takes >= long
        && block.has_quota()
        && block.age(now) < takes.mul_f64(hold).min(DEADLINE)
        && (is_complete || now - block.gained_at() < FLOWING)
        && !(block.has_recipe() || block.is_proposer(peer) || block.has_been_stopped_by(peer))
}

/// A transfer that may have a piece for a peer of some rank. The fields are in the order of their weight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    tier: Tier,
    is_excess: bool,
    /// The rank with which it competes against other transfers, and is paced.
    precedence: Rank,
    /// Subscribers that draw more than their share of earlier blocks must not hold up those that do not.
    level: u32,
    turn: Turn,
    rank: Rank,
    tie: u64,
    alias: Alias,
    is_old: bool,
}

impl Candidate {
    /// Of two that are otherwise equal, live ones go by the first of the `ties`, and old ones by the second.
    pub fn new(
        alias: Alias,
        Standing(own_tier, turn): Standing,
        (rank, level): (Rank, u32),
        ties: [u64; 2],
    ) -> Self {
        let Priority(tier, _) = Priority::of(own_tier, rank);
        let is_excess = matches!(turn, Turn::Queued(position, _) if position.is_excess);
        let tie = ties[usize::from(tier == Tier::Old)];
        Self {
            tier,
            is_excess,
            precedence: rank,
            rank,
            level,
            turn,
            tie,
            alias,
            is_old: own_tier == Tier::Old,
        }
    }

    /// This candidate in an overload, where all ranks that a live block needs compete as one.
    pub fn in_overload(self) -> Self {
        let is_needed = self.tier == Tier::Live && self.rank <= Rank::Asker;
        Self { precedence: if is_needed { Rank::Entry } else { self.rank }, ..self }
    }

    fn priority(&self) -> Priority {
        Priority(self.tier, self.precedence)
    }
}

#[cfg(test)]
mod tests;
