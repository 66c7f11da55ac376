//! One source of a follower: when to dial it, its link, and how it has served.

use std::net::SocketAddr;
use std::time::Duration;

use swell_codec::Root;

use super::asks::{Ask, Asks, Promise};
use super::finds::Questions;
use super::grant::Grant;
use crate::capacity::{Intake, Sample};
use crate::cx::Cx;
use crate::links::Link;
use crate::seam::Report;
use crate::serving::{IDLE_SOURCE, Session};
use crate::transfers::{Checked, Verified};
use crate::wire::relay::{Offer, Portion, Relay, Share, Small, Stripes, Subscription};
use crate::wire::{Message, Packet};
use crate::{Dropped, Event, Offence, Output, PeerId, PublicKey, Purpose, Time, UpstreamStatus};

/// The pause before a named upstream is dialled again.
const REDIAL: Duration = Duration::from_secs(2);
/// While other sources supply this node, that pause doubles: so many times if it is turned away, since an entry point cannot
/// keep all who name it, and so many if there is no answer.
const MAX_DOUBLINGS: (u32, u32) = (6, 2);
/// A connection that has lasted this long was not turned away.
const KEPT: Duration = Duration::from_secs(10);
/// The pause after a source has sent something false.
pub(super) const BAN: Duration = Duration::from_secs(60);
/// A source's pace is that of about this long.
const PACE_SPAN: Duration = Duration::from_millis(150);

/// Why a follower has a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The operator has named it. Only such a one is dialled again, and custody knows of no other.
    Named,
    /// It is a [deputy](super::deputy).
    Deputy,
    /// It is a validator of the roster, or a relay that was referred to at this address.
    Found(Option<SocketAddr>),
    /// Nobody has this place. It is not used again before `dial_at`, so that the driver's late news of the last finds none.
    Vacant,
}

/// What lasts as long as one connection.
struct Connection {
    session: Session,
    since: Time,
    is_clogged: bool,
    /// The last that was sent.
    subscription: Subscription,
    offer: Option<Offer>,
    /// Whether its latest acknowledgement showed our uplink to be clear, until that is taken.
    word: Option<bool>,
}

pub(crate) struct Upstream {
    pub peer: PeerId,
    pub key: PublicKey,
    pub origin: Origin,
    pub is_validator: bool,
    /// It is empty while there is no connection.
    pub asks: Asks,
    pub(super) questions: Questions,
    connection: Option<Connection>,
    /// The number of the last subscription, on any connection.
    subscriptions: u32,
    /// Never, while a dial is under way.
    pub(super) dial_at: Time,
    /// How often the pause before that has doubled.
    doublings: u32,
    pub(super) banned_until: Time,
    /// How many blocks in a row others have brought with next to nothing of its share.
    pub(super) misses: u32,
    /// It is asked for no seat before this time, since it has refused one.
    pub(super) refuses_until: Time,
    /// Whether it has been asked for referrals, and has not answered. Nobody can fill the table of candidates unasked.
    pub(super) owes_referrals: bool,
    /// When it was last needed, or was found.
    pub(super) used_at: Time,
    grant: Grant,
    useful_bytes: u64,
    served_at: Time,
    /// Its valid pieces, each weighed by its age at `served_at`.
    recent_pieces: f64,
}

/// Opening and closing.
impl Upstream {
    pub fn new(peer: PeerId, key: PublicKey, origin: Origin, ceiling: Option<f64>) -> Self {
        let [dial_at, banned_until, refuses_until, used_at, served_at] = [Time::ZERO; _];
        Self {
            peer,
            key,
            origin,
            is_validator: false,
            asks: Asks::default(),
            questions: Questions::new(),
            connection: None,
            subscriptions: 0,
            dial_at,
            doublings: 0,
            banned_until,
            misses: 0,
            owes_referrals: false,
            refuses_until,
            used_at,
            grant: Grant::new(ceiling),
            useful_bytes: 0,
            served_at,
            recent_pieces: 0.0,
        }
    }

    /// True if it has this key, and its place is not vacant.
    pub fn is(&self, key: &PublicKey) -> bool {
        self.key == *key && self.origin != Origin::Vacant
    }

    pub fn is_named(&self) -> bool {
        self.origin == Origin::Named
    }

    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    pub fn is_dialling(&self) -> bool {
        !self.is_connected() && self.dial_at == Time::NEVER
    }

    /// True if it is connected, and has not fallen silent.
    pub fn is_live(&self) -> bool {
        self.link().is_some_and(|link| link.silent_since().is_none())
    }

    /// Whether it is connected, and has not missed a probe.
    pub fn answers(&self) -> bool {
        self.link().is_some_and(|link| link.unanswered_probes() < 2)
    }

    pub fn on_connected(&mut self, cx: &mut Cx, packet_bytes: usize) {
        if cx.now < self.banned_until || self.origin == Origin::Vacant {
            return self.close(cx);
        }
        self.end_connection(cx);
        let mut session = Session::new(cx.now, packet_bytes);
        session.link.probe(cx.now);
        let (subscription, offer, is_clogged, word) = Default::default();
        self.connection =
            Some(Connection { session, since: cx.now, is_clogged, subscription, offer, word });
        if self.is_named() {
            cx.report(Report::LinkUp(self.peer));
        }
    }

    pub fn on_disconnected(&mut self, cx: &mut Cx) {
        self.doublings = match &self.connection {
            Some(it) if cx.now - it.since >= KEPT => 0,
            Some(_) => MAX_DOUBLINGS.0.min(self.doublings + 1),
            None => MAX_DOUBLINGS.1.min(self.doublings + 1).max(self.doublings),
        };
        self.end_connection(cx);
        self.dial_at = self.banned_until.max(cx.now + REDIAL);
    }

    fn end_connection(&mut self, cx: &mut Cx) {
        self.asks = Asks::default();
        if self.connection.take().is_some() && self.is_named() {
            cx.report(Report::LinkDown(self.peer));
        }
    }

    pub fn close(&mut self, cx: &mut Cx) {
        cx.output(Output::Close(self.peer));
        self.on_disconnected(cx);
    }

    pub fn ban(&mut self, cx: &mut Cx, offence: Offence) {
        cx.counters.offences.add(offence, 1);
        if self.is_connected() {
            cx.emit(Event::Banned(self.peer, offence));
            self.banned_until = cx.now + BAN;
            self.close(cx);
        }
    }

    pub fn dial(&mut self, cx: &mut Cx) {
        self.dial_at = Time::NEVER;
        cx.output(Output::Dial(self.peer));
    }

    /// Dials, probes or closes. `is_spare` says that this node has its blocks from others.
    pub fn tend(&mut self, cx: &mut Cx, is_spare: bool) {
        let doublings = if is_spare { self.doublings } else { 0 };
        let is_due = cx.now.before(REDIAL * ((1 << doublings) - 1)) >= self.dial_at;
        self.asks.drop_strays(cx);
        match &mut self.connection {
            None if self.origin == Origin::Named && is_due => self.dial(cx),
            None => {}
            Some(it) if it.is_clogged || it.session.is_dead(cx.now) => {
                cx.counters.dropped.add(Dropped::ClogLink, it.is_clogged.into());
                self.close(cx);
            }
            Some(it) => it.session.keep_alive(cx.now, IDLE_SOURCE),
        }
    }

    pub fn link(&self) -> Option<&Link> {
        self.connection.as_ref().map(|it| &it.session.link)
    }

    pub fn link_mut(&mut self) -> Option<&mut Link> {
        self.connection.as_mut().map(|it| &mut it.session.link)
    }

    /// The least round trip, while it is live.
    pub fn rtt(&self) -> Option<Duration> {
        self.link().filter(|link| link.silent_since().is_none())?.rtt()
    }

    pub fn status(&self) -> UpstreamStatus {
        let rtt_ms = self.rtt().map(|rtt| rtt.as_secs_f64() * 1e3);
        let remote = self.link().map(Link::remote).unwrap_or_default();
        UpstreamStatus { key: self.key, rtt_ms, useful_bytes: self.useful_bytes, remote }
    }
}

/// Its subscription.
impl Upstream {
    /// Its latest offer, while it is live.
    pub fn offer(&self) -> Option<&Offer> {
        self.connection.as_ref().filter(|_| self.is_live())?.offer.as_ref()
    }

    /// Returns true for the first of its connection.
    pub fn on_offer(&mut self, offer: Offer) -> bool {
        self.connection.as_mut().is_some_and(|it| it.offer.replace(offer).is_none())
    }

    /// The number that its next subscription will have.
    pub fn next_number(&self) -> u32 {
        self.subscriptions + 1
    }

    /// Sends this subscription, unless it asks for the same as the last.
    pub fn subscribe(&mut self, mut subscription: Subscription, is_forced: bool) {
        let Some(Connection { subscription: last, .. }) = &mut self.connection else { return };
        let limit = std::mem::replace(&mut subscription.limit, last.limit);
        subscription.number = last.number;
        if subscription != *last || last.number == 0 || is_forced {
            self.subscriptions += 1;
            *last = Subscription { number: self.subscriptions, limit, ..subscription };
            let subscription = last.clone();
            self.send(Relay::Subscribe { subscription }.into());
        }
    }

    /// What it should push of small blocks.
    pub fn small(&self) -> Small {
        self.connection.as_ref().map(|it| it.subscription.small).unwrap_or_default()
    }

    /// What it should push of this proposer's block.
    pub fn share(&self, proposer: Option<PublicKey>) -> Share {
        let Some((it, proposer)) = self.connection.as_ref().zip(proposer) else {
            return Share::default();
        };
        let granted = it.offer.as_ref().map_or(Stripes::NONE, |offer| offer.granted);
        if proposer == self.key {
            Share::default()
        } else {
            it.subscription.share(granted, &proposer)
        }
    }
}

/// What it is asked.
impl Upstream {
    pub fn send(&mut self, message: Message) {
        if let Some(it) = &mut self.connection {
            it.is_clogged |= !it.session.link.send(message);
        }
    }

    pub fn is_asked_for(&self, root: Root) -> bool {
        self.asks.get(root).is_some()
    }

    /// Asks for so many chunks of an open block, in place of all that it owes of that.
    pub fn request(&mut self, now: Time, root: Root, held: &Verified, wanted: (Stripes, u32)) {
        let Some(ask) = self.asks.get_mut(root) else { return };
        let (stripes, count) =
            (wanted.0, wanted.1.min(held.layout().k().saturating_sub(held.count())));
        if count > 0 {
            if ask.promise.owed == 0 {
                ask.queued_at = now;
            }
            let requests = ask.promise.requests + 1;
            ask.promise = Promise { stripes, owed: count, made_at: now, requests };
            ask.was_useful = false;
            self.repeat(root, held);
        }
    }

    /// Releases it from all but so many of the chunks that it owes of a block.
    pub fn trim(&mut self, root: Root, held: &Verified, count: u32) {
        if let Some(ask) = self.asks.get_mut(root).filter(|ask| ask.promise.owed > count) {
            ask.promise.owed = count;
            self.repeat(root, held);
        }
    }

    /// Asks again for what it owes of a block. That is no new promise, and earns it no more time.
    pub fn repeat(&mut self, root: Root, held: &Verified) {
        if let Some(&Ask { id, promise: Promise { stripes, owed: count @ 1.., .. }, .. }) =
            self.asks.get(root)
        {
            self.send(Message::Follow(
                id,
                Box::new(Portion { count, stripes, held: held.chunks().clone() }),
            ));
        }
    }

    /// Asks for a root that has stalled under the name that was announced last, if that is another.
    /// The source may no longer have the first: an old block is served by its root alone.
    pub fn ask_for_twin(&mut self, cx: &Cx, root: Root, held: &Verified) {
        if let Some(&Ask { twin: Some((id, alias)), is_own, promise, .. }) = self.asks.get(root) {
            self.stop(cx, root);
            self.asks.open(Ask::new(id, alias, is_own, promise));
            self.repeat(root, held);
        }
    }

    /// Puts a block behind all others, since a source sends them in the order of asking.
    pub fn put_last(&mut self, cx: &Cx, root: Root, held: &Verified) {
        if let Some(ask) = self.stop(cx, root) {
            self.asks.open(Ask { queued_at: cx.now, ..ask });
        }
        self.repeat(root, held);
    }

    /// Releases it from all that it owes of a block, which stays open for later requests.
    pub fn release(&mut self, cx: &Cx, root: Root) {
        if self.asks.get(root).is_some_and(|ask| ask.promise.owed > 0)
            && let Some(ask) = self.stop(cx, root)
        {
            self.asks
                .open(Ask { promise: Promise { made_at: cx.now, ..Promise::default() }, ..ask });
        }
    }

    /// Closes a block. That ends only its feed, and never the subscription.
    pub fn stop(&mut self, cx: &Cx, root: Root) -> Option<Ask> {
        let ask = self.asks.close(root, cx.scale)?;
        if ask.promise.owed > 0 {
            self.send(Message::Stop(ask.id));
        }
        Some(ask)
    }
}

/// Packets in and out.
impl Upstream {
    /// Takes in a packet's acknowledgement, and gives what that shows of the uplink.
    pub fn on_ack(&mut self, now: Time, packet: &Packet) -> Option<Sample> {
        let Connection { session, word, .. } = self.connection.as_mut()?;
        let sample = session.link.acknowledged(now, packet.ack.as_ref()?, &mut Vec::new())?;
        *word = Some(super::uplink::is_clear(sample));
        Some(sample)
    }

    /// Whether our uplink has been clear since the last call, if it can say. One that is silent may
    /// have died, and cannot. While the node `is_serving`, it is asked again.
    pub fn word_on_uplink(&mut self, now: Time, is_serving: bool) -> Option<bool> {
        let Connection { session: Session { link, .. }, word, .. } = self.connection.as_mut()?;
        let is_overdue = link.unanswered_probes() > 1 && link.silent_since().is_none();
        if is_serving {
            link.probe(now);
        }
        word.take().or(is_overdue.then_some(false))
    }

    /// Takes in a packet's stamp and messages. Gives what it shows of the path, and the messages
    /// whose turn has come. `None` means that there is no more to do, or that it will come again.
    pub fn receive(&mut self, cx: &mut Cx, packet: &mut Packet) -> Option<(Sample, Vec<Message>)> {
        let session = &mut self.connection.as_mut()?.session;
        let stamp = packet.stamp.filter(|_| session.affords(cx, packet))?;
        if packet.piece.as_ref().is_some_and(|piece| !self.asks.can_take(piece)) {
            cx.count_drop(Dropped::UncheckablePiece);
            return None;
        }
        let (wire_bytes, messages) = (packet.wire_bytes(), std::mem::take(&mut packet.messages));
        session.link.receive(cx.now, stamp, wire_bytes, messages)
    }

    /// A source cannot know which chunks the follower has, so those earn its grant as new ones do.
    pub fn on_piece(&mut self, now: Time, sample: Sample, checked: Checked) {
        let is_valid = checked != Checked::Uncheckable;
        self.useful_bytes += if checked == Checked::New { sample.bytes as u64 } else { 0 };
        if is_valid {
            self.recent_pieces = self.pace(now) * PACE_SPAN.as_secs_f64() + 1.0;
            self.served_at = now;
        }
        self.grant.on_piece(now, sample, is_valid);
        let rate = self.grant.rate();
        self.link_mut().into_iter().for_each(|link| link.review_grant(now, rate));
    }

    /// When it last brought a valid piece of an open block.
    pub fn served_at(&self) -> Time {
        self.served_at
    }

    /// How many of those it has lately brought in a second.
    pub fn pace(&self, now: Time) -> f64 {
        let left = 1.0 - (now - self.served_at).div_duration_f64(2 * PACE_SPAN).min(1.0);
        self.recent_pieces * left * left / PACE_SPAN.as_secs_f64()
    }

    pub fn granted(&self) -> f64 {
        self.grant.rate()
    }

    pub fn set_ceiling(&mut self, ceiling: f64) {
        self.grant.set_ceiling(ceiling);
    }

    pub fn due(&self) -> Time {
        self.link().map_or(Time::NEVER, Link::due)
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Option<(PeerId, Packet)> {
        let intake = Intake { grant: self.granted(), own_queue: Duration::ZERO };
        let link = self.link_mut()?;
        let packet = link.poll(cx.now, intake, &mut Vec::new())?;
        if packet.stamp.is_some() {
            link.set_link_bytes(cx.counters.sent_bytes.total());
        }
        cx.counters.sent_bytes.add(Purpose::Upkeep, packet.wire_bytes());
        Some((self.peer, packet))
    }
}
