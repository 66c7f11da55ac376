//! Every block of the retained slots whose header this node has checked.
//!
//! This part owns the headers, their verdicts, and the evidence of equivocation. A [`Record`] is a
//! few hundred bytes, and outlives the block's chunks. One that has expired, and has yet to be
//! deleted, is left out of the lists, but is found by its root if it has a [`Lease`]. The catalog
//! raises [`Signal::Admitted`].
//!
//! A header names its signer, so whether it is forged does not depend on the schedule. Honest nodes
//! can disagree about the schedule for a while, and never about a forgery.

mod announcements;
mod blobs;
mod checked;
mod checks;
mod evidence;
mod glances;
mod heights;
mod retention;
mod rivals;
mod room;
mod roots;
mod stand_ins;
mod sync;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::{Root, Verdict};
use tracing::debug;

pub(crate) use self::announcements::{Announcements, Meaning};
pub(crate) use self::blobs::BlobRecord;
pub(crate) use self::checked::Checked;
pub(crate) use self::evidence::Evidence;
pub(crate) use self::heights::Footing;
pub(crate) use self::retention::{Deletion, Lease, Retention};
pub(crate) use self::rivals::RIVALS;
pub(crate) use self::room::NO_ALIAS;
pub use self::roots::REMEMBERED_ROOTS;
pub(crate) use self::sync::{Answers, MAX_SPANS, Passes, SPANS, Survey, Sync, UNSURE};
pub use self::sync::{Aside, Span, spans_from_bytes, spans_to_bytes};
pub(crate) use self::sync::{BACKED_FOR, TIP, Tip, shows_replay};
use crate::blob::Label;
use crate::cx::Cx;
use crate::explain::{self, Origin, Step};
use crate::membership::Membership;
use crate::peers::Peers;
use crate::signal::{Alias, Signal};
use crate::{
    BlockId, ChainId, Config, Dropped, Event, Header, Incident, IndexSet, PublicKey, Slot, Time,
    Timing,
};

/// Two roots prove equivocation. A further one is taken only if a client asks for it.
const UNASKED_ROOTS: usize = 2;
/// No more than this many proposers' headers are taken only because a client asked, beyond one for each
/// retained slot. Further roots are fetched under stand-ins.
const MAX_FOR_CLIENTS: usize = 4096;
/// A chain that makes new blocks for so many retentions is not replaying its way to a slot that has only
/// stand-ins, however many validators were told that one.
const NO_REPLAY: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Available,
    Invalid,
}

/// Why a header was not admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// The key that it names did not sign it.
    Forged,
    /// It may be admitted once this node's chain has told it of a slot, a proposer or an epoch, or once
    /// its sender may have another signature checked.
    Early,
    /// It is of no use here.
    Unwanted(Dropped),
}

/// Other parts can read a record, and only the catalog changes one.
pub(crate) struct Record {
    pub header: Header,
    /// No other record has it. Where there are very many, it may be [`NO_ALIAS`] until the block moves.
    pub alias: Alias,
    /// False if a later epoch gave the slot to another key. The block can still be fetched by root.
    pub is_scheduled: bool,
    /// It was admitted only because a client asked for its root. Nobody else is owed anything of it.
    pub is_for_client: bool,
    /// Its header is this node's [stand-in](Header::stand_in). It is then for a client too.
    pub is_stand_in: bool,
    /// It is a stand-in for a signed header of this slot, which could not be judged.
    pub shown_for: Option<Slot>,
    /// Its header has taken the place of a stand-in, under which the block may have come already.
    pub was_stand_in: bool,
    /// It is a stand-in for which the disk has no room yet. Only a follower gets its block, and does not save it.
    pub lacks_room: bool,
    /// It is a stand-in that was made for a client, and so takes no room from blocks that the chain supplies.
    pub is_fetched: bool,
    /// It was fetched while no client of this node's own waited, but a follower.
    is_for_follower: bool,
    /// It is a stand-in that took room for supplied blocks, which peers can have filled.
    is_supplied: bool,
    /// Its proposer lacks a certificate, so this node should have all of it, and not only its lane.
    pub is_receipt_overdue: bool,
    /// An emptied node is to get back all of it, since it cannot be sure of its lane.
    pub is_owed_whole: bool,
    /// It was taken on the word of peers, with this left of their leases. It is listed to others only for so long,
    /// or nodes that are emptied in turn would keep it for ever.
    pub inherited: Option<Lease>,
    /// Some of it has been saved, or is being saved. Only [`Retention`] may then delete it.
    pub lease: Option<Lease>,
    /// Its slot was over when its header came, and it has had no verdict. Anybody with an old slot can
    /// sign a new root for it, so it says nothing of that root's age.
    pub is_hearsay: bool,
    /// It was of a live round that is not near, and came with too many others such.
    is_one_too_many: bool,
    pub seen_at: Time,
    pub outcome: Option<Outcome>,
    /// The verdict that the chain has been told for this slot. It may have been reached under another.
    pub reported: Option<Outcome>,
    /// Whether a follower has told its chain that it is missing.
    is_called_missing: bool,
    pub timing: Timing,
}

impl Record {
    /// Whether it has its proposer's header, and this one, which the disk has, is another.
    pub fn replaces(&self, saved: &Header) -> bool {
        self.is_scheduled && self.header != *saved
    }

    /// What its transfer is opened with.
    pub fn named(&self) -> (Label, Alias) {
        (self.header.into(), self.alias)
    }

    /// Whether every member should hear of it, and keep its lane.
    pub fn is_for_all(&self) -> bool {
        self.is_scheduled && !self.is_for_client
    }
}

pub(crate) struct Catalog {
    chain: ChainId,
    max_block_bytes: u64,
    records: BTreeMap<BlockId, Record>,
    /// The keys of the records, by root. There may be thousands, and peers ask by root.
    roots: BTreeSet<(Root, Slot)>,
    /// Those of them that are stand-ins.
    stand_ins: BTreeSet<(Root, Slot)>,
    /// The keys of the records again, by signer. Any peer may ask for its own.
    signers: BTreeSet<(PublicKey, BlockId)>,
    /// The proposers' headers that were taken for clients, though some no longer are.
    for_clients: BTreeSet<BlockId>,
    /// The blocks that clients wait for. They neither expire nor are forgotten.
    awaited: BTreeSet<BlockId>,
    /// The roots whose last records have gone, until the router has heard of it.
    departed: Vec<Root>,
    /// The block or blob of each alias.
    ids: FxHashMap<Alias, BlockId>,
    said: roots::Roots,
    /// The stand-ins that last only while their blocks are on loan.
    lent: BTreeSet<BlockId>,
    /// Paces the stand-ins that lack room.
    turns: crate::bucket::Bucket,
    /// For each root that has had its verdict under a stand-in, the latest such slot.
    judged: BTreeMap<Root, Slot>,
    /// The blocks whose headers the chain has been told of, and not yet their verdicts.
    unreported: BTreeSet<(Root, Slot)>,
    blobs: blobs::Blobs,
    /// What this node's key has signed, as far as is known. It includes slots that are not admitted.
    own: BTreeMap<Slot, Root>,
    last_alias: Alias,
    room: room::Room,
    rivals: rivals::Rivals,
    pub checks: checks::Checks,
    pub glances: glances::Glances,
    pub traces: sync::Traces,
    /// The latest slot that has had a record, unless that was found to be a false one.
    tip: Slot,
    /// How many live slots far before the tip have had a new block.
    blocks_before_tip: u64,
    /// Earlier slots have expired.
    oldest: Slot,
}

#[cfg(test)]
thread_local! {
    /// How often a test has had a record looked up.
    pub(crate) static LOOKUPS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

fn first_in(slot: Slot) -> BlockId {
    BlockId { slot, root: Root::from_bytes([0; 32]) }
}

/// Questions that other parts ask.
impl Catalog {
    /// A block's record, expired or not.
    pub fn get(&self, id: BlockId) -> Option<&Record> {
        #[cfg(test)]
        LOOKUPS.set(LOOKUPS.get() + 1);
        self.records.get(&id)
    }

    /// A block's record, unless it has expired and does not outlast its slot.
    pub fn unexpired(&self, id: BlockId) -> Option<&Record> {
        self.get(id).filter(|record| id.slot >= self.oldest || self.outlasts_its_slot(record))
    }

    /// Whether a block is owed, or a client waits for it.
    pub fn outlasts_its_slot(&self, record: &Record) -> bool {
        record.lease.is_some() || self.awaited.contains(&record.header.id())
    }

    /// The records that have not expired, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.records.range(first_in(self.oldest)..).map(|(_, record)| record)
    }

    /// The records from this block on, expired or not.
    pub fn records_from(&self, first: BlockId) -> impl Iterator<Item = &Record> {
        self.records.range(first..).map(|(_, record)| record)
    }

    /// The records of these slots, expired or not.
    pub fn in_slots(
        &self,
        slots: RangeInclusive<Slot>,
    ) -> impl DoubleEndedIterator<Item = &Record> {
        let last = BlockId { slot: *slots.end(), root: Root::from_bytes([u8::MAX; 32]) };
        let records = self.records.range(first_in(*slots.start())..=last);
        #[cfg(test)]
        let records = records.inspect(|_| LOOKUPS.set(LOOKUPS.get() + 1));
        records.map(|(_, record)| record)
    }

    /// The headers of these slots that one key has signed, expired or not.
    fn signed_by(
        &self,
        key: PublicKey,
        slots: RangeInclusive<Slot>,
    ) -> impl DoubleEndedIterator<Item = Header> {
        let last = BlockId { slot: *slots.end(), root: Root::from_bytes([u8::MAX; 32]) };
        let ids = self.signers.range((key, first_in(*slots.start()))..=(key, last));
        ids.map(|(_, id)| self.records[id].header)
    }

    /// The blocks that a slot's proposer has signed for it.
    pub fn blocks_of(&self, slot: Slot) -> impl Iterator<Item = &Record> {
        self.in_slots(slot..=slot).filter(|record| record.is_scheduled)
    }

    /// Whether this is a proposer's header for a slot that has all the roots which are taken unasked.
    pub fn is_further_root(&self, header: &Header, members: &Membership) -> bool {
        members.proposer(header.slot) == Some(header.proposer)
            && self.blocks_of(header.slot).count() >= UNASKED_ROOTS
    }

    /// The blocks with this root, newest first. There are several if its bytes were published again.
    pub fn with_root(&self, root: Root) -> impl Iterator<Item = &Record> {
        let slots = self.roots.range((root, 0)..=(root, Slot::MAX)).rev();
        slots.filter_map(|&(root, slot)| self.unexpired(BlockId { slot, root }))
    }

    /// Whether this node remembers a block with this root from before `oldest`.
    pub fn has_had(&self, root: Root, oldest: Slot) -> bool {
        let old = self.roots.range((root, 0)..(root, oldest));
        let mut old = old.map(|&(root, slot)| &self.records[&BlockId { slot, root }]);
        self.has_deleted(root) || old.any(|record| !record.is_stand_in && !record.is_hearsay)
    }

    /// The block or blob that has this alias.
    pub fn id_of(&self, alias: Alias) -> Option<BlockId> {
        self.ids.get(&alias).copied()
    }

    /// The root that this node is known to have signed for a slot.
    pub fn signed_here(&self, slot: Slot) -> Option<Root> {
        self.own.get(&slot).copied()
    }
}

impl Catalog {
    pub fn new(config: &Config) -> Self {
        Self {
            chain: config.chain,
            max_block_bytes: config.max_block_bytes,
            records: BTreeMap::new(),
            roots: BTreeSet::new(),
            stand_ins: BTreeSet::new(),
            signers: BTreeSet::new(),
            for_clients: BTreeSet::new(),
            awaited: BTreeSet::new(),
            departed: Vec::new(),
            ids: FxHashMap::default(),
            said: roots::Roots::new(&config.deleted),
            lent: BTreeSet::new(),
            turns: stand_ins::turns(config),
            judged: BTreeMap::new(),
            unreported: BTreeSet::new(),
            blobs: BTreeMap::new(),
            own: BTreeMap::new(),
            last_alias: 0,
            room: room::Room::new(config.max_memory_bytes),
            rivals: Default::default(),
            checks: checks::Checks::new(),
            glances: glances::Glances::new(),
            traces: sync::Traces::new(&config.traces, config.has_unread_traces),
            tip: 0,
            blocks_before_tip: 0,
            oldest: 0,
        }
    }

    /// Checks a peer's header, and returns this node's alias for its block. `is_requested` says that
    /// a client waits for its root. The signature is checked last, since that costs the most. A known
    /// block's alias says nothing of this header's signature.
    pub fn admit(
        &mut self,
        cx: &mut Cx,
        header: Header,
        is_requested: bool,
        peers: &Peers,
    ) -> Result<Alias, Refusal> {
        let members = &peers.members;
        let is_scheduled = members.proposer(header.slot) == Some(header.proposer);
        self.give_alias(header.id());
        let is_known = self.get(header.id()).is_some_and(|known| known.header == header);
        if header.proposer == members.key() && !is_known && !self.own.contains_key(&header.slot) {
            // The check is never put off: peers say this only once, and this node's slot may be false.
            let is_old = header.slot < *members.live_slots().start();
            let check = || header.is_signed_by(&self.chain, &header.proposer);
            if !self.checks.run_at_once(is_old, check) {
                self.verify(&header)?;
            }
            self.checks.on_useful();
            self.own.insert(header.slot, header.id().root);
        }
        // One that only waits to be deleted is as stale as if it had been, so its root can have a stand-in.
        if let Some(known) = self.unexpired(header.id()) {
            if known.header == header {
                return Ok(known.alias);
            }
            // The same bytes under another signature matter only if they make it its slot's block.
            if known.is_scheduled || !(is_scheduled || known.is_stand_in) {
                return self.fault_of(&header).map_or(Ok(known.alias), Err);
            }
        }
        self.check_timely(&header, is_scheduled, is_requested, members)?;
        let is_for_client = !is_scheduled || self.blocks_of(header.slot).count() >= UNASKED_ROOTS;
        if (!is_requested && self.is_crowded_out(header.slot, members))
            || (is_for_client && !(is_requested && self.has_use_for(&header, members)))
        {
            return Err(Refusal::Unwanted(Dropped::ExtraRoot));
        }
        let alias = self.insert(cx, self.verify(&header)?, is_scheduled, peers);
        self.for_clients.extend(is_for_client.then(|| header.id()));
        self.records.entry(header.id()).and_modify(|record| {
            record.is_for_client = is_for_client;
            record.is_hearsay =
                record.outcome.is_none() && header.slot < *members.live_slots().start();
        });
        Ok(alias)
    }

    fn verify(&self, header: &Header) -> Result<Checked<Header>, Refusal> {
        let checked = self.checks.run(|| Checked::header(*header, &self.chain))?;
        checked.ok_or_else(|| unsigned(self.is_stand_in(header)))
    }

    /// Why to refuse a header of a block that is known under another, if there is time to find out.
    fn fault_of(&self, header: &Header) -> Option<Refusal> {
        (self.checks.may_check_again() && !header.is_signed_by(&self.chain, &header.proposer))
            .then(|| unsigned(header.is_stand_in(&self.chain)))
    }

    /// Whether a peer's header is a stand-in, as far as that peer may have it checked.
    fn is_stand_in(&self, header: &Header) -> bool {
        self.checks.run(|| header.is_stand_in(&self.chain)) == Ok(true)
    }

    fn check_timely(
        &self,
        header: &Header,
        is_scheduled: bool,
        is_requested: bool,
        members: &Membership,
    ) -> Result<(), Refusal> {
        let slot = header.slot;
        let is_superseded_request = is_requested && members.was_proposer(slot, header.proposer);
        if slot < members.oldest_slot() {
            Err(Refusal::Unwanted(Dropped::StaleHeader))
        } else if header.commitment.layout().block_bytes() > self.max_block_bytes {
            Err(Refusal::Unwanted(Dropped::OversizedHeader))
        } else if slot > *members.live_slots().end() || !(is_scheduled || is_superseded_request) {
            Err(Refusal::Early)
        } else {
            Ok(())
        }
    }

    /// Whether a client that waits for a root gains by this header. One is enough for a fetch, so
    /// another must have twice as long to live. A root thus gets few, however often it is signed.
    fn has_use_for(&self, header: &Header, members: &Membership) -> bool {
        let life = |of: &Header| members.calendar().distance(members.oldest_slot(), of.slot) + 1;
        let newest = self.with_root(header.id().root).find(|record| !record.is_stand_in);
        newest.is_none_or(|known| life(header) / 2 >= life(&known.header))
            && (self.checks.is_spent() || self.has_room_for_client(members))
    }

    fn has_room_for_client(&self, members: &Membership) -> bool {
        let max = MAX_FOR_CLIENTS + members.calendar().retained() as usize;
        // Leases end no faster than time passes, which a chain that catches up cannot wait for.
        let unexpired = self.for_clients.range(first_in(self.oldest)..);
        let counts = |record: &&Record| record.is_for_client;
        self.for_clients.len() < max
            || unexpired.map(|id| &self.records[id]).filter(counts).count() < max
    }

    /// Adds a header that this node has just signed.
    pub fn add_own(&mut self, cx: &mut Cx, header: Checked<Header>, peers: &Peers) {
        self.own.insert(header.slot, header.id().root);
        self.give_alias(header.id());
        if self.get(header.id()).is_none_or(|known| !known.is_scheduled) {
            self.insert(cx, header, true, peers);
        }
        explain::open(cx, header.id(), Origin::Own, peers);
    }

    /// Adds a header from the disk, unless its signature fails: peers would ban us for passing it on.
    pub fn restore(&mut self, now: Time, header: Header, members: &Membership) -> Option<&Record> {
        match self.verify(&header) {
            Ok(checked) => self.traces.add(checked, members.slot()),
            Err(Refusal::Forged) => return None,
            Err(_) => return Some(self.add_stand_in(now, header)),
        }
        if header.proposer == members.key() {
            self.own.insert(header.slot, header.id().root);
        }
        Some(self.record(now, header, still_stands(&header, members).unwrap_or(true)))
    }

    /// The same for one that is read after a stand-in has taken its place. Says whether it now has that.
    pub fn restore_over_stand_in(&mut self, cx: &mut Cx, header: Header, peers: &Peers) -> bool {
        let is_replaced = self.get(header.id()).is_some_and(|known| known.is_stand_in)
            && self.restore(cx.now, header, &peers.members).is_some_and(|it| !it.is_stand_in);
        if is_replaced {
            self.report_verdicts(cx, header.id().root, header.slot..=header.slot);
        }
        is_replaced
    }

    /// Says whether that is news.
    pub fn owe_whole(&mut self, id: BlockId) -> bool {
        self.records.get_mut(&id).is_some_and(|it| !std::mem::replace(&mut it.is_owed_whole, true))
    }

    fn record(&mut self, now: Time, header: Header, is_scheduled: bool) -> &mut Record {
        let known = self.get(header.id()).map(|record| record.alias);
        let alias = known.unwrap_or_else(|| self.take_alias(header.id()));
        self.checks.on_useful();
        self.room.added += usize::from(known.is_none());
        self.roots.insert((header.id().root, header.slot));
        self.tip = self.tip.max(header.slot);
        self.lent.remove(&header.id());
        let record = self.records.entry(header.id()).or_insert(Record {
            header,
            alias,
            is_scheduled,
            is_for_client: false,
            is_stand_in: false,
            shown_for: None,
            was_stand_in: false,
            lacks_room: false,
            is_fetched: false,
            is_for_follower: false,
            is_supplied: false,
            is_receipt_overdue: false,
            is_owed_whole: false,
            inherited: None,
            lease: None,
            is_hearsay: false,
            is_one_too_many: false,
            seen_at: now,
            outcome: None,
            reported: None,
            is_called_missing: false,
            timing: Timing::default(),
        });
        self.signers.remove(&(record.header.proposer, header.id()));
        self.signers.insert((header.proposer, header.id()));
        record.header = header;
        record.is_scheduled = is_scheduled;
        record.lacks_room = false;
        if std::mem::take(&mut record.is_stand_in) {
            self.stand_ins.remove(&(header.id().root, header.slot));
            (record.is_for_client, record.was_stand_in) = (false, true);
            (record.seen_at, record.timing) = (now, Timing::default());
        }
        record
    }

    /// A slot has had its first block. A few can be signed in a replay, but hardly a whole retention of them.
    fn doubt_tip(&mut self, slot: Slot, members: &Membership) {
        let live = members.live_slots();
        if self.tip <= *live.end() {
            self.blocks_before_tip = 0;
        } else if live.contains(&slot) {
            self.blocks_before_tip += 1;
        }
        if self.blocks_before_tip == NO_REPLAY * members.calendar().retained() {
            let signed = self.records.values().rfind(|record| !record.is_stand_in);
            self.tip = signed.map_or(slot, |it| it.header.slot);
        }
    }

    pub fn tip(&self) -> Slot {
        self.tip
    }

    pub fn is_tip_in_doubt(&self, calendar: crate::Calendar) -> bool {
        self.blocks_before_tip >= calendar.retained()
    }

    /// The records beyond this slot are of false ones.
    pub fn lower_tip(&mut self, slot: Slot) {
        (self.tip, self.blocks_before_tip) = (self.tip.min(slot), 0);
    }

    fn insert(
        &mut self,
        cx: &mut Cx,
        checked: Checked<Header>,
        is_scheduled: bool,
        peers: &Peers,
    ) -> Alias {
        let header = *checked;
        self.traces.add(checked, peers.members.slot());
        let rivals: Vec<_> = self.blocks_of(header.slot).map(|record| record.header).collect();
        let is_one_too_many = !self.room.lets_flow(cx, header.slot, &peers.members);
        let record = self.record(cx.now, header, is_scheduled);
        record.is_one_too_many = is_one_too_many;
        let alias = record.alias;
        if is_scheduled && rivals.is_empty() {
            self.doubt_tip(header.slot, &peers.members);
        }
        debug!(block = ?header.id(), is_scheduled, "a header is admitted");
        explain::open(cx, header.id(), Origin::Unasked, peers);
        cx.raise(Signal::Admitted(header.id()));
        if is_scheduled {
            self.unreported.insert((header.id().root, header.slot));
            cx.report(Event::Announced(Box::new(header), header.proposer));
        }
        self.report_verdicts(cx, header.id().root, header.slot..=header.slot);
        if !is_scheduled {
            return alias;
        }
        if let [first] = rivals[..]
            && first.proposer == header.proposer
        {
            cx.count(Incident::Equivocation);
            cx.report(Event::Equivocation(Box::new([first, header])));
            cx.raise(Signal::Equivocation(Box::new([first, header])));
        }
        alias
    }

    /// Looks again at whose slot each block has, from `first` on, after an epoch or a proposer was told.
    pub fn reschedule(&mut self, first: Slot, members: &Membership) {
        let records = self.records.range_mut(first_in(first)..).map(|(_, record)| record);
        for record in records.filter(|record| !record.is_stand_in) {
            // One from the disk may have been judged by an earlier set, while its own was unread.
            let is_unnamed = !record.is_for_client && members.is_untold(record.header.slot);
            let stands =
                still_stands(&record.header, members).unwrap_or(record.is_scheduled || is_unnamed);
            record.is_for_client &= record.is_scheduled || !stands;
            record.is_scheduled = stands;
        }
    }

    /// Says whether that is news.
    pub fn on_receipt_overdue(&mut self, id: BlockId) -> bool {
        let record = self.records.get_mut(&id);
        record.is_some_and(|record| !std::mem::replace(&mut record.is_receipt_overdue, true))
    }

    /// Says whether that is news, of a proposer's header.
    pub fn call_missing(&mut self, id: BlockId) -> bool {
        let record = self.records.get_mut(&id).filter(|record| !record.is_stand_in);
        record.is_some_and(|record| !std::mem::replace(&mut record.is_called_missing, true))
    }

    pub fn on_gathered(&mut self, now: Time, id: BlockId, first_chunk_at: Time) {
        if let Some(record) = self.records.get_mut(&id).filter(|record| record.outcome.is_none()) {
            record.timing.first_chunk = first_chunk_at - record.seen_at;
            record.timing.last_chunk = now - record.seen_at;
        }
    }

    /// Notes a verdict, and reports it if it is the first: by its root alone, if no header gives a slot.
    pub fn on_verdict(&mut self, cx: &mut Cx, id: BlockId, verdict: &Verdict) {
        let is_own = self.signed_here(id.slot) == Some(id.root);
        let Some(record) = self.records.get_mut(&id).filter(|r| r.outcome.is_none()) else {
            return;
        };
        // Only a block that was published here takes no time.
        let least = if is_own { Duration::ZERO } else { Duration::from_micros(1) };
        record.timing.verdict = (cx.now - record.seen_at).max(least);
        let outcome = match verdict {
            Verdict::Available(_) => Outcome::Available,
            Verdict::Invalid(_) => Outcome::Invalid,
        };
        debug!(block = ?id, ?outcome, timing = ?record.timing, "a block has its verdict");
        record.outcome = Some(outcome);
        record.is_hearsay = false;
        cx.note(id, Step::Verdict);
        self.said.on_verdict(id.root, outcome);
        let is_for_all_slots = self.get(id).is_some_and(|it| it.is_stand_in || it.was_stand_in);
        if is_for_all_slots {
            let latest = self.judged.entry(id.root).or_default();
            *latest = id.slot.max(*latest);
        }
        let slots = if is_for_all_slots { 0..=Slot::MAX } else { id.slot..=id.slot };
        self.report_verdicts(cx, id.root, slots);
        // A root is fetched once, under its latest slot, so its earlier ones may get no verdict of their own.
        let earlier = self.unreported.range((id.root, 0)..(id.root, id.slot));
        for (root, slot) in Vec::from_iter(earlier.copied()) {
            self.report_verdict(cx, BlockId { slot, root }, Some(outcome));
        }
        if is_for_all_slots && self.with_root(id.root).all(|record| record.is_stand_in) {
            cx.report(Event::Verdict(id.root, outcome == Outcome::Available));
        }
    }

    /// Reports each verdict on a root's blocks in these `slots` that the chain has not heard of. A stand-in's slot is
    /// not its block's, so its verdict is reported for the proposers' headers, whenever they come.
    /// So is that of an invalid root which is signed again.
    fn report_verdicts(&mut self, cx: &mut Cx, root: Root, slots: RangeInclusive<Slot>) {
        let stand_in =
            self.judged.get(&root).and_then(|&slot| self.unexpired(BlockId { slot, root }));
        let condemned = self.is_condemned(root).then_some(Outcome::Invalid);
        let inherited = stand_in.and_then(|record| record.outcome).or(condemned);
        let blocks = self.roots.range((root, *slots.start())..=(root, *slots.end()));
        for (root, slot) in Vec::from_iter(blocks.copied()) {
            self.report_verdict(cx, BlockId { slot, root }, inherited);
        }
    }

    /// A header that has come after its root's verdict gets that, unless the chain has heard of one.
    pub fn report_roots_verdict(&mut self, cx: &mut Cx, id: BlockId) {
        if self.unreported.contains(&(id.root, id.slot)) {
            self.report_verdict(cx, id, self.outcome_of(id.root));
        }
    }

    /// Reports a block's own verdict, or else one that it has `inherited`, unless that has been done.
    fn report_verdict(&mut self, cx: &mut Cx, id: BlockId, inherited: Option<Outcome>) {
        let Some(record) = self.records.get_mut(&id).filter(|it| !it.is_stand_in) else { return };
        let Some(outcome) = record.outcome.or(inherited) else { return };
        self.unreported.remove(&(id.root, id.slot));
        if record.outcome.is_none() {
            // Only a block that was published here takes no time.
            record.timing.verdict = (cx.now - record.seen_at).max(Duration::from_micros(1));
        }
        if record.reported.replace(outcome).is_none() {
            cx.report(match outcome {
                Outcome::Available => Event::Available(id, record.timing),
                Outcome::Invalid => Event::Invalid(id),
            });
            self.owe(cx.now, id);
        }
    }

    /// Lists only the slots from `oldest` on.
    pub fn expire(&mut self, oldest: Slot) {
        self.oldest = oldest;
    }

    /// Has these blocks outlast their slots, in the place of those that did.
    pub fn set_awaited(&mut self, blocks: BTreeSet<BlockId>) {
        self.awaited = blocks;
    }

    /// Forgets the blocks before `slot` that have no lease, and returns the aliases that they had.
    pub fn prune(&mut self, slot: Slot) -> IndexSet {
        self.own = self.own.split_off(&slot);
        let old = self.records.range(..first_in(slot)).filter(|(_, it)| it.lease.is_none());
        self.forget(Vec::from_iter(old.map(|(&id, _)| id)))
    }

    fn forget(&mut self, blocks: impl IntoIterator<Item = BlockId>) -> IndexSet {
        let mut aliases = IndexSet::EMPTY;
        for id in blocks {
            if self.awaited.contains(&id) {
                continue;
            }
            let Some(record) = self.remove(id) else { continue };
            // A stand-in says how old its block is only by having served a lease.
            if !record.is_hearsay && (!record.is_stand_in || record.lease.is_some()) {
                self.said.on_deleted(id.root);
            }
            aliases.insert(record.alias.into());
        }
        aliases
    }

    /// Takes a record out of every table, so that none has to be searched for what has gone.
    fn remove(&mut self, id: BlockId) -> Option<Record> {
        let record = self.records.remove(&id)?;
        self.roots.remove(&(id.root, id.slot));
        self.stand_ins.remove(&(id.root, id.slot));
        self.lent.remove(&id);
        self.signers.remove(&(record.header.proposer, id));
        self.for_clients.remove(&id);
        self.unreported.remove(&(id.root, id.slot));
        self.ids.remove(&record.alias);
        if self.judged.get(&id.root) == Some(&id.slot) {
            self.judged.remove(&id.root);
        }
        if self.roots.range((id.root, 0)..=(id.root, Slot::MAX)).next().is_none() {
            self.departed.push(id.root);
            self.said.on_departed(id.root);
        }
        Some(record)
    }

    /// A root whose last record has gone.
    pub fn next_departed(&mut self) -> Option<Root> {
        self.departed.pop()
    }

    pub fn check_invariants(&self) {
        let aliased = self.records.values().filter(|record| record.alias != NO_ALIAS);
        assert_eq!(self.ids.len(), aliased.count() + self.blobs.len());
        assert!(self.room.has_run_short || self.ids.len() == self.records.len() + self.blobs.len());
        assert_eq!(self.roots.len(), self.records.len());
        assert_eq!(self.signers.len(), self.records.len());
        assert_eq!(self.stand_ins.len(), self.records.values().filter(|it| it.is_stand_in).count());
        for (id, record) in &self.records {
            assert_eq!(*id, record.header.id());
            let named = Some(*id).filter(|_| record.alias != NO_ALIAS);
            assert_eq!(self.id_of(record.alias), named, "two blocks share an alias");
            assert!(!record.is_for_client || record.is_stand_in || self.for_clients.contains(id));
            assert!(!record.is_stand_in || (record.is_for_client && !record.is_scheduled));
        }
        for (id, record) in &self.blobs {
            assert_eq!(*id, record.header.id());
            assert_eq!(self.id_of(record.alias), Some(*id), "a blob's alias is in use");
        }
    }
}

/// Why a header is refused whose signature is not a proposer's.
fn unsigned(is_stand_in: bool) -> Refusal {
    if is_stand_in { Refusal::Unwanted(Dropped::StandIn) } else { Refusal::Forged }
}

/// Whether the signer of a header that was once admitted is still its slot's proposer. There is no
/// answer if the slot's epoch has been forgotten, or if a restarted node has not been told again.
fn still_stands(header: &Header, members: &Membership) -> Option<bool> {
    let Some(proposer) = members.proposer(header.slot) else {
        let epoch = members.epoch_of(header.slot)?;
        return epoch.find(&header.proposer).is_none().then_some(false);
    };
    Some(proposer == header.proposer)
}

#[cfg(test)]
mod tests;
