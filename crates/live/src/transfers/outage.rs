//! Blocks that a node has missed in an outage: a partition, a pause or a restart.
//!
//! When it is back, peers announce all blocks of the live slots at once. Oldest first, those would make every new block late until
//! the queue had drained, which under load takes many slots. So they are treated as old blocks, and get what new ones leave.

use std::time::Duration;

use super::backlog::usual_delay;
use super::transfer::Transfer;
use super::{Env, Transfers};
use crate::cx::Cx;
use crate::quorum::{self, Weight};
use crate::{Slot, Time};

/// If housekeeping has not run for this long, the process was paused.
const PAUSE: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Default)]
pub(super) enum Presence {
    #[default]
    Away,
    /// It has had its links since this slot, and was last seen to run at this time.
    Since(Slot, Time),
}

impl Presence {
    /// True if the node has had its links from this slot on.
    pub fn covers(self, slot: Slot) -> bool {
        matches!(self, Self::Since(returned, _) if returned <= slot)
    }
}

impl Transfers {
    /// Notes whether this node is in touch with the network. It must be called at each housekeeping.
    pub fn review_presence(&mut self, now: Time, env: &Env) {
        let (members, links) = (&env.peers.members, &env.peers.links);
        let epoch = members.current_epoch();
        let reached = if quorum::is_large(epoch) {
            let (overlay, lanes) = (env.overlays.of(epoch), epoch.lanes().count());
            let providers = (0..lanes).filter_map(|lane| overlay.provider(lane));
            Weight::by_count(1 + providers.filter(|&it| links.is_live(it)).count(), lanes)
        } else {
            Weight::of(epoch, links.live().chain(members.me()))
        };
        self.presence = match self.presence {
            _ if !reached.is_majority() => Presence::Away,
            Presence::Since(slot, seen_at) if now - seen_at < PAUSE => Presence::Since(slot, now),
            _ => Presence::Since(members.slot(), now),
        };
    }

    /// Ends the live state of the blocks that were missed, if they are enough to make a newer one late.
    pub(super) fn retire_missed(&mut self, cx: &mut Cx, env: &Env) {
        let Presence::Since(returned, _) = self.presence else { return };
        let is_awaited =
            |it: &Transfer| it.is_live() && it.label().is_block() && it.fetcher().is_some();
        let awaited = || self.memory.iter().filter(|it| is_awaited(it));
        let newest = awaited().map(|it| it.id().slot).max().unwrap_or(0);
        let missing: f64 = awaited().map(|it| it.inflow().missing).sum();
        if missing > env.peers.capacity.downlink() * usual_delay(env).as_secs_f64() {
            // A block of the slot in which the node returned was missed unless its lanes bring it.
            let is_missed = |it: &Transfer| {
                let is_by_name = it.fetcher().is_some_and(|it| !it.follows_lanes());
                it.id().slot < newest.min(returned.saturating_add(is_by_name.into()))
            };
            self.memory.change_where(
                |it| is_awaited(it) && is_missed(it),
                |it| it.retire_as_missed(cx, env),
            );
        }
    }

    /// Stops the slices of the blocks that are fetched as old ones. Those slices would bring the same bytes again,
    /// and ahead of every new block.
    pub(super) fn stop_old_slices(&mut self, cx: &mut Cx, env: &Env) {
        let old = self.memory.iter().filter(|it| !it.is_live() && it.fetcher().is_some());
        let turns = Vec::from_iter(old.map(|it| it.id().same_turn()));
        let is_old_slice = |it: &Transfer| {
            it.label().is_slice()
                && it.fetcher().is_some()
                && turns.iter().any(|turn| turn.contains(&it.id()))
        };
        self.memory.change_where(is_old_slice, |it| it.stop_fetching(cx, env));
    }
}
