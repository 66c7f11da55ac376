//! The proposer's cap: the [`Credit`]s of this node's blocks, and what they leave for upkeep.
//!
//! Upkeep is charged to every credit that binds, so it may spend the least that any has spare.
//! Traffic about other blocks is charged to none.
//!
//! A block's time begins before its credit exists: with the client's call, with its first item, or in an earlier
//! process. Until then upkeep is paid from an *advance*, a token bucket that any block can afford.
//!
//! Anybody can sign a root again. So every alias of a root also draws on that root's newest credit.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use swell_codec::Root;

use super::credit::{BURST, Credit, release_rate};
use super::lead::Lead;
use super::tokens::Tokens;
use crate::cx::Cx;
use crate::signal::Alias;
use crate::{Slot, Time};

/// Why upkeep is paid from the advance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Advance {
    /// An earlier process may have published a block.
    Restart,
    /// A client has begun to publish for this slot.
    Publishing(Slot),
    /// This slot's items or slices have begun to go.
    Items(Slot),
}

pub(super) struct Cap {
    /// One for each block of the catalog at most.
    credits: FxHashMap<Alias, Credit>,
    /// The block with the newest credit of each root, while that binds.
    newest: FxHashMap<Root, Alias>,
    /// The same, for each other alias of such a root.
    twins: FxHashMap<Alias, Alias>,
    /// The rate that each reason allows the advance, and when that reason ends.
    reasons: BTreeMap<Advance, (f64, Time)>,
    advance: Tokens,
    /// All that the advance has paid.
    advanced: f64,
    /// A lower bound on the advance and on each credit's spare bytes, while any of them binds.
    upkeep: Option<Tokens>,
    pub lead: Lead,
}

impl Cap {
    pub fn new(now: Time) -> Self {
        let (credits, newest, twins, reasons, lead) = Default::default();
        let advance = Tokens::new(now, BURST, release_rate(0), BURST);
        Self { credits, newest, twins, reasons, advance, advanced: 0.0, upkeep: None, lead }
    }

    /// What upkeep may spend, if it has a limit at present.
    pub fn upkeep(&self) -> Option<Tokens> {
        self.upkeep
    }

    pub fn credit(&self, block: Alias) -> Option<&Credit> {
        self.credits.get(&block)
    }

    /// The other block of this one's root whose credit binds it.
    pub fn twin(&self, now: Time, block: Alias) -> Option<Alias> {
        self.twins.get(&block).copied().filter(|&twin| self.binds(now, twin))
    }

    /// True if this block has a credit of its own that binds.
    pub fn binds(&self, now: Time, block: Alias) -> bool {
        self.credit(block).is_some_and(|credit| credit.binds(now))
    }

    /// All that the advance has gained. No span of time costs more than the burst and its gains.
    pub fn gained(&self, now: Time) -> f64 {
        self.advance.at(now) + self.advanced
    }

    /// Drops what has ended, and works out the limit on upkeep afresh.
    pub fn review(&mut self, now: Time) {
        let binds = |block: &Alias| self.credits.get(block).is_some_and(|it| it.binds(now));
        self.newest.retain(|_, block| binds(block));
        self.twins.retain(|_, block| binds(block));
        self.reasons.retain(|_, (_, until)| now < *until);
        let rate = self.reasons.values().map(|&(rate, _)| rate).reduce(f64::min);
        match rate {
            Some(rate) => self.advance.set_rate(now, rate),
            None => self.advance.add(now, BURST - self.advance.at(now)),
        }
        let limits = self.credits.values().filter_map(|credit| credit.spare(now));
        self.upkeep = limits.chain(rate.map(|_| self.advance)).reduce(|a, b| a.min(b, now));
    }

    /// Limits the advance to this rate until the given time. A restart begins with nothing, so that
    /// this process and the earlier one keep the bound together.
    pub fn begin_advance(&mut self, now: Time, reason: Advance, rate: f64, until: Time) {
        if self.upkeep.is_none() {
            self.lead.on_capped(now);
        }
        if self.reasons.insert(reason, (rate, until)).is_none() && reason == Advance::Restart {
            self.pay_from_advance(now, self.advance.at(now) as usize);
        }
        self.review(now);
    }

    pub fn end_advance(&mut self, now: Time, reason: Advance) {
        if self.reasons.remove(&reason).is_some() {
            self.review(now);
        }
    }

    fn pay_from_advance(&mut self, now: Time, bytes: usize) {
        self.advance.take(now, bytes);
        self.advanced += bytes as f64;
    }

    /// Gives a block that was published at `start` its credit, with what the advance has left of the burst.
    pub fn earn(&mut self, now: Time, block: Alias, start: Time, block_bytes: u64) {
        let mut credit = Credit::new(now, start, block_bytes, self.advance.at(now));
        let lead_bytes = self.lead.take(release_rate(block_bytes));
        // Items and slices may need the same bytes for their own debt.
        if !self.reasons.keys().any(|reason| matches!(reason, Advance::Items(_))) {
            credit.deduct(now, 0, lead_bytes);
        }
        self.insert(now, block, credit);
    }

    pub fn insert(&mut self, now: Time, block: Alias, credit: Credit) {
        self.credits.insert(block, credit);
        self.review(now);
    }

    pub fn change(&mut self, now: Time, block: Alias, change: impl FnOnce(&mut Credit)) {
        if let Some(credit) = self.credits.get_mut(&block) {
            change(credit);
            self.review(now);
        }
    }

    /// These blocks have one root, so all of them draw on the newest of their credits.
    pub fn tie_all(&mut self, now: Time, root: Root, blocks: &[Alias]) {
        let ends = blocks.iter().filter_map(|&it| Some((self.credit(it)?.ends_at(), it)));
        if let Some((_, newest)) = ends.max().filter(|&(ends_at, _)| now < ends_at) {
            self.newest.insert(root, newest);
            self.twins.remove(&newest);
            blocks.iter().for_each(|&block| self.tie(root, block));
        }
    }

    /// Ties one more block of a root, which may have thousands.
    pub fn tie(&mut self, root: Root, block: Alias) {
        if let Some(&newest) = self.newest.get(&root).filter(|&&newest| newest != block) {
            self.twins.insert(block, newest);
        }
    }

    pub fn forget(&mut self, block: Alias) {
        self.credits.remove(&block);
        self.twins.remove(&block);
    }

    pub fn pay_for_piece(&mut self, cx: &mut Cx, block: Alias, bytes: usize) {
        self.pay(cx.now, block, |credit| credit.pay_for_piece(cx, bytes));
    }

    pub fn on_piece_sent(&mut self, block: Alias) {
        self.credits.entry(block).and_modify(Credit::on_piece_sent);
    }

    pub fn check_invariants(&self) {
        self.credits.values().for_each(Credit::check_invariants);
    }

    pub fn pay_for_control(&mut self, now: Time, block: Alias, bytes: usize) {
        self.pay(now, block, |credit| credit.pay_for_control(now, bytes));
    }

    fn pay(&mut self, now: Time, block: Alias, pay: impl FnOnce(&mut Credit)) {
        let Some(credit) = self.credits.get_mut(&block) else { return };
        pay(credit);
        if let Some(spare) = credit.spare(now) {
            self.upkeep = self.upkeep.map(|upkeep| upkeep.min(spare, now));
        }
    }

    pub fn pay_for_upkeep(&mut self, now: Time, bytes: usize) {
        let Some(upkeep) = &mut self.upkeep else { return self.lead.on_upkeep(now, bytes) };
        upkeep.take(now, bytes);
        self.credits.values_mut().for_each(|credit| credit.pay_for_control(now, bytes));
        if !self.reasons.is_empty() {
            self.pay_from_advance(now, bytes);
        }
    }
}
