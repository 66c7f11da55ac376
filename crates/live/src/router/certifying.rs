//! Where the requests for certificates go, and the shares that answer them.

use super::Live;
use crate::certificates::{Certificates, Context, Done};
use crate::cx::Cx;
use crate::wire::{Certify, List, Message};
use crate::{FollowerId, Header, PeerId, Threshold};

impl Live {
    pub(super) fn certifying<T>(
        &mut self,
        step: impl FnOnce(&mut Certificates, &mut Cx, &Context) -> T,
    ) -> T {
        let Self { config, peers, overlays, catalog, follower, .. } = self;
        step(
            &mut self.certificates,
            &mut self.cx,
            &Context { config, peers, overlays, catalog, follower },
        )
    }

    pub(super) fn on_want_certificate(&mut self, header: Header, threshold: Threshold) {
        self.certifying(|it, cx, at| it.on_wish(cx, header, threshold, None, at));
    }

    pub(super) fn on_bls(&mut self, done: Done) {
        self.certifying(|it, cx, at| it.on_done(cx, done, at));
        self.wake();
    }

    /// Takes what a validator, a follower or an upstream says of certificates. Each may say only some things.
    pub(super) fn on_certifying(&mut self, peer: PeerId, message: &Message) {
        let is_from_follower = FollowerId::of(peer).is_some();
        let is_from_validator = !is_from_follower && !self.is_follower();
        self.certifying(|it, cx, at| match message {
            Message::Receipts(block, List(receipts)) if !is_from_follower => {
                it.on_receipts(cx, peer, *block, receipts, at);
            }
            Message::Certify(message) => match **message {
                Certify::WantShare { block, lane } if is_from_validator => {
                    it.on_want(cx, peer, block, lane, at)
                }
                Certify::WantSigners { header, ref positions } if is_from_validator => {
                    it.on_want_signers(cx, peer, header, positions, at)
                }
                Certify::Shares { block, ref aggregate } if !is_from_follower => {
                    it.on_shares(cx, block, (peer, aggregate.clone()), at);
                }
                Certify::WantCertificate { header, threshold } if is_from_follower => {
                    it.on_wish(cx, header, threshold, Some(peer), at);
                }
                _ => {}
            },
            _ => {}
        });
        if matches!(message, Message::Certify(_)) {
            self.wake();
        }
    }
}
