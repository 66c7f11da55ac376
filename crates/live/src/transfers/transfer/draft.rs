//! A block that has a recipe, and so may be assembled from far fewer than k chunks.
//!
//! The driver makes a *draft* from the recipe and its cache, and says how many parity chunks will
//! fill the holes. The transfer goes on towards k chunks all the while. So a draft that is wrong, or
//! that never comes, costs only time, and only k checked chunks can make a block invalid.

use std::time::Duration;

use super::{State, Transfer};
use crate::cx::Cx;
use crate::explain::Step;
use crate::signal::Signal;
use crate::transfers::env::Env;
use crate::{Output, Time};

/// The lanes are not blamed for this long while the driver works on a draft. Most take a tenth of it.
const DRIVER_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Draft {
    /// The recipe is on its way.
    Awaited,
    /// The driver has been making or mending the draft since this time.
    WithDriver(Time),
    /// So many parity chunks will mend it.
    Needs(u32),
    /// It cannot give the block.
    Useless,
}

impl Transfer {
    /// A recipe has been announced for this block. Only parity mends a draft, so that is sent first.
    pub fn expect_recipe(&mut self) {
        self.draft.get_or_insert(Draft::Awaited);
        let layout = self.held.layout();
        self.feeds.prefer((layout.k()..layout.n()).into());
        if let State::Publishing(seeder) = &mut self.state {
            seeder.begin_with_parity();
        }
    }

    /// The recipe has come and is with the driver, unless its own encoding was inconsistent.
    pub fn on_recipe(&mut self, now: Time, is_sound: bool) {
        self.draft = Some(if is_sound { Draft::WithDriver(now) } else { Draft::Useless });
    }

    /// The draft needs so many parity chunks, or is of no use.
    pub fn on_drafted(&mut self, cx: &mut Cx, need: Option<u32>, env: &Env) {
        self.draft = Some(need.map_or(Draft::Useless, Draft::Needs));
        cx.note(self.id(), need.map_or(Step::DraftFailed, |parity| Step::Drafted { parity }));
        self.gained_at = cx.now;
        if need.is_some() && self.is_live() && self.fetcher().is_some() {
            self.begin_ration(env);
        }
        self.mend_if_ready(cx);
        // The holes of a stream that is held up are likely to be slices in the queue. Its next free tick asks.
        let is_held_up = self.fetcher().is_some_and(|it| it.is_paused());
        if !(is_held_up && need.is_some() && env.catalog.streamed_bytes(self.id()) > 0) {
            self.ask_if_short(cx, env);
        }
    }

    pub(super) fn waits_for_driver(&self, now: Time) -> bool {
        matches!(self.draft, Some(Draft::WithDriver(since)) if now - since < DRIVER_TIME)
    }

    /// Hands the parity to the driver if there is enough.
    pub(super) fn mend_if_ready(&mut self, cx: &mut Cx) {
        let Some(Draft::Needs(need)) = self.draft.filter(|_| self.fetcher().is_some()) else {
            return;
        };
        let layout = self.held.layout();
        let parity = || self.held.chunks().intersection(&(layout.k()..layout.n()).into());
        if self.held.count() >= need && parity().len() >= need {
            self.draft = Some(Draft::WithDriver(cx.now));
            cx.output(Output::Mend(self.id(), self.held.pieces()));
            cx.raise(Signal::Gathered(self.id(), self.first_chunk_at.unwrap_or(cx.now)));
        }
    }
}
