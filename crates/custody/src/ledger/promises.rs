//! Claims that were saved under a longer retention than this process has. They keep that one.
//!
//! Such a claim is *prolonged*. Peers cut a term to the present retention, and take a slot that the chain has not
//! reached for a false one. So a prolonged claim's term has a mark, with which it counts exactly as it is.

use std::time::Duration;

use swell_codec::Root;
use swell_types::{ClaimKey, Config, Term, Time};

use super::Ledger;
use crate::Promise;
use crate::cx::Env;

/// Added to the `left_ms` of a prolonged term.
const PROLONGED: u64 = 1 << 49;

/// The two parts of a term's `left_ms`.
#[derive(Clone, Copy, Debug)]
pub struct Left {
    pub time: Duration,
    pub is_prolonged: bool,
}

impl Left {
    pub fn from_ms(left_ms: u64) -> Self {
        let is_prolonged = left_ms / PROLONGED == 1;
        let ms = if is_prolonged { left_ms - PROLONGED } else { left_ms };
        Self { time: Duration::from_millis(ms), is_prolonged }
    }

    pub fn of(term: Term) -> Self {
        Self::from_ms(term.left_ms)
    }

    pub fn to_ms(self) -> u64 {
        (self.time.as_millis() as u64).min(PROLONGED - 1) + PROLONGED * u64::from(self.is_prolonged)
    }
}

/// Cuts a prolonged term to the longest retention that any settings allow.
pub fn within_longest(term: Term, cx: &Env) -> Term {
    let (left, most) = (Left::of(term), *Config::RETENTIONS.end());
    if !left.is_prolonged {
        return term;
    }
    let time = left.time.min(cx.config.slot_duration.saturating_mul(most as u32));
    let slot = term.slot.map(|slot| {
        slot.min(cx.members.calendar().after(cx.frontier().max(cx.view.reached), most))
    });
    Term { slot, left_ms: Left { time, ..left }.to_ms() }
}

impl Ledger {
    pub fn promise(&self) -> Promise {
        let calendar = self.retention.calendar();
        Promise {
            slots: calendar.span(calendar.kept()),
            time: self.retention.kept(),
            is_timed: !self.retention.promised().is_zero(),
        }
    }

    /// The disk has given the retention and the age of each of a root's claims.
    pub fn on_promised(
        &mut self,
        now: Time,
        root: Root,
        claims: Vec<(ClaimKey, Promise, Duration)>,
    ) {
        let own = self.promise();
        for (key, promise, age) in claims.into_iter().filter(|it| own.longer(it.1) != own) {
            let extra_slots = promise.slots.saturating_sub(own.slots);
            self.extra_slots.insert(extra_slots);
            let Some(entry) = self.get(root) else { return };
            let Some(mut lease) = entry.lease(key).cloned() else { continue };
            lease.extra_slots = extra_slots;
            lease.is_timed |= promise.is_timed;
            lease.kept_until = now + promise.time.saturating_sub(age);
            lease.is_prolonged = true;
            if promise.is_timed {
                let time = promise.time.saturating_sub(self.retention.margin());
                lease.owed_until = now + time.saturating_sub(age);
            }
            self.insert(entry.commitment, lease);
        }
    }
}
