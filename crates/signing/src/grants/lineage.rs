//! The processes that have run on this disk. The disk's guard has what they signed, so peers let this one inherit their slots.

use swell_types::Config;
use swell_types::wire::List;
use swell_types::wire::grants::{Ancestor, Fate, GrantFile, MAX_ANCESTORS, Place, ProcessId, Role};

/// What the disk was when this process started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Disk {
    /// It had no file of grants.
    Empty,
    /// It is a copy, and inherits nothing, since the original may have gone on. These processes of the original had
    /// stopped when the copy was made.
    Copy(Vec<ProcessId>),
    /// It has been used, but was not the last to have the key.
    Unproven,
    /// It was the last to have the key, as far as it knows.
    Proven,
}

#[derive(Clone, Debug)]
pub(crate) struct Lineage {
    pub disk: Disk,
    directory: Place,
    /// Newest first.
    ancestors: Vec<Ancestor>,
    /// So many of the last processes, this one included, have had no answer.
    pub unheard: u8,
}

impl Lineage {
    pub fn new(config: &Config) -> Self {
        Self { disk: Disk::Empty, directory: config.directory, ancestors: Vec::new(), unheard: 1 }
    }

    pub fn read(file: &GrantFile, config: &Config) -> Self {
        let mut lineage = Self { ancestors: file.processes.0.clone(), ..Self::new(config) };
        if file.is_copy(config) {
            let stopped = lineage.stopped().filter(|_| file.is_final).collect();
            return Self { disk: Disk::Copy(stopped), ..Self::new(config) };
        }
        let has_had_key = matches!(file.role, Role::Active | Role::Guarded);
        lineage.disk = if has_had_key { Disk::Proven } else { Disk::Unproven };
        let mut unheard = usize::from(file.unheard).min(lineage.ancestors.len());
        if lineage.ancestors.len() == MAX_ANCESTORS && unheard > 1 {
            unheard -= 1;
            lineage.ancestors.remove(unheard);
        }
        lineage.unheard = unheard as u8 + 1;
        lineage
    }

    /// The ancestors that have written that they stop. Nothing else that a host can find shows that a process has ended.
    pub fn stopped(&self) -> impl Iterator<Item = ProcessId> {
        self.ancestors.iter().filter(|it| it.directory.is_none()).map(|it| it.process)
    }

    /// True if the disk had the key, and its last process did not stop. A snapshot of a running node looks the same.
    pub fn follows_crash(&self) -> bool {
        self.disk == Disk::Proven && self.ancestors.first().is_some_and(|it| it.directory.is_some())
    }

    /// The original's stopped processes, if the disk is a copy.
    pub fn copied(&self) -> &[ProcessId] {
        if let Disk::Copy(stopped) = &self.disk { stopped } else { &[] }
    }

    pub fn count(&self) -> usize {
        self.ancestors.len()
    }

    /// A process is alive. If it is an ancestor, this disk is a snapshot, and out of date.
    pub fn forget(&mut self, process: ProcessId) {
        self.ancestors.retain(|it| it.process != process);
    }

    /// The `own` process has given its key back, and goes on under another name.
    pub fn succeed(&mut self, own: ProcessId) {
        (self.ancestors, self.unheard) = (self.stored(own, true).0, 1);
        if let Disk::Copy(stopped) = &mut self.disk {
            stopped.clear();
        } else if self.disk == Disk::Empty {
            self.disk = Disk::Unproven;
        }
    }

    /// The processes for the disk to remember.
    pub fn stored(&self, own: ProcessId, has_stopped: bool) -> List<Ancestor, MAX_ANCESTORS> {
        let own = Ancestor { process: own, directory: (!has_stopped).then_some(self.directory) };
        List([own].iter().chain(&self.ancestors).copied().take(MAX_ANCESTORS).collect())
    }

    /// The processes for a claim to name.
    pub fn claimed(&self) -> List<(ProcessId, Fate), MAX_ANCESTORS> {
        let fate = |it: &Ancestor| match it.directory {
            None => Fate::Stopped,
            Some(directory) if directory == self.directory => Fate::Unlocked,
            Some(_) => Fate::Unknown,
        };
        let ancestors = self.ancestors.iter().map(|it| (it.process, fate(it)));
        let copied = self.copied().iter().map(|&it| (it, Fate::Stopped));
        List(ancestors.chain(copied).take(MAX_ANCESTORS).collect())
    }
}
