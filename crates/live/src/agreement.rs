//! Whether this node goes by the same validator set as its peers.
//!
//! Each end of a link tells the other the fingerprints of its current and coming epochs, and again
//! when those change. A peer's word may be a lie, so the node counts as *outvoted* only when
//! validators with over a third of the stake have another set, and they outweigh those that agree.
//! It then signs and certifies nothing, calls no block missing, and is not ready.
//!
//! In a large network a node's links hold only a part of the stake. So while any of them differs it
//! *polls* the others, and keeps their words. That is slow, since one liar can bring it about. It is
//! fast while over a third of the stake differs, or most of its lane-mates and of those that it has
//! polled, whom nobody can join by dialling. A few rich validators can outvote a node that is linked to none of them, so
//! one that is outvoted says so, and its links then poll too. Those that cannot be dialled give [`pledges`], and answer [`challenges`].
//!
//! Other settings are weighed in the same way. A node that is outvoted on those may turn down its peers'
//! blocks, so it calls none missing and is not ready. Its own blocks are as good as ever, and it signs on.
//!
//! A follower hears only its upstreams. One honest one is enough, so it is outvoted only by all of them.

mod challenges;
mod pledges;
mod unheard;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};

use self::challenges::Challenges;
pub(crate) use self::challenges::{CHALLENGE, SETTINGS};
pub(crate) use self::pledges::PLEDGES;
use self::pledges::Pledges;
use crate::cx::Cx;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::signal::Signal;
use crate::wire::Message;
use crate::{Config, Epoch, PeerId, RosterStatus, Slot, Time};

/// The tag of its optional message.
pub(crate) const ROSTERS: u8 = 128;
/// And of the one by which a node says whether it is outvoted: in a large network, or by some that have no address.
pub(crate) const OUTVOTED: u8 = 154;
/// A message lists the current epoch, and as many coming ones as a node takes.
const MAX_EPOCHS: usize = 17;
/// A node in doubt dials so many at each housekeeping, and so hears a third of 1,000 within 20 s.
const DIALS: usize = 4;
/// Any other that polls dials one in this long. It asks for no word again that is younger than that.
const POLL_GAP: Duration = Duration::from_secs(1);
const FRESH: Duration = Duration::from_secs(30);
/// Such a link is kept for this long, which is several round trips.
const HEARING: Duration = Duration::from_secs(1);

/// What one node goes by.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Prints {
    settings: u64,
    /// The first slot and the fingerprint of each epoch, from the current one on.
    epochs: Vec<(Slot, u64)>,
    /// A peer says this only if it matters, and never if it is of an earlier release.
    details: Option<Details>,
}

/// It follows the epochs, and is shorter than one of them, so that an earlier release skips it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Details {
    max_block_bytes: u64,
    /// A bit for each epoch whose proposers the chain names, which its fingerprint does not show.
    told: u32,
}

pub(crate) struct Agreement {
    own: Prints,
    /// The settings that come before the longest block.
    timing: [u64; 3],
    /// Whether a peer has had other settings or named proposers, and whether peers have been told the details.
    are_details_due: bool,
    are_details_said: bool,
    /// One for each link, and while it polls one for each validator at most.
    heard: BTreeMap<PeerId, Prints>,
    /// The links that say that they are outvoted, and whether this node has said so.
    alarmed: BTreeSet<PeerId>,
    is_alarm_said: bool,
    pledges: Pledges,
    challenges: Challenges,
    settings_challenges: Challenges,
    status: RosterStatus,
    /// Whether the status must be worked out again.
    is_stale: bool,
    /// The slot when it last was. A pledge counts only from its set's first.
    slot: Slot,
    /// A network of so many validators links everybody to everybody.
    mesh_size: usize,
    /// Whether it polls, and whom it has dialled for that, and when.
    is_polling: bool,
    polled: BTreeMap<PeerId, Time>,
    poll_at: Time,
    /// Whether most lane-mates differ.
    does_lane_differ: bool,
    /// Whether so many differ that it polls fast.
    is_in_doubt: bool,
    /// Whether one side has over half of the stake, so that no further word could change the outcome.
    is_decided: bool,
    /// The position in the roster from which the next dials go on.
    next_dial: usize,
}

impl Agreement {
    pub fn new(config: &Config, members: &Membership) -> Self {
        let slot_ms = config.slot_duration.as_millis() as u64;
        let timing = [slot_ms, config.rounds_per_height.get(), config.calendar().retained()];
        let max_block_bytes = config.max_block_bytes;
        let details = Some(Details { max_block_bytes, told: told_of(members) });
        let settings = settings_print(timing, max_block_bytes);
        Self {
            own: Prints { settings, epochs: epochs_of(members), details },
            timing,
            are_details_due: false,
            are_details_said: false,
            heard: BTreeMap::new(),
            alarmed: BTreeSet::new(),
            is_alarm_said: false,
            pledges: Pledges::default(),
            challenges: Challenges::new(CHALLENGE),
            settings_challenges: Challenges::new(SETTINGS),
            status: RosterStatus::default(),
            is_stale: true,
            slot: members.slot(),
            mesh_size: config.tuning.overlay.entries as usize,
            is_polling: false,
            polled: BTreeMap::new(),
            poll_at: Time::ZERO,
            does_lane_differ: false,
            is_in_doubt: false,
            is_decided: false,
            next_dial: members.me().map_or(0, PeerId::index),
        }
    }

    /// As of the last housekeeping, slot or answer to Sync.
    pub fn status(&self) -> RosterStatus {
        self.status
    }

    /// What this node goes by.
    pub fn message(&self) -> Message {
        let details = self.own.details.filter(|it| it.told != 0 || self.are_details_said);
        Prints { details, ..self.own.clone() }.message()
    }

    pub fn on_link_up(&self, cx: &mut Cx, peer: PeerId) {
        cx.send(peer, self.message());
        if self.is_alarm_said {
            cx.send(peer, alarm(true));
        }
    }

    pub fn on_outvoted(&mut self, peer: PeerId, bytes: &[u8]) {
        if bytes == [1] {
            self.is_stale |= self.alarmed.insert(peer);
        } else if self.alarmed.remove(&peer) {
            if self.differs(peer) != Some(true) {
                self.pledges.forget_brought_by(peer);
            }
            // Those who differed may have come round, so they are due again.
            let is_at_odds =
                |it: &PeerId| self.heard.get(it).is_some_and(|its| self.is_at_odds(its));
            for suspect in Vec::from_iter(self.polled.keys().copied().filter(is_at_odds)) {
                self.polled.remove(&suspect);
            }
            self.is_stale = true;
        }
    }

    pub fn on_pledges(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        bytes: Bytes,
        config: &Config,
        peers: &Peers,
    ) {
        self.is_stale |= !bytes.is_empty();
        self.pledges.on_message(cx, peer, bytes, config, &peers.members);
    }

    pub fn on_challenge(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (tag, bytes): (u8, Bytes),
        config: &Config,
        peers: &Peers,
    ) {
        let (members, settings) = (&peers.members, (config.max_block_bytes, self.own.settings));
        let set = |slot| members.epoch_of(slot).map(|it| (it.first_slot(), it.fingerprint()));
        self.is_stale |= match tag {
            CHALLENGE => self.challenges.on_message(cx, peer, bytes, config, members, set),
            _ => self
                .settings_challenges
                .on_message(cx, peer, bytes, config, members, |_| Some(settings)),
        };
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.pledges.on_link_down(peer);
        self.challenges.on_link_down(peer);
        self.settings_challenges.on_link_down(peer);
        // It may have been the last link that differed.
        self.is_stale |= self.heard.contains_key(&peer) | self.alarmed.remove(&peer);
        if !self.is_polling {
            self.heard.remove(&peer);
        }
    }

    /// Bytes that make no sense are skipped, as a later release's would be.
    pub fn on_rosters(&mut self, peer: PeerId, bytes: Bytes) {
        if let Some(prints) = Prints::read(bytes) {
            self.are_details_due |= prints.settings != self.own.settings
                || prints.details.is_some_and(|it| it.told != 0);
            self.heard.insert(peer, prints);
            self.pledges.on_rosters(peer);
            self.challenges.on_rosters(peer);
            self.settings_challenges.on_rosters(peer);
            self.is_stale = true;
        }
    }

    /// Takes the last word of each upstream that a follower is connected to.
    pub fn on_upstreams(&mut self, words: impl Iterator<Item = Bytes>) {
        let mut status = RosterStatus::default();
        let words = Vec::from_iter(words.filter_map(Prints::read));
        words.iter().for_each(|its| _ = self.own.compare(its, &mut status));
        // Silence is no reason to think that it has come right.
        status.outvoted =
            status.differing == status.heard && (status.heard > 0 || self.status.outvoted);
        status.outvoted_on_settings = !words.iter().any(|its| self.suits(its))
            && (status.heard > 0 || self.status.outvoted_on_settings);
        self.status = status;
    }

    /// Whether an upstream's word shows that it goes by another set, or may have blocks that this node's settings turn down.
    pub fn differs_from(&self, word: Bytes) -> bool {
        Prints::read(word).is_some_and(|its| self.is_at_odds(&its))
    }

    /// Says whether this node's own epochs have changed.
    pub fn tend(&mut self, cx: &mut Cx, peers: &Peers) -> bool {
        let epochs = epochs_of(&peers.members);
        let has_changed = epochs != self.own.epochs;
        if has_changed {
            self.own.epochs = epochs;
            self.pledges.start_again();
            self.challenges.start_again();
            self.own.details.iter_mut().for_each(|it| it.told = told_of(&peers.members));
            peers.links.linked().iter().for_each(|&peer| self.on_link_up(cx, peer));
            // Those who have gone may have had the same news.
            self.forget_unlinked(peers);
            self.is_stale = true;
        }
        if self.are_details_due && !self.are_details_said {
            let before = self.message();
            self.are_details_said = true;
            if self.message() != before {
                peers.links.linked().iter().for_each(|&peer| self.on_link_up(cx, peer));
            }
        }
        self.tend_challenges(cx, peers);
        self.refresh(peers);
        let is_alarm = self.tend_pledges(cx, peers)
            || (self.is_large(peers) && (self.status.outvoted || self.status.outvoted_on_settings));
        if std::mem::replace(&mut self.is_alarm_said, is_alarm) != is_alarm {
            peers.links.linked().iter().for_each(|&peer| cx.send(peer, alarm(is_alarm)));
        }
        let is_hurried = self.is_in_doubt && !self.is_decided;
        if is_hurried {
            self.dial_more(cx, peers);
        }
        if self.is_polling && cx.now >= self.poll_at && (is_alarm || !is_hurried) {
            self.poll_one(cx, peers);
        }
        has_changed
    }

    /// Says whether this node is outvoted, and some of those links have no address.
    fn tend_pledges(&mut self, cx: &mut Cx, peers: &Peers) -> bool {
        let (mut differ, mut agree) = (Vec::new(), Vec::new());
        if self.status.differing > 0 {
            let is_heard = |&it: &PeerId| peers.links.is_recent(it) && self.heard.contains_key(&it);
            let links = peers.links.live().filter(is_heard);
            (differ, agree) = links.partition(|&it| self.differs(it) == Some(true));
            self.pledges.tend(cx, &agree, &differ, peers);
        }
        let links = [&agree[..], &differ].concat();
        self.pledges.warn(cx, if self.status.outvoted { &differ } else { &[] }, &links, peers)
    }

    /// Brings the status up to date with what has been heard.
    pub fn refresh(&mut self, peers: &Peers) {
        let slot = peers.members.slot();
        let is_new = std::mem::replace(&mut self.slot, slot) != slot;
        if std::mem::take(&mut self.is_stale) || (is_new && self.pledges.has_any()) {
            self.review(peers);
        }
    }

    /// Whether this node's settings let it take every block of a peer. A higher limit does no harm, so
    /// that can be raised one node at a time.
    fn suits(&self, its: &Prints) -> bool {
        self.suits_settings(its.details.map(|it| it.max_block_bytes), its.settings)
    }

    fn suits_settings(&self, limit: Option<u64>, settings: u64) -> bool {
        match limit.zip(self.own.details.map(|it| it.max_block_bytes)) {
            Some((theirs, own)) if theirs < own => settings == settings_print(self.timing, theirs),
            _ => settings == self.own.settings,
        }
    }

    /// Whether a word is a reason to hear more.
    fn is_at_odds(&self, its: &Prints) -> bool {
        !self.own.agrees(its) || !self.suits(its)
    }

    /// The stake that this node's settings suit, with its own, and the stake that they do not.
    fn weigh_settings(&self, members: &Membership) -> (u128, u128) {
        let epoch = members.current_epoch();
        let stake = |peer| u128::from(epoch.stake(peer));
        let (mut suited, mut others) = (members.me().map_or(0, stake), 0);
        let heard = self.heard.iter().map(|(&peer, its)| (peer, self.suits(its)));
        for (peer, suits) in heard.chain(self.unheard_settings()) {
            *if suits { &mut suited } else { &mut others } += stake(peer);
        }
        (suited, others)
    }

    /// The first slot of this node's current epoch, if validators with over two thirds of the stake
    /// are in it, counting this node, and whatever their slots. Its own stake may be most of that, so
    /// they must also have a third of the others' stake, without which those could prove it behind.
    pub fn confirmed_epoch(&self, members: &Membership) -> Option<Slot> {
        let (epoch, own) = (members.current_epoch(), self.own.epochs[0]);
        let fellows = self.heard.iter().filter(|(_, its)| its.epochs[0] == own).map(|(&it, _)| it);
        let stake = |peer| u128::from(epoch.stake(peer));
        let (theirs, mine) = (fellows.map(stake).sum::<u128>(), members.me().map_or(0, stake));
        let total = epoch.total_stake();
        let are_enough = 3 * (theirs + mine) > 2 * total && 3 * theirs >= total - mine;
        (own.0 == epoch.first_slot() && are_enough).then_some(own.0)
    }

    /// The peers that say they have a set which this node lacks, each with all its sets.
    pub fn later_sets(&self, members: &Membership) -> BTreeMap<PeerId, Vec<(Slot, u64)>> {
        let later = |(&peer, its): (_, &Prints)| Some((peer, its.later_set(members)?));
        self.heard.iter().filter_map(later).collect()
    }

    /// The same for one peer.
    pub fn later_set(&self, peer: PeerId, members: &Membership) -> Option<Vec<(Slot, u64)>> {
        self.heard.get(&peer)?.later_set(members)
    }

    /// The sets that a peer has last listed.
    pub fn sets_of(&self, peer: PeerId) -> &[(Slot, u64)] {
        self.heard.get(&peer).map_or(&[], |its| &its.epochs)
    }

    /// Where each peer says that its current epoch begins.
    pub fn current_epochs(&self) -> impl Iterator<Item = Slot> {
        self.heard.values().map(|its| its.epochs[0].0)
    }

    /// Whether the peer goes by another set, if it has said.
    pub fn differs(&self, peer: PeerId) -> Option<bool> {
        self.heard.get(&peer).map(|its| !self.own.agrees(its))
    }

    fn review(&mut self, peers: &Peers) {
        let (epoch, me) = (peers.members.current_epoch(), peers.members.me());
        let lane = me.and_then(|me| epoch.lanes().lane_of(me));
        let is_linked = |peer: PeerId| peers.links.get(peer).is_some();
        let is_mate = |peer: PeerId| epoch.lanes().lane_of(peer) == lane && is_linked(peer);
        let does_lane_differ = self.do_most_differ(is_mate);
        let counts = |&peer: &PeerId| is_linked(peer) && epoch.stake(peer) > 0;
        let does_any_differ = self.heard.iter().any(|(it, its)| counts(it) && self.is_at_odds(its));
        let has_cause = does_any_differ || self.alarmed.iter().any(counts);
        self.is_polling = does_lane_differ || (self.is_large(peers) && has_cause);
        // If the lane has changed sides, so may those who have gone.
        let has_changed =
            std::mem::replace(&mut self.does_lane_differ, does_lane_differ) != does_lane_differ;
        if has_changed || !self.is_polling {
            self.forget_unlinked(peers);
        }

        let stake = |peer| u128::from(epoch.stake(peer));
        let (mut agreeing, mut differing) = (me.map_or(0, stake), 0);
        let mut status = RosterStatus::default();
        for (&peer, its) in self.heard.iter().filter(|(peer, _)| epoch.validator(**peer).is_some())
        {
            match self.own.compare(its, &mut status) {
                true => agreeing += stake(peer),
                false => differing += stake(peer),
            }
        }
        differing += self.unheard_against(&peers.members).map(stake).sum::<u128>();
        status.differing_stake = differing as f64 / epoch.total_stake() as f64;
        // While most of those that it has drawn agree, so may all whom it has yet to try.
        let does_sample_differ =
            self.do_most_differ(|peer| is_mate(peer) || self.polled.contains_key(&peer));
        let is_hopeful = self.is_polling && self.is_large(peers) && !does_sample_differ;
        let untried = if is_hopeful { self.untried_stake(peers) } else { 0 };
        status.outvoted = 3 * differing > epoch.total_stake() && differing > agreeing + untried;
        let (suited, others) = self.weigh_settings(&peers.members);
        status.outvoted_on_settings = 3 * others > epoch.total_stake() && others > suited + untried;
        self.is_decided = 2 * differing.max(agreeing).min(suited.max(others)) > epoch.total_stake();
        self.is_in_doubt = self.is_polling
            && (3 * differing.max(others) > epoch.total_stake() || does_sample_differ);
        self.status = status;
    }

    fn is_large(&self, peers: &Peers) -> bool {
        peers.members.current_epoch().roster().validators().len() > self.mesh_size
    }

    fn untried_stake(&self, peers: &Peers) -> u128 {
        let epoch = peers.members.current_epoch();
        let is_untried = |peer: PeerId| {
            Some(peer) != peers.members.me()
                && !self.heard.contains_key(&peer)
                && !self.polled.contains_key(&peer)
                && !peers.links.seems_down(peer)
        };
        let untried = (epoch.roster().validators().iter())
            .filter(|it| it.address.is_some() && epoch.find(&it.key).is_some_and(is_untried));
        untried.map(|it| u128::from(it.stake)).sum()
    }

    fn do_most_differ(&self, is_counted: impl Fn(PeerId) -> bool) -> bool {
        let words = self.heard.iter().filter(|(peer, _)| is_counted(**peer));
        words.map(|(_, its)| if self.is_at_odds(its) { 1 } else { -1 }).sum::<i32>() > 0
    }

    fn forget_unlinked(&mut self, peers: &Peers) {
        self.heard.retain(|&peer, _| peers.links.get(peer).is_some());
        self.polled.clear();
    }

    /// Dials the richest that has not been tried, or else the one that was tried longest ago. If it is
    /// outvoted, those that differed come first, since they may have had the set since.
    fn poll_one(&mut self, cx: &mut Cx, peers: &Peers) {
        let (epoch, now) = (peers.members.current_epoch(), cx.now);
        self.poll_at = now + POLL_GAP;
        let with_address = epoch.roster().validators().iter().filter(|it| it.address.is_some());
        let open =
            with_address.filter_map(|validator| epoch.find(&validator.key)).filter(|&peer| {
                epoch.stake(peer) > 0
                    && peers.members.admits(peer)
                    && peers.links.get(peer).is_none()
                    && peers.links.may_dial(now, peer)
                    && self.polled.get(&peer).is_none_or(|&at| now - at >= FRESH)
            });
        let is_outvoted = self.status.outvoted || self.status.outvoted_on_settings;
        let is_suspect =
            |peer| is_outvoted && self.heard.get(&peer).is_some_and(|its| self.is_at_odds(its));
        let order = |&peer: &PeerId| {
            let lot = peer.index().wrapping_sub(self.next_dial);
            (!is_suspect(peer), self.polled.get(&peer).copied(), Reverse(epoch.stake(peer)), lot)
        };
        if let Some(peer) = open.min_by_key(order) {
            self.polled.insert(peer, now);
            self.is_stale = true;
            cx.raise(Signal::Connect(peer, HEARING));
        }
    }

    fn dial_more(&mut self, cx: &mut Cx, peers: &Peers) {
        let epoch = peers.members.current_epoch();
        let validators = epoch.roster().validators();
        let in_turn = (0..validators.len()).map(|step| (self.next_dial + step) % validators.len());
        let unheard = in_turn.filter_map(|at| {
            let (validator, peer) = (&validators[at], epoch.find(&validators[at].key)?);
            let is_of_use = validator.stake > 0 && validator.address.is_some();
            let is_unheard = peers.members.admits(peer) && !self.heard.contains_key(&peer);
            (is_of_use && is_unheard && peers.links.may_dial(cx.now, peer)).then_some((at, peer))
        });
        for (at, peer) in Vec::from_iter(unheard.take(DIALS)) {
            self.next_dial = at + 1;
            self.polled.insert(peer, cx.now);
            self.is_stale = true;
            cx.raise(Signal::Connect(peer, HEARING));
        }
    }

    pub fn check_invariants(&self, is_linked: impl Fn(PeerId) -> bool) {
        assert!(self.is_polling || self.heard.keys().all(|&peer| is_linked(peer)));
        assert!(self.alarmed.iter().all(|&peer| is_linked(peer)));
    }
}

fn alarm(is_outvoted: bool) -> Message {
    Message::Optional(OUTVOTED, vec![is_outvoted.into()].into())
}

fn settings_print([slot_ms, rounds, retained]: [u64; 3], max_block_bytes: u64) -> u64 {
    let numbers = [slot_ms, rounds, retained, max_block_bytes].map(u64::to_be_bytes);
    (&blake3::derive_key("swell 1 settings", numbers.as_flattened())[..]).get_u64()
}

/// The epochs that a message lists.
fn listed(members: &Membership) -> impl Iterator<Item = &Arc<Epoch>> {
    let current = members.current_epoch().first_slot();
    members.epochs().iter().filter(move |epoch| epoch.first_slot() >= current).take(MAX_EPOCHS)
}

fn epochs_of(members: &Membership) -> Vec<(Slot, u64)> {
    listed(members).map(|epoch| (epoch.first_slot(), epoch.fingerprint())).collect()
}

fn told_of(members: &Membership) -> u32 {
    listed(members).enumerate().map(|(at, epoch)| u32::from(epoch.is_told()) << at).sum()
}

impl Prints {
    /// Its sets, if this node lacks one. That may lie between two of its own.
    fn later_set(&self, members: &Membership) -> Option<Vec<(Slot, u64)>> {
        let is_lacked = |&(first, print): &(Slot, u64)| {
            members.epoch_of(first).is_some_and(|epoch| epoch.fingerprint() != print)
        };
        self.epochs.iter().any(is_lacked).then(|| self.epochs.clone())
    }

    /// Whether both would use one epoch when the later of their current ones begins. So it does not
    /// matter that one of them gets there a moment sooner.
    fn agrees(&self, other: &Self) -> bool {
        let slot = self.epochs[0].0.max(other.epochs[0].0);
        let then = |of: &Self| {
            let at = of.epochs.iter().rposition(|epoch| epoch.0 <= slot)?;
            let details = of.details.filter(|_| self.details.and(other.details).is_some());
            Some((of.epochs[at], details.map(|it| it.told >> at & 1)))
        };
        then(self) == then(other)
    }

    /// Whether it is in an earlier set than the other, and will not come to that.
    fn lacks_set(&self, other: &Self) -> bool {
        self.epochs[0].0 < other.epochs[0].0 && !self.agrees(other)
    }

    /// Counts another's word, and says whether it agrees.
    fn compare(&self, other: &Self, status: &mut RosterStatus) -> bool {
        let agrees = self.agrees(other);
        status.heard += 1;
        status.differing += usize::from(!agrees);
        status.other_settings += usize::from(other.settings != self.settings);
        let slot = self.epochs[0].0.max(other.epochs[0].0);
        let coming = |of: &Self| Vec::from_iter(of.epochs.iter().copied().filter(|it| it.0 > slot));
        status.other_next_epoch += usize::from(agrees && coming(other) != coming(self));
        agrees
    }

    fn message(&self) -> Message {
        let mut bytes = self.settings.to_be_bytes().to_vec();
        for &(first_slot, print) in &self.epochs {
            bytes.put_u64(first_slot);
            bytes.put_u64(print);
        }
        if let Some(Details { max_block_bytes, told }) = self.details {
            bytes.put_u64(max_block_bytes);
            bytes.put_u32(told);
        }
        Message::Optional(ROSTERS, bytes.into())
    }

    fn read(mut bytes: Bytes) -> Option<Self> {
        let (settings, mut epochs) = (bytes.try_get_u64().ok()?, Vec::new());
        while bytes.len() >= 16 && epochs.len() < MAX_EPOCHS {
            epochs.push((bytes.get_u64(), bytes.get_u64()));
        }
        let details = (bytes.len() == 12)
            .then(|| Details { max_block_bytes: bytes.get_u64(), told: bytes.get_u32() });
        (!epochs.is_empty()).then_some(Self { settings, epochs, details })
    }
}
