//! The search for one block's certificate, on behalf of this node's clients and followers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::job::{Part, Work};
use super::pool::{Pool, lane_of, owned, peers_at};
use super::{Context, LEASE};
use crate::cx::Cx;
use crate::dispersal::{Asker, Request, counts, is_old, is_valid, receipt_of};
use crate::quorum::is_large;
use crate::signal::Signal;
use crate::wire::{Certify, List, Message, SignedReceipt};
use crate::{
    Aggregate, AggregateCertificate, AnyCertificate, Certificate, Epoch, Header, IndexSet, Offence,
    Output, PeerId, Receipt, Threshold, Time,
};

/// A follower asks its upstreams again this often, which keeps their searches going.
const FOLLOWER_RETRY: Duration = Duration::from_secs(2);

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
        Self { header, epoch, wishes, ends_at: now, asker, tally, best: None }
    }

    pub fn on_wish(&mut self, cx: &mut Cx, threshold: Threshold, follower: Option<PeerId>) {
        self.ends_at = cx.now + LEASE;
        self.wishes.insert((threshold, follower), self.ends_at);
        self.grant_wishes(cx);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.asker.on_link_down(peer);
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
            *has_news |= pool.add(&self.epoch, lane, part);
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
    pub fn review(&mut self, cx: &mut Cx, at: &Context) -> Option<Work> {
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
            _ if cx.now >= self.asker.ask_at => self.ask(cx, goal, &signers, at),
            _ => {}
        }
        None
    }

    fn ask(&mut self, cx: &mut Cx, threshold: Threshold, positions: &IndexSet, at: &Context) {
        let (header, peers) = (self.header, at.peers);
        if at.is_follower() {
            self.asker.ask_at = cx.now + FOLLOWER_RETRY;
            for upstream in (0..at.config.upstreams.len() as u32).map(PeerId) {
                cx.raise(Signal::Tell(
                    upstream,
                    Certify::WantCertificate { header, threshold }.into(),
                ));
            }
            return;
        }
        let signers = peers_at(&self.epoch, positions).map(|peer| peer.0).collect();
        let is_late = is_old(&header, peers) || self.asker.attempts > 0;
        let contacts = at.overlays.of(&self.epoch).contacts();
        let mut requests = self.asker.choose(cx, &signers, contacts, peers);
        // Only a block's proposer can have receipts collected.
        if !is_large(&self.epoch) || matches!(self.tally, Tally::Receipts(_)) {
            requests.extend(self.asker.choose_links(&signers, peers));
        }
        for request @ Request { peer, lane } in requests {
            match self.tally {
                Tally::Receipts(_) => self.asker.ask_for_receipts(cx, request, &header, is_late),
                Tally::Shares { .. } => {
                    cx.send(peer, Certify::WantShare { block: header.id(), lane }.into())
                }
            }
        }
    }
}
