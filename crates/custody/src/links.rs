//! Questions about the live path's snapshot of links.

use rand::seq::IteratorRandom;
use swell_types::seam::{Link, Links, Report};
use swell_types::{FollowerId, Membership, PeerId, quorum};

use crate::cx::Cx;

/// A link with this many messages waiting is sent no further question.
const MAX_BACKLOG: usize = 32;

pub fn is_follower(peer: PeerId) -> bool {
    FollowerId::of(peer).is_some()
}

/// True if the peer answers, and few messages wait for it.
pub fn has_room(link: &Link) -> bool {
    link.is_live && link.backlog < MAX_BACKLOG
}

pub fn find(links: &Links, peer: PeerId) -> Option<&Link> {
    position(links, peer).ok().map(|at| &links.all[at])
}

pub fn is_live(links: &Links, peer: PeerId) -> bool {
    find(links, peer).is_some_and(|link| link.is_live)
}

/// The live links that this node may ask: to validators, or at a follower to its upstreams.
pub fn sources(links: &Links) -> impl Iterator<Item = &Link> + Clone {
    links.all.iter().filter(|link| link.is_live && !is_follower(link.peer))
}

/// Brings the snapshot up to date with a report.
pub fn update(links: &mut Links, report: &Report) {
    match *report {
        Report::Tick(ref snapshot) => links.clone_from(snapshot),
        Report::LinkUp(peer) => {
            let link = Link { peer, is_live: true, is_contact: false, rtt: None, backlog: 0 };
            match position(links, peer) {
                Ok(at) => links.all[at] = link,
                Err(at) => links.all.insert(at, link),
            }
        }
        Report::LinkDown(peer) => links.all.retain(|link| link.peer != peer),
        _ => {}
    }
}

fn position(links: &Links, peer: PeerId) -> Result<usize, usize> {
    links.all.binary_search_by_key(&peer, |link| link.peer)
}

/// A random link that is likely to be linked to `target`.
pub fn relay_to(cx: &mut Cx, target: PeerId) -> Option<PeerId> {
    relays_to(cx.members, cx.links, target).choose(cx.rng).map(|link| link.peer)
}

/// The links that are likely to be linked to `target`. In a large set, only its lane is.
pub fn relays_to<'a>(
    members: &'a Membership,
    links: &'a Links,
    target: PeerId,
) -> impl Iterator<Item = &'a Link> {
    sources(links).filter(move |link| {
        has_room(link)
            && !members.is_hidden(link.peer)
            && members.current_epoch().validator(link.peer).is_some()
            && neighbourhood(members, link.peer) == neighbourhood(members, target)
    })
}

/// A number that validators share if they keep links to each other. A validator outside a large set
/// links to the first lane.
pub fn neighbourhood(members: &Membership, peer: PeerId) -> usize {
    let epoch = members.current_epoch();
    epoch.lanes().lane_of(peer).filter(|_| quorum::is_large(epoch)).unwrap_or(0)
}
