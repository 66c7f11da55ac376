//! What peers say that they hold and owe, so that a node need not guess what it lacks.
//!
//! A node that refills has its links [list](lists) their custody, [page](pages) by page. Most headers in those lists
//! it can judge, and they become gaps like any other. The rest are of slots that a fast chain has outrun, of rounds
//! that were not named again, or over a limit that has been lowered. Such a header is *vouched for* if so many list it
//! that one is honest, and is then as good as one from this node's own disk. What is left are [strays].
//!
//! A node that has kept its disk cannot tell an absence from a snapshot that was put back. Either way it has all that it saved
//! before the disk's last slot. So it takes strays only from then on, and does not wait for a block that is *safe*:
//! over two thirds of the validators and of the stake have all of it. If others are put back in turn, a block stops
//! being safe long before it is lost.

mod hidden;
mod intake;
mod listers;
mod lists;
mod pages;
mod strays;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use swell_codec::Root;

use self::hidden::{Canvass, HiddenLists};
pub(crate) use self::hidden::{LIST_VIA, LISTED_VIA, Via, answer_via};
pub(crate) use self::listers::has_an_honest;
use self::listers::{Listers, are_over};
use self::lists::{Lists, Open};
use self::pages::{END, FIRST, MAX_HEADERS, MAX_PRINTS};
pub(crate) use self::pages::{Holding, LIST, LIST_END, LISTED, Question, Stock};
use self::strays::Strays;
use crate::catalog::Record;
use crate::cx::Cx;
use crate::membership::Membership;
use crate::signal::Signal;
use crate::transfers::Env;
use crate::wire::Message;
use crate::{BlockId, Config, Epoch, Header, IndexSet, PeerId, Slot, Time};

/// Where not all validators are linked, so many contacts are asked, and stand for the rest.
const PANEL: usize = 32;
/// Links that are not up have so long to come, and one that was dialled for its list is kept so long.
const LINKS_TIME: Duration = Duration::from_secs(4);
/// At a node that has kept its disk, they have only so long if it may lack nothing but strays.
const SHORT_LINKS_TIME: Duration = Duration::from_millis(500);
/// The last lists have so much longer than the others: at a node that has lost its disk, and at one that has not.
const GRACE: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(3)];
/// The first waits so long for a lister that has gone, which is time for a restart.
pub(super) const ABSENCE: Duration = Duration::from_secs(60);
/// A node that may have lost its disk asks the links that come later too, for so long at least.
const LATE_LINKS_TIME: Duration = Duration::from_secs(600);
/// Meanwhile it dials one leaver in this long, which leaves the dials to clients' searches.
const RECALL_GAP: Duration = Duration::from_secs(5);
/// The sets that a fast chain has outrun are in use again within this long, and their members can then be dialled.
const SETS_TIME: Duration = Duration::from_millis(1500);
/// A joiner whose key seems new waits only so long for the strays from before its set.
const JOINER_TIME: Duration = Duration::from_secs(2);

/// A header that could not be judged.
struct Unjudged {
    header: Header,
    listers: IndexSet,
    /// The longest that any of them owes it, as a part of a lease.
    left: f64,
}

/// A block that this node is to fetch on its peers' word, and for which part of a lease they owe it yet.
pub(crate) enum Inherited {
    Vouched(Header, f64),
    Stray(PeerId, Header, f64),
}

pub(crate) struct Inventory {
    /// Whether this node has all that it ever had, as far as it can tell.
    has_kept_disk: bool,
    /// Whether that rests only on a key that seems new.
    is_key_new: bool,
    /// From which slot on it may have lost blocks that few others have, until all have listed theirs.
    doubts_from: Option<Slot>,
    slots_follow_clock: bool,
    mesh_size: usize,
    max_block_bytes: u64,
    /// Absent once they have been worked off.
    lists: Option<Lists>,
    hidden: HiddenLists,
    /// Present once a large set's other validators are being asked.
    canvass: Option<Canvass>,
    /// Whether the node has stopped waiting for them, and since the first time, until when it takes those of later links.
    is_late: bool,
    late_until: Option<Time>,
    unjudged: BTreeMap<BlockId, Vec<Unjudged>>,
    /// Those that too few had listed. Links that come late may yet vouch for them.
    unvouched: BTreeMap<BlockId, Vec<Unjudged>>,
    /// Whether the lists have once ended, and all of those been decided on.
    has_headers: bool,
    /// How many of those each peer has brought.
    brought: BTreeMap<PeerId, usize>,
    strays: Strays,
    /// The gaps among the other headers that have just been listed, and for which part of a lease each is owed.
    judged: Vec<(BlockId, f64)>,
    /// The signed blocks that have been listed to an emptied node, until it has looked at their sets.
    signed: BTreeSet<BlockId>,
    roots: BTreeMap<Root, Listers>,
    listed_at: Time,
    recall_at: Time,
}

/// Questions that other parts ask.
impl Inventory {
    /// Whether it is getting back what it may have lost, and some peer gives lists.
    pub fn is_recovering(&self) -> bool {
        !self.has_kept_disk
            && !self.is_late()
            && self.lists.as_ref().is_some_and(|lists| lists.has_lister)
    }

    /// Whether the disk has had all that it should, as far as this node can tell.
    pub fn has_kept_disk(&self) -> bool {
        self.has_kept_disk
    }

    /// Whether the lists may yet bring headers that this node has lost, and that no survey covers.
    pub fn awaits_headers(&self) -> bool {
        !self.has_headers && self.is_recovering()
    }

    pub fn awaits_strays(&self, now: Time) -> bool {
        self.strays.are_awaited(now)
    }

    /// Whether this node may have lost its disk, and still has time for listers that are slow.
    pub fn is_patient(&self, now: Time) -> bool {
        let is_early = self.lists.as_ref().is_some_and(|it| it.age(now) < strays::TIME);
        !self.has_kept_disk && (is_early || self.strays.is_time_running(now))
    }

    /// Whether a stray is left to the background: this node's key seems new, and no set had it when the block was listed.
    pub fn is_from_before_joining(&self, now: Time, root: Root, members: &Membership) -> bool {
        let listed_in = self.roots.get(&root).and_then(|it| it.last_slot);
        let (Some(slot), true) = (listed_in, self.is_key_new) else { return false };
        let last = *members.calendar().live(slot).end();
        let mut begun = members.epochs().iter().take_while(|it| it.first_slot() <= last).peekable();
        self.age(now) >= JOINER_TIME
            && begun.peek().is_some()
            && begun.all(|it| it.find(&members.key()).is_none())
    }

    fn doubts(&self, slot: Slot) -> bool {
        self.doubts_from.is_some_and(|first| slot >= first)
    }

    /// Whether it has had its lists, and still takes those of links that come late. They are not waited for.
    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// How many listed blocks have yet to become gaps, at least.
    pub fn count_waiting(&self, now: Time, is_gap: impl Fn(Root) -> bool) -> usize {
        self.strays.count_waiting(now, is_gap)
            + if self.has_kept_disk { 0 } else { self.unjudged.len() }
    }

    /// The peers that have listed a root which this node lacked.
    pub fn listers(&self, root: Root) -> impl Iterator<Item = PeerId> {
        self.roots.get(&root).into_iter().flat_map(|it| it.all.iter().map(PeerId))
    }

    /// How long ago a block was last listed.
    pub fn age(&self, now: Time) -> Duration {
        now - self.listed_at
    }

    /// Whether a stray's listers owe it no longer. Its own lease began only with its turn. With told slots they
    /// owe it for heights too, so its time shows that only if they [are silent](Self::are_silent).
    pub fn has_run_out(&self, now: Time, record: &Record, env: &Env) -> bool {
        let is_by_time = record.is_stand_in
            && (self.slots_follow_clock || self.are_silent(record.header.id().root, env));
        let lease = record.inherited.filter(|_| is_by_time);
        lease.is_some_and(|it| self.age(now) >= it.ends_at - record.seen_at)
    }

    /// Whether some of a root's listers are linked, and none of those answers about it, as if it had deleted it.
    fn are_silent(&self, root: Root, env: &Env) -> bool {
        let mut linked = self.listers(root).filter(|&it| env.peers.links.is_live(it)).peekable();
        let is_silent = |it| env.holders.get(root).is_some_and(|lookup| lookup.is_unanswered(it));
        linked.peek().is_some() && linked.all(is_silent)
    }

    /// Whether a stray has gone in its time. If one did so during its fetch, that is no reason to try those behind it.
    fn is_deleted(&self, now: Time, root: Root, env: &Env) -> bool {
        let newest = env.catalog.with_root(root).next();
        self.are_silent(root, env) && newest.is_some_and(|it| self.has_run_out(now, it, env))
    }

    /// Whether this node need not wait for a block that it has only missed.
    pub fn can_spare(&self, root: Root, members: &Membership) -> bool {
        self.roots.get(&root).is_some_and(|it| self.is_safe_with(&it.whole, members))
    }

    fn is_safe_with(&self, holders: &IndexSet, members: &Membership) -> bool {
        let epoch = members.current_epoch();
        self.has_kept_disk
            && match self.is_mesh(epoch) {
                true => are_over(2, holders, epoch) == [true; 2],
                false => 3 * holders.len() as usize > 2 * PANEL,
            }
    }

    fn is_mesh(&self, epoch: &Epoch) -> bool {
        epoch.roster().validators().len() <= self.mesh_size
    }

    fn is_vouched_for(&self, listers: &IndexSet, slot: Slot, members: &Membership) -> bool {
        has_an_honest(listers, slot, members)
            || (!self.is_mesh(members.current_epoch()) && 2 * listers.len() as usize > PANEL)
    }
}

/// Asking for the lists.
impl Inventory {
    pub fn new(config: &Config) -> Self {
        // A peer that was given a block at the same moment may have been a leeway behind.
        let last_slot = if config.has_kept_disk { config.refilled_in } else { 0 };
        let is_key_new = config.is_key_new && !config.has_run;
        Self {
            has_kept_disk: config.has_kept_disk || is_key_new,
            is_key_new,
            doubts_from: Some(*config.calendar().live(last_slot).start()),
            slots_follow_clock: config.slots_follow_clock,
            mesh_size: config.tuning.overlay.entries as usize,
            max_block_bytes: config.max_block_bytes,
            lists: Some(Lists::default()),
            hidden: HiddenLists::default(),
            canvass: None,
            is_late: false,
            late_until: None,
            unjudged: BTreeMap::new(),
            unvouched: BTreeMap::new(),
            has_headers: false,
            brought: BTreeMap::new(),
            strays: Strays::new(config.max_block_bytes),
            judged: Vec::new(),
            signed: BTreeSet::new(),
            roots: BTreeMap::new(),
            listed_at: Time::ZERO,
            recall_at: Time::ZERO,
        }
    }

    /// What has been listed is out of date.
    pub fn begin_again(&mut self) {
        self.end(|_| false);
        (self.lists, self.has_headers) = (Some(Lists::default()), false);
    }

    /// The lists have ended, and the node waits for nothing more. While peers `may_owe` what it had, it goes on with
    /// those that it has not heard, and with the strays that have not come.
    pub fn finish(
        &mut self,
        now: Time,
        may_owe: bool,
        is_lacked: impl Fn(Root) -> bool,
        env: &Env,
    ) {
        let Some(mut lists) = self.lists.take() else { return };
        lists.close_the_late(env.peers);
        let members = &env.peers.members;
        let has_heard_all = self
            .fellows(members)
            .all(|(_, peer)| lists.is_over(peer) || self.hidden.is_over(peer))
            && (self.is_mesh(members.current_epoch()) || lists.len() >= PANEL || !lists.has_lister);
        let is_time = now >= *self.late_until.get_or_insert(now + LATE_LINKS_TIME);
        let has_all = self.doubts_from.is_none() || (has_heard_all && self.strays.have_all_come());
        let has_waited = is_time && (self.strays.have_all_come() || !self.strays.are_awaited(now));
        self.has_kept_disk |= (has_all || has_waited) && lists.has_lister;
        if has_all || (has_waited && !may_owe) {
            self.doubts_from.take_if(|_| self.has_kept_disk);
            self.end(is_lacked);
        } else {
            (self.lists, self.is_late) = (Some(lists), true);
        }
    }

    fn end(&mut self, is_lacked: impl Fn(Root) -> bool) {
        (self.lists, self.is_late, self.unjudged, self.brought, self.hidden) = Default::default();
        (self.strays, self.signed) = (Strays::new(self.max_block_bytes), BTreeSet::new());
        self.unvouched.clear();
        self.canvass = None;
        self.roots.retain(|&root, _| is_lacked(root));
    }

    /// The others of each set that has begun with this node in it, and in which all are linked.
    fn fellows<'a>(
        &self,
        members: &'a Membership,
    ) -> impl Iterator<Item = (&'a Arc<Epoch>, PeerId)> {
        let is_ours = move |it: &&Arc<Epoch>| {
            it.first_slot() <= members.current_epoch().first_slot()
                && it.find(&members.key()).is_some()
                && self.is_mesh(it)
        };
        let all = members.epochs().iter().filter(is_ours).flat_map(|epoch| {
            epoch
                .roster()
                .validators()
                .iter()
                .filter_map(move |it| Some((epoch, epoch.find(&it.key)?)))
        });
        all.filter(move |&(_, peer)| Some(peer) != members.me())
    }

    /// What to send first, if this peer's list is wanted and it has not been greeted.
    pub fn greet(
        &mut self,
        now: Time,
        peer: PeerId,
        is_before_sync: bool,
        env: &Env,
    ) -> Option<Message> {
        let members = &env.peers.members;
        let is_in_mesh = |it: &Arc<Epoch>| self.is_mesh(it) && it.validator(peer).is_some();
        let is_in_mesh = members.epochs().iter().any(is_in_mesh);
        let lists = self.lists.as_mut().filter(|_| !members.is_out_of_step())?;
        let has_seat = lists.len() < PANEL && env.overlays.is_chosen(peer, members.current_epoch());
        (is_in_mesh || has_seat || lists.has_greeted(peer))
            .then(|| lists.greet(now, peer, is_before_sync))?
    }

    pub fn on_synced(&mut self, peer: PeerId) {
        self.lists.iter_mut().for_each(|lists| lists.on_synced(peer));
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.lists.iter_mut().for_each(|lists| lists.on_link_down(peer));
    }

    /// Sends the questions that are due, and says whether every list has ended.
    pub fn ask(&mut self, cx: &mut Cx, env: &Env) -> bool {
        for peer in env.peers.links.live() {
            self.greet(cx.now, peer, false, env).into_iter().for_each(|it| cx.send(peer, it));
        }
        let Some(mut lists) = self.lists.take() else { return true };
        for (peer, from) in lists.due(cx, env.peers) {
            let (salt, (known, until)) = (cx.rng.random(), self.known_from(from, env));
            cx.send(
                peer,
                Question::new(salt, self.doubts(from.slot), [from, until], &known).message(),
            );
            lists.on_asked(peer, Open { at: cx.now, salt, from, known, room: MAX_HEADERS });
        }
        let lacks_links = self.seek_links(cx, &lists, env);
        self.recall_a_leaver(cx, &lists, env);
        let absence = if self.has_kept_disk { Duration::ZERO } else { ABSENCE };
        let are_over =
            lists.are_over(cx.now, [GRACE[usize::from(self.has_kept_disk)], absence], env.peers);
        let is_listed = are_over && !lacks_links;
        // Where no contact has a block the chain has yet to begin, and all would dial all.
        let is_sample = lists.has_blocks && !self.is_mesh(env.peers.members.current_epoch());
        if is_listed && is_sample && !(self.has_kept_disk || self.is_late) && self.canvass.is_none()
        {
            self.canvass = Some(Canvass::new(cx, |peer| lists.is_over(peer), env.peers));
        }
        self.canvass.iter_mut().for_each(|canvass| canvass.ask(cx, env.peers));
        self.lists = Some(lists);
        self.ask_hidden(cx, env) && is_listed
    }

    /// The same for the lists of those that this node cannot link to.
    fn ask_hidden(&mut self, cx: &mut Cx, env: &Env) -> bool {
        let members = &env.peers.members;
        let Some(first) = self.doubts_from.filter(|_| members.is_out_of_reach()) else {
            return true;
        };
        let fellows = Vec::from_iter(self.fellows(members).filter(|it| members.is_hidden(it.1)));
        for (epoch, peer) in fellows {
            epoch
                .validator(peer)
                .into_iter()
                .for_each(|it| self.hidden.add(cx, (peer, it.key), first));
        }
        let each = if self.has_kept_disk { 2 * SHORT_LINKS_TIME } else { LINKS_TIME };
        self.hidden.ask(cx, [each, ABSENCE], env.peers)
    }

    /// Says whether to wait for more links. Those who have shared an earlier set with this node are dialled.
    fn seek_links(&self, cx: &mut Cx, lists: &Lists, env: &Env) -> bool {
        let (members, links, age) = (&env.peers.members, &env.peers.links, lists.age(cx.now));
        let current = members.current_epoch();
        let may_lack = match self.has_kept_disk {
            true => {
                !self.unjudged.is_empty()
                    || (self.doubts_from.is_some() && lists.has_blocks && age < SHORT_LINKS_TIME)
            }
            false => {
                lists.has_blocks
                    || (lists.has_lister && members.has_epoch_before(current.first_slot()))
            }
        };
        if !may_lack || age >= LINKS_TIME {
            return false;
        }
        let is_outrun = !self.slots_follow_clock && members.has_epoch_before(members.oldest_slot());
        let mut lacks_any = (!self.is_mesh(current) && lists.len() < PANEL)
            || (!self.has_kept_disk && is_outrun && age < SETS_TIME);
        for (epoch, peer) in self.fellows(members).filter(|&(_, it)| !links.seems_down(it)) {
            lacks_any |= !lists.has_greeted(peer);
            if current.validator(peer).is_none() && env.peers.can_dial(cx.now, epoch, peer) {
                cx.raise(Signal::Scout(peer, LINKS_TIME));
            }
        }
        lacks_any
    }

    /// Nothing else would link to a leaver that seems down, and it may have the last copies.
    fn recall_a_leaver(&mut self, cx: &mut Cx, lists: &Lists, env: &Env) {
        let (members, links) = (&env.peers.members, &env.peers.links);
        if self.has_kept_disk || cx.now < self.recall_at {
            return;
        }
        let due = self.fellows(members).filter(|&(epoch, peer)| {
            members.current_epoch().validator(peer).is_none()
                && links.seems_down(peer)
                && !lists.is_over(peer)
                && env.peers.can_dial(cx.now, epoch, peer)
        });
        if let Some((_, peer)) = due.min_by_key(|&(_, peer)| links.retry_at(peer)) {
            self.recall_at = cx.now + RECALL_GAP;
            cx.raise(Signal::Scout(peer, LINKS_TIME));
        }
    }

    /// The signed headers that a question from this block on knows, and where it ends. Stand-ins are asked
    /// for only in the slots that are in doubt, so those begin a page.
    fn known_from(&self, from: BlockId, env: &Env) -> (Vec<Header>, BlockId) {
        let recorded = env.catalog.records_from(from).filter(|it| !it.is_stand_in);
        let unjudged = self.unjudged.range(from..).flat_map(|(_, all)| all);
        let mut known = Vec::from_iter(recorded.map(|it| it.header).take(MAX_PRINTS + 1));
        known.extend(unjudged.map(|it| it.header).take(MAX_PRINTS + 1));
        known.sort_by_cached_key(Header::id);
        let doubted = self.doubts_from.filter(|&first| first > from.slot);
        let end = doubted.map_or(END, |slot| BlockId { slot, ..FIRST });
        let until = known.get(MAX_PRINTS).map_or(END, Header::id).min(end);
        known.truncate(known.partition_point(|header| header.id() < until));
        (known, until)
    }
}
