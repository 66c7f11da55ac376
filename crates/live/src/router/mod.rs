//! The router between the driver, custody and the live path's parts.
//!
//! Each input or command goes to the parts that it concerns, and each [`Signal`] that they raise goes on to
//! others, until there are none.
//!
//! | module | what it routes |
//! |---|---|
//! | [`packets`], [`headers`], [`blobs`], [`requests`] | what validators send |
//! | [`runs`] | several packets of a fast link at once, in both directions |
//! | [`followers`], [`upstreams`] | what followers send, and at a follower what its upstreams send |
//! | [`deputies`] | requests to send a validator's own blocks to its followers |
//! | [`commands`], [`roots`] | what custody and signing ask |
//! | [`chain`] | slots, proposers and validator sets |
//! | [`publishing`] | this node's own blocks, and the cap on their upload |
//! | [`certifying`] | requests for certificates, and their shares |
//! | [`streams`] | slices, at their proposer and at followers |
//! | [`subjects`] | which blocks a control packet is about |
//! | [`verdicts`] | the codec's results |
//! | [`signals`] | what one part tells another |
//! | [`greetings`] | the features of each link, and what only a later release knows |
//! | [`timers`] | the timers, and the choice of the next packet |
//! | [`report`] | questions, which change nothing |

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tracing::debug;

use crate::ahead::Ahead;
use crate::capacity::Capacity;
use crate::catalog::{Announcements, Catalog, Evidence};
use crate::certificates::Certificates;
use crate::cx::Cx;
use crate::dispersal::Dispersal;
use crate::egress::Egress;
use crate::fetches::Fetches;
use crate::follower::Follower;
use crate::holders::Holders;
use crate::links::Links;
use crate::overlay::Overlays;
use crate::peers::Peers;
use crate::rates::Reminder;
use crate::scores::Scores;
use crate::seam::{Report, Standing};
use crate::serving::Serving;
use crate::signal::Signal;
use crate::stock::Stock;
use crate::streams::Streams;
use crate::timing::{HOUSEKEEPING, TICK};
use crate::transfers::Transfers;
use crate::watchers::Watchers;
use crate::wire::Packet;
use crate::{
    Config, Dropped, Epoch, Event, FollowerId, Input, LinkRates, Membership, Offence, Output,
    PeerId, Slot, Time, Tuning,
};

/// A validator's live path, or a follower's if [`Config::upstreams`] has any.
///
/// `now` never goes backwards, across all methods.
pub struct Live {
    config: Config,
    cx: Cx,
    peers: Peers,
    overlays: Overlays,
    catalog: Catalog,
    announcements: Announcements,
    evidence: Evidence,
    transfers: Transfers,
    stock: Stock,
    dispersal: Dispersal,
    certificates: Certificates,
    ahead: Ahead,
    streams: Streams,
    /// The slots with items or a stream for which signing has last agreed that blobs may be signed.
    signable: Vec<Slot>,
    hint: Option<blobs::Hint>,
    fetches: Fetches,
    holders: Holders,
    watchers: Watchers,
    egress: Egress,
    serving: Serving,
    follower: Follower,
    reminder: Reminder,
    standing: Standing,
    witnesses: publishing::Witnesses,
    /// The dials that custody or signing has asked for and that have had no room, each until when it is wanted.
    waiting_dials: BTreeMap<PeerId, Time>,
    /// True if the chain was running when this process started.
    has_started_alone: bool,
    /// The validator whose message custody or signing was last given, and when. It pays for the answers.
    last_asker: Option<(PeerId, Time)>,
    timers: timers::Timers,
    /// When the log may next say that a link lacks a required feature.
    warn_of_features_at: Time,
    /// The rest of the last run that was chosen. It is numbered and paid for, and leaves before any other packet.
    unsent: VecDeque<(PeerId, Packet)>,
}

/// The read-only view of the other parts. It is a macro so that it borrows only those.
macro_rules! env {
    ($live:ident) => {
        &$crate::transfers::Env {
            peers: &$live.peers,
            overlays: &$live.overlays,
            catalog: &$live.catalog,
            stock: &$live.stock,
            holders: &$live.holders,
        }
    };
}

// These modules use the macro above, so they must come after it.
mod blobs;
mod certifying;
mod chain;
mod commands;
mod deputies;
mod displacing;
mod followers;
mod greetings;
mod headers;
mod packets;
mod publishing;
#[cfg(feature = "rehearsal")]
mod rehearsal;
mod report;
mod requests;
mod roots;
mod runs;
mod signals;
mod stream_gaps;
mod streams;
mod subjects;
mod timers;
mod upstreams;
mod verdicts;

impl Live {
    /// The most upstreams of a follower. Each may have this node hold sixteen blocks.
    pub const MAX_UPSTREAMS: usize = 16;

    /// A node that starts at `now`, during `slot`. It need not be in the roster until a later epoch.
    ///
    /// # Panics
    /// If there are more than [`MAX_UPSTREAMS`](Self::MAX_UPSTREAMS).
    pub fn new(
        mut config: Config,
        tuning: Tuning,
        epoch: Arc<Epoch>,
        slot: Slot,
        now: Time,
    ) -> Self {
        assert!(config.upstreams.len() <= Self::MAX_UPSTREAMS);
        config.remembered = config.remembered.filter(LinkRates::is_plausible);
        let mut cx = Cx::new(now, config.seed);
        let peers = Peers {
            members: Membership::new(now, &config, epoch.clone(), slot),
            links: Links::new(config.slot_duration),
            scores: Scores::default(),
            capacity: Capacity::new(&mut cx, &config, tuning.capacity),
        };
        let mut live = Self {
            cx,
            overlays: Overlays::new(tuning.overlay),
            catalog: Catalog::new(&config),
            announcements: Announcements::default(),
            evidence: Evidence::default(),
            transfers: Transfers::new(&config, &tuning),
            stock: Stock::default(),
            dispersal: Dispersal::default(),
            certificates: Certificates::new(),
            ahead: Ahead::new(config.slot_duration),
            streams: Streams::new(tuning.streams),
            signable: Vec::new(),
            hint: None,
            fetches: Fetches::new(),
            holders: Holders::new(),
            watchers: Watchers::default(),
            egress: Egress::new(now, tuning.egress, peers.capacity.send_rate())
                .with_ceiling(config.max_up)
                .with_call_delay(config.call_delay),
            serving: Serving::new(now, &config),
            follower: Follower::new(now, &config),
            reminder: Reminder::new(now, config.remembered),
            standing: Standing::default(),
            witnesses: Default::default(),
            waiting_dials: BTreeMap::new(),
            has_started_alone: false,
            last_asker: None,
            warn_of_features_at: now,
            timers: timers::Timers::new(now),
            unsent: VecDeque::new(),
            peers,
            config,
        };
        if live.is_follower() {
            live.peers.links.limit_dials(Some(0));
        }
        live.count_keys();
        live.overlays.add(&mut live.cx, epoch, &live.peers.for_overlay());
        live.on_schedule_changed();
        live
    }

    /// Takes something that has happened in the transport, the codec or a proposer's client.
    pub fn handle(&mut self, now: Time, input: Input) {
        self.cx.now = now;
        if let Input::Packet(_, packet) = &input {
            self.count_unknown(packet);
            #[cfg(feature = "rehearsal")]
            self.count_rehearsals(packet);
        }
        match input.connection().map(|peer| (peer, FollowerId::of(peer))) {
            Some((_, Some(id))) => self.on_follower_input(id, input),
            Some((peer, None)) if self.is_follower() => self.on_upstream_input(peer, input),
            _ => self.on_input(input),
        }
        self.route();
    }

    /// The next thing for the driver to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.cx.next_output()
    }

    /// The next thing to tell custody and signing.
    pub fn poll_report(&mut self) -> Option<Report> {
        self.cx.next_report()
    }

    /// The next news for the chain: [`Event::Dispersed`] or [`Event::Banned`].
    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.next_event()
    }

    fn on_input(&mut self, input: Input) {
        let cx = &mut self.cx;
        match input {
            Input::Packet(peer, packet) => self.on_packet(peer, packet),
            Input::Run(peer, run) => self.on_run(peer, run),
            Input::Malformed(peer) => cx.raise(Signal::Offence(peer, Offence::Malformed)),
            Input::Connected { peer, packet_bytes, version } => {
                debug!(?peer, key = ?self.peers.members.key_of(peer), version, "a peer has connected");
                self.egress.set_provoker(Some(peer));
                self.on_connected(peer, packet_bytes);
                self.route();
                self.egress.set_provoker(None);
            }
            Input::Newcomer(..) => {}
            Input::ServesStrangers(serves) => self.follower.set_serves_strangers(serves),
            Input::Disconnected(peer) => self.peers.links.on_disconnected(cx, peer),
            Input::Overhead { peer, wire_bytes } => {
                self.egress.charge_transport(cx, peer, wire_bytes)
            }
            Input::BufferFilling { room_packets } => {
                self.peers.links.share_buffer(cx, room_packets)
            }
            Input::CpuLoad(load) => self.on_cpu_load(load),
            Input::Publishing { slot, block_bytes } => self.on_publishing(slot, block_bytes),
            Input::Publish(slot, block) => self.on_publish(slot, block),
            Input::Awaited(block) => self.dispersal.on_awaited(cx.now, block),
            Input::WantCertificate(header, threshold) => {
                self.on_want_certificate(*header, threshold)
            }
            Input::Bls(done) => self.on_bls(*done),
            Input::Hint { slot, root, recipe, unused_bytes } => {
                self.hint = Some(blobs::Hint { slot, root, recipe, unused_bytes })
            }
            Input::Waiting { slot, item_bytes } => self.on_waiting(slot, item_bytes),
            Input::Ahead { slot, blob, item_bytes } => self.on_ahead(slot, blob, item_bytes),
            Input::Written { slot, bytes, cut } => self.on_written(slot, bytes, cut),
            Input::Slice(slot, slice, blob) => self.on_cut(slot, slice, blob),
            Input::Kept(blob) => self.transfers.on_kept(cx, blob),
            Input::Drafted(block, need) => self.on_drafted(block, need),
            Input::Assembled(id, block) => self.on_assembled(id, block),
            Input::Rebuilt(id, verdict) => self.on_rebuilt(id, &verdict),
            Input::Falsify { up, down } => self.peers.capacity.falsify(up, down),
        }
    }

    fn on_connected(&mut self, peer: PeerId, packet_bytes: usize) {
        self.peers.links.end_session(&mut self.cx, peer);
        self.route();
        let (hello, cx) = (self.hello(), &mut self.cx);
        if self.peers.scores.is_banned(cx.now, peer) || !self.peers.members.admits(peer) {
            cx.count_drop(Dropped::BannedPeer);
            return self.peers.links.close(cx, peer);
        }
        self.peers.links.on_connected(cx.now, peer, packet_bytes);
        self.peers.links.send(cx, peer, hello);
        let is_active = |epoch| self.peers.members.is_active(epoch);
        self.overlays.report_to(cx, peer, is_active, &self.peers.for_overlay());
        self.transfers.on_link_up(cx, peer, env!(self));
        self.peers.capacity.on_link_up(cx, peer);
        cx.report(Report::LinkUp(peer));
        self.ahead.awaited_from(peer).into_iter().for_each(|blob| self.ask_to_confirm(peer, blob));
        self.displace_link();
    }

    /// Panics if any part has broken one of its own rules. Tests, the simulator and the fuzzers call
    /// it between inputs. No input from a peer may ever make it fail.
    pub fn check_invariants(&self) {
        let is_linked = |peer| self.peers.links.get(peer).is_some();
        self.peers.members.check_invariants();
        self.peers.links.check_invariants();
        self.peers.scores.check_invariants();
        let is_source = |peer: PeerId| peer.index() < self.follower.upstreams.len();
        self.peers.capacity.check_invariants(|peer| is_linked(peer) || is_source(peer));
        self.overlays.check_invariants(self.peers.members.epochs(), &self.peers.for_overlay());
        self.catalog.check_invariants();
        self.announcements.check_invariants(is_linked);
        self.transfers.check_invariants(env!(self));
        self.ahead.check_invariants();
        self.dispersal.check_invariants();
        self.holders.check_invariants(&self.peers);
        self.watchers.check_invariants(is_linked);
        self.serving.check_invariants(&self.cx);
        let is_served = |peer| self.serving.ids().any(|id| id.connection() == peer);
        self.egress.check_invariants(|peer| is_linked(peer) || is_served(peer));
    }
}

#[cfg(test)]
mod tests;
