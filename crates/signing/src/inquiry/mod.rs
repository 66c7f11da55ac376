//! One round of asking peers what this key has signed, and the slots that their answers leave free.
//!
//! A restored disk looks sound, so every start makes an inquiry. So does every pause or standby in which
//! a twin may have signed. Each validator set is judged on its own:
//!
//! - With answers from two thirds of the stake, a signer of every certificate has answered. Only the spans that
//!   were shown are refused.
//! - A large set's [sample](Quorum) can pass with half of the stake, so all signers may be among the rest. It ends
//!   the wait, but the node also refuses every slot that it could have signed before the inquiry began. If one
//!   of those is its turn, it goes on asking.
//! - With fewer, the node waits for a few seconds, and then refuses those slots too. It signs later ones only
//!   if most of its [voters](Voters) have answered, since a twin may have the rest.
//! - A set's only validator needs no answer.
//!
//! A witness with a [gap](Gap) counts once the chain has passed it. Until then it shows only how far the chain has come.

mod answer;
mod gap;
mod questions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use swell_types::quorum::{self, Quorum};
use swell_types::seam::{Command, Links};
use swell_types::wire::signing::{Continuity, MAX_SPANS, Testimony};
use swell_types::{Epoch, IndexSet, Membership, PeerId, Slot, Time};

use self::answer::Answer;
use self::gap::Gap;
use self::questions::Questions;
use crate::Cx;
use crate::grants::voters::Voters;
use crate::slots::{coming_turns, could_sign, is_guessed};

/// A block with no certificate may be known to few, and links come up one by one. So even a quorum waits
/// for this many peers that have seen blocks, or for [`ANY_ANSWERS`], or for everybody, or for [`PATIENCE`].
const INFORMED_ANSWERS: usize = 3;
const ANY_ANSWERS: usize = 16;
/// How long after the first answer the node waits for more. A quorum ends the wait this long after its start.
const PATIENCE: Duration = Duration::from_secs(3);
/// A quorum still gives the others this long after the first answer, in which both ends of a link have dialled.
const LAST_CALL: Duration = Duration::from_secs(2);

/// Without most of its voters, a quorum may have missed a twin. The proposer's cap can hold back the dials
/// that would find it for some seconds, so the wait then lasts this long.
const VOTERS_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub(crate) struct Inquiry {
    began_at: Time,
    /// True if it ended with no answer, at a time when no set had another validator.
    had_nobody: bool,
    first_slot: Slot,
    /// The latest slot in which the chain can have been when the inquiry began. Absent until it is over.
    start: Option<Slot>,
    questions: Questions,
    /// The latest answer of each validator. An answer holds for every set, since nobody else signs with this key.
    answers: BTreeMap<PeerId, Answer>,
    first_answer_at: Time,
    /// When the wait ends if no quorum has answered.
    gives_up_at: Time,
    wait: Wait,
    /// The verdict on each set that has live or future slots, by its first slot.
    sets: BTreeMap<Slot, Verdict>,
    /// The sets whose verdicts end the wait, but of which a coming turn needs more answers.
    wanted: Vec<Quorum>,
    is_over: bool,
    /// True if the last inquiry allowed the current slot, and was voided by a pause too short for a takeover.
    pub follows_short_pause: bool,
    /// A twin may be active and only between two dials, as when peers have restarted. So answers are put off
    /// until one witness has this much.
    pub needs: Continuity,
    /// The last slot that a witness may have missed on whose answer a verdict rests.
    missed: Option<Slot>,
    /// From this slot on, gaps hide nothing: see [`Self::follow`].
    knows_from: Option<Slot>,
    /// The last [`Command::Evidence`].
    reported: Option<(usize, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    Running,
    /// The wait is over, but the chain has yet to tell a slot.
    Untold,
    /// The wait is over, and the chain was in this slot when the inquiry began.
    Over(Slot),
}

#[derive(Clone, Debug)]
enum Verdict {
    /// The answers so far allow nothing.
    Unknown(Quorum),
    /// They allow the slots that could not be signed before the inquiry, when witnesses were in this slot.
    Partial(Quorum, Slot),
    /// A large set's sample has answered. That allows the slots that could not be signed before the inquiry.
    Sampled(Quorum),
    /// Two thirds of the stake have answered.
    Complete,
}

impl Verdict {
    fn awaited(&self) -> Option<&Quorum> {
        match self {
            Self::Unknown(quorum) | Self::Partial(quorum, _) => Some(quorum),
            Self::Sampled(_) | Self::Complete => None,
        }
    }
}

impl Inquiry {
    pub fn new(now: Time, members: &Membership, nonce: [u8; 16]) -> Self {
        let is_alone = most_others(members) == 0;
        let complete = members.epochs().iter().filter(|_| is_alone);
        Self {
            began_at: now,
            had_nobody: is_alone,
            first_slot: members.slot(),
            start: None,
            questions: Questions::new(now, nonce),
            answers: BTreeMap::new(),
            first_answer_at: Time::NEVER,
            gives_up_at: Time::NEVER,
            wait: Wait::Running,
            sets: complete.map(|epoch| (epoch.first_slot(), Verdict::Complete)).collect(),
            wanted: Vec::new(),
            is_over: is_alone,
            follows_short_pause: false,
            needs: Continuity::None,
            missed: None,
            knows_from: None,
            reported: None,
        }
    }

    /// Takes over from the `last` inquiry of a process that has asked its voters. That inquiry has shown what earlier
    /// processes signed, and the grants keep a twin's slots apart. So no witness has missed a signature that matters.
    pub fn follow(&mut self, last: &Self, members: &Membership) {
        let is_clear = last.has_answers() && last.clears(members.slot(), members);
        self.knows_from = last.knows_from.or(is_clear.then_some(members.slot()));
    }

    /// True if two thirds of the stake, this node's included, are not far ahead of its slot.
    pub fn supports_slot(&self, seed: &[u8; 32], members: &Membership) -> bool {
        let near = self.witnesses(|it| it.slots[1] <= *members.live_slots().end());
        let near = near.chain(members.me()).map(|peer| peer.0).collect();
        let quorum = Quorum::new(seed, members.current_epoch(), members.me());
        self.has_answers()
            && (quorum.weight(&near).is_quorum()
                || quorum.is_sample_carried(|it| near.contains(it.0)))
    }

    /// True if two thirds of a set's stake, or its sample, have answered.
    pub fn has_quorum(&self) -> bool {
        self.has_answers() && self.sets.values().any(|it| it.awaited().is_none())
    }

    /// True if the answers so far allow some slots in the set of `slot`.
    pub fn has_verdict(&self, slot: Slot, members: &Membership) -> bool {
        match members.epoch_of(slot).and_then(|epoch| self.sets.get(&epoch.first_slot())) {
            Some(Verdict::Complete) => true,
            Some(Verdict::Sampled(_)) => self.start.is_some(),
            Some(Verdict::Partial(..)) => matches!(self.wait, Wait::Over(_)),
            Some(Verdict::Unknown(_)) | None => false,
        }
    }

    /// True if the evidence shows that this key has not signed `slot`.
    pub fn clears(&self, slot: Slot, members: &Membership) -> bool {
        let Some(epoch) = members.epoch_of(slot) else { return false };
        match (self.sets.get(&epoch.first_slot()), self.wait) {
            _ if Some(slot) <= self.missed => false,
            (Some(Verdict::Complete), _) => !self.is_shown_credibly(slot, epoch, members),
            (Some(Verdict::Sampled(_)), _) => {
                self.start.is_some_and(|start| !could_sign(start, slot, members))
                    && !self.is_shown_credibly(slot, epoch, members)
            }
            (Some(&Verdict::Partial(_, theirs)), Wait::Over(ours)) => {
                let start = if members.follows_clock() { ours } else { ours.max(theirs) };
                let mut spans = self.answers.values().flat_map(|answer| &answer.spans);
                !could_sign(start, slot, members) && !spans.any(|span| span.contains(&slot))
            }
            _ => false,
        }
    }

    /// True if the answers so far show that this key may have signed `slot`.
    pub fn shows(&self, slot: Slot, members: &Membership) -> bool {
        members.epoch_of(slot).is_some_and(|epoch| self.is_shown_credibly(slot, epoch, members))
    }

    /// One witness is believed for a retention before a span's last header. A liar could pair an old header
    /// with one from a wrong clock, so the rest of a span counts only if no more stake denies it.
    fn is_shown_credibly(&self, slot: Slot, epoch: &Epoch, members: &Membership) -> bool {
        let (mut showing, mut denying) = (None, 0);
        for (&peer, answer) in &self.answers {
            let ends = answer.spans.iter().filter(|it| it.contains(&slot)).map(|it| *it.end());
            match ends.min() {
                Some(end) if members.calendar().oldest(end) <= slot => return true,
                Some(_) => *showing.get_or_insert(0) += u128::from(epoch.stake(peer)),
                None if answer.is_complete && !answer.is_in_gap(slot) => {
                    denying += u128::from(epoch.stake(peer))
                }
                None => {}
            }
        }
        showing >= Some(denying)
    }

    /// True once the node waits no longer for the current set. It still takes later answers.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// True if the inquiry ended with no answer, since this node is its set's only validator.
    pub fn is_alone(&self) -> bool {
        self.is_over && !self.has_answers()
    }

    /// True if this node had nobody to ask when the inquiry ended, and has since been given a set with others.
    pub fn has_missed_peers(&self, members: &Membership) -> bool {
        self.had_nobody && most_others(members) > 0
    }

    pub fn needs_many_dials(&self, now: Time) -> bool {
        self.questions.needs_many_dials(now)
    }

    pub fn began_at(&self) -> Time {
        self.began_at
    }

    pub fn start(&self) -> Option<Slot> {
        self.start
    }

    /// True if the inquiry began in a chain's first slot, and no witness has seen a block of this key. A chain that
    /// tells its slots may count from one.
    pub fn is_launch(&self, members: &Membership) -> bool {
        let start = self.start.unwrap_or_else(|| self.latest_start(members));
        self.answers.values().all(|answer| answer.spans.is_empty())
            && members.calendar().height(start) <= u64::from(!members.follows_clock())
    }

    /// The witnesses' slots count, since this node's clock or chain may have been behind.
    pub fn latest_start(&self, members: &Membership) -> Slot {
        let counted = self.answers.values().filter(|answer| answer.counts(members));
        if !members.follows_clock() {
            return counted.map(|answer| answer.slots[0]).fold(members.slot(), Slot::max);
        }
        let (ours, calendar) = (self.first_slot.min(members.slot()), members.calendar());
        let theirs = counted.map(|answer| {
            let age = (answer.first_at - self.began_at).div_duration_f64(members.slot_duration());
            calendar.before(answer.slots[0], age as u64)
        });
        theirs.min().filter(|slot| slot > calendar.live(ours).end()).unwrap_or(ours)
    }

    /// True if every other validator of a set has given an answer that counts.
    pub fn has_heard_all(&self, epoch: &Epoch, members: &Membership) -> bool {
        quorum::validators(epoch).all(|it| Some(it) == members.me() || self.counts(it, members))
    }

    pub fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }

    pub fn on_link_up(&mut self, cx: &mut Cx, peer: PeerId) {
        self.questions.on_link_up(peer);
        self.ask(cx, [peer]);
    }

    /// True once for each question that was put to `witness` through `peer`.
    pub fn take_question(&mut self, peer: PeerId, witness: PeerId, nonce: [u8; 16]) -> bool {
        self.questions.take(peer, witness, nonce)
    }

    /// Puts off all answers, those so far too, until one witness has this much continuity.
    pub fn require(&mut self, continuity: Continuity) {
        if self.answers.values().all(|answer| answer.continuity < continuity) {
            self.needs = self.needs.max(continuity);
            self.answers.clear();
            (self.first_answer_at, self.gives_up_at) = (Time::NEVER, Time::NEVER);
        }
    }

    /// Takes an answer whose headers have been checked. A [review](Self::review) must follow.
    pub fn on_answer(
        &mut self,
        now: Time,
        members: &Membership,
        peer: PeerId,
        said: &Testimony,
        missed: Option<Slot>,
    ) {
        if said.continuity < self.needs {
            return;
        }
        self.needs = Continuity::None;
        // When a whole network starts, the one peer that remembers a block may be the last to link.
        if !self.answers.contains_key(&peer)
            && self.answers.len() < ANY_ANSWERS
            && self.informed() == 0
        {
            self.gives_up_at = now + PATIENCE;
        }
        self.first_answer_at = self.first_answer_at.min(now);
        let &Testimony { slot, is_complete, has_seen_blocks, continuity, .. } = said;
        let mut spans = Vec::from_iter(said.spans.0.iter().map(|(a, b)| a.slot..=b.slot));
        let earlier = self.answers.remove(&peer);
        let slots = [earlier.as_ref().map_or(slot, |it| it.slots[0]), slot];
        let first_at = earlier.as_ref().map_or(now, |it| it.first_at);
        let missed = self.knows_from.map_or(missed, |from| missed.min(from.checked_sub(1)));
        let gap = missed
            .map(|last| Gap::new(last, slot, earlier.as_ref().and_then(|it| it.gap), members));
        // The witness may have lost its disk since its earlier answer.
        for span in earlier.into_iter().flat_map(|it| it.spans) {
            if spans.len() < 4 * MAX_SPANS && !spans.contains(&span) {
                spans.push(span);
            }
        }
        self.answers.insert(
            peer,
            Answer { slots, first_at, is_complete, gap, has_seen_blocks, continuity, spans },
        );
    }

    fn informed(&self) -> usize {
        self.answers.values().filter(|answer| answer.has_seen_blocks).count()
    }

    fn counts(&self, peer: PeerId, members: &Membership) -> bool {
        self.answers.get(&peer).is_some_and(|answer| answer.counts(members))
    }

    /// The validators whose answers pass a test.
    fn witnesses(&self, test: impl Fn(&Answer) -> bool) -> impl Iterator<Item = PeerId> {
        self.answers.iter().filter(move |(_, answer)| test(answer)).map(|(&peer, _)| peer)
    }

    /// The validators whose answers count. This node is one, since it signs no receipt for its own block.
    fn heard(&self, members: &Membership) -> IndexSet {
        self.witnesses(|it| it.counts(members)).chain(members.me()).map(|peer| peer.0).collect()
    }

    /// True if two thirds of the stake have answered. Whatever its own stake, this node must hear somebody.
    fn has_two_thirds(&self, quorum: &Quorum, members: &Membership) -> bool {
        let heard = self.heard(members);
        let is_other =
            |peer| Some(peer) != members.me() && quorum.epoch().validator(peer).is_some();
        quorum.candidates().is_empty()
            || (heard.iter().map(PeerId).any(is_other) && quorum.weight(&heard).is_quorum())
    }

    /// True if two thirds of the stake, or a large set's sample, have answered.
    fn is_met(&self, quorum: &Quorum, members: &Membership) -> bool {
        self.has_two_thirds(quorum, members)
            || quorum.is_sample_carried(|peer| self.counts(peer, members))
    }

    /// True if a twin that is signing would by now have shown itself, at a voter that both have dialled. One that has
    /// not heard of this process may have a single link left. By the clock, [a start](crate::start) waits that out.
    fn has_sought_twin(&self, epoch: &Arc<Epoch>, members: &Membership) -> bool {
        let has_answered = |peer| self.answers.contains_key(&peer);
        let voters = || Voters::of(&members.key(), epoch);
        quorum::is_large(epoch)
            || match members.follows_clock() || self.is_launch(members) {
                true => voters().is_majority(has_answered),
                false => self.follows_short_pause || voters().peers().all(has_answered),
            }
    }

    /// True if those who have answered leave no majority for a twin. A key with much stake needs only two
    /// thirds, or it would stop while 30% are offline.
    fn outweighs_twin(&self, quorum: &Quorum, members: &Membership) -> bool {
        let answered = self.answers.keys().copied().chain(members.me()).map(|it| it.0).collect();
        quorum::is_large(quorum.epoch())
            || quorum.weight(&answered).is_quorum()
            || Voters::of(&members.key(), quorum.epoch()).is_majority(|it| answered.contains(it.0))
    }

    /// Brings the verdicts up to date, and asks the linked validators whose answers are still needed.
    /// A `turn` is one of this node's slots that needs an answer from every validator of its set.
    pub fn review(&mut self, cx: &mut Cx, has_seen_blocks: bool, turn: Option<Slot>) {
        let members = cx.members;
        let live = members.epoch_of(*members.live_slots().start()).map_or(0, |it| it.first_slot());
        self.sets.retain(|&first, _| first >= live && members.has_epoch(first));
        for epoch in members.epochs().iter().filter(|epoch| epoch.first_slot() >= live) {
            self.sets.entry(epoch.first_slot()).or_insert_with(|| {
                Verdict::Unknown(Quorum::new(&cx.config.seed, epoch, members.me()))
            });
        }
        self.update_wait(cx.now, members);
        self.had_nobody |= !self.has_answers() && most_others(members) == 0;

        let has_heard_enough = self.informed() >= INFORMED_ANSWERS
            || self.answers.len() >= most_others(members).min(ANY_ANSWERS);
        let current = members.current_epoch();
        let awaited = Vec::from_iter(self.sets.values().filter_map(Verdict::awaited).cloned());
        self.update_missed(members);
        for quorum in &self.wanted {
            let first_slot = quorum.epoch().first_slot();
            if matches!(self.sets.get(&first_slot), Some(Verdict::Sampled(_)))
                && self.has_two_thirds(quorum, members)
            {
                self.sets.insert(first_slot, Verdict::Complete);
            }
        }
        for quorum in awaited {
            let first_slot = quorum.epoch().first_slot();
            let has_waited = self.has_waited(cx.now, members)
                || (has_heard_enough && self.has_sought_twin(quorum.epoch(), members));
            let verdict = match has_waited && self.is_met(&quorum, members) {
                true if self.has_two_thirds(&quorum, members) => Verdict::Complete,
                true if self.follows_short_pause || self.is_launch(members) => Verdict::Complete,
                true => Verdict::Sampled(quorum),
                false => self.judge_minority(cx, quorum, has_seen_blocks),
            };
            self.sets.insert(first_slot, verdict);
        }
        self.is_over |= self.wait != Wait::Running
            || self.sets.get(&current.first_slot()).is_some_and(|it| it.awaited().is_none());
        self.update_start(members);
        self.update_wanted(cx, turn);

        let (answers, is_complete) = (self.answers.len(), has_heard_enough);
        if self.reported.replace((answers, is_complete)) != Some((answers, is_complete)) {
            cx.command(Command::Evidence { answers, is_complete });
        }
        let linked = cx.linked;
        self.ask(cx, linked.iter().copied());
    }

    /// True if no more answers are worth waiting for. A validator that is alone in its set waits for later
    /// sets, since its clock may be slow, or its chain may replay slots that only they remember.
    fn has_waited(&self, now: Time, members: &Membership) -> bool {
        let current = members.current_epoch();
        let is_heard = |peer| Some(peer) == members.me() || self.answers.contains_key(&peer);
        self.wait != Wait::Running
            || match members.count_others(current) {
                0 => now - self.began_at > PATIENCE,
                _ => quorum::validators(current).all(is_heard),
            }
    }

    fn update_missed(&mut self, members: &Membership) {
        if !self.wanted.is_empty() || self.sets.values().any(|it| it.awaited().is_some()) {
            let gaps =
                self.answers.values().filter(|it| it.counts(members)).filter_map(|it| it.gap);
            self.missed = self.missed.max(gaps.map(|gap| gap.last).max());
        }
        // A later slot was read from a wrong clock.
        if members.follows_clock() {
            self.missed = self.missed.min(Some(*members.live_slots().end()));
        }
    }

    fn update_start(&mut self, members: &Membership) {
        self.start = match self.start {
            Some(start) if members.follows_clock() => Some(start.min(members.slot())),
            None if self.is_over && !is_guessed(members) => Some(self.latest_start(members)),
            start => start,
        };
    }

    /// Hearing all of a large set would take longer than a turn lasts, so that is not tried.
    fn update_wanted(&mut self, cx: &Cx, turn: Option<Slot>) {
        let members = cx.members;
        let small = turn.and_then(|it| members.epoch_of(it)).filter(|it| !quorum::is_large(it));
        let all = small.map(|epoch| Quorum::new(&cx.config.seed, epoch, members.me()));
        let recent = self.start.filter(|&start| *members.live_slots().start() <= start);
        let sampled = recent.and_then(|start| {
            let mut turns = coming_turns(members).filter(|&it| could_sign(start, it, members));
            turns.find_map(|slot| match self.sets.get(&members.epoch_of(slot)?.first_slot()) {
                Some(Verdict::Sampled(quorum)) => Some(quorum.clone()),
                _ => None,
            })
        });
        self.wanted = all.into_iter().chain(sampled).collect();
    }

    fn update_wait(&mut self, now: Time, members: &Membership) {
        let slot = members.slot();
        if members.count_others(members.current_epoch()) == 0 {
            self.first_slot = self.first_slot.min(slot);
        }
        self.wait = match self.wait {
            Wait::Running if now <= self.deadline(members) => Wait::Running,
            Wait::Running if self.awaits_voters(now, members) => Wait::Running,
            Wait::Over(start) => Wait::Over(start.min(slot)),
            _ if members.follows_clock() => Wait::Over(self.first_slot.min(slot)),
            _ if members.time_into_slot(now).is_none() => Wait::Untold,
            _ => Wait::Over(slot),
        };
    }

    fn awaits_voters(&self, now: Time, members: &Membership) -> bool {
        let epoch = members.current_epoch();
        now - self.began_at < VOTERS_PATIENCE
            && self.informed() > 0
            && !(self.follows_short_pause || self.is_launch(members) || quorum::is_large(epoch))
            && !Voters::of(&members.key(), epoch).is_majority(|it| self.answers.contains_key(&it))
    }

    fn deadline(&self, members: &Membership) -> Time {
        let current = self.sets.get(&members.current_epoch().first_slot());
        if current.and_then(Verdict::awaited).is_some_and(|it| !self.is_met(it, members)) {
            return self.gives_up_at;
        }
        let last_call = if self.informed() == 0 { LAST_CALL } else { Duration::ZERO };
        self.gives_up_at.min((self.began_at + PATIENCE).max(self.first_answer_at + last_call))
    }

    /// The verdict on a set of which no quorum has answered.
    fn judge_minority(&self, cx: &Cx, quorum: Quorum, has_seen_blocks: bool) -> Verdict {
        let (members, epoch) = (cx.members, quorum.epoch());
        let has_signed = cx.config.last_signed.is_some();
        // A chain that has lost its own state tells old slots again, and a few peers that have seen no block
        // cannot say how far it had come. A large set must begin even if half of it cannot be dialled.
        let knows_start = members.follows_clock()
            || has_signed
            || has_seen_blocks
            || self.informed() > 0
            || (quorum::is_large(epoch) && self.answers.len() >= ANY_ANSWERS);
        // The earliest slot of the witnesses that `slot_of` accepts. Those that cannot read their disks, or
        // have a gap that it does not accept, may have certified any slot.
        let earliest = |slot_of: &dyn Fn(&Answer) -> Option<Slot>| {
            let unread = self.witnesses(|it| !it.is_complete || slot_of(it).is_none());
            let is_hidden = quorum.includes_honest(&unread.map(|peer| peer.0).collect())
                && !(has_signed && quorum.weight(&self.heard(members)).includes_honest());
            let witnesses = (self.answers.iter())
                .filter(|(peer, it)| epoch.validator(**peer).is_some() && it.is_sound(members));
            witnesses.filter_map(|(_, it)| slot_of(it)).min().filter(|_| !is_hidden)
        };
        let open_gap = |it: &Answer| it.open_gap(members);
        let slot = earliest(&|it| open_gap(it).is_none().then_some(it.slots[0])).or_else(|| {
            // A gap may last until a block is signed. So only what could be signed before its end is refused.
            let end = self.answers.values().filter_map(|it| open_gap(it)?.reached_in).min()?;
            let slot = earliest(&|it| open_gap(it).map_or(Some(it.slots[0]), |gap| gap.reached_in));
            Some(slot?.max(end))
        });
        match slot {
            Some(slot) if knows_start && self.outweighs_twin(&quorum, members) => {
                Verdict::Partial(quorum, slot)
            }
            _ => Verdict::Unknown(quorum),
        }
    }

    fn ask(&mut self, cx: &mut Cx, peers: impl IntoIterator<Item = PeerId>) {
        let awaited = || self.sets.values().filter_map(Verdict::awaited).chain(&self.wanted);
        if awaited().next().is_none() {
            return;
        }
        for peer in peers {
            if !self.counts(peer, cx.members)
                && (!self.is_over || awaited().any(|it| it.epoch().validator(peer).is_some()))
            {
                self.questions.ask(cx, peer);
            }
        }
    }

    /// Dials, or asks through a relay, the validators of this node's own sets that are needed and not linked.
    pub fn reach_out(&mut self, cx: &mut Cx, links: &Links, rng: &mut impl Rng) {
        let members = cx.members;
        let is_own = |it: &&Quorum| it.epoch().find(&members.key()).is_some();
        let awaited =
            Vec::from_iter(self.sets.values().filter_map(Verdict::awaited).filter(is_own));
        let is_needed = |peer| !self.answers.get(&peer).is_some_and(|it| it.counts(members));
        self.questions.reach_out(cx, &awaited, &self.wanted, is_needed, links, rng);
    }
}

/// The most other validators that any set has.
fn most_others(members: &Membership) -> usize {
    members.epochs().iter().map(|epoch| members.count_others(epoch)).max().unwrap_or(0)
}
