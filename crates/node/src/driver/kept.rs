//! The validator sets of the data directory, and how they come into use.
//!
//! Sets go in order, so one that is damaged or unread holds back all that follow. They wait here until
//! it has been read or given again, or all its slots have expired. A chain that goes on without giving
//! a damaged set again has the last word: the others are then used without it. The node still does not
//! know whose turns and stakes its slots have, and signs nothing in them. Nor does it in the
//! slots of the sets that it has deleted, should it begin in those again.

use std::collections::{BTreeSet, VecDeque};

use swell_protocol::{Calendar, PublicKey, Slot};
use swell_store::{Kept, Store};

use crate::{EpochFile, ValidatorSet};

/// What a set must suit, to be of use to this node.
#[derive(Clone, Copy)]
pub struct Terms {
    pub calendar: Calendar,
    /// A follower's own key, which no set may have.
    pub follower: Option<PublicKey>,
}

pub struct KeptSets {
    pub terms: Terms,
    /// The first slot of the builder's last set. The disk is needed only for later ones.
    pub after: Slot,
    /// Those that are not in use, oldest first; or why the directory could not be listed.
    waiting: Result<VecDeque<Waiting>, String>,
    /// The first slots of those that the node has gone on without.
    skipped: BTreeSet<Slot>,
    /// Those of them that were only unread. Their files must stay, since the slot may be false.
    pub outlived: BTreeSet<Slot>,
    /// The first slots of the first and the last set that the disk no longer has.
    deleted: Option<[Slot; 2]>,
}

/// A set's first slot, and its file. That has no set if an earlier process went on without it.
type Waiting = (Slot, Kept<Option<ValidatorSet>>);

impl KeptSets {
    /// Reads the sets that follow the one at `newest`.
    pub fn read(store: &Store, terms: Terms, after: Slot, newest: Slot) -> Self {
        let parse = |json: &[u8]| {
            let set =
                ValidatorSet::try_from(serde_json::from_slice::<EpochFile>(json).ok()?).ok()?;
            let has_follower =
                set.roster.validators().iter().any(|it| Some(it.key) == terms.follower);
            (set.check_rounds(terms.calendar).is_ok() && !has_follower).then_some(set)
        };
        let usable = |(slot, kept): (Slot, Kept)| match kept {
            Kept::Intact(json) if json.is_empty() => (slot, Kept::Intact(None)),
            Kept::Intact(json) => {
                (slot, parse(&json).map(Some).map_or(Kept::Damaged, Kept::Intact))
            }
            Kept::Damaged => (slot, Kept::Damaged),
            Kept::Unread(cause) => (slot, Kept::Unread(cause)),
        };
        let (deleted, waiting) = match store.epochs().deleted() {
            Ok(deleted) => (deleted, store.epochs().after(newest)),
            Err(error) => (None, Err(error)),
        };
        let waiting = waiting.map_err(|error| error.to_string());
        let waiting = waiting.map(|sets| sets.into_iter().map(usable).collect());
        Self { terms, after, waiting, skipped: BTreeSet::new(), outlived: BTreeSet::new(), deleted }
    }

    /// Takes what a later reading has found.
    pub fn update(&mut self, later: Self) {
        self.waiting = later.waiting;
        later.deleted.into_iter().for_each(|slots| self.add_deleted(slots));
    }

    /// Takes it that any set between the builder's last and the one of `slot` may have been deleted.
    pub fn doubt_before(&mut self, slot: Slot) {
        if slot.saturating_sub(self.after) > 1 {
            self.add_deleted([self.after + 1, slot - 1]);
        }
    }

    fn add_deleted(&mut self, [first, last]: [Slot; 2]) {
        let [least, most] = self.deleted.unwrap_or([first, last]);
        self.deleted = Some([first.min(least), last.max(most)]);
    }

    /// The sets that can now follow the one at `newest`, when slots before `oldest` have expired. If
    /// the chain is `giving` a set, they are those before it.
    pub fn take(&mut self, newest: Slot, oldest: Slot, giving: Option<Slot>) -> Vec<ValidatorSet> {
        let (Ok(waiting), mut sets) = (&mut self.waiting, Vec::new()) else { return Vec::new() };
        waiting.retain(|&(slot, _)| slot > newest);
        while let Some((_, kept)) = waiting.front().filter(|it| giving.is_none_or(|at| it.0 < at)) {
            let is_over = waiting.get(1).is_some_and(|&(next, _)| next <= oldest);
            match kept {
                Kept::Unread(_) if !is_over => break,
                Kept::Damaged if !is_over && giving.is_none() => break,
                _ => {}
            }
            match waiting.pop_front() {
                Some((_, Kept::Intact(Some(set)))) => sets.push(set),
                Some((slot, Kept::Unread(_))) => {
                    self.skipped.insert(slot);
                    self.outlived.insert(slot);
                }
                other => self.skipped.extend(other.map(|(slot, _)| slot)),
            }
        }
        sets
    }

    /// Why a set that begins before `slot` could not be read, if there may be one.
    pub fn unread_before(&self, slot: Slot) -> Option<&str> {
        let Ok(waiting) = &self.waiting else { return self.waiting.as_ref().err().map(|it| &**it) };
        waiting.iter().find_map(|(first_slot, kept)| match kept {
            Kept::Unread(cause) if *first_slot < slot => Some(&**cause),
            _ => None,
        })
    }

    /// The first slot of a set that was skipped, and that `slot` may belong to. The set in use for
    /// `slot` begins at `in_use`.
    pub fn gap(&self, in_use: Slot, slot: Slot) -> Option<Slot> {
        self.skipped.range(..=slot).next_back().copied().filter(|&skipped| skipped > in_use)
    }

    /// The first slots of the first and the last deleted set, if `slot` may belong to one of those.
    pub fn deleted(&self, in_use: Slot, slot: Slot) -> Option<[Slot; 2]> {
        self.deleted.filter(|&[first, last]| {
            let has_begun = |first_slot| in_use < first_slot && first_slot <= slot;
            // Any slot between the two may have begun a set. The builder's follow each other.
            let is_among = (first.max(self.after)..last.min(slot)).contains(&in_use);
            has_begun(first) || has_begun(last) || is_among
        })
    }

    /// Whether `slot` may have another set than that one. A follower signs nothing, and a set that is
    /// unfit for it stays so.
    pub fn lacks(&self, in_use: Slot, slot: Slot) -> bool {
        let first = self.waiting.iter().flatten().next();
        let is_lost = first.is_some_and(|it| it.0 <= slot)
            || self.gap(in_use, slot).is_some()
            || self.deleted(in_use, slot).is_some();
        self.unread_before(slot.saturating_add(1)).is_some()
            || (is_lost && self.terms.follower.is_none())
    }

    /// What to tell the operator, if any set is held back.
    pub fn fault(&self) -> Option<String> {
        let unread = self.unread_before(Slot::MAX).map(|cause| {
            format!(
                "cannot read a validator set ({cause}); this node keeps trying, so check the disk, \
                 or give that set again"
            )
        });
        unread.or_else(|| {
            let (slot, _) = self.waiting.as_ref().ok()?.front()?;
            Some(format!("the validator set of slot {slot} is damaged or unfit; give it again"))
        })
    }
}
