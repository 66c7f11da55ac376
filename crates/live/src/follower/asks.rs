//! What one source has announced on its present connection, and what it owes of each of those blocks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use swell_codec::Root;

use crate::cx::Cx;
use crate::serving::MAX_FEEDS;
use crate::signal::Alias;
use crate::wire::relay::Stripes;
use crate::wire::{Piece, PieceId};
use crate::{BlockId, Dropped, Header, Slot, Time};

/// So many chunks of a block may wait for their proofs: eight groups. Further ones come again.
const MAX_WAITING: usize = 256;
/// So many headers may wait for the chain's word on their slots. The oldest makes way.
const MAX_EARLY: usize = 16;
/// So many of an upstream's own blocks are asked for at a time, and so many more wait: its cap's time of the shortest slots.
const MAX_OWN: (usize, usize) = (MAX_FEEDS / 2, 640);
/// Pieces that have overtaken their header wait for it: so many bytes, for this long. The oldest makes way.
const STRAYS: (usize, Duration) = (384 << 10, Duration::from_secs(2));
/// Each counts as this many bytes at least.
const LEAST_STRAY_BYTES: usize = 512;
/// So many aliases are remembered whose blocks need nothing more, and so many promises that wait for their headers.
const MAX_REMEMBERED: usize = 4 * MAX_FEEDS;

/// What a source has said that it will send of a block, or has been asked for.
#[derive(Clone, Copy, Default)]
pub(crate) struct Promise {
    pub stripes: Stripes,
    /// How many chunks have yet to come.
    pub owed: u32,
    pub made_at: Time,
    /// How often it has been asked for something. A push does not count.
    pub requests: u32,
}

/// A block that a source has announced, and that this node wants.
pub(crate) struct Ask {
    /// As the source names it.
    pub id: BlockId,
    /// It has none once that has passed to another block, until it is announced again.
    pub alias: Option<Alias>,
    /// Another block with its root that the source has announced since, and its alias.
    pub twin: Option<(BlockId, Alias)>,
    /// Whether it is the source's own block, and was taken up in its turn.
    pub is_own: bool,
    pub promise: Promise,
    /// When the block last joined the source's queue. It leaves that whenever the source owes nothing of it.
    pub queued_at: Time,
    /// How many chunks have come, and whether any since the promise was new.
    pub served: u32,
    pub was_useful: bool,
    /// Since when the source has sent only later blocks. It sends live ones in order, so it has no more of this one.
    pub passed_at: Option<Time>,
    /// Its chunks that have overtaken their proofs.
    pub waiting: Vec<Piece>,
    /// The segments of a small block, by their offsets.
    pub segments: BTreeMap<usize, Bytes>,
}

impl Ask {
    pub fn new(id: BlockId, alias: Alias, is_own: bool, promise: Promise) -> Self {
        let (alias, waiting, segments) = (Some(alias), Vec::new(), BTreeMap::new());
        Self {
            id,
            alias,
            twin: None,
            is_own,
            promise,
            queued_at: promise.made_at,
            served: 0,
            was_useful: false,
            passed_at: None,
            waiting,
            segments,
        }
    }
}

#[derive(Default)]
pub(crate) struct Asks {
    open: Vec<Ask>,
    early: VecDeque<(Alias, Header)>,
    /// The source's own blocks that wait for their turn, and since when, oldest first.
    queued: VecDeque<(Alias, Header, Time)>,
    pushes: VecDeque<(Alias, Promise)>,
    ended: VecDeque<Alias>,
    strays: VecDeque<(Piece, Time)>,
    stray_bytes: usize,
}

fn stray_bytes(piece: &Piece) -> usize {
    piece.bytes.len().max(LEAST_STRAY_BYTES)
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, scale: usize) {
    queue.push_back(item);
    queue.drain(..queue.len().saturating_sub(MAX_REMEMBERED * scale));
}

/// The open blocks.
impl Asks {
    pub fn roots(&self) -> impl Iterator<Item = Root> {
        self.open.iter().map(|ask| ask.id.root)
    }

    /// The blocks of which the source owes something, in the order in which it sends old ones.
    pub fn owed_in_order(&self) -> impl Iterator<Item = Root> {
        let mut owed = Vec::from_iter(self.open.iter().filter(|ask| ask.promise.owed > 0));
        owed.sort_by_key(|ask| ask.queued_at);
        owed.into_iter().map(|ask| ask.id.root)
    }

    pub fn get(&self, root: Root) -> Option<&Ask> {
        self.open.iter().find(|ask| ask.id.root == root)
    }

    pub fn get_mut(&mut self, root: Root) -> Option<&mut Ask> {
        self.open.iter_mut().find(|ask| ask.id.root == root)
    }

    pub fn by_alias(&mut self, alias: Alias) -> Option<&mut Ask> {
        self.open.iter_mut().find(|ask| ask.alias == Some(alias))
    }

    /// A chunk of this open block has come.
    pub fn on_chunk(&mut self, now: Time, root: Root) {
        let position = self.roots().position(|it| it == root).unwrap_or(0);
        let (earlier, others) = self.open.split_at_mut(position);
        earlier.iter_mut().for_each(|ask| _ = ask.passed_at.get_or_insert(now));
        others.iter_mut().for_each(|ask| ask.passed_at = None);
    }

    pub fn open(&mut self, ask: Ask) {
        self.ended.retain(|&alias| Some(alias) != ask.alias);
        self.open.push(ask);
    }

    pub fn close(&mut self, root: Root, scale: usize) -> Option<Ask> {
        let ask = self.open.extract_if(.., |it| it.id.root == root).next()?;
        ask.alias.into_iter().for_each(|alias| self.end(alias, scale));
        Some(ask)
    }

    /// The source has named a block. One with very many may have had another alias for it, and may
    /// have used this one for another block. Pieces come under it only if the block `is_wanted`.
    pub fn on_alias(&mut self, alias: Alias, id: BlockId, is_wanted: bool) {
        self.queued.retain(|(was, header, _)| (*was == alias) == (header.id() == id));
        self.early.retain(|(was, header)| (*was == alias) == (header.id() == id));
        for ask in &mut self.open {
            ask.twin.take_if(|&mut (_, was)| was == alias);
            if is_wanted && ask.id.root == id.root && ask.id != id {
                ask.twin = Some((id, alias));
            }
        }
        // An alias that two blocks claim serves neither, until one is announced again.
        if let Some(other) = self.by_alias(alias) {
            other.alias.take_if(|_| other.id != id);
        } else if let Some(ask) = self.open.iter_mut().find(|ask| is_wanted && ask.id == id) {
            ask.alias = Some(alias);
        }
    }

    /// False if this is a chunk for which there is no room until proofs have come.
    pub fn can_take(&self, piece: &Piece) -> bool {
        let is_full =
            |ask: &Ask| ask.alias == Some(piece.alias) && ask.waiting.len() >= MAX_WAITING;
        matches!(piece.id, PieceId::Proof(_)) || !self.open.iter().any(is_full)
    }
}

/// Pushes, and the pieces that overtake their headers.
impl Asks {
    pub fn on_pushing(&mut self, cx: &Cx, alias: Alias, stripes: Stripes, owed: u32) {
        self.ended.retain(|&it| it != alias);
        self.take_push(alias);
        let promise = Promise { stripes, owed, made_at: cx.now, requests: 0 };
        push_bounded(&mut self.pushes, (alias, promise), cx.scale);
    }

    /// What the source has said that it pushes under this alias.
    pub fn take_push(&mut self, alias: Alias) -> Option<Promise> {
        let position = self.pushes.iter().position(|it| it.0 == alias)?;
        self.pushes.remove(position).map(|it| it.1)
    }

    /// Pieces under this alias are of no more use.
    pub fn end(&mut self, alias: Alias, scale: usize) {
        self.take_strays(alias);
        push_bounded(&mut self.ended, alias, scale);
    }

    /// Keeps a piece of no open block, unless its block is known to be over.
    pub fn keep_stray(&mut self, cx: &mut Cx, piece: Piece) {
        if !self.ended.contains(&piece.alias) {
            self.stray_bytes += stray_bytes(&piece);
            self.strays.push_back((piece, cx.now));
            self.drop_strays(cx);
        }
    }

    pub fn drop_strays(&mut self, cx: &mut Cx) {
        while let Some((piece, _)) =
            self.strays.pop_front_if(|it| self.stray_bytes > STRAYS.0 || cx.now - it.1 > STRAYS.1)
        {
            self.stray_bytes -= stray_bytes(&piece);
            cx.count_drop(Dropped::UncheckablePiece);
        }
    }

    pub fn take_strays(&mut self, alias: Alias) -> Vec<Piece> {
        let (taken, kept): (VecDeque<_>, _) =
            self.strays.drain(..).partition(|it| it.0.alias == alias);
        self.strays = kept;
        self.stray_bytes -= taken.iter().map(|it| stray_bytes(&it.0)).sum::<usize>();
        taken.into_iter().map(|it| it.0).collect()
    }
}

/// Headers that wait.
impl Asks {
    /// A source's own blocks may each wait for a cap to end, and those end in order. So a later one waits its turn,
    /// and takes no earlier one's place. Beyond the limit it is left to repair.
    pub fn queue(&mut self, cx: &mut Cx, alias: Alias, header: Header) {
        if self.queued.len() >= MAX_OWN.1 {
            cx.count_drop(Dropped::Transfer);
        } else if self.queued.iter().all(|it| (it.0, it.1) != (alias, header)) {
            self.queued.push_back((alias, header, cx.now));
        }
    }

    pub fn queued(&self) -> impl Iterator<Item = Root> {
        self.queued.iter().map(|it| it.1.id().root)
    }

    pub fn queued_at(&self, root: Root) -> Option<Time> {
        self.queued.iter().find(|it| it.1.id().root == root).map(|it| it.2)
    }

    /// The next of those, if its turn has come. Blocks from before the `oldest` slot hold none up.
    pub fn take_queued(&mut self, oldest: Slot) -> Option<(Alias, Header)> {
        let ahead = self.open.iter().filter(|ask| ask.is_own && ask.id.slot >= oldest);
        let next = self.queued.pop_front_if(|_| ahead.count() < MAX_OWN.0);
        next.map(|(alias, header, _)| (alias, header))
    }

    /// Keeps a header until the chain has said more of its slot. Repair finds any that makes way.
    pub fn keep_early(&mut self, cx: &mut Cx, alias: Alias, header: Header) {
        self.early.retain(|&(_, kept)| kept != header);
        self.early.push_back((alias, header));
        if self.early.len() > MAX_EARLY * cx.scale {
            cx.count_drop(Dropped::FutureHeader);
            self.early.pop_front();
        }
    }

    pub fn take_early(&mut self) -> VecDeque<(Alias, Header)> {
        std::mem::take(&mut self.early)
    }
}
