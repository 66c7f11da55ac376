//! `swell doctor`: what could keep a validator from getting blocks on time, and how to mend it.
//!
//! It is safe beside a running node. It takes no lock, writes nothing in the data directory, asks
//! the API only for the status, and never shows the validator's key to a peer.

mod addresses;
mod guard;
mod host;
mod link;
mod peers;
mod sentries;

use std::fmt::Display;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;
use swell_node::status::Mismatch;
use swell_node::{Builder, ConfigFile, EpochFile, RosterFile, StartError, Status, config};
use swell_protocol::{Certificate, PublicKey, Slot, Validator};

use crate::client::{Client, status_of};
use crate::join::port_of;
use crate::roster::slot_now;
use crate::run::Settings;

#[derive(clap::Args)]
#[command(after_help = "Run it as the node's user. Exits with 1 if a check fails.")]
pub struct Args {
    /// Print the findings as one JSON array
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    settings: Settings,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Level {
    Ok,
    /// The node runs, though perhaps not well.
    Warn,
    /// The node does not start, or gets no blocks.
    Fail,
}

#[derive(Serialize)]
struct Finding {
    check: &'static str,
    level: Level,
    found: String,
    /// Absent if all is well.
    fix: Option<String>,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn ok(&mut self, check: &'static str, found: impl Display) {
        self.0.push(Finding { check, level: Level::Ok, found: found.to_string(), fix: None });
    }

    fn warn(&mut self, check: &'static str, found: impl Display, fix: impl Display) {
        self.trouble(Level::Warn, check, found, fix);
    }

    fn fail(&mut self, check: &'static str, found: impl Display, fix: impl Display) {
        self.trouble(Level::Fail, check, found, fix);
    }

    fn trouble(
        &mut self,
        level: Level,
        check: &'static str,
        found: impl Display,
        fix: impl Display,
    ) {
        self.0.push(Finding { check, level, found: found.to_string(), fix: Some(fix.to_string()) });
    }

    /// The node's errors end in their advice, after a semicolon.
    fn error(&mut self, level: Level, check: &'static str, error: impl Display) {
        let error = error.to_string();
        let (found, fix) = error.rsplit_once("; ").unwrap_or((&error, "correct the file"));
        self.trouble(level, check, found, fix);
    }

    /// Records an error as a failure.
    fn require<T>(&mut self, check: &'static str, result: Result<T, impl Display>) -> Option<T> {
        result.map_err(|error| self.error(Level::Fail, check, error)).ok()
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut findings = Findings::default();
    if let Some(config) = findings.require("config", args.settings.load()) {
        examine(&mut findings, &config);
    }
    if args.json {
        say!("{}", serde_json::to_string(&findings.0)?)?;
    } else {
        findings.0.iter().try_for_each(print)?;
    }
    let failed = findings.0.iter().any(|finding| finding.level == Level::Fail);
    Ok(if failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

fn print(Finding { check, level, found, fix }: &Finding) -> std::io::Result<()> {
    const INDENT: &str = "               ";
    let level = match level {
        Level::Ok => "ok",
        Level::Warn => "WARN",
        Level::Fail => "FAIL",
    };
    say!("{level:<4}  {check:<7}  {}", found.replace('\n', &format!("\n{INDENT}")))?;
    fix.iter().try_for_each(|fix| say!("{INDENT}fix: {fix}"))
}

fn examine(findings: &mut Findings, config: &ConfigFile) {
    let token = findings.require("config", config::read_token(&config.token_file));
    if !config.api.ip().is_loopback() {
        let fix = "set `api` to a loopback address; `api_tls` and `monitor` serve other hosts";
        findings.fail("config", format!("the API at {} is not on loopback", config.api), fix);
    } else if token.is_some() {
        findings.ok("config", format!("peers on UDP {}, the API on {}", config.listen, config.api));
    }
    let read_only_token = findings.require("config", config.read_only_token()).flatten();
    if token.is_some() && read_only_token == token {
        findings.error(Level::Fail, "config", StartError::SameTokens);
    }
    if let Some(Some((address, _))) = findings.require("config", config.tls()) {
        findings.ok("config", format!("the API is on {address} too, over TLS"));
    }
    let socket_folder = config.api_socket.as_deref().and_then(|socket| socket.parent());
    if let Some(folder) = socket_folder.filter(|it| !it.as_os_str().is_empty() && !it.is_dir()) {
        let found = format!("there is no folder {} for `api_socket`", folder.display());
        findings.warn("config", found, "make it, unless the unit will, as it does /run/swell");
    }
    let secret = findings.require("key", config::read_key(&config.key_file));
    let key = secret.as_ref().map(|secret| secret.public());
    let mut roster = findings.require("roster", RosterFile::load(&config.roster));
    let builder = (key.is_some() && roster.is_some()).then(|| Builder::from_config(config));
    let builder = builder.and_then(|it| findings.require("config", it));
    builder.iter().for_each(|builder| _ = findings.require("config", builder.check()));
    let apis = || [config.api].into_iter().chain(config.api_tls);
    if config.monitor.is_some_and(|monitor| apis().any(|api| overlap(monitor, api))) {
        findings.fail("config", "`monitor` has the API's port", "give it another");
    }
    if config.api_tls.is_some_and(|tls| overlap(tls, config.api)) {
        findings.fail("config", "`api_tls` has the port of `api`", "give it another");
    }
    let running = ask_status(config, key);
    let node = running.as_ref().ok().and_then(Option::as_ref);
    let status = node.map(|node| &node.status);
    let records = addresses::Records::of(builder.as_ref());

    let slot = status.map(|status| status.swarm.slot);
    let slot = slot.or(roster.as_ref().and_then(slot_now)).unwrap_or(Slot::MAX);
    if let Some(roster) = &mut roster {
        let (fingerprint, compared) =
            (roster.fingerprint(), status.map(|it| it.roster.compare(roster)));
        // From here on it has the sets that the node goes by, whoever gave them.
        let merged = secret.map(|secret| roster.merge_kept_sets(&config.data_dir, &secret, slot));
        let (chain, count) = (&roster.chain, epoch_at(roster, slot).validators.len());
        findings.ok(
            "roster",
            format!("chain {chain:?}, {count} validators, fingerprint {fingerprint}"),
        );
        match merged.unwrap_or(Ok(())).and(compared.unwrap_or(Ok(()))) {
            Ok(()) => {}
            // Its upstreams give it the sets, so it needs only the first roster.
            Err(Mismatch::Extra(_)) if config.trust_upstreams == Some(true) => {}
            Err(extra @ Mismatch::Extra(_)) => findings.error(Level::Warn, "roster", extra),
            Err(mismatch) => findings.error(Level::Fail, "roster", mismatch),
        }
    }
    let (mut own, is_hidden) = (None, !sentries::of(config, status).is_empty());
    if let Some(roster) = &roster {
        if let (Some(key), Some(epoch)) = (key, roster.epoch_at(slot))
            && epoch.find(&key).is_some_and(|me| !Certificate::is_obtainable(&epoch, me))
            && epoch.roster().validators().len() > 1
        {
            let found = "the other validators hold no more than a third of the stake, so this \
                         one's blocks cannot be certified";
            findings.warn("roster", found, "publish without waiting for dispersal");
        }
        let is_slot_known = slot != Slot::MAX;
        if let Some(last) =
            epoch_at(roster, slot).last_slot.filter(|&it| is_slot_known && it < slot)
        {
            let found =
                format!("the validator set ended with slot {last}, and slot {slot} has none");
            findings.fail("roster", found, "give the node the next set");
        }
        own = key
            .filter(|_| config.upstreams.is_empty())
            .and_then(|key| check_entry(findings, roster, slot, key));
        own.filter(|_| !is_hidden).inspect(|entry| check_listen(findings, config, entry));
    }
    for setting in config.ignored_settings() {
        findings.warn("config", format!("`{setting}` no longer has any effect"), "remove it");
    }
    status.iter().for_each(|status| peers::check_rosters(findings, status));
    status.iter().for_each(|status| peers::check_features(findings, status));
    match running {
        Ok(_) => check_node(findings, config, status),
        Err(secret) => {
            let found = format!("the node at {} is running with another {secret}", config.api);
            let fix = format!("restart it if its {secret} was replaced; or else change `api`");
            findings.fail("node", found, fix);
        }
    }
    if let Some(status) = status.filter(|_| config.upstreams.is_empty()) {
        link::check(findings, status);
    }
    if let Some(builder) = builder.filter(|_| config.upstreams.is_empty()) {
        guard::check(
            findings,
            config,
            &builder,
            status.filter(|_| node.is_some_and(|it| it.has_guards)),
        );
    }
    host::check_clock(findings, roster.as_ref(), status);
    host::check_disk(findings, config, roster.as_ref(), status);
    host::check_buffers(findings);
    if let Some(status) = status {
        link::check_flood(findings, status, || Some(ask_status(config, key).ok()??.status));
    }
    if is_hidden {
        return sentries::check(findings, config, own, status);
    }
    if let Some(roster) = roster.as_ref().filter(|_| !config.upstreams.is_empty()) {
        peers::check_upstreams(findings, config, roster, status, &records);
    } else if let Some(roster) = &roster {
        let others =
            epoch_at(roster, slot).validators.iter().filter(|other| Some(other.key) != key);
        peers::check(findings, config, roster, others.collect(), &records);
    }
    if let Some((roster, key)) = roster.as_ref().zip(key) {
        addresses::check(findings, config, roster, (key, own), status);
    }
}

/// A node that answers at the config's API.
struct Running {
    status: Status,
    /// False for a release whose status says nothing of its guards.
    has_guards: bool,
}

/// The status of the node at the config's API, if one answers; or the secret in which that differs from the config.
fn ask_status(
    config: &ConfigFile,
    key: Option<PublicKey>,
) -> Result<Option<Running>, &'static str> {
    let Ok(reply) = Client::of(config).and_then(|client| client.get("/v1/status")) else {
        return Ok(None);
    };
    if reply.as_ref().is_err_and(|problem| problem.error == "unauthorized") {
        return Err("token");
    }
    let json = reply.as_ref().ok().and_then(|it| serde_json::from_slice(it).ok());
    let has_guards = json.is_some_and(|it: serde_json::Value| it.get("signing").is_some());
    match status_of(reply).ok() {
        Some(status) if key.is_some_and(|key| key != status.swarm.key) => Err("key"),
        status => Ok(status.map(|status| Running { status, has_guards })),
    }
}

/// Whether one process could not listen on both.
fn overlap(one: SocketAddr, other: SocketAddr) -> bool {
    let covers = |one: SocketAddr, other: SocketAddr| {
        one.ip() == other.ip() || (one.ip().is_unspecified() && (one.is_ipv6() || other.is_ipv4()))
    };
    one.port() == other.port() && one.port() != 0 && (covers(one, other) || covers(other, one))
}

fn epoch_at(roster: &RosterFile, slot: Slot) -> &EpochFile {
    let current = roster.epochs.iter().rfind(|epoch| epoch.first_slot <= slot);
    current.unwrap_or(&roster.epochs[0])
}

/// Finds this validator in the current or a coming epoch, and compares its entry with its config.
fn check_entry<'a>(
    findings: &mut Findings,
    roster: &'a RosterFile,
    slot: Slot,
    key: PublicKey,
) -> Option<&'a Validator> {
    let find = |validators: &'a [Validator]| validators.iter().find(|entry| entry.key == key);
    let current = find(&epoch_at(roster, slot).validators).map(|entry| (entry, String::new()));
    let mut coming = roster.epochs.iter().filter(|epoch| epoch.first_slot > slot);
    let Some((entry, when)) = current.or_else(|| {
        coming.find_map(|e| Some((find(&e.validators)?, format!(" from slot {}", e.first_slot))))
    }) else {
        if let Some(last) = roster.epochs.iter().rposition(|it| find(&it.validators).is_some()) {
            let found = format!(
                "{key:.12} is in no set from slot {} on",
                roster.epochs[last + 1].first_slot
            );
            findings.warn(
                "key",
                found,
                "keep it running for the retention after that slot, to serve its custody",
            );
            return None;
        }
        let fix = "have its entry.toml added (swell roster change --add), and fetch the new roster; \
                   or, if the chain gives the sets, wait until it has given one with this key";
        findings.fail("key", format!("{key} is not in the roster"), fix);
        return None;
    };
    let place = entry.address.as_deref().unwrap_or(NO_ADDRESS);
    findings.ok("key", format!("{key:.12} is private, and in the roster{when}: {place}"));
    Some(entry)
}

const NO_ADDRESS: &str = "no address, so it only dials out";

fn check_listen(findings: &mut Findings, config: &ConfigFile, entry: &Validator) {
    let (says, address) = match config.advertise.first() {
        Some(first) => ("`advertise` begins with", Some(first.as_str())),
        None => ("the roster says", entry.address.as_deref()),
    };
    let (listen, place) = (config.listen, address.unwrap_or(NO_ADDRESS));
    let literal = address.and_then(|address| address.parse::<SocketAddr>().ok());
    let found = format!("{says} {place}, and the node listens on {listen}");
    let out_of_reach = literal.is_some_and(|address| {
        (address.is_ipv6() && listen.is_ipv4())
            || (listen.ip().is_loopback() && address.ip() != listen.ip())
    });
    if out_of_reach {
        findings.fail("address", found, format!("set `listen` to \"[::]:{}\"", listen.port()));
    } else if address.and_then(port_of).is_some_and(|port| port != listen.port()) {
        findings.warn("address", found, "use one port for both, unless a router forwards it");
    }
}

/// A node that runs should be ready, and one that does not should find its ports free.
fn check_node(findings: &mut Findings, config: &ConfigFile, status: Option<&Status>) {
    if let Some(Status { swarm, narrow_paths, not_ready, .. }) = status {
        let links = swarm.peers.len() + swarm.upstreams.iter().flat_map(|it| it.rtt_ms).count();
        if swarm.ready {
            findings.ok("node", format!("running and ready, with {links} links"));
        } else if swarm.standby && swarm.custody.draining {
            let found = "on standby and draining, so it would publish nothing if it took over";
            findings.fail("node", found, "replace its disk, or run swell drain --cancel");
        } else if swarm.standby {
            let found = "another node is running with this key, so this one is on standby and signs nothing";
            let fix = "leave it as a hot spare; or else stop one of them";
            findings.warn("node", found, fix);
        } else {
            let fix = match swarm.peer_rosters.outvoted || swarm.peer_rosters.outvoted_on_settings {
                true => "see its roster, above",
                false => {
                    not_ready.as_ref().map_or("see the peers below, and its log", |it| &it.message)
                }
            };
            findings.fail("node", format!("running but not ready, with {links} links"), fix);
        }
        if *narrow_paths > 0 {
            let found = format!("{narrow_paths} paths have an MTU too small for a whole chunk");
            findings.warn("node", found, "splitting works, but avoid the tunnel if you can");
        }
        return;
    }
    let tcp = |setting, address| (setting, address, TcpListener::bind(address).err());
    let udp = ("listen", config.listen, UdpSocket::bind(config.listen).err());
    let monitor = config.monitor.map(|address| tcp("monitor", address));
    let tls = config.api_tls.map(|address| tcp("api_tls", address));
    let mut free = true;
    for (setting, address, error) in
        [udp, tcp("api", config.api)].into_iter().chain(monitor).chain(tls)
    {
        let Some(error) = error else { continue };
        let fix = match error.kind() {
            ErrorKind::AddrInUse => "stop what is using it (ss -lntup tells what), or change",
            _ => "give an address and a port that this host may use as",
        };
        let found = format!("cannot listen on {address}: {error}");
        findings.fail("node", found, format!("{fix} `{setting}`"));
        free = false;
    }
    if free {
        findings.ok("node", "not running; its ports are free");
    }
}
