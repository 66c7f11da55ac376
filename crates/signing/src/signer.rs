//! The signing rule, and the state of the process that applies it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use swell_codec::Root;
use swell_types::seam::{Command, Links, Report, Standing};
use swell_types::wire::Control;
use swell_types::wire::signing::{Beacon, Continuity, Moment, Presence, Rank, Signing, Testimony};
use swell_types::{
    Checked, ClaimKey, Config, FollowerId, Header, Membership, PeerId, PublishError, Slot, Span,
    Time,
};

use crate::inquiry::Inquiry;
use crate::slots::{coming_turns, could_sign};
use crate::start::Start;
use crate::twins::{self, Echoes, Heartbeat, LEASE, LONGEST_PAUSE, Reaction, TAKEOVER_SILENCE};
use crate::votes::Votes;
use crate::witness::{OPEN_GAP, Witness};
use crate::{Cx, Output};

/// The roots of this many of the key's own slots are remembered, which is more than any retention has heights.
const MAX_OWN: usize = 1 << 16;

/// One node's signer, and its record of what other keys have signed.
#[derive(Clone, Debug)]
pub struct Signer {
    config: Config,
    rng: ChaCha12Rng,
    /// Tells this process from others with the same key.
    process: [u8; 16],
    state: State,
    /// When the last inquiry began.
    inquired_at: Time,
    /// When the signer last ran. A long gap shows that the process was paused.
    ran_at: Time,
    /// Present once this process has heard of a twin.
    heartbeat: Option<Heartbeat>,
    echoes: Echoes,
    votes: Votes,
    start: Start,
    is_spare: bool,
    /// True until this process has been ready, or has found a signature that its disk does not know.
    is_new: bool,
    standing: Standing,
    /// The roots that this key is known to have signed.
    own: BTreeMap<Slot, Root>,
    witness: Witness,
    linked: BTreeSet<PeerId>,
    outputs: VecDeque<Output>,
}

#[derive(Clone, Debug)]
enum State {
    /// The process signs what the evidence of this inquiry allows.
    Inquiring(Box<Inquiry>),
    /// Another process with this key signs.
    Standby { until: Time },
    /// The node is no validator.
    Follower,
}

/// Borrows the fields that make a [`Cx`], and leaves the others free.
macro_rules! cx {
    ($signer:ident, $now:ident, $members:ident) => {
        &mut Cx {
            now: $now,
            config: &$signer.config,
            members: $members,
            linked: &$signer.linked,
            outputs: &mut $signer.outputs,
        }
    };
}

impl Signer {
    /// A signer that has yet to ask its peers. `config.seed` must differ in every process.
    pub fn new(config: Config, members: &Membership, now: Time) -> Self {
        let mut rng = ChaCha12Rng::from_seed(blake3::derive_key("swell 1 signer", &config.seed));
        let state = match config.upstreams.is_empty() {
            true => State::Inquiring(Inquiry::new(now, members, rng.random()).into()),
            false => State::Follower,
        };
        Self {
            config,
            process: rng.random(),
            rng,
            state,
            inquired_at: now,
            ran_at: now,
            heartbeat: None,
            echoes: Echoes::default(),
            votes: Votes::default(),
            start: Start::new(now, members),
            is_spare: false,
            is_new: true,
            standing: Standing::default(),
            own: BTreeMap::new(),
            witness: Witness::new(now),
            linked: BTreeSet::new(),
            outputs: VecDeque::new(),
        }
    }

    /// Checks everything but the guard, for a block or a stream, with its root if that is known.
    /// `now` must be the present, since the process may have been paused.
    pub fn may_sign(
        &self,
        now: Time,
        members: &Membership,
        slot: Slot,
        root: Option<Root>,
    ) -> Result<(), PublishError> {
        let signed = self.signed(slot);
        if let Some(other) = signed.filter(|&signed| root.is_some_and(|root| root != signed)) {
            return Err(PublishError::AlreadySigned(slot, other));
        } else if self.is_standby(now) {
            return Err(PublishError::Standby);
        }
        let may_sign = self.will_sign(now, members, slot)
            && (signed.is_some() || self.votes.give(slot, members));
        may_sign.then_some(()).ok_or(PublishError::CatchingUp)
    }

    /// True if this process [may sign](Self::may_sign) a slot, or will when its time has come.
    pub fn will_sign(&self, now: Time, members: &Membership, slot: Slot) -> bool {
        let is_in_step = !self.standing.is_behind && !self.standing.is_outvoted;
        let is_free = self.inquiry(now).is_some_and(|inquiry| match self.signed(slot) {
            Some(_) => inquiry.is_over(),
            None => inquiry.clears(slot, members) && !self.withholds(inquiry, members, slot),
        });
        is_in_step && members.has_set(slot) && !members.is_in_unknown_set(slot) && is_free
    }

    /// True if a slot has a block, or another process may have signed one that no peer has shown.
    pub fn is_used(&self, members: &Membership, slot: Slot) -> bool {
        self.signed(slot).is_some()
            || (could_sign(members.slot(), slot, members)
                && matches!(&self.state, State::Inquiring(it) if self.withholds(it, members, slot)))
    }

    fn withholds(&self, inquiry: &Inquiry, members: &Membership, slot: Slot) -> bool {
        self.start.withholds(slot, inquiry, members, &self.config)
            || !self.votes.will_give(slot, members)
    }

    /// The inquiry, unless a pause or an outage has made its evidence stale.
    fn inquiry(&self, now: Time) -> Option<&Inquiry> {
        let State::Inquiring(inquiry) = &self.state else { return None };
        let is_unheard = self.heartbeat.as_ref().is_some_and(|it| it.has_lapsed(now));
        let is_stale = now - self.ran_at >= LONGEST_PAUSE || (is_unheard && inquiry.has_answers());
        (!is_stale || inquiry.is_alone()).then_some(inquiry)
    }

    /// The root that this key is known to have signed for a slot.
    pub fn signed(&self, slot: Slot) -> Option<Root> {
        self.own.get(&slot).copied()
    }

    /// True once the wait for evidence is over, unless this process stands by.
    pub fn has_evidence(&self, now: Time) -> bool {
        self.inquiry(now).is_some_and(Inquiry::is_over)
    }

    /// True once this process [has its evidence](Self::has_evidence), and its voters if it needs them. By the clock it
    /// also waits until the turns that it withholds have passed. A chain that tells its slots may be waiting for this node.
    pub fn is_ready(&self, now: Time, members: &Membership) -> bool {
        let Some(inquiry) = self.inquiry(now) else { return matches!(self.state, State::Follower) };
        let is_lost = |slot| self.signed(slot).is_none() && self.withholds(inquiry, members, slot);
        inquiry.is_over()
            && self.votes.are_held(members)
            && !(members.follows_clock()
                && self.withholds(inquiry, members, members.slot())
                && coming_turns(members).any(is_lost))
    }

    /// True if this process must dial more witnesses than it could afford to under the proposer's cap.
    pub fn needs_many_dials(&self, now: Time) -> bool {
        self.inquiry(now).is_some_and(|inquiry| inquiry.needs_many_dials(now))
    }

    /// True from when this process yields to a twin until it has taken over. Peers cannot count on reaching it.
    pub fn is_spare(&self) -> bool {
        self.is_spare
    }

    /// True while this process yields to another with the same key.
    pub fn is_standby(&self, now: Time) -> bool {
        matches!(self.state, State::Standby { until } if now < until)
    }

    /// Takes every report of the live path.
    pub fn on_report(&mut self, now: Time, members: &Membership, report: &Report) {
        if matches!(self.state, State::Follower) {
            return;
        }
        self.wake(now, members);
        match report {
            &Report::LinkUp(peer) if FollowerId::of(peer).is_none() => {
                self.linked.insert(peer);
                self.votes.on_link(peer, members);
                if let State::Inquiring(inquiry) = &mut self.state {
                    inquiry.on_link_up(cx!(self, now, members), peer);
                }
            }
            &Report::LinkDown(peer) => {
                self.linked.remove(&peer);
                self.votes.on_link(peer, members);
            }
            Report::Tick(links) => self.on_tick(now, members, links),
            Report::Header(header) => self.on_header(now, members, **header),
            Report::Late(_) => self.witness.records.on_late_block(now),
            Report::Message(peer, control) if self.linked.contains(peer) => {
                if let Control::Signing { message } = &**control {
                    self.on_message(now, members, *peer, message);
                }
            }
            _ => {}
        }
    }

    /// Begins a new inquiry if a twin may have signed: after a pause or an outage, and when a lease has run out.
    /// A process that has asked nobody does so once it has somebody to ask.
    fn wake(&mut self, now: Time, members: &Membership) {
        match self.state {
            State::Standby { until } if until <= now => {
                self.witness.running_since = now;
                self.inquire(now, members);
            }
            State::Inquiring(ref it) if it.has_missed_peers(members) => self.inquire(now, members),
            State::Inquiring(_) if self.inquiry(now).is_none() => self.inquire(now, members),
            _ => {}
        }
        self.ran_at = now;
    }

    fn inquire(&mut self, now: Time, members: &Membership) {
        let mut inquiry = Inquiry::new(now, members, self.rng.random());
        let is_unheard = self.heartbeat.as_ref().is_some_and(|it| it.has_lapsed(now));
        inquiry.needs = match &self.state {
            State::Inquiring(last) if last.is_alone() => Continuity::None,
            State::Inquiring(last) if now - self.ran_at < LEASE && !is_unheard => {
                inquiry.follows_short_pause =
                    now - self.ran_at >= LONGEST_PAUSE && last.clears(members.slot(), members);
                last.needs
            }
            State::Inquiring(last) => last.needs.max(Continuity::Running),
            _ => Continuity::Linked,
        };
        if let State::Inquiring(last) = &self.state
            && self.votes.are_needed()
        {
            inquiry.follow(last, members);
        }
        self.state = State::Inquiring(inquiry.into());
        self.inquired_at = now;
        if self.heartbeat.is_some() {
            self.outputs.push_back(Output::Twin);
            self.witness.on_replaceable(self.ran_at + TAKEOVER_SILENCE);
            self.votes.on_absence();
        }
        self.review(now, members);
    }

    fn review(&mut self, now: Time, members: &Membership) {
        let State::Inquiring(inquiry) = &mut self.state else { return };
        let (start, own) = (&mut self.start, &self.own);
        let is_lost = |slot: &Slot| {
            !own.contains_key(slot) && start.withholds(*slot, inquiry, members, &self.config)
        };
        let can_be_freed = start.is_recent(members) && start.awaits_everybody();
        let turn = can_be_freed.then(|| coming_turns(members).find(is_lost)).flatten();
        let cx = cx!(self, now, members);
        inquiry.review(cx, !self.witness.records.is_empty(), turn);
        start.review(inquiry, members);
        self.votes.ask(cx, |slot| own.contains_key(&slot));
        self.witness.correct_gap(cx, || inquiry.supports_slot(&self.config.seed, members));
        self.is_new &= !inquiry.is_over() || inquiry.is_alone();
        if inquiry.is_over() && self.votes.are_held(members) {
            self.is_spare = false;
            inquiry.start().into_iter().for_each(|start| self.witness.on_active(cx, start));
        }
    }

    fn on_tick(&mut self, now: Time, members: &Membership, links: &Links) {
        self.witness.on_tick(cx!(self, now, members), links);
        self.review(now, members);
        if let State::Inquiring(inquiry) = &mut self.state {
            inquiry.reach_out(cx!(self, now, members), links, &mut self.rng);
            self.votes.on_tick(cx!(self, now, members), links);
            if let Some(heartbeat) = &mut self.heartbeat {
                heartbeat.on_tick(cx!(self, now, members), links, &mut self.rng);
            }
        }
    }

    fn on_message(&mut self, now: Time, members: &Membership, peer: PeerId, message: &Signing) {
        let (cx, missed) = (cx!(self, now, members), message.missed());
        match message {
            Signing::Ask { nonce } => self.witness.on_ask(cx, peer, *nonce),
            Signing::AskFor { nonce, subject } => {
                self.witness.on_ask_for(cx, peer, *subject, *nonce);
            }
            Signing::Relay { nonce, witnesses } => {
                self.witness.on_relay(cx, peer, *nonce, &witnesses.0);
            }
            Signing::SignedAnswer { testimony, .. }
            | Signing::SignedGapAnswer { testimony, .. }
                if testimony.subject != members.key() =>
            {
                self.witness.pass_back(cx, peer, testimony.subject, message);
            }
            Signing::SignedAnswer { witness: key, testimony, signature }
            | Signing::SignedGapAnswer { witness: key, testimony, signature, .. } => {
                if let State::Inquiring(inquiry) = &mut self.state
                    && let Some(witness) = cx.members.find(key)
                    && inquiry.take_question(peer, witness, testimony.nonce)
                    && key.signed(&testimony.statement_with(&cx.config.chain, missed), signature)
                {
                    self.on_testimony(now, members, witness, testimony, missed);
                }
            }
            Signing::Answer { testimony } | Signing::GapAnswer { testimony, .. } => {
                self.heartbeat.iter_mut().for_each(|it| it.on_answer(testimony.nonce));
                if matches!(self.state, State::Inquiring(_)) {
                    self.votes.on_answer(peer, testimony, members);
                }
                if let State::Inquiring(inquiry) = &mut self.state
                    && inquiry.take_question(peer, peer, testimony.nonce)
                {
                    self.on_testimony(now, members, peer, testimony, missed);
                }
            }
        }
    }

    /// Takes a witness's answer, unless one of its headers is forged.
    fn on_testimony(
        &mut self,
        now: Time,
        members: &Membership,
        peer: PeerId,
        said: &Testimony,
        missed: Option<Slot>,
    ) {
        let ends = said.spans.0.iter().flat_map(|(first, last)| [first, last]);
        for header in ends.map(|end| end.of(members.key())) {
            if self.signed(header.slot) == Some(header.id().root) {
                continue;
            }
            let Some(header) = Checked::header(header, &self.config.chain) else { return };
            self.on_header(now, members, header);
            // A block that an earlier process has just published is still under the proposer's cap.
            if header.slot >= members.oldest_slot() {
                let command = Command::Header { header: header.into(), age: None };
                self.outputs.push_back(Output::Live(command));
            }
        }
        let newest = said.spans.0.iter().map(|(_, last)| last.slot).max();
        let is_emptied = !self.config.has_run && said.has_seen_blocks;
        if let State::Inquiring(inquiry) = &mut self.state {
            if is_emptied || newest > self.config.last_signed {
                self.start.on_stale_disk();
            }
            // Another process may have made that signature. If it is still active, it must first dial restarted peers.
            if said.has_restarted
                && newest > self.config.last_recorded
                && std::mem::take(&mut self.is_new)
            {
                inquiry.require(Continuity::Running);
            }
            if !inquiry.has_answers() && self.heartbeat.is_some() {
                self.heartbeat = Some(Heartbeat::new(now));
            }
            inquiry.on_answer(now, members, peer, said, missed);
        }
        self.review(now, members);
    }

    /// A peer asks for this process's beacon, or passes on one that it says is a twin's.
    pub fn on_beacon(
        &mut self,
        now: Time,
        members: &Membership,
        peer: PeerId,
        twin: Option<&Beacon>,
    ) {
        let is_forged = |it: &Beacon| !it.is_signed_by(&self.config.chain, &members.key());
        if matches!(self.state, State::Follower) || twin.is_some_and(is_forged) {
            return;
        }
        self.wake(now, members);
        let sent = Moment { process: self.process, nanos: now.as_nanos() };
        let rank = match self.state {
            State::Standby { .. } => Rank::Standby,
            _ if self.has_evidence(now) => Rank::Active,
            _ => Rank::Starting,
        };
        let twin = twin.map(|beacon| &beacon.presence);
        if twin.is_some_and(|twin| twin.sent.process != self.process) {
            self.heartbeat.get_or_insert_with(|| Heartbeat::new(now));
        }
        // Only an echo shows that a twin lives. Any peer could repeat a beacon of an earlier process.
        if twin.is_some_and(|twin| twins::is_echo_of(twin, self.process)) {
            self.votes.on_twin(members);
        }
        let gives_way = self.votes.gives_way(now);
        let react = |twin| match gives_way {
            true => twins::give_way(sent, self.inquired_at, twin),
            false => twins::react(sent, rank, self.inquired_at, twin),
        };
        let reply = match twin.map_or(Reaction::Reply, react) {
            Reaction::Ignore => None,
            Reaction::Reply => Some(rank),
            Reaction::Inquire => {
                self.on_active_twin(now);
                self.inquire(now, members);
                None
            }
            Reaction::Yield(until) => {
                self.stand_by(now, until);
                let is_due = twin.is_some_and(|twin| self.echoes.take(twin.sent.process));
                // A winner must know that the loser has been signing.
                is_due.then_some(if rank == Rank::Active && !gives_way {
                    rank
                } else {
                    Rank::Standby
                })
            }
        };
        if let Some(rank) = reply {
            let presence = Presence { sent, rank, echo: twin.map(|twin| twin.sent) };
            let beacon = Beacon::sign(&self.config.chain, &self.config.key, presence);
            self.outputs.push_back(Output::Beacon(peer, beacon.into()));
        }
    }

    /// A twin may have signed any slot so far, and may have signed receipts for others' blocks.
    fn on_active_twin(&mut self, now: Time) {
        self.votes.forfeit();
        self.witness.on_replaceable(now);
    }

    fn stand_by(&mut self, now: Time, lease_end: Time) {
        self.on_active_twin(now);
        self.is_spare = true;
        if let State::Standby { until } = &mut self.state {
            *until = lease_end.max(*until);
        } else {
            self.state = State::Standby { until: lease_end };
            self.echoes = Echoes::default();
            self.outputs.push_back(Output::Missed(OPEN_GAP));
        }
    }

    /// Takes each header that custody passes to the live path: from the disk, a list or a reply.
    pub fn on_header(&mut self, now: Time, members: &Membership, header: Checked<Header>) {
        if matches!(self.state, State::Follower) {
            return;
        }
        self.witness.records.add(now, members, *header);
        if header.proposer == members.key() {
            self.own.entry(header.slot).or_insert_with(|| header.id().root);
            if self.own.len() > MAX_OWN {
                self.own.pop_first();
            }
        }
    }

    /// Takes a header from custody's files. Its span may not have been written before the last process ended.
    pub fn on_stored_header(&mut self, now: Time, members: &Membership, header: Header) {
        if !matches!(self.state, State::Follower) {
            self.witness.records.add(now, members, header);
            self.witness.has_restarted = true;
        }
    }

    /// The slot, a proposer or a set has changed.
    pub fn on_chain(&mut self, now: Time, members: &Membership) {
        let mut held = members.expired_since(0).iter().chain(members.epochs());
        self.config.has_had_peers |= held
            .any(|epoch| epoch.first_slot() <= members.slot() && members.count_others(epoch) > 0);
        self.votes.on_chain(members);
        self.witness.on_chain(cx!(self, now, members));
        self.wake(now, members);
        self.review(now, members);
    }

    /// Takes what peers have shown of this node's slot and validator set.
    pub fn on_standing(&mut self, standing: Standing) {
        self.standing = standing;
    }

    /// Takes what the disk has of [`Output::Witnessed`], and whether it may have more.
    pub fn on_read(&mut self, members: &Membership, spans: &[Span], is_unread: bool) {
        spans.iter().for_each(|&span| self.witness.records.insert(span, members.slot()));
        self.witness.has_unread_records = is_unread;
        self.witness.has_restarted |= !spans.is_empty();
    }

    /// Takes what the disk has of [`Output::Missed`].
    pub fn on_missed(&mut self, slot: Slot) {
        self.witness.on_missed(slot);
    }

    /// True while custody, which also has headers, is partly unread.
    pub fn on_custody_unread(&mut self, is_unread: bool) {
        self.witness.has_unread_custody = is_unread;
    }

    /// Custody is about to delete headers. Gives the spans that must be synced first, unless the disk has them.
    pub fn before_delete(&mut self, _now: Time, claims: &[ClaimKey]) -> Option<Vec<Span>> {
        self.witness.records.needed_to_delete(claims)
    }

    /// The spans that must be written if the process is to stop now.
    pub fn unsaved_spans(&self) -> Option<Vec<Span>> {
        self.witness.records.unsaved()
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
