//! The (validator, block) pairs that the 2 s promise is about, with their floors and deadlines.

use super::Facts;
use super::floor::Floors;
use crate::plan::Link;
use crate::scenario::{Behaviour, Slots};

/// A validator counts for a block if it is live from this long before the publish...
pub(crate) const LIVE_BEFORE_S: f64 = 6.0;
/// ...until this long after.
pub(crate) const LIVE_AFTER_S: f64 = 4.0;
/// Links "can do" a deadline that leaves this much over their floor, for headers, proofs and hops.
/// It is low enough to hold 2 MB at 10 Mbps, whose floor is 1.6 s, to 2 s.
const HEADROOM: f64 = 1.2;
/// What a validator is allowed beyond a plain block's deadline, if its proposer takes it to know items
/// and it knows none.
const EMPTY_CACHE_S: f64 = 0.3;
/// A proposer has given up its turn if it still refuses this long after the publish, or at the slot's end.
const GIVEN_UP_S: f64 = 2.0;
/// A validator that is live this long after another's start has had time to say what that key has signed.
const ANSWERED_S: f64 = 1.0;

/// The deadline of links too slow for the usual one.
pub(crate) fn floor_deadline_s(floor_s: f64) -> f64 {
    1.25 * floor_s + 0.3
}

/// How one block reached the validators.
#[derive(Default)]
pub(crate) struct Delivery {
    /// Why the harness's own doing releases the block from its deadline, if it does.
    pub excuse: Option<&'static str>,
    /// Empty if the block is dishonest or excused.
    pub pairs: Vec<Pair>,
}

pub(crate) struct Pair {
    pub validator: usize,
    /// Infinite if the block never came.
    pub latency_s: f64,
    /// The least time that the links allow: see [`Floors`].
    pub floor_s: f64,
    pub deadline_s: f64,
    /// The validator's true rates at the time.
    pub link: Link,
}

impl Pair {
    pub fn is_late(&self) -> bool {
        self.latency_s > self.deadline_s
    }
}

impl Delivery {
    /// The floor of the slowest receiver.
    pub fn floor_s(&self) -> f64 {
        self.pairs.iter().map(|pair| pair.floor_s).fold(0.0, f64::max)
    }
}

impl Facts<'_> {
    pub(super) fn delivery(&self, index: usize) -> Delivery {
        let excuse = self.excuse(index);
        if excuse.is_some() || !self.is_honest_block(index) {
            return Delivery { excuse, pairs: Vec::new() };
        }
        let block = &self.plan.blocks[index];
        let start_s = self.publishes[index].start_s;
        let until_s = start_s + LIVE_AFTER_S;
        let link = |validator: usize| self.lives[validator].link(start_s, until_s);
        let everyone = self.plan.members(block.slot).iter().copied();
        let live: Vec<_> = everyone.filter(|&v| self.takes_part(v, index)).collect();
        let floors = Floors::new(self, index, &live);

        let dialogues = self.root_of(index).map(|root| &root.dialogues);
        let usual_s = self.plan.expect.deadline_s_in(block.slot - self.plan.first_slot);
        let before_s = self.plan.expect.live_before_s.unwrap_or(LIVE_BEFORE_S);
        let counts = |&v: &usize| {
            let steady = self.lives[v].live(start_s - before_s, until_s);
            v != block.proposer && self.honest[v] && steady
        };
        let pair = |validator| {
            let link = link(validator);
            let floor_s = floors.of(validator);
            let dialogue = dialogues.and_then(|dialogues| dialogues.get(&validator));
            // From the planned time, since clients on other machines may be a moment ahead.
            let from_s = block.at.as_secs_f64();
            let held_s = dialogue.and_then(|dialogue| dialogue.first_available_s(from_s));
            let in_reach = floor_s * HEADROOM <= usual_s;
            let plain_s = if in_reach { usual_s } else { floor_deadline_s(floor_s) };
            let is_empty = self.plan.has_empty_cache(validator, block);
            Pair {
                validator,
                latency_s: held_s.map_or(f64::INFINITY, |t_s| (t_s - start_s).max(0.0)),
                floor_s,
                deadline_s: plain_s + if is_empty { EMPTY_CACHE_S } else { 0.0 },
                link,
            }
        };
        let is_awaited = |pair: &Pair| {
            let waiting = start_s..start_s + pair.latency_s;
            let mut give_ups = self.lives[pair.validator].give_ups.iter();
            !give_ups.any(|t_s| waiting.contains(t_s) && *t_s < start_s + pair.deadline_s)
        };
        let pairs = live.iter().copied().filter(counts).map(pair).filter(is_awaited);
        Delivery { excuse, pairs: pairs.collect() }
    }

    /// Whether a validator is live while a block spreads, and knows of the block's epoch by then.
    fn takes_part(&self, validator: usize, block: usize) -> bool {
        let start_s = self.publishes[block].start_s;
        self.lives[validator].live(start_s, start_s + LIVE_AFTER_S)
            && self.owed_from_s(validator, block) <= start_s
    }

    /// True if a block is unsigned because its proposer kept saying `catching_up`, or said at once that the turn was lost.
    fn is_given_up(&self, block: usize) -> bool {
        let publish = &self.publishes[block];
        let end_s = self.plan.slot_start(self.plan.blocks[block].slot + 1).as_secs_f64();
        let until_s = end_s.min(publish.start_s + GIVEN_UP_S);
        let is_taken = publish.error == Some(swell_protocol::Hindrance::TurnIsTaken.to_string());
        publish.root.is_none() && (is_taken || publish.refused_s.is_some_and(|t_s| t_s >= until_s))
    }

    /// True if the signing rule makes a block's proposer give up its slot. By the clock, its earlier process could
    /// have signed that slot, and its disk is not the one that it had, or a witness may be silent after a crash.
    /// If the chain tells the slots, it takes both: another disk, and a validator that has had no time to answer.
    /// Two proposers keep their turns: one that starts in slot 0 before its key has signed, and a set's only
    /// validator that has never had peers. Silence is no excuse while over a third of the stake is down.
    fn is_lost_to_restart(&self, block: usize) -> bool {
        let (plan, planned) = (self.plan, &self.plan.blocks[block]);
        let (life, start_s) = (&self.lives[planned.proposer], self.publishes[block].start_s);
        let restart_s = life.last_start_s(start_s);
        if plan.node.slots == Slots::Rounds || restart_s.is_infinite() {
            return false;
        }
        let ahead_ms = life.during(restart_s, restart_s).map(|it| it.clock_ahead_ms).max();
        let shown_s = restart_s + ahead_ms.unwrap_or(0).max(0) as f64 / 1e3;
        let earliest = plan.slot_start(planned.slot.saturating_sub(plan.leeway() - 1));
        let has_signed = plan.blocks.iter().zip(&self.publishes).any(|(it, publish)| {
            it.proposer == planned.proposer && publish.root.is_some() && publish.start_s < restart_s
        });
        let is_launch = shown_s < plan.slot_start(1).as_secs_f64() && !has_signed;
        let mut sets = plan.epochs.iter().filter(|it| it.first_slot <= planned.slot);
        let is_alone = sets.all(|it| it.members == [planned.proposer]);
        let members = plan.members(planned.slot);
        let answers = |&v: &usize| {
            let liar = plan.validators[v].adversary.as_ref();
            let lie = liar
                .filter(|it| it.targets.as_ref().is_none_or(|all| all.contains(&planned.proposer)))
                .map(|it| it.behaviour);
            !matches!(lie, Some(Behaviour::FalseEvidence))
                && self.lives[v].during(restart_s, start_s).any(|it| it.is_live())
        };
        let stake = |&v: &usize| u128::from(plan.validators[v].stake);
        let down = members.iter().filter(|&&v| !self.lives[v].live(start_s, start_s));
        let has_stopped = members.len() <= swell_protocol::quorum::SMALL_SET
            && self.follows_clean_stop(planned.proposer, restart_s);
        let are_few_down =
            3 * down.map(stake).sum::<u128>() <= members.iter().map(stake).sum::<u128>();
        let lacks_witness = !has_stopped && !members.iter().all(answers) && are_few_down;
        let has_other_disk = life.damage.contains(&restart_s);
        let answered_s = start_s.min(restart_s + ANSWERED_S);
        let is_silent =
            |&v: &usize| !self.lives[v].during(answered_s, start_s).any(|it| it.is_live());
        let may_have_signed = match plan.node.slots {
            Slots::Clock => has_other_disk || lacks_witness,
            _ => has_other_disk && members.iter().any(is_silent) && are_few_down,
        };
        earliest.as_secs_f64() <= shown_s && may_have_signed && !is_launch && !is_alone
    }

    /// True if a validator's last process before this start stopped cleanly, after the slots of its own start had passed.
    fn follows_clean_stop(&self, validator: usize, start_s: f64) -> bool {
        use crate::plan::Action::{Kill, PowerLoss, Stop};
        let steps = self.plan.steps.iter().filter(|it| it.validator == validator);
        let mut ends = steps.filter(|it| matches!(it.action, Kill | PowerLoss | Stop));
        let settled_s = 2.0 * self.plan.leeway() as f64 * self.plan.node.slot_s;
        ends.rfind(|it| it.at.as_secs_f64() <= start_s).is_some_and(|end| {
            let end_s = end.at.as_secs_f64();
            let began_s = self.lives[validator].last_start_s(end_s);
            matches!(end.action, Stop) && (began_s.is_infinite() || end_s - began_s > settled_s)
        })
    }

    fn excuse(&self, block: usize) -> Option<&'static str> {
        let publish = &self.publishes[block];
        let (start_s, until_s) = (publish.start_s, publish.start_s + LIVE_AFTER_S);
        // A proposer killed at the very instant of `pub_done(ok)` had finished.
        let needed_s = publish.dispersed_s.map_or(until_s, |t_s| t_s.next_down().min(until_s));
        let planned = &self.plan.blocks[block];
        let needed_from_s = planned.stream.map_or(start_s, |_| planned.begins_at().as_secs_f64());
        let members = self.plan.members(planned.slot);
        let removed = members.iter().filter(|&&v| !self.takes_part(v, block)).count();
        if until_s > self.end_s {
            Some("the run ended")
        } else if self.lives[planned.proposer].drains(start_s, needed_s) && publish.root.is_none() {
            Some("its proposer was draining")
        } else if planned.superseded {
            Some("an epoch gave its slot to another")
        } else if self.owed_from_s(planned.proposer, block) > start_s {
            Some("its epoch was announced too late")
        } else if !self.lives[planned.proposer].live(needed_from_s, needed_s) {
            Some("its proposer was stopped")
        } else if self.is_given_up(block) && self.is_lost_to_restart(block) {
            Some("its proposer could have signed the slot before its restart")
        } else if removed as f64 > self.plan.expect.max_offline * members.len() as f64 {
            Some("too many validators were removed")
        } else {
            None
        }
    }
}
