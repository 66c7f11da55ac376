//! Hands over a block of which nobody in reach has enough chunks.
//!
//! A validator that is down may have the rest, so the drainer's chunks must not be lost. Each peer saves what its fetch
//! of the block has brought. The drainer names its chunks, and a peer that has them all confirms the root as if it
//! had the block. A node confirms no further chunk while it drains, so a part never goes out of date.

use std::time::Duration;

use swell_codec::Root;
use swell_types::wire::repair::{Body, Repair};
use swell_types::{ClaimKey, IndexSet, PeerId};

use crate::cx::Cx;
use crate::drain::Nonce;
use crate::keeper::{Keeper, letters};
use crate::ledger::Entry;

const NAME_EVERY: Duration = Duration::from_secs(1);

impl Keeper {
    /// Names this node's chunks of each open debt that repair has sought in vain. A supplied block was confirmed whole.
    pub(super) fn name_parts(&mut self, cx: &mut Cx) {
        let Some(nonce) = self.drain.nonce else { return };
        if cx.now < self.takeovers.name_at || self.is_unread() {
            return;
        }
        self.takeovers.name_at = cx.now + NAME_EVERY;
        for root in self.jobs.stalled().filter(|&root| self.drain.is_open(root)) {
            let Some(entry) = self.ledger.get(root) else { continue };
            let chunks = entry.readable();
            if (1..entry.k()).contains(&chunks.len())
                && !entry.has_unreadable()
                && entry.lease(ClaimKey::Pinned).is_none()
            {
                for peer in self.drain.asked() {
                    let chunks = chunks.clone();
                    if cx.is_live(peer) {
                        cx.request(peer, Repair::Part { nonce, root, chunks });
                    } else if self.letters.reaches(cx, peer)
                        && let Some(relay) = letters::relay_to(cx, peer)
                        && let Some(letter) = letters::signed(
                            cx,
                            peer,
                            nonce,
                            cx.now.as_nanos(),
                            Body::Part { root, chunks },
                        )
                    {
                        cx.request(relay, letter);
                    }
                }
            }
        }
    }

    pub(in crate::keeper) fn on_part(
        &mut self,
        peer: PeerId,
        nonce: Nonce,
        root: Root,
        chunks: &IndexSet,
    ) {
        let drainer = self.takeovers.drainers.get_mut(&peer).filter(|it| it.nonce == nonce);
        if let Some((drainer, entry)) = drainer.zip(self.ledger.get(root))
            && !entry.may_be_whole()
            && !chunks.is_empty()
            && chunks.is_subset(entry.held())
        {
            drainer.parts.insert(root, chunks.clone());
        }
    }

    /// True if this node has synced all the chunks that a drainer has of a root.
    pub(super) fn has_part_of(&self, peer: PeerId, entry: &Entry) -> bool {
        let drainer = self.takeovers.drainers.get(&peer);
        let part = drainer.and_then(|it| it.parts.get(&entry.commitment.root()));
        part.is_some_and(|chunks| chunks.is_subset(entry.held()))
    }
}
