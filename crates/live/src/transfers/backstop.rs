//! The backstop: what a block is given once a client has waited too long for it.
//!
//! Hold-ups, the share that live blocks leave, the queue's feedback and the estimate of the downlink all
//! protect the live block, and each could starve a wanted one for ever. None has a say here. An *overdue*
//! block is asked for by name, at no less than a least rate, and keeps what it has gained. If it is still
//! starved, its fetcher begins a rescue.
//!
//! That rate is owed over seconds, and not at every instant. Old blocks that have had it in advance *give way*
//! to a live block that needs the link, each for a short time. So the backstop can be put off, but not vetoed.
//! The advance may be a decoy's, so it counts only as far as pauses of the live blocks could have brought it.

use std::time::Duration;

use swell_codec::Root;

use super::Transfers;
use super::env::Env;
use super::fetcher::Fetcher;
use super::scheduler::{DEADLINE, Tier};
use super::transfer::Transfer;
use crate::Time;
use crate::cx::Cx;
use crate::signal::Alias;

/// A block is overdue when a client has waited this long for it, and it has been live for no less.
/// That is past its deadline under attack.
pub(crate) const OVERDUE: Duration = Duration::from_secs(3);
/// Overdue blocks are asked for fast enough to be in after this long, if the downlink allows.
const TIME_LEFT_S: f64 = 3.0;
/// They have this share of the downlink, whatever live blocks take.
const LEAST_SHARE: f64 = 0.25;
/// While nothing queues or is dropped in front of the downlink, they may have this many times what it is
/// believed to have to spare. What then arrives corrects an estimate that is too low.
const PROBING_GAIN: f64 = 2.0;
const NO_QUEUE: Duration = Duration::from_millis(25);
/// In bytes a second, whatever is believed. It brings one batch in each window.
const LEAST_RATE: f64 = 64e3;
/// So many old blocks may step aside. If all could, a backlog on a slow link would be fetched all at once.
const MAX_ASIDE: usize = 4;
/// A live block needs the link if its bytes take this long there. A shorter one has time to share it.
const NEEDS_LINK_S: f64 = 0.5;
/// Live blocks pause while they leave old ones more than this share of the downlink.
const PAUSE_SHARE: f64 = 0.5;

/// What the old blocks that clients wait for have had beyond their least share.
#[derive(Default)]
pub(super) struct Advance {
    /// For how long that stands in for the share. It is a live block's deadline at most.
    seconds: f64,
    /// The same for the pauses of live blocks, each of which has left them the whole link. Only giving way spends it.
    paused_s: f64,
    counted_at: Time,
    /// Whether they are giving way.
    is_drawn_on: bool,
}

impl Transfer {
    /// Whether it is overdue, and is not giving way.
    pub(super) fn has_backstop(&self) -> bool {
        self.fetcher().is_some_and(Fetcher::has_backstop)
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.fetcher().is_some_and(Fetcher::is_overdue)
    }
}

impl Transfers {
    /// Notes which fetches are overdue, given the roots that are. A live one leaves its lanes, unless
    /// they will bring it in time or nothing could be much faster.
    pub fn review_overdue(&mut self, cx: &mut Cx, is_overdue: impl Fn(Root) -> bool, env: &Env) {
        let downlink = env.peers.capacity.downlink();
        for transfer in self.memory.iter_mut().filter(|t| t.label().is_block()) {
            let has_had_time = !transfer.is_live() || transfer.age(cx.now) >= OVERDUE;
            let is_overdue = has_had_time && is_overdue(transfer.id().root);
            let inflow = transfer.inflow();
            let least = (inflow.missing / TIME_LEFT_S).min(LEAST_RATE.max(downlink / 2.0));
            transfer.set_overdue(cx, is_overdue, inflow.rate < least);
        }
    }

    /// Has old overdue blocks give way to a live one that can still be on time, as far as they are in advance.
    /// Those that cannot finish give way likewise if they are `passed` by one that can.
    pub(super) fn give_way(
        &mut self,
        now: Time,
        is_requested: impl Fn(Root) -> bool,
        passed: &[Alias],
        (downlink, spare): (f64, f64),
    ) {
        let is_needed = self.memory.iter().any(|t| {
            let is_long = t.held().layout().block_bytes() as f64 > NEEDS_LINK_S * downlink;
            t.tier() == Tier::Live && t.fetcher().is_some() && t.age(now) < DEADLINE && is_long
        });
        let mut bytes = 0;
        for transfer in self.memory.iter_mut() {
            let gained = transfer.take_gained_bytes();
            if !transfer.is_live() && is_requested(transfer.id().root) {
                bytes += gained;
            }
        }
        let (advance, most) = (&mut self.advance, DEADLINE.as_secs_f64());
        let elapsed_s = (now - std::mem::replace(&mut advance.counted_at, now)).as_secs_f64();
        let earned_s = bytes as f64 / (LEAST_SHARE * downlink);
        advance.seconds = (advance.seconds + earned_s - elapsed_s).clamp(0.0, most);
        if advance.is_drawn_on {
            advance.paused_s -= elapsed_s;
        } else if spare > PAUSE_SHARE {
            advance.paused_s += elapsed_s / LEAST_SHARE;
        }
        advance.paused_s = advance.paused_s.clamp(0.0, most);
        // Giving way calls off all requests, which is not worth it for a moment.
        let least = if advance.is_drawn_on { 0.0 } else { most / 2.0 };
        advance.is_drawn_on = is_needed && advance.seconds.min(advance.paused_s) > least;
        for transfer in self.memory.iter_mut() {
            let is_passed = passed.contains(&transfer.alias());
            transfer.give_way(now, is_passed || (advance.is_drawn_on && !transfer.is_live()));
        }
    }

    /// Whether one more overdue block could be fetched without slowing those under way.
    pub fn has_window_for_overdue(&self) -> bool {
        self.has_overdue_window && !self.advance.is_drawn_on
    }

    /// The overdue blocks that share a window of their own in equal parts: the live ones, and old ones that
    /// have had their time. The others take theirs in order, and a liar's decoy would use it up for long.
    pub(super) fn overdue_aside(&self, now: Time, last: &[Alias]) -> Vec<Alias> {
        let has_had_time = |transfer: &&Transfer| {
            let since = transfer.fetcher().and_then(Fetcher::overdue_since);
            since.is_some_and(|since| (now - since).as_secs_f64() >= TIME_LEFT_S)
        };
        let live = self.memory.iter().filter(|t| t.is_live() && t.is_overdue());
        let old =
            self.memory.iter().filter(|t| !t.is_live() && t.has_backstop()).filter(has_had_time);
        let old = old.filter(|t| !last.contains(&t.alias()));
        live.chain(old.take(MAX_ASIDE)).map(Transfer::alias).collect()
    }

    /// The least rate of all overdue blocks together, where live ones leave the `spare` share of the downlink.
    pub(super) fn overdue_rate(&self, spare: f64, env: &Env) -> f64 {
        let capacity = &env.peers.capacity;
        let overdue = self.memory.iter().filter(|transfer| transfer.has_backstop());
        let bytes: u64 = overdue.map(|transfer| transfer.held().layout().block_bytes()).sum();
        let is_clear = capacity.downlink_delay() < NO_QUEUE && !capacity.is_downlink_full();
        let share = LEAST_SHARE.max(if is_clear { PROBING_GAIN * spare } else { spare / 2.0 });
        (bytes as f64 / TIME_LEFT_S).min(share * capacity.downlink()).max(LEAST_RATE)
    }
}
