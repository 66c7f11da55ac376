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
use crate::twins::{self, Heartbeat, LEASE, LONGEST_PAUSE, Reaction};
use crate::witness::Witness;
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
            is_new: true,
            standing: Standing::default(),
            own: BTreeMap::new(),
            witness: Witness::new(now),
            linked: BTreeSet::new(),
            outputs: VecDeque::new(),
        }
    }

    /// Checks everything but the guard, for a header with this root or, with no root, for a blob.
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
        let is_in_step = !self.standing.is_behind && !self.standing.is_outvoted;
        let is_free = self.inquiry(now).is_some_and(|inquiry| match signed {
            Some(_) => inquiry.is_over(),
            None => inquiry.clears(slot, members, self.config.has_had_peers),
        });
        let may_sign = is_in_step && members.has_set(slot) && is_free;
        may_sign.then_some(()).ok_or(PublishError::CatchingUp)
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
    pub fn is_ready(&self, now: Time) -> bool {
        matches!(self.state, State::Follower) || self.inquiry(now).is_some_and(Inquiry::is_over)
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
                if let State::Inquiring(inquiry) = &mut self.state {
                    inquiry.on_link_up(cx!(self, now, members), peer);
                }
            }
            Report::LinkDown(peer) => _ = self.linked.remove(peer),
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
    fn wake(&mut self, now: Time, members: &Membership) {
        match self.state {
            State::Standby { until } if until <= now => {
                self.witness.running_since = now;
                self.inquire(now, members);
            }
            State::Inquiring(_) if self.inquiry(now).is_none() => self.inquire(now, members),
            _ => {}
        }
        self.ran_at = now;
    }

    fn inquire(&mut self, now: Time, members: &Membership) {
        let mut inquiry = Inquiry::new(now, members, self.rng.random());
        let is_unheard = self.heartbeat.as_ref().is_some_and(|it| it.has_lapsed(now));
        inquiry.needs = match &self.state {
            State::Inquiring(last) if now - self.ran_at < LEASE && !is_unheard => last.needs,
            State::Inquiring(last) => last.needs.max(Continuity::Running),
            _ => Continuity::Linked,
        };
        self.state = State::Inquiring(inquiry.into());
        self.inquired_at = now;
        self.outputs.extend(self.heartbeat.is_some().then_some(Output::Twin));
        self.review(now, members);
    }

    fn review(&mut self, now: Time, members: &Membership) {
        if let State::Inquiring(inquiry) = &mut self.state {
            inquiry.review(cx!(self, now, members), !self.witness.records.is_empty());
            self.is_new &= !inquiry.is_over();
        }
    }

    fn on_tick(&mut self, now: Time, members: &Membership, links: &Links) {
        self.witness.on_tick(cx!(self, now, members), links);
        self.review(now, members);
        if let State::Inquiring(inquiry) = &mut self.state {
            inquiry.reach_out(cx!(self, now, members), links, &mut self.rng);
            if let Some(heartbeat) = &mut self.heartbeat {
                heartbeat.on_tick(cx!(self, now, members), links, &mut self.rng);
            }
        }
    }

    fn on_message(&mut self, now: Time, members: &Membership, peer: PeerId, message: &Signing) {
        let cx = cx!(self, now, members);
        match message {
            Signing::Ask { nonce } => self.witness.on_ask(cx, peer, *nonce),
            Signing::AskFor { nonce, subject } => {
                self.witness.on_ask_for(cx, peer, *subject, *nonce);
            }
            Signing::Relay { nonce, witnesses } => {
                self.witness.on_relay(cx, peer, *nonce, &witnesses.0);
            }
            Signing::SignedAnswer { testimony, .. } if testimony.subject != members.key() => {
                self.witness.pass_back(cx, peer, testimony.subject, message);
            }
            Signing::SignedAnswer { witness: key, testimony, signature } => {
                if let State::Inquiring(inquiry) = &mut self.state
                    && let Some(witness) = cx.members.find(key)
                    && inquiry.take_question(peer, witness, testimony.nonce)
                    && key.signed(&testimony.statement(&cx.config.chain), signature)
                {
                    self.on_testimony(now, members, witness, testimony);
                }
            }
            Signing::Answer { testimony } => {
                self.heartbeat.iter_mut().for_each(|it| it.on_answer(testimony.nonce));
                if let State::Inquiring(inquiry) = &mut self.state
                    && inquiry.take_question(peer, peer, testimony.nonce)
                {
                    self.on_testimony(now, members, peer, testimony);
                }
            }
        }
    }

    /// Takes a witness's answer, unless one of its headers is forged.
    fn on_testimony(&mut self, now: Time, members: &Membership, peer: PeerId, said: &Testimony) {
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
        if let State::Inquiring(inquiry) = &mut self.state {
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
            inquiry.on_answer(now, peer, said);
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
            _ if self.is_ready(now) => Rank::Active,
            _ => Rank::Starting,
        };
        let twin = twin.map(|beacon| &beacon.presence);
        if twin.is_some_and(|twin| twin.sent.process != self.process) {
            self.heartbeat.get_or_insert_with(|| Heartbeat::new(now));
        }
        match twin.map_or(Reaction::Reply, |it| twins::react(sent, rank, self.inquired_at, it)) {
            Reaction::Ignore => {}
            Reaction::Inquire => self.inquire(now, members),
            Reaction::Yield(until) => self.stand_by(until),
            Reaction::Reply => {
                let presence = Presence { sent, rank, echo: twin.map(|twin| twin.sent) };
                let beacon = Beacon::sign(&self.config.chain, &self.config.key, presence);
                self.outputs.push_back(Output::Beacon(peer, beacon.into()));
            }
        }
    }

    fn stand_by(&mut self, lease_end: Time) {
        if let State::Standby { until } = &mut self.state {
            *until = lease_end.max(*until);
        } else {
            self.state = State::Standby { until: lease_end };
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

    /// True while custody, which also has headers, is partly unread.
    pub fn on_custody_unread(&mut self, is_unread: bool) {
        self.witness.has_unread_custody = is_unread;
    }

    /// Custody is about to delete headers. Gives the spans that must be synced first, unless the disk has them.
    pub fn before_delete(&mut self, _now: Time, claims: &[ClaimKey]) -> Option<Vec<Span>> {
        self.witness.records.needed_to_delete(claims)
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
