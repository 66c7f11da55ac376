//! Blocks of different slots that have the same root, and so the same chunks.
//!
//! Any proposer can sign any root for its own slots. The slot decides a live block's lanes, and for
//! how long a block is kept. It decides nothing about chunks that are asked for by name: those are
//! served under whichever slot the holder has, and taken under whichever slot they come.

use std::sync::Arc;

use swell_codec::{Encoded, Root};

use super::transfer::Transfer;
use super::{Env, Transfers, Use, Verified, accept};
use crate::catalog::{Catalog, Meaning, Record};
use crate::cx::Cx;
use crate::signal::Alias;
use crate::wire::Piece;
use crate::{BlockId, PeerId};

impl Transfer {
    /// Whether it is fetching chunks of this root by name.
    pub(super) fn asks_for(&self, root: Root) -> bool {
        self.id().root == root && self.fetcher().is_some_and(|fetcher| !fetcher.follows_lanes())
    }
}

impl Transfers {
    /// The block under which a root is served: the one of which most is in memory.
    pub fn source<'a>(&self, root: Root, catalog: &'a Catalog) -> Option<&'a Record> {
        let in_memory = self.memory.iter().filter(|transfer| transfer.id().root == root);
        let known = in_memory
            .filter_map(|it| Some(((it.held().count(), it.is_own()), catalog.unexpired(it.id())?)));
        let most = known.max_by_key(|&(count, record)| (count, record.header.slot));
        most.map(|(_, record)| record).or_else(|| catalog.with_root(root).next())
    }

    /// The most that is in memory of a root's block.
    pub fn held(&self, root: Root) -> Option<&Verified> {
        let blocks = self.memory.iter().filter(|it| it.id().root == root);
        blocks.map(Transfer::held).max_by_key(|held| (held.has_verdict(), held.count()))
    }

    /// Opens a block that was gathered elsewhere, so that its verdict can be kept and saved.
    pub fn make_room(&mut self, cx: &mut Cx, record: &Record, env: &Env) {
        self.memory.open(cx, record.named(), Use::Live, env);
    }

    /// The block that answers a peer's request: the one that it names if that is live, since the
    /// request may be for its lanes, and otherwise the root's source.
    pub fn source_for<'a>(&self, id: BlockId, catalog: &'a Catalog) -> Option<&'a Record> {
        let live = self.live_alias(id).and_then(|_| catalog.unexpired(id));
        live.or_else(|| self.source(id.root, catalog))
    }

    /// Our alias for a block that is fetching this root by name.
    pub fn asker_of(&self, root: Root) -> Option<Alias> {
        self.memory.iter().find(|transfer| transfer.asks_for(root)).map(Transfer::alias)
    }

    /// A header has been admitted, perhaps in the place of another with which its block was opened.
    pub fn on_admitted(&mut self, record: &Record) {
        if let Some(transfer) = self.memory.get_mut(record.header.id()) {
            transfer.relabel(record.header.into());
        }
    }

    /// The block that a fetch is for, if a twin has it. They then share it, and nothing is read or rebuilt.
    /// A block that has custody of its own reads that back instead, if the disk can give the rest.
    pub fn whole_twin(&self, id: BlockId, env: &Env) -> Option<&Arc<Encoded>> {
        self.memory.get(id)?.fetcher()?;
        let is_new = env.custody.held(id).is_empty();
        let twins = self.memory.iter().filter(|it| it.id().root == id.root);
        let twins = twins.filter(|it| it.label().block().is_some() && (is_new || it.is_unsaved()));
        twins.filter_map(|it| it.held().whole()).next()
    }

    /// The blocks with this root that are still being fetched.
    pub fn unfinished(&self, root: Root) -> Vec<BlockId> {
        let fetched = self.memory.iter().filter(|transfer| transfer.fetcher().is_some());
        fetched.map(Transfer::id).filter(|id| id.root == root).collect()
    }

    /// Gives a piece to the twins of its block that ask for the root. If it is for them alone, this
    /// says whether it was of use.
    pub(super) fn give_to_twins(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        alias: Alias,
        piece: &Piece,
        env: &Env,
    ) -> Option<bool> {
        // The alias may be a blob's. A record that has expired here will do: its holder may have a lease.
        let is_twin = |transfer: &&Transfer| {
            let root = transfer.id().root;
            transfer.alias() != alias
                && transfer.asks_for(root)
                && (env.catalog.id_of(alias))
                    .and_then(|id| env.catalog.get(id).filter(|_| id.root == root))
                    .is_some_and(|record| record.alias == alias)
        };
        let twins: Vec<_> = self.memory.iter().filter(is_twin).map(Transfer::alias).collect();
        let mut is_useful = None;
        for twin in twins {
            let has_room = self.can_take(peer, Meaning::Block(twin), piece);
            let transfer = self.memory.by_alias_mut(twin).filter(|_| has_room);
            let is_taken = transfer.is_some_and(|transfer| {
                accept(cx, transfer, &mut self.waiting, [peer; 2], piece.clone(), env)
            });
            *is_useful.get_or_insert(false) |= is_taken;
        }
        let is_needed = |transfer: &Transfer| transfer.is_live() || transfer.fetcher().is_some();
        is_useful.filter(|_| !self.memory.by_alias(alias).is_some_and(is_needed))
    }
}
