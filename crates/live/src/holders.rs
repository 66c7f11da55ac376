//! Which links claim to hold which chunks, of the roots that this node is looking for.
//!
//! This part owns one lookup for each such root. A peer is asked with [`Message::Watch`] or
//! [`Message::WatchRoot`], and then reports by itself whenever it holds more. It may forget to, so no answer
//! stands for ever. A block that nobody has costs little, and one that turns up anywhere spreads by itself:
//! every node looks for its own lane, and is linked to its lane-mates and to members of every other lane.
//!
//! A claim only makes this node try a peer. The fetcher says when one has proved false.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::seq::SliceRandom;
use swell_codec::{Layout, Root};

use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::label::Label;
use crate::peers::Peers;
use crate::repair::Repair;
use crate::signal::Seek;
use crate::timing::OVERDUE;
use crate::wire::{FRAMING_BYTES, Message};
use crate::{Dropped, IndexSet, Membership, PeerId, Time};

/// A lookup that is short of holders asks more peers this often: once round the world.
const WAVE_GAP: Duration = Duration::from_millis(300);
/// Its first wave asks one peer in each lane and at least this many. Each further wave doubles it.
const FIRST_WAVE_PEERS: usize = 8;
/// Among so many lookups, that for custody asks only so many lane-mates. They nearly always have the block, and the
/// budget of questions decides how soon an emptied node is ready.
const BACKLOG: usize = 64;
const BACKLOG_PEERS: usize = 2;
/// While a node catches up, a whole block is first sought at one peer for each so many of its chunks. A link takes too few
/// questions for more, and other blocks use the other links.
const BACKLOG_CHUNKS: u32 = 64;
/// A peer that did not answer, or whose claim failed, is asked again after this long.
const ASK_AGAIN: Duration = Duration::from_millis(1500);
/// However often it has been asked, and whatever it has said, it is asked again after this long while the lookup
/// is short: for custody, and for a whole block.
const LONGEST_WAIT: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(5)];
/// A lookup ends when nobody has been interested for this long, which spans a block's time.
const LINGER: Duration = Duration::from_secs(6);
/// A peer that keeps gaining tells each of 64 watchers within this long.
const GROWING: Duration = Duration::from_secs(1);
/// The questions each second for whole blocks, and for custody.
const URGENT_QUESTIONS_PER_S: f64 = 200.0;
const CUSTODY_QUESTIONS_PER_S: f64 = 100.0;
/// Blobs have a budget of their own, since a proposer can sign hundreds and send none.
const BLOB_QUESTIONS_PER_S: f64 = 100.0;
/// Where those for whole blocks are too few, lookups half way to overdue may have this share of upkeep, to ask
/// the links that they never have. That is one question for each root and validator at most.
const OVERDUE_SHARE: f64 = 0.6;
/// The most claims that are kept in full for one block: two for each of 32 lanes. Of one that has no
/// room, only one bit is kept: whether it has the first k chunks, as that of every whole holder does.
const MAX_CLAIMS: usize = 64;
/// Liars can outbid a true claim by any rule. So this many lookups of whole blocks, and as many for custody,
/// may keep every link's claim. One makes way for another after this long.
const MAX_ROOMY: usize = 8;
const ROOMY_TURN: Duration = Duration::from_secs(6);
/// New links may never stop coming, and a link may never have room. After so many tries at a wave, which can ask
/// 150 peers or more, none is waited for.
const MAX_FIRST_WAVES: u32 = 6;

/// When a peer that has been asked may be asked again.
#[derive(Clone, Copy)]
struct Asked {
    at: Time,
    /// There is none while its answer stands.
    wait: Option<Duration>,
}

impl Asked {
    fn again_after(at: Time, wait: Duration) -> Self {
        Self { at, wait: Some(wait) }
    }

    fn is_due(&self, now: Time, is_urgent: bool) -> bool {
        let longest = LONGEST_WAIT[usize::from(is_urgent)];
        now >= self.at + self.wait.map_or(longest, |wait| wait.min(longest))
    }
}

pub(crate) struct HolderLookup {
    label: Label,
    claims: BTreeMap<PeerId, IndexSet>,
    /// The peers whose claims had no room, and had all of `first_k`.
    whole: IndexSet,
    first_k: IndexSet,
    /// Every chunk that anybody claims.
    offered: IndexSet,
    /// When a peer last added to that, after its first answer.
    grown_at: Option<Time>,
    asked: BTreeMap<PeerId, Asked>,
    /// The wave in which each was last asked. This outlasts its link, so there is one for each validator at most.
    turns: BTreeMap<PeerId, u32>,
    /// The links that have told custody that they have the root.
    leads: IndexSet,
    /// The peers whose claims had no room.
    unheard: IndexSet,
    /// Whether it has room for every claim, when it may next get that, and how often it has given it up.
    is_roomy: bool,
    room_at: Time,
    rooms_given_up: u32,
    /// Whether every link has been asked.
    is_exhausted: bool,
    waves: u32,
    /// What its first wave in a backlog has taken of the budget for whole blocks.
    first_questions: usize,
    /// The waves that asked nobody, since no link had room.
    put_off: u32,
    /// Since when a wave for the whole block has found no budget, or no link with room.
    passed_over_at: Option<Time>,
    /// Whether a tight [budget](crate::repair) has refused its last wave.
    lacks_budget: bool,
    wave_at: Time,
    /// When it may next draw on the budget of overdue lookups.
    overdue_at: Time,
    ends_at: Time,
}

impl HolderLookup {
    fn new(now: Time, label: &Label) -> Self {
        Self {
            label: label.clone(),
            claims: BTreeMap::new(),
            whole: IndexSet::EMPTY,
            first_k: (0..label.commitment().layout().k()).into(),
            offered: IndexSet::default(),
            grown_at: None,
            asked: BTreeMap::new(),
            turns: BTreeMap::new(),
            leads: IndexSet::EMPTY,
            unheard: IndexSet::EMPTY,
            is_roomy: false,
            room_at: Time::NEVER,
            rooms_given_up: 0,
            is_exhausted: false,
            waves: 0,
            first_questions: 0,
            put_off: 0,
            passed_over_at: None,
            lacks_budget: false,
            wave_at: now,
            overdue_at: now + OVERDUE / 2,
            ends_at: now + LINGER,
        }
    }

    pub fn claims(&self) -> impl Iterator<Item = (PeerId, &IndexSet)> {
        let whole = self.whole.iter().map(|peer| (PeerId(peer), &self.first_k));
        self.claims.iter().map(|(&peer, chunks)| (peer, chunks)).chain(whole)
    }

    pub fn offered(&self) -> &IndexSet {
        &self.offered
    }

    /// Whether links are getting chunks that none of them had, as when the block is leaving a holder beyond them.
    pub fn is_growing(&self, now: Time) -> bool {
        self.grown_at.is_some_and(|at| now - at < GROWING)
    }

    /// The peers that claim the whole block.
    pub fn whole_holders(&self) -> impl Iterator<Item = PeerId> {
        let k = self.label.commitment().layout().k();
        self.claims().filter(move |(_, claim)| claim.len() >= k).map(|(peer, _)| peer)
    }

    /// Whether every link has been asked, and has had a wave's time to answer.
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted
    }

    /// Whether links that may have the block are unasked for lack of CPU. Custody must not give it up meanwhile.
    pub fn is_held_up(&self) -> bool {
        self.lacks_budget && !self.is_exhausted
    }

    /// How often peers have been asked.
    pub fn waves(&self) -> u32 {
        self.waves
    }

    /// Whether a live link has told custody that it has the root, and has yet to be asked.
    pub fn has_unasked_lead(&self, peers: &Peers) -> bool {
        let mut leads = self.leads.iter().map(PeerId);
        leads.any(|peer| !self.asked.contains_key(&peer) && peers.links.is_live(peer))
    }

    /// If its wave has been passed over, its place among those: the lowest goes first.
    pub fn place_in_line(&self) -> Option<(bool, Time)> {
        self.passed_over_at.map(|at| (self.is_exhausted, at))
    }

    fn forget(&mut self, peer: PeerId) {
        if self.claims.remove(&peer).is_some() | self.whole.remove(peer.0) {
            self.count_offers();
        }
    }

    fn count_offers(&mut self) {
        self.offered = if self.whole.is_empty() { IndexSet::EMPTY } else { self.first_k.clone() };
        for chunks in self.claims.values() {
            self.offered.add_all(chunks);
        }
    }

    /// Drops the claim that will be missed least, after the `newest` has made them too many.
    ///
    /// The only claim to a chunk goes last, even if its peer has failed: the one holder of a block that
    /// all ask for is late for all. Of the others, those that a bit can stand for go first, and then
    /// those of peers that have failed. Otherwise a claim that adds nothing goes itself.
    fn make_room(&mut self, cx: &mut Cx, newest: PeerId, is_news: bool, peers: &Peers) {
        cx.count_drop(Dropped::Claim);
        let (mut claimed, mut shared) = (IndexSet::EMPTY, IndexSet::EMPTY);
        for chunks in self.claims.values() {
            shared.add_all(&claimed.intersection(chunks));
            claimed.add_all(chunks);
        }
        let worth = |&(&peer, chunks): &(&PeerId, &IndexSet)| {
            let (is_rare, is_part) = (!chunks.is_subset(&shared), !self.first_k.is_subset(chunks));
            let is_trusted = !peers.scores.is_avoided(cx.now, peer);
            (is_rare, is_part, is_trusted, (peer == newest) == is_news, chunks.len())
        };
        let (&dropped, _) = self.claims.iter().min_by_key(worth).expect("there are claims");
        self.drop_claim(cx.now, dropped);
        self.count_offers();
    }

    fn drop_claim(&mut self, now: Time, dropped: PeerId) {
        if self.claims.remove(&dropped).is_some_and(|chunks| self.first_k.is_subset(&chunks)) {
            self.whole.insert(dropped.0);
        } else {
            self.unheard.insert(dropped.0);
            // It is asked ever more seldom, since the block may be one that nobody can rebuild.
            self.asked.insert(dropped, Asked::again_after(now, LINGER * self.waves.max(1)));
            // So, too, with its turns at having room.
            self.room_at = self.room_at.min(now + ROOMY_TURN * self.rooms_given_up.pow(2));
        }
    }

    fn give_up_room(&mut self, now: Time) {
        (self.is_roomy, self.room_at) = (false, Time::NEVER);
        self.rooms_given_up += 1;
        for peer in Vec::from_iter(self.claims.keys().copied().skip(MAX_CLAIMS)) {
            self.drop_claim(now, peer);
        }
        self.count_offers();
    }

    /// Those whose claims had no room are asked again at this time.
    fn recall_unheard(&mut self, at: Time) {
        for peer in std::mem::take(&mut self.unheard).iter().map(PeerId) {
            if !self.claims.contains_key(&peer) && !self.whole.contains(peer.0) {
                self.asked
                    .entry(peer)
                    .and_modify(|it| *it = Asked::again_after(at, Duration::ZERO));
            }
        }
    }

    /// The peers that may be asked now, best first: those that were asked longest ago, and of them those
    /// that have not failed, taking the lanes in turn. For custody, lane-mates come first, since only they keep the lane's parity.
    fn unasked(&self, cx: &mut Cx, is_urgent: bool, peers: &Peers) -> Vec<PeerId> {
        let is_due =
            |peer: &PeerId| self.asked.get(peer).is_none_or(|it| it.is_due(cx.now, is_urgent));
        let mut unasked: Vec<_> = peers.links.live().filter(is_due).collect();
        unasked.shuffle(&mut cx.rng);
        let epoch = self.label.proposer().and(peers.members.epoch_of(self.label.slot()));
        let lane_of = |peer| epoch?.lanes().lane_of(peer);
        let my_lane = peers.members.me().and_then(lane_of);
        let mut seen: BTreeMap<Option<usize>, usize> = BTreeMap::new();
        let mut ranked = Vec::new();
        for peer in unasked {
            let position = seen.entry(lane_of(peer)).or_default();
            *position += 1;
            let is_far = !is_urgent && lane_of(peer) != my_lane;
            let turn = self.turns.get(&peer);
            let is_avoided = peers.scores.is_avoided(cx.now, peer);
            ranked
                .push(((turn, is_avoided, is_far, !self.leads.contains(peer.0), *position), peer));
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, peer)| peer).collect()
    }
}

pub(crate) struct Holders {
    /// One for each root that is live or ordered, at most.
    lookups: BTreeMap<Root, HolderLookup>,
    /// Those that have room for every claim, and since when, oldest first: for custody, and for whole blocks.
    roomy: [VecDeque<(Root, Time)>; 2],
    urgent_budget: Bucket,
    custody_budget: Bucket,
    /// This one counts wire bytes, and the others count questions.
    overdue_budget: Bucket,
    blob_budget: Bucket,
    /// When a lookup last brought a client its block, if that was within [`ASK_AGAIN`].
    found_at: Option<Time>,
}

impl Holders {
    pub fn new() -> Self {
        let burst = Duration::from_secs(1);
        Self {
            lookups: BTreeMap::new(),
            roomy: Default::default(),
            found_at: None,
            urgent_budget: Bucket::new(URGENT_QUESTIONS_PER_S, burst),
            custody_budget: Bucket::new(CUSTODY_QUESTIONS_PER_S, burst),
            blob_budget: Bucket::new(BLOB_QUESTIONS_PER_S, burst),
            overdue_budget: Bucket::new(1.0, WAVE_GAP),
        }
    }

    /// Each slot has up to so many proposers, and repair must find as many blocks for it. A client that was away
    /// asks for as many, and each of its lookups has more questions, so those grow with the [`scale`](Cx::scale).
    pub fn set_proposers(&mut self, proposers: usize, scale: usize) {
        self.urgent_budget.set_rate(URGENT_QUESTIONS_PER_S * scale as f64);
        self.custody_budget.set_rate(CUSTODY_QUESTIONS_PER_S * proposers as f64);
    }

    /// Takes in the bytes a second that this node may now spend on all that no block pays for.
    pub fn set_upkeep_rate(&mut self, now: Time, rate: f64) {
        self.overdue_budget.correct_rate(now, OVERDUE_SHARE * rate);
    }

    pub fn get(&self, root: Root) -> Option<&HolderLookup> {
        self.lookups.get(&root)
    }

    /// True if clients wait for many blocks, and get them. Otherwise the many lookups may be of rare blocks, or of none.
    pub fn is_catching_up(&self) -> bool {
        self.lookups.len() > BACKLOG && self.found_at.is_some()
    }

    /// How many holders are worth finding for this whole block, given the `usual` number.
    pub fn worth_finding(&self, layout: Layout, usual: usize) -> usize {
        let in_backlog = layout.k().div_ceil(BACKLOG_CHUNKS) as usize;
        if self.is_catching_up() { usual.min(in_backlog) } else { usual }
    }

    /// A client's root has its verdict. The budget is for roots that may not exist, so it gets this one's first wave back.
    pub fn on_found(&mut self, now: Time, root: Root) {
        if let Some(lookup) = self.lookups.get_mut(&root) {
            self.found_at = Some(now);
            self.urgent_budget.refund(std::mem::take(&mut lookup.first_questions));
        }
    }

    /// Keeps up the lookup of a block, and widens it if it is short of holders.
    pub fn seek(&mut self, cx: &mut Cx, label: &Label, seek: Seek, peers: &mut Peers) {
        let now = cx.now;
        if seek.is_short {
            self.give_room(now, label.id().root, seek.is_urgent);
        }
        let is_backlog =
            if seek.is_urgent { self.is_catching_up() } else { self.lookups.len() > BACKLOG };
        let worth = self.worth_finding(label.commitment().layout(), usize::MAX);
        let lookup =
            self.lookups.entry(label.id().root).or_insert_with(|| HolderLookup::new(now, label));
        lookup.ends_at = now + LINGER;
        let mut budget = match label {
            Label::Blob(_) => &mut self.blob_budget,
            _ if seek.is_urgent => &mut self.urgent_budget,
            _ => &mut self.custody_budget,
        };
        lookup.lacks_budget = false;
        if !seek.is_short || now < lookup.wave_at {
            return;
        }
        lookup.passed_over_at = lookup.passed_over_at.or(seek.is_urgent.then_some(now));
        let kind = if seek.is_urgent { Repair::Lookup } else { Repair::CustodyLookup };
        lookup.lacks_budget = !cx.repair.allows(now, kind);
        if lookup.lacks_budget {
            return;
        }
        let is_spent = now < budget.free_at();
        if is_spent {
            budget = &mut self.overdue_budget;
            if !seek.is_urgent || now < lookup.overdue_at.max(budget.free_at()) {
                return;
            }
            lookup.overdue_at = now + WAVE_GAP;
            if peers.links.live().all(|peer| lookup.turns.contains_key(&peer)) {
                return;
            }
        }
        let lanes = peers
            .members
            .epoch_of(label.slot())
            .unwrap_or(peers.members.current_epoch())
            .lanes()
            .count();
        let first_wave =
            if seek.is_urgent { lanes.max(FIRST_WAVE_PEERS) } else { FIRST_WAVE_PEERS };
        let mut unasked = lookup.unasked(cx, seek.is_urgent, peers);
        unasked.retain(|peer| !is_spent || !lookup.turns.contains_key(peer));
        lookup.is_exhausted |= lookup.waves + lookup.put_off >= MAX_FIRST_WAVES
            || (lookup.waves > 0 && unasked.iter().all(|p| lookup.turns.contains_key(p)));
        let question = watch(label, &peers.members);
        let price = if is_spent { question.encoded_len() + FRAMING_BYTES } else { 1 };
        let room = cx.repair.room(now, kind).map(|it| it.max(BACKLOG_PEERS));
        let ask = |&peer: &PeerId| peers.links.try_ask(cx, peer, question.clone(), seek.is_urgent);
        let is_brief = (is_backlog || !label.is_block()) && lookup.waves == 0;
        let is_for_client = is_brief && seek.is_urgent && label.is_block();
        let most = if is_for_client {
            // The proposer is asked for chunks only as a last resort.
            unasked.sort_by_key(|&peer| peers.members.key_of(peer) == label.proposer());
            worth.min(first_wave)
        } else if is_brief {
            BACKLOG_PEERS
        } else {
            first_wave << lookup.waves.min(2)
        };
        let most = room.map_or(most, |room| room.min(most));
        let asked = Vec::from_iter(unasked.iter().copied().filter(ask).take(most));
        cx.repair.spend(now, kind, asked.len());
        budget.spend(now, price * asked.len());
        if is_for_client && !is_spent {
            lookup.first_questions = asked.len();
        }
        // A peer that was asked as a lead has had the first wave.
        let is_wave = !asked.is_empty() || (lookup.waves == 0 && !lookup.asked.is_empty());
        lookup.waves += u32::from(is_wave);
        lookup.put_off += u32::from(!is_wave && !unasked.is_empty());
        lookup.passed_over_at.take_if(|_| !asked.is_empty() || unasked.is_empty());
        let patience = cx.repair.patience();
        lookup.wave_at = now + WAVE_GAP + patience;
        for peer in asked {
            let wait = ASK_AGAIN * lookup.waves.div_ceil(4) + patience;
            lookup.asked.insert(peer, Asked::again_after(now, wait));
            lookup.turns.insert(peer, lookup.waves);
        }
    }

    /// Lets a lookup that has dropped claims, and is still short when all have been asked, keep every claim.
    fn give_room(&mut self, now: Time, root: Root, is_urgent: bool) {
        let needs_room =
            |it: &&mut HolderLookup| it.is_exhausted && !it.is_roomy && now >= it.room_at;
        let Some(lookup) = self.lookups.get_mut(&root).filter(needs_room) else { return };
        let roomy = &mut self.roomy[usize::from(is_urgent)];
        let is_full = roomy.len() >= MAX_ROOMY;
        if is_full && now - roomy[0].1 < ROOMY_TURN {
            return;
        }
        lookup.is_roomy = true;
        lookup.recall_unheard(now);
        roomy.push_back((root, now));
        let oldest = roomy.pop_front_if(|_| is_full);
        if let Some(oldest) = oldest.and_then(|(root, _)| self.lookups.get_mut(&root)) {
            oldest.give_up_room(now);
        }
    }

    /// A peer says that it has a root, whatever it has said before. It is preferred in the next wave.
    /// For a client it is asked at once, if it never was.
    pub fn on_lead(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        label: &Label,
        is_urgent: bool,
        peers: &mut Peers,
    ) {
        let worth = self.worth_finding(label.commitment().layout(), usize::MAX);
        let lookup =
            self.lookups.entry(label.id().root).or_insert_with(|| HolderLookup::new(cx.now, label));
        let is_asked = |&lead: &u32| lookup.asked.contains_key(&PeerId(lead));
        let is_urgent = is_urgent && lookup.leads.iter().filter(is_asked).count() < worth;
        lookup.leads.insert(peer.0);
        let has_claimed = lookup.whole_holders().any(|holder| holder == peer);
        match lookup.asked.get_mut(&peer) {
            Some(asked) if !has_claimed => asked.wait = Some(WAVE_GAP),
            None if is_urgent
                && cx.repair.take(cx.now, Repair::Lookup)
                && peers.links.try_ask(cx, peer, watch(label, &peers.members), true) =>
            {
                lookup.asked.insert(peer, Asked::again_after(cx.now, ASK_AGAIN));
                lookup.turns.insert(peer, lookup.waves);
            }
            _ => {}
        }
    }

    /// Keeps up a lookup that has no waves, and asks this peer if that is due.
    pub fn ask_lead(&mut self, cx: &mut Cx, peer: PeerId, label: &Label, peers: &mut Peers) {
        let new = || HolderLookup::new(cx.now, label);
        let lookup = self.lookups.entry(label.id().root).or_insert_with(new);
        lookup.ends_at = cx.now + LINGER;
        if lookup.asked.get(&peer).is_none_or(|it| it.is_due(cx.now, true))
            && peers.links.try_ask(cx, peer, watch(label, &peers.members), false)
        {
            lookup.asked.insert(peer, Asked::again_after(cx.now, ASK_AGAIN));
            lookup.turns.insert(peer, lookup.waves);
        }
    }

    /// Notes a claim, if its sender was asked. Says whether that adds to what is on offer.
    pub fn on_holding(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        root: Root,
        chunks: &IndexSet,
        peers: &Peers,
    ) -> bool {
        let Some(lookup) = self.lookups.get_mut(&root) else { return false };
        let Some(asked) = lookup.asked.get_mut(&peer) else { return false };
        // A peer does not report by itself that it has more of a blob.
        let wait = asked.wait.filter(|_| !lookup.label.is_block());
        let has_answered = std::mem::replace(asked, Asked { at: cx.now, wait }).wait.is_none();
        let chunks = chunks.intersection(&(0..lookup.label.commitment().layout().n()).into());
        if lookup.whole.contains(peer.0)
            || lookup.claims.get(&peer).is_some_and(|old| !old.is_subset(&chunks))
        {
            lookup.forget(peer);
        }
        if chunks.is_empty() {
            return false;
        }
        let is_news = !chunks.is_subset(&lookup.offered);
        if is_news && has_answered {
            lookup.grown_at = Some(cx.now);
        }
        lookup.offered.add_all(&chunks);
        lookup.claims.insert(peer, chunks);
        if lookup.claims.len() > MAX_CLAIMS && !lookup.is_roomy {
            lookup.make_room(cx, peer, is_news, peers);
        }
        is_news
    }

    /// Forgets a claim that proved false. The peer may only have been busy, and is asked again. So
    /// are those whose claims had no room, since the false one may have kept out a true one.
    pub fn on_claim_failed(&mut self, now: Time, root: Root, peer: PeerId) {
        let Some(lookup) = self.lookups.get_mut(&root) else { return };
        lookup.forget(peer);
        lookup.unheard.insert(peer.0);
        lookup.recall_unheard(now + WAVE_GAP);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        for lookup in self.lookups.values_mut() {
            // A false claim can also end with its link.
            if lookup.claims.contains_key(&peer) {
                lookup.recall_unheard(lookup.wave_at);
            }
            lookup.forget(peer);
            lookup.asked.remove(&peer);
            lookup.leads.remove(peer.0);
        }
    }

    /// Ends the lookups that nobody is interested in.
    pub fn tend(&mut self, now: Time) {
        self.lookups.retain(|_, lookup| now < lookup.ends_at);
        self.found_at.take_if(|at| now - *at > ASK_AGAIN);
        for roomy in &mut self.roomy {
            roomy.retain(|(root, _)| self.lookups.contains_key(root));
        }
    }

    pub fn check_invariants(&self, peers: &Peers) {
        assert!(self.roomy.iter().all(|roomy| roomy.len() <= MAX_ROOMY));
        for (root, lookup) in &self.lookups {
            assert!(!lookup.is_roomy || self.roomy.iter().flatten().any(|(it, _)| it == root));
            assert!(lookup.claims.len() <= MAX_CLAIMS || lookup.is_roomy);
            // So a roomy one has a claim for each link at most.
            assert!(lookup.claims.keys().all(|&peer| peers.links.get(peer).is_some()));
            assert!(lookup.asked.keys().all(|&peer| peers.links.get(peer).is_some()));
            assert!(lookup.claims().all(|(_, chunks)| chunks.is_subset(&lookup.offered)));
        }
    }
}

/// The question for a block. That for a live slot carries the header, which the peer may have missed.
fn watch(label: &Label, members: &Membership) -> Message {
    match label.header().filter(|header| members.live_slots().contains(&header.slot)) {
        Some(header) => Message::Watch(Box::new(*header)),
        None if label.is_block() => Message::WatchRoot(label.id().root),
        None => Message::Query(label.id()),
    }
}

#[cfg(test)]
mod tests;
