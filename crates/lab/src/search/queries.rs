//! Has the clients of a drawn scenario ask every kind of question, and gives them more to ask about.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::parts::{SLOT_S, event, some};
use crate::scenario::{Conduct, Effect, Event, Scenario, Stream};

pub(super) fn add(scenario: &mut Scenario) {
    // A stream of its own leaves the rest of the seed's scenario as it would have been.
    let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
    rng.set_stream(4);
    scenario.node.queries_per_s = Some(rng.random_range(2.0..12.0));
    let is_faulty = !scenario.events.is_empty() && scenario.expect.deadline_s >= 2.0 * SLOT_S;
    let has_items = scenario.blocks.items.is_some();
    let last_s = scenario.blocks.list.last().map_or(0, |it| it.slot) as f64 * SLOT_S;
    for block in scenario.blocks.list.iter_mut().filter(|_| is_faulty && !has_items) {
        let is_plain = block.items.is_none()
            && block.conduct == Conduct::Honest
            && !block.superseded
            && !block.skip;
        if is_plain && block.offset_s.is_none_or(|offset_s| offset_s >= 0.0) && rng.random_bool(0.3)
        {
            block.stream = Some(Stream { over_s: rng.random_range(0.1..2.0) });
        }
    }
    // The drawn faults are mostly too short for a node to notice. This one comes after the last block has spread.
    if is_faulty && !scenario.blocks.list.is_empty() && rng.random_bool(0.3) {
        let effect = if rng.random() { Effect::Partition } else { Effect::BlackHole };
        let who = some(rng.random_range(1..=scenario.validators.count.div_ceil(2)));
        scenario
            .events
            .push(Event { for_s: Some(2.0 * SLOT_S), ..event(effect, who, last_s + 3.0 * SLOT_S) });
    }
}
