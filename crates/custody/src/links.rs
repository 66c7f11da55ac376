//! Questions about the live path's snapshot of links.

use swell_types::quorum::{self, Weight};
use swell_types::seam::{Link, Links, Report};
use swell_types::{Epoch, FollowerId, PeerId};

use crate::cx::Env;

/// A link with this many messages waiting is sent no further question.
const MAX_BACKLOG: usize = 32;
/// A link with this many is not sent the ledger's messages either.
const CLOGGED_BACKLOG: usize = 64;

pub fn is_follower(peer: PeerId) -> bool {
    FollowerId::of(peer).is_some()
}

/// True if the peer answers, and few messages wait for it.
pub fn has_room(link: &Link) -> bool {
    link.is_live && link.backlog < MAX_BACKLOG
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

impl<'a> Env<'a> {
    pub fn link(&self, peer: PeerId) -> Option<&'a Link> {
        position(self.links, peer).ok().map(|at| &self.links.all[at])
    }

    pub fn is_live(&self, peer: PeerId) -> bool {
        self.link(peer).is_some_and(|link| link.is_live)
    }

    pub fn is_clogged(&self, peer: PeerId) -> bool {
        self.link(peer).is_some_and(|link| link.backlog >= CLOGGED_BACKLOG)
    }

    /// The live links that this node may ask: to validators, or at a follower to its upstreams.
    pub fn sources(&self) -> impl Iterator<Item = &'a Link> + Clone + use<'a> {
        self.links.all.iter().filter(|link| link.is_live && !is_follower(link.peer))
    }

    /// The peers of the [`sources`](Self::sources).
    pub fn live_peers(&self) -> impl Iterator<Item = PeerId> + Clone + use<'a> {
        self.sources().map(|link| link.peer)
    }

    /// The [`live_peers`](Self::live_peers) that did not choose this node themselves.
    pub fn contacts(&self) -> impl Iterator<Item = PeerId> + Clone + use<'a> {
        self.sources().filter(|link| link.is_contact).map(|link| link.peer)
    }

    /// The share of the contacts that pass a test.
    pub fn share_of_contacts(&self, test: impl Fn(&PeerId) -> bool) -> Weight {
        Weight::by_count(self.contacts().filter(test).count(), self.contacts().count())
    }

    /// True if these peers and this node hold two thirds of the epoch's stake.
    pub fn complete_quorum(&self, epoch: &Epoch, peers: impl Iterator<Item = PeerId>) -> bool {
        Weight::of(epoch, peers.chain(self.members.me())).is_quorum()
    }

    /// The links that are likely to be linked to `target`. In a large set, only its lane is.
    pub fn relays_to(&self, target: PeerId) -> Vec<&'a Link> {
        let can_relay = |link: &&Link| {
            has_room(link)
                && !self.members.is_hidden(link.peer)
                && self.members.current_epoch().validator(link.peer).is_some()
                && self.neighbourhood(link.peer) == self.neighbourhood(target)
        };
        self.sources().filter(can_relay).collect()
    }

    /// A number that validators share if they keep links to each other. A validator outside a large set
    /// links to the first lane.
    pub fn neighbourhood(&self, peer: PeerId) -> usize {
        let epoch = self.members.current_epoch();
        epoch.lanes().lane_of(peer).filter(|_| quorum::is_large(epoch)).unwrap_or(0)
    }
}
