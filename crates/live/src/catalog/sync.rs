//! Comparing lists of slots with peers, to learn of blocks that were missed.
//!
//! Every node asks a random peer now and then. A node that has just started asks all its contacts, and
//! also for the headers that it signed itself: its disk may have forgotten some. The answers also show
//! whether its slot is far behind its peers'. [`witnesses`] says whose word is enough for either.
//!
//! If too few answer, the node begins all the same, and withholds only the slots that it could have
//! signed before it started. If nothing shows which those are, it withholds all. However many answer,
//! it withholds those that any has [warned](warnings) it of.

mod answers;
mod footing;
mod jury;
mod passes;
mod survey;
mod traces;
mod warnings;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;

pub use self::answers::Aside;
pub(crate) use self::answers::{Answers, UNSURE};
pub(crate) use self::footing::{BACKED_FOR, TIP, Tip, shows_replay};
use self::jury::Jury;
pub(crate) use self::passes::Passes;
pub(crate) use self::survey::Survey;
pub(crate) use self::traces::{MAX_SPANS, SPANS, Traces};
pub use self::traces::{Span, spans_from_bytes, spans_to_bytes};
use self::warnings::Warnings;
use self::witnesses::{Telling, Witnesses, Word, count_others};
use super::Catalog;
use crate::cx::Cx;
use crate::membership::{Membership, Turn};
use crate::peers::Peers;
use crate::signal::Signal;
use crate::wire::Message;
use crate::{Config, Epoch, IndexSet, PeerId, Slot, Time};

/// How often a peer is asked: four times in a slot of 6 s.
const SYNC_GAP: Duration = Duration::from_millis(1500);
/// A peer that shows a header which this node lacks is asked for it. That is done for each key once in this long.
const ASK_BACK_GAP: Duration = Duration::from_secs(60);
/// One question covers this many heights. Where more are retained, every second question is for the
/// newest, and the others go through the rest.
pub(super) const SPAN: u64 = 256;
/// A starting node is sent this many of its own headers, the newest. It can sign for no older slot.
const MAX_OWN: usize = 256;
/// A starting node waits at least until this many peers that know of blocks have answered, since one may lie.
const INFORMED_ANSWERS: usize = 3;
/// This many answers of any kind will also do for that. Peers that know of no block may have lost
/// their disks too.
const ANY_ANSWERS: usize = 16;
/// So long after the first answer it waits for no more. With none it signs nothing, since no peer would get the block.
/// While no peer knows of any block, the wait begins again with each answer: links come slowly when many
/// nodes start at once, and the peer that remembers may be the last. Once only a third is left it does not, or
/// liars could draw it out.
const PATIENCE: Duration = Duration::from_secs(3);
/// That last third has until this long after the first answer, and [`PATIENCE`] after the start. Both
/// ends of a link have dialled by then, and a publish that came with the start is still waiting.
const LAST_CALL: Duration = Duration::from_secs(2);
/// A header that reaches anybody reaches everybody within this long.
const HEADER_TIME: Duration = Duration::from_secs(1);
/// So many more peers are asked at each housekeeping for no header but this node's own, or for none.
const SHORT_QUESTIONS: usize = 48;
/// When a peer turns out to be ahead, or no longer so, this many others are asked. If all are ahead the
/// questions soon reach everybody, and if only a third say so they die out.
const FOLLOW_UPS: usize = 2;
/// Where the leeway is more slots than this, a word that is further behind may only have been held up by a pause.
const LATE: u64 = 4;
/// So many jurors are dialled at each housekeeping. So are as many others while most contacts are
/// ahead, and a third of 1,000 then takes 11 s. Each link is kept for several round trips.
const DIALS: usize = 8;
const HEARING: Duration = Duration::from_secs(1);
/// A node whose turn is near dials so many jurors, though it may not need them all.
const HURRIED_DIALS: usize = 32;
/// One that has nothing to sign dials so many, or a network that starts together would double its links.
const IDLE_DIALS: usize = 2;

/// The slots that this node may have signed before it started.
#[derive(Clone, Copy)]
struct Doubt {
    /// The slot in which it started, as far as it knows.
    slot: Slot,
    /// Whether the key is new, and nothing shows that the chain had begun.
    is_chain_new: bool,
    /// Whether `slot` is a guess that the chain has yet to put right.
    is_guess: bool,
}

impl Doubt {
    /// A block can be signed early: for one of the next rounds, or for the first of the next heights.
    fn covers(&self, slot: Slot, members: &Membership) -> bool {
        let steps = if self.is_chain_new { 0 } else { members.leeway() - 1 };
        let [round, first] = members.calendar().following(self.slot, steps);
        slot <= round || (slot <= first && slot == members.calendar().before(slot, 0))
    }
}

pub(crate) struct Sync {
    started_at: Time,
    slots_follow_clock: bool,
    is_key_new: bool,
    /// Whether its key is not new, and its directory is.
    may_have_lost_disk: bool,
    /// Whether its directory has signed, or been refilled. One that was emptied does neither in the dark.
    has_past: bool,
    /// The first slot that it saw, the last, and whether another has begun since the first.
    first_slot: Slot,
    slot: Slot,
    has_slot_begun: bool,
    /// The peers whose answer is awaited, and whether each was asked for this node's own headers.
    /// There is one for each link at most.
    asked: BTreeMap<PeerId, bool>,
    /// Those of them that have said that they cannot tell it all, and whether for an unread disk.
    unsure: BTreeMap<PeerId, bool>,
    /// And what they have said of the chain so far.
    tips: BTreeMap<PeerId, Tip>,
    /// The peers that have answered since the start, until there are enough.
    answered: BTreeSet<PeerId>,
    /// How many of those knew of a block.
    informed: usize,
    first_answer_at: Time,
    is_synced: bool,
    /// Whether so many have answered that one of them would know of a block that it has just published.
    has_enough_answers: bool,
    asked_at: Time,
    ask_at: Time,
    /// When each peer was last asked back, which outlasts its link, and when any may next be.
    asked_back: BTreeMap<PeerId, Time>,
    ask_back_at: Time,
    /// How many questions there have been since it was synced.
    questions: u64,
    pub passes: Passes,
    witnesses: Witnesses,
    warnings: Warnings,
    /// When it stops waiting for more answers, and then what it withholds where too few came.
    settles_at: Time,
    doubt: Option<Doubt>,
    /// The first slots of the epochs that have been vouched for, and this node's slot at the time.
    vouched: BTreeMap<Slot, Slot>,
    /// The juries of this node's large epochs that have not, and the secret of their lots.
    juries: BTreeMap<Slot, Jury>,
    secret: [u8; 32],
    /// The peers whose links have ended with a question open.
    unanswered: IndexSet,
    /// Whether its disk or a peer has shown that the chain has had a block.
    has_chain_begun: bool,
    /// A slot that an honest peer has said it has reached, and one that it has reached by now.
    proven_slot: Option<Slot>,
    reached_slot: Option<Slot>,
    /// How many of the peers that are not ahead, and of those that are, are to be asked again.
    follow_ups: [usize; 2],
    /// The peers that are asked once more, since their word may be [`LATE`] or out of date.
    late: IndexSet,
}

impl Sync {
    pub fn new(now: Time, slot: Slot, config: &Config) -> Self {
        Self {
            started_at: now,
            slots_follow_clock: config.slots_follow_clock,
            is_key_new: config.is_key_new && !config.has_run,
            may_have_lost_disk: !config.is_key_new && !config.has_run,
            has_past: config.last_signed.is_some() || config.has_kept_disk,
            first_slot: slot,
            slot,
            has_slot_begun: false,
            asked: BTreeMap::new(),
            unsure: BTreeMap::new(),
            tips: BTreeMap::new(),
            answered: BTreeSet::new(),
            informed: 0,
            first_answer_at: Time::NEVER,
            is_synced: false,
            has_enough_answers: false,
            asked_at: now,
            ask_at: now,
            asked_back: BTreeMap::new(),
            ask_back_at: now,
            questions: 0,
            passes: Passes::new(),
            witnesses: Witnesses::new(config.tuning.overlay.entries as usize),
            warnings: Warnings::default(),
            settles_at: Time::NEVER,
            doubt: None,
            vouched: BTreeMap::new(),
            juries: BTreeMap::new(),
            secret: blake3::derive_key("swell 1 jury", &config.seed),
            unanswered: IndexSet::EMPTY,
            has_chain_begun: config.last_signed.is_some(),
            proven_slot: None,
            reached_slot: None,
            follow_ups: [0; 2],
            late: IndexSet::EMPTY,
        }
    }

    /// Whether it has heard enough since it started to speak of blocks that it lacks. A clock is a
    /// second opinion on the slot, so with one even a peer that is ahead will do in the end. It is none on the set.
    pub fn has_heard_enough(&self, members: &Membership) -> bool {
        let epoch = members.current_epoch();
        let words = || self.witnesses.words.values();
        let is_backed = || {
            if self.slots_follow_clock && !words().any(|word| word.is_void) {
                return words().any(|word| !word.differs)
                    && !self.witnesses.contest_set(epoch, members);
            }
            let is_known = |epoch: &Arc<Epoch>| self.witnesses.first_slot(epoch, members).is_some();
            members.epochs().iter().any(is_known) && !self.is_contested(epoch, members)
        };
        self.is_vouched_for(members) || (self.doubt.is_some() && is_backed())
    }

    fn is_contested(&self, epoch: &Epoch, members: &Membership) -> bool {
        let first = *members.live_slots().start();
        self.witnesses.contest(epoch, |peer| self.warnings.has_traced(peer, first), members)
    }

    /// Whether it may sign any slot of the current epoch.
    pub fn is_vouched_for(&self, members: &Membership) -> bool {
        self.vouched.contains_key(&members.current_epoch().first_slot())
    }

    /// Whether it would know by now if it had signed `slot`. A slot that it `has_signed` is in no doubt.
    pub fn may_sign(&self, slot: Slot, has_signed: bool, members: &Membership) -> bool {
        let Some(epoch) = members.epoch_of(slot) else { return false };
        let is_vouched_for = self.vouched.contains_key(&epoch.first_slot());
        if has_signed {
            return is_vouched_for || self.has_heard_enough(members);
        } else if self.warnings.forbid(slot, (epoch, is_vouched_for), &self.witnesses, members) {
            return false;
        } else if is_vouched_for {
            return true;
        }
        let heard = self.doubt.zip(self.witnesses.first_slot(epoch, members));
        let Some((mut doubt, theirs)) = heard else { return false };
        // A chain that has lost its own disk tells old slots first, and a few peers that know of no
        // block cannot say how far it had come. But a large one must begin though half cannot be dialled.
        if !self.slots_follow_clock {
            let are_few = self.witnesses.is_mesh(epoch) || self.witnesses.words.len() < ANY_ANSWERS;
            if are_few && !self.has_chain_begun && !self.is_key_new {
                return false;
            }
            doubt.slot = doubt.slot.max(theirs);
        }
        !doubt.covers(slot, members)
            && !self.is_contested(epoch, members)
            && !self.is_in_the_dark(epoch, members)
    }

    /// Whether it may have signed any slot of the epoch, since so many of its peers cannot read their disks.
    /// Those who have vouched for another epoch may have seen none of this one's blocks.
    fn is_in_the_dark(&self, epoch: &Epoch, members: &Membership) -> bool {
        !self.is_key_new
            && !self.vouched.contains_key(&epoch.first_slot())
            && self.witnesses.are_unread(epoch, !self.has_past, members)
    }

    /// Whether that is so of the current epoch, or of a coming one.
    pub fn has_dark_epoch(&self, members: &Membership) -> bool {
        let current = members.current_epoch().first_slot();
        let mut open = members.epochs().iter().filter(|epoch| epoch.first_slot() >= current);
        open.any(|epoch| self.is_in_the_dark(epoch, members))
    }

    /// Whether so many of its live slots after this one are signed that peers may have left it out.
    pub fn is_buried(slot: Slot, catalog: &Catalog, members: &Membership) -> bool {
        let later = catalog.own.range(slot..).map(|(&signed, _)| signed);
        let mut live = later.take_while(|signed| signed <= members.live_slots().end());
        catalog.signed_here(slot).is_none() && live.nth(MAX_OWN - 1).is_some()
    }

    /// Whether this node may have published within `span` before it started, with its peers yet to
    /// say so. A chain that tells the slots may not yet have told the true one.
    pub fn may_have_published(
        &self,
        now: Time,
        span: Duration,
        config: &Config,
        peers: &Peers,
    ) -> bool {
        // Signing twice is worse than passing the cap, so only signing waits for a peer that remembers.
        let is_chain_new = self.informed == 0 && self.witnesses.words.len() >= INFORMED_ANSWERS;
        let is_settled =
            (self.has_enough_answers || is_chain_new) && now - self.started_at >= HEADER_TIME;
        !is_settled && (!config.slots_follow_clock || peers.members.could_have_published(span))
    }

    /// Whether an honest peer is in a slot whose blocks this node would not yet take.
    pub fn is_behind(&self, peers: &Peers) -> bool {
        self.reached_slot.is_some_and(|slot| slot > *peers.members.live_slots().end())
    }

    /// Asks as many peers as are due. `is_chosen` tells the contacts from those who have dialled in.
    pub fn tend(
        &mut self,
        cx: &mut Cx,
        is_chosen: impl Fn(PeerId) -> bool,
        catalog: &Catalog,
        peers: &Peers,
    ) {
        let members = &peers.members;
        let words = &self.witnesses.words;
        let is_ahead = |peer: &PeerId| words.get(peer).is_some_and(|word| word.is_ahead(members));
        let contacts = Vec::from_iter(peers.links.live().filter(|&peer| is_chosen(peer)));
        let seems_behind = 2 * contacts.iter().copied().filter(is_ahead).count() > contacts.len();
        self.witnesses.forget(cx.now, !seems_behind && !contacts.is_empty(), peers);
        self.ask_for_headers(cx, &contacts, catalog, peers);
        let needs_proof = seems_behind && !self.is_behind(peers);
        // A peer's clock may have leapt and been put right, so the proof is checked again while it stands.
        if self.slots_follow_clock && self.is_behind(peers) {
            self.follow_ups[1] = self.follow_ups[1].max(1);
        }
        self.tend_footing(cx, peers);
        self.ask_for_words(cx, &contacts, needs_proof, peers);
        if needs_proof {
            self.dial_more(cx, peers);
        } else if !members.is_out_of_step() {
            self.dial_jurors(cx, peers);
        }
    }

    pub fn is_juror(&self, peer: PeerId) -> bool {
        self.juries.values().flat_map(Jury::seats).any(|seat| seat == peer)
    }

    /// Dials the next jurors in their order. Once all have been tried, it tries one again now and then.
    fn dial_jurors(&self, cx: &mut Cx, peers: &Peers) {
        let (members, now) = (&peers.members, cx.now);
        let is_of_use = |&peer: &PeerId| {
            let mut entries = members.epochs().iter().filter_map(|epoch| epoch.validator(peer));
            !self.witnesses.words.get(&peer).is_some_and(|word| word.vouches(members))
                && members.admits(peer)
                && peers.links.may_dial(now, peer)
                && entries.any(|validator| validator.address.is_some())
        };
        let open = Vec::from_iter(self.juries.values().flat_map(Jury::seats).filter(is_of_use));
        let is_untried = |&peer: &PeerId| {
            !peers.links.seems_down(peer)
                && !self.unanswered.contains(peer.0)
                && !self.witnesses.words.contains_key(&peer)
        };
        let has_had_turn =
            || (*members.live_slots().start()..=members.slot()).any(|it| members.is_my_slot(it));
        let most = match self.juries.keys().map(|&it| members.turn(now, it, |_| false)).max() {
            Some(Turn::Near | Turn::Next) => HURRIED_DIALS,
            Some(Turn::Far) if !has_had_turn() => IDLE_DIALS,
            _ => DIALS,
        };
        let mut due = BTreeSet::new();
        for &peer in open.iter().filter(|&peer| is_untried(peer)) {
            if due.len() < most {
                due.insert(peer);
            }
        }
        if due.is_empty() && !open.is_empty() {
            due.extend(open.into_iter().choose(&mut cx.rng));
        }
        due.into_iter().for_each(|peer| cx.raise(Signal::Connect(peer, HEARING)));
    }

    fn ask_for_headers(
        &mut self,
        cx: &mut Cx,
        contacts: &[PeerId],
        catalog: &Catalog,
        peers: &Peers,
    ) {
        let count = if self.is_synced {
            usize::from(cx.now >= self.ask_at)
        } else if self.answered.len() > self.informed {
            ANY_ANSWERS.saturating_sub(self.answered.len())
        } else {
            INFORMED_ANSWERS - self.informed
        };
        if count == 0 {
            return;
        }
        self.questions += u64::from(self.is_synced);
        if peers.links.live().next().is_none() {
            return;
        }
        let older = self.passes.next(&peers.members).filter(|_| self.questions % 2 == 1);
        let first = older.unwrap_or_else(|| passes::newest_span(&peers.members));
        let mut known = match self.is_synced {
            true => known_from(first, catalog, &peers.members),
            // These first questions also serve the survey.
            false => survey::unwanted(first, self, catalog, &peers.members),
        };
        // Most earlier rounds have no block at all, so they are asked for in only one cycle of the spans in three.
        let cycle = self.questions / (2 * self.passes.spans(&peers.members)).max(1);
        if cycle % 3 == 2 {
            known = known.difference(&with_lacked_rounds(first, catalog, &peers.members));
        }
        let is_new =
            |peer: &PeerId| !self.asked.contains_key(peer) && !self.answered.contains(peer);
        for peer in peers.links.live().filter(is_new).choose_multiple(&mut cx.rng, count) {
            self.asked_at = cx.now;
            self.ask_at = cx.now + SYNC_GAP;
            older.into_iter().for_each(|first| self.passes.on_asked(first));
            let own = !self.is_synced
                || (contacts.contains(&peer) && self.needs_own(cx.now, peer, &peers.members));
            self.asked.insert(peer, own);
            cx.send(peer, Message::Sync { first, known: known.clone(), own });
        }
    }

    /// A peer's question has shown which heights it `knows`. If this node lacks a past one, it asks that peer in
    /// turn. In a large network a header that one node has would otherwise stay there until a link happened to ask.
    pub fn ask_back(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (first, theirs): (Slot, &IndexSet),
        catalog: &Catalog,
        members: &Membership,
    ) {
        if !self.is_synced
            || self.witnesses.is_mesh(members.current_epoch())
            || longest_answer(theirs) == 0
            || !(members.oldest_slot()..members.slot()).contains(&first)
            || self.asked.contains_key(&peer)
            || self.asked_back.get(&peer).is_some_and(|&at| cx.now - at < ASK_BACK_GAP)
            || cx.now < self.ask_back_at
        {
            return;
        }
        let past = members.calendar().distance(first, members.slot()).min(SPAN) as u32;
        let known = known_from(first, catalog, members);
        if theirs.difference(&known).iter().any(|offset| offset < past) {
            self.asked_back.insert(peer, cx.now);
            self.ask_back_at = cx.now + SYNC_GAP / 3;
            self.asked.insert(peer, false);
            cx.send(peer, Message::Sync { first, known, own: false });
        }
    }

    /// Asks the contacts and jurors that could vouch, those whose slots may have changed as another's
    /// has or whose word may be late, and if it `needs_proof` of being behind, every link that has not said so.
    fn ask_for_words(
        &mut self,
        cx: &mut Cx,
        contacts: &[PeerId],
        needs_proof: bool,
        peers: &Peers,
    ) {
        let (members, now) = (&peers.members, cx.now);
        let word = |peer: &PeerId| self.witnesses.words.get(peer);
        let is_due = |peer: &PeerId, is_ahead: bool| {
            let is_stale = |it: &Word| it.is_ahead(members) == is_ahead && now - it.at >= SYNC_GAP;
            word(peer).map_or(!is_ahead, is_stale)
        };
        let unasked = |peer: &PeerId| !self.asked.contains_key(peer);
        let free = || contacts.iter().copied().filter(unasked);
        let mut due =
            BTreeSet::from_iter(free().filter(|&peer| self.needs_own(now, peer, members)));
        due.extend(peers.links.live().filter(|it| needs_proof && unasked(it) && is_due(it, false)));
        let is_late = |peer: &PeerId| self.is_synced && self.late.contains(peer.0);
        due.extend(peers.links.live().filter(is_late).filter(unasked));
        for is_ahead in [false, true] {
            let count = self.follow_ups[usize::from(is_ahead)];
            let others = free().filter(|peer| is_due(peer, is_ahead));
            if count > 0 {
                due.extend(others.choose_multiple(&mut cx.rng, count));
            }
        }
        self.follow_ups = [0; 2];
        let jurors = self.juries.values().flat_map(Jury::seats).filter(|&peer| {
            peers.links.is_live(peer) && unasked(&peer) && self.needs_own(now, peer, members)
        });
        let jurors = BTreeSet::from_iter(jurors.take(SHORT_QUESTIONS));
        let others = due.difference(&jurors).copied();
        let others = others.choose_multiple(&mut cx.rng, SHORT_QUESTIONS - jurors.len());
        for peer in jurors.into_iter().chain(others) {
            let (known, own) = ((0..SPAN as u32).into(), self.needs_own(now, peer, members));
            self.asked.insert(peer, own);
            cx.send(peer, Message::Sync { first: members.slot(), known, own });
        }
    }

    /// Whether the peer could help to vouch for an epoch that needs it.
    fn needs_own(&self, now: Time, peer: PeerId, members: &Membership) -> bool {
        let current = members.current_epoch().first_slot();
        let is_open = |first: Slot| {
            self.juries.contains_key(&first)
                || (first >= current && !self.vouched.contains_key(&first))
        };
        let is_due = |it: &Word| {
            it.own.is_none_or(|own| it.must_tell_again(members) && now - own.at >= SYNC_GAP)
        };
        self.witnesses.words.get(&peer).is_none_or(is_due)
            && (members.epochs().iter())
                .any(|epoch| is_open(epoch.first_slot()) && epoch.validator(peer).is_some())
    }

    /// In a large network a node's links hold less than a third of the stake.
    fn dial_more(&self, cx: &mut Cx, peers: &Peers) {
        let (epoch, now) = (peers.members.current_epoch(), cx.now);
        let unheard = epoch.roster().validators().iter().filter_map(|validator| {
            let peer = epoch.find(&validator.key).filter(|&peer| peers.members.admits(peer))?;
            let is_ahead =
                self.witnesses.words.get(&peer).is_some_and(|it| it.is_ahead(&peers.members));
            let is_of_use = validator.stake > 0 && validator.address.is_some() && !is_ahead;
            (is_of_use && peers.links.may_dial(now, peer)).then_some(peer)
        });
        for peer in unheard.choose_multiple(&mut cx.rng, DIALS) {
            cx.raise(Signal::Connect(peer, HEARING));
        }
    }

    /// Whether `slot` is past retention for an honest peer.
    pub fn has_expired(&self, slot: Slot, members: &Membership) -> bool {
        self.proven_slot.is_some_and(|theirs| slot < members.calendar().oldest_for_clients(theirs))
    }

    /// The earliest slot that any peer may be in by now. A liar can lower it at will.
    pub fn least_slot(&self, now: Time, members: &Membership) -> Option<Slot> {
        let since = |at| (now - at).div_duration_f64(members.slot_duration()) as Slot;
        self.witnesses.words.values().map(|word| word.slot.saturating_add(since(word.at))).min()
    }

    /// Takes an answer, and says whether it was asked for. A [review](Self::review) must follow.
    pub fn on_synced(
        &mut self,
        now: Time,
        (peer, is_chosen): (PeerId, bool),
        (slot, has_blocks): (Slot, bool),
        members: &Membership,
    ) -> bool {
        let Some(own) = self.asked.remove(&peer) else { return false };
        let has_heard_most = self.witnesses.has_heard_most(members.current_epoch(), members);
        let words = &mut self.witnesses.words;
        let earlier = words.get(&peer).copied();
        let unsure = self.unsure.remove(&peer);
        let (is_unsure, is_unread) = (unsure.is_some(), unsure == Some(true));
        let telling = Telling { at: now, slot, is_unsure, is_unread };
        let word = Word {
            at: now,
            slot,
            tip: self.tips.remove(&peer),
            gained: 0,
            is_void: false,
            first_slot: earlier.map_or(slot, |word| word.first_slot),
            own: if own { Some(telling) } else { earlier.and_then(|word| word.own) },
            is_chosen,
            differs: earlier.is_some_and(|word| word.differs),
        };
        let was_ahead = earlier.is_some_and(|word| word.is_ahead(members));
        if is_chosen && was_ahead != word.is_ahead(members) {
            self.follow_ups[usize::from(was_ahead)] += FOLLOW_UPS;
        }
        let is_news = earlier.is_none() && words.len() < ANY_ANSWERS && self.informed == 0;
        if is_news && !has_heard_most {
            self.settles_at = now + PATIENCE;
        }
        words.insert(peer, word);
        let may_be_late = self.slots_follow_clock
            && members.leeway() > LATE
            && slot < members.calendar().before(members.slot(), LATE);
        if !self.late.remove(peer.0) && may_be_late {
            self.late.insert(peer.0);
        }
        self.first_answer_at = self.first_answer_at.min(now);
        if !self.is_synced {
            self.answered.insert(peer);
        }
        self.informed += usize::from(has_blocks);
        true
    }

    /// Whether this peer has been asked for this node's own headers, and has yet to finish its answer.
    pub fn awaits_own(&self, peer: PeerId) -> bool {
        self.asked.get(&peer) == Some(&true)
    }

    pub fn on_unsure(&mut self, peer: PeerId, why: &[u8]) {
        if self.awaits_own(peer) {
            self.unsure.insert(peer, why == answers::UNREAD);
        }
    }

    /// Takes the first and last slots of the spans that a peer has shown. This node has signed those.
    pub fn on_spans(&mut self, peer: PeerId, spans: Vec<[Slot; 2]>) {
        self.warnings.add(peer, spans);
    }

    /// Notes which peers go by another validator set, as far as that is known.
    pub fn compare_rosters(&mut self, differs: impl Fn(PeerId) -> Option<bool>) {
        for (&peer, word) in &mut self.witnesses.words {
            word.differs = differs(peer).unwrap_or(word.differs);
        }
    }

    /// A peer announces a block. One from beyond the live slots is no word on the peer's slot, since it
    /// may be served by name. But the peer is asked for its word, and the next peer sooner.
    pub fn on_announce(&mut self, now: Time, peer: PeerId, slot: Slot, members: &Membership) {
        if slot <= *members.live_slots().end() {
            return;
        }
        self.ask_at = self.ask_at.min(self.asked_at + SYNC_GAP / 3);
        let is_stale = |word: &Word| !word.is_ahead(members) && now - word.at >= SYNC_GAP;
        if self.witnesses.words.get(&peer).is_some_and(is_stale) {
            self.late.insert(peer.0);
        }
    }

    /// A slot has begun. The first that a chain tells is the one in which this node really started,
    /// unless the chain is new and goes on from the slot that was guessed.
    pub fn on_slot(&mut self, now: Time, members: &Membership) {
        let (slot, last) = (members.slot(), std::mem::replace(&mut self.slot, members.slot()));
        for (peer, word) in self.witnesses.words.iter_mut().filter(|_| self.slots_follow_clock) {
            word.on_clock(now, slot.checked_sub(last), members);
            if word.is_void {
                self.late.insert(peer.0);
            }
        }
        self.has_slot_begun = true;
        if let Some(doubt) = &mut self.doubt {
            let goes_on = doubt.is_chain_new && slot <= *members.calendar().live(doubt.slot).end();
            let is_guess = std::mem::take(&mut doubt.is_guess) && !goes_on;
            doubt.slot = if is_guess { slot } else { doubt.slot.min(slot) };
        }
    }

    /// Decides what follows from the answers so far.
    pub fn review(&mut self, now: Time, catalog: &Catalog, peers: &Peers) {
        let members = &peers.members;
        let others = count_others(members.current_epoch(), members);
        if !self.is_synced && self.witnesses.has_heard_most(members.current_epoch(), members) {
            let last_call = (self.first_answer_at + LAST_CALL).max(self.started_at + PATIENCE);
            self.settles_at = self.settles_at.min(last_call);
        }
        let until = if self.informed == 0 { self.settles_at } else { self.started_at + PATIENCE };
        // A validator of an earlier or later set may have seen a header too.
        let most = members.epochs().iter().map(|epoch| count_others(epoch, members)).max();
        self.has_enough_answers |= (self.informed >= INFORMED_ANSWERS && !self.is_synced)
            || self.witnesses.words.len() >= most.unwrap_or(0).min(ANY_ANSWERS);
        // One that is alone in its set hears those of later sets first, since its clock may be slow, or
        // its chain may replay slots that only they remember. A new key has signed none.
        let hears_later = others == 0 && (self.slots_follow_clock || !self.is_key_new);
        let most_needed = if hears_later { most.unwrap_or(0) } else { others };
        self.is_synced |= self.has_enough_answers
            || self.answered.len() >= most_needed
            || (now > until && !self.answered.is_empty())
            || (others == 0 && now > self.started_at + PATIENCE);
        if self.is_synced {
            self.answered.clear();
        }
        self.has_chain_begun |= self.informed > 0 || catalog.iter().next().is_some();
        if self.doubt.is_none() && now > self.settles_at {
            self.doubt = Some(self.doubt_now(members));
        }
        // The current set has its time to answer first.
        let may_be_in_old_set = (self.slots_follow_clock && self.doubt.is_some()) || others == 0;
        self.proven_slot = self.witnesses.proven_slot(members, may_be_in_old_set, |word| word.slot);
        // Honest clocks are then on both sides, and those that are ahead may be the wrong ones.
        if self.slots_follow_clock && self.witnesses.share_the_slot(self.doubt.is_none(), members) {
            let last = *members.live_slots().end();
            self.proven_slot =
                self.proven_slot.map(|it| if it > last { members.slot() } else { it });
        }
        self.reached_slot = self.witnesses.proven_slot(members, may_be_in_old_set, Word::reached);
        let is_new = self.doubt.is_some() && !self.has_chain_begun;
        // If its slot has gone back since, some of those witnesses may have been ahead as well.
        let last = *members.live_slots().end();
        self.vouched.retain(|&first, slot| members.has_epoch(first) && *slot <= last);
        let live = members.epoch_of(*members.live_slots().start()).map_or(0, |it| it.first_slot());
        let mut juries = std::mem::take(&mut self.juries);
        for epoch in members.epochs().iter().filter(|it| it.first_slot() >= live) {
            let first = epoch.first_slot();
            if self.vouched.contains_key(&first) {
                continue;
            }
            let has_jury =
                |&me: &_| !self.witnesses.is_mesh(epoch) && epoch.validator(me).is_some();
            let draw = || Some(Jury::draw(&self.secret, epoch, members.me().filter(has_jury)?));
            let jury = juries.remove(&first).or_else(draw);
            let vouches = |it| self.witnesses.words.get(&it).is_some_and(|it| it.vouches(members));
            if self.is_synced
                && (self.witnesses.vouch(epoch, is_new, members)
                    || jury.as_ref().is_some_and(|jury| jury.vouches(vouches)))
            {
                self.vouched.insert(first, members.slot());
            } else {
                self.juries.extend(jury.map(|jury| (first, jury)));
            }
        }
    }

    fn doubt_now(&self, members: &Membership) -> Doubt {
        let is_told = !self.slots_follow_clock;
        let slot = if is_told { members.slot() } else { members.slot().min(self.first_slot) };
        let is_chain_new = self.is_key_new && !self.has_chain_begun;
        Doubt { slot, is_chain_new, is_guess: is_told && !self.has_slot_begun }
    }

    /// An epoch may have gone. Only the validators of those that are held have a word.
    pub fn prune(&mut self, members: &Membership) {
        self.witnesses.words.retain(|&peer, _| members.key_of(peer).is_some());
    }

    /// A question on a connection that has ended went with it.
    pub fn on_link_down(&mut self, peer: PeerId) {
        if self.asked.remove(&peer).is_some() {
            self.unanswered.insert(peer.0);
        }
        self.unsure.remove(&peer);
        self.tips.remove(&peer);
    }

    pub fn check_invariants(&self, peers: &Peers) {
        assert!(self.asked.keys().all(|&peer| peers.links.get(peer).is_some()));
        assert!(self.answered.len() < ANY_ANSWERS);
        let is_other = |&peer| Some(peer) != peers.members.me();
        let is_known = |&peer| peers.members.key_of(peer).is_some();
        assert!(self.witnesses.words.keys().all(|peer| is_other(peer) && is_known(peer)));
    }
}

/// The most headers of other validators that answer a question about the heights that are not `known`.
pub(super) fn longest_answer(known: &IndexSet) -> usize {
    if u64::from(known.len()) < SPAN { answers::MAX_LAST + answers::MAX_OTHERS } else { 0 }
}

/// The heights, counted from that of `first`, in which some round that has been named has no header.
fn with_lacked_rounds(first: Slot, catalog: &Catalog, members: &Membership) -> IndexSet {
    let calendar = members.calendar();
    let named = members.named(calendar.until(first, SPAN - 1));
    let lacked = named.filter(|&slot| catalog.blocks_of(slot).next().is_none());
    lacked.map(|slot| calendar.distance(first, slot) as u32).collect()
}

/// The heights, counted from that of `first`, for which this node wants no header: it has one, or
/// could not judge one.
fn known_from(first: Slot, catalog: &Catalog, members: &Membership) -> IndexSet {
    let calendar = members.calendar();
    let is_known = |&offset: &u64| {
        let round = members.last_round(calendar.height(first).saturating_add(offset));
        round.is_none_or(|slot| catalog.blocks_of(slot).next().is_some())
    };
    (0..SPAN).filter(is_known).map(|offset| offset as u32).collect()
}

#[cfg(test)]
mod tests;
