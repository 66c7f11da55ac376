//! The latest checked tips of each key that this node or its children want.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::tips::{Saying, SetName, Tip, Turn};
use swell_types::wire::{Field, MAX_PACKET_BYTES};
use swell_types::{PublicKey, Slot, Time};

/// A signer repeats its tip every second. One that has not been heard for this long counts for nothing.
pub const SILENCE: Duration = Duration::from_secs(4);

/// A tip must fit a packet when it is passed on, whatever else that has. The longest honest one has 5 kB.
const MAX_TIP_BYTES: usize = MAX_PACKET_BYTES / 2;

struct Entry {
    slots: Tip,
    heard_at: Time,
    sets: Option<Tip>,
}

/// What one signer says now.
#[derive(Clone, Copy)]
pub struct Voice<'a> {
    pub signer: PublicKey,
    pub slot: Option<Slot>,
    pub turns: &'a [Turn],
    pub sets: &'a [SetName],
}

#[derive(Default)]
pub struct Board(BTreeMap<PublicKey, Entry>);

impl Entry {
    fn is_fresh(&self, now: Time) -> bool {
        now - self.heard_at < SILENCE
    }

    /// True if the tip of slots names this tip of sets.
    fn names(&self, tip: &Tip) -> bool {
        matches!(self.slots.saying, Saying::Slots { sets, .. } if sets == tip.time_ms)
    }
}

impl Board {
    /// Whether a tip is worth the check of its signature. A signer that has been silent may have an earlier clock.
    pub fn is_news(&self, now: Time, tip: &Tip) -> bool {
        if tip.encoded().len() > MAX_TIP_BYTES {
            return false;
        }
        match (&tip.saying, self.0.get(&tip.signer)) {
            (Saying::Slots { .. }, None) => true,
            (Saying::Slots { .. }, Some(entry)) => {
                let known = entry.slots.time_ms;
                tip.time_ms > known || (tip.time_ms < known && !entry.is_fresh(now))
            }
            (Saying::Sets { .. }, entry) => entry.is_some_and(|entry| match &entry.sets {
                Some(known) => {
                    tip.time_ms > known.time_ms || (entry.names(tip) && !entry.names(known))
                }
                None => true,
            }),
        }
    }

    /// Takes a tip whose signature holds. One of sets must follow one of slots.
    pub fn put(&mut self, now: Time, tip: Tip) {
        match (&tip.saying, self.0.get_mut(&tip.signer)) {
            (Saying::Slots { .. }, Some(entry)) => (entry.slots, entry.heard_at) = (tip, now),
            (Saying::Slots { .. }, None) => {
                self.0.insert(tip.signer, Entry { slots: tip, heard_at: now, sets: None });
            }
            (Saying::Sets { .. }, Some(entry)) => entry.sets = Some(tip),
            (Saying::Sets { .. }, None) => {}
        }
    }

    pub fn keep_only(&mut self, is_wanted: impl Fn(&PublicKey) -> bool) {
        self.0.retain(|key, _| is_wanted(key));
    }

    pub fn hears(&self, now: Time, signer: &PublicKey) -> bool {
        self.0.get(signer).is_some_and(|entry| entry.is_fresh(now))
    }

    /// A signer's tips of slots and of sets, unless it is silent.
    pub fn tips(&self, now: Time, signer: &PublicKey) -> [Option<&Tip>; 2] {
        let entry = self.0.get(signer).filter(|entry| entry.is_fresh(now));
        [entry.map(|it| &it.slots), entry.and_then(|it| it.sets.as_ref())]
    }

    /// All that are not silent.
    pub fn voices(&self, now: Time) -> Vec<Voice<'_>> {
        let fresh = self.0.iter().filter(|(_, entry)| entry.is_fresh(now));
        Vec::from_iter(fresh.filter_map(|(&signer, entry)| {
            let Saying::Slots { slot, ref turns, .. } = entry.slots.saying else { return None };
            let sets = match entry.sets.as_ref().filter(|it| entry.names(it)).map(|it| &it.saying) {
                Some(Saying::Sets { sets }) => &sets.0[..],
                _ => &[],
            };
            Some(Voice { signer, slot, turns: &turns.0, sets })
        }))
    }
}
