//! The lists that a node compares with its peers'. Each change to a claim updates them, so no comparison reads the ledger.

use swell_codec::Root;
use swell_types::{BlockId, Claim, Header, Time};

use super::{Digests, Entry, Ledger, Left, Retention};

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

    /// The retention under which a block is in this list, if it is.
    fn tag(self, now: Time, retention: &Retention, entry: &Entry, block: BlockId) -> Option<u64> {
        let owed = entry.leases_of(block).filter(|it| it.is_owed(now, retention));
        let listed = owed.filter(|it| self.header(&it.claim).is_some());
        let tags = listed.map(|it| Left::of(it.stated_term(now, retention)).retention());
        tags.max().filter(|_| entry.is_listed[self as usize])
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
                self.lists.blocks[list as usize].tag(block, list.tag(now, retention, entry, block));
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
        for list in Blocks::ALL {
            let mut expected = Digests::default();
            for entry in self.entries() {
                for block in entry.claims().filter_map(Claim::signed).map(Header::id) {
                    expected.tag(block, list.tag(now, retention, entry, block));
                }
            }
            assert_eq!(self.list(list).ranges(0, None), expected.ranges(0, None));
        }
        let pins = self.entries.iter().filter_map(|(&root, entry)| {
            Some(BlockId::unsigned(entry.pin_term(now, retention)?.slot.unwrap_or(u64::MAX), root))
        });
        assert!(self.pins().items(0).eq(Digests::new(pins.collect()).items(0)));
    }
}
