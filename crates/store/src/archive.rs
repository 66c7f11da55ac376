//! The mark of a follower's own term: an empty file, `SLOTS.archive`. A name cannot be torn or damaged.
//!
//! Without it, one start that lacks the setting would delete an archive's blocks, which may be the last copies. A new
//! mark is synced before the old one goes, and the highest counts, so a power cut never shortens the term.

use std::io;

use crate::disk::{Disk, remove_if_there};

const SUFFIX: &str = ".archive";

fn parse(name: &str) -> Option<u64> {
    name.strip_suffix(SUFFIX)?.parse().ok()
}

/// The slots for which a directory keeps its blocks, if it has a mark. It only reads, so a node may be running.
pub fn kept_slots(disk: &dyn Disk) -> io::Result<Option<u64>> {
    Ok(disk.list()?.iter().filter_map(|name| parse(name)).max())
}

/// What the mark should say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ArchiveMark {
    /// The operator's value for this process. Nothing else lowers the term.
    pub given: Option<u64>,
    /// The highest that any directory at the path has had.
    found: Option<u64>,
    is_due: bool,
}

impl ArchiveMark {
    pub fn slots(self) -> Option<u64> {
        self.given.or(self.found)
    }

    /// A directory with these names has come into use.
    pub fn on_listed(&mut self, names: &[String]) {
        let marks = Vec::from_iter(names.iter().filter_map(|name| parse(name)));
        self.found = marks.iter().copied().chain(self.found).max();
        self.is_due = self.slots().is_some_and(|slots| marks != [slots]);
    }

    /// Gives the directory a mark of zero, unless it has one. A later mount may still bring a higher one.
    pub fn ensure(&mut self) {
        self.is_due |= self.slots().is_none();
        self.found.get_or_insert(0);
    }

    /// Writes the mark if that is due, and gives the state that follows.
    pub fn write(self, disk: &dyn Disk) -> io::Result<Self> {
        if let Some(slots) = self.slots().filter(|_| self.is_due) {
            disk.create(&format!("{slots}{SUFFIX}"))?;
            disk.sync_names()?;
            let names = disk.list()?;
            let mut others = names.iter().filter(|it| parse(it).is_some_and(|it| it != slots));
            others.try_for_each(|name| remove_if_there(disk, name))?;
            disk.sync_names()?;
        }
        Ok(Self { is_due: false, ..self })
    }
}
