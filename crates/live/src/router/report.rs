//! The questions that a driver can ask. None of them changes anything.

use std::time::Duration;

use swell_codec::{Layout, Root};

use super::{HOUSEKEEPING, Live};
use crate::explain::Explanation;
use crate::links::Link;
use crate::overlay::Advice;
use crate::repair::Repair;
use crate::transfers::Verified;
use crate::{
    AheadError, BYTES_PER_MBIT, BlockId, BlockState, BlockStatus, Counters, LaneStatus, Membership,
    NextEpoch, PeerId, PeerStatus, PublishError, Slot, Status, seam,
};

/// The share of the link that custody's and signing's dials may take, and the share while a block needs the link.
const DIALLING_SHARE: f64 = 0.75;
const BUSY_DIALLING_SHARE: f64 = 0.1;
/// What a handshake and its first messages cost.
const HANDSHAKE_BYTES: f64 = 6500.0;

impl Live {
    /// The validator sets, the proposers and the current slot.
    pub fn members(&self) -> &Membership {
        &self.peers.members
    }

    /// The chain that this node signs for.
    pub fn chain(&self) -> crate::ChainId {
        self.config.chain
    }

    /// True if k chunks of the root are in memory, so that its verdict is near.
    pub fn has_gathered(&self, root: Root) -> bool {
        let is_enough = |held: &Verified| held.count() >= held.layout().k();
        self.transfers.held(root).is_some_and(is_enough)
            || self.follower.held(root).is_some_and(is_enough)
    }

    /// The bytes of a root's chunks that are in memory.
    pub fn gathered_bytes(&self, root: Root) -> u64 {
        self.follower.held(root).or_else(|| self.transfers.held(root)).map_or(0, Verified::bytes)
    }

    /// True if neither memory nor custody can give this root's verdict.
    pub(super) fn lacks(&self, root: Root) -> bool {
        !self.stock.can_rebuild(root)
            && !self.transfers.held(root).is_some_and(Verified::has_verdict)
    }

    /// The snapshot that custody and signing get at each housekeeping.
    pub(super) fn links(&self) -> seam::Links {
        let (links, capacity) = (&self.peers.links, &self.peers.capacity);
        let describe = |peer, link: &Link, is_contact| seam::Link {
            peer,
            is_live: link.silent_since().is_none(),
            is_contact,
            rtt: link.rtt(),
            backlog: link.backlog() / self.cx.scale,
        };
        let epoch = self.peers.members.current_epoch();
        let validators = links.linked().iter().filter_map(|&peer| {
            Some(describe(peer, links.get(peer)?, self.overlays.is_chosen(peer, epoch)))
        });
        let upstreams =
            self.follower.named().iter().filter_map(|it| Some(describe(it.peer, it.link()?, true)));
        let followers =
            self.serving.reported_links().map(|(peer, link)| describe(peer, link, false));
        let mut all = Vec::from_iter(validators.chain(upstreams).chain(followers));
        all.sort_unstable_by_key(|link| link.peer);
        let found = self.follower.seated().filter(|it| !it.is_named());
        let found = found.filter_map(|it| Some((it.peer, it.link()?)));
        let of_trees = found.chain(self.serving.unreported_links());
        let of_trees = of_trees.map(|(peer, link)| describe(peer, link, false)).collect();
        let heard_at = |&peer| Some((peer, links.get(peer)?.heard_at()));
        let mut heard = Vec::from_iter(links.linked().iter().filter_map(heard_at));
        heard.sort_unstable();
        let greeted = self.all_links().filter(|(_, link)| link.peer_hello().is_some());
        let mut features = Vec::from_iter(greeted.map(|(peer, it)| (peer, self.features_of(it))));
        features.sort_unstable_by_key(|&(peer, _)| peer);

        let is_busy = self.transfers.is_flowing(self.cx.now) || capacity.is_downlink_full();
        let share = if is_busy { BUSY_DIALLING_SHARE } else { DIALLING_SHARE };
        let bytes = share * capacity.uplink().min(capacity.downlink()) * HOUSEKEEPING.as_secs_f64();
        // One dial may always wait for room, or the overlay could take all that a cap allows.
        let least = usize::from(self.waiting_dials.is_empty() || links.scout_room() > 0);
        let dials = ((bytes / HANDSHAKE_BYTES) as usize).min(links.scout_room()).max(least);
        seam::Links {
            all,
            of_trees,
            are_stand_ins: false,
            dial_budget: if self.is_follower() { 0 } else { dials },
            search_budget: self.search_budget(),
            is_capped: self.egress.is_capped(),
            spare_rate: self.egress.spare_rate(self.cx.now),
            arriving: self.transfers.arriving().chain(self.follower.arriving()).collect(),
            heard,
            features,
        }
    }

    fn search_budget(&self) -> Option<seam::SearchBudget> {
        let room = |kind| self.cx.repair.room(self.cx.now, kind);
        Some(seam::SearchBudget {
            finds: room(Repair::Search)?,
            dials: room(Repair::Scout)?,
            lists: room(Repair::Comparison)?,
            patience: self.cx.repair.patience(),
        })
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

    pub(super) fn advice(&self) -> Advice {
        let contacts = self.overlays.of(self.peers.members.current_epoch()).contacts();
        let mut advice = contacts.advice(self.cx.now, &self.peers.for_overlay());
        let rate = advice.rate.min(self.peers.capacity.uplink());
        let own_backlog = self.transfers.own_backlog(self.cx.now, rate, env!(self));
        advice.backlog = advice.backlog.max(own_backlog);
        advice
    }

    /// The length of the block that the network can now take from each proposer of a slot.
    pub fn advised_block_bytes(&self) -> u64 {
        let members = &self.peers.members;
        let bytes = self.advice().slot_bytes(members.slot_duration())
            / members.proposers_per_slot(members.slot()) as u64;
        bytes.min(self.config.max_block_bytes)
    }

    /// Checks that the network's backlog leaves time for a block of this length.
    pub fn may_add_block(&self, block_bytes: u64) -> Result<(), PublishError> {
        let members = &self.peers.members;
        let slot_bytes =
            block_bytes.saturating_mul(members.proposers_per_slot(members.slot()) as u64);
        match self.advice().refuses(slot_bytes, members.slot_duration()) {
            true => Err(PublishError::Backlogged { advised: self.advised_block_bytes() }),
            false => Ok(()),
        }
    }

    /// The layout of the recipe that has been announced for this block.
    pub fn recipe_layout(&self, block: BlockId) -> Option<Layout> {
        self.catalog.recipe_of(block).map(|header| header.commitment().layout())
    }

    /// Whether this node would take items of this length to send ahead. They wait until it may sign.
    pub fn may_send_ahead(&self, slot: Slot, item_bytes: u64) -> Result<(), AheadError> {
        let (current, max) = (self.members().slot(), self.config.max_block_bytes);
        if !self.members().is_my_slot(slot) {
            Err(AheadError::OutOfTurn(slot))
        } else if self.members().has_several_proposers(slot) {
            Err(AheadError::SeveralProposers(slot))
        } else if !self.peers.members.is_open_to_items(slot) {
            Err(AheadError::WrongTime { slot, current })
        } else if self.catalog.signed_here(slot).is_some() || self.streams.has(slot) {
            Err(AheadError::Published(slot))
        } else if self.ahead.taken_bytes(slot).saturating_add(item_bytes) > max {
            Err(AheadError::TooMuch { max })
        } else {
            Ok(())
        }
    }

    /// True if half of the lanes have a source, or at a follower if an upstream answers.
    pub fn has_sources(&self) -> bool {
        if self.is_follower() {
            return self.follower.named().iter().any(|it| it.is_live());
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
        is_in_touch && 2 * supplied >= lanes
    }

    /// Whether it still waits for the answer to an [`Output::Rebuild`](crate::Output::Rebuild) of
    /// this block. If not, a rebuild that has not begun may be dropped.
    pub fn is_rebuilding(&self, block: BlockId) -> bool {
        self.is_follower() || self.transfers.is_decoding(block)
    }

    /// True if every contact is near and the link is fast.
    pub fn is_fast_and_local(&self) -> bool {
        self.peers.capacity.is_fast_and_local()
    }

    /// True if a block is arriving, and will probably be rebuilt from its originals alone.
    pub fn expects_originals(&self, block: BlockId) -> bool {
        self.is_fast_and_local() && self.transfers.expects_originals(block)
    }

    /// The chunks of a block that still lacks some, in order of arrival.
    pub fn arrived_chunks(&self, block: BlockId) -> Option<&[swell_codec::Chunk]> {
        self.transfers.arrived_chunks(block)
    }

    /// These chunks of a block, if all of them are in memory.
    pub fn chunk_range(
        &self,
        block: BlockId,
        indexes: std::ops::Range<u32>,
    ) -> Option<Vec<swell_codec::Chunk>> {
        self.transfers.chunk_range(block, indexes)
    }

    /// True if a block that this node is publishing could be lost if it stopped now. A set's only validator
    /// is needed until its followers have the block.
    pub fn is_needed(&self) -> bool {
        let is_followed = |id: BlockId| self.serving.unfinished().any(|it| it == id);
        self.dispersal.is_needed() || self.dispersal.lone_blocks().any(is_followed)
    }

    /// How many of its peers' handshakes the driver may have under way, if this node's upload is
    /// capped at present. Further ones must get no answer; the peers will try again.
    pub fn affordable_handshakes(&self) -> Option<usize> {
        self.egress.affordable_handshakes(self.cx.now)
    }

    /// How long a driver may let packets gather, at a cost of a few percent of the time of the blocks that are moving.
    pub fn affordable_delay(&self) -> Duration {
        self.transfers.affordable_delay(self.cx.now, env!(self)).min(self.egress.burst_time())
    }

    /// True while pieces wait for the pace of the uplink, or of this node's seeds. A driver that sleeps long slows them.
    pub fn is_pacing(&self) -> bool {
        !self.egress.has_room(self.cx.now, crate::egress::Pace::Live) || self.transfers.is_seeding()
    }

    /// The median of the least round trips to the validators that have a link.
    pub fn median_round_trip(&self) -> Option<Duration> {
        let links = &self.peers.links;
        let mut all = Vec::from_iter(links.linked().iter().filter_map(|&peer| links.rtt(peer)));
        let middle = all.len().checked_sub(1)? / 2;
        Some(*all.select_nth_unstable(middle).1)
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

    /// A snapshot for the operator. The fields that are custody's or signing's have their defaults.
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
                remote: links.get(peer)?.remote(),
            })
        };
        let next = members.epochs().iter().find(|next| next.first_slot() > epoch.first_slot());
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
            peer_rosters: Default::default(),
            lane: overlay.contacts().my_lane(),
            ready: false,
            safe_to_wipe: false,
            standby: false,
            custody: Default::default(),
            subscribers: overlay.subscriber_count(),
            up_mbps: self.peers.capacity.rates().up / BYTES_PER_MBIT,
            up_confidence: self.peers.capacity.up_confidence(),
            down_mbps: self.peers.capacity.rates().down / BYTES_PER_MBIT,
            down_confidence: self.peers.capacity.down_confidence(),
            up_shared: self.peers.capacity.is_uplink_shared(),
            cpu_load: self.peers.capacity.cpu_load(),
            cpu_limit_mbps: self.peers.capacity.cpu_limit().map(|rate| rate / BYTES_PER_MBIT),
            advised_block_bytes: self.advised_block_bytes(),
            backlog_s: self.advice().backlog.as_secs_f64(),
            downlink_load: self.transfers.downlink_load(self.cx.now, env!(self)),
            leaves_out_blocks: self.transfers.is_leaving_out(),
            lanes: (0..epoch.lanes().count()).map(lane_status).collect(),
            peers: links.linked().iter().filter_map(peer_status).collect(),
            blocks: Vec::new(),
            ahead: self.egress.sent_ahead().collect(),
            followers: self.serving.links().count(),
            seats: self.serving.seats().0,
            free_seats: self.serving.seats().1,
            sources: self.follower.seated().map(|it| it.status()).collect(),
            upstreams: self.follower.named().iter().map(|it| it.status()).collect(),
        }
    }

    /// Where the time of a block went at this node.
    pub fn explain(&self, block: BlockStatus) -> Explanation {
        let upstream = |peer: PeerId| self.follower.upstreams.get(peer.index()).map(|it| it.key);
        let key_of = |peer| upstream(peer).or_else(|| self.peers.members.key_of(peer));
        self.cx.records.explain(self.cx.now, block, key_of)
    }

    /// Fills in a block's `sent_bytes`, and the state [`Receiving`](BlockState::Receiving).
    /// What was sent by root alone counts for the root's latest slot.
    pub fn complete(&self, block: &mut BlockStatus) {
        let root = block.root;
        let signed = block.slot.map(|_| block.id());
        let is_latest = signed.is_none() || self.cx.records.latest(root) <= signed;
        block.sent_bytes = 0;
        for id in signed.into_iter().chain(is_latest.then_some(BlockId::of_root(root))) {
            let open =
                self.catalog.get(id).map_or(0, |record| self.egress.sent_bytes(record.alias));
            block.sent_bytes += open + self.egress.closed_bytes(id);
            let is_open = matches!(block.state, BlockState::Announced | BlockState::Archived);
            if is_open && self.transfers.is_under_way(id, false) {
                block.state = BlockState::Receiving;
            }
        }
    }
}
