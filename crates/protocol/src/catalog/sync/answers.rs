//! Answering a peer's Sync.
//!
//! An answer waits in the link's queue in front of announcements, so it is short however many rounds
//! a height has had. What it leaves out comes with later answers.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;

use super::{MAX_OWN, SPAN};
use crate::bucket::Bucket;
use crate::catalog::{Catalog, Record};
use crate::cx::Cx;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::wire::Message;
use crate::{BlockId, ChainId, Header, IndexSet, PeerId, PublicKey, Slot, Time};

/// The tag of the optional message that comes before Synced, if the answerer may have signed a receipt
/// for one of the asker's blocks and cannot show its header.
pub(crate) const UNSURE: u8 = 129;

/// An answer has the last header of so many heights, the newest: over a retention of 100.
pub(super) const MAX_LAST: usize = 112;
/// It also has so many other headers of the heights that are lacked. With the asker's own, all fit in
/// what a link takes at once.
pub(super) const MAX_OTHERS: usize = 21;
/// Of the asker's own headers, it has so many that are beyond the live slots, since a clock had leapt.
const MAX_OWN_AHEAD: usize = 7;
/// So many headers of each validator are kept aside, the newest.
const MAX_ASIDE: usize = 16;
/// So many are checked for that each second, beside those that cause a stand-in.
const ASIDE_CHECKS_PER_S: f64 = 100.0;
/// So many stand-ins are remembered that may hide a header.
const MAX_HIDING: usize = 64;

pub(crate) struct Answers {
    /// The links that have had their own headers. They cannot have forgotten those since.
    told_own: BTreeSet<PeerId>,
    /// Signed headers that the catalog could not judge, though it has their blocks under stand-ins.
    aside: BTreeMap<PublicKey, BTreeMap<Slot, Header>>,
    checks: Bucket,
    /// The newest stand-ins that were fetched or found on disk, and so may hide a proposer's header.
    hiding: BTreeSet<BlockId>,
}

impl Default for Answers {
    fn default() -> Self {
        let checks = Bucket::new(ASIDE_CHECKS_PER_S, Duration::from_secs(1));
        Self { told_own: BTreeSet::new(), aside: BTreeMap::new(), checks, hiding: BTreeSet::new() }
    }
}

impl Answers {
    /// Keeps a header for its signer's sake, who may lose its disk. `is_first` says that it has just
    /// caused the stand-in, which happens once for a root.
    pub fn set_aside(
        &mut self,
        now: Time,
        (header, is_first): (Header, bool),
        chain: &ChainId,
        members: &Membership,
    ) {
        let is_validator = |key| members.epochs().iter().any(|epoch| epoch.find(key).is_some());
        let kept = self.aside.get(&header.proposer);
        if !is_validator(&header.proposer)
            || kept.is_some_and(|kept| kept.contains_key(&header.slot))
            || !(is_first || self.checks.try_spend(now, 1))
            || !header.is_signed_by(chain, &header.proposer)
        {
            return;
        }
        let kept = self.aside.entry(header.proposer).or_default();
        kept.insert(header.slot, header);
        if kept.len() > MAX_ASIDE {
            kept.pop_first();
        }
    }

    /// A stand-in has been made for a block that is being fetched, or has been found on the disk.
    pub fn on_stand_in(&mut self, block: BlockId) {
        self.hiding.insert(block);
        if self.hiding.len() > MAX_HIDING {
            self.hiding.pop_first();
        }
    }

    /// Whether a live slot has such a stand-in, and no header is kept aside for its root.
    fn is_unsure(&self, catalog: &Catalog, members: &Membership) -> bool {
        let aside = self.aside.values().flat_map(BTreeMap::values);
        let aside = LazyCell::new(|| BTreeSet::from_iter(aside.map(|header| header.id().root)));
        let is_hidden = |id: &BlockId| {
            catalog.get(*id).is_some_and(|record| record.is_stand_in) && !aside.contains(&id.root)
        };
        self.hiding.iter().filter(|id| id.slot >= *members.live_slots().start()).any(is_hidden)
    }

    pub fn prune(&mut self, oldest: Slot, members: &Membership) {
        self.aside.retain(|key, kept| {
            kept.retain(|&slot, _| slot >= oldest);
            !kept.is_empty() && members.epochs().iter().any(|epoch| epoch.find(key).is_some())
        });
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.told_own.remove(&peer);
    }

    /// Answers a peer's [`Message::Sync`].
    pub fn on_sync(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (first, known, own): (Slot, &IndexSet, bool),
        catalog: &Catalog,
        peers: &Peers,
    ) {
        let members = &peers.members;
        let mut headers = lacked(cx, first, known, catalog, members);
        if let Some(key) = members.key_of(peer).filter(|_| own && self.told_own.insert(peer)) {
            let last = *members.live_slots().end();
            let signed = |slots| {
                let all = catalog.in_slots(slots).map(|record| record.header);
                all.filter(move |header| header.proposer == key)
            };
            headers.extend(signed(0..=last).rev().take(MAX_OWN).map(by_id));
            let ahead = signed(last.saturating_add(1)..=Slot::MAX).take(MAX_OWN_AHEAD);
            let aside = self.aside.get(&key).into_iter().flat_map(BTreeMap::values).copied();
            headers.extend(ahead.chain(aside).map(by_id));
            if self.is_unsure(catalog, members) {
                cx.send(peer, Message::Optional(UNSURE, Bytes::new()));
            }
        }
        for batch in Vec::from_iter(headers.into_values()).chunks(Message::MAX_BATCH) {
            cx.send(peer, Message::Headers(batch.to_vec()));
        }
        let has_blocks = catalog.iter().next().is_some();
        cx.send(peer, Message::Synced { slot: members.slot(), has_blocks });
    }

    pub fn check_invariants(&self, peers: &Peers) {
        assert!(self.told_own.iter().all(|&peer| peers.links.get(peer).is_some()));
        assert!(self.aside.values().all(|kept| kept.len() <= MAX_ASIDE));
    }
}

fn by_id(header: Header) -> (BlockId, Header) {
    (header.id(), header)
}

/// The last header of each of the newest heights that are lacked, and a run of the others. That begins
/// at `first` if it is a later round, and otherwise anywhere, so that all come in the end.
fn lacked(
    cx: &mut Cx,
    first: Slot,
    known: &IndexSet,
    catalog: &Catalog,
    members: &Membership,
) -> BTreeMap<BlockId, Header> {
    let calendar = members.calendar();
    let for_all = |from: Slot, to: Slot| {
        let records = catalog.in_slots(from..=to).filter(|record| record.is_for_all());
        records.map(|record: &Record| record.header)
    };
    let heights = (0..SPAN).filter(|&offset| !known.contains(offset as u32)).filter_map(|offset| {
        let rounds = calendar.until(calendar.after(first, offset).max(first), 0);
        let mut headers = for_all(*rounds.start(), *rounds.end());
        let last = headers.next_back()?;
        Some((headers.next().map_or(last.slot, |header| header.slot), last))
    });
    let mut heights = Vec::from_iter(heights);
    let last = heights.iter().rev().take(MAX_LAST).map(|&(_, last)| by_id(last));
    let mut headers = BTreeMap::from_iter(last);
    let Some(&(lowest, _)) = heights.first() else { return headers };
    let is_round = first > calendar.before(first, 0);
    let (at, pivot) = if is_round {
        (0, lowest)
    } else {
        let at = cx.rng.random_range(0..heights.len());
        (at, cx.rng.random_range(heights[at].0..=heights[at].1.slot))
    };
    heights.rotate_left(at);
    let (low, last) = heights[0];
    let later = heights[1..].iter().flat_map(|(low, last)| for_all(*low, last.slot));
    let run = for_all(pivot, last.slot).chain(later).chain(for_all(low, pivot));
    let most = headers.len() + MAX_OTHERS;
    for header in run {
        if headers.len() == most {
            break;
        }
        headers.insert(header.id(), header);
    }
    headers
}
