//! Lets a restarted node on a slow link be ready before it has the blocks of its downtime.
//!
//! It has confirmed none of those, so they are not its custody yet. But a restored disk looks like an intact one,
//! and only peers can say when the downtime began.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;
use swell_types::wire::repair::Repair;
use swell_types::{PeerId, Slot, Time, quorum};

use crate::cx::Cx;
use crate::holdings::Holdings;

/// Readiness waits this long for every block.
const LONG_REFILL: Duration = Duration::from_secs(15);
const COUNTS_PER_TICK: usize = 8;
/// A peer notices within this time that a process has died.
const NOTICE_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub struct Downtime {
    started_at: Time,
    /// The slot in which an earlier process left this disk. It is absent if the disk is new or has lost files,
    /// and once the node has been ready.
    pub left_in: Option<Slot>,
    /// The last slot in which each validator's link was live.
    seen_in: BTreeMap<PeerId, Slot>,
    /// That slot, for the link before the present one.
    pub seen_before: BTreeMap<PeerId, Slot>,
}

impl Downtime {
    pub fn new(has_run: bool, now: Time) -> Self {
        Self { started_at: now, left_in: has_run.then_some(0), ..Self::default() }
    }

    pub fn on_link_up(&mut self, cx: &Cx, peer: PeerId) {
        if !quorum::is_large(cx.quorum.epoch()) {
            self.seen_before.extend(self.seen_in.insert(peer, cx.frontier()).map(|it| (peer, it)));
        }
    }

    pub fn on_tick(&mut self, cx: &mut Cx, holdings: &mut Holdings, may_lack_blocks: bool) {
        if quorum::is_large(cx.quorum.epoch()) {
            // Links come and go there, and say nothing of who is up.
            *self = Self::new(false, self.started_at);
            return;
        }
        self.seen_in.extend(cx.live_peers().map(|peer| (peer, cx.frontier())));
        self.left_in = self.left_in.filter(|_| may_lack_blocks);
        if self.left_in.is_none() || cx.now - self.started_at < LONG_REFILL {
            return;
        }
        for root in holdings.jobs.begin_counts(COUNTS_PER_TICK) {
            for peer in cx.live_peers() {
                cx.request(peer, Repair::Check { root });
            }
        }
    }

    /// A peer has the whole block, and last saw this key in slot `seen_in`. Readiness stops waiting once a quorum
    /// has shown that the disk is as recent as that, and that the block is later.
    pub fn count_holder(
        &mut self,
        cx: &Cx,
        holdings: &mut Holdings,
        peer: PeerId,
        root: Root,
        seen_in: Slot,
    ) {
        let (calendar, Some(left_in)) = (cx.members.calendar(), self.left_in) else {
            return;
        };
        let unnoticed = NOTICE_TIME.div_duration_f64(cx.config.slot_duration) as u64;
        let first_slot = holdings.ledger.get(root).map_or(0, |entry| entry.slots().start);
        if seen_in <= calendar.after(left_in, unnoticed + calendar.leeway)
            && first_slot > *calendar.live(seen_in.max(left_in)).end()
        {
            holdings.jobs.on_holder(root, peer, |holders| cx.quorum.is_met(holders));
        }
    }
}
