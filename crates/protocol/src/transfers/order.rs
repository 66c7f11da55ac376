//! Which block goes first on a link, when several have pieces for the same peer.
//!
//! Blocks that share a slow downlink are all late, so they take it one after the other. The sender
//! decides, for each peer by itself, and needs no message: it knows how much of its lane it has sent
//! there, and the peer's other providers are about as far. A block waits only while the one before
//! it has pieces ready for that peer, so no link is left idle.

/// The current slot's block lets others go first for at most this share of its own size. That lets a
/// block that is a little late finish, and bounds what the proposers on either side can do.
const MAX_YIELD: f64 = 0.75;
/// A block that has sent this many times what is due goes first no longer. The rest is parity that
/// the peer has probably said stop to already.
const OVERRUN: f64 = 1.2;

/// What a block is to the link. Unless one is further along, they go in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Current,
    /// A live block of an earlier or a later slot.
    Neighbour,
    Contested,
    Items,
    Old,
}

/// How far one block's feed to one peer has come.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Progress {
    pub sent_bytes: usize,
    /// The bytes of other blocks that went to the peer while this one had pieces for it.
    pub yielded_bytes: usize,
}

/// A block that has pieces for the peer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Contender {
    pub kind: Kind,
    /// The part of the block that the peer expects from this node.
    pub due_bytes: usize,
    pub progress: Progress,
}

impl Contender {
    fn left_bytes(&self) -> usize {
        self.due_bytes.saturating_sub(self.progress.sent_bytes)
    }

    fn yields_to(&self, other: &Self) -> bool {
        other.kind == Kind::Neighbour
            && (other.progress.sent_bytes as f64) < OVERRUN * other.due_bytes as f64
            && other.left_bytes() <= self.left_bytes()
            && (self.progress.yielded_bytes as f64) < MAX_YIELD * self.due_bytes as f64
    }
}

/// Whether `own` must let another block go first. The others came `earlier` or `later` than it.
pub(super) fn must_wait(
    earlier: impl Iterator<Item = Contender> + Clone,
    own: Contender,
    later: impl Iterator<Item = Contender> + Clone,
) -> bool {
    let others = |contender| (false, contender);
    let mut all = earlier.map(others).chain([(true, own)]).chain(later.map(others));
    let best = all.clone().min_by_key(|(_, contender)| contender.kind);
    let best = best.expect("there is at least one block");
    let (is_own, first) = match best.1.kind {
        Kind::Current => all.find(|(_, other)| best.1.yields_to(other)).unwrap_or(best),
        _ => best,
    };
    // Contested blocks, items and old blocks take turns with their like.
    !is_own && (first.kind != own.kind || own.kind < Kind::Contested)
}

#[cfg(test)]
mod tests;
