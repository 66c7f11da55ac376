//! Whose turn it is, among the peers that ask for old blocks.
//!
//! Turns go by peer, both at the disk and on the uplink. So a peer gains nothing by asking for many blocks,
//! for single chunks or on a new link, and an asker waits for one turn of each other asker at most,
//! unless a crowd asks.

use rustc_hash::FxHashMap;

use super::env::Env;
use super::memory::Memory;
use super::transfer::Transfer;
use super::{FLOWING, Transfers};
use crate::cx::Cx;
use crate::signal::Alias;
use crate::{PeerId, Time};

/// The most reads under way for askers, times the [scale](crate::Membership::scale). A client's read waits behind them.
pub(super) const MAX_READS: usize = 4;
/// A turn on the uplink is for this many pieces, which can leave in one system call.
pub(super) const RUN: u32 = 12;
/// Old blocks let so many of the scavenger's other pieces go first. Peers can ask for those without end.
pub(super) const MAX_PASSED: u32 = 3;

/// Where more askers wait than this, the contacts among them have three turns in four.
pub(super) const CROWD: usize = 32;

/// When each peer last had a turn. There is one entry for each validator at most, and it outlasts the link.
#[derive(Default)]
struct Order {
    turns: u64,
    last: FxHashMap<PeerId, u64>,
}

impl Order {
    /// Gives a turn to the peer that has waited longest, for the first thing that it waits for.
    fn next<T>(&mut self, waiting: impl Iterator<Item = (T, PeerId)>) -> Option<(T, PeerId)> {
        let next = waiting.min_by_key(|(_, peer)| self.last.get(peer).copied())?;
        self.turns += 1;
        self.last.insert(next.1, self.turns);
        Some(next)
    }
}

#[derive(Default)]
pub(super) struct Turns {
    disk: Order,
    uplink: Order,
    /// The turn that is under way on the uplink, and how many pieces are left of it.
    current: Option<((Alias, PeerId), u32)>,
    /// How many of the scavenger's pieces have gone while an old block waited.
    passed: u32,
}

impl Turns {
    /// The old block that is to send next. The asker whose turn it is goes first in it.
    pub fn choose(&mut self, now: Time, memory: &mut Memory, env: &Env) -> Option<Alias> {
        let is_ready = |peer| {
            env.peers.links.get(peer).and_then(|link| link.ready_at()).is_some_and(|at| at <= now)
        };
        if let Some(((alias, peer), 1..)) = self.current
            && is_ready(peer)
            && memory.by_alias_mut(alias).is_some_and(|transfer| transfer.put_first(peer))
        {
            return Some(alias);
        }
        // A peer's own blocks take turns too.
        let old = memory.iter_mut_from(self.uplink.turns as usize).filter(|t| !t.is_live());
        let waiting = old.flat_map(|transfer| {
            let transfer = &*transfer;
            transfer.ready_askers().map(|peer| (transfer.alias(), peer))
        });
        let mut waiting = Vec::from_iter(waiting.filter(|&(_, peer)| is_ready(peer)));
        // All the liars of a large network can dial in, and only some of the honest are linked.
        let contacts = env.overlays.of(env.peers.members.current_epoch()).contacts();
        let is_contact = |&(_, peer): &(Alias, PeerId)| contacts.contains(peer);
        if waiting.len() > CROWD
            && !self.uplink.turns.is_multiple_of(4)
            && waiting.iter().any(is_contact)
        {
            waiting.retain(is_contact);
        }
        let next = self.uplink.next(waiting.into_iter());
        self.current = next.map(|turn| (turn, RUN));
        let (alias, peer) = next?;
        memory.by_alias_mut(alias)?.put_first(peer).then_some(alias)
    }

    /// No turn outlasts a tick, however slow the uplink is.
    pub fn on_tick(&mut self) {
        self.current = None;
    }

    /// Whether the old block goes before the scavenger's other pieces this time.
    pub fn is_due(&self) -> bool {
        self.passed >= MAX_PASSED
    }

    /// A piece has gone at the scavenger's pace while an old block was chosen.
    pub fn on_sent(&mut self, is_old: bool) {
        self.passed = if is_old { 0 } else { self.passed.saturating_add(1) };
        if let Some((_, left)) = self.current.as_mut().filter(|_| is_old) {
            *left = left.saturating_sub(1);
        }
    }
}

impl Transfers {
    /// Starts the reads that askers wait for, and says whether there are any. Reading keeps just
    /// ahead of sending, so asking costs the disk no more than it costs the uplink.
    pub(super) fn read_for_askers(&mut self, cx: &mut Cx, env: &Env) -> bool {
        let is_loading = |transfer: &Transfer| env.stock.is_reading(transfer.id().root);
        let mut reads = self.memory.iter().filter(|t| t.is_serving() && is_loading(t)).count();
        let (mut waiting, mut is_sending) = (Vec::new(), false);
        let max_reads = MAX_READS * cx.scale;
        for transfer in self.memory.iter_mut_from(self.ticks).filter(|t| t.has_read()) {
            if reads < max_reads && !is_loading(transfer) && !transfer.held().has_verdict() {
                let alias = transfer.alias();
                waiting.extend(transfer.review_askers(cx, env).into_iter().map(|p| (alias, p)));
            }
            is_sending |= cx.now - transfer.used_at() < FLOWING;
        }
        while reads < max_reads
            && let Some((alias, _)) = self.turns.disk.next(waiting.iter().copied())
        {
            waiting.retain(|&(other, _)| other != alias);
            let transfer = self.memory.by_alias_mut(alias).expect("it has just been listed");
            reads += usize::from(transfer.read_for_askers(cx, env));
        }
        reads > 0 || is_sending
    }
}
