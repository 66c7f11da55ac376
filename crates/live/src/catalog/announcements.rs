//! What each peer's aliases mean, and the headers that came before this node could judge them.
//!
//! A chain tells its nodes of a slot or a proposer at slightly different times. So a header that is
//! early is held and tried again, and its pieces wait. If it is still early after a short time its
//! sender is told, so that a proposer does not spend its seeds on a node that lags.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::Root;
use tracing::debug;

use super::recent::Recent;
use super::{Catalog, Refusal};
use crate::cx::Cx;
use crate::label::Label;
use crate::signal::{Alias, Signal};
use crate::wire::Message;
use crate::{BlockId, Dropped, IndexSet, Offence, PeerId, Slot, Time};

/// An early header is refused after this long: about as far as a chain's nodes are apart in time.
const PATIENCE: Duration = Duration::from_millis(150);
/// It is tried again for this long, after which its block has stopped flowing.
const HOLD: Duration = Duration::from_secs(4);
/// The most early headers of one peer, for each proposer of a slot. A further one pushes out that peer's oldest.
const MAX_HELD: usize = 4;
/// So many of a peer's aliases are remembered: several times the blocks and blobs that it can have in
/// memory. It announces a block again when it reads that back.
const MAX_ALIASES: usize = 1024;

/// The same where a slot has so many `proposers`. Each adds six seconds of the shortest slots.
fn max_aliases(proposers: usize) -> usize {
    MAX_ALIASES + 120 * proposers.saturating_sub(1).min(256)
}

/// What an alias on a peer's piece stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Meaning {
    /// The block with this alias of ours.
    Block(Alias),
    /// A block whose header was refused.
    Refused,
    /// A block whose header has not come, or has not been judged.
    Unknown,
}

#[derive(Default)]
struct Names {
    /// The peer's aliases, each with ours for the same block. Several can have one of
    /// ours, since a fetch takes the pieces of every twin that cannot be judged.
    aliases: Recent<Alias>,
    /// The roots of the aliases that the peer takes for known, whatever has become of their records here.
    /// A later fetch of such a root gets no Announce of its own.
    roots: Recent<Root>,
    refused: IndexSet,
    /// The block of which the peer was last told to send no more.
    stopped: Option<Alias>,
}

impl Names {
    fn refuse(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (theirs, id): (Alias, BlockId),
        reason: Dropped,
    ) {
        if self.refused.insert(theirs.into()) {
            debug!(block = ?id, ?peer, ?reason, "a header is refused");
            cx.count_drop(reason);
            cx.send(peer, Message::Refuse(id));
        }
    }

    /// Adds to a peer's early headers. One that is pushed out is refused, or the peer would never announce it again.
    fn hold(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (held, most): (&mut Vec<Held>, usize),
        new: Held,
    ) {
        for old in held.drain(..(held.len() + 1).saturating_sub(most)) {
            if self.aliases.get(old.alias).is_none() {
                self.refuse(cx, peer, (old.alias, old.label.id()), Dropped::FutureHeader);
            }
        }
        held.push(new);
    }
}

struct Held {
    alias: Alias,
    label: Label,
    since: Time,
}

#[derive(Default)]
pub(crate) struct Announcements {
    names: FxHashMap<PeerId, Names>,
    held: BTreeMap<PeerId, Vec<Held>>,
    /// The most proposers that any slot has had.
    proposers: usize,
}

impl Announcements {
    pub fn set_proposers(&mut self, proposers: usize) {
        self.proposers = self.proposers.max(proposers);
    }

    /// Every held header is judged again at each tick, so their number grows only so far.
    fn max_held(&self) -> usize {
        MAX_HELD * self.proposers.clamp(1, 64)
    }

    pub fn meaning(&self, peer: PeerId, theirs: Alias) -> Meaning {
        let Some(names) = self.names.get(&peer) else { return Meaning::Unknown };
        match names.aliases.get(theirs) {
            Some(ours) => Meaning::Block(ours),
            None if names.refused.contains(theirs.into()) => Meaning::Refused,
            None => Meaning::Unknown,
        }
    }

    /// The announcements that should be tried again.
    pub fn held(&self) -> impl Iterator<Item = (PeerId, Alias, Label)> {
        let held = self.held.iter().flat_map(|(&peer, held)| held.iter().map(move |h| (peer, h)));
        held.map(|(peer, held)| (peer, held.alias, held.label.clone()))
    }

    /// Whether most of these peers are sending blocks of later slots, which this node cannot judge yet.
    /// Then it lags, and a block of `slot` will not come through the lanes, though it seems live.
    pub fn have_passed(&self, slot: Slot, peers: &[PeerId]) -> bool {
        let is_later = |held: &Held| held.label.is_block() && held.label.id().slot > slot;
        let held = peers.iter().filter_map(|peer| self.held.get(peer));
        2 * held.filter(|held| held.iter().any(is_later)).count() > peers.len()
    }

    /// Notes what the catalog made of an announcement, the first time or again. A node that
    /// `is_behind` has no hope of judging an early header soon, and refuses it at once.
    pub fn on_judged(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (theirs, label): (Alias, impl Into<Label>),
        judged: Result<Alias, Refusal>,
        is_behind: bool,
    ) {
        let label = label.into();
        let (id, most) = (label.id(), self.max_held());
        let names = self.names.entry(peer).or_default();
        names.aliases.remove(theirs);
        let held = self.held.entry(peer).or_default();
        let earlier = held.extract_if(.., |held| held.alias == theirs).next();
        let since = earlier.filter(|held| held.label == label).map(|held| held.since);
        if since.is_none() || judged.is_ok() {
            names.refused.remove(theirs.into());
            names.roots.remove(theirs);
        }
        let since = since.unwrap_or(cx.now);
        let refusal = match judged {
            Ok(ours) => {
                names.aliases.insert(theirs, ours, max_aliases(self.proposers));
                None
            }
            Err(Refusal::Forged) => {
                cx.raise(Signal::Offence(peer, Offence::BadHeader));
                None
            }
            Err(Refusal::Unwanted(reason)) => Some(reason),
            Err(Refusal::Early) => {
                if cx.now - since < HOLD {
                    names.hold(cx, peer, (held, most), Held { alias: theirs, label, since });
                }
                (is_behind || cx.now - since >= PATIENCE).then_some(Dropped::FutureHeader)
            }
        };
        if held.is_empty() {
            self.held.remove(&peer);
        }
        if let Some(reason) = refusal {
            names.refuse(cx, peer, (theirs, id), reason);
        }
    }

    /// Goes on holding an early announcement whose pieces are taken for another block of its root.
    pub fn hold(&mut self, cx: &mut Cx, peer: PeerId, (alias, label): (Alias, Label), since: Time) {
        if cx.now - since < HOLD {
            let most = self.max_held();
            let (names, held) = (self.names.entry(peer).or_default(), self.held.entry(peer));
            names.hold(cx, peer, (held.or_default(), most), Held { alias, label, since });
        }
    }

    /// Since when this announcement has been held, if it is.
    pub fn held_since(&self, peer: PeerId, theirs: Alias, label: &Label) -> Option<Time> {
        let mut held = self.held.get(&peer)?.iter();
        held.find(|held| held.alias == theirs && held.label == *label).map(|held| held.since)
    }

    /// Whether this alias is of an early header that may yet be taken, refused or not.
    pub fn is_deferred(&self, peer: PeerId, theirs: Alias) -> bool {
        self.held.get(&peer).is_some_and(|held| held.iter().any(|it| it.alias == theirs))
            && !matches!(self.meaning(peer, theirs), Meaning::Block(_))
    }

    /// Tells a peer to stop sending a block that is not in memory, unless it has just been told.
    pub fn stop(&mut self, cx: &mut Cx, peer: PeerId, ours: Alias, catalog: &Catalog) {
        cx.count_drop(Dropped::UnwantedPiece);
        let names = self.names.entry(peer).or_default();
        if names.stopped.replace(ours) != Some(ours)
            && let Some(id) = catalog.id_of(ours)
        {
            cx.send(peer, Message::Stop(id));
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.names.remove(&peer);
        self.held.remove(&peer);
    }

    /// Forgets what peers call the blocks that had these aliases of ours.
    pub fn prune(&mut self, ours: &IndexSet) {
        for names in self.names.values_mut() {
            names.aliases.remove_where(|alias| ours.contains(alias.into()));
        }
    }

    /// A peer has given an alias to a root. It gets its meaning from [`recall_root`](Self::recall_root).
    pub fn on_root(&mut self, peer: PeerId, theirs: Alias, root: Root) {
        let names = self.names.entry(peer).or_default();
        names.aliases.remove(theirs);
        names.refused.insert(theirs.into());
        if let Some(held) = self.held.get_mut(&peer) {
            held.retain(|held| held.alias != theirs);
            if held.is_empty() {
                self.held.remove(&peer);
            }
        }
        self.note_root(peer, theirs, root);
    }

    /// The peer will not announce this alias again, though it has no meaning here, or only for as long as a record lasts.
    pub fn note_root(&mut self, peer: PeerId, theirs: Alias, root: Root) {
        self.names.entry(peer).or_default().roots.insert(theirs, root, MAX_ALIASES);
    }

    /// Gives such an alias to the `asker` of its root, unless it has a meaning or may yet get one. Says whether it did.
    pub fn recall_root(
        &mut self,
        peer: PeerId,
        theirs: Alias,
        asker: impl FnOnce(Root) -> Option<Alias>,
    ) -> bool {
        let is_lost = !matches!(self.meaning(peer, theirs), Meaning::Block(_))
            && !self.is_deferred(peer, theirs);
        let Some(names) = self.names.get_mut(&peer).filter(|_| is_lost) else { return false };
        let Some(ours) = names.roots.get(theirs).and_then(asker) else { return false };
        names.refused.remove(theirs.into());
        names.aliases.insert(theirs, ours, max_aliases(self.proposers));
        true
    }

    pub fn check_invariants(&self, is_linked: impl Fn(PeerId) -> bool) {
        assert!(self.names.keys().chain(self.held.keys()).all(|&peer| is_linked(peer)));
        assert!(self.held.values().all(|held| (1..=self.max_held()).contains(&held.len())));
    }
}

#[cfg(test)]
mod tests;
