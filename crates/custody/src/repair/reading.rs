//! Asks for peers' lists, and takes the pages that they send.
//!
//! No listed header is skipped. If there is no room for one, the pass through that peer's list waits before it.

use swell_types::seam::Command;
use swell_types::wire::repair::{Ranges, RelayedPage, Repair, Sequel, Topic};
use swell_types::{
    Checked, Dropped, Header, Offence, PeerId, PinRecord, Signature, Slot, Term, Time,
};

use super::pages::forward;
use super::{COMPARE_EVERY, Repairer};
use crate::chain::{may_lack_past_set, validator_key};
use crate::cx::Cx;
use crate::headers::{Headers, Lister, count_refusal};
use crate::holdings::{Holdings, Listed};
use crate::ledger::{Blocks, Digests, Left};
use crate::pins::Returned;
use crate::pins::place;

/// A page of a peer's list.
#[derive(Clone, Copy, Debug)]
pub struct Page {
    pub peer: PeerId,
    /// The id of its question, and its number among the answers.
    pub place: (u32, u8),
    pub sequel: Sequel,
}

/// Where a listed header comes from.
#[derive(Clone, Copy, Debug)]
pub struct Origin<'a> {
    pub peer: PeerId,
    /// The first slots of the peer's validator sets for its page.
    pub sets: &'a [Slot],
    /// True if readiness waits for the blocks that the peer is listing.
    pub is_awaited: bool,
}

impl Repairer {
    /// Sends the questions of the passes that are due.
    pub fn ask_for_lists(&mut self, cx: &mut Cx, holdings: &mut Holdings) {
        for (root, wants) in holdings.jobs.want_listers(self.is_listing()) {
            holdings.ledger.set_listed(root, Blocks::Known, !wants);
        }
        self.lists.blocks.ask(cx, Topic::Blocks, holdings.ledger.list(Blocks::Known));
        self.upstream_records.read(cx, &mut self.lists);
        self.lists.pins.ask(cx, Topic::Pins, holdings.ledger.pins());
    }

    /// Reads a peer's list of blocks, unless it is being read.
    pub fn read_blocks(&mut self, now: Time, peer: PeerId) {
        self.lists.blocks.begin(now, peer, None);
    }

    /// Reads the list of a validator whose question shows a block from before this process, in a slot of which this node
    /// has heard nothing. The block's only holders may have been down during the round, and routine comparisons, with
    /// one peer at a time, would take many seconds to spread their news.
    pub fn on_question(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        headers: &Headers,
        peer: PeerId,
        ranges: &Ranges,
    ) {
        let missed =
            cx.members.calendar().oldest_for_clients(cx.frontier())..self.attendance.first_slot;
        let is_news = |slot: Slot| {
            missed.contains(&slot)
                && holdings.ledger.in_slots(slot..slot + 1).next().is_none()
                && headers.candidates.iter().all(|it| it.header.slot != slot)
        };
        if !self.is_listing()
            && !self.is_behind
            && validator_key(cx, peer).is_some()
            && self.lists.blocks.coverage(peer, cx.now.before(COMPARE_EVERY)).is_none()
            && Digests::slots_with_items(ranges).any(is_news)
        {
            self.read_blocks(cx.now, peer);
            self.ask_for_lists(cx, holdings);
        }
    }

    /// Takes a page of headers, and says whether it was expected and all of it was taken.
    pub fn on_headers(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        headers: &mut Headers,
        Page { peer, place, sequel }: Page,
        items: &[(Header, u64)],
        sets: &[Slot],
    ) -> bool {
        let places = Vec::from_iter(items.iter().map(|(header, _)| header.id()));
        if !self.lists.blocks.expects(peer, place, &places) {
            return false;
        }
        let origin = Origin { peer, sets, is_awaited: self.awaits_list(cx, peer) };
        self.answered_at = Some(cx.now);
        for (nth, &item) in items.iter().enumerate() {
            if !holdings.is_accepted(&item.0) && !headers.candidates.make_room(&item.0, peer) {
                cx.command(Command::Dropped(Dropped::BareHeader));
                self.lists.blocks.pause(cx.now, peer, &places[..nth]);
                return false;
            }
            self.on_listed(cx, holdings, headers, origin, item);
        }
        self.lists.blocks.on_page(cx.now, peer, &places, sequel);
        true
    }

    /// Has `take` restore the pins of a keeper's page, and says whether the page was expected and all of it was taken.
    pub fn on_records(
        &mut self,
        now: Time,
        page: Page,
        records: &[PinRecord],
        mut take: impl FnMut(&PinRecord) -> Returned,
    ) -> bool {
        let (passes, places) = (&mut self.lists.pins, Vec::from_iter(records.iter().map(place)));
        if !passes.expects(page.peer, page.place, &places) {
            return false;
        }
        self.answered_at = Some(now);
        for (nth, record) in records.iter().enumerate() {
            match take(record) {
                Returned::Settled => {}
                Returned::Awaited => passes.on_learnt(now),
                Returned::Deferred => {
                    passes.pause(now, page.peer, &places[..nth]);
                    return false;
                }
            }
        }
        passes.on_page(now, page.peer, &places, page.sequel);
        true
    }

    /// A link has brought a signed page. Forwards one that is for another node, and checks one that is for this node.
    pub fn on_relayed_page(
        &mut self,
        cx: &mut Cx,
        link: PeerId,
        page: &RelayedPage,
        signature: Signature,
    ) -> Option<Page> {
        let (sender, route) = (validator_key(cx, link)?, page.route);
        if route.asker != cx.members.key() {
            if sender == route.lister {
                forward(cx, route.asker, Repair::PageVia { page: page.clone().into(), signature });
            }
            return None;
        }
        let peer = cx.members.find(&route.lister)?;
        let ranges = self.lists.blocks.take_relayed(peer, link, route.id)?;
        if !route.lister.signed(&page.signed_bytes(&cx.config.chain, &ranges), &signature) {
            return None;
        }
        self.lists.blocks.keep_relay(cx.now, peer, link);
        Some(Page { peer, place: (route.id, 0), sequel: page.sequel })
    }

    pub fn on_listed(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        headers: &mut Headers,
        Origin { peer, sets, is_awaited }: Origin,
        (header, packed): (Header, u64),
    ) {
        let set_from = sets.iter().copied().filter(|&it| it <= header.slot).max().unwrap_or(0);
        let root = header.commitment.root();
        let Listed { left, vouches, is_bare } = Listed::unpack(packed);
        let left_ms = left.to_ms();
        let term = holdings.ledger.retention.bound(Term { slot: Some(header.slot), left_ms });
        let longer = headers.longer_term(cx, holdings, peer, &header, term);
        let left = Left::of(term).time.min(holdings.ledger.retention.promised());
        let left = longer.map_or(left, |it| it.time());
        // A list that has come through a relay names no peer to fetch from.
        let mut holder = Some(peer).filter(|&peer| cx.link(peer).is_some());
        if !holdings.is_accepted(&header) {
            let known = headers.candidates.get(&header).map(|candidate| candidate.header);
            let Some(checked) = known.or_else(|| Checked::header(header, &cx.config.chain)) else {
                return cx.command(Command::Ban(peer, Offence::BadHeader));
            };
            headers.candidates.add(
                cx.now,
                checked,
                Some(Lister { peer, vouches, until: cx.now + left, set_from }),
            );
            if known.is_none() {
                self.lists.blocks.on_signature_checked();
                // The signer's record needs every header, whatever becomes of its block.
                cx.command(Command::Header { header: Box::new(checked), age: None });
            }
            let listers = headers.candidates.get(&header).into_iter().flat_map(|it| it.listers());
            holder = holder.or(listers.filter(|&it| cx.is_live(it)).last());
            if headers.judge(cx, holdings, &self.attendance, &header) {
                self.lists.blocks.on_learnt(cx.now);
                if self.is_listing() {
                    headers.candidates.hold(cx.now);
                }
            }
            count_refusal(cx, holdings, &header);
        }
        if let Some(term) = longer {
            headers.prolong(cx, holdings, &self.attendance, header, term);
        }
        if is_awaited
            && may_lack_past_set(cx, header.slot, set_from, [peer])
            && holdings.servable(root).is_empty()
            && let Some(entry) = holdings.ledger.get_mut(root)
        {
            entry.is_verdict_due = true;
            holdings.review(cx, root);
        }
        if let Some(holder) = holder.filter(|_| !is_bare) {
            holdings.jobs.on_listed(cx.now, root, holder, is_awaited);
        }
        if is_awaited && validator_key(cx, peer) == Some(header.proposer) {
            let own = holdings.ledger.headers_of(header.slot, header.proposer);
            // An equivocator's word that it has these blocks is worth no wait.
            for header in own.iter().filter(|_| own.len() > 1) {
                holdings.jobs.distrust(header.commitment.root(), peer);
            }
        }
        if is_awaited && holdings.servable(root).is_empty() {
            // An earlier disk may have confirmed this block.
            holdings.note_confirmed(root);
        }
    }
}
