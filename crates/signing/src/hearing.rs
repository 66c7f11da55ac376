//! Whether this process hears its peers, whatever they grant it.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_types::seam::Links;
use swell_types::{PeerId, Time};

/// A quorum counts as heard for this long, since a loaded link can look silent for a moment.
const GRACE: Duration = Duration::from_millis(1500);

/// A process that has no links may need this long to dial a quorum, if many validators are down.
pub(crate) const DIALLING_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Default)]
pub(crate) struct Hearing {
    /// The validators whose links answer.
    live: BTreeSet<PeerId>,
    /// When any was last heard.
    any_at: Option<Time>,
    quorum_at: Option<Time>,
}

impl Hearing {
    pub fn on_link(&mut self, peer: PeerId, is_up: bool) {
        _ = if is_up { self.live.insert(peer) } else { self.live.remove(&peer) };
    }

    pub fn on_tick(&mut self, links: &Links, linked: &BTreeSet<PeerId>) {
        let live = links.all.iter().filter(|it| it.is_live && linked.contains(&it.peer));
        self.live = live.map(|it| it.peer).collect();
    }

    /// Gives the length of the silence that has just ended, if any has.
    pub fn review(&mut self, now: Time, is_quorum: impl Fn(&BTreeSet<PeerId>) -> bool) -> Duration {
        if self.live.is_empty() {
            return Duration::ZERO;
        } else if is_quorum(&self.live) {
            self.quorum_at = Some(now);
        }
        self.any_at.replace(now).map_or(Duration::ZERO, |at| now - at)
    }

    /// True if some peer is heard, and a process that began to dial at `began_at` may yet reach its first quorum.
    pub fn is_dialling(&self, now: Time, began_at: Time) -> bool {
        self.any_at.is_some_and(|at| now - at < GRACE)
            && self.quorum_at < Some(began_at)
            && now - began_at < DIALLING_TIME
    }

    pub fn has_quorum(&self, now: Time) -> bool {
        self.quorum_at.is_some_and(|at| now - at < GRACE)
    }
}
