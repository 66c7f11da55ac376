//! The lab calls every node by its index in the plan. An engine has other names for some: a
//! follower's upstreams are numbered from zero, and a node's followers and guests by their seats.
//!
//! Liars, probes and the simulator's network use the lab's names, and this translates around them.

use std::collections::BTreeMap;

use swell_protocol::wire::{Packet, Run};
use swell_protocol::{
    Engine, Event, FollowerId, Input, Output, PeerId, PublicKey, Swarm, Time, live,
};

use crate::chain::Chain;
use crate::plan::Plan;

/// Lets an engine be driven with the lab's names.
pub fn to_lab(engine: Box<dyn Engine>, plan: &Plan, node: usize) -> Box<dyn Engine> {
    rename(engine, plan, node, |lab, own| (lab, own))
}

/// The reverse: lets a real node drive an engine that takes the lab's names.
pub fn from_lab(engine: Box<dyn Engine>, plan: &Plan, node: usize) -> Box<dyn Engine> {
    rename(engine, plan, node, |lab, own| (own, lab))
}

/// The lab's name and the engine's, wherever they differ.
fn pairs(plan: &Plan, node: usize) -> Vec<(PeerId, PeerId)> {
    let upstreams = plan.validators[node].upstreams.iter().copied().zip((0..).map(PeerId));
    let followers = plan.followers_of(node).zip((0..).map(|seat| FollowerId(seat).connection()));
    upstreams.chain(followers).map(|(index, own)| (PeerId(index as u32), own)).collect()
}

/// Orders the lab's name and the engine's own as the outer and the inner one.
type Orient = fn(PeerId, PeerId) -> (PeerId, PeerId);

fn rename(inner: Box<dyn Engine>, plan: &Plan, node: usize, orient: Orient) -> Box<dyn Engine> {
    if plan.followers().is_empty() {
        return inner;
    }
    let is_closed = plan.is_follower(node);
    // A follower's deputy is a validator, and a validator's guests are followers.
    let others = if is_closed { 0..plan.followers().start } else { plan.followers() };
    let names = others.clone().map(|index| PeerId(index as u32));
    let by_key = Chain::keys(plan, others).into_iter().zip(names).collect();
    let (planned, (assigned, inwards, outwards)) = (pairs(plan, node), Default::default());
    let mut renamed =
        Renamed { inner, orient, planned, assigned, by_key, inwards, outwards, is_closed };
    renamed.index();
    Box::new(renamed)
}

struct Renamed {
    inner: Box<dyn Engine>,
    orient: Orient,
    planned: Vec<(PeerId, PeerId)>,
    /// The lab's name of each guest or deputy, by the engine's.
    assigned: BTreeMap<PeerId, PeerId>,
    by_key: BTreeMap<PublicKey, PeerId>,
    inwards: BTreeMap<PeerId, PeerId>,
    outwards: BTreeMap<PeerId, PeerId>,
    /// Whether it hears nobody else, as a follower's transport lets no validator in.
    is_closed: bool,
}

impl Renamed {
    /// As at a real node, a follower that has a seat of its own is not taken for a guest.
    fn index(&mut self) {
        let is_free = |lab: &PeerId| self.planned.iter().all(|(other, _)| other != lab);
        let assigned =
            self.assigned.iter().filter(|(_, lab)| is_free(lab)).map(|(&own, &lab)| (lab, own));
        let pairs =
            assigned.chain(self.planned.iter().copied()).map(|(lab, own)| (self.orient)(lab, own));
        self.inwards = pairs.collect();
        self.outwards = self.inwards.iter().map(|(&outer, &inner)| (inner, outer)).collect();
    }

    /// `None` for a peer that the engine does not hear.
    fn inner_of(&self, peer: PeerId) -> Option<PeerId> {
        self.inwards.get(&peer).copied().or((!self.is_closed).then_some(peer))
    }

    fn outer(&self, peer: PeerId) -> PeerId {
        self.outwards.get(&peer).copied().unwrap_or(peer)
    }
}

impl Engine for Renamed {
    fn handle(&mut self, now: Time, mut input: Input) {
        if let Input::Live(
            live::Input::Connected { peer, .. }
            | live::Input::Disconnected(peer)
            | live::Input::Packet(peer, _)
            | live::Input::Malformed(peer)
            | live::Input::Overhead { peer: Some(peer), .. },
        ) = &mut input
        {
            let Some(inner) = self.inner_of(*peer) else { return };
            *peer = inner;
        }
        self.inner.handle(now, input);
    }

    fn handle_run(&mut self, now: Time, peer: PeerId, run: Run) {
        if let Some(peer) = self.inner_of(peer) {
            self.inner.handle_run(now, peer, run);
        }
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.inner.poll_transmit(now).map(|(peer, packet)| (self.outer(peer), packet))
    }

    fn poll_output(&mut self) -> Option<Output> {
        let mut output = self.inner.poll_output()?;
        if let Output::Live(live::Output::Dial(peer) | live::Output::Close(peer))
        | Output::Event(Event::Banned(peer, _)) = &mut output
        {
            *peer = self.outer(*peer);
        }
        if let Output::Live(live::Output::Assign(own, key)) = output {
            self.assigned.remove(&own);
            self.assigned.extend(key.and_then(|key| Some((own, *self.by_key.get(&key)?))));
            self.index();
        }
        Some(output)
    }

    fn on_flushed(&mut self) {
        self.inner.on_flushed();
    }

    fn deadline(&self) -> Time {
        self.inner.deadline()
    }

    fn swarm(&self) -> &Swarm {
        self.inner.swarm()
    }
}
