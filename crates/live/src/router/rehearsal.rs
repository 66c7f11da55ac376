//! What a later release might add, for the test of rolling upgrades in `tests/regressions/upgrade`.
//!
//! The cargo feature `rehearsal` is off by default, since it gains nothing and costs a few packets a second on each link.
//! Only that test turns it on. Its build also adds a field to each `Load`, and a section to each packet of messages.
//! journal/a-wire-that-can-grow.md has the design.

use super::Live;
use crate::wire::{Feature, Message, Packet};
use crate::{FollowerId, Incident};

/// A `Control` of a new family, a new kind of lookup, and a new kind of `Certify`.
const NEW_KINDS: [&[u8]; 3] = [&[32, 0xEE, 1], &[32, 0, 0xEE, 1, 2], &[40, 0xEE, 1, 2, 3]];

impl Live {
    /// Sends every peer messages that only this build knows, and says in one of them whether the link has the feature.
    pub(super) fn rehearse(&mut self) {
        for peer in Vec::from_iter(self.all_links().map(|(peer, _)| peer)) {
            let own = Message::Rehearsal(self.has_feature(peer, Feature::REHEARSAL));
            for message in NEW_KINDS.map(|it| Message::Unknown(it.into())).into_iter().chain([own])
            {
                match FollowerId::of(peer) {
                    Some(id) => self.serving.send(id, message),
                    None if self.is_follower() => {
                        self.follower.upstreams[peer.index()].send(message)
                    }
                    None => self.cx.send(peer, message),
                }
            }
        }
    }

    pub(super) fn count_rehearsals(&mut self, packet: &Packet) {
        let agreed = packet.messages.iter().filter(|(_, it)| *it == Message::Rehearsal(true));
        self.cx.counters.incidents.add(Incident::Rehearsal, agreed.count());
    }
}
