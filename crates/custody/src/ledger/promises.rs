//! Claims that were saved under a longer retention than this process has. They keep that one.
//!
//! Such a claim is *prolonged*. Peers cut a term to their present retention, unless it *states* one of its own.
//! The term of a prolonged claim does. So does every listed term and every record of a pin, since settings change.

use std::time::Duration;

use swell_codec::Root;
use swell_types::{ClaimKey, Config, Slot, Term, Time};

use super::{Ledger, Retention};
use crate::Promise;

/// A term's `left_ms` has the time in its lowest bits, then the heights of a stated retention, and then `is_timed`.
const TIME_BITS: u32 = 32;
const HEIGHT_BITS: u32 = 15;

/// The parts of a term's `left_ms`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Left {
    pub time: Duration,
    /// The heights for which the block is kept. It is zero unless the term states its retention.
    pub heights: u64,
    /// True if that retention promises a time.
    pub is_timed: bool,
}

impl Left {
    pub fn from_ms(left_ms: u64) -> Self {
        match left_ms >> (TIME_BITS + HEIGHT_BITS) {
            flag @ 0..=1 => Self {
                time: Duration::from_millis(left_ms % (1 << TIME_BITS)),
                heights: (left_ms >> TIME_BITS) % (1 << HEIGHT_BITS),
                is_timed: flag == 1,
            },
            _ => Self { time: Duration::from_millis(left_ms), ..Self::default() },
        }
    }

    pub fn of(term: Term) -> Self {
        Self::from_ms(term.left_ms)
    }

    pub fn is_stated(self) -> bool {
        self.heights > 0
    }

    /// The stated retention alone, as a `left_ms`.
    pub fn retention(self) -> u64 {
        Self { time: Duration::ZERO, ..self }.to_ms()
    }

    pub fn to_ms(self) -> u64 {
        let heights = self.heights.min((1 << HEIGHT_BITS) - 1);
        let retention = (u64::from(self.is_timed) << HEIGHT_BITS) + heights;
        (retention << TIME_BITS) + (self.time.as_millis() as u64).min((1 << TIME_BITS) - 1)
    }
}

/// The same term, for the present retention to cut.
pub fn plain(term: Term) -> Term {
    Term { left_ms: Left { time: Left::of(term).time, ..Left::default() }.to_ms(), ..term }
}

impl Retention {
    /// By so many slots a stated retention exceeds this one.
    pub fn extra_slots(&self, left: Left) -> u64 {
        self.calendar().span(left.heights.saturating_sub(self.calendar().kept()))
    }

    pub fn is_outlasted_by(&self, left: Left) -> bool {
        self.extra_slots(left) > 0
            || (left.is_stated() && left.is_timed && self.promised().is_zero())
    }

    /// The slot from which this retention reaches as far as a term does.
    pub fn owed_slot(&self, term: Term) -> Option<Slot> {
        Some(term.slot?.saturating_add(self.extra_slots(Left::of(term))))
    }

    /// A term that states this retention, with so many more slots.
    pub fn stated(&self, slot: Option<Slot>, extra_slots: u64, time: Duration) -> Term {
        let heights = self.calendar().kept() + extra_slots.div_ceil(self.calendar().span(1));
        let is_timed = !time.is_zero() || !self.promised().is_zero();
        Term { slot, left_ms: Left { time, heights, is_timed }.to_ms() }
    }

    /// A peer's term with no more time than its retention allows. It is plain unless that outlasts this one.
    pub fn bound(&self, term: Term) -> Term {
        let left = Left::of(term);
        let most =
            self.slot_duration.saturating_mul(left.heights as u32 * u32::from(left.is_timed));
        let left_ms = Left { time: left.time.min(most), ..left }.to_ms();
        if self.is_outlasted_by(left) { Term { left_ms, ..term } } else { plain(term) }
    }

    /// The shortest term that covers both.
    pub fn longer(&self, one: Term, other: Term) -> Term {
        let slot = one.slot.zip(other.slot).map(|(one, other)| one.max(other));
        let time = Left::of(one).time.max(Left::of(other).time);
        let extra = |term| match slot.zip(self.owed_slot(term)) {
            Some((slot, owed)) => owed.saturating_sub(slot),
            None => self.extra_slots(Left::of(term)),
        };
        let both = self.stated(slot, extra(one).max(extra(other)), time);
        if Left::of(one).is_stated() || Left::of(other).is_stated() { both } else { plain(both) }
    }
}

impl Ledger {
    /// The first expired slot for which a longer retention still owes a block.
    pub fn first_prolonged(&self, now: Time) -> Option<Slot> {
        let oldest = self.retention.oldest();
        let mut claims = self.in_slots(oldest.saturating_sub(*self.extra_slots.last()?)..oldest);
        claims.find(|it| it.1.extra_slots > 0 && it.1.is_owed(now, &self.retention))?.1.claim.slot()
    }

    pub fn promise(&self) -> Promise {
        let calendar = self.retention.calendar();
        Promise {
            slots: calendar.span(calendar.kept()),
            time: self.retention.kept(),
            is_timed: !self.retention.promised().is_zero(),
            may_be_longer: false,
        }
    }

    /// The disk has given the retention and the age of each of a root's claims.
    pub fn on_promised(
        &mut self,
        now: Time,
        root: Root,
        claims: Vec<(ClaimKey, Promise, Duration)>,
    ) {
        let (own, calendar) = (self.promise(), self.retention.calendar());
        for (key, promise, age) in claims.into_iter().filter(|it| own.longer(it.1) != own) {
            let Some(entry) = self.get(root) else { return };
            let Some(mut lease) = entry.lease(key).cloned() else { continue };
            if own.longer(Promise { may_be_longer: false, ..promise }) != own {
                lease.extra_slots = promise.slots.saturating_sub(own.slots);
                lease.is_timed |= promise.is_timed;
                lease.kept_until = now + promise.time.saturating_sub(age);
                lease.is_prolonged = true;
                if promise.is_timed {
                    let time = promise.time.saturating_sub(self.retention.margin());
                    lease.owed_until = now + time.saturating_sub(age);
                }
            }
            let longest =
                calendar.span(Config::RETENTIONS.end().saturating_sub(calendar.retained()));
            if promise.may_be_longer && lease.extra_slots < longest {
                lease.assumed_slots = longest - lease.extra_slots;
                (lease.extra_slots, lease.is_prolonged) = (longest, true);
            }
            self.insert(entry.commitment, lease);
        }
    }
}
