//! The transfer of a block and the disk: calls to its [`Storage`](crate::transfers::storage), and
//! reads for askers. None of this does anything for a blob.

use swell_codec::Pieces;

use super::Transfer;
use crate::cx::Cx;
use crate::explain::Step;
use crate::signal::Signal;
use crate::transfers::env::Env;
use crate::transfers::storage::Storage;
use crate::transfers::verified::Verified;
use crate::wire::Message;
use crate::{IndexSet, PeerId, Time};

/// So many chunks are read ahead for each asker: what a fast link takes in a few ticks.
pub(super) const READ_AHEAD: usize = 256;
/// The most chunks of one read for askers, so that a client's read does not wait long behind it.
const MAX_READ: usize = 1024;

impl Transfer {
    pub fn borrower(&self) -> Option<PeerId> {
        self.borrower
    }

    /// It is only for a peer to fetch, and is not to be saved.
    pub fn lend_to(&mut self, peer: PeerId) {
        (self.borrower, self.storage) = (Some(peer), None);
    }

    pub fn renew_loan(&mut self, now: Time) {
        if self.borrower.is_some() {
            self.used_at = now;
        }
    }

    /// If it is on loan, it becomes a block like any other.
    pub fn keep(&mut self, now: Time) {
        if self.borrower.take().is_some() {
            self.storage = self.label.block().map(|header| Storage::new(now, *header));
        }
    }

    pub(super) fn read_custody(&mut self, cx: &mut Cx, env: &Env) {
        if let Some(storage) = &mut self.storage {
            storage.read_back(cx, &self.held, env.custody);
        }
    }

    /// The disk has answered, with nothing if the read failed.
    pub fn on_loaded(&mut self, cx: &mut Cx, pieces: Option<&Pieces>, env: &Env) {
        if self.storage.as_mut().is_some_and(|it| it.on_loaded(pieces.is_none(), env.custody)) {
            self.gained_at = cx.now;
        }
        // A read is for a root. It must not keep the twins in memory that have no use for it.
        if let Some(pieces) = pieces.filter(|_| !self.held.has_verdict()) {
            self.used_at = cx.now;
            self.held.add(pieces);
            if self.fetcher().is_some() && !pieces.chunks.is_empty() {
                cx.note(self.id(), Step::ReadFromDisk);
            }
            self.feeds.on_new_pieces();
            self.decode_if_ready(cx, env);
        }
    }

    pub(super) fn save(&mut self, cx: &mut Cx, env: &Env) {
        let lacks_room = env.catalog.get(self.id()).is_some_and(|record| record.lacks_room);
        match &mut self.storage {
            Some(storage) if lacks_room => storage.pass(),
            Some(storage) => storage.save(cx, &self.held, env),
            None => {}
        }
    }

    /// The disk has chunks that it lacked when the fetch began, so the fetch begins with it again.
    pub fn on_custody_gained(&mut self, cx: &mut Cx, env: &Env) {
        if self.fetcher().is_some() {
            self.storage.iter_mut().for_each(Storage::on_fetch_begins);
            self.read_custody(cx, env);
        }
    }

    pub fn on_custody_lost(&mut self) {
        let is_serving = self.is_serving();
        if let Some(storage) = &mut self.storage {
            storage.on_custody_lost(is_serving);
        }
    }

    /// Gives the askers that wait for a read. One that wants what is not there is told what is.
    pub fn review_askers(&mut self, cx: &mut Cx, env: &Env) -> Vec<PeerId> {
        let id = self.id();
        let on_disk = env.custody.held_of(id.root);
        if self.is_serving() {
            let mut obtainable = on_disk.clone();
            obtainable.add_all(self.held.chunks());
            for peer in self.feeds.drop_impossible(&obtainable) {
                cx.send(peer, Message::Holding(id, obtainable.clone()));
            }
        }
        self.feeds.waiting_for(&on_disk, self.held.chunks(), READ_AHEAD)
    }

    /// Reads from disk what askers want next, and says whether it did.
    pub fn read_for_askers(&mut self, cx: &mut Cx, env: &Env) -> bool {
        let id = self.id();
        let on_disk = env.custody.held_of(id.root);
        let wanted = self.feeds.next_wanted(&on_disk, READ_AHEAD);
        let unread: IndexSet =
            wanted.difference(self.held.chunks()).iter().take(MAX_READ).collect();
        let is_due = !unread.is_empty();
        if is_due {
            cx.raise(Signal::Load(id, unread));
        }
        is_due
    }

    /// Lets go of the chunks that were read for askers. They are read again if need be.
    pub fn shed(&mut self) {
        assert!(self.is_serving() && !self.is_live());
        self.held = Verified::new(self.label.commitment());
        self.feeds.end_standing();
    }
}
