//! The values that the parts of Swell's protocol share.
//!
//! Keys, validator sets, the signed statements, the [`wire`] format, the stake thresholds in
//! [`quorum`], and the [`seam`] between the live path and custody.

mod aggregate;
mod blob;
pub mod bucket;
mod checked;
mod claim;
mod config;
mod counters;
mod disk;
mod error;
mod event;
// Behind a feature, this would make Cargo build every dependent crate a second time for the tests.
#[doc(hidden)]
pub mod fixture;
mod guard;
mod header;
pub mod membership;
pub mod network;
pub mod quorum;
pub mod rates;
mod reason;
mod receipt;
pub mod seam;
mod set;
pub mod shares;
mod status;
mod time;
pub mod wire;

pub use aggregate::*;
pub use blob::*;
pub use checked::Checked;
pub use claim::*;
pub use config::*;
pub use counters::*;
pub use disk::*;
pub use error::*;
pub use event::*;
pub use guard::*;
pub use header::*;
pub use membership::{Calendar, MAX_EXPIRED_SETS, Membership};
pub use network::*;
pub use rates::{Confidence, LinkRates};
pub use reason::Reason;
pub use receipt::*;
pub use set::IndexSet;
pub use status::*;
pub use time::*;
