//! A node's cores, in a scenario that has `node.cpu`.
//!
//! All work queues for the cores, and packets also queue for the network thread. A turn reads only the datagrams that
//! it can pay for before the next tick. The others wait in the socket, which may overflow. The node's own
//! [`CpuMeter`] sees how long each turn lasted, so the protocol is told its load as on a real host.

use std::time::{Duration, Instant};

use swell_node::CpuMeter;
use swell_protocol::wire::Packet;

use super::transport::Datagram;
use super::wire::TICK;
use crate::scenario;

/// The most cores that packets can use, since packet threads take about half of the network thread's work.
const PACKET_CORES: f64 = 2.0;
/// The most full datagrams that one call can send.
const SEND_DATAGRAMS: usize = 44;
/// The time from one round of a node's housekeeping to the next.
const LONGEST_TICK: Duration = Duration::from_millis(250);

pub(super) struct Cpu {
    prices: scenario::Cpu,
    /// The cores that the node has now.
    cores: f64,
    meter: CpuMeter,
    /// What virtual time zero is to the meter, which only subtracts times.
    origin: Instant,
    /// When the present turn began.
    turn_began: Duration,
    /// When the network thread will have done all that it has been charged for.
    network_free: Duration,
    /// When the cores will have done the work of all threads.
    cores_free: Duration,
    /// When the last block that was given to the cores will be done.
    blocks_done: Duration,
    /// When that block no longer waits behind another.
    blocks_wait_until: Duration,
}

impl Cpu {
    pub fn new(prices: scenario::Cpu, now: Duration) -> Self {
        let origin = Instant::now();
        Self {
            prices,
            cores: prices.cores,
            meter: CpuMeter::of_turns(origin + now),
            origin,
            turn_began: now,
            network_free: now,
            cores_free: now,
            blocks_done: now,
            blocks_wait_until: now,
        }
    }

    /// The start of the tick in which the network thread becomes free.
    pub fn next_turn(&self) -> Duration {
        (self.network_free + Duration::from_nanos(1)).saturating_sub(TICK)
    }

    /// Begins a turn of a node that has so many `links`, and this multiple of its usual cores.
    pub fn begin_turn(&mut self, now: Duration, links: usize, multiple: f64) {
        self.cores = self.prices.cores * multiple;
        let last = std::mem::replace(&mut self.turn_began, self.network_free.max(now));
        if self.network_free <= now {
            self.charge_network(now, micros(self.prices.wake_us));
        }
        // A process that was paused does not make up for the ticks that it has missed.
        let link_s = links as f64 * (self.turn_began - last).min(LONGEST_TICK).as_secs_f64();
        self.charge_network(now, micros(self.prices.link_us_per_s * link_s));
    }

    pub fn charge_messages(&mut self, now: Duration, packet: &Packet) {
        self.charge_network(now, micros(self.prices.message_us * packet.messages.len() as f64));
    }

    pub fn charge_handshake(&mut self, now: Duration) {
        self.charge_network(now, micros(self.prices.handshake_us));
    }

    /// How many datagrams this turn may read. It is never zero, or a slow node would do nothing but wake.
    pub fn affordable_reads(&self, now: Duration) -> usize {
        let room = (now + TICK).saturating_sub(self.network_free);
        let each = micros(self.prices.datagram_us / self.cores.min(PACKET_CORES));
        (room.div_duration_f64(each) as usize).max(SEND_DATAGRAMS)
    }

    pub fn charge_reads(&mut self, now: Duration, datagrams: usize) {
        self.charge_network(now, micros(self.prices.datagram_us * datagrams as f64));
    }

    /// Charges for the datagrams of one flush, in which those for one peer go together.
    pub fn charge_sends(&mut self, now: Duration, datagrams: &[Datagram]) {
        let mut peers = Vec::from_iter(datagrams.iter().map(|datagram| datagram.to));
        peers.sort_unstable();
        let bursts = peers.chunk_by(|a, b| a == b);
        let sends: usize = bursts.map(|burst| burst.len().div_ceil(SEND_DATAGRAMS)).sum();
        let scenario::Cpu { send_us, datagram_us, .. } = self.prices;
        let work = micros(send_us * sends as f64 + datagram_us * datagrams.len() as f64);
        self.charge_network(now, work);
    }

    /// Charges for a block that is published or rebuilt, and says when the cores will have done that work.
    pub fn charge_block(&mut self, now: Duration, bytes: u64) -> Duration {
        let work = micros(self.prices.block_ms_per_mb * bytes as f64 / 1000.0);
        self.cores_free = self.cores_free.max(now) + work.div_f64(self.cores);
        self.blocks_wait_until = std::mem::replace(&mut self.blocks_done, self.cores_free);
        self.blocks_done
    }

    /// Charges for the turn's signatures, and gives the load if the protocol is due to be told of it.
    pub fn end_turn(&mut self, now: Duration, signing: Duration) -> Option<f64> {
        self.charge_network(now, signing);
        let turn = [self.turn_began, self.network_free].map(|time| self.origin + time);
        self.meter.after_turn(turn, self.blocks_wait_until > self.network_free)
    }

    /// With a core of its own, the network thread does not wait for the others.
    fn charge_network(&mut self, now: Duration, work: Duration) {
        let cores = self.cores;
        self.cores_free = self.cores_free.max(now) + work.div_f64(cores);
        self.network_free = match cores < PACKET_CORES {
            true => self.cores_free,
            false => self.network_free.max(now) + work.div_f64(PACKET_CORES),
        };
    }
}

fn micros(micros: f64) -> Duration {
    Duration::from_secs_f64(micros / 1e6)
}
