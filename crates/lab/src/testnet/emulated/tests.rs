//! Real sockets on loopback, under a clock that the test turns by hand.

use std::net::IpAddr;

use nix::poll::{PollFd, PollFlags, poll};

use super::*;
use crate::links::HEADER_BYTES;
use crate::plan::{
    Action, Bottleneck, Carries, Condition, Direction, Overrides, Plan, Queue, Queues,
};
use crate::scenario::Scenario;
use crate::testnet::Links;
use crate::testnet::setup::own_loopback;

const MS: Duration = Duration::from_millis(1);
/// With its headers, a millisecond at 10 Mbps.
const DATAGRAM_BYTES: usize = 1250 - HEADER_BYTES;

/// Three validators at 10 Mbps, 20 ms apart.
struct Bed {
    setup: Setup,
    board: Arc<Board>,
    links: Vec<Emulated>,
    _dir: tempfile::TempDir,
}

impl Bed {
    fn new(first_port: u16, machines: usize, stretch: f64) -> Self {
        Self::changed(first_port, machines, stretch, |_| {})
    }

    fn changed(first_port: u16, machines: usize, stretch: f64, change: impl Fn(&mut Plan)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut plan = Plan::resolve(&Scenario::demonstration(2), Overrides::default()).unwrap();
        plan.validators.truncate(3);
        plan.network.loss.rate = 0.0;
        plan.network.one_way = vec![vec![20 * MS]];
        let board = Arc::new(Board::create(&dir.path().join("board"), 3, 0, 2).unwrap());
        for (index, validator) in plan.validators.iter_mut().enumerate() {
            (validator.region, validator.access) = (0, Duration::ZERO);
            board.set_condition(index, &Condition::new(Link::from_mbps(10.0, 10.0)));
        }
        change(&mut plan);
        let loopback: IpAddr = own_loopback();
        let (links, hosts, namespaces) = (Links::Emulated, vec![loopback; machines], Vec::new());
        let (part, path) = (0, dir.path().into());
        let setup = Setup {
            plan,
            stretch,
            links,
            hosts,
            part,
            loopback,
            first_port,
            namespaces,
            upgrade_to: None,
            dir: path,
        };
        let link = |index| {
            let setup = Setup { part: index % machines, ..setup.clone() };
            Emulated::new(
                UdpSocket::bind(setup.listen(index)).unwrap(),
                &setup,
                index,
                board.clone(),
            )
            .with_bell(&setup)
        };
        Self { links: (0..3).map(link).collect(), setup, board, _dir: dir }
    }

    fn apply(&self, index: usize, action: Action) {
        let mut condition = self.board.condition(index);
        condition.apply(action);
        self.board.set_condition(index, &condition);
    }

    /// Sends a burst of datagrams, each filled with its sender's number.
    fn send(&mut self, at_ms: u32, from: usize, to: usize, datagrams: usize) {
        let route = Route { remote: self.setup.address(to), local_ip: None };
        let bytes = vec![from as u8; datagrams * DATAGRAM_BYTES];
        for bytes in bytes.chunks(self.links[from].max_segments() * DATAGRAM_BYTES) {
            let burst = Burst { route, bytes, segment_bytes: DATAGRAM_BYTES };
            self.links[from].send_at(|| at_ms * MS, burst).unwrap();
            self.take_from_kernel(at_ms, to);
        }
    }

    /// Loopback may leave a datagram to another core, so this waits a little for it.
    fn take_from_kernel(&mut self, now_ms: u32, to: usize) {
        while poll(&mut [PollFd::new(self.links[to].socket.fd(), PollFlags::POLLIN)], 50_u8)
            == Ok(1)
        {
            lock(&self.links[to].shared.inbound).read(|| now_ms * MS);
        }
    }

    /// The millisecond in which each datagram is delivered, and who sent it.
    fn deliveries(&mut self, to: usize, every_ms: usize) -> Vec<(u32, u8)> {
        let mut deliveries = Vec::new();
        for now_ms in (0..=1000).step_by(every_ms) {
            let mut deliver = |bursts: &mut [Received<'_>]| {
                for bytes in bursts.iter().flat_map(|it| it.bytes.chunks(it.segment_bytes)) {
                    assert_eq!(bytes, vec![bytes[0]; DATAGRAM_BYTES]);
                    deliveries.push((now_ms, bytes[0]));
                }
            };
            while self.links[to].receive_at(|| now_ms * MS, &mut deliver) {}
        }
        deliveries
    }
}

#[test]
fn a_burst_pays_both_caps_and_the_delay_packet_by_packet() {
    let mut bed = Bed::new(13_000, 1, 1.0);
    bed.send(0, 0, 1, 3);
    assert_eq!(bed.links[1].due(), Some(22 * MS));
    assert_eq!(bed.deliveries(1, 1), [(22, 0), (23, 0), (24, 0)]);
    assert_eq!(bed.board.count(0, Count::EgressBytes), 3750);
    assert_eq!(bed.board.count(1, Count::IngressBytes), 3750);
}

#[test]
fn a_follower_behind_nat_hears_only_those_that_it_has_lately_sent_to() {
    let mut bed = Bed::changed(13_300, 1, 1.0, |plan| {
        (plan.validators[2].upstreams, plan.validators[2].behind_nat) = (vec![0], true);
    });
    bed.send(0, 0, 2, 1);
    bed.send(10, 2, 0, 1);
    bed.send(100, 0, 2, 1);
    bed.send(100, 1, 2, 1);
    assert_eq!(bed.deliveries(2, 1), [(122, 0)]);
    bed.send(31_000, 0, 2, 1);
    assert_eq!(bed.links[2].due(), None);
}

#[test]
fn a_stretch_slows_rates_and_delays_alike() {
    let mut bed = Bed::new(13_010, 1, 2.0);
    bed.send(0, 0, 1, 3);
    assert_eq!(bed.deliveries(1, 1), [(44, 0), (46, 0), (48, 0)]);
}

#[test]
fn datagrams_land_in_order_of_arrival_and_not_of_sending() {
    let mut bed = Bed::new(13_020, 1, 1.0);
    bed.apply(0, Action::SetLink(Link::from_mbps(1.0, 10.0)));
    bed.send(0, 0, 2, 1);
    bed.send(5, 1, 2, 1);
    assert_eq!(bed.deliveries(2, 1), [(27, 1), (31, 0)]);
}

#[test]
fn queues_drop_the_same_however_seldom_the_receiver_runs() {
    for (first_port, every_ms) in [(13_030, 1), (13_040, 500)] {
        let mut bed = Bed::new(first_port, 1, 1.0);
        bed.apply(2, Action::SetLink(Link::from_mbps(10.0, 5.0)));
        bed.send(0, 0, 2, 110);
        bed.send(0, 1, 2, 100);
        // Two arrive each millisecond for 100 ms. One leaves every other, and the queue holds 50.
        assert_eq!(bed.deliveries(2, every_ms).len(), 99);
        assert_eq!(bed.board.count(0, Count::UplinkDrops), 10);
        assert_eq!(bed.board.count(2, Count::DownlinkDrops), 101);
    }
}

#[test]
fn a_one_way_partition_cuts_one_way() {
    let mut bed = Bed::new(13_050, 1, 1.0);
    bed.apply(1, Action::Partition { side: 1, direction: Direction::Inbound });
    bed.send(0, 0, 1, 1);
    bed.send(0, 1, 0, 1);
    assert_eq!(bed.deliveries(1, 1), []);
    assert_eq!(bed.deliveries(0, 1), [(22, 1)]);
}

#[test]
fn a_datagram_for_another_machine_waits_for_its_departure_and_has_no_stamp() {
    let mut bed = Bed::new(13_060, 2, 1.0);
    bed.send(0, 0, 1, 2);
    assert_eq!((bed.links[0].due(), bed.links[1].due()), (Some(MS), None));
    for now_ms in [1, 2] {
        bed.links[0].flush_at(|| now_ms * MS);
        bed.take_from_kernel(now_ms, 1);
    }
    assert_eq!(bed.deliveries(1, 1), [(22, 0), (23, 0)]);
}

fn everywhere(queue: Queue) -> impl Fn(&mut Plan) {
    let queues = Some(Queues { up: queue, down: queue });
    move |plan| plan.validators.iter_mut().for_each(|validator| validator.queues = queues)
}

#[test]
fn a_policer_passes_its_burst_at_the_speed_of_its_port() {
    let mut bed = Bed::changed(13_070, 1, 1.0, everywhere(Queue::Policer(10 * MS)));
    bed.send(0, 0, 1, 15);
    let deliveries = bed.deliveries(1, 1);
    assert_eq!((deliveries.len(), deliveries.last()), (10, Some(&(22, 0))));
    assert_eq!(bed.board.count(0, Count::UplinkDrops), 5);
}

#[test]
fn behind_fq_codel_a_datagram_overtakes_the_burst_for_another_peer() {
    let mut bed = Bed::changed(13_080, 1, 1.0, everywhere(Queue::FqCodel { target: 5 * MS }));
    bed.send(0, 0, 1, 10);
    bed.send(0, 0, 2, 1);
    while let Some(due) = bed.links[0].due() {
        bed.links[0].flush_at(|| due);
    }
    bed.take_from_kernel(0, 1);
    bed.take_from_kernel(0, 2);
    // The first flow's turn is one quantum, which lasts into its second packet.
    assert_eq!(bed.deliveries(2, 1), [(24, 0)]);
    let deliveries = bed.deliveries(1, 1);
    assert_eq!((deliveries.len(), deliveries.last()), (10, Some(&(32, 0))));
}

#[test]
fn two_receivers_take_turns_at_their_senders_shared_uplink() {
    let mut bed = Bed::changed(13_090, 1, 1.0, |plan| {
        let shared = |bps, carries| Bottleneck { bps, carries };
        plan.network.bottlenecks = vec![
            shared(1_000_000, Carries::From(vec![0, 1])),
            shared(5_000_000, Carries::To(vec![2])),
        ];
    });
    bed.send(0, 1, 0, 2);
    bed.send(2, 0, 2, 1);
    assert_eq!(bed.deliveries(0, 1), [(1 + 10 + 20 + 1, 1), (1 + 20 + 20 + 1, 1)]);
    assert_eq!(bed.deliveries(2, 1), [(1 + 30 + 20 + 2 + 1, 0)]);
}

#[test]
fn a_sleeping_receiver_is_woken_only_for_what_it_would_otherwise_miss() {
    let mut bed = Bed::new(13_100, 1, 1.0);
    let is_rung = |bed: &Bed| poll(&mut [PollFd::new(bed.links[1].fd(), PollFlags::POLLIN)], 0_u8);
    let send = |bed: &mut Bed, at_ms: u32, datagrams| {
        let (route, bytes) = (Route { remote: bed.setup.address(1), local_ip: None }, [0; 1208]);
        let burst = Burst { route, bytes: &bytes, segment_bytes: DATAGRAM_BYTES };
        (0..datagrams).for_each(|_| bed.links[0].send_at(|| at_ms * MS, burst).unwrap());
    };
    let sleep = |bed: &mut Bed, now_ms: u32, until_ms: u32| {
        bed.take_from_kernel(now_ms, 1);
        bed.links[1].receive_at(|| now_ms * MS, &mut |_| {});
        bed.links[1].sleep_at(until_ms * MS)
    };
    assert_eq!(sleep(&mut bed, 0, 10), 10 * MS);
    send(&mut bed, 1, 1);
    assert_eq!((is_rung(&bed), bed.links[1].sleep_at(50 * MS)), (Ok(0), 22 * MS));

    assert_eq!(sleep(&mut bed, 30, 100), 100 * MS);
    send(&mut bed, 31, 1);
    assert_eq!(is_rung(&bed), Ok(1), "it would have slept beyond the arrival");
    assert_eq!((sleep(&mut bed, 31, 40), is_rung(&bed)), (40 * MS, Ok(0)));
    send(&mut bed, 32, 60);
    assert_eq!(is_rung(&bed), Ok(1), "its socket is filling");
}

#[test]
fn a_second_handle_shares_the_caps_and_whole_bursts_arrive_whole() {
    let mut bed = Bed::new(13_110, 1, 1.0);
    let second =
        Emulated::handle(bed.links[0].socket.try_clone().unwrap(), bed.links[0].shared.clone());
    bed.links.push(second);
    bed.send(0, 0, 1, 10);
    bed.send(0, 3, 1, 10);
    let mut lengths = Vec::new();
    for now_ms in [31, 41] {
        bed.links[1].receive_at(|| now_ms * MS, &mut |bursts| {
            lengths.extend(bursts.iter().map(Received::datagrams));
        });
    }
    assert_eq!(lengths, [10, 10]);
}
