//! One link's peer: what it has been told of address records, and what it has asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use swell_types::wire::addresses::{AddressRecord, Addresses};
use swell_types::{FollowerId, PeerId, PublicKey, Time};

use super::book::Book;
use super::descendants::Descendants;

/// A link has so many open requests at most, each way. Further ones are ignored.
pub(super) const MAX_WANTS: usize = 128;
/// A peer that has shown no record for this long is shown its key's last one, so that it can replace or withdraw that.
const REMINDER_WAIT: Duration = Duration::from_millis(1500);

pub(super) struct Neighbour {
    pub key: PublicKey,
    /// Where the link's handshake was.
    pub address: SocketAddr,
    pub since: Time,
    pub is_live: bool,
    pub is_contact: bool,
    /// True if either end has moved since the link began.
    pub is_outdated: bool,
    /// True once it has said that it holds records.
    pub holds_records: bool,
    /// The keys that it has been asked for, and has yet to answer.
    pub asked: BTreeSet<PublicKey>,
    /// The followers' records that this child has passed up, or that this upstream has been passed.
    pub descendants: Descendants,
    /// The keys that it asks for, and the least number that it wants of each.
    wants: BTreeMap<PublicKey, u64>,
    /// The last record of its own key that has crossed the link either way, and likewise of this node's.
    theirs: Option<AddressRecord>,
    ours: Option<AddressRecord>,
    knows_of_our_records: bool,
}

impl Neighbour {
    pub fn new(now: Time, key: PublicKey, address: SocketAddr) -> Self {
        Self {
            key,
            address,
            since: now,
            is_live: true,
            is_contact: false,
            is_outdated: false,
            holds_records: false,
            asked: BTreeSet::new(),
            descendants: Descendants::default(),
            wants: BTreeMap::new(),
            theirs: None,
            ours: None,
            knows_of_our_records: false,
        }
    }

    /// True if the peer knows the record that the book has of its key.
    pub fn has_shown(&self, book: &Book) -> bool {
        book.get(&self.key).map(|known| &known.record) == self.theirs.as_ref()
    }

    /// True if it may be asked for records. A node asks nothing of its own followers.
    pub fn is_holder(&self, peer: PeerId) -> bool {
        self.holds_records && self.is_live && FollowerId::of(peer).is_none()
    }

    /// Opens a request for a key, unless there is one or there are too many.
    pub fn ask(&mut self, key: PublicKey) -> bool {
        self.asked.len() < MAX_WANTS && self.asked.insert(key)
    }

    pub fn on_want(&mut self, keys: &[(PublicKey, u64)]) {
        let room = MAX_WANTS.saturating_sub(self.wants.len());
        self.wants.extend(keys.iter().copied().take(room));
    }

    /// Returns true if the record is the peer's own, or was asked for.
    pub fn on_record(&mut self, record: &AddressRecord) -> bool {
        if record.key() == self.key {
            self.theirs = Some(record.clone());
            return true;
        }
        self.asked.remove(&record.key())
    }

    /// All that the peer should now be sent.
    pub fn take_news(
        &mut self,
        now: Time,
        own: Option<&AddressRecord>,
        book: &Book,
    ) -> Vec<Addresses> {
        let mut records = Vec::new();
        if own.is_some() && own != self.ours.as_ref() {
            self.ours = own.cloned();
            records.extend(own);
        }
        if let Some(held) = book.get(&self.key).map(|known| &known.record) {
            let is_behind = match &self.theirs {
                Some(shown) => shown.sequence() <= held.sequence() && shown != held,
                None => now - self.since >= REMINDER_WAIT,
            };
            if is_behind {
                self.theirs = Some(held.clone());
                records.push(held);
            }
        }
        self.wants.retain(|key, least| {
            let known = book.get(key).filter(|it| it.may_pass_on());
            let answer = known.map(|it| &it.record).filter(|it| it.sequence() >= *least);
            records.extend(answer);
            answer.is_none()
        });
        let is_new = !book.is_empty() && !std::mem::replace(&mut self.knows_of_our_records, true);
        let records = records.into_iter().map(|it| Addresses::Record { record: it.clone() });
        records.chain(is_new.then_some(Addresses::Holding)).collect()
    }
}
