//! The checks of a node's settings.

use std::ops::RangeInclusive;
use std::time::Duration;

use swell_protocol::{BYTES_PER_MBIT, Config, LinkRates};

use super::Builder;
use crate::error::Error;
use crate::start_error::StartError;
use crate::validators::{MAX_SLOT, ValidatorSet};

/// Slots are counted in milliseconds, and no chain waits over a day for a block.
const SLOT_DURATIONS: RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_hours(24);

/// Far more rounds than any height takes. Slot numbers then last for 2^39 heights.
const ROUNDS: RangeInclusive<u64> = 1..=1 << 24;

/// With a longer tick, no block could be on time.
const TICKS: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_secs(1);

/// More coding threads than any host has cores for are a mistake.
const CODING_THREADS: RangeInclusive<usize> = 0..=1024;

/// Far beyond any useful rehearsal, and far within what the clock's arithmetic can take.
const STRETCHES: RangeInclusive<f64> = 0.001..=1000.0;

impl Builder {
    /// Makes the checks with which [`start`](Self::start) begins. It changes no file, and uses no network.
    pub fn check(&self) -> Result<(), StartError> {
        let config = &self.config;
        // A directory belongs to its chain's name, so one that has run cannot be given a better name.
        if self.chain_name.trim().is_empty()
            && !self.read_directory(|disk, _, _| disk.list())?.contains(&"identity".into())
        {
            return Err(StartError::ChainName(self.chain_name.clone()));
        }
        check_range("slot duration", config.slot_duration, SLOT_DURATIONS)?;
        check_range("slot", self.given_slot(), 0..=MAX_SLOT)?;
        check_range("tick", self.tick, TICKS)?;
        check_range("number of coding threads", self.coding_threads, CODING_THREADS)?;
        check_range("clock's stretch", self.clock.stretch(), STRETCHES)?;
        check_ceiling("max_up_mbps", config.max_up)?;
        check_ceiling("serve_mbps", config.max_serve)?;
        check_ceiling("max_down_mbps", config.max_down)?;
        check_range("dscp", self.dscp, 0..=63)?;
        let retained = config.retained_slots.unwrap_or(config.calendar().retained());
        check_range("number of retained slots", retained, Config::RETENTIONS)?;
        check_range("number of rounds in a height", config.rounds_per_height.get(), ROUNDS)?;
        if config.rounds_per_height.get() > 1 && self.genesis_unix_ms.is_some() {
            return Err(StartError::RoundsByClock);
        }
        crate::advertise::check(&self.advertised)?;
        crate::sentry::check(&self.sentries)?;
        self.following.check(config.key.public())?;
        if self.following.upstreams.is_empty() {
            if config.trusts_upstreams || self.store.keep_slots > Some(0) {
                let setting =
                    if config.trusts_upstreams { "trust_upstreams" } else { "keep_slots" };
                return Err(crate::BadFollowing::NoFollower(setting).into());
            }
            self.guards.shared(&self.network())?;
        }
        self.check_sets().map_err(|error| match error {
            Error::BadFollowing(error) => error.into(),
            error => error.into(),
        })
    }

    /// They go in order, but one may be given again.
    fn check_sets(&self) -> Result<(), Error> {
        let mut newest = None;
        for (place, set) in self.sets.iter().enumerate() {
            self.terms().check(set)?;
            if let Some(newest) = newest.filter(|&newest| set.first_slot <= newest)
                && !self.sets[..place].iter().any(|known| known.matches(set))
            {
                return Err(Error::EpochOrder(newest));
            }
            self.sets[..place].iter().try_for_each(|it| it.check_successor(set.first_slot))?;
            newest = newest.max(Some(set.first_slot));
        }
        // An earlier set cannot be withdrawn, so a mistake in it must not keep a node from starting.
        let newest = self.sets.iter().max_by_key(|set| set.first_slot);
        Ok(newest.map_or(Ok(()), ValidatorSet::check_entries)?)
    }
}

fn check_range<T: PartialOrd + std::fmt::Debug>(
    setting: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), StartError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(StartError::OutOfRange { setting, range: format!("{range:?}") })
}

fn check_ceiling(setting: &'static str, rate: Option<f64>) -> Result<(), StartError> {
    let range = LinkRates::CEILINGS;
    let mbps = range.start() / BYTES_PER_MBIT..=range.end() / BYTES_PER_MBIT;
    rate.map_or(Ok(()), |rate| check_range(setting, rate / BYTES_PER_MBIT, mbps))
}
