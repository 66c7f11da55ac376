//! Tells followers which validator set a past slot had, since a tip names only the newest sets.
//!
//! The driver may have to read such a set from the disk. So it looks up one slot at a time, each follower has one place
//! in the queue, and a rest follows each look-up. The copies stay for a short time, for the fetches that follow.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use swell_types::wire::tips::{SetName, Tips};
use swell_types::{PeerId, Slot, Time};

use super::{Cx, Output};

/// The rest is so many times as long as the look-up, so followers get a quarter of one thread at most.
const REST: u32 = 3;
/// A copy stays for this long, unless later ones push it out by their number or by their bytes.
const COPY_TIME: Duration = Duration::from_secs(20);
const MAX_COPIES: usize = 256;
const MAX_BYTES: usize = 32 << 20;

#[derive(Clone, Copy)]
enum State {
    RestsUntil(Time),
    LooksUpSince(Time),
}

pub struct Past {
    state: State,
    queue: VecDeque<(PeerId, Slot)>,
    /// Oldest first, each with the time at which it goes.
    copies: VecDeque<(SetName, Bytes, Time)>,
}

impl Past {
    pub fn new() -> Self {
        let (queue, copies) = Default::default();
        Self { state: State::RestsUntil(Time::ZERO), queue, copies }
    }

    pub fn on_question(&mut self, peer: PeerId, slot: Slot) {
        match self.queue.iter_mut().find(|it| it.0 == peer) {
            Some(place) => place.1 = slot,
            None => self.queue.push_back((peer, slot)),
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.queue.retain(|it| it.0 != peer);
    }

    pub fn on_looked_up(&mut self, cx: &mut Cx, slot: Slot, found: Option<(SetName, Bytes)>) {
        let State::LooksUpSince(since) = self.state else { return };
        self.state = State::RestsUntil(cx.now + (cx.now - since) * REST);
        let set = found.as_ref().map(|it| it.0);
        self.queue.retain(|&(peer, asked)| {
            if asked == slot {
                cx.send(peer, Tips::InForce { slot, set });
            }
            asked != slot
        });
        if let Some((name, json)) = found {
            self.copies.retain(|it| it.0.fingerprint != name.fingerprint);
            self.copies.push_back((name, json, cx.now + COPY_TIME));
        }
        while self.copies.len() > MAX_COPIES
            || self.copies.iter().map(|it| it.1.len()).sum::<usize>() > MAX_BYTES
        {
            self.copies.pop_front();
        }
    }

    /// The copy of a set that a follower goes on fetching.
    pub fn copy(&mut self, now: Time, fingerprint: [u8; 32]) -> Option<Bytes> {
        let at = self.copies.iter().position(|it| it.0.fingerprint == fingerprint)?;
        let (name, json, _) = self.copies.remove(at)?;
        self.copies.push_back((name, json.clone(), now + COPY_TIME));
        Some(json)
    }

    /// Begins the next look-up if one is due, and says when there may be more to do.
    pub fn tend(&mut self, cx: &mut Cx) -> Time {
        self.copies.retain(|it| cx.now < it.2);
        let next_at = match (self.state, self.queue.front()) {
            (State::RestsUntil(until), Some(_)) if cx.now < until => until,
            (State::RestsUntil(_), Some(&(_, slot))) => {
                self.state = State::LooksUpSince(cx.now);
                cx.tell(Output::LookUp(slot));
                Time::NEVER
            }
            _ => Time::NEVER,
        };
        self.copies.front().map_or(next_at, |it| it.2.min(next_at))
    }
}
