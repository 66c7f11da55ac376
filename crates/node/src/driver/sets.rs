//! The one sequence of validator sets, whoever gave them.
//!
//! The builder's, the roster file's and the chain's sets are merged by first slot, and all go to the
//! disk. This part knows where each begins, and what is wrong with it. The [`AddressBook`] has those
//! that are in use, and others are read when the slot comes near them, from either side. So no guess at
//! the time can lose a set, and a start reads few.
//!
//! A node *lacks* a slot's set if the one in use is not the one that the sequence has there, if two were
//! given, or if the slot is after the last that its set names. It then signs nothing in that slot, and calls no block missing.

mod archived;
mod calls;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use swell_protocol::{Calendar, Epoch, PublicKey, Slot};
use swell_store::{Kept, Marks, Store};

use self::archived::Archived;
use super::AddressBook;
use crate::error::Error;
use crate::followers::BadFollowing;
pub use crate::kept_sets::{Found, Listing, Save, read};
use crate::prints::Mismatch;
use crate::validators::{BadEpoch, MAX_FUTURE_EPOCHS, Turns, ValidatorSet};

/// A set leaves the disk only once so many follow it, which is far more than a running node holds.
/// Without a limit, a chain with a set in every slot would make the directory slow to list.
const MAX_KEPT: usize = 4096;

/// A start reads so many sets on either side of those that it needs, while they have few seats in all.
const MAX_SPARE: usize = 256;
const MAX_SPARE_SEATS: usize = 25_000;
/// So many listed turns take about a seat's memory.
const TURNS_PER_SEAT: usize = 32;

/// A running node reads so many coming sets: as many as it takes, and one for when the next begins.
const AHEAD: usize = MAX_FUTURE_EPOCHS + 1;

/// While the disk takes nothing, so many sets wait for it. Older ones are then written as gaps.
const MAX_UNSAVED: usize = 512;

/// What a set must suit, to be of use to this node.
#[derive(Clone, Copy)]
pub struct Terms {
    pub calendar: Calendar,
    /// A follower's own key, which no set may have.
    pub follower: Option<PublicKey>,
    /// True at a follower that takes sets from tips.
    pub is_trusting: bool,
}

impl Terms {
    pub fn check(&self, set: &ValidatorSet) -> Result<(), Error> {
        set.check()?;
        set.check_rounds(self.calendar)?;
        match set.roster.validators().iter().any(|it| Some(it.key) == self.follower) {
            true => Err(BadFollowing::InRoster.into()),
            false => Ok(()),
        }
    }
}

/// Who gives a set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// Its sets go in order.
    Chain,
    /// The operator's file. It may leave out the chain's sets, and run ahead of them.
    Roster,
    /// The tips of a follower's upstreams. Their sets come in any order.
    Tips,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum State {
    /// Nothing is known against it.
    Sound,
    /// The disk has refused its file, for this reason.
    Unread(String),
    /// Its file is damaged or unfit, or only stands for it. It must be given again.
    Lost,
    /// The builder has one set here, and the disk another.
    Disputed,
    /// Only the disk had it, and peers have withdrawn it. It stays in memory until a restart.
    Withdrawn { has_file: bool },
}

pub struct Sets {
    terms: Terms,
    /// By first slot.
    sequence: BTreeMap<Slot, State>,
    /// The first slots of the builder's sets.
    built: Vec<Slot>,
    /// Those of the roster file's.
    filed: BTreeSet<Slot>,
    /// Those that this process has been given, and that do not rest on its disk or on tips alone.
    confirmed: BTreeSet<Slot>,
    /// Those that the disk is not known to have. One that is absent is written as a gap.
    unsaved: BTreeMap<Slot, Option<Arc<ValidatorSet>>>,
    /// Why they could not be written.
    refusal: Option<String>,
    /// Why the sequence may not be whole.
    unlisted: Option<String>,
    marks: Marks,
    /// The latest slot that the disk had a block or a signature of, at the start.
    newest_stored: Option<Slot>,
    archived: Archived,
}

impl Sets {
    /// The builder's sets, before anything has been read.
    pub fn new(terms: Terms, own: &[ValidatorSet], source: Source) -> Self {
        let built = Vec::from_iter(BTreeSet::from_iter(own.iter().map(|set| set.first_slot)));
        Self {
            terms,
            sequence: built.iter().map(|&slot| (slot, State::Unread(String::new()))).collect(),
            filed: built.iter().copied().filter(|_| source == Source::Roster).collect(),
            confirmed: built.iter().copied().collect(),
            built,
            unsaved: own.iter().map(|set| (set.first_slot, Some(set.clone().into()))).collect(),
            refusal: None,
            unlisted: Some(String::new()),
            marks: Marks::default(),
            newest_stored: None,
            archived: Archived::new(terms.follower.is_some()),
        }
    }

    /// Merges them with the disk's, and writes those that it lacks. Gives the sets with which to start in
    /// `slot`, oldest first: the builder's, those near that slot, and those of the `held` slots.
    pub fn open(
        &mut self,
        store: &Store,
        own: Vec<ValidatorSet>,
        slot: Slot,
        held: impl Iterator<Item = Slot>,
    ) -> Vec<ValidatorSet> {
        let mut sets = BTreeMap::from_iter(own.into_iter().map(|set| (set.first_slot, set)));
        let held = BTreeSet::from_iter(held);
        self.newest_stored = held.last().copied().max(store.guard().last_slot());
        self.on_listed(Listing::read(store));
        let near = self.near(slot, 1);
        let mut needed = BTreeSet::from_iter(held.iter().filter_map(|&slot| self.begun_by(slot)));
        needed.extend(near.iter().chain(&self.built));
        let (first, last) = (near[0], near[near.len() - 1]);
        let earlier = Vec::from_iter(self.sequence.range(..first).rev().map(|it| *it.0));
        let later = Vec::from_iter(self.sequence.range(last + 1..).map(|it| *it.0));
        let mut load = |slot: Slot| {
            if let Some(set) =
                self.on_read(slot, read(store.epochs(), slot), sets.contains_key(&slot))
            {
                sets.insert(slot, set);
            }
            sets.get(&slot).map_or(0, weight)
        };
        for spare in [earlier, later] {
            let mut seats = 0;
            for slot in spare.into_iter().filter(|slot| !needed.contains(slot)).take(MAX_SPARE) {
                seats += load(slot);
                if seats >= MAX_SPARE_SEATS {
                    break;
                }
            }
        }
        needed.into_iter().for_each(|slot| _ = load(slot));
        // The directory may have been copied a moment ago, so those that are about to be used are synced.
        let used = near.iter().filter_map(|slot| sets.get(slot)).map(|set| Arc::new(set.clone()));
        if let Ok(save) = self.save(used, &[]) {
            self.on_saved(&save, &save.write(store));
        }
        let others = sets.keys().filter(|slot| self.built.binary_search(slot).is_err()).count();
        if others > 0 {
            tracing::info!(sets = others, "using validator sets from the data directory");
        }
        sets.into_values().collect()
    }

    /// Marks the sets with which the node starts as taken, before it uses any. Without its mark, a set whose file is
    /// deleted after a crash would not count as withdrawn. If the disk refuses, a later save writes the marks.
    pub fn mark_taken(&self, store: &Store, book: &AddressBook) {
        if let Ok(save) = self.save(book.unexpired(), book.epochs()) {
            store.epochs().mark(&save.marks).ok();
        }
    }

    /// The withdrawn sets that this node does not have again.
    pub fn withdrawn(&self, book: &AddressBook) -> Vec<(Slot, u64)> {
        self.marks.withdrawn.iter().copied().filter(|&it| self.has_other(book, it)).collect()
    }

    /// True if the sequence has no set at this one's first slot, or is known to have another.
    fn has_other(&self, book: &AddressBook, (first_slot, print): (Slot, u64)) -> bool {
        !self.sequence.contains_key(&first_slot)
            || print_at(book, first_slot).is_some_and(|own| own != print)
    }

    /// True if this withdrawn set is in use, and only tips or a disk from before its withdrawal have brought it.
    /// Of a disputed slot, the disk's set is the one in use.
    fn is_brought_back(&self, book: &AddressBook, set @ (first_slot, print): (Slot, u64)) -> bool {
        print_at(book, first_slot) == Some(print)
            && first_slot > self.built[0]
            && (!self.confirmed.contains(&first_slot)
                || self.sequence.get(&first_slot) == Some(&State::Disputed))
            && !self.marks.withdrawn.contains(&set)
    }

    /// True for a set that an earlier roster file gave, and the present one leaves out. Either the old file
    /// has been put back, which withdraws nothing, or the disk is from before a withdrawal.
    fn is_left_out(&self, first_slot: Slot) -> bool {
        self.filed.first().is_some_and(|&first| first < first_slot)
            && !self.filed.contains(&first_slot)
            && !self.marks.given.contains(&first_slot)
    }

    fn on_listed(&mut self, mut listing: Listing) {
        let unmarked = listing.marks.deleted.is_none() && listing.trouble.is_none();
        let oldest = listing.first_slots.first().filter(|_| unmarked);
        let deleted = oldest.and_then(|&oldest| self.gap_before(oldest));
        self.marks.add(Marks { deleted, ..Marks::default() });
        for slot in listing.first_slots.into_iter().chain(listing.marks.given.clone()) {
            self.sequence.entry(slot).or_insert(State::Sound);
            listing.marks.taken.retain(|it| it.0 != slot);
        }
        listing.marks.withdrawn.append(&mut listing.marks.taken);
        self.marks.add(listing.marks);
        listing.named.spans().iter().for_each(|span| self.archived.add(span.clone()));
        self.unlisted = listing.trouble;
    }

    /// The slots between the builder's sets and the oldest stored one. Sets may have been deleted there,
    /// unless the disk shows that the chain has yet to reach that set.
    fn gap_before(&self, oldest: Slot) -> Option<[Slot; 2]> {
        let first = self.built.iter().rfind(|&&built| built <= oldest)? + 1;
        let is_yet_to_come = self.newest_stored.is_some_and(|newest| newest < oldest);
        (first < oldest && !is_yet_to_come).then(|| [first, oldest - 1])
    }

    /// The first slot of the set that `slot` is in.
    fn begun_by(&self, slot: Slot) -> Option<Slot> {
        self.sequence.range(..=slot).next_back().map(|(&first_slot, _)| first_slot)
    }

    /// The sets that have a slot which is retained during `slot`, or a later one.
    fn unexpired(&self, slot: Slot) -> impl Iterator<Item = (Slot, &State)> {
        let first = self.begun_by(self.terms.calendar.oldest(slot)).unwrap_or(0);
        self.sequence.range(first..).map(|(&first_slot, state)| (first_slot, state))
    }

    /// Those of them that have begun, and so many `more`.
    fn near(&self, slot: Slot, more: usize) -> Vec<Slot> {
        let begun = self.unexpired(slot).take_while(|it| it.0 <= slot).count();
        self.unexpired(slot).map(|it| it.0).take(begun + more).collect()
    }

    /// The sets to read for `slot`, and so many `more` that follow.
    fn wanted(&self, book: &AddressBook, slot: Slot, more: usize) -> Vec<Slot> {
        let is_wanted =
            |slot: &Slot| book.set(*slot).is_none() && self.sequence[slot] != State::Lost;
        self.near(slot, more).into_iter().filter(is_wanted).collect()
    }

    /// The builder's sets that have yet to be compared with the disk's.
    fn unchecked(&self) -> impl Iterator<Item = Slot> {
        let is_unread = |slot: &Slot| matches!(self.sequence.get(slot), Some(State::Unread(_)));
        self.unsaved.keys().copied().filter(is_unread)
    }

    /// Takes what the disk has for a set, and gives the set that should be used, unless it `is_used`.
    fn on_read(&mut self, slot: Slot, found: Found, is_used: bool) -> Option<ValidatorSet> {
        let (state, own) =
            (self.sequence.get_mut(&slot)?, self.unsaved.get(&slot).cloned().flatten());
        let set = match (found, own) {
            // The marks say whether the disk's set stands.
            (_, Some(_)) if self.unlisted.is_some() => return None,
            (Kept::Unread(cause), Some(_)) if matches!(state, State::Unread(_)) => {
                *state = State::Unread(cause);
                return None;
            }
            (Kept::Intact(kept), Some(own)) if matches!(state, State::Unread(_)) => {
                let is_cut = self.filed.last() == Some(&slot) && own.is_cut_from(&kept);
                let is_disputed = (is_cut || own.conflicts_with(&kept)) && self.marks.binds(slot);
                *state = if is_disputed { State::Disputed } else { State::Sound };
                if is_disputed || own.matches(&kept) {
                    self.unsaved.remove(&slot);
                } else if own.redeals(&kept) {
                    tracing::warn!(
                        "the roster deals the lanes of slot {slot}'s epoch afresh, so peers outvote \
                         this node until they restart with it too; or put the old roster back"
                    );
                }
                is_disputed.then(|| tracing::error!("{}", Mismatch::Conflict(slot)))?;
                kept
            }
            (_, Some(own)) => {
                *state = State::Sound;
                (!is_used).then(|| (*own).clone())?
            }
            _ if is_used => return None,
            (found, None) => {
                let (now, set) = match found {
                    Kept::Intact(set) if self.terms.check(&set).is_ok() => {
                        (State::Sound, Some(set))
                    }
                    Kept::Unread(cause) => (State::Unread(cause), None),
                    _ => (State::Lost, None),
                };
                // Whoever deletes a file that does not read is not withdrawing its set.
                self.marks.given.extend(set.is_none().then_some(slot));
                if !matches!(state, State::Disputed | State::Withdrawn { .. }) {
                    *state = now;
                }
                set?
            }
        };
        self.terms.check(&set).is_ok().then_some(set)
    }

    /// Whether a set that has no place in the sequence may be given one. It follows all but those that
    /// only the roster file has.
    fn check_order(&self, first_slot: Slot) -> Result<(), Error> {
        let binds = |slot: &Slot| !self.filed.contains(slot) || self.marks.given.contains(slot);
        let mut later = self.sequence.range(first_slot..).rev().map(|(&slot, _)| slot);
        let last = later.find(binds);
        let is_first = self.begun_by(first_slot).is_none().then(|| self.built[0]);
        last.or(is_first).map_or(Ok(()), |slot| Err(Error::EpochOrder(slot)))
    }

    /// Notes a set that has been taken into use, or given again.
    fn on_given(&mut self, set: Arc<ValidatorSet>, source: Source) {
        // The operator may withdraw a set of the roster's, by deleting its file too.
        let slot = set.first_slot;
        // The upstreams that have vouched for a set can withdraw it.
        self.confirmed.extend((source != Source::Tips).then_some(slot));
        if source == Source::Roster {
            self.filed.insert(slot);
        } else if !self.filed.contains(&slot) {
            self.marks.given.insert(slot);
        }
        let state = self.sequence.entry(slot).or_insert(State::Sound);
        if *state != State::Disputed {
            *state = State::Sound;
            self.unsaved.insert(slot, Some(set));
        }
        self.unsaved
            .values_mut()
            .rev()
            .skip(MAX_UNSAVED + self.built.len())
            .for_each(|it| *it = None);
    }

    /// What must be written for the disk to have the sets that are `used`, and all that were given.
    /// Memory has these `epochs`.
    fn save(
        &self,
        used: impl IntoIterator<Item = Arc<ValidatorSet>>,
        epochs: &[Arc<Epoch>],
    ) -> Result<Save, Error> {
        self.check_listed()?;
        let oldest = epochs.first().map_or(0, |epoch| epoch.first_slot());
        let archived = self.archived.first_slot.map(|slot| self.begun_by(slot).unwrap_or(0));
        let oldest = archived.map_or(oldest, |archived| archived.min(oldest));
        let mut sets = self.unsaved.clone();
        sets.extend(used.into_iter().map(|set| (set.first_slot, Some(set))));
        sets.retain(|slot, _| self.sequence.get(slot) == Some(&State::Sound));
        let first_kept =
            self.sequence.keys().nth_back(MAX_KEPT - 1).map_or(0, |&it| it.min(oldest));
        let unsaved = self.unsaved.keys().copied().filter(|it| sets.contains_key(it)).collect();
        let merges = !self.marks.are_merged && self.unchecked().next().is_none();
        let named = epochs.iter().rev().map(|epoch| (epoch.first_slot(), epoch.fingerprint()));
        let later = named.filter(|it| it.0 > self.built[0] && sets.contains_key(&it.0));
        let mut marks = self.marks.clone();
        marks.taken.extend(later.take(AHEAD));
        let doomed = self.sequence.iter().filter(|it| *it.1 == State::Withdrawn { has_file: true });
        let withdrawn = doomed.map(|it| *it.0).collect();
        let named = self.archived.record();
        Ok(Save { sets, named, unsaved, withdrawn, merges, is_awaited: false, marks, first_kept })
    }

    fn check_listed(&self) -> Result<(), Error> {
        let refuse = |cause| Err(Error::ReadFailed(std::io::Error::other(cause)));
        self.unlisted.clone().map_or(Ok(()), refuse)
    }

    /// True while the disk refuses a set that is in use.
    pub fn is_refused(&self) -> bool {
        self.refusal.is_some() && !self.unsaved.is_empty()
    }

    pub fn on_saved(&mut self, save: &Save, outcome: &std::io::Result<()>) {
        self.refusal = outcome.as_ref().err().map(|error| error.to_string());
        if outcome.is_ok() {
            self.marks.are_merged |= save.merges;
            self.unsaved.retain(|slot, _| !save.unsaved.contains(slot));
            for slot in &save.withdrawn {
                if let Some(State::Withdrawn { has_file }) = self.sequence.get_mut(slot) {
                    *has_file = false;
                }
            }
            for (slot, _) in self.sequence.extract_if(..save.first_kept, |_, _| true) {
                self.marks.given.remove(&slot);
                self.confirmed.remove(&slot);
                self.marks.taken.retain(|it| it.0 > slot);
                self.marks.withdrawn.retain(|it| it.0 > slot);
                self.marks.add(Marks { deleted: Some([slot; 2]), ..Marks::default() });
            }
        }
    }

    /// The first slots of the first and the last deleted set, if `slot` may belong to one of those.
    fn deleted(&self, in_use: Slot, slot: Slot) -> Option<[Slot; 2]> {
        // Any slot within such a span may have begun a set, but the builder's follow each other.
        let after = self.built[self.built.len() - 1];
        self.marks.deleted.filter(|&[first, last]| {
            let has_begun = |first_slot| in_use < first_slot && first_slot <= slot;
            let is_among = (first.max(after)..last.min(slot)).contains(&in_use);
            // A set is deleted only when others follow it. If none does, the mark was a guess.
            let is_followed = self.sequence.range(last + 1..).next().is_some();
            is_followed && (has_begun(first) || has_begun(last) || is_among)
        })
    }

    /// Whether the set that begins here is not in use as it should be. A follower signs nothing, and a
    /// set that is unfit for it stays so.
    fn is_lacking(&self, book: &AddressBook, first_slot: Slot) -> bool {
        match self.sequence[&first_slot] {
            State::Disputed | State::Withdrawn { .. } => true,
            State::Lost => self.terms.follower.is_none(),
            State::Sound | State::Unread(_) => {
                book.set(first_slot).is_none() || self.is_disputed(book, first_slot)
            }
        }
    }

    /// True if the builder and the disk have different sets here, or one has a set that begins within the other's.
    fn is_disputed(&self, book: &AddressBook, first_slot: Slot) -> bool {
        self.sequence[&first_slot] == State::Disputed
            || self.check_predecessor(book, first_slot).is_err()
    }

    /// Whether the disk has yet to say which set `slot` has.
    pub fn is_unread_at(&self, book: &AddressBook, slot: Slot) -> bool {
        let is_unread = |first_slot| {
            matches!(self.sequence[&first_slot], State::Sound | State::Unread(_))
                && book.set(first_slot).is_none()
        };
        self.unlisted.is_some() || self.begun_by(slot).is_some_and(is_unread)
    }

    /// The last slot of the set that precedes `slot`, if that set has ended and none has followed it.
    fn ended_before(&self, book: &AddressBook, slot: Slot) -> Option<Slot> {
        book.set(self.begun_by(slot)?)?.last_slot.filter(|&last| last < slot)
    }

    /// Refuses a set that begins within the one before it.
    fn check_predecessor(&self, book: &AddressBook, first_slot: Slot) -> Result<(), BadEpoch> {
        let earlier = self.sequence.range(..first_slot).next_back();
        let earlier = earlier.and_then(|(&slot, _)| book.set(slot));
        earlier.map_or(Ok(()), |earlier| earlier.check_successor(first_slot))
    }

    /// Also refuses a set within which a later one begins.
    fn check_overlap(&self, book: &AddressBook, set: &ValidatorSet) -> Result<(), BadEpoch> {
        self.check_predecessor(book, set.first_slot)?;
        let later = self.sequence.range(set.first_slot + 1..).next();
        later.map_or(Ok(()), |(&first_slot, _)| set.check_successor(first_slot))
    }

    /// Whether the sequence may have another set for `slot` than the one in use, during `now`.
    fn is_out_of_use(&self, book: &AddressBook, slot: Slot, now: Slot) -> bool {
        let has_expired = slot < self.terms.calendar.oldest(now);
        let is_lacking = |first_slot| match self.sequence[&first_slot] {
            State::Sound if has_expired => false,
            _ => self.is_lacking(book, first_slot),
        };
        let is_deleted = |in_use| self.deleted(in_use, slot).is_some();
        self.unlisted.is_some()
            || self.begun_by(slot).is_some_and(is_lacking)
            || (self.terms.follower.is_none() && self.begun_by(slot).is_some_and(is_deleted))
    }

    /// True if the sets that the disk lacks are all such as the chain gives again after each start.
    pub fn lacks_only_gaps(&self, store: &Store) -> bool {
        let mut lacking = self.sequence.iter().filter(|it| *it.1 != State::Sound).peekable();
        self.unlisted.is_none()
            && lacking.peek().is_some()
            && lacking.all(|it| crate::kept_sets::is_gap(store.epochs(), *it.0))
    }

    /// What to tell the operator during `now`, which may be a guess.
    fn fault(&self, book: &AddressBook, now: Slot, is_guess: bool) -> Option<String> {
        let unread = |cause: &str| {
            format!(
                "cannot read a validator set ({cause}); this node keeps trying, so check the disk, \
                 or give that set again"
            )
        };
        let of_set = |(slot, state): (Slot, &State)| match state {
            State::Sound if slot <= now && book.set(slot).is_none() => {
                Some(format!("the validator set of slot {slot} is yet to be read; wait a moment"))
            }
            State::Sound if self.is_disputed(book, slot) => {
                Some(Mismatch::Conflict(slot).to_string())
            }
            State::Sound => None,
            State::Unread(cause) => Some(unread(cause)),
            // It may have been a validator then.
            State::Lost if self.terms.follower.is_some() && slot < self.built[0] => None,
            State::Lost => Some(format!(
                "the validator set of slot {slot} is lost, damaged or unfit, and this node signs nothing \
                 in its slots; give it again"
            )),
            State::Disputed => Some(Mismatch::Conflict(slot).to_string()),
            State::Withdrawn { .. } => Some(format!(
                "peers have withdrawn the validator set of slot {slot}, and this node signs nothing in \
                 its slots; restart it"
            )),
        };
        let deleted = || {
            let [first, last] = self.deleted(self.begun_by(now)?, now).filter(|_| !is_guess)?;
            Some(format!(
                "the validator sets of slots {first} to {last} were deleted as expired, and this node \
                 signs nothing in their slots; to sign there, restart it with them in its roster"
            ))
        };
        let unsaved = || {
            let (slot, cause) = (self.unsaved.keys().next()?, self.refusal.as_ref()?);
            Some(format!(
                "cannot write the validator set of slot {slot} ({cause}); this node keeps trying, \
                 so check the disk"
            ))
        };
        let ended = || {
            let last = self.ended_before(book, now)?;
            Some(format!(
                "the validator set ended with slot {last}, so this node has none for slot {now} and \
                 signs nothing; give it the next set"
            ))
        };
        let unlisted = self.unlisted.as_deref().map(unread);
        let of_sets = unlisted.or_else(|| self.unexpired(now).find_map(of_set));
        of_sets.or_else(deleted).or_else(ended).or_else(unsaved)
    }
}

/// The fingerprint of the set in memory that begins at this slot.
fn print_at(book: &AddressBook, first_slot: Slot) -> Option<u64> {
    let at = book.epochs().binary_search_by_key(&first_slot, |epoch| epoch.first_slot()).ok()?;
    Some(book.epochs()[at].fingerprint())
}

/// The seats of a set, with its listed turns counted as such.
fn weight(set: &ValidatorSet) -> usize {
    let turns = if let Turns::Listed(turns) = &set.turns { turns.len() } else { 0 };
    set.roster.validators().len() + turns / TURNS_PER_SEAT
}
