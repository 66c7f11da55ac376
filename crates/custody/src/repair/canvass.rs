//! Which validators a round reads, and how long readiness waits for each.
//!
//! A round reads this node's keepers, every validator of a small set, and a sample of a large one. It ends once it has
//! enough lists, and no other peer is still worth waiting for.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::time::Duration;

use rand::seq::IndexedRandom;
use swell_types::seam::Command;
use swell_types::{Epoch, PeerId, Slot, Time, quorum};

use crate::catch_up::{CatchUp, Gap, LIST_PATIENCE, includes_honest_list};
use crate::cx::{Cx, DIALS_PER_TICK, LINGER};
use crate::passes::Passes;
use crate::pins::draw_keepers;

/// So many former validators are dialled in a round, and the keepers of so many sets.
const MAX_FORMER_VALIDATORS: usize = 128;
const SETS_WITH_KEEPERS: usize = 3;
/// An emptied disk also draws the keepers of so many earlier sets, until it has as many more.
const MAX_SETS_OF_EMPTIED: usize = 16;
/// So many of a large set's sample are asked at first. Each that stays silent is replaced by two.
const FIRST_SAMPLE: usize = 24;
/// While no block is known, the chain may be new, and then every node is dialling at once. In a set with more
/// validators than this, that would open too many links, so dials are slower.
const MAX_VALIDATORS_AT_FULL_PACE: usize = 2 * quorum::SMALL_SET;
const FIRST_DIALS_PER_TICK: usize = 1;
/// A round renews its links at each tick, and lets each go once it is read. All nodes may start at once.
const ROUND_LINGER: Duration = Duration::from_millis(300);
/// Readiness waits this long for a dialled peer to link: briefly if a quorum has answered and nothing is in doubt.
const BRIEF_DIAL_PATIENCE: Duration = Duration::from_millis(750);
const DIAL_PATIENCE: Duration = Duration::from_secs(3);
/// A node that may have lost pins outlasts a dial's longest back-off, since its last records may have few keepers.
const DIAL_PATIENCE_AFTER_LOSS: Duration = Duration::from_secs(7);
/// Readiness waits for a linked peer's list for [`LIST_PATIENCE`], or twice as long as the quorum took. With no quorum
/// it waits this long, and longer still for each item, up to a limit.
const LONG_LIST_PATIENCE: Duration = Duration::from_secs(20);
const PATIENCE_PER_ITEM: Duration = Duration::from_millis(20);
const MAX_LIST_PATIENCE: Duration = Duration::from_secs(120);

/// This node's passes through its peers' lists of both topics.
#[derive(Clone, Debug, Default)]
pub struct Lists {
    pub blocks: Passes,
    pub pins: Passes,
}

impl Lists {
    pub fn reset(&mut self) {
        self.blocks.reset();
        self.pins.reset();
    }
}

/// Whether peers list a block that too few of them vouch for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Doubt {
    #[default]
    None,
    Slight,
    /// So many of the peers that were read list one that it is worth asking every validator.
    Credible,
}

/// A change of the validator sets.
pub struct NewSets {
    /// The first slot of a set that has come after it had begun.
    pub late_from: Option<Slot>,
}

#[derive(Clone, Debug, Default)]
pub struct Canvass {
    /// The keepers of the latest sets. The first `of_current` are the current set's.
    keepers: Vec<PeerId>,
    of_current: usize,
    /// Every other peer that a round asks.
    others: Vec<PeerId>,
    /// True if they may have records too, since more sets have begun than have their keepers asked.
    may_others_keep: bool,
    /// The fingerprints of the sets for which those peers were chosen, the current one first.
    epochs: Vec<u64>,
    /// When this round first dialled each peer.
    dialled: BTreeMap<PeerId, Time>,
    pub doubt: Doubt,
    /// When this round had read most lists.
    quorum_at: Option<Time>,
    /// The validator that was last dialled for a routine comparison.
    visiting: Option<PeerId>,
}

/// True if a peer is in the current set and this validator is not, or if the peer has left the set.
fn is_of_other_set(cx: &Cx, peer: PeerId) -> bool {
    let current = cx.members.current_epoch();
    let mut earlier =
        cx.members.epochs().iter().filter(|it| it.first_slot() < current.first_slot());
    match current.validator(peer) {
        Some(_) => cx.members.is_outside(),
        None => earlier.any(|set| set.validator(peer).is_some()),
    }
}

impl Canvass {
    pub fn keepers(&self) -> (&[PeerId], usize) {
        (&self.keepers, self.of_current)
    }

    /// The current set's keepers that have returned their records in this round, and the others.
    pub fn split_keepers(&self, lists: &Lists) -> (Vec<PeerId>, Vec<PeerId>) {
        self.keepers[..self.of_current]
            .iter()
            .partition(|it| lists.pins.completed().contains_key(it))
    }

    /// Chooses the peers to ask afresh, if the validator sets have changed. A disk that `may_lack` pins asks more.
    pub fn follow_sets(&mut self, cx: &Cx, may_lack: bool) -> Option<NewSets> {
        let (current, epochs) = (cx.members.current_epoch(), cx.members.epochs());
        let prints = || std::iter::once(current).chain(epochs).map(|epoch| epoch.fingerprint());

        if prints().eq(self.epochs.iter().copied()) {
            return None;
        }
        let is_late = |epoch: &Epoch| {
            epoch.first_slot() <= cx.members.slot() && !self.epochs.contains(&epoch.fingerprint())
        };
        let late_from = epochs.iter().find(|epoch| is_late(epoch)).map(|epoch| epoch.first_slot());
        self.epochs = prints().collect();

        let begun = || epochs.iter().rev().filter(|it| it.first_slot() <= current.first_slot());
        let next = epochs.iter().find(|epoch| epoch.first_slot() > current.first_slot());
        self.keepers = draw_keepers(current, cx.members.key());
        self.of_current = self.keepers.len();
        for epoch in begun().take(SETS_WITH_KEEPERS).skip(1).chain(next) {
            let mut drawn = draw_keepers(epoch, cx.members.key());
            drawn.retain(|peer| !self.keepers.contains(peer));
            self.keepers.extend(drawn);
        }

        let small = begun().filter(|epoch| !quorum::is_large(epoch));
        let mut seen = BTreeSet::from_iter(self.keepers.iter().copied().chain(cx.members.me()));
        let others =
            small.flat_map(|epoch| quorum::validators(epoch)).filter(|&it| seen.insert(it));
        self.others = others.take(quorum::SMALL_SET + MAX_FORMER_VALIDATORS).collect();

        // The key may have been down for many sets, and then only an earlier set's keepers have its records. Each set
        // draws afresh, so among 1,000 validators those that are asked miss all keepers of a set once in 3,000 times.
        self.may_others_keep = begun().nth(SETS_WITH_KEEPERS).is_some();
        let earlier = begun()
            .skip(SETS_WITH_KEEPERS)
            .take(MAX_SETS_OF_EMPTIED)
            .filter(|it| may_lack && quorum::is_large(it));
        let drawn = earlier.flat_map(|epoch| draw_keepers(epoch, cx.members.key()));
        self.others.extend(drawn.filter(|&it| seen.insert(it)).take(MAX_FORMER_VALIDATORS));
        Some(NewSets { late_from })
    }

    pub fn begin_round(&mut self) {
        self.dialled.clear();
        self.quorum_at = None;
    }

    /// Gives each peer that has been dialled its whole patience again.
    pub fn wait_again(&mut self, now: Time) {
        self.dialled.values_mut().for_each(|at| *at = now);
        self.quorum_at = None;
    }

    pub fn on_link_up(&mut self, cx: &Cx, lists: &mut Lists, peer: PeerId) {
        if self.visiting.take_if(|it| *it == peer).is_some() {
            lists.blocks.begin(cx.now, peer, None);
        }
        if self.keepers.contains(&peer)
            || self.others.contains(&peer)
            || self.dialled.contains_key(&peer)
        {
            self.begin_reading(lists, cx.now, peer);
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        // Once there is a quorum, a peer gains no time by linking again.
        if self.quorum_at.is_none() {
            self.dialled.remove(&peer);
        }
    }

    /// True if this round has read all that it needs from a peer.
    pub fn has_read(&self, lists: &Lists, peer: PeerId) -> bool {
        lists.blocks.completed().contains_key(&peer)
            && (lists.pins.completed().contains_key(&peer) || !self.may_keep_records(peer))
    }

    fn may_keep_records(&self, peer: PeerId) -> bool {
        self.keepers.contains(&peer) || (self.may_others_keep && self.others.contains(&peer))
    }

    fn begin_reading(&mut self, lists: &mut Lists, now: Time, peer: PeerId) {
        if !lists.blocks.completed().contains_key(&peer) {
            lists.blocks.begin(now, peer, None);
        }
        if !lists.pins.completed().contains_key(&peer) && self.may_keep_records(peer) {
            lists.pins.begin(now, peer, None);
        }
    }

    /// True if the peers that this round has read hold two thirds of the stake, or carry a large set's sample.
    /// That shortens the wait for the others. Only a [check](CatchUp) shows a quorum.
    fn has_read_most(&self, cx: &Cx, lists: &Lists) -> bool {
        let answers = lists.blocks.completed();
        answers.len() >= cx.quorum.candidates().len().min(1)
            && (cx.complete_quorum(cx.quorum.epoch(), answers.keys().copied())
                || cx.quorum.is_sample_carried(|peer| answers.contains_key(&peer)))
            && (self.keepers.is_empty() || !lists.pins.completed().is_empty())
    }

    /// The peers that this round has yet to read. The sample goes first, since the signer needs the same links.
    pub fn unread(&self, cx: &Cx, lists: &Lists) -> Vec<PeerId> {
        let mut peers = Vec::new();
        if quorum::is_large(cx.quorum.epoch())
            && (self.doubt != Doubt::None || !self.has_read_most(cx, lists))
        {
            let mut wanted =
                if self.doubt != Doubt::None { 3 * FIRST_SAMPLE } else { FIRST_SAMPLE };
            // The check does not depend on this sample, so it may end early.
            let (first, rest) = cx.quorum.candidates().split_at(quorum::SMALL_SET);
            for (nth, &peer) in first.iter().enumerate() {
                let is_overdue =
                    self.dialled.get(&peer).is_some_and(|&at| cx.now - at > BRIEF_DIAL_PATIENCE);
                wanted +=
                    2 * usize::from(nth < wanted && is_overdue && !self.has_read(lists, peer));
                peers.extend((nth < wanted).then_some(peer));
            }
            if self.doubt == Doubt::Credible {
                let rest = first.iter().skip(peers.len()).chain(rest);
                peers.extend(rest.filter(|&&peer| !cx.members.is_hidden(peer)));
            }
        }
        peers.extend(self.keepers.iter().chain(&self.others));
        peers.retain(|&peer| !self.has_read(lists, peer) && cx.members.admits(peer));
        peers
    }

    /// Reads the lists that this round lacks, and dials the peers that have no link if it `may_dial`.
    pub fn read(&mut self, cx: &mut Cx, lists: &mut Lists, may_dial: bool, is_ledger_empty: bool) {
        let is_large = quorum::is_large(cx.quorum.epoch());
        let is_crowded =
            is_ledger_empty && cx.quorum.candidates().len() >= MAX_VALIDATORS_AT_FULL_PACE;
        let pace = if is_crowded { FIRST_DIALS_PER_TICK } else { DIALS_PER_TICK };
        let mut budget = cx.links.dial_budget.min(if is_large { pace } else { usize::MAX });
        for peer in self.unread(cx, lists) {
            if cx.is_live(peer) {
                self.begin_reading(lists, cx.now, peer);
            } else if !may_dial {
                continue;
            } else if let btree_map::Entry::Vacant(first_dial) = self.dialled.entry(peer) {
                let Some(left) = budget.checked_sub(1) else { continue };
                budget = left;
                first_dial.insert(cx.now);
            }
            if may_dial {
                cx.command(Command::Dial(peer, ROUND_LINGER));
            }
        }
    }

    /// Adds to a routine comparison the validators that contacts cannot speak for. With `is_any`, it dials any validator.
    pub fn compare_further(&mut self, cx: &mut Cx, lists: &mut Lists, is_any: bool) {
        // A validator lists no block of a set that it was not in, so contacts may never show such a set's headers.
        let of_other_set = cx.live_peers().filter(|&peer| is_of_other_set(cx, peer));
        if let Some(peer) = of_other_set.min_by_key(|peer| lists.blocks.completed().get(peer)) {
            lists.blocks.begin(cx.now, peer, None);
        }
        if cx.links.dial_budget > 0 {
            let peers = if is_any { cx.quorum.candidates().into() } else { self.unread(cx, lists) };
            if let Some(&peer) = peers.choose(cx.rng).filter(|&&peer| !cx.is_live(peer)) {
                cx.command(Command::Dial(peer, LINGER));
                self.visiting = Some(peer);
            }
        }
    }

    /// True once the round has enough lists, and no other peer is worth waiting for.
    pub fn has_ended(&mut self, cx: &Cx, lists: &Lists, catch_up: &CatchUp) -> bool {
        let has_most = self.has_read_most(cx, lists);
        // Half of the keepers include one that has each recorded pin.
        let (read, mut unread) = self.split_keepers(lists);
        unread.retain(|&peer| cx.is_live(peer) || !cx.members.is_hidden(peer));
        let knows_pins = read.len() >= unread.len();
        let for_dial = match () {
            _ if lists.pins.learnt_at().is_some() || (has_most && !knows_pins) => {
                DIAL_PATIENCE_AFTER_LOSS
            }
            _ if has_most && self.doubt == Doubt::None => BRIEF_DIAL_PATIENCE,
            _ => DIAL_PATIENCE,
        };
        self.quorum_at = (has_most && knows_pins).then(|| self.quorum_at.unwrap_or(cx.now));
        let is_coming = |(began_at, items): (Time, u32)| {
            let patience = match self.quorum_at {
                Some(at) => LIST_PATIENCE.max(2 * (at - began_at)),
                None => MAX_LIST_PATIENCE.min(LONG_LIST_PATIENCE + PATIENCE_PER_ITEM * items),
            };
            // Only this key's own records count as news, so no liar can keep that up.
            let since = self.quorum_at.map_or(began_at, |at| began_at.min(at + for_dial));
            cx.now - since.max(lists.pins.learnt_at().unwrap_or(since)) < patience
        };
        let is_awaited =
            |&peer: &PeerId| match [&lists.blocks, &lists.pins].map(|it| it.progress(peer)) {
                [None, None] => self.dialled.get(&peer).is_none_or(|&at| cx.now - at < for_dial),
                running => running.into_iter().flatten().any(is_coming),
            };
        // A node that is a quorum by itself has no list to wait for, once it has had its peers' in this process.
        let has_lists = catch_up.has_read_since(Gap::Outage)
            || includes_honest_list(cx, &lists.blocks, catch_up.last(Gap::Outage))
            || (quorum::is_own(cx.members) && (catch_up.has_been_complete || has_most));
        let has_pins = read.len() >= unread.iter().filter(|&&peer| cx.is_live(peer)).count();
        has_lists && has_pins && !self.unread(cx, lists).iter().any(is_awaited)
    }
}
