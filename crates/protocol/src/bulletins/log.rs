//! One author's bulletins, as far as this node has them, and the list of blocks that their pages add up to.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swell_types::wire::bulletins::{Body, Bookmark, Bulletin, CHANGES_PER_PAGE, Change, Head};
use swell_types::{BlockId, Header, Slot};

use crate::custody::{Digests, Listed};

/// A block of the author's list.
#[derive(Clone, Copy)]
pub struct Entry {
    pub header: Header,
    state: Listed,
    pub set: Slot,
    /// The number and the time of the page that has listed it last.
    pub page: u64,
    time_ms: u64,
}

impl Entry {
    /// What the author would say of the block at this time of its clock.
    pub fn state_at(&self, time_ms: u64) -> Listed {
        self.state.after(Duration::from_millis(time_ms.saturating_sub(self.time_ms)))
    }
}

#[derive(Default)]
pub struct Listing {
    pub entries: BTreeMap<BlockId, Entry>,
    pub digests: Digests,
}

impl Listing {
    fn apply(&mut self, page: u64, time_ms: u64, change: Change) {
        match change {
            Change::Listed { header, state, set } => {
                let state = Listed::unpack(state);
                self.entries.insert(header.id(), Entry { header, state, set, page, time_ms });
                self.digests.set(header.id(), true);
            }
            Change::Gone { block } => {
                self.entries.remove(&block);
                self.digests.set(block, false);
            }
        }
    }
}

/// What a child has been sent of one author.
#[derive(Clone, Copy, Default)]
pub struct Sent {
    pub head_ms: Option<u64>,
    pub bookmark: Bookmark,
}

impl Sent {
    pub fn add(&mut self, bulletin: &Bulletin) {
        match bulletin.body {
            Body::Head { .. } => self.head_ms = Some(bulletin.time_ms),
            Body::Page { number, .. } => {
                self.bookmark = Bookmark { log: bulletin.log, next: number.saturating_add(1) }
            }
        }
    }
}

/// What a bulletin is to a log.
#[derive(PartialEq, Eq)]
pub enum Fit {
    News,
    Useless,
    /// It is a page, and earlier ones have been missed.
    Early,
}

#[derive(Default)]
pub struct Log {
    id: u64,
    /// The number of the first of the `pages`, which are consecutive.
    first: u64,
    pages: VecDeque<Bulletin>,
    /// The newest head, and the newest whose pages have all come.
    latest: Option<Bulletin>,
    complete: Option<Bulletin>,
    /// A log that is only passed on has none.
    listing: Option<Listing>,
}

impl Log {
    pub fn with_listing(id: u64) -> Self {
        Self { id, listing: Some(Listing::default()), ..Self::default() }
    }

    pub fn bookmark(&self) -> Bookmark {
        Bookmark { log: self.id, next: self.first.saturating_add(self.pages.len() as u64) }
    }

    pub fn pages(&self) -> &VecDeque<Bulletin> {
        &self.pages
    }

    pub fn first(&self) -> u64 {
        self.first
    }

    pub fn listing(&self) -> Option<&Listing> {
        self.listing.as_ref()
    }

    /// The time of the newest head.
    pub fn latest_ms(&self) -> Option<u64> {
        self.latest.as_ref().map(|it| it.time_ms)
    }

    /// The newest head whose pages have all come, and its time. The listing is as new as that, or newer.
    pub fn complete(&self) -> Option<(&Head, u64)> {
        match self.complete.as_ref()? {
            Bulletin { body: Body::Head { head }, time_ms, .. } => Some((head, *time_ms)),
            Bulletin { body: Body::Page { .. }, .. } => None,
        }
    }

    /// The pages that it holds, or that its listing would fill if that is more.
    pub fn size(&self) -> usize {
        let listed = self.listing.as_ref().map_or(0, |it| it.entries.len());
        self.pages.len().max(listed / CHANGES_PER_PAGE)
    }

    /// Whether a page is the next one.
    pub fn fit_of_page(&self, log: u64, number: u64) -> Fit {
        let Bookmark { log: own, next } = self.bookmark();
        match number.cmp(&next) {
            std::cmp::Ordering::Equal if log == own => Fit::News,
            std::cmp::Ordering::Greater if log == own => Fit::Early,
            _ => Fit::Useless,
        }
    }

    /// Takes the newest head, or the next page.
    pub fn put(&mut self, bulletin: Bulletin) {
        match &bulletin.body {
            Body::Head { head } => {
                if bulletin.log != self.id || head.first > self.bookmark().next {
                    let listing = self.listing.as_ref().map(|_| Listing::default());
                    *self =
                        Self { id: bulletin.log, first: head.first, listing, ..Self::default() };
                }
                let dropped = head.first.saturating_sub(self.first);
                self.pages.drain(..dropped as usize);
                self.first += dropped;
                self.latest = Some(bulletin);
            }
            Body::Page { number, changes } => {
                if let Some(listing) = &mut self.listing {
                    changes.0.iter().for_each(|&it| listing.apply(*number, bulletin.time_ms, it));
                }
                self.pages.push_back(bulletin);
            }
        }
        let next = self.bookmark().next;
        let is_complete =
            |it: &&Bulletin| matches!(&it.body, Body::Head { head } if head.next <= next);
        if let Some(head) = self.latest.as_ref().filter(is_complete) {
            self.complete = Some(head.clone());
        }
    }

    /// What a child lacks next. A head goes before its pages, since it says where they begin.
    pub fn next_for(&self, sent: &Sent) -> Option<&Bulletin> {
        let head = self.latest.as_ref()?;
        if sent.head_ms != Some(head.time_ms) {
            return Some(head);
        }
        let next = if sent.bookmark.log == self.id { sent.bookmark.next } else { 0 };
        self.pages.get(usize::try_from(next.saturating_sub(self.first)).ok()?)
    }
}
