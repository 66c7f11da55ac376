//! Whether the other validators can be reached from here, and are who the roster says.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::time::Duration;

use swell_node::{ConfigFile, Probed, RosterFile, Status, Upstream, probe};
use swell_protocol::{ChainId, PublicKey, Validator};

use super::Findings;
use super::addresses::Records;

/// A dead peer takes 8 s, so a thousand validators with a third dead take about 25.
const PROBES_AT_ONCE: usize = 128;

/// A node that has just started or published may afford no answer for 6 s, which is three probes.
const TRIES: usize = 4;

/// How many peers are named for each kind of trouble.
const EXAMPLES: usize = 3;

/// The fix for what a minority says of its roster.
const FEW: &str = "nothing, unless their number grows; compare fingerprints to be sure";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    Unresolved,
    NeedsIpv6,
    NoRoute,
    Closed,
    Silent,
    Foreign,
    OtherVersion,
    OtherKey,
}

impl Trouble {
    /// What was found, and the fix.
    pub fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Unresolved => ("the name does not resolve", "check DNS here, and the roster"),
            Self::NeedsIpv6 => {
                ("only IPv6, and `listen` is IPv4", "set `listen` to \"[::]:PORT\" for both")
            }
            Self::NoRoute => ("no route", "check this host's network; IPv6 peers need IPv6 here"),
            Self::Closed => ("nothing listens there", "its operator should start it"),
            Self::Silent => {
                ("no answer", "if it is up, let UDP through the firewalls at both ends")
            }
            Self::Foreign => ("another chain", "compare the rosters' `chain` with its operator"),
            Self::OtherVersion => (
                "no wire version in common",
                "compare `swell --version` with its operator, and upgrade the older node",
            ),
            Self::OtherKey => (
                "another key than the roster's",
                "compare the rosters' fingerprints with its operator",
            ),
        }
    }
}

/// A follower needs only its upstreams, and that they serve it.
pub fn check_upstreams(
    findings: &mut Findings,
    config: &ConfigFile,
    roster: &RosterFile,
    status: Option<&Status>,
    records: &Records,
) {
    let entry =
        |key| roster.epochs.iter().rev().flat_map(|it| &it.validators).find(|it| it.key == key);
    let address_of = |it: &Upstream| it.address.clone().or_else(|| entry(it.key)?.address.clone());
    // One that works is enough.
    let has_any = config.upstreams.iter().any(|upstream| address_of(upstream).is_some());
    let level = if has_any { super::Level::Warn } else { super::Level::Fail };
    for (at, upstream) in config.upstreams.iter().enumerate() {
        let key = upstream.key;
        let address = address_of(upstream);
        if address.is_none() {
            findings.error(level, "peers", swell_node::BadFollowing::NoAddress(key));
            continue;
        }
        let addresses = records.addresses(key, address.as_deref());
        let is_served = status.and_then(|it| Some(it.swarm.upstreams.get(at)?.rtt_ms.is_some()));
        match reach(&ChainId::named(&roster.chain), key, &addresses, config.listen.is_ipv6()) {
            Ok(_) if is_served == Some(false) => {
                let found = format!("the upstream {key:.12} answers, and does not serve this node");
                findings.warn("peers", found, "have its operator add this key to `followers`");
            }
            Ok(_) => findings.ok("peers", format!("the upstream {key:.12} answers")),
            Err(trouble) => {
                let (found, fix) = trouble.words();
                findings.warn("peers", format!("the upstream {key:.12}: {found}"), fix);
            }
        }
    }
}

pub fn check(
    findings: &mut Findings,
    config: &ConfigFile,
    roster: &RosterFile,
    others: Vec<&Validator>,
    records: &Records,
) {
    let (chain, total) = (ChainId::named(&roster.chain), others.len());
    let listed: Vec<_> = others.into_iter().filter(|other| other.address.is_some()).collect();
    let (mut times, mut troubles) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    let addresses = |peer: &Validator| records.addresses(peer.key, peer.address.as_deref());
    let attempt =
        |peer: &Validator| reach(&chain, peer.key, &addresses(peer), config.listen.is_ipv6());
    for (peer, outcome) in in_parallel(&listed, attempt) {
        match outcome {
            Ok(time) => times.push(time),
            Err(trouble) => {
                troubles.entry(trouble).or_default().extend(addresses(peer).into_iter().next())
            }
        }
    }
    times.sort_unstable();

    let mut found = format!("{} of {} answer", times.len(), listed.len());
    if let Some(median) = times.get(times.len() / 2) {
        found += &format!(", typically in {:.0} ms", median.as_secs_f64() * 1e3);
    }
    if total > listed.len() {
        found += &format!("; {} more can only dial out", total - listed.len());
    }
    // Before an upgrade, the new program meets only nodes of the old one. The way to them works.
    let of_other_version = troubles.get(&Trouble::OtherVersion).map_or(0, Vec::len);
    if of_other_version > 0 {
        found += &format!("; {of_other_version} more answer in another wire version");
    }
    if times.len() + of_other_version == 0 && !listed.is_empty() {
        findings.fail("peers", found, "see below, unless this is the network's first node");
    } else if 2 * times.len() < listed.len() {
        findings.warn("peers", found, "see below; with so few, blocks may be late");
    } else {
        findings.ok("peers", found);
    }
    for (trouble, mut addresses) in troubles {
        addresses.sort_unstable();
        let (what, fix) = trouble.words();
        let mut named = addresses[..addresses.len().min(EXAMPLES)].join(", ");
        if addresses.len() > EXAMPLES {
            named += &format!(" and {} more", addresses.len() - EXAMPLES);
        }
        findings.warn("peers", format!("{what}: {named}"), fix);
    }
}

/// Whether links have been closed for a feature that one end requires.
pub fn check_features(findings: &mut Findings, status: &Status) {
    if let Some(count) = status.counters.dropped.get("missing_feature").filter(|&&count| count > 0)
    {
        let found = format!(
            "{count} links were closed, since one end requires a feature that the other lacks"
        );
        findings.warn("features", found, "the log names the builds; upgrade the older node");
    }
}

/// What the running node's peers say of their own rosters. Only an outvoted node is known to be wrong.
pub fn check_rosters(findings: &mut Findings, status: &Status) {
    const FETCH: &str = "fetch the network's roster and send SIGHUP (systemctl reload swell), or \
                         have the chain give its validator set";
    let rosters = status.swarm.peer_rosters;
    let (heard, percent) = (rosters.heard, 100.0 * rosters.differing_stake);
    let fix = |count: usize| {
        let own =
            if status.swarm.next_epoch.is_some() { "see that they have it too" } else { FETCH };
        if 2 * count > heard { format!("compare fingerprints; {own}") } else { FEW.into() }
    };
    let who = match status.swarm.upstreams[..] {
        [] => format!("peers, with {percent:.0}% of all stake,"),
        _ => "upstreams".into(),
    };
    let found = format!("{} of {heard} {who} go by another validator set", rosters.differing);
    if rosters.outvoted {
        findings.fail("roster", found, FETCH);
    } else if rosters.differing > 0 {
        findings.warn("roster", found, if 2 * rosters.differing > heard { FETCH } else { FEW });
    } else if heard > 0 {
        findings.ok("roster", format!("all {heard} peers go by the same validator set"));
    }
    if let count @ 1.. = rosters.other_next_epoch {
        let found = match status.swarm.next_epoch {
            Some(_) => format!("{count} of {heard} peers' coming epochs are not this node's"),
            None => format!("{count} of {heard} peers have a coming epoch that this node lacks"),
        };
        findings.warn("roster", found, fix(count));
    }
    if let count @ 1.. = rosters.other_settings {
        let settings = "slot_ms, rounds_per_height, retained_slots or max_block_bytes";
        let is_outvoted = rosters.outvoted_on_settings;
        let fix = if is_outvoted || 2 * count > heard {
            "fetch the network's roster, and restart"
        } else {
            FEW
        };
        let level = if is_outvoted { super::Level::Fail } else { super::Level::Warn };
        findings.trouble(
            level,
            "roster",
            format!("{count} of {heard} peers have another {settings}"),
            fix,
        );
    }
}

/// Tries each of a peer's addresses, as the node does, until one is right.
pub fn reach(
    chain: &ChainId,
    expected: PublicKey,
    addresses: &[String],
    has_ipv6: bool,
) -> Result<Duration, Trouble> {
    let addresses = addresses.iter().flat_map(|name| name.to_socket_addrs()).flatten();
    let attempt = |address: SocketAddr| {
        if address.is_ipv6() && !has_ipv6 {
            return Err(Trouble::NeedsIpv6);
        }
        let answer =
            (0..TRIES).map(|_| probe(chain, address)).find(|it| !matches!(it, Ok(Probed::Silent)));
        match answer.unwrap_or(Ok(Probed::Silent)).map_err(|_| Trouble::NoRoute)? {
            Probed::Node(key, time) if key == expected => Ok(time),
            Probed::Node(..) => Err(Trouble::OtherKey),
            Probed::Foreign => Err(Trouble::Foreign),
            Probed::OtherVersion => Err(Trouble::OtherVersion),
            Probed::Closed => Err(Trouble::Closed),
            Probed::Silent => Err(Trouble::Silent),
        }
    };
    // The later kinds of trouble got further, and say more.
    let mut furthest = Trouble::Unresolved;
    for outcome in addresses.map(attempt) {
        match outcome {
            Ok(time) => return Ok(time),
            Err(trouble) => furthest = furthest.max(trouble),
        }
    }
    Err(furthest)
}

fn in_parallel<T: Copy + Sync + Send, R: Send>(
    items: &[T],
    work: impl Fn(T) -> R + Sync,
) -> Vec<(T, R)> {
    let queue = Mutex::new(items.iter().copied());
    let next = || queue.lock().ok()?.next();
    let drain = || std::iter::from_fn(next).map(|item| (item, work(item))).collect::<Vec<_>>();
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..items.len().min(PROBES_AT_ONCE)).map(|_| scope.spawn(drain)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a probe ends")).collect()
    })
}
