//! Gives each live transfer its [`Ticket`]: its deadline, by its proposer's [share](crate::transfers::shares).

use std::time::Duration;

use super::{DEADLINE, Ticket, pace, time_at};
use crate::transfers::quota::{Quota, WIRE_COST};
use crate::transfers::shares::Charge;
use crate::transfers::transfer::Transfer;
use crate::transfers::{Env, Transfers};
use crate::tunable::millis;
use crate::{BlockId, Time};

/// A block can use blobs of up to this many times its own length, since some items are left out.
const MOST_USED: f64 = 1.5;
/// A block that lacks no more than one part in so many is not passed.
const LAST_PART: u32 = 8;
/// A new debt keeps its proposer's earlier transfers from falling due for so many slots.
const KEPT_SLOTS: u32 = 4;

impl Transfers {
    /// A slot has begun, and what came ahead of it joins the queue. So it has gained nothing.
    pub fn on_slot(&mut self, now: Time, env: &Env) {
        let is_early = |it: &Transfer| it.id().slot == env.peers.members.slot() && it.is_live();
        self.memory.change_where(is_early, |it| {
            it.change_ticket(|ticket| ticket.due_at = ticket.due_at.max(now))
        });
        let blocks = self.memory.iter().filter(|it| is_early(it) && it.label().is_block());
        for id in Vec::from_iter(blocks.map(Transfer::id)) {
            self.issue_ticket(now, id, env);
        }
        self.shares.on_slot(now, &env.peers.members);
    }

    /// Gives a slice or a blob of items its deadline.
    pub(in crate::transfers) fn enqueue_blob(&mut self, now: Time, id: BlockId, env: &Env) {
        let Some(blob) = self.memory.get_mut(id) else { return };
        let bytes = WIRE_COST * blob.held().layout().block_bytes() as f64;
        let rates = (pace(env), self.tuning.shares);
        let Charge { due_at, debt, through_at } =
            self.shares.on_blob(now, (id, bytes), rates, &env.peers.members);
        self.postponed.count(now, bytes, !debt.is_zero(), &env.peers.members);
        let is_backed = blob.label().is_slice();
        blob.change_ticket(|it| {
            *it = Ticket { due_at, through_at, debt, is_oversized: false, is_backed }
        });
    }

    pub(super) fn issue_ticket(&mut self, now: Time, id: BlockId, env: &Env) {
        let Some(transfer) = self.memory.get(id) else { return };
        let (takes, members) = (time_at(transfer, pace(env)), &env.peers.members);
        let bytes = transfer.held().layout().block_bytes() as f64;
        let rates = (pace(env), self.tuning.shares);
        let Charge { due_at, debt, through_at } =
            self.shares.on_block(now, (id, WIRE_COST * bytes), rates, members);
        self.postponed.count(now, WIRE_COST * bytes, !debt.is_zero(), members);
        if !debt.is_zero() {
            // While a proposer runs up debts, its earlier long transfers do not fall due. They stay ahead of later ones.
            let not_before = now + members.slot_duration() * KEPT_SLOTS;
            let is_earlier = |it: &Transfer| {
                it.id().proposer == id.proposer && it.ticket().is_some_and(Ticket::is_in_debt)
            };
            self.memory.change_where(is_earlier, |it| {
                it.change_ticket(|it| it.debt = it.debt.max(debt.min(not_before - it.due_at)))
            });
        }
        let ticket = Ticket {
            due_at,
            through_at: through_at.max(now + takes),
            debt,
            is_oversized: takes > DEADLINE,
            is_backed: true,
        };

        // A block that alone would make this one late lets it pass. Two of one length that will be late anyway gain nothing by that.
        let patience = self.tuning.scheduler.patience(takes);
        let could_be_on_time = !ticket.is_oversized && self.lag(env).is_zero();
        let is_nearly_in = |it: &Transfer| {
            it.fetcher().is_some_and(|f| f.deficit(it.held()) <= it.held().layout().k() / LAST_PART)
        };
        let is_in_the_way = |it: &Transfer| {
            it.ticket().is_some_and(|it| it.due_at <= due_at && it.through_at > now + patience)
                && !is_nearly_in(it)
                && (could_be_on_time || time_at(it, pace(env)) > 2 * takes)
        };
        let turn = id.same_turn();
        let is_its_own = |it: &Transfer| turn.contains(&it.id());
        let (is_shared, mut usable_bytes) =
            (members.has_several_proposers(id.slot), MOST_USED * bytes);
        self.memory.change_where(
            |it| is_its_own(it) || is_in_the_way(it),
            |it| {
                if !is_its_own(it) {
                    return it.change_ticket(|it| it.due_at = due_at + Duration::from_nanos(1));
                }
                let is_ahead = it.label().is_items();
                if is_ahead {
                    usable_bytes -= it.held().layout().block_bytes() as f64;
                }
                let is_backed = usable_bytes >= 0.0 || !is_ahead || it.label().is_slice();
                // Where a slot has several proposers, each blob has its own place among theirs.
                it.change_ticket(|own| {
                    *own = Ticket { is_backed, ..if is_ahead && is_shared { *own } else { ticket } }
                });
            },
        );

        // Whatever still comes of an earlier block after its last chunk would hold this one up.
        let long = millis(self.tuning.scheduler.long_block_ms);
        let is_followed = |it: &Transfer| {
            let overlaps = |it: Ticket| {
                it.due_at < due_at && now < it.through_at + takes.saturating_sub(DEADLINE)
            };
            it.label().is_block()
                && it.ticket().is_some_and(overlaps)
                && time_at(it, pace(env)) >= long
        };
        if takes >= long {
            let quota = Quota::when_followed(env.peers.capacity.usual_loss(), self.tuning.quota);
            let tunings = (self.tuning.quota, self.tuning.limit);
            self.memory.change_where(is_followed, |it| it.limit_to_quota(quota, tunings));
        }
    }
}
