//! Answers peers' comparisons, and takes the blocks that their lists show.
//!
//! Unasked, a node keeps only a block that its scheduled proposer has signed, or that over a third of the stake
//! lists. A block of an expired slot always needs that third, and its copy is listed only for as long as those
//! peers still owed it. Otherwise nodes would renew each other's copies for ever.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use swell_types::quorum::{self, Weight};
use swell_types::seam::Command;
use swell_types::wire::List;
use swell_types::wire::repair::{
    HEADERS_PER_PAGE, Items, MAX_PAGES, ROOTS_PER_MESSAGE, Ranges, Repair, Sequel, Topic,
};
use swell_types::{
    BlockId, Checked, Claim, ClaimKey, Dropped, Epoch, Header, Offence, PeerId, Slot,
};

use super::repairing::Round;
use super::{Keeper, validator_key};
use crate::cx::Cx;
use crate::ledger::{Blocks, Digests};
use crate::repair::{Candidate, Lister};
use crate::{links, pins};

/// A block of an expired slot is not worth a fetch with less than this left.
const LEAST_LEFT: Duration = Duration::from_secs(1);

/// How much the listers of a candidate can be trusted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Support {
    TooLittle,
    /// They may all lie, but this node can hear no more: it is a follower, or its own stake completes the third.
    Likely,
    IncludesHonest,
}

/// True if a past slot may have had a validator set that this node was in, and was not given again after a wipe.
/// It then cannot know its lane, and keeps the whole block. That is needless if the set that it knows is no older than
/// the listers' set, which begins at `set_from`, and has all the listers, and over two thirds of today's stake.
fn may_lack_set(
    cx: &Cx,
    slot: Slot,
    set_from: Slot,
    listers: impl IntoIterator<Item = PeerId>,
) -> bool {
    let current = cx.members.current_epoch();
    let explains_all = |epoch: &Arc<Epoch>| {
        epoch.first_slot() >= set_from
            && listers.into_iter().all(|peer| epoch.validator(peer).is_some())
            && Weight::of(current, quorum::validators(epoch)).is_supermajority()
    };
    slot < current.first_slot()
        && !cx.members.is_outside()
        && !cx.members.epoch_of(slot).is_some_and(explains_all)
}

impl Keeper {
    /// Sends the questions of the passes that are due.
    pub(super) fn ask_for_lists(&mut self, cx: &mut Cx) {
        for (root, wants) in self.jobs.want_listers(self.repairing.round == Round::Listing) {
            self.ledger.set_listed(root, Blocks::Known, !wants);
        }
        self.repairing.blocks.ask(cx, Topic::Blocks, self.ledger.list(Blocks::Known));
        self.repairing.pins.ask(cx, Topic::Pins, self.ledger.pins());
    }

    pub(super) fn on_compare(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (id, topic): (u32, Topic),
        ranges: &Ranges,
        pages: u8,
    ) {
        if cx.is_clogged(peer) {
            return;
        }
        let (now, owner) = (cx.now, validator_key(cx, peer));
        let pages = usize::from(if cx.links.is_capped { 1 } else { pages.clamp(1, MAX_PAGES) });
        let per_page = if topic == Topic::Blocks { HEADERS_PER_PAGE } else { ROOTS_PER_MESSAGE };
        let list = match topic {
            Topic::Blocks => self.ledger.list(Blocks::Served),
            Topic::Pins => self.repairing.served_pins.entry(peer).or_insert_with(|| {
                let places = owner.map(|it| self.records.list(now, it, &self.ledger.retention));
                Digests::new(places.unwrap_or_default())
            }),
        };
        let differing = list.differing(id, ranges);
        let found = Vec::from_iter(differing.take(pages * per_page + 1));
        let count = found.len().div_ceil(per_page).clamp(1, pages);
        for number in 0..count {
            let places = found.iter().skip(number * per_page).take(per_page);
            let items = match topic {
                Topic::Blocks => {
                    let epochs = places.clone().filter_map(|it| cx.members.epoch_of(it.slot));
                    let sets = BTreeSet::from_iter(epochs.map(|epoch| epoch.first_slot()));
                    let headers = List(places.filter_map(|&it| self.item(cx, it)).collect());
                    Items::Blocks { headers, sets: List(Vec::from_iter(sets)) }
                }
                Topic::Pins => {
                    let records = places.filter_map(|it| self.records.get(now, owner?, it.root));
                    Items::Pins { records: List(records.collect()) }
                }
            };
            let sequel = match () {
                _ if number + 1 < count => Sequel::Page,
                _ if found.len() > pages * per_page => Sequel::More,
                _ if self.is_unread() && topic == Topic::Blocks => Sequel::Unread,
                // A follower may have no other list to go by.
                _ if links::is_follower(peer) && self.may_lack_blocks() => Sequel::Unread,
                // An emptied keeper is not ready until it has this node's records, since this disk may go next.
                _ if self.outbox.is_catching_up(peer) && topic == Topic::Blocks => Sequel::Soon,
                _ => Sequel::End,
            };
            cx.send(peer, Repair::Page { id, number: number as u8, items, sequel });
        }
    }

    /// A block's header, and the milliseconds for which it is still owed.
    fn item(&self, cx: &Cx, block: BlockId) -> Option<(Header, u64)> {
        let lease = self.ledger.get(block.root)?.leases_of(block).max_by_key(|it| it.owed_until)?;
        Some((*lease.claim.signed()?, lease.term(cx.now).left_ms))
    }

    pub(super) fn on_page(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        page: (u32, u8),
        items: &Items,
        sequel: Sequel,
    ) {
        let state = &mut self.repairing;
        let (passes, places): (_, Vec<_>) = match items {
            Items::Blocks { headers, .. } => {
                (&mut state.blocks, headers.0.iter().map(|(header, _)| header.id()).collect())
            }
            Items::Pins { records } => {
                (&mut state.pins, records.0.iter().map(pins::place).collect())
            }
        };
        if !passes.expects(peer, page, &places) {
            return;
        }
        let is_awaited = state.round != Round::Complete && !passes.completed().contains_key(&peer);
        passes.on_page(cx.now, peer, &places, sequel);
        state.answered_at = Some(cx.now);
        match items {
            Items::Blocks { headers, sets } => {
                for &item in &headers.0 {
                    self.on_listed(cx, peer, item, &sets.0, is_awaited);
                }
            }
            Items::Pins { records } => {
                records.0.iter().for_each(|record| self.on_own_record(cx, peer, record));
            }
        }
        self.ask_for_lists(cx);
        if sequel == Sequel::End {
            self.end_round(cx);
        }
    }

    fn on_listed(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (header, left_ms): (Header, u64),
        sets: &[Slot],
        is_awaited: bool,
    ) {
        let set_from = sets.iter().copied().filter(|&it| it <= header.slot).max().unwrap_or(0);
        let root = header.commitment.root();
        if !self.is_accepted(&header) {
            let known = self.candidates.get(&header).map(|candidate| candidate.header);
            let Some(checked) = known.or_else(|| Checked::header(header, &cx.config.chain)) else {
                return cx.command(Command::Ban(peer, Offence::BadHeader));
            };
            let left = Duration::from_millis(left_ms).min(self.ledger.retention.promised());
            self.candidates.add(
                cx.now,
                checked,
                Some(Lister { peer, until: cx.now + left, set_from }),
            );
            if known.is_none() {
                self.repairing.blocks.on_signature_checked();
                // The signer's record needs every header, whatever becomes of its block.
                cx.command(Command::Header { header: Box::new(checked), age: None });
            }
            if self.judge(cx, &header) {
                self.repairing.blocks.on_learnt(cx.now);
            }
            self.count_refusal(cx, &header);
        }
        if is_awaited
            && may_lack_set(cx, header.slot, set_from, [peer])
            && self.servable(root).is_empty()
            && let Some(entry) = self.ledger.get_mut(root)
        {
            entry.is_verdict_due = true;
            self.review(cx, root);
        }
        self.jobs.on_listed(cx.now, root, peer, is_awaited);
        if is_awaited && self.servable(root).is_empty() {
            // An earlier disk may have confirmed this block.
            self.drain.add(cx.now, root);
        }
    }

    /// Judges the candidates again, since the slot, a proposer or a set has changed.
    pub(super) fn judge_candidates(&mut self, cx: &mut Cx) {
        let slots = cx.members.oldest_slot()..=*cx.members.live_slots().end();
        let is_caught_up = cx.view.is_caught_up(cx.members);
        let is_due = |it: &&Candidate| {
            let slot = it.header.slot;
            (slots.contains(&slot) && cx.members.is_proposer(slot, &it.header.proposer))
                || (slot > *slots.end()
                    && is_caught_up
                    && self.ledger.get(it.header.id().root).is_none())
        };
        for candidate in Vec::from_iter(self.candidates.iter().filter(is_due).cloned()) {
            let header = candidate.header;
            if self.judge(cx, &header) {
                cx.command(Command::Header { header: Box::new(header), age: None });
                let is_old = header.slot < self.repairing.first_attended_slot;
                let is_awaited =
                    self.repairing.round == Round::Listing || (is_old && !cx.is_follower());
                for peer in candidate.listers() {
                    self.jobs.on_listed(cx.now, header.commitment.root(), peer, is_awaited);
                }
            }
        }
    }

    /// Makes a claim of a candidate if that is justified, and says whether it did.
    fn judge(&mut self, cx: &mut Cx, header: &Header) -> bool {
        let Some(candidate) = self.candidates.get(header) else { return false };
        let (header, root) = (*candidate.header, header.commitment.root());
        if self.is_accepted(&header) {
            self.candidates.remove(&header);
            return false;
        }
        let frontier = cx.frontier();
        let is_expired = header.slot < cx.members.calendar().oldest_for_clients(frontier);
        let objection = self.objection(cx, &header);
        let (left, support) = (candidate.owed_until - cx.now, self.support(cx, candidate));
        let is_vouched =
            objection == Some(Dropped::ExtraRoot) && support == Support::IncludesHonest;
        if !is_expired && (objection.is_none() || is_vouched) {
            self.accept(cx, header);
            return true;
        }
        let key = ClaimKey::Copied(header.slot, header.proposer);
        let is_copied = self.ledger.get(root).is_some_and(|entry| entry.lease(key).is_some());
        let was_deleted = self.ledger.tombstones.get(root).is_some_and(|tombstone| {
            tombstone.latest_slot.is_none_or(|latest| latest >= header.slot)
        });
        let is_over = is_expired && (left < LEAST_LEFT || was_deleted);
        let epoch = cx.members.epoch_of(header.slot);
        let is_for_others = !cx.is_follower()
            && !may_lack_set(cx, header.slot, candidate.set_from, candidate.listers())
            && epoch.is_some_and(|epoch| {
                epoch.find(&cx.members.key()).is_none()
                    && epoch.may_propose(header.slot, &header.proposer)
            });
        // A node that is behind reads the lists again when it has caught up, and can judge more of them then.
        let is_early = header.slot > *cx.members.live_slots().end();
        let may_be_behind =
            cx.view.is_behind(cx.members) || (is_early && !cx.view.is_caught_up(cx.members));
        if is_copied || is_over || may_be_behind || is_for_others || self.is_full(cx) {
            return false;
        }
        let is_justified = match support {
            Support::IncludesHonest => true,
            Support::Likely if objection != Some(Dropped::OversizedHeader) => {
                cx.members.held_keys().any(|&key| key == header.proposer)
                    && self.take_on_trust(cx, header.proposer, root, cx.config.max_block_bytes)
            }
            _ => false,
        };
        if is_justified {
            let claim = Claim::Copied { header, left_ms: left.as_millis() as u64 };
            self.ledger.claim(cx.now, header.commitment, claim);
            self.review(cx, root);
        }
        is_justified
    }

    fn support(&self, cx: &Cx, candidate: &Candidate) -> Support {
        if candidate.listers.is_empty() {
            return Support::TooLittle;
        }
        if cx.is_follower() {
            return Support::Likely;
        }
        let quorum = cx.quorum;
        let epochs =
            || std::iter::once(quorum.epoch()).chain(cx.members.epoch_of(candidate.header.slot));
        let includes_honest = |me: Option<PeerId>| {
            epochs().any(|epoch| Weight::of(epoch, candidate.listers().chain(me)).includes_honest())
        };
        if includes_honest(None) || quorum.is_sample_carried(|it| candidate.listers.contains(it.0))
        {
            Support::IncludesHonest
        } else if includes_honest(cx.members.me()) {
            Support::Likely
        } else {
            Support::TooLittle
        }
    }
}
