//! A block or a blob of which an attacker has every piece, and which it sends past its swarm.

use std::sync::Arc;

use swell_codec::{Encoded, Layout};
use swell_protocol::wire::lookup::{Find, Found, Lookup, Reply};
use swell_protocol::wire::{Control, Hop, Message, Piece, PieceId};
use swell_protocol::{BlobHeader, BlockId, Content, Header, Slot};

use super::control;
use super::role::Role;
use super::tap::Tap;

/// The header of a block or of a blob.
#[derive(Clone, PartialEq)]
pub(super) enum Signed {
    Block(Header),
    Blob(Arc<BlobHeader>),
}

impl Signed {
    /// What a message announces, and under which alias.
    pub fn announced_in(message: &mut Message) -> Option<(&mut u16, Self)> {
        match message {
            Message::Announce(alias, header) => Some((alias, Self::Block(**header))),
            Message::AnnounceBlob(alias, header) => Some((alias, Self::Blob(header.clone()))),
            _ => None,
        }
    }

    pub fn id(&self) -> BlockId {
        match self {
            Self::Block(header) => header.id(),
            Self::Blob(header) => header.id(),
        }
    }

    pub fn layout(&self) -> Layout {
        match self {
            Self::Block(header) => header.commitment.layout(),
            Self::Blob(header) => header.commitment().layout(),
        }
    }

    pub fn announce(&self, alias: u16) -> Message {
        match self {
            Self::Block(header) => Message::Announce(alias, Box::new(*header)),
            Self::Blob(header) => Message::AnnounceBlob(alias, header.clone()),
        }
    }

    pub fn hold_all(&self) -> Message {
        Message::Holding(self.id(), (0..self.layout().n()).into())
    }

    pub fn want_all(&self) -> Message {
        let (proofs, chunks) = ((0..self.layout().groups()).into(), (0..self.layout().n()).into());
        Message::Want { block: self.id(), proofs, chunks }
    }
}

pub(super) struct Stock {
    pub header: Signed,
    pub encoded: Arc<Encoded>,
    pub alias: u16,
}

impl Stock {
    pub fn sign(slot: Slot, encoded: Encoded, alias: u16, role: &Role) -> Self {
        let header = Header::sign(&role.chain.id, &role.key, slot, encoded.commitment());
        Self { header: Signed::Block(header), encoded: Arc::new(encoded), alias }
    }

    pub fn sign_blob(
        slot: Slot,
        encoded: Arc<Encoded>,
        content: Content,
        alias: u16,
        role: &Role,
    ) -> Self {
        let header =
            BlobHeader::sign(&role.chain.id, &role.key, slot, encoded.commitment(), content);
        Self { header: Signed::Blob(Arc::new(header)), encoded, alias }
    }

    pub fn layout(&self) -> Layout {
        self.header.layout()
    }

    pub fn announcement(&self) -> Message {
        self.header.announce(self.alias)
    }

    fn offer(&self) -> Vec<Message> {
        vec![self.announcement(), self.header.hold_all()]
    }

    pub fn answer(&self, request: &Message, tap: &mut Tap) {
        let (id, layout) = (self.header.id(), self.layout());
        match request {
            Message::Control(control)
                if let Control::Lookup { message: Lookup::Find { find } } = **control
                    && let Signed::Block(header) = self.header
                    && find.root == id.root =>
            {
                let Find { root, stamp, .. } = find;
                let (reply, header) = (Reply::Have, Some(header));
                let found =
                    Found { root, stamp, reply, commitment: None, header, has_certificate: false };
                tap.say(vec![
                    self.announcement(),
                    control::message(Lookup::Found { found: Box::new(found) }),
                ]);
            }
            Message::Query(block) if *block == id => tap.say(self.offer()),
            Message::Query(BlockId { root, .. }) | Message::WatchRoot(root) if *root == id.root => {
                let holding = Message::Holding(BlockId::of_root(id.root), (0..layout.n()).into());
                tap.say(vec![self.announcement(), holding]);
            }
            Message::Watch(header) if header.id() == id => tap.say(self.offer()),
            Message::Want { block, proofs, chunks } if block.root == id.root => {
                let groups = proofs.iter().filter(|&group| group < layout.groups());
                self.give(Hop::Relay, groups, chunks.iter().filter(|&i| i < layout.n()), tap);
            }
            _ => {}
        }
    }

    pub fn give(
        &self,
        hop: Hop,
        groups: impl IntoIterator<Item = u32>,
        chunks: impl IntoIterator<Item = u32>,
        tap: &mut Tap,
    ) {
        for group in groups {
            let bytes = self.encoded.proof(group).bytes().clone();
            tap.give(Piece {
                alias: self.alias,
                id: PieceId::Proof(group as u16),
                hop,
                bytes,
                hashed: None,
            });
        }
        for index in chunks {
            let bytes = self.encoded.chunk(index).bytes().clone();
            tap.give(Piece {
                alias: self.alias,
                id: PieceId::Chunk(index as u16),
                hop,
                bytes,
                hashed: None,
            });
        }
    }
}
