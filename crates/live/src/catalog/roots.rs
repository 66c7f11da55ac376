//! What this node has said of each root, whichever slot, header or stand-in that was under.
//!
//! Records come and go with their slots, and the same bytes may be in many. So a verdict is kept here, for
//! as long as the root has any record, with its [`Debt`]. After that the root is still remembered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use swell_codec::Root;

use super::{Catalog, Outcome};
use crate::{BlockId, Slot, Time};

/// So many roots are remembered beyond their records, in a few megabytes: two days of 6 s slots.
pub const REMEMBERED_ROOTS: usize = 1 << 15;

/// The node has called a root available for this slot, and so owes it as a block of that slot. The copy
/// that it has may be of an earlier one. Like the verdict, this binds only the process.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Debt {
    pub slot: Slot,
    pub since: Time,
}

/// The last so many roots of some kind.
#[derive(Default)]
struct Remembered {
    roots: BTreeSet<Root>,
    oldest_first: VecDeque<Root>,
}

impl Remembered {
    /// Says whether it is new.
    fn insert(&mut self, root: Root) -> bool {
        let is_new = self.roots.insert(root);
        if is_new {
            self.oldest_first.push_back(root);
        }
        if self.roots.len() > REMEMBERED_ROOTS
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.roots.remove(&oldest);
        }
        is_new
    }
}

#[derive(Default)]
pub(super) struct Roots {
    verdicts: BTreeMap<Root, Outcome>,
    debts: BTreeMap<Root, Debt>,
    /// The latest slot for which a peer has shown a known root, in a header that could not be judged.
    rumours: BTreeMap<Root, Slot>,
    /// Those that were found invalid. That verdict needs no chunks to be given again.
    condemned: Remembered,
    /// Those of which a block has been deleted.
    deleted: Remembered,
    /// Those of them that only earlier processes have deleted.
    deleted_earlier: BTreeSet<Root>,
    /// Those of them that the disk has yet to be told of.
    unnoted: Vec<Root>,
}

impl Roots {
    /// Earlier processes have `deleted` these.
    pub fn new(deleted: &[Root]) -> Self {
        let mut roots = Self::default();
        deleted.iter().for_each(|&root| _ = roots.deleted.insert(root));
        roots.deleted_earlier = roots.deleted.roots.clone();
        roots
    }

    pub fn on_verdict(&mut self, root: Root, outcome: Outcome) {
        self.verdicts.insert(root, outcome);
        if outcome == Outcome::Invalid {
            self.condemned.insert(root);
        }
    }

    pub fn on_deleted(&mut self, root: Root) {
        self.deleted_earlier.remove(&root);
        if self.deleted.insert(root) {
            self.unnoted.push(root);
        }
    }

    /// The root's last record has gone.
    pub fn on_departed(&mut self, root: Root) {
        self.debts.remove(&root);
        self.rumours.remove(&root);
        if self.verdicts.remove(&root).is_some() {
            self.on_deleted(root);
        }
    }
}

impl Catalog {
    /// This node answers for a root that it knows as a block of `slot`. It is the only way to a [`Debt`].
    pub fn owe(&mut self, now: Time, BlockId { slot, root }: BlockId) {
        let is_known = self.roots.range((root, 0)..=(root, Slot::MAX)).next().is_some();
        if is_known && self.debt(root).is_none_or(|debt| debt.slot < slot) {
            self.said.debts.insert(root, Debt { slot, since: now });
        }
    }

    /// A peer has shown a header of a slot whose proposer this node does not know.
    pub fn on_rumour(&mut self, BlockId { slot, root }: BlockId) {
        if self.roots.range((root, 0)..(root, slot)).next().is_some() {
            let latest = self.said.rumours.entry(root).or_default();
            *latest = slot.max(*latest);
        }
    }

    /// The same, for the header that has caused this stand-in.
    pub fn on_shown(&mut self, stand_in: BlockId, slot: Slot) {
        self.records.entry(stand_in).and_modify(|record| record.shown_for = Some(slot));
    }

    pub fn rumour(&self, root: Root) -> Option<Slot> {
        self.said.rumours.get(&root).copied()
    }

    pub fn debt(&self, root: Root) -> Option<Debt> {
        self.said.debts.get(&root).copied()
    }

    /// Whether this root has been found invalid.
    pub fn is_condemned(&self, root: Root) -> bool {
        self.said.condemned.roots.contains(&root)
    }

    /// The roots that have been deleted since the last call, if there are any.
    pub fn take_deleted(&mut self) -> Option<Vec<Root>> {
        Some(std::mem::take(&mut self.said.unnoted)).filter(|roots| !roots.is_empty())
    }

    /// Whether this node has deleted a block with this root. That says nothing of any later slot.
    pub fn has_deleted(&self, root: Root) -> bool {
        self.said.deleted.roots.contains(&root)
    }

    /// Whether this process has, so that it may have given a verdict which it must not take back.
    pub fn has_deleted_since_start(&self, root: Root) -> bool {
        self.has_deleted(root) && !self.said.deleted_earlier.contains(&root)
    }

    /// The verdict that this process has reached on a root, under any header.
    pub fn outcome_of(&self, root: Root) -> Option<Outcome> {
        let condemned = self.is_condemned(root).then_some(Outcome::Invalid);
        condemned.or_else(|| self.said.verdicts.get(&root).copied())
    }
}
