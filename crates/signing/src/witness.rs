//! Tells other validators what their keys have signed, and relays such questions to validators behind NAT.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use swell_types::seam::Links;
use swell_types::wire::List;
use swell_types::wire::grants::Terms;
use swell_types::wire::signing::{Continuity, MAX_RELAYED, Signing, Testimony};
use swell_types::{PeerId, PublicKey, Slot, Time};

use crate::Cx;
use crate::grants::grantor::Grantor;
use crate::records::Records;
use crate::slots::is_guessed;

/// On the disk, this is the end of a gap that lasts until a process is next active.
pub(crate) const OPEN_GAP: Slot = Slot::MAX;
/// A relayed question waits this long for its answer, and counts towards the limits until then.
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);
/// A relay has at most this many questions of one asker, and as many to one witness. Nobody can thus make
/// it pass a link's rate limit.
const MAX_FOR_PEER: usize = 2 * MAX_RELAYED;
const MAX_QUESTIONS: usize = 1024;
/// A process that has lost a link notices, backs off and has dialled again within this long.
const REDIAL_TIME: Duration = Duration::from_secs(7);
/// A key counts as linked throughout a gap of up to this long, in which a spare takes over.
const TAKEOVER_GAP: Duration = Duration::from_secs(6);

#[derive(Clone, Debug, Default)]
pub(crate) struct Witness {
    pub records: Records,
    pub grantor: Grantor,
    /// True until this process knows whether a twin has been the witness since its disk was last used.
    pub may_follow_twin: bool,
    /// True if the disk has been used, and has no file of grants to say whether it has stood by.
    pub has_no_role: bool,
    /// When this process started, or last left standby.
    pub running_since: Time,
    /// True if the disk had records from an earlier process.
    pub has_restarted: bool,
    /// True while the disk may have more records.
    pub has_unread_records: bool,
    /// True while custody, which has the newest headers, is partly unread.
    pub has_unread_custody: bool,
    /// The records may lack headers of this slot and of earlier ones, for which this key has signed receipts.
    pub missed: Option<Slot>,
    /// From this time on, a twin may have been the witness. That goes into `missed` once this process is active again.
    pub replaced_at: Option<Time>,
    /// By asker and witness.
    relayed: BTreeMap<(PeerId, PeerId), Question>,
    /// When each key's present run of links began, and when one was last live.
    link_times: BTreeMap<PeerId, Range<Time>>,
}

#[derive(Clone, Debug)]
struct Question {
    asked_at: Time,
    is_answered: bool,
}

impl Witness {
    pub fn new(now: Time) -> Self {
        Self { running_since: now, grantor: Grantor::new(now), ..Self::default() }
    }

    /// Answers a linked validator's question about its own key.
    pub fn on_ask(&mut self, cx: &mut Cx, peer: PeerId, nonce: [u8; 16]) {
        let terms = self.grantor.on_ask(cx, peer, nonce);
        self.grantor.pass_release(cx, peer);
        if let Some(terms) = terms {
            self.answer(cx, peer, nonce, terms);
        }
        self.grantor.save(cx);
    }

    /// Answers the questions that have waited for the disk.
    pub fn answer_due(&mut self, cx: &mut Cx) {
        for (peer, nonce) in self.grantor.take_due(cx.now) {
            let terms = self.grantor.terms(cx, peer);
            self.answer(cx, peer, nonce, terms);
        }
        self.grantor.save(cx);
    }

    fn answer(&self, cx: &mut Cx, peer: PeerId, nonce: [u8; 16], terms: Terms) {
        if let Some(subject) = cx.members.key_of(peer) {
            let testimony = self.testify(cx, subject, nonce);
            let answer = match self.recent_gap(cx) {
                Some(missed) => Signing::GapAnswer { testimony, missed },
                None => Signing::Answer { testimony },
            };
            if terms != Terms::default() {
                cx.send(peer, Signing::Terms { terms });
            }
            cx.send(peer, answer);
        }
    }

    /// Answers a relay's question about another key.
    pub fn on_ask_for(&self, cx: &mut Cx, relay: PeerId, subject: PublicKey, nonce: [u8; 16]) {
        let (testimony, key) = (self.testify(cx, subject, nonce), &cx.config.key);
        let (witness, missed) = (key.public(), self.recent_gap(cx));
        let signature = key.sign(&testimony.statement_with(&cx.config.chain, missed));
        let answer = match missed {
            Some(missed) => Signing::SignedGapAnswer { witness, testimony, missed, signature },
            None => Signing::SignedAnswer { witness, testimony, signature },
        };
        cx.send(relay, answer);
    }

    fn testify(&self, cx: &Cx, subject: PublicKey, nonce: [u8; 16]) -> Testimony {
        let spans = self.records.of(&subject).iter();
        let times = cx.members.find(&subject).and_then(|peer| self.link_times.get(&peer));
        let has_address = cx.members.my_entry().is_some_and(|entry| entry.address.is_some());
        let continuity = match times {
            _ if cx.now - self.running_since < REDIAL_TIME => Continuity::None,
            Some(times) if cx.now - times.start >= REDIAL_TIME => Continuity::Linked,
            _ if has_address => Continuity::Running,
            _ => Continuity::None,
        };
        Testimony {
            subject,
            nonce,
            slot: cx.members.slot(),
            is_complete: self.is_complete(cx),
            has_seen_blocks: !self.records.is_empty(),
            has_restarted: self.has_restarted,
            continuity,
            spans: List(spans.map(|&[first, last]| (first.into(), last.into())).collect()),
        }
    }

    /// True if the records have every header that this key has seen, of the slots after those that were `missed`.
    fn is_complete(&self, cx: &Cx) -> bool {
        !self.has_unread_records
            && !self.has_unread_custody
            && !self.may_follow_twin
            && self.replaced_at.is_none_or(|at| cx.now < at)
    }

    /// The last slot that was missed, if an asker can still sign it. An answer counts only at an asker that is
    /// behind by the leeway at most, and its block may be as late again.
    fn recent_gap(&self, cx: &Cx) -> Option<Slot> {
        let members = cx.members;
        let oldest = members.calendar().before(members.slot(), 2 * members.leeway() - 1);
        self.missed.filter(|&missed| missed >= oldest)
    }

    /// Cuts back a gap that ends over a retention ahead, and so in a false slot, if peers support the current one.
    pub fn correct_gap(&mut self, cx: &mut Cx, is_supported: impl FnOnce() -> bool) {
        let members = cx.members;
        let last = *members.live_slots().end();
        if self.missed.is_some_and(|missed| members.calendar().oldest(missed) > last)
            && !is_guessed(members)
            && is_supported()
        {
            self.set_missed(cx, last);
        }
    }

    fn set_missed(&mut self, cx: &mut Cx, last: Slot) {
        self.missed = Some(last);
        cx.outputs.push_back(crate::Output::Missed(last));
    }

    /// A disk with no role may be a spare's, which is told slots and sees no blocks. If it has none of its last two heights, its
    /// twin may have signed the last slots, so it signs those only once every validator has answered. It is no witness of
    /// them either, if it shows no other key's block and no signature of its own. Only a chain that can pass a slot with no
    /// block leaves such a disk otherwise.
    pub fn infer_role(&mut self, cx: &mut Cx) {
        let (members, calendar) = (cx.members, cx.members.calendar());
        if self.has_unread_records
            || self.has_unread_custody
            || !std::mem::take(&mut self.has_no_role)
        {
            return;
        }
        let Some(slot) = self.grantor.stopped_in.filter(|&it| calendar.height(it) > 1) else {
            return;
        };
        let last_seen = self.records.last_slot().max(cx.config.last_signed);
        if !members.follows_clock() && last_seen < Some(calendar.before(slot, 1)) {
            let taken = &mut cx.claimant.past.taken;
            taken.lost_in = taken.lost_in.max(Some(slot));
        }
        if cx.config.last_signed.is_none() && self.records.has_only(&members.key()) {
            let [last, _] = calendar.following(slot, members.leeway() - 1);
            self.set_missed(cx, last.max(self.missed.unwrap_or(0)));
        }
    }

    /// Takes the end of a gap from the disk.
    pub fn on_missed(&mut self, slot: Slot) {
        match slot {
            OPEN_GAP => self.on_replaceable(Time::ZERO),
            _ => self.missed = self.missed.max(Some(slot)),
        }
    }

    /// A twin may be the witness from this time on.
    pub fn on_replaceable(&mut self, at: Time) {
        self.replaced_at = Some(self.replaced_at.map_or(at, |earlier| earlier.min(at)));
    }

    /// This process is its key's witness, and has been since the slot `start` at the latest.
    pub fn on_active(&mut self, cx: &mut Cx, start: Slot) {
        if self.replaced_at.take().is_some_and(|at| at <= cx.now) {
            let last = *cx.members.calendar().live(start.max(cx.members.slot())).end();
            self.set_missed(cx, last.max(self.missed.unwrap_or(0)));
        }
        // A later slot was read from a wrong clock.
        if cx.members.follows_clock() && !cx.members.is_out_of_step() {
            self.missed = self.missed.min(Some(*cx.members.live_slots().end()));
        }
    }

    /// Passes a question on to those of the witnesses that are linked.
    pub fn on_relay(&mut self, cx: &mut Cx, asker: PeerId, nonce: [u8; 16], keys: &[PublicKey]) {
        let Some(subject) = cx.members.key_of(asker) else { return };
        for key in keys {
            let Some(witness) = cx.members.find(key).filter(|it| cx.linked.contains(it)) else {
                continue;
            };
            let pairs = || self.relayed.keys();
            if !self.relayed.contains_key(&(asker, witness))
                && pairs().len() < MAX_QUESTIONS
                && pairs().filter(|pair| pair.0 == asker).count() < MAX_FOR_PEER
                && pairs().filter(|pair| pair.1 == witness).count() < MAX_FOR_PEER
            {
                let question = Question { asked_at: cx.now, is_answered: false };
                self.relayed.insert((asker, witness), question);
                cx.send(witness, Signing::AskFor { nonce, subject });
            }
        }
    }

    /// Passes a witness's signed answer back to the validator that asked, once.
    pub fn pass_back(
        &mut self,
        cx: &mut Cx,
        witness: PeerId,
        subject: PublicKey,
        answer: &Signing,
    ) {
        if let Some(asker) = cx.members.find(&subject)
            && let Some(question) = self.relayed.get_mut(&(asker, witness))
            && !std::mem::replace(&mut question.is_answered, true)
        {
            cx.send(asker, answer.clone());
        }
    }

    pub fn on_tick(&mut self, cx: &mut Cx, links: &Links) {
        self.relayed.retain(|_, question| cx.now - question.asked_at < RELAY_TIMEOUT);
        self.link_times.retain(|_, times| cx.now - times.end < TAKEOVER_GAP);
        for link in links.all.iter().filter(|link| link.is_live) {
            self.link_times.entry(link.peer).or_insert(cx.now..cx.now).end = cx.now;
        }
        self.grantor.voter.on_tick();
        self.answer_due(cx);
        if !links.arriving.is_empty() {
            self.records.on_arriving_block(cx.now);
        }
        cx.outputs.extend(self.records.take_due(cx.now, cx.members).map(crate::Output::Witnessed));
    }
}
