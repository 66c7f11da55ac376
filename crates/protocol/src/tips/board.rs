//! The latest checked tips of each key that this node or its children want.
//!
//! A relay can record tips and play them back later. So a tip *counts* only if it came on its signer's own link, or if
//! its time is the present. A tip that does not count is still passed on, since this node's clock may be the wrong one.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::tips::{Saying, SetName, Tip, Turn};
use swell_types::wire::{Field, MAX_PACKET_BYTES};
use swell_types::{Config, PublicKey, Slot, Time};

use crate::relay::WallClock;

/// A signer repeats its tip every second. One that has not been heard for this long counts for nothing.
pub const SILENCE: Duration = Duration::from_secs(4);

/// The most by which the time of a relayed tip may differ from the present. It allows for the way, and for clocks that differ.
pub const MAX_AGE: Duration = Duration::from_secs(6);

/// A tip must fit a packet when it is passed on, whatever else that has. The longest honest one has 5 kB.
const MAX_TIP_BYTES: usize = MAX_PACKET_BYTES / 2;

struct Entry {
    slots: Tip,
    heard_at: Time,
    counts: bool,
    sets: Option<Tip>,
    /// How far the signer's clock is ahead of this node's, if it has shown that on a link of its own.
    lead_ms: Option<i128>,
}

/// What one signer says now.
#[derive(Clone, Copy)]
pub struct Voice<'a> {
    pub signer: PublicKey,
    pub slot: Option<Slot>,
    pub turns: &'a [Turn],
    pub sets: &'a [SetName],
}

pub struct Board {
    entries: BTreeMap<PublicKey, Entry>,
    clock: WallClock,
    named: Vec<PublicKey>,
}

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
    pub fn new(config: &Config, now: Time) -> Self {
        let (clock, named) = (WallClock::new(config, now), config.upstreams.clone());
        Self { entries: BTreeMap::new(), clock, named }
    }

    pub fn unix_ms(&self, now: Time) -> u64 {
        self.clock.unix_ms(now)
    }

    /// Takes a reading of the wall clock. Once that has been set, what others' clocks showed beside it says nothing.
    pub fn on_clock(&mut self, now: Time, unix_ms: u64) {
        if self.clock.correct(now, unix_ms) {
            self.entries.values_mut().for_each(|entry| entry.lead_ms = None);
        }
    }

    /// True if the tip's time is the present by this node's clock, by its signer's, or by those of most named upstreams.
    fn is_recent(&self, now: Time, tip: &Tip) -> bool {
        let lead_ms = self.clock.lead_ms(now, tip.time_ms);
        let agrees = |clock_ms: i128| lead_ms.abs_diff(clock_ms) < MAX_AGE.as_millis();
        let vouches =
            |key: &PublicKey| self.entries.get(key).and_then(|it| it.lead_ms).is_some_and(agrees);
        agrees(0)
            || vouches(&tip.signer)
            || 2 * self.named.iter().filter(|key| vouches(key)).count() > self.named.len()
    }

    /// Whether a tip is worth the check of its signature. `is_direct` says that it came on its signer's own link.
    pub fn is_news(&self, now: Time, tip: &Tip, is_direct: bool) -> bool {
        if tip.encoded().len() > MAX_TIP_BYTES {
            return false;
        }
        match (&tip.saying, self.entries.get(&tip.signer)) {
            (Saying::Slots { .. }, None) => true,
            (Saying::Slots { .. }, Some(entry)) => {
                let known = entry.slots.time_ms;
                // A signer that has been silent may have an earlier clock.
                let is_next = tip.time_ms > known || (tip.time_ms < known && !entry.is_fresh(now));
                match (self.is_recent(now, tip), self.is_recent(now, &entry.slots)) {
                    _ if is_direct => is_next || !entry.counts,
                    (true, true) => tip.time_ms > known || (tip.time_ms == known && !entry.counts),
                    (false, false) => is_next,
                    (is_recent, _) => is_recent,
                }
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
    pub fn put(&mut self, now: Time, tip: Tip, is_direct: bool) {
        if let Saying::Sets { .. } = tip.saying {
            self.entries.entry(tip.signer).and_modify(|entry| entry.sets = Some(tip));
            return;
        }
        let counts = is_direct || self.is_recent(now, &tip);
        let known = self.entries.remove(&tip.signer);
        let (sets, lead_ms) = known.map_or((None, None), |it| (it.sets, it.lead_ms));
        let lead_ms = is_direct.then(|| self.clock.lead_ms(now, tip.time_ms)).or(lead_ms);
        self.entries.insert(tip.signer, Entry { slots: tip, heard_at: now, counts, sets, lead_ms });
    }

    pub fn keep_only(&mut self, is_wanted: impl Fn(&PublicKey) -> bool) {
        self.entries.retain(|key, _| is_wanted(key));
    }

    pub fn hears(&self, now: Time, signer: &PublicKey) -> bool {
        self.entries.get(signer).is_some_and(|entry| entry.counts && entry.is_fresh(now))
    }

    /// A signer's tips of slots and of sets, unless it is silent.
    pub fn tips(&self, now: Time, signer: &PublicKey) -> [Option<&Tip>; 2] {
        let entry = self.entries.get(signer).filter(|entry| entry.is_fresh(now));
        [entry.map(|it| &it.slots), entry.and_then(|it| it.sets.as_ref())]
    }

    /// All that count, and are not silent.
    pub fn voices(&self, now: Time) -> Vec<Voice<'_>> {
        let fresh = self.entries.iter().filter(|(_, entry)| entry.counts && entry.is_fresh(now));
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
