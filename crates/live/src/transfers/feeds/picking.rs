//! Picks the next piece of the next feed, and puts to sleep the feeds whose links are not ready.

use std::cmp::Reverse;
use std::time::Duration;

use super::quotas::Quota;
use super::{Feed, Feeds, Pick};
use crate::links::Links;
use crate::transfers::scheduler::Rank;
use crate::transfers::verified::Verified;
use crate::tunable::millis;
use crate::wire::{Hop, PieceId};
use crate::{IndexSet, PeerId, Purpose, Time};

/// A feed sleeps no longer than this, since a silent peer may answer, and a grant may grow.
pub(super) const MAX_SLEEP: Duration = Duration::from_millis(50);
/// A feed that waits for another block looks again no sooner than this, however it is tuned.
const MIN_SLEEP: Duration = Duration::from_millis(1);

impl Feeds {
    /// When the first of the feeds that are asleep wakes.
    pub fn woken_at(&self) -> Time {
        self.asleep.peek().map_or(Time::NEVER, |&Reverse((until, _))| until)
    }

    /// When a feed may next have something to send, and when one of the spare rank may.
    pub fn deadlines(&self) -> [Time; 2] {
        let woken_at = self.woken_at();
        let has = |rank| !self.ready[rank as usize].is_empty();
        [
            if [Rank::Mate, Rank::Subscriber, Rank::Asker].into_iter().any(has) {
                Time::ZERO
            } else {
                woken_at
            },
            if has(Rank::Spare) { Time::ZERO } else { Time::NEVER },
        ]
    }

    /// Whether a peer's feed has pieces to send, other than spare ones.
    pub fn has_pieces_for(&self, peer: PeerId) -> bool {
        let feed = self.feeds.get(&peer).filter(|feed| feed.is_scheduled && !feed.is_stopped);
        feed.is_some_and(|feed| self.standing(feed).0 != Rank::Spare)
    }

    /// Wakes the feeds whose sleep is over, and gives the ranks that may have something to send.
    pub fn ready_ranks(&mut self, now: Time) -> impl Iterator<Item = Rank> + use<> {
        while let Some(&Reverse((until, peer))) = self.asleep.peek()
            && until <= now
        {
            self.asleep.pop();
            self.enqueue(peer);
        }
        let ready = |rank| (!self.ready[rank as usize].is_empty()).then_some(rank);
        [Rank::Mate, Rank::Subscriber, Rank::Asker, Rank::Spare].map(ready).into_iter().flatten()
    }

    /// The next piece for a feed of this rank, but for those that `must_wait` for another block.
    pub fn next(
        &mut self,
        now: Time,
        rank: Rank,
        held: &Verified,
        links: &Links,
        must_wait: impl Fn(PeerId) -> bool,
    ) -> Option<Pick> {
        if !self.is_live {
            self.favour_unsent(now, held, links);
        }
        loop {
            let (level, peer) = *self.ready[rank as usize].front()?;
            let link = links.get(peer).expect("a feed has a link");
            let pick = match link.ready_at() {
                Some(at) if at <= now && !must_wait(peer) => self.take(peer, held),
                not_yet => {
                    let batching = millis(self.tuning.batching_ms).max(MIN_SLEEP);
                    let until =
                        not_yet.unwrap_or(Time::NEVER).clamp(now, now + MAX_SLEEP) + batching;
                    self.asleep.push(Reverse((until, peer)));
                    None
                }
            };
            if let Some(pick) = pick {
                self.feeds.get_mut(&pick.peer).expect("a served feed exists").drawn += 1;
            }
            self.sent_in_burst += 1;
            let standing = pick.map(|_| self.standing(&self.feeds[&peer]));
            if standing != Some((rank, level)) || self.sent_in_burst >= self.burst {
                self.sent_in_burst = 0;
                self.ready[rank as usize].pop_front();
                if pick.is_some() {
                    self.enqueue(peer);
                }
            }
            if pick.is_some() {
                return pick;
            }
        }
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
        // The feed's turn ends with its run, and it is queued at the level that it has reached.
        if count > 0 {
            let mut queues = self.ready.iter_mut();
            let place = queues.find_map(|it| Some((it.iter().position(|it| it.1 == peer)?, it)));
            if let Some((at, queue)) = place {
                queue.remove(at);
                self.sent_in_burst = 0;
                self.enqueue(peer);
            }
        }
        count as u32
    }

    /// A feed's next piece: what was lost, then what was asked for, then its log. If there is none
    /// the feed goes idle.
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
        feed.is_scheduled = false;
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
