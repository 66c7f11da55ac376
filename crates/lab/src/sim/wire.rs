//! Datagrams on their way: through the sender's cap, across the world, through the receiver's.
//!
//! Machines wake only at whole ticks, and a datagram always arrives after the tick that sent it.
//! The links keep time to the nanosecond.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::Stage;
use super::bulk::Bulk;
use super::post::{Bag, Flight, Post};
use super::transport::Datagram;
use crate::links::{Downlink, Fate, MAX_WIRE_BYTES, Packet, Shaper, jittered};
use crate::plan::{Direction, Link, Plan};

/// How often a busy node's network thread wakes.
pub(super) const TICK: Duration = Duration::from_millis(2);
/// What a socket holds for a process that is paused or short of CPU: about 4 MB.
const SOCKET_DATAGRAMS: usize = 2800;
/// A bulk transfer's other end, which is no validator.
const BULK_PEER: usize = usize::MAX;

/// The first tick that is not before `time`.
pub(super) fn tick_at(time: Duration) -> u64 {
    u64::try_from(time.as_nanos()).map_or(u64::MAX, |ns| ns.div_ceil(TICK.as_nanos() as u64))
}

/// When a tick is.
pub(super) fn time_of(tick: u64) -> Duration {
    Duration::from_nanos(tick * TICK.as_nanos() as u64)
}

/// What passes a machine's own links.
enum Load {
    Datagram(Flight),
    /// A full packet of a bulk transfer.
    Bulk,
}

impl Packet for Load {
    fn wire_bytes(&self) -> usize {
        match self {
            Self::Datagram(flight) => flight.wire_bytes(),
            Self::Bulk => MAX_WIRE_BYTES,
        }
    }
}

impl Load {
    /// The datagram, if it is one. The fate of any other packet goes to its transfer.
    fn into_flight(self, now: Duration, fate: Fate, bulk: &mut Option<Bulk>) -> Option<Flight> {
        match self {
            Self::Datagram(flight) => Some(flight),
            Self::Bulk => {
                bulk.as_mut().expect("it sent this packet").settle(now, fate);
                None
            }
        }
    }
}

/// What one machine's links have carried and dropped.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Traffic {
    /// What was handed to the uplink, which may have passed it, dropped it, or still hold it.
    pub offered_bytes: u64,
    pub egress_bytes: u64,
    pub ingress_bytes: u64,
    pub datagrams: u64,
    pub uplink_overflows: u64,
    pub downlink_overflows: u64,
    /// What bulk transfers have moved, up and down.
    pub bulk_bytes: [u64; 2],
}

/// One machine's two links and its socket.
pub(super) struct Wire {
    me: usize,
    uplink: Shaper<Load>,
    downlink: Downlink<Load>,
    upload: Option<Bulk>,
    download: Option<Bulk>,
    rng: ChaCha8Rng,
    /// What the downlink has accepted, in order of arrival.
    socket: VecDeque<Flight>,
    pub traffic: Traffic,
    /// The next tick at which a link has a datagram to let go.
    pub wakes: u64,
}

impl Wire {
    pub fn new(plan: &Plan, me: usize, rng: ChaCha8Rng) -> Self {
        let link = plan.validators[me].link;
        let queues = plan.queues(me);
        let bulk = plan.validators[me].bulk;
        Self {
            me,
            uplink: Shaper::new(link.up_bps, queues.up),
            downlink: Downlink::new(link.down_bps, queues.down, plan.loss(me)),
            upload: bulk.filter(|&way| way != Direction::Inbound).map(|_| Bulk::new()),
            download: bulk.filter(|&way| way != Direction::Outbound).map(|_| Bulk::new()),
            rng,
            socket: VecDeque::new(),
            traffic: Traffic::default(),
            wakes: u64::MAX,
        }
    }

    pub fn set_link(&mut self, link: Link) {
        self.uplink.set_rate(link.up_bps);
        self.downlink.shaper.set_rate(link.down_bps);
    }

    /// Hands a datagram to the uplink.
    pub fn send(&mut self, stage: &Stage, now: Duration, datagram: Datagram, post: &mut Post) {
        self.traffic.offered_bytes += datagram.wire_bytes as u64;
        let index = |index: usize| index.try_into().expect("there are at most 65,535 validators");
        let flight = Flight {
            arrives: now,
            number: 0,
            from: index(self.me),
            to: index(datagram.to),
            wire_bytes: datagram.wire_bytes.try_into().expect("a datagram fits the MTU"),
            frame: datagram.frame,
        };
        let (uplink, settle) = self.uplink(stage, now, post);
        uplink.offer(now, datagram.to, Load::Datagram(flight), settle);
    }

    /// The uplink, and what posts the packets that it has done with.
    fn uplink<'a>(
        &'a mut self,
        stage: &'a Stage,
        now: Duration,
        post: &'a mut Post,
    ) -> (&'a mut Shaper<Load>, impl FnMut(Load, Fate)) {
        let Self { uplink, upload, rng, traffic, .. } = self;
        let settle = move |load: Load, fate| {
            let Some(mut flight) = load.into_flight(now, fate, upload) else { return };
            let Fate::Delivered(departs) = fate else {
                traffic.uplink_overflows += 1;
                return;
            };
            let (bottleneck, delay) = stage.leg(flight.from.into(), flight.to.into(), None);
            flight.arrives = departs + jittered(delay, stage.plan.network.jitter, rng);
            flight.number = traffic.datagrams as u32;
            traffic.egress_bytes += u64::from(flight.wire_bytes);
            traffic.datagrams += 1;
            post.send(bottleneck, flight);
        };
        (uplink, settle)
    }

    /// Lets go all that starts to leave the uplink before the next tick. The machine can send
    /// nothing more until then, so nothing can overtake it.
    pub fn end_tick(&mut self, stage: &Stage, tick: u64, post: &mut Post) {
        const INSTANT: Duration = Duration::from_nanos(1);
        let (uplink, settle) = self.uplink(stage, time_of(tick), post);
        uplink.advance(time_of(tick + 1) - INSTANT, settle);
        let transfers = [&self.upload, &self.download].map(Option::as_ref);
        self.traffic.bulk_bytes = transfers.map(|bulk| bulk.map_or(0, |bulk| bulk.delivered_bytes));
        let sends = self.uplink.next_due().map(|due| tick_at(due + INSTANT) - 1);
        let others = transfers.into_iter().flatten().filter_map(Bulk::next_due);
        let others = others.chain(self.downlink.shaper.next_due()).map(tick_at);
        self.wakes = others.chain(sends).min().unwrap_or(u64::MAX);
    }

    /// Puts this tick's arrivals through loss and the downlink. It must run at every tick that has
    /// any, whether or not a process is there to read them. Bulk transfers send here too.
    pub fn admit(&mut self, stage: &Stage, tick: u64, arrivals: &mut Bag, post: &mut Post) {
        let now = time_of(tick);
        let here = &stage.conditions[self.me];
        let downloaded = self.download.as_mut().map_or(0, |bulk| bulk.send(now));
        let mut settle = |load: Load, fate| {
            let Some(mut flight) = load.into_flight(now, fate, &mut self.download) else { return };
            match fate {
                Fate::Delivered(arrives) => {
                    flight.arrives = arrives;
                    self.traffic.ingress_bytes += u64::from(flight.wire_bytes);
                    // Those that are still in the downlink's queue take no room.
                    let is_full = self.socket.get(SOCKET_DATAGRAMS - 1).is_some_and(|last| {
                        here.paused || (stage.plan.node.cpu.is_some() && last.arrives <= now)
                    });
                    if here.running && !is_full {
                        self.socket.push_back(flight);
                    }
                }
                Fate::Overflowed => self.traffic.downlink_overflows += 1,
                Fate::Lost => {}
            }
        };
        for flight in arrivals.drain(..) {
            let (arrives, sender) = (flight.arrives, usize::from(flight.from));
            let there = &stage.conditions[sender];
            let is_lost = there.sent_loss > 0.0 && self.rng.random_bool(there.sent_loss);
            if there.reaches(here) && !is_lost {
                let load = Load::Datagram(flight);
                self.downlink.offer(arrives, sender, load, &mut self.rng, &mut settle);
            }
        }
        for _ in 0..downloaded {
            self.downlink.offer(now, BULK_PEER, Load::Bulk, &mut self.rng, &mut settle);
        }
        self.downlink.advance(now, &mut self.rng, settle);

        let uploaded = self.upload.as_mut().map_or(0, |bulk| bulk.send(now));
        let (uplink, mut settle) = self.uplink(stage, now, post);
        for _ in 0..uploaded {
            uplink.offer(now, BULK_PEER, Load::Bulk, &mut settle);
        }
    }

    /// The next datagram that has wholly arrived.
    pub fn receive(&mut self, now: Duration) -> Option<Flight> {
        self.socket.pop_front_if(|flight| flight.arrives <= now)
    }

    /// Brings what has wholly arrived into the processor's cache.
    pub fn prefetch(&self, now: Duration) {
        self.socket.iter().take_while(|it| it.arrives <= now).for_each(|it| it.frame.prefetch());
    }

    pub fn next_arrival(&self) -> Option<Duration> {
        self.socket.front().map(|flight| flight.arrives)
    }

    /// What happens to a socket when its process dies.
    pub fn close_socket(&mut self) {
        self.socket.clear();
    }
}
