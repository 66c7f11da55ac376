//! When a slot's blocks expire, and when they are deleted.
//!
//! A slot *expires* as soon as the clock or the chain says so, and its blocks are then no longer
//! passed on or taken unasked. That is undone if the clock goes back. Deleting cannot be undone, so
//! it does not rest on a guess at the time, or on anything that a peer has signed. A block that was
//! saved has a [`Lease`], which is counted from its last save in this node's own running time. Until
//! that is over too, the block stays, and is served by its root.
//!
//! | slots | header | the lease lasts for the retention's |
//! |---|---|---|
//! | by the clock | any | time |
//! | told | the proposer's | time, by default. A retention that was given in slots needs no lease |
//! | told | a stand-in, whose slot is a guess | time, and the chain's own [heights](super::heights) |
//!
//! A supply is always saved under a stand-in, so the disk knows of every lease that outlasts its slot. What
//! the node has only called available is a [`Debt`] of the root, for which its newest whole copy stays.
//!
//! By the clock, a stand-in whose slot has yet to come was made while the clock was wrong, or the clock is
//! wrong now. Either way its lease is all that is owed, so it does not wait for that slot.

use std::collections::VecDeque;
use std::time::Duration;

use super::heights::{Footing, Heights};
use super::roots::Debt;
use super::{Catalog, Record};
use crate::custody::Custody;
use crate::cx::Cx;
use crate::membership::Membership;
use crate::{Age, BlockId, Calendar, Config, IndexSet, Output, Slot, Time};

/// Leases are looked at this often, and the disk notes the time that has passed. A process that
/// ends sooner adds nothing to its blocks' ages.
const REVIEW: Duration = Duration::from_secs(1);
/// While so many blocks are spared, going through them in every slot would hold up the network
/// thread. It is then done once in each [`REVIEW`].
const MANY_SPARED: usize = 1024;

/// What the wall clock has shown, and when by the monotonic one: two readings a slot at most.
struct Readings(VecDeque<(Time, Slot)>);

impl Readings {
    fn new(now: Time, slot: Slot) -> Self {
        Self([(now, slot)].into())
    }

    /// Takes a reading, and gives the slot that had begun `age` slots' time ago according to every
    /// reading since. There is none if this process had not started by then.
    fn take(&mut self, now: Time, slot: Slot, slot_duration: Duration, age: u32) -> Option<Slot> {
        match self.0.back_mut() {
            Some((at, last)) if now - *at < slot_duration / 2 => *last = slot.min(*last),
            _ => self.0.push_back((now, slot)),
        }
        let span = slot_duration * age;
        while self.0.get(1).is_some_and(|&(at, _)| now - at >= span) {
            self.0.pop_front();
        }
        // A process that was paused took no readings, and slots went by all the same.
        let &(at, first) = self.0.front()?;
        let unread = (now - at).checked_sub(span)?.div_duration_f64(slot_duration) as Slot;
        let later = self.0.iter().skip(1).map(|&(_, slot)| slot);
        Some(later.fold(first.saturating_add(unread), Slot::min))
    }

    /// The earliest slot that it is now, by any reading and the time since. The first may be the false one.
    fn steady(&self, now: Time, slot_duration: Duration) -> Option<Slot> {
        let by = |(nth, &(at, slot)): (usize, &(Time, Slot))| {
            // Among so many, some were taken as their slots ended.
            let since = (now - at).div_duration_f64(slot_duration) as Slot + Slot::from(nth > 0);
            slot.saturating_add(since)
        };
        self.0.iter().enumerate().map(by).min()
    }
}

/// The slots that a chain has told within the time that is promised, and the one before those.
struct Recent(VecDeque<(Time, Slot)>);

impl Recent {
    /// Notes the slot, once in a [`REVIEW`] at most, and gives one that had begun `span` ago, or else
    /// the first of this process.
    fn take(&mut self, now: Time, slot: Slot, span: Duration) -> Slot {
        self.0.iter_mut().rev().take_while(|it| it.1 > slot).for_each(|it| it.1 = slot);
        match self.0.back() {
            Some((_, last)) if slot == *last => {}
            Some((at, _)) if now - *at < REVIEW => {}
            _ => self.0.push_back((now, slot)),
        }
        while self.0.get(1).is_some_and(|&(at, _)| now - at >= span) {
            self.0.pop_front();
        }
        self.0[0].1.min(slot)
    }

    /// A slot that had begun `span` ago, if this process has run for so long.
    fn begun(&self, now: Time, span: Duration) -> Option<Slot> {
        self.0.front().filter(|&&(at, _)| now - at >= span).map(|&(_, slot)| slot)
    }
}

/// Until when a saved block is kept, whatever its slot.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lease {
    pub ends_at: Time,
    /// By [`Heights::count`].
    ends_at_height: u64,
    /// It has had a stand-in, whose slot is a guess.
    is_guessed: bool,
    /// It was found on the disk, so nothing but the clock says for how long the node was away since.
    pub is_restored: bool,
}

impl Record {
    /// Whether it was taken from the list of a few peers, under a stand-in.
    pub fn is_stray(&self) -> bool {
        self.is_stand_in && self.inherited.is_some()
    }

    /// Whether it is kept as a stand-in is, as a live block that has been supplied.
    pub fn has_guessed_lease(&self) -> bool {
        self.lease.is_some_and(|lease| lease.is_guessed)
    }
}

/// What has just been deleted, and what has not.
pub(crate) struct Deletion {
    /// Epochs and proposers are kept from this slot on.
    pub first_kept: Slot,
    /// Before this slot, only these blocks are left on the disk. Absent if that has been put off.
    pub spared: Option<(Slot, Vec<BlockId>)>,
    /// The stand-ins of a false future, which have gone too.
    pub discarded: Vec<BlockId>,
    /// The first slot that a chain has outrun, and whose block is still owed, here or by others.
    pub outrun: Option<Slot>,
    /// Whether the process is too young to know that no slot from before its start is.
    pub is_young: bool,
    pub aliases: IndexSet,
}

/// What the last look at the leases found.
#[derive(Default)]
struct Pass {
    before: Slot,
    /// The first slot of a spared block whose set is still needed.
    first_spared: Option<Slot>,
    next_at: Time,
}

pub(crate) struct Retention {
    /// Absent if the chain tells the slots, since its word is trusted.
    readings: Option<Readings>,
    /// For how long a block is kept, at least. It is zero if only slots count.
    span: Duration,
    /// The time that is promised, whatever the slots do.
    promised: Option<Duration>,
    started_at: Time,
    earliest_slot: Slot,
    recent: Recent,
    /// The same for the frontier.
    reached: Recent,
    slot_duration: Duration,
    calendar: Calendar,
    heights: Heights,
    /// How many heights a lease lasts. A node may be a leeway behind its chain, and not know.
    lease_heights: u64,
    /// The time and the heights that the disk has been told of.
    noted: (Time, u64),
    review_at: Time,
    pass: Pass,
}

impl Retention {
    pub fn new(now: Time, slot: Slot, config: &Config) -> Self {
        let calendar = config.calendar();
        let least = config.retained_for().or(config.slots_follow_clock.then_some(Duration::ZERO));
        // A block may be published almost a leeway before its slot.
        let slots = (calendar.retained() + config.leeway()) as u32;
        // The retained heights last for the promised time, even where slots are so short that the longest
        // retention does not.
        let least_pace = config.retained_for().unwrap_or_default() / calendar.retained() as u32;
        Self {
            readings: config.slots_follow_clock.then(|| Readings::new(now, slot)),
            span: least.map_or(Duration::ZERO, |it| it.max(config.slot_duration * slots)),
            promised: config.retained_for(),
            started_at: now,
            earliest_slot: config.earliest_slot.unwrap_or(Slot::MAX),
            recent: Recent([(now, slot)].into()),
            slot_duration: config.slot_duration,
            reached: Recent([(now, slot)].into()),
            calendar,
            heights: Heights::new(now, slot, calendar, config.slot_duration.max(least_pace)),
            lease_heights: calendar.kept().max(u64::from(slots) + 1),
            noted: (now, 0),
            review_at: now,
            pass: Pass::default(),
        }
    }

    /// Takes what is now known of the chain.
    pub fn observe(&mut self, now: Time, footing: Footing) {
        self.heights.observe(now, footing);
        if let Some(span) = self.promised {
            self.reached.take(now, footing.frontier, span);
        }
    }

    pub fn footing(&self) -> Footing {
        self.heights.footing()
    }

    /// Only a set of this node's own has backed the frontier. A later set may be far beyond it.
    pub fn on_unwitnessed(&mut self) {
        self.heights.drop_anchor();
    }

    /// Whether a node with nobody to ask may count the heights from this slot on.
    pub fn is_after_leases(&self, slot: Slot) -> bool {
        self.heights.is_after_leases(slot)
    }

    /// How many of a clock's slots the promised time takes.
    fn promised_slots(&self) -> u64 {
        self.promised.map_or(0, |span| span.div_duration_f64(self.slot_duration).ceil() as u64)
    }

    /// How many of those are beyond the retention, where slots are so short that even the longest is over sooner.
    fn slots_beyond(&self) -> u64 {
        self.promised_slots().saturating_sub(self.calendar.retained())
    }

    /// The slots before this one are known to have had the time that is promised, if any is.
    pub fn aged_slot(&self, now: Time) -> Option<Slot> {
        let span = self.promised?;
        Some(match self.readings {
            Some(_) => self.calendar.before(self.footing().frontier, self.promised_slots()),
            None => self.reached.begun(now, span).map_or(0, |it| *self.calendar.live(it).start()),
        })
    }

    /// Begins a block's lease again. Unless slots are short, it ends before the slot of a block that
    /// came on time expires. If its record was a loan's, it no longer goes with that.
    pub fn renew(&mut self, now: Time, id: BlockId, is_guessed: bool, catalog: &mut Catalog) {
        catalog.keep(id);
        let Some(record) = catalog.records.get_mut(&id) else { return };
        // Behind its peers, it has yet to hear of the last heights from before now.
        let uncounted = if self.footing().is_hearsay() { 2 * self.calendar.leeway } else { 0 };
        let was_guessed = record.lease.is_some_and(|lease| lease.is_guessed);
        let is_guessed = is_guessed || was_guessed || record.is_stand_in;
        if is_guessed {
            self.heights.drop_anchor();
        }
        record.lease = Some(Lease {
            ends_at: now + self.span,
            ends_at_height: self.heights.count() + self.lease_heights + uncounted,
            is_guessed,
            is_restored: record.lease.is_some_and(|lease| lease.is_restored),
        });
    }

    /// The same for a block that has been found on the disk.
    pub fn on_restored(&mut self, now: Time, id: BlockId, is_guessed: bool, catalog: &mut Catalog) {
        self.renew(now, id, is_guessed, catalog);
        let lease = catalog.records.get_mut(&id).and_then(|record| record.lease.as_mut());
        lease.into_iter().for_each(|lease| lease.is_restored = true);
    }

    /// The same for one that is to be fetched, since peers owe it for this part of a lease yet.
    pub fn inherit(&mut self, now: Time, id: BlockId, left: f64, catalog: &mut Catalog) {
        self.renew(now, id, false, catalog);
        let Some(record) = catalog.records.get_mut(&id) else { return };
        let left = left.max(record.inherited.map_or(0.0, |it| self.part_of(now, it)));
        record.inherited = record.lease.map(|own| Lease {
            ends_at: now + self.span.mul_f64(left),
            ends_at_height: self.heights.count() + (self.lease_heights as f64 * left) as u64,
            ..own
        });
        (record.is_hearsay, record.lacks_room) = (record.outcome.is_none(), false);
    }

    /// For which part of a lease a block is yet owed by those who first had it: for that, or for its slot.
    pub fn part_left(&self, now: Time, record: &Record, members: &Membership) -> f64 {
        let lease = record.inherited.or(record.lease).map_or(0.0, |it| self.part_of(now, it));
        lease.max(self.part_of_slot(record, members))
    }

    /// Whether that is as much as a peer has `left`, but for the rounding and the spare heights.
    pub fn lasts(&self, now: Time, (record, left): (&Record, f64), members: &Membership) -> bool {
        self.part_left(now, record, members) + 1.0 / 32.0 >= left
    }

    /// The same for a peer's stand-in. Only another stand-in's lease does for that, since no other outlasts its slot alike.
    pub fn lasts_as_stray(
        &self,
        now: Time,
        (record, left): (&Record, f64),
        members: &Membership,
    ) -> bool {
        match record.has_guessed_lease() {
            true => self.lasts(now, (record, left), members),
            false => self.part_of_slot(record, members) >= left,
        }
    }

    fn part_of_slot(&self, record: &Record, members: &Membership) -> f64 {
        let (slot, oldest) = (record.header.slot, members.oldest_slot());
        let heights =
            if record.is_stand_in { 0 } else { self.calendar.distance(slot.max(oldest), oldest) };
        (heights as f64 / self.lease_heights as f64).min(1.0)
    }

    fn part_of(&self, now: Time, lease: Lease) -> f64 {
        let time = (now < lease.ends_at).then(|| (lease.ends_at - now).div_duration_f64(self.span));
        let heights = lease.ends_at_height.saturating_sub(self.heights.count());
        let heights = (lease.is_guessed && self.readings.is_none())
            .then(|| heights as f64 / self.lease_heights as f64);
        time.unwrap_or(0.0).max(heights.unwrap_or(0.0)).min(1.0)
    }

    /// Whether a block was inherited, and those who first had it owe it no longer.
    pub fn has_lapsed(&self, now: Time, record: &Record, members: &Membership) -> bool {
        (record.is_stand_in || record.header.slot < members.oldest_slot())
            && record.inherited.is_some_and(|lease| self.is_over(now, lease))
    }

    /// The same after a save, from which the disk counts again as well. One under a stand-in `is_guessed`.
    pub fn on_saved(&mut self, now: Time, id: BlockId, is_guessed: bool, catalog: &mut Catalog) {
        self.renew(now, id, is_guessed, catalog);
        if let Some(record) = catalog.records.get_mut(&id) {
            record.lacks_room = false;
        }
    }

    /// Shortens the lease of a block that has just been restored, by what earlier processes served.
    pub fn on_aged(id: BlockId, age: Age, is_guessed: bool, catalog: &mut Catalog) {
        if let Some(Record { lease: Some(lease), .. }) = catalog.records.get_mut(&id) {
            lease.ends_at = lease.ends_at.before(age.time);
            lease.ends_at_height = lease.ends_at_height.saturating_sub(age.heights);
            lease.is_guessed |= is_guessed;
        }
    }

    /// The lease of a block that is supplied now.
    pub fn whole_lease(&self, now: Time) -> Lease {
        let (ends_at, ends_at_height) =
            (now + self.span, self.heights.count() + self.lease_heights);
        Lease { ends_at, ends_at_height, is_guessed: true, is_restored: false }
    }

    pub fn is_over(&self, now: Time, lease: Lease) -> bool {
        let counts_heights = lease.is_guessed && self.readings.is_none();
        now >= lease.ends_at && (!counts_heights || self.heights.count() >= lease.ends_at_height)
    }

    /// Whether a block whose own lease is over stays for its root's debt, since no later copy is whole. The
    /// slots from `before` on have not expired. A clock's word on that is not needed, since it has the time.
    fn is_owed(&self, now: Time, id: BlockId, before: Slot, parts: (&Catalog, &Custody)) -> bool {
        let (catalog, custody) = parts;
        let is_open = |debt: Debt| {
            debt.slot > id.slot
                && (now < debt.since + self.span
                    || (self.readings.is_none() && debt.slot >= before))
        };
        let mut later = custody.saved_as(id.root).take_while(|copy| copy.slot > id.slot);
        catalog.debt(id.root).is_some_and(is_open) && !later.any(|copy| custody.can_rebuild(copy))
    }

    /// Whether a client is told that a block is in custody. By a clock that is right, a block whose
    /// slot has expired is old, even if this node was away meanwhile. So it is left out, unless the clock
    /// has leapt since, or a peer is still in a slot that retains it.
    pub fn is_promised(
        &self,
        now: Time,
        (record, debt): (&Record, Option<Debt>),
        least_of_peers: impl FnOnce() -> Option<Slot>,
        members: &Membership,
    ) -> bool {
        let owed = debt.map_or(0, |debt| debt.slot).max(record.header.slot);
        let owed = owed.saturating_add(self.slots_beyond());
        let retains = |slot| owed >= members.calendar().oldest_listed(slot);
        // A peer's word may be late, and that must not add to the leeway.
        let peer_retains = |slot| owed >= members.calendar().oldest(slot);
        let is_clock_in_doubt = |readings: &Readings| {
            readings.steady(now, self.slot_duration).is_some_and(retains)
                || least_of_peers().is_some_and(peer_retains)
        };
        record.header.slot >= members.oldest_slot()
            || record.lease.is_some_and(|lease| {
                lease.is_guessed
                    || retains(members.slot())
                    || self.readings.as_ref().is_none_or(is_clock_in_doubt)
            })
    }

    /// Has the disk note how much older its blocks are, and says whether some may be due for deletion.
    /// It waits while the disk `is_saving`, so that no block is given time from before its save.
    pub fn tend(
        &mut self,
        cx: &mut Cx,
        is_saving: bool,
        catalog: &Catalog,
        members: &Membership,
    ) -> bool {
        if cx.now < self.review_at {
            return false;
        }
        self.review_at = cx.now + REVIEW;
        let heights = self.heights.count();
        let age = Age { time: cx.now - self.noted.0, heights: heights - self.noted.1 };
        if !is_saving && !age.time.is_zero() && !catalog.records.is_empty() {
            self.noted = (cx.now, heights);
            cx.output(Output::Age(age));
        }
        catalog.leased_before(catalog.oldest).next().is_some()
            || (self.readings.is_none() && members.has_epoch_before(catalog.oldest))
    }

    /// Deletes from the catalog what has expired and has no lease left.
    pub fn delete(
        &mut self,
        now: Time,
        members: &Membership,
        catalog: &mut Catalog,
        custody: &Custody,
    ) -> Deletion {
        let (slot, calendar) = (members.slot(), members.calendar());
        // Until a chain has told the slot, it is that of the newest block, which may have come early,
        // or be of a false slot.
        let is_guess = self.readings.is_none() && members.time_into_slot(now).is_none();
        let earliest = self.earliest_slot.min(*members.live_slots().start());
        let before = calendar.oldest(if is_guess { earliest } else { slot });
        let is_due = now >= self.pass.next_at || before < self.pass.before;
        let discarded = if is_due { self.stranded(now, members, catalog) } else { Vec::new() };
        let mut aliases = catalog.forget(discarded.iter().copied());
        let spared = is_due.then(|| {
            let (over, spared): (Vec<_>, Vec<_>) =
                catalog.leased_before(before).partition(|&(_, lease)| self.is_over(now, lease));
            let (owed, over): (Vec<_>, Vec<_>) = (over.into_iter().map(|(id, _)| id))
                .partition(|&id| self.is_owed(now, id, before, (catalog, custody)));
            aliases.add_all(&catalog.forget(over));
            let dated = |&(id, lease): &(BlockId, Lease)| (!lease.is_guessed).then_some(id.slot);
            let first_spared = spared
                .iter()
                .find_map(dated)
                .into_iter()
                .chain(self.first_outrun(now, catalog))
                .min();
            let next_at = if spared.len() < MANY_SPARED { now } else { now + REVIEW };
            self.pass = Pass { before, first_spared, next_at };
            let mut spared = Vec::from_iter(spared.into_iter().map(|(id, _)| id).chain(owed));
            spared.sort();
            (before, spared)
        });
        let first_spared = self.pass.first_spared.or((!is_due).then_some(self.pass.before));
        // One fewer than are kept, so that a late reading of a right clock does not delay anything.
        let first_kept = match &mut self.readings {
            None => before,
            Some(readings) => {
                let age = calendar.kept() as u32 - 1;
                let confirmed = readings.take(now, slot, self.slot_duration, age);
                confirmed.unwrap_or(0).min(first_spared.unwrap_or(before))
            }
        };
        if is_due {
            aliases.add_all(&catalog.prune(first_kept));
        }
        let promised = self.promised.filter(|_| self.readings.is_none());
        let recent = promised.map(|span| *calendar.live(self.recent.take(now, slot, span)).start());
        let is_young = promised.is_some_and(|span| now - self.started_at < span);
        // A leaver's disk may not show when it left, and the others of its last set may need what it has.
        let own = members.last_own_epoch().filter(|_| is_young && members.is_outside());
        let outrun = match self.readings {
            None => [first_spared, recent, own].into_iter().flatten().min(),
            Some(_) => Some(calendar.before(before, self.slots_beyond())).filter(|&it| it < before),
        };
        Deletion { first_kept, spared, discarded, outrun, is_young, aliases }
    }

    /// The first told slot that has expired before its block has had its time, under whichever header. Heights
    /// hold no set, since they may never be counted.
    fn first_outrun(&self, now: Time, catalog: &Catalog) -> Option<Slot> {
        let mut old = catalog.leased_before(catalog.oldest).take_while(|_| self.readings.is_none());
        old.find(|(_, lease)| now < lease.ends_at).map(|(id, _)| id.slot)
    }

    /// The stand-ins beyond the clock's live slots that have had their time. Told slots have none, since
    /// their chain may be replaying its way back to them.
    fn stranded(&self, now: Time, members: &Membership, catalog: &Catalog) -> Vec<BlockId> {
        let first = members.live_slots().end().checked_add(1).filter(|_| self.readings.is_some());
        let ahead = first.into_iter().flat_map(|first| catalog.in_slots(first..=Slot::MAX));
        let ends_at = |it: &Record| it.lease.map_or(it.seen_at + self.span, |lease| lease.ends_at);
        ahead.filter(|it| it.is_stand_in && now >= ends_at(it)).map(|it| it.header.id()).collect()
    }
}

impl Catalog {
    pub(super) fn leased_before(&self, slot: Slot) -> impl Iterator<Item = (BlockId, Lease)> {
        let old = self.records.range(..super::first_in(slot));
        old.filter_map(|(&id, record)| Some((id, record.lease?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_secs(6);
    const AGE: u32 = 103;

    /// What is confirmed at the last of these readings, each a time in slots and what the clock shows.
    fn confirmed(shown: impl IntoIterator<Item = (u32, Slot)>) -> Option<Slot> {
        let mut readings = Readings::new(Time::ZERO, 1000);
        let taken =
            shown.into_iter().map(|(t, s)| readings.take(Time::ZERO + SLOT * t, s, SLOT, AGE));
        let last = taken.fold(None, |_, last| last);
        assert!(readings.0.len() <= 2 * (AGE as usize + 1));
        last
    }

    fn clock(until: u32, ahead: impl Fn(u32) -> Slot) -> Option<Slot> {
        confirmed((1..=until).map(|t| (t, 1000 + Slot::from(t) + ahead(t))))
    }

    #[test]
    fn a_slot_is_deleted_on_the_chains_word_but_not_on_that_of_a_clock_that_has_leapt() {
        use crate::fixture::{PROPOSER, SLOT, START, World, header, header_by};

        let mut world = World::new(4);
        let first_kept = |world: &mut World, slots_follow_clock| {
            let config = Config { slots_follow_clock, ..world.config.clone() };
            let mut retention = Retention::new(START, SLOT, &config);
            let (now, custody) = (world.now(), Custody::new(0));
            retention.delete(now, &world.peers.members, &mut world.catalog, &custody).first_kept
        };
        let kept = world.peers.members.calendar().kept();
        world.begin_slot(SLOT + 5000);
        assert_eq!(first_kept(&mut world, false), SLOT + 5000 - kept);
        assert_eq!(first_kept(&mut world, true), 0);
        for slot in SLOT - kept - 10..SLOT {
            world.know(header(slot));
        }
        world.know(header_by(PROPOSER, SLOT - 1, 9, 9));
        assert_eq!(first_kept(&mut world, true), 0, "one validator can sign any later blocks");
        world.wait(world.config.slot_duration * 5000);
        assert_eq!(first_kept(&mut world, true), SLOT + 5000 - kept, "running time is a witness");
    }

    #[test]
    fn slots_that_were_taken_back_have_not_begun() {
        let (mut recent, span) = (Recent([(Time::ZERO, 10)].into()), SLOT * 10);
        for (at, slot) in (1..).zip([5000, 5001, 5002].into_iter().chain(14..40)) {
            recent.take(Time::ZERO + SLOT * at, slot, span);
            assert!(recent.begun(Time::ZERO + SLOT * at, span).is_none_or(|it| it < 40));
        }
    }

    #[test]
    fn a_right_clock_is_confirmed_even_across_a_pause() {
        assert_eq!(clock(102, |_| 0), None);
        assert_eq!(clock(500, |_| 0), Some(1397));
        assert_eq!(confirmed([(1, 1001), (500, 1500)]), Some(1397));
    }

    #[test]
    fn a_leap_counts_only_when_it_has_lasted() {
        let leap = |t| if t >= 200 { 600 } else { 0 };
        assert_eq!(clock(302, leap), Some(1199));
        assert_eq!(clock(303, leap), Some(1800));
        let put_right = |t| if (200..300).contains(&t) { 600 } else { 0 };
        assert_eq!(clock(350, put_right), Some(1300));
    }
}
