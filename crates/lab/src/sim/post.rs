//! Datagrams that are crossing the network, filed by the tick and the place that will see them.
//!
//! Each thread files what its machines send in a [`Post`] of its own, so sending takes no lock. A
//! place is a bottleneck, or a group of machines: a bag for each machine and tick would be too many
//! for the processor's cache. Arrivals are put in order when they are taken out, so which thread
//! carried one leaves no trace.

use std::collections::BTreeMap;
use std::time::Duration;

use super::transport::Frame;
use super::wire::tick_at;
use crate::links::Packet;
use crate::plan::Plan;

/// With several threads, each has about so many groups, so that they end a tick together.
const GROUPS_PER_THREAD: usize = 4;
/// A smaller group is not worth a bag.
const MIN_GROUP_MACHINES: usize = 4;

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

/// How many consecutive machines make a group.
pub(super) fn group_machines(plan: &Plan) -> usize {
    let groups = 1 + GROUPS_PER_THREAD * (rayon::current_num_threads() - 1);
    plan.validators.len().div_ceil(groups).max(MIN_GROUP_MACHINES)
}

pub(super) struct Post {
    group_machines: usize,
    groups: usize,
    bottlenecks: usize,
    /// For each tick, a bag for each group and then one for each bottleneck.
    ticks: BTreeMap<u64, Vec<Bag>>,
}

impl Post {
    pub fn new(plan: &Plan) -> Self {
        let group_machines = group_machines(plan);
        Self {
            group_machines,
            groups: plan.validators.len().div_ceil(group_machines),
            bottlenecks: plan.network.bottlenecks.len(),
            ticks: BTreeMap::new(),
        }
    }

    /// The first tick at which anything arrives.
    pub fn first_tick(&self) -> Option<u64> {
        self.ticks.keys().next().copied()
    }

    /// Files a datagram for a bottleneck, or with `None` for its receiver.
    pub fn send(&mut self, bottleneck: Option<usize>, flight: Flight) {
        let place = match bottleneck {
            Some(index) => self.groups + index,
            None => usize::from(flight.to) / self.group_machines,
        };
        let empty = || (0..self.groups + self.bottlenecks).map(|_| Bag::new()).collect();
        self.ticks.entry(tick_at(flight.arrives)).or_insert_with(empty)[place].push(flight);
    }

    /// Takes out what reaches a bottleneck at this tick.
    pub fn take_for_bottleneck(&mut self, tick: u64, index: usize) -> Bag {
        let bags = self.ticks.get_mut(&tick);
        bags.map(|bags| std::mem::take(&mut bags[self.groups + index])).unwrap_or_default()
    }

    /// Takes out each group's bag for this tick, if there are any. The bottlenecks must have had theirs.
    pub fn take_for_groups(&mut self, tick: u64) -> Option<Vec<Bag>> {
        self.ticks.remove(&tick)
    }
}
