//! Which validators of a large set are within two links of this node.
//!
//! No node there links to two thirds of the stake, and no sample can tell 70% from 60%. So each validator tells its
//! links whom it is linked to. The core of a lane links to the whole lane, so a few links in each lane show who is up.
//! A validator counts as reached if half of the links that should be linked to it say that they are. With fewer than
//! two of those, any two links will do. One liar can therefore add or remove one lane at most.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::quorum::{self, Weight};
use swell_types::wire::List;
use swell_types::wire::lookup::{Lookup, MAX_LINKED};
use swell_types::{Epoch, IndexSet, PeerId, Time};

use crate::cx::{Cx, Env};
use crate::links;

/// A node makes a new list of its links this often at most.
const GAP: Duration = Duration::from_secs(1);
/// Links outside the lane come and go. They make a new list only if one in so many has changed, and this seldom.
const CHURN: (u32, Duration) = (8, Duration::from_secs(5));
/// So many links are told at each tick: usually, and under the proposer's cap.
const TOLD_PER_TICK: [usize; 2] = [16, 1];

/// True if two validators keep a link for as long as both are up.
fn should_link(epoch: &Epoch, one: PeerId, other: PeerId) -> bool {
    let (Some(a), Some(b)) = (epoch.lanes().seat(one), epoch.lanes().seat(other)) else {
        return false;
    };
    // Only a validator with an address is in a core.
    a.lane == b.lane && one != other && (a.core || b.core)
}

impl Env<'_> {
    /// True if a block could be certified without this node hearing of it. None can if the node is a quorum by itself.
    pub fn may_miss_blocks(&self) -> bool {
        self.view.is_partitioned && (self.is_follower() || !quorum::is_own(self.members))
    }

    /// True if this node, the peers that it has heard, and those that they reach in a large set, hold two thirds of the stake.
    pub fn reaches_quorum(&self, epoch: &Epoch, is_heard: impl Fn(PeerId) -> bool) -> bool {
        self.reached(epoch, |peer| Some(peer) == self.members.me() || is_heard(peer)).is_quorum()
    }

    /// The stake of the validators that pass a test, and of those that they reach in a large set.
    pub fn reached(&self, epoch: &Epoch, is_heard: impl Fn(PeerId) -> bool) -> Weight {
        let mut by_lane = BTreeMap::<_, Vec<_>>::new();
        let mut heard = Vec::new();
        let lists =
            self.reach.lists.iter().filter(|it| quorum::is_large(epoch) && self.is_live(*it.0));
        for (&peer, (set, linked)) in lists {
            let linked = is_heard(peer).then_some(linked);
            heard.extend(linked);
            if *set == epoch.fingerprint() {
                by_lane.entry(epoch.lanes().lane_of(peer)).or_default().push((peer, linked));
            }
        }
        let mut listed = IndexSet::EMPTY;
        heard.iter().for_each(|linked| listed.add_all(linked));
        let is_named = |peer: PeerId| {
            if !listed.contains(peer.0) {
                return false;
            }
            let lane = by_lane.get(&epoch.lanes().lane_of(peer)).into_iter().flatten();
            let (mut ayes, mut all) = (0, 0);
            for (_, linked) in lane.filter(|it| should_link(epoch, it.0, peer)) {
                ayes += usize::from(linked.is_some_and(|it| it.contains(peer.0)));
                all += 1;
            }
            2 * ayes >= all.max(1)
                || (all < 2 && heard.iter().filter(|it| it.contains(peer.0)).nth(1).is_some())
        };
        Weight::of(epoch, quorum::validators(epoch).filter(|&it| is_heard(it) || is_named(it)))
    }
}

/// Tells this node's links whom it is linked to.
#[derive(Clone, Debug, Default)]
pub struct Advertiser {
    set: u64,
    linked: IndexSet,
    made_at: Time,
    /// When the list that each link has was made.
    told: BTreeMap<PeerId, Time>,
}

impl Advertiser {
    pub fn on_link_down(&mut self, peer: PeerId) {
        self.told.remove(&peer);
    }

    pub fn on_tick(&mut self, cx: &mut Cx) {
        let epoch = cx.members.current_epoch();
        let is_member = quorum::is_large(epoch) && !cx.members.is_outside();
        let Some(me) = cx.members.me().filter(|_| is_member) else { return };
        let linked = IndexSet::from_iter(cx.live_peers().map(|it| it.0));
        let mut changed = linked.difference(&self.linked);
        changed.add_all(&self.linked.difference(&linked));
        let age = cx.now - self.made_at;
        if self.set != epoch.fingerprint()
            || (age >= GAP && changed.iter().any(|it| should_link(epoch, me, PeerId(it))))
            || (age >= CHURN.1 && CHURN.0 * changed.len() > linked.len())
        {
            (self.set, self.linked, self.made_at) = (epoch.fingerprint(), linked, cx.now);
        }
        let open = cx.sources().filter(|link| links::has_room(link));
        let told = open.map(|link| (self.told.get(&link.peer).copied(), link.peer));
        let mut due = Vec::from_iter(told.filter(|it| it.0 < Some(self.made_at)));
        if due.is_empty() {
            return;
        }
        // Lane-mates see most of the lane for themselves.
        due.sort_by_key(|&(told_at, peer)| (told_at, should_link(epoch, me, peer)));
        let mut peers = Vec::from_iter(self.linked.iter().map(PeerId));
        peers.sort_by_key(|&peer| !should_link(epoch, me, peer));
        let positions = peers.into_iter().filter_map(|it| u16::try_from(epoch.position(it)?).ok());
        let positions = List(positions.take(MAX_LINKED).collect());
        for (_, peer) in due.into_iter().take(TOLD_PER_TICK[usize::from(cx.links.is_capped)]) {
            self.told.insert(peer, self.made_at);
            cx.send(peer, Lookup::Linked { set: self.set, positions: positions.clone() });
        }
    }
}
