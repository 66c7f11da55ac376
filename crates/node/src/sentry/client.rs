//! What a node knows of its sentries: where they are, which answer, and which of their ports it may use.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use swell_protocol::SecretKey;
use swell_protocol::wire::List;
use swell_protocol::wire::addresses::MAX_ADDRESSES;

use super::format::{Cookie, MAX_NAME_BYTES, Message, Nonce, statement};
use super::tunnel::Exit;
use crate::random::random_bytes;

const PING_GAP: Duration = Duration::from_millis(200);
/// A sentry gets no new dials once it has left so many pings in a row unanswered. Its links judge it by their own checks.
const MAX_UNANSWERED: usize = 5;
/// How often the sentries' names are looked up again.
const REFRESH: Duration = Duration::from_secs(3);
/// A peer's name is asked for so many times, with this long for each answer.
const LOOKUPS: (usize, Duration) = (3, Duration::from_millis(1200));

/// One of a node's sentries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct SentryStatus {
    /// Its `host:port`, as it was given.
    pub address: String,
    /// Why it does not serve this node, and what to do. It is absent if it does.
    pub fault: Option<String>,
    /// The last round trip to it.
    pub rtt_ms: Option<f64>,
    /// True if dials to the sentry reach this process, and not another with the same key.
    pub has_port: bool,
    /// The datagrams that it has forwarded since it started.
    pub forwarded: u64,
    /// Those that it has dropped: junk, or more than strangers may send.
    pub dropped: u64,
}

#[derive(Default)]
struct Peer {
    status: SentryStatus,
    address: Option<SocketAddr>,
    /// That of the last proof.
    cookie: Cookie,
    /// The pings since its last pong, of which a few are kept.
    pings: Vec<(Nonce, Instant)>,
    answers: bool,
    refusal: Option<&'static str>,
    /// What is to be sent to it at once.
    outbox: Vec<Message>,
    /// True if its address did not answer at the last look-up of its name either.
    was_silent: bool,
}

impl Peer {
    /// Takes the addresses of its name, of which IPv4's come first. It leaves one that has been silent at two look-ups.
    fn choose_address(&mut self, found: &BTreeSet<SocketAddr>) {
        let kept = self.address.filter(|it| found.contains(it));
        let is_dead = !self.answers && self.was_silent;
        let next = kept.and_then(|kept| found.iter().find(|&&it| it > kept)).or(found.first());
        self.was_silent = !self.answers && !is_dead && kept.is_some();
        self.address = kept.filter(|_| !is_dead).or(next.copied()).or(self.address);
    }
}

/// False if this host could not send to the address, as with IPv4 on a host that has only IPv6. It sends nothing.
fn has_route(address: SocketAddr) -> bool {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let outcome = UdpSocket::bind((any, 0)).and_then(|socket| socket.connect(address));
    !outcome.is_err_and(|error| error.kind() == io::ErrorKind::NetworkUnreachable)
}

struct State {
    sentries: Vec<Peer>,
    ping_at: Instant,
    is_standby: bool,
    /// The names that threads wait for, each with its answer.
    names: BTreeMap<Vec<u8>, Option<Vec<SocketAddr>>>,
}

/// It is shared by the node's threads.
pub struct Sentries {
    key: SecretKey,
    state: Mutex<State>,
    found: Condvar,
    has_changed: AtomicBool,
}

impl Sentries {
    /// Names are looked up on a thread, which ends soon after this is dropped.
    pub fn new(names: &[String], key: SecretKey, has_ipv6: bool) -> io::Result<Arc<Self>> {
        let sentry = |name: &String| Peer {
            status: SentryStatus { address: name.clone(), ..SentryStatus::default() },
            address: name.parse().ok().map(canonical),
            ..Peer::default()
        };
        let sentries = Vec::from_iter(names.iter().map(sentry));
        let has_names = sentries.iter().any(|it| it.address.is_none());
        let state =
            State { sentries, ping_at: Instant::now(), is_standby: false, names: BTreeMap::new() };
        let (found, has_changed) = Default::default();
        let this = Arc::new(Self { key, state: state.into(), found, has_changed });
        let (weak, names) = (Arc::downgrade(&this), names.to_vec());
        let resolve = move || {
            while weak.strong_count() > 0 {
                for (nth, name) in names.iter().enumerate() {
                    let found = name.to_socket_addrs().into_iter().flatten().map(canonical);
                    let found = found.filter(|&it| (has_ipv6 || it.is_ipv4()) && has_route(it));
                    let found = BTreeSet::from_iter(found);
                    if let Some(this) = weak.upgrade() {
                        this.state().sentries[nth].choose_address(&found);
                    }
                }
                std::thread::sleep(REFRESH);
            }
        };
        if has_names {
            std::thread::Builder::new().name("swell-sentries".into()).spawn(resolve)?;
        }
        Ok(this)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn count(&self) -> usize {
        self.state().sentries.len()
    }

    pub(super) fn addresses(&self) -> [Option<SocketAddr>; MAX_ADDRESSES] {
        let state = self.state();
        std::array::from_fn(|nth| state.sentries.get(nth)?.address)
    }

    /// The ports from which this process can dial now.
    pub fn exits(&self) -> Vec<Exit> {
        let state = self.state();
        let answering = (0..).zip(&state.sentries).filter(|(_, it)| it.answers);
        answering.map(|(sentry, it)| Exit::new(sentry, !it.status.has_port)).collect()
    }

    /// True if the [`exits`](Self::exits) have changed since [`take_change`](Self::take_change).
    pub fn has_changed(&self) -> bool {
        self.has_changed.load(Relaxed)
    }

    pub fn take_change(&self) -> bool {
        self.has_changed() && self.has_changed.swap(false, Relaxed)
    }

    pub fn set_standby(&self, is_standby: bool) {
        self.state().is_standby = is_standby;
    }

    pub fn status(&self) -> Vec<SentryStatus> {
        let status = |it: &Peer| {
            let fault = match it.address {
                _ if it.answers => None,
                None => Some("its name has no address that `listen` can reach; check DNS"),
                Some(_) => it.refusal.or(Some("it does not answer; start it, and let UDP through")),
            };
            SentryStatus { fault: fault.map(String::from), ..it.status.clone() }
        };
        self.state().sentries.iter().map(status).collect()
    }

    /// Has the sentries look up a peer's `host:port`. It blocks.
    pub fn look_up(&self, name: &str) -> Vec<SocketAddr> {
        let (name, mut state) = (name.as_bytes(), self.state());
        for _ in (0..LOOKUPS.0).take_while(|_| name.len() <= MAX_NAME_BYTES) {
            state.names.entry(name.into()).or_default();
            let question = Message::LookUp { name: List(name.into()) };
            let answering = state.sentries.iter_mut().filter(|it| it.answers);
            answering.for_each(|it| it.outbox.push(question.clone()));
            let is_open = |state: &mut State| state.names.get(name).is_some_and(Option::is_none);
            let waited = self.found.wait_timeout_while(state, LOOKUPS.1, is_open);
            state = waited.unwrap_or_else(PoisonError::into_inner).0;
            if let Some(Some(found)) = state.names.remove(name) {
                return found;
            }
        }
        Vec::new()
    }

    pub(super) fn next_due(&self) -> Instant {
        self.state().ping_at
    }

    /// Gives `send` the messages that are due.
    pub(super) fn tend(&self, now: Instant, mut send: impl FnMut(SocketAddr, &Message)) {
        let mut state = self.state();
        let (is_due, is_standby) = (now >= state.ping_at, state.is_standby);
        if is_due {
            state.ping_at = now + PING_GAP;
        }
        for sentry in &mut state.sentries {
            let Some(address) = sentry.address else { continue };
            let has_proof = sentry.outbox.iter().any(|it| matches!(it, Message::Proof { .. }));
            sentry.outbox.drain(..).for_each(|message| send(address, &message));
            // A refused proof would otherwise be repeated at the pace of the round trip.
            if !(is_due || (has_proof && sentry.refusal.is_none())) {
                continue;
            }
            if sentry.pings.len() == MAX_UNANSWERED {
                sentry.pings.remove(0);
                if std::mem::take(&mut sentry.answers) {
                    tracing::warn!(%address, "a sentry has stopped answering");
                    self.has_changed.store(true, Relaxed);
                }
            }
            let random = random_bytes();
            let nonce = std::array::from_fn(|nth| random[nth]);
            sentry.pings.push((nonce, now));
            send(address, &Message::Ping { nonce, cookie: sentry.cookie, is_standby });
        }
    }

    pub(super) fn on_message(&self, now: Instant, nth: usize, message: Message) {
        let state = &mut *self.state();
        let sentry = &mut state.sentries[nth];
        let Some(address) = sentry.address else { return };
        let ping_of = |nonce| sentry.pings.iter().position(|it| it.0 == nonce);
        match message {
            Message::Challenge { nonce, cookie } => {
                let Some(ping) = ping_of(nonce) else { return };
                // Each ping buys one signature, and still counts as unanswered.
                sentry.pings[ping].0 = std::array::from_fn(|nth| random_bytes()[nth]);
                let signature = self.key.sign(&statement(&cookie, address));
                sentry.outbox.push(Message::Proof { cookie, sentry: address, signature });
                sentry.cookie = cookie;
            }
            Message::Refusal { cookie, has_key } if cookie == sentry.cookie => {
                let refusal = match has_key {
                    true => "it is behind a NAT; start it with `--reached-at` and this address",
                    false => "it is for another key; start it with this node's key after `--for`",
                };
                if sentry.refusal.replace(refusal) != Some(refusal) {
                    tracing::warn!(%address, "a sentry refuses this node: {refusal}");
                }
            }
            Message::Pong { nonce, has_port, forwarded, dropped } => {
                let Some(ping) = ping_of(nonce) else { return };
                let rtt = now.saturating_duration_since(sentry.pings[ping].1);
                sentry.pings.drain(..=ping);
                let status = &mut sentry.status;
                if (sentry.answers, status.has_port) != (true, has_port) {
                    tracing::info!(%address, has_port, "a sentry serves this node");
                    self.has_changed.store(true, Relaxed);
                }
                (sentry.answers, sentry.refusal) = (true, None);
                (status.has_port, status.rtt_ms) = (has_port, Some(rtt.as_secs_f64() * 1e3));
                (status.forwarded, status.dropped) = (forwarded, dropped);
            }
            // Another sentry's name server may do better than one that has found nothing.
            Message::Found { name, addresses } if !addresses.0.is_empty() => {
                state.names.entry(name.0).and_modify(|found| *found = Some(addresses.0));
                self.found.notify_all();
            }
            _ => {}
        }
    }
}

fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_used_by_the_address_that_answers() {
        let [four, six] = ["192.0.2.1:9", "[2001:db8::1]:9"].map(|it| it.parse().unwrap());
        let mut sentry = Peer::default();
        let mut look_up = |answers, found: &[SocketAddr]| {
            sentry.answers = answers;
            sentry.choose_address(&found.iter().copied().collect());
            sentry.address.unwrap()
        };
        let chosen = [false, false, false, true, false, true].map(|it| look_up(it, &[six, four]));
        assert_eq!(chosen, [four, four, six, six, six, six]);
        assert_eq!([look_up(true, &[]), look_up(true, &[four])], [six, four]);
    }
}
