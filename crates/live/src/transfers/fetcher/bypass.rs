//! A way round the estimate of the downlink, for an overdue block that would miss its 12 s.
//!
//! If all who send are slow, or share a thin path, their queues pass for this node's own, and the fetch
//! fills what it takes for its link. The proposer is the holder that it has been sparing. So that is asked
//! for a short burst, outside the window and the estimate. If the burst comes clearly faster than the link
//! is believed to be, the proposer is asked for more, for as long as that holds and the others are too slow.
//!
//! Only the arrival of chunks counts, and they cannot come faster than the link. After the burst they must be new
//! and true. So nobody's word can start it or keep it going, and no other request waits for it.
//!
//! Every validator may need such a test, and a link that really is slow drops most of a burst. So there is none while
//! the proposer's messages wait in the same queue as the others' chunks, which a [`Sounding`] finds out. Bursts are
//! shorter on a slow link in a large roster, and one that was lost is not taken for one that was refused.
//! Loss can spoil so few. So a node that has known its link to be far faster has the usual bursts, and if those fail it spares no more.
//! Any other node does not count its first lost burst, once the sounding shows that the queue did not drop it.

use std::collections::VecDeque;
use std::time::Duration;

use tracing::debug;

use super::requests::SILENCE;
use super::sounding::Sounding;
use super::{Fetcher, Window, is_slow_for, peer_is_proposer};
use crate::capacity::Capacity;
use crate::cx::Cx;
use crate::egress::can_refer;
use crate::label::Label;
use crate::repair::Repair;
use crate::signal::Signal;
use crate::timing::OVERDUE;
use crate::transfers::env::Env;
use crate::transfers::verified::Verified;
use crate::wire::Message;
use crate::{BlockId, Confidence, IndexSet, PeerId, Time};

/// The pace of the fetch is checked this often.
const CHECK: Duration = Duration::from_millis(600);
/// A fetch needs a bypass if it would end after its client has waited this long, and not within 3 s.
const LATE: Duration = Duration::from_secs(11);
/// It needs none any more if the others would end it by then, or within a check.
const IN_TIME: Duration = Duration::from_secs(9);
/// A fetch that brings less than this share of the estimate is not held back by it, and has a rescue.
const LEAST_USE: f64 = 0.25;
/// A burst takes the link this long by its estimate, or has so many chunks if that is more. It is timed without its
/// last quarter, which may be waiting to be sent again, and on a slow link without half.
const BURST_S: f64 = 0.05;
const USUAL_BURST: u32 = 32;
/// It is granted so many times the estimate, and must come at half of that.
const BURST_GAIN: f64 = 3.0;
const BAR: f64 = BURST_GAIN / 2.0;
/// Loss can spoil a burst, or the proposer's cap. So more follow, until they add up to this part of the block.
/// On a slow link that is one part for each validator at most, and they are cut to make so many, but not below the least.
const BURSTS_PART: u32 = 24;
const BURSTS: u32 = 2;
const LEAST_BURST: u32 = 8;
/// A proposer drops requests in silence. It is asked again after this long and a round trip, and for so long.
const ASK_GAP: Duration = Duration::from_millis(200);
const MAX_WAIT: Duration = Duration::from_secs(6);
/// A packet that is overtaken seems lost, for about this long at most.
const REORDERING: Duration = Duration::from_millis(40);
/// It refuses while holders say that they reach this node, as those do that are not being asked. So every link
/// is asked for nothing this often, which is within what a holder takes for one fetch.
const REMINDER_GAP: Duration = Duration::from_secs(2);
/// After a burst its grant is so many times what it has delivered in this long, as in slow start.
const GAIN: f64 = 2.0;
const PERIOD: Duration = Duration::from_millis(200);
/// Once that grows by less than this, the gain only makes up for framing and a fifth lost. What a full link
/// drops is gone from the portion that the proposer allows.
const GROWTH: f64 = 1.2;
const STEADY_GAIN: f64 = 1.4;
/// No grant is more than brings the whole block in this long.
const LEAST_BLOCK_S: f64 = 1.5;
/// What is asked for lasts this long beyond a round trip, so that the proposer can read its disk ahead.
const AHEAD: Duration = Duration::from_millis(400);

/// What is kept of a fetch whose client has waited too long.
pub(super) struct Bypass {
    since: Time,
    /// When the pace was last checked, the count of chunks then, and how many have come from a draw since.
    checked: (Time, u32),
    drawn: u32,
    /// The chunks of all bursts so far, and whether they leave room for no other.
    risked: u32,
    is_spent: bool,
    /// What the first lost burst counts for in `risked`.
    first_lost: Option<u32>,
    remind_at: Time,
    sounding: Sounding,
    draw: Option<Draw>,
}

/// A burst, and what follows it. Rates are in chunks a second.
struct Draw {
    proposer: PeerId,
    /// What it must deliver, and what it is granted.
    bar: f64,
    grant: f64,
    /// What it delivered when that last grew, and when that was.
    grown: (f64, Time),
    /// The length of the burst, until that has come.
    burst: Option<u32>,
    /// Whether the link is believed to be slow for the block, and never to have been far faster.
    is_slow: bool,
    /// The proposer's packets that had come, and been lost, when it was last asked, and whether a Query has followed.
    packets: (i64, i64),
    is_queried: bool,
    /// Since when most of the burst has seemed lost.
    lost_at: Option<Time>,
    /// When its latest chunks came. They are fewer than it has.
    arrivals: VecDeque<Time>,
    /// Whether a live block flows, which is left half of what the proposer has delivered, and most of the estimate.
    is_yielding: bool,
    owed: IndexSet,
    asked_at: Time,
    /// When the burst's first chunk came or the period began, how many have come since, and when the last did.
    began_at: Option<Time>,
    count: u32,
    heard_at: Time,
    /// When it began, or last cleared the bar.
    shown_at: Time,
    /// How long the proposer's pauses have lasted since its burst.
    paused_for: Duration,
}

impl Bypass {
    pub fn new(now: Time, held: &Verified) -> Self {
        Self {
            since: now,
            checked: (now, held.count()),
            drawn: 0,
            risked: 0,
            is_spent: false,
            first_lost: None,
            remind_at: now,
            sounding: Sounding::new(now),
            draw: None,
        }
    }

    /// The peer that is drawn on.
    pub fn source(&self) -> Option<PeerId> {
        self.draw.as_ref().map(|draw| draw.proposer)
    }

    pub fn on_chunk(&mut self, now: Time, peer: PeerId) {
        let Some(draw) = self.draw.as_mut().filter(|draw| draw.proposer == peer) else { return };
        self.drawn += 1;
        draw.on_chunk(now);
    }

    /// On a slow link a burst is timed as it arrives. It loses proofs there, and chunks that wait for one are all checked at once.
    pub fn on_arrival(&mut self, now: Time, peer: PeerId) {
        if let Some(draw) = self.draw.as_mut().filter(|it| it.proposer == peer && it.is_slow) {
            draw.time_burst(now);
        }
    }
}

impl Draw {
    /// A proposer may serve a burst, and refuse the rest until it has heard that no holder will do. That says
    /// nothing about the link, and nor does an outage. So pauses are waited out, up to [`MAX_WAIT`] in all.
    fn is_paused(&self, now: Time) -> bool {
        let silence = now - self.heard_at;
        self.burst.is_none() && silence >= PERIOD && self.paused_for + silence < MAX_WAIT
    }

    fn on_chunk(&mut self, now: Time) {
        if self.is_paused(now) {
            self.paused_for += now - self.heard_at;
            (self.began_at, self.count, self.shown_at) = (Some(now), 0, now);
        }
        self.count += 1;
        self.heard_at = now;
        if !self.is_slow {
            self.time_burst(now);
        }
    }

    fn time_burst(&mut self, now: Time) {
        let Some(burst) = self.burst else { return };
        self.began_at.get_or_insert(now);
        // Chunks that were asked for in the usual way may come before it, so any such run will do.
        let run = if self.is_slow { burst / 2 } else { burst - burst / 4 };
        self.arrivals.push_back(now);
        if self.arrivals.len() > run as usize
            && let Some(first) = self.arrivals.pop_front()
            && f64::from(run) > self.bar * (now - first).as_secs_f64()
        {
            (self.burst, self.began_at, self.count, self.shown_at) = (None, Some(now), 0, now);
        }
    }

    /// Sets the grant, and says whether the proposer still shows the estimate to be wrong, or may yet.
    fn review(&mut self, now: Time, rtt: Duration, most: f64) -> bool {
        let Some(began_at) = self.began_at else { return now - self.shown_at < MAX_WAIT };
        if let Some(burst) = self.burst {
            let span = (now - began_at).saturating_sub(ASK_GAP + rtt);
            return span.as_secs_f64() * self.bar < f64::from(burst);
        }
        if now - began_at >= PERIOD {
            let rate = f64::from(std::mem::take(&mut self.count)) / (now - began_at).as_secs_f64();
            self.began_at = Some(now);
            if self.is_yielding {
                self.shown_at = self.heard_at;
            } else if rate > self.bar.min(most / GAIN) {
                if rate > GROWTH * self.grown.0 {
                    self.grown = (rate, now);
                }
                let gain = if now - self.grown.1 < PERIOD + rtt { GAIN } else { STEADY_GAIN };
                (self.grant, self.shown_at) = ((gain * rate).min(most), now);
            }
        }
        self.is_paused(now) || now - self.shown_at < SILENCE + 2 * rtt
    }

    fn rate(&self) -> f64 {
        // A policer lets a burst pass, so that alone shows too little to take from a live block.
        let spare = self.grown.0.max(self.bar / BAR / 2.0) / 2.0;
        if self.is_yielding && self.burst.is_none() { spare } else { self.grant }
    }
}

impl Fetcher {
    /// The proposer and its grant in chunks a second, while it is drawn on in spite of the estimate.
    pub fn bypass_grant(&self) -> Option<(PeerId, f64)> {
        let draw = self.bypass.as_ref()?.draw.as_ref()?;
        Some((draw.proposer, draw.rate()))
    }

    /// Whether only a draw asks this peer. What was asked of it twice would come twice, and cost it its grant.
    pub(super) fn is_drawn_on(&self, peer: PeerId) -> bool {
        let draw = self.bypass.as_ref().and_then(|bypass| bypass.draw.as_ref());
        draw.is_some_and(|draw| draw.proposer == peer && draw.burst.is_none())
    }

    /// Whether the estimate is still in doubt, and no burst is left to test it.
    pub(super) fn is_left_in_doubt(&self, capacity: &Capacity) -> bool {
        was_far_faster(capacity) && self.bypass.as_ref().is_some_and(|bypass| bypass.is_spent)
    }

    /// Keeps the link to a proposer that offers a root which is being fetched. The other holders may prove slow,
    /// and it is then [not always dialled](reach_proposer).
    pub(super) fn keep_proposer(&self, cx: &mut Cx, env: &Env) {
        let root = self.id().root;
        let lookup = env.holders.get(root).filter(|_| self.id() == BlockId::of_root(root));
        let mut holders = lookup.into_iter().flat_map(|lookup| lookup.whole_holders());
        if let Some(proposer) = holders.find(|&it| peer_is_proposer(it, &self.label, env)) {
            cx.raise(Signal::Keep(proposer, REMINDER_GAP));
        }
    }

    /// Ends the draw, if there is one.
    pub(super) fn end_draw(&mut self, cx: &mut Cx) {
        let draw = self.bypass.as_mut().and_then(|bypass| bypass.draw.take());
        if let Some(draw) = draw.filter(|draw| self.sources().all(|it| it != draw.proposer)) {
            cx.send(draw.proposer, Message::Stop(self.id()));
        }
    }

    /// Begins a draw if the fetch would be late, and ends one that is of no use or no longer needed.
    pub(super) fn tend_bypass(&mut self, cx: &mut Cx, held: &Verified, window: &Window, env: &Env) {
        let (now, layout, peers) = (cx.now, held.layout(), env.peers);
        let deficit = self.deficit(held);
        let Some(bypass) = &mut self.bypass else { return };
        let estimate = peers.capacity.downlink() / layout.chunk_bytes() as f64;
        let validators = peers.members.current_epoch().roster().validators().len() as u32;
        let is_slow = is_slow_for(layout.block_bytes(), peers.capacity.downlink())
            && !was_far_faster(&peers.capacity);
        let usual = USUAL_BURST.max((BURST_S * estimate) as u32);
        let (burst, most) = if is_slow {
            let most = (layout.k() / BURSTS_PART.max(validators)).max(BURSTS * LEAST_BURST);
            (usual.min(most / BURSTS), most)
        } else {
            (usual, layout.k() / BURSTS_PART + usual)
        };
        // A policer has no queue, and a queue that drops most of a burst delays the proposer's other packets too.
        // So if those pass the others' queue, the burst met an outage, which says nothing about the link's rate.
        if let Some(lost) = bypass.first_lost.as_mut().filter(|_| bypass.sounding.passes_queue()) {
            bypass.risked -= std::mem::take(lost);
        }
        bypass.is_spent = bypass.risked + burst > most;
        let may_burst = bypass.draw.is_none() && !bypass.is_spent;
        let spared = self.sparing.spared();
        let may_excuse = bypass.draw.is_none() && bypass.first_lost.is_some_and(|it| it > 0);
        if let Some(proposer) = spared.filter(|_| may_burst || may_excuse) {
            bypass.sounding.tend(cx, self.label.id(), proposer, &peers.capacity);
        }
        let mut is_needed = true;
        if now - bypass.checked.0 >= CHECK {
            let (then, count) = std::mem::replace(&mut bypass.checked, (now, held.count()));
            let gained = (held.count() - count).saturating_sub(std::mem::take(&mut bypass.drawn));
            let rate = f64::from(gained) / (now - then).as_secs_f64();
            let left = |end: Duration| end.saturating_sub(OVERDUE + (now - bypass.since));
            let misses = |rate: f64, left: Duration| f64::from(deficit) > rate * left.as_secs_f64();
            is_needed = misses(rate, left(IN_TIME).max(CHECK));
            if may_burst
                && !(spared.is_some() && bypass.sounding.may_share_queue())
                && misses(rate.max(LEAST_USE * estimate), left(LATE).max(OVERDUE))
                && peers.capacity.down_confidence() != Confidence::Ceiling
                && let Some(proposer) = reach_proposer(cx, &self.label, env)
            {
                debug!(block = ?self.label.id(), rate, estimate, "the proposer is asked for a burst");
                bypass.risked += burst;
                bypass.draw = Some(Draw {
                    proposer,
                    bar: BAR * estimate,
                    grant: BURST_GAIN * estimate,
                    grown: (0.0, now),
                    burst: Some(burst),
                    is_slow,
                    packets: peers.capacity.packets_from(proposer),
                    is_queried: true,
                    lost_at: None,
                    arrivals: VecDeque::new(),
                    is_yielding: false,
                    owed: IndexSet::EMPTY,
                    asked_at: now,
                    began_at: None,
                    count: 0,
                    heard_at: now,
                    shown_at: now,
                    paused_for: Duration::ZERO,
                });
            }
        }
        let Some(draw) = &mut bypass.draw else { return };
        let rtt = peers.links.rtt(draw.proposer).unwrap_or_default();
        draw.is_yielding = window.is_yielding;
        let is_of_use = draw.review(now, rtt, f64::from(layout.k()) / LEAST_BLOCK_S);
        let packets = peers.capacity.packets_from(draw.proposer);
        let (came, lost) = (packets.0 - draw.packets.0, packets.1 - draw.packets.1);
        let awaited = draw.burst.filter(|_| spared.is_some() && draw.is_slow);
        let seems_lost = awaited.is_some_and(|burst| lost > (2 * came).max((burst / 2).into()));
        draw.lost_at = draw.lost_at.or(Some(now)).filter(|_| seems_lost);
        let is_lost = draw.lost_at.is_some_and(|at| now - at >= REORDERING);
        let is_of_use = is_of_use && !is_lost;
        if is_lost {
            bypass.risked += burst;
            bypass.first_lost.get_or_insert(burst + draw.burst.unwrap_or(0));
        } else if !is_needed && draw.is_slow && draw.began_at.is_none() {
            // Or liars could use up the bursts, by a spurt whenever one waits for the proposer.
            bypass.risked -= draw.burst.unwrap_or(0);
        }
        // An outage silences the link too. A new draw would take another of the few bursts.
        if !is_needed || !is_of_use || peers.links.get(draw.proposer).is_none() {
            debug!(block = ?self.label.id(), is_needed, is_of_use, "the proposer is asked no more");
            return self.end_draw(cx);
        }
        if now >= bypass.remind_at && can_refer(peers.members.current_epoch()) {
            bypass.remind_at = now + REMINDER_GAP;
            for peer in peers.links.live().filter(|&peer| peer != draw.proposer) {
                cx.send(peer, held.want(self.label.id(), IndexSet::EMPTY));
            }
        }

        if draw.burst.is_none()
            && let Some(request) = self.requests.remove(&draw.proposer)
        {
            draw.owed.add_all(&request.chunks);
        }
        draw.owed = draw.owed.difference(held.chunks());
        let ahead = (draw.rate() * (AHEAD + rtt).as_secs_f64()) as u32;
        let most = draw.burst.unwrap_or(ahead).min(deficit);
        let is_dropped = now - draw.asked_at.max(draw.heard_at) >= ASK_GAP + rtt;
        let is_due = (is_dropped || draw.owed.len() < most - most / 4)
            && (draw.burst.is_none() || draw.began_at.is_none());
        // Only a later packet shows whether a burst has been lost whole, as in a policer.
        if awaited.is_some() && draw.began_at.is_none() && !draw.owed.is_empty() {
            let query_at = draw.asked_at + ASK_GAP / 2;
            if now >= query_at && !std::mem::replace(&mut draw.is_queried, true) {
                cx.send(draw.proposer, Message::Query(self.label.id()));
            }
            let latest = peers.capacity.delay_from(draw.proposer);
            if latest.is_some_and(|(at, _)| at < query_at) && now - query_at < SILENCE + rtt {
                return;
            }
        }
        if !is_due || seems_lost {
            return;
        }
        // Every whole holder has the first k. The others take them from `first_index` up, so these go down.
        let open = IndexSet::from(0..layout.k()).difference(held.chunks()).difference(&draw.owed);
        let mut open = Vec::from_iter(open.iter());
        let mut asked = IndexSet::EMPTY;
        self.requests.values().for_each(|request| asked.add_all(&request.chunks));
        open.sort_by_key(|&index| (!asked.contains(index), index < self.first_index));
        let more = most.saturating_sub(draw.owed.len()) as usize;
        let more = IndexSet::from_iter(open.into_iter().rev().take(more));
        draw.owed.add_all(&more);
        (draw.asked_at, draw.packets, draw.is_queried) = (now, packets, false);
        let (proposer, chunks) = (draw.proposer, if is_dropped { draw.owed.clone() } else { more });
        cx.raise(Signal::Keep(proposer, peers.links.linger()));
        cx.send(proposer, held.want(self.id(), chunks));
    }
}

/// The proposer, if it is linked. Otherwise it is dialled, but only by a node that has known its downlink to carry
/// a burst. If every slow validator of a large roster dialled it, their bursts would cost it many blocks.
fn reach_proposer(cx: &mut Cx, label: &Label, env: &Env) -> Option<PeerId> {
    let (now, peers) = (cx.now, env.peers);
    let linked = peers.links.live().find(|&it| peer_is_proposer(it, label, env));
    if linked.is_none()
        && was_far_faster(&peers.capacity)
        && let Some(epoch) = peers.members.epoch_of(label.slot())
        && let Some(proposer) = label.proposer().and_then(|key| epoch.find(&key))
        && peers.can_dial(now, epoch, proposer)
        && peers.links.pass_gate(cx, proposer, Repair::Scout)
    {
        cx.raise(Signal::Scout(proposer, MAX_WAIT));
    }
    linked
}

/// Whether this node has known its downlink to carry a burst.
fn was_far_faster(capacity: &Capacity) -> bool {
    capacity.best_downlink() > BURST_GAIN * capacity.downlink()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    /// How long a draw lasts whose burst has passed, if a chunk comes at each tick of 25 ms that `has_chunk`.
    fn lasts(has_chunk: impl Fn(u64) -> bool) -> Duration {
        let mut draw = Draw {
            proposer: PeerId(1),
            bar: 300.0,
            grant: 600.0,
            grown: (0.0, START),
            burst: None,
            is_slow: true,
            packets: (0, 0),
            is_queried: true,
            lost_at: None,
            arrivals: VecDeque::new(),
            is_yielding: false,
            owed: IndexSet::EMPTY,
            asked_at: START,
            began_at: Some(START),
            count: 0,
            heard_at: START,
            shown_at: START,
            paused_for: Duration::ZERO,
        };
        let has_ended = |&at_ms: &u64| {
            if has_chunk(at_ms) {
                draw.on_chunk(START + ms(at_ms));
            }
            !draw.review(START + ms(at_ms), ms(10), 2000.0)
        };
        ms((25..).step_by(25).find(has_ended).unwrap())
    }

    #[test]
    fn a_draw_waits_out_a_silence_that_begins_just_after_its_burst_but_not_a_trickle() {
        assert_eq!(lasts(|_| false), MAX_WAIT);
        assert_eq!(lasts(|at_ms| at_ms <= 100), MAX_WAIT + ms(100));
        assert!(lasts(|_| true) < 2 * SILENCE);
    }

    #[test]
    fn a_draw_is_judged_anew_after_each_outage_until_those_add_up_to_its_wait() {
        assert!(lasts(|at_ms| !(100..500).contains(&at_ms)) >= ms(500) + SILENCE);
        assert!((MAX_WAIT..MAX_WAIT + 2 * SILENCE).contains(&lasts(|at_ms| at_ms % 300 == 0)));
    }
}
