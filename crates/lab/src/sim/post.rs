//! Datagrams that are crossing the network, filed by the tick that will see them.
//!
//! Each thread files what its machines send in a [`Post`] of its own, so sending takes no lock. A
//! bag for each machine and tick would be too many for the processor's cache, so all machines share one.
//! Arrivals are put in order when they are taken out, so which thread carried one leaves no trace.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::transport::Frame;
use super::wire::tick_at;
use crate::links::Packet;

/// One datagram.
pub(super) struct Flight {
    /// When it reaches the next cap; once past the receiver's, when it is in the socket.
    pub arrives: Duration,
    /// How many had left its sender's uplink before it.
    pub number: u32,
    pub from: u16,
    pub to: u16,
    pub wire_bytes: u16,
    pub frame: Frame,
}

impl Packet for Flight {
    fn wire_bytes(&self) -> usize {
        self.wire_bytes.into()
    }
}

/// Datagrams for one place and tick.
pub(super) type Bag = Vec<Flight>;

/// Orders arrivals by time and sender. One sender's keep their order if jitter makes them tie.
pub(super) fn sort(bag: &mut Bag) {
    bag.sort_unstable_by_key(|flight| (flight.arrives, flight.from, flight.number));
}

#[derive(Default)]
pub(super) struct Post {
    /// The last tick that was delivered.
    tick: u64,
    /// What reaches the machines at that tick, which may be run again, and at each later one.
    for_machines: VecDeque<Bag>,
    /// By tick and bottleneck.
    for_bottlenecks: BTreeMap<(u64, usize), Bag>,
}

impl Post {
    /// The first tick at which anything arrives.
    pub fn first_tick(&self) -> Option<u64> {
        let ahead = self.for_machines.iter().position(|bag| !bag.is_empty());
        let at_bottleneck = self.for_bottlenecks.keys().next().map(|&(tick, _)| tick);
        ahead.map(|ahead| self.tick + ahead as u64).into_iter().chain(at_bottleneck).min()
    }

    /// Files a datagram for a bottleneck, or with `None` for its receiver.
    pub fn send(&mut self, bottleneck: Option<usize>, flight: Flight) {
        let tick = tick_at(flight.arrives);
        if let Some(index) = bottleneck {
            return self.for_bottlenecks.entry((tick, index)).or_default().push(flight);
        }
        let ahead = (tick - self.tick) as usize;
        if ahead >= self.for_machines.len() {
            self.for_machines.resize_with(ahead + 1, Bag::new);
        }
        self.for_machines[ahead].push(flight);
    }

    /// Takes out what reaches a bottleneck at this tick.
    pub fn take_for_bottleneck(&mut self, tick: u64, index: usize) -> Bag {
        self.for_bottlenecks.remove(&(tick, index)).unwrap_or_default()
    }

    /// Takes out what reaches the machines at this tick. The bottlenecks must have had theirs.
    pub fn take_for_machines(&mut self, tick: u64) -> Bag {
        let passed = (tick - std::mem::replace(&mut self.tick, tick)) as usize;
        self.for_machines.drain(..passed.min(self.for_machines.len()));
        self.for_machines.front_mut().map(std::mem::take).unwrap_or_default()
    }
}
