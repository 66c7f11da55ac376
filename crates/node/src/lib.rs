//! A Swell validator: the protocol, driven over QUIC, with a disk, a coding pool and an API.

#![allow(dead_code)]

mod clock;
pub mod config;
mod socket;

pub use clock::{Clock, unix_ms};
pub use config::{ConfigFile, EpochFile, RosterFile, ValidatorSet};
pub use socket::{Burst, Route, SOCKET_BUFFER_BYTES, Socket, UdpSocket};
