//! Where the messages about deputies go, at a follower's upstream and at the deputy.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Live;
use crate::serving::{Guest, Sponsored, is_guest};
use crate::signal::Signal;
use crate::wire::Deputy;
use crate::{BlockId, Dropped, FollowerId, PeerId, PublicKey};

/// The deputy is the best of so many contacts that are drawn by lot. Of all, a liar's claim of uplink would always win.
const DRAWN: usize = 3;
/// A follower gets no new deputy sooner than this, or it could fill the links between validators with messages.
const ASK_GAP: Duration = Duration::from_secs(1);

impl Live {
    /// A follower wants a deputy. Nothing is tried again unless it asks again.
    pub(super) fn on_deputy_wanted(&mut self, follower: FollowerId, guest: PublicKey) {
        let is_recent =
            |it: &Sponsored| it.follower == follower && self.cx.now - it.asked_at < ASK_GAP;
        if self.serving.sponsored.iter().any(is_recent) {
            return self.cx.count_drop(Dropped::Request);
        }
        let earlier = self.end_referral(follower);
        let (now, epoch, view) =
            (self.cx.now, self.peers.members.current_epoch(), self.peers.for_overlay());
        let contacts = self.overlays.of(epoch).contacts();
        let reachable =
            contacts.all_live(view.links).filter(|&it| view.is_reachable(now, epoch, it));
        let drawn = reachable.choose_multiple(&mut self.cx.rng, DRAWN).into_iter();
        let cost = |&peer: &PeerId| {
            let has_failed = Some(peer) == earlier || view.scores.is_avoided(now, peer);
            let guests = self.serving.sponsored.iter().filter(|it| it.deputy == peer).count();
            (has_failed, guests, contacts.uplink(peer) < contacts.cost().mean_uplink)
        };
        if let Some(deputy) = drawn.min_by_key(cost) {
            self.serving.sponsored.push(Sponsored { follower, guest, deputy, asked_at: now });
            self.cx.send(deputy, Deputy::Admit { guest }.into());
        }
    }

    /// Tells a follower's deputy that it is no longer needed, and returns that deputy.
    pub(super) fn end_referral(&mut self, follower: FollowerId) -> Option<PeerId> {
        let Sponsored { guest, deputy, .. } =
            self.serving.sponsored.extract_if(.., |it| it.follower == follower).next()?;
        self.cx.send(deputy, Deputy::Dismiss { guest }.into());
        Some(deputy)
    }

    /// Takes a validator's message.
    pub(super) fn on_deputy_message(&mut self, peer: PeerId, message: Deputy) {
        match message {
            Deputy::Admit { guest } if self.serving.guests.admit(&mut self.cx, peer, guest) => {
                self.cx.send(peer, Deputy::Admitted { guest }.into())
            }
            Deputy::Dismiss { guest } => self.dismiss(|it| (it.sponsor, it.key) == (peer, guest)),
            Deputy::Admitted { guest } => {
                let referral =
                    self.serving.sponsored.iter().find(|it| (it.deputy, it.guest) == (peer, guest));
                if let Some((referral, deputy)) =
                    referral.copied().zip(self.peers.members.key_of(peer))
                {
                    self.serving.send(referral.follower, Deputy::Found { deputy }.into());
                }
            }
            _ => self.cx.count_drop(Dropped::Request),
        }
    }

    pub(super) fn dismiss(&mut self, is_gone: impl Fn(&Guest) -> bool) {
        for id in self.serving.guests.dismiss(&mut self.cx, is_gone) {
            self.on_follower_gone(id);
        }
    }

    /// False if this follower is a guest, and the block or slice is not its sponsor's.
    pub(super) fn is_for(&self, id: FollowerId, block: BlockId) -> bool {
        let sponsor = || self.peers.members.key_of(self.serving.guests.sponsor_of(id)?);
        !is_guest(id) || sponsor() == Some(block.proposer)
    }

    /// Housekeeping. A guest is admitted for as long as its sponsor's link lasts.
    pub(super) fn keep_deputies(&mut self) {
        for referral in &self.serving.sponsored {
            self.cx.raise(Signal::Keep(referral.deputy, self.peers.links.linger()));
        }
    }
}
