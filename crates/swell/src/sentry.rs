//! `swell sentry`: a relay that hides one node's address, until SIGTERM.

use std::net::SocketAddr;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use swell_node::{PublicKey, Sentry};

use crate::log::Log;

#[derive(clap::Args)]
#[command(after_help = "It needs no key, roster or disk. Start the node with --sentries.")]
pub struct Args {
    /// The UDP address on which it meets the node and its peers
    #[arg(long, env = "SWELL_LISTEN", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The public key of the node that it serves
    #[arg(long = "for", env = "SWELL_FOR", value_name = "KEY")]
    key: PublicKey,
    /// Its address in the node's --sentries, if a NAT leads from that to this host
    #[arg(long, env = "SWELL_REACHED_AT", value_name = "IP:PORT,…", value_delimiter = ',')]
    reached_at: Vec<SocketAddr>,
}

static STOP: AtomicBool = AtomicBool::new(false);

/// A container's first process would otherwise ignore them.
#[allow(unsafe_code)]
fn stop_at_signals() {
    extern "C" fn stop(_: libc::c_int) {
        STOP.store(true, Relaxed);
    }
    for signal in [libc::SIGTERM, libc::SIGINT] {
        // SAFETY: the handler only stores to an atomic.
        unsafe { libc::signal(signal, stop as *const () as libc::sighandler_t) };
    }
}

pub fn run(Args { listen, key, reached_at }: Args) -> Result<ExitCode> {
    ensure!(
        key.is_well_formed(),
        "{key} is no public key; give --for the node's key, as its roster has it"
    );
    let sentry = Sentry::bind(listen, key)
        .with_context(|| format!("cannot listen on {listen}; change --listen, or free the port"))?
        .reached_at(reached_at);
    stop_at_signals();
    let log = Log::start()?;
    let writer = log.clone();
    tracing_subscriber::fmt().with_writer(move || writer.clone()).with_target(false).init();
    tracing::info!(listen = %sentry.local_addr(), %key, "started");
    sentry.run(&STOP);
    tracing::info!("stopped");
    log.finish();
    Ok(ExitCode::SUCCESS)
}
