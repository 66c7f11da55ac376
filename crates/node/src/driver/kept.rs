//! The validator sets of the data directory, and how they come into use.
//!
//! Sets go in order, so one that is damaged or unread holds back all that follow. They wait here until
//! it has been read or given again, or all its slots have expired. A chain that goes on without giving
//! a damaged set again has the last word: the others are then used without it.

use std::collections::VecDeque;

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
    waiting: Result<VecDeque<(Slot, Kept<ValidatorSet>)>, String>,
}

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
            Kept::Intact(json) => (slot, parse(&json).map_or(Kept::Damaged, Kept::Intact)),
            Kept::Damaged => (slot, Kept::Damaged),
            Kept::Unread(cause) => (slot, Kept::Unread(cause)),
        };
        let waiting = store.epochs().after(newest).map_err(|error| error.to_string());
        Self { terms, after, waiting: waiting.map(|sets| sets.into_iter().map(usable).collect()) }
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
            if let Some((_, Kept::Intact(set))) = waiting.pop_front() {
                sets.push(set);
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
