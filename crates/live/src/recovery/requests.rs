//! The roots that clients wait for, and the last resort for those that no link can supply.
//!
//! Such a root may be a slot's third, of which nobody has told us, or be held only by validators
//! that have left. So every link is asked for its headers in turn, and then every stranger is
//! dialled, or if it has no address asked through [`carriers`]. All have one budget for all roots together, so the cost does not grow with their number.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use swell_codec::Root;

use super::carriers::{self, Carriers, Commission, TEAMS};
use super::errands::Reach;
use super::wanted::ROOTS_PER_PASS;
use crate::cx::Cx;
use crate::links::Link;
use crate::peers::Peers;
use crate::signal::Signal;
use crate::transfers::{Env, OVERDUE};
use crate::wire::Message;
use crate::{Dropped, IndexSet, PeerId, Slot, Time};

/// As many as a driver lets clients wait for. A further request pushes out the one that ends first.
const MAX_REQUESTS: usize = 4096;
/// A client that gave up usually asks again, so its request stands for this much longer.
const LINGER: Duration = Duration::from_secs(1);
/// A root is first asked for after this long, since its header is usually on its way. That is also
/// the time between passes. Once every link has been asked the wait grows, up to 4 s.
const FIRST_FIND: Duration = Duration::from_millis(250);
const MAX_FIND_DOUBLINGS: u32 = 4;
/// Each pass of housekeeping asks for this many roots, each of this many peers: about 16 kB a second.
/// A root that is going round the links for the first time may have up to all of that.
const FINDS_PER_PASS: usize = 4;
const FIND_PEERS: usize = 8;
/// A new link is asked for this many roots, which fit in one packet.
const NEWCOMER_FINDS: usize = 16;
/// A block that could be found has come by this time.
const LATE: Duration = Duration::from_secs(12);
/// Once a root has been asked for this often, each pass also dials one stranger.
const FINDS_BEFORE_DIALLING: u32 = 2;
/// Once a root is this old, and while few others look for it, so many passes dial them all, if that takes no
/// more than this share of the link; or the smaller one, while a block needs the link. That goes on for as long
/// as a client waits, since a stranger may get the block at any time.
const HURRY_AFTER: Duration = Duration::from_millis(1500);
const SWEEP_PASSES: f64 = 20.0;
const DIALLING_SHARE: f64 = 0.75;
const BUSY_DIALLING_SHARE: f64 = 0.1;
/// A root that most look for has one dialled this often.
const SHARED_DIAL_GAP: Duration = Duration::from_secs(1);
/// What a handshake and its first messages cost.
const HANDSHAKE_BYTES: f64 = 6500.0;
/// Such a link is kept for this long, unless it is of use.
const STRANGER_LINGER: Duration = Duration::from_secs(2);
/// Carriers are sent for a root once it has been asked for so often, or of every link, and is this old. Each pass
/// sends them for so many roots.
const FINDS_BEFORE_CARRYING: u32 = 4;
const FIRST_CARRY: Duration = Duration::from_secs(1);
const CARRIES_PER_PASS: usize = 2;
/// They are sent for it again once they may have changed, or after this long once the root is [`LATE`].
const LATE_CARRY_GAP: Duration = Duration::from_secs(4);
/// While they bring something, they are sent for so many of the oldest roots that they have found, and for one
/// other of those in so many passes.
const CARRIED_AHEAD: usize = 4;
const PASSES_PER_OTHER: usize = 8;

/// The tags of the optional messages that ask a peer to confirm that it has answered a Find, and that do so.
/// It sends nothing for a root that it lacks, and that looks just like an answer that has yet to be resent.
pub(crate) const CONFIRM: u8 = 152;
pub(crate) const CONFIRMED: u8 = 153;

/// A question is put anew no more often than this, over all roots and links: as often as passes put them.
const ANEW_GAP: Duration = Duration::from_millis(8);

/// How fast strangers are dialled for a root.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Haste {
    /// Most contacts look for it too, so the holder's neighbours will find it.
    Shared,
    Steady,
    Hurried,
}

struct Question {
    at: Time,
    has_arrived: bool,
    /// Whether its answer has been confirmed, once that has been asked for.
    is_confirmed: Option<bool>,
    /// When it was last put and has been answered, and when it has been put anew since.
    put_at: Time,
    anew_at: Option<Time>,
}

impl Question {
    fn new(at: Time) -> Self {
        Self { at, has_arrived: false, is_confirmed: None, put_at: at, anew_at: None }
    }

    /// Housekeeping. One that is held up on its way counts from the next pass at the earliest.
    fn review(&mut self, now: Time, root: Root, link: &Link) {
        self.has_arrived = self.is_delivered(root, link);
        if !self.has_arrived && link.rtt().is_some_and(|rtt| now - self.at > 2 * rtt) {
            self.at = now + FIRST_FIND;
        }
    }

    fn is_stale(&self, needed_at: Time) -> bool {
        self.put_at < needed_at && self.anew_at.is_none() && self.is_confirmed != Some(false)
    }

    fn is_delivered(&self, root: Root, link: &Link) -> bool {
        self.has_arrived || !link.has_queued(&Message::Find(root))
    }
}

struct Request {
    since: Time,
    until: Time,
    /// Whether a client has made it, and not only a follower.
    has_client: bool,
    finds: u32,
    find_at: Time,
    /// The links that have been asked in this round of them, and whether there has been a whole round.
    asked: IndexSet,
    is_swept: bool,
    swept_at: Option<Time>,
    /// The first that each link was asked since it was last out of touch.
    questions: BTreeMap<PeerId, Question>,
    /// When the last get began that needs the links' word.
    needed_at: Time,
    /// The earliest slot that a client has named for it.
    slot: Option<Slot>,
    /// The peers that are known to look for it too.
    seekers: IndexSet,
    /// Those that have asked on an errand, on which any liar can send them.
    sent_by_others: IndexSet,
    /// Those that are known to have a header of it that is over the limit on blocks.
    witnesses: IndexSet,
    /// Whether it is [`OVERDUE`], and few others look for it, in a network that has strangers.
    is_forlorn: bool,
    /// Whether most contacts look for it too, in such a network.
    is_shared: bool,
    errand: Commission,
}

impl Request {
    /// Up to `count` links that have not been asked in this round.
    fn next_links(&mut self, cx: &mut Cx, count: usize, peers: &Peers) -> Vec<PeerId> {
        let unasked = || peers.links.live().filter(|peer| !self.asked.contains(peer.0));
        let (left, chosen) = (unasked().count(), unasked().choose_multiple(&mut cx.rng, count));
        for &peer in &chosen {
            self.asked.insert(peer.0);
            self.questions.entry(peer).or_insert(Question::new(cx.now));
        }
        if left <= count {
            self.is_swept |= !self.asked.is_empty();
            self.swept_at = self.swept_at.or(self.is_swept.then_some(cx.now));
            self.asked = IndexSet::EMPTY;
        }
        chosen
    }

    /// It takes most of each of these `juries` to say that others look too.
    fn haste(&self, now: Time, juries: &[Vec<PeerId>]) -> Haste {
        let seekers = self.seekers.difference(&self.sent_by_others);
        let is_seeking = |jury: &Vec<PeerId>| {
            2 * jury.iter().filter(|peer| seekers.contains(peer.0)).count() > jury.len()
        };
        if juries.iter().all(is_seeking) {
            Haste::Shared
        } else if now - self.since >= HURRY_AFTER {
            Haste::Hurried
        } else {
            Haste::Steady
        }
    }
}

pub(super) struct Requests {
    roots: BTreeMap<Root, Request>,
    /// When each stranger was last dialled. There is one entry for each validator at most.
    dialled: BTreeMap<PeerId, Time>,
    /// Housekeeping may run early, and the budgets are for a time.
    pass_at: Time,
    passes: usize,
    /// When a root may next be asked for without waiting for a pass.
    at_once_at: Time,
    /// Until when the questions that were put anew have used up their budget.
    anew_until: Time,
    shared_dial_at: Time,
    teams: [Carriers; TEAMS],
}

impl Requests {
    pub fn new() -> Self {
        Self {
            roots: BTreeMap::new(),
            dialled: BTreeMap::new(),
            pass_at: Time::ZERO,
            passes: 0,
            at_once_at: Time::ZERO,
            anew_until: Time::ZERO,
            shared_dial_at: Time::ZERO,
            teams: Default::default(),
        }
    }

    /// Since when a client has waited for this root, if one does.
    pub fn since(&self, root: Root) -> Option<Time> {
        self.roots.get(&root).map(|request| request.since)
    }

    /// Since when both a whole round of the links and this one have been asked for it.
    pub fn asked_at(&self, root: Root, peer: PeerId, link: &Link) -> Option<Time> {
        let request = self.roots.get(&root)?;
        let question = request.questions.get(&peer).filter(|it| it.is_delivered(root, link))?;
        Some(request.swept_at?.max(question.at))
    }

    /// Whether all that a peer had to say of this root, when it was asked at this time or later, has come.
    pub fn is_confirmed(&self, root: Root, peer: PeerId, since: Time) -> bool {
        let question = self.roots.get(&root).and_then(|request| request.questions.get(&peer));
        question.is_some_and(|it| it.is_confirmed == Some(true) && it.put_at >= since)
    }

    /// The links' word is needed from this time on, as when a get begins.
    pub fn on_needed(&mut self, at: Time, root: Root) {
        self.roots.entry(root).and_modify(|request| request.needed_at = at.max(request.needed_at));
    }

    /// The roots of which some link has been asked to confirm its answer.
    pub fn confirming(&self) -> impl Iterator<Item = Root> {
        let is_asked = |it: &Request| it.questions.values().any(|it| it.is_confirmed.is_some());
        self.roots.iter().filter(move |it| is_asked(it.1)).map(|(&root, _)| root)
    }

    /// The roots with an answer that is older than their last get, the oldest first: of all, or of this one.
    pub fn stale(&self, root: Option<Root>) -> Vec<Root> {
        let oldest = |it: &Request| {
            let stale = it.questions.values().filter(|question| question.is_stale(it.needed_at));
            stale.map(|question| question.put_at).min()
        };
        let all = root.map_or(self.roots.range(..), |root| self.roots.range(root..=root));
        let mut due = Vec::from_iter(all.filter_map(|(&root, it)| Some((oldest(it)?, root))));
        due.sort_unstable();
        due.into_iter().map(|(_, root)| root).collect()
    }

    /// Asks again the links that gave those answers, as far as the budget goes.
    pub fn ask_anew(&mut self, cx: &mut Cx, stale: Vec<Root>) {
        for root in stale {
            if self.anew_until > cx.now + FIRST_FIND {
                break;
            }
            let Request { questions, needed_at, .. } =
                self.roots.get_mut(&root).expect("it is due");
            for (&peer, question) in questions.iter_mut().filter(|it| it.1.is_stale(*needed_at)) {
                self.anew_until = self.anew_until.max(cx.now) + ANEW_GAP;
                cx.send(peer, Message::Find(root));
                if question.is_confirmed.is_some() {
                    question.anew_at = Some(cx.now);
                    cx.send(peer, Message::Optional(CONFIRM, root.as_bytes().to_vec().into()));
                } else {
                    question.put_at = cx.now;
                }
            }
        }
    }

    pub fn on_slot_named(&mut self, root: Root, slot: Option<Slot>) {
        self.roots.entry(root).and_modify(|it| it.slot = it.slot.into_iter().chain(slot).min());
    }

    /// The roots with a question that nobody has been asked to confirm, and the slots that clients gave.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (Root, Option<Slot>)> {
        let is_open = |it: &Request| it.questions.values().any(|it| it.is_confirmed.is_none());
        self.roots.iter().filter(move |it| is_open(it.1)).map(|(&root, it)| (root, it.slot))
    }

    /// Messages keep their order, so a confirmation comes behind the answer.
    pub fn confirm(&mut self, cx: &mut Cx, root: Root, peers: &Peers) {
        for (&peer, question) in
            self.roots.get_mut(&root).into_iter().flat_map(|it| &mut it.questions)
        {
            if question.is_confirmed.is_none() && peers.links.is_recent(peer) {
                question.is_confirmed = Some(false);
                cx.send(peer, Message::Optional(CONFIRM, root.as_bytes().to_vec().into()));
            }
        }
    }

    pub fn on_confirmed(&mut self, peer: PeerId, root: Root) {
        if let Some(question) = self.roots.get_mut(&root).and_then(|it| it.questions.get_mut(&peer))
        {
            question.is_confirmed = question.is_confirmed.and(Some(true));
            question.put_at = question.anew_at.take().unwrap_or(question.put_at);
        }
    }

    /// Whether this root is left to its holders' neighbours to find, since most contacts look for it too.
    pub fn is_shared(&self, root: Root) -> bool {
        self.roots.get(&root).is_some_and(|request| request.is_shared)
    }

    pub fn is_dialling(&self, now: Time) -> bool {
        now < self.shared_dial_at
    }

    pub fn roots(&self) -> impl Iterator<Item = Root> {
        self.roots.keys().copied()
    }

    /// Adds or renews a request, and says whether it is new.
    pub fn add(&mut self, cx: &mut Cx, root: Root, until: Time) -> bool {
        let until = until + LINGER;
        if let Some(request) = self.roots.get_mut(&root) {
            request.until = request.until.max(until);
            return false;
        }
        if self.roots.len() >= MAX_REQUESTS
            && let Some((&first, _)) = self.roots.iter().min_by_key(|(_, request)| request.until)
        {
            cx.count_drop(Dropped::Fetch);
            self.roots.remove(&first);
        }
        self.roots.insert(
            root,
            Request {
                since: cx.now,
                until,
                has_client: false,
                finds: 0,
                find_at: cx.now + FIRST_FIND,
                asked: IndexSet::EMPTY,
                is_swept: false,
                swept_at: None,
                questions: BTreeMap::new(),
                needed_at: Time::ZERO,
                slot: None,
                seekers: IndexSet::EMPTY,
                sent_by_others: IndexSet::EMPTY,
                witnesses: IndexSet::EMPTY,
                is_forlorn: false,
                is_shared: false,
                errand: Commission::new(cx.now + FIRST_CARRY),
            },
        );
        true
    }

    pub fn on_client(&mut self, root: Root) {
        self.roots.entry(root).and_modify(|request| request.has_client = true);
    }

    pub fn renew_for_follower(&mut self, now: Time, root: Root) {
        if let Some(request) = self.roots.get_mut(&root).filter(|it| !it.has_client) {
            request.until = request.until.max(now + LINGER);
        }
    }

    pub fn has_client(&self, root: Root) -> bool {
        self.roots.get(&root).is_some_and(|request| request.has_client)
    }

    pub fn remove(&mut self, root: Root) {
        self.roots.remove(&root);
    }

    pub fn expire(&mut self, now: Time) {
        self.roots.retain(|_, request| now < request.until);
    }

    /// A peer looks for this root too.
    pub fn on_seeker(&mut self, peer: PeerId, root: Root) {
        let Some(request) = self.roots.get_mut(&root) else { return };
        request.seekers.insert(peer.0);
        request.errand.on_asked(peer);
    }

    pub fn on_carrier(&mut self, peer: PeerId, root: Root) {
        let Some(request) = self.roots.get_mut(&root) else { return };
        request.sent_by_others.insert(peer.0);
        request.errand.on_carrying(peer);
    }

    pub fn witnesses(&mut self, root: Root) -> Option<&mut IndexSet> {
        Some(&mut self.roots.get_mut(&root)?.witnesses)
    }

    /// Asks a pass's worth of links for a new root, whose header is not on its way. That may go for as many
    /// roots as passes take.
    pub fn ask_at_once(&mut self, cx: &mut Cx, root: Root, peers: &Peers) {
        let is_due = |request: &&mut Request| request.finds == 0 && cx.now >= self.at_once_at;
        let Some(request) = self.roots.get_mut(&root).filter(is_due) else { return };
        self.at_once_at = cx.now + FIRST_FIND / FINDS_PER_PASS as u32;
        request.finds = 1;
        for peer in request.next_links(cx, FINDS_PER_PASS * FIND_PEERS, peers) {
            cx.send(peer, Message::Find(root));
        }
    }

    /// Housekeeping: looks for the roots that are not `coming`, [in turn](in_turn).
    pub fn look_further(
        &mut self,
        cx: &mut Cx,
        coming: &BTreeSet<Root>,
        is_link_busy: bool,
        env: &Env,
    ) {
        let (now, peers) = (cx.now, env.peers);
        if now < self.pass_at {
            return;
        }
        self.pass_at = now + FIRST_FIND;
        for (&root, request) in &mut self.roots {
            request.questions.retain(|&peer, question| {
                peers.links.get(peer).inspect(|link| question.review(now, root, link));
                peers.links.is_live(peer)
            });
        }
        let mut stuck: Vec<_> =
            self.roots.iter_mut().filter(|(root, _)| !coming.contains(root)).collect();
        let has_waited = |request: &&Request| request.finds >= FINDS_BEFORE_DIALLING;
        let hurries = stuck.iter().map(|(_, request)| &**request).filter(has_waited);
        let contacts = env.overlays.of(peers.members.current_epoch()).contacts();
        // Liars can be most of the contacts by seeming near, and most of a lane by their choice of keys.
        let drawn = (0..contacts.lane_count()).flat_map(|lane| contacts.sample(now, lane));
        let drawn = drawn.filter(|&peer| peers.links.is_live(peer));
        let juries = [contacts.all_live(&peers.links).collect(), drawn.collect()];
        let haste = hurries.map(|request| request.haste(now, &juries)).max();
        if haste > Some(Haste::Shared) || (haste.is_some() && now >= self.shared_dial_at) {
            self.shared_dial_at = now + SHARED_DIAL_GAP;
            let share = if is_link_busy { BUSY_DIALLING_SHARE } else { DIALLING_SHARE };
            let share = if haste == Some(Haste::Hurried) { share } else { 0.0 };
            dial_strangers(cx, &mut self.dialled, share, peers);
        }
        for (_, request) in &mut stuck {
            let haste = (!contacts.is_full_mesh()).then(|| request.haste(now, &juries));
            request.is_forlorn = haste == Some(Haste::Hurried) && now - request.since >= OVERDUE;
            request.is_shared = haste == Some(Haste::Shared);
        }
        stuck.retain(|(_, request)| now >= request.find_at);
        let due = in_turn(stuck, self.passes);
        self.passes += 1;
        let mut budget = FINDS_PER_PASS * FIND_PEERS;
        for (&root, request) in due {
            let is_sweeping = !request.is_swept;
            let most = if is_sweeping { FIND_PEERS << request.finds.min(2) } else { FIND_PEERS };
            if budget == 0 {
                break;
            }
            for peer in request.next_links(cx, most.min(budget), peers) {
                budget -= 1;
                cx.send(peer, Message::Find(root));
            }
            request.finds += 1;
            let doublings =
                if request.is_swept { request.finds.min(MAX_FIND_DOUBLINGS) } else { 0 };
            request.find_at = now + FIRST_FIND * (1 << doublings);
        }
        (0..TEAMS).for_each(|team| self.send_carriers(cx, team, coming, env));
    }

    /// Has a team's roots that are not `coming` sought where this node cannot dial. One that most seek is left to its
    /// holder's own links.
    fn send_carriers(&mut self, cx: &mut Cx, team: usize, coming: &BTreeSet<Root>, env: &Env) {
        let now = cx.now;
        let gains = |root: &Root| {
            let lookup = env.holders.get(*root);
            lookup.is_some_and(|it| {
                it.is_growing(now) || (coming.contains(root) && !it.offered().is_empty())
            })
        };
        let mut line = Vec::from_iter(self.roots.iter_mut().filter(|it| it.1.errand.team == team));
        let is_busy = line.iter().any(|(root, it)| it.errand.is_carried && gains(root));
        self.teams[team].review(now, is_busy);
        line.sort_by_key(|(_, request)| request.since);
        let is_open = !is_busy || self.passes.is_multiple_of(PASSES_PER_OTHER);
        let (mut due, mut found) = (Vec::new(), 0);
        for (root, it) in line {
            let is_found = it.errand.is_in_hand() || gains(root);
            found += usize::from(is_found);
            let is_asked = it.is_swept || it.finds >= FINDS_BEFORE_CARRYING;
            let is_stuck = is_asked && !it.is_shared && !coming.contains(root);
            if is_stuck && is_busy && !is_found {
                it.errand.pass_on(now);
            }
            let is_due = is_stuck && it.errand.team == team && now >= it.errand.due_at;
            if is_due && (is_open || !is_found || found <= CARRIED_AHEAD) {
                due.push((*root, is_found, it));
            }
        }
        due.sort_by_key(|(.., request)| request.errand.due_at);
        // The newest has every fourth place, so that no length of backlog keeps it from being sought.
        if is_busy
            && !self.passes.is_multiple_of(2)
            && let Some(newest) = due.iter().rposition(|(.., it)| !it.errand.is_carried)
        {
            due[..=newest].rotate_right(1);
        }
        let count = if is_busy && is_open { 1 } else { CARRIES_PER_PASS };
        for (root, is_found, request) in due.into_iter().take(count) {
            let is_late = now - request.since >= LATE && !(is_busy && is_found);
            let gap = if is_late { LATE_CARRY_GAP } else { carriers::PATIENCE };
            let is_wide = env.peers.links.has_few_dials() && now - request.since >= OVERDUE;
            let reach = if is_wide { Reach::Lane } else { Reach::Hidden };
            request.errand.on_sent(self.teams[team].send(cx, root, reach, env), now + gap);
        }
    }

    /// Asks a peer that has just connected for the roots that are overdue and `is_unknown`.
    ///
    /// Its chain hears of only the last few, and any liar can sign a header for a root that only a chain has. So
    /// forlorn roots, known or not, draw lots for the last places: those that the others leave, or else one.
    pub fn ask_newcomer(&mut self, cx: &mut Cx, peer: PeerId, is_unknown: impl Fn(Root) -> bool) {
        self.roots.values_mut().for_each(|request| _ = request.questions.remove(&peer));
        let mut overdue: Vec<_> =
            self.roots.iter().filter(|(_, r)| cx.now - r.since >= FIRST_FIND).collect();
        overdue.sort_by_key(|(_, request)| Reverse(request.since));
        let unknown = overdue.iter().filter(|it| is_unknown(*it.0)).take(NEWCOMER_FINDS);
        let (old, new): (Vec<_>, Vec<_>) = unknown.partition(|it| it.1.is_forlorn);
        let places = ROOTS_PER_PASS.saturating_sub(new.len()).max(1);
        let forlorn = overdue.iter().filter(|it| it.1.is_forlorn).map(|it| *it.0);
        let drawn = draw_lots(cx, forlorn.partition(|&root| is_unknown(root)), places);
        let others = old.iter().chain(&new).map(|it: &&(&Root, _)| *it.0);
        let others = Vec::from_iter(others.filter(|root| !drawn.contains(root)));
        for root in others.into_iter().chain(drawn) {
            self.roots
                .entry(root)
                .and_modify(|request| _ = request.questions.insert(peer, Question::new(cx.now)));
            cx.send(peer, Message::Find(root));
        }
    }

    pub fn check_invariants(&self) {
        assert!(self.roots.len() <= MAX_REQUESTS);
    }
}

type Due<'a> = (&'a Root, &'a mut Request);

/// The roots of one pass. Three lines take turns, so that no root can take every turn from another: those that
/// some link has yet to be asked for, and the others, each by how long they have been due; and the newest,
/// which a pile of hopeless ones thus does not hold up.
fn in_turn(mut due: Vec<Due>, pass: usize) -> Vec<Due> {
    due.sort_by_key(|(_, request)| request.find_at);
    let next = |line| {
        let mut roots = due.iter().enumerate();
        let position = match line % 4 {
            1 => roots.find(|(_, it)| it.1.is_swept),
            3 => roots.filter(|(_, it)| !it.1.is_swept).max_by_key(|(_, it)| it.1.since),
            _ => roots.find(|(_, it)| !it.1.is_swept),
        };
        let position = position.map_or(0, |(position, _)| position);
        (!due.is_empty()).then(|| due.remove(position))
    };
    (pass..pass + FINDS_PER_PASS).map_while(next).collect()
}

/// Fills so many places from two kinds of root in turn, so that no number of one kind crowds out the other.
fn draw_lots(cx: &mut Cx, kinds: (Vec<Root>, Vec<Root>), places: usize) -> Vec<Root> {
    let mut kinds = Vec::from_iter([kinds.0, kinds.1].into_iter().filter(|it| !it.is_empty()));
    kinds.shuffle(&mut cx.rng);
    kinds.iter_mut().for_each(|roots| roots.shuffle(&mut cx.rng));
    let turns = (0..places).flat_map(|nth| kinds.iter().filter_map(move |roots| roots.get(nth)));
    turns.take(places).copied().collect()
}

/// Dials validators of the retained epochs: at random, but those that were `dialled` longest ago first.
/// It dials one, or more if this `share` of the link pays for them.
fn dial_strangers(cx: &mut Cx, dialled: &mut BTreeMap<PeerId, Time>, share: f64, peers: &Peers) {
    let now = cx.now;
    let mut strangers = IndexSet::EMPTY;
    for epoch in peers.members.epochs() {
        let members = (0..epoch.lanes().count()).flat_map(|lane| epoch.lanes().members(lane));
        for peer in members.filter(|&&peer| peers.can_dial(now, epoch, peer)) {
            strangers.insert(peer.0);
        }
    }
    let mut strangers = Vec::from_iter(strangers.iter().map(PeerId));
    strangers.shuffle(&mut cx.rng);
    strangers.sort_by_cached_key(|peer| dialled.get(peer).copied());
    let unlinked = strangers.len() as f64;
    let link = peers.capacity.uplink().min(peers.capacity.downlink());
    let affordable = share * link * FIRST_FIND.as_secs_f64() / HANDSHAKE_BYTES;
    let count = (unlinked / SWEEP_PASSES).ceil().min(affordable);
    let count = (count as usize).min(peers.links.scout_room()).max(1);
    for peer in strangers.into_iter().take(count) {
        dialled.insert(peer, now);
        cx.raise(Signal::Scout(peer, STRANGER_LINGER));
    }
}

#[cfg(test)]
mod tests;
