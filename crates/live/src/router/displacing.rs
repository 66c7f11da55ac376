//! The limit on links in a set with many lanes: beyond it, each new link displaces one that only its peer needs.
//!
//! The limit binds when links peak, which is while a set starts, and from before a node's turn until its sample
//! has lapsed. If it always did, attackers could dial honest nodes until only attackers were left as anybody's standby.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tracing::debug;

use super::Live;
use crate::membership::Turn;

/// Nodes that start together have visited each other, and settled on their providers, after this long.
const SETTLING_TIME: Duration = Duration::from_secs(20);

impl Live {
    /// Closes one link if this node has too many.
    pub(super) fn displace_link(&mut self) {
        let (now, members, links) = (self.cx.now, &self.peers.members, &self.peers.links);
        let epoch = members.current_epoch();
        let overlay = self.overlays.of(epoch);
        if overlay.link_limit().is_none_or(|limit| links.linked().len() <= limit) {
            return;
        }
        let proposers = Vec::from_iter(members.near_proposers());
        // Where turns come without warning, any idle link may be in the next proposer's sample.
        let is_at_peak = (self.egress.uptime(now) < SETTLING_TIME || overlay.has_sample(now))
            && members.turn(now, epoch.first_slot(), |_| false) != Turn::Unknown;
        if !is_at_peak && members.me().is_none_or(|me| !proposers.contains(&me)) {
            return;
        }
        let spare = links.linked().iter().copied().filter(|&peer| {
            !(self.overlays.is_chosen(peer, epoch)
                || self.overlays.is_subscriber(peer)
                || self.egress.is_in_use(now, peer)
                || members.is_hidden(peer)
                || proposers.contains(&peer))
        });
        let (mut newcomers, idle): (Vec<_>, Vec<_>) =
            spare.partition(|&peer| links.is_needed(now, peer));
        // Once a block is out, a newcomer may have no other way to get it.
        newcomers.retain(|&peer| !links.has_dialled(peer) && !self.egress.is_capped());
        let candidates = if idle.is_empty() { newcomers } else { idle };
        if let Some(&peer) = candidates.choose(&mut self.cx.rng) {
            debug!(?peer, "a link is displaced");
            self.peers.links.close(&mut self.cx, peer);
        }
    }
}
