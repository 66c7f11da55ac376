//! Who has asked this node for whose tips, and whom it has asked in turn.
//!
//! A key's tips are asked of that key, if it is linked. Otherwise a follower asks two of its sources, and moves on
//! while any key is silent. A validator asks only the key itself and dials nobody, and it gives other validators only
//! its own tips. So a stranger's wishes cost the validators one hop, on links that they have anyway.
//!
//! Nothing is queued for a child. It gets the latest tip of each key whenever its link has room.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::bucket::Bucket;
use swell_types::seam::Links;
use swell_types::wire::tips::{MAX_SIGNERS, MAX_TIPS, Tips};
use swell_types::wire::{Field, List, MAX_PACKET_BYTES};
use swell_types::{FollowerId, PeerId, PublicKey, Time};

use super::Cx;
use super::board::Board;

/// Tips take under half of the requests that a link allows.
const PRICE_PER_S: f64 = 80.0;
const BURST: Duration = Duration::from_millis(250);
/// A child whose allowance is used up is looked at again after this long.
const RETRY: Duration = Duration::from_millis(25);
/// A link with this many messages waiting is sent no tip.
const MAX_BACKLOG: usize = 32;
/// The tips of keys that are not linked come through so many sources.
const RELAYS: usize = 2;
/// While a key is silent, one of those is replaced this often.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// A source that has sent a forgery is not listened to for this long.
const DISTRUST: Duration = Duration::from_secs(10);

struct Child {
    /// Each key that it wants, with the times of the tips of slots and of sets that it was sent last.
    wanted: BTreeMap<PublicKey, [Option<u64>; 2]>,
    allowance: Bucket,
    is_clogged: bool,
    /// Its keys take turns from this one on.
    next: PublicKey,
}

#[derive(Default)]
struct Asked {
    signers: Vec<PublicKey>,
    distrusted_until: Time,
}

#[derive(Default)]
pub struct Relay {
    children: BTreeMap<PeerId, Child>,
    asked: BTreeMap<PeerId, Asked>,
    /// At a follower, the sources that answer.
    sources: Vec<PeerId>,
    /// The position of the first relay among them, and when that last moved.
    turn: (usize, Time),
}

impl Relay {
    pub fn is_idle(&self) -> bool {
        self.children.is_empty() && self.asked.is_empty()
    }

    pub fn has_children(&self) -> bool {
        !self.children.is_empty()
    }

    pub fn is_wanted(&self, key: PublicKey) -> bool {
        self.children.values().any(|child| child.wanted.contains_key(&key))
    }

    pub fn sources(&self) -> &[PeerId] {
        &self.sources
    }

    pub fn has_asked(&self, now: Time, peer: PeerId, signer: PublicKey) -> bool {
        let asked = self.asked.get(&peer).filter(|it| now >= it.distrusted_until);
        asked.is_some_and(|it| it.signers.contains(&signer))
    }

    pub fn on_forgery(&mut self, now: Time, peer: PeerId) {
        self.asked.entry(peer).and_modify(|it| it.distrusted_until = now + DISTRUST);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.children.remove(&peer);
        self.asked.remove(&peer);
        self.sources.retain(|&source| source != peer);
    }

    pub fn on_want(&mut self, cx: &Cx, peer: PeerId, signers: &[PublicKey]) {
        let (is_child, is_validator) =
            (FollowerId::of(peer).is_some(), cx.config.upstreams.is_empty());
        let is_allowed = |key: &&PublicKey| is_child || (is_validator && **key == cx.members.key());
        let child = self.children.entry(peer).or_insert_with(|| Child {
            wanted: BTreeMap::new(),
            allowance: Bucket::new(PRICE_PER_S, BURST),
            is_clogged: false,
            next: PublicKey([0; 32]),
        });
        let sent = |key: &PublicKey| (*key, child.wanted.get(key).copied().unwrap_or_default());
        child.wanted = signers.iter().filter(is_allowed).map(sent).collect();
        if child.wanted.is_empty() {
            self.children.remove(&peer);
        }
    }

    /// Brings the requests to sources up to date, and gives the keys that have been asked for.
    pub fn on_tick(
        &mut self,
        cx: &mut Cx,
        links: &Links,
        own: &BTreeSet<PublicKey>,
        board: &Board,
    ) -> BTreeSet<PublicKey> {
        let link = |peer| match links.all.binary_search_by_key(&peer, |it| it.peer) {
            Ok(at) => Some(links.all[at]),
            Err(_) => links.of_trees.iter().find(|it| it.peer == peer).copied(),
        };
        self.asked.retain(|&peer, _| link(peer).is_some());
        self.children.retain(|&peer, child| {
            link(peer).inspect(|link| child.is_clogged = link.backlog >= MAX_BACKLOG).is_some()
        });
        let is_follower = !cx.config.upstreams.is_empty();
        let sources = links
            .all
            .iter()
            .chain(&links.of_trees)
            .filter(|it| is_follower && it.is_live)
            .map(|it| it.peer);
        self.sources = sources.filter(|&peer| FollowerId::of(peer).is_none()).collect();
        let direct = |key: &PublicKey| {
            let named =
                cx.config.upstreams.iter().position(|it| it == key).map(|at| PeerId(at as u32));
            let peer = if is_follower { named } else { cx.members.find(key) };
            peer.filter(|&peer| link(peer).is_some_and(|it| it.is_live))
        };
        let wanted = self
            .wanted(own, |key| *key != cx.members.key() && (is_follower || direct(key).is_some()));

        if cx.now - self.turn.1 >= PATIENCE {
            let has_silent =
                wanted.iter().any(|key| direct(key).is_none() && !board.hears(cx.now, key));
            self.turn = (self.turn.0.wrapping_add(has_silent.into()), cx.now);
        }
        let relays = self.sources.iter().cycle().skip(self.turn.0 % self.sources.len().max(1));
        let relays = Vec::from_iter(relays.take(RELAYS.min(self.sources.len())).copied());
        let mut wishes = BTreeMap::from_iter(self.asked.keys().map(|&peer| (peer, Vec::new())));
        for key in &wanted {
            for peer in direct(key).map_or_else(|| relays.clone(), |peer| vec![peer]) {
                wishes.entry(peer).or_default().push(*key);
            }
        }
        for (peer, signers) in wishes {
            let asked = self.asked.entry(peer).or_default();
            if asked.signers != signers && link(peer).is_some_and(|it| it.backlog < MAX_BACKLOG) {
                asked.signers.clone_from(&signers);
                cx.send(peer, Tips::Want { signers: List(signers) });
            }
        }
        self.asked.retain(|_, it| !it.signers.is_empty());
        wanted
    }

    /// This node's own keys, and then its children's by turns, so that none can crowd out the others'.
    fn wanted(
        &self,
        own: &BTreeSet<PublicKey>,
        may_ask: impl Fn(&PublicKey) -> bool,
    ) -> BTreeSet<PublicKey> {
        let mut shares = BTreeMap::<PublicKey, f64>::new();
        for child in self.children.values() {
            for key in child.wanted.keys().filter(|key| may_ask(key) && !own.contains(key)) {
                *shares.entry(*key).or_default() += 1.0 / child.wanted.len() as f64;
            }
        }
        let mut shares = Vec::from_iter(shares);
        shares.sort_by(|a, b| b.1.total_cmp(&a.1));
        own.iter().copied().chain(shares.into_iter().map(|it| it.0)).take(MAX_SIGNERS).collect()
    }

    /// Sends each child the tips that it lacks, and says when those that must wait may go.
    pub fn send(&mut self, cx: &mut Cx, board: &Board) -> Time {
        let mut next_at = Time::NEVER;
        for (&peer, child) in self.children.iter_mut().filter(|it| !it.1.is_clogged) {
            loop {
                let keys = child.wanted.range(child.next..).chain(child.wanted.range(..child.next));
                let unsent = keys.flat_map(|(key, sent)| {
                    let tips = board.tips(cx.now, key).into_iter().zip(*sent).enumerate();
                    tips.filter_map(|(kind, (tip, sent))| {
                        Some((kind, tip.filter(|it| Some(it.time_ms) != sent)?))
                    })
                });
                let mut bytes = 0;
                let batch = Vec::from_iter(unsent.take(MAX_TIPS).take_while(|it| {
                    let is_first = bytes == 0;
                    bytes += it.1.encoded().len();
                    is_first || bytes <= MAX_PACKET_BYTES / 4
                }));
                let Some(&(_, last)) = batch.last() else { break };
                let message =
                    Tips::Latest { tips: List(batch.iter().map(|it| it.1.clone()).collect()) };
                if !child.allowance.try_spend(cx.now, message.price()) {
                    next_at = cx.now + RETRY;
                    break;
                }
                for (kind, tip) in batch {
                    child
                        .wanted
                        .entry(tip.signer)
                        .and_modify(|sent| sent[kind] = Some(tip.time_ms));
                }
                child.next = last.signer;
                cx.send(peer, message);
            }
        }
        next_at
    }
}
