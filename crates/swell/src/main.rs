//! The command line. Each subcommand is a module with its `Args` and its `run`.

#![warn(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
mod console;

mod blocks;
mod bls_key;
mod certificate;
mod client;
mod doctor;
mod drain;
mod explain;
mod follow;
mod get;
mod guard;
mod init;
mod items;
mod join;
mod log;
mod output;
mod publish;
mod root;
mod roster;
mod run;
mod sentry;
mod status;
mod stream;
mod verify;

use std::any::TypeId;
use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::LazyLock;

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{CommandFactory, FromArgMatches, Parser};

/// The release, and after the `+` its commit and a digest of its sources.
const BUILD: &str = concat!(env!("CARGO_PKG_VERSION"), "+", env!("SWELL_BUILD"));

/// Releases work together if they have a wire version in common, and share data if their disk formats do.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    let wire = match swell_protocol::wire::VERSIONS.into_inner() {
        (oldest, newest) if oldest < newest => format!("{oldest} to {newest}"),
        (_, newest) => newest.to_string(),
    };
    let disk = swell_store::FORMAT_VERSION;
    let lab = if cfg!(feature = "lab") { " with the lab" } else { "" };
    let debug = if cfg!(debug_assertions) { ", for debugging" } else { "" };
    let (release, build) = (env!("CARGO_PKG_VERSION"), env!("SWELL_BUILD"));
    format!("{release} (wire version {wire}, disk format {disk}) build {build}{lab}{debug}")
});

/// Swell gets each new block to every validator.
#[derive(Parser)]
#[command(name = "swell", version = VERSION.as_str())]
enum Command {
    /// Make keys, a roster and a config for each validator of a new network
    Init(init::Args),
    /// Make one validator's key, config and roster entry, to join a network
    Join(join::Args),
    /// Make a roster from validators' entries, or change it
    #[command(subcommand)]
    Roster(roster::Args),
    /// Check a validator's config, key, clock, disk, buffers and peers
    Doctor(doctor::Args),
    /// Run one validator
    Run(run::Args),
    /// Run a relay with no key, which hides one validator's address from its peers
    Sentry(sentry::Args),
    /// Publish a file as a block, through a running validator
    Publish(publish::Args),
    /// Tell a running validator of items that everybody has, so that they need not travel in a block
    Known(items::Known),
    /// Send items to every validator now, for a block that this one is about to publish
    Ahead(items::Ahead),
    /// Get a block by its root, through a running validator
    Get(get::Args),
    /// Read a slot's block as it arrives, before it ends
    Read(stream::Args),
    /// List a slot's blocks
    Blocks(blocks::Args),
    /// Print every block of a running node, in order, as it comes
    Follow(follow::Args),
    /// Print the root that a file has as a block, offline
    Root(root::Args),
    /// Get any block's certificate, through a running validator
    Certificate(certificate::Args),
    /// Show a running validator's peers, lanes, blocks and custody
    Status(status::Args),
    /// Have other validators confirm all that a running one holds, so that its disk may be wiped
    Drain(drain::Args),
    /// Set up the guard that a key's nodes share, so that a spare takes over by itself
    #[command(subcommand)]
    Guard(guard::Args),
    /// Make a spare the active node, after that one has crashed
    Promote(guard::Promote),
    /// Say where a block's time went at a running validator, and why
    Explain(explain::Args),
    /// Check a certificate, evidence or an equivocation, offline
    #[command(subcommand)]
    Verify(verify::Args),
    /// Print the BLS key for a roster entry that lacks one
    BlsKey(bls_key::Args),
    /// Run a scenario on real processes, one for each validator
    #[cfg(all(feature = "lab", target_os = "linux"))]
    Testnet(swell_lab::testnet::Args),
    #[cfg(all(feature = "lab", target_os = "linux"))]
    #[command(hide = true)]
    TestnetValidator(swell_lab::testnet::validator::Args),
    #[cfg(feature = "lab")]
    #[command(hide = true)]
    LendLinks(swell_lab::testnet::lend::Args),
    /// Run a scenario in virtual time
    #[cfg(feature = "lab")]
    Sim(swell_lab::sim::Args),
    /// Check a recorded run against the promises
    #[cfg(feature = "lab")]
    Check(swell_lab::finish::Args),
    /// Simulate random networks and faults, looking for a broken promise
    #[cfg(feature = "lab")]
    Search(swell_lab::search::Args),
    /// Search for the attack that delays a scenario's blocks most
    #[cfg(feature = "lab")]
    Attack(swell_lab::search::attack::Args),
}

/// A block's packets are all freed at once, and as many are allocated again a few seconds later. Left
/// to itself glibc gives that memory back in between, and each page is then faulted in afresh. It
/// would also grow each thread's heap a few pages at a time, under a lock that stops all their faults.
#[allow(unsafe_code)]
fn keep_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: this only sets thresholds of the allocator, and no other thread has started.
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, 64 << 20);
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 4 << 20);
    }
}

/// Has every path expand a leading `~`. No shell does that in `--out=~/net`, or in a service's variables.
fn expanding_home(command: clap::Command) -> clap::Command {
    let expand = |path: PathBuf| swell_node::config::resolve("".as_ref(), &path);
    let command = command.mut_args(|arg| match arg.get_value_parser().type_id() {
        kind if kind == TypeId::of::<PathBuf>() => {
            arg.value_parser(PathBufValueParser::new().try_map(expand))
        }
        _ => arg,
    });
    command.mut_subcommands(expanding_home)
}

fn main() -> ExitCode {
    keep_freed_memory();
    let command = Command::from_arg_matches(&expanding_home(Command::command()).get_matches());
    let outcome = match command.unwrap_or_else(|error| error.exit()) {
        Command::Init(args) => init::run(args),
        Command::Join(args) => join::run(args),
        Command::Roster(args) => roster::run(args),
        Command::Doctor(args) => doctor::run(args),
        Command::Run(args) => run::run(args),
        Command::Sentry(args) => sentry::run(args),
        Command::Publish(args) => publish::run(args),
        Command::Known(args) => items::known(args),
        Command::Ahead(args) => items::ahead(args),
        Command::Get(args) => get::run(args),
        Command::Read(args) => stream::run(args),
        Command::Blocks(args) => blocks::run(args),
        Command::Follow(args) => follow::run(args),
        Command::Root(args) => root::run(args),
        Command::Certificate(args) => certificate::run(args),
        Command::Status(args) => status::run(args),
        Command::Drain(args) => drain::run(args),
        Command::Guard(args) => guard::run(args),
        Command::Promote(args) => guard::promote(args),
        Command::Explain(args) => explain::run(args),
        Command::BlsKey(args) => bls_key::run(args),
        Command::Verify(args) => verify::run(args),
        #[cfg(all(feature = "lab", target_os = "linux"))]
        Command::Testnet(args) => swell_lab::testnet::run(args),
        #[cfg(all(feature = "lab", target_os = "linux"))]
        Command::TestnetValidator(args) => swell_lab::testnet::validator::run(args),
        #[cfg(feature = "lab")]
        Command::LendLinks(args) => swell_lab::testnet::lend::run(args),
        #[cfg(feature = "lab")]
        Command::Sim(args) => swell_lab::sim::run(args),
        #[cfg(feature = "lab")]
        Command::Check(args) => swell_lab::finish::run(args),
        #[cfg(feature = "lab")]
        Command::Search(args) => swell_lab::search::run(args),
        #[cfg(feature = "lab")]
        Command::Attack(args) => swell_lab::search::attack::run(args),
    };
    outcome.unwrap_or_else(|error| {
        // Whoever was reading, such as `head`, has had enough.
        if error.downcast_ref::<io::Error>().is_none_or(|e| e.kind() != io::ErrorKind::BrokenPipe) {
            note!("error: {error:#}");
        }
        ExitCode::FAILURE
    })
}
