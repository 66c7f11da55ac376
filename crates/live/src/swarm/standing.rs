//! Where the chain stands, as far as this node knows: for its own leases, and for its followers.
//!
//! A validator has that from its peers. A follower has only its upstreams' word, and passes on the best
//! of those, never its own slot. Each word names the followers that it has come through, and is worth
//! nothing to them. So all of it comes from a validator, even where followers follow each other.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;

use super::Swarm;
use crate::catalog::{Footing, Tip, UNSURE, shows_replay};
use crate::wire::Message;
use crate::{BlockId, Epoch, FollowerId, PeerId, PublicKey, Slot, Time};

/// The tag of the optional message that has a [`Standing`].
pub(crate) const STANDING: u8 = 147;
/// A word that has come through so many followers goes no further.
const MAX_VIA: usize = 64;
/// Followers hear no more often than this that the chain has gone on as usual.
const GAP: Duration = Duration::from_millis(1500);

/// What an upstream tells its followers of the chain.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Standing {
    /// A validator's frontier, if that is backed.
    pub backed: Option<Slot>,
    /// A slot that validators with over a third of the stake have reached.
    pub proven: Slot,
    /// The slots before this one have had the time that is promised.
    pub aged: Slot,
    /// The start of the key of each follower that has passed this on.
    pub via: Vec<[u8; 8]>,
}

impl Standing {
    pub fn message(&self) -> Message {
        let slots = [self.backed.unwrap_or(0), self.proven, self.aged].map(Slot::to_le_bytes);
        let parts =
            [&[self.backed.is_some().into()], slots.as_flattened(), self.via.as_flattened()];
        Message::Optional(STANDING, parts.concat().into())
    }

    pub fn read(bytes: &[u8]) -> Option<Self> {
        let (&is_backed, rest) = bytes.split_first()?;
        let [backed, proven, aged, via @ ..] = rest.as_chunks().0 else { return None };
        Some(Self {
            backed: (is_backed != 0).then_some(Slot::from_le_bytes(*backed)),
            proven: Slot::from_le_bytes(*proven),
            aged: Slot::from_le_bytes(*aged),
            via: via.iter().copied().take(MAX_VIA).collect(),
        })
    }

    fn is_of_use_to(&self, key: PublicKey) -> bool {
        self.via.len() < MAX_VIA && !self.via.contains(&mark(key))
    }
}

fn mark(key: PublicKey) -> [u8; 8] {
    *key.0.first_chunk().expect("it has 32")
}

/// All that one upstream has said of the chain.
#[derive(Clone, Default)]
pub(crate) struct Hearsay {
    /// Its last word on its own slot, or else 0, and its last standing. An earlier release gives none.
    pub slot: Slot,
    pub standing: Option<Standing>,
    /// Whether it has answered on a connection that still lasts, and lately too.
    pub is_connected: bool,
    pub is_fresh: bool,
    /// Whether it has said on that connection that it has not caught up.
    pub is_unsure: bool,
}

impl Hearsay {
    fn sure_slot(&self) -> Option<Slot> {
        (self.is_connected && !self.is_unsure).then_some(self.slot)
    }

    fn backed(&self) -> Option<Slot> {
        self.standing.as_ref()?.backed.filter(|_| self.is_fresh)
    }

    fn via(&self) -> &[[u8; 8]] {
        self.standing.as_ref().map_or(&[], |it| &it.via)
    }
}

/// What follows from a follower's upstreams together. One honest one is enough, so the earliest slot counts.
#[derive(Default)]
pub(super) struct Upstreams {
    /// The slot of those that are connected, when any last was, and of those that have caught up.
    pub slot: Option<Slot>,
    pub sure_slot: Option<Slot>,
    /// A slot that the chain has reached according to each of them, be they in touch or not.
    pub proven: Slot,
    /// Whether one of them has listed all the retained headers that it lacked.
    pub has_headers: bool,
    /// The roots that they are sending, and those of them that are with the codec.
    pub coming: BTreeSet<Root>,
    pub gathered: Vec<Root>,
    /// The last blocks that they have listed in rounds which the chain has not named, newest first.
    pub unnamed: VecDeque<BlockId>,
    aged: Slot,
    is_in_touch: bool,
    /// The furthest slot of those in touch, if all run an earlier release. A debt is owed as of that.
    bare: Option<Slot>,
    backed: Option<Slot>,
    /// Whether that comes from one that has looked at the validators' newest blocks.
    denies_later_block: bool,
    /// The word that it passes on.
    relayed: Standing,
}

/// What a node has last told its followers, and when.
#[derive(Default)]
pub(super) struct Told {
    is_sure: bool,
    standing: Standing,
    at: Time,
}

impl Swarm {
    /// Takes what each of a follower's upstreams has said.
    pub(crate) fn hear(&mut self, mut words: Vec<Hearsay>) {
        let (key, last_live) = (self.key(), *self.peers.members.live_slots().end());
        let is_in_touch = words.iter().any(|it| it.is_connected);
        words.retain(|word| word.standing.as_ref().is_none_or(|it| it.is_of_use_to(key)));
        // A bare slot may be a false one that its chain has told, so it takes two.
        let are_several = words.len() > 1;
        let proven = |word: &Hearsay| match &word.standing {
            Some(standing) => standing.proven,
            None => word.slot * u64::from(are_several),
        };
        let best = words.iter().min_by_key(|it| {
            let is_in_step = it.sure_slot().is_some_and(|slot| slot <= last_live);
            (!is_in_step, it.backed().is_none(), !it.is_connected, it.via().len())
        });
        let slot = words.iter().filter(|it| it.is_connected).map(|it| it.slot).min();
        let was = &mut self.heard;
        if is_in_touch {
            was.sure_slot = words.iter().filter_map(Hearsay::sure_slot).min();
        }
        (was.slot, was.is_in_touch) = (slot.or(was.slot), is_in_touch);
        was.proven = words.iter().map(proven).min().unwrap_or(0);
        let standings = words.iter().filter(|it| it.is_connected).flat_map(|it| &it.standing);
        was.aged = standings.map(|it| it.aged).min().unwrap_or(was.aged);
        // A bare slot backs nothing, since earlier releases do not say that they replay.
        was.backed = words.iter().filter_map(Hearsay::backed).min();
        let fresh = || words.iter().filter(|it| it.is_fresh);
        let are_all_bare = fresh().all(|it| it.standing.is_none());
        was.bare = fresh().filter_map(Hearsay::sure_slot).max().filter(|_| are_all_bare);
        was.denies_later_block = best.is_some_and(|it| it.backed().is_some());
        was.relayed = Standing {
            backed: best.and_then(Hearsay::backed),
            proven: best.and_then(|it| it.standing.as_ref()).map_or(was.proven, |it| it.proven),
            aged: best.and_then(|it| it.standing.as_ref()).map_or(0, |it| it.aged),
            via: [best.map_or(&[][..], Hearsay::via), &[mark(key)]].concat(),
        };
    }

    /// Tells the leases how far the chain is known to have come. A clock is its own witness.
    pub(super) fn review_footing(&mut self) {
        let (now, calendar, heard) = (self.cx.now, self.calendar(), &self.heard);
        let theirs = heard.sure_slot.max(heard.slot).max(heard.backed).max(heard.bare).unwrap_or(0);
        let frontier = self.sync.frontier(&self.peers.members).max(theirs);
        let is_backed = self.config.slots_follow_clock || {
            let is_backed = match self.is_follower() {
                true => heard.backed.is_some(),
                false if self.has_left() => {
                    self.retention.is_after_leases(frontier) && !self.peers.members.is_out_of_step()
                }
                false => self.sync.is_frontier_backed(now, &self.peers),
            };
            is_backed && !self.has_later_block(frontier)
        };
        let lag = calendar.distance(self.slot(), frontier);
        self.retention.observe(now, Footing { frontier, is_backed, lag });
        let members = &self.peers.members;
        let is_member =
            |epoch: &Arc<Epoch>| members.me().is_some_and(|me| epoch.validator(me).is_some());
        if is_backed && members.epoch_of(frontier).is_some_and(is_member) {
            self.retention.on_unwitnessed();
        }
    }

    /// Whether this node's own newest block shows that all are replaying. It is taken to be of a false slot
    /// once a whole retention of earlier slots have had new blocks, and its peers have none like it.
    fn has_later_block(&mut self, frontier: Slot) -> bool {
        if self.catalog.is_tip_in_doubt(self.calendar())
            && (self.heard.denies_later_block || self.sync.is_later_block_denied(&self.peers))
        {
            self.catalog.lower_tip(frontier);
        }
        shows_replay(self.catalog.tip(), frontier, self.calendar())
    }

    /// Begins the answer to a peer's Sync.
    pub(super) fn send_tip(&mut self, peer: PeerId) {
        if !self.config.slots_follow_clock {
            let Footing { frontier, is_backed, lag } = self.retention.footing();
            // What is backed is the frontier, and the peer is about to hear this node's own slot.
            let is_backed = is_backed
                && lag <= self.calendar().leeway
                && self.sync.is_backed_by_links(&self.peers);
            let newest = self.catalog.tip().max(frontier);
            // Only what it has seen for itself, or a wrong value would go to and fro for good.
            let aged = self.retention.aged_slot(self.cx.now).unwrap_or(0);
            let tip = Tip { newest, aged, is_backed };
            self.cx.send(peer, tip.message());
        } else if self.peers.members.is_hidden(peer) && self.is_cut_off() {
            // That peer sees too little of the cut to know of it.
            self.cx.send(peer, Tip::default().message());
        }
    }

    /// The slots before this one have had the time that is promised. A young process has that from others.
    pub(super) fn aged_slot(&self) -> Slot {
        let Some(own) = self.retention.aged_slot(self.cx.now) else { return Slot::MAX };
        own.max(self.sync.aged_slot(&self.peers.members)).max(self.heard.aged)
    }

    pub(crate) fn standing(&self) -> Standing {
        if self.is_follower() {
            return self.heard.relayed.clone();
        }
        let Footing { frontier, is_backed, .. } = self.retention.footing();
        let proven = self.sync.proven_slot(&self.peers);
        let aged = self.config.retained_for().map_or(0, |_| self.aged_slot());
        // What a leaver counts is right for its own leases alone.
        let backed = (is_backed && !self.has_left()).then_some(frontier);
        Standing { backed, proven, aged, via: Vec::new() }
    }

    /// A follower that has lost its upstreams has nobody's word to pass on, and nor has a validator that has left.
    fn may_reassure(&self) -> bool {
        self.is_caught_up() && !self.has_left() && (self.heard.is_in_touch || !self.is_follower())
    }

    /// Tells a follower that has just connected what the others have been told.
    pub(super) fn greet(&mut self, id: FollowerId) {
        self.serving.send(id, self.told.standing.message());
        if !self.told.is_sure {
            self.serving.send(id, unsure(true));
        }
    }

    /// Tells all followers what has changed. They must hear whose word it is before they hear that it is sure.
    pub(super) fn tell_standing(&mut self) {
        let (now, standing, is_sure) = (self.cx.now, self.standing(), self.may_reassure());
        let (calendar, told) = (self.calendar(), &mut self.told);
        let is_usual = standing.via == told.standing.via
            && match (told.standing.backed, standing.backed) {
                (Some(was), Some(is)) => calendar.live(was).contains(&is),
                (was, is) => was == is,
            };
        if standing != told.standing && (!is_usual || now - told.at >= GAP) {
            self.serving.send_to_all(standing.message());
            (told.standing, told.at) = (standing, now);
        }
        if std::mem::replace(&mut told.is_sure, is_sure) != is_sure {
            self.serving.send_to_all(unsure(!is_sure));
        }
    }

    #[cfg(test)]
    pub(crate) fn frontier(&self) -> Slot {
        self.retention.footing().frontier
    }

    #[cfg(test)]
    pub(super) fn reassures_followers(&self) -> bool {
        self.told.is_sure
    }

    #[cfg(test)]
    pub(super) fn backs_followers(&self) -> bool {
        self.told.standing.backed.is_some()
    }
}

/// What tells a follower whether its upstream has yet to catch up.
fn unsure(is_unsure: bool) -> Message {
    Message::Optional(UNSURE, vec![u8::from(is_unsure)].into())
}
