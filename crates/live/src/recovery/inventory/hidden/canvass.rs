//! The stand-ins of a large set's other validators, for a node that may have lost its disk.
//!
//! A few contacts' lists can stand for the published blocks, but not for a supplied one that a single validator has. So each
//! of the rest is dialled once, and is asked what one with no address is asked, with no link between.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{HiddenLists, Holding, LIST_VIA, RETRY, Via};
use crate::cx::Cx;
use crate::peers::Peers;
use crate::recovery::inventory::{ABSENCE, LINKS_TIME};
use crate::signal::Signal;
use crate::{ChainId, Header, PeerId, PublicKey};

/// So many are asked at once. One that was dialled longer ago takes no place, since a third may be down.
const AT_ONCE: usize = 32;
const FRESH: Duration = Duration::from_secs(1);
/// No list has more answers, which bounds what hundreds of liars can bring.
const MAX_ANSWERS: u32 = 128;

pub(in crate::recovery) struct Canvass {
    waiting: Vec<(PeerId, PublicKey)>,
    open: HiddenLists,
    answers: BTreeMap<PeerId, u32>,
}

impl Canvass {
    /// It is of the current set, but for those that `have_listed` and those that cannot be reached.
    pub fn new(cx: &Cx, have_listed: impl Fn(PeerId) -> bool, peers: &Peers) -> Self {
        let epoch = peers.members.current_epoch();
        let all = epoch.roster().validators().iter();
        let all = all.filter_map(|it| Some((epoch.find(&it.key)?, it.key)));
        let is_in_reach = |peer| {
            peers.links.is_live(peer) || peers.for_overlay().is_reachable(cx.now, epoch, peer)
        };
        let mut waiting = Vec::from_iter(all.filter(|it| !have_listed(it.0) && is_in_reach(it.0)));
        // Nodes that start together begin at different ones.
        waiting.sort_by_key(|it| Some(it.0) < peers.members.me());
        Self { waiting, open: HiddenLists::default(), answers: BTreeMap::new() }
    }

    pub fn is_over(&self) -> bool {
        self.waiting.is_empty() && self.open.0.is_empty()
    }

    /// Dials the next, and sends the questions that are due.
    pub fn ask(&mut self, cx: &mut Cx, peers: &Peers) {
        let (now, links) = (cx.now, &peers.links);
        self.open.0.retain(|peer, list| {
            list.is_awaited(now, [LINKS_TIME, ABSENCE])
                && self.answers.get(peer) < Some(&MAX_ANSWERS)
        });
        let fresh = self.open.0.values().filter(|it| it.is_awaited(now, [FRESH; 2])).count();
        for _ in fresh..AT_ONCE.min(links.scout_room()) {
            self.waiting.pop().into_iter().for_each(|next| self.open.add(cx, next, 0));
        }
        for (&peer, list) in self.open.0.iter_mut().filter(|(_, it)| now >= it.due_at) {
            cx.raise(Signal::Scout(peer, LINKS_TIME));
            if links.is_live(peer) && links.has_spare_room(now, peer) {
                cx.send(peer, Via::From(peers.members.key(), &list.question()).message(LIST_VIA));
                list.due_at = now + RETRY[1];
            }
        }
    }

    /// What a peer has listed, if this is its answer to the open question.
    pub fn on_answer(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        body: &[u8],
        chain: &ChainId,
    ) -> Option<Vec<(Holding, Header)>> {
        let listed = self.open.on_answer(cx, (peer, peer), body, chain, |_| false)?;
        *self.answers.entry(peer).or_default() += 1;
        Some(listed)
    }
}
