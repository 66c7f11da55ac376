//! The first hop: the proposer sends each piece once, to an entry of its lane.
//!
//! Lanes are fed side by side, each in proportion to its live uplink, and in order of index, so that
//! the block's own bytes go out before any parity. Each burst goes to whichever entry is cheapest
//! at that moment. A lost piece goes back to the front of its lane, for any entry to take.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Layout;

use super::contacts::Contacts;
use super::cost::Yardstick;
use super::entries::{Entries, Repute};
use super::feeds::Turn;
use super::ledger::Ledger;
use super::peers::Peers;
use crate::pace::Bucket;
use crate::wire::{Hop, Message, PieceId};
use crate::{
    Certificate, Epoch, Event, Header, Incident, IndexSet, PeerId, Purpose, Receipt, Time,
};

/// The first k chunks go out in about this many rounds of the lanes where uplink is scarce...
const SCARCE_ROUNDS: f64 = 160.0;
/// ...and in as few as this where it is plentiful. Fewer rounds mean longer bursts, which cost less
/// CPU at every hop and wait longer at each.
const MIN_ROUNDS: f64 = 32.0;
const MAX_BURST: u32 = 12;
/// An entry that has not answered a probe may be dead, and one that has missed two is left alone.
const DOUBT_MS: f64 = 300.0;
/// An entry is taken to have at least this much of its fair load as a provider.
const USUAL_LOAD: f64 = 0.7;
/// What it costs to give one entry the whole of a lane. It might be withholding.
const CONCENTRATION_MS: f64 = 100.0;
/// Once witnesses have been asked, this is the cost of an entry that nobody has vouched for...
const UNTESTED_MS: f64 = 300.0;
/// ...and this of one that is accused.
const ACCUSED_MS: f64 = 10_000.0;
/// Seeds that an entry loses, or claims to, are paid for all the same. This is the cost of losing
/// all of them, and the share of them that an entry may lose beyond the others for nothing.
const LOSS_MS: f64 = 3000.0;
const USUAL_LOSS: f64 = 0.2;
/// A peer that is asking us for pieces is filling its downlink, as a leech or to catch up.
const ASKER_MS: f64 = 300.0;
/// How often a lane's witnesses may be asked.
const INQUIRY_GAP: Duration = Duration::from_millis(200);
/// Once a liar has been found, an entry that nobody vouches for gets only this share of k chunks...
const TRIAL_SHARE: f64 = 0.03;
/// ...in this long, which is time enough for witnesses to speak.
const TRIAL: Duration = Duration::from_millis(400);
/// Seeds go no faster than this many times the mean uplink. The swarm could not spread them, and
/// the allowance would be gone before there was any news of the entries.
const MAX_PACE: f64 = 1.2;
/// With this many times k chunks placed, stragglers on the way hold nobody up.
const ENOUGH: f64 = 1.15;
/// A member outside the core cannot reach all of its lane.
const NOT_CORE_MS: f64 = 2000.0;
/// A lane with no entry is given this long to find one before others foster its chunks.
const FOSTER_AFTER: Duration = Duration::from_millis(500);
/// How often one group's proof is repeated for entries that ask.
const MAX_PROOF_REPEATS: u8 = 6;
/// Once everything is sent, this long is allowed for most contacts' receipts.
const RECEIPT_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Publication {
    header: Header,
    started_at: Time,
    pub ledger: Ledger,
    lanes: Vec<LaneFeed>,
    burst: u32,
    /// The lane and the entry of the burst under way, and how many more chunks it may have.
    current: Option<(usize, PeerId, u32)>,
    entries: Entries,
    pace: Bucket,
    /// Proofs for entries that got chunks of a group, and not its proof from their lane-mate.
    owed_proofs: VecDeque<(PeerId, u16)>,
    proof_repeats: Vec<u8>,
    last_seed_at: Time,
    /// When to look for an entry again, if none could be found.
    blocked_until: Time,
    receipts: BTreeMap<PeerId, Receipt>,
    certificate: Option<Arc<Certificate>>,
}

#[derive(Default)]
struct LaneFeed {
    queue: VecDeque<PieceId>,
    lost: VecDeque<PieceId>,
    /// Chunks sent, less those lost.
    sent: u32,
    /// When its witnesses may next be asked.
    inquire_at: Time,
    /// Whether one of its entries has been found to withhold.
    has_liar: bool,
}

impl Publication {
    pub fn new(header: Header, contacts: &Contacts, peers: &Peers) -> Self {
        let (now, layout) = (peers.now, header.commitment.layout());
        let mut lanes: Vec<_> = (0..contacts.lane_count()).map(|_| LaneFeed::default()).collect();
        for group in 0..layout.groups() {
            let queue = &mut lanes[contacts.epoch.lanes().lane_of_group(group)].queue;
            queue.push_back(PieceId::Proof(group as u16));
            queue.extend(layout.chunks_of(group).map(|index| PieceId::Chunk(index as u16)));
        }
        // A small group goes whole to one entry, or its chunks would mostly wait for its proof.
        let least = if layout.group_size() <= 4 { layout.group_size() } else { 1 };
        let rounds = (SCARCE_ROUNDS * contacts.yardstick.tightness()).max(MIN_ROUNDS);
        Self {
            header,
            started_at: now,
            ledger: Ledger::new(now, layout.block_bytes(), peers.linked().len()),
            burst: layout.k().div_ceil(lanes.len() as u32 * rounds as u32).clamp(least, MAX_BURST),
            lanes,
            current: None,
            entries: Entries::default(),
            pace: Bucket::new(MAX_PACE * contacts.yardstick.mean_uplink, Duration::from_millis(20)),
            owed_proofs: VecDeque::new(),
            proof_repeats: vec![0; layout.groups() as usize],
            last_seed_at: now,
            blocked_until: now,
            receipts: BTreeMap::new(),
            certificate: None,
        }
    }

    fn layout(&self) -> Layout {
        self.header.commitment.layout()
    }

    /// Sends no seeds until then. Receipts are sought meanwhile, and may show that none are needed.
    pub fn postpone(&mut self, until: Time) {
        self.blocked_until = until;
    }

    pub fn certificate(&self) -> Option<&Arc<Certificate>> {
        self.certificate.as_ref()
    }

    /// Whether there are pieces still to be placed.
    pub fn is_seeding(&self) -> bool {
        let unsent = self.lanes.iter().any(|lane| !lane.is_empty()) || !self.owed_proofs.is_empty();
        unsent && self.certificate.is_none() && self.ledger.pays_for_seeds()
    }

    /// Whether to serve those who ask for pieces. Seeds are a better use of the allowance, and others
    /// can serve as soon as the block is dispersed.
    pub fn serves_askers(&self, now: Time) -> bool {
        let is_needed = self.certificate.is_none() && !self.is_seeding();
        self.ledger.pays_for_askers() && (is_needed || !self.ledger.in_first_window(now))
    }

    /// The ledger's hold never keeps back the chunks that an honest swarm needs.
    fn held_until(&self) -> Time {
        let enough = f64::from(self.entries.placed()) >= ENOUGH * f64::from(self.layout().k());
        if enough { self.ledger.held_until() } else { Time::ZERO }
    }

    pub fn deadline(&self) -> Time {
        if self.is_seeding() {
            self.blocked_until.max(self.pace.free_at()).max(self.held_until())
        } else {
            Time::NEVER
        }
    }

    /// The next piece to send.
    pub fn next(&mut self, contacts: &Contacts, peers: &Peers) -> Option<Turn> {
        if peers.now < self.deadline() {
            return None;
        }
        while let Some((peer, group)) = self.owed_proofs.pop_front() {
            if peers.is_live(peer) {
                self.entries.gave_proof(peer, group);
                let id = PieceId::Proof(group);
                return Some(Turn { peer, id, hop: Hop::Seed, purpose: Purpose::Resend });
            }
        }
        let unfinished = |&(lane, peer, left): &(usize, PeerId, u32)| {
            left > 0 && !self.lanes[lane].is_empty() && peers.is_live(peer)
        };
        self.current = self.current.filter(unfinished).or_else(|| self.choose(contacts, peers));
        let Some((lane, peer, left)) = &mut self.current else {
            self.blocked_until = peers.now + Duration::from_millis(5);
            return None;
        };
        let (peer, lane, layout) = (*peer, *lane, self.header.commitment.layout());
        let (feed, entries) = (&mut self.lanes[lane], &self.entries);
        let purpose = if feed.lost.is_empty() { Purpose::Seed } else { Purpose::Resend };
        let mut id = *feed.lost.front().or(feed.queue.front())?;
        // No entry is left to wait for a proof from one that is dead or accused, or from any other
        // in a lane with a liar. By the time that it asked, the allowance could be gone.
        let can_check = |group: u32| {
            let will_copy =
                |mate| entries.has_proof(mate, group) && entries.repute(mate) != Repute::Accused;
            entries.has_proof(peer, group)
                || (!feed.has_liar && contacts.live(lane, peers).any(will_copy))
        };
        match id {
            PieceId::Chunk(index) if !can_check(layout.group_of(index.into())) => {
                id = PieceId::Proof(layout.group_of(index.into()) as u16);
                *left = (*left).max(layout.group_size() / 4);
            }
            _ => _ = feed.lost.pop_front().or_else(|| feed.queue.pop_front()),
        }
        match id {
            PieceId::Proof(group) => self.entries.gave_proof(peer, group),
            PieceId::Chunk(index) => {
                self.entries.gave_chunk(peers.now, peer, index);
                self.pace.spend(peers.now, layout.chunk_bytes());
                (feed.sent, *left) = (feed.sent + 1, *left - 1);
            }
        }
        self.last_seed_at = peers.now;
        Some(Turn { peer, id, hop: Hop::Seed, purpose })
    }

    /// The next burst: for the lane that is furthest behind its share and has an entry ready.
    fn choose(&self, contacts: &Contacts, peers: &Peers) -> Option<(usize, PeerId, u32)> {
        let fed =
            |lane: usize| f64::from(2 * self.lanes[lane].sent + self.burst) / contacts.share(lane);
        let mut lanes: Vec<_> =
            (0..self.lanes.len()).filter(|&l| !self.lanes[l].is_empty()).collect();
        lanes.sort_by(|&a, &b| fed(a).total_cmp(&fed(b)));
        let entry = |lane| Some((lane, self.cheapest_entry(lane, contacts, peers)?, self.burst));
        lanes.iter().find_map(|&lane| entry(lane)).or_else(|| {
            // What is left belongs to dead lanes. Anybody may keep it, for the others to fetch.
            let all_dead = lanes.iter().all(|&lane| contacts.live(lane, peers).next().is_none());
            let due = all_dead && peers.now - self.started_at >= FOSTER_AFTER;
            let ready = peers.live().filter(|&peer| due && is_ready(peer, peers));
            let members = ready.filter(|&peer| contacts.seat(peer).is_some());
            let foster = members.min_by_key(|&peer| self.entries.count(peer))?;
            Some((*lanes.first()?, foster, self.layout().group_size()))
        })
    }

    fn cheapest_entry(&self, lane: usize, contacts: &Contacts, peers: &Peers) -> Option<PeerId> {
        let pace = peers.uplink.gauge.capacity().min(contacts.yardstick.mean_uplink);
        let yardstick = Yardstick { pace, ..contacts.yardstick };
        let mates = (contacts.live_members(lane) - 1.0).max(0.0);
        let lane_chunks = f64::from(self.lanes[lane].sent + self.burst);
        let cost_ms = |peer: PeerId| {
            let part = (f64::from(self.entries.count(peer) + self.burst) / lane_chunks).min(1.0);
            let copies = mates * part;
            let repute_ms = match self.entries.repute(peer) {
                Repute::Accused => ACCUSED_MS,
                Repute::Untested if self.lanes[lane].inquire_at > Time::ZERO => UNTESTED_MS,
                _ => 0.0,
            };
            // A member that everybody avoids looks idle, which is no reason to choose it.
            let usual = USUAL_LOAD * contacts.uplink(peer) / yardstick.mean_uplink;
            let relayed = f64::from(contacts.subscribers(peer)) * contacts.share(lane);
            let blocks = relayed.max(usual) + copies * contacts.share(lane);
            let is_asking = peers.session(peer).is_some_and(|s| peers.now < s.asker_until);
            let is_core = contacts.seat(peer).is_some_and(|seat| seat.core);
            contacts.one_way_ms(peer, peers)
                + yardstick.load_ms(blocks, contacts.uplink(peer))
                + peers.trust.risk_ms(peer)
                + repute_ms
                + if is_asking { ASKER_MS } else { 0.0 }
                + LOSS_MS * (self.entries.excess_loss(peer) - USUAL_LOSS).max(0.0)
                + CONCENTRATION_MS * part
                + peers.link(peer).map_or(0.0, |link| f64::from(link.doubts()) * DOUBT_MS)
                + if is_core { 0.0 } else { NOT_CORE_MS }
        };
        // Waiting for a busy entry, or for a trial to end, is better than going back to a liar.
        let is_liar = |peer| self.entries.repute(peer) == Repute::Accused;
        let has_hope = contacts.live(lane, peers).any(|p| !is_liar(p) && answers(p, peers));
        (contacts.live(lane, peers))
            .filter(|&peer| is_ready(peer, peers) && !self.is_on_trial(peer, peers.now))
            .filter(|&peer| !(has_hope && is_liar(peer)))
            .map(|peer| (cost_ms(peer), peer))
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .map(|best| best.1)
    }

    /// Whether an entry must wait to be vouched for. The ones that are tried after a liar may lie
    /// too, and a fast proposer would spend the rest of its allowance before it heard of that.
    fn is_on_trial(&self, peer: PeerId, now: Time) -> bool {
        let most = (TRIAL_SHARE * f64::from(self.layout().k())) as u32;
        self.lanes.iter().any(|lane| lane.has_liar)
            && self.entries.repute(peer) != Repute::Vouched
            && self.entries.count_since(peer, now.before(TRIAL)) >= most.max(MAX_BURST)
    }

    /// Puts a piece that did not arrive back in its lane.
    pub fn lost(&mut self, peer: PeerId, id: PieceId, contacts: &Contacts) {
        let group = match id {
            PieceId::Proof(group) => group.into(),
            PieceId::Chunk(index) => self.layout().group_of(index.into()),
        };
        let feed = &mut self.lanes[contacts.epoch.lanes().lane_of_group(group)];
        match id {
            PieceId::Proof(_) if feed.lost.contains(&id) => {}
            PieceId::Proof(_) => feed.lost.push_front(id),
            PieceId::Chunk(index) => {
                if self.entries.lost_chunk(peer, index) {
                    // A fostered chunk that was withheld is taken off its fosterer's lane.
                    feed.sent = feed.sent.saturating_sub(1);
                    feed.lost.push_back(id);
                }
            }
        }
    }

    pub fn has_seeded(&self, peer: PeerId) -> bool {
        self.certificate.is_none() && self.entries.count(peer) > 0
    }

    /// Owes an entry a group's proof, if it was given chunks of that group.
    pub fn need_proof(&mut self, peer: PeerId, group: u16) {
        let layout = self.layout();
        let Some(repeats) = self.proof_repeats.get_mut(usize::from(group)) else { return };
        let has_chunks = self.entries.has_chunk_in(peer, layout.chunks_of(group.into()));
        if has_chunks && *repeats < MAX_PROOF_REPEATS {
            *repeats += 1;
            self.owed_proofs.push_back((peer, group));
            self.blocked_until = Time::ZERO;
        }
    }

    /// A member has said which chunks it holds, as a complaint or because it was asked. What was
    /// withheld goes to the back of its lane: new chunks are as good, and the accusation may be false.
    pub fn on_testimony(
        &mut self,
        peer: PeerId,
        held: &IndexSet,
        contacts: &Contacts,
        peers: &mut Peers,
    ) {
        let lane = contacts.epoch.lanes().lane_of(peer).filter(|_| self.certificate.is_none());
        let Some(lane) = lane else { return };
        let withheld = self.entries.hear(peer, held, self.layout(), contacts, peers);
        let feed = &mut self.lanes[lane];
        feed.has_liar |=
            contacts.linked(lane).iter().any(|&entry| self.entries.is_convicted(entry));
        if withheld.is_empty() {
            return;
        }
        peers.count(Incident::EntryAbandoned);
        feed.sent -= withheld.len().min(feed.sent as usize) as u32;
        feed.queue.extend(withheld.into_iter().map(PieceId::Chunk));
        self.inquire(lane, contacts, peers);
    }

    /// Asks a lane's witnesses what they hold.
    fn inquire(&mut self, lane: usize, contacts: &Contacts, peers: &mut Peers) {
        if peers.now >= self.lanes[lane].inquire_at {
            self.lanes[lane].inquire_at = peers.now + INQUIRY_GAP;
            for witness in contacts.live(lane, peers).collect::<Vec<_>>() {
                peers.send(witness, Message::Query(self.header.id().root));
            }
        }
    }

    /// Declares the block dispersed once the receipts show it.
    pub fn add_receipt(
        &mut self,
        peer: PeerId,
        receipt: Receipt,
        epoch: &Epoch,
        peers: &mut Peers,
    ) {
        if receipt.chunks.len() < self.layout().k() || epoch.stake(peer) == 0 {
            return;
        }
        self.receipts.insert(peer, receipt);
        let signed: u128 = self.receipts.keys().map(|&peer| u128::from(epoch.stake(peer))).sum();
        if signed >= Certificate::needed_stake(epoch) {
            let receipts = std::mem::take(&mut self.receipts).into_values().collect();
            let certificate = Arc::new(Certificate::new(self.header, receipts));
            peers.report(Event::Dispersed(certificate.clone()));
            self.certificate = Some(certificate);
        }
    }

    /// Whether everything has been sent for some time, and the receipts still do not suffice.
    pub fn is_short_of_receipts(&self, now: Time) -> bool {
        self.certificate.is_none() && now - self.last_seed_at > RECEIPT_PATIENCE
    }

    pub fn tick(&mut self, contacts: &Contacts, peers: &mut Peers) {
        self.ledger.tick(peers.now);
        let hold_left = self.held_until() - peers.now;
        let hold_is_ending = !hold_left.is_zero() && hold_left < INQUIRY_GAP;
        for lane in 0..if self.is_seeding() { self.lanes.len() } else { 0 } {
            let on_trial = |entry| self.is_on_trial(entry, peers.now);
            if hold_is_ending || contacts.live(lane, peers).any(on_trial) {
                self.inquire(lane, contacts, peers);
            }
        }
    }
}

impl LaneFeed {
    fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.lost.is_empty()
    }
}

fn answers(peer: PeerId, peers: &Peers) -> bool {
    peers.link(peer).is_some_and(|link| link.doubts() < 2)
}

fn is_ready(peer: PeerId, peers: &Peers) -> bool {
    let ready_at = peers.link(peer).and_then(|link| link.ready_at());
    answers(peer, peers) && ready_at.is_some_and(|at| at <= peers.now)
}
