//! Lets a follower do without a chain. It learns slots, proposers and validator sets from signed *tips*.
//!
//! Any node signs tips while somebody asks for them ([`own`]). A node asks its sources for the tips of the keys that
//! it or its children want, and passes each on to those that have asked ([`sending`]). So tips reach a follower even
//! if it has no link to their signer, and a network in which nobody asks sends nothing of this.
//!
//! A relay can withhold a tip. It cannot change one, or pass an old one off as new ([`board`]).
//! [`trust`] says whose tips are enough, and [`fetch`] gets a set
//! from any source, since the tips name its hash. Nothing here changes a node that does not trust its upstreams.
//!
//! A tip names only the newest sets. A follower asks for older ones in [`backfill`], and its upstreams answer in [`past`].

mod backfill;
mod board;
mod fetch;
mod own;
mod past;
mod sending;
mod trust;

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use swell_types::seam::{Links, Report};
use swell_types::wire::tips::{MAX_SIGNERS, SetName, Tips as Message};
use swell_types::wire::{Control, List};
use swell_types::{Config, FollowerId, Membership, PeerId, PublicKey, Slot, Time};

use self::board::Board;
use self::own::Own;
use self::past::Past;
use self::trust::Trust;
use crate::relay::{Node, Precedence, Relay};

/// Something that the driver has done for the tips.
#[derive(Clone, Debug)]
pub enum Input {
    /// The answer to [`Output::Describe`]: the set's fingerprint and its JSON, unless it cannot be written.
    Described(Slot, Option<([u8; 32], Bytes)>),
    /// The answer to [`Output::LookUp`]: the first slot, the fingerprint and the JSON of this slot's set, if that is sure.
    LookedUp(Slot, Option<(Slot, [u8; 32], Bytes)>),
    /// The last slot of an archive whose set peers have never named to it, if there is one.
    Unnamed(Option<Slot>),
    /// The answer to [`Output::Set`]: whether the node now has the set that begins at this slot.
    Taken(Slot, bool),
    /// The wall clock, in milliseconds. A driver whose clock can be set repeats this every few seconds.
    Clock(u64),
    /// The node's own chain has told it a slot. Tips then tell none for a time.
    ToldSlot,
    /// The node's own chain has named a proposer. Tips then name none for a time.
    ToldProposer,
}

/// Something for the driver to do. It treats slots, proposers and sets as a chain's calls.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Write out the validator set that begins at this slot.
    Describe(Slot),
    /// Write out the validator set that this slot had, which may be only on disk.
    LookUp(Slot),
    /// These slots had one set, and the node has it.
    Named(RangeInclusive<Slot>),
    /// This slot has begun.
    Slot(Slot),
    /// The chain is in this slot, and the later one that tips have told was false.
    Retreat(Slot),
    /// This key is a proposer of this slot.
    Proposer(Slot, PublicKey),
    /// Take the set that this JSON describes, if it has the fingerprint and the first slot of this name.
    Set(SetName, Bytes),
}

/// What the parts ask of the swarm.
#[derive(Clone, Debug, PartialEq, Eq)]
#[doc(hidden)]
pub enum Order {
    Send(PeerId, Message),
    Driver(Output),
}

/// What each step is given.
struct Cx<'a> {
    now: Time,
    config: &'a Config,
    members: &'a Membership,
    orders: &'a mut VecDeque<Order>,
}

impl<'a> Cx<'a> {
    fn node(&self) -> Node<'a> {
        Node { now: self.now, config: self.config, members: self.members }
    }

    fn send(&mut self, peer: PeerId, message: Message) {
        self.orders.push_back(Order::Send(peer, message));
    }

    fn tell(&mut self, output: Output) {
        self.orders.push_back(Order::Driver(output));
    }
}

/// A part of the [`Swarm`](crate::Swarm). It is public for its fuzzer.
#[doc(hidden)]
pub struct Tips {
    config: Config,
    board: Board,
    own: Own,
    past: Past,
    relay: Relay<sending::Sent>,
    /// Only a follower that trusts its upstreams has this.
    trust: Option<Trust>,
    orders: VecDeque<Order>,
    /// When there may be something to sign or to send.
    due_at: Time,
}

impl Tips {
    pub fn new(config: Config, now: Time) -> Self {
        let is_trusting = config.trusts_upstreams && !config.upstreams.is_empty();
        Self {
            board: Board::new(&config, now),
            own: Own::default(),
            past: Past::new(),
            relay: Relay::new(MAX_SIGNERS, Precedence::ByTurns),
            trust: is_trusting.then(|| Trust::new(now)),
            orders: VecDeque::new(),
            due_at: Time::NEVER,
            config,
        }
    }

    pub fn on_report(&mut self, now: Time, members: &Membership, report: &Report) {
        match report {
            Report::LinkDown(peer) => {
                self.relay.on_link_down(*peer);
                self.past.on_link_down(*peer);
            }
            Report::Tick(links) if self.trust.is_some() || !self.relay.is_idle() => {
                self.on_tick(now, members, links);
            }
            Report::Message(peer, control) => {
                if let Control::Tips { message } = &**control {
                    self.on_message(now, members, *peer, message);
                }
            }
            _ => {}
        }
    }

    /// The slot, a proposer or a set has changed.
    pub fn on_chain(&mut self, now: Time) {
        if self.relay.is_wanted(self.config.key.public()) {
            self.due_at = self.due_at.min(now);
        }
    }

    pub fn handle(&mut self, now: Time, members: &Membership, input: Input) {
        let cx = &mut Cx { now, config: &self.config, members, orders: &mut self.orders };
        match (input, &mut self.trust) {
            (Input::Described(first_slot, description), _) => {
                self.own.on_described(first_slot, description);
                self.own.describe(cx);
                self.due_at = now;
            }
            (Input::Taken(first_slot, is_taken), Some(trust)) => {
                trust.fetcher.on_taken(cx, first_slot, is_taken);
                if is_taken {
                    trust.backfill.on_taken(cx, first_slot);
                }
                trust.decide(cx, &self.board, self.relay.sources());
            }
            (Input::LookedUp(slot, found), _) => {
                let found =
                    found.map(|(first, print, json)| (own::name(first, print, &json), json));
                self.past.on_looked_up(cx, slot, found);
                self.due_at = now;
            }
            (Input::Unnamed(slot), Some(trust)) => {
                trust.backfill.unnamed = slot;
                trust.decide(cx, &self.board, self.relay.sources());
            }
            (Input::Clock(unix_ms), _) => self.board.on_clock(now, unix_ms),
            (Input::ToldSlot, Some(trust)) => trust.slot_told_at = Some(now),
            (Input::ToldProposer, Some(trust)) => trust.proposer_told_at = Some(now),
            _ => {}
        }
    }

    fn on_tick(&mut self, now: Time, members: &Membership, links: &Links) {
        let cx = &mut Cx { now, config: &self.config, members, orders: &mut self.orders };
        let own = self.trust.as_mut().map_or_else(BTreeSet::new, |it| it.signers(cx, &self.board));
        let wishes = self.relay.on_tick(cx.node(), links, &own, |key| self.board.hears(now, key));
        for (peer, signers) in wishes.requests {
            cx.send(peer, Message::Want { signers: List(signers) });
        }
        self.board.keep_only(|key| wishes.keys.contains(key) || *key == members.key());
        if let Some(trust) = &mut self.trust {
            trust.decide(cx, &self.board, self.relay.sources());
        }
        if self.relay.has_children() {
            self.own.describe(cx);
        }
        self.due_at = now;
    }

    fn on_message(&mut self, now: Time, members: &Membership, peer: PeerId, message: &Message) {
        let cx = &mut Cx { now, config: &self.config, members, orders: &mut self.orders };
        match message {
            Message::Want { signers } => {
                let wanted = signers
                    .0
                    .iter()
                    .map(|key: &PublicKey| {
                        (*key, self.relay.sent(peer, key).copied().unwrap_or_default())
                    })
                    .collect();
                self.relay.on_want(cx.node(), peer, wanted);
                self.own.describe(cx);
            }
            Message::Latest { tips } => {
                let mut has_news = false;
                for tip in &tips.0 {
                    let is_direct = cx.node().link_to(&tip.signer) == Some(peer);
                    if !self.relay.has_asked(now, peer, tip.signer)
                        || !self.board.is_news(now, tip, is_direct)
                    {
                        continue;
                    }
                    if tip.is_signed(&cx.config.chain) {
                        has_news |= trust::is_juror(cx, &tip.signer);
                        self.board.put(now, tip.clone(), is_direct);
                    } else {
                        self.relay.on_forgery(now, peer);
                    }
                }
                if let Some(trust) = self.trust.as_mut().filter(|_| has_news) {
                    trust.decide(cx, &self.board, self.relay.sources());
                }
            }
            &Message::Fetch { fingerprint, offset } if FollowerId::of(peer).is_some() => {
                let json = self.own.copy(fingerprint).or_else(|| self.past.copy(now, fingerprint));
                own::send_parts(cx, peer, fingerprint, json, offset as usize);
            }
            &Message::Which { slot } if FollowerId::of(peer).is_some() => {
                self.past.on_question(peer, slot);
            }
            Message::Fetch { .. } | Message::Which { .. } => {}
            &Message::InForce { slot, set } => {
                if let Some(trust) = &mut self.trust {
                    trust.backfill.on_answer(cx, peer, slot, set);
                    trust.decide(cx, &self.board, self.relay.sources());
                }
            }
            Message::Part { .. } => {
                if let Some(trust) = &mut self.trust {
                    trust.fetcher.on_part(cx, peer, message);
                }
            }
        }
        self.due_at = now;
    }

    /// Signs and sends what is due. It is called once for each batch of inputs, so a burst of changes makes one tip.
    pub fn run_timers(&mut self, now: Time, members: &Membership) {
        if now < self.due_at {
            return;
        }
        // A follower that has lost its own tips would pass a stale slot off as fresh.
        let may_sign = self.relay.is_wanted(members.key()) && !self.lacks_tips(now, members);
        let cx = &mut Cx { now, config: &self.config, members, orders: &mut self.orders };
        let sign_at = if may_sign { self.own.sign(cx, &mut self.board) } else { Time::NEVER };
        let send_at = sending::send(cx, &mut self.relay, &self.board);
        self.due_at = sign_at.min(send_at).min(self.past.tend(cx));
    }

    pub fn deadline(&self) -> Time {
        self.due_at
    }

    pub fn poll_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    /// True at a trusting follower that has too few tips to believe any.
    pub fn is_unheard(&self) -> bool {
        self.trust.as_ref().is_some_and(|trust| !trust.has_quorum)
    }

    /// True if that keeps slots or proposers from it.
    pub fn lacks_tips(&self, now: Time, members: &Membership) -> bool {
        self.is_unheard() && self.trust.as_ref().is_some_and(|it| it.needs_tips(now, members))
    }

    /// The first slot of the oldest set that tips have vouched for, and that this node has yet to get.
    pub fn first_lacked_set(&self) -> Option<Slot> {
        self.trust.as_ref()?.first_lacked_set
    }
}

#[cfg(test)]
mod tests;
