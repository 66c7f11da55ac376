//! Which followers hear of each other.
//!
//! A node names only those that it has a link to now, and each only at the address at which that one has proved its key.
//! So a follower cannot have a crowd sent to another's address. It is named as a relay only after it has said that a
//! dial back came through. A NAT would pass a dial from the node that it has just dialled, so another child makes that.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};

use super::child::Child;
use super::seats::Seats;
use crate::cx::Cx;
use crate::wire::List;
use crate::wire::relay::{MAX_REFERRALS, Referral, Relay, Role, Stripes};
use crate::{Dropped, FollowerId, Time};

/// A child gets referrals no more often than this. Each answer is a full packet.
const REFERRAL_GAP: Duration = Duration::from_millis(400);
/// A child can have a dial made to its address no more often than this.
const DIAL_BACK_GAP: Duration = Duration::from_millis(800);
/// A leaf is so many times as likely as a relay to be asked for that dial. Followers dial relays, and a dial from a node
/// that they have dialled shows them nothing.
const LEAF_WEIGHT: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Favour {
    Referrals,
    DialBack,
}

/// When each child may next ask for each favour.
#[derive(Default)]
pub(super) struct Introductions(BTreeMap<(FollowerId, Favour), Time>);

impl Introductions {
    pub fn forget(&mut self, id: FollowerId) {
        self.0.retain(|&(of, _), _| of != id);
    }

    fn allow(&mut self, cx: &mut Cx, asked: (FollowerId, Favour), gap: Duration) -> Option<()> {
        let next_at = self.0.entry(asked).or_default();
        if cx.now < *next_at {
            cx.count_drop(Dropped::Request);
            return None;
        }
        *next_at = cx.now + gap;
        Some(())
    }

    /// A sample of the relays among the children and of this node's own `sources`, those of the `wanted` stripes first.
    pub fn refer(
        &mut self,
        cx: &mut Cx,
        (asker, wanted): (FollowerId, Stripes),
        (seats, children): (&Seats, &[Child]),
        sources: impl Iterator<Item = Referral>,
    ) -> Option<Relay> {
        seats.claim(asker)?;
        self.allow(cx, (asker, Favour::Referrals), REFERRAL_GAP)?;
        let path = &seats.supply.path;
        let relays = children.iter().filter(|child| child.id != asker).filter_map(|child| {
            let (claim, link) = (seats.claim(child.id)?, &child.session.link);
            let (Role::Relay { stripe }, newcomer) = (claim.subscription.role, claim.newcomer?)
            else {
                return None;
            };
            let rtt_ms = link.rtt().filter(|_| link.silent_since().is_none())?.as_millis() as u16;
            Some(Referral {
                key: newcomer.key,
                address: Some(newcomer.address),
                stripes: Stripes::only(stripe),
                delay_ms: path.delay_ms.saturating_add(path.queue_ms).saturating_add(rtt_ms / 2),
                rtt_ms,
            })
        });
        let mut referrals = Vec::from_iter(sources.chain(relays));
        referrals.shuffle(&mut cx.rng);
        referrals.sort_by_key(|it| (it.stripes & wanted).is_empty());
        referrals.truncate(MAX_REFERRALS);
        (!referrals.is_empty()).then_some(Relay::Referrals { referrals: List(referrals) })
    }

    /// Another child, and the message that has it dial the `asker`.
    pub fn dial_back(
        &mut self,
        cx: &mut Cx,
        asker: FollowerId,
        seats: &Seats,
    ) -> Option<(FollowerId, Relay)> {
        let newcomer = seats.claim(asker)?.newcomer?;
        self.allow(cx, (asker, Favour::DialBack), DIAL_BACK_GAP)?;
        let others = seats.claims().filter(|&(id, it)| id != asker && it.newcomer.is_some());
        let others = Vec::from_iter(others);
        let weight = |role| if role == Role::Leaf { LEAF_WEIGHT } else { 1 };
        let &(helper, _) =
            others.choose_weighted(&mut cx.rng, |it| weight(it.1.subscription.role)).ok()?;
        Some((helper, Relay::DialBack { key: newcomer.key, address: newcomer.address }))
    }
}
