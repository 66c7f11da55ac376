//! This node's own address record.
//!
//! A new record's number is the wall clock, or one more than that of the newest copy that the disk or a peer has
//! shown. So a node with an empty disk or a wrong clock can still replace its key's record.

use std::net::SocketAddr;
use std::time::Duration;

use swell_types::wire::addresses::{AddressRecord, MAX_ADDRESSES};
use swell_types::{Config, Time};

/// A process speaks for its key only once it has had a link for this long, since a twin is heard sooner.
const TWIN_WAIT: Duration = Duration::from_millis(750);
/// The least time between two signatures. It slows two processes that contradict each other.
const SIGNING_GAP: Duration = Duration::from_secs(2);

/// What the operator wants the record to say.
struct Wish {
    addresses: Vec<SocketAddr>,
    /// The wall clock in milliseconds, and when it was read.
    clock: (u64, Time),
}

#[derive(Default)]
pub(super) struct Own {
    wish: Option<Wish>,
    /// The newest record of this key, whichever process signed it.
    newest: Option<AddressRecord>,
    /// True while this process is the active one, and has waited for a twin.
    may_speak: bool,
    sign_after: Time,
    is_unsaved: bool,
}

impl Own {
    /// Returns true if the node has had other addresses.
    pub fn advertise(&mut self, now: Time, mut addresses: Vec<SocketAddr>, unix_ms: u64) -> bool {
        addresses.truncate(MAX_ADDRESSES);
        let has_moved = self.wish.as_ref().is_some_and(|wish| wish.addresses != addresses);
        self.wish = Some(Wish { addresses, clock: (unix_ms, now) });
        has_moved
    }

    pub fn newest(&self) -> Option<&AddressRecord> {
        self.newest.as_ref()
    }

    /// The newest record, if it says what this process wants.
    pub fn current(&self) -> Option<&AddressRecord> {
        let wish = self.wish.as_ref()?;
        self.newest().filter(|record| record.addresses() == wish.addresses)
    }

    /// The record to show to peers.
    pub fn shown(&self) -> Option<&AddressRecord> {
        self.current().filter(|_| self.may_speak)
    }

    /// Another record with the same number counts too, since peers that have it would not take this one.
    pub fn is_news(&self, copy: &AddressRecord) -> bool {
        self.newest().is_none_or(|own| copy.sequence() >= own.sequence() && copy != own)
    }

    /// Takes a checked record of this key.
    pub fn on_copy(&mut self, copy: AddressRecord) {
        if self.is_news(&copy) {
            self.newest = Some(copy);
        }
    }

    /// Signs a record if one is due, and says whether it did. `first_link` is when the oldest link began.
    pub fn tend(
        &mut self,
        now: Time,
        config: &Config,
        is_active: bool,
        first_link: Option<Time>,
    ) -> bool {
        let has_waited = first_link.is_some_and(|since| now - since >= TWIN_WAIT);
        self.may_speak = is_active && (self.may_speak || has_waited);
        let Some(Wish { addresses, clock }) = &self.wish else { return false };
        let is_due = self.newest().map_or(&[][..], AddressRecord::addresses) != addresses;
        let least = self.newest().map_or(Some(0), |record| record.sequence().checked_add(1));
        let Some(least) = least.filter(|_| is_due && self.may_speak && now >= self.sign_after)
        else {
            return false;
        };
        let unix_ms = clock.0.saturating_add((now - clock.1).as_millis() as u64);
        self.newest =
            Some(AddressRecord::sign(&config.chain, &config.key, least.max(unix_ms), addresses));
        (self.sign_after, self.is_unsaved) = (now + SIGNING_GAP, true);
        true
    }

    /// True once after each signature.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_unsaved)
    }
}
