//! How a block is asked for once it is overdue, and the usual way has starved it.
//!
//! The usual way asks for each chunk once, and so waits for whoever has been asked. Liars can take turns
//! at being waited for. Here nobody is: holders are tried side by side, ever more of them, and each is
//! asked for an equal part, or as much as it has lately delivered. So a claim, a short round trip or a new link wins
//! nothing, and a holder takes up the window only by sending. The price is some chunks that come twice.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;

use super::{Fetcher, MIN_BATCH, Window, peer_is_proposer};
use crate::cx::Cx;
use crate::holders::HolderLookup;
use crate::repair::Repair;
use crate::signal::Goal;
use crate::transfers::env::Env;
use crate::transfers::scheduler::DEADLINE;
use crate::transfers::verified::Verified;
use crate::{IndexSet, PeerId, Time};

/// A fetch is starved if this long brings neither one part in so many of the block, nor half of its window.
const CHECK: Duration = Duration::from_millis(600);
const LEAST_PART: u32 = 8;
/// So many times more holders are on trial after each such check: a third of 1,000 after the fourth.
const TRIALS_GAIN: usize = 4;
/// What a holder has delivered counts for about this long, and it may owe so many times that.
const MEMORY_S: f64 = 0.4;
const GAIN: f64 = 2.0;
/// Giving way to a fetch that can finish puts off this one's checks by a live block's deadline at most, and a check
/// begun anew. It may do that again after so many checks, which are enough to try every holder.
const MAX_PUT_OFF: Duration = DEADLINE.saturating_add(CHECK);
const ROUND_OF_CHECKS: u32 = 4;

/// What is kept of a fetch that is overdue. Each map has one entry for each validator at most.
pub(super) struct Rescue {
    pub since: Time,
    /// When the next check is due, and the count of chunks at the last.
    check_at: Time,
    checked_count: u32,
    /// Whether the last check found it starved.
    is_starved: bool,
    /// How many holders may be on trial at once. It is zero until the fetch has been starved.
    trials: usize,
    /// The new chunks that each holder has lately delivered.
    delivered: BTreeMap<PeerId, f64>,
    aged_at: Time,
    /// When each was last tried. This outlasts its link.
    tried: BTreeMap<PeerId, Time>,
    /// Whether it is giving way to another fetch, and how far that has put off this round of checks.
    is_giving_way: bool,
    put_off: Duration,
    checks: u32,
}

impl Rescue {
    pub fn new(now: Time, held: &Verified) -> Self {
        Self {
            since: now,
            check_at: now + CHECK,
            checked_count: held.count(),
            is_starved: false,
            trials: 0,
            delivered: BTreeMap::new(),
            aged_at: now,
            tried: BTreeMap::new(),
            is_giving_way: false,
            put_off: Duration::ZERO,
            checks: 0,
        }
    }

    pub fn has_begun(&self) -> bool {
        self.trials > 0
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    pub fn is_giving_way(&self) -> bool {
        self.is_giving_way
    }

    /// The fetches that pass it may be decoys, so this one waits only so long.
    pub fn give_way(&mut self, now: Time, is_asked_to: bool) {
        self.is_giving_way = is_asked_to && self.put_off < MAX_PUT_OFF;
        if self.is_giving_way {
            self.put_off += now + CHECK - self.check_at;
            self.check_at = now + CHECK;
        }
    }

    pub fn on_chunk(&mut self, peer: PeerId) {
        *self.delivered.entry(peer).or_default() += 1.0;
    }

    /// How many chunks a holder has earned the right to owe.
    pub fn credit(&self, peer: PeerId) -> u32 {
        self.delivered.get(&peer).map_or(0, |chunks| (GAIN * chunks) as u32)
    }

    pub fn credits(&self) -> impl Iterator<Item = (PeerId, u32)> {
        self.delivered.keys().map(|&peer| (peer, self.credit(peer)))
    }

    /// Only the time counts in which the fetch `is_asking`, or could ask. One that waits for its turn is not starved, and
    /// its rescue would bring chunks twice over a link that is full.
    pub fn review(&mut self, now: Time, held: &Verified, window: &Window, is_asking: bool) {
        let elapsed = now - std::mem::replace(&mut self.aged_at, now);
        let kept = MEMORY_S / (MEMORY_S + elapsed.as_secs_f64());
        self.delivered.values_mut().for_each(|chunks| *chunks *= kept);
        if !is_asking && window.bytes < held.layout().chunk_bytes() {
            self.check_at = (self.check_at + elapsed).min(now + CHECK);
        } else if now >= self.check_at {
            self.check_at = now + CHECK;
            self.checks += 1;
            if self.checks.is_multiple_of(ROUND_OF_CHECKS) {
                self.put_off = Duration::ZERO;
            }
            let layout = held.layout();
            let gained = held.count() - std::mem::replace(&mut self.checked_count, held.count());
            let room = (window.bytes / layout.chunk_bytes()) as u32;
            self.is_starved = gained < layout.k().div_ceil(LEAST_PART).min(room.div_ceil(2));
            if self.is_starved {
                self.trials = self.trials.max(1).saturating_mul(TRIALS_GAIN);
            } else {
                self.trials = self.trials.min(TRIALS_GAIN);
            }
        }
    }
}

impl Fetcher {
    /// Asks those that deliver for more, and gives what they leave of the window to trials.
    pub(super) fn ask_side_by_side(
        &mut self,
        cx: &mut Cx,
        lookup: &HolderLookup,
        held: &Verified,
        window: &mut Window,
        env: &Env,
    ) {
        let Some(mut rescue) = self.rescue.take() else { return };
        let layout = held.layout();
        let open = match &self.goal {
            Goal::Block => IndexSet::from(0..layout.n()).difference(held.chunks()),
            Goal::Chunks(chunks) => chunks.difference(held.chunks()),
        };
        let is_of_use = |&(peer, claim): &(PeerId, &IndexSet)| {
            env.peers.links.is_live(peer)
                && !self.sparing.spares(peer)
                && claim.first_common(&open).is_some()
        };
        let mut claims = Vec::from_iter(lookup.claims().filter(is_of_use));
        claims.shuffle(&mut cx.rng);
        claims.sort_by_cached_key(|&(peer, _)| {
            let turn = (rescue.tried.get(&peer).copied(), peer_is_proposer(peer, &self.label, env));
            (std::cmp::Reverse(rescue.credit(peer)), turn)
        });
        // What others have too is not asked of a whole holder, which may be the only one.
        let mut common = IndexSet::EMPTY;
        for (_, claim) in claims.iter().filter(|(_, claim)| claim.len() < layout.k()) {
            common.add_all(claim);
        }
        let mut asked = IndexSet::EMPTY;
        self.requests.values().for_each(|request| asked.add_all(&request.chunks));
        let is_on_trial = |&(&peer, request): &(&PeerId, &super::Request)| {
            rescue.credit(peer) == 0 && cx.now - request.asked_at < CHECK
        };
        let on_trial = self.requests.iter().filter(is_on_trial).count();
        let mut trials = rescue.trials.saturating_sub(on_trial);
        let mut room = (window.bytes / layout.chunk_bytes()) as u32;
        let (deficit, duty) =
            (self.deficit(held), env.peers.members.duty(self.label.slot(), layout));
        // Where holders are few or far, earning the window would take many round trips.
        let most = cx.repair.room(cx.now, Repair::Request).unwrap_or(usize::MAX);
        let equal_part = room.min(deficit) / claims.len().min(most).max(1) as u32;
        for (peer, claim) in claims {
            let owed = self.requests.get(&peer).map_or(0, |request| request.chunks.len());
            let credit = rescue.credit(peer).min(room);
            if room == 0 || !self.may_request(cx) || (credit == 0 && trials == 0) {
                continue;
            }
            // An honest holder drops a request in silence, when a quota is spent or a table is full.
            if let Some(request) = self.requests.get(&peer).filter(|_| credit == 0) {
                let tried_at = rescue.tried.entry(peer).or_default();
                if cx.now - request.asked_at.max(*tried_at) >= CHECK + cx.repair.patience() {
                    *tried_at = cx.now;
                    self.send_request(cx, peer, request.chunks.clone(), held);
                }
                continue;
            }
            let batch = credit.max(equal_part).max(MIN_BATCH).min(deficit);
            let mut chunks = IndexSet::EMPTY;
            if owed <= batch / 2 {
                let mut offer = claim.intersection(&open);
                chunks = self.choose(offer.difference(&asked), &duty, &common, batch - owed);
                if let Some(request) = self.requests.get(&peer) {
                    offer = offer.difference(&request.chunks);
                }
                // What a holder that delivers has just been asked for is on its way, but for the last.
                for request in
                    self.requests.values().filter(|r| r.is_trusted && deficit > MIN_BATCH)
                {
                    offer = offer.difference(&request.chunks);
                }
                let more = batch - owed - chunks.len();
                chunks.add_all(&self.choose(offer.intersection(&asked), &duty, &common, more));
                asked.add_all(&chunks);
            }
            room -= credit.min(owed + chunks.len());
            if credit == 0 && !chunks.is_empty() {
                trials -= 1;
                rescue.tried.insert(peer, cx.now);
            }
            self.request(cx, (peer, credit >= MIN_BATCH), chunks, held, window, env);
        }
        window.bytes = room as usize * layout.chunk_bytes();
        self.rescue = Some(rescue);
    }
}
