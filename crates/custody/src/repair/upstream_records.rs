//! A follower reads the records that its upstreams keep of its pins, and readiness waits for that.
//!
//! An upstream says whether it has any before it sends its list of blocks, so a follower that has that list knows.
//! Any one upstream may be the only one with a record, since the others may have been down at the supply.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::{PeerId, Time};

use super::canvass::Lists;
use crate::cx::Cx;

/// Readiness waits this long for an upstream's records, from its link or from the last lost pin that any has brought.
const PATIENCE: Duration = Duration::from_secs(20);
/// After the first upstream's list, a disk that may have lost pins waits this long for the others to link. That
/// outlasts two lost dials.
const LINKING_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub struct UpstreamRecords {
    /// The linked upstreams that have records and have yet to return them all, each with the time at which it said so.
    unread: BTreeMap<PeerId, Time>,
    /// Those that have returned all to this process, or have none. Bulletins show neither.
    heard: BTreeSet<PeerId>,
    /// When this process first had any upstream's list.
    listed_at: Option<Time>,
}

fn upstreams(cx: &Cx) -> impl Iterator<Item = PeerId> {
    (0..cx.config.upstreams.len() as u32).map(PeerId)
}

impl UpstreamRecords {
    pub fn on_has_records(&mut self, now: Time, peer: PeerId) {
        self.unread.entry(peer).or_insert(now);
        self.heard.remove(&peer);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.unread.remove(&peer);
    }

    /// Notes the lists that have ended, and begins the passes that are lacking, since a new round forgets those that run.
    pub fn read(&mut self, cx: &Cx, lists: &mut Lists) {
        self.unread.retain(|&peer, &mut since| lists.pins.coverage(peer, since).is_none());
        self.unread.keys().for_each(|&peer| lists.pins.begin(cx.now, peer, None));
        for peer in upstreams(cx).filter(|it| lists.blocks.completed().contains_key(it)) {
            self.listed_at.get_or_insert(cx.now);
            if cx.is_live(peer) && !cx.links.are_stand_ins && !self.unread.contains_key(&peer) {
                self.heard.insert(peer);
            }
        }
    }

    pub fn has_heard_all(&self, cx: &Cx) -> bool {
        upstreams(cx).all(|peer| self.heard.contains(&peer))
    }

    /// True while readiness waits for records. If the disk `may_lack` pins, it also waits for upstreams to link.
    pub fn are_awaited(&self, cx: &Cx, lists: &Lists, may_lack: bool) -> bool {
        let is_coming = |(&peer, &since): (&PeerId, &Time)| {
            lists.pins.coverage(peer, since).is_none()
                && cx.now - since.max(lists.pins.learnt_at().unwrap_or(since)) < PATIENCE
        };
        let is_silent = |peer| !lists.blocks.completed().contains_key(&peer);
        let may_link = may_lack && self.listed_at.is_none_or(|at| cx.now - at < LINKING_TIME);
        self.unread.iter().any(is_coming) || (may_link && upstreams(cx).any(is_silent))
    }
}
