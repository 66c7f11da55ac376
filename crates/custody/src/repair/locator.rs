//! Finds the holders of lost pins, which are in no peer's list.
//!
//! It asks each validator once about all such roots together: the links first, and then the others, which it
//! dials. Readiness gives up on a pin only when every validator has answered, or has been dialled in vain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use swell_codec::Root;
use swell_types::seam::Command;
use swell_types::wire::List;
use swell_types::wire::repair::{PREFIXES_PER_MESSAGE, Repair, prefix};
use swell_types::{IndexSet, PeerId, quorum};

use crate::cx::{Cx, LINGER};
use crate::jobs::LONG_PATIENCE;

/// The links have this long to answer before anybody is dialled.
const LINKS_FIRST: Duration = Duration::from_millis(750);
const DIALS_PER_TICK: usize = 8;

const ASK_AGAIN: Duration = Duration::from_secs(2);
/// A validator is dialled for this long, which outlasts a short outage and the back-off after it.
const PATIENCE: Duration = Duration::from_secs(15);

/// The questions to one validator. Times are on the locator's own clock.
#[derive(Clone, Debug)]
struct Visit {
    began_at: Duration,
    /// A validator that has had a link is up, and gets the time of a slow holder.
    has_linked: bool,
    /// The number of roots that it has answered for.
    answered: usize,
    /// The open question's id and time, and the number of roots in it.
    question: Option<(u32, Duration, usize)>,
}

#[derive(Clone, Debug, Default)]
pub struct Locator {
    roots: Vec<Root>,
    known: BTreeSet<Root>,
    visits: BTreeMap<PeerId, Visit>,
    /// The time for which this node has been connected since the first root was added.
    clock: Duration,
}

impl Locator {
    /// Sets the roots that are sought. Those that were found are dropped once they are the great majority.
    pub fn set_roots(&mut self, sought: &[Root]) {
        if sought.is_empty() || self.roots.len() > 4 * sought.len().max(PREFIXES_PER_MESSAGE) {
            *self = Self::default();
        }
        let (known, count) = (std::mem::take(&mut self.known), self.roots.len());
        self.known.extend(sought);
        self.roots.extend(self.known.difference(&known));
        if self.roots.len() > count {
            self.visits.values_mut().for_each(|visit| visit.began_at = self.clock);
        }
    }

    /// Has every validator asked about a root once more.
    pub fn forget(&mut self, root: Root) {
        self.known.remove(&root);
    }

    /// A peer that was away may have come back with other blocks, so it is asked again.
    pub fn on_link_up(&mut self, peer: PeerId) {
        self.visits.entry(peer).and_modify(|it| (it.answered, it.question) = (0, None));
    }

    /// Asks the validators that have yet to answer. Returns true if none is worth waiting for any longer.
    pub fn ask(&mut self, cx: &mut Cx, elapsed: Duration, may_dial: bool) -> bool {
        if self.roots.is_empty() {
            return true;
        }
        self.clock += elapsed;
        let (members, clock) = (cx.members, self.clock);
        let may_dial = may_dial && clock > LINKS_FIRST;
        let mut dials = if may_dial { cx.links.dial_budget.min(DIALS_PER_TICK) } else { 0 };
        let mut is_complete = true;
        let validators = members.epochs().iter().flat_map(|epoch| quorum::validators(epoch));
        for peer in IndexSet::from_iter(validators.map(|peer| peer.0)).iter().map(PeerId) {
            let is_live = cx.is_live(peer);
            if Some(peer) == members.me() || (!is_live && members.is_hidden(peer)) {
                continue;
            }
            if !is_live && !self.visits.contains_key(&peer) {
                is_complete = false;
                let Some(left) = dials.checked_sub(1) else { continue };
                dials = left;
            }
            let new = Visit { began_at: clock, has_linked: false, answered: 0, question: None };
            let visit = self.visits.entry(peer).or_insert(new);
            if visit.answered == self.roots.len() {
                (visit.began_at, visit.has_linked) = (clock, false);
                continue;
            }
            visit.has_linked |= is_live;
            if clock - visit.began_at < if visit.has_linked { LONG_PATIENCE } else { PATIENCE } {
                is_complete = false;
                cx.command(Command::Dial(peer, LINGER));
            }
            if is_live && visit.question.is_none_or(|(_, at, _)| clock - at >= ASK_AGAIN) {
                let roots = self.roots[visit.answered..].iter().take(PREFIXES_PER_MESSAGE);
                let (id, count) = (cx.rng.random(), roots.len());
                let prefixes = List(roots.copied().map(prefix).collect());
                if cx.request(peer, Repair::Locate { id, prefixes }) {
                    visit.question = Some((id, clock, count));
                }
            }
        }
        is_complete
    }

    /// Takes an answer, and gives the roots that the peer says it has.
    pub fn on_answer(&mut self, peer: PeerId, id: u32, positions: &[u8]) -> Vec<Root> {
        let Some(visit) = self.visits.get_mut(&peer) else { return Vec::new() };
        let Some((.., count)) = visit.question.take_if(|it| it.0 == id) else { return Vec::new() };
        let asked = &self.roots[visit.answered..][..count];
        visit.answered += count;
        positions.iter().filter_map(|&position| asked.get(usize::from(position))).copied().collect()
    }
}
