//! Who may speak, and where each validator stands in the swarm.

mod epoch;
mod keys;
mod lanes;
mod roster;
mod schedule;

pub use epoch::{Epoch, FollowerId, PeerId};
pub use keys::{PublicKey, SecretKey, Signature};
pub use lanes::Lanes;
pub use lanes::Seat;
pub use roster::{BYTES_PER_MBIT, Roster, RosterError, Validator};
pub use schedule::{Listed, Schedule, StakeWeighted, Told};

#[cfg(test)]
mod tests;
