//! How the transfers that this node is receiving share its downlink.
//!
//! Their senders serve them in the [`scheduler`](super::scheduler)'s order. This module measures what
//! each brings, and draws two conclusions. A live transfer that is slow because others go first is
//! nobody's fault. And old blocks may have what the live ones leave: a fast node that waits for a slow
//! proposer has most of its downlink to spare, and a slow node has none.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;

use super::env::Env;
use super::fetcher::{Fetcher, Window};
use super::memory::Memory;
use super::scheduler::{DEADLINE, Order, Tier};
use super::transfer::Transfer;
use super::verified::Verified;
use super::{FLOWING, Transfers};
use crate::catalog::Meaning;
use crate::cx::Cx;
use crate::router::TICK;
use crate::signal::{Alias, Demand, Signal};
use crate::tunable::millis;
use crate::wire::PieceId;
use crate::{IndexSet, PeerId, Time};

/// A share for what was asked for ends after this long, unless a tick renews it.
pub(super) const REQUEST_LIFE: Duration = Duration::from_millis(80);
/// Live transfers are left this many times what they use, so that they can speed up, and meet no queue.
const HEADROOM: f64 = 1.5;
/// Their rate is averaged over about this long, which is the time that a grant takes to act.
const AVERAGING_S: f64 = 0.2;
/// Traffic of less than this share of what brings a block by its deadline is too thin to matter.
const TRICKLE: f64 = 0.25;
/// If the window has room for this long, no further fetch is waiting for it: one starts in two ticks.
const WINDOW_IDLE: Duration = Duration::from_millis(75);

impl Transfers {
    /// Runs each transfer's timers, with the part of the downlink that it may ask for. Old blocks for
    /// custody wait for those that clients want.
    pub(super) fn share_downlink(
        &mut self,
        cx: &mut Cx,
        is_requested: impl Fn(Root) -> bool,
        env: &Env,
    ) {
        let now = cx.now;
        self.memory.iter_mut().for_each(|transfer| transfer.measure_inflow(now));
        let downlink = env.peers.capacity.downlink();
        let order = Order { now, slot: env.peers.members.slot() };
        let live = self.memory.iter().filter(|t| t.is_live() && t.fetcher().is_some());
        let is_behind = |t: &&Transfer| is_held_up(t, &self.memory, order, downlink);
        let mut held_up =
            self.reservations.review(cx, &self.memory, order, self.tuning.scheduler, env);
        held_up.extend(live.filter(is_behind).map(Transfer::alias));
        let spare = spare_share(&self.memory, downlink);
        // A queue that live blocks have made is no reason to be slow after them.
        let is_ours = spare > 0.5 && self.is_fetching_old();
        let delay = if is_ours { env.peers.capacity.downlink_delay() } else { Duration::ZERO };
        self.ledbat.update(now, delay);
        let last =
            Vec::from_iter(self.memory.iter().filter(|t| t.goes_last(env)).map(Transfer::alias));
        let is_asking = |t: &Transfer| t.fetcher().is_some_and(|f| f.requests().next().is_some());
        let is_awaited = |t: &&Transfer| !t.is_live() && is_asking(t) && is_requested(t.id().root);
        let are_passed = self.memory.iter().filter(is_awaited).any(|t| !last.contains(&t.alias()));
        let passed = if are_passed { &last[..] } else { &[] };
        self.give_way(now, &is_requested, passed, (downlink, spare));
        let overdue_rate = self.overdue_rate(spare, env);
        let spare = spare * self.ledbat.share();
        let window_s = millis(self.tuning.fetcher.window_ms).as_secs_f64();
        let full = downlink * window_s;
        let mut overdue_bytes = (overdue_rate * window_s) as usize;
        let aside = self.overdue_aside(now, &last);
        let aside_part = overdue_bytes / aside.len().max(1);
        let fetchers = self.memory.iter().filter_map(Transfer::fetcher);
        let slow: IndexSet = fetchers.flat_map(Fetcher::slow_holders).map(|peer| peer.0).collect();
        let mut live_window =
            Window { bytes: full as usize, is_yielding: false, may_hedge: true, slow: &slow };
        let mut old_window = Window {
            bytes: (spare * full) as usize,
            is_yielding: self.is_flowing(now),
            may_hedge: now - self.window_full_at >= WINDOW_IDLE,
            slow: &slow,
        };
        let items_in_turn = self.items_in_turn(now);
        let clients_wait = self.memory.iter().any(|t| is_awaited(&t));
        let is_yielding = old_window.is_yielding;
        for is_last_turn in [false, true] {
            for transfer in self.memory.iter_mut() {
                let alias = transfer.alias();
                if last.contains(&alias) != is_last_turn {
                    continue;
                }
                let window = match transfer.tier() {
                    Tier::Old if clients_wait && !is_requested(transfer.id().root) => None,
                    Tier::Old if passed.contains(&alias) && !transfer.has_backstop() => None,
                    Tier::Old => (spare > 0.0).then_some(&mut old_window),
                    Tier::Items => items_in_turn.contains(alias.into()).then_some(&mut live_window),
                    _ if held_up.contains(&alias) => {
                        transfer.on_held_up(now);
                        None
                    }
                    _ => Some(&mut live_window),
                };
                if transfer.has_backstop() {
                    // It has its usual window or the backstop's, whichever is larger, and takes from both.
                    let mut none = Window { bytes: 0, is_yielding, may_hedge: true, slow: &slow };
                    let usual = window.unwrap_or(&mut none);
                    let mut part = aside_part;
                    let least = if aside.contains(&alias) { &mut part } else { &mut overdue_bytes };
                    let bytes = usual.bytes.max(*least);
                    let mut own = Window { bytes, ..*usual };
                    transfer.tick(cx, Some(&mut own), env);
                    usual.bytes = usual.bytes.saturating_sub(bytes - own.bytes);
                    *least = least.saturating_sub(bytes - own.bytes);
                    continue;
                }
                if window.is_none() && transfer.fetcher().is_some() {
                    cx.records.on_held_up(now, transfer.id());
                }
                transfer.tick(cx, window, env);
            }
            if !is_last_turn {
                self.has_spare_window = old_window.bytes as f64 > spare * full / 4.0;
                self.has_overdue_window = overdue_bytes as f64 > overdue_rate * window_s / 4.0;
            }
        }
        if !self.has_spare_window {
            self.window_full_at = now;
        }
        grant_requests(cx, &self.memory, spare, overdue_rate / downlink, env);
    }
}

/// How a live transfer is coming in. It is all zero for any other, and for one that is in.
#[derive(Clone, Copy, Default)]
pub(super) struct Inflow {
    /// Bytes a second, on average and since the measurement before.
    pub rate: f64,
    latest_rate: f64,
    /// The bytes that it still needs.
    pub missing: f64,
    measured_at: Time,
    gained_at: Time,
    excused_until: Time,
}

impl Inflow {
    /// A new transfer is taken to come as fast as it can, until it is seen not to.
    pub fn new(now: Time, held: &Verified, downlink: f64) -> Self {
        let rate = downlink.min(held.layout().block_bytes() as f64 / AVERAGING_S);
        Self { rate, missing: missing(held), measured_at: now, gained_at: now, ..Self::default() }
    }

    /// It is slow because others go first.
    pub fn excuse(&mut self, now: Time) {
        self.excused_until = now + FLOWING;
    }

    pub fn measure(&mut self, now: Time, held: &Verified) {
        let elapsed_s = (now - std::mem::replace(&mut self.measured_at, now)).as_secs_f64();
        let bytes = (std::mem::replace(&mut self.missing, missing(held)) - self.missing).max(0.0);
        self.rate = (self.rate * AVERAGING_S + bytes) / (AVERAGING_S + elapsed_s);
        self.latest_rate = bytes / elapsed_s.max(TICK.as_secs_f64());
        if bytes > 0.0 {
            self.gained_at = now;
        } else if now - self.gained_at >= FLOWING {
            self.rate = 0.0;
        }
    }

    /// Whether it brings more than a trickle, or has just been waiting its turn.
    pub fn is_coming(&self, downlink: f64) -> bool {
        self.rate > trickle(self.missing, downlink) || self.measured_at < self.excused_until
    }

    /// Whether it will be in so soon, if it goes on as at this moment.
    pub fn ends_within(&self, span: Duration) -> bool {
        self.missing <= self.latest_rate * span.as_secs_f64()
    }
}

fn missing(held: &Verified) -> f64 {
    f64::from(held.layout().k().saturating_sub(held.count())) * held.layout().chunk_bytes() as f64
}

/// The rate that is too thin to matter to so many bytes, or to the `downlink`.
fn trickle(bytes: f64, downlink: f64) -> f64 {
    TRICKLE * downlink.min(bytes / DEADLINE.as_secs_f64())
}

/// Who answers for a piece that was of no use.
impl Transfers {
    /// Whether a piece is of a block that has only just ended here, which its sender cannot have heard.
    pub fn is_trailing(&self, now: Time, meaning: Meaning) -> bool {
        let has_ended = |t: &Transfer| t.fetcher().is_none() && now - t.gained_at() < 2 * FLOWING;
        matches!(meaning, Meaning::Block(a) if self.memory.by_alias(a).is_some_and(has_ended))
    }

    /// Our alias for some block that is being fetched.
    pub fn any_fetched(&self) -> Option<Alias> {
        self.memory.iter().find(|transfer| transfer.fetcher().is_some()).map(Transfer::alias)
    }
}

impl Transfer {
    /// Whether it has only what others leave of the windows, and keeps none from starting. That is a block which
    /// is carried for a peer, and an old one of which too little is on offer.
    fn goes_last(&self, env: &Env) -> bool {
        let is_short = || {
            let lookup = env.holders.get(self.id().root);
            let mut chunks = lookup.map(|it| it.offered().clone()).unwrap_or_default();
            chunks.add_all(self.held().chunks());
            chunks.len() < self.held().layout().k()
        };
        self.borrower().is_some()
            || (!self.is_live() && self.is_overdue() && self.has_read() && is_short())
    }

    /// Whether this group is awaited from a member of another lane than this node's.
    pub(super) fn is_relayed(&self, group: u16, env: &Env) -> bool {
        let epoch = self.epoch().filter(|_| self.fetcher().is_some_and(Fetcher::follows_lanes));
        epoch.is_some_and(|epoch| {
            env.overlays.of(epoch).contacts().my_lane()
                != Some(epoch.lanes().lane_of_group(group.into()))
        })
    }

    /// While the lanes are the sources, only a lane's own members are wanted for it. Others could send its
    /// chunks just ahead of an honest provider, which would then be the one in debt.
    pub(super) fn is_wanted_of(&self, peer: PeerId, id: PieceId) -> bool {
        let epoch = self.epoch().filter(|_| self.fetcher().is_some_and(Fetcher::follows_lanes));
        epoch.zip(self.held().group_of(id)).is_none_or(|(epoch, group)| {
            let lanes = epoch.lanes();
            lanes.lane_of(peer) == Some(lanes.lane_of_group(group)) || self.is_proposer(peer)
        })
    }
}

/// Whether those that go before a live transfer bring enough to matter, to it or to the `downlink`.
/// It must then seek no other sources, which would not know to wait.
fn is_held_up(transfer: &Transfer, memory: &Memory, order: Order, downlink: f64) -> bool {
    let before = memory.iter().filter(|other| order.standing(other) < order.standing(transfer));
    let rate: f64 = before.map(|other| other.inflow().rate).sum();
    rate > trickle(transfer.held().layout().block_bytes() as f64, downlink)
}

/// The share of a `downlink` of this rate that old blocks may have.
pub(super) fn spare_share(memory: &Memory, downlink: f64) -> f64 {
    let used: f64 = memory.iter().map(|transfer| transfer.inflow().rate).sum();
    (1.0 - HEADROOM * used / downlink).max(0.0)
}

/// Divides the downlink among the holders that were asked by name, by how much each owes. Those of
/// old blocks divide only the `spare` share of it, and those of overdue ones the `overdue` share at least.
/// Members that were asked for a lane have shares of their own, and so has a proposer in a bypass.
fn grant_requests(cx: &mut Cx, memory: &Memory, spare: f64, overdue: f64, env: &Env) {
    let divide = |share_of: &dyn Fn(&Transfer) -> Option<f64>| {
        let mut shares: BTreeMap<PeerId, f64> = BTreeMap::new();
        let mut total = 0.0;
        for (transfer, share) in memory.iter().filter_map(|t| Some((t, share_of(t)?))) {
            let fetcher = transfer.fetcher().into_iter();
            for (peer, chunks) in fetcher.flat_map(|it| it.expected().chain(it.volunteers())) {
                let bytes = f64::from(chunks) * transfer.held().layout().chunk_bytes() as f64;
                *shares.entry(peer).or_default() += share * bytes;
                total += bytes;
            }
        }
        shares.values_mut().for_each(|bytes| *bytes /= total);
        shares
    };
    let mut shares = divide(&|transfer| Some(if transfer.is_live() { 1.0 } else { spare }));
    let lanes =
        memory.iter().filter_map(Transfer::fetcher).flat_map(|it| it.lane_shares(cx.now, env));
    for (peer, share) in lanes {
        let most = shares.entry(peer).or_default();
        *most = most.max(share);
    }
    for (peer, share) in shares {
        cx.raise(Signal::Grant(peer, Demand::Request(share, cx.now + REQUEST_LIFE)));
    }
    let mut shares = divide(&|transfer| transfer.has_backstop().then_some(overdue));
    for transfer in memory.iter() {
        if let Some((peer, chunks)) = transfer.fetcher().and_then(Fetcher::bypass_grant) {
            let rate = chunks * transfer.held().layout().chunk_bytes() as f64;
            let most = shares.entry(peer).or_default();
            *most = most.max(rate / env.peers.capacity.downlink_offer());
        }
    }
    for (peer, share) in shares {
        cx.raise(Signal::Grant(peer, Demand::Overdue(share, cx.now + REQUEST_LIFE)));
    }
}
