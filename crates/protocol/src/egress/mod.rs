//! The one scheduler: what may be sent now, and who pays for it.
//!
//! Control packets go first. Pieces wait until the uplink has room, and then go by [`Class`].
//! Nothing is chosen before it can leave, so a `Stop` or a new block takes effect at once.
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
mod items;
mod overhead;

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::allowance::Allowance;
pub(crate) use self::allowance::WINDOW;
use self::items::{Items, Payer};
use self::overhead::Overhead;
use crate::bucket::Bucket;
use crate::catalog::Record;
use crate::cx::Cx;
use crate::membership::Membership;
use crate::signal::{Alias, Class};
use crate::tunable::{millis, tunable};
use crate::{IndexSet, PeerId, Purpose, Slot, Time};

tunable! {
    /// Pieces are sent until this much waits in front of the uplink, and again when half of it has
    /// gone. So the link stays busy though the driver wakes a few milliseconds late.
    queue_ms = 12.0, at least 1.0;
    /// The same for seeds. Everybody waits for the proposer, so it is insured against longer stalls.
    seed_queue_ms = 24.0;
    /// The same for old blocks while a live one flows, whose pieces would wait behind theirs.
    background_queue_ms = 4.0;
    /// Background work waits this long for a pause between live blocks, and then runs beside them.
    max_deferral_ms = 5000.0;
}

/// A pause between live blocks takes this many times its length off the time that background work
/// has waited. So a long pause resets that time, and a short gap does not.
const PAUSE_WORTH: u32 = 4;
/// The control that a piece, or a message about a block, pays for: one acknowledgement.
const ACK_BYTES: usize = 96;
/// Splitting a piece for a narrow path adds less than one part in this many.
const FRAGMENT_PART: usize = 8;
/// A block's credit on a link lapses after this long, which is a few delayed acknowledgements.
const CREDIT_LIFE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Account {
    sent_bytes: u64,
    /// Only this node's own blocks have one.
    allowance: Option<Allowance>,
    /// The peers that have been sent its pieces, if it is this node's own.
    entries: IndexSet,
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
    overhead: Overhead,
    /// One for each block and blob of the catalog at most.
    accounts: FxHashMap<Alias, Account>,
    /// Who pays for each blob.
    payers: FxHashMap<Alias, Payer>,
    /// One for each retained slot at most.
    items: BTreeMap<Slot, Items>,
    /// One for each link at most.
    credits: FxHashMap<PeerId, Credit>,
    is_block_flowing: bool,
    /// For how long live blocks have deferred background work.
    deferred: Duration,
    updated_at: Time,
    started_at: Time,
    /// Whether this node is known to have published a block shortly before it restarted.
    has_published: bool,
}

/// What may be sent.
impl Egress {
    /// Whether work that no client waits for may use the network. It waits for live blocks even if the
    /// uplink has room: the room absorbs bursts, and the other end's downlink is busy too.
    pub fn is_quiet(&self) -> bool {
        !self.is_block_flowing || self.deferred > millis(self.tuning.max_deferral_ms)
    }

    /// The classes of piece that may go now, in order.
    pub fn open_classes(&self, now: Time) -> &'static [Class] {
        let queue = self.queue.free_at() - now;
        let open = if queue >= millis(self.tuning.seed_queue_ms) {
            0
        } else if queue >= millis(self.tuning.queue_ms) {
            1
        } else {
            Class::ALL.len() - 2 * usize::from(queue >= self.background_queue())
        };
        &Class::ALL[..open]
    }

    fn background_queue(&self) -> Duration {
        millis(if self.is_quiet() { self.tuning.queue_ms } else { self.tuning.background_queue_ms })
    }

    /// When it is worth waking up for a piece of this class.
    pub fn room_at(&self, class: Class) -> Time {
        let queue = millis(self.tuning.queue_ms);
        match class {
            Class::Seed => {
                self.queue.free_at().before(millis(self.tuning.seed_queue_ms) - queue / 2)
            }
            Class::Items | Class::Background => {
                self.queue.free_at().before(self.background_queue() / 2)
            }
            _ => self.queue.free_at().before(queue / 2),
        }
    }

    /// When one of this node's own blocks may next send a piece. Any other block always may.
    /// Beyond its allowance, a block may have the overhead that nobody has needed.
    pub fn allowed_at(&self, block: Alias) -> Time {
        match self.allowance(block) {
            None => Time::ZERO,
            Some(allowance) if !allowance.has_begun() => allowance.allowed_at(),
            Some(allowance) => allowance.allowed_at().min(self.overhead.surplus_at()),
        }
    }

    /// When a control packet may next go to a peer. `is_needed` says that this node chose it.
    pub fn control_allowed_at(&self, peer: PeerId, is_needed: bool) -> Time {
        let header_of = self.credits.get(&peer).and_then(|credit| credit.header_of);
        let allowance = header_of.and_then(|block| self.allowance(block));
        let paid_at = allowance.map_or(Time::NEVER, Allowance::allowed_at);
        self.overhead.allowed_at(peer, is_needed).min(paid_at)
    }

    /// How many handshakes may be under way, if the upload is capped at present.
    pub fn affordable_handshakes(&self, now: Time) -> Option<usize> {
        self.overhead.affordable_handshakes(now)
    }

    /// How many of those may be this node's own dials. One is left for peers, or two nodes that have
    /// both just started could dial each other and never answer.
    pub fn affordable_dials(&self, now: Time) -> Option<usize> {
        self.affordable_handshakes(now).map(|count| count.saturating_sub(1))
    }

    /// Whether the proposer's cap is in force.
    pub fn is_capped(&self) -> bool {
        self.overhead.is_capped()
    }

    /// When a packet of a train may next go.
    pub fn padding_at(&self) -> Time {
        self.ceiling.map_or(Time::ZERO, |_| self.room_at(Class::Relay))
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
            overhead: Overhead::new(now),
            accounts: FxHashMap::default(),
            payers: FxHashMap::default(),
            items: BTreeMap::new(),
            credits: FxHashMap::default(),
            is_block_flowing: false,
            deferred: Duration::ZERO,
            updated_at: now,
            started_at: now,
            has_published: false,
        }
    }

    pub fn with_ceiling(self, ceiling: Option<f64>) -> Self {
        Self { ceiling, ..self }
    }

    /// Takes in the uplink's rate, and whether a live block is on the wire.
    pub fn update(&mut self, now: Time, send_rate: f64, is_block_flowing: bool) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.deferred = if self.is_block_flowing {
            (self.deferred + elapsed).min(2 * millis(self.tuning.max_deferral_ms))
        } else {
            self.deferred.saturating_sub(elapsed * PAUSE_WORTH)
        };
        self.is_block_flowing = is_block_flowing;
        self.queue.set_rate(send_rate);
        self.overhead.update(now, send_rate, is_block_flowing);
        self.review_items(now);
    }

    /// A client has begun to publish a block of this length, so the cap is in force.
    pub fn on_publishing(&mut self, now: Time, block_bytes: u64) {
        self.overhead.cap(now, block_bytes);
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

    /// A block of this node's own that has no allowance yet is from an earlier process, which may
    /// have spent a whole one. So a recent block waits for the next window.
    pub fn on_header(&mut self, now: Time, record: &Record, members: &Membership) {
        let header = &record.header;
        if header.proposer != members.key() || self.is_own(record.alias) {
            return;
        }
        let is_recent = header.slot >= members.first_slot_within(WINDOW);
        let start = if is_recent { self.started_at + WINDOW } else { Time::ZERO };
        self.open_allowance(record.alias, header.commitment.layout().block_bytes(), start);
        if is_recent {
            self.has_published = true;
            self.set_may_have_published(now, true);
        }
    }

    fn is_own(&self, block: Alias) -> bool {
        self.allowance(block).is_some()
    }

    /// Gives one of this node's own blocks its allowance, from `start` on, unless it has one.
    pub fn open_allowance(&mut self, block: Alias, block_bytes: u64, start: Time) {
        let account = self.accounts.entry(block).or_default();
        account.allowance.get_or_insert_with(|| Allowance::new(start, block_bytes));
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.credits.remove(&peer);
    }

    pub fn prune(&mut self, aliases: &IndexSet) {
        self.accounts.retain(|&alias, _| !aliases.contains(alias.into()));
        self.payers.retain(|&alias, _| !aliases.contains(alias.into()));
    }
}

/// Accounting.
impl Egress {
    /// A block has used a link, so it pays for `message_bytes` and one acknowledgement there. This
    /// node's own blocks give no credit, since peers could then spend their allowance.
    pub fn credit(&mut self, now: Time, peer: PeerId, block: Alias, message_bytes: usize) {
        let is_own = self.is_own(block);
        let credit = self.credits.entry(peer).or_default();
        if now >= credit.until || is_own {
            credit.control_bytes = 0;
        }
        if now >= credit.until {
            credit.fragment_bytes = 0;
        }
        credit.block = block;
        credit.until = now + CREDIT_LIFE;
        credit.control_bytes += if is_own { 0 } else { message_bytes + ACK_BYTES };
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
        if let Some(ceiling) = self.ceiling {
            self.queue.spend_at_rate(cx.now, bytes, ceiling);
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
    }

    pub fn check_invariants(&self, is_linked: impl Fn(PeerId) -> bool) {
        assert!(self.credits.keys().all(|&peer| is_linked(peer)));
    }
}

#[cfg(test)]
mod tests;
