//! The parts' tuning values, gathered so that an experiment can change one by name.

use crate::{blocks, egress, overlay};

/// The values that were chosen by experiment. Only the lab has a reason to change them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tuning {
    pub(crate) overlay: overlay::Tuning,
    pub(crate) seeder: blocks::SeederTuning,
    pub(crate) fetcher: blocks::FetcherTuning,
    pub(crate) feeds: blocks::FeedTuning,
    pub(crate) egress: egress::Tuning,
}

impl Tuning {
    /// Every value, with a name of the form `part.value`.
    pub fn values(&mut self) -> Vec<(String, &mut f64)> {
        let parts = [
            ("overlay", self.overlay.values()),
            ("seeder", self.seeder.values()),
            ("fetcher", self.fetcher.values()),
            ("feeds", self.feeds.values()),
            ("egress", self.egress.values()),
        ];
        let named = parts.into_iter().flat_map(|(part, values)| {
            values.into_iter().map(move |(name, value)| (format!("{part}.{name}"), value))
        });
        named.collect()
    }

    /// Changes one value, and says whether there is one of that name.
    pub fn set(&mut self, name: &str, new: f64) -> bool {
        let found = self.values().into_iter().find(|(known, _)| known == name);
        found.map(|(_, value)| *value = new).is_some()
    }
}

#[cfg(test)]
mod tests;
