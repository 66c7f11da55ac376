//! The sentry itself: one thread, its port, and its tenants.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use swell_protocol::wire::{Field, List};
use swell_protocol::{PublicKey, Time};

use super::flows::Flows;
use super::format::{Cookie, Header, MAX_FOUND, MAX_NAME_BYTES, Message, statement};
use super::outbox::Outbox;
use super::proofs::Proofs;
use crate::random::random_bytes;
use crate::socket::{Burst, Route, Socket, UdpSocket};

/// An active process, its spares, and one that has just restarted elsewhere. A further one replaces the longest silent.
const MAX_TENANTS: usize = 4;
/// A tenant pings five times a second. After this silence it may lose the sentry's port to another.
const SILENT_AFTER: Duration = Duration::from_millis(1500);
/// After this silence it is forgotten, and nothing more is sent to it.
const TENANT_LIFE: Duration = Duration::from_secs(15);
/// A challenge can be answered for between one and two of these.
const COOKIE_LIFE_S: u64 = 5;
/// Each lookup of a name has a thread. Further ones are dropped, and asked for again.
const MAX_LOOKUPS: usize = 128;
/// How often tables are swept, and the request to stop is looked at.
const CHORE_GAP: Duration = Duration::from_millis(250);
/// Waking costs as much as dozens of datagrams do. So while they come faster than this, they are left to gather for so long.
const TICK: Duration = Duration::from_micros(200);
/// A flood must not keep the other ports and the chores waiting.
const READS_PER_TURN: usize = 16;

/// A relay that hides one node's address from its peers. See [`Builder::sentries`](crate::Builder::sentries).
pub struct Sentry {
    socket: UdpSocket,
    relay: Relay,
}

/// All but the socket that is being read.
struct Relay {
    key: PublicKey,
    local_addr: SocketAddr,
    /// The addresses at which tenants reach it through a NAT.
    aliases: Vec<SocketAddr>,
    secret: [u8; 32],
    began: Instant,
    /// The first has the sentry's port.
    tenants: Vec<Tenant>,
    flows: Flows,
    /// What leaves the sentry's port for peers, and for tenants.
    outward: Outbox,
    inward: Outbox,
    proofs: Proofs,
    /// Each lookup holds a clone.
    replier: Arc<std::sync::Mutex<Box<dyn Socket>>>,
    dropped: u64,
}

struct Tenant {
    route: Route,
    cookie: Cookie,
    heard_at: Time,
    is_standby: bool,
    side: Option<SidePort>,
}

struct SidePort {
    socket: UdpSocket,
    outbox: Outbox,
    flows: Flows,
}

fn handle_of(socket: &UdpSocket) -> io::Result<Box<dyn Socket>> {
    socket.try_clone().ok_or_else(io::Error::last_os_error)
}

impl Sentry {
    /// Binds a sentry for the node that has `key`.
    pub fn bind(listen: SocketAddr, key: PublicKey) -> io::Result<Self> {
        let socket = UdpSocket::bind(listen)?;
        let relay = Relay {
            key,
            local_addr: socket.local_addr(),
            aliases: Vec::new(),
            secret: random_bytes(),
            began: Instant::now(),
            tenants: Vec::new(),
            flows: Flows::default(),
            outward: Outbox::new(handle_of(&socket)?),
            inward: Outbox::new(handle_of(&socket)?),
            proofs: Proofs::default(),
            replier: Arc::new(handle_of(&socket)?.into()),
            dropped: 0,
        };
        Ok(Self { socket, relay })
    }

    /// Names addresses that are not this host's own, at which the node reaches this sentry through a NAT.
    pub fn reached_at(mut self, addresses: impl IntoIterator<Item = SocketAddr>) -> Self {
        self.relay.aliases.extend(addresses);
        self
    }

    /// Where it is bound.
    pub fn local_addr(&self) -> SocketAddr {
        self.relay.local_addr
    }

    /// Forwards datagrams until `stop` is set.
    pub fn run(self, stop: &AtomicBool) {
        let Self { mut socket, mut relay } = self;
        let (mut chores_at, mut slept_at) = (Time::ZERO, Instant::now());
        while !stop.load(Relaxed) {
            let sides = relay.tenants.iter().filter_map(|it| Some(it.side.as_ref()?.socket.fd()));
            let fds =
                sides.chain([socket.fd()]).map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
            poll(&mut Vec::from_iter(fds), Timespec::try_from(CHORE_GAP).ok().as_ref()).ok();
            let real = Instant::now();
            let now = Time::ZERO + (real - relay.began);
            let has_more = (0..READS_PER_TURN).all(|_| {
                let more = socket.receive_bursts(|burst| relay.on_burst((real, now), burst));
                relay.read_sides((real, now)) | more
            });
            relay.flush(real);
            if now >= chores_at {
                chores_at = now + CHORE_GAP;
                relay.expire(now);
            }
            if !has_more && real - slept_at < TICK {
                std::thread::sleep(TICK);
            }
            slept_at = Instant::now();
        }
    }
}

impl Relay {
    fn on_burst(&mut self, (real, now): (Instant, Time), burst: Burst<'_>) {
        let Burst { route, bytes, segment_bytes } = burst;
        let is_admitted = self.flows.is_admitted(route.remote, route.local_ip);
        for datagram in bytes.chunks(segment_bytes) {
            let tenant = self.tenants.iter().position(|it| it.route.remote == route.remote);
            let is_used = match (Message::parse(datagram), tenant) {
                (Some(message), _) => self.on_message((real, now), route, tenant, message),
                (None, Some(tenant)) => self.send_on((real, now), tenant, datagram).is_some(),
                (None, None) => {
                    let peer = (route.remote, route.local_ip);
                    let to = self.tenants.first().map(|it| it.route);
                    let to = to.filter(|_| is_admitted || self.flows.lets_in(now, peer, datagram));
                    let header = Header { peer: peer.0, is_side: false, is_stranger: false };
                    to.inspect(|&to| self.inward.push(real, to, Some(header), datagram)).is_some()
                }
            };
            self.dropped += u64::from(!is_used);
        }
    }

    /// Passes on what has come to the side ports, and says whether they may have more.
    fn read_sides(&mut self, (real, now): (Instant, Time)) -> bool {
        let mut more = false;
        for tenant in &mut self.tenants {
            let Some(SidePort { socket, flows, .. }) = &mut tenant.side else { continue };
            more |= socket.receive_bursts(|Burst { route, bytes, segment_bytes }| {
                let peer = (route.remote, route.local_ip);
                let header = Header { peer: peer.0, is_side: true, is_stranger: false };
                let is_admitted = flows.is_admitted(peer.0, peer.1);
                for datagram in bytes.chunks(segment_bytes) {
                    match is_admitted || flows.lets_in(now, peer, datagram) {
                        true => self.inward.push(real, tenant.route, Some(header), datagram),
                        false => self.dropped += 1,
                    }
                }
            });
        }
        more
    }

    /// Sends a tenant's datagram to its peer, unless it is malformed or names another tenant's port.
    fn send_on(&mut self, (real, now): (Instant, Time), nth: usize, datagram: &[u8]) -> Option<()> {
        let (header, inner) = Header::split(datagram)?;
        let (outbox, flows) = if header.is_side {
            let side = &mut self.tenants[nth].side;
            if side.is_none() {
                let socket = UdpSocket::bind((self.local_addr.ip(), 0).into()).ok()?;
                let outbox = Outbox::new(handle_of(&socket).ok()?);
                *side = Some(SidePort { socket, outbox, flows: Flows::default() });
            }
            side.as_mut().map(|side| (&mut side.outbox, &mut side.flows))?
        } else {
            (nth == 0).then_some((&mut self.outward, &mut self.flows))?
        };
        let local_ip = flows.on_sent(now, header.peer, !header.is_stranger);
        outbox.push(real, Route { remote: header.peer, local_ip }, None, inner);
        Some(())
    }

    /// Returns false if the message is junk.
    fn on_message(
        &mut self,
        (real, now): (Instant, Time),
        route: Route,
        tenant: Option<usize>,
        message: Message,
    ) -> bool {
        let period = (now - Time::ZERO).as_secs() / COOKIE_LIFE_S + 1;
        let reply = match (message, tenant) {
            (Message::Ping { nonce, cookie, is_standby }, Some(nth))
                if is_equal(&cookie, &self.tenants[nth].cookie) =>
            {
                (self.tenants[nth].heard_at, self.tenants[nth].is_standby) = (now, is_standby);
                let has_port = self.offer_port(now, nth);
                let (forwarded, dropped) = self.counts();
                Message::Pong { nonce, has_port, forwarded, dropped }
            }
            (Message::Ping { nonce, .. }, _) => {
                Message::Challenge { nonce, cookie: self.cookie(route.remote, period) }
            }
            (Message::Proof { cookie, sentry, signature }, _) => {
                let is_ours = |period| is_equal(&cookie, &self.cookie(route.remote, period));
                if !([period, period - 1].into_iter().any(is_ours)
                    && self.proofs.may_check(now, route.remote))
                {
                    return false;
                }
                let has_key = self.key.signed(&statement(&cookie, sentry), &signature);
                if has_key && self.is_own_address(sentry, route) {
                    self.proofs.on_proved(route.remote);
                    self.admit(now, route, cookie);
                    return true;
                }
                Message::Refusal { cookie, has_key }
            }
            (Message::LookUp { name }, Some(_)) => return self.look_up(route, name),
            _ => return false,
        };
        self.inward.push(real, route, None, &reply.encoded());
        true
    }

    fn cookie(&self, address: SocketAddr, period: u64) -> Cookie {
        let hash = blake3::keyed_hash(&self.secret, &(address, period).encoded());
        std::array::from_fn(|nth| hash.as_bytes()[nth])
    }

    fn is_own_address(&self, address: SocketAddr, route: Route) -> bool {
        let ip = route.local_ip.unwrap_or(self.local_addr.ip()).to_canonical();
        address == (ip, self.local_addr.port()).into() || self.aliases.contains(&address)
    }

    /// A process at a tenant's address has replaced it, and keeps its ports, so that peers know it for a restart.
    fn admit(&mut self, now: Time, route: Route, cookie: Cookie) {
        if let Some(tenant) = self.tenants.iter_mut().find(|it| it.route.remote == route.remote) {
            (tenant.route, tenant.cookie, tenant.heard_at) = (route, cookie, now);
            return;
        }
        if self.tenants.len() == MAX_TENANTS {
            let quietest = (1..MAX_TENANTS).min_by_key(|&nth| self.tenants[nth].heard_at);
            quietest.inspect(|&nth| _ = self.tenants.remove(nth));
        }
        tracing::info!(address = %route.remote, "the node has proved its key");
        self.tenants.push(Tenant { route, cookie, heard_at: now, is_standby: false, side: None });
    }

    /// Gives the sentry's port to this tenant if it has the better claim, and says whether it has the port.
    fn offer_port(&mut self, now: Time, nth: usize) -> bool {
        let holder = &self.tenants[0];
        let is_idle = holder.is_standby || now - holder.heard_at >= SILENT_AFTER;
        let takes_over = nth > 0 && is_idle && !self.tenants[nth].is_standby;
        if takes_over {
            self.tenants.swap(0, nth);
            tracing::info!(address = %self.tenants[0].route.remote, "another process has the port");
        }
        nth == 0 || takes_over
    }

    fn look_up(&mut self, route: Route, name: List<u8, MAX_NAME_BYTES>) -> bool {
        let (replier, has_ipv6) = (self.replier.clone(), self.local_addr.is_ipv6());
        let work = move || {
            let found = str::from_utf8(&name.0).ok().and_then(|it| it.to_socket_addrs().ok());
            let found = found.into_iter().flatten().filter(|it| has_ipv6 || it.is_ipv4());
            let addresses = List(found.take(MAX_FOUND).collect());
            let bytes = &Message::Found { name, addresses }.encoded();
            let burst = Burst { route, bytes, segment_bytes: bytes.len() };
            replier.lock().map(|mut socket| socket.send(Instant::now(), burst).ok()).ok();
        };
        let thread = std::thread::Builder::new().name("swell-lookup".into());
        Arc::strong_count(&self.replier) <= MAX_LOOKUPS && thread.spawn(work).is_ok()
    }

    fn outboxes(&mut self) -> impl Iterator<Item = &mut Outbox> {
        let sides = self.tenants.iter_mut().filter_map(|it| Some(&mut it.side.as_mut()?.outbox));
        sides.chain([&mut self.outward, &mut self.inward])
    }

    fn flush(&mut self, real: Instant) {
        self.outboxes().for_each(|outbox| outbox.flush(real));
    }

    /// How many datagrams it has forwarded and dropped.
    fn counts(&mut self) -> (u64, u64) {
        let dropped = self.dropped;
        self.outboxes().fold((0, dropped), |sum, it| (sum.0 + it.sent, sum.1 + it.unsent))
    }

    fn expire(&mut self, now: Time) {
        self.flows.expire(now);
        self.tenants.retain_mut(|tenant| {
            tenant.side.iter_mut().for_each(|side| side.flows.expire(now));
            let is_alive = now - tenant.heard_at < TENANT_LIFE;
            if !is_alive {
                tracing::warn!(address = %tenant.route.remote, "the node has fallen silent");
            }
            is_alive
        });
    }
}

/// It takes the same time wherever the two differ.
fn is_equal(a: &Cookie, b: &Cookie) -> bool {
    u128::from_le_bytes(*a) ^ u128::from_le_bytes(*b) == 0
}
