//! What a driver asks about the right to sign.

use swell_types::{Hindrance, SigningRole, Slot};

use super::Swarm;

impl Swarm {
    /// Whether this process signs for its key, or leaves that to another.
    pub fn signing_role(&self) -> SigningRole {
        self.signer.role(self.now)
    }

    /// Why this validator does not sign its turns at present. A follower has no turns, and no hindrance.
    pub fn hindrance(&self) -> Option<Hindrance> {
        self.signer.hindrance(self.now, self.live.members())
    }

    /// The latest slot that this key is known to have signed, by this disk or by peers' evidence.
    pub fn last_signed(&self) -> Option<Slot> {
        self.signer.last_signed(self.live.members())
    }

    /// True while this process stands by for a twin that has the key.
    pub fn hears_holder(&self) -> bool {
        self.signer.hears_holder(self.now)
    }

    /// True while this process stands by for a twin that is no spare.
    pub fn hears_claimant(&self) -> bool {
        self.signer.hears_claimant(self.now)
    }

    /// True while a twin is heard to stand by, and so could take over.
    pub fn hears_spare(&self) -> bool {
        self.signer.hears_spare(self.now)
    }

    /// True while this node's votes count for no other key, since another host of its own key may be voting too.
    pub fn withholds_votes(&self) -> bool {
        self.signer.withholds_votes()
    }

    /// True if this process should take or renew its shared guard's lease: it hears its peers, or has none.
    pub fn wants_lease(&self) -> bool {
        self.signer.wants_lease(self.now, self.live.members())
    }
}
