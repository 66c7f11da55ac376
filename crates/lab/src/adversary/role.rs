//! Who an attacker is, what it knows from the plan, and which of its tactics are in force.
//!
//! Nothing here depends on the wire. Attackers share no memory: what they know in common follows
//! from the plan, or crosses their own links. So a simulation does not depend on its threads, and a
//! real process can play the same part.

use std::time::Duration;

use rand::Rng;
use swell_protocol::{BlockId, Epoch, PeerId, PublicKey, SecretKey, Slot, Time};

use crate::chain::Chain;
use crate::naming::node_of;
use crate::plan::{Behaviour, Block, Plan};
use crate::scenario::{Field, Tactic, Topic, Victims};

/// A liar's own aliases start here, far beyond those that its swarm will reach.
pub(super) const FIRST_OWN_ALIAS: u16 = 0x8000;
/// How often a behaviour acts if it has no period of its own.
const PERIOD: Duration = Duration::from_millis(250);

pub(super) struct Role {
    pub me: PeerId,
    pub key: SecretKey,
    pub chain: Chain,
    /// Every block of the plan.
    pub blocks: Vec<Block>,
    pub uplink_bytes_per_s: f64,
    /// The attackers that have just the same strategy, in order. They divide work among themselves.
    pub team: Vec<PeerId>,
    /// For each validator, whether it colludes with this one.
    fellows: Vec<bool>,
    honest: Vec<bool>,
    key_seeds: Vec<[u8; 32]>,
    orders: Vec<Order>,
    /// The positions of the orders that add traffic in this round.
    due: Vec<usize>,
    first_slot: Slot,
    slot_s: f64,
    /// The current slot, and when it began.
    slot: Option<(Slot, Time)>,
    advanced_to: Option<(Time, Slot)>,
    /// The proposers of this slot and of the next.
    proposers: Vec<PeerId>,
}

/// A tactic as it stands now.
struct Order {
    tactic: Tactic,
    /// For each validator, whether it is a victim as far as the plan can say.
    marked: Vec<bool>,
    is_on: bool,
    next_due: Time,
}

impl Role {
    /// `None` for an honest validator.
    pub fn of(plan: &Plan, index: usize, chain: &Chain) -> Option<Self> {
        let validator = &plan.validators[index];
        let is_crooked = |block: &Block| block.proposer == index && !block.conduct.is_honest();
        if validator.adversary.is_none() && !plan.blocks.iter().any(is_crooked) {
            return None;
        }
        let everyone = || 0..plan.validators.len();
        let tactics = |v: usize| plan.validators[v].adversary.as_ref().map(|a| &a.tactics[..]);
        let colludes = |v| tactics(v).is_some_and(|tactics| !tactics.is_empty());
        let is_fellow = |v| colludes(v) && plan.is_follower(v) == plan.is_follower(index);
        let fellows: Vec<_> = everyone().map(|v| colludes(index) && is_fellow(v)).collect();
        let mut orders = Vec::new();
        if let Some(adversary) = &validator.adversary {
            let dealt = Tactic { behaviour: adversary.behaviour, ..Tactic::default() };
            for tactic in std::iter::once(&dealt).chain(&adversary.tactics).flat_map(parts) {
                let mut marked = mark(&tactic, plan, &fellows);
                everyone().for_each(|v| marked[v] &= v != index && adversary.attacks(v));
                let next_due = Time::ZERO;
                orders.push(Order { tactic, marked, is_on: false, next_due });
            }
        }
        let team = everyone().filter(|&v| tactics(v) == tactics(index));
        Some(Self {
            me: PeerId(index as u32),
            key: SecretKey::from_bytes(validator.key_seed),
            chain: chain.clone(),
            blocks: plan.blocks.clone(),
            uplink_bytes_per_s: validator.link.up_bps as f64 / 8.0,
            team: team.map(|v| PeerId(v as u32)).collect(),
            fellows,
            honest: plan.honest(),
            key_seeds: plan.validators.iter().map(|it| it.key_seed).collect(),
            orders,
            due: Vec::new(),
            first_slot: plan.first_slot,
            slot_s: plan.node.slot_s,
            slot: None,
            advanced_to: None,
            proposers: Vec::new(),
        })
    }

    /// Turns tactics on and off. An engine's clock has no fixed origin, so the plan's time is taken
    /// from the slot and from how long it has lasted.
    pub fn advance(&mut self, now: Time, slot: Slot) {
        if self.advanced_to.replace((now, slot)) == Some((now, slot)) {
            return;
        }
        if self.slot.is_none_or(|(known, _)| known != slot) {
            self.slot = Some((slot, now));
            let near = [slot, slot.saturating_add(1)].map(|slot| (slot, self.chain.epoch(slot)));
            let near = near.into_iter().flat_map(|(slot, epoch)| {
                epoch.proposers(slot).into_iter().filter_map(|key| epoch.find(&key))
            });
            self.proposers = near.collect();
        }
        let into_s = self.slot.map_or(0.0, |(_, began)| (now - began).as_secs_f64());
        let t_s = (slot as f64 - self.first_slot as f64) * self.slot_s + into_s.min(self.slot_s);
        self.orders.iter_mut().for_each(|order| order.is_on = order.tactic.is_on(t_s));
    }

    /// Settles which tactics are [`due`](Self::due) in this round of added traffic.
    pub fn begin_round(&mut self, now: Time) {
        self.due.clear();
        for (position, order) in self.orders.iter_mut().enumerate() {
            let is_due = order.is_on && now >= order.next_due;
            if let Some(period) = period(order.tactic.behaviour).filter(|_| is_due) {
                order.next_due = now + period;
                self.due.push(position);
            }
        }
    }

    pub fn slot(&self) -> Slot {
        self.slot.map_or(0, |(slot, _)| slot)
    }

    pub fn epoch(&self) -> &Epoch {
        self.chain.epoch(self.slot())
    }

    pub fn proposes(&self, peer: PeerId, slot: Slot) -> bool {
        let epoch = self.chain.epoch(slot);
        epoch.validator(peer).is_some_and(|it| epoch.may_propose(slot, &it.key))
    }

    /// The validator that has signed this block, if it has the slot.
    pub fn proposer_of(&self, id: BlockId) -> Option<PeerId> {
        self.chain.epoch(id.slot).find(&id.proposer).filter(|&peer| self.proposes(peer, id.slot))
    }

    pub fn key_of(&self, peer: PeerId) -> PublicKey {
        SecretKey::from_bytes(self.key_seeds[node_of(peer)]).public()
    }

    /// The key of a validator, drawn at random.
    pub fn any_key(&self, rng: &mut impl Rng) -> PublicKey {
        let validators = self.epoch().roster().validators();
        validators[rng.random_range(0..validators.len())].key
    }

    /// Whether it has tactics, and not just one behaviour or a crooked block.
    pub fn colludes(&self) -> bool {
        self.is_fellow(self.me)
    }

    pub fn is_fellow(&self, peer: PeerId) -> bool {
        self.fellows[node_of(peer)]
    }

    pub fn is_honest(&self, peer: PeerId) -> bool {
        self.honest[node_of(peer)]
    }

    /// Its own block for this slot, if that is crooked.
    pub fn crooked(&self, slot: Slot) -> Option<&Block> {
        let mut own = self.blocks.iter().filter(|block| block.proposer == self.me.index());
        own.find(|block| block.slot == slot && !block.conduct.is_honest())
    }

    pub fn everyone(&self) -> impl Iterator<Item = PeerId> + Clone + use<> {
        (0..self.fellows.len() as u32).map(PeerId)
    }

    /// All that it is doing now, to anybody.
    pub fn in_force(&self) -> impl Iterator<Item = Behaviour> {
        self.orders.iter().filter(|order| order.is_on).map(|order| order.tactic.behaviour)
    }

    /// What it is doing to this peer now.
    pub fn towards(&self, peer: PeerId) -> impl Iterator<Item = Behaviour> {
        let orders = self.orders.iter().filter(move |order| order.is_on && self.hits(order, peer));
        orders.map(|order| order.tactic.behaviour)
    }

    /// Those of them whose period has come round.
    pub fn due(&self, peer: PeerId) -> impl Iterator<Item = Behaviour> {
        let orders = self.due_orders().filter(move |order| self.hits(order, peer));
        orders.map(|order| order.tactic.behaviour)
    }

    fn due_orders(&self) -> impl Iterator<Item = &Order> {
        self.due.iter().map(|&position| &self.orders[position])
    }

    fn orders_for(&self, behaviour: Behaviour) -> impl Iterator<Item = &Order> {
        self.orders.iter().filter(move |order| order.is_on && order.tactic.behaviour == behaviour)
    }

    pub fn does(&self, behaviour: Behaviour, peer: PeerId) -> bool {
        self.orders_for(behaviour).any(|order| self.hits(order, peer))
    }

    /// Like [`does`](Self::does), for asking about many peers.
    pub fn doing(&self, behaviour: Behaviour) -> impl Fn(PeerId) -> bool {
        let orders = Vec::from_iter(self.orders_for(behaviour));
        move |peer| orders.iter().any(|order| self.hits(order, peer))
    }

    /// Whether it is time to look for victims that it has no link to.
    pub fn is_due_to_dial(&self) -> bool {
        self.due_orders().any(|order| order.tactic.behaviour == Behaviour::Dial)
    }

    /// Whether it ever sends packets of its own. One that only edits needs no timer.
    pub fn adds_traffic(&self) -> bool {
        self.colludes() || self.orders.iter().any(|order| period(order.tactic.behaviour).is_some())
    }

    #[inline]
    fn hits(&self, order: &Order, peer: PeerId) -> bool {
        order.marked[node_of(peer)]
            && match order.tactic.on {
                Victims::Proposer => self.proposers.contains(&peer),
                Victims::Mates => {
                    let lanes = self.epoch().lanes();
                    lanes.lane_of(peer) == lanes.lane_of(self.me)
                }
                Victims::Lane(lane) => {
                    let lanes = self.epoch().lanes();
                    lanes.lane_of(peer) == Some(lane % lanes.count())
                }
                _ => true,
            }
    }
}

/// Some behaviours are short for several others.
fn parts(tactic: &Tactic) -> Vec<Tactic> {
    use Behaviour::*;
    let with = |behaviour| Tactic { behaviour, ..tactic.clone() };
    let lie = |field, times, plus| with(Lie { field, times, plus });
    let keep = lie(Field::Keep, 0.0, 1.0);
    let on = if tactic.on == Victims::Everybody { Victims::Proposer } else { tactic.on.clone() };
    let hunt = Tactic { on, ..with(Dial) };
    match tactic.behaviour {
        // It then sends nothing to those whom its swarm refused.
        FalseLoad => vec![
            lie(Field::Subscribers, 0.0, 0.0),
            lie(Field::UplinkKbPerS, 100.0, 100.0),
            lie(Field::Accepted, 0.0, 1.0),
        ],
        Leech => vec![with(Leech), with(AskMore), keep, with(Mute(Topic::Stops)), hunt],
        RequestFlood => vec![with(RequestFlood), keep, hunt],
        Dial => vec![with(Dial), keep],
        Subscribe => {
            vec![with(Subscribe), with(AskMore), lie(Field::Limit, 0.0, f64::from(u16::MAX))]
        }
        Testify { .. } => vec![tactic.clone(), with(Mute(Topic::Holdings))],
        _ => vec![tactic.clone()],
    }
}

/// How often a behaviour adds traffic; `None` if it only edits the swarm's packets.
fn period(behaviour: Behaviour) -> Option<Duration> {
    use Behaviour::*;
    match behaviour {
        RequestFlood | Junk | Give { .. } | RefuseAfterMs(_) => Some(Duration::ZERO),
        Testify { every_ms, .. }
        | Decoys { every_ms, .. }
        | Flood { every_ms, .. }
        | HangUp { every_ms }
        | DripSeeds { every_ms, .. } => Some(Duration::from_secs_f64(every_ms / 1e3)),
        Dial | Subscribe | Leech | Replay | StaleSlots | FutureSlots | DelayMs(_) => Some(PERIOD),
        CorruptHeader | FalseHoldings | FalseReceipts | FalseRoster | AskMore => Some(PERIOD),
        FalseDigests | FalseSlots | FalsePins | FalseDrain | FalseEvidence => Some(PERIOD),
        _ => None,
    }
}

fn mark(tactic: &Tactic, plan: &Plan, fellows: &[bool]) -> Vec<bool> {
    // Followers are victims only of what is done to everybody.
    let nodes =
        if tactic.on == Victims::Everybody { fellows.len() } else { plan.validator_count() };
    let mut victims: Vec<_> = (0..nodes).filter(|&v| !fellows[v]).collect();
    match &tactic.on {
        Victims::Slowest(share) | Victims::Fastest(share) => {
            victims.sort_by_key(|&v| plan.validators[v].link.up_bps);
            if matches!(tactic.on, Victims::Fastest(_)) {
                victims.reverse();
            }
            victims.truncate((share * victims.len() as f64).round() as usize);
        }
        Victims::Group(name) => victims.retain(|v| plan.groups[name].binary_search(v).is_ok()),
        Victims::Everybody | Victims::Proposer | Victims::Mates | Victims::Lane(_) => {}
    }
    if let Some(name) = &tactic.except {
        victims.retain(|v| plan.groups[name].binary_search(v).is_err());
    }
    let mut marked = vec![false; fellows.len()];
    victims.into_iter().for_each(|v| marked[v] = true);
    marked
}
