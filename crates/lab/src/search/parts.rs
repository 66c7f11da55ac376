//! What every part of the draw builds its scenario from.

use crate::scenario::{DiskState, Effect, Event, Group};

/// The length of a slot in every drawn scenario.
pub(super) const SLOT_S: f64 = 6.0;

pub(super) fn event(effect: Effect, who: Group, at_s: f64) -> Event {
    let disk = DiskState::Kept;
    Event {
        effect,
        who,
        at_s,
        every_block: false,
        every_proposer: None,
        every_s: None,
        for_s: None,
        disk,
        disk_from_s: None,
        stagger_s: 0.0,
        jitter_s: 0.0,
    }
}

pub(super) fn some(count: usize) -> Group {
    Group { count: Some(count), ..Group::default() }
}
