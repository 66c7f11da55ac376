//! Links a process to its voters in a large set, where it has no link to most validators.
//!
//! A handshake costs far more than a claim, and a proposer's cap leaves room for few. So the links are made before a turn,
//! and only to a little over half of the voters. They stand for good if a turn can come with no notice.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::membership::Turn;
use swell_types::seam::{Command, Links};
use swell_types::{PeerId, Slot, Time};

use crate::Cx;
use crate::grants::voters::Voters;

/// So many voters beyond a majority are linked, since some are slow or go.
const SPARE_LINKS: usize = 8;
/// A voter that has not answered a dial is tried again after this long, and ten times later if no claim waits.
const DIAL_GAP: Duration = Duration::from_secs(3);
/// A dial that is younger than this may yet bring a link.
const HANDSHAKE_TIME: Duration = Duration::from_millis(700);
/// A link is kept for this long after it was last needed.
const LINGER: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Dials {
    tried_at: BTreeMap<PeerId, Time>,
    /// When the live path was last told to keep the links.
    kept_at: Option<Time>,
}

impl Dials {
    /// `lacking` is the first slot of a set in which a claim waits for votes. All its voters are dialled.
    pub fn on_tick(
        &mut self,
        cx: &mut Cx,
        links: &Links,
        sets: &BTreeMap<Slot, Voters>,
        lacking: Option<Slot>,
    ) {
        let (now, members) = (cx.now, cx.members);
        self.tried_at.retain(|_, at| now - *at < 20 * DIAL_GAP);
        let must_keep = self.kept_at.is_none_or(|at| now - at >= LINGER / 3);
        let mut budget = links.dial_budget;
        for (&first_slot, voters) in sets.iter().filter(|(_, it)| it.are_of_large_set()) {
            let is_lacking = lacking == Some(first_slot);
            let (pace, gap) = match members.turn(now, first_slot, |_| false) {
                _ if is_lacking => (32, DIAL_GAP),
                Turn::Next | Turn::Near => (8, DIAL_GAP),
                // A large network that starts all at once would double its links.
                Turn::Unknown if members.current_epoch().first_slot() <= first_slot => {
                    (1, 10 * DIAL_GAP)
                }
                Turn::Unknown | Turn::Far => continue,
            };
            let (linked, mut absent): (Vec<_>, Vec<_>) =
                voters.peers().partition(|it| cx.linked.contains(it));
            if must_keep {
                linked.iter().for_each(|&peer| cx.command(Command::Keep(peer, LINGER)));
                self.kept_at = Some(now);
            }
            let age = |peer: &PeerId| self.tried_at.get(peer).map(|&at| now - at);
            let under_way = absent.iter().filter_map(age).filter(|&it| it < HANDSHAKE_TIME).count();
            let wanted = match is_lacking {
                true => absent.len(),
                false if voters.has_two_thirds(|it| cx.linked.contains(&it)) => 0,
                false => ((linked.len() + absent.len()) / 2 + 1 + SPARE_LINKS)
                    .saturating_sub(linked.len() + under_way),
            };
            absent.retain(|it| age(it).is_none_or(|age| age >= gap));
            absent.sort_by_key(|it| (self.tried_at.get(it).copied(), voters.rank(*it)));
            for peer in absent.into_iter().take(wanted.min(pace).min(budget)) {
                budget -= 1;
                self.tried_at.insert(peer, now);
                cx.command(Command::Dial(peer, LINGER));
            }
        }
    }
}
