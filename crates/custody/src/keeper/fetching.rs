//! Turns the ledger into jobs, and runs them while the disk and the network allow.

use std::time::Duration;

use rand::seq::IndexedRandom;
use swell_codec::Root;
use swell_types::PeerId;
use swell_types::seam::{Command, Goal};
use swell_types::wire::List;
use swell_types::wire::repair::Repair;

use super::Keeper;
use super::repairing::{DIALS_PER_TICK, PAUSE};
use super::saving::owner;
use crate::cx::{Cx, LINGER};
use crate::ledger::Entry;
use crate::repair::{Asked, Need};

/// A live block has this long to begin arriving before it is fetched.
const LIVE_GRACE: Duration = Duration::from_millis(500);

impl Keeper {
    /// Works out what is missing of a root.
    pub(super) fn plan(&mut self, cx: &Cx, root: Root) {
        let need = self.ledger.get(root).and_then(|entry| {
            let (goal, retention) = (self.missing(cx, entry)?, &self.ledger.retention);
            let owed = entry.latest().filter(|lease| lease.is_owed(cx.now, retention));
            let header =
                owed.filter_map(|lease| lease.claim.signed()).max_by_key(|it| it.slot).copied();
            Some(Need { commitment: entry.commitment, header, goal })
        });
        let slot = need.as_ref().and_then(|need| Some(need.header?.slot));
        let is_live = slot.is_some_and(|slot| slot >= *cx.members.live_slots().start());
        let is_saving = self.saving.buffer.get(root).is_some() || self.saving.writes.has(root);
        let from = if is_live { cx.now + LIVE_GRACE } else { cx.now };
        if self.jobs.set(root, need, from, is_saving) {
            self.locator.forget(root);
        }
    }

    /// What is owed of a root, minus what is held.
    fn missing(&self, cx: &Cx, entry: &Entry) -> Option<Goal> {
        let root = entry.commitment.root();
        if self.saving.buffer.verdict(root).is_some()
            || !entry.is_owed(cx.now, &self.ledger.retention)
            || self.ledger.is_hidden(entry)
            || (entry.is_header_only() && !cx.is_follower())
        {
            return None;
        }
        let servable = self.servable(root);
        let is_short = servable.len() < entry.k();
        // A follower raises a verdict event for a missed slot of bytes that it has. The disk's own slot is unreported too.
        let is_followed = cx.is_follower() && (is_short || entry.unreported.len() > 1);
        if entry.is_verdict_due || is_followed || (is_short && entry.is_owed_whole()) {
            return Some(Goal::Block);
        }
        let has_block = entry.is_block_among(servable);
        let chunks = entry.owed_chunks(cx.config, cx.members, has_block).difference(servable);
        // The other lanes of an earlier set may have left, so its blocks are kept whole.
        let is_past = entry.latest_slot() < Some(cx.members.current_epoch().first_slot());
        match () {
            _ if chunks.is_empty() || entry.is_valid == Some(false) => None,
            _ if is_past || !is_short || chunks.len() >= entry.k() => Some(Goal::Block),
            _ => Some(Goal::Chunks(chunks)),
        }
    }

    pub(super) fn run_jobs(&mut self, cx: &mut Cx, elapsed: Duration) {
        let (state, saving) = (&self.repairing, &self.saving);
        // A node that is cut off learns nothing about who holds a block.
        let is_connected = state.answered_at.is_some_and(|at| cx.now - at < 2 * PAUSE)
            || (state.live_links == 0 && cx.complete_quorum(cx.quorum.epoch(), std::iter::empty()));
        let (sought, may_dial) = self.jobs.unlisted();
        self.locator.set_roots(if cx.is_follower() { &[] } else { &sought });
        let has_asked_all = is_connected && self.locator.ask(cx, elapsed, may_dial);
        let is_saving = |root| saving.buffer.get(root).is_some();
        // A drain needs no quorum, so it must be able to give up on a block without one.
        let asked = match () {
            _ if cx.may_miss_blocks() && !self.drain.is_on() => Asked::OneSide,
            _ if has_asked_all => Asked::All,
            _ => Asked::Some,
        };
        if is_connected && self.jobs.charge(cx, elapsed, asked, is_saving) {
            // Digests have hidden who else lists that peer's blocks.
            self.begin_round(cx);
        }
        let writes = &self.saving.writes;
        let is_disk_ready = !writes.has_failed(cx.now) && !writes.is_busy(cx.now);
        let may_start = |entry: &Entry| {
            (is_disk_ready || entry.is_verdict_due)
                && self.saving.buffer.has_spare_room(owner(cx, entry))
        };
        self.jobs.start_fetches(cx, |root| self.ledger.get(root).is_some_and(may_start));
        if !cx.is_follower() {
            let (linked, gone): (Vec<_>, Vec<_>) =
                self.jobs.holders().into_iter().partition(|&peer| cx.is_live(peer));
            let gone = gone.choose_multiple(cx.rng, cx.links.dial_budget.min(DIALS_PER_TICK));
            for &peer in linked.iter().chain(gone) {
                cx.command(Command::Dial(peer, LINGER));
            }
        }
    }

    pub(super) fn on_locate(&self, cx: &mut Cx, peer: PeerId, id: u32, prefixes: &[[u8; 8]]) {
        if !self.is_unread() {
            let has = |entry: &Entry| {
                !self.servable(entry.commitment.root()).is_empty() || entry.may_be_whole()
            };
            let held =
                prefixes.iter().zip(0..).filter(|(it, _)| self.ledger.with_prefix(**it).any(has));
            cx.answer(
                peer,
                Repair::Located { id, positions: List(held.map(|(_, at)| at).collect()) },
            );
        }
    }
}
