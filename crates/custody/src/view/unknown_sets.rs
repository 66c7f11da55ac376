//! Finds the validator sets that honest peers have, and this node lacks.
//!
//! A setup lists only the current set and later ones. So peers also tell each other where their past sets begin.
//! Without that, a node that has missed one would judge its slots by the set before it.
//! A peer's word outlasts its link, since a set does not go away when a witness does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use swell_types::quorum::{self, Weight};
use swell_types::seam::{Report, Standing};
use swell_types::wire::lookup::{
    Lookup, PAST_SETS_PER_MESSAGE, PRINTS_PER_MESSAGE, SetNotes, Setup,
};
use swell_types::wire::{Control, List};
use swell_types::{Config, IndexSet, MAX_EXPIRED_SETS, Membership, PeerId, Slot};

use super::contested::{self, History, Objection, Print};
use super::{notes, setup};
use crate::cx::Cx;
use crate::links::is_follower;

/// So many of one peer's sets are noted. The first and the last always are, so this node then doubts all between.
const MAX_LACKED: usize = 64;
/// A follower has few upstreams, and may fetch the sets that they name in any order. So it notes all that can be retained.
const MAX_LACKED_BY_FOLLOWER: usize = 4096;
/// So many of a peer's past sets are noted: all that it holds, on a chain that outruns its slots.
const MAX_PAST: usize = 2 * MAX_EXPIRED_SETS;

/// What one peer has said. It outlasts the link, and is replaced by the next link's first word.
#[derive(Clone, Debug, Default)]
struct Word {
    /// The first slots of the peer's sets that this node lacks.
    lacked: BTreeSet<Slot>,
    /// Those of the latest past sets that the peer has named.
    past: BTreeSet<Slot>,
    history: History,
    notes: SetNotes,
    is_outdated: bool,
}

#[derive(Clone, Debug, Default)]
pub struct UnknownSets {
    /// This node's own past sets, which every link has been told.
    own: Vec<Slot>,
    /// The latest of them that are retained, and the current one, with their fingerprints.
    prints: Vec<Print>,
    current: Option<Print>,
    /// One for each admitted validator or upstream at most.
    words: BTreeMap<PeerId, Word>,
    /// This node's own, which every link has been told.
    notes: SetNotes,
    /// What those were made from: the number of sets, the oldest retained one, and the first owed slot.
    noted_at: Option<(usize, Option<Slot>, Slot)>,
    first_owed_set: Slot,
    found: Standing,
    /// The sets that so many peers have withdrawn that one of them is honest, by first slot and fingerprint.
    withdrawals: Vec<(Slot, u64)>,
    /// The withdrawn sets that this node knows of, and has not been given again.
    withdrawn: BTreeSet<(Slot, u64)>,
}

/// True if a set that begins here is missing, and may have a retained or future slot.
fn is_lacked(members: &Membership, first_slot: Slot) -> bool {
    let oldest = members.epoch_of(members.oldest_slot());
    oldest.is_none_or(|it| it.first_slot() < first_slot) && !members.has_epoch(first_slot)
}

/// Sets that begin before this slot owe no block. It goes back if a list brings a block with a longer term.
fn first_owed_set(cx: &Cx) -> Slot {
    let own = cx.members.epoch_of(cx.members.oldest_with_epoch().min(notes::first_owed(cx)));
    own.map_or(cx.members.first_with_room(), |it| it.first_slot())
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

/// True if these peers make a quorum with this node, and hold over a third of the others' stake. That can confirm
/// what this node holds, and raises no doubt: beside a rich node they may all be liars.
fn back_own_stake(cx: &Cx, peers: &IndexSet) -> bool {
    let (epoch, me) = (cx.quorum.epoch(), cx.members.me());
    !cx.is_follower()
        && Weight::of(epoch, peers.iter().map(PeerId).chain(me)).is_quorum()
        && cx.quorum.weight(peers).without(epoch, me).includes_honest()
}

fn tell(cx: &mut Cx, peer: PeerId, first_slots: &[Slot]) {
    for page in first_slots.chunks(PAST_SETS_PER_MESSAGE) {
        cx.send(peer, Lookup::PastSets { first_slots: List(page.to_vec()) });
    }
}

fn tell_prints(cx: &mut Cx, peer: PeerId, sets: &[Print]) {
    for page in sets.chunks(PRINTS_PER_MESSAGE) {
        cx.send(peer, Lookup::PastPrints { sets: List(page.to_vec()) });
    }
}

impl UnknownSets {
    pub fn new(config: &Config) -> Self {
        Self { withdrawn: config.withdrawn_sets.iter().copied().collect(), ..Self::default() }
    }

    pub fn withdrawals(&self) -> &[(Slot, u64)] {
        &self.withdrawals
    }

    /// What follows for this node's past sets.
    pub fn standing(&self) -> Standing {
        self.found
    }

    pub fn on_report(&mut self, cx: &mut Cx, report: &Report) {
        match report {
            Report::LinkUp(peer) => {
                self.words.entry(*peer).and_modify(|word| word.is_outdated = true);
                self.greet(cx, *peer);
                // A bulletin repeats the greeting in a signed list, to which no kind can be added.
                tell_prints(cx, *peer, &self.prints);
            }
            Report::Message(peer, message) if !is_follower(*peer) => match &**message {
                Control::Lookup { message: Lookup::PastSets { first_slots } } => {
                    self.on_named(cx, *peer, first_slots.0.iter().copied());
                    let past = &mut self.words.entry(*peer).or_default().past;
                    past.extend(&first_slots.0);
                    if let Some(&first) = past.iter().nth_back(MAX_PAST - 1) {
                        *past = past.split_off(&first);
                    }
                    self.compare_history(*peer, &[]);
                    self.review(cx);
                }
                Control::Lookup { message: Lookup::PastPrints { sets } } => {
                    self.on_named(cx, *peer, std::iter::empty());
                    if self.compare_history(*peer, &sets.0) {
                        self.review(cx);
                    }
                }
                Control::Lookup { message: Lookup::SetNotes { notes } } => {
                    self.on_named(cx, *peer, std::iter::empty());
                    self.words.entry(*peer).or_default().notes = notes.clone();
                    self.review(cx);
                }
                Control::Lookup { message: Lookup::Setup { setup } } => {
                    // Only on a link have the peer's past sets come first. A relayed setup shows no gap among them.
                    self.on_named(cx, *peer, std::iter::empty());
                    self.words.entry(*peer).or_default().history.current = setup::first_slot(setup);
                    self.on_setup(cx, *peer, setup);
                }
                _ => {}
            },
            Report::Tick(_)
                if self.has_term_ended(cx) || self.first_owed_set != first_owed_set(cx) =>
            {
                self.on_chain(cx)
            }
            Report::LinkDown(_) | Report::Tick(_)
                if cx.is_follower() || cx.members.is_out_of_reach() =>
            {
                self.review(cx);
            }
            _ => {}
        }
    }

    /// True if time has ended more terms, while a set with leavers is in question. The chain may stand still.
    fn has_term_ended(&self, cx: &Cx) -> bool {
        self.found.lacked_leavers.is_some()
            && self.noted_at.is_none_or(|(.., first_owed)| first_owed != notes::first_owed(cx))
    }

    fn take_notes(&mut self, cx: &mut Cx) {
        let (members, first_owed) = (cx.members, notes::first_owed(cx));
        let count = members.expired_since(0).len() + members.epochs().len();
        let oldest = members.epoch_of(members.oldest_slot()).map(|it| it.first_slot());
        let was = self.noted_at.replace((count, oldest, first_owed));
        let has_ended = self.notes.with_leavers.0.first().is_some_and(|it| it.1 <= first_owed);
        if was.is_some_and(|it| (it.0, it.1) == (count, oldest)) && !has_ended {
            return;
        }
        self.withdrawn.retain(|&(slot, print)| {
            members
                .epoch_of(slot)
                .is_none_or(|it| (it.first_slot(), it.fingerprint()) != (slot, print))
        });
        let notes = notes::of(cx, &self.notes, &self.withdrawn);
        for link in cx.links.all.iter().filter(|_| notes != self.notes) {
            cx.send(link.peer, Lookup::SetNotes { notes: notes.clone() });
        }
        self.notes = notes;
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
        // A coming set may yet be withdrawn.
        if self.compare_history(peer, &setup.sets.0[..setup.sets.0.len().min(1)]) {
            self.review(cx);
        }
    }

    /// Adds these fingerprints to a peer's word, and says whether its objections to this node's sets have changed.
    fn compare_history(&mut self, peer: PeerId, prints: &[Print]) -> bool {
        let Word { history, past, .. } = self.words.entry(peer).or_default();
        history.add(prints);
        history.compare(&self.prints, past)
    }

    /// Tells each link of the past sets that no setup has shown as current, and compares them with each peer's.
    fn take_prints(&mut self, cx: &mut Cx) {
        let (prints, current) = (contested::own_prints(cx.members), cx.members.current_epoch());
        let shown = self.current.replace((current.first_slot(), current.fingerprint()));
        if prints == self.prints {
            return;
        }
        let is_new = |it: &Print| Some(*it) != shown && self.prints.binary_search(it).is_err();
        let new = Vec::from_iter(prints.iter().copied().filter(is_new));
        for link in &cx.links.all {
            tell_prints(cx, link.peer, &new);
        }
        self.prints = prints;
        for word in self.words.values_mut() {
            word.history.compare(&self.prints, &word.past);
        }
    }

    /// This node's past sets that an honest peer objects to. Peers with new disks may all lack a true set, so a set
    /// that they only lack stands while an honest node has it. Peers stop naming a set when it expires, so a doubt that
    /// has lasted until then stays for as long as the set does.
    fn find_contested(&self, cx: &Cx) -> Option<[Slot; 2]> {
        let mut objectors = BTreeMap::<_, IndexSet>::new();
        for (peer, word) in &self.words {
            for &objection in &word.history.objections {
                objectors.entry(objection).or_default().insert(peer.0);
            }
        }
        let is_backed = |slot: Slot| {
            let holders = self.words.iter().filter(|it| it.1.past.contains(&slot)).map(|it| *it.0);
            let weight = Weight::of(cx.quorum.epoch(), holders.clone().chain(cx.members.me()));
            !cx.is_follower()
                && (weight.includes_honest()
                    || cx.quorum.includes_honest(&holders.map(|it| it.0).collect()))
        };
        let upheld = objectors.into_iter().filter(|&((slot, objection), ref peers)| {
            self.include_honest(cx, peers) && (objection == Objection::Differs || !is_backed(slot))
        });
        let compared = self.prints.first().or(self.current.as_ref()).map_or(0, |it| it.0);
        let earlier = self.found.contested_sets.into_iter().flatten();
        let expired = earlier.filter(|&slot| slot < compared && cx.members.has_epoch(slot));
        let slots = BTreeSet::from_iter(upheld.map(|it| it.0.0).chain(expired));
        Some([*slots.first()?, *slots.last()?])
    }

    fn on_named(&mut self, cx: &mut Cx, peer: PeerId, first_slots: impl Iterator<Item = Slot>) {
        let word = self.words.entry(peer).or_default();
        let before = word.lacked.clone();
        let had_notes = word.is_outdated && word.notes != SetNotes::default();
        if word.is_outdated {
            *word = Word::default();
        }
        word.lacked.extend(first_slots.filter(|&first_slot| is_lacked(cx.members, first_slot)));
        let most = if cx.is_follower() { MAX_LACKED_BY_FOLLOWER } else { MAX_LACKED };
        while word.lacked.len() > most
            && let Some(&second) = word.lacked.iter().nth(1)
        {
            word.lacked.remove(&second);
        }
        if word.lacked != before || had_notes || cx.is_follower() {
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
        self.take_prints(cx);
        self.take_notes(cx);
        self.first_owed_set = first_owed_set(cx);
        self.words.retain(|&peer, word| {
            word.lacked.retain(|&first_slot| is_lacked(members, first_slot));
            cx.is_follower() || members.admits(peer)
        });
        self.review(cx);
    }

    /// Tells a new link all that this node has to say of validator sets.
    pub fn greet(&self, cx: &mut Cx, peer: PeerId) {
        tell(cx, peer, &self.own);
        self.tell_missed(cx, peer);
        self.tell_lacked_past(cx, peer);
        if self.notes != SetNotes::default() {
            cx.send(peer, Lookup::SetNotes { notes: self.notes.clone() });
        }
    }

    /// A follower doubts only what all its upstreams name, so it also hears of the sets that this node lacks.
    fn tell_missed(&self, cx: &mut Cx, peer: PeerId) {
        if let Some(missed) = self.found.missed_sets.filter(|_| is_follower(peer)) {
            tell(cx, peer, &missed);
        }
    }

    /// Without these, a peer would take this node's past sets for all that there are.
    fn tell_lacked_past(&self, cx: &mut Cx, peer: PeerId) {
        tell(cx, peer, self.found.lacked_past.as_slice().as_flattened());
    }

    fn review(&mut self, cx: &mut Cx) {
        let (before, past_before) = (self.found.missed_sets, self.found.lacked_past);
        let current = cx.members.current_epoch().first_slot();
        self.found.missed_sets = self.honest_span(cx, |word| word.lacked.range(..current));
        self.found.contested_sets = self.find_contested(cx);
        let is_outrun = |it: &&Slot| !cx.members.has_epoch(**it) && !is_lacked(cx.members, **it);
        let owed = first_owed_set(cx)..;
        self.found.lacked_past =
            self.honest_span(cx, |word| word.past.range(owed.clone()).filter(is_outrun));
        for link in cx.links.all.iter().filter(|_| self.found.missed_sets != before) {
            self.tell_missed(cx, link.peer);
        }
        for link in cx.links.all.iter().filter(|_| self.found.lacked_past != past_before) {
            self.tell_lacked_past(cx, link.peer);
        }
        let shared = |word: &Word| {
            word.past.iter().rev().take_while(|&&it| cx.members.has_epoch(it)).last().copied()
        };
        self.found.shared_from =
            self.least(shared, |peers| self.include_honest(cx, peers) || back_own_stake(cx, peers));
        self.found.lacked_leavers = notes::lacked_leavers(cx, &self.notes)
            .or(self.honest_min(cx, |word| notes::lacked_leavers(cx, &word.notes)));
        let withdrawals = self.find_withdrawals(cx);
        if withdrawals != self.withdrawals {
            // The word of a withdrawal must outlast the disks that have seen it.
            self.withdrawn.extend(&withdrawals);
            (self.withdrawals, self.noted_at) = (withdrawals, None);
            self.take_notes(cx);
        }
        let unheld = |word: &Word| Some(Reverse(word.notes.unheld_before));
        self.found.unnamed_before = self.honest_min(cx, unheld).map_or(0, |it| it.0);
        cx.env.view.unknown_set_from =
            self.honest_min(cx, |word| word.lacked.range(current..).next().copied());
    }

    fn find_withdrawals(&self, cx: &Cx) -> Vec<(Slot, u64)> {
        let mut named = BTreeMap::<_, IndexSet>::new();
        for (peer, word) in &self.words {
            for &set in &word.notes.withdrawn.0 {
                named.entry(set).or_default().insert(peer.0);
            }
        }
        // The stakes of the set in question may be the very mistake, so those before it count.
        let are_enough = |slot: Slot, peers: &IndexSet| match cx.is_follower() {
            // A set from tips rests on most upstreams, and so must its withdrawal.
            true if cx.config.trusts_upstreams => {
                2 * peers.len() as usize > cx.config.upstreams.len()
            }
            true => self.include_honest(cx, peers),
            false => {
                (cx.members.epoch_of(slot.saturating_sub(1)))
                    .or(Some(cx.quorum.epoch()))
                    .is_some_and(|it| Weight::of(it, peers.iter().map(PeerId)).includes_honest())
                    || cx.quorum.is_sample_carried(|it| peers.contains(it.0))
            }
        };
        named.into_iter().filter(|(set, peers)| are_enough(set.0, peers)).map(|it| it.0).collect()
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
        self.least(value, |peers| self.include_honest(cx, peers))
    }

    fn include_honest(&self, cx: &Cx, peers: &IndexSet) -> bool {
        match cx.is_follower() {
            true => self.words.keys().all(|&it| peers.contains(it.0) || cx.link(it).is_none()),
            false => cx.quorum.includes_honest(peers) || are_most_in_reach(cx, peers),
        }
    }

    /// The least value such that the peers which have named it, or a lesser one, are enough.
    fn least<'a, T: Ord>(
        &'a self,
        value: impl Fn(&'a Word) -> Option<T>,
        are_enough: impl Fn(&IndexSet) -> bool,
    ) -> Option<T> {
        let named = self.words.iter().filter_map(|(&peer, word)| Some((value(word)?, peer)));
        let mut peers = IndexSet::EMPTY;
        BTreeSet::from_iter(named).into_iter().find_map(|(value, peer)| {
            peers.insert(peer.0);
            are_enough(&peers).then_some(value)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swell_types::fixture::*;
    use swell_types::quorum::Quorum;

    use super::*;
    use crate::cx::Env;

    #[test]
    fn only_a_setup_on_a_link_shows_that_its_sender_has_skipped_a_set() {
        let (config, first) = (&config(ME), epoch(validators(0..2)));
        let mut members = Membership::new(START, config, first, SLOT);
        let [skipped, _] = [1, 2].map(|it| add_epoch(&mut members, SLOT + it, validators(0..2), 0));
        members.begin_slot(START, SLOT + 2);
        let (members, setup) = (&members, setup::of(config, &members));
        let (links, reach, view, mut spent, mut outputs) = Default::default();
        let quorum = &Quorum::new(&[0; 32], members.current_epoch(), Some(ME));
        let (links, reach) = (&links, &reach);
        let env =
            Env { is_draining: false, now: START, config, members, links, reach, quorum, view };
        let rng = &mut SeedableRng::seed_from_u64(1);
        let cx = &mut Cx { env, rng, spent: &mut spent, outputs: &mut outputs };
        let (mut sets, peer) = (UnknownSets::default(), PeerId(1 - ME.0));
        let said = |message| Report::Message(peer, Box::new(Control::Lookup { message }));
        sets.on_chain(cx);
        sets.on_report(cx, &said(Lookup::PastSets { first_slots: List(vec![0]) }));
        sets.on_setup(cx, peer, &setup);
        assert_eq!(sets.words[&peer].history.objections, []);
        sets.on_report(cx, &said(Lookup::Setup { setup }));
        assert_eq!(
            sets.words[&peer].history.objections,
            [(skipped.first_slot(), Objection::Lacks)]
        );
    }
}
