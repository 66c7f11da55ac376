//! The table of peers: their links, whom to dial, whom to trust, and both ends of the access link.
//!
//! Other modules say which peers they [`need`](Peers::need) and what to [`send`](Peers::send); this
//! one turns that into dials, packets and timers. The table is bounded by the roster.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::trust::Trust;
use crate::link::{Intake, Link, Shipment};
use crate::pace::{Bucket, Downlink, Uplink};
use crate::wire::{Message, Packet, Piece};
use crate::{Counters, Dropped, Event, Incident, IndexSet, Offence, Output, PeerId, Slot, Time};

/// A link on which nothing has been heard for this long is probed.
const HEARTBEAT: Duration = Duration::from_secs(8);
/// Each round also probes this many of the links that have been quiet longest. Waking up for
/// heartbeats is most of an idle node's work, and a sample is enough to notice the failures that
/// matter, which are those of many peers at once.
const SAMPLED_LINKS: usize = 2;
/// A link that was heard from more lately than this is left out.
const SAMPLE_AFTER: Duration = Duration::from_secs(1);
/// When a link falls silent, all are probed; but no more often than this.
const ROLL_CALL_GAP: Duration = Duration::from_millis(2500);
/// A link that has been silent for this long is closed.
const SILENCE_LIMIT: Duration = Duration::from_secs(12);
/// A link stays wanted for this long after it was last needed.
const LINGER: Duration = Duration::from_secs(8);
/// Redialling backs off from the first of these to the second.
const FIRST_REDIAL: Duration = Duration::from_millis(500);
const MAX_REDIAL: Duration = Duration::from_secs(8);
/// The most handshakes that this node starts at once.
const MAX_DIALS: usize = 96;
/// An offender is refused for this long, and twice as long each further time.
const FIRST_BAN: Duration = Duration::from_secs(30);
/// What a peer may spend on control messages each second, and for how long it may save that up.
const MESSAGES_PER_S: f64 = 200.0;
const MESSAGE_CREDIT: Duration = Duration::from_secs(2);
/// The share of the downlink granted to a peer that is no provider or lane-mate, such as a proposer.
const DEFAULT_SHARE: f64 = 0.5;

/// In bytes a second, for a node that is in no roster yet.
const UNDECLARED_RATE: f64 = 1e6;

/// What is remembered of a validator, connected or not.
#[derive(Default)]
struct Peer {
    session: Option<Box<Session>>,
    dialling: bool,
    failed_dials: u32,
    dial_after: Time,
    needed_until: Time,
    bans: u32,
    banned_until: Time,
}

/// What lasts as long as one connection.
pub(super) struct Session {
    pub link: Link,
    /// The peer's aliases, each with our own for the same block. Newest last; one for each block.
    pub aliases: Vec<(u16, u16)>,
    /// Its aliases of blocks whose headers were not admitted. Their pieces are not kept waiting.
    pub unwanted: IndexSet,
    /// The block that the peer was last told is not in memory here.
    pub refused: Option<u16>,
    /// The first and last epochs that the peer spoke of while they were newer than all of ours.
    pub unknown_epochs: Option<(Slot, Slot)>,
    /// Our alias for the block that pays for the next acknowledgement: that of the peer's last packet,
    /// unless an earlier one was about a block of our own.
    pub topic: Option<u16>,
    pub message_budget: Bucket,
    /// The share of the downlink that it is granted as a provider or a lane-mate.
    pub lane_share: Option<f64>,
    /// A larger share, while it is being asked for pieces.
    pub boost: f64,
    pub boost_until: Time,
    /// Until when it counts as an asker, whose word on loss and delay is not taken.
    pub asker_until: Time,
    /// The time of its entry in the heap of timers.
    armed: Time,
    we_keep: bool,
    pub they_keep: bool,
}

pub(super) struct Peers {
    pub now: Time,
    pub outputs: VecDeque<Output>,
    pub counters: Counters,
    pub rng: ChaCha8Rng,
    pub uplink: Uplink,
    pub downlink: Downlink,
    /// Pieces that were lost, for the swarm to collect.
    pub lost: Vec<(PeerId, Shipment)>,
    /// Links that have ended, for the swarm to collect.
    pub ended: Vec<PeerId>,
    table: Vec<Option<Box<Peer>>>,
    linked: Vec<PeerId>,
    dials: usize,
    timers: BinaryHeap<Reverse<(Time, PeerId)>>,
    pub trust: Trust,
    /// The proposers of the last slot, this one and the next.
    pub proposers: Vec<PeerId>,
    /// A limit on dials under way, while this node's own upload is capped.
    pub affordable_dials: Option<usize>,
    /// Whether a link has fallen silent since the last roll call, and when the next may be.
    roll_call_due: bool,
    roll_call_after: Time,
}

impl Peers {
    pub fn new(now: Time, seed: [u8; 32]) -> Self {
        Self {
            now,
            outputs: VecDeque::new(),
            counters: Counters::default(),
            rng: ChaCha8Rng::from_seed(seed),
            uplink: Uplink::new(UNDECLARED_RATE),
            downlink: Downlink::new(UNDECLARED_RATE),
            lost: Vec::new(),
            ended: Vec::new(),
            table: Vec::new(),
            linked: Vec::new(),
            dials: 0,
            timers: BinaryHeap::new(),
            trust: Trust::default(),
            proposers: Vec::new(),
            affordable_dials: None,
            roll_call_due: false,
            roll_call_after: now,
        }
    }

    pub fn report(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub fn count_drop(&mut self, kind: Dropped) {
        self.counters.dropped.add(kind, 1);
    }

    pub fn count(&mut self, incident: Incident) {
        self.counters.incidents.add(incident, 1);
    }

    fn peer(&self, id: PeerId) -> Option<&Peer> {
        self.table.get(id.index())?.as_deref()
    }

    fn peer_mut(&mut self, id: PeerId) -> &mut Peer {
        if self.table.len() <= id.index() {
            self.table.resize_with(id.index() + 1, || None);
        }
        self.table[id.index()].get_or_insert_default()
    }

    pub fn session(&self, id: PeerId) -> Option<&Session> {
        self.peer(id)?.session.as_deref()
    }

    pub fn session_mut(&mut self, id: PeerId) -> Option<&mut Session> {
        self.table.get_mut(id.index())?.as_mut()?.session.as_deref_mut()
    }

    pub fn link(&self, id: PeerId) -> Option<&Link> {
        self.session(id).map(|session| &session.link)
    }

    /// Every connected peer, silent or not.
    pub fn linked(&self) -> &[PeerId] {
        &self.linked
    }

    /// Every connected peer that answers.
    pub fn live(&self) -> impl Iterator<Item = PeerId> {
        self.linked.iter().copied().filter(|&id| self.is_live(id))
    }

    pub fn is_live(&self, id: PeerId) -> bool {
        self.link(id).is_some_and(|link| link.silent_since().is_none())
    }

    pub fn rtt(&self, id: PeerId) -> Option<Duration> {
        self.link(id)?.rtt()
    }

    pub fn is_dialling(&self, id: PeerId) -> bool {
        self.peer(id).is_some_and(|peer| peer.dialling)
    }

    pub fn has_room_to_dial(&self) -> bool {
        self.dials < self.affordable_dials.unwrap_or(MAX_DIALS).min(MAX_DIALS)
    }

    /// Whether it is unconnected, and a dial would go out now.
    pub fn may_dial(&self, id: PeerId) -> bool {
        self.has_room_to_dial()
            && self.peer(id).is_none_or(|peer| {
                peer.session.is_none()
                    && !peer.dialling
                    && self.now >= peer.dial_after.max(peer.banned_until)
            })
    }

    /// Whether the last dial to it failed, or its link died.
    pub fn seems_down(&self, id: PeerId) -> bool {
        self.peer(id).is_some_and(|peer| peer.failed_dials > 0)
    }

    /// Keeps the link to this peer open for a while, if there is one.
    pub fn keep(&mut self, id: PeerId) {
        self.peer_mut(id).needed_until = self.now + LINGER;
    }

    /// The same, and dials if there is none.
    pub fn need(&mut self, id: PeerId) {
        self.keep(id);
        if self.may_dial(id) {
            self.peer_mut(id).dialling = true;
            self.dials += 1;
            self.outputs.push_back(Output::Dial(id));
        }
    }

    /// Starts a session, and says whether it did.
    pub fn connected(&mut self, id: PeerId, packet_bytes: usize) -> bool {
        self.end_dial(id);
        self.end_session(id);
        let now = self.now;
        if now < self.peer_mut(id).banned_until {
            self.count_drop(Dropped::BannedPeer);
            self.outputs.push_back(Output::Close(id));
            return false;
        }
        self.keep(id);
        let peer = self.peer_mut(id);
        peer.failed_dials = 0;
        peer.session = Some(Box::new(Session {
            link: Link::new(now, packet_bytes),
            aliases: Vec::new(),
            unwanted: IndexSet::default(),
            refused: None,
            unknown_epochs: None,
            topic: None,
            message_budget: Bucket::new(MESSAGES_PER_S, MESSAGE_CREDIT),
            lane_share: None,
            boost: 0.0,
            boost_until: Time::ZERO,
            asker_until: Time::ZERO,
            armed: Time::NEVER,
            we_keep: true,
            they_keep: true,
        }));
        self.linked.push(id);
        true
    }

    pub fn disconnected(&mut self, id: PeerId) {
        self.end_dial(id);
        self.end_session(id);
        let (now, jitter) = (self.now, self.rng.random_range(0.75..1.25));
        let peer = self.peer_mut(id);
        let wait = (FIRST_REDIAL * (1 << peer.failed_dials.min(8))).min(MAX_REDIAL);
        peer.dial_after = now + wait.mul_f64(jitter);
        peer.failed_dials += 1;
    }

    fn end_dial(&mut self, id: PeerId) {
        self.dials -= usize::from(std::mem::take(&mut self.peer_mut(id).dialling));
    }

    fn end_session(&mut self, id: PeerId) {
        if let Some(mut session) = self.peer_mut(id).session.take() {
            self.lost.extend(session.link.abandon().map(|shipment| (id, shipment)));
            self.linked.retain(|&other| other != id);
            self.ended.push(id);
        }
    }

    pub fn close(&mut self, id: PeerId) {
        self.outputs.push_back(Output::Close(id));
        self.disconnected(id);
    }

    pub fn ban(&mut self, id: PeerId, offence: Offence) {
        self.counters.offences.add(offence, 1);
        let now = self.now;
        let peer = self.peer_mut(id);
        if now >= peer.banned_until {
            peer.banned_until = now + FIRST_BAN * (1 << peer.bans.min(6));
            peer.bans += 1;
            self.trust.blame(now, id);
            self.close(id);
            self.report(Event::Banned(id, offence));
        }
    }

    /// Forgets what peers call the blocks that had these aliases of ours.
    pub fn forget_aliases(&mut self, ours: &IndexSet) {
        for session in self.table.iter_mut().flatten().filter_map(|peer| peer.session.as_mut()) {
            session.aliases.retain(|&(_, alias)| !ours.contains(alias.into()));
        }
    }

    /// Queues a control message, if the peer is connected.
    pub fn send(&mut self, id: PeerId, message: Message) {
        match self.session_mut(id).map(|session| session.link.send(message)) {
            Some(true) => self.arm(id),
            Some(false) => {
                self.count_drop(Dropped::ClogLink);
                self.close(id);
            }
            None => {}
        }
    }

    pub fn probe(&mut self, id: PeerId) {
        let now = self.now;
        if let Some(session) = self.session_mut(id) {
            session.link.probe(now);
            self.arm(id);
        }
    }

    /// Makes sure that the link is polled when it is next due. Call it after any change to one.
    pub fn arm(&mut self, id: PeerId) {
        let Some(session) = self.session_mut(id) else { return };
        let due = session.link.due();
        if due < session.armed {
            session.armed = due;
            self.timers.push(Reverse((due, id)));
        }
    }

    pub fn deadline(&self) -> Time {
        self.timers.peek().map_or(Time::NEVER, |Reverse((due, _))| *due)
    }

    fn intake(&self, id: PeerId) -> Option<Intake> {
        let session = self.session(id)?;
        let boost = if self.now < session.boost_until { session.boost } else { 0.0 };
        let share = match session.lane_share {
            Some(share) => share.max(boost),
            None if boost > 0.0 => boost,
            None => DEFAULT_SHARE,
        };
        Some(Intake { grant: self.downlink.grant(share), own_queue: self.downlink.queue() })
    }

    pub fn review_grant(&mut self, id: PeerId) {
        let now = self.now;
        if let Some((intake, session)) = self.intake(id).zip(self.session_mut(id)) {
            session.link.review_grant(now, intake.grant);
            self.arm(id);
        }
    }

    /// The next acknowledgement, probe or packet of messages that is due on any link.
    pub fn poll_control(&mut self) -> Option<(PeerId, Packet)> {
        let now = self.now;
        while self.deadline() <= now || self.next_timer_is_stale() {
            let Reverse((due, id)) = self.timers.pop()?;
            let Some(intake) = self.intake(id) else { continue };
            let Some(session) = self.session_mut(id).filter(|s| s.armed == due) else { continue };
            session.armed = Time::NEVER;
            let (was_silent, mut lost) = (session.link.silent_since().is_some(), Vec::new());
            let packet = session.link.poll(now, intake, &mut lost);
            if !was_silent && session.link.silent_since().is_some() {
                self.count(Incident::PeerSilent);
                self.call_roll();
            }
            self.lost.extend(lost.into_iter().map(|shipment| (id, shipment)));
            self.arm(id);
            if let Some(packet) = packet {
                return Some((id, packet));
            }
        }
        None
    }

    /// Whether the next timer has been overtaken by an answer, and would wake the node for nothing.
    fn next_timer_is_stale(&self) -> bool {
        self.timers.peek().is_some_and(|&Reverse((due, id))| {
            self.session(id).is_none_or(|session| session.armed != due || session.link.due() > due)
        })
    }

    /// Has every link probed soon.
    pub fn call_roll(&mut self) {
        self.roll_call_due = true;
    }

    /// Puts a piece on a link.
    pub fn carry(&mut self, id: PeerId, piece: Piece) -> Option<Packet> {
        let (now, intake) = (self.now, self.intake(id)?);
        let packet = self.session_mut(id)?.link.carry(now, intake, piece);
        self.arm(id);
        Some(packet)
    }

    /// Probes quiet links, and closes the dead and the unwanted. While a block flows, heartbeats
    /// wait: they would take from it, and the links that matter show their state anyway.
    pub fn tend(&mut self, block_flowing: bool) {
        let now = self.now;
        self.trust.forgive(now);
        let mut heartbeat = if block_flowing { HEARTBEAT * 3 / 2 } else { HEARTBEAT };
        if !block_flowing && self.roll_call_due && now >= self.roll_call_after {
            (self.roll_call_due, self.roll_call_after) = (false, now + ROLL_CALL_GAP);
            heartbeat = SAMPLE_AFTER / 4;
        } else if !block_flowing {
            let unheard = |id| Some((self.link(id).filter(|l| l.doubts() == 0)?.heard_at(), id));
            let mut quiet: Vec<_> = self.linked.iter().copied().filter_map(unheard).collect();
            quiet.retain(|&(heard_at, _)| now - heard_at >= SAMPLE_AFTER);
            quiet.sort_unstable();
            quiet.into_iter().take(SAMPLED_LINKS).for_each(|(_, id)| self.probe(id));
        }
        for id in self.linked.clone() {
            let keep = now < self.peer_mut(id).needed_until;
            let Some(session) = self.session_mut(id) else { continue };
            if session.link.silent_since().is_some_and(|since| now - since > SILENCE_LIMIT) {
                self.close(id);
            } else if !keep && !session.they_keep {
                self.outputs.push_back(Output::Close(id));
                self.end_session(id);
            } else if keep != session.we_keep && (keep || !block_flowing) {
                session.we_keep = keep;
                self.send(id, Message::Keep(keep));
            } else if now - session.link.heard_at() >= heartbeat {
                self.probe(id);
            }
        }
    }
}
