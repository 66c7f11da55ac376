//! The passes that this node makes through its peers' lists of one topic.
//!
//! A *pass* is a series of comparisons that covers one peer's whole list. A question that gets no answer is
//! asked again, for as long as the link lasts.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use swell_types::wire::repair::{Coverage, MAX_PAGES, Ranges, Repair, Route, Sequel, Topic};
use swell_types::{BlockId, PeerId, Slot, Time};

use crate::cx::Cx;
use crate::ledger::Digests;

const ASK_AGAIN: Duration = Duration::from_secs(2);
/// A pass through relays is given up if it has had no answer for this long.
const RELAY_PATIENCE: Duration = Duration::from_secs(10);
/// While lists bring news, only so many peers are read at once, since all would send the same items.
const READERS_WHILE_LEARNING: usize = 4;
const READERS: usize = 32;
/// So many more are read if they are ahead of the rest. One alone might be far away.
const LEADERS: usize = 2;
/// After so many signature checks, no list is continued until the next tick. Liars' lists may be endless.
const CHECKS_PER_TICK: u32 = 256;
/// A peer that is slower than this no longer counts among those, and news is recent for this long.
const PROMPT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The next question goes out at this time or later.
    Due(Time),
    Asked {
        id: u32,
        page: u8,
        at: Time,
    },
}

#[derive(Clone, Debug)]
struct Pass {
    began_at: Time,
    after: Option<BlockId>,
    items: u32,
    /// Blocks of later slots were published after the pass began.
    last_slot: Option<Slot>,
    step: Step,
    path: Path,
}

impl Pass {
    /// True if the peer has no link, and may be down.
    fn is_unanswered(&self) -> bool {
        self.path != Path::Direct && self.items == 0
    }

    fn new(now: Time, after: Option<BlockId>, path: Path) -> Self {
        Self { began_at: now, after, items: 0, last_slot: None, step: Step::Due(now), path }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Path {
    Direct,
    /// The next question goes through a relay: the one that has brought the last page, or else any.
    Relay(Option<PeerId>),
    /// This relay has been given a question with these ranges.
    Relayed(PeerId, Box<Ranges>),
}

impl Path {
    /// Sends a question through a relay, and says whether it did.
    fn relay(&mut self, cx: &mut Cx, peer: PeerId, id: u32, ranges: Ranges) -> bool {
        let relays = cx.relays_to(peer);
        let last = relays.iter().find(|link| *self == Self::Relay(Some(link.peer)));
        let relay = last.or_else(|| relays.choose(cx.rng)).map(|link| link.peer);
        let Some((relay, lister)) = relay.zip(cx.members.key_of(peer)) else { return false };
        let route = Box::new(Route { asker: cx.members.key(), lister, id });
        let is_sent = cx.request(relay, Repair::CompareVia { route, ranges: ranges.clone() });
        if is_sent {
            *self = Self::Relayed(relay, Box::new(ranges));
        }
        is_sent
    }
}

#[derive(Clone, Debug, Default)]
pub struct Passes {
    running: BTreeMap<PeerId, Pass>,
    /// When each peer's last complete pass began.
    completed: BTreeMap<PeerId, Time>,
    /// What each of those lists covers, unless that is everything.
    limits: BTreeMap<PeerId, Coverage>,
    learnt_at: Option<Time>,
    /// The signatures that lists have cost since the last tick.
    checks: u32,
}

impl Passes {
    /// Forgets all passes, since the ledger has changed in a way that they did not see.
    pub fn reset(&mut self) {
        *self = Self { learnt_at: self.learnt_at, ..Self::default() };
    }

    pub fn completed(&self) -> &BTreeMap<PeerId, Time> {
        &self.completed
    }

    /// What the peer's last list covers, if it was begun at `since` or later.
    pub fn coverage(&self, peer: PeerId, since: Time) -> Option<&Coverage> {
        let is_fresh = self.completed.get(&peer).is_some_and(|&at| at >= since);
        is_fresh.then(|| self.limits.get(&peer).unwrap_or(&Coverage::FULL))
    }

    /// The lists that were begun at this time or later.
    pub fn since(&self, since: Time) -> impl Iterator<Item = (PeerId, &Coverage)> {
        self.completed.keys().filter_map(move |&peer| Some((peer, self.coverage(peer, since)?)))
    }

    /// True if the peer had caught up when it last gave its list.
    pub fn is_caught_up(&self, peer: PeerId) -> bool {
        self.coverage(peer, Time::ZERO).is_some_and(|list| list.is_caught_up)
    }

    /// True if the peer has a pass that is not still waiting for a relay's first answer.
    pub fn is_being_read(&self, peer: PeerId) -> bool {
        self.progress(peer).is_some()
    }

    pub fn is_running(&self, peer: PeerId) -> bool {
        self.running.contains_key(&peer)
    }

    /// When the peer's running pass began, and how many items it has brought.
    pub fn progress(&self, peer: PeerId) -> Option<(Time, u32)> {
        let pass = self.running.get(&peer).filter(|it| !it.is_unanswered());
        pass.map(|pass| (pass.began_at, pass.items))
    }

    /// Begins a pass, unless the peer is being read.
    pub fn begin(&mut self, now: Time, peer: PeerId, after: Option<BlockId>) {
        if !self.is_being_read(peer) {
            self.running.insert(peer, Pass::new(now, after, Path::Direct));
        }
    }

    /// Begins a pass through the blocks of a validator that has no link to this node.
    pub fn begin_relayed(&mut self, now: Time, peer: PeerId) {
        self.running.entry(peer).or_insert(Pass::new(now, None, Path::Relay(None)));
    }

    /// The ranges of the question that a relay has brought a page for. Each question is worth one signature check.
    pub fn take_relayed(&mut self, peer: PeerId, relay: PeerId, answered: u32) -> Option<Ranges> {
        let pass = self.running.get_mut(&peer)?;
        let (Path::Relayed(asked, ranges), Step::Asked { id, .. }) = (&pass.path, pass.step) else {
            return None;
        };
        let ranges = ((*asked, id) == (relay, answered)).then(|| (**ranges).clone())?;
        pass.path = Path::Relay(None);
        Some(ranges)
    }

    /// A relay has brought a true page. If it was prompt, it gets the next question too.
    pub fn keep_relay(&mut self, now: Time, peer: PeerId, relay: PeerId) {
        if let Some(pass) = self.running.get_mut(&peer)
            && matches!(pass.step, Step::Asked { at, .. } if now - at < PROMPT)
        {
            pass.path = Path::Relay(Some(relay));
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.running.remove(&peer);
    }

    /// A list has brought an item that this node has taken.
    pub fn on_learnt(&mut self, now: Time) {
        self.learnt_at = Some(now);
    }

    /// When a list last brought such an item.
    pub fn learnt_at(&self) -> Option<Time> {
        self.learnt_at
    }

    pub fn on_signature_checked(&mut self) {
        self.checks += 1;
    }

    pub fn on_tick(&mut self) {
        self.checks = 0;
    }

    fn is_due(now: Time, pass: &Pass, patience: Duration) -> bool {
        match pass.step {
            Step::Due(at) => now >= at,
            Step::Asked { at, .. } => now - at >= ASK_AGAIN + 2 * patience,
        }
    }

    /// The peers whose passes have got furthest. Those need no turn. If all went in step, an item would
    /// come only when every peer had listed all that is before it.
    fn leaders(&self) -> Vec<PeerId> {
        let mut passes = Vec::from_iter(self.running.iter().map(|(&peer, it)| (it.after, peer)));
        passes.sort_unstable();
        passes.into_iter().rev().take(LEADERS).map(|(_, peer)| peer).collect()
    }

    /// Sends the questions that are due. `own` is this node's list.
    pub fn ask(&mut self, cx: &mut Cx, topic: Topic, own: &Digests) {
        let now = cx.now;
        self.running.retain(|_, it| !it.is_unanswered() || now - it.began_at < RELAY_PATIENCE);
        let is_learning = self.learnt_at.is_some_and(|at| now - at < PROMPT);
        let is_reading = |pass: &&Pass| {
            pass.items > 0 && matches!(pass.step, Step::Asked { at, .. } if now - at < PROMPT)
        };
        let readers = match () {
            _ if self.checks >= CHECKS_PER_TICK => 0,
            _ if is_learning => READERS_WHILE_LEARNING,
            _ => READERS,
        };
        let mut free = readers.saturating_sub(self.running.values().filter(is_reading).count());
        let leaders = if readers > 0 { self.leaders() } else { Vec::new() };
        let patience = cx.links.search_budget.map_or(Duration::ZERO, |it| it.patience);
        let mut due =
            Vec::from_iter(self.running.iter_mut().filter(|it| Self::is_due(now, it.1, patience)));
        due.sort_by_key(|(_, pass)| match pass.step {
            Step::Due(at) | Step::Asked { at, .. } => at,
        });
        for (&peer, pass) in due {
            let is_first = pass.items == 0;
            if !is_first && free == 0 && !leaders.contains(&peer) {
                continue;
            }
            let (id, pages) = (cx.rng.random(), if is_first { 1 } else { MAX_PAGES });
            if topic == Topic::Blocks && cx.view.is_caught_up(cx.members) {
                // New blocks may come faster than a list is read, so the pass skips them and asks for the list's end.
                let live = cx.members.calendar().live(cx.frontier().max(cx.view.reached));
                let last_slot = *pass.last_slot.get_or_insert(*live.end());
                if pass.after.is_some_and(|after| after.slot > last_slot) {
                    pass.after = Some(*BlockId::in_slots(0..=Slot::MAX).end());
                }
            }
            let ranges = own.ranges(id, pass.after);
            let is_sent = match pass.path {
                Path::Direct => cx.request(peer, Repair::Compare { id, topic, ranges, pages }),
                _ => pass.path.relay(cx, peer, id, ranges),
            };
            if is_sent {
                pass.step = Step::Asked { id, page: 0, at: now };
                free = free.saturating_sub(usize::from(!is_first));
            }
        }
    }

    /// True if this is the page that the peer owes next.
    pub fn expects(&self, peer: PeerId, (answered, number): (u32, u8), items: &[BlockId]) -> bool {
        self.running.get(&peer).is_some_and(|pass| {
            matches!(pass.step, Step::Asked { id, page, .. } if (id, page) == (answered, number))
                && number < MAX_PAGES
                && items.iter().all(|&item| Some(item) > pass.after)
        })
    }

    /// Takes only these first items of a page. The rest is asked for again later.
    pub fn pause(&mut self, now: Time, peer: PeerId, items: &[BlockId]) {
        if let Some(pass) = self.running.get_mut(&peer) {
            (pass.after, pass.step) =
                (items.last().copied().or(pass.after), Step::Due(now + PROMPT));
        }
    }

    /// Takes a page that is [expected](Self::expects).
    pub fn on_page(&mut self, now: Time, peer: PeerId, items: &[BlockId], sequel: Sequel) {
        let Some(pass) = self.running.get_mut(&peer) else { return };
        pass.after = items.iter().copied().max().or(pass.after);
        pass.items = pass.items.saturating_add(items.len() as u32);
        if let Some(coverage) = sequel.coverage() {
            self.completed.insert(peer, pass.began_at);
            self.running.remove(&peer);
            self.limits.remove(&peer);
            self.limits.extend((coverage != Coverage::FULL).then_some((peer, coverage)));
            return;
        }
        match (sequel, &mut pass.step) {
            (Sequel::Page, Step::Asked { page, .. }) => *page += 1,
            (Sequel::Soon, _) => pass.step = Step::Due(now + PROMPT / 10),
            (Sequel::More, _) if !items.is_empty() => pass.step = Step::Due(now),
            _ => (pass.after, pass.step) = (None, Step::Due(now + ASK_AGAIN)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swell_types::Membership;
    use swell_types::fixture::*;
    use swell_types::quorum::Quorum;

    use super::*;
    use crate::cx::Env;

    #[test]
    fn the_end_of_a_list_is_reached_long_before_every_peer_has_sent_its_beginning() {
        let (config, epoch) = (&config(ME), epoch(validators(0..48)));
        let (links, reach, view, mut spent, mut outputs) = Default::default();
        let (links, reach, quorum) = (&links, &reach, &Quorum::new(&[0; 32], &epoch, Some(ME)));
        let members = &Membership::new(START, config, epoch, SLOT);
        let env =
            Env { is_draining: false, now: START, config, members, links, reach, quorum, view };
        let rng = &mut SeedableRng::seed_from_u64(1);
        let cx = &mut Cx { env, rng, spent: &mut spent, outputs: &mut outputs };
        let mut passes = Passes::default();
        (1..48).for_each(|peer| passes.begin(START, PeerId(peer), None));
        // Each list has 40 pages, and each answer has one.
        let round_trips = (0..1000).position(|_| {
            cx.spent.clear();
            passes.on_learnt(START);
            passes.ask(cx, Topic::Blocks, &Digests::new(Vec::new()));
            for (peer, pass) in passes.running.clone() {
                let slot = pass.after.map_or(1, |it| it.slot + 1);
                let sequel = if slot == 40 { Sequel::End } else { Sequel::More };
                if matches!(pass.step, Step::Asked { .. }) {
                    passes.on_page(cx.now, peer, &[header(slot).id()], sequel);
                }
            }
            cx.env.now += NANO;
            !passes.completed.is_empty()
        });
        assert!(round_trips.unwrap() < 50, "{round_trips:?}");
    }
}
