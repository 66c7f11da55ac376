//! What a block has and a blob has not: a place on the disk.
//!
//! This decides when a block's chunks are saved, and when they are read back for a fetch, which
//! begins with what is already in custody. The `custody` part does the saving and the reading.

use std::time::Duration;

use super::env::Env;
use super::verified::Verified;
use crate::custody::Custody;
use crate::cx::Cx;
use crate::signal::Signal;
use crate::{Header, IndexSet, Time};

/// A block without a verdict has its lane saved as far as it has come, once it is this overdue.
pub(super) const PARTIAL_SAVE_AFTER: Duration = Duration::from_millis(2500);

/// How far the reading of what is already in custody has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Read {
    /// A fetch tries the doubtful chunks too. A check before serving does not.
    Needed {
        with_doubtful: bool,
    },
    /// If a read with doubtful chunks fails, it is made again without them: one bad sector fails it all.
    Pending {
        with_doubtful: bool,
        has_failed: bool,
    },
    Done,
}

pub(super) struct Storage {
    header: Header,
    read: Read,
    partial_save_at: Time,
    /// Whether all that should go into custody is there, since the verdict.
    is_saved: bool,
}

impl Storage {
    pub fn new(now: Time, header: Header) -> Self {
        let partial_save_at = now + PARTIAL_SAVE_AFTER;
        Self { header, read: Read::Done, partial_save_at, is_saved: false }
    }

    /// A late epoch has given the block's slot to another key, which has signed the same bytes.
    pub fn set_header(&mut self, header: Header) {
        self.is_saved &= self.header == header;
        self.header = header;
    }

    /// Nothing of it is owed to custody.
    pub fn pass(&mut self) {
        self.is_saved = true;
    }

    pub fn has_read(&self) -> bool {
        self.read == Read::Done
    }

    pub fn is_saved(&self) -> bool {
        self.is_saved
    }

    pub fn on_fetch_begins(&mut self) {
        self.read = Read::Needed { with_doubtful: true };
    }

    /// What there is of this node's lane need wait no longer.
    pub fn on_fetch_ends(&mut self, now: Time) {
        self.partial_save_at = now;
    }

    /// Some of its custody is damaged. It is saved again if it is in memory. Damage seldom comes
    /// alone, so a block that `is_serving` has the rest checked before more of it is offered.
    pub fn on_custody_lost(&mut self, is_serving: bool) {
        self.is_saved = false;
        if is_serving && self.has_read() {
            self.read = Read::Needed { with_doubtful: false };
        }
    }

    /// Reads back what is on disk, if that is due. The next receipt will cover it, so it must be sound.
    pub fn read_back(&mut self, cx: &mut Cx, held: &Verified, custody: &Custody) {
        let id = self.header.id();
        if let Read::Needed { with_doubtful } = self.read
            && !custody.is_loading(id.root)
        {
            let on_disk =
                if with_doubtful { custody.readable(id.root) } else { custody.held_of(id.root) };
            let unread = on_disk.difference(held.chunks());
            self.read = Read::Done;
            if !unread.is_empty() {
                self.read = Read::Pending { with_doubtful, has_failed: false };
                cx.raise(Signal::Load(id, unread));
            }
        }
    }

    /// The disk has answered. Says whether that ends the reading back.
    pub fn on_loaded(&mut self, is_failure: bool, custody: &Custody) -> bool {
        let Read::Pending { with_doubtful, has_failed } = self.read else { return false };
        let has_failed = has_failed || is_failure;
        let root = self.header.id().root;
        self.read = if custody.is_loading(root) {
            Read::Pending { with_doubtful, has_failed }
        } else if with_doubtful && has_failed && custody.readable(root) != custody.held_of(root) {
            Read::Needed { with_doubtful: false }
        } else {
            Read::Done
        };
        self.has_read()
    }

    /// Saves what is owed to custody and held: with a verdict, k chunks, this node's lane and what it has lost. What
    /// other slots have of the root is saved too, so that one slot stands for all of its custody.
    pub fn save(&mut self, cx: &mut Cx, held: &Verified, env: &Env) {
        let (members, custody) = (&env.peers.members, env.custody);
        let whole = if self.is_saved { None } else { held.verdict_chunks() };
        if whole.is_none() && (self.is_saved || cx.now < self.partial_save_at) {
            return;
        }
        let id = self.header.id();
        // A stand-in owes no lane. A save begins its lease again, whose heights a leaver may never be able to count.
        let is_only_read = members.is_outside()
            && custody.can_rebuild(id)
            && env.catalog.get(id).is_some_and(|record| record.is_stand_in);
        let mut owed =
            if is_only_read { IndexSet::EMPTY } else { members.duty(id.slot, held.layout()) };
        owed.add_all(custody.lost(id));
        let missing = owed.difference(custody.held(id));
        let is_partial = whole.is_none() && !missing.is_subset(held.chunks());
        owed.add_all(whole.as_ref().unwrap_or(&IndexSet::EMPTY));
        owed.add_all(&custody.held_of(id.root));
        // A chunk of parity tells the next process that the block was not supplied.
        let k = held.layout().k();
        if owed.end() <= k && env.catalog.get(id).is_some_and(|record| record.is_fetched) {
            owed.insert(k);
        }
        let unsaved = owed.intersection(held.chunks()).difference(custody.held(id));
        self.is_saved = whole.is_some() && unsaved.is_empty();
        if unsaved.is_empty() {
            self.partial_save_at = cx.now + PARTIAL_SAVE_AFTER;
        } else if custody.may_save(cx.now, id, is_partial) {
            self.partial_save_at = cx.now + PARTIAL_SAVE_AFTER;
            cx.raise(Signal::Save(Box::new(self.header), held.to_save(unsaved)));
        }
    }
}
