//! The messages with which a validator has another, its *deputy*, send its own blocks to one of its followers.

use super::{Message, wire_enum};
use crate::PublicKey;

wire_enum! {
    /// One step in finding a deputy. At the deputy, the follower is a *guest*.
    pub enum Deputy {
        /// From a follower: I have no other source of your blocks. Find a deputy for my key, in place of any earlier one.
        0 => Wanted { guest: PublicKey },
        /// From a validator: let this key connect as a follower, and send it my live blocks.
        1 => Admit { guest: PublicKey },
        /// The answer to `Admit`, if there is room.
        2 => Admitted { guest: PublicKey },
        /// To a follower: this validator expects you.
        3 => Found { deputy: PublicKey },
        /// Takes back an `Admit`.
        4 => Dismiss { guest: PublicKey },
    }
}

impl From<Deputy> for Message {
    fn from(message: Deputy) -> Self {
        Self::Deputy(Box::new(message))
    }
}
