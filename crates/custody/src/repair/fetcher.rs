//! Runs the jobs while the disk and the network allow, and keeps links to their holders.

use std::time::Duration;

use rand::seq::IndexedRandom;
use swell_codec::Root;
use swell_types::PeerId;
use swell_types::seam::Command;

use super::locator::Locator;
use crate::cx::{Cx, DIALS_PER_TICK, LINGER};
use crate::holdings::Holdings;
use crate::jobs::{Asked, Jobs};

/// So many roots are reviewed in each tick, in turn, whether or not anything has happened to them.
const REVIEWS_PER_TICK: usize = 16;

#[derive(Clone, Debug)]
pub struct Fetcher {
    /// A follower has none, since it can ask and dial only its upstreams.
    locator: Option<Locator>,
    last_planned: Option<Root>,
}

impl Fetcher {
    pub fn new(is_validator: bool) -> Self {
        Self { locator: is_validator.then(Locator::default), last_planned: None }
    }

    pub fn on_link_up(&mut self, cx: &Cx, jobs: &mut Jobs, peer: PeerId) {
        jobs.on_link_up(cx.now, peer);
        if let Some(locator) = &mut self.locator
            && jobs.awaited().next().is_none()
        {
            locator.on_link_up(peer);
        }
    }

    /// A peer has said which of the sought roots it has.
    pub fn on_located(
        &mut self,
        cx: &Cx,
        jobs: &mut Jobs,
        peer: PeerId,
        id: u32,
        positions: &[u8],
    ) {
        for root in self.locator.iter_mut().flat_map(|it| it.on_answer(peer, id, positions)) {
            jobs.on_listed(cx.now, root, peer, false);
        }
    }

    pub fn plan_in_turn(&mut self, cx: &Cx, holdings: &mut Holdings) {
        let roots = holdings.ledger.roots_after(self.last_planned).take(REVIEWS_PER_TICK);
        for root in Vec::from_iter(roots) {
            self.last_planned = Some(root);
            holdings.plan(cx, root);
        }
    }

    /// Time counts against the jobs only while the node `is_connected`. Returns true if a lister has just used up its budget.
    pub fn run(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        elapsed: Duration,
        is_connected: bool,
    ) -> bool {
        let (dropped, mut has_asked_all) = (holdings.jobs.take_dropped(), is_connected);
        if let Some(locator) = &mut self.locator {
            let (sought, may_dial) = holdings.jobs.unlisted();
            dropped.into_iter().for_each(|root| locator.forget(root));
            locator.set_roots(&sought);
            has_asked_all = is_connected && locator.ask(cx, elapsed, may_dial);
        }
        // A drain needs no quorum, so it must be able to give up on a block without one.
        let asked = match () {
            _ if cx.may_miss_blocks() && !cx.is_draining => Asked::OneSide,
            _ if has_asked_all => Asked::All,
            _ => Asked::Some,
        };
        let has_run_out = is_connected && holdings.charge_jobs(cx, elapsed, asked);
        holdings.start_fetches(cx);
        if self.locator.is_some() {
            let (linked, gone): (Vec<_>, Vec<_>) =
                holdings.jobs.holders().into_iter().partition(|&peer| cx.is_live(peer));
            let gone = gone.choose_multiple(cx.rng, cx.links.dial_budget.min(DIALS_PER_TICK));
            for &peer in linked.iter().chain(gone) {
                cx.command(Command::Dial(peer, LINGER));
            }
        }
        has_run_out
    }
}
