//! One upstream: when to dial it, its link, and what it has been asked for.

use std::collections::VecDeque;
use std::time::Duration;

use swell_codec::Root;

use super::finds::Questions;
use super::grant::Grant;
use crate::capacity::{Intake, Sample};
use crate::cx::Cx;
use crate::links::Link;
use crate::seam::Report;
use crate::serving::{MAX_FEEDS, Session};
use crate::signal::Alias;
use crate::transfers::Checked;
use crate::wire::{Message, Packet, Piece, PieceId, Stripe};
use crate::{BlockId, Dropped, Event, Header, Offence, Output, PeerId, Purpose};
use crate::{PublicKey, Slot, Time, UpstreamStatus};

/// A link on which nothing has come for this long is probed, so that a dead upstream gets no stripe.
const HEARTBEAT: Duration = Duration::from_secs(2);
/// The pause before an upstream is dialled again.
const REDIAL: Duration = Duration::from_secs(2);
/// The same, after it has sent something false.
const BAN: Duration = Duration::from_secs(60);
/// So many chunks of a block may wait for their proofs: eight groups. Further ones come again.
const MAX_WAITING: usize = 256;
/// So many headers may wait for the chain's word on their slots. The oldest makes way.
const MAX_EARLY: usize = 16;
/// So many of an upstream's own blocks are asked for at a time, and so many more wait: its cap's time of the shortest slots.
const MAX_OWN: (usize, usize) = (MAX_FEEDS / 2, 640);

/// A block that an upstream has been asked for.
pub(crate) struct Ask {
    /// As the upstream names it.
    pub id: BlockId,
    /// It has none once that has passed to another block, until it is announced again.
    pub alias: Option<Alias>,
    /// Another block with its root that the upstream has announced since, and its alias.
    pub twin: Option<(BlockId, Alias)>,
    pub stripe: Stripe,
    /// Whether it is the upstream's own block, and was asked for in its turn.
    pub is_own: bool,
    /// Its chunks that have overtaken their proofs.
    pub waiting: Vec<Piece>,
}

/// What lasts as long as one connection.
struct Connection {
    session: Session,
    asks: Vec<Ask>,
    early: VecDeque<(Alias, Header)>,
    /// Its own blocks that wait for their turn to be asked for, and since when, oldest first.
    queued: VecDeque<(Alias, Header, Time)>,
    is_clogged: bool,
    /// Whether its latest acknowledgement showed our uplink to be clear, until that is taken.
    word: Option<bool>,
}

pub(crate) struct Upstream {
    pub peer: PeerId,
    pub key: PublicKey,
    /// A deputy is dialled only once, is asked for no old block, and is not reported to custody.
    pub is_deputy: bool,
    pub(super) questions: Questions,
    connection: Option<Connection>,
    /// Never, while a dial is under way.
    dial_at: Time,
    banned_until: Time,
    grant: Grant,
    useful_bytes: u64,
    served_at: Time,
}

/// Opening and closing.
impl Upstream {
    pub fn new(peer: PeerId, key: PublicKey, ceiling: Option<f64>) -> Self {
        let [dial_at, banned_until, served_at] = [Time::ZERO; 3];
        let grant = Grant::new(ceiling);
        Self {
            peer,
            key,
            is_deputy: false,
            questions: Questions::new(),
            connection: None,
            dial_at,
            banned_until,
            grant,
            useful_bytes: 0,
            served_at,
        }
    }

    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    /// True if it is connected, and has not fallen silent.
    pub fn is_live(&self) -> bool {
        self.link().is_some_and(|link| link.silent_since().is_none())
    }

    /// Whether it is connected, and has not missed a probe.
    pub fn answers(&self) -> bool {
        self.connection.as_ref().is_some_and(|it| it.session.link.unanswered_probes() < 2)
    }

    pub fn on_connected(&mut self, cx: &mut Cx, packet_bytes: usize) {
        if cx.now < self.banned_until {
            return self.close(cx);
        }
        self.end_connection(cx);
        let mut session = Session::new(cx.now, packet_bytes);
        session.link.probe(cx.now);
        let (asks, early, queued, is_clogged, word) = Default::default();
        self.connection = Some(Connection { session, asks, early, queued, is_clogged, word });
        if !self.is_deputy {
            cx.report(Report::LinkUp(self.peer));
        }
    }

    pub fn on_disconnected(&mut self, cx: &mut Cx) {
        self.end_connection(cx);
        if !self.is_deputy {
            self.dial_at = self.banned_until.max(cx.now + REDIAL);
        }
    }

    fn end_connection(&mut self, cx: &mut Cx) {
        if self.connection.take().is_some() && !self.is_deputy {
            cx.report(Report::LinkDown(self.peer));
        }
    }

    fn close(&mut self, cx: &mut Cx) {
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

    /// Dials, probes or closes.
    pub fn tend(&mut self, cx: &mut Cx) {
        match &mut self.connection {
            None if cx.now >= self.dial_at => {
                self.dial_at = Time::NEVER;
                cx.output(Output::Dial(self.peer));
            }
            Some(it) if it.is_clogged || it.session.is_dead(cx.now) => {
                cx.counters.dropped.add(Dropped::ClogLink, it.is_clogged.into());
                self.close(cx);
            }
            Some(it) if cx.now - it.session.link.heard_at() >= HEARTBEAT => {
                it.session.link.probe(cx.now)
            }
            _ => {}
        }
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

    pub fn link(&self) -> Option<&Link> {
        self.connection.as_ref().map(|it| &it.session.link)
    }

    pub fn status(&self) -> UpstreamStatus {
        let rtt = self.link().filter(|link| link.silent_since().is_none()).and_then(Link::rtt);
        let rtt_ms = rtt.map(|rtt| rtt.as_secs_f64() * 1e3);
        let remote = self.link().map(Link::remote).unwrap_or_default();
        UpstreamStatus { key: self.key, rtt_ms, useful_bytes: self.useful_bytes, remote }
    }
}

/// What it is asked.
impl Upstream {
    pub fn send(&mut self, message: Message) {
        if let Some(it) = &mut self.connection {
            it.is_clogged |= !it.session.link.send(message);
        }
    }

    pub fn asked(&self) -> impl Iterator<Item = Root> {
        self.connection.iter().flat_map(|it| &it.asks).map(|ask| ask.id.root)
    }

    pub fn is_asked_for(&self, root: Root) -> bool {
        self.asked().any(|asked| asked == root)
    }

    pub fn ask_of(&mut self, alias: Alias) -> Option<&mut Ask> {
        self.connection.as_mut()?.asks.iter_mut().find(|ask| ask.alias == Some(alias))
    }

    /// It has named a block. An upstream with very many may have had another alias for it, and may
    /// have used this one for another block. Pieces come under it only if the block `is_wanted`.
    pub fn on_alias(&mut self, alias: Alias, id: BlockId, is_wanted: bool) {
        let Some(Connection { asks, early, queued, .. }) = &mut self.connection else { return };
        queued.retain(|(was, header, _)| (*was == alias) == (header.id() == id));
        early.retain(|(was, header)| (*was == alias) == (header.id() == id));
        for ask in asks.iter_mut() {
            ask.twin.take_if(|&mut (_, was)| was == alias);
            if is_wanted && ask.id.root == id.root && ask.id != id {
                ask.twin = Some((id, alias));
            }
        }
        if !is_wanted {
            return;
        }
        // An alias that two requests claim serves neither, until one is announced again.
        if let Some(other) = asks.iter_mut().find(|ask| ask.alias == Some(alias)) {
            other.alias.take_if(|_| other.id != id);
        } else if let Some(ask) = asks.iter_mut().find(|ask| ask.id == id) {
            ask.alias = Some(alias);
        }
    }

    pub fn ask(&mut self, ask: Ask) {
        self.send(Message::Follow(ask.id, ask.stripe));
        if let Some(it) = &mut self.connection {
            it.asks.push(ask);
        }
    }

    /// Its own blocks may each wait for a cap to end, and those end in order. So a later one waits its turn,
    /// and takes no earlier one's place. Beyond the limit it is left to repair.
    pub fn queue(&mut self, cx: &mut Cx, alias: Alias, header: Header) {
        let Some(Connection { queued, .. }) = &mut self.connection else { return };
        if queued.len() >= MAX_OWN.1 {
            cx.count_drop(Dropped::Transfer);
        } else if queued.iter().all(|it| (it.0, it.1) != (alias, header)) {
            queued.push_back((alias, header, cx.now));
        }
    }

    pub fn queued(&self) -> impl Iterator<Item = Root> {
        self.connection.iter().flat_map(|it| &it.queued).map(|it| it.1.id().root)
    }

    pub fn queued_at(&self, root: Root) -> Option<Time> {
        let mut queued = self.connection.iter().flat_map(|it| &it.queued);
        queued.find(|it| it.1.id().root == root).map(|it| it.2)
    }

    /// The next of those, if its turn has come. Blocks from before the `oldest` slot hold none up.
    pub fn take_queued(&mut self, oldest: Slot) -> Option<(Alias, Header)> {
        let Connection { asks, queued, .. } = self.connection.as_mut()?;
        let ahead = asks.iter().filter(|ask| ask.is_own && ask.id.slot >= oldest);
        queued.pop_front_if(|_| ahead.count() < MAX_OWN.0).map(|(alias, header, _)| (alias, header))
    }

    /// An upstream drops a request for a block that it has lost sight of, and ignores one that it has.
    pub fn ask_again(&mut self, id: BlockId) {
        let mut asks = self.connection.iter().flat_map(|it| &it.asks);
        let again = asks.find(|ask| ask.id == id).map(|ask| Message::Follow(ask.id, ask.stripe));
        again.into_iter().for_each(|message| self.send(message));
    }

    /// Asks for a root that has stalled under the name that was announced last, if that is another.
    /// The upstream may no longer have the first: an old block is served by its root alone.
    pub fn ask_for_twin(&mut self, root: Root) {
        let mut asks = self.connection.iter().flat_map(|it| &it.asks);
        let ask = asks.find(|ask| ask.id.root == root);
        if let Some(&Ask { twin: Some((id, alias)), stripe, is_own, .. }) = ask {
            self.stop(root);
            self.ask(Ask {
                id,
                alias: Some(alias),
                twin: None,
                stripe,
                is_own,
                waiting: Vec::new(),
            });
        }
    }

    pub fn stop(&mut self, root: Root) {
        self.withdraw(root);
    }

    /// Puts a block behind all others, since an upstream sends them in the order of asking.
    pub fn put_last(&mut self, root: Root) {
        self.withdraw(root).into_iter().for_each(|ask| self.ask(ask));
    }

    fn withdraw(&mut self, root: Root) -> Option<Ask> {
        let ask = self.connection.as_mut()?.asks.extract_if(.., |it| it.id.root == root).next()?;
        self.send(Message::Stop(ask.id));
        Some(ask)
    }

    /// Keeps a header until the chain has said more of its slot. Repair finds any that makes way.
    pub fn keep_early(&mut self, cx: &mut Cx, alias: Alias, header: Header) {
        let Some(Connection { early, .. }) = &mut self.connection else { return };
        early.retain(|&(_, kept)| kept != header);
        early.push_back((alias, header));
        if early.len() > MAX_EARLY * cx.scale {
            cx.count_drop(Dropped::FutureHeader);
            early.pop_front();
        }
    }

    pub fn take_early(&mut self) -> VecDeque<(Alias, Header)> {
        self.connection.as_mut().map(|it| std::mem::take(&mut it.early)).unwrap_or_default()
    }
}

/// Packets in and out.
impl Upstream {
    /// Takes in all of a packet but its piece. Gives what it shows of the path, and the messages
    /// whose turn has come. `None` means that there is no more to do, or that it will come again.
    pub fn receive(&mut self, cx: &mut Cx, packet: &mut Packet) -> Option<(Sample, Vec<Message>)> {
        let Connection { session, asks, word, .. } = self.connection.as_mut()?;
        if let Some(ack) = &packet.ack {
            let sample = session.link.acknowledged(cx.now, ack, &mut Vec::new());
            *word = sample.map(super::uplink::is_clear).or(*word);
        }
        let stamp = packet.stamp.filter(|_| session.affords(cx, packet))?;
        if let Some(Piece { alias, id: PieceId::Chunk(_), .. }) = packet.piece
            && asks.iter().any(|ask| ask.alias == Some(alias) && ask.waiting.len() >= MAX_WAITING)
        {
            cx.count_drop(Dropped::UncheckablePiece);
            return None;
        }
        session.link.receive(
            cx.now,
            stamp,
            packet.wire_bytes(),
            std::mem::take(&mut packet.messages),
        )
    }

    /// An upstream cannot know which chunks the follower has, so those earn its grant as new ones do.
    pub fn on_piece(&mut self, now: Time, sample: Sample, checked: Checked) {
        let is_valid = checked != Checked::Uncheckable;
        self.useful_bytes += if checked == Checked::New { sample.bytes as u64 } else { 0 };
        self.served_at = if is_valid { now } else { self.served_at };
        self.grant.on_piece(now, sample, is_valid);
        if let Some(it) = &mut self.connection {
            it.session.link.review_grant(now, self.grant.rate());
        }
    }

    /// When it last brought a valid piece of a block that it was asked for.
    pub fn served_at(&self) -> Time {
        self.served_at
    }

    pub fn granted(&self) -> f64 {
        self.grant.rate()
    }

    pub fn set_ceiling(&mut self, ceiling: f64) {
        self.grant.set_ceiling(ceiling);
    }

    pub fn due(&self) -> Time {
        self.connection.as_ref().map_or(Time::NEVER, |it| it.session.link.due())
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Option<(PeerId, Packet)> {
        let intake = Intake { grant: self.granted(), own_queue: Duration::ZERO };
        let packet =
            self.connection.as_mut()?.session.link.poll(cx.now, intake, &mut Vec::new())?;
        cx.counters.sent_bytes.add(Purpose::Upkeep, packet.wire_bytes());
        Some((self.peer, packet))
    }
}
