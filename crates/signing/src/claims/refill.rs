//! Ends a [gap](super::gap) early, key by key, with copies of the other voters' marks.
//!
//! A process that has won a slot has left its mark at most of its key's voters. So once this voter and those that it has not
//! heard are no majority, a copy has every mark that matters. Without this, a network whose disks are replaced one after
//! another would have no voter left for the slot that its chain is waiting for.
//!
//! A peer's copy is trusted only to add marks, and only inside the gap. A liar can thus do no more than prolong the gap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use swell_types::wire::signing::Signing;
use swell_types::{Epoch, Membership, PeerId, PublicKey, Slot, Time, quorum};

use super::gap::OPEN;
use super::{are_marks_copied, is_past};
use crate::Cx;
use crate::grants::voters::Voters;

/// A link has at most so many unanswered questions.
const WINDOW: usize = 4;
/// A peer that has a gap itself, or has not answered, is asked again after this long.
const RETRY: Duration = Duration::from_secs(1);
/// A node is not ready for up to this long while peers owe their first answers. An operator may take the next node down then.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(crate) struct Refill {
    questions: BTreeMap<(PeerId, PublicKey), Question>,
    /// The end of what is left of the gap, for each key.
    left: BTreeMap<PublicKey, Option<Slot>>,
    /// The end of the gap at the last review. Copies are of no use once the gap has grown.
    ends: Option<Slot>,
    began_at: Option<Time>,
    /// True once no linked peer owes a first answer that is needed.
    has_heard_links: bool,
}

#[derive(Clone, Copy, Debug)]
struct Question {
    /// When it was last sent, if no answer has come since.
    open_since: Option<Time>,
    /// When the last answer came, and the end of the peer's own gap.
    answer: Option<(Time, Option<Slot>)>,
}

impl Refill {
    /// What is left for one key of the gap that `ends` so.
    pub fn left(&self, key: &PublicKey, ends: Option<Slot>) -> Option<Slot> {
        self.left.get(key).map_or(ends, |&left| left.min(ends))
    }

    /// True while the first answers are on their way.
    pub fn is_under_way(&self, now: Time) -> bool {
        !self.has_heard_links && self.began_at.is_some_and(|at| now - at < PATIENCE)
    }

    /// Takes the end of a peer's own gap, and says whether its copy was asked for.
    pub fn on_copy(&mut self, now: Time, peer: PeerId, key: PublicKey, gap: Option<Slot>) -> bool {
        let question = self.questions.get_mut(&(peer, key)).filter(|it| it.open_since.is_some());
        question.map(|it| *it = Question { open_since: None, answer: Some((now, gap)) }).is_some()
    }

    /// Asks for the copies that are lacking, and gives the most that is left for any key of the gap that `ends` so.
    /// The `exempt` peers run a release that keeps no marks.
    pub fn review(
        &mut self,
        cx: &mut Cx,
        ends: Option<Slot>,
        exempt: &BTreeSet<PeerId>,
    ) -> Option<Slot> {
        let members = cx.members;
        let (small, large): (Vec<_>, Vec<_>) =
            own_sets(members).partition(|it| are_marks_copied(it, members));
        if small.is_empty() {
            return ends;
        }
        if ends > self.ends {
            *self = Self::default();
        }
        self.ends = ends;
        self.began_at.get_or_insert(cx.now);
        self.left.clear();
        for epoch in small {
            let keys = epoch.roster().validators().iter().map(|it| it.key);
            for key in keys.filter(|&it| it != members.key()) {
                let is_in_large_set = large.iter().any(|it| it.find(&key).is_some());
                let left = match is_in_large_set {
                    true => Some(OPEN),
                    false => self.least_left(key, epoch, exempt, members),
                };
                self.left.entry(key).and_modify(|it| *it = left.max(*it)).or_insert(left);
            }
        }
        self.ask(cx, ends, exempt);
        if large.is_empty() { self.left.values().copied().max().unwrap_or(ends) } else { ends }
    }

    /// The least gap that enough of a key's voters leave.
    fn least_left(
        &self,
        key: PublicKey,
        epoch: &Arc<Epoch>,
        exempt: &BTreeSet<PeerId>,
        members: &Membership,
    ) -> Option<Slot> {
        let gap_of = |peer| match self.questions.get(&(peer, key)).and_then(|it| it.answer) {
            Some((_, gap)) => gap,
            None => (!exempt.contains(&peer)).then_some(OPEN),
        };
        let others = || quorum::validators(epoch).filter(|&it| Some(it) != members.me());
        let voters = Voters::of_claims(&key, epoch);
        // A voter that is a majority by itself can only hear everybody, the key's own process included.
        let suffices = |&most: &Option<Slot>| {
            others().all(|it| gap_of(it) <= most) || !voters.is_majority(|it| gap_of(it) > most)
        };
        BTreeSet::from_iter(others().map(gap_of)).into_iter().find(suffices).unwrap_or(Some(OPEN))
    }

    fn ask(&mut self, cx: &mut Cx, ends: Option<Slot>, exempt: &BTreeSet<PeerId>) {
        let (now, members, linked) = (cx.now, cx.members, cx.linked);
        let is_lacking = |key: &&PublicKey| !is_past(self.left(key, ends), members);
        let keys = Vec::from_iter(self.left.keys().filter(is_lacking).copied());
        let mut has_heard_links = true;
        for &peer in linked.difference(exempt) {
            let of = |key: &PublicKey| self.questions.get(&(peer, *key)).copied();
            let is_recent = |at: Time| now - at < RETRY;
            let is_open = |it: Question| it.open_since.is_some_and(is_recent);
            let is_settled = |it: Question| {
                it.answer.is_some_and(|(at, gap)| is_recent(at) || is_past(gap, members))
            };
            has_heard_links &= keys.iter().all(|it| of(it).is_some_and(|it| it.answer.is_some()));
            let open = keys.iter().filter_map(of).filter(|&it| is_open(it)).count();
            let is_due = |key: &_| of(key).is_none_or(|it| !is_open(it) && !is_settled(it));
            let mut due = Vec::from_iter(keys.iter().copied().filter(is_due));
            due.sort_by_key(|key| of(key).map(|it| it.answer));
            for key in due.into_iter().take(WINDOW.saturating_sub(open)) {
                let new = Question { open_since: None, answer: None };
                self.questions.entry((peer, key)).or_insert(new).open_since = Some(now);
                cx.send(peer, Signing::AskMarks { key });
            }
        }
        self.has_heard_links |= has_heard_links;
    }
}

/// The sets in which this node may be asked to vote.
fn own_sets(members: &Membership) -> impl Iterator<Item = &Arc<Epoch>> {
    let epochs = members.epochs().iter().filter(|it| members.is_active(it.first_slot()));
    epochs.filter(|it| it.find(&members.key()).is_some())
}
