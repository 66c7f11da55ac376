//! Which links are asked about the validators that this node cannot hear, and what counts of their answers.

use super::Agreement;
use super::pledges::richest_hidden;
use crate::cx::Cx;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::{PeerId, Validator};

impl Agreement {
    /// Challenges the links that may know of validators which differ, and puts one link's challenge of each kind.
    pub(super) fn tend_challenges(&mut self, cx: &mut Cx, peers: &Peers) {
        let (epoch, me) = (peers.members.current_epoch(), peers.members.me());
        let recent = || peers.links.live().filter(|&it| peers.links.is_recent(it));
        // An address that only this node's set has may lead nowhere.
        let is_out_of_reach = |validator: &Validator| {
            let unheard = |it: &PeerId| Some(*it) != me && !self.heard.contains_key(it);
            let peer = epoch.find(&validator.key).filter(unheard);
            peer.is_some_and(|it| validator.address.is_none() || peers.links.seems_down(it))
        };
        let is_of_use = self.status.differing + self.status.other_settings + self.alarmed.len() > 0
            && epoch.roster().validators().iter().any(is_out_of_reach);
        let links = || recent().take_while(|_| is_of_use);
        let on_sets = Vec::from_iter(links().filter(|&it| self.stands(it)));
        let on_settings = Vec::from_iter(links().filter(|&it| self.is_unsuited(it)));
        self.is_stale |= self.challenges.tend(cx, &on_sets, epoch.first_slot());
        self.is_stale |= self.settings_challenges.tend(cx, &on_settings, 0);

        let words = |peer, asker| self.heard.get(&peer).zip(self.heard.get(&asker));
        self.challenges.put_one(cx, |asker| {
            let lacks = |&it: &PeerId| words(it, asker).is_some_and(|(its, of)| its.lacks_set(of));
            richest_hidden(&Vec::from_iter(recent().filter(lacks)), peers)
        });
        // Settings change one node at a time, so those that still have the asker's must be heard too.
        self.settings_challenges.put_one(cx, |asker| {
            richest_hidden(&Vec::from_iter(recent().filter(|&it| it != asker)), peers)
        });
    }

    /// Whether what a link has brought of others' sets counts.
    fn stands(&self, link: PeerId) -> bool {
        self.differs(link) == Some(true) || self.alarmed.contains(&link)
    }

    /// And of their settings.
    fn is_unsuited(&self, link: PeerId) -> bool {
        self.heard.get(&link).is_some_and(|its| !self.suits(its))
    }

    /// Those that go by another set, and have said so only through others.
    pub(super) fn unheard_against(&self, members: &Membership) -> impl Iterator<Item = PeerId> {
        let (epoch, stands) = (members.current_epoch(), |link| self.stands(link));
        let own = (epoch.first_slot(), epoch.fingerprint());
        let mut signers = self.pledges.against(stands, members);
        let words = self.challenges.words(stands, own.0).into_iter();
        signers.extend(words.filter(|&(_, set)| set != own).map(|(signer, _)| signer));
        signers.into_iter().filter(|signer| !self.heard.contains_key(signer))
    }

    /// Those that have named their settings only through others, and whether this node's suit each.
    pub(super) fn unheard_settings(&self) -> impl Iterator<Item = (PeerId, bool)> {
        let words = self.settings_challenges.words(|link| self.is_unsuited(link), 0).into_iter();
        let unheard = words.filter(|(signer, _)| !self.heard.contains_key(signer));
        unheard.map(|(signer, (limit, print))| (signer, self.suits_settings(Some(limit), print)))
    }
}
