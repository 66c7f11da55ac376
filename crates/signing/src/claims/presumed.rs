//! The marks that a voter presumes after a crash.
//!
//! A voter whose disk fails or hangs votes from memory, and cannot store that it does so. After any crash its disk may thus
//! lack the last claims. The process that made them is on the disk, as its key's holder. So the voter gives that process all
//! that it can have claimed by now. This costs the holder and its heirs nothing, and refuses only a new disk of their key.

use std::collections::BTreeMap;

use swell_types::wire::claims::{GapRecord, Mark};
use swell_types::wire::grants::GrantFile;
use swell_types::{Membership, PublicKey, Slot, Time};

use super::{earliest, noticed};

#[derive(Clone, Debug, Default)]
pub(crate) struct Presumed {
    /// Only the owners count. The slots are the `run`.
    marks: BTreeMap<PublicKey, Mark>,
    /// The `first` and `early_in` of all those marks. Absent until this node's slot can be trusted.
    run: Option<(Slot, Slot)>,
}

impl Presumed {
    /// The holders in a crashed process's file. A large set's key may have marks and no grant.
    pub fn of(file: &GrantFile) -> Self {
        let holders = file.grants.0.iter().map(|it| (it.0, it.1.holder.process));
        let blank = |process| Mark { process, second_guard: None, first: 0, early_in: 0 };
        let mut marks = BTreeMap::from_iter(holders.map(|(key, process)| (key, blank(process))));
        for (key, stored) in file.marks.0.0.iter().filter(|it| it.0 != GapRecord::KEY) {
            let holder = marks.get(key).map(|it| it.process);
            let last = stored.0.iter().rfind(|it| holder.is_none_or(|holder| it.process == holder));
            marks.extend(last.map(|&mark| (*key, mark)));
        }
        Self { marks, run: None }
    }

    /// The chain had reached the slot `start` when this process began.
    pub fn on_slot_known(&mut self, now: Time, start: Slot, members: &Membership) {
        self.run.get_or_insert_with(|| (earliest(members), start.max(noticed(now, members))));
    }

    /// True while the marks have no slots.
    pub fn is_pending(&self) -> bool {
        self.run.is_none() && !self.marks.is_empty()
    }

    pub fn get(&self, key: &PublicKey) -> Option<Mark> {
        let (first, early_in) = self.run?;
        self.marks.get(key).map(|&mark| Mark { first, early_in, ..mark })
    }

    /// The mark, for an heir to take over.
    pub fn get_mut(&mut self, key: &PublicKey) -> Option<&mut Mark> {
        self.marks.get_mut(key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.marks.keys().filter(|_| self.run.is_some())
    }

    pub fn retain(&mut self, is_kept: impl Fn(&PublicKey) -> bool) {
        self.marks.retain(|key, _| is_kept(key));
    }
}
