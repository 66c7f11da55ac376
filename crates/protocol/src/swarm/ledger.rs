//! The proposer's account of its upload, which the brief caps at 1.2 x (n/k) x the block.

use std::time::Duration;

use crate::Time;

/// The cap applies to the wire bytes of this long a time from the start of publishing.
pub(super) const WINDOW: Duration = Duration::from_millis(6200);
/// 1.2 x n/k.
const CAP_IN_BLOCKS: f64 = 2.4;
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
/// What a dial costs when nobody answers.
const DIAL_BYTES: u64 = 6500;

pub(super) struct Ledger {
    allowance: u64,
    /// The rest of the cap, for control traffic alone.
    reserve: u64,
    spent: u64,
    opened_at: Time,
    renew_at: Time,
}

impl Ledger {
    pub fn new(now: Time, block_bytes: u64, links: usize) -> Self {
        let extra = if block_bytes < SMALL_BLOCK_BYTES { FIXED_COSTS_BYTES } else { 0 };
        let cap = (block_bytes as f64 * CAP_IN_BLOCKS) as u64 + extra;
        let reserve = (RESERVE_PER_LINK * links as u64 + cap / 50).min(cap / 2);
        Self { allowance: cap - reserve, reserve, spent: 0, opened_at: now, renew_at: now + WINDOW }
    }

    /// Everything that the node sends is charged, except pieces of other blocks.
    pub fn charge(&mut self, wire_bytes: usize) {
        self.spent += wire_bytes as u64;
    }

    /// The uplink carries only `capacity`, so much of what was charged never left this host. Twice
    /// what it can have carried stays on the account, since `capacity` is an estimate.
    pub fn correct(&mut self, now: Time, capacity: f64) {
        let open_for = now - self.renew_at.before(WINDOW) + LINK_QUEUE;
        self.spent = self.spent.min((2.0 * capacity * open_for.as_secs_f64()) as u64);
    }

    /// A block that has still not got out when the window ends, after a partition say, gets a new
    /// allowance: a late block is better than a lost one.
    pub fn tick(&mut self, now: Time) {
        if now >= self.renew_at {
            (self.spent, self.renew_at) = (0, now + WINDOW);
        }
    }

    pub fn is_spent(&self) -> bool {
        self.spent >= self.allowance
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
        let is_overdrawn = self.spent >= self.allowance + self.reserve / 2;
        if is_overdrawn { self.opened_at + WINDOW } else { Time::ZERO }
    }

    /// Whether what is left would not pay for ordinary housekeeping on this many links. That is so
    /// for a small block in a large network, and dials and reports of load must then wait.
    pub fn forbids_housekeeping(&self, now: Time, links: usize) -> bool {
        let left = self.allowance.saturating_sub(self.spent);
        self.in_first_window(now) && left < HOUSEKEEPING_PER_LINK * links as u64
    }

    /// How many dials may be under way. Their cost is known only afterwards, when it is too late.
    pub fn affordable_dials(&self, now: Time) -> Option<usize> {
        let left = self.allowance.saturating_sub(self.spent);
        self.in_first_window(now).then_some((left / DIAL_BYTES) as usize)
    }

    pub fn in_first_window(&self, now: Time) -> bool {
        now - self.opened_at < WINDOW
    }
}
