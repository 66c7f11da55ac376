//! The searches that this node makes for others, among links that they lack.
//!
//! A validator [sends](super::carriers) it to those that it cannot dial, and a follower to all. An *errand* is no
//! client's request. It has no header admitted that would not be otherwise, and dials nobody. Each asker has a
//! few, and their questions share one budget, in turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::seq::SliceRandom;
use swell_codec::Root;

use super::carriers::Carriers;
use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::transfers::Env;
use crate::wire::Message;
use crate::{Dropped, FollowerId, Header, IndexSet, PeerId, Time};

/// The tags of the optional messages: an asker's to its carrier, and a carrier's to those that it asks.
pub(crate) const CARRY: u8 = 170;
pub(crate) const CARRYING: u8 = 171;

/// An asker has so many errands. One that has had all its answers then makes way, or else the new one is dropped.
const MAX_EACH: usize = 8;
/// The questions each second for all errands, and for how long that is saved up: about 20 kB a second.
const QUESTIONS: (f64, Duration) = (128.0, Duration::from_millis(500));
/// An errand ends this long after its last question, unless its block is under way.
const PATIENCE: Duration = Duration::from_secs(3);
/// A question has been answered, and a fetch has begun, after this long.
const ANSWER_TIME: Duration = Duration::from_millis(500);
/// So many of an asker's blocks are fetched from a holder at a time, since they share its uplink. One that has taken
/// this long no longer counts: its holder may be dripping it.
const AT_ONCE: (usize, Duration) = (2, Duration::from_secs(8));
/// A follower's begins after this long, since the header is usually on its way.
const FOLLOWERS_WAIT: Duration = Duration::from_millis(500);

/// Which of its links a node asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    /// Those that have no address.
    Hidden,
    /// Its lane-mates too, or all where all link to all.
    Lane,
    /// All, and through carriers their lanes. Only a follower gets that.
    All,
}

impl Reach {
    pub(super) fn message(self, root: Root) -> Message {
        let bytes = [&root.as_bytes()[..], &[u8::from(self != Self::Hidden)]].concat();
        Message::Optional(CARRY, bytes.into())
    }

    pub fn read(bytes: &[u8]) -> Option<(Root, Self)> {
        let (root, rest) = bytes.split_first_chunk()?;
        Some((
            Root::from_bytes(*root),
            if rest.first() == Some(&1) { Self::Lane } else { Self::Hidden },
        ))
    }

    fn links(self, asker: PeerId, env: &Env) -> Vec<PeerId> {
        let epoch = env.peers.members.current_epoch();
        let contacts = env.overlays.of(epoch).contacts();
        let is_mate =
            |peer| contacts.is_full_mesh() || epoch.lanes().lane_of(peer) == contacts.my_lane();
        let is_within = |&peer: &PeerId| match self {
            Self::Hidden => env.peers.members.is_hidden(peer),
            Self::Lane => env.peers.members.is_hidden(peer) || is_mate(peer),
            Self::All => true,
        };
        env.peers.links.live().filter(|&peer| peer != asker).filter(is_within).collect()
    }
}

pub(crate) struct Errand {
    pub root: Root,
    /// The links that have sent a header of it.
    pub leads: IndexSet,
    /// Their headers, if it is over the limit, until the asker has had them.
    pub witnesses: Vec<Header>,
    /// Those that have offered some of it.
    pub holders: IndexSet,
    /// When its fetch began.
    pub began_at: Option<Time>,
    reach: Reach,
    /// The links that have yet to be asked, once its turn has first come, and those that have been.
    unasked: Option<Vec<PeerId>>,
    asked: IndexSet,
    /// When it may begin, and then when it last asked.
    asked_at: Time,
}

impl Errand {
    fn new(root: Root, reach: Reach, asked_at: Time) -> Self {
        let [leads, holders, asked] = [IndexSet::EMPTY; 3];
        let (witnesses, began_at, unasked) = Default::default();
        Self { root, leads, witnesses, holders, began_at, reach, unasked, asked, asked_at }
    }

    pub fn is_under_way(&self) -> bool {
        self.began_at.is_some()
    }

    /// Whether it has a lead that has yet to disappoint, so that its further questions can wait.
    fn is_promising(&self, now: Time) -> bool {
        !self.leads.is_empty() && now - self.began_at.unwrap_or(self.asked_at) < PATIENCE
    }

    fn has_questions(&self) -> bool {
        self.unasked.as_ref().is_none_or(|links| !links.is_empty())
    }

    /// A client's request has all links asked anyway.
    pub fn ask_no_more(&mut self) {
        self.unasked = Some(Vec::new());
    }

    /// Asks one link, or begins, and gives the number of messages.
    fn ask(&mut self, cx: &mut Cx, asker: PeerId, carriers: &mut Carriers, env: &Env) -> usize {
        self.asked_at = cx.now;
        let Some(unasked) = &mut self.unasked else {
            self.unasked.insert(self.reach.links(asker, env)).shuffle(&mut cx.rng);
            let mut sent = IndexSet::EMPTY;
            if self.reach == Reach::All {
                let contacts = env.overlays.of(env.peers.members.current_epoch()).contacts();
                let reach = if contacts.is_full_mesh() { Reach::Hidden } else { Reach::Lane };
                sent = carriers.send(cx, self.root, reach, env);
            }
            self.asked.add_all(&sent);
            return 1 + sent.len() as usize;
        };
        let peer = unasked.pop().filter(|&peer| env.peers.links.has_spare_room(cx.now, peer));
        if let Some(peer) = peer {
            self.asked.insert(peer.0);
            cx.send(peer, carrying(self.root));
            cx.send(peer, Message::Find(self.root));
        }
        1
    }
}

pub(crate) struct Errands {
    /// Each asker's, oldest first. The asker whose turn it is comes first.
    askers: VecDeque<(PeerId, Vec<Errand>)>,
    /// How many there are of each root.
    roots: BTreeMap<Root, usize>,
    questions: Bucket,
    /// Those that are sent on for followers.
    carriers: Carriers,
}

impl Errands {
    pub fn new() -> Self {
        let questions = Bucket::new(QUESTIONS.0, QUESTIONS.1);
        Self {
            askers: VecDeque::new(),
            roots: BTreeMap::new(),
            questions,
            carriers: Carriers::default(),
        }
    }

    pub fn has(&self, root: Root) -> bool {
        self.roots.contains_key(&root)
    }

    pub fn add(&mut self, cx: &mut Cx, asker: PeerId, root: Root, reach: Reach) {
        let position = self.askers.iter().position(|it| it.0 == asker).unwrap_or_else(|| {
            self.askers.push_back((asker, Vec::new()));
            self.askers.len() - 1
        });
        let errands = &mut self.askers[position].1;
        if let Some(errand) = errands.iter_mut().find(|it| it.root == root) {
            errand.reach = reach;
            errand.unasked.take_if(|links| links.is_empty());
            return;
        }
        if errands.len() >= MAX_EACH {
            cx.count_drop(Dropped::Request);
            let is_over = |it: &Errand| {
                !it.is_under_way() && !it.has_questions() && cx.now - it.asked_at >= ANSWER_TIME
            };
            let over = errands.iter().enumerate().filter(|(_, it)| is_over(it));
            let Some((at, _)) =
                over.min_by_key(|(at, it)| (!it.leads.is_empty()).then_some(Reverse(*at)))
            else {
                return;
            };
            forget(&mut self.roots, errands.remove(at).root);
        }
        let wait = if FollowerId::of(asker).is_some() { FOLLOWERS_WAIT } else { Duration::ZERO };
        errands.push(Errand::new(root, reach, cx.now + wait));
        *self.roots.entry(root).or_default() += 1;
    }

    /// A peer has sent a header. Says whether that answers an errand's question.
    pub fn on_lead(&mut self, peer: PeerId, header: Header, is_oversized: bool) -> bool {
        let (root, mut is_new) = (header.id().root, false);
        for it in self.askers.iter_mut().flat_map(|(_, errands)| errands) {
            if it.root == root && it.asked.contains(peer.0) && it.leads.insert(peer.0) {
                it.witnesses.extend(is_oversized.then_some(header));
                is_new = true;
            }
        }
        is_new
    }

    /// The links that have answered any errand for this root.
    pub fn leads(&self, root: Root) -> IndexSet {
        let errands = self.askers.iter().flat_map(|(_, errands)| errands);
        errands.filter(|it| it.root == root).flat_map(|it| it.leads.iter()).collect()
    }

    /// Housekeeping: each asker in turn has one question asked, for as long as the budget lasts.
    pub fn ask(&mut self, cx: &mut Cx, env: &Env) {
        let mut errands = self.askers.iter().flat_map(|(_, errands)| errands);
        self.carriers.review(cx.now, errands.any(|it| it.reach == Reach::All && it.is_under_way()));
        let mut passed = 0;
        while passed < self.askers.len() && self.questions.free_at() <= cx.now {
            let (asker, errands) = &mut self.askers[0];
            let due = errands.iter_mut().filter(|it| it.has_questions() && it.asked_at <= cx.now);
            match due.min_by_key(|it| it.is_promising(cx.now)) {
                Some(errand) => {
                    let count = errand.ask(cx, *asker, &mut self.carriers, env);
                    self.questions.spend(cx.now, count);
                    passed = 0;
                }
                None => passed += 1,
            }
            self.askers.rotate_left(1);
        }
    }

    /// Ends those that have found nothing in their time, and those that `pursue` does not keep. That is told
    /// which holders are busy with the asker's other blocks.
    pub fn retain(
        &mut self,
        now: Time,
        mut pursue: impl FnMut(PeerId, &mut Errand, &IndexSet) -> bool,
    ) {
        self.askers.retain_mut(|(asker, errands)| {
            let mut at = 0;
            while at < errands.len() {
                let busy = busy_holders(errands, now);
                let it = &mut errands[at];
                let has_time =
                    it.is_under_way() || it.has_questions() || now - it.asked_at < PATIENCE;
                if has_time && pursue(*asker, it, &busy) {
                    at += 1;
                } else {
                    forget(&mut self.roots, errands.remove(at).root);
                }
            }
            !errands.is_empty()
        });
    }

    pub fn check_invariants(&self) {
        assert!(self.askers.iter().all(|(_, errands)| errands.len() <= MAX_EACH));
        let count: usize = self.askers.iter().map(|(_, errands)| errands.len()).sum();
        assert_eq!(count, self.roots.values().sum::<usize>());
    }
}

/// Those from whom [`AT_ONCE`] of these errands' blocks are being fetched.
fn busy_holders(errands: &[Errand], now: Time) -> IndexSet {
    let fetches = || errands.iter().filter(|it| it.began_at.is_some_and(|at| now - at < AT_ONCE.1));
    let is_busy =
        |&peer: &u32| fetches().filter(|it| it.holders.contains(peer)).count() >= AT_ONCE.0;
    fetches().flat_map(|it| it.holders.iter()).filter(is_busy).collect()
}

/// Tells a peer that this node does not want the root itself, or an asker that its errand is in hand.
pub(crate) fn carrying(root: Root) -> Message {
    Message::Optional(CARRYING, root.as_bytes().to_vec().into())
}

fn forget(roots: &mut BTreeMap<Root, usize>, root: Root) {
    roots.entry(root).and_modify(|count| *count -= 1);
    if roots.get(&root) == Some(&0) {
        roots.remove(&root);
    }
}
