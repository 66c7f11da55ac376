//! The roots that peers look for and whose blocks this node lacks. Its chain may have them.
//!
//! Anybody can make up a root, and the chain looks in its store for each. So it hears of only a few
//! in a second, and the askers take turns.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swell_codec::Root;

use crate::cx::Cx;
use crate::wire::Message;
use crate::{Dropped, Header, PeerId, Time};

/// The chain hears of so many roots in a pass, which is as many as one peer asks for.
pub(super) const ROOTS_PER_PASS: usize = 4;
/// Passes are so far apart at least, though the chain can bring housekeeping forward.
const PASS_GAP: Duration = Duration::from_millis(250);
/// So many askers are remembered, to be told when the block is here: 16 s of them at least.
const MAX_REPORTED: usize = 256;
/// So many reports are remembered until the chain answers them: four minutes of them at least.
const MAX_UNANSWERED: usize = 4096;
/// A root is news to the chain again after so many other reports: a minute of them at least.
const LATEST_REPORTS: usize = 1024;

#[derive(Default)]
pub(crate) struct Wanted {
    /// Each link's last few questions. The link that has waited longest is first.
    asked: VecDeque<(PeerId, VecDeque<Root>)>,
    /// How many turns each link has had.
    turns: BTreeMap<PeerId, usize>,
    reported: VecDeque<(PeerId, Root)>,
    /// A root is here once for each report, since a chain may answer each.
    unanswered: VecDeque<Root>,
    pass_at: Time,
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

    /// Housekeeping: the next roots to tell the chain of, with their askers.
    pub fn take_due(&mut self, now: Time) -> Vec<(PeerId, Root)> {
        let mut due = Vec::new();
        while now >= self.pass_at
            && due.len() < ROOTS_PER_PASS
            && let Some((peer, mut roots)) = self.asked.pop_front()
        {
            due.extend(roots.pop_front().map(|root| (peer, root)));
            *self.turns.entry(peer).or_default() += 1;
            if !roots.is_empty() {
                self.asked.push_back((peer, roots));
            }
        }
        if !due.is_empty() {
            self.pass_at = now + PASS_GAP;
        }
        due
    }

    /// The peers whose first questions on their link still wait, and are for a root that `is_unknown`, or of
    /// which the chain has not heard lately. Any liar can make a root known, but only by asking for it can it
    /// make that no news. The hopeless roots that all peers keep asking for are neither.
    pub fn newcomers(&self, is_unknown: impl Fn(Root) -> bool) -> impl Iterator<Item = PeerId> {
        let is_new = |peer| self.turns.get(peer).is_none_or(|&turns| turns < ROOTS_PER_PASS);
        let waiting = self.asked.iter().filter(move |(peer, _)| is_new(peer));
        let is_news = |root| !self.unanswered.iter().take(LATEST_REPORTS).any(|&it| it == root);
        let is_open = move |&root: &Root| is_unknown(root) || is_news(root);
        waiting.filter(move |(_, roots)| roots.iter().any(&is_open)).map(|it| it.0)
    }

    /// The chain has been told what this peer wants.
    pub fn on_reported(&mut self, peer: PeerId, root: Root) {
        self.reported.truncate(MAX_REPORTED - 1);
        self.reported.push_front((peer, root));
        self.unanswered.truncate(MAX_UNANSWERED - 1);
        self.unanswered.push_front(root);
    }

    /// Whether a chain that hands over this block is taken to answer a report.
    pub fn is_unanswered(&self, root: Root) -> bool {
        self.unanswered.contains(&root)
    }

    /// The chain has handed over a block. Says whether that answers a report.
    pub fn on_handed_over(&mut self, root: Root) -> bool {
        let position = self.unanswered.iter().rposition(|&reported| reported == root);
        position.and_then(|position| self.unanswered.remove(position)).is_some()
    }

    /// The chain has had to get this block itself, so it had no answer to the reports so far.
    pub fn on_fetched(&mut self, root: Root) {
        self.unanswered.retain(|&reported| reported != root);
    }

    /// The peers that wait for the chain to hand over this root's block.
    pub fn askers(&self, root: Root) -> Vec<PeerId> {
        self.reported.iter().filter(|(_, asked)| *asked == root).map(|&(peer, _)| peer).collect()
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
        self.turns.remove(&peer);
    }
}
