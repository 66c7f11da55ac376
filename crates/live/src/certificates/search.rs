//! The search for one block's certificate, on behalf of this node's clients and followers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::forwarder::MAX_SIGNERS;
use super::job::{Part, Work};
use super::pool::{Pool, lane_of, owned, peers_at};
use super::turns::{Place, Turns};
use super::{Context, LEASE};
use crate::cx::Cx;
use crate::dispersal::{Asker, Request, counts, is_old, is_valid, receipt_of};
use crate::quorum::is_large;
use crate::repair::Repair;
use crate::signal::Signal;
use crate::wire::{Certify, List, Message, SignedReceipt};
use crate::{
    Aggregate, AggregateCertificate, AnyCertificate, Certificate, Epoch, Header, IndexSet, Offence,
    Output, PeerId, Receipt, Threshold, Time,
};

/// A follower asks its upstreams again this often, which keeps their searches going.
const FOLLOWER_RETRY: Duration = Duration::from_secs(2);
/// Collectors have so many attempts to themselves while links follow the block's lanes. Their shares cost far less to check.
const COLLECTORS_ATTEMPTS: u32 = 3;
/// An attempt asks one forwarder for each so many signers that are out of reach, within these bounds. The first
/// may ask only one, which is enough in a small set.
const SIGNERS_PER_FORWARDER: usize = 8;
const FORWARDERS: (usize, usize) = (4, 32);
/// So many attempts are usually enough. They keep a search going, or one that had queued for long would end half done.
const USUAL_ATTEMPTS: u32 = COLLECTORS_ATTEMPTS + 1;
/// Once a block's epoch has no links of its own, an attempt dials so many signers.
const DIALS: usize = 8;

/// What has come so far, in the form that the validator set has.
enum Tally {
    /// Checked receipts, by their signers' positions.
    Receipts(BTreeMap<u32, Receipt>),
    Shares {
        pool: Pool,
        has_news: bool,
        has_job: bool,
    },
}

pub(super) struct Search {
    header: Header,
    pub epoch: Arc<Epoch>,
    /// Until when each threshold is wanted by this node's clients (`None`), and by each follower.
    wishes: BTreeMap<(Threshold, Option<PeerId>), Time>,
    /// When the last of those leases ends.
    pub ends_at: Time,
    asker: Asker,
    /// How many more single shares each forwarder may send. Anybody else has one part for each lane.
    forwarded: BTreeMap<PeerId, usize>,
    tally: Tally,
    best: Option<(Threshold, AnyCertificate)>,
}

impl Search {
    pub fn new(now: Time, header: Header, epoch: Arc<Epoch>) -> Self {
        let tally = match epoch.roster().can_aggregate() {
            true => Tally::Shares { pool: Pool::default(), has_news: false, has_job: false },
            false => Tally::Receipts(BTreeMap::new()),
        };
        let (wishes, asker) = (BTreeMap::new(), Asker::new(now));
        Self {
            header,
            epoch,
            wishes,
            ends_at: now,
            asker,
            forwarded: BTreeMap::new(),
            tally,
            best: None,
        }
    }

    pub fn on_wish(&mut self, cx: &mut Cx, threshold: Threshold, follower: Option<PeerId>) {
        self.ends_at = cx.now + LEASE;
        self.wishes.insert((threshold, follower), self.ends_at);
        self.grant_wishes(cx);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.asker.on_link_down(peer);
    }

    /// Its place among one asker's searches. Those that have begun and may soon end go first, and then those that are due first.
    pub fn place(&self) -> Place {
        (!(1..USUAL_ATTEMPTS).contains(&self.asker.attempts), self.asker.ask_at)
    }

    /// A follower that waits for it, unless a client of this node does.
    pub fn follower(&self, now: Time) -> Option<PeerId> {
        let waiting = self.wishes.iter().filter(|&(_, &until)| now < until);
        waiting.map(|(&(_, follower), _)| follower).min().flatten()
    }

    /// The lowest threshold that somebody still waits for.
    fn goal(&self, now: Time) -> Option<Threshold> {
        self.wishes.iter().find(|&(_, &until)| now < until).map(|(&(threshold, _), _)| threshold)
    }

    /// Takes receipts from a validator, or at a follower from an upstream.
    pub fn on_receipts(
        &mut self,
        cx: &mut Cx,
        sender: PeerId,
        new: &[SignedReceipt],
        at: &Context,
    ) {
        let (Tally::Receipts(receipts), header) = (&mut self.tally, &self.header) else { return };
        for signed in
            new.iter().filter(|it| it.signer != header.proposer && counts(it, &self.epoch))
        {
            let signer = self.epoch.find(&signed.signer).filter(|&it| self.epoch.stake(it) > 0);
            let position = signer.and_then(|it| self.epoch.position(it)).map(|it| it as u32);
            let Some(position) = position.filter(|it| !receipts.contains_key(it)) else { continue };
            let chain = &at.config.chain;
            let names_its_set = at.is_follower()
                || signer == Some(sender)
                || signed.has_signed_set(chain, header.id());
            if !names_its_set || !is_valid(signed, header, chain) {
                return cx.raise(Signal::Ban(sender, Offence::BadReceipt));
            }
            receipts.insert(position, receipt_of(signed, header));
        }
    }

    /// Takes a lane's shares from a validator, or at a follower any shares from an upstream.
    pub fn on_shares(&mut self, part: Part, at: &Context) {
        let lane = if at.is_follower() { Some(0) } else { lane_of(&part.1, &self.epoch) };
        if let (Tally::Shares { pool, has_news, .. }, Some(lane)) = (&mut self.tally, lane) {
            let left = self.forwarded.get_mut(&part.0).filter(|_| part.1.signers.len() == 1);
            *has_news |= match left {
                Some(left @ 1..) => {
                    *left -= 1;
                    pool.add_single(&self.epoch, lane, part)
                }
                _ => pool.add(&self.epoch, lane, part),
            };
        }
    }

    pub fn on_certified(&mut self, cx: &mut Cx, sum: Option<Aggregate>, liars: &[PeerId]) {
        if let Tally::Shares { pool, has_news, has_job } = &mut self.tally {
            pool.remove(liars);
            (*has_news, *has_job) = (*has_news || !liars.is_empty(), false);
        }
        if let Some(aggregate) = sum {
            let certificate = AggregateCertificate { header: self.header, aggregate };
            self.on_certificate(cx, AnyCertificate::Aggregate(Arc::new(certificate)));
        }
    }

    fn on_certificate(&mut self, cx: &mut Cx, certificate: AnyCertificate) {
        if let Some(threshold) = certificate.threshold(&self.epoch) {
            self.best = Some((threshold, certificate));
            self.grant_wishes(cx);
        }
    }

    fn grant_wishes(&mut self, cx: &mut Cx) {
        let Some((met, certificate)) = &self.best else { return };
        let block = self.header.id();
        for ((threshold, follower), _) in self.wishes.extract_if(.., |(it, _), _| it <= met) {
            match (follower, certificate) {
                (None, _) => cx.output(Output::Certificate(threshold, certificate.clone())),
                (Some(follower), AnyCertificate::Aggregate(it)) => {
                    let shares = Certify::Shares { block, aggregate: it.aggregate.clone() };
                    cx.raise(Signal::Tell(follower, shares.into()));
                }
                (Some(follower), AnyCertificate::Receipts(it)) => {
                    for page in it.receipts.chunks(Message::MAX_RECEIPTS) {
                        let page = page.iter().map(|it| SignedReceipt::new(it, &self.epoch));
                        cx.raise(Signal::Tell(
                            follower,
                            Message::Receipts(block, List(page.collect())),
                        ));
                    }
                }
            }
        }
    }

    /// Makes the certificate if enough have signed, and otherwise asks more if that is due. Returns the work of
    /// adding up shares.
    pub fn review(&mut self, cx: &mut Cx, turns: &mut Turns, at: &Context) -> Option<Work> {
        let goal = self.goal(cx.now)?;
        let (parts, signers) = match &self.tally {
            Tally::Receipts(receipts) => (Vec::new(), receipts.keys().copied().collect()),
            Tally::Shares { has_job: true, .. } => return None,
            Tally::Shares { pool, .. } => pool.select(|_| true),
        };
        let members = &at.peers.members;
        let is_enough = Threshold::met_by(&self.epoch, &signers, &self.header.proposer)
            >= Some(goal)
            && members.may_certify(&self.epoch, self.header.slot);
        let parts = if is_enough { owned(parts) } else { Vec::new() };
        match &mut self.tally {
            Tally::Receipts(receipts) if is_enough => {
                let certificate =
                    Certificate::new(self.header, receipts.values().cloned().collect());
                self.on_certificate(cx, AnyCertificate::Receipts(Arc::new(certificate)));
            }
            Tally::Shares { has_news: has_news @ true, has_job, .. } if is_enough => {
                (*has_news, *has_job) = (false, true);
                return Some(Work::Certify(parts));
            }
            _ => {
                if cx.now >= self.asker.ask_at && self.take_turn(cx.now, turns, at) {
                    self.ask(cx, goal, &signers, at);
                }
            }
        }
        None
    }

    /// Only the first attempt for a fresh block needs no turn. A request for receipts may come with the header.
    fn take_turn(&self, now: Time, turns: &mut Turns, at: &Context) -> bool {
        (self.asker.attempts == 0 && at.is_fresh(now, self.header.id()))
            || turns.take(now, 1 + usize::from(matches!(self.tally, Tally::Receipts(_))))
    }

    fn ask(&mut self, cx: &mut Cx, threshold: Threshold, positions: &IndexSet, at: &Context) {
        let (header, peers) = (self.header, at.peers);
        if at.is_follower() {
            self.asker.ask_at = cx.now + FOLLOWER_RETRY;
            // Its upstreams make the attempts, so a repeat does not go before new wishes.
            self.asker.attempts = USUAL_ATTEMPTS;
            for upstream in at.follower.certifiers() {
                cx.raise(Signal::Tell(
                    upstream,
                    Certify::WantCertificate { header, threshold }.into(),
                ));
            }
            return;
        }
        if self.asker.attempts < USUAL_ATTEMPTS - 1 && self.follower(cx.now).is_some() {
            self.ends_at = cx.now + LEASE;
            self.wishes.values_mut().filter(|it| cx.now < **it).for_each(|it| *it = self.ends_at);
        }
        let signers = peers_at(&self.epoch, positions).map(|peer| peer.0).collect();
        let is_late = is_old(&header, peers) || self.asker.attempts > 0;
        let contacts = at.overlays.of(&self.epoch).contacts();
        self.reach_further(cx, positions, at);
        let mut requests = self.asker.choose(cx, &signers, contacts, peers);
        // Only a block's proposer can have receipts collected.
        if !is_large(&self.epoch) || matches!(self.tally, Tally::Receipts(_)) {
            requests.extend(self.asker.choose_links(&signers, peers));
        }
        for request @ Request { peer, lane } in requests {
            if lane {
                // A proposer's cap serves last the peers that it has sent most, and a whole lane would wait for one of those.
                cx.raise(Signal::Favour(peer, usize::MAX));
            }
            match self.tally {
                Tally::Receipts(_) => self.asker.ask_for_receipts(cx, request, &header, is_late),
                Tally::Shares { .. } => {
                    cx.send(peer, Certify::WantShare { block: header.id(), lane }.into())
                }
            }
        }
    }

    /// Names to some forwarders the validators that have not `signed` and are not linked, once that is due.
    fn reach_further(&mut self, cx: &mut Cx, signed: &IndexSet, at: &Context) {
        let (header, epoch) = (self.header, &self.epoch);
        let (links, members) = (&at.peers.links, &at.peers.members);
        let is_active = members.is_active(epoch.first_slot());
        let has_collectors = is_active && epoch.roster().can_aggregate();
        let first = if has_collectors { COLLECTORS_ATTEMPTS } else { 1 };
        let Some(failures) = self.asker.attempts.checked_sub(first) else { return };
        let unsigned =
            IndexSet::from(0..epoch.roster().validators().len() as u32).difference(signed);
        // A certificate of receipts counts the proposer's stake without its receipt.
        let proposer = epoch.find(&header.proposer).filter(|_| !epoch.roster().can_aggregate());
        let lacking = Vec::from_iter(peers_at(epoch, &unsigned).filter(|&it| {
            epoch.stake(it) > 0
                && !links.is_live(it)
                && ![members.me(), proposer].contains(&Some(it))
        }));
        if lacking.is_empty() {
            return;
        }
        let has_address = |&peer: &PeerId| {
            let entry = members.current_epoch().validator(peer).or(epoch.validator(peer));
            entry.is_some_and(|it| it.address.is_some())
        };
        let positions = lacking.iter().filter_map(|&it| Some(epoch.position(it)? as u32));
        let request = Certify::WantSigners { header, positions: positions.collect() };
        let least = if failures == 0 { 1 } else { FORWARDERS.0 };
        let count = (lacking.len() / SIGNERS_PER_FORWARDER).clamp(least, FORWARDERS.1);
        let candidates = links.live().filter(|it| has_address(it) && !links.is_congested(*it));
        for forwarder in candidates.choose_multiple(&mut cx.rng, count) {
            self.forwarded.insert(forwarder, 2 * MAX_SIGNERS);
            cx.send(forwarder, request.clone().into());
        }
        if !is_active {
            // Those that have left may be linked to no member of the present set.
            let dialled =
                lacking.into_iter().filter(|it| has_address(it) && links.is_dial_due(cx.now, *it));
            for signer in Vec::from_iter(dialled).into_iter().choose_multiple(&mut cx.rng, DIALS) {
                if links.pass_gate(cx, signer, Repair::Scout) {
                    cx.raise(Signal::Connect(signer, LEASE));
                }
            }
        }
    }
}
