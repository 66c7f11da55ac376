//! The lab calls every node by its index in the plan. An engine has other names for some: a
//! follower's upstreams are numbered from zero, and a node's followers by their seats.
//!
//! Liars, probes and the simulator's network use the lab's names, and this translates around them.

use std::collections::BTreeMap;

use swell_protocol::wire::Packet;
use swell_protocol::{Engine, Event, FollowerId, Input, Output, PeerId, Swarm, Time, live};

use crate::plan::Plan;

/// Lets an engine be driven with the lab's names.
pub fn to_lab(engine: Box<dyn Engine>, plan: &Plan, node: usize) -> Box<dyn Engine> {
    rename(engine, pairs(plan, node), plan.is_follower(node))
}

/// The reverse: lets a real node drive an engine that takes the lab's names.
pub fn from_lab(engine: Box<dyn Engine>, plan: &Plan, node: usize) -> Box<dyn Engine> {
    let pairs = pairs(plan, node).into_iter().map(|(lab, own)| (own, lab));
    rename(engine, pairs.collect(), plan.is_follower(node))
}

/// The lab's name and the engine's, wherever they differ.
fn pairs(plan: &Plan, node: usize) -> Vec<(PeerId, PeerId)> {
    let upstreams = plan.validators[node].upstreams.iter().copied().zip((0..).map(PeerId));
    let followers = plan.followers_of(node).zip((0..).map(|seat| FollowerId(seat).connection()));
    upstreams.chain(followers).map(|(index, own)| (PeerId(index as u32), own)).collect()
}

fn rename(
    inner: Box<dyn Engine>,
    pairs: Vec<(PeerId, PeerId)>,
    is_closed: bool,
) -> Box<dyn Engine> {
    if pairs.is_empty() {
        return inner;
    }
    let outwards = pairs.iter().map(|&(outer, inner)| (inner, outer)).collect();
    Box::new(Renamed { inner, inwards: pairs.into_iter().collect(), outwards, is_closed })
}

struct Renamed {
    inner: Box<dyn Engine>,
    inwards: BTreeMap<PeerId, PeerId>,
    outwards: BTreeMap<PeerId, PeerId>,
    /// Whether it hears nobody else, as a follower's transport lets no validator in.
    is_closed: bool,
}

impl Renamed {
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
            match self.inwards.get(peer) {
                Some(inner) => *peer = *inner,
                None if self.is_closed => return,
                None => {}
            }
        }
        self.inner.handle(now, input);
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
        Some(output)
    }

    fn deadline(&self) -> Time {
        self.inner.deadline()
    }

    fn swarm(&self) -> &Swarm {
        self.inner.swarm()
    }
}
