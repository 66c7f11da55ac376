//! The one budget for all that a node sends because something is late.
//!
//! Every repair takes silence for a failed or lying peer, and asks more peers. Where cores are full, the questions
//! are what delays the answers, so a set that has been short of CPU would stay so. Each part therefore asks here first.
//!
//! The budget is *tight* while packets queue for this node's CPU, or for those of most peers. Otherwise it is *ample*, and refuses nothing.
//! Each [kind](Repair) then has a rate of its own, so that no kind can starve another.
//! At full load that is a floor, plus a part of the rate at which pieces arrive:
//!
//! - The floor keeps every defence against liars working on a host that is always busy. They only take longer.
//! - Pieces show what the host can do, whatever its cores are. Messages earn nothing, so repair cannot pay for itself.
//!
//! Below full load the rates grow, without bound as the load becomes light. The budget tightens at once, and loosens
//! over seconds. All nodes of a set recover together, and would otherwise ask for their whole backlogs together.

use std::time::Duration;

use crate::bucket::Bucket;
use crate::links::Link;
use crate::signal::Service;
use crate::{Time, capacity};

/// The share of the budget doubles in this long at most.
const LOOSENING: Duration = Duration::from_millis(1000);
/// This share is left at a load of 0.7 and a queue of 85 ms.
const VERY_TIGHT: f64 = 0.5;
/// The floors double when so many pieces arrive in a second. All kinds together thus earn one message for five pieces.
const PIECES_PER_FLOOR: f64 = 300.0;
/// The rate of pieces is averaged over about this long.
const PIECES_SPAN: Duration = Duration::from_secs(2);
/// Above the ceiling on links, dials grow with the room on the CPU only by one part in so many.
const CEILING_PART: f64 = 16.0;
/// Each kind saves up for this long.
const BURST: Duration = Duration::from_secs(1);
/// No kind waits longer for what it has overspent.
const MAX_DEBT: Duration = Duration::from_secs(3);
/// A queue excuses a peer for this long at most, since a liar can feign one by holding its acknowledgements.
const MAX_EXCUSE: Duration = Duration::from_secs(2);
/// From this long a queue on, honest peers miss the deadlines by which lanes are judged.
const NOTABLE_QUEUE: Duration = Duration::from_millis(50);
/// Full links keep about this long a queue, so only a longer one tightens the budget. Four times as much leaves only the floors.
const HARMLESS_QUEUE: Duration = Duration::from_millis(60);
/// A dial is given up after 2 s. With this long a queue on most links, it is too long on many.
const HOPELESS_QUEUE: Duration = Duration::from_millis(1500);

/// What the budget is spent on. Each unit is one message, or one dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Repair {
    /// Requests for chunks by name.
    Request,
    /// Questions to links for what they hold of a block that is needed whole.
    Lookup,
    /// Questions to links for what they hold of a block that only custody needs.
    CustodyLookup,
    /// News to those who have asked, that this node holds more of a block, but not yet enough.
    Progress,
    /// Custody's questions for a root.
    Search,
    /// Comparisons of lists with peers, after this node has stalled.
    Comparison,
    /// Questions and requests to other members of a troubled lane.
    Race,
    /// Reports of load.
    Report,
    /// Horizons that are named to senders.
    Horizon,
    /// Repeated requests for receipts and shares.
    Receipts,
    /// Dials for more contacts.
    Dial,
    /// Dials of strangers that may have a root or a receipt.
    Scout,
    /// Any dial, while answers take so long that a handshake is likely to time out.
    Handshake,
    /// Failures that are held against a peer, which is then replaced.
    Blame,
}

impl Repair {
    const ALL: [Self; 14] = {
        use Repair::*;
        [
            Request,
            Lookup,
            CustodyLookup,
            Progress,
            Search,
            Comparison,
            Race,
            Report,
            Horizon,
            Receipts,
            Dial,
            Scout,
            Handshake,
            Blame,
        ]
    };

    /// The units a second that are left at full load, when no piece arrives.
    fn floor(self) -> f64 {
        match self {
            Self::Request | Self::Lookup | Self::Search | Self::Comparison | Self::Report => 8.0,
            Self::Race | Self::Receipts => 6.0,
            Self::CustodyLookup | Self::Progress | Self::Horizon => 4.0,
            Self::Dial | Self::Scout => 1.0,
            Self::Handshake | Self::Blame => 0.5,
        }
    }
}

/// What the budget follows.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    /// The share of its usual work that the CPU leaves to repair.
    pub cpu_share: f64,
    /// All the pieces that have been of use so far.
    pub pieces: u64,
    /// How much longer than their least the round trips to most of a random sample of peers now take.
    pub queueing: Duration,
    /// How long packets wait in front of this node's downlink and in its socket.
    pub own_queue: Duration,
    /// True if any peer says that its cores are full. Without that, a queue at peers may be in their routers.
    pub has_starved_peer: bool,
    /// True if the node has as many links as it has any use for.
    pub has_enough_links: bool,
}

impl Conditions {
    /// The share of the budget that is left. A load alone delays no answer, so it counts only as far as packets queue.
    fn share(self) -> f64 {
        let left_by = |queue| {
            HARMLESS_QUEUE.div_duration_f64(queue).powi(2).clamp(capacity::LEAST_CPU_SHARE, 1.0)
        };
        let own = self.cpu_share.max(left_by(self.queueing.max(self.own_queue)));
        let at_peers = self.queueing.saturating_sub(self.own_queue);
        if self.has_starved_peer { own.min(left_by(at_peers)) } else { own }
    }
}

pub(crate) struct RepairBudget {
    /// From [`capacity::LEAST_CPU_SHARE`] to 1, which is ample.
    share: f64,
    /// One for each kind.
    buckets: [Bucket; Repair::ALL.len()],
    /// When it was last reviewed, and the count of pieces then.
    mark: (Time, u64),
    pieces_per_s: f64,
    queueing: Duration,
}

impl RepairBudget {
    pub fn new(now: Time) -> Self {
        Self {
            share: 1.0,
            buckets: Repair::ALL.map(|kind| Bucket::new(kind.floor(), BURST)),
            mark: (now, 0),
            pieces_per_s: 0.0,
            queueing: Duration::ZERO,
        }
    }

    pub fn is_tight(&self) -> bool {
        self.share < 1.0
    }

    /// True if work has piled up for lack of CPU, and is not merely close to the limit.
    pub fn is_very_tight(&self) -> bool {
        self.share <= VERY_TIGHT
    }

    /// How many units of this kind may be spent now, unless the budget is ample.
    pub fn room(&self, now: Time, kind: Repair) -> Option<usize> {
        self.is_tight().then(|| self.buckets[kind as usize].room(now, Duration::ZERO))
    }

    /// True if this kind is out of debt. Whoever then spends more than there is makes the next ones wait.
    pub fn allows(&self, now: Time, kind: Repair) -> bool {
        !self.is_tight() || self.buckets[kind as usize].free_at() <= now
    }

    pub fn spend(&mut self, now: Time, kind: Repair, units: usize) {
        if self.is_tight() {
            self.buckets[kind as usize].spend(now, units);
        }
    }

    /// Spends one unit if that is [allowed](Self::allows), and says whether it was.
    pub fn take(&mut self, now: Time, kind: Repair) -> bool {
        let is_allowed = self.allows(now, kind);
        self.spend(now, kind, is_allowed.into());
        is_allowed
    }

    /// How much longer than usual any answer takes, since it waits to be read here or at its sender.
    pub fn patience(&self) -> Duration {
        if self.is_tight() { self.queueing.min(MAX_EXCUSE) } else { Duration::ZERO }
    }

    /// The round trip by which a peer is judged to be late. While the budget is tight it includes the waits in both sockets.
    pub fn round_trip(&self, link: &Link) -> Duration {
        let least = link.rtt().unwrap_or_default();
        let recent = link.recent_rtt().filter(|_| self.is_tight()).unwrap_or(least);
        recent.clamp(least + self.patience(), least + MAX_EXCUSE)
    }

    /// True unless a dial would probably fail for a queue, and such dials are spent. It costs both ends as much as one that works.
    pub fn take_handshake(&mut self, now: Time) -> bool {
        self.patience() < HOPELESS_QUEUE || self.take(now, Repair::Handshake)
    }

    /// What a peer's `service` counts as. While most links are slow, few failures are held against a peer, and none as
    /// withholding. Each would send its lane to another member, which is no better off.
    pub fn excuse(&mut self, now: Time, service: Service) -> Service {
        match service {
            Service::Late | Service::Withheld if self.patience() > NOTABLE_QUEUE => {
                if self.take(now, Repair::Blame) { Service::Late } else { Service::Slow }
            }
            _ => service,
        }
    }

    /// Housekeeping.
    pub fn review(&mut self, now: Time, conditions: Conditions) {
        let (then, pieces) = std::mem::replace(&mut self.mark, (now, conditions.pieces));
        let elapsed = now - then;
        let gained = (conditions.pieces - pieces) as f64;
        self.pieces_per_s = (self.pieces_per_s * PIECES_SPAN.as_secs_f64() + gained)
            / (PIECES_SPAN + elapsed).as_secs_f64();
        let loosened = self.share * elapsed.div_duration_f64(LOOSENING).exp2();
        self.share = conditions.share().min(loosened);
        self.queueing = conditions.queueing;
        let most_debt = if self.is_tight() { MAX_DEBT } else { Duration::ZERO };
        self.buckets.iter_mut().for_each(|it| it.forgive_after(now + most_debt));
        if !self.is_tight() {
            return;
        }
        let odds = |share: f64| share / (1.0 - share);
        let ease = odds(self.share) / odds(capacity::LEAST_CPU_SHARE);
        let earned = 1.0 + self.pieces_per_s / PIECES_PER_FLOOR;
        for (kind, bucket) in Repair::ALL.into_iter().zip(&mut self.buckets) {
            let gain = match kind {
                // Each link costs both ends CPU for as long as it lasts, which no piece pays for.
                Repair::Dial | Repair::Scout if conditions.has_enough_links => {
                    (ease / CEILING_PART).max(1.0)
                }
                Repair::Dial | Repair::Scout | Repair::Handshake => ease,
                _ => ease * earned,
            };
            bucket.correct_rate(now, gain * kind.floor());
        }
    }
}

#[cfg(test)]
mod tests;
