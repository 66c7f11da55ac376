//! A queue for each peer of the transfers that have pieces for it, and the order in which the peers are served.
//!
//! A peer's queue is sorted by [`Deadline`], so its downlink takes the transfers one after the other. Only the head of a
//! queue competes for the uplink. A peer whose link is not ready sleeps with its whole queue. So a piece costs the same
//! however many transfers wait behind it.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use super::scheduler::Deadline;
use crate::signal::Alias;
use crate::{PeerId, Time};

/// One transfer's feed in its peer's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub deadline: Deadline,
    /// The deadline of its hop, with which it competes for the uplink.
    pub due: Deadline,
    pub alias: Alias,
}

/// Where a peer is listed. The number tells equals apart, and the lowest has waited longest.
#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Empty,
    Ready(Deadline, u64),
    Asleep(Time, u64),
}

#[derive(Default)]
struct Queue {
    places: VecDeque<Place>,
    state: State,
}

/// There is one queue for each link at most, with one place for each transfer at most.
#[derive(Default)]
pub(super) struct Agenda {
    queues: FxHashMap<PeerId, Queue>,
    order: Order,
}

#[derive(Default)]
struct Order {
    ready: BTreeSet<(Deadline, u64, PeerId)>,
    asleep: BTreeSet<(Time, u64, PeerId)>,
    turns: u64,
}

impl Order {
    /// Lists a peer behind its equals: as ready, or as asleep `until` then.
    fn list(&mut self, peer: PeerId, queue: &mut Queue, until: Option<Time>) {
        match queue.state {
            State::Empty => {}
            State::Ready(due, turn) => _ = self.ready.remove(&(due, turn, peer)),
            State::Asleep(until, turn) => _ = self.asleep.remove(&(until, turn, peer)),
        }
        self.turns += 1;
        queue.state = match (queue.places.front(), until) {
            (None, _) => State::Empty,
            (Some(head), None) => {
                self.ready.insert((head.due, self.turns, peer));
                State::Ready(head.due, self.turns)
            }
            (Some(_), Some(until)) => {
                self.asleep.insert((until, self.turns, peer));
                State::Asleep(until, self.turns)
            }
        };
    }
}

impl Agenda {
    /// The peers that are ready, in order, each with the head of its queue.
    pub fn ready(&self) -> impl Iterator<Item = (PeerId, Place)> {
        self.order.ready.iter().map(|&(.., peer)| (peer, self.queues[&peer].places[0]))
    }

    /// The head of a peer's queue, if the peer is ready.
    pub fn head(&self, peer: PeerId) -> Option<Place> {
        let queue = self.queues.get(&peer).filter(|it| matches!(it.state, State::Ready(..)))?;
        queue.places.front().copied()
    }

    pub fn ready_count(&self) -> usize {
        self.order.ready.len()
    }

    /// When the first peer that is asleep wakes.
    pub fn wakes_at(&self) -> Time {
        self.order.asleep.first().map_or(Time::NEVER, |&(until, ..)| until)
    }

    /// Adds a feed that has no place. It goes behind those of the same deadline.
    pub fn insert(&mut self, peer: PeerId, place: Place) {
        let queue = self.queues.entry(peer).or_default();
        let at = queue.places.partition_point(|it| it.deadline <= place.deadline);
        queue.places.insert(at, place);
        if at == 0 {
            self.order.list(peer, queue, None);
        }
    }

    /// Ends a peer's turn. The head of its queue leaves, or takes the `next` place.
    pub fn advance(&mut self, peer: PeerId, next: Option<Place>) {
        let Some(queue) = self.queues.get_mut(&peer) else { return };
        queue.places.pop_front();
        if let Some(place) = next {
            let at = queue.places.partition_point(|it| it.deadline <= place.deadline);
            queue.places.insert(at, place);
        }
        self.order.list(peer, queue, None);
    }

    /// Puts a peer behind its equals, and ends any sleep.
    pub fn requeue(&mut self, peer: PeerId) {
        self.queues.entry(peer).and_modify(|queue| self.order.list(peer, queue, None));
    }

    pub fn sleep(&mut self, peer: PeerId, until: Time) {
        self.queues.entry(peer).and_modify(|queue| self.order.list(peer, queue, Some(until)));
    }

    /// Wakes the peers whose sleep is over.
    pub fn wake(&mut self, now: Time) {
        while let Some(&(until, _, peer)) = self.order.asleep.first()
            && until <= now
        {
            self.requeue(peer);
        }
    }

    /// Takes a transfer out of the queues of these peers.
    pub fn remove(&mut self, alias: Alias, peers: impl IntoIterator<Item = PeerId>) {
        for peer in peers {
            let Some(queue) = self.queues.get_mut(&peer) else { continue };
            let at = queue.places.iter().position(|it| it.alias == alias);
            if at.and_then(|at| queue.places.remove(at)).is_some() && at == Some(0) {
                self.order.list(peer, queue, None);
            }
        }
    }

    /// The peers whose queues are not empty.
    pub fn peers(&self) -> Vec<PeerId> {
        let ready = self.order.ready.iter().map(|&(.., peer)| peer);
        ready.chain(self.order.asleep.iter().map(|&(.., peer)| peer)).collect()
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        if let Some(mut queue) = self.queues.remove(&peer) {
            queue.places.clear();
            self.order.list(peer, &mut queue, None);
        }
    }

    /// How often a transfer is in a peer's queue.
    pub fn count(&self, peer: PeerId, alias: Alias) -> usize {
        let places = self.queues.get(&peer).into_iter().flat_map(|it| &it.places);
        places.filter(|it| it.alias == alias).count()
    }

    pub fn check_invariants(&self) {
        let filled = self.queues.values().filter(|it| !it.places.is_empty());
        assert_eq!(filled.count(), self.peers().len(), "a peer is listed twice, or not at all");
    }
}
