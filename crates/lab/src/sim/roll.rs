//! The operator who replaces disks, one at a time, by the procedure in the operator's guide.

use std::collections::VecDeque;
use std::time::Duration;

use super::machine::Machine;
use crate::history::Event;
use crate::plan::{Action, DiskState, Plan, Replacement};

/// How far the first replacement in the queue has come.
#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Waiting,
    Draining,
    /// The node runs on its new disk, and has no network until this time.
    Offline(Duration),
    Repairing,
}

#[derive(Default)]
pub(super) struct Roll {
    queue: VecDeque<(usize, Replacement)>,
    phase: Phase,
    started: Duration,
}

impl Roll {
    pub fn add(&mut self, validator: usize, how: Replacement) {
        self.queue.push_back((validator, how));
    }

    /// The validator whose disk is being replaced.
    pub fn current(&self) -> Option<usize> {
        self.queue.front().map(|&(validator, _)| validator)
    }

    /// Looks at that validator's machine, and gives the actions to apply to it now.
    pub fn advance(&mut self, now: Duration, plan: &Plan, machine: &mut Machine) -> Vec<Action> {
        let (validator, how) = self.queue[0];
        let Some(process) = &machine.process else { return Vec::new() };
        match self.phase {
            Phase::Waiting | Phase::Draining if plan.is_near_turn(validator, now, how) => {}
            Phase::Waiting => {
                (self.phase, self.started) = (Phase::Draining, now);
                return Vec::from_iter(how.drain.then_some(Action::Drain(true)));
            }
            Phase::Draining if process.is_safe_to_wipe || !how.drain => {
                let restart = Action::Restart(DiskState::Emptied);
                if how.offline.is_zero() {
                    self.phase = Phase::Repairing;
                    return vec![Action::Stop, restart];
                }
                self.phase = Phase::Offline(now + how.offline);
                return vec![Action::Stop, Action::BlackHole, restart];
            }
            Phase::Offline(until) if now >= until => {
                self.phase = Phase::Repairing;
                return vec![Action::Heal];
            }
            Phase::Repairing if !process.is_repairing => {
                let started_s = self.started.as_secs_f64();
                machine.client.record(now, Event::Replaced { started_s });
                self.queue.pop_front();
                self.phase = Phase::Waiting;
            }
            Phase::Draining | Phase::Offline(_) | Phase::Repairing => {}
        }
        Vec::new()
    }
}
