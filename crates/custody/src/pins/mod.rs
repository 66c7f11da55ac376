//! Pins: the claims on blocks that have no accepted header, and the records that bring a lost one back.
//!
//! A pin is in no peer's list of blocks. Its *owner* therefore sends a small record of it to up to 32 *keepers*. A follower's
//! keepers are [its upstreams](followers).
//!
//! | type | job |
//! |---|---|
//! | [`Pins`] | takes or refuses the chain's supplies, and takes lost pins back |
//! | [`Admission`] | whether validators will admit this node for a whole retention |
//! | [`Dating`] | gives each pin its slot |
//! | [`Outbox`] | sends this node's records to its keepers |
//! | [`RecordLog`] | keeps other validators' [`Records`] |
//! | [`Apart`] | the records that a follower has read outside its data directory |
//! | [`LostPins`] | keeps the blocks whose pins the disk may have lost |

mod admission;
mod apart;
mod dating;
mod false_slots;
mod followers;
mod log;
mod lost;
mod outbox;
mod record;
mod records;
mod returns;
mod sending;
mod supplies;

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;
use swell_types::{Claim, ClaimKey, Config, PeerId, PinRecord, PublicKey, Slot, Time};

pub use self::admission::Admission;
pub use self::apart::APART;
use self::apart::Apart;
pub use self::dating::{Dating, LAST_SLOT};
use self::log::RecordLog;
use self::lost::LostPins;
use self::outbox::{Fanout, Outbox};
pub use self::record::draw_keepers;
pub use self::record::place;
use self::record::{is_own_record, own_record};
use self::returns::Returns;
use crate::Promise;
use crate::chain::{had_left_by, has_share, may_confirm, validator_key};
use crate::cx::Cx;
use crate::holdings::{Holdings, weight};
use crate::ledger::{Left, PINS};

#[derive(Clone, Debug)]
pub struct Pins {
    pub admission: Admission,
    pub apart: Apart,
    pub dating: Dating,
    pub outbox: Outbox,
    pub log: RecordLog,
    pub lost: LostPins,
    /// The pins that take room: all but those of blocks that had just been published. Each has the slot of its supply.
    supplied: BTreeMap<Root, Slot>,
    returns: Returns,
}

/// What has become of a record that a keeper has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Returned {
    /// The ledger has its pin, or must not get it.
    Settled,
    /// Its pin has been restored, and readiness waits for the block.
    Awaited,
    /// It cannot be taken now, so the keeper must give it again.
    Deferred,
}

impl Pins {
    pub fn new(config: &Config, now: Time) -> Self {
        let session = blake3::derive_key("swell 1 pin session", &config.seed);
        Self {
            admission: Admission::default(),
            apart: Apart::default(),
            dating: Dating::new(now),
            outbox: Outbox::new(u32::from_le_bytes(*session.first_chunk().expect("32 bytes"))),
            log: RecordLog::default(),
            lost: LostPins::default(),
            supplied: BTreeMap::new(),
            returns: Returns::default(),
        }
    }

    /// A validator, or an upstream, has linked.
    pub fn on_link_up(&mut self, cx: &mut Cx, holdings: &Holdings, peer: PeerId) {
        followers::ask_to_keep(cx, peer);
        self.outbox.non_keepers.remove(&peer);
        self.outbox.doubt(cx.now, peer);
        self.outbox.send_records(cx, holdings, peer);
    }

    /// An upstream is a keeper for as long as the link on which it has said so.
    pub fn on_keeping(&mut self, cx: &mut Cx, holdings: &Holdings, upstream: PeerId) {
        self.set_upstream(upstream, true);
        self.outbox.send_records(cx, holdings, upstream);
    }

    /// A peer has sent a page of a list. An upstream that keeps records has said so before that.
    pub fn on_page(&mut self, cx: &Cx, peer: PeerId) {
        let is_upstream = peer.index() < cx.config.upstreams.len();
        if is_upstream && self.outbox.keepers().all(|keeper| keeper != peer) {
            self.outbox.non_keepers.insert(peer);
        }
    }

    pub fn on_link_down(&mut self, cx: &Cx, peer: PeerId) {
        self.log.followers.on_link_down(&mut self.log.records, peer);
        if cx.is_follower() {
            self.set_upstream(peer, false);
        }
    }

    fn set_upstream(&mut self, upstream: PeerId, is_keeper: bool) {
        let others = self.outbox.keepers().filter(|&keeper| keeper != upstream);
        let keepers = Vec::from_iter(others.chain(is_keeper.then_some(upstream)));
        self.outbox.set_keepers(&keepers, keepers.len());
        self.outbox.non_keepers.remove(&upstream);
    }

    /// Records the pins among the claims that a save has synced, and says whether there are any.
    pub fn on_saved(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        root: Root,
        saved: &[Claim],
    ) -> bool {
        let has_pin = saved.iter().any(|claim| PINS.contains(&claim.key()));
        if has_pin {
            self.outbox.record_pin(cx, holdings, root);
        }
        if saved.iter().any(|claim| claim.key() == ClaimKey::Pinned) {
            self.record_pin_at_home(cx, holdings, root);
        }
        has_pin
    }

    /// Restores the pins whose records this follower has kept outside its data directory, as if a keeper had returned them.
    /// Only peers can say which slots are retained.
    pub fn restore_kept_apart(&mut self, cx: &mut Cx, holdings: &mut Holdings) {
        if !cx.view.is_caught_up(cx.members) {
            return;
        }
        for record in self.apart.take(cx.now, &self.log.records) {
            if self.restore_record(cx, holdings, cx.members.key(), &record) == Returned::Deferred {
                self.apart.put_back(record.commitment.root());
            }
        }
    }

    /// Pins a published block that this node has saved, and of which it has no share. It has given a receipt for the
    /// block, and no list would tell an emptied disk so.
    pub fn pin_without_share(
        &mut self,
        cx: &Cx,
        holdings: &mut Holdings,
        root: Root,
        saved: &[Claim],
    ) {
        let published = saved.iter().filter(|it| matches!(it, Claim::Published { .. }));
        let header = published.filter_map(Claim::header).max_by_key(|header| header.slot);
        if let Some(&header) = header
            .filter(|it| may_confirm(cx) && !has_share(cx, it.slot) && !had_left_by(cx, it.slot))
            && let Some(entry) = holdings.ledger.get(root).filter(|it| !it.held().is_empty())
        {
            let mut pins = PINS.into_iter().filter_map(|key| entry.lease(key));
            if !pins.any(|pin| pin.claim.slot().is_none_or(|slot| slot >= header.slot)) {
                let pin = Claim::Fetched { header: Some(header), slot: Some(header.slot) };
                holdings.ledger.claim(cx.now, header.commitment, pin);
            }
        }
    }

    /// Records a saved supply on this node's own disk, unless keepers will return it. They stop admitting a leaver.
    fn record_pin_at_home(&mut self, cx: &mut Cx, holdings: &Holdings, root: Root) {
        if (!cx.authority().has_keepers(cx) || cx.members.is_outside())
            && let Some(entry) = holdings.ledger.get(root)
            && let Some(pin) = entry.lease(ClaimKey::Pinned)
        {
            let term = pin.stated_term(cx.now, &holdings.ledger.retention);
            let is_apart = cx.is_follower() && self.outbox.contains(root);
            self.log.keep_own(
                cx,
                holdings,
                own_record(cx.config, entry.commitment, term),
                is_apart,
            );
        }
    }

    /// The disk has read its log of records.
    pub fn on_records_read(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        records: &[(PublicKey, PinRecord)],
    ) {
        self.log.keep(cx, holdings, records);
        let key = cx.members.key();
        for root in records.iter().filter(|it| it.0 == key).map(|it| it.1.commitment.root()) {
            self.restore_lost_pin(cx, holdings, root);
            holdings.review(cx, root);
        }
        self.apart.on_read(records);
        self.restore_kept_apart(cx, holdings);
    }

    /// The disk says whether it may have records that could not be read.
    pub fn on_unread(&mut self, cx: &Cx, is_unread: bool) {
        self.log.records.is_unread = is_unread;
        self.apart.is_unread = is_unread && cx.is_follower();
    }

    /// Gives a root its pin back, if this node's own record shows a later one than the ledger has.
    fn restore_lost_pin(&mut self, cx: &mut Cx, holdings: &mut Holdings, root: Root) {
        let record = self.log.records.get(cx.now, cx.members.key(), root);
        let Some((entry, record)) = holdings.ledger.get(root).zip(record) else { return };
        let (slot, end) = (record.term.slot, |slot: Option<Slot>| slot.unwrap_or(Slot::MAX));
        if entry.lease(ClaimKey::Pinned).map(|pin| end(pin.claim.slot())) >= Some(end(slot)) {
            return;
        }
        let term = holdings.ledger.retention.bound(record.term);
        let adopted = entry.lease(ClaimKey::Adopted).map(|it| end(it.owed_slot()));
        if !Left::of(term).is_stated() {
            let takes_room = self.supplied.contains_key(&root);
            let pin = Claim::Pinned { slot, floor: slot.unwrap_or(0), takes_room };
            holdings.ledger.claim(cx.now, record.commitment, pin);
        } else if adopted < Some(end(holdings.ledger.retention.owed_slot(term))) {
            // A new pin would have the present retention, and the record has a longer one.
            holdings.adopt(cx, record.commitment, cx.members.key(), term);
        }
        holdings.note_confirmed(root);
    }

    /// The disk has brought a root. While a round `is_listing`, its record waits for the keepers' lists.
    pub fn on_restored(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        root: Root,
        is_listing: bool,
    ) {
        let pin = holdings.ledger.get(root).and_then(|entry| entry.lease(ClaimKey::Pinned));
        if let Some(&Claim::Pinned { floor, takes_room: true, .. }) = pin.map(|it| &it.claim) {
            self.supplied.entry(root).or_insert(floor);
        }
        self.restore_lost_pin(cx, holdings, root);
        if let Some(entry) = holdings.ledger.get(root)
            && let Some(&Claim::Adopted { from, .. }) =
                entry.lease(ClaimKey::Adopted).map(|it| &it.claim)
        {
            holdings.trust.insert(
                from,
                root,
                weight(cx, entry.commitment),
                (cx.now, cx.frontier()),
            );
        }
        if !is_listing || cx.is_follower() {
            self.outbox.record_pin(cx, holdings, root);
        }
        holdings.await_partial_pin(cx, root);
    }

    /// A keeper has returned the record of one of this key's pins. The pin is restored if the ledger lacks it.
    pub fn on_own_record(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        peer: PeerId,
        record: &PinRecord,
    ) -> Returned {
        let upstream = cx.config.upstreams.get(peer.index()).copied();
        let Some(keeper) = validator_key(cx, peer).or(upstream) else { return Returned::Settled };
        self.restore_record(cx, holdings, keeper, record)
    }

    fn restore_record(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        keeper: PublicKey,
        record: &PinRecord,
    ) -> Returned {
        // The tag covers the slot and the retention, but not the time.
        let term = holdings.ledger.retention.bound(record.term);
        let owed_slot = holdings.ledger.retention.owed_slot(term);
        let root = record.commitment.root();
        let own_slots = holdings.ledger.get(root).into_iter().flat_map(|entry| {
            PINS.into_iter().filter_map(|key| Some(entry.lease(key)?.owed_slot()))
        });
        let end = |slot: Option<Slot>| slot.unwrap_or(Slot::MAX);
        let is_covered = own_slots.map(end).max() >= Some(end(owed_slot));
        let oldest = cx.members.calendar().oldest_for_clients(cx.frontier());
        let is_expired = end(owed_slot) < oldest;
        // A keeper that was down still counts time for a pin that this node has seen to its end.
        let was_deleted = is_expired
            && !Left::of(term).is_stated()
            && holdings.ledger.tombstones.get(root).is_some();
        // A follower's own folder counts no time while it is down.
        let is_from_folder = keeper == cx.members.key() && !Left::of(term).is_stated();
        let is_over = is_expired
            && (Left::of(term).time.is_zero()
                || holdings.ledger.tombstones.covers(root, end(term.slot))
                || ((was_deleted || is_from_folder) && end(term.slot) < cx.view.aged));
        if is_covered || is_over || !is_own_record(cx.config, record) {
            return Returned::Settled;
        } else if was_deleted && !cx.view.is_caught_up(cx.members) {
            // Peers have yet to say which slots have had their time.
            return Returned::Deferred;
        }
        // A keeper may replay an old record. Only a slot that has not had its time shows that this is none.
        let is_retained = term.slot.is_some() && !is_expired;
        let is_young = term.slot.is_some_and(|slot| slot >= cx.view.aged);
        if !is_retained && !self.returns.is_new(keeper, record) {
            return Returned::Settled;
        }
        let has_room = is_retained
            || is_young
            || holdings.take_on_trust(cx, keeper, root, weight(cx, record.commitment));
        if !has_room {
            return Returned::Deferred;
        }
        holdings.adopt(cx, record.commitment, keeper, term);
        holdings.note_confirmed(root);
        if is_retained {
            // The block may be out of reach, and then no save records the pin at the keepers that have lost it.
            self.outbox.push(cx.now, root, Fanout::All);
        }
        if !is_retained && !self.returns.add(cx.now, keeper, record) {
            return Returned::Settled;
        }
        holdings.jobs.wait_for(root);
        Returned::Awaited
    }

    /// The disk has given the retention of each of a root's claims.
    pub fn on_promised(
        &mut self,
        cx: &Cx,
        holdings: &mut Holdings,
        root: Root,
        claims: &[(ClaimKey, Promise, Duration)],
    ) {
        let present = holdings.ledger.promise();
        for &(key, promise, _) in claims.iter().filter(|it| present.longer(it.1) != present) {
            // Pins from a longer retention would leave new ones no room. The earlier room has bounded them.
            match key {
                ClaimKey::Pinned => _ = self.supplied.remove(&root),
                ClaimKey::Adopted => holdings.trust.remove(root),
                _ => {}
            }
            self.lost.on_longer_promise(promise);
            let lease = holdings.ledger.get(root).and_then(|entry| entry.lease(key));
            let reached = holdings.reached.highest().max(cx.members.slot());
            if let Some(slot) = lease.and_then(|it| it.claim.slot()) {
                self.admission.on_longer_promise(cx, slot.min(reached), promise);
            }
        }
    }

    /// Stops keeping the blocks that a start has found, once none can have a pin that the ledger lacks.
    pub fn review_lost(
        &mut self,
        cx: &Cx,
        holdings: &Holdings,
        has_heard_keepers: impl Fn() -> bool,
    ) {
        let keeps_own = !cx.authority().has_keepers(cx) || cx.view.has_left;
        let has_others = !keeps_own || cx.is_follower();
        let has_records =
            || !(keeps_own && self.log.records.is_unread) && (!has_others || has_heard_keepers());
        self.lost.review(cx, holdings, self.admission.vouched(), has_records);
    }

    /// Gives back the room of a root's claims that have gone.
    pub fn free_rooms(&mut self, holdings: &mut Holdings, root: Root) {
        let entry = holdings.ledger.get(root);
        let has = |key| entry.is_some_and(|entry| entry.lease(key).is_some());
        let pin = entry.and_then(|entry| entry.lease(ClaimKey::Pinned));
        if pin.is_none_or(|pin| pin.is_outlasting) && !holdings.writes().has(root) {
            self.supplied.remove(&root);
        }
        if !PINS.into_iter().any(has) {
            self.outbox.remove(root);
        }
        if entry.is_none() {
            holdings.trust.remove(root);
        }
    }
}
