//! Picks the next piece of the current burst.

use std::time::Duration;

use super::budget::piece_bytes;
use super::{Burst, Seeder};
use crate::cx::Cx;
use crate::overlay::Contacts;
use crate::peers::Peers;
use crate::transfers::env::Env;
use crate::transfers::feeds::Pick;
use crate::wire::{Hop, PieceId};
use crate::{Purpose, Time};

/// If no entry is ready, the seeder looks again after this long, which is under half of its queue.
const RETRY: Duration = Duration::from_millis(5);

impl Seeder {
    /// When there may next be a piece to send.
    pub fn deadline(&self) -> Time {
        if self.has_work() { self.blocked_until } else { Time::NEVER }
    }

    /// The next piece to send.
    pub fn next(&mut self, cx: &mut Cx, env: &Env) -> Option<Pick> {
        let now = cx.now;
        if now < self.deadline() {
            return None;
        }
        let links = &env.peers.links;
        while let Some((peer, group)) = self.owed_proofs.pop_front() {
            if links.is_live(peer) {
                return Some(Pick {
                    peer,
                    id: PieceId::Proof(group),
                    hop: Hop::Seed,
                    purpose: Purpose::Resend,
                });
            }
        }
        if self.is_at_limit() {
            return None;
        }
        self.budget.note_carried(env.peers.capacity.uplink_load());
        self.budget.expect_stalls(env.peers.capacity.expected_stall(now));
        let contacts = env.overlays.of(&self.epoch).contacts();
        let need = if self.is_lifted { self.layout.k() } else { self.needed.min(self.layout.k()) };
        self.blocked_until = self.budget.ready_at(now, need, || {
            self.deliveries.update(contacts, env.peers);
            self.entries.fates(links, &self.deliveries)
        });
        if let Some(at) = self.budget.renewed_at() {
            self.entries.excuse_losses(at);
        }
        if now < self.blocked_until {
            if self.budget.waits_for_news() {
                self.deliveries.probe(cx, contacts, links);
            }
            if env.peers.capacity.is_fast_and_local() {
                self.blocked_until = self.blocked_until.min(self.budget.hasten_review(now));
            }
            return None;
        }
        let unfinished = self.burst.take().filter(|burst| {
            burst.chunks_left > 0
                && !self.lanes[burst.lane].is_empty()
                && self.is_usable(burst.entry, env.peers)
        });
        let Some(mut burst) = unfinished.or_else(|| self.choose(now, contacts, env.peers)) else {
            self.blocked_until = now + RETRY;
            return None;
        };
        let pick = self.take(now, &mut burst, contacts, env.peers);
        self.burst = Some(burst);
        self.last_seed_at = now;
        Some(pick)
    }

    /// The next piece of a burst.
    fn take(&mut self, now: Time, burst: &mut Burst, contacts: &Contacts, peers: &Peers) -> Pick {
        let peer = burst.entry;
        let Self { lanes, entries, layout, .. } = self;
        // A chunk that the entry has would count towards its k all the same, and leave it short for good.
        let is_new = |index| !entries.has_had(peer, index);
        // Beyond the allowance few pieces go, and one that needs its proof costs two.
        let has_proof = |index: u16| entries.has_proof(peer, layout.group_of(index.into()));
        let is_cheap = |id| matches!(id, PieceId::Chunk(it) if is_new(it) && has_proof(it));
        if !(self.budget.is_spent() && lanes[burst.lane].bring_forward(is_cheap)) {
            lanes[burst.lane].bring_forward(|id| !matches!(id, PieceId::Chunk(it) if !is_new(it)));
        }
        let lane = &self.lanes[burst.lane];
        let purpose = if lane.lost.is_empty() { Purpose::Seed } else { Purpose::Resend };
        let mut id = *lane.lost.front().or(lane.queue.front()).expect("a burst's lane has pieces");
        let group = self.group_of(id);
        if matches!(id, PieceId::Chunk(_))
            && !self.will_have_proof(now, burst, group, contacts, peers)
        {
            id = PieceId::Proof(group as u16);
        } else {
            let lane = &mut self.lanes[burst.lane];
            lane.lost.pop_front().or_else(|| lane.queue.pop_front());
        }
        self.give(now, burst, id, purpose);
        Pick { peer, id, hop: Hop::Seed, purpose }
    }

    /// Picks these chunks for the burst that has just given a new seed, as far as they are its next and the budget
    /// allows. Returns how many that is.
    pub fn extend_burst(&mut self, now: Time, wanted: impl Iterator<Item = u16>) -> u32 {
        let Some(mut burst) = self.burst else { return 0 };
        let mut count = 0;
        for index in wanted {
            let id = PieceId::Chunk(index);
            let may_go = burst.chunks_left > 0
                && !self.is_at_limit()
                && self.budget.paced_at() <= now
                && !self.entries.has_had(burst.entry, index);
            if self.lanes[burst.lane].queue.pop_front_if(|next| may_go && *next == id).is_none() {
                break;
            }
            self.give(now, &mut burst, id, Purpose::Seed);
            count += 1;
        }
        self.burst = Some(burst);
        count
    }

    /// Notes that a piece of a burst goes to its entry.
    fn give(&mut self, now: Time, burst: &mut Burst, id: PieceId, purpose: Purpose) {
        let peer = burst.entry;
        let due_at = self.deliveries.on_seed(now, piece_bytes(self.layout, id), burst.way);
        self.budget.spend(now, id, due_at);
        match id {
            PieceId::Proof(group) => self.entries.give_proof(peer, group),
            PieceId::Chunk(index) => {
                self.entries.give_chunk(now, peer, index);
                let lane = &mut self.lanes[burst.lane];
                lane.sent += 1;
                lane.spent += 1;
                burst.chunks_left -= 1;
                let ends_group = matches!(lane.queue.front(), Some(PieceId::Proof(_)));
                if self.is_by_group && ends_group && purpose == Purpose::Seed {
                    burst.chunks_left = 0;
                }
            }
        }
    }

    /// Whether an entry has a group's proof, or can count on a lane-mate for it.
    pub(super) fn will_have_proof(
        &self,
        now: Time,
        burst: &Burst,
        group: u32,
        contacts: &Contacts,
        peers: &Peers,
    ) -> bool {
        let doubt_ms = |peer| self.doubt_ms(now, peer, burst.lane, contacts);
        let will_copy = |mate| {
            self.entries.has_proof(mate, group)
                && doubt_ms(mate) < doubt_ms(burst.entry) + self.tuning.proof_doubt_ms
        };
        self.entries.has_proof(burst.entry, group)
            || self.monitors.holds_any(burst.entry, self.layout.chunks_of(group))
            || contacts.live(burst.lane, &peers.links).any(will_copy)
    }
}
