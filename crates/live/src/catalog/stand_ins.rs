//! Blocks that this node keeps under a header of its own, since it has no other that it can judge.
//!
//! That happens when the chain hands over a block that has expired, and when a client asks for a
//! block whose proposer this node was never told. A root binds its commitment, so neither needs
//! anybody's word. The stand-in gives the block a place in the catalog and on disk, at this node's
//! current slot. It is never live, and no peer is owed anything of it.

use std::time::Duration;

use swell_codec::{Commitment, Root};

use super::{Catalog, Record};
use crate::bucket::Bucket;
use crate::membership::Membership;
use crate::{BlockId, Config, Header, IndexSet, Slot, Time};

/// The chain may hand over this many blocks for each retained slot, so that the disk has a bound.
/// Further ones are only lent to the peers that want them.
const SUPPLIED_PER_SLOT: u64 = 4;
/// The clients' other records keep their room, however long the retention.
const MAX_SUPPLIED: u64 = 4096;
/// So many small blocks that clients have fetched may be left behind with their leases running. That is
/// a few megabytes of records, and lets a chain replay 26 blocks a second.
const MAX_LEFT_BEHIND: usize = 16_384;
/// A block that is carried outlasts its stand-in's slot for so long, which is twice the time that a fetch is promised in.
const CARRYING_TIME: Duration = Duration::from_secs(24);

/// The turns of blocks that lack room, in bytes. Housekeeping hands them out, so some are saved up.
pub(super) fn turns(config: &Config) -> Bucket {
    let bytes = SUPPLIED_PER_SLOT as f64 * config.max_block_bytes.max(1) as f64;
    let rate = bytes / config.slot_duration.as_secs_f64();
    Bucket::new(rate, Duration::from_millis(500))
}

fn max_supplied(members: &Membership) -> u64 {
    (SUPPLIED_PER_SLOT * members.calendar().retained()).min(MAX_SUPPLIED)
}

/// How many blocks a room has, and how many small ones, if it is this `part` of that for supplied blocks.
fn room(members: &Membership, part: impl Fn(u64) -> u64) -> [u64; 2] {
    [max_supplied(members), MAX_SUPPLIED].map(part)
}

impl Catalog {
    /// Whether this root is kept under a stand-in. It does not look at the root's other slots.
    pub fn has_stand_in(&self, root: Root) -> bool {
        let mut slots = self.stand_ins.range((root, 0)..=(root, Slot::MAX)).rev();
        slots.any(|&(root, slot)| self.unexpired(BlockId { slot, root }).is_some())
    }

    /// Whether to take the commitment of a header that was refused, for a client that waits for its root.
    /// Its slot and its signer do not matter, and neither do the blocks that were fetched before. Its size
    /// does, or a proposer could have a chain vote for a block over the limit.
    pub fn needs_stand_in(&self, refused: &Header) -> bool {
        self.with_root(refused.id().root).next().is_none()
            && refused.commitment.layout().block_bytes() <= self.max_block_bytes
    }

    /// Whether one more block may be kept that a peer wants. They get half of the room.
    pub fn has_room_for_peers(&self, members: &Membership) -> bool {
        self.has_fewer_stand_ins(members, |max| max / 2, |_| true)
    }

    /// The same for one that is to be sought for a follower, while `others` are that may take a place too.
    /// What this node's own clients have fetched takes none.
    pub fn has_room_for_search(&self, others: u64, members: &Membership) -> bool {
        let counts = |record: &Record| !record.is_fetched || record.is_for_follower;
        self.has_fewer_stand_ins(members, |max| (max / 2).saturating_sub(others), counts)
    }

    /// The same at a follower, which cannot carry a block instead. What its chain has supplied takes none either.
    pub fn has_room_to_pass_on(&self, others: u64, members: &Membership) -> bool {
        let counts = |record: &Record| record.is_for_follower;
        self.has_fewer_stand_ins(members, |max| (max / 2).saturating_sub(others), counts)
    }

    /// This stand-in has just been added for a follower's sake alone.
    pub fn on_fetched_for_follower(&mut self, id: BlockId) {
        self.records.entry(id).and_modify(|it| (it.is_fetched, it.is_for_follower) = (true, true));
    }

    /// Whether one more may be kept that only followers want. They get a quarter.
    pub fn has_room_for_followers(&self, members: &Membership) -> bool {
        self.has_fewer_stand_ins(members, |max| max / 4, |_| true)
    }

    /// Whether the chain may hand over one more that nobody has asked for. It has all the room that
    /// peers have left, and what it has fetched takes none.
    pub fn has_room_for_unasked(&self, members: &Membership) -> bool {
        self.has_fewer_stand_ins(members, |max| max, |record| !record.is_fetched)
    }

    /// The bytes that an emptied node may fetch on the word of few peers: as many as a chain may supply.
    pub fn room_for_strays(&self, members: &Membership) -> u64 {
        max_supplied(members).saturating_mul(self.max_block_bytes)
    }

    /// Whether the stand-ins that `count`, and are not on loan, leave some of this [`room`].
    fn has_fewer_stand_ins(
        &self,
        members: &Membership,
        part: impl Fn(u64) -> u64,
        counts: fn(&Record) -> bool,
    ) -> bool {
        let [max, max_small] = room(members, part);
        if self.stand_ins.len() < max as usize {
            return true;
        }
        let (mut held, mut all, mut bytes) = (0, 0, 0);
        let ids = self.stand_ins.iter().map(|&(root, slot)| BlockId { slot, root });
        let records = ids.filter(|id| !self.lent.contains(id)).map(|id| &self.records[&id]);
        let records = records.filter(|it| !it.is_fetched || it.header.slot >= self.oldest);
        let records = self.without_strays(records, members);
        for Record { header, .. } in records.filter(|record| counts(record)) {
            held += u64::from((self.oldest..=*members.live_slots().end()).contains(&header.slot));
            all += 1;
            bytes += header.commitment.layout().block_bytes();
        }
        // Those whose slots a jump has left behind stay for their leases, and have as much room again.
        // They share it with those of a false future, from a clock that has been put right.
        // Small ones may be more, since a chain that runs fast leaves them behind all the time.
        let are_small = bytes < max.saturating_mul(self.max_block_bytes);
        let most = (2 * max).max(if are_small { max_small } else { 0 });
        held < max && all < most
    }

    /// Strays have a room of their own. The disk does not tell them from other fetched blocks, so after a restart
    /// that room goes to all that were fetched before, as far as it reaches.
    fn without_strays<'a>(
        &self,
        records: impl Iterator<Item = &'a Record>,
        members: &Membership,
    ) -> impl Iterator<Item = &'a Record> {
        let (mut room, largest) = (self.room_for_strays(members), self.max_block_bytes);
        records.filter(|it| it.inherited.is_none()).filter(move |it| {
            let bytes = it.header.commitment.layout().block_bytes().min(largest);
            let may_be_stray = it.is_fetched && it.lease.is_some_and(|lease| lease.is_restored);
            let left = room.checked_sub(bytes).filter(|_| may_be_stray);
            room = left.unwrap_or(room);
            left.is_none()
        })
    }

    pub fn sign_stand_in(commitment: Commitment, config: &Config, members: &Membership) -> Header {
        Header::stand_in(&config.chain, &config.key, members.slot(), commitment)
    }

    /// Adds a stand-in of this node's own, unless its slot has a header with that root.
    pub fn add_stand_in(&mut self, now: Time, header: Header) -> &Record {
        self.keep(header.id());
        if self.get(header.id()).is_none() {
            let record = self.record(now, header, false);
            (record.is_stand_in, record.is_for_client) = (true, true);
            self.stand_ins.insert((header.id().root, header.slot));
        }
        &self.records[&header.id()]
    }

    /// Adds the header under which a block that the chain has handed over was saved.
    pub fn add_supplied(&mut self, now: Time, header: Header) {
        let is_new = self.get(header.id()).is_none() || self.lent.contains(&header.id());
        self.add_stand_in(now, header);
        self.records.entry(header.id()).and_modify(|record| {
            record.is_supplied |= is_new;
            record.inherited = None;
        });
    }

    /// A record of this root in a live slot that already has its room on the disk.
    pub fn live_with_room(&self, root: Root, members: &Membership) -> Option<BlockId> {
        let live =
            self.with_root(root).take_while(|it| it.header.slot >= *members.live_slots().start());
        live.filter(|it| !it.lacks_room).map(|it| it.header.id()).find(|id| !self.lent.contains(id))
    }

    /// Adds a stand-in for a block that a client waits for. A chain that replays its history leaves
    /// them behind faster than their leases end, so beyond some room their blocks wait for a turn.
    pub fn add_fetched(&mut self, now: Time, header: Header, members: &Membership) {
        let is_new = self.get(header.id()).is_none();
        let lacks_room = is_new && !self.has_room_for_fetched(members);
        self.add_stand_in(now, header);
        self.records.entry(header.id()).and_modify(|record| {
            record.is_fetched |= is_new;
            record.lacks_room |= lacks_room;
        });
    }

    /// These chunks of a block have been found on the disk. A supply saves exactly the first k, and a fetch
    /// a part or one more at least, so that tells which it was.
    pub fn on_found(&mut self, id: BlockId, chunks: &IndexSet) {
        if let Some(record) = self.records.get_mut(&id).filter(|record| record.is_stand_in) {
            record.is_fetched |= *chunks != (0..record.header.commitment.layout().k()).into();
        }
    }

    /// These chunks show that a block is invalid. No parity follows from the first k, so after a restart such a stray
    /// passes for supplied. It is saved only while that leaves the chain its half of the room.
    pub fn on_invalid(&mut self, id: BlockId, evidence: &IndexSet, members: &Membership) {
        let is_stray = |it: &&Record| it.is_stand_in && it.inherited.is_some() && !it.lacks_room;
        let Some(record) = self.get(id).filter(is_stray) else { return };
        if evidence.end() <= record.header.commitment.layout().k() {
            let invalid = self.stand_ins.iter().filter(|(root, _)| self.is_condemned(*root));
            let invalid = invalid.map(|&(root, slot)| &self.records[&BlockId { slot, root }]);
            let has_room =
                self.has_room_for_search(invalid.filter(is_stray).count() as u64, members);
            self.records.entry(id).and_modify(|record| record.lacks_room = !has_room);
        }
    }

    /// Whether those that have been left behind take less of the disk than supplied blocks may.
    fn has_room_for_fetched(&self, members: &Membership) -> bool {
        let (count, bytes) = self.left_behind();
        count < MAX_LEFT_BEHIND
            && bytes < max_supplied(members).saturating_mul(self.max_block_bytes)
    }

    /// Their number, and their bytes.
    fn left_behind(&self) -> (usize, u64) {
        let old = self.records.range(..super::first_in(self.oldest)).map(|(_, record)| record);
        let old = old.filter(|it| it.lease.is_some() && it.is_stand_in && !it.is_supplied);
        let old = old.filter(|it| it.inherited.is_none());
        let sizes = old.map(|record| record.header.commitment.layout().block_bytes());
        sizes.fold((0, 0), |(count, sum), bytes| (count + 1, sum + bytes))
    }

    /// A turn costs its block's bytes, but so many at least that a retention's turns are as many as
    /// the room takes. If leases end more slowly than that, every block counts as the largest.
    fn least_turn_bytes(&self, members: &Membership) -> u64 {
        let per_slot = MAX_LEFT_BEHIND as u64 / members.calendar().kept();
        let per_slot = if self.left_behind().0 < 2 * MAX_LEFT_BEHIND { per_slot } else { 0 };
        SUPPLIED_PER_SLOT.saturating_mul(self.max_block_bytes) / per_slot.max(SUPPLIED_PER_SLOT)
    }

    /// Housekeeping: gives room to the stand-ins of these roots that lack it, oldest first. With none to
    /// spare they still get turns, for a few of the largest in each slot's time, since a lease ends only as the chain goes on.
    pub fn give_turns(
        &mut self,
        now: Time,
        roots: impl Iterator<Item = Root>,
        members: &Membership,
    ) {
        let waiting = roots.filter_map(|root| self.waiting_for_room(root));
        let mut waiting = Vec::from_iter(waiting.map(|it| (it.seen_at, it.header.id())));
        waiting.sort_unstable();
        if waiting.is_empty() {
            return;
        }
        let (has_room, least) =
            (self.has_room_for_fetched(members), self.least_turn_bytes(members));
        for (_, id) in waiting {
            let bytes = self.records[&id].header.commitment.layout().block_bytes().max(least);
            if has_room || self.turns.try_spend(now, bytes as usize) {
                self.give_room(id);
            }
        }
    }

    pub fn give_room(&mut self, id: BlockId) {
        self.records.entry(id).and_modify(|record| record.lacks_room = false);
    }

    /// The stand-in of this root whose block waits for a turn. It does not look at the root's other slots.
    pub fn waiting_for_room(&self, root: Root) -> Option<&Record> {
        let &(root, slot) = self.stand_ins.range((root, 0)..=(root, Slot::MAX)).next_back()?;
        self.unexpired(BlockId { slot, root }).filter(|record| record.lacks_room)
    }

    /// Adds a stand-in that lasts until [`end_loans`](Self::end_loans), unless its slot has that root.
    pub fn add_loan(&mut self, now: Time, header: Header) -> bool {
        let is_added = self.get(header.id()).is_none();
        if is_added {
            self.add_stand_in(now, header);
            self.lent.insert(header.id());
        }
        is_added
    }

    /// The same for a block that is fetched for a peer.
    pub fn add_carried(&mut self, now: Time, header: Header) {
        if self.add_loan(now, header) {
            self.records.entry(header.id()).and_modify(|record| record.is_fetched = true);
        }
    }

    /// Whether this root is on loan, and not from the chain.
    pub fn is_carried(&self, root: Root) -> bool {
        self.loan_of(root).is_some_and(|id| self.records[&id].is_fetched)
    }

    /// The blocks that have lately been taken to be carried. A fast chain must not end those loans.
    pub fn being_carried(&self, now: Time) -> impl Iterator<Item = BlockId> {
        let is_new = move |it: &Record| it.is_fetched && now - it.seen_at < CARRYING_TIME;
        self.lent.iter().copied().filter(move |id| is_new(&self.records[id]))
    }

    pub fn is_lent(&self, id: BlockId) -> bool {
        self.lent.contains(&id)
    }

    /// The stand-in under which this root is on loan.
    pub fn loan_of(&self, root: Root) -> Option<BlockId> {
        let ids = self.stand_ins.range((root, 0)..=(root, Slot::MAX)).rev();
        let newest = ids.map(|&(root, slot)| BlockId { slot, root }).next();
        newest.filter(|&id| self.is_lent(id))
    }

    /// If this is a loan's stand-in, it is from now on retained as any other.
    pub fn keep(&mut self, id: BlockId) {
        self.lent.remove(&id);
    }

    /// Forgets the stand-ins of the loans that are over, and returns the aliases that they had.
    pub fn end_loans(&mut self, is_over: impl Fn(BlockId) -> bool) -> IndexSet {
        let mut aliases = IndexSet::EMPTY;
        for id in Vec::from_iter(self.lent.extract_if(.., |&id| is_over(id))) {
            if let Some(record) = self.remove(id) {
                aliases.insert(record.alias.into());
            }
        }
        aliases
    }
}
