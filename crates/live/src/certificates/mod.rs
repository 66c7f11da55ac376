//! Certificates on request: any node gathers one for any retained block when a client asks.
//!
//! Where every validator has a BLS key, the certificate is an aggregate of *shares*. A validator signs its share only
//! when it is asked, and after custody has signed the block's receipt. So a chain that wants no aggregates pays nothing.
//!
//! | module | job |
//! |---|---|
//! | [`search`] | asks validators or upstreams, and makes the certificate |
//! | this one | signs shares for those who ask |
//! | [`collector`] | adds up a lane's shares for an asker that is not linked to everybody |
//! | [`forwarder`] | passes on the shares or receipts of the signers that such an asker still lacks |
//! | [`turns`] | paces the searches' questions |
//! | [`pool`], [`job`] | choose the shares to add up, and do that off the network thread |

mod collector;
mod forwarder;
mod job;
mod pool;
mod search;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;

use self::collector::Collector;
use self::forwarder::{Forwarder, Signed, send};
pub use self::job::{Done, Job};
use self::job::{Outcome, Part, Work};
use self::search::Search;
use self::turns::Turns;
use crate::catalog::{Catalog, MAX_ROOTS};
use crate::cx::Cx;
use crate::follower::Follower;
use crate::overlay::Overlays;
use crate::peers::Peers;
use crate::seam::Report;
use crate::shares::Shares;
use crate::signal::Signal;
use crate::wire::SignedReceipt;
use crate::{
    Aggregate, BlockId, BlsSecret, Config, Dropped, Epoch, Header, IndexSet, Offence, Output,
    PeerId, Receipt, Slot, Threshold, Time,
};

/// A search goes on for this long after a client or follower last asked.
const LEASE: Duration = Duration::from_secs(3);
/// A block's share is kept, and requests for it stand, for this long. An asker that still waits asks again.
const LIFETIME: Duration = Duration::from_secs(10);
/// The work that peers may cause for blocks that are not their own live ones: for each peer, and for all beyond that.
/// A share costs 1, so all of this takes a tenth of a core. The common part grows with [`Cx::scale`].
const EACH: (f64, Duration) = (0.5, Duration::from_secs(20));
const COMMON: (f64, Duration) = (400.0, Duration::from_secs(2));
/// The cost of collecting a lane's shares.
const COLLECTING_COST: usize = 10;

/// The read-only view of the other parts.
pub(crate) struct Context<'a> {
    pub config: &'a Config,
    pub peers: &'a Peers,
    pub overlays: &'a Overlays,
    pub catalog: &'a Catalog,
    pub follower: &'a Follower,
}

impl Context<'_> {
    fn is_follower(&self) -> bool {
        !self.config.upstreams.is_empty()
    }

    fn knows(&self, block: BlockId) -> bool {
        self.catalog.get(block).is_some_and(|record| record.is_scheduled)
    }

    /// True for a block that has only just been admitted. The chain bounds the number of those.
    fn is_fresh(&self, now: Time, block: BlockId) -> bool {
        self.catalog.get(block).is_some_and(|it| it.is_scheduled && now - it.seen_at < LEASE)
    }

    fn start(&self, cx: &mut Cx, block: BlockId, epoch: &Arc<Epoch>, work: Work) {
        let job = Job { chain: self.config.chain, epoch: epoch.clone(), block, work };
        cx.output(Output::Bls(Box::new(job)));
    }
}

enum Share {
    /// Custody has yet to sign the block's receipt.
    Unsynced,
    Signing,
    Signed(Signed),
}

/// The requests for this node's share of one block.
struct Requests {
    epoch: Arc<Epoch>,
    since: Time,
    share: Share,
    /// The peers that wait for the share.
    waiting: IndexSet,
    collector: Option<Box<Collector>>,
}

pub(crate) struct Certificates {
    /// It is derived when it is first needed.
    secret: Option<Arc<BlsSecret>>,
    searches: BTreeMap<BlockId, Search>,
    requests: BTreeMap<BlockId, Requests>,
    /// The blocks whose collectors wait for a timer, or for the block's header.
    collecting: BTreeSet<BlockId>,
    forwarders: BTreeMap<BlockId, Forwarder>,
    turns: Turns,
    /// What validators may ask for, and what followers may. Those must not use up the validators' part.
    budget: Shares,
    followers_budget: Shares,
}

/// Searches.
impl Certificates {
    pub fn new() -> Self {
        let (secret, searches, requests, collecting, forwarders) = Default::default();
        let ([budget, followers_budget], turns) =
            ([EACH; 2].map(|it| Shares::new(it, COMMON)), Turns::new());
        Self { secret, searches, requests, collecting, forwarders, turns, budget, followers_budget }
    }

    /// A client or a `follower` wants a certificate. A client's header has been checked.
    pub fn on_wish(
        &mut self,
        cx: &mut Cx,
        header: Header,
        threshold: Threshold,
        follower: Option<PeerId>,
        at: &Context,
    ) {
        let block = header.id();
        let Some(epoch) = at.peers.members.schedule_of(block.slot) else { return };
        if !self.searches.contains_key(&block) {
            let is_allowed = |peer| {
                let is_known =
                    at.catalog.get(block).and_then(|it| it.label.header()) == Some(&header);
                (is_known && at.is_fresh(cx.now, block))
                    || (self.followers_budget.try_spend(cx.now, peer, 1)
                        && header.is_in_turn(&at.config.chain, epoch))
            };
            if !follower.is_none_or(is_allowed) {
                return cx.count_drop(Dropped::Request);
            }
            self.searches.insert(block, Search::new(cx.now, header, epoch.clone()));
            self.want_own(cx, block, epoch, at);
        }
        self.searches.entry(block).and_modify(|search| search.on_wish(cx, threshold, follower));
        self.review(cx, block, at);
    }

    /// A new search also needs this node's own receipt or share.
    fn want_own(&mut self, cx: &mut Cx, block: BlockId, epoch: &Arc<Epoch>, at: &Context) {
        let Some(me) = at.peers.members.me().filter(|&me| epoch.position(me).is_some()) else {
            return;
        };
        if !epoch.roster().can_aggregate() {
            cx.report(Report::ReceiptWanted { block, is_overdue: false });
        } else if let Some(share) = self.open(cx, block, epoch).share().cloned() {
            self.on_shares(cx, block, (me, share), at);
        }
    }

    pub fn on_receipts(
        &mut self,
        cx: &mut Cx,
        sender: PeerId,
        block: BlockId,
        receipts: &[SignedReceipt],
        at: &Context,
    ) {
        if let (Some(forwarder), [own]) = (self.forwarders.get_mut(&block), receipts) {
            forwarder.on_receipt(cx, sender, own, at);
        }
        if let Some(search) = self.searches.get_mut(&block) {
            search.on_receipts(cx, sender, receipts, at);
            self.review(cx, block, at);
        }
    }

    pub fn on_shares(&mut self, cx: &mut Cx, block: BlockId, part: Part, at: &Context) {
        self.forwarders.entry(block).and_modify(|forwarder| forwarder.on_share(&part));
        if let Some(Requests { epoch, collector: Some(collector), .. }) =
            self.requests.get_mut(&block)
        {
            collector.on_share(cx.now, epoch, part.clone());
        }
        if let Some(search) = self.searches.get_mut(&block) {
            search.on_shares(part, at);
        }
        self.review(cx, block, at);
    }

    /// Has a block's search and its collector do what is due.
    fn review(&mut self, cx: &mut Cx, block: BlockId, at: &Context) {
        if let Some(search) = self.searches.get_mut(&block)
            && let Some(work) = search.review(cx, &mut self.turns, at)
        {
            at.start(cx, block, &search.epoch, work);
        }
        self.collecting.remove(&block);
        if let Some(Requests { epoch, share, collector: Some(collector), .. }) =
            self.requests.get_mut(&block)
        {
            if at.knows(block) || !matches!(share, Share::Unsynced) {
                collector.ask(cx, block, at.peers);
            }
            if let Some(work) = collector.poll_work(cx.now) {
                at.start(cx, block, epoch, work);
            }
            self.collecting.extend(collector.is_waiting().then_some(block));
        }
    }
}

impl Requests {
    fn on_signed(&mut self, cx: &mut Cx, block: BlockId, signed: Signed) {
        for asker in std::mem::take(&mut self.waiting).iter().map(PeerId) {
            send(cx, asker, block, [&signed]);
        }
        self.share = Share::Signed(signed);
    }

    fn share(&self) -> Option<&Aggregate> {
        match &self.share {
            Share::Signed(Signed::Share(share)) => Some(share),
            _ => None,
        }
    }
}

/// This node's shares.
impl Certificates {
    /// The requests for a block's share. Custody is asked if it has yet to sign.
    fn open(&mut self, cx: &mut Cx, block: BlockId, epoch: &Arc<Epoch>) -> &mut Requests {
        self.requests.entry(block).or_insert_with(|| {
            cx.report(Report::ReceiptWanted { block, is_overdue: false });
            let (epoch, waiting) = (epoch.clone(), IndexSet::EMPTY);
            Requests { epoch, since: cx.now, share: Share::Unsynced, waiting, collector: None }
        })
    }

    /// A validator asks for this node's share, and perhaps for those of its `lane`.
    pub fn on_want(
        &mut self,
        cx: &mut Cx,
        asker: PeerId,
        block: BlockId,
        lane: bool,
        at: &Context,
    ) {
        let members = &at.peers.members;
        let Some((epoch, me)) = members.epoch_of(block.slot).zip(members.me()) else { return };
        let lane = lane && epoch.roster().can_aggregate();
        let known = self.requests.get(&block);
        // A proposer's request may overtake its block, and it pays nothing for that block.
        let is_own = members.key_of(asker) == Some(block.proposer)
            && members.is_near(block.slot, crate::membership::NEAR_ROUNDS)
            && members.is_proposer(block.slot, &block.proposer)
            && (at.knows(block) || self.requests.range(block.same_turn()).count() < MAX_ROOTS);
        let cost = match known {
            _ if is_own => 0,
            _ if lane && known.is_none_or(|it| it.collector.is_none()) => COLLECTING_COST,
            None if !at.knows(block) => 1,
            _ => 0,
        };
        if cost > 0 && !self.budget.try_spend(cx.now, asker, cost) {
            return cx.count_drop(Dropped::Request);
        }
        let now = cx.now;
        let requests = self.open(cx, block, epoch);
        let share = requests.share().cloned();
        match &requests.share {
            Share::Signed(signed) => send(cx, asker, block, [signed]),
            _ => _ = requests.waiting.insert(asker.0),
        }
        if lane {
            let collector = requests.collector.get_or_insert_default();
            collector.on_want(cx, block, asker);
            share.into_iter().for_each(|share| collector.on_share(now, epoch, (me, share)));
            self.review(cx, block, at);
        }
    }

    /// A validator lacks the signers at these `positions` of the block's set.
    pub fn on_want_signers(
        &mut self,
        cx: &mut Cx,
        asker: PeerId,
        header: Header,
        positions: &IndexSet,
        at: &Context,
    ) {
        let (now, block) = (cx.now, header.id());
        let Some(epoch) = at.peers.members.schedule_of(block.slot) else { return };
        let mut pay = |cost| self.budget.try_spend(now, asker, cost);
        let is_open = self.forwarders.contains_key(&block);
        if !(pay(1) && (is_open || header.is_in_turn(&at.config.chain, epoch))) {
            return cx.count_drop(Dropped::Request);
        }
        let new = || Forwarder::new(now, header, epoch.clone());
        self.forwarders.entry(block).or_insert_with(new).on_want(cx, asker, positions, pay, at);
    }

    /// Custody has synced a block, and has signed this receipt for it.
    pub fn on_signed(&mut self, cx: &mut Cx, block: BlockId, receipt: &Receipt, at: &Context) {
        let Some(me) = at.peers.members.me() else { return };
        if let Some(it @ Requests { share: Share::Unsynced, .. }) = self.requests.get_mut(&block) {
            if it.epoch.roster().can_aggregate() {
                it.share = Share::Signing;
                let secret = self.secret.get_or_insert_with(|| Arc::new(at.config.key.bls()));
                at.start(cx, block, &it.epoch, Work::Sign(me, secret.clone()));
            } else {
                let mut signed = SignedReceipt::new(receipt, &it.epoch);
                signed.sign_set(&at.config.chain, &at.config.key, block);
                it.on_signed(cx, block, Signed::Receipt(Box::new(signed)));
            }
        }
        if let Some(signed) =
            self.searches.get(&block).map(|it| SignedReceipt::new(receipt, &it.epoch))
        {
            self.on_receipts(cx, me, block, &[signed], at);
        }
    }

    pub fn on_done(&mut self, cx: &mut Cx, done: Done, at: &Context) {
        let Done { block, set, outcome, liars } = done;
        liars.iter().for_each(|&liar| cx.raise(Signal::Ban(liar, Offence::BadReceipt)));
        let requests = self.requests.get_mut(&block).filter(|it| it.epoch.fingerprint() == set);
        let search = self.searches.get_mut(&block).filter(|it| it.epoch.fingerprint() == set);
        match (outcome, requests, search) {
            (
                Outcome::Signed(Some(share)),
                Some(it @ Requests { share: Share::Signing, .. }),
                _,
            ) => {
                it.on_signed(cx, block, Signed::Share(share.clone()));
                let Some(me) = at.peers.members.me() else { return };
                return self.on_shares(cx, block, (me, share), at);
            }
            (Outcome::Collected(sums), Some(Requests { epoch, collector: Some(it), .. }), _) => {
                it.on_collected(cx, block, epoch, sums, &liars);
            }
            (Outcome::Forwarded(shares), ..) => {
                let forwarder = self.forwarders.get_mut(&block);
                if let Some(it) = forwarder.filter(|it| it.epoch.fingerprint() == set) {
                    it.on_checked(cx, shares);
                }
            }
            (Outcome::Certified(sum), _, Some(search)) => search.on_certified(cx, sum, &liars),
            _ => {}
        }
        self.review(cx, block, at);
    }
}

/// Changes and timers.
impl Certificates {
    /// Stored chunks of a root are gone, so custody must be asked before a share for it is sent again.
    pub fn on_stock_lost(&mut self, root: Root) {
        self.requests.retain(|block, _| block.root != root);
    }

    /// The slots from `first_slot` on have another validator set. Those who still wait ask again.
    pub fn on_epoch(&mut self, first_slot: Slot) {
        self.searches.retain(|block, _| block.slot < first_slot);
        self.requests.retain(|block, _| block.slot < first_slot);
        self.forwarders.retain(|block, _| block.slot < first_slot);
    }

    /// Ends the searches whose validator set, named by its first slot, is no longer known.
    pub fn prune(&mut self, is_known: impl Fn(Slot) -> bool) {
        self.searches.retain(|_, search| is_known(search.epoch.first_slot()));
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.searches.values_mut().for_each(|search| search.on_link_down(peer));
    }

    /// Runs the collectors' timers, and returns true if any needs them again.
    pub fn tick(&mut self, cx: &mut Cx, at: &Context) -> bool {
        for block in self.collecting.clone() {
            self.review(cx, block, at);
        }
        !self.collecting.is_empty()
    }

    /// Forgets what is no longer wanted, and asks again for what is overdue.
    pub fn tend(&mut self, cx: &mut Cx, at: &Context) {
        let now = cx.now;
        self.searches.retain(|_, search| now < search.ends_at);
        self.requests.retain(|_, requests| now - requests.since < LIFETIME);
        self.forwarders.values_mut().for_each(|forwarder| forwarder.tend(cx, at));
        self.forwarders.retain(|_, forwarder| now - forwarder.since < LIFETIME);
        self.budget.common.set_rate(COMMON.0 * cx.scale as f64);
        let searches = self.searches.iter().map(|(&id, it)| (it.place(), it.follower(now), id));
        for block in self.turns.begin_round(cx.scale, searches.collect()) {
            self.review(cx, block, at);
        }
    }
}

#[cfg(test)]
mod tests;
