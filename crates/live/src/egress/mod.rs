//! The pacer and the ledger: when a packet may leave, and who pays for it.
//!
//! Control packets go first. Pieces wait until the uplink has room for their [`Pace`], and the
//! scheduler in `transfers` then chooses one. So a `Stop` or a new block takes effect at once.
//!
//! This part owns the pacing and every count of bytes. Each byte is charged to one account:
//!
//! | account | what it pays for | its limit |
//! |---|---|---|
//! | one of this node's own blocks | its pieces, and one header for each entry | an [`allowance`], from the proposer's cap |
//! | this node's [`items`] for one slot | their blobs, likewise | a part of the coming block's cap |
//! | another's block | its pieces, and control in proportion to them | the uplink |
//! | [`overhead`] | all else, and so whatever a peer can provoke | a token bucket, shared fairly |
//!
//! The proposer's cap is split between the first and the last in advance, so neither can starve the
//! other, and their sum keeps the cap.

mod allowance;
mod draws;
mod items;
mod overhead;
mod scavenger;

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::Root;

use self::allowance::Allowance;
pub(crate) use self::allowance::{WINDOW, allowance_bytes};
use self::draws::Draws;
pub(crate) use self::draws::{Reach, can_refer, can_serve};
use self::items::{Items, Payer};
use self::overhead::Overhead;
use self::scavenger::Scavenger;
use crate::bucket::Bucket;
use crate::catalog::Record;
use crate::cx::Cx;
use crate::membership::Membership;
use crate::shares::Shares;
use crate::signal::Alias;
use crate::tunable::{millis, tunable};
use crate::{BlockId, FollowerId, IndexSet, PeerId, Purpose, Slot, Time};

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

/// The control that a piece, or a message about a block, pays for: one acknowledgement.
const ACK_BYTES: usize = 96;
/// No packet takes more on the wire.
const FULL_PACKET_BYTES: usize = 1600;
/// Splitting a piece for a narrow path adds less than one part in this many.
const FRAGMENT_PART: usize = 8;
/// A block's credit on a link lapses after this long, which is a few delayed acknowledgements.
const CREDIT_LIFE: Duration = Duration::from_secs(1);
/// Pieces add no credit beyond this, or a peer could save it up and spend it all just before a block.
const MAX_SAVED_BYTES: usize = 8192;
/// What a peer provokes adds none for acknowledgements beyond this, which is a few of them.
const MAX_PROVOKED_ACK_BYTES: usize = 4 * ACK_BYTES;
/// The credit that each peer may provoke in a second, and for how long it is saved up: a few messages
/// for each block. Beyond that, all peers together have this share of the uplink.
const PROVOKED_EACH: (f64, Duration) = (300.0, Duration::from_secs(3));
const PROVOKED_SHARE: f64 = 0.02;
/// A block that a restart has held back is still leaving after a pause this long: a round trip behind a full queue.
const RESUMED_GAP: Duration = Duration::from_secs(1);

/// The cache takes a call's items within this long.
const CACHE_TIME: Duration = Duration::from_millis(250);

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
    /// Only this node's own blocks have one.
    allowance: Option<Allowance>,
    /// The peers that have been sent its pieces, if it is this node's own.
    entries: IndexSet,
    /// None of its pieces go before this time, since its root is capped under another slot.
    shut_until: Time,
}

/// What the block that last used a link will pay for on it.
#[derive(Default)]
struct Credit {
    block: Alias,
    control_bytes: usize,
    fragment_bytes: usize,
    /// This node's own block, if its first piece has just gone. It pays for the next control packet.
    header_of: Option<Alias>,
    until: Time,
}

pub(crate) struct Egress {
    tuning: Tuning,
    /// Mirrors the queue in front of the uplink, so that the choice of what goes next is made here,
    /// and not by a router that drops.
    queue: Bucket,
    /// The operator's limit on the uplink, in bytes a second.
    ceiling: Option<f64>,
    /// The queue that there would be if the uplink carried that. Pieces that keep the other full would stop a train.
    ceiling_queue: Bucket,
    overhead: Overhead,
    scavenger: Scavenger,
    /// One for each block and blob of the catalog at most.
    accounts: FxHashMap<Alias, Account>,
    /// The wire bytes that were sent for the blocks whose accounts are closed, while their roots are kept.
    closed: BTreeMap<(Root, Slot), u64>,
    /// Who pays for each blob.
    payers: FxHashMap<Alias, Payer>,
    /// The roots that have lately been capped, until when, and under which block.
    shut_roots: FxHashMap<Root, (Time, Alias)>,
    /// One for each retained slot at most.
    items: BTreeMap<Slot, Items>,
    /// One for each link at most.
    credits: FxHashMap<PeerId, Credit>,
    /// The peer that is being answered, and the credit that such peers may be given.
    provoker: Option<PeerId>,
    provoked: Shares,
    started_at: Time,
    /// Whether this node is known to have published a block shortly before it restarted.
    has_published: bool,
    young_until: Time,
    /// No train leaves before this time.
    quiet_until: Time,
    /// Nor before this, since items are about to begin their cap.
    items_due_by: Time,
    /// Until when a block that a restart has held back counts as leaving.
    resumed_until: Time,
    /// The same, but only from its first piece on.
    pressed_until: Time,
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
        (free_at, millis(most_ms))
    }

    /// The pace of a block's pieces. One that a restart has held back does not yield as a scavenger does:
    /// nobody else may have it, and its askers have lost half of their 12 s. Nor does anything else while
    /// it leaves, or that would never find room, whatever its place in the order.
    pub fn pace_of(&self, now: Time, block: Alias, usual: Pace) -> Pace {
        match usual {
            Pace::Scavenger if self.is_resumed(now, block) => Pace::Live,
            Pace::Scavenger => self.lowest_pace(now),
            _ => usual,
        }
    }

    /// The pace of all else that is below a live block, and so of followers' pieces.
    pub fn lowest_pace(&self, now: Time) -> Pace {
        if now < self.pressed_until { Pace::Live } else { Pace::Scavenger }
    }

    /// True while a cap governs how this block is sent, so that its account must stay.
    pub fn needs_account(&self, now: Time, block: Alias) -> bool {
        self.caps(now, block) || self.is_resumed(now, block)
    }

    fn is_resumed(&self, now: Time, block: Alias) -> bool {
        self.allowance(block).is_some_and(|it| it.is_resumed(self.started_at, now))
    }

    /// Whether a piece may go now.
    pub fn has_room(&self, now: Time, pace: Pace) -> bool {
        let (free_at, most) = self.queue_of(pace);
        free_at - now < most
    }

    /// When it is worth waking up for a piece, since a burst of them can go.
    pub fn room_at(&self, pace: Pace) -> Time {
        let (free_at, most) = self.queue_of(pace);
        free_at.before(most - most.min(millis(self.tuning.queue_ms)) / 2)
    }

    /// When one of this node's own blocks may next send a piece. Any other block always may.
    /// Beyond its allowance, a block may have the overhead that nobody has needed.
    pub fn allowed_at(&self, block: Alias) -> Time {
        let allowed_at = match self.allowance(block) {
            None => Time::ZERO,
            Some(allowance) if !allowance.is_published() => allowance.allowed_at(),
            Some(allowance) => allowance.allowed_at().min(self.overhead.surplus_at()),
        };
        allowed_at.max(self.shut_until(block))
    }

    /// The same, once its last batch has been accounted for.
    pub fn open_at(&self, block: Alias) -> Time {
        self.allowed_at(block)
            .max(self.allowance(block).map_or(Time::ZERO, Allowance::next_batch_at))
    }

    /// The same for followers. Beyond the allowance they could otherwise keep new ones from connecting.
    pub fn open_to_followers_at(&self, block: Alias) -> Time {
        let own_at = self.allowance(block).map_or(Time::ZERO, Allowance::allowed_at);
        self.open_at(block).max(own_at.min(self.overhead.brim_at()))
    }

    /// Until when a block sends nothing, because its root is capped under another slot.
    pub fn shut_until(&self, block: Alias) -> Time {
        self.accounts.get(&block).map_or(Time::ZERO, |account| account.shut_until)
    }

    /// The block whose cap has shut this one, if one has.
    pub fn shut_by(&self, now: Time, root: Root, block: Alias) -> Option<Alias> {
        let (_, twin) = self.shut_roots.get(&root).filter(|_| now < self.shut_until(block))?;
        Some(*twin).filter(|&twin| self.caps(now, twin))
    }

    /// Whether this is a block of this node's own, and all that is sent of it counts against the cap.
    pub fn caps(&self, now: Time, block: Alias) -> bool {
        self.allowance(block).is_some_and(|allowance| !allowance.has_ended(now))
    }

    /// True if a cap limits this block: its own, or that of another slot with its root.
    pub fn limits(&self, now: Time, block: Alias) -> bool {
        self.caps(now, block) || now < self.shut_until(block)
    }

    /// When a control packet may next go to a peer. `is_needed` says that this node chose it.
    pub fn control_allowed_at(&self, peer: PeerId, is_needed: bool) -> Time {
        let header_of = self.credits.get(&peer).and_then(|credit| credit.header_of);
        let allowance = header_of.and_then(|block| self.allowance(block));
        let paid_at = allowance.map_or(Time::NEVER, Allowance::allowed_at);
        self.overhead.allowed_at(peer, is_needed).min(paid_at)
    }

    /// The same for a follower, for which so many bytes wait.
    pub fn follower_allowed_at(&self, now: Time, id: FollowerId, waiting_bytes: usize) -> Time {
        let is_paid = self.paid_bytes(now, id.connection()) >= waiting_bytes.min(FULL_PACKET_BYTES);
        if is_paid { Time::ZERO } else { self.control_allowed_at(id.connection(), false) }
    }

    /// The bytes of control for a peer that a block has paid for.
    pub fn paid_bytes(&self, now: Time, peer: PeerId) -> usize {
        self.credits.get(&peer).filter(|credit| now < credit.until).map_or(0, |it| it.control_bytes)
    }

    /// How many handshakes may be under way, if the upload is capped at present.
    pub fn affordable_handshakes(&self, now: Time) -> Option<usize> {
        self.overhead.affordable_handshakes(now)
    }

    /// How many packets can keep every cap, however late the transport reports what it adds to them.
    pub fn safe_packets(&self, now: Time) -> usize {
        let allowances = self.accounts.values().filter_map(|account| account.allowance.as_ref());
        let least = allowances.filter_map(|allowance| allowance.safe_bytes(now)).min();
        least.map_or(usize::MAX, |bytes| bytes / FULL_PACKET_BYTES)
    }

    /// How many of those may be this node's own dials. One is left for peers, or two nodes that have
    /// both just started could dial each other and never answer.
    pub fn affordable_dials(&self, now: Time) -> Option<usize> {
        self.affordable_handshakes(now).map(|count| count.saturating_sub(1))
    }

    /// The bytes a second that may now be spent on all that no block pays for.
    pub fn overhead_rate(&self) -> f64 {
        self.overhead.rate()
    }

    /// Whether the proposer's cap is in force.
    pub fn is_capped(&self) -> bool {
        self.overhead.is_capped()
    }

    /// Whether pieces wait only because of what the uplink is believed to carry.
    pub fn has_backlog(&self) -> bool {
        self.scavenger.has_backlog()
    }

    /// Whether trains must wait, since the cap is in force or may be, or a block that it held back is leaving.
    pub fn is_quiet(&self, now: Time) -> bool {
        self.is_capped() || now < self.quiet_until.max(self.resumed_until)
    }

    /// When a packet of a train may next go. The cap has no room for any.
    pub fn padding_at(&self) -> Time {
        if self.is_capped() {
            return Time::NEVER;
        }
        let room_at = self.ceiling.map_or(Time::ZERO, |_| {
            self.ceiling_queue.free_at().before(millis(self.tuning.queue_ms) / 2)
        });
        room_at.max(self.quiet_until).max(self.items_due_by)
    }

    /// What a block has left of its allowance, if it has one.
    pub fn left_bytes(&self, block: Alias) -> Option<usize> {
        self.allowance(block).map(|it| it.bytes().saturating_sub(it.spent()))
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
            ceiling: None,
            ceiling_queue: Bucket::new(send_rate, Duration::ZERO),
            overhead: Overhead::new(now),
            scavenger: Scavenger::new(send_rate, millis(tuning.scavenger_delay_ms)),
            accounts: FxHashMap::default(),
            closed: BTreeMap::new(),
            payers: FxHashMap::default(),
            shut_roots: FxHashMap::default(),
            items: BTreeMap::new(),
            credits: FxHashMap::default(),
            provoker: None,
            provoked: Shares::new(PROVOKED_EACH, (PROVOKED_SHARE * send_rate, CREDIT_LIFE)),
            started_at: now,
            has_published: false,
            young_until: Time::ZERO,
            quiet_until: Time::ZERO,
            items_due_by: Time::ZERO,
            resumed_until: Time::ZERO,
            pressed_until: Time::ZERO,
            draws: Draws::default(),
        }
    }

    /// Whether this block had a cap, which has ended.
    pub fn has_capped(&self, now: Time, block: Alias) -> bool {
        self.allowance(block).is_some_and(|allowance| allowance.has_ended(now))
    }

    pub fn with_ceiling(self, ceiling: Option<f64>) -> Self {
        Self { ceiling, ..self }
    }

    /// Takes in the uplink's rate, and whether a live block is on the wire.
    pub fn update(&mut self, now: Time, send_rate: f64, is_block_flowing: bool) {
        self.queue.set_rate(send_rate);
        self.provoked.common.set_rate(PROVOKED_SHARE * send_rate);
        self.overhead.update(now, send_rate, is_block_flowing);
        self.review_items(now);
        self.draws.forget_fetches(now);
    }

    /// Pays for a `span` of the overhead that later blocks cause, from the allowance of every block that is capped. So
    /// each cap still holds, and a proposer can receive at full speed.
    pub fn lend_to_overhead(&mut self, now: Time, span: Duration) {
        let shortfall = self.overhead.shortfall(now, span);
        if shortfall == 0 {
            return;
        }
        let allowances = self.accounts.values_mut().filter_map(|it| it.allowance.as_mut());
        let capped = allowances.filter(|it| it.ends_at() != Time::NEVER && !it.has_ended(now));
        let capped = Vec::from_iter(capped);
        let bytes = capped.iter().map(|it| it.lendable().min(shortfall)).min().unwrap_or(0);
        capped.into_iter().for_each(|it| it.take(bytes));
        self.overhead.credit(bytes);
    }

    /// Takes in what the uplink is believed to carry, and the queue in front of it.
    pub fn steer_scavenger(&mut self, now: Time, uplink: f64, delay: Duration) {
        self.scavenger.update(now, uplink, delay);
    }

    /// A piece has gone at this pace.
    pub fn on_paced(&mut self, now: Time, validator: Option<PeerId>, pace: Pace) {
        self.scavenger.on_piece(now, validator, pace);
    }

    /// A client has begun to publish a block of this length, so the cap is in force.
    pub fn on_publishing(&mut self, now: Time, block_bytes: u64) {
        self.overhead.cap(now, block_bytes);
    }

    /// A client has called with a slot's first items, and the cache has yet to take them.
    pub fn expect_items(&mut self, now: Time) {
        self.items_due_by = now + CACHE_TIME;
    }

    /// The block that is about to be published waits for peers' answers, so nothing is kept back from handshakes.
    pub fn on_needs_links(&mut self) {
        self.overhead.on_needs_links();
    }

    /// Says whether this node may have published within a window before it started. If so, the
    /// earlier process may have spent all that the cap allows so far.
    pub fn set_may_have_published(&mut self, now: Time, may_have: bool) {
        let until = self.started_at + WINDOW;
        self.overhead.set_restart_cap(
            now,
            (now < until && (may_have || self.has_published)).then_some(until),
        );
    }

    pub fn uptime(&self, now: Time) -> Duration {
        now - self.started_at
    }

    /// Whether the cap of an earlier process may still be in force.
    pub fn has_just_started(&self, now: Time) -> bool {
        now < self.started_at + WINDOW
    }

    /// Says whether only a clock or a disk, which may be wrong, shows that this node has no recent block.
    /// Trains could pass a small block's cap many times over, so they then wait until that must have ended.
    pub fn hold_trains(&mut self, doubts: bool) {
        self.quiet_until = if doubts { self.started_at + WINDOW } else { Time::ZERO };
    }

    /// These blocks have one root. While any of them is capped, the others send nothing: anybody can
    /// sign a root again, and would then draw its chunks beside the cap, and ahead of its seeds.
    pub fn shut_twins(&mut self, now: Time, root: Root, twins: &[Alias]) {
        let ends = twins.iter().filter_map(|&twin| Some((self.allowance(twin)?.ends_at(), twin)));
        let Some(last) = ends.max().filter(|&(until, _)| now < until) else { return };
        self.shut_roots.retain(|_, (until, _)| now < *until);
        self.shut_roots.insert(root, last);
        twins.iter().for_each(|&twin| self.shut_twin(now, root, twin));
    }

    /// The same for one more block of a root, which may have thousands.
    pub fn shut_twin(&mut self, now: Time, root: Root, twin: Alias) {
        if let Some(&(until, _)) = self.shut_roots.get(&root).filter(|(until, _)| now < *until) {
            let until = if self.caps(now, twin) { Time::ZERO } else { until };
            self.accounts.entry(twin).or_default().shut_until = until;
        }
    }

    /// A block of this node's own that has no allowance yet is from an earlier process, which may
    /// have spent a whole one. So a recent block waits until its cap must have ended.
    pub fn on_header(&mut self, now: Time, record: &Record, members: &Membership) {
        let Some(header) = record.label.header().filter(|it| it.proposer == members.key()) else {
            return;
        };
        self.draws.on_own_header(header.id().root, header.commitment.layout().block_bytes());
        if self.is_own(record.alias) {
            return;
        }
        let is_recent = header.slot >= members.first_slot_within(WINDOW);
        let until = if is_recent { self.started_at + WINDOW } else { Time::ZERO };
        self.close(record.alias, until);
        if is_recent {
            self.has_published = true;
            self.set_may_have_published(now, true);
        }
    }

    /// The same for one of its last blocks, whatever the clock says, less the `age` that the disk has counted.
    pub fn on_aged(&mut self, block: Alias, age: Duration) {
        let until = (self.started_at + WINDOW).before(age);
        self.young_until = self.young_until.max(until);
        if self.allowance(block).is_none_or(|allowance| allowance.ends_at() < until) {
            self.close(block, until);
        }
    }

    /// Its askers have a round trip to come in when it opens, before a train takes the uplink.
    fn close(&mut self, block: Alias, until: Time) {
        self.accounts.entry(block).or_default().allowance = Some(Allowance::closed(until));
        if until > self.started_at {
            self.resumed_until = self.resumed_until.max(until + RESUMED_GAP);
        }
    }

    /// Whether the cap of such a block may still be in force.
    pub fn has_young_block(&self, now: Time) -> bool {
        now < self.young_until
    }

    fn is_own(&self, block: Alias) -> bool {
        self.allowance(block).is_some()
    }

    /// Gives one of this node's own blocks its allowance, unless it has one in force.
    pub fn open_allowance(&mut self, block: Alias, block_bytes: u64, now: Time) {
        if !self.caps(now, block) {
            let account = self.accounts.entry(block).or_default();
            account.allowance = Some(Allowance::new(now, block_bytes));
        }
    }

    /// Puts another's block under a proposer's cap, from when it was first seen. What has gone for it
    /// counts, as far as that leaves the bytes that are `needed`.
    pub fn stand_in(&mut self, now: Time, record: &Record, needed: usize) {
        let block_bytes = record.label.commitment().layout().block_bytes();
        let account = self.accounts.entry(record.alias).or_default();
        if account.allowance.is_none() {
            let allowance = account.allowance.insert(Allowance::new(record.seen_at, block_bytes));
            allowance
                .take((account.sent_bytes as usize).min(allowance.bytes().saturating_sub(needed)));
            self.overhead.cap(now, block_bytes);
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.draws.on_link_down(peer);
        self.credits.remove(&peer);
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
        }
    }
}

/// Accounting.
impl Egress {
    /// A block has used a link, so it pays for `message_bytes` and one acknowledgement there. This
    /// node's own blocks give no credit, since peers could then spend their allowance. Followers may get
    /// them only once the cap has ended, and then they do.
    pub fn credit(&mut self, now: Time, peer: PeerId, block: Alias, message_bytes: usize) {
        let is_own =
            self.is_own(block) && (FollowerId::of(peer).is_none() || self.caps(now, block));
        let credit = self.credits.entry(peer).or_default();
        if now >= credit.until || is_own {
            credit.control_bytes = 0;
        }
        if now >= credit.until {
            credit.fragment_bytes = 0;
        }
        credit.block = block;
        credit.until = now + CREDIT_LIFE;
        let (bytes, is_provoked) = (message_bytes + ACK_BYTES, self.provoker == Some(peer));
        let most = if is_provoked { MAX_PROVOKED_ACK_BYTES } else { MAX_SAVED_BYTES };
        if !is_own
            && (message_bytes > 0 || credit.control_bytes < most)
            && (!is_provoked || self.provoked.try_spend(now, peer, bytes))
        {
            credit.control_bytes += bytes;
        }
    }

    /// Says whose doing it is, if anybody's, that credit is asked for from now on. Credit lets control
    /// go ahead of every piece, so a peer gets little of it by asking. The overhead pays for the rest.
    pub fn set_provoker(&mut self, peer: Option<PeerId>) {
        self.provoker = peer;
    }

    pub fn charge_piece(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        block: Alias,
        purpose: Purpose,
        bytes: usize,
    ) {
        self.credit(cx.now, peer, block, 0);
        self.charge_block(cx, block, purpose, bytes);
        self.credits.entry(peer).or_default().fragment_bytes += bytes / FRAGMENT_PART;
        self.pay_for_header(peer, block);
        if self.is_resumed(cx.now, block) {
            self.pressed_until = cx.now + RESUMED_GAP;
            self.resumed_until = self.resumed_until.max(self.pressed_until);
        }
    }

    /// This node's own block or blob pays for the next control packet to a peer, once.
    pub fn pay_for_header(&mut self, peer: PeerId, block: Alias) {
        if self.is_own(block) && self.accounts.entry(block).or_default().entries.insert(peer.0) {
            self.credits.entry(peer).or_default().header_of = Some(block);
        }
    }

    /// Accounts for a packet that has no piece.
    ///
    /// Seeds are of no use without their header. So a block pays for the one packet that carries it
    /// to each entry, and that packet need not wait for the bucket. An entry can make it a full
    /// packet, but it can cost as much by losing one seed.
    pub fn charge_control(&mut self, cx: &mut Cx, peer: PeerId, bytes: usize) {
        let header_of = self.credits.get_mut(&peer).and_then(|credit| credit.header_of.take());
        let payer = (header_of.filter(|&block| self.is_own(block)))
            .or_else(|| self.take_credit(cx.now, peer, bytes, |credit| &mut credit.control_bytes));
        match payer {
            Some(block) => self.charge_block(cx, block, Purpose::Control, bytes),
            None => {
                self.count(cx, Purpose::Upkeep, bytes);
                self.overhead.charge(cx.now, Some(peer), bytes);
            }
        }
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

    /// Accounts for what the transport has sent by itself.
    pub fn charge_transport(&mut self, cx: &mut Cx, peer: Option<PeerId>, bytes: usize) {
        let now = cx.now;
        let block = peer.and_then(|peer| {
            self.take_credit(now, peer, bytes, |credit| &mut credit.fragment_bytes)
                .or_else(|| self.take_credit(now, peer, bytes, |credit| &mut credit.control_bytes))
        });
        match block {
            Some(block) => self.charge_block(cx, block, Purpose::Control, bytes),
            None => {
                self.count(cx, Purpose::Transport, bytes);
                self.overhead.charge_transport(now, peer, bytes);
            }
        }
    }

    /// The block whose credit on this link covers `bytes`, if one does.
    fn take_credit(
        &mut self,
        now: Time,
        peer: PeerId,
        bytes: usize,
        kind: impl Fn(&mut Credit) -> &mut usize,
    ) -> Option<Alias> {
        let credit = self.credits.get_mut(&peer).filter(|credit| now < credit.until)?;
        *kind(credit) = kind(credit).checked_sub(bytes)?;
        Some(credit.block)
    }

    fn charge_block(&mut self, cx: &mut Cx, block: Alias, purpose: Purpose, bytes: usize) {
        self.count(cx, purpose, bytes);
        let (sent_bytes, allowance) = match self.payer(block) {
            Payer::Block(block) => {
                let account = self.accounts.entry(block).or_default();
                (&mut account.sent_bytes, account.allowance.as_mut())
            }
            Payer::Items(slot) => self.items.entry(slot).or_default().books(),
            Payer::Relayed(slot) => (&mut self.items.entry(slot).or_default().relayed_bytes, None),
        };
        *sent_bytes += bytes as u64;
        match allowance {
            Some(allowance) if cx.now >= allowance.allowed_at() => allowance.spend(cx, bytes),
            Some(_) => self.overhead.charge(cx.now, None, bytes),
            None => {}
        }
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
        assert!(self.credits.keys().all(|&peer| is_linked(peer)));
    }
}

#[cfg(test)]
mod tests;
