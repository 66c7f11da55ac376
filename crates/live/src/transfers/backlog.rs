//! This node's backlog: how long its downlink needs for the live blocks that are queued for it.
//!
//! Peers add these up to [advise](crate::overlay::Advice) their chains. A header costs a liar nothing, so the bytes that are
//! missing count only as far as real blocks have lately waited. As in CoDel that is the least delay of several, since a
//! liar can make its own block slow.

use std::time::Duration;

use super::quota::WIRE_COST;
use super::transfer::Transfer;
use super::{Env, Transfers};

/// A block that comes within this long, or within its slot, has met no backlog.
const USUAL_DELAY: Duration = Duration::from_millis(500);
/// A growing backlog is up to this many times the delay of the blocks that have just come.
const GROWTH: u32 = 2;

/// The time from header to verdict of the last live blocks.
#[derive(Default)]
pub(super) struct Delays([Duration; 3]);

impl Delays {
    pub fn add(&mut self, delay: Duration) {
        self.0.rotate_right(1);
        self.0[0] = delay;
    }
}

impl Transfers {
    /// How much longer than usual the last live blocks have taken. Timers that look for faults wait for that as well.
    pub(super) fn lag(&self, env: &Env) -> Duration {
        self.delays.0.into_iter().min().unwrap_or_default().saturating_sub(usual_delay(env))
    }

    pub fn backlog(&self, env: &Env) -> Duration {
        let downlink = env.peers.capacity.downlink();
        let coming = self.memory.iter().map(Transfer::inflow).filter(|it| it.is_coming(downlink));
        let bytes = WIRE_COST * coming.map(|it| it.missing).sum::<f64>();
        let rate = downlink
            .min(env.overlays.of(env.peers.members.current_epoch()).contacts().cost().mean_uplink);
        let (needs, lag) = (Duration::from_secs_f64(bytes / rate.max(1.0)), self.lag(env));
        // Full links carry less than their rates, which shows in the delay.
        let backlog = needs.saturating_sub(usual_delay(env));
        backlog.max(lag.min(GROWTH * backlog)).min(GROWTH * lag)
    }
}

fn usual_delay(env: &Env) -> Duration {
    USUAL_DELAY.max(env.peers.members.slot_duration())
}
