//! Gets blocks out of a process that is on standby.
//!
//! Its twin has the key's links, and may lack what this disk has confirmed. But it keeps connections to a few peers,
//! to hear its twin through. Such a peer asks it for each block that the peer lacks and that somebody looks for.
//! The peer [pulls] the block, takes over its term as in a drain, and then serves it in the usual way.
//! It also reads the standby's [list](lists), since no other may have those headers.

mod lists;
mod pulls;
mod serving;

use std::collections::VecDeque;

use swell_codec::Root;
use swell_types::PeerId;
use swell_types::wire::Spare;

use super::Keeper;
use crate::Output;
use crate::cx::Cx;

/// So many roots are asked about in a tick: usually, and while a standby is known to be connected.
const ASKS_PER_TICK: [usize; 2] = [2, 16];
/// An answer counts if it is about one of so many latest questions.
const REMEMBERED_ASKS: usize = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct Spares {
    asked: VecDeque<Root>,
    own_asks: usize,
    /// The peers' searches that have been passed on in this tick.
    passed_on: usize,
    lists: lists::Lists,
    pulls: pulls::Pulls,
    serving: serving::Serving,
}

fn send(cx: &mut Cx, to: Option<PeerId>, message: Spare) {
    cx.outputs.push_back(Output::Spare(to, Box::new(message)));
}

impl Keeper {
    fn lacks_block(&self, root: Root) -> bool {
        self.ledger.get(root).is_none_or(|entry| self.servable(root).len() < entry.k())
    }

    /// Asks every process that stands by at this node, if there is any, for a block that this node lacks.
    pub(crate) fn ask_spares(&mut self, cx: &mut Cx, root: Root) {
        let asked = &mut self.spares.asked;
        asked.truncate(REMEMBERED_ASKS - 1);
        asked.push_front(root);
        send(cx, None, Spare::Ask { root });
    }

    /// A peer looks for a block, and may have no connection to a standby itself.
    pub(super) fn pass_on_search(&mut self, cx: &mut Cx, root: Root) {
        let Spares { lists, passed_on, .. } = &self.spares;
        if lists.has_standby() && *passed_on < ASKS_PER_TICK[1] && self.lacks_block(root) {
            self.spares.passed_on += 1;
            self.ask_spares(cx, root);
        }
    }

    pub(super) fn tick_spares(&mut self, cx: &mut Cx) {
        self.spares.passed_on = 0;
        self.tick_serving_relays(cx);
        self.tick_pulls(cx);
        self.tick_spares_lists(cx);
        let waiting = self.requests.iter().filter(|(_, it)| cx.now - it.since >= pulls::WANT_AGAIN);
        let unoffered = self.jobs.fetches().filter(|(_, is_unoffered)| *is_unoffered);
        let sought = waiting.map(|it| *it.0).chain(unoffered.map(|it| it.0.commitment.root()));
        let sought = Vec::from_iter(sought.filter(|&root| self.lacks_block(root)));
        for _ in 0..ASKS_PER_TICK[usize::from(self.spares.lists.has_standby())].min(sought.len()) {
            self.spares.own_asks = (self.spares.own_asks + 1) % sought.len();
            self.ask_spares(cx, sought[self.spares.own_asks]);
        }
    }

    /// A message has come on a connection that is set aside.
    pub(crate) fn on_spare(&mut self, cx: &mut Cx, peer: PeerId, message: Spare) {
        match message {
            Spare::Ask { root } => self.on_ask(cx, peer, root),
            Spare::Want { root, chunks } => self.on_want(cx, peer, root, &chunks),
            Spare::Compare { id, ranges } => self.list_for_relay(cx, peer, id, &ranges),
            Spare::Has { commitment, term } => self.on_has(cx, peer, commitment, term),
            Spare::Proof { .. } | Spare::Chunk { .. } => self.on_pulled(cx, peer, message),
            Spare::Page { after, headers } => self.on_spares_page(cx, peer, after, &headers.0),
        }
    }
}
