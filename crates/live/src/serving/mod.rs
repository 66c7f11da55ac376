//! Serving followers: nodes outside the roster, which get what this node has to spare.
//!
//! This part owns their links, and a [`Feed`] for each block that one has asked for. It reads the
//! chunks that the node has anyway, and raises no signal. No other part knows a [`FollowerId`], so
//! nothing that a follower says can count as a receipt, a claim or a measurement.
//!
//! Who is a follower, and how many there may be, is the driver's business. This part admits only [`guests`].

mod feed;
mod guests;
mod reader;

use std::time::Duration;

use swell_codec::{Pieces, Root};

use self::feed::Feed;
pub(crate) use self::feed::Source;
use self::guests::Guests;
pub(crate) use self::guests::{Guest, Referral, is_guest};
use self::reader::Reader;
use crate::bucket::Bucket;
use crate::capacity::Intake;
use crate::catalog::{BlobRecord, Record};
use crate::cx::Cx;
use crate::label::Label;
use crate::links::{Link, Requests};
use crate::seam::Report;
use crate::signal::{Alias, Shipment};
use crate::transfers::Verified;
use crate::wire::{Hop, Message, Packet, Piece, Stripe};
use crate::{BlockId, Dropped, FollowerId, IndexSet, Output, PeerId, Time};

/// The most blocks that a follower may be asking one upstream for. This and the rate of requests grow with [`Cx::scale`].
pub(crate) const MAX_FEEDS: usize = 16;
/// A link that has not answered for this long is closed.
pub(crate) const MAX_SILENCE: Duration = Duration::from_secs(12);
/// The messages and urgent packets that either end may send each second, and for how long it may
/// save that up. An honest one that catches up sends about half.
const REQUESTS_PER_S: f64 = 200.0;
const REQUEST_BURST: Duration = Duration::from_secs(2);
/// A follower gets so many pieces in a row, which can leave in one system call.
const RUN: usize = 8;
/// Live blocks may never pause, so a follower's old blocks have one piece in so many. Where live ones take a third of its
/// downlink, that is the least share that a validator gives them.
const OLD_PART: u32 = 4;
/// The reads of one tick have this many bytes at most, for all followers. Each counts as the second at least.
const READ_BYTES: usize = 512 << 10;
const LEAST_READ_BYTES: usize = READ_BYTES / 16;
/// Validators can ask for old blocks without end. So followers let only so many pieces of those go first,
/// and wait for an idle disk for only this long after their last read.
const MAX_PASSED: u32 = 3;
const DISK_PATIENCE: Duration = Duration::from_millis(100);
/// The pause after a read that failed.
const PAUSE: Duration = Duration::from_secs(1);
/// Followers send no pieces.
const NO_INTAKE: Intake = Intake { grant: 0.0, own_queue: Duration::ZERO };

/// One end of a link between a follower and an upstream.
pub(crate) struct Session {
    pub link: Link,
    requests: Bucket,
}

impl Session {
    pub fn new(now: Time, packet_bytes: usize) -> Self {
        let requests = Bucket::new(REQUESTS_PER_S, REQUEST_BURST);
        Self { link: Link::new(now, packet_bytes), requests }
    }

    /// Whether the other end may ask for the work that this packet causes. If not, the packet is
    /// not acknowledged, and will come again.
    pub fn affords(&mut self, cx: &mut Cx, packet: &Packet) -> bool {
        let now = cx.now;
        self.pays(cx, packet, |link, price| link.try_spend(now, price.max(1)))
    }

    fn pays(
        &mut self,
        cx: &mut Cx,
        packet: &Packet,
        take: impl FnOnce(&mut Bucket, usize) -> bool,
    ) -> bool {
        self.link.set_scale(cx.scale);
        self.requests.set_rate(REQUESTS_PER_S * cx.scale as f64);
        let is_urgent = packet.stamp.is_some_and(|stamp| stamp.urgent);
        let price_of = |(_, message): &(u16, Message)| match message {
            Message::Control(control) => control.price(),
            _ => 1,
        };
        let price = packet.messages.iter().map(price_of).sum();
        let is_paid = (price == 0 && !is_urgent) || take(&mut self.requests, price);
        if !is_paid {
            cx.count_drop(Dropped::FloodMessage);
        }
        is_paid
    }

    pub fn is_dead(&self, now: Time) -> bool {
        self.link.silent_since().is_some_and(|since| now - since > MAX_SILENCE)
    }
}

struct Seat {
    id: FollowerId,
    session: Session,
    /// In the order of serving: live blocks before old ones, and each as they were asked for.
    feeds: Vec<Feed>,
    /// How many pieces of live blocks it has been sent since the last of an old one.
    live_run: u32,
    /// The feed that it has just stopped. It may be about to ask for that root under another slot.
    stopped: Option<Feed>,
    /// For its old blocks and for its live ones.
    readers: [Reader; 2],
    /// When chunks were last read for it.
    read_at: Time,
    /// It keeps its turn for so many more pieces, because it has no other upstream. That is good
    /// for a block that came after it connected, and after the last such block, so a lie gains little.
    precedence: u32,
    precedence_since: Time,
    /// Whether the node had nothing for it when it last looked. Only an input can change that.
    is_starved: bool,
    /// Whether it has let its messages pile up.
    is_clogged: bool,
}

impl Seat {
    fn control_at(&self, now: Time, allowed_at: impl Fn(FollowerId, &Link) -> Time) -> Time {
        let link = &self.session.link;
        if link.due() <= now { allowed_at(self.id, link) } else { link.due() }
    }

    fn on_lost(&mut self, lost: Vec<Shipment>) {
        for Shipment { alias, id, .. } in lost {
            self.feeds.iter_mut().filter(|feed| feed.alias == alias).for_each(|f| f.on_lost(id));
        }
    }

    fn next_piece<'a>(&mut self, now: Time, source: impl Fn(&Feed) -> Source<'a>) -> Option<Piece> {
        let owners = self.readers.each_mut().map(|reader| {
            reader.waits_for = None;
            let owner = reader.owner(&self.feeds);
            owner.filter(|feed| matches!(source(feed), Source::Disk)).map(|feed| feed.id.root)
        });
        let live_count = self.feeds.partition_point(|feed| feed.is_live);
        let passed = if self.live_run >= OLD_PART - 1 { live_count } else { 0 };
        let order = (passed..self.feeds.len()).chain(0..passed);
        let order = [false, true].into_iter().flat_map(|it| order.clone().map(move |at| (at, it)));
        for (position, is_pausing) in order {
            let feed = &mut self.feeds[position];
            if feed.is_done() || feed.is_pausing(now) != is_pausing {
                continue;
            }
            let (root, kind) = (feed.id.root, usize::from(feed.is_live));
            let reader = &mut self.readers[kind];
            let next = match source(feed) {
                Source::Nothing => None,
                Source::Arriving(held) => feed.next(held, false),
                Source::Whole(held) => feed.next(held, true),
                Source::Disk if reader.waits_for.or(owners[kind]).is_some_and(|it| it != root) => {
                    None
                }
                Source::Disk => {
                    let next = reader.chunks_of(root).and_then(|held| feed.next(held, true));
                    reader.waits_for = next.is_none().then_some(root);
                    next
                }
            };
            if let Some((id, bytes)) = next {
                self.live_run = if feed.is_live { self.live_run.saturating_add(1) } else { 0 };
                return Some(Piece { alias: feed.alias, id, hop: Hop::Relay, bytes, hashed: None });
            }
        }
        None
    }
}

#[derive(Default)]
pub(crate) struct Serving {
    /// One for each connection, in the order of their turns.
    seats: Vec<Seat>,
    requests: Requests,
    /// How many pieces the first has had in this turn.
    run: usize,
    /// How many pieces that validators have asked for have gone since followers were last due.
    passed: u32,
    may_read_at: Time,
    pub guests: Guests,
    /// One for each seat at most.
    pub referrals: Vec<Referral>,
}

/// What followers say.
impl Serving {
    pub fn ids(&self) -> impl ExactSizeIterator<Item = FollowerId> {
        self.seats.iter().map(|seat| seat.id)
    }

    /// The links of this node's own followers. Custody never hears of a guest.
    pub fn links(&self) -> impl Iterator<Item = (PeerId, &Link)> {
        let own = self.seats.iter().filter(|seat| !is_guest(seat.id));
        own.map(|seat| (seat.id.connection(), &seat.session.link))
    }

    /// Our aliases for the blocks that followers are being sent.
    pub fn aliases(&self) -> impl Iterator<Item = Alias> {
        self.seats.iter().flat_map(|seat| &seat.feeds).map(|feed| feed.alias)
    }

    /// The blocks of which each is still owed some.
    pub fn unfinished(&self) -> impl Iterator<Item = (FollowerId, BlockId)> {
        self.seats.iter().flat_map(|seat| {
            seat.feeds.iter().filter(|feed| !feed.is_done()).map(|feed| (seat.id, feed.id))
        })
    }

    fn seat(&mut self, id: FollowerId) -> Option<&mut Seat> {
        self.seats.iter_mut().find(|seat| seat.id == id)
    }

    pub fn on_connected(&mut self, cx: &mut Cx, id: FollowerId, packet_bytes: usize) {
        let now = cx.now;
        self.on_disconnected(cx, id);
        report_link(cx, id, Report::LinkUp);
        self.seats.push(Seat {
            id,
            session: Session::new(now, packet_bytes),
            feeds: Vec::new(),
            live_run: 0,
            stopped: None,
            readers: Default::default(),
            read_at: now,
            precedence: 0,
            precedence_since: now,
            is_starved: true,
            is_clogged: false,
        });
    }

    pub fn on_disconnected(&mut self, cx: &mut Cx, id: FollowerId) {
        if self.seats.extract_if(.., |seat| seat.id == id).next().is_some() {
            report_link(cx, id, Report::LinkDown);
        }
    }

    /// Takes in a packet, and gives the messages whose turn has come.
    pub fn on_packet(&mut self, cx: &mut Cx, id: FollowerId, packet: Packet) -> Vec<Message> {
        let Some(seat) = self.seats.iter_mut().find(|seat| seat.id == id) else {
            return Vec::new();
        };
        if let Some(ack) = &packet.ack {
            let mut lost = Vec::new();
            seat.session.link.acknowledged(cx.now, ack, &mut lost);
            seat.on_lost(lost);
        }
        let (stamp, wire_bytes) = (packet.stamp, packet.wire_bytes());
        let (now, all) = (cx.now, &mut self.requests);
        all.set_keys(usize::MAX, cx.scale);
        let take = |link: &mut Bucket, price| all.take(now, id.connection(), link, price);
        let stamp = stamp.filter(|_| seat.session.pays(cx, &packet, take));
        let link = &mut seat.session.link;
        let taken = stamp.and_then(|it| link.receive(cx.now, it, wire_bytes, packet.messages));
        taken.map(|(_, messages)| messages).unwrap_or_default()
    }

    /// `is_capped` says that a proposer's cap limits this block. No one slot's allowance may then be
    /// enough for all followers, so one that turns to it from another slot of its root goes on.
    pub fn on_follow(
        &mut self,
        cx: &mut Cx,
        id: FollowerId,
        (record, is_live): (&Record, bool),
        stripe: Stripe,
        is_capped: bool,
    ) {
        let Some(Seat { feeds, stopped, precedence, precedence_since, .. }) = self.seat(id) else {
            return;
        };
        let root = record.id().root;
        if feeds.iter().any(|feed| feed.id.root == root) {
            return;
        } else if feeds.len() >= MAX_FEEDS * cx.scale {
            return cx.count_drop(Dropped::Request);
        }
        if is_live && stripe.count == 1 && record.seen_at > *precedence_since {
            *precedence = record.label.commitment().layout().k();
            *precedence_since = record.seen_at;
        }
        let position = feeds.partition_point(|feed| feed.is_live || !is_live);
        let mut feed = Feed::new(record, is_live, stripe);
        let is_twin = |earlier: &Feed| earlier.id.root == root && earlier.id != feed.id;
        if let Some(earlier) = stopped.take().filter(|it| is_capped && is_twin(it)) {
            feed.resume(&earlier);
        }
        feeds.insert(position, feed);
    }

    pub fn on_follow_slice(
        &mut self,
        cx: &mut Cx,
        id: FollowerId,
        slice: &BlobRecord,
        stripe: Stripe,
    ) {
        let Some(Seat { feeds, .. }) = self.seat(id) else { return };
        if feeds.len() >= MAX_FEEDS {
            cx.count_drop(Dropped::Request);
        } else if feeds.iter().all(|feed| feed.id != slice.header.id()) {
            let feed = Feed::of((Label::Blob(slice.header.clone()), slice.alias), true, stripe);
            feeds.insert(feeds.partition_point(|feed| feed.is_live), feed);
        }
    }

    pub fn on_stop(&mut self, id: FollowerId, root: Root) {
        if let Some(seat) = self.seat(id) {
            seat.stopped = seat.feeds.extract_if(.., |feed| feed.id.root == root).next();
            for reader in &mut seat.readers {
                reader.read.take_if(|(of, _)| *of == root);
            }
        }
    }
}

/// What they are sent.
impl Serving {
    pub fn send(&mut self, id: FollowerId, message: Message) {
        if let Some(seat) = self.seat(id) {
            seat.is_clogged |= !seat.session.link.send(message);
        }
    }

    /// The next packet without a piece. `allowed_at` says when the upload budget allows one on a link.
    /// `own_queue` is the delay in front of this node's downlink, which is not a follower's doing.
    pub fn next_control(
        &mut self,
        now: Time,
        allowed_at: impl Fn(FollowerId, &Link) -> Time,
        own_queue: impl Fn(FollowerId) -> Duration,
    ) -> Option<(FollowerId, Packet)> {
        let is_due = |seat: &&mut Seat| seat.control_at(now, &allowed_at) <= now;
        self.seats.iter_mut().filter(is_due).find_map(|seat| {
            let mut lost = Vec::new();
            let intake = Intake { own_queue: own_queue(seat.id), ..NO_INTAKE };
            let packet = seat.session.link.poll(now, intake, &mut lost);
            seat.on_lost(lost);
            Some((seat.id, packet?))
        })
    }

    /// The next piece, if the uplink `has_room`. Followers take turns, each within its own grant.
    /// `source` says where a block's chunks are to be had.
    pub fn next_piece<'a>(
        &mut self,
        now: Time,
        has_room: bool,
        source: impl Fn(FollowerId, BlockId) -> Source<'a>,
    ) -> Option<(FollowerId, Packet)> {
        let (position, piece) =
            self.seats.iter_mut().enumerate().find_map(|(position, seat)| {
                let may_go = has_room && seat.session.link.ready_at().is_some_and(|at| at <= now);
                let id = seat.id;
                let piece =
                    may_go.then(|| seat.next_piece(now, |feed| source(id, feed.id))).flatten();
                seat.is_starved =
                    seat.feeds.iter().all(Feed::is_done) || (may_go && piece.is_none());
                Some((position, piece?))
            })?;
        let seat = &mut self.seats[position];
        let sent = (seat.id, seat.session.link.carry(now, piece, || NO_INTAKE));
        seat.precedence = seat.precedence.saturating_sub(1);
        self.run = if position == 0 && seat.precedence == 0 { (self.run + 1) % RUN } else { 1 };
        self.seats.rotate_left(position + usize::from(self.run == 0));
        Some(sent)
    }

    /// When it may next have a packet, if the uplink has room for pieces at `room_at`.
    pub fn deadline(
        &self,
        now: Time,
        room_at: Time,
        allowed_at: impl Fn(FollowerId, &Link) -> Time,
    ) -> Time {
        let due = |seat: &Seat| {
            let link = &seat.session.link;
            let piece_at = link.ready_at().filter(|_| !seat.is_starved).unwrap_or(Time::NEVER);
            seat.control_at(now, &allowed_at).min(piece_at.max(room_at))
        };
        self.seats.iter().map(due).min().unwrap_or(Time::NEVER)
    }

    /// A piece that a validator has asked for has gone at the scavenger's pace.
    pub fn on_passed(&mut self) {
        self.passed = self.passed.saturating_add(1);
    }

    /// Whether followers go first this once.
    pub fn take_turn(&mut self) -> bool {
        self.passed >= MAX_PASSED && std::mem::take(&mut self.passed) > 0
    }

    /// Whether followers have waited long enough for the disk to be idle.
    pub fn is_read_due(&self, now: Time) -> bool {
        self.seats.iter().all(|seat| now - seat.read_at >= DISK_PATIENCE)
    }

    pub fn waits_for_disk(&self) -> bool {
        self.seats.iter().flat_map(|seat| &seat.readers).any(|reader| reader.waits_for.is_some())
    }

    /// The chunks to read for the followers that have waited longest. `on_disk` gives a root's. Those that
    /// need the same chunks share a read.
    pub fn next_reads(
        &mut self,
        now: Time,
        on_disk: impl Fn(Root) -> IndexSet,
    ) -> Vec<(BlockId, IndexSet)> {
        let (mut reads, mut left_bytes) = (Vec::<(BlockId, IndexSet)>::new(), READ_BYTES);
        let mut seats = Vec::from_iter(self.seats.iter_mut().filter(|_| now >= self.may_read_at));
        seats.sort_by_key(|seat| seat.read_at);
        for Seat { feeds, readers, read_at, .. } in seats {
            for reader in readers.iter_mut().rev() {
                let feed = feeds.iter().find(|feed| Some(feed.id.root) == reader.waits_for);
                let Some(feed) = feed else {
                    reader.waits_for = None;
                    continue;
                };
                let (root, chunk_bytes) = (feed.id.root, feed.commitment.layout().chunk_bytes());
                let chunks = feed.upcoming(&on_disk(root), READ_BYTES / chunk_bytes);
                let bytes = (chunks.len() as usize * chunk_bytes).max(LEAST_READ_BYTES);
                match reads.iter().find(|(id, _)| id.root == root) {
                    Some((_, theirs)) if *theirs == chunks => {}
                    None if bytes <= left_bytes => {
                        left_bytes -= bytes;
                        reads.push((feed.id, chunks));
                    }
                    _ => continue,
                }
                let read = Some((root, Verified::new(feed.commitment)));
                (*reader, *read_at) = (Reader { read, waits_for: None }, now);
            }
        }
        reads
    }

    /// The disk has answered, with nothing if the read failed. It may have been another part's read.
    pub fn on_loaded(&mut self, now: Time, root: Root, pieces: Option<&Pieces>) {
        let Some(pieces) = pieces else { return self.may_read_at = now + PAUSE };
        let readers = self.seats.iter_mut().flat_map(|seat| &mut seat.readers);
        for (of, held) in readers.filter_map(|reader| reader.read.as_mut()) {
            if *of == root && held.count() == 0 {
                held.add(pieces);
            }
        }
    }

    /// Closes the links that do not work, and returns their followers.
    pub fn tend(&mut self, cx: &mut Cx) -> Vec<FollowerId> {
        let now = cx.now;
        let gone = self.seats.extract_if(.., |seat| seat.is_clogged || seat.session.is_dead(now));
        let close = |seat: Seat| {
            cx.counters.dropped.add(Dropped::ClogLink, seat.is_clogged.into());
            cx.output(Output::Close(seat.id.connection()));
            report_link(cx, seat.id, Report::LinkDown);
            seat.id
        };
        gone.map(close).collect()
    }

    pub fn check_invariants(&self, cx: &Cx) {
        assert!(self.seats.iter().all(|seat| seat.feeds.len() <= MAX_FEEDS * cx.scale));
    }
}

fn report_link(cx: &mut Cx, id: FollowerId, report: fn(PeerId) -> Report) {
    if !is_guest(id) {
        cx.report(report(id.connection()));
    }
}

#[cfg(test)]
mod tests;
