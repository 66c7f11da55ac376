//! One block that is being gathered, and whom to ask when its sources will not bring enough of it.
//!
//! Each source has made a [promise](Promise), by pushing or by being asked. A promise counts in full for a short grace. After
//! that it counts as far as the source's present pace would keep it, and after [`LATE`] not at all. What the
//! promises leave open is asked of the sources that owe nothing. So a source that is dead, slow or lying has one promise
//! out, and is passed over. No chunk is asked for twice, and one honest source is enough.

use std::time::Duration;

use tracing::debug;

use super::asks::{Ask, Promise};
use super::upstream::Upstream;
use super::{LATE, Reason, STALLED};
use crate::label::Label;
use crate::transfers::Verified;
use crate::wire::relay::Stripes;
use crate::{BlockId, PublicKey, Time};

/// A stripe is overdue this long after half of the block has come, or after it was asked for and could have come.
const GRACE: Duration = Duration::from_millis(80);
/// An old block has this long, since it is read from a disk.
const READ_GRACE: Duration = Duration::from_millis(300);
/// A block is taken to be under way after this long, however little has come. Headers outrun the trees by less.
const UNDER_WAY: Duration = Duration::from_millis(400);
/// A source that has brought nothing of a block is asked only after this long without gain. It may be an entry point, which
/// a whole crowd would ask.
const RESERVE_AFTER: Duration = Duration::from_millis(600);
/// The most sources that share one request.
const MAX_HELPERS: usize = 8;
/// So many percent of a live block's deficit are asked for, since a second request costs another round trip.
const ASKED_PERCENT: u32 = 125;
/// A source that brings nothing at all is asked again after [`STALLED`], which doubles so many times.
const MAX_DOUBLINGS: u32 = 3;

/// A block that is being gathered or rebuilt.
pub(super) struct Arrival {
    pub id: BlockId,
    pub proposer: Option<PublicKey>,
    pub reason: Reason,
    pub held: Verified,
    pub began_at: Time,
    pub first_chunk_at: Option<Time>,
    under_way_at: Time,
    pub gained_at: Time,
    /// No chunk is asked for before this time, since the block is expected in another form.
    pub waits_until: Time,
    /// For how much of the time since then no piece of any block has come.
    pub idle: Duration,
}

/// Those that can be asked for more, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Helper {
    /// It has kept its promise.
    Proven,
    /// It has announced the block, and has brought nothing new.
    Reserve,
    /// Its cap leaves little of its own block for followers.
    Proposer,
    /// It has brought nothing at all for long. The request or its pieces may have been dropped.
    Stalled,
}

impl Arrival {
    pub fn new(now: Time, label: &Label, reason: Reason) -> Self {
        Self {
            id: label.id(),
            proposer: label.proposer(),
            reason,
            held: Verified::new(label.commitment()),
            began_at: now,
            first_chunk_at: None,
            under_way_at: now + UNDER_WAY,
            gained_at: now,
            waits_until: now,
            idle: Duration::ZERO,
        }
    }

    pub fn expect_whole(&mut self) {
        self.waits_until = self.under_way_at;
    }

    pub fn is_gaining(&self, now: Time) -> bool {
        self.held.count() > 0 && now - self.gained_at < STALLED
    }

    pub fn is_gathered(&self) -> bool {
        self.need() == 0
    }

    /// True if it is a live block that is late and still coming, so that later ones are queued behind it.
    pub fn is_backlog(&self, now: Time) -> bool {
        self.reason.is_live()
            && !self.is_gathered()
            && self.is_gaining(now)
            && now - self.began_at > STALLED
    }

    fn need(&self) -> u32 {
        self.held.layout().k().saturating_sub(self.held.count())
    }

    /// A new chunk has been added.
    pub fn on_gain(&mut self, now: Time) {
        (self.gained_at, self.idle) = (now, Duration::ZERO);
        self.first_chunk_at.get_or_insert(now);
        if self.held.count() >= self.need() {
            self.under_way_at = self.under_way_at.min(now);
        }
    }

    /// The stripes that a source is still bringing, and how many chunks it will have brought within `horizon_s`.
    /// If this block `is_queued`, a source that is busy is waited for.
    fn expected(
        &self,
        now: Time,
        source: &Upstream,
        horizon_s: f64,
        is_queued: bool,
    ) -> (Stripes, u32) {
        let promise = match source.asks.get(self.id.root) {
            _ if !source.is_live() => Promise::default(),
            Some(ask) => ask.promise,
            // Its header is still on the way.
            None if self.reason != Reason::Ordered && now < self.under_way_at + GRACE => {
                let share = source.share(self.proposer);
                let count = |stripes: Stripes| stripes.first_parts(self.held.layout());
                return (share.stripes(), count(share.stripes()) + count(share.whole) * 3 / 4);
            }
            None => Promise::default(),
        };
        let grace = if self.reason == Reason::Ordered { READ_GRACE } else { GRACE };
        let due_at = match promise.requests {
            0 => promise.made_at.max(self.under_way_at),
            _ => promise.made_at + source.rtt().unwrap_or_default(),
        };
        // In a stream of blocks a relay always has a pace, even if its own sources have left it short of this one.
        let passed_at = source.asks.get(self.id.root).and_then(|ask| ask.passed_at);
        let may_be_short = self.reason.is_live() && !source.is_validator && !is_queued;
        let is_passed = may_be_short && passed_at.is_some_and(|at| now - at > GRACE);
        let pace = if is_passed { 0.0 } else { source.pace(now) };
        let at_pace = promise.owed.min((pace * horizon_s) as u32);
        let count = if now < due_at + grace { promise.owed } else { at_pace };
        // What a source sends late would come twice, if others were asked for the same stripes.
        let is_busy = promise.owed > 0 && !is_passed && now - source.served_at() < STALLED;
        let has_begun = source.asks.get(self.id.root).is_some_and(|ask| ask.served > 0);
        let is_coming = count > 0 || (is_busy && (has_begun || now - self.began_at > STALLED));
        let stripes = if is_coming { promise.stripes } else { Stripes::NONE };
        match now - promise.made_at < LATE {
            _ if is_queued && is_busy => (promise.stripes, promise.owed),
            true => (stripes, count),
            false => (stripes, 0),
        }
    }

    fn as_helper(&self, now: Time, source: &Upstream, ask: &Ask) -> Option<Helper> {
        let Promise { owed, made_at, requests, .. } = ask.promise;
        let patience = STALLED * (1 << requests.saturating_sub(1).min(MAX_DOUBLINGS));
        match owed {
            _ if !source.answers() => None,
            1.. => (now - made_at.max(source.served_at()) > patience).then_some(Helper::Stalled),
            0 if Some(source.key) == self.proposer => Some(Helper::Proposer),
            // A liar could otherwise earn each request by one new chunk.
            0 if ask.was_useful && now - self.began_at < LATE => Some(Helper::Proven),
            0 => Some(Helper::Reserve),
        }
    }

    /// Asks for what the promises leave open. `is_queued` says that it waits behind a [backlog](Self::is_backlog).
    pub fn repair(&self, now: Time, sources: &mut [Upstream], is_queued: bool) {
        let (root, need) = (self.id.root, self.need());
        let elapsed = self.first_chunk_at.map_or(GRACE, |at| GRACE.max(now - at));
        let pace: f64 = sources.iter().map(|source| source.pace(now)).sum();
        let pace = pace.max(f64::from(self.held.count()) / elapsed.as_secs_f64()).max(1.0);
        // A source is waited for if it takes up to twice as long as all together should.
        let horizon_s = 2.0 * f64::from(need) / pace + GRACE.as_secs_f64();
        let (mut coming, mut expected, mut is_owed) = (Stripes::NONE, 0_u32, false);
        for source in &mut *sources {
            let (stripes, count) = self.expected(now, source, horizon_s, is_queued);
            let owes = source.asks.get(root).map(|ask| ask.promise.owed > 0);
            let is_overdue = owes.unwrap_or_else(|| source.share(self.proposer).seats() > 0);
            // Otherwise its death would show only when it has missed its next probes.
            if let Some(link) = source.link_mut().filter(|_| is_overdue && stripes.is_empty())
                && now - link.heard_at() > GRACE
            {
                link.probe(now);
            }
            coming |= stripes;
            expected = expected.saturating_add(count);
            is_owed |= count > 0 || (is_overdue && self.reason.is_live());
        }
        if expected >= need {
            return;
        }
        let needs_reserve =
            !is_owed || now - self.gained_at > RESERVE_AFTER || now - self.began_at >= LATE;
        let mut helpers = Vec::from_iter(sources.iter().filter_map(|source| {
            let ask = source.asks.get(root)?;
            let helper = self.as_helper(now, source, ask)?;
            let (Promise { stripes, made_at, requests, .. }, peer) = (ask.promise, source.peer);
            let rtt = source.rtt().filter(|_| helper == Helper::Proven);
            (helper == Helper::Proven || needs_reserve)
                .then_some((helper, rtt, requests, made_at, peer, stripes.0))
        }));
        helpers.sort_unstable();
        let Some(&(best, ..)) = helpers.first() else { return };
        helpers.retain(|it| it.0 == best);
        let own = helpers.iter().fold(Stripes::NONE, |all, it| all | Stripes(it.5));
        // Those with no stripe of their own would all begin at the highest chunk.
        let most =
            if best == Helper::Proven { MAX_HELPERS } else { (Stripes::ALL - coming).len() as _ };
        helpers.truncate(most.max(1));
        debug!(block = ?self.id, need, expected, helpers = helpers.len(), "a block will come short");
        let is_behind = is_queued || self.is_backlog(now);
        // In a backlog the link is the limit, and two sources that race for the same chunks would both send their fill.
        for source in sources.iter_mut().filter(|it| is_behind && now - it.served_at() < STALLED) {
            let owed = source.asks.get(root).map_or(0, |ask| ask.promise.owed);
            let counted = self.expected(now, source, horizon_s, is_queued).1;
            let kept = ((source.pace(now) * horizon_s) as u32).min(need / 2).max(counted).max(1);
            if owed > kept {
                source.trim(root, &self.held, kept);
                expected += kept - counted;
            }
        }
        let percent = if self.reason.is_live() && !is_behind { ASKED_PERCENT } else { 100 };
        let each =
            (need.saturating_sub(expected).max(1) * percent).div_ceil(100 * helpers.len() as u32);
        let orphans =
            Stripes::ALL - coming - if best == Helper::Proven { own } else { Stripes::NONE };
        for (position, &(.., peer, stripes)) in helpers.iter().enumerate() {
            let own = if best == Helper::Proven { Stripes(stripes) } else { Stripes::NONE };
            let stripes = own | orphans.deal(position, helpers.len());
            sources[peer.index()].request(now, root, &self.held, (stripes, each));
        }
    }
}
