//! The questions that a driver can ask. None of them changes anything.

use std::sync::Arc;

use swell_codec::{Commitment, Layout, Root};

use super::Swarm;
use crate::catalog::{Catalog, Outcome, Record, Sync};
use crate::explain::Explanation;
use crate::{
    AheadError, BlockId, Calendar, PeerStatus, ProposerError, PublicKey, PublishError, Slot, Status,
};
use crate::{BYTES_PER_MBIT, BlockState, BlockStatus, Counters, Header, LaneStatus, PeerId};
use crate::{Epoch, IndexSet, NextEpoch, Supplying};

/// A status lists the newest blocks, so many at most. It is made on the network thread.
const LISTED_BLOCKS: usize = 512;

impl Swarm {
    /// The current slot.
    pub fn slot(&self) -> Slot {
        self.peers.members.slot()
    }

    /// What measures the distance between slots.
    pub fn calendar(&self) -> Calendar {
        self.peers.members.calendar()
    }

    /// This node's key.
    pub fn key(&self) -> PublicKey {
        self.peers.members.key()
    }

    /// Whether it keeps the records of a [`Follower`](crate::Follower), and so has no peers.
    pub fn is_follower(&self) -> bool {
        !self.upstreams.is_empty()
    }

    /// The estimate of its downlink, in bytes a second.
    pub fn downlink(&self) -> f64 {
        self.peers.capacity.downlink()
    }

    /// What the slowest tenth of its contacts say of theirs.
    pub fn slow_downlink(&self) -> f64 {
        self.overlays
            .of(self.peers.members.current_epoch())
            .contacts()
            .cost()
            .slow_downlink
            .unwrap_or(0.0)
    }

    /// Whether this node would take the chain's word that `key` has `slot`.
    pub fn may_name_proposer(&self, slot: Slot, key: PublicKey) -> Result<(), ProposerError> {
        self.peers.members.may_name(slot, key)
    }

    /// Whether its word that a block is missing counts for anything: it has heard from its peers since
    /// it started, and is neither behind them nor outvoted.
    pub fn is_caught_up(&self) -> bool {
        let members = &self.peers.members;
        let has_heard = match self.is_follower() {
            true => self.heard.sure_slot.is_some_and(|slot| slot <= *members.live_slots().end()),
            false => self.sync.has_heard_enough(members),
        };
        has_heard && !members.is_out_of_step() && !self.is_outvoted_on_settings()
    }

    /// Whether validators with over a third of the stake are beyond its live slots, or all the
    /// upstreams that it is in touch with.
    pub fn is_behind(&self) -> bool {
        let last_live = *self.peers.members.live_slots().end();
        self.sync.is_behind(&self.peers) || self.heard.slot.is_some_and(|slot| slot > last_live)
    }

    /// The header under which the driver may save a block that the chain hands over. There is none if
    /// too many such blocks are retained.
    pub fn stand_in(&self, commitment: Commitment) -> Option<Header> {
        let members = &self.peers.members;
        let has_room = self.has_room_for_supplied(commitment.root());
        has_room.then(|| Catalog::sign_stand_in(commitment, &self.config, members))
    }

    /// What the driver must do with a block that the chain hands over. It is always saved, and under a
    /// stand-in, so that its lease is on the disk. Peers can use up the room for those, and a vote may wait
    /// for a live block. That needs none: its stand-in has the slot of its record.
    pub fn supplying(&self, commitment: Commitment) -> Supplying {
        let live = self.catalog.live_with_room(commitment.root(), &self.peers.members);
        let (chain, key) = (&self.config.chain, &self.config.key);
        let in_its_place = live.map(|id| Header::stand_in(chain, key, id.slot, commitment));
        let header = in_its_place.or_else(|| self.stand_in(commitment));
        header.map_or(Supplying::NoRoom, |header| Supplying::Save(header.into()))
    }

    /// Whether the slots that begin are known to be new, and not a replay of the chain's history.
    pub fn is_at_frontier(&self) -> bool {
        let footing = self.retention.footing();
        footing.is_backed && !self.is_behind()
    }

    /// The traces that the disk must have before it deletes custody of slots before this one, if
    /// [`Output::Traces`](crate::Output::Traces) has yet to give them.
    pub fn unsaved_traces(&self, before: crate::Slot) -> Option<Vec<crate::Span>> {
        self.catalog.traces.unsaved_before(before)
    }

    /// Whether what the disk holds of this block may be listed as custody.
    pub fn is_promised(&self, block: BlockId) -> bool {
        let (now, members) = (self.cx.now, &self.peers.members);
        let least = || self.sync.least_slot(now, members);
        let (record, debt) = (self.catalog.get(block), self.catalog.debt(block.root));
        record.is_some_and(|it| self.retention.is_promised(now, (it, debt), least, members))
    }

    /// Whether it may be, though the clock calls it old. Peers may yet show an earlier slot. And after a
    /// restart, clocks that have all leapt look just like an absence.
    pub fn may_be_promised(&self, block: BlockId) -> bool {
        let lease = self.catalog.get(block).and_then(|record| record.lease);
        lease.is_some_and(|lease| lease.is_restored || !self.is_caught_up())
    }

    /// Whether these are all the chunks of a root that this node can ever have saved: the first k, and
    /// its lane in each epoch that it has.
    pub fn is_all_custody(&self, root: Root, chunks: &IndexSet) -> bool {
        let Some(layout) = self.commitment(root).map(|it| it.layout()) else { return false };
        let members = &self.peers.members;
        let has_lane =
            |epoch: &Arc<Epoch>| members.duty(epoch.first_slot(), layout).is_subset(chunks);
        IndexSet::from(0..layout.k()).is_subset(chunks) && members.epochs().iter().all(has_lane)
    }

    /// Whether a proposer has signed this root for this slot. A stand-in's slot is not its block's.
    pub fn is_signed(&self, block: BlockId) -> bool {
        self.catalog.get(block).is_some_and(|record| !record.is_stand_in)
    }

    /// Whether `slot` is this node's.
    pub fn is_proposer(&self, slot: Slot) -> bool {
        self.peers.members.is_my_slot(slot)
    }

    /// The first slot from the current one on, within the next 10,000, in which it may still publish.
    pub fn next_turn(&self) -> Option<Slot> {
        self.peers.members.next_turn(|slot| self.catalog.signed_here(slot).is_some())
    }

    /// Whether this node would publish a block of this length, and with this root if it is known.
    pub fn may_publish(
        &self,
        slot: Slot,
        bytes: u64,
        root: Option<Root>,
    ) -> Result<(), PublishError> {
        let (max, members) = (self.config.max_block_bytes, &self.peers.members);
        let signed = self.catalog.signed_here(slot);
        let other = signed.filter(|&signed| root.is_some_and(|root| root != signed));
        if bytes > max {
            Err(PublishError::TooLarge { bytes, max })
        } else if !self.is_proposer(slot) {
            Err(PublishError::OutOfTurn(slot))
        } else if let Some(other) = other {
            Err(PublishError::AlreadySigned(slot, other))
        } else if self.is_retained(slot)
            && !members.is_time_for(slot)
            && signed.is_none()
            && !self.is_caught_up()
        {
            // Its peers may yet show that this is a block of its own.
            Err(PublishError::CatchingUp)
        } else if (!members.is_time_for(slot) && !self.may_publish_again(slot))
            || Sync::is_buried(slot, &self.catalog, members)
        {
            Err(PublishError::WrongTime { slot, current: self.slot() })
        } else if !self.may_sign(slot) {
            Err(PublishError::CatchingUp)
        } else {
            Ok(())
        }
    }

    /// Whether it knows enough to sign for this slot. Headers and blobs alike wait for that.
    pub(super) fn may_sign(&self, slot: Slot) -> bool {
        let (members, has_signed) = (&self.peers.members, self.catalog.signed_here(slot).is_some());
        !members.is_out_of_step() && self.sync.may_sign(slot, has_signed, members)
    }

    /// Whether `slot` has a block of this node's own, whose certificate can still be waited for.
    fn may_publish_again(&self, slot: Slot) -> bool {
        self.is_retained(slot) && self.catalog.signed_here(slot).is_some()
    }

    /// Whether `slot` is past, and within the retention.
    fn is_retained(&self, slot: Slot) -> bool {
        (self.calendar().oldest_for_clients(self.slot())..self.slot()).contains(&slot)
    }

    /// The commitment of a retained block with this root, whoever has its slot now. This, and not
    /// [`header`](Self::header), says whether the node knows of a root.
    pub fn commitment(&self, root: Root) -> Option<Commitment> {
        self.catalog.with_root(root).next().map(|record| record.header.commitment)
    }

    /// The layout of the recipe that has been announced for this slot's block.
    pub fn recipe_layout(&self, slot: Slot) -> Option<Layout> {
        self.catalog.recipe_of(slot).map(|header| header.commitment().layout())
    }

    /// Whether this node would take items of this length to send ahead. They wait until it may sign.
    pub fn may_send_ahead(&self, slot: Slot, item_bytes: u64) -> Result<(), AheadError> {
        let (current, max) = (self.slot(), self.config.max_block_bytes);
        if !self.is_proposer(slot) {
            Err(AheadError::OutOfTurn(slot))
        } else if !self.peers.members.is_open_to_items(slot) {
            Err(AheadError::WrongTime { slot, current })
        } else if self.catalog.signed_here(slot).is_some() {
            Err(AheadError::Published(slot))
        } else if self.ahead.taken_bytes(slot).saturating_add(item_bytes) > max {
            Err(AheadError::TooMuch { max })
        } else {
            Ok(())
        }
    }

    /// The header of the latest retained block with this root whose signer still has the slot.
    pub fn header(&self, root: Root) -> Option<Header> {
        self.catalog.with_root(root).find(|record| record.is_scheduled).map(|record| record.header)
    }

    /// Whether it has caught up with its peers, has a source for at least half of the lanes, is not
    /// outvoted, and has a disk that keeps up. A slow disk delays its receipts, and the blocks that it publishes.
    /// One that takes nothing leaves its blocks in memory alone. It must also [have its custody](Self::is_refilling).
    pub fn is_ready(&self) -> bool {
        if self.is_disk_slow() || self.is_disk_failing() || self.is_refilling() {
            return false;
        }
        if self.is_follower() {
            let is_in_touch = self.upstreams.iter().any(|it| it.rtt_ms.is_some());
            return is_in_touch && self.is_caught_up();
        }
        let links = &self.peers.links;
        let epoch = self.peers.members.current_epoch();
        let lanes = epoch.lanes().count();
        let is_member = self.peers.members.me().and_then(|me| epoch.lanes().lane_of(me)).is_some();
        // A joiner or a leaver subscribes to nothing. It would fetch a lane from any member.
        let has_source = |&lane: &usize| match is_member {
            true => self.overlays.of(epoch).provider(lane).is_some_and(|it| links.is_live(it)),
            false => epoch.lanes().members(lane).iter().any(|&it| links.is_live(it)),
        };
        let supplied = usize::from(is_member) + (0..lanes).filter(has_source).count();
        // With a lane or two, its own is half of them even if it is cut off.
        let is_in_touch = links.live().next().is_some() || epoch.roster().validators().len() == 1;
        self.is_caught_up() && is_in_touch && 2 * supplied >= lanes
    }

    /// Whether so many validators go by another validator set that some of them must be honest.
    pub fn is_outvoted(&self) -> bool {
        self.agreement.status().outvoted
    }

    /// The same for the roster's settings. It may then turn down blocks that all others take.
    pub fn is_outvoted_on_settings(&self) -> bool {
        self.agreement.status().outvoted_on_settings
    }

    /// Where each validator that it has heard says that its current epoch begins.
    pub fn epochs_of_peers(&self) -> impl Iterator<Item = Slot> {
        self.agreement.current_epochs()
    }

    /// Whether saves have been under way for several seconds without a pause.
    pub fn is_disk_slow(&self) -> bool {
        self.custody.is_slow(self.cx.now)
    }

    /// Whether every save has failed for over a second.
    pub fn is_disk_failing(&self) -> bool {
        self.custody.is_refusing(self.cx.now)
    }

    /// The memory that the saves under way hold.
    pub fn saving_bytes(&self) -> u64 {
        self.custody.queued_bytes()
    }

    /// Whether it still waits for the answer to an [`Output::Rebuild`](crate::Output::Rebuild) of
    /// this block. If not, a rebuild that has not begun may be dropped.
    pub fn is_rebuilding(&self, block: BlockId) -> bool {
        self.is_follower() || self.transfers.is_decoding(block)
    }

    /// Whether a block that it is publishing could be lost if it stopped now, and saved if it stayed.
    /// A set's only validator has nobody to give it to but its own disk and its followers.
    pub fn is_needed(&self) -> bool {
        let is_on_disk = |id: BlockId| {
            let held = self.custody.held_of(id.root).len();
            self.commitment(id.root).is_some_and(|it| held >= it.layout().k())
        };
        let is_on_its_way = |id: BlockId| {
            self.custody.saving().any(|it| it == id)
                || (self.transfers.has_verdict(id) && !is_on_disk(id))
                || self.serving.unfinished().any(|(_, it)| it == id)
        };
        // After a leap, only the queue of saves still knows of such a block.
        let members = &self.peers.members;
        let is_alone =
            members.current_epoch().roster().validators().iter().all(|it| it.key == members.key());
        self.dispersal.is_needed()
            || self.dispersal.lone_blocks().any(is_on_its_way)
            || (is_alone && self.custody.saving().next().is_some())
    }

    /// How many of its peers' handshakes the driver may have under way, if this node's upload is
    /// capped at present. Further ones must get no answer; the peers will try again.
    pub fn affordable_handshakes(&self) -> Option<usize> {
        self.egress.affordable_handshakes(self.cx.now)
    }

    /// The estimate of its uplink, in bytes a second, or zero while a live block needs that.
    pub fn idle_uplink(&self) -> f64 {
        let is_needed = self.egress.is_capped() || self.transfers.is_flowing(self.cx.now);
        if is_needed { 0.0 } else { self.peers.capacity.send_rate() }
    }

    /// Totals since the start.
    pub fn counters(&self) -> &Counters {
        &self.cx.counters
    }

    /// A snapshot for the operator.
    pub fn status(&self) -> Status {
        let members = &self.peers.members;
        let links = &self.peers.links;
        let epoch = members.current_epoch();
        let overlay = self.overlays.of(epoch);
        let lane_status = |lane| LaneStatus {
            members: epoch.lanes().members(lane).len(),
            linked: epoch.lanes().members(lane).iter().filter(|&&peer| links.is_live(peer)).count(),
            provider: overlay
                .provider(lane)
                .filter(|&peer| links.is_live(peer))
                .and_then(|p| members.key_of(p)),
        };
        let peer_status = |&peer: &PeerId| {
            Some(PeerStatus {
                key: members.key_of(peer)?,
                lane: epoch.lanes().lane_of(peer),
                rtt_ms: links.rtt(peer).unwrap_or_default().as_secs_f64() * 1e3,
                silent: !links.is_live(peer),
            })
        };
        let next = members.epochs().iter().find(|next| next.first_slot() > epoch.first_slot());
        let listed = Vec::from_iter(self.catalog.iter().rev().take(LISTED_BLOCKS));
        Status {
            key: members.key(),
            slot: members.slot(),
            epoch: epoch.first_slot(),
            validators: epoch.roster().validators().len(),
            next_epoch: next.map(|next| NextEpoch {
                first_slot: next.first_slot(),
                validators: next.roster().validators().len(),
                is_member: next.find(&members.key()).is_some(),
            }),
            peer_rosters: self.agreement.status(),
            lane: overlay.contacts().my_lane(),
            ready: self.is_ready(),
            custody: self.custody_status(),
            subscribers: overlay.subscriber_count(),
            up_mbps: self.peers.capacity.uplink() / BYTES_PER_MBIT,
            up_confidence: self.peers.capacity.up_confidence(),
            down_mbps: self.peers.capacity.downlink() / BYTES_PER_MBIT,
            down_confidence: self.peers.capacity.down_confidence(),
            lanes: (0..epoch.lanes().count()).map(lane_status).collect(),
            peers: links.linked().iter().filter_map(peer_status).collect(),
            blocks: listed.into_iter().rev().map(|record| self.block_status(record)).collect(),
            ahead: self.egress.sent_ahead().collect(),
            followers: self.serving.ids().len(),
            upstreams: self.upstreams.clone(),
        }
    }

    /// Where the time of each retained block with this root went, newest first.
    pub fn explain_root(&self, root: Root) -> Vec<Explanation> {
        self.catalog.with_root(root).take(LISTED_BLOCKS).map(|of| self.explain(of)).collect()
    }

    /// The same for the blocks of a slot. There are several if its proposer equivocated.
    pub fn explain_slot(&self, slot: Slot) -> Vec<Explanation> {
        let blocks = self.catalog.in_slots(slot..=slot).filter(|record| !record.is_stand_in);
        let retained = blocks.filter(|_| slot >= self.peers.members.oldest_slot());
        retained.take(LISTED_BLOCKS).map(|record| self.explain(record)).collect()
    }

    fn explain(&self, record: &Record) -> Explanation {
        let block = (&record.header, self.block_status(record));
        let upstream = |peer: PeerId| self.upstreams.get(peer.index()).map(|it| it.key);
        let key_of = |peer| upstream(peer).or_else(|| self.peers.members.key_of(peer));
        self.cx.records.explain(self.cx.now, block, key_of)
    }

    fn block_status(&self, record: &Record) -> BlockStatus {
        let (id, outcome) = (record.header.id(), record.outcome.or(record.reported));
        BlockStatus {
            slot: (!record.is_stand_in).then_some(id.slot),
            root: id.root,
            block_bytes: record.header.commitment.layout().block_bytes(),
            state: match outcome {
                Some(Outcome::Available) => BlockState::Available,
                Some(Outcome::Invalid) => BlockState::Invalid,
                None if self.transfers.is_under_way(id, false) => BlockState::Receiving,
                None if self.custody.can_rebuild(id) => BlockState::Archived,
                None => BlockState::Announced,
            },
            verdict_ms: outcome.map(|_| record.timing.verdict.as_secs_f64() * 1e3),
            custody_chunks: self.custody.held(id).len(),
            sent_bytes: self.egress.sent_bytes(record.alias),
        }
    }
}
