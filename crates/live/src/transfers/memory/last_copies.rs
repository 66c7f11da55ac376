//! Blocks that have their verdict, and that the disk has not taken.
//!
//! A node that has called a block available counts as holding it. So that verdict is *withheld* until
//! the block has a place in a room that nothing else can take, or has a *keeper*: a linked peer that has
//! signed for it. Only a block that has a keeper ever loses its place.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use swell_codec::{Encoded, Root};

use super::{Entry, FETCH_TURN, Memory};
use crate::cx::Cx;
use crate::signal::{Seek, Signal};
use crate::transfers::env::Env;
use crate::wire::Message;
use crate::{BlockId, IndexSet, PeerId, Time};

/// An unsaved block is as safe as can be told once so many peers claim it, or over a third of the links.
const AMPLE_HOLDERS: usize = 16;
/// So many links are asked at a time for their receipts. Each answers as soon as it has saved the block.
const ASKED_AT_ONCE: usize = 8;
/// Others are asked after this long, once round the world, and then after twice as long, up to 8 s.
const ASK_AGAIN: Duration = Duration::from_millis(250);
const MAX_ASK_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub(super) struct LastCopy {
    /// Whether it is in the room.
    pub has_place: bool,
    is_withheld: bool,
    /// The peers that have signed for it.
    signers: IndexSet,
    asked: u32,
    ask_at: Time,
}

impl Entry {
    fn claimants<'a>(&self, env: &Env<'a>) -> impl Iterator<Item = PeerId> + use<'a> {
        env.holders.get(self.transfer.id().root).into_iter().flat_map(|it| it.whole_holders())
    }

    /// Whether it has its verdict, and the disk could not give that again.
    fn is_only_in_memory(&self, env: &Env) -> bool {
        let (root, k) = (self.transfer.id().root, self.transfer.held().layout().k());
        self.transfer.is_unsaved() && env.custody.held_of(root).len() < k
    }

    /// Whether it would be lost if its memory were needed.
    fn is_exposed(&self, env: &Env) -> bool {
        self.is_only_in_memory(env) && !self.last_copy.has_place && !self.has_keeper(env)
    }

    /// A receipt names a slot, so for a block under a stand-in a claim must do.
    fn has_keeper(&self, env: &Env) -> bool {
        let id = self.transfer.id();
        let is_stand_in = || env.catalog.get(id).is_some_and(|record| record.is_stand_in);
        self.last_copy.signers.iter().any(|peer| env.peers.links.is_live(PeerId(peer)))
            || (is_stand_in() && self.claimants(env).next().is_some())
    }
}

fn ample_holders(env: &Env) -> usize {
    AMPLE_HOLDERS.min(env.peers.links.linked().len() / 3 + 1)
}

impl Memory {
    /// Says whether a block's new verdict must wait. It then comes from [`release`](Self::release).
    pub fn withhold(&mut self, id: BlockId, env: &Env) -> bool {
        self.choose_last_copies(env);
        // Its twins have the block too, and any of them may be the last to leave memory.
        let is_twin = |it: &Entry| it.transfer.id().root == id.root && it.transfer.is_unsaved();
        let is_withheld = self.entries.iter().any(is_twin)
            && self.entries.iter().all(|entry| !is_twin(entry) || entry.is_exposed(env));
        for entry in self.entries.iter_mut().filter(|entry| is_twin(entry)) {
            entry.last_copy.is_withheld = is_withheld;
        }
        is_withheld
    }

    pub fn is_withheld(&self, root: Root) -> bool {
        self.entries.iter().any(|it| it.last_copy.is_withheld && it.transfer.id().root == root)
    }

    /// The blocks whose verdicts need wait no longer.
    pub fn release(&mut self, env: &Env) -> Vec<(BlockId, Arc<Encoded>)> {
        if !self.entries.iter().any(|entry| entry.last_copy.is_withheld) {
            return Vec::new();
        }
        self.choose_last_copies(env);
        let mut released = Vec::new();
        for entry in &mut self.entries {
            let is_given = || env.catalog.outcome_of(entry.transfer.id().root).is_some();
            if entry.last_copy.is_withheld && (!entry.is_exposed(env) || is_given()) {
                entry.last_copy.is_withheld = false;
                let block = entry.transfer.held().whole();
                released.extend(block.map(|block| (entry.transfer.id(), block.clone())));
            }
        }
        for entry in &mut self.entries {
            let root = entry.transfer.id().root;
            entry.last_copy.is_withheld &= released.iter().all(|(id, _)| id.root != root);
        }
        released
    }

    /// A peer has signed for a block.
    pub fn on_receipt(&mut self, id: BlockId, peer: PeerId) {
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.transfer.id() == id) {
            entry.last_copy.signers.insert(peer.0);
        }
    }

    /// A peer may come back without its disk.
    pub fn on_link_down(&mut self, peer: PeerId) {
        self.entries.iter_mut().for_each(|entry| _ = entry.last_copy.signers.remove(peer.0));
    }

    /// Shares out the room, which is half of the memory again. Blocks with no keeper come first, then
    /// those that the fewest peers claim, and then the oldest.
    pub(super) fn choose_last_copies(&mut self, env: &Env) {
        let mut unsaved = Vec::new();
        for (position, entry) in self.entries.iter_mut().enumerate() {
            let had_place = std::mem::take(&mut entry.last_copy.has_place);
            if entry.is_only_in_memory(env) {
                let has_keeper = entry.has_keeper(env);
                let holders = entry.claimants(env).count().min(ample_holders(env));
                let may_lose = has_keeper || !had_place;
                unsaved.push((may_lose, has_keeper, holders, position));
            }
        }
        unsaved.sort_unstable();
        let mut used = 0;
        for (count, (may_lose, .., position)) in unsaved.into_iter().enumerate() {
            if may_lose && (used >= self.max_bytes / 2 || count >= self.max_count) {
                break;
            }
            used += self.entries[position].transfer.bytes();
            self.entries[position].last_copy.has_place = true;
        }
    }

    /// Asks who else has the old blocks that the disk has not taken, and if room may run short, who keeps them.
    pub(super) fn seek_keepers(&mut self, cx: &mut Cx, env: &Env) {
        let is_short = env.custody.is_failing(cx.now)
            || self.entries.iter().any(|entry| entry.last_copy.is_withheld);
        for entry in self.entries.iter_mut().filter(|entry| entry.is_only_in_memory(env)) {
            let id = entry.transfer.id();
            let is_old = !entry.transfer.is_live() && entry.transfer.age(cx.now) > FETCH_TURN;
            if is_old {
                let is_short = entry.claimants(env).count() < ample_holders(env);
                cx.raise(Signal::Seek(id, Seek { is_urgent: false, is_short }));
            }
            if is_short && cx.now >= entry.last_copy.ask_at && !entry.has_keeper(env) {
                let LastCopy { asked, ask_at, .. } = &mut entry.last_copy;
                *ask_at = cx.now + ASK_AGAIN * (1 << MAX_ASK_DOUBLINGS.min(*asked));
                *asked += 1;
                for peer in env.peers.links.live().choose_multiple(&mut cx.rng, ASKED_AT_ONCE) {
                    cx.send(peer, Message::WantReceipts { block: id, lane: false });
                }
            }
        }
    }
}
