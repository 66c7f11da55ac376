//! Making good what was missed: slots never heard of, blocks that clients ask for, and custody.
//!
//! None of this is a special mode. Every node compares its list of slots with a random peer's now
//! and then, and looks for gaps in its custody; a node that was away simply finds more to do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use swell_codec::Root;

use super::catalog::Outcome;
use super::ledger::WINDOW;
use super::repair::Repair;
use super::transfer::{Phase, Transfer, Urgency};
use super::{Swarm, overlay_of};
use crate::wire::Message;
use crate::{Answer, BlockId, Config, Dropped, Event, Output, PeerId, Slot, Time};

/// How often the list of slots is compared with a peer's.
const SYNC_GAP: Duration = Duration::from_millis(1500);
/// A starting node trusts its list once this many peers that know of blocks have answered, since one
/// may be lying...
const FIRST_SYNCS: usize = 3;
/// ...or this many of any kind, since those that tell of nothing may have lost their disks too...
const FIRST_SYNCS_OF_ANY: usize = 16;
/// ...or makes do with fewer after this long. With none it signs nothing; nobody would hear it.
const FIRST_SYNC_PATIENCE: Duration = Duration::from_secs(3);
/// For this long after the start, a chain may still be telling the node of slots that are long over.
const YOUTH: Duration = Duration::from_secs(30);
/// The most roots that clients may wait for at once.
const MAX_FETCHES: usize = 1024;
/// A root with no known header is asked of this many peers, this often.
const SEARCH_PEERS: usize = 8;
const SEARCH_GAP: Duration = Duration::from_millis(500);
/// This many strangers are dialled for it each time, once no link has known of it for this long.
const SEARCH_DIALS: usize = 4;
const SEARCH_DIALS_AFTER: Duration = Duration::from_secs(2);
/// The most such roots that are asked for in one round.
const SEARCHES_PER_ROUND: usize = 8;
/// A client that gave up usually asks again, so its fetch goes on for this long.
const FETCH_LINGER: Duration = Duration::from_secs(2);
/// How many old blocks are gathered at once.
const MAX_OLD_GATHERS: usize = 3;
/// One that has gained nothing for this long does not count.
const GATHER_STALL: Duration = Duration::from_secs(1);
/// A block is getting nowhere after this many rounds of queries that found too little.
const STUCK_ROUNDS: u32 = 3;
/// Restoring a block's custody is tried again after this long, and twice as long each time.
const RESTORE_RETRY: Duration = Duration::from_secs(10);

pub(super) struct CatchUp {
    started: Moment,
    /// The peers that were asked for their slots at the start, and those that have answered.
    asked: BTreeSet<PeerId>,
    answered: BTreeSet<PeerId>,
    /// How many of those had told us of a block.
    informed: usize,
    synced: bool,
    /// When that asking began.
    asked_since: Moment,
    sync_at: Time,
    fetches: BTreeMap<Root, Fetch>,
}

/// A time, and the slot that was current at it.
#[derive(Clone, Copy)]
struct Moment {
    at: Time,
    slot: Slot,
}

struct Fetch {
    /// When it was asked for, or last given its turn.
    since: Time,
    until: Time,
    search_at: Time,
}

impl CatchUp {
    pub fn new(now: Time, slot: Slot) -> Self {
        let (asked, answered, fetches) = Default::default();
        let started = Moment { at: now, slot };
        Self {
            started,
            asked,
            answered,
            informed: 0,
            synced: false,
            asked_since: started,
            sync_at: now,
            fetches,
        }
    }

    pub fn is_synced(&self) -> bool {
        self.synced
    }

    /// Peers' headers are taken only up to the current slot, and an earlier life of this node may have
    /// signed any slot that had begun. So if the slot leaps, or races ahead just after the start, the
    /// peers must be asked again before anything is signed. Says whether they will be.
    pub fn slot_changed(&mut self, now: Time, from: Slot, to: Slot, config: &Config) -> bool {
        let Moment { at: since, slot: asked_in } = self.asked_since;
        let due = 2.0 * (now - since).div_duration_f64(config.slot_duration) + 1.0;
        let racing = now - self.started.at < YOUTH && to.saturating_sub(asked_in) as f64 > due;
        let again = racing || to.abs_diff(from) >= config.leeway();
        if again {
            (self.asked, self.answered, self.informed, self.synced) = Default::default();
            self.asked_since = Moment { at: now, slot: to };
        }
        again
    }

    /// The latest time at which an earlier life of this node could have published in `slot`.
    pub fn last_chance_before_start(&self, slot: Slot, config: &Config) -> Option<Time> {
        let Moment { at, slot: started_in } = self.started;
        let slots_ago = started_in.saturating_sub(slot.saturating_add(config.leeway()));
        let ago = config.slot_duration.checked_mul(slots_ago.try_into().ok()?)?;
        (slot <= started_in.saturating_add(config.leeway()) && ago < WINDOW).then(|| at.before(ago))
    }

    /// A question that was put on an earlier connection went with it, and must be put again.
    pub fn relinked(&mut self, peer: PeerId) {
        if !self.answered.contains(&peer) {
            self.asked.remove(&peer);
        }
    }

    pub fn on_synced(&mut self, peer: PeerId, knows_of_blocks: bool) {
        if self.asked.contains(&peer) && self.answered.insert(peer) {
            self.informed += usize::from(knows_of_blocks);
            self.synced |=
                self.informed >= FIRST_SYNCS || self.answered.len() >= FIRST_SYNCS_OF_ANY;
        }
    }

    pub fn is_fetching(&self, root: Root) -> bool {
        self.fetches.contains_key(&root)
    }

    pub fn answered(&mut self, root: Root) {
        self.fetches.remove(&root);
    }
}

impl Swarm {
    pub(super) fn fetch(&mut self, root: Root, until: Time) {
        let now = self.peers.now;
        let mut in_memory = self.transfers.iter().filter(|transfer| transfer.id().root == root);
        let condemned = (self.catalog.with_root(root))
            .any(|record| record.outcome == Some(Outcome::Invalid) && !record.is_whole());
        let answer = in_memory.find_map(|transfer| transfer.stock.answer());
        if let Some(answer) = answer.or(condemned.then_some(Answer::Invalid(None))) {
            return self.peers.outputs.push_back(Output::Answer(root, answer));
        }
        let fetches = &mut self.catch_up.fetches;
        if fetches.len() >= MAX_FETCHES && !fetches.contains_key(&root) {
            return self.peers.count_drop(Dropped::Fetch);
        }
        let fetch = fetches.entry(root).or_insert(Fetch { since: now, until, search_at: now });
        fetch.until = fetch.until.max(until + FETCH_LINGER);
        self.tick_at = now;
    }

    /// Starts on the roots that clients wait for, oldest request first.
    pub(super) fn pursue_fetches(&mut self) {
        let now = self.peers.now;
        self.catch_up.fetches.retain(|_, fetch| now < fetch.until);
        let mut roots: Vec<_> =
            self.catch_up.fetches.iter().map(|(root, f)| (f.since, *root)).collect();
        roots.sort_unstable();
        for (_, root) in roots {
            let under_way = self.transfers.iter().any(|transfer| {
                let for_custody = transfer.repair.as_ref().is_some_and(|r| r.is_for_custody());
                transfer.id().root == root && transfer.phase != Phase::Serving && !for_custody
            });
            // Of the slots that carried these bytes, the one whose chunks are nearest to hand.
            let records = self.catalog.with_root(root).take(8);
            let Some(record) =
                records.min_by_key(|r| (!r.is_whole(), r.outcome.is_none(), r.custody.is_empty()))
            else {
                continue;
            };
            let id = record.header.id();
            if under_way || !(record.is_whole() || self.has_room_to_fetch()) {
                continue;
            }
            let Some(at) = self.open_transfer(id, Urgency::Old) else { continue };
            // If it stalls and loses its room, the others get theirs before it does again.
            self.catch_up.fetches.entry(root).and_modify(|fetch| fetch.since = now);
            let Some(record) = self.catalog.get(id) else { continue };
            let transfer = &mut self.transfers[at];
            transfer.read(record, &mut self.peers);
            transfer.start_repair(None, &mut self.peers);
        }
    }

    /// A peer holds chunks of `id`. If a client waits for that root, and gathering it under another
    /// slot is getting nowhere, this one is gathered too.
    pub(super) fn try_other_slot(&mut self, id: BlockId) {
        let is_stuck = |other: &Transfer| {
            let rounds = other.repair.as_ref().map_or(0, Repair::rounds);
            other.id().root == id.root && other.id() != id && rounds >= STUCK_ROUNDS
        };
        if self.catch_up.is_fetching(id.root)
            && self.transfers.iter().any(is_stuck)
            && self.catalog.get(id).is_some()
            && let Some(at) = self.open_transfer(id, Urgency::Old)
        {
            self.transfers[at].start_repair(None, &mut self.peers);
        }
    }

    /// Only blocks that clients wait for count: the others may be a liar's, dripping in for ever.
    fn has_room_to_fetch(&self) -> bool {
        let wanted = self.moving_old().filter(|t| self.catch_up.is_fetching(t.id().root));
        wanted.count() < MAX_OLD_GATHERS
    }

    fn has_room_to_gather(&self) -> bool {
        self.moving_old().count() < MAX_OLD_GATHERS
    }

    fn moving_old(&self) -> impl Iterator<Item = &Transfer> {
        self.transfers.iter().filter(|transfer| {
            transfer.urgency == Urgency::Old
                && matches!(transfer.phase, Phase::Gathering | Phase::Rebuilding)
                && self.peers.now - transfer.gained_at < GATHER_STALL
        })
    }

    /// A live block that has been left behind by later ones is caught up on like any old block.
    /// Otherwise a node that lags shares its downlink among ever more blocks, and finishes none.
    pub(super) fn demote_overtaken(&mut self) {
        let live = self.transfers.iter().filter(|transfer| transfer.urgency != Urgency::Old);
        let newest = live.map(|transfer| transfer.header.slot).max().unwrap_or(0);
        let first_live = newest.min(self.slot).saturating_sub(self.config.leeway());
        for transfer in &mut self.transfers {
            if transfer.urgency != Urgency::Old
                && transfer.phase == Phase::Gathering
                && transfer.header.slot < first_live
                && let Some(record) = self.catalog.get_mut(transfer.id())
            {
                transfer.stop_gathering(&mut self.peers);
                transfer.urgency = Urgency::Old;
                transfer.start_repair(None, &mut self.peers);
                if !std::mem::replace(&mut record.reported_missing, true) {
                    self.peers.report(Event::Missing(transfer.id()));
                }
            }
        }
    }

    /// The old blocks that must wait for others to finish. Those that clients want go first, and
    /// beside a live block only one goes at a time.
    pub(super) fn queued_gathers(&self) -> Vec<BlockId> {
        let mut moving: Vec<_> = self.moving_old().collect();
        moving.sort_by_key(|t| (!self.catch_up.is_fetching(t.id().root), t.opened_at));
        let at_once = if self.block_flowing() { 1 } else { MAX_OLD_GATHERS };
        moving.into_iter().skip(at_once).map(Transfer::id).collect()
    }

    /// One round of looking for what is missing.
    pub(super) fn catch_up(&mut self, quiet: bool) {
        self.sync(quiet);
        if quiet {
            self.search();
            self.pursue_fetches();
            self.restore_custody();
        }
    }

    fn sync(&mut self, quiet: bool) {
        let (now, first) = (self.peers.now, self.oldest_slot());
        let others = self.overlays.last().map_or(0, |o| o.epoch().roster().validators().len() - 1);
        let state = &mut self.catch_up;
        let is_all_there_is =
            now - state.asked_since.at > FIRST_SYNC_PATIENCE && !state.answered.is_empty();
        state.synced |= state.answered.len() >= others || is_all_there_is;
        let count = match state.synced {
            false if state.answered.len() > state.informed => {
                FIRST_SYNCS_OF_ANY - state.answered.len()
            }
            false => FIRST_SYNCS - state.informed,
            true => usize::from(quiet && now >= state.sync_at),
        };
        let unasked = self.peers.live().filter(|peer| state.synced || !state.asked.contains(peer));
        let unasked: Vec<_> = unasked.collect();
        for peer in unasked.into_iter().choose_multiple(&mut self.peers.rng, count) {
            if !state.synced {
                state.asked.insert(peer);
            }
            state.sync_at = now + SYNC_GAP;
            let slots = self.catalog.in_slots(first..=first.saturating_add(255));
            let known = slots.map(|record| (record.header.slot - first) as u32).collect();
            self.peers.send(peer, Message::Sync { first, known });
        }
    }

    /// Asks around for the headers of roots that clients want and we have never heard of.
    fn search(&mut self) {
        let now = self.peers.now;
        let unknown = self.catch_up.fetches.iter_mut().filter(|(root, fetch)| {
            now >= fetch.search_at && self.catalog.with_root(**root).next().is_none()
        });
        let mut unknown: Vec<_> = unknown.collect();
        if unknown.iter().any(|(_, fetch)| now - fetch.since > SEARCH_DIALS_AFTER)
            // It may be known only to validators that have left.
            && let Some(overlay) = self.overlays.iter().choose(&mut self.peers.rng)
        {
            let (lanes, contacts) = (overlay.epoch().lanes(), &overlay.contacts);
            let everyone = (0..lanes.count()).flat_map(|lane| lanes.members(lane));
            let strangers: Vec<_> =
                everyone.filter(|&&p| contacts.can_try(p, &self.peers)).collect();
            for &peer in strangers.into_iter().choose_multiple(&mut self.peers.rng, SEARCH_DIALS) {
                self.peers.need(peer);
            }
        }
        unknown.sort_by_key(|(_, fetch)| fetch.search_at);
        for (&root, fetch) in unknown.into_iter().take(SEARCHES_PER_ROUND) {
            fetch.search_at = now + SEARCH_GAP;
            let live: Vec<_> = self.peers.live().collect();
            for peer in live.into_iter().choose_multiple(&mut self.peers.rng, SEARCH_PEERS) {
                self.peers.send(peer, Message::Query(root));
            }
        }
    }

    /// Fetches this node's lane of the retained blocks for which it is not all on disk, newest first.
    fn restore_custody(&mut self) {
        let now = self.peers.now;
        while self.has_room_to_gather() && self.peers.live().next().is_some() {
            let incomplete = self.catalog.iter_mut().rev().find_map(|record| {
                let id = record.header.id();
                if now < record.restore_at
                    || record.outcome == Some(Outcome::Invalid)
                    || self.transfers.iter().any(|t| t.id() == id && t.phase != Phase::Serving)
                {
                    return None;
                }
                record.restore_at = now + RESTORE_RETRY * (1 << record.restore_tries.min(8));
                let overlay = overlay_of(&self.overlays, id.slot)?;
                let lane = overlay.contacts.my_lane()?;
                let duty = overlay.epoch().lanes().custody(lane, record.header.commitment.layout());
                let missing = duty.without(&record.custody);
                record.restore_tries =
                    if missing.is_empty() { 0 } else { record.restore_tries + 1 };
                (!missing.is_empty()).then_some((id, missing))
            });
            let Some((id, missing)) = incomplete else { return };
            let Some(at) = self.open_transfer(id, Urgency::Old) else { return };
            // The next receipt will cover what is on disk already, so that is read back first.
            if let Some(record) = self.catalog.get(id) {
                self.transfers[at].read(record, &mut self.peers);
            }
            self.transfers[at].start_repair(Some(missing), &mut self.peers);
        }
    }
}
