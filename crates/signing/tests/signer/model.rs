//! A bounded model check of real signers: two hosts with one key, honest witnesses, a liar and a shared guard.
//!
//! Stateright tries every sequence of a few actions. `SWELL_MODEL_DEPTH` adds so many to each. The links follow the
//! transport's rule: a key has one link at each witness, and its other process only exchanges beacons there.

mod judge;
mod register;
mod search;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use swell_signing::{REVOCATION, TAKEOVER_SILENCE};
use swell_types::wire::signing::{Beacon, Continuity};

use self::Action::*;
use self::register::Register;
pub use self::search::check_among;
use super::*;

/// The validator of each process. [`Cast::Four`] has only the first five.
const VALIDATORS: [u32; 9] = [0, 1, 2, 3, 0, 4, 5, 6, 3];
const HOSTS: [usize; 2] = [0, 4];
const WITNESSES: [usize; 7] = [LIAR, DOUBLE, 2, 1, 5, 6, 7];
/// It answers first, denies every signature, and passes on no beacon.
const LIAR: usize = 3;
/// A second process of the liar, so that each host has its grant.
const DOUBLE: usize = 8;
const FIRST_SLOT: Slot = 10;
/// Among five, two validators are replaced in this slot.
const NEXT_SET: Slot = 18;
const TICK: Duration = Duration::from_millis(250);

/// Among four, three must do, so one false grant is too many. Five bear one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cast {
    Four,
    Five,
    FiveWithDouble,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// So many quarters of a second pass.
    Ticks(u32),
    /// The chain goes on by four slots.
    Advance,
    /// The chain tells its first slot again, and every process restarts.
    Replay,
    /// Each host signs a new root for the current slot, if it may.
    Sign,
    Crash(usize),
    /// The process starts afresh, on its own disk.
    Start(usize),
    /// The process starts afresh, on a snapshot from before any signature.
    Restore(usize),
    /// The second host starts on a snapshot of the first, with all its names.
    Duplicate,
    /// The process stops cleanly.
    Stop(usize),
    /// The process finds that it cannot sign, and goes on running.
    Yield(usize),
    Promote(usize),
    /// The host loses or regains its way to the shared guard.
    Unplug(usize),
    Pause(usize),
    /// A pause in which the process's clocks stand still.
    Freeze(usize),
    Cut(usize),
    /// Ends a pause or a cut.
    Mend(usize),
    /// A partition begins or ends. It leaves host 0 with witness 1, and the other host with the rest.
    Split,
    /// A partition leaves host 0 with the processes whose bits are set.
    Part(u16),
    /// Host 0 dies, and all other faults end.
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Breach {
    /// This host would sign a second root, although an honest witness of the first has been up, or a clock bounds it.
    SignsTwice(usize),
    /// One host would sign a slot that the other would ever have signed.
    SharedSlot,
    /// A spare would sign, with no promotion and no handover.
    SpareSigns,
    /// The hosts have signed two roots for one slot.
    TwoRoots,
    /// The second host does not take over.
    Stuck,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    Well,
    Paused,
    Frozen,
    CutOff,
    Dead,
}

#[derive(Clone, Debug)]
struct Process {
    node: Node,
    health: Health,
    /// When it last started, or last had a fault.
    well_since: Time,
    /// The headers on its disk: in a host's guard, or in a witness's custody.
    headers: Vec<Header>,
    /// The processes to which it believes that it has a link.
    linked: BTreeSet<usize>,
    /// For how long its clocks have stood still.
    lag: Duration,
    /// True if its disk says that it is a spare, and nobody has stopped or been promoted since.
    must_wait: bool,
    /// The slots that its host would have signed.
    open_slots: BTreeSet<Slot>,
    starts: u8,
}

#[derive(Clone, Debug)]
struct State {
    now: Time,
    slot: Slot,
    processes: Vec<Process>,
    /// For each witness, the host that has the key's link, and when that host last answered.
    links: BTreeMap<usize, (usize, Time)>,
    /// What waits for a pause or a cut to end, with its sender and its receiver.
    mail: Vec<(usize, usize, Report)>,
    cast: Cast,
    register: Register,
    /// In a partition, the processes on host 0's side.
    side: Option<u16>,
    actions_left: Option<u32>,
    breach: Option<Breach>,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        format!("{self:?}").hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        format!("{self:?}") == format!("{other:?}")
    }
}

fn peer(process: usize) -> PeerId {
    PeerId(VALIDATORS[process])
}

impl State {
    /// Host 0 is ready, and the other host is off.
    fn new(cast: Cast, modes: [GuardMode; 2], follows_clock: bool) -> Self {
        let (size, count) = match cast {
            Cast::Four => (4, 5),
            Cast::Five => (5, DOUBLE),
            Cast::FiveWithDouble => (5, DOUBLE + 1),
        };
        let mut net = Net::with(size, size, follows_clock);
        let mut later = Net::new(7).epoch.roster().validators().to_vec();
        later.drain(1..3);
        let turns = Arc::new(Listed(vec![0]));
        let next = Arc::new(net.epoch.next(NEXT_SET, Roster::new(later).unwrap(), [0; 32], turns));
        let mut node = |index| {
            net.modes.insert(0, modes[usize::from(index == HOSTS[1])]);
            let mut node = net.process(peer(index).index());
            if cast != Cast::Four {
                node.members.add_epoch(&next);
            }
            node
        };
        let process = |index| Process {
            node: node(index),
            health: if index == HOSTS[1] { Health::Dead } else { Health::Well },
            well_since: Time::ZERO,
            headers: Vec::new(),
            linked: BTreeSet::new(),
            lag: Duration::ZERO,
            must_wait: false,
            open_slots: BTreeSet::new(),
            starts: 0,
        };
        let (processes, links, mail) =
            ((0..count).map(process).collect(), BTreeMap::new(), Vec::new());
        let (now, slot, actions_left, breach) = (Time::ZERO, FIRST_SLOT, None, None);
        let mut state = Self {
            now,
            slot,
            processes,
            links,
            mail,
            cast,
            register: Register::default(),
            side: None,
            actions_left,
            breach,
        };
        state.all().for_each(|index| state.tell(index));
        state.act(Ticks(32));
        state
    }

    fn all(&self) -> std::ops::Range<usize> {
        0..self.processes.len()
    }

    /// The time on a process's own clock.
    fn time(&self, index: usize) -> Time {
        self.now.before(self.processes[index].lag)
    }

    fn mode(&self, index: usize) -> GuardMode {
        self.processes[index].node.config.guard_mode
    }

    fn is(&self, index: usize, health: Health) -> bool {
        self.processes[index].health == health
    }

    fn runs(&self, index: usize) -> bool {
        self.is(index, Health::Well) || self.is(index, Health::CutOff)
    }

    fn are_well(&self, one: usize, other: usize) -> bool {
        let are_parted = match (self.cast, one.min(other), one.max(other)) {
            (Cast::FiveWithDouble, 0, LIAR) | (_, 4, DOUBLE) => false,
            (Cast::FiveWithDouble, LIAR, 4) | (_, 0, DOUBLE) => true,
            _ => self.side.is_some_and(|side| side >> one & 1 != side >> other & 1),
        };
        self.is(one, Health::Well) && self.is(other, Health::Well) && !are_parted
    }

    fn allows(&self, action: Action) -> bool {
        match action {
            End => self.actions_left == Some(0),
            _ if self.actions_left.unwrap_or(0) == 0 => false,
            Ticks(_) | Advance | Start(_) | Restore(_) | Split | Part(_) | Duplicate
            | Unplug(_) => true,
            Replay => self.slot > FIRST_SLOT && !self.processes[0].node.config.slots_follow_clock,
            Sign => HOSTS.iter().any(|&host| self.would_sign(host, self.slot)),
            Crash(index) => !self.is(index, Health::Dead),
            Pause(index) | Freeze(index) | Cut(index) | Stop(index) | Promote(index) => {
                self.is(index, Health::Well)
            }
            Yield(index) => self.runs(index),
            Mend(index) => !self.is(index, Health::Well) && !self.is(index, Health::Dead),
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Ticks(count) => (0..count).for_each(|_| self.tick()),
            Advance => {
                self.slot += 4;
                self.all().for_each(|index| self.tell(index));
            }
            Replay => {
                self.slot = FIRST_SLOT;
                self.processes.iter_mut().for_each(|it| it.open_slots.clear());
                let living = Vec::from_iter(self.all().filter(|&it| !self.is(it, Health::Dead)));
                living.into_iter().for_each(|index| self.start(index));
            }
            Sign => HOSTS.into_iter().for_each(|host| self.sign(host)),
            Crash(index) => self.set_health(index, Health::Dead),
            Start(index) => self.start(index),
            Restore(index) => {
                let Process { headers, node, .. } = &mut self.processes[index];
                (*headers, node.disk, node.grants) = Default::default();
                self.start(index);
            }
            Duplicate => {
                // The copy of a dead host's guard has all that the host has signed, and the host signs nothing else.
                if self.is(HOSTS[0], Health::Dead) {
                    self.processes[HOSTS[0]].open_slots.clear();
                }
                let Process { node, headers, .. } = self.processes[HOSTS[0]].clone();
                let copy = &mut self.processes[HOSTS[1]];
                let Config { socket, directory, .. } = node.config;
                (copy.node.config.socket, copy.node.config.directory) = (socket, directory);
                (copy.node.disk, copy.node.grants, copy.headers) =
                    (node.disk, node.grants, headers);
                self.start(HOSTS[1]);
            }
            Stop(index) => {
                let now = self.time(index);
                let Node { signer, members, .. } = &mut self.processes[index].node;
                signer.on_stopping(now, members);
                self.flush(index);
                self.set_health(index, Health::Dead);
            }
            Promote(index) => {
                self.processes[index].must_wait = false;
                self.tell_guard(index, GuardNews::Promote);
            }
            Yield(index) => self.tell_guard(index, GuardNews::Yield { last_sent: Some(Slot::MAX) }),
            Unplug(index) => self.register.toggle(index),
            // A wall clock that the model moves at will would hide a freeze, or fake one.
            Freeze(index) if !self.processes[index].node.config.slots_follow_clock => {
                self.set_health(index, Health::Frozen)
            }
            Pause(index) | Freeze(index) => self.set_health(index, Health::Paused),
            Cut(index) => self.set_health(index, Health::CutOff),
            Mend(index) => {
                self.set_health(index, Health::Well);
                self.judge();
                self.tell(index);
            }
            Split | Part(_) => {
                self.side =
                    if let Part(side) = action { Some(side) } else { self.side.xor(Some(3)) };
                self.processes.iter_mut().for_each(|it| it.well_since = self.now);
            }
            End => self.end(),
        }
        self.judge();
    }

    fn end(&mut self) {
        self.act(Crash(HOSTS[0]));
        if self.side.is_some() {
            self.act(Split);
        }
        for index in self.all().skip(1) {
            match self.processes[index].health {
                Health::Well => {}
                Health::Dead => self.act(Start(index)),
                _ => self.act(Mend(index)),
            }
        }
        self.register.plug_all();
        // A witness that has just started gives the dead host 7 s to dial again. With no guard, its lease must end too.
        let is_guarded = self.mode(HOSTS[1]) == GuardMode::Local
            || self.register.enrolment.is_some() && self.mode(HOSTS[1]) == self.mode(HOSTS[0]);
        self.act(Promote(HOSTS[1]));
        for _ in 0..if is_guarded { 5 } else { 14 + REVOCATION.as_secs() } {
            self.act(Advance);
            self.act(Ticks(4));
            if self.would_sign(HOSTS[1], self.slot) {
                return;
            }
        }
        self.breach = self.breach.or(Some(Breach::Stuck));
    }

    fn set_health(&mut self, index: usize, health: Health) {
        (self.processes[index].health, self.processes[index].well_since) = (health, self.now);
    }

    fn start(&mut self, index: usize) {
        self.set_health(index, Health::Dead);
        self.all().for_each(|other| self.unlink(index, other));
        (self.processes[index].lag, self.processes[index].must_wait) = (Duration::ZERO, false);
        let Process { node, headers, starts, .. } = &mut self.processes[index];
        *starts += 1;
        node.config.seed = *blake3::hash(&[index as u8, *starts]).as_bytes();
        node.config.last_signed =
            headers.last().filter(|_| HOSTS.contains(&index)).map(|it| it.slot);
        node.config.last_recorded = node.config.last_signed;
        node.config.has_run = !headers.is_empty();
        let epochs = node.members.epochs().to_vec();
        node.members = Membership::new(self.now, &node.config, epochs[0].clone(), self.slot);
        epochs[1..].iter().for_each(|epoch| _ = node.members.add_epoch(epoch));
        node.signer = Signer::new(node.config.clone(), &node.members, self.now);
        node.signer.on_read(&node.members, &node.disk, false);
        node.signer.on_grant_news(self.now, &node.members, &GrantNews::Read(node.grants.clone()));
        headers.iter().for_each(|&it| node.signer.on_stored_header(self.now, &node.members, it));
        self.set_health(index, Health::Well);
        self.tell(index);
    }

    fn tell(&mut self, index: usize) {
        if self.runs(index) {
            let now = self.time(index);
            let Node { signer, members, .. } = &mut self.processes[index].node;
            members.begin_slot(now, self.slot);
            signer.on_chain(now, members);
            self.flush(index);
        }
    }

    fn tell_guard(&mut self, index: usize, news: GuardNews) {
        let now = self.time(index);
        self.processes[index].node.tell_guard(now, news);
        self.flush(index);
    }

    /// True if the guards and the signer allow a root that has never been signed.
    fn would_sign(&self, host: usize, slot: Slot) -> bool {
        let Process { node, headers, .. } = &self.processes[host];
        self.runs(host)
            && node.members.is_time_for(slot)
            && headers.iter().all(|header| header.slot != slot)
            && node.may_sign(self.time(host), slot).is_ok()
            && (self.mode(host).id().is_none() || self.register.is_free(host, slot))
    }

    fn sign(&mut self, host: usize) {
        if self.would_sign(host, self.slot) {
            if self.mode(host).id().is_some() {
                self.register.take(self.slot);
            }
            let it = &mut self.processes[host];
            let commitment = Commitment::new(9, it.node.config.seed).unwrap();
            let header = Checked::sign(&it.node.config, self.slot, commitment);
            it.headers.push(*header);
            // Only one honest witness gets the header, which is enough for a certificate with the liar's receipt.
            if it.linked.contains(&1) {
                self.mail.push((host, 1, Report::Header(header.into())));
            }
            self.report(host, Report::Header(header.into()));
        }
    }

    fn report(&mut self, index: usize, report: Report) {
        let now = self.time(index);
        let Node { signer, members, .. } = &mut self.processes[index].node;
        signer.on_report(now, members, &report);
        self.flush(index);
    }

    /// Carries out a process's outputs and delivers what can be delivered. Gives the process's beacon, if it has one.
    fn flush(&mut self, from: usize) -> Option<Beacon> {
        let mut beacon = None;
        while let Some(output) = self.processes[from].node.signer.poll_output() {
            match output {
                Output::Live(Command::Send(to, mut message)) => {
                    if let (LIAR, Control::Signing { message: Signing::Answer { testimony } }) =
                        (from, &mut *message)
                    {
                        (testimony.spans.0, testimony.continuity) =
                            (Vec::new(), Continuity::Linked);
                    }
                    let linked = self.processes[from].linked.iter().find(|&&it| peer(it) == to);
                    self.mail
                        .extend(linked.map(|&to| (from, to, Report::Message(peer(from), message))));
                }
                Output::Witnessed(spans) => self.processes[from].node.disk = spans,
                Output::Grants(file) => {
                    let now = self.time(from);
                    self.processes[from].node.save(now, file)
                }
                Output::Enrolled(it) => self.register.enrolment = Some(it),
                Output::Beacon(_, sent) => beacon = Some(*sent),
                _ => {}
            }
        }
        while let Some(at) = self.mail.iter().position(|it| self.are_well(it.0, it.1)) {
            let (from, to, report) = self.mail.remove(at);
            if self.processes[to].linked.contains(&from) {
                if let Report::Header(header) = &report {
                    self.processes[to].headers.push(***header);
                }
                self.report(to, report);
            }
        }
        beacon
    }

    /// Ends a link at one of its ends.
    fn unlink(&mut self, at: usize, other: usize) {
        self.mail.retain(|it| (it.0, it.1) != (at, other) && (it.0, it.1) != (other, at));
        self.links.retain(|&witness, link| (witness, link.0) != (at, other));
        if self.processes[at].linked.remove(&other) && self.runs(at) {
            self.report(at, Report::LinkDown(peer(other)));
        }
    }

    fn link(&mut self, host: usize, witness: usize) {
        HOSTS.into_iter().for_each(|either| self.unlink(witness, either));
        self.unlink(host, witness);
        self.links.insert(witness, (host, self.now));
        for (at, other) in [(witness, host), (host, witness)] {
            let (now, remote) = (self.time(at), self.processes[other].node.seen_at);
            let Process { linked, node, .. } = &mut self.processes[at];
            node.signer.on_path(peer(other), Path { local: node.address, remote });
            linked.insert(other);
            node.signer.on_report(now, &node.members, &Report::LinkUp(peer(other)));
        }
        self.flush(witness);
        self.flush(host);
    }

    /// Asks a host for a beacon, and relays between the hosts until they fall silent.
    fn prompt(&mut self, mut host: usize, witness: usize) {
        let mut beacon = None;
        while peer(witness) != peer(LIAR) && self.are_well(host, witness) {
            let now = self.time(host);
            let node = &mut self.processes[host].node;
            node.signer.on_beacon(now, &node.members, peer(witness), beacon.as_ref());
            let Some(reply) = self.flush(host) else { return };
            (host, beacon) = (HOSTS[1] - host, Some(reply));
        }
    }

    /// Tends the connection between a host and a witness that can reach each other.
    fn connect(&mut self, host: usize, witness: usize) {
        let is_standby = self.processes[host].node.signer.is_standby(self.time(host));
        let holder = self.links.get(&witness).copied();
        if is_standby || holder.is_none_or(|it| it.0 != host) {
            self.unlink(host, witness);
        }
        match holder {
            _ if is_standby => {
                self.unlink(witness, host);
                if self.now.as_nanos().is_multiple_of(3 * TICK.as_nanos() as u64) {
                    self.prompt(host, witness);
                }
            }
            Some((other, at)) if other != host && self.now - at < TAKEOVER_SILENCE => {
                [other, host].into_iter().for_each(|either| self.prompt(either, witness));
            }
            _ if self.processes[host].linked.contains(&witness) => {
                self.links.insert(witness, (host, self.now));
            }
            _ => self.link(host, witness),
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.processes
            .iter_mut()
            .filter(|it| it.health == Health::Frozen)
            .for_each(|it| it.lag += TICK);
        for host in HOSTS {
            let Process { node, starts, .. } = &self.processes[host];
            if self.runs(host) && self.mode(host).id().is_some() {
                let wants = node.signer.wants_lease(self.time(host), &node.members);
                let news = self.register.poll(self.now, (host, *starts), wants);
                news.into_iter().for_each(|it| self.tell_guard(host, it));
            }
        }
        for (host, witness) in HOSTS.into_iter().flat_map(|host| WITNESSES.map(|it| (host, it))) {
            if self.all().contains(&witness) && self.are_well(host, witness) {
                self.connect(host, witness);
                self.judge();
            }
        }
        for index in Vec::from_iter(self.all().filter(|&index| self.runs(index))) {
            let link = |&other: &usize| Link {
                peer: peer(other),
                is_live: self.are_well(index, other),
                is_contact: true,
                rtt: None,
                backlog: 0,
            };
            let all = self.processes[index].linked.iter().map(link).collect();
            self.report(index, Report::Tick(Links { all, ..Links::default() }));
        }
        self.judge();
    }
}
