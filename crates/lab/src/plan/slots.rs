//! The steps by which a chain that drives its own slots begins them at each node.
//!
//! Such a chain keeps to the plan's timetable, and leaves out the slots between its blocks in which
//! nothing happens. A node that lags is told nothing, and then all at once where the chain is.

use std::time::Duration;

use super::{Action, Block, Plan, Step};

impl Plan {
    /// Whether the chain begins this slot, or jumps over it.
    fn begins(&self, slot: u64) -> bool {
        let window = self.slot_start(slot)..self.slot_start(slot + 1);
        let is_used = |block: &Block| block.slot == slot || window.contains(&block.at);
        slot <= self.first_slot
            || self.blocks.iter().any(is_used)
            || self.blocks.iter().all(|block| block.slot < slot)
    }

    /// How long a height would last if it took all its rounds.
    pub fn height_length(&self) -> Duration {
        self.slot_length() * self.node.rounds_per_height.map_or(1, |rounds| rounds.get() as u32)
    }

    /// The slot that the timetable shows.
    pub fn slot_at(&self, at: Duration) -> u64 {
        (at.as_nanos() / self.slot_length().as_nanos()) as u64
    }
}

/// Adds the steps that begin slots. The other steps are complete and in order.
pub(super) fn drive(plan: &mut Plan) {
    let begun: Vec<_> = (0..=plan.slot_at(plan.end)).filter(|&slot| plan.begins(slot)).collect();
    let mut added = Vec::new();
    for validator in 0..plan.validators.len() {
        let is_change = |step: &&Step| {
            step.validator == validator && matches!(step.action, Action::Lag | Action::CatchUp)
        };
        let changes: Vec<_> = plan.steps.iter().filter(is_change).collect();
        let starts = begun[1..].iter().map(|&slot| plan.slot_start(slot));
        for at in starts.chain(changes.iter().map(|change| change.at)) {
            let latest = changes.iter().rfind(|change| change.at <= at);
            if latest.is_none_or(|change| change.action == Action::CatchUp) {
                let slot = begun[begun.partition_point(|&slot| slot <= plan.slot_at(at)) - 1];
                added.push(Step { at, validator, action: Action::BeginSlot(slot) });
            }
        }
    }
    plan.steps.extend(added);
    plan.steps.sort_by_key(|step| step.at);
}
