//! The gaps that no link can fill, at a node that cannot link to validators which have no address.
//!
//! Those may hold them, and only [carriers](super::carriers) reach them. Carriers go for requests, so such gaps are
//! requested, a few at a time and in turn. The node waits until each has had a turn, as long as some come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_codec::Root;

use crate::Time;

/// So many are requested at once, each for so long, and again after so long once patience has run out.
const AT_ONCE: usize = 4;
const TURN: Duration = Duration::from_secs(6);
const AGAIN: Duration = Duration::from_secs(30);
/// A liar may be dripping one, so turns are prolonged for only so long after the last has come.
const LONGEST_TURN: Duration = Duration::from_secs(120);
/// They are waited for until none has come for this long.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Afar {
    /// When each one's last turn began, and how many it has had since one last came.
    turns: BTreeMap<Root, (Time, u32)>,
    /// When the first turn began, or one last came in its turn.
    gained_at: Time,
}

impl Afar {
    /// The roots to request now, of these that are `stuck`, each with whether such a validator has listed it. Those go
    /// first, since nobody may have the others. One keeps its turn while it `is_lacked`. They share
    /// a holder's uplink, so no turn runs down while one `is_coming`.
    pub fn seek(
        &mut self,
        now: Time,
        stuck: impl Iterator<Item = (Root, bool)>,
        is_lacked: impl Fn(Root) -> bool,
        is_coming: impl Fn(Root) -> bool,
    ) -> Vec<Root> {
        let gone = self.turns.extract_if(.., |&root, _| !is_lacked(root));
        if gone.filter(|(_, (at, _))| now - *at < 2 * TURN).count() > 0 || self.turns.is_empty() {
            self.gained_at = now;
            // Their holder may have been away, so all begin afresh.
            self.turns.values_mut().for_each(|it| it.1 = u32::from(now - it.0 < TURN));
        }
        if now - self.gained_at < LONGEST_TURN && self.in_turn(now).any(|(it, _)| is_coming(it)) {
            self.turns.values_mut().filter(|it| now - it.0 < TURN).for_each(|it| it.0 = now);
        }
        let again = if now - self.gained_at < PATIENCE { TURN } else { AGAIN };
        let due = BTreeSet::from_iter(stuck.filter_map(|(root, is_listed)| {
            let (at, count) = self.turns.get(&root).map_or((None, 0), |it| (Some(it.0), it.1));
            let is_due = count == 0 || at.is_some_and(|at| now - at >= again);
            is_due.then_some((count > 0, !is_listed && count == 0, at, root))
        }));
        for (.., root) in due.into_iter().take(AT_ONCE - self.in_turn(now).count()) {
            let turn = self.turns.entry(root).or_insert((now, 0));
            *turn = (now, turn.1.saturating_add(1));
        }
        self.in_turn(now).map(|(root, _)| root).collect()
    }

    fn in_turn(&self, now: Time) -> impl Iterator<Item = (Root, bool)> {
        self.turns
            .iter()
            .filter(move |(_, it)| now - it.0 < TURN)
            .map(|(&root, it)| (root, it.1 == 1))
    }

    pub fn is_awaited(&self, now: Time, is_needed: impl Fn(Root) -> bool) -> bool {
        now - self.gained_at < PATIENCE
            && self.in_turn(now).any(|(root, is_first)| is_first && is_needed(root))
    }

    pub fn has_tried(&self, now: Time, root: Root) -> bool {
        self.turns.get(&root).is_some_and(|&(at, count)| count > u32::from(now - at < TURN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn blocks_that_each_take_longer_than_a_turn_are_all_waited_for() {
        let (mut afar, mut now) = (Afar::default(), START);
        let mut lacked = BTreeSet::from_iter((0..12).map(root));
        while let Some(&first) = lacked.first() {
            for _ in 0..40 {
                let is_lacked = |root| lacked.contains(&root);
                let sought = afar
                    .seek(now, lacked.iter().map(|&it| (it, true)), is_lacked, |it| it == first);
                assert!(sought.contains(&first) && afar.is_awaited(now, |_| true));
                now += ms(250);
            }
            lacked.remove(&first);
        }
    }
}
