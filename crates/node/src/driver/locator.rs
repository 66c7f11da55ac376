//! The I/O of the protocol's [directory of address records](swell_protocol::addresses): this node's own names,
//! probes and lookups. Each of those blocks for seconds, so it has a thread of its own.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use swell_protocol::addresses::{Input, Output};
use swell_protocol::{ChainId, PeerId, PublicKey, live};

use super::Driver;
use super::inbox::Mailer;
use crate::advertise;
use crate::clock::unix_ms;
use crate::transport::{Prober, Transport};

/// How often this node's names are looked up again, the policy for dials is worked out, and tips hear the wall clock.
const REFRESH: Duration = Duration::from_secs(3);

/// More lookups than this are under way only if name servers hang. Further ones are dropped, and asked for again.
const MAX_LOOKUPS: usize = 32;

pub struct Locator {
    chain: ChainId,
    /// Each `host:port` that the operator advertises, and what it last stood for.
    advertised: Vec<(String, Vec<SocketAddr>)>,
    /// When to look those up again. There is no such time while that is under way.
    resolve_at: Option<Instant>,
    has_warned: bool,
    policy_at: Instant,
    lookups: usize,
    /// For the protocol, after the input that it is now being given.
    news: VecDeque<Input>,
    mailer: Mailer,
}

impl Locator {
    pub fn new(chain: ChainId, advertised: Vec<String>, now: Instant, mailer: Mailer) -> Self {
        Self {
            chain,
            advertised: advertised.into_iter().map(|it| (it, Vec::new())).collect(),
            resolve_at: Some(now),
            has_warned: false,
            policy_at: now,
            lookups: 0,
            news: VecDeque::new(),
            mailer,
        }
    }

    pub fn advertises(&self) -> bool {
        !self.advertised.is_empty()
    }

    pub fn poll_input(&mut self) -> Option<swell_protocol::Input> {
        self.news.pop_front().map(swell_protocol::Input::Addresses)
    }

    /// Notes where a new link's handshake was, or whose dial has failed.
    pub fn observe(
        &mut self,
        input: &live::Input,
        transport: &Transport,
        key_of: impl FnOnce(PeerId) -> Option<PublicKey>,
    ) {
        self.news.extend(match *input {
            live::Input::Connected { peer, .. } => {
                transport.handshake_of(peer).map(|(key, at)| Input::Linked(peer, key, at))
            }
            live::Input::Disconnected(peer) if transport.has_failed_dial(peer) => {
                key_of(peer).map(|key| Input::Unreached(peer, key))
            }
            _ => None,
        });
    }

    /// Runs `work` on a new thread, and then `finish` on the network thread. Returns false if there is no thread.
    fn spawn<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
        finish: impl FnOnce(&mut Driver, T) + Send + 'static,
    ) -> bool {
        let mailer = self.mailer.clone();
        let thread = std::thread::Builder::new().name("swell-locate".into());
        let run = move || {
            let outcome = work();
            mailer.send_blocking(move |driver| finish(driver, outcome));
        };
        thread.spawn(run).is_ok()
    }

    /// Looks up this node's names, if that is due. Numbers need no thread, and never change.
    fn resolve(&mut self, now: Instant) {
        if self.resolve_at.take_if(|at| now >= *at).is_none() {
            return;
        }
        let names = Vec::from_iter(self.advertised.iter().map(|(name, _)| name.clone()));
        if let Ok(numbers) = names.iter().map(|it| it.parse().map(|it| vec![it])).collect() {
            return self.on_resolved(now, numbers);
        }
        let work = move || names.iter().map(|name| advertise::resolve(name)).collect();
        let finish = |driver: &mut Driver, found| {
            driver.locator.on_resolved(driver.now.real, found);
            driver.locator.resolve_at = Some(driver.now.real + REFRESH);
        };
        if !self.spawn(work, finish) {
            self.resolve_at = Some(now + REFRESH);
        }
    }

    /// When the name server is down, a name's last answer is the best guess.
    fn on_resolved(&mut self, now: Instant, found: Vec<Vec<SocketAddr>>) {
        for ((name, addresses), found) in self.advertised.iter_mut().zip(found) {
            if !found.is_empty() && found != *addresses {
                tracing::info!(name, addresses = ?found, "advertising");
                (*addresses, self.policy_at) = (found, now);
            } else if addresses.is_empty() && !std::mem::replace(&mut self.has_warned, true) {
                tracing::warn!(name, "this name has no address for peers; check `advertise`");
            }
        }
        let addresses = self.own_addresses();
        if !addresses.is_empty() || self.advertised.is_empty() {
            self.news.push_back(Input::Advertise(addresses, unix_ms()));
        }
    }

    fn own_addresses(&self) -> Vec<SocketAddr> {
        advertise::choose(self.advertised.iter().map(|(_, addresses)| addresses.as_slice()))
    }
}

impl Driver {
    pub(super) fn tend_locator(&mut self) {
        let now = self.now.real;
        self.locator.resolve(now);
        while let Some((key, address)) = self.transport.poll_proven() {
            self.locator.news.push_back(Input::Probed(key, address, true));
        }
        while let Some((key, address)) = self.transport.poll_answered_knock() {
            self.locator.news.push_back(Input::KnockAnswered(key, address));
        }
        if now >= self.locator.policy_at {
            self.locator.policy_at = now + REFRESH;
            let (members, own) = (self.swarm().live().members(), self.locator.own_addresses());
            let input = Input::Policy(self.addresses.policy(members, own));
            self.handle(swell_protocol::Input::Addresses(input));
            self.offer_paths();
            self.handle(swell_protocol::tips::Input::Clock(unix_ms()));
        }
    }

    fn offer_paths(&mut self) {
        let theirs = self.swarm().directory().alternatives().collect();
        self.transport.set_addresses(self.now, self.locator.own_addresses(), theirs);
    }

    /// Dials a peer at an address from its record, or else at the one that the roster or the operator gives.
    pub(super) fn dial(&mut self, peer: PeerId) {
        let swarm = self.engine.swarm();
        let key = self.addresses.key_of(peer);
        match key.and_then(|key| Some((key, swarm.directory().locate(&key)?))) {
            Some((key, address)) => self.transport.dial(peer, key, address),
            None => self.addresses.dial(swarm.slot(), peer, &mut self.transport),
        }
    }

    pub(super) fn obey_directory(&mut self, output: Output) {
        match output {
            Output::Dial(peer, key) => {
                let is_unlinked = self.transport.address_of(peer).is_none();
                if is_unlinked && self.addresses.key_of(peer) == Some(key) {
                    self.transport.close(self.now, peer);
                    self.dial(peer);
                }
            }
            Output::Probe(key, address) if self.transport.sentries().is_some() => {
                self.try_through_sentries(key, address);
            }
            Output::LookUp(..) if self.transport.sentries().is_some() => {}
            Output::Probe(key, address) => {
                let prober = self.prober();
                let finish = move |driver: &mut Driver, is_there| {
                    tracing::debug!(%key, %address, is_there, "probed an advertised address");
                    driver.locator.news.push_back(Input::Probed(key, address, is_there));
                };
                if !self.locator.spawn(move || prober.finds(key, address), finish) {
                    finish(self, false);
                }
            }
            Output::Knock(key, address) => self.transport.knock(self.now, key, address),
            Output::LookUp(asked, subject) => self.look_up(asked, subject),
            Output::Publish(records) => {
                self.transport.records.replace(&records);
                self.offer_paths();
            }
            Output::PublishDescendants(records) => self.transport.records.descendants = records,
            Output::Save(records) => {
                self.addresses.set_proven(&records, &mut self.transport);
                self.store().note_addresses(records);
                self.disk.write();
            }
        }
    }

    /// A probe's own socket would show this node's address. So it tries a path if it has a link, and otherwise dials.
    /// The probe counts as failed, until one of those proves the address.
    fn try_through_sentries(&mut self, key: PublicKey, address: SocketAddr) {
        self.locator.news.push_back(Input::Probed(key, address, false));
        let peer = match &self.addresses.upstreams[..] {
            [] => self.addresses.epochs().iter().find_map(|epoch| epoch.find(&key)),
            all => (0..).zip(all).find(|(_, it)| it.key == key).map(|(nth, _)| PeerId(nth)),
        };
        let Some(peer) = peer else { return };
        if self.transport.address_of(peer).is_some() {
            return self.transport.try_path(self.now, peer, address);
        }
        self.transport.close(self.now, peer);
        self.transport.dial(peer, key, address);
    }

    fn prober(&self) -> Prober {
        let local_ip: IpAddr = self.transport.socket().local_addr().ip();
        Prober { chain: self.locator.chain, local_ip }
    }

    fn look_up(&mut self, asked: PublicKey, subject: PublicKey) {
        let epoch = self.swarm().live().members().current_epoch();
        let listed = epoch.find(&asked).and_then(|peer| epoch.validator(peer)?.address.clone());
        let (proven, prober) = (self.swarm().directory().locate(&asked), self.prober());
        let work = move || {
            let listed = listed.iter().flat_map(|it| it.to_socket_addrs().into_iter().flatten());
            let mut addresses = proven.into_iter().chain(listed.filter(|&it| Some(it) != proven));
            addresses.by_ref().take(3).find_map(|at| prober.look_up(asked, at, subject).ok())?
        };
        let finish = |driver: &mut Driver, record: Option<_>| {
            driver.locator.lookups -= 1;
            driver.locator.news.extend(record.map(Box::new).map(Input::Found));
        };
        if self.locator.lookups < MAX_LOOKUPS && self.locator.spawn(work, finish) {
            self.locator.lookups += 1;
        }
    }
}
