//! What a node says of a root whose block it cannot give.
//!
//! [`Evidence::absence`] is the one rule. Gets, headers, the `Missing` event and an upstream's replies all
//! use it, at validators and at followers. It reads only values, and no timeout is among them: a peer
//! that has not replied counts for nothing.

use swell_types::{Absence, Slot};

/// All that bears on the answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    pub ledger: Ledger,
    pub network: Network,
    pub replies: Replies,
    /// The block's slot, if the client has named it.
    pub named_slot: Option<Slot>,
}

/// What this node has of the root.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ledger {
    /// True if it has enough chunks for the verdict, or a part of its disk is unread.
    pub may_hold: bool,
    /// True if it owes and holds some chunks of a block, and is cut off from the rest.
    pub holds_part: bool,
    /// True if this process has reached the verdict.
    pub has_verdict: bool,
    /// True if it once had the block, and every claim has ended.
    pub is_deleted: bool,
    /// The latest slot of any header that it has accepted.
    pub latest_slot: Option<Slot>,
}

/// This node's view of the chain.
#[derive(Clone, Copy, Debug, Default)]
pub struct Network {
    /// True if the node has caught up, and validators still admit it.
    pub is_current: bool,
    /// Slots before this one are past retention, by a slot that this node can rely on.
    pub retained_from: Slot,
    /// Slots before this one have also had the promised time.
    pub aged: Slot,
}

/// What peers have replied since the client began to wait.
#[derive(Clone, Copy, Debug, Default)]
pub struct Replies {
    /// True if a peer is sending or credibly offers enough of the block.
    pub is_coming: bool,
    /// The latest slot of any header that a peer has shown, and that this node cannot rule out.
    pub latest_slot: Option<Slot>,
    /// True if so many lack the block that no certificate of it can be in its term.
    pub is_denied: bool,
    /// True if so many call the block expired that one of them is honest.
    pub is_called_expired: bool,
    /// The block's length, which its root proves, if that keeps this node from fetching it.
    pub refused_bytes: Option<u64>,
}

impl Evidence {
    /// True if the root is known to have had a block, and every slot that it is known to have is past retention.
    pub fn is_old(&self) -> bool {
        let latest = self.named_slot.max(self.ledger.latest_slot);
        (latest.is_some() || self.ledger.is_deleted || self.replies.is_called_expired)
            && latest.max(self.replies.latest_slot) < Some(self.network.retained_from)
    }

    /// True if the client has named a slot, and no known slot is still within the promised time. Otherwise
    /// only peers can say that the block is not owed, or that its bytes have not been published again.
    pub fn is_term_over(&self) -> bool {
        let latest = self.named_slot.max(self.ledger.latest_slot).max(self.replies.latest_slot);
        self.named_slot.is_some() && latest < Some(self.network.aged)
    }

    pub fn absence(&self) -> Absence {
        let Self { ledger, network, replies, .. } = self;
        let is_old = self.is_old();
        let is_proven = self.is_term_over() || replies.is_denied;
        // A node that is not current relies on the slot of an honest peer, so it needs a slot to compare.
        let may_expire = network.is_current || self.named_slot.is_some();
        if ledger.may_hold || (ledger.has_verdict && !is_old) {
            Absence::Held
        } else if is_old && is_proven && may_expire && !replies.is_coming {
            Absence::Expired
        } else if is_old || !network.is_current || ledger.holds_part {
            Absence::CatchingUp
        } else {
            replies.refused_bytes.map_or(Absence::Missing, Absence::TooLarge)
        }
    }
}

#[cfg(test)]
mod tests;
