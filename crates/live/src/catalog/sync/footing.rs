//! How far the chain is known to have come, as opposed to the slot that this node has been told.
//!
//! The frontier is *backed* while validators with two thirds of the stake are in touch, and have said that neither
//! their slot nor their newest block is beyond it. No chain goes on without some of those, so this is no replay.
//! Silence backs nothing, and a node outside the set needs the same word as one within it.

use std::cmp::Reverse;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::witnesses::{Word, count_others};
use super::{DIALS, HEARING, SYNC_GAP, Sync};
use crate::cx::Cx;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::signal::Signal;
use crate::wire::Message;
use crate::{Calendar, Epoch, PeerId, Slot, Time};

/// The tag of the optional message that has a [`Tip`]. It comes before Synced.
pub(crate) const TIP: u8 = 146;
/// A word on the frontier backs it for this long: two questions, and the leeway.
pub(crate) const BACKED_FOR: Duration = Duration::from_secs(3);
/// A block that is more than so many retentions ahead is taken for that of a false slot.
const LONGEST_REPLAY: u64 = 100;
/// In a large network a node's links are a sample. Fewer than so many may be all that is left on one side of a cut.
const SAMPLE: usize = 48;
/// So many peers are asked for their word at each housekeeping, while that is what the leases wait for.
const POLLED: usize = 4;

/// What a validator says of a chain that tells the slots, beside its own slot.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tip {
    /// The slot of its newest block, or its frontier if that is later.
    pub newest: Slot,
    /// The slots before this one have had the time that is promised.
    pub aged: Slot,
    /// Whether its own links back its frontier.
    pub is_backed: bool,
}

impl Tip {
    pub fn message(self) -> Message {
        let slots = [self.newest, self.aged].map(Slot::to_le_bytes);
        Message::Optional(TIP, [slots.as_flattened(), &[self.is_backed.into()]].concat().into())
    }

    fn read(bytes: &[u8]) -> Option<Self> {
        let ([newest, aged], rest) = (bytes.as_chunks().0.first_chunk()?, bytes.get(16)?);
        let [newest, aged] = [*newest, *aged].map(Slot::from_le_bytes);
        Some(Self { newest, aged, is_backed: *rest != 0 })
    }
}

/// Whether a block of the slot `tip` shows that the chain has been beyond this frontier.
pub(crate) fn shows_replay(tip: Slot, frontier: Slot, calendar: Calendar) -> bool {
    tip > *calendar.live(frontier).end()
        && calendar.distance(tip, frontier) / LONGEST_REPLAY < calendar.retained()
}

impl Sync {
    /// The latest slot that this node's chain has told, or that an honest peer has reached.
    pub fn frontier(&self, members: &Membership) -> Slot {
        members.slot().max(self.proven_slot.unwrap_or(0))
    }

    /// A slot that the chain has reached whatever this node was told, unless its own word is enough.
    pub fn proven_slot(&self, peers: &Peers) -> Slot {
        let is_enough = self.are_enough(|_| false, true, peers);
        if is_enough { self.frontier(&peers.members) } else { self.proven_slot.unwrap_or(0) }
    }

    /// The slots before this one have had the promised time, according to an honest peer.
    pub fn aged_slot(&self, members: &Membership) -> Slot {
        let aged = |word: &Word| word.tip.map_or(0, |tip| tip.aged);
        self.witnesses.proven_slot(members, false, aged).unwrap_or(0)
    }

    pub fn on_tip(&mut self, peer: PeerId, bytes: &[u8]) {
        if let Some(tip) = Tip::read(bytes).filter(|_| self.asked.contains_key(&peer)) {
            self.tips.insert(peer, tip);
        }
    }

    /// Whether peers have lately shown that the chain is not beyond the [frontier](Self::frontier).
    pub fn is_frontier_backed(&self, now: Time, peers: &Peers) -> bool {
        let (members, agrees) = (&peers.members, self.agrees(&peers.members));
        if !self.are_needed_later(peers) {
            return false;
        } else if peers.links.live().next().is_none() {
            return self.is_backed_by_links(peers) && !members.is_out_of_step();
        }
        let is_recent = |peer| {
            self.witnesses.words.get(&peer).is_some_and(|it| agrees(it) && now - it.at < BACKED_FOR)
        };
        peers.links.live().any(is_recent)
            && (self.has_heard_enough(members) || self.is_behind(peers))
            && self.do_enough_agree(peers)
    }

    /// Whether no later set can have gone on without this node and the links that agree with it. One that
    /// has this node would tell it, if it had any link. Of a large one, links are a sample, and one will do.
    fn are_needed_later(&self, peers: &Peers) -> bool {
        let (members, agrees) = (&peers.members, self.agrees(&peers.members));
        let has_link = peers.links.live().next().is_some();
        let mut later =
            members.epochs().iter().filter(|it| it.first_slot() > self.frontier(members));
        later.all(|epoch| {
            let stays = members.me().is_some_and(|me| epoch.validator(me).is_some());
            let counts = |peer| self.witnesses.words.get(&peer).is_some_and(agrees);
            let (some, all) = weigh_links(epoch, counts, true, peers);
            3 * some > all || (has_link && (stays || (some > 0 && !self.witnesses.is_mesh(epoch))))
        })
    }

    pub fn is_backed_by_links(&self, peers: &Peers) -> bool {
        self.are_enough(self.agrees(&peers.members), true, peers)
    }

    /// Whether enough others have said in so many words that they have no later block. Earlier releases do not.
    pub fn is_later_block_denied(&self, peers: &Peers) -> bool {
        let agrees = self.agrees(&peers.members);
        let denies = |word: &Word| word.tip.is_some() && agrees(word);
        self.are_enough(denies, false, peers) || self.are_backed_for_it(denies, peers)
    }

    /// The set that the frontier is of. That of a slot which is being replayed may have left.
    fn epoch_in_force<'a>(&self, members: &'a Membership) -> &'a Epoch {
        members.epoch_of(self.frontier(members)).unwrap_or(members.current_epoch())
    }

    fn agrees(&self, members: &Membership) -> impl Fn(&Word) -> bool + Copy {
        let (calendar, frontier) = (members.calendar(), self.frontier(members));
        move |word| {
            word.slot <= *calendar.live(frontier).end()
                && !word.tip.is_some_and(|tip| shows_replay(tip.newest, frontier, calendar))
        }
    }

    /// Whether the live links whose words `count`, perhaps `with_own` stake, speak for the set in force. Of a
    /// large one's sample a third will do, since many links are too new to have a word.
    fn are_enough(&self, counts: impl Fn(&Word) -> bool, with_own: bool, peers: &Peers) -> bool {
        let epoch = self.epoch_in_force(&peers.members);
        let counts = |peer| self.witnesses.words.get(&peer).is_some_and(&counts);
        let (some, all) = weigh_links(epoch, counts, true, peers);
        let own = peers.members.me().filter(|_| !with_own).map_or(0, |me| epoch.stake(me));
        3 * (some - u128::from(own)) >= 2 * all
            || (!self.witnesses.is_mesh(epoch) && {
                let (some, all) = weigh_links(epoch, counts, false, peers);
                3 * some >= all.max(SAMPLE as u128)
            })
    }

    /// A node that is behind NAT or outside the set has no link to those behind NAT. It goes by the
    /// others, if over a third of their stake is backed by links of its own.
    fn are_backed_for_it(&self, counts: impl Fn(&Word) -> bool, peers: &Peers) -> bool {
        let (epoch, me) = (self.epoch_in_force(&peers.members), peers.members.me());
        if me.and_then(|me| epoch.validator(me)).is_some_and(|it| it.address.is_some()) {
            return false;
        }
        let is_backed = |word: &Word| counts(word) && word.tip.is_some_and(|it| it.is_backed);
        let backed =
            peers.links.live().filter(|it| self.witnesses.words.get(it).is_some_and(is_backed));
        let backed: u128 = backed.map(|peer| u128::from(epoch.stake(peer))).sum();
        let open = epoch.roster().validators().iter().filter(|it| it.address.is_some());
        let open: u128 = open.map(|it| u128::from(it.stake)).sum();
        open < epoch.total_stake() && 3 * backed > open
    }

    fn do_enough_agree(&self, peers: &Peers) -> bool {
        self.is_backed_by_links(peers) || self.are_backed_for_it(self.agrees(&peers.members), peers)
    }

    /// Whether the live links that `count` must have a signer of any certificate of this epoch. A block needs
    /// none, so even a node with most of the stake must hear somebody.
    pub fn are_most(&self, epoch: &Epoch, counts: impl Fn(PeerId) -> bool, peers: &Peers) -> bool {
        let (heard, linked) = weigh_links(epoch, &counts, false, peers);
        if self.witnesses.is_mesh(epoch) {
            let (some, all) = weigh_links(epoch, counts, true, peers);
            return 3 * some >= 2 * all && (heard > 0 || count_others(epoch, &peers.members) == 0);
        }
        let is_own = epoch.first_slot() == peers.members.current_epoch().first_slot()
            && peers.members.my_entry().is_some();
        3 * heard >= 2 * linked && (!is_own || 3 * heard >= SAMPLE as u128)
    }

    /// Whether a member of a small set has no live link to over a third of its stake, though it could have.
    /// Behind NAT, over half of what it can link to is enough, or any if its links are cut off. Of a large set it then has only a few links.
    pub fn lacks_links(&self, peers: &Peers) -> bool {
        let (members, epoch) = (&peers.members, peers.members.current_epoch());
        let Some(me) = members.me().filter(|_| !members.is_outside()) else { return false };
        let is_linkable =
            |&peer: &PeerId| peer != me && !(members.is_hidden(me) && members.is_hidden(peer));
        let all = epoch.roster().validators().iter().filter_map(|it| epoch.find(&it.key));
        let linkable = all.filter(is_linkable);
        if !self.witnesses.is_mesh(epoch) {
            return 3 * peers.links.live().count() < linkable.take(SAMPLE / 2).count();
        }
        let (mut lacked, mut open) = (0, 0);
        for peer in linkable {
            open += u128::from(epoch.stake(peer));
            lacked += u128::from(epoch.stake(peer)) * u128::from(!peers.links.is_live(peer));
        }
        let is_split = || 2 * lacked > open || (lacked > 0 && self.are_links_cut_off(peers));
        3 * lacked > epoch.total_stake() || (members.is_hidden(me) && is_split())
    }

    /// Whether the last two live links to answer were not backed by their own. They can see what a node behind NAT
    /// cannot: on which side of a cut the others behind NAT are.
    fn are_links_cut_off(&self, peers: &Peers) -> bool {
        let words = peers.links.live().filter_map(|peer| self.witnesses.words.get(&peer));
        let mut words = Vec::from_iter(words);
        words.sort_by_key(|word| Reverse(word.at));
        !words.is_empty() && words.iter().take(2).all(|it| it.tip.is_some_and(|tip| !tip.is_backed))
    }

    /// Asks again for the words that hold the count of heights back: those that do not agree, and all
    /// while the frontier moves only as they come.
    pub(super) fn tend_footing(&mut self, cx: &mut Cx, peers: &Peers) {
        let (members, now) = (&peers.members, cx.now);
        if self.slots_follow_clock || !self.is_synced || members.has_left() {
            return;
        }
        self.link_from_outside(cx, peers);
        let (agrees, calendar) = (self.agrees(members), members.calendar());
        let lags = calendar.distance(members.slot(), self.frontier(members)) >= members.leeway();
        let gap = SYNC_GAP.min(members.slot_duration() * members.leeway() as u32 / 3);
        let is_short = !self.do_enough_agree(peers);
        let is_firm = |word: &Word| agrees(word) && word.tip.is_none_or(|it| it.is_backed);
        let is_due = |word: Option<&Word>| match word {
            Some(word) if lags && word.slot > members.slot() => now - word.at >= gap,
            Some(word) => is_short && !is_firm(word) && now - word.at >= SYNC_GAP,
            None => is_short,
        };
        let words = peers.links.live().map(|peer| (peer, self.witnesses.words.get(&peer)));
        let due = words.filter(|&(peer, word)| is_due(word) && !self.asked.contains_key(&peer));
        let mut due = Vec::from_iter(due.map(|(peer, word)| (word.map(|it| it.at), peer)));
        due.sort_unstable();
        due.into_iter().take(POLLED).for_each(|(_, peer)| _ = self.late.insert(peer.0));
    }

    /// A joiner, a leaver or a node in an old set has too few links to the set in force, so it makes more.
    fn link_from_outside(&self, cx: &mut Cx, peers: &Peers) {
        let (members, now) = (&peers.members, cx.now);
        let epoch = self.epoch_in_force(members);
        let is_current = epoch.first_slot() == members.current_epoch().first_slot();
        if members.me().is_none_or(|me| is_current && epoch.validator(me).is_some()) {
            return;
        }
        let all = || epoch.roster().validators().iter().filter_map(|it| epoch.find(&it.key));
        let most = if self.witnesses.is_mesh(epoch) { usize::MAX } else { SAMPLE / 2 };
        let kept = Vec::from_iter(all().filter(|&peer| peers.links.is_live(peer)).take(most));
        let others = all().filter(|&peer| peers.can_dial(now, epoch, peer));
        let dialled = others.choose_multiple(&mut cx.rng, DIALS.min(most - kept.len()));
        kept.into_iter().chain(dialled).for_each(|peer| cx.raise(Signal::Connect(peer, HEARING)));
    }
}

/// The stake of the live links that `count` and of this node, and that of the epoch. Unless it is `by_stake`,
/// their number and that of all links to the epoch's validators.
fn weigh_links(
    epoch: &Epoch,
    counts: impl Fn(PeerId) -> bool,
    by_stake: bool,
    peers: &Peers,
) -> (u128, u128) {
    let stake_of = |peer| epoch.validator(peer).map(|it| u128::from(it.stake));
    let counted = peers.links.live().filter(|&peer| counts(peer)).filter_map(stake_of);
    if by_stake {
        (counted.chain(peers.members.me().and_then(stake_of)).sum(), epoch.total_stake())
    } else {
        let linked = peers.links.linked().iter().filter_map(|&peer| stake_of(peer));
        (counted.count() as u128, linked.count().max(1) as u128)
    }
}
