//! Has Stateright try every sequence of a few actions.

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;

struct Search {
    cast: Cast,
    modes: [GuardMode; 2],
    prologue: &'static [Action],
    actions: &'static [Action],
    depth: u32,
}

impl Model for Search {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut states = [true, false].map(|by_clock| State::new(self.cast, self.modes, by_clock));
        for state in &mut states {
            self.prologue.iter().for_each(|&action| state.act(action));
            state.actions_left = Some(self.depth);
        }
        states.into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.actions.iter().chain(&[End]).filter(|&&action| state.allows(action)));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        next.act(action);
        next.actions_left = state.actions_left?.checked_sub(1);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no promise is broken", |_, state: &State| state.breach.is_none())]
    }
}

pub fn check_among(
    cast: Cast,
    modes: [GuardMode; 2],
    prologue: &'static [Action],
    actions: &'static [Action],
    depth: u32,
) {
    let extra = std::env::var("SWELL_MODEL_DEPTH").map_or(0, |it| it.parse().unwrap());
    let checker = Search { cast, modes, prologue, actions, depth: depth + extra }.checker();
    let checker = checker.threads(1 + 3 * extra.min(1) as usize);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    if let Some(path) = checker.discoveries().into_values().next() {
        let State { breach, processes, .. } = path.last_state().clone();
        let by_clock = processes[0].node.config.slots_follow_clock;
        panic!("{breach:?} after {:?}, by the clock: {by_clock}", path.into_actions());
    }
    println!("depth {}: {} states", depth + extra, checker.unique_state_count());
}
