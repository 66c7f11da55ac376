//! Comparing lists with a validator that cannot be dialled.
//!
//! A common link forwards each question and its page. The lister signs both, so the relay can only drop them.

use swell_types::seam::Command;
use swell_types::wire::repair::{
    HEADERS_PER_RELAYED_PAGE, Ranges, RelayedPage, Repair, Route, Topic,
};
use swell_types::{Dropped, PeerId, PublicKey, Signature};

use crate::cx::{Cx, PRICE_PER_TICK};
use crate::keeper::{Keeper, validator_key};

/// Passes a message on, as long as half of the link's budget is left for this node's own requests.
fn forward(cx: &mut Cx, to: PublicKey, message: Repair) {
    let has_room = |&peer: &PeerId| cx.is_live(peer) && 2 * cx.budget(peer) > PRICE_PER_TICK;
    if !cx.members.find(&to).filter(has_room).is_some_and(|peer| cx.request(peer, message)) {
        cx.command(Command::Dropped(Dropped::Request));
    }
}

impl Keeper {
    pub(in crate::keeper) fn on_compare_via(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        route: Route,
        ranges: &Ranges,
    ) {
        let Some(sender) = validator_key(cx, peer) else { return };
        if route.lister != cx.members.key() {
            if sender == route.asker {
                let message = Repair::CompareVia { route: route.into(), ranges: ranges.clone() };
                forward(cx, route.lister, message);
            }
            return;
        }
        let size = (1, HEADERS_PER_RELAYED_PAGE);
        for (items, sequel) in self.pages(cx, peer, (route.id, Topic::Blocks), ranges, size) {
            let page = Box::new(RelayedPage { route, items, sequel });
            let signature = cx.config.key.sign(&page.signed_bytes(&cx.config.chain, ranges));
            cx.answer(peer, Repair::PageVia { page, signature });
        }
    }

    pub(in crate::keeper) fn on_page_via(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        page: &RelayedPage,
        signature: Signature,
    ) {
        let (Some(sender), route) = (validator_key(cx, peer), page.route) else { return };
        if route.asker != cx.members.key() {
            if sender == route.lister {
                forward(cx, route.asker, Repair::PageVia { page: page.clone().into(), signature });
            }
        } else if let Some(lister) = cx.members.find(&route.lister)
            && let Some(ranges) = self.repairing.blocks.take_relayed(lister, peer, route.id)
            && route.lister.signed(&page.signed_bytes(&cx.config.chain, &ranges), &signature)
        {
            self.repairing.blocks.keep_relay(cx.now, lister, peer);
            self.on_page(cx, lister, (route.id, 0), &page.items, page.sequel);
        }
    }
}
