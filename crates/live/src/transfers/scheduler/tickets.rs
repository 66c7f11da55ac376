//! Gives each live block its [`Ticket`]: its place in the queue, by its proposer's [share](crate::transfers::shares).

use std::time::Duration;

use super::{DEADLINE, Ticket, pace, proposers, time_at};
use crate::transfers::downlink::LOADED_PATIENCE;
use crate::transfers::quota::{Quota, WIRE_COST};
use crate::transfers::shares::Position;
use crate::transfers::transfer::Transfer;
use crate::transfers::{Env, Transfers};
use crate::tunable::millis;
use crate::{BlockId, Time};

/// From this load on, margins and messages fill the slowest links.
const FULL_LOAD: f64 = 0.9;

impl Transfers {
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

    /// Lets no further block pass one in excess that has waited for half of the promised 12 s. That stops while the
    /// links are full, and such blocks have half of the time at most, so a flood builds no queue in front of the others.
    pub(in crate::transfers) fn promote_late(&mut self, now: Time, env: &Env) {
        let load = self.load.mean(now, env.peers.members.slot_duration(), self.tuning.quota);
        if now < self.promote_at || load >= FULL_LOAD || env.overlays.is_overloaded(now) {
            return;
        }
        let is_late = |it: &&Transfer| {
            it.ticket().is_some_and(|it| it.is_excess() && !it.is_oversized)
                && it.age(now) > LOADED_PATIENCE
                && (it.fetcher().is_some() || it.is_owed())
        };
        let oldest = self.memory.iter().find(is_late).map(Transfer::id);
        if let Some(block) = oldest.and_then(|id| self.memory.get_mut(id))
            && let Some(ticket) = block.ticket()
        {
            let position = Ticket::at(now.before(block.age(now))).position;
            block.set_ticket(Ticket { position, ..ticket });
            self.promote_at = now + 2 * time_at(block, pace(env));
        }
    }

    /// Gives a slice its place among those of the slot's other proposers.
    pub(in crate::transfers) fn enqueue_slice(&mut self, now: Time, id: BlockId, env: &Env) {
        let members = &env.peers.members;
        if let Some(slice) =
            self.memory.get_mut(id).filter(|_| members.has_several_proposers(id.slot))
        {
            let bytes = WIRE_COST * slice.held().layout().block_bytes() as f64;
            let position = self.shares.charge(now, (id, bytes), pace(env), members);
            slice.set_ticket(Ticket { position, ..Ticket::at(now) });
        }
    }

    pub(super) fn issue_ticket(&mut self, now: Time, id: BlockId, env: &Env) {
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
}
