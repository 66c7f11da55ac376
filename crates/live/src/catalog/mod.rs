//! The blocks that can move at present: those of the live slots, and old ones that are fetched or served.
//!
//! Each has a [`Record`] with an alias. A record of a live slot has its proposer's checked header. An old block
//! needs only its commitment. Records leave soon after their last use; the lasting list of blocks is custody's.
//! The catalog reports every header whose signature it checks, and raises [`Signal::Admitted`].
//!
//! A header names its signer, so whether it is forged does not depend on the schedule. Honest nodes
//! can disagree about the schedule for a while, and never about a forgery.

mod aliases;
mod announcements;
mod blobs;
mod checks;
mod evidence;
mod recent;
mod sightings;
mod slices;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use swell_codec::Root;
use tracing::debug;

pub(crate) use self::announcements::{Announcements, Meaning};
pub(crate) use self::blobs::BlobRecord;
pub(crate) use self::evidence::Evidence;
pub(crate) use self::slices::{ALL_SLICES_PER_S, slices_per_s};
use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::explain::Origin;
use crate::label::Label;
use crate::membership::{Membership, NEAR_ROUNDS};
use crate::peers::Peers;
use crate::seam::Report;
use crate::signal::{Alias, Signal};
use crate::{BlockId, ChainId, Checked, Config, Dropped, Header, PublicKey, Slot, Time, Timing};

/// Two roots prove equivocation, so a proposer's further ones for the slot are not relayed. They can be fetched by root.
pub(crate) const MAX_ROOTS: usize = 2;
/// A record is kept for this long at least. Followers and collectors of receipts may ask for its block until then.
const LINGER: Duration = Duration::from_secs(30);
/// With more records than this, those that are neither near nor in use go at once. Liars can sign that many
/// for the rounds of one height. No peer can add a record while twice as many aliases are taken.
const MAX_RECORDS: usize = 16_384;
/// The aliases beyond this are kept for the blocks of sole proposers, and for this node's own.
const MAX_ALIASES: usize = 3 * MAX_RECORDS;
/// So many blocks a second go live in rounds that are not near, and that is saved up for so long. Liars
/// may have had hundreds of those rounds, and each block is announced on every link that takes it.
const FAR_ROUNDS: (f64, Duration) = (2.0, Duration::from_secs(4));
/// So many more go live, which is what a link's messages allow, as far as they fit in a share of the downlink.
const SMALL_FAR_ROUNDS: (f64, Duration) = (64.0, Duration::from_secs(1));
const SMALL_FAR_SHARE: f64 = 0.05;
/// A chain that has reached this round is stuck, and has no use for the blocks of its failed rounds.
const STUCK_ROUND: u64 = 256;
/// What the headers and proofs of even an empty block cost a validator.
const LEAST_BLOCK_COST_BYTES: u64 = 28_000;

/// The least time to a verdict. Only a block that was published here takes none.
pub(crate) const LEAST_TIME: Duration = Duration::from_micros(1);

/// Why a header was not admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// The key that it names did not sign it.
    Forged,
    /// It may be admitted once this node's chain has told it of a slot, a proposer or an epoch, or once
    /// its sender may have another signature checked.
    Early,
    /// The live path has no use for it.
    Unwanted(Dropped),
}

/// How far a record's block has come in this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Announced,
    /// An earlier process has saved its header.
    Restored,
    HasVerdict,
}

/// Other parts can read a record, and only the catalog changes one.
pub(crate) struct Record {
    pub label: Label,
    /// No other record or blob has it.
    pub alias: Alias,
    /// True if it has a header whose signer has the slot. A late epoch can give the slot to another key.
    pub is_scheduled: bool,
    /// True if its header came beyond the rate of [`FAR_ROUNDS`].
    is_one_too_many: bool,
    pub seen_at: Time,
    pub stage: Stage,
    timing: Timing,
}

impl Record {
    pub fn id(&self) -> BlockId {
        self.label.id()
    }

    /// What its transfer is opened with.
    pub fn named(&self) -> (Label, Alias) {
        (self.label.clone(), self.alias)
    }

    /// True if its block may travel the lanes, and be announced to followers.
    pub fn may_flow(&self, members: &Membership) -> bool {
        let slot = self.id().slot;
        self.is_scheduled
            && members.live_slots().contains(&slot)
            && (!self.is_one_too_many || members.is_near(slot, NEAR_ROUNDS))
    }
}

pub(crate) struct Catalog {
    chain: ChainId,
    max_block_bytes: u64,
    records: BTreeMap<BlockId, Record>,
    /// The keys of the records, by root.
    roots: BTreeSet<(Root, BlockId)>,
    blobs: blobs::Blobs,
    aliases: aliases::Aliases,
    /// What this node's key is known to have signed, from the live slots on.
    own: BTreeMap<Slot, Root>,
    /// The latest slot of any header that has been admitted, or that the disk had.
    latest_slot: Option<Slot>,
    far_rounds: Bucket,
    small_far_rounds: Bucket,
    pub checks: checks::Checks,
    sightings: sightings::Sightings,
}

#[cfg(test)]
thread_local! {
    /// How often a test has had a header's signature checked.
    pub(crate) static CHECKS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

fn check(header: Header, chain: &ChainId) -> Option<Checked<Header>> {
    #[cfg(test)]
    CHECKS.set(CHECKS.get() + 1);
    Checked::header(header, chain)
}

/// Questions that other parts ask.
impl Catalog {
    pub fn get(&self, id: BlockId) -> Option<&Record> {
        self.records.get(&id)
    }

    /// The records of these slots, oldest first.
    pub fn in_slots(
        &self,
        slots: RangeInclusive<Slot>,
    ) -> impl DoubleEndedIterator<Item = &Record> {
        self.records.range(BlockId::in_slots(slots)).map(|(_, record)| record)
    }

    /// The blocks that this block's proposer has signed for its slot.
    pub fn blocks_of(&self, id: BlockId) -> impl Iterator<Item = &Record> {
        let records = self.records.range(id.same_turn()).map(|(_, record)| record);
        records.filter(|record| record.is_scheduled)
    }

    /// The records of a root: those with a header, newest first, and then the one without.
    pub fn with_root(&self, root: Root) -> impl Iterator<Item = &Record> {
        let old = BlockId::of_root(root);
        let signed = self.roots.range((root, BlockId::unsigned(0, root))..(root, old)).rev();
        signed.map(|&(_, id)| id).chain([old]).filter_map(|id| self.get(id))
    }

    /// The block or blob that has this alias.
    pub fn id_of(&self, alias: Alias) -> Option<BlockId> {
        self.aliases.id_of(alias)
    }

    /// The root that this node is known to have signed for a slot that is live or later.
    pub fn signed_here(&self, slot: Slot) -> Option<Root> {
        self.own.get(&slot).copied()
    }

    pub fn latest_slot(&self) -> Option<Slot> {
        self.latest_slot
    }

    /// A header that was lately checked and not admitted.
    pub fn sighting(&self, id: BlockId) -> Option<Checked<Header>> {
        self.sightings.get(id)
    }

    /// False while the remaining aliases are kept for near slots and blobs.
    pub fn has_room(&self) -> bool {
        self.aliases.len() < 2 * MAX_RECORDS
    }

    /// True if a block or recipe may have an alias. Several proposers could use up those that are kept for near
    /// slots, so each gets an equal share. Custody fetches a block that has none.
    fn has_room_for(&self, id: BlockId, members: &Membership) -> bool {
        let has_share = || {
            self.has_share_of(MAX_RECORDS, id.slot, id.proposer, members)
                && self.aliases.len() < MAX_ALIASES
        };
        self.has_room()
            || (members.is_near(id.slot, NEAR_ROUNDS)
                && (!members.has_several_proposers(id.slot) || has_share()))
    }

    /// True if a proposer has used less than an equal share of so many aliases.
    fn has_share_of(
        &self,
        aliases: usize,
        slot: Slot,
        proposer: PublicKey,
        members: &Membership,
    ) -> bool {
        let keys = members.epoch_of(slot).map_or(1, |it| it.roster().validators().len());
        self.aliases.count_of(&proposer) * keys < aliases
    }
}

/// Adding records.
impl Catalog {
    pub fn new(config: &Config) -> Self {
        Self {
            chain: config.chain,
            max_block_bytes: config.max_block_bytes,
            records: BTreeMap::new(),
            roots: BTreeSet::new(),
            blobs: BTreeMap::new(),
            aliases: Default::default(),
            own: BTreeMap::new(),
            latest_slot: None,
            far_rounds: Bucket::new(FAR_ROUNDS.0, FAR_ROUNDS.1),
            small_far_rounds: Bucket::new(SMALL_FAR_ROUNDS.0, SMALL_FAR_ROUNDS.1),
            checks: checks::Checks::new(),
            sightings: sightings::Sightings::new(),
        }
    }

    /// Judges a peer's header, and returns this node's alias for its block. A header that gets no record is
    /// still checked and reported, within a budget.
    pub fn admit(&mut self, cx: &mut Cx, header: Header, peers: &Peers) -> Result<Alias, Refusal> {
        let members = &peers.members;
        let is_scheduled = members.is_proposer(header.slot, &header.proposer);
        let judged = match self.get(header.id()) {
            Some(known) if known.label.header() == Some(&header) => return Ok(known.alias),
            // Another signature by the same key matters only if the key has been given the slot since.
            Some(known) if known.is_scheduled || !is_scheduled => Ok(known.alias),
            _ => match self.refusal(&header, is_scheduled, members) {
                Some(refusal) => Err(refusal),
                None => return Ok(self.insert(cx, self.verify(&header)?, peers)),
            },
        };
        self.sight(cx, header, members).and(judged)
    }

    /// Why a header can have no record, whatever its signature.
    fn refusal(
        &self,
        header: &Header,
        is_scheduled: bool,
        members: &Membership,
    ) -> Option<Refusal> {
        let (slot, live) = (header.slot, members.live_slots());
        if slot < *live.start() {
            Some(Refusal::Unwanted(Dropped::StaleHeader))
        } else if header.commitment.layout().block_bytes() > self.max_block_bytes {
            Some(Refusal::Unwanted(Dropped::OversizedHeader))
        } else if slot > *live.end() || !is_scheduled {
            Some(Refusal::Early)
        } else if self.blocks_of(header.id()).count() >= MAX_ROOTS {
            Some(Refusal::Unwanted(Dropped::ExtraRoot))
        } else if !self.has_room_for(header.id(), members) {
            Some(Refusal::Unwanted(Dropped::BareHeader))
        } else {
            None
        }
    }

    fn verify(&self, header: &Header) -> Result<Checked<Header>, Refusal> {
        match self.sightings.checked(header) {
            Some(checked) => Ok(checked),
            None => self.checks.run(|| check(*header, &self.chain))?.ok_or(Refusal::Forged),
        }
    }

    /// Checks and reports a validator's header that gets no record, if it is new and its sender can pay.
    fn sight(&mut self, cx: &mut Cx, header: Header, members: &Membership) -> Result<(), Refusal> {
        if self.sightings.checked(&header).is_none()
            && members.is_validator(&header.proposer)
            && self.checks.sender().is_some_and(|peer| self.sightings.try_spend(cx.now, peer))
        {
            let checked = check(header, &self.chain).ok_or(Refusal::Forged)?;
            cx.report(Report::Header(Box::new(checked)));
            self.add_sighting(cx, checked, members);
        }
        Ok(())
    }

    /// Remembers a checked header without giving it a record.
    pub fn add_sighting(&mut self, cx: &mut Cx, header: Checked<Header>, members: &Membership) {
        self.sightings.insert(header);
        if self.note_if_own(&header, members) {
            cx.raise(Signal::OwnHeader(Box::new(header)));
        }
    }

    /// Notes the slot of a header that custody has accepted.
    pub fn note_slot(&mut self, header: &Header, members: &Membership) {
        self.note_if_own(header, members);
        self.latest_slot = self.latest_slot.max(Some(header.slot));
    }

    fn note_if_own(&mut self, header: &Header, members: &Membership) -> bool {
        let is_own = header.proposer == members.key();
        if is_own {
            self.own.entry(header.slot).or_insert(header.id().root);
        }
        is_own
    }

    /// Adds a header that this node has just signed.
    pub fn add_own(&mut self, cx: &mut Cx, header: Checked<Header>, peers: &Peers) {
        self.own.insert(header.slot, header.id().root);
        if self.get(header.id()).is_none_or(|known| !known.is_scheduled) {
            self.insert(cx, header, peers);
        } else {
            cx.report(Report::Header(Box::new(header)));
        }
        peers.open_record(cx, header.id(), Origin::Own);
    }

    /// Gives a record to a header of an earlier process, whatever its slot, unless its block has one.
    pub fn restore(
        &mut self,
        cx: &mut Cx,
        header: Checked<Header>,
        members: &Membership,
    ) -> &Record {
        if self.get(header.id()).is_none() {
            let record = self.record(cx, (*header).into());
            record.is_scheduled = still_stands(&header, members).unwrap_or(true);
            record.stage = Stage::Restored;
        }
        &self.records[&header.id()]
    }

    /// Gives a record to an old block that is about to move.
    pub fn add_root(&mut self, cx: &mut Cx, label: Label) -> &Record {
        debug_assert!(matches!(label, Label::Root(_)));
        let id = label.id();
        if self.get(id).is_none_or(|known| known.label.header().is_none()) {
            self.record(cx, label);
        }
        &self.records[&id]
    }

    fn record(&mut self, cx: &mut Cx, label: Label) -> &mut Record {
        let id = label.id();
        self.roots.insert((id.root, id));
        let record = self.records.entry(id).or_insert_with(|| Record {
            label: label.clone(),
            alias: self.aliases.take(cx, id),
            is_scheduled: false,
            is_one_too_many: false,
            seen_at: cx.now,
            stage: Stage::Announced,
            timing: Timing::default(),
        });
        record.label = label;
        record
    }

    /// Returns true if this block of a round that is not near may go live, and counts it.
    fn take_far_round(&mut self, now: Time, header: &Header, peers: &Peers) -> bool {
        let bytes = header.commitment.layout().block_bytes() + LEAST_BLOCK_COST_BYTES;
        let per_s =
            (SMALL_FAR_SHARE * peers.capacity.downlink() / bytes as f64).min(SMALL_FAR_ROUNDS.0);
        let slot = peers.members.slot();
        let is_stuck = slot - peers.members.calendar().before(slot, 0) >= STUCK_ROUND;
        let fits = !is_stuck && per_s >= FAR_ROUNDS.0 && self.small_far_rounds.free_at() <= now;
        if fits {
            self.small_far_rounds.spend_at_rate(now, 1, per_s);
        }
        fits || self.far_rounds.try_spend(now, 1)
    }

    fn insert(&mut self, cx: &mut Cx, header: Checked<Header>, peers: &Peers) -> Alias {
        let (id, members) = (header.id(), &peers.members);
        debug!(block = ?id, "a header is admitted");
        let is_far =
            members.live_slots().contains(&id.slot) && !members.is_near(id.slot, NEAR_ROUNDS);
        let is_one_too_many = is_far && !self.take_far_round(cx.now, &header, peers);
        cx.counters.dropped.add(Dropped::FarRound, is_one_too_many.into());
        self.checks.on_useful();
        self.note_if_own(&header, members);
        self.latest_slot = self.latest_slot.max(Some(id.slot));
        let rival = self.blocks_of(id).find_map(|it| it.label.header().copied());
        let record = self.record(cx, (*header).into());
        (record.is_scheduled, record.is_one_too_many) = (true, is_one_too_many);
        peers.open_record(cx, id, Origin::Unasked);
        cx.report(Report::Header(Box::new(header)));
        cx.raise(Signal::Admitted(id));
        if let Some(first) = rival {
            cx.raise(Signal::Equivocation(Box::new([first, *header])));
        }
        record.alias
    }
}

/// Changing and removing records.
impl Catalog {
    /// Looks again at whose slot each block has, from `first` on, after an epoch or a proposer was told.
    pub fn reschedule(&mut self, first: Slot, members: &Membership) {
        for (_, record) in self.records.range_mut(BlockId::in_slots(first..=Slot::MAX)) {
            let stands = record.label.header().and_then(|header| still_stands(header, members));
            record.is_scheduled = stands.unwrap_or(record.is_scheduled);
        }
    }

    pub fn on_gathered(&mut self, now: Time, id: BlockId, first_chunk_at: Time) {
        if let Some(record) = self.records.get_mut(&id).filter(|it| it.stage != Stage::HasVerdict) {
            record.timing.first_chunk = first_chunk_at - record.seen_at;
            record.timing.last_chunk = now - record.seen_at;
        }
    }

    /// Notes a verdict, and returns the timing of the block's first.
    pub fn on_verdict(&mut self, now: Time, id: BlockId) -> Timing {
        let is_own = self.signed_here(id.slot) == Some(id.root);
        let least = if is_own { Duration::ZERO } else { LEAST_TIME };
        let Some(record) = self.records.get_mut(&id) else {
            return Timing { verdict: least, ..Timing::default() };
        };
        if std::mem::replace(&mut record.stage, Stage::HasVerdict) != Stage::HasVerdict {
            record.timing.verdict = (now - record.seen_at).max(least);
        }
        record.timing
    }

    /// Removes the records that are of no further use, and returns them.
    pub fn prune(
        &mut self,
        now: Time,
        members: &Membership,
        is_in_use: impl Fn(Alias) -> bool,
    ) -> Vec<Record> {
        let (live, is_crowded) = (members.live_slots(), self.records.len() > MAX_RECORDS);
        self.own = self.own.split_off(live.start());
        let gone = Vec::from_iter(
            self.records
                .extract_if(.., |id, record| {
                    let is_wanted = match is_crowded {
                        true => members.is_near(id.slot, NEAR_ROUNDS),
                        false => live.contains(&id.slot) || now - record.seen_at < LINGER,
                    };
                    !is_wanted && !is_in_use(record.alias)
                })
                .map(|(_, record)| record),
        );
        for record in &gone {
            self.roots.remove(&(record.id().root, record.id()));
            self.aliases.free(now, record.alias);
        }
        gone
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.aliases.len(), self.records.len() + self.blobs.len());
        assert_eq!(self.roots.len(), self.records.len());
        for (id, record) in &self.records {
            assert_eq!(*id, record.id());
            assert_eq!(self.id_of(record.alias), Some(*id), "two blocks share an alias");
            assert!(!record.is_scheduled || record.label.header().is_some());
        }
        for (id, record) in &self.blobs {
            assert_eq!(*id, record.header.id());
            assert_eq!(self.id_of(record.alias), Some(*id), "a blob's alias is in use");
        }
    }
}

/// True if the signer of a header that was once admitted is still its slot's proposer. There is no
/// answer if the slot's epoch has been forgotten, or if a restarted node has not been told again.
fn still_stands(header: &Header, members: &Membership) -> Option<bool> {
    members.has_slot(header.slot, &header.proposer).or_else(|| {
        members.epoch_of(header.slot)?.find(&header.proposer).is_none().then_some(false)
    })
}

#[cfg(test)]
mod tests;
