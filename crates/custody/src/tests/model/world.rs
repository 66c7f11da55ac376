//! One state of the search: the network, the chain's true slot, and the promises so far.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use swell_codec::Root;
use swell_types::{Absence, Config, Slot, Time};

use super::super::rig::{Disk, Net};
use super::super::{by_default, only_slots_count};
use super::liar::{LIAR, Liar};
use super::promises::{Breach, Promise, State, Term};
use crate::Input;

const HONEST: std::ops::Range<usize> = 0..LIAR;
const SECOND: Duration = Duration::from_secs(1);
const SLOT_TIME: Duration = Duration::from_secs(6);
const RETENTION: Duration = Duration::from_secs(600);
/// A false slot is this far ahead.
const FALSE_LEAD: Slot = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chain {
    /// The chain tells the slots, and blocks are kept for 100 of them and for ten minutes.
    Told,
    OnlySlots,
    Clock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Block {
    Published,
    Supplied,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A quarter of a second passes.
    Tick,
    /// Four seconds pass.
    Wait,
    /// Two thirds of a retention's time pass.
    Leap,
    /// The chain goes on by 60 slots: at once if it tells them.
    Advance,
    /// Node 0 publishes the block, and the live path brings it to these nodes.
    Publish(&'static [usize]),
    Supply(usize),
    Get(usize, Block),
    /// The process is killed, and the disk loses the jobs that it has not done.
    Crash(usize),
    Start(usize),
    Restart(usize),
    Wipe(usize),
    /// The node is wiped, and two seconds pass.
    Roll(usize),
    /// The directory is emptied under the running node.
    Erase(usize),
    /// Every disk is copied.
    Backup,
    Rollback(usize),
    Drain(usize),
    Cancel(usize),
    /// A node that is safe to wipe is wiped.
    Retire(usize),
    /// The node is cut off after it has received so many messages.
    Cut(usize, u32),
    /// Messages to the node wait.
    Delay(usize),
    /// The messages that wait from the first node reach the second.
    Pass(usize, usize),
    /// The node's disk does nothing.
    Stall(usize),
    /// The node's disk refuses every save.
    Fill(usize),
    /// Ends the node's cut and delay, and its disk's faults.
    Mend(usize),
    /// The node's chain or clock gives a slot that is far ahead.
    FalseSlot(usize),
    /// The node restarts, and its chain stays in the first slot.
    Lag(usize),
    /// The node gets the true slot again.
    CatchUp(usize),
    /// All faults end. The time runs out, and then the slots.
    EndBySlots,
    /// All faults end. The slots run out, and then the time.
    EndByTime,
}

/// The slot that a node is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Told {
    #[default]
    Truth,
    FalseSince(Time),
    First,
}

#[derive(Clone, Debug)]
struct Facts {
    net: Net,
    chain: Chain,
    liar: Liar,
    roots: [Root; 2],
    told: [Told; 3],
    backups: Vec<Disk>,
    promises: Vec<Promise>,
    /// The term of the published block, from its publication.
    published: Option<Term>,
    /// When each get began.
    has_lost_disk: bool,
    /// There is none once the sequence has ended.
    actions_left: Option<u32>,
    breach: Option<Breach>,
}

#[derive(Clone, Debug)]
pub struct World {
    facts: Facts,
    pub history: Vec<Action>,
}

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        format!("{:?}", self.facts).hash(hasher);
    }
}

impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        format!("{:?}", self.facts) == format!("{:?}", other.facts)
    }
}

fn by_clock(config: &mut Config) {
    (config.slots_follow_clock, config.earliest_slot) = (true, None);
}

impl World {
    pub fn new(chain: Chain, liar: Liar, prologue: &[Action], depth: u32) -> Self {
        let mut net = Net::new(4, 0, [by_default, only_slots_count, by_clock][chain as usize]);
        (net.tamper, net.nodes[LIAR].withholds) = (liar.tamper(), liar == Liar::Denies);
        let mut facts = Facts {
            roots: [net.block(100), net.block(100)],
            net,
            chain,
            liar,
            told: Default::default(),
            backups: Vec::new(),
            promises: Vec::new(),
            published: None,
            has_lost_disk: false,
            actions_left: Some(depth),
            breach: None,
        };
        prologue.iter().for_each(|&action| facts.act(action));
        Self { facts, history: prologue.into() }
    }

    pub fn kind(&self) -> (Chain, Liar) {
        (self.facts.chain, self.facts.liar)
    }

    pub fn breach(&self) -> Option<Breach> {
        self.facts.breach
    }

    pub fn allows(&self, action: Action) -> bool {
        match (self.facts.actions_left, action) {
            (Some(0), Action::EndBySlots) => true,
            (Some(0), Action::EndByTime) => self.facts.chain == Chain::Told,
            (Some(1..), action) => self.facts.allows(action),
            _ => false,
        }
    }

    pub fn after(&self, action: Action) -> Self {
        let mut next = self.clone();
        next.facts.act(action);
        next.facts.actions_left = self.facts.actions_left.and_then(|left| left.checked_sub(1));
        next.history.push(action);
        next
    }
}

impl Facts {
    fn allows(&self, action: Action) -> bool {
        use Action::*;
        let (net, nodes) = (&self.net, &self.net.nodes);
        let runs = |node| net.is_running(node);
        match action {
            Tick | Wait | Leap | Backup | Wipe(_) | Roll(_) | Rollback(_) => true,
            // A chain goes on only with two thirds of the stake.
            Advance => HONEST.filter(|&it| runs(it) && self.told[it] != Told::First).count() >= 2,
            Publish(_) => self.published.is_none(),
            Supply(node) | Get(node, _) | Crash(node) | Restart(node) => runs(node),
            Start(node) => !runs(node),
            Drain(node) => runs(node) && !self.is_draining(node),
            Cancel(node) => self.is_draining(node),
            Retire(node) => runs(node) && net.custodian(node).is_safe_to_wipe(),
            Cut(node, _) => {
                runs(node) && nodes[node].cut_after.is_none() && !nodes[node].is_cut_off
            }
            Delay(node) => runs(node) && nodes[node].delayed_mail.is_none(),
            Pass(from, node) => nodes[node].delayed_mail.iter().flatten().any(|it| it.0 == from),
            Stall(node) => runs(node) && nodes[node].stalled_jobs.is_none(),
            Erase(node) | Fill(node) => self.is_well(node),
            Mend(node) => runs(node) && (!self.is_well(node) || nodes[node].cut_after.is_some()),
            FalseSlot(node) => runs(node) && self.told[node] == Told::Truth,
            Lag(node) => self.chain != Chain::Clock && self.told[node] == Told::Truth,
            CatchUp(node) => self.told[node] != Told::Truth,
            EndBySlots | EndByTime => false,
        }
    }

    fn act(&mut self, action: Action) {
        use Action::*;
        let [published, supplied] = self.roots;
        match action {
            Tick => self.tick(Duration::ZERO),
            Wait => (0..16).for_each(|_| self.tick(Duration::ZERO)),
            Leap => self.leap(2 * RETENTION / 3),
            Advance => self.advance_to(self.net.slot + 60),
            Publish(to) => {
                self.published = Some(self.term_from_now(self.net.slot));
                self.net.publish(published, to.iter().copied());
            }
            Supply(node) => {
                self.net.input(node, Input::Supply(self.net.blocks[&supplied].clone(), 0))
            }
            Get(node, block) => {
                let root = self.roots[block as usize];
                self.net.input(node, Input::Fetch(root, self.net.now + 5 * SECOND));
                self.net.input(node, Input::Asked(root, self.slot_of(root)));
            }
            Crash(node) => self.net.stop(node),
            Start(node) | Restart(node) => self.restart(node),
            Wipe(node) | Retire(node) => self.replace_disk(node, Disk::default()),
            Roll(node) => {
                self.act(Wipe(node));
                (0..8).for_each(|_| self.tick(Duration::ZERO));
            }
            Erase(node) => {
                self.lose_disk(node);
                self.net.delete_directory(node);
                self.begin_repair(node);
            }
            Fill(node) => self.net.nodes[node].disk.is_full = true,
            Backup => self.backups = self.net.nodes.iter().map(|it| it.disk.clone()).collect(),
            Rollback(node) => self.replace_disk(node, self.backups[node].clone()),
            Drain(node) => self.net.input(node, Input::Drain(true)),
            Cancel(node) => self.net.input(node, Input::Drain(false)),
            Cut(node, 0) => {
                self.net.nodes[node].is_cut_off = true;
                self.net.end_links();
            }
            Cut(node, messages) => self.net.nodes[node].cut_after = Some(messages),
            Delay(node) => self.net.nodes[node].delayed_mail = Some(Vec::new()),
            Pass(from, node) => self.net.pass(from, node),
            Stall(node) => self.net.nodes[node].stalled_jobs = Some(Vec::new()),
            Mend(node) => {
                self.net.end_links();
                (self.net.nodes[node].is_cut_off, self.net.nodes[node].cut_after) = (false, None);
                self.net.nodes[node].disk.is_full = false;
                self.net.release(node);
            }
            FalseSlot(node) => self.tell(node, Told::FalseSince(self.net.now)),
            Lag(node) => {
                self.told[node] = Told::First;
                self.restart(node);
            }
            CatchUp(node) => self.tell(node, Told::Truth),
            EndBySlots | EndByTime => self.end(action),
        }
        self.observe();
    }

    fn slot_at(&self, node: usize) -> Slot {
        match self.told[node] {
            Told::Truth => self.net.slot,
            Told::FalseSince(_) => self.net.slot + FALSE_LEAD,
            Told::First => 1,
        }
    }

    fn tell(&mut self, node: usize, told: Told) {
        self.told[node] = told;
        self.net.tell(node, self.slot_at(node));
    }

    fn restart(&mut self, node: usize) {
        let (slot, truth) = (self.slot_at(node), self.net.slot);
        self.net.slot = slot;
        self.net.restart(node);
        self.net.slot = truth;
        self.begin_repair(node);
    }

    fn begin_repair(&mut self, node: usize) {
        for at in 0..self.promises.len() {
            let Promise { node: owner, ref state, .. } = self.promises[at];
            if owner == node && *state != State::Kept {
                self.promises[at].state = self.lost(&self.promises[at]);
            }
        }
    }

    fn replace_disk(&mut self, node: usize, disk: Disk) {
        self.net.stop(node);
        self.net.nodes[node].disk = disk;
        self.lose_disk(node);
        self.restart(node);
    }

    fn lose_disk(&mut self, node: usize) {
        self.has_lost_disk = true;
        for promise in &mut self.promises {
            promise.recorded_at.iter_mut().for_each(|keepers| _ = keepers.remove(&node));
            match &mut promise.state {
                State::Lost { holders, keepers } => {
                    _ = (holders.remove(&node), keepers.remove(&node))
                }
                kept if promise.node == node => {
                    *kept = State::Lost { holders: BTreeSet::new(), keepers: BTreeSet::new() };
                }
                State::Kept => {}
            }
        }
    }

    /// The state of a promise whose node starts without its disk.
    fn lost(&self, promise: &Promise) -> State {
        let holds = |it: &&Promise| it.root == promise.root && self.is_kept(it);
        let holders = BTreeSet::from_iter(self.promises.iter().filter(holds).map(|it| it.node));
        State::Lost { keepers: promise.recorded_at.clone().unwrap_or(holders.clone()), holders }
    }

    fn tick(&mut self, pause: Duration) {
        self.net.pause(pause);
        if self.chain == Chain::Clock {
            self.begin_slot(1 + (self.net.now - Time::ZERO).div_duration_f64(SLOT_TIME) as Slot);
        }
        self.net.connect();
        self.observe();
        self.net.run_timers();
        for at in 0..self.promises.len() {
            let Promise { node, ref state, .. } = self.promises[at];
            let is_sent = *state == State::Kept && self.is_well(node);
            let has_record = |&it: &usize| it != node && self.is_well(it) && self.is_ready(it);
            let keepers = Vec::from_iter(HONEST.filter(has_record).filter(|_| is_sent));
            self.promises[at].recorded_at.iter_mut().for_each(|it| it.extend(&keepers));
        }
        self.observe();
    }

    fn leap(&mut self, span: Duration) {
        self.tick(span.saturating_sub(SECOND));
        (0..3).for_each(|_| self.tick(Duration::ZERO));
    }

    fn begin_slot(&mut self, slot: Slot) {
        if std::mem::replace(&mut self.net.slot, slot) != slot {
            HONEST.for_each(|node| self.tell(node, self.told[node]));
        }
    }

    /// Goes on in steps that are no jumps.
    fn advance_to(&mut self, slot: Slot) {
        if self.chain == Chain::Clock {
            return self.leap(SLOT_TIME * slot.saturating_sub(self.net.slot) as u32);
        }
        while self.net.slot < slot {
            self.begin_slot(slot.min(self.net.slot + 20));
            self.observe();
        }
    }

    /// Ends the faults, and goes to the last moment of each term in turn, and then far beyond.
    fn end(&mut self, how: Action) {
        for node in HONEST {
            let needed = [Action::CatchUp(node), Action::Start(node), Action::Mend(node)];
            needed.into_iter().for_each(|it| {
                if self.allows(it) {
                    self.act(it)
                }
            });
        }
        let may_drain = HONEST.filter(|&node| self.is_draining(node)).count() == 1;
        let is_stuck = |this: &Self, node| match this.is_draining(node) {
            true => may_drain && !this.net.custodian(node).is_safe_to_wipe(),
            false => !this.is_ready(node),
        };
        for tick in 0..150 {
            if tick < 2 || HONEST.into_iter().any(|node| is_stuck(self, node)) {
                self.tick(SECOND / 2);
            }
        }
        self.blame(Breach::Stuck, is_stuck);

        let mut terms = Vec::from_iter(self.promises.iter().map(|it| it.term));
        let last = self.net.slot + FALSE_LEAD + 120;
        if how == Action::EndByTime {
            self.advance_to(self.net.slot + 120);
            terms.sort_by_key(|term| term.until);
            terms.dedup_by_key(|term| term.until);
            terms.iter().for_each(|term| self.leap(term.until.before(SECOND) - self.net.now));
        } else {
            if self.chain != Chain::Clock {
                self.leap(2 * RETENTION);
            }
            for slot in BTreeSet::from_iter(terms.iter().map(|term| term.last_slot())) {
                self.advance_to(slot);
                self.tick(SECOND);
            }
        }
        let has_data = |this: &Self, node: usize| {
            let disk = &this.net.nodes[node].disk;
            !disk.roots.is_empty() || !disk.pins.is_empty()
        };
        // A liar can have each emptied node keep an expired block for one more retention.
        for round in 0..4 {
            if HONEST.into_iter().any(|node| has_data(self, node)) {
                self.advance_to(
                    if round == 0 { self.net.slot } else { last.max(self.net.slot) } + 120,
                );
                self.leap(RETENTION + 20 * SECOND);
            }
        }
        self.blame(Breach::KeptForEver, has_data);
    }

    fn blame(&mut self, breach: fn(usize) -> Breach, is_guilty: impl Fn(&Self, usize) -> bool) {
        self.breach =
            self.breach.or(HONEST.into_iter().find(|&it| is_guilty(self, it)).map(breach));
    }

    fn term_from_now(&self, slot: Slot) -> Term {
        let until = if self.chain == Chain::Told { self.net.now + RETENTION } else { Time::ZERO };
        Term { slot, until }
    }

    fn slot_of(&self, root: Root) -> Option<Slot> {
        self.published.filter(|_| root == self.roots[0]).map(|term| term.slot)
    }

    fn is_in_force(&self, term: Term) -> bool {
        self.net.slot <= term.last_slot() || self.net.now < term.until
    }

    fn is_kept(&self, promise: &Promise) -> bool {
        promise.state == State::Kept && self.is_in_force(promise.term)
    }

    fn is_draining(&self, node: usize) -> bool {
        self.net.is_running(node) && self.net.custodian(node).status().draining
    }

    /// True if the node runs with no fault.
    fn is_well(&self, node: usize) -> bool {
        let it = &self.net.nodes[node];
        self.net.is_reachable(node)
            && it.delayed_mail.is_none()
            && it.stalled_jobs.is_none()
            && !it.disk.is_full
    }

    fn has_false_slot(&self, node: usize) -> bool {
        matches!(self.told[node], Told::FalseSince(_))
    }

    /// A node takes its chain's word for a slot that has stood for a retention.
    fn trusts_false_slot(&self, node: usize) -> bool {
        matches!(self.told[node], Told::FalseSince(at) if self.net.now - at >= RETENTION)
    }

    /// Custody's part of readiness.
    fn is_ready(&self, node: usize) -> bool {
        self.net.nodes[node].process.as_ref().is_some_and(|(custody, members)| {
            custody.view().is_caught_up(members) && !custody.custodian().status().refilling
        })
    }

    fn promise(&mut self, node: usize, root: Root, term: Term) {
        let recorded_at = self.slot_of(root).is_none().then(BTreeSet::new);
        let new =
            Promise { node, root, term, state: State::Kept, recorded_at, is_handed_over: false };
        let is_same =
            |it: &Promise| (it.node, it.root, it.term, &it.state) == (node, root, term, &new.state);
        if !self.promises.iter().any(is_same) {
            self.promises.push(new);
        }
    }

    /// Notes what the nodes have confirmed since the last call.
    fn note_promises(&mut self, node: usize) {
        let it = &mut self.net.nodes[node];
        it.events.clear();
        let receipts = std::mem::take(&mut it.receipts);
        let (supplied, taken_over) =
            (std::mem::take(&mut it.supplied), std::mem::take(&mut it.taken_over));
        for block in receipts {
            self.promise(node, block.root, self.published.expect("a receipt needs a header"));
        }
        for (root, _) in supplied.into_iter().filter(|(_, result)| result.is_ok()) {
            self.promise(node, root, self.term_from_now(self.net.slot));
        }
        for (drainer, root) in taken_over {
            let handed =
                self.promises.iter_mut().filter(|it| (it.node, it.root) == (drainer, root));
            let handed = handed.map(|it| (it.is_handed_over = true, &*it).1);
            let terms =
                Vec::from_iter(handed.filter(|it| it.state == State::Kept).map(|it| it.term));
            terms.into_iter().for_each(|term| self.promise(node, root, term));
        }
    }

    /// Brings the promises up to date, and judges every node.
    fn observe(&mut self) {
        HONEST.for_each(|node| self.note_promises(node));
        let is_sound = [0, 1, 2].map(|node| self.is_well(node) && !self.has_false_slot(node));
        let kept = self.promises.iter().filter(|it| self.is_kept(it));
        let owed = BTreeSet::from_iter(kept.map(|it| (it.node, it.root)));
        for mut promise in std::mem::take(&mut self.promises) {
            let node = promise.node;
            let (has_block, is_owed) =
                (self.net.hold([node], promise.root), self.is_in_force(promise.term));
            let breach = match &mut promise.state {
                _ if self.trusts_false_slot(node) => continue,
                _ if !is_owed => None,
                State::Kept if !has_block => Some(Breach::DeletedEarly(node)),
                State::Kept => {
                    promise.is_handed_over &= self.is_draining(node) || !self.net.is_running(node);
                    let is_safe =
                        self.net.is_running(node) && self.net.custodian(node).is_safe_to_wipe();
                    (is_safe && !promise.is_handed_over && !self.has_false_slot(node))
                        .then_some(Breach::UnsafeDrain(node))
                }
                State::Lost { holders, keepers } => {
                    holders.retain(|&it| is_sound[it] && owed.contains(&(it, promise.root)));
                    keepers.retain(|&it| is_sound[it] && !self.has_false_slot(node));
                    let is_due = !holders.is_empty() && !keepers.is_empty() && self.is_ready(node);
                    if is_due && has_block {
                        promise.state = State::Kept;
                    }
                    (is_due && !has_block).then_some(Breach::ReadyWithoutCustody(node))
                }
            };
            self.breach = self.breach.or(breach);
            self.promises.push(promise);
        }
        for root in self.roots {
            self.blame(Breach::WronglyExpired, |this, node| {
                this.is_wrong(node, root, Absence::Expired)
            });
            self.blame(Breach::WronglyMissing, |this, node| {
                this.is_wrong(node, root, Absence::Missing)
            });
        }
    }

    /// True if a get that timed out now would get this answer, and must not.
    fn is_wrong(&self, node: usize, root: Root, answer: Absence) -> bool {
        let Some((custody, members)) = &self.net.nodes[node].process else { return false };
        let owes =
            self.promises.iter().any(|it| (it.node, it.root) == (node, root) && self.is_kept(it));
        // In the time that a fast chain has outrun, only the certificate's signers know of the block.
        let is_retained = self.published.filter(|_| root == self.roots[0]).is_some_and(|term| {
            self.is_in_force(if self.has_lost_disk {
                Term { until: Time::ZERO, ..term }
            } else {
                term
            })
        });
        // Where only slots count, a node takes its chain's word at once.
        let is_misled = self.trusts_false_slot(node)
            || (self.chain == Chain::OnlySlots && self.has_false_slot(node));
        let says = |slot| custody.absence(self.net.now, members, root, slot) == answer;
        (owes || (is_retained && answer == Absence::Expired))
            && !is_misled
            && (says(None) || says(self.slot_of(root)))
    }
}
