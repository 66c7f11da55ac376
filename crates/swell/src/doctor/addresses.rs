//! Whether peers can find this node, at the addresses that it advertises or else at the roster's.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swell_node::status::PathStatus;
use swell_node::{Builder, ConfigFile, RosterFile, Status, advertise};
use swell_protocol::{ChainId, PublicKey, Scope, Validator};

use super::Findings;
use super::peers::{Trouble, reach};

const CHECK: &str = "address";

/// The addresses at which the node has found keys that advertise, from its data directory.
pub struct Records(BTreeMap<PublicKey, Vec<SocketAddr>>);

impl Records {
    pub fn of(builder: Option<&Builder>) -> Self {
        let known = builder.map(Builder::known_addresses).unwrap_or_default();
        Self(known.iter().map(|it| (it.record.key(), it.proven().collect())).collect())
    }

    /// Where the node would dial a key, in order. `listed` is its address in the roster or the config.
    pub fn addresses(&self, key: PublicKey, listed: Option<&str>) -> Vec<String> {
        let proven = self.0.get(&key).into_iter().flatten().map(SocketAddr::to_string);
        let mut addresses = Vec::from_iter(proven);
        addresses.extend(listed.map(String::from).filter(|it| !addresses.contains(it)));
        addresses
    }
}

pub fn check(
    findings: &mut Findings,
    config: &ConfigFile,
    roster: &RosterFile,
    (key, entry): (PublicKey, Option<&Validator>),
    status: Option<&Status>,
) {
    // A node that runs may have had its addresses from a flag.
    let signed = status.map_or(&[][..], |status| &status.addresses.advertised);
    let advertised = match signed {
        [] => config.advertise.clone(),
        signed => signed.iter().map(SocketAddr::to_string).collect(),
    };
    for address in &advertised {
        check_scope(findings, roster, address);
    }
    if !advertised.is_empty() && entry.is_some_and(|entry| entry.address.is_none()) {
        let found =
            "the roster has no address for this key, so no validator dials the advertised ones";
        findings.warn(CHECK, found, "have an address put in its entry, for the next epoch");
    }
    let Some(status) = status else { return };
    if signed.is_empty() && !advertised.is_empty() && status.swarm.ready {
        let found = "the node has signed no record of the addresses in `advertise`";
        findings.warn(CHECK, found, "restart it, if it has started without them");
    }
    // A follower tries most records only when it needs them.
    if let count @ 1.. = status.addresses.unproven
        && config.upstreams.is_empty()
    {
        let found =
            format!("{count} peers have answered at none of the addresses that they advertise");
        findings.warn(CHECK, found, "nothing here; their operators should run swell doctor");
    }
    check_paths(findings, advertised.len(), status);
    let listed = entry.and_then(|entry| entry.address.as_ref()).filter(|_| advertised.is_empty());
    for address in advertised.iter().chain(listed) {
        check_way_in(findings, &ChainId::named(&roster.chain), key, address);
    }
}

pub fn check_paths(findings: &mut Findings, advertised: usize, status: &Status) {
    let (PathStatus { with_spare, on_fallback }, links) = (status.paths, status.connections);
    if on_fallback > 0 {
        let found = format!("the preferred path has failed on {on_fallback} of {links} links");
        findings.warn("paths", found, "if that is most of them, check this host's first address");
    } else if advertised > 1 && with_spare == 0 && links > 0 {
        let fix = "listen on 0.0.0.0 or [::], and open the port at each advertised address";
        findings.warn("paths", "no link has a second path that works", fix);
    } else if with_spare > 0 {
        findings.ok("paths", format!("{with_spare} of {links} links have a second path"));
    }
}

/// Peers dial an address that is not public only if they, or many validators, use such.
fn check_scope(findings: &mut Findings, roster: &RosterFile, address: &str) {
    let scopes = Vec::from_iter(advertise::resolve(address).into_iter().filter_map(Scope::of));
    let validators = roster.epochs.last().into_iter().flat_map(|epoch| &epoch.validators);
    let listed = validators.filter_map(|it| Scope::of(it.address.as_ref()?.parse().ok()?));
    let listed = Vec::from_iter(listed);
    let is_dialled =
        |scope: &Scope| *scope == Scope::Public || listed.is_empty() || listed.contains(scope);
    if scopes.is_empty() {
        findings.warn(
            CHECK,
            format!("{address} has no address for peers"),
            "check DNS, and `advertise`",
        );
    } else if !scopes.iter().any(is_dialled) {
        let found =
            format!("{address} is not public, so only peers that have such an address dial it");
        findings.warn(CHECK, found, "advertise the public address too, unless that is meant");
    }
}

fn check_way_in(findings: &mut Findings, chain: &ChainId, key: PublicKey, address: &String) {
    match reach(chain, key, std::slice::from_ref(address), true) {
        Ok(_) => findings.ok(CHECK, format!("{address} leads to this node, from this host")),
        Err(Trouble::OtherVersion) => findings.warn(
            CHECK,
            format!("{address} leads to a node with another wire version than this program's"),
            "if this is an upgrade, run swell doctor again after the restart",
        ),
        Err(trouble) => findings.warn(
            CHECK,
            format!("{address} does not lead to this node: {}", trouble.words().0),
            "forward the UDP port, set `advertise` if the node has moved, or take the address out of the entry; \
             some routers fail this from inside only, so ask a peer to run swell doctor",
        ),
    }
}
