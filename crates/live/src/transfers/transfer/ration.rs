//! A block that comes from a draft, and that this node may be alone in having.
//!
//! A proposer can give its items, or a usable recipe and its parity, to one node. All others would then ask that
//! node for the same chunks. So until most of its providers have the block too, it *rations* what it
//! is asked for. Each contact is offered its own part of its own lane, which it relays, so every chunk
//! leaves once, as from a proposer. Other askers, and subscribers that say More, share a reserve. Once more contacts have
//! taken a part than can be liars, it *stands in* for the proposer, and has a proposer's cap.
//!
//! Copies to lane-mates go before anybody asks. So while only the proposer has sent it anything, it is
//! [`Lone`], rations at once, and copies no more than leaves the cap room for the parts.
//!
//! Only peers that this node picked get a part or are believed. Leeches can use up the reserve, but
//! where the block has spread, that ends the ration in one round trip, and all are then served.

use std::collections::BTreeMap;
use std::time::Duration;

use tracing::debug;

use super::{Draft, Live, Transfer};
use crate::cx::Cx;
use crate::overlay::Overlay;
use crate::signal::Signal;
use crate::transfers::env::Env;
use crate::wire::{Message, PieceId};
use crate::{Content, Incident, IndexSet, PeerId, Time};

/// The reserve is one part in this many of k. With less, a network in which half of the caches are empty is slower.
const RESERVE_PART: u32 = 3;
/// That of a recipe which seems common is one part in this many of its block, or half of what the cap
/// allows a small block besides, if that is more.
const RECIPE_PART: usize = 4;
const MIN_RECIPE_BYTES: usize = 128_000;
/// A node that has dealt this share of the chunks stands in for the proposer.
const STAND_IN_SHARE: f64 = 0.4;
/// Parts of this many times the block go whatever the cap. Held until it ends, they would meet the next block.
const NEEDED: f64 = 1.2;
/// A contact may be sent one part in this many more than its own, for losses.
const LOSS_PART: u32 = 8;
/// While anybody is refused, the providers are asked this often whether they have the block.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// A ration ends this long after it first held anybody back, so that it never costs the block.
const PATIENCE: Duration = Duration::from_secs(5);
/// A lone node's copies come to one part in this many of k, or to so many pieces if that is more.
const COPIES_PART: u32 = 2;
const MIN_COPIES: u32 = 128;

/// The seeds of a node that may be the proposer's only entry.
#[derive(Default)]
pub(super) struct Lone {
    copies: u32,
    /// Those that are not copied yet: one for each chunk and proof of its lane at most.
    kept: Vec<PieceId>,
}

#[derive(Default)]
pub(super) struct Ration {
    /// The pieces that may still go to peers that have no part.
    reserve: u32,
    /// Each contact's part, and the pieces that it may still be sent. No chunk is in two.
    parts: BTreeMap<PeerId, (IndexSet, u32)>,
    dealt: IndexSet,
    /// The pieces of parts that have gone.
    seeded: u32,
    /// The providers that have the block.
    holders: IndexSet,
    /// When it first held anybody back, and when the providers are next asked.
    binds: Option<(Time, Time)>,
}

impl Ration {
    fn allows(&self, peer: PeerId) -> bool {
        self.parts.get(&peer).map_or(self.reserve, |&(_, left)| left) > 0
    }

    pub fn charge(&mut self, peer: PeerId) {
        self.seeded += u32::from(self.parts.contains_key(&peer));
        let left = self.parts.get_mut(&peer).map_or(&mut self.reserve, |(_, left)| left);
        *left = left.saturating_sub(1);
    }

    /// Somebody has been held back.
    fn bind(&mut self, cx: &mut Cx) {
        cx.count(Incident::Rationed);
        self.binds.get_or_insert((cx.now, cx.now));
    }
}

fn providers(overlay: &Overlay) -> impl Iterator<Item = PeerId> {
    (0..overlay.contacts().lane_count()).filter_map(|lane| overlay.provider(lane))
}

/// Those whose word shows that the block has spread: the providers, or in a small network everybody.
/// There the providers are so few that most may lie, or be the very nodes that wait for this one.
fn witnesses(live: &Live, env: &Env) -> Vec<PeerId> {
    let overlay = env.overlays.of(&live.epoch);
    if !overlay.contacts().is_full_mesh() {
        return providers(overlay).collect();
    }
    overlay.contacts().all_live(&env.peers.links).filter(|&it| live.proposer != Some(it)).collect()
}

/// Whether parts would go nowhere, since all of those have no address and so no link to each other.
fn is_sole_relay(live: &Live, env: &Env) -> bool {
    let witnesses = witnesses(live, env);
    !witnesses.is_empty() && witnesses.into_iter().all(|it| env.peers.members.is_hidden(it))
}

impl Transfer {
    /// Whether a ration is holding anybody back.
    pub fn is_rationing(&self) -> bool {
        self.ration.as_ref().is_some_and(|ration| ration.binds.is_some())
    }

    /// Whether it may have to stand in for the proposer, and has spent some of the cap that it would then take.
    pub fn may_stand_in(&self) -> bool {
        let has_copied = self.lone.as_ref().is_some_and(|lone| lone.copies > 0);
        self.is_rationing() || (has_copied && self.draft.is_some() && self.is_live())
    }

    /// A piece has gone to a peer that asked for it. That takes from the cap as a copy does.
    pub(super) fn on_asked_piece(&mut self) {
        self.lone.iter_mut().for_each(|lone| lone.copies = lone.copies.saturating_add(1));
    }

    /// Counts a seed's copies, or else keeps it back. With one lane the mates have no other source.
    pub(super) fn keeps_seed(&mut self, id: PieceId, env: &Env) -> bool {
        let Some((lone, live)) = self.lone.as_mut().zip(self.live.as_ref()) else { return false };
        let most = (self.held.layout().k() / COPIES_PART).max(MIN_COPIES);
        if lone.copies < most || self.draft.is_none() || live.epoch.lanes().count() == 1 {
            let mates =
                env.overlays.of(&live.epoch).contacts().live(live.my_lane, &env.peers.links);
            let mates = mates.filter(|&mate| live.proposer != Some(mate)).count();
            lone.copies = lone.copies.saturating_add(mates as u32);
            return false;
        }
        if !lone.kept.contains(&id) {
            lone.kept.push(id);
        }
        // Or else its lane would go whole to each who says More, or asks by name.
        if self.fetcher().is_some() {
            self.begin_ration(env);
        }
        true
    }

    /// Others have some of the block too. Those who have been dealt parts need no copies.
    pub(super) fn end_lone(&mut self) {
        let Some(Lone { kept, .. }) = self.lone.take() else { return };
        let has_draft = matches!(self.draft, Some(Draft::Needs(_) | Draft::WithDriver(_)));
        if !kept.is_empty() && self.fetcher().is_some() && !has_draft {
            self.end_ration();
        }
        if self.is_live() && self.ration.as_ref().is_none_or(|ration| ration.parts.is_empty()) {
            let kept = kept.into_iter().filter(|&id| self.held.get(id).is_some());
            kept.for_each(|id| self.feeds.add_seed(id));
        }
    }

    /// Makes a peer wait, if it has had what the ration allows.
    pub(super) fn hold_back(&mut self, cx: &mut Cx, peer: PeerId) {
        if let Some(ration) = self.ration.as_mut().filter(|ration| !ration.allows(peer)) {
            ration.bind(cx);
            self.feeds.ration(peer);
        }
    }

    /// Begins a ration, or goes on with it. What this node alone has had, it has relayed from its reserve.
    pub(super) fn begin_ration(&mut self, env: &Env) {
        if self.live.as_ref().is_some_and(|live| is_sole_relay(live, env)) {
            return;
        }
        let rare = if self.has_rare_chunks(env) { self.held.count() } else { 0 };
        let reserve = self.held.layout().k().div_ceil(RESERVE_PART).saturating_sub(rare);
        let ration = self.ration.get_or_insert_with(|| Ration { reserve, ..Ration::default() });
        ration.reserve = ration.reserve.min(reserve);
    }

    /// A recipe that this node alone has is of no use to others, and would use up its block's cap.
    /// In a small network the proposer's fellows can make any recipe seem common. So there each has a
    /// ration, whose reserve goes by the block's length: it is many times a usual recipe.
    pub(super) fn ration_rare_recipe(&mut self, env: &Env) {
        let Some(Content::Recipe { block, .. }) = self.label.content() else { return };
        if self.has_rare_chunks(env) {
            self.begin_ration(env);
        } else if self.epoch().is_some_and(|it| env.overlays.of(it).contacts().is_full_mesh()) {
            let bytes = block.commitment.layout().block_bytes() as usize / RECIPE_PART;
            let reserve = (bytes.max(MIN_RECIPE_BYTES) / self.held.layout().chunk_bytes()) as u32;
            self.ration.get_or_insert_with(|| Ration { reserve, ..Ration::default() });
        }
    }

    /// Whether most of its providers have sent it nothing, so that others may lack what it has had.
    /// In a small network those are often liars, and any member that has sent in one's place will do.
    fn has_rare_chunks(&self, env: &Env) -> bool {
        let Some(overlay) = self.epoch().map(|it| env.overlays.of(it)) else { return false };
        let (contacts, proposer) =
            (overlay.contacts(), self.live.as_ref().and_then(|it| it.proposer));
        let has_sent = |peer: PeerId| self.senders.contains(peer.0);
        let has_flowed = |lane| {
            let by_other = || contacts.of_lane(lane).any(|it| has_sent(it) && Some(it) != proposer);
            Some(has_sent(overlay.provider(lane)?) || (contacts.is_full_mesh() && by_other()))
        };
        let lanes = (0..contacts.lane_count()).filter_map(has_flowed);
        lanes.map(|has_flowed| if has_flowed { 1 } else { -1 }).sum::<i32>() < 0
    }

    pub(super) fn end_ration(&mut self) {
        self.ration = None;
        self.feeds.end_ration();
    }

    /// What a peer that looks for the block is offered, unless that is all of it.
    pub(super) fn part_for(&mut self, cx: &mut Cx, peer: PeerId, env: &Env) -> Option<IndexSet> {
        if !self.held.has_verdict() {
            self.watchers.insert(peer.0);
        }
        let (ration, live) = self.ration.as_mut().zip(self.live.as_ref())?;
        ration.bind(cx);
        if !self.held.has_verdict() {
            return Some(IndexSet::EMPTY);
        }
        let (lanes, contacts) = (live.epoch.lanes(), env.overlays.of(&live.epoch).contacts());
        let lane = lanes.lane_of(peer).filter(|_| contacts.contains(peer));
        let lane = lane.filter(|_| live.proposer != Some(peer));
        if let Some(lane) = lane.filter(|_| !ration.parts.contains_key(&peer)) {
            let layout = self.held.layout();
            let chunks = lanes.chunks(lane, layout);
            let sharers =
                contacts.live(lane, &env.peers.links).filter(|&p| live.proposer != Some(p));
            let size = chunks.len().div_ceil(sharers.count().max(1) as u32);
            let part: IndexSet =
                chunks.difference(&ration.dealt).iter().take(size as usize).collect();
            let pieces = part.len() + part.len().div_ceil(layout.group_size()) + 1;
            ration.dealt.add_all(&part);
            ration.parts.insert(peer, (part, pieces + pieces / LOSS_PART));
            self.feeds.begin_part(peer);
            if f64::from(ration.dealt.len()) > STAND_IN_SHARE * f64::from(layout.n()) {
                let pieces = (NEEDED * f64::from(layout.k())) as u32;
                let bytes = pieces.saturating_sub(ration.seeded) as usize * layout.chunk_bytes();
                cx.raise(Signal::StandingIn(self.label.id(), bytes));
            }
        }
        Some(ration.parts.get(&peer).map(|(part, _)| part.clone()).unwrap_or_default())
    }

    /// The block has come. Those who have looked for it are offered their parts.
    pub(super) fn deal_parts(&mut self, cx: &mut Cx, env: &Env) {
        for peer in std::mem::take(&mut self.watchers).iter().map(PeerId) {
            if let Some(part) = env.peers.links.get(peer).and_then(|_| self.part_for(cx, peer, env))
            {
                cx.send(peer, Message::Holding(self.id(), part));
            }
        }
    }

    /// What it owns up to of the chunks that it `held`. A lane must not move here to be refused.
    pub fn rationed(&self, held: IndexSet, is_searched: bool) -> IndexSet {
        match self.ration.as_ref().zip(self.live.as_ref()) {
            Some(_) if is_searched => IndexSet::EMPTY,
            Some((ration, live)) if ration.reserve == 0 => {
                held.difference(&live.epoch.lanes().chunks(live.my_lane, self.held.layout()))
            }
            _ => held,
        }
    }

    /// Asks the providers when that is due, and ends a ration that has lasted too long. Before the
    /// verdict it is needed only for rare chunks.
    pub(super) fn tend_ration(&mut self, cx: &mut Cx, env: &Env) {
        if self.ration.is_some() && self.fetcher().is_some() && !self.has_rare_chunks(env) {
            return self.end_ration();
        }
        let id = self.id();
        let Some((ration, live)) = self.ration.as_mut().zip(self.live.as_ref()) else { return };
        let Some((since, ask_at)) = &mut ration.binds else { return };
        if cx.now - *since > PATIENCE || is_sole_relay(live, env) {
            self.end_ration();
        } else if cx.now >= *ask_at {
            *ask_at = cx.now + ASK_EVERY;
            for peer in
                witnesses(live, env).into_iter().filter(|peer| !ration.holders.contains(peer.0))
            {
                cx.send(peer, Message::Query(id));
            }
        }
    }

    /// A peer says what it holds.
    pub(super) fn review_ration(&mut self, peer: PeerId, chunks: &IndexSet, env: &Env) {
        let Some((ration, live)) = self.ration.as_mut().zip(self.live.as_ref()) else { return };
        let witnesses = witnesses(live, env);
        if witnesses.contains(&peer) && chunks.len() >= self.held.layout().k() {
            ration.holders.insert(peer.0);
        }
        let overlay = env.overlays.of(&live.epoch);
        // More than a third of all the validators include an honest one.
        let part = if overlay.contacts().is_full_mesh() { 3 } else { 2 };
        if part * ration.holders.len() as usize > witnesses.len() {
            debug!(block = ?self.id(), "a ration ends");
            self.end_ration();
        }
    }
}
