//! The lists that a node compares with its peers'. Each change to a claim updates them, so no comparison reads the ledger.

use swell_codec::Root;
use swell_types::{BlockId, Claim, Header};

use super::{Digests, Ledger};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blocks {
    /// The blocks that are owed under any signed header, and of which this node has chunks.
    Served,
    /// The blocks that are owed under an accepted header, but for those whose holders this node wants to hear of again.
    Known,
    /// All the blocks that are owed under any signed header. A follower has no other way to hear of them.
    Signed,
}

impl Blocks {
    const ALL: [Self; 3] = [Self::Served, Self::Known, Self::Signed];

    /// The header under which a claim is in this list. A copy is served even if its header is not accepted, since it
    /// may be the last. That header is not known, so that the node goes on hearing who vouches for it.
    fn header(self, claim: &Claim) -> Option<&Header> {
        if self == Self::Known { claim.header() } else { claim.signed() }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Lists {
    blocks: [Digests; 3],
    pins: Digests,
}

impl Ledger {
    pub fn list(&self, list: Blocks) -> &Digests {
        &self.lists.blocks[list as usize]
    }

    /// The places of the pins that are owed.
    pub fn pins(&self) -> &Digests {
        &self.lists.pins
    }

    /// Says whether a root's blocks belong in a list while they are owed.
    pub fn set_listed(&mut self, root: Root, list: Blocks, is_listed: bool) {
        let Some(entry) = self.entries.get_mut(&root) else { return };
        if std::mem::replace(&mut entry.is_listed[list as usize], is_listed) != is_listed {
            for claim in Vec::from_iter(entry.leases.values().map(|it| it.claim.clone())) {
                self.relist(root, &claim);
            }
        }
    }

    /// A claim has come, gone, changed or lapsed.
    pub(super) fn relist(&mut self, root: Root, claim: &Claim) {
        let Some(entry) = self.entries.get_mut(&root) else { return };
        let (now, retention) = (self.swept_at, &self.retention);
        if let Some(block) = claim.signed().map(Header::id) {
            for list in Blocks::ALL {
                let is_owed = entry
                    .leases_of(block)
                    .any(|it| list.header(&it.claim).is_some() && it.is_owed(now, retention));
                let is_listed = is_owed && entry.is_listed[list as usize];
                self.lists.blocks[list as usize].set(block, is_listed);
            }
        } else {
            let slot = entry.pin_term(now, retention).map(|term| term.slot.unwrap_or(u64::MAX));
            for (slot, is_listed) in
                [(std::mem::replace(&mut entry.pin_slot, slot), false), (slot, true)]
            {
                slot.inspect(|&slot| self.lists.pins.set(BlockId::unsigned(slot, root), is_listed));
            }
        }
    }

    pub(super) fn check_lists(&self) {
        let (now, retention) = (self.swept_at, &self.retention);
        for (number, list) in self.lists.blocks.iter().enumerate() {
            let listed = self.entries().filter(|entry| entry.is_listed[number]);
            let owed =
                listed.flat_map(|it| it.leases.values()).filter(|it| it.is_owed(now, retention));
            let blocks =
                owed.filter_map(|it| Blocks::ALL[number].header(&it.claim)).map(Header::id);
            assert!(list.items(0).eq(Digests::new(blocks.collect()).items(0)));
        }
        let pins = self.entries.iter().filter_map(|(&root, entry)| {
            Some(BlockId::unsigned(entry.pin_term(now, retention)?.slot.unwrap_or(u64::MAX), root))
        });
        assert!(self.pins().items(0).eq(Digests::new(pins.collect()).items(0)));
    }
}
