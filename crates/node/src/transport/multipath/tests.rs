//! The two ends of a link, each with a backbone address (`0`) and a public one (`1`), in virtual time.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_protocol::Time;

use super::check::Check;
use super::paths::{Paths, Ranks, Verdict};
use crate::socket::Route;

const BACKBONE: u8 = 0;
const PUBLIC: u8 = 1;
const DELAY: Duration = Duration::from_millis(20);

fn address(network: u8, end: usize) -> SocketAddr {
    ([10, network, 0, end as u8], 7400).into()
}

fn network_of(address: SocketAddr) -> u8 {
    match address.ip() {
        IpAddr::V4(ip) => ip.octets()[1],
        IpAddr::V6(_) => unreachable!(),
    }
}

struct ByNetwork;

impl Ranks for ByNetwork {
    fn local(&self, _: Option<IpAddr>) -> u8 {
        0
    }

    fn remote(&self, address: SocketAddr) -> u8 {
        network_of(address)
    }
}

struct Pair {
    now: Time,
    /// A third is a clone of the second, and has its address on the backbone.
    ends: Vec<Paths>,
    /// The loss on each network, of what each end sends.
    loss: [[f64; 2]; 2],
    /// When each is due, on which network and at which end. A packet of the protocol has no check.
    flying: VecDeque<(Time, u8, usize, Option<Check>)>,
    random: ChaCha8Rng,
    checks: usize,
    twins: usize,
}

impl Pair {
    /// A link whose handshake was on the public network.
    fn new() -> Self {
        let first = |end: usize| Route { remote: address(PUBLIC, 1 - end), local_ip: None };
        Self {
            now: Time::ZERO,
            ends: Vec::from_iter((0..2).map(|end| Paths::new(first(end), [end as u8; 32]))),
            loss: [[0.0; 2]; 2],
            flying: VecDeque::new(),
            random: ChaCha8Rng::seed_from_u64(1),
            checks: 0,
            twins: 0,
        }
    }

    /// One that has moved to the backbone, which only the first end was told of.
    fn on_backbone() -> Self {
        let mut pair = Self::new();
        pair.offer_backbone();
        pair.run(2000, 0);
        assert_eq!(pair.networks(), [BACKBONE; 2]);
        pair
    }

    fn offer_backbone(&mut self) {
        self.ends[0].offer(self.now, &[Route { remote: address(BACKBONE, 1), local_ip: None }]);
    }

    fn networks(&self) -> [u8; 2] {
        [0, 1].map(|end| network_of(self.ends[end].in_use().remote))
    }

    fn send(&mut self, from: usize, network: u8, check: Option<Check>) {
        self.checks += usize::from(check.is_some());
        let is_to_clone = network == BACKBONE && self.ends.len() > 2;
        let to = if from > 0 { 0 } else { 1 + usize::from(is_to_clone) };
        let has_address = from == 0 || (from == 2) == is_to_clone;
        if has_address && !self.random.random_bool(self.loss[usize::from(network)][from.min(1)]) {
            self.flying.push_back((self.now + DELAY, network, to, check));
        }
    }

    /// Each end sends so many packets a millisecond.
    fn run(&mut self, millis: u64, packets: usize) {
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            let now = self.now;
            while let Some((_, network, to, check)) = self.flying.pop_front_if(|it| it.0 <= now) {
                let (remote, local) =
                    (address(network, 1 - to.min(1)), address(network, to.min(1)));
                let (route, end) =
                    (Route { remote, local_ip: Some(local.ip()) }, &mut self.ends[to]);
                match check {
                    None => end.on_heard(),
                    Some(check) if check.is_answer => {
                        let verdict = end.on_answer(now, route, &check, true);
                        self.twins += usize::from(verdict == Verdict::Twin);
                    }
                    Some(check) => {
                        let answer = end.on_question(now, route, &check);
                        answer.into_iter().for_each(|it| self.send(to, network, Some(it)));
                    }
                }
            }
            for from in 0..self.ends.len() {
                let (end, mut asked) = (&mut self.ends[from], Vec::new());
                if packets > 0 {
                    end.on_sent(now, packets, true);
                    asked.push((end.in_use(), None));
                }
                if end.deadline() <= now {
                    end.choose(now, &ByNetwork);
                    end.ask(now, |route, check| {
                        asked.push((route, Some(check)));
                        true
                    });
                    assert!(end.deadline() > now, "it would never sleep");
                }
                asked.into_iter().for_each(|it| self.send(from, network_of(it.0.remote), it.1));
            }
        }
    }
}

#[test]
fn a_link_with_one_path_sends_no_check() {
    let mut pair = Pair::new();
    pair.run(5000, 1);
    pair.loss[1] = [1.0; 2];
    pair.run(20_000, 1);
    assert_eq!(pair.checks, 0);
}

#[test]
fn both_ends_leave_a_failed_path_within_a_second_and_return_once_it_is_sound() {
    for loss in [[1.0, 1.0], [1.0, 0.0], [0.0, 1.0], [0.7, 0.0]] {
        let mut pair = Pair::on_backbone();
        pair.loss[0] = loss;
        pair.run(if loss[0] == 0.7 { 2000 } else { 1000 }, 1);
        assert_eq!(pair.networks(), [PUBLIC; 2], "{loss:?}");
        assert!(pair.ends[0].is_on_fallback(&ByNetwork));
        pair.run(300_000, 0);
        pair.loss[0] = [0.0; 2];
        pair.run(15_000, 0);
        assert_eq!(pair.networks(), [BACKBONE; 2], "{loss:?}");
    }
}

#[test]
fn a_link_stays_on_its_path_through_ordinary_loss_and_a_stall_of_all() {
    let mut pair = Pair::on_backbone();
    pair.loss = [[0.02; 2]; 2];
    let mut seconds_away = 0;
    for _ in 0..100 {
        pair.run(1000, 1);
        seconds_away += usize::from(pair.networks() != [BACKBONE; 2]);
    }
    assert!(seconds_away <= 20, "{seconds_away}");
    let mut pair = Pair::on_backbone();
    pair.loss = [[1.0; 2]; 2];
    pair.run(800, 1);
    assert_eq!(pair.networks(), [BACKBONE; 2]);
}

#[test]
fn an_idle_link_and_a_dead_one_cost_few_checks() {
    let mut pair = Pair::on_backbone();
    pair.checks = 0;
    pair.run(100_000, 0);
    assert!(pair.checks <= 100, "{}", pair.checks);
    (pair.checks, pair.loss) = (0, [[1.0; 2]; 2]);
    pair.run(30_000, 1);
    assert!(pair.checks <= 200, "{}", pair.checks);
}

#[test]
fn a_clone_with_the_links_keys_joins_no_path() {
    let mut pair = Pair::new();
    pair.ends.push(pair.ends[1].clone());
    pair.offer_backbone();
    for _ in 0..600 {
        pair.run(100, 1);
        assert_eq!(Vec::from_iter(pair.ends[0].joined()), [address(PUBLIC, 1)]);
    }
    assert!(pair.twins > 0);
}

#[test]
fn a_link_has_only_one_of_two_processes_that_share_its_joined_addresses() {
    let mut pair = Pair::on_backbone();
    pair.ends.push(pair.ends[1].clone());
    pair.run(25_000, 0);
    assert_eq!(Vec::from_iter(pair.ends[0].joined()), [address(BACKBONE, 1)]);
    pair.loss[0] = [1.0; 2];
    pair.run(25_000, 1);
    assert_eq!(pair.networks()[0], BACKBONE);
}

#[test]
fn a_replayed_question_gets_no_answer() {
    let mut pair = Pair::new();
    pair.offer_backbone();
    pair.run(1, 0);
    let (route, check) = (pair.ends[1].in_use(), pair.flying[0].3.unwrap());
    assert!(pair.ends[1].on_question(pair.now, route, &check).is_some());
    assert!(pair.ends[1].on_question(pair.now, route, &check).is_none());
}
