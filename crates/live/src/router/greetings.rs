//! The features of each link, be it to a validator, an upstream or a follower.
//!
//! Each end's first message is its [`Hello`]. Messages are delivered in order, so a link's features are known before
//! any other message from that peer is handled. Until then the link has none.

use std::time::Duration;

use tracing::warn;

use super::Live;
use crate::links::Link;
use crate::wire::{Feature, Features, Hello, Message, Packet};
use crate::{Dropped, FollowerId, PeerId};

/// A peer that lacks a required feature comes back every few seconds, so the log says so only this often.
const WARNING_GAP: Duration = Duration::from_secs(10);

impl Live {
    /// True if both ends of the link to this peer have offered the feature.
    pub fn has_feature(&self, peer: PeerId, feature: Feature) -> bool {
        self.link_to(peer).is_some_and(|link| self.features_of(link).has(feature))
    }

    pub(super) fn features_of(&self, link: &Link) -> Features {
        link.peer_hello().map(|theirs| self.config.hello.agreed_with(theirs)).unwrap_or_default()
    }

    fn link_to(&self, peer: PeerId) -> Option<&Link> {
        match FollowerId::of(peer) {
            Some(_) => self.serving.links().find_map(|(it, link)| (it == peer).then_some(link)),
            None if self.is_follower() => self.follower.upstreams.get(peer.index())?.link(),
            None => self.peers.links.get(peer),
        }
    }

    pub(super) fn all_links(&self) -> impl Iterator<Item = (PeerId, &Link)> {
        let links = &self.peers.links;
        let validators = links.linked().iter().filter_map(|&peer| Some((peer, links.get(peer)?)));
        let upstreams = self.follower.upstreams.iter().filter_map(|it| Some((it.peer, it.link()?)));
        validators.chain(upstreams).chain(self.serving.links())
    }

    /// The first message for a link that has just come up.
    pub(super) fn hello(&self) -> Message {
        Message::Hello(Box::new(self.config.hello.clone()))
    }

    /// Counts what a packet has that only a later release knows. Its link acknowledges that, and passes none of it on.
    pub(super) fn count_unknown(&mut self, packet: &Packet) {
        let unknown = packet.messages.iter().filter(|(_, it)| matches!(it, Message::Unknown(_)));
        self.cx.counters.dropped.add(Dropped::UnknownMessage, unknown.count());
        self.cx.counters.dropped.add(Dropped::UnknownSection, packet.sections.len());
    }

    /// Closes the links on which one end requires a feature that the other lacks. Housekeeping does this, and waits
    /// until the peer has acknowledged something, so that the peer too can tell its operator why.
    pub(super) fn close_incompatible(&mut self) {
        let own = &self.config.hello;
        let unmet = |(peer, link): (PeerId, &Link)| {
            let theirs: &Hello = link.peer_hello().filter(|_| link.rtt().is_some())?;
            let (they_lack, we_lack) = (own.unmet_by(theirs), theirs.unmet_by(own));
            let is_unmet = !they_lack.is_empty() || !we_lack.is_empty();
            is_unmet.then(|| (peer, theirs.build.clone(), they_lack, we_lack))
        };
        for (peer, build, they_lack, we_lack) in Vec::from_iter(self.all_links().filter_map(unmet))
        {
            self.cx.count_drop(Dropped::MissingFeature);
            if self.cx.now >= self.warn_of_features_at {
                self.warn_of_features_at = self.cx.now + WARNING_GAP;
                warn!(
                    build = build.as_str(),
                    peer_lacks = ?they_lack.names(),
                    this_node_lacks = ?we_lack.names(),
                    "closed a link that lacks a required feature; compare `swell --version`, and upgrade the older node"
                );
            }
            match FollowerId::of(peer) {
                Some(id) => self.close_follower(id),
                None if self.is_follower() => self.close_upstream(peer),
                None => self.peers.links.refuse(&mut self.cx, peer),
            }
        }
    }
}
