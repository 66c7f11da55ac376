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
//! | `feed` | every block once and in order, with a cursor that outlasts a crash |
//! | `guards` | what must allow a signature, besides the data directory |
//! | `items` | what is sent ahead, streams, recipes and drafts |
//! | `transport` | authenticated datagrams, over QUIC |
//! | `socket`, `clock` | the world outside, which can be replaced |
//! | [`config`], `prints`, `http`, `metrics`, `daemon` | a node as a process of its own |
//!
//! Every type in the handle's signatures is exported, so a chain needs no other crate of Swell's. Two
//! features are on by default: `http` has the API and `daemon`, and `metrics` has `Node::metrics`. The feature `etcd`
//! has the shared [guard](Builder::guard) on etcd.

#![cfg_attr(not(feature = "http"), allow(dead_code, reason = "some is only for the API"))]
#![warn(unnameable_types)]

pub mod advertise;
mod bare_transport;
mod builder;
mod clock;
pub mod config;
#[cfg(feature = "http")]
pub mod daemon;
mod driver;
mod error;
mod event;
mod event_log;
mod feed;
mod files;
mod followers;
mod guards;
mod handle;
#[cfg(feature = "http")]
pub mod http;
#[doc(hidden)]
pub mod items;
mod kept_sets;
mod log;
#[cfg(feature = "metrics")]
mod metrics;
mod permissions;
mod places;
mod prints;
mod publication;
mod random;
#[doc(hidden)]
pub mod reserver;
mod sentry;
mod shed;
mod socket;
mod start_error;
pub mod status;
mod transport;
#[doc(hidden)]
pub mod turn;
mod unattended;
mod validators;

pub use builder::Builder;
pub use bytes::{Bytes, BytesMut};
pub use clock::{Clock, unix_ms};
pub use config::{ConfigFile, RosterFile};
pub use error::Error;
pub use event::Event;
pub use event_log::{EventId, Events};
pub use feed::{FeedBlock, FeedGap, FeedItem, FeedOutage, FeedReader, FeedRequest, GapReason};
pub use followers::{BadFollowing, Upstream};
#[doc(hidden)]
pub use followers::{MAX_FOLLOWERS, Places};
pub use guards::{GuardInit, GuardSetupError};
pub use handle::{
    Abandonment, DrainStatus, Node, Outcome, StreamEnd, StreamPart, StreamReader, StreamWriter,
    Verified,
};
pub use items::{BadItems, MAX_ITEM_BYTES};
pub use publication::Publication;
pub use sentry::{BadSentries, Sentry};
pub use socket::{BufferUse, Burst, Received, Route, Socket, UdpSocket};
pub use start_error::StartError;
pub use status::Status;
pub use swell_codec::{
    BadEvidence, BadRoot, Chunk, Commitment, Evidence, Layout, Proof, Root, TooLarge,
};
pub use swell_guard::{
    BadGuard, EtcdAccess, EtcdAddress, GuardFault, GuardId, GuardPoll, GuardRefusal, GuardSetting,
    GuardState, LastSigned, SharedGuard, SlotClaim, async_trait,
};
pub use swell_protocol::{
    Aggregate, AggregateCertificate, AheadError, Answer, AnyCertificate, BadAddress,
    BadCertificate, BadEntry, BadKey, Binding, BlockId, BlockState, BlsKey, Certificate, ChainId,
    Confidence, Entries, Entry, Epoch, Header, IndexSet, PeerId, ProposerError, ProposersPerSlot,
    PublicKey, PublishError, Reason, Receipt, Roster, RosterError, Schedule, SecretKey, Signature,
    Slot, SlotBlock, SlotBlocks, Threshold, Validator, explain, timings,
};
pub use swell_store::{BadCursor, Cursor, CursorError, Fault, GuardError, OpenError};
pub use validators::{BadEpoch, EpochFile, MAX_FUTURE_EPOCHS, MAX_SLOT, Turns, ValidatorSet};

/// What [`Builder::disk`] and [`Builder::wrap_engine`] take. They are for tests that break things.
pub mod hooks {
    pub use swell_protocol::wire::Packet;
    pub use swell_protocol::{Engine, Input, Output, Swarm, Time, custody, live};
    pub use swell_store::{Disk, File, Lock};
}

// These, `items` and `turn` are for the lab and the command line, and may change in any release.
#[doc(hidden)]
pub use bare_transport::BareTransport;
#[doc(hidden)]
pub use driver::CpuMeter;
#[doc(hidden)]
pub use socket::SOCKET_BUFFER_BYTES;
#[doc(hidden)]
pub use transport::{Probed, QuicSettings, probe};
