//! The write buffer: blocks and chunks that wait for the disk.
//!
//! A node that has called a block available counts as holding it. So a block's verdict is *withheld* until the
//! block has a place in the buffer, or is *backed*: enough linked peers say that they have synced it. Only a backed
//! block ever loses its place.
//!
//! Where several propose at once, each block counts against its proposer, its *owner*. An owner gets a place only
//! if half as much as it then has stays free (Choudhury and Hahne, 1998), so floods leave room for the others.
//! Saves take turns by virtual time, so each owner gets an equal share of the disk's speed.

use std::collections::{BTreeMap, BTreeSet};

use swell_codec::{Chunk, Commitment, Pieces, Root, Verdict};
use swell_types::{IndexSet, PeerId, PublicKey, Timing, ToSave};

/// A block counts for this much at least, which bounds the number of small ones.
const MIN_BYTES: u64 = 16 << 10;
/// Each new block looks at all that are withheld, so their number is bounded too.
const MAX_WITHHELD: usize = 256;

/// The proposer of a block, where slots have several. All other blocks share one account.
pub type Owner = Option<PublicKey>;

/// Checked chunks of one root.
#[derive(Clone, Debug)]
pub enum Source {
    Verdict(Verdict),
    Pieces(Pieces),
}

impl Source {
    fn chunks(&self) -> &[Chunk] {
        match self {
            Self::Verdict(Verdict::Available(_)) => &[],
            Self::Verdict(Verdict::Invalid(evidence)) => &evidence.pieces().chunks,
            Self::Pieces(pieces) => &pieces.chunks,
        }
    }

    pub fn indexes(&self) -> IndexSet {
        match self {
            Self::Verdict(Verdict::Available(block)) => (0..block.commitment().layout().n()).into(),
            _ => self.chunks().iter().map(Chunk::index).collect(),
        }
    }

    /// Those of the wanted chunks that are here.
    pub fn take(&self, wanted: &IndexSet) -> Vec<Chunk> {
        match self {
            Self::Verdict(Verdict::Available(block)) => {
                wanted.intersection(&self.indexes()).iter().map(|it| block.chunk(it)).collect()
            }
            _ => self.chunks().iter().filter(|it| wanted.contains(it.index())).cloned().collect(),
        }
    }

    /// `chunks` must all be here.
    pub fn to_save(&self, chunks: IndexSet) -> ToSave {
        match self {
            Self::Verdict(Verdict::Available(block)) if !chunks.is_empty() => {
                ToSave::FromBlock(block.clone(), chunks)
            }
            _ => Pieces::from_iter(self.take(&chunks)).into(),
        }
    }

    pub fn bytes(&self, commitment: Commitment) -> u64 {
        (u64::from(self.indexes().len()) * commitment.layout().chunk_bytes() as u64).max(MIN_BYTES)
    }
}

#[derive(Clone, Copy, Debug)]
enum State {
    Placed,
    /// The block has no place, and its verdict has not been given.
    Withheld(Timing),
}

#[derive(Clone, Debug)]
struct Buffered {
    source: Source,
    bytes: u64,
    owner: Owner,
    /// The virtual time of its save, while it waits for the disk.
    turn: Option<u64>,
    state: State,
    /// The linked peers that say they have synced the block, and whether they are enough.
    holders: BTreeSet<PeerId>,
    is_backed: bool,
    serial: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Buffer {
    all: BTreeMap<Root, Buffered>,
    /// The bytes of the blocks that have a place. Withheld ones have a third as much room again.
    placed_bytes: u64,
    room_bytes: u64,
    /// Each owner's part of the placed bytes.
    owned_bytes: BTreeMap<Owner, u64>,
    /// The blocks that wait for the disk, by their turns, and the last turn that has come.
    turns: BTreeSet<(u64, Root)>,
    last_turn: u64,
    /// The withheld roots, oldest first.
    withheld: Vec<Root>,
    serial: u64,
}

impl Buffer {
    pub fn new(room_bytes: u64) -> Self {
        Self { room_bytes, ..Self::default() }
    }

    pub fn get(&self, root: Root) -> Option<&Source> {
        self.all.get(&root).map(|buffered| &buffered.source)
    }

    pub fn verdict(&self, root: Root) -> Option<&Verdict> {
        match self.get(root)? {
            Source::Verdict(verdict) => Some(verdict),
            Source::Pieces(_) => None,
        }
    }

    pub fn is_withheld(&self, root: Root) -> bool {
        self.withheld.contains(&root)
    }

    pub fn is_half_full(&self) -> bool {
        self.placed_bytes >= self.room_bytes / 2
    }

    /// True if there is room for more of this owner's than live blocks.
    pub fn has_spare_room(&self, owner: Owner) -> bool {
        !self.is_half_full()
            || (owner.is_some() && self.owned(owner) == 0 && self.has_place(owner, 0))
    }

    fn owned(&self, owner: Owner) -> u64 {
        self.owned_bytes.get(&owner).copied().unwrap_or(0)
    }

    fn has_place(&self, owner: Owner, bytes: u64) -> bool {
        let to_stay_free = owner.map_or(0, |_| bytes + (self.owned(owner) + bytes) / 2);
        self.placed_bytes + to_stay_free < self.room_bytes || self.placed_bytes == 0
    }

    fn insert(&mut self, commitment: Commitment, owner: Owner, source: Source, state: State) {
        let root = commitment.root();
        self.remove(root);
        self.serial += 1;
        let (bytes, serial) = (source.bytes(commitment), self.serial);
        self.all.insert(
            root,
            Buffered {
                source,
                bytes,
                owner,
                turn: None,
                state,
                holders: BTreeSet::new(),
                is_backed: false,
                serial,
            },
        );
        match state {
            State::Placed => self.place(root),
            State::Withheld(_) => self.withheld.push(root),
        }
    }

    fn place(&mut self, root: Root) {
        let buffered = self.all.get_mut(&root).expect("it is buffered");
        buffered.state = State::Placed;
        self.placed_bytes += buffered.bytes;
        *self.owned_bytes.entry(buffered.owner).or_default() += buffered.bytes;
        self.withheld.retain(|&other| other != root);
    }

    /// Gives a buffered root a turn for the disk, after as many bytes as its owner has here.
    pub fn queue(&mut self, root: Root) {
        if let Some(buffered) = self.all.get_mut(&root).filter(|it| it.turn.is_none()) {
            let turn = self.last_turn + self.owned_bytes[&buffered.owner];
            self.turns.insert((*buffered.turn.insert(turn), root));
        }
    }

    /// The root whose turn for the disk is next.
    pub fn next_turn(&mut self) -> Option<Root> {
        let root;
        (self.last_turn, root) = self.turns.pop_first()?;
        self.all.get_mut(&root)?.turn = None;
        Some(root)
    }

    /// Adds chunks that have no verdict, unless that would take room which blocks may need.
    pub fn add_pieces(&mut self, commitment: Commitment, owner: Owner, mut chunks: Vec<Chunk>) {
        if self.verdict(commitment.root()).is_none() && self.has_spare_room(owner) {
            let known = self.get(commitment.root()).map_or(&[][..], Source::chunks);
            chunks.extend(known.iter().cloned());
            chunks.sort_by_key(Chunk::index);
            chunks.dedup_by_key(|chunk| chunk.index());
            self.insert(
                commitment,
                owner,
                Source::Pieces(Pieces::from_iter(chunks)),
                State::Placed,
            );
        }
    }

    /// Adds a block, whose verdict is withheld until [`release`](Self::release) gives it.
    pub fn add_verdict(
        &mut self,
        commitment: Commitment,
        owner: Owner,
        verdict: Verdict,
        timing: Timing,
    ) {
        if self.verdict(commitment.root()).is_none() {
            self.insert(commitment, owner, Source::Verdict(verdict), State::Withheld(timing));
        }
    }

    pub fn remove(&mut self, root: Root) {
        let Some(Buffered { state, bytes, owner, turn, .. }) = self.all.remove(&root) else {
            return;
        };
        turn.map(|turn| self.turns.remove(&(turn, root)));
        if let State::Withheld(_) = state {
            return self.withheld.retain(|&other| other != root);
        }
        self.placed_bytes -= bytes;
        match self.owned(owner) - bytes {
            0 => self.owned_bytes.remove(&owner),
            left => self.owned_bytes.insert(owner, left),
        };
    }

    /// Finds places for withheld blocks. Gives the verdicts that need wait no longer, and the roots that
    /// have left the buffer unsaved. `is_saving` is true of the roots that the disk is writing.
    pub fn release(
        &mut self,
        is_saving: impl Fn(Root) -> bool,
    ) -> (Vec<(Root, Verdict, Timing)>, Vec<Root>) {
        let (mut released, mut dropped, mut spares) = (Vec::new(), Vec::new(), None);
        let mut waiting = self.withheld.clone();
        waiting.sort_by_key(|root| self.owned(self.all[root].owner));
        for root in waiting {
            let Buffered { state: State::Withheld(timing), bytes, owner, is_backed, .. } =
                self.all[&root]
            else {
                continue;
            };
            while !self.has_place(owner, bytes)
                && let Some(spare) = spares.get_or_insert_with(|| self.spares(&is_saving)).pop()
            {
                self.remove(spare);
                dropped.push(spare);
            }
            let has_place = self.has_place(owner, bytes);
            if has_place || is_backed {
                released.extend(self.verdict(root).map(|verdict| (root, verdict.clone(), timing)));
            }
            if has_place {
                self.place(root);
            } else if is_backed {
                self.remove(root);
                dropped.push(root);
            }
        }
        while let Some(root) = self.excess() {
            self.remove(root);
            dropped.push(root);
        }
        (released, dropped)
    }

    /// The oldest withheld block of the owner that has the most, if the other withheld ones fill their room.
    fn excess(&self) -> Option<Root> {
        let (mut total, mut owners) = (0, BTreeMap::new());
        for root in &self.withheld {
            let Buffered { owner, bytes, .. } = self.all[root];
            owners.entry(owner).or_insert((self.owned(owner), *root)).0 += bytes;
            total += bytes;
        }
        let (_, root) = owners.into_values().max()?;
        (total - self.all[&root].bytes >= self.room_bytes / 3 || self.withheld.len() > MAX_WITHHELD)
            .then_some(root)
    }

    /// The blocks that may lose their places, newest first.
    fn spares(&self, is_saving: impl Fn(Root) -> bool) -> Vec<Root> {
        self.newest_first(|root, it| {
            matches!(it.state, State::Placed)
                && (it.is_backed || matches!(it.source, Source::Pieces(_)))
                && !is_saving(root)
        })
    }

    /// The blocks that are not backed, newest first.
    pub fn unbacked(&self) -> Vec<Root> {
        self.newest_first(|_, it| !it.is_backed && matches!(it.source, Source::Verdict(_)))
    }

    fn newest_first(&self, counts: impl Fn(Root, &Buffered) -> bool) -> Vec<Root> {
        let mut roots = Vec::from_iter(self.all.iter().filter(|(root, it)| counts(**root, it)));
        roots.sort_unstable_by_key(|(_, buffered)| buffered.serial);
        roots.into_iter().rev().map(|(&root, _)| root).collect()
    }

    pub fn is_holder(&self, root: Root, peer: PeerId) -> bool {
        self.all.get(&root).is_some_and(|buffered| buffered.holders.contains(&peer))
    }

    pub fn on_holder(
        &mut self,
        root: Root,
        peer: PeerId,
        are_enough: impl Fn(&BTreeSet<PeerId>) -> bool,
    ) {
        if let Some(buffered) = self.all.get_mut(&root) {
            buffered.holders.insert(peer);
            buffered.is_backed = are_enough(&buffered.holders);
        }
    }

    /// A peer may come back without its disk, so the holders of its blocks are counted afresh.
    pub fn on_link_down(&mut self, peer: PeerId) {
        for buffered in self.all.values_mut().filter(|it| it.holders.contains(&peer)) {
            (buffered.holders, buffered.is_backed) = Default::default();
        }
    }

    pub fn check_invariants(&self) {
        let placed = self.all.values().filter(|it| matches!(it.state, State::Placed));
        assert_eq!(self.placed_bytes, placed.clone().map(|it| it.bytes).sum::<u64>());
        assert_eq!(self.all.len(), placed.count() + self.withheld.len());
    }
}
