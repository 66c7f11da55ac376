//! What has been sent on a link and not yet accounted for.

use std::collections::VecDeque;
use std::time::Duration;

use super::inbound::{ACK_DELAY, REORDERING};
use crate::Time;
use crate::signal::Shipment;
use crate::wire::{Ack, TICK};

/// Assumed until the first acknowledgement: a little over the way round the world.
const FIRST_RTT: Duration = Duration::from_millis(300);
/// Allowed on top of a round trip, for the queues and wake-ups at both ends.
const MIN_SLACK: Duration = Duration::from_millis(25);
/// A path that reorders packets by more than this is treated as losing them.
const MAX_REORDERING: Duration = Duration::from_millis(60);
/// A packet takes another datagram for each so many wire bytes. One that is not split has fewer.
const DATAGRAM_BYTES: usize = 1520;
/// An idle link keeps room for this many packets. A train may have had thousands in flight.
const IDLE_ROOM: usize = 32;

/// What a packet carried.
#[derive(Clone, Copy)]
pub(super) enum Cargo {
    Messages,
    Piece(Shipment),
    Padding,
}

pub(super) struct Sent {
    pub number: u64,
    pub at: Time,
    pub wire_bytes: usize,
    /// All that this node had sent before it, on every link.
    pub link_bytes: u64,
    pub urgent: bool,
    pub cargo: Cargo,
}

impl Sent {
    fn extra_datagrams(&self) -> usize {
        self.wire_bytes / DATAGRAM_BYTES
    }
}

#[derive(Default)]
pub(super) struct Outbound {
    next: u64,
    flight: VecDeque<Sent>,
    /// How many more datagrams than packets that is, since long chunks are split.
    extra_datagrams: usize,
    /// How many of those packets are urgent.
    urgent: usize,
    /// The latest packet given up for lost, in case it turns up.
    last_lost: Option<u64>,
    /// How late a packet of this path has been seen to come.
    reordering: Duration,
    /// When the newest packet that has been acknowledged was sent.
    newest_at: Time,
    rtt: Option<Rtt>,
}

struct Rtt {
    least: Duration,
    smooth: Duration,
    latest: Duration,
    spread: Duration,
}

impl Outbound {
    pub fn next_number(&self) -> u64 {
        self.next
    }

    pub fn in_flight(&self) -> usize {
        self.flight.len()
    }

    /// How many datagrams those packets take.
    pub fn datagrams_in_flight(&self) -> usize {
        self.flight.len() + self.extra_datagrams
    }

    pub fn oldest_at(&self) -> Option<Time> {
        self.flight.front().map(|sent| sent.at)
    }

    pub fn newest_at(&self) -> Time {
        self.newest_at
    }

    pub fn push(&mut self, sent: Sent) {
        self.next = sent.number + 1;
        self.extra_datagrams += sent.extra_datagrams();
        self.urgent += usize::from(sent.urgent);
        self.flight.push_back(sent);
    }

    /// Notes how much this node had sent before the newest packet.
    pub fn set_link_bytes(&mut self, link_bytes: u64) {
        if let Some(sent) = self.flight.back_mut() {
            sent.link_bytes = link_bytes;
        }
    }

    /// Tells `settle` of each packet whose fate is now known, and whether it arrived. Returns
    /// whether there were any.
    pub fn acknowledge(
        &mut self,
        now: Time,
        ack: &Ack,
        mut settle: impl FnMut(Sent, bool),
    ) -> bool {
        let behind = (self.next as u16).wrapping_sub(1).wrapping_sub(ack.newest);
        let Some(newest) = self.next.checked_sub(u64::from(behind) + 1) else { return false };
        let arrived = |number: u64| match newest.checked_sub(number) {
            None => false,
            Some(0) => true,
            Some(back) => (ack.earlier.get((back - 1) as usize / 8))
                .is_some_and(|byte| byte >> ((back - 1) % 8) & 1 == 1),
        };
        if self.last_lost.take_if(|lost| arrived(*lost)).is_some() {
            self.reordering = (2 * self.reordering.max(REORDERING)).min(MAX_REORDERING);
        }

        let covered = self.flight.partition_point(|sent| sent.number <= newest);
        let Some(last) = covered.checked_sub(1).map(|at| &self.flight[at]) else { return false };
        let held = TICK * ack.held_ticks.into();
        if last.number == newest {
            self.newest_at = last.at;
            self.sample(now - self.newest_at, held);
        }
        // A packet that was sent by then has had its time to arrive. The peer counts in whole ticks.
        let overdue = (self.newest_at + held + 2 * TICK).before(self.reordering.max(REORDERING));
        let mut undecided = Vec::new();
        let mut settle = |sent: Sent, arrived| {
            self.extra_datagrams -= sent.extra_datagrams();
            self.urgent -= usize::from(sent.urgent);
            settle(sent, arrived);
        };
        for sent in self.flight.drain(..covered) {
            if arrived(sent.number) {
                settle(sent, true);
            } else if sent.at <= overdue {
                self.last_lost = Some(sent.number);
                settle(sent, false);
            } else {
                undecided.push(sent);
            }
        }
        let has_settled = undecided.len() < covered;
        undecided.into_iter().rev().for_each(|sent| self.flight.push_front(sent));
        if self.flight.is_empty() {
            self.flight.shrink_to(IDLE_ROOM);
        }
        has_settled
    }

    /// Gives up on everything in flight.
    pub fn abandon(&mut self) -> impl Iterator<Item = Sent> {
        (self.extra_datagrams, self.urgent) = (0, 0);
        self.flight.drain(..)
    }

    /// When the first acknowledgement that is owed becomes overdue.
    pub fn overdue_at(&self) -> Option<Time> {
        let urgent =
            (self.urgent > 0).then(|| self.flight.iter().find(|sent| sent.urgent)).flatten();
        self.flight.front().into_iter().chain(urgent).map(|sent| self.overdue(sent)).min()
    }

    pub fn overdue(&self, sent: &Sent) -> Time {
        sent.at + self.timeout() + if sent.urgent { Duration::ZERO } else { ACK_DELAY }
    }

    /// How long an urgent packet's acknowledgement may take.
    pub fn timeout(&self) -> Duration {
        self.rtt.as_ref().map_or(FIRST_RTT, |rtt| rtt.smooth + rtt.spread * 3) + MIN_SLACK
    }

    pub fn least_rtt(&self) -> Option<Duration> {
        self.rtt.as_ref().map(|rtt| rtt.least)
    }

    pub fn smooth_rtt(&self) -> Option<Duration> {
        self.rtt.as_ref().map(|rtt| rtt.smooth)
    }

    /// What round trips now take beyond their least. It rises with their average, and falls with the first short one.
    pub fn queueing(&self) -> Option<Duration> {
        self.rtt.as_ref().map(|rtt| rtt.smooth.min(rtt.latest).saturating_sub(rtt.least))
    }

    fn sample(&mut self, elapsed: Duration, held: Duration) {
        let sample = elapsed.saturating_sub(held);
        let first = Rtt { least: elapsed, smooth: sample, latest: sample, spread: sample / 8 };
        let rtt = self.rtt.get_or_insert(first);
        // The least decides who is near, so it does not take the peer's word for `held`.
        rtt.least = rtt.least.min(elapsed);
        rtt.spread = (rtt.spread * 3 + rtt.smooth.abs_diff(sample)) / 4;
        rtt.latest = sample;
        rtt.smooth = (rtt.smooth * 3 + sample) / 4;
    }
}
