//! Which thread does the work for each packet.
//!
//! An open session collects the datagrams that arrive for it and the packets that it is to send. The network thread
//! does that work itself while it keeps up, which costs the least CPU. Once it falls behind, it lends busy sessions to
//! [helpers](super::helpers). A lent session's place in the table is empty, so any code that needs another session
//! than the one in hand first [recalls](Transport::recall) them. journal/runs-and-lent-connections.md has the measurements.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quinn_proto::ConnectionHandle;
use swell_protocol::Time;

use super::Transport;
use super::helpers::{Backlog, Helper, Loan};
use crate::clock::Now;

/// With more helpers than this, the network thread is the limit.
const MAX_HELPERS: usize = 6;
/// The network thread is behind when so many packets wait for it: twice what a tick should bring.
const BEHIND_PACKETS: usize = 256;
/// It then lends sessions for this long.
const LENDING_SPAN: Duration = Duration::from_millis(10);
/// Fewer packets than this take less time than waking a thread does.
const MIN_LENT_PACKETS: usize = 24;

#[derive(Default)]
pub struct Lending {
    max_helpers: usize,
    helpers: Vec<Helper>,
    lent: BTreeMap<ConnectionHandle, Lent>,
    until: Time,
    is_forbidden: bool,
}

struct Lent {
    loan: Arc<Loan>,
    helper: usize,
    /// What the helper has yet to be given.
    backlog: Backlog,
    /// How many datagrams it had yet to decrypt at the last look.
    arrivals: usize,
    is_narrow: bool,
}

impl Lending {
    /// A host with one core has no helpers, and any other leaves half of its cores for coding.
    pub fn set_cores(&mut self, cores: usize) {
        self.max_helpers = MAX_HELPERS.min(cores / 2);
    }

    pub fn has_helpers(&self) -> bool {
        self.max_helpers > 0
    }

    /// While lending is forbidden, a flush sends everything and reports all of its overhead.
    pub fn forbid(&mut self, is_forbidden: bool) {
        self.is_forbidden = is_forbidden;
    }

    /// True if a helper may have results, for which it wakes nobody.
    pub fn is_active(&self) -> bool {
        !self.lent.is_empty()
    }

    pub(super) fn backlog(&mut self, handle: ConnectionHandle) -> Option<&mut Backlog> {
        Some(&mut self.lent.get_mut(&handle)?.backlog)
    }

    /// How many datagrams wait for helpers.
    pub(super) fn arrivals(&self) -> usize {
        self.lent.values().map(|lent| lent.arrivals).sum()
    }

    /// For each lent session, whether its path is narrow.
    pub(super) fn narrow_paths(&self) -> impl Iterator<Item = bool> + Clone {
        self.lent.values().map(|lent| lent.is_narrow)
    }

    #[cfg(test)]
    pub(super) fn started_helpers(&self) -> usize {
        self.helpers.len()
    }
}

impl Transport {
    /// Has every session send its packets and take in its datagrams, here or on a helper.
    pub(super) fn work(&mut self, now: Now) {
        let mut ended = Vec::new();
        for (&handle, lent) in &mut self.lending.lent {
            let arrivals = lent.loan.exchange(now, &mut lent.backlog, &mut self.inputs);
            lent.arrivals = arrivals.unwrap_or(0);
            ended.extend((arrivals.is_none() || self.lending.is_forbidden).then_some(handle));
        }
        ended.into_iter().for_each(|handle| self.end_loan(handle));
        while let Some(handle) = self.returned.pop() {
            self.service(now, handle);
            self.check_limits(now, handle);
        }

        let backlog =
            |it: &ConnectionHandle| self.sessions[it.0].as_ref().map_or(0, |it| it.backlog.len());
        let busy = Vec::from_iter(self.active.iter().copied().filter(|it| backlog(it) > 0));
        let packets = busy.iter().map(backlog).sum::<usize>() + self.lending.arrivals();
        if packets >= BEHIND_PACKETS {
            self.lending.until = now.time + LENDING_SPAN;
        }
        if now.time < self.lending.until && !self.lending.is_forbidden {
            busy.iter().for_each(|&handle| _ = self.try_lend(now, handle));
        }
        for handle in busy {
            if let Some(session) = &mut self.sessions[handle.0] {
                session.work(now, &mut self.wire, &mut self.inputs);
                self.service(now, handle);
            }
        }
    }

    /// Takes back every session that is lent.
    pub(super) fn recall(&mut self) {
        while let Some(&handle) = self.lending.lent.keys().next() {
            self.end_loan(handle);
        }
    }

    /// Takes back one session, if it is lent.
    pub(super) fn end_loan(&mut self, handle: ConnectionHandle) {
        let Some(mut lent) = self.lending.lent.remove(&handle) else { return };
        let mut session = lent.loan.end(&mut self.inputs);
        session.backlog.append(&mut lent.backlog);
        self.sessions[handle.0] = Some(session);
        self.returned.push(handle);
    }

    fn try_lend(&mut self, now: Now, handle: ConnectionHandle) -> Option<()> {
        let session = self.sessions[handle.0].as_ref();
        session.filter(|it| it.may_be_lent() && it.backlog.len() >= MIN_LENT_PACKETS)?;
        let helper = self.choose_helper(handle)?;
        let mut session = self.sessions[handle.0].take()?;
        session.listed = false;
        self.active.retain(|&other| other != handle);
        let (arrivals, is_narrow) = (session.backlog.arrivals.len(), session.path.is_narrow());
        let loan = Loan::new(now, session);
        self.lending.helpers[helper].lend(loan.clone());
        let lent = Lent { loan, helper, backlog: Backlog::default(), arrivals, is_narrow };
        self.lending.lent.insert(handle, lent);
        Some(())
    }

    /// The helper with the fewest sessions, which is a new one if all have some. A session keeps to one while it can.
    fn choose_helper(&mut self, handle: ConnectionHandle) -> Option<usize> {
        let Lending { helpers, lent, max_helpers, .. } = &mut self.lending;
        let load = |helper: &usize| lent.values().filter(|it| it.helper == *helper).count();
        if helpers.len() < *max_helpers && (0..helpers.len()).all(|it| load(&it) > 0) {
            helpers.extend(Helper::start(self.wire.with_own_socket()));
        }
        (0..helpers.len()).map(|nth| (handle.0 + nth) % helpers.len()).min_by_key(load)
    }
}
