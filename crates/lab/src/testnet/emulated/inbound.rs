//! The receiving half of an emulated link: the paths to it, the bottlenecks on those, and its downlink.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use swell_node::{Received, Route, UdpSocket};

use super::in_flight::{Held, InFlight, Pages, Place, Rest};
use super::nat::Nat;
use super::{true_link, validator_at};
use crate::links::{Cap, Downlink, Fate, Packet, Routes, jittered};
use crate::plan::{Bottleneck, Loss};
use crate::testnet::board::{Board, Count};
use crate::testnet::setup::Setup;

/// As many as the kernel's socket might hand over at once.
const DELIVERY_BATCH: usize = 128;

pub struct Inbound {
    pub socket: UdpSocket,
    index: usize,
    first_port: u16,
    stretch: f64,
    board: Arc<Board>,
    paths: Vec<Path>,
    jitter: Duration,
    nat: Option<Nat>,
    downlink: Downlink<Held>,
    routes: Routes,
    /// The rule of each shared bottleneck. Its queue is on the board.
    bottlenecks: Vec<Cap>,
    rng: ChaCha8Rng,
    pages: Pages,
    in_flight: InFlight,
    /// Behind the downlink's cap, whose queue bounds it.
    queued: VecDeque<Held>,
    last_arrival: Duration,
}

/// The way from another validator to this one.
struct Path {
    delay: Duration,
    stamped: bool,
    /// That of its last datagram.
    route: Route,
}

/// The datagrams that one thread has taken, merged into bursts as the kernel would.
#[derive(Default)]
pub struct Delivery {
    /// Each burst's route, the length of its datagrams, and its own.
    bursts: Vec<(Route, usize, usize)>,
    bytes: Vec<u8>,
}

impl Delivery {
    fn push(&mut self, route: Route, datagram: &[u8]) {
        match self.bursts.last_mut() {
            Some((from, each, len))
                if *from == route && datagram.len() <= *each && len.is_multiple_of(*each) =>
            {
                *len += datagram.len();
            }
            _ => self.bursts.push((route, datagram.len(), datagram.len())),
        }
        self.bytes.extend_from_slice(datagram);
    }

    /// Lends the bursts to `take`, if there are any, and forgets them.
    pub fn lend(&mut self, take: &mut dyn FnMut(&mut [Received<'_>])) {
        let mut rest = &mut self.bytes[..];
        let mut bursts =
            Vec::from_iter(self.bursts.drain(..).map(|(route, segment_bytes, len)| {
                let bytes = rest.split_off_mut(..len).expect("the lengths are those of the bytes");
                Received { route, bytes, segment_bytes }
            }));
        if !bursts.is_empty() {
            take(&mut bursts);
        }
        self.bytes.clear();
    }
}

impl Inbound {
    pub fn new(
        socket: UdpSocket,
        setup: &Setup,
        index: usize,
        board: Arc<Board>,
        nat: Option<Nat>,
    ) -> Self {
        let (plan, stretch) = (&setup.plan, setup.stretch);
        let path = |peer| Path {
            delay: plan.delay(peer, index).mul_f64(stretch),
            stamped: setup.is_local(peer),
            route: Route { remote: setup.address(peer), local_ip: None },
        };
        let (network, loss) = (&plan.network, plan.loss(index));
        let loss = Loss { burst_ms: loss.burst_ms.map(|ms| ms * stretch), ..loss };
        let queue = plan.queues(index).down.stretched(stretch);
        let bottleneck = |shared: &Bottleneck| {
            Cap::new((shared.bps as f64 / stretch) as u64, network.queue.mul_f64(stretch))
        };
        let mut rng = ChaCha8Rng::seed_from_u64(plan.seed);
        rng.set_stream(index as u64);
        Self {
            socket,
            index,
            first_port: setup.port(0),
            stretch,
            paths: (0..plan.validators.len()).map(path).collect(),
            jitter: network.jitter.mul_f64(stretch),
            nat,
            downlink: Downlink::new(true_link(&board, index, stretch).down_bps, queue, loss),
            board,
            routes: Routes::new(plan),
            bottlenecks: network.bottlenecks.iter().map(bottleneck).collect(),
            rng,
            pages: Pages::default(),
            in_flight: InFlight::default(),
            queued: VecDeque::new(),
            last_arrival: Duration::ZERO,
        }
    }

    /// Takes a batch from the kernel and puts it in flight. Says whether the kernel has more.
    pub fn read(&mut self, clock: impl Fn() -> Duration) -> bool {
        self.socket.receive_bursts(|burst| {
            let Some(sender) = validator_at(burst.route.remote, self.first_port, self.paths.len())
            else {
                return;
            };
            if self.nat.as_ref().is_some_and(|nat| !nat.admits(clock(), sender)) {
                return;
            }
            let path = &mut self.paths[sender];
            path.route = burst.route;
            let leg = self.routes.leg(sender, self.index, None);
            let delay = if leg.is_delayed { path.delay } else { Duration::ZERO };
            let segment_bytes = burst.segment_bytes;
            if self.in_flight.is_full() {
                let datagrams = burst.bytes.len().div_ceil(segment_bytes);
                return self.board.add(self.index, Count::HostDrops, datagrams);
            }
            let mut unread = self.pages.store(burst.bytes);
            while unread.len() > 0 {
                let mut bytes = unread.split_off(segment_bytes);
                let stamp = path.stamped.then(|| self.pages.take_stamp(&mut bytes)).flatten();
                let due =
                    stamp.unwrap_or_else(&clock) + jittered(delay, self.jitter, &mut self.rng);
                let keeps_order = path.stamped && self.jitter.is_zero();
                let stamped =
                    if keeps_order { std::mem::take(&mut unread) } else { Place::default() };
                let first = Held { due, sender, bottleneck: leg.bottleneck, bytes };
                self.in_flight.push(first, Rest { stamped, segment_bytes, delay });
            }
        })
    }

    /// Passes what has arrived by `now` through bottlenecks, cuts, loss and the downlink's cap.
    fn land(&mut self, now: Duration) {
        let (board, index) = (&self.board, self.index);
        let own = board.condition(index);
        let (mut ingress_bytes, mut gone) = (0, Vec::new());
        let mut settle = |held: Held, fate| {
            let count = match fate {
                Fate::Delivered(due) => {
                    ingress_bytes += held.wire_bytes();
                    return self.queued.push_back(Held { due, ..held });
                }
                Fate::Lost => Count::Lost,
                Fate::Overflowed => Count::DownlinkDrops,
            };
            board.add(index, count, 1);
            gone.push(held.bytes);
        };
        let downlink = &mut self.downlink;
        downlink.shaper.set_rate(own.link.scaled(1.0 / self.stretch).down_bps);
        while let Some(held) = self.in_flight.pop_due(now, &mut self.pages) {
            if let Some(shared) = held.bottleneck {
                let cap = &self.bottlenecks[shared];
                let charge = |paid_at| cap.charge(paid_at, held.due, now, held.wire_bytes());
                let Some(departure) = board.charge_bottleneck(shared, charge) else {
                    settle(held, Fate::Overflowed);
                    continue;
                };
                let leg = self.routes.leg(held.sender, index, Some(shared));
                let delay = self.paths[held.sender].delay;
                let due = if leg.is_delayed { departure + delay } else { departure };
                self.in_flight
                    .push(Held { due, bottleneck: leg.bottleneck, ..held }, Rest::default());
            } else if board.condition(held.sender).reaches(&own) {
                // A sender that was descheduled may have sent this after a later one had landed.
                self.last_arrival = self.last_arrival.max(held.due);
                downlink.offer(self.last_arrival, held.sender, held, &mut self.rng, &mut settle);
            } else {
                self.pages.release(held.bytes);
            }
        }
        downlink.advance(now, &mut self.rng, settle);
        gone.into_iter().for_each(|bytes| self.pages.release(bytes));
        board.add(index, Count::IngressBytes, ingress_bytes);
    }

    /// Brings the link up to the present. Says whether the kernel has more, and how many datagrams are due.
    pub fn advance(&mut self, clock: impl Fn() -> Duration) -> (bool, usize) {
        let now = clock();
        // What the kernel still has may be due before what we have, so nothing lands until then.
        let unread = self.read(clock);
        if !unread || self.in_flight.is_full() {
            self.land(now);
        }
        (unread, self.queued.partition_point(|held| held.due <= now))
    }

    /// Moves a batch of the datagrams that are due to `delivery`, and says whether more may be waiting.
    pub fn receive(&mut self, clock: impl Fn() -> Duration, delivery: &mut Delivery) -> bool {
        let (unread, due) = self.advance(clock);
        let mut batch = Vec::from_iter(self.queued.drain(..due.min(DELIVERY_BATCH)));
        batch.sort_by_key(|held| held.sender);
        for held in batch.into_iter().filter(|held| held.bytes.len() > 0) {
            delivery.push(self.paths[held.sender].route, self.pages.get(held.bytes));
            self.pages.release(held.bytes);
        }
        unread || due > DELIVERY_BATCH
    }

    pub fn due(&self) -> Option<Duration> {
        let first = self.in_flight.peek();
        // Nothing can be delivered before its own bits have passed the cap.
        let landing = first.map(|held| held.due + self.downlink.shaper.time_for(held.wire_bytes()));
        let receiving = self.queued.front().map(|held| held.due).or(landing);
        // Others must see this receiver's share of a bottleneck when it is used, and not later.
        let sharing = first.filter(|_| !self.bottlenecks.is_empty()).map(|held| held.due);
        [self.downlink.shaper.next_due(), receiving, sharing].into_iter().flatten().min()
    }
}
