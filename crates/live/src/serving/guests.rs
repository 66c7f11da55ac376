//! Guests: other validators' followers, to which this node sends those validators' own blocks.
//!
//! A proposer's credit cannot pay for its followers as well. So it asks another validator, a *deputy*, to admit each
//! follower that has no other upstream. The deputy sends that guest only the live blocks of its *sponsor*.

use crate::cx::Cx;
use crate::{FollowerId, Output, PeerId, PublicKey, Time};

/// The most guests of one sponsor, and of all. A sponsor's guests cost uplink only in its own slots.
const MAX_OF_SPONSOR: usize = 8;
const MAX_GUESTS: usize = 64;
/// Guests have the ids from this one on. A driver gives its own followers lower ones.
const FIRST_ID: u16 = 1 << 15;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Guest {
    pub id: FollowerId,
    pub key: PublicKey,
    pub sponsor: PeerId,
}

/// The guests that this node has admitted as a deputy.
#[derive(Default)]
pub(crate) struct Guests(Vec<Guest>);

pub(crate) fn is_guest(id: FollowerId) -> bool {
    id.0 >= FIRST_ID
}

impl Guests {
    pub fn sponsor_of(&self, id: FollowerId) -> Option<PeerId> {
        self.0.iter().find(|guest| guest.id == id).map(|guest| guest.sponsor)
    }

    /// Lets a key in, and returns false if it is in already or there is no room.
    pub fn admit(&mut self, cx: &mut Cx, sponsor: PeerId, key: PublicKey) -> bool {
        let has_room = self.0.iter().filter(|it| it.sponsor == sponsor).count() < MAX_OF_SPONSOR
            && self.0.iter().all(|guest| guest.key != key);
        let mut ids = (FIRST_ID..).take(MAX_GUESTS).map(FollowerId);
        let Some(id) = ids.find(|&id| has_room && self.sponsor_of(id).is_none()) else {
            return false;
        };
        self.0.push(Guest { id, key, sponsor });
        cx.output(Output::Assign(id.connection(), Some((key, None))));
        true
    }

    /// Closes the connections of the guests that pass a test, and returns their ids.
    pub fn dismiss(&mut self, cx: &mut Cx, is_gone: impl Fn(&Guest) -> bool) -> Vec<FollowerId> {
        let ids = Vec::from_iter(self.0.extract_if(.., |guest| is_gone(guest)).map(|it| it.id));
        for id in &ids {
            cx.output(Output::Close(id.connection()));
            cx.output(Output::Assign(id.connection(), None));
        }
        ids
    }
}

/// A follower of this node's, and the validator that has been asked to be its deputy.
#[derive(Clone, Copy)]
pub(crate) struct Sponsored {
    pub follower: FollowerId,
    pub guest: PublicKey,
    pub deputy: PeerId,
    pub asked_at: Time,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn each_sponsor_and_all_together_have_room_for_only_so_many_guests() {
        let (mut world, mut guests) = (World::new(4), Guests::default());
        let mut admitted = |guests: &mut Guests, sponsor: u8| {
            let keys = (0..20).map(|nth| PublicKey([20 * sponsor + nth; 32]));
            keys.filter(|&key| guests.admit(&mut world.cx, PeerId(sponsor.into()), key)).count()
        };
        let counts = Vec::from_iter((0..10).map(|sponsor| admitted(&mut guests, sponsor)));
        assert_eq!((counts[0], counts.iter().sum()), (MAX_OF_SPONSOR, MAX_GUESTS));
        guests.dismiss(&mut World::new(4).cx, |guest| guest.sponsor == PeerId(3));
        assert_eq!(admitted(&mut guests, 9), MAX_OF_SPONSOR);
    }
}
