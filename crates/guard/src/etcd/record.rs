//! One validator key's entries in etcd, and what a reading of them shows.
//!
//! | entry | value |
//! |---|---|
//! | `id` | the id, in hex |
//! | `cluster` | the id again, and the [cluster](Cluster) in which it was given. A copy in another cluster is refused |
//! | `floor` | the floor, as 20 digits, so that etcd compares it as a number |
//! | `slots/SLOT` | the hash of the slot's block, or its stream's mark, in hex. It has no lease |
//! | `cleared` | the highest slot whose claim has been deleted. No floor may go back to it |
//! | `holder` | nothing. It has the lease of the process that has the links |
//! | `enrolment` | see [`SharedGuard::enrol`](crate::SharedGuard::enrol) |

use std::collections::BTreeMap;
use std::ops::Range;

use swell_types::Slot;

use super::cluster::Cluster;
use super::messages::{Entry, Op, TxnReply};
use crate::{GuardFault, GuardId, LastSigned};

pub const ID: &str = "id";
pub const CLUSTER: &str = "cluster";
pub const FLOOR: &str = "floor";
pub const CLEARED: &str = "cleared";
pub const HOLDER: &str = "holder";
pub const ENROLMENT: &str = "enrolment";
const SLOTS: &str = "slots/";

pub fn digits(slot: Slot) -> String {
    format!("{slot:020}")
}

pub fn slot_name(slot: Slot) -> String {
    format!("{SLOTS}{}", digits(slot))
}

/// The prefix of one validator key's entries.
pub struct Prefix(pub String);

impl Prefix {
    pub fn key(&self, name: &str) -> String {
        format!("{}{name}", self.0)
    }

    /// Reads the id, its cluster, the floor, the claim of the last signed slot, and `more`.
    pub fn reads(&self, last_signed: Option<LastSigned>, more: &[&str]) -> Vec<Op> {
        let last = last_signed.map(|last| slot_name(last.slot));
        let names = [ID, CLUSTER, FLOOR].into_iter().chain(last.as_deref());
        names.chain(more.iter().copied()).map(|name| Op::get(self.key(name))).collect()
    }

    /// Reads the usual entries, and which are the first `limit` of these slots that have claims.
    pub fn reads_with_claims(&self, slots: Range<Slot>, limit: usize) -> Vec<Op> {
        let [first, end] = [slots.start, slots.end].map(|slot| self.key(&slot_name(slot)));
        [self.reads(None, &[CLEARED]), vec![Op::get_first_keys(first, end, limit)]].concat()
    }

    pub fn delete_claims_before(&self, slot: Slot) -> Op {
        Op::delete(self.key(SLOTS), self.key(&slot_name(slot)))
    }

    pub fn bind(&self, id: GuardId, cluster: Cluster) -> Op {
        Op::put(self.key(CLUSTER), format!("{} {cluster}", hex::encode(id.bytes)))
    }

    pub fn reading(&self, reply: TxnReply, cluster: Cluster) -> Reading {
        let named = |entry: Entry| Some((entry.key.strip_prefix(&self.0)?.to_owned(), entry));
        Reading { entries: reply.entries().filter_map(named).collect(), cluster }
    }
}

/// The entries that one transaction has read, by their names.
pub struct Reading {
    entries: BTreeMap<String, Entry>,
    /// The cluster that has answered.
    pub cluster: Cluster,
}

impl Reading {
    pub fn get(&self, name: &str) -> Option<&Entry> {
        self.entries.get(name)
    }

    pub fn has(&self, name: &str, value: &str) -> bool {
        self.text(name) == Some(value)
    }

    /// When an entry was last written, or 0 if it is absent.
    pub fn revision(&self, name: &str) -> i64 {
        self.get(name).map_or(0, |entry| entry.mod_revision)
    }

    fn text(&self, name: &str) -> Option<&str> {
        str::from_utf8(&self.get(name)?.value).ok()
    }

    pub fn slot(&self, name: &str) -> Option<Slot> {
        self.text(name)?.parse().ok()
    }

    /// The slots whose claims were read, in ascending order.
    pub fn claims(&self) -> Vec<Slot> {
        self.entries.keys().filter_map(|name| name.strip_prefix(SLOTS)?.parse().ok()).collect()
    }

    /// The cluster in which the record's id was given. An `init` of release 0.2.0 has not noted it.
    pub fn home(&self) -> Option<Cluster> {
        let cluster = self.text(CLUSTER)?.strip_prefix(self.text(ID)?)?;
        Cluster::parse(cluster.trim())
    }

    /// The floor, if this is the record with that id.
    pub fn floor_of(&self, id: GuardId) -> Result<Slot, GuardFault> {
        match self.slot(FLOOR).filter(|_| self.get(ID).is_some()) {
            Some(floor) if self.has(ID, &hex::encode(id.bytes)) => Ok(floor),
            Some(_) => Err(GuardFault::OtherId),
            None => Err(GuardFault::NoId),
        }
    }
}
