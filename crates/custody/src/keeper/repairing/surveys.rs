//! Evidence that is newer than a question, all the way from a quorum.
//!
//! A *survey* shows a node every header that a quorum had when it began. At most validators, any
//! [check](super::knowledge) is one. But a follower, or a validator whose links are no quorum, goes by peers that may
//! not have noticed a cut yet. So it asks them for a survey of their own, and reads their lists when that has ended.
//!
//! In a large set, peers speak for their links, and that word can be older than a cut. The node's own links are then
//! its sample: while many of them are silent, it waits until its peers must have noticed too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::quorum::{self, Weight};
use swell_types::seam::Command;
use swell_types::wire::List;
use swell_types::wire::repair::{HEADERS_PER_RELAYED_PAGE, Repair};
use swell_types::{Checked, Header, Offence, PeerId, Time};

use super::doubts::NOTICE_TIME;
use super::knowledge::{Check, relies_on_links};
use super::{LIST_PATIENCE, Repairing};
use crate::cx::{Cx, Env};
use crate::keeper::Keeper;
use crate::links;
use crate::repair::Fate;

/// The first choice has this long: a follower's best upstream, or a validator's own links if they are a quorum.
/// Then every link is asked, and again this often.
const PATIENCE: Duration = Duration::from_millis(500);

/// In a large set, one link in so many may be silent. Those who could certify a block unheard would be a third.
const SILENT_LINKS: usize = 4;

#[derive(Clone, Debug)]
struct Survey {
    check: Check,
    wanted_at: Time,
    /// The links that have been asked since `round_at`.
    asked: BTreeSet<PeerId>,
    round_at: Time,
    /// When each has said that its own survey has ended.
    answered: BTreeMap<PeerId, Time>,
}

/// A peer's open question.
#[derive(Clone, Copy, Debug)]
struct Question {
    nonce: u64,
    since: Time,
    repeated_at: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Surveys {
    running: Option<Survey>,
    ended: Option<Check>,
    questions: BTreeMap<PeerId, Question>,
}

impl Surveys {
    pub fn ended(&self) -> Option<Check> {
        self.ended
    }

    pub fn has_ended_since(&self, at: Time) -> bool {
        self.ended.is_some_and(|check| check.since >= at)
    }

    pub fn running_since(&self) -> Option<Time> {
        self.running.as_ref().map(|survey| survey.check.since)
    }

    /// Begins a survey, or keeps the running one from lapsing.
    pub fn begin(&mut self, cx: &Env) {
        let (check, (asked, answered)) = (Check::new(cx), Default::default());
        let new = Survey { check, wanted_at: cx.now, asked, round_at: cx.now, answered };
        self.running.get_or_insert(new).wanted_at = cx.now;
    }

    /// The node has all that a quorum had when this check began.
    pub fn end(&mut self, check: Check) {
        self.running.take_if(|survey| survey.check.since <= check.since);
        self.ended = self.ended.filter(|it| it.since > check.since).or(Some(check));
    }

    pub fn on_outage(&mut self) {
        (self.running, self.ended) = (None, None);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.questions.remove(&peer);
        if let Some(survey) = &mut self.running {
            survey.asked.remove(&peer);
            survey.answered.remove(&peer);
        }
    }
}

pub fn is_any_check_a_survey(cx: &Env) -> bool {
    let is_first_hand = !relies_on_links(cx) && !quorum::is_large(cx.quorum.epoch());
    !cx.is_follower() && (is_first_hand || quorum::is_own(cx.members))
}

/// True if a validator's live links can show it a quorum's lists.
fn links_to_quorum(cx: &Env) -> bool {
    !cx.is_follower() && cx.reaches_quorum(cx.quorum.epoch(), |peer| cx.is_live(peer))
}

impl Keeper {
    /// Takes the next steps of the survey, unless the check is enough.
    pub(super) fn run_survey(&mut self, cx: &mut Cx) {
        let (now, state) = (cx.now, &mut self.repairing);
        let survey = state.knowledge.surveys.running.take();
        let Some(mut survey) = survey.filter(|it| now - it.wanted_at < LIST_PATIENCE) else {
            return;
        };
        let check = survey.check;
        let has_ended = if is_any_check_a_survey(cx) {
            state.knowledge.has_checked_since(check.since)
        } else {
            survey.ask(cx, state);
            survey.is_complete(cx, state)
        };
        state.knowledge.surveys.running = Some(survey);
        if has_ended {
            state.knowledge.surveys.end(check);
        }
    }

    /// Answers the peers whose questions are older than the last survey. Says whether the others need a new one.
    pub(super) fn answer_surveys(&mut self, cx: &mut Cx) -> bool {
        if self.repairing.knowledge.surveys.questions.is_empty() {
            return false;
        }
        let is_in_touch = self.is_in_touch(cx);
        let Surveys { questions, ended, running } = &mut self.repairing.knowledge.surveys;
        questions.retain(|_, it| cx.now - it.repeated_at < LIST_PATIENCE);
        let is_due = |it: &Question| is_in_touch && ended.is_some_and(|end| end.since >= it.since);
        let due = Vec::from_iter(questions.extract_if(.., |_, it| is_due(it)));
        let needs_survey = is_in_touch && running.is_none() && !questions.is_empty();
        for (peer, Question { nonce, .. }) in due {
            let is_unlisted =
                |it: &Header| !links::is_follower(peer) && self.servable(it.id().root).is_empty();
            // This node's chain may lag behind the asker's.
            let untaken = self.candidates.with(Fate::InDoubt).filter(|it| !it.vouchers.is_empty());
            let untaken = untaken.map(|it| *it.header).filter(|it| it.slot >= cx.members.slot());
            let mut headers =
                Vec::from_iter(self.jobs.expected().filter(is_unlisted).chain(untaken));
            headers.sort_by_key(|header| header.slot.abs_diff(cx.members.slot()));
            headers.truncate(HEADERS_PER_RELAYED_PAGE);
            cx.answer(peer, Repair::Surveyed { nonce, headers: List(headers) });
        }
        needs_survey
    }

    pub(in crate::keeper) fn on_ask_survey(&mut self, cx: &mut Cx, peer: PeerId, nonce: u64) {
        // Validators that rely on their links would keep asking each other.
        if links::is_follower(peer) || links_to_quorum(cx) {
            let new = Question { nonce, since: cx.now, repeated_at: cx.now };
            let question = self.repairing.knowledge.surveys.questions.entry(peer).or_insert(new);
            *question = if question.nonce == nonce {
                Question { since: question.since, ..new }
            } else {
                new
            };
            if self.answer_surveys(cx) {
                self.check(cx);
            }
        }
    }

    pub(in crate::keeper) fn on_surveyed(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        nonce: u64,
        headers: &[Header],
    ) {
        let survey = self.repairing.knowledge.surveys.running.as_mut();
        let Some(survey) = survey.filter(|it| it.check.since.as_nanos() == nonce) else { return };
        if links::is_follower(peer) || survey.answered.contains_key(&peer) {
            return;
        }
        survey.answered.insert(peer, cx.now);
        for &header in headers {
            if !self.is_accepted(&header) {
                let Some(header) = Checked::header(header, &cx.config.chain) else {
                    return cx.command(Command::Ban(peer, Offence::BadHeader));
                };
                self.on_header(cx, header);
            }
        }
        self.run_check(cx);
    }
}

impl Survey {
    /// Sends the questions that are due, and reads the lists that it lacks.
    fn ask(&mut self, cx: &mut Cx, state: &mut Repairing) {
        let (now, since) = (cx.now, self.check.since);
        if now - self.round_at >= PATIENCE {
            (self.asked, self.round_at) = (BTreeSet::new(), now);
        }
        let is_late = now - since >= PATIENCE;
        let asks_all = match cx.is_follower() {
            true => is_late,
            false => relies_on_links(cx) && (is_late || !links_to_quorum(cx)),
        };
        for peer in cx.live_peers() {
            let answered_at = self.answered.get(&peer).copied();
            if answered_at.is_none()
                && (asks_all || cx.view.best_upstream == Some(peer))
                && !self.asked.contains(&peer)
                && cx.request(peer, Repair::AskSurvey { nonce: since.as_nanos() })
            {
                self.asked.insert(peer);
            }
            if state.blocks.coverage(peer, answered_at.unwrap_or(since)).is_none()
                && !state.blocks.is_running(peer)
                && state.knowledge.take_pass(cx)
            {
                state.blocks.begin(now, peer, None);
            }
        }
    }

    fn is_complete(&self, cx: &Env, state: &Repairing) -> bool {
        let is_read = |peer, since| state.blocks.coverage(peer, since).is_some();
        let has_surveyed = |peer| self.answered.get(&peer).is_some_and(|&at| is_read(peer, at));
        let is_at_first_hand = || {
            let (epoch, since) = (cx.quorum.epoch(), self.check.since);
            // A link that has just ceased to be live counts too, since peers may not have told of theirs yet.
            let all =
                || cx.links.all.iter().map(|it| it.peer).filter(|&it| !links::is_follower(it));
            let silent = || all().filter(|&peer| !is_read(peer, since));
            let are_few_silent = SILENT_LINKS * silent().count() <= all().count()
                && !Weight::of(epoch, silent()).includes_honest();
            !cx.is_follower()
                && (!quorum::is_large(epoch) || are_few_silent || cx.now - since >= NOTICE_TIME)
                && cx.reaches_quorum(epoch, |peer| is_read(peer, since))
        };
        state.knowledge.has_checked_since(self.check.since)
            && (state.are_enough_sure(cx, has_surveyed) || is_at_first_hand())
    }
}
