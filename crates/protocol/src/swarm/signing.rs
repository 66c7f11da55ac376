//! What a driver asks about the right to sign.

use swell_types::{Hindrance, SigningRole};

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

    /// True if this process should take or renew its shared guard's lease: it hears its peers, or has none.
    pub fn wants_lease(&self) -> bool {
        self.signer.wants_lease(self.now, self.live.members())
    }
}
