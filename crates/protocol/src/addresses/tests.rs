use std::time::Duration;

use swell_types::fixture::*;
use swell_types::seam::Link;
use swell_types::wire::List;

use super::probes::{KNOCKS, RATION};
use super::*;

const TICK: Duration = ms(250);
const CLOCK_MS: u64 = 1_000_000;
const MOVER: PeerId = PeerId(9);

fn at(network: u8, host: u8) -> SocketAddr {
    ([198, 51, network, host], 7400).into()
}

fn public(peer: PeerId) -> PublicKey {
    key(peer).public()
}

fn record(peer: PeerId, sequence: u64, addresses: &[SocketAddr]) -> AddressRecord {
    AddressRecord::sign(&config(ME).chain, &key(peer), sequence, addresses)
}

/// One directory among 100 validators, and all that it has done.
struct Rig {
    directory: Directory,
    members: Membership,
    now: Time,
    /// Whether each link answers.
    links: BTreeMap<PeerId, bool>,
    is_active: bool,
    sent: Vec<(PeerId, Addresses)>,
    outputs: Vec<Output>,
    redials: Vec<PeerId>,
    bans: Vec<PeerId>,
}

impl Rig {
    fn new() -> Self {
        Self::with(config(ME))
    }

    fn with(config: Config) -> Self {
        let (links, sent, outputs, redials, bans) = Default::default();
        let members = Membership::new(START, &config, epoch(validators(0..100)), SLOT);
        let directory = Directory::new(config);
        Self {
            directory,
            members,
            now: START,
            links,
            is_active: true,
            sent,
            outputs,
            redials,
            bans,
        }
    }

    fn drain(&mut self) {
        while let Some(action) = self.directory.poll_action() {
            match action {
                Action::Live(Command::Send(peer, message)) => match *message {
                    Control::Addresses { message } => self.sent.push((peer, message)),
                    other => panic!("{other:?}"),
                },
                Action::Live(Command::Ban(peer, _)) => self.bans.push(peer),
                Action::Live(other) => panic!("{other:?}"),
                Action::Redial(peer) => {
                    self.links.remove(&peer);
                    self.redials.push(peer);
                }
                Action::Driver(output) => self.outputs.push(output),
            }
        }
    }

    fn input(&mut self, input: Input) {
        self.directory.handle(self.now, &self.members, input);
        self.drain();
    }

    fn report(&mut self, report: &Report) {
        self.directory.on_report(self.now, &self.members, report, || self.is_active);
        self.drain();
    }

    fn link(&mut self, peer: PeerId, address: SocketAddr) {
        self.links.insert(peer, true);
        self.input(Input::Linked(peer, public(peer), address));
    }

    fn link_holder(&mut self, peer: PeerId) {
        self.link(peer, at(0, peer.0 as u8));
        self.hear(peer, Addresses::Holding);
    }

    fn hear(&mut self, peer: PeerId, message: Addresses) {
        self.report(&Report::Message(peer, Box::new(Control::Addresses { message })));
    }

    fn hear_record(&mut self, peer: PeerId, record: &AddressRecord) {
        self.hear(peer, Addresses::Record { record: record.clone() });
    }

    fn pass(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / TICK.as_millis() {
            self.now += TICK;
            let link = |(&peer, &is_live)| Link {
                peer,
                is_live,
                is_contact: false,
                rtt: None,
                backlog: 0,
            };
            let all = self.links.iter().map(link).collect();
            self.report(&Report::Tick(Links { all, ..Links::default() }));
        }
    }

    fn lose(&mut self, peer: PeerId) {
        self.input(Input::Unreached(peer, public(peer)));
    }

    fn locate(&self, peer: PeerId) -> Option<SocketAddr> {
        self.directory.locate(&public(peer))
    }

    fn records_sent_to(&self, to: PeerId) -> Vec<&AddressRecord> {
        let sent = self.sent.iter().filter(|(peer, _)| *peer == to);
        let records = sent.filter_map(|(_, message)| match message {
            Addresses::Record { record } => Some(record),
            _ => None,
        });
        records.collect()
    }

    fn take_probes(&mut self) -> Vec<(PublicKey, SocketAddr)> {
        let probes = self.outputs.drain(..).filter_map(|output| match output {
            Output::Probe(key, address) => Some((key, address)),
            _ => None,
        });
        probes.collect()
    }
}

fn want(peer: PeerId, least: u64) -> Addresses {
    Addresses::Want { keys: List(vec![(public(peer), least)]) }
}

#[test]
fn where_nobody_advertises_a_validator_sends_and_saves_nothing() {
    let mut rig = Rig::new();
    rig.input(Input::Advertise(Vec::new(), CLOCK_MS));
    (1..5).for_each(|peer| rig.link(PeerId(peer), at(0, 1)));
    rig.links.insert(PeerId(4), false);
    for _ in 0..60 {
        rig.lose(MOVER);
        rig.pass(ms(3000));
    }
    assert!(rig.sent.is_empty() && rig.outputs.is_empty() && rig.redials.is_empty());
}

#[test]
fn only_an_active_process_that_has_waited_for_a_twin_signs_and_shows_a_record() {
    let mut rig = Rig::new();
    rig.input(Input::Advertise(vec![at(1, 1)], CLOCK_MS));
    rig.pass(ms(5000));
    rig.link(PROPOSER, at(0, 1));
    rig.pass(ms(500));
    rig.is_active = false;
    rig.pass(ms(5000));
    assert_eq!((rig.directory.own_record(), rig.sent.len()), (None, 0));
    rig.is_active = true;
    rig.pass(ms(5000));
    let own = record(ME, CLOCK_MS + 10_750, &[at(1, 1)]);
    assert_eq!(rig.records_sent_to(PROPOSER), [&own]);
    assert!(rig.outputs.contains(&Output::Save(vec![KnownRecord::new(own)])));
    rig.is_active = false;
    rig.link(MOVER, at(0, 9));
    rig.pass(ms(5000));
    assert!(rig.records_sent_to(MOVER).is_empty());
}

#[test]
fn a_peers_copy_raises_the_number_and_a_forged_copy_does_not() {
    for (wish, sequence) in [(vec![at(1, 1)], 2 * CLOCK_MS), (vec![], 2 * CLOCK_MS)] {
        let mut rig = Rig::new();
        rig.input(Input::Advertise(wish.clone(), CLOCK_MS));
        [PROPOSER, MOVER].into_iter().for_each(|peer| rig.link(peer, at(0, 1)));
        rig.pass(ms(3000));
        let mut forged = record(ME, 1, &[at(2, 2)]);
        forged.advertisement.sequence = u64::MAX;
        rig.hear_record(MOVER, &forged);
        rig.hear_record(PROPOSER, &record(ME, sequence, &[at(2, 2)]));
        rig.pass(TICK);
        assert_eq!(rig.directory.own_record(), Some(&record(ME, sequence + 1, &wish)));
        assert_eq!(rig.bans, [MOVER]);
    }
}

#[test]
fn a_restart_at_the_same_addresses_signs_nothing_new() {
    let (mut rig, own) = (Rig::new(), record(ME, 5, &[at(1, 1)]));
    rig.input(Input::Restored(vec![KnownRecord::new(own.clone())]));
    rig.input(Input::Advertise(vec![at(1, 1)], CLOCK_MS));
    rig.link(PROPOSER, at(0, 1));
    rig.pass(ms(3000));
    assert_eq!((rig.records_sent_to(PROPOSER), rig.outputs.len()), (vec![&own], 0));
}

#[test]
fn a_peer_that_is_behind_its_own_key_is_shown_its_last_record_once() {
    let held = record(MOVER, 7, &[at(1, 1)]);
    for (shown, reminders) in [(None, 1), (Some((6, 2)), 1), (Some((7, 2)), 1), (Some((7, 1)), 0)] {
        let mut rig = Rig::new();
        rig.input(Input::Restored(vec![KnownRecord::new(held.clone())]));
        rig.link(MOVER, at(1, 1));
        if let Some((sequence, host)) = shown {
            rig.hear_record(MOVER, &record(MOVER, sequence, &[at(1, host)]));
        }
        rig.pass(ms(10_000));
        assert_eq!(rig.records_sent_to(MOVER), vec![&held; reminders], "{shown:?}");
    }
}

#[test]
fn forged_replayed_and_unasked_records_change_nothing() {
    let mut rig = Rig::new();
    rig.link(MOVER, at(1, 1));
    rig.hear_record(MOVER, &record(MOVER, 7, &[at(1, 1)]));
    rig.links.remove(&MOVER);
    let liars = [1, 2, 3, 4].map(PeerId);
    liars[..3].iter().for_each(|&peer| rig.link_holder(peer));
    rig.link(liars[3], at(0, 4));
    rig.lose(MOVER);
    rig.pass(ms(1000));
    rig.outputs.clear();

    let mut forged = record(liars[0], 8, &[at(2, 2)]);
    forged.advertisement.key = public(MOVER);
    let foreign =
        AddressRecord::sign(&swell_types::ChainId::named("b"), &key(MOVER), 8, &[at(2, 2)]);
    let lies = [forged, foreign, record(MOVER, 6, &[at(2, 2)]), record(MOVER, 8, &[at(2, 2)])];
    liars.iter().zip(&lies).for_each(|(&peer, lie)| rig.hear_record(peer, lie));
    rig.pass(ms(5000));
    assert_eq!((rig.locate(MOVER), &rig.bans[..]), (Some(at(1, 1)), &liars[..2]));
    assert_eq!(rig.outputs, []);
    let AddressEvents { accepted, ignored, forged, .. } = rig.directory.status().events;
    assert_eq!((accepted, ignored, forged), (1, 2, 2));
}

#[test]
fn a_record_is_dialled_and_passed_on_only_after_a_handshake_at_its_address() {
    let (mut rig, moved) = (Rig::new(), record(MOVER, 7, &[at(1, 1), at(2, 2)]));
    rig.link(PROPOSER, at(0, 1));
    rig.hear(PROPOSER, want(MOVER, 0));
    rig.link(MOVER, at(3, 3));
    rig.hear_record(MOVER, &moved);
    rig.input(Input::Probed(public(MOVER), at(1, 1), false));
    rig.pass(ms(500));
    assert_eq!(rig.take_probes(), [at(1, 1), at(2, 2)].map(|it| (public(MOVER), it)));
    assert_eq!((rig.locate(MOVER), rig.records_sent_to(PROPOSER)), (None, vec![]));
    rig.input(Input::Probed(public(MOVER), at(2, 2), true));
    rig.pass(ms(5000));
    assert_eq!((rig.locate(MOVER), rig.records_sent_to(PROPOSER)), (Some(at(2, 2)), vec![&moved]));
    assert_eq!(rig.take_probes(), [(public(MOVER), at(1, 1))], "the link could use it as a path");
    let known = vec![(at(1, 1), false), (at(2, 2), true)];
    assert_eq!(Vec::from_iter(rig.directory.alternatives()), [(public(MOVER), known)]);
}

#[test]
fn a_lost_key_is_asked_for_probed_and_dialled_with_the_roster_as_the_last_resort() {
    let mut rig = Rig::new();
    (10..60).for_each(|peer| rig.link_holder(PeerId(peer)));
    rig.lose(MOVER);
    rig.pass(TICK);
    let lanes = rig.members.current_epoch().lanes();
    let mates = lanes.members(lanes.lane_of(MOVER).unwrap()).iter();
    for mate in mates.filter(|it| rig.links.contains_key(it)) {
        assert!(rig.sent.contains(&(*mate, want(MOVER, 0))));
    }
    for _ in 0..20 {
        rig.lose(MOVER);
        rig.pass(ms(3000));
    }
    assert_eq!(rig.sent.len(), 32, "requests stand, and are not repeated");

    rig.hear_record(rig.sent[0].0, &record(MOVER, 7, &[at(1, 1)]));
    assert_eq!(rig.take_probes(), [(public(MOVER), at(1, 1))]);
    rig.input(Input::Probed(public(MOVER), at(1, 1), true));
    assert_eq!(rig.outputs, [Output::Dial(MOVER, public(MOVER))]);
    let dials = [(); 4].map(|()| (rig.locate(MOVER), rig.lose(MOVER)).0);
    assert_eq!(dials, [Some(at(1, 1)), Some(at(1, 1)), None, Some(at(1, 1))]);
}

#[test]
fn no_number_of_keys_and_records_draws_more_than_the_ration_at_one_network() {
    let (mut rig, mut probes, minutes) = (Rig::new(), 0, 10);
    let liars = Vec::from_iter((1..34).map(PeerId));
    liars.iter().for_each(|&peer| rig.link(peer, at(0, 1)));
    for second in 0..60 * minutes {
        for &peer in liars.iter().filter(|_| second % 10 == 0) {
            let victims = [0, 1, 2, 3].map(|nth| at(7, (second + peer.0 + nth) as u8));
            rig.hear_record(peer, &record(peer, second.into(), &victims));
        }
        rig.pass(ms(1000));
        for (key, address) in rig.take_probes() {
            probes += 1;
            rig.input(Input::Probed(key, address, false));
        }
    }
    assert!((RATION.0..=RATION.0 + minutes).contains(&probes), "{probes}");
}

#[test]
fn a_few_failed_probes_do_not_hide_the_other_validators_of_a_network() {
    let mut rig = Rig::new();
    for peer in (1..50).map(PeerId) {
        rig.link(peer, at(0, 1));
        rig.hear_record(peer, &record(peer, 1, &[at(7, peer.0 as u8)]));
    }
    while let probes @ [_, ..] = &rig.take_probes()[..] {
        for &(key, address) in probes {
            let is_up = !(1..50).step_by(4).any(|host| address == at(7, host));
            rig.input(Input::Probed(key, address, is_up));
        }
    }
    assert_eq!(rig.directory.status().unproven, 13);
}

#[test]
fn an_address_outside_the_policy_is_neither_probed_nor_dialled() {
    let addresses = ["10.0.0.1:9", "127.0.0.1:9", "169.254.0.1:9", "10.0.0.2:9"];
    let addresses = addresses.map(|it| it.parse().unwrap());
    let mut rig = Rig::new();
    rig.link(MOVER, addresses[3]);
    rig.hear_record(MOVER, &record(MOVER, 1, &addresses));
    rig.links.insert(MOVER, false);
    rig.pass(ms(1000));
    assert_eq!((rig.take_probes(), rig.locate(MOVER)), (vec![], None));
    rig.input(Input::Policy(DialPolicy::default().with_own(addresses[0])));
    rig.pass(TICK);
    assert_eq!(rig.take_probes(), [(public(MOVER), addresses[0])]);
    assert_eq!(rig.locate(MOVER), Some(addresses[3]));
}

#[test]
fn a_key_that_changes_its_record_too_often_waits_and_its_last_one_counts() {
    let mut rig = Rig::new();
    rig.link(MOVER, at(1, 99));
    (0..100).for_each(|nth| rig.hear_record(MOVER, &record(MOVER, nth, &[at(1, nth as u8)])));
    assert_eq!((rig.directory.status().events.accepted, rig.locate(MOVER)), (5, None));
    rig.pass(ms(2000));
    assert_eq!((rig.directory.status().events.accepted, rig.locate(MOVER)), (6, Some(at(1, 99))));
}

#[test]
fn a_silent_link_is_given_up_only_when_one_of_its_ends_has_moved() {
    let mut rig = Rig::new();
    rig.input(Input::Advertise(vec![at(1, 1)], CLOCK_MS));
    [PROPOSER, PeerId(2), MOVER].into_iter().for_each(|peer| rig.link_holder(peer));
    rig.links.extend([(MOVER, false), (PeerId(2), false)]);
    rig.pass(ms(3000));
    assert_eq!(rig.redials, []);
    rig.hear_record(PROPOSER, &record(MOVER, 1, &[at(2, 2)]));
    rig.pass(ms(1000));
    assert_eq!(rig.redials, [MOVER]);
    rig.input(Input::Advertise(vec![at(1, 2)], CLOCK_MS));
    rig.pass(ms(1000));
    assert_eq!(rig.redials, [MOVER, PeerId(2)]);
}

#[test]
fn a_followers_record_is_given_out_and_never_saved_or_probed() {
    let (mut rig, seat, stranger) = (Rig::new(), FollowerId(0).connection(), PeerId(500));
    rig.links.insert(seat, true);
    rig.input(Input::Linked(seat, public(stranger), at(1, 1)));
    let known = KnownRecord::new(record(stranger, 1, &[at(2, 2)]));
    rig.hear_record(seat, &known.record);
    rig.pass(ms(1000));
    assert_eq!(rig.outputs, [Output::Publish(vec![known])]);
    rig.links.clear();
    rig.pass(ms(60_000));
    assert_eq!(rig.outputs.last(), Some(&Output::Publish(vec![])));
}

#[test]
fn a_follower_that_is_cut_off_asks_validators_where_they_are_now() {
    let mut config = config(PeerId(500));
    (config.upstreams, config.seed) = (vec![public(MOVER)], [0; 32]);
    let (mut rig, upstream) = (Rig::with(config), PeerId(0));
    rig.links.insert(upstream, true);
    rig.input(Input::Linked(upstream, public(MOVER), at(0, 9)));
    rig.hear(upstream, Addresses::Holding);
    rig.pass(ms(1000));
    rig.hear_record(upstream, &record(PROPOSER, 1, &[at(1, 1)]));
    rig.pass(ms(1000));
    assert_eq!((rig.directory.status().records, rig.take_probes()), (1, vec![]));

    rig.links.clear();
    rig.input(Input::Unreached(upstream, public(MOVER)));
    rig.pass(ms(1000));
    assert_eq!(rig.outputs[0], Output::Probe(public(PROPOSER), at(1, 1)));
    assert_eq!(
        rig.outputs[1..],
        [0, 1, 2].map(|it| Output::LookUp(public(PeerId(it)), public(MOVER)))
    );
    rig.outputs.clear();
    rig.input(Input::Found(record(PeerId(2), 1, &[at(3, 3)]).into()));
    rig.input(Input::Found(record(MOVER, 1, &[at(2, 2)]).into()));
    assert_eq!(rig.take_probes(), [(public(MOVER), at(2, 2))]);
}

/// All of a data centre's further addresses are down for ten minutes, and those of two hosts stay down.
#[test]
fn an_address_that_was_down_is_proven_within_seconds_and_a_dead_network_gets_few_knocks() {
    for count in [3, 12] {
        let (mut rig, mut knocks, down_s) = (Rig::new(), 0, 600);
        for peer in (1..=count).map(PeerId) {
            rig.link(peer, at(0, peer.0 as u8));
            rig.hear_record(peer, &record(peer, 1, &[at(7, peer.0 as u8)]));
        }
        for tick in 0..4 * (down_s + 8) {
            rig.pass(TICK);
            for output in std::mem::take(&mut rig.outputs) {
                let is_up = |address| tick >= 4 * down_s && address > at(7, 2);
                match output {
                    Output::Probe(key, at) => rig.input(Input::Probed(key, at, is_up(at))),
                    Output::Knock(key, at) if is_up(at) => rig.input(Input::KnockAnswered(key, at)),
                    Output::Knock(..) => knocks += 1,
                    _ => {}
                }
            }
        }
        assert_eq!(rig.directory.status().unproven, 2);
        assert!(knocks <= KNOCKS.0 + 2 * (down_s + 8), "{knocks}");
    }
}

#[test]
fn followers_records_climb_to_a_validator_which_gives_them_out_and_probes_none() {
    let (seat, upstream) = (FollowerId(0).connection(), PeerId(0));
    let [relay, child, grandchild] = [500, 501, 502].map(PeerId);
    let mut rig = Rig::with(Config { upstreams: vec![public(ME)], ..config(relay) });
    rig.links.extend([(seat, true), (upstream, true)]);
    rig.input(Input::Linked(upstream, public(ME), at(0, 1)));
    rig.input(Input::Linked(seat, public(child), at(1, 1)));
    let records = [record(child, 1, &[at(1, 1)]), record(grandchild, 1, &[at(2, 2)])];
    records.iter().for_each(|it| rig.hear_record(seat, it));
    rig.pass(ms(5000));
    assert_eq!(rig.records_sent_to(upstream), Vec::from_iter(&records));

    let (mut rig, liar) = (Rig::new(), FollowerId(1).connection());
    rig.links.extend([(seat, true), (liar, true)]);
    rig.input(Input::Linked(seat, public(relay), at(3, 3)));
    rig.input(Input::Linked(liar, public(PeerId(600)), at(4, 4)));
    records.iter().for_each(|it| rig.hear_record(seat, it));
    (1000..1200).for_each(|key| rig.hear_record(liar, &record(PeerId(key), 1, &[at(5, 5)])));
    let mut forged = records[0].clone();
    forged.advertisement.sequence = 2;
    [forged, record(MOVER, 1, &[at(5, 5)])].iter().for_each(|it| rig.hear_record(liar, it));
    rig.pass(ms(5000));
    let [Output::Publish(_), Output::PublishDescendants(given)] = &rig.outputs[..] else {
        panic!("{:?}", rig.outputs)
    };
    assert!(records.iter().all(|it| given.contains(it)));
    assert_eq!((given.len(), &rig.bans[..]), (2 + MAX_DESCENDANTS, &[liar][..]));
}
