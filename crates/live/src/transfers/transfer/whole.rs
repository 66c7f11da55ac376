//! Small blocks, which travel whole and uncoded where a slot has several proposers.
//!
//! Even the shortest block has 32 chunks, each with a proof, from every lane. Hundreds of such blocks a second
//! would cost many times their bytes. So they spread as in Plumtree (Leitão et al., 2007): one lane pushes the block,
//! and the others only announce it.
//!
//! 1. The root picks the lane. The proposer sends the block to one entry there, in *segments* of one packet each.
//! 2. A node that has all segments encodes them, and compares the root. Only then does it pass anything on.
//! 3. The entry copies the block to its lane-mates, and the lane's members send it to their subscribers.
//! 4. Every other node announces it to its subscribers. One that still lacks it says More to an announcer.
//!
//! The proposer tries further entries until receipts show that the block has spread. If nobody sends bytes that have
//! the root, as with an invalid block, its chunks are fetched by name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::SliceRandom;
use swell_codec::Encoded;

use super::{State, Transfer};
use crate::cx::Cx;
use crate::label::Label;
use crate::signal::{Service, Signal};
use crate::transfers::backstop::is_clear;
use crate::transfers::env::Env;
use crate::transfers::scheduler::{pace, time_at};
use crate::wire::{Message, Piece, PieceId};
use crate::{Epoch, Incident, IndexSet, Offence, PeerId, Time, seconds};

/// Up to this length, the proposer's cap pays for three entries.
pub(crate) const MAX_WHOLE_BYTES: u64 = 66_000;
/// An entry copies at most so many bytes of one block to its lane, which take 100 Mbit/s 80 ms.
const MAX_COPIED_BYTES: u64 = 1_000_000;
/// After the first announcement, the lane has this long to bring the block. Each further wait is twice the last.
const FIRST_WAIT: Duration = Duration::from_millis(100);
/// Each wait is longer by this many times what the block takes on the slowest links.
const WAIT_PER_BLOCK_TIME: u32 = 4;
/// An entry has this long for three hops, a sync and the receipts' way back.
const ENTRY_TIME: Duration = Duration::from_millis(400);
/// The proposer tries entries in so many rounds. Each round has one entry more than the last.
const ENTRY_ROUNDS: usize = 3;
/// The block's chunks are asked for by name once there has been nobody to ask for this long, or at this age.
const LAST_WAIT: Duration = Duration::from_millis(300);
const BY_NAME_AFTER: Duration = Duration::from_secs(1);
/// With so few lanes a node has too few providers to rely on, so lane-mates announce to each other too.
const FEW_LANES: usize = 6;

/// True if this block travels whole. Every node of the validator set comes to the same answer.
pub(crate) fn travels_whole(label: &Label, epoch: &Epoch) -> bool {
    let layout = label.commitment().layout();
    label.is_block()
        && epoch.has_several_proposers()
        && layout.block_bytes() <= MAX_WHOLE_BYTES
        && layout.block_bytes() * epoch.lanes().members(0).len() as u64 <= MAX_COPIED_BYTES
}

/// The state of a block that travels whole. Each table has one entry for each link at most.
#[derive(Default)]
pub(super) struct Whole {
    /// The segments that each sender has sent. They are kept apart, since only all together can be checked.
    segments: BTreeMap<PeerId, BTreeMap<u16, Bytes>>,
    /// The peers that have announced the block, and since when each owes it.
    announcers: IndexSet,
    asked: BTreeMap<PeerId, Time>,
    /// When the present wait began, and how often announcers have been asked.
    waiting_since: Option<Time>,
    rounds: u32,
    /// True once its chunks are fetched by name.
    is_given_up: bool,
    /// The peers to which this node has offered the block.
    offered: IndexSet,
}

/// A proposer's search for an entry that passes its block on.
#[derive(Default)]
pub(super) struct Entries {
    tried: IndexSet,
    rounds: usize,
    due_at: Time,
    /// The peers that have sent receipts.
    signers: IndexSet,
}

impl Entries {
    pub fn is_over(&self) -> bool {
        self.rounds >= ENTRY_ROUNDS
    }

    pub fn end(&mut self) {
        self.rounds = ENTRY_ROUNDS;
    }
}

/// At the proposer.
impl Transfer {
    pub fn on_signed(&mut self, peer: PeerId) {
        if let State::PublishingWhole(entries) = &mut self.state {
            entries.signers.insert(peer.0);
        }
    }

    /// Sends this node's block to more entries, if that is due.
    pub fn try_entries(&mut self, cx: &mut Cx, env: &Env) {
        let is_due = matches!(&self.state, State::PublishingWhole(it) if !it.is_over() && cx.now >= it.due_at);
        let Some(epoch) = self.epoch().filter(|_| is_due).cloned() else { return };
        let (lane, wait) = (self.pushing_lane(&epoch), ENTRY_TIME + self.extra_wait(env));
        let copied_bytes =
            self.held.layout().block_bytes() as f64 * epoch.lanes().members(lane).len() as f64;
        let State::PublishingWhole(entries) = &mut self.state else { return };
        let (contacts, links) = (env.overlays.of(&epoch).contacts(), &env.peers.links);
        let mut peers = Vec::from_iter(contacts.all_live(links));
        if 2 * entries.signers.len() as usize > peers.len() {
            return entries.end();
        }
        for peer in entries.tried.iter().filter(|_| entries.signers.is_subset(&entries.tried)) {
            cx.raise(Signal::Service(PeerId(peer), Service::Late));
        }
        peers.retain(|peer| !entries.tried.contains(peer.0) && !entries.signers.contains(peer.0));
        peers.shuffle(&mut cx.rng);
        peers.sort_by_cached_key(|&peer| {
            let is_doubted = !links.answers(peer) || env.peers.scores.is_avoided(cx.now, peer);
            // Liars can be the nearest, so later entries are drawn by lot.
            let delay = (entries.rounds == 0).then(|| {
                let uplink = contacts.uplink(peer).min(contacts.cost().mean_uplink).max(1.0);
                links.rtt(peer).unwrap_or(Duration::MAX) / 2 + seconds(copied_bytes / uplink)
            });
            (epoch.lanes().lane_of(peer) != Some(lane), is_doubted, delay)
        });
        peers.truncate(entries.rounds + 1);
        entries.rounds += usize::from(!peers.is_empty());
        entries.due_at = cx.now + wait;
        entries.tried.add_all(&peers.iter().map(|peer| peer.0).collect());
        peers.into_iter().for_each(|peer| self.send_whole(cx, peer));
    }
}

/// At the others.
impl Transfer {
    pub fn is_whole(&self) -> bool {
        self.whole.is_some()
    }

    /// The lane that pushes the block. It is not the proposer's, whose subscribers would be left out.
    fn pushing_lane(&self, epoch: &Epoch) -> usize {
        let [a, b, ..] = *self.id().root.as_bytes();
        let (lanes, lot) = (epoch.lanes(), usize::from(u16::from_le_bytes([a, b])));
        let own = self.proposer().and_then(|peer| lanes.lane_of(peer)).unwrap_or(0);
        (own + 1 + lot % (lanes.count() - 1).max(1)) % lanes.count()
    }

    /// True if this peer sends the block unasked.
    fn is_pusher(&self, peer: PeerId) -> bool {
        self.is_proposer(peer)
            || self
                .epoch()
                .is_some_and(|it| it.lanes().lane_of(peer) == Some(self.pushing_lane(it)))
    }

    fn extra_wait(&self, env: &Env) -> Duration {
        WAIT_PER_BLOCK_TIME * time_at(self, pace(env)) + self.lag
    }

    pub fn on_announced(&mut self, now: Time, peer: PeerId) {
        let is_pusher = self.is_whole() && self.is_pusher(peer);
        if let Some(whole) = &mut self.whole {
            if is_pusher {
                whole.asked.entry(peer).or_insert(now);
            }
            whole.announcers.insert(peer.0);
            whole.waiting_since.get_or_insert(now);
        }
    }

    /// Asks announcers for the block if its lane has not brought it. Returns true while its chunks need not be fetched.
    pub(super) fn awaits_whole(&mut self, cx: &mut Cx, env: &Env) -> bool {
        if self.fetcher().is_none() {
            return false;
        }
        let (id, extra_wait) = (self.id(), self.extra_wait(env));
        let (started_at, peers) = (self.started_at, env.peers);
        let Some(whole) = &mut self.whole else { return false };
        // A full downlink buys no second copy of a block that is coming.
        let gained_at = if is_clear(&peers.capacity) { Time::ZERO } else { self.gained_at };
        let since = whole.waiting_since.unwrap_or(started_at).max(gained_at);
        let waited = (cx.now - since).saturating_sub(extra_wait);
        if waited > FIRST_WAIT * (1 << whole.rounds) {
            let unasked = whole.announcers.iter().map(PeerId);
            let mut unasked = Vec::from_iter(unasked.filter(|peer| {
                !whole.asked.contains_key(peer) && !whole.segments.contains_key(peer)
            }));
            unasked.sort_by_cached_key(|&peer| {
                (
                    peers.scores.is_avoided(cx.now, peer),
                    peers.links.rtt(peer).unwrap_or(Duration::MAX),
                )
            });
            for &peer in unasked.iter().take(1 + 2 * whole.rounds as usize) {
                whole.asked.insert(peer, cx.now);
                cx.send(peer, Message::More(id));
            }
            if unasked.is_empty() {
                whole.is_given_up |= waited > LAST_WAIT;
            } else {
                (whole.waiting_since, whole.rounds) = (Some(cx.now), whole.rounds + 1);
                cx.count(Incident::AskedForMore);
            }
        }
        !whole.is_given_up && cx.now - started_at < BY_NAME_AFTER + extra_wait
    }

    /// Takes a segment, and says whether it was of use.
    pub fn accept_segment(&mut self, cx: &mut Cx, peer: PeerId, piece: Piece) -> bool {
        let is_needed = self.fetcher().is_some() && !self.held.has_verdict();
        let (Some(whole), PieceId::Chunk(index)) = (&mut self.whole, piece.id) else {
            return false;
        };
        if !is_needed || !whole.asked.contains_key(&peer) {
            return false;
        }
        if self.held.segment(piece.id).map(|range| range.len()) != Some(piece.bytes.len()) {
            cx.raise(Signal::Offence(peer, Offence::BadChunk));
            return false;
        }
        let segments = whole.segments.entry(peer).or_default();
        if segments.insert(index, piece.bytes).is_some() {
            return false;
        }
        cx.raise(Signal::Useful(peer, 1));
        self.gained_at = cx.now;
        let first_at = *self.first_chunk_at.get_or_insert(cx.now);
        if segments.len() == self.held.segments().count() {
            let bytes = Vec::from_iter(segments.values().map(|it| &it[..])).concat();
            let block = swell_codec::encode(bytes.into()).expect("the block is small");
            self.check_whole(cx, peer, block, first_at);
        }
        true
    }

    fn check_whole(&mut self, cx: &mut Cx, sender: PeerId, block: Encoded, first_at: Time) {
        if block.commitment() == self.held.commitment() {
            self.held.complete(Arc::new(block));
            self.gained_at = cx.now;
            cx.raise(Signal::Gathered(self.id(), first_at));
            cx.raise(Signal::Whole(self.id().root));
        } else if !self.is_proposer(sender) {
            // A proposer keeps its link, since only its chunks can show that the block is invalid.
            cx.raise(Signal::Offence(sender, Offence::BadChunk));
        }
    }

    /// Sends a block that has its verdict to the peers that wait for this lane, and offers it to the others.
    pub(super) fn pass_on_whole(&mut self, cx: &mut Cx, env: &Env) {
        self.judge_senders(cx, env);
        let (Some(whole), Some(live)) = (&mut self.whole, &self.live) else { return };
        let is_entry = live.proposer.is_some_and(|peer| whole.announcers.contains(peer.0));
        let overlay = env.overlays.of(&live.epoch);
        let subscribers = overlay.subscribers_in_order(cx.now, &env.peers.for_overlay());
        let room = overlay.room(&env.peers.for_overlay());
        let served = subscribers.into_iter().enumerate();
        let served =
            served.filter(|&(nth, (priority, _))| nth < room || self.feeds.serves(priority));
        let tells_mates = is_entry || live.epoch.lanes().count() <= FEW_LANES;
        let mates = overlay.contacts().live(live.my_lane, &env.peers.links).filter(|_| tells_mates);
        let peers = mates.map(|peer| (peer, is_entry)).chain(served.map(|(_, it)| (it.1, true)));
        let peers = Vec::from_iter(peers.filter(|&(peer, _)| Some(peer) != live.proposer));
        whole.offered = peers.iter().map(|(peer, _)| peer.0).collect();
        let pushes = live.my_lane == self.pushing_lane(&live.epoch) && self.held.whole().is_some();
        for (peer, is_owed) in peers {
            match pushes && is_owed {
                true => self.send_whole(cx, peer),
                false => self.announce(cx, peer),
            }
        }
    }

    /// Once the block is in: a peer that has long owed it, answers and has not sent it, withholds.
    fn judge_senders(&mut self, cx: &mut Cx, env: &Env) {
        let (wait, links) = (FIRST_WAIT + self.extra_wait(env), &env.peers.links);
        let Some(whole) = &mut self.whole else { return };
        let segments = std::mem::take(&mut whole.segments);
        for (&peer, &since) in whole.asked.iter().filter(|_| self.held.whole().is_some()) {
            let sent = segments.get(&peer).map_or(0, BTreeMap::len);
            let is_due = links.rtt(peer).is_some_and(|rtt| cx.now - since > wait + rtt);
            let is_idle = env.peers.capacity.useful_at(peer).is_none_or(|at| at < since);
            if sent == self.held.segments().count() {
                cx.raise(Signal::Service(peer, Service::Delivered));
            } else if sent == 0 && is_due && is_idle && links.answers(peer) {
                cx.raise(Signal::Service(peer, Service::Withheld));
            }
        }
    }

    /// A peer has said More.
    pub fn on_want_whole(&mut self, cx: &mut Cx, peer: PeerId) {
        let is_offered = self.whole.as_ref().is_some_and(|whole| whole.offered.contains(peer.0));
        if is_offered && self.held.whole().is_some() {
            self.send_whole(cx, peer);
        }
    }

    fn send_whole(&mut self, cx: &mut Cx, peer: PeerId) {
        if !self.feeds.has_seeds() {
            self.held.segments().for_each(|id| self.feeds.add_seed(id));
        }
        self.open_copy(cx, peer);
    }
}
