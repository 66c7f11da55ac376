//! Getting a block's memory ready before the coding needs it.
//!
//! The first touch of each page is a fault, which would otherwise delay the encoding or the rebuild.
//! Nothing depends on this but time.

use std::ops::Range;
use std::time::{Duration, Instant};

use swell_codec::Layout;
use swell_protocol::{BYTES_PER_MBIT, Config, Header, Slot};

use super::Driver;
use super::workers::Need;

/// A block that takes longer than this to cross a link cannot arrive in 2 s.
const TIME_ON_LINK_S: f64 = 1.6;

pub struct Preparation {
    max_block_bytes: u64,
    slot_duration: Duration,
    /// The last slot for which memory was got ready before its block.
    turn: Slot,
    /// The length of the last block that was announced.
    last_block_bytes: Option<u64>,
    /// When to get memory ready for the block that is arriving, and for the next one.
    due: [Option<(Instant, Need)>; 2],
}

impl Preparation {
    pub fn new(config: &Config) -> Self {
        let Config { max_block_bytes, slot_duration, .. } = *config;
        Self { max_block_bytes, slot_duration, turn: 0, last_block_bytes: None, due: [None, None] }
    }
}

impl Driver {
    /// Arranges to get memory ready for another's block that has begun to arrive. Not now, when its
    /// first chunks are awaited downstream, and not at the same moment as other nodes on this host.
    pub(super) fn expect(&mut self, header: &Header) {
        self.preparation.last_block_bytes = Some(header.commitment.layout().block_bytes());
        let (swarm, layout) = (self.swarm(), header.commitment.layout());
        if header.slot < swarm.calendar().before(swarm.slot(), 1) || header.proposer == swarm.key()
        {
            return;
        }
        // A recipe is rebuilt before its block, and is still in memory then.
        let recipe = swarm.live().recipe_layout(header.id());
        if recipe.is_none() {
            let expects_originals = swarm.live().expects_originals(header.id());
            self.workers.early.watch(header.id(), header.commitment);
            // An early encoding takes its memory with the first chunks.
            if expects_originals {
                return;
            }
        }
        let layouts = Vec::from_iter(recipe.into_iter().chain([layout]));
        let need = Need { layouts, may_draft: recipe.is_some() };
        if !need.layouts.iter().any(swell_codec::needs_preparing) {
            return self.workers.prepare(need);
        }
        let least_s = need.layouts[0].block_bytes() as f64 / self.swarm().live().downlink();
        let at = self.at_random(Duration::from_secs_f64(least_s), 0.2..0.8);
        self.preparation.due[0] = Some((at, need));
        self.next_chores = self.next_chores.min(at);
    }

    /// A moment within this part of the coming `span`.
    fn at_random(&self, span: Duration, part: Range<f64>) -> Instant {
        let draw = f64::from(crate::random::random_bytes()[0]) / 255.0;
        self.now.real + self.clock.real(span.mul_f64(part.start + draw * (part.end - part.start)))
    }

    /// Does what is due, and brings the next chores forward for what is not.
    pub(super) fn prepare(&mut self) {
        self.expect_next();
        for due in &mut self.preparation.due {
            if let Some((_, need)) = due.take_if(|(at, _)| *at <= self.now.real) {
                self.workers.prepare(need);
            } else if let Some((at, _)) = due {
                self.next_chores = self.next_chores.min(*at);
            }
        }
    }

    /// The next block cannot wait for its header if it is this node's own, or may come from items or slices.
    /// It is taken to be like the last, or else the largest that could be on time.
    fn expect_next(&mut self) {
        let next = self.swarm().calendar().after(self.swarm().slot(), 1);
        let (is_own, cache) = (
            self.swarm().may_publish(self.swarm().now(), next, 0, None).is_ok(),
            self.items.stock.usage(),
        );
        let has_parts = cache.known_bytes + cache.ahead_bytes > 0
            || !self.items.planner.streams.inbound.is_empty();
        if self.preparation.turn >= next || !(is_own || has_parts) {
            return;
        }
        let guess = || {
            let status = self.swarm().status();
            let uplink = if is_own { status.up_mbps * BYTES_PER_MBIT } else { f64::INFINITY };
            let on_time = uplink.min(self.swarm().live().slow_downlink()) * TIME_ON_LINK_S;
            // Links that have not been measured yet give no guess. One too high would be kept for long.
            status
                .blocks
                .last()
                .map(|it| it.block_bytes)
                .or((on_time >= 1.0).then_some(on_time as u64))
        };
        let Some(bytes) = self.preparation.last_block_bytes.or_else(guess) else { return };
        self.preparation.turn = next;
        // A receiver lets this slot's block pass first.
        let at = if is_own {
            self.now.real
        } else {
            self.at_random(self.preparation.slot_duration, 0.3..0.6)
        };
        let layout = Layout::of(bytes.min(self.preparation.max_block_bytes));
        let need = |layout| Need { layouts: vec![layout], may_draft: has_parts };
        self.preparation.due[1] = layout.ok().map(|layout| (at, need(layout)));
    }
}
