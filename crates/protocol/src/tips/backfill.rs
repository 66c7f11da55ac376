//! Gets the validator sets that tips no longer name: those that a follower has missed in a long stop.
//!
//! It asks each named upstream which set the last doubtful slot had, and believes most of them, as it does for tips.
//! Once it has that set, the slots from the set's first one on are no longer in doubt, and it asks about an earlier one.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::tips::{SetName, Tips};
use swell_types::{Membership, PeerId, Slot, Time};

use super::{Cx, Output};

/// A question that has settled nothing is repeated after this long at first, and each time after twice as long.
const FIRST_GAP: Duration = Duration::from_millis(500);
/// That is the longest gap for a retained slot, since the follower is not ready meanwhile.
const RETAINED_GAP: Duration = Duration::from_secs(2);
/// The upstreams may never know an archived slot's set.
const ARCHIVED_GAP: Duration = Duration::from_secs(30);

struct Question {
    slot: Slot,
    asked_at: Time,
    gap: Duration,
    answers: BTreeMap<PeerId, SetName>,
}

#[derive(Default)]
pub struct Backfill {
    /// The last archived slot whose set peers have never named to this node.
    pub unnamed: Option<Slot>,
    question: Option<Question>,
}

/// The last slot of the latest retained set that peers have, and this node lacks.
fn last_missed_slot(members: &Membership) -> Option<Slot> {
    let [_, last] = members.missed_sets()?;
    let next = members.epochs().iter().find(|epoch| epoch.first_slot() > last)?;
    Some(next.first_slot() - 1)
}

impl Backfill {
    pub fn on_answer(&mut self, cx: &Cx, peer: PeerId, slot: Slot, set: Option<SetName>) {
        let question = self.question.as_mut().filter(|it| it.slot == slot);
        if let Some((question, set)) = question.zip(set.filter(|it| it.first_slot <= slot))
            && peer.index() < cx.config.upstreams.len()
        {
            question.answers.insert(peer, set);
        }
    }

    /// Asks what is due. Gives the copies of a set to fetch, and the upstreams that have them.
    pub fn tend(&mut self, cx: &mut Cx, sources: &[PeerId]) -> Option<(Vec<SetName>, Vec<PeerId>)> {
        let missed = last_missed_slot(cx.members);
        let wanted = missed.or(self.unnamed);
        self.question.take_if(|it| Some(it.slot) != wanted);
        let (slot, now) = (wanted?, cx.now);
        if self.question.as_ref().is_none_or(|it| now - it.asked_at >= it.gap) {
            let longest = if missed.is_some() { RETAINED_GAP } else { ARCHIVED_GAP };
            let (gap, answers) = match self.question.take() {
                Some(earlier) => ((2 * earlier.gap).min(longest), earlier.answers),
                None => (FIRST_GAP, BTreeMap::new()),
            };
            self.question = Some(Question { slot, asked_at: now, gap, answers });
            for &peer in sources.iter().filter(|it| it.index() < cx.config.upstreams.len()) {
                cx.send(peer, Tips::Which { slot });
            }
        }
        let (copies, vouchers) = self.vouched(cx)?;
        if cx.members.has_epoch(copies[0].first_slot) {
            self.on_taken(cx, copies[0].first_slot);
            return None;
        }
        Some((copies, vouchers.into_iter().filter(|it| sources.contains(it)).collect()))
    }

    /// The node has the set that begins at this slot. It may keep it only on disk.
    pub fn on_taken(&mut self, cx: &mut Cx, first_slot: Slot) {
        if self.vouched(cx).is_some_and(|(copies, _)| copies[0].first_slot == first_slot)
            && let Some(question) = &mut self.question
        {
            question.answers.clear();
            cx.tell(Output::Named(first_slot..=question.slot));
        }
    }

    /// The copies of the set that most named upstreams have answered with, and those upstreams.
    fn vouched(&self, cx: &Cx) -> Option<(Vec<SetName>, Vec<PeerId>)> {
        let answers = &self.question.as_ref()?.answers;
        let alike = |set: &SetName| -> (Vec<_>, Vec<_>) {
            let name = |it: &SetName| (it.first_slot, it.fingerprint);
            answers.iter().filter(|it| name(it.1) == name(set)).map(|it| (*it.1, *it.0)).unzip()
        };
        answers.values().map(alike).find(|it| 2 * it.0.len() > cx.config.upstreams.len())
    }
}
