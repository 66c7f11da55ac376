//! Whom to send on an [errand](super::errands), for a root that none of this node's links has.
//!
//! A validator with no address cannot be dialled, but it links to the core of its lane, or from outside the set
//! to that of the first lane. So one link is chosen in each lane that has such a stranger. Where all link to all,
//! one is enough. A node whose upload is capped can hardly dial, so for it every stranger is such a one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::SliceRandom;
use swell_codec::Root;

use super::errands::Reach;
use crate::cx::Cx;
use crate::signal::Signal;
use crate::transfers::Env;
use crate::{IndexSet, PeerId, Time};

/// The link to a carrier is kept for this long, in which it can find a holder.
const LINGER: Duration = Duration::from_secs(3);
/// Others are chosen after this long while nothing comes.
pub(super) const PATIENCE: Duration = Duration::from_millis(1500);
/// While something does, it is this long, and doubles so often. A liar may be sending a little, but each further
/// carrier takes a share of the holder's uplink.
const BUSY_PATIENCE: Duration = Duration::from_secs(6);
const MAX_DOUBLINGS: u32 = 3;

/// A root goes to one of so many teams. While one brings a backlog, the other seeks what that one does not find.
pub(super) const TEAMS: usize = 2;

/// Which team has a root, and what it has said of it.
pub(super) struct Commission {
    pub team: usize,
    /// When it is next sent, and whether it has been.
    pub due_at: Time,
    pub is_carried: bool,
    /// Those of this team that were last sent for it, and those of them that have it in hand.
    sent: IndexSet,
    in_hand: IndexSet,
}

impl Commission {
    pub fn new(due_at: Time) -> Self {
        Self { team: 0, due_at, is_carried: false, sent: IndexSet::EMPTY, in_hand: IndexSet::EMPTY }
    }

    pub fn on_sent(&mut self, sent: IndexSet, due_at: Time) {
        self.is_carried |= !sent.is_empty();
        (self.sent, self.in_hand, self.due_at) = (sent, IndexSet::EMPTY, due_at);
    }

    pub fn on_carrying(&mut self, peer: PeerId) {
        if self.sent.contains(peer.0) {
            self.in_hand.insert(peer.0);
        }
    }

    /// A peer that asks for the root has said Carrying for another's errand.
    pub fn on_asked(&mut self, peer: PeerId) {
        self.in_hand.remove(peer.0);
    }

    /// Whether a carrier is fetching it, or has found it and first fetches others from the same holder.
    pub fn is_in_hand(&self) -> bool {
        !self.in_hand.is_empty()
    }

    /// Gives it to the next team, if this one has had its time and has not found it.
    pub fn pass_on(&mut self, now: Time) {
        if now >= self.due_at && !self.sent.is_empty() && !self.is_in_hand() {
            (self.team, self.sent) = ((self.team + 1) % TEAMS, IndexSet::EMPTY);
        }
    }
}

/// A team. The same links are sent for all its roots, so that the holder serves one at a time, and in order.
#[derive(Default)]
pub(super) struct Carriers {
    /// One for each lane at most.
    chosen: BTreeMap<usize, PeerId>,
    chosen_at: Time,
    /// How often they have been changed since nothing last came.
    busy_changes: u32,
    tried: IndexSet,
}

impl Carriers {
    /// Lets others be chosen, if these have had their time.
    pub fn review(&mut self, now: Time, is_coming: bool) {
        let doublings = self.busy_changes.min(MAX_DOUBLINGS);
        let patience = if is_coming { BUSY_PATIENCE * (1 << doublings) } else { PATIENCE };
        if !self.chosen.is_empty() && now - self.chosen_at >= patience {
            self.chosen.clear();
            self.busy_changes = if is_coming { doublings + 1 } else { 0 };
        }
    }

    /// Sends a link on an errand for each lane that has strangers within this reach, and gives those links.
    pub fn send(&mut self, cx: &mut Cx, root: Root, reach: Reach, env: &Env) -> IndexSet {
        self.chosen.retain(|_, peer| env.peers.links.is_live(*peer));
        let mut sent = IndexSet::EMPTY;
        for lane in lanes_to_cover(reach, env) {
            let carrier = self.chosen.get(&lane).copied().or_else(|| self.choose(cx, lane, env));
            if let Some(carrier) = carrier.filter(|it| sent.insert(it.0)) {
                cx.raise(Signal::Keep(carrier, LINGER));
                cx.send(carrier, reach.message(root));
            }
        }
        sent
    }

    /// A link of this lane, or any if it has none. Those that have been tried come last, and contacts first,
    /// since anybody can dial in.
    fn choose(&mut self, cx: &mut Cx, lane: usize, env: &Env) -> Option<PeerId> {
        let members = &env.peers.members;
        let epoch = members.current_epoch();
        let contacts = env.overlays.of(epoch).contacts();
        let can_carry =
            |&peer: &PeerId| epoch.validator(peer).is_some() && !members.is_hidden(peer);
        let mut links = Vec::from_iter(env.peers.links.live().filter(can_carry));
        links.shuffle(&mut cx.rng);
        let is_in_lane =
            |peer| contacts.is_full_mesh() || epoch.lanes().lane_of(peer) == Some(lane);
        if links.iter().any(|&peer| is_in_lane(peer)) {
            links.retain(|&peer| is_in_lane(peer));
        }
        if links.iter().all(|peer| self.tried.contains(peer.0)) {
            links.iter().for_each(|peer| _ = self.tried.remove(peer.0));
        }
        let carrier = links.into_iter().min_by_key(|&peer| {
            let is_outer = !contacts.is_full_mesh() && !contacts.is_core(peer);
            (self.tried.contains(peer.0), is_outer, !contacts.contains(peer))
        })?;
        if self.chosen.is_empty() {
            self.chosen_at = cx.now;
        }
        self.tried.insert(carrier.0);
        self.chosen.insert(lane, carrier);
        Some(carrier)
    }
}

/// The lanes that have validators within this `reach` to which this node has no link.
fn lanes_to_cover(reach: Reach, env: &Env) -> BTreeSet<usize> {
    let (members, links) = (&env.peers.members, &env.peers.links);
    let current = members.current_epoch();
    let is_full_mesh = env.overlays.of(current).contacts().is_full_mesh();
    let all = members.epochs().iter().flat_map(|epoch| {
        (0..epoch.lanes().count()).flat_map(|lane| epoch.lanes().members(lane)).copied()
    });
    let is_sought = |peer| members.is_hidden(peer) || reach == Reach::Lane;
    let strangers =
        all.filter(|&it| Some(it) != members.me() && !links.is_live(it) && is_sought(it));
    let lane_of = |peer| current.lanes().lane_of(peer).filter(|_| !is_full_mesh).unwrap_or(0);
    strangers.map(lane_of).collect()
}
