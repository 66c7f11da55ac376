//! Telling the proposer which chunks have come, so that it knows which entries pass theirs on.
//!
//! A node cannot know whether it is a monitor, so it reports whenever it is linked to the proposer.
//! Reports are not acknowledged, since the proposer's uplink is the scarce one. Each has all that
//! the last had, and the final one has the whole block.

use std::time::Duration;

use super::Transfer;
use crate::Time;
use crate::cx::Cx;
use crate::signal::Signal;
use crate::transfers::env::Env;

/// The first reports find the liars, and are this far apart.
const FIRST_GAP: Duration = Duration::from_millis(40);
/// Later ones are apart by one part in this many of the transfer's age, so a block has about 15.
const GAP_PART: u32 = 6;

#[derive(Default)]
pub(super) struct Reports {
    due_at: Time,
    /// How many chunks the last one had.
    chunks: u32,
}

impl Transfer {
    pub(super) fn report_if_due(&mut self, cx: &mut Cx, env: &Env) {
        if self.fetcher().is_some()
            && self.live.as_ref().is_some_and(|live| cx.now >= live.reports.due_at)
        {
            self.report(cx, env);
        }
    }

    /// With one lane, the proposer waits to hear that an entry has taken the header. It also risks less than a whole block
    /// on its only entry, which on a fast local network has that much long before its next report is due.
    pub(super) fn report_seeds(&mut self, cx: &mut Cx, env: &Env) {
        let Some(live) = self.live.as_ref().filter(|it| it.epoch.lanes().count() == 1) else {
            return;
        };
        let is_half_way =
            (live.reports.chunks..self.held.count()).contains(&(self.held.layout().k() / 2));
        let is_only_entry = || live.epoch.roster().validators().len() == 2;
        if live.reports.chunks == 0
            || (is_half_way && is_only_entry() && env.peers.capacity.is_fast_and_local())
        {
            self.report(cx, env);
        }
    }

    /// Reports, if there is news.
    pub(super) fn report(&mut self, cx: &mut Cx, env: &Env) {
        let age = self.age(cx.now);
        let Some(live) = self.live.as_mut().filter(|_| self.whole.is_none()) else { return };
        let Some(proposer) = live.proposer.filter(|&peer| env.peers.links.is_live(peer)) else {
            return;
        };
        let held = self.held.chunks();
        if held.len() > live.reports.chunks {
            live.reports =
                Reports { due_at: cx.now + FIRST_GAP.max(age / GAP_PART), chunks: held.len() };
            cx.raise(Signal::Report(proposer, self.label.id(), held.clone()));
        }
    }
}
