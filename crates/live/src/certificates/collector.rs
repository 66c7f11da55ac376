//! A collector's side: asking its lane-mates for their shares, and passing on one aggregate for each lane.

use std::collections::BTreeMap;
use std::time::Duration;

use super::job::{Part, Work};
use super::pool::{Pool, lane_of, owned};
use crate::cx::Cx;
use crate::dispersal::{hidden, lane_mates};
use crate::peers::Peers;
use crate::wire::Certify;
use crate::{Aggregate, BlockId, Epoch, IndexSet, PeerId, Time};

/// While some lane-mates have yet to answer, new shares wait for this long. Each aggregate costs a pairing.
const GATHER: Duration = Duration::from_millis(100);
/// Lane-mates that have not answered are asked again no sooner than this.
const ASK_AGAIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Collector {
    /// The peers for which it collects.
    askers: IndexSet,
    /// When it last asked its lane-mates, and whether it is to ask them now.
    asked_at: Option<Time>,
    must_ask: bool,
    awaited: IndexSet,
    answered: IndexSet,
    pool: Pool,
    /// The lanes that have new shares, and when those are added up at the latest.
    news: IndexSet,
    add_up_at: Time,
    has_job: bool,
    /// What it last passed on for each lane.
    collected: BTreeMap<usize, Aggregate>,
}

impl Collector {
    pub fn is_waiting(&self) -> bool {
        self.must_ask || !self.news.is_empty()
    }

    pub fn on_want(&mut self, cx: &mut Cx, block: BlockId, asker: PeerId) {
        self.askers.insert(asker.0);
        self.must_ask |= self.asked_at.is_none_or(|at| cx.now - at >= ASK_AGAIN);
        for aggregate in self.collected.values().cloned() {
            cx.send(asker, Certify::Shares { block, aggregate }.into());
        }
    }

    /// Asks the lane-mates if that is due. They know the block by now, since this node does.
    pub fn ask(&mut self, cx: &mut Cx, block: BlockId, peers: &Peers) {
        if !std::mem::take(&mut self.must_ask) {
            return;
        }
        let is_again = self.asked_at.replace(cx.now).is_some();
        let mates = lane_mates(block.slot, peers).chain(hidden(block.slot, is_again, peers));
        for mate in mates.filter(|mate| !self.answered.contains(mate.0)) {
            if peers.links.is_live(mate) {
                self.awaited.insert(mate.0);
            }
            cx.send(mate, Certify::WantShare { block, lane: false }.into());
        }
    }

    /// Takes a validator's own share.
    pub fn on_share(&mut self, now: Time, epoch: &Epoch, (sender, share): Part) {
        let is_own = share.signers.iter().map(|at| at as usize).eq(epoch.position(sender));
        if let Some(lane) = lane_of(&share, epoch).filter(|_| is_own)
            && self.pool.add(epoch, lane, (sender, share))
        {
            self.awaited.remove(sender.0);
            self.answered.insert(sender.0);
            if self.news.is_empty() {
                self.add_up_at = now + GATHER;
            }
            self.news.insert(lane as u32);
        }
    }

    /// The work of adding up new shares, once it is due.
    pub fn poll_work(&mut self, now: Time) -> Option<Work> {
        let is_complete = self.awaited.is_empty() && self.asked_at.is_some();
        if self.has_job || self.news.is_empty() || !(is_complete || now >= self.add_up_at) {
            return None;
        }
        self.has_job = true;
        let parts = |lane: u32| owned(self.pool.select(|it| it == lane as usize).0);
        Some(Work::Collect(std::mem::take(&mut self.news).iter().map(parts).collect()))
    }

    pub fn on_collected(
        &mut self,
        cx: &mut Cx,
        block: BlockId,
        epoch: &Epoch,
        sums: Vec<Aggregate>,
        liars: &[PeerId],
    ) {
        self.has_job = false;
        self.pool.remove(liars);
        for lane in liars.iter().filter_map(|&liar| epoch.lanes().lane_of(liar)) {
            self.news.insert(lane as u32);
        }
        for aggregate in sums {
            for asker in self.askers.iter().map(PeerId) {
                cx.send(asker, Certify::Shares { block, aggregate: aggregate.clone() }.into());
            }
            self.collected.extend(lane_of(&aggregate, epoch).map(|lane| (lane, aggregate)));
        }
    }
}
