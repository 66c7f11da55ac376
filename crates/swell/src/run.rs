//! `swell run`: one validator, until SIGTERM. Flags override the environment, and both the file.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use swell_node::config::FileError;
use swell_node::daemon::Daemon;
use swell_node::{Builder, ConfigFile, GuardSetting};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::log::Log;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: Settings,
    /// What to log, such as `debug` or `warn,swell_node=debug`
    #[arg(long, env = "SWELL_LOG", default_value = "error,swell=info", value_name = "FILTER", value_parser = parse_filter)]
    log: Targets,
    /// Log one JSON object a line
    #[arg(long, env = "SWELL_LOG_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    log_json: bool,
}

/// A config file, and what overrides it.
#[derive(Clone, clap::Args)]
pub struct Settings {
    /// The validator's config, as `swell init` or `swell join` writes it
    #[arg(long, env = "SWELL_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// The network's roster
    #[arg(long, env = "SWELL_ROSTER", value_name = "FILE")]
    roster: Option<PathBuf>,
    /// The validator's secret key
    #[arg(long, env = "SWELL_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Where custody is kept
    #[arg(long, env = "SWELL_DATA_DIR", value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The UDP address on which peers are met
    #[arg(long, env = "SWELL_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where peers can dial this node, best first [default: its address in the roster]
    #[arg(long, env = "SWELL_ADVERTISE", value_name = "HOST:PORT,…", value_delimiter = ',')]
    advertise: Option<Vec<String>>,
    /// Send only through these relays, each a `swell sentry`, so that no peer learns this node's address
    #[arg(long, env = "SWELL_SENTRIES", value_name = "HOST:PORT,…", value_delimiter = ',')]
    sentries: Option<Vec<String>>,
    /// The loopback address of the HTTP API
    #[arg(long, env = "SWELL_API", value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    /// The API's bearer token
    #[arg(long, env = "SWELL_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A second token, with which a client can only read
    #[arg(long, env = "SWELL_READ_TOKEN_FILE", value_name = "FILE")]
    read_token_file: Option<PathBuf>,
    /// A Unix socket on which the API is served too
    #[arg(long, env = "SWELL_API_SOCKET", value_name = "PATH")]
    api_socket: Option<PathBuf>,
    /// Any address, on which the API is served too, over TLS
    #[arg(long, env = "SWELL_API_TLS", value_name = "IP:PORT")]
    api_tls: Option<SocketAddr>,
    /// The certificate chain for that, in PEM
    #[arg(long, env = "SWELL_TLS_CERT_FILE", value_name = "FILE")]
    tls_cert_file: Option<PathBuf>,
    /// The certificate's key, in PEM
    #[arg(long, env = "SWELL_TLS_KEY_FILE", value_name = "FILE")]
    tls_key_file: Option<PathBuf>,
    /// A second address, for metrics and probes alone
    #[arg(long, env = "SWELL_MONITOR", value_name = "IP:PORT")]
    monitor: Option<SocketAddr>,
    /// Send no faster than this, whatever the uplink carries
    #[arg(long, env = "SWELL_MAX_UP_MBPS", value_name = "MBPS")]
    max_up_mbps: Option<f64>,
    /// Let peers send no faster than this, whatever the downlink carries
    #[arg(long, env = "SWELL_MAX_DOWN_MBPS", value_name = "MBPS")]
    max_down_mbps: Option<f64>,
    /// Mark all packets with this DSCP, from 0 to 63, for your own router's queues
    #[arg(long, env = "SWELL_DSCP", value_name = "CODE")]
    dscp: Option<u8>,
    /// Ignored: whole blocks are always kept
    #[arg(long, env = "SWELL_ARCHIVE_BYTES", value_name = "BYTES")]
    archive_bytes: Option<u64>,
    /// The most memory for items that are known or were sent ahead [default: 128]
    #[arg(long, env = "SWELL_CACHE_MB", value_name = "MB")]
    cache_mb: Option<u32>,
    /// Whether to compress this validator's blocks, where that pays [default: true]
    #[arg(long, env = "SWELL_COMPRESS", value_name = "BOOL")]
    compress: Option<bool>,
    /// Threads that encode and rebuild
    #[arg(long, env = "SWELL_CODING_THREADS", value_name = "N")]
    coding_threads: Option<usize>,
    /// How long the network thread sleeps between batches
    #[arg(long, env = "SWELL_TICK_US", value_name = "MICROSECONDS")]
    tick_us: Option<u64>,
    /// Follow these nodes, each KEY or KEY@HOST:PORT, and be no validator
    #[arg(long, env = "SWELL_UPSTREAMS", value_name = "LIST", value_delimiter = ',')]
    upstreams: Option<Vec<swell_node::Upstream>>,
    /// At a follower, take slots, proposers and validator sets from the upstreams, so that it needs no chain
    #[arg(long, env = "SWELL_TRUST_UPSTREAMS", value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    trust_upstreams: Option<bool>,
    /// At a follower, keep and serve blocks for so many slots, if that is more than the network retains. The data directory remembers it
    #[arg(long, env = "SWELL_KEEP_SLOTS", value_name = "N")]
    keep_slots: Option<u64>,
    /// Serve the followers with these keys
    #[arg(long, env = "SWELL_FOLLOWERS", value_name = "LIST", value_delimiter = ',')]
    followers: Option<Vec<swell_node::PublicKey>>,
    /// Also serve so many followers at a time, whatever their keys [default: 0, or 128 if the roster is public]
    #[arg(long, env = "SWELL_OTHER_FOLLOWERS", value_name = "N")]
    other_followers: Option<usize>,
    /// The most that all followers together are sent, in Mbit/s [default: what validators leave of the uplink]
    #[arg(long, env = "SWELL_SERVE_MBPS", value_name = "MBPS")]
    serve_mbps: Option<f64>,
    /// What must allow a signature: peers, local, or etcd://HOST:PORT,… (etcds:// for TLS) [default: peers]
    #[arg(long, env = "SWELL_GUARD", value_name = "GUARD")]
    guard: Option<GuardSetting>,
    /// The folder of the second guard file [default: the key's]
    #[arg(long, env = "SWELL_GUARD_DIR", value_name = "DIR")]
    guard_dir: Option<PathBuf>,
    /// The id of the key's guard on etcd [default: KEY_FILE.guard-id]
    #[arg(long, env = "SWELL_GUARD_ID_FILE", value_name = "FILE")]
    guard_id_file: Option<PathBuf>,
    /// The authorities that sign etcd's certificates, in PEM. It turns TLS on
    #[arg(long, env = "SWELL_GUARD_CA_FILE", value_name = "FILE")]
    guard_ca_file: Option<PathBuf>,
    /// The certificate chain that this node shows to etcd, in PEM. It turns TLS on
    #[arg(long, env = "SWELL_GUARD_CERT_FILE", value_name = "FILE")]
    guard_cert_file: Option<PathBuf>,
    /// That certificate's key, in PEM
    #[arg(long, env = "SWELL_GUARD_KEY_FILE", value_name = "FILE")]
    guard_key_file: Option<PathBuf>,
    /// This node's user in etcd
    #[arg(long, env = "SWELL_GUARD_USER", value_name = "NAME")]
    guard_user: Option<String>,
    /// That user's password
    #[arg(long, env = "SWELL_GUARD_PASSWORD_FILE", value_name = "FILE")]
    guard_password_file: Option<PathBuf>,
    /// Ignored: a certificate always takes over a third of the stake
    #[arg(long, env = "SWELL_DISPERSAL_MARGIN", value_name = "N")]
    dispersal_margin: Option<u32>,
}

impl Settings {
    pub fn load(self) -> Result<ConfigFile, FileError> {
        let file = ConfigFile::load(&self.config)?;
        Ok(ConfigFile {
            roster: self.roster.unwrap_or(file.roster),
            key_file: self.key_file.unwrap_or(file.key_file),
            data_dir: self.data_dir.unwrap_or(file.data_dir),
            listen: self.listen.unwrap_or(file.listen),
            advertise: self.advertise.unwrap_or(file.advertise),
            sentries: self.sentries.unwrap_or(file.sentries),
            api: self.api.unwrap_or(file.api),
            token_file: self.token_file.unwrap_or(file.token_file),
            read_token_file: self.read_token_file.or(file.read_token_file),
            api_socket: self.api_socket.or(file.api_socket),
            api_tls: self.api_tls.or(file.api_tls),
            tls_cert_file: self.tls_cert_file.or(file.tls_cert_file),
            tls_key_file: self.tls_key_file.or(file.tls_key_file),
            monitor: self.monitor.or(file.monitor),
            max_up_mbps: self.max_up_mbps.or(file.max_up_mbps),
            dscp: self.dscp.or(file.dscp),
            max_down_mbps: self.max_down_mbps.or(file.max_down_mbps),
            archive_bytes: self.archive_bytes.or(file.archive_bytes),
            cache_mb: self.cache_mb.or(file.cache_mb),
            compress: self.compress.or(file.compress),
            coding_threads: self.coding_threads.or(file.coding_threads),
            tick_us: self.tick_us.or(file.tick_us),
            upstreams: self.upstreams.unwrap_or(file.upstreams),
            trust_upstreams: self.trust_upstreams.or(file.trust_upstreams),
            keep_slots: self.keep_slots.or(file.keep_slots),
            followers: self.followers.unwrap_or(file.followers),
            other_followers: self.other_followers.or(file.other_followers),
            serve_mbps: self.serve_mbps.or(file.serve_mbps),
            guard: self.guard.or(file.guard),
            guard_dir: self.guard_dir.or(file.guard_dir),
            guard_id_file: self.guard_id_file.or(file.guard_id_file),
            guard_ca_file: self.guard_ca_file.or(file.guard_ca_file),
            guard_cert_file: self.guard_cert_file.or(file.guard_cert_file),
            guard_key_file: self.guard_key_file.or(file.guard_key_file),
            guard_user: self.guard_user.or(file.guard_user),
            guard_password_file: self.guard_password_file.or(file.guard_password_file),
            dispersal_margin: self.dispersal_margin.or(file.dispersal_margin),
        })
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let daemon = Daemon::new()?.of_version(crate::BUILD);
    let log = Log::start()?;
    let writer = log.clone();
    let lines =
        tracing_subscriber::fmt::layer().with_writer(move || writer.clone()).with_target(false);
    let lines =
        if args.log_json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
    tracing_subscriber::registry().with(lines).with(with_protocol_parts(args.log)).init();

    let outcome = serve(daemon, args.settings);
    log.finish();
    outcome
}

fn serve(daemon: Daemon, settings: Settings) -> Result<ExitCode> {
    let config = settings.clone().load()?;
    let reread = || match settings.config.metadata() {
        // A second read of a pipe would wait for ever.
        Ok(file) if !file.is_file() => Err(FileError {
            path: settings.config.clone(),
            problem: "only a regular file is read again".into(),
        }),
        _ => settings.clone().load(),
    };
    swell_node::daemon::run(daemon, Builder::from_config(&config)?, &config, reread)?;
    Ok(ExitCode::SUCCESS)
}

/// A word that is no level is a target to [`Targets`], which would then turn everything else off.
fn parse_filter(text: &str) -> Result<Targets> {
    let parts = Vec::from_iter(text.split(',').map(str::trim).filter(|part| !part.is_empty()));
    for part in &parts {
        ensure!(
            part.contains('=') || part.starts_with("swell") || part.parse::<LevelFilter>().is_ok(),
            "{part:?} is no level; give off, error, warn, info, debug or trace, or TARGET=LEVEL"
        );
    }
    let filter: Targets =
        if parts.is_empty() { Targets::new() } else { parts.join(",").parse()? };
    let others = filter.default_level().unwrap_or(LevelFilter::ERROR);
    Ok(filter.with_default(others))
}

/// The target `swell_protocol` also stands for the crates that it joins, unless the filter names them.
fn with_protocol_parts(filter: Targets) -> Targets {
    const PARTS: [&str; 3] = ["swell_live", "swell_custody", "swell_signing"];
    let level_of = |name| filter.iter().find(|&(target, _)| target == name).map(|it| it.1);
    let inherited = |part| Some((part, level_of(part).or(level_of("swell_protocol"))?));
    filter.clone().with_targets(PARTS.into_iter().filter_map(inherited))
}
