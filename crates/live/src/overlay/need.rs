//! Which of the overlay's dials must pass the [gate](Links::pass_gate) of the budget for repair.

use super::Contacts;
use crate::PeerId;
use crate::cx::Cx;
use crate::links::Links;
use crate::repair::Repair;

/// How much this node needs one more contact in a lane.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// It fills an empty place in the sample, or the lane has no other contact. There are only so many such dials.
    Essential,
    /// It replaces a contact that seems to have failed, or may be a better one.
    Optional,
}

impl Need {
    /// The need for a contact that takes no empty place.
    pub fn in_lane(lane: usize, contacts: &Contacts, links: &Links) -> Self {
        match contacts.of_lane(lane).any(|it| links.is_live(it) || links.is_dialling(it)) {
            true => Self::Optional,
            false => Self::Essential,
        }
    }

    /// True if a dial would pass the gate now.
    pub fn is_affordable(self, cx: &Cx) -> bool {
        self == Self::Essential || cx.repair.allows(cx.now, Repair::Dial)
    }

    /// Pays for a dial, and says whether it may go.
    pub fn pass(self, cx: &mut Cx, peer: PeerId, links: &Links) -> bool {
        self == Self::Essential || links.pass_gate(cx, peer, Repair::Dial)
    }
}
