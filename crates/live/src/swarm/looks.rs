//! A receipt that is given from memory waits until the driver has looked that the disk is still the same.
//!
//! A save looks for itself. But a directory can be replaced by an old copy at any later moment, and a peer that
//! asks after that must not get a receipt for what has gone.

use super::Swarm;
use crate::wire::Message;
use crate::{Dropped, Output, PeerId};

/// So many requests wait at most. The askers of any more ask again.
const MAX_WAITING: usize = 4096;

#[derive(Default)]
pub(super) struct Looks {
    /// The requests that came before the look that is under way, and those that have come since.
    before: Vec<(PeerId, Message)>,
    since: Vec<(PeerId, Message)>,
}

impl Swarm {
    /// Takes a peer's message, now or after a look.
    pub(super) fn on_message_after_look(&mut self, peer: PeerId, message: Message) {
        match message {
            Message::WantReceipts { block, .. } if self.custody.is_kept_whole(block) => {
                if self.looks.since.len() == MAX_WAITING {
                    return self.cx.count_drop(Dropped::Request);
                }
                self.looks.since.push((peer, message));
                self.look();
            }
            _ => self.on_message(peer, message),
        }
    }

    fn look(&mut self) {
        let Looks { before, since } = &mut self.looks;
        if before.is_empty() && !since.is_empty() {
            std::mem::swap(before, since);
            self.cx.output(Output::Look);
        }
    }

    pub(super) fn on_looked(&mut self) {
        for (peer, message) in std::mem::take(&mut self.looks.before) {
            self.egress.set_provoker(Some(peer).filter(|&it| self.peers.links.get(it).is_some()));
            self.one_by_one(peer, [message], |swarm, message| swarm.on_message(peer, message));
        }
        self.egress.set_provoker(None);
        self.look();
    }
}
