//! A node as a process of its own: the handle, the HTTP API on it, and signals.
//!
//! SIGTERM and SIGINT stop the node, but first let it finish with a block that nobody else could
//! rebuild yet, and have its pins recorded. A second signal stops it at once.
//! A thread of its own sees to both limits, whatever the disk and the clients do.
//! SIGHUP reads the roster, the list of followers and the certificate again.

mod epochs;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use swell_protocol::PublicKey;
use swell_protocol::wire::VERSIONS;
use swell_store::FORMAT_VERSION;
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::builder::Builder;
use crate::config::{self, ConfigFile, FileError, RosterFile};
use crate::driver::sets::Source;
use crate::error::Error;
use crate::handle::{MAX_BLOCKING_JOBS, Node};
use crate::http::{Server, Tls};
use crate::start_error::StartError;
use crate::status::{Mismatch, RosterPrints};
use crate::validators::ValidatorSet;

/// How long a stop waits for this node's own block, and how often it looks. A block that is not
/// dispersed within a slot has failed anyway, and `docker stop` kills after 10 s.
const DRAIN: (Duration, Duration) = (Duration::from_secs(6), Duration::from_millis(20));

/// The process ends so long after the first signal, or so long after the second, even if it is stuck. That
/// is a crash like any other, which loses nothing that was confirmed.
const LAST_MOMENT: (Duration, Duration) = (Duration::from_secs(7), Duration::from_millis(500));

/// A reload that has met a stalled disk, or needs peers, is repeated after this long, since nobody else would.
const RELOAD_AGAIN: Duration = Duration::from_secs(1);

/// How often readiness is looked at, for the log.
const READINESS_POLL: Duration = Duration::from_secs(1);

/// A start, or a change of providers, is over well within this.
const UNREADY_PATIENCE: Duration = Duration::from_secs(15);

/// Enough for the API to reach its own limits on connections. The service unit gives as many.
const WANTED_DESCRIPTORS: u64 = 16_384;

/// A process that has caught its signals. One that comes before the node runs is heeded then.
pub struct Daemon {
    runtime: Runtime,
    terminate: Signal,
    interrupt: Signal,
    hangup: Signal,
    version: &'static str,
}

impl Daemon {
    /// Call it first: until then any of the signals kills the process.
    pub fn new() -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(MAX_BLOCKING_JOBS)
            .enable_all()
            .build()?;
        let catch = |kind| runtime.block_on(async { signal(kind) });
        let (terminate, interrupt) =
            (catch(SignalKind::terminate())?, catch(SignalKind::interrupt())?);
        let hangup = catch(SignalKind::hangup())?;
        start_watchdog()?;
        Ok(Self { runtime, terminate, interrupt, hangup, version: env!("CARGO_PKG_VERSION") })
    }

    /// Names the build in the log, and to peers.
    #[must_use]
    pub fn of_version(self, version: &'static str) -> Self {
        Self { version, ..self }
    }
}

/// Ends the process at the [`LAST_MOMENT`]. It shares nothing with those who may be waiting for the disk.
fn start_watchdog() -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let catch = |kind| runtime.block_on(async { signal(kind) });
    let (mut terminate, mut interrupt) =
        (catch(SignalKind::terminate())?, catch(SignalKind::interrupt())?);
    let watch = async move {
        asked_to_stop(&mut terminate, &mut interrupt).await;
        if timeout(LAST_MOMENT.0, asked_to_stop(&mut terminate, &mut interrupt)).await.is_ok() {
            sleep(LAST_MOMENT.1).await;
        }
        std::process::exit(0)
    };
    let thread = std::thread::Builder::new().name("swell-watchdog".into());
    thread.spawn(move || runtime.block_on(watch)).map(drop)
}

async fn asked_to_stop(terminate: &mut Signal, interrupt: &mut Signal) {
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
}

/// Runs the node and its API until SIGTERM or SIGINT. At each SIGHUP it will `reread` the config.
pub fn run(
    daemon: Daemon,
    builder: Builder,
    config: &ConfigFile,
    reread: impl Fn() -> Result<ConfigFile, FileError>,
) -> Result<(), StartError> {
    let Daemon { runtime, mut terminate, mut interrupt, mut hangup, version } = daemon;
    // Every segment stays open, and a follower that keeps more slots may have any number.
    raise_descriptor_limit(if config.upstreams.is_empty() { WANTED_DESCRIPTORS } else { u64::MAX });
    let token = config::read_token(&config.token_file)?;
    let (read_only_token, tls) = (config.read_only_token()?, config.tls()?);
    let mut api = Server::bind(config.api, &token)?;
    if let Some(token) = &read_only_token {
        api = api.with_read_only_token(token)?;
    }
    if let Some((address, tls)) = tls.clone() {
        api = api.with_tls(address, tls)?;
    }
    if let Some(path) = &config.api_socket {
        api = api.with_unix_socket(path)?;
    }
    let key = config::read_key(&config.key_file).ok().map(|key| key.public());
    let secrets = Arc::new(Secrets { key, token, read_only_token, tls: tls.map(|it| it.1) });
    let monitor = config.monitor.map(Server::bind_monitor).transpose()?;
    runtime.block_on(async {
        let node = epochs::start(builder.build_name(version), config).await?;
        tracing::info!(
            version,
            wire = VERSIONS.end(),
            disk = FORMAT_VERSION,
            listen = %node.local_addr(),
            api = %config.api,
            api_tls = config.api_tls.map(tracing::field::display),
            api_socket = config.api_socket.as_deref().and_then(Path::to_str),
            "started"
        );
        let servers = monitor.into_iter().chain([api]);
        let serving: JoinSet<_> = servers.map(|server| server.serve(node.clone())).collect();
        let reloads = async {
            let (mut in_use, mut is_pending) = (config.clone(), false);
            loop {
                tokio::select! {
                    _ = hangup.recv() => {}
                    () = sleep(RELOAD_AGAIN), if is_pending => {}
                }
                let file = reread().unwrap_or_else(|error| {
                    tracing::error!(%error, "the config cannot be read, and the old one stays");
                    in_use.clone()
                });
                reload_followers(&node, &mut in_use, &file).await;
                let (followers, other_followers) =
                    (in_use.followers.clone(), in_use.other_followers);
                warn_if_changed(
                    "config",
                    ConfigFile { followers, other_followers, ..file } != in_use,
                );
                let (secrets, paths) = (secrets.clone(), config.clone());
                if let Err(error) = apart(move || secrets.reload(&paths)).await {
                    tracing::error!(%error, "the secrets were not read again");
                }
                let outcome = reload(&node, &config.roster).await;
                is_pending = outcome.as_ref().is_err_and(|error| {
                    tracing::error!(error = error.as_ref(), "the roster was not reloaded");
                    matches!(error.downcast_ref(), Some(Error::DiskStalled))
                        || error.is::<epochs::MayBeLate>()
                });
            }
        };
        tokio::select! {
            () = asked_to_stop(&mut terminate, &mut interrupt) => {}
            () = node.stopped() => {}
            () = reloads => {}
            () = log_readiness(&node) => {}
        }
        tokio::select! {
            () = asked_to_stop(&mut terminate, &mut interrupt) => {}
            () = finish_publishing(&node) => {}
        }
        node.shutdown().await;
        serving.join_all().await.into_iter().collect::<Result<(), _>>()?;
        tracing::info!("stopped");
        node.take_refusal().map_or(Ok(()), Err)
    })
}

/// The secrets with which the node started.
struct Secrets {
    key: Option<PublicKey>,
    token: String,
    read_only_token: Option<String>,
    tls: Option<Tls>,
}

impl Secrets {
    /// Takes a renewed certificate, and warns of other changes. It waits for the disk.
    fn reload(&self, config: &ConfigFile) {
        let token = config::read_token(&config.token_file);
        warn_if_changed("token", token.is_ok_and(|it| it != self.token));
        let token = config.read_only_token();
        warn_if_changed("read-only token", token.is_ok_and(|it| it != self.read_only_token));
        let key = config::read_key(&config.key_file);
        warn_if_changed("key", key.is_ok_and(|it| Some(it.public()) != self.key));
        if let Some(Err(error)) = self.tls.as_ref().map(Tls::reload) {
            tracing::error!(%error, "the old certificate stays in use");
        }
    }
}

fn warn_if_changed(what: &str, has_changed: bool) {
    if has_changed {
        tracing::warn!("the {what} has changed, and only a restart takes that");
    }
}

/// If the system refuses, the API makes do with fewer connections.
fn raise_descriptor_limit(wanted: u64) {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = maximum.unwrap_or(u64::MAX).min(wanted);
    if current.is_some_and(|current| current < wanted) {
        setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum }).ok();
    }
}

/// Takes no more blocks to publish, and waits until none of those that it has published or pinned needs it.
async fn finish_publishing(node: &Node) {
    node.0.is_stopping.store(true, Ordering::SeqCst);
    // The wait for an answer to the release shares this time, or the watchdog would cut the stop short.
    let stop_by = Some(Instant::now() + DRAIN.0);
    let is_needed = async || {
        // The protocol knows of a block by the time that its call ends.
        let is_publishing = Arc::strong_count(&node.0.publishes) > 1;
        let is_needed = node.ask(move |driver| {
            driver.stop_by = stop_by;
            is_publishing || driver.swarm().is_needed() || driver.swarm().has_unrecorded_pins()
        });
        is_needed.await.unwrap_or(false)
    };
    if !is_needed().await {
        return;
    }
    tracing::info!(
        "stopping once this node's block is dispersed and its pins are recorded; signal again to stop now"
    );
    let dispersed = async {
        while is_needed().await {
            sleep(DRAIN.1).await;
        }
    };
    if timeout(DRAIN.0, dispersed).await.is_err() {
        tracing::warn!(
            "this node's block was not dispersed in time, or a pin was not recorded: keep this disk"
        );
    }
}

/// Gives the node the file's followers, if they have changed. Those that its chain has given stay otherwise.
async fn reload_followers(node: &Node, in_use: &mut ConfigFile, file: &ConfigFile) {
    if (&file.followers, file.other_followers) == (&in_use.followers, in_use.other_followers) {
        return;
    }
    let others = file.other_followers;
    match node.assign_places(file.followers.clone(), others).await {
        Ok(()) => {
            (in_use.followers, in_use.other_followers) =
                (file.followers.clone(), file.other_followers);
            tracing::info!(listed = file.followers.len(), others, "took the config's followers");
        }
        Err(error) => tracing::error!(%error, "the followers stay as they were"),
    }
}

/// Gives the node the roster's epochs, but for those that it has left behind. The log has no fingerprint
/// but of what the node runs with.
async fn reload(node: &Node, path: &Path) -> Result<(), Box<dyn std::error::Error>> {
    let (path, prints) = (path.to_owned(), node.status().await?.roster);
    let mut roster = apart(move || RosterFile::load_with(&path, config::read_text_again)).await??;
    // These two change by restarts of one node at a time, and must keep out no epoch meanwhile.
    let in_use = (node.max_block_bytes(), prints.public);
    let needs_restart = (roster.max_block_bytes, roster.public) != in_use;
    (roster.max_block_bytes, roster.public) = in_use;
    let roster = Arc::new(roster);
    let oldest = prints.epochs.first().map_or(0, |epoch| epoch.first_slot);
    let compare = |prints: RosterPrints| {
        let roster = roster.clone();
        apart(move || prints.compare(&roster).map(|()| roster.fingerprint()))
    };
    // Epochs cannot be taken back, so none is taken from what may be another network's roster.
    if let Err(mismatch @ (Mismatch::Settings | Mismatch::Differs(_))) = compare(prints).await? {
        return Err(mismatch.into());
    }
    let file = roster.clone();
    let sets = move || file.epochs.iter().cloned().map(ValidatorSet::try_from).collect();
    let sets: Result<Vec<_>, _> = apart(sets).await?;
    let sets = sets?;
    epochs::check_network(node, &sets).await?;
    let sets = epochs::of_use(node, sets, oldest).await?;
    for set in &sets {
        epochs::check_fit(node, set.clone()).await?;
    }
    let mut unwritten = None;
    for set in sets {
        let slot = set.first_slot;
        match node.give_set(set, Source::Roster).await {
            // It is in use, and the node goes on trying to write it.
            Err(Error::EpochNotKept(cause)) => unwritten = Some(cause),
            Err(stalled @ Error::DiskStalled) => return Err(stalled.into()),
            Err(error) => {
                tracing::error!(%error, "reloaded only the roster's epochs before slot {slot}");
                return Ok(());
            }
            Ok(()) => {}
        }
    }
    if let Some(cause) = unwritten {
        tracing::error!(%cause, "the roster's epochs are in use, but not yet on disk; check the disk");
    }
    match compare(node.status().await?.roster).await? {
        Ok(_) | Err(Mismatch::Extra(_)) if needs_restart => {
            tracing::error!("reloaded only the roster's epochs: {}", Mismatch::Settings)
        }
        Ok(fingerprint) => tracing::info!(fingerprint, "reloaded the roster"),
        Err(extra @ Mismatch::Extra(_)) => tracing::warn!("took the roster's epochs, but {extra}"),
        Err(mismatch) => return Err(mismatch.into()),
    }
    Ok(())
}

/// Works on a thread of its own. A long roster takes seconds to read, and this thread serves the API.
async fn apart<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> std::io::Result<T> {
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name("swell-reload".into()).spawn(|| done.send(work()).ok())?;
    outcome.await.map_err(std::io::Error::other)
}

/// Logs the first readiness, and every long loss of it with its end. It returns if the node stops.
async fn log_readiness(node: &Node) {
    let (mut last_ready, mut said_ready, mut said_unready) = (Instant::now(), false, false);
    while let Ok(readiness) = node.readiness().await {
        if readiness.is_ok() {
            if !said_ready {
                tracing::info!("ready");
            }
            (last_ready, said_ready, said_unready) = (Instant::now(), true, false);
        } else if let Err(cause) = readiness
            && !said_unready
            && last_ready.elapsed() > UNREADY_PATIENCE
        {
            tracing::warn!("not ready: {cause}");
            (said_ready, said_unready) = (false, true);
        }
        sleep(READINESS_POLL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number that a file in deploy/ gives a setting.
    fn deployed(file: &str, setting: &str) -> u64 {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy");
        let text = config::read_text(&folder.join(file)).unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(setting)).expect(setting);
        value.trim_start_matches([' ', '=']).parse().unwrap()
    }

    #[test]
    fn the_service_gets_the_time_descriptors_and_buffers_that_a_node_wants() {
        assert!(deployed("swell.service", "TimeoutStopSec") > LAST_MOMENT.0.as_secs());
        assert_eq!(deployed("swell.service", "LimitNOFILE"), WANTED_DESCRIPTORS);
        for buffer in ["net.core.rmem_max", "net.core.wmem_max"] {
            assert!(deployed("60-swell.conf", buffer) >= crate::SOCKET_BUFFER_BYTES as u64);
        }
    }
}
