//! Queues control messages on links, and limits how many may wait.

use std::time::Duration;

use super::{Links, MAX_BACKLOG};
use crate::cx::Cx;
use crate::signal::Alias;
use crate::wire::Message;
use crate::{Dropped, IndexSet, PeerId, Time};

/// Beyond so much for all links, the one with the most is closed. If a third of 1,000 take equal parts,
/// each has 100 kB.
const MAX_ALL_QUEUED_BYTES: usize = 32 << 20;

/// A search's questions for a client may run so far ahead of its [share](super::SPARE), and thus go before
/// those for custody.
const CLIENT_LEAD: Duration = Duration::from_millis(500);
/// Its questions for custody, and for a client, stop while so many messages wait: this node must take the peer's.
const SPARE_BACKLOG: [usize; 2] = [MAX_BACKLOG / 2, MAX_BACKLOG * 3 / 4];
/// While the upload is capped a link may get only a few kilobytes a second, and live blocks' messages wait behind
/// all others. Those questions then stop while so many have yet to leave.
const CAPPED_BACKLOG: [usize; 2] = [4, 8];
/// So many more may wait for each dial that the cap could pay for.
const QUESTIONS_PER_DIAL: usize = 4;

impl Links {
    /// Has the next packet of messages to a peer go twice.
    pub fn repeat_next(&mut self, peer: PeerId) {
        self.with_link(peer, |link| link.repeat_next());
    }

    /// Has the next piece for a peer acknowledged at once.
    pub fn prompt_next(&mut self, peer: PeerId) {
        self.with_link(peer, |link| link.prompts_next = true);
    }

    /// Queues a control message, if the peer is connected. A peer that takes none loses its link.
    pub fn send(&mut self, cx: &mut Cx, peer: PeerId, message: Message) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            // Another account may pay for this message, so the upload budget is asked again.
            session.held_until = Time::ZERO;
            match message {
                // It was paid for when it was allowed.
                Message::Watch(_) | Message::WatchRoot(_) => {}
                // Peers can cause these, so they run up no debt that would shut out a client's questions.
                _ => _ = session.spare.try_spend(cx.now, message.price()),
            }
        }
        let alias = match message {
            Message::Announce(alias, _)
            | Message::AnnounceBlob(alias, _)
            | Message::AnnounceRoot(alias, _) => Some(alias.into()),
            _ => None,
        };
        if self.with_link(peer, |link| link.send(message)) == Some(false) {
            cx.count_drop(Dropped::ClogLink);
            self.close(cx, peer);
        } else if let Some((session, alias)) = self.sessions.get_mut(&peer).zip(alias) {
            session.announced.insert(alias);
            if session.stale.remove(alias) {
                session.link.hold_pieces();
            }
        }
        while self.queued_bytes > MAX_ALL_QUEUED_BYTES {
            let most = self.linked.iter().max_by_key(|&&peer| self.backlog_bytes(peer));
            cx.count_drop(Dropped::ClogLink);
            self.close(cx, *most.expect("only links have queues"));
        }
    }

    /// Whether so many messages wait that those about old blocks, which can be sent later, must not join them.
    pub fn is_congested(&self, peer: PeerId) -> bool {
        let most = SPARE_BACKLOG[0] * (1 + self.extra_scale);
        self.get(peer).is_some_and(|link| link.live_backlog() >= most)
    }

    /// How many more messages about old blocks may be queued for a peer, for a client's sake.
    pub fn room_for_old(&self, peer: PeerId) -> usize {
        let link = self.get(peer).filter(|_| self.dial_limit.is_some());
        link.map_or(usize::MAX, |link| CAPPED_BACKLOG[1].saturating_sub(link.unsent()))
    }

    /// Sends a question that can wait, if the link has room to spare, and says whether it did.
    pub fn try_ask(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        question: Message,
        is_urgent: bool,
    ) -> bool {
        let Some(session) = self.sessions.get_mut(&peer) else { return false };
        // Those of this moment may not have reached the queue yet.
        let allowed = if session.allowed.0 == cx.now { session.allowed.1 } else { 0 };
        let lead = if is_urgent { CLIENT_LEAD } else { Duration::ZERO };
        let has_room = session.spare.free_at() <= cx.now + lead
            && session.link.live_backlog() + allowed
                < SPARE_BACKLOG[usize::from(is_urgent)] * (1 + self.extra_scale)
            && self.dial_limit.is_none_or(|dials| {
                // The cap has spare bytes for each dial that it allows.
                session.link.unsent() + allowed
                    < CAPPED_BACKLOG[usize::from(is_urgent)] + QUESTIONS_PER_DIAL * dials
            });
        if has_room {
            session.spare.spend(cx.now, question.price());
            session.allowed = (cx.now, allowed + 1);
            cx.send(peer, question);
        }
        has_room
    }

    /// A peer's messages have been answered, and its queue had taken `before` bytes until then.
    pub fn on_answered(&mut self, now: Time, peer: PeerId, before: usize) {
        self.requests.on_answered(now, peer, self.backlog_bytes(peer).saturating_sub(before));
    }

    /// Peers may still know the old meanings of these aliases. A piece that overtook the news
    /// of what one means next would be checked against the old block, and get this node banned.
    pub fn on_aliases_taken(&mut self, aliases: &IndexSet) {
        for session in self.sessions.values_mut() {
            session.stale.add_all(&session.announced.intersection(aliases));
        }
    }

    /// Whether the peer may take this alias for another block's.
    pub fn is_stale(&self, peer: PeerId, alias: Alias) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.stale.contains(alias.into()))
    }

    /// Queues a report, if the peer is connected.
    pub fn report(&mut self, cx: &mut Cx, peer: PeerId, report: Message) {
        self.sessions.entry(peer).and_modify(|session| session.held_until = Time::ZERO);
        if self.with_link(peer, |link| link.report(report)) == Some(false) {
            cx.count_drop(Dropped::Report);
        }
    }

    /// Says whether a report that has come is within its sender's rate limit.
    pub fn admit_report(&mut self, cx: &mut Cx, peer: PeerId, report: &Message) -> bool {
        let session = self.sessions.get_mut(&peer);
        let price = report.price();
        let is_taken =
            session.is_some_and(|it| self.requests.take(cx.now, peer, &mut it.requests, price));
        if !is_taken {
            cx.count_drop(Dropped::FloodMessage);
        }
        is_taken
    }
}
