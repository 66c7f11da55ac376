//! When a block's chunks go to the disk, and when they are read back.
//!
//! They are read for two reasons: a fetch begins with what is already in custody, and askers want
//! chunks of an old block. The `custody` part does the saving and reading that is asked for here.

use swell_codec::Pieces;

use super::{Block, PARTIAL_SAVE_AFTER, Read};
use crate::IndexSet;
use crate::blocks::env::Env;
use crate::blocks::verified::Verified;
use crate::cx::Cx;
use crate::signal::Signal;
use crate::wire::Message;

/// So many chunks are read ahead for each asker: what a fast link takes in a few ticks.
pub(super) const READ_AHEAD: usize = 256;
/// The most chunks of one read for askers, so that a client's read does not wait long behind it.
const MAX_READ: usize = 1024;

impl Block {
    /// Reads back what is on disk. The next receipt will cover that too, so it must be sound.
    pub(super) fn read_custody(&mut self, cx: &mut Cx, env: &Env) {
        let root = self.id().root;
        if self.read == Read::Needed && !env.custody.is_loading(root) {
            let on_disk = if self.is_serving() {
                env.custody.held_of(root)
            } else {
                env.custody.readable(root)
            };
            let unread = on_disk.difference(self.held.chunks());
            self.read = if unread.is_empty() { Read::Done } else { Read::Pending };
            if self.read == Read::Pending {
                cx.raise(Signal::Load(self.id(), unread));
            }
        }
    }

    /// The disk has answered, with nothing if the read failed.
    pub fn on_loaded(&mut self, cx: &mut Cx, pieces: Option<&Pieces>, env: &Env) {
        if self.read == Read::Pending && !env.custody.is_loading(self.id().root) {
            self.read = Read::Done;
            self.gained_at = cx.now;
        }
        if let Some(pieces) = pieces {
            self.used_at = cx.now;
            self.held.add(pieces);
            self.feeds.on_new_pieces();
            self.decode_if_ready(cx, env);
        }
    }

    /// Saves what is owed to custody and held: with a verdict, k chunks and this node's lane.
    pub(super) fn save(&mut self, cx: &mut Cx, env: &Env) {
        let id = self.id();
        let whole = if self.is_unsaved() { self.held.verdict_chunks() } else { None };
        if whole.is_none() && (self.is_saved || cx.now < self.partial_save_at) {
            return;
        }
        let mut owed = env.peers.members.duty(id.slot, self.held.layout());
        let missing = owed.difference(env.custody.held(id));
        let is_partial = whole.is_none() && !missing.is_subset(self.held.chunks());
        owed.add_all(whole.as_ref().unwrap_or(&IndexSet::EMPTY));
        let unsaved = owed.intersection(self.held.chunks()).difference(env.custody.held(id));
        self.is_saved = whole.is_some() && unsaved.is_empty();
        if unsaved.is_empty() {
            self.partial_save_at = cx.now + PARTIAL_SAVE_AFTER;
        } else if env.custody.may_save(cx.now, id, is_partial) {
            self.partial_save_at = cx.now + PARTIAL_SAVE_AFTER;
            cx.raise(Signal::Save(Box::new(self.header), self.held.to_save(unsaved)));
        }
    }

    /// Some of its custody is damaged. It is saved again if it is in memory. Damage seldom comes
    /// alone, so the rest is checked before more of it is offered.
    pub fn on_custody_lost(&mut self) {
        self.is_saved = false;
        if self.is_serving() && self.read == Read::Done {
            self.read = Read::Needed;
        }
    }

    /// Reads from disk what askers want next, and says whether it did. An asker that wants what is
    /// not there is told what is.
    pub fn read_for_askers(&mut self, cx: &mut Cx, env: &Env) -> bool {
        let id = self.id();
        let on_disk = env.custody.held_of(id.root);
        if self.is_serving() {
            let mut obtainable = on_disk.clone();
            obtainable.add_all(self.held.chunks());
            for peer in self.feeds.drop_impossible(&obtainable) {
                cx.send(peer, Message::Holding(id, obtainable.clone()));
            }
        }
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
        self.held = Verified::new(self.header.commitment);
        self.feeds.end_standing();
    }
}
