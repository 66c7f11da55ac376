//! Checks made apart from the node's own: that nobody sends it poison, and what it sends for a block.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustc_hash::FxHashMap;
use swell_codec::{Commitment, Proof, Root};
use swell_protocol::wire::{Message, Packet, Piece, PieceId, Run};
use swell_protocol::{
    BlockId, Engine, Input, MAX_ITEM_BLOBS, Output, PeerId, Recipe, Slot, Swarm, Time, live,
};

use super::Census;

/// The roots whose proofs are remembered, and the aliases that are for each peer.
const RECENT: usize = 16;

/// What a probe found in one sender's pieces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checked {
    /// How many it checked.
    pub checked: u64,
    /// How many of those failed.
    pub bad: u64,
}

/// The wire bytes of the packets that name one block.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sent {
    /// Those that carry one of its pieces.
    pub piece_bytes: u64,
    /// Those that only have a message about it.
    pub message_bytes: u64,
}

/// The findings at one validator. Clones share them.
#[derive(Clone, Debug)]
pub struct Probe {
    one_in: u32,
    findings: Arc<Mutex<BTreeMap<usize, Checked>>>,
    /// For each of the validator's own blocks, the wire bytes of the packets that name it.
    sent: Arc<Mutex<BTreeMap<BlockId, Sent>>>,
    /// For each slot, the wire bytes of the pieces that it has sent of that slot's blobs.
    blob_bytes: Arc<Mutex<BTreeMap<Slot, u64>>>,
    most_links: Arc<AtomicUsize>,
    most_peers: Arc<AtomicUsize>,
    all_bytes: Arc<AtomicU64>,
    /// For each root that is watched, the chunks that have come.
    reached: Arc<Mutex<BTreeMap<Root, BTreeSet<u32>>>>,
}

impl Probe {
    /// A probe that checks every proof, and one chunk in `one_in`.
    pub fn new(one_in: u32) -> Self {
        let (findings, sent, blob_bytes, most_links, most_peers, all_bytes, reached) =
            Default::default();
        Self { one_in, findings, sent, blob_bytes, most_links, most_peers, all_bytes, reached }
    }

    /// Watches what arrives at this engine, and changes nothing.
    pub fn wrap(&self, inner: Box<dyn Engine>) -> Box<dyn Engine> {
        let (aliases, early, proofs, own, own_blobs, given, census) = Default::default();
        Box::new(Probed {
            inner,
            probe: self.clone(),
            chunks_seen: 0,
            aliases,
            early,
            proofs,
            own,
            own_blobs,
            given,
            census,
            peers: BTreeSet::new(),
        })
    }

    /// The wire bytes of the packets that named one of the validator's own blocks, or that had a
    /// piece of one of its slot's blobs.
    pub fn sent_for(&self, block: BlockId) -> Sent {
        let mut sent = locked(&self.sent).get(&block).copied().unwrap_or_default();
        sent.piece_bytes += locked(&self.blob_bytes).get(&block.slot).unwrap_or(&0);
        sent
    }

    /// The wire bytes of every packet that the engine has sent.
    pub fn all_bytes(&self) -> u64 {
        self.all_bytes.load(Relaxed)
    }

    /// Notes from now on which of this root's chunks come.
    pub fn watch(&self, root: Root) {
        locked(&self.reached).entry(root).or_default();
    }

    /// Gives those that have come since the last call, if the root is watched.
    pub fn take_reached(&self, root: Root) -> Option<BTreeSet<u32>> {
        locked(&self.reached).get_mut(&root).map(std::mem::take)
    }

    /// The most links that the validator has had at one time.
    pub fn most_links(&self) -> usize {
        self.most_links.load(Relaxed)
    }

    /// The most peers that one of the validator's processes has had links to, over its whole life.
    pub fn most_peers(&self) -> usize {
        self.most_peers.load(Relaxed)
    }

    /// What has been found since the last call, by sender.
    pub fn take(&self) -> BTreeMap<usize, Checked> {
        std::mem::take(&mut locked(&self.findings))
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

struct Probed {
    inner: Box<dyn Engine>,
    probe: Probe,
    chunks_seen: u32,
    aliases: FxHashMap<PeerId, VecDeque<(u16, Commitment)>>,
    /// While a root is watched: the chunks that came before their sender had named their alias.
    early: FxHashMap<PeerId, BTreeMap<u16, BTreeSet<u32>>>,
    proofs: VecDeque<(Root, FxHashMap<u32, Proof>)>,
    /// The last blocks that it was given to publish, and its aliases once it has announced them.
    own: VecDeque<(BlockId, Option<u16>)>,
    /// The last blobs that it was given.
    given: VecDeque<Commitment>,
    /// Their slots, by alias.
    own_blobs: FxHashMap<u16, Slot>,
    census: Census,
    /// Every peer that this process has had a link to.
    peers: BTreeSet<PeerId>,
}

impl Probed {
    fn inspect(&mut self, peer: PeerId, packet: &Packet) {
        for (_, message) in &packet.messages {
            let announced = match message {
                Message::Announce(alias, header) => (*alias, header.commitment),
                Message::AnnounceBlob(alias, header) => (*alias, header.commitment()),
                _ => continue,
            };
            let aliases = self.aliases.entry(peer).or_default();
            aliases.truncate(RECENT - 1);
            aliases.push_front(announced);
            let early = self.early.get_mut(&peer).and_then(|early| early.remove(&announced.0));
            early.into_iter().for_each(|early| self.reach(announced.1.root(), early));
        }
        packet.piece.iter().for_each(|piece| self.inspect_piece(peer, piece));
    }

    fn inspect_piece(&mut self, peer: PeerId, piece: &Piece) {
        if let &Piece { alias, id: PieceId::Chunk(index), .. } = piece
            && !locked(&self.probe.reached).is_empty()
        {
            match self.aliases.get(&peer).into_iter().flatten().find(|it| it.0 == alias) {
                Some((_, commitment)) => self.reach(commitment.root(), [index.into()]),
                None => {
                    self.early
                        .entry(peer)
                        .or_default()
                        .entry(alias)
                        .or_default()
                        .insert(index.into());
                }
            }
        }
        if let Some(is_good) = self.check(peer, piece) {
            let mut findings = locked(&self.probe.findings);
            let found = findings.entry(crate::naming::node_of(peer)).or_default();
            found.checked += 1;
            found.bad += u64::from(!is_good);
        }
    }

    fn reach(&self, root: Root, chunks: impl IntoIterator<Item = u32>) {
        locked(&self.probe.reached).entry(root).and_modify(|reached| reached.extend(chunks));
    }

    fn count_blob(&mut self, packet: &Packet) {
        for (_, message) in &packet.messages {
            match message {
                Message::AnnounceBlob(alias, blob) if self.given.contains(&blob.commitment()) => {
                    self.own_blobs.insert(*alias, blob.id().slot)
                }
                Message::Announce(alias, _) | Message::AnnounceBlob(alias, _) => {
                    self.own_blobs.remove(alias)
                }
                _ => None,
            };
        }
        if let Some(&slot) = packet.piece.as_ref().and_then(|p| self.own_blobs.get(&p.alias)) {
            *locked(&self.probe.blob_bytes).entry(slot).or_default() += packet.wire_bytes() as u64;
        }
    }

    fn count(&mut self, packet: &Packet) {
        let wire_bytes = packet.wire_bytes() as u64;
        self.probe.all_bytes.fetch_add(wire_bytes, Relaxed);
        if !self.given.is_empty() {
            self.count_blob(packet);
        }
        let named = packet.messages.iter().filter_map(|(_, it)| Some((it.block()?, it)));
        let named = Vec::from_iter(named.filter(|_| !self.own.is_empty()));
        for (block, alias) in &mut self.own {
            let has_piece = packet.piece.as_ref().is_some_and(|piece| Some(piece.alias) == *alias);
            let mut is_named = has_piece;
            for (_, message) in named.iter().filter(|it| it.0 == *block) {
                if let Message::Announce(announced, _) = message {
                    alias.get_or_insert(*announced);
                }
                is_named = true;
            }
            if is_named {
                let mut sent = locked(&self.probe.sent);
                let sent = sent.entry(*block).or_default();
                let bytes = if has_piece { &mut sent.piece_bytes } else { &mut sent.message_bytes };
                *bytes += wire_bytes;
            }
        }
    }

    /// `None` if the piece is passed over, or if its header or proof has not been seen.
    fn check(&mut self, peer: PeerId, piece: &Piece) -> Option<bool> {
        if let PieceId::Chunk(_) = piece.id {
            self.chunks_seen = self.chunks_seen.wrapping_add(1);
            if !self.chunks_seen.is_multiple_of(self.probe.one_in) {
                return None;
            }
        }
        let aliases = self.aliases.get(&peer)?;
        let &(_, commitment) = aliases.iter().find(|(alias, _)| *alias == piece.alias)?;
        let known = self.proofs.iter().position(|(root, _)| *root == commitment.root());
        match piece.id {
            PieceId::Chunk(index) => {
                let group = commitment.layout().group_of(index.into());
                let proof = self.proofs[known?].1.get(&group)?;
                Some(proof.check_chunk(index.into(), piece.bytes.clone()).is_ok())
            }
            PieceId::Proof(group) => {
                let Ok(proof) = commitment.check_proof(group.into(), piece.bytes.clone()) else {
                    return Some(false);
                };
                if known.is_none() {
                    self.proofs.truncate(RECENT - 1);
                    self.proofs.push_front((commitment.root(), FxHashMap::default()));
                }
                self.proofs[known.unwrap_or(0)].1.insert(group.into(), proof);
                Some(true)
            }
        }
    }
}

impl Engine for Probed {
    fn handle(&mut self, now: Time, input: Input) {
        if let Some(links) = self.census.input(&input) {
            self.probe.most_links.fetch_max(links, Relaxed);
        }
        if let Input::Live(live::Input::Connected { peer, .. }) = input {
            self.peers.insert(peer);
            self.probe.most_peers.fetch_max(self.peers.len(), Relaxed);
        }
        match &input {
            Input::Live(live::Input::Packet(peer, packet)) => self.inspect(*peer, packet),
            Input::Live(live::Input::Connected { peer, .. })
            | Input::Live(live::Input::Disconnected(peer)) => {
                self.aliases.remove(peer);
                self.early.remove(peer);
            }
            Input::Live(live::Input::Ahead { blob, .. } | live::Input::Slice(_, _, blob))
            | Input::Live(live::Input::Hint { recipe: Some(Recipe { blob, .. }), .. }) => {
                self.given.truncate(RECENT * MAX_ITEM_BLOBS - 1);
                self.given.push_front(blob.commitment());
            }
            Input::Live(live::Input::Publish(slot, block)) => {
                let id = BlockId {
                    slot: *slot,
                    proposer: self.inner.swarm().key(),
                    root: block.commitment().root(),
                };
                // A block that is published again must not be counted twice.
                if self.own.iter().all(|(own, _)| *own != id) {
                    self.own.truncate(RECENT - 1);
                    self.own.push_front((id, None));
                }
            }
            _ => {}
        }
        self.inner.handle(now, input);
    }

    fn handle_run(&mut self, now: Time, peer: PeerId, run: Run) {
        let mut piece = run.head();
        for (id, chunk) in piece.id.and_following(run.chunks().len()).zip(run.chunks().iter()) {
            (piece.id, piece.bytes) = (id, chunk.bytes().clone());
            self.inspect_piece(peer, &piece);
        }
        self.inner.handle_run(now, peer, run);
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.inner.poll_transmit(now).inspect(|(_, packet)| self.count(packet))
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.inner.poll_output().inspect(|output| self.census.output(output))
    }

    fn deadline(&self) -> Time {
        self.inner.deadline()
    }

    fn swarm(&self) -> &Swarm {
        self.inner.swarm()
    }
}
