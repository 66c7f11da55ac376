//! A validator's polls: whom it asks and when, and which answers it keeps.
//!
//! Links are polled in turn, slowly while all is well. When a contact turns out to be ahead, or no longer
//! ahead, two more are polled. If most have changed, the polls soon reach every link. If only a third
//! say so, the polls die out.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use swell_types::quorum::{self};
use swell_types::seam::{Command, Report};
use swell_types::wire::Control;
use swell_types::wire::lookup::{Lookup, PeerState, Setup, Statement};
use swell_types::{Membership, PeerId, Slot, Time};

use super::reach::Advertiser;
use super::relay::{self, Relay};
use super::survey::{Pace, Survey};
use super::tally::{Answer, Dissent, Record, Tally};
use super::{Local, POLL_GAP, Testimony, View, setup};
use crate::cx::Cx;
use crate::links;

/// Without a quorum, a node stops waiting for more answers this long after the first.
const START_PATIENCE: Duration = Duration::from_secs(3);
/// No peer is polled more often than this.
const MIN_POLL_GAP: Duration = Duration::from_millis(700);
/// This many more links are polled at each tick while the node is behind, or a poll is awaited.
const HURRIED_POLLS: usize = 2;
/// This many links are polled at once, at most.
const MAX_POLLS: usize = 32;
/// A peer that said it was ahead, and has gone, is believed for this long. Its clock may have leapt.
const AHEAD_MEMORY: Duration = Duration::from_secs(30);
/// A link that is dialled for one poll is kept for this long, which is several round trips.
const DIAL_TIME: Duration = Duration::from_secs(1);
/// Links that hold a quorum have this long to answer an awaited poll, before others are dialled.
const LINKS_PATIENCE: Duration = Duration::from_secs(15);
/// A validator that is up dials again within this time.
const REDIAL_TIME: Duration = Duration::from_secs(7);
/// With more records than this, answers are tallied at the next tick and not one by one.
const FEW_RECORDS: usize = 32;

/// The last poll that was sent to a validator.
#[derive(Clone, Copy, Debug)]
struct Question {
    /// The nonce and the time of the first try, until the answer comes.
    open: Option<(u64, Time)>,
    sent_at: Time,
    /// The relay that brought the last answer.
    relay: Option<PeerId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Start {
    /// Nobody has answered.
    #[default]
    Unheard,
    /// The node waits for a quorum until this time.
    Waiting(Time),
    Over,
}

#[derive(Clone, Debug, Default)]
pub struct Peers {
    /// There is one record and one question for each admitted validator at most.
    records: BTreeMap<PeerId, Record>,
    questions: BTreeMap<PeerId, Question>,
    /// The fingerprint of the set that is being surveyed.
    surveyed: u64,
    survey: Survey,
    relay: Relay,
    advertiser: Advertiser,
    start: Start,
    dissent: Dissent,
    /// This node's slot at the last change of the chain.
    slot: Slot,
    idle_poll_at: Time,
    /// The number of links to poll beyond the usual pace.
    extra_polls: usize,
    /// The conclusions are worked out again at the first tick from this time on.
    review_at: Time,
    /// The number of live links at the last tick.
    live_links: usize,
    /// Since when links have been up, with none to a validator behind NAT. It is never, once there has been one.
    unreached_since: Option<Time>,
    pub testimony: Option<Testimony>,
    /// The setup that the last message has brought through a relay, and its signer.
    pub relayed: Option<(PeerId, Setup)>,
}

impl Peers {
    pub fn new(members: &Membership, now: Time) -> Self {
        let is_alone = members.count_others(members.current_epoch()) == 0;
        let start = if is_alone { Start::Waiting(now + START_PATIENCE) } else { Start::Unheard };
        Self { start, slot: members.slot(), idle_poll_at: now + POLL_GAP, ..Self::default() }
    }

    pub fn setups(&self) -> impl Iterator<Item = &Setup> {
        self.records.values().filter_map(|record| record.setup.as_ref())
    }

    /// Has at least this many links polled at the next tick.
    pub fn poll_soon(&mut self, count: usize) {
        self.extra_polls = self.extra_polls.max(count);
    }

    pub fn on_chain(&mut self, cx: &mut Cx, local: Local, setup: &Setup, has_new_setup: bool) {
        let (slot, last) = (cx.members.slot(), self.slot);
        self.slot = slot;
        if slot < last && cx.members.follows_clock() {
            // The peers' clocks may have been put right too.
            for record in self.records.values_mut() {
                record.answer.take_if(|answer| answer.is_ahead(cx.now, cx.members));
            }
            self.poll_soon(MAX_POLLS);
        } else if !cx.members.calendar().live(last).contains(&slot) {
            self.poll_soon(2 * HURRIED_POLLS);
        }
        if has_new_setup {
            // Those that are not linked may have been given the same set.
            self.restart_survey(cx, setup);
        }
        self.review(cx, local, setup);
    }

    pub fn on_report(&mut self, cx: &mut Cx, local: Local, setup: &Setup, report: &Report) {
        match *report {
            Report::Tick(_) => return self.on_tick(cx, local, setup),
            Report::LinkUp(peer) => {
                let since = self.unreached_since.get_or_insert(cx.now);
                if cx.members.is_hidden(peer) && cx.quorum.epoch().validator(peer).is_some() {
                    *since = Time::NEVER;
                }
                cx.send(peer, Lookup::Setup { setup: setup.clone() });
                self.questions.remove(&peer);
                self.poll(cx, peer);
            }
            Report::LinkDown(peer) => self.advertiser.on_link_down(peer),
            Report::Message(peer, ref message) => {
                let Control::Lookup { message } = &**message else { return };
                if !self.on_message(cx, local, setup, peer, message) {
                    return;
                }
            }
            _ => {}
        }
        self.review_at = cx.now;
        if self.records.len() <= FEW_RECORDS {
            self.review(cx, local, setup);
        }
    }

    /// Returns true if a record has changed.
    fn on_message(
        &mut self,
        cx: &mut Cx,
        local: Local,
        own: &Setup,
        peer: PeerId,
        message: &Lookup,
    ) -> bool {
        match *message {
            Lookup::Setup { ref setup } => {
                self.records.entry(peer).or_default().setup = Some(setup.clone());
                return true;
            }
            Lookup::Linked { .. } => return true,
            Lookup::Status { nonce: Some(nonce), state } => {
                return self.on_answer(cx, peer, nonce, state);
            }
            Lookup::Status { nonce: None, state } => return self.on_flags(cx, peer, state),
            Lookup::Signed { ref statement, signature } if statement.asker == cx.members.key() => {
                let Statement { signer, nonce, state, .. } = **statement;
                let Some(signer) = cx.members.find(&signer) else { return false };
                let question = self.questions.get_mut(&signer);
                let awaited = question.filter(|it| it.open.is_some_and(|open| open.0 == nonce));
                if let Some(question) = awaited
                    && relay::check(cx, peer, statement, signature)
                {
                    question.relay = Some(peer);
                    self.relayed = Some((signer, statement.setup.clone()));
                    self.records.entry(signer).or_default().setup = Some(statement.setup.clone());
                    return self.on_answer(cx, signer, nonce, state);
                }
            }
            Lookup::Signed { ref statement, signature } => {
                self.relay.on_answer(cx, peer, statement, signature)
            }
            Lookup::Poll { nonce, .. } => {
                let state = self.state(cx, local);
                cx.send(peer, Lookup::Status { nonce: Some(nonce), state });
            }
            Lookup::PollVia { target, nonce } => self.relay.on_poll(cx, peer, target, nonce),
            Lookup::PollFor { asker, nonce } => {
                let (signer, state) = (cx.members.key(), self.state(cx, local));
                let statement =
                    Box::new(Statement { signer, asker, nonce, state, setup: own.clone() });
                let signature = cx.config.key.sign(&statement.signed_bytes(&cx.config.chain));
                cx.send(peer, Lookup::Signed { statement, signature });
            }
            _ => {}
        }
        false
    }

    fn state(&self, cx: &Cx, local: Local) -> PeerState {
        // Nodes that rely on their links must not vouch for each other.
        let is_partitioned = cx.view.is_partitioned || cx.view.is_unreached;
        let is_outvoted = cx.view.is_outvoted();
        let slot = cx.members.slot();
        let reached = local.reached.max(slot);
        PeerState { slot, reached, aged: local.aged.min(reached), is_outvoted, is_partitioned }
    }

    fn on_answer(&mut self, cx: &mut Cx, peer: PeerId, nonce: u64, state: PeerState) -> bool {
        let (now, members) = (cx.now, cx.members);
        let question = self.questions.get_mut(&peer);
        let Some((_, asked_at)) = question.and_then(|it| it.open.take_if(|it| it.0 == nonce))
        else {
            return false;
        };
        if self.start == Start::Unheard {
            self.start = Start::Waiting(now + START_PATIENCE);
        }
        let answer = Answer { state, asked_at, heard_at: now, own_slot: members.slot() };
        let earlier = self.records.entry(peer).or_default().answer.replace(answer);
        let silence = earlier.map_or(Time::ZERO, |earlier| earlier.asked_at)..now;
        self.testimony = Some(Testimony { silence, reached: state.reached });
        let was_ahead = earlier.is_some_and(|earlier| earlier.is_ahead(now, members));
        let is_contact = cx.link(peer).is_some_and(|link| link.is_contact);
        if was_ahead != answer.is_ahead(now, members) {
            // Anybody can dial in again and again, so only a contact's answer has more polled at once.
            if is_contact { self.poll_links(cx, 2) } else { self.poll_soon(2) }
        }
        true
    }

    /// Takes a status that was sent unasked. Only its flags count.
    fn on_flags(&mut self, cx: &Cx, peer: PeerId, state: PeerState) -> bool {
        let answer = self.records.get_mut(&peer).and_then(|record| record.answer.as_mut());
        let Some(Answer { state: known, .. }) = answer else { return false };
        if cx.view.is_outvoted() && known.is_outvoted && !state.is_outvoted {
            // Those who outvoted the link have come round.
            self.survey.rewind();
        }
        (known.is_outvoted, known.is_partitioned) = (state.is_outvoted, state.is_partitioned);
        true
    }

    fn on_tick(&mut self, cx: &mut Cx, local: Local, setup: &Setup) {
        let (now, members) = (cx.now, cx.members);
        let seems_behind = self.tally(cx, setup).are_most_contacts_ahead();
        let can_tell = !seems_behind && cx.sources().next().is_some();
        self.records.retain(|&peer, record| {
            let is_stale =
                |it: Answer| now - it.heard_at > AHEAD_MEMORY && it.is_ahead(now, members);
            let is_gone = || cx.link(peer).is_none();
            members.admits(peer) && !(can_tell && record.answer.is_some_and(is_stale) && is_gone())
        });
        self.questions.retain(|&peer, _| members.admits(peer));
        self.relay.on_tick(now);
        self.advertiser.on_tick(cx);
        let live_links = cx.sources().count();
        if std::mem::replace(&mut self.live_links, live_links) != live_links {
            self.review_at = now;
        }
        if now >= self.review_at || self.records.len() <= FEW_RECORDS || self.start != Start::Over {
            self.review(cx, local, setup);
        }

        let is_behind = cx.view.is_behind(members);
        let needs_proof = seems_behind && !is_behind;
        // Expiry waits for the answers once a fast chain is twice as far beyond the last ones.
        let near = members.calendar().span(members.calendar().retained() / 8);
        if needs_proof {
            self.poll_soon(MAX_POLLS / 4);
        } else if is_behind
            || members.slot() > cx.view.supported.saturating_add(near)
            || !cx.view.is_supported
            || cx.view.is_ahead
            || local.awaits_poll.is_some()
        {
            self.poll_soon(HURRIED_POLLS);
        } else if now >= self.idle_poll_at {
            self.idle_poll_at = now + POLL_GAP;
            self.poll_soon(1);
        }
        let count = std::mem::take(&mut self.extra_polls);
        self.poll_links(cx, count);
        if let Some(pace) = self.survey_pace(cx, local, setup, needs_proof) {
            self.survey(cx, setup, pace);
        }
    }

    /// How fast to reach the validators that are not linked, if at all.
    fn survey_pace(&self, cx: &Cx, local: Local, setup: &Setup, needs_proof: bool) -> Option<Pace> {
        let epoch = cx.quorum.epoch();
        let is_large = quorum::is_large(epoch);
        let are_links_too_few = |since: Time| {
            !cx.complete_quorum(epoch, cx.live_peers()) || cx.now - since > LINKS_PATIENCE
        };
        let is_in_doubt = match self.dissent {
            Dissent::None => false,
            Dissent::Some => !is_large || self.tally(cx, setup).is_set_disputed(),
            Dissent::Most => true,
        };
        let is_outvoted = cx.view.is_outvoted();
        if needs_proof || (is_in_doubt && !self.survey.is_complete()) || (is_outvoted && !is_large)
        {
            Some(Pace::Fast)
        } else if is_outvoted || local.awaits_poll.is_some_and(are_links_too_few) {
            Some(Pace::Steady)
        } else {
            // One liar can cause this for ever.
            (self.dissent > Dissent::None || cx.view.unknown_set_from.is_some())
                .then_some(Pace::Slow)
        }
    }

    fn survey(&mut self, cx: &mut Cx, setup: &Setup, pace: Pace) {
        let (epoch, members) = (cx.quorum.epoch(), cx.members);
        let is_due = |peer| epoch.stake(peer) > 0 && members.admits(peer) && !cx.is_live(peer);
        let most = cx.links.dial_budget.max(1);
        for peer in self.survey.next(cx.now, pace, most, cx.quorum.candidates(), is_due) {
            // An address that gave no answer in the last pass may lead nowhere.
            let question = self.questions.get_mut(&peer);
            let has_failed = question.as_ref().is_some_and(|question| question.open.is_some());
            let last_relay = question.and_then(|question| question.relay.take());
            self.questions.remove(&peer);
            let nonce = self.ask(cx, peer);
            if !members.is_hidden(peer) {
                cx.command(Command::Dial(peer, DIAL_TIME));
            }
            if (members.is_hidden(peer) || has_failed)
                && let Some(target) = members.key_of(peer)
                && let Some(relay) = last_relay
                    .or_else(|| cx.relays_to(peer).into_iter().choose(cx.rng).map(|it| it.peer))
            {
                cx.send(relay, Lookup::PollVia { target, nonce });
            }
        }
        self.forget_setups(cx, setup, self.survey.stale_before());
    }

    /// Polls links at random, from the half that was polled longest ago.
    fn poll_links(&mut self, cx: &mut Cx, count: usize) {
        if count == 0 {
            return;
        }
        let open = cx.sources().filter(|it| links::has_room(it) && cx.members.admits(it.peer));
        let polled = open.map(|it| (self.questions.get(&it.peer).map(|it| it.sent_at), it.peer));
        let mut due = Vec::from_iter(
            polled.filter(|(at, _)| at.is_none_or(|at| cx.now - at >= MIN_POLL_GAP)),
        );
        due.shuffle(cx.rng);
        due.sort_by_key(|&(at, _)| at);
        due.truncate(count.max(due.len() / 2));
        due.shuffle(cx.rng);
        due.into_iter().take(count).for_each(|(_, peer)| self.poll(cx, peer));
    }

    fn poll(&mut self, cx: &mut Cx, peer: PeerId) {
        let nonce = self.ask(cx, peer);
        cx.send(peer, Lookup::Poll { nonce, is_urgent: false });
    }

    /// Notes a question, and gives its nonce. An open question keeps its nonce, so a slow answer still counts.
    fn ask(&mut self, cx: &mut Cx, peer: PeerId) -> u64 {
        let new = Question { open: None, sent_at: cx.now, relay: None };
        let question = self.questions.entry(peer).or_insert(new);
        question.sent_at = cx.now;
        question.open.get_or_insert_with(|| (cx.rng.random(), cx.now)).0
    }

    fn restart_survey(&mut self, cx: &Cx, setup: &Setup) {
        self.forget_setups(cx, setup, Time::NEVER);
        self.survey.restart();
    }

    /// Forgets the setups that unlinked validators gave before a time. They would not say if those changed.
    fn forget_setups(&mut self, cx: &Cx, own: &Setup, before: Time) {
        self.records.retain(|&peer, record| {
            let is_kept = cx.link(peer).is_some()
                || record.answer.is_some_and(|answer| answer.heard_at >= before);
            // Without its setup, the answer of a validator that differed would pass for support.
            is_kept || record.setup.take().is_none_or(|other| setup::has_same_set(own, &other))
        });
    }

    fn tally<'a>(&'a self, cx: &'a Cx, setup: &'a Setup) -> Tally<'a> {
        let (has_started, has_surveyed) = (self.start == Start::Over, self.survey.is_complete());
        let epoch = cx.quorum.epoch();
        let is_unreached = self.unreached_since.is_some_and(|at| at < cx.now.before(REDIAL_TIME))
            && !quorum::is_large(epoch)
            && !cx.members.is_out_of_reach()
            && quorum::validators(epoch).any(|peer| cx.members.is_hidden(peer))
            && !cx.complete_quorum(epoch, cx.live_peers());
        Tally { env: cx, setup, records: &self.records, has_started, has_surveyed, is_unreached }
    }

    fn review(&mut self, cx: &mut Cx, local: Local, setup: &Setup) {
        let members = cx.members;
        self.review_at = cx.now + POLL_GAP;
        let in_force = cx.quorum.epoch().fingerprint();
        if std::mem::replace(&mut self.surveyed, in_force) != in_force {
            self.survey.restart();
            // Another set's quorum may lag behind this one's.
            cx.env.view.poll = None;
        }
        let dissent = self.tally(cx, setup).dissent();
        match (std::mem::replace(&mut self.dissent, dissent), dissent) {
            (Dissent::None, Dissent::None) => self.forget_setups(cx, setup, Time::NEVER),
            // If the links have changed sides, so may the others.
            (was, is) if was == Dissent::None || is < was => self.restart_survey(cx, setup),
            _ => {}
        }

        let is_confirmed = self.start != Start::Over && self.tally(cx, setup).is_confirmed();
        // A lone validator may yet be given a later set, and must then wait for that set's answers.
        if (is_confirmed && !self.records.is_empty())
            || matches!(self.start, Start::Waiting(until) if cx.now >= until)
        {
            self.start = Start::Over;
        }
        let has_started = is_confirmed || self.start == Start::Over;
        let mut new = Tally { has_started, ..self.tally(cx, setup) }.conclude(local);
        let asked_at = |it: &View| it.poll.map(|poll| poll.asked_at);
        if asked_at(&new) < asked_at(&cx.view) {
            new.poll = cx.view.poll;
        } else if dissent == Dissent::None && local.awaits_poll <= asked_at(&new) {
            // The next poll needs the start of the sample again.
            self.survey.rewind();
        }
        let old = std::mem::replace(&mut cx.env.view, new);
        let state = self.state(cx, local);
        let relies_on_links = |it| {
            members.is_hidden(it)
                || members.current_epoch().validator(it).is_none()
                || (state.is_partitioned
                    && self
                        .records
                        .get(&it)
                        .and_then(|it| it.answer)
                        .is_some_and(|it| it.state.is_partitioned))
        };
        let is_news = state.is_partitioned != (old.is_partitioned || old.is_unreached);
        for link in cx.sources().filter(|link| links::has_room(link)) {
            if state.is_outvoted != old.is_outvoted() || (is_news && relies_on_links(link.peer)) {
                cx.send(link.peer, Lookup::Status { nonce: None, state });
            }
        }
    }
}
