//! What follows from validators' answers when a third of the stake may lie. Everything here is pure.
//!
//! Answers are weighed against the stake of the whole set, so liars gain nothing by answering first,
//! last or not at all.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::time::Duration;

use swell_types::quorum::{self, Weight};

use swell_types::wire::lookup::{PeerState, Setup};
use swell_types::{Epoch, IndexSet, Membership, PeerId, RosterStatus, Slot, Time};

use super::{Local, MAX_LEAD_RETENTIONS, Poll, View, setup};
use crate::cx::Env;

/// A quorum may lag, so a poll waits this long for the other links. A node that is a quorum by itself waits for everybody.
const MINORITY_PATIENCE: Duration = Duration::from_secs(5);

/// What one validator has last said.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub setup: Option<Setup>,
    pub answer: Option<Answer>,
}

#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub state: PeerState,
    /// When the last poll that the validator has answered was sent.
    pub asked_at: Time,
    pub heard_at: Time,
    /// This node's own slot at `heard_at`.
    pub own_slot: Slot,
}

impl Answer {
    /// The slot that the peer is in by now, at least. A clock has advanced as far as this node's has,
    /// but no faster than time has passed.
    fn least_slot_now(&self, now: Time, members: &Membership) -> Slot {
        let passed = (now - self.heard_at).div_duration_f64(members.slot_duration()).ceil() as u64;
        let advance = members.slot().saturating_sub(self.own_slot).min(passed);
        self.state.slot.saturating_add(if members.follows_clock() { advance } else { 0 })
    }

    /// The slot that the peer is in by now, if its slots have their usual length.
    pub fn likely_slot_now(&self, now: Time, members: &Membership) -> Slot {
        let passed = (now - self.asked_at).div_duration_f64(members.slot_duration()) as u64;
        self.state.slot.saturating_add(passed)
    }

    pub fn is_ahead(&self, now: Time, members: &Membership) -> bool {
        self.least_slot_now(now, members) > *members.live_slots().end()
    }
}

/// How many links suggest that this node may be outvoted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dissent {
    #[default]
    None,
    /// A link with stake differs, or says that it is outvoted.
    Some,
    /// Most contacts differ.
    Most,
}

/// All that the conclusions depend on.
pub struct Tally<'a> {
    pub env: &'a Env<'a>,
    pub setup: &'a Setup,
    pub records: &'a BTreeMap<PeerId, Record>,

    /// True once the node has stopped waiting for the first answers.
    pub has_started: bool,
    /// True once every validator has been tried since the dissent began.
    pub has_surveyed: bool,
    /// The value of [`View::is_unreached`].
    pub is_unreached: bool,
}

impl<'a> Deref for Tally<'a> {
    type Target = Env<'a>;

    fn deref(&self) -> &Env<'a> {
        self.env
    }
}

impl Tally<'_> {
    pub fn conclude(&self, local: Local) -> View {
        let (now, members) = (self.now, self.members);
        let (rosters, is_clock_ahead) = (self.rosters(), self.is_clock_ahead());
        View {
            leads_upstreams: false,
            is_supported: self.has_started && self.is_supported() && !is_clock_ahead,
            is_clock_ahead,
            is_partitioned: self.is_partitioned(),
            is_unreached: self.is_unreached,
            is_ahead: self.is_told_ahead(),
            has_left: self.has_left(),
            latest: self.honest_slot(|answer| answer.least_slot_now(now, members)),
            proven: self.proven_slot(),
            reached: self.honest_max(self.epoch(), |answer| answer.state.reached),
            supported: self.supported_slot(local),
            agreed: 0,
            least: self.answers().map(|(_, it)| it.likely_slot_now(now, members)).min(),
            aged: self.aged_slot(local),
            rosters,
            confirmed_epoch: self.confirmed_epoch(),
            is_set_contested: rosters.differing > 0 && !self.has_quorum_for_set(),
            unknown_set_from: self.view.unknown_set_from,
            poll: if self.has_started && !rosters.outvoted { self.poll(local) } else { None },
        }
    }

    fn epoch(&self) -> &Epoch {
        self.members.current_epoch()
    }

    fn answers(&self) -> impl Iterator<Item = (PeerId, &Answer)> {
        self.records.iter().filter_map(|(&peer, record)| Some((peer, record.answer.as_ref()?)))
    }

    /// The validators of `epoch` whose records pass a test.
    fn those(&self, epoch: &Epoch, test: impl Fn(&Record) -> bool) -> Vec<PeerId> {
        let records = self.records.iter().filter(|(peer, _)| epoch.validator(**peer).is_some());
        let mut peers = Vec::with_capacity(self.records.len());
        peers.extend(records.filter(|(_, record)| test(record)).map(|(&peer, _)| peer));
        peers
    }

    fn with_own(&self, epoch: &Epoch, peers: &[PeerId]) -> Weight {
        Weight::of(epoch, peers.iter().copied().chain(self.members.me()))
    }

    /// True if `epoch` is the large set that has been sampled, and these peers carry the sample.
    fn carry_sample(&self, epoch: &Epoch, peers: &[PeerId]) -> bool {
        if !quorum::is_large(epoch) || self.quorum.epoch().fingerprint() != epoch.fingerprint() {
            return false;
        }
        let peers = IndexSet::from_iter(peers.iter().rev().map(|peer| peer.0));
        self.quorum.is_sample_carried(|peer| peers.contains(peer.0))
    }

    fn are_quorum(&self, epoch: &Epoch, peers: &[PeerId]) -> bool {
        self.with_own(epoch, peers).is_quorum() || self.carry_sample(epoch, peers)
    }

    fn is_ahead(&self, record: &Record) -> bool {
        record.answer.is_some_and(|answer| answer.is_ahead(self.now, self.members))
    }

    fn is_level(&self, record: &Record) -> bool {
        record.answer.is_some() && !self.is_ahead(record)
    }

    fn has_other_set(&self, record: &Record) -> bool {
        record.setup.as_ref().is_some_and(|other| !setup::has_same_set(self.setup, other))
    }

    fn agrees(&self, record: &Record) -> bool {
        self.is_level(record) && !self.has_other_set(record)
    }

    /// True if a quorum is level with this node and has its set. A node that is alone in its set must
    /// hear the other sets' validators, since those may have gone on without it.
    pub fn is_confirmed(&self) -> bool {
        let is_confirmed_by = |epoch: &Epoch| {
            let agreeing = self.those(epoch, |record| self.agrees(record));
            self.members.count_others(epoch) == 0
                || (!agreeing.is_empty() && self.are_quorum(epoch, &agreeing))
        };
        match self.members.count_others(self.epoch()) {
            0 => self.later_than(self.epoch()).all(is_confirmed_by),
            _ => is_confirmed_by(self.epoch()),
        }
    }

    /// Without a quorum, it is enough that the peers which agree are not outweighed. A clock is a second
    /// opinion on the slot, so with a clock only the set is in question.
    fn is_supported(&self) -> bool {
        let epoch = self.epoch();
        let opposes = |record: &Record| {
            self.has_other_set(record) || (!self.members.follows_clock() && self.is_ahead(record))
        };
        let supports = |record: &Record| record.answer.is_some() && !opposes(record);
        let (ayes, noes) = (self.those(epoch, supports), self.those(epoch, opposes));
        let has_heard =
            !ayes.is_empty() || (!self.members.is_outside() && self.records.values().any(supports));
        let is_outweighed = if quorum::is_large(epoch) {
            // One rich liar could outweigh all of a node's contacts, so they are counted.
            let share = |peers: &[PeerId]| self.share_of_contacts(|peer| peers.contains(peer));
            share(&noes).exceeds(share(&ayes)) && !self.are_quorum(epoch, &ayes)
        } else {
            // This node's own stake says nothing of whether its slot is right.
            let ahead = Weight::of(epoch, self.those(epoch, |it| opposes(it) && self.is_ahead(it)));
            let theirs = Weight::of(epoch, ayes.iter().copied());
            Weight::of(epoch, noes).exceeds(self.with_own(epoch, &ayes))
                || (ahead.exceeds(theirs) && !self.are_quorum(epoch, &ayes))
        };
        self.members.count_others(epoch) == 0 || (has_heard && !is_outweighed)
    }

    fn are_most_contacts(&self, test: impl Fn(&Record) -> bool) -> bool {
        self.share_of_contacts(|peer| self.records.get(peer).is_some_and(&test)).is_majority()
    }

    pub fn are_most_contacts_ahead(&self) -> bool {
        self.are_most_contacts(|record| self.is_ahead(record))
    }

    /// True if so many validators use another set that one of them is honest.
    pub fn is_set_disputed(&self) -> bool {
        let differing = self.those(self.epoch(), |record| self.has_other_set(record));
        Weight::of(self.epoch(), differing).includes_honest()
    }

    pub fn dissent(&self) -> Dissent {
        let differs = |record: &Record| {
            record.setup.as_ref().is_some_and(|other| !setup::is_compatible(self.setup, other))
        };
        let warns = |it: &Record| differs(it) || it.answer.is_some_and(|it| it.state.is_outvoted);
        let counts = |peer| self.epoch().stake(peer) > 0 && self.link(peer).is_some();
        if !self.those(self.epoch(), warns).into_iter().any(counts) {
            Dissent::None
        } else if self.are_most_contacts(differs) {
            Dissent::Most
        } else {
            Dissent::Some
        }
    }

    fn later_than(&self, epoch: &Epoch) -> impl Iterator<Item = &Epoch> {
        let first = epoch.first_slot();
        self.members.epochs().iter().map(|it| &**it).filter(move |it| it.first_slot() > first)
    }

    /// The greatest value such that the validators which have named or exceeded it are enough.
    fn greatest<T: Ord + Copy>(
        &self,
        epoch: &Epoch,
        value: impl Fn(&Answer) -> T,
        are_enough: impl Fn(&[PeerId]) -> bool,
    ) -> Option<T> {
        let answers = self.answers().filter(|(peer, _)| epoch.validator(*peer).is_some());
        let mut named = Vec::with_capacity(self.records.len());
        named.extend(answers.map(|(peer, answer)| (value(answer), peer)));
        named.sort_unstable();
        let peers = Vec::from_iter(named.iter().map(|it| it.1));
        let firsts = (0..named.len()).filter(|&at| at == 0 || named[at - 1].0 < named[at].0);
        let firsts = Vec::from_iter(firsts);
        let backed = firsts.partition_point(|&first| are_enough(&peers[first..]));
        firsts[..backed].last().map(|&first| named[first].0)
    }

    /// The greatest slot that an honest peer has named. Where this node has most of the stake itself, two
    /// thirds of the others will do, by number and by stake.
    fn honest_max(&self, epoch: &Epoch, slot: impl Fn(&Answer) -> Slot) -> Slot {
        let others = self.members.count_others(epoch);
        let include_honest = |peers: &[PeerId]| {
            let weight = Weight::of(epoch, peers.iter().copied());
            weight.includes_honest()
                || self.carry_sample(epoch, peers)
                || (weight.without(epoch, self.members.me()).is_supermajority()
                    && Weight::by_count(peers.len(), others).is_supermajority())
        };
        self.greatest(epoch, slot, include_honest).unwrap_or(0)
    }

    /// The slot of an honest peer. This node may be in a set that has left, so a later set can also give
    /// it, if over two thirds of that set say that it has begun and the current set does not object.
    fn honest_slot(&self, slot: impl Fn(&Answer) -> Slot + Copy) -> Slot {
        let current = self.epoch();
        let level = self.those(current, |record| self.is_level(record));
        let is_current_heard =
            !level.is_empty() && self.with_own(current, &level).includes_honest();
        let may_have_left =
            !is_current_heard && (self.has_started || self.members.count_others(current) == 0);
        let begun = self.later_than(current).filter(|_| may_have_left).filter(|epoch| {
            // Until its chain tells it the slot, a joiner is in its set's first slot.
            let first = epoch.first_slot().saturating_add((!self.members.follows_clock()).into());
            let inside = self.those(epoch, |it| it.answer.is_some_and(|it| slot(&it) >= first));
            !inside.is_empty() && self.with_own(epoch, &inside).is_supermajority()
        });
        begun.chain([current]).map(|epoch| self.honest_max(epoch, slot)).max().unwrap_or(0)
    }

    /// Clocks that are ahead prove nothing while honest clocks may be level with this node's.
    fn proven_slot(&self) -> Slot {
        let (epoch, members) = (self.epoch(), self.members);
        let slot = self.honest_slot(|answer| answer.state.slot);
        if !members.follows_clock() || slot <= *members.live_slots().end() {
            return slot;
        }
        let may_be_level = |peer: &PeerId| match self.records.get(peer) {
            Some(record) if record.answer.is_some() => self.is_level(record),
            _ => !self.has_started && Some(*peer) != members.me(),
        };
        let level = Weight::of(epoch, quorum::validators(epoch).filter(may_be_level));
        if level.includes_honest() { members.slot() } else { slot }
    }

    fn aged_slot(&self, local: Local) -> Slot {
        let (now, members, calendar) = (self.now, self.members, self.members.calendar());
        let aged = match self.config.retained_for() {
            Some(_) => local.aged.max(self.honest_max(self.epoch(), |answer| answer.state.aged)),
            None => Slot::MAX,
        };
        // This node's clock may be the wrong one, so no slot is aged that an honest peer's clock retains.
        let linked = self.answers().filter(|it| members.follows_clock() && self.is_live(it.0));
        let clocks = linked.map(|(peer, it)| (peer, Reverse(it.likely_slot_now(now, members))));
        quorum::honest_max(self.epoch(), clocks).map_or(aged, |Reverse(slot)| {
            aged.min(calendar.oldest_for_clients(calendar.after(slot, calendar.leeway)))
        })
    }

    fn rosters(&self) -> RosterStatus {
        let epoch = self.epoch();
        let of_epoch = self.records.iter().filter(|(peer, _)| epoch.validator(**peer).is_some());
        let counts = setup::count(self.setup, of_epoch.filter_map(|(_, it)| it.setup.as_ref()));
        let (differing, outvoted) = self.vote(setup::has_same_set);
        let outvoted_on_settings = self.vote(setup::accepts).1;
        RosterStatus {
            differing_stake: differing.share(),
            outvoted,
            outvoted_on_settings,
            ..counts
        }
    }

    /// The stake that differs from this node, and whether that outvotes it. In a large set, the
    /// validators that have not been tried may all agree with this node.
    fn vote(&self, agree: fn(&Setup, &Setup) -> bool) -> (Weight, bool) {
        let epoch = self.epoch();
        let vote = |record: &Record| record.setup.as_ref().map(|other| agree(self.setup, other));
        let ayes = self.those(epoch, |record| vote(record) == Some(true));
        let noes = self.those(epoch, |record| vote(record) == Some(false));
        let against = Weight::of(epoch, noes);
        let is_complete = !quorum::is_large(epoch) || self.has_surveyed || against.is_majority();
        let wins = against.includes_honest() && against.exceeds(self.with_own(epoch, &ayes));
        (against, wins && is_complete)
    }

    /// True if a quorum has named this node's set. In a large set, two thirds of the contacts will do.
    fn has_quorum_for_set(&self) -> bool {
        let epoch = self.epoch();
        let ayes = self.those(epoch, |it| it.setup.is_some() && !self.has_other_set(it));
        self.are_quorum(epoch, &ayes)
            || (quorum::is_large(epoch)
                && self.share_of_contacts(|peer| ayes.binary_search(peer).is_ok()).is_quorum())
    }

    /// The current set's first slot, if over two thirds of the stake are still in that set. This node may
    /// hold most of that, so they must also be a third of the others.
    fn confirmed_epoch(&self) -> Option<Slot> {
        let (epoch, own) = (self.epoch(), self.setup.sets.0.first());
        let is_in_it = |it: &Record| it.setup.as_ref().is_some_and(|it| it.sets.0.first() == own);
        let peers = self.those(epoch, is_in_it);
        let theirs = Weight::of(epoch, peers.iter().copied()).without(epoch, self.members.me());
        let are_enough =
            self.with_own(epoch, &peers).is_supermajority() && theirs.includes_honest();
        are_enough.then_some(epoch.first_slot())
    }

    /// The latest poll that a quorum of the set in force has answered. Every later set must be heard too,
    /// or it may have gone on while this one replays its history.
    fn poll(&self, local: Local) -> Option<Poll> {
        let (in_force, members) = (&**self.quorum.epoch(), self.members);
        let own = Weight::of(in_force, members.me()).includes_honest().then_some(local.reached);
        let reached_by = |epoch: &Epoch| self.honest_max(epoch, |answer| answer.state.reached);
        let later = self.later_than(in_force).map(|epoch| (reached_by(epoch), epoch.first_slot()));
        let begun = later.filter(|(reached, first)| reached > first).map(|it| it.0);
        let reached = begun.chain(own).fold(reached_by(in_force), Slot::max);

        let (calendar, sure) = (members.calendar(), reached.max(local.reached).max(members.slot()));
        // One validator is believed for a retention beyond that. One that has been further still may be
        // right too, so its answer does not complete the poll.
        let last_believed = calendar.after(sure, calendar.retained());
        let is_near = |answer: &Answer| answer.state.reached <= last_believed;
        let near = self.answers().filter(|it| is_near(it.1)).map(|it| it.1.state.reached);
        // To its followers, this node's own slot is one validator's word too.
        let own =
            Some(local.reached).filter(|&it| it <= calendar.after(reached, calendar.retained()));
        let reached = near.chain(own).fold(reached, Slot::max);
        let counts_from = |answer: &Answer| is_near(answer).then_some(answer.asked_at);
        let answered_at =
            |epoch: &Epoch, are_enough: &dyn Fn(&[PeerId]) -> bool| match are_enough(&[]) {
                true => Some(self.now),
                false => self.greatest(epoch, counts_from, are_enough).flatten(),
            };
        let mut asked_at = answered_at(in_force, &|peers| self.are_quorum(in_force, peers));
        if self.are_quorum(in_force, &[]) {
            // This node's own stake says nothing of whether its slot is right.
            let others = members.count_others(in_force);
            let by_all = answered_at(in_force, &|peers| peers.len() >= others);
            asked_at = by_all.max(Some(self.now.before(MINORITY_PATIENCE)));
        }
        for peer in self.live_peers().filter(|_| !members.follows_clock()) {
            let by_link = self.records.get(&peer).and_then(|it| Some(it.answer?.asked_at));
            asked_at = asked_at.min(by_link.max(Some(self.now.before(MINORITY_PATIENCE))));
        }
        for epoch in self.later_than(in_force) {
            let by_set = answered_at(epoch, &|peers| self.with_own(epoch, peers).includes_honest());
            // A set that has this node links to it as soon as it runs. A large one is heard through any link.
            let is_any_enough = epoch.find(&members.key()).is_some() || quorum::is_large(epoch);
            let by_any = self.answers().map(|it| it.1.asked_at).max().filter(|_| is_any_enough);
            asked_at = asked_at.min(by_set.max(by_any));
        }
        let claims = || self.answers().map(|it| it.1.state.reached).chain([local.reached]);
        let last_possible = calendar.after(sure, MAX_LEAD_RETENTIONS * calendar.retained());
        let lead = claims().filter(|&it| it <= last_possible).fold(reached, Slot::max);
        Some(Poll {
            asked_at: asked_at?,
            reached,
            lead,
            claimed: claims().fold(reached, Slot::max),
        })
    }

    fn is_partitioned(&self) -> bool {
        let (epoch, members) = (self.epoch(), self.members);
        let live = self.sources().count();
        if live == 0 || members.is_outside() {
            // Other joiners and leavers hear of blocks no sooner than this one does.
            let in_touch =
                self.those(epoch, |it| it.answer.is_some_and(|it| !it.state.is_partitioned));
            return members.count_others(epoch) > 0 && !in_touch.iter().any(|&it| self.is_live(it));
        }
        if quorum::is_large(epoch) {
            return !self.reaches_quorum(epoch, |peer| self.is_live(peer));
        }
        let is_behind_nat = members.me().is_some_and(|me| members.is_hidden(me));
        let linkable = quorum::validators(epoch).filter(|&peer| {
            Some(peer) != members.me() && !(is_behind_nat && members.is_hidden(peer))
        });
        let (linked, lacked): (Vec<_>, Vec<_>) = linkable.partition(|&peer| self.is_live(peer));
        // A node behind NAT cannot see on which side the others behind NAT are, but its links can.
        let mut cut_off =
            self.those(epoch, |it| it.answer.is_some_and(|it| it.state.is_partitioned));
        cut_off.retain(|&peer| self.is_live(peer));
        let in_touch = self.those(epoch, |it| it.answer.is_some_and(|it| !it.state.is_partitioned));
        let vouching = in_touch.iter().filter(|&&peer| self.is_live(peer)).count();
        if self.is_unreached && 2 * vouching >= linked.len().max(1) {
            return false;
        }
        let are_links_cut_off =
            !lacked.is_empty() && Weight::by_count(cut_off.len(), linked.len()).is_majority();
        let (linked, lacked) = (Weight::of(epoch, linked), Weight::of(epoch, lacked));
        // If it reaches only a minority of those with addresses, all of them must say that they have a quorum.
        let is_in_minority = lacked.exceeds(linked) && !cut_off.is_empty();
        lacked.includes_honest() || (is_behind_nat && (is_in_minority || are_links_cut_off))
    }

    /// Leavers may keep an outrun set in use among themselves for longer than the current set does.
    fn has_left(&self) -> bool {
        // A dial that is refused can seem to succeed, but it never has a round trip.
        let mut answering = self.sources().filter(|link| link.rtt.is_some());
        self.members.has_left()
            || (self.members.has_only_outrun_epochs()
                && !answering.any(|link| self.epoch().validator(link.peer).is_some()))
    }
}
