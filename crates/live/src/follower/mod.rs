//! The piece traffic of a follower: a node outside the validator set, which is pushed every block by its *sources*.
//!
//! A block has 16 stripes, and each has a tree of followers under the validators. A follower has a standing subscription
//! to the first part of every stripe, so no hop waits for a round trip, and any 14 rebuild the block. Its operator names a few
//! *upstreams*. They are its first sources and its last resort, and it finds the others itself.
//!
//! | module | decides |
//! |---|---|
//! | [`arrival`] | whom to ask when a block comes short |
//! | [`wiring`] | which sources to keep; it joins the next four |
//! | [`tree`], [`subscriptions`] | which source has which stripe |
//! | [`scout`], [`role`] | whom to dial, and which stripe to relay |
//! | [`upstream`], [`asks`], [`grant`] | one source's link, its open blocks and its rate |
//! | [`uplink`] | how fast it sends until that has been measured |
//! | [`finds`], [`blobs`], [`small`], [`deputy`] | old blocks, streams and recipes, small blocks, and the blocks of a sole upstream |
//!
//! A validator's part has no sources, and does nothing. Headers and verdicts go through the same parts as at a validator.

mod arrival;
mod asks;
mod blobs;
mod deputy;
mod finds;
mod grant;
mod role;
mod scout;
mod small;
mod subscriptions;
mod tree;
mod uplink;
mod upstream;
mod wiring;

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Root};
use tracing::debug;

use self::arrival::Arrival;
use self::asks::{Ask, Promise};
use self::finds::Finds;
use self::uplink::Uplink;
use self::upstream::{Origin, Upstream};
use self::wiring::Wiring;
use crate::capacity::{Contact, Sample};
use crate::cx::Cx;
use crate::label::Label;
use crate::seam::Report;
use crate::serving::MAX_FEEDS;
use crate::signal::{Alias, Signal};
use crate::transfers::{Checked, Verified};
use crate::wire::relay::{MAX_SMALL_BYTES, Path, Referral, Relay, Role, Small, Stripes};
use crate::wire::{Message, Piece, PieceId};
use crate::{
    BlockId, Config, Dropped, Membership, Offence, Output, PeerId, PublicKey, Purpose, Time,
};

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

/// The blocks that are being gathered are looked at this often, to see whether they will come short.
const REPAIR_GAP: Duration = Duration::from_millis(20);
/// A source has missed a block if it has brought less than one part in so many of its share. A drip must not count as service.
const LEAST_PART: u32 = 4;
/// Trains need so many relays among the sources. Fewer might show their own downlinks.
const ENOUGH_CONTACTS: usize = 4;

/// Why a block is being gathered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    /// It was announced in a live slot, and has not been reported late.
    Live,
    Ordered,
    /// It is a slice of a stream.
    Slice,
    /// It is the recipe of the live block with this root.
    Recipe(Root),
}

impl Reason {
    fn is_blob(self) -> bool {
        matches!(self, Self::Slice | Self::Recipe(_))
    }

    /// True for a live block, in either form.
    fn is_live(self) -> bool {
        matches!(self, Self::Live | Self::Recipe(_))
    }
}

pub(crate) struct Follower {
    /// Source `i` is `PeerId(i)`.
    pub upstreams: Vec<Upstream>,
    /// The first so many are the operator's.
    named_count: usize,
    wiring: Wiring,
    sponsor: Option<deputy::Sponsor>,
    /// Each is asked of some upstream, or is one of at most [`MAX_FEEDS`] that wait for the codec.
    arrivals: Vec<Arrival>,
    /// The live blocks that no upstream is asked for any more, and when each is reported late.
    dropped: Vec<(BlockId, Time)>,
    finds: Finds,
    blobs: blobs::Blobs,
    /// The small blocks that have come whole, until the router takes them.
    wholes: Vec<(BlockId, Arc<Encoded>)>,
    /// True if a piece has come since the last housekeeping.
    is_busy: bool,
    /// The most that all upstreams together may be granted.
    ceiling: Option<f64>,
    repair_at: Time,
    uplink: Uplink,
    /// All that its own followers had been sent at the last housekeeping.
    served_bytes: u64,
    tended_at: Time,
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

    /// When this old block began to be fetched.
    pub fn ordered_at(&self, root: Root) -> Option<Time> {
        self.arrival(root).filter(|it| it.reason == Reason::Ordered).map(|it| it.began_at)
    }

    /// The live blocks that are coming, or wait for their turn at their proposer. An announcement alone is not enough: a
    /// source outside the validator set gets no block until custody has it search.
    pub fn arriving(&self) -> impl Iterator<Item = Root> {
        let is_coming = |it: &&Arrival| it.held.count() > 0 || it.idle < STALLED;
        let live = self.arrivals.iter().filter(|it| it.reason == Reason::Live).filter(is_coming);
        live.map(|arrival| arrival.id.root)
            .chain(self.upstreams.iter().flat_map(|it| it.asks.queued()))
    }

    /// True if this root gains nothing because other blocks are using the links.
    pub fn is_held_up(&self, now: Time, root: Root) -> bool {
        let gains = |it: &Arrival| it.is_gaining(now);
        self.arrivals.iter().any(gains) && !self.arrival(root).is_some_and(gains)
    }

    /// The upstreams that the operator has named.
    pub fn named(&self) -> &[Upstream] {
        &self.upstreams[..self.named_count]
    }

    /// What this node relays, and how it gets that.
    pub fn supply(&self) -> (Stripes, Path) {
        self.wiring.supply(&self.upstreams)
    }

    /// The sources that this node's children may try too.
    pub fn referrals(&self) -> impl Iterator<Item = Referral> {
        self.wiring.referrals(&self.upstreams)
    }

    /// The sources at which it has seats.
    pub fn seated(&self) -> impl Iterator<Item = &Upstream> {
        self.wiring.seated(&self.upstreams)
    }

    /// The sources over which a relay measures its uplink. Its children have no say, since they could lie about what
    /// arrives. Nor have validators, whose downlinks no follower may fill.
    pub fn contacts(&self) -> Vec<Contact> {
        let relays =
            self.seated().filter(|it| !it.is_validator && self.wiring.role() != Role::Leaf);
        let contact =
            |it: &Upstream| Contact { peer: it.peer, rtt: it.rtt().filter(|_| it.answers()) };
        Some(Vec::from_iter(relays.map(contact)))
            .filter(|it| it.len() >= ENOUGH_CONTACTS)
            .unwrap_or_default()
    }

    /// The length of the largest live block that is coming.
    pub fn flowing_bytes(&self) -> u64 {
        let live = self.arrivals.iter().filter(|it| it.reason == Reason::Live);
        live.map(|it| it.held.layout().block_bytes()).max().unwrap_or(0)
    }

    /// When [`find`](Self::find) is next due.
    pub fn find_at(&self) -> Time {
        self.finds.due_at
    }

    pub fn deadline(&self) -> Time {
        self.upstreams.iter().map(Upstream::due).fold(self.find_at().min(self.repair_at), Time::min)
    }
}

/// Gathering blocks.
impl Follower {
    pub fn new(now: Time, config: &Config) -> Self {
        let share = config.max_down.map(|rate| rate / config.upstreams.len() as f64);
        let upstreams = (0..)
            .zip(&config.upstreams)
            .map(|(at, &key)| Upstream::new(PeerId(at), key, Origin::Named, share));
        Self {
            upstreams: upstreams.collect(),
            named_count: config.upstreams.len(),
            wiring: Wiring::new(now, config),
            sponsor: None,
            arrivals: Vec::new(),
            dropped: Vec::new(),
            finds: Finds::new(),
            blobs: Default::default(),
            wholes: Vec::new(),
            is_busy: false,
            ceiling: config.max_down,
            repair_at: Time::NEVER,
            uplink: Uplink::new(config.max_up),
            served_bytes: 0,
            tended_at: now,
        }
    }

    /// A place may have become free for an order.
    fn wake(&mut self) {
        if !self.upstreams.is_empty() {
            self.finds.wake();
        }
    }

    /// Takes up a block that a source has announced. `is_own` says that it is the source's own block, whose turn has come.
    pub fn ask(
        &mut self,
        cx: &mut Cx,
        from: PeerId,
        (alias, label): (Alias, &Label),
        reason: Reason,
        is_own: bool,
    ) {
        let id = label.id();
        let has_room =
            self.arrivals.iter().filter(|it| it.is_gathered()).count() < MAX_FEEDS * cx.scale;
        if has_room && self.arrival(id.root).is_none() {
            let mut arrival = Arrival::new(cx.now, label, reason);
            if reason == Reason::Live && label.is_small() && self.takes_small_whole() {
                arrival.expect_whole();
            }
            self.arrivals.push(arrival);
            if let Reason::Recipe(block) = reason {
                self.upstreams.iter_mut().for_each(|source| source.release(cx, block));
            }
        }
        let Some(position) =
            self.arrivals.iter().position(|it| it.id.root == id.root && !it.is_gathered())
        else {
            cx.counters.dropped.add(Dropped::Transfer, (!has_room).into());
            return self.decline(cx, from, alias, id);
        };
        let has_recipe = self.has_recipe(id.root);
        let (wanted, source) = (self.first_request(from, label), &mut self.upstreams[from.index()]);
        let (push, held) = (source.asks.take_push(alias), &self.arrivals[position].held);
        match source.asks.get(id.root).map(|ask| (ask.id, ask.served)) {
            Some(_) if push.is_some() => _ = source.asks.close(id.root, cx.scale),
            // A source drops a request for a block that it has lost sight of.
            Some((asked, 0)) if asked == id => return source.repeat(id.root, held),
            Some(_) => return,
            None => {}
        }
        // The block that is being sent is gaining, so one always finishes.
        let gained_at = |root: &Root| {
            self.arrivals.iter().find(|it| it.id.root == *root).map(|it| it.gained_at)
        };
        let is_full = source.asks.roots().count() >= MAX_FEEDS * cx.scale;
        if let Some(root) = is_full.then(|| source.asks.roots().min_by_key(gained_at)).flatten() {
            cx.count_drop(Dropped::Transfer);
            source.stop(cx, root);
        }
        let promise = push.unwrap_or(Promise { made_at: cx.now, ..Promise::default() });
        source.asks.open(Ask::new(id, alias, is_own, promise));
        // Behind a backlog a round trip costs nothing, and the margin would make the backlog last.
        let is_queued = self.arrivals[..position].iter().any(|it| it.is_backlog(cx.now));
        if has_recipe {
            source.release(cx, id.root);
        } else if (push.is_none() || is_queued) && cx.now >= self.arrivals[position].waits_until {
            let wanted = push.map_or(wanted, |it| it.stripes);
            let originals = wanted.chunks(held.layout()).difference(held.chunks());
            let count = originals.iter().take_while(|&it| it < held.layout().k()).count();
            source.request(cx.now, id.root, held, (wanted, count as u32));
        }
        // A piece that came before its header may be of an earlier block with that alias, so it proves no offence.
        for piece in source.asks.take_strays(alias) {
            _ = self.check(cx, from, piece);
        }
        self.repair_at = self.repair_at.min(if is_own { cx.now } else { cx.now + REPAIR_GAP });
        self.forget_unasked(cx);
    }

    /// The stripes that a source is asked for if it announces a block and pushes nothing. An old block is dealt among those that
    /// are asked for old ones, and a live one comes by the subscriptions. The proposer's cap leaves little for followers.
    fn first_request(&self, from: PeerId, label: &Label) -> Stripes {
        if self.arrival(label.id().root).is_some_and(|it| it.reason != Reason::Ordered) {
            return self.upstreams[from.index()].share(label.proposer()).stripes();
        }
        let keepers = self.keepers().into_iter();
        let sharers = Vec::from_iter(
            keepers.filter(|it| Some(self.upstreams[it.index()].key) != label.proposer()),
        );
        let hand = sharers.iter().position(|&it| it == from);
        hand.map_or(Stripes::NONE, |hand| Stripes::ALL.deal(hand, sharers.len()))
    }

    /// Stops what a source pushes of a block that this node has no use for.
    pub fn decline(&mut self, cx: &Cx, from: PeerId, alias: Alias, id: BlockId) {
        let source = &mut self.upstreams[from.index()];
        if source.asks.take_push(alias).is_some() {
            source.asks.end(alias, cx.scale);
            source.send(Message::Stop(id));
        }
    }

    /// Takes a source's piece, which has shown this of its path.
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
        let asks = &mut self.upstreams[from.index()].asks;
        let Some(ask) = asks.by_alias(piece.alias) else {
            asks.keep_stray(cx, piece);
            return Ok(Checked::Uncheckable);
        };
        let root = ask.id.root;
        let arrival = self.arrivals.iter_mut().find(|arrival| arrival.id.root == root);
        let Some(arrival) = arrival else { return Ok(Checked::Uncheckable) };
        if arrival.held.segment(piece.id).is_some() {
            return self.on_segment(cx, from, piece);
        }
        let checked = arrival.held.check(&piece)?;
        match (checked, piece.id) {
            (Checked::Uncheckable, _) => ask.waiting.push(piece),
            (_, PieceId::Proof(group)) => {
                let is_its = |it: &mut Piece| arrival.held.group_of(it.id) == Some(group.into());
                for chunk in Vec::from_iter(ask.waiting.extract_if(.., is_its)) {
                    self.check(cx, from, chunk)?;
                }
            }
            (_, PieceId::Chunk(_)) => {
                ask.promise.owed = ask.promise.owed.saturating_sub(1);
                ask.served = ask.served.saturating_add(1);
                ask.was_useful |= checked == Checked::New;
                asks.on_chunk(cx.now, root);
                if checked == Checked::New {
                    arrival.on_gain(cx.now);
                    let received_bytes = cx.counters.received_bytes.total();
                    cx.records.on_chunk(cx.now, arrival.id, (from, None), 1, received_bytes);
                    self.rebuild_if_gathered(cx, root);
                }
            }
        }
        Ok(checked)
    }

    fn rebuild_if_gathered(&mut self, cx: &mut Cx, root: Root) {
        let gathered = self.arrivals.iter().find(|it| it.id.root == root && it.is_gathered());
        let Some(&Arrival { id, proposer, reason, ref held, began_at, first_chunk_at, .. }) =
            gathered
        else {
            return;
        };
        let is_small = held.layout().block_bytes() <= MAX_SMALL_BYTES && reason == Reason::Live;
        cx.output(Output::Rebuild(id, held.commitment(), held.pieces()));
        cx.raise(Signal::Gathered(id, first_chunk_at.unwrap_or(cx.now)));
        for source in &mut self.upstreams {
            let served = source.stop(cx, root).map_or(0, |ask| ask.served);
            let due = source.share(proposer).stripes().first_parts(held.layout());
            let small = if is_small { source.small() } else { Small::Striped };
            if reason.is_live() && due > 0 && small != Small::Announced {
                let has_missed = served < due / LEAST_PART || served == 0 || small == Small::Whole;
                source.misses = if has_missed { source.misses.saturating_add(1) } else { 0 };
            }
        }
        self.judge_deputy(cx.now, id.proposer, began_at);
    }

    /// Asks for more of the blocks that will come short, if it is time to look.
    pub fn repair(&mut self, now: Time) {
        if now >= self.repair_at {
            self.repair_at = Time::NEVER;
            let mut is_queued = false;
            for arrival in self.arrivals.iter().filter(|it| !it.is_gathered()) {
                if now >= arrival.waits_until && !self.has_recipe(arrival.id.root) {
                    arrival.repair(now, &mut self.upstreams, is_queued);
                }
                is_queued |= arrival.is_backlog(now);
                self.repair_at = now + REPAIR_GAP;
            }
        }
    }

    /// A root needs nothing more from the sources.
    pub fn end(&mut self, cx: &Cx, root: Root) {
        self.upstreams.iter_mut().for_each(|source| _ = source.stop(cx, root));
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

/// The sources.
impl Follower {
    /// A source's link has come up or gone down.
    pub fn on_link_changed(&mut self, cx: &mut Cx) {
        self.wiring.review(cx, &mut self.upstreams, false);
        self.forget_unasked(cx);
    }

    pub fn on_relay(&mut self, cx: &mut Cx, from: PeerId, message: Relay, members: &Membership) {
        self.wiring.on_message(cx, &mut self.upstreams, (from, message), members);
    }

    /// A follower has connected to this node.
    pub fn on_newcomer(&mut self, cx: &mut Cx, key: PublicKey) {
        self.wiring.on_newcomer(cx, &mut self.upstreams, key);
    }

    pub fn set_serves_strangers(&mut self, serves_strangers: bool) {
        self.wiring.set_serves_strangers(serves_strangers);
    }
}

/// Housekeeping.
impl Follower {
    pub fn tend(&mut self, cx: &mut Cx, members: &Membership, is_ordered: impl Fn(Root) -> bool) {
        let (now, at) = (cx.now, std::mem::replace(&mut self.tended_at, cx.now));
        self.share_ceiling();
        self.give_up_stalled(cx, now - at, is_ordered);
        let has_resumed = |id: BlockId| self.arrivals.iter().any(|it| it.id.root == id.root);
        for (id, _) in self.dropped.extract_if(.., |&mut (id, at)| now > at && !has_resumed(id)) {
            cx.report(Report::Late(id));
        }
        for arrival in self.arrivals.iter().filter(|it| now - it.gained_at > STALLED) {
            self.upstreams
                .iter_mut()
                .for_each(|upstream| upstream.ask_for_twin(cx, arrival.id.root, &arrival.held));
        }
        let is_spare = self.wiring.has_found(&self.upstreams);
        self.upstreams.iter_mut().for_each(|upstream| upstream.tend(cx, is_spare));
        self.tend_deputy(cx, members);
        self.wiring.tend(cx, &mut self.upstreams, members);
        self.forget_unasked(cx);
        self.wake();
    }

    /// Divides the ceiling among the upstreams that bring something. The others keep enough to begin.
    fn share_ceiling(&mut self) {
        let Some(ceiling) = self.ceiling else { return };
        let latest = self.upstreams.iter().map(Upstream::served_at).fold(Time::ZERO, Time::max);
        let is_idle =
            |it: &Upstream| latest - it.served_at() > IDLE.0 || it.origin == Origin::Vacant;
        let (all, idle) =
            (self.upstreams.len(), self.upstreams.iter().filter(|it| is_idle(it)).count());
        let least = IDLE.1 * ceiling / all as f64;
        let full = (ceiling - idle as f64 * least) / (all - idle).max(1) as f64;
        for upstream in &mut self.upstreams {
            upstream.set_ceiling(if is_idle(upstream) { least } else { full });
        }
    }

    /// Housekeeping while the uplink has not been measured. Gives a guess at it, in bytes a second.
    pub fn guess_uplink(&mut self, cx: &Cx) -> f64 {
        let total = cx.counters.sent_bytes.get(Purpose::Follower);
        let sent_bytes = total - std::mem::replace(&mut self.served_bytes, total);
        let elapsed = (cx.now - self.tended_at).max(crate::timing::HOUSEKEEPING);
        let words =
            self.upstreams.iter_mut().filter_map(|it| it.word_on_uplink(cx.now, sent_bytes > 0));
        self.uplink.review(sent_bytes as f64 / elapsed.as_secs_f64(), words);
        self.uplink.rate()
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
        given_up.into_iter().for_each(|root| self.end(cx, root));
    }
}
