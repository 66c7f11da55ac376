//! Sparing the proposer, where a slow downlink is what holds a fetch back.
//!
//! On a slow and full link every holder seems late, and no longer tells the proposer that it serves this node.
//! The proposer would then be asked and would send, though it can bring nothing sooner. So it is left out while
//! the others fill the link, and only a [`bypass`](super::bypass) may show that the link is not what they fill.
//!
//! Liars gain little by it. They must take up most of a link that needs a third of the 12 s for the block, which
//! makes the block late whoever is asked. And they must go on sending new chunks of it, so it still comes.
//! Spurts will not do: what they fall short of that while the proposer is spared, they must make up.

use std::time::Duration;

use super::{Fetcher, peer_is_proposer};
use crate::cx::Cx;
use crate::transfers::env::Env;
use crate::transfers::verified::Verified;
use crate::wire::Message;
use crate::{IndexSet, PeerId, Time};

/// A downlink is slow if it is believed to need this long for the block.
const SLOW_S: f64 = 4.0;
/// It is checked this often, and the proposer is spared for so long after a check that finds it full.
const CHECK: Duration = Duration::from_millis(600);
const SPARED_FOR: Duration = Duration::from_secs(3);
/// It is full if the others' packets take this share of it, and their new chunks of this block the second.
const FULL: f64 = 0.8;
const LEAST_USE: f64 = 0.125;
/// While the proposer is spared, the others may fall behind that by so many seconds' worth.
const MAX_ARREARS_S: f64 = 1.0;

/// Whether a downlink of this rate, in bytes a second, is slow for such a block.
pub(crate) fn is_slow_for(block_bytes: u64, downlink: f64) -> bool {
    block_bytes as f64 > SLOW_S * downlink
}

#[derive(Default)]
pub(super) struct Sparing {
    /// When the last check was, all the bytes that had arrived by then, and the count of chunks.
    checked: Option<(Time, u64, u32)>,
    /// The proposer, if it is linked, and its new chunks since that check.
    proposer: Option<PeerId>,
    drawn: u32,
    until: Time,
    /// How far the others have fallen behind while it was spared, and have not made up since.
    arrears_s: f64,
    is_in_force: bool,
}

impl Sparing {
    /// The proposer, while the others fill a slow link.
    pub fn spared(&self) -> Option<PeerId> {
        self.proposer.filter(|_| self.is_in_force)
    }

    pub fn spares(&self, peer: PeerId) -> bool {
        self.spared() == Some(peer)
    }

    pub fn on_chunk(&mut self, peer: PeerId) {
        self.drawn += u32::from(self.proposer == Some(peer));
    }
}

impl Fetcher {
    /// Decides whether the proposer is spared, and if so calls off what it has been asked for.
    pub(super) fn tend_sparing(&mut self, cx: &mut Cx, held: &Verified, env: &Env) {
        let (now, layout, capacity) = (cx.now, held.layout(), &env.peers.capacity);
        let (downlink, arrived) = (capacity.downlink(), capacity.received_bytes());
        if !is_slow_for(layout.block_bytes(), downlink) || self.is_left_in_doubt(capacity) {
            self.sparing = Sparing { arrears_s: self.sparing.arrears_s, ..Sparing::default() };
            return;
        }
        let deficit = self.deficit(held);
        let sparing = &mut self.sparing;
        let (then, bytes, count) = *sparing.checked.get_or_insert((now, arrived, held.count()));
        if now - then >= CHECK {
            let room = downlink * (now - then).as_secs_f64();
            let bytes_of = |chunks: u32| f64::from(chunks) * layout.chunk_bytes() as f64;
            let drawn = bytes_of(std::mem::take(&mut sparing.drawn));
            let (all, gained) = ((arrived - bytes) as f64, bytes_of(held.count() - count));
            let done = ((all - drawn) / FULL).min((gained - drawn) / LEAST_USE).max(0.0);
            if then < sparing.until || done >= room {
                sparing.arrears_s = (sparing.arrears_s + (room - done) / downlink).max(0.0);
            }
            if sparing.arrears_s > MAX_ARREARS_S {
                sparing.until = now;
            } else if done >= room {
                sparing.until = now + SPARED_FOR;
            }
            sparing.checked = Some((now, arrived, held.count()));
        }
        sparing.is_in_force = false;
        sparing.proposer =
            env.peers.links.live().find(|&it| peer_is_proposer(it, &self.label, env));
        let Some(proposer) = sparing.proposer.filter(|_| now < sparing.until) else { return };
        let mut offered = IndexSet::EMPTY;
        let claims = env.holders.get(self.label.id().root).into_iter().flat_map(|it| it.claims());
        for (_, claim) in claims.filter(|it| it.0 != proposer && env.peers.links.is_live(it.0)) {
            offered.add_all(claim);
        }
        sparing.is_in_force = offered.difference(held.chunks()).len() >= deficit;
        // A Stop would end a burst too.
        if sparing.is_in_force
            && self.requests.remove(&proposer).is_some()
            && self.bypass_grant().is_none()
        {
            cx.send(proposer, Message::Stop(self.id()));
        }
    }
}
