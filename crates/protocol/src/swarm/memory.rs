//! Which blocks are in memory, and for how long.
//!
//! A live block always gets room. Old ones, whether a peer or a client asks for them, share a part
//! of it and take turns. A block leaves when it is idle, and its record when its slot is pruned.
//! A verdict that custody has not taken, because the disk is full or has failed, stays until its
//! room is needed: the other lanes may lose their chunks, or never have taken them.

use std::time::Duration;

use super::transfer::{Phase, Transfer, Urgency};
use super::{FLOWING, Swarm, ledger, overlay_of};
use crate::{BlockId, Dropped, Output};

/// The most blocks in memory, and their bytes as a multiple of the largest allowed block.
const MAX_TRANSFERS: usize = 32;
const MAX_BLOCKS_OF_MEMORY: u64 = 6;
/// Old blocks may fill only one part in this many of either.
const OLD_PART: u64 = 2;
/// A live block stays in memory for at least this long, for stragglers.
pub(super) const LIVE_FOR: Duration = Duration::from_secs(4);
/// While others wait for its room, an old block is served, or left to stall, for this long.
const OLD_TURN: Duration = Duration::from_secs(4);
/// A block that nobody has wanted for this long leaves memory.
pub(super) const IDLE: Duration = Duration::from_millis(1500);
/// A live block that has still not come is given up after this long, unless a client waits.
pub(super) const GIVE_UP: Duration = Duration::from_secs(15);

impl Swarm {
    /// The position of a block's transfer, which is opened if there is room or room can be made.
    pub(super) fn open_transfer(&mut self, id: BlockId, urgency: Urgency) -> Option<usize> {
        if let Some(at) = self.transfers.iter().position(|transfer| transfer.id() == id) {
            return Some(at);
        }
        if !self.make_room(urgency) {
            return None;
        }
        let overlay = overlay_of(&self.overlays, id.slot)?;
        let mut transfer = Transfer::new(self.peers.now, self.catalog.get(id)?, overlay);
        if transfer.proposer == self.me
            && let Some(published_by) =
                self.catch_up.last_chance_before_start(id.slot, &self.config)
        {
            transfer.withheld_until = published_by + ledger::WINDOW;
        }
        self.transfers.push(transfer);
        self.wake();
        Some(self.transfers.len() - 1)
    }

    /// Closes the least useful transfers until there is room for more. A live block always gets it;
    /// an old one never at the cost of a live one, or of one that has not had its turn.
    pub(super) fn make_room(&mut self, urgency: Urgency) -> bool {
        let part = if urgency == Urgency::Old { OLD_PART } else { 1 };
        loop {
            let counted = || self.transfers.iter().filter(|t| t.urgency >= urgency);
            let bytes: u64 = counted().map(Transfer::bytes).sum();
            if counted().count() < MAX_TRANSFERS / part as usize
                && bytes < (self.config.max_block_bytes * MAX_BLOCKS_OF_MEMORY).max(1 << 24) / part
            {
                return true;
            }
            let spare = self.transfers.iter().enumerate();
            let spare = spare.filter(|(_, t)| urgency != Urgency::Old || self.has_had_its_turn(t));
            let worth = |t: &Transfer| (t.urgency == Urgency::Live, t.is_awaited(), t.used_at);
            let Some((at, _)) = spare.min_by_key(|(_, transfer)| worth(transfer)) else {
                return false;
            };
            if self.transfers[at].phase == Phase::Gathering {
                self.peers.count_drop(Dropped::Transfer);
            }
            self.close_transfer(at);
        }
    }

    /// Whether an old block must make way for another. Being in use is no excuse for ever, or a leech
    /// could keep all the room, and so could headers whose chunks never come.
    fn has_had_its_turn(&self, transfer: &Transfer) -> bool {
        let now = self.peers.now;
        let (age, idle) = (now - transfer.opened_at, now - transfer.used_at);
        let is_over = match transfer.phase {
            Phase::Serving | Phase::Settled => idle > FLOWING || age > OLD_TURN,
            Phase::Gathering => {
                idle > OLD_TURN || (age > GIVE_UP && !self.catch_up.is_fetching(transfer.id().root))
            }
            Phase::Rebuilding => false,
        };
        transfer.urgency == Urgency::Old && !transfer.is_reading && is_over
    }

    fn close_transfer(&mut self, at: usize) {
        let mut transfer = self.transfers.remove(at);
        transfer.stop_senders(None, &mut self.peers);
        if let Some(record) = self.catalog.get_mut(transfer.id()) {
            record.sent_bytes = transfer.sent_bytes;
        }
    }

    /// Closes the transfers that nobody uses, and counts as old those whose time is over.
    pub(super) fn close_idle_transfers(&mut self) {
        let now = self.peers.now;
        for at in (0..self.transfers.len()).rev() {
            let transfer = &mut self.transfers[at];
            let age = now - transfer.opened_at;
            let stay = match &transfer.publication {
                Some(own) if own.certificate().is_none() => GIVE_UP * 2,
                Some(own) if own.ledger.in_first_window(now) => GIVE_UP,
                _ if transfer.urgency == Urgency::Old => Duration::ZERO,
                _ => LIVE_FOR,
            };
            if age < stay || transfer.is_awaited() {
                continue;
            }
            // Whoever still wants it is catching up, and must not hold up newer blocks.
            if transfer.urgency != Urgency::Old && age > self.config.slot_duration.max(stay) {
                transfer.urgency = Urgency::Old;
            }
            let is_saved = self.catalog.get(transfer.id()).is_none_or(|record| record.is_whole());
            let may_be_last_copy = transfer.phase == Phase::Settled && !is_saved;
            if now - transfer.used_at > IDLE && !may_be_last_copy {
                self.close_transfer(at);
            }
        }
    }

    /// Forgets the slots that may be deleted, and the epochs that have no other.
    pub(super) fn prune(&mut self) {
        while let Some(at) = self.transfers.iter().position(|t| t.header.slot < self.oldest_slot())
        {
            self.close_transfer(at);
        }
        let oldest = self.expire();
        let aliases = self.catalog.prune(oldest);
        if !aliases.is_empty() {
            self.peers.forget_aliases(&aliases);
        }
        while self.overlays.get(1).is_some_and(|next| next.epoch().first_slot() <= oldest) {
            self.overlays.remove(0);
        }
        if oldest > 0 {
            self.peers.outputs.push_back(Output::Prune(oldest));
        }
    }
}
