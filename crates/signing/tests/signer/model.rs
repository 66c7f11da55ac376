//! A bounded model check of real signers: two hosts with one key, two honest witnesses and a liar.
//!
//! Stateright tries every sequence of a few actions. `SWELL_MODEL_DEPTH` adds so many to each. The links follow the
//! transport's rule: a key has one link at each witness, and its other process only exchanges beacons there.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use stateright::{Checker, HasDiscoveries, Model, Property};
use swell_signing::TAKEOVER_SILENCE;
use swell_types::wire::signing::{Beacon, Continuity};

use self::Action::*;
use super::*;

/// The processes are numbered as the validators are, and the last is a second host with key 0.
const HOSTS: [usize; 2] = [0, 4];
const WITNESSES: [usize; 3] = [LIAR, 2, 1];
/// It answers first, denies every signature, and passes on no beacon.
const LIAR: usize = 3;
const FIRST_SLOT: Slot = 10;
const TICK: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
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
    Pause(usize),
    Cut(usize),
    /// Ends a pause or a cut.
    Mend(usize),
    /// A partition begins or ends. It leaves host 0 with witness 1, and the other host with the rest.
    Split,
    /// Host 0 dies, and all other faults end.
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Breach {
    /// This host would sign a second root, although an honest witness of the first has been up, or a clock bounds it.
    SignsTwice(usize),
    /// Both hosts would sign, although they know of each other or share an honest witness.
    BothActive,
    /// The two running processes have met, and one would sign a slot that the other would have signed since.
    SharedSlot,
    /// The spare does not take over.
    Stuck,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    Well,
    Paused,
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
    has_met_twin: bool,
    /// Once a twin has echoed its beacon, the slots that it would have signed since.
    open_slots: Option<BTreeSet<Slot>>,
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
    is_split: bool,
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
    PeerId(process as u32 % 4)
}

impl State {
    /// Host 0 is ready, and the other host is off.
    fn new(follows_clock: bool) -> Self {
        let mut net = Net::with(4, 4, follows_clock);
        let process = |index| Process {
            node: net.process(peer(index).index()),
            health: if index == HOSTS[1] { Health::Dead } else { Health::Well },
            well_since: Time::ZERO,
            headers: Vec::new(),
            linked: BTreeSet::new(),
            has_met_twin: false,
            open_slots: None,
            starts: 0,
        };
        let (processes, links, mail) = ((0..5).map(process).collect(), BTreeMap::new(), Vec::new());
        let (now, slot, actions_left, breach) = (Time::ZERO, FIRST_SLOT, None, None);
        let mut state =
            Self { now, slot, processes, links, mail, is_split: false, actions_left, breach };
        (0..5).for_each(|index| state.tell(index));
        state.act(Ticks(32));
        state
    }

    fn is(&self, index: usize, health: Health) -> bool {
        self.processes[index].health == health
    }

    fn runs(&self, index: usize) -> bool {
        self.is(index, Health::Well) || self.is(index, Health::CutOff)
    }

    fn are_well(&self, one: usize, other: usize) -> bool {
        let are_parted = self.is_split && (one < 2) != (other < 2);
        self.is(one, Health::Well) && self.is(other, Health::Well) && !are_parted
    }

    fn allows(&self, action: Action) -> bool {
        match action {
            End => self.actions_left == Some(0),
            _ if self.actions_left.unwrap_or(0) == 0 => false,
            Ticks(_) | Advance | Start(_) | Restore(_) | Split => true,
            Replay => self.slot > FIRST_SLOT && !self.processes[0].node.config.slots_follow_clock,
            Sign => HOSTS.iter().any(|&host| self.would_sign(host, self.slot)),
            Crash(index) => !self.is(index, Health::Dead),
            Pause(index) | Cut(index) => self.is(index, Health::Well),
            Mend(index) => self.is(index, Health::Paused) || self.is(index, Health::CutOff),
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Ticks(count) => (0..count).for_each(|_| self.tick()),
            Advance => {
                self.slot += 4;
                (0..5).for_each(|index| self.tell(index));
            }
            Replay => {
                self.slot = FIRST_SLOT;
                let living = Vec::from_iter((0..5).filter(|&it| !self.is(it, Health::Dead)));
                living.into_iter().for_each(|index| self.start(index));
            }
            Sign => HOSTS.into_iter().for_each(|host| self.sign(host)),
            Crash(index) => self.set_health(index, Health::Dead),
            Start(index) => self.start(index),
            Restore(index) => {
                (self.processes[index].headers, self.processes[index].node.disk) =
                    Default::default();
                self.start(index);
            }
            Pause(index) => self.set_health(index, Health::Paused),
            Cut(index) => self.set_health(index, Health::CutOff),
            Mend(index) => {
                self.set_health(index, Health::Well);
                self.judge();
                self.tell(index);
            }
            Split => {
                self.is_split ^= true;
                self.processes.iter_mut().for_each(|it| it.well_since = self.now);
            }
            End => self.end(),
        }
        self.judge();
    }

    fn end(&mut self) {
        self.act(Crash(HOSTS[0]));
        if self.is_split {
            self.act(Split);
        }
        for index in 1..5 {
            match self.processes[index].health {
                Health::Well => {}
                Health::Dead => self.act(Start(index)),
                _ => self.act(Mend(index)),
            }
        }
        // A witness that has just started gives the dead host 7 s to dial again.
        for _ in 0..14 {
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
        (0..5).for_each(|other| self.unlink(index, other));
        self.processes[index].open_slots = None;
        let Process { node, headers, starts, has_met_twin, .. } = &mut self.processes[index];
        (*starts, *has_met_twin) = (*starts + 1, false);
        node.config.seed = *blake3::hash(&[index as u8, *starts]).as_bytes();
        node.config.last_signed =
            headers.last().filter(|_| HOSTS.contains(&index)).map(|it| it.slot);
        node.config.last_recorded = node.config.last_signed;
        node.config.has_run = !headers.is_empty();
        let epoch = node.members.current_epoch().clone();
        node.members = Membership::new(self.now, &node.config, epoch, self.slot);
        node.signer = Signer::new(node.config.clone(), &node.members, self.now);
        node.signer.on_read(&node.members, &node.disk, false);
        headers.iter().for_each(|&it| node.signer.on_stored_header(self.now, &node.members, it));
        self.set_health(index, Health::Well);
        self.tell(index);
    }

    fn tell(&mut self, index: usize) {
        if self.runs(index) {
            let Node { signer, members, .. } = &mut self.processes[index].node;
            members.begin_slot(self.now, self.slot);
            signer.on_chain(self.now, members);
            self.flush(index);
        }
    }

    /// True if the guard and the signer allow a root that has never been signed.
    fn would_sign(&self, host: usize, slot: Slot) -> bool {
        let Process { node, headers, .. } = &self.processes[host];
        self.runs(host)
            && node.members.is_time_for(slot)
            && headers.iter().all(|header| header.slot != slot)
            && node.may_sign(self.now, slot).is_ok()
    }

    fn sign(&mut self, host: usize) {
        if self.would_sign(host, self.slot) {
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
        let Node { signer, members, .. } = &mut self.processes[index].node;
        signer.on_report(self.now, members, &report);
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
            self.processes[at].linked.insert(other);
            self.report(at, Report::LinkUp(peer(other)));
        }
    }

    /// Asks a host for a beacon, and relays between the hosts until they fall silent.
    fn prompt(&mut self, mut host: usize, witness: usize) {
        let mut beacon = None;
        while witness != LIAR && self.is(host, Health::Well) {
            let Process { node, has_met_twin, .. } = &mut self.processes[host];
            node.signer.on_beacon(self.now, &node.members, peer(witness), beacon.as_ref());
            *has_met_twin |= beacon.is_some();
            let Some(reply) = self.flush(host) else { return };
            (host, beacon) = (HOSTS[1] - host, Some(reply));
        }
    }

    /// Tends the connection between a host and a witness that can reach each other.
    fn connect(&mut self, host: usize, witness: usize) {
        let is_standby = self.processes[host].node.signer.is_standby(self.now);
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
        for (host, witness) in HOSTS.into_iter().flat_map(|host| WITNESSES.map(|it| (host, it))) {
            if self.are_well(host, witness) {
                self.connect(host, witness);
                self.judge();
            }
        }
        for index in Vec::from_iter((0..5).filter(|&index| self.runs(index))) {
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

    fn judge(&mut self) {
        for (host, slot) in HOSTS.into_iter().flat_map(|host| [0, 1].map(|it| (host, it))) {
            let slot = Some(self.slot + slot).filter(|&slot| self.would_sign(host, slot));
            self.processes[host].open_slots.iter_mut().for_each(|open| open.extend(slot));
        }
        self.breach = self.breach.or(self.find_breach());
    }

    fn find_breach(&self) -> Option<Breach> {
        if let [Some(one), Some(other)] = HOSTS.map(|it| &self.processes[it].open_slots)
            && !one.is_disjoint(other)
        {
            return Some(Breach::SharedSlot);
        }
        let well_since = |index: usize| match self.is(index, Health::Well) {
            true => self.processes[index].well_since,
            false => Time::NEVER,
        };
        let is_shared = |&it: &usize| {
            let since = HOSTS.into_iter().chain([it]).map(well_since).max();
            !self.is_split && since.is_some_and(|since| self.now - since > TICK)
        };
        let are_aware =
            HOSTS.iter().all(|&it| self.processes[it].has_met_twin) || [1, 2].iter().any(is_shared);
        let both_sign = |slot| HOSTS.iter().all(|&host| self.would_sign(host, slot));
        if are_aware && (both_sign(self.slot) || both_sign(self.slot + 1)) {
            return Some(Breach::BothActive);
        }
        let signs_twice = |&host: &usize| {
            // With told slots, no rule here can help if the only honest witness was away when the host asked.
            let was_up = self.is(1, Health::Well) && well_since(1) <= well_since(host);
            let is_parted = self.is_split && host == HOSTS[1];
            ((was_up && !is_parted) || self.processes[host].node.config.slots_follow_clock)
                && self.processes[1].headers.iter().any(|header| self.would_sign(host, header.slot))
        };
        HOSTS.into_iter().find(signs_twice).map(Breach::SignsTwice)
    }
}

struct Search {
    prologue: &'static [Action],
    actions: &'static [Action],
    depth: u32,
}

impl Model for Search {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut states = [true, false].map(State::new);
        for state in &mut states {
            self.prologue.iter().for_each(|&action| state.act(action));
            state.actions_left = Some(self.depth);
        }
        states.into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.actions.iter().chain(&[End]).filter(|&&action| state.allows(action)));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        next.act(action);
        next.actions_left = state.actions_left?.checked_sub(1);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no promise is broken", |_, state: &State| state.breach.is_none())]
    }
}

fn check(prologue: &'static [Action], actions: &'static [Action], depth: u32) {
    let extra = std::env::var("SWELL_MODEL_DEPTH").map_or(0, |it| it.parse().unwrap());
    let checker = Search { prologue, actions, depth: depth + extra }.checker();
    let checker = checker.threads(1 + 3 * extra.min(1) as usize);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    if let Some(path) = checker.discoveries().into_values().next() {
        let State { breach, processes, .. } = path.last_state().clone();
        let by_clock = processes[0].node.config.slots_follow_clock;
        panic!("{breach:?} after {:?}, by the clock: {by_clock}", path.into_actions());
    }
    println!("depth {}: {} states", depth + extra, checker.unique_state_count());
}

#[test]
fn snapshots_crashes_and_replays() {
    let actions =
        &[Ticks(1), Ticks(16), Sign, Advance, Replay, Restore(0), Start(1), Crash(1), Crash(2)];
    check(&[Sign], actions, 4);
    // With so many signatures, the second is in the middle of a span.
    let many =
        &[Sign, Advance, Sign, Advance, Sign, Advance, Sign, Advance, Sign, Advance, Sign, Replay];
    check(many, actions, 3);
}

#[test]
fn a_spare_that_stands_by() {
    let actions = &[
        Ticks(3),
        Ticks(16),
        Sign,
        Pause(0),
        Cut(0),
        Mend(0),
        Crash(0),
        Restore(0),
        Cut(4),
        Mend(4),
    ];
    check(&[Start(4), Ticks(32)], actions, 3);
    // The spare has lost its lease, so only the witnesses hold it back.
    check(&[Start(4), Ticks(32), Cut(4), Ticks(16)], actions, 3);
}

#[test]
fn twins_that_have_met_and_that_a_partition_parts() {
    let actions =
        &[Ticks(4), Ticks(40), Sign, Advance, Split, Start(1), Start(2), Pause(0), Mend(0)];
    check(&[Start(4), Ticks(32), Split], actions, 3);
    // The spare has taken over on its side.
    check(&[Start(4), Ticks(32), Split, Ticks(40), Advance, Ticks(4)], actions, 3);
}

#[test]
fn twins_and_witnesses_that_start_in_any_order() {
    let actions =
        &[Ticks(1), Ticks(16), Sign, Advance, Start(0), Start(4), Start(2), Pause(0), Mend(0)];
    check(&[], actions, 3);
    check(&[Pause(0), Start(4), Ticks(8)], actions, 3);
    // Each host has some of the links.
    check(&[Pause(0), Start(4), Start(1), Ticks(1), Mend(0)], actions, 3);
}
