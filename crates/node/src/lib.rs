//! A Swell validator: the protocol, driven over QUIC, with a disk, a coding pool and an API.
//!
//! A chain embeds a node by making a [`Builder`] and keeping the [`Node`] that it starts.
//!
//! ```
//! use std::time::Duration;
//! use swell_node::{Builder, Outcome, Roster, SecretKey, Validator, ValidatorSet, config};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let data_dir = tempfile::tempdir()?;
//! let key = SecretKey::from_bytes(config::random_bytes());
//! let roster = Roster::new(vec![Validator {
//!     key: key.public(),
//!     address: None,
//!     stake: 1,
//!     up_mbps: None,
//!     down_mbps: None,
//!     region: None,
//! }])?;
//! let validators = ValidatorSet::new(0, roster, [7; 32]);
//! let listen = "127.0.0.1:0".parse()?;
//! let node = Builder::new("example", key, validators, listen, data_dir.path()).start()?;
//!
//! node.advance_slot(1).await?;
//! let root = node.publish(1, "a block").await?.root();
//! let outcome = node.get(root, Duration::from_secs(2)).await?;
//! assert_eq!(outcome, Outcome::Available("a block".into()));
//! node.shutdown().await;
//! # Ok(())
//! # }
//! ```
//!
//! | module | its part |
//! |---|---|
//! | `handle`, `validators`, `followers`, `event`, `status`, `shed` | what a chain calls and is told |
//! | `driver` | the network thread, and the workers that code and use the disk |
//! | [`items`] | what is sent ahead, recipes and drafts |
//! | `transport` | authenticated datagrams, over QUIC |
//! | `socket`, `clock` | the world outside, which can be replaced |
//! | [`config`], `prints`, [`http`], `metrics`, [`daemon`] | a node as a process of its own |

mod builder;
mod clock;
pub mod config;
pub mod daemon;
mod driver;
mod event;
mod followers;
mod handle;
pub mod http;
pub mod items;
mod metrics;
mod prints;
mod shed;
mod socket;
mod status;
mod transport;
pub mod turn;
mod validators;

pub use builder::{Builder, StartError};
pub use clock::{Clock, unix_ms};
pub use config::{ConfigFile, RosterFile};
pub use driver::QueueDrops;
pub use event::{Event, Events};
pub use followers::{BadFollowing, Upstream};
pub use handle::{Error, Node, Outcome, Publication};
pub use prints::{EpochPrint, Mismatch, RosterPrints};
pub use socket::{Burst, Route, SOCKET_BUFFER_BYTES, Socket, UdpSocket};
pub use status::{Counters, Counts, ItemsStatus, Status, StoreStatus};
pub use swell_codec::{Evidence, Root};
pub use swell_protocol::explain;
pub use swell_protocol::{
    AheadError, Answer, Certificate, Confidence, Header, ProposerError, PublicKey, PublishError,
    Roster, Schedule, SecretKey, Slot, Validator,
};
pub use transport::{Probed, QuicSettings, TransportCounters, TransportDrops, probe};
pub use validators::{BadEpoch, EpochFile, MAX_FUTURE_EPOCHS, MAX_SLOT, Turns, ValidatorSet};
