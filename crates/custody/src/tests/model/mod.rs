//! A bounded model check of four real custody state machines, of which one lies.
//!
//! Stateright tries every sequence of a few actions from a small list. Each sequence then ends with a calm spell and
//! a whole retention. `SWELL_MODEL_DEPTH` adds so many actions to each sequence. `journal/model-checking.md` has the
//! larger runs, and the planted bugs that the check finds.

mod liar;
mod promises;
mod world;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::liar::Liar;
use self::promises::Breach;
use self::world::Action::{self, *};
use self::world::{Block, Chain, World};

struct Search {
    /// The chain, the liar, and what happens before the search begins.
    starts: Vec<(Chain, Liar, &'static [Action])>,
    actions: Vec<Action>,
    depth: u32,
}

impl Model for Search {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let start = |&(chain, liar, prologue)| World::new(chain, liar, prologue, self.depth);
        self.starts.iter().map(start).collect()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let all = self.actions.iter().chain(&[EndBySlots, EndByTime]);
        actions.extend(all.filter(|&&action| world.allows(action)));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        Some(world.after(action))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no promise is broken", |_, world: &World| world.breach().is_none())]
    }
}

/// Tries every sequence of `depth` actions after each prologue, on each kind of chain and with each liar.
fn check(chains: &[Chain], prologues: &[&'static [Action]], actions: &[Action], depth: u32) {
    let extra = std::env::var("SWELL_MODEL_DEPTH").map_or(0, |it| it.parse().unwrap());
    let mut starts = Vec::new();
    for (&chain, liar) in chains.iter().flat_map(|it| [(it, Liar::Denies), (it, Liar::Boasts)]) {
        starts.extend(prologues.iter().map(|&prologue| (chain, liar, prologue)));
    }
    let search = Search { starts, actions: actions.into(), depth: depth + extra };
    let checker = search.checker().threads(1 + 3 * extra.min(1) as usize);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    if let Some(path) = checker.discoveries().into_values().next() {
        let breach: Option<Breach> = path.last_state().breach();
        panic!(
            "{breach:?} after {:?} on {:?}",
            path.last_state().history,
            path.last_state().kind()
        );
    }
    println!("depth {}: {} states", depth + extra, checker.unique_state_count());
}

const ALL_CHAINS: &[Chain] = &[Chain::Told, Chain::OnlySlots, Chain::Clock];

/// The backup has the pin's first term, and lacks both its renewal and the published block.
const HELD: &[Action] =
    &[Supply(1), Supply(2), Wait, Backup, Advance, Publish(&[0, 1, 3]), Supply(1), Wait];

#[test]
fn crashes_wipes_and_rollbacks() {
    let actions =
        [Tick, Wait, Roll(0), Wipe(1), Roll(2), Rollback(1), Crash(1), Crash(2), Start(1), Advance];
    check(ALL_CHAINS, &[HELD], &actions, 3);
}

#[test]
fn an_outage_after_any_message_of_a_repair() {
    let cuts = (0..24).map(|messages| Cut(1, messages));
    let actions = Vec::from_iter(cuts.chain([Wait, Mend(1), Stall(1), Crash(1)]));
    let wiped = &[Supply(1), Supply(2), Publish(&[0, 1, 3]), Wait, Advance, Wipe(1)];
    check(&[Chain::Told], &[wiped], &actions, 3);
}

#[test]
fn round_trips_with_each_peer_in_any_order() {
    let actions = [Pass(0, 1), Pass(2, 1), Pass(3, 1), Tick];
    let wiped =
        &[Supply(1), Supply(2), Publish(&[0, 1, 3]), Wait, Advance, Wipe(1), Delay(1), Tick];
    let draining = &[Supply(1), Publish(&[0, 1, 3]), Wait, Delay(1), Drain(1), Wait];
    check(&[Chain::Told], &[wiped, draining], &actions, 5);
}

#[test]
fn disks_that_fail_under_running_nodes() {
    let actions =
        [Wait, Erase(1), Erase(2), Fill(1), Stall(1), Mend(1), Supply(1), Restart(1), Drain(2)];
    check(&[Chain::Told], &[HELD], &actions, 3);
}

#[test]
fn drains() {
    let actions = [
        Tick,
        Wait,
        Drain(1),
        Drain(2),
        Cancel(1),
        Retire(1),
        Wipe(2),
        Crash(1),
        Start(1),
        Stall(2),
        Cut(0, 0),
        Supply(1),
    ];
    let sole_copy = &[Supply(1), Publish(&[0, 1, 3]), Drain(1)];
    check(ALL_CHAINS, &[sole_copy], &actions, 3);
}

#[test]
fn a_drain_to_a_node_that_is_behind() {
    let actions = [Tick, Wait, Drain(1), Retire(1), Mend(2), Cut(0, 0), Delay(2), CatchUp(2)];
    let behind = &[Supply(2), Wait, Cut(2, 0), Lag(2), Advance, Supply(1), Wait, Drain(1)];
    let never_told = &[Supply(2), Wait, Lag(2), Wait, Advance, Supply(1), Cut(0, 0), Drain(1)];
    check(&[Chain::Told, Chain::OnlySlots], &[behind, never_told], &actions, 3);
}

#[test]
fn false_slots_and_replays() {
    let actions = [
        Wait,
        Leap,
        Advance,
        FalseSlot(1),
        Lag(1),
        CatchUp(1),
        Restart(1),
        Wipe(1),
        Supply(1),
        Cut(1, 0),
        Delay(1),
    ];
    check(ALL_CHAINS, &[HELD], &actions, 3);
}

#[test]
fn answers_around_the_end_of_a_term() {
    let actions = [
        Tick,
        Leap,
        Advance,
        Get(2, Block::Published),
        Get(1, Block::Supplied),
        Restart(2),
        Cut(2, 0),
        Crash(0),
        Crash(1),
        Lag(2),
    ];
    let missed = &[Supply(1), Crash(2), Publish(&[0, 1, 3]), Advance, Start(2)];
    check(ALL_CHAINS, &[missed], &actions, 3);
}
