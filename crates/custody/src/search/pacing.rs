//! Whom the searches ask and dial, and how fast.
//!
//! A node's own searches share one budget of questions, and those that it relays share another.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use swell_codec::Root;
use swell_types::quorum;
use swell_types::seam::{Command, Link};
use swell_types::wire::lookup::{Find, Lookup, Reply, Scope};
use swell_types::{IndexSet, PeerId, Time};

use super::{Query, Wanted};
use crate::cx::{Cx, LINGER};
use crate::links;

/// The questions that each tick adds to the budget, usually and under the proposer's cap.
const FINDS_PER_TICK: usize = 48;
const CAPPED_FINDS_PER_TICK: usize = 8;
/// The budget that can be saved up. It lets a few gets ask all of a small set at once.
const MAX_FINDS: usize = 512;
/// The same two numbers for one link. Both budgets and the replies to the peer's stay within its rate limit.
const LINK_FINDS_PER_TICK: usize = 10;
const MAX_LINK_FINDS: usize = 40;
/// The first wave asks this many links. The next two each double that.
const FIRST_WAVE: usize = 8;
/// Each link is asked again after this long for each link of the node, within these bounds.
const REPEAT_PER_LINK: Duration = Duration::from_millis(50);
const REPEAT_RANGE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(5)];
/// Repair alone asks again this many times less often.
const REPAIR_SLOWDOWN: u32 = 4;
/// The live path has this long to find a known root's holders among the links by itself.
const LOOKUP_TIME: Duration = Duration::from_millis(500);
/// A search asks relays once it is this old, and asks others at this interval.
const RELAY_AFTER: Duration = Duration::from_millis(500);
const RELAY_GAP: Duration = Duration::from_millis(1500);
/// Nobody is dialled for this long after the first wave. The contacts' own waves then show if the root is common.
const WAVES_TIME: Duration = Duration::from_secs(1);
/// Once a client has waited this long, a twentieth of the validators are dialled at each tick.
const OVERDUE: Duration = Duration::from_millis(1500);
const DIAL_ROUNDS: usize = 20;
/// The time between two dials for a root that most contacts look for too: usually, and at a [crowded](is_crowded) node.
const COMMON_DIAL_GAP: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];
/// By then every stranger has been dialled.
const DIALS_TIME: Duration = Duration::from_secs(7);
/// So many incomplete live blocks are a backlog. One proposer's turn can cause only two.
const BACKLOG_BLOCKS: usize = 3;
/// A link is kept for this long after it was dialled, or its peer was last of use.
const LINK_TIME: Duration = Duration::from_secs(3);
/// The time after its last use, if the block seems to have been [cut short](link_time).
const SHORT_LINK_TIME: Duration = Duration::from_millis(500);
/// A question passes through this many followers at most. That also ends it in a ring of followers.
const MAX_HOPS: u8 = 32;

#[derive(Clone, Debug, Default)]
struct Budget {
    /// How much of [`MAX_FINDS`] is spent.
    spent: usize,
    /// How much of each link's [`MAX_LINK_FINDS`] is spent.
    spent_on: BTreeMap<PeerId, usize>,
}

#[derive(Clone, Debug, Default)]
pub struct Pacer {
    /// For relayed searches, and for this node's own.
    budgets: [Budget; 2],
    /// The last stranger that was dialled. They are dialled in turn, from a random start.
    last_dialled: Option<PeerId>,
    dialled_at: Time,
    /// The questions that are left of this tick, if the node is short of CPU.
    finds_left: Option<usize>,
}

impl Pacer {
    pub fn on_tick(
        &mut self,
        cx: &mut Cx,
        queries: &mut BTreeMap<Root, Query>,
        request_counts: &BTreeMap<PeerId, usize>,
        wanted: &Wanted,
        lacks: impl Fn(Root) -> bool,
    ) {
        let gain = if cx.links.is_capped { CAPPED_FINDS_PER_TICK } else { FINDS_PER_TICK };
        self.finds_left = cx.links.search_budget.map(|it| it.finds);
        for budget in &mut self.budgets {
            budget.spent = budget.spent.saturating_sub(gain);
            budget.spent_on.retain(|_, spent| {
                *spent = spent.saturating_sub(LINK_FINDS_PER_TICK);
                *spent > 0
            });
        }
        let mut kept = BTreeMap::new();
        for (&root, query) in queries.iter() {
            let mut span = None;
            for peer in query.useful_peers(cx.now) {
                let span = *span.get_or_insert_with(|| link_time(cx, wanted, root, query));
                kept.entry(peer).and_modify(|it| *it = span.max(*it)).or_insert(span);
            }
        }
        kept.into_iter().for_each(|(peer, span)| cx.command(Command::Keep(peer, span)));

        let open = queries.iter_mut().filter(|(root, it)| is_open(cx, **root, it) && lacks(**root));
        let mut open = Vec::from_iter(open.map(|(&root, query)| (root, query)));
        if open.is_empty() {
            return;
        }
        // Roots that nobody has cannot hold up a new one, nor can a peer with many requests hold up a modest one.
        let links = cx.sources().count();
        open.sort_by_key(|(_, it)| {
            let is_repeat = it.exchanges.len() + it.requests.len() >= links || it.waves > 8;
            let load =
                it.requests.keys().filter_map(|peer| request_counts.get(peer).copied()).min();
            (
                // Where questions are scarce, a new root would otherwise wait for a wave of every older one.
                self.finds_left.is_some() && it.waves > 0,
                is_repeat,
                load.filter(|_| !is_repeat),
                !is_repeat && it.client.is_none(),
                it.asked_at.max(it.began_at),
            )
        });
        let now = cx.now;
        let is_wide = |it: &Query| it.is_network_wide() && now - it.began_at >= RELAY_AFTER;
        let strangers =
            if open.iter().any(|it| is_wide(it.1)) { strangers(cx) } else { Vec::new() };
        for (root, query) in &mut open {
            self.ask_relays(cx, *root, query, &strangers);
            self.ask_links(cx, *root, query);
        }
        let wide = open.iter().filter(|it| is_wide(it.1) && !is_in_backlog(cx, it.0, it.1));
        let span = wide.clone().map(|(root, query)| link_time(cx, wanted, *root, query)).max();
        let span = span.unwrap_or_default().max(LINGER);
        let counts =
            wide.map(|(root, query)| self.dial_count(cx, query, wanted.is_common(cx, *root)));
        self.dial(cx, counts.max().unwrap_or(0), span, &strangers);
    }

    fn may_ask(&self, cx: &Cx, query: &Query, link: &Link) -> bool {
        let budget = &self.budgets[usize::from(query.is_own())];
        let most = if cx.links.is_capped { MAX_FINDS / 4 } else { MAX_FINDS };
        budget.spent < most
            && self.finds_left != Some(0)
            && links::has_room(link)
            && budget.spent_on.get(&link.peer).is_none_or(|&spent| spent < MAX_LINK_FINDS)
    }

    fn ask(&mut self, cx: &mut Cx, root: Root, query: &mut Query, peer: PeerId, scope: Scope) {
        let budget = &mut self.budgets[usize::from(query.is_own())];
        budget.spent += 1;
        self.finds_left = self.finds_left.map(|left| left.saturating_sub(1));
        *budget.spent_on.entry(peer).or_default() += 1;
        query.on_asked(cx.now, peer);
        cx.send(peer, Lookup::Find { find: Find { root, stamp: cx.now.as_nanos(), scope } });
    }

    /// Sends the next wave: to the links that are due, and were asked longest ago.
    fn ask_links(&mut self, cx: &mut Cx, root: Root, query: &mut Query) {
        let has_budget = self.budgets[usize::from(query.is_own())].spent < MAX_FINDS;
        let Some(scope) = scope_for_links(cx, query).filter(|_| has_budget) else {
            return;
        };
        let count = cx.sources().count() as u32;
        let slowdown = if query.priority().is_some() { 1 } else { REPAIR_SLOWDOWN };
        let gap = (REPEAT_PER_LINK * count).clamp(REPEAT_RANGE[0], REPEAT_RANGE[1]) * slowdown;
        let open =
            cx.sources().filter(|it| self.may_ask(cx, query, it) && covers(cx, query, it.peer));
        let mut due = Vec::from_iter(open.filter_map(|link| {
            let sent_at = query.exchanges.get(&link.peer).and_then(|exchange| exchange.sent_at);
            let is_due = sent_at.is_none_or(|at| cx.now - at >= gap);
            is_due.then_some((sent_at, link.peer))
        }));
        if due.is_empty() {
            return;
        }
        due.shuffle(cx.rng);
        due.sort_by_key(|&(sent_at, _)| sent_at);
        let wave = (FIRST_WAVE << query.waves.min(2)).min(self.finds_left.unwrap_or(usize::MAX));
        query.first_asked_at.get_or_insert(cx.now);
        (query.waves, query.asked_at) = (query.waves.saturating_add(1), cx.now);
        due.into_iter().take(wave).for_each(|(_, peer)| self.ask(cx, root, query, peer, scope));
    }

    pub fn ask_new_link(&mut self, cx: &mut Cx, peer: PeerId, queries: &mut BTreeMap<Root, Query>) {
        let Some(link) = cx.sources().find(|link| link.peer == peer) else { return };
        let open = queries.iter_mut().filter(|(root, query)| {
            query.waves > 0 && is_open(cx, **root, query) && covers(cx, query, peer)
        });
        let mut open = Vec::from_iter(open);
        open.shuffle(cx.rng);
        open.sort_by_key(|(_, query)| query.client.is_none());
        for (&root, query) in open {
            if let Some(scope) =
                scope_for_links(cx, query).filter(|_| self.may_ask(cx, query, link))
            {
                self.ask(cx, root, query, peer, scope);
            }
        }
    }

    /// Asks one link in each neighbourhood that has a stranger which this node cannot dial. Links take turns.
    fn ask_relays(&mut self, cx: &mut Cx, root: Root, query: &mut Query, strangers: &[PeerId]) {
        let age = cx.now - query.began_at;
        if !query.is_network_wide()
            || age < RELAY_AFTER
            || cx.now - query.relayed_at < RELAY_GAP
            || scope_for_links(cx, query) != Some(Scope::Local)
        {
            return;
        }
        // Under the proposer's cap a node can hardly dial at all. A spare or a leaver may not be at its address.
        let cannot_dial = |peer| {
            (cx.links.is_capped && age >= 2 * OVERDUE)
                || (age >= DIALS_TIME
                    && !cx.members.is_hidden(peer)
                    && !query.exchanges.contains_key(&peer))
        };
        let hidden = strangers.iter().filter(|&&it| cx.members.is_hidden(it));
        let undialled = strangers.iter().filter(|&&it| cannot_dial(it));
        let targets =
            hidden.map(|&it| (it, Scope::BehindNat)).chain(undialled.map(|&it| (it, Scope::Links)));
        let targets = BTreeMap::from_iter(targets.map(|it| (cx.neighbourhood(it.0), it)));
        for (target, scope) in targets.into_values() {
            let mut relays = cx.relays_to(target);
            relays.retain(|link| self.may_ask(cx, query, link));
            relays.shuffle(cx.rng);
            let last_turn = |link: &&Link| query.exchanges.get(&link.peer)?.relayed_at;
            if let Some(link) = relays.into_iter().min_by_key(last_turn) {
                query.exchanges.entry(link.peer).or_default().relayed_at = Some(cx.now);
                query.relayed_at = cx.now;
                self.ask(cx, root, query, link.peer, scope);
            }
        }
    }

    /// How many strangers a search wants dialled at this tick. Probably nobody has a root that most
    /// contacts look for too, so that gets one dial a second at most.
    fn dial_count(&self, cx: &Cx, query: &Query, is_common: bool) -> usize {
        if is_common {
            usize::from(cx.now - self.dialled_at >= COMMON_DIAL_GAP[usize::from(is_crowded(cx))])
        } else if is_in_first_waves(cx, query) {
            0
        } else if query.client.is_some_and(|client| cx.now - client.since >= OVERDUE) {
            cx.members.current_epoch().key_count().div_ceil(DIAL_ROUNDS)
        } else {
            1
        }
    }

    fn dial(&mut self, cx: &mut Cx, count: usize, span: Duration, strangers: &[PeerId]) {
        let mut open =
            Vec::from_iter(strangers.iter().copied().filter(|&it| !cx.members.is_hidden(it)));
        if count == 0 || open.is_empty() {
            return;
        }
        let start = match self.last_dialled {
            Some(last) => open.partition_point(|&peer| peer <= last),
            None => cx.rng.random_range(0..open.len()),
        };
        open.rotate_left(start);
        let most = cx.links.search_budget.map_or(count, |it| it.dials.min(count));
        for peer in open.into_iter().take(most.min(cx.links.dial_budget)) {
            (self.last_dialled, self.dialled_at) = (Some(peer), cx.now);
            cx.command(Command::Scout(peer, span));
        }
    }
}

/// True if a root needs more holders than the lanes and its fetch have.
fn is_open(cx: &Cx, root: Root, query: &Query) -> bool {
    let is_with_live_path = cx.links.arriving.contains(&root)
        || (query.commitment.is_some()
            && query.waves == 0
            && cx.now - query.began_at < LOOKUP_TIME);
    let is_overdue = cx.now - query.began_at >= 2 * OVERDUE;
    (is_overdue || !is_with_live_path) && (query.needs_holders(cx) || is_in_first_waves(cx, query))
}

/// True if a large set's live block is in a backlog, where it gains chunks or waits its turn. Strangers cannot
/// help it. In an overload every node has such blocks, and each would dial the whole set.
fn is_in_backlog(cx: &Cx, root: Root, query: &Query) -> bool {
    quorum::is_large(cx.members.current_epoch())
        && cx.links.arriving.len() >= BACKLOG_BLOCKS
        && cx.links.arriving.contains(&root)
        && query.is_moving(cx.now)
}

/// How long a search keeps a link after its last use. If most contacts in a large set have a part and look for the
/// rest, and nobody offers it, the proposer has probably died. A stranger then has the same part as everybody.
/// A fetch keeps the links on which it asks for chunks.
fn link_time(cx: &Cx, wanted: &Wanted, root: Root, query: &Query) -> Duration {
    let reply = |peer: &PeerId| Some(query.exchanges.get(peer)?.reply?.0);
    let has_part = |peer: &PeerId| matches!(reply(peer), Some(Reply::Part { .. }));
    let is_cut_short = quorum::is_large(cx.members.current_epoch())
        && query.replied(|it| matches!(it, Reply::Have | Reply::Fetching)).next().is_none()
        && cx.share_of_contacts(has_part).is_majority()
        && wanted.is_common(cx, root);
    if is_cut_short { SHORT_LINK_TIME } else { LINK_TIME }
}

/// True if this node has many links, and to over a third of its set, as a proposer has around its turn. It asks
/// all of those, so one more stranger adds little.
fn is_crowded(cx: &Cx) -> bool {
    let epoch = cx.members.current_epoch();
    let linked = cx.live_peers().filter(|&peer| epoch.validator(peer).is_some()).count();
    linked > quorum::SMALL_SET.max(epoch.key_count() / 3)
}

/// True if the search has just begun to ask its links, and none of them has offered the whole block.
fn is_in_first_waves(cx: &Cx, query: &Query) -> bool {
    query.first_asked_at.is_some_and(|at| cx.now - at < WAVES_TIME)
        && query.replied(|it| matches!(it, Reply::Have | Reply::Fetching)).next().is_none()
}

/// True if the search includes this link.
fn covers(cx: &Cx, query: &Query, peer: PeerId) -> bool {
    let is_asked_for = query.requests.values().any(|request| request.scope == Scope::Links);
    query.is_network_wide()
        || is_asked_for
        || (cx.members.is_hidden(peer) && !query.requests.contains_key(&peer))
}

/// A validator asks its links about themselves. A follower has its upstreams search for it.
fn scope_for_links(cx: &Cx, query: &Query) -> Option<Scope> {
    if !cx.is_follower() {
        return Some(Scope::Local);
    }
    let relayed = query.requests.values().filter_map(|request| match request.scope {
        Scope::Network { hops } => hops.min(MAX_HOPS).checked_sub(1),
        _ => None,
    });
    let own = query.is_own().then_some(MAX_HOPS);
    Some(Scope::Network { hops: own.or(relayed.max())? })
}

/// The admitted validators to which a validator has no live link, in order.
fn strangers(cx: &Cx) -> Vec<PeerId> {
    let epochs = cx.members.epochs().iter().filter(|_| !cx.is_follower());
    let mut all = IndexSet::from_iter(epochs.flat_map(|it| quorum::validators(it)).map(|it| it.0));
    for peer in cx.live_peers().chain(cx.members.me()) {
        all.remove(peer.0);
    }
    all.iter().map(PeerId).collect()
}
