//! One follower that has a link to this node, and the order of the blocks that it is sent.

use swell_codec::Root;

use super::feed::{Feed, Source};
use super::reader::Reader;
use super::session::Session;
use crate::links::Link;
use crate::signal::Shipment;
use crate::wire::{Hop, Message, Piece};
use crate::{BlockId, FollowerId, Time};

/// Live blocks may never pause, so a follower's old blocks have one piece in so many. Where live ones take a third of its
/// downlink, that is the least share that a validator gives them.
pub(super) const OLD_PART: u32 = 4;
/// So many feeds that owe nothing wait for their acknowledgements. A loss of an older one is left to the follower's repair.
pub(super) const MAX_SENT: usize = 32;

pub(super) struct Child {
    pub id: FollowerId,
    pub session: Session,
    /// Those that owe something, in the order of serving: live blocks by their age, and then old ones as they were asked for.
    pub feeds: Vec<Feed>,
    /// Those whose last pieces are in flight.
    pub sent: Vec<Feed>,
    /// How many pieces of live blocks it has been sent since the last of an old one.
    pub live_run: u32,
    /// For its old blocks and for its live ones.
    pub readers: [Reader; 2],
    /// When chunks were last read for it.
    pub read_at: Time,
    /// It keeps its turn for so many more pieces, because it has no other source. That is good
    /// for a block that came after it connected, and after the last such block, so a lie gains little.
    pub precedence: u32,
    precedence_since: Time,
    /// Whether the node had nothing for it when it last looked. Only an input can change that.
    pub is_starved: bool,
    /// Whether it has let its messages pile up.
    pub is_clogged: bool,
    /// Whether custody knows of the link. Most strangers only take a stripe, and ask custody nothing.
    pub is_reported: bool,
    /// Whether it has been told of the live blocks that came before it.
    pub is_greeted: bool,
}

impl Child {
    pub fn new(now: Time, id: FollowerId, packet_bytes: usize) -> Self {
        Self {
            id,
            session: Session::new(now, packet_bytes),
            feeds: Vec::new(),
            sent: Vec::new(),
            live_run: 0,
            readers: Default::default(),
            read_at: now,
            precedence: 0,
            precedence_since: now,
            is_starved: true,
            is_clogged: false,
            is_reported: false,
            is_greeted: false,
        }
    }

    pub fn send(&mut self, message: Message) {
        self.is_clogged |= !self.session.link.send(message);
    }

    pub fn control_at(&self, now: Time, allowed_at: impl Fn(FollowerId, &Link) -> Time) -> Time {
        let link = &self.session.link;
        if link.due() <= now { allowed_at(self.id, link) } else { link.due() }
    }

    /// Begins a feed. It takes the place of any other feed of its root.
    pub fn open(&mut self, mut feed: Feed) {
        let k = feed.commitment.layout().k();
        if let Some(seen_at) =
            feed.live_since.filter(|&at| feed.owed() == k && at > self.precedence_since)
        {
            (self.precedence, self.precedence_since) = (k, seen_at);
        }
        self.sent.retain(|it| it.id.root != feed.id.root);
        let root = feed.id.root;
        let is_same = |it: &Feed| it.id.root == root;
        let position = self.feeds.iter().position(is_same);
        position.into_iter().for_each(|at| feed.succeed(&self.feeds[at]));
        match position {
            _ if feed.owed() == 0 => {
                self.feeds.retain(|it| !is_same(it));
                self.retire(feed);
            }
            Some(position) => self.feeds[position] = feed,
            None => self.queue(feed, false),
        }
    }

    fn queue(&mut self, feed: Feed, passes_equals: bool) {
        let rank = |it: &Feed| it.live_since.unwrap_or(Time::NEVER);
        let is_before =
            |it: &Feed| rank(it) < rank(&feed) || (rank(it) == rank(&feed) && !passes_equals);
        self.feeds.insert(self.feeds.partition_point(is_before), feed);
    }

    /// Keeps a feed that owes nothing, in case some of what it has sent is lost.
    fn retire(&mut self, feed: Feed) {
        self.sent.drain(..self.sent.len().saturating_sub(MAX_SENT - 1));
        self.sent.push(feed);
    }

    pub fn stop(&mut self, root: Root) {
        self.feeds.retain(|feed| feed.id.root != root);
        self.sent.retain(|feed| feed.id.root != root);
        for reader in &mut self.readers {
            reader.read.take_if(|(of, _)| *of == root);
        }
    }

    /// The link has learnt the fate of some packets, and these pieces were in the lost ones.
    pub fn on_settled(&mut self, lost: Vec<Shipment>) {
        for Shipment { alias, id, .. } in lost {
            let feeds = self.feeds.iter_mut().chain(&mut self.sent);
            feeds.filter(|feed| feed.alias == alias).for_each(|feed| feed.on_lost(id));
        }
        while let Some(position) = self.sent.iter().rposition(|feed| feed.owed() > 0) {
            let feed = self.sent.remove(position);
            self.queue(feed, true);
        }
        let oldest = self.session.link.unacknowledged_since().unwrap_or(Time::NEVER);
        self.sent.retain(|feed| feed.moved_at >= oldest);
    }

    /// The next piece of an urgent feed, or else of any.
    pub fn next_piece<'a>(
        &mut self,
        now: Time,
        only_urgent: bool,
        source: impl Fn(BlockId) -> Source<'a>,
    ) -> Option<Piece> {
        let owners = self.readers.each_mut().map(|reader| {
            reader.waits_for = None;
            let owner = reader.owner(&self.feeds);
            owner.filter(|feed| matches!(source(feed.id), Source::Disk)).map(|feed| feed.id.root)
        });
        let live_count = self.feeds.partition_point(|feed| feed.is_live());
        let passed = if self.live_run >= OLD_PART - 1 { live_count } else { 0 };
        for position in (passed..self.feeds.len()).chain(0..passed) {
            let feed = &mut self.feeds[position];
            if only_urgent && !feed.is_urgent() {
                continue;
            }
            let (root, kind) = (feed.id.root, usize::from(feed.is_live()));
            let reader = &mut self.readers[kind];
            let next = match source(feed.id) {
                Source::Nothing => None,
                Source::Arriving(held) => feed.next(held, false),
                Source::Whole(held) => feed.next(held, true),
                Source::Disk if feed.is_whole() => None,
                Source::Disk if reader.waits_for.or(owners[kind]).is_some_and(|it| it != root) => {
                    None
                }
                Source::Disk => {
                    let next = reader.chunks_of(root).and_then(|held| feed.next(held, true));
                    reader.waits_for = next.is_none().then_some(root);
                    next
                }
            };
            let Some((id, bytes)) = next else { continue };
            self.live_run = if feed.is_live() { self.live_run.saturating_add(1) } else { 0 };
            feed.moved_at = now;
            let alias = feed.alias;
            if feed.owed() == 0 {
                let feed = self.feeds.remove(position);
                self.retire(feed);
            }
            return Some(Piece { alias, id, hop: Hop::Relay, bytes, hashed: None });
        }
        None
    }
}
