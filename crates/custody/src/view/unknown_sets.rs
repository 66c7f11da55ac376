//! Finds the validator sets that honest peers have, and this node lacks.
//!
//! A setup lists only the current set and later ones. So peers also tell each other where their past sets begin.
//! Without that, a node that has missed one would judge its slots by the set before it.
//! A peer's word outlasts its link, since a set does not go away when a witness does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use swell_types::quorum::{self, Weight};
use swell_types::seam::Report;
use swell_types::wire::lookup::{Lookup, PAST_SETS_PER_MESSAGE, Setup};
use swell_types::wire::{Control, List};
use swell_types::{IndexSet, Membership, PeerId, Slot};

use super::setup;
use crate::cx::Cx;
use crate::links::is_follower;

/// So many of one peer's sets are noted. The first and the last always are, so this node then doubts all between.
const MAX_LACKED: usize = 64;
/// No node holds more sets whose slots have passed.
const MAX_PAST: usize = 256;

/// What one peer has said. It outlasts the link, and is replaced by the next link's first word.
#[derive(Clone, Debug, Default)]
struct Word {
    /// The first slots of the peer's sets that this node lacks.
    lacked: BTreeSet<Slot>,
    /// Those of the latest past sets that the peer has named.
    past: BTreeSet<Slot>,
    is_outdated: bool,
}

#[derive(Clone, Debug, Default)]
pub struct UnknownSets {
    /// This node's own past sets, which every link has been told.
    own: Vec<Slot>,
    /// One for each admitted validator or upstream at most.
    words: BTreeMap<PeerId, Word>,
    missed: Option<[Slot; 2]>,
    lacked_past: Option<[Slot; 2]>,
    shared_from: Option<Slot>,
}

/// True if a set that begins here is missing, and may have a retained or future slot.
fn is_lacked(members: &Membership, first_slot: Slot) -> bool {
    let oldest = members.epoch_of(members.oldest_slot());
    oldest.is_none_or(|it| it.first_slot() < first_slot) && !members.has_epoch(first_slot)
}

/// True if this node can link to only a part of a small set, and these peers are most of its links, by number and by stake.
fn are_most_in_reach(cx: &Cx, peers: &IndexSet) -> bool {
    let epoch = cx.quorum.epoch();
    let (ayes, noes): (Vec<_>, Vec<_>) = cx.live_peers().partition(|it| peers.contains(it.0));
    cx.members.is_out_of_reach()
        && !quorum::is_large(epoch)
        && ayes.len() > noes.len()
        && Weight::of(epoch, ayes).exceeds(Weight::of(epoch, noes))
}

fn tell(cx: &mut Cx, peer: PeerId, first_slots: &[Slot]) {
    for page in first_slots.chunks(PAST_SETS_PER_MESSAGE) {
        cx.send(peer, Lookup::PastSets { first_slots: List(page.to_vec()) });
    }
}

impl UnknownSets {
    /// Where the first and the last of the missing sets begin.
    pub fn missed(&self) -> Option<[Slot; 2]> {
        self.missed
    }

    /// The same for those that have no retained slot.
    pub fn lacked_past(&self) -> Option<[Slot; 2]> {
        self.lacked_past
    }

    /// From this slot on, this node has all the past sets that an honest peer has.
    pub fn shared_from(&self) -> Option<Slot> {
        self.shared_from
    }

    pub fn on_report(&mut self, cx: &mut Cx, report: &Report) {
        match report {
            Report::LinkUp(peer) => {
                self.words.entry(*peer).and_modify(|word| word.is_outdated = true);
                tell(cx, *peer, &self.own);
                self.tell_missed(cx, *peer);
                self.tell_lacked_past(cx, *peer);
            }
            Report::Message(peer, message) if !is_follower(*peer) => match &**message {
                Control::Lookup { message: Lookup::PastSets { first_slots } } => {
                    self.on_named(cx, *peer, first_slots.0.iter().copied());
                    let past = &mut self.words.entry(*peer).or_default().past;
                    past.extend(&first_slots.0);
                    if let Some(&first) = past.iter().nth_back(MAX_PAST - 1) {
                        *past = past.split_off(&first);
                    }
                    self.review(cx);
                }
                Control::Lookup { message: Lookup::Setup { setup } } => {
                    self.on_setup(cx, *peer, setup);
                }
                _ => {}
            },
            Report::LinkDown(_) | Report::Tick(_)
                if cx.is_follower() || cx.members.is_out_of_reach() =>
            {
                self.review(cx);
            }
            _ => {}
        }
    }

    pub fn on_setup(&mut self, cx: &mut Cx, peer: PeerId, setup: &Setup) {
        // A setup names all of the peer's sets from its current one on, so any other has been withdrawn.
        let stands = |slot: &Slot| {
            *slot < setup::first_slot(setup) || setup.sets.0.iter().any(|set| set.0 == *slot)
        };
        if let Some(word) = self.words.get_mut(&peer).filter(|it| !it.lacked.iter().all(stands)) {
            word.lacked.retain(stands);
            self.review(cx);
        }
        self.on_named(cx, peer, setup.sets.0.iter().map(|set| set.0));
    }

    fn on_named(&mut self, cx: &mut Cx, peer: PeerId, first_slots: impl Iterator<Item = Slot>) {
        let word = self.words.entry(peer).or_default();
        let before = word.lacked.clone();
        if word.is_outdated {
            *word = Word::default();
        }
        word.lacked.extend(first_slots.filter(|&first_slot| is_lacked(cx.members, first_slot)));
        while word.lacked.len() > MAX_LACKED
            && let Some(&second) = word.lacked.iter().nth(1)
        {
            word.lacked.remove(&second);
        }
        if word.lacked != before || cx.is_follower() {
            self.review(cx);
        }
    }

    /// The slot or a validator set has changed.
    pub fn on_chain(&mut self, cx: &mut Cx) {
        let (members, current) = (cx.members, cx.members.current_epoch().first_slot());
        let first_slots = members.epochs().iter().map(|epoch| epoch.first_slot());
        // A fast chain has left sets behind whose blocks are still owed.
        let oldest = members.epoch_of(members.oldest_with_epoch()).map_or(0, |it| it.first_slot());
        let own = Vec::from_iter(first_slots.filter(|it| (oldest..current).contains(it)));
        let new =
            Vec::from_iter(own.iter().copied().filter(|it| self.own.binary_search(it).is_err()));
        for link in &cx.links.all {
            tell(cx, link.peer, &new);
        }
        self.own = own;
        self.words.retain(|&peer, word| {
            word.lacked.retain(|&first_slot| is_lacked(members, first_slot));
            word.past.retain(|&first_slot| first_slot >= members.epochs()[0].first_slot());
            let is_empty = word.lacked.is_empty() && word.past.is_empty();
            cx.is_follower() || (!is_empty && members.admits(peer))
        });
        self.review(cx);
    }

    /// A follower doubts only what all its upstreams name, so it also hears of the sets that this node lacks.
    fn tell_missed(&self, cx: &mut Cx, peer: PeerId) {
        if let Some(missed) = self.missed.filter(|_| is_follower(peer)) {
            tell(cx, peer, &missed);
        }
    }

    /// Without these, a peer would take this node's past sets for all that there are.
    fn tell_lacked_past(&self, cx: &mut Cx, peer: PeerId) {
        tell(cx, peer, self.lacked_past.as_slice().as_flattened());
    }

    fn review(&mut self, cx: &mut Cx) {
        let (before, past_before) = (self.missed, self.lacked_past);
        let current = cx.members.current_epoch().first_slot();
        self.missed = self.honest_span(cx, |word| word.lacked.range(..current));
        let is_outrun = |it: &&Slot| !cx.members.has_epoch(**it) && !is_lacked(cx.members, **it);
        self.lacked_past = self.honest_span(cx, |word| word.past.iter().filter(is_outrun));
        for link in cx.links.all.iter().filter(|_| self.missed != before) {
            self.tell_missed(cx, link.peer);
        }
        for link in cx.links.all.iter().filter(|_| self.lacked_past != past_before) {
            self.tell_lacked_past(cx, link.peer);
        }
        self.shared_from = self.honest_min(cx, |word| {
            word.past.iter().rev().take_while(|&&it| cx.members.has_epoch(it)).last().copied()
        });
        cx.env.view.unknown_set_from =
            self.honest_min(cx, |word| word.lacked.range(current..).next().copied());
    }

    /// The first and the last of those among each peer's `sets` that an honest peer must have named.
    fn honest_span<'a, I: DoubleEndedIterator<Item = &'a Slot>>(
        &'a self,
        cx: &Cx,
        sets: impl Fn(&'a Word) -> I,
    ) -> Option<[Slot; 2]> {
        let first = self.honest_min(cx, |word| sets(word).next())?;
        let Reverse(last) = self.honest_min(cx, |word| sets(word).next_back().map(Reverse))?;
        Some([*first.min(last), *first.max(last)])
    }

    /// The least value such that the peers which have named it, or a lesser one, cannot all be liars.
    fn honest_min<'a, T: Ord>(
        &'a self,
        cx: &Cx,
        value: impl Fn(&'a Word) -> Option<T>,
    ) -> Option<T> {
        let named = self.words.iter().filter_map(|(&peer, word)| Some((value(word)?, peer)));
        let mut peers = IndexSet::EMPTY;
        BTreeSet::from_iter(named).into_iter().find_map(|(value, peer)| {
            peers.insert(peer.0);
            let include_honest = match cx.is_follower() {
                true => self.words.keys().all(|&it| peers.contains(it.0) || cx.link(it).is_none()),
                false => cx.quorum.includes_honest(&peers) || are_most_in_reach(cx, &peers),
            };
            include_honest.then_some(value)
        })
    }
}
