//! The proposer's account of its upload, which promise 4 caps at 1.2 x (n/k) x the block.
//!
//! As the cap nears, things stop in order of how little they matter: pieces for askers, seeds,
//! handshakes in either direction, and at last control packets. A proposer that restarts has lost
//! its account, and rejoins on what its earlier life is likely to have left.

use std::time::Duration;

use super::Swarm;
use crate::{Header, Purpose, Time};

/// The cap applies to the wire bytes of this long a time from the start of publishing.
pub(super) const WINDOW: Duration = Duration::from_millis(6200);
/// 1.2 x n/k.
const CAP_IN_BLOCKS: f64 = 2.4;
/// What it takes to send every piece once.
const SEEDS_IN_BLOCKS: f64 = 2.2;
/// Fixed costs do not shrink with the block, so a block below the first size gets the second too.
const SMALL_BLOCK_BYTES: u64 = 2_000_000;
const FIXED_COSTS_BYTES: u64 = 256_000;
/// No more than this share of the allowance is spent...
const FIRST_SHARE: f64 = 0.56;
/// ...until witnesses have had this long to speak.
const WITNESS_TIME: Duration = Duration::from_millis(600);
/// What the queue in front of a link is taken to hold.
const LINK_QUEUE: Duration = Duration::from_millis(100);
/// Kept back for what must be sent whatever the ledger says, such as heartbeats, on each link.
const RESERVE_PER_LINK: u64 = 1500;
/// What a window's dials and reports of load can cost for each link, when many peers have died.
const HOUSEKEEPING_PER_LINK: u64 = 2000;
/// What a handshake costs when the other end does not answer.
const HANDSHAKE_BYTES: u64 = 6500;
/// Askers get none of this much of a small block's cap, and a proposer that restarts may use it.
const REJOINING_BYTES: u64 = FIXED_COSTS_BYTES / 2;
/// What carries no piece.
const OVERHEADS: [Purpose; 3] = [Purpose::Control, Purpose::Upkeep, Purpose::Transport];

pub(super) struct Ledger {
    allowance: u64,
    /// The rest of the cap, for control traffic alone.
    reserve: u64,
    /// Askers are served until this much is spent.
    for_askers: u64,
    /// Seeds may draw on the reserve until pieces have had this much.
    for_seeds: u64,
    /// What was taken off the account because it cannot have left this host.
    forgiven: u64,
    spent: u64,
    /// The part of that which went on the block's own pieces.
    on_pieces: u64,
    opened_at: Time,
    renew_at: Time,
}

impl Ledger {
    pub fn new(now: Time, block_bytes: u64, links: usize) -> Self {
        let extra = if block_bytes < SMALL_BLOCK_BYTES { FIXED_COSTS_BYTES } else { 0 };
        let cap = (block_bytes as f64 * CAP_IN_BLOCKS) as u64 + extra;
        let reserve = (RESERVE_PER_LINK * links as u64 + cap / 50).min(cap / 2);
        let ledger = Self::with_cap(now, cap, reserve);
        let for_askers = ledger.allowance.min(cap - extra.min(REJOINING_BYTES));
        let for_seeds = ((block_bytes as f64 * SEEDS_IN_BLOCKS) as u64).max(ledger.allowance / 2);
        Self { for_askers, for_seeds, ..ledger }
    }

    /// For a block that this node published before it started again, and has since `spent` so much.
    /// A hundredth of the cap is within the half of the reserve that the earlier life left.
    fn inherited(published_by: Time, block_bytes: u64, spent: u64) -> Self {
        let cap = (block_bytes as f64 * CAP_IN_BLOCKS) as u64 / 100 + REJOINING_BYTES;
        Self { spent, ..Self::with_cap(published_by, cap, cap / 2) }
    }

    fn with_cap(opened_at: Time, cap: u64, reserve: u64) -> Self {
        let (allowance, renew_at) = (cap - reserve, opened_at + WINDOW);
        let (for_askers, for_seeds, forgiven, spent, on_pieces) = Default::default();
        Self {
            allowance,
            reserve,
            for_askers,
            for_seeds,
            forgiven,
            spent,
            on_pieces,
            opened_at,
            renew_at,
        }
    }

    /// Everything that the node sends is charged, except what belongs to other blocks.
    pub fn charge(&mut self, purpose: Purpose, wire_bytes: usize) {
        self.spent += wire_bytes as u64;
        if !OVERHEADS.contains(&purpose) {
            self.on_pieces += wire_bytes as u64;
        }
    }

    /// The uplink carries only `capacity`, so much of what was charged never left this host. Twice
    /// what it can have carried stays on the account, since `capacity` is an estimate.
    pub fn correct(&mut self, now: Time, capacity: f64) {
        let open_for = now - self.renew_at.before(WINDOW) + LINK_QUEUE;
        let excess = self.spent.saturating_sub((2.0 * capacity * open_for.as_secs_f64()) as u64);
        (self.spent, self.forgiven) = (self.spent - excess, self.forgiven + excess);
    }

    /// A block that has still not got out when the window ends, after a partition say, gets a new
    /// allowance: a late block is better than a lost one.
    pub fn tick(&mut self, now: Time) {
        if now >= self.renew_at {
            (self.spent, self.on_pieces, self.forgiven) = (0, 0, 0);
            self.renew_at = now + WINDOW;
        }
    }

    pub fn is_spent(&self) -> bool {
        self.spent >= self.allowance
    }

    /// Seeds may draw on the reserve until they have had their due. A small block could otherwise be
    /// crowded out by its proposer's own handshakes and answers, or by the reserve for its many links.
    pub fn pays_for_seeds(&self) -> bool {
        !self.is_spent() || (self.on_pieces < self.for_seeds && !self.is_overdrawn())
    }

    /// Whether it would pay for pieces that peers ask for, which leeches do without end. They gain
    /// nothing by making the uplink seem slow.
    pub fn pays_for_askers(&self) -> bool {
        self.spent + self.forgiven < self.for_askers
    }

    /// When more may be spent. About half of the allowance, enough for k chunks, is kept until the
    /// witnesses have had time to speak, or a fast proposer could spend it all on liars.
    pub fn held_until(&self) -> Time {
        let held = self.spent as f64 > FIRST_SHARE * self.allowance as f64;
        if held { self.opened_at + WITNESS_TIME } else { Time::ZERO }
    }

    /// Whether so little is left that even acknowledgements must be rationed.
    pub fn is_tight(&self) -> bool {
        self.spent >= self.allowance / 4 * 3
    }

    /// When control packets may go again. Rations do not hold a small block's cap against dozens of
    /// chattering peers, so with half of the reserve gone too, even answers wait for the window to
    /// end. The other half is for the transport's own packets, which cannot be held back.
    pub fn mute_until(&self) -> Time {
        if self.is_overdrawn() { self.opened_at + WINDOW } else { Time::ZERO }
    }

    fn is_overdrawn(&self) -> bool {
        self.spent >= self.allowance + self.reserve / 2
    }

    /// Whether what is left would not pay for ordinary housekeeping on this many links. That is so
    /// for a small block in a large network, and dials and reports of load must then wait.
    pub fn forbids_housekeeping(&self, now: Time, links: usize) -> bool {
        let left = self.allowance.saturating_sub(self.spent);
        self.in_first_window(now) && left < HOUSEKEEPING_PER_LINK * links as u64
    }

    /// How many handshakes may be under way. Their cost is known only afterwards, when it is too late.
    fn affordable_handshakes(&self, now: Time) -> Option<usize> {
        let left = (self.allowance + self.reserve / 4).saturating_sub(self.spent);
        self.in_first_window(now).then_some((left / HANDSHAKE_BYTES) as usize)
    }

    pub fn in_first_window(&self, now: Time) -> bool {
        now - self.opened_at < WINDOW
    }
}

impl Swarm {
    /// The accounts of this node's own blocks.
    pub(super) fn ledgers(&self) -> impl Iterator<Item = &Ledger> {
        let own = self.transfers.iter().filter_map(|transfer| transfer.publication.as_ref());
        own.map(|own| &own.ledger).chain(&self.inherited)
    }

    /// Takes note of a header of this node's own, that it did not sign in this life.
    pub(super) fn inherit(&mut self, header: &Header) {
        if let Some(published_by) =
            self.catch_up.last_chance_before_start(header.slot, &self.config)
            && self.peers.now - published_by < WINDOW
            && self.inherited.as_ref().is_none_or(|other| other.opened_at < published_by)
        {
            let sent = &self.peers.counters.sent_bytes;
            let spent = OVERHEADS.iter().map(|&purpose| sent.get(purpose)).sum();
            let block_bytes = header.commitment.layout().block_bytes();
            self.inherited = Some(Ledger::inherited(published_by, block_bytes, spent));
        }
    }

    /// How many of its peers' handshakes the driver may have under way, if this node's upload is
    /// capped at present. Further ones must get no answer; the peers will try again.
    pub fn affordable_handshakes(&self) -> Option<usize> {
        self.ledgers().filter_map(|ledger| ledger.affordable_handshakes(self.peers.now)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn used_up_by(purpose: Purpose) -> Ledger {
        let mut ledger = Ledger::new(Time::ZERO, 3_000, 150);
        while !ledger.is_spent() {
            ledger.charge(purpose, 1500);
        }
        ledger
    }

    #[test]
    fn the_reserve_for_many_links_does_not_keep_a_piece_from_being_sent_once() {
        let mut ledger = Ledger::new(Time::ZERO, 236_000, 270);
        ledger.charge(Purpose::Seed, 2 * 236_000);
        assert!(ledger.is_spent() && ledger.pays_for_seeds());
    }

    #[test]
    fn seeds_go_on_if_handshakes_took_the_allowance_but_not_beyond_the_cap() {
        assert!(!used_up_by(Purpose::Seed).pays_for_seeds());
        let mut ledger = used_up_by(Purpose::Transport);
        let mut seeds = 0;
        while ledger.pays_for_seeds() {
            ledger.charge(Purpose::Seed, 500);
            seeds += 1;
        }
        assert!(seeds >= 100 && ledger.spent < FIXED_COSTS_BYTES);
    }
}
