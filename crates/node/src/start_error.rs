//! The errors of starting a node.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use swell_store::OpenError;

use crate::advertise::BadAdvertisement;
use crate::config::FileError;
use crate::error::Error;
use crate::followers::BadFollowing;
use crate::guards::GuardSetupError;
use crate::sentry::BadSentries;

/// Why a node did not start. Nothing was harmed.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A file is missing or wrong.
    #[error(transparent)]
    File(#[from] FileError),
    /// A setting has a value with which no node could run.
    #[error("the {setting} is out of range; give a value in {range}")]
    OutOfRange {
        /// Which setting.
        setting: &'static str,
        /// The values that it may have.
        range: String,
    },
    /// The chain's name is most likely a mistake, such as a variable that was not set.
    #[error(
        "the chain's name {0:?} is empty, or has a control character or a space at one end; give a name such as \"testnet-1\""
    )]
    ChainName(String),
    /// Rounds were asked for where slots follow the clock.
    #[error("a clock cannot begin rounds; remove the genesis time, or rounds_per_height")]
    RoundsByClock,
    /// A socket could not be bound.
    #[error(
        "cannot listen on {address} ({cause}); {}, or change `{setting}` in the config",
        bind_advice(cause)
    )]
    Bind {
        /// The address.
        address: SocketAddr,
        /// The config's name for it.
        setting: &'static str,
        /// What the system said.
        cause: io::Error,
    },
    /// The API would be open to the network.
    #[error(
        "the API at {0} would send its token in the clear; set `api` to a loopback address, and `api_tls` for other hosts"
    )]
    ApiNotLoopback(SocketAddr),
    /// HTTPS has no certificate, or no key.
    #[error("`api_tls` has no certificate; set both `tls_cert_file` and `tls_key_file`")]
    NoCertificate,
    /// A setting for etcd is given, and no guard. The key would sign without the guard that it was meant to have.
    #[error(
        "`{0}` is for a guard on etcd, and `guard` is not set; set it to etcd://HOST:PORT, or remove `{0}`"
    )]
    NoGuardNamed(&'static str),
    /// A follower is given a guard that it would not use.
    #[error(
        "a follower signs no block, and uses no guard; remove `guard`, or `upstreams` if this is a validator"
    )]
    GuardAtFollower,
    /// The read-only token is the full one.
    #[error("the read-only token is the same as the full one; write another to `read_token_file`")]
    SameTokens,
    /// The data directory cannot be used.
    #[error("{}: {cause}", path.display())]
    Store {
        /// The directory.
        path: PathBuf,
        /// What is wrong with it.
        cause: OpenError,
    },
    /// The validator sets are wrong, out of order, or too many.
    #[error(transparent)]
    Epochs(#[from] Error),
    /// The guard is set wrongly, or cannot be used.
    #[error(transparent)]
    Guard(#[from] GuardSetupError),
    /// The upstreams or the followers are wrong.
    #[error(transparent)]
    Following(#[from] BadFollowing),
    /// The addresses to advertise are wrong.
    #[error(transparent)]
    Advertise(#[from] BadAdvertisement),
    /// The sentries' addresses are wrong.
    #[error(transparent)]
    Sentries(#[from] BadSentries),
    /// The system had no threads or descriptors to give.
    #[error("the system refused a thread or a descriptor ({0}); raise this process's limits")]
    System(#[from] io::Error),
}

fn bind_advice(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::AddrInUse => "stop what is using it",
        io::ErrorKind::PermissionDenied => "allow this user ports below 1024",
        _ => "give this host that address (behind a router, listen on 0.0.0.0)",
    }
}
