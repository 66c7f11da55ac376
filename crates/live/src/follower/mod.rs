//! The piece traffic of a follower: a node outside the validator set, which gets every block from a few upstreams.
//!
//! Each upstream announces a block as it hears of it, and is asked for one stripe of it. An upstream that has
//! the whole block goes on into the other stripes, and all are stopped at the k-th chunk. So the
//! download is spread, one honest upstream is enough, and no timer decides who has failed.
//!
//! This part owns the links to the upstreams and the blocks that are being gathered. A validator's has no
//! upstreams, and does nothing. Headers and verdicts go through the same parts as at a validator.
//! Old blocks are asked for in [`finds`].

mod deputy;
mod finds;
mod grant;
mod slices;
mod uplink;
mod upstream;

use std::time::Duration;

use swell_codec::Root;
use tracing::debug;

use self::finds::Finds;
use self::uplink::Uplink;
use self::upstream::{Ask, Upstream};
use crate::capacity::Sample;
use crate::cx::Cx;
use crate::label::Label;
use crate::seam::Report;
use crate::serving::MAX_FEEDS;
use crate::signal::{Alias, Signal};
use crate::transfers::{Checked, Verified};
use crate::wire::{Piece, PieceId, Stripe};
use crate::{BlockId, Config, Dropped, Offence, Output, PeerId, Purpose, Time};

/// An ordered block is asked for again if it has gained nothing for this long.
pub(crate) const STALLED: Duration = Duration::from_secs(1);
/// However it gains, it is asked for again this often. One upstream may be dripping it,
/// while the others have not been asked.
const LATE: Duration = Duration::from_secs(2);
/// After this long without gain a block is given up: over twice the time of its proposer's cap. If it is
/// still ordered, what it has is kept until the upstreams have been idle for that long too.
pub(crate) const GIVE_UP: Duration = Duration::from_secs(15);
/// The upstreams that have brought nothing for this long, while another has, share this part of a ceiling.
const IDLE: (Duration, f64) = (Duration::from_secs(2), 1.0 / 16.0);
/// So many dropped blocks wait to be reported late: 15 s of the shortest slots. Then the oldest is at once.
pub(crate) const MAX_DROPPED: usize = 150;

/// Why a block is being gathered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    /// It was announced in a live slot, and has not been reported late.
    Live,
    Ordered,
    /// It is a slice of a stream.
    Slice,
}

/// A block that is being gathered or rebuilt.
struct Arrival {
    id: BlockId,
    reason: Reason,
    held: Verified,
    /// The upstreams that answered when it began. Each has the stripe of its position here. The
    /// proposer has none, since its cap leaves little for followers.
    sharers: Vec<PeerId>,
    began_at: Time,
    first_chunk_at: Option<Time>,
    gained_at: Time,
    /// For how much of the time since then no piece of any block has come.
    idle: Duration,
}

impl Arrival {
    fn is_gaining(&self, now: Time) -> bool {
        self.held.count() > 0 && now - self.gained_at < STALLED
    }

    fn is_gathered(&self) -> bool {
        self.held.count() >= self.held.layout().k()
    }
}

pub(crate) struct Follower {
    /// Upstream `i` is `PeerId(i)`.
    pub upstreams: Vec<Upstream>,
    /// So many of them are the operator's. One more may be a [`deputy`].
    named_count: usize,
    sponsor: Option<deputy::Sponsor>,
    /// Each is asked of some upstream, or is one of at most [`MAX_FEEDS`] that wait for the codec.
    arrivals: Vec<Arrival>,
    /// The live blocks that no upstream is asked for any more, and when each is reported late.
    dropped: Vec<(BlockId, Time)>,
    finds: Finds,
    slices: slices::Slices,
    /// True if a piece has come since the last housekeeping.
    is_busy: bool,
    /// The most that all upstreams together may be granted.
    ceiling: Option<f64>,
    uplink: Uplink,
    /// All that its own followers had been sent at the last housekeeping, and when that was.
    served: (u64, Time),
}

/// Questions that the router asks.
impl Follower {
    fn arrival(&self, root: Root) -> Option<&Arrival> {
        self.arrivals.iter().find(|arrival| arrival.id.root == root)
    }

    #[cfg(test)]
    pub fn count(&self) -> usize {
        self.arrivals.len()
    }

    /// What has come of a root so far.
    pub fn held(&self, root: Root) -> Option<&Verified> {
        self.arrival(root).map(|arrival| &arrival.held)
    }

    /// The live blocks that are coming, or wait for their turn at their proposer.
    pub fn arriving(&self) -> impl Iterator<Item = Root> {
        let live = self.arrivals.iter().filter(|arrival| arrival.reason == Reason::Live);
        live.map(|arrival| arrival.id.root).chain(self.upstreams.iter().flat_map(Upstream::queued))
    }

    /// True if this root gains nothing because other blocks are using the links.
    pub fn is_held_up(&self, now: Time, root: Root) -> bool {
        let gains = |it: &Arrival| it.is_gaining(now);
        self.arrivals.iter().any(gains) && !self.arrival(root).is_some_and(gains)
    }

    /// The rate at which this node may serve its own followers, in bytes a second.
    pub fn uplink(&self) -> f64 {
        self.uplink.rate()
    }

    /// When [`find`](Self::find) is next due.
    pub fn find_at(&self) -> Time {
        self.finds.due_at
    }

    pub fn deadline(&self) -> Time {
        self.upstreams.iter().map(Upstream::due).fold(self.find_at(), Time::min)
    }
}

/// Gathering blocks.
impl Follower {
    pub fn new(now: Time, config: &Config) -> Self {
        let share = config.max_down.map(|rate| rate / config.upstreams.len() as f64);
        let upstreams =
            (0..).zip(&config.upstreams).map(|(at, &key)| Upstream::new(PeerId(at), key, share));
        Self {
            upstreams: upstreams.collect(),
            named_count: config.upstreams.len(),
            sponsor: None,
            arrivals: Vec::new(),
            dropped: Vec::new(),
            finds: Finds::new(),
            slices: Default::default(),
            is_busy: false,
            ceiling: config.max_down,
            uplink: Uplink::new(config.max_up),
            served: (0, now),
        }
    }

    /// A place may have become free for an order.
    fn wake(&mut self) {
        if !self.upstreams.is_empty() {
            self.finds.wake();
        }
    }

    /// Asks an upstream for a block that it has announced. `is_own` says that it is the upstream's own
    /// block, whose turn has come.
    pub fn ask(
        &mut self,
        cx: &mut Cx,
        from: PeerId,
        (alias, label): (Alias, &Label),
        reason: Reason,
        is_own: bool,
    ) {
        let id = label.id();
        let Some(arrival) = self.open(cx, from, label, reason) else {
            return cx.count_drop(Dropped::Transfer);
        };
        if arrival.is_gathered() {
            return;
        }
        let count = arrival.sharers.len() as u8;
        let index = arrival.sharers.iter().position(|&it| it == from);
        let stripe = index.map_or(Stripe::NONE, |index| Stripe { index: index as u8, count });
        // The block that is being sent is gaining, so one always finishes.
        let asked = || self.upstreams[from.index()].asked();
        let stalest = asked().min_by_key(|&root| self.arrival(root).map(|it| it.gained_at));
        if let Some(root) = stalest.filter(|_| asked().count() >= MAX_FEEDS * cx.scale) {
            cx.count_drop(Dropped::Transfer);
            self.upstreams[from.index()].stop(root);
        }
        let ask = Ask { id, alias: Some(alias), twin: None, stripe, is_own, waiting: Vec::new() };
        self.upstreams[from.index()].ask(ask);
        self.forget_unasked(cx);
    }

    /// The arrival of a root, which is begun if there is room.
    fn open(&mut self, cx: &Cx, from: PeerId, label: &Label, reason: Reason) -> Option<&Arrival> {
        let (now, gathered) = (cx.now, self.arrivals.iter().filter(|it| it.is_gathered()));
        let has_room = gathered.count() < MAX_FEEDS * cx.scale;
        if has_room && self.arrival(label.id().root).is_none() {
            let shares = |it: &&Upstream| {
                Some(it.key) != label.proposer()
                    && self.carries(it, label.proposer())
                    && (it.peer == from || it.answers())
            };
            self.arrivals.push(Arrival {
                id: label.id(),
                reason,
                held: Verified::new(label.commitment()),
                sharers: self.upstreams.iter().filter(shares).map(|it| it.peer).collect(),
                began_at: now,
                first_chunk_at: None,
                gained_at: now,
                idle: Duration::ZERO,
            });
        }
        self.arrival(label.id().root)
    }

    /// Takes an upstream's piece, which has shown this of its path.
    pub fn on_piece(&mut self, cx: &mut Cx, from: PeerId, piece: Piece, sample: Sample) {
        self.is_busy = true;
        let checked = self.check(cx, from, piece).unwrap_or_else(|offence| {
            self.upstreams[from.index()].ban(cx, offence);
            Checked::Uncheckable
        });
        let purpose = if checked == Checked::New { Purpose::Relay } else { Purpose::Surplus };
        cx.counters.received_bytes.add(purpose, sample.bytes);
        self.upstreams[from.index()].on_piece(cx.now, sample, checked);
    }

    /// Checks a piece, and keeps it if it is new.
    fn check(&mut self, cx: &mut Cx, from: PeerId, piece: Piece) -> Result<Checked, Offence> {
        let Some(ask) = self.upstreams[from.index()].ask_of(piece.alias) else {
            return Ok(Checked::Uncheckable);
        };
        let root = ask.id.root;
        let arrival = self.arrivals.iter_mut().find(|arrival| arrival.id.root == root);
        let Some(arrival) = arrival else { return Ok(Checked::Uncheckable) };
        match (arrival.held.check(&piece)?, piece.id) {
            (Checked::Uncheckable, _) => {
                ask.waiting.push(piece);
                Ok(Checked::Uncheckable)
            }
            (checked, PieceId::Proof(group)) => {
                let is_its = |it: &mut Piece| arrival.held.group_of(it.id) == Some(group.into());
                for chunk in Vec::from_iter(ask.waiting.extract_if(.., is_its)) {
                    self.check(cx, from, chunk)?;
                }
                Ok(checked)
            }
            (Checked::Held, _) => Ok(Checked::Held),
            (Checked::New, _) => {
                (arrival.gained_at, arrival.idle) = (cx.now, Duration::ZERO);
                let first_chunk_at = *arrival.first_chunk_at.get_or_insert(cx.now);
                cx.records.on_chunk(
                    cx.now,
                    arrival.id,
                    (from, None),
                    1,
                    cx.counters.received_bytes.total(),
                );
                if arrival.is_gathered() {
                    cx.output(Output::Rebuild(
                        arrival.id,
                        arrival.held.commitment(),
                        arrival.held.pieces(),
                    ));
                    cx.raise(Signal::Gathered(arrival.id, first_chunk_at));
                    let (proposer, began_at) = (arrival.id.proposer, arrival.began_at);
                    self.judge_deputy(cx.now, proposer, began_at);
                    self.stop(root);
                }
                Ok(Checked::New)
            }
        }
    }

    /// Tells every upstream that is sending this root to stop.
    fn stop(&mut self, root: Root) {
        self.upstreams.iter_mut().for_each(|upstream| upstream.stop(root));
    }

    /// A root needs nothing more from the upstreams.
    pub fn end(&mut self, root: Root) {
        self.stop(root);
        self.arrivals.retain(|arrival| arrival.id.root != root);
        self.dropped.retain(|(id, _)| id.root != root);
        self.wake();
    }

    /// Drops what no upstream is asked for any more, unless the codec has it.
    pub fn forget_unasked(&mut self, cx: &mut Cx) {
        let is_asked = |root| self.upstreams.iter().any(|upstream| upstream.is_asked_for(root));
        let unasked = self.arrivals.extract_if(.., |it| !it.is_gathered() && !is_asked(it.id.root));
        for arrival in unasked.filter(|it| it.reason == Reason::Live) {
            // Another upstream may announce it in a moment, so it is not late yet.
            if self.dropped.iter().all(|&(id, _)| id != arrival.id) {
                self.dropped.push((arrival.id, arrival.gained_at + GIVE_UP));
            }
            if self.dropped.len() > MAX_DROPPED {
                cx.report(Report::Late(self.dropped.remove(0).0));
            }
        }
    }
}

/// Housekeeping.
impl Follower {
    pub fn tend(&mut self, cx: &mut Cx, is_ordered: impl Fn(Root) -> bool) {
        let now = cx.now;
        let total = cx.counters.sent_bytes.get(Purpose::Follower);
        let (before, at) = std::mem::replace(&mut self.served, (total, now));
        self.review_uplink(now, total - before, now - at);
        self.share_ceiling();
        self.give_up_stalled(cx, now - at, is_ordered);
        let has_resumed = |id: BlockId| self.arrivals.iter().any(|it| it.id.root == id.root);
        for (id, _) in self.dropped.extract_if(.., |&mut (id, at)| now > at && !has_resumed(id)) {
            cx.report(Report::Late(id));
        }
        for arrival in self.arrivals.iter().filter(|it| now - it.gained_at > STALLED) {
            self.upstreams.iter_mut().for_each(|upstream| upstream.ask_for_twin(arrival.id.root));
        }
        self.upstreams.iter_mut().for_each(|upstream| upstream.tend(cx));
        self.forget_unasked(cx);
        self.wake();
    }

    fn review_uplink(&mut self, now: Time, sent_bytes: u64, elapsed: Duration) {
        let words =
            self.upstreams.iter_mut().filter_map(|it| it.word_on_uplink(now, sent_bytes > 0));
        self.uplink.review(
            sent_bytes as f64 / elapsed.max(crate::timing::HOUSEKEEPING).as_secs_f64(),
            words,
        );
    }

    /// Divides the ceiling among the upstreams that bring something. The others keep enough to begin.
    fn share_ceiling(&mut self) {
        let Some(ceiling) = self.ceiling else { return };
        let latest = self.upstreams.iter().map(Upstream::served_at).fold(Time::ZERO, Time::max);
        let is_idle = |it: &Upstream| latest - it.served_at() > IDLE.0;
        let (all, idle) =
            (self.upstreams.len(), self.upstreams.iter().filter(|it| is_idle(it)).count());
        let least = IDLE.1 * ceiling / all as f64;
        let full = (ceiling - idle as f64 * least) / (all - idle) as f64;
        for upstream in &mut self.upstreams {
            upstream.set_ceiling(if is_idle(upstream) { least } else { full });
        }
    }

    fn give_up_stalled(
        &mut self,
        cx: &mut Cx,
        elapsed: Duration,
        is_ordered: impl Fn(Root) -> bool,
    ) {
        let idle = if std::mem::take(&mut self.is_busy) { Duration::ZERO } else { elapsed };
        let mut given_up = Vec::new();
        for arrival in &mut self.arrivals {
            arrival.idle += idle;
            if arrival.is_gathered() || cx.now - arrival.gained_at <= GIVE_UP {
                continue;
            }
            if std::mem::replace(&mut arrival.reason, Reason::Ordered) == Reason::Live {
                cx.report(Report::Late(arrival.id));
            }
            if arrival.held.count() == 0 || arrival.idle > GIVE_UP || !is_ordered(arrival.id.root) {
                debug!(block = ?arrival.id, "a block is given up");
                given_up.push(arrival.id.root);
            }
        }
        given_up.into_iter().for_each(|root| self.end(root));
    }
}
