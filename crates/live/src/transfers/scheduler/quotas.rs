//! Gives a block that has just gone live its [quota](crate::transfers::quota), by the load on the slowest links.

use std::time::Duration;

use super::{pace, proposers, time_at};
use crate::transfers::quota::{ALL_CHUNKS, Conditions, Quota};
use crate::transfers::{Env, QuotaTuning, Transfers};
use crate::{BlockId, Time, scaled};

/// The surplus of a shorter block costs a local network less than a millisecond.
const LOCAL_QUOTA_BYTES: u64 = 50_000;
/// From this [scale](crate::Membership::scale) on, packets cost more than links do, so idle links are not filled with margins.
const CROWDED_SCALE: usize = 4;

impl Transfers {
    /// Gives a block that has just gone live its quota, and its place unless its slot has yet to begin.
    pub(in crate::transfers) fn enqueue(&mut self, now: Time, id: BlockId, env: &Env) {
        let is_overloaded = env.overlays.is_overloaded(now);
        let is_cpu_costly = env.peers.capacity.is_cpu_costly(now);
        let is_backlogged = self.is_backlogged(now, env);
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
            } else if is_exception && !is_cpu_costly {
                Quota::default()
            } else if (env.peers.members.scale() >= CROWDED_SCALE
                || is_cpu_costly
                || env.peers.capacity.cpu_limit().is_some())
                && !conditions.has_withholders
            {
                self.load.quota(&conditions, QuotaTuning { fill: 0.0, ..self.tuning.quota })
            } else {
                self.load.quota(&conditions, self.tuning.quota)
            };
        transfer.limit_to_quota(quota, (self.tuning.quota, self.tuning.limit));
        if let Some(quotas) = self.load.link_quotas(pace(env), quota, self.tuning.quota)
            && !is_exception
        {
            transfer.limit_links(quotas, env);
        }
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

    /// How long the slowest links have lately been idle in each slot, if their rate is known.
    pub fn pause(&self, now: Time, env: &Env) -> Option<Duration> {
        let (members, tuning) = (&env.peers.members, self.tuning.quota);
        let slot = members.slot_duration();
        env.overlays.of(members.current_epoch()).contacts().cost().slow_downlink?;
        Some(scaled(slot, (1.0 - self.load.load(now, slot, tuning)).max(0.0)))
    }
}
