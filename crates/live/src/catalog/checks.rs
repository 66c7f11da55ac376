//! The budget for checking the signatures of headers that the catalog would admit.
//!
//! A check that ends in a new record happens once for that record, and one that shows a forgery ends
//! in a ban. Any other can be provoked again and again with the same bytes, so it is charged to its
//! peer's [`Shares`]. While those are spent, that peer's new headers are not judged.
//!
//! Liars may also have had thousands of a live height's rounds, and can send true headers for all of them at once.
//! So a new record that is not of a near slot is charged to a second set of shares.

use std::cell::Cell;
use std::time::Duration;

use super::Refusal;
use crate::cx::Cx;
use crate::shares::Shares;
use crate::{Dropped, PeerId, Time};

/// The checks that may come to nothing in a second, and for how long they are saved up: for each peer,
/// and for all beyond that. For a third of 1,000, both kinds of slot then take under 900 a second.
const EACH: (f64, Duration) = (0.5, Duration::from_secs(4));
const COMMON: (f64, Duration) = (250.0, Duration::from_secs(1));
/// The new records that all peers may cause unasked, beyond their own parts: a twentieth of the thread.
const COMMON_UNASKED: (f64, Duration) = (1000.0, Duration::from_millis(250));

/// The judging of one header from a peer.
struct Case {
    peer: PeerId,
    is_expected: bool,
    may_check: bool,
    checks: Cell<usize>,
    is_put_off: Cell<bool>,
    is_useful: bool,
}

pub(crate) struct Checks {
    shares: Shares,
    /// For receipts of blocks that are not live.
    receipts: Shares,
    unasked: Shares,
    /// Without one, the header comes from custody, which has checked it.
    case: Option<Case>,
}

impl Checks {
    pub fn new() -> Self {
        let [shares, receipts, unasked] =
            [COMMON, COMMON, COMMON_UNASKED].map(|it| Shares::new(EACH, it));
        Self { shares, receipts, unasked, case: None }
    }

    /// The checks from now until [`end`](Self::end) are for one header from this peer. It `is_expected` if
    /// there can be only a few of its kind.
    pub fn begin(&mut self, now: Time, peer: PeerId, is_expected: bool) {
        let has_room = is_expected || self.unasked.allows(now, peer);
        self.case = Some(Case {
            peer,
            is_expected,
            may_check: has_room && self.shares.allows(now, peer),
            checks: Cell::new(0),
            is_put_off: Cell::new(false),
            is_useful: false,
        });
    }

    pub fn end(&mut self, cx: &mut Cx) {
        let Some(case) = self.case.take() else { return };
        if case.is_put_off.get() {
            cx.count_drop(Dropped::UncheckedHeader);
        } else if !case.is_useful && case.checks.get() > 0 {
            self.shares.try_spend(cx.now, case.peer, case.checks.get());
        }
        if case.is_useful && !case.is_expected {
            self.unasked.spend(cx.now, case.peer, 1);
        }
    }

    /// Runs one check of a signature, unless it must be put off.
    pub(super) fn run<T>(&self, check: impl FnOnce() -> T) -> Result<T, Refusal> {
        match &self.case {
            Some(case) if !case.may_check => {
                case.is_put_off.set(true);
                return Err(Refusal::Early);
            }
            Some(case) => case.checks.update(|checks| checks + 1),
            None => {}
        }
        Ok(check())
    }

    /// The peer whose header is being judged.
    pub fn sender(&self) -> Option<PeerId> {
        self.case.as_ref().map(|case| case.peer)
    }

    /// The header has led to a record that was not there before.
    pub(super) fn on_useful(&mut self) {
        self.case.iter_mut().for_each(|case| case.is_useful = true);
    }

    /// Whether a peer may have this node sign for a block that is not live.
    pub fn may_sign(&mut self, now: Time, peer: PeerId) -> bool {
        self.receipts.try_spend(now, peer, 1)
    }
}
