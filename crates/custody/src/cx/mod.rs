//! The context that every part of custody is called with.

mod view;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use swell_types::quorum::Quorum;
use swell_types::seam::{Command, Links};
use swell_types::wire::Control;
use swell_types::wire::repair::Repair;
use swell_types::{Config, Event, Membership, PeerId, Slot, Time};

pub use self::view::{Poll, Reach, View};
use crate::{DiskJob, Output};

/// The price of the requests that may go to one peer between two ticks. It is half of the link's rate limit.
pub const PRICE_PER_TICK: usize = 24;
/// With a higher scale, one tick's requests could overfill a link's queue.
const MAX_SCALE: usize = 32;
/// Repair dials so many peers in a tick at most.
pub const DIALS_PER_TICK: usize = 4;
/// A link that is dialled for repair or for a drain is kept for this long after the last need.
pub const LINGER: Duration = Duration::from_secs(2);

/// What every part can read.
pub struct Env<'a> {
    pub now: Time,
    pub config: &'a Config,
    pub members: &'a Membership,
    /// The last tick's snapshot, with the links that have come and gone since.
    pub links: &'a Links,
    /// What those links have said of their own.
    pub reach: &'a Reach,
    /// The quorum test of the set that is in force at the frontier.
    pub quorum: &'a Quorum,
    pub view: View,
    /// True while this node drains, and so confirms nothing.
    pub is_draining: bool,
}

/// The [`Env`], and the place for a part's results. No part stores it.
pub struct Cx<'a> {
    pub env: Env<'a>,
    pub rng: &'a mut ChaCha8Rng,
    /// The price of the requests that have gone to each peer since the last tick.
    pub spent: &'a mut BTreeMap<PeerId, usize>,
    pub outputs: &'a mut VecDeque<Output>,
}

impl Env<'_> {
    pub fn is_follower(&self) -> bool {
        !self.config.upstreams.is_empty()
    }

    /// The factor for the work of one tick, which must grow with the number of blocks in a second.
    pub fn scale(&self) -> usize {
        self.members.scale().min(MAX_SCALE)
    }

    /// The later of this node's slot and the current slot of over a third of the stake.
    pub fn frontier(&self) -> Slot {
        self.members.slot().max(self.view.proven)
    }
}

impl<'a> Deref for Cx<'a> {
    type Target = Env<'a>;

    fn deref(&self) -> &Env<'a> {
        &self.env
    }
}

impl Cx<'_> {
    pub fn command(&mut self, command: Command) {
        self.outputs.push_back(Output::Live(command));
    }

    pub fn send(&mut self, peer: PeerId, message: impl Into<Control>) {
        self.command(Command::Send(peer, Box::new(message.into())));
    }

    /// The price that may still go to a peer before the next tick.
    pub fn budget(&self, peer: PeerId) -> usize {
        let spent = self.spent.get(&peer).copied().unwrap_or(0);
        let left = (PRICE_PER_TICK * self.scale()).saturating_sub(spent);
        if self.is_clogged(peer) { 0 } else { left }
    }

    /// Sends a request if the link's budget allows, and says whether it did.
    pub fn request(&mut self, peer: PeerId, message: Repair) -> bool {
        let is_affordable = message.price() <= self.budget(peer);
        if is_affordable {
            *self.spent.entry(peer).or_default() += message.price();
            self.send(peer, message);
        }
        is_affordable
    }

    /// Sends an answer, unless the link is clogged. The peer then asks again.
    pub fn answer(&mut self, peer: PeerId, message: Repair) {
        if !self.is_clogged(peer) {
            self.send(peer, message);
        }
    }

    pub fn report(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub fn disk(&mut self, job: DiskJob) {
        self.outputs.push_back(Output::Disk(job));
    }
}
