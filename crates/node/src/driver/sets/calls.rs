//! What the driver and the handle do with the sequence.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use swell_protocol::{Epoch, Input, Slot};
use swell_store::{Kept, Store};

use super::{AHEAD, Found, Listing, MAX_SPARE_SEATS, Save, Source, State, read, weight};
use crate::driver::Driver;
use crate::error::Error;
use crate::validators::ValidatorSet;

impl Driver {
    /// True if the set in use for `slot` may not be the one that this node, or an honest peer, was given for it.
    pub fn lacks_set(&self, slot: Slot) -> bool {
        self.sets.is_out_of_use(&self.addresses, slot, self.swarm().slot())
            || self.sets.ended_before(&self.addresses, slot).is_some()
            || self.swarm().live().members().is_in_unknown_set(slot)
            || self.missed_named_set(slot).is_some()
            || self.withdrawn_sets().any(|it| self.sets.begun_by(slot) == Some(it.0))
    }

    /// The slots whose set this node knows of and does not have in use, oldest first. The protocol itself knows which
    /// slots follow a set's end, and what peers and the chain have named.
    pub fn lacked_slots(&self) -> Vec<RangeInclusive<Slot>> {
        let (sets, now) = (&self.sets, self.swarm().slot());
        let deleted = sets.marks.deleted.into_iter().flatten().flat_map(|it| [it, it + 1]);
        let edges = sets.sequence.keys().copied().chain(deleted);
        let edges = BTreeSet::from_iter(edges.chain([0, sets.terms.calendar.oldest(now)]));
        let withdrawn = Vec::from_iter(self.withdrawn_sets().map(|it| Some(it.0)));
        let lasts = edges.iter().skip(1).map(|next| next - 1).chain([Slot::MAX]);
        let spans = edges.iter().zip(lasts).map(|(&first, last)| first..=last);
        Vec::from_iter(spans.filter(|span| {
            sets.is_out_of_use(&self.addresses, *span.start(), now)
                || withdrawn.contains(&sets.begun_by(*span.start()))
        }))
    }

    /// The expired slots of an archive that may have had a set which is not in memory.
    pub fn unnamed_slots(&self) -> Vec<RangeInclusive<Slot>> {
        let Some(first) = self.addresses.epochs().first().filter(|_| self.swarm().is_archive())
        else {
            return Vec::new();
        };
        let oldest = self.swarm().live().members().oldest_slot();
        let expired = self.sets.sequence.range(first.first_slot().min(oldest)..oldest);
        let firsts = expired.map(|(&first_slot, _)| first_slot);
        let spans = firsts.clone().zip(firsts.skip(1).chain([oldest]));
        let unloaded = spans.filter(|it| self.addresses.set(it.0).is_none());
        let unloaded = unloaded.map(|(first, end)| first..=end - 1);
        self.sets.archived.unnamed(oldest).chain(unloaded).collect()
    }

    /// Where the set of `slot` begins, unless this node lacks it. That is sure if the flag is set, and otherwise only if
    /// the set names its last slot.
    pub fn set_for_follower(&self, slot: Slot) -> Option<(Slot, bool)> {
        let members = self.swarm().live().members();
        let first_slot = self.sets.begun_by(slot).filter(|_| slot <= members.slot())?;
        let is_named = (members.have_peers_named_set(slot) && !members.is_in_lacked_past(slot))
            || (self.swarm().is_archive() && self.sets.archived.is_named(slot));
        let is_whole = !self.lacks_set(slot) && self.sets.deleted(first_slot, slot).is_none();
        is_whole.then_some((first_slot, is_named))
    }

    /// Most upstreams say that these slots had one set, which this node has.
    pub(in crate::driver) fn on_sets_named(&mut self, slots: RangeInclusive<Slot>) {
        if self.swarm().is_archive() && self.sets.begun_by(*slots.end()) == Some(*slots.start()) {
            self.sets.archived.add(slots);
            self.tend_archived_sets();
        }
    }

    fn tend_archived_sets(&mut self) {
        let (swarm, archived) = (self.engine.swarm(), &mut self.sets.archived);
        archived.first_slot = swarm.first_archived();
        if swarm.is_archive() && self.sets.unlisted.is_none() {
            archived.follow(swarm.live().members());
            let unnamed = archived.last_unnamed(self.sets.built[0]);
            if std::mem::replace(&mut archived.asked, unnamed) != unnamed {
                self.handle(swell_protocol::tips::Input::Unnamed(unnamed));
            }
        } else if self.sets.unlisted.is_none() && swarm.is_caught_up() {
            archived.follow_ended(swarm.live().members());
        }
    }

    /// The sets that peers have withdrawn, and that only this node's disk has brought back.
    fn withdrawn_sets(&self) -> impl Iterator<Item = (Slot, u64)> {
        let named = self.swarm().withdrawals().iter().copied();
        named.filter(|&set| self.sets.is_brought_back(&self.addresses, set))
    }

    /// True if a withdrawn set has left the disk, so that a restart is rid of it. There is no answer while
    /// peers may yet name one.
    pub fn has_dropped_set(&self) -> Option<bool> {
        let (sets, dropped) = (&self.sets, State::Withdrawn { has_file: false });
        let has_dropped = sets.sequence.values().any(|it| *it == dropped);
        let heard = self.swarm().epochs_of_peers().len();
        let awaits_upstreams =
            sets.terms.is_trusting && 2 * heard <= self.addresses.upstreams.len();
        let may_be_withdrawn = |(first_slot, state): (Slot, &State)| {
            sets.is_left_out(first_slot)
                || *state == State::Disputed
                || (awaits_upstreams && !sets.confirmed.contains(&first_slot))
        };
        let is_open = self.withdrawn_sets().next().is_some()
            || (sets.unexpired(self.swarm().slot()).any(may_be_withdrawn)
                && !self.swarm().is_ready());
        (has_dropped || !is_open).then_some(has_dropped)
    }

    /// The first slot of the set that the chain has named for `slot`, if this node lacks it.
    fn missed_named_set(&self, slot: Slot) -> Option<Slot> {
        self.swarm().live().members().missed_named_set(slot)
    }

    fn missed_sets(&self) -> Option<[Slot; 2]> {
        self.swarm().live().members().missed_sets()
    }

    fn is_named_as_lacked(&self, first_slot: Slot) -> bool {
        let members = self.swarm().live().members();
        members.is_in_lacked_past(first_slot) || members.lacked_leavers() == Some(first_slot)
    }

    /// True if this node was never given the set of these slots, and their blocks may still be owed.
    pub fn needs_past_set(&self, slots: Range<Slot>) -> bool {
        !self.has_set(slots.start)
            && (self.swarm().live().members().oldest_with_epoch() < slots.end
                || self.is_named_as_lacked(slots.start))
    }

    /// Whether two sets were given for the current slot.
    pub fn is_set_disputed(&self) -> bool {
        let first_slot = self.sets.begun_by(self.swarm().slot());
        first_slot.is_some_and(|slot| self.sets.is_disputed(&self.addresses, slot))
    }

    /// What to tell the operator, if anything is wrong with the sets.
    pub fn fault_of_sets(&self) -> Option<String> {
        let members = self.swarm().live().members();
        let has_room = |&first: &Slot| first >= members.first_with_room();
        let missed = members.first_unknown_set().or(members.lacked_leavers().filter(has_room)).map(|first| {
            format!(
                "this node lacks its peers' validator set of slot {first}, so it calls no block \
                 missing; give it the sets of all retained slots, from that one on"
            )
        });
        let contested = members.first_contested_set().map(|first| {
            format!(
                "peers did not go by this node's validator set of slot {first}, so it judges nothing \
                 in those slots and calls no block missing; wait until they have expired, or withdraw \
                 that set here and give it theirs"
            )
        });
        let now = self.swarm().slot();
        let named = self.missed_named_set(now).map(|first| {
            format!(
                "the chain says that the validator set of slot {first} is in force, and this node \
                 has another for slot {now}, so it signs nothing; give it that set"
            )
        });
        self.sets
            .fault(&self.addresses, now, self.is_slot_a_guess())
            .or(named)
            .or(contested)
            .or(missed)
    }

    /// A start that guesses its slot may be far behind, until the chain speaks.
    fn is_slot_a_guess(&self) -> bool {
        self.first_slot.is_none()
    }

    /// The sets that should be read before `slot` begins. Those that the disk has refused are not waited for.
    pub fn sets_to_read_for(&self, slot: Slot) -> Vec<Slot> {
        let mut wanted = self.sets.wanted(&self.addresses, slot, 1);
        wanted.retain(|first_slot| self.sets.sequence[first_slot] == State::Sound);
        wanted
    }

    pub fn on_sets_read(&mut self, found: Vec<(Slot, Found)>) {
        for (slot, found) in found {
            let is_used = self.addresses.set(slot).is_some();
            if let Some(set) = self.sets.on_read(slot, found, is_used).filter(|_| !is_used) {
                tracing::info!(slot, "using a validator set from the data directory");
                let epoch = self.addresses.insert(Arc::new(set));
                self.use_epoch(epoch);
            }
        }
    }

    fn use_epoch(&mut self, epoch: Arc<Epoch>) {
        self.addresses.brief(&mut self.transport);
        self.handle(Input::Epoch(epoch));
    }

    /// Whether a set that is given for this slot must first be compared with the disk's.
    pub fn has_only_file_of_set(&self, first_slot: Slot) -> bool {
        self.sets.sequence.contains_key(&first_slot) && self.addresses.set(first_slot).is_none()
    }

    /// The store, if only it has the set that begins at this slot.
    pub fn store_of_set(&self, first_slot: Slot) -> Option<Arc<Store>> {
        self.has_only_file_of_set(first_slot).then(|| self.disk.store().clone())
    }

    /// Where the set of `slot` begins, if only the disk has it or the record that peers have named it, and nothing is known
    /// against it. The flag says that peers have named it.
    pub fn stored_set_of(&self, slot: Slot) -> Option<(Slot, bool)> {
        let (members, was_named) =
            (self.swarm().live().members(), self.sets.archived.is_named(slot));
        let was_named = was_named && !self.lacks_set(slot) && members.is_before_named_sets(slot);
        let first_slot =
            self.sets.begun_by(slot).filter(|&it| was_named || self.has_only_file_of_set(it))?;
        let is_sound = self.sets.sequence[&first_slot] == State::Sound
            && self.sets.unlisted.is_none()
            && self.sets.deleted(first_slot, slot).is_none()
            && self.withdrawn_sets().all(|it| it.0 != first_slot);
        is_sound.then_some((first_slot, was_named || members.have_peers_named_set(slot)))
    }

    /// The first slots of so many sets, from that of a slot on, each with its set if that is in memory.
    pub fn sets_from(
        &self,
        slot: Option<Slot>,
        count: usize,
    ) -> Vec<(Slot, Option<Arc<ValidatorSet>>)> {
        let slot = slot.unwrap_or_else(|| self.swarm().live().members().oldest_slot());
        let sets = self.sets.sequence.range(self.sets.begun_by(slot).unwrap_or(0)..);
        let sets = sets.filter(|it| !matches!(it.1, State::Withdrawn { .. })).take(count);
        sets.map(|(&first_slot, _)| (first_slot, self.addresses.set(first_slot).cloned())).collect()
    }

    /// Refuses a set that this node could not take even if it had room. It changes nothing.
    pub fn check_set(&self, set: &ValidatorSet) -> Result<(), Error> {
        self.sets.terms.check(set)?;
        if !self.has_set(set.first_slot) {
            self.sets.check_overlap(&self.addresses, set)?;
        }
        Ok(())
    }

    /// Whether the network has gone past this slot by an earlier set. A set that began there would put certified blocks
    /// out of turn, and would end its leavers' terms early. There is no answer while too few peers are heard to say.
    pub fn has_network_passed(&self, first_slot: Slot) -> Option<bool> {
        let (swarm, members) = (self.swarm(), self.swarm().live().members());
        let is_in_step = first_slot > members.current_epoch().first_slot()
            && !self.has_set(first_slot)
            && !self.is_slot_a_guess()
            && !self.lacks_set(members.slot())
            && swarm.is_caught_up();
        let has_block = swarm.has_header_from(first_slot);
        match (is_in_step, swarm.is_sure_of_set()) {
            (false, _) => Some(false),
            (true, true) => Some(has_block || first_slot < *members.live_slots().start()),
            (true, false) => (!has_block).then_some(false),
        }
    }

    /// True if a set that begins at this slot was taken before.
    pub fn has_set(&self, first_slot: Slot) -> bool {
        self.sets.sequence.contains_key(&first_slot)
    }

    /// True if the network already goes by this set, and this node lacks it. Of a set that is over, peers
    /// name only the first slot.
    pub fn has_missed_set(&self, first_slot: Slot, fingerprint: u64) -> bool {
        let named = self.swarm().epochs_of_peers();
        (self.swarm().is_outvoted() && named.contains(&(first_slot, fingerprint)))
            || self.missed_sets().is_some_and(|[first, last]| (first..=last).contains(&first_slot))
    }

    /// Takes a set into use, unless it is known. The disk has `found` in its place, if that was read.
    pub fn set_validators(
        &mut self,
        set: ValidatorSet,
        source: Source,
        found: Option<Found>,
    ) -> Result<Save, Error> {
        self.sets.terms.check(&set)?;
        self.sets.check_listed()?;
        let now = self.swarm().slot();
        let (slot, used) = (set.first_slot, self.addresses.set(set.first_slot).cloned());
        let unsaved = self.sets.unsaved.get(&slot).cloned().flatten();
        let kept = match found {
            Some(Kept::Intact(kept)) => Some(Arc::new(kept)),
            _ => None,
        };
        let known = used.clone().or(unsaved).or(kept);
        let set = Arc::new(match &known {
            Some(known) if source == Source::Chain => set.with_bls_keys_of(known),
            _ => set,
        });
        match known {
            Some(known) if !known.matches(&set) => return Err(Error::EpochOrder(slot)),
            Some(_) => {}
            // It fills a gap.
            None if self.sets.sequence.contains_key(&slot) => {
                self.sets.check_overlap(&self.addresses, &set)?;
                self.addresses.check_keys(&set)?;
            }
            None => {
                if source == Source::Chain {
                    self.check_order(slot)?;
                }
                self.sets.check_overlap(&self.addresses, &set)?;
                let told = self.store().told().filter(|_| self.is_slot_a_guess()).unwrap_or(0);
                // No set is known to be a future one until the chain tells the slot, or peers agree with the guess.
                let knows_slot = !self.is_slot_a_guess() || self.swarm().is_caught_up();
                let limits_future = source == Source::Chain && knows_slot;
                self.addresses.check_room(
                    self.sets.terms.calendar,
                    now.max(told),
                    &set,
                    limits_future,
                )?;
            }
        }
        let is_new = !self.sets.sequence.contains_key(&slot);
        self.sets.on_given(set.clone(), source);
        // A chain may give its whole history again, and that is of no use in memory.
        if used.is_none() && (is_new || self.sets.near(now, AHEAD).contains(&slot)) {
            let epoch = self.addresses.give(set);
            self.use_epoch(epoch);
        }
        Ok(Save { is_awaited: true, ..self.save_of_sets()? })
    }

    /// Refuses a chain's new set that precedes another of its sets, unless this node may have been left without it.
    pub fn check_order(&self, slot: Slot) -> Result<(), Error> {
        let may_be_left_out = self.sets.ended_before(&self.addresses, slot).is_some()
            || self.missed_named_set(slot).is_some()
            || self.has_gap_from(slot)
            || self.missed_sets().is_some_and(|[_, last]| slot <= last)
            || self.is_named_as_lacked(slot)
            || self.was_over_at_start(slot);
        if may_be_left_out { Ok(()) } else { self.sets.check_order(slot) }
    }

    /// True if this node's set has other validators, and none has said which sets it has.
    pub fn awaits_first_peer(&self) -> bool {
        let members = self.swarm().live().members();
        !members.is_outside()
            && members.count_others(members.current_epoch()) > 0
            && self.swarm().epochs_of_peers().is_empty()
    }

    /// Whether it is outvoted by a set that it was never given, and that begins at this slot or later. A
    /// node that was restored may have been given later ones first.
    fn has_gap_from(&self, slot: Slot) -> bool {
        let is_unknown =
            |(first_slot, _)| first_slot >= slot && !self.sets.sequence.contains_key(&first_slot);
        self.swarm().is_outvoted() && self.swarm().epochs_of_peers().into_iter().any(is_unknown)
    }

    /// Whether a set that begins here was over before this process knew its slot. Its chain may have given
    /// an emptied node only the set in force.
    fn was_over_at_start(&self, slot: Slot) -> bool {
        self.first_slot.and_then(|first| self.sets.begun_by(first)).is_some_and(|it| slot < it)
    }

    fn save_of_sets(&self) -> Result<Save, Error> {
        self.sets.save(self.addresses.unexpired(), self.addresses.epochs())
    }

    /// A start reads only some of the sets that have no retained slot. Peers name those that are still owed,
    /// and custody those of a longer retention.
    fn outrun_sets_to_read(&self) -> impl Iterator<Item = Slot> {
        let members = self.swarm().live().members();
        let prolonged = members
            .prolonged()
            .map(|slot| [self.sets.begun_by(slot).unwrap_or(0), members.oldest_slot().max(slot)]);
        let named = prolonged.into_iter().chain(members.lacked_past());
        let named = named.flat_map(|[first, last]| self.sets.sequence.range(first..=last).rev());
        let sound = named.filter(|it| *it.1 == State::Sound).map(|it| *it.0);
        let first_held = self.sets.begun_by(members.held_from()).unwrap_or(0);
        sound.filter(move |&slot| slot >= first_held && !members.has_epoch(slot)).take(AHEAD)
    }

    /// Another directory has taken the place of the one that was listed.
    pub(in crate::driver) fn list_sets_again(&mut self) {
        self.sets.unlisted = Some("the data directory has been replaced".into());
        if !self.swarm().is_archive() {
            self.sets.archived.forget();
        }
        self.tend_sets();
    }

    /// Has the disk read the sets that are wanted, and write those that it lacks or has lost.
    pub(in crate::driver) fn tend_sets(&mut self) {
        self.tend_archived_sets();
        for set @ (slot, _) in Vec::from_iter(self.withdrawn_sets()) {
            if let Some(state @ (State::Sound | State::Disputed)) =
                self.sets.sequence.get_mut(&slot)
            {
                tracing::warn!(slot, "dropping a validator set that peers have withdrawn");
                *state = State::Withdrawn { has_file: true };
                self.sets.confirmed.remove(&slot);
                self.sets.marks.given.remove(&slot);
                self.sets.marks.taken.insert(set);
            }
        }
        // The word of a withdrawal must outlast the disks that have seen it.
        let named = self.swarm().withdrawals().iter().copied();
        let learnt = Vec::from_iter(named.filter(|&it| self.sets.has_other(&self.addresses, it)));
        self.sets.marks.withdrawn.extend(learnt);
        let sets = &self.sets;
        let is_unlisted = sets.unlisted.is_some();
        // What follows a guess may have expired long ago.
        let seats: usize = self.addresses.unexpired().map(|set| weight(&set)).sum();
        let ahead = if self.is_slot_a_guess() && seats >= MAX_SPARE_SEATS { 1 } else { AHEAD };
        let mut wanted = sets.wanted(&self.addresses, self.swarm().slot(), ahead);
        wanted.extend(sets.unchecked());
        wanted.extend(self.outrun_sets_to_read());
        let save = self.save_of_sets().ok();
        let is_urgent = !self.sets_to_read_for(self.swarm().slot()).is_empty();
        self.disk.tend_sets(is_urgent, move |store, mailer| {
            let listing = is_unlisted.then(|| Listing::read(store));
            let found =
                Vec::from_iter(wanted.into_iter().map(|slot| (slot, read(store.epochs(), slot))));
            if listing.is_some() || !found.is_empty() {
                mailer.send_blocking(|driver| {
                    listing.into_iter().for_each(|listing| driver.sets.on_listed(listing));
                    driver.on_sets_read(found);
                });
            }
            if let Some(save) = save {
                let outcome = save.write(store);
                mailer.send_blocking(move |driver| driver.sets.on_saved(&save, &outcome));
            }
        });
    }
}
