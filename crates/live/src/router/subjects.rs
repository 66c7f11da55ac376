//! Which blocks a control packet is about. Those blocks pay for it, and it is upkeep only if there are none.

use crate::catalog::Catalog;
use crate::egress::{ControlPacket, Subject};
use crate::links::Link;
use crate::stock::Stock;
use crate::wire::{Message, Packet};
use crate::{PeerId, Time};

/// The blocks that a packet can be about. A peer cannot add one by naming it.
#[derive(Clone, Copy)]
pub(super) struct Subjects<'a> {
    pub catalog: &'a Catalog,
    pub stock: &'a Stock,
}

impl Subjects<'_> {
    pub fn of_message(self, message: &Message) -> Option<Subject> {
        let id = match message {
            Message::Holding(id, _) | Message::Refuse(id) | Message::Follow(id, _) => *id,
            Message::Headers(headers) if headers.len() == 1 => headers[0].id(),
            _ => message.block()?,
        };
        let alias = (self.catalog.get(id).map(|record| record.alias))
            .or_else(|| self.catalog.blob(id).map(|blob| blob.alias))
            .or_else(|| self.catalog.with_root(id.root).next().map(|record| record.alias));
        let stored = || self.stock.commitment(id.root).map(|_| Subject::Stored(id.root));
        alias.map(Subject::Transfer).or_else(stored)
    }

    /// The control packet that a link would send now.
    pub fn of_next(self, now: Time, peer: PeerId, link: &Link) -> ControlPacket {
        self.describe(peer, link.control_bytes(now), link.next_messages(now))
    }

    pub fn of_sent(self, peer: PeerId, packet: &Packet) -> ControlPacket {
        self.describe(peer, packet.wire_bytes(), packet.messages.iter().map(|(_, it)| it))
    }

    fn describe<'m>(
        self,
        peer: PeerId,
        bytes: usize,
        messages: impl Iterator<Item = &'m Message>,
    ) -> ControlPacket {
        let mut messages = messages.peekable();
        let has_messages = messages.peek().is_some();
        let subjects =
            has_messages.then(|| messages.filter_map(|it| self.of_message(it)).collect());
        ControlPacket { peer, bytes, subjects }
    }
}
