//! Whom to ask for a list, when to ask for its next page, and for how long to wait.
//!
//! A peer is first *greeted*, with an empty question. An earlier release skips that, which shows when it has answered
//! a Sync that was sent later. A liar's list need never end, so once most lists have, the rest get a last call.
//! A peer that cannot read all that it has lists the rest, is not waited for, and is greeted again until it can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use super::pages::{END, FIRST, LIST, Salt, Stock};
use crate::cx::Cx;
use crate::peers::Peers;
use crate::wire::Message;
use crate::{BlockId, Header, PeerId, Time};

/// A greeting is waited for so long, and a page so long.
const GREETING_TIME: Duration = Duration::from_secs(3);
const PAGE_TIME: Duration = Duration::from_secs(15);
/// The last call is put off by this for each header that is new, of which a peer can bring only so many.
const HEADER_TIME: Duration = Duration::from_millis(5);
/// So many questions are open at once. An older one than this takes no place, or liars could have them all.
const MAX_OPEN: usize = 16;
const FRESH: Duration = Duration::from_secs(1);
/// A peer whose list was not whole is greeted again after this long.
const PARTIAL_GAP: Duration = Duration::from_secs(1);
/// No list has more pages. That is over 200,000 headers.
const MAX_PAGES: u32 = 4096;

enum State {
    /// And whether a Sync has gone since.
    Greeted(Time, bool),
    Due(BlockId),
    Asked(Open),
    /// Its list has ended, or it gives none.
    Over,
    /// It has listed what it could by then.
    Partial(Time),
    Unlinked,
}

/// A question that has yet to have the end of its answer.
pub(super) struct Open {
    pub at: Time,
    pub salt: Salt,
    pub from: BlockId,
    /// The headers whose prints it has.
    pub known: Vec<Header>,
    /// How many more its answer may bring.
    pub room: usize,
}

#[derive(Default)]
pub(super) struct Lists {
    /// Each greeted peer's state, and how many pages it has been asked for.
    peers: BTreeMap<PeerId, (State, u32)>,
    /// When each that has blocks last went on with its list.
    spoke_at: BTreeMap<PeerId, Time>,
    /// Those whose last list was not of all that they have.
    partial: BTreeSet<PeerId>,
    /// Whether any peer has shown that it gives lists, and whether any has something to list.
    pub has_lister: bool,
    pub has_blocks: bool,
    began_at: Option<Time>,
    last_call: Option<Time>,
}

impl Lists {
    pub fn len(&self) -> usize {
        self.peers.len()
    }

    pub fn has_greeted(&self, peer: PeerId) -> bool {
        self.peers.contains_key(&peer)
    }

    pub fn is_over(&self, peer: PeerId) -> bool {
        matches!(self.peers.get(&peer), Some((State::Over, _)))
    }

    /// For how long it has been able to ask for pages.
    pub fn age(&self, now: Time) -> Duration {
        self.began_at.map_or(Duration::ZERO, |at| now - at)
    }

    /// The greeting, unless this link has had it.
    pub fn greet(&mut self, now: Time, peer: PeerId, is_before_sync: bool) -> Option<Message> {
        let (state, _) = self.peers.entry(peer).or_insert((State::Unlinked, 0));
        if let State::Greeted(_, has_sync) = state {
            *has_sync |= is_before_sync;
        }
        let is_due = matches!(state, State::Partial(at) if now - *at >= PARTIAL_GAP);
        (is_due || matches!(state, State::Unlinked)).then(|| {
            *state = State::Greeted(now, is_before_sync);
            Message::Optional(LIST, Bytes::new())
        })
    }

    pub fn on_greeted_back(&mut self, now: Time, peer: PeerId, stock: Stock) {
        if let Some((state @ State::Greeted(..), _)) = self.peers.get_mut(&peer) {
            let has_listed = self.partial.remove(&peer);
            self.partial.extend((stock == Stock::Partial).then_some(peer));
            *state = match stock {
                Stock::Empty => State::Over,
                Stock::Partial if has_listed => State::Partial(now),
                _ => State::Due(FIRST),
            };
            let has_blocks = matches!(state, State::Due(_));
            self.spoke_at.extend(has_blocks.then_some((peer, now)));
            self.has_lister = true;
            self.has_blocks |= has_blocks;
        }
    }

    pub fn on_synced(&mut self, peer: PeerId) {
        if let Some((state @ State::Greeted(_, true), _)) = self.peers.get_mut(&peer) {
            *state = State::Over;
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        if let Some((state, _)) = self.peers.get_mut(&peer)
            && !matches!(state, State::Over)
        {
            if matches!(state, State::Due(_) | State::Asked(_)) {
                self.partial.remove(&peer);
            }
            *state = State::Unlinked;
        }
    }

    /// The lists that have missed the last call are over, and those of links that come later will have another.
    pub fn close_the_late(&mut self, peers: &Peers) {
        (self.last_call, self.spoke_at) = Default::default();
        for (_, (state, _)) in self.peers.iter_mut().filter(|(it, _)| peers.links.is_live(**it)) {
            if matches!(state, State::Due(_) | State::Asked(_)) {
                *state = State::Over;
            }
        }
    }

    pub fn open(&mut self, peer: PeerId, salt: Salt) -> Option<&mut Open> {
        match self.peers.get_mut(&peer) {
            Some((State::Asked(open), _)) if open.salt == salt => Some(open),
            _ => None,
        }
    }

    pub fn on_new_header(&mut self) {
        self.last_call = self.last_call.map(|at| at + HEADER_TIME);
    }

    pub fn on_asked(&mut self, peer: PeerId, open: Open) {
        self.spoke_at.insert(peer, open.at);
        self.peers.entry(peer).and_modify(|it| *it = (State::Asked(open), it.1 + 1));
    }

    /// An answer has ended. Gives the headers that its question knew.
    pub fn on_end(&mut self, peer: PeerId, salt: Salt, next: BlockId) -> Option<Vec<Header>> {
        let open = self.open(peer, salt)?;
        let (at, from, known) = (open.at, open.from, std::mem::take(&mut open.known));
        let (state, pages) = self.peers.get_mut(&peer)?;
        let goes_on = from < next && next < END && *pages < MAX_PAGES;
        *state = match goes_on {
            true => State::Due(next),
            false if self.partial.contains(&peer) => State::Partial(at),
            false => State::Over,
        };
        Some(known)
    }

    /// The peers that may be asked now, and where their lists go on. Those that have been asked least come first.
    pub fn due(&mut self, cx: &Cx, peers: &Peers) -> Vec<(PeerId, BlockId)> {
        self.began_at.get_or_insert(cx.now);
        let (mut due, mut room) = (Vec::new(), MAX_OPEN);
        for (&peer, (state, pages)) in &self.peers {
            match state {
                State::Asked(open) if cx.now - open.at < FRESH => room = room.saturating_sub(1),
                State::Due(from)
                    if peers.links.is_live(peer) && peers.links.has_spare_room(cx.now, peer) =>
                {
                    due.push((*pages, peer, *from))
                }
                _ => {}
            }
        }
        due.sort();
        let is_late = self.last_call.is_some_and(|at| cx.now >= at);
        due.into_iter()
            .map(|(_, peer, from)| (peer, from))
            .take(if is_late { 0 } else { room })
            .collect()
    }

    /// Whether no list is waited for. The last third has as long again as the others took, and this `grace`. One that
    /// is broken off is waited for during this `absence`.
    pub fn are_over(&mut self, now: Time, [grace, absence]: [Duration; 2], peers: &Peers) -> bool {
        let may_return = |peer| {
            peers.members.admits(peer)
                && self.spoke_at.get(&peer).is_some_and(|&at| now - at < absence)
        };
        let is_awaited = |&(&peer, (state, _)): &(&PeerId, &(State, u32))| match state {
            State::Over | State::Partial(_) => false,
            State::Unlinked | State::Greeted(..) if self.partial.contains(&peer) => false,
            State::Unlinked => may_return(peer),
            _ if !peers.links.is_live(peer) => may_return(peer),
            // An earlier release never answers.
            State::Greeted(at, _) => {
                (self.has_blocks || peers.links.is_recent(peer)) && now - *at < GREETING_TIME
            }
            State::Due(_) => true,
            State::Asked(open) => now - open.at < PAGE_TIME,
        };
        let awaited = self.peers.iter().filter(is_awaited).count();
        let is_over = |(state, _): &&(State, u32)| matches!(state, State::Over | State::Partial(_));
        if awaited > 0 && self.peers.values().filter(is_over).count() >= 2 * awaited {
            self.last_call = self.last_call.or(Some(now + self.age(now) + grace));
        }
        awaited == 0 || self.last_call.is_some_and(|at| now >= at)
    }
}
