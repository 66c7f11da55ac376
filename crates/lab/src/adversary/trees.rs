//! What the behaviours do to the messages of the followers' trees.

use rand::Rng;
use swell_protocol::PublicKey;
use swell_protocol::wire::bulletins::{Body, Bulletins};
use swell_protocol::wire::relay::{Relay, Role, Share, Small, Stripes};

use crate::plan::Behaviour;

/// Changes a message that the swarm is sending to a victim.
pub(super) fn edit(behaviour: Behaviour, message: &mut Relay, rng: &mut impl Rng) {
    match (behaviour, message) {
        // It is the best source that there can be, and grants every seat that it could serve.
        (Behaviour::FalseHoldings, Relay::Offer { offer }) => {
            (offer.path.delay_ms, offer.path.queue_ms, offer.seat_us) = (0, 0, 0);
            (offer.seats, offer.taken, offer.taken_by_relays) = (u8::MAX, 0, 0);
            offer.granted = offer.stripes;
        }
        (Behaviour::FalseHoldings, Relay::Pushing { stripes, count, .. }) => {
            (*stripes, *count) = (Stripes::ALL, u32::from(u16::MAX));
        }
        (Behaviour::FalseReplies, Relay::Referrals { referrals }) => {
            for referral in &mut referrals.0 {
                (referral.key, referral.delay_ms) = (PublicKey(rng.random()), 0);
            }
        }
        // It takes a relay's seats, and every block without any.
        (Behaviour::Subscribe, Relay::Subscribe { subscription }) => {
            let stripe = subscription.seated.stripes().iter().next().unwrap_or(0);
            subscription.seated = Share { part: Stripes::ALL, whole: Stripes::only(stripe) };
            subscription.unseated = Share { part: Stripes::NONE, whole: Stripes::ALL };
            (subscription.role, subscription.limit) = (Role::Relay { stripe }, u8::MAX);
            (subscription.wants_headers, subscription.small) = (true, Small::Whole);
        }
        _ => {}
    }
}

/// A relay cannot sign for the author, so each change is a forgery.
pub(super) fn edit_bulletins(behaviour: Behaviour, message: &mut Bulletins, rng: &mut impl Rng) {
    let Bulletins::Next { bulletin } = message else { return };
    match (behaviour, &mut bulletin.body) {
        (Behaviour::FalseLists, Body::Page { changes, .. }) => changes.0.retain(|_| rng.random()),
        (Behaviour::FalseLists, Body::Head { head }) => head.next = head.first,
        (Behaviour::FalseSlots, Body::Head { head }) => head.summary.slot = rng.random(),
        (Behaviour::Withhold, _) => bulletin.author = PublicKey([0; 32]),
        _ => {}
    }
}
