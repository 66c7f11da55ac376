//! Peers that show any records, genuine or edited, and a driver whose probes and dials end anyhow. The directory dials
//! and passes on only what is signed and proven, and probes only what its policy allows.
#![no_main]

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use arbitrary::Arbitrary;
use swell_fuzz::{CHAIN, EPOCH, KEYS};
use swell_protocol::addresses::{Action, Directory, Input, Output};
use swell_protocol::seam::{Command, Link, Links, Report};
use swell_protocol::wire::addresses::{AddressRecord, Addresses, KnownRecord};
use swell_protocol::wire::{Control, Field, List};
use swell_protocol::{Config, DialPolicy, Membership, PeerId, PublicKey, Time};

const PLACES: [&str; 8] = [
    "192.0.2.1:1",
    "192.0.2.2:1",
    "198.51.100.1:1",
    "[2001:db8::1]:1",
    "10.0.0.1:1",
    "127.0.0.1:1",
    "169.254.0.1:1",
    "192.0.2.1:0",
];

#[derive(Arbitrary, Debug)]
struct Signed {
    signer: u8,
    sequence: u8,
    places: Vec<u8>,
    /// The position and the mask of a change to its bytes.
    edit: Option<(u8, u8)>,
}

#[derive(Arbitrary, Debug)]
enum Step {
    Advertise(Vec<u8>),
    Link(u8, u8),
    Unlink(u8),
    Silence(u8),
    Unreached(u8),
    Show(u8, Signed),
    Found(Signed),
    Holding(u8),
    Want(u8, u8, u8),
    Bytes(u8, Vec<u8>),
    Answer(bool),
    Tick { quarters: u8, is_active: bool },
}

fn place(nth: u8) -> SocketAddr {
    PLACES[usize::from(nth) % PLACES.len()].parse().unwrap()
}

/// Any node but this one. The last two are no validators.
fn peer(nth: u8) -> (PeerId, PublicKey) {
    let nth = 1 + nth % 9;
    (PeerId(nth.into()), KEYS[usize::from(nth)].public())
}

impl Signed {
    fn record(&self) -> Option<AddressRecord> {
        let places = Vec::from_iter(self.places.iter().copied().map(place));
        let sequence = if self.sequence == u8::MAX { u64::MAX } else { self.sequence.into() };
        let signer = &KEYS[usize::from(self.signer) % 10];
        let mut bytes = AddressRecord::sign(&CHAIN, signer, sequence, &places).encoded();
        let (at, mask) = self.edit.unwrap_or_default();
        bytes.get_mut(usize::from(at)).into_iter().for_each(|byte| *byte ^= mask);
        AddressRecord::decoded(&bytes).ok()
    }
}

struct World {
    directory: Directory,
    members: Membership,
    now: Time,
    links: BTreeMap<PeerId, bool>,
    handshakes: BTreeSet<(PublicKey, SocketAddr)>,
    probes: Vec<(PublicKey, SocketAddr)>,
    is_active: bool,
}

impl World {
    fn input(&mut self, input: Input) {
        self.directory.handle(self.now, &self.members, input);
    }

    fn report(&mut self, report: Report) {
        self.directory.on_report(self.now, &self.members, &report, || self.is_active);
    }

    fn hear(&mut self, from: u8, message: Option<Addresses>) {
        if let Some(message) = message {
            self.report(Report::Message(peer(from).0, Control::Addresses { message }.into()));
        }
    }

    fn step(&mut self, step: Step) {
        match step {
            Step::Advertise(places) => {
                self.input(Input::Advertise(places.into_iter().map(place).collect(), 9))
            }
            Step::Link(nth, at) => {
                self.links.insert(peer(nth).0, true);
                self.handshakes.insert((peer(nth).1, place(at)));
                self.input(Input::Linked(peer(nth).0, peer(nth).1, place(at)));
            }
            Step::Unlink(nth) => {
                self.links.remove(&peer(nth).0);
                self.report(Report::LinkDown(peer(nth).0));
            }
            Step::Silence(nth) => _ = self.links.entry(peer(nth).0).and_modify(|it| *it ^= true),
            Step::Unreached(nth) => self.input(Input::Unreached(peer(nth).0, peer(nth).1)),
            Step::Show(from, it) => {
                self.hear(from, it.record().map(|record| Addresses::Record { record }))
            }
            Step::Found(it) => {
                it.record().into_iter().for_each(|it| self.input(Input::Found(it.into())))
            }
            Step::Holding(from) => self.hear(from, Some(Addresses::Holding)),
            Step::Want(from, nth, least) => {
                self.hear(
                    from,
                    Some(Addresses::Want { keys: List(vec![(peer(nth).1, least.into())]) }),
                );
            }
            Step::Bytes(from, bytes) => {
                if let Ok(mut known) = KnownRecord::decoded(&bytes) {
                    assert_eq!(
                        known.proven().chain(known.unproven()).count(),
                        known.record.addresses().len()
                    );
                    known.prove(place(from));
                }
                self.hear(from, Addresses::decoded(&bytes).ok());
            }
            Step::Answer(is_there) => {
                if let Some((key, address)) = self.probes.pop() {
                    self.handshakes.extend(is_there.then_some((key, address)));
                    self.input(Input::Probed(key, address, is_there));
                }
            }
            Step::Tick { quarters, is_active } => {
                self.now += Duration::from_millis(250) * quarters.into();
                self.is_active = is_active;
                let link = |(&peer, &is_live)| Link {
                    peer,
                    is_live,
                    is_contact: false,
                    rtt: None,
                    backlog: 0,
                };
                let all = self.links.iter().map(link).collect();
                self.report(Report::Tick(Links { all, ..Links::default() }));
            }
        }
    }

    fn check_sent(&self, to: PeerId, record: &AddressRecord) {
        let is_proven = |&address: &SocketAddr| self.handshakes.contains(&(record.key(), address));
        assert!(record.is_signed(&CHAIN));
        if record.key() == KEYS[0].public() {
            assert!(self.is_active, "a spare speaks for its key");
        } else if record.key() != KEYS[to.index()].public() {
            assert!(record.addresses().is_empty() || record.addresses().iter().any(is_proven));
        }
    }

    fn check(&mut self) {
        while let Some(action) = self.directory.poll_action() {
            match action {
                Action::Live(Command::Send(to, message)) => {
                    assert_eq!(Control::decoded(&message.encoded()).as_ref(), Ok(&*message));
                    if let Control::Addresses { message: Addresses::Record { record } } = &*message
                    {
                        self.check_sent(to, record);
                    }
                }
                Action::Redial(peer) => assert_eq!(self.links.remove(&peer), Some(false)),
                Action::Driver(Output::Probe(key, address)) => {
                    assert!(DialPolicy::default().allows(address));
                    assert!(!self.probes.contains(&(key, address)));
                    self.probes.push((key, address));
                }
                Action::Driver(Output::Publish(records) | Output::Save(records)) => {
                    for known in records {
                        assert!(known.record.is_signed(&CHAIN));
                        let key = known.record.key();
                        assert!(known.proven().all(|it| self.handshakes.contains(&(key, it))));
                    }
                }
                _ => {}
            }
        }
        for (_, key) in (0..9).map(peer) {
            if let Some(address) = self.directory.locate(&key) {
                assert!(DialPolicy::default().allows(address));
                assert!(self.handshakes.contains(&(key, address)));
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Step>)| {
    let mut config = Config::new(*CHAIN, KEYS[0].clone(), [0; 32]);
    config.upstreams.extend(input.0.then(|| peer(0).1));
    let members = Membership::new(Time::ZERO, &config, EPOCH.clone(), 0);
    let (directory, (now, links, handshakes, probes, is_active)) =
        (Directory::new(config), Default::default());
    let mut world = World { directory, members, now, links, handshakes, probes, is_active };
    for step in input.1 {
        world.step(step);
        world.check();
    }
});
