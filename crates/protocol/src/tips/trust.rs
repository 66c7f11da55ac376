//! Whose tips a follower asks for, and which are enough to be believed.
//!
//! It believes what most of its named upstreams say, or validators with over a third of the stake. For a new set
//! that is the stake of the set before. So one liar decides nothing, unless it is the only upstream.
//!
//! It asks for validators' tips only while the named keys are silent or disagree. It then draws a few by stake, and
//! replaces those that it does not hear. In a large set those hold too little stake, so while most named keys are
//! silent, most of the drawn ones may tell slots and proposers too. That is most by number and by stake, and the silent
//! ones count against them, or a few small validators would decide whenever the others are cut off. They never vouch for a set.
//!
//! A slot may be a chain's mistake. The follower goes back once enough keys are in an earlier one, and too few in its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::quorum::Weight;
use swell_types::wire::tips::{SetName, Turn};
use swell_types::{Epoch, Membership, PeerId, PublicKey, Slot, Time};

use super::backfill::Backfill;
use super::board::{Board, Voice};
use super::fetch::Fetcher;
use super::{Cx, Output};
use crate::relay::PATIENCE;

/// So many validators are drawn. They hold over a third of 35 equal stakes.
const DRAWN: usize = 12;
/// Drawn validators that lack the stake decide nothing unless so many agree.
const LEAST_DRAWN: usize = 3;
/// Named keys may lag behind each other for this long before validators are asked.
const LAG: Duration = Duration::from_millis(500);
/// Validators are asked for this long after the named keys have last failed.
const FALLBACK: Duration = Duration::from_secs(10);
/// The slot goes back only after this long with no support, so that validators are asked if named keys merely lag.
const RETREAT: Duration = Duration::from_millis(1500);
/// A chain that has told the node something overrides tips for this long, or for so many slots if that is more.
const OVERRIDE: (Duration, u32) = (Duration::from_secs(10), 4);

pub struct Trust {
    pub fetcher: Fetcher,
    pub backfill: Backfill,
    pub slot_told_at: Option<Time>,
    pub proposer_told_at: Option<Time>,
    /// True if enough keys are heard to decide a slot.
    pub has_quorum: bool,
    pub first_lacked_set: Option<Slot>,
    /// The highest slot that a named key had reached at this time. Most of them have yet to be seen there.
    claimed: (Slot, Time),
    /// When the named keys were last enough, and agreed on all sets.
    settled_at: Time,
    fallback_until: Time,
    /// Since when enough keys have been before this node's live slots, and too few within them.
    ahead_since: Option<Time>,
    /// Each drawn validator, and when it was drawn.
    drawn: BTreeMap<PublicKey, Time>,
    draws: u64,
}

/// The voices that are heard at one moment.
struct Jury<'a> {
    voices: Vec<Voice<'a>>,
    named: &'a [PublicKey],
    /// The drawn validators, if most named keys are not heard.
    drawn: Vec<PublicKey>,
}

impl Jury<'_> {
    fn signers(&self, agrees: impl Fn(&Voice) -> bool) -> Vec<PublicKey> {
        self.voices.iter().filter(|it| agrees(it)).map(|it| it.signer).collect()
    }

    fn are_most_named(&self, signers: &[PublicKey]) -> bool {
        2 * self.named.iter().filter(|key| signers.contains(key)).count() > self.named.len()
    }

    fn vouches(&self, signers: &[PublicKey], stakes: Option<&Epoch>) -> bool {
        let weight = |epoch| Weight::of(epoch, signers.iter().filter_map(|key| epoch.find(key)));
        self.are_most_named(signers) || stakes.is_some_and(|epoch| weight(epoch).includes_honest())
    }

    /// Whether these keys are enough for a slot or a proposer.
    fn tells(&self, members: &Membership, agrees: impl Fn(&Voice) -> bool) -> bool {
        let signers = self.signers(agrees);
        let epoch = members.current_epoch();
        let (ayes, noes): (Vec<_>, Vec<_>) = self.drawn.iter().partition(|it| signers.contains(it));
        let weight =
            |keys: &[&PublicKey]| Weight::of(epoch, keys.iter().filter_map(|it| epoch.find(it)));
        self.vouches(&signers, Some(epoch))
            || (ayes.len() >= LEAST_DRAWN
                && ayes.len() > noes.len()
                && weight(&ayes).exceeds(weight(&noes)))
    }

    /// The latest slot that enough keys are in, or beyond.
    fn slot(&self, members: &Membership) -> Option<Slot> {
        let slots = BTreeSet::from_iter(self.voices.iter().filter_map(|voice| voice.slot));
        slots.into_iter().rev().find(|&slot| self.tells(members, |voice| voice.slot >= Some(slot)))
    }
}

/// False for a stranger, whose tips a child may have asked for.
pub fn is_juror(cx: &Cx, key: &PublicKey) -> bool {
    cx.config.upstreams.contains(key) || cx.members.is_validator(key)
}

/// How far a signer's chain has come.
fn reach(voice: &Voice) -> Slot {
    voice.turns.iter().map(|turn| turn.slot).chain(voice.slot).max().unwrap_or(0)
}

fn is_recent(at: Option<Time>, now: Time, members: &Membership) -> bool {
    at.is_some_and(|at| now - at < OVERRIDE.0.max(members.slot_duration() * OVERRIDE.1))
}

impl Trust {
    pub fn new(now: Time) -> Self {
        Self {
            fetcher: Fetcher::default(),
            backfill: Backfill::default(),
            slot_told_at: None,
            proposer_told_at: None,
            has_quorum: false,
            first_lacked_set: None,
            claimed: (0, now),
            settled_at: now,
            fallback_until: Time::ZERO,
            ahead_since: None,
            drawn: BTreeMap::new(),
            draws: 0,
        }
    }

    /// False if a clock and a schedule, or the node's own chain, give it all slots and proposers.
    pub fn needs_tips(&self, now: Time, members: &Membership) -> bool {
        let is_chain_there = is_recent(self.slot_told_at.max(self.proposer_told_at), now, members);
        (!members.follows_clock() || members.current_epoch().is_told()) && !is_chain_there
    }

    fn jury<'a>(&self, cx: &Cx<'a>, board: &'a Board) -> Jury<'a> {
        let mut voices = board.voices(cx.now);
        voices.retain(|voice| is_juror(cx, &voice.signer));
        let mut jury = Jury { voices, named: &cx.config.upstreams, drawn: Vec::new() };
        if !jury.are_most_named(&jury.signers(|_| true)) {
            jury.drawn = self.drawn.keys().copied().collect();
        }
        jury
    }

    /// The keys whose tips to ask for now.
    pub fn signers(&mut self, cx: &Cx, board: &Board) -> BTreeSet<PublicKey> {
        let (now, jury) = (cx.now, self.jury(cx, board));
        let named = || jury.voices.iter().filter(|it| jury.named.contains(&it.signer));
        if jury.are_most_named(&jury.signers(|voice| reach(voice) >= self.claimed.0)) {
            self.claimed = (named().map(reach).max().unwrap_or(0), now);
        }
        // A false slot may have been put right.
        self.claimed.0 = self.claimed.0.min(named().map(reach).max().unwrap_or(0));
        let new_sets = Vec::from_iter(named().flat_map(|voice| self.new_sets(cx.members, voice)));
        if new_sets.iter().all(|set| jury.are_most_named(&jury.signers(|it| has_set(it, set)))) {
            self.settled_at = now;
        }
        if now - self.claimed.1.min(self.settled_at + LAG) >= LAG {
            self.fallback_until = now + FALLBACK;
        }
        match now < self.fallback_until {
            true => self.draw(cx, board),
            false => self.drawn.clear(),
        }
        cx.config.upstreams.iter().chain(self.drawn.keys()).copied().collect()
    }

    /// Replaces the drawn validators that are silent or have left.
    fn draw(&mut self, cx: &Cx, board: &Board) {
        let epoch = cx.members.current_epoch();
        self.drawn.retain(|key, &mut at| {
            epoch.find(key).is_some() && (cx.now - at < PATIENCE || board.hears(cx.now, key))
        });
        while self.drawn.len() < DRAWN {
            let validators = epoch.roster().validators().iter();
            let mut others =
                validators.filter(|it| it.stake > 0 && !self.drawn.contains_key(&it.key));
            let total: u128 = others.clone().map(|it| u128::from(it.stake)).sum();
            self.draws += 1;
            let hash = blake3::keyed_hash(
                &cx.config.seed,
                &[b"tips", &self.draws.to_be_bytes()[..]].concat(),
            );
            let random = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32"));
            let Some(mut left) = random.checked_rem(total) else { return };
            let drawn = others
                .find(|it| left.checked_sub(it.stake.into()).map(|rest| left = rest).is_none());
            self.drawn.insert(drawn.expect("the number is below the total").key, cx.now);
        }
    }

    /// Tells the driver all that enough tips say, and that the node does not know.
    pub fn decide(&mut self, cx: &mut Cx, board: &Board, sources: &[PeerId]) {
        let (members, jury) = (cx.members, self.jury(cx, board));
        self.has_quorum = jury.tells(members, |_| true);
        if !members.follows_clock() && !is_recent(self.slot_told_at, cx.now, members) {
            self.tell_slot(cx, &jury);
        }
        if !is_recent(self.proposer_told_at, cx.now, members) {
            name_proposers(cx, &jury);
        }
        let lacked = self.lacked_sets(members, &jury);
        self.first_lacked_set = lacked.first().map(|copies| copies[0].first_slot);
        // The set in force goes first, then the coming ones, and then those of the past.
        let begun = lacked.iter().rposition(|copies| copies[0].first_slot <= members.slot());
        match lacked.into_iter().nth(begun.unwrap_or(0)) {
            Some(copies) => self.fetcher.tend(cx, Some(copies), sources),
            None => {
                let (copies, vouchers) = self.backfill.tend(cx, sources).unzip();
                self.fetcher.tend(cx, copies, &vouchers.unwrap_or_default());
            }
        }
    }

    fn tell_slot(&mut self, cx: &mut Cx, jury: &Jury) {
        let (now, members) = (cx.now, cx.members);
        let (told, first_live) = (jury.slot(members), *members.live_slots().start());
        // One liar with an early slot lowers `told` while others are silent, so enough keys must be early themselves.
        let is_ahead = told < Some(first_live)
            && jury.tells(members, |voice| voice.slot.is_some_and(|slot| slot < first_live));
        self.ahead_since = is_ahead.then(|| self.ahead_since.unwrap_or(now));
        let is_guess = members.time_into_slot(now).is_none();
        match told {
            Some(slot) if is_guess || slot > members.slot() => cx.tell(Output::Slot(slot)),
            Some(slot) if self.ahead_since.is_some_and(|since| now - since >= RETREAT) => {
                self.ahead_since = None;
                cx.tell(Output::Retreat(slot));
            }
            _ => {}
        }
    }

    /// The sets that a signer names, and that this node has a use for and lacks.
    fn new_sets<'a>(&self, members: &Membership, voice: &Voice<'a>) -> Vec<&'a SetName> {
        let first = members.epochs()[0].first_slot();
        let has_expired = |set: &SetName| {
            let mut later =
                voice.sets.iter().map(|it| it.first_slot).filter(|&it| it > set.first_slot);
            later.any(|it| it <= members.oldest_slot())
        };
        let is_new = |set: &&SetName| {
            set.first_slot > first
                && !members.has_epoch(set.first_slot)
                && !self.fetcher.has_taken(set.first_slot)
                && !has_expired(set)
        };
        voice.sets.iter().filter(is_new).collect()
    }

    /// The new sets that enough keys vouch for, oldest first. Each is named once by each of those keys.
    fn lacked_sets(&self, members: &Membership, jury: &Jury) -> Vec<Vec<SetName>> {
        let mut all = BTreeMap::<_, BTreeMap<PublicKey, SetName>>::new();
        for voice in &jury.voices {
            for set in self.new_sets(members, voice) {
                all.entry((set.first_slot, set.fingerprint))
                    .or_default()
                    .insert(voice.signer, *set);
            }
        }
        all.retain(|&(first_slot, _), names| {
            let before = members.epoch_of(first_slot).map(|epoch| &**epoch);
            jury.vouches(&Vec::from_iter(names.keys().copied()), before)
        });
        all.into_values().map(|names| names.into_values().collect()).collect()
    }
}

fn has_set(voice: &Voice, set: &SetName) -> bool {
    voice.sets.iter().any(|it| (it.first_slot, it.fingerprint) == (set.first_slot, set.fingerprint))
}

fn name_proposers(cx: &mut Cx, jury: &Jury) {
    let members = cx.members;
    let turns = jury.voices.iter().flat_map(|voice| voice.turns).map(|turn| turn.slot);
    for slot in BTreeSet::from_iter(turns.filter(|&slot| slot >= members.oldest_slot())) {
        let Some(epoch) = members.epoch_of(slot).filter(|_| members.is_untold(slot)) else {
            continue;
        };
        let is_of_slot = |it: &&Turn| (it.slot, it.set) == (slot, epoch.first_slot());
        let known = members.proposers(slot);
        let named = jury.voices.iter().filter_map(|voice| voice.turns.iter().find(is_of_slot));
        let named = named.flat_map(|turn| turn.positions.iter().take(epoch.max_proposers()));
        for position in BTreeSet::from_iter(named) {
            let key = epoch.roster().validators().get(position as usize).map(|it| it.key);
            let names_it = |voice: &Voice| {
                voice
                    .turns
                    .iter()
                    .find(is_of_slot)
                    .is_some_and(|it| it.positions.contains(position))
            };
            if let Some(key) = key.filter(|key| !known.contains(key))
                && jury.tells(members, names_it)
            {
                cx.tell(Output::Proposer(slot, key));
            }
        }
    }
}
