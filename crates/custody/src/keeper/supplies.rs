//! Pins the blocks that the chain supplies, has keepers record the pins, and takes lost pins back.

use std::cmp::Reverse;
use std::time::Duration;

use rand::seq::IndexedRandom;
use swell_codec::{Commitment, Root, Verdict};
use swell_types::quorum;
use swell_types::seam::Command;
use swell_types::{Claim, ClaimKey, FollowerId, PeerId, PinRecord, PublicKey, Slot, Term, Timing};

use super::admission::is_admitted_for;
use super::dating::pin_floor;
use super::repairing::Round;
use super::{Keeper, validator_key};
use crate::Output;
use crate::cx::{Cx, LINGER, PRICE_PER_TICK};
use crate::ledger::{Entry, Left, PINS};
use crate::pins::{self, Held, Reach};
use crate::writes::Supply;

/// The room for supplied blocks: so many for each retained slot, and so many at most.
const SUPPLIED_PER_SLOT: u64 = 4;
const MAX_SUPPLIED: u64 = 4096;
/// So many small pins fill the room for one key's word.
const MAX_TRUSTED: u64 = 32_768;
/// So many keepers stay linked at all times, so that a new pin's record leaves at once.
const STANDING_KEEPERS: usize = 3;
const KEEPER_DIALS_PER_TICK: usize = 4;
/// A keeper that lags gets so many messages in a tick.
const MESSAGES_PER_TICK: usize = 8;
/// A keeper's link stays for this long after a record, since more tend to follow.
const KEEPER_LINGER: Duration = Duration::from_secs(10);

/// Why a supplied block is not kept. Peers that wanted it are served from memory all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SupplyError {
    /// The room for supplied blocks is full.
    NoRoom,
    /// The disk has refused the block.
    NotSaved,
    /// The node is draining, and confirms nothing.
    Draining,
    /// The process is on standby, so no peer could record the pin.
    Standby,
    /// This node has left the validator set, so validators could not fetch the block for a whole retention.
    LeftSet,
    /// This node lacks the validator set of its slot, which may have left it out.
    LacksSet,
}

fn supplied_room(cx: &Cx) -> u64 {
    (SUPPLIED_PER_SLOT * cx.members.calendar().retained()).min(MAX_SUPPLIED)
}

/// The number of the largest blocks that are kept on one key's word. It is twice what a node takes on by itself.
fn trusted_room(cx: &Cx) -> u64 {
    2 * (supplied_room(cx) + cx.members.calendar().kept())
}

/// The bytes of that room which a pin takes. A roll of drains gathers many nodes' pins, so small ones take little.
pub(super) fn weight(cx: &Cx, block: Commitment) -> u64 {
    block.layout().block_bytes().clamp(least_weight(cx), cx.config.max_block_bytes)
}

pub(super) fn least_weight(cx: &Cx) -> u64 {
    cx.config.max_block_bytes.div_ceil((MAX_TRUSTED / trusted_room(cx)).max(1))
}

impl Keeper {
    /// Pins a block. If peers have wanted it, it counts against the peers' room, and is
    /// lent to them if it is not kept.
    pub(crate) fn supply(&mut self, cx: &mut Cx, supply: Supply) {
        let root = supply.block.commitment().root();
        let slot =
            self.ledger.get(root).and_then(|entry| entry.header(cx.members)).map(|it| it.slot);
        let takes_room = slot.is_none_or(|slot| !cx.members.live_slots().contains(&slot));
        let is_new = takes_room && !self.supplied.contains_key(&root);
        // A chain that lags may have to supply its own slot's blocks before it comes to the next set.
        let pinned_in = supply.slot.max(if takes_room { cx.frontier() } else { cx.members.slot() });
        if self.drain.is_on() {
            self.refuse_supply(cx, supply, SupplyError::Draining);
        } else if let Err(error) = self.check_admission(cx, pinned_in)
            && supply.askers.is_empty()
        {
            self.refuse_supply(cx, supply, error);
        } else if is_new && !self.has_room(cx, &supply.askers) {
            self.refuse_supply(cx, supply, SupplyError::NoRoom);
        } else {
            self.supplied.extend(takes_room.then_some((root, cx.members.slot())));
            self.save_supply(cx, supply);
        }
    }

    /// Blocks that peers want may take half of the room, and those that only followers want a quarter.
    /// Pins whose slots have expired before their time have as much room again, or more if they are small.
    fn has_room(&self, cx: &Cx, askers: &[PeerId]) -> bool {
        let divisor = match askers {
            [] => 1,
            _ if askers.iter().all(|&peer| FollowerId::of(peer).is_some()) => 4,
            _ => 2,
        };
        let (room, count) = (supplied_room(cx) / divisor, self.supplied.len() as u64);
        if count < room {
            return true;
        }
        let retention = &self.ledger.retention;
        let retained = retention.oldest()..retention.first_false_slot().unwrap_or(Slot::MAX);
        let (mut expired, mut bytes) = (0, 0);
        for (&root, slot) in &self.supplied {
            expired += u64::from(!retained.contains(slot));
            bytes += self.ledger.get(root).map_or(0, |it| it.commitment.layout().block_bytes());
        }
        let are_small = bytes < room.saturating_mul(cx.config.max_block_bytes);
        count - expired < room
            && (count < 2 * room || (are_small && count < MAX_SUPPLIED / divisor))
    }

    fn refuse_supply(&mut self, cx: &mut Cx, supply: Supply, error: SupplyError) {
        let Supply { block, askers, .. } = supply;
        let commitment = block.commitment();
        // A block that has a header, or that a client waits for, is kept as if it had been fetched.
        self.on_verdict(cx, commitment, &Verdict::Available(block.clone()), Timing::default());
        if !askers.is_empty() {
            cx.command(Command::Lend(block, askers));
        }
        cx.outputs.push_back(Output::Supplied(commitment.root(), Err(error)));
    }

    pub(super) fn end_supply(&mut self, cx: &mut Cx, supply: Supply, is_synced: bool) {
        let root = supply.block.commitment().root();
        if !is_synced {
            self.free_rooms(root);
            return self.refuse_supply(cx, supply, SupplyError::NotSaved);
        }
        // Only a block that was published here takes no time.
        let timing = Timing { verdict: Duration::from_micros(1), ..Timing::default() };
        self.give_verdict(cx, root, &Verdict::Available(supply.block.clone()), timing);
        self.review(cx, root);

        let result = if self.drain.is_on() { Err(SupplyError::Draining) } else { Ok(()) };
        cx.outputs.push_back(Output::Supplied(root, result));
        let header = self.ledger.get(root).and_then(|entry| entry.header(cx.members));
        let is_own_block = header.is_some_and(|header| header.proposer == cx.members.key());
        let needs_no_keeper = match is_admitted_for(cx, cx.frontier()) {
            // A quorum must not halt for the others, and a chain may supply before its node has had any peer.
            true => quorum::is_own(cx.members) || !self.outbox.has_had_keeper,
            // Validators will not admit a leaver that serves its followers.
            false => !supply.askers.is_empty(),
        };
        self.outbox.hold_supply(root, Held { since: cx.now, is_own_block, needs_no_keeper });
        self.outbox.settle(cx);
    }

    /// A pin's record leaves as soon as the pin is synced.
    pub(super) fn record_saved_pins(&mut self, cx: &mut Cx, root: Root, saved: &[Claim]) {
        if saved.iter().any(|claim| claim.key() == ClaimKey::Pinned) {
            self.record_pin_at_home(cx, root);
        }
        if saved.iter().any(|claim| PINS.contains(&claim.key())) {
            self.record_pin(cx, root);
            self.follow_sets(cx);
            self.send_new_records(cx);
        }
    }

    /// True if a root was pinned while a header of it was live.
    fn is_pinned_live(&self, entry: &Entry) -> bool {
        let retention = &self.ledger.retention;
        let pinned =
            entry.lease(ClaimKey::Pinned).map(|it| it.claim.slot().unwrap_or(retention.slot()));
        let live = pinned.map(|slot| retention.calendar().live(slot));
        live.zip(entry.latest_slot()).is_some_and(|(live, published)| live.contains(&published))
    }

    /// Has the keepers told of a root's pin, if it has one. A block that was only offered has none yet.
    pub(super) fn record_pin(&mut self, cx: &Cx, root: Root) {
        let Some(entry) = self.ledger.get(root).filter(|entry| !entry.is_bare()) else { return };
        let reach = match PINS.map(|key| entry.lease(key).is_some()) {
            [false, false, false] => return,
            [false, false, true] => Reach::Few,
            [true, false, _] if self.is_pinned_live(entry) => Reach::Few,
            _ => Reach::All,
        };
        self.outbox.push(cx.now, root, reach);
    }

    pub(super) fn on_pin_restored(&mut self, cx: &Cx, root: Root) {
        let pin = self.ledger.get(root).and_then(|entry| entry.lease(ClaimKey::Pinned));
        if let Some(&Claim::Pinned { floor, takes_room: true, .. }) = pin.map(|it| &it.claim) {
            self.supplied.entry(root).or_insert(floor);
        }
        self.restore_lost_pin(cx, root);
        if let Some(entry) = self.ledger.get(root)
            && let Some(&Claim::Adopted { from, .. }) =
                entry.lease(ClaimKey::Adopted).map(|it| &it.claim)
        {
            self.on_trust.insert(from, root, weight(cx, entry.commitment), (cx.now, cx.frontier()));
        }
        if self.repairing.round != Round::Listing || cx.is_follower() {
            self.record_pin(cx, root);
        }
        self.await_partial_pin(cx, root);
    }

    /// Has readiness wait for a pin of which the disk has only a part. No peer's list would show that it is lacking.
    pub(super) fn await_partial_pin(&mut self, cx: &Cx, root: Root) {
        let is_partial = self.ledger.get(root).is_some_and(|entry| {
            entry.readable().len() < entry.k() && PINS.iter().any(|&key| entry.lease(key).is_some())
        });
        if is_partial {
            self.plan(cx, root);
            self.jobs.wait_for(root);
        }
    }

    /// Records the pins that were on the disk. That waits for the keepers' lists, since the disk may be old.
    pub(super) fn record_restored_pins(&mut self, cx: &mut Cx) {
        let roots = self.ledger.pins().items(0).map(|place| place.root);
        for root in Vec::from_iter(roots.filter(|&root| !self.outbox.contains(root))) {
            self.record_pin(cx, root);
        }
        self.send_new_records(cx);
        self.outbox.hold_readiness(cx.now);
        self.outbox.settle(cx);
    }

    /// Gives back the room of a root's claims that have gone.
    pub(super) fn free_rooms(&mut self, root: Root) {
        let entry = self.ledger.get(root);
        let has = |key| entry.is_some_and(|entry| entry.lease(key).is_some());
        if !has(ClaimKey::Pinned) && !self.saving.writes.has(root) {
            self.supplied.remove(&root);
        }
        if !PINS.into_iter().any(has) {
            self.outbox.remove(root);
        }
        if entry.is_none() {
            self.on_trust.remove(root);
            self.takeovers.forget(root);
        }
    }

    pub(super) fn has_room_on_trust(&self, cx: &Cx, key: PublicKey, root: Root) -> bool {
        self.on_trust.has_room(key, root, trusted_room(cx), cx.config.max_block_bytes)
    }

    /// Takes so many bytes of room for a root that is kept on one key's word, and says whether there was any.
    pub(super) fn take_on_trust(
        &mut self,
        cx: &Cx,
        key: PublicKey,
        root: Root,
        bytes: u64,
    ) -> bool {
        let has_room = self.has_room_on_trust(cx, key, root);
        if has_room {
            self.on_trust.insert(key, root, bytes, (cx.now, cx.frontier()));
        }
        has_room
    }

    /// Sends records without waiting for the tick. In a burst of supplies the keepers take turns.
    fn send_new_records(&mut self, cx: &mut Cx) {
        let mut linked = Vec::from_iter(self.outbox.lagging().filter(|&peer| cx.is_live(peer)));
        linked.sort_by_key(|&peer| Reverse(cx.budget(peer)));
        let enough = self.outbox.current_keepers().count() / 2 + 1;
        let at_once = if linked.len() >= enough { enough } else { 1 };
        for (nth, peer) in linked.into_iter().enumerate() {
            if nth < at_once || cx.budget(peer) > PRICE_PER_TICK / 2 {
                self.send_records(cx, peer);
            }
        }
    }

    pub(super) fn send_records(&mut self, cx: &mut Cx, peer: PeerId) {
        let (now, config, ledger) = (cx.now, cx.config, &self.ledger);
        let told = self.expiry.reached.max(cx.frontier());
        let record_of = |root| {
            let entry = ledger.get(root)?;
            let (retention, term) = (&ledger.retention, entry.pin_term(now, &ledger.retention)?);
            let left = Left::of(term);
            let slot = term.slot.or(Some(pin_floor(entry)).filter(|&floor| floor > told));
            let term = retention.stated(slot, retention.extra_slots(left), left.time);
            Some(pins::record(config, entry.commitment, term))
        };
        let messages = if cx.links.is_capped { 1 } else { MESSAGES_PER_TICK };
        self.outbox.flush(cx, (peer, messages), record_of);
    }

    pub(super) fn tick_pins(&mut self, cx: &mut Cx) {
        self.records.relist(cx.now, &self.ledger.retention);
        let rewrite = self.records.compact(cx.now, &self.ledger.retention, cx.members);
        cx.outputs.extend(rewrite.map(Output::Disk));
        if cx.is_follower() {
            return;
        }
        self.outbox.audit(cx.now);
        self.outbox.settle(cx);
        let mut standing = Vec::from_iter(self.outbox.keepers().filter(|&peer| cx.is_live(peer)));
        standing.sort_by_key(|&peer| quorum::is_hub(cx.quorum.epoch(), peer));
        standing.truncate(STANDING_KEEPERS);
        standing.iter().for_each(|&peer| cx.command(Command::Keep(peer, LINGER)));
        let (linked, mut to_dial): (Vec<_>, Vec<_>) =
            self.outbox.lagging().partition(|&peer| cx.is_live(peer));
        for peer in linked {
            self.send_records(cx, peer);
            cx.command(Command::Keep(peer, KEEPER_LINGER));
        }
        if standing.len() < STANDING_KEEPERS {
            let unlinked = Vec::from_iter(self.outbox.keepers().filter(|&it| !cx.is_live(it)));
            to_dial.extend(unlinked.choose(cx.rng));
        }
        for &peer in
            to_dial.choose_multiple(cx.rng, cx.links.dial_budget.min(KEEPER_DIALS_PER_TICK))
        {
            cx.command(Command::Dial(peer, LINGER));
        }
    }

    /// A keeper has returned the record of one of this key's pins. The pin is restored if the ledger lacks it.
    /// Returns false if there is no room for it now.
    pub(super) fn on_own_record(&mut self, cx: &mut Cx, peer: PeerId, record: &PinRecord) -> bool {
        let Some(keeper) = validator_key(cx, peer) else { return true };
        // The tag covers the slot and the retention, but not the time.
        let term = self.ledger.retention.bound(record.term);
        let owed_slot = self.ledger.retention.owed_slot(term);
        let root = record.commitment.root();
        let own_slots = self.ledger.get(root).into_iter().flat_map(|entry| {
            PINS.into_iter().filter_map(|key| Some(entry.lease(key)?.owed_slot()))
        });
        let end = |slot: Option<Slot>| slot.unwrap_or(Slot::MAX);
        let is_covered = own_slots.map(end).max() >= Some(end(owed_slot));
        let oldest = cx.members.calendar().oldest_for_clients(cx.frontier());
        let is_expired = end(owed_slot) < oldest;
        // A keeper that was down still counts time for a pin that this node has seen to its end.
        let was_deleted =
            is_expired && !Left::of(term).is_stated() && self.ledger.tombstones.get(root).is_some();
        let is_over = is_expired
            && (Left::of(term).time.is_zero()
                || self.ledger.tombstones.covers(root, end(term.slot))
                || (was_deleted && end(term.slot) < cx.view.aged));
        if is_covered || is_over || !pins::is_own(cx.config, record) {
            return true;
        } else if was_deleted && !cx.view.is_caught_up(cx.members) {
            // Peers have yet to say which slots have had their time.
            return false;
        }
        // A keeper may replay an old record. Only a slot that has not had its time shows that this is none.
        let is_retained = term.slot.is_some() && !is_expired;
        let is_young = term.slot.is_some_and(|slot| slot >= cx.view.aged);
        if !is_retained && !self.on_trust.returns.is_new(keeper, record) {
            return true;
        }
        let has_room = is_retained
            || is_young
            || self.take_on_trust(cx, keeper, root, weight(cx, record.commitment));
        if has_room {
            self.adopt(cx, record.commitment, keeper, term);
            self.drain.add(cx.now, root);
            if is_retained || self.on_trust.returns.add(cx.now, keeper, record) {
                self.repairing.pins.on_learnt(cx.now);
                self.jobs.wait_for(root);
            }
        }
        has_room
    }

    /// Takes over a promise, without shortening one that was taken over before.
    pub(super) fn adopt(&mut self, cx: &mut Cx, block: Commitment, from: PublicKey, term: Term) {
        let mut term = Term { slot: term.slot.or(Self::slot_by_clock(cx)), ..term };
        let root = block.root();
        if let Some(earlier) = self.ledger.get(root).and_then(|it| it.lease(ClaimKey::Adopted)) {
            let retention = &self.ledger.retention;
            term = retention.longer(term, earlier.whole_term(cx.now, retention));
        }
        let Term { slot, left_ms } = term;
        self.ledger.claim(cx.now, block, Claim::Adopted { from, slot, left_ms });
        self.review(cx, root);
    }
}
