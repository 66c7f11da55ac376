//! The room for loans: blocks that custody lends to a peer, and those that this node relays for one.
//!
//! A loan is served from memory. It leaves when it is idle, so its room returns with time alone.
//! Each counts against a peer that asked for it, so that no key can keep out another.

use std::cmp::Reverse;
use std::time::Duration;

use super::{Entry, IDLE, LIVE_GIVE_UP, Memory, Use};
use crate::cx::Cx;
use crate::label::Label;
use crate::signal::Alias;
use crate::transfers::env::Env;
use crate::transfers::transfer::Transfer;
use crate::{Dropped, PeerId, Time};

/// A loan that nobody uses stays for this long, in which its asker has looked for it again.
pub(super) const LOAN_IDLE: Duration = Duration::from_secs(5);

impl Memory {
    /// Opens a block for the one of these askers that has the fewest loans, if room can be made.
    pub fn open_loan(
        &mut self,
        cx: &mut Cx,
        (label, alias): (Label, Alias),
        askers: &[PeerId],
        env: &Env,
    ) -> Option<&mut Transfer> {
        let asker = askers.iter().copied().min_by_key(|&asker| self.loans_of(asker))?;
        self.entries.remove_where(|transfer| transfer.alias() == alias);
        while self.is_full(Use::Loan, env) {
            cx.count_drop(Dropped::Transfer);
            let position = self.loan_to_end(cx.now, asker)?;
            self.entries.remove(position).transfer.stop_fetching(cx, env);
        }
        let mut transfer = Box::new(Transfer::new(cx.now, label, alias, self.tuning));
        transfer.set_borrower(Some(asker));
        self.entries.push(Entry::new(transfer));
        self.by_alias_mut(alias)
    }

    fn loans_of(&self, peer: PeerId) -> usize {
        self.iter().filter(|transfer| transfer.borrower() == Some(peer)).count()
    }

    /// One that is idle goes first, then one of a peer that has more than its share, and then one that
    /// has had its turn. No peer's loan makes way for its own next, or on a slow link none would ever finish.
    fn loan_to_end(&self, now: Time, asker: PeerId) -> Option<usize> {
        let share = self.loans_of(asker) + 1;
        let loans = self.iter().enumerate().filter_map(|(position, transfer)| {
            let count = self.loans_of(transfer.borrower()?);
            let is_used = now - transfer.used_at() <= IDLE;
            let has_had_turn =
                transfer.borrower() != Some(asker) && transfer.age(now) > LIVE_GIVE_UP;
            let may_go = !is_used || count > share || has_had_turn;
            may_go.then_some((is_used, Reverse(count), transfer.used_at(), position))
        });
        loans.min().map(|(.., position)| position)
    }
}
