//! Who may speak, and where each validator stands in the swarm.

mod address;
mod bls;
mod entry;
mod epoch;
mod key_text;
mod keys;
mod lanes;
mod roster;
mod schedule;
mod scope;
mod signature_cache;

pub use address::{BadAddress, check_address};
pub(crate) use bls::ProvenKey;
pub use bls::{BlsKey, BlsSecret, BlsSignature};
pub use entry::{Entries, Entry};
pub use epoch::{Epoch, FollowerId, PeerId};
pub use key_text::{BadKey, decode_key};
pub use keys::{PublicKey, SecretKey, Signature, SignatureWork};
pub use lanes::Lanes;
pub use lanes::Seat;
pub use roster::{BYTES_PER_MBIT, BadEntry, Roster, RosterError, Validator};
pub use schedule::{Consecutive, Listed, ProposersPerSlot, Schedule, StakeWeighted, Told};
pub use scope::{DialPolicy, Scope};
pub use signature_cache::SignatureCache;

#[cfg(test)]
mod tests;
