//! The lab calls every node by its index in the plan. An engine has other names for some: a
//! follower's sources are numbered from zero, and a node's followers and guests by their places.
//!
//! Liars, probes and the simulator's network use the lab's names, and this translates around them. Two followers may each
//! be the other's source, and then have two connections. The one that the lower index dials has [`SECOND`] in its name.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use swell_node::Places;
use swell_protocol::wire::{Packet, Run};
use swell_protocol::{Engine, Event, FollowerId, Input, Output, PeerId, Swarm, Time, live};

use crate::chain::{Chain, Keys};
use crate::plan::Plan;

/// No index and no engine's name has this bit.
pub(crate) const SECOND: u32 = 1 << 24;

/// The node at the other end of a connection with this name of the lab's.
pub(crate) fn node_of(peer: PeerId) -> usize {
    (peer.0 & !SECOND) as usize
}

/// Lets an engine be driven with the lab's names.
pub fn to_lab(engine: Box<dyn Engine>, world: (&Plan, &Chain), node: usize) -> Box<dyn Engine> {
    rename(engine, world, node, Outside::Lab)
}

/// Like [`to_lab`], and also decides which followers may connect, as a real node's transport does.
pub(crate) fn to_simulator(
    engine: Box<dyn Engine>,
    world @ (plan, _): (&Plan, &Chain),
    node: usize,
) -> Box<dyn Engine> {
    let places = Places::new(
        &Chain::keys(plan, plan.listed_at(node)),
        plan.open_places_at(node),
        plan.is_public(),
    );
    let (taken, refused) = Default::default();
    rename(engine, world, node, Outside::Simulator(Door { places, taken, refused }))
}

/// The reverse of [`to_lab`]: lets a real node drive an engine that takes the lab's names.
pub fn from_lab(engine: Box<dyn Engine>, world: (&Plan, &Chain), node: usize) -> Box<dyn Engine> {
    rename(engine, world, node, Outside::Node)
}

/// What drives the renamed engine.
enum Outside {
    Lab,
    Simulator(Door),
    Node,
}

struct Door {
    places: Places,
    taken: BTreeSet<PeerId>,
    /// The connections that are yet to be closed.
    refused: Vec<PeerId>,
}

fn rename(
    inner: Box<dyn Engine>,
    (plan, chain): (&Plan, &Chain),
    me: usize,
    outside: Outside,
) -> Box<dyn Engine> {
    if plan.followers().is_empty() {
        return inner;
    }
    let (keys, first_follower) = (chain.all_keys(plan), plan.validator_count());
    let (inwards, outwards) = Default::default();
    let mut renamed = Renamed { inner, outside, me, first_follower, keys, inwards, outwards };
    for (&upstream, own) in plan.validators[me].upstreams.iter().zip((0..).map(PeerId)) {
        renamed.pair(own, Some(upstream));
    }
    Box::new(renamed)
}

struct Renamed {
    inner: Box<dyn Engine>,
    outside: Outside,
    me: usize,
    first_follower: usize,
    keys: Arc<Keys>,
    inwards: FxHashMap<PeerId, PeerId>,
    outwards: FxHashMap<PeerId, PeerId>,
}

impl Renamed {
    /// The lab's name of the connection to a node, which that node or this one has dialled.
    fn lab_name(&self, node: usize, is_inbound: bool) -> PeerId {
        let is_second = self.me.min(node) >= self.first_follower && (node < self.me) == is_inbound;
        PeerId(node as u32 | if is_second { SECOND } else { 0 })
    }

    /// The engine's `own` name now stands for this node, or for none.
    fn pair(&mut self, own: PeerId, node: Option<usize>) {
        let lab = node.map(|node| self.lab_name(node, FollowerId::of(own).is_some()));
        let (labs, owns) = match self.outside {
            Outside::Node => (&mut self.inwards, &mut self.outwards),
            Outside::Lab | Outside::Simulator(_) => (&mut self.outwards, &mut self.inwards),
        };
        labs.remove(&own).and_then(|earlier| owns.remove(&earlier));
        if let Some(lab) = lab {
            owns.insert(lab, own).and_then(|earlier| labs.remove(&earlier));
            labs.insert(own, lab);
        }
    }

    /// Validators call each other by the same names as the lab does.
    fn translate(&self, names: &FxHashMap<PeerId, PeerId>, peer: PeerId) -> Option<PeerId> {
        let is_shared = self.me.max(peer.index()) < self.first_follower;
        if is_shared { Some(peer) } else { names.get(&peer).copied() }
    }

    /// A simulated connection is up. If a follower has dialled it, that gets a place or is turned away.
    fn admit(&mut self, now: Time, peer: PeerId) -> bool {
        let node = node_of(peer);
        let is_inbound = node >= self.first_follower && peer == self.lab_name(node, true);
        let (Outside::Simulator(door), true) = (&mut self.outside, is_inbound) else { return true };
        let key = self.keys.by_index.get(node).copied();
        let is_taken = |own| door.taken.contains(&own);
        let address = SocketAddr::from((Ipv4Addr::from_bits(10 << 24 | node as u32), 7400));
        let own = key.and_then(|key| door.places.take(key, is_taken));
        let Some((own, newcomer)) =
            own.zip(own.and_then(|it| door.places.newcomer(it, address, is_taken)))
        else {
            door.refused.push(peer);
            self.inwards.remove(&peer).and_then(|own| self.outwards.remove(&own));
            return false;
        };
        door.taken.insert(own);
        self.handle(now, live::Input::Newcomer(own, newcomer).into());
        true
    }

    fn on_closed(&mut self, own: PeerId) {
        if let Outside::Simulator(door) = &mut self.outside {
            door.taken.remove(&own);
        }
    }
}

impl Engine for Renamed {
    fn handle(&mut self, now: Time, mut input: Input) {
        match input {
            Input::Live(live::Input::Connected { peer, .. }) if !self.admit(now, peer) => return,
            Input::Live(live::Input::Newcomer(own, newcomer)) => {
                self.pair(own, self.keys.indexes.get(&newcomer.key).copied())
            }
            _ => {}
        }
        if let Input::Live(
            live::Input::Connected { peer, .. }
            | live::Input::Disconnected(peer)
            | live::Input::Packet(peer, _)
            | live::Input::Malformed(peer)
            | live::Input::Overhead { peer: Some(peer), .. },
        ) = &mut input
        {
            let Some(inner) = self.translate(&self.inwards, *peer) else { return };
            *peer = inner;
        }
        if let Input::Live(live::Input::Disconnected(own)) = input {
            self.on_closed(own);
        }
        self.inner.handle(now, input);
    }

    fn handle_run(&mut self, now: Time, peer: PeerId, run: Run) {
        if let Some(peer) = self.translate(&self.inwards, peer) {
            self.inner.handle_run(now, peer, run);
        }
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        loop {
            let (peer, packet) = self.inner.poll_transmit(now)?;
            if let Some(peer) = self.translate(&self.outwards, peer) {
                return Some((peer, packet));
            }
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        if let Outside::Simulator(door) = &mut self.outside
            && let Some(peer) = door.refused.pop()
        {
            return Some(Output::Live(live::Output::Close(peer)));
        }
        let mut output = self.inner.poll_output()?;
        match (&output, &mut self.outside) {
            (&Output::Live(live::Output::Close(own)), _) => self.on_closed(own),
            (&Output::Live(live::Output::Assign(own, node)), _)
                if FollowerId::of(own).is_none() =>
            {
                self.pair(own, node.and_then(|(key, _)| self.keys.indexes.get(&key).copied()))
            }
            (&Output::Live(live::Output::Assign(own, node)), Outside::Simulator(door)) => {
                door.places.assign_guest(own, node.map(|(key, _)| key))
            }
            _ => {}
        }
        if let Output::Live(live::Output::Dial(peer) | live::Output::Close(peer))
        | Output::Event(Event::Banned(peer, _)) = &mut output
        {
            let Some(outer) = self.translate(&self.outwards, *peer) else {
                return self.poll_output();
            };
            *peer = outer;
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
