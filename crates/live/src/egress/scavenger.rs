//! The pace of all that is below a live block. It takes only what the uplink has to spare, and keeps
//! next to no queue in the router, so that a block finds the link empty.
//!
//! It sends while *all* of this node's traffic stays below a share of the uplink, and that share
//! falls if its own pieces are seen to meet a queue.

use std::time::Duration;

use super::Pace;
use crate::bucket::Bucket;
use crate::ledbat::Ledbat;
use crate::{IndexSet, PeerId, Time};

/// The share is at most this, which allows for an estimate that is a little high.
const MAX_SHARE: f64 = 0.9;
/// Leeches can report a queue that is not there. A share below this is in doubt when a new asker comes.
const DOUBTED_SHARE: f64 = 0.5;
/// Traffic above the share is held against the scavenger for this long at most.
const MAX_DEBT: Duration = Duration::from_millis(50);
/// A train overfills the uplink on purpose. Its queue is still being reported for this long.
const TRAIN_WAKE: Duration = Duration::from_secs(1);
/// It has a backlog if the node sends this share of all that the scavenger is ever allowed, for this long.
const BACKLOG_SHARE: f64 = 0.6;
const BACKLOG_SPAN: Duration = Duration::from_millis(700);

pub(super) struct Scavenger {
    /// The queue that there would be, if the uplink carried only the share.
    queue: Bucket,
    ledbat: Ledbat,
    /// The peers that it has sent to since it last had its whole share, on whose word that is lower.
    served: IndexSet,
    /// Its pieces since the last update, less the live ones.
    lead: i64,
    /// Until when a queue may be a train's.
    train_until: Time,
    /// When the present span began, and all the bytes sent in it.
    span: (Time, usize),
    /// Its pieces and the seeds in that span, less the pieces that were relayed. Those show the uplink's rate themselves.
    span_lead: i64,
    is_held_back: bool,
    has_backlog: bool,
}

impl Scavenger {
    pub fn new(uplink: f64, target: Duration) -> Self {
        Self {
            queue: Bucket::new(MAX_SHARE * uplink, Duration::ZERO),
            ledbat: Ledbat::new(target),
            served: IndexSet::EMPTY,
            lead: 0,
            train_until: Time::ZERO,
            span: (Time::ZERO, 0),
            span_lead: 0,
            is_held_back: false,
            has_backlog: false,
        }
    }

    /// When that queue is empty.
    pub fn free_at(&self) -> Time {
        self.queue.free_at()
    }

    /// True if traffic of any kind used most of the uplink's estimate in the last span, and met no queue.
    pub fn is_held_back(&self) -> bool {
        self.is_held_back
    }

    /// True if that was so, and most pieces were the scavenger's or seeds.
    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Counts a packet of any kind.
    pub fn on_sent(&mut self, now: Time, bytes: usize) {
        self.span.1 += bytes;
        if self.queue.free_at() < now + MAX_DEBT {
            self.queue.spend(now, bytes);
        }
    }

    pub fn on_padding(&mut self, now: Time, bytes: usize) {
        self.on_sent(now, bytes);
        self.span.1 -= bytes;
        self.train_until = now + TRAIN_WAKE;
    }

    pub fn on_piece(&mut self, now: Time, validator: Option<PeerId>, pace: Pace) {
        if self.ledbat.share() == 1.0 {
            self.served = IndexSet::EMPTY;
        } else if pace == Pace::Scavenger
            && validator.is_some_and(|peer| self.served.insert(peer.0))
            && self.ledbat.share() < DOUBTED_SHARE
        {
            self.ledbat.doubt(now);
        }
        self.lead += if pace == Pace::Scavenger { 1 } else { -1 };
        self.span_lead += if pace == Pace::Live { -1 } else { 1 };
    }

    /// Takes in the uplink's rate, and the queue in front of it. A queue that live pieces or a train
    /// have made is no reason to be slow after them.
    pub fn update(&mut self, now: Time, uplink: f64, delay: Duration) {
        if now - self.span.0 >= BACKLOG_SPAN {
            let (began_at, bytes) = std::mem::replace(&mut self.span, (now, 0));
            let allowed = MAX_SHARE * uplink * (now - began_at).as_secs_f64();
            self.is_held_back =
                delay < self.ledbat.target() && bytes as f64 > BACKLOG_SHARE * allowed;
            self.has_backlog = std::mem::take(&mut self.span_lead) > 0 && self.is_held_back;
        }
        let is_ours = std::mem::take(&mut self.lead) > 0 && now >= self.train_until;
        self.ledbat.update(now, if is_ours { delay } else { Duration::ZERO });
        self.queue.set_rate(MAX_SHARE * self.ledbat.share() * uplink);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    #[test]
    fn relayed_pieces_that_fill_the_estimate_are_held_back_but_are_no_backlog() {
        let mut scavenger = Scavenger::new(1e6, ms(25));
        scavenger.update(START, 1e6, ms(0));
        scavenger.on_piece(START, None, Pace::Live);
        scavenger.on_sent(START, 900_000);
        scavenger.update(START + ms(1000), 1e6, ms(0));
        assert!(scavenger.is_held_back() && !scavenger.has_backlog());
    }

    #[test]
    fn a_trains_queue_is_not_held_against_it() {
        let share = |has_train: bool| {
            let mut scavenger = Scavenger::new(1e6, ms(25));
            scavenger.update(START, 1e6, ms(0));
            (0..usize::from(has_train)).for_each(|_| scavenger.on_padding(START, 1000));
            scavenger.on_piece(START, None, Pace::Scavenger);
            scavenger.update(START + TRAIN_WAKE / 2, 1e6, ms(300));
            scavenger.ledbat.share()
        };
        assert!(share(true) == 1.0 && share(false) < 0.5);
    }
}
