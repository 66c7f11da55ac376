//! Picks the next piece of a feed.

use super::quotas::Quota;
use super::{Feed, Feeds, Pick};
use crate::transfers::verified::Verified;
use crate::wire::{Hop, PieceId};
use crate::{IndexSet, PeerId, Purpose};

impl Feeds {
    /// The next piece for a peer whose feed is scheduled. If there is none, the feed goes idle.
    pub fn next(&mut self, peer: PeerId, held: &Verified) -> Option<Pick> {
        let pick = self.take(peer, held);
        let feed = self.feeds.get_mut(&peer).expect("a scheduled feed exists");
        feed.drawn += u32::from(pick.is_some());
        feed.is_scheduled = pick.is_some();
        self.scheduled -= usize::from(pick.is_none());
        pick
    }

    /// Picks these chunks for the feed that has just been served from its log, as far as they are its next and
    /// go unasked. Returns how many that is.
    pub fn extend_burst(&mut self, peer: PeerId, wanted: impl Iterator<Item = u16>) -> u32 {
        let Some(feed) = self.feeds.get_mut(&peer) else { return 0 };
        let end = feed.copy_end;
        let wanted = wanted.take_while(|&index| u32::from(index) < end);
        let unasked = feed.limit(self.relay_limit).min(self.relay_limit);
        let (log, position, most) = match &mut feed.cursor {
            Some((Hop::Copy, position)) => (&self.seeds, position, u32::MAX),
            Some((_, position)) => (&self.lane, position, unasked.saturating_sub(feed.relayed)),
            None => return 0,
        };
        let pairs = wanted.zip(&log.order[*position..]).take(most as usize);
        let count = pairs.take_while(|&(index, &id)| id == PieceId::Chunk(index)).count();
        *position += count;
        feed.relayed += count as u32;
        feed.drawn += count as u32;
        count as u32
    }

    /// A feed's next piece: what was lost, then what was asked for, then its log.
    fn take(&mut self, peer: PeerId, held: &Verified) -> Option<Pick> {
        let feed = self.feeds.get_mut(&peer).expect("a ready feed exists");
        let pick = |id, hop, purpose| Some(Pick { peer, id, hop, purpose });
        while let Some((id, hop)) = feed.lost.pop_front() {
            // The peer decides when to report a loss, and the piece may have left memory since.
            if held.get(id).is_some() {
                return pick(id, hop, Purpose::Resend);
            }
        }
        if let Some(id) = feed.take_wanted(held, &self.preferred, &self.sent, self.quotas.of(peer))
        {
            if let PieceId::Chunk(index) = id {
                self.sent.insert(index.into());
            }
            return pick(id, Hop::Relay, Purpose::Repair);
        }
        let is_at_limit = feed.relayed >= feed.limit(self.relay_limit);
        let may_go_on = |(hop, _): &&mut (Hop, usize)| *hop == Hop::Copy || !is_at_limit;
        if let Some((hop, position)) = feed.cursor.as_mut().filter(may_go_on) {
            let (log, purpose) = match hop {
                Hop::Copy => (&mut self.seeds, Purpose::Copy),
                _ => (&mut self.lane, Purpose::Relay),
            };
            while let Some(&id) = log.order.get(*position) {
                *position += 1;
                let first_chunk = match id {
                    PieceId::Chunk(index) => index.into(),
                    PieceId::Proof(group) => held.layout().chunks_of(group.into()).start,
                };
                if first_chunk >= feed.copy_end {
                    continue;
                }
                feed.relayed += u32::from(matches!(id, PieceId::Chunk(_)));
                return pick(id, *hop, purpose);
            }
            push_once(&mut log.idle, peer);
        }
        if !feed.wanted_proofs.is_empty() || !feed.wanted_chunks.is_empty() {
            push_once(&mut self.starved, peer);
        }
        None
    }
}

impl Feed {
    /// How many chunks of the lane it may be sent, if a subscriber is sent `relay_limit` unasked.
    fn limit(&self, relay_limit: u32) -> u32 {
        match (self.is_rationed, self.wants_more) {
            (true, _) => relay_limit,
            (false, true) => u32::MAX,
            (false, false) => relay_limit.min(self.own_limit).saturating_add_signed(self.extra),
        }
    }

    /// The next piece that was asked for and is held. Proofs go first, and then `preferred` chunks. Next come those that
    /// have not been `sent` to any asker, since askers can have the others from each other. A lane keeps its order.
    fn take_wanted(
        &mut self,
        held: &Verified,
        preferred: &IndexSet,
        sent: &IndexSet,
        quota: Option<&mut Quota>,
    ) -> Option<PieceId> {
        let quota = quota.filter(|_| !self.is_rationed)?;
        if quota.proofs == 0 {
            self.wanted_proofs = IndexSet::EMPTY;
        }
        if quota.chunks == 0 {
            self.wanted_chunks = IndexSet::EMPTY;
        }
        if let Some(group) = self.wanted_proofs.first_common(held.proofs()) {
            self.wanted_proofs.remove(group);
            quota.proofs -= 1;
            Some(PieceId::Proof(group as u16))
        } else {
            let any = self.wanted_chunks.first_common(held.chunks())?;
            let unsent = || self.wanted_chunks.difference(sent).first_common(held.chunks());
            let index = preferred
                .intersection(&self.wanted_chunks)
                .first_common(held.chunks())
                .or_else(|| unsent().filter(|_| !self.takes_lane))
                .unwrap_or(any);
            self.wanted_chunks.remove(index);
            quota.chunks -= 1;
            Some(PieceId::Chunk(index as u16))
        }
    }
}

fn push_once(peers: &mut Vec<PeerId>, peer: PeerId) {
    if !peers.contains(&peer) {
        peers.push(peer);
    }
}
