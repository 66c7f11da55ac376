//! A transfer's exchanges with custody: reading stored chunks, and handing over chunks that have no verdict.
//!
//! A fetch begins with what is stored, so only the rest crosses the network. Peers' requests are read
//! just ahead of sending. A blob has nothing stored, and nothing of it is handed over.

use std::time::Duration;

use swell_codec::Pieces;

use super::Transfer;
use crate::cx::Cx;
use crate::explain::Step;
use crate::seam::Report;
use crate::signal::{Goal, Signal};
use crate::transfers::env::Env;
use crate::transfers::verified::Verified;
use crate::wire::Message;
use crate::{IndexSet, PeerId};

/// So many chunks are read ahead for each asker: what a fast link takes in a few ticks.
pub(super) const READ_AHEAD: usize = 256;
/// The most chunks of one read for askers, so that a client's read does not wait long behind it.
const MAX_READ: usize = 1024;
/// A block without a verdict has this node's lane handed over this often, as far as it has come.
pub(super) const HAND_OVER_AFTER: Duration = Duration::from_millis(2500);

/// How far the reading of all stored chunks has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadBack {
    Needed,
    Pending,
    Done,
}

/// Reading.
impl Transfer {
    /// Asks for the stored chunks that are not in memory, if that is due.
    pub(super) fn read_back(&mut self, cx: &mut Cx, env: &Env) {
        let root = self.id().root;
        if self.read_back == ReadBack::Needed && !env.stock.is_reading(root) {
            let unread = env.stock.chunks(root).difference(self.held.chunks());
            self.read_back = ReadBack::Done;
            if !unread.is_empty() {
                self.read_back = ReadBack::Pending;
                cx.raise(Signal::Load(root, unread));
            }
        }
    }

    /// Takes the answer to a read of its root. There are no `pieces` if the read failed.
    pub fn on_loaded(&mut self, cx: &mut Cx, pieces: Option<&Pieces>, env: &Env) {
        if self.read_back == ReadBack::Pending {
            self.read_back = ReadBack::Done;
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

    /// More chunks are stored than when the fetch began, so the fetch reads those too.
    pub fn on_stock_gained(&mut self, cx: &mut Cx, env: &Env) {
        if self.fetcher().is_some() {
            self.read_back = ReadBack::Needed;
            self.read_back(cx, env);
        }
    }

    /// Stored chunks are gone. Damage seldom comes alone, so the rest are checked before more are offered.
    pub fn on_stock_lost(&mut self) {
        if self.is_serving() && self.has_read() {
            self.read_back = ReadBack::Needed;
        }
    }

    /// Returns the askers that wait for a read. An asker that wants what is not stored is told what is.
    pub fn review_askers(&mut self, cx: &mut Cx, env: &Env) -> Vec<PeerId> {
        let id = self.id();
        let stored = env.stock.chunks(id.root);
        if self.is_serving() {
            let mut obtainable = stored.clone();
            obtainable.add_all(self.held.chunks());
            for peer in self.feeds.drop_impossible(&obtainable) {
                cx.send(peer, Message::Holding(id, obtainable.clone()));
            }
        }
        self.feeds.waiting_for(stored, self.held.chunks(), READ_AHEAD)
    }

    /// Starts to read what askers want next. Returns false if there is nothing to read.
    pub fn read_for_askers(&mut self, cx: &mut Cx, env: &Env) -> bool {
        let root = self.id().root;
        let wanted = self.feeds.next_wanted(env.stock.chunks(root), READ_AHEAD);
        let unread: IndexSet =
            wanted.difference(self.held.chunks()).iter().take(MAX_READ).collect();
        let is_due = !unread.is_empty();
        if is_due {
            cx.raise(Signal::Load(root, unread));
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

/// Handing over.
impl Transfer {
    /// Hands over this node's lane of a block whose verdict is overdue.
    pub(super) fn hand_over_lane(&mut self, cx: &mut Cx, env: &Env) {
        if cx.now >= self.hand_over_at
            && let Some(header) = self.label.header()
        {
            self.hand_over_at = cx.now + HAND_OVER_AFTER;
            let lane = env.peers.members.duty(header.slot, self.held.layout());
            self.hand_over(cx, &lane.difference(env.stock.chunks(self.id().root)));
        }
    }

    /// Hands over what a fetch has brought, and the chunks that it was for, when it ends without a verdict.
    pub(super) fn hand_over_fetched(&self, cx: &mut Cx, goal: &Goal, env: &Env) {
        let mut chunks = self.held.chunks().difference(env.stock.chunks(self.id().root));
        if let Goal::Chunks(wanted) = goal {
            chunks.add_all(wanted);
        }
        self.hand_over(cx, &chunks);
    }

    fn hand_over(&self, cx: &mut Cx, chunks: &IndexSet) {
        let chunks = chunks.intersection(self.held.chunks());
        let is_for_custody = self.label.is_block() && self.borrower.is_none();
        if is_for_custody && !self.held.has_verdict() && !chunks.is_empty() {
            cx.report(Report::Chunks(self.label.commitment(), self.held.pieces_of(&chunks)));
        }
    }
}
