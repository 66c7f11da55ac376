//! Opening the transfers of blobs, and tying a recipe to its block.
//!
//! A blob is in memory only while it is live. It is never read from a disk, and is fetched by name only until its block is signed.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::Encoded;

use super::memory::{IDLE, LIVE_FOR, Use};
use super::quota::{ALL_CHUNKS, Headroom, Quota};
use super::scheduler::{DEADLINE, pace};
use super::seeder::{Findings, Seeder};
use super::transfer::Transfer;
use super::{Env, FLOWING, Transfers};
use crate::catalog::BlobRecord;
use crate::cx::Cx;
use crate::label::Label;
use crate::{BlobHeader, BlockId, Content, Header, IndexSet, PeerId, Slot, Time};

impl Transfers {
    /// Starts to receive a blob whose header is new, or to seed it if it is this node's `own`.
    pub fn open_blob(
        &mut self,
        cx: &mut Cx,
        record: &BlobRecord,
        own: Option<Arc<Encoded>>,
        env: &Env,
    ) {
        let header = &record.header;
        let overlay = env.peers.members.epoch_of(header.id().slot).map(|e| env.overlays.of(e));
        let Some(overlay) = overlay.filter(|overlay| overlay.contacts().my_lane().is_some()) else {
            return;
        };
        let label = Label::Blob(header.clone());
        let purpose = if label.is_items() { Use::Items } else { Use::Live };
        let Some(transfer) = self.memory.open(cx, (label.clone(), record.alias), purpose, env)
        else {
            return;
        };
        match own {
            Some(encoded) => transfer.publish(cx, label, encoded, overlay, self.tuning.seeder),
            None => transfer.go_live(cx, label, overlay, self.tuning.fetcher, env),
        }
        let (loss, mut tuning) = (env.peers.capacity.usual_loss(), self.tuning.quota);
        let has_room = self.load.load(cx.now, env.peers.members.slot_duration(), tuning)
            <= tuning.fill / ALL_CHUNKS;
        if matches!(header.content(), Content::Items) {
            tuning.seed_margin = tuning.item_seed_margin + tuning.seeds_per_loss * loss / 2.0;
        }
        let quota = match header.content() {
            Content::Recipe { parity: 0, .. } if has_room => Quota::OF_LONE_RECIPE,
            _ => Quota::of_blob(loss, overlay.contacts().lane_count(), tuning),
        };
        match header.content() {
            Content::Recipe { parity: 1.., .. } => transfer
                .limit_to(header.commitment().layout().k(), self.tuning.limit.with_loss(loss)),
            _ => transfer.limit_to_quota(quota, (self.tuning.quota, self.tuning.limit)),
        }
        if purpose == Use::Items {
            self.enqueue_blob(cx.now, header.id(), env);
        }
        self.hand_on_findings(cx.now, header.id());
    }

    /// A transfer of this node's own begins with what the others of its slot have shown of the entries,
    /// and any other of the uplink.
    pub(super) fn hand_on_findings(&mut self, now: Time, id: BlockId) {
        if self.memory.get_mut(id).and_then(Transfer::seeder_mut).is_none() {
            return;
        }
        if self.memory.iter_mut().filter_map(Transfer::seeder_mut).any(|it| it.is_losing()) {
            self.memory
                .get_mut(id)
                .and_then(Transfer::seeder_mut)
                .into_iter()
                .for_each(Seeder::beware);
        }
        let (slot, findings) = &mut self.findings;
        if std::mem::replace(slot, id.slot) != id.slot {
            *findings = Findings::default();
        }
        let is_stale = |it: &Transfer| it.label().is_slice() && now - it.used_at() > IDLE;
        let of_slot = self.memory.iter_mut().filter(|it| it.id().slot == id.slot && !is_stale(it));
        let mut seeders: Vec<_> = of_slot.filter_map(Transfer::seeder_mut).collect();
        findings.update(seeders.iter().map(|seeder| &**seeder));
        seeders.iter_mut().for_each(|seeder| seeder.learn(findings));
    }

    /// Lets this node's own slice rely on few entries, since its stream can afford to send it again.
    pub fn insure(&mut self, slice: BlockId) {
        self.memory
            .get_mut(slice)
            .and_then(Transfer::seeder_mut)
            .into_iter()
            .for_each(Seeder::insure);
    }

    /// Tells a block's seeder how much of its allowance its `items` have left, and how many of their
    /// bytes are confirmed.
    pub fn after_items(&mut self, id: BlockId, items: Option<(f64, f64)>) {
        let seeder = self.memory.get_mut(id).and_then(Transfer::seeder_mut);
        if let Some((seeder, (left, confirmed_bytes))) = seeder.zip(items) {
            seeder.after_items(left, confirmed_bytes);
        }
    }

    fn headroom(&self, now: Time, env: &Env) -> Option<Headroom> {
        self.load.headroom(now, env.peers.members.slot_duration(), self.tuning.quota)
    }

    /// The bytes a second that the fixed costs of all streams' slices may take, if the load bounds them.
    pub fn rate_for_slices(&self, now: Time, env: &Env) -> Option<f64> {
        self.headroom(now, env).map(|it| it.for_slices * pace(env))
    }

    /// Gives the last slices of a block as many spare chunks as the slowest links have room for.
    fn hurry_slices(&mut self, now: Time, block: &Header, env: &Env) {
        let turn = block.id().same_turn();
        let is_its_slice = |it: &Transfer| it.label().is_slice() && turn.contains(&it.id());
        let slices = self.memory.iter().filter(|it| is_its_slice(it));
        let wanted: f64 = slices.filter_map(|it| Some(it.last_spares(now)?.relays)).sum();
        let k = f64::from(block.commitment.layout().k());
        let room = self.headroom(now, env).map_or(f64::INFINITY, |it| it.for_spares * k);
        let share = (room / wanted.max(1.0)).min(1.0);
        self.memory.iter_mut().filter(|it| is_its_slice(it)).for_each(|it| it.hurry(now, share));
    }

    /// Has a recipe's block wait for it, and take only the parity that it names.
    pub fn tie_to_block(&mut self, now: Time, recipe: &BlobHeader, env: &Env) {
        let Content::Recipe { block, parity } = recipe.content() else { return };
        let ticket = self.memory.get(block.id()).and_then(Transfer::ticket);
        if let Some((recipe, ticket)) = self.memory.get_mut(recipe.id()).zip(ticket) {
            recipe.change_ticket(|own| *own = ticket);
        }
        self.hurry_slices(now, block, env);
        let Some(transfer) = self.memory.get_mut(block.id()).filter(|it| !it.is_whole()) else {
            return;
        };
        transfer.expect_recipe();
        transfer.limit_to(*parity, self.tuning.limit);
        if transfer.is_contested() {
            self.contest(block.id());
        }
    }

    /// A block's recipe has been rebuilt. Says whether the block still has a use for it.
    pub fn on_recipe(&mut self, now: Time, block: BlockId, is_sound: bool) -> bool {
        let transfer =
            self.memory.get_mut(block).filter(|it| it.fetcher().is_some() && !it.is_whole());
        transfer.map(|transfer| transfer.on_recipe(now, is_sound)).is_some()
    }

    pub fn on_drafted(&mut self, cx: &mut Cx, id: BlockId, need: Option<u32>, env: &Env) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.on_drafted(cx, need, env);
        }
    }

    /// A recipe is seeded until its block has spread. If it has not been enough for that, its further
    /// seeds would only spend the allowance that the block now needs.
    pub fn on_more(&mut self, cx: &mut Cx, peer: PeerId, id: BlockId, env: &Env) {
        let Some(transfer) = self.memory.get_mut(id) else { return };
        if transfer.is_whole() {
            return transfer.on_want_whole(cx, peer);
        }
        transfer.on_more(cx.now, peer, env);
        if transfer.has_recipe() && transfer.seeder_mut().is_some() {
            let is_recipe = |label: &Label| !label.is_block() && !label.is_items();
            let recipes = self.memory.iter_mut().filter(|t| t.id().slot == id.slot);
            let recipes = recipes.filter(|t| is_recipe(t.label()));
            recipes.filter_map(Transfer::seeder_mut).for_each(Seeder::end_when_held);
        }
        self.finish_items_first(cx.now);
    }

    /// Many have said More for a block that cannot afford to go plainly. What they lack is likely to be
    /// the blobs that have not spread, and finishing those may cost far less than the parity for their
    /// holes. So the blobs go first, and the block's limit is lifted when they are out, or overdue.
    pub(super) fn finish_items_first(&mut self, now: Time) {
        let short = self.memory.iter().find_map(|it| Some((it.id(), it.short_since()?)));
        let Some((id, since)) = short else { return };
        let blobs =
            self.memory.iter_mut().filter(|t| t.id().slot == id.slot && t.label().is_items());
        let is_in_time = now - since < ITEMS_TIME;
        let unfinished = blobs.filter_map(Transfer::seeder_mut).map(|it| it.finish(is_in_time));
        if unfinished.filter(|&is_unfinished| is_unfinished).count() == 0
            && let Some(block) = self.memory.get_mut(id)
        {
            block.lift_limit();
        }
    }

    /// The slots that the chain has left behind while a block with a recipe is on its way. Their blobs stay, or the
    /// block would begin again as a plain one.
    pub fn outlasting(&self, now: Time, env: &Env) -> Vec<Slot> {
        let first_live = *env.peers.members.live_slots().start();
        let is_on_its_way = |it: &&Transfer| {
            it.is_live()
                && it.has_recipe()
                && it.age(now) < LIVE_FOR
                && (it.fetcher().is_some() || it.is_spreading() || now - it.used_at() < FLOWING)
        };
        let slots = self.memory.iter().filter(is_on_its_way).map(|it| it.id().slot);
        slots.filter(|&slot| slot < first_live).collect()
    }

    /// The chunks of a blob that are in memory.
    pub fn blob(&self, id: BlockId) -> Option<&super::Verified> {
        self.memory.get(id).map(Transfer::held)
    }

    pub fn on_kept(&mut self, cx: &mut Cx, id: BlockId) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.on_kept(cx);
        }
    }

    pub fn on_blob_want(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        id: BlockId,
        wanted: (&IndexSet, &IndexSet),
        env: &Env,
    ) {
        let named = self.memory.get(id).map(|blob| (blob.label().clone(), blob.alias()));
        if let Some(named) = named {
            self.on_want(cx, peer, named, wanted, env);
        }
    }

    pub fn on_blob_query(&mut self, cx: &mut Cx, peer: PeerId, id: BlockId) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.on_blob_query(cx, peer);
        }
    }

    /// Gives a peer the header of a blob that is in memory, unless this link has carried it.
    pub fn announce(&mut self, cx: &mut Cx, peer: PeerId, id: BlockId) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.announce(cx, peer);
        }
    }

    /// Whether the block of a slot other than this one is coming in, and can still be on time. Otherwise a
    /// proposer that made its own block late would keep the next one's items from going ahead.
    pub fn is_other_block_arriving(&self, now: Time, slot: Slot) -> bool {
        self.memory.iter().any(|other| {
            let is_fresh = other.is_timed() && other.age(now) < DEADLINE;
            other.id().slot != slot
                && !other.label().is_slice()
                && is_fresh
                && other.inflow().rate > 0.0
        })
    }
}

/// A block waits this long for its blobs to be finished, in which their overdue seeds can go again.
const ITEMS_TIME: Duration = Duration::from_millis(900);
