//! The parts' tuning values, gathered so that an experiment can change one by name.

use crate::tunable::{MAX_VALUE, Value};
use crate::{capacity, egress, overlay, streams, transfers};

/// Earlier names, which scenarios may still use, and the present ones.
const RENAMED: [(&str, &str); 9] = [
    ("feeds.batching_ms", "scheduler.batching_ms"),
    ("scheduler.pressed_ms", "horizon.pressed_ms"),
    ("scheduler.lead", "horizon.lead"),
    ("scheduler.old_delay_ms", "downlink.old_delay_ms"),
    ("overlay.panel_share", "overlay.sample_share"),
    ("overlay.crowded", "overlay.flooded"),
    ("overlay.crowd_contacts", "overlay.flood_contacts"),
    ("overlay.crowd_uplink", "overlay.flood_uplink"),
    ("seeder.witness_ms", "seeder.monitor_ms"),
];

/// Why a change to a tuning value was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name} {problem}")]
pub struct TuningError {
    /// The value's name, of the form `part.value`.
    pub name: String,
    /// What is wrong with it, as the rest of a sentence that begins with the name.
    pub problem: String,
}

/// The values that were chosen by experiment. Only the lab has a reason to change them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tuning {
    pub(crate) overlay: overlay::Tuning,
    pub(crate) seeder: transfers::SeederTuning,
    pub(crate) fetcher: transfers::FetcherTuning,
    pub(crate) feeds: transfers::FeedTuning,
    pub(crate) limit: transfers::LimitTuning,
    pub(crate) quota: transfers::QuotaTuning,
    pub(crate) downlink: transfers::DownlinkTuning,
    pub(crate) scheduler: transfers::SchedulerTuning,
    pub(crate) shares: transfers::ShareTuning,
    pub(crate) horizon: transfers::HorizonTuning,
    pub(crate) egress: egress::Tuning,
    pub(crate) capacity: capacity::Tuning,
    pub(crate) streams: streams::Tuning,
}

impl Tuning {
    /// The defaults, with these values changed by name.
    pub fn with<'a>(
        changes: impl IntoIterator<Item = (&'a str, f64)>,
    ) -> Result<Self, TuningError> {
        let mut tuning = Self::default();
        for (name, new) in changes {
            tuning.set(name, new).map_err(|problem| TuningError { name: name.into(), problem })?;
        }
        let egress::Tuning { queue_ms, seed_queue_ms, .. } = tuning.egress;
        if seed_queue_ms < queue_ms {
            let problem =
                format!("is {seed_queue_ms}; it must be at least egress.queue_ms, {queue_ms}");
            return Err(TuningError { name: "egress.seed_queue_ms".into(), problem });
        }
        Ok(tuning)
    }

    /// Every value's default, with a name of the form `part.value`.
    pub fn defaults() -> Vec<(String, f64)> {
        Self::default().values().into_iter().map(|(name, entry)| (name, *entry.value)).collect()
    }

    fn values(&mut self) -> Vec<(String, Value<'_>)> {
        let parts = [
            ("overlay", self.overlay.values()),
            ("seeder", self.seeder.values()),
            ("fetcher", self.fetcher.values()),
            ("feeds", self.feeds.values()),
            ("limit", self.limit.values()),
            ("quota", self.quota.values()),
            ("downlink", self.downlink.values()),
            ("scheduler", self.scheduler.values()),
            ("shares", self.shares.values()),
            ("horizon", self.horizon.values()),
            ("egress", self.egress.values()),
            ("capacity", self.capacity.values()),
            ("streams", self.streams.values()),
        ];
        let named = parts.into_iter().flat_map(|(part, values)| {
            values.into_iter().map(move |(name, value)| (format!("{part}.{name}"), value))
        });
        named.collect()
    }

    /// Changes one value, or says what is wrong with the change.
    fn set(&mut self, name: &str, new: f64) -> Result<(), String> {
        let name = RENAMED.iter().find(|(old, _)| *old == name).map_or(name, |(_, new)| new);
        let found = self.values().into_iter().find(|(known, _)| known == name);
        let Some((_, Value { value, least })) = found else {
            return Err("is not a tuning value; `swell sim --tune list` names them".into());
        };
        if !(least..=MAX_VALUE).contains(&new) {
            return Err(format!("is {new}; it must be between {least} and {MAX_VALUE}"));
        }
        *value = new;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
