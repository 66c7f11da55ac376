//! Cuts the answer to a comparison into pages, and relays comparisons between validators that cannot link.
//!
//! A common link forwards each question and its page. The lister signs both, so the relay can only drop them.

use swell_types::seam::Command;
use swell_types::wire::repair::Route;
use swell_types::wire::repair::{
    HEADERS_PER_PAGE, HEADERS_PER_RELAYED_PAGE, Items, MAX_PAGES, ROOTS_PER_MESSAGE, Ranges,
    Repair, Sequel, Topic,
};
use swell_types::{BlockId, Dropped, PeerId, PublicKey};

use crate::chain::validator_key;
use crate::cx::{Cx, PRICE_PER_TICK};
use crate::ledger::Digests;

/// A peer's question about one of this node's lists.
#[derive(Clone, Copy, Debug)]
pub struct Comparison<'a> {
    pub peer: PeerId,
    pub topic: Topic,
    id: u32,
    ranges: &'a Ranges,
    pages: usize,
    per_page: usize,
}

impl<'a> Comparison<'a> {
    /// The question of a link. It gets no answer while the link is clogged.
    pub fn direct(
        cx: &Cx,
        peer: PeerId,
        (id, topic): (u32, Topic),
        ranges: &'a Ranges,
        pages: u8,
    ) -> Option<Self> {
        let pages = usize::from(if cx.links.is_capped { 1 } else { pages.clamp(1, MAX_PAGES) });
        let per_page = if topic == Topic::Blocks { HEADERS_PER_PAGE } else { ROOTS_PER_MESSAGE };
        (!cx.is_clogged(peer)).then_some(Self { peer, topic, id, ranges, pages, per_page })
    }

    /// The question that a link has relayed, if it is for this node. Otherwise it is forwarded.
    pub fn relayed(cx: &mut Cx, peer: PeerId, route: Route, ranges: &'a Ranges) -> Option<Self> {
        let sender = validator_key(cx, peer)?;
        if route.lister == cx.members.key() {
            let per_page = HEADERS_PER_RELAYED_PAGE;
            return Some(Self {
                peer,
                topic: Topic::Blocks,
                id: route.id,
                ranges,
                pages: 1,
                per_page,
            });
        }
        if sender == route.asker {
            forward(
                cx,
                route.lister,
                Repair::CompareVia { route: route.into(), ranges: ranges.clone() },
            );
        }
        None
    }

    /// The pages that answer it from this list.
    pub fn pages(
        &self,
        list: &Digests,
        items: impl Fn(&[BlockId]) -> Items,
    ) -> Vec<(Items, Sequel)> {
        pages_of(list.differing(self.id, self.ranges), (self.pages, self.per_page), items)
    }
}

/// Cuts the first of these places into so many pages. There is at least one. The last has [`Sequel::End`] if no place is left.
pub fn pages_of(
    places: impl Iterator<Item = BlockId>,
    (count, per_page): (usize, usize),
    items: impl Fn(&[BlockId]) -> Items,
) -> Vec<(Items, Sequel)> {
    let found = Vec::from_iter(places.take(count * per_page + 1));
    let mut pages = Vec::from_iter(found.chunks(per_page).take(count).map(&items));
    let last = pages.pop().unwrap_or_else(|| items(&[]));
    let end = if found.len() > count * per_page { Sequel::More } else { Sequel::End };
    pages.into_iter().map(|items| (items, Sequel::Page)).chain([(last, end)]).collect()
}

/// Passes a message on, as long as half of the link's budget is left for this node's own requests.
pub fn forward(cx: &mut Cx, to: PublicKey, message: Repair) {
    let has_room = |&peer: &PeerId| cx.is_live(peer) && 2 * cx.budget(peer) > PRICE_PER_TICK;
    if !cx.members.find(&to).filter(has_room).is_some_and(|peer| cx.request(peer, message)) {
        cx.command(Command::Dropped(Dropped::Request));
    }
}
