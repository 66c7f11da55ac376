//! What other parts may read of a transfer.

use std::sync::Arc;
use std::time::Duration;

use super::stored::ReadBack;
use super::{State, Transfer};
use crate::label::Label;
use crate::signal::Alias;
use crate::transfers::fetcher::Fetcher;
use crate::transfers::inflow::Inflow;
use crate::transfers::scheduler::Ticket;
use crate::transfers::seeder::Seeder;
use crate::transfers::verified::Verified;
use crate::{BlockId, Epoch, PeerId, Time};

impl Transfer {
    pub fn id(&self) -> BlockId {
        self.label.id()
    }

    pub fn label(&self) -> &Label {
        &self.label
    }

    pub fn alias(&self) -> Alias {
        self.alias
    }

    pub fn held(&self) -> &Verified {
        &self.held
    }

    pub fn epoch(&self) -> Option<&Arc<Epoch>> {
        self.live.as_ref().map(|live| &live.epoch)
    }

    pub fn is_live(&self) -> bool {
        self.live.is_some()
    }

    /// True if its proposer has signed another block for the slot.
    pub fn is_contested(&self) -> bool {
        self.live.as_ref().is_some_and(|live| live.is_contested)
    }

    /// True if it is live, and is neither contested nor a blob of items. Only such transfers show how late blocks are.
    pub fn is_timed(&self) -> bool {
        self.is_live() && !self.is_contested() && (self.label.is_slice() || !self.label.is_items())
    }

    pub fn started_at(&self) -> Time {
        self.started_at
    }

    pub fn ticket(&self) -> Option<Ticket> {
        self.live.as_ref().map(|live| live.ticket)
    }

    /// True if load or its own length, and not an outage, may be why it is still travelling when its slot is long over.
    pub fn may_outlast_slot(&self) -> bool {
        self.has_quota() || self.ticket().is_some_and(|it| it.is_oversized)
    }

    pub fn proposer(&self) -> Option<PeerId> {
        self.live.as_ref()?.proposer
    }

    /// True if it is being fetched, and its lanes send only a quota.
    pub fn awaits_quota(&self) -> bool {
        self.fetcher().is_some_and(Fetcher::has_quota)
    }

    /// True if its recipe may stand in for most of its chunks.
    pub fn has_recipe(&self) -> bool {
        self.draft.is_some()
    }

    /// When earlier blocks last filled the link ahead of it.
    pub fn inflow_queued_at(&self) -> Time {
        self.live.as_ref().map_or(Time::ZERO, |live| live.inflow.queued_at)
    }

    pub fn inflow(&self) -> Inflow {
        let live = self.live.as_ref().filter(|_| self.fetcher().is_some());
        live.map(|live| live.inflow).unwrap_or_default()
    }

    pub fn fetcher(&self) -> Option<&Fetcher> {
        match &self.state {
            State::Fetching(fetcher) => Some(fetcher),
            _ => None,
        }
    }

    pub fn seeder(&self) -> Option<&Seeder> {
        match &self.state {
            State::Publishing(seeder) => Some(seeder),
            _ => None,
        }
    }

    pub fn seeder_mut(&mut self) -> Option<&mut Seeder> {
        match &mut self.state {
            State::Publishing(seeder) => Some(seeder),
            _ => None,
        }
    }

    pub fn is_serving(&self) -> bool {
        matches!(self.state, State::Serving)
    }

    pub fn is_decoding(&self) -> bool {
        matches!(self.state, State::Decoding)
    }

    pub fn is_own(&self) -> bool {
        matches!(self.state, State::Publishing(_) | State::PublishingWhole(_))
    }

    pub fn is_seeding(&self) -> bool {
        matches!(&self.state, State::Publishing(seeder) if seeder.has_work())
    }

    /// Whether its custody has been read back, where that was needed.
    pub fn has_read(&self) -> bool {
        self.read_back == ReadBack::Done
    }

    /// Whether a fetch waits for this node's own disk.
    pub fn is_reading(&self) -> bool {
        self.fetcher().is_some() && !self.has_read()
    }

    pub fn borrower(&self) -> Option<PeerId> {
        self.borrower
    }

    pub fn is_asking(&self, peer: PeerId) -> bool {
        self.feeds.is_asking(peer)
    }

    /// Whether this node has had chunks of this peer, or waits for some.
    pub fn has_asked(&self, peer: PeerId) -> bool {
        self.senders.contains(peer.0)
            || self.fetcher().is_some_and(|fetcher| fetcher.sources().any(|it| it == peer))
    }

    pub fn age(&self, now: Time) -> Duration {
        now - self.started_at
    }

    pub fn gained_at(&self) -> Time {
        self.gained_at
    }

    pub fn used_at(&self) -> Time {
        self.used_at
    }

    /// The memory that its chunks take, or soon will.
    pub fn bytes(&self) -> u64 {
        let is_carried = self.borrower.is_some() && !self.held.has_verdict();
        let is_growing = self.is_decoding() || (self.is_reading() && !self.is_live()) || is_carried;
        if is_growing { 2 * self.held.layout().block_bytes() } else { self.held.bytes() }
    }
}
