//! A drain: a validator has peers take its blocks over, so that its disk may be wiped.
//!
//! The node that drains is the *drainer*, and a peer that signs for its blocks is a *confirmer*.
//!
//! | type | job |
//! |---|---|
//! | [`Handover`] | this node's own drain: its [`Debts`], its offers, and when the disk may be wiped |
//! | [`Takeovers`] | the blocks that drainers offer to this node |
//! | [`Challenges`] | whether a drainer has a block that it keeps offering |
//! | [`Forwarder`] | passes on the messages of a drain between validators that cannot link |

mod challenges;
mod debts;
mod handover;
mod offers;
mod relayed;
mod takeover;

pub use self::challenges::answer_challenger;
pub use self::debts::Nonce;
pub use self::handover::Handover;
pub use self::relayed::Forwarder;
pub use self::takeover::Takeovers;
