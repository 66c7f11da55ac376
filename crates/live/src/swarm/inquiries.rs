//! A follower has no peers to ask whether an old root has been published again, so it asks its upstreams.
//!
//! An [`Inquiry`] is as good as a client's get there. If that would end in *expired*, the upstream sends the
//! inquiry back. It has the time of the follower's own get, so no earlier word passes for the answer.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use swell_codec::Root;

use super::Swarm;
use crate::wire::Message;
use crate::{FollowerId, Slot, Time};

/// The tags of the optional messages that have an inquiry, and that send it back.
pub(crate) const INQUIRY: u8 = 149;
pub(crate) const EXPIRED: u8 = 145;
/// An upstream works on so many of each follower's, and on so many in all, each for so long.
const MAX_TAKEN: [usize; 2] = [32, 512];
const TAKEN_FOR: Duration = Duration::from_secs(3);
/// A follower has no more of its own than clients can wait, and repeats so many at each housekeeping.
const MAX_OWN: usize = 4096;
const REPEATED: usize = 8;

/// A root and the slot that a client has named. With none, the follower has once had the block.
type Subject = (Root, Option<Slot>);

#[derive(Clone, Copy)]
struct Inquiry {
    subject: Subject,
    /// By the follower's clock.
    at: Time,
}

impl Inquiry {
    fn message(self, tag: u8) -> Message {
        let mut bytes =
            [&self.subject.0.as_bytes()[..], &self.at.as_nanos().to_le_bytes()].concat();
        bytes.extend(self.subject.1.into_iter().flat_map(Slot::to_le_bytes));
        Message::Optional(tag, bytes.into())
    }

    fn read(bytes: &[u8]) -> Option<Self> {
        let (root, rest) = bytes.split_first_chunk()?;
        let (at, rest) = rest.split_first_chunk()?;
        let subject =
            (Root::from_bytes(*root), rest.first_chunk().copied().map(Slot::from_le_bytes));
        Some(Self { subject, at: Time::from_nanos(u64::from_le_bytes(*at)) })
    }
}

#[derive(Default)]
pub(super) struct Inquiries {
    /// The time of the last of its own on each subject, and of the last that has come back.
    own: BTreeMap<Subject, (Time, Option<Time>)>,
    /// The one of those that has yet to be sent at all.
    newest: Option<Inquiry>,
    /// Its followers', and when each came.
    taken: Vec<(FollowerId, Inquiry, Time)>,
}

impl Inquiries {
    pub fn add(&mut self, at: Time, subject: Subject) {
        if self.own.len() < MAX_OWN || self.own.contains_key(&subject) {
            self.own.entry(subject).or_default().0 = at;
            self.newest = Some(Inquiry { subject, at });
        }
    }

    /// Whether an upstream has called it expired when it was asked at this time, or later.
    pub fn is_expired(&self, subject: Subject, since: Time) -> bool {
        self.own.get(&subject).is_some_and(|&(_, answered)| answered >= Some(since))
    }

    /// Whether a follower waits for this node's word on a root.
    pub fn is_taken(&self, root: Root) -> bool {
        self.taken.iter().any(|(_, inquiry, _)| inquiry.subject.0 == root)
    }
}

/// At the follower.
impl Swarm {
    pub(crate) fn new_inquiry(&mut self) -> Option<Message> {
        self.inquiries.newest.take().map(|it| it.message(INQUIRY))
    }

    /// Some of those that have yet to come back.
    pub(crate) fn open_inquiries(&mut self) -> Vec<Message> {
        let own = &mut self.inquiries.own;
        own.retain(|&(root, _), _| self.recovery.is_requested(root));
        let open = own.iter().filter(|&(_, &(at, answered))| answered < Some(at));
        let open = open.map(|(&subject, &(at, _))| Inquiry { subject, at });
        let some = open.choose_multiple(&mut self.cx.rng, REPEATED);
        some.into_iter().map(|it| it.message(INQUIRY)).collect()
    }

    pub(crate) fn on_called_expired(&mut self, bytes: &[u8]) {
        let Some(Inquiry { subject, at }) = Inquiry::read(bytes) else { return };
        if let Some((_, answered)) = self.inquiries.own.get_mut(&subject).filter(|it| at <= it.0) {
            *answered = Some(at).max(*answered);
            self.answer_inquiries();
        }
    }
}

/// At the upstream.
impl Swarm {
    pub(super) fn on_inquiry(&mut self, from: FollowerId, bytes: &[u8]) {
        let Some(inquiry) = Inquiry::read(bytes) else { return };
        let (root, slot) = inquiry.subject;
        let taken = &mut self.inquiries.taken;
        let theirs = || taken.iter().filter(|it| it.0 == from);
        if taken.len() < MAX_TAKEN[1]
            && theirs().count() < MAX_TAKEN[0]
            && theirs().all(|it| it.1.subject != inquiry.subject)
        {
            taken.push((from, inquiry, self.cx.now));
            // Searches rest so that followers cannot keep each other's going. A validator is in no ring.
            if !self.is_follower() && self.commitment(root).is_none() {
                self.serving.end_rest(self.cx.now, from, root);
            }
            self.on_followers_find(from, root);
            self.seek_evidence(root, slot);
            self.route();
            self.answer_inquiries();
        }
    }

    pub(super) fn answer_inquiries(&mut self) {
        let mut taken = std::mem::take(&mut self.inquiries.taken);
        taken.retain(|&(from, inquiry, since)| {
            let is_expired = self.may_call_expired(inquiry.subject.0, inquiry.subject.1, since);
            if is_expired {
                self.serving.send(from, inquiry.message(EXPIRED));
            }
            !is_expired && self.cx.now - since < TAKEN_FOR
        });
        self.inquiries.taken = taken;
    }

    /// The follower has gone, and the next in its seat has another clock.
    pub(super) fn forget_inquiries(&mut self, of: FollowerId) {
        self.inquiries.taken.retain(|it| it.0 != of);
    }
}
