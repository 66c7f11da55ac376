//! What peers have said in answer to Sync, and what follows from it when a third of them lie.
//!
//! Answers are weighed against the stake of the whole epoch, and never against each other alone. So
//! liars gain nothing by answering first, last, together or not at all.
//!
//! - The node is *behind* once validators with over a third of the stake are beyond its live slots.
//! - A *witness* is a peer that has said what this node signed, is not beyond its live slots, and goes
//!   by its validator set. Any other may have pruned the header that matters, or refused it. One that was
//!   unsure or ahead when it said so does not vouch until it has said it again.
//! - An epoch is *vouched for* once those who are not witnesses hold a third of its stake at most. The
//!   signers of a certificate hold more, so one of them has answered. Liars cannot prevent that. In a
//!   large network a [jury](super::jury) will also do.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::membership::Membership;
use crate::peers::Peers;
use crate::{Epoch, PeerId, Slot, Time};

/// A peer that said it was ahead, and has gone, is believed for this long. Its clock may have leapt.
const MEMORY: Duration = Duration::from_secs(30);

/// A peer's last answer.
#[derive(Clone, Copy)]
pub(super) struct Word {
    pub at: Time,
    pub slot: Slot,
    /// There is none from an earlier release, and by the clock only from a peer that is cut off.
    pub tip: Option<super::Tip>,
    /// By the clock, how many slots have begun here since. As many have begun there.
    pub gained: u64,
    /// Whether it is ahead only because this node's clock has stepped back. Its own may have too.
    pub is_void: bool,
    /// The slot in its first answer.
    pub first_slot: Slot,
    /// Its last answer that had this node's own headers.
    pub own: Option<Telling>,
    /// Whether this node or the deal picked it, so that it did not get itself asked by dialling in.
    pub is_chosen: bool,
    /// Whether it goes by another validator set.
    pub differs: bool,
}

/// An answer with this node's own headers. It is as good as the peer's state was when it gave it.
#[derive(Clone, Copy)]
pub(super) struct Telling {
    pub at: Time,
    pub slot: Slot,
    /// Whether the peer said that it could not tell them all.
    pub is_unsure: bool,
    /// Whether that was since a part of its disk is unread.
    pub is_unread: bool,
}

impl Word {
    /// The slot that the peer is in by now.
    pub fn reached(&self) -> Slot {
        self.slot.saturating_add(self.gained)
    }

    /// This node's clock has gone on by so many slots, or else back. It counts only as fast as time passes.
    pub fn on_clock(&mut self, now: Time, step: Option<u64>, members: &Membership) {
        let most = (now - self.at).div_duration_f64(members.slot_duration()).ceil() as u64;
        self.gained = self.gained.saturating_add(step.unwrap_or(0)).min(most);
        self.is_void = (self.is_void || step.is_none()) && self.is_ahead(members);
    }

    pub fn is_ahead(&self, members: &Membership) -> bool {
        self.reached() > *members.live_slots().end()
    }

    fn is_against(&self, members: &Membership) -> bool {
        self.differs || self.is_ahead(members)
    }

    fn is_witness(&self, members: &Membership) -> bool {
        self.own.is_some() && !self.is_against(members)
    }

    pub fn vouches(&self, members: &Membership) -> bool {
        self.is_witness(members) && !self.must_tell_again(members)
    }

    /// Whether it was unsure when it told the headers, or was ahead and has since come back.
    pub fn must_tell_again(&self, members: &Membership) -> bool {
        let was_ahead = |own: Telling| own.slot > *members.live_slots().end();
        self.own.is_some_and(|own| own.is_unsure || (was_ahead(own) && !self.is_ahead(members)))
    }
}

/// Some of an epoch's validators.
#[derive(Clone, Copy, Default)]
struct Weight {
    count: usize,
    stake: u128,
}

impl Weight {
    fn of_others(epoch: &Epoch, members: &Membership) -> Self {
        let me = members.me().filter(|&me| epoch.validator(me).is_some());
        Self {
            count: epoch.roster().validators().len() - usize::from(me.is_some()),
            stake: epoch.total_stake() - me.map_or(0, |me| u128::from(epoch.stake(me))),
        }
    }
}

/// How many validators of the epoch are not this node.
pub(super) fn count_others(epoch: &Epoch, members: &Membership) -> usize {
    Weight::of_others(epoch, members).count
}

/// It has one word for each validator at most.
pub(super) struct Witnesses {
    pub words: BTreeMap<PeerId, Word>,
    /// A network of so many validators links everybody to everybody.
    mesh_size: usize,
}

impl Witnesses {
    pub fn new(mesh_size: usize) -> Self {
        Self { words: BTreeMap::new(), mesh_size }
    }

    pub fn is_mesh(&self, epoch: &Epoch) -> bool {
        epoch.roster().validators().len() <= self.mesh_size
    }

    /// Whether only liars may be left to answer: a third at most, by number and by stake.
    pub fn has_heard_most(&self, epoch: &Epoch, members: &Membership) -> bool {
        let others = Weight::of_others(epoch, members);
        let heard = self.weigh(epoch, |word| word.is_witness(members));
        heard.count > 0
            && 3 * (others.stake - heard.stake) <= epoch.total_stake()
            && 3 * (others.count - heard.count) <= epoch.roster().validators().len()
    }

    fn weigh(&self, epoch: &Epoch, counts: impl Fn(&Word) -> bool) -> Weight {
        self.weigh_peers(epoch, |_, word| counts(word))
    }

    fn weigh_peers(&self, epoch: &Epoch, counts: impl Fn(PeerId, &Word) -> bool) -> Weight {
        let counted = self.words.iter().filter(|(peer, word)| counts(**peer, word));
        let stakes = counted.filter_map(|(&peer, _)| Some(epoch.validator(peer)?.stake));
        stakes.fold(Weight::default(), |sum, stake| Weight {
            count: sum.count + 1,
            stake: sum.stake + u128::from(stake),
        })
    }

    /// The latest slot that so many have reached that one of them is honest. If this node
    /// `may_be_in_old_set`, a later set can also show that.
    pub fn proven_slot(
        &self,
        members: &Membership,
        may_be_in_old_set: bool,
        slot_of: fn(&Word) -> Slot,
    ) -> Option<Slot> {
        let by_later = may_be_in_old_set.then(|| self.proven_by_later(members, slot_of));
        by_later.flatten().max(self.proven_by(members.current_epoch(), members, slot_of))
    }

    /// A later set may have no stake in force yet. So with this node over two thirds of it must say that it has
    /// begun, and its word is void if some of the current set, with this node over a third, are not ahead.
    fn proven_by_later(&self, members: &Membership, slot_of: fn(&Word) -> Slot) -> Option<Slot> {
        let with_own = |epoch: &Epoch, some: Weight| {
            epoch.total_stake() - Weight::of_others(epoch, members).stake + some.stake
        };
        let (current, latest) = (members.current_epoch(), self.words.values().map(slot_of).max()?);
        let staying = self.weigh(current, |word| !word.is_ahead(members));
        if staying.stake > 0 && 3 * with_own(current, staying) > current.total_stake() {
            return None;
        }
        let begun = members.epochs().iter().filter(|epoch| epoch.first_slot() <= latest);
        let mut later = begun.filter(|epoch| epoch.first_slot() > current.first_slot());
        let epoch = later.rfind(|epoch| {
            // Until a chain tells it the slot, a joiner is in its set's first.
            let first = epoch.first_slot().saturating_add((!members.follows_clock()).into());
            let in_it = self.weigh(epoch, |it| !it.is_void && slot_of(it) >= first);
            in_it.stake > 0 && 3 * with_own(epoch, in_it) > 2 * epoch.total_stake()
        })?;
        self.proven_by(epoch, members, slot_of).filter(|&slot| slot >= epoch.first_slot())
    }

    /// Where this node has most of the stake itself, two thirds of the others will do, by number and by stake.
    fn proven_by(
        &self,
        epoch: &Epoch,
        members: &Membership,
        slot_of: fn(&Word) -> Slot,
    ) -> Option<Slot> {
        let others = Weight::of_others(epoch, members);
        let claims = (self.words.iter().filter(|(_, word)| !word.is_void))
            .filter_map(|(&peer, word)| Some((slot_of(word), epoch.validator(peer)?.stake)));
        let mut claims = Vec::from_iter(claims);
        claims.sort_unstable_by_key(|&(slot, _)| Reverse(slot));
        let mut stake = 0;
        (1..).zip(claims).find_map(|(count, (slot, its))| {
            stake += u128::from(its);
            let are_most = 3 * count > 2 * others.count && 3 * stake > 2 * others.stake;
            (3 * stake > epoch.total_stake() || are_most).then_some(slot)
        })
    }

    /// Whether so many were not ahead when they last spoke that one of them is honest. While `more_may_answer`,
    /// those that have not spoken count too.
    pub fn share_the_slot(&self, more_may_answer: bool, members: &Membership) -> bool {
        let epoch = members.current_epoch();
        let unheard = Weight::of_others(epoch, members).stake - self.weigh(epoch, |_| true).stake;
        let staying = self.weigh(epoch, |word| !word.is_ahead(members)).stake;
        3 * (staying + if more_may_answer { unheard } else { 0 }) > epoch.total_stake()
    }

    /// Whether the epoch is vouched for. If the chain `is_new`, it has no certificate that rich
    /// absentees could have signed, and two thirds by number will do too.
    pub fn vouch(&self, epoch: &Epoch, is_new: bool, members: &Membership) -> bool {
        let others = Weight::of_others(epoch, members);
        let heard = self.weigh(epoch, |word| word.vouches(members));
        let are_few_left = 3 * (others.stake - heard.stake) <= epoch.total_stake()
            || (is_new && 3 * (others.count - heard.count) <= epoch.roster().validators().len());
        others.count == 0 || (are_few_left && heard.count > 0)
    }

    /// Whether the contacts leave this node's slot or set in doubt. It is no witness to its own slot. So
    /// if any is ahead, those that are not must be so many that one of them is honest. It is enough
    /// that they outweigh those ahead if each of those has told all that this node signed: before it was ahead, or
    /// in spans that it `shows` from before now. Otherwise one peer could stop a node that never hears a third, as behind NAT.
    pub fn contest(
        &self,
        epoch: &Epoch,
        shows: impl Fn(PeerId) -> bool,
        members: &Membership,
    ) -> bool {
        let ayes = self.weigh(epoch, |word| word.is_chosen && !word.is_against(members));
        let ahead = self.weigh(epoch, |word| word.is_chosen && word.is_ahead(members));
        let last = *members.live_slots().end();
        let hiding = self.weigh_peers(epoch, |peer, word| {
            let is_all = |own: Telling| !own.is_unsure && (own.slot <= last || shows(peer));
            word.is_chosen && word.is_ahead(members) && !word.own.is_some_and(is_all)
        });
        let are_few = match self.is_mesh(epoch) {
            true => {
                3 * ayes.stake <= epoch.total_stake()
                    && (hiding.count > 0 || ayes.stake <= ahead.stake)
            }
            false => ayes.count <= ahead.count,
        };
        (ahead.count > 0 && are_few) || self.outvote(epoch, |it| it.is_against(members), members)
    }

    /// The same for its set alone.
    pub fn contest_set(&self, epoch: &Epoch, members: &Membership) -> bool {
        self.outvote(epoch, |word| word.differs, members)
    }

    /// Whether so many cannot read all that they have seen that they may have certified any slot, and one of them
    /// is honest. One rich validator's bad sector must not halt a chain, so unless this node's disk `is_empty`
    /// it goes on if it and those that vouch hold as much. In a large network it takes most of the contacts.
    pub fn are_unread(&self, epoch: &Epoch, is_empty: bool, members: &Membership) -> bool {
        let is_unread = |word: &Word| word.own.is_some_and(|own| own.is_unread);
        let are_many = |stake: u128| 3 * stake > epoch.total_stake();
        let own = epoch.total_stake() - Weight::of_others(epoch, members).stake;
        let sure = own + self.weigh(epoch, |word| word.vouches(members)).stake;
        let sample = self.weigh(epoch, |word| word.is_chosen).count;
        let unread = self.weigh(epoch, |word| word.is_chosen && is_unread(word)).count;
        (!self.is_mesh(epoch) && 3 * unread > 2 * sample)
            || (are_many(self.weigh(epoch, is_unread).stake) && (is_empty || !are_many(sure)))
    }

    /// Whether the witnesses that do not `warn` outweigh the peers that do.
    pub fn outweigh(
        &self,
        epoch: &Epoch,
        warns: impl Fn(PeerId) -> bool,
        members: &Membership,
    ) -> bool {
        let ayes = self.weigh_peers(epoch, |peer, word| word.vouches(members) && !warns(peer));
        let noes = self.weigh_peers(epoch, |peer, _| warns(peer));
        if self.is_mesh(epoch) { ayes.stake > noes.stake } else { ayes.count > noes.count }
    }

    /// Whether the contacts that are against it outweigh the others and this node. In a large network
    /// they are a sample, which one rich liar could outweigh, so they are counted.
    fn outvote(
        &self,
        epoch: &Epoch,
        is_against: impl Fn(&Word) -> bool,
        members: &Membership,
    ) -> bool {
        let own = epoch.total_stake() - Weight::of_others(epoch, members).stake;
        let ayes = self.weigh(epoch, |word| word.is_chosen && !is_against(word));
        let noes = self.weigh(epoch, |word| word.is_chosen && is_against(word));
        match self.is_mesh(epoch) {
            true => noes.stake > ayes.stake + own,
            false => noes.count > ayes.count + 1,
        }
    }

    /// The earliest slot that any of the epoch's witnesses was in when it first answered.
    pub fn first_slot(&self, epoch: &Epoch, members: &Membership) -> Option<Slot> {
        let of_epoch = self.words.iter().filter(|(peer, _)| epoch.validator(**peer).is_some());
        let witnesses = of_epoch.map(|(_, word)| word).filter(|word| word.is_witness(members));
        witnesses.map(|word| word.first_slot).min()
    }

    /// Forgets those who are no validators any more, and if the node `can_tell` better, what those
    /// who have gone said of being ahead.
    pub fn forget(&mut self, now: Time, can_tell: bool, peers: &Peers) {
        self.words.retain(|&peer, word| {
            let is_old = now - word.at > MEMORY && peers.links.get(peer).is_none();
            peers.members.admits(peer) && !(can_tell && is_old && word.is_ahead(&peers.members))
        });
    }
}
