//! What peers may make this node spend on signatures.
//!
//! A check that ends in a new record happens once for that record, and one that shows a forgery ends
//! in a ban. Any other can be provoked again and again with the same bytes, so it is charged to its
//! peer's [`Shares`]. While those are spent, that peer's new headers are not judged. Live slots have
//! shares of their own, so that an honest peer's answers about old blocks cost it no new one.
//!
//! Liars can also keep back true headers, two for each retained slot, and send them together. So a new
//! record that nobody has asked for, and that is not of a near slot, is charged to a third set of shares.

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::Refusal;
use crate::cx::Cx;
use crate::shares::Shares;
use crate::{Dropped, IndexSet, PeerId, Time};

/// The checks that may come to nothing in a second, and for how long they are saved up: for each peer,
/// and for all beyond that. For a third of 1,000, both kinds of slot then take under 900 a second.
const EACH: (f64, Duration) = (0.5, Duration::from_secs(4));
const COMMON: (f64, Duration) = (250.0, Duration::from_secs(1));
/// The new records that all peers may cause unasked, beyond their own parts: a twentieth of the thread.
const COMMON_UNASKED: (f64, Duration) = (1000.0, Duration::from_millis(250));
/// The answers to so many Syncs are free, the last. A liar cannot save one up for long.
const MAX_QUESTIONS: usize = 4;

/// The judging of one header from a peer.
struct Case {
    peer: PeerId,
    is_live: bool,
    is_expected: bool,
    may_check: bool,
    may_check_again: bool,
    checks: Cell<usize>,
    checks_again: Cell<usize>,
    is_put_off: Cell<bool>,
    is_useful: bool,
}

pub(crate) struct Checks {
    /// For other slots, and for live ones.
    shares: [Shares; 2],
    unasked: Shares,
    /// The peers that were last asked for headers, and how many each may still send.
    questions: VecDeque<(PeerId, usize)>,
    /// Without one, the header is from this node's disk, and is always checked.
    case: Option<Case>,
    /// The peers that have sent a header in this node's name that it did not sign, and whether its slot
    /// seemed old. An old one does not cost a peer its word on the others.
    misquoters: BTreeSet<(PeerId, bool)>,
}

impl Checks {
    pub fn new() -> Self {
        let shares = [(); 2].map(|()| Shares::new(EACH, COMMON));
        let unasked = Shares::new(EACH, COMMON_UNASKED);
        Self {
            shares,
            unasked,
            questions: VecDeque::new(),
            case: None,
            misquoters: BTreeSet::new(),
        }
    }

    /// This node has asked a peer for the headers of the heights that are not `known`.
    pub fn on_sync(&mut self, peer: PeerId, known: &IndexSet) {
        if let most @ 1.. = super::sync::longest_answer(known) {
            self.questions.truncate(MAX_QUESTIONS - 1);
            self.questions.push_front((peer, most));
        }
    }

    fn question(&mut self, peer: PeerId) -> Option<&mut usize> {
        self.questions.iter_mut().find(|it| it.0 == peer && it.1 > 0).map(|(_, left)| left)
    }

    /// The checks from now until [`end`](Self::end) are for one header from this peer. It `is_expected` if
    /// there can be only a few of its kind.
    pub fn begin(&mut self, now: Time, peer: PeerId, is_live: bool, is_expected: bool) {
        let has_room =
            is_expected || self.question(peer).is_some() || self.unasked.allows(now, peer);
        let shares = &self.shares[usize::from(is_live)];
        self.case = Some(Case {
            peer,
            is_live,
            is_expected,
            may_check: has_room && shares.allows(now, peer),
            may_check_again: shares.common.free_at() <= now,
            checks: Cell::new(0),
            checks_again: Cell::new(0),
            is_put_off: Cell::new(false),
            is_useful: false,
        });
    }

    pub fn end(&mut self, cx: &mut Cx) {
        let Some(case) = self.case.take() else { return };
        let shares = &mut self.shares[usize::from(case.is_live)];
        if case.is_put_off.get() {
            cx.count_drop(Dropped::UncheckedHeader);
        } else if !case.is_useful && case.checks.get() > 0 {
            shares.try_spend(cx.now, case.peer, case.checks.get());
        }
        shares.common.spend(cx.now, case.checks_again.get());
        if case.is_useful && !case.is_expected {
            match self.question(case.peer) {
                Some(left) => *left -= 1,
                None => self.unasked.spend(cx.now, case.peer, 1),
            }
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

    /// Checks a header in this node's own name whatever its sender has spent, until one of them fails.
    pub(super) fn run_at_once(&mut self, is_old: bool, check: impl FnOnce() -> bool) -> bool {
        let peer = self.case.as_ref().map(|case| (case.peer, is_old));
        let is_signed = peer.is_none_or(|peer| !self.misquoters.contains(&peer)) && check();
        self.misquoters.extend(peer.filter(|_| !is_signed));
        is_signed
    }

    /// The peer whose header is being judged.
    pub fn sender(&self) -> Option<PeerId> {
        self.case.as_ref().map(|case| case.peer)
    }

    /// Whether a check would be put off, so that other work on this header is in vain.
    pub(super) fn is_spent(&self) -> bool {
        self.case.as_ref().is_some_and(|case| !case.may_check)
    }

    /// Whether to check another signature of a known block, which can only expose a forger. An honest
    /// peer relays one if the proposer signed twice, so its own part does not pay.
    pub(super) fn may_check_again(&self) -> bool {
        self.case.as_ref().is_none_or(|case| {
            case.checks_again.set(2 * usize::from(case.may_check_again));
            case.may_check_again
        })
    }

    /// The header has led to a record that was not there before.
    pub(super) fn on_useful(&mut self) {
        self.case.iter_mut().for_each(|case| case.is_useful = true);
    }

    /// Whether a peer may have this node sign for a block that is not live.
    pub fn may_sign(&mut self, now: Time, peer: PeerId) -> bool {
        self.shares[0].try_spend(now, peer, 1)
    }
}
