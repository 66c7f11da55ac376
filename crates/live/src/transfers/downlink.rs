//! How the transfers that this node is receiving share its downlink.
//!
//! Their senders serve them in the [`scheduler`](super::scheduler)'s order. A live transfer that is slow because
//! others go first is nobody's fault.
//!
//! Old blocks get what the live ones leave, by one [`budget`](super::budget). They pause for a live block that needs the
//! whole link for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::{Layout, PACKET_CHUNK_BYTES, Root};

use super::backstop::{PROBING_GAIN, is_clear};
use super::budget::Rates;
use super::env::Env;
use super::fetcher::{Fetcher, Window};
use super::inflow::{Inflow, trickle};
use super::memory::Memory;
use super::scheduler::{DEADLINE, pace};
use super::seeder::chunk_cost;
use super::transfer::Transfer;
use super::{FLOWING, MAX_OPEN_REQUESTS, Transfers};
use crate::catalog::Meaning;
use crate::cx::Cx;
use crate::signal::{Alias, Demand, Signal};
use crate::timing::OVERDUE;
use crate::tunable::{millis, tunable};
use crate::wire::PieceId;
use crate::{IndexSet, PeerId, Time, bounded};

tunable! {
    /// While live blocks flow, the bucket fills at this share of the downlink.
    fill = 0.92;
    /// It leaves live blocks this many times the rate of their new chunks, since some chunks come twice.
    live_margin = 1.1;
    /// A live block that will be in after this long leaves its rate already. A request takes as long to be answered.
    lead_ms = 50.0, at least 1.0;
    /// In grants, live transfers are left this many times what they use, so that they can speed up, and meet no queue.
    headroom = 1.5;
    /// Beside short live blocks, old ones are granted this share of the downlink at least. The bucket bounds their rate.
    least_grant = 0.4;
    /// Fewer old chunks are asked for if they wait longer in front of the downlink. Grants aim at a
    /// shorter queue, so this acts only if they have failed.
    old_delay_ms = 90.0, at least 1.0;
    /// Overdue blocks have this share of the downlink, whatever live blocks take.
    least_share = 0.08;
    /// They have up to this share as far as live blocks that really arrive leave it. So decoys cannot take it.
    usual_share = 0.25;
    /// A block is queued while those before it take this share of the slowest link.
    queued_share = 0.5;
    /// A live block can be [stranded](Transfers::is_stranded) from this age on. Its proposer's cap has ended by then, and no lower age was quicker.
    stranded_ms = 6000.0;
}

/// A share for what was asked for ends after this long, unless a tick renews it.
pub(super) const REQUEST_LIFE: Duration = Duration::from_millis(80);
/// Under load an earlier block may hold one up for this long however slowly it comes: half of the promised 12 s.
const LOADED_PATIENCE: Duration = Duration::from_secs(6);
/// On a full downlink only the first so many transfers seek other sources. Their questions would fill a thin link.
const MAX_SEEKERS: usize = 3;
/// A late block that gains nothing for this long is not queued, unless one that came before it gains.
const STARVED_AFTER: Duration = Duration::from_secs(1);
/// The most that a backlog adds to timers. Liars' blocks can feign one.
const MAX_LAG: Duration = Duration::from_secs(3);
/// If the window has room for this long, no further fetch is waiting for it: one starts in two ticks.
const WINDOW_IDLE: Duration = Duration::from_millis(75);

impl Transfers {
    /// The rate of live blocks from which others queue behind them, in bytes a second.
    pub(super) fn busy_rate(&self, env: &Env) -> f64 {
        self.tuning.downlink.queued_share * env.peers.capacity.downlink().min(pace(env))
    }

    /// Measures the live transfers, and gives those that are held up by the ones before them. Such a transfer
    /// must seek no other sources, which would not know to wait.
    fn review_queue(&mut self, now: Time, env: &Env) -> IndexSet {
        let order = self.order(now, env);
        let downlink = env.peers.capacity.downlink();
        let full = self.busy_rate(env);
        let lag =
            if env.overlays.is_overloaded(now) { MAX_LAG } else { self.lag(env).min(MAX_LAG) };
        // The lag of a shortage of CPU ends with it. What its senders have kept back then comes at once, or never.
        let since_return = env.peers.capacity.since_cpu_returned(now);
        let has_cpu_returned = since_return.is_some();
        let (overdue, starved_after) =
            if has_cpu_returned { (DEADLINE / 2, FLOWING) } else { (OVERDUE, STARVED_AFTER) };
        let backlog = self.shares.backlog(now).min(OVERDUE);
        let live = self.memory.iter_mut().filter(|it| it.is_live());
        let mut queue = Vec::from_iter(live.filter(|it| it.fetcher().is_some() || it.is_own()));
        queue.sort_by_key(|transfer| order.deadline(transfer));
        let (mut held_up, mut rate, mut latest_rate) = (IndexSet::EMPTY, 0.0, 0.0);
        let (mut newest, mut coming_slices) = (0, Vec::new());
        let (mut oldest_gaining, mut by_name) = (Duration::ZERO, 0);
        let (is_full, mut seekers) = (!is_clear(&env.peers.capacity), 0);
        for transfer in queue {
            transfer.measure_inflow(now);
            // Later blocks may never stop passing it, and its lanes may have nothing more to send.
            let (age, idle) = (transfer.age(now), transfer.inflow().idle());
            let is_starved = age > overdue.max(oldest_gaining) && idle > starved_after;
            let lag = if is_starved && has_cpu_returned { Duration::ZERO } else { lag };
            transfer.set_lag(lag.max(order.debt(transfer).min(backlog)));
            if is_starved && since_return.is_some_and(|it| it.min(idle) > 2 * FLOWING) {
                transfer.check_for_stall(now);
            }
            if idle <= starved_after && !(has_cpu_returned && transfer.is_own()) {
                oldest_gaining = oldest_gaining.max(age + FLOWING);
            }
            if latest_rate > full && !is_starved {
                transfer.on_queued(now);
            }
            let is_out_of_turn = !(newest..=env.peers.members.slot()).contains(&transfer.id().slot);
            newest = newest.max(transfer.id().slot);
            // A liar's block that trickles may hold the next one up for only so long.
            let patience = if transfer.awaits_quota() { LOADED_PATIENCE } else { DEADLINE / 2 };
            let least = match transfer.age(now) < patience || is_out_of_turn {
                true => trickle(transfer.held().layout().block_bytes() as f64, downlink),
                false => full / 2.0,
            };
            // Parity for slices that are only queued would bring their bytes twice.
            let stream = (transfer.id().slot, transfer.proposer());
            let awaits_slices = transfer.label().is_block() && coming_slices.contains(&stream);
            seekers += usize::from(!transfer.is_own());
            let has_no_room = (rate > least && !is_starved) || (is_full && seekers > MAX_SEEKERS);
            // Holders drop further requests. And to pause one of these would call off what it has just asked for.
            let is_by_name = transfer.fetcher().is_some_and(|it| !it.follows_lanes());
            by_name += usize::from(is_by_name);
            let has_no_room = if has_cpu_returned && is_by_name {
                by_name >= MAX_OPEN_REQUESTS
            } else {
                has_no_room
            };
            if (has_no_room || awaits_slices) && !transfer.is_own() {
                held_up.insert(transfer.alias().into());
            }
            if transfer.label().is_items() && transfer.inflow().is_coming(downlink) {
                coming_slices.push(stream);
            }
            rate += transfer.inflow().rate;
            latest_rate += transfer.inflow().latest_rate;
        }
        held_up
    }

    /// The rate at which old blocks try the downlink. Loss can leave the estimate far too low, and only more traffic
    /// corrects it. So a clear link that has been faster is tried above its estimate, unless live blocks load it.
    fn tried_downlink(&self, now: Time, env: &Env) -> f64 {
        let capacity = &env.peers.capacity;
        let gain = if is_clear(capacity) && !self.is_loaded(now, env) { PROBING_GAIN } else { 1.0 };
        bounded(capacity.best_downlink(), capacity.downlink(), gain * capacity.downlink())
    }

    /// Notes which of the overdue blocks are scarce.
    pub fn review_scarce(&mut self, is_scarce: impl Fn(Root) -> bool) {
        let overdue = self.memory.iter().filter(|it| it.is_overdue()).map(|it| it.id().root);
        self.scarce = overdue.filter(|&root| is_scarce(root)).collect();
    }

    /// Fills the bucket. Gives the share of the downlink that old blocks' holders are granted, or `None` while
    /// live blocks need it all.
    pub(super) fn spare_share(&mut self, now: Time, env: &Env) -> Option<f64> {
        let (capacity, tuning) = (&env.peers.capacity, self.tuning.downlink);
        let downlink = capacity.downlink();
        let inflows = || self.memory.iter().map(Transfer::inflow);
        let need: f64 = inflows().filter(|it| it.is_coming(downlink)).map(|it| it.missing).sum();
        let rate: f64 = inflows().map(|it| it.rate).sum();
        let on_wire = |figure: fn(Inflow) -> f64| {
            let receiving = self.memory.iter().filter(|it| it.fetcher().is_some());
            receiving.map(|it| wire_cost(it.held().layout()) * figure(it.inflow())).sum::<f64>()
        };
        let last_rate = on_wire(|it| it.missing) / millis(tuning.lead_ms).as_secs_f64();
        let live =
            self.is_flowing(now).then(|| last_rate.min(tuning.live_margin * on_wire(|it| it.rate)));
        let link = tuning.fill * self.tried_downlink(now, env);
        let least = self.least_rate(now, env);
        let rates = Rates { link, live, least, has_queue: !is_clear(capacity) };
        self.budget.refill(now, rates, capacity.received_bytes());
        let spare = 1.0 - tuning.headroom * rate / downlink;
        let is_long = need > downlink * millis(self.tuning.fetcher.window_ms).as_secs_f64();
        match is_long {
            true => Some(spare).filter(|&it| it > 0.0),
            false => Some(spare.max(tuning.least_grant)),
        }
    }

    /// Runs each transfer's timers, with the part of the downlink that it may ask for. Old blocks for
    /// custody wait for those that clients want.
    pub(super) fn share_downlink(
        &mut self,
        cx: &mut Cx,
        is_requested: impl Fn(Root) -> bool,
        env: &Env,
    ) {
        let now = cx.now;
        let downlink = env.peers.capacity.downlink();
        self.stop_old_slices(cx, env);
        let mut held_up = self.review_queue(now, env);
        let order = self.order(now, env);
        let tunings = (self.tuning.horizon, self.tuning.scheduler);
        for alias in self.horizon.review(cx, &self.memory, order, tunings, env) {
            held_up.insert(alias.into());
        }
        for transfer in self.memory.iter().filter(|it| self.is_stranded(now, it, env)) {
            held_up.remove(transfer.alias().into());
        }
        let spare = self.spare_share(now, env);
        let (is_paused, spare) = (spare.is_none(), spare.unwrap_or(0.0));
        // A queue that live blocks have made is no reason to be slow after them.
        let is_ours = spare > 0.5 && self.is_fetching_old();
        let delay = if is_ours { env.peers.capacity.downlink_delay() } else { Duration::ZERO };
        self.ledbat.update(now, delay);
        let last = Vec::from_iter(
            self.memory
                .iter()
                .filter(|t| t.goes_last(self.scarce.contains(&t.id().root), env))
                .map(Transfer::alias),
        );
        // A fetch has no request open for a moment after each batch, and while it waits for the budget.
        let is_asking = |t: &Transfer| {
            t.fetcher().is_some_and(|f| {
                f.requests().next().is_some()
                    || (t.held().count() > 0 && now - t.gained_at().min(t.used_at()) < WINDOW_IDLE)
            })
        };
        let is_awaited = |t: &&Transfer| !t.is_live() && is_asking(t) && is_requested(t.id().root);
        let are_passed = self.memory.iter().filter(is_awaited).any(|t| !last.contains(&t.alias()));
        let passed = if are_passed { &last[..] } else { &[] };
        let is_rationed = self.budget.is_full() || !self.may_have_decoys(now, env);
        // Old blocks that have had their least rate in advance call off their requests for a live one that needs the link.
        let calls_off = self.budget.calls_off(is_paused && is_rationed);
        for transfer in self.memory.iter_mut() {
            transfer.give_way(
                now,
                passed.contains(&transfer.alias()) || (calls_off && !transfer.is_live()),
            );
        }
        let overdue_rate = self.overdue_rate(now, spare, env);
        let spare = spare * self.ledbat.share() * self.tried_downlink(now, env) / downlink;
        let window_s = millis(self.tuning.fetcher.window_ms).as_secs_f64();
        let full = downlink * window_s;
        let old_bytes = (spare * full).max(overdue_rate * window_s) as usize;
        let mut starved = self.longest_overdue(now, &last);
        // The budget does not limit live blocks, so they need no turn at its least rate.
        let waiting = self.kept_from_least_rate(&starved);
        let live = self.memory.iter().filter(|t| t.is_live() && t.is_overdue());
        starved.extend(live.map(Transfer::alias));
        let starved_part = old_bytes / starved.len().max(1);
        let fetchers = self.memory.iter().filter_map(Transfer::fetcher);
        let slow: IndexSet = fetchers.flat_map(Fetcher::slow_holders).map(|peer| peer.0).collect();
        let full_window = Window {
            bytes: full as usize,
            is_yielding: false,
            may_hedge: true,
            slow: &slow,
            tokens: f64::INFINITY,
        };
        let mut live_window = Window { ..full_window };
        let mut old_window = Window {
            bytes: old_bytes,
            is_yielding: self.is_flowing(now),
            may_hedge: now - self.window_full_at >= WINDOW_IDLE,
            ..full_window
        };
        let clients_wait = self.memory.iter().any(|t| is_awaited(&t));
        let is_yielding = old_window.is_yielding;
        let later = [self.line.back(), last.clone()].concat();
        let turn_of = |alias| match starved.contains(&alias) {
            true => WindowTurn::Starved,
            false if later.contains(&alias) => WindowTurn::Last,
            false => WindowTurn::Usual,
        };
        let positions = self.line.positions(&self.memory);
        for turn in [WindowTurn::Starved, WindowTurn::Usual, WindowTurn::Last] {
            for &position in &positions {
                let transfer = self.memory.at_mut(position);
                let alias = transfer.alias();
                if turn_of(alias) != turn {
                    continue;
                }
                let window = match transfer.is_live() {
                    false if transfer.has_backstop() => Some(&mut old_window),
                    false if clients_wait && !is_requested(transfer.id().root) => None,
                    false if passed.contains(&alias) => None,
                    false => (!is_paused).then_some(&mut old_window),
                    _ if held_up.contains(alias.into()) => {
                        transfer.on_held_up(now);
                        None
                    }
                    _ => Some(&mut live_window),
                };
                // One that has been overdue longest has its part of the window, whatever goes before it.
                let least = (turn == WindowTurn::Starved && transfer.has_backstop())
                    .then_some(starved_part);
                let mut none = Window { bytes: 0, is_yielding, ..full_window };
                let Some(usual) = window.or(least.map(|_| &mut none)) else {
                    if transfer.fetcher().is_some() {
                        cx.records.on_held_up(now, transfer.id());
                    }
                    transfer.tick(cx, None, env);
                    continue;
                };
                let is_served = !waiting.contains(&alias);
                let tokens = match transfer.has_backstop() {
                    _ if transfer.is_live() => f64::INFINITY,
                    true if !is_rationed => f64::INFINITY,
                    is_overdue => self.budget.tokens(is_overdue && is_served),
                };
                let bytes = if tokens > 0.0 { usual.bytes.max(least.unwrap_or(0)) } else { 0 };
                let mut own = Window { bytes, tokens, ..*usual };
                transfer.tick(cx, Some(&mut own), env);
                usual.bytes = usual.bytes.saturating_sub(bytes - own.bytes);
                if tokens.is_finite() {
                    self.budget
                        .on_asked(wire_cost(transfer.held().layout()) * (tokens - own.tokens));
                }
            }
            if turn == WindowTurn::Starved {
                // Those may all be decoys, so they take from the budget, and not from the others' window.
                old_window.bytes = old_bytes;
            } else if turn == WindowTurn::Usual {
                let has_tokens = |is_overdue| self.budget.tokens(is_overdue) > 0.0;
                // A downlink that leaves out blocks would otherwise spread its least rate over them all, and finish none.
                let has_place = !self.is_leaving_out() || self.line.front(&self.memory).count() < 2;
                let is_free = has_place && old_window.bytes >= old_bytes / 4;
                self.room = match is_free && !self.is_overbooked(now, old_bytes, &later) {
                    true if has_tokens(false)
                        && !is_paused
                        && old_window.bytes >= PACKET_CHUNK_BYTES =>
                    {
                        Room::ForAny
                    }
                    true if has_tokens(true) || !is_rationed => Room::ForOverdue,
                    _ => Room::None,
                };
            }
        }
        if self.room < Room::ForAny {
            self.window_full_at = now;
        }
        grant_requests(cx, &self.memory, spare, overdue_rate / downlink, env);
    }
}

/// The wire bytes for each byte of such a block. Proofs take more of a short one.
pub(super) fn wire_cost(layout: Layout) -> f64 {
    chunk_cost(layout) / layout.chunk_bytes() as f64
}

/// Which further old block could be fetched without slowing those under way, or a live one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Room {
    None,
    ForOverdue,
    ForAny,
}

/// The order in which fetches take from the window.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WindowTurn {
    /// Those that have been overdue longest, each with an equal part.
    Starved,
    Usual,
    /// Those that keep no other block from starting.
    Last,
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
        self.memory.iter().rev().find(|transfer| transfer.fetcher().is_some()).map(Transfer::alias)
    }
}

impl Transfer {
    /// Whether it has only what others leave of the windows, and keeps none from starting. That is a block which
    /// is carried for a peer, and an old one that `is_scarce`, or of which too little is on offer.
    fn goes_last(&self, is_scarce: bool, env: &Env) -> bool {
        let is_short = || {
            let lookup = env.holders.get(self.id().root);
            let mut chunks = lookup.map(|it| it.offered().clone()).unwrap_or_default();
            chunks.add_all(self.held().chunks());
            chunks.len() < self.held().layout().k()
        };
        self.borrower().is_some()
            || (!self.is_live()
                && self.is_overdue()
                && self.has_read()
                && (is_scarce || is_short()))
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
