//! Reads further lists while a [doubt](super::doubts) outlasts the check.
//!
//! A link is read again for as long as it has doubts of its own, ever more slowly. The other validators of the
//! slots in doubt are dialled, or read through a relay if they have no address.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::seam::Command;
use swell_types::wire::repair::Slots;
use swell_types::{PeerId, Slot, Time, quorum};

use super::doubts::{Doubt, has_few_links, sets};
use super::{COMPARE_EVERY, DIALS_PER_TICK, LIST_PATIENCE, Repairing};
use crate::cx::{Cx, LINGER};
use crate::keeper::Keeper;

/// The least and the longest pause before a list is read again.
const READ_AGAIN: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(20)];
/// Links that may be enough have this long to settle a doubt.
const LINKS_PATIENCE: Duration = Duration::from_millis(500);
const DIAL_AGAIN: Duration = Duration::from_secs(6);

#[derive(Clone, Debug, Default)]
pub struct Reading {
    /// When it began.
    since: Option<Time>,
    /// The slots that clients have lately asked about, and that have a header which too few peers list.
    disputed: Option<Doubt>,
    disputed_at: Time,
    dialled: BTreeMap<PeerId, Time>,
    /// No further validator of a large set is tried before this time, since all nodes may have the same doubt.
    resume_at: Time,
}

impl Reading {
    pub fn dispute(&mut self, now: Time, slot: Slot, since: Time) {
        let doubt = self.disputed.get_or_insert(Doubt::new(Slots::NONE, since));
        (doubt.since, self.disputed_at) = (doubt.since.max(since), now);
        doubt.slots = doubt.slots.join(Slots::only(slot));
    }
}

impl Keeper {
    pub(super) fn read_for_doubts(&mut self, cx: &mut Cx) {
        let (now, unwatched) = (cx.now, self.unwatched(cx));
        let Repairing { knowledge, reading, blocks, .. } = &mut self.repairing;
        reading.disputed.take_if(|_| now - reading.disputed_at >= LIST_PATIENCE);
        let doubts =
            Vec::from_iter(knowledge.doubts.iter().chain(unwatched).chain(reading.disputed));
        let Some(since) = doubts.iter().map(|doubt| doubt.since).max() else {
            if std::mem::take(reading).since.is_some() {
                blocks.end_relayed(|_| true);
            }
            return;
        };
        let is_due = |&peer: &PeerId| {
            let is_stale = |&at: &Time| {
                blocks.coverage(peer, since).is_none_or(|list| {
                    list.may_grow() && now - at >= (at - since).clamp(READ_AGAIN[0], READ_AGAIN[1])
                })
            };
            !blocks.is_running(peer) && blocks.completed().get(&peer).is_none_or(is_stale)
        };
        let mut due = Vec::from_iter(cx.live_peers().filter(is_due));
        let is_overdue =
            now - *reading.since.get_or_insert(now) >= LINKS_PATIENCE && !cx.is_follower();
        let is_stranger = |&peer: &PeerId| {
            let is_rested = reading.dialled.get(&peer).is_none_or(|&at| now - at >= DIAL_AGAIN);
            Some(peer) != cx.members.me() && !cx.is_live(peer) && is_rested && is_due(&peer)
        };
        if is_overdue || has_few_links(cx) {
            for (set, _) in sets(cx).filter(|it| doubts.iter().any(|doubt| doubt.slots.meets(it.1)))
            {
                let others = quorum::validators(set).filter(is_stranger);
                if !quorum::is_large(set) {
                    due.extend(others);
                } else if now >= reading.resume_at {
                    // The links speak for the current set.
                    let gone = others.filter(|&peer| cx.quorum.epoch().validator(peer).is_none());
                    let gone = gone.filter(|&peer| !cx.members.is_hidden(peer));
                    due.extend(gone.min_by_key(|peer| reading.dialled.get(peer)));
                    reading.resume_at = now + COMPARE_EVERY;
                }
            }
        }
        if reading.disputed.is_some() && now - reading.disputed_at < LINKS_PATIENCE && is_overdue {
            // In a large set, links are too few to judge a header. The sample goes first.
            let sample = cx.quorum.candidates().iter().copied();
            let sample = sample.filter(|it| quorum::is_large(cx.quorum.epoch()) && is_stranger(it));
            due.extend(sample);
        }
        let just_dialled = reading.dialled.values().filter(|&&at| now - at < LINKS_PATIENCE / 2);
        let mut dials =
            cx.links.dial_budget.min(DIALS_PER_TICK).saturating_sub(just_dialled.count());
        due.sort_by_key(|peer| (!cx.is_live(*peer), reading.dialled.get(peer).copied()));
        for peer in due {
            if cx.is_live(peer) {
                if knowledge.take_pass(cx) {
                    blocks.begin(now, peer, None);
                }
            } else if cx.members.is_hidden(peer) {
                if knowledge.take_pass(cx) {
                    blocks.begin_relayed(now, peer);
                }
            } else if dials > 0 && reading.dialled.insert(peer, now) != Some(now) {
                dials -= 1;
                cx.command(Command::Dial(peer, LINGER));
            }
        }
    }
}
