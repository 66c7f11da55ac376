//! Chooses the next piece: the first in [the order](super) whose receiver's downlink no earlier transfer needs.

use std::time::Duration;

use super::{Candidate, DEADLINE, Order, Priority, Rank, Standing, Tier, Turn, pace, time_at};
use crate::cx::Cx;
use crate::egress::Pace;
use crate::signal::Alias;
use crate::transfers::quota::WIRE_COST;
use crate::transfers::transfer::Transfer;
use crate::transfers::{Env, FLOWING, Transfers};
use crate::tunable::millis;
use crate::wire::{FRAMING_BYTES, Hop, Piece, PieceId};
use crate::{PeerId, Purpose, Time, scaled, seconds};

/// Transfers of one priority open together, but for the few that have caps. So only so many are asked when.
const MAX_LOOKS: usize = 16;
/// Two blocks' ways to a node differ by about this much at most, so neither waits longer for the other.
const MAX_OVERLAP: Duration = Duration::from_millis(150);

/// A piece to send now.
#[derive(Clone)]
pub(crate) struct Outgoing {
    pub peer: PeerId,
    pub piece: Piece,
    pub purpose: Purpose,
    pub pace: Pace,
}

impl Transfers {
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
                    let takes = seconds(WIRE_COST * bytes / pace(env));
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
    rate.map_or(Duration::ZERO, |rate| seconds(WIRE_COST * bytes / rate))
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
        && block.age(now) < scaled(takes, hold).min(DEADLINE)
        && (is_complete || now - block.gained_at() < FLOWING)
        && !(block.has_recipe() || block.is_proposer(peer) || block.has_been_stopped_by(peer))
}
