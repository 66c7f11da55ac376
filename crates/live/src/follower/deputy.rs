//! A follower's *deputy*: a validator that sends it the own blocks of its only working upstream, the *sponsor*.
//!
//! The sponsor's cap leaves little of those blocks for followers, so it finds the deputy. In a public network
//! the follower needs none, since it may dial every validator. The deputy is trusted with nothing: custody never hears of it, and its
//! headers and pieces prove themselves. A deputy that cannot be reached or does not deliver is replaced.

use std::time::Duration;

use super::upstream::Origin;
use super::wiring::vacate;
use super::{Follower, Reason, STALLED};
use crate::cx::Cx;
use crate::wire::{Deputy, Message};
use crate::{Membership, PeerId, PublicKey, Time};

/// The wait before another deputy is asked for, which outlasts a dial. It doubles so many times while none is
/// reached, since a firewall may let this node reach only its upstreams.
const FIRST_RETRY: Duration = Duration::from_millis(2500);
const MAX_DOUBLINGS: u32 = 5;
/// A deputy is replaced after a block that took this long. One that is still sending is not, since the next would begin again.
const SLOW: Duration = Duration::from_secs(3);

/// The search for a deputy at one upstream.
pub(super) struct Sponsor {
    peer: PeerId,
    /// When the last request went, and when the next may.
    asked_at: Time,
    ask_at: Time,
    /// The deputies that have been named since one last answered.
    attempts: u32,
    /// True from a request until its answer. An upstream cannot make this node dial more often.
    is_asked: bool,
    /// True if one of its blocks has taken too long since the last request.
    was_slow: bool,
}

impl Follower {
    /// False if this is a deputy's message, and is about no block or slice of its sponsor.
    pub fn heeds(&self, from: PeerId, message: &Message) -> bool {
        self.upstreams[from.index()].origin != Origin::Deputy
            || match message {
                Message::Announce(..) | Message::AnnounceBlob(..) => {
                    message.block().map(|id| id.proposer) == self.wiring.sponsor
                }
                message => matches!(message, Message::Relay(_)),
            }
    }

    /// Housekeeping. Asks for a deputy while a validator is the only upstream that answers.
    pub(super) fn tend_deputy(&mut self, cx: &mut Cx, members: &Membership) {
        let mut working = self.named().iter().filter(|it| it.is_live());
        let peer = match (working.next(), working.next()) {
            (Some(only), None)
                if members.is_validator(&only.key) && !self.wiring.has_others(&self.upstreams) =>
            {
                only.peer
            }
            (None, _) => return,
            _ => {
                (self.sponsor, self.wiring.sponsor) = (None, None);
                return self.drop_deputy(cx);
            }
        };
        let (now, key) = (cx.now, self.upstreams[peer.index()].key);
        if self.sponsor.take_if(|sponsor| sponsor.peer != peer).is_some() {
            self.drop_deputy(cx);
        }
        self.wiring.sponsor = Some(key);
        let deputy = self.upstreams.iter().find(|it| it.origin == Origin::Deputy && it.is_live());
        let is_idle = deputy.is_none_or(|it| now - it.served_at() > STALLED);
        let mut live = self.arrivals.iter().filter(|it| it.reason == Reason::Live);
        let is_late =
            is_idle && live.any(|it| it.id.proposer == key && now - it.began_at > STALLED);
        // Other upstreams are given the time to connect.
        let ask_at = if self.named_count > 1 { now + FIRST_RETRY } else { now };
        let sponsor = self.sponsor.get_or_insert(Sponsor {
            peer,
            asked_at: now,
            ask_at,
            attempts: 0,
            is_asked: false,
            was_slow: false,
        });
        if deputy.is_some() {
            sponsor.attempts = 0;
        }
        if (deputy.is_none() || is_late || sponsor.was_slow) && now >= sponsor.ask_at {
            sponsor.ask_at = now + FIRST_RETRY * (1 << sponsor.attempts.min(MAX_DOUBLINGS));
            (sponsor.asked_at, sponsor.is_asked, sponsor.was_slow) = (now, true, false);
            self.upstreams[peer.index()].send(Deputy::Wanted { guest: members.key() }.into());
        }
    }

    /// A block of this proposer has been gathered. One that began before the last request says nothing of the present deputy.
    pub(super) fn judge_deputy(&mut self, now: Time, proposer: PublicKey, began_at: Time) {
        if let Some(sponsor) = &mut self.sponsor {
            sponsor.was_slow |= now - began_at > SLOW
                && began_at >= sponsor.asked_at
                && self.upstreams[sponsor.peer.index()].key == proposer;
        }
    }

    /// An upstream has named a validator that expects this node.
    pub fn on_deputy_found(&mut self, cx: &mut Cx, from: PeerId, key: PublicKey) {
        let Some(sponsor) = self.sponsor.as_mut().filter(|it| it.peer == from && it.is_asked)
        else {
            return;
        };
        (sponsor.attempts, sponsor.is_asked) = (sponsor.attempts + 1, false);
        if self.upstreams.iter().all(|it| !it.is(&key) || it.origin == Origin::Deputy) {
            self.drop_deputy(cx);
            self.wiring.open(cx, &mut self.upstreams, key, Origin::Deputy);
        }
    }

    fn drop_deputy(&mut self, cx: &mut Cx) {
        if let Some(deputy) = self.upstreams.iter_mut().find(|it| it.origin == Origin::Deputy) {
            vacate(cx, deputy);
            self.forget_unasked(cx);
        }
    }
}
