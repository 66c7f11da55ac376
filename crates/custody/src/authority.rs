//! Whose statements count as evidence at this node.
//!
//! A validator weighs [`Validators`] by stake. A follower has only its [`Upstreams`], of which one is assumed to be
//! honest. [`Env::authority`] chooses between the two, so the rules that use it are written once for both.

use std::sync::Arc;

use swell_types::quorum::Weight;
use swell_types::{Dropped, Epoch, Header, IndexSet, PeerId, Slot, Time, quorum};

use crate::cx::Env;
use crate::passes::Passes;

/// How far the peers that list a header can be trusted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Support {
    TooLittle,
    /// They may all lie, but this node can hear no more: it is a follower, or its own stake completes the third.
    Likely,
    /// They are those on whom this node must rely: all of a follower's upstreams, or most if it trusts them, or over
    /// two thirds of the others beside a node that has most of the stake.
    ReliedOn,
    IncludesHonest,
}

/// A header that this node has not accepted, and the peers that list it.
#[derive(Clone, Copy)]
pub struct Listers<'a> {
    pub header: &'a Header,
    pub all: &'a IndexSet,
    /// Those that have accepted the header.
    pub vouchers: &'a IndexSet,
}

/// The rules that differ with the source of evidence.
pub trait Authority {
    /// `has_watched` says that only this process can have used its key in the header's slot.
    fn support(&self, cx: &Env, listers: Listers, has_watched: bool) -> Support;

    /// True if listers that may all lie can overrule this objection to a header.
    fn overrules(&self, cx: &Env, listers: Listers, objection: Dropped) -> bool;

    /// The highest slot that the chain is known to have reached, even if it now replays earlier ones.
    fn reached(&self, cx: &Env) -> Slot;

    /// True if these peers cannot all be liars about a block of this slot, or are those on whom this node must rely.
    fn are_credible(&self, cx: &Env, slot: Slot, peers: &IndexSet) -> bool;

    /// True if enough lists that lack a header show that it has no certificate.
    fn can_refute(&self) -> bool;

    /// The peers whose copies of a block are counted by number. With `None`, all validators count by stake.
    fn counted_holders(&self, cx: &Env) -> Option<Vec<PeerId>>;

    /// True if the blocks of this set come to this node by the live path.
    fn takes_part(&self, cx: &Env, set: Option<&Arc<Epoch>>) -> bool;

    /// True if this node hears of new blocks only from lists.
    fn is_outside(&self, cx: &Env, lists: &Passes) -> bool;

    /// True if there are validators that could keep the records of this node's pins.
    fn has_keepers(&self, cx: &Env) -> bool;
}

impl Env<'_> {
    pub fn authority(&self) -> &'static dyn Authority {
        if self.is_follower() { &Upstreams } else { &Validators }
    }
}

struct Validators;

impl Authority for Validators {
    fn support(&self, cx: &Env, listers: Listers, has_watched: bool) -> Support {
        let (quorum, Listers { header, all, vouchers }) = (cx.quorum, listers);
        let epochs = || std::iter::once(quorum.epoch()).chain(cx.members.epoch_of(header.slot));
        let includes_honest = |peers: &IndexSet, me: Option<PeerId>| {
            epochs().any(|it| Weight::of(it, peers.iter().map(PeerId).chain(me)).includes_honest())
                || quorum.is_sample_carried(|it| peers.contains(it.0))
        };
        let of_others = quorum.weight(vouchers).without(quorum.epoch(), cx.members.me());
        let by_count =
            Weight::by_count(vouchers.len() as usize, cx.members.count_others(quorum.epoch()));
        // Every certificate has the signature of a node that is a quorum by itself.
        let would_know = quorum::is_own(cx.members) && has_watched;
        if includes_honest(vouchers, None) {
            Support::IncludesHonest
        } else if of_others.is_supermajority() && by_count.is_supermajority() && !would_know {
            Support::ReliedOn
        } else if includes_honest(all, cx.members.me()) {
            Support::Likely
        } else {
            Support::TooLittle
        }
    }

    fn overrules(&self, cx: &Env, listers: Listers, objection: Dropped) -> bool {
        let is_other = |peer| cx.members.key_of(PeerId(peer)) != Some(listers.header.proposer);
        match objection {
            // A proposer's own list adds no root to its slot.
            Dropped::ExtraRoot => listers.vouchers.iter().any(is_other),
            _ => objection != Dropped::OversizedHeader,
        }
    }

    fn reached(&self, cx: &Env) -> Slot {
        cx.view.poll.map_or(0, |poll| poll.reached)
    }

    fn are_credible(&self, cx: &Env, slot: Slot, peers: &IndexSet) -> bool {
        let then = cx.members.epoch_of(slot).map(|set| Weight::of(set, peers.iter().map(PeerId)));
        cx.quorum.includes_honest(peers)
            || then.is_some_and(Weight::includes_honest)
            || cx
                .quorum
                .weight(peers)
                .without(cx.quorum.epoch(), cx.members.me())
                .is_supermajority()
    }

    fn can_refute(&self) -> bool {
        true
    }

    fn counted_holders(&self, cx: &Env) -> Option<Vec<PeerId>> {
        match cx.members.me() {
            Some(_) if quorum::is_large(cx.quorum.epoch()) => Some(cx.contacts().collect()),
            Some(me) if !cx.members.is_hidden(me) => None,
            _ => Some(cx.live_peers().collect()),
        }
    }

    fn takes_part(&self, cx: &Env, set: Option<&Arc<Epoch>>) -> bool {
        set.is_some_and(|set| set.find(&cx.members.key()).is_some())
    }

    /// Peers may be in any live slot, so the sets at both ends of those count.
    fn is_outside(&self, cx: &Env, _: &Passes) -> bool {
        let (members, live) = (cx.members, cx.members.live_slots());
        let mut sets =
            [live.start(), live.end()].into_iter().filter_map(|&it| members.epoch_of(it));
        members.is_outside() || sets.any(|set| set.find(&members.key()).is_none())
    }

    fn has_keepers(&self, cx: &Env) -> bool {
        !cx.quorum.candidates().is_empty()
    }
}

struct Upstreams;

impl Upstreams {
    fn are_all(cx: &Env, peers: &IndexSet) -> bool {
        peers.len() as usize == cx.config.upstreams.len()
    }
}

impl Authority for Upstreams {
    /// The one honest upstream may be the one that is down, so any lister has the block kept. A follower that would
    /// take a slot's proposer from most of its upstreams also takes their word for a header.
    fn support(&self, cx: &Env, listers: Listers, _: bool) -> Support {
        let are_most = 2 * listers.vouchers.len() as usize > cx.config.upstreams.len();
        match Self::are_all(cx, listers.vouchers) || (cx.config.trusts_upstreams && are_most) {
            true => Support::ReliedOn,
            false => Support::Likely,
        }
    }

    fn overrules(&self, cx: &Env, listers: Listers, objection: Dropped) -> bool {
        match objection {
            Dropped::ExtraRoot => !listers.vouchers.is_empty(),
            Dropped::OversizedHeader => Self::are_all(cx, listers.vouchers),
            _ => true,
        }
    }

    /// One upstream can make up a poll.
    fn reached(&self, _: &Env) -> Slot {
        0
    }

    fn are_credible(&self, cx: &Env, _: Slot, peers: &IndexSet) -> bool {
        Self::are_all(cx, peers)
    }

    /// The one honest upstream may be the one that has the header.
    fn can_refute(&self) -> bool {
        false
    }

    fn counted_holders(&self, cx: &Env) -> Option<Vec<PeerId>> {
        Some(cx.live_peers().collect())
    }

    fn takes_part(&self, _: &Env, _: Option<&Arc<Epoch>>) -> bool {
        true
    }

    /// A follower is outside if each upstream that it can go by is outside the set.
    fn is_outside(&self, cx: &Env, lists: &Passes) -> bool {
        let is_outside = |peer: PeerId| {
            let number = cx.config.upstreams.get(peer.index()).and_then(|key| cx.members.find(key));
            number.is_some_and(|it| cx.members.current_epoch().validator(it).is_none())
                || lists.coverage(peer, Time::ZERO).is_some_and(|list| list.is_outside)
        };
        cx.live_peers().any(is_outside)
            && cx.live_peers().all(|peer| is_outside(peer) || !lists.is_caught_up(peer))
    }

    fn has_keepers(&self, _: &Env) -> bool {
        false
    }
}
