//! Swell's protocol, as a state machine with no sockets, no clock and no ambient randomness.
//!
//! A driver (the node, or the simulator) feeds a [`Swarm`] with [`Input`]s, and polls it for
//! [`Packet`]s to send and [`Output`]s to act on. [`Engine`] is that contract.
//!
//! | module | what it decides |
//! |---|---|
//! | `network` | who may speak: keys, the roster, the schedule, and how validators are dealt into lanes |
//! | `header`, `receipt` | the two signed statements: "this is my block" and "I keep these chunks" |
//! | [`wire`] | the bytes of a packet |
//! | `link` | one peer: acknowledgements, loss, ordered control messages, liveness |
//! | `pace` | how fast this node sends, and how fast it lets others send to it |
//! | `swarm` | where each chunk goes; start here to follow a block |

mod config;
mod counters;
mod engine;
mod header;
mod link;
mod network;
mod pace;
mod receipt;
mod set;
mod status;
mod swarm;
mod time;
pub mod wire;

pub use config::{Config, RETAINED_SLOTS};
pub use counters::{Counters, Dropped, Incident, Offence, Purpose, Tally};
pub use engine::{Answer, DiskError, Engine, Event, Input, Output, PublishError, Timing, ToSave};
pub use header::{BlockId, ChainId, Header, Slot};
pub use network::{
    BYTES_PER_MBIT, Epoch, Lanes, Listed, PeerId, PublicKey, Roster, RosterError, Schedule,
    SecretKey, Signature, StakeWeighted, Validator,
};
pub use receipt::{BadCertificate, Certificate, Receipt};
pub use set::IndexSet;
pub use status::{BlockState, BlockStatus, LaneStatus, PeerStatus, Status};
pub use swarm::Swarm;
pub use time::Time;
