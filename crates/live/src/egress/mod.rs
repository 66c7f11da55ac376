//! The pacer and the ledger: when a packet may leave, and who pays for it.
//!
//! Control packets go first. Pieces wait until the uplink has room for their [`Pace`], and the
//! scheduler in `transfers` then chooses one. So a `Stop` or a new block takes effect at once.
//!
//! This part owns the pacing and every count of bytes. Each byte is counted for one block, or else as upkeep.
//!
//! | module | decides |
//! |---|---|
//! | [`credit`] | what one published block may spend |
//! | [`cap`] | which credits pay for a root, and for upkeep |
//! | [`control`] | when a control packet or a handshake may go |
//! | [`items`] | what blobs may spend before their block is published |
//! | [`restart`] | what becomes of the credits of an earlier process |
//! | [`draws`] | who is served once a credit is spent and has ended |
//! | [`scavenger`] | the pace of all that is below a live block |

mod cap;
mod control;
mod credit;
mod draws;
mod items;
mod lead;
mod restart;
mod scavenger;
mod tokens;

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::Root;

use self::cap::{Advance, Cap};
use self::control::{Control, FOLLOWER_LEVEL, PIECE_LEVEL};
pub(crate) use self::control::{ControlPacket, Subject};
use self::credit::{Credit, Stage, release_rate};
pub(crate) use self::credit::{WINDOW, allowance_bytes};
use self::draws::Draws;
pub(crate) use self::draws::{Reach, can_refer, can_serve};
use self::items::{Items, Payer};
use self::lead::Lead;
use self::restart::Restart;
use self::scavenger::Scavenger;
use crate::bucket::Bucket;
use crate::catalog::Record;
use crate::cx::Cx;
use crate::signal::Alias;
use crate::tunable::{millis, tunable};
use crate::{BlockId, IndexSet, PeerId, Purpose, Slot, Time};

tunable! {
    /// Pieces are sent until this much waits in front of the uplink, and again when half of it has
    /// gone. So the link stays busy though the driver wakes a few milliseconds late.
    queue_ms = 12.0, at least 1.0;
    /// The same for seeds. Everybody waits for the proposer, so it is insured against longer stalls.
    seed_queue_ms = 24.0;
    /// The same for the scavenger, behind whose pieces those of a live block would wait.
    scavenger_queue_ms = 6.0, at least 1.0;
    /// The scavenger slows down if its pieces wait longer in the router. This is above a path's jitter.
    scavenger_delay_ms = 25.0, at least 1.0;
}

/// Splitting a piece for a narrow path adds less than one part in this many.
const FRAGMENT_PART: usize = 8;

/// Late wake-ups lengthen the queue by at most this long, and so many bytes. A turn that sends as much has paid for
/// itself, and longer bursts cost a nearly full link more in loss than they gain.
const MAX_LATE_QUEUE: (Duration, f64) = (Duration::from_millis(60), 90_000.0);

/// How hard a piece may press on the uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pace {
    Seed,
    Live,
    Scavenger,
}

#[derive(Default)]
struct Account {
    sent_bytes: u64,
    /// The peers that have been sent its pieces, if it is this node's own.
    entries: IndexSet,
}

pub(crate) struct Egress {
    tuning: Tuning,
    /// Mirrors the queue in front of the uplink, so that the choice of what goes next is made here,
    /// and not by a router that drops.
    queue: Bucket,
    /// How late the driver now wakes for lack of CPU. Every pace may queue that much more.
    late_by: Duration,
    /// How long the host stops the driver at a time. The queue of seeds outlasts that.
    stall: Duration,
    /// The operator's limit on the uplink, in bytes a second.
    ceiling: Option<f64>,
    /// The queue that there would be if the uplink carried that. Pieces that keep the other full would stop a train.
    ceiling_queue: Bucket,
    control: Control,
    cap: Cap,
    restart: Restart,
    scavenger: Scavenger,
    /// One for each block and blob of the catalog at most.
    accounts: FxHashMap<Alias, Account>,
    /// The wire bytes that were sent for the blocks whose accounts are closed, while their roots are kept.
    closed: BTreeMap<(Root, Slot), u64>,
    /// Who pays for each blob.
    payers: FxHashMap<Alias, Payer>,
    /// One for each retained slot at most.
    items: BTreeMap<Slot, Items>,
    pub draws: Draws,
}

/// What may be sent.
impl Egress {
    /// When the queue that this pace minds will be empty, and how long it may be.
    fn queue_of(&self, pace: Pace) -> (Time, Duration) {
        let (free_at, most_ms) = match pace {
            Pace::Seed => (self.queue.free_at(), self.tuning.seed_queue_ms),
            Pace::Live => (self.queue.free_at(), self.tuning.queue_ms),
            Pace::Scavenger => {
                (self.queue.free_at().max(self.scavenger.free_at()), self.tuning.scavenger_queue_ms)
            }
        };
        let least =
            if pace == Pace::Seed { self.stall + self.burst_time() } else { Duration::ZERO };
        (free_at, least.max(millis(most_ms) + self.late_by))
    }

    /// True while a cap governs how this block is sent, so that its account must stay.
    pub fn needs_account(&self, now: Time, block: Alias) -> bool {
        self.caps(now, block) || self.is_resumed(now, block)
    }

    /// Whether a piece may go now.
    pub fn has_room(&self, now: Time, pace: Pace) -> bool {
        let (free_at, most) = self.queue_of(pace);
        free_at - now < most
    }

    /// The bytes of a live block that may go now at this pace. The end of an allowance goes piece by piece.
    pub fn room_bytes(&self, now: Time, block: Alias, pace: Pace) -> usize {
        let room = self.queue.room(now, self.queue_of(pace).1);
        match self.limits(now, block) {
            true => room.min(
                self.own_credit(block)
                    .map_or(0, |credit| credit.free_allowance(now))
                    .saturating_sub(self.sent_bytes(block) as usize / FRAGMENT_PART)
                    / 2,
            ),
            false => room,
        }
    }

    /// The time between two bursts of live pieces that fill the uplink.
    pub fn burst_time(&self) -> Duration {
        millis(self.tuning.queue_ms) / 2
    }

    /// When it is worth waking up for a piece, since a burst of them can go.
    pub fn room_at(&self, pace: Pace) -> Time {
        let (free_at, most) = self.queue_of(pace);
        free_at.before(most - most.min(millis(self.tuning.queue_ms) + self.late_by) / 2)
    }

    /// The credits that bind a transfer: its own block's, and then the newest of its root.
    fn credits_of(&self, now: Time, transfer: Alias) -> impl Iterator<Item = (Alias, &Credit)> {
        let own = self.payer(transfer).block().filter(|&block| self.cap.binds(now, block));
        let blocks = own.into_iter().chain(self.cap.twin(now, transfer));
        blocks.filter_map(|block| Some((block, self.cap.credit(block)?)))
    }

    /// The block whose credit is the first to pay for a transfer, if any binds it.
    pub fn credited_block(&self, now: Time, transfer: Alias) -> Option<Alias> {
        self.credits_of(now, transfer).next().map(|(block, _)| block)
    }

    /// When the cap next allows a piece that needs `level` spare bytes.
    fn affordable_at(&self, now: Time, transfer: Alias, level: f64) -> Time {
        let is_spent = self.budget_of(transfer).is_some_and(|budget| budget.is_spent());
        let credits = self.credits_of(now, transfer).map(|(_, credit)| credit.piece_at(level));
        credits.fold(if is_spent { Time::NEVER } else { Time::ZERO }, Time::max)
    }

    /// When the cap next allows a piece for a validator. Under an alias with no credit of its own, a root waits
    /// until it has spread. Whoever signed it again could otherwise spend the allowance of its seeds.
    pub fn allowed_at(&self, now: Time, block: Alias) -> Time {
        let twin = self.cap.twin(now, block).filter(|_| !self.cap.binds(now, block));
        match twin.and_then(|twin| self.cap.credit(twin)) {
            Some(credit) if credit.stage() != Stage::Spread => credit.ends_at(),
            _ => self.affordable_at(now, block, PIECE_LEVEL),
        }
    }

    /// Like [`allowed_at`](Self::allowed_at), once the block's last batch has been accounted for.
    pub fn open_at(&self, now: Time, block: Alias) -> Time {
        if !self.limits(now, block) {
            return Time::ZERO;
        }
        self.allowed_at(now, block).max(self.next_batch_at(now, block))
    }

    /// When the cap next allows a piece for a follower.
    pub fn open_to_followers_at(&self, now: Time, block: Alias) -> Time {
        self.affordable_at(now, block, FOLLOWER_LEVEL).max(self.next_batch_at(now, block))
    }

    fn next_batch_at(&self, now: Time, block: Alias) -> Time {
        self.credits_of(now, block).map(|(_, it)| it.next_batch_at()).fold(Time::ZERO, Time::max)
    }

    /// True if this is a block or blob of this node's own, and its credit or budget binds.
    pub fn caps(&self, now: Time, transfer: Alias) -> bool {
        match self.payer(transfer).block() {
            Some(block) => self.cap.binds(now, block),
            None => self.budget_of(transfer).is_some(),
        }
    }

    /// True if a credit limits this block: its own, or that of another slot with its root.
    pub fn limits(&self, now: Time, block: Alias) -> bool {
        self.caps(now, block) || self.cap.twin(now, block).is_some()
    }

    /// True if this transfer had a credit, which no longer binds.
    pub fn has_capped(&self, now: Time, transfer: Alias) -> bool {
        self.own_credit(transfer).is_some_and(|credit| !credit.binds(now))
    }

    fn own_credit(&self, transfer: Alias) -> Option<&Credit> {
        self.cap.credit(self.payer(transfer).block()?)
    }

    /// True while the proposer's cap limits upkeep.
    pub fn is_capped(&self) -> bool {
        self.cap.upkeep().is_some()
    }

    /// True if traffic of any kind uses most of what the uplink is believed to carry, and meets no queue.
    pub fn is_held_back(&self) -> bool {
        self.scavenger.is_held_back()
    }

    /// Whether pieces wait only because of what the uplink is believed to carry.
    pub fn has_backlog(&self) -> bool {
        self.scavenger.has_backlog()
    }

    /// Whether trains must wait, since the cap is in force or may be, or a block that it held back is leaving.
    pub fn is_quiet(&self, now: Time) -> bool {
        self.is_capped() || now < self.restart.quiet_until.max(self.restart.resumed_until)
    }

    /// When a packet of a train may next go. The cap has no room for any.
    pub fn padding_at(&self) -> Time {
        if self.is_capped() {
            return Time::NEVER;
        }
        let room_at = self.ceiling.map_or(Time::ZERO, |_| {
            self.ceiling_queue.free_at().before(millis(self.tuning.queue_ms) / 2)
        });
        room_at.max(self.restart.quiet_until)
    }

    /// What a block has left of its allowance, if it has one.
    pub fn left_bytes(&self, block: Alias) -> Option<usize> {
        self.own_credit(block).map(Credit::unused_allowance)
    }

    /// The wire bytes that have been sent for a block.
    pub fn sent_bytes(&self, block: Alias) -> u64 {
        self.accounts.get(&block).map_or(0, |account| account.sent_bytes)
    }
}

/// The state that those decisions follow.
impl Egress {
    pub fn new(now: Time, tuning: Tuning, send_rate: f64) -> Self {
        Self {
            tuning,
            queue: Bucket::new(send_rate, Duration::ZERO),
            late_by: Duration::ZERO,
            stall: Duration::ZERO,
            ceiling: None,
            ceiling_queue: Bucket::new(send_rate, Duration::ZERO),
            control: Control::new(now, send_rate),
            cap: Cap::new(now),
            restart: Restart::new(now),
            scavenger: Scavenger::new(send_rate, millis(tuning.scavenger_delay_ms)),
            accounts: FxHashMap::default(),
            closed: BTreeMap::new(),
            payers: FxHashMap::default(),
            items: BTreeMap::new(),
            draws: Draws::default(),
        }
    }

    pub fn with_ceiling(self, ceiling: Option<f64>) -> Self {
        Self { ceiling, ..self }
    }

    pub fn with_call_delay(mut self, delay: Duration) -> Self {
        self.cap.lead = Lead::new(delay);
        self
    }

    /// Takes in the uplink's rate, and whether a live block is on the wire.
    pub fn update(&mut self, now: Time, send_rate: f64, is_block_flowing: bool) {
        self.queue.set_rate(send_rate);
        self.control.update(now, send_rate, is_block_flowing);
        self.review_items(now);
        self.cap.review(now);
        self.draws.forget_fetches(now);
    }

    /// Takes in how late a tick has run for lack of CPU. A thread that waits 50 ms for a core at each turn would
    /// otherwise use a quarter of its uplink, and the backlog that this leaves keeps the cores full.
    pub fn on_late_tick(&mut self, lateness: Duration) {
        let (most, most_bytes) = MAX_LATE_QUEUE;
        let most = crate::scaled(most, (most_bytes / self.queue.earned_in(most) as f64).min(1.0));
        self.late_by = (3 * self.late_by + (2 * lateness).min(most)) / 4;
    }

    /// Everybody waits for a proposer, so its uplink must stay busy while the host stops it for this long.
    pub fn expect_stalls(&mut self, stall: Duration) {
        self.stall = stall;
    }

    /// Takes in what the uplink is believed to carry, and the queue in front of it.
    pub fn steer_scavenger(&mut self, now: Time, uplink: f64, delay: Duration) {
        self.scavenger.update(now, uplink, delay);
    }

    /// A piece has gone at this pace.
    pub fn on_paced(&mut self, now: Time, validator: Option<PeerId>, pace: Pace) {
        self.scavenger.on_piece(now, validator, pace);
    }

    /// A client has begun to publish a block of this length, so the cap is in force. The block's control comes
    /// before handshakes, unless it `needs_links` to be signed or to spread.
    pub fn on_publishing(&mut self, now: Time, slot: Slot, block_bytes: u64, needs_links: bool) {
        self.cap.begin_advance(
            now,
            Advance::Publishing(slot),
            release_rate(block_bytes),
            now + WINDOW,
        );
        self.control.reserved_until = if needs_links { now } else { now + WINDOW };
    }

    /// Gives one of this node's own blocks its credit, unless it has one that binds.
    pub fn on_publish(
        &mut self,
        now: Time,
        slot: Slot,
        block: Alias,
        block_bytes: u64,
        needs_links: bool,
    ) {
        self.on_publishing(now, slot, block_bytes, needs_links);
        if !self.cap.binds(now, block) {
            self.cap.earn(now, block, now, block_bytes);
            self.cap.end_advance(now, Advance::Publishing(slot));
        }
    }

    /// One of this node's blocks needs no more seeds.
    pub fn on_spread(&mut self, now: Time, block: Alias) {
        self.cap.change(now, block, |credit| credit.on_spread(now));
    }

    /// Puts another's block under a proposer's cap, from when it was first seen. What has gone for it
    /// counts, as far as that leaves the bytes that are `needed`.
    pub fn stand_in(&mut self, now: Time, record: &Record, needed: usize) {
        let (block, sent) = (record.alias, self.sent_bytes(record.alias) as usize);
        if self.cap.credit(block).is_none() {
            let block_bytes = record.label.commitment().layout().block_bytes();
            let paid = sent.min(allowance_bytes(block_bytes).saturating_sub(needed));
            self.cap.earn(now, block, record.seen_at, block_bytes);
            self.cap.change(now, block, |credit| credit.deduct(now, paid, 0.0));
            self.control.reserved_until = now + WINDOW;
        }
    }

    /// These are all the blocks of a root, so they draw on the newest of their credits.
    pub fn tie_all(&mut self, now: Time, root: Root, blocks: &[Alias]) {
        self.cap.tie_all(now, root, blocks);
    }

    /// A root has one more block, which has no credit.
    pub fn tie(&mut self, root: Root, block: Alias) {
        self.cap.tie(root, block);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.draws.on_link_down(peer);
        self.control.on_link_down(peer);
    }

    /// A record has left the catalog. What was sent for it stays on the books.
    pub fn close_account(&mut self, record: &Record) {
        if let sent @ 1.. = self.sent_bytes(record.alias) {
            *self.closed.entry((record.id().root, record.id().slot)).or_default() += sent;
        }
    }

    /// The wire bytes that were sent for a block under its earlier records.
    pub fn closed_bytes(&self, id: BlockId) -> u64 {
        self.closed.get(&(id.root, id.slot)).copied().unwrap_or(0)
    }

    /// Forgets what was sent of the slots before `oldest`, and of the roots that are not kept.
    pub fn retain_roots(&mut self, oldest: Slot, is_kept: impl Fn(Root) -> bool) {
        self.closed.retain(|&(root, slot), _| slot >= oldest && is_kept(root));
        self.draws.retain(is_kept);
    }

    pub fn prune(&mut self, aliases: &IndexSet) {
        for alias in aliases.iter().map(|alias| alias as Alias) {
            self.accounts.remove(&alias);
            self.payers.remove(&alias);
            self.cap.forget(alias);
        }
    }
}

/// Accounting.
impl Egress {
    pub fn charge_piece(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        block: Alias,
        purpose: Purpose,
        bytes: usize,
    ) {
        self.charge_transfer(cx, block, purpose, bytes);
        if let Some(payer) = self.credited_block(cx.now, block) {
            self.cap.on_piece_sent(payer);
        }
        self.prepay_for_piece(cx.now, peer, block, bytes);
        self.press_if_resumed(cx.now, block);
    }

    /// Trains have budgets and a pace of their own, since they must be able to overfill the uplink.
    /// Only the operator's ceiling holds them back, and they use up its time as all else does.
    pub fn charge_padding(&mut self, cx: &mut Cx, bytes: usize) {
        cx.counters.sent_bytes.add(Purpose::Train, bytes);
        self.scavenger.on_padding(cx.now, bytes);
        if let Some(ceiling) = self.ceiling {
            self.queue.spend_at_rate(cx.now, bytes, ceiling);
            self.ceiling_queue.spend_at_rate(cx.now, bytes, ceiling);
        }
    }

    /// Charges a piece, or what must go with one, to its transfer and to each credit that binds that.
    fn charge_transfer(&mut self, cx: &mut Cx, transfer: Alias, purpose: Purpose, bytes: usize) {
        self.count(cx, purpose, bytes);
        let twin = self.cap.twin(cx.now, transfer);
        let booked = twin.filter(|_| !self.caps(cx.now, transfer)).unwrap_or(transfer);
        self.book(Subject::Transfer(booked), bytes);
        for block in self.payer(transfer).block().into_iter().chain(twin) {
            self.cap.pay_for_piece(cx, block, bytes);
        }
    }

    /// Adds to the count of what has been sent for a block, or for a slot's items.
    fn book(&mut self, subject: Subject, bytes: usize) {
        let sent_bytes = match subject {
            Subject::Stored(root) => {
                self.closed.entry((root, BlockId::of_root(root).slot)).or_default()
            }
            Subject::Transfer(transfer) => match self.payer(transfer) {
                Payer::Block(block) => &mut self.accounts.entry(block).or_default().sent_bytes,
                Payer::Items(slot) => return self.items.entry(slot).or_default().spend(bytes),
                Payer::Relayed(slot) => &mut self.items.entry(slot).or_default().relayed_bytes,
            },
        };
        *sent_bytes += bytes as u64;
    }

    fn count(&mut self, cx: &mut Cx, purpose: Purpose, bytes: usize) {
        cx.counters.sent_bytes.add(purpose, bytes);
        self.queue.spend(cx.now, bytes);
        if let Some(ceiling) = self.ceiling {
            self.ceiling_queue.spend_at_rate(cx.now, bytes, ceiling);
        }
        self.scavenger.on_sent(cx.now, bytes);
    }

    pub fn check_invariants(&self, is_linked: impl Fn(PeerId) -> bool) {
        assert!(self.control.peers().all(is_linked));
        self.cap.check_invariants();
    }
}

#[cfg(test)]
mod tests;
