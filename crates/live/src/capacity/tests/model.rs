//! One direction of a link, and the peers behind it. The other direction carries nothing.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;

use crate::capacity::controller::Controller;
use crate::capacity::{Capacity, Contact, Direction, PADDED_BYTES, Sample, View};
use crate::cx::Cx;
use crate::fixture::{ME, config, ms};
use crate::signal::Signal;
use crate::wire::Message;
use crate::{BYTES_PER_MBIT, PeerId, Time};

const PATHS: u32 = 32;
const ROUND_TRIP: Duration = Duration::from_millis(40);
const STEP: Duration = Duration::from_micros(500);
const TICK: Duration = Duration::from_millis(25);

/// What waits in front of the link, with its depth in seconds.
#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Queue(f64),
    Policer(f64),
}

/// What a third of the paths report.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Third {
    Truth,
    /// That most packets are lost, and the rest ever later.
    Worse,
    /// The same, and they have attracted so much of the load that they are all the busy paths but four.
    WorseAndBusy,
    /// That every packet came at once.
    Better,
}

#[derive(Debug)]
pub struct Link {
    direction: Direction,
    pub rate: f64,
    kind: Kind,
    pub loss: f64,
    pub third: Third,
}

pub struct Model {
    pub link: Link,
    pub contacts: Vec<Contact>,
    pub view: View<'static>,
    /// The share of the time for which real traffic fills the link, in bursts 250 ms apart.
    pub steady: f64,
    /// Whether all real traffic goes to the third.
    pub is_captured: bool,
    pub padding_bytes: f64,
    /// The load that the driver reports of its CPU, if it does.
    pub cpu_load: Option<f64>,
    cx: Cx,
    capacity: Capacity,
    tick_at: Time,
    /// When all that the link has accepted will have been paid for.
    paid_at: Time,
    sent_bytes: u64,
    lost: [i32; PATHS as usize],
    on_the_way: VecDeque<(Time, PeerId, Sample)>,
    /// The packets of the trains that were asked for.
    asked: VecDeque<(Time, PeerId)>,
}

impl Model {
    pub fn new(direction: Direction, mbps: f64, kind: Kind, seed: u8) -> Self {
        let mut cx = Cx::new(Time::ZERO, [seed; 32]);
        let rate = mbps * BYTES_PER_MBIT;
        let contact = |peer| Contact { peer: PeerId(peer), rtt: Some(ROUND_TRIP) };
        Self {
            link: Link { direction, rate, kind, loss: 0.0, third: Third::Truth },
            contacts: (0..PATHS).map(contact).collect(),
            view: View::default(),
            steady: 0.0,
            is_captured: false,
            padding_bytes: 0.0,
            cpu_load: None,
            capacity: Capacity::new(&mut cx, &config(ME), Default::default()),
            cx,
            tick_at: Time::ZERO,
            paid_at: Time::ZERO,
            sent_bytes: 0,
            lost: [0; PATHS as usize],
            on_the_way: VecDeque::new(),
            asked: VecDeque::new(),
        }
    }

    pub fn controller(&self) -> &Controller {
        &self.capacity.gauges[self.link.direction as usize].controller
    }

    /// A backlog takes what the scavenger's pace allows.
    pub fn scavenge(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / 100 {
            let share = 0.9 * self.capacity.scavengers_uplink() / self.capacity.send_rate();
            self.send(ms(100), |_| share.min(1.0));
        }
    }

    /// The estimate over the truth.
    pub fn error(&self) -> f64 {
        self.controller().rate() / self.link.rate
    }

    /// A slot with a block, which takes all that it is allowed for 1.6 s.
    pub fn block(&mut self) {
        self.view.live_block_bytes = u64::MAX;
        self.send(ms(1600), |_| 1.0);
        self.view.live_block_bytes = 0;
        self.idle(ms(4400));
    }

    /// This node's own block begins, and its seeds go to all paths.
    pub fn propose(&mut self, least_rate: f64) {
        (self.is_captured, self.view.is_seeding) = (false, true);
        self.capacity.open_at(self.cx.now, least_rate);
    }

    pub fn idle(&mut self, span: Duration) {
        let burst = ms(250).mul_f64(self.steady).as_micros();
        self.send(span, |now| f64::from((now - Time::ZERO).as_micros() % 250_000 < burst));
    }

    /// Real traffic takes this `share` of what it is allowed.
    pub fn send(&mut self, span: Duration, share: impl Fn(Time) -> f64) {
        let until = self.cx.now + span;
        let mut owed = 0.0;
        while self.cx.now < until {
            let allowed = match self.link.direction {
                Direction::Up => self.capacity.send_rate(),
                Direction::Down => 1.02 * self.controller().offer(),
            };
            owed += share(self.cx.now) * allowed * STEP.as_secs_f64();
            while owed >= PADDED_BYTES as f64 {
                owed -= PADDED_BYTES as f64;
                let peer = self.cx.rng.random_range(0..PATHS);
                self.pass(PeerId(if self.is_captured { peer - peer % 3 } else { peer }), true);
            }
            self.step();
            let is_still = self.on_the_way.is_empty() && self.asked.is_empty();
            let is_still = is_still && self.capacity.padding_at() == Time::NEVER;
            let has_traffic = self.steady > 0.0 || share(self.cx.now) > 0.0;
            self.cx.now += if is_still && !has_traffic { TICK } else { STEP };
        }
    }

    fn step(&mut self) {
        let now = self.cx.now;
        while let Some((_, peer, sample)) = self.on_the_way.pop_front_if(|(at, ..)| *at <= now) {
            if self.link.direction == Direction::Up {
                self.capacity.on_delivered(peer, sample);
            } else {
                self.capacity.on_arrival(now, sample.bytes);
                self.capacity.on_received(peer, sample);
                if sample.has_pieces {
                    self.capacity.on_useful_piece(peer, sample);
                }
            }
        }
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            if let Some(load) = self.cpu_load {
                self.capacity.on_cpu_load(&self.cx, load, ms(1000));
            }
            self.capacity.tick(&mut self.cx, &View { contacts: &self.contacts, ..self.view });
        }
        while let Some(Signal::Send(peer, Message::WantTrain { kb_per_s, span_ms, .. })) =
            self.cx.next_signal()
        {
            let gap = Duration::from_secs_f64(PADDED_BYTES as f64 / 1e3 / f64::from(kb_per_s));
            for packet in 0..ms(span_ms.into()).div_duration_f64(gap) as u32 {
                let at = gap.mul_f64(f64::from(packet) + self.cx.rng.random::<f64>());
                self.asked.push_back((now + ROUND_TRIP + at, peer));
            }
            self.asked.make_contiguous().sort();
        }
        let own = std::iter::from_fn(|| self.capacity.next_padding(&mut self.cx));
        let own: Vec<_> = own.map(|(peer, _)| peer).collect();
        let asked = std::iter::from_fn(|| self.asked.pop_front_if(|(at, _)| *at <= now));
        let asked: Vec<_> = asked.map(|(_, peer)| peer).collect();
        for peer in if self.link.direction == Direction::Up { own } else { asked } {
            self.padding_bytes += PADDED_BYTES as f64;
            self.pass(peer, false);
        }
    }

    /// Puts a packet through the link.
    fn pass(&mut self, peer: PeerId, has_pieces: bool) {
        let (now, link, rng) = (self.cx.now, &self.link, &mut self.cx.rng);
        self.sent_bytes += PADDED_BYTES as u64;
        let (Kind::Queue(depth_s) | Kind::Policer(depth_s)) = link.kind;
        let waiting = self.paid_at - now;
        let is_dropped = waiting.as_secs_f64() > depth_s;
        let delay = if matches!(link.kind, Kind::Queue(_)) { waiting } else { Duration::ZERO };
        let truth = (!is_dropped && !rng.random_bool(link.loss)).then_some(delay);
        let growing = Duration::from_micros(((now - Time::ZERO).as_micros() % 500_000) as u64);
        let worse = (!is_dropped && rng.random_bool(0.3)).then_some(growing);
        let told = match link.third {
            Third::Worse if peer.0.is_multiple_of(3) => worse,
            Third::WorseAndBusy if peer.0 >= 4 => worse,
            Third::Better if peer.0.is_multiple_of(3) => Some(Duration::ZERO),
            _ => truth,
        };
        // What is lost far away, or never sent, has used an uplink but not a downlink.
        if !is_dropped && (told.is_some() || link.direction == Direction::Up) {
            self.paid_at = now + waiting + Duration::from_secs_f64(PADDED_BYTES as f64 / link.rate);
        }
        let lost = &mut self.lost[peer.0 as usize];
        let Some(queue) = told else { return *lost += 1 };
        let (at, sent_at) = match link.direction {
            Direction::Up => (now + delay + ROUND_TRIP, now),
            Direction::Down => (now + delay, (now + delay).before(queue)),
        };
        let sample = Sample {
            bytes: PADDED_BYTES,
            arrived: 1,
            has_pieces,
            lost: std::mem::take(lost),
            sent_at,
            queue,
            round_trip_queue: queue,
            link_bytes: self.sent_bytes,
        };
        self.on_the_way.push_back((at, peer, sample));
    }
}
