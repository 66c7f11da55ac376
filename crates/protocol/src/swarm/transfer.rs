//! One block while it is in memory: what is held of it, where more is coming from, and who is owed.

use std::sync::Arc;
use std::time::Duration;

use super::catalog::Record;
use super::feeds::{Feeds, Rank};
use super::overlay::Overlay;
use super::peers::Peers;
use super::publish::Publication;
use super::repair::Repair;
use super::stock::{Checked, Stock};
use super::watch::Watch;
use crate::wire::{Hop, Message, Piece, PieceId};
use crate::{BlockId, Epoch, Header, Incident, IndexSet, Offence, Output, PeerId, Time};

/// A live block has stalled if this long brings less than a sixteenth of it.
const STALL: Duration = Duration::from_millis(600);
/// After this many rounds in which lane-mates could not restore custody, the whole block is fetched.
const CUSTODY_ROUNDS: u32 = 4;
/// A proposer that is short of receipts links to this many members of each lane.
const RECEIPT_CONTACTS: usize = 4;
/// A block without a verdict is put into custody as far as it has come, this often.
const PARTIAL_SAVE_GAP: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// Read from disk for others; nothing more is sought.
    Serving,
    /// Chunks are wanted.
    Gathering,
    /// k chunks are with the codec.
    Rebuilding,
    /// There is a verdict.
    Settled,
}

/// Which blocks get the uplink first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Live,
    /// Live, but one of several roots for its slot.
    Contested,
    Old,
}

pub(super) struct Transfer {
    pub header: Header,
    pub alias: u16,
    pub proposer: PeerId,
    pub epoch: Arc<Epoch>,
    my_lane: Option<usize>,
    pub urgency: Urgency,
    pub phase: Phase,
    pub stock: Stock,
    pub feeds: Feeds,
    pub publication: Option<Box<Publication>>,
    pub watch: Option<Watch>,
    pub repair: Option<Repair>,
    pub opened_at: Time,
    pub first_chunk_at: Option<Time>,
    /// When a new chunk last came, and when any piece last came or went.
    pub gained_at: Time,
    pub used_at: Time,
    /// The last check for a stall, and the count of chunks then.
    checked_at: Time,
    checked_count: u32,
    /// The peers that know our alias.
    announced: IndexSet,
    /// The peers that are sending pieces, and those that were told to stop.
    senders: IndexSet,
    stopped: IndexSet,
    /// The chunks that this node should keep: its lane's, and any that the proposer fostered here.
    pub duty: IndexSet,
    save_at: Time,
    pub was_read: bool,
    pub is_reading: bool,
    /// The custody that the disk should give back.
    pub expected: IndexSet,
    pub sent_bytes: u64,
    /// An earlier life of this node may have spent its allowance for this block until then.
    pub withheld_until: Time,
}

impl Transfer {
    pub fn new(now: Time, record: &Record, overlay: &Overlay) -> Self {
        let (header, my_lane) = (record.header, overlay.contacts.my_lane());
        let duty =
            my_lane.map(|at| overlay.epoch().lanes().custody(at, header.commitment.layout()));
        Self {
            header,
            alias: record.alias,
            proposer: record.proposer,
            epoch: overlay.epoch().clone(),
            my_lane,
            urgency: Urgency::Old,
            phase: Phase::Serving,
            stock: Stock::new(header.commitment),
            feeds: Feeds::new(overlay.contacts.yardstick.tightness()),
            publication: None,
            watch: None,
            repair: None,
            opened_at: now,
            first_chunk_at: None,
            gained_at: now,
            used_at: now,
            checked_at: now,
            checked_count: 0,
            announced: IndexSet::default(),
            senders: IndexSet::default(),
            stopped: IndexSet::default(),
            duty: duty.unwrap_or_default(),
            save_at: now + PARTIAL_SAVE_GAP,
            was_read: false,
            is_reading: false,
            expected: IndexSet::default(),
            sent_bytes: record.sent_bytes,
            withheld_until: Time::ZERO,
        }
    }

    pub fn id(&self) -> BlockId {
        self.header.id()
    }

    /// Whether it is a live block that this node is seeding, or has gained a chunk of `lately`.
    pub fn is_spreading(&self, now: Time, lately: Duration) -> bool {
        let seeding = self.publication.as_ref().is_some_and(|own| own.is_seeding());
        self.urgency != Urgency::Old && (seeding || now - self.gained_at < lately)
    }

    /// Whether it may be sent to peers, other than as seeds. A proposer's upload is capped.
    pub fn may_serve(&self, now: Time) -> bool {
        match &self.publication {
            Some(own) => own.serves_askers(now),
            None => now >= self.withheld_until,
        }
    }

    /// Starts receiving the block through the standing subscriptions, and relaying it likewise.
    pub fn go_live(&mut self, overlay: &Overlay, peers: &mut Peers) {
        (self.urgency, self.phase) = (Urgency::Live, Phase::Gathering);
        self.watch = Some(Watch::new(peers.now, self.id(), self.proposer, overlay));
        for (peer, rank) in overlay.subscribers() {
            self.open_feed(peer, Hop::Relay, rank, peers);
        }
    }

    pub fn open_feed(&mut self, peer: PeerId, hop: Hop, rank: Rank, peers: &mut Peers) {
        if peer != self.proposer && self.feeds.open(peer, hop, rank) {
            self.announce(peer, peers);
        }
    }

    /// Gives a peer the header and our alias, unless it has them. Says whether it did.
    pub fn announce(&mut self, peer: PeerId, peers: &mut Peers) -> bool {
        let new = peers.session(peer).is_some() && self.announced.insert(peer.0);
        if new {
            peers.send(peer, Message::Announce(self.alias, Box::new(self.header)));
        }
        new
    }

    /// A peer wants no more. It may have refused the header, so that must be sent again if need be.
    pub fn on_stop(&mut self, peer: PeerId) {
        self.feeds.stop(peer);
        self.announced.remove(peer.0);
    }

    pub fn unlinked(&mut self, peer: PeerId) {
        self.feeds.forget(peer);
        for set in [&mut self.announced, &mut self.senders, &mut self.stopped] {
            set.remove(peer.0);
        }
        self.repair.iter_mut().for_each(|repair| repair.unlinked(peer));
    }

    /// Checks a piece, and only then offers it to those who are owed it.
    pub fn accept(
        &mut self,
        peer: PeerId,
        piece: &Piece,
        overlay: &Overlay,
        peers: &mut Peers,
    ) -> Result<Checked, Offence> {
        let checked = self.stock.check(piece.id, &piece.bytes)?;
        let Some(group) = self.stock.group_of(piece.id).filter(|_| checked != Checked::Uncheckable)
        else {
            return Ok(checked);
        };
        let (now, lane) = (peers.now, self.epoch.lanes().lane_of_group(group));
        let in_my_lane = Some(lane) == self.my_lane;
        if piece.hop == Hop::Seed && peer == self.proposer {
            self.accept_seed(piece.id, in_my_lane, overlay, peers);
        } else if self.phase == Phase::Gathering || (in_my_lane && self.phase == Phase::Rebuilding)
        {
            self.senders.insert(peer.0);
        } else if self.stopped.insert(peer.0) {
            peers.send(peer, Message::Stop(self.id()));
        }
        if let (Some(watch), None, Hop::Relay) = (&mut self.watch, &self.repair, piece.hop)
            && self.epoch.lanes().lane_of(peer) == Some(lane)
        {
            watch.relayed_by(peer, lane, peers);
        }
        if checked == Checked::Held {
            return Ok(checked);
        }

        self.used_at = now;
        self.feeds.restocked();
        if in_my_lane {
            self.feeds.add_to_lane(PieceId::Proof(group as u16));
            self.feeds.add_to_lane(piece.id);
        }
        if let PieceId::Chunk(_) = piece.id {
            self.gained_at = now;
            self.first_chunk_at.get_or_insert(now);
            self.watch.iter_mut().for_each(|watch| watch.received(lane));
            self.repair.iter_mut().for_each(|repair| repair.received(now, peer));
        }
        Ok(checked)
    }

    fn accept_seed(&mut self, id: PieceId, in_my_lane: bool, overlay: &Overlay, peers: &mut Peers) {
        self.used_at = peers.now;
        match (self.my_lane.filter(|_| in_my_lane), id) {
            (Some(lane), _) => {
                if !self.feeds.has_seeds() {
                    for &mate in overlay.contacts.linked(lane) {
                        self.open_feed(mate, Hop::Copy, Rank::Mate, peers);
                    }
                }
                self.feeds.add_seed(id);
            }
            (None, PieceId::Chunk(index)) => _ = self.duty.insert(index.into()),
            (None, PieceId::Proof(_)) => {}
        }
    }

    /// Hands k chunks to the codec if they are there, and stops the other lanes. Says whether it did.
    pub fn rebuild_if_ready(&mut self, overlay: &Overlay, peers: &mut Peers) -> bool {
        let ready = self.phase == Phase::Gathering && self.stock.count() >= self.stock.layout().k();
        if ready {
            self.phase = Phase::Rebuilding;
            let pieces = self.stock.pieces(self.stock.chunks());
            peers.outputs.push_back(Output::Rebuild(self.id(), self.header.commitment, pieces));
            self.watch.iter().for_each(|watch| watch.judge(overlay, peers));
            // Our own lane goes on until the verdict, because subscribers still wait for it.
            self.stop_senders(self.my_lane, peers);
        }
        ready
    }

    /// Tells everybody who is sending, outside the `spared` lane, that nothing more is wanted.
    pub fn stop_senders(&mut self, spared: Option<usize>, peers: &mut Peers) {
        if let Some(watch) = self.watch.take() {
            self.senders.add_all(&watch.sources().map(|peer| peer.0).collect());
        }
        self.repair.take().iter_mut().for_each(|repair| repair.pause(peers));
        for peer in self.senders.iter().map(PeerId) {
            let is_spared = spared.is_some() && self.epoch.lanes().lane_of(peer) == spared;
            if !is_spared && self.stopped.insert(peer.0) {
                peers.send(peer, Message::Stop(self.id()));
            }
        }
    }

    /// There is a verdict. Whatever of the lane the proposer has not sent yet can be relayed now.
    pub fn settle(&mut self, peers: &mut Peers) {
        (self.phase, self.save_at, self.used_at) = (Phase::Settled, peers.now, peers.now);
        self.stop_senders(None, peers);
        self.feeds.restocked();
        let Some(lane) = self.my_lane.filter(|_| self.urgency != Urgency::Old) else { return };
        let layout = self.stock.layout();
        for index in self.epoch.lanes().chunks(lane, layout).shared_with(self.stock.chunks()).iter()
        {
            self.feeds.add_to_lane(PieceId::Proof(layout.group_of(index) as u16));
            self.feeds.add_to_lane(PieceId::Chunk(index as u16));
        }
    }

    /// Starts asking for chunks by name: these, or any k.
    pub fn start_repair(&mut self, goal: Option<IndexSet>, peers: &mut Peers) {
        match &mut self.repair {
            _ if !matches!(self.phase, Phase::Serving | Phase::Gathering) => return,
            Some(repair) if goal.is_none() => repair.go_for_block(),
            Some(_) => {}
            None => {
                peers.count(Incident::Repair);
                self.repair = Some(Repair::new(self.id(), self.proposer, goal));
                (self.gained_at, self.stopped) = (peers.now, IndexSet::default());
            }
        }
        self.phase = Phase::Gathering;
    }

    /// Runs the timers of a block that is being gathered. `wanted` says that a client waits for it.
    pub fn gather(&mut self, paused: bool, wanted: bool, overlay: &Overlay, peers: &mut Peers) {
        let now = peers.now;
        if self.rebuild_if_ready(overlay, peers) {
            return;
        }
        if paused {
            (self.checked_at, self.gained_at) = (now, now);
            self.watch.iter_mut().for_each(Watch::start_afresh);
            return self.repair.iter_mut().for_each(|repair| repair.pause(peers));
        }
        if self.repair.is_none() && self.has_stalled(now) {
            self.start_repair(None, peers);
        }
        match (&mut self.repair, &mut self.watch) {
            (Some(repair), _) if repair.deficit(&self.stock) == 0 => self.stop_gathering(peers),
            (Some(repair), _) => {
                if repair.rounds() > CUSTODY_ROUNDS {
                    repair.go_for_block();
                }
                repair.tick(wanted, &self.stock, overlay, peers);
            }
            (None, Some(watch)) => watch.tick(&self.stock, overlay, peers),
            (None, None) => {}
        }
    }

    /// Whether the subscriptions have nearly stopped bringing chunks.
    fn has_stalled(&mut self, now: Time) -> bool {
        if now - self.checked_at < STALL {
            return false;
        }
        let gained = self.stock.count() - self.checked_count;
        (self.checked_at, self.checked_count) = (now, self.stock.count());
        gained < self.stock.layout().k() / 16
    }

    /// Runs the timers of this node's own block, and says whether it is still being sent.
    pub fn tend_publication(&mut self, overlay: &Overlay, peers: &mut Peers) -> bool {
        let Some(own) = &mut self.publication else { return false };
        own.tick(&overlay.contacts, peers);
        let (seeding, contacts) = (own.is_seeding(), &overlay.contacts);
        let short = own.is_short_of_receipts(peers.now) && !own.ledger.is_spent();
        for lane in (0..contacts.lane_count()).filter(|_| seeding || short) {
            contacts.widen(lane, if short { RECEIPT_CONTACTS } else { 1 }, seeding, peers);
        }
        // Contacts that keep chunks answer the header with their receipts.
        for peer in peers.live().filter(|_| short).collect::<Vec<_>>() {
            self.announce(peer, peers);
        }
        seeding
    }

    /// Nothing more is sought; what there is goes into custody.
    pub fn stop_gathering(&mut self, peers: &mut Peers) {
        self.stop_senders(None, peers);
        (self.phase, self.save_at) = (Phase::Serving, peers.now);
    }

    /// Sends to the disk what is owed to custody, held and not yet saved, when that is due. With a
    /// verdict on time this happens once, after the client has been served.
    pub fn save(&mut self, record: &mut Record, peers: &mut Peers) {
        if record.saving.is_some() || peers.now < self.save_at {
            return;
        }
        self.save_at = peers.now + PARTIAL_SAVE_GAP / 5;
        let unsaved = self.duty.shared_with(self.stock.chunks()).without(&record.custody);
        if !unsaved.is_empty() {
            let chunks = self.stock.to_save(&unsaved);
            peers.outputs.push_back(Output::Save(Box::new(self.header), chunks));
            record.saving = Some(unsaved);
        }
    }

    /// Asks the disk for what it has, unless that has been done.
    pub fn read(&mut self, record: &Record, peers: &mut Peers) {
        if !self.was_read && self.phase != Phase::Settled && !record.custody.is_empty() {
            self.expected = record.custody.clone();
            self.was_read = true;
            self.is_reading = true;
            peers.outputs.push_back(Output::Load(self.id(), record.custody.clone()));
        }
    }

    /// Whether something is under way that closing it would waste.
    pub fn is_awaited(&self) -> bool {
        self.is_reading || matches!(self.phase, Phase::Gathering | Phase::Rebuilding)
    }

    /// The memory that its chunks take, or will when the disk has answered.
    pub fn bytes(&self) -> u64 {
        let whole = self.phase == Phase::Rebuilding || self.is_reading;
        if whole { 2 * self.stock.layout().block_bytes() } else { self.stock.bytes() }
    }
}
