//! The roots that peers look for and this node does not know. Its chain may have their blocks.
//!
//! Anybody can make up a root, and the chain looks in its store for each. So it hears of only a few
//! in a second, and the askers take turns.

use std::collections::VecDeque;

use swell_codec::Root;

use crate::cx::Cx;
use crate::wire::Message;
use crate::{Dropped, Event, Header, PeerId};

/// The chain hears of so many roots in a pass, which is as many as one peer asks for.
const ROOTS_PER_PASS: usize = 4;
/// So many askers are remembered, to be told when the block is here: 16 s of them at least.
const MAX_REPORTED: usize = 256;

#[derive(Default)]
pub(crate) struct Wanted {
    /// Each link's last few questions. The link that has waited longest is first.
    asked: VecDeque<(PeerId, VecDeque<Root>)>,
    reported: VecDeque<(PeerId, Root)>,
}

impl Wanted {
    pub fn on_find(&mut self, cx: &mut Cx, peer: PeerId, root: Root) {
        let Some((_, roots)) = self.asked.iter_mut().find(|(other, _)| *other == peer) else {
            return self.asked.push_back((peer, [root].into()));
        };
        if !roots.contains(&root) {
            roots.push_back(root);
        }
        if roots.len() > ROOTS_PER_PASS {
            cx.count_drop(Dropped::Wanted);
            roots.pop_front();
        }
    }

    /// Housekeeping: tells the chain of the next roots that are still `is_unknown`.
    pub fn tend(&mut self, cx: &mut Cx, is_unknown: impl Fn(Root) -> bool) {
        for _ in 0..ROOTS_PER_PASS {
            let Some((peer, mut roots)) = self.asked.pop_front() else { return };
            if let Some(root) = roots.pop_front().filter(|&root| is_unknown(root)) {
                self.reported.truncate(MAX_REPORTED - 1);
                self.reported.push_front((peer, root));
                cx.report(Event::Wanted(root));
            }
            if !roots.is_empty() {
                self.asked.push_back((peer, roots));
            }
        }
    }

    /// Answers those who asked for a block that the chain has now handed over.
    pub fn on_supplied(&mut self, cx: &mut Cx, header: Header) {
        for &(peer, _) in self.reported.iter().filter(|(_, root)| *root == header.id().root) {
            cx.send(peer, Message::Headers(vec![header]));
        }
        self.reported.retain(|(_, root)| *root != header.id().root);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.asked.retain(|(other, _)| *other != peer);
    }
}
