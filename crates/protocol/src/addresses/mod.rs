//! Where nodes are now, by their signed [address records](AddressRecord).
//!
//! A node that advertises shows its record on each of its links. An address in a record is *proven* at a node once
//! that node has itself completed a handshake there with the record's key. A node dials only proven addresses, and
//! passes on only records that have one. Any other address gets nothing but rationed probes and knocks. So a record that names a
//! victim travels no further than its signer's own links, and draws little from those.
//!
//! Records are not flooded. A node asks for one only when it has *lost* the key: a dial has failed, or the link is
//! silent. It asks only peers that have said that they hold records, so links carry nothing of this in a network where
//! nobody advertises.
//!
//! Records decide only where dials go. Which process has a key's link, and which may sign, is decided as for any dial.
//!
//! | part | decides |
//! |---|---|
//! | `own` | when this node signs a record, and its number |
//! | `book` | which record of each key counts, and which of its addresses are proven |
//! | `probes` | when an unproven address is tried |
//! | `neighbour` | what one link's peer is told |
//! | `descendants` | which followers' records climb to the validators |
//! | `search` | whom to ask for a lost key |

mod book;
mod descendants;
mod neighbour;
mod own;
mod probes;
mod search;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use swell_types::seam::{Command, Links, Report};
use swell_types::wire::Control;
use swell_types::wire::addresses::{AddressRecord, Addresses, KnownRecord};
use swell_types::{
    Checked, Config, DialPolicy, FollowerId, Membership, Offence, PeerId, PublicKey, Time,
};

use book::Book;
use descendants::MAX_DESCENDANTS;
use neighbour::Neighbour;
use own::Own;
use probes::Probes;
use search::Searches;

/// What the driver tells the [`Directory`].
#[derive(Clone, Debug)]
pub enum Input {
    /// This node's addresses, best first, and the wall clock in milliseconds. With none, it withdraws an earlier
    /// record. Until the first such input, it signs and shows nothing.
    Advertise(Vec<SocketAddr>, u64),
    /// Which addresses may be dialled and probed.
    Policy(DialPolicy),
    /// What the disk has of [`Output::Save`]. It is trusted.
    Restored(Vec<KnownRecord>),
    /// The link that has just been announced began with a handshake with this key, at this address.
    Linked(PeerId, PublicKey, SocketAddr),
    /// A dial to this key has failed.
    Unreached(PeerId, PublicKey),
    /// The answer to [`Output::Probe`]: whether the key has completed a handshake at the address.
    Probed(PublicKey, SocketAddr, bool),
    /// The address has answered an [`Output::Knock`] for this key.
    KnockAnswered(PublicKey, SocketAddr),
    /// An answer to [`Output::LookUp`]. It is unchecked.
    Found(Box<AddressRecord>),
}

/// What the [`Directory`] asks of the driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Find out whether this key answers at this address, without making a link. Always answer with [`Input::Probed`].
    Probe(PublicKey, SocketAddr),
    /// Ask with one short datagram whether this key is at this address.
    Knock(PublicKey, SocketAddr),
    /// This key has answered at a new address. If the peer still has that key and no connection, dial it afresh.
    Dial(PeerId, PublicKey),
    /// Ask the first of these validators, with which this follower has no link, for the record of the second key.
    LookUp(PublicKey, PublicKey),
    /// These are now all the records. Give those that [may be passed on](KnownRecord::may_pass_on) to strangers who
    /// look them up.
    Publish(Vec<KnownRecord>),
    /// These are now all the records that followers have passed up. Give them to those who look them up, and dial none.
    PublishDescendants(Vec<AddressRecord>),
    /// Keep these for the next process: the records of the keys that it may dial, and its own.
    Save(Vec<KnownRecord>),
}

/// What the directory does next.
#[derive(Clone, Debug)]
pub enum Action {
    /// For the live path.
    Live(Command),
    /// End this peer's silent link, and dial it again at once.
    Redial(PeerId),
    /// For the driver.
    Driver(Output),
}

/// What an operator sees of address records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressStatus {
    /// The addresses in this node's record.
    pub advertised: Vec<SocketAddr>,
    /// That record's number, if this key has one.
    pub sequence: Option<u64>,
    /// How many other keys' records this node has.
    pub records: usize,
    /// Those of them with no address at which the key has answered this node.
    pub unproven: usize,
    /// Totals since the start.
    pub events: AddressEvents,
}

/// How often each thing has happened to address records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressEvents {
    /// This node has signed a record.
    pub signed: u64,
    /// It has taken another key's newer record.
    pub accepted: u64,
    /// A record was older than the one that it has, or nobody had asked for it.
    pub ignored: u64,
    /// A record had a false signature.
    pub forged: u64,
    /// A key has answered a probe.
    pub probe_answered: u64,
    /// A probe has found nobody, or another key.
    pub probe_failed: u64,
    /// This follower has asked a validator with which it has no link.
    pub looked_up: u64,
}

/// This node's address record, and those that it knows of other keys.
pub struct Directory {
    config: Config,
    policy: DialPolicy,
    own: Own,
    book: Book,
    probes: Probes,
    searches: Searches,
    /// One for each link.
    neighbours: BTreeMap<PeerId, Neighbour>,
    /// What the disk has been given. Followers come and go, and must cause no writes.
    saved: Vec<KnownRecord>,
    /// True if the driver has records that followers have passed up.
    has_descendants: bool,
    events: AddressEvents,
    actions: VecDeque<Action>,
}

/// Questions.
impl Directory {
    /// Where to dial this key next, unless it is the turn of the address that the roster or the operator gives.
    pub fn locate(&self, key: &PublicKey) -> Option<SocketAddr> {
        let proven = Vec::from_iter(self.book.proven(key).filter(|&it| self.policy.allows(it)));
        // Each gets two dials for one to the roster's address.
        let turn = self.searches.failures(key) % (2 * proven.len() + 1);
        proven.iter().chain(&proven).nth(turn).copied()
    }

    /// The addresses of each key that has several, best first, and whether each may be dialled.
    pub fn alternatives(&self) -> impl Iterator<Item = (PublicKey, Vec<(SocketAddr, bool)>)> {
        self.book.records().filter(|it| it.record.addresses().len() > 1).map(|known| {
            let may_dial = |at| self.policy.allows(at) && known.proven().any(|it| it == at);
            let addresses = known.record.addresses().iter().map(|&at| (at, may_dial(at)));
            (known.record.key(), addresses.collect())
        })
    }

    /// This node's record, if it says what the node advertises.
    pub fn own_record(&self) -> Option<&AddressRecord> {
        self.own.current()
    }

    /// A snapshot for the operator.
    pub fn status(&self) -> AddressStatus {
        let own = self.own.current();
        AddressStatus {
            advertised: own.map(|it| it.addresses().to_vec()).unwrap_or_default(),
            sequence: own.map(AddressRecord::sequence),
            records: self.book.records().count(),
            unproven: self.book.records().filter(|it| !it.may_pass_on()).count(),
            events: self.events,
        }
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}

/// Inputs.
impl Directory {
    /// A directory with no records.
    pub fn new(config: Config) -> Self {
        Self {
            policy: DialPolicy::default(),
            own: Own::default(),
            book: Book::default(),
            probes: Probes::new(),
            searches: Searches::new(&config.seed),
            neighbours: BTreeMap::new(),
            saved: Vec::new(),
            has_descendants: false,
            events: AddressEvents::default(),
            actions: VecDeque::new(),
            config,
        }
    }

    /// Takes what the driver has seen.
    pub fn handle(&mut self, now: Time, members: &Membership, input: Input) {
        match input {
            Input::Advertise(addresses, unix_ms) => {
                if self.own.advertise(now, addresses, unix_ms) {
                    self.neighbours.values_mut().for_each(|it| it.is_outdated = true);
                }
            }
            Input::Policy(policy) => self.policy = policy,
            Input::Restored(records) => {
                self.saved.clone_from(&records);
                for known in records {
                    match known.record.key() == members.key() {
                        true => self.own.on_copy(known.record),
                        false => self.book.restore(known),
                    }
                }
            }
            Input::Linked(peer, key, address) => {
                self.neighbours.insert(peer, Neighbour::new(now, key, address));
                self.searches.end(&key);
                self.on_handshake(key, address);
            }
            Input::Unreached(peer, key) if self.is_welcome(members, &key) => {
                self.searches.on_failed_dial(now, peer, key);
            }
            Input::Unreached(..) => {}
            Input::Probed(key, address, has_answered) => {
                self.probes.on_outcome(now, key, address, has_answered);
                if has_answered {
                    self.events.probe_answered += 1;
                    self.on_handshake(key, address);
                    self.dial_if_lost(key);
                } else {
                    self.events.probe_failed += 1;
                }
                self.probe(now);
            }
            Input::KnockAnswered(key, address) => {
                self.probes.on_knock_answered(key, address);
                self.probe(now);
            }
            Input::Found(record)
                if self.searches.is_lost(&record.key())
                    || (self.has_lost_relay(members) && members.is_validator(&record.key())) =>
            {
                self.take(now, None, *record);
            }
            Input::Found(_) => self.events.ignored += 1,
        }
    }

    /// Takes what the live path has seen. `is_active` is false in a spare, which must not speak for its key.
    pub fn on_report(
        &mut self,
        now: Time,
        members: &Membership,
        report: &Report,
        is_active: impl FnOnce() -> bool,
    ) {
        match report {
            Report::LinkDown(peer) => {
                let gone = self.neighbours.remove(peer);
                if gone.is_some_and(|it| it.descendants.records().count() > 0) {
                    self.book.touch();
                }
            }
            Report::Tick(links) => self.tick(now, members, links, is_active()),
            Report::Message(peer, message) => {
                if let Control::Addresses { message } = &**message {
                    self.on_message(now, members, *peer, message);
                }
            }
            _ => {}
        }
    }

    /// Saves what has changed, since the process is about to end.
    pub fn on_stopping(&mut self, members: &Membership) {
        self.save(Time::NEVER, members);
    }

    fn on_message(&mut self, now: Time, members: &Membership, peer: PeerId, message: &Addresses) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        match message {
            Addresses::Holding => neighbour.holds_records = true,
            Addresses::Want { keys } => {
                neighbour.on_want(&keys.0);
                self.tell(now, peer);
            }
            Addresses::Record { record } => {
                if neighbour.on_record(record) || record.key() == members.key() {
                    self.take(now, Some(peer), record.clone());
                } else if FollowerId::of(peer).is_some()
                    && !members.is_validator(&record.key())
                    && neighbour.descendants.is_news(record)
                {
                    let Some(record) = self.check(Some(peer), record.clone()) else { return };
                    self.neighbours
                        .entry(peer)
                        .and_modify(|it| it.descendants.put((*record).clone()));
                    self.book.touch();
                } else {
                    self.events.ignored += 1;
                }
            }
        }
    }

    /// Takes a record that this node has a use for, if it is news.
    fn take(&mut self, now: Time, from: Option<PeerId>, record: AddressRecord) {
        let key = record.key();
        let is_own = key == self.config.key.public();
        if !(if is_own { self.own.is_news(&record) } else { self.book.is_news(&record) }) {
            let is_known = self.book.get(&key).is_some_and(|known| known.record == record);
            self.events.ignored += u64::from(!is_known);
            return;
        }
        let Some(record) = self.check(from, record) else { return };
        if is_own {
            self.own.on_copy((*record).clone());
        } else if self.book.offer(now, record) {
            self.on_accepted(now, key);
        }
    }

    fn check(
        &mut self,
        from: Option<PeerId>,
        record: AddressRecord,
    ) -> Option<Checked<AddressRecord>> {
        let checked = Checked::record(record, &self.config.chain);
        if checked.is_none() {
            self.events.forged += 1;
            self.actions
                .extend(from.map(|peer| Action::Live(Command::Ban(peer, Offence::Malformed))));
        }
        checked
    }

    fn on_accepted(&mut self, now: Time, key: PublicKey) {
        self.events.accepted += 1;
        let mut is_of_child = false;
        for (&peer, neighbour) in self.neighbours.iter_mut().filter(|it| it.1.key == key) {
            is_of_child |= FollowerId::of(peer).is_some();
            let is_listed = self.book.prove(&key, neighbour.address);
            neighbour.is_outdated |= !is_listed && !neighbour.has_shown(&self.book);
        }
        // No probe's answer will lead to a dial if the key is back at a proven address, or at the roster's.
        if self.book.get(&key).is_some_and(|known| known.unproven().next().is_none()) {
            self.dial_if_lost(key);
        }
        if !is_of_child {
            self.probe(now);
        }
    }

    fn dial_if_lost(&mut self, key: PublicKey) {
        let lost = self.searches.restart(&key);
        self.actions.extend(lost.map(|peer| Action::Driver(Output::Dial(peer, key))));
    }

    fn on_handshake(&mut self, key: PublicKey, address: SocketAddr) {
        if self.book.prove(&key, address) {
            self.probes.on_handshake(key, address);
        }
    }

    /// True for the keys that this node may have to dial.
    fn is_welcome(&self, members: &Membership, key: &PublicKey) -> bool {
        self.config.upstreams.contains(key) || members.is_validator(key)
    }
}

/// Housekeeping.
impl Directory {
    fn tick(&mut self, now: Time, members: &Membership, links: &Links, is_active: bool) {
        self.watch_links(now, links);
        let first_link = self.neighbours.values().map(|it| it.since).min();
        if self.own.tend(now, &self.config, is_active, first_link) {
            self.events.signed += 1;
        }
        for key in self.book.take_deferred(now) {
            self.on_accepted(now, key);
        }
        self.probe(now);
        for peer in Vec::from_iter(self.neighbours.keys().copied()) {
            self.tell(now, peer);
        }
        self.searches.expire(now);
        for (peer, message) in self.searches.ask(now, members, &self.book, &mut self.neighbours) {
            self.send(peer, message);
        }
        if !self.config.upstreams.is_empty() {
            self.tend_follower(now, members);
        }
        if self.book.is_sweep_due(now) {
            let linked = BTreeSet::from_iter(self.neighbours.values().map(|it| it.key));
            let upstreams = &self.config.upstreams;
            self.book.sweep(|key| {
                upstreams.contains(key) || linked.contains(key) || members.is_validator(key)
            });
            self.probes.sweep(now, &self.book);
        }
        self.save(now, members);
    }

    /// A silent link is given up at once if one of its ends has moved. It would otherwise last for two slots.
    fn watch_links(&mut self, now: Time, links: &Links) {
        self.neighbours.retain(|&peer, neighbour| {
            let found = links.all.binary_search_by_key(&peer, |link| link.peer);
            let Ok(link) = found.map(|at| links.all[at]) else { return false };
            let was_live = std::mem::replace(&mut neighbour.is_live, link.is_live);
            neighbour.is_contact = link.is_contact;
            match link.is_live {
                _ if FollowerId::of(peer).is_some() => {}
                true if was_live => {}
                true => self.searches.end(&neighbour.key),
                false if neighbour.is_outdated => self.actions.push_back(Action::Redial(peer)),
                false => self.searches.on_silence(now, peer, neighbour.key),
            }
            true
        });
    }

    /// Tries the unproven addresses of lost keys, and of neighbours, whose links can use them as further paths. A follower
    /// that has lost all its upstreams also tries those of the validators that it could ask.
    fn probe(&mut self, now: Time) {
        let lost = self.searches.lost().filter_map(|key| self.book.get(key));
        // Any stranger can be a follower, and must not spend a network's ration.
        let linked = self.neighbours.iter().filter(|(peer, _)| FollowerId::of(**peer).is_none());
        let linked = linked.filter_map(|(_, it)| self.book.get(&it.key));
        let is_stranded = self.searches.lost().next().is_some() && self.is_cut_off();
        let others = self.book.records().take_while(|_| is_stranded);
        let known = lost.chain(linked).chain(others.filter(|it| !it.may_pass_on()));
        let targets = known.flat_map(|it| it.unproven().map(|address| (it.record.key(), address)));
        let outputs = self.probes.start(now, targets.filter(|it| self.policy.allows(it.1)));
        self.actions.extend(outputs.into_iter().map(Action::Driver));
    }

    fn children(&self) -> impl Iterator<Item = &Neighbour> {
        self.neighbours.iter().filter(|it| FollowerId::of(*it.0).is_some()).map(|it| it.1)
    }

    /// Sends each upstream one record of the followers below this one, whose own children come first.
    fn pass_up(&mut self, members: &Membership) {
        let own = self.children().filter_map(|it| self.book.get(&it.key));
        let own = own.filter(|it| it.may_pass_on()).map(|it| &it.record);
        let all = own.chain(self.children().flat_map(|it| it.descendants.records()));
        let all = all.filter(|it| !members.is_validator(&it.key())).take(MAX_DESCENDANTS);
        let all = Vec::from_iter(all.cloned());
        let upstreams = self.neighbours.iter_mut().filter(|it| FollowerId::of(*it.0).is_none());
        let news = upstreams.filter(|it| it.1.is_live).filter_map(|(&peer, upstream)| {
            let is_news =
                |it: &&AddressRecord| it.key() != upstream.key && upstream.descendants.is_news(it);
            let record = all.iter().find(is_news)?;
            upstream.descendants.put(record.clone());
            Some((peer, Addresses::Record { record: record.clone() }))
        });
        for (peer, message) in Vec::from_iter(news) {
            self.send(peer, message);
        }
    }

    fn tell(&mut self, now: Time, peer: PeerId) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        for message in neighbour.take_news(now, self.own.shown(), &self.book) {
            self.send(peer, message);
        }
    }

    fn send(&mut self, peer: PeerId, message: Addresses) {
        let message = Box::new(Control::Addresses { message });
        self.actions.push_back(Action::Live(Command::Send(peer, message)));
    }

    /// True for a follower that hears none of its upstreams.
    fn is_cut_off(&self) -> bool {
        let is_source = |(&peer, it): (_, &Neighbour)| it.is_live && FollowerId::of(peer).is_none();
        !self.config.upstreams.is_empty() && !self.neighbours.iter().any(is_source)
    }

    /// True for a follower that is cut off from an upstream that is no validator. It then looks up validators too.
    fn has_lost_relay(&self, members: &Membership) -> bool {
        self.is_cut_off() && self.searches.lost().any(|key| !members.is_validator(key))
    }

    /// A follower has links only to its upstreams. If those cannot say where one of them is, it asks the validators.
    fn tend_follower(&mut self, now: Time, members: &Membership) {
        self.pass_up(members);
        for (peer, message) in self.searches.watch(members, &self.book, &mut self.neighbours) {
            self.send(peer, message);
        }
        let is_cut_off = self.is_cut_off();
        if is_cut_off || self.neighbours.iter().any(|(&peer, it)| it.is_holder(peer)) {
            let due = self.searches.look_up(now, members, &self.config.upstreams, is_cut_off);
            self.events.looked_up += due.len() as u64;
            self.actions.extend(due.into_iter().map(Action::Driver));
        }
    }

    fn save(&mut self, now: Time, members: &Membership) {
        if !(self.book.take_change(now) | self.own.take_change()) {
            return;
        }
        self.actions
            .push_back(Action::Driver(Output::Publish(self.book.records().cloned().collect())));
        let below =
            Vec::from_iter(self.children().flat_map(|it| it.descendants.records().cloned()));
        if std::mem::replace(&mut self.has_descendants, !below.is_empty()) || !below.is_empty() {
            self.actions.push_back(Action::Driver(Output::PublishDescendants(below)));
        }
        let needed = self.book.records().filter(|it| self.is_welcome(members, &it.record.key()));
        let own = self.own.newest().cloned().map(KnownRecord::new);
        let records = Vec::from_iter(needed.cloned().chain(own));
        if records != self.saved {
            self.saved.clone_from(&records);
            self.actions.push_back(Action::Driver(Output::Save(records)));
        }
    }
}
