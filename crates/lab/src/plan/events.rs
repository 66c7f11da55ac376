//! Turns groups into validators, and events into steps.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use swell_protocol::RETAINED_SLOTS;

use super::{
    Action, Adversary, Conduct, Direction, DiskFault, DiskState, Epoch, Link, Plan, Replacement,
    Step, Supply, millis, stream, zipf,
};
use crate::scenario::{Effect, Error, Event, Group, Pick, Scenario};

/// The time over which a block's traffic is counted, and so the least that a run goes on for.
const BLOCK_WINDOW: Duration = Duration::from_secs(6);
/// Repair is promised within 12 s; a run that tests it must last a little longer than that.
const REPAIR_WINDOW: Duration = Duration::from_secs(14);
/// A few chunks of every root: a lost or damaged record takes many chunks with it.
const AUDIT: Action = Action::Audit { chunks_per_root: 4 };
/// Every run ends with an audit of this many validators, so that custody is always tested.
const FINAL_AUDITS: usize = 32;
const FINAL_AUDIT_TIME: Duration = Duration::from_secs(1);
/// How many slots of writes a rolled-back disk has lost.
const ROLLBACK_SLOTS: u32 = 2;
/// How long before it takes over a validator set is announced, unless the scenario says.
const NOTICE_SLOTS: f64 = 2.0;

pub(super) struct Resolver<'a> {
    scenario: &'a Scenario,
    rng: ChaCha8Rng,
    followers_rng: ChaCha8Rng,
    groups: BTreeMap<&'a str, Vec<usize>>,
    partitions: u32,
    /// The restarts, by validator and time, whose old disks come from a moment that is named.
    dated_restarts: BTreeSet<(usize, Duration)>,
}

impl<'a> Resolver<'a> {
    pub(super) fn new(scenario: &'a Scenario, plan: &Plan) -> Self {
        let rng = stream(plan.seed, "events");
        let mut resolver = Self {
            scenario,
            rng,
            followers_rng: stream(plan.seed, "followers' events"),
            groups: BTreeMap::new(),
            partitions: 0,
            dated_restarts: BTreeSet::new(),
        };
        for (name, group) in &scenario.groups {
            let members = resolver.members(group, plan, |_| true);
            resolver.groups.insert(name, members);
        }
        resolver
    }

    /// All that pass a group's filters, in order.
    pub(super) fn candidates(&self, group: &Group, plan: &Plan) -> Vec<usize> {
        let named = |name: &String, v| self.groups[name.as_str()].binary_search(&v).is_ok();
        let passes = |&v: &usize| {
            let validator = &plan.validators[v];
            let region = &plan.network.regions[validator.region];
            group.followers == plan.is_follower(v)
                && group.group.as_ref().is_none_or(|name| named(name, v))
                && group.except.as_ref().is_none_or(|name| !named(name, v))
                && group.class.as_ref().is_none_or(|class| *class == validator.class)
                && group.region.as_ref().is_none_or(|name| name == region)
                && group.list.as_ref().is_none_or(|list| list.contains(&v))
        };
        (0..plan.validators.len()).filter(passes).collect()
    }

    /// The members of a group, in order. A share counts all that pass the group's filters, but
    /// takes only those that are `free`.
    fn members(&mut self, group: &Group, plan: &Plan, free: impl Fn(usize) -> bool) -> Vec<usize> {
        let mut members = self.candidates(group, plan);
        let by_share = group.share.map(|share| (share * members.len() as f64).round() as usize);
        members.retain(|&v| free(v));
        // A run is compared with the same one without followers, so they use up no draw.
        members.shuffle(if group.followers { &mut self.followers_rng } else { &mut self.rng });
        let blocks = &self.scenario.blocks.list;
        match group.pick {
            Pick::Random => members.sort_by_key(|&v| blocks.iter().any(|b| b.proposer == Some(v))),
            Pick::Fastest => members.sort_by_key(|&v| Reverse(plan.validators[v].link.up_bps)),
            Pick::Slowest => members.sort_by_key(|&v| plan.validators[v].link.up_bps),
            Pick::Richest => members.sort_by_key(|&v| Reverse(plan.validators[v].stake)),
        }
        members.truncate(group.count.or(by_share).unwrap_or(usize::MAX));
        members.sort_unstable();
        members
    }

    /// Gives the liars their behaviours, and the groups that their tactics may name.
    pub(super) fn corrupt(&mut self, plan: &mut Plan) -> Result<(), Error> {
        plan.groups.extend(self.groups.iter().map(|(&name, all)| (name.into(), all.clone())));
        for (index, adversary) in self.scenario.adversaries.iter().enumerate() {
            let liars =
                self.members(&adversary.who, plan, |v| plan.validators[v].adversary.is_none());
            if liars.is_empty() {
                return Err(nobody(format!("adversaries[{index}].who")));
            }
            let others = |v| liars.binary_search(&v).is_err();
            let targets = adversary.against.as_ref().map(|group| self.members(group, plan, others));
            let mut behaviours = adversary.behaviours.iter().copied().cycle();
            for &liar in &liars {
                plan.validators[liar].adversary = Some(Adversary {
                    behaviour: behaviours.next().unwrap_or_default(),
                    targets: targets.clone(),
                    tactics: adversary.tactics.clone(),
                });
            }
        }
        Ok(())
    }

    /// Settles who is in each validator set, and adds the steps that announce them.
    pub(super) fn change_sets(&mut self, plan: &mut Plan) -> Result<(), Error> {
        let changes = &self.scenario.epochs;
        let everyone = plan.validators.len();
        let mut admitted =
            plan.validator_count() - changes.iter().map(|change| change.join).sum::<usize>();
        let members = (0..admitted).collect();
        let mut epoch = Epoch { members, ..Epoch::default() };
        let mut delays = stream(plan.seed, "announcements");
        for (index, change) in changes.iter().enumerate() {
            plan.epochs.push(epoch.clone());
            if let Some(group) = &change.leave {
                let leavers = self.members(group, plan, |v| epoch.members.contains(&v));
                epoch.members.retain(|v| leavers.binary_search(v).is_err());
            }
            epoch.members.extend(admitted..admitted + change.join);
            admitted += change.join;
            if epoch.members.is_empty() {
                return Err(Error::value(format!("epochs[{index}].leave"), "must leave somebody"));
            }
            epoch.first_slot = plan.first_slot + change.slot;
            let notice_s = change.notice_s.unwrap_or(NOTICE_SLOTS * plan.node.slot_s);
            let at_s = plan.slot_start(epoch.first_slot).as_secs_f64() - notice_s;
            let at = Duration::from_secs_f64(at_s.max(0.0)).max(epoch.announced_at);
            let mut delay = || Duration::from_secs_f64(delays.random::<f64>() * change.spread_s);
            epoch.told_at = (0..everyone).map(|v| (at + delay()).max(epoch.told(v))).collect();
            epoch.announced_at = at;
            epoch.same_seed = change.same_seed;
            epoch.new_schedule = change.new_schedule;
            for (validator, &at) in epoch.told_at.iter().enumerate() {
                plan.steps.push(Step { at, validator, action: Action::AnnounceEpoch });
            }
        }
        plan.epochs.push(epoch);
        let has_stake = |epoch: &Epoch| epoch.members.iter().any(|&v| plan.validators[v].stake > 0);
        if !plan.epochs.iter().all(has_stake) {
            return Err(Error::value("validators", "leave a set with no stake; give it some"));
        }
        Ok(())
    }

    /// Adds the events that happen at given times.
    pub(super) fn add_timed(&mut self, plan: &mut Plan) -> Result<(), Error> {
        let start = plan.slot_start(plan.first_slot);
        let events = self.scenario.events.iter().enumerate();
        for (index, event) in events.filter(|(_, e)| !e.every_block && e.every_proposer.is_none()) {
            self.add(index, event, start, None, plan)?;
            let Some(period) = event.every_s.map(Duration::from_secs_f64) else { continue };
            let last_block_s = plan.blocks.last().map_or(start, |block| block.at).as_secs_f64();
            let mut origin = start + period;
            while origin.as_secs_f64() + event.at_s <= last_block_s {
                self.add(index, event, origin, None, plan)?;
                origin += period;
            }
        }
        Ok(())
    }

    /// Adds the events that happen with every block.
    pub(super) fn add_repeated(&mut self, plan: &mut Plan) -> Result<(), Error> {
        for (nth, block) in plan.blocks.clone().into_iter().enumerate() {
            for (index, event) in self.scenario.events.iter().enumerate() {
                if event.every_block {
                    self.add(index, event, block.at, Some(block.proposer), plan)?;
                } else if event.every_proposer.is_some_and(|every| (nth + 1) % every == 0) {
                    let who = Group { list: Some(vec![block.proposer]), ..Group::default() };
                    self.add(index, &Event { who, ..event.clone() }, block.at, None, plan)?;
                }
            }
        }
        Ok(())
    }

    fn add(
        &mut self,
        index: usize,
        event: &Event,
        origin: Duration,
        spared: Option<usize>,
        plan: &mut Plan,
    ) -> Result<(), Error> {
        let members = self.members(&event.who, plan, |v| Some(v) != spared);
        if members.is_empty() && spared.is_none() {
            return Err(nobody(format!("events[{index}].who")));
        }
        self.partitions += 1;
        for (turn, validator) in members.into_iter().enumerate() {
            let mut at_s = origin.as_secs_f64() + event.at_s + turn as f64 * event.stagger_s;
            if event.jitter_s > 0.0 {
                at_s += self.rng.random_range(0.0..event.jitter_s);
            }
            let at = Duration::from_secs_f64(at_s.max(0.0));
            let link = plan.validators[validator].link;
            let actions = self.actions(event, turn, link, at, plan);
            let undoing = match actions[..] {
                [Action::ScaleLink { up, down }] => {
                    Some(Action::ScaleLink { up: 1.0 / up, down: 1.0 / down })
                }
                _ => undo(event, link),
            };
            plan.steps.extend(actions.into_iter().map(|action| Step { at, validator, action }));
            if let Some(from_s) = event.disk_from_s {
                let returns_at = at + Duration::from_secs_f64(event.for_s.unwrap_or(0.0));
                self.dated_restarts.insert((validator, returns_at));
                let at = Duration::from_secs_f64((origin.as_secs_f64() + from_s).max(0.0));
                // It goes first, in case the node comes back at the same instant.
                plan.steps.insert(0, Step { at, validator, action: Action::SnapshotDisk });
            }
            if let Some((for_s, action)) = event.for_s.zip(undoing) {
                let at = at + Duration::from_secs_f64(for_s);
                plan.steps.push(Step { at, validator, action });
            }
        }
        Ok(())
    }

    /// What an event does to the member of its group whose `turn` it is, counted from 0.
    fn actions(
        &mut self,
        event: &Event,
        turn: usize,
        link: Link,
        at: Duration,
        plan: &mut Plan,
    ) -> Vec<Action> {
        let side = self.partitions;
        let action = match event.effect {
            Effect::Stop => Action::Stop,
            Effect::Kill => Action::Kill,
            Effect::PowerLoss => Action::PowerLoss,
            Effect::Restart => Action::Restart(event.disk),
            Effect::Pause => Action::Pause,
            Effect::Resume => Action::Resume,
            Effect::BlackHole => Action::BlackHole,
            Effect::Partition => Action::Partition { side, direction: Direction::Both },
            Effect::OneWayPartition(direction) => Action::Partition { side, direction },
            Effect::Heal => Action::Heal,
            Effect::LinkSpeed(factor) => Action::SetLink(link.scaled(factor)),
            Effect::ScaleUplink(up) => Action::ScaleLink { up, down: 1.0 },
            Effect::ScaleDownlink(down) => Action::ScaleLink { up: 1.0, down },
            Effect::ShiftLink(by) => {
                let shifts = [(by, 1.0), (1.0 / by, 1.0), (1.0, by), (1.0, 1.0 / by)];
                let &(up, down) = shifts.choose(&mut self.rng).expect("there are four");
                Action::ScaleLink { up, down }
            }
            Effect::RedrawLink(most) => Action::SetLink(self.redraw(link, most, plan)),
            Effect::LoseSent(share) => Action::SetSentLoss(share),
            Effect::Cores(factor) => Action::SetCores(factor),
            Effect::FalsifyUplink(by) => {
                Action::Falsify { up: by.log_uniform(&mut self.rng), down: 1.0 }
            }
            Effect::FalsifyDownlink(by) => {
                Action::Falsify { up: 1.0, down: by.log_uniform(&mut self.rng) }
            }
            Effect::ClockSkewS(ahead) => Action::SetClockSkew { ahead_ms: (ahead * 1e3) as i64 },
            Effect::SlowDiskMs(ms) => Action::SetDiskFault(Some(DiskFault::Slow(millis(ms)))),
            Effect::FullDisk => Action::SetDiskFault(Some(DiskFault::Full)),
            Effect::FailedSync => Action::SetDiskFault(Some(DiskFault::FailedSync)),
            Effect::MendDisk => Action::SetDiskFault(None),
            Effect::Audit => AUDIT,
            Effect::AskOnce => Action::AskOnce,
            Effect::Drain => Action::Drain(true),
            Effect::CancelDrain => Action::Drain(false),
            Effect::ReplaceDisk { drain, offline_s } => Action::ReplaceDisk(Replacement {
                drain,
                offline: Duration::from_secs_f64(offline_s),
            }),
            Effect::Supply { blocks, size_mb, shared } => {
                let size_bytes = (size_mb * 1e6).round() as usize;
                if turn == 0 || !shared {
                    plan.supplies.extend((0..blocks).map(|_| Supply {
                        at,
                        size_bytes,
                        seed: self.rng.random(),
                    }));
                }
                let latest = plan.supplies.len() - blocks..plan.supplies.len();
                return latest.map(|supply| Action::Supply { supply }).collect();
            }
            Effect::FetchSupplies => {
                return plan
                    .supplies_before(at)
                    .map(|supply| Action::FetchSupply { supply })
                    .collect();
            }
            Effect::Lag => Action::Lag,
            Effect::CatchUp => Action::CatchUp,
            Effect::GiveUp => Action::GiveUp,
            Effect::FetchAbsent(roots) => Action::FetchAbsent { roots },
            Effect::FetchSlots { from, to } => {
                let published = blocks_in(from..=to, plan).filter(|&b| plan.blocks[b].at < at);
                return published.map(|block| Action::Fetch { block }).collect();
            }
            Effect::Publish { slot, other_bytes } => {
                let rightful = blocks_in(slot..=slot, plan).filter(|&b| !plan.blocks[b].superseded);
                return rightful.map(|block| Action::Publish { block, other_bytes }).collect();
            }
            Effect::Fetch { blocks, skew } => return self.fetches(blocks, skew, at, plan),
        };
        vec![action]
    }

    /// A fall is as likely as a rise, and a large change is more likely than a small one.
    fn redraw(&mut self, link: Link, most: f64, plan: &Plan) -> Link {
        let (falls, position) = (self.rng.random::<bool>(), self.rng.random::<f64>());
        let factor = |bps: fn(Link) -> u64| {
            let slowest = plan.validators[..plan.validator_count()]
                .iter()
                .map(|v| bps(v.link))
                .min()
                .unwrap_or(bps(link));
            if falls { slowest as f64 / bps(link) as f64 } else { most }.powf(position.sqrt())
        };
        let (up, down) = (factor(|link| link.up_bps), factor(|link| link.down_bps));
        let changes = [(up, 1.0), (1.0, down), (up, down)];
        let &(up, down) = changes.choose(&mut self.rng).expect("there are three");
        link.scaled_each(up, down)
    }

    /// Draws from the blocks that are at least a slot old, and will be in custody for a while yet.
    fn fetches(&mut self, count: usize, skew: f64, at: Duration, plan: &Plan) -> Vec<Action> {
        let old = plan.blocks.iter().enumerate().filter(|(_, block)| {
            let expiry = plan.slot_start(block.slot + RETAINED_SLOTS);
            block.at + plan.slot_length() <= at && at + REPAIR_WINDOW < expiry
        });
        let ranked: Vec<_> = old.map(|(index, _)| index).enumerate().collect();
        let drawn = ranked.choose_multiple_weighted(&mut self.rng, count, |old| zipf(old.0, skew));
        drawn.into_iter().flatten().map(|&(_, block)| Action::Fetch { block }).collect()
    }

    /// Sets the end of the run, adds the final audit and the snapshots, and orders the steps.
    pub(super) fn conclude(&mut self, plan: &mut Plan) {
        let last_block = plan.blocks.last().map_or(plan.slot_start(plan.first_slot), |b| b.at);
        let troubled =
            plan.blocks.iter().filter(|block| block.conduct != Conduct::Honest || block.superseded);
        let repairs = plan.steps.iter().filter(|step| {
            use Action::*;
            matches!(
                step.action,
                Restart(_)
                    | Resume
                    | Heal
                    | CatchUp
                    | Fetch { .. }
                    | FetchSupply { .. }
                    | AskOnce
                    | Drain(_)
                    | ReplaceDisk(_)
            )
        });
        let starts = troubled.map(|block| block.at).chain(repairs.map(|step| step.at));
        let ends = starts.map(|at| at + REPAIR_WINDOW).chain(plan.steps.iter().map(|s| s.at));
        let settled = match self.scenario.tail_s {
            Some(tail_s) => last_block + Duration::from_secs_f64(tail_s),
            None => ends.fold(last_block + BLOCK_WINDOW, Duration::max),
        };
        plan.end = settled + FINAL_AUDIT_TIME;
        plan.steps.retain(|step| step.at <= settled);
        plan.steps.sort_by_key(|step| step.at);

        let mut went_down = vec![Duration::ZERO; plan.validators.len()];
        let mut added = Vec::new();
        for &Step { at, validator, action } in &plan.steps {
            match action {
                Action::Stop | Action::Kill | Action::PowerLoss => went_down[validator] = at,
                Action::Restart(DiskState::RolledBack)
                    if !self.dated_restarts.contains(&(validator, at)) =>
                {
                    let at =
                        went_down[validator].saturating_sub(plan.slot_length() * ROLLBACK_SLOTS);
                    added.push(Step { at, validator, action: Action::SnapshotDisk });
                }
                _ => {}
            }
        }
        let honest = plan.honest();
        let sample = Group { count: Some(FINAL_AUDITS), ..Group::default() };
        for validator in self.members(&sample, plan, |v| honest[v]) {
            added.push(Step { at: settled, validator, action: AUDIT });
        }
        plan.steps.extend(added);
        plan.steps.sort_by_key(|step| step.at);
    }
}

fn undo(event: &Event, link: Link) -> Option<Action> {
    use Effect::*;
    match event.effect {
        Stop | Kill | PowerLoss => Some(Action::Restart(event.disk)),
        Pause => Some(Action::Resume),
        BlackHole | Partition | OneWayPartition(_) => Some(Action::Heal),
        LinkSpeed(_) | RedrawLink(_) => Some(Action::SetLink(link)),
        // What undoes these depends on what was drawn.
        ScaleUplink(_) | ScaleDownlink(_) | ShiftLink(_) => None,
        LoseSent(_) => Some(Action::SetSentLoss(0.0)),
        Cores(_) => Some(Action::SetCores(1.0)),
        ClockSkewS(_) => Some(Action::SetClockSkew { ahead_ms: 0 }),
        SlowDiskMs(_) | FullDisk | FailedSync => Some(Action::SetDiskFault(None)),
        Lag => Some(Action::CatchUp),
        Drain => Some(Action::Drain(false)),
        Effect::Supply { .. } | FetchSupplies | AskOnce | CancelDrain | ReplaceDisk { .. } => None,
        Restart | Resume | Heal | MendDisk | CatchUp | Fetch { .. } | Audit => None,
        FetchSlots { .. } | FetchAbsent(_) | GiveUp | Publish { .. } => None,
        FalsifyUplink(_) | FalsifyDownlink(_) => None,
    }
}

/// The indexes of the blocks of these slots, which count as a scenario's do.
fn blocks_in(slots: RangeInclusive<u64>, plan: &Plan) -> impl Iterator<Item = usize> {
    let indexes = 0..plan.blocks.len();
    indexes.filter(move |&block| slots.contains(&(plan.blocks[block].slot - plan.first_slot)))
}

fn nobody(field: String) -> Error {
    Error::value(field, "chooses no validator; widen it, or add validators")
}
