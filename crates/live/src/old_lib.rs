//! Swell's protocol, as a state machine with no sockets, no clock and no ambient randomness.
//!
//! A driver (the node, or the simulator) feeds a [`Swarm`] with [`Input`]s, and polls it for
//! [`Packet`](wire::Packet)s to send and [`Output`]s to act on. [`Engine`] is that contract.
//!
//! The swarm only routes. The work is done by parts, each of which owns its state, reads others
//! through shared references, and changes them only by raising a `Signal`.
//!
//! | part | what it owns |
//! |---|---|
//! | `transfers` | the chunks in memory: seeding, checking, relaying and fetching. Start here to follow one |
//! | `egress` | the one scheduler: what is sent next, and which account pays for it |
//! | `catalog` | checked headers and their verdicts, and keeping that list complete |
//! | `custody` | what is on disk |
//! | `ahead` | this node's own items, until the network has confirmed them |
//! | `dispersal` | receipts and certificates |
//! | `recovery`, `holders` | the blocks that did not come by themselves, and who has them |
//! | `overlay` | contacts and subscriptions |
//! | `links` | connections: acknowledgements, loss, ordered messages, dials |
//! | `capacity` | what the uplink and the downlink carry, and the grants |
//! | `scores` | the one record of how peers have behaved |
//! | `agreement` | peers' word on which validator set they go by |
//! | `membership` | the epochs and the current slot |
//! | `serving` | the links of followers, and what each is still to be sent |
//!
//! A node outside the roster runs another engine, the [`Follower`].
//!
//! [`explain`] only watches them, and keeps a record of each block for the operator.
//!
//! They are built on plain values: `network` (keys, rosters, schedules and lanes), `header` and
//! `receipt` (the two signed statements), and [`wire`] (the bytes of a packet).

mod agreement;
mod ahead;
mod blob;
mod bucket;
mod capacity;
mod catalog;
mod config;
mod counters;
mod custody;
mod cx;
mod dispersal;
mod egress;
mod engine;
pub mod explain;
#[cfg(test)]
mod fixture;
mod follower;
mod header;
mod holders;
mod ledbat;
mod links;
mod membership;
mod network;
mod overlay;
mod peers;
mod rates;
mod receipt;
mod recovery;
mod scores;
mod serving;
mod set;
mod shares;
mod signal;
mod status;
mod swarm;
mod time;
mod transfers;
mod tunable;
mod tuning;
pub mod wire;

pub use blob::{AHEAD_SLOTS, BlobHeader, Content, MAX_ITEM_BLOBS, Recipe};
pub use catalog::{Aside, REMEMBERED_ROOTS, Span, spans_from_bytes, spans_to_bytes};
pub use config::{Config, RETAINED_SLOTS};
pub use counters::{Counters, Dropped, Incident, Offence, Purpose, Tally};
pub use engine::{
    Absence, Age, AheadError, Answer, DiskError, Engine, Event, Input, Output, ProposerError,
    PublishError, Supplying, Timing, ToSave,
};
pub use follower::Follower;
pub use header::{BlockId, ChainId, Header, Slot};
pub use membership::Calendar;
pub use network::{
    BYTES_PER_MBIT, Epoch, Lanes, Listed, PeerId, PublicKey, Roster, RosterError, Schedule,
    SecretKey, Signature, StakeWeighted, Told, Validator,
};
pub use rates::{Confidence, LinkRates};
pub use receipt::{BadCertificate, Certificate, Receipt};
pub use serving::FollowerId;
pub use set::IndexSet;
pub use status::{AheadStatus, BlockState, BlockStatus, LaneStatus, PeerStatus, Status};
pub use status::{CustodyStatus, NextEpoch, RosterStatus, UpstreamStatus};
pub use swarm::Swarm;
pub use time::Time;
pub use tuning::{Tuning, TuningError};
