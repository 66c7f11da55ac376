//! Shows a [pause](super::pause) to a process in a large set with told slots, which has no voters to ask.
//!
//! An *anchor* is a link on which the process has been granted its key. A pause that is long enough for a takeover ends
//! every such link, or shows on its peer's clock. So one anchor's answer confirms a slot, and a process that has lost all
//! its anchors asks its witnesses again, as after a pause that it has noticed.

use std::time::Duration;

use swell_types::seam::Links;
use swell_types::{PeerId, Time};

/// So many anchors are kept, and asked before a turn.
pub(super) const ANCHORS: usize = 4;
/// A link becomes an anchor only after this long. By then the links that a pause has ended no longer look alive.
const PROBATION: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Anchors {
    has_any: bool,
    /// The link that is to become the next anchor, and since when it has been known.
    candidate: Option<(PeerId, Time)>,
}

impl Anchors {
    /// True once, when the last anchor has gone.
    pub fn are_lost(&mut self, has_any: bool) -> bool {
        std::mem::replace(&mut self.has_any, has_any) && !has_any
    }

    /// The contact to ask for a grant, if there are too few anchors. Those that were `tried` longest ago go first.
    pub fn next(
        &mut self,
        now: Time,
        links: &Links,
        is_anchor: impl Fn(PeerId) -> bool,
        tried: impl Fn(PeerId) -> Option<Time>,
    ) -> Option<PeerId> {
        let live = || links.all.iter().filter(|it| it.is_live);
        let count = live().filter(|it| is_anchor(it.peer)).count();
        let others = live().filter(|it| it.is_contact && !is_anchor(it.peer)).map(|it| it.peer);
        // Anchors that are all silent may be those of before a pause.
        let is_due = count < ANCHORS && (count > 0 || !self.has_any);
        let next = others.min_by_key(|&it| tried(it)).filter(|_| is_due);
        self.candidate =
            self.candidate.filter(|it| Some(it.0) == next).or(next.map(|it| (it, now)));
        self.candidate.take_if(|it| now - it.1 >= PROBATION).map(|it| it.0)
    }
}
