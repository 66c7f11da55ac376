//! A table of the aliases that one peer has announced last.

use std::collections::VecDeque;

use crate::IndexSet;
use crate::signal::Alias;

/// Nearly every lookup is of a new alias or of one of the last few, and neither has to search the whole table.
pub(super) struct Recent<T> {
    /// Newest last.
    entries: VecDeque<(Alias, T)>,
    present: IndexSet,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { entries: VecDeque::new(), present: IndexSet::EMPTY }
    }
}

impl<T: Copy> Recent<T> {
    fn position(&self, alias: Alias) -> Option<usize> {
        let search = || self.entries.iter().rposition(|entry| entry.0 == alias);
        self.present.contains(alias.into()).then(search).flatten()
    }

    pub fn get(&self, alias: Alias) -> Option<T> {
        Some(self.entries[self.position(alias)?].1)
    }

    /// Makes this the newest entry. The oldest make way beyond `most`.
    pub fn insert(&mut self, alias: Alias, value: T, most: usize) {
        self.remove(alias);
        for (old, _) in self.entries.drain(..(self.entries.len() + 1).saturating_sub(most)) {
            self.present.remove(old.into());
        }
        self.entries.push_back((alias, value));
        self.present.insert(alias.into());
    }

    pub fn remove(&mut self, alias: Alias) {
        if let Some(position) = self.position(alias) {
            self.entries.remove(position);
            self.present.remove(alias.into());
        }
    }

    pub fn remove_where(&mut self, must_go: impl Fn(T) -> bool) {
        self.entries
            .retain(|&(alias, value)| !(must_go(value) && self.present.remove(alias.into())));
    }
}
