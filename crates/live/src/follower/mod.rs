//! The engine of a follower: a node outside the roster, which gets every block from a few upstreams.
//!
//! Each upstream announces a block as it hears of it, and is asked for one stripe of it. Whoever has
//! the whole block goes on into the other stripes, and all are stopped at the k-th chunk. So the
//! download is spread, one honest upstream is enough, and no timer decides who has failed.
//!
//! Headers, verdicts, the disk and this node's own followers are left to a [`Swarm`] that has no
//! peers. It checks each header as a validator does, and this engine checks each piece likewise.

mod backlog;
mod gaps;
mod grant;
mod uplink;
mod upstream;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use swell_codec::{Commitment, Root};
use tracing::debug;

use self::backlog::Backlog;
use self::gaps::Gaps;
pub(crate) use self::gaps::{LISTED, WINDOW, all_listed};
use self::uplink::Uplink;
use self::upstream::{Ask, Upstream};
use crate::agreement::ROSTERS;
use crate::catalog::{Refusal, UNSURE};
use crate::egress;
use crate::serving::MAX_FEEDS;
use crate::signal::{Alias, Signal};
use crate::swarm::{EXPIRED, STANDING};
use crate::transfers::{Checked, Verified};
use crate::wire::{Message, Packet, Piece, PieceId, Stripe};
use crate::{BlockId, Config, Dropped, Engine, Epoch, Event, Header, Input, Offence, Output};
use crate::{PeerId, PublicKey, Purpose, Slot, Swarm, Time, UpstreamStatus};

/// Links and clients' requests are looked after this often.
const HOUSEKEEPING: Duration = Duration::from_millis(250);
/// A block that a client waits for is asked for again if it has gained nothing for this long.
const STALLED: Duration = Duration::from_secs(1);
/// However it gains, it is asked for again this often. One upstream may be dripping it,
/// while the others have not been asked.
const LATE: Duration = Duration::from_secs(2);
/// After this long without gain it is given up: over twice the time of its proposer's cap. If it is
/// still sought, what it has is kept until the upstreams have been idle for that long too.
const GIVE_UP: Duration = Duration::from_secs(15);
/// Old blocks are asked for until so many are under way, which leaves room for live ones.
const MAX_OLD: usize = MAX_FEEDS / 2;
/// So many of them may be gaps, which no client waits for.
const MAX_FILLING: usize = MAX_OLD / 2;
/// The upstreams that have brought nothing for this long, while another has, share this part of a ceiling.
const IDLE: (Duration, f64) = (Duration::from_secs(2), 1.0 / 16.0);
/// So many dropped blocks wait to be given up: 15 s of the shortest slots. Then the oldest goes at once.
const MAX_DROPPED: usize = 150;

/// A block that is being gathered or rebuilt.
struct Arrival {
    id: BlockId,
    commitment: Commitment,
    held: Verified,
    /// The upstreams that answered when it began. Each has the stripe of its position here. The
    /// proposer has none, since its cap leaves little for followers.
    sharers: Vec<usize>,
    first_chunk_at: Option<Time>,
    gained_at: Time,
    /// For how much of the time since then no piece of any block has come.
    idle: Duration,
    /// When the upstreams are next asked for it, although it gains.
    find_at: Time,
}

impl Arrival {
    fn is_gathered(&self) -> bool {
        self.held.count() >= self.held.layout().k()
    }
}

/// A follower's part. It is driven through [`Engine`], like a validator's.
pub struct Follower {
    swarm: Swarm,
    upstreams: Vec<Upstream>,
    /// Each is asked of some upstream, or is one of at most [`MAX_FEEDS`] that wait for the codec.
    arrivals: Vec<Arrival>,
    /// The blocks that no upstream is asked for any more, and when each is given up.
    dropped: Vec<(BlockId, Time)>,
    gaps: Gaps,
    backlog: Backlog,
    /// Whether a piece has come since the last housekeeping.
    is_busy: bool,
    /// The most that all upstreams together may be granted.
    ceiling: Option<f64>,
    uplink: Uplink,
    /// All that its own followers had been sent at the last housekeeping.
    served_bytes: u64,
    housekeeping_at: Time,
}

impl Engine for Follower {
    fn handle(&mut self, now: Time, input: Input) {
        let cx = self.swarm.cx(now);
        let count = self.upstreams.len();
        match input {
            Input::Connected { peer, packet_bytes, .. } if peer.index() < count => {
                self.upstreams[peer.index()].on_connected(cx, packet_bytes)
            }
            Input::Disconnected(peer) if peer.index() < count => {
                self.upstreams[peer.index()].on_disconnected(now);
                self.gaps.on_partial(peer.index());
            }
            Input::Malformed(peer) if peer.index() < count => {
                self.upstreams[peer.index()].ban(cx, Offence::Malformed)
            }
            Input::Packet(peer, packet) if peer.index() < count => {
                return self.on_packet(now, peer.index(), packet);
            }
            Input::Rebuilt(id, verdict) if self.arrival(id.root).is_some() => {
                self.end(id.root);
                self.arrivals.retain(|arrival| arrival.id.root != id.root);
                self.gaps.on_filled(id.root);
                self.swarm.adopt(id.root, &verdict);
            }
            // The disk can now give the verdict, which ends the arrival.
            Input::Supplied(ref header, _) if self.arrival(header.id().root).is_some() => {
                let root = header.id().root;
                self.swarm.handle(now, input);
                self.swarm.handle(now, Input::Fetch(root, now + GIVE_UP));
            }
            Input::Slot(_) | Input::Proposer(..) | Input::Epoch(_) => {
                let calendar = self.swarm.calendar();
                let live = calendar.live(self.swarm.slot());
                match &input {
                    Input::Proposer(slot, _) => {
                        self.gaps.on_scheduled(calendar.height(*slot)..=calendar.height(*slot))
                    }
                    Input::Epoch(it) => {
                        self.gaps.on_scheduled(calendar.height(it.first_slot())..=u64::MAX)
                    }
                    _ => {}
                }
                self.swarm.handle(now, input);
                self.review_listing(live.contains(&self.swarm.slot()));
                for from in 0..count {
                    for (alias, header) in self.upstreams[from].take_early() {
                        self.on_announce(now, from, alias, header);
                    }
                }
            }
            _ => {
                self.swarm.handle(now, input);
                let inquiry = self.swarm.new_inquiry();
                return self.inquire(inquiry);
            }
        }
        self.forget_unasked();
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        if now >= self.housekeeping_at {
            self.housekeeping(now);
        }
        self.ask_for_queued(now);
        let Self { swarm, upstreams, arrivals, .. } = self;
        let control = upstreams.iter_mut().find_map(|upstream| upstream.poll(swarm.cx(now)));
        let held = |root| arrivals.iter().find(|it| it.id.root == root).map(|it| &it.held);
        control.or_else(|| swarm.transmit(now, held))
    }

    /// A follower keeps blocks for its own clients and followers. It vouches for nothing.
    fn poll_output(&mut self) -> Option<Output> {
        let mut outputs = std::iter::from_fn(|| self.swarm.poll_output());
        outputs.find(|output| !matches!(output, Output::Event(Event::Custody(..))))
    }

    fn deadline(&self) -> Time {
        let own = self.upstreams.iter().map(Upstream::due).fold(self.housekeeping_at, Time::min);
        own.min(self.swarm.deadline())
    }

    fn swarm(&self) -> &Swarm {
        &self.swarm
    }
}

impl Follower {
    /// The most upstreams. Each may have this node hold sixteen blocks.
    pub const MAX_UPSTREAMS: usize = 16;

    /// A follower that starts at `now`, during `slot`. Each upstream's [`PeerId`] is its position
    /// among `upstreams`, and the driver must let no validator in under any other.
    ///
    /// # Panics
    /// If there is no upstream, or there are too many.
    pub fn new(
        config: Config,
        upstreams: &[PublicKey],
        epoch: Arc<Epoch>,
        slot: Slot,
        now: Time,
    ) -> Self {
        assert!(upstreams.len() <= Self::MAX_UPSTREAMS);
        let (ceiling, uplink) = (config.max_down, Uplink::new(config.max_up));
        let mut swarm = Swarm::new(config, epoch, slot, now);
        let status = |&key| UpstreamStatus { key, rtt_ms: None, useful_bytes: 0 };
        swarm.become_follower(upstreams.iter().map(status).collect());
        let share = ceiling.map(|rate| rate / upstreams.len() as f64);
        let upstreams = (0..upstreams.len() as u32).map(|at| Upstream::new(PeerId(at), share));
        let (arrivals, dropped, gaps, is_busy, served_bytes) = Default::default();
        let (upstreams, housekeeping_at) = (upstreams.collect(), now);
        Self {
            swarm,
            upstreams,
            arrivals,
            dropped,
            gaps,
            backlog: Backlog::default(),
            is_busy,
            ceiling,
            uplink,
            served_bytes,
            housekeeping_at,
        }
    }

    fn arrival(&self, root: Root) -> Option<usize> {
        self.arrivals.iter().position(|arrival| arrival.id.root == root)
    }

    fn on_packet(&mut self, now: Time, from: usize, mut packet: Packet) {
        let Some((sample, messages)) =
            self.upstreams[from].receive(self.swarm.cx(now), &mut packet)
        else {
            return;
        };
        for message in messages {
            match message {
                Message::Announce(alias, header) => self.on_announce(now, from, alias, *header),
                Message::Headers(headers) => self.on_headers(now, from, headers),
                Message::Optional(ROSTERS, bytes) => self.upstreams[from].on_rosters(bytes),
                Message::Optional(UNSURE, bytes) => {
                    self.upstreams[from].on_unsure(bytes[..] != [0])
                }
                Message::Optional(STANDING, bytes) => self.upstreams[from].on_standing(&bytes),
                Message::Optional(LISTED, bytes) => {
                    self.gaps.on_word(self.swarm.calendar(), from, &bytes)
                }
                Message::Optional(EXPIRED, bytes) => self.swarm.on_called_expired(&bytes),
                Message::Synced { slot, .. } => self.upstreams[from].on_slot(slot),
                _ => {}
            }
        }
        let Some(piece) = packet.piece else {
            return self.swarm.cx(now).counters.received_bytes.add(Purpose::Control, sample.bytes);
        };
        self.is_busy = true;
        let is_useful = self.on_piece(now, from, piece).unwrap_or_else(|offence| {
            self.upstreams[from].ban(self.swarm.cx(now), offence);
            false
        });
        let purpose = if is_useful { Purpose::Relay } else { Purpose::Surplus };
        self.swarm.cx(now).counters.received_bytes.add(purpose, sample.bytes);
        self.upstreams[from].on_piece(now, sample, is_useful);
    }

    /// An upstream lists blocks that this node may have missed.
    fn on_headers(&mut self, now: Time, from: usize, headers: Vec<Header>) {
        let (calendar, slot) = (self.swarm.calendar(), self.swarm.slot());
        let retained = calendar.oldest(slot)..calendar.after(slot, 1);
        for header in headers.into_iter().filter(|it| retained.contains(&it.slot)) {
            match self.swarm.judge(PeerId(from as u32), header, false) {
                Err(Refusal::Forged) => {
                    return self.upstreams[from].ban(self.swarm.cx(now), Offence::BadHeader);
                }
                _ => {
                    let is_admitted = self.swarm.has_admitted(&header);
                    if !is_admitted {
                        self.swarm.on_unjudged(header.id());
                    }
                    self.gaps.on_listed(from, calendar.height(header.slot), is_admitted)
                }
            }
        }
    }

    fn on_announce(&mut self, now: Time, from: usize, alias: Alias, header: Header) {
        let id = header.id();
        let judged = self.swarm.judge(PeerId(from as u32), header, self.gaps.is_sought(id.root));
        self.upstreams[from].on_alias(alias, id, judged == Ok(true));
        if judged != Err(Refusal::Forged) && !self.swarm.has_admitted(&header) {
            self.on_unadmitted(now, from, (alias, header), judged);
        }
        // A client gains nothing by a block's going out of turn, until its cap has ended.
        let is_live = self.swarm.calendar().live(self.swarm.slot()).contains(&id.slot);
        let takes_turns = self.swarm.upstreams_mut()[from].key == header.proposer
            && self.swarm.has_admitted(&header)
            && self.upstreams[from]
                .queued_at(id.root)
                .map_or(is_live, |at| now - at < egress::WINDOW);
        let (cx, upstream) = (self.swarm.cx(now), &mut self.upstreams[from]);
        match judged {
            Ok(true) if upstream.is_asked_for(id.root) => upstream.ask_again(id.root),
            Ok(true) if takes_turns => upstream.queue(cx, alias, header),
            Ok(true) if upstream.is_connected() => self.ask(now, from, (alias, header), false),
            Ok(_) | Err(Refusal::Early) => {}
            Err(Refusal::Forged) => upstream.ban(cx, Offence::BadHeader),
            Err(Refusal::Unwanted(reason)) => cx.count_drop(reason),
        }
    }

    /// Asks for the blocks whose turn has come, if they are still lacking.
    fn ask_for_queued(&mut self, now: Time) {
        let oldest = self.swarm.calendar().oldest(self.swarm.slot());
        for from in 0..self.upstreams.len() {
            while let Some((alias, header)) = self.upstreams[from].take_queued(oldest) {
                if self.swarm.still_lacks(header.id())
                    && !self.upstreams[from].is_asked_for(header.id().root)
                {
                    self.ask(now, from, (alias, header), true);
                }
            }
        }
    }

    fn ask(&mut self, now: Time, from: usize, (alias, header): (Alias, Header), is_own: bool) {
        let id = header.id();
        let Some(position) = self.arrival(id.root).or_else(|| self.open(now, from, header)) else {
            return self.swarm.cx(now).count_drop(Dropped::Transfer);
        };
        let arrival = &self.arrivals[position];
        if arrival.is_gathered() {
            return;
        }
        let count = arrival.sharers.len() as u8;
        let index = arrival.sharers.iter().position(|&it| it == from);
        let stripe = index.map_or(Stripe::NONE, |index| Stripe { index: index as u8, count });
        // The block that is being sent is gaining, so one always finishes.
        let gained_at = |root| self.arrival(root).map(|at| self.arrivals[at].gained_at);
        let is_full = self.upstreams[from].asked().count() >= MAX_FEEDS;
        let stalest = self.upstreams[from].asked().min_by_key(|&root| gained_at(root));
        if let Some(root) = stalest.filter(|_| is_full) {
            self.swarm.cx(now).count_drop(Dropped::Transfer);
            self.upstreams[from].stop(root);
        }
        self.upstreams[from].ask(Ask {
            id,
            alias: Some(alias),
            twin: None,
            stripe,
            is_own,
            waiting: Vec::new(),
        });
        self.forget_unasked();
    }

    /// An announced header may wait for the chain's word on its slot. If it cannot, it must be listed then.
    fn on_unadmitted(
        &mut self,
        now: Time,
        from: usize,
        (alias, header): (Alias, Header),
        judged: Result<bool, Refusal>,
    ) {
        let (calendar, slot) = (self.swarm.calendar(), self.swarm.slot());
        let waits = judged == Err(Refusal::Early) || (judged.is_ok() && header.slot >= slot);
        let (cx, live) = (self.swarm.cx(now), calendar.live(slot));
        let dropped = waits.then(|| self.upstreams[from].keep_early(cx, alias, header)).flatten();
        let passed = (!waits || header.slot < *live.start()).then_some(header);
        for lost in dropped.into_iter().chain(passed) {
            if (calendar.oldest(slot)..=*live.end()).contains(&lost.slot) {
                self.gaps.on_refused(calendar.height(lost.slot));
            }
        }
    }

    fn open(&mut self, now: Time, from: usize, header: Header) -> Option<usize> {
        if self.arrivals.iter().filter(|arrival| arrival.is_gathered()).count() >= MAX_FEEDS {
            return None;
        }
        // One that has signed only a stand-in has no cap. If it is still fetching, its stripe shows that.
        let signer = self.swarm.upstreams_mut().iter().position(|it| it.key == header.proposer);
        let proposer = signer.filter(|_| self.swarm.is_proposal(&header));
        let sharers = (self.upstreams.iter().enumerate())
            .filter(|&(at, it)| Some(at) != proposer && (at == from || it.answers()));
        let sharers = sharers.map(|(at, _)| at).collect();
        self.swarm.explain_arrival(header.id());
        self.arrivals.push(Arrival {
            id: header.id(),
            commitment: header.commitment,
            held: Verified::new(header.commitment),
            sharers,
            first_chunk_at: None,
            gained_at: now,
            idle: Duration::ZERO,
            find_at: now + LATE,
        });
        self.review_coming(now);
        Some(self.arrivals.len() - 1)
    }

    /// Tells the swarm which blocks must not be called expired. An upstream does not say how much it has, so
    /// they are those that gain, and those that may only be waiting behind one: shown, or yet to be asked for.
    fn review_coming(&mut self, now: Time) {
        let gains = |it: &Arrival| {
            let has_gained = it.held.count() > 0 && it.idle < LATE && now - it.gained_at < GIVE_UP;
            it.is_gathered() || has_gained
        };
        let awaited = BTreeSet::from_iter(self.swarm.awaited());
        let has_backlog = self.arrivals.iter().any(|it| gains(it) && awaited.contains(&it.id.root));
        self.backlog.review(now, &awaited, has_backlog);
        let coming = self.arrivals.iter().filter(|it| gains(it) || now - it.gained_at < STALLED);
        let mut roots = BTreeSet::from_iter(coming.map(|it| it.id.root));
        roots.extend(self.backlog.waiting(now));
        // Between two blocks none gains.
        if self.arrivals.iter().any(|it| it.is_gathered() && awaited.contains(&it.id.root)) {
            self.backlog.next_by = now + LATE;
        }
        let has_begun =
            |root| self.arrival(root).is_some_and(|at| self.arrivals[at].held.count() > 0);
        let waits = |root| has_backlog || (now < self.backlog.next_by && !has_begun(root));
        roots.extend(
            awaited.into_iter().filter(|&it| waits(it) && self.swarm.commitment(it).is_some()),
        );
        let gathered = self.arrivals.iter().filter(|it| it.is_gathered()).map(|it| it.id.root);
        self.swarm.set_coming(roots, gathered.collect());
    }

    /// Checks a piece, and says whether it was new.
    fn on_piece(&mut self, now: Time, from: usize, piece: Piece) -> Result<bool, Offence> {
        let Some(ask) = self.upstreams[from].ask_of(piece.alias) else { return Ok(false) };
        let root = ask.id.root;
        let arrival = self.arrivals.iter_mut().find(|arrival| arrival.id.root == root);
        let arrival = arrival.expect("a block that is asked for is being gathered");
        match (arrival.held.check(piece.id, &piece.bytes)?, piece.id) {
            (Checked::Uncheckable, _) => {
                ask.waiting.push(piece);
                Ok(false)
            }
            (checked, PieceId::Proof(group)) => {
                let is_its = |it: &mut Piece| arrival.held.group_of(it.id) == Some(group.into());
                for chunk in Vec::from_iter(ask.waiting.extract_if(.., is_its)) {
                    self.on_piece(now, from, chunk)?;
                }
                Ok(checked == Checked::New)
            }
            (Checked::Held, _) => Ok(false),
            (Checked::New, _) => {
                (arrival.gained_at, arrival.idle) = (now, Duration::ZERO);
                let first_chunk_at = *arrival.first_chunk_at.get_or_insert(now);
                let (cx, held) = (self.swarm.cx(now), &arrival.held);
                let wire_bytes = cx.counters.received_bytes.total();
                cx.records.on_chunk(now, arrival.id, (PeerId(from as u32), None), wire_bytes);
                if arrival.is_gathered() {
                    cx.output(Output::Rebuild(arrival.id, arrival.commitment, held.pieces()));
                    cx.raise(Signal::Gathered(arrival.id, first_chunk_at));
                    self.end(root);
                    self.review_coming(now);
                }
                Ok(true)
            }
        }
    }

    /// Tells every upstream that is sending this root to stop.
    fn end(&mut self, root: Root) {
        self.upstreams.iter_mut().for_each(|upstream| upstream.stop(root));
    }

    /// Drops what no upstream is asked for any more, unless the codec has it.
    fn forget_unasked(&mut self) {
        let is_asked = |root| self.upstreams.iter().any(|upstream| upstream.is_asked_for(root));
        for arrival in self.arrivals.extract_if(.., |it| !it.is_gathered() && !is_asked(it.id.root))
        {
            // Another upstream may announce it in a moment, so it is not missing yet.
            if self.dropped.iter().all(|&(id, _)| id != arrival.id) {
                self.dropped.push((arrival.id, arrival.gained_at + GIVE_UP));
            }
            if self.dropped.len() > MAX_DROPPED {
                self.swarm.on_given_up(self.dropped.remove(0).0);
            }
        }
    }

    fn review_uplink(&mut self, now: Time) {
        let total = self.swarm.counters().sent_bytes.get(Purpose::Follower);
        let sent = total - std::mem::replace(&mut self.served_bytes, total);
        let elapsed = now - self.housekeeping_at + HOUSEKEEPING;
        let words = self.upstreams.iter_mut().filter_map(|it| it.word_on_uplink(now, sent > 0));
        self.uplink.review(sent as f64 / elapsed.as_secs_f64(), words);
        self.swarm.set_uplink(self.uplink.rate());
    }

    /// Divides the ceiling among the upstreams that bring something. The others keep enough to begin.
    fn share_ceiling(&mut self) {
        let Some(ceiling) = self.ceiling else { return };
        let latest = self.upstreams.iter().map(Upstream::useful_at).fold(Time::ZERO, Time::max);
        let is_idle = |it: &Upstream| latest - it.useful_at() > IDLE.0;
        let (all, idle) =
            (self.upstreams.len(), self.upstreams.iter().filter(|it| is_idle(it)).count());
        let least = IDLE.1 * ceiling / all as f64;
        let full = (ceiling - idle as f64 * least) / (all - idle) as f64;
        for upstream in &mut self.upstreams {
            upstream.set_ceiling(if is_idle(upstream) { least } else { full });
        }
    }

    fn inquire(&mut self, inquiries: impl IntoIterator<Item = Message>) {
        for inquiry in inquiries {
            self.upstreams.iter_mut().for_each(|upstream| upstream.inquire(&inquiry));
        }
    }

    /// Tells the swarm whether it has all the headers. Its slot `is_steady` unless it has just leapt.
    fn review_listing(&mut self, is_steady: bool) {
        let (calendar, slot) = (self.swarm.calendar(), self.swarm.slot());
        if is_steady && self.swarm.is_caught_up() && self.upstreams.iter().any(Upstream::answers) {
            self.gaps.on_steady(calendar, slot);
        } else {
            self.gaps.on_missed();
        }
        // An upstream that is cut off brings no headers, and says so when it is asked.
        // Nor does one that has not caught up, and those of one that goes by another set cannot be admitted.
        // One that is no nearer to a validator may be relying on this node.
        let depth = self.swarm.standing().via.len().max(1);
        let is_source = |(at, it): (usize, &Upstream)| {
            let differs = it.rosters().is_some_and(|its| self.swarm.differs_from(its));
            let lacks = self.gaps.lacks_headers(at) || it.is_unsure();
            it.answers() && it.depth() < depth && !(lacks || differs)
        };
        let has_source = self.upstreams.iter().enumerate().any(is_source);
        self.swarm.set_has_headers(has_source && self.gaps.is_complete(calendar, slot));
    }

    /// Looks for gaps if it is time, and gives those to ask for now.
    fn tend_gaps(&mut self, now: Time) -> Vec<Root> {
        // An earlier release lists nothing. Its silence stands for that only if no other upstream can list.
        if let Some((from, first)) = self.gaps.silent(now) {
            let can_list = |(at, it): (usize, &Upstream)| {
                it.answers()
                    && !it.is_of_earlier_release()
                    && !it.hearsay(now).is_unsure
                    && !self.gaps.is_mute(at)
            };
            if self.upstreams[from].answers()
                && self.upstreams[from].is_of_earlier_release()
                && !self.upstreams.iter().enumerate().any(can_list)
            {
                self.gaps.on_all_listed(self.swarm.calendar(), from, first);
            } else {
                self.gaps.on_silence(from);
            }
        }
        let answering = (0..self.upstreams.len()).filter(|&at| self.upstreams[at].answers());
        let (answering, calendar) = (Vec::from_iter(answering), self.swarm.calendar());
        if let Some((to, slots)) =
            self.gaps.next_look(now, (calendar, self.swarm.slot()), &answering)
        {
            self.swarm.read_twins(&slots);
            let question = self.gaps.on_look(calendar, &slots, &self.swarm.blocks_in(&slots));
            question.into_iter().for_each(|question| self.upstreams[to].send(question));
        }
        let filling = self.arrivals.iter().filter(|it| self.gaps.is_sought(it.id.root)).count();
        let room = if answering.is_empty() { 0 } else { MAX_FILLING.saturating_sub(filling) };
        let queued = self.upstreams.iter().flat_map(Upstream::queued);
        let under_way =
            BTreeSet::from_iter(self.arrivals.iter().map(|it| it.id.root).chain(queued));
        self.gaps.take_due(now, room, |root| under_way.contains(&root))
    }

    fn give_up_stalled(&mut self, now: Time) {
        let idle = if std::mem::take(&mut self.is_busy) { Duration::ZERO } else { HOUSEKEEPING };
        self.arrivals.iter_mut().for_each(|arrival| arrival.idle += idle);
        let stalled =
            self.arrivals.iter().filter(|it| !it.is_gathered() && now - it.gained_at > GIVE_UP);
        let is_sought =
            |root| self.gaps.is_sought(root) || self.swarm.awaited().any(|it| it == root);
        let is_queued =
            |it: &Arrival| it.held.count() > 0 && it.idle <= GIVE_UP && is_sought(it.id.root);
        for (id, is_queued) in Vec::from_iter(stalled.map(|it| (it.id, is_queued(it)))) {
            self.swarm.on_given_up(id);
            if !is_queued {
                debug!(block = ?id, "a block is given up");
                self.arrivals.retain(|arrival| arrival.id != id);
                self.end(id.root);
            }
        }
    }

    fn housekeeping(&mut self, now: Time) {
        self.review_uplink(now);
        self.share_ceiling();
        self.housekeeping_at = now + HOUSEKEEPING;
        self.give_up_stalled(now);
        let has_resumed = |id: BlockId| self.arrivals.iter().any(|it| it.id.root == id.root);
        for (id, _) in self.dropped.extract_if(.., |&mut (id, at)| now > at && !has_resumed(id)) {
            self.swarm.on_given_up(id);
        }
        for arrival in self.arrivals.iter().filter(|it| now - it.gained_at > STALLED) {
            self.upstreams.iter_mut().for_each(|upstream| upstream.ask_for_twin(arrival.id.root));
        }
        let is_coming = |root| {
            let arrival = self.arrival(root).map(|at| &self.arrivals[at]);
            arrival
                .is_some_and(|it| it.is_gathered() || now < it.find_at.min(it.gained_at + STALLED))
        };
        // A random order keeps roots that nobody has from standing in the way of others.
        let mut sought = Vec::from_iter(self.swarm.awaited().filter(|&root| !is_coming(root)));
        let room = MAX_OLD.saturating_sub(self.arrivals.len()).max(1);
        sought.shuffle(&mut self.swarm.cx(now).rng);
        let passed_over = sought.split_off(room.min(sought.len()));
        self.backlog.on_pass(now, &sought, &passed_over);
        self.review_coming(now);
        // An upstream may search only for the first. By lot alone, one of a backlog could wait for very long.
        if sought.len() > 1 && self.swarm.cx(now).rng.random() {
            sought.sort_by_key(|&root| self.swarm.awaited_since(root));
        }
        // An upstream that lacks a gap's block too seeks only one at a time, and forgets the others.
        let unbegun = self.arrivals.iter().filter(|it| it.held.count() == 0 && now >= it.find_at);
        let gaps =
            unbegun.filter(|it| self.gaps.is_sought(it.id.root) && !sought.contains(&it.id.root));
        sought.extend(gaps.min_by_key(|it| it.find_at).map(|it| it.id.root));
        sought.extend(self.tend_gaps(now));
        for arrival in self.arrivals.iter_mut().filter(|it| sought.contains(&it.id.root)) {
            arrival.find_at = now + LATE;
        }
        for (at, upstream) in self.upstreams.iter_mut().enumerate() {
            upstream.tend(self.swarm.cx(now));
            sought.iter().for_each(|&root| upstream.find(root));
            upstream.report(&mut self.swarm.upstreams_mut()[at]);
        }
        let inquiries = self.swarm.open_inquiries();
        self.inquire(inquiries);
        let words = self.upstreams.iter().map(|it| it.hearsay(now)).collect();
        self.swarm.compare(self.upstreams.iter().filter_map(Upstream::rosters), words);
        self.review_listing(true);
        self.forget_unasked();
    }
}

#[cfg(test)]
mod tests;
