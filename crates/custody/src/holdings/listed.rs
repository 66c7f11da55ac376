//! What this node tells peers that compare their lists of blocks with its own.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_types::wire::List;
use swell_types::wire::repair::{Items, Repair};
use swell_types::{BlockId, Header, PeerId};

use super::Holdings;
use crate::cx::{Cx, Env};
use crate::ledger::{Blocks, Digests, Entry, Left};
use crate::links;

/// Added to a listed block's time if the lister has not accepted its header. Otherwise a copy that rests on a liar's
/// word would add honest stake to that word.
const UNVOUCHED: u64 = 1 << 48;
/// Added as well if the lister has no chunk of the block and expects none, so that a follower need not wait for it.
const BARE: u64 = 2 * UNVOUCHED;

/// What a list says of a block, beside its header.
#[derive(Clone, Copy, Debug)]
pub struct Listed {
    /// What is left of the lister's stated term.
    pub(crate) left: Left,
    /// True if the lister has accepted the header.
    pub vouches: bool,
    /// True if the lister has no chunk of the block, and expects none.
    pub is_bare: bool,
}

impl Listed {
    /// Reads the number that goes with a header on a page.
    pub fn unpack(packed: u64) -> Self {
        let marks = if packed < 2 * BARE { packed & (BARE | UNVOUCHED) } else { 0 };
        let left = Left::from_ms(packed - marks);
        Self { left, vouches: marks & UNVOUCHED == 0, is_bare: marks & BARE > 0 }
    }

    /// The reverse of [`unpack`](Self::unpack).
    pub fn pack(self) -> u64 {
        self.left.to_ms() + u64::from(!self.vouches) * UNVOUCHED + u64::from(self.is_bare) * BARE
    }

    /// What the lister says of the same block so much later.
    #[must_use]
    pub fn after(self, elapsed: Duration) -> Self {
        Self { left: Left { time: self.left.time.saturating_sub(elapsed), ..self.left }, ..self }
    }

    /// True if the two differ only in their times, and by `slack` at most.
    pub fn is_near(self, other: Self, slack: Duration) -> bool {
        self.after(Duration::MAX).pack() == other.after(Duration::MAX).pack()
            && self.left.time.abs_diff(other.left.time) <= slack
    }
}

impl Holdings {
    /// The list with which this node answers a peer.
    pub fn list_for(&self, peer: PeerId) -> &Digests {
        self.ledger.list(if links::is_follower(peer) { Blocks::Signed } else { Blocks::Served })
    }

    /// The items of one page.
    pub fn items(&self, cx: &Cx, places: &[BlockId]) -> Items {
        let epochs = places.iter().filter_map(|it| cx.members.epoch_of(it.slot));
        let sets = BTreeSet::from_iter(epochs.map(|epoch| epoch.first_slot()));
        let headers = List(places.iter().filter_map(|&it| self.item(cx, it)).collect());
        Items::Blocks { headers, sets: List(Vec::from_iter(sets)) }
    }

    /// A block's header, and its packed [`Listed`].
    pub fn item(&self, cx: &Env, block: BlockId) -> Option<(Header, u64)> {
        let entry = self.ledger.get(block.root)?;
        let vouches = entry.leases_of(block).any(|it| it.claim.header().is_some());
        // This node has no chunks from a set that it is not in, but it fetches those blocks for a follower.
        let set = cx.members.epoch_of(block.slot);
        let is_bare = self.servable(block.root).is_empty()
            && !entry.may_be_whole()
            && !self.jobs.is_expected(block.root)
            && (set.is_none() || cx.authority().takes_part(cx, set));
        let lease = entry.leases_of(block).max_by_key(|it| (it.owed_slot(), it.owed_until))?;
        let left = Left::of(lease.stated_term(cx.now, &self.ledger.retention));
        Some((*lease.claim.signed()?, Listed { left, vouches, is_bare }.pack()))
    }

    pub fn on_locate(&self, cx: &mut Cx, peer: PeerId, id: u32, prefixes: &[[u8; 8]]) {
        if !self.is_unread() {
            let has = |entry: &Entry| {
                !self.servable(entry.commitment.root()).is_empty() || entry.may_be_whole()
            };
            let held =
                prefixes.iter().zip(0..).filter(|(it, _)| self.ledger.with_prefix(**it).any(has));
            cx.answer(
                peer,
                Repair::Located { id, positions: List(held.map(|(_, at)| at).collect()) },
            );
        }
    }
}
