//! What the guard knows of each slot, in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use swell_codec::Root;
use swell_protocol::Slot;

use super::{GuardError, MAX_SPANS, REMEMBERED, SPANS_FOLLOW};

#[derive(Clone, Default)]
pub(super) struct State {
    /// Earlier slots are refused. `None` means that the file was lost, and any slot is in doubt.
    pub floor: Option<Slot>,
    /// So are these.
    pub spans: Vec<Range<Slot>>,
    pub slots: BTreeMap<Slot, Claim>,
    /// The last reservation of a file over which a backup was copied.
    pub overwritten: Option<Slot>,
    /// Whether the last reservation may have been lost.
    pub is_in_doubt: bool,
    /// No later round than this has been signed, but for the first of a height, if that is known.
    pub last_round: Option<Slot>,
    /// The pair that is older or damaged. It is overwritten next, while the other stands.
    pub weaker_pair: usize,
    /// Whether both pairs are intact and numbered, so that a reservation need write only one.
    pub is_paired: bool,
    /// The number of the last write.
    pub serial: u64,
}

#[derive(Clone, Copy)]
pub(super) enum Claim {
    /// This process reserved it ahead of its turn, and nobody has asked to sign it.
    Early,
    /// This process reserved it, and has signed nothing.
    Reserved,
    /// The same, for a stream. The disk says that its root will be synced before it is signed.
    Streaming,
    /// An earlier process reserved it for a stream, and signed no root.
    Broken,
    /// An earlier process reserved it, and we do not know what it signed.
    Unknown,
    Signed(Root),
}

impl State {
    /// The last slot whose root is on record.
    pub fn last_signed(&self) -> Option<Slot> {
        self.slots.iter().rfind(|(_, claim)| matches!(claim, Claim::Signed(_))).map(|it| *it.0)
    }

    pub fn root(&self, slot: Slot) -> Option<Root> {
        if let Claim::Signed(root) = self.slots.get(&slot)? { Some(*root) } else { None }
    }

    /// Refuses a slot that has another root. A stream has no `root` yet, and so is refused by any.
    pub fn check_root(&self, slot: Slot, root: Option<Root>) -> Result<(), GuardError> {
        let other = self.root(slot).filter(|&signed| Some(signed) != root);
        other.map_or(Ok(()), |other| Err(GuardError::AlreadySigned(slot, other)))
    }

    /// True if the floor or a span refuses the slot.
    pub fn has_merged(&self, slot: Slot) -> bool {
        Some(slot) < self.floor || self.spans.iter().any(|span| span.contains(&slot))
    }

    /// The listed slots that must make room for `slot`, which are those farthest from it. Reservations `within` so
    /// many slots may still be in use, as by a stream, and so have room of their own.
    pub fn displaced_by(&self, slot: Slot, within: u64) -> Vec<Slot> {
        let (open, closed): (Vec<Slot>, Vec<Slot>) = self.slots.keys().partition(|other| {
            matches!(self.slots[other], Claim::Reserved | Claim::Streaming)
                && other.abs_diff(slot) <= within
        });
        let farthest = |mut slots: Vec<Slot>| {
            slots.sort_by_key(|other| other.abs_diff(slot));
            slots.into_iter().skip(REMEMBERED - 1)
        };
        [open, closed].into_iter().flat_map(farthest).collect()
    }

    /// No later slot can have been signed, unless the guard is in doubt.
    pub fn last_refused(&self) -> Option<Slot> {
        self.last_listed_or_refused().filter(|_| !self.is_in_doubt)
    }

    pub fn last_listed_or_refused(&self) -> Option<Slot> {
        let ends = self.spans.iter().map(|span| span.end).chain(self.floor);
        ends.chain(self.slots.keys().copied()).max()
    }

    /// The last late round that may have been signed, if the file `rounds` has `saved`. In a directory
    /// of format 3, that file may lag behind the guard.
    pub fn last_round_beside(&self, saved: Option<Slot>) -> Option<Slot> {
        let listed = self.slots.keys().next_back().copied();
        saved.map(|it| it.max(listed.unwrap_or(0))).or(self.last_refused())
    }

    /// Refuses what one copy refuses, and gives its number.
    pub fn add(&mut self, payload: &[u8]) -> Option<u64> {
        let mut numbers = payload.as_chunks().0.iter().copied().map(Slot::from_le_bytes);
        self.floor = self.floor.max(numbers.next());
        let slots = numbers.by_ref().take_while(|&slot| slot != SPANS_FOLLOW);
        self.slots.extend(slots.map(|slot| (slot, Claim::Unknown)));
        let rest = Vec::from_iter(numbers);
        let (spans, serial) = rest.as_chunks();
        self.spans.extend(spans.iter().map(|&[start, end]| start..end));
        self.serial = self.serial.max(*serial.first()?);
        serial.first().copied()
    }
}

/// A floor and at most [`MAX_SPANS`] spans that refuse all that these do, and as little else as can be.
pub(super) fn merge(floor: Slot, mut spans: Vec<Range<Slot>>) -> (Slot, Vec<Range<Slot>>) {
    spans.sort_by_key(|span| span.start);
    spans.insert(0, 0..floor);
    while let Some((gap, at)) =
        (1..spans.len()).map(|at| (spans[at].start.saturating_sub(spans[at - 1].end), at)).min()
        && (gap == 0 || spans.len() > 1 + MAX_SPANS)
    {
        let end = spans.remove(at).end;
        spans[at - 1].end = spans[at - 1].end.max(end);
    }
    (spans.remove(0).end, spans)
}
