//! The node's latest events, in a ring that every reader follows with a cursor of its own.
//!
//! Events are numbered from the start of the process. So a reader that has been away can go on where it
//! was, or is told that it cannot.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;

use tokio::sync::watch;

use crate::event::Event;

/// A reader may fall some 150 blocks behind before it misses anything. It grows with the number of proposers.
const CAPACITY: usize = 1024;

/// A place among a node's events. Its text is the `id` of a server-sent event, and has no meaning for readers.
///
/// The default is a place in no node's events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EventId {
    /// Drawn at each start, and never zero.
    run: u64,
    /// How many events come before this place.
    count: u64,
}

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}", self.run, self.count)
    }
}

impl FromStr for EventId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (run, count) = text.split_once('-').unwrap_or_default();
        Ok(Self { run: u64::from_str_radix(run, 16)?, count: count.parse()? })
    }
}

#[derive(Debug)]
struct Ring {
    /// The place after the newest event.
    end: EventId,
    events: VecDeque<Event>,
}

impl Ring {
    fn start(&self) -> EventId {
        EventId { count: self.end.count - self.events.len() as u64, ..self.end }
    }
}

/// The writer's end. Readers end once it is dropped and they have read all.
pub(crate) struct EventLog(watch::Sender<Ring>);

impl EventLog {
    pub fn new() -> Self {
        let random = *crate::random::random_bytes().first_chunk().expect("there are 32 bytes");
        let end = EventId { run: u64::from_le_bytes(random).max(1), count: 0 };
        Self(watch::Sender::new(Ring { end, events: VecDeque::new() }))
    }

    /// Adds an event, on a chain with this [scale](swell_protocol::Membership::scale).
    pub fn push(&self, event: Event, scale: usize) {
        self.0.send_modify(|ring| {
            while ring.events.len() >= CAPACITY * scale {
                ring.events.pop_front();
            }
            ring.events.push_back(event);
            ring.end.count += 1;
        });
    }

    pub fn reader(&self) -> Events {
        Events { ring: self.0.subscribe(), place: self.0.borrow().end }
    }
}

/// A node's events, in order. The node never waits for their reader.
#[derive(Debug)]
pub struct Events {
    ring: watch::Receiver<Ring>,
    place: EventId,
}

impl Events {
    /// Another reader, which begins at `place`, or else after the newest event.
    pub(crate) fn fork(&self, place: Option<EventId>) -> Self {
        Self { ring: self.ring.clone(), place: place.unwrap_or_else(|| self.ring.borrow().end) }
    }

    /// The place after the last event that was given, for [`Node::events_after`](crate::Node::events_after).
    pub fn last_id(&self) -> EventId {
        self.place
    }

    /// How many events have happened that were not given.
    pub(crate) fn unread(&self) -> u64 {
        self.ring.borrow().end.count.saturating_sub(self.place.count)
    }

    /// The next event, or `None` once the node has stopped. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Option<Event> {
        let place = self.place;
        let ring = self.ring.wait_for(|ring| ring.end != place).await.ok()?;
        let start = ring.start();
        let is_known = place.run == start.run && place.count < ring.end.count;
        if is_known && place.count >= start.count {
            self.place.count += 1;
            return Some(ring.events[(place.count - start.count) as usize].clone());
        }
        self.place = start;
        Some(Event::Lagged { missed: if is_known { start.count - place.count } else { 0 } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbered(number: u64) -> Event {
        Event::Missing { slot: number, root: crate::Root::from_bytes([0; 32]) }
    }

    #[tokio::test]
    async fn a_reader_goes_on_from_any_place_or_is_told_what_it_has_missed() {
        let log = EventLog::new();
        let (first, total) = (log.reader(), CAPACITY as u64 + 10);
        (0..total).for_each(|number| log.push(numbered(number), 1));
        drop(log);
        let at = |count| EventId { count, ..first.last_id() }.to_string().parse().unwrap();
        let of_another_run = EventLog::new().reader().last_id();
        for (place, missed, from) in [
            (at(10), None, 10),
            (at(total - 1), None, total - 1),
            (at(total), None, total),
            (at(9), Some(1), 10),
            (at(total + 1), Some(0), 10),
            (EventId { count: 20, ..of_another_run }, Some(0), 10),
            (EventId::default(), Some(0), 10),
        ] {
            let mut reader = first.fork(Some(place));
            let lagged = missed.map(|missed| Event::Lagged { missed });
            for expected in lagged.into_iter().chain((from..total).map(numbered)) {
                assert_eq!(reader.next().await, Some(expected));
            }
            assert_eq!((reader.next().await, reader.last_id()), (None, at(total)));
        }
    }
}
