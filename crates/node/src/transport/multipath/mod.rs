//! Links with several paths. A *path* is a pair of addresses, one of each end.
//!
//! A link stays one connection, and its paths lie beneath QUIC: this module chooses where the link's datagrams go, and
//! shows QUIC those of every path as coming from the handshake's address. So a change of path loses no state, either end
//! can make one, and a second handshake is still a [twin](super::twins) or a restart.
//!
//! A clone of a running process has the connection's keys too. So a path *joins* a link only when a check's answer on it
//! shows a token that has since been sent on the path in use, and it leaves when an answer lacks one that the peer is
//! known to have. Only one process gets those tokens. A link with one path sends no checks.
//!
//! | module | what it decides |
//! |---|---|
//! | `check` | what a check holds |
//! | `candidate` | whether one path works |
//! | `paths` | when a link's paths are checked, which have joined, and which is in use |

mod candidate;
mod check;
mod paths;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use quinn_proto::{Connection, ConnectionHandle};
use serde::{Deserialize, Serialize};
use swell_protocol::{PeerId, PublicKey, Time};

pub use self::check::{Check, LinkName, Token, link_of};
use self::paths::{Move, Paths, Ranks, Verdict};
use super::session::Stage;
use super::{Transport, quic};
use crate::clock::Now;
use crate::random::random_bytes;
use crate::sentry::{Exit, Sentries};
use crate::socket::Route;

/// When one link's path fails all links check theirs, but no more often than this.
const ALARM_GAP: Duration = Duration::from_millis(2500);

/// A key's addresses, best first, and whether this node may send to each of its own accord.
pub type Addresses = Vec<(SocketAddr, bool)>;

/// How the links that are up stand with their paths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct PathStatus {
    /// Links that have a second path that works.
    pub with_spare: usize,
    /// Links whose preferred path has failed.
    pub on_fallback: usize,
}

/// How often each thing has happened to the links' paths.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct PathEvents {
    /// A path has joined a link.
    pub joined: u64,
    /// A link has left a path that had failed.
    pub failed_over: u64,
    /// A link has moved to a preferred path.
    pub returned: u64,
    /// Another process with the link's keys has answered on a path.
    pub clone_refused: u64,
}

/// An open connection's paths, and the keys of its checks.
pub struct Link {
    pub paths: Paths,
    name: LinkName,
    /// This node's, and the peer's.
    keys: [[u8; 32]; 2],
    peer_key: PublicKey,
}

impl Link {
    pub fn of(connection: &Connection, first: Route) -> Option<Box<Self>> {
        let mut secrets = [[0; 32]; 3];
        let tls = connection.crypto_session();
        tls.export_keying_material(secrets.as_flattened_mut(), b"EXPORTER-swell-paths", b"")
            .ok()?;
        let [name, of_dialler, of_other] = secrets;
        let is_dialler = connection.side().is_client();
        Some(Box::new(Self {
            paths: Paths::new(first, random_bytes()),
            name: *name.first_chunk()?,
            keys: if is_dialler { [of_dialler, of_other] } else { [of_other, of_dialler] },
            peer_key: quic::peer_key(connection)?,
        }))
    }
}

/// What all links' paths have in common.
#[derive(Default)]
pub struct Multipath {
    /// The addresses that this node advertises, best first.
    own: Vec<SocketAddr>,
    /// Those of the keys that advertise several.
    theirs: BTreeMap<PublicKey, Addresses>,
    links: HashMap<LinkName, ConnectionHandle>,
    /// The connection that each address has joined, other than its handshake's.
    aliases: HashMap<SocketAddr, ConnectionHandle>,
    /// The addresses that have joined, until the driver takes them.
    proven: VecDeque<(PublicKey, SocketAddr)>,
    alarm_after: Time,
    /// If there are sentries, their ports are this node's only ends.
    sentries: Option<Arc<Sentries>>,
    exits: Vec<Exit>,
    /// Dials take turns among those.
    dials: usize,
}

struct LinkRanks<'a> {
    own: &'a [SocketAddr],
    theirs: &'a [(SocketAddr, bool)],
    /// How many sentries there are, and a number by which each link prefers another.
    spread: (usize, u8),
}

impl LinkRanks<'_> {
    /// The rank of a sentry. The peer cannot know it, and is told.
    fn of_exit(&self, ip: Option<IpAddr>) -> Option<u8> {
        let (count, shift) = self.spread;
        Some((usize::from(Exit::of(ip)?.sentry) + usize::from(shift)).checked_rem(count)? as u8)
    }
}

impl Multipath {
    fn ranks(&self, link: &Link) -> LinkRanks<'_> {
        let theirs = self.theirs.get(&link.peer_key).map_or(&[][..], Vec::as_slice);
        let count = self.sentries.as_ref().map_or(0, |it| it.count());
        LinkRanks { own: &self.own, theirs, spread: (count, link.name[0]) }
    }

    pub fn deadline(&self) -> Time {
        let has_changed = self.sentries.as_ref().is_some_and(|it| it.has_changed());
        if has_changed { Time::ZERO } else { Time::NEVER }
    }

    /// False while none of this node's sentries answers.
    pub fn has_way_out(&self) -> bool {
        self.sentries.is_none() || !self.exits.is_empty()
    }

    /// The local address for the next dial, unless the kernel is to choose it.
    pub fn next_exit(&mut self) -> Option<IpAddr> {
        self.dials += 1;
        self.exits[self.dials.checked_rem(self.exits.len())?].ip()
    }
}

impl Ranks for LinkRanks<'_> {
    /// Behind a NAT, no local address is an advertised one, and all are equal.
    fn local(&self, ip: Option<IpAddr>) -> u8 {
        let place = self.own.iter().position(|it| Some(it.ip()) == ip.map(|ip| ip.to_canonical()));
        self.of_exit(ip).unwrap_or(place.unwrap_or(self.own.len()) as u8)
    }

    fn remote(&self, address: SocketAddr) -> u8 {
        self.theirs.iter().position(|it| it.0 == address).unwrap_or(self.theirs.len()) as u8
    }
}

impl Transport {
    /// Says which addresses this node advertises, and those of each key that advertises several.
    pub fn set_addresses(
        &mut self,
        now: Now,
        own: Vec<SocketAddr>,
        theirs: BTreeMap<PublicKey, Addresses>,
    ) {
        if (&own, &theirs) != (&self.multipath.own, &self.multipath.theirs) {
            (self.multipath.own, self.multipath.theirs) = (own, theirs);
            self.offer_all_paths(now);
        }
    }

    /// Has all paths begin at these sentries. The socket must be [hidden](crate::sentry::hide) behind them.
    pub fn set_sentries(&mut self, sentries: Option<Arc<Sentries>>) {
        self.multipath.sentries = sentries;
    }

    pub fn sentries(&self) -> Option<&Arc<Sentries>> {
        self.multipath.sentries.as_ref()
    }

    /// Acts on a sentry that has come or gone.
    pub(super) fn tend_sentries(&mut self, now: Now) {
        if let Some(sentries) = self.sentries().filter(|it| it.take_change()) {
            self.multipath.exits = sentries.exits();
            self.offer_all_paths(now);
            self.suspect_all_paths(now);
        }
    }

    /// Sends one check to an address that a linked peer has yet to prove.
    pub fn try_path(&mut self, now: Now, peer: PeerId, remote: SocketAddr) {
        let route = Route { remote, local_ip: self.multipath.next_exit() };
        let session = self.by_peer.get(&peer).and_then(|it| self.sessions[it.0].as_mut());
        if let Some(link) = session.and_then(|it| it.link.as_mut()) {
            link.paths.try_once(now.time, route);
            self.deadline = self.deadline.min(link.paths.deadline());
        }
    }

    /// The next address at which a key has proved to be, by joining it to its link.
    pub fn poll_proven(&mut self) -> Option<(PublicKey, SocketAddr)> {
        self.multipath.proven.pop_front()
    }

    pub fn path_status(&self, now: Time) -> PathStatus {
        let sessions = self.by_peer.values().filter_map(|it| self.sessions[it.0].as_ref());
        sessions.filter_map(|it| it.link.as_deref()).fold(PathStatus::default(), |sum, link| {
            let is_on_fallback = link.paths.is_on_fallback(&self.multipath.ranks(link));
            PathStatus {
                with_spare: sum.with_spare + usize::from(link.paths.has_working_spare(now)),
                on_fallback: sum.on_fallback + usize::from(is_on_fallback),
            }
        })
    }

    /// Lets a connection that has just opened take checks. Its address is no longer any other's.
    pub(super) fn open_paths(&mut self, now: Now, handle: ConnectionHandle) {
        let Some(session) = &self.sessions[handle.0] else { return };
        let origin = session.origin;
        self.multipath.links.extend(session.link.as_ref().map(|link| (link.name, handle)));
        if let Some(&other) = self.multipath.aliases.get(&origin)
            && let Some(link) = self.sessions[other.0].as_mut().and_then(|it| it.link.as_mut())
        {
            link.paths.surrender(now.time, origin);
            self.tend_paths(now, other);
        }
    }

    /// Forgets the paths of a session that has been removed.
    pub(super) fn close_paths(&mut self, session: &super::Session) {
        if let Some(link) = &session.link {
            self.multipath.links.remove(&link.name);
        }
        for alias in &session.aliases {
            self.multipath.aliases.remove(alias);
            session.bypass.iter().for_each(|it| self.openers.remove(*alias, &it.opener));
        }
    }

    pub(super) fn offer_all_paths(&mut self, now: Now) {
        for handle in Vec::from_iter(self.by_peer.values().copied()) {
            self.offer_paths(now, handle);
        }
    }

    /// Tells a link which paths to try.
    pub(super) fn offer_paths(&mut self, now: Now, handle: ConnectionHandle) {
        let Some(session) = &mut self.sessions[handle.0] else { return };
        let Some(link) = &mut session.link else { return };
        let listed = self.multipath.theirs.get(&link.peer_key).into_iter().flatten();
        let others = listed.filter(|it| it.1 && it.0 != session.origin).map(|it| it.0);
        let through_each = |remote| {
            self.multipath.exits.iter().map(move |exit| Route { remote, local_ip: exit.ip() })
        };
        let routes = match self.multipath.sentries {
            Some(_) => [session.origin].into_iter().chain(others).flat_map(through_each).collect(),
            None => Vec::from_iter(others.map(|remote| Route { remote, local_ip: None })),
        };
        link.paths.offer(now.time, &routes);
        self.deadline = self.deadline.min(link.paths.deadline());
    }

    /// The route by which QUIC is to believe that a datagram of an open connection came.
    pub(super) fn unalias(&self, route: Route) -> Route {
        let session = self.multipath.aliases.get(&route.remote).map(|it| &self.sessions[it.0]);
        session.and_then(|it| it.as_ref()).map_or(route, |it| Route { remote: it.origin, ..route })
    }

    pub(super) fn on_check(&mut self, now: Now, route: Route, name: LinkName, datagram: &[u8]) {
        let opened = self.multipath.links.get(&name).and_then(|&handle| {
            let link = self.sessions[handle.0].as_ref()?.link.as_ref()?;
            Some((handle, Check::open(datagram, &link.keys[1])?))
        });
        let Some((handle, check)) = opened else {
            let is_stray = !self.on_knock(now, route, name, datagram);
            self.wire.counters().dropped.stray += u64::from(is_stray);
            return;
        };
        let may_join = check.is_answer && self.may_join(handle, route.remote, check.number);
        let Some(session) = &mut self.sessions[handle.0] else { return };
        let Some(link) = &mut session.link else { return };
        if check.is_answer {
            let verdict = link.paths.on_answer(now.time, route, &check, may_join);
            let events = &mut self.wire.counters().paths;
            events.joined += u64::from(verdict == Verdict::Joined);
            events.clone_refused += u64::from(verdict == Verdict::Twin);
            let known = self.multipath.theirs.get(&link.peer_key);
            let is_known = known.is_some_and(|it| it.contains(&(route.remote, true)));
            if verdict == Verdict::Joined && !is_known && route.remote != session.origin {
                self.multipath.proven.push_back((link.peer_key, route.remote));
            }
        } else if let Some(answer) = link.paths.on_question(now.time, route, &check) {
            let rank = self.multipath.ranks(link).of_exit(route.local_ip);
            let datagram = Check { rank, ..answer }.seal(link.name, &link.keys[0]);
            session.meter.send_check(now, &mut self.wire, route, &datagram);
        }
        self.deadline = self.deadline.min(session.deadline());
        // The peer may use a path as soon as it hears that this node has joined it.
        self.update_aliases(handle);
    }

    /// An address leads to one process, so it cannot join if another connection has it.
    fn may_join(&self, handle: ConnectionHandle, address: SocketAddr, check: u32) -> bool {
        let Some(link) = self.sessions[handle.0].as_ref().and_then(|it| it.link.as_ref()) else {
            return false;
        };
        let is_rival = |it: &super::Session| it.origin == address && it.link.is_some();
        let others = self.sessions.iter().enumerate().filter(|(nth, _)| *nth != handle.0);
        link.paths.joined().any(|it| it == address)
            || (link.paths.awaits(check)
                && !self.multipath.aliases.contains_key(&address)
                && !others.filter_map(|(_, it)| it.as_deref()).any(is_rival))
    }

    /// Moves a link if another path is better, and sends the checks that are due.
    pub(super) fn tend_paths(&mut self, now: Now, handle: ConnectionHandle) {
        let Some(session) = &mut self.sessions[handle.0] else { return };
        let Some(link) = &mut session.link else { return };
        let ranks = self.multipath.ranks(link);
        let moved = link.paths.choose(now.time, &ranks);
        let Link { paths, name, keys, .. } = &mut **link;
        paths.ask(now.time, |route, check| {
            let check = Check { rank: ranks.of_exit(route.local_ip), ..check };
            let datagram = check.seal(*name, &keys[0]);
            session.meter.send_check(now, &mut self.wire, route, &datagram)
        });
        if let Some(cause) = moved {
            let route = paths.in_use();
            tracing::debug!(from = ?session.route, to = ?route, ?cause, "a link changes its path");
            session.move_to(now.time, route);
            let events = &mut self.wire.counters().paths;
            events.failed_over += u64::from(cause == Move::Failure);
            events.returned += u64::from(cause == Move::Preference);
        }
        self.deadline = self.deadline.min(session.deadline());
        self.update_aliases(handle);
        if moved == Some(Move::Failure) && now.time >= self.multipath.alarm_after {
            self.multipath.alarm_after = now.time + ALARM_GAP;
            self.suspect_all_paths(now);
        }
    }

    /// Has every link check its path in use, so that an idle one has moved before it is needed.
    pub(super) fn suspect_all_paths(&mut self, now: Now) {
        for session in self.sessions.iter_mut().flatten() {
            if let Some(link) = &mut session.link {
                link.paths.suspect(now.time);
                self.deadline = self.deadline.min(link.paths.deadline());
            }
        }
    }

    /// Has QUIC and the bypass take a session's datagrams from the addresses that have joined, and from no others.
    fn update_aliases(&mut self, handle: ConnectionHandle) {
        let Some(session) = &mut self.sessions[handle.0] else { return };
        let joined = session.link.iter().flat_map(|link| link.paths.joined());
        let joined = Vec::from_iter(joined.filter(|&it| it != session.origin));
        if joined == session.aliases {
            return;
        }
        let opener = session.bypass.as_ref().map(|bypass| &bypass.opener);
        for alias in session.aliases.iter().filter(|it| !joined.contains(it)) {
            self.multipath.aliases.remove(alias);
            opener.iter().for_each(|opener| self.openers.remove(*alias, opener));
        }
        for &alias in &joined {
            self.multipath.aliases.insert(alias, handle);
            let opener = opener.filter(|_| !matches!(session.stage, Stage::Aside(_)));
            opener.iter().for_each(|opener| self.openers.insert(alias, opener));
        }
        session.aliases = joined;
    }
}
