//! Gathering chunks by name: for a block that has stalled, for an old one, and to restore custody.
//!
//! Peers are asked what they hold, in widening circles: first this node's own providers, so that a
//! stampede spreads over all holders; then every link; then, if a client waits, the whole roster.
//! Only the deficit is asked for, each chunk of one holder, a short window at a time. So exactly k
//! chunks anywhere are enough. A holder that lies costs one timeout, and after it more is asked for.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use super::overlay::Overlay;
use super::peers::Peers;
use super::stock::Stock;
use crate::wire::Message;
use crate::{BlockId, IndexSet, PeerId, Time};

/// The time between rounds of queries grows from the first of these to the second.
const FIRST_ROUND_GAP: Duration = Duration::from_millis(300);
const MAX_ROUND_GAP: Duration = Duration::from_secs(1);
/// The most peers that a round queries, and the most that it dials.
const ROUND_PEERS: usize = 64;
/// A peer's holding is not asked for again sooner.
const REQUERY_AFTER: Duration = Duration::from_millis(1500);
/// What is asked for and has not come takes at most this long on the downlink.
const WINDOW: Duration = Duration::from_millis(400);
const MIN_BATCH: u32 = 16;
/// A holder is given up on if it sends nothing for this long, plus two round trips...
const SILENCE: Duration = Duration::from_millis(500);
/// ...or drips a batch out over this long.
const BATCH_TIME: Duration = Duration::from_secs(2);
/// It is then passed over for this long.
const PASSED_OVER: Duration = Duration::from_secs(3);
/// Chunks outside a holder's custody cost it a re-encoding, so few holders are asked for those.
const FOREIGN_HOLDERS: usize = 3;
/// Those are asked for only once so many rounds of queries have had their time.
const ROUNDS_BEFORE_FOREIGN: u32 = 1;
/// The proposer's upload is capped, so it is asked only after so many rounds have found nobody else.
const ROUNDS_BEFORE_PROPOSER: u32 = 4;

pub(super) struct Repair {
    block: BlockId,
    proposer: PeerId,
    /// The chunks to get; `None` for any k.
    goal: Option<IndexSet>,
    /// No more than there are links.
    holders: BTreeMap<PeerId, Holder>,
    rounds: u32,
    round_at: Time,
    /// The place in the roster from which to go on dialling.
    sweep: Option<usize>,
}

#[derive(Default)]
struct Holder {
    queried_at: Option<Time>,
    held: IndexSet,
    asked: IndexSet,
    asked_at: Time,
    delivered_at: Time,
    failures: u32,
    passed_over_until: Time,
}

/// What one filling of the window has yet to ask for.
struct Demand {
    /// The chunks that would do, and are asked of nobody.
    open: IndexSet,
    /// How many chunks should be on their way...
    sought: u32,
    /// ...and how many more that allows.
    room: u32,
}

impl Repair {
    pub fn new(block: BlockId, proposer: PeerId, goal: Option<IndexSet>) -> Self {
        let holders = BTreeMap::new();
        Self { block, proposer, goal, holders, rounds: 0, round_at: Time::ZERO, sweep: None }
    }

    /// From now on any k chunks are the goal.
    pub fn go_for_block(&mut self) {
        if self.goal.take().is_some() {
            self.rounds = 0;
        }
    }

    pub fn is_for_custody(&self) -> bool {
        self.goal.is_some()
    }

    /// How many more chunks are needed.
    pub fn deficit(&self, stock: &Stock) -> u32 {
        match &self.goal {
            Some(goal) => goal.without(stock.chunks()).len(),
            None => stock.layout().k().saturating_sub(stock.count()),
        }
    }

    /// How many rounds of queries there have been.
    pub fn rounds(&self) -> u32 {
        self.rounds
    }

    pub fn on_holding(&mut self, peer: PeerId, held: IndexSet, stock: &Stock) {
        if let Some(holder) = self.holders.get_mut(&peer) {
            holder.held = held.shared_with(&(0..stock.layout().n()).into());
        }
    }

    pub fn received(&mut self, now: Time, peer: PeerId) {
        if let Some(holder) = self.holders.get_mut(&peer) {
            holder.delivered_at = now;
        }
    }

    pub fn unlinked(&mut self, peer: PeerId) {
        self.holders.remove(&peer);
    }

    /// Calls off everything that was asked for.
    pub fn pause(&mut self, peers: &mut Peers) {
        for (&peer, holder) in &mut self.holders {
            if !std::mem::take(&mut holder.asked).is_empty() {
                peers.send(peer, Message::Stop(self.block));
            }
        }
    }

    /// `urgent` says that a client is waiting, which justifies new connections.
    pub fn tick(&mut self, urgent: bool, stock: &Stock, overlay: &Overlay, peers: &mut Peers) {
        self.time_out(stock, peers);
        let unplaced = self.ask(stock, overlay, peers);
        if unplaced > 0 && peers.now >= self.round_at {
            self.query(urgent, overlay, peers);
            self.round_at =
                peers.now + (FIRST_ROUND_GAP * (1 + self.rounds / 24)).min(MAX_ROUND_GAP);
            self.rounds += 1;
        }
    }

    fn time_out(&mut self, stock: &Stock, peers: &mut Peers) {
        let now = peers.now;
        for (&peer, holder) in self.holders.iter_mut().filter(|(_, h)| !h.asked.is_empty()) {
            holder.asked = holder.asked.without(stock.chunks());
            let patience = SILENCE + peers.rtt(peer).unwrap_or_default() * 2;
            let silent = now - holder.delivered_at.max(holder.asked_at) > patience;
            if !holder.asked.is_empty() && (silent || now - holder.asked_at > BATCH_TIME) {
                holder.asked = IndexSet::default();
                holder.failures += 1;
                holder.passed_over_until =
                    now + PASSED_OVER.mul_f64(f64::from(holder.failures) / 3.0);
                peers.send(peer, Message::Stop(self.block));
            }
        }
    }

    /// Fills the window. Returns how much of the deficit no usable holder is known to have.
    fn ask(&mut self, stock: &Stock, overlay: &Overlay, peers: &mut Peers) -> u32 {
        let layout = stock.layout();
        let everything = || (0..layout.n()).into();
        let lacking = self.goal.clone().unwrap_or_else(everything).without(stock.chunks());
        let ranked = self.ranked_holders(peers);
        // A holder that has failed may be claiming everything, which must not end the search.
        let reliable = ranked.iter().map(|peer| &self.holders[peer]).filter(|h| h.failures == 0);
        let mut offered = IndexSet::default();
        reliable.for_each(|holder| offered.add_all(&holder.held));
        let unplaced = self.deficit(stock).saturating_sub(offered.shared_with(&lacking).len());

        // First what holders keep anyway; the rest only when a round has passed without it.
        let mut demand = self.demand(lacking, stock, peers);
        let lanes = overlay.epoch().lanes();
        let too_soon = peers.now < self.round_at && self.rounds <= ROUNDS_BEFORE_FOREIGN;
        for foreign in [false, true] {
            if demand.room == 0 || (foreign && too_soon) {
                break;
            }
            let offers = ranked.iter().filter_map(|&peer| {
                let mut offer = self.holders[&peer].held.shared_with(&demand.open);
                if !foreign {
                    offer = offer.shared_with(&lanes.chunks(lanes.lane_of(peer)?, layout));
                }
                Some((peer, offer)).filter(|(_, offer)| !offer.is_empty())
            });
            let offers = offers.take(if foreign { FOREIGN_HOLDERS } else { ROUND_PEERS }).collect();
            self.deal(offers, &mut demand, stock, peers);
        }
        unplaced
    }

    /// The holders that may be asked now: the most trusted first, and among equals the nearest.
    fn ranked_holders(&self, peers: &Peers) -> Vec<PeerId> {
        let usable = |(peer, holder): &(&PeerId, &Holder)| {
            peers.now >= holder.passed_over_until
                && !holder.held.is_empty()
                && peers.is_live(**peer)
                && (**peer != self.proposer || self.rounds >= ROUNDS_BEFORE_PROPOSER)
        };
        let mut order: Vec<_> = (self.holders.iter().filter(usable))
            .map(|(&peer, holder)| {
                let doubtful = peers.trust.is_blamed(peer) || peer == self.proposer;
                (holder.failures, doubtful, peers.rtt(peer), peer)
            })
            .collect();
        order.sort_unstable();
        order.into_iter().map(|(.., peer)| peer).collect()
    }

    /// Sizes the window, and takes out of it and of `lacking` what is already asked for.
    fn demand(&self, lacking: IndexSet, stock: &Stock, peers: &Peers) -> Demand {
        let (mut open, mut in_flight) = (lacking, 0);
        for holder in self.holders.values().filter(|holder| !holder.asked.is_empty()) {
            open = open.without(&holder.asked);
            in_flight += holder.asked.len();
        }
        let window = peers.downlink.gauge.capacity() * WINDOW.as_secs_f64();
        let window = ((window / stock.layout().chunk_bytes() as f64) as u32).max(4 * MIN_BATCH);
        // Each holder that has failed adds a batch, or the last few chunks would be asked of one
        // holder at a time, and wait out the timeout of every liar in turn.
        let failed = self.holders.values().filter(|holder| holder.failures > 0).count() as u32;
        let sought = window.min(self.deficit(stock) + failed * MIN_BATCH);
        Demand { open, sought, room: sought.saturating_sub(in_flight) }
    }

    /// Asks each holder for a batch of its offer. Room is kept for what reliable ones have left.
    fn deal(
        &mut self,
        offers: Vec<(PeerId, IndexSet)>,
        Demand { open, sought, room }: &mut Demand,
        stock: &Stock,
        peers: &mut Peers,
    ) {
        let (now, batch) = (peers.now, sought.div_ceil(offers.len().max(1) as u32).max(MIN_BATCH));
        let mut left_over = IndexSet::default();
        for (peer, offer) in offers {
            let Some(holder) = self.holders.get_mut(&peer) else { continue };
            let asked = holder.asked.len();
            let count = if asked > batch / 2 { 0 } else { (batch - asked).min(*room) };
            let chunks: IndexSet = offer.shared_with(open).iter().take(count as usize).collect();
            if holder.failures == 0 {
                left_over.add_all(&offer);
            }
            if !chunks.is_empty() {
                (*room, *open) = (*room - chunks.len(), open.without(&chunks));
                holder.asked.add_all(&chunks);
                holder.asked_at = now;
                peers.keep(peer);
                if let Some(session) = peers.session_mut(peer) {
                    (session.boost, session.boost_until) = (1.0, now + SILENCE);
                }
                peers.send(peer, stock.want(self.block, chunks));
            }
        }
        *room = room.saturating_sub(left_over.shared_with(open).len());
    }

    fn query(&mut self, urgent: bool, overlay: &Overlay, peers: &mut Peers) {
        let (now, contacts) = (peers.now, &overlay.contacts);
        let mut circle: Vec<PeerId> = match contacts.my_lane().filter(|_| self.goal.is_some()) {
            Some(lane) => contacts.live(lane, peers).collect(),
            None if self.rounds > 0 => peers.live().collect(),
            None => (0..contacts.lane_count())
                .filter_map(|lane| {
                    let provider = overlay.provider(lane).filter(|&peer| peers.is_live(peer));
                    provider.or_else(|| contacts.live(lane, peers).find(|&p| p != self.proposer))
                })
                .collect(),
        };
        let queried_at = |peer: &PeerId| self.holders.get(peer).and_then(|h| h.queried_at);
        circle.retain(|peer| queried_at(peer).is_none_or(|at| now - at >= REQUERY_AFTER));
        circle.shuffle(&mut peers.rng);
        circle.sort_by_key(queried_at);
        circle.truncate(if self.goal.is_some() { 4 << self.rounds.min(4) } else { ROUND_PEERS });
        for peer in circle {
            self.holders.entry(peer).or_default().queried_at = Some(now);
            peers.send(peer, Message::Query(self.block.root));
        }
        if urgent && self.rounds >= 3 {
            self.dial(overlay, peers);
        }
    }

    /// Goes once through the roster, from a random place, dialling whoever is not linked.
    fn dial(&mut self, overlay: &Overlay, peers: &mut Peers) {
        let (epoch, mut dialled) = (overlay.epoch(), 0);
        let roster = epoch.roster().validators();
        let place = self.sweep.get_or_insert_with(|| peers.rng.random_range(0..roster.len()));
        for _ in 0..roster.len() {
            if dialled == ROUND_PEERS || !peers.has_room_to_dial() {
                break;
            }
            *place = (*place + 1) % roster.len();
            let peer = epoch.find(&roster[*place].key);
            if let Some(peer) = peer.filter(|&peer| overlay.contacts.can_try(peer, peers)) {
                peers.need(peer);
                dialled += 1;
            }
        }
    }
}
