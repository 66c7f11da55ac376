//! Whom to send on an [errand](super::errands), for a root that none of this node's links has.
//!
//! A validator with no address cannot be dialled, but it links to the core of its lane, or from outside the set
//! to that of the first lane. So one link is chosen in each lane that has such a stranger. Where all link to all,
//! one is enough. A node whose upload is capped can hardly dial, so for it every stranger is such a one.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::SliceRandom;
use swell_codec::Root;

use super::errands::Reach;
use crate::cx::Cx;
use crate::signal::Signal;
use crate::transfers::Env;
use crate::{IndexSet, PeerId};

/// The link to a carrier is kept for this long, in which it can find a holder.
const LINGER: Duration = Duration::from_secs(3);

/// The lanes that have validators within this `reach` to which this node has no link.
pub(super) fn lanes_to_cover(reach: Reach, env: &Env) -> BTreeSet<usize> {
    let (members, links) = (&env.peers.members, &env.peers.links);
    let current = members.current_epoch();
    let is_full_mesh = env.overlays.of(current).contacts().is_full_mesh();
    let all = members.epochs().iter().flat_map(|epoch| {
        (0..epoch.lanes().count()).flat_map(|lane| epoch.lanes().members(lane)).copied()
    });
    let is_sought = |peer| members.is_hidden(peer) || reach == Reach::Lane;
    let strangers =
        all.filter(|&it| Some(it) != members.me() && !links.is_live(it) && is_sought(it));
    let lane_of = |peer| current.lanes().lane_of(peer).filter(|_| !is_full_mesh).unwrap_or(0);
    strangers.map(lane_of).collect()
}

/// Sends one link of each of these lanes on an errand, or any link if the lane has none. Those that have been
/// `tried` come last, and contacts first, since anybody can dial in.
pub(super) fn send(
    cx: &mut Cx,
    (root, reach): (Root, Reach),
    lanes: &BTreeSet<usize>,
    tried: &mut IndexSet,
    env: &Env,
) {
    if lanes.is_empty() {
        return;
    }
    let (members, links) = (&env.peers.members, &env.peers.links);
    let epoch = members.current_epoch();
    let contacts = env.overlays.of(epoch).contacts();
    let can_carry = |&peer: &PeerId| epoch.validator(peer).is_some() && !members.is_hidden(peer);
    let mut free = Vec::from_iter(links.live().filter(can_carry));
    free.shuffle(&mut cx.rng);
    for &lane in lanes {
        let is_in_lane =
            |peer| contacts.is_full_mesh() || epoch.lanes().lane_of(peer) == Some(lane);
        let rank = |&(_, &peer): &(usize, &PeerId)| {
            let is_outer = !contacts.is_full_mesh() && !contacts.is_core(peer);
            (!is_in_lane(peer), tried.contains(peer.0), is_outer, !contacts.contains(peer))
        };
        let Some((position, &carrier)) = free.iter().enumerate().min_by_key(rank) else { return };
        if !tried.insert(carrier.0) {
            free.iter().filter(|&&it| is_in_lane(it)).for_each(|it| _ = tried.remove(it.0));
            tried.insert(carrier.0);
        }
        free.swap_remove(position);
        cx.raise(Signal::Keep(carrier, LINGER));
        cx.send(carrier, reach.message(root));
    }
}
