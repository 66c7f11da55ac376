//! Keeps the blocks that peers list under a longer retention for as long as they do.
//!
//! An emptied node cannot know that the retention was ever longer. It believes that once an honest peer says so.
//! Until then such terms wait, since a liar's would hold up this node's drain. Equal digests may hide them later.

use std::time::Duration;

use swell_types::{Claim, Header, PeerId, Term};

use crate::cx::Cx;
use crate::keeper::Keeper;
use crate::ledger::Left;

/// A prolonged term may have only slots left. Its header is judged as if it had this much time.
const NOMINAL_TIME: Duration = Duration::from_secs(10);
/// So many terms may wait. Each peer may add to them while it has fewer than are free.
const MAX_WAITING: usize = 1 << 16;

impl Keeper {
    fn was_retention_longer(&self, cx: &Cx) -> bool {
        let of_others = || {
            cx.quorum.weight(&self.on_trust.prolongers).without(cx.quorum.epoch(), cx.members.me())
        };
        match cx.is_follower() {
            true => self.on_trust.prolongers.len() as usize == cx.config.upstreams.len(),
            false => {
                cx.quorum.includes_honest(&self.on_trust.prolongers)
                    || of_others().is_supermajority()
            }
        }
    }

    /// The time for which a listed block counts as owed when its header is judged.
    pub(in crate::keeper) fn listed_time(&mut self, cx: &Cx, peer: PeerId, term: Term) -> Duration {
        let time = Left::of(term).time.min(self.ledger.retention.promised());
        if !Left::of(term).is_stated() {
            return time;
        }
        self.on_trust.prolongers.insert(peer.0);
        if self.was_retention_longer(cx) { time.max(NOMINAL_TIME) } else { time }
    }

    /// Gives a listed block its stated term, once that is credible.
    pub(in crate::keeper) fn prolong_copy(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        header: Header,
        term: Term,
    ) {
        if !Left::of(term).is_stated() {
            return;
        }
        if self.was_retention_longer(cx) {
            let waiting = std::mem::take(&mut self.on_trust.stated_terms).into_values().flatten();
            [(header, term)]
                .into_iter()
                .chain(waiting)
                .for_each(|(header, term)| self.prolong(cx, header, term));
        } else if self.is_accepted(&header) {
            let free =
                MAX_WAITING - self.on_trust.stated_terms.values().map(Vec::len).sum::<usize>();
            let own = self.on_trust.stated_terms.entry(peer).or_default();
            own.extend((own.len() < free).then_some((header, term)));
        }
    }

    /// Does nothing unless the ledger has taken the header.
    fn prolong(&mut self, cx: &mut Cx, header: Header, term: Term) {
        let (block, left_ms) = (header.id(), term.left_ms);
        let Some(entry) = self.ledger.get(block.root) else {
            return;
        };
        if entry.leases_of(block).map(|lease| lease.is_prolonged).max() != Some(false) {
            return;
        }
        let is_accepted = entry.accepted(block).is_some();
        let is_header_only = entry.leases_of(block).all(|lease| lease.is_header_only);
        if is_header_only {
            let claim = Claim::Copied { header, left_ms, is_accepted };
            self.ledger.claim_header(cx.now, header.commitment, claim);
        } else {
            self.claim_copy(cx, header, left_ms, is_accepted);
        }
    }
}
