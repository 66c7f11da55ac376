//! Twins: blocks of different slots that have the same root, and so the same chunks.
//!
//! An idle chain publishes the same bytes in every slot, and any proposer can sign any root. Each live slot has
//! its own transfer, since its header and its receipts must travel. The transfers share one verdict and one copy
//! of the chunks. A request by name is for the root: the holder serves it from whichever transfer has most, and
//! the asker takes the pieces under whichever alias they come.

use swell_codec::{Root, Verdict};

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
        let in_memory = self.memory.of_root(root);
        let known = in_memory
            .filter_map(|it| Some(((it.held().count(), it.is_own()), catalog.get(it.id())?)));
        let most =
            known.max_by_key(|&(count, record)| (count, record.label.header().map(|it| it.slot)));
        most.map(|(_, record)| record).or_else(|| catalog.with_root(root).next())
    }

    /// The most that is in memory of a root's block.
    pub fn held(&self, root: Root) -> Option<&Verified> {
        let blocks = self.memory.of_root(root).filter(|it| it.label().is_block());
        blocks.map(Transfer::held).max_by_key(|held| (held.has_verdict(), held.count()))
    }

    /// Opens a block that was gathered elsewhere, so that its verdict can be served.
    pub fn make_room(&mut self, cx: &mut Cx, record: &Record, env: &Env) {
        self.memory.open(cx, record.named(), Use::Live, env);
    }

    /// The block that answers a peer's request: the one that it names if that is live, since the
    /// request may be for its lanes, and otherwise the root's source.
    pub fn source_for<'a>(&self, id: BlockId, catalog: &'a Catalog) -> Option<&'a Record> {
        let live = self.live_alias(id).and_then(|_| catalog.get(id));
        live.or_else(|| self.source(id.root, catalog))
    }

    /// Our alias for a block that is fetching this root by name.
    pub fn asker_of(&self, root: Root) -> Option<Alias> {
        self.memory.of_root(root).find(|transfer| transfer.asks_for(root)).map(Transfer::alias)
    }

    /// A header has been admitted, perhaps in the place of another with which its block was opened.
    pub fn on_admitted(&mut self, record: &Record) {
        if let Some(transfer) = self.memory.get_mut(record.id()) {
            transfer.relabel(record.label.clone());
        }
    }

    /// The verdict on a root, if memory has it.
    pub fn verdict(&self, root: Root) -> Option<Verdict> {
        let twins = self.memory.of_root(root).filter(|it| it.label().is_block());
        twins.filter_map(|it| it.held().verdict()).next()
    }

    /// The blocks with this root that are still being fetched.
    pub fn unfinished(&self, root: Root) -> Vec<BlockId> {
        let fetched = self.memory.of_root(root).filter(|transfer| transfer.fetcher().is_some());
        fetched.map(Transfer::id).collect()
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
        // The alias may be a blob's.
        let is_twin = |transfer: &&Transfer| {
            let root = transfer.id().root;
            transfer.alias() != alias
                && transfer.asks_for(root)
                && (env.catalog.id_of(alias))
                    .and_then(|id| env.catalog.get(id).filter(|_| id.root == root))
                    .is_some_and(|record| record.alias == alias)
        };
        let root = env.catalog.id_of(alias)?.root;
        let twins: Vec<_> =
            self.memory.of_root(root).filter(is_twin).map(Transfer::alias).collect();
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
