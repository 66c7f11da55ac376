//! Serving followers: nodes outside the roster, which get what this node has to spare.
//!
//! This part owns their links, and a [`Feed`] for each block that one is pushed or has asked for. It reads the
//! chunks that the node has anyway, and raises no signal. No other part knows a [`FollowerId`], so
//! nothing that a follower says can count as a receipt, a claim or a measurement.
//!
//! | module | decides |
//! |---|---|
//! | [`seats`], [`load`] | whose subscriptions stand, and how many |
//! | [`child`], [`feed`], [`reader`] | which piece a follower gets next |
//! | [`introductions`] | which followers hear of each other |
//! | [`guests`] | whom this node lets in as a deputy. Who else may connect is the driver's business |
//! | [`session`] | how much a follower may ask |

mod child;
mod feed;
mod guests;
mod introductions;
mod load;
mod reader;
mod seats;
mod session;

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::{Pieces, Root};

use self::child::Child;
use self::feed::Feed;
pub(crate) use self::feed::Source;
use self::guests::Guests;
pub(crate) use self::guests::{Guest, Sponsored, is_guest};
use self::introductions::Introductions;
use self::reader::Reader;
use self::seats::Seats;
pub(crate) use self::seats::{Supply, subnet};
pub(crate) use self::session::{IDLE_SOURCE, Session};
use crate::bucket::Bucket;
use crate::capacity::Intake;
use crate::cx::Cx;
use crate::label::Label;
use crate::links::{Link, Requests};
use crate::seam::Report;
use crate::signal::Alias;
use crate::transfers::Verified;
use crate::wire::relay::{Portion, Referral, Relay, Small, Stripes, Subscription};
use crate::wire::{Message, Packet};
use crate::{
    BlockId, Config, Dropped, FollowerId, IndexSet, Newcomer, Output, PeerId, PublicKey, Time,
    Welcome,
};

/// The most blocks of which a follower may be owed something by one source. This and the rate of requests grow with [`Cx::scale`].
pub(crate) const MAX_FEEDS: usize = 16;
/// A feed that has sent nothing for this long is dropped. A follower that still lacks the block has asked again by then.
const STALE_FEED: Duration = Duration::from_secs(30);
/// A follower gets so many pieces in a row, which can leave in one system call.
const RUN: usize = 8;
/// The reads of one tick have this many bytes at most, for all followers. Each counts as the second at least.
const READ_BYTES: usize = 512 << 10;
const LEAST_READ_BYTES: usize = READ_BYTES / 16;
/// Validators can ask for old blocks without end. So followers let only so many pieces of those go first,
/// and wait for an idle disk for only this long after their last read.
const MAX_PASSED: u32 = 3;
const DISK_PATIENCE: Duration = Duration::from_millis(100);
/// The pause after a read that failed.
const PAUSE: Duration = Duration::from_secs(1);
/// What the operator's ceiling has not been used for is saved up for this long, since blocks come in bursts.
const CEILING_CREDIT: Duration = Duration::from_millis(100);
/// Control may overdraw the ceiling by this long. Pieces may not, so they cannot keep it from leaving.
const CONTROL_LEAD: Duration = Duration::from_millis(100);
/// Followers send no pieces.
const NO_INTAKE: Intake = Intake { grant: 0.0, own_queue: Duration::ZERO };

/// Whose turn it is among the followers of one priority.
#[derive(Default)]
struct Turn {
    position: usize,
    /// How many pieces that one has had in this turn.
    run: usize,
}

pub(crate) struct Serving {
    /// One for each connection.
    children: Vec<Child>,
    /// Where each is among them.
    positions: BTreeMap<FollowerId, usize>,
    seats: Seats,
    introductions: Introductions,
    /// Who is about to connect.
    newcomer: Option<(FollowerId, Newcomer)>,
    requests: Requests,
    /// Among urgent feeds, and among all.
    turns: [Turn; 2],
    /// The operator's bound on all that followers are sent.
    ceiling: Option<Bucket>,
    /// How many pieces that validators have asked for have gone since followers were last due.
    passed: u32,
    may_read_at: Time,
    pub guests: Guests,
    /// One for each child at most.
    pub sponsored: Vec<Sponsored>,
}

/// Questions.
impl Serving {
    pub fn ids(&self) -> impl ExactSizeIterator<Item = FollowerId> {
        self.children.iter().map(|child| child.id)
    }

    /// The links of this node's own followers. A guest is another's.
    pub fn links(&self) -> impl Iterator<Item = (PeerId, &Link)> {
        let own = self.children.iter().filter(|child| !is_guest(child.id));
        own.map(|child| (child.id.connection(), &child.session.link))
    }

    /// Those of them that custody knows of.
    pub fn reported_links(&self) -> impl Iterator<Item = (PeerId, &Link)> {
        let reported = self.children.iter().filter(|child| child.is_reported);
        reported.map(|child| (child.id.connection(), &child.session.link))
    }

    /// The others.
    pub fn unreported_links(&self) -> impl Iterator<Item = (PeerId, &Link)> {
        let strangers = self.children.iter().filter(|it| !it.is_reported && !is_guest(it.id));
        strangers.map(|child| (child.id.connection(), &child.session.link))
    }

    /// Our aliases for the blocks that followers are being sent.
    pub fn aliases(&self) -> impl Iterator<Item = Alias> {
        self.children.iter().flat_map(|it| it.feeds.iter().chain(&it.sent)).map(|feed| feed.alias)
    }

    /// The blocks of which some follower is still owed something.
    pub fn unfinished(&self) -> impl Iterator<Item = BlockId> {
        self.children.iter().flat_map(|child| &child.feeds).map(|feed| feed.id)
    }

    /// How many seats this node has, and how many of them are free.
    pub fn seats(&self) -> (u32, u32) {
        (self.seats.count(), self.seats.count().saturating_sub(self.seats.taken()))
    }

    /// True if a follower is to hear of this proposer's blocks and slices.
    pub fn is_subscribed(&self, id: FollowerId, proposer: &PublicKey) -> bool {
        self.seats.claim(id).is_some_and(|claim| claim.subscription.wants_headers)
            || self.seats.share(id, proposer).0.seats() > 0
    }
}

/// What followers say.
impl Serving {
    pub fn new(now: Time, config: &Config) -> Self {
        Self {
            children: Vec::new(),
            positions: BTreeMap::new(),
            seats: Seats::new(now, config.slot_duration, config.max_serve),
            introductions: Introductions::default(),
            newcomer: None,
            requests: Requests::default(),
            turns: Default::default(),
            ceiling: config.max_serve.map(|rate| Bucket::new(rate, CEILING_CREDIT)),
            passed: 0,
            may_read_at: Time::ZERO,
            guests: Guests::default(),
            sponsored: Vec::new(),
        }
    }

    fn child(&mut self, id: FollowerId) -> Option<&mut Child> {
        self.positions.get(&id).map(|&at| &mut self.children[at])
    }

    pub fn on_newcomer(&mut self, id: FollowerId, newcomer: Newcomer) {
        self.newcomer = Some((id, newcomer));
    }

    pub fn on_connected(&mut self, cx: &mut Cx, id: FollowerId, packet_bytes: usize) {
        self.on_disconnected(cx, id);
        let newcomer = self.newcomer.take().filter(|it| it.0 == id && !is_guest(id)).map(|it| it.1);
        self.positions.insert(id, self.children.len());
        self.children.push(Child::new(cx.now, id, packet_bytes));
        self.seats.add(cx.now, id, newcomer);
        if newcomer.is_none_or(|it| it.welcome == Welcome::Listed) {
            self.report_link(cx, id);
        }
    }

    /// Tells custody of a link, unless it knows. It never hears of a guest.
    pub fn report_link(&mut self, cx: &mut Cx, id: FollowerId) {
        if let Some(child) = self.child(id).filter(|it| !it.is_reported && !is_guest(id)) {
            child.is_reported = true;
            cx.report(Report::LinkUp(id.connection()));
        }
    }

    pub fn on_disconnected(&mut self, cx: &mut Cx, id: FollowerId) {
        self.seats.remove(id);
        self.introductions.forget(id);
        let Some(gone) = self.positions.remove(&id) else { return };
        self.positions.values_mut().filter(|at| **at > gone).for_each(|at| *at -= 1);
        if self.children.remove(gone).is_reported {
            cx.report(Report::LinkDown(id.connection()));
        }
    }

    /// Takes in a packet, and gives the messages whose turn has come.
    pub fn on_packet(&mut self, cx: &mut Cx, id: FollowerId, packet: Packet) -> Vec<Message> {
        let Some(&at) = self.positions.get(&id) else { return Vec::new() };
        let child = &mut self.children[at];
        if let Some(ack) = &packet.ack {
            let mut lost = Vec::new();
            child.session.link.acknowledged(cx.now, ack, &mut lost);
            child.on_settled(lost);
        }
        let (stamp, wire_bytes) = (packet.stamp, packet.wire_bytes());
        let (now, all) = (cx.now, &mut self.requests);
        all.set_keys(usize::MAX, cx.scale);
        let take = |link: &mut Bucket, price| all.take(now, id.connection(), link, price);
        let stamp = stamp.filter(|_| child.session.pays(cx, &packet, take));
        let link = &mut child.session.link;
        let taken = stamp.and_then(|it| link.receive(cx.now, it, wire_bytes, packet.messages));
        taken.map(|(_, messages)| messages).unwrap_or_default()
    }

    /// Returns true the first time that a follower wants headers.
    pub fn on_subscribe(
        &mut self,
        now: Time,
        id: FollowerId,
        mut subscription: Subscription,
    ) -> bool {
        let wants_headers = subscription.wants_headers;
        if is_guest(id) {
            subscription.seated = Default::default();
        }
        self.seats.subscribe(id, subscription);
        self.send_offers(now, false);
        self.child(id)
            .is_some_and(|it| wants_headers && !std::mem::replace(&mut it.is_greeted, true))
    }

    fn send_offers(&mut self, now: Time, is_routine: bool) {
        for (id, offer) in self.seats.offers(now, is_routine) {
            self.send(id, Relay::Offer { offer }.into());
        }
    }

    /// Names the relays among this node's children, and its own `sources`.
    pub fn on_want_referrals(
        &mut self,
        cx: &mut Cx,
        (id, wanted): (FollowerId, Stripes),
        sources: impl Iterator<Item = Referral>,
    ) {
        let nodes = (&self.seats, &self.children[..]);
        if let Some(message) = self.introductions.refer(cx, (id, wanted), nodes, sources) {
            self.send(id, message.into());
        }
    }

    pub fn on_want_dial_back(&mut self, cx: &mut Cx, id: FollowerId) {
        if let Some((helper, message)) = self.introductions.dial_back(cx, id, &self.seats) {
            self.send(helper, message.into());
        }
    }

    /// A follower asks for chunks of a block, which is live since some time or is old.
    pub fn on_follow(
        &mut self,
        cx: &mut Cx,
        id: FollowerId,
        named: (&Label, Alias),
        live_since: Option<Time>,
        portion: &Portion,
    ) {
        let Some(child) = self.child(id) else { return };
        let others = child.feeds.iter().filter(|feed| feed.id.root != named.0.id().root);
        match others.count() < MAX_FEEDS * cx.scale {
            true => child.open(Feed::asked(cx.now, named, live_since, portion)),
            false => cx.count_drop(Dropped::Request),
        }
    }

    pub fn on_stop(&mut self, id: FollowerId, root: Root) {
        self.child(id).into_iter().for_each(|child| child.stop(root));
    }
}

/// What they are sent.
impl Serving {
    pub fn send(&mut self, id: FollowerId, message: Message) {
        if let Some(child) = self.child(id) {
            child.send(message);
        }
    }

    /// A live block or slice has been admitted.
    pub fn on_block(&mut self, now: Time, label: &Label) {
        self.seats.load.on_block(now, label.commitment().layout().block_bytes());
    }

    /// Begins to send a follower its share of a new block. Gives the message that tells it so, which must go just
    /// before the announcement. A follower that is behind is pushed nothing, and asks for what it can take.
    pub fn push(&mut self, cx: &Cx, id: FollowerId, named: (&Label, Alias)) -> Option<Message> {
        let (share, is_relay) = self.seats.share(id, &named.0.proposer()?);
        let small =
            self.seats.claim(id).filter(|_| named.0.is_small()).map(|it| it.subscription.small);
        let child = self.child(id).filter(|it| it.feeds.len() < MAX_FEEDS * cx.scale)?;
        let has_root = child.feeds.iter().any(|feed| feed.id.root == named.0.id().root);
        let (feed, stripes) = match small.unwrap_or_default() {
            _ if share.stripes().is_empty() || has_root => return None,
            Small::Striped => (Feed::pushed(cx.now, named, share, is_relay), share.stripes()),
            Small::Whole => (Feed::whole(cx.now, named, is_relay), Stripes::NONE),
            Small::Announced => return None,
        };
        let message = Relay::Pushing { alias: named.1, stripes, count: feed.owed() };
        child.open(feed);
        Some(message.into())
    }

    /// When the operator's ceiling next allows a piece.
    fn ceiling_at(&self) -> Time {
        self.ceiling.as_ref().map_or(Time::ZERO, Bucket::free_at)
    }

    fn spend(&mut self, now: Time, packet: &Packet) {
        self.ceiling.iter_mut().for_each(|ceiling| ceiling.spend(now, packet.wire_bytes()));
    }

    /// The next packet without a piece. `allowed_at` says when the upload budget allows one on a link.
    /// `own_queue` is the delay in front of this node's downlink, which is not a follower's doing.
    pub fn next_control(
        &mut self,
        now: Time,
        allowed_at: impl Fn(FollowerId, &Link) -> Time,
        own_queue: impl Fn(FollowerId) -> Duration,
    ) -> Option<(FollowerId, Packet)> {
        if self.ceiling_at().before(CONTROL_LEAD) > now {
            return None;
        }
        let is_due = |child: &&mut Child| child.control_at(now, &allowed_at) <= now;
        let (id, packet) = self.children.iter_mut().filter(is_due).find_map(|child| {
            let mut lost = Vec::new();
            let intake = Intake { own_queue: own_queue(child.id), ..NO_INTAKE };
            let packet = child.session.link.poll(now, intake, &mut lost);
            child.on_settled(lost);
            Some((child.id, packet?))
        })?;
        self.spend(now, &packet);
        Some((id, packet))
    }

    /// The next piece, if the uplink `has_room`. Relays get their stripes first, since others wait for them. Otherwise
    /// followers take turns, each within its own grant. `source` says where a block's chunks are to be had.
    pub fn next_piece<'a>(
        &mut self,
        now: Time,
        has_room: bool,
        source: impl Fn(FollowerId, BlockId) -> Source<'a>,
    ) -> Option<(FollowerId, Packet)> {
        let (has_room, count) = (has_room && self.ceiling_at() <= now, self.children.len());
        for (turn, only_urgent) in self.turns.iter_mut().zip([true, false]) {
            let start = turn.position.min(count);
            for position in (start..count).chain(0..start) {
                let child = &mut self.children[position];
                child.is_starved = child.feeds.is_empty();
                let may_go = has_room
                    && child.feeds.iter().any(|feed| !only_urgent || feed.is_urgent())
                    && child.session.link.ready_at().is_some_and(|at| at <= now);
                if !may_go {
                    continue;
                }
                let id = child.id;
                let Some(piece) = child.next_piece(now, only_urgent, |block| source(id, block))
                else {
                    child.is_starved = true;
                    continue;
                };
                let packet = child.session.link.carry(now, piece, || NO_INTAKE);
                child.precedence = child.precedence.saturating_sub(1);
                let goes_on = position == turn.position && child.precedence == 0;
                turn.run = if goes_on { (turn.run + 1) % RUN } else { 1 };
                turn.position = position + usize::from(turn.run == 0);
                self.spend(now, &packet);
                return Some((id, packet));
            }
        }
        None
    }

    /// When it may next have a packet, if the uplink has room for pieces at `room_at`.
    pub fn deadline(
        &self,
        now: Time,
        room_at: Time,
        allowed_at: impl Fn(FollowerId, &Link) -> Time,
    ) -> Time {
        let (room_at, control_room_at) =
            (room_at.max(self.ceiling_at()), self.ceiling_at().before(CONTROL_LEAD));
        let due = |child: &Child| {
            let ready_at = (!child.is_starved).then(|| child.session.link.ready_at()).flatten();
            let control_at = child.control_at(now, &allowed_at).max(control_room_at);
            control_at.min(ready_at.unwrap_or(Time::NEVER).max(room_at))
        };
        self.children.iter().map(due).min().unwrap_or(Time::NEVER)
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
        self.children.iter().all(|child| now - child.read_at >= DISK_PATIENCE)
    }

    pub fn waits_for_disk(&self) -> bool {
        self.children.iter().flat_map(|it| &it.readers).any(|reader| reader.waits_for.is_some())
    }

    /// The chunks to read for the followers that have waited longest. `on_disk` gives a root's. Those that
    /// need the same chunks share a read.
    pub fn next_reads(
        &mut self,
        now: Time,
        on_disk: impl Fn(Root) -> IndexSet,
    ) -> Vec<(BlockId, IndexSet)> {
        let (mut reads, mut left_bytes) = (Vec::<(BlockId, IndexSet)>::new(), READ_BYTES);
        let mut children =
            Vec::from_iter(self.children.iter_mut().filter(|_| now >= self.may_read_at));
        children.sort_by_key(|child| child.read_at);
        for Child { feeds, readers, read_at, .. } in children {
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
        let readers = self.children.iter_mut().flat_map(|it| &mut it.readers);
        for (of, held) in readers.filter_map(|reader| reader.read.as_mut()) {
            if *of == root && held.count() == 0 {
                held.add(pieces);
            }
        }
    }

    /// Housekeeping. Reviews the seats, closes the links that do not work or must make room, and returns their followers.
    pub fn tend(&mut self, cx: &mut Cx, supply: Supply) -> Vec<FollowerId> {
        let (now, mut gone) = (cx.now, Vec::new());
        for child in &mut self.children {
            child.feeds.retain(|feed| now - feed.moved_at < STALE_FEED);
            child.session.keep_alive(now, session::IDLE_CHILD);
            cx.counters.dropped.add(Dropped::ClogLink, child.is_clogged.into());
            gone.extend((child.is_clogged || child.session.is_dead(now)).then_some(child.id));
        }
        gone.iter().for_each(|&id| self.close(cx, id));
        while let Some(id) = self.seats.end_visit(now) {
            self.close(cx, id);
            gone.push(id);
        }
        self.seats.resupply(supply);
        self.send_offers(now, true);
        gone
    }

    fn close(&mut self, cx: &mut Cx, id: FollowerId) {
        cx.output(Output::Close(id.connection()));
        self.on_disconnected(cx, id);
    }

    pub fn check_invariants(&self, cx: &Cx) {
        let most = MAX_FEEDS * cx.scale + child::MAX_SENT;
        assert!(self.children.iter().all(|it| it.feeds.len() <= most && it.sent.len() <= most));
        assert_eq!(self.seats.claims().count(), self.children.len());
        assert!(self.ids().enumerate().all(|(at, id)| self.positions.get(&id) == Some(&at)));
        self.seats.check_invariants();
    }
}

#[cfg(test)]
mod tests;
