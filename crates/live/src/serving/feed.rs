//! What one follower is still to be sent of one block, and in which order.
//!
//! A feed owes a number of chunks, never more than k. It takes them from its stripes as they come, lowest first. A node
//! that has the whole block but not those chunks, as on a disk, makes up the number from the highest that it has.
//! The feed of a small block may owe its segments instead.

use bytes::Bytes;
use swell_codec::Commitment;

use crate::label::Label;
use crate::signal::Alias;
use crate::transfers::Verified;
use crate::wire::PieceId;
use crate::wire::relay::{Portion, Share, Stripes};
use crate::{BlockId, IndexSet, Time};

/// A relay's feed loses its priority once it has sent this many percent of what it owed. A child can feign any loss.
const URGENT_PERCENT: u32 = 130;

/// Where a block's chunks are to be had.
#[derive(Clone, Copy)]
pub(crate) enum Source<'a> {
    /// None may be sent now.
    Nothing,
    /// These have come so far.
    Arriving(&'a Verified),
    /// These gave its verdict, or followed from it.
    Whole(&'a Verified),
    /// Custody has k or more.
    Disk,
}

pub(super) struct Feed {
    pub id: BlockId,
    pub alias: Alias,
    pub commitment: Commitment,
    /// When this node first saw the block, if that goes before old ones.
    pub live_since: Option<Time>,
    /// When it began, or last sent a piece.
    pub moved_at: Time,
    /// The chunks that go as they come.
    first: IndexSet,
    /// All that the follower is not known to have, and has not been sent.
    unsent: IndexSet,
    /// The chunks that have been sent, and are not known to be lost.
    sent: IndexSet,
    /// The groups whose proofs the follower has, or has been sent.
    proofs: IndexSet,
    /// How many more chunks it owes: in all, and of each stripe at most.
    owed: u32,
    quotas: [u32; Stripes::COUNT as usize],
    /// So many more chunks go before those of other followers.
    urgent: u32,
    /// The segments that it owes, if the block goes whole. It then owes no chunk.
    segments: Option<Vec<PieceId>>,
}

impl Feed {
    /// The feed of a live block under a subscription.
    pub fn pushed(now: Time, named: (&Label, Alias), share: Share, is_urgent: bool) -> Self {
        let layout = named.0.commitment().layout();
        let mut feed = Self::new(now, named, Some(now), share.stripes(), &IndexSet::EMPTY);
        let part = share.part - share.whole;
        part.iter()
            .for_each(|it| feed.quotas[usize::from(it)] = Stripes::only(it).first_parts(layout));
        let owed = part.first_parts(layout) + share.whole.chunks(layout).len();
        feed.owed = owed.min(layout.k());
        feed.urgent = if is_urgent { feed.owed * URGENT_PERCENT / 100 } else { 0 };
        feed
    }

    /// The feed of a small block that goes whole.
    pub fn whole(now: Time, named: (&Label, Alias), is_urgent: bool) -> Self {
        let mut feed = Self::new(now, named, Some(now), Stripes::NONE, &IndexSet::EMPTY);
        feed.segments = Some(Verified::new(feed.commitment).segments().collect());
        feed.urgent = if is_urgent { feed.owed() } else { 0 };
        feed
    }

    /// The feed of a block that was asked for.
    pub fn asked(
        now: Time,
        named: (&Label, Alias),
        live_since: Option<Time>,
        portion: &Portion,
    ) -> Self {
        let mut feed = Self::new(now, named, live_since, portion.stripes, &portion.held);
        let layout = feed.commitment.layout();
        let held = layout.n() - feed.unsent.len();
        feed.owed = portion.count.min(layout.k().saturating_sub(held));
        feed
    }

    fn new(
        now: Time,
        (label, alias): (&Label, Alias),
        live_since: Option<Time>,
        stripes: Stripes,
        held: &IndexSet,
    ) -> Self {
        let (commitment, layout) = (label.commitment(), label.commitment().layout());
        let proofs = held.iter().take_while(|&index| index < layout.n());
        Self {
            id: label.id(),
            alias,
            commitment,
            live_since,
            moved_at: now,
            first: stripes.chunks(layout).difference(held),
            unsent: IndexSet::from(0..layout.n()).difference(held),
            sent: IndexSet::EMPTY,
            proofs: proofs.map(|index| layout.group_of(index)).collect(),
            owed: 0,
            quotas: [layout.n(); _],
            urgent: 0,
            segments: None,
        }
    }

    pub fn is_live(&self) -> bool {
        self.live_since.is_some()
    }

    pub fn owed(&self) -> u32 {
        self.segments.as_ref().map_or(self.owed, |it| it.len() as u32)
    }

    pub fn is_whole(&self) -> bool {
        self.segments.is_some()
    }

    /// True if it goes before the feeds of followers that pass nothing on.
    pub fn is_urgent(&self) -> bool {
        self.urgent > 0
    }

    /// The next of the `held` chunks.
    pub fn next_chunk(&self, held: &Verified, is_whole: bool) -> Option<u32> {
        let other = || is_whole.then(|| self.unsent.last_common(held.chunks())).flatten();
        self.first.first_common(held.chunks()).or_else(other).filter(|_| self.owed > 0)
    }

    /// The next of the `held` pieces. A group's proof goes before its first chunk.
    pub fn next(&mut self, held: &Verified, is_whole: bool) -> Option<(PieceId, Bytes)> {
        if let Some(segments) = &mut self.segments {
            let id = segments.pop_if(|_| held.whole().is_some())?;
            self.urgent = self.urgent.saturating_sub(1);
            return Some((id, held.get(id)?));
        }
        let index = self.next_chunk(held, is_whole)?;
        let group = held.layout().group_of(index);
        let id = if self.proofs.insert(group) {
            PieceId::Proof(group as u16)
        } else {
            self.on_sent(index, Stripes::of_group(group));
            PieceId::Chunk(index as u16)
        };
        Some((id, held.get(id)?))
    }

    /// Takes the place of an `earlier` feed. What that has in flight counts towards this one, and is not sent again.
    pub fn succeed(&mut self, earlier: &Self) {
        self.live_since = earlier.live_since;
        self.proofs.add_all(&earlier.proofs);
        for index in earlier.sent.intersection(&self.unsent).iter().take(self.owed as usize) {
            self.on_sent(index, Stripes::of_group(self.commitment.layout().group_of(index)));
        }
    }

    fn on_sent(&mut self, index: u32, stripe: u8) {
        self.first.remove(index);
        self.unsent.remove(index);
        self.sent.insert(index);
        (self.owed, self.urgent) = (self.owed - 1, self.urgent.saturating_sub(1));
        let quota = &mut self.quotas[usize::from(stripe)];
        *quota = quota.saturating_sub(1);
        if *quota == 0 && self.owed > 0 {
            let spent = Stripes::only(stripe).chunks(self.commitment.layout());
            self.first = self.first.difference(&spent);
        }
    }

    /// The next chunks that it would take from a disk that has these, `count` at most.
    pub fn upcoming(&self, on_disk: &IndexSet, count: usize) -> IndexSet {
        let first = self.first.intersection(on_disk);
        let others = Vec::from_iter(self.unsent.intersection(on_disk).difference(&first).iter());
        first.iter().chain(others.into_iter().rev()).take(count.min(self.owed as usize)).collect()
    }

    /// A chunk is of no use without its proof, so a lost proof counts as the loss of its group. The
    /// feed may go on with other chunks, or from a disk that lacks that group.
    pub fn on_lost(&mut self, id: PieceId) {
        let layout = self.commitment.layout();
        let chunks = match id {
            PieceId::Chunk(index) if u32::from(index) >= layout.n() => {
                let segments = self.segments.as_mut().filter(|it| !it.contains(&id));
                return segments.into_iter().for_each(|it| it.push(id));
            }
            PieceId::Chunk(index) => u32::from(index)..u32::from(index) + 1,
            PieceId::Proof(group) => {
                self.proofs.remove(group.into());
                layout.chunks_of(group.into())
            }
        };
        for index in chunks.filter(|&index| self.sent.remove(index)) {
            self.first.insert(index);
            self.unsent.insert(index);
            self.owed += 1;
            self.quotas[usize::from(Stripes::of_group(layout.group_of(index)))] += 1;
        }
    }
}
