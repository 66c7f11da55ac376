//! The first hop: the proposer sends each piece once, to an entry of its lane.
//!
//! Lanes are fed side by side, each in proportion to its live uplink, and in order of index, so that
//! the block's own bytes go out before any parity. Each burst goes to whichever contact is the best
//! entry at that moment. A lost piece goes back to the front of its lane, for any entry to take.
//!
//! | module | what it decides |
//! |---|---|
//! | [`budget`] | how many seeds may be at risk, in the uplink and at each entry |
//! | [`window`] | how many may be on their way, so that an outage leaves enough to finish |
//! | [`deliveries`] | until when the uplink is known to have worked |
//! | [`choice`] | which lane and entry get the next burst |
//! | [`picking`] | which piece of that burst goes next |
//! | [`entries`] | what each entry was given |
//! | [`monitors`] | who holds each chunk, by the word of a random sample |
//! | [`trust`] | how far each entry is doubted, and which seeds are given up |
//! | [`sums`] | which sums over an entry's seeds may be used again |
//! | [`findings`] | what the later transfers of the slot begin with |

mod budget;
mod choice;
mod deliveries;
mod entries;
mod findings;
mod monitors;
mod picking;
mod sums;
mod trust;
mod window;

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Layout;
use tracing::debug;

use self::budget::Budget;
pub(super) use self::budget::chunk_cost;
use self::choice::Burst;
use self::deliveries::Deliveries;
use self::entries::Entries;
pub(super) use self::findings::Findings;
use self::monitors::Monitors;
use super::env::Env;
use crate::cx::Cx;
use crate::egress::WINDOW;
use crate::label::Label;
use crate::overlay::Contacts;
use crate::peers::Peers;
use crate::signal::{Service, Signal};
use crate::tunable::{millis, tunable};
use crate::wire::PieceId;
use crate::{BlockId, Epoch, Incident, IndexSet, PeerId, Time, seconds};

tunable! {
    /// Where uplink is scarce, the first k chunks go out in about this many rounds of the lanes.
    scarce_rounds = 160.0;
    /// Where uplink is plentiful, they go in this many. Longer bursts cost less CPU at every hop.
    min_rounds = 32.0, at least 1.0;
    /// A burst has no more chunks than a usual entry copies to its lane in this long. If that is a whole
    /// group, the group is the burst: the last of it then waits less than a proof would take to cross.
    burst_copy_ms = 35.0;
    /// The time until an entry would have copied a burst counts this many times, since it holds up the
    /// entry's subscribers too.
    copy_gain = 3.0;
    /// What it costs to give one entry the whole of a lane. It might be withholding.
    concentration_ms = 300.0;
    /// What an entry costs until most monitors have had one of its seeds. One in three may be a liar.
    /// It is less where uplink is scarce, since copying must then be shared among all.
    unproven_ms = 400.0;
    /// This many early bursts of each lane go to members of the sample by lot, whatever they cost.
    /// Otherwise liars could be the only entries to prove themselves, and begin to withhold later.
    samples = 2.0;
    /// In a small network, what an entry costs while it has more at risk than its even share of the lane's
    /// seeds. It is more than claims usually save, and less than the doubt of one that has withheld.
    uneven_ms = 400.0;
    /// An entry's *doubt* is this many times the mean time that its seeds have gone unconfirmed.
    doubt_gain = 8.0;
    /// Waits count until this long after the newest confirmed seed was given.
    overtaken_ms = 100.0;
    /// That mean is taken as if it had also passed on its lane's seeds of this long a time. So a
    /// first burst that is merely on its way costs little.
    doubt_prior_ms = 120.0;
    /// The doubt of an entry whose seeds were all overdue in the slot's earlier transfers.
    earlier_doubt_ms = 500.0;
    /// An entry gets its own copy of a proof if those that have it are doubted this much more than it is.
    proof_doubt_ms = 400.0;
    /// An entry is taken to have at least this share of its fair load, so that claims of being idle
    /// win no seeds.
    usual_load = 0.8;
    /// An entry's uplink counts for no more than this many times the mean, for the same reason.
    max_uplink = 1.5, at least 0.1;
    /// A seed has this long to reach most of the monitors, and their reports to come back.
    monitor_ms = 600.0;
    /// Each seed that arrives frees this many, which pays for random loss and for proofs that go twice.
    ack_gain = 1.2;
    /// What an entry costs that loses all of its seeds. A share of them counts by its square.
    loss_ms = 2000.0;
    /// The uplink is tried at this share of the slowest receivers' pace, whatever its estimate. It is
    /// under 1, so that a proposer which is one of the slowest keeps a good estimate.
    least_pace = 0.8;
    /// And always at the rate that sends the block's bare bytes in this long, which is a little under what
    /// the deadline assumes of a link.
    longest_ms = 1800.0, at least 1.0;
    /// Under load, seeds leave up to this many times faster than the slowest receivers take them.
    loaded_lead = 3.0;
    /// The way to an entry of a short block counts this many times, since some receivers are back where it began.
    detour = 1.5;
    /// An entry that has passed on a stream's earlier slices may have this share of its lane's part of an insured one.
    trusted_share = 0.7;
    /// Each group goes whole to one entry if there are this many for the square of the lanes.
    whole_groups = 64.0;
    /// In each lane, proofs go this share of the block's chunks ahead of their own. A proof has then
    /// crossed to the other entries, and been sent again if it was lost, before anybody waits for it.
    proof_lead = 0.004;
}

/// What a byte of a plain block costs when a third of the entries lie.
pub(crate) const PLAIN_COST: f64 = 1.7;
/// With fewer lanes, there are too few entries to prefer the near ones for a short block.
const MIN_SHORT_LANES: u32 = 3;
/// The longest burst to one entry. It leaves in one system call.
const MAX_BURST: u32 = 12;
/// A group of up to this many chunks goes whole to one entry, or they would mostly wait for its proof.
const SMALL_GROUP: u32 = 4;
/// A lane with no entry has the time of a far handshake to find one. Then anybody gets its chunks.
const ORPHAN_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Seeder {
    tuning: Tuning,
    block: BlockId,
    /// A blob has no allowance of its own.
    is_block: bool,
    /// True if the block or slice has gone before monitors can speak. Its time is then mostly that of its paths.
    is_short: bool,
    layout: Layout,
    epoch: Arc<Epoch>,
    started_at: Time,
    lanes: Vec<Lane>,
    entries: Entries,
    monitors: Monitors,
    earlier: Findings,
    /// True if it is a slice whose stream has earned enough to send its latest slices again.
    is_insured: bool,
    /// The most chunks to place.
    limit: u32,
    /// So many are enough unless something goes wrong. The rest are *spare*.
    needed: u32,
    /// True if each lane stops at its share of that, so that every provider can fill its quota.
    is_by_lane: bool,
    /// True once many receivers have been left short, so that no seed is spare.
    is_lifted: bool,
    /// Seeds go out in about so many rounds of the lanes.
    rounds: u32,
    budget: Budget,
    deliveries: Deliveries,
    burst_chunks: u32,
    /// How many chunks a usual entry copies to its lane in the time that a burst may take.
    copyable: u32,
    /// Whether a burst is a group with its proof, so that no chunk waits for a proof that took another
    /// way. That wait is long where lanes are few, since copies from different entries fall out of step.
    is_by_group: bool,
    burst: Option<Burst>,
    /// Proofs for entries that got chunks of a group, and not its proof from their lane-mate.
    owed_proofs: VecDeque<(PeerId, u16)>,
    last_seed_at: Time,
    blocked_until: Time,
    is_stopped: bool,
    /// Whether it stops once its monitors have enough.
    is_ending: bool,
    /// Whether k chunks are enough, and the rest of the allowance is for askers.
    is_once: bool,
    /// Whether items have left too little of the allowance to send the block plainly.
    is_lean: bool,
    /// Whether its limit has been raised to [finish](Self::finish) it.
    is_finishing: bool,
}

#[derive(Default)]
struct Lane {
    queue: VecDeque<PieceId>,
    lost: VecDeque<PieceId>,
    /// The entries with the shortest round trips, if the budget lets those have more. They are picked once.
    nearest: OnceCell<Vec<PeerId>>,
    /// Chunks sent, less those that came back.
    sent: u32,
    /// Chunks sent, with those that came back. Entries cannot win their lane more by losing them.
    spent: u32,
    /// When the newest seed was given that its monitors, or those of all lanes, have confirmed.
    confirmed_until: Time,
}

impl Seeder {
    pub fn new(now: Time, label: impl Into<Label>, contacts: &Contacts, tuning: Tuning) -> Self {
        let label = label.into();
        let layout = label.commitment().layout();
        let lanes = contacts.lane_count() as u32;
        let rounds = (tuning.scarce_rounds * contacts.cost().scarcity()).max(tuning.min_rounds);
        let each = copy_time(layout, contacts.epoch(), contacts.cost().mean_uplink);
        let mut copyable = millis(tuning.burst_copy_ms).div_duration_f64(each) as u32;
        if contacts.is_full_mesh() {
            // Every entry gets a burst, and liars can make the usual entry seem fast. So the slowest
            // receivers must take a burst for each in the time that monitors need to speak.
            let entries = contacts.epoch().roster().validators().len();
            let bytes = contacts.cost().pace * millis(tuning.monitor_ms).as_secs_f64();
            copyable = copyable.min((bytes / (entries * layout.chunk_bytes()) as f64) as u32);
        }
        let takes_s = layout.block_bytes() as f64 / contacts.cost().pace;
        let is_short = (label.is_block() || label.is_slice())
            && lanes >= MIN_SHORT_LANES
            && takes_s < millis(tuning.monitor_ms).as_secs_f64();
        let mut seeder = Self {
            is_short,
            tuning,
            block: label.id(),
            is_block: label.is_block(),
            layout,
            epoch: contacts.epoch().clone(),
            started_at: now,
            rounds: rounds as u32,
            limit: layout.n(),
            needed: layout.k(),
            is_by_lane: false,
            is_lifted: false,
            burst_chunks: 1,
            copyable,
            lanes: (0..lanes).map(|_| Lane::default()).collect(),
            is_by_group: layout.group_size() <= copyable.max(SMALL_GROUP)
                || layout.groups() >= tuning.whole_groups as u32 * lanes * lanes,
            entries: Entries::default(),
            monitors: Monitors::new(layout.n()),
            earlier: Findings::default(),
            is_insured: false,
            budget: Budget::new(now, layout, label.is_block(), contacts.cost(), tuning),
            deliveries: Deliveries::new(now),
            burst: None,
            owed_proofs: VecDeque::new(),
            last_seed_at: now,
            blocked_until: now,
            is_stopped: false,
            is_ending: false,
            is_once: false,
            is_lean: false,
            is_finishing: false,
        };
        if is_short && label.is_block() && contacts.is_full_mesh() {
            seeder.budget.count_on_whole_set();
        }
        seeder.lay_out(0);
        seeder.limit_to(layout.n());
        seeder
    }

    /// Queues every piece in its lane, from the group `first` on and round to it.
    fn lay_out(&mut self, first: u32) {
        let layout = self.layout;
        let lead = if self.is_by_group {
            0
        } else {
            (self.tuning.proof_lead * f64::from(layout.n())) as u32
        };
        for (at, lane) in self.lanes.iter_mut().enumerate() {
            let groups = (first..layout.groups()).chain(0..first);
            let groups = groups.filter(|&group| self.epoch.lanes().lane_of_group(group) == at);
            let chunks: Vec<_> = groups.flat_map(|group| layout.chunks_of(group)).collect();
            let mut proofs = (0..)
                .zip(&chunks)
                .filter(|&(_, index)| index % layout.group_size() == 0)
                .peekable();
            lane.queue.clear();
            for (sent, &index) in (0..).zip(&chunks) {
                // The lead builds up by degrees, since proofs at the start would hold up everything.
                let reach = sent + lead.min(sent);
                while let Some((_, &first)) = proofs.next_if(|&(at, _)| at <= reach) {
                    lane.queue.push_back(PieceId::Proof(layout.group_of(first) as u16));
                }
                lane.queue.push_back(PieceId::Chunk(index as u16));
            }
        }
    }

    /// Parity goes first, unless seeds have gone. Any parity chunk mends a draft, and few others do.
    pub fn begin_with_parity(&mut self) {
        if self.lanes.iter().all(|lane| lane.spent == 0) {
            self.lay_out(self.layout.k().div_ceil(self.layout.group_size()));
        }
    }

    /// Seeds stop when so many chunks have been placed.
    pub fn limit_to(&mut self, chunks: u32) {
        let Self { layout, rounds, .. } = *self;
        let burst = chunks.min(layout.k()).div_ceil(self.lanes.len() as u32 * rounds);
        let burst = burst.min(self.copyable).clamp(1, MAX_BURST);
        self.burst_chunks = if self.is_by_group { layout.group_size() } else { burst };
        self.limit = chunks;
        self.is_by_lane = false;
    }

    /// True once only the spare seeds of a slice, or of a short block with a quota, are left.
    pub fn has_only_spares(&self) -> bool {
        let has_quota = self.is_by_lane || (self.is_block && self.needed > self.layout.k());
        let has_spares = (self.is_short || !self.is_block) && has_quota && !self.is_lifted;
        has_spares && self.placed() >= self.needed
    }

    /// Many receivers have been left short. All chunks may now go, and none waits for room in the uplink as a spare does.
    pub fn lift_limit(&mut self) {
        self.limit_to(self.layout.n());
        self.is_lifted = true;
    }

    pub fn set_needed(&mut self, chunks: u32) {
        self.needed = chunks;
    }

    /// Sets the limit, and holds each lane to its share of it.
    pub fn limit_lanes_to(&mut self, chunks: u32) {
        self.limit_to(chunks);
        self.is_by_lane = chunks < self.layout.n();
    }

    /// Raises the limit by spare seeds.
    pub fn add_spares(&mut self, chunks: u32) {
        self.limit_lanes_to(self.limit + chunks);
    }

    fn is_at_limit(&self) -> bool {
        self.has_enough() || (self.limit < self.layout.n() && self.placed() >= self.limit)
    }

    fn has_enough(&self) -> bool {
        self.is_once && self.placed() >= self.layout.k()
    }

    fn placed(&self) -> u32 {
        self.lanes.iter().map(|lane| lane.sent).sum()
    }

    /// No more than k chunks are placed, whatever the limit, and askers do not wait for those.
    pub fn seed_once(&mut self) {
        self.is_once = true;
    }

    /// When the last seed went, if only the limit holds the next one back.
    pub fn at_limit_since(&self) -> Option<Time> {
        (!self.is_stopped && self.is_at_limit() && !self.has_enough()).then_some(self.last_seed_at)
    }

    /// True if most monitors have the block, and each of the others has a backlog. More seeds would only lengthen that.
    pub fn is_only_queued(&self, env: &Env) -> bool {
        let (contacts, k) = (env.overlays.of(&self.epoch).contacts(), self.layout.k());
        let sample = (0..self.lanes.len()).flat_map(|lane| contacts.sample(self.started_at, lane));
        let mut live = sample.filter(|&peer| env.peers.links.is_live(peer));
        self.monitors.most_hold(k)
            && live.all(|peer| self.monitors.holds(peer, k) || contacts.claims_backlog(peer))
    }

    /// How many more chunks most monitors need.
    pub fn undelivered_chunks(&self) -> u32 {
        let needed = if self.is_stopped { return 0 } else { self.limit.min(self.layout.k()) };
        needed.saturating_sub(self.monitors.held_by_most())
    }

    /// The least rate at which to try the uplink, in bytes a second.
    pub fn least_rate(&self) -> f64 {
        self.budget.least_rate()
    }

    /// Whether there are pieces still to be placed.
    pub fn has_work(&self) -> bool {
        let has_seeds = || !self.is_at_limit() && self.lanes.iter().any(|lane| !lane.is_empty());
        !self.is_stopped && (!self.owed_proofs.is_empty() || has_seeds())
    }

    /// Until when more seeds are expected to follow the last. If none has, the entries are gone. They
    /// have the allowance to themselves only while there is one, since a liar can take seeds for ever.
    pub fn busy_until(&self) -> Time {
        let until = (self.last_seed_at + 2 * ORPHAN_AFTER).min(self.started_at + WINDOW);
        if self.has_work() && !self.is_once { until } else { Time::ZERO }
    }

    /// An entry that was not ready may be so now.
    pub fn unblock(&mut self) {
        self.blocked_until = Time::ZERO;
    }

    /// An entry that refused the block may be used again.
    pub fn readmit(&mut self, peer: PeerId) {
        self.entries.readmit(peer);
    }

    /// A peer that names only the root may refuse the header again. It is worth a try only while no peer has taken that.
    pub fn on_watch_root(&mut self, peer: PeerId) {
        if !self.entries.is_header_taken {
            self.entries.readmit(peer);
        }
    }

    /// The block has spread, and needs no more seeds.
    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Seeds stop at the first tick at which most monitors hold k chunks, and none has reported fewer.
    /// Liars can ask for this, and can be two thirds of a majority.
    pub fn end_when_held(&mut self) {
        self.is_ending = true;
    }

    fn group_of(&self, id: PieceId) -> u32 {
        match id {
            PieceId::Proof(group) => group.into(),
            PieceId::Chunk(index) => self.layout.group_of(index.into()),
        }
    }

    fn is_usable(&self, peer: PeerId, peers: &Peers) -> bool {
        peers.links.is_live(peer) && !self.entries.has_refused(peer)
    }

    fn lane_of(&mut self, id: PieceId) -> &mut Lane {
        let lane = self.epoch.lanes().lane_of_group(self.group_of(id));
        &mut self.lanes[lane]
    }

    /// Puts a piece that did not arrive back at the front of its lane.
    pub fn on_lost(&mut self, peer: PeerId, id: PieceId) {
        match id {
            PieceId::Proof(group) => {
                self.entries.on_lost_proof(peer, group);
                let lane = self.lane_of(id);
                if !lane.lost.contains(&id) {
                    lane.lost.push_front(id);
                }
            }
            PieceId::Chunk(index) if self.entries.on_lost(peer, index) => {
                self.take_back(index, true)
            }
            PieceId::Chunk(_) => {}
        }
    }

    fn take_back(&mut self, index: u16, is_urgent: bool) {
        let id = PieceId::Chunk(index);
        let lane = self.lane_of(id);
        lane.sent -= 1;
        if is_urgent { &mut lane.lost } else { &mut lane.queue }.push_back(id);
    }

    /// An entry cannot accept the header, so it gets no more. Its chunks go to the back of their lane,
    /// since a liar may have passed them on, and would have them all sent twice.
    pub fn on_refuse(&mut self, cx: &mut Cx, peer: PeerId) {
        let chunks = self.entries.on_refuse(peer);
        if !chunks.is_empty() {
            debug!(block = ?self.block, ?peer, chunks = chunks.len(), "an entry refused the block");
            cx.count(Incident::EntryAbandoned);
            cx.raise(Signal::Service(peer, Service::Late));
        }
        for index in chunks {
            self.take_back(index, false);
        }
    }

    /// Owes an entry a group's proof, once, if it was given chunks of that group.
    pub fn on_need_proof(&mut self, peer: PeerId, group: u16) {
        let chunks = self.layout.chunks_of(group.into());
        if self.entries.has_chunk_in(peer, chunks) && !self.entries.has_proof(peer, group.into()) {
            self.entries.give_proof(peer, group);
            self.owed_proofs.push_back((peer, group));
            self.blocked_until = Time::ZERO;
        }
    }

    /// Seeds whose acknowledgements alone were lost are their entry's again, if they have yet to be sent again.
    pub fn recall_lost(&mut self, now: Time, peer: PeerId, held: &IndexSet) {
        for index in self.entries.take_found(peer, held).iter() {
            let (id, group) = (PieceId::Chunk(index as u16), self.layout.group_of(index) as u16);
            let lane = self.lane_of(id);
            if lane.lost.contains(&id) {
                lane.lost.retain(|&lost| lost != id && lost != PieceId::Proof(group));
                lane.sent += 1;
                self.entries.give_chunk(now, peer, index as u16);
                self.entries.give_proof(peer, group);
            }
        }
    }

    /// A peer reports which chunks it holds. If it had refused the header, it has taken it since.
    pub fn on_holding(&mut self, peer: PeerId, held: &IndexSet, env: &Env) {
        if !held.is_empty() {
            self.entries.is_header_taken = true;
            self.entries.readmit(peer);
        }
        // There a whole block can take less time than one retry.
        if env.peers.capacity.is_fast_and_local() {
            self.unblock();
        }
        let (lanes, layout) = (self.epoch.lanes(), self.layout);
        let contacts = env.overlays.of(&self.epoch).contacts();
        if let Some(lane) = lanes.lane_of(peer).filter(|&lane| self.is_drawn(peer, lane, contacts))
        {
            self.monitors
                .hear(peer, held, |index| lanes.lane_of_group(layout.group_of(index)) == lane);
        }
    }

    fn is_drawn(&self, peer: PeerId, lane: usize, contacts: &Contacts) -> bool {
        contacts.sample(self.started_at, lane).any(|drawn| drawn == peer)
    }

    /// Takes back the seeds that are overdue, and has each lane that has run out of entries given one more.
    ///
    /// No seed is overdue while the block `is_queued` behind earlier ones, since monitors are still taking those.
    pub fn tick(&mut self, cx: &mut Cx, is_queued: bool, env: &Env) {
        if self.is_stopped {
            return;
        }
        let contacts = env.overlays.of(&self.epoch).contacts();
        // One that has reported still counts, or liars could gain weight by falling silent.
        let counts = |&peer: &PeerId| {
            self.monitors.has_reported(peer)
                || (self.is_usable(peer, env.peers) && env.peers.links.answers(peer))
        };
        let monitors = |lane| contacts.sample(self.started_at, lane).filter(counts).count() as u32;
        self.monitors.set_counts((0..self.lanes.len()).map(monitors).collect());
        self.is_stopped = self.is_ending && self.monitors.have_enough(self.layout.k());
        self.entries.note_silence(&env.peers.links);
        self.entries.review_losses(&env.peers.links);
        if !is_queued {
            self.review_seeds(cx, contacts);
        }
        for lane in (0..self.lanes.len()).filter(|_| self.has_work()) {
            let is_unfit = |&peer: &PeerId| {
                let (spread, overdue) = self.spread_and_overdue(peer);
                self.entries.has_refused(peer) || overdue > spread
            };
            let count = 1 + contacts.of_lane(lane).filter(is_unfit).count();
            cx.raise(Signal::NeedContacts { epoch: self.epoch.first_slot(), lane, count });
        }
    }

    pub fn check_invariants(&self) {
        let is_chunk = |id: &&PieceId| matches!(id, PieceId::Chunk(_));
        let chunks = |lane: &Lane| {
            lane.sent + lane.queue.iter().chain(&lane.lost).filter(is_chunk).count() as u32
        };
        assert_eq!(
            self.lanes.iter().map(chunks).sum::<u32>(),
            self.layout.n(),
            "a chunk has vanished"
        );
    }
}

/// How long an entry with this `uplink` takes to copy one chunk to its lane. Lanes are of one size.
fn copy_time(layout: Layout, epoch: &Epoch, uplink: f64) -> Duration {
    let bytes = epoch.lanes().members(0).len() * layout.chunk_bytes();
    seconds(bytes as f64 / uplink.max(1.0))
}

impl Lane {
    fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.lost.is_empty()
    }

    /// Makes the first piece that `suits` the next, if there is one. Those before it go to the back.
    fn bring_forward(&mut self, suits: impl Fn(PieceId) -> bool) -> bool {
        let first = self.lost.iter().chain(&self.queue).position(|&id| suits(id));
        let Some(first) = first else { return false };
        let lost = first.min(self.lost.len());
        self.queue.rotate_left(first - lost);
        self.queue.extend(self.lost.drain(..lost));
        true
    }
}

#[cfg(test)]
mod tests;
