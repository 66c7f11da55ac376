//! The epochs that this node still deals with, and where their validators are.
//!
//! A validator that has left stays welcome for as long as its custody is owed. Names are looked up
//! afresh for every dial, on threads that exist only if the roster has names.

use std::collections::{BTreeMap, HashSet};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use swell_protocol::wire::addresses::KnownRecord;
use swell_protocol::{Calendar, DialPolicy, Epoch, Membership, PeerId, PublicKey, Slot};

use super::inbox::Mailer;
use crate::error::Error;
use crate::followers::Upstream;
use crate::prints::EpochPrint;
use crate::socket::has_route;
use crate::transport::Transport;
use crate::validators::{MAX_FUTURE_EPOCHS, ValidatorSet};

/// A validator can make its own name server as slow as it likes. So each lookup has a thread of its
/// own, and there is room for a third of a large roster. Each also takes a descriptor.
const MAX_LOOKUPS: usize = 512;

/// A name whose last lookup was overdue is looked up again only while fewer than this are under way.
const MAX_SLOW_LOOKUPS: usize = 64;

/// A lookup cannot be cancelled, but after this long its dial goes on without it.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(2);

/// A running node takes so many sets for the retained slots and later ones. With the default retention,
/// that is a new one in every slot of 300 ms. Expired sets do not count, so passing slots always make room.
const MAX_RETAINED_EPOCHS: usize = 2048;

/// It takes more than the first of these only while their tables of keys have fewer entries in all than the second.
const LARGE_EPOCHS: (usize, usize) = (256, 256 * 10_000);

/// Every epoch has a table of all the keys that came before it, so their number has a limit: several
/// times the largest roster.
const MAX_KEYS: usize = 50_000;

pub struct AddressBook {
    /// A follower's. Each one's [`PeerId`] is its position here.
    pub upstreams: Vec<Upstream>,
    /// The other sources that its protocol has found. It dials nobody else.
    found: BTreeMap<PeerId, Upstream>,
    /// Oldest first, and never empty.
    epochs: Vec<Arc<Epoch>>,
    /// The one that was made last. Its table has every key since the start.
    latest: Arc<Epoch>,
    /// The epochs that have no slot from this one on have expired.
    oldest: Slot,
    /// What each of them was made from.
    sets: Vec<(Arc<ValidatorSet>, EpochPrint)>,
    /// The keys of the epochs that were given to the running node, expired or not, and of the first.
    keys: HashSet<PublicKey>,
    /// How often each validator that is about to move has been dialled.
    movers: BTreeMap<PeerId, usize>,
    names: BTreeMap<PeerId, Name>,
    /// The addresses that the welcome epochs give as numbers.
    numeric: HashSet<SocketAddr>,
    /// The best proven address of each validator that has an address record.
    proven: Vec<SocketAddr>,
    /// How many lookups are under way.
    lookups: usize,
    look_up: fn(&str, IpAddr, usize) -> Option<SocketAddr>,
    mailer: Mailer,
}

#[derive(Default)]
struct Name {
    address: Option<SocketAddr>,
    /// Which of the name's addresses is dialled. A failed dial moves on to the next.
    turn: usize,
    was_looked_up: bool,
    /// There is one lookup for each peer at most.
    looking: bool,
    was_slow: bool,
    /// The key of the dial that waits for the lookup, and until when.
    waiting: Option<(PublicKey, Instant)>,
}

impl Name {
    /// Lets the waiting dial go on. When the name server is down, the last answer is the best guess.
    fn release(&mut self, peer: PeerId, transport: &mut Transport) {
        match (self.waiting.take(), self.address) {
            (Some((key, _)), Some(address)) => transport.dial(peer, key, address),
            (Some(_), None) => transport.fail_dial(peer),
            (None, _) => {}
        }
    }
}

impl AddressBook {
    pub fn new(first: ValidatorSet, mailer: Mailer) -> Self {
        let epochs = vec![Arc::new(first.clone().into_epoch(None))];
        let (movers, names) = Default::default();
        let print = EpochPrint::of(&first);
        Self {
            upstreams: Vec::new(),
            found: BTreeMap::new(),
            latest: epochs[0].clone(),
            epochs,
            oldest: 0,
            keys: keys_of(&first).collect(),
            sets: vec![(Arc::new(first), print)],
            movers,
            names,
            numeric: HashSet::new(),
            proven: Vec::new(),
            lookups: 0,
            look_up,
            mailer,
        }
    }

    pub fn epochs(&self) -> &[Arc<Epoch>] {
        &self.epochs
    }

    /// What the epoch that begins at this slot was made from.
    pub fn set(&self, first_slot: Slot) -> Option<&Arc<ValidatorSet>> {
        let place = self.sets.binary_search_by_key(&first_slot, |(set, _)| set.first_slot);
        Some(&self.sets[place.ok()?].0)
    }

    /// The sets of the epochs that have not expired.
    pub fn unexpired(&self) -> impl Iterator<Item = Arc<ValidatorSet>> {
        self.sets[self.over_by(self.oldest)..].iter().map(|(set, _)| set.clone())
    }

    pub fn prints(&self) -> Vec<EpochPrint> {
        self.sets.iter().map(|(_, print)| print.clone()).collect()
    }

    /// Whether there is room during `slot` for a new set from a client, which could give them without end.
    pub fn check_room(
        &self,
        calendar: Calendar,
        slot: Slot,
        set: &ValidatorSet,
        limits_future: bool,
    ) -> Result<(), Error> {
        let future = self.epochs.iter().filter(|epoch| epoch.first_slot() > slot).count();
        // A chain can give a refused set again when its time comes, but nothing reloads a roster.
        let is_far = limits_future && set.first_slot > slot && future >= MAX_FUTURE_EPOCHS;
        let retained = self.epochs.len() - self.over_by(calendar.oldest(slot));
        let most =
            (LARGE_EPOCHS.1 / self.latest.key_count()).clamp(LARGE_EPOCHS.0, MAX_RETAINED_EPOCHS);
        if retained >= most || is_far {
            return Err(Error::TooManyEpochs);
        }
        self.check_keys(set)
    }

    /// Keys that a start has only from expired sets do not count, or no restart would help.
    pub fn check_keys(&self, set: &ValidatorSet) -> Result<(), Error> {
        if self.latest.key_count() + set.roster.validators().len() <= MAX_KEYS {
            return Ok(());
        }
        let mut keys = self.keys.clone();
        self.unexpired().for_each(|set| keys.extend(keys_of(&set)));
        let known = keys.len();
        keys.extend(keys_of(set));
        if keys.len() > known.max(MAX_KEYS) { Err(Error::TooManyKeys) } else { Ok(()) }
    }

    /// Like [`insert`](Self::insert), for a set that counts against the limits.
    pub fn give(&mut self, set: Arc<ValidatorSet>) -> Arc<Epoch> {
        self.keys.extend(keys_of(&set));
        self.insert(set)
    }

    /// Adds an epoch where none begins. No limit applies: a node that starts can only guess its slot,
    /// and so cannot tell which of its sets are future ones.
    pub fn insert(&mut self, set: Arc<ValidatorSet>) -> Arc<Epoch> {
        self.latest = Arc::new((*set).clone().into_epoch(Some(&self.latest)));
        let place = self.epochs.partition_point(|epoch| epoch.first_slot() < set.first_slot);
        self.epochs.insert(place, self.latest.clone());
        self.sets.insert(place, (set.clone(), EpochPrint::of(&set)));
        self.latest.clone()
    }

    /// Stops welcoming the epochs that have no slot from `oldest` on, until the clock goes back. Says
    /// whether that is a change.
    pub fn expire(&mut self, oldest: Slot) -> bool {
        let was = std::mem::replace(&mut self.oldest, oldest);
        self.over_by(was) != self.over_by(oldest)
    }

    /// Forgets those epochs. The disk still has their sets.
    pub fn prune(&mut self, oldest: Slot) {
        let over = self.over_by(oldest);
        self.epochs.drain(..over);
        self.sets.drain(..over);
    }

    fn over_by(&self, slot: Slot) -> usize {
        self.epochs[1..].partition_point(|next| next.first_slot() <= slot)
    }

    /// Names a source that a follower has found, or forgets it. A dial fails if a peer may not have it go to that address.
    pub fn assign_source(
        &mut self,
        peer: PeerId,
        node: Option<(PublicKey, Option<SocketAddr>)>,
        members: &Membership,
    ) {
        self.names.entry(peer).and_modify(|name| (name.address, name.waiting) = (None, None));
        self.found.remove(&peer);
        if let Some((key, address)) =
            node.filter(|it| it.1.is_none_or(|at| self.policy(members, Vec::new()).allows(at)))
        {
            self.found.insert(peer, Upstream { key, address: address.map(|it| it.to_string()) });
        }
    }

    /// True if this is a connection that a follower has dialled, and not to an upstream.
    pub fn is_found(&self, peer: PeerId) -> bool {
        !self.upstreams.is_empty() && peer.index() >= self.upstreams.len()
    }

    /// The key of a validator, or of a follower's source.
    pub fn key_of(&self, peer: PeerId) -> Option<PublicKey> {
        let source = self.upstreams.get(peer.index()).or_else(|| self.found.get(&peer));
        let validator = || self.epochs.iter().find_map(|epoch| Some(epoch.validator(peer)?.key));
        if self.upstreams.is_empty() { validator() } else { source.map(|it| it.key) }
    }

    /// Tells the transport which validators are welcome. At a follower, none is.
    pub fn brief(&mut self, transport: &mut Transport) {
        let unexpired = &self.epochs[self.over_by(self.oldest)..];
        let epochs = if self.upstreams.is_empty() { unexpired } else { &[] };
        let validators = epochs.iter().flat_map(|epoch| epoch.roster().validators());
        self.numeric =
            validators.filter_map(|validator| validator.address.as_ref()?.parse().ok()).collect();
        transport.admit(epochs.to_vec(), self.listed());
    }

    /// Where they are, as far as that is known.
    fn listed(&self) -> HashSet<SocketAddr> {
        let found = self.names.values().filter_map(|name| name.address);
        self.numeric.iter().chain(&self.proven).copied().chain(found).collect()
    }

    /// Has the validators that have moved come first in a flood, as they did at their old addresses.
    pub fn set_proven(&mut self, records: &[KnownRecord], transport: &mut Transport) {
        let validators = records.iter().filter(|it| self.latest.find(&it.record.key()).is_some());
        self.proven = validators.filter_map(|known| known.proven().next()).collect();
        transport.list(self.listed());
    }

    /// Which addresses from records this node may dial, given those that it advertises.
    pub fn policy(&self, members: &Membership, advertised: Vec<SocketAddr>) -> DialPolicy {
        let upstreams = self.upstreams.iter().filter_map(|it| it.address.as_ref());
        let own = upstreams.chain(members.my_entry().and_then(|it| it.address.as_ref()));
        let resolved = |peer| self.names.get(&peer)?.address;
        let policy = match self.upstreams.is_empty() {
            true => DialPolicy::default().with_roster(members.current_epoch(), resolved),
            // A follower's names are those of its upstreams.
            false => (0..)
                .map(PeerId)
                .zip(&self.upstreams)
                .filter_map(|(peer, it)| it.address.as_ref().and(resolved(peer)))
                .fold(DialPolicy::default(), DialPolicy::with_own)
                .with_roster(members.current_epoch(), |_| None),
        };
        own.filter_map(|it| it.parse().ok()).chain(advertised).fold(policy, DialPolicy::with_own)
    }

    /// Where to dial a validator. If future epochs give it other addresses, it may or may not have
    /// moved yet, so dials take turns: the present one, the newest, and one of those between. To a node that
    /// replays, all of history is the future.
    fn locate(&mut self, slot: Slot, peer: PeerId) -> Option<(PublicKey, String)> {
        let peer = match self.upstreams.get(peer.index()).or_else(|| self.found.get(&peer)) {
            Some(Upstream { key, address: Some(address) }) => return Some((*key, address.clone())),
            Some(Upstream { key, .. }) => self.epochs.iter().find_map(|epoch| epoch.find(key))?,
            None if self.is_found(peer) => return None,
            None => peer,
        };
        let (begun, coming) =
            self.epochs.split_at(self.epochs.partition_point(|epoch| epoch.first_slot() <= slot));
        let present = begun.iter().rev().find_map(|epoch| epoch.validator(peer));
        let entries = present.into_iter().chain(coming.iter().filter_map(|it| it.validator(peer)));
        let mut places =
            Vec::from_iter(entries.filter_map(|it| Some((it.key, it.address.as_ref()?))));
        places.dedup();
        let mut turn = || *self.movers.entry(peer).and_modify(|dials| *dials += 1).or_default();
        let (key, address) = match places[..] {
            [] => return None,
            [only] => only,
            [first, last] => [first, last][turn() % 2],
            [first, ref between @ .., last] => {
                let turn = turn();
                [first, last, between[turn / 3 % between.len()]][turn % 3]
            }
        };
        Some((key, address.clone()))
    }

    /// Stops waiting for the lookups that are overdue.
    pub fn expire_lookups(&mut self, now: Instant, transport: &mut Transport) {
        for (&peer, name) in &mut self.names {
            if name.waiting.is_some_and(|(_, until)| now >= until) {
                name.release(peer, transport);
            }
        }
    }

    pub fn dial(&mut self, slot: Slot, peer: PeerId, transport: &mut Transport) {
        let Some((key, address)) = self.locate(slot, peer) else {
            return transport.fail_dial(peer);
        };
        if let Ok(address) = address.parse() {
            return transport.dial(peer, key, address);
        }
        let name = self.names.entry(peer).or_default();
        let deadline = Instant::now() + LOOKUP_PATIENCE;
        name.waiting.get_or_insert((key, deadline));
        if name.looking {
            return;
        }
        let turn = name.turn + usize::from(transport.has_failed_dial(peer));
        let (mailer, look_up) = (self.mailer.clone(), self.look_up);
        let local_ip = transport.socket().local_addr().ip();
        let sentries = transport.sentries().cloned();
        let lookup = move || {
            let found = match sentries {
                Some(sentries) => take_turns(sentries.look_up(&address), turn),
                None => look_up(&address, local_ip, turn),
            };
            let was_slow = Instant::now() > deadline;
            mailer.send_blocking(move |driver| {
                let (addresses, transport) = (&mut driver.addresses, &mut driver.transport);
                addresses.lookups -= 1;
                let name = addresses.names.entry(peer).or_default();
                let changed = found.is_some() && found != name.address;
                if !std::mem::replace(&mut name.was_looked_up, true) && found.is_none() {
                    tracing::warn!(address, "cannot resolve a validator's name; check the roster");
                }
                (name.address, name.turn, name.looking, name.was_slow) =
                    (found.or(name.address), turn, false, was_slow);
                name.release(peer, transport);
                if changed {
                    transport.list(addresses.listed());
                }
            });
        };
        let most = if name.was_slow { MAX_SLOW_LOOKUPS } else { MAX_LOOKUPS };
        let thread = std::thread::Builder::new().name("swell-lookup".into());
        if self.lookups < most && thread.spawn(lookup).is_ok() {
            name.looking = true;
            self.lookups += 1;
        } else {
            name.release(peer, transport);
        }
    }
}

fn keys_of(set: &ValidatorSet) -> impl Iterator<Item = PublicKey> {
    set.roster.validators().iter().map(|validator| validator.key)
}

fn look_up(name: &str, local_ip: IpAddr, turn: usize) -> Option<SocketAddr> {
    choose(name.to_socket_addrs().ok()?.collect(), local_ip, turn)
}

/// Takes turns among the addresses that have a route. If none has, one may appear during the dial.
fn choose(mut found: Vec<SocketAddr>, local_ip: IpAddr, turn: usize) -> Option<SocketAddr> {
    found.retain(|address| local_ip.is_ipv6() || address.is_ipv4());
    let routed = Vec::from_iter(found.iter().copied().filter(|&to| has_route(local_ip, to)));
    take_turns(if routed.is_empty() { found } else { routed }, turn)
}

fn take_turns(mut choices: Vec<SocketAddr>, turn: usize) -> Option<SocketAddr> {
    choices.sort();
    Some(choices[turn.checked_rem(choices.len())?])
}

#[cfg(test)]
mod tests {
    use swell_protocol::live::Input;
    use swell_protocol::{ChainId, Roster, SecretKey, Validator};

    use super::*;
    use crate::driver::inbox;
    use crate::socket::UdpSocket;
    use crate::transport::Kind;

    #[test]
    #[cfg(target_os = "linux")]
    fn an_address_with_no_route_is_chosen_only_if_there_is_no_other() {
        // The kernel gives an ordinary socket no route to a broadcast address.
        let [first, second, unrouted] =
            ["127.0.0.1:1", "127.0.0.1:2", "127.255.255.255:1"].map(|it| it.parse().unwrap());
        let local_ip = IpAddr::from([127, 0, 0, 1]);
        let chosen = [0, 1, 2].map(|turn| choose(vec![unrouted, second, first], local_ip, turn));
        assert_eq!(chosen, [first, second, first].map(Some));
        assert_eq!(choose(vec![unrouted], local_ip, 0), Some(unrouted));
    }

    #[test]
    fn a_hung_resolver_does_not_hold_a_dial() {
        let validator = Validator {
            key: SecretKey::from_bytes([1; 32]).public(),
            address: Some("localhost:7400".into()),
            stake: 1,
            up_mbps: Some(10.0),
            down_mbps: Some(10.0),
            region: None,
        };
        let set = ValidatorSet::new(0, Roster::new(vec![validator]).unwrap(), [0; 32]);
        // Nobody reads the inbox, so no answer ever comes.
        let (mailer, _inbox) = inbox::channel().unwrap();
        let mut addresses = AddressBook::new(set, mailer);
        let socket = UdpSocket::adopt(std::net::UdpSocket::bind("127.0.0.1:0").unwrap()).unwrap();
        let key = SecretKey::from_bytes([2; 32]);
        let mut transport =
            Transport::new(&ChainId::named("test"), &key, Kind::Validator, Box::new(socket));
        for _ in 0..2 {
            let before = Instant::now();
            addresses.dial(0, PeerId(0), &mut transport);
            addresses.expire_lookups(before, &mut transport);
            assert!(transport.poll_input().is_none());
            addresses.expire_lookups(Instant::now() + LOOKUP_PATIENCE, &mut transport);
            assert!(matches!(transport.poll_input(), Some(Input::Disconnected(PeerId(0)))));
        }
    }

    #[test]
    fn a_validator_is_dialled_at_its_present_address_and_at_each_coming_one() {
        let set = |first_slot, address: &str| {
            let (key, address) = (SecretKey::from_bytes([1; 32]).public(), Some(address.into()));
            let validator =
                Validator { key, address, stake: 1, up_mbps: None, down_mbps: None, region: None };
            ValidatorSet::new(first_slot, Roster::new(vec![validator]).unwrap(), [0; 32])
        };
        let (mailer, _inbox) = inbox::channel().unwrap();
        let mut addresses = AddressBook::new(set(0, "past:1"), mailer);
        for (first_slot, address) in (10..).step_by(10).zip(["a:1", "a:1", "b:1", "c:1", "d:1"]) {
            addresses.insert(Arc::new(set(first_slot, address)));
        }
        let dialled = Vec::from_iter((0..7).map(|_| addresses.locate(15, PeerId(0)).unwrap().1));
        assert_eq!(dialled, ["a:1", "d:1", "b:1", "a:1", "d:1", "c:1", "a:1"]);
    }

    #[test]
    fn names_that_hang_do_not_hold_up_the_lookup_of_another() {
        static RESOLVER: std::sync::RwLock<()> = std::sync::RwLock::new(());
        let validator = |n: u8| Validator {
            key: SecretKey::from_bytes([n; 32]).public(),
            address: Some(if n < 100 { "hung:7400" } else { "sound:7400" }.into()),
            stake: 1,
            up_mbps: None,
            down_mbps: None,
            region: None,
        };
        let roster = Roster::new((0..=100).map(validator).collect()).unwrap();
        let (mailer, mut inbox) = inbox::channel().unwrap();
        let mut addresses = AddressBook::new(ValidatorSet::new(0, roster, [0; 32]), mailer);
        addresses.look_up = |name, _, _| {
            drop(name.starts_with("hung").then(|| RESOLVER.read()));
            None
        };
        let _hung = RESOLVER.write();
        let socket = UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let key = SecretKey::from_bytes([200; 32]);
        let mut transport =
            Transport::new(&ChainId::named("test"), &key, Kind::Validator, Box::new(socket));
        (0..=100).for_each(|peer| addresses.dial(0, PeerId(peer), &mut transport));
        let start = Instant::now();
        while inbox.next().is_none() {
            assert!(start.elapsed().as_secs() < 60, "no answer came");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
