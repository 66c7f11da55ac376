//! Whether the queue that the holders' chunks wait in is in front of this node's own link.
//!
//! If it is, the proposer's packets wait in it too. If it is on a path that only the others share, or at their
//! uplinks, they do not. So the proposer is asked what it holds, and its answers are timed. That takes none of the
//! block. A router that keeps flows apart, or has no queue, shows nothing in this way, and leaves it to a burst.
//!
//! Whatever queue other peers pretend to, a proposer whose packets meet none is asked for its burst.

use std::time::Duration;

use crate::capacity::Capacity;
use crate::cx::Cx;
use crate::wire::Message;
use crate::{BlockId, PeerId, Time, scaled};

/// A shorter queue cannot be told from a path's jitter.
const LEAST_QUEUE: Duration = Duration::from_millis(15);
/// A packet has met the queue if it has waited half as long, or this long. A long queue comes and goes.
const SURE_DELAY: Duration = Duration::from_millis(25);
/// The longest queue that most paths have shown counts for about this long.
const MEMORY_S: f64 = 4.0;
/// The paths are apart once so many more packets have said so than not. No more are remembered either way.
const LEAD: i32 = 2;
/// The proposer is asked this often, and less often after so many questions.
const GAPS: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(900)];
const QUICK_QUESTIONS: u32 = 4;

pub(super) struct Sounding {
    /// The queue that most paths have lately shown at its longest, and when that was last aged.
    longest: (Duration, Time),
    /// When the last packet that was counted had been sent.
    counted_at: Time,
    /// How many more packets have passed that queue than have met it.
    lead: i32,
    questions: u32,
    ask_at: Time,
}

impl Sounding {
    pub fn new(now: Time) -> Self {
        Self { longest: (Duration::ZERO, now), counted_at: now, lead: 0, questions: 0, ask_at: now }
    }

    /// Whether there is a queue, and the proposer's packets are not known to pass it.
    pub fn may_share_queue(&self) -> bool {
        self.longest.0 > LEAST_QUEUE && self.lead < LEAD
    }

    /// Whether there is a queue, and the proposer's packets pass it.
    pub fn passes_queue(&self) -> bool {
        self.longest.0 > LEAST_QUEUE && !self.may_share_queue()
    }

    /// Counts the proposer's latest packet, and asks for another if that is due.
    pub fn tend(&mut self, cx: &mut Cx, block: BlockId, proposer: PeerId, capacity: &Capacity) {
        let kept = MEMORY_S / (MEMORY_S + (cx.now - self.longest.1).as_secs_f64());
        let longest = scaled(self.longest.0, kept).max(capacity.downlink_delay());
        self.longest = (longest, cx.now);
        if let Some((at, delay)) = capacity.delay_from(proposer).filter(|it| it.0 > self.counted_at)
        {
            // A far longer one is the proposer's own, and may hide that there is no other.
            let is_shared = SURE_DELAY.min(longest / 2) < delay && delay < 2 * longest;
            self.lead = (self.lead + if is_shared { -1 } else { 1 }).clamp(-LEAD, LEAD);
            self.counted_at = at;
        }
        if cx.now >= self.ask_at && self.may_share_queue() {
            self.questions += 1;
            self.ask_at = cx.now + GAPS[usize::from(self.questions >= QUICK_QUESTIONS)];
            cx.send(proposer, Message::Query(block));
        }
    }
}
