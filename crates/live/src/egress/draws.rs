//! What peers draw of this node's own blocks, for as long as those are kept.
//!
//! The cap's window ends, because a proposer may be the only holder that an asker reaches. The allowance
//! does not. Once that is spent, the proposer asks its peers whom they [`Reach`], and refuses an asker to which
//! holders with over a third of the stake are linked. One of them is honest, and serves it.
//! If that takes long, as from a slow uplink, the holder no longer says that it reaches the asker.
//!
//! Any other asker may be honest and have nobody else, however often it has had the block. So it is
//! served, and no faster than keeps the promised 12 s. So is a follower's seat. Those that relay for another
//! node count as one asker, or a single key could send them all.

use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::Root;

use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::peers::Peers;
use crate::quorum::{self, Weight};
use crate::timing::OVERDUE;
use crate::wire::{self, Hop, Message};
use crate::{Epoch, IndexSet, PeerId, Time};

/// So many times its length rebuilds a block, with its proofs and framing, though a fifth is lost.
const PORTION: f64 = 1.4;
/// The shortest blocks cost more than that, since no chunk is empty and no group is without its proof.
const LEAST_PORTION_BYTES: f64 = 64_000.0;
/// An asker may have a portion at once, and then one in this long. That leaves it 2 s of the 12 to ask.
const PORTION_TIME: Duration = Duration::from_secs(10);
/// The peers are asked again after this long, while the block is asked for.
const ASK_GAP: Duration = Duration::from_secs(2);
/// An answer counts for this long. After a pause, older ones and receipts count until new ones can have come.
const ANSWER_LIFE: Duration = Duration::from_secs(4);
const ANSWER_TIME: Duration = Duration::from_secs(1);
/// Holders that have no link to a new asker are given this long to make one, and to say so.
const LINKING_TIME: Duration = Duration::from_secs(3);
/// A holder that an asker has been drawing on for this long is too slow for it. The proposer hears of that
/// within [`ASK_GAP`], and then has half of the 12 s.
const SERVING_TIME: Duration = Duration::from_secs(3);
/// A fetch asks its holders more often than this, so after such a pause a new one begins.
const FETCH_GAP: Duration = Duration::from_secs(4);
/// The questions each second for all roots together, and for how long that is saved up.
const QUESTIONS: (f64, Duration) = (128.0, Duration::from_secs(2));
/// While any block is capped, a question counts as so many. They then take under a third of what upkeep can count on.
const CAPPED_COST: usize = 4;
/// A peer counts as a carrier for this long after it has said so, and all carriers have this account.
const CARRYING_TIME: Duration = Duration::from_secs(2);
const CARRIERS: PeerId = PeerId(u32::MAX);

/// Whether a proposer of this epoch can find out that others reach an asker. In a large set, two
/// validators do not share a third of it as their links.
pub(crate) fn can_refer(epoch: &Epoch) -> bool {
    !quorum::is_large(epoch)
}

/// Whether a holder with this uplink, in bytes a second, can stand in for the proposer. It has half of the 12 s.
pub(crate) fn can_serve(block_bytes: u64, uplink: f64) -> bool {
    block_bytes as f64 <= uplink * (2 * SERVING_TIME).as_secs_f64()
}

/// Either message: the validators that ask for a root, or those to which a holder of it is linked.
pub(crate) struct Reach {
    pub root: Root,
    pub peers: IndexSet,
}

impl Reach {
    pub fn write(&self, epoch: &Epoch) -> Box<wire::Reach> {
        let named =
            (0..).zip(quorum::validators(epoch)).filter(|(_, it)| self.peers.contains(it.0));
        let positions = named.map(|(position, _)| position).collect();
        Box::new(wire::Reach { root: self.root, fingerprint: epoch.fingerprint(), positions })
    }

    /// Returns it with its epoch, if this node has the same.
    pub fn read<'a>(reach: &wire::Reach, peers: &'a Peers) -> Option<(Self, &'a Epoch)> {
        let epoch = peers.members.epochs().iter().find(|it| it.fingerprint() == reach.fingerprint);
        let epoch = epoch.filter(|it| can_refer(it))?;
        let named =
            (0..).zip(quorum::validators(epoch)).filter(|it| reach.positions.contains(it.0));
        Some((Self { root: reach.root, peers: named.map(|(_, peer)| peer.0).collect() }, epoch))
    }
}

struct Drawn {
    portion_bytes: f64,
    /// What is left of the allowance.
    left_bytes: usize,
    /// One for each validator and each follower's seat at most.
    by_peer: FxHashMap<PeerId, Bucket>,
    /// When each validator last said that it draws for another.
    carriers: FxHashMap<PeerId, Time>,
    /// For the same, the pieces that they have been sent since it became overdue, less twice those that were lost.
    arrived: FxHashMap<PeerId, i64>,
    overdue_at: Time,
    /// The peers that have signed for it on their present links, and have not answered since.
    signers: IndexSet,
    /// When each link last said that it holds the block, and whom it reached.
    answers: FxHashMap<PeerId, (Time, IndexSet)>,
    /// When each validator first asked for more than the allowance.
    first_asked: FxHashMap<PeerId, Time>,
    /// Those that have asked for it since the peers were last asked, and when that was.
    askers: IndexSet,
    asked_at: Option<Time>,
    old_answers_end: Time,
}

impl Drawn {
    fn new(block_bytes: u64, left_bytes: usize) -> Self {
        Self {
            portion_bytes: PORTION * block_bytes as f64 + LEAST_PORTION_BYTES,
            left_bytes,
            by_peer: FxHashMap::default(),
            carriers: FxHashMap::default(),
            arrived: FxHashMap::default(),
            overdue_at: Time::ZERO,
            signers: IndexSet::EMPTY,
            answers: FxHashMap::default(),
            first_asked: FxHashMap::default(),
            askers: IndexSet::EMPTY,
            asked_at: None,
            old_answers_end: Time::ZERO,
        }
    }

    fn account(&self, now: Time, peer: PeerId) -> PeerId {
        let is_carrier = self.carriers.get(&peer).is_some_and(|&at| now - at < CARRYING_TIME);
        if is_carrier { CARRIERS } else { peer }
    }

    /// Whether an honest holder is linked to the asker, or may be about to be.
    fn is_reached(&mut self, now: Time, asker: PeerId, peers: &Peers) -> bool {
        let is_new = now - *self.first_asked.entry(asker).or_insert(now) < LINKING_TIME;
        let is_awaited = now < self.old_answers_end;
        let fresh = self.answers.iter().filter(|(_, (at, reached))| {
            (is_awaited || now - *at < ANSWER_LIFE)
                && (reached.contains(asker.0) || (is_new && !reached.is_empty()))
        });
        let signers = self.signers.iter().filter(|_| is_awaited).map(PeerId);
        are_enough(fresh.map(|(&peer, _)| peer).chain(signers), asker, peers)
    }
}

/// Whether those of these that are live, but for the asker, must include an honest one.
fn are_enough(holders: impl Iterator<Item = PeerId>, asker: PeerId, peers: &Peers) -> bool {
    let epoch = peers.members.current_epoch();
    let holders = holders.filter(|&peer| peer != asker && peers.links.is_live(peer));
    Weight::of(epoch, holders).includes_honest()
        && peers.members.trusts_stakes(epoch)
        && can_refer(epoch)
}

pub(crate) struct Draws {
    /// One for each root that is stored or in the catalog, at most.
    roots: FxHashMap<Root, Drawn>,
    questions: Bucket,
    /// When each fetch that draws on this node first and last asked it. The price of requests bounds them.
    fetches: FxHashMap<(Root, PeerId), (Time, Time)>,
}

impl Default for Draws {
    fn default() -> Self {
        let questions = Bucket::new(QUESTIONS.0, QUESTIONS.1);
        Self { roots: FxHashMap::default(), questions, fetches: FxHashMap::default() }
    }
}

impl Draws {
    pub fn on_publish(&mut self, now: Time, root: Root, block_bytes: u64, allowance_bytes: usize) {
        let drawn = Drawn::new(block_bytes, allowance_bytes);
        self.roots.insert(root, Drawn { overdue_at: now + OVERDUE, ..drawn });
    }

    /// If this process has not published the block, an earlier one may have spent its allowance.
    pub fn on_own_header(&mut self, root: Root, block_bytes: u64) {
        self.roots.entry(root).or_insert_with(|| Drawn::new(block_bytes, 0));
    }

    pub fn is_own(&self, root: Root) -> bool {
        self.roots.contains_key(&root)
    }

    /// A piece has gone, and the account that paid has so much `left`, if it has an allowance.
    /// Seeds do not count against their entry, which did not ask for them and may not have kept them.
    pub fn on_piece(
        &mut self,
        now: Time,
        root: Root,
        (peer, hop): (PeerId, Hop),
        bytes: usize,
        left: Option<usize>,
    ) {
        let Some(drawn) = self.roots.get_mut(&root) else { return };
        drawn.left_bytes = drawn.left_bytes.saturating_sub(bytes).min(left.unwrap_or(usize::MAX));
        if hop != Hop::Seed {
            let rate = drawn.portion_bytes / PORTION_TIME.as_secs_f64();
            let account = drawn.account(now, peer);
            let bucket =
                drawn.by_peer.entry(account).or_insert_with(|| Bucket::new(rate, PORTION_TIME));
            bucket.try_spend(now, bytes);
            *drawn.arrived.entry(peer).or_default() += i64::from(now >= drawn.overdue_at);
        }
    }

    /// A piece that a peer asked for has been lost. Says whether it is sent again unasked. A peer that loses most
    /// of an overdue block's has a full link, and the proposer's bytes would be spent on pushing out the holders'.
    pub fn on_lost(&mut self, now: Time, root: Root, peer: PeerId) -> bool {
        let drawn = self.roots.get_mut(&root).filter(|it| now >= it.overdue_at);
        drawn.and_then(|drawn| drawn.arrived.get_mut(&peer)).is_none_or(|arrived| {
            *arrived -= 2;
            *arrived >= 0
        })
    }

    /// A validator has asked this node for some of a block that it knows.
    pub fn on_want(&mut self, now: Time, root: Root, peer: PeerId) {
        self.fetches.entry((root, peer)).or_insert((now, now)).1 = now;
    }

    pub(super) fn forget_fetches(&mut self, now: Time) {
        self.fetches.retain(|_, (_, last)| now - *last < FETCH_GAP);
    }

    /// Whether a validator should have had the block from this node by now, and has lately asked.
    pub fn is_too_slow_for(&self, now: Time, root: Root, peer: PeerId) -> bool {
        let is_long = |&(first, last)| now - first >= SERVING_TIME && now - last < FETCH_GAP;
        self.fetches.get(&(root, peer)).is_some_and(is_long)
    }

    pub fn on_carrier(&mut self, now: Time, root: Root, peer: PeerId) {
        self.roots.entry(root).and_modify(|drawn| _ = drawn.carriers.insert(peer, now));
    }

    pub fn on_signed(&mut self, root: Root, peer: PeerId) {
        if let Some(drawn) = self.roots.get_mut(&root).filter(|it| !it.answers.contains_key(&peer))
        {
            drawn.signers.insert(peer.0);
        }
    }

    pub fn on_reached(&mut self, now: Time, peer: PeerId, reach: Reach) {
        if let Some(drawn) = self.roots.get_mut(&reach.root).filter(|it| it.asked_at.is_some()) {
            drawn.signers.remove(peer.0);
            drawn.answers.insert(peer, (now, reach.peers));
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        for drawn in self.roots.values_mut() {
            drawn.signers.remove(peer.0);
            drawn.answers.remove(&peer);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(Root) -> bool) {
        self.roots.retain(|&root, _| is_kept(root));
    }

    /// Whether a peer or a follower has had all that it may for now.
    pub fn has_had_portion(&self, now: Time, root: Root, peer: PeerId) -> bool {
        let spent = self.roots.get(&root).filter(|drawn| drawn.left_bytes == 0);
        spent
            .and_then(|drawn| drawn.by_peer.get(&drawn.account(now, peer)))
            .is_some_and(|it| now < it.free_at())
    }

    /// A validator wants more of a root. Says whether it is refused, and asks the peers about it if that is due.
    pub fn refuses(
        &mut self,
        cx: &mut Cx,
        (root, asker): (Root, PeerId),
        is_capped: bool,
        peers: &Peers,
    ) -> bool {
        let now = cx.now;
        let Some(drawn) = self.roots.get_mut(&root).filter(|it| it.left_bytes == 0) else {
            return false;
        };
        drawn.askers.insert(asker.0);
        if drawn.asked_at.is_none_or(|at| now - at >= ASK_GAP)
            && self.questions.free_at() <= now
            && are_enough(peers.links.live(), asker, peers)
        {
            if drawn.asked_at.replace(now).is_none_or(|at| now - at >= ANSWER_LIFE - ANSWER_TIME) {
                drawn.old_answers_end = now + ANSWER_TIME;
            }
            let reach = Reach { root, peers: std::mem::take(&mut drawn.askers) };
            let question = Message::Whom(reach.write(peers.members.current_epoch()));
            let cost = if is_capped { CAPPED_COST } else { 1 };
            self.questions.spend(now, cost * peers.links.live().count());
            peers.links.live().for_each(|peer| cx.send(peer, question.clone()));
        }
        drawn.is_reached(now, asker, peers) || self.has_had_portion(now, root, asker)
    }
}
