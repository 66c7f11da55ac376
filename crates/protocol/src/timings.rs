//! Asks the linked validators how long a block took there, and what bounded it, for `swell explain --network`.
//!
//! Nothing is sent unless a client asks, and nobody is dialled. Only validators ask and answer, since the answers
//! show strangers which validators are weak. An answer is its sender's own word, and no decision depends on it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swell_codec::Root;
use swell_types::seam::Links;
use swell_types::wire::timings::{Timed, Timings as Message};
use swell_types::{FollowerId, Membership, PeerId, PublicKey, Slot, Time};

use crate::explain::{Bound, Explanation, Origin, Step};
use crate::{QueryId, QueryLimit, Reply};

/// How long peers have to answer. It allows for a long round trip, and for one lost packet.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// So many polls may be open. They all ask at one tick, and stay far below the requests that a link allows.
const MAX_POLLS: usize = 2;

/// A bound's number on the wire is its place here, so add new ones at the end.
const BOUNDS: [Bound; 15] = {
    use Bound::*;
    [
        Unknown,
        Downlink,
        Upstream,
        Providers,
        Stall,
        OtherBlocks,
        Path,
        Cpu,
        Holders,
        Upstreams,
        Disk,
        Uplink,
        Entries,
        Allowance,
        Receipts,
    ]
};

/// A block's time at this node and at the validators to which it is linked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NetworkTimings {
    /// The block's root.
    pub root: Root,
    /// The slot that was named, if any.
    pub slot: Option<Slot>,
    /// How many other validators the current set has. Those without a link are not asked.
    pub other_validators: usize,
    /// This node's own time.
    pub own: NodeTiming,
    /// The peers that were asked: first those that lack the block or gave no answer, and then the slowest first.
    pub peers: Vec<NodeTiming>,
}

/// A block's time at one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeTiming {
    /// The node.
    pub key: PublicKey,
    /// How far the block has come there.
    pub outcome: Outcome,
    /// From that node's first sight of the header until it was done, or until now if it is waiting.
    pub ms: Option<u32>,
    /// What bounded that time.
    pub bound: Bound,
}

/// How far a block has come at one node. The worst is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The node did not answer in time.
    NoAnswer,
    /// It knows of no such block.
    Unheard,
    /// It is still waiting for the block, or at the proposer for the certificate.
    Waiting,
    /// It has the verdict, or at the proposer the certificate.
    Done,
    /// It knows of the block, and has no record of its time.
    Untimed,
}

impl NodeTiming {
    fn new(key: PublicKey, is_known: bool, timed: Option<Timed>) -> Self {
        let outcome = match timed {
            Some(Timed { is_done: true, .. }) => Outcome::Done,
            Some(_) => Outcome::Waiting,
            None if is_known => Outcome::Untimed,
            None => Outcome::Unheard,
        };
        let bound = timed.and_then(|it| BOUNDS.get(usize::from(it.bound)).copied());
        Self { key, outcome, ms: timed.map(|it| it.ms), bound: bound.unwrap_or(Bound::Unknown) }
    }
}

fn timed(it: &Explanation) -> Option<Timed> {
    let is_done = match it.origin {
        Origin::Unasked | Origin::Unknown => return None,
        Origin::Own => it.steps.iter().any(|step| step.step == Step::Certified),
        _ => matches!(it.block.state, crate::BlockState::Available | crate::BlockState::Invalid),
    };
    let ms = it.phases.iter().map(|phase| phase.ms).sum::<f64>().round() as u32;
    let bound = BOUNDS.iter().position(|&bound| bound == it.bound).unwrap_or(0) as u8;
    Some(Timed { is_done, ms, bound })
}

/// What the swarm must do.
pub(crate) enum Order {
    Send(PeerId, Message),
    Reply(QueryId, Reply),
}

/// One client's question.
struct Poll {
    timings: NetworkTimings,
    /// The peers that have yet to answer, and the end of their time. It is absent until the next tick names the links.
    awaited: Option<(BTreeMap<PeerId, PublicKey>, Time)>,
}

/// The open polls of one node.
#[derive(Default)]
pub(crate) struct Polls {
    open: BTreeMap<QueryId, Poll>,
    orders: VecDeque<Order>,
}

impl Polls {
    /// Begins a poll, given what this node itself knows of the block. A follower asks nobody.
    pub fn begin(
        &mut self,
        id: QueryId,
        (root, slot): (Root, Option<Slot>),
        own: Option<Explanation>,
        members: &Membership,
        is_follower: bool,
    ) {
        let own = NodeTiming::new(members.key(), own.is_some(), own.as_ref().and_then(timed));
        let other_validators = members.count_others(members.current_epoch());
        let timings = NetworkTimings { root, slot, other_validators, own, peers: Vec::new() };
        if is_follower {
            self.orders.push_back(Order::Reply(id, Reply::Timings(Box::new(timings))));
        } else if self.open.len() >= MAX_POLLS {
            self.orders.push_back(Order::Reply(id, Reply::Busy(QueryLimit::Pending)));
        } else {
            self.open.insert(id, Poll { timings, awaited: None });
        }
    }

    pub fn cancel(&mut self, id: QueryId) {
        self.open.remove(&id);
    }

    pub fn on_tick(&mut self, now: Time, members: &Membership, links: &Links) {
        for Poll { timings, awaited } in self.open.values_mut().filter(|it| it.awaited.is_none()) {
            let validators = links.all.iter().filter(|it| FollowerId::of(it.peer).is_none());
            let peers = BTreeMap::from_iter(
                validators.filter_map(|it| Some((it.peer, members.key_of(it.peer)?))),
            );
            let ask = Message::Ask { root: timings.root, slot: timings.slot };
            self.orders.extend(peers.keys().map(|&peer| Order::Send(peer, ask.clone())));
            *awaited = Some((peers, now + PATIENCE));
        }
        self.end_polls(now);
    }

    /// Answers a validator's `Ask`, given what this node knows of the block.
    pub fn answer(
        &mut self,
        peer: PeerId,
        (root, slot): (Root, Option<Slot>),
        own: Option<Explanation>,
    ) {
        let (is_known, timed) = (own.is_some(), own.as_ref().and_then(timed));
        self.orders.push_back(Order::Send(peer, Message::Answer { root, slot, is_known, timed }));
    }

    /// Takes a peer's first answer to each poll of that block, and ignores any other.
    pub fn on_answer(
        &mut self,
        now: Time,
        peer: PeerId,
        block: (Root, Option<Slot>),
        is_known: bool,
        timed: Option<Timed>,
    ) {
        for poll in self.open.values_mut().filter(|it| (it.timings.root, it.timings.slot) == block)
        {
            if let Some(key) = poll.awaited.as_mut().and_then(|(peers, _)| peers.remove(&peer)) {
                poll.timings.peers.push(NodeTiming::new(key, is_known, timed));
            }
        }
        self.end_polls(now);
    }

    pub fn poll_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    fn end_polls(&mut self, now: Time) {
        let is_over = |_: &QueryId, poll: &mut Poll| {
            poll.awaited.as_ref().is_some_and(|(peers, end)| peers.is_empty() || now >= *end)
        };
        for (id, Poll { mut timings, awaited }) in self.open.extract_if(.., is_over) {
            let silent = awaited.into_iter().flat_map(|(peers, _)| peers.into_values());
            timings.peers.extend(silent.map(|key| NodeTiming {
                outcome: Outcome::NoAnswer,
                ..NodeTiming::new(key, false, None)
            }));
            timings.peers.sort_by_key(|it| (it.outcome, std::cmp::Reverse(it.ms)));
            self.orders.push_back(Order::Reply(id, Reply::Timings(Box::new(timings))));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use swell_types::fixture::{ME, SLOT, START, config, epoch, ms, validators};
    use swell_types::seam::Link;
    use swell_types::wire::Field;

    use super::*;

    /// Peers, linked or not, answer with edited bytes while clients begin and cancel polls.
    #[test]
    fn whatever_peers_answer_each_poll_ends_once_and_names_each_linked_peer_once() {
        let members = Membership::new(START, &config(ME), epoch(validators(0..8)), SLOT);
        let link = |peer| Link { peer, is_live: true, is_contact: true, rtt: None, backlog: 0 };
        let links = Links { all: (1..6).map(PeerId).map(link).collect(), ..Links::default() };
        let (mut random, mut polls) = (blake3::Hasher::new().finalize_xof(), Polls::default());
        let (root, mut now) = (Root::from_bytes([7; 32]), START);
        let (mut open, mut answered) = (BTreeSet::new(), 0);
        for step in 0..50_000 {
            let mut draws = [0; 5];
            random.fill(&mut draws);
            let slot = draws[1].is_multiple_of(2).then_some(SLOT);
            match draws[0] % 16 {
                _ if step == 49_999 => polls.on_tick(now + PATIENCE, &members, &links),
                0 if step < 49_000 => {
                    open.insert(QueryId(step));
                    polls.begin(QueryId(step), (root, slot), None, &members, false);
                }
                1 if draws[2] < 32 => open.pop_first().into_iter().for_each(|id| polls.cancel(id)),
                2 | 3 => {
                    now += ms(250);
                    polls.on_tick(now, &members, &links);
                }
                _ => {
                    let timed = Some(Timed { is_done: true, ms: u32::MAX, bound: draws[4] });
                    let mut bytes = Message::Answer { root, slot, is_known: true, timed }.encoded();
                    bytes
                        .get_mut(usize::from(draws[3]) % 96)
                        .into_iter()
                        .for_each(|it| *it = draws[4]);
                    if let Ok(Message::Answer { root, slot, is_known, timed }) =
                        Message::decoded(&bytes)
                    {
                        polls.on_answer(
                            now,
                            PeerId(u32::from(draws[2] % 10)),
                            (root, slot),
                            is_known,
                            timed,
                        );
                    }
                }
            }
            while let Some(order) = polls.poll_order() {
                let Order::Reply(id, reply) = order else { continue };
                assert!(open.remove(&id));
                if let Reply::Timings(timings) = reply {
                    let keys = BTreeSet::from_iter(timings.peers.iter().map(|it| it.key));
                    assert_eq!((keys.len(), timings.peers.len()), (5, 5));
                    answered += timings.peers.iter().filter(|it| it.ms.is_some()).count();
                }
            }
            assert!(polls.open.len() <= MAX_POLLS);
        }
        assert!(open.is_empty() && answered > 100, "{answered}");
    }
}
