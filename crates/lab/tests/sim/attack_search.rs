//! The search for attacks finds a planted weakness, with no hint of what it is.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_lab::check::check;
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_lab::search::attack::{Arena, Outcome, Search};
use swell_lab::sim::Simulation;
use swell_lab::summary::Summary;
use swell_protocol::wire::{Message, Packet};
use swell_protocol::{Engine, Input, Output, PeerId, Swarm, Time, live};

/// The first version's weakness: any peer could subscribe, report a queue that was not there, and
/// make the node slow down for everybody.
struct BelievesAnySubscriber {
    inner: Box<dyn Engine>,
    subscribers: BTreeSet<PeerId>,
    slow_until: Time,
}

impl Engine for BelievesAnySubscriber {
    fn handle(&mut self, now: Time, mut input: Input) {
        if let Input::Live(live::Input::Packet(peer, packet)) = &mut input {
            if packet.messages.iter().any(|(_, said)| matches!(said, Message::Subscribe { .. })) {
                self.subscribers.insert(*peer);
            }
            if let Some(ack) = &mut packet.ack {
                if ack.queue_ms >= 250 && self.subscribers.contains(peer) {
                    self.slow_until = now + Duration::from_secs(6);
                }
                if now < self.slow_until {
                    ack.grant_kb_per_s = 0;
                }
            }
        }
        self.inner.handle(now, input);
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.inner.poll_transmit(now)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.inner.poll_output()
    }

    fn deadline(&self) -> Time {
        self.inner.deadline()
    }

    fn swarm(&self) -> &Swarm {
        self.inner.swarm()
    }
}

fn simulate(scenario: &Scenario, is_planted: bool) -> Outcome {
    let Ok(plan) = Plan::resolve(scenario, Overrides::default()) else { return Outcome::default() };
    let simulation = Simulation::new(plan).exact(false).wrapping(move |_, inner| {
        let (subscribers, slow_until) = (BTreeSet::new(), Time::ZERO);
        if is_planted {
            Box::new(BelievesAnySubscriber { inner, subscribers, slow_until })
        } else {
            inner
        }
    });
    let history = simulation.run();
    Outcome::of(&serde_json::to_value(Summary::of(&history, &check(&history))).unwrap())
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn the_search_finds_that_a_false_report_of_a_queue_slows_a_node_that_believes_it() {
    let network = "validators = { count = 20, classes = [{ mbps = [2, 6] }] }
                   warm_up_s = 12
                   network.regions = 'world'
                   blocks.size_mb = 0.2";
    let arena = Arena::new(&Scenario::parse(network).unwrap(), 1, 0.1, 0.1).unwrap();
    let search = Search::new(arena.clone(), 0);
    let planted = |scenario: &Scenario| simulate(scenario, true);
    let is_found = |_| {
        (0..25).for_each(|_| _ = search.step(planted));
        let leader = search.leaders(1).remove(0);
        for seed in search.untried(&leader, 3) {
            search.try_out(leader.clone(), seed, planted);
        }
        let find = search.find(&leader);
        // The harm is the weakness's doing only if the same attack fails without it.
        let sound = |seed| simulate(&arena.scenario(&leader, seed), false).worst_s();
        find.runs
            .iter()
            .all(|(seed, run)| run.worst_s() > 2.0 && run.worst_s() > 2.0 * sound(*seed))
            && leader.names().contains("lie:queue-ms")
    };
    assert!((0..24).any(is_found), "{:?}", search.leaders(1));
}
