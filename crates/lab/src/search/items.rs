//! Makes a scenario's blocks of items, and has some of its crooked proposers mislead with them.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::scenario::{Behaviour, Conduct, Forgery, Items, Misleading, Scenario};

/// A recipe must save some milliseconds at 100 Mbps, so only a block of about this size gets one
/// unless its items went ahead.
const RECIPE_MB: f64 = 0.1;

/// Varies the blocks of a scenario that has been drawn.
pub(super) fn vary(scenario: &mut Scenario) {
    // A stream of its own leaves the rest of the seed's scenario as it would have been.
    let rng = &mut ChaCha8Rng::seed_from_u64(scenario.seed);
    rng.set_stream(2);
    let count = scenario.validators.count;
    for block in scenario.blocks.list.iter_mut().filter(|block| block.content.is_none()) {
        // Variants of a few bytes would be alike.
        let is_tiny = block.size_mb < Some(0.001) && block.conduct != Conduct::Honest;
        if is_tiny || rng.random_bool(0.2) {
            continue;
        }
        if rng.random() {
            block.size_mb = block.size_mb.map(|size_mb| size_mb + RECIPE_MB);
        }
        block.items = Some(draw_items(rng));
        if !block.conduct.is_honest() && rng.random_bool(0.7) {
            block.conduct = Conduct::Misleads(draw_misleading(count, rng));
        }
    }
    for adversary in &mut scenario.adversaries {
        adversary.behaviours.extend(rng.random_bool(0.3).then_some(Behaviour::AskMore));
    }
    scenario.node.cache_mb = rng.random_bool(0.1).then_some(1);
    scenario.node.compress = rng.random_bool(0.9);
}

fn draw_items(rng: &mut impl Rng) -> Items {
    let mut one_of = |values: &[f64]| *values.choose(rng).expect("there are values");
    Items {
        median_bytes: one_of(&[20.0, 250.0, 250.0, 5000.0]),
        over_s: one_of(&[2.0, 6.0, 6.0, 11.0]),
        every_ms: one_of(&[50.0, 250.0, 250.0, 1000.0]),
        public: one_of(&[0.0, 0.0, 0.7, 1.0]),
        miss: one_of(&[0.0, 0.02, 0.3]),
        empty_caches: one_of(&[0.0, 0.0, 0.2, 1.0]),
        cut_off_ms: one_of(&[0.0, 250.0, 3000.0]),
        unused: one_of(&[0.0, 0.0, 0.1, 2.0]),
        compress_to: rng.random_bool(0.3).then(|| rng.random_range(0.15..1.0)),
        shuffled: rng.random(),
        ahead: rng.random_bool(0.7),
        ..Items::default()
    }
}

fn draw_misleading(count: usize, rng: &mut impl Rng) -> Misleading {
    use Forgery::*;
    let recipes = [True, True, True, False, Colliding, Garbled, Huge, Two];
    let few = [None, None, Some(1), Some(count / 2)];
    Misleading {
        slice: None,
        recipe: recipes[rng.random_range(0..recipes.len())],
        items_to: few[rng.random_range(0..few.len())],
        recipe_to: few[rng.random_range(0..few.len())],
        withholds: rng.random(),
        never_publishes: rng.random_bool(0.1),
        flood: if rng.random_bool(0.2) { rng.random_range(1..200) } else { 0 },
        flood_mb: 0.02,
    }
}
