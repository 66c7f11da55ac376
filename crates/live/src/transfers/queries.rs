//! What other parts ask about the blocks in memory. Nothing here changes state.

use std::time::Duration;

use swell_codec::{PACKET_CHUNK_BYTES, Root};

use super::downlink::Room;
use super::transfer::Transfer;
use super::{Env, FLOWING, Places, Transfers, scheduler};
use crate::catalog::Meaning;
use crate::egress::WINDOW;
use crate::signal::{Alias, Goal};
use crate::wire::{Hop, Piece};
use crate::{BlockId, IndexSet, PeerId, Purpose, Time};

/// Sending alone counts for this long after the last chunk came, which is when the slowest
/// subscribers finish. Otherwise one peer that kept asking could hold up all background work.
pub(super) const STRAGGLERS: Duration = Duration::from_millis(1500);
/// So few segments leave together with their header, whose acknowledgement is prompt.
const FEW_SEGMENTS: usize = 2;

/// A block can afford a delay on each hop of one part in so many of its time on the slowest links, and of its age.
const AFFORDABLE_PARTS: (u32, u32) = (64, 16);

impl Transfers {
    /// The least delay on each hop that any moving transfer can afford. Only plain live blocks can afford any.
    pub fn affordable_delay(&self, now: Time, env: &Env) -> Duration {
        let moving = self.memory.iter().filter(|it| now - it.used_at() < FLOWING);
        let (pace, (of_time, of_age)) = (scheduler::pace(env), AFFORDABLE_PARTS);
        let delay = |it: &Transfer| match it.is_live() && it.label().is_block() && !it.has_recipe()
        {
            true => (scheduler::time_at(it, pace) / of_time).min(it.age(now) / of_age),
            false => Duration::ZERO,
        };
        moving.map(delay).min().unwrap_or_default()
    }

    /// Whether a live block is on the wire here.
    pub fn is_flowing(&self, now: Time) -> bool {
        self.flowing_bytes(now) > 0
    }

    /// The length of the largest such block, or zero.
    pub fn flowing_bytes(&self, now: Time) -> u64 {
        let flowing = self.memory.iter().filter(|transfer| {
            let is_recent = transfer.is_seeding() || now - transfer.gained_at() < STRAGGLERS;
            let is_block = transfer.is_timed() || transfer.is_contested();
            is_block && is_recent && now - transfer.used_at() < FLOWING
        });
        flowing.map(|transfer| transfer.held().layout().block_bytes().max(1)).max().unwrap_or(0)
    }

    pub fn is_seeding(&self) -> bool {
        self.memory.iter().any(Transfer::is_seeding)
    }

    /// The length of the blocks that this node is seeding.
    pub fn seeding_bytes(&self) -> u64 {
        let seeding = self.memory.iter().filter(|it| it.is_seeding());
        seeding.map(|it| it.held().layout().block_bytes()).sum()
    }

    /// The same, leaving out items, which trickle.
    pub fn is_seeding_block(&self) -> bool {
        self.memory.iter().any(|it| it.is_seeding() && it.label().is_block())
    }

    /// Whether a proposer's cap may yet fall on this node, for a time that has begun.
    pub fn may_stand_in(&self, now: Time) -> bool {
        let blocks = self.memory.iter().filter(|it| it.label().is_block());
        blocks.filter(|it| it.may_stand_in()).any(|it| it.age(now) < WINDOW)
    }

    pub fn is_proposer(&self, peer: PeerId, of: Meaning) -> bool {
        matches!(of, Meaning::Block(a) if self.memory.by_alias(a).is_some_and(|t| t.is_proposer(peer)))
    }

    /// True if no further segment may follow this piece, so that its loss would show only after a delayed acknowledgement.
    pub fn ends_whole_block(&self, piece: &Piece, purpose: Purpose) -> bool {
        piece.hop == Hop::Copy
            && (purpose == Purpose::Resend || piece.bytes.len() < PACKET_CHUNK_BYTES)
            && self
                .memory
                .by_alias(piece.alias)
                .is_some_and(|it| it.is_whole() && it.held().segments().count() > FEW_SEGMENTS)
    }

    /// The most peers that draw on one live block here.
    pub fn takers(&self) -> usize {
        self.memory.iter().map(Transfer::takers).max().unwrap_or(0)
    }

    /// Whether this block's seeds are going out, which askers must wait for.
    pub fn askers_wait(&self, now: Time, id: BlockId) -> bool {
        self.memory.get(id).is_some_and(|transfer| now < transfer.askers_wait_until())
    }

    /// What is offered of the chunks that are `held`, to a peer that searches for the block or not.
    pub fn rationed(&self, id: BlockId, held: IndexSet, is_searched: bool) -> IndexSet {
        match self.memory.get(id) {
            Some(transfer) => transfer.rationed(held, is_searched),
            None => held,
        }
    }

    /// All that is in memory.
    pub fn ids(&self) -> impl Iterator<Item = BlockId> {
        self.memory.iter().map(Transfer::id)
    }

    /// Our aliases for the same.
    pub fn aliases(&self) -> impl Iterator<Item = Alias> {
        self.memory.iter().map(Transfer::alias)
    }

    /// Our alias for a block, if it is live.
    pub fn live_alias(&self, id: BlockId) -> Option<Alias> {
        self.memory.get(id).filter(|transfer| transfer.is_live()).map(Transfer::alias)
    }

    /// Our alias for a block, if it is live or being fetched, and so pays for its own messages.
    pub fn paying_alias(&self, id: BlockId) -> Option<Alias> {
        self.memory.get(id).filter(|t| t.is_live() || t.fetcher().is_some()).map(Transfer::alias)
    }

    /// The chunks of a block that are in memory.
    pub fn chunks(&self, id: BlockId) -> Option<&IndexSet> {
        self.memory.get(id).map(|transfer| transfer.held().chunks())
    }

    /// Whether the block needs no further fetch: for its verdict if `is_whole`, or else for custody.
    pub fn is_under_way(&self, id: BlockId, is_whole: bool) -> bool {
        self.memory.get(id).is_some_and(|transfer| match transfer.fetcher() {
            Some(fetcher) => !is_whole || *fetcher.goal() == Goal::Block,
            None => !transfer.is_serving(),
        })
    }

    /// True if any block with this root [is under way](Self::is_under_way).
    pub fn is_root_under_way(&self, root: Root, is_whole: bool) -> bool {
        self.memory.of_root(root).any(|transfer| self.is_under_way(transfer.id(), is_whole))
    }

    /// True if a fetch of this root waits for other blocks, for custody's read or for the codec.
    pub fn is_held_up(&self, root: Root) -> bool {
        let mut transfers = self.memory.of_root(root);
        transfers.any(|it| {
            it.is_decoding() || it.is_reading() || it.fetcher().is_some_and(|it| it.is_paused())
        })
    }

    /// The roots of the live blocks that have no verdict yet.
    pub fn arriving(&self) -> impl Iterator<Item = Root> {
        let live = self.memory.iter().filter(|it| it.is_live() && it.label().is_block());
        live.filter(|it| it.fetcher().is_some() || it.is_decoding()).map(|it| it.id().root)
    }

    /// True if the block is in memory only for peers that draw on its stored chunks.
    pub fn is_serving(&self, id: BlockId) -> bool {
        self.memory.get(id).is_some_and(Transfer::is_serving)
    }

    /// Whether the block is in memory, and waits for its verdict.
    pub fn is_decoding(&self, id: BlockId) -> bool {
        self.memory.get(id).is_some_and(Transfer::is_decoding)
    }

    /// The room that old blocks share.
    pub fn places(&self, now: Time, is_requested: impl Fn(Root) -> bool) -> Places {
        self.memory.places(now, is_requested)
    }

    /// Whether one more old block could be fetched from peers without slowing those under way.
    pub fn has_window_to_fetch(&self) -> bool {
        self.room == Room::ForAny || !self.is_fetching_old()
    }

    /// How many holders a fetch of a whole block looks for.
    pub fn holders_sought(&self) -> usize {
        self.tuning.fetcher.holders as usize
    }

    pub(super) fn is_fetching_old(&self) -> bool {
        self.memory.iter().any(|transfer| !transfer.is_live() && transfer.fetcher().is_some())
    }
}
