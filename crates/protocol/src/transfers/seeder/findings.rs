//! What one transfer has shown of the entries, for the later transfers of its slot.
//!
//! Items that go ahead meet the liars while there is time to spare. The blobs after them, the recipe
//! and the block then begin where those left off. Lane-mates' word still lasts for one slot only.

use super::Seeder;
use crate::overlay::Contacts;
use crate::{IndexSet, PeerId};

#[derive(Clone, Default)]
pub(in crate::transfers) struct Findings {
    accused: IndexSet,
    vouched: IndexSet,
    lanes_with_liars: IndexSet,
    ignores_claims: bool,
}

impl Findings {
    pub(super) fn is_accused(&self, peer: PeerId) -> bool {
        self.accused.contains(peer.0)
    }

    pub(super) fn is_vouched(&self, peer: PeerId) -> bool {
        self.vouched.contains(peer.0)
    }
}

impl Seeder {
    pub fn begin_from(&mut self, findings: &Findings) {
        self.earlier = findings.clone();
        self.ignores_claims |= findings.ignores_claims;
        for (at, lane) in self.lanes.iter_mut().enumerate() {
            lane.has_liar |= findings.lanes_with_liars.contains(at as u32);
        }
    }

    /// Adds what it now knows of a lane. The latest word on an entry stands.
    pub fn report(&self, lane: usize, contacts: &Contacts, findings: &mut Findings) {
        for peer in contacts.of_lane(lane) {
            if self.entries.is_accused(peer) {
                findings.accused.insert(peer.0);
                findings.vouched.remove(peer.0);
            } else if self.entries.is_vouched(peer) {
                findings.vouched.insert(peer.0);
                findings.accused.remove(peer.0);
            }
        }
        if self.lanes[lane].has_liar {
            findings.lanes_with_liars.insert(lane as u32);
        }
        findings.ignores_claims |= self.ignores_claims;
    }
}
