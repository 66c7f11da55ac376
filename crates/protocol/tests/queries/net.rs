//! A few swarms in virtual time, with perfect links and disks. Validator 1 has every slot but each hundredth.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Pieces, Root};
use swell_protocol::custody::{DiskJob, DiskNews};
use swell_protocol::fixture::{config, epoch, ms, validators};
use swell_protocol::signing::GrantNews;
use swell_protocol::*;

pub const FIRST_SLOT: Slot = 10;
/// A packet's time on a link.
pub const HOP: Duration = ms(5);
const PROPOSER: usize = 1;

pub struct Net {
    pub swarms: Vec<Swarm>,
    pub now: Time,
    /// No packet passes while this is true.
    pub is_cut: bool,
    /// The reply to each query, and when it came.
    pub replies: BTreeMap<QueryId, (Time, Reply)>,
    in_flight: VecDeque<(Time, usize, live::Input)>,
    last_id: u64,
}

pub fn block(seed: u8) -> Arc<Encoded> {
    Arc::new(swell_codec::encode(vec![seed; 5000].into()).unwrap())
}

/// One of so many validators, on an empty disk.
pub fn start(now: Time, number: u32, count: u32, slot: Slot) -> Swarm {
    let config = Config { slots_follow_clock: false, ..config(PeerId(number)) };
    let mut swarm = Swarm::new(config, Tuning::default(), epoch(validators(0..count)), slot, now);
    swarm.handle(now, Input::Witnessed { spans: Vec::new(), is_unread: false });
    swarm.handle(now, Input::Grants(GrantNews::Read(None)));
    swarm.handle(now, DiskNews::Unread(false).into());
    swarm.handle(now, Input::Slot(slot));
    swarm
}

impl Net {
    /// Validators that have started, and are not linked.
    pub fn unlinked(count: u32) -> Self {
        let now = Time::ZERO;
        let (replies, in_flight) = Default::default();
        Self {
            swarms: (0..count).map(|number| start(now, number, count, FIRST_SLOT)).collect(),
            now,
            is_cut: false,
            replies,
            in_flight,
            last_id: 0,
        }
    }

    pub fn ready(count: u32) -> Self {
        let mut net = Self::unlinked(count);
        net.link();
        net.run(ms(5000));
        net.swarms.iter().for_each(|swarm| assert_eq!(swarm.readiness(net.now), Ok(())));
        net
    }

    pub fn link(&mut self) {
        let (count, version) = (self.swarms.len(), *wire::VERSIONS.end());
        for (node, peer) in
            (0..count).flat_map(|a| (0..count).map(move |b| (a, b))).filter(|(a, b)| a != b)
        {
            self.tell(
                node,
                live::Input::Connected { peer: PeerId(peer as u32), packet_bytes: 1400, version },
            );
        }
    }

    pub fn advance(&mut self, slot: Slot) {
        (0..self.swarms.len()).for_each(|node| self.tell(node, Input::Slot(slot)));
    }

    pub fn publish(&mut self, slot: Slot, seed: u8) -> Root {
        self.tell(PROPOSER, live::Input::Publish(slot, block(seed)));
        block(seed).commitment().root()
    }

    /// Has the proposer write three bytes to a stream.
    pub fn write(&mut self, slot: Slot, cut: live::Cut) {
        self.tell(PROPOSER, live::Input::Written { slot, bytes: 3, cut });
    }

    /// Puts a query to validator 0.
    pub fn ask(&mut self, query: Query, timeout: Duration) -> QueryId {
        self.last_id += 1;
        let id = QueryId(self.last_id);
        self.tell(0, Input::Query { id, query, deadline: self.now + timeout });
        id
    }

    /// The reply to a query, and how long it took.
    pub fn answer(&mut self, query: Query, timeout: Duration) -> (Reply, Duration) {
        let (id, began) = (self.ask(query, timeout), self.now);
        while !self.replies.contains_key(&id) {
            assert!(self.now <= began + timeout + BlockQuery::GRACE, "{query:?} gets no reply");
            self.run(ms(1));
        }
        let (at, reply) = self.replies[&id].clone();
        (reply, at - began)
    }

    /// Each swarm is polled only at its deadline, or after an input.
    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now += ms(1);
            let mut woken = Vec::from_iter(self.swarms.iter().map(|it| it.deadline() <= self.now));
            while let Some((_, node, input)) = self.in_flight.pop_front_if(|it| it.0 <= self.now) {
                self.tell(node, input);
                woken[node] = true;
            }
            for node in (0..woken.len()).filter(|&node| woken[node]) {
                while let Some((peer, packet)) = self.swarms[node].poll_transmit(self.now) {
                    let arrival = (
                        self.now + HOP,
                        peer.index(),
                        live::Input::Packet(PeerId(node as u32), packet),
                    );
                    self.in_flight.extend((!self.is_cut).then_some(arrival));
                }
                self.obey(node);
            }
        }
        self.swarms.iter().for_each(Swarm::check_invariants);
    }

    pub fn tell(&mut self, node: usize, input: impl Into<Input>) {
        self.swarms[node].handle(self.now, input.into());
        self.obey(node);
    }

    fn obey(&mut self, node: usize) {
        while let Some(output) = self.swarms[node].poll_output() {
            let input = match output {
                Output::Reply { id, reply } => {
                    assert!(self.replies.insert(id, (self.now, reply)).is_none(), "a second reply");
                    continue;
                }
                Output::Disk(DiskJob::Save(save)) => DiskNews::Saved(save.id, Ok(())).into(),
                Output::Disk(DiskJob::Load(root, indexes)) => {
                    let block =
                        (0..=u8::MAX).map(block).find(|it| it.commitment().root() == root).unwrap();
                    let chunks = indexes.iter().map(|index| block.chunk(index)).collect();
                    DiskNews::Loaded(root, Ok(Pieces { chunks, ..Pieces::default() })).into()
                }
                Output::Disk(DiskJob::Look) => DiskNews::Looked.into(),
                Output::Grants(_) => Input::Grants(GrantNews::Saved),
                Output::Live(live::Output::Dial(peer)) => live::Input::Disconnected(peer).into(),
                Output::Live(live::Output::Cut(slot, place)) => {
                    let blob = swell_codec::encode(vec![0; place.bytes as usize].into()).unwrap();
                    live::Input::Slice(slot, place, blob.into()).into()
                }
                Output::Live(live::Output::Rebuild(id, commitment, pieces)) => {
                    live::Input::Rebuilt(id, swell_codec::rebuild(&commitment, pieces).unwrap())
                        .into()
                }
                _ => continue,
            };
            self.swarms[node].handle(self.now, input);
        }
    }
}
