//! The transfers that have something to send, in the [`scheduler`](super::scheduler)'s order.
//!
//! The work for a packet must not grow with the number of blocks. So the order is kept from one piece to the next,
//! and a transfer is looked at again only when it has been changed, or when its next feed wakes.

use rustc_hash::FxHashMap;

use super::memory::Memory;
use super::scheduler::{Candidate, Order, Rank, Standing};
use crate::Time;
use crate::signal::Alias;

/// Each list is sorted.
#[derive(Default)]
pub(super) struct Agenda {
    /// The transfers that may have a piece now, once for each rank.
    pub ready: Vec<Candidate>,
    /// When each transfer may next have a piece for a further rank.
    pub waking: Vec<(Time, Alias)>,
    /// The transfers that are in either list.
    pub busy: Vec<(Standing, Alias)>,
    entries: FxHashMap<Alias, Entry>,
}

/// What the lists have of one transfer.
#[derive(Clone, Copy, Default, PartialEq)]
struct Entry {
    ready: [Option<Candidate>; Rank::COUNT],
    waking: Option<(Time, Alias)>,
    busy: Option<(Standing, Alias)>,
}

impl Agenda {
    /// Brings the lists up to date. Old blocks take turns by the count of `ticks`.
    pub fn update(&mut self, memory: &mut Memory, order: Order, ticks: usize) {
        for &(_, alias) in self.waking.iter().take_while(|&&(at, _)| at <= order.now) {
            memory.by_alias_mut(alias);
        }
        let count = memory.len();
        memory.take_changed(|alias, found| {
            let mut entry = Entry::default();
            if let Some(((serial, position), transfer)) = found.filter(|it| !it.1.is_idle()) {
                let standing = order.standing(transfer);
                let ties = [serial, ((position + ticks) % count) as u64];
                for rank in transfer.ready_ranks(order.now) {
                    // Other levels count only within a block.
                    let has_level =
                        rank == Rank::Subscriber || (rank == Rank::Asker && order.is_overloaded);
                    let level = if has_level { transfer.first_level(rank) } else { 0 };
                    let candidate = Candidate::new(alias, standing, (rank, level), ties);
                    entry.ready[rank as usize] =
                        Some(if order.is_overloaded { candidate.in_overload() } else { candidate });
                }
                let wakes_at = Some(transfer.wakes_at(order.now)).filter(|&at| at < Time::NEVER);
                entry.waking = wakes_at.map(|at| (at, alias));
                entry.busy = Some((standing, alias));
            }
            self.replace(alias, entry);
        });
    }

    fn replace(&mut self, alias: Alias, new: Entry) {
        let old = match new.busy {
            Some(_) => self.entries.insert(alias, new),
            None => self.entries.remove(&alias),
        };
        let old = old.unwrap_or_default();
        for (old, new) in old.ready.into_iter().zip(new.ready) {
            replace_sorted(&mut self.ready, old, new);
        }
        replace_sorted(&mut self.waking, old.waking, new.waking);
        replace_sorted(&mut self.busy, old.busy, new.busy);
    }

    pub fn check_invariants(&self, memory: &Memory) {
        for transfer in memory.unchanged().filter(|it| !it.is_idle()) {
            assert!(
                self.entries.contains_key(&transfer.alias()),
                "the scheduler would miss a block"
            );
        }
    }
}

fn replace_sorted<T: Ord>(list: &mut Vec<T>, old: Option<T>, new: Option<T>) {
    if old == new {
        return;
    }
    if let Some(old) = old {
        list.remove(list.binary_search(&old).expect("an entry is in its lists"));
    }
    if let Some(new) = new {
        list.insert(list.partition_point(|it| *it < new), new);
    }
}
